//! Commit ids and cuts. A long run has hundreds of origins and as many entries in each of its cuts,
//! so an origin is an index into `History::origins`, and a cut is an array.

use serde::{Deserialize, Serialize};

/// The value of `rumordb.last_commit`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct CommitId {
    pub origin: usize,
    pub sequence: u32,
}

/// The value of `rumordb.last_cut`: the highest sequence of each origin.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Cut(pub Vec<u32>);

impl Cut {
    pub fn contains(&self, commit: &CommitId) -> bool {
        self.get_sequence(commit.origin) >= commit.sequence
    }

    pub fn get_sequence(&self, origin: usize) -> u32 {
        self.0.get(origin).copied().unwrap_or(0)
    }

    /// Returns the last commit of each origin.
    pub fn list_last_commits(&self) -> impl Iterator<Item = CommitId> {
        self.0.iter().enumerate().map(|(origin, &sequence)| CommitId { origin, sequence })
    }

    /// Returns a commit of `other` that this cut lacks.
    pub fn find_missing_commit(&self, other: &Self) -> Option<CommitId> {
        other.list_last_commits().find(|commit| !self.contains(commit))
    }

    pub fn add_commit(&mut self, commit: &CommitId) {
        self.0.resize(self.0.len().max(commit.origin + 1), 0);
        self.0[commit.origin] = self.0[commit.origin].max(commit.sequence);
    }

    pub fn join(&mut self, other: &Self) {
        self.0.resize(self.0.len().max(other.0.len()), 0);
        self.0.iter_mut().zip(&other.0).for_each(|(own, other)| *own = (*own).max(*other));
    }
}
