//! Limits the commits of the bulk lane that lack a second replica.
//!
//! A push advances once any replica has it, but a commit is visible and leaves the log only with two.
//! So a load also waits for the second replica of each set.

use std::collections::VecDeque;
use std::time::Duration;

use rumordb_types::CommitId;

use super::Lane;
use super::context::Context;
use super::release::Release;
use crate::batch::Batch;

/// The limit, in windows of the pusher. It also covers the time until a frontier is durable.
const WINDOW_COUNT: u64 = 4;
/// After this long without progress the window opens again, so that stuck replicas refuse no write (I1).
const STALL_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(super) struct BulkWindow {
    /// The last commit and the weight of each own batch that lacks a second replica.
    batches: VecDeque<(CommitId, u64)>,
    /// The end of the current wait.
    deadline: Option<Duration>,
}

impl BulkWindow {
    /// Records an acknowledged batch of the bulk lane.
    pub fn add_batch(&mut self, batch: &Batch) {
        let end = CommitId { origin: batch.origin, sequence: batch.get_end() };
        self.batches.push_back((end, batch.get_weight()));
    }

    /// Forgets the batches that `release` shows to be replicated, and returns whether another may start.
    pub fn advance_window(&mut self, context: &mut Context, release: &Release) -> bool {
        self.batches.retain(|(end, _)| release.get_replicated_sequence(end.origin) < end.sequence);
        let weight: u64 = self.batches.iter().map(|(_, weight)| weight).sum();
        if weight >= WINDOW_COUNT * Lane::Bulk.get_window_size() {
            let deadline = *self.deadline.get_or_insert(context.now + STALL_TIMEOUT);
            if can_replicate(context) && !context.is_due(deadline) {
                return false;
            }
            self.batches.clear();
        }
        self.deadline = None;
        true
    }
}

/// Returns whether all nodes of all sets are up. Otherwise a commit can also wait for a dependency
/// at an unreachable node, which [`Release`] does not tell from a missing replica.
fn can_replicate(context: &Context) -> bool {
    let mut nodes = context.topology.list_sets().flat_map(|(_, set)| set.nodes.iter());
    nodes.all(|&node| context.peers.states.is_up(node))
}
