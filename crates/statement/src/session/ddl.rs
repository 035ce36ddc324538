//! Executes DDL, as writes to the catalog within the transaction.

use std::sync::Arc;

use itertools::Itertools;
use rumordb_catalog::{
    Catalog, CatalogChange, CatalogTable, ColumnSpecification, NewRelation, Privilege,
    RelationKind, RelationName, SchemaPrivilege, TableDefinition, bind_ddl_to_statement,
};
use rumordb_sql::ResultColumn;
use rumordb_transaction::TableUse;
use rumordb_types::{CommitId, SqlError, SqlResult, SqlState};

use super::cut::ReadKind;
use super::token_catalog::DdlKind;
use super::{Arguments, Outcome, Session};
use crate::parser::syntax::TableName;
use crate::parser::{FunctionStatement, Persistence, TableOptions};
use crate::plan::check::{Condition, Rule, plan_checks};
use crate::plan::ddl::{
    CreateTableAsPlan, DdlPlan, DropPlan, build_result_columns, build_result_table,
};
use crate::plan::{ColumnMapping, build_undefined_table_error};
use crate::values::{build_batch, list_visible_columns};

impl Session {
    pub(super) async fn execute_ddl(
        &mut self,
        plan: &DdlPlan,
        arguments: &Arguments,
    ) -> SqlResult<Outcome> {
        let command = match plan {
            DdlPlan::CreateTable { .. } | DdlPlan::CreateTableLike(_) => "CREATE TABLE",
            DdlPlan::CreateTableAs(_) => "CREATE TABLE AS",
            DdlPlan::CreateView(_) => "CREATE VIEW",
            DdlPlan::CreateMaterializedView { .. } => "CREATE MATERIALIZED VIEW",
            DdlPlan::RefreshView(_) => "REFRESH MATERIALIZED VIEW",
            DdlPlan::Drop(plan) => match plan.kind {
                RelationKind::Table => "DROP TABLE",
                RelationKind::View => "DROP VIEW",
                RelationKind::MaterializedView => "DROP MATERIALIZED VIEW",
            },
            DdlPlan::Truncate(_) => "TRUNCATE TABLE",
            DdlPlan::Access(statement) => statement.get_command(),
            DdlPlan::RestoreCatalog(_) => "CALL",
            DdlPlan::Alter(plan) => plan.command,
            DdlPlan::Schema(statement) => statement.get_command(),
            DdlPlan::Function(FunctionStatement::Create { .. }) => "CREATE FUNCTION",
            DdlPlan::Function(FunctionStatement::Drop { .. }) => "DROP FUNCTION",
            DdlPlan::CreateIndex(_) => "CREATE INDEX",
            DdlPlan::Reindex(_) => "REINDEX",
            DdlPlan::DropIndexes { .. } => "DROP INDEX",
        };
        self.check_transaction_is_writable(command)?;
        self.refresh_catalog().await?;
        self.check_catalog_is_received()?;
        self.transaction.validator.check_new_tables_are_unchanged()?;
        self.snapshot.catalog = match plan {
            DdlPlan::CreateTableAs(_)
            | DdlPlan::CreateMaterializedView { .. }
            | DdlPlan::RefreshView(_) => self.get_catalog(),
            _ => self.get_transaction_catalog(),
        };
        let earlier_catalog = self.snapshot.catalog.clone();
        // Only an error before the first change can restart the statement on a newer catalog.
        match plan {
            DdlPlan::CreateTable { name, definition, foreign_keys, if_not_exists, options } => {
                let name = self.resolve_new_name(name, options.persistence)?;
                if self.check_name_is_free(&name.to_string(), *if_not_exists)? {
                    let nonce = self.choose_relation_nonce();
                    let table = self
                        .create_table(name, definition.clone(), options, nonce, *if_not_exists)
                        .await?;
                    self.check_foreign_keys(&table, foreign_keys)?;
                }
            }
            DdlPlan::CreateTableAs(plan) => {
                if let Some(row_count) = self.create_table_as(plan, arguments).await? {
                    return Ok(Outcome::Completed(format!("SELECT {row_count}")));
                }
            }
            DdlPlan::CreateTableLike(plan) => self.create_similar_table(plan).await?,
            DdlPlan::CreateView(plan) => self.create_view(plan).await?,
            DdlPlan::CreateMaterializedView { view, if_not_exists } => {
                Box::pin(self.create_materialized_view(view, *if_not_exists)).await?
            }
            DdlPlan::RefreshView(name) => Box::pin(self.refresh_view(name)).await?,
            DdlPlan::Drop(plan) => self.drop_relations(plan).await?,
            DdlPlan::Access(statement) => self.change_access(statement).await?,
            DdlPlan::RestoreCatalog(json) => self.restore_catalog(json.clone()).await?,
            DdlPlan::Truncate(names) => self.truncate_tables(names).await?,
            DdlPlan::Alter(plan) => self.alter_relation(plan).await?,
            DdlPlan::Schema(statement) => self.change_schemas(statement).await?,
            DdlPlan::Function(statement) => Box::pin(self.change_functions(statement)).await?,
            DdlPlan::CreateIndex(plan) => self.create_index(plan)?,
            DdlPlan::Reindex(target) => self.rebuild_indexes(target)?,
            DdlPlan::DropIndexes { names, if_exists } => self.drop_indexes(names, *if_exists)?,
        }
        if matches!(plan, DdlPlan::CreateView(view) if view.may_replace)
            || matches!(
                plan,
                DdlPlan::Function(FunctionStatement::Create { may_replace: true, .. })
            )
        {
            Box::pin(self.check_replacements(earlier_catalog)).await?;
        }
        Ok(Outcome::Completed(command.to_owned()))
    }

    /// Executes `LOCK TABLE ... IN ACCESS SHARE MODE`. It takes no lock, but fixes the cut of the
    /// transaction, at which later statements read the tables.
    pub(super) async fn lock_tables(&mut self, names: &[TableName]) -> SqlResult<Outcome> {
        self.check_transaction_block_is_open("LOCK TABLE")?;
        let name_scope = self.get_name_scope();
        let tables: Vec<_> =
            names.iter().map(|name| name_scope.get_relation(name)).try_collect()?;
        tables.iter().try_for_each(|table| self.require_privileges(table, &[Privilege::Select]))?;
        self.refresh_token(ReadKind::Scan, &tables).await?;
        let read_plan = self.choose_read_plan(ReadKind::Scan).await?;
        self.fix_unread_cut(read_plan);
        Ok(Outcome::Completed("LOCK TABLE".to_owned()))
    }

    pub(super) async fn create_table(
        &mut self,
        name: RelationName,
        definition: TableDefinition,
        options: &TableOptions,
        nonce: Option<u64>,
        if_not_exists: bool,
    ) -> SqlResult<Arc<CatalogTable>> {
        Box::pin(self.check_published_name(&name)).await?;
        for column in &definition.columns {
            // An invalid default must fail now, and not at every insert.
            self.evaluate_default(column).await?;
        }
        self.check_conditions(&definition).await?;
        let context = self.build_query_context();
        let definition =
            self.node.run_planning(move || context.add_offsets_to_table(definition)).await?;
        let definition = TableDefinition { name: name.to_string(), ..definition };
        let relation = NewRelation::for_table(definition, &name.schema, self.get_creating_role());
        self.change_catalog(|catalog| catalog.build_relation_mutation_with_nonce(relation, nonce))?;
        let mut table = self.get_relation(&name.to_string())?;
        if nonce.is_none() && !if_not_exists && !table.is_temporary() {
            self.change_catalog(|_| Ok(table.build_private_generation_mutation()))?;
            table = self.get_relation(&table.name)?;
        }
        self.set_storage_parameters(&table, &options.parameters)?;
        self.grant_table_defaults(&table)?;
        if options.persistence == Persistence::Transaction {
            self.scope.tables_to_drop.push(table.privilege_id);
        }
        Ok(table)
    }

    pub(super) fn create_relation(
        &mut self,
        relation: NewRelation,
    ) -> SqlResult<Arc<CatalogTable>> {
        let name = relation.definition.name.clone();
        let nonce = self.choose_relation_nonce();
        self.change_catalog(|catalog| catalog.build_relation_mutation_with_nonce(relation, nonce))?;
        self.get_relation(&name)
    }

    /// Returns a nonce if the DDL that the session token omits may have dropped an equal relation.
    pub(super) fn choose_relation_nonce(&self) -> Option<u64> {
        (!self.list_omitted_commits(DdlKind::Relation).is_empty()).then(rand::random)
    }

    /// Returns the table or view with `full_name` in the statement's catalog.
    pub(super) fn get_relation(&self, full_name: &str) -> SqlResult<Arc<CatalogTable>> {
        self.snapshot
            .catalog
            .find_relation(full_name)
            .cloned()
            .ok_or_else(|| build_undefined_table_error(full_name))
    }

    /// Returns the number of rows, if the statement has run its query.
    async fn create_table_as(
        &mut self,
        plan: &CreateTableAsPlan,
        arguments: &Arguments,
    ) -> SqlResult<Option<usize>> {
        let name = self.resolve_new_name(&plan.name, plan.options.persistence)?;
        if !self.check_name_is_free(&name.to_string(), plan.if_not_exists)? {
            return Ok(None);
        }
        let (columns, source) = if plan.has_data {
            let source = self.open_write_source(&plan.query, arguments).await?;
            (source.columns, Some(source.rows))
        } else {
            (
                self.bind_query(plan.query.clone(), arguments.clone(), Vec::new()).await?.columns,
                None,
            )
        };
        let columns = build_result_columns(&columns, &plan.column_names)?;
        let definition =
            build_result_table(name.name.clone(), columns, plan.options.distribution.clone())?;
        self.update_catalog_after_query().await?;
        if !self.check_name_is_free(&name.to_string(), plan.if_not_exists)? {
            return Ok(None);
        }
        // Equal definitions do not imply equal rows, so each run with data creates its own table.
        let nonce = plan.has_data.then(rand::random).or_else(|| self.choose_relation_nonce());
        let table =
            self.create_table(name, definition, &plan.options, nonce, plan.if_not_exists).await?;
        let Some(source) = source else { return Ok(None) };
        let mapping = ColumnMapping::build(&table, list_visible_columns(&table.schema))?;
        self.fill_table(mapping.into(), source).await.map(Some)
    }

    /// The query may have waited for its cut, or been planned on the catalog at that cut.
    pub(super) async fn update_catalog_after_query(&mut self) -> SqlResult<()> {
        self.snapshot.restricted_catalog = None;
        self.update_token_catalog().await?;
        self.snapshot.catalog = self.get_catalog();
        Ok(())
    }

    async fn drop_relations(&mut self, plan: &DropPlan) -> SqlResult<()> {
        self.join_visible_rows(&plan.names.iter().map(TableName::to_string).collect_vec()).await?;
        let (name_scope, mut relations) = (self.get_name_scope(), Vec::new());
        let is_view = plan.kind != RelationKind::Table;
        for name in &plan.names {
            let message = format!("{} \"{}\" does not exist", plan.kind, name.name);
            match name_scope.get_relation(name) {
                Ok(table) => {
                    check_kind(&table, plan.kind)?;
                    let schema = (table.sql_name.schema.as_str(), table.schema_id);
                    self.require_schema_privilege(schema, SchemaPrivilege::Ownership)
                        .or_else(|_| self.require_ownership(&table))?;
                    relations.push(table);
                }
                Err(error) if error.state != SqlState::UNDEFINED_TABLE => return Err(error),
                Err(_)
                    if is_view
                        && let Err(error) = self.check_catalog_is_complete(DdlKind::Relation) =>
                {
                    return Err(error);
                }
                Err(_) if plan.if_exists => {
                    let schemas = name_scope.list_candidate_schemas(name);
                    let names =
                        schemas.map(|schema| RelationName::new(schema, &name.name).to_string());
                    self.scope.dropped_names.extend(names.filter(|_| !is_view));
                    self.add_notice(format!("{message}, skipping"))
                }
                Err(_) => return Err(SqlError::new(SqlState::UNDEFINED_TABLE, message)),
            }
        }
        for table in relations.iter().filter(|table| !is_view && !table.is_temporary()) {
            self.record_ddl_target(table, TableUse::Removal);
            self.scope.dropped_names.push(table.name.clone());
        }
        self.drop_with_dependents(relations, plan.is_cascading)
    }

    async fn truncate_tables(&mut self, names: &[TableName]) -> SqlResult<()> {
        let tables: Vec<_> = names.iter().map(|name| self.find_target_table(name)).try_collect()?;
        tables
            .iter()
            .try_for_each(|table| self.require_privileges(table, &[Privilege::Truncate]))?;
        self.join_visible_rows(&tables.iter().map(|table| table.name.clone()).collect_vec())
            .await?;
        tables.iter().try_for_each(|table| {
            self.record_ddl_target(table, TableUse::Removal);
            self.change_catalog(|catalog| Ok(catalog.build_truncate_mutation(table)))
        })
    }

    /// Returns whether no relation has the full name `name`. That is required without `if_not_exists`.
    pub(super) fn check_name_is_free(
        &mut self,
        name: &str,
        if_not_exists: bool,
    ) -> SqlResult<bool> {
        let catalog = &self.snapshot.catalog;
        if catalog.find_relation(name).or_else(|| catalog.find_indexed_table(name)).is_none() {
            return Ok(true);
        }
        let message = format!("relation \"{name}\" already exists");
        if !if_not_exists {
            return Err(SqlError::new(SqlState::DUPLICATE_TABLE, message));
        }
        self.add_notice(format!("{message}, skipping"));
        Ok(false)
    }

    pub(super) fn find_target_table(&mut self, name: &TableName) -> SqlResult<Arc<CatalogTable>> {
        let table = self.get_name_scope().get_relation(name)?;
        check_kind(&table, RelationKind::Table).map(|()| table)
    }

    /// Makes the commit depend on the rows that a query would see. `DROP` and `TRUNCATE` remove
    /// those, and keep any others as conflicts. They name one generation of each table, so the
    /// statement's catalog must have all DDL on `names` that the commit depends on.
    pub(super) async fn join_visible_rows(&mut self, names: &[String]) -> SqlResult<()> {
        let read_plan = match self.choose_read_plan(ReadKind::Scan).await {
            Ok(read_plan) => read_plan,
            Err(_) => self.choose_read_plan(ReadKind::BeforeWrite).await?,
        };
        let mut has_ddl_of_token = self.has_ddl_of_token();
        // A token carries its DDL, so the check need not wait for the commits of unreachable nodes.
        let (view, mut checked_cut) = (self.node.replication.get_view(), read_plan.cut.clone());
        if has_ddl_of_token && !self.list_unreachable_commits().is_empty() {
            checked_cut.vector.meet(&view.get_readable_cut().vector);
        }
        let mut result = self.check_query_names(names, Some(&checked_cut)).await;
        if !has_ddl_of_token
            && result.as_ref().is_err_and(|error| error.state == SqlState::DATA_UNAVAILABLE)
            && let Some(commits) = self.find_commits_before_inherited()
        {
            (self.scope.last_seen_commits, has_ddl_of_token) = (commits, true);
            checked_cut.vector.meet(&view.get_readable_cut().vector);
            result = self.check_query_names(names, Some(&checked_cut)).await;
        }
        match result {
            Ok(()) => _ = self.join_token(&read_plan.cut),
            // The statement is then concurrent with the commits outside its token.
            Err(error) if error.state == SqlState::DATA_UNAVAILABLE && has_ddl_of_token => {}
            Err(error) => return Err(error),
        }
        Ok(())
    }

    /// Returns the last commit with known DDL of each origin of which the token has later ones, if those are
    /// unreachable and not the client's own. The session has then inherited them from other DDL.
    fn find_commits_before_inherited(&self) -> Option<Vec<CommitId>> {
        self.check_client_writes_are_known().ok()?;
        let (view, known) = (self.node.replication.get_view(), &self.missing_ddl.known_commits);
        let (missing, unreachable) =
            (self.list_missing_commits(false), self.list_unreachable_commits());
        let unknown = missing.iter().filter(|&(origin, end)| known.get_sequence(origin) < end);
        let find_predecessor = |(origin, end)| {
            let readable_sequence = view.get_readable_cut().vector.get_sequence(origin);
            let sequence = known.get_sequence(origin).max(readable_sequence);
            (view.is_ready() && sequence < end && unreachable.get_sequence(origin) == end)
                .then_some(CommitId { origin, sequence })
        };
        unknown.map(find_predecessor).collect()
    }

    /// Adds the change that `build_change` derives from the statement's catalog to the transaction.
    pub(super) fn change_catalog(
        &mut self,
        build_change: impl FnOnce(&Catalog) -> SqlResult<CatalogChange>,
    ) -> SqlResult<()> {
        let (mut mutation, dependencies) = build_change(&self.snapshot.catalog)?;
        let mut read_cut = self.transaction.cut.as_ref().unwrap_or(&self.token).vector.clone();
        for &CommitId { origin, sequence } in &self.scope.last_seen_commits {
            let sequence = sequence.min(read_cut.get_sequence(origin));
            read_cut.remove_origin(origin);
            read_cut.advance_origin(origin, sequence);
        }
        if self.scope.catalog.is_none() {
            // Another connection may have used a dropped name again. A later use is concurrent.
            self.ddl_history.record_drops(Vec::new(), &self.snapshot.catalog);
        }
        bind_ddl_to_statement(&mut mutation, &read_cut, rand::random())?;
        self.snapshot.catalog.exclude_staged_rows_from_removals(&mut mutation)?;
        let catalog = Arc::new(self.snapshot.catalog.apply_uncommitted(&mutation)?);
        self.check_catalog_size(&catalog)?;
        self.transaction.writes.add_mutation(&self.node, mutation)?;
        self.transaction.validator.record_own_ddl([&self.snapshot.catalog, &catalog]);
        let previous = self.scope.catalog.as_ref();
        if !previous.is_some_and(|previous| Arc::ptr_eq(previous, &self.snapshot.catalog)) {
            self.scope.catalog_base = Arc::downgrade(&self.snapshot.catalog);
        }
        (self.snapshot.catalog, self.scope.catalog) = (catalog.clone(), Some(catalog));
        self.join_token(&dependencies);
        Ok(())
    }

    /// Plans the `CHECK` constraints once, so that an invalid one fails now and not at every insert.
    async fn check_conditions(&mut self, table: &TableDefinition) -> SqlResult<()> {
        let (context, table) = (self.build_query_context(), table.clone());
        let plan_queries = move || {
            for Condition { columns, rule, .. } in plan_checks(&table, &table.checks)? {
                let Rule::Query(query) = rule else { continue };
                let columns = columns.iter().map(|&index| {
                    let ColumnSpecification { name, column_type, .. } =
                        table.columns[index].clone();
                    ResultColumn::new(name, column_type)
                });
                let inputs = vec![build_batch(&columns.collect_vec(), &[])?];
                context.plan_query(&query, &[], inputs)?.relations.refuse_functions("a CHECK")?;
            }
            Ok(())
        };
        self.node.run_planning(plan_queries).await
    }
}

pub(super) fn check_kind(table: &CatalogTable, kind: RelationKind) -> SqlResult<()> {
    if table.get_kind() == kind {
        return Ok(());
    }
    let message = format!("\"{}\" is not a {kind}", table.name);
    Err(SqlError::new(SqlState::WRONG_OBJECT_TYPE, message))
}
