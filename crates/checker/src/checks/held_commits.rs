//! Whether a replica could obtain a cut, according to what the nodes held at the time.

use std::collections::BTreeMap;

use itertools::Itertools;

use crate::history::{CommitId, HeldCommits, History};

/// The samples of each node, in the order of their times.
pub(super) struct SampleIndex<'a>(BTreeMap<usize, Vec<&'a HeldCommits>>);

impl<'a> SampleIndex<'a> {
    pub fn new(history: &'a History) -> Self {
        let samples = history.held_commits.iter().sorted_by_key(|sample| sample.end_time);
        Self(samples.into_group_map_by(|sample| sample.node).into_iter().collect())
    }

    /// Returns the last sample of each node up to `time`.
    pub fn list_last_samples(&self, time: u64) -> Vec<&'a HeldCommits> {
        let find_last_sample = |samples: &Vec<&'a HeldCommits>| {
            samples[..samples.partition_point(|sample| sample.end_time <= time)].last().copied()
        };
        self.0.values().filter_map(find_last_sample).collect()
    }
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
