//! The conflicts of a replica at a cut, and their deletion by users.
//!
//! Conflicts are not stored: they are the result of replaying the keys that are flagged as having
//! had one. An id is the key's hash followed by a hash of the operations involved, so it is equal
//! on all replicas, and a further lost write makes a new conflict. A deletion is a row of an
//! internal table that is stored in the partition of that key.

use std::sync::{Arc, LazyLock};

use itertools::Itertools;
use roaring::RoaringBitmap;
use rumordb_types::hash::{hash_key, invert_integer_hash};
use rumordb_types::{
    ColumnType, Distribution, Mutation, MutationBody, Operation, Seals, SqlError, SqlResult,
    SqlState, TableId, TableSchema, Value, VersionVector,
};
use serde::{Deserialize, Serialize};

use crate::catalog::build_internal_schema;
use crate::encoding::hash_to_integer;
use crate::expiry::ExpiryState;
use crate::history::{
    CheckpointUse, KeyHistory, RowAddress, StoredOperation, choose_key_batch_size, load_histories,
};
use crate::operation::Key;
use crate::replay::{ColumnValues, ConflictKind, ReplayConflict, list_key_values};
use crate::replica::{Replica, Table};
use crate::snapshot::look_up_rows;
use crate::stored_segment::StoredSegment;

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

/// A row of `system.conflicts`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Conflict {
    /// Equal on all replicas: 32 hexadecimal digits.
    pub id: String,
    /// The table's name.
    pub table_name: String,
    /// The primary key, column by column.
    pub primary_key: Vec<ConflictValue>,
    /// The cause.
    pub kind: ConflictKind,
    /// The values that were overwritten or not applied; of an increment, its amount. Empty if a
    /// deletion lost.
    pub lost_values: Vec<ConflictValue>,
    /// The values that the row had afterwards. Empty if there was no row.
    pub winning_values: Vec<ConflictValue>,
}

/// One column's value in a [`Conflict`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ConflictValue {
    /// The column's name.
    pub column_name: String,
    /// The column's type.
    pub column_type: ColumnType,
    /// The value.
    pub value: Value,
    /// Whether a row from before the column was added has this value.
    pub(crate) is_missing_value: bool,
}

/// Returns the write that removes the conflicts with `conflict_ids` from all replicas.
pub fn build_conflict_deletion(conflict_ids: &[String]) -> SqlResult<Mutation> {
    let operations = conflict_ids.iter().map(|id| Ok(Operation::Insert { row: parse_id(id)? }));
    let body = MutationBody::Operations(operations.collect::<SqlResult<_>>()?);
    Ok(Mutation { schema: DELETION_SCHEMA.clone(), body })
}

/// Passes the conflicts at `cut` whose key hash is in the replica's partition to `visit_conflict`.
pub(crate) fn visit_conflicts(
    replica: &Replica,
    cut: &VersionVector,
    seals: &Seals,
    mut visit_conflict: impl FnMut(Conflict) -> SqlResult<()>,
) -> SqlResult<()> {
    let deletions = replica.find_readable_table(DELETION_TABLE_ID, cut)?;
    let mut visit_batch = |conflicts: Vec<Conflict>| {
        let Some(table) = &deletions else {
            return conflicts.into_iter().try_for_each(&mut visit_conflict);
        };
        let keys: Vec<_> = conflicts.iter().map(|conflict| parse_id(&conflict.id)).try_collect()?;
        let pairs = conflicts.into_iter().zip(look_up_rows(table, &table.schema, &keys, cut)?);
        pairs
            .filter(|(_, deletion)| deletion.is_none())
            .try_for_each(|(kept, _)| visit_conflict(kept))
    };
    let catalog = replica.build_catalog(cut);
    visit_batch(catalog.list_conflicts(&replica.partition.hash_range))?;
    for table in replica.tables.values() {
        let seen_by_drop = catalog.find_drop(table.schema.id);
        if let Some(discarded) = &table.discarded
            && !seen_by_drop.is_some_and(|seen| seen.covers(&seals.select_valid_commits(discarded)))
        {
            return Err(replica.build_discarded_error(table));
        }
        replica.check_expiries(table, cut)?;
        let table = replica.add_expiries(table, cut);
        let search = ConflictSearch::new(replica, &table, cut, seals, seen_by_drop)?;
        let batch_size = choose_key_batch_size(&table);
        for (segment_index, rows) in search.candidate_rows.iter().enumerate() {
            for row_indices in &rows.iter().chunks(batch_size) {
                visit_batch(search.list_conflicts(segment_index, &row_indices.collect_vec())?)?;
            }
        }
    }
    Ok(())
}

/// The search for the conflicts of one table, in batches of rows.
struct ConflictSearch<'a> {
    replica: &'a Replica,
    table: &'a Table,
    cut: &'a VersionVector,
    seals: &'a Seals,
    seen_by_drop: Option<&'a VersionVector>,
    /// For each segment. Every key with a conflict at the cut has such a row.
    candidate_rows: Vec<RoaringBitmap>,
}

impl<'a> ConflictSearch<'a> {
    fn new(
        replica: &'a Replica,
        table: &'a Table,
        cut: &'a VersionVector,
        seals: &'a Seals,
        seen_by_drop: Option<&'a VersionVector>,
    ) -> SqlResult<Self> {
        let expiries = &table.expiries;
        let find_late_rows = |segment: &StoredSegment| -> SqlResult<_> {
            if !segment.has_operations() {
                return Ok(RoaringBitmap::new());
            }
            Ok(expiries.find_hidden_rows(segment)? - expiries.find_erasable_rows(segment)?)
        };
        let find_rows = |segment: &Arc<StoredSegment>| match seen_by_drop {
            Some(seen) => table.find_rows_after_drop(segment, seen),
            None if segment.flags.replayed.is_empty() => find_late_rows(segment),
            // An operation outside the cut may be what prevents a conflict of the others.
            None => Ok(segment.commits.find_rows_outside(cut)? & &*segment.flags.replayed
                | &*segment.flags.conflicting
                | expiries.find_unresolved_rows(segment)?
                | find_late_rows(segment)?),
        };
        let valid = seals.select_valid_commits(&replica.vector);
        let add_void_rows = |segment: &Arc<StoredSegment>| -> SqlResult<_> {
            Ok(find_rows(segment)? | segment.commits.find_rows_outside(&valid)?)
        };
        let candidate_rows = table.segments.iter().map(add_void_rows).try_collect()?;
        Ok(Self { replica, table, cut, seals, seen_by_drop, candidate_rows })
    }

    /// Returns the conflicts of the keys whose first candidate row is among the ascending
    /// `row_indices` of one segment, so that each key is reported by one batch.
    fn list_conflicts(
        &self,
        segment_index: usize,
        row_indices: &[u32],
    ) -> SqlResult<Vec<Conflict>> {
        let (schema, hash_range) = (&self.table.schema, &self.replica.partition.hash_range);
        let keys = self.table.segments[segment_index].read_keys(row_indices)?.into_iter();
        let keys = keys.filter(|key| hash_range.contains(&hash_distribution_key(schema, key)));
        let keys = keys.sorted_unstable().dedup().collect_vec();
        let is_in_batch = |history: &KeyHistory| {
            let addresses = history.operations.iter().map(|operation| operation.address);
            let mut candidates = addresses
                .filter(|row| self.candidate_rows[row.segment_index].contains(row.row_index));
            candidates.all(|row| row >= RowAddress { segment_index, row_index: row_indices[0] })
        };
        let histories = keys.iter().zip(load_histories(self.table, &keys, CheckpointUse::Never)?);
        let conflicts =
            histories.filter(|(_, history)| is_in_batch(history)).flat_map(|(key, history)| {
                list_key_conflicts(
                    self.table,
                    key,
                    &history,
                    self.cut,
                    self.seals,
                    self.seen_by_drop,
                )
            });
        Ok(conflicts.collect())
    }
}

/// Each void operation is a conflict. A dropped table also has one for each operation that no
/// `DROP` has seen, and no others.
fn list_key_conflicts(
    table: &Table,
    key: &Key,
    history: &KeyHistory,
    cut: &VersionVector,
    seals: &Seals,
    seen_by_drop: Option<&VersionVector>,
) -> Vec<Conflict> {
    let (schema, mut conflicts) = (&*table.schema, Vec::new());
    let is_erased = |operation: &StoredOperation| match seen_by_drop {
        Some(_) => table.expiries.can_erase(schema, operation),
        None => operation.expiry_state == ExpiryState::Erased,
    };
    let mut add_conflict = |index: usize, conflict: ReplayConflict| {
        let commit = history.operations[index].provenance.commit.id;
        let earlier = history.operations[..index].iter().rev().filter(|other| !is_erased(other));
        let index_in_commit =
            earlier.take_while(|other| other.provenance.commit.id == commit).count();
        let identity = (schema.id, key, commit, index_in_commit, conflict.kind, &conflict.losers);
        conflicts.push(Conflict {
            id: format_id(hash_distribution_key(schema, key), hash_to_integer(&identity)),
            table_name: schema.name.clone(),
            primary_key: name_values(schema, list_key_values(schema, key)),
            kind: conflict.kind,
            lost_values: name_values(schema, conflict.lost_values),
            winning_values: name_values(schema, conflict.winning_values),
        });
    };
    if seen_by_drop.is_none() {
        history.replay_operations(table, Some(cut), &mut add_conflict);
    }
    for (index, operation) in history.operations.iter().enumerate() {
        let (commit, action) = (operation.provenance.commit.id, &operation.provenance.action);
        let kind = match seen_by_drop {
            Some(seen) if seen.contains_commit(commit) => continue,
            _ if is_erased(operation) => continue,
            _ if seals.is_void(commit) => ConflictKind::LostCommit,
            Some(_) if cut.contains_commit(commit) => ConflictKind::DroppedTable,
            _ => continue,
        };
        add_conflict(
            index,
            ReplayConflict::from_ignored_operation(kind, schema, action, &operation.row),
        );
    }
    conflicts
}

/// Returns the hash that assigns `key` to a partition. For a replicated table it selects the one
/// partition that reports the key's conflicts.
fn hash_distribution_key(schema: &TableSchema, key: &Key) -> u64 {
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

pub(crate) fn format_id(key_hash: u64, operations_hash: u64) -> String {
    format!("{key_hash:016x}{operations_hash:016x}")
}

/// Returns the row of the deletion table that deletes the conflict `id`.
fn parse_id(id: &str) -> SqlResult<Key> {
    let number = u128::from_str_radix(id, 16).map_err(|_| {
        SqlError::new(
            SqlState::INVALID_TEXT_REPRESENTATION,
            format!("invalid conflict id \"{id}\""),
        )
    })?;
    let key = invert_integer_hash((number >> 64) as u64);
    Ok(vec![Value::Integer(key), Value::Integer(number as i64)])
}
