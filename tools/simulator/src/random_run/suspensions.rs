//! Long outages of single nodes, which are suspended by the timer or by an operator, and return in any phase.

use std::time::Duration;

use rand::RngExt;
use rand::seq::IndexedRandom;
use rumordb_replication::protocol::Request;
use rumordb_replication::{LayoutPhase, LayoutRequest, NodeState};
use rumordb_types::NodeId;

use super::Run;
use crate::cluster::{Cluster, list_names};

/// From this seed on, nodes are suspended.
pub const FIRST_SUSPENSION_SEED: u64 = 4_000_000_000;
pub(super) const SUSPENSION_TIMEOUT: Duration = Duration::from_secs(2);
/// Node and region counts.
pub(super) const SUSPENSION_SIZES: [(u16, u16); 7] =
    [(6, 3), (9, 3), (4, 1), (7, 3), (6, 2), (12, 3), (8, 4)];

impl Run {
    /// Starts an outage of a node, asks for a suspension, or ends the outages in the middle of a change.
    pub(super) fn advance_suspensions(&mut self) {
        let cluster = &mut self.cluster;
        let nodes = cluster.list_nodes();
        let [node, other] = [(); 2].map(|()| *nodes.choose(&mut cluster.random).unwrap());
        let Some(view) = cluster.get_view(node).cloned() else { return };
        let state = view.get_layout_state();
        let has_suspension = nodes.iter().any(|&node| state.is_suspended(node));
        if has_suspension && state.phase > LayoutPhase::Stable && cluster.random.random_bool(0.1) {
            tracing::info!(time = ?cluster.now, phase = %state.phase, "ending the outages");
            cluster.remove_faults();
            self.count_event("returns during a layout change", 1);
        } else if view.get_node_state(other) == NodeState::Down && view.check_serving().is_ok() {
            let request = LayoutRequest::SuspendNodes(list_names(&[other]));
            if cluster.random.random_bool(0.3) {
                tracing::info!(time = ?cluster.now, %node, ?request, "requesting a suspension");
                cluster.send_request(node, Request::ChangeLayout(request));
            }
        } else if cluster.random.random_bool(0.02) {
            tracing::info!(time = ?cluster.now, %node, "starting a long outage");
            match cluster.random.random_bool(0.7) {
                true => cluster.partition_nodes(&[node]),
                false => cluster.crash_node(node),
            }
        }
        self.count_event("steps with a suspended node", has_suspension.into());
    }

    /// Cuts a node off, which keeps writing, and checks that the others rebuild its replicas by themselves.
    pub(super) fn check_rebuild(&mut self) {
        let nodes = self.cluster.list_nodes();
        let node = *nodes.choose(&mut self.cluster.random).unwrap();
        let state = self.cluster.get_first_view().get_layout_state();
        if state.list_suspension_candidates(|other| other == node).is_empty() {
            return;
        }
        tracing::info!(time = ?self.cluster.now, %node, "waiting for a rebuild");
        self.cluster.partition_nodes(&[node]);
        let deadline = self.cluster.now + Duration::from_secs(60);
        let is_rebuilt = |cluster: &Cluster, node: NodeId| {
            nodes.iter().filter(|&&other| other != node).all(|&other| {
                let state = cluster.get_view(other).unwrap().get_layout_state();
                state.is_settled() && state.current.get_node(node).is_none()
            })
        };
        for step in 0.. {
            if is_rebuilt(&self.cluster, node) {
                break;
            }
            assert!(self.cluster.now < deadline, "expected a rebuild of node {node} within 60 s");
            self.advance_session(step % self.sessions.len());
            self.run_for(Duration::from_millis(300));
            self.check_stable_cuts();
            self.check_notices();
        }
        self.count_event("unattended rebuilds", 1);
        self.check_convergence();
    }
}
