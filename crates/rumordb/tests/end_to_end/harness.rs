//! Local clusters of real node processes, and the faults that tests inject into them.

use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::fmt::Debug;
use std::net::Ipv4Addr;
use std::path::{Path, PathBuf};
use std::process::{Command, Output};
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::SinkExt;
use rustix::process::{Pid, Signal, kill_process};
use serde::Deserialize;
use tempfile::TempDir;
use tokio_postgres::{Client, NoTls, SimpleQueryMessage};

/// The limit for any expected change, generous enough for a debug build on two busy cores.
pub const WAIT_TIMEOUT: Duration = Duration::from_secs(120);

const POLL_INTERVAL: Duration = Duration::from_millis(100);
const LOG_TAIL_LINE_COUNT: usize = 20;

/// A running cluster in a temporary directory. Node `index` is in region `index % region_count`.
///
/// Dropping it ends the processes and removes the directory. If the test has failed, it first
/// prints the end of each node's log.
pub struct Cluster {
    directory: TempDir,
}

/// An entry of `cluster.json`.
#[derive(Clone, Debug, Deserialize)]
pub struct Node {
    pub name: String,
    pub region: String,
    pub address: String,
    pub pid: i32,
    pub dsn: String,
    pub http_address: String,
    pub data_directory: PathBuf,
}

impl Cluster {
    /// Starts a cluster and waits until all of its nodes are up.
    pub async fn start(node_count: usize, region_count: usize) -> Self {
        Self::start_with_options(node_count, region_count, 1024, &[]).await
    }

    /// Starts a cluster whose nodes have `memory_mib` each, and the variables in `environment`.
    pub async fn start_with_options(
        node_count: usize,
        region_count: usize,
        memory_mib: usize,
        environment: &[(&str, &Path)],
    ) -> Self {
        let cluster = Self { directory: TempDir::with_prefix("rumordb-test-").unwrap() };
        // A random range keeps other tests from taking the addresses of killed nodes.
        let address = Ipv4Addr::new(127, rand::random_range(1..128), rand::random(), 1);
        let arguments = format!(
            "--nodes {node_count} --regions {region_count} --first-address {address} \
             --threads 2 --memory-mib {memory_mib}"
        );
        let mut command = cluster.build_cluster_command("start");
        command.args(arguments.split(' ')).envs(environment.iter().copied());
        run_successfully(command).await;
        cluster.wait_until_up().await;
        cluster
    }

    /// Returns the cluster's directory. Tests may put their own files there.
    pub fn get_directory(&self) -> &Path {
        self.directory.path()
    }

    pub fn list_nodes(&self) -> Vec<Node> {
        let text = std::fs::read_to_string(self.get_directory().join("cluster.json")).unwrap();
        serde_json::from_str::<BTreeMap<String, Vec<Node>>>(&text).unwrap().remove("nodes").unwrap()
    }

    pub fn get_node(&self, index: usize) -> Node {
        self.list_nodes().into_iter().find(|node| node.name == format!("n{index}")).unwrap()
    }

    pub fn read_log(&self, node: &Node) -> String {
        std::fs::read_to_string(self.get_directory().join(format!("logs/{}.log", node.name)))
            .unwrap()
    }

    pub async fn connect_client(&self, index: usize) -> Client {
        let dsn = self.get_node(index).dsn;
        let (client, connection) = tokio_postgres::connect(&dsn, NoTls).await.unwrap();
        tokio::spawn(connection);
        client
    }

    /// Sends SIGKILL to the running nodes with `indices`, and waits until they have ended.
    pub async fn kill_nodes(&self, indices: &[usize]) {
        indices.iter().for_each(|&index| self.send_signal(index, Signal::KILL));
        wait_until("the killed nodes have ended", async || {
            let states = self.list_process_states().await;
            indices.iter().all(|&index| states[index] == "stopped")
        })
        .await;
    }

    /// Signals a running node: `Signal::STOP` pauses it, and `Signal::CONT` resumes it.
    pub fn send_signal(&self, index: usize, signal: Signal) {
        kill_process(Pid::from_raw(self.get_node(index).pid).unwrap(), signal).unwrap();
    }

    /// Starts all nodes that are not running, and waits until they accept connections.
    pub async fn restart_nodes(&self) {
        self.run_cluster_command("start", [""; 0]).await;
    }

    /// Stops all nodes cleanly.
    pub async fn stop_nodes(&self) {
        self.run_cluster_command("stop", [""; 0]).await;
    }

    /// Silently drops the traffic between the nodes in `side` and all others, also across restarts.
    /// Returns when the first node of `side` considers the others down.
    pub async fn partition_network(&self, side: &[usize]) {
        let nodes = self.list_nodes();
        self.run_cluster_command("partition", side.iter().map(|&index| &nodes[index].name)).await;
        let others: Vec<_> = (0..nodes.len()).filter(|index| !side.contains(index)).collect();
        self.wait_for_state(side[0], &others, "down").await;
    }

    pub async fn heal_network(&self) {
        self.run_cluster_command("heal", [""; 0]).await;
    }

    /// Waits until `system.nodes` at node `observer` shows `state` for all nodes with `indices`.
    pub async fn wait_for_state(&self, observer: usize, indices: &[usize], state: &str) {
        let client = self.connect_client(observer).await;
        let expected: Vec<_> = indices.iter().map(|index| format!("n{index}|{state}")).collect();
        wait_until(&format!("n{observer} shows {expected:?}"), async || {
            let rows = try_query_lines(&client, "SELECT node, state FROM system.nodes").await;
            rows.is_ok_and(|rows| expected.iter().all(|row| rows.contains(row)))
        })
        .await;
    }

    /// Waits until every node considers every node up.
    pub async fn wait_until_up(&self) {
        let indices: Vec<_> =
            self.list_nodes().iter().map(|node| node.name[1..].parse().unwrap()).collect();
        for &observer in &indices {
            self.wait_for_state(observer, &indices, "up").await;
        }
    }

    /// Waits until all replicas of each partition have the same digest in two consecutive polls.
    /// Returns the node indices of each partition's replicas.
    pub async fn wait_until_converged(&self) -> BTreeMap<u32, Vec<usize>> {
        self.wait_until_up().await;
        let client = self.connect_client(0).await;
        let replica_count = self.list_nodes().len().min(3);
        let sql = "SELECT partition_id, node, digest FROM system.replicas ORDER BY 1, 2";
        let mut rows = Vec::new();
        wait_until("the replicas have converged", async || {
            let previous_rows = std::mem::replace(&mut rows, query_rows(&client, sql).await);
            let is_identical = |replicas: &[Vec<String>]| {
                replicas.len() == replica_count
                    && replicas.iter().all(|row| row[2] == replicas[0][2])
            };
            rows == previous_rows
                && rows.chunk_by(|left, right| left[0] == right[0]).all(is_identical)
        })
        .await;
        let mut partitions = BTreeMap::<_, Vec<_>>::new();
        for row in rows {
            partitions
                .entry(row[0].parse().unwrap())
                .or_default()
                .push(row[1][1..].parse().unwrap());
        }
        partitions
    }

    /// Waits for convergence, stops the cluster, and asserts that replicas export identical bytes.
    pub async fn assert_identical_exports(&self) {
        let partitions = self.wait_until_converged().await;
        assert!(!partitions.is_empty());
        self.stop_nodes().await;
        for (partition, indices) in partitions {
            let expected = self.export_replica(indices[0], partition).await;
            assert!(!expected.is_empty());
            for &index in &indices[1..] {
                let is_identical = self.export_replica(index, partition).await == expected;
                assert!(
                    is_identical,
                    "partition {partition} differs on n{} and n{index}",
                    indices[0]
                );
            }
        }
    }

    /// Returns the canonical bytes of a stopped node's replica.
    pub async fn export_replica(&self, index: usize, partition: u32) -> Vec<u8> {
        let mut command =
            build_command(["replica", "export", "--partition", &partition.to_string()]);
        command.arg("--data-dir").arg(self.get_node(index).data_directory);
        run_successfully(command).await.stdout
    }

    /// Returns the last column of `cluster status`, by node index.
    pub async fn list_process_states(&self) -> Vec<String> {
        let status = self.run_cluster_command("status", [""; 0]).await;
        status.lines().skip(1).map(|line| line.rsplit(' ').next().unwrap().to_owned()).collect()
    }

    /// Returns the command `rumordb cluster <action>` for this cluster.
    pub fn build_cluster_command(&self, action: &str) -> Command {
        let mut command = build_command(["cluster", action, "--data-dir"]);
        command.arg(self.get_directory());
        command
    }

    /// Returns the command `rumordb admin <arguments>` for this cluster.
    pub fn build_admin_command(&self, arguments: &str) -> Command {
        let mut command = build_command(["admin"].into_iter().chain(arguments.split(' ')));
        command.arg("--data-dir").arg(self.get_directory());
        command
    }

    /// Runs `rumordb admin <arguments>`, and returns its output.
    pub async fn run_admin_command(&self, arguments: &str) -> String {
        let output = run_successfully(self.build_admin_command(arguments)).await;
        String::from_utf8(output.stdout).unwrap()
    }

    async fn run_cluster_command(
        &self,
        action: &str,
        arguments: impl IntoIterator<Item: AsRef<OsStr>>,
    ) -> String {
        let mut command = self.build_cluster_command(action);
        command.args(arguments);
        String::from_utf8(run_successfully(command).await.stdout).unwrap()
    }

    fn print_logs(&self) {
        for entry in self.get_directory().join("logs").read_dir().into_iter().flatten().flatten() {
            let log = std::fs::read_to_string(entry.path()).unwrap_or_default();
            let lines: Vec<_> = log.lines().collect();
            let tail = lines[lines.len().saturating_sub(LOG_TAIL_LINE_COUNT)..].join("\n");
            eprintln!("--- {}\n{tail}", entry.file_name().display());
        }
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        if std::thread::panicking() {
            self.print_logs();
        }
        self.build_cluster_command("stop").output().ok();
    }
}

/// Returns a command that runs the built binary, or that in the variable `RUMORDB`, with `arguments`.
pub fn build_command<'a>(arguments: impl IntoIterator<Item = &'a str>) -> Command {
    let program = std::env::var_os("RUMORDB").unwrap_or(env!("CARGO_BIN_EXE_rumordb").into());
    let mut command = Command::new(program);
    command.args(arguments);
    command
}

/// Runs `command` and asserts that it succeeds.
pub async fn run_successfully(command: Command) -> Output {
    let description = format!("{command:?}");
    let output = tokio::process::Command::from(command).output().await.unwrap();
    let [stdout, stderr] =
        [&output.stdout, &output.stderr].map(|text| String::from_utf8_lossy(text));
    assert!(output.status.success(), "{description} failed:\n{stdout}{stderr}");
    output
}

/// Runs `command` and asserts that it fails with a message that contains `expected`.
pub async fn assert_command_fails(command: Command, expected: &str) {
    let mut command = tokio::process::Command::from(command);
    let output = tokio::time::timeout(WAIT_TIMEOUT, command.kill_on_drop(true).output());
    let output = output.await.expect("the command ends").unwrap();
    let stderr = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && stderr.contains(expected), "{command:?}: {stderr}");
}

/// Runs `sql` with the simple protocol and returns the cells as text, with `NULL` for NULL.
pub async fn try_query_rows(
    client: &Client,
    sql: &str,
) -> Result<Vec<Vec<String>>, tokio_postgres::Error> {
    let rows = client.simple_query(sql).await?.into_iter().filter_map(|message| match message {
        SimpleQueryMessage::Row(row) => {
            Some((0..row.len()).map(|index| row.get(index).unwrap_or("NULL").to_owned()).collect())
        }
        _ => None,
    });
    Ok(rows.collect())
}

pub async fn query_rows(client: &Client, sql: &str) -> Vec<Vec<String>> {
    try_query_rows(client, sql).await.unwrap_or_else(|error| panic!("{sql}: {error:?}"))
}

/// Runs `sql` and returns each row as its cells joined by `|`.
pub async fn try_query_lines(
    client: &Client,
    sql: &str,
) -> Result<Vec<String>, tokio_postgres::Error> {
    Ok(try_query_rows(client, sql).await?.iter().map(|row| row.join("|")).collect())
}

pub async fn query_lines(client: &Client, sql: &str) -> Vec<String> {
    query_rows(client, sql).await.iter().map(|row| row.join("|")).collect()
}

/// Returns the SQLSTATE with which `sql` fails.
pub async fn get_error_code(client: &Client, sql: &str) -> String {
    try_query_rows(client, sql).await.expect_err(sql).code().unwrap().code().to_owned()
}

/// Runs [`copy_lines`] in a transaction of its own.
pub async fn commit_lines(client: &Client, table: &str, lines: impl Iterator<Item = String>) {
    query_rows(client, "BEGIN").await;
    copy_lines(client, table, lines).await;
    query_rows(client, "COMMIT").await;
}

/// Sends `lines`, in the text format of `COPY`, to `table`. It needs an open transaction, because
/// the driver discards the error of an implicit commit.
pub async fn copy_lines(client: &Client, table: &str, lines: impl Iterator<Item = String>) {
    let mut sink = Box::pin(client.copy_in(&format!("COPY {table} FROM STDIN")).await.unwrap());
    sink.send(Bytes::from(lines.collect::<String>())).await.unwrap();
    sink.as_mut().finish().await.unwrap();
}

/// Repeats `sql` until its rows, as in [`query_lines`], are `expected`.
pub async fn wait_for_lines<T: Debug>(client: &Client, sql: &str, expected: &[T])
where
    String: PartialEq<T>,
{
    let mut result = Ok(Vec::new());
    let is_expected = poll_condition(async || {
        result = try_query_lines(client, sql).await;
        result.as_ref().is_ok_and(|lines| lines == expected)
    });
    assert!(is_expected.await, "{sql}: expected {expected:?}, last result {result:?}");
}

/// Polls `condition` until it holds, and panics after [`WAIT_TIMEOUT`].
pub async fn wait_until(description: &str, condition: impl AsyncFnMut() -> bool) {
    assert!(poll_condition(condition).await, "timeout while waiting until {description}");
}

async fn poll_condition(mut condition: impl AsyncFnMut() -> bool) -> bool {
    let deadline = Instant::now() + WAIT_TIMEOUT;
    while let Ok(is_met) = tokio::time::timeout_at(deadline.into(), condition()).await {
        if is_met || Instant::now() >= deadline {
            return is_met;
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    false
}
