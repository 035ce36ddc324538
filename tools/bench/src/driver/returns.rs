//! The returns desk: clients that delete loaded sales by key.

use std::sync::Arc;

use futures::future::try_join_all;
use rumordb_workload::{Dataset, Table};
use serde::{Deserialize, Serialize};
use tokio::time::sleep_until;
use tokio_postgres::Client;

use super::cluster::{ClientKind, CommitId, show_setting};
use super::{Run, Schedule};

const CONNECTION_COUNT: u16 = 10;
/// A prime, so that its multiples reach each loaded sale once.
const INDEX_STRIDE: u128 = 1_000_000_000_039;

/// Returns the index of the sale that the return with `return_number` deletes.
pub fn compute_returned_index(dataset: &Dataset, return_number: u64) -> u64 {
    let row_count = dataset.get_row_count(Table::Sales);
    (u128::from(return_number) * INDEX_STRIDE % u128::from(row_count)) as u64
}

/// An acknowledged return.
#[derive(Serialize, Deserialize)]
pub struct ReturnRecord {
    pub return_number: u64,
    pub commit: CommitId,
}

/// The connections of the returns desk.
pub struct ReturnsDesk {
    run: Arc<Run>,
    clients: Vec<Client>,
}

impl ReturnsDesk {
    pub async fn connect(run: Arc<Run>) -> anyhow::Result<Self> {
        let count = if run.arguments.returns_per_second > 0.0 { CONNECTION_COUNT } else { 0 };
        let clients = (0..count).map(|index| {
            run.cluster.nodes[run.list_client_nodes(index)[0]]
                .connect_client(ClientKind::ReturnsDesk, index)
        });
        Ok(Self { clients: try_join_all(clients).await?, run })
    }

    /// Deletes the sales of the returns from number `first_return` on.
    pub async fn return_sales(
        self,
        schedule: Schedule,
        first_return: u64,
    ) -> anyhow::Result<Vec<ReturnRecord>> {
        let (dataset, rate) = (&self.run.dataset, self.run.arguments.returns_per_second);
        let run_client = async |(index, client): (usize, &Client)| {
            let mut records = Vec::new();
            let due_times = schedule.iter_due_times(rate).skip(index).step_by(self.clients.len());
            for (number, due_time) in due_times {
                let return_number = first_return + number;
                anyhow::ensure!(
                    return_number < dataset.get_row_count(Table::Sales),
                    "--returns-per-second {rate} has deleted all loaded sales"
                );
                sleep_until(due_time).await;
                let sale = dataset.generate_sale(compute_returned_index(dataset, return_number));
                client
                    .batch_execute(&format!("DELETE FROM sales WHERE sale_id = {}", sale.sale_id))
                    .await?;
                let commit = show_setting(client, "rumordb.last_commit").await?;
                records.push(ReturnRecord { return_number, commit });
            }
            Ok(records)
        };
        let records = try_join_all(self.clients.iter().enumerate().map(run_client)).await?;
        Ok(records.into_iter().flatten().collect())
    }
}
