//! Destroys a region after a cut, for each combination of members' roles, `mirror` settings and stopped replicas.
//!
//! A commit must survive if its node was in another region, awaited a remote mirror, or has reported no
//! unreplicated commit since. On a fast link, every commit must do so after [`BACKFILL_TIMEOUT`].

use std::time::Duration;

use rand::RngExt;
use rand::seq::IndexedRandom;
use rumordb_filesystem::MemoryFileSystem;
use rumordb_replication::protocol::Request;
use rumordb_replication::{LayoutRequest, MirrorPlacement};
use rumordb_types::{Cut, NodeId, VersionVector};

use super::Run;
use crate::cluster::list_names;
use crate::history::BASKET;

/// The runs of this seed and of all higher ones change the roles of members before they destroy a region.
pub const FIRST_MEMBER_ROLE_SEED: u64 = 10_000_000_000;

/// Node and region counts.
pub(super) const MEMBER_ROLE_SIZES: [(u16, u16); 7] =
    [(3, 3), (4, 2), (3, 2), (4, 3), (6, 2), (6, 3), (5, 2)];
const BACKFILL_TIMEOUT: Duration = Duration::from_secs(15);
/// A view counts the unreplicated commits of at most this long ago.
const VIEW_AGE: Duration = Duration::from_millis(1500);

impl Run {
    pub(super) fn run_member_roles(&mut self) {
        self.choose_mirror_placements();
        let nodes = self.cluster.list_nodes();
        let node = *nodes.choose(&mut self.cluster.random).unwrap();
        let name = self.cluster.get_region(node).to_owned();
        let mut expected = VersionVector::default();
        self.write_at_all_nodes(&name, 1000, &mut expected);
        let stopped_nodes = self.change_roles(node);
        let region = self.cluster.list_region_nodes(&name);
        self.cluster.partition_nodes(&region);
        stopped_nodes.into_iter().for_each(|node| self.cluster.start_node(node));
        let others: Vec<_> = nodes.into_iter().filter(|node| !region.contains(node)).collect();
        if others.len() > 1 && self.cluster.random.random() {
            let other = *others.choose(&mut self.cluster.random).unwrap();
            self.cluster.crash_node(other);
            self.count_event("stopped replicas outside the region", 1);
        }
        self.write_at_all_nodes(&name, 8000, &mut expected);
        self.cluster.faults.broken_links.clear();
        let is_link_fast = self.cluster.random.random();
        self.cluster.faults.reconciliation_delay =
            Duration::from_secs(if is_link_fast { 0 } else { 20 });
        self.write_at_all_nodes(&name, 12_000, &mut expected);
        if self.cluster.random.random() {
            self.run_for(BACKFILL_TIMEOUT);
            if is_link_fast {
                expected.join(&self.history.build_acknowledged_vector());
                self.count_event("backlogs that must survive", 1);
            }
        }
        for &node in &region {
            if self.cluster.get_view(node).is_some_and(|view| view.unreplicated_commit_count == 0) {
                expected.join(&self.history.build_node_vector(node, self.cluster.now - VIEW_AGE));
            }
            self.cluster.replace_disk(node, MemoryFileSystem::default());
            self.stable_cuts.remove(&node);
        }
        tracing::info!(time = ?self.cluster.now, ?region, ?expected, "destroying a region");
        self.count_event("commits that had to survive", expected.iter().map(|end| end.1).sum());
        self.run_for(Duration::from_secs(5));
        // The check of convergence requires these commits.
        self.cluster.mirrored_commits = expected;
        self.check_convergence();
        self.check_query_availability();
    }

    fn choose_mirror_placements(&mut self) {
        let probability = *[0.0, 0.5, 1.0].choose(&mut self.cluster.random).unwrap();
        for node in self.cluster.list_nodes() {
            if self.cluster.random.random_bool(probability) {
                self.cluster.get_node(node).mirror_placement = Some(MirrorPlacement::Near);
                self.cluster.kill_process(node);
                self.cluster.start_node(node);
            }
        }
        self.run_for(Duration::from_secs(5));
    }

    /// Adds nodes, or drains or suspends `node`. Returns the stopped nodes that start during the cut.
    fn change_roles(&mut self, node: NodeId) -> Vec<NodeId> {
        let other = self.cluster.list_nodes().into_iter().find(|&other| other != node).unwrap();
        let (event, request, stopped_nodes) = match self.cluster.random.random_range(0..5) {
            0 => return Vec::new(),
            1 => ("unstarted nodes", self.cluster.provision_nodes(3).1, Vec::new()),
            2 => {
                let (nodes, request) = self.cluster.provision_nodes(3);
                ("joining nodes", request, nodes)
            }
            3 => ("draining nodes", LayoutRequest::DrainNodes(list_names(&[node])), Vec::new()),
            _ => {
                self.cluster.crash_node(node);
                self.run_for(Duration::from_secs(6));
                ("returning nodes", LayoutRequest::SuspendNodes(list_names(&[node])), vec![node])
            }
        };
        tracing::info!(time = ?self.cluster.now, ?request, "requesting a layout change");
        let is_accepted =
            self.cluster.execute_request(other, Request::ChangeLayout(request)).is_ok();
        self.count_event(event, is_accepted.into());
        let limit = if stopped_nodes == [node] { 10_000 } else { 1000 };
        let duration = Duration::from_millis(self.cluster.random.random_range(0..limit));
        self.run_for(duration);
        stopped_nodes
    }

    /// Writes at each serving node for a random time below `max_milliseconds`. Adds the commits that must survive
    /// `region` to `expected`.
    fn write_at_all_nodes(
        &mut self,
        region: &str,
        max_milliseconds: u64,
        expected: &mut VersionVector,
    ) {
        let duration = Duration::from_millis(self.cluster.random.random_range(0..max_milliseconds));
        let end = self.cluster.now + duration;
        while self.cluster.now <= end {
            let node = *self.cluster.list_nodes().choose(&mut self.cluster.random).unwrap();
            let is_protected = |run: &Self| {
                let view =
                    run.cluster.get_view(node).filter(|view| view.check_serving().is_ok())?;
                let is_near = run.cluster.nodes[usize::from(node.0)].mirror_placement.is_some();
                Some(
                    run.cluster.get_region(node) != region
                        || !(is_near || view.lacks_remote_mirror),
                )
            };
            if let Some(was_protected) = is_protected(self) {
                let index =
                    self.history.start_write(&mut self.cluster, node, &Cut::default(), BASKET);
                let result = self.history.wait_for_outcome(&mut self.cluster, index);
                self.run_for(Duration::from_millis(1));
                if let (Ok(receipt), true) =
                    (result, was_protected && is_protected(self) == Some(true))
                {
                    expected.advance_origin(receipt.id.origin, receipt.id.sequence);
                }
            }
            self.run_for(Duration::from_millis(20));
        }
    }
}
