//! Measures what one node sends at the reference ingest rate, and while the cluster is idle.

use std::time::Duration;

use rumordb_network::TrafficClass;
use rumordb_replication::MirrorPlacement;
use rumordb_types::NodeId;
use rustix::time::{ClockId, clock_gettime};

use crate::cluster::Traffic;
use crate::retail::RetailLoad;

pub const REFERENCE_ROWS_PER_SECOND: u64 = 60_000;

/// How the stores write. By default, a commit depends only on its store's earlier commits.
#[derive(Clone, Copy, Default, clap::Args)]
pub struct StoreBehavior {
    /// Makes each commit depend on a whole frontier, as after a read.
    #[arg(long = "read-before-write")]
    pub is_reading: bool,
    /// Sends each commit to one of two nodes, so that each store needs an origin at both.
    #[arg(long = "roam")]
    pub is_roaming: bool,
    /// Cuts region r0 off during the writes.
    #[arg(long = "cut-region")]
    pub is_region_cut: bool,
    /// Acknowledges each commit without a copy in another region.
    #[arg(long = "near-mirror")]
    pub has_near_mirrors: bool,
}

/// The means per node and second.
#[derive(Debug)]
pub struct NodeCost {
    pub message_count: u64,
    /// Pushes, forwards and their replies.
    pub delta_message_count: u64,
    pub byte_count: u64,
    pub mirror_byte_count: u64,
    pub delta_byte_count: u64,
    pub frontier_byte_count: u64,
    pub membership_byte_count: u64,
    /// Includes the simulator's own work, and excludes that of sockets and disks.
    pub cpu_time: Duration,
}

#[derive(Debug)]
pub struct ScalingReport {
    pub ingest: NodeCost,
    pub idle: NodeCost,
    /// The time from the last commit until it was stable at every node.
    pub staleness: Duration,
    /// The longest time during the writes for which a query at the last node lacked a commit.
    pub max_staleness: Duration,
    pub vector_entry_count: usize,
    /// The size of the stable cut in a task or a session token.
    pub cut_byte_count: usize,
}

/// Measures a cluster of `node_count` nodes in three regions, each of which has written in
/// `boot_count` boots.
pub fn measure_scaling(
    node_count: u16,
    boot_count: u32,
    rows_per_second: u64,
    behavior: StoreBehavior,
) -> ScalingReport {
    let placement =
        if behavior.has_near_mirrors { MirrorPlacement::Near } else { MirrorPlacement::default() };
    let mut load = RetailLoad::start(node_count, 3, placement);
    load.behavior = behavior;
    let write_for = |load: &mut RetailLoad, seconds| {
        load.write_rows(rows_per_second * seconds, Duration::from_secs(seconds))
    };
    for _ in 1..boot_count {
        write_for(&mut load, 1);
        load.wait_until_stable();
        load.cluster.list_nodes().into_iter().for_each(|node| load.cluster.crash_node(node));
        load.cluster.remove_faults();
        load.run_for(Duration::from_secs(5));
    }
    if boot_count > 1 {
        // The origins of the previous boot are retired once their nodes have written again.
        write_for(&mut load, 1);
        load.run_for(Duration::from_secs(20));
    }
    if behavior.is_region_cut {
        load.cluster.partition_nodes(&load.cluster.list_region_nodes("r0"));
        load.run_for(Duration::from_secs(8));
    }
    write_for(&mut load, 4);
    let mut max_staleness = Duration::ZERO;
    let ingest =
        measure_cost(&mut load, |load| max_staleness = measure_staleness(load, rows_per_second));
    load.cluster.remove_faults();
    let staleness = load.wait_until_stable();
    load.run_for(Duration::from_secs(3));
    let idle = measure_cost(&mut load, |load| load.run_for(Duration::from_secs(15)));
    let view = load.cluster.get_view(NodeId(0)).unwrap();
    let cut = view.get_stable_cut();
    ScalingReport {
        ingest,
        idle,
        staleness,
        max_staleness,
        vector_entry_count: cut.vector.iter().len(),
        cut_byte_count: postcard::to_vec(&view.get_bases().compact_cut(cut)).unwrap().len(),
    }
}

/// Writes for 3 s, and returns [`ScalingReport::max_staleness`].
fn measure_staleness(load: &mut RetailLoad, rows_per_second: u64) -> Duration {
    const STEPS_PER_SECOND: u32 = 20;
    let (mut samples, mut staleness) = (Vec::new(), Duration::ZERO);
    for _ in 0..3 * STEPS_PER_SECOND {
        samples.push((load.cluster.now, load.acknowledged.clone()));
        load.write_rows(
            rows_per_second.div_ceil(STEPS_PER_SECOND.into()),
            Duration::from_secs(1) / STEPS_PER_SECOND,
        );
        staleness = staleness.max(load.cluster.now - samples[0].0);
        let view = load.cluster.get_view(NodeId(load.cluster.nodes.len() as u16 - 1)).unwrap();
        samples.retain(|(_, commits)| !view.get_readable_cut().vector.covers(commits));
    }
    staleness
}

fn measure_cost(load: &mut RetailLoad, run: impl FnOnce(&mut RetailLoad)) -> NodeCost {
    let read_cpu_time = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap();
    load.cluster.traffic = Traffic::default();
    let (start_time, start_cpu_time) = (load.cluster.now, read_cpu_time());
    run(load);
    let divisor = load.cluster.nodes.len() as f64 * (load.cluster.now - start_time).as_secs_f64();
    let traffic = &load.cluster.traffic;
    let compute_rate = |count: u64| (count as f64 / divisor).round() as u64;
    let compute_class_rate = |class: Option<TrafficClass>| {
        compute_rate(
            traffic.class_byte_counts.get(&class.map(|class| class as u8)).copied().unwrap_or(0),
        )
    };
    NodeCost {
        message_count: compute_rate(traffic.message_count),
        delta_message_count: compute_rate(traffic.delta_message_count),
        byte_count: compute_rate(traffic.byte_count),
        mirror_byte_count: compute_class_rate(Some(TrafficClass::Commit)),
        delta_byte_count: compute_class_rate(Some(TrafficClass::Delta)),
        frontier_byte_count: compute_class_rate(Some(TrafficClass::Control)),
        membership_byte_count: compute_class_rate(None),
        cpu_time: (read_cpu_time() - start_cpu_time).div_f64(divisor),
    }
}
