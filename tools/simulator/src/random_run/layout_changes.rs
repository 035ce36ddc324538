//! An operator who adds, drains and removes nodes at random, whatever faults are in effect.

use std::sync::Arc;
use std::time::Duration;

use rand::RngExt;
use rand::seq::IndexedRandom;
use rumordb_filesystem::MemoryFileSystem;
use rumordb_replication::protocol::Request;
use rumordb_replication::{LayoutRequest, MemberRole};
use rumordb_types::layout::REPLICA_COUNT;
use rumordb_types::{Cut, NodeId};

use super::Run;
use crate::cluster::list_names;
use crate::history::{BASKET, Write};
use crate::tables::REGISTER_COUNT;

/// The runs of this seed and of all higher ones have layout changes.
pub const FIRST_LAYOUT_CHANGE_SEED: u64 = 1_000_000_000;

/// From this seed on, a node that is removed as dead keeps its disk, and returns after its removal.
pub const FIRST_RETURNING_NODE_SEED: u64 = 2_000_000_000;

const REQUEST_PROBABILITY: f64 = 0.02;
const MAX_MEMBER_COUNT: usize = 12;

impl Run {
    /// Disposes of the machines that have been removed, and sometimes sends a request to a node.
    pub(super) fn advance_operator(&mut self) {
        for node in self.cluster.removed_nodes.clone() {
            if self.has_returning_nodes && self.cluster.dead_nodes.contains_key(&node) {
                if self.cluster.random.random_bool(REQUEST_PROBABILITY) {
                    tracing::info!(time = ?self.cluster.now, %node, "restarting a dead node");
                    self.cluster.crash_node(node);
                    self.cluster.start_node(node);
                }
            } else if self.cluster.mark_as_removed(node) {
                tracing::info!(time = ?self.cluster.now, %node, "erasing a removed node");
                self.cluster.crash_node(node);
                self.cluster.get_node(node).disk = Arc::default();
                self.count_event("removed nodes", 1);
            }
        }
        if !self.cluster.random.random_bool(REQUEST_PROBABILITY) {
            return;
        }
        let Some(request) = self.prepare_layout_request() else { return };
        let cluster = &mut self.cluster;
        let mut nodes = cluster.list_nodes();
        nodes.retain(|&node| {
            cluster.get_view(node).is_some_and(|view| view.check_serving().is_ok())
        });
        if let Some(&node) = nodes.choose(&mut cluster.random) {
            tracing::info!(time = ?cluster.now, %node, ?request, "requesting a layout change");
            cluster.send_request(node, Request::ChangeLayout(request));
        }
    }

    /// Adds nodes if too few are active for all draining ones to leave. It removes all faults.
    pub(super) fn replace_missing_nodes(&mut self) {
        self.cluster.remove_faults();
        self.run_for(Duration::from_secs(10));
        let members = self.cluster.get_first_view().get_layout_state().members.values();
        let active_count = members.filter(|member| member.role == MemberRole::Active).count();
        let node = self.cluster.list_nodes()[0];
        self.cluster.add_nodes(node, REPLICA_COUNT.saturating_sub(active_count) as u16);
    }

    /// Lets `node` acknowledge commits that no other node gets, and returns its disk.
    fn write_in_isolation(&mut self, node: NodeId) -> MemoryFileSystem {
        let broken_links = self.cluster.faults.broken_links.clone();
        self.cluster.partition_nodes(&[node]);
        for register in 0..REGISTER_COUNT {
            if self.cluster.get_process(node).is_some() {
                let writes = (Some(register), Vec::new());
                let index = self.history.start_transaction(
                    &mut self.cluster,
                    node,
                    &Cut::default(),
                    BASKET,
                    writes,
                );
                self.isolated_write_indices.push(index);
            }
            self.run_for(Duration::from_millis(500));
        }
        self.cluster.faults.broken_links = broken_links;
        self.cluster.get_node(node).disk.copy_durable_state()
    }

    /// Starts the dead nodes, and checks that the replicas get all that those wrote in isolation.
    pub(super) fn check_returning_nodes(&mut self) {
        let dead_nodes: Vec<_> = self.cluster.dead_nodes.keys().copied().collect();
        for &node in &dead_nodes {
            self.cluster.get_node(node).remove_disk_faults();
            self.cluster.start_node(node);
        }
        let writes = self.isolated_write_indices.iter().map(|&index| &self.history.writes[index]);
        let receipts =
            writes.filter(|write| dead_nodes.contains(&write.node)).filter_map(Write::get_receipt);
        let commits: Vec<_> = receipts.map(|receipt| receipt.id).collect();
        self.count_event("commits of dead nodes that were imported", commits.len() as u64);
        let vector = commits.iter().map(|commit| (commit.origin, commit.sequence)).collect();
        self.cluster.run_until(
            &format!("{vector:?} is imported"),
            Duration::from_secs(60),
            |cluster| {
                let stable = &cluster.get_first_view().get_stable_cut().vector;
                cluster.is_held_everywhere(&vector)
                    && stable.covers(&cluster.seals.select_valid_commits(&vector))
            },
        );
        self.check_convergence();
    }

    fn prepare_layout_request(&mut self) -> Option<LayoutRequest> {
        let nodes = self.cluster.list_nodes();
        let count = self.cluster.random.random_range(1..=3);
        let chosen: Vec<_> = nodes.sample(&mut self.cluster.random, count).copied().collect();
        match self.cluster.random.random_range(0..5) {
            0 | 1 if nodes.len() < MAX_MEMBER_COUNT => {
                let (added_nodes, request) = self.cluster.provision_nodes(count as u16);
                added_nodes.into_iter().for_each(|node| self.cluster.start_node(node));
                self.count_event("added nodes", count as u64);
                Some(request)
            }
            2 if self.can_lose_disk() => {
                let disk = if self.has_returning_nodes {
                    self.write_in_isolation(chosen[0])
                } else {
                    Default::default()
                };
                self.cluster.replace_disk(chosen[0], disk);
                self.stable_cuts.remove(&chosen[0]);
                self.run_for(Duration::from_secs(4));
                Some(LayoutRequest::RemoveDeadNodes(list_names(&chosen[..1])))
            }
            2 => None,
            _ => Some(LayoutRequest::DrainNodes(list_names(&chosen))),
        }
    }
}
