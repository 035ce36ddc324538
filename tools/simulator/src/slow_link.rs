//! Measures replication over a link that has little more, or less, bandwidth than the live writes need.
//!
//! The link connects region `r0` with the two other regions. No node is configured with its speed.

use std::collections::VecDeque;
use std::time::Duration;

use rumordb_replication::MirrorPlacement;
use rumordb_types::{Cut, NodeId, VersionVector};

use crate::cluster::LinkLimit;
use crate::history::check_exports;
use crate::retail::RetailLoad;

const SECOND: Duration = Duration::from_secs(1);
const CALIBRATION_SECONDS: u32 = 10;
/// A run ends after this multiple of the time that the spare bandwidth needs for the backlog.
const TIMEOUT_FACTOR: f64 = 4.0;

/// The parameters of a run.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct SlowLinkOptions {
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    #[arg(long = "nodes", default_value_t = 6, value_parser = clap::value_parser!(u16).range(3..))]
    pub node_count: u16,
    /// The number of wide rows that all stores together write.
    #[arg(long, default_value_t = 3000, value_parser = clap::value_parser!(u64).range(1..))]
    pub rows_per_second: u64,
    /// The bandwidth of the link, as a multiple of what the live writes need.
    #[arg(long, default_value_t = 1.5)]
    pub bandwidth_ratio: f64,
    /// The duration of the partition before the measurement. With a bandwidth ratio of at most 1 there
    /// is no partition, and this is the duration of the overload.
    #[arg(long, default_value_t = 45)]
    pub fault_seconds: u32,
    /// Sets `mirror_placement` to `near`.
    #[arg(long = "near-mirrors")]
    pub has_near_mirrors: bool,
}

#[derive(Debug, Default)]
pub struct SlowLinkReport {
    /// The traffic of the live writes, in the direction that has more.
    pub live_bytes_per_second: u64,
    /// The time in which the spare bandwidth carries the deltas that the partition has delayed.
    pub expected_catch_up_time: Duration,
    /// The time from the heal until all replicas held the commits up to 2 s before. It is `None`
    /// after a timeout or an overload.
    pub catch_up_time: Option<Duration>,
    /// The highest age of a commit from outside `r0` that a query outside `r0` has lacked.
    pub max_outside_staleness: Duration,
    /// The most bytes that have waited for one direction of the link.
    pub max_queue_size: u64,
    /// The time from the last write until all replicas held all commits.
    pub convergence_time: Duration,
}

struct Run {
    load: RetailLoad,
    options: SlowLinkOptions,
    /// The acknowledged commits at the end of each of the last seconds.
    recent_commits: VecDeque<VersionVector>,
    /// The acknowledged commits from outside `r0` at each time, until all nodes outside `r0` read them.
    invisible_commits: VecDeque<(Duration, VersionVector)>,
    report: SlowLinkReport,
}

/// Panics if a commit fails, or if the replicas do not converge after the writes have stopped.
pub fn simulate_slow_link(options: SlowLinkOptions) -> SlowLinkReport {
    let placement =
        if options.has_near_mirrors { MirrorPlacement::Near } else { Default::default() };
    let load = RetailLoad::start_with_seed(options.node_count, 3, placement, options.seed);
    let (recent_commits, invisible_commits, report) = Default::default();
    let mut run = Run { load, options, recent_commits, invisible_commits, report };
    let (live_rate, delta_rate) = run.measure_live_traffic();
    let link_rate = live_rate * options.bandwidth_ratio;
    let limit = LinkLimit { region_index: 0, bytes_per_second: link_rate as u64 };
    run.report.live_bytes_per_second = live_rate as u64;
    run.load.cluster.faults.link_limit = Some(limit);
    if link_rate > live_rate {
        let backlog_size = delta_rate * f64::from(options.fault_seconds);
        run.report.expected_catch_up_time = SECOND.mul_f64(backlog_size / (link_rate - live_rate));
        run.reconcile_partition();
    } else {
        (0..options.fault_seconds).for_each(|_| run.write_for_one_second());
    }
    run.wait_for_convergence();
    SlowLinkReport { max_queue_size: run.load.cluster.traffic.max_link_queue_size, ..run.report }
}

impl Run {
    /// Returns the bytes per second of all traffic on the link, and of its deltas.
    fn measure_live_traffic(&mut self) -> (f64, f64) {
        self.load.cluster.faults.link_limit =
            Some(LinkLimit { region_index: 0, bytes_per_second: 1 << 30 });
        (0..3).for_each(|_| self.write_for_one_second());
        self.load.cluster.traffic = Default::default();
        (0..CALIBRATION_SECONDS).for_each(|_| self.write_for_one_second());
        let traffic = &self.load.cluster.traffic;
        let compute_rate = |[incoming, outgoing]: [u64; 2]| {
            incoming.max(outgoing) as f64 / f64::from(CALIBRATION_SECONDS)
        };
        (compute_rate(traffic.link_byte_counts), compute_rate(traffic.link_delta_byte_counts))
    }

    fn reconcile_partition(&mut self) {
        let region = self.load.cluster.list_region_nodes("r0");
        self.load.cluster.partition_nodes(&region);
        (0..self.options.fault_seconds).for_each(|_| self.write_for_one_second());
        self.load.cluster.faults.broken_links.clear();
        let heal_time = self.load.cluster.now;
        let timeout = self.report.expected_catch_up_time.mul_f64(TIMEOUT_FACTOR) + 10 * SECOND;
        while self.report.catch_up_time.is_none() && self.load.cluster.now < heal_time + timeout {
            self.write_for_one_second();
            let cluster = &self.load.cluster;
            let is_caught_up = cluster.is_held_everywhere(&self.recent_commits[0]);
            self.report.catch_up_time = is_caught_up.then(|| cluster.now - heal_time);
        }
    }

    fn write_for_one_second(&mut self) {
        self.load.write_rows(self.options.rows_per_second, SECOND);
        self.load.commit_latencies.clear();
        let (cluster, acknowledged) = (&self.load.cluster, &self.load.acknowledged);
        self.recent_commits.push_back(acknowledged.clone());
        self.recent_commits.drain(..self.recent_commits.len().saturating_sub(3));
        let is_outside = |node: &NodeId| cluster.get_region(*node) != "r0";
        let outside_commits =
            acknowledged.iter().filter(|(origin, _)| is_outside(&origin.get_node()));
        self.invisible_commits.push_back((cluster.now, outside_commits.collect()));
        let outside_nodes = cluster.list_nodes().into_iter().filter(is_outside);
        let cuts: Vec<_> = outside_nodes
            .map(|node| cluster.get_view(node).unwrap().choose_cut(&Cut::default(), 0).cut)
            .collect();
        self.invisible_commits
            .retain(|(_, commits)| cuts.iter().any(|cut| !cut.vector.covers(commits)));
        let staleness = self.invisible_commits.front().map(|&(time, _)| cluster.now - time);
        self.report.max_outside_staleness =
            self.report.max_outside_staleness.max(staleness.unwrap_or_default());
        tracing::info!(time = ?cluster.now, ?staleness, bytes = ?cluster.traffic.link_byte_counts, deltas = ?cluster.traffic.link_delta_byte_counts, missing = ?self.count_missing_commits());
    }

    /// Returns the number of acknowledged commits that the most lagging replica of each node lacks.
    fn count_missing_commits(&self) -> Vec<u64> {
        let count_node = |node| {
            let replicas = self.load.cluster.get_process(node).unwrap().storage.list_replicas();
            let count_replica = |(_, held): &(_, VersionVector)| {
                let commits = self.load.acknowledged.iter();
                commits.map(|(origin, end)| end.saturating_sub(held.get_sequence(origin))).sum()
            };
            replicas.iter().map(count_replica).max().unwrap_or(0)
        };
        self.load.cluster.list_nodes().into_iter().map(count_node).collect()
    }

    fn wait_for_convergence(&mut self) {
        let start_time = self.load.cluster.now;
        self.load.finish_requests();
        let (cluster, acknowledged) = (&mut self.load.cluster, &self.load.acknowledged);
        cluster.run_until("all replicas hold all commits", 3600 * SECOND, |cluster| {
            cluster.is_held_everywhere(acknowledged)
        });
        self.report.convergence_time = cluster.now - start_time;
        self.load.wait_until_stable();
        let (cluster, acknowledged) = (&self.load.cluster, &self.load.acknowledged);
        let mut partitions = cluster.layout.partitions.iter();
        assert!(partitions.all(|partition| check_exports(cluster, partition, acknowledged)));
    }
}
