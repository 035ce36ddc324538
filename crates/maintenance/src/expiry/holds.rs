//! Remembers which nodes read a cut that lacks an expiry, an erasure or a `DROP`.

use std::collections::HashMap;
use std::time::Duration;

use rumordb_types::{NodeId, VersionVector};

/// How long the hold of a node that has stopped answering stays in effect.
const HOLD_TIMEOUT: Duration = Duration::from_secs(60);

/// The nodes whose last answer has confirmed only a part of the requested commits.
#[derive(Default)]
pub(super) struct CutHolds(HashMap<NodeId, CutHold>);

struct CutHold {
    confirmed: VersionVector,
    /// A sum of round intervals, so that a pause of this node ends no hold.
    age: Duration,
}

impl CutHolds {
    /// Records the `answers` of a round of length `interval`, and returns the part of `commits`
    /// that no node withholds.
    pub fn record_answers(
        &mut self,
        mut commits: VersionVector,
        answers: &[(NodeId, VersionVector)],
        interval: Duration,
    ) -> VersionVector {
        self.0.values_mut().for_each(|hold| hold.age += interval);
        for (node, confirmed) in answers {
            self.0.insert(*node, CutHold { confirmed: confirmed.clone(), age: Duration::ZERO });
        }
        self.0.retain(|_, hold| hold.age <= HOLD_TIMEOUT && !hold.confirmed.covers(&commits));
        self.0.values().for_each(|hold| commits.meet(&hold.confirmed));
        commits
    }
}
