//! Follows the tables of a session's queries when a copy, a `TRUNCATE` or a swap gives them another id.
//!
//! A copy keeps the privilege id of its table. Before the session first writes the copy, its queries, returned
//! values and own writes move from the id of the source to that of the copy. The cut of a query then tells which of the
//! two it has read. After a `TRUNCATE` or a swap, they keep their id, and count as earlier queries of the new table.

use std::collections::HashSet;
use std::sync::Arc;

use itertools::Itertools;
use rumordb_catalog::{Catalog, CatalogTable};
use rumordb_types::{ColumnId, ColumnType, CommitId, TableId, TableSchema, VersionVector};

use super::returned_rows::ReturnedRows;
use super::selections::{Selection, Selections};
use super::{Exposure, SelectedValues};

/// Fewer entries are not worth a search for the tables without queries.
const MIN_PRUNED_TABLE_COUNT: usize = 64;
/// Exceeds the number of tables with queries, unless those have many names.
const MAX_TABLE_COUNT: usize = 2048;

/// A table that a query has read under `name`.
pub(super) struct SelectedTable {
    pub name: String,
    pub privilege_id: TableId,
    pub schema: Arc<TableSchema>,
    /// Whether the session's own DDL has taken that name from it.
    is_replaced_by_session: bool,
}

/// A selected table whose name or privilege id another table has taken, other than by a committed copy.
pub(super) struct ReplacedTable {
    pub schema: Arc<TableSchema>,
    /// Whether the session has replaced it itself, and so knows that its rows are gone.
    pub is_replaced_by_session: bool,
    /// Whether a key has the same hash in both tables.
    pub has_equal_keys: bool,
}

/// A table that queries have read, and that the copy of `commit` has replaced.
pub(super) struct CopySource {
    pub schema: Arc<TableSchema>,
    pub commit: CommitId,
    pub is_purged: bool,
    /// Whether each row has the same key hash in the copy. Otherwise those queries count for all rows.
    pub has_equal_keys: bool,
    /// Whether another session has written it since those queries. Only a source without equal keys is checked.
    pub has_foreign_writes: Option<bool>,
}

impl Selections {
    /// Records that a query has read `table`. The tables of `returned_rows` stay recorded.
    pub fn record_table(&mut self, table: &CatalogTable, returned_rows: &ReturnedRows) {
        let mut tables = self.selected_tables.iter_mut();
        match tables.rfind(|found| found.schema.id == table.schema.id && found.name == table.name) {
            Some(found) => found.schema.clone_from(&table.schema),
            None => {
                self.prune_tables(returned_rows);
                let CatalogTable { name, privilege_id, schema, .. } = table;
                let (name, privilege_id, schema) = (name.clone(), *privilege_id, schema.clone());
                let is_replaced_by_session = false;
                self.selected_tables.push(SelectedTable {
                    name,
                    privilege_id,
                    schema,
                    is_replaced_by_session,
                });
            }
        }
    }

    fn prune_tables(&mut self, returned_rows: &ReturnedRows) {
        if self.selected_tables.len() >= MIN_PRUNED_TABLE_COUNT {
            let selections = self.list_row_selections().chain(self.latest_scans.values());
            let ids =
                selections.map(|selection| selection.table).chain(returned_rows.list_table_ids());
            let ids: HashSet<_> =
                ids.chain(self.deferred_queries.iter().map(|query| query.0)).collect();
            self.selected_tables.retain(|table| ids.contains(&table.schema.id));
            self.selected_tables
                .drain(..self.selected_tables.len().saturating_sub(MAX_TABLE_COUNT));
            self.copy_sources.retain(|id, _| ids.contains(id));
            self.replaced_tables
                .retain(|_, tables| tables.iter().any(|old| ids.contains(&old.schema.id)));
        }
    }

    /// Makes the queries of the predecessors of `table` count for it. `get_catalog` returns the committed catalog.
    pub fn follow_table(
        &mut self,
        table: &CatalogTable,
        returned_rows: &mut ReturnedRows,
        get_catalog: impl FnOnce() -> Arc<Catalog>,
    ) {
        let id = table.schema.id;
        let is_predecessor = |found: &&SelectedTable| {
            found.schema.id != id
                && (found.privilege_id == table.privilege_id || found.name == table.name)
        };
        if !self.selected_tables.iter().any(|found| is_predecessor(&found))
            && !self.copy_sources.contains_key(&id)
        {
            self.replaced_tables.remove(&id);
            return;
        }
        let catalog = get_catalog();
        // The transaction's own copy can be rolled back.
        let committed = catalog.find_relation_by_privilege_id(table.privilege_id);
        let is_committed = committed.is_some_and(|committed| committed.schema.id == id);
        if is_committed {
            let generations = self.list_generations(table.privilege_id).filter(|old| old.id != id);
            for schema in generations.cloned().collect_vec() {
                if let Some(&(commit, _)) = catalog.find_generation_copy(schema.id) {
                    // Its last definition has the defaults of the columns that were added since the queries.
                    let retired = catalog.find_retired_generation(schema.id);
                    let schema =
                        retired.map_or(schema, |found| found.get_relation().schema.clone());
                    self.move_to_copy((schema, commit), table, returned_rows);
                }
            }
        }
        if let Some(sources) = self.copy_sources.get_mut(&id) {
            for source in sources.iter_mut() {
                source.is_purged = catalog.is_purged(source.schema.id);
            }
            sources.drain(..sources.iter().rposition(|source| source.is_purged).unwrap_or(0));
        }
        let predecessors = self.selected_tables.iter().rev().filter(is_predecessor);
        let predecessors =
            predecessors.unique_by(|found| found.schema.id).map(|found| ReplacedTable {
                schema: found.schema.clone(),
                is_replaced_by_session: found.is_replaced_by_session || !is_committed,
                has_equal_keys: has_equal_keys(&found.schema, table),
            });
        let predecessors = predecessors.collect_vec();
        for ReplacedTable { schema, .. } in
            predecessors.iter().filter(|old| old.has_equal_keys && !old.is_replaced_by_session)
        {
            returned_rows.copy_rows(
                (schema.id, id),
                |column| map_column(schema, column, table),
                |key_hash| self.lookups.contains_key(&(id, key_hash)),
            );
        }
        // An earlier successor of those tables can no longer be written.
        self.replaced_tables.retain(|_, others| {
            !others.is_empty()
                && !others.iter().any(|other| {
                    predecessors.iter().any(|found| found.schema.id == other.schema.id)
                })
        });
        self.replaced_tables.insert(id, predecessors);
    }

    /// Does the same at a store, where `commit` stands for the reload. Returns whether `table` has a predecessor.
    pub fn follow_reload(
        &mut self,
        table: &CatalogTable,
        commit: CommitId,
        returned_rows: &mut ReturnedRows,
    ) -> bool {
        let is_predecessor =
            |found: &&SelectedTable| found.schema.id != table.schema.id && found.name == table.name;
        let Some(predecessor) = self.selected_tables.iter().find(is_predecessor) else {
            return false;
        };
        let schema = predecessor.schema.clone();
        if has_equal_keys(&schema, table) {
            self.move_to_copy((schema, commit), table, returned_rows);
        } else {
            self.remove_queries(schema.id, |_| true);
            self.selected_tables.retain(|found| found.schema.id != schema.id);
        }
        true
    }

    /// Records that the session's DDL turns the `committed` catalog into `catalog`.
    pub fn record_own_ddl(&mut self, committed: &Catalog, catalog: &Catalog) {
        for table in &mut self.selected_tables {
            let has_table = |catalog: &Catalog| {
                let found = catalog.find_relation(&table.name);
                found.is_some_and(|found| found.schema.id == table.schema.id)
            };
            table.is_replaced_by_session |= has_table(committed) && !has_table(catalog);
        }
    }

    /// Returns the selected tables that `table` has replaced.
    pub fn list_predecessor_ids(&self, table: TableId) -> Vec<TableId> {
        let predecessors = self.replaced_tables.get(&table).into_iter().flatten();
        predecessors.map(|replaced| replaced.schema.id).collect()
    }

    /// Returns the table of `selection`, if another session has replaced that by `table`.
    pub fn find_reloaded_table(
        &self,
        table: TableId,
        selection: &Selection,
    ) -> Option<&ReplacedTable> {
        let mut predecessors = self.replaced_tables.get(&table)?.iter();
        predecessors.find(|old| old.schema.id == selection.table && !old.is_replaced_by_session)
    }

    /// Returns the schema with which the latest query has read `table`.
    pub fn find_selected_schema(&self, table: TableId) -> Option<&Arc<TableSchema>> {
        self.selected_tables.iter().map(|found| &found.schema).rfind(|schema| schema.id == table)
    }

    /// Moves what the session knows of the table of `schema`, which `commit` has copied, to `table`.
    fn move_to_copy(
        &mut self,
        (schema, commit): (Arc<TableSchema>, CommitId),
        table: &CatalogTable,
        returned_rows: &mut ReturnedRows,
    ) {
        let (source_id, target_id) = (schema.id, table.schema.id);
        let has_equal_keys = has_equal_keys(&schema, table);
        if has_equal_keys {
            let map_column = |column| map_column(&schema, column, table);
            returned_rows.move_rows((source_id, target_id), map_column, |key_hash| {
                self.lookups.contains_key(&(target_id, key_hash))
            });
            self.move_queries(source_id, target_id);
            self.writes.move_rows(source_id, target_id, map_column);
        } else {
            if let Some(cut) = returned_rows.take_oldest_cut(source_id) {
                let values = SelectedValues::new(schema.clone(), Exposure::Possible, []).into();
                let selection =
                    Selection { table: target_id, time: self.now, cut: cut.into(), values };
                self.evicted_reads.add_read(target_id, None, &selection);
            }
            self.merge_queries(source_id, target_id);
        }
        let mut sources = self.copy_sources.remove(&source_id).unwrap_or_default();
        sources.iter_mut().for_each(|source| source.has_equal_keys &= has_equal_keys);
        let has_foreign_writes = None;
        sources.push(CopySource {
            schema,
            commit,
            is_purged: false,
            has_equal_keys,
            has_foreign_writes,
        });
        self.copy_sources.entry(target_id).or_default().append(&mut sources);
        self.selected_tables.retain(|found| found.schema.id != source_id);
        self.record_table(table, returned_rows);
    }

    /// Iterates over the selected generations of the table with `privilege_id`, oldest first.
    fn list_generations(&self, privilege_id: TableId) -> impl Iterator<Item = &Arc<TableSchema>> {
        let tables =
            self.selected_tables.iter().filter(move |found| found.privilege_id == privilege_id);
        tables.map(|found| &found.schema).unique_by(|schema| schema.id)
    }

    /// Returns the table that a query of `table` at `cut` has read, if a copy has replaced that.
    pub fn find_copy_source(&self, table: TableId, cut: &VersionVector) -> Option<&CopySource> {
        self.copy_sources.get(&table)?.iter().find(|source| !cut.contains_commit(source.commit))
    }

    /// Returns the generations of the table with `privilege_id` of which queries have returned rows, each
    /// with commits that all those queries have read.
    pub fn list_oldest_cuts(&self, privilege_id: TableId) -> Vec<(TableId, VersionVector)> {
        let mut cuts = Vec::new();
        for schema in self.list_generations(privilege_id) {
            let Some(cut) = self.find_oldest_cut(schema.id) else { continue };
            let sources = self.copy_sources.get(&schema.id).into_iter().flatten();
            let sources = sources.filter(|source| !cut.contains_commit(source.commit));
            let ids = sources.map(|source| source.schema.id).chain([schema.id]);
            cuts.extend(ids.map(|id| (id, cut.clone())));
        }
        cuts
    }

    /// Returns a source of `table` whose writes must be checked, with the commits that its queries have read.
    pub fn find_unchecked_source(&self, table: TableId) -> Option<(TableId, VersionVector)> {
        let source = self.copy_sources.get(&table)?.iter().find(|source| {
            !source.has_equal_keys && !source.is_purged && source.has_foreign_writes.is_none()
        })?;
        Some((source.schema.id, self.find_oldest_cut(table)?))
    }

    /// Records the result of that check of `source`.
    pub fn record_source_check(&mut self, source: TableId, has_foreign_writes: bool) {
        let sources = self.copy_sources.values_mut().flatten();
        for found in sources.filter(|found| found.schema.id == source) {
            found.has_foreign_writes = Some(has_foreign_writes);
        }
    }
}

/// Returns the id in `copy` of the column `id` of `source`.
fn map_column(source: &TableSchema, id: ColumnId, copy: &CatalogTable) -> ColumnId {
    let schema = &copy.stored_schema;
    let index = schema.find_column_by_id(id).or_else(|| {
        schema.find_column_by_name(&source.columns[source.find_column_by_id(id)?].name)
    });
    index.map_or(id, |index| schema.columns[index].id)
}

/// Returns whether each row of `source` has the same key hash in `copy`. A copy generates new hidden keys.
fn has_equal_keys(source: &TableSchema, copy: &CatalogTable) -> bool {
    let classify_type = |column_type| match column_type {
        ColumnType::SmallInt | ColumnType::Integer => ColumnType::BigInt,
        ColumnType::Varchar { .. } => ColumnType::Text,
        _ => column_type,
    };
    let (old_key, new_key) = (&source.primary_key, &copy.schema.primary_key);
    old_key.len() == new_key.len()
        && old_key.iter().zip(new_key).all(|(&old_index, &new_index)| {
            let (old, new) = (&source.columns[old_index], &copy.schema.columns[new_index]);
            !old.is_hidden
                && map_column(source, old.id, copy) == new.id
                && classify_type(old.column_type) == classify_type(new.column_type)
        })
}
