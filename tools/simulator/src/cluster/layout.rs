//! Adds and removes nodes, as an operator does.

use std::time::Duration;

use rand::RngExt;
use rumordb_replication::protocol::{Request, View};
use rumordb_replication::{LayoutRequest, MemberAddress, MemberRole};
use rumordb_types::{Layout, NodeId, SqlResult};

use super::{Cluster, PERIODIC_STEP_INTERVAL, Step};
use crate::node::Node;

impl Cluster {
    /// Creates `count` stopped machines and lists them in every node's configuration. Returns them
    /// and the request that adds them. They continue the sequence of [`Layout::build_uniform`].
    pub fn provision_nodes(&mut self, count: u16) -> (Vec<NodeId>, LayoutRequest) {
        let mut layout = Layout::build_uniform(self.nodes.len() as u16 + count, self.region_count);
        let descriptors = layout.nodes.split_off(self.nodes.len());
        let ids: Vec<_> = descriptors.iter().map(|descriptor| descriptor.id).collect();
        for &id in &ids {
            self.nodes.push(Node::new(id, Duration::from_secs(self.random.random_range(0..3600))));
            self.schedule_step(PERIODIC_STEP_INTERVAL, id, Step::Periodic);
        }
        let address = MemberAddress { host: String::new(), peer_port: 0, sql_port: 0 };
        let nodes = descriptors.into_iter().map(|descriptor| (descriptor, address.clone()));
        let request = LayoutRequest::AddNodes(nodes.collect());
        self.configured_state = self
            .configured_state
            .clone()
            .apply_request(request.clone(), |_| false, |_| false)
            .unwrap();
        (ids, request)
    }

    /// Adds `count` nodes by a request to `node`, and starts them.
    pub fn add_nodes(&mut self, node: NodeId, count: u16) -> Vec<NodeId> {
        let (ids, request) = self.provision_nodes(count);
        self.execute_request(node, Request::ChangeLayout(request)).unwrap();
        ids.iter().for_each(|&id| self.start_node(id));
        ids
    }

    /// Asks `node` to drain `drained_nodes`.
    pub fn drain_nodes(&mut self, node: NodeId, drained_nodes: &[NodeId]) -> SqlResult<()> {
        let request = LayoutRequest::DrainNodes(list_names(drained_nodes));
        self.execute_request(node, Request::ChangeLayout(request)).map(drop)
    }

    /// Tells `node` that `dead_nodes` are down for good.
    pub fn remove_dead_nodes(&mut self, node: NodeId, dead_nodes: &[NodeId]) -> SqlResult<()> {
        let request = LayoutRequest::RemoveDeadNodes(list_names(dead_nodes));
        self.execute_request(node, Request::ChangeLayout(request))?;
        self.replaced_nodes.extend(dead_nodes.iter().map(|&dead| (dead, self.now)));
        Ok(())
    }

    /// Records in the configuration files that `node` is removed. Returns false if they say so.
    pub fn mark_as_removed(&mut self, node: NodeId) -> bool {
        let role = &mut self.configured_state.members.get_mut(&node).unwrap().role;
        std::mem::replace(role, MemberRole::Removed) != MemberRole::Removed
    }

    /// Returns whether all members run with the same layout state, in which no change is in progress.
    pub fn is_layout_settled(&self) -> bool {
        let get_state = |node| self.get_view(node).map(|view| view.get_layout_state());
        let states: Vec<_> = self.list_nodes().into_iter().map(get_state).collect();
        states[0].is_some_and(|state| state.is_settled())
            && states.iter().all(|state| *state == states[0])
    }

    /// Returns the view of the member with the lowest id, which must be running.
    pub fn get_first_view(&self) -> &View {
        self.get_view(self.list_nodes()[0]).unwrap()
    }

    /// Follows the layout state in a new `view` of `node`.
    pub(super) fn observe_layout(&mut self, node: NodeId, view: &View) {
        let (state, layout) = (view.get_layout_state(), view.get_layout());
        let process = self.get_node(node).process.as_mut().unwrap();
        if std::sync::Arc::ptr_eq(&process.layout, layout) {
            return;
        }
        process.layout = layout.clone();
        process.membership.iter_mut().for_each(|membership| membership.set_members(layout));
        process.down_nodes.retain(|&other| layout.get_node(other).is_some());
        if state.current.version > self.layout.version {
            self.layout = state.current.clone();
        }
        let is_dead = |id: &NodeId| {
            state.members.get(id).is_some_and(|member| member.role == MemberRole::Dead)
        };
        // An operator learns of a removal from a node that takes statements.
        if view.check_serving().is_ok() {
            let removed =
                state.members.values().filter(|member| member.role >= MemberRole::Removed);
            self.removed_nodes.extend(removed.map(|member| member.descriptor.id));
            for &dead_node in state.members.keys().filter(|other| is_dead(other)) {
                self.dead_nodes.entry(dead_node).or_default();
            }
        } else if is_dead(&node) {
            self.dead_nodes.entry(node).or_default().get_or_insert(self.now);
        }
    }
}

pub fn list_names(nodes: &[NodeId]) -> Vec<String> {
    nodes.iter().map(|node| format!("n{node}")).collect()
}
