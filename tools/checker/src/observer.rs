//! The checker's own queries about the state of the cluster. They are not part of the history.

use std::collections::BTreeMap;
use std::net::Ipv4Addr;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use itertools::Itertools;
use tokio::time::{Instant, sleep, timeout};

use crate::client::{Connection, Recorder};
use crate::history::{Cut, Expiry, Partitions, REPLICA_COUNT, Recovery, Row};
use crate::nodes::{Node, NodeList};
use crate::schema::parse_cell;

const POLL_INTERVAL: Duration = Duration::from_millis(200);

/// The digest of each replica, by partition and node.
pub type Digests = BTreeMap<(u32, usize), String>;

/// Repeats `attempt` until it succeeds. After `time_limit` it returns the last error.
pub async fn retry_until_success<T>(
    time_limit: Duration,
    mut attempt: impl AsyncFnMut() -> Result<T>,
) -> Result<T> {
    let deadline = Instant::now() + time_limit;
    loop {
        match timeout(time_limit, attempt()).await.context("no response")? {
            Err(_) if Instant::now() < deadline => sleep(POLL_INTERVAL).await,
            result => return result,
        }
    }
}

/// Records and returns whether `check` succeeds within `time_limit`.
pub async fn record_wait(
    recorder: &Recorder,
    time_limit: Duration,
    check: impl AsyncFnMut() -> Result<()>,
) -> bool {
    let start_time = recorder.get_time();
    let result = retry_until_success(time_limit, check).await;
    let (end_time, failure) =
        (recorder.get_time(), result.as_ref().err().map(|error| format!("{error:#}")));
    recorder.lock_history().recoveries.push(Recovery { start_time, end_time, failure });
    result.is_ok()
}

/// Opens a connection that is a client of its own.
pub async fn open_connection(node: &Node) -> Result<Connection> {
    let connection = Connection::open(node, Ipv4Addr::LOCALHOST).await?;
    connection.set_token("").await?;
    Ok(connection)
}

/// Returns the answer of the first active node to `sql`.
pub async fn query_cluster(nodes: &NodeList, sql: &str) -> Result<Vec<Row>> {
    let node = nodes.get_node(nodes.list_active_nodes()[0]);
    Ok(open_connection(&node).await?.query_rows(sql).await?)
}

/// Fails unless every active node considers every active node up, and no node down.
pub async fn check_nodes_are_up(nodes: &NodeList) -> Result<()> {
    let active_nodes = nodes.list_active_nodes().into_iter();
    let names = active_nodes.map(|node| nodes.get_node(node).name.clone()).join("', '");
    let sql = format!(
        "SELECT node, state FROM system.nodes \
         WHERE state = 'down' OR (state <> 'up' AND node IN ('{names}'))"
    );
    check_answers_are_empty(nodes, &sql).await
}

/// Fails unless `sql` returns no rows at every active node.
pub async fn check_answers_are_empty(nodes: &NodeList, sql: &str) -> Result<()> {
    check_each_node(nodes, async |connection| {
        let rows = connection.query_rows(sql).await?;
        ensure!(
            rows.is_empty(),
            "{sql} returns {}",
            rows.into_iter().flatten().flatten().join(" ")
        );
        Ok(())
    })
    .await
}

/// Fails unless every active node is up and its queries include `commits`.
pub async fn check_commits_are_visible(
    nodes: &NodeList,
    recorder: &Recorder,
    commits: &Cut,
) -> Result<()> {
    check_nodes_are_up(nodes).await?;
    check_each_node(nodes, async |connection| {
        connection.query_rows("SELECT count(*) FROM counters").await?;
        let cut = connection.fetch_session_state(recorder).await?.last_cut.unwrap_or_default();
        let missing = cut.find_missing_commit(commits);
        ensure!(missing.is_none(), "the cut lacks {missing:?}");
        Ok(())
    })
    .await
}

/// Fails unless every replica has a digest, and at least half the rows of the others of its
/// partition. A damaged replica is empty shortly before its node is reported as recovering.
pub async fn check_replicas_are_filled(nodes: &NodeList) -> Result<()> {
    let sql = format!(
        "SELECT partition_id FROM system.replicas GROUP BY partition_id \
         HAVING count(digest) < {REPLICA_COUNT} OR 2 * min(row_count) < max(row_count)"
    );
    let rows = query_cluster(nodes, &sql).await?;
    ensure!(rows.is_empty(), "the partitions {rows:?} have a replica without a digest or rows");
    Ok(())
}

pub async fn fetch_digests(nodes: &NodeList) -> Result<Digests> {
    let sql = "SELECT partition_id, node, digest FROM system.replicas";
    let rows = query_cluster(nodes, sql).await?;
    let parse_row = |row| {
        let node = nodes.find_node(&parse_cell::<String>(row, 1)?)?;
        Some(((parse_cell(row, 0)?, node), parse_cell(row, 2)?))
    };
    rows.iter().map(parse_row).collect::<Option<_>>().context("system.replicas has an invalid row")
}

/// Fails unless each partition has all its replicas, and exactly the members store them.
pub async fn fetch_partitions(nodes: &NodeList) -> Result<Partitions> {
    let replicas = fetch_digests(nodes).await?.into_keys();
    let partitions: Partitions = replicas.into_group_map().into_iter().collect();
    ensure!(
        partitions.values().all(|replicas| replicas.len() == REPLICA_COUNT)
            && partitions
                .values()
                .flatten()
                .copied()
                .sorted()
                .dedup()
                .eq(nodes.list_active_nodes()),
        "the nodes {:?} have the replicas {partitions:?}",
        nodes.list_active_nodes()
    );
    Ok(partitions)
}

pub async fn fetch_expiries(nodes: &NodeList, recorder: &Recorder) -> Result<Vec<Expiry>> {
    let sql = "SELECT commit_id, extract(epoch FROM bound) FROM system.expiries";
    let parse_row = |row| {
        let commit = recorder.parse_commit(&parse_cell::<String>(row, 0)?).ok()?;
        Some(Expiry { commit, bound: parse_cell(row, 1)? })
    };
    let rows = query_cluster(nodes, sql).await?;
    rows.iter().map(parse_row).collect::<Option<_>>().context("system.expiries has an invalid row")
}

async fn check_each_node(
    nodes: &NodeList,
    check: impl AsyncFn(Connection) -> Result<()>,
) -> Result<()> {
    let checks = nodes.list_active_nodes().into_iter().map(async |index| {
        let node = &nodes.get_node(index);
        let result = async { check(open_connection(node).await?).await }.await;
        result.with_context(|| format!("at node {}", node.name))
    });
    try_join_all(checks).await.map(drop)
}
