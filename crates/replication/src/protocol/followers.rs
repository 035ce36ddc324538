//! The nodes of other regions that get a copy of each live batch, because a client writes at both.
//!
//! A client without a token did not choose to depend on its writes in another region (`clients`). The
//! mirror of those writes is in their own region, so a partition would make the dependency unreachable,
//! and keep the client's later writes invisible until the heal.
//!
//! So a node that asks for the last writes of a client *follows* the writer for a while. It gets each
//! batch when the mirror does, which is before any token can name it. No commit waits for a follower.
//! After a partition, it pushes its copies on its own side as any mirror does.

use std::collections::BTreeMap;
use std::time::Duration;

use rumordb_types::NodeId;

use super::context::Context;

const FOLLOW_DURATION: Duration = Duration::from_secs(30);
const MAX_FOLLOWERS_PER_REGION: usize = 2;

/// The time until which each node follows this one.
#[derive(Default)]
pub(super) struct Followers(BTreeMap<NodeId, Duration>);

impl Context {
    /// Makes `node` a follower, unless it is in this region or its own has enough of them.
    pub fn add_follower(&mut self, node: NodeId) {
        let (followers, region) = (&mut self.followers.0, self.topology.get_region(node));
        followers.retain(|&other, end_time| self.now < *end_time && !self.peers.is_down(other));
        let others = followers
            .keys()
            .filter(|&&other| other != node && self.topology.get_region(other) == region);
        if self.topology.get_distance(self.node, node) == 2
            && others.count() < MAX_FOLLOWERS_PER_REGION
        {
            followers.insert(node, self.now + FOLLOW_DURATION);
        }
    }

    pub fn list_followers(&self) -> Vec<NodeId> {
        let current = self.followers.0.iter().filter(|(_, end_time)| self.now < **end_time);
        current.map(|(&node, _)| node).filter(|&node| !self.peers.is_down(node)).collect()
    }
}
