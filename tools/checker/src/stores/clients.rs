//! The tills, the readers of snapshots, and a head office that changes prices and definitions.

use std::net::Ipv4Addr;
use std::time::Duration;

use anyhow::{Context, Result};
use itertools::Itertools;
use rand::seq::IndexedRandom;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use super::schema::{self, compress_totals, format_totals_query};
use crate::client::{Connection, Recorder, convert_error};
use crate::history::{Outcome, Row, Sale, Snapshot, SnapshotContents, SnapshotSource};
use crate::load::Load;
use crate::nodes::Node;
use crate::observer::open_connection;
use crate::schema::parse_cell;

const MAX_SALE_DELAY: Duration = Duration::from_millis(100);
const SNAPSHOT_INTERVAL: Duration = Duration::from_millis(500);
const OFFICE_INTERVAL: Duration = Duration::from_secs(1);
/// The price changes between two DDL statements.
const PRICE_CHANGE_COUNT: usize = 6;
/// A paused node must not stop a reader or the head office for long.
const NODE_TIMEOUT: Duration = Duration::from_secs(12);

/// Commits sales through `till`, which counts the tills of all stores. It never resends one.
pub async fn run_till(load: &Load<'_>, store: &Node, till: u32, stop: &CancellationToken) {
    let (mut id, mut connection) = (schema::get_first_sale_id(till), None);
    let mut predecessor_count = 0;
    while wait_unless_stopped(MAX_SALE_DELAY.mul_f64(rand::random()), stop).await {
        predecessor_count = if connection.is_some() { predecessor_count + 1 } else { 0 };
        let Some(open) = reopen_connection(load, store, connection.take()).await else { continue };
        let (start_time, sql) =
            (load.recorder.get_time(), schema::format_sale(id, predecessor_count));
        let outcome = match timeout(load.limits.response_time, open.execute_batch(&sql)).await {
            Ok(Ok(())) => {
                connection = Some(open);
                Outcome::Acknowledged { row_count: 1, commit: None, cut: None }
            }
            Ok(Err(error)) => convert_error(error),
            Err(_) => Outcome::TimedOut,
        };
        let sale =
            Sale { id, predecessor_count, start_time, end_time: load.recorder.get_time(), outcome };
        load.recorder.lock_history().stores.sales.push(sale);
        id += 1;
    }
}

/// Records snapshots of the local copy of the store `index`, and the reads that fail.
pub async fn read_local_copy(load: &Load<'_>, store: &Node, index: u32, stop: &CancellationToken) {
    let mut connection = None;
    while wait_unless_stopped(2 * SNAPSHOT_INTERVAL, stop).await {
        let Some(open) = reopen_connection(load, store, connection.take()).await else { continue };
        let snapshot = read_snapshot(load, &open, SnapshotSource::LocalCopy(index)).await;
        connection = snapshot.contents.is_ok().then_some(open);
        load.recorder.lock_history().stores.snapshots.push(snapshot);
    }
}

/// Records snapshots at random nodes. The other clients check when a node may fail a read.
pub async fn read_nodes(load: &Load<'_>, stop: &CancellationToken) {
    while wait_unless_stopped(SNAPSHOT_INTERVAL, stop).await {
        let read = async { read_node(load, choose_node(load)?).await };
        if let Ok(Ok(snapshot)) = timeout(NODE_TIMEOUT, read).await {
            load.recorder.lock_history().stores.snapshots.push(snapshot);
        }
    }
}

/// Returns a snapshot of a new session at `node`, or fails.
pub async fn read_node(load: &Load<'_>, node: usize) -> Result<Snapshot> {
    let connection = open_connection(&load.nodes.get_node(node)).await?;
    let snapshot = read_snapshot(load, &connection, SnapshotSource::Node(node)).await;
    anyhow::ensure!(snapshot.contents.is_ok(), "at node {node}: {:?}", snapshot.contents);
    Ok(snapshot)
}

/// Raises all prices and runs DDL, at random nodes, as one session. A statement may fail.
pub async fn run_head_office(load: &Load<'_>, stop: &CancellationToken) {
    let mut token = String::new();
    for step in 1.. {
        if !wait_unless_stopped(OFFICE_INTERVAL, stop).await {
            return;
        }
        let is_ddl = step % PRICE_CHANGE_COUNT == 0;
        let sql = match is_ddl {
            true => schema::format_ddl(step / PRICE_CHANGE_COUNT - 1),
            false => "UPDATE till_prices SET price = price + 1".into(),
        };
        let request = async {
            let connection = open_connection(&load.nodes.get_node(choose_node(load)?)).await?;
            connection.set_token(&token).await?;
            connection.execute_batch(&sql).await?;
            load.recorder.lock_history().stores.ddl_count += usize::from(is_ddl);
            token = connection.fetch_session_state(&load.recorder).await?.token;
            anyhow::Ok(())
        };
        timeout(NODE_TIMEOUT, request).await.ok();
    }
}

/// Reads all tables of the stores in one transaction.
pub async fn read_snapshot(
    load: &Load<'_>,
    connection: &Connection,
    source: SnapshotSource,
) -> Snapshot {
    let start_time = load.recorder.get_time();
    let read = read_contents(&load.recorder, connection, source);
    let contents = match timeout(load.limits.response_time, read).await {
        Ok(result) => result.map_err(convert_error),
        Err(_) => Err(Outcome::TimedOut),
    };
    Snapshot { source, start_time, end_time: load.recorder.get_time(), is_final: false, contents }
}

async fn read_contents(
    recorder: &Recorder,
    connection: &Connection,
    source: SnapshotSource,
) -> Result<SnapshotContents, tokio_postgres::Error> {
    let is_node = matches!(source, SnapshotSource::Node(_));
    let schema_name = if is_node { "public" } else { "local" };
    let parse_pair = |row: &Row| parse_cell(row, 0).zip(parse_cell::<u64>(row, 1));
    connection.execute_batch("BEGIN").await?;
    let lines = connection.query_rows(&format_totals_query(schema_name, "till_lines")).await?;
    let payments =
        connection.query_rows(&format_totals_query(schema_name, "till_payments")).await?;
    let sql = format!("SELECT id, state FROM {schema_name}.till_orders");
    let orders = connection.query_rows(&sql).await?;
    let sql = format!(
        "SELECT store_id, counter_id, total FROM {schema_name}.till_counters WHERE total <> 0"
    );
    let counters = connection.query_rows(&sql).await?;
    let parse_counter = |row| parse_pair(row).zip(parse_cell(row, 2));
    let sql = format!("SELECT price, count(*) FROM {schema_name}.till_prices GROUP BY price");
    let mut contents = SnapshotContents {
        lines: compress_totals(lines, schema::compute_line_totals),
        payments: compress_totals(payments, schema::compute_payment_totals),
        orders: orders.iter().filter_map(parse_pair).sorted().collect(),
        counters: counters.iter().filter_map(parse_counter).sorted().collect(),
        prices: connection.query_rows(&sql).await?.iter().filter_map(parse_pair).collect(),
        ..SnapshotContents::default()
    };
    if is_node {
        let sql = "SELECT store_id, floor(extract(epoch FROM complete_until) * 1000)::bigint \
            FROM system.stores";
        let rows = connection.query_rows(sql).await?;
        let start_time = recorder.lock_history().start_unix_milliseconds;
        let convert_row =
            |(store, time): (u64, u64)| (store as u32, time.saturating_sub(start_time));
        contents.complete_times = rows.iter().filter_map(parse_pair).map(convert_row).collect();
    }
    connection.execute_batch("COMMIT").await.map(|()| contents)
}

pub async fn open_till_connection(store: &Node) -> Result<Connection> {
    Connection::open(store, Ipv4Addr::LOCALHOST).await
}

/// Returns `connection`, or else a new one if `store` accepts it.
async fn reopen_connection(
    load: &Load<'_>,
    store: &Node,
    connection: Option<Connection>,
) -> Option<Connection> {
    match connection {
        None => timeout(load.limits.connect_time, open_till_connection(store)).await.ok()?.ok(),
        open => open,
    }
}

fn choose_node(load: &Load) -> Result<usize> {
    load.nodes.list_active_nodes().choose(&mut rand::rng()).copied().context("no active node")
}

/// Sleeps for `duration`, and returns false if `stop` is cancelled first.
pub async fn wait_unless_stopped(duration: Duration, stop: &CancellationToken) -> bool {
    stop.run_until_cancelled(sleep(duration)).await.is_some() && !stop.is_cancelled()
}
