//! Asks each node continuously which commits it holds, and measures how long it takes to respond.
//!
//! Two promises have a condition that no client's request reveals. A query may fail if a commit has
//! no reachable copy, and a read may omit a write if a node does not answer in time. The probes
//! record the evidence for both, so that the checks need not infer it from the schedule of faults.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use serde::Deserialize;
use tokio::time::{sleep, timeout};

use crate::client::{Connection, NamedCut, Recorder};
use crate::history::{HeldCommits, Stall};
use crate::nodes::NodeList;
use crate::observer::open_connection;

/// The delay between two probes of one node, for each node of the cluster.
const INTERVAL_PER_NODE: Duration = Duration::from_millis(15);

/// A probe that is this late is a [`Stall`]. A lookup of a client's writes has 250 ms, which the
/// delays at two nodes can use up together, and a probe misses the delay before it is due.
const MIN_STALL_MILLISECONDS: u64 = 60;

/// A connection to a machine that has lost power is never closed.
const PROBE_TIMEOUT: Duration = Duration::from_secs(10);

/// Probes all nodes, also those that are added later. It never returns.
pub async fn probe_nodes(nodes: &NodeList, recorder: &Recorder) -> ! {
    let mut probes = FuturesUnordered::new();
    loop {
        let new_nodes = probes.len()..nodes.count_nodes();
        probes.extend(new_nodes.map(|node| probe_node(nodes, recorder, node)));
        timeout(INTERVAL_PER_NODE, probes.next()).await.ok();
    }
}

async fn probe_node(nodes: &NodeList, recorder: &Recorder, node: usize) {
    let (mut connection, mut due_time) = (None, recorder.get_time());
    loop {
        let probe = async {
            let connection = match connection.take() {
                Some(connection) => connection,
                None => open_connection(&nodes.get_node(node)).await?,
            };
            recorder.add_sample(fetch_held_commits(&connection, recorder, node).await?);
            anyhow::Ok(connection)
        };
        connection = timeout(PROBE_TIMEOUT, probe).await.ok().and_then(Result::ok);
        let end_time = recorder.get_time();
        if end_time >= due_time + MIN_STALL_MILLISECONDS {
            recorder.lock_history().stalls.push(Stall { node, start_time: due_time, end_time });
        }
        let interval = INTERVAL_PER_NODE * nodes.count_nodes() as u32;
        due_time = end_time + interval.as_millis() as u64;
        sleep(interval).await;
    }
}

async fn fetch_held_commits(
    connection: &Connection,
    recorder: &Recorder,
    node: usize,
) -> Result<HeldCommits> {
    #[derive(Deserialize)]
    struct Response<'a> {
        #[serde(borrow)]
        log: Vec<(&'a str, u32, u32)>,
        replicas: BTreeMap<u32, NamedCut<'a>>,
        stable: NamedCut<'a>,
    }
    let start_time = recorder.get_time();
    let rows = connection.query_rows("SHOW rumordb.held_commits").await?;
    let json = rows.iter().flatten().flatten().next().context("expected one value")?;
    let Response { log, replicas, stable } = serde_json::from_str(json)?;
    Ok(HeldCommits {
        node,
        start_time,
        end_time: recorder.get_time(),
        log_ranges: (log.into_iter())
            .map(|(origin, first, last)| (recorder.intern_origin(origin), first..=last))
            .collect(),
        replicas: replicas.iter().map(|(&id, cut)| (id, recorder.intern_cut(cut))).collect(),
        stable_cut: recorder.intern_cut(&stable),
    })
}
