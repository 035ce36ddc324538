//! The layout state as the protocol uses it: replica sets, regions and the timing that the size
//! implies. While the layout changes, the current layout and the target each have their own sets.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use rumordb_types::{
    Layout, NodeId, OriginId, Partition, PartitionId, SqlError, SqlResult, SqlState,
};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::node_set::NodeSet;
use crate::codec::encode_value;
use crate::{LayoutPhase, LayoutState, MemberRole};

/// A replica set. It has the same meaning at all nodes that know its layout.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SetId {
    pub(crate) layout_version: u64,
    index: u32,
}

/// The partitions that share the same replicas. One push serves all of them.
#[derive(Debug)]
pub(crate) struct ReplicaSet {
    pub nodes: Vec<NodeId>,
    pub partitions: Vec<PartitionId>,
}

static EMPTY_SET: ReplicaSet = ReplicaSet { nodes: Vec::new(), partitions: Vec::new() };

/// The layouts to which the lagging nodes of a frontier refer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct LayoutVersions {
    /// The layout that queries read and writes go to.
    read: u64,
    /// The other layout that writes go to.
    duplicated: Option<u64>,
}

impl LayoutVersions {
    /// Returns whether each side writes to the layout that the other reads.
    pub fn is_compatible(self, other: Self) -> bool {
        self.read == other.read
            || (self.duplicated == Some(other.read) && other.duplicated == Some(self.read))
    }
}

/// Lookup tables derived from a layout state.
#[derive(Debug)]
pub struct Topology {
    pub(crate) state: Arc<LayoutState>,
    /// The hash of `state`, or 0 in a cluster that has never changed.
    pub(crate) digest: u64,
    pub(crate) versions: LayoutVersions,
    /// All members that are not removed, and the partitions that queries read.
    pub(crate) layout: Arc<Layout>,
    /// The same without the nodes that store none of those partitions. Each query holds a
    /// reference, so the reference count tells when the last one has ended.
    pub(crate) query_layout: Arc<Layout>,
    pub(crate) recently_removed_nodes: BTreeSet<NodeId>,
    pub(crate) suspended_nodes: NodeSet,
    /// The members without a replica to which writes go.
    pub(crate) nodes_without_replicas: Vec<NodeId>,
    /// The nodes with a new replica of the target, while writes go there and queries do not.
    receiving_nodes: NodeSet,
    /// Those of the layout that queries read come first.
    layout_sets: Vec<LayoutSets>,
    /// The region index of each node, by node id.
    regions: Vec<Option<u16>>,
    /// A round of pushes costs one message per replica set, so its interval grows with their count.
    pub(crate) push_interval: Duration,
}

#[derive(Debug)]
struct LayoutSets {
    layout: Arc<Layout>,
    sets: Vec<ReplicaSet>,
    partition_sets: Vec<SetId>,
}

impl LayoutSets {
    fn new(layout: &Arc<Layout>) -> Self {
        let (mut sets, mut partition_sets, mut set_ids) = (Vec::new(), Vec::new(), BTreeMap::new());
        for partition in &layout.partitions {
            let mut nodes = partition.replicas.clone();
            nodes.sort();
            let id = *set_ids.entry(nodes.clone()).or_insert_with(|| {
                sets.push(ReplicaSet { nodes, partitions: Vec::new() });
                SetId { layout_version: layout.version, index: sets.len() as u32 - 1 }
            });
            sets[id.index as usize].partitions.push(partition.id);
            partition_sets.push(id);
        }
        Self { layout: layout.clone(), sets, partition_sets }
    }

    fn list_sets(&self) -> impl Iterator<Item = (SetId, &ReplicaSet)> {
        (0..).map(|index| SetId { layout_version: self.layout.version, index }).zip(&self.sets)
    }
}

impl Topology {
    /// Derives the tables of `state`.
    pub fn new(state: Arc<LayoutState>) -> Self {
        let read_layout = state.get_read_layout();
        let mut layout_sets: Vec<_> = state.list_layouts().map(LayoutSets::new).collect();
        layout_sets.sort_by_key(|sets| sets.layout.version != read_layout.version);
        let duplicated = layout_sets.get(1).filter(|_| state.phase > LayoutPhase::Copying);
        let duplicated = duplicated.map(|sets| sets.layout.version);

        let nodes = state.list_live_members().map(|member| member.descriptor.clone()).collect();
        let layout = Layout { nodes, ..Layout::clone(read_layout) };
        let mut query_layout = Layout::clone(read_layout);
        query_layout.nodes.retain(|node| !state.is_removed(node.id));
        let mut regions = vec![None; layout.nodes.last().map_or(0, |node| node.id.0 as usize + 1)];
        let mut region_indices = BTreeMap::new();
        for node in &layout.nodes {
            let next_index = region_indices.len() as u16;
            regions[node.id.0 as usize] =
                Some(*region_indices.entry(&node.region).or_insert(next_index));
        }
        let set_count = layout_sets[0].sets.len() as u64;
        let is_initial = layout.version == 1 && *state == LayoutState::new(state.current.clone());
        let written_sets = &layout_sets[..1 + usize::from(duplicated.is_some())];
        let members = || layout.nodes.iter().map(|node| node.id);
        let has_no_replica =
            |&node: &NodeId| written_sets.iter().all(|sets| sets.layout.get_node(node).is_none());
        Self {
            suspended_nodes: members().filter(|&node| state.is_suspended(node)).collect(),
            nodes_without_replicas: members().filter(has_no_replica).collect(),
            receiving_nodes: collect_receiving_nodes(&state),
            digest: if is_initial { 0 } else { xxh3_64(&encode_value(&state)) },
            versions: LayoutVersions { read: read_layout.version, duplicated },
            layout: Arc::new(layout),
            query_layout: Arc::new(query_layout),
            recently_removed_nodes: state.list_recently_removed_nodes().collect(),
            layout_sets,
            regions,
            push_interval: Duration::from_millis((10 * set_count).clamp(200, 1000)),
            state,
        }
    }

    /// Returns the nodes with a replica to which this node writes, and one with the compatible `versions`
    /// does not. A frontier of that node cannot list them as lagging. A suspended node can send one in any phase.
    pub(crate) fn find_unwritten_nodes(&self, versions: LayoutVersions) -> Option<&NodeSet> {
        let target_version = self.versions.duplicated?;
        let is_written =
            versions.read == target_version || versions.duplicated == Some(target_version);
        Some(&self.receiving_nodes).filter(|nodes| !is_written && !nodes.is_empty())
    }

    /// Returns the set with `id`. It is empty if its layout is neither the current one nor the target.
    pub(crate) fn get_set(&self, id: SetId) -> &ReplicaSet {
        let found = self.layout_sets.iter().find(|sets| sets.layout.version == id.layout_version);
        found.and_then(|found| found.sets.get(id.index as usize)).unwrap_or(&EMPTY_SET)
    }

    /// Returns whether the set `id` exists and holds `node`.
    pub(crate) fn is_member(&self, id: SetId, node: NodeId) -> bool {
        self.get_set(id).nodes.contains(&node)
    }

    /// Iterates over the sets to which writes go.
    pub(crate) fn list_sets(&self) -> impl Iterator<Item = (SetId, &ReplicaSet)> {
        let layout_count = 1 + usize::from(self.versions.duplicated.is_some());
        self.layout_sets[..layout_count].iter().flat_map(LayoutSets::list_sets)
    }

    /// Iterates over the sets that queries read.
    pub(crate) fn list_read_sets(&self) -> impl Iterator<Item = (SetId, &ReplicaSet)> {
        self.layout_sets[0].list_sets()
    }

    /// Returns a set in which `node` stores `partition`, or else an empty one.
    pub(crate) fn find_set(&self, node: NodeId, partition: PartitionId) -> SetId {
        let find_in_layout = |sets: &LayoutSets| {
            let replicas = &sets.layout.get_partition(partition)?.replicas;
            replicas.contains(&node).then(|| sets.partition_sets[partition.get_index()])
        };
        self.layout_sets.iter().find_map(find_in_layout).unwrap_or_default()
    }

    pub(crate) fn find_partition(&self, id: PartitionId) -> Option<&Partition> {
        self.state.list_layouts().find_map(|layout| layout.get_partition(id))
    }

    /// Returns the nodes with another replica that contains the replica of partition `id` at `node`.
    pub(crate) fn list_sources(&self, node: NodeId, id: PartitionId) -> Vec<NodeId> {
        let Some(Partition { hash_range, .. }) = self.find_partition(id) else { return Vec::new() };
        let mut sources = Vec::new();
        for layout in self.state.list_layouts() {
            if let Some(source) = layout.find_containing_partition(hash_range) {
                sources.extend(
                    source.replicas.iter().filter(|&&other| (other, source.id) != (node, id)),
                );
            }
        }
        sources.sort();
        sources.dedup();
        sources
    }

    pub(crate) fn list_nodes(&self) -> impl Iterator<Item = NodeId> {
        self.layout.nodes.iter().map(|node| node.id)
    }

    /// Returns the node that answers for `origin`, and seals it if its log is lost: the node that
    /// opened it or, once that is removed, the member with the lowest id.
    pub(crate) fn find_origin_owner(&self, origin: OriginId) -> NodeId {
        let successor =
            self.list_nodes().next().filter(|_| self.state.is_removed(origin.get_node()));
        successor.unwrap_or(origin.get_node())
    }

    /// Returns whether `node` has been suspended, and does not yet store a partition that queries read again.
    /// Like a recovering node, it takes writes and answers no query.
    pub(crate) fn is_resuming(&self, node: NodeId) -> bool {
        self.query_layout.get_node(node).is_none()
            && self.state.get_role(node) == Some(MemberRole::Active)
            && self.state.has_been_suspended(node)
    }

    /// Returns whether `node` has yet to take its first write, as far as this state shows.
    pub(crate) fn is_joining(&self, node: NodeId) -> bool {
        self.query_layout.get_node(node).is_none()
            && self.state.get_role(node) == Some(MemberRole::Active)
            && !self.state.has_been_suspended(node)
    }

    /// Fails unless `node` takes writes: it stores a partition that queries read, or is resuming.
    pub(crate) fn check_serving(&self, node: NodeId) -> SqlResult<()> {
        if self.query_layout.get_node(node).is_some() || self.is_resuming(node) {
            return Ok(());
        }
        Err(self.build_refusal(node, self.state.get_role(node).unwrap_or(MemberRole::Active)))
    }

    /// Returns the error for the clients of `node`, which has `role` and serves none.
    pub(crate) fn build_refusal(&self, node: NodeId, role: MemberRole) -> SqlError {
        let activity = match role {
            MemberRole::Active => "is joining",
            MemberRole::Draining => "is leaving",
            MemberRole::Drained | MemberRole::Removed | MemberRole::Dead => "was removed from",
        };
        let message = format!("node {} {activity} the cluster", self.get_node_name(node));
        SqlError::new(SqlState::CANNOT_CONNECT_NOW, message).with_hint("Connect to another node.")
    }

    pub(crate) fn get_node_name(&self, node: NodeId) -> String {
        let member = self.state.members.get(&node);
        member.map_or_else(|| node.to_string(), |member| member.descriptor.name.clone())
    }

    pub(crate) fn get_gossip_interval(&self) -> Duration {
        (self.push_interval / 5).min(Duration::from_millis(100))
    }

    /// Returns 0 for the same node, 1 for the same region and 2 otherwise.
    pub(crate) fn get_distance(&self, left: NodeId, right: NodeId) -> u8 {
        u8::from(left != right) + u8::from(self.get_region(left) != self.get_region(right))
    }

    /// Returns the index of the region of `node`.
    pub(crate) fn get_region(&self, node: NodeId) -> Option<u16> {
        self.regions.get(node.0 as usize).copied().flatten()
    }

    /// Returns the other nodes: those of the same region first, then in ring order after `node`.
    /// Joining and leaving nodes come last, so that they are mirrors only if no other node answers.
    pub(crate) fn list_neighbors(&self, node: NodeId) -> Vec<NodeId> {
        let mut others: Vec<_> = self.list_nodes().filter(|&other| other != node).collect();
        let is_outside = |other| self.query_layout.get_node(other).is_none();
        others.sort_by_cached_key(|&other| {
            (is_outside(other), self.get_distance(node, other), other < node, other)
        });
        others
    }
}

fn collect_receiving_nodes(state: &LayoutState) -> NodeSet {
    let is_receiving = matches!(state.phase, LayoutPhase::Duplicating | LayoutPhase::Synchronizing);
    let target = state.target.as_ref().filter(|_| is_receiving);
    let mut nodes = NodeSet::default();
    for partition in target.into_iter().flat_map(|target| &target.partitions) {
        let previous = state.current.get_partition(partition.id);
        let is_new = |node: &&NodeId| previous.is_none_or(|old| !old.replicas.contains(node));
        partition.replicas.iter().filter(is_new).for_each(|&node| nodes.insert(node));
    }
    nodes
}
