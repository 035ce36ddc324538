//! What the local log holds of one origin, and what publishing it requires.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use rumordb_types::{ClientId, CommitId, HybridTimestamp, OriginId, TableId, VersionVector};

use super::frontier::Frontier;
use crate::DeferredCommits;
use crate::batch::Batch;

/// The unreleased commits of an origin. A mirror's copy may have gaps.
#[derive(Debug, Default)]
pub(super) struct HeldRanges {
    /// Disjoint, non-adjacent ranges `(key, value]`.
    ranges: BTreeMap<u64, u64>,
    /// The commits that the frontier must hold before the sequences after the key are published.
    requirements: BTreeMap<u64, Vec<CommitId>>,
    /// The closure of the batch with the highest end, and that end.
    last_closure: (VersionVector, u64),
    pub timestamp: HybridTimestamp,
    /// The timestamp of the oldest batch that was added.
    pub first_timestamp: Option<HybridTimestamp>,
    /// The deferred commits by client (`deferrals`). The second part of a key is the sequence before
    /// the run.
    deferred_runs: BTreeMap<(ClientId, u64), DeferredRun>,
    /// The tables of the batches that were added while there were such runs.
    deferred_tables: BTreeSet<TableId>,
}

/// Consecutive commits of one client that are deferred.
#[derive(Debug)]
pub(super) struct DeferredRun {
    end: u64,
    /// The closure of the batch of the last commit.
    closure: Arc<VersionVector>,
}

impl DeferredRun {
    /// Returns the last commit, which belongs to `origin`, with all its dependencies.
    pub fn build_token(&self, origin: OriginId) -> VersionVector {
        let mut token = VersionVector::clone(&self.closure);
        token.advance_origin(origin, self.end);
        token
    }
}

impl HeldRanges {
    /// Adds `batch`. Only its dependencies that `frontier` and the earlier batches lack are kept.
    pub fn add_batch(&mut self, batch: &Batch, frontier: &Frontier) {
        let (last_closure, last_end) = &mut self.last_closure;
        let is_in_order = batch.from >= *last_end;
        if !is_in_order || *batch.closure != *last_closure {
            let is_required = |commit: &CommitId| {
                let is_implied = is_in_order && last_closure.contains_commit(*commit);
                !is_implied && !frontier.covers_commit(*commit)
            };
            let commits =
                batch.closure.iter().map(|(origin, sequence)| CommitId { origin, sequence });
            let required: Vec<_> = commits.filter(is_required).collect();
            if !required.is_empty() {
                self.requirements.insert(batch.from, required);
            }
            if is_in_order {
                last_closure.clone_from(&batch.closure);
            }
        }
        *last_end = batch.get_end().max(*last_end);
        self.timestamp = self.timestamp.max(batch.get_timestamp());
        let first_timestamp = self.first_timestamp.get_or_insert(self.timestamp);
        *first_timestamp = batch.get_timestamp().min(*first_timestamp);
        self.add_range(batch.from, batch.get_end());
        for (sequence, client) in batch.list_deferrals() {
            let previous = self.deferred_runs.range((client, 0)..(client, sequence)).next_back();
            let from = match previous {
                Some((_, run)) if run.end >= sequence => continue,
                Some((&(_, from), run)) if run.end + 1 == sequence => from,
                _ => sequence - 1,
            };
            let run = DeferredRun { end: sequence, closure: batch.closure.clone() };
            self.deferred_runs.insert((client, from), run);
        }
        match self.deferred_runs.is_empty() {
            true => self.deferred_tables.clear(),
            false => self.deferred_tables.extend(batch.list_tables()),
        }
    }

    /// Returns the commits of `origin` from its first deferred one after `published` on, if it has one.
    pub fn describe_deferred_commits(
        &self,
        origin: OriginId,
        published: u64,
    ) -> Option<DeferredCommits> {
        let sequence = self.find_undeferred_end(published);
        (sequence < self.find_contiguous_end(published)).then(|| DeferredCommits {
            predecessor: CommitId { origin, sequence },
            tables: self.deferred_tables.clone(),
        })
    }

    /// Forgets the runs that end at `published` or before.
    pub fn remove_published_deferrals(&mut self, published: u64) {
        self.deferred_runs.retain(|_, run| run.end > published);
    }

    /// Makes the commits of `client` ordinary ones.
    pub fn remove_deferrals(&mut self, client: ClientId) {
        self.deferred_runs.retain(|key, _| key.0 != client);
    }

    /// Iterates over the runs up to sequence `end`, each with its client.
    pub fn list_deferred_runs(&self, end: u64) -> impl Iterator<Item = (ClientId, &DeferredRun)> {
        let runs = self.deferred_runs.iter().filter(move |(_, run)| run.end <= end);
        runs.map(|(&(client, _), run)| (client, run))
    }

    /// Returns the last deferred sequence of each client up to `end`.
    pub fn list_deferred_sequences(&self, end: u64) -> BTreeMap<ClientId, u64> {
        let runs = self.deferred_runs.iter().filter(|((_, from), _)| *from < end);
        runs.map(|(&(client, _), run)| (client, run.end.min(end))).collect()
    }

    /// Returns the highest sequence such that all commits between `published` and it are held, and
    /// none is deferred.
    pub fn find_undeferred_end(&self, published: u64) -> u64 {
        let runs = self.deferred_runs.iter().filter(|(_, run)| run.end > published);
        let starts = runs.map(|(&(_, from), _)| from.max(published));
        starts.fold(self.find_contiguous_end(published), u64::min)
    }

    fn add_range(&mut self, mut from: u64, mut to: u64) {
        while let Some((&start, &end)) = self.ranges.range(..=to).next_back()
            && end >= from
        {
            self.ranges.remove(&start);
            (from, to) = (from.min(start), to.max(end));
        }
        self.ranges.insert(from, to);
    }

    /// Forgets the commits up to `sequence`.
    pub fn release_prefix(&mut self, sequence: u64) {
        let end = self.find_contiguous_end(sequence);
        self.ranges = self.ranges.split_off(&sequence);
        if end > sequence {
            self.ranges.insert(sequence, end);
        }
    }

    /// Forgets the commits after `sequence`.
    pub fn remove_suffix(&mut self, sequence: u64) {
        self.ranges.retain(|&from, to| {
            *to = sequence.min(*to);
            from < sequence
        });
    }

    pub fn list_ranges(&self) -> Vec<(u64, u64)> {
        self.ranges.iter().map(|(&from, &to)| (from, to)).collect()
    }

    /// Returns the sequence before the first held commit, if any is held.
    pub fn get_start(&self) -> Option<u64> {
        self.ranges.keys().next().copied()
    }

    pub fn get_end(&self) -> u64 {
        self.ranges.last_key_value().map_or(0, |(_, &to)| to)
    }

    /// Returns the highest sequence such that all commits between `after` and it are held.
    pub fn find_contiguous_end(&self, after: u64) -> u64 {
        self.ranges.range(..=after).next_back().map_or(after, |(_, &to)| to.max(after))
    }

    /// Iterates over sequences, each with the further dependencies of the commits after it.
    pub fn list_requirements(&self) -> impl ExactSizeIterator<Item = (&u64, &Vec<CommitId>)> {
        self.requirements.iter()
    }

    /// Returns the first dependency that `frontier` lacks, and the last sequence before it.
    pub fn find_missing_dependency(&mut self, frontier: &Frontier) -> Option<(u64, CommitId)> {
        while let Some(mut entry) = self.requirements.first_entry() {
            while entry.get_mut().pop_if(|commit| frontier.covers_commit(*commit)).is_some() {}
            match entry.get().last() {
                Some(&commit) => return Some((*entry.key(), commit)),
                None => entry.remove(),
            };
        }
        None
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn ranges_equal_a_set_of_sequences(
            steps in prop::collection::vec((0..30u64, 0..5u64), 0..20),
        ) {
            let (mut held, mut expected) = (HeldRanges::default(), BTreeSet::new());
            for (from, length) in steps {
                if length == 0 {
                    held.release_prefix(from);
                    expected.retain(|&sequence| sequence > from);
                } else {
                    held.add_range(from, from + length);
                    expected.extend(from + 1..=from + length);
                }
                for after in 0..36 {
                    let end = (after..).find(|end| !expected.contains(&(end + 1)));
                    prop_assert_eq!(Some(held.find_contiguous_end(after)), end);
                }
                prop_assert_eq!(held.get_end(), expected.last().copied().unwrap_or(0));
            }
        }
    }
}
