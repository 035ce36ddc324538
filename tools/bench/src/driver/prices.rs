//! The price editor: clients that update the prices of the most popular items.

use std::sync::Arc;

use futures::future::try_join_all;
use rumordb_workload::{Dataset, Table};
use serde::{Deserialize, Serialize};
use tokio::time::sleep_until;
use tokio_postgres::Client;

use super::cluster::{ClientKind, CommitId, Cut, query_text, show_setting};
use super::model::format_cents;
use super::record::Record;
use super::{Run, Schedule};

const CONNECTION_COUNT: u16 = 10;

/// A commit, the rank of its item, and the new price.
type PriceUpdate = (CommitId, usize, i64);

/// Returns the number of items, from rank 0 up, whose prices can change.
pub fn count_editable_items(dataset: &Dataset) -> usize {
    dataset.get_row_count(Table::Items).min(2000) as usize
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
    for (commit, rank, cents) in histories.flat_map(|history| &history.updates) {
        if commit.is_in_cut(cut) {
            prices[*rank] = *cents;
        }
    }
    prices
}

/// The connections of the price editor. Each item belongs to one of them.
pub struct PriceEditor {
    run: Arc<Run>,
    clients: Vec<Client>,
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
        let clients = (0..CONNECTION_COUNT).map(|index| {
            run.cluster.nodes[run.list_client_nodes(index)[0]]
                .connect_client(ClientKind::PriceEditor, index)
        });
        let clients = try_join_all(clients).await?;
        let prices = (0..count_editable_items(&run.dataset)).map(async |rank| {
            let item_id = run.dataset.generate_item(rank as u64).item_id;
            let sql = format!("SELECT price FROM items WHERE item_id = {item_id}");
            let rows = query_text(&clients[rank % clients.len()], &sql).await?;
            let cents = rows.concat().concat().replace('.', "").parse::<i64>();
            cents.map_err(|_| {
                anyhow::anyhow!("items lacks item_id {item_id} of --seed {}", run.dataset.seed)
            })
        });
        let initial_cents = try_join_all(prices).await?;
        Ok(Self { run, clients, initial_cents })
    }

    pub async fn update_prices(self, schedule: Schedule) -> anyhow::Result<PriceHistory> {
        let updates = (0..self.clients.len()).map(|index| self.run_client(index, schedule));
        let updates = try_join_all(updates).await?.concat();
        Ok(PriceHistory { initial_cents: self.initial_cents, updates })
    }

    async fn run_client(
        &self,
        client_index: usize,
        schedule: Schedule,
    ) -> anyhow::Result<Vec<PriceUpdate>> {
        let (client, mut updates) = (&self.clients[client_index], Vec::new());
        for (number, due_time) in
            schedule.iter_due_times(self.run.arguments.price_updates_per_second)
        {
            let rank = number as usize % self.initial_cents.len();
            if rank % self.clients.len() != client_index {
                continue;
            }
            sleep_until(due_time).await;
            let item = self.run.dataset.generate_item(rank as u64);
            let cents = item.price_cents + 1 + (number % 97) as i64;
            let update = format!(
                "UPDATE items SET price = {} WHERE item_id = {}",
                format_cents(cents),
                item.item_id
            );
            client.batch_execute(&update).await?;
            updates.push((show_setting(client, "rumordb.last_commit").await?, rank, cents));
        }
        Ok(updates)
    }
}
