//! Removals and purges of the table that are concurrent with each other, and with erasures and expiries.

use std::sync::Arc;

use rand::prelude::{RngExt, StdRng};
use rumordb_catalog::{RetiredGeneration, build_generation_purge};
use rumordb_storage::*;
use rumordb_types::*;

use super::{History, PurgeMode, check_random_replicas};
use crate::sweeps::plan_erasure;

pub(super) struct ModelRemoval {
    commit: CommitId,
    /// The commits that a `DROP` or `TRUNCATE` has seen. Empty for a purge.
    seen: VersionVector,
    /// Present if the commit has moved the table to the recycle bin.
    retired: Option<Arc<RetiredGeneration>>,
}

impl History {
    /// Returns the write of `commit`, which has seen `seen`. It purges the table at that unconfirmed
    /// frontier if it has seen a retirement, and else drops or truncates it, sometimes as release 0.2 does.
    pub(super) fn build_removal(
        &mut self,
        commit: CommitId,
        seen: &VersionVector,
        random: &mut StdRng,
    ) -> Mutation {
        let known = self.removals.iter().filter(|removal| seen.contains_commit(removal.commit));
        if let Some(retired) = known.filter_map(|removal| removal.retired.clone()).next() {
            self.removals.push(ModelRemoval { commit, seen: Default::default(), retired: None });
            return build_generation_purge(&[retired]);
        }
        let table = self.catalog.find_table("t").unwrap();
        let (mutation, _) = match self.has_concurrent_removals && random.random_bool(0.5) {
            true => self.catalog.build_truncate_mutation(table),
            false => self.catalog.build_drop_mutation(table),
        };
        let (mut mutations, mut retired) = ([mutation], None);
        if self.has_concurrent_removals && random.random_ratio(4, 5) {
            self.catalog.retire_removed_generations(&mut mutations, 0).unwrap();
            let catalog = self.catalog.apply_uncommitted(&mutations[0]).unwrap();
            retired = Some(catalog.find_retired_generation(self.schema.id).unwrap().clone());
        }
        self.removals.push(ModelRemoval { commit, seen: seen.clone(), retired });
        let [mutation] = mutations;
        mutation
    }

    fn list_conflicts(&self, cut: &VersionVector) -> Vec<Conflict> {
        let partitions = self.reference.list_partitions();
        partitions.flat_map(|id| self.reference.storage.read_conflicts(id, cut).unwrap()).collect()
    }

    /// Returns the write that deletes some of the conflicts at `cut`.
    pub(super) fn delete_conflicts(
        &mut self,
        cut: &VersionVector,
        random: &mut StdRng,
    ) -> Mutation {
        let mut conflicts = self.list_conflicts(cut);
        conflicts.retain(|_| random.random_ratio(1, 4));
        let ids = conflicts.iter().map(|conflict| parse_conflict_id(&conflict.id).unwrap());
        let deletion = build_conflict_deletion(&Vec::from_iter(ids));
        self.deleted_conflicts.extend(conflicts);
        deletion
    }

    /// Checks that an erasure lists no deleted `dropped_table` conflict again, and that it leaves nothing to sweep.
    pub(super) fn check_sweep(&self, cut_before: &VersionVector, cut_after: &VersionVector) {
        let listed_before = self.list_conflicts(cut_before);
        for conflict in self.list_conflicts(cut_after) {
            let has_id = |other: &Conflict| other.id == conflict.id;
            let has_returned =
                self.deleted_conflicts.iter().any(has_id) && !listed_before.iter().any(has_id);
            let is_copy = conflict.kind != ConflictKind::DroppedTable;
            assert!(!has_returned || is_copy, "{conflict:?} has returned");
        }
        let (report, _) = plan_erasure(&self.reference, cut_after, false);
        assert_eq!(report.swept_generations, Default::default());
    }

    pub(super) fn has_removal(&self, cut: &VersionVector) -> bool {
        self.removals.iter().any(|removal| cut.contains_commit(removal.commit))
    }

    /// Checks that each insert which no removal has seen, and which the model does not erase, is a
    /// `dropped_table` conflict, and that all copies of erased writes are still listed.
    pub(super) fn check_writes_after_removals(&self) {
        if self.has_expiries {
            return;
        }
        let cut = &self.reference.get_vector();
        let conflicts = [self.list_conflicts(cut), self.deleted_conflicts.clone()].concat();
        for (_, copy) in &self.copies {
            assert!(conflicts.iter().any(|found| found.id == copy.id), "{copy:?} is not listed");
        }
        for (commit, operation) in self.list_histories(cut, cut).into_iter().flatten() {
            if let Operation::Insert { row } = operation
                && !self.precedes_removals(commit.id, cut)
            {
                let has_row = |conflict: &Conflict| {
                    conflict.kind == ConflictKind::DroppedTable
                        && conflict.lost_values.iter().map(|lost| &lost.value).eq(row)
                };
                assert!(conflicts.iter().any(has_row), "{row:?} is lost silently");
            }
        }
    }

    /// Returns whether `frontier` has no removal, or one that has seen `commit`.
    pub(super) fn precedes_removals(&self, commit: CommitId, frontier: &VersionVector) -> bool {
        let mut removals =
            self.removals.iter().filter(|found| frontier.contains_commit(found.commit));
        removals.clone().next().is_none()
            || removals.any(|found| found.seen.contains_commit(commit))
    }
}

fn add_removals(history: History) -> History {
    History {
        has_erasures: true,
        erases_unseen_writes: true,
        has_concurrent_removals: true,
        ..history
    }
}

#[test]
fn replicas_converge_after_removals_that_are_concurrent_with_erasures() {
    check_random_replicas(10, |history| History { has_expiries: false, ..add_removals(history) });
}

#[test]
fn replicas_converge_after_removals_beside_erasures_and_earlier_expiries() {
    check_random_replicas(4, add_removals);
}

#[test]
fn replicas_converge_after_removals_beside_erasures_and_forced_purges() {
    check_random_replicas(4, |history| History {
        purge_mode: PurgeMode::Forced,
        ..add_removals(history)
    });
}

#[test]
fn replicas_converge_after_removals_beside_erasures_and_confirmed_purges() {
    check_random_replicas(4, |history| History {
        purge_mode: PurgeMode::Confirmed,
        ..add_removals(history)
    });
}

#[test]
fn replicas_converge_after_sweeps_of_deleted_conflicts() {
    check_random_replicas(10, |history| History {
        has_expiries: false,
        deletes_conflicts: true,
        ..add_removals(history)
    });
}

#[test]
fn replicas_converge_after_sweeps_beside_expiries() {
    check_random_replicas(4, |history| History {
        purge_mode: PurgeMode::Confirmed,
        deletes_conflicts: true,
        ..add_removals(history)
    });
}
