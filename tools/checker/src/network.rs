//! Network partitions: nftables in a network namespace of the checker's own, or else the nodes'
//! built-in packet filter.

use std::net::Ipv4Addr;

use anyhow::Result;
use itertools::Itertools;
use tokio::process::Command;

use crate::cluster::{Cluster, run_command};
use crate::history::{Fault, FaultKind};

const PARTITION_RULES: &str = "checker";

/// The proof that this process has left the machine's network. The firewall is changed only with it.
pub struct NetworkNamespace(());

impl NetworkNamespace {
    /// Moves the calling thread, and the threads and processes that it starts later, to a new
    /// network namespace with only a loopback interface. It needs Linux, root, `ip`, `nft` and `tc`.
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

    /// Drops the packets of each of `directions`: a list of source addresses and one of destinations.
    /// `name` identifies these rules.
    pub(crate) async fn drop_packets(&self, name: &str, directions: &[(&str, &str)]) -> Result<()> {
        let mut rules = directions.iter().map(|(source, destination)| {
            format!("ip saddr {{ {source} }} ip daddr {{ {destination} }} drop;")
        });
        let chain = format!("type filter hook input priority 0; {}", rules.join(" "));
        self.run_nft(&format!("table ip {name} {{ chain input {{ {chain} }}; }}")).await
    }

    pub(crate) async fn remove_rules(&self, name: &str) -> Result<()> {
        self.run_nft(&format!("delete table ip {name}")).await
    }

    /// Limits the traffic between the two `sides` to `bits_per_second` in each direction.
    pub(crate) async fn limit_bandwidth(
        &self,
        sides: [Vec<Ipv4Addr>; 2],
        bits_per_second: u64,
    ) -> Result<()> {
        // One packet of the loopback's usual size would occupy a slow link for seconds.
        self.run_program("ip link set lo mtu 1500").await?;
        self.run_program("tc qdisc add dev lo root handle 1: htb").await?;
        for (class, sources, destinations) in [(1, &sides[0], &sides[1]), (2, &sides[1], &sides[0])]
        {
            let rate = format!("rate {bits_per_second}bit quantum 1500");
            self.run_program(&format!(
                "tc class add dev lo parent 1: classid 1:{class} htb {rate}"
            ))
            .await?;
            self.run_program(&format!("tc qdisc add dev lo parent 1:{class} pfifo limit 100"))
                .await?;
            for (source, destination) in sources.iter().cartesian_product(destinations) {
                let filter = format!(
                    "tc filter add dev lo parent 1: protocol ip u32 \
                     match ip src {source} match ip dst {destination} flowid 1:{class}"
                );
                self.run_program(&filter).await?;
            }
        }
        Ok(())
    }

    pub(crate) async fn remove_bandwidth_limit(&self) -> Result<()> {
        self.run_program("tc qdisc del dev lo root").await?;
        self.run_program("ip link set lo mtu 65536").await
    }

    async fn run_program(&self, command_line: &str) -> Result<()> {
        let mut words = command_line.split(' ');
        run_command(Command::new(words.next().unwrap_or_default()).args(words)).await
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
    let directions = [(&*inside, &*outside), (&*outside, &*inside)];
    namespace.drop_packets(PARTITION_RULES, &directions[..if is_one_way { 1 } else { 2 }]).await
}

/// Ends the partition that [`partition_network`] has made.
pub async fn heal_network(cluster: &Cluster, namespace: Option<&NetworkNamespace>) -> Result<()> {
    match namespace {
        Some(namespace) => namespace.remove_rules(PARTITION_RULES).await,
        None => cluster.run_rumordb("cluster heal").await,
    }
}
