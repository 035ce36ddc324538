//! Finds the keys of a table that may have conflicts at a cut, and replays them.

use std::collections::BTreeSet;
use std::sync::Arc;

use itertools::Itertools;
use roaring::RoaringBitmap;
use rumordb_types::{CommitId, Seals, SqlResult, TableSchema, VersionVector};

use super::operation_id::{OperationId, OperationNumbering, load_numberings};
use super::skipped_writes::SkippedWrites;
use super::upserts::{UpsertHistory, find_ignored_assignments};
use super::{Conflict, ConflictFilter, format_id, hash_distribution_key, name_values};
use crate::catalog::{Catalog, TableAlterations};
use crate::encoding::hash_to_integer;
use crate::expiry::{ExpiryState, KeyExpiries};
use crate::keys::{BatchSizer, KeyBatch, MAX_KEY_BATCH_SIZE, StoredOperation, visit_histories};
use crate::late_writes::{LateWrites, RemovalKind};
use crate::lookup::compute_summaries;
use crate::operation::{Action, Key, measure_heap_size};
use crate::replay::{ConflictKind, KeyState, ReplayConflict, list_key_values, list_values};
use crate::replica::{Replica, Table};
use crate::stored_segment::StoredSegment;

/// The size of a conflict without its texts and byte strings.
const CONFLICT_BYTE_COUNT: usize = 1024;
/// The size of the conflicts of one key that are passed on together.
const KEY_CONFLICT_BYTE_COUNT: usize = 1 << 20;

/// Receives conflicts in batches.
type ConflictVisitor<'a> = dyn FnMut(Vec<Conflict>) -> SqlResult<()> + 'a;

/// The progress of the replay of one key.
#[derive(Default)]
struct KeyReplay {
    state: KeyState,
    numbering: OperationNumbering,
    last_applied: Option<OperationId>,
    /// The last deletion of the key that erases operations.
    erasing_deletion: Option<CommitId>,
    skipped_writes: SkippedWrites,
    upserts: UpsertHistory,
}

/// The search for the conflicts of one table, in batches of rows.
pub(super) struct ConflictSearch<'a> {
    replica: &'a Replica,
    table: &'a Table,
    cut: &'a VersionVector,
    seals: &'a Seals,
    seen_by_drop: Option<&'a VersionVector>,
    alterations: Option<&'a TableAlterations>,
    /// The schema of `table` with the current names.
    renamed_schema: Arc<TableSchema>,
    /// The commits whose deletions erase operations.
    erasing_commits: VersionVector,
    /// Whether the summaries tell which keys have no conflict. They know nothing of those that a
    /// `DROP`, an expiry, a void commit or an unfinished erasure causes.
    has_summaries: bool,
    /// For each segment. Every key with a conflict at the cut has such a row.
    candidate_rows: Vec<RoaringBitmap>,
    /// If present, the only conflicts are those of this removal at the cut with these commits.
    late_commits: Option<(RemovalKind, BTreeSet<CommitId>)>,
}

impl<'a> ConflictSearch<'a> {
    pub fn new(
        replica: &'a Replica,
        table: &'a Table,
        cut: &'a VersionVector,
        seals: &'a Seals,
        catalog: &'a Catalog,
    ) -> SqlResult<Self> {
        let seen_by_drop = catalog.find_drop(table.schema.id);
        let alterations = catalog.find_alterations(table.schema.id);
        let renamed_schema =
            alterations.map_or(table.schema.clone(), |all| all.rename_schema(&table.schema));
        let expiries = &table.expiries;
        let find_late_rows = |segment: &StoredSegment| -> SqlResult<_> {
            if !segment.has_operations() {
                return Ok(RoaringBitmap::new());
            }
            Ok(expiries.find_hidden_rows(segment)?
                - expiries.find_individually_erased_rows(segment)?)
        };
        let find_erasing_rows = |segment: &StoredSegment| match &table.erasure_scope {
            Some(scope) => scope.find_deletions(segment),
            None => Ok(RoaringBitmap::new()),
        };
        let find_rows = |segment: &Arc<StoredSegment>| match seen_by_drop {
            Some(seen) => table.find_rows_after_drop(segment, seen),
            None if segment.flags.replayed.is_empty() => find_late_rows(segment),
            // An operation outside the cut may be what prevents a conflict of the others.
            None => Ok(segment.commits.find_rows_outside(cut)? & &*segment.flags.replayed
                | &*segment.flags.conflicting
                | table.find_unresolved_rows(segment)?
                | find_erasing_rows(segment)?
                | find_late_rows(segment)?),
        };
        let valid = seals.select_valid_commits(&replica.vector);
        let add_void_rows = |segment: &Arc<StoredSegment>| -> SqlResult<_> {
            Ok(find_rows(segment)?
                | alterations
                    .map(|all| all.find_unseen_writes(segment))
                    .transpose()?
                    .unwrap_or_default()
                | &*segment.flags.pending
                | segment.commits.find_rows_outside(&valid)?)
        };
        let candidate_rows = table.segments.iter().map(add_void_rows).try_collect()?;
        let is_erasing = table.erasure_scope.as_ref().map(|scope| scope.has_deletions(table));
        let has_summaries = seen_by_drop.is_none()
            && expiries.is_empty()
            && alterations.is_none_or(|all| all.dropped_columns.is_empty())
            && valid == replica.vector
            && is_erasing.transpose()? != Some(true);
        let erasing_commits = replica.erasures.join_frontiers(cut);
        Ok(Self {
            replica,
            table,
            cut,
            seals,
            seen_by_drop,
            alterations,
            renamed_schema,
            erasing_commits,
            has_summaries,
            candidate_rows,
            late_commits: None,
        })
    }

    /// Returns the search for the conflicts of a removal of `kind` that has seen all of the cut but `writes`.
    pub fn select_late_writes(self, kind: RemovalKind, writes: LateWrites) -> Self {
        Self {
            seen_by_drop: (kind == RemovalKind::Drop).then_some(self.cut),
            has_summaries: false,
            candidate_rows: writes.rows,
            late_commits: Some((kind, writes.commits)),
            ..self
        }
    }

    fn is_late_commit(&self, commit: &CommitId) -> bool {
        self.late_commits.as_ref().is_some_and(|(_, commits)| commits.contains(commit))
    }

    /// Returns the conflict of a deletion of the row in `state`, if a late commit has contributed to it.
    fn find_late_row(&self, state: &KeyState) -> Option<(OperationId, ReplayConflict)> {
        let losers =
            state.list_writers().copied().filter(|id| self.is_late_commit(id)).collect_vec();
        let (id, values) = ((*losers.first()?, 0), list_values(state.row.as_ref()?));
        Some((id, ReplayConflict::new(ConflictKind::ConcurrentDelete, losers, values, vec![])))
    }

    pub fn visit_conflicts(
        &self,
        filter: &ConflictFilter,
        visit_batch: &mut ConflictVisitor,
    ) -> SqlResult<()> {
        let (schema, hash_range) = (&self.table.schema, &self.replica.partition.hash_range);
        let is_selected = |key: &Key| {
            let hash = hash_distribution_key(schema, key);
            let name_key = || name_values(&self.renamed_schema, list_key_values(schema, key));
            hash_range.contains(&hash)
                && filter.selects_hashes(&(hash..=hash))
                && filter.selects_key.is_none_or(|selects_key| selects_key(&name_key()))
        };
        let mut sizer = BatchSizer::default();
        let mut visited_rows = vec![RoaringBitmap::new(); self.candidate_rows.len()];
        for (segment_index, rows) in self.candidate_rows.iter().enumerate() {
            for row_indices in &rows.iter().chunks(MAX_KEY_BATCH_SIZE) {
                let row_indices = row_indices.collect_vec();
                let keys = self.table.segments[segment_index].read_keys(&row_indices)?.into_iter();
                sizer.process_keys(schema, keys.dedup().filter(is_selected), |batch| {
                    self.replay_keys(&self.select_keys(batch, &visited_rows)?, visit_batch)
                })?;
                visited_rows[segment_index].extend(row_indices);
            }
        }
        Ok(())
    }

    /// Returns the keys of `batch` that need a replay. One with a row among the `visited_rows` of
    /// the segments has had it.
    fn select_keys(&self, batch: &KeyBatch, visited_rows: &[RoaringBitmap]) -> SqlResult<KeyBatch> {
        let mut are_visited = vec![false; batch.keys.len()];
        for (segment, rows) in self.table.segments.iter().zip(visited_rows) {
            if are_visited.contains(&false) {
                batch.mark_keys(segment, rows, &mut are_visited)?;
            }
        }
        let batch = batch
            .select_keys(&are_visited.iter().positions(|is_visited| !is_visited).collect_vec())?;
        if !self.has_summaries {
            return Ok(batch);
        }
        let summaries = compute_summaries(self.table, &batch, self.cut)?;
        batch.select_keys(
            &summaries.iter().positions(|summary| summary.may_have_conflict).collect_vec(),
        )
    }

    fn replay_keys(&self, batch: &KeyBatch, visit_batch: &mut ConflictVisitor) -> SqlResult<()> {
        let numberings = load_numberings(self.table, batch)?.into_iter();
        let replays = numberings.map(|numbering| KeyReplay { numbering, ..KeyReplay::default() });
        let (mut replays, mut conflicts) = (replays.collect_vec(), Vec::new());
        if !self.table.expiries.is_empty() {
            let deletions = self.table.find_last_deletions(batch, &self.erasing_commits)?;
            replays.iter_mut().zip(deletions).for_each(|(replay, id)| replay.erasing_deletion = id);
        }
        let mut byte_count = 0;
        let is_deletion = matches!(self.late_commits, Some((RemovalKind::Delete, _)));
        visit_histories(self.table, batch, |operation, key_expiries| {
            let (key, replay) =
                (&batch.keys[operation.key_index], &mut replays[operation.key_index]);
            batch.charge_bytes(operation.row.iter().map(measure_heap_size).sum())?;
            let pending_byte_count = replay.skipped_writes.byte_count;
            let found = self.replay_operation(replay, operation, key_expiries);
            for (id, conflict) in found.into_iter().filter(|_| !is_deletion) {
                let values = conflict.lost_values.iter().chain(&conflict.winning_values);
                let heap_size: usize = values.map(|(_, value)| measure_heap_size(value)).sum();
                batch.charge_bytes(CONFLICT_BYTE_COUNT + heap_size)?;
                byte_count += CONFLICT_BYTE_COUNT + heap_size;
                conflicts.extend(self.build_conflict(key, id, conflict));
            }
            batch.charge_bytes(
                replay.skipped_writes.byte_count.saturating_sub(pending_byte_count),
            )?;
            // A batch that may be repeated in parts must not report anything yet.
            if !batch.is_divisible && byte_count >= KEY_CONFLICT_BYTE_COUNT {
                byte_count = 0;
                visit_batch(std::mem::take(&mut conflicts))?;
            }
            Ok(())
        })?;
        for (key, mut replay) in batch.keys.iter().zip(replays) {
            let found = match is_deletion {
                true => self.find_late_row(&replay.state),
                false => replay.last_applied.zip(replay.state.remove_expired_row(self.table, None)),
            };
            conflicts
                .extend(found.and_then(|(id, conflict)| self.build_conflict(key, id, conflict)));
        }
        visit_batch(conflicts)
    }

    /// Returns the conflicts that `operation` reveals, each with the operation that it belongs to.
    ///
    /// Each void operation is a conflict. A dropped table also has one for each operation that no
    /// `DROP` has seen, and no others.
    fn replay_operation(
        &self,
        replay: &mut KeyReplay,
        operation @ StoredOperation { provenance, row, expiry_state, .. }: &StoredOperation,
        key_expiries: &KeyExpiries,
    ) -> Vec<(OperationId, ReplayConflict)> {
        let (table, commit, mut conflicts) = (self.table, provenance.commit.id, Vec::new());
        let is_erased = match self.seen_by_drop {
            Some(_) => operation.is_deleted || table.expiries.can_erase(&table.schema, operation),
            None => *expiry_state == ExpiryState::Erased,
        };
        if is_erased {
            return conflicts;
        }
        let id = replay.numbering.assign_id(provenance);
        if self.seen_by_drop.is_none() && self.cut.contains_commit(commit) {
            let expired = replay.state.remove_expired_row(table, Some((provenance, key_expiries)));
            conflicts.extend(replay.last_applied.replace(id).zip(expired));
            let dropped =
                self.alterations.and_then(|all| all.find_dropped_values(table, operation));
            conflicts.extend(dropped.map(|conflict| (id, conflict)));
            // Such a change of a key finds no row only because it has erased that itself.
            let has_erased_row = replay.state.row.is_none()
                && provenance.action.is_deletion()
                && self.erasing_commits.contains_commit(commit)
                && !replay.state.has_unseen_deletion(&provenance.commit);
            // An erased row no longer keeps its key alive, but the writes that lost to its deletion
            // stay conflicts for a retention period.
            let has_lost_to_deletion = replay.erasing_deletion.is_some_and(|deletion| {
                let is_concurrent = !provenance.commit.has_seen(deletion)
                    || replay.state.has_unseen_deletion(&provenance.commit);
                is_concurrent && !table.expiries.is_aged(commit)
            });
            let found = [
                replay.upserts.add_operation(&table.schema, provenance, row, &replay.state),
                replay.state.apply_operation(&table.schema, provenance, row),
            ];
            // Any other retained update or change of a key lacks its row because that has expired.
            let has_expired_row = *expiry_state == ExpiryState::Retained && !has_lost_to_deletion;
            let lacks_row =
                |kind| matches!(kind, ConflictKind::MissingRow | ConflictKind::ConcurrentKeyChange);
            let is_omitted = |kind| has_erased_row || has_expired_row && lacks_row(kind);
            let listed = found.into_iter().flatten().filter(|conflict| !is_omitted(conflict.kind));
            conflicts.extend(listed.map(|conflict| (id, conflict)));
            let KeyReplay { skipped_writes, state, .. } = replay;
            conflicts.extend(skipped_writes.add_operation(&table.schema, id, provenance, state));
        }
        let kind = match self.seen_by_drop {
            _ if matches!(provenance.action, Action::Skip(_)) => return conflicts,
            Some(seen) if seen.contains_commit(commit) && !self.is_late_commit(&commit) => {
                return conflicts;
            }
            _ if self.seals.is_void(commit) => ConflictKind::LostCommit,
            Some(_) if self.cut.contains_commit(commit) => ConflictKind::DroppedTable,
            _ => return conflicts,
        };
        let alterations = self.alterations.filter(|_| kind == ConflictKind::DroppedTable);
        let dropped = alterations.and_then(|all| all.find_dropped_values(table, operation));
        conflicts.extend(dropped.map(|conflict| (id, conflict)));
        conflicts.push((
            id,
            ReplayConflict::from_ignored_operation(kind, &table.schema, &provenance.action, row),
        ));
        let assignments = find_ignored_assignments(&table.schema, &provenance.action, row);
        conflicts.extend(assignments.map(|conflict| (id, conflict)));
        conflicts
    }

    fn build_conflict(
        &self,
        key: &Key,
        (commit, index_in_commit): OperationId,
        mut conflict: ReplayConflict,
    ) -> Option<Conflict> {
        let mut schema = self.renamed_schema.clone();
        if let Some(alterations) = self.alterations {
            if !alterations.remove_dropped_values(&schema, commit, &mut conflict) {
                return None;
            }
            schema = alterations.resolve_duplicate_names(schema, &mut conflict);
        }
        let schema = &*schema;
        let identity = (schema.id, key, commit, index_in_commit, conflict.kind, &conflict.losers);
        Some(Conflict {
            id: format_id(hash_distribution_key(schema, key), hash_to_integer(&identity)),
            table_name: schema.name.clone(),
            primary_key: name_values(schema, list_key_values(schema, key)),
            kind: conflict.kind,
            lost_values: name_values(schema, conflict.lost_values),
            winning_values: name_values(schema, conflict.winning_values),
        })
    }
}
