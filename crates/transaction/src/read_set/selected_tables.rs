//! Follows the tables of a session's queries when a copy, a `TRUNCATE` or a swap gives them another id.
//!
//! A copy keeps the privilege id of its table. Before the session first writes the copy, its queries, returned
//! values and own writes move from the id of the source to that of the copy. The cut of a query then tells which of the
//! two it has read. After a `TRUNCATE` or a swap, they count only for the rows that have no later query.

use std::collections::HashSet;
use std::sync::Arc;

use itertools::Itertools;
use rumordb_catalog::{Catalog, CatalogTable};
use rumordb_types::{ColumnId, ColumnType, CommitId, TableId, TableSchema, VersionVector};

use super::returned_rows::ReturnedRows;
use super::selections::{Selection, Selections};

/// Fewer entries are not worth a search for the tables without queries.
const MIN_PRUNED_TABLE_COUNT: usize = 64;
/// Exceeds the number of tables with queries, unless those have many names.
const MAX_TABLE_COUNT: usize = 2048;

/// A table that a query has read under `name`.
pub(super) struct SelectedTable {
    name: String,
    privilege_id: TableId,
    schema: Arc<TableSchema>,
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
    /// Records that a query has read `table`.
    pub fn record_table(&mut self, table: &CatalogTable) {
        let mut tables = self.selected_tables.iter_mut();
        match tables.rfind(|found| found.schema.id == table.schema.id && found.name == table.name) {
            Some(found) => found.schema.clone_from(&table.schema),
            None => {
                self.prune_tables();
                let CatalogTable { name, privilege_id, schema, .. } = table;
                let (name, privilege_id, schema) = (name.clone(), *privilege_id, schema.clone());
                self.selected_tables.push(SelectedTable { name, privilege_id, schema });
            }
        }
    }

    fn prune_tables(&mut self) {
        if self.selected_tables.len() >= MIN_PRUNED_TABLE_COUNT {
            let ids = self.list_table_selections().map(|(id, _)| id);
            let ids: HashSet<_> =
                ids.chain(self.deferred_queries.iter().map(|query| query.0)).collect();
            self.selected_tables.retain(|table| ids.contains(&table.schema.id));
            self.selected_tables
                .drain(..self.selected_tables.len().saturating_sub(MAX_TABLE_COUNT));
            self.copy_sources.retain(|id, _| ids.contains(id));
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
        let find_predecessor = |selections: &Self| {
            let predecessor = selections.selected_tables.iter().rfind(|found| {
                found.schema.id != id
                    && (found.privilege_id == table.privilege_id || found.name == table.name)
            });
            predecessor.map(|found| found.schema.id)
        };
        if find_predecessor(self).is_none() && !self.copy_sources.contains_key(&id) {
            return;
        }
        let catalog = get_catalog();
        // The transaction's own copy can be rolled back.
        let committed = catalog.find_relation_by_privilege_id(table.privilege_id);
        if committed.is_some_and(|committed| committed.schema.id == id) {
            let generations = self.list_generations(table.privilege_id).filter(|old| old.id != id);
            for schema in generations.cloned().collect_vec() {
                if let Some(&(commit, _)) = catalog.find_generation_copy(schema.id) {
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
        self.replaced_tables.extend(find_predecessor(self).map(|predecessor| (id, predecessor)));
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
                self.selections.contains_key(&(target_id, Some(key_hash)))
                    || self.earlier_rows.contains_key(&(target_id, key_hash))
            });
            self.move_queries(source_id, target_id);
            self.writes.move_rows(source_id, target_id, map_column);
        } else {
            if let Some(cut) = returned_rows.take_oldest_cut(source_id) {
                let selection = Selection { time: self.now, cut: cut.into(), is_aggregated: false };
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
        self.record_table(table);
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
