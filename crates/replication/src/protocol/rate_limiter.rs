//! The limits on reconciliation traffic: one for this node, and one for the link to each region.
//!
//! A transfer is charged when its size is known, and delays the next one. Until then a pull reserves
//! the link for its size limit, so that the partitions of a node take turns. The budget of a link is
//! shared equally, without coordination, among the nodes of this region that are catching up, which
//! gossip tells. So a single replaced node gets the whole link.
//!
//! A link can be much slower than configured. So the size of a pull follows the measured speed of the
//! previous ones, and no pull occupies its partition for more than a few seconds.

use std::collections::BTreeMap;
use std::time::Duration;

use rumordb_types::NodeId;

use super::context::Context;
use crate::ReplicationOptions;

/// After a heal all nodes catch up at once, while a refill or a layout change loads few of them.
const BACKLOG_RATE_DIVISOR: f64 = 2.0;

/// The part of a link that reconciliation may use. The rest is for queries and live writes.
const LINK_FRACTION: f64 = 0.75;

/// The bounds of the stored bytes of a pull. Live deltas wait while the receiver applies them.
const MIN_PULL_SIZE: f64 = (64 << 10) as f64;
const INITIAL_PULL_SIZE: f64 = (256 << 10) as f64;
const MAX_PULL_SIZE: f64 = (2 << 20) as f64;
const TARGET_PULL_DURATION: Duration = Duration::from_secs(2);
/// A link counts as slow for this long after a pull that has taken half of [`TARGET_PULL_DURATION`].
const SLOW_LINK_RETENTION_TIME: Duration = Duration::from_secs(10);

pub(super) struct RateLimiter {
    /// Bytes per second.
    node_rate: f64,
    link_rate: f64,
    node_ready_time: Duration,
    /// By the index of the other region.
    link_ready_times: BTreeMap<Option<u16>, Duration>,
    link_speeds: BTreeMap<Option<u16>, LinkSpeed>,
}

/// What the pulls from one other region have shown.
struct LinkSpeed {
    pull_size: f64,
    /// The link counts as slow before this time.
    slow_end_time: Duration,
}

/// The time for which a pull without a reply occupies the link to a region.
pub(super) struct LinkReservation {
    region: Option<u16>,
    duration: Duration,
}

impl RateLimiter {
    pub fn new(options: &ReplicationOptions) -> Self {
        Self {
            node_rate: options.reconciliation_bytes_per_second.max(1) as f64,
            link_rate: options.region_link_bytes_per_second.max(1) as f64 * LINK_FRACTION,
            node_ready_time: Duration::ZERO,
            link_ready_times: BTreeMap::new(),
            link_speeds: BTreeMap::new(),
        }
    }
}

impl Context {
    /// Returns the time at which the next reconciliation transfer with `peer` may start.
    pub fn get_transfer_time(&self, peer: NodeId) -> Duration {
        let RateLimiter { node_ready_time, link_ready_times, .. } = &self.rate_limiter;
        let link_ready_time = link_ready_times.get(&self.topology.get_region(peer));
        *link_ready_time.map_or(node_ready_time, |time| time.max(node_ready_time))
    }

    /// Returns the bytes per second that this node may exchange with `peer`, if that is in another region.
    pub fn compute_link_share(&self, peer: NodeId) -> Option<f64> {
        let is_remote = self.topology.get_distance(self.node, peer) == 2;
        is_remote.then(|| self.rate_limiter.link_rate / self.count_link_users().max(1) as f64)
    }

    /// Returns the byte limit of a pull from `peer`. `link_share`, in bytes per second, carries it in a second.
    pub fn compute_pull_size(&self, peer: NodeId, link_share: Option<f64>) -> u32 {
        let speed = self.rate_limiter.link_speeds.get(&self.topology.get_region(peer));
        let is_remote = self.topology.get_distance(self.node, peer) == 2;
        let default_size = if is_remote { INITIAL_PULL_SIZE } else { MAX_PULL_SIZE };
        let size = speed.map_or(default_size, |speed| speed.pull_size);
        size.min(link_share.unwrap_or(MAX_PULL_SIZE).max(INITIAL_PULL_SIZE)) as u32
    }

    /// Records that a reply of `size` bytes from `peer` has arrived `duration` after its pull.
    pub fn record_pull_duration(&mut self, peer: NodeId, size: usize, duration: Duration) {
        if self.topology.get_distance(self.node, peer) < 2 {
            return;
        }
        let speed = (self.rate_limiter.link_speeds.entry(self.topology.get_region(peer)))
            .or_insert(LinkSpeed { pull_size: INITIAL_PULL_SIZE, slow_end_time: Duration::ZERO });
        let is_slow = 2 * duration > TARGET_PULL_DURATION;
        let factor = TARGET_PULL_DURATION.div_duration_f64(duration).min(4.0);
        // A small reply shows only a lower bound of the speed, unless it was slow.
        let lower_bound = if is_slow { speed.pull_size / 2.0 } else { speed.pull_size };
        speed.pull_size =
            (size as f64 * factor).max(lower_bound).clamp(MIN_PULL_SIZE, MAX_PULL_SIZE);
        if is_slow {
            speed.slow_end_time = self.now + SLOW_LINK_RETENTION_TIME;
        }
    }

    /// Returns whether a recent pull from the region of `peer` was slow.
    pub fn is_link_slow(&self, peer: NodeId) -> bool {
        let speed = self.rate_limiter.link_speeds.get(&self.topology.get_region(peer));
        speed.is_some_and(|speed| self.now < speed.slow_end_time)
    }

    /// Charges `size` bytes that started to travel to or from `peer` at `start_time`.
    pub fn charge_transfer(&mut self, peer: NodeId, start_time: Duration, size: usize) {
        let is_copying_replicas =
            self.peers.states.recovering.contains(self.node) || !self.topology.state.is_settled();
        let divisor = if is_copying_replicas { 1.0 } else { BACKLOG_RATE_DIVISOR };
        let RateLimiter { node_rate, node_ready_time, .. } = &mut self.rate_limiter;
        delay_ready_time(node_ready_time, start_time, size as f64 * divisor / *node_rate);
        self.reserve_link(peer, start_time, size);
    }

    /// Occupies the link to the region of `peer`, if that is another one, for `size` bytes.
    pub fn reserve_link(
        &mut self,
        peer: NodeId,
        start_time: Duration,
        size: usize,
    ) -> Option<LinkReservation> {
        let (region, rate) = (self.topology.get_region(peer), self.compute_link_share(peer)?);
        let ready_time = self.rate_limiter.link_ready_times.entry(region).or_default();
        Some(LinkReservation {
            region,
            duration: delay_ready_time(ready_time, start_time, size as f64 / rate),
        })
    }

    pub fn release_link(&mut self, LinkReservation { region, duration }: LinkReservation) {
        self.rate_limiter.link_ready_times.entry(region).and_modify(|time| *time -= duration);
    }

    /// A node that is not known to be catching up cannot tell which others are sending or receiving,
    /// and assumes that all are.
    fn count_link_users(&self) -> usize {
        let states = &self.peers.states;
        let is_catching_up = |node| {
            (states.backlogged.contains(node) || states.recovering.contains(node))
                && !states.down.contains(node)
        };
        let nodes = self.topology.list_nodes();
        let region_nodes = nodes.filter(|&node| self.topology.get_distance(self.node, node) < 2);
        region_nodes.filter(|&node| is_catching_up(node) || !is_catching_up(self.node)).count()
    }
}

/// Moves `ready_time` to `seconds` after itself or `start_time`, and returns that duration.
fn delay_ready_time(ready_time: &mut Duration, start_time: Duration, seconds: f64) -> Duration {
    let duration = Duration::from_secs_f64(seconds);
    *ready_time = start_time.max(*ready_time) + duration;
    duration
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use rumordb_types::Layout;

    use super::*;
    use crate::protocol::Topology;

    #[test]
    fn each_link_is_shared_by_the_nodes_that_are_catching_up() {
        let options = ReplicationOptions {
            reconciliation_bytes_per_second: 150,
            region_link_bytes_per_second: 400,
            ..ReplicationOptions::default()
        };
        let state = crate::LayoutState::new(Arc::new(Layout::build_uniform(30, 3)));
        let topology = Arc::new(Topology::new(Arc::new(state)));
        for (recovering_count, expected_seconds) in [(0, 10), (1, 2), (15, 5), (30, 10)] {
            let mut context =
                Context::new(NodeId(0), topology.clone(), &options, 1, Default::default());
            context.peers.states.recovering = (0..recovering_count).map(NodeId).collect();
            context.charge_transfer(NodeId(1), Duration::ZERO, 300);
            let times = [4, 2].map(|index| context.get_transfer_time(NodeId(index)).as_secs());
            assert_eq!(times, [expected_seconds, if recovering_count == 0 { 4 } else { 2 }]);
        }
    }
}
