//! The part of a conflict's id that names its operation.
//!
//! An erasure removes the operations that precede a deletion of their key in the same commit. They are
//! numbered apart from the others, so that those keep their ids.

use std::collections::BTreeMap;

use itertools::Itertools;
use rumordb_types::{CommitId, SqlResult};

use crate::keys::{KeyBatch, MAX_KEY_BATCH_SIZE};
use crate::operation::Provenance;
use crate::replica::Table;
use crate::stored_segment::SegmentKind;

/// A commit, and an index among its operations on one key. Unlike an ordinal, it is the same after
/// a partition is split. The indices of erasable operations descend from `usize::MAX`.
pub(super) type OperationId = (CommitId, usize);

/// Assigns the ids of the operations of one key, in replay order.
#[derive(Clone, Default)]
pub(super) struct OperationNumbering {
    /// The ordinal of the key's last deletion in each commit, if another operation may precede it.
    deletion_ordinals: BTreeMap<CommitId, u64>,
    commit: Option<CommitId>,
    /// The numbers of the operations of `commit` so far.
    permanent_count: usize,
    erasable_count: usize,
}

impl OperationNumbering {
    pub fn assign_id(
        &mut self,
        Provenance { commit, ordinal, action }: &Provenance,
    ) -> OperationId {
        if self.commit.replace(commit.id) != Some(commit.id) {
            (self.permanent_count, self.erasable_count) = (0, 0);
        }
        if !action.is_deletion() && self.deletion_ordinals.get(&commit.id) > Some(ordinal) {
            self.erasable_count += 1;
            (commit.id, usize::MAX - (self.erasable_count - 1))
        } else {
            self.permanent_count += 1;
            (commit.id, self.permanent_count - 1)
        }
    }
}

/// Returns the numbering of each key of `batch`.
pub(super) fn load_numberings(
    table: &Table,
    batch: &KeyBatch,
) -> SqlResult<Vec<OperationNumbering>> {
    let mut numberings = vec![OperationNumbering::default(); batch.keys.len()];
    if numberings.is_empty() {
        return Ok(numberings);
    }
    for segment in table.segments.iter().filter(|segment| segment.kind == SegmentKind::History) {
        let deletions = segment.commits.find_deletions()?;
        if deletions.is_empty() {
            continue;
        }
        let key_rows = batch.find_rows(segment)?;
        let matches = key_rows.iter_range(0..segment.get_row_count());
        let matches = matches.filter(|found| deletions.contains(found.row_index));
        for chunk in &matches.chunks(MAX_KEY_BATCH_SIZE) {
            let (key_indices, row_indices): (Vec<_>, Vec<_>) =
                chunk.map(|found| (found.key_index as usize, found.row_index)).unzip();
            let provenances = segment.read_provenances(&row_indices)?;
            for (key_index, deletion) in key_indices.into_iter().zip(provenances) {
                if deletion.ordinal > 0 {
                    batch.charge_bytes(size_of::<(CommitId, u64)>())?;
                    let ordinals = &mut numberings[key_index].deletion_ordinals;
                    let ordinal = ordinals.entry(deletion.commit.id).or_default();
                    *ordinal = deletion.ordinal.max(*ordinal);
                }
            }
        }
    }
    Ok(numberings)
}
