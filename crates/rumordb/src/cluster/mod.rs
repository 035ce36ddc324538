//! The `cluster` commands, which manage node processes on this machine.

mod addresses;
mod directory;
mod processes;

use std::net::Ipv4Addr;
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};

use anyhow::Result;
use clap::{Args, Subcommand, value_parser};
use futures::future::try_join_all;

pub use self::addresses::{allocate_added_member, choose_random_address, choose_store_address};
pub use self::directory::{LocalCluster, LocalNode};
use crate::sql_client::print_table;

#[derive(Subcommand)]
pub enum ClusterCommand {
    /// Create a cluster, or start those of its nodes that are not running
    Start {
        #[command(flatten)]
        location: ClusterLocation,
        #[command(flatten)]
        options: ClusterOptions,
    },
    /// Report which nodes are running
    Status(ClusterLocation),
    /// Stop all nodes and keep their data
    Stop(ClusterLocation),
    /// Drop all traffic between the given nodes and the others, until `heal`
    Partition {
        #[command(flatten)]
        location: ClusterLocation,
        /// The nodes or regions on one side, such as r0 or n1 n4
        #[arg(required = true, value_name = "NODE_OR_REGION")]
        side: Vec<String>,
    },
    /// End the network partition
    Heal(ClusterLocation),
}

#[derive(Args)]
pub struct ClusterLocation {
    /// The directory of the cluster
    #[arg(long = "data-dir", value_name = "DIR")]
    directory: PathBuf,
}

/// The settings of a new cluster.
#[derive(Args, Default)]
pub struct ClusterOptions {
    /// The number of nodes [default: 3]
    #[arg(long = "nodes", value_name = "N", value_parser = value_parser!(u16).range(1..=1000))]
    pub node_count: Option<u16>,
    /// The number of regions [default: 3, or N if that is less]
    #[arg(long = "regions", value_name = "R", value_parser = value_parser!(u16).range(1..))]
    pub region_count: Option<u16>,
    /// The number of query threads of each node [default: its share of the cores]
    #[arg(long = "threads", value_name = "COUNT")]
    pub thread_count: Option<NonZeroUsize>,
    /// The memory limit of each node [default: its share of half of the memory]
    #[arg(long = "memory-mib", value_name = "MIB")]
    pub memory_limit_mib: Option<usize>,
    /// The loopback address of the first node [default: 127.0.1.1, or a free one]
    #[arg(long, value_name = "ADDRESS")]
    pub first_address: Option<Ipv4Addr>,
}

pub async fn run_command(command: ClusterCommand) -> Result<()> {
    match command {
        ClusterCommand::Start { location, options } => {
            start_cluster(&location.directory, &options).await
        }
        ClusterCommand::Status(location) => {
            print_status(&LocalCluster::open(&location.directory)?).await
        }
        ClusterCommand::Stop(location) => {
            let stopped_count = LocalCluster::open(&location.directory)?.stop_nodes().await?;
            println!("stopped {stopped_count} nodes");
            Ok(())
        }
        ClusterCommand::Partition { location, side } => {
            LocalCluster::open(&location.directory)?.partition_network(&side)
        }
        ClusterCommand::Heal(location) => {
            LocalCluster::open(&location.directory)?.partition_network(&[])
        }
    }
}

async fn start_cluster(directory: &Path, options: &ClusterOptions) -> Result<()> {
    let mut cluster = LocalCluster::open_or_create(directory, options)?;
    let started_count = cluster.start_nodes().await?;
    println!("started {started_count} of {} nodes; connect with", cluster.nodes.len());
    println!("  psql {}", cluster.nodes[0].dsn);
    println!("{} lists all nodes", cluster.get_manifest_path().display());
    Ok(())
}

async fn print_status(cluster: &LocalCluster) -> Result<()> {
    let rows = cluster.nodes.iter().map(async |node| {
        let (pid, state) = match node.find_process()? {
            None => ("-".to_owned(), "stopped"),
            Some(pid) if node.is_serving_sql().await => (pid.to_string(), "running"),
            Some(pid) => (pid.to_string(), "unresponsive"),
        };
        anyhow::Ok(vec![
            node.name.clone(),
            node.region.clone(),
            node.address.clone(),
            pid,
            state.to_owned(),
        ])
    });
    print_table("", &["node", "region", "address", "pid", "state"], &try_join_all(rows).await?);
    Ok(())
}
