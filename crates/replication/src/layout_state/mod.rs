//! The members of a cluster, its layout, and the phase of the change to its next layout.
//!
//! An operator only adds members and raises their roles, so concurrent requests merge by union. So do
//! suspensions. The rest of the state is totally ordered, and the greater value wins. Every node derives
//! the same next value, once the members have confirmed the present one (`protocol::layout_change`).

mod file;
mod requests;
mod suspension;

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::sync::Arc;

use itertools::Itertools;
use rumordb_types::layout::REPLICA_COUNT;
use rumordb_types::{Layout, NodeDescriptor, NodeId, Partition};
use serde::{Deserialize, Serialize};

pub use self::requests::LayoutRequest;
pub(crate) use self::requests::build_refusal;
use self::suspension::Suspension;

/// A node that has been added to the cluster. Its id is never used again.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Member {
    /// It never decreases.
    pub role: MemberRole,
    /// The id, name and region.
    pub descriptor: NodeDescriptor,
    /// It is `None` for a node of the first layout, which every configuration file lists.
    pub address: Option<MemberAddress>,
}

/// Where a member listens.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct MemberAddress {
    /// A DNS name or IP address.
    pub host: String,
    /// The TCP and UDP port for other nodes.
    pub peer_port: u16,
    /// The TCP port for SQL clients.
    pub sql_port: u16,
}

/// What the operator has requested for a member. Roles are ordered by their discriminants, and
/// encoded by their declaration indices.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum MemberRole {
    /// It stores partitions, or will.
    Active = 0,
    /// Its replicas and commits move to other nodes.
    Draining = 1,
    /// Two serving nodes, or the only one, have stored that it is drained. Its disk can be erased.
    Removed = 3,
    /// Its disk counts as destroyed.
    Dead = 4,
    /// It has no replica and no unreleased commit left. Only the member itself sets this role. The
    /// protocol treats it as removed, but the operator sees it as draining: the loss of one other
    /// disk can still require it to announce the role again.
    Drained = 2,
}

/// The steps from one layout to the next, in order. A change starts with [`Self::Copying`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum LayoutPhase {
    /// The replicas of earlier layouts are dropped.
    Dropping,
    /// No change is in progress.
    #[default]
    Stable,
    /// The replicas of the target pull their rows. Writes and queries use the current layout.
    Copying,
    /// Writes go to both layouts.
    Duplicating,
    /// The replicas of the target fetch what was published before all nodes wrote to both.
    Synchronizing,
    /// New queries read the target, and those that read the current layout end.
    Switching,
}

/// The state that spreads by gossip. Merging is commutative, associative and idempotent.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LayoutState {
    /// Every node that was ever added.
    pub members: BTreeMap<NodeId, Member>,
    /// The last layout to which all members have switched.
    pub current: Arc<Layout>,
    /// The next layout, from [`LayoutPhase::Copying`] on.
    pub target: Option<Arc<Layout>>,
    /// The phase.
    pub phase: LayoutPhase,
    /// The number of targets that were derived from `current`.
    attempt: u32,
    /// In [`LayoutPhase::Dropping`], the nodes of the previous layout.
    previous_nodes: Vec<NodeId>,
    /// Has an entry for each member that was ever suspended.
    suspensions: BTreeMap<NodeId, Suspension>,
}

/// The key by which the greater state wins a merge.
pub(crate) type LayoutRank = (u64, u32, LayoutPhase, Option<u64>);

impl LayoutState {
    /// Returns the state of a new cluster with the layout `first`.
    pub fn new(first: Arc<Layout>) -> Self {
        let build_member = |descriptor: &NodeDescriptor| {
            let descriptor = descriptor.clone();
            (descriptor.id, Member { role: MemberRole::Active, descriptor, address: None })
        };
        let members = first.nodes.iter().map(build_member).collect();
        Self {
            members,
            current: first,
            target: None,
            phase: LayoutPhase::Stable,
            attempt: 0,
            previous_nodes: Vec::new(),
            suspensions: BTreeMap::new(),
        }
    }

    /// Returns the layout that new queries read.
    pub fn get_read_layout(&self) -> &Arc<Layout> {
        let target = self.target.as_ref().filter(|_| self.phase == LayoutPhase::Switching);
        target.unwrap_or(&self.current)
    }

    /// Returns the partitions of `node` in the current layout and in the target.
    pub fn list_node_partitions(&self, node: NodeId) -> Vec<Partition> {
        self.list_layouts().flat_map(|layout| layout.list_node_partitions(node)).cloned().collect()
    }

    /// Returns whether `node` has been drained or is dead.
    pub fn is_removed(&self, node: NodeId) -> bool {
        self.get_role(node) >= Some(MemberRole::Drained)
    }

    pub(crate) fn list_removed_nodes(&self) -> impl Iterator<Item = NodeId> {
        self.members.keys().copied().filter(|&node| self.is_removed(node))
    }

    /// Returns whether `node` was removed as dead.
    pub(crate) fn is_dead(&self, node: NodeId) -> bool {
        self.get_role(node) == Some(MemberRole::Dead)
    }

    /// Returns whether every request has been carried out, except the drains of suspended members.
    pub fn is_settled(&self) -> bool {
        let is_final = |member: &Member| {
            member.role == MemberRole::Active || self.is_suspended(member.descriptor.id)
        };
        self.phase == LayoutPhase::Stable
            && self.list_live_members().all(is_final)
            && self.list_drained_nodes().next().is_none()
            && self.list_target_nodes() == self.current.nodes
    }

    /// Iterates over the removed nodes whose last commits may not be visible here: the dead ones until
    /// the next layout, and those that the layout of an old disk still has.
    pub fn list_recently_removed_nodes(&self) -> impl Iterator<Item = NodeId> {
        self.list_removed_nodes().filter(|node| {
            (self.is_dead(*node) && self.previous_nodes.contains(node))
                || self.list_layouts().any(|layout| layout.get_node(*node).is_some())
        })
    }

    /// Returns whether the phase waits for the confirmation of `node`. A suspended node counts only if
    /// it still has to fill a replica of the target.
    pub fn requires_confirmation(&self, node: NodeId) -> bool {
        let target = self.target.as_ref().filter(|_| self.phase < LayoutPhase::Switching);
        !self.is_removed(node)
            && (!self.is_suspended(node)
                || target.is_some_and(|next| next.get_node(node).is_some()))
    }

    /// Returns whether `is_counted` holds for more than half of the remaining nodes of the current layout.
    /// Joining nodes do not count, because either side of a network partition can add them.
    pub fn has_majority(&self, is_counted: impl Fn(NodeId) -> bool) -> bool {
        let nodes = self.current.nodes.iter().map(|node| node.id);
        let voters = nodes.filter(|&node| !self.is_removed(node));
        let (counted, others): (Vec<_>, Vec<_>) = voters.partition(|&node| is_counted(node));
        counted.len() > others.len() || others.is_empty()
    }

    pub(crate) fn get_role(&self, node: NodeId) -> Option<MemberRole> {
        self.members.get(&node).map(|member| member.role)
    }

    pub(crate) fn get_rank(&self) -> LayoutRank {
        let target_version = self.target.as_ref().map(|target| target.version);
        (self.current.version, self.attempt, self.phase, target_version)
    }

    pub(crate) fn list_layouts(&self) -> impl Iterator<Item = &Arc<Layout>> {
        [&self.current].into_iter().chain(&self.target)
    }

    /// Returns the highest number of partitions that have the same replicas, and so share a push.
    pub(crate) fn compute_max_set_size(&self) -> usize {
        let set_sizes = self.list_layouts().flat_map(|layout| {
            let partitions = layout.partitions.iter();
            partitions.counts_by(|partition| BTreeSet::from_iter(&partition.replicas)).into_values()
        });
        set_sizes.max().unwrap_or(1)
    }

    pub(crate) fn list_live_members(&self) -> impl Iterator<Item = &Member> {
        self.members.values().filter(|member| member.role < MemberRole::Drained)
    }

    /// Iterates over the members with the role [`MemberRole::Drained`].
    pub(crate) fn list_drained_nodes(&self) -> impl Iterator<Item = NodeId> {
        let drained = self.members.iter().filter(|(_, member)| member.role == MemberRole::Drained);
        drained.map(|(&node, _)| node)
    }

    pub(crate) fn merge(&mut self, other: &Self) {
        for (&node, member) in &other.members {
            if Some(member) > self.members.get(&node) {
                self.members.insert(node, member.clone());
            }
        }
        for (&node, suspension) in &other.suspensions {
            if Some(suspension) > self.suspensions.get(&node) {
                self.suspensions.insert(node, suspension.clone());
            }
        }
        if other.get_rank() > self.get_rank() {
            let members = std::mem::take(&mut self.members);
            let suspensions = std::mem::take(&mut self.suspensions);
            *self = Self { members, suspensions, ..other.clone() };
        }
    }

    /// Raises the role of `node` to at least `role`.
    pub(crate) fn raise_role(&mut self, node: NodeId, role: MemberRole) {
        self.members.entry(node).and_modify(|member| member.role = role.max(member.role));
    }

    /// Enters the next phase, because the members have confirmed this one.
    pub(crate) fn advance_phase(&mut self) {
        self.previous_nodes.clear();
        self.phase = match self.phase {
            LayoutPhase::Dropping | LayoutPhase::Stable => LayoutPhase::Stable,
            LayoutPhase::Copying => LayoutPhase::Duplicating,
            LayoutPhase::Duplicating => LayoutPhase::Synchronizing,
            LayoutPhase::Synchronizing => LayoutPhase::Switching,
            LayoutPhase::Switching => {
                self.previous_nodes.extend(self.current.nodes.iter().map(|node| node.id));
                (self.current, self.target, self.attempt) =
                    (self.get_read_layout().clone(), None, 0);
                LayoutPhase::Dropping
            }
        };
    }

    /// Returns whether the members require another target. One that is already copied is replaced
    /// only if a node of it is dead or suspended.
    pub(crate) fn needs_new_target(&self) -> bool {
        let nodes = &self.target.as_ref().unwrap_or(&self.current).nodes;
        let can_change = match self.phase {
            LayoutPhase::Stable | LayoutPhase::Copying => true,
            LayoutPhase::Duplicating | LayoutPhase::Synchronizing => {
                nodes.iter().any(|node| self.is_removed(node.id) || self.is_suspended(node.id))
            }
            LayoutPhase::Switching | LayoutPhase::Dropping => false,
        };
        let target_nodes = self.list_target_nodes();
        can_change && !target_nodes.is_empty() && target_nodes != *nodes
    }

    pub(crate) fn choose_new_target(&mut self) {
        self.target = Some(Arc::new(self.build_target()));
        (self.phase, self.attempt) = (LayoutPhase::Copying, self.attempt + 1);
    }

    /// Returns the active members that are not suspended. If concurrent requests have left too few for the
    /// present number of copies, draining and then suspended nodes of the layout make up the difference.
    fn list_target_nodes(&self) -> Vec<NodeDescriptor> {
        let mut nodes: Vec<_> = self.list_available_members().cloned().collect();
        let missing_count = self.count_copies().saturating_sub(nodes.len());
        let is_reserve = |node: &&NodeDescriptor| {
            self.is_suspended(node.id) || self.get_role(node.id) == Some(MemberRole::Draining)
        };
        let reserves = self.current.nodes.iter().filter(is_reserve);
        let reserves = reserves.sorted_by_key(|node| self.is_suspended(node.id));
        nodes.extend(reserves.take(missing_count).cloned());
        nodes.sort();
        nodes
    }

    /// Returns the number of replicas of each partition that the live nodes can keep.
    fn count_copies(&self) -> usize {
        let nodes = self.current.nodes.iter().filter(|node| !self.is_removed(node.id));
        nodes.take(REPLICA_COUNT).count()
    }
}

/// Writes the value of `system.layout.role`.
impl fmt::Display for MemberRole {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let role = if *self == Self::Drained { Self::Draining } else { *self };
        formatter.write_str(&format!("{role:?}").to_lowercase())
    }
}

/// Writes the value of `system.layout.phase`.
impl fmt::Display for LayoutPhase {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&format!("{self:?}").to_lowercase())
    }
}
