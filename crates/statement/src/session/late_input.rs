//! The conflicts of a request that has waited in its socket while the node was paused.
//!
//! Its client may have resent it to another node, and have written the same rows again. The request then reads
//! those writes, although it was sent before them. So its commit counts as having seen only what its
//! session and its node knew at its arrival, and each later value that it overwrites is a conflict.

use std::time::{Duration, Instant};

use rumordb_replication::{CommitRequest, ReadCut};
use rumordb_types::{HybridTimestamp, VersionVector};

use super::Session;
use crate::cut_history::PAUSE_THRESHOLD;

/// The error of the cluster clock and of a socket's receive time.
const CLOCK_TOLERANCE_MICROSECONDS: u64 = 50_000;

/// The latest input of a client, if that has waited for a pause.
pub(super) struct LateInput {
    /// On the cluster clock.
    arrival_time: HybridTimestamp,
    /// The readable cut before `arrival_time`, the session's token, and the tokens that the input sets.
    pub known_commits: VersionVector,
}

impl Session {
    /// Records the arrival of new input. `measure_age` returns the time since the socket has received it.
    pub fn record_input_age(&mut self, measure_age: impl FnOnce() -> Option<Duration>) {
        let (history, now) = (&self.node.cut_history, Instant::now());
        let age = history.has_pause(now).then(measure_age).flatten();
        self.late_input = age.filter(|&age| age >= PAUSE_THRESHOLD).and_then(|age| {
            let cluster_time = self.node.replication.get_cluster_time().0;
            let arrival_time = HybridTimestamp(cluster_time.saturating_sub(age.as_micros() as u64));
            let mut known_commits = self.token.vector.clone();
            known_commits.join(&*history.find_cut(now.checked_sub(age)?)?);
            Some(Box::new(LateInput { arrival_time, known_commits }))
        });
    }

    /// If the latest input is late, removes the commits of other nodes that may have followed it from the
    /// read cut of `request`.
    pub(super) fn exclude_later_commits(&self, request: &mut CommitRequest) {
        let Some(input) = &self.late_input else { return };
        let LateInput { arrival_time, known_commits } = &**input;
        request.arrival_time = Some(*arrival_time);
        if request.token.timestamp.0 <= arrival_time.0 + CLOCK_TOLERANCE_MICROSECONDS {
            return;
        }
        let build_read_cut =
            || ReadCut { vector: request.token.vector.clone(), ..ReadCut::default() };
        let vector = &mut request.read_cut.get_or_insert_with(build_read_cut).vector;
        let node = self.node.replication.get_network().get_node_id();
        let mut limit: VersionVector =
            vector.iter().filter(|(origin, _)| origin.get_node() == node).collect();
        limit.join(known_commits);
        vector.meet(&limit);
    }
}
