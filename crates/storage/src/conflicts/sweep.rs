//! *Sweeps* remove stored operations that no deletion can erase.
//!
//! A sweep is a catalog entry in the commit of an erasure. It names generations, and discards all their
//! operations in the erasure's frontier, as a purge does. Commits before it copy what must stay:
//!
//! | generation | it is swept if | the copies |
//! | --- | --- | --- |
//! | one that has ended | it stores a write without a listed conflict, or has a marker | its listed conflicts |
//! | the archive | it stores a deleted conflict | the other conflicts |
//! | the markers | one belongs to an ended generation | those of the generations that are not swept |
//! | the deleted conflicts | `VACUUM FULL` runs | the ids of the conflicts that a replay still finds |
//!
//! The rule depends only on commit ids, so a replica on an old disk cannot bring an operation back.

use std::collections::BTreeSet;
use std::sync::Arc;

use itertools::Itertools;
use rumordb_catalog::Catalog;
use rumordb_types::{Mutation, PartitionId, Seals, SqlResult, TableId, VersionVector};

use super::archive::{ARCHIVE_TABLE_ID, commit_in_parts, visit_archived_conflicts};
use super::search::erased_writes::ErasureReport;
use super::search::{ConflictSearch, ConflictVisitor, Scope};
use super::{
    Conflict, ConflictFilter, DELETION_TABLE_ID, build_conflict_deletion, omit_conflicts,
    parse_conflict_id, visit_derived_conflicts,
};
use crate::erasure::{ErasureScope, InternalRows};
use crate::replay::ConflictKind;
use crate::replica::{Replica, Table, is_internal_table};
use crate::storage::Storage;

/// The number of ids of deleted conflicts in one commit. It keeps the commit out of the bulk lane.
pub(super) const COMMIT_ID_COUNT: usize = 8192;

/// The state of one replica at the frontier of an erasure.
pub(super) struct SweepPreparation<'a> {
    replica: &'a Replica,
    cut: &'a VersionVector,
    seals: &'a Seals,
    catalog: Arc<Catalog>,
    deleted_conflicts: Option<InternalRows<'a>>,
}

impl Storage {
    /// Passes the writes that must precede a sweep of `generations` with the frontier `cut` in `partition`
    /// to `commit_mutation`.
    pub fn prepare_sweep(
        &self,
        partition: PartitionId,
        cut: &VersionVector,
        generations: &BTreeSet<TableId>,
        mut commit_mutation: impl FnMut(Mutation) -> SqlResult<()>,
    ) -> SqlResult<()> {
        let (replica, seals) = (self.get_replica(partition)?, self.state.load().seals.clone());
        let preparation = SweepPreparation::new(&replica, cut, &seals)?;
        commit_in_parts(&mut commit_mutation, |visit_copies| {
            preparation.visit_listed_conflicts(generations, visit_copies)
        })?;
        if generations.contains(&DELETION_TABLE_ID) {
            preparation.copy_deleted_ids(generations, &mut commit_mutation)?;
        }
        replica.copy_markers(cut, generations, commit_mutation)
    }
}

impl<'a> SweepPreparation<'a> {
    pub fn new(replica: &'a Replica, cut: &'a VersionVector, seals: &'a Seals) -> SqlResult<Self> {
        let deleted_conflicts = replica.find_internal_rows(DELETION_TABLE_ID, cut)?;
        let catalog = replica.build_conflict_catalog(cut, seals);
        Ok(Self { replica, cut, seals, catalog, deleted_conflicts })
    }

    /// Adds the generations that need a sweep to `report`, and the conflicts of removed rows that stay.
    pub fn plan_sweep(&self, report: &mut ErasureReport) -> SqlResult<()> {
        let (replica, cut) = (self.replica, self.cut);
        if let Some(ids) = &self.deleted_conflicts {
            report.has_deleted_conflicts = ids.has_rows_outside(&VersionVector::default())?;
        }
        visit_archived_conflicts(replica, cut, &ConflictFilter::default(), |copies| {
            let (stored_count, listed) = (copies.len(), self.omit_deleted_conflicts(copies)?);
            listed.iter().for_each(|copy| report.add_kept_conflict(copy));
            report
                .swept_generations
                .extend((listed.len() < stored_count).then_some(ARCHIVE_TABLE_ID));
            Ok(())
        })?;
        let declared_catalog = replica.build_catalog(cut);
        let may_have_conflicts = |id| !is_internal_table(id) && !self.catalog.is_staged(id);
        for (&id, table) in replica.tables.iter().filter(|(id, _)| may_have_conflicts(**id)) {
            let retired = self.catalog.find_retired_generation(id);
            let retired = retired.map(|found| found.join_read_cuts());
            let Some(seen) = retired.as_ref().or(self.catalog.find_drop(id)) else { continue };
            // A retired generation is still read, and void DDL can become valid again.
            let can_sweep = declared_catalog.find_drop(id).is_some();
            let (table, mut listed_count, mut has_deleted) = (self.erase_table(table), 0, false);
            self.visit_unseen_writes(&table, seen, &mut |conflicts| {
                let stored_count = conflicts.len();
                let kept =
                    if can_sweep { self.omit_deleted_conflicts(conflicts)? } else { conflicts };
                has_deleted |= kept.len() < stored_count;
                for conflict in &kept {
                    listed_count += u64::from(conflict.kind == ConflictKind::DroppedTable);
                    report.add_kept_conflict(conflict);
                }
                Ok(())
            })?;
            if can_sweep && (has_deleted || listed_count < self.count_writes(&table, seen)?) {
                report.swept_generations.insert(id);
            }
        }
        report.swept_generations.extend(replica.list_obsolete_markers(cut)?);
        Ok(())
    }

    fn omit_deleted_conflicts(&self, conflicts: Vec<Conflict>) -> SqlResult<Vec<Conflict>> {
        omit_conflicts(conflicts, self.deleted_conflicts.as_ref())
    }

    /// Returns `table` as it is after the erasure.
    fn erase_table(&self, table: &Table) -> Table {
        let erasure_scope = Some(Arc::new(ErasureScope::from_cut(self.cut)));
        Table { erasure_scope, ..self.replica.add_expiries(table, self.cut).into_owned() }
    }

    /// Returns the number of operations that `table` stores in the cut and outside `seen`.
    fn count_writes(&self, table: &Table, seen: &VersionVector) -> SqlResult<u64> {
        let segments = table.segments.iter().zip(table.find_deleted_operations()?);
        let segments = segments.filter(|(segment, _)| segment.has_operations());
        let count_rows = segments.map(|(segment, erased)| {
            Ok((segment.commits.find_rows_between(seen, self.cut)? - erased).len())
        });
        count_rows.sum()
    }

    /// Passes the conflicts of the valid operations of `table` outside `seen` to `visit_conflicts`.
    fn visit_unseen_writes(
        &self,
        table: &Table,
        seen: &VersionVector,
        visit_conflicts: &mut ConflictVisitor,
    ) -> SqlResult<()> {
        let scope = Scope::UnseenRows(seen);
        let search =
            ConflictSearch::new(self.replica, table, self.cut, self.seals, &self.catalog, scope)?;
        search.visit_conflicts(&ConflictFilter::default(), &mut |mut conflicts| {
            conflicts.retain(|conflict| conflict.kind != ConflictKind::LostCommit);
            visit_conflicts(conflicts)
        })
    }

    /// Passes the listed conflicts that a sweep of `generations` removes to `visit_copies`.
    fn visit_listed_conflicts(
        &self,
        generations: &BTreeSet<TableId>,
        visit_copies: &mut ConflictVisitor,
    ) -> SqlResult<()> {
        let (replica, cut) = (self.replica, self.cut);
        let mut visit_stored = |conflicts| visit_copies(self.omit_deleted_conflicts(conflicts)?);
        if generations.contains(&ARCHIVE_TABLE_ID) {
            visit_archived_conflicts(replica, cut, &ConflictFilter::default(), &mut visit_stored)?;
        }
        for id in generations.iter().filter(|id| !is_internal_table(**id)) {
            if let Some((table, seen)) = replica.tables.get(id).zip(self.catalog.find_drop(*id)) {
                replica.check_conflicts_are_stored(table, cut, self.seals, &self.catalog)?;
                self.visit_unseen_writes(&self.erase_table(table), seen, &mut visit_stored)?;
            }
        }
        Ok(())
    }

    /// Passes the writes that repeat the deletions of the conflicts whose operations outlast a sweep of
    /// `generations` to `commit_ids`.
    fn copy_deleted_ids(
        &self,
        generations: &BTreeSet<TableId>,
        mut commit_ids: impl FnMut(Mutation) -> SqlResult<()>,
    ) -> SqlResult<()> {
        let (mut ids, filter) = (Vec::new(), ConflictFilter::default());
        let mut visit_conflicts = |generation: TableId, mut conflicts: Vec<Conflict>| {
            conflicts.retain(|conflict| {
                !generations.contains(&generation) || conflict.kind == ConflictKind::LostCommit
            });
            let mut deleted_ids: BTreeSet<_> =
                conflicts.iter().map(|conflict| conflict.id.clone()).collect();
            for listed in self.omit_deleted_conflicts(conflicts)? {
                deleted_ids.remove(&listed.id);
            }
            ids.extend(
                deleted_ids.iter().map(|id| parse_conflict_id(id)).try_collect::<_, Vec<_>, _>()?,
            );
            while ids.len() >= COMMIT_ID_COUNT {
                commit_ids(build_conflict_deletion(&ids.split_off(ids.len() - COMMIT_ID_COUNT)))?;
            }
            Ok(())
        };
        visit_derived_conflicts(self.replica, self.cut, self.seals, &filter, &mut visit_conflicts)?;
        if ids.is_empty() { Ok(()) } else { commit_ids(build_conflict_deletion(&ids)) }
    }
}
