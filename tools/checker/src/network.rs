//! Network partitions: nftables in a network namespace of the checker's own, or else the nodes'
//! built-in packet filter.

use anyhow::Result;
use itertools::Itertools;
use tokio::process::Command;

use crate::cluster::{Cluster, run_command};
use crate::history::{Fault, FaultKind};

/// The proof that this process has left the machine's network. The firewall is changed only with it.
pub struct NetworkNamespace(());

impl NetworkNamespace {
    /// Moves the calling thread, and the threads and processes that it starts later, to a new
    /// network namespace with only a loopback interface. It needs Linux, root, `ip` and `nft`.
    pub fn enter() -> Result<Self> {
        #[cfg(target_os = "linux")]
        {
            use rustix::thread::{UnshareFlags, unshare_unsafe};
            // SAFETY: only `UnshareFlags::FILES` can invalidate the file descriptors of other threads.
            unsafe { unshare_unsafe(UnshareFlags::NEWNET) }?;
            let status =
                std::process::Command::new("ip").args(["link", "set", "lo", "up"]).status()?;
            anyhow::ensure!(status.success(), "`ip link set lo up` ended with {status}");
            Ok(Self(()))
        }
        #[cfg(not(target_os = "linux"))]
        anyhow::bail!("network namespaces need Linux")
    }

    async fn run_nft(&self, script: &str) -> Result<()> {
        run_command(Command::new("nft").arg(script)).await
    }
}

/// Drops the packets from the nodes of `fault` to the other side, and unless it is one-way also back.
pub async fn partition_network(
    cluster: &Cluster,
    namespace: Option<&NetworkNamespace>,
    fault: &Fault,
) -> Result<()> {
    let (side, is_one_way) = (&fault.nodes, fault.kind == FaultKind::OneWayPartition);
    let Some(namespace) = namespace else {
        let names = side.iter().map(|&node| cluster.get_name(node)).join(" ");
        return cluster.run_rumordb(&format!("cluster partition {names}")).await;
    };
    let [inside, outside] = [true, false].map(|is_inside| {
        let nodes = (0..cluster.locations.len())
            .filter(|node| side.contains(node) == is_inside && !fault.bridge_nodes.contains(node));
        nodes.map(|node| cluster.locations[node].address).join(", ")
    });
    let directions = [(&inside, &outside), (&outside, &inside)];
    let mut rules =
        directions[..if is_one_way { 1 } else { 2 }].iter().map(|(source, destination)| {
            format!("ip saddr {{ {source} }} ip daddr {{ {destination} }} drop;")
        });
    let chain = format!("type filter hook input priority 0; {}", rules.join(" "));
    namespace.run_nft(&format!("table ip checker {{ chain input {{ {chain} }}; }}")).await
}

/// Ends the partition that [`partition_network`] has made.
pub async fn heal_network(cluster: &Cluster, namespace: Option<&NetworkNamespace>) -> Result<()> {
    match namespace {
        Some(namespace) => namespace.run_nft("delete table ip checker").await,
        None => cluster.run_rumordb("cluster heal").await,
    }
}
