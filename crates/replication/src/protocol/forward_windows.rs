//! Decides which forwarded deltas a replica in another region does not get.
//!
//! A replica gets only the sequences of an origin that it has declined (`forward_buffer`), and of all origins
//! while its replies are overdue. So a link that is slower than the writes queues a few seconds of
//! them at most. The replica pulls the rest at the speed of the link.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use rumordb_types::{NodeId, OriginId};

use super::context::Context;
use super::message::PushedRange;
use super::{Lane, SetId};

/// A reply is overdue after this many forward timeouts. The queue must hold the forwards that the last pull
/// of a backlog delays, or else each pull leaves a new gap.
const OVERDUE_FACTOR: u32 = 8;
const MAX_UNANSWERED_COUNT: usize = 1024;
/// An origin that no reply has declined for this long has ended, or is idle.
const DECLINE_RETENTION_TIME: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct ForwardWindows {
    /// Oldest first. A connection keeps the order, so a reply also ends the wait for earlier forwards.
    unanswered_forwards: BTreeMap<(NodeId, Lane), VecDeque<SentForward>>,
    /// When each replica last declined each origin.
    decline_times: BTreeMap<(NodeId, SetId, OriginId), Duration>,
    cleanup_time: Duration,
}

struct SentForward {
    id: u64,
    set: SetId,
    origins: Vec<OriginId>,
    overdue_time: Duration,
}

impl ForwardWindows {
    /// Records the forward `id` to `node`, and removes from `ranges` the deltas that `node` does not get.
    /// Returns whether that applies to all ranges.
    pub fn withhold_deltas(
        &mut self,
        context: &Context,
        (node, id): (NodeId, u64),
        (set, lane): (SetId, Lane),
        ranges: &mut [PushedRange],
    ) -> bool {
        if context.topology.get_distance(context.node, node) < 2 {
            return false;
        }
        if self.cleanup_time <= context.now {
            self.cleanup_time = context.now + DECLINE_RETENTION_TIME;
            self.decline_times.retain(|_, time| context.now < *time + DECLINE_RETENTION_TIME);
        }
        let forwards = self.unanswered_forwards.entry((node, lane)).or_default();
        let is_overdue = forwards.front().is_some_and(|first| first.overdue_time <= context.now);
        if forwards.len() == MAX_UNANSWERED_COUNT {
            forwards.remove(1);
        }
        let origins = ranges.iter().map(|range| range.origin).collect();
        let overdue_time = context.now + OVERDUE_FACTOR * lane.get_forward_timeout();
        forwards.push_back(SentForward { id, set, origins, overdue_time });
        let withhold_range = |range: &mut PushedRange| {
            let is_declined = self.decline_times.contains_key(&(node, set, range.origin));
            range.payload.take_if(|_| is_overdue || is_declined)
        };
        ranges.iter_mut().filter_map(withhold_range).count() == ranges.len()
    }

    /// Records that `node` has answered the forward `id`, and declines `declined_origins`.
    pub fn handle_reply(
        &mut self,
        now: Duration,
        node: NodeId,
        id: u64,
        declined_origins: &[OriginId],
    ) {
        let Some(SentForward { set, origins, .. }) = self.finish_forward(node, id) else { return };
        for origin in origins {
            match declined_origins.contains(&origin) {
                true => self.decline_times.insert((node, set, origin), now),
                false => self.decline_times.remove(&(node, set, origin)),
            };
        }
    }

    /// Records that the forward `id` has not reached `node`.
    pub fn record_loss(&mut self, node: NodeId, id: u64) {
        self.finish_forward(node, id);
    }

    /// Forgets the forwards to `node`, which is down. Its connections have been closed.
    pub fn forget_forwards(&mut self, node: NodeId) {
        Lane::ALL.into_iter().for_each(|lane| _ = self.unanswered_forwards.remove(&(node, lane)));
    }

    fn finish_forward(&mut self, node: NodeId, id: u64) -> Option<SentForward> {
        Lane::ALL.into_iter().find_map(|lane| {
            let forwards = self.unanswered_forwards.get_mut(&(node, lane))?;
            let index = forwards.iter().position(|forward| forward.id == id)?;
            forwards.drain(..=index).next_back()
        })
    }
}
