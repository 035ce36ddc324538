//! Starting, stopping and signalling the node processes of a local cluster.

use std::fs::File;
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use futures::future::{join_all, try_join_all};
use rustix::io::Errno;
use rustix::process::{Pid, Signal, kill_process};
use tokio::time::{sleep, timeout};
use tokio_postgres::error::SqlState;

use super::{LocalCluster, LocalNode};
use crate::config::read_text;
use crate::config_directory::write_private_file;
use crate::data_directory::find_node_process;
use crate::node::get_reload_marker_path;
use crate::sql_client::{connect_client, query_text};

/// The wait for the nodes to apply their `blocked_nodes_file`. A paused one does so when it resumes.
const RELOAD_TIMEOUT: Duration = Duration::from_millis(500);
/// The limit for a new process to recover its logs and accept a SQL connection.
const START_TIMEOUT: Duration = Duration::from_secs(300);

/// The limit for a process that was already running to accept a SQL connection.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(5);

/// The limit for the nodes to see each other as up. They cannot during a network partition.
const MEMBERSHIP_TIMEOUT: Duration = Duration::from_secs(10);

/// The limit for a process to end after each signal.
const STOP_TIMEOUT: Duration = Duration::from_secs(30);

const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// The process spawned for each node. They are killed if the start fails or is cancelled.
struct StartingProcesses(Vec<Option<Child>>);

impl Drop for StartingProcesses {
    fn drop(&mut self) {
        for child in self.0.iter_mut().flatten() {
            child.kill().and_then(|()| child.wait()).ok();
        }
    }
}

impl LocalCluster {
    /// Starts the nodes that are not running, waits until they serve SQL, and returns their number.
    pub async fn start_nodes(&mut self) -> Result<usize> {
        let mut children = StartingProcesses(self.nodes.iter().map(|_| None).collect());
        let starts = self.nodes.iter().zip(&mut children.0);
        try_join_all(starts.map(|(node, child)| self.start_node(node, child))).await?;
        let started_count = children.0.drain(..).flatten().count();
        for node in &mut self.nodes {
            node.pid = node.find_process()?.map(|pid| pid.as_raw_pid());
        }
        self.write_manifest()?;
        let waits = join_all(self.nodes.iter().map(LocalNode::wait_until_peers_are_up));
        if timeout(MEMBERSHIP_TIMEOUT, waits).await.is_err() {
            eprintln!("warning: some nodes are down, recovering or joining; see system.nodes");
        }
        Ok(started_count)
    }

    /// Stops all running nodes and returns their number.
    pub async fn stop_nodes(&self) -> Result<usize> {
        let were_running = try_join_all(self.nodes.iter().map(LocalNode::stop_process)).await?;
        Ok(were_running.into_iter().filter(|&was_running| was_running).count())
    }

    /// Blocks the traffic between the nodes or regions in `side` and all other nodes.
    pub fn partition_network(&self, side: &[String]) -> Result<()> {
        let has_name = |node: &LocalNode, name: &String| node.name == *name || node.region == *name;
        for name in side {
            ensure!(
                self.nodes.iter().any(|node| has_name(node, name)),
                "the cluster has no node or region {name:?}"
            );
        }
        let is_in_side = |node: &LocalNode| side.iter().any(|name| has_name(node, name));
        let get_marker_path = |node| get_reload_marker_path(&self.get_blocked_nodes_path(node));
        for node in &self.nodes {
            let other_side =
                self.nodes.iter().filter(|other| is_in_side(other) != is_in_side(node));
            let names: Vec<_> = other_side.map(|other| other.name.as_str()).collect();
            write_private_file(&self.get_blocked_nodes_path(node), &names.join(" "))?;
            write_private_file(&get_marker_path(node), "")?;
        }
        self.nodes.iter().try_for_each(|node| node.send_signal(Signal::USR1))?;
        let deadline = Instant::now() + RELOAD_TIMEOUT;
        for node in &self.nodes {
            while get_marker_path(node).exists()
                && Instant::now() < deadline
                && node.find_process()?.is_some()
            {
                std::thread::sleep(Duration::from_millis(1));
            }
        }
        Ok(())
    }

    /// Waits until `node` serves SQL. It spawns `child` whenever no process runs, because one that
    /// was just killed can hold its lock for a moment longer.
    async fn start_node(&self, node: &LocalNode, child: &mut Option<Child>) -> Result<()> {
        let start_time = Instant::now();
        loop {
            if child.is_none() && node.find_process()?.is_none() {
                *child = Some(self.spawn_node(node)?);
            }
            if node.is_serving_sql().await {
                return Ok(());
            }
            let log_path = self.get_log_path(node);
            if let Some(child) = child {
                if let Some(status) = child.try_wait()? {
                    let log = read_text(&log_path)?;
                    let message = log.rsplit("\nerror: ").next().unwrap_or_default().trim();
                    bail!(
                        "node {} ended with {status}; from {}: {message}",
                        node.name,
                        log_path.display()
                    );
                }
                ensure!(
                    start_time.elapsed() < START_TIMEOUT,
                    "node {} did not serve SQL within {START_TIMEOUT:?}; see {}",
                    node.name,
                    log_path.display()
                );
            } else if start_time.elapsed() > RESPONSE_TIMEOUT && node.find_process()?.is_some() {
                eprintln!("warning: node {} is running but does not respond", node.name);
                return Ok(());
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    /// The node gets its own process group, so that the terminal's signals do not reach it. It
    /// stays in this session: Linux applies thread priorities only within a session's autogroup.
    fn spawn_node(&self, node: &LocalNode) -> Result<Child> {
        let log_path = self.get_log_path(node);
        let log = File::options().append(true).create(true).open(&log_path);
        let log = log.with_context(|| format!("cannot open {}", log_path.display()))?;
        let mut command = Command::new(std::env::current_exe()?);
        command.args(["node", "--config"]).arg(self.get_config_path(node)).process_group(0);
        command.current_dir("/").stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
        command.spawn().with_context(|| format!("cannot spawn node {}", node.name))
    }
}

impl LocalNode {
    pub fn find_process(&self) -> Result<Option<Pid>> {
        find_node_process(&self.data_directory)
    }

    /// A node that refuses clients because it joins or leaves the cluster also counts.
    pub async fn is_serving_sql(&self) -> bool {
        let Ok(result) = timeout(RESPONSE_TIMEOUT, connect_client(&self.dsn)).await else {
            return false;
        };
        result.err().is_none_or(|error| {
            error.downcast_ref().and_then(tokio_postgres::Error::code)
                == Some(&SqlState::CANNOT_CONNECT_NOW)
        })
    }

    async fn wait_until_peers_are_up(&self) -> Result<()> {
        let client = connect_client(&self.dsn).await?;
        loop {
            let states = query_text(&client, "SELECT state FROM system.nodes").await;
            if states.is_ok_and(|rows| rows.iter().all(|row| row[0] == "up")) {
                return Ok(());
            }
            sleep(4 * POLL_INTERVAL).await;
        }
    }

    /// Stops the node's process, and returns whether there was one.
    pub(super) async fn stop_process(&self) -> Result<bool> {
        let Some(pid) = self.find_process()? else { return Ok(false) };
        for signal in [Signal::TERM, Signal::KILL] {
            self.send_signal(signal)?;
            // A paused process handles SIGTERM only after it resumes.
            self.send_signal(Signal::CONT)?;
            if let Ok(result) = timeout(STOP_TIMEOUT, self.wait_for_exit(pid)).await {
                return result.map(|()| true);
            }
        }
        bail!("node {} did not end after SIGKILL", self.name)
    }

    async fn wait_for_exit(&self, pid: Pid) -> Result<()> {
        while self.find_process()? == Some(pid) {
            sleep(POLL_INTERVAL).await;
        }
        // Linux releases the lock of an exiting process before it closes the listening sockets.
        #[cfg(target_os = "linux")]
        if let Ok(process) = rustix::process::pidfd_open(pid, rustix::process::PidfdFlags::empty())
        {
            // SAFETY: `process` owns its descriptor, which therefore stays open.
            let process = unsafe { tokio::io::unix::AsyncFd::register(process) }?;
            process.readable().await?.retain_ready();
        }
        Ok(())
    }

    fn send_signal(&self, signal: Signal) -> Result<()> {
        match self.find_process()?.map(|pid| kill_process(pid, signal)) {
            None | Some(Ok(()) | Err(Errno::SRCH)) => Ok(()),
            Some(Err(error)) => {
                Err(error).with_context(|| format!("cannot signal node {}", self.name))
            }
        }
    }
}
