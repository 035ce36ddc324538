//! Store nodes whose tills sell while the stores are cut off, killed and restored from old disks.
//!
//! Each store has its own schedule of faults, independent of those of the nodes.

mod clients;
mod process;
pub mod schema;

use anyhow::{Context, Result, ensure};
use futures::future::{join_all, join4, try_join_all};
use itertools::Itertools;
use tokio_util::sync::CancellationToken;

use self::clients::{open_till_connection, read_node, read_snapshot};
use self::process::StoreProcess;
use crate::cluster::Cluster;
use crate::history::{Snapshot, SnapshotSource};
use crate::load::Load;
use crate::observer::{open_connection, query_cluster, record_wait};
use crate::{NetworkNamespace, RunOptions};

const REJECTIONS_QUERY: &str =
    "SELECT store_id, sequence, error_code, reason FROM system.store_rejections";

/// The store nodes of a run. Without any, the functions do nothing.
pub struct StoreNodes<'a> {
    load: &'a Load<'a>,
    stores: Vec<StoreProcess<'a>>,
}

impl<'a> StoreNodes<'a> {
    /// Creates the tables and the stores, and waits until each has its local copy.
    pub async fn start(
        load: &'a Load<'a>,
        options: &'a RunOptions,
        cluster: &Cluster,
    ) -> Result<Self> {
        let mut nodes = Self { load, stores: Vec::new() };
        if options.store_node_count > 0 {
            let connection = open_connection(&load.nodes.get_node(0)).await?;
            connection.execute_batch(&schema::format_setup(options.store_node_count)).await?;
            connection.execute_batch("CALL rumordb.wait_until_visible()").await?;
        }
        for index in 0..options.store_node_count {
            nodes.stores.push(StoreProcess::create(load, options, cluster, index).await?);
        }
        try_join_all(nodes.stores.iter_mut().map(StoreProcess::start_process)).await?;
        let snapshots = nodes.wait_for_local_copies().await;
        ensure!(snapshots.len() == nodes.stores.len(), "a store has not loaded its local copy");
        Ok(nodes)
    }

    /// Runs the clients and the faults of the stores until `stop` is cancelled.
    pub async fn run_workload(
        &mut self,
        namespace: Option<&NetworkNamespace>,
        stop: &CancellationToken,
    ) -> Result<()> {
        if self.stores.is_empty() {
            return Ok(());
        }
        let (load, stop_clients) = (self.load, &CancellationToken::new());
        let endpoints = self.stores.iter().map(|store| store.endpoint.clone()).collect_vec();
        let tills = endpoints.iter().flat_map(|store| [store; schema::TILLS_PER_STORE as usize]);
        let read_local_copy =
            |(store, index)| clients::read_local_copy(load, store, index, stop_clients);
        let clients = join4(
            join_all(
                tills
                    .zip(0..)
                    .map(|(store, till)| clients::run_till(load, store, till, stop_clients)),
            ),
            join_all(endpoints.iter().map(|store| &**store).zip(0..).map(read_local_copy)),
            clients::read_nodes(load, stop_clients),
            clients::run_head_office(load, stop_clients),
        );
        let faults = async {
            let _stop_on_drop = stop_clients.drop_guard_ref();
            try_join_all(self.stores.iter_mut().map(|store| store.inject_faults(namespace, stop)))
                .await
        };
        tokio::join!(faults, clients).0.map(drop)
    }

    /// Waits until all outboxes are forwarded, and records the final local copies. It then ends the stores,
    /// whose receipts would keep changing the replicas.
    pub async fn finish_forwarding(&mut self) -> Result<()> {
        let snapshots = self.wait_for_local_copies().await;
        self.record_final_snapshots(snapshots);
        try_join_all(self.stores.iter_mut().map(StoreProcess::kill_process)).await.map(drop)
    }

    /// Records the final snapshot of each node, and the rejected transactions.
    pub async fn read_final_state(&self) -> Result<()> {
        if !self.stores.is_empty() {
            let nodes = self.load.nodes.list_active_nodes().into_iter();
            self.record_final_snapshots(
                try_join_all(nodes.map(|node| read_node(self.load, node))).await?,
            );
            let rejections = query_cluster(&self.load.nodes, REJECTIONS_QUERY).await?;
            self.load.recorder.lock_history().stores.rejections = rejections;
        }
        Ok(())
    }

    /// Returns the local copy of each store that, in the time for convergence, has forwarded its outbox
    /// and has the prices and as many sales as all nodes.
    async fn wait_for_local_copies(&self) -> Vec<Snapshot> {
        let wait_for_copy = async |store| {
            let mut snapshot = None;
            let check =
                async || self.read_current_copy(store).await.map(|copy| snapshot = Some(copy));
            record_wait(&self.load.recorder, self.load.limits.convergence_time, check).await;
            snapshot
        };
        join_all(self.stores.iter().map(wait_for_copy)).await.into_iter().flatten().collect()
    }

    async fn read_current_copy(&self, store: &StoreProcess<'_>) -> Result<Snapshot> {
        let (index, pending_count) = (store.index, store.fetch_pending_count().await?);
        ensure!(pending_count == 0, "store {index} has {pending_count} pending transactions");
        let connection = open_till_connection(&store.endpoint).await?;
        let copy = read_snapshot(self.load, &connection, SnapshotSource::LocalCopy(index)).await;
        let summarize = |snapshot: &Snapshot| {
            let contents = snapshot.contents.as_ref().ok()?;
            let ids = contents.payments.baskets.iter().filter(|&id| schema::get_store(id) == index);
            Some((ids.count(), contents.prices.clone()))
        };
        let actual =
            summarize(&copy).with_context(|| format!("store {index}: {:?}", copy.contents))?;
        for node in self.load.nodes.list_active_nodes() {
            let expected = summarize(&read_node(self.load, node).await?).unwrap_or_default();
            ensure!(
                actual == expected,
                "store {index} has {actual:?}, and node {node} {expected:?}"
            );
        }
        Ok(copy)
    }

    fn record_final_snapshots(&self, snapshots: Vec<Snapshot>) {
        let snapshots =
            snapshots.into_iter().map(|snapshot| Snapshot { is_final: true, ..snapshot });
        self.load.recorder.lock_history().stores.snapshots.extend(snapshots);
    }
}
