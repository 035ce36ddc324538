//! Copies the [late writes](crate::late_writes) of a rename that a purge or an erasure has not seen.
//!
//! A forced purge and an erasure do not wait for a node that is cut off, so the copies that precede them lack
//! the conflicts which its renames cause. A replica that has not yet discarded the rows still finds those, at the
//! cut with the rename and without the purge or erasure. Those of the cut-off side do after an outage of any length.

use std::collections::BTreeSet;

use rumordb_catalog::{Purge, TableRename};
use rumordb_types::{CommitId, Cut, Mutation, PartitionId, SqlResult, TableId, VersionVector};

use super::archive::{ARCHIVE_TABLE_ID, commit_in_parts};
use super::{Conflict, ConflictFilter, DELETION_TABLE_ID, omit_conflicts};
use crate::replay::ConflictKind;
use crate::replica::Replica;
use crate::storage::Storage;

/// A rename, and a concurrent purge or erasure whose rows one replica may still store.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct MissedRename {
    /// The partition of the replica.
    pub partition: PartitionId,
    generation: TableId,
    rename: CommitId,
    /// The commit of the purge or erasure.
    destruction: CommitId,
    is_erasure: bool,
}

impl Replica {
    /// Iterates over the purge of `generation` and the erasures whose rows may still be stored, each with a cut
    /// before it that has its removals, and with whether it is an erasure.
    fn list_destructions(
        &self,
        generation: TableId,
    ) -> impl Iterator<Item = (CommitId, &VersionVector, bool)> {
        let is_stored = self.tables.get(&generation).is_some_and(|table| table.discarded.is_none());
        let purge = (self.catalog.find_purge(generation))
            .and_then(|Purge { commit, dependencies }| Some(((*commit)?, dependencies, false)));
        let erasures = self.erasures.list_unfinished_frontiers();
        let erasures = erasures.map(|(commit, frontier)| (commit, frontier, true));
        purge.into_iter().chain(erasures).filter(move |_| is_stored)
    }
}

impl Storage {
    /// Returns the missed renames of all replicas. Each stays in the result until its rows are discarded.
    pub fn list_missed_renames(&self) -> BTreeSet<MissedRename> {
        let (state, mut missed) = (self.state.load(), BTreeSet::new());
        for (replica, table) in state.list_tables() {
            let (partition, generation) = (replica.partition.id, table.schema.id);
            for (destruction, cut, is_erasure) in replica.list_destructions(generation) {
                let is_missed = |rename: &&TableRename| {
                    !cut.contains_commit(rename.commit) && !rename.read_cut.covers(cut)
                };
                let renames = replica.catalog.list_renames(generation).filter(is_missed);
                missed.extend(renames.map(|&TableRename { commit: rename, .. }| MissedRename {
                    partition,
                    generation,
                    rename,
                    destruction,
                    is_erasure,
                }));
            }
        }
        missed
    }

    /// Returns the cut that has the rename of `missed` and precedes its purge or erasure, if there is one.
    pub fn find_missed_rename_cut(&self, missed: MissedRename) -> Option<Cut> {
        let MissedRename { partition, generation, rename, destruction, .. } = missed;
        let replica = self.get_replica(partition).ok()?;
        let (_, vector, _) =
            replica.list_destructions(generation).find(|(commit, ..)| *commit == destruction)?;
        let mut records = replica.catalog_records.iter();
        let mut cut =
            records.find(|record| record.provenance.commit.id == rename)?.build_dependency_cut();
        cut.vector.advance_origin(rename.origin, rename.sequence);
        cut.vector.join(vector);
        self.get_seals().remove_void_commits(&mut cut.vector);
        (!cut.vector.contains_commit(destruction)).then_some(cut)
    }

    /// Passes the writes that archive the `late_write` conflicts of `missed` at its `cut` to `commit_copies`.
    pub fn copy_late_writes(
        &self,
        missed: MissedRename,
        cut: &VersionVector,
        commit_copies: impl FnMut(Mutation) -> SqlResult<()>,
    ) -> SqlResult<()> {
        let MissedRename { partition, generation, is_erasure, .. } = missed;
        let replica = self.get_replica(partition)?;
        let Some(table) = replica.tables.get(&generation) else { return Ok(()) };
        if is_erasure && !table.has_deletions()? {
            return Ok(());
        }
        // After an earlier erasure a conflict has only its key, and must not replace the copy with its values.
        let is_selected = |conflict: &Conflict| {
            conflict.kind == ConflictKind::LateWrite && !conflict.lost_values.is_empty()
        };
        let filter =
            ConflictFilter { purged_generations: Some(&[generation]), ..Default::default() };
        // Other replicas may have copied the conflicts since `cut`, and a user may have deleted those copies.
        let deleted = replica.find_internal_rows(DELETION_TABLE_ID, &replica.vector)?;
        let archived = replica.find_internal_rows(ARCHIVE_TABLE_ID, &replica.vector)?;
        commit_in_parts(commit_copies, |visit_copies| {
            self.visit_conflicts(partition, (cut, &self.get_seals()), &filter, |conflicts| {
                let conflicts = conflicts.into_iter().filter(is_selected).collect();
                let conflicts = omit_conflicts(conflicts, deleted.as_ref())?;
                visit_copies(omit_conflicts(conflicts, archived.as_ref())?)
            })
        })
    }
}
