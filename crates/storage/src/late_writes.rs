//! Summarizes the writes to a table that a DDL statement may have missed, from its commit indexes.
//!
//! A write is *late* if it has not seen the last rename of its table, and so has used the former name.

use std::collections::BTreeMap;

use rumordb_types::{
    CommitId, HybridTimestamp, OriginId, PartitionId, SqlResult, TableId, VersionVector,
};
use serde::{Deserialize, Serialize};

use crate::commit_index::CommitSummary;
use crate::storage::Storage;

/// Selects the operations of one generation.
#[derive(Clone, Serialize, Deserialize)]
pub struct WriteFilter {
    /// The id of the generation.
    pub generation: TableId,
    /// The commits that are not selected.
    pub excluded_commits: VersionVector,
    /// Commits with a lower timestamp are not selected either.
    pub min_timestamp: HybridTimestamp,
    /// The commit of the rename, or `None` if no write is late.
    pub rename: Option<CommitId>,
    /// The search ends once [`WriteSummary::timely_row_count`] exceeds this.
    pub max_timely_row_count: usize,
}

/// The operations that a [`WriteFilter`] selects.
#[derive(Default, Serialize, Deserialize)]
pub struct WriteSummary {
    /// The lowest sequence of a late write, for each origin that has one.
    pub first_late_sequences: BTreeMap<OriginId, u64>,
    /// The number of inserts and updates that are not late.
    pub timely_row_count: usize,
    /// Whether one is a deletion.
    pub has_deletion: bool,
}

impl WriteSummary {
    /// Adds the operations of `other`.
    pub fn merge_summary(&mut self, other: Self) {
        for (origin, sequence) in other.first_late_sequences {
            self.add_late_commit(CommitId { origin, sequence });
        }
        self.timely_row_count += other.timely_row_count;
        self.has_deletion |= other.has_deletion;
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
        let is_selected = |commits: &CommitSummary| {
            commits.max_timestamp >= filter.min_timestamp
                && !commits.is_covered_by(&filter.excluded_commits)
        };
        let table = replica.tables.get(&filter.generation);
        let segments = table.into_iter().flat_map(|table| table.segments.iter());
        for index in segments.map(|segment| &segment.commits) {
            if !is_selected(index.get_summary()) {
                continue;
            }
            for page in index.read_directory()?.iter().filter(|page| is_selected(&page.summary)) {
                for run in index.read_page(page)?.iter() {
                    let (commit, is_deletion) = (&run.first.commit, run.first.action.is_deletion());
                    if commit.timestamp < filter.min_timestamp
                        || filter.excluded_commits.contains_commit(commit.id)
                        || !cut.contains_commit(commit.id)
                    {
                        continue;
                    }
                    summary.has_deletion |= is_deletion;
                    if filter.rename.is_some_and(|rename| !commit.has_seen(rename)) {
                        summary.add_late_commit(commit.id);
                    } else if !is_deletion {
                        summary.timely_row_count += run.rows.len();
                    }
                }
                if summary.timely_row_count > filter.max_timely_row_count {
                    return Ok(summary);
                }
            }
        }
        Ok(summary)
    }
}
