//! The random schedule of faults.
//!
//! Faults of processes and of the network follow each other closely and overlap. A disk fault starts
//! only when all earlier writes are visible everywhere, and the next fault waits for its node: a
//! write that was acknowledged by a node alone has no second copy yet, so it is not promised to
//! survive the loss of that disk.

mod layout;
mod regions;

use std::time::Duration;

use anyhow::{Result, bail};
use rand::RngExt;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rustix::process::Signal;
use tokio::time::{Instant, sleep, timeout};

pub use self::layout::{LayoutPlan, sample_replicas};
use crate::client::Recorder;
use crate::cluster::Cluster;
use crate::history::{Fault, FaultKind, ProcessExit};
use crate::network::{NetworkNamespace, heal_network, partition_network};
use crate::observer::{
    check_commits_are_visible, check_nodes_are_up, check_replicas_are_filled, open_connection,
    record_wait,
};
use crate::{Limits, RunOptions, disk};

const START_POLL_INTERVAL: Duration = Duration::from_millis(20);

pub struct FaultInjector<'a> {
    pub cluster: &'a mut Cluster,
    pub recorder: &'a Recorder,
    pub namespace: Option<&'a NetworkNamespace>,
    pub options: &'a RunOptions,
    pub limits: Limits,
    pub random: StdRng,
    pub layout_plan: LayoutPlan,
}

impl FaultInjector<'_> {
    /// Injects each kind of fault in turn, in random order, until the duration of the run has passed,
    /// each kind has occurred and each planned layout change has started. It stops early if the
    /// cluster does not recover.
    pub async fn inject_faults(&mut self) -> Result<()> {
        let deadline = Instant::now() + Duration::from_secs(self.options.load.duration_seconds);
        let mut kinds = self.options.faults.clone();
        kinds.retain(|&kind| !kind.needs_namespace() || self.namespace.is_some());
        let mut round = Vec::new();
        for fault_count in 0.. {
            if fault_count >= kinds.len()
                && Instant::now() >= deadline
                && self.layout_plan.is_empty()
            {
                break;
            }
            if round.is_empty() {
                round.clone_from(&kinds);
                round.shuffle(&mut self.random);
            }
            self.sleep_randomly(1.0).await;
            self.restart_exited_nodes().await?;
            if !(self.advance_layout().await? && self.inject_fault(round.pop()).await?) {
                return Ok(());
            }
        }
        self.finish_layout_change().await.map(drop)
    }

    /// Records and restarts the nodes that have ended by themselves.
    pub async fn restart_exited_nodes(&mut self) -> Result<()> {
        for node in self.cluster.nodes.list_members() {
            if let Some(status) = self.cluster.take_exit(node)? {
                self.record_exit(node, status);
                self.start_nodes(&[node]).await?;
            }
        }
        Ok(())
    }

    /// Starts `nodes` and waits until they accept connections.
    pub async fn start_nodes(&mut self, nodes: &[usize]) -> Result<()> {
        nodes.iter().try_for_each(|&node| self.cluster.spawn_node(node))?;
        for &node in nodes {
            if let Some(status) = self.wait_for_start(node).await? {
                self.record_exit(node, status.clone());
                bail!("node {} does not start: {status}", self.cluster.get_name(node));
            }
        }
        Ok(())
    }

    /// Returns whether the cluster has recovered in time.
    async fn inject_fault(&mut self, kind: Option<FaultKind>) -> Result<bool> {
        let Some(kind) = kind else { return Ok(true) };
        match kind {
            FaultKind::LayoutChange => self.start_random_layout_change().await,
            FaultKind::Suspension => self.suspend_and_resume_node().await,
            FaultKind::RollingRestart => self.restart_each_node().await,
            FaultKind::SaturatedLink => self.saturate_link().await.map(|()| true),
            FaultKind::DestroyedRegion => self.destroy_region().await,
            _ if kind.affects_disk() => Ok((!self.is_removing_dead_node()
                || self.finish_layout_change().await?)
                && self.wait_for_recovery().await
                && self.inject_disk_fault(kind).await?),
            _ => self.inject_transient_fault(kind).await.map(|()| true),
        }
    }

    /// Like an operator, it stops a node as soon as `system.nodes` shows that all are up.
    async fn restart_each_node(&mut self) -> Result<bool> {
        for node in self.cluster.nodes.list_members() {
            if !self.wait_until(async || check_nodes_are_up(&self.cluster.nodes).await).await {
                return Ok(false);
            }
            let start_time = self.recorder.get_time();
            self.cluster.end_nodes(&[node], Signal::TERM).await?;
            self.start_nodes(&[node]).await?;
            self.record_fault(FaultKind::RollingRestart, vec![node], start_time, String::new());
        }
        Ok(true)
    }

    async fn inject_transient_fault(&mut self, kind: FaultKind) -> Result<()> {
        let nodes = self.choose_nodes(kind);
        if !kind.affects_network() {
            return self.inject_process_fault(kind, nodes).await;
        }
        let mut fault = Fault::new(kind, nodes, self.recorder.get_time());
        if kind == FaultKind::PartialPartition {
            let mut others = self.cluster.nodes.list_members();
            fault.nodes.truncate(others.len() - 2);
            others.retain(|node| !fault.nodes.contains(node));
            let bridge_count = self.random.random_range(1..others.len());
            fault.bridge_nodes = others.sample(&mut self.random, bridge_count).copied().collect();
            fault.detail = format!("{:?} reach both sides", fault.bridge_nodes);
        }
        partition_network(self.cluster, self.namespace, &fault).await?;
        self.sleep_randomly(1.0).await;
        let inner_kind =
            if self.random.random_bool(0.7) { FaultKind::Kill } else { FaultKind::Pause };
        if self.random.random_bool(0.4) && self.options.faults.contains(&inner_kind) {
            let inner_nodes = self.choose_nodes(inner_kind);
            self.inject_process_fault(inner_kind, inner_nodes).await?;
        }
        self.sleep_randomly(1.0).await;
        heal_network(self.cluster, self.namespace).await?;
        self.end_fault(fault);
        Ok(())
    }

    async fn inject_process_fault(&mut self, kind: FaultKind, nodes: Vec<usize>) -> Result<()> {
        self.restart_exited_nodes().await?;
        let start_time = self.recorder.get_time();
        if kind == FaultKind::Kill {
            self.cluster.end_nodes(&nodes, Signal::KILL).await?;
            self.sleep_randomly(1.0).await;
            self.start_nodes(&nodes).await?;
        } else {
            nodes.iter().try_for_each(|&node| self.cluster.send_signal(node, Signal::STOP))?;
            self.sleep_randomly(1.0).await;
            nodes.iter().try_for_each(|&node| self.cluster.send_signal(node, Signal::CONT))?;
        }
        self.record_fault(kind, nodes, start_time, String::new());
        Ok(())
    }

    /// Returns whether the cluster has recovered from the fault.
    async fn inject_disk_fault(&mut self, kind: FaultKind) -> Result<bool> {
        let members = self.cluster.nodes.list_members();
        let node = members[self.random.random_range(0..members.len())];
        let directory = self.cluster.locations[node].data_directory.clone();
        let old_copy = self.cluster.get_directory().join("old_copy");
        if kind == FaultKind::OldDisk {
            let start_time = self.recorder.get_time();
            self.cluster.end_nodes(&[node], Signal::KILL).await?;
            disk::copy_directory(&directory, &old_copy)?;
            self.start_nodes(&[node]).await?;
            self.record_fault(FaultKind::Kill, vec![node], start_time, "to copy the disk".into());
            self.sleep_randomly(1.5).await;
            if !self.wait_for_recovery().await {
                return Ok(false);
            }
        }
        let start_time = self.recorder.get_time();
        self.cluster.end_nodes(&[node], Signal::KILL).await?;
        let mut detail = String::new();
        match kind {
            FaultKind::OldDisk => disk::copy_directory(&old_copy, &directory)?,
            FaultKind::DamagedFile => detail = disk::damage_file(&directory, &mut self.random)?,
            _ => disk::empty_directory(&directory)?,
        }
        self.sleep_randomly(0.3).await;
        self.cluster.spawn_node(node)?;
        if let Some(status) = self.wait_for_start(node).await? {
            // A node may refuse a damaged directory. The operator then empties it.
            if kind == FaultKind::DamagedFile && status.starts_with("exit status: 1:") {
                detail += &format!("; emptied after {status}");
            } else {
                self.record_exit(node, status);
            }
            disk::empty_directory(&directory)?;
            self.start_nodes(&[node]).await?;
        }
        // A joining node reports nothing about its recovery.
        let is_active = self.cluster.nodes.list_active_nodes().contains(&node);
        let has_recovered =
            (is_active || self.finish_layout_change().await?) && self.wait_for_recovery().await;
        self.record_fault(kind, vec![node], start_time, detail);
        Ok(has_recovered)
    }

    /// Returns one node, a region, the replicas of a partition, any subset, or for a kill all nodes.
    fn choose_nodes(&mut self, kind: FaultKind) -> Vec<usize> {
        let all_nodes = self.cluster.nodes.list_members();
        let get_region = |node| self.cluster.nodes.get_node(node).region.clone();
        let mut nodes = all_nodes.clone();
        nodes.shuffle(&mut self.random);
        let first_node = nodes[0];
        let single_node_weight = if kind.affects_network() { 2 } else { 5 };
        match self.random.random_range(0..10) {
            choice if choice < single_node_weight => nodes.truncate(1),
            ..7 => nodes.retain(|&node| get_region(node) == get_region(first_node)),
            7 => {
                let partitions: Vec<_> =
                    self.recorder.lock_history().partitions.values().cloned().collect();
                nodes = partitions.choose(&mut self.random).cloned().unwrap_or(nodes);
                nodes.retain(|node| all_nodes.contains(node));
            }
            9 if kind == FaultKind::Kill => {}
            _ => nodes.truncate(self.random.random_range(1..=all_nodes.len())),
        }
        if kind.affects_network() {
            nodes.truncate(all_nodes.len() - 1);
        }
        if kind == FaultKind::OneWayPartition && self.random.random() {
            nodes = all_nodes.into_iter().filter(|node| !nodes.contains(node)).collect();
        }
        nodes.sort_unstable();
        nodes
    }

    /// Returns whether all nodes are up, show all earlier writes and can read their replicas in time.
    async fn wait_for_recovery(&self) -> bool {
        let commits = self.recorder.collect_acknowledged_commits();
        let check = async || {
            check_commits_are_visible(&self.cluster.nodes, self.recorder, &commits).await?;
            check_replicas_are_filled(&self.cluster.nodes).await?;
            // Reading a replica can reveal damage, and so start another recovery.
            check_nodes_are_up(&self.cluster.nodes).await
        };
        self.wait_until(check).await
    }

    /// Records and returns whether `check` succeeds within the time for convergence.
    async fn wait_until(&self, check: impl AsyncFnMut() -> Result<()>) -> bool {
        record_wait(self.recorder, self.limits.convergence_time, check).await
    }

    /// Waits until `node` accepts connections, or returns its status if it ends.
    async fn wait_for_start(&mut self, node: usize) -> Result<Option<String>> {
        let time_limit = self.limits.convergence_time;
        let wait = async {
            loop {
                let status = self.cluster.take_exit(node)?;
                if status.is_some() || self.is_node_started(node).await {
                    return Ok(status);
                }
                sleep(START_POLL_INTERVAL).await;
            }
        };
        timeout(time_limit, wait).await?
    }

    /// A node that is joining or draining has also started if it refuses a connection with an error.
    async fn is_node_started(&self, node: usize) -> bool {
        let Err(error) = open_connection(&self.cluster.nodes.get_node(node)).await else {
            return true;
        };
        !self.cluster.nodes.list_active_nodes().contains(&node)
            && error.downcast_ref().and_then(tokio_postgres::Error::code).is_some()
    }

    /// Sleeps for up to `scale` times the longest phase of a fault.
    async fn sleep_randomly(&mut self, scale: f64) {
        let seconds = self.options.phase_seconds as f64 * scale * self.random.random::<f64>();
        sleep(Duration::from_secs_f64(seconds)).await;
    }

    fn record_fault(&self, kind: FaultKind, nodes: Vec<usize>, start_time: u64, detail: String) {
        self.end_fault(Fault { detail, ..Fault::new(kind, nodes, start_time) });
    }

    fn end_fault(&self, mut fault: Fault) {
        fault.end_time = self.recorder.get_time();
        let Fault { kind, nodes, start_time, end_time, detail, .. } = &fault;
        println!("{start_time:>7} to {end_time:>7} ms: {kind:?} {nodes:?} {detail}");
        self.recorder.lock_history().faults.push(fault);
    }

    fn record_exit(&self, node: usize, status: String) {
        let time = self.recorder.get_time();
        self.recorder.lock_history().exits.push(ProcessExit { node, time, status });
    }
}
