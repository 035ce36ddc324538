//! The rule for the writes that race with the rename of their table.
//!
//! In PostgreSQL a rename waits for the table's writers, so a copy after it has all their rows. Here they
//! can commit later. An operation is *late* if it has used the former name, and the cut that the rename has
//! read lacks it. A `DROP`, a `TRUNCATE` or a `DELETE` by a query has a conflict with each late row that it
//! removes. If it is late itself, it has one with every row that it removes. An erasure that precedes the
//! arrival of the rename leaves only the key of that row.
//!
//! A commit records the renames whose names it has used. Its dependencies cannot tell, because a session
//! inherits commits before their DDL is in its catalog.

use itertools::Itertools;
use roaring::RoaringBitmap;
use rumordb_catalog::{Catalog, Removal, StagedChunk, TableRename};
use rumordb_types::conflict_rule::EarlierRead;
use rumordb_types::{
    CommitId, ConflictRule, HybridTimestamp, Metadata, MetadataField, MetadataTag, NodeId,
    OriginId, SqlResult, TableId, VersionVector,
};
use serde::{Deserialize, Serialize};

use crate::encoding::hash_to_integer;
use crate::operation::CommitHeader;
use crate::replica::Replica;
use crate::stored_segment::StoredSegment;

/// The names under which a transaction has written its tables.
#[derive(Default, PartialEq, Serialize, Deserialize)]
pub struct NameUse {
    /// The id of the last rename of each table that had one at the first write of it.
    pub renames: Vec<u64>,
    /// The generations from which it deletes by a query.
    pub cleaned_generations: Vec<TableId>,
}

impl MetadataField for NameUse {
    const TAG: MetadataTag = MetadataTag::NameUse;
}

impl NameUse {
    /// Returns the metadata of the transaction's commit.
    pub fn build_metadata(&self) -> Metadata {
        if *self == Self::default() { Metadata::default() } else { Metadata::from_field(self) }
    }

    fn from_commit(commit: &CommitHeader) -> Self {
        commit.dependencies.rule.get_field().unwrap_or_default()
    }
}

/// Returns whether `commit` has a `DELETE` by a query on `generation`.
pub(crate) fn has_deletion_by_query(commit: &CommitHeader, generation: TableId) -> bool {
    NameUse::from_commit(commit).cleaned_generations.contains(&generation)
}

/// Decides which operations on one generation are late.
pub(crate) struct LateWrites<'a> {
    /// In the order of their commits, each with the time before which all commits count as read.
    renames: Vec<(&'a TableRename, HybridTimestamp)>,
    /// Whether the generation was staged, and a late commit has adopted it. Its chunks are then late too.
    is_adoption_late: bool,
}

impl<'a> LateWrites<'a> {
    /// Returns `None` if the table of `generation` has no rename in `catalog`.
    pub fn load(replica: &Replica, catalog: &'a Catalog, generation: TableId) -> Option<Self> {
        let add_time = |rename: &'a TableRename| match rename.is_legacy {
            true => (rename, find_legacy_visibility_time(replica, rename)),
            false => (rename, HybridTimestamp(0)),
        };
        let renames = catalog.list_renames(generation).map(add_time).collect_vec();
        let writes = (!renames.is_empty()).then_some(Self { renames, is_adoption_late: false })?;
        let mut commits = replica.catalog_records.iter().map(|record| &record.provenance.commit);
        let adoption =
            catalog.find_adoption(generation).and_then(|id| commits.find(|commit| commit.id == id));
        let is_adoption_late = adoption.is_some_and(|commit| writes.is_late_commit(commit));
        Some(Self { is_adoption_late, ..writes })
    }

    /// Returns whether the operations of `commit` are late.
    pub fn is_late_commit(&self, commit: &CommitHeader) -> bool {
        if commit.dependencies.rule.get_field::<StagedChunk>().is_some() {
            return self.is_adoption_late;
        }
        let used_renames = NameUse::from_commit(commit).renames;
        let mut missed =
            self.list_missed_renames(commit.id, &used_renames, |id| commit.has_seen(id));
        missed.any(|&(rename, visibility_time)| {
            commit.timestamp >= visibility_time
                && !(rename.is_legacy && has_legacy_new_name(commit, rename))
        })
    }

    /// Returns whether the `DROP` or `TRUNCATE` `removal` is late.
    pub fn is_late_removal(&self, removal: &Removal) -> bool {
        removal.commit.is_some_and(|commit| {
            let has_seen = |id| id == commit || removal.read_cut.contains_commit(id);
            let used_renames = removal.used_rename.as_slice();
            self.list_missed_renames(commit, used_renames, has_seen).next().is_some()
        })
    }

    /// Returns the late operations of `segment` that are in `cut`.
    pub fn find_late_rows(
        &self,
        segment: &StoredSegment,
        cut: &VersionVector,
    ) -> SqlResult<RoaringBitmap> {
        let (mut rows, summary) = (RoaringBitmap::new(), segment.commits.get_summary());
        if self.is_adoption_late
            || self.renames.iter().any(|(rename, _)| !summary.is_covered_by(&rename.read_cut))
        {
            segment.commits.visit_runs(|run| {
                let commit = &run.first.commit;
                if cut.contains_commit(commit.id) && self.is_late_commit(commit) {
                    rows.insert_range(run.rows);
                }
                Ok(())
            })?;
        }
        Ok(rows)
    }

    /// Iterates over the renames that have not read `commit`, and whose former names it has used.
    fn list_missed_renames(
        &self,
        commit: CommitId,
        used_renames: &[u64],
        has_seen: impl Fn(CommitId) -> bool,
    ) -> impl Iterator<Item = &(&'a TableRename, HybridTimestamp)> {
        let is_used = |rename: &TableRename| used_renames.contains(&rename.id);
        let used_index = self.renames.iter().rposition(|(rename, _)| is_used(rename));
        let is_missed = move |(index, (rename, _)): &(usize, &(&TableRename, _))| {
            let is_superseded = Some(*index) < used_index && has_seen(rename.commit);
            !(is_used(rename)
                || is_superseded
                || rename.commit == commit
                || rename.read_cut.contains_commit(commit))
        };
        self.renames.iter().enumerate().filter(is_missed).map(|(_, rename)| rename)
    }
}

/// Returns whether `commit` has used the name of `rename` by the rule of release 0.2. Its read cut then has
/// the rename, unless it has an entry of a synthetic origin, with 1 for the former name and 2 for the new.
fn has_legacy_new_name(commit: &CommitHeader, rename: &TableRename) -> bool {
    let hash = hash_to_integer(&(rename.commit, rename.id));
    let origin = OriginId::new(NodeId(u16::MAX), hash, u8::MAX);
    match commit.has_seen(CommitId { origin, sequence: 1 }) {
        true => commit.has_seen(CommitId { origin, sequence: 2 }),
        false => commit.has_seen(rename.commit),
    }
}

/// Returns the time before which all writes count as read by `rename`, which has stored no read cut. Only
/// release 0.2 has made its commit depend on all visible writes, and marked that with an empty read.
fn find_legacy_visibility_time(replica: &Replica, rename: &TableRename) -> HybridTimestamp {
    let marker = EarlierRead { cut: VersionVector::default(), values: Vec::new() };
    let mut commits = replica.catalog_records.iter().map(|record| &record.provenance.commit);
    let has_marker = commits.any(|commit| {
        commit.id == rename.commit && commit.dependencies.rule.get_earlier_reads().contains(&marker)
    });
    let time = rename.timestamp.0.saturating_sub(ConflictRule::VISIBILITY_DELAY_MICROSECONDS);
    HybridTimestamp(if has_marker { 0 } else { time })
}
