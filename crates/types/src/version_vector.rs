//! Version vectors and cuts.

use std::hash::{Hash, Hasher};

use itertools::{EitherOrBoth, Itertools};
use serde::{Deserialize, Deserializer, Serialize};

use crate::{CommitId, HybridTimestamp, OriginId};

/// A set of commits that holds a prefix of each origin: origin to highest contiguous sequence.
///
/// Entries are sorted by origin and never zero, so equal sets have equal encodings.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct VersionVector(Vec<(OriginId, u64)>);

impl VersionVector {
    /// Returns the highest sequence of `origin`, or 0 if the set has none of its commits.
    pub fn get_sequence(&self, origin: OriginId) -> u64 {
        self.find_entry(origin).map_or(0, |index| self.0[index].1)
    }

    /// Returns a function that does what [`Self::get_sequence`] does for origins in ascending order. It makes
    /// no search while those are the consecutive origins of this vector.
    pub fn create_sequence_reader(&self) -> impl FnMut(OriginId) -> u64 {
        let mut remaining = &self.0[..];
        move |origin| {
            if remaining.first().is_some_and(|entry| entry.0 < origin) {
                remaining = &remaining[remaining.partition_point(|entry| entry.0 < origin)..];
            }
            take_first_sequence(&mut remaining, origin)
        }
    }

    /// Raises the entry of `origin` to `sequence`. A lower `sequence` changes nothing.
    pub fn advance_origin(&mut self, origin: OriginId, sequence: u64) {
        match self.find_entry(origin) {
            Ok(index) => self.0[index].1 = self.0[index].1.max(sequence),
            Err(index) if sequence > 0 => self.0.insert(index, (origin, sequence)),
            Err(_) => {}
        }
    }

    /// Removes the entry of `origin` and returns its sequence.
    pub fn remove_origin(&mut self, origin: OriginId) -> u64 {
        self.find_entry(origin).map_or(0, |index| self.0.remove(index).1)
    }

    /// Returns whether the set holds `commit`.
    pub fn contains_commit(&self, commit: CommitId) -> bool {
        self.get_sequence(commit.origin) >= commit.sequence
    }

    /// Returns whether the set holds every commit of `other`.
    pub fn covers(&self, other: &Self) -> bool {
        let mut read_sequence = self.create_sequence_reader();
        other.iter().all(|(origin, sequence)| read_sequence(origin) >= sequence)
    }

    /// Adds the commits of `other`: the entry-wise maximum.
    pub fn join(&mut self, other: &Self) {
        if !self.combine_in_place(other, u64::max) {
            self.0 = self.pair_entries(other).map(|pair| pair.reduce(Ord::max)).collect();
        }
    }

    /// Keeps the commits that `other` holds too: the entry-wise minimum.
    pub fn meet(&mut self, other: &Self) {
        if !self.combine_in_place(other, u64::min) {
            let pairs = self.pair_entries(other).filter_map(EitherOrBoth::both);
            self.0 = pairs.map(|(left, right)| left.min(right)).collect();
        }
    }

    /// Iterates over `(origin, sequence)` in origin order.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = (OriginId, u64)> + '_ {
        self.0.iter().copied()
    }

    /// Returns whether the set holds no commit.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns the entries that differ from those of `base`, in origin order. A removal has sequence 0.
    pub fn list_changes(&self, base: &Self) -> Vec<(OriginId, u64)> {
        let (mut new, mut old, mut changes) = (&self.0[..], &base.0[..], Vec::new());
        loop {
            let equal_count = new.iter().zip(old).take_while(|(new, old)| new == old).count();
            (new, old) = (&new[equal_count..], &old[equal_count..]);
            let Some(origin) =
                new.first().into_iter().chain(old.first()).map(|entry| entry.0).min()
            else {
                return changes;
            };
            take_first_sequence(&mut old, origin);
            changes.push((origin, take_first_sequence(&mut new, origin)));
        }
    }

    /// Reverses [`Self::list_changes`]. Returns `None` if `changes` are not in origin order.
    pub fn apply_changes(&self, changes: &[(OriginId, u64)]) -> Option<Self> {
        let (mut old, mut entries) =
            (&self.0[..], Vec::with_capacity(self.0.len().max(changes.len())));
        for &(origin, sequence) in changes {
            let unchanged_count = old.iter().take_while(|entry| entry.0 < origin).count();
            entries.extend_from_slice(old.split_off(..unchanged_count)?);
            take_first_sequence(&mut old, origin);
            entries.extend((sequence > 0).then_some((origin, sequence)));
        }
        entries.extend_from_slice(old);
        changes.is_sorted_by(|left, right| left.0 < right.0).then_some(Self(entries))
    }

    /// Applies the idempotent `combine_sequences` to the leading entries with equal origins, and returns whether
    /// those are all entries of both vectors. That is the usual case, and needs no allocation.
    fn combine_in_place(
        &mut self,
        other: &Self,
        combine_sequences: impl Fn(u64, u64) -> u64,
    ) -> bool {
        self.0.len() == other.0.len()
            && self.0.iter_mut().zip(&other.0).all(|(own, other)| {
                let has_same_origin = own.0 == other.0;
                if has_same_origin {
                    own.1 = combine_sequences(own.1, other.1);
                }
                has_same_origin
            })
    }

    fn find_entry(&self, origin: OriginId) -> Result<usize, usize> {
        self.0.binary_search_by_key(&origin, |entry| entry.0)
    }

    fn pair_entries(&self, other: &Self) -> impl Iterator<Item = EitherOrBoth<(OriginId, u64)>> {
        self.iter().merge_join_by(other.iter(), |left, right| left.0.cmp(&right.0))
    }
}

/// Removes the first of `entries` if it is that of `origin`. Returns its sequence, or else 0.
fn take_first_sequence(entries: &mut &[(OriginId, u64)], origin: OriginId) -> u64 {
    let Some(&(_, sequence)) = entries.first().filter(|entry| entry.0 == origin) else { return 0 };
    *entries = &entries[1..];
    sequence
}

/// A vector has hundreds of entries, and a call of the hasher costs ten times a multiplication.
impl Hash for VersionVector {
    fn hash<H: Hasher>(&self, state: &mut H) {
        let add_entry = |hash: u64, (origin, sequence): (OriginId, u64)| {
            (hash.rotate_left(23) ^ origin.0 ^ sequence).wrapping_mul(0x9e37_79b9_7f4a_7c15)
        };
        state.write_u64(self.iter().fold(0, add_entry));
    }
}

impl FromIterator<(OriginId, u64)> for VersionVector {
    fn from_iter<I: IntoIterator<Item = (OriginId, u64)>>(entries: I) -> Self {
        let mut entries: Vec<_> = entries.into_iter().filter(|entry| entry.1 > 0).collect();
        entries.sort_unstable_by_key(|&(origin, sequence)| (origin, std::cmp::Reverse(sequence)));
        entries.dedup_by_key(|entry| entry.0);
        Self(entries)
    }
}

impl<'de> Deserialize<'de> for VersionVector {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Ok(Vec::deserialize(deserializer)?.into_iter().collect())
    }
}

/// A causally closed version vector with its highest timestamp. The join of two cuts is a cut.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cut {
    /// The commits of the cut.
    pub vector: VersionVector,
    /// An upper bound of the timestamps of those commits.
    pub timestamp: HybridTimestamp,
}

impl Cut {
    /// Adds the commits of `other`.
    pub fn join(&mut self, other: &Self) {
        self.vector.join(&other.vector);
        self.timestamp = self.timestamp.max(other.timestamp);
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn generate_vector() -> impl Strategy<Value = VersionVector> {
        prop::collection::vec((0..6u64, 0..5u64), 0..8).prop_map(|entries| {
            entries.into_iter().map(|(origin, sequence)| (OriginId(origin), sequence)).collect()
        })
    }

    proptest! {
        #[test]
        fn join_and_meet_are_entry_wise(left in generate_vector(), right in generate_vector()) {
            let (mut joined, mut met) = (left.clone(), left.clone());
            joined.join(&right);
            met.meet(&right);
            for origin in (0..6).map(OriginId) {
                let sequences = [left.get_sequence(origin), right.get_sequence(origin)];
                prop_assert_eq!(joined.get_sequence(origin), sequences[0].max(sequences[1]));
                prop_assert_eq!(met.get_sequence(origin), sequences[0].min(sequences[1]));
            }
            prop_assert_eq!(left.covers(&right), joined == left);
            let mut read_sequence = left.create_sequence_reader();
            for (origin, _) in right.iter() {
                prop_assert_eq!(read_sequence(origin), left.get_sequence(origin));
            }
        }
    }
}
