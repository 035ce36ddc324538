//! A backup during the load and the faults, and its restore to a cluster of another size.
//!
//! A backup is a read at the cut in its manifest. So the answers of the restored cluster enter the
//! history as that read, and the checks of any other answer apply to them.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use serde_json::Value;
use tokio::process::Command;
use tokio::time::{Instant, sleep};

use crate::RunOptions;
use crate::client::{Recorder, RecordingClient};
use crate::cluster::{Cluster, run_command};
use crate::history::{BasketShape, Client, ClientKind, Cut, Operation, Outcome, Query, Request};
use crate::load::Load;
use crate::observer::{check_nodes_are_up, retry_until_success};

const BACKUP_CLIENT: Client = Client { id: (1 << 20) - 1, kind: ClientKind::Backup };
const RESTORED_NODE_COUNT: u16 = 2;
const RETRY_DELAY: Duration = Duration::from_secs(2);

/// A complete backup.
pub struct Backup {
    directory: PathBuf,
    cut: Cut,
    /// The node, the times and the notices of the command.
    attempt: Operation,
}

/// Repeats `rumordb backup` at random nodes, from a random time in the first half of the load, until
/// it succeeds. Returns nothing if it still fails long after the load should have ended.
pub async fn take_backup(load: &Load<'_>, options: &RunOptions) -> Result<Option<Backup>> {
    let mut random = StdRng::seed_from_u64(!options.load.seed);
    let duration = Duration::from_secs(options.load.duration_seconds);
    let deadline = Instant::now() + duration + load.limits.convergence_time;
    let directory = options.load.output_directory.join("backup");
    sleep(duration.mul_f64(random.random_range(0.1..0.5))).await;
    while Instant::now() < deadline {
        crate::disk::empty_directory(&directory)?;
        let node = *load.nodes.list_active_nodes().choose(&mut random).context("no active node")?;
        let (dsn, start_time) = (&load.nodes.get_node(node).dsn, load.recorder.get_time());
        let result = run_client_command(options, "backup", dsn, &directory).await;
        let mut attempt = Operation {
            query_start_times: Vec::new(),
            failure_cut: None,
            client: BACKUP_CLIENT,
            connection: 0,
            connect_time: start_time,
            node,
            start_time,
            end_time: load.recorder.get_time(),
            request: Request::Backup,
            outcome: Outcome::Disconnected,
            notices: Vec::new(),
        };
        println!("{start_time:>7} to {:>7} ms: backup at n{node}: {result:?}", attempt.end_time);
        let manifest_path = directory.join("manifest.json");
        let Err(error) = result else {
            let manifest: Value = serde_json::from_slice(&std::fs::read(manifest_path)?)?;
            let cut = load.recorder.parse_cut(&manifest["backup"]["cut"].to_string())?;
            attempt.notices = serde_json::from_value(manifest["backup"]["notices"].clone())?;
            return Ok(Some(Backup { directory, cut, attempt }));
        };
        ensure!(!manifest_path.exists(), "a failed backup has written {}", manifest_path.display());
        attempt.outcome = Outcome::Failed { code: "failed".into(), message: format!("{error:#}") };
        load.recorder.add_operation(attempt);
        sleep(RETRY_DELAY).await;
    }
    Ok(None)
}

impl Backup {
    /// Restores the backup to a new cluster, reads all its tables, and adds the answers to the history.
    pub async fn record_contents(self, load: &Load<'_>, options: &RunOptions) -> Result<()> {
        let mut cluster = Cluster::create(options, "restored", RESTORED_NODE_COUNT).await?;
        let nodes = cluster.nodes.clone();
        (0..nodes.count_nodes()).try_for_each(|node| cluster.spawn_node(node))?;
        let check_nodes = async || check_nodes_are_up(&nodes).await;
        retry_until_success(load.limits.convergence_time, check_nodes).await?;
        run_client_command(options, "restore", &nodes.get_node(0).dsn, &self.directory).await?;

        let recorder = Arc::new(Recorder::start());
        let mut client =
            RecordingClient::new(BACKUP_CLIENT, 1, nodes, recorder.clone(), load.limits);
        client.open_connection().await;
        for queries in list_transactions(load) {
            let may_be_undefined = matches!(queries[..], [Query::Table { .. }]);
            let request = Request::Read { queries, settings: String::new() };
            ensure!(
                client.send_request(request).await || may_be_undefined,
                "a query of the restored backup has failed: {:?}",
                recorder.lock_history().operations.last()
            );
        }
        let reads = std::mem::take(&mut recorder.lock_history().operations);
        let reads = reads.into_iter().map(|Operation { request, mut outcome, .. }| {
            if let Outcome::Answered { cut, .. } = &mut outcome {
                cut.clone_from(&self.cut);
            }
            Operation { request, outcome, ..self.attempt.clone() }
        });
        let mut history = load.recorder.lock_history();
        let is_earlier = |operation: &Operation| operation.end_time <= self.attempt.end_time;
        let index = history.operations.partition_point(is_earlier);
        history.operations.splice(index..index, reads);
        history.backup_cut = Some(self.cut);
        Ok(())
    }
}

/// Returns transactions that together read every row and view.
fn list_transactions(load: &Load) -> Vec<Vec<Query>> {
    use BasketShape::*;
    let mut transactions = vec![
        vec![Query::StoreTotals { is_joined: true }],
        Query::list_price_join(0..=u32::MAX, false),
        vec![Query::Counters],
        vec![Query::Events { ids: 0..=u32::MAX }],
        vec![Query::Registers { keys: 0..=u32::MAX }],
    ];
    transactions.extend(load.counters.list_basket_ranges().map(|ids| {
        let shapes = [Headers, ReplicatedHeaders, GroupedLines];
        shapes.map(|shape| Query::Baskets { shape, ids: ids.clone() }).into()
    }));
    transactions.extend(load.counters.list_table_queries().map(|query| vec![query]));
    transactions
}

async fn run_client_command(
    options: &RunOptions,
    name: &str,
    dsn: &str,
    directory: &Path,
) -> Result<()> {
    let mut command = Command::new(&options.binary);
    run_command(command.args([name, "--dsn", dsn]).arg(directory).kill_on_drop(true)).await
}
