//! The conflicts of a replica at a cut, and their deletion by users.
//!
//! Conflicts are not stored: they are the result of replaying the keys that are flagged as having
//! had one. An id is the key's hash followed by a hash of the operations involved, so it is equal
//! on all replicas, and a further lost write makes a new conflict. A deletion is a row of an
//! internal table that is stored in the partition of that key.

mod altered_columns;
pub(crate) mod archive;
mod displaced_writers;
pub(crate) mod forced_purges;
pub(crate) mod hidden_values;
mod late_rows;
pub(crate) mod missed_renames;
mod operation_id;
pub(crate) mod search;
mod skipped_writes;
pub(crate) mod sweep;
mod upserts;
pub(crate) mod void_reads;

use std::collections::BTreeSet;
use std::sync::{Arc, LazyLock};

use itertools::Itertools;
use rumordb_catalog::{CATALOG_TABLE_ID, Catalog, build_internal_schema};
use rumordb_types::hash::{hash_key, invert_integer_hash};
use rumordb_types::{
    ColumnType, Distribution, HashRange, Mutation, MutationBody, Operation, Seals, SqlResult,
    TableId, TableSchema, Value, VersionVector,
};

use self::search::{ConflictSearch, Scope};
use crate::erasure::{InternalRows, SWEEPABLE_TABLE_IDS};
use crate::operation::Key;
use crate::replay::{ColumnValues, ConflictKind};
use crate::replica::{Replica, Table};

pub(crate) use rumordb_types::conflict::format_id;
pub use rumordb_types::conflict::{Conflict, ConflictValue, parse_conflict_id};

pub(crate) const DELETION_TABLE_ID: TableId = TableId(2);

static DELETION_SCHEMA: LazyLock<Arc<TableSchema>> = LazyLock::new(|| {
    let columns = [("key", ColumnType::BigInt), ("operations_hash", ColumnType::BigInt)];
    let distribution = Distribution::Hash(vec![0]);
    build_internal_schema(
        DELETION_TABLE_ID,
        "deleted_conflicts",
        &columns,
        vec![0, 1],
        distribution,
    )
});

/// Selects conflicts before their keys are replayed. The default selects all.
#[derive(Default)]
pub struct ConflictFilter<'a> {
    /// Selects only the tables with these names.
    pub table_names: Option<&'a BTreeSet<String>>,
    /// Selects only the keys that may have a conflict with one of these ids.
    pub ids: Option<&'a BTreeSet<String>>,
    /// Selects only the primary keys for which this returns true.
    pub selects_key: Option<&'a KeyPredicate<'a>>,
    /// Selects only the conflicts that the purge of these generations removes, and that have no copy.
    pub purged_generations: Option<&'a [TableId]>,
}

type KeyPredicate<'a> = dyn Fn(&[ConflictValue]) -> bool + 'a;

impl ConflictFilter<'_> {
    /// Returns whether an id starts with one of `key_hashes`.
    fn selects_hashes(&self, key_hashes: &HashRange) -> bool {
        self.ids.is_none_or(|ids| {
            let (first, last) =
                (format_id(*key_hashes.start(), 0), format_id(*key_hashes.end(), u64::MAX));
            ids.range(first..=last).next().is_some()
        })
    }
}

/// Returns the write that removes the conflicts with `conflict_ids` from all replicas.
pub fn build_conflict_deletion(conflict_ids: &[u128]) -> Mutation {
    let operations =
        conflict_ids.iter().map(|&id| Operation::Insert { row: build_deletion_row(id) });
    Mutation {
        schema: DELETION_SCHEMA.clone(),
        body: MutationBody::Operations(operations.collect()),
    }
}

/// Passes the conflicts at `cut` whose key hash is in the replica's partition to `visit_conflicts`,
/// in batches that may be empty. They include all that `filter` selects.
pub(crate) fn visit_conflicts(
    replica: &Replica,
    cut: &VersionVector,
    seals: &Seals,
    filter: &ConflictFilter,
    mut visit_conflicts: impl FnMut(Vec<Conflict>) -> SqlResult<()>,
) -> SqlResult<()> {
    let deletions = replica.find_internal_rows(DELETION_TABLE_ID, cut)?;
    if !filter.selects_hashes(&replica.partition.hash_range) {
        return Ok(());
    }
    let archive = replica.find_internal_rows(archive::ARCHIVE_TABLE_ID, cut)?;
    let mut visit_batch =
        |conflicts| visit_conflicts(omit_conflicts(conflicts, deletions.as_ref())?);
    if filter.purged_generations.is_none() {
        archive::visit_archived_conflicts(replica, cut, filter, &mut visit_batch)?;
    }
    visit_derived_conflicts(replica, cut, seals, filter, &mut |_, conflicts| {
        visit_batch(omit_conflicts(conflicts, archive.as_ref())?)
    })
}

/// Does the same for the conflicts that replays find, also deleted and archived ones. `visit_batch` also
/// gets the id of their generation.
fn visit_derived_conflicts(
    replica: &Replica,
    cut: &VersionVector,
    seals: &Seals,
    filter: &ConflictFilter,
    visit_batch: &mut dyn FnMut(TableId, Vec<Conflict>) -> SqlResult<()>,
) -> SqlResult<()> {
    let catalog = replica.build_conflict_catalog(cut, seals);
    if filter.purged_generations.is_none() {
        visit_batch(CATALOG_TABLE_ID, catalog.list_conflicts(&replica.partition.hash_range))?;
    }
    let is_selected = |id: TableId| match filter.purged_generations {
        Some(ids) => ids.contains(&id) && catalog.find_drop(id).is_none(),
        None => !SWEEPABLE_TABLE_IDS.contains(&id) && !catalog.is_staged(id),
    };
    for table in replica.tables.values().filter(|table| is_selected(table.schema.id)) {
        let new_name =
            catalog.find_alterations(table.schema.id).and_then(|all| all.find_new_name(None));
        if filter
            .table_names
            .is_some_and(|names| !names.contains(new_name.as_ref().unwrap_or(&table.schema.name)))
        {
            continue;
        }
        replica.check_conflicts_are_stored(table, cut, seals, &catalog)?;
        let seen_by_drop = catalog.find_drop(table.schema.id);
        let mut visit_batch = |conflicts| visit_batch(table.schema.id, conflicts);
        let table = replica.add_erasures(replica.add_expiries(table, cut), cut);
        let start_search =
            |scope| ConflictSearch::new(replica, &table, cut, seals, &catalog, scope);
        let Some(retired) = catalog.find_retired_generation(table.schema.id) else {
            // A purge that a full disk forces can read a cut without the removal. It keeps void operations.
            let scope = seen_by_drop.map_or(Scope::Current, Scope::UnseenRows);
            start_search(scope)?.visit_conflicts(filter, &mut |mut conflicts| {
                conflicts.retain(|conflict| {
                    filter.purged_generations.is_none() || conflict.kind != ConflictKind::LostCommit
                });
                visit_batch(conflicts)
            })?;
            continue;
        };
        start_search(Scope::SeenRows(retired))?.visit_conflicts(filter, &mut visit_batch)?;
        if filter.purged_generations.is_none() {
            let seen = retired.join_read_cuts();
            let scope = Scope::UnseenRows(&seen);
            let search = ConflictSearch::new(replica, &table, cut, seals, &catalog, scope)?;
            search.visit_conflicts(filter, &mut visit_batch)?;
        }
    }
    Ok(())
}

impl Replica {
    /// Fails if the replica has removed operations that the conflicts of `table` at `cut` depend on (I6).
    /// `catalog` is that of `cut`.
    fn check_conflicts_are_stored(
        &self,
        table: &Table,
        cut: &VersionVector,
        seals: &Seals,
        catalog: &Catalog,
    ) -> SqlResult<()> {
        let seen_by_drop = catalog.find_drop(table.schema.id);
        if let Some(discarded) = &table.discarded
            && !seen_by_drop.is_some_and(|seen| seen.covers(&seals.select_valid_commits(discarded)))
        {
            return Err(self.build_discarded_error(table));
        }
        if seen_by_drop.is_some() {
            self.check_markers(table, cut)?;
        }
        self.check_expiries(table, cut)
    }

    /// Returns the catalog at `cut`, in which the objects of void DDL count as dropped.
    fn build_conflict_catalog(&self, cut: &VersionVector, seals: &Seals) -> Arc<Catalog> {
        let mut catalog = self.build_catalog(cut);
        if !seals.is_empty() {
            let schemas = self.tables.values().map(|table| &*table.schema);
            Arc::make_mut(&mut catalog).drop_undeclared_objects(schemas);
        }
        catalog
    }
}

/// Returns those of `conflicts` whose ids are no keys of `rows`.
fn omit_conflicts(
    conflicts: Vec<Conflict>,
    rows: Option<&InternalRows>,
) -> SqlResult<Vec<Conflict>> {
    let Some(rows) = rows else { return Ok(conflicts) };
    let ids = conflicts.iter().map(|conflict| parse_conflict_id(&conflict.id));
    let keys: Vec<_> = ids.map_ok(build_deletion_row).try_collect()?;
    let pairs = conflicts.into_iter().zip(rows.contains_keys(&keys)?);
    Ok(pairs.filter(|(_, is_present)| !is_present).map(|(kept, _)| kept).collect())
}

/// Returns the hash that assigns `key` to a partition. For a replicated table it selects the one
/// partition that reports the key's conflicts.
pub(crate) fn hash_distribution_key(schema: &TableSchema, key: &Key) -> u64 {
    let Distribution::Hash(columns) = &schema.distribution else { return hash_key(key) };
    let find_position = |column| schema.primary_key.iter().position(|index| index == column);
    hash_key(columns.iter().filter_map(find_position).map(|position| &key[position]))
}

fn name_values(schema: &TableSchema, values: ColumnValues) -> Vec<ConflictValue> {
    let name_value = |(index, value): (usize, Value)| {
        let column = &schema.columns[index];
        let is_missing_value = value == column.missing_value;
        ConflictValue {
            column_name: column.name.clone(),
            column_type: column.column_type,
            value,
            is_missing_value,
        }
    };
    values.into_iter().map(name_value).collect()
}

/// Returns the row of the deletion table that deletes the conflict `id`.
fn build_deletion_row(id: u128) -> Key {
    vec![Value::Integer(invert_integer_hash((id >> 64) as u64)), Value::Integer(id as i64)]
}
