//! Finds the keys of a table that may have conflicts at a cut, and replays them.

pub(crate) mod erased_writes;

use std::sync::Arc;

use itertools::Itertools;
use roaring::RoaringBitmap;
use rumordb_catalog::{Catalog, RetiredGeneration};
use rumordb_types::{ColumnId, CommitId, Seals, SqlResult, TableSchema, VersionVector};

use super::hidden_values::HiddenValues;
use super::late_rows::{LateRow, find_erased_row};
use super::operation_id::{OperationId, OperationNumbering, load_numberings};
use super::skipped_writes::SkippedWrites;
use super::upserts::{UpsertHistory, find_ignored_assignments};
use super::{Conflict, ConflictFilter, format_id, hash_distribution_key, name_values};
use crate::conflicts::altered_columns::AlteredColumns;
use crate::encoding::hash_to_integer;
use crate::erasure::ErasureScope;
use crate::expiry::{ExpiryState, KeyExpiries};
use crate::keys::{
    BatchSizer, KeyBatch, MAX_KEY_BATCH_SIZE, RowAddress, StoredOperation, visit_histories,
};
use crate::late_writes::LateWrites;
use crate::lookup::compute_summaries;
use crate::operation::{Action, Key, measure_heap_size};
use crate::replay::{ConflictKind, KeyState, ReplayConflict, list_key_values};
use crate::replica::{Replica, Table, is_internal_table};
use crate::stored_segment::{SegmentKind, StoredSegment};

/// The size of a conflict without its texts and byte strings.
const CONFLICT_BYTE_COUNT: usize = 1024;
/// The size of the conflicts of one key that are passed on together.
const KEY_CONFLICT_BYTE_COUNT: usize = 1 << 20;

/// Receives conflicts in batches.
pub(super) type ConflictVisitor<'a> = dyn FnMut(Vec<Conflict>) -> SqlResult<()> + 'a;

/// The conflicts of one generation that a search finds.
#[derive(Clone, Copy)]
pub(super) enum Scope<'a> {
    /// All, because it has not ended.
    Current,
    /// Those of the operations that its removals have seen. Its purge discards them.
    SeenRows(&'a RetiredGeneration),
    /// Those of the operations outside the given commits, which its removals have seen.
    UnseenRows(&'a VersionVector),
}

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
    late_row: LateRow,
    hidden_values: HiddenValues,
    /// The conflict of the last operation with an erased row. The preparation of an erasure must not
    /// copy it, because it would replace an earlier copy that has the values.
    erased_row: Option<(OperationId, ReplayConflict)>,
    /// The conflict of the last operation, if that has lost to a deletion and the conflict has expired with its row.
    /// After the erasure of that row, the replay cannot tell that it had expired.
    expired_conflict: Option<(OperationId, ReplayConflict)>,
}

/// The search for the conflicts of one table, in batches of rows.
pub(super) struct ConflictSearch<'a> {
    replica: &'a Replica,
    table: &'a Table,
    /// The commits that are replayed.
    cut: VersionVector,
    seals: &'a Seals,
    seen_by_drop: Option<&'a VersionVector>,
    alterations: Option<AlteredColumns<'a>>,
    /// The added columns in the order of the catalog. Their order in `table` depends on the replica.
    added_columns: Vec<ColumnId>,
    /// The schema of `table` with the current names.
    renamed_schema: Arc<TableSchema>,
    /// The commits whose deletions erase operations.
    erasing_commits: VersionVector,
    /// Whether the summaries tell which keys have no conflict. They know nothing of those that a
    /// `DROP`, an expiry, a void commit or an unfinished erasure causes.
    has_summaries: bool,
    /// Whether an update or a deletion of the table has seen a void commit.
    has_void_readers: bool,
    /// For each segment. Every key with a conflict at the cut has such a row.
    candidate_rows: Vec<RoaringBitmap>,
    /// For each segment, the writes that markers erase.
    marked_rows: Vec<RoaringBitmap>,
    /// Present if a removal may have a conflict with a late write.
    late_writes: Option<LateWrites<'a>>,
    is_retired: bool,
    /// Whether a `DROP` or `TRUNCATE` of the retired generation is late.
    has_late_removal: bool,
}

impl<'a> ConflictSearch<'a> {
    pub fn new(
        replica: &'a Replica,
        table: &'a Table,
        cut: &'a VersionVector,
        seals: &'a Seals,
        catalog: &'a Catalog,
        scope: Scope<'a>,
    ) -> SqlResult<Self> {
        let erasing_commits = replica.erasures.join_frontiers(cut);
        let marked_rows =
            replica.find_marked_operations(table, catalog.find_drop(table.schema.id), cut)?;
        let (mut cut, mut seen_by_drop, mut has_late_removal) = (cut.clone(), None, false);
        let mut late_writes = LateWrites::load(replica, catalog, table.schema.id);
        match scope {
            Scope::Current if late_writes.is_some() && table.has_deletions()? => {}
            Scope::Current => late_writes = None,
            Scope::SeenRows(retired) => {
                cut.meet(&retired.join_read_cuts());
                has_late_removal = late_writes.as_ref().is_some_and(|writes| {
                    retired.removals.iter().any(|removal| writes.is_late_removal(removal))
                });
            }
            Scope::UnseenRows(seen) => (seen_by_drop, late_writes) = (Some(seen), None),
        }
        let is_retired = matches!(scope, Scope::SeenRows(_));
        let alterations = catalog.find_alterations(table.schema.id).map(AlteredColumns);
        let renamed_schema =
            alterations.map_or(table.schema.clone(), |all| all.rename_schema(&table.schema));
        let expiries = &table.expiries;
        let find_late_rows = |segment: &StoredSegment| -> SqlResult<_> {
            if !segment.has_operations() {
                return Ok(RoaringBitmap::new());
            }
            expiries.find_late_rows(segment)
        };
        let find_erasing_rows = |segment: &StoredSegment| match &table.erasure_scope {
            Some(scope) => scope.find_deletions(segment),
            None => Ok(RoaringBitmap::new()),
        };
        let find_rows = |segment: &Arc<StoredSegment>| match seen_by_drop {
            Some(seen) => table.find_rows_after_drop(segment, seen),
            None if segment.flags.replayed.is_empty() => find_late_rows(segment),
            // An operation outside the cut may be what prevents a conflict of the others.
            None => Ok(segment.commits.find_rows_outside(&cut)? & &*segment.flags.replayed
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
        let mut candidate_rows: Vec<_> = table.segments.iter().map(add_void_rows).try_collect()?;
        if seen_by_drop.is_none() {
            let retained_rows = find_retained_updates_or_deletions(table, &erasing_commits)?;
            candidate_rows.iter_mut().zip(retained_rows).for_each(|(rows, added)| *rows |= added);
        }
        let mut has_void_readers = false;
        if !seals.is_empty() && seen_by_drop.is_none() && !is_internal_table(table.schema.id) {
            for (segment, rows) in table.segments.iter().zip(&mut candidate_rows) {
                let flags = &segment.flags;
                // Any other segment has only operations that are alone on their keys.
                if segment.has_operations()
                    && !(flags.replayed.is_empty() && flags.pending.is_empty())
                {
                    let reader_rows = segment.commits.find_void_readers(seals)?;
                    has_void_readers |= !reader_rows.is_empty();
                    *rows |= reader_rows;
                }
            }
        }
        let mut has_late_rows = false;
        for (segment, rows) in table.segments.iter().zip(&mut candidate_rows) {
            let late_rows = match &late_writes {
                _ if !segment.has_operations() => continue,
                Some(_) if has_late_removal => segment.list_all_rows(),
                Some(writes) => writes.find_late_rows(segment, &cut)?,
                None => break,
            };
            has_late_rows |= !late_rows.is_empty();
            *rows |= late_rows;
        }
        let is_erasing = table.erasure_scope.as_ref().map(|scope| scope.has_deletions(table));
        let has_summaries = matches!(scope, Scope::Current)
            && !has_late_rows
            && !has_void_readers
            && expiries.is_empty()
            && alterations.is_none_or(|all| all.0.dropped_columns.is_empty())
            && valid == replica.vector
            && is_erasing.transpose()? != Some(true);
        Ok(Self {
            replica,
            table,
            cut,
            seals,
            seen_by_drop,
            alterations,
            added_columns: catalog.list_added_columns(table.schema.id),
            renamed_schema,
            erasing_commits,
            has_summaries,
            has_void_readers,
            candidate_rows,
            marked_rows,
            late_writes: late_writes.filter(|_| has_late_rows),
            is_retired,
            has_late_removal,
        })
    }

    pub fn visit_conflicts(
        &self,
        filter: &ConflictFilter,
        visit_batch: &mut ConflictVisitor,
    ) -> SqlResult<()> {
        self.visit_candidate_keys(filter, |batch| self.replay_keys(batch, visit_batch))
    }

    /// Passes each key that `filter` selects, and that may have a conflict, to `visit_keys` once.
    fn visit_candidate_keys(
        &self,
        filter: &ConflictFilter,
        mut visit_keys: impl FnMut(&KeyBatch) -> SqlResult<()>,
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
                    visit_keys(&self.select_keys(batch, &visited_rows)?)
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
        let summaries = compute_summaries(self.table, &batch, &self.cut)?;
        batch.select_keys(
            &summaries.iter().positions(|summary| summary.may_have_conflict).collect_vec(),
        )
    }

    fn start_replays(&self, batch: &KeyBatch) -> SqlResult<Vec<KeyReplay>> {
        let numberings = load_numberings(self.table, batch)?.into_iter();
        let replays = numberings.map(|numbering| KeyReplay { numbering, ..KeyReplay::default() });
        let mut replays = replays.collect_vec();
        if !self.table.expiries.is_empty() || self.late_writes.is_some() {
            let deletions = self.table.find_last_deletions(batch, &self.erasing_commits)?;
            replays.iter_mut().zip(deletions).for_each(|(replay, id)| replay.erasing_deletion = id);
        }
        Ok(replays)
    }

    fn is_erased(&self, operation: &StoredOperation) -> bool {
        let Table { schema, expiries, .. } = self.table;
        match self.seen_by_drop {
            Some(_) => {
                let RowAddress { segment_index, row_index } = operation.address;
                operation.is_deleted
                    || self.marked_rows[segment_index].contains(row_index)
                    || expiries.can_erase(schema, operation)
            }
            None => operation.expiry_state == ExpiryState::Erased,
        }
    }

    fn replay_keys(&self, batch: &KeyBatch, visit_batch: &mut ConflictVisitor) -> SqlResult<()> {
        let (mut replays, mut conflicts, mut byte_count) =
            (self.start_replays(batch)?, Vec::new(), 0);
        visit_histories(self.table, batch, |operation, key_expiries| {
            let (key, replay) =
                (&batch.keys[operation.key_index], &mut replays[operation.key_index]);
            batch.charge_bytes(operation.row.iter().map(measure_heap_size).sum())?;
            let pending_byte_count = replay.skipped_writes.byte_count;
            let found = self.replay_operation(replay, operation, key_expiries);
            for (id, conflict) in found.into_iter().chain(replay.erased_row.take()) {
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
            let expired = replay.last_applied.zip(replay.state.remove_expired_row(self.table));
            let mut found = Vec::from_iter(expired);
            if self.is_retired && found.is_empty() {
                let last_applied = replay.last_applied.filter(|_| self.has_late_removal);
                found.extend(replay.late_row.remove_row(&replay.state, last_applied));
            }
            let found = found.into_iter();
            conflicts
                .extend(found.filter_map(|(id, conflict)| self.build_conflict(key, id, conflict)));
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
        if self.is_erased(operation) {
            return conflicts;
        }
        let is_skipped =
            self.cut.contains_commit(commit) && replay.state.skip_operation(provenance);
        if matches!(provenance.action, Action::Stamp(_)) {
            return conflicts;
        }
        let id = replay.numbering.assign_id(provenance);
        if is_skipped {
            return conflicts;
        }
        if self.seen_by_drop.is_none() && self.cut.contains_commit(commit) {
            let expired_row =
                replay.state.take_expired_row(table, Some((provenance, key_expiries)));
            let expired =
                expired_row.as_ref().and_then(|row| replay.state.find_late_row(table, row));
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
            let is_deletion = self.late_writes.is_some() && provenance.action.is_deletion();
            let removed_row = replay.state.row.as_ref().filter(|_| is_deletion).cloned();
            // The deletion that erases the row can also be a later, concurrent one.
            let is_row_erased = is_deletion
                && removed_row.is_none()
                && replay.erasing_deletion.is_some()
                && !replay.state.has_unseen_deletion(&provenance.commit)
                && !table.expiries.is_aged(commit);
            let seals = self.has_void_readers.then_some(self.seals);
            let conditions =
                replay.hidden_values.start_operation(provenance, seals, &mut replay.state);
            let found = [
                replay.upserts.find_expired_assignments(table, provenance, expired_row),
                replay.upserts.add_operation(&table.schema, provenance, row, &replay.state),
                replay.state.find_discarded_increments(&table.schema, provenance),
                replay.state.apply_operation(&table.schema, provenance, row),
            ];
            let [.., applied] = &found;
            let kind = applied.as_ref().map(|conflict| conflict.kind);
            replay.hidden_values.finish_operation(provenance, conditions, kind);
            if let Some(writes) = &self.late_writes {
                let removed_row = removed_row.filter(|_| found.iter().all(Option::is_none));
                let (rule, state) = ((writes, table.schema.id), &mut replay.state);
                let late =
                    replay.late_row.add_operation(rule, (id, provenance), state, removed_row);
                conflicts.extend(late.map(|conflict| (id, conflict)));
                let erased_row = is_row_erased.then(|| find_erased_row(rule, provenance));
                replay.erased_row = erased_row.flatten().map(|conflict| (id, conflict));
            }
            // Any other retained update or change of a key lacks its row because that has expired.
            let has_expired_row = *expiry_state == ExpiryState::Retained && !has_lost_to_deletion;
            let lacks_row =
                |kind| matches!(kind, ConflictKind::MissingRow | ConflictKind::ConcurrentKeyChange);
            let is_omitted = |kind| has_erased_row || has_expired_row && lacks_row(kind);
            for conflict in found.into_iter().flatten() {
                if !is_omitted(conflict.kind) {
                    conflicts.push((id, conflict));
                } else if conflict.kind == ConflictKind::MissingRow
                    && replay.state.has_unseen_deletion(&provenance.commit)
                    && !table.expiries.is_aged(commit)
                {
                    replay.expired_conflict = Some((id, conflict));
                }
            }
            let KeyReplay { skipped_writes, state, .. } = replay;
            conflicts.extend(skipped_writes.add_operation(&table.schema, id, provenance, state));
        }
        let kind = match self.seen_by_drop {
            _ if self.is_retired || matches!(provenance.action, Action::Skip(_)) => {
                return conflicts;
            }
            Some(seen) if seen.contains_commit(commit) => return conflicts,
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
        for values in [&mut conflict.lost_values, &mut conflict.winning_values] {
            values.sort_by_cached_key(|(index, _)| {
                self.added_columns.iter().position(|id| *id == schema.columns[*index].id)
            });
        }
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

/// Returns, for each segment, a row of each key that has both a deletion in `erasing_commits` and an
/// update or a change of the key that an expiry may retain.
///
/// Such an operation can become a conflict when the expiry erases its row, which sets no flag. Either of
/// the two sets identifies the keys, so the result is the smaller one.
fn find_retained_updates_or_deletions(
    table: &Table,
    erasing_commits: &VersionVector,
) -> SqlResult<Vec<RoaringBitmap>> {
    let Table { expiries, segments, .. } = table;
    if expiries.is_empty() {
        return Ok(Vec::new());
    }
    let count_rows = |rows: &Vec<RoaringBitmap>| rows.iter().map(RoaringBitmap::len).sum::<u64>();
    let scope = ErasureScope::from_cut(erasing_commits);
    let deletions = segments.iter().map(|segment| scope.find_deletions(segment)).try_collect()?;
    if count_rows(&deletions) == 0 {
        return Ok(deletions);
    }
    let find_updates = |segment: &Arc<StoredSegment>| -> SqlResult<_> {
        let mut rows = RoaringBitmap::new();
        if segment.kind == SegmentKind::History {
            segment.commits.visit_runs(|run| {
                let commit = run.first.commit.id;
                if matches!(run.first.action, Action::Update(_) | Action::ChangeKey(_))
                    && expiries.has_seen(commit)
                    && !expiries.is_aged(commit)
                {
                    rows.insert_range(run.rows);
                }
                Ok(())
            })?;
        }
        Ok(rows)
    };
    let updates = segments.iter().map(find_updates).try_collect()?;
    Ok(std::cmp::min_by_key(deletions, updates, count_rows))
}
