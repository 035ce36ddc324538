//! Replaces the local tables: it fills staging tables, and gives them their names in one commit.
//!
//! Each published table `t` has the copy `local.t`, and an empty `public.t` with the same columns. Sessions
//! send the inserts into that to the copy, and refuse its queries.

use std::sync::Arc;
use std::time::Duration;

use chrono::Utc;
use itertools::Itertools;
use rumordb_catalog::{
    Alteration, Catalog, CatalogChange, CatalogTable, ColumnSpecification, NewRelation,
    PUBLIC_SCHEMA, RelationName, TableDefinition, bind_ddl_to_statement,
};
use rumordb_replication::Replication;
use rumordb_types::{
    ColumnType, Cut, Distribution, Mutation, Operation, SqlError, SqlResult, TableId, Value,
};

use super::changes::build_mutation;
use super::keys::{build_confirmed_row, find_edit_table, format_edit_table_name, is_edit_table};
use super::{CopyState, LOCAL_SCHEMA, LocalCopy};
use crate::message::{FeedPosition, PublishedTable, RowChange, build_message_error};
use crate::run_blocking;

const STAGING_SCHEMA: &str = "rumordb_staging";
const PENDING_COLUMN: &str = "rumordb pending sequence";
const TRUNCATION_INTERVAL: Duration = Duration::from_secs(1);

/// The DDL of one commit, and the catalog that results from it.
struct CatalogEdit {
    catalog: Arc<Catalog>,
    token: Cut,
    mutations: Vec<Mutation>,
}

impl LocalCopy {
    /// Creates the staging tables for `tables`. A store without a copy gets empty tables at once.
    pub async fn start_reload(&mut self, tables: Vec<PublishedTable>) -> SqlResult<()> {
        let tables = tables.into_iter().map(Arc::new).collect_vec();
        if !self.is_loaded() && self.current.tables != tables {
            self.create_staging_tables(tables.clone()).await?;
            self.publish_staging_tables().await?;
        }
        self.create_staging_tables(tables).await
    }

    /// Adds the encoded `rows` to the staging table with `index`.
    pub async fn add_page(&mut self, index: usize, rows: &[u8]) -> SqlResult<()> {
        let id =
            self.staged.local_ids.get(index).ok_or_else(|| build_message_error("no such table"))?;
        let table = self.get_local_table(*id)?;
        let operations = RowChange::decode_list(rows)?.into_iter().map(|change| match change {
            RowChange::Added(row) => Ok(Operation::Insert { row: build_confirmed_row(row) }),
            RowChange::Removed(_) => Err(build_message_error("a page removes a row")),
        });
        let mutation = build_mutation(&table, operations.try_collect()?);
        let commit = self.commit_mutations(mutation.into_iter().collect()).await?;
        self.staged.last_commit = commit.or(self.staged.last_commit);
        Ok(())
    }

    /// Makes the staging tables, which have all rows of `position`, the current ones.
    pub async fn finish_reload(&mut self, position: FeedPosition) -> SqlResult<()> {
        let covered_sequence = self.outbox.find_covered_sequence(&position.sequences);
        self.staged.covered_sequence = covered_sequence;
        self.staged.overwrites = self.read_covered_overwrites(&self.staged).await?;
        let (applied_sequence, overwrites) =
            self.apply_outbox(&self.staged.clone(), covered_sequence).await?;
        self.staged.overwrites = overwrites;
        self.staged.replicated_cut.clone_from(&self.current.replicated_cut);
        (self.staged.cut, self.staged.load_time) = (Some(position.cut), Some(Utc::now()));
        self.publish_staging_tables().await?;
        self.applied_sequence = applied_sequence;
        tracing::info!(table_count = self.current.tables.len(), "loaded the local copy");
        let replication = self.replication.clone();
        tokio::spawn(async move {
            if let Err(error) = remove_log_files(replication).await {
                tracing::warn!(%error, "cannot truncate the commit log of the local copy");
            }
        });
        Ok(())
    }

    /// Replaces the tables by empty ones, which answer no query before the next reload.
    pub async fn discard_rows(&mut self) -> SqlResult<()> {
        self.create_staging_tables(self.current.tables.clone()).await?;
        self.publish_staging_tables().await
    }

    /// Drops the tables of an unfinished reload.
    pub async fn drop_unused_tables(&mut self) -> SqlResult<()> {
        self.staged = CopyState::default();
        let mut edit = self.start_edit();
        edit.drop_tables(|table| {
            table.sql_name.schema == STAGING_SCHEMA
                || is_edit_table(table) && !self.current.has_edit_table(table)
        })?;
        self.commit_edit(edit).await
    }

    /// Returns the table with the edited keys of the local table `id`, and creates it at its first use.
    pub(super) async fn create_edit_table(&mut self, id: TableId) -> SqlResult<Arc<CatalogTable>> {
        let mut edit = self.start_edit();
        if let Some(table) = find_edit_table(&edit.catalog, id) {
            return Ok(table);
        }
        let columns = ["key", "state"].map(|name| ColumnSpecification {
            is_nullable: false,
            ..build_column(name, ColumnType::Bytea)
        });
        let name = format_edit_table_name(id);
        let id = edit.add_table(&name, columns.into(), vec![0], Vec::new())?;
        self.commit_edit(edit).await?;
        self.get_local_table(id)
    }

    pub(super) fn register_tables(&self, state: &CopyState) {
        let tables = state.local_ids.iter().copied().zip(state.tables.iter().cloned());
        self.registry.write().extend(tables);
    }

    async fn create_staging_tables(&mut self, tables: Vec<Arc<PublishedTable>>) -> SqlResult<()> {
        self.drop_unused_tables().await?;
        let mut edit = self.start_edit();
        let local_ids = tables.iter().map(|table| edit.create_table(STAGING_SCHEMA, table));
        let local_ids = local_ids.try_collect()?;
        self.commit_edit(edit).await?;
        self.staged = CopyState { tables, local_ids, ..CopyState::default() };
        Ok(())
    }

    async fn publish_staging_tables(&mut self) -> SqlResult<()> {
        let (mut edit, staged) = (self.start_edit(), std::mem::take(&mut self.staged));
        edit.drop_tables(|table| {
            table.sql_name.schema != STAGING_SCHEMA && !staged.has_edit_table(table)
        })?;
        for (table, &id) in staged.tables.iter().zip(&staged.local_ids) {
            let rename = Alteration::Rename(RelationName::new(LOCAL_SCHEMA, &table.name));
            let change =
                edit.catalog.build_alteration_mutation(&*self.get_local_table(id)?, rename);
            edit.add_change(change?)?;
            edit.create_table(PUBLIC_SCHEMA, table)?;
        }
        self.register_tables(&staged);
        self.write_states(&[&staged, &self.current]).await?;
        self.commit_edit(edit).await?;
        let has_new_definitions = staged.tables != self.current.tables;
        (self.read_cut, self.current) = (staged.cut.clone(), staged);
        if has_new_definitions {
            self.write_definitions().await;
        }
        Ok(())
    }

    fn start_edit(&self) -> CatalogEdit {
        let catalog = self.replication.get_storage().get_catalog();
        CatalogEdit { catalog, token: self.token.clone(), mutations: Vec::new() }
    }

    async fn commit_edit(&mut self, edit: CatalogEdit) -> SqlResult<()> {
        self.token.join(&edit.token);
        self.commit_mutations(edit.mutations).await.map(drop)
    }
}

fn build_column(name: &str, column_type: ColumnType) -> ColumnSpecification {
    ColumnSpecification {
        name: name.into(),
        column_type,
        is_nullable: true,
        is_hidden: false,
        default: None,
        missing_value: Value::Null,
    }
}

/// Removes the existing files of the commit log, which can hold values that the cluster has erased.
async fn remove_log_files(replication: Arc<Replication>) -> SqlResult<()> {
    let shared_replication = replication.clone();
    let retire_files = move || {
        shared_replication.retire_log_files();
        SqlResult::Ok(())
    };
    run_blocking(retire_files).await?;
    while replication.truncate_retired_log_files().await? {
        tokio::time::sleep(TRUNCATION_INTERVAL).await;
    }
    Ok(())
}

impl CatalogEdit {
    fn add_change(&mut self, (mut mutation, dependencies): CatalogChange) -> SqlResult<()> {
        self.token.join(&dependencies);
        bind_ddl_to_statement(&mut mutation, &self.token.vector, rand::random())?;
        self.catalog = self.catalog.apply_uncommitted(&mutation)?.into();
        self.mutations.push(mutation);
        Ok(())
    }

    fn drop_tables(&mut self, is_dropped: impl Fn(&CatalogTable) -> bool) -> SqlResult<()> {
        let catalog = self.catalog.clone();
        let mut tables = catalog.list_tables().filter(|table| is_dropped(table));
        tables.try_for_each(|table| self.add_change(catalog.build_drop_mutation(table)))
    }

    /// Creates a table in `schema` with the columns of `table` and the pending column, and returns its id.
    fn create_table(&mut self, schema: &str, table: &PublishedTable) -> SqlResult<TableId> {
        let pending_column = ColumnSpecification {
            is_hidden: true,
            ..build_column(PENDING_COLUMN, ColumnType::BigInt)
        };
        let columns = table.columns.iter().map(|(_, column)| ColumnSpecification {
            missing_value: Value::Null,
            ..column.clone()
        });
        let (name, columns) =
            (RelationName::new(schema, &table.name), columns.chain([pending_column]));
        self.add_table(&name, columns.collect(), table.primary_key.clone(), table.checks.clone())
    }

    fn add_table(
        &mut self,
        name: &RelationName,
        columns: Vec<ColumnSpecification>,
        primary_key: Vec<usize>,
        checks: Vec<String>,
    ) -> SqlResult<TableId> {
        let (schema, name) = (&name.schema, name.to_string());
        let distribution = Distribution::Hash(primary_key.clone());
        let definition =
            TableDefinition { name: name.clone(), columns, primary_key, distribution, checks };
        let relation = NewRelation::for_table(definition, schema, None);
        let change =
            self.catalog.build_relation_mutation_with_nonce(relation, Some(rand::random()));
        self.add_change(change?)?;
        let created = self.catalog.find_relation(&name).map(|created| created.schema.id);
        created.ok_or_else(|| SqlError::internal(format!("the catalog lacks the new table {name}")))
    }
}
