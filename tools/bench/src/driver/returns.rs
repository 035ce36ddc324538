//! The returns desk: clients that delete loaded sales by key.

use std::sync::Arc;

use futures::future::try_join_all;
use rumordb_workload::{Dataset, Table};
use serde::{Deserialize, Serialize};
use tokio::time::sleep_until;

use super::cluster::{ClientKind, CommitId, show_setting};
use super::failover::{FailoverConnection, Session};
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
    clients: Vec<FailoverConnection>,
}

impl ReturnsDesk {
    pub async fn connect(run: Arc<Run>) -> anyhow::Result<Self> {
        let count = if run.arguments.returns_per_second > 0.0 { CONNECTION_COUNT } else { 0 };
        let sql = "DELETE FROM sales WHERE sale_id = $1";
        Ok(Self { clients: run.connect_clients(ClientKind::ReturnsDesk, count, sql).await?, run })
    }

    /// Deletes the sales of the returns from number `first_return` on.
    pub async fn return_sales(
        self,
        schedule: Schedule,
        first_return: u64,
    ) -> anyhow::Result<Vec<ReturnRecord>> {
        let (dataset, rate) = (&self.run.dataset, self.run.arguments.returns_per_second);
        let client_count = self.clients.len();
        let run_client = async |(index, mut client): (usize, FailoverConnection)| {
            let mut records = Vec::new();
            let due_times = schedule.iter_due_times(rate).skip(index).step_by(client_count);
            for (number, due_time) in due_times {
                let return_number = first_return + number;
                anyhow::ensure!(
                    return_number < dataset.get_row_count(Table::Sales),
                    "--returns-per-second {rate} has deleted all loaded sales"
                );
                sleep_until(due_time).await;
                let sale = dataset.generate_sale(compute_returned_index(dataset, return_number));
                let write = |session| delete_sale(session, sale.sale_id, sale.store_id.into());
                if let Some((commit, ())) = self.run.send_write(&mut client, schedule, write).await
                {
                    records.push(ReturnRecord { return_number, commit });
                }
            }
            Ok(records)
        };
        let records = try_join_all(self.clients.into_iter().enumerate().map(run_client)).await?;
        Ok(records.into_iter().flatten().collect())
    }
}

async fn delete_sale(
    session: Arc<Session>,
    sale_id: i64,
    store_id: i64,
) -> anyhow::Result<(CommitId, ())> {
    let client = &session.client;
    if client.execute(&session.statement, &[&sale_id]).await? == 0 {
        // An earlier attempt has deleted it. Each cut with this commit has that one too.
        let sql = format!("UPDATE stores SET region = region WHERE store_id = {store_id}");
        client.batch_execute(&sql).await?;
    }
    Ok((show_setting(client, "rumordb.last_commit").await?, ()))
}
