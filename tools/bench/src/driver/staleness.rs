//! Staleness: the time from a commit's acknowledgement until another client, at a node in
//! another region, sees it.

use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use tokio::sync::Mutex;
use tokio::sync::mpsc::UnboundedReceiver;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use super::Schedule;
use super::cluster::{ClientKind, Cluster};
use super::failover::{FailoverConnection, Session};
use super::record::Timing;

pub const MAX_OBSERVER_COUNT: usize = 60;
const POLL_INTERVAL: Duration = Duration::from_millis(25);
const POLL_TIMEOUT: Duration = Duration::from_secs(2);
/// A sale that stays invisible for longer counts as infinitely stale.
const PROBE_TIMEOUT: Duration = Duration::from_secs(60);

/// An acknowledged sale to look for.
pub struct Probe {
    pub sale_id: i64,
    /// The node that acknowledged it.
    pub node_index: usize,
    pub acknowledgement_time: Instant,
}

/// Read-only clients, each of which stays in one region.
pub struct Observers {
    cluster: Arc<Cluster>,
    /// By the index of the first node of each.
    connections: Vec<Arc<Mutex<FailoverConnection>>>,
}

impl Observers {
    pub async fn connect(cluster: Arc<Cluster>, observer_count: usize) -> anyhow::Result<Self> {
        let nodes = cluster.nodes.iter().take(observer_count);
        let connections = nodes.enumerate().map(async |(index, node)| {
            let mut nodes = cluster.list_node_indices(Some(&node.region));
            nodes.sort_by_key(|&other_index| other_index < index);
            let sql = "SELECT sale_id FROM sales WHERE sale_id = $1".into();
            let address = (ClientKind::Observer, index as u16);
            let connection =
                FailoverConnection::connect(cluster.clone(), address, nodes, sql).await?;
            anyhow::Ok(Arc::new(Mutex::new(connection)))
        });
        let connections = try_join_all(connections).await?;
        Ok(Self { cluster, connections })
    }

    /// Polls for each probe until it is visible. Returns when `probes` is closed.
    pub async fn measure_staleness(
        self,
        schedule: Schedule,
        mut probes: UnboundedReceiver<Probe>,
    ) -> Vec<Timing> {
        let (mut tasks, mut cyclic_indices) = (JoinSet::new(), (0..self.connections.len()).cycle());
        let nodes = &self.cluster.nodes;
        while let Some(probe) = probes.recv().await {
            let mut indices = cyclic_indices.by_ref().take(self.connections.len());
            let index =
                indices.find(|&index| nodes[index].region != nodes[probe.node_index].region);
            let index = index.unwrap_or(probe.node_index % self.connections.len());
            let connection = self.connections[index].clone();
            tasks.spawn(async move {
                let end_time = poll_until_visible(&connection, &probe).await;
                schedule.build_timing(index, probe.acknowledgement_time, end_time)
            });
        }
        tasks.join_all().await
    }
}

async fn poll_until_visible(
    connection: &Mutex<FailoverConnection>,
    probe: &Probe,
) -> Option<Instant> {
    let sale_id = probe.sale_id;
    let find_sale = move |session: Arc<Session>| async move {
        Ok(session.client.query_opt(&session.statement, &[&sale_id]).await?)
    };
    let deadline = probe.acknowledgement_time + PROBE_TIMEOUT;
    while connection
        .lock()
        .await
        .send_request(POLL_TIMEOUT, deadline, find_sale)
        .await
        .ok()?
        .is_none()
    {
        sleep(POLL_INTERVAL).await;
    }
    Some(Instant::now())
}
