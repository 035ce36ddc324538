//! Faults of a whole region: a saturated link, and the loss of all its disks.

use anyhow::{Context, Result, ensure};
use itertools::Itertools;
use rand::RngExt;
use rand::seq::IndexedRandom;
use rustix::process::Signal;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use super::FaultInjector;
use crate::disk;
use crate::history::{Fault, FaultKind, REPLICA_COUNT};
use crate::observer::check_commits_are_visible;

/// The range of the bandwidth of a saturated link, for each row that the clients write.
const BITS_PER_ROW: std::ops::Range<u64> = 50..400;
const MIN_BITS_PER_SECOND: u64 = 200_000;

impl FaultInjector<'_> {
    /// The checks treat the fault as a network partition, because the link can delay any message.
    pub(super) async fn saturate_link(&mut self) -> Result<()> {
        let namespace = self.namespace.context("a saturated link needs a network namespace")?;
        let nodes = self.choose_region();
        let rate = self.options.load.rows_per_second * self.random.random_range(BITS_PER_ROW);
        let rate = rate.max(MIN_BITS_PER_SECOND);
        let mut fault = Fault::new(FaultKind::SaturatedLink, nodes, self.recorder.get_time());
        fault.detail = format!("{rate} bit/s each way");
        let addresses = self.cluster.locations.iter().map(|location| location.address).enumerate();
        let (inside, outside): (Vec<_>, Vec<_>) =
            addresses.partition(|(node, _)| fault.nodes.contains(node));
        let sides = [inside, outside].map(|side| side.into_iter().map(|pair| pair.1).collect());
        namespace.limit_bandwidth(sides, rate).await?;
        self.sleep_randomly(2.0).await;
        self.sleep_randomly(2.0).await;
        namespace.remove_bandwidth_limit().await?;
        self.end_fault(fault);
        Ok(())
    }

    /// Kills the nodes of a region under load and empties their disks, at a time at which no acknowledged
    /// write may be lost. Returns whether the cluster has recovered in time.
    pub(super) async fn destroy_region(&mut self) -> Result<bool> {
        if usize::from(self.options.region_count) < REPLICA_COUNT {
            return Ok(true);
        }
        if !(self.finish_layout_change().await? && self.wait_for_recovery().await) {
            return Ok(false);
        }
        let nodes = self.choose_region();
        // The writes of an earlier suspension are replicated once they are visible.
        let check_copies = async || {
            self.check_remote_mirrors(&nodes).await?;
            let commits = self.recorder.collect_acknowledged_commits();
            while check_commits_are_visible(&self.cluster.nodes, self.recorder, &commits)
                .await
                .is_err()
            {
                self.check_remote_mirrors(&nodes).await?;
            }
            self.check_remote_mirrors(&nodes).await
        };
        if !self.wait_until(check_copies).await {
            return Ok(false);
        }
        let start_time = self.recorder.get_time();
        self.cluster.end_nodes(&nodes, Signal::KILL).await?;
        for &node in &nodes {
            disk::empty_directory(&self.cluster.locations[node].data_directory)?;
        }
        self.sleep_randomly(2.0).await;
        self.start_nodes(&nodes).await?;
        let has_recovered = self.wait_for_recovery().await;
        self.record_fault(FaultKind::DestroyedRegion, nodes, start_time, String::new());
        Ok(has_recovered)
    }

    /// Fails if one of `nodes` acknowledges commits without a copy in another region.
    async fn check_remote_mirrors(&self, nodes: &[usize]) -> Result<()> {
        for &node in nodes {
            let mut stream = TcpStream::connect(&self.cluster.locations[node].http_address).await?;
            stream.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").await?;
            let mut metrics = String::new();
            stream.read_to_string(&mut metrics).await?;
            let line =
                metrics.lines().find(|line| line.starts_with("rumordb_remote_mirror_suspended"));
            ensure!(line.is_some_and(|line| line.ends_with(" 0")), "node {node} reports {line:?}");
        }
        Ok(())
    }

    /// Returns the members in the region of a random member.
    fn choose_region(&mut self) -> Vec<usize> {
        let members = self.cluster.nodes.list_members();
        let get_region = |node: &usize| self.cluster.nodes.get_node(*node).region.clone();
        let region = members.choose(&mut self.random).map(get_region);
        members.into_iter().filter(|node| Some(get_region(node)) == region).collect_vec()
    }
}
