//! The node processes. They are children of the checker, so it sees every exit.

use std::fs::File;
use std::net::Ipv4Addr;
use std::path::{Path, PathBuf};
use std::process::{ExitStatus, Output, Stdio};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use futures::TryStreamExt;
use rustix::process::{Pid, Signal, kill_process};
use serde::Deserialize;
use tokio::process::{Child, Command};
use tokio_util::io::ReaderStream;

use crate::RunOptions;
use crate::nodes::{NodeList, read_entries};

/// The members of an entry of `cluster.json` for a node on this machine.
#[derive(Deserialize)]
pub struct NodeLocation {
    name: String,
    pub address: Ipv4Addr,
    pub http_address: String,
    pub data_directory: PathBuf,
}

/// Dropping it kills the processes.
pub struct Cluster {
    pub nodes: Arc<NodeList>,
    pub locations: Vec<NodeLocation>,
    binary: PathBuf,
    directory: PathBuf,
    processes: Vec<Option<Child>>,
}

impl Cluster {
    /// Creates the configuration and the data directories of a cluster whose nodes are stopped.
    pub async fn create(options: &RunOptions, name: &str, node_count: u16) -> Result<Self> {
        let directory = options.load.output_directory.join(name);
        ensure!(!directory.exists(), "{} exists; use a new output directory", directory.display());
        let mut cluster = Self {
            nodes: Arc::default(),
            locations: Vec::new(),
            binary: options.binary.clone(),
            directory,
            processes: Vec::new(),
        };
        // A random range keeps other clusters from taking the addresses of killed nodes.
        let address = Ipv4Addr::new(127, rand::random_range(128..200), rand::random(), 1);
        let arguments = format!(
            "cluster start --nodes {} --regions {} --first-address {address} \
             --threads 2 --memory-mib {}",
            node_count,
            options.region_count.min(node_count),
            options.node_memory_mib
        );
        cluster.run_rumordb(&arguments).await?;
        cluster.run_rumordb("cluster stop").await?;
        cluster.read_new_nodes()?;
        Ok(cluster)
    }

    /// Returns the nodes that have been added to `cluster.json` since the previous call.
    pub fn read_new_nodes(&mut self) -> Result<Vec<usize>> {
        let manifest = self.directory.join("cluster.json");
        let mut locations = read_entries::<NodeLocation>(&manifest)?;
        locations.retain(|location| self.nodes.find_node(&location.name).is_none());
        self.locations.extend(locations);
        self.processes.resize_with(self.locations.len(), || None);
        self.nodes.add_nodes(&manifest)
    }

    pub fn get_name(&self, node: usize) -> &str {
        &self.locations[node].name
    }

    pub fn get_directory(&self) -> &Path {
        &self.directory
    }

    pub fn spawn_node(&mut self, node: usize) -> Result<()> {
        let name = self.get_name(node);
        let log = File::options().create(true).append(true).open(self.get_log_path(node))?;
        let mut command = Command::new(&self.binary);
        command
            .args(["node", "--config"])
            .arg(self.directory.join("config").join(name).join("node.toml"));
        command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log).kill_on_drop(true);
        // A paused member of an orphaned process group would receive SIGHUP.
        self.processes[node] = Some(command.process_group(0).spawn()?);
        Ok(())
    }

    /// Sends `signal` to `node` if it runs.
    pub fn send_signal(&self, node: usize, signal: Signal) -> Result<()> {
        let pid = self.processes[node].as_ref().and_then(Child::id);
        match pid.and_then(|pid| Pid::from_raw(pid as i32)) {
            Some(pid) => Ok(kill_process(pid, signal)?),
            None => Ok(()),
        }
    }

    /// Sends `signal` to all of `nodes` at once, and waits until they have ended.
    pub async fn end_nodes(&mut self, nodes: &[usize], signal: Signal) -> Result<()> {
        nodes.iter().try_for_each(|&node| self.send_signal(node, signal))?;
        for &node in nodes {
            if let Some(mut process) = self.processes[node].take() {
                process.wait().await?;
            }
        }
        Ok(())
    }

    /// Returns the status and the last log line of `node` if it has ended by itself.
    pub fn take_exit(&mut self, node: usize) -> Result<Option<String>> {
        let status: Option<ExitStatus> =
            self.processes[node].as_mut().map(Child::try_wait).transpose()?.flatten();
        let Some(status) = status else { return Ok(None) };
        self.processes[node] = None;
        let log = std::fs::read_to_string(self.get_log_path(node))?;
        Ok(Some(format!("{status}: {}", log.lines().last().unwrap_or_default())))
    }

    /// Returns the hash of the canonical bytes of a stopped node's replica.
    pub async fn hash_export(&self, node: usize, partition: u32) -> Result<String> {
        let mut command = Command::new(&self.binary);
        command.args(["replica", "export", "--partition", &partition.to_string(), "--data-dir"]);
        command.arg(&self.locations[node].data_directory);
        let mut process = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn()?;
        let mut chunks =
            ReaderStream::with_capacity(process.stdout.take().context("no pipe")?, 1 << 16);
        let mut hasher = blake3::Hasher::new();
        while let Some(chunk) = chunks.try_next().await? {
            hasher.update(&chunk);
        }
        check_exit_status(&command, &process.wait_with_output().await?)?;
        ensure!(hasher.count() > 0, "the export is empty");
        Ok(hasher.finalize().to_string())
    }

    /// Runs `rumordb` with `arguments` on the directory of the cluster.
    pub async fn run_rumordb(&self, arguments: &str) -> Result<()> {
        let mut command = Command::new(&self.binary);
        command.args(arguments.split(' ')).arg("--data-dir").arg(&self.directory);
        run_command(command.kill_on_drop(true)).await
    }

    fn get_log_path(&self, node: usize) -> PathBuf {
        self.directory.join("logs").join(self.get_name(node)).with_extension("log")
    }
}

/// Runs `command`, and returns an error unless it succeeds.
pub async fn run_command(command: &mut Command) -> Result<()> {
    let output = command.output().await;
    let output = output.with_context(|| format!("cannot run {:?}", command.as_std()))?;
    check_exit_status(command, &output)
}

fn check_exit_status(command: &Command, Output { status, stderr, .. }: &Output) -> Result<()> {
    let message = String::from_utf8_lossy(stderr);
    ensure!(status.success(), "{:?} ended with {status}: {}", command.as_std(), message.trim());
    Ok(())
}
