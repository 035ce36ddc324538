//! Copies the rows of a table to new storage, for `VACUUM FULL`, some forms of `ALTER TABLE`, and
//! the writes that do not fit in one commit.
//!
//! The transaction removes the old rows, as `TRUNCATE` or `DROP TABLE` does, and inserts the copies. No
//! lock keeps writers out meanwhile, so its commit asks all nodes for writes that the copy lacks, and fails
//! if there is one. [`copy_races`](super::copy_races) excludes the writes that race with that commit.

use std::sync::Arc;
use std::time::Duration;

use datafusion::sql::sqlparser::ast;
use futures::future::try_join_all;
use rumordb_catalog::{Catalog, CatalogTable, CopySource};
use rumordb_maintenance::{wait_for_acknowledged_commits, wait_for_repairs_and_commits};
use rumordb_storage::{WriteFilter, WriteSummary};
use rumordb_types::{
    ColumnId, Distribution, HybridTimestamp, SqlError, SqlResult, SqlState, TableId, VersionVector,
};

use super::redefinition::find_same_column;
use super::staging::SourceRows;
use super::views::list_dependent_views;
use super::{Arguments, Session};
use crate::parser::parse_query;
use crate::parser::syntax::{TableName, quote_relation_name};
use crate::plan::ColumnMapping;
use crate::plan::ddl::DdlPlan;
use crate::system::fetch_write_summary;
use crate::values::list_visible_columns;

/// How long a replica waits for a stable cut.
const CUT_TIMEOUT: Duration = Duration::from_secs(3);

/// A committed table whose rows the open transaction has copied and removed.
pub(super) struct RewrittenTable {
    /// The index of the transaction's first mutation for the rewrite.
    pub mutation_index: usize,
    pub command: &'static str,
    pub table: Arc<CatalogTable>,
    /// The commits that the copy includes.
    pub read_cut: VersionVector,
    /// The committed catalog, if the transaction has also copied the table's definition and views from it.
    source_catalog: Option<Arc<Catalog>>,
    /// Whether the transaction overwrites its rows, none of which has changed since the client has read it.
    pub has_checked_reads: bool,
}

/// The passing of a table's rows from one generation of the open transaction to the next.
pub(super) struct CopyStep {
    /// The number of the transaction's mutations after it.
    pub mutation_count: usize,
    pub source: TableId,
    pub target: TableId,
    /// The columns of the source with their ids in the target, if those differ.
    pub column_ids: Vec<(ColumnId, ColumnId)>,
}

impl CopyStep {
    /// Returns the id in the target of the column `id` of the source.
    pub fn map_column(&self, id: ColumnId) -> ColumnId {
        self.column_ids.iter().find(|(source, _)| *source == id).map_or(id, |(_, target)| *target)
    }
}

/// Returns those of `steps` that lead from the generation `source` to `target`, unless a removal intervenes.
pub(super) fn list_copy_steps(
    steps: &[CopyStep],
    source: TableId,
    target: TableId,
) -> Option<Vec<&CopyStep>> {
    let find_step = |id| steps.iter().find(|step| step.source == id);
    let chain =
        Vec::from_iter(std::iter::successors(find_step(source), |step| find_step(step.target)));
    (chain.last()?.target == target).then_some(chain)
}

impl RewrittenTable {
    /// Returns the ids whose changes the copy would lack. The first is its generation.
    pub fn list_fenced_ids(&self) -> Vec<TableId> {
        let views =
            self.source_catalog.iter().flat_map(|all| list_dependent_views(all, &self.table.name));
        let relations =
            views.chain([self.table.clone()]).map(|relation| relation.get_original_id());
        [self.table.schema.id].into_iter().chain(relations).collect()
    }

    /// Returns whether `catalog` has the table as the transaction has copied it.
    fn matches_catalog(&self, catalog: &Catalog) -> bool {
        let describe_table = |catalog: &Catalog| {
            let table = catalog.find_table(&self.table.name)?;
            let views = list_dependent_views(catalog, &table.name);
            let relations = views.iter().chain([table]).map(|relation| {
                let CatalogTable {
                    schema, definition, owner, comments, indexes, retention, ..
                } = CatalogTable::clone(relation);
                (schema, definition, owner, comments, indexes, retention)
            });
            Some(Vec::from_iter(relations))
        };
        catalog.list_tables().any(|newest| newest.schema == self.table.schema)
            && self
                .source_catalog
                .as_ref()
                .is_none_or(|source| describe_table(source) == describe_table(catalog))
    }
}

impl Session {
    /// Replaces the generation of the table `name` by one with only its rows, and commits that. The
    /// `VACUUM` that follows purges the old one with its deleted keys, overwritten values and dropped columns.
    pub(super) async fn rewrite_table(&mut self, name: &TableName) -> SqlResult<()> {
        const COMMAND: &str = "VACUUM FULL";
        self.check_transaction_is_writable(COMMAND)?;
        self.join_acknowledged_commits(COMMAND).await?;
        self.refresh_catalog().await?;
        self.snapshot.catalog = self.get_catalog();
        let table = self.find_target_table(name)?;
        self.record_copy_start(&table);
        let rows = self.start_rewrite(&table, COMMAND, None).await?;
        self.record_copy_source(&table, COMMAND, Vec::new())?;
        self.execute_ddl(&DdlPlan::Truncate(vec![name.clone()]), &Arguments::default()).await?;
        let new_table = self.find_target_table(name)?;
        if table.schema.columns != new_table.schema.columns {
            return Err(build_use_error(&table, COMMAND));
        }
        let committed = self.get_committed_catalog();
        let validator = &mut self.transaction.validator;
        validator.record_write_target(&new_table, &mut self.ddl_history, &committed)?;
        self.insert_copied_rows(&table, &new_table, rows, None).await?;
        self.commit_implicit_transaction().await
    }

    /// Makes a transaction that has not read yet include all acknowledged writes of `table`.
    pub(super) async fn prepare_rewrite(
        &mut self,
        table: &CatalogTable,
        command: &str,
    ) -> SqlResult<()> {
        match self.find_shared_version(table) {
            Some(_) if self.transaction.cut.is_none() => {
                self.join_acknowledged_commits(command).await
            }
            _ => Ok(()),
        }
    }

    /// Starts to read the rows of `table`, and makes the commit fail if `table` gets any other write.
    pub(super) async fn start_rewrite(
        &mut self,
        table: &CatalogTable,
        command: &'static str,
        source_catalog: Option<Arc<Catalog>>,
    ) -> SqlResult<SourceRows> {
        let query = build_copy_query(table)?;
        // The rows are read after the statement's first mutation, which excludes a second attempt. So
        // a replicated table is scanned by a task, which can move to another replica.
        let avoided_own_node = self.snapshot.avoids_own_node;
        self.snapshot.avoids_own_node |= table.schema.distribution == Distribution::Replicated;
        let source = self.open_write_source(&query, &Arguments::default()).await;
        self.snapshot.avoids_own_node = avoided_own_node;
        let rows = source?.rows;
        if self
            .snapshot
            .catalog
            .find_table(&table.name)
            .is_none_or(|read| read.schema != table.schema)
        {
            return Err(build_use_error(table, command));
        }
        let rewritten = self.describe_rewrite(table, command, source_catalog);
        self.scope.copies.rewritten_tables.extend(rewritten);
        Ok(rows)
    }

    /// Returns what the commit must check if the next mutation removes the rows of `table`.
    pub(super) fn describe_rewrite(
        &self,
        table: &CatalogTable,
        command: &'static str,
        source_catalog: Option<Arc<Catalog>>,
    ) -> Option<RewrittenTable> {
        let mutation_index = self.transaction.writes.get_mutation_count();
        let read_cut = self.transaction.cut.as_ref().unwrap_or(&self.token).vector.clone();
        self.find_shared_version(table).map(|table| RewrittenTable {
            mutation_index,
            command,
            table,
            read_cut,
            source_catalog,
            has_checked_reads: false,
        })
    }

    /// Records that the next mutations replace the rows of `table`, and `relations`, by copies. That
    /// matters only if they derive from a table that other sessions can write.
    pub(super) fn record_copy_source(
        &mut self,
        table: &CatalogTable,
        command: &str,
        relations: Vec<TableId>,
    ) -> SqlResult<()> {
        let (copies, generation) = (&self.scope.copies, table.schema.id);
        let mut rewritten = copies.rewritten_tables.iter();
        if !rewritten.any(|rewritten| rewritten.table.privilege_id == table.privilege_id) {
            return Ok(());
        }
        let step = copies.steps.iter().find(|step| step.target == generation);
        let has_own_writes = (step.map_or(0, |step| step.mutation_count)..)
            .map_while(|index| self.transaction.writes.get_mutation(index))
            .any(|mutation| mutation.schema.id == generation);
        let source =
            CopySource { table_name: table.name.clone(), generation, relations, has_own_writes };
        match (self.are_fences_supported(), has_own_writes) {
            (true, _) => self.change_catalog(|_| Ok(source.build_mutation())),
            (false, false) => Ok(()),
            (false, true) => Err(SqlError::unsupported(format_args!(
                "a copy of table \"{}\" by {command} after a write of the same transaction, until all \
                 nodes are upgraded",
                table.name
            ))),
        }
    }

    /// Records that the last mutations have passed the rows of the generation `source` on to `target`.
    pub(super) fn record_copy_step(
        &mut self,
        source: TableId,
        target: TableId,
        column_ids: Vec<(ColumnId, ColumnId)>,
    ) {
        let mutation_count = self.transaction.writes.get_mutation_count();
        self.scope.copies.steps.push(CopyStep { mutation_count, source, target, column_ids });
    }

    /// Inserts the `rows` of [`Self::start_rewrite`] for `source` into `table`, in which the column with the index
    /// `retyped_column` has another type.
    pub(super) async fn insert_copied_rows(
        &mut self,
        source: &CatalogTable,
        table: &Arc<CatalogTable>,
        rows: SourceRows,
        retyped_column: Option<usize>,
    ) -> SqlResult<()> {
        self.fill_table(build_copy_mapping(table, retyped_column.as_slice())?, rows).await?;
        let ids = source.schema.columns.iter().map(|column| column.id);
        let column_ids = ids.filter_map(|id| Some((id, find_same_column(source, id, table).ok()?)));
        self.record_copy_step(source.schema.id, table.schema.id, column_ids.collect());
        Ok(())
    }

    /// Fails if the commit of the open transaction would remove a write that one of its copies lacks.
    pub(super) async fn check_rewritten_tables(
        &mut self,
        tables: &[RewrittenTable],
    ) -> SqlResult<()> {
        for rewritten @ RewrittenTable { command, table, .. } in tables {
            let has_later_writes = self.has_later_writes(rewritten).await?;
            let catalog = self.node.replication.get_storage().get_catalog();
            if has_later_writes || !rewritten.matches_catalog(&catalog) {
                return Err(build_use_error(table, command));
            }
        }
        Ok(())
    }

    /// Adds a warning for each of `tables` that was written while the last transaction committed.
    pub(super) async fn report_racing_writes(&mut self, tables: &[RewrittenTable]) {
        for rewritten @ RewrittenTable { command, table, .. } in tables {
            if self.has_later_writes(rewritten).await != Ok(false) {
                let message = format!(
                    "table \"{}\" may have been written while {command} committed; such writes are in \
                     system.conflicts as dropped_table, and must be repeated",
                    table.name
                );
                self.add_warning(SqlState::WARNING, message);
            }
        }
    }

    /// Returns the committed definition of the rows of `table`, if other sessions can write them.
    fn find_shared_version(&self, table: &CatalogTable) -> Option<Arc<CatalogTable>> {
        let catalog = self.get_committed_catalog();
        let committed = catalog.list_tables().find(|other| other.schema.id == table.schema.id);
        committed.filter(|_| !table.is_temporary()).cloned()
    }

    /// Adds a stable frontier with all acknowledged commits to the token. Fails unless all nodes answer.
    async fn join_acknowledged_commits(&mut self, command: &str) -> SqlResult<()> {
        let replication = self.node.replication.clone();
        if !wait_for_acknowledged_commits(&replication, &self.token.vector).await {
            return Err(build_outage_error(command));
        }
        self.join_token(&replication.get_stable_cut());
        Ok(())
    }

    /// Returns whether an acknowledged commit that the copy lacks has written the table.
    async fn has_later_writes(&mut self, rewritten: &RewrittenTable) -> SqlResult<bool> {
        let RewrittenTable { command, table, read_cut, .. } = rewritten;
        if !wait_for_repairs_and_commits(&self.node.replication, &self.token.vector).await {
            return Err(build_outage_error(command));
        }
        self.join_token(&self.node.replication.get_stable_cut());
        let filter = WriteFilter {
            generation: table.schema.id,
            excluded_commits: read_cut.clone(),
            min_timestamp: HybridTimestamp(0),
        };
        let (replication, plan) = (&self.node.replication, self.build_fixed_read_plan(&self.token));
        let summaries = (plan.layout.partitions.iter()).map(|partition| {
            fetch_write_summary(replication, &plan, partition.id, &filter, CUT_TIMEOUT)
        });
        let summaries = try_join_all(Vec::from_iter(summaries)).await.map_err(|cause| {
            let message = format!("cannot list the writes of table \"{}\": {cause}", table.name);
            SqlError::new(SqlState::DATA_UNAVAILABLE, message).with_retry_reason(cause.retry_reason)
        })?;
        Ok(summaries.iter().any(|&summary| summary != WriteSummary::Unchanged))
    }
}

/// Returns the query of all rows of `table`.
pub(super) fn build_copy_query(table: &CatalogTable) -> SqlResult<Arc<ast::Statement>> {
    build_query(&format!("SELECT * FROM {}", quote_relation_name(&table.sql_name)))
}

/// Returns the mapping of copied rows of `table`, in which only `changed_columns` may have new values.
pub(super) fn build_copy_mapping(
    table: &Arc<CatalogTable>,
    changed_columns: &[usize],
) -> SqlResult<Arc<ColumnMapping>> {
    let mut mapping = ColumnMapping::build(table, list_visible_columns(&table.schema))?;
    // Concurrent updates can have left a row that violates a `CHECK`, so only those are evaluated
    // whose result can change.
    mapping.conditions.retain(|condition| {
        condition.columns.iter().any(|column| changed_columns.contains(column))
    });
    Ok(mapping.into())
}

pub(super) fn build_query(sql: &str) -> SqlResult<Arc<ast::Statement>> {
    Ok(Arc::new(ast::Statement::Query(parse_query(sql)?)))
}

pub(super) fn build_outage_error(command: &str) -> SqlError {
    let message = format!("{command} needs every node to be up, and its writes to be visible");
    SqlError::new(SqlState::DATA_UNAVAILABLE, message)
}

pub(super) fn build_use_error(table: &CatalogTable, command: &str) -> SqlError {
    let message = format!(
        "table \"{}\" has been written during {command}, which has changed nothing",
        table.name
    );
    SqlError::new(SqlState::OBJECT_IN_USE, message)
        .with_hint("Stop its writers, and repeat the statement.")
}
