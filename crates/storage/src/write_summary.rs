//! Summarizes the recent writes to a table from its commit indexes, before a rename publishes it.

use rumordb_types::{HybridTimestamp, PartitionId, SqlResult, TableId, VersionVector};
use serde::{Deserialize, Serialize};

use crate::commit_index::CommitSummary;
use crate::late_writes::has_deletion_by_query;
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
}

/// The operations that a [`WriteFilter`] selects. Of several partitions, the greatest applies.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum WriteSummary {
    /// There are none.
    #[default]
    Unchanged,
    /// All are deletions by key.
    Deleted,
    /// All are deletions, and one is by a query.
    Cleaned,
    /// One is an insert or an update.
    Written,
}

impl Storage {
    /// Summarizes the operations in `cut` that `filter` selects in the replica of `partition`.
    pub fn summarize_writes(
        &self,
        partition: PartitionId,
        cut: &VersionVector,
        filter: &WriteFilter,
    ) -> SqlResult<WriteSummary> {
        let (replica, mut summary) = (self.get_replica(partition)?, WriteSummary::Unchanged);
        replica.check_cut(cut)?;
        let Some(table) = replica.tables.get(&filter.generation) else { return Ok(summary) };
        let is_selected = |commits: &CommitSummary| {
            commits.max_timestamp >= filter.min_timestamp
                && !commits.is_covered_by(&filter.excluded_commits)
        };
        let indexes = table.segments.iter().map(|segment| &segment.commits);
        for index in indexes.filter(|index| is_selected(index.get_summary())) {
            for page in index.read_directory()?.iter().filter(|page| is_selected(&page.summary)) {
                for run in index.read_page(page)?.iter() {
                    let commit = &run.first.commit;
                    if commit.timestamp < filter.min_timestamp
                        || filter.excluded_commits.contains_commit(commit.id)
                        || !cut.contains_commit(commit.id)
                    {
                        continue;
                    } else if !run.first.action.is_deletion() {
                        return Ok(WriteSummary::Written);
                    } else if has_deletion_by_query(commit, filter.generation) {
                        summary = WriteSummary::Cleaned;
                    }
                    summary = summary.max(WriteSummary::Deleted);
                }
            }
        }
        Ok(summary)
    }
}
