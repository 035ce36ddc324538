//! Which members are suspended, and the conditions under which one may be.
//!
//! A *suspended* member is left out of new targets, and no phase waits for it. It stays a member for
//! seals, notices and confirmed frontiers, so a suspension makes no commit void. The member ends its
//! suspension itself, as soon as it learns of it.

use rumordb_types::layout::REPLICA_COUNT;
use rumordb_types::{Layout, NodeDescriptor, NodeId, PartitionId};
use serde::{Deserialize, Serialize};

use super::{LayoutState, MemberRole};

/// An outage of several members, and of more than this percentage, is taken for a network partition.
const MAX_OUTAGE_PERCENT: usize = 5;

/// The suspensions of one member. The greater value wins a merge.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Suspension {
    /// The number of suspensions and returns. It is odd while the member is suspended.
    counter: u64,
    /// The partitions that the member gets back when it returns. Its disk may still have them.
    partitions: Vec<PartitionId>,
}

impl LayoutState {
    /// Returns whether `node` is a suspended member.
    pub fn is_suspended(&self, node: NodeId) -> bool {
        self.suspensions.get(&node).is_some_and(|suspension| suspension.counter % 2 == 1)
            && !self.is_removed(node)
    }

    /// Returns whether `node` has ever been suspended.
    pub(crate) fn has_been_suspended(&self, node: NodeId) -> bool {
        self.suspensions.contains_key(&node)
    }

    /// Suspends `node`, which must not be suspended.
    pub(crate) fn suspend_node(&mut self, node: NodeId) {
        let region = &self.members[&node].descriptor.region;
        // A replica that `node` has taken over from a suspended member returns to that member.
        let is_taken_over = |id: &PartitionId| {
            self.suspensions.iter().any(|(&other, suspension)| {
                self.is_suspended(other)
                    && self.members[&other].descriptor.region == *region
                    && suspension.partitions.contains(id)
            })
        };
        let stored = self.current.list_node_partitions(node).map(|partition| partition.id);
        let partitions: Vec<_> = stored.filter(|id| !is_taken_over(id)).collect();
        let suspension = self.suspensions.entry(node).or_default();
        suspension.counter = suspension.counter.saturating_add(1);
        if !partitions.is_empty() {
            suspension.partitions = partitions;
        }
    }

    /// Ends the suspension of `node`, if it has one.
    pub(crate) fn resume_node(&mut self, node: NodeId) {
        if self.is_suspended(node) {
            self.suspensions
                .entry(node)
                .and_modify(|suspension| suspension.counter = suspension.counter.saturating_add(1));
        }
    }

    /// Returns why `node` cannot be suspended while the members with `is_down` are unreachable.
    pub(super) fn find_suspension_obstacle(
        &self,
        node: NodeId,
        is_down: impl Fn(NodeId) -> bool,
    ) -> Option<&'static str> {
        let other_nodes = self.list_available_members().filter(|other| other.id != node);
        if self.is_removed(node) {
            Some("it was removed")
        } else if !is_down(node) {
            Some("it is up")
        } else if !self.has_majority(|other| !is_down(other)) {
            Some("no majority of the nodes is reachable")
        } else if other_nodes.count() < REPLICA_COUNT {
            Some("fewer than 3 active nodes would remain")
        } else {
            None
        }
    }

    /// Returns the members that may be suspended without an operator, while those with `is_down` are
    /// unreachable. There are none during a large outage, or in a region that lacks most of its nodes.
    pub fn list_suspension_candidates(&self, is_down: impl Fn(NodeId) -> bool) -> Vec<NodeId> {
        let members = || self.list_live_members().map(|member| &member.descriptor);
        let is_absent = |node: &&NodeDescriptor| is_down(node.id) || self.is_suspended(node.id);
        let absent_count = members().filter(is_absent).count();
        if absent_count > 1 && 100 * absent_count > MAX_OUTAGE_PERCENT * members().count() {
            return Vec::new();
        }
        let is_candidate = |node: &&NodeDescriptor| {
            let region_nodes = || members().filter(|other| other.region == node.region);
            !self.is_suspended(node.id)
                && 2 * region_nodes().filter(is_absent).count() <= region_nodes().count()
                && self.find_suspension_obstacle(node.id, &is_down).is_none()
        };
        members().filter(is_absent).filter(is_candidate).map(|node| node.id).collect()
    }

    /// Returns the number of replicas that `receiver` would have to copy if `node` were suspended.
    pub(crate) fn count_rebuilt_replicas(&self, node: NodeId, receiver: NodeId) -> usize {
        let mut state = self.clone();
        state.suspend_node(node);
        let stored_count = self.current.list_node_partitions(receiver).count();
        state.build_target().list_node_partitions(receiver).count().saturating_sub(stored_count)
    }

    /// Iterates over the active members that are not suspended.
    pub(super) fn list_available_members(&self) -> impl Iterator<Item = &NodeDescriptor> {
        let members = self.members.values().filter(|member| member.role == MemberRole::Active);
        members.map(|member| &member.descriptor).filter(|node| !self.is_suspended(node.id))
    }

    /// Returns the next layout, in which the members that have returned have their earlier partitions.
    /// Otherwise each failure would add replica sets, and each set costs a push.
    pub(super) fn build_target(&self) -> Layout {
        let (nodes, mut layout) = (self.list_target_nodes(), Layout::clone(&self.current));
        for node in nodes.iter().filter(|node| self.current.get_node(node.id).is_none()) {
            let suspension = self.suspensions.get(&node.id);
            for &id in suspension.into_iter().flat_map(|suspension| &suspension.partitions) {
                layout.restore_replica(id, node);
            }
        }
        layout.build_successor(nodes)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::{BTreeSet, VecDeque};
    use std::sync::Arc;

    use itertools::Itertools;
    use rand::rngs::Xoshiro256PlusPlus;
    use rand::{RngExt, SeedableRng};

    use super::*;

    fn build_state(node_count: u16, region_count: u16) -> LayoutState {
        LayoutState::new(Arc::new(Layout::build_uniform(node_count, region_count)))
    }

    fn finish_change(state: &mut LayoutState) {
        state.choose_new_target();
        while !state.is_settled() {
            state.advance_phase();
        }
    }

    #[test]
    fn only_a_small_outage_has_candidates() {
        for (node_count, region_count, down_indices, has_candidates) in [
            (6, 3, vec![4], true),
            (4, 1, vec![0], true),
            (3, 3, vec![1], false),
            (6, 6, vec![1], false),
            (6, 3, vec![1, 2], false),
            (300, 3, (0..15).collect(), true),
            (300, 3, (0..16).collect(), false),
            (300, 100, vec![0, 100], false),
        ] {
            let down_nodes = down_indices.into_iter().map(NodeId).collect_vec();
            let candidates = build_state(node_count, region_count)
                .list_suspension_candidates(|node| down_nodes.contains(&node));
            let expected = if has_candidates { down_nodes } else { Vec::new() };
            assert_eq!(candidates, expected, "{node_count} nodes in {region_count} regions");
        }
    }

    #[test]
    fn overlapping_suspensions_add_few_replica_sets() {
        let (mut state, mut random) = (build_state(300, 3), Xoshiro256PlusPlus::seed_from_u64(1));
        let mut suspended_nodes = VecDeque::new();
        for _ in 0..100 {
            let node = NodeId(random.random_range(0..300));
            if !state.is_suspended(node) {
                state.suspend_node(node);
                suspended_nodes.push_back(node);
                finish_change(&mut state);
            }
            if suspended_nodes.len() == 3 {
                state.resume_node(suspended_nodes.pop_front().unwrap());
                finish_change(&mut state);
            }
        }
        suspended_nodes.into_iter().for_each(|node| state.resume_node(node));
        finish_change(&mut state);
        let partitions = state.current.partitions.iter();
        let sets = partitions.map(|partition| BTreeSet::from_iter(&partition.replicas));
        assert_eq!(sets.unique().count(), 100);
    }
}
