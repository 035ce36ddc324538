//! The files of a local cluster.
//!
//! | path | contents |
//! | --- | --- |
//! | `cluster.json` | the manifest: each node's address, process id and connection string |
//! | `config/NODE/` | the node's configuration and keys |
//! | `logs/NODE.log` | its log |
//! | `NODE/` | its data directory |

use std::collections::BTreeSet;
use std::fs::File;
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rumordb_types::layout::REPLICA_COUNT;
use serde::{Deserialize, Serialize};

use super::ClusterOptions;
use super::addresses::{AddressReservation, allocate_members, reserve_addresses};
use crate::config::{
    CONFIG_FILE, MANIFEST_FILE, MIN_MEMORY_LIMIT_MIB, Member, NodeConfig, read_text,
};
use crate::config_directory::{
    create_private_directory, rewrite_addresses, update_node_lists, write_cluster_files,
    write_private_file,
};
use crate::resources;

const CONFIG_DIRECTORY: &str = "config";
const LOG_DIRECTORY: &str = "logs";
const BLOCKED_NODES_FILE: &str = "blocked_nodes";

/// The time that a killed process may keep its sockets after it has released its lock.
const SOCKET_CLOSE_DELAY: Duration = Duration::from_secs(1);

pub struct LocalCluster {
    pub nodes: Vec<LocalNode>,
    directory: PathBuf,
    /// Serializes the commands that start nodes.
    _lock: Option<File>,
    _reservation: Option<AddressReservation>,
}

#[derive(Serialize, Deserialize)]
struct Manifest {
    nodes: Vec<LocalNode>,
}

/// An entry of the manifest.
#[derive(Clone, Serialize, Deserialize)]
pub struct LocalNode {
    pub name: String,
    pub region: String,
    pub address: String,
    /// The node's most recent process. It is informational: commands use [`Self::find_process`].
    pub pid: Option<i32>,
    pub dsn: String,
    pub http_address: String,
    pub data_directory: PathBuf,
}

impl LocalNode {
    fn new(member: &Member, password: &str, cluster_directory: &Path) -> Self {
        Self {
            name: member.name.clone(),
            region: member.region.clone(),
            address: member.host.clone(),
            pid: None,
            dsn: member.format_dsn(password),
            http_address: member.format_address(member.http_port),
            data_directory: cluster_directory.join(&member.name),
        }
    }
}

fn lock_directory(directory: &Path) -> Result<File> {
    let lock = File::open(directory).and_then(|file| file.lock().map(|()| file));
    lock.with_context(|| format!("cannot lock {}", directory.display()))
}

impl LocalCluster {
    pub fn open(directory: &Path) -> Result<Self> {
        let path = directory.join(MANIFEST_FILE);
        ensure!(
            path.exists(),
            "{} holds no cluster; `rumordb cluster start` creates one",
            directory.display()
        );
        let Manifest { mut nodes } = serde_json::from_str(&read_text(&path)?)
            .with_context(|| format!("cannot parse {}", path.display()))?;
        ensure!(!nodes.is_empty(), "{} lists no nodes", path.display());
        let directory = directory.canonicalize()?;
        // The directory may have been moved or copied.
        nodes.iter_mut().for_each(|node| node.data_directory = directory.join(&node.name));
        Ok(Self { nodes, directory, _lock: None, _reservation: None })
    }

    /// Opens the cluster in `directory` and checks it against `options`, or creates it.
    pub fn open_or_create(directory: &Path, options: &ClusterOptions) -> Result<Self> {
        create_private_directory(directory)?;
        let lock = lock_directory(directory)?;
        let cluster = if directory.join(MANIFEST_FILE).exists() {
            let mut cluster = Self::open(directory)?;
            let config = NodeConfig::read_file(&cluster.get_config_path(&cluster.nodes[0]))?;
            cluster.check_options(options, &config)?;
            if options.first_address.is_none() && cluster.is_stopped()? {
                cluster.reclaim_addresses(&config)?;
            }
            cluster
        } else {
            Self::create_files(directory.canonicalize()?, options)?
        };
        create_private_directory(&directory.join(LOG_DIRECTORY))?;
        Ok(Self { _lock: Some(lock), ..cluster })
    }

    /// Opens the cluster in `directory` for a change of its nodes.
    pub fn open_locked(directory: &Path) -> Result<Self> {
        Ok(Self { _lock: Some(lock_directory(directory)?), ..Self::open(directory)? })
    }

    pub fn add_nodes(&mut self, members: &[Member], password: &str) -> Result<()> {
        self.nodes.retain(|node| members.iter().all(|member| member.name != node.name));
        self.nodes
            .extend(members.iter().map(|member| LocalNode::new(member, password, &self.directory)));
        self.write_manifest()
    }

    /// Stops the nodes with `names`, which the cluster has removed, and takes them out of the files.
    pub async fn remove_nodes(&mut self, names: &[String]) -> Result<()> {
        for node in Vec::from_iter(self.nodes.extract_if(.., |node| names.contains(&node.name))) {
            node.stop_process().await?;
            // `heal` no longer reaches the node, which may return to hand over its writes.
            write_private_file(&self.get_blocked_nodes_path(&node), "")?;
        }
        update_node_lists(&self.get_config_directory(), |config| config.mark_as_removed(names))?;
        self.write_manifest()
    }

    pub fn get_config_directory(&self) -> PathBuf {
        self.directory.join(CONFIG_DIRECTORY)
    }

    pub fn write_manifest(&self) -> Result<()> {
        let text = serde_json::to_string_pretty(&Manifest { nodes: self.nodes.clone() })?;
        write_private_file(&self.get_manifest_path(), &(text + "\n"))
    }

    pub fn get_manifest_path(&self) -> PathBuf {
        self.directory.join(MANIFEST_FILE)
    }

    pub fn get_config_path(&self, node: &LocalNode) -> PathBuf {
        self.get_config_directory().join(&node.name).join(CONFIG_FILE)
    }

    pub fn get_blocked_nodes_path(&self, node: &LocalNode) -> PathBuf {
        self.get_config_path(node).with_file_name(BLOCKED_NODES_FILE)
    }

    pub fn get_log_path(&self, node: &LocalNode) -> PathBuf {
        self.directory.join(LOG_DIRECTORY).join(&node.name).with_extension("log")
    }

    fn create_files(directory: PathBuf, options: &ClusterOptions) -> Result<Self> {
        let node_count = options.node_count.unwrap_or(REPLICA_COUNT as u16);
        let region_count = options.region_count.unwrap_or(node_count.min(REPLICA_COUNT as u16));
        ensure!(
            region_count <= node_count,
            "--regions {region_count} exceeds the number of nodes, {node_count}"
        );
        let core_share = resources::get_core_count().get().div_ceil(node_count.into());
        let memory_share = resources::compute_default_memory_mib() / usize::from(node_count);
        let memory_limit_mib =
            options.memory_limit_mib.unwrap_or(memory_share.max(MIN_MEMORY_LIMIT_MIB));
        ensure!(
            memory_limit_mib >= MIN_MEMORY_LIMIT_MIB,
            "--memory-mib must be at least {MIN_MEMORY_LIMIT_MIB}"
        );

        let (members, reservation) =
            allocate_members(node_count, region_count, options.first_address)?;
        let password =
            write_cluster_files(&directory.join(CONFIG_DIRECTORY), &members, |config| {
                config.data_directory = Path::new("../..").join(&config.name);
                config.thread_count = options.thread_count.or(NonZeroUsize::new(core_share));
                config.memory_limit_mib = Some(memory_limit_mib);
                config.blocked_nodes_file = Some(BLOCKED_NODES_FILE.into());
            })?;
        let nodes =
            members.iter().map(|member| LocalNode::new(member, &password, &directory)).collect();
        let cluster = Self { nodes, directory, _lock: None, _reservation: Some(reservation) };
        cluster.write_manifest()?;
        Ok(cluster)
    }

    fn is_stopped(&self) -> Result<bool> {
        let processes = self.nodes.iter().map(LocalNode::find_process);
        Ok(processes.collect::<Result<Vec<_>>>()?.iter().all(Option::is_none))
    }

    fn count_regions(&self) -> usize {
        self.nodes.iter().map(|node| &node.region).collect::<BTreeSet<_>>().len()
    }

    /// Reserves the addresses of a stopped cluster, or moves it if another has taken them.
    fn reclaim_addresses(&mut self, config: &NodeConfig) -> Result<()> {
        self._reservation = [Duration::ZERO, SOCKET_CLOSE_DELAY].into_iter().find_map(|delay| {
            std::thread::sleep(delay);
            reserve_addresses(&config.nodes).ok()
        });
        if self._reservation.is_some() {
            return Ok(());
        }
        let (mut members, reservation) = allocate_members(config.nodes.len() as u16, 1, None)?;
        for (member, Member { region, is_added, is_removed, .. }) in
            members.iter_mut().zip(config.nodes.clone())
        {
            *member = Member { region, is_added, is_removed, ..member.clone() };
        }
        self._reservation = Some(reservation);
        eprintln!("warning: the cluster's addresses are in use; it moves to {}", members[0].host);
        let password = config.read_password()?;
        self.nodes = members
            .iter()
            .filter(|member| !member.is_removed)
            .map(|member| LocalNode::new(member, &password, &self.directory))
            .collect();
        self.write_manifest()?;
        rewrite_addresses(&self.get_config_directory(), &members)
    }

    /// Fails if `options` asks for other settings than the cluster was created with.
    fn check_options(&self, options: &ClusterOptions, config: &NodeConfig) -> Result<()> {
        let format_value = |value: Option<usize>| value.map(|value| value.to_string());
        for (option, requested, actual) in [
            (
                "--nodes",
                format_value(options.node_count.map(usize::from)),
                format_value(Some(self.nodes.len())),
            ),
            (
                "--regions",
                format_value(options.region_count.map(usize::from)),
                format_value(Some(self.count_regions())),
            ),
            (
                "--threads",
                format_value(options.thread_count.map(usize::from)),
                format_value(config.thread_count.map(usize::from)),
            ),
            (
                "--memory-mib",
                format_value(options.memory_limit_mib),
                format_value(config.memory_limit_mib),
            ),
            (
                "--first-address",
                options.first_address.map(|address| address.to_string()),
                Some(self.nodes[0].address.clone()),
            ),
        ] {
            ensure!(
                requested.is_none() || requested == actual,
                "the cluster in {} was created with {option} {}; omit {option} or use a new directory",
                self.directory.display(),
                actual.unwrap_or_default()
            );
        }
        Ok(())
    }
}
