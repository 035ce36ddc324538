//! Simulated stores that insert sales until they are stopped.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use anyhow::Result;
use rumordb_workload::{Dataset, Sale, Table};
use tokio::task::JoinSet;
use tokio_postgres::Client;

use super::OWN_CLIENT_SQL;
use crate::cluster::LocalNode;
use crate::sql_client::connect_client;

const BASKET_ROW_COUNT: u64 = 10;
const BASKET_INTERVAL: Duration = Duration::from_millis(10);

/// One writing connection per node.
pub struct Writers {
    state: Arc<WriterState>,
    tasks: JoinSet<Result<()>>,
}

struct WriterState {
    dataset: Dataset,
    next_sale_index: AtomicU64,
    /// The acknowledged rows of each node's connection.
    row_counts: Vec<AtomicU64>,
    is_stopped: AtomicBool,
}

impl Writers {
    /// Starts to insert the sales that follow those of `dataset`.
    pub async fn start(nodes: &[LocalNode], dataset: Dataset) -> Result<Self> {
        let state = Arc::new(WriterState {
            next_sale_index: dataset.get_row_count(Table::Sales).into(),
            dataset,
            row_counts: nodes.iter().map(|_| AtomicU64::new(0)).collect(),
            is_stopped: AtomicBool::new(false),
        });
        let mut tasks = JoinSet::new();
        for (node_index, node) in nodes.iter().enumerate() {
            let client = connect_client(&node.dsn).await?;
            client.batch_execute(OWN_CLIENT_SQL).await?;
            tasks.spawn(insert_baskets(state.clone(), client, node_index));
        }
        Ok(Self { state, tasks })
    }

    /// Returns the number of acknowledged rows, by node index.
    pub fn get_row_counts(&self) -> Vec<u64> {
        self.state.row_counts.iter().map(|count| count.load(Relaxed)).collect()
    }

    /// Stops the writers and returns the total of acknowledged rows. Fails if any insert failed.
    pub async fn stop_writing(mut self) -> Result<u64> {
        self.state.is_stopped.store(true, Relaxed);
        while let Some(result) = self.tasks.join_next().await {
            result??;
        }
        Ok(self.get_row_counts().iter().sum())
    }
}

async fn insert_baskets(state: Arc<WriterState>, client: Client, node_index: usize) -> Result<()> {
    while !state.is_stopped.load(Relaxed) {
        let first_index = state.next_sale_index.fetch_add(BASKET_ROW_COUNT, Relaxed);
        let sales = (first_index..first_index + BASKET_ROW_COUNT)
            .map(|index| state.dataset.generate_sale(index));
        let rows: Vec<_> = sales.map(|sale| format_sale(&sale)).collect();
        let columns = "sale_id, store_id, item_id, customer_id, sold_at, quantity, discount";
        client
            .batch_execute(&format!("INSERT INTO sales ({columns}) VALUES {}", rows.join(", ")))
            .await?;
        state.row_counts[node_index].fetch_add(BASKET_ROW_COUNT, Relaxed);
        tokio::time::sleep(BASKET_INTERVAL).await;
    }
    Ok(())
}

fn format_sale(sale: &Sale) -> String {
    let Sale { sale_id, store_id, item_id, quantity, discount_cents, .. } = sale;
    let customer_id = sale.customer_id.map_or("NULL".to_owned(), |id| id.to_string());
    let sold_at =
        chrono::DateTime::from_timestamp_nanos(sale.sold_at_microseconds * 1000).naive_utc();
    let discount = format!("{}.{:02}", discount_cents / 100, discount_cents % 100);
    format!(
        "({sale_id}, {store_id}, {item_id}, {customer_id}, '{sold_at}', {quantity}, {discount})"
    )
}
