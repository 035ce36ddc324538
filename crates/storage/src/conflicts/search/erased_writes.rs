//! Copies the lost writes that an [erasure](crate::erasure) would remove without a trace.
//!
//! A write that a deletion has seen disappears with its conflicts. An unseen or [hidden](crate::conflicts::hidden_values) one disappears too. If a
//! listed conflict names it, a copy with only its own values first enters the archive. So an erasure
//! lists no write that was no conflict, such as a resent insert, and hides none that was one. A conflict that has expired
//! with the erased row is recorded as deleted, so that it does not return.

use std::collections::BTreeSet;
use std::sync::Arc;

use itertools::Itertools;
use rumordb_catalog::build_sweep;
use rumordb_types::{
    CommitId, Mutation, PartitionId, Seals, SqlResult, TableId, TableSchema, UpsertBranch,
    VersionVector,
};
use serde::{Deserialize, Serialize};

use super::{CONFLICT_BYTE_COUNT, ConflictSearch, ConflictVisitor, KEY_CONFLICT_BYTE_COUNT, Scope};
use crate::conflicts::archive::{ARCHIVE_TABLE_ID, commit_in_parts};
use crate::conflicts::displaced_writers::DisplacedWriters;
use crate::conflicts::operation_id::load_numberings;
use crate::conflicts::sweep::{COMMIT_ID_COUNT, SweepPreparation};
use crate::conflicts::upserts::find_other_assignments;
use crate::conflicts::{
    Conflict, ConflictFilter, ConflictValue, DELETION_TABLE_ID, build_conflict_deletion,
    omit_conflicts, parse_conflict_id,
};
use crate::erasure::{Deletions, ErasureScope, InternalRows, build_erasure};
use crate::keys::{KeyBatch, visit_histories};
use crate::operation::{Action, Row, measure_values};
use crate::replay::{ConflictKind, ReplayConflict, list_assigned_values, list_values};
use crate::replica::{Replica, Table};
use crate::storage::Storage;

/// What replicas have found in the preparation of an erasure.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ErasureReport {
    /// The deletions that precede no stored write, as the base for [`crate::build_erasure`].
    pub base: VersionVector,
    /// Whether a deletion precedes a write that it has not seen, so that an erasure is needed.
    pub has_unseen_writes: bool,
    /// The tables with conflicts that keep values of removed rows after the erasure.
    pub table_names: BTreeSet<String>,
    /// The generations that the erasure sweeps, after the writes of [`Storage::prepare_sweep`].
    pub swept_generations: BTreeSet<TableId>,
    /// Whether the id of a deleted conflict is stored.
    pub(crate) has_deleted_conflicts: bool,
}

/// The commits that the listed conflicts of one key name, and the writers that those have displaced.
#[derive(Clone, Default)]
struct NamedCommits {
    /// Those of the operations that have the conflicts, and their losers.
    commits: BTreeSet<CommitId>,
    /// The losers that a deletion has seen, but whose values it could not read.
    hidden_losers: BTreeSet<CommitId>,
}

/// The search for the unseen writes of one table.
struct UnseenWrites<'a> {
    search: ConflictSearch<'a>,
    /// The table with all deletions of the cut as its erasure scope.
    erased_table: Table,
    deleted_conflicts: Option<&'a InternalRows<'a>>,
}

impl ErasureReport {
    /// Adds the report of another partition.
    pub fn merge_report(mut self, other: Self) -> Self {
        self.base.meet(&other.base);
        self.has_unseen_writes |= other.has_unseen_writes;
        self.table_names.extend(other.table_names);
        self.swept_generations.extend(other.swept_generations);
        self.has_deleted_conflicts |= other.has_deleted_conflicts;
        self
    }

    /// Lets the erasure also remove the ids of deleted conflicts, which have hashes of their keys. A conflict
    /// that another node copies at the same time is then listed again.
    pub fn sweep_deleted_conflicts(&mut self) {
        if self.has_deleted_conflicts {
            self.swept_generations.extend([DELETION_TABLE_ID, ARCHIVE_TABLE_ID]);
        }
    }

    /// Returns the writes of the erasure and its sweep, whose commit must depend on their preparations at `frontier`.
    pub fn build_mutations(&self, frontier: &VersionVector) -> Vec<Mutation> {
        let generations = self.swept_generations.iter().copied().collect_vec();
        let sweep = (!generations.is_empty()).then(|| build_sweep(generations, frontier));
        sweep.into_iter().chain([build_erasure(frontier, &self.base)]).collect()
    }

    fn add_unseen_write(&mut self, CommitId { origin, sequence }: CommitId) {
        let base_sequence = self.base.remove_origin(origin);
        self.base.advance_origin(origin, base_sequence.min(sequence - 1));
        self.has_unseen_writes = true;
    }

    pub(crate) fn add_kept_conflict(&mut self, conflict: &Conflict) {
        if conflict.kind != ConflictKind::ForcedPurge && has_values(conflict) {
            self.table_names.insert(conflict.table_name.clone());
        }
    }
}

/// Returns whether `conflict` has a value outside its primary key.
fn has_values(conflict: &Conflict) -> bool {
    let is_key = |value: &ConflictValue| {
        conflict.primary_key.iter().any(|key| key.column_name == value.column_name)
    };
    !conflict.lost_values.iter().chain(&conflict.winning_values).all(is_key)
}

impl Storage {
    /// Passes the writes that must precede an erasure of `partition` with the frontier `cut` to
    /// `commit_mutation`. They archive the lost writes that it removes, and then mark all unseen ones.
    pub fn prepare_erasure(
        &self,
        partition: PartitionId,
        cut: &VersionVector,
        mut commit_mutation: impl FnMut(Mutation) -> SqlResult<()>,
    ) -> SqlResult<ErasureReport> {
        let (replica, seals) = (self.get_replica(partition)?, self.state.load().seals.clone());
        let deleted_conflicts = replica.find_internal_rows(DELETION_TABLE_ID, cut)?;
        let mut report = ErasureReport {
            base: replica.erasures.join_frontiers(cut),
            has_unseen_writes: false,
            table_names: BTreeSet::new(),
            swept_generations: BTreeSet::new(),
            has_deleted_conflicts: false,
        };
        SweepPreparation::new(&replica, cut, &seals)?.plan_sweep(&mut report)?;
        let mut expired_ids = BTreeSet::new();
        commit_in_parts(&mut commit_mutation, |visit_copies| {
            let deleted_conflicts = deleted_conflicts.as_ref();
            visit_tables(&replica, cut, &seals, deleted_conflicts, |writes| {
                writes.search.visit_candidate_keys(&ConflictFilter::default(), |batch| {
                    writes.copy_lost_writes(batch, &mut report, &mut expired_ids, visit_copies)
                })
            })
        })?;
        for ids in Vec::from_iter(expired_ids).chunks(COMMIT_ID_COUNT) {
            commit_mutation(build_conflict_deletion(ids))?;
        }
        replica.mark_unseen_writes(cut, commit_mutation)?;
        Ok(report)
    }
}

/// Passes the search of each table in which deletions can erase unseen writes to `visit_table`.
fn visit_tables(
    replica: &Replica,
    cut: &VersionVector,
    seals: &Seals,
    deleted_conflicts: Option<&InternalRows>,
    mut visit_table: impl FnMut(&UnseenWrites) -> SqlResult<()>,
) -> SqlResult<()> {
    let (stored_catalog, catalog) =
        (replica.build_catalog(cut), replica.build_conflict_catalog(cut, seals));
    for (&id, table) in &replica.tables {
        if id == ARCHIVE_TABLE_ID
            || stored_catalog.find_drop(id).is_some()
            || !table.has_deletions()?
        {
            continue;
        }
        let Some(table) = replica.find_readable_table(id, cut)? else { continue };
        let table = replica.add_erasures(table, cut);
        let scope = match catalog.find_retired_generation(id) {
            Some(retired) => Scope::SeenRows(retired),
            None => catalog.find_drop(id).map_or(Scope::Current, Scope::UnseenRows),
        };
        let search = ConflictSearch::new(replica, &table, cut, seals, &catalog, scope)?;
        let erasure_scope = Some(Arc::new(ErasureScope::from_cut(&search.cut)));
        let erased_table = Table { erasure_scope, ..Table::clone(&table) };
        visit_table(&UnseenWrites { search, erased_table, deleted_conflicts })?;
    }
    Ok(())
}

impl UnseenWrites<'_> {
    /// Passes the copies for the keys of `batch` to `visit_copies`, and adds their expired conflicts to `expired_ids`.
    fn copy_lost_writes(
        &self,
        batch: &KeyBatch,
        report: &mut ErasureReport,
        expired_ids: &mut BTreeSet<u128>,
        visit_copies: &mut ConflictVisitor,
    ) -> SqlResult<()> {
        let (search, table) = (&self.search, self.search.table);
        let batch = &Deletions::select_deleted_keys(&self.erased_table, batch)?;
        if batch.keys.is_empty() {
            return Ok(());
        }
        let deletions = Deletions::load(&self.erased_table, batch)?;
        let (named_commits, mut copies) =
            self.replay_conflicts(batch, &deletions, report, expired_ids)?;
        let (mut numberings, mut byte_count) = (load_numberings(table, batch)?, 0);
        let mut flush_copies = |copies: &mut Vec<_>, report: &mut ErasureReport| {
            let copies = omit_conflicts(std::mem::take(copies), self.deleted_conflicts)?;
            copies.iter().for_each(|copy| report.add_kept_conflict(copy));
            visit_copies(copies)
        };
        visit_histories(table, batch, |operation, _| {
            let (index, provenance) = (operation.key_index, &operation.provenance);
            if search.is_erased(operation) || matches!(provenance.action, Action::Stamp(_)) {
                return Ok(());
            }
            let (id, position) =
                (numberings[index].assign_id(provenance), provenance.get_position());
            if provenance.action.is_deletion()
                || !search.cut.contains_commit(provenance.commit.id)
                || deletions.is_erased(index, provenance, position)
                    && !named_commits[index].hidden_losers.contains(&provenance.commit.id)
            {
                return Ok(());
            }
            let Some(deletion) = deletions.find_erasing_deletion(index, position, &search.cut)
            else {
                if Some(position) < deletions.find_last_position(index) {
                    report.table_names.insert(search.renamed_schema.name.clone());
                }
                return Ok(());
            };
            report.add_unseen_write(deletion);
            if named_commits[index].commits.contains(&provenance.commit.id)
                && !deletions.is_second_copy(index, position, &search.cut)
            {
                let size = CONFLICT_BYTE_COUNT
                    + measure_values(&operation.row)
                    + provenance.action.measure_assignments();
                batch.charge_bytes(size)?;
                byte_count += size;
                let dropped =
                    search.alterations.and_then(|all| all.find_dropped_values(table, operation));
                let own = list_own_values(&table.schema, &provenance.action, &operation.row);
                let found = own.into_iter().chain([dropped]).flatten();
                copies.extend(
                    found.filter_map(|found| search.build_conflict(&batch.keys[index], id, found)),
                );
            }
            // A batch that may be repeated in parts must not report anything yet.
            if !batch.is_divisible && byte_count >= KEY_CONFLICT_BYTE_COUNT {
                byte_count = 0;
                flush_copies(&mut copies, report)?;
            }
            Ok(())
        })?;
        flush_copies(&mut copies, report)
    }

    /// Returns the commits that the listed conflicts of each key of `batch` name, and the conflicts of
    /// its `deletions` with late rows. Those are lost whole, although their writes were seen.
    fn replay_conflicts(
        &self,
        batch: &KeyBatch,
        deletions: &Deletions,
        report: &mut ErasureReport,
        expired_ids: &mut BTreeSet<u128>,
    ) -> SqlResult<(Vec<NamedCommits>, Vec<Conflict>)> {
        let (search, mut late_rows, mut named) = (&self.search, Vec::new(), Vec::new());
        let mut replays = search.start_replays(batch)?;
        let mut displaced_writers = vec![DisplacedWriters::default(); batch.keys.len()];
        visit_histories(search.table, batch, |operation, key_expiries| {
            let (index, position) = (operation.key_index, operation.provenance.get_position());
            let row_size = measure_values(&operation.row);
            let assignment_count =
                operation.provenance.action.get_assignments().map_or(0, <[_]>::len);
            batch.charge_bytes(row_size + assignment_count * size_of::<CommitId>())?;
            let displaced = &mut displaced_writers[index];
            let follows_deletions = deletions.find_last_position(index) < Some(position);
            for (id, found) in search.replay_operation(&mut replays[index], operation, key_expiries)
            {
                batch.charge_bytes(CONFLICT_BYTE_COUNT + row_size)?;
                let mut losers = displaced.list_losers(&search.table.schema, &found);
                losers.extend(&found.losers);
                let mut hidden_losers = replays[index].state.hidden_writers.clone();
                hidden_losers.retain(|_| found.kind == ConflictKind::ConcurrentDelete);
                hidden_losers.extend(displaced.list_predecessors(&hidden_losers));
                // An unseen write needs no exception, and a later deletion that has seen it erases it.
                let (state, deleting) = (&replays[index].state, &operation.provenance.commit);
                hidden_losers.retain(|&writer| state.has_seen_commit(deleting, writer));
                let Some(mut conflict) = search.build_conflict(&batch.keys[index], id, found)
                else {
                    continue;
                };
                match conflict.kind {
                    ConflictKind::LateWrite => late_rows.push(conflict),
                    // No deletion erases these writes, also if their conflicts are deleted.
                    ConflictKind::LostCommit => report.add_kept_conflict(&conflict),
                    ConflictKind::MissingRow if follows_deletions => {
                        report.add_kept_conflict(&conflict)
                    }
                    ConflictKind::SkippedInsert if follows_deletions && state.row.is_none() => {
                        report.add_kept_conflict(&conflict)
                    }
                    _ => {
                        (conflict.lost_values, conflict.winning_values) = Default::default();
                        named.push((conflict, (index, id.0, losers, hidden_losers)));
                    }
                }
            }
            if let Some((id, found)) = replays[index].expired_conflict.take()
                && follows_deletions
                && let Some(conflict) = search.build_conflict(&batch.keys[index], id, found)
            {
                report.add_kept_conflict(&conflict);
                expired_ids.insert(parse_conflict_id(&conflict.id)?);
            }
            displaced.add_operation(&operation.provenance, &replays[index].state);
            Ok(())
        })?;
        let (conflicts, commits): (Vec<_>, Vec<_>) = named.into_iter().unzip();
        let ids = conflicts.iter().map(|conflict| conflict.id.clone()).collect_vec();
        let listed = omit_conflicts(conflicts, self.deleted_conflicts)?;
        let listed_ids: BTreeSet<_> = listed.into_iter().map(|conflict| conflict.id).collect();
        let mut named_commits = vec![NamedCommits::default(); batch.keys.len()];
        for (id, (index, owner, losers, hidden_losers)) in ids.into_iter().zip(commits) {
            if listed_ids.contains(&id) {
                named_commits[index].commits.extend(losers.into_iter().chain([owner]));
                named_commits[index].hidden_losers.extend(hidden_losers);
            }
        }
        Ok((named_commits, late_rows))
    }
}

/// Returns the conflicts that list what the statement of `action`, whose stored row is `row`, has supplied.
fn list_own_values(
    schema: &TableSchema,
    action: &Action,
    row: &Row,
) -> [Option<ReplayConflict>; 2] {
    let build_conflict = |kind, values| Some(ReplayConflict::new(kind, vec![], values, vec![]));
    let list_assignments =
        |kind, assigned| build_conflict(kind, list_assigned_values(schema, assigned));
    let inserted = || build_conflict(ConflictKind::ConcurrentDelete, list_values(row));
    match action {
        Action::Update(assigned) | Action::Upsert(assigned, UpsertBranch::Update, _) => {
            [list_assignments(ConflictKind::MissingRow, assigned), None]
        }
        Action::Upsert(_, UpsertBranch::Unknown, _) | Action::UpsertVersion1(_) => {
            [inserted(), find_other_assignments(schema, action, row)]
        }
        Action::Skip(write) => match &write.assignments {
            Some(assigned) => [list_assignments(ConflictKind::SkippedUpdate, assigned), None],
            None => [build_conflict(ConflictKind::SkippedDelete, Vec::new()), None],
        },
        // Its row is a copy of stored values.
        Action::InsertIfExpired => [None, None],
        _ => [inserted(), None],
    }
}
