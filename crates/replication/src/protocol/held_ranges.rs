//! What the local log holds of one origin, and what publishing it requires.

use std::collections::BTreeMap;

use rumordb_types::{CommitId, HybridTimestamp, VersionVector};

use super::frontier::Frontier;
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
    use std::collections::BTreeSet;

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
