//! The `init` command, which configures a new cluster of separate machines.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use rumordb_types::NodeId;

use crate::config::Member;
use crate::config_directory::{describe_member, write_cluster_files, write_manifest};

pub const DEFAULT_PORTS: Ports = Ports { sql_port: 5433, peer_port: 7433, http_port: 9433 };

#[derive(clap::Args)]
pub struct InitOptions {
    /// The new directory that receives one subdirectory per node
    #[arg(long = "output-dir", value_name = "DIR")]
    output_directory: PathBuf,
    /// The data directory on each machine
    #[arg(long = "data-dir", value_name = "DIR", default_value = "/var/lib/rumordb")]
    data_directory: PathBuf,
    #[command(flatten)]
    ports: Ports,
    /// The DNS name or IP address of each machine with its region, such as db1.example.com=north
    #[arg(required = true, value_name = "HOST=REGION", value_parser = parse_host)]
    hosts: Vec<(String, String)>,
}

#[derive(clap::Args, Clone, Copy)]
pub struct Ports {
    /// The TCP port for SQL clients
    #[arg(long, default_value_t = DEFAULT_PORTS.sql_port)]
    pub sql_port: u16,
    /// The TCP and UDP port for other nodes
    #[arg(long, default_value_t = DEFAULT_PORTS.peer_port)]
    peer_port: u16,
    /// The TCP port of /metrics and /ready
    #[arg(long, default_value_t = DEFAULT_PORTS.http_port)]
    http_port: u16,
}

impl Ports {
    pub fn from_member(&Member { sql_port, peer_port, http_port, .. }: &Member) -> Self {
        Self { sql_port, peer_port, http_port }
    }

    pub fn add_offset(self, offset: u16) -> Self {
        Self {
            sql_port: self.sql_port + offset,
            peer_port: self.peer_port + offset,
            http_port: self.http_port + offset,
        }
    }
}

pub fn parse_host(text: &str) -> Result<(String, String)> {
    let (host, region) = text.split_once('=').context("expected HOST=REGION")?;
    Ok((host.to_owned(), region.to_owned()))
}

pub fn run_init(options: InitOptions) -> Result<()> {
    let InitOptions { output_directory, data_directory, ports, hosts } = options;
    ensure!(hosts.len() <= usize::from(u16::MAX), "a cluster has at most {} nodes", u16::MAX);
    let members =
        (0..).zip(hosts).map(|(index, (host, region))| build_member(index, region, host, ports));
    let members: Vec<_> = members.collect();
    let password = write_cluster_files(&output_directory, &members, |config| {
        config.data_directory = data_directory.clone();
    })?;
    let nodes = members.iter().map(|member| describe_member(member, &password));
    write_manifest(&output_directory, nodes.collect())?;
    print_node_directories(&output_directory, &members);
    println!(
        "Nodes use port {} (TCP and UDP). Clients connect to any node, such as",
        ports.peer_port
    );
    println!("  {}", members[0].format_dsn("PASSWORD"));
    println!("cluster.json has the connection string of every node, with the password.");
    Ok(())
}

pub fn build_member(index: u16, region: String, host: String, ports: Ports) -> Member {
    let Ports { sql_port, peer_port, http_port } = ports;
    Member {
        id: NodeId(index),
        name: format!("n{index}"),
        region,
        host,
        peer_port,
        sql_port,
        http_port,
        is_added: false,
        is_removed: false,
    }
}

pub fn print_node_directories(output_directory: &Path, members: &[Member]) {
    println!("Copy each directory to its host, and run `rumordb node --config node.toml` there:");
    for member in members {
        println!("  {}  {}", output_directory.join(&member.name).display(), member.host);
    }
}
