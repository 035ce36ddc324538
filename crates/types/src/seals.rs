//! The ends of the origins whose logs were lost.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{CommitId, OriginId, VersionVector};

/// The last valid sequence of each sealed origin. Its later commits are *void*: no cut holds them,
/// and a dependency on one counts as satisfied.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seals(BTreeMap<OriginId, u64>);

impl Seals {
    /// Returns whether no origin is sealed.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Iterates over the sealed origins and their ends.
    pub fn iter(&self) -> impl Iterator<Item = (OriginId, u64)> + '_ {
        self.0.iter().map(|(&origin, &end)| (origin, end))
    }

    /// Returns whether `commit` follows the end of a sealed origin.
    pub fn is_void(&self, commit: CommitId) -> bool {
        self.0.get(&commit.origin).is_some_and(|&end| commit.sequence > end)
    }

    /// Lowers the entries of `vector` to the ends of their origins, and returns one of the commits
    /// that this has removed.
    pub fn remove_void_commits(&self, vector: &mut VersionVector) -> Option<CommitId> {
        let mut removed = None;
        for (&origin, &end) in &self.0 {
            if vector.get_sequence(origin) > end {
                removed = Some(CommitId { origin, sequence: vector.remove_origin(origin) });
                vector.advance_origin(origin, end);
            }
        }
        removed
    }

    /// Returns these seals and `others` as they apply to a read of `cut`. A seal only rises, so of two
    /// ends the higher one counts, and no commit of `cut` is void.
    pub fn merge_at_cut(&self, others: &Self, cut: &VersionVector) -> Self {
        let mut ends = BTreeMap::new();
        for (origin, end) in self.iter().chain(others.iter()) {
            let highest = ends.entry(origin).or_insert(cut.get_sequence(origin));
            *highest = end.max(*highest);
        }
        Self(ends)
    }

    /// Returns the commits of `vector` that are not void.
    pub fn select_valid_commits(&self, vector: &VersionVector) -> VersionVector {
        let mut valid = vector.clone();
        self.remove_void_commits(&mut valid);
        valid
    }
}

impl FromIterator<(OriginId, u64)> for Seals {
    /// Of several ends of one origin the lowest counts.
    fn from_iter<I: IntoIterator<Item = (OriginId, u64)>>(ends: I) -> Self {
        let mut lowest_ends = BTreeMap::new();
        for (origin, end) in ends {
            let lowest = lowest_ends.entry(origin).or_insert(end);
            *lowest = end.min(*lowest);
        }
        Self(lowest_ends)
    }
}
