//! `admin add-node`: registers new nodes, and writes their configuration and keys.
//!
//! Operators with different copies of the directory derive the same next id. So the side of a network
//! partition without a majority skips some ids, and keys are written only once the reachable nodes
//! have had time to report another node with that id.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use clap::{Args, value_parser};
use rumordb_types::Value;
use rumordb_types::hash::hash_key;

use super::Location;
use super::connection::AdminConnection;
use crate::cluster::{LocalCluster, allocate_added_member};
use crate::config::{CONFIG_FILE, Member, NodeConfig, validate_members};
use crate::config_directory::{NodeFiles, describe_member, update_node_lists, write_manifest};
use crate::init::{Ports, build_member, parse_host};

/// The number of serving nodes, and of those that answer.
const QUORUM_SQL: &str = "SELECT count(*), count(replication.node) FROM system.layout \
    LEFT JOIN system.replication ON layout.node = replication.node WHERE role IN ('active', 'draining')";
/// The number of ids that a side without a majority skips.
const SKIPPED_ID_COUNTS: std::ops::Range<u16> = 100..1000;
/// The time in which a layout state reaches all connected nodes.
const PROPAGATION_TIME: Duration = Duration::from_secs(1);

#[derive(Args)]
pub struct AdditionOptions {
    /// The number of new nodes of a local cluster
    #[arg(long = "count", value_name = "N", default_value_t = 1, conflicts_with = "hosts")]
    #[arg(value_parser = value_parser!(u16).range(1..=1000))]
    node_count: u16,
    /// Their region [default: for each, the region with the fewest nodes]
    #[arg(long, conflicts_with = "hosts")]
    region: Option<String>,
    #[command(flatten)]
    ports: Ports,
    /// With --config-dir: each new machine with its region, such as db4.example.com=north
    #[arg(value_name = "HOST=REGION", value_parser = parse_host)]
    #[arg(conflicts_with = "local_directory", required_unless_present = "local_directory")]
    hosts: Vec<(String, String)>,
}

pub async fn add_nodes(location: &Location, options: AdditionOptions) -> Result<()> {
    match (&location.local_directory, &location.config_directory) {
        (Some(directory), _) => add_local_nodes(location, directory, options).await,
        (_, Some(directory)) => add_hosts(location, directory, options).await,
        _ => bail!(
            "a new node needs keys; set --config-dir to the directory that `rumordb init` wrote"
        ),
    }
}

async fn add_local_nodes(
    location: &Location,
    directory: &Path,
    options: AdditionOptions,
) -> Result<()> {
    let mut cluster = LocalCluster::open_locked(directory)?;
    let config_directory = cluster.get_config_directory();
    let mut addition = Addition::start(location, &config_directory)?;
    for _ in 0..options.node_count {
        let (index, region) = (addition.get_next_index()?, options.region.clone());
        addition.members.push(allocate_added_member(&addition.members, index, region)?);
    }
    addition.register_nodes().await?;
    cluster.add_nodes(addition.get_new_members(), &addition.files.password)?;
    addition.update_other_nodes()?;
    let names: Vec<_> = addition.get_new_members().iter().map(|member| &*member.name).collect();
    println!("added {}; `rumordb cluster start` starts them", names.join(", "));
    Ok(())
}

async fn add_hosts(location: &Location, directory: &Path, options: AdditionOptions) -> Result<()> {
    let mut addition = Addition::start(location, directory)?;
    let counts = AdminConnection::new(location)?.query_rows(QUORUM_SQL).await?;
    if 2 * counts[0][1].parse::<usize>()? <= counts[0][0].parse()? {
        // The number depends on the hosts, so that a repeated command derives the same ids.
        let hosts = options.hosts.iter().map(|(host, _)| Value::Text(host.clone()));
        let offset = hash_key(&Vec::from_iter(hosts)) % SKIPPED_ID_COUNTS.len() as u64;
        let skipped_count = SKIPPED_ID_COUNTS.start + offset as u16;
        addition.min_index = addition.get_next_index()?.saturating_add(skipped_count);
    }
    for (host, region) in options.hosts {
        let member = build_member(addition.get_next_index()?, region, host, options.ports);
        let is_same =
            |other: &&Member| !other.is_removed && other.build_address() == member.build_address();
        if let Some(Member { name, host, .. }) = addition.members.iter().find(is_same) {
            bail!("{host} is already node {name}; a second node on it needs other ports");
        }
        addition.members.push(Member { is_added: true, ..member });
    }
    addition.register_nodes().await?;
    let (members, mut nodes) = (addition.get_new_members(), location.read_manifest()?);
    nodes.retain(|node| !members.iter().any(|member| node["name"] == member.name));
    nodes.extend(members.iter().map(|member| describe_member(member, &addition.files.password)));
    write_manifest(directory, nodes)?;
    addition.update_other_nodes()?;
    crate::init::print_node_directories(directory, members);
    Ok(())
}

struct Addition<'a> {
    location: &'a Location,
    /// Holds the authority's key and one subdirectory for each node.
    directory: &'a Path,
    /// The files of an existing node, whose settings the new ones get.
    files: NodeFiles,
    /// The existing nodes, followed by the new ones.
    members: Vec<Member>,
    /// The lowest id of a new node.
    min_index: u16,
}

impl<'a> Addition<'a> {
    fn start(location: &'a Location, directory: &'a Path) -> Result<Self> {
        let nodes = location.read_manifest()?;
        let name = nodes[0]["name"].as_str().context("a node of cluster.json has no name")?;
        let files = NodeFiles::read(directory, name)?;
        Ok(Self { location, directory, members: files.config.nodes.clone(), files, min_index: 0 })
    }

    fn get_new_members(&self) -> &[Member] {
        &self.members[self.files.config.nodes.len()..]
    }

    fn get_next_index(&self) -> Result<u16> {
        let last_index = self.members.iter().map(|member| member.id.0).max();
        let next_index = last_index.and_then(|index| index.checked_add(1));
        Ok(next_index.context("all node ids have been used")?.max(self.min_index))
    }

    /// Adds the new nodes to the running cluster, and writes their directories.
    async fn register_nodes(&self) -> Result<()> {
        validate_members(&self.members)?;
        let mut arguments = Vec::new();
        for member in self.get_new_members() {
            let Member { id, name, region, host, peer_port, sql_port, .. } = member.clone();
            member.resolve_peer_address()?;
            arguments.extend([id.to_string(), name, region, host]);
            arguments.extend([peer_port, sql_port].map(|port| port.to_string()));
        }
        let mut connection = AdminConnection::new(self.location)?;
        connection.call_procedure("add_node", &arguments).await?;
        if self.location.local_directory.is_none() {
            // The repetition fails if a concurrent command has taken one of the ids.
            tokio::time::sleep(PROPAGATION_TIME).await;
            connection.call_procedure("add_node", &arguments).await?;
        }
        for member in self.get_new_members() {
            let (name, nodes) = (member.name.clone(), self.members.clone());
            let mut config =
                NodeConfig { name, nodes, listen_address: None, ..self.files.config.clone() };
            if config.data_directory.ends_with(&self.files.config.name) {
                config.data_directory.set_file_name(&member.name);
            }
            self.files.write_node(self.directory, &config)?;
        }
        Ok(())
    }

    /// This is the last step, because a repeated command derives the same nodes only until then.
    fn update_other_nodes(&self) -> Result<()> {
        update_node_lists(self.directory, |config| config.nodes.clone_from(&self.members))
            .with_context(|| format!("cannot add the new nodes to each {CONFIG_FILE}"))
    }
}
