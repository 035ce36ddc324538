//! The rows of restored conflicts.
//!
//! A restore archives the conflicts of its backup, because it has none of their operations. Each that a
//! deletion would have erased names its row instead, and the sweep of an erasure omits it after that deletion.

use std::collections::BTreeMap;

use itertools::Itertools;
use rumordb_catalog::Catalog;
use rumordb_types::{SqlResult, TableSchema, Value, VersionVector};

use super::{Conflict, hash_distribution_key, parse_conflict_id};
use crate::keys::BatchSizer;
use crate::lookup::compute_summaries;
use crate::replay::ConflictKind;
use crate::replica::Replica;

/// The state of the row of an archived conflict.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum RowState {
    /// The conflict names no row, or that has left its table without a deletion, or was never restored.
    Missing,
    Present,
    Deleted,
}

/// Lets the erasure of `key` in the table with `schema` erase the restored `conflict`, unless that lists a write
/// which has lost to a removal, or belongs to another partition.
pub fn link_restored_conflict(conflict: &mut Conflict, schema: &TableSchema, key: Vec<Value>) {
    use ConflictKind::*;
    let belongs_to_row = matches!(
        conflict.kind,
        DuplicateKey
            | InsertAfterDelete
            | SkippedInsert
            | ConcurrentUpdate
            | FailedIncrement
            | DroppedColumn
            | SkippedUpdate
            | SkippedDelete
    );
    let key_hash = parse_conflict_id(&conflict.id).ok().map(|id| (id >> 64) as u64);
    if belongs_to_row && key_hash == Some(hash_distribution_key(schema, &key)) {
        conflict.restored_row = Some((schema.id, key));
    }
}

/// Returns the state of the row of each of `conflicts` at `cut`, whose catalog is `catalog`.
pub(super) fn find_row_states(
    replica: &Replica,
    cut: &VersionVector,
    catalog: &Catalog,
    conflicts: &[Conflict],
) -> SqlResult<Vec<RowState>> {
    let rows = conflicts.iter().filter_map(|conflict| conflict.restored_row.clone());
    let mut states = BTreeMap::new();
    for (id, keys) in rows.filter(|(id, _)| catalog.find_drop(*id).is_none()).into_group_map() {
        let Some(table) = replica.find_readable_table(id, cut)? else { continue };
        let table = replica.add_erasures(table, cut);
        BatchSizer::default().process_keys(&table.schema, keys, |batch| {
            let deletions = table.find_last_deletions(batch, cut)?;
            let summaries = compute_summaries(&table, batch, cut)?;
            for (index, key) in batch.keys.iter().enumerate() {
                let state = match (deletions[index], &summaries[index].state.row) {
                    (Some(_), _) => RowState::Deleted,
                    (None, Some(_)) if !catalog.has_ended_generation(id) => RowState::Present,
                    (None, _) => RowState::Missing,
                };
                states.insert((id, key.clone()), state);
            }
            Ok(())
        })?;
    }
    let find_state = |conflict: &Conflict| states.get(conflict.restored_row.as_ref()?).copied();
    Ok(conflicts.iter().map(|conflict| find_state(conflict).unwrap_or(RowState::Missing)).collect())
}
