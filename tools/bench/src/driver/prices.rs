//! The price editor: clients that update the prices of the most popular items, or of ordinary ones.

use std::collections::HashMap;
use std::sync::Arc;

use futures::future::{join_all, try_join_all};
use itertools::Itertools;
use rumordb_workload::{Dataset, Table};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep_until};

use super::cluster::{ClientKind, CommitId, Cut, query_text, show_setting};
use super::failover::{FailoverConnection, Session};
use super::record::Record;
use super::stores::Cents;
use super::{Run, Schedule};

const CONNECTION_COUNT: u16 = 10;
const POPULAR_ITEM_COUNT: usize = 2000;
const ORDINARY_ITEM_COUNT: usize = 8000;
const ITEMS_PER_READ: usize = 50;

/// A commit, the index of its item among the editable ones, and the new price.
type PriceUpdate = (CommitId, usize, i64);

/// The items whose prices can change: first the most popular ones, and then ordinary ones, whose
/// ranks are evenly spaced.
#[derive(Clone, Copy)]
pub struct EditableItems {
    popular_count: usize,
    ordinary_count: usize,
    rank_step: usize,
}

impl EditableItems {
    pub fn new(dataset: &Dataset) -> Self {
        let item_count = dataset.get_row_count(Table::Items) as usize;
        let popular_count = item_count.min(POPULAR_ITEM_COUNT);
        let ordinary_count = ORDINARY_ITEM_COUNT.min(item_count - popular_count);
        let rank_step = (item_count - popular_count).checked_div(ordinary_count).unwrap_or(1);
        Self { popular_count, ordinary_count, rank_step }
    }

    pub fn get_rank(self, index: usize) -> usize {
        let offset = index.checked_sub(self.popular_count);
        offset.map_or(index, |offset| self.popular_count + offset * self.rank_step)
    }

    /// Returns the index of the item with `rank`, if it is editable.
    pub fn find_index(self, rank: usize) -> Option<usize> {
        let Some(distance) = rank.checked_sub(self.popular_count) else { return Some(rank) };
        let offset = distance / self.rank_step;
        (distance % self.rank_step == 0 && offset < self.ordinary_count)
            .then_some(self.popular_count + offset)
    }

    /// Returns the price of the item with `rank` among the `edited_prices` of all editable items.
    pub fn find_price(self, rank: usize, edited_prices: &[i64]) -> Option<i64> {
        edited_prices.get(self.find_index(rank)?).copied()
    }

    /// Returns the index of the item that the update with `number` changes.
    fn choose_index(self, number: usize, ordinary_percent: u8) -> usize {
        match number % 100 < ordinary_percent.into() && self.ordinary_count > 0 {
            true => self.popular_count + number % self.ordinary_count,
            false => number % self.popular_count,
        }
    }
}

/// The prices of the editable items during one run.
#[derive(Default, Serialize, Deserialize)]
pub struct PriceHistory {
    /// Empty if the run neither checks answers nor updates prices.
    initial_cents: Vec<i64>,
    /// One connection wrote the updates of an item, so they are causally ordered.
    updates: Vec<PriceUpdate>,
}

/// Returns the price of each editable item at `cut`. `records` are sorted by their start, and no
/// two of them update prices at the same time.
pub fn compute_prices(records: &[Record], cut: &Cut) -> Vec<i64> {
    let histories = records.iter().map(|record| &record.prices);
    let first_history = histories.clone().find(|history| !history.initial_cents.is_empty());
    let mut prices = first_history.map_or(Vec::new(), |history| history.initial_cents.clone());
    for (commit, index, cents) in histories.flat_map(|history| &history.updates) {
        if commit.is_in_cut(cut) {
            prices[*index] = *cents;
        }
    }
    prices
}

/// The connections of the price editor. Each item belongs to one of them.
pub struct PriceEditor {
    run: Arc<Run>,
    clients: Vec<FailoverConnection>,
    initial_cents: Vec<i64>,
}

impl PriceEditor {
    /// Connects, and reads the prices that earlier runs left.
    pub async fn connect(run: Arc<Run>) -> anyhow::Result<Self> {
        let arguments = &run.arguments;
        let checks_answers = arguments.queries_per_second > 0.0 && arguments.record_path.is_none();
        if !checks_answers && arguments.price_updates_per_second == 0.0 {
            return Ok(Self { run, clients: Vec::new(), initial_cents: Vec::new() });
        }
        let sql = "UPDATE items SET price = $1 WHERE item_id = $2";
        let clients = run.connect_clients(ClientKind::PriceEditor, CONNECTION_COUNT, sql).await?;
        let reader = run.cluster.nodes[clients[0].find_node_index(Instant::now())]
            .connect_client(ClientKind::PriceEditor, 0)
            .await?;
        let items = EditableItems::new(&run.dataset);
        let get_item_id = |index| run.dataset.generate_item(items.get_rank(index) as u64).item_id;
        let item_ids =
            (0..items.popular_count + items.ordinary_count).map(get_item_id).collect_vec();
        let reads = item_ids.chunks(ITEMS_PER_READ).map(async |item_ids| {
            let list = item_ids.iter().join(", ");
            let sql = format!("SELECT item_id, price FROM items WHERE item_id IN ({list})");
            query_text(&reader, &sql).await
        });
        let rows = try_join_all(reads.collect_vec()).await?.concat();
        let prices: HashMap<_, _> = rows.iter().map(|row| (&row[0], &row[1])).collect();
        let parse_price = |item_id: &i64| {
            let price = prices.get(&item_id.to_string());
            price.and_then(|price| price.replace('.', "").parse().ok()).ok_or_else(|| {
                anyhow::anyhow!("items lacks item_id {item_id} of --seed {}", run.dataset.seed)
            })
        };
        let initial_cents = item_ids.iter().map(parse_price).try_collect()?;
        Ok(Self { run, clients, initial_cents })
    }

    pub async fn update_prices(mut self, schedule: Schedule) -> PriceHistory {
        let clients = std::mem::take(&mut self.clients).into_iter().enumerate();
        let updates = clients.map(|(index, client)| self.run_client(index, client, schedule));
        let updates = join_all(updates).await.concat();
        PriceHistory { initial_cents: self.initial_cents, updates }
    }

    async fn run_client(
        &self,
        client_index: usize,
        mut client: FailoverConnection,
        schedule: Schedule,
    ) -> Vec<PriceUpdate> {
        let mut updates = Vec::new();
        let items = EditableItems::new(&self.run.dataset);
        for (number, due_time) in
            schedule.iter_due_times(self.run.arguments.price_updates_per_second)
        {
            let index =
                items.choose_index(number as usize, self.run.arguments.ordinary_price_percent);
            if index % usize::from(CONNECTION_COUNT) != client_index {
                continue;
            }
            sleep_until(due_time).await;
            let item = self.run.dataset.generate_item(items.get_rank(index) as u64);
            // The price differs from the one that an earlier run has left.
            let cents = item.price_cents + 1 + (self.initial_cents[index] + number as i64) % 97;
            let write = |session| update_price(session, item.item_id, cents);
            if let Some((commit, ())) = self.run.send_write(&mut client, schedule, write).await {
                updates.push((commit, index, cents));
            }
        }
        updates
    }
}

async fn update_price(
    session: Arc<Session>,
    item_id: i64,
    cents: i64,
) -> anyhow::Result<(CommitId, ())> {
    session.client.execute(&session.statement, &[&Cents(cents), &item_id]).await?;
    Ok((show_setting(&session.client, "rumordb.last_commit").await?, ()))
}
