//! The stores, which insert baskets of sales.

use std::sync::Arc;

use bytes::BytesMut;
use chrono::DateTime;
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use rumordb_workload::{Dataset, Sale, Table};
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};
use tokio_postgres::types::{Format, IsNull, ToSql, Type, to_sql_checked};

use super::cluster::{ClientKind, CommitId, show_setting};
use super::failover::{FailoverConnection, Session};
use super::model::format_cents;
use super::record::Timing;
use super::staleness::Probe;
use super::{Run, Schedule};

pub const BASKET_ROW_COUNT: u64 = 10;
const SALES_COLUMN_COUNT: u64 = 8;

/// Returns the sales of live basket `basket_number`, each with its index in the data set.
pub fn generate_basket(
    dataset: &Dataset,
    basket_number: u64,
) -> impl Iterator<Item = (u64, Sale)> + Send {
    let first_index = dataset.get_row_count(Table::Sales) + basket_number * BASKET_ROW_COUNT;
    let store_id = dataset.generate_sale(first_index).store_id;
    (first_index..first_index + BASKET_ROW_COUNT)
        .map(move |index| (index, dataset.generate_store_sale(index, store_id)))
}

/// An acknowledged basket.
#[derive(Serialize, Deserialize)]
pub struct BasketRecord {
    pub basket_number: u64,
    pub commit: CommitId,
    pub timing: Timing,
    /// Whether an earlier attempt has an unknown outcome. It may have a commit of its own.
    pub is_resent: bool,
}

/// The connections of all stores.
pub struct Stores {
    run: Arc<Run>,
    connections: Vec<FailoverConnection>,
}

struct DueBasket {
    basket_number: u64,
    due_time: Instant,
    probe_sender: Option<UnboundedSender<Probe>>,
}

impl Stores {
    pub async fn connect(run: Arc<Run>) -> anyhow::Result<Self> {
        let sql = build_insert_sql();
        let store_count =
            if run.arguments.rows_per_second > 0 { run.arguments.connections } else { 0 };
        let attempts = stream::iter(0..store_count).map(|index| {
            let address = run.choose_source_address(ClientKind::Store, index);
            let nodes = run.list_client_nodes(index);
            tokio::spawn(FailoverConnection::connect(
                run.cluster.clone(),
                address,
                nodes,
                sql.clone(),
            ))
        });
        let connections = attempts.buffered(64).map(|joined| joined?).try_collect().await?;
        Ok(Self { run, connections })
    }

    /// Writes baskets from number `first_basket` on, each through the connection of its store.
    pub async fn write_baskets(
        self,
        schedule: Schedule,
        first_basket: u64,
        probe_sender: UnboundedSender<Probe>,
    ) -> anyhow::Result<Vec<BasketRecord>> {
        let (mut tasks, mut senders) = (JoinSet::new(), Vec::new());
        for connection in self.connections {
            let (sender, receiver) = unbounded_channel();
            senders.push(sender);
            tasks.spawn(write_due_baskets(self.run.clone(), schedule, connection, receiver));
        }
        let basket_rate = self.run.arguments.rows_per_second / BASKET_ROW_COUNT;
        for (number, due_time) in schedule.iter_due_times(basket_rate as f64) {
            sleep_until(due_time).await;
            let basket_number = first_basket + number;
            let store_id = generate_basket(&self.run.dataset, basket_number)
                .next()
                .map_or(0, |(_, sale)| sale.store_id);
            let probe_rate = self.run.arguments.probes_per_second;
            let probe_sender =
                (number * probe_rate % basket_rate < probe_rate).then(|| probe_sender.clone());
            if senders[store_id as usize % senders.len()]
                .send(DueBasket { basket_number, due_time, probe_sender })
                .is_err()
            {
                break; // The connection's task has failed, and returns its error below.
            }
        }
        drop((senders, probe_sender));
        let mut baskets = Vec::new();
        while let Some(joined) = tasks.join_next().await {
            baskets.extend(joined??);
        }
        Ok(baskets)
    }
}

async fn write_due_baskets(
    run: Arc<Run>,
    schedule: Schedule,
    mut connection: FailoverConnection,
    mut receiver: UnboundedReceiver<DueBasket>,
) -> anyhow::Result<Vec<BasketRecord>> {
    let (dataset, mut baskets) = (run.dataset, Vec::new());
    while let Some(DueBasket { basket_number, due_time, probe_sender }) = receiver.recv().await {
        let start_time = Instant::now();
        let request = |session| write_basket(session, dataset, basket_number);
        let Some((commit, acknowledgement_time)) =
            run.send_write(&mut connection, schedule, request).await
        else {
            continue;
        };
        let timing = schedule.build_timing(
            connection.find_node_index(due_time),
            due_time,
            Some(acknowledgement_time),
        );
        let is_resent = connection.has_failed_since(start_time);
        baskets.push(BasketRecord { basket_number, commit, timing, is_resent });
        if let Some(sender) = probe_sender
            && let Some((_, sale)) = generate_basket(&dataset, basket_number).last()
        {
            let node_index = connection.find_node_index(acknowledgement_time);
            sender.send(Probe { sale_id: sale.sale_id, node_index, acknowledgement_time })?;
        }
    }
    Ok(baskets)
}

async fn write_basket(
    session: Arc<Session>,
    dataset: Dataset,
    basket_number: u64,
) -> anyhow::Result<(CommitId, Instant)> {
    let parameters = build_parameters(&dataset, basket_number);
    let insert = async {
        anyhow::Ok(
            session
                .client
                .execute_raw(&session.statement, parameters)
                .await
                .map(|_| Instant::now())?,
        )
    };
    // Both requests travel together, in this order.
    let (acknowledgement_time, commit) =
        futures::try_join!(insert, show_setting(&session.client, "rumordb.last_commit"))?;
    Ok((commit, acknowledgement_time))
}

/// Returns the statement that inserts one basket.
pub fn build_insert_sql() -> String {
    let format_row = |row| {
        let numbers = (1..=SALES_COLUMN_COUNT).map(|column| row * SALES_COLUMN_COUNT + column);
        format!("(${})", numbers.format(", $"))
    };
    format!("INSERT INTO sales VALUES {}", (0..BASKET_ROW_COUNT).map(format_row).join(", "))
}

/// Returns the parameters of [`build_insert_sql`].
pub fn build_parameters(
    dataset: &Dataset,
    basket_number: u64,
) -> Vec<Box<dyn ToSql + Send + Sync>> {
    let mut parameters: Vec<Box<dyn ToSql + Send + Sync>> = Vec::new();
    for (index, sale) in generate_basket(dataset, basket_number) {
        parameters.extend([
            Box::new(sale.sale_id) as _,
            Box::new(sale.store_id) as _,
            Box::new(sale.item_id) as _,
            Box::new(sale.customer_id) as _,
            Box::new(
                DateTime::from_timestamp_micros(sale.sold_at_microseconds)
                    .map(|time| time.naive_utc()),
            ) as _,
            Box::new(sale.quantity) as _,
            Box::new(Cents(sale.discount_cents)) as _,
            Box::new(dataset.generate_receipt(index)) as _,
        ]);
    }
    parameters
}

/// An amount of money as a NUMERIC parameter.
#[derive(Debug)]
pub struct Cents(pub i64);

impl ToSql for Cents {
    fn to_sql(
        &self,
        _: &Type,
        output: &mut BytesMut,
    ) -> Result<IsNull, Box<dyn std::error::Error + Sync + Send>> {
        output.extend_from_slice(format_cents(self.0).as_bytes());
        Ok(IsNull::No)
    }

    fn accepts(parameter_type: &Type) -> bool {
        *parameter_type == Type::NUMERIC
    }

    fn encode_format(&self, _: &Type) -> Format {
        Format::Text
    }

    to_sql_checked!();
}
