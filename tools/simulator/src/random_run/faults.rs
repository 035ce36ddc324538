//! The random faults. Between two convergences at most one disk is erased, restored or damaged.

use std::time::Duration;

use rand::RngExt;
use rand::seq::IndexedRandom;
use rumordb_filesystem::MemoryFileSystem;
use rumordb_types::{Cut, NodeId};

use super::Run;
use crate::cluster::LinkLimit;
use crate::node::{Damage, Node};

/// From this seed on, the link of a region is sometimes too slow for its traffic.
pub const FIRST_SLOW_LINK_SEED: u64 = 3_000_000_000;

#[derive(Clone, Copy, Debug)]
enum Fault {
    RemoveFaults,
    LoseMessages,
    ReorderMessages,
    PartitionRegion,
    PartitionRegionOneWay,
    PartitionPair,
    PartitionNode,
    BreakLink,
    BreakIncomingLinks,
    FlapLinks,
    CutPower,
    Reboot,
    RebootAll,
    CutPowerInsideJob,
    CutPowerInsideBoot,
    KillProcess,
    RestartProcess,
    Pause,
    ShiftClock,
    SlowDisk,
    FailSync,
    FillDisk,
    CopyDisk,
    ReplaceDisk,
    DamageDisk,
}

const FAULT_WEIGHTS: [(Fault, u32); 25] = [
    (Fault::RemoveFaults, 6),
    (Fault::LoseMessages, 1),
    (Fault::ReorderMessages, 1),
    (Fault::PartitionRegion, 1),
    (Fault::PartitionRegionOneWay, 1),
    (Fault::PartitionPair, 1),
    (Fault::PartitionNode, 1),
    (Fault::BreakLink, 1),
    (Fault::BreakIncomingLinks, 1),
    (Fault::FlapLinks, 1),
    (Fault::CutPower, 1),
    (Fault::Reboot, 2),
    (Fault::RebootAll, 1),
    (Fault::CutPowerInsideJob, 2),
    (Fault::CutPowerInsideBoot, 1),
    (Fault::KillProcess, 1),
    (Fault::RestartProcess, 1),
    (Fault::Pause, 1),
    (Fault::ShiftClock, 1),
    (Fault::SlowDisk, 1),
    (Fault::FailSync, 1),
    (Fault::FillDisk, 1),
    (Fault::CopyDisk, 1),
    (Fault::ReplaceDisk, 2),
    (Fault::DamageDisk, 2),
];

impl Run {
    /// Returns the node that was chosen for the fault.
    pub(super) fn inject_fault(&mut self) -> NodeId {
        self.count_event("faults", 1);
        let cluster = &mut self.cluster;
        let nodes = cluster.list_nodes();
        let [node, other] = [(); 2].map(|()| *nodes.choose(&mut cluster.random).unwrap());
        let region = cluster.list_region_nodes(cluster.get_region(node));
        let fault = FAULT_WEIGHTS.choose_weighted(&mut cluster.random, |entry| entry.1).unwrap().0;
        let severity: f64 = cluster.random.random_range(0.02..1.0);
        let scale_duration = |milliseconds| Duration::from_millis(milliseconds).mul_f64(severity);
        let scale_count = |limit: f64| Some((limit * severity) as u32);
        tracing::info!(time = ?cluster.now, ?fault, %node, %other, severity, "injecting a fault");
        match fault {
            Fault::RemoveFaults => cluster.remove_faults(),
            Fault::LoseMessages => cluster.faults.loss_probability = 0.2 * severity,
            Fault::ReorderMessages => cluster.faults.jitter = scale_duration(100),
            Fault::PartitionRegion => cluster.partition_nodes(&region),
            Fault::PartitionRegionOneWay => {
                let is_outgoing = cluster.random.random();
                for &outside in nodes.iter().filter(|node| !region.contains(node)) {
                    let build_link =
                        |&inside| if is_outgoing { (inside, outside) } else { (outside, inside) };
                    cluster.faults.broken_links.extend(region.iter().map(build_link));
                }
            }
            Fault::PartitionPair => cluster.partition_nodes(&[node, other]),
            Fault::PartitionNode => cluster.partition_nodes(&[node]),
            Fault::BreakLink => cluster.faults.broken_links.extend([(node, other), (other, node)]),
            Fault::BreakIncomingLinks => cluster
                .faults
                .broken_links
                .extend(nodes.iter().step_by(2).map(|&other| (other, node))),
            Fault::FlapLinks => {
                cluster.partition_nodes(&[node]);
                cluster.faults.flapping_period = Some(scale_duration(5000));
            }
            Fault::CutPower => cluster.crash_node(node),
            Fault::Reboot => {
                cluster.crash_node(node);
                cluster.start_node(node);
            }
            Fault::RebootAll => {
                nodes.iter().for_each(|&node| cluster.crash_node(node));
                nodes.iter().for_each(|&node| cluster.start_node(node));
            }
            Fault::CutPowerInsideJob => {
                cluster.get_node(node).disk.schedule_power_loss(scale_count(100.0))
            }
            Fault::CutPowerInsideBoot => {
                cluster.kill_process(node);
                cluster.get_node(node).disk.schedule_power_loss(scale_count(16.0));
                cluster.start_node(node);
                cluster.start_node(node);
            }
            Fault::KillProcess => cluster.kill_process(node),
            Fault::RestartProcess => {
                // The process ends between a write and its synchronization.
                cluster.get_node(node).disk.set_sync_failing(true);
                self.run_for(scale_duration(200));
                self.cluster.kill_process(node);
                self.cluster.start_node(node);
            }
            Fault::Pause => cluster.pause_node(node, scale_duration(6000)),
            Fault::ShiftClock => {
                cluster.get_node(node).clock_offset = scale_duration(12 * 3_600_000)
            }
            Fault::SlowDisk => cluster.get_node(node).disk_delay = scale_duration(1000),
            Fault::FailSync => cluster.get_node(node).disk.set_sync_failing(true),
            Fault::FillDisk => cluster.get_node(node).disk.set_full(true),
            Fault::CopyDisk => {
                self.old_disk = Some((node, cluster.get_node(node).disk.copy_durable_state()))
            }
            Fault::ReplaceDisk => self.replace_disk(node),
            Fault::DamageDisk => self.damage_disk(node),
        }
        node
    }

    /// Sometimes limits the link of a random region, until the faults are removed.
    pub(super) fn limit_random_link(&mut self) {
        let cluster = &mut self.cluster;
        if cluster.faults.link_limit.is_none() && cluster.random.random_bool(0.03) {
            let bytes_per_second =
                cluster.random.random_range(1..20) * 1000 * cluster.nodes.len() as u64;
            let limit =
                LinkLimit { region_index: cluster.random.random_range(0..2), bytes_per_second };
            tracing::info!(time = ?cluster.now, ?limit, "limiting a link");
            cluster.faults.link_limit = Some(limit);
            self.count_event("limited links", 1);
        }
    }

    /// Returns the nodes whose disks are damaged, or were replaced since the last convergence.
    pub(super) fn list_lost_nodes(&self) -> Vec<NodeId> {
        let is_lost = |node: &&Node| {
            node.is_damaged
                || self.cluster.replaced_nodes.get(&node.id) >= Some(&self.convergence_time)
        };
        self.cluster.nodes.iter().filter(is_lost).map(|node| node.id).collect()
    }

    pub(super) fn can_lose_disk(&self) -> bool {
        !self.has_region_loss
            && self.cluster.layout.nodes.len() > 1
            && self.list_lost_nodes().is_empty()
    }

    /// Damages one file. A damaged commit log may lose unmirrored commits, as an old disk does.
    fn damage_disk(&mut self, id: NodeId) {
        let is_log = self.cluster.random.random_bool(0.3);
        if !self.can_lose_disk() {
            return;
        }
        if is_log {
            let disk = self.cluster.get_node(id).disk.copy_durable_state();
            self.cluster.replace_disk(id, disk);
            self.stable_cuts.remove(&id);
        }
        let (node, random) = (&mut self.cluster.nodes[usize::from(id.0)], &mut self.cluster.random);
        let paths = node.list_files(if is_log { "log/live" } else { "storage" });
        let Some(path) = paths.choose(random) else { return };
        let offset = random.random_range(0..node.get_file_length(path));
        let damages = [
            Damage::InvertByte(offset),
            Damage::InvertByte(offset),
            Damage::Truncate(offset),
            Damage::Remove,
        ];
        node.damage_file(path, *damages.choose(random).unwrap());
    }

    /// Restores the old disk, or erases that of `node`.
    fn replace_disk(&mut self, node: NodeId) {
        let is_empty = self.old_disk.is_none();
        let (node, disk) = self.old_disk.take().unwrap_or((node, MemoryFileSystem::default()));
        if !self.can_lose_disk() || self.cluster.removed_nodes.contains(&node) {
            return;
        }
        // An empty disk must not answer without the commits that were stable at every node.
        let mut lower_bound =
            self.stable_cuts.remove(&node).filter(|_| is_empty).unwrap_or_default();
        for other in self.cluster.list_nodes().into_iter().filter(|&other| other != node) {
            lower_bound
                .vector
                .meet(&self.stable_cuts.get(&other).unwrap_or(&Cut::default()).vector);
        }
        self.stable_cuts.insert(node, lower_bound);
        self.cluster.replace_disk(node, disk);
        self.cluster.start_node(node);
    }
}
