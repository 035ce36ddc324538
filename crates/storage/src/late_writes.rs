//! Finds the writes to a table that a DDL statement or a `DELETE` may have missed, in its commit indexes.
//!
//! A write is *late* if it has used the name that its table had before the last rename. That is so if its
//! read cut lacks the rename, unless the read cut has a *name marker*: an entry of a synthetic origin that
//! is derived from the rename. No commit has that origin, so a marker changes no conflict of a row.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;

use roaring::RoaringBitmap;
use rumordb_types::conflict_rule::EarlierRead;
use rumordb_types::{
    CommitId, ConflictRule, HybridTimestamp, NodeId, OriginId, PartitionId, SqlResult, TableId,
    VersionVector,
};
use serde::{Deserialize, Serialize};

use crate::TableRename;
use crate::commit_index::{CommitSummary, Run};
use crate::encoding::hash_to_integer;
use crate::operation::CommitHeader;
use crate::replica::Table;
use crate::storage::Storage;

/// The marker in the read cut of a commit with a `DELETE` that is not by key.
const CLEANUP_MARKER: CommitId = CommitId { origin: OriginId(u64::MAX), sequence: 1 };

/// The sequence of a name marker.
#[derive(Clone, Copy)]
enum UsedName {
    Former = 1,
    New = 2,
}

/// A statement that removes the rows of late writes.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum RemovalKind {
    /// `DROP TABLE` or `TRUNCATE`.
    Drop,
    /// A `DELETE` that is not by key.
    Delete,
}

/// The late writes to one table in one replica.
pub(crate) struct LateWrites {
    pub commits: BTreeSet<CommitId>,
    /// Their operations in each segment.
    pub rows: Vec<RoaringBitmap>,
}

impl TableRename {
    /// Returns the marker of a commit whose renames depend on the rows that were visible to them. It has
    /// no values, so it changes no conflict of a row.
    pub fn build_visibility_marker() -> EarlierRead {
        EarlierRead { cut: VersionVector::default(), values: Vec::new() }
    }

    /// Adds to the `read_cut` of a commit whether it has written the table under its former name.
    pub fn add_name_marker(&self, read_cut: &mut VersionVector, is_late: bool) {
        if let Some(rename) = self.commit {
            let name = if is_late { UsedName::Former } else { UsedName::New };
            let marker = build_name_marker((rename, self.id), name);
            read_cut.advance_origin(marker.origin, marker.sequence);
        }
    }
}

/// The commit of a rename, and the id of its entry. One commit can rename several tables.
type RenameId = (CommitId, u64);

fn build_name_marker(rename: RenameId, name: UsedName) -> CommitId {
    let origin = OriginId::new(NodeId(u16::MAX), hash_to_integer(&rename), u8::MAX);
    CommitId { origin, sequence: name as u64 }
}

fn is_late_write(commit: &CommitHeader, rename: RenameId) -> bool {
    let former_marker = build_name_marker(rename, UsedName::Former);
    match commit.has_seen(former_marker) {
        true => !commit.has_seen(CommitId { sequence: UsedName::New as u64, ..former_marker }),
        false => !commit.has_seen(rename.0),
    }
}

/// Selects the operations of one generation.
#[derive(Clone, Serialize, Deserialize)]
pub struct WriteFilter {
    /// The id of the generation.
    pub generation: TableId,
    /// The commits that are not selected.
    pub excluded_commits: VersionVector,
    /// Commits with a lower timestamp are not selected either.
    pub min_timestamp: HybridTimestamp,
    /// The rename, or `None` if no write is late.
    pub rename: Option<RenameId>,
    /// The search ends once [`WriteSummary::timely_row_count`] exceeds this.
    pub max_timely_row_count: usize,
}

impl WriteFilter {
    /// Adds to the `read_cut` of a commit that it has a `DELETE` that is not by key.
    pub fn add_cleanup_marker(read_cut: &mut VersionVector) {
        read_cut.advance_origin(CLEANUP_MARKER.origin, CLEANUP_MARKER.sequence);
    }

    fn is_late_run(&self, run: &Run) -> bool {
        self.rename.is_some_and(|rename| is_late_write(&run.first.commit, rename))
    }

    /// Passes the selected runs of `table` in `cut` to `visit_run`, each with the index of its segment.
    fn visit_runs(
        &self,
        table: &Table,
        cut: &VersionVector,
        mut visit_run: impl FnMut(usize, &Run) -> ControlFlow<()>,
    ) -> SqlResult<()> {
        let is_selected = |commits: &CommitSummary| {
            commits.max_timestamp >= self.min_timestamp
                && !commits.is_covered_by(&self.excluded_commits)
        };
        let indexes = table.segments.iter().map(|segment| &segment.commits).enumerate();
        for (segment_index, index) in indexes.filter(|(_, index)| is_selected(index.get_summary()))
        {
            for page in index.read_directory()?.iter().filter(|page| is_selected(&page.summary)) {
                for run in index.read_page(page)?.iter() {
                    let commit = &run.first.commit;
                    if commit.timestamp >= self.min_timestamp
                        && !self.excluded_commits.contains_commit(commit.id)
                        && cut.contains_commit(commit.id)
                        && visit_run(segment_index, run).is_break()
                    {
                        return Ok(());
                    }
                }
            }
        }
        Ok(())
    }

    /// Returns the selected late writes to `table` in `cut`.
    pub(crate) fn find_late_writes(
        &self,
        table: &Table,
        cut: &VersionVector,
    ) -> SqlResult<LateWrites> {
        let (mut commits, mut rows) =
            (BTreeSet::new(), vec![RoaringBitmap::new(); table.segments.len()]);
        self.visit_runs(table, cut, |segment_index, run| {
            if self.is_late_run(run) {
                commits.insert(run.first.commit.id);
                rows[segment_index].insert_range(run.rows.clone());
            }
            ControlFlow::Continue(())
        })?;
        Ok(LateWrites { commits, rows })
    }
}

/// The operations that a [`WriteFilter`] selects.
#[derive(Default, Serialize, Deserialize)]
pub struct WriteSummary {
    /// The lowest sequence of a late write, for each origin that has one.
    pub first_late_sequences: BTreeMap<OriginId, u64>,
    /// The number of inserts and updates that are not late.
    pub timely_row_count: usize,
    /// Whether one is a deletion of a commit with [`WriteFilter::add_cleanup_marker`].
    pub has_cleanup: bool,
}

impl WriteSummary {
    /// Adds the operations of `other`.
    pub fn merge_summary(&mut self, other: Self) {
        for (origin, sequence) in other.first_late_sequences {
            self.add_late_commit(CommitId { origin, sequence });
        }
        self.timely_row_count += other.timely_row_count;
        self.has_cleanup |= other.has_cleanup;
    }

    fn add_late_commit(&mut self, CommitId { origin, sequence }: CommitId) {
        let first = self.first_late_sequences.entry(origin).or_insert(sequence);
        *first = sequence.min(*first);
    }
}

impl Storage {
    /// Summarizes the operations in `cut` that `filter` selects in the replica of `partition`.
    pub fn summarize_writes(
        &self,
        partition: PartitionId,
        cut: &VersionVector,
        filter: &WriteFilter,
    ) -> SqlResult<WriteSummary> {
        let (replica, mut summary) = (self.get_replica(partition)?, WriteSummary::default());
        replica.check_cut(cut)?;
        let Some(table) = replica.tables.get(&filter.generation) else { return Ok(summary) };
        filter.visit_runs(table, cut, |_, run| {
            let (commit, is_deletion) = (&run.first.commit, run.first.action.is_deletion());
            summary.has_cleanup |= is_deletion && commit.has_seen(CLEANUP_MARKER);
            if filter.is_late_run(run) {
                summary.add_late_commit(commit.id);
            } else if !is_deletion {
                summary.timely_row_count += run.rows.len();
            }
            match summary.timely_row_count > filter.max_timely_row_count {
                true => ControlFlow::Break(()),
                false => ControlFlow::Continue(()),
            }
        })?;
        Ok(summary)
    }

    /// Returns the time before which the writes that `rename` has not seen count as visible to it.
    pub fn find_visibility_time(&self, rename: &TableRename) -> HybridTimestamp {
        let state = self.state.load();
        let records = state.replicas.values().flat_map(|replica| replica.catalog_records.iter());
        let mut commits = records.map(|record| &record.provenance.commit);
        let commit = commits.find(|commit| Some(commit.id) == rename.commit);
        let time = rename.timestamp.0.saturating_sub(ConflictRule::VISIBILITY_DELAY_MICROSECONDS);
        match commit.map(|commit| &commit.dependencies.rule) {
            Some(rule)
                if rule.get_earlier_reads().contains(&TableRename::build_visibility_marker()) =>
            {
                let context = rule.get_context().filter(|context| !context.late_nodes.is_empty());
                let late_since = context.map(|context| context.late_since.0);
                HybridTimestamp(late_since.map_or(time, |since| since.clamp(1, time.max(1))))
            }
            // The dependencies of a rename of an earlier release can lack any visible write, also in an outage.
            _ => HybridTimestamp(time),
        }
    }
}
