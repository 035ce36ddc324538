//! Whether a replica could obtain a cut, according to what the nodes held at the time.

use itertools::Itertools;

use crate::history::{CommitId, HeldCommits, History};

/// An older sample says nothing about a node.
const MAX_SAMPLE_AGE_MILLISECONDS: u64 = 30_000;

/// Returns the last sample of each node up to `time`.
pub(super) fn list_last_samples(history: &History, time: u64) -> Vec<&HeldCommits> {
    let end = history.held_commits.partition_point(|sample| sample.end_time <= time);
    (history.held_commits[..end].iter().rev())
        .take_while(|sample| sample.end_time + MAX_SAMPLE_AGE_MILLISECONDS >= time)
        .unique_by(|sample| sample.node)
        .take(history.nodes.len())
        .collect()
}

/// Returns the first commit of the origin of `commit`, up to that one, whose rows for `partition`
/// are in no replica and in no log of `sources`.
pub(super) fn find_commit_without_copy(
    sources: &[&HeldCommits],
    partition: u32,
    commit: &CommitId,
) -> Option<CommitId> {
    let replicas = sources.iter().filter_map(|source| source.replicas.get(&partition));
    let mut end = replicas.map(|cut| cut.get_sequence(commit.origin)).max().unwrap_or(0);
    let ranges = sources.iter().flat_map(|source| &source.log_ranges);
    let ranges = ranges.filter(|(origin, _)| *origin == commit.origin).map(|(_, range)| range);
    for range in ranges.sorted_by_key(|range| range.start()) {
        if *range.start() <= end + 1 {
            end = end.max(*range.end());
        }
    }
    (end < commit.sequence).then_some(CommitId { sequence: end + 1, ..*commit })
}
