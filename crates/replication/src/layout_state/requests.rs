//! The requests of an operator, and the conditions under which a node accepts them.

use rumordb_types::layout::MAX_NODE_COUNT;
use rumordb_types::{NodeDescriptor, NodeId, SqlError, SqlResult, SqlState};

use super::{LayoutState, Member, MemberAddress, MemberRole};

/// A change of the members. Repeating one has no further effect.
#[derive(Clone, Debug)]
pub enum LayoutRequest {
    /// Adds nodes.
    AddNodes(Vec<(NodeDescriptor, MemberAddress)>),
    /// Drains the nodes with these names, and then removes them.
    DrainNodes(Vec<String>),
    /// Removes the nodes with these names at once, without their data.
    RemoveDeadNodes(Vec<String>),
    /// Rebuilds the replicas of the nodes with these names elsewhere, until they return.
    SuspendNodes(Vec<String>),
}

impl LayoutState {
    /// Returns the state after `request`, at a node to which those with `is_down` are unreachable.
    /// The replicas of those with `is_incomplete` lack published commits.
    pub fn apply_request(
        mut self,
        request: LayoutRequest,
        is_down: impl Fn(NodeId) -> bool,
        is_incomplete: impl Fn(NodeId) -> bool,
    ) -> SqlResult<Self> {
        match request {
            LayoutRequest::AddNodes(nodes) => {
                nodes.into_iter().try_for_each(|(node, address)| self.add_node(node, address))?
            }
            LayoutRequest::DrainNodes(names) => {
                names.iter().try_for_each(|name| self.drain_node(name))?
            }
            LayoutRequest::RemoveDeadNodes(names) => {
                self.remove_dead_nodes(&names, is_down, is_incomplete)?
            }
            LayoutRequest::SuspendNodes(names) => {
                names.iter().try_for_each(|name| self.suspend_named_node(name, &is_down))?
            }
        }
        Ok(self)
    }

    fn add_node(&mut self, descriptor: NodeDescriptor, address: MemberAddress) -> SqlResult<()> {
        let new = Member { role: MemberRole::Active, descriptor, address: Some(address) };
        let NodeDescriptor { id, name, .. } = &new.descriptor;
        let is_conflicting = |other: &&Member| {
            **other != new && (other.descriptor.id == *id || other.descriptor.name == *name)
        };
        if let Some(Member { descriptor: other, .. }) = self.members.values().find(is_conflicting) {
            let message = format!(
                "cannot add node {name} with id {id}: the cluster has had node {} with id {}",
                other.name, other.id
            );
            return Err(SqlError::new(SqlState::DUPLICATE_OBJECT, message));
        }
        self.members.insert(*id, new);
        if self.list_live_members().count() > MAX_NODE_COUNT {
            let message = format!("a cluster has at most {MAX_NODE_COUNT} nodes");
            return Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message));
        }
        Ok(())
    }

    fn drain_node(&mut self, name: &str) -> SqlResult<()> {
        let node = self.find_node(name)?;
        let (drained, remaining): (Vec<_>, Vec<_>) =
            self.list_available_members().partition(|other| other.id == node);
        let copy_count = self.count_copies();
        if !drained.is_empty() && remaining.len() < copy_count {
            let cause =
                format!("fewer nodes would remain than the {copy_count} copies of each row");
            return Err(build_refusal("remove", name, &cause).with_hint("Add a node first."));
        }
        self.raise_role(node, MemberRole::Draining);
        Ok(())
    }

    fn suspend_named_node(
        &mut self,
        name: &str,
        is_down: impl Fn(NodeId) -> bool,
    ) -> SqlResult<()> {
        let node = self.find_node(name)?;
        if self.is_suspended(node) {
            return Ok(());
        } else if let Some(cause) = self.find_suspension_obstacle(node, is_down) {
            return Err(build_refusal("suspend", name, cause));
        }
        self.suspend_node(node);
        Ok(())
    }

    /// The majority keeps two sides of a network partition from removing each other.
    fn remove_dead_nodes(
        &mut self,
        names: &[String],
        is_down: impl Fn(NodeId) -> bool,
        is_incomplete: impl Fn(NodeId) -> bool,
    ) -> SqlResult<()> {
        let live_nodes = || self.current.nodes.iter().filter(|node| !self.is_removed(node.id));
        let up_count = live_nodes().filter(|node| !is_down(node.id)).count();
        let node_count = live_nodes().count();
        for name in names {
            let node = self.find_node(name)?;
            if self.is_removed(node) {
                continue;
            } else if !is_down(node) {
                return Err(
                    build_refusal("remove", name, "it is up").with_hint("Drain it instead.")
                );
            }
            self.raise_role(node, MemberRole::Dead);
            let is_unusable = |&other: &NodeId| self.is_removed(other) || is_incomplete(other);
            let is_lost = |replicas: &[NodeId]| replicas.iter().all(is_unusable);
            let mut partitions = self.get_read_layout().list_node_partitions(node);
            let cause = if 2 * up_count <= node_count {
                format!("only {up_count} of {node_count} nodes are reachable, which is no majority")
            } else if let Some(lost) = partitions.find(|partition| is_lost(&partition.replicas)) {
                format!(
                    "it has the last replica of partition {} that may have all its rows",
                    lost.id
                )
            } else {
                continue;
            };
            return Err(build_refusal("remove", name, &cause)
                .with_hint("Start the nodes that are down. A node can start on an empty disk."));
        }
        Ok(())
    }

    pub(crate) fn find_node(&self, name: &str) -> SqlResult<NodeId> {
        let member = self.members.values().find(|member| member.descriptor.name == name);
        member.map(|member| member.descriptor.id).ok_or_else(|| {
            SqlError::new(SqlState::UNDEFINED_OBJECT, format!("node \"{name}\" does not exist"))
        })
    }
}

pub(crate) fn build_refusal(action: &str, name: &str, cause: &str) -> SqlError {
    let message = format!("cannot {action} node {name}: {cause}");
    SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message)
}
