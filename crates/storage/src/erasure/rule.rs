//! Which operations the deletions of a table erase.
//!
//! A deletion erases an insert or an update of its key that precedes it in replay order, if it has seen
//! that, or if the frontier of its erasure holds both. A change of the primary key counts as a deletion of
//! the old key. Commits before the erasure copy the conflicts of the unseen writes, so none is lost silently.
//!
//! An unseen write outside the frontier stays, and is a conflict. So does each unseen write under an
//! erasure of release 0.2 or earlier, which has no [`ErasedRange`].
//!
//! Of the unseen writes, a store's deletion erases only the earlier ones of that store. A gateway that is cut off
//! may hold an earlier copy of the deletion. Once that arrives, the writes between the copies affect the row.
//! A second copy of a store's write is erased with any deletion of its key, also if it follows that.

use std::collections::BTreeMap;
use std::sync::Arc;

use itertools::Itertools;
use roaring::RoaringBitmap;
use rumordb_types::{
    CommitId, ConflictRule, HybridTimestamp, SqlResult, Stamp, TableId, UpsertBranch, VersionVector,
};
use serde::Serialize;

use crate::keys::{
    BatchSizer, FoundOperation, KeyBatch, MAX_KEY_BATCH_SIZE, OperationFilter, visit_operations,
};
use crate::operation::{Action, CommitHeader, Key, Position, Provenance};
use crate::replica::Table;
use crate::stored_segment::{SegmentKind, StoredSegment};

#[derive(Clone)]
struct StoredStamp {
    position: Position,
    stamp: Arc<Stamp>,
    /// The commits that have brought its transaction to the key before.
    earlier_copies: Vec<CommitId>,
}

/// The deletions in `(base, frontier]` erase all earlier operations of their keys in `frontier`.
#[derive(Clone, Debug, Serialize)]
pub(super) struct ErasedRange {
    pub base: VersionVector,
    pub frontier: VersionVector,
}

/// Selects the deletions whose erased operations may still be stored.
#[derive(Clone, Debug, Default, Serialize)]
pub(crate) struct ErasureScope {
    /// The frontiers of all erasures.
    pub(super) within: VersionVector,
    /// The frontiers of the finished ones, up to the bases of `ranges`.
    pub(super) outside: VersionVector,
    /// Those of the unfinished erasures.
    pub(super) ranges: Vec<ErasedRange>,
    /// The timestamp of the last erasure, which follows all the deletions.
    pub timestamp: HybridTimestamp,
}

/// The deletions in the scope of a table, for each key of a batch and in replay order.
pub(crate) struct Deletions<'a> {
    table: TableId,
    ranges: &'a [ErasedRange],
    keys: &'a [Key],
    lists: Vec<Vec<(Position, CommitHeader)>>,
    /// The stamps of each key with a deletion, in replay order.
    stamps: Vec<Vec<StoredStamp>>,
}

impl ErasureScope {
    /// Returns the scope of all deletions in `cut`, without a range.
    pub fn from_cut(cut: &VersionVector) -> Self {
        Self { within: cut.clone(), ..Self::default() }
    }

    /// Returns whether `operation` is one of the deletions.
    pub fn contains_deletion(&self, operation: &Provenance) -> bool {
        operation.action.is_deletion()
            && self.within.contains_commit(operation.commit.id)
            && !self.outside.contains_commit(operation.commit.id)
    }

    /// Returns the rows of `segment` that are the deletions.
    pub fn find_deletions(&self, segment: &StoredSegment) -> SqlResult<RoaringBitmap> {
        let commits = &segment.commits;
        if segment.kind != SegmentKind::History
            || commits.get_summary().is_covered_by(&self.outside)
            || commits.find_deletions()?.is_empty()
        {
            return Ok(RoaringBitmap::new());
        }
        let rows = commits.find_rows_outside(&self.outside)? & commits.find_deletions()?;
        Ok(rows - commits.find_rows_outside(&self.within)?)
    }

    pub fn has_deletions(&self, table: &Table) -> SqlResult<bool> {
        let deletions = table.segments.iter().map(|segment| self.find_deletions(segment));
        deletions.process_results(|mut deletions| deletions.any(|rows| !rows.is_empty()))
    }
}

impl<'a> Deletions<'a> {
    pub fn load(table: &'a Table, batch: &'a KeyBatch) -> SqlResult<Self> {
        let mut deletions = Vec::<Vec<_>>::new();
        table.visit_deletions(batch, |found| {
            let commit = &found.run.first.commit;
            if !table.expiries.may_erase_deletion(commit.id) {
                deletions.resize_with(batch.keys.len(), Vec::new);
                deletions[found.key_index].push((found.get_position(), commit.clone()));
            }
            batch.charge_bytes(size_of::<(Position, CommitHeader)>())
        })?;
        deletions.iter_mut().for_each(|list| list.sort_by_key(|(position, _)| *position));
        let stamps = load_stamps(table, batch, &deletions)?;
        let ranges = table.erasure_scope.as_ref().map_or(&[][..], |scope| &scope.ranges);
        Ok(Self { table: table.schema.id, ranges, keys: &batch.keys, lists: deletions, stamps })
    }

    /// Returns the keys of `batch` that have a deletion in the scope of `table`.
    pub fn select_deleted_keys(table: &Table, batch: &KeyBatch) -> SqlResult<KeyBatch> {
        let deletions = Deletions::load(table, batch)?;
        batch.select_keys(&deletions.lists.iter().positions(|list| !list.is_empty()).collect_vec())
    }

    /// Returns whether `operation`, at `position` among those of the key with `key_index`, is erased.
    pub fn is_erased(&self, key_index: usize, operation: &Provenance, position: Position) -> bool {
        let Some(deletions) = self.lists.get(key_index) else { return false };
        let later = &deletions[deletions.partition_point(|(other, _)| *other <= position)..];
        let has_seen = |(_, commit): &(Position, CommitHeader)| {
            commit.has_seen(operation.commit.id)
                && !follows_earlier_read(operation, commit, (self.table, &self.keys[key_index]))
        };
        let shares_range = |(end, commit): &(Position, CommitHeader)| {
            self.ranges.iter().any(|ErasedRange { base, frontier }| {
                !base.contains_commit(commit.id)
                    && frontier.contains_commit(commit.id)
                    && frontier.contains_commit(operation.commit.id)
            }) && self.can_erase_unseen(key_index, *end, position)
        };
        let is_copy_in_range = |ErasedRange { base, frontier }: &ErasedRange| {
            let is_in_range = |id| frontier.contains_commit(id) && !base.contains_commit(id);
            deletions.iter().any(|(_, commit)| is_in_range(commit.id))
                && self.is_second_copy(key_index, position, frontier)
        };
        operation.action.is_erasable()
            && (later.iter().any(has_seen)
                || later.iter().any(shares_range)
                || self.ranges.iter().any(is_copy_in_range))
    }

    /// Returns the position of the last deletion of the key with `key_index`.
    pub fn find_last_position(&self, key_index: usize) -> Option<Position> {
        Some(self.lists.get(key_index)?.last()?.0)
    }

    /// Returns the last deletion of the key with `key_index` that an [`ErasedRange`] with `frontier` lets erase the write at `position`.
    pub fn find_erasing_deletion(
        &self,
        key_index: usize,
        position: Position,
        frontier: &VersionVector,
    ) -> Option<CommitId> {
        let mut ends = self.lists.get(key_index)?.iter().rev().map(|(end, _)| *end);
        if self.is_second_copy(key_index, position, frontier) {
            return ends.next().map(|(_, commit, _)| commit);
        }
        let mut later = ends.take_while(|&end| position < end);
        later
            .find(|&end| self.can_erase_unseen(key_index, end, position))
            .map(|(_, commit, _)| commit)
    }

    /// Returns whether `frontier` holds the write at `position`, and an earlier copy of its transaction.
    pub fn is_second_copy(
        &self,
        key_index: usize,
        position: Position,
        frontier: &VersionVector,
    ) -> bool {
        frontier.contains_commit(position.1)
            && self.find_stamp(key_index, position).is_some_and(|stored| {
                stored.earlier_copies.iter().any(|&copy| frontier.contains_commit(copy))
            })
    }

    /// Returns the stamp of the operation at `position`.
    fn find_stamp(&self, key_index: usize, position: Position) -> Option<&StoredStamp> {
        let stamps = &self.stamps[key_index];
        let earlier = &stamps[..stamps.partition_point(|stored| stored.position < position)];
        earlier.last().filter(|stored| stored.position.1 == position.1)
    }

    /// Returns whether the write at `position` precedes every copy of the deletion at `end`, or is a second copy.
    /// Another copy of the deletion's own transaction can insert the row again.
    fn can_erase_unseen(&self, key_index: usize, end: Position, position: Position) -> bool {
        let find_stamp =
            |position| self.find_stamp(key_index, position).map(|stored| &stored.stamp);
        find_stamp(end).is_none_or(|deletion| {
            find_stamp(position).is_some_and(|write| {
                write.sequence < deletion.sequence
                    && deletion.follows_transaction(write.boot, write.sequence)
            })
        })
    }
}

/// Returns the stamps of each key of `batch` whose list of `deletions` is not empty.
fn load_stamps(
    table: &Table,
    batch: &KeyBatch,
    deletions: &[Vec<(Position, CommitHeader)>],
) -> SqlResult<Vec<Vec<StoredStamp>>> {
    let mut stamps = vec![Vec::new(); deletions.len()];
    let indices = deletions.iter().positions(|list| !list.is_empty()).collect_vec();
    if indices.is_empty() {
        return Ok(stamps);
    }
    visit_operations(table, &batch.select_keys(&indices)?, &OperationFilter::default(), |chunk| {
        for found in chunk.operations {
            if let Action::Stamp(stamp) = &found.run.first.action {
                let (position, stamp) = (found.get_position(), stamp.clone());
                stamps[indices[found.key_index]].push(StoredStamp {
                    position,
                    stamp,
                    earlier_copies: Vec::new(),
                });
                batch.charge_bytes(size_of::<(StoredStamp, Stamp)>())?;
            }
        }
        Ok(())
    })?;
    for list in &mut stamps {
        list.sort_by_key(|stored| stored.position);
        let mut copies = BTreeMap::<_, Vec<_>>::new();
        for StoredStamp { position, stamp, earlier_copies } in list {
            let commits = copies.entry((stamp.boot, stamp.sequence)).or_default();
            earlier_copies.clone_from(commits);
            commits.push(position.1);
        }
    }
    Ok(stamps)
}

/// Returns whether `operation` writes a value of the row with `key` that the client of the `deleting`
/// commit has read before. Version 3 of the rule takes each later write of the row for one.
fn follows_earlier_read(
    operation: &Provenance,
    deleting: &CommitHeader,
    (table, key): (TableId, &Key),
) -> bool {
    let rule = &deleting.dependencies.rule;
    let has_read = |column| rule.has_read_before((table, key), column, operation.commit.id);
    match &operation.action {
        _ if matches!(rule, ConflictRule::Version3(_)) => has_read(None),
        _ if operation.commit.id == deleting.id => false,
        Action::Update(assignments) | Action::Upsert(assignments, UpsertBranch::Update, _) => {
            assignments.iter().any(|assignment| has_read(Some(assignment.column)))
        }
        _ => has_read(None),
    }
}

impl Table {
    /// Returns whether it stores any deletion.
    pub fn has_deletions(&self) -> SqlResult<bool> {
        let segments = self.segments.iter().filter(|segment| segment.kind == SegmentKind::History);
        let deletions = segments.map(|segment| segment.commits.find_deletions());
        deletions.process_results(|mut deletions| deletions.any(|rows| !rows.is_empty()))
    }

    /// Returns the operations of each segment that the deletions in the table's scope erase.
    pub fn find_deleted_operations(&self) -> SqlResult<Vec<RoaringBitmap>> {
        let mut rows = vec![RoaringBitmap::new(); self.segments.len()];
        self.visit_deleted_keys(|batch| {
            let deletions = Deletions::load(self, batch)?;
            visit_operations(self, batch, &OperationFilter::default(), |chunk| {
                for found in chunk.operations {
                    if deletions.is_erased(found.key_index, &found.run.first, found.get_position())
                    {
                        rows[found.address.segment_index].insert(found.address.row_index);
                    }
                }
                Ok(())
            })
        })?;
        Ok(rows)
    }

    /// Returns, for each key of `batch`, the last of `erasing_commits` that has a permanent deletion of it.
    pub fn find_last_deletions(
        &self,
        batch: &KeyBatch,
        erasing_commits: &VersionVector,
    ) -> SqlResult<Vec<Option<CommitId>>> {
        let mut positions = vec![None; batch.keys.len()];
        let filter = OperationFilter { within: Some(erasing_commits), ..Default::default() };
        visit_operations(self, batch, &filter, |chunk| {
            for found in chunk.operations {
                let Provenance { action, commit, .. } = &found.run.first;
                if action.is_deletion() && !self.expiries.may_erase_deletion(commit.id) {
                    let last_position = &mut positions[found.key_index];
                    *last_position = Some(found.get_position()).max(*last_position);
                }
            }
            Ok(())
        })?;
        Ok(positions.into_iter().map(|last| last.map(|(_, commit, _)| commit)).collect())
    }

    /// Passes the keys of the deletions in the table's scope to `visit_batch`, some repeatedly.
    pub(super) fn visit_deleted_keys(
        &self,
        mut visit_batch: impl FnMut(&KeyBatch) -> SqlResult<()>,
    ) -> SqlResult<()> {
        let Some(scope) = &self.erasure_scope else { return Ok(()) };
        let mut sizer = BatchSizer::default();
        for segment in &self.segments {
            for rows in &scope.find_deletions(segment)?.iter().chunks(MAX_KEY_BATCH_SIZE) {
                let keys = segment.read_keys(&rows.collect_vec())?;
                sizer.process_keys(&self.schema, keys, &mut visit_batch)?;
            }
        }
        Ok(())
    }

    /// Passes the deletions of the keys of `batch` that are in the table's scope to `visit_deletion`.
    pub(super) fn visit_deletions(
        &self,
        batch: &KeyBatch,
        mut visit_deletion: impl FnMut(&FoundOperation) -> SqlResult<()>,
    ) -> SqlResult<()> {
        let Some(scope) = &self.erasure_scope else { return Ok(()) };
        let (within, outside) = (Some(&scope.within), Some(&scope.outside));
        let filter = OperationFilter { within, outside, ..Default::default() };
        visit_operations(self, batch, &filter, |chunk| {
            let operations = chunk.operations.iter();
            operations
                .filter(|found| found.run.first.action.is_deletion())
                .try_for_each(&mut visit_deletion)
        })
    }
}
