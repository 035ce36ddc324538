//! Executes the forms of `ALTER TABLE` that change how rows are stored, and `CREATE TABLE (LIKE ...)`.
//!
//! The key, the types and the nullability of a stored table never change. So such a statement drops the
//! table, creates another with its name, privileges, indexes, comments and retention policy, binds its
//! views to that, and [copies](super::rewrite) the rows.

use std::sync::Arc;

use itertools::Itertools;
use rumordb_catalog::{
    CATALOG_TABLE_ID, CatalogTable, IndexDefinition, NewRelation, Privilege, RetentionPolicy,
    TableDefinition,
};
use rumordb_transaction::TableUse;
use rumordb_types::array::read_value;
use rumordb_types::{ColumnId, SqlError, SqlResult, SqlState, TableId};

use super::rewrite::{build_query, build_use_error};
use super::token_catalog::DdlKind;
use super::views::list_dependent_views;
use super::{Arguments, Session};
use crate::parser::syntax::{quote_name, quote_relation_name};
use crate::plan::ddl::{CreateTableLikePlan, Redefinition, build_similar_table};
use crate::values::{find_column_id, format_value};

const COMMAND: &str = "ALTER TABLE";

impl Session {
    /// Replaces `table` by one whose definition has `change`.
    pub(super) async fn redefine_table(
        &mut self,
        table: &CatalogTable,
        change: &Redefinition,
    ) -> SqlResult<()> {
        let Some(definition) = change.build_definition(table)? else { return Ok(()) };
        self.check_catalog_is_complete(DdlKind::Relation)?;
        if let Redefinition::SetType(name, _) = change
            && let Some(view) = list_dependent_views(&self.snapshot.catalog, &table.name).first()
        {
            return Err(SqlError::unsupported(format_args!(
                "a change of the type of column \"{name}\" while view \"{}\" reads its table",
                view.name
            )));
        }
        let source_catalog = self.get_committed_catalog();
        self.record_copy_start(table);
        self.prepare_rewrite(table, COMMAND).await?;
        if let Redefinition::AddPrimaryKey(names) = change {
            self.check_key_is_unique(table, names).await?;
        }
        let rows = self.start_rewrite(table, COMMAND, Some(source_catalog)).await?;
        // The query may have waited for its cut, or been planned on the catalog at that cut.
        self.snapshot.restricted_catalog = None;
        self.update_token_catalog().await?;
        self.snapshot.catalog = self.get_transaction_catalog();
        self.join_visible_rows(std::slice::from_ref(&table.name)).await?;
        let newest = self.get_relation(&table.name)?;
        if newest.schema != table.schema || newest.definition != table.definition {
            return Err(build_use_error(table, COMMAND));
        }
        let views = list_dependent_views(&self.snapshot.catalog, &table.name);
        self.record_ddl_target(&newest, TableUse::Removal);
        let mut ddl = self.transaction.writes.list_mutations(CATALOG_TABLE_ID);
        let is_private = ddl.any(|mutation| newest.gets_private_generation(mutation));
        drop(ddl);
        let new_table = if is_private {
            self.replace_private_table(&newest, definition)?
        } else {
            let relations =
                views.iter().chain([&newest]).map(|relation| relation.get_original_id());
            self.record_copy_source(&newest, COMMAND, relations.collect())?;
            self.replace_relation(&newest, definition, Some(newest.privilege_id))?
        };
        for index in &newest.indexes {
            self.copy_index(&newest, index, &new_table, index.name.clone())?;
        }
        if let Some(policy) = newest.retention {
            let column = find_same_column(&newest, policy.column, &new_table)?;
            let policy = Some(RetentionPolicy { column, ..policy });
            self.change_catalog(|catalog| catalog.build_retention_mutation(&new_table, policy))?;
        }
        for view in views {
            self.replace_relation(&view, view.definition.clone(), Some(view.privilege_id))?;
        }
        let new_table = self.get_relation(&table.name)?;
        let retyped_column = match change {
            Redefinition::SetType(name, _) => new_table.schema.find_column_by_name(name),
            _ => None,
        };
        self.insert_copied_rows(&newest, &new_table, rows, retyped_column).await
    }

    /// Executes `CREATE TABLE ... (LIKE source ...)`.
    pub(super) async fn create_similar_table(
        &mut self,
        plan: &CreateTableLikePlan,
    ) -> SqlResult<()> {
        let name = self.resolve_new_name(&plan.name, plan.options.persistence)?;
        if !self.check_name_is_free(&name.to_string(), plan.if_not_exists)? {
            return Ok(());
        }
        let source = self.find_target_table(&plan.source_name)?;
        self.require_privileges(&source, &[Privilege::Select])?;
        let (definition, nonce) =
            (build_similar_table(plan, &source)?, self.choose_relation_nonce());
        let table = self
            .create_table(name.clone(), definition, &plan.options, nonce, plan.if_not_exists)
            .await?;
        for index in source.indexes.iter().filter(|_| plan.has_indexes) {
            let indices =
                index.columns.iter().filter_map(|&id| source.schema.find_column_by_id(id));
            let columns = indices.map(|index| &source.schema.columns[index].name).join("_");
            let name = self.choose_index_name(&table, &columns);
            self.check_full_name(&name)?;
            self.copy_index(&source, index, &table, name.to_string())?;
        }
        // As in PostgreSQL, the comment on the table itself is not copied.
        self.copy_comments(&source, &table, |column| plan.has_comments && column.is_some())
    }

    /// Replaces `old`, which the transaction has created. An equal table of another client has the same
    /// id, so the copy inherits no id, and the commit has no entry on `old`.
    fn replace_private_table(
        &mut self,
        old: &CatalogTable,
        definition: TableDefinition,
    ) -> SqlResult<Arc<CatalogTable>> {
        self.scope.copies.private_sources.push(old.clone());
        let new = self.replace_relation(old, definition, None)?;
        let access = self.snapshot.catalog.get_access_control();
        self.add_access_changes(access.build_copied_grants(old.privilege_id, new.privilege_id))?;
        self.change_catalog(|_| Ok(new.build_private_generation_mutation()))?;
        self.get_relation(&old.name)
    }

    /// Drops the table or view `old`, and creates one with `definition`, `privilege_id` and the same comments.
    fn replace_relation(
        &mut self,
        old: &CatalogTable,
        definition: TableDefinition,
        privilege_id: Option<TableId>,
    ) -> SqlResult<Arc<CatalogTable>> {
        self.change_catalog(|catalog| Ok(catalog.build_drop_mutation(old)))?;
        let relation = NewRelation {
            view: old.view.clone(),
            privilege_id,
            ..NewRelation::for_table(definition, &old.sql_name.schema, old.owner)
        };
        // Concurrent statements copy different rows, so each creates its own table.
        let nonce = Some(rand::random());
        self.change_catalog(|catalog| catalog.build_relation_mutation_with_nonce(relation, nonce))?;
        let new = self.get_relation(&old.name)?;
        self.copy_comments(old, &new, |_| true).map(|()| new)
    }

    /// Creates the index `name` on the columns of `target` that `index` has in `source`.
    fn copy_index(
        &mut self,
        source: &CatalogTable,
        index: &IndexDefinition,
        target: &CatalogTable,
        name: String,
    ) -> SqlResult<()> {
        let columns = index.columns.iter().map(|&id| find_same_column(source, id, target));
        self.set_index(target, IndexDefinition { name, columns: columns.try_collect()? }, true)
    }

    /// Fails if two rows of `table` have equal values in the columns with `names`. An insert would keep one.
    async fn check_key_is_unique(
        &mut self,
        table: &CatalogTable,
        names: &[String],
    ) -> SqlResult<()> {
        let columns = names.iter().map(|name| quote_name(name)).join(", ");
        let query = build_query(&format!(
            "SELECT {columns} FROM {} WHERE ({columns}) IS NOT NULL GROUP BY {columns} \
             HAVING count(*) > 1 LIMIT 1",
            quote_relation_name(&table.sql_name)
        ))?;
        let batches = self.collect_query(&query, &Arguments::default(), Vec::new()).await?;
        let Some(batch) = batches.iter().find(|batch| batch.num_rows() > 0) else { return Ok(()) };
        let format_cell = |array: &arrow::array::ArrayRef| {
            let column_type = rumordb_sql::find_column_type(array.data_type());
            read_value(array, 0).map(|value| format_value(column_type, &value))
        };
        let values: Vec<_> = batch.columns().iter().map(format_cell).try_collect()?;
        let message = format!(
            "could not create the primary key of table \"{}\": key ({})=({:.200}) is duplicated",
            table.name,
            names.join(", "),
            values.join(", ")
        );
        Err(SqlError::new(SqlState(*b"23505"), message))
    }
}

/// Returns the id of the column of `target` with the name that `column` has in `source`.
pub(super) fn find_same_column(
    source: &CatalogTable,
    column: ColumnId,
    target: &CatalogTable,
) -> SqlResult<ColumnId> {
    let index = source.schema.find_column_by_id(column);
    let index =
        index.ok_or_else(|| SqlError::internal("a table refers to a column that it lacks"))?;
    find_column_id(&target.schema, &source.schema.columns[index].name)
}
