//! Stores that write through store nodes: real processes, and simulated ones that use their protocol.
//!
//! The commit of a store has no id. So a basket is recorded as the commit of an origin `store N` with its
//! sequence in the outbox, and each answer's cut gets these origins from the receipts that it holds.

mod simulated;

use std::collections::HashMap;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, ensure};
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use serde::Deserialize;
use serde_json::json;
use tokio::sync::mpsc::{UnboundedReceiver, unbounded_channel};
use tokio::time::{Instant, sleep_until};
use tokio_postgres::Client;

use self::simulated::{LinkDelays, SimulatedStore};
use super::cluster::{ClientKind, CommitId, Cut, Node, query_text};
use super::report::summarize_milliseconds;
use super::stores::{
    BASKET_ROW_COUNT, BasketRecord, build_insert_sql, build_parameters, generate_basket,
};
use super::{Run, Schedule};

/// The stores that load their local copies at the same time.
const CONCURRENT_LOAD_COUNT: usize = 8;

/// An element of the JSON array in the file of `--store-nodes`.
#[derive(Deserialize)]
#[serde(untagged)]
enum StoreEntry {
    Process { store_id: i32, dsn: String },
    Simulated { store_id: i32, gateway: String, password: String },
}

enum StoreNode {
    Process(Client),
    Simulated(Box<SimulatedStore>),
}

/// The number of a basket, and when it is due.
type DueBasket = (u64, Instant);

/// The store nodes of a run, by id.
pub struct StoreNodes {
    run: Arc<Run>,
    stores: HashMap<i32, StoreNode>,
}

impl StoreNodes {
    /// Connects to the stores in the file at `path`. None of them may have forwarded a transaction.
    pub async fn connect(run: Arc<Run>, path: &Path) -> anyhow::Result<Self> {
        let read_entries = || anyhow::Ok(serde_json::from_slice(&std::fs::read(path)?)?);
        let entries: Vec<StoreEntry> =
            read_entries().with_context(|| format!("cannot read {}", path.display()))?;
        let client = run.get_first_node().connect_client(ClientKind::Observer, 0).await?;
        let is_new = read_forwarded_sequences(&client).await?.values().all(|&last| last == 0);
        ensure!(is_new, "--store-nodes needs stores that have forwarded no transaction");
        let attempts = stream::iter(entries).map(|entry| tokio::spawn(connect_store(entry)));
        let attempts = attempts.buffer_unordered(CONCURRENT_LOAD_COUNT).map(|joined| joined?);
        let mut stores: HashMap<_, _> = attempts.try_collect().await?;
        for _ in 0..run.arguments.warm_up_rounds {
            let simulated = stores.values_mut().filter_map(|store| match store {
                StoreNode::Simulated(store) => Some(store.catch_up()),
                StoreNode::Process(_) => None,
            });
            try_join_all(simulated).await?;
        }
        Ok(Self { run, stores })
    }

    /// Writes baskets from number `first_basket` on, and prints the delays of the simulated links.
    pub async fn write_baskets(
        self,
        schedule: Schedule,
        first_basket: u64,
    ) -> anyhow::Result<Vec<BasketRecord>> {
        let (mut tasks, mut senders) = (Vec::new(), HashMap::new());
        for (store_id, store) in self.stores {
            let (sender, receiver) = unbounded_channel();
            senders.insert(store_id, sender);
            tasks.push(tokio::spawn(run_store(
                self.run.clone(),
                schedule,
                store_id,
                store,
                receiver,
            )));
        }
        let basket_rate = self.run.arguments.rows_per_second / BASKET_ROW_COUNT;
        for (number, due_time) in schedule.iter_due_times(basket_rate as f64) {
            sleep_until(due_time).await;
            let mut sales = generate_basket(&self.run.dataset, first_basket + number);
            let store_id = sales.next().map_or(0, |(_, sale)| sale.store_id);
            let sender = senders.get(&store_id);
            let sender = sender.with_context(|| format!("--store-nodes lacks store {store_id}"))?;
            if sender.send((first_basket + number, due_time)).is_err() {
                break; // The store's task has failed, and returns its error below.
            }
        }
        drop(senders);
        let results = try_join_all(tasks.into_iter().map(async |task| task.await?)).await?;
        let (baskets, delays): (Vec<_>, Vec<_>) = results.into_iter().unzip();
        let summarize = |get_samples: fn(&LinkDelays) -> &[f64]| {
            summarize_milliseconds(delays.iter().flat_map(get_samples).copied().collect())
        };
        let report = json!({
            "receipt_milliseconds": summarize(|delays| &delays.receipts),
            "change_interval_milliseconds": summarize(|delays| &delays.change_intervals),
            "reload_milliseconds": summarize(|delays| &delays.reloads),
        });
        println!("{report}");
        Ok(baskets.into_iter().flatten().collect())
    }
}

/// Returns the last sequence of each store in the cut of the open transaction of `client`.
pub async fn read_forwarded_sequences(client: &Client) -> anyhow::Result<Cut> {
    let sql = "SELECT store_id, max(applied_sequence) FROM rumordb_stores.receipts GROUP BY 1";
    let rows = query_text(client, sql).await?;
    rows.iter().map(|row| Ok((format_origin(&row[0]), row[1].parse()?))).collect()
}

fn format_origin(store_id: impl std::fmt::Display) -> String {
    format!("store {store_id}")
}

async fn connect_store(entry: StoreEntry) -> anyhow::Result<(i32, StoreNode)> {
    match entry {
        StoreEntry::Process { store_id, dsn } => {
            let node = Node { name: format_origin(store_id), dsn, ..Node::default() };
            Ok((store_id, StoreNode::Process(node.connect_client(ClientKind::Store, 0).await?)))
        }
        StoreEntry::Simulated { store_id, gateway, password } => {
            let store = SimulatedStore::connect(store_id, gateway, password).await?;
            Ok((store_id, StoreNode::Simulated(store.into())))
        }
    }
}

/// Only the baskets of a real process have a latency.
async fn run_store(
    run: Arc<Run>,
    schedule: Schedule,
    store_id: i32,
    store: StoreNode,
    mut receiver: UnboundedReceiver<DueBasket>,
) -> anyhow::Result<(Vec<BasketRecord>, LinkDelays)> {
    let mut baskets = Vec::new();
    let mut record_basket = |(basket_number, due_time): DueBasket, end_time| {
        let commit =
            CommitId { origin: format_origin(store_id), sequence: baskets.len() as u64 + 1 };
        let timing = schedule.build_timing(0, due_time, Some(end_time));
        baskets.push(BasketRecord { basket_number, commit, timing, is_resent: false });
    };
    let delays = match store {
        StoreNode::Process(client) => {
            let statement = client.prepare(&build_insert_sql()).await?;
            while let Some(basket) = receiver.recv().await {
                client.execute_raw(&statement, build_parameters(&run.dataset, basket.0)).await?;
                record_basket(basket, Instant::now());
            }
            LinkDelays::default()
        }
        StoreNode::Simulated(store) => {
            let record_basket = |basket: DueBasket| record_basket(basket, basket.1);
            let result = store.exchange_messages(&run.dataset, schedule, receiver, record_basket);
            result.await.with_context(|| format!("store {store_id} has failed"))?
        }
    };
    Ok((baskets, delays))
}
