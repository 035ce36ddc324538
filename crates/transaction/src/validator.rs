//! Fails a transaction whose statements concurrent DDL has divided between a table and its replacement.
//!
//! Statements apply to ids, whereas jobs coordinate by names. PostgreSQL's locks keep the two the same.
//! Here a transaction records what it assumes, and compares that with the newest committed catalog
//! before each write and before its commit.

use std::collections::HashSet;
use std::sync::Arc;

use rumordb_catalog::{CATALOG_TABLE_ID, Catalog, CatalogTable};
use rumordb_storage::{NameUse, WriteFilter};
use rumordb_types::{
    Assignment, ColumnDefinition, ColumnId, Mutation, MutationBody, Operation, SqlError, SqlResult,
    SqlState, TableId, TableSchema, Value,
};

use crate::{DdlHistory, WriteSet};

/// What a transaction assumes about the names and the columns of tables.
#[derive(Default)]
pub struct CommitValidator {
    /// The catalog without the transaction's DDL, at its first write of rows.
    first_write_catalog: Option<Arc<Catalog>>,
    /// The tables that it renames or removes, as then committed, each with the index of its mutation.
    ddl_targets: Vec<(usize, Arc<CatalogTable>, TableUse)>,
    /// The tables from which it deletes other than by key, each with the index of its first such mutation.
    cleanup_targets: Vec<(usize, Arc<CatalogTable>)>,
    /// The tables that it renames in place of others, each with the index of its mutation, and the
    /// writes that follow that statement.
    publications: Vec<(usize, Arc<CatalogTable>, WriteFilter)>,
    /// The privilege id of each table that it writes, and the last rename before its first write of it.
    written_tables: Vec<(TableId, Option<u64>)>,
    /// A table that it has created, and that another has created too and then dropped or renamed.
    lost_creation: Option<String>,
    /// The tables that it has written and not changed since, as they were then.
    pub(crate) written_schemas: Vec<Arc<TableSchema>>,
    /// The names of the tables that it has truncated or altered, and that another has then replaced.
    replaced_names: Vec<String>,
    /// The columns for which its inserts have supplied values.
    supplied_columns: HashSet<ColumnId>,
}

/// What a DDL statement does to a table.
#[derive(Clone, Copy, PartialEq)]
pub enum TableUse {
    /// `DROP TABLE` or `TRUNCATE`.
    Removal,
    /// `RENAME TO` or `SET SCHEMA`.
    Rename,
    /// A rename to the name of a committed table, or of one that the session has dropped.
    Replacement,
}

impl CommitValidator {
    /// Returns what the commit records for the rule of late writes.
    pub(crate) fn describe_name_use(&self) -> NameUse {
        let targets = self.cleanup_targets.iter();
        NameUse {
            renames: self.written_tables.iter().filter_map(|(_, rename)| *rename).collect(),
            cleaned_generations: targets.map(|(_, table)| table.schema.id).collect(),
        }
    }

    /// Forgets the statements after the first `mutation_count` mutations.
    pub(crate) fn truncate_mutations(&mut self, mutation_count: usize) {
        self.ddl_targets.retain(|(index, ..)| *index < mutation_count);
        self.cleanup_targets.retain(|(index, _)| *index < mutation_count);
        self.lost_creation = None;
        self.publications.retain(|(index, ..)| *index < mutation_count);
    }

    /// Records that the mutation with `index` does `table_use` to `table`. For a replacement,
    /// `build_filter` selects the writes of others that follow it.
    pub fn record_ddl_target(
        &mut self,
        (index, table, table_use): (usize, &CatalogTable, TableUse),
        committed: &Catalog,
        build_filter: impl FnOnce() -> WriteFilter,
    ) {
        if table.view.is_none()
            && let Some(target) = find_same_table(committed, table)
        {
            self.ddl_targets.push((index, target.clone(), table_use));
            if table_use == TableUse::Replacement {
                self.publications.push((index, target.clone(), build_filter()));
            }
        }
    }

    /// Removes and returns the tables that the transaction renames in place of others, each with the
    /// filter of the writes that follow that statement.
    pub fn take_publications(&mut self) -> Vec<(Arc<CatalogTable>, WriteFilter)> {
        self.publications.drain(..).map(|(_, table, filter)| (table, filter)).collect()
    }

    /// Records that the mutation with `index` in `writes` deletes from `table` other than by key.
    pub fn record_cleanup(
        &mut self,
        (index, table): (usize, &Arc<CatalogTable>),
        committed: &Catalog,
        writes: &WriteSet,
    ) {
        if self.cleanup_targets.iter().any(|(_, target)| target.privilege_id == table.privilege_id)
        {
            return;
        }
        // The transaction's own rename is not in the committed catalog.
        let target =
            match writes.list_mutations(CATALOG_TABLE_ID).any(|ddl| table.is_altered_by(ddl)) {
                true => find_same_table(committed, table),
                false => Some(table),
            };
        self.cleanup_targets.extend(target.map(|target| (index, target.clone())));
    }

    /// Returns the tables of [`Self::record_cleanup`].
    pub fn list_cleanup_targets(&self) -> Vec<Arc<CatalogTable>> {
        self.cleanup_targets.iter().map(|(_, table)| table.clone()).collect()
    }

    /// Returns `committed` with the DDL in `writes`, and records the tables of that DDL which others have
    /// replaced. `previous` is the result for an earlier committed catalog.
    pub fn rebase_catalog(
        &mut self,
        previous: &Catalog,
        committed: &Catalog,
        writes: &WriteSet,
    ) -> SqlResult<Catalog> {
        let list_ddl = || writes.list_mutations(CATALOG_TABLE_ID);
        let catalog = committed.apply_transaction(list_ddl())?;
        let replaced = previous.list_tables().filter(|table| {
            catalog.find_relation(&table.name).is_some_and(|new| new.schema.id != table.schema.id)
                && list_ddl().any(|mutation| table.is_altered_by(mutation))
        });
        self.replaced_names.extend(replaced.map(|table| table.name.clone()));
        self.lost_creation = committed.find_lost_creation(list_ddl())?;
        Ok(catalog)
    }

    /// Fails if the transaction has truncated or altered `table`, and another has then replaced it.
    pub fn check_table_is_not_replaced(&self, table: &CatalogTable) -> SqlResult<()> {
        match self.replaced_names.contains(&table.name) {
            true => Err(build_replacement_error(&table.name)),
            false => Ok(()),
        }
    }

    /// Records a write of rows to `table`.
    pub fn record_written_schema(&mut self, table: &CatalogTable) {
        if self.written_schemas.iter().all(|schema| schema.name != table.name) {
            self.written_schemas.push(table.schema.clone());
        }
    }

    /// Records DDL of the transaction itself, which has turned the first of `catalogs` into the second.
    pub fn record_own_ddl(&mut self, catalogs: [&Catalog; 2]) {
        self.written_schemas.retain(|written| {
            let [before, after] = catalogs
                .map(|catalog| catalog.find_relation(&written.name).map(|table| &table.schema));
            before == after
        });
    }

    /// Records that an insert supplies values for the `columns` of `schema`.
    pub fn record_supplied_columns(&mut self, schema: &TableSchema, columns: &[usize]) {
        self.supplied_columns.extend(columns.iter().map(|&index| schema.columns[index].id));
    }

    /// Fails if the transaction removes a table that another has since renamed, or renames one that
    /// another has removed. The cleanup of a staging table would then remove the published one.
    pub fn check_ddl_targets(&self, committed: &Catalog) -> SqlResult<()> {
        for (_, table, table_use) in &self.ddl_targets {
            let is_changed = match find_same_table(committed, table) {
                None => *table_use == TableUse::Replacement,
                Some(newest) if *table_use == TableUse::Removal => {
                    newest.get_claimed_name() != table.get_claimed_name()
                }
                Some(newest) => newest.schema.id != table.schema.id,
            };
            if is_changed {
                return Err(build_replacement_error(&table.name));
            }
        }
        Ok(())
    }

    /// Records a write to `target`. Fails if it is the first since the session has dropped and created that
    /// table, and a concurrent run of the script has replaced it. The rows of both runs would add up.
    pub fn record_write_target(
        &mut self,
        target: &CatalogTable,
        history: &mut DdlHistory,
        committed: &Catalog,
    ) -> SqlResult<()> {
        let tables = &mut self.written_tables;
        if tables.iter().any(|(table, _)| *table == target.privilege_id) {
            return Ok(());
        }
        tables.push((target.privilege_id, target.last_rename));
        if let Some(generation) = history.take_unfilled_reload(target.privilege_id)
            && committed.has_lost_generation(generation)
        {
            let message = format!(
                "relation \"{}\" already exists: another connection has created it at the same time",
                target.name
            );
            return Err(SqlError::new(SqlState::DUPLICATE_TABLE, message)
                .with_hint("The rows of both would add up. Repeat the load from its DROP TABLE."));
        }
        Ok(())
    }

    /// Fails if other transactions have replaced both `target` and a table that this one has written,
    /// so that a write to `target` would divide it between the old tables and the new ones.
    pub fn check_written_tables_match(
        &mut self,
        target: &CatalogTable,
        newest: &Arc<Catalog>,
        writes: &WriteSet,
    ) -> SqlResult<()> {
        let first = &mut self.first_write_catalog;
        let first = first.get_or_insert_with(|| newest.clone());
        let find_id = |catalog: &Catalog, name: &str| Some(catalog.find_table(name)?.schema.id);
        if Arc::ptr_eq(first, newest)
            || find_id(newest, &target.name) != Some(target.schema.id)
            || find_id(first, &target.name).is_none_or(|id| id == target.schema.id)
        {
            return Ok(());
        }
        let replaced = first.list_tables().find(|table| {
            find_id(newest, &table.name) != Some(table.schema.id)
                && writes.list_mutations(table.schema.id).next().is_some()
        });
        replaced.map_or(Ok(()), |table| Err(build_replacement_error(&table.name)))
    }

    /// Fails if another transaction has created the same table as this one, and it has since been
    /// renamed or dropped. A swap would then replace a table by one that no longer exists.
    pub fn check_new_tables_are_unchanged(&self) -> SqlResult<()> {
        self.lost_creation.as_ref().map_or(Ok(()), |name| Err(build_replacement_error(name)))
    }

    /// Fails if `table` has replaced one that the transaction has written.
    pub fn check_earlier_writes_apply(&self, table: &CatalogTable) -> SqlResult<()> {
        let mut schemas = self.written_schemas.iter();
        if schemas
            .any(|schema| schema.name == table.name && redirects_writes(&table.schema, schema))
        {
            return Err(build_replacement_error(&table.name));
        }
        Ok(())
    }

    /// Returns whether a statement may have given `mutation` a value for a column that `schema` has and
    /// `other_schema` lacks. A default does not count.
    pub fn has_added_values(
        &self,
        mutation: &Mutation,
        schema: &TableSchema,
        other_schema: &TableSchema,
    ) -> bool {
        let mut columns = mutation.schema.columns.iter().enumerate().filter(|(_, column)| {
            other_schema.find_column_by_id(column.id).is_none()
                && schema.find_column_by_id(column.id).is_some()
        });
        columns.any(|(index, column)| {
            let is_supplied = self.supplied_columns.contains(&column.id);
            let MutationBody::Operations(operations) = &mutation.body else { return is_supplied };
            let has_value = |row: &[Value]| is_supplied && row[index] != column.missing_value;
            let is_assigned = |assignment: &Assignment| assignment.column == column.id;
            operations.iter().any(|operation| match operation {
                Operation::Insert { row }
                | Operation::InsertMoved { row, .. }
                | Operation::InsertMovedVersion1 { row }
                | Operation::InsertNew { row }
                | Operation::InsertIfAbsent { row } => has_value(row),
                Operation::Upsert { row, assignments, .. }
                | Operation::UpsertVersion1 { row, assignments } => {
                    has_value(row) || assignments.iter().any(is_assigned)
                }
                Operation::Update { assignments, .. } => assignments.iter().any(is_assigned),
                Operation::Delete { .. }
                | Operation::ChangeKey { .. }
                | Operation::InsertIfExpired { .. }
                | Operation::Skip { .. }
                | Operation::Stamp { .. } => false,
            })
        })
    }

    /// Fails if the transaction has changed a replacement of `table`, which is a relation at its cut.
    /// `catalog` is the newest one, with the DDL of the transaction.
    pub fn check_own_changes_are_visible(
        &self,
        table: &CatalogTable,
        catalog: &Catalog,
        writes: &WriteSet,
    ) -> SqlResult<()> {
        let Some(newest) = catalog.find_relation(&table.name) else { return Ok(()) };
        let has_changes = || match newest.schema.id == table.schema.id {
            true => (writes.list_mutations(newest.schema.id))
                .any(|mutation| mutation.schema == newest.stored_schema),
            false => {
                writes.list_mutations(newest.schema.id).next().is_some()
                    || newest.privilege_id != table.privilege_id
                        && (writes.list_mutations(CATALOG_TABLE_ID))
                            .any(|mutation| newest.is_altered_by(mutation))
            }
        };
        let mut mutations = writes.list_mutations(table.schema.id);
        let lacks_required_column = (table.schema.columns.iter()).any(|column| {
            !column.is_nullable && newest.schema.find_column_by_id(column.id).is_none()
        });
        if (lacks_required_column || redirects_writes(&newest.schema, &table.schema))
            && has_changes()
            || mutations
                .any(|mutation| self.has_added_values(mutation, &newest.schema, &table.schema))
        {
            return Err(build_replacement_error(&table.name));
        }
        Ok(())
    }
}

/// Returns whether `newest` is another table than `former`, or has another column under one of its names.
pub fn redirects_writes(newest: &TableSchema, former: &TableSchema) -> bool {
    let has_other_id = |column: &ColumnDefinition| {
        former
            .find_column_by_name(&column.name)
            .is_some_and(|index| former.columns[index].id != column.id)
    };
    !std::ptr::eq(newest, former)
        && (newest.id != former.id
            || newest.columns.iter().filter(|column| !column.is_hidden).any(has_other_id))
}

/// Returns the serialization failure of a transaction whose table another has replaced.
pub fn build_replacement_error(table_name: &str) -> SqlError {
    let message = format!(
        "could not serialize access to table \"{table_name}\": during this transaction, \
         another has created, truncated or replaced it, or changed its columns"
    );
    SqlError::new(SqlState::SERIALIZATION_FAILURE, message).with_hint("Repeat the transaction.")
}

/// Returns the definition of `table` in `catalog`, under any name and in any generation.
pub fn find_same_table<'a>(
    catalog: &'a Catalog,
    table: &CatalogTable,
) -> Option<&'a Arc<CatalogTable>> {
    catalog.list_tables().find(|other| other.privilege_id == table.privilege_id)
}
