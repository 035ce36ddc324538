//! The erasure of deleted values.
//!
//! Storage keeps every operation, so a `DELETE` alone removes nothing from the disk. An *erasure* is
//! a commit that names a stable frontier. Each deletion in that frontier then *erases* the earlier
//! operations of its key (`rule`). For example, a customer is inserted, updated and
//! deleted. At a cut with the erasure, only the deletion remains of that key.
//!
//! Erased operations are in no replay, conflict, digest or export. Deletions are never erased, so
//! the rule gives the same result whichever erased operations a replica still has. Replicas can
//! therefore rewrite their files at any time (`removal`), and still exchange ranges and converge (I2).
//! No row changes either, because a deletion removes the row whatever preceded it. Only a purge or a
//! [sweep](crate::conflicts::sweep) discards deletions, and `markers` then take their part.

mod internal_rows;
mod markers;
mod progress;
mod removal;
mod rule;

use std::borrow::Cow;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use rumordb_catalog::{build_entry_mutation, build_entry_schema};
use rumordb_types::{
    CommitId, HybridTimestamp, Mutation, Seals, SqlError, SqlResult, TableId, TableSchema, Value,
    VersionVector,
};

use self::rule::ErasedRange;
use crate::conflicts::DELETION_TABLE_ID;
use crate::conflicts::archive::ARCHIVE_TABLE_ID;
use crate::encoding::decode_extended_value;
use crate::replica::{Replica, Table, visit_operations};
use crate::storage::Storage;
use crate::stored_segment::{SegmentKind, StoredSegment};

pub(crate) use self::internal_rows::{InternalRows, SWEEPABLE_TABLE_IDS};
pub(crate) use self::markers::{MARKER_TABLE_ID, REPLICATED_MARKER_TABLE_ID};
pub(crate) use self::progress::ErasureProgress;
pub(crate) use self::removal::Rewrite;
pub(crate) use self::rule::{Deletions, ErasureScope};

pub(crate) const ERASURE_TABLE_ID: TableId = TableId(4);

static ERASURE_SCHEMA: LazyLock<Arc<TableSchema>> =
    LazyLock::new(|| build_entry_schema(ERASURE_TABLE_ID, "erasures"));

/// A row of the table of erasures.
#[derive(Debug)]
struct Erasure {
    commit: CommitId,
    timestamp: HybridTimestamp,
    frontier: VersionVector,
    /// Those of its commit on other origins.
    dependencies: Arc<VersionVector>,
    /// The base of its [`ErasedRange`]. The entries of release 0.2 and earlier end before it.
    base: Option<VersionVector>,
}

impl Erasure {
    /// Returns whether it erases unseen writes, so that all those in its frontier have markers.
    fn has_markers(&self) -> bool {
        self.base.as_ref().is_some_and(|base| *base != self.frontier)
    }
}

/// The erasures that a replica holds, and its progress in removing their operations.
#[derive(Clone, Debug, Default)]
pub(crate) struct Erasures {
    erasures: Vec<Arc<Erasure>>,
    /// The commits of the erasures whose operations are in no segment.
    pub finished_commits: VersionVector,
    /// What `finished_commits` becomes once the segments of the running removal are rewritten.
    started_commits: Option<VersionVector>,
    /// The replica's last commit of each sealed origin when those removals started. A deletion can have
    /// seen a later one, which arrives if a dead node returns.
    pub sealed_ends: Seals,
}

/// Returns the write that erases what precedes the deletions in the stable `frontier`, in all tables.
/// Those in `base` erase only what they have seen, so that no replica must read their keys again.
///
/// Its commit must depend on `frontier`, and on the writes of [`Storage::prepare_erasure`].
pub fn build_erasure(frontier: &VersionVector, base: &VersionVector) -> Mutation {
    build_entry_mutation(&ERASURE_SCHEMA, &[(frontier, base)])
}

impl Erasures {
    /// Parses the rows of `segments`, which belong to the table of erasures.
    pub fn add_segments(&mut self, segments: &[Arc<StoredSegment>]) -> SqlResult<()> {
        visit_operations(segments, |provenance, row| {
            let (commit, timestamp) = (provenance.commit.id, provenance.commit.timestamp);
            let [_, Value::Bytes(entry)] = &row[..] else {
                return Err(SqlError::internal("a row of the table of erasures has no entry"));
            };
            let (frontier, base) = decode_extended_value(entry, "an erasure")?;
            let dependencies = provenance.commit.dependencies.other_origins;
            self.erasures.push(Arc::new(Erasure {
                commit,
                timestamp,
                frontier,
                dependencies,
                base,
            }));
            Ok(())
        })
    }

    /// Iterates over the commits of the erasures in `cut`.
    pub fn list_commits(&self, cut: &VersionVector) -> impl Iterator<Item = CommitId> {
        self.list_erasures(cut).map(|erasure| erasure.commit)
    }

    /// Does the same for those whose operations may still be stored.
    pub fn list_unfinished_commits(&self, cut: &VersionVector) -> impl Iterator<Item = CommitId> {
        self.list_commits(cut).filter(|&commit| !self.finished_commits.contains_commit(commit))
    }

    /// Iterates over the erasures whose operations may still be stored, each with its frontier.
    pub fn list_unfinished_frontiers(&self) -> impl Iterator<Item = (CommitId, &VersionVector)> {
        let frontiers = self.erasures.iter().map(|erasure| (erasure.commit, &erasure.frontier));
        frontiers.filter(|&(commit, _)| !self.finished_commits.contains_commit(commit))
    }

    /// Returns the commits whose deletions erase operations at `cut`.
    pub fn join_frontiers(&self, cut: &VersionVector) -> VersionVector {
        let mut frontier = VersionVector::default();
        self.list_erasures(cut).for_each(|erasure| frontier.join(&erasure.frontier));
        frontier
    }

    /// Returns the erasures in `commits` with their frontiers, and the commits of their markers.
    pub fn join_dependencies(&self, commits: &VersionVector) -> VersionVector {
        let mut dependencies = self.join_frontiers(commits);
        dependencies.join(commits);
        self.list_erasures(commits).for_each(|erasure| dependencies.join(&erasure.dependencies));
        dependencies
    }

    fn list_erasures(&self, cut: &VersionVector) -> impl Iterator<Item = &Arc<Erasure>> {
        self.erasures.iter().filter(|erasure| cut.contains_commit(erasure.commit))
    }

    /// Returns the scope of the unfinished erasures in `cut`, if there are any.
    fn build_scope(&self, cut: &VersionVector) -> Option<Arc<ErasureScope>> {
        self.list_unfinished_commits(cut).next()?;
        let [within, mut outside] =
            [cut, &self.finished_commits].map(|cut| self.join_frontiers(cut));
        let timestamp = self.list_erasures(cut).map(|erasure| erasure.timestamp).max()?;
        let build_range = |erasure: &Arc<Erasure>| {
            let is_finished = self.finished_commits.contains_commit(erasure.commit);
            let base = erasure.base.as_ref().filter(|_| !is_finished)?.clone();
            Some(ErasedRange { base, frontier: erasure.frontier.clone() })
        };
        let ranges: Vec<_> = self.list_erasures(cut).filter_map(build_range).collect();
        ranges.iter().for_each(|range| outside.meet(&range.base));
        Some(Arc::new(ErasureScope { within, outside, ranges, timestamp }))
    }
}

impl Replica {
    /// Returns whether it has received formerly void commits since it started to remove erased operations.
    fn has_outdated_erasures(&self) -> bool {
        let mut ends = self.erasures.sealed_ends.iter();
        ends.any(|(origin, end)| self.vector.get_sequence(origin) > end)
    }

    /// Returns `table` with the erasures in `cut`, which must hold those that it has already.
    pub fn add_erasures<'a>(
        &self,
        mut table: Cow<'a, Table>,
        cut: &VersionVector,
    ) -> Cow<'a, Table> {
        if let Some(scope) = self.erasures.build_scope(cut) {
            let table = table.to_mut();
            let scope = self.limit_scope(scope, table);
            (table.erasure_scope, table.versions) = (Some(scope), Arc::default());
        }
        table
    }

    /// Returns `scope` with the ranges that apply to `table`.
    fn limit_scope(&self, scope: Arc<ErasureScope>, table: &Table) -> Arc<ErasureScope> {
        let mut scope = Arc::unwrap_or_clone(scope);
        // A sweep can discard the deletions that release 0.2 has written to the archive, which has no markers.
        if table.schema.id == ARCHIVE_TABLE_ID {
            scope.ranges.clear();
        }
        // The catalog at a frontier can cost a replay, which a table without deletions does not need.
        if table.segments.iter().any(|segment| segment.kind == SegmentKind::History) {
            for range in &mut scope.ranges {
                range.frontier = self.limit_to_removal(table.schema.id, &range.frontier);
            }
        }
        Arc::new(scope)
    }

    /// Returns the commits of `frontier` that the removals of the generation `id` in it have seen, or all
    /// if it has none. The other writes are `dropped_table` conflicts, which no erasure copies.
    ///
    /// A removal outside `frontier` must not count, because a replica can erase before it holds that.
    fn limit_to_removal(&self, id: TableId, frontier: &VersionVector) -> VersionVector {
        let (catalog, mut commits) = (self.build_catalog(frontier), frontier.clone());
        let retired = catalog.find_retired_generation(id).map(|found| found.join_read_cuts());
        retired.as_ref().or(catalog.find_drop(id)).inspect(|seen| commits.meet(seen));
        commits
    }
}

impl Storage {
    /// Returns the shortest time between two automatic erasures.
    pub fn get_erasure_interval(&self) -> Duration {
        self.options.erasure_interval
    }

    /// Returns the commits of the erasures that each replica holds.
    pub fn list_held_erasures(&self) -> Vec<CommitId> {
        let state = self.state.load();
        state
            .replicas
            .values()
            .flat_map(|found| found.erasures.list_commits(&found.vector))
            .collect()
    }

    /// Returns whether a row of `table` at a cut that covers `floor` may have values that this node
    /// has erased, or has been asked to: by an erasure, an expiry or the removal of the table.
    pub fn may_have_erased_rows(&self, table: TableId, floor: &VersionVector) -> bool {
        let has_later_expiry = |replica: &Arc<Replica>| {
            let count_expiries = |vector| replica.list_expiries(table, vector).len();
            count_expiries(floor) < count_expiries(&replica.vector)
        };
        self.get_catalog().list_tables().all(|found| found.schema.id != table)
            || self.list_held_erasures().into_iter().any(|commit| !floor.contains_commit(commit))
            || self.state.load().replicas.values().any(has_later_expiry)
    }

    /// Returns the smallest vector with those of [`Self::list_held_erasures`] that are in `cut`.
    pub fn list_erasures(&self, cut: &VersionVector) -> VersionVector {
        let commits =
            self.list_held_erasures().into_iter().filter(|&commit| cut.contains_commit(commit));
        commits.map(|commit| (commit.origin, commit.sequence)).collect()
    }

    /// Returns the timestamp of the latest erasure in `cut` that a replica holds.
    pub fn find_last_erasure(&self, cut: &VersionVector) -> Option<HybridTimestamp> {
        let state = self.state.load();
        let erasures = state.replicas.values().flat_map(|found| found.erasures.list_erasures(cut));
        erasures.map(|erasure| erasure.timestamp).max()
    }

    /// Returns whether a replica holds a deletion in `cut` that no erasure in `cut` applies to. It may
    /// also have discarded one with its table, while the commit logs still hold the deleted values.
    /// A deleted conflict counts too, and so does a marker that awaits a sweep. So do the commits of a sealed
    /// origin that follow an erasure: its deletions may have seen them while they were void.
    pub fn needs_erasure(&self, cut: &VersionVector) -> SqlResult<bool> {
        let state = self.state.load_full();
        for replica in state.replicas.values() {
            let outside = replica.erasures.join_frontiers(cut);
            let has_later_commits =
                |(origin, _)| cut.get_sequence(origin) > outside.get_sequence(origin);
            if !outside.is_empty() && state.seals.iter().any(has_later_commits) {
                return Ok(true);
            }
            let deleted_ids = replica.find_stored_rows(DELETION_TABLE_ID, cut);
            if deleted_ids.map_or(Ok(false), |ids| ids.has_rows_outside(&outside))?
                || !replica.list_obsolete_markers(cut)?.is_empty()
            {
                return Ok(true);
            }
            let scope = ErasureScope { outside, ..ErasureScope::from_cut(cut) };
            for table in replica.tables.values() {
                let mut discarded = table.discarded.clone().unwrap_or_default();
                replica.catalog.find_drop(table.schema.id).inspect(|seen| discarded.join(seen));
                discarded.meet(cut);
                if !scope.outside.covers(&discarded) || scope.has_deletions(table)? {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }
}
