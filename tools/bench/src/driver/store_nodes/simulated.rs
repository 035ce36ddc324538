//! A store without a disk and a local copy, which sends a gateway the messages of a real one.

use std::convert::Infallible;
use std::time::Duration;

use anyhow::{Context, bail};
use bytes::Bytes;
use rumordb_load::tls::create_tls_connector;
use rumordb_store::message::{
    Batch, BootId, ChangeRequest, PublishedTable, Request, Response, hash_tables,
};
use rumordb_store::transaction::Transaction;
use rumordb_store::{FORWARD_INTERVAL, GatewayConfig, GatewayConnection};
use rumordb_types::Value;
use rumordb_workload::Dataset;
use tokio::sync::mpsc::UnboundedReceiver;
use tokio::time::{Instant, sleep, sleep_until};

use super::DueBasket;
use crate::driver::Schedule;
use crate::driver::stores::generate_basket;

const RESPONSE_TIMEOUT: Duration = Duration::from_secs(120);
/// The stores form this many groups, of which one after another is offline.
const OFFLINE_GROUP_COUNT: u32 = 20;
const OFFLINE_DURATION: Duration = Duration::from_secs(20);

/// Samples in milliseconds.
#[derive(Default)]
pub struct LinkDelays {
    /// From a batch to its receipt.
    pub receipts: Vec<f64>,
    /// From a request for changes to its response.
    pub change_intervals: Vec<f64>,
    /// From a request that has caused a reload to its last page.
    pub reloads: Vec<f64>,
}

pub struct SimulatedStore {
    store_id: i32,
    config: GatewayConfig,
    connections: [GatewayConnection; 2],
    feed: Feed,
}

/// What a local copy would hold.
#[derive(Default)]
struct Feed {
    boot_id: BootId,
    tables: Vec<PublishedTable>,
    cut: Option<String>,
    change_intervals: Vec<f64>,
    reloads: Vec<f64>,
}

/// The transactions that are not known to be replicated.
#[derive(Default)]
struct Outbox {
    entries: Vec<(u64, Bytes)>,
    last_sequence: u64,
    replicated_cut: Option<String>,
}

impl SimulatedStore {
    /// Connects to `gateway`, and loads the publication.
    pub async fn connect(store_id: i32, gateway: String, password: String) -> anyhow::Result<Self> {
        let config = GatewayConfig {
            addresses: vec![gateway],
            source_address: None,
            user: format!("store_{store_id}"),
            password,
            tls_connector: create_tls_connector(),
        };
        let mut feed = Feed { boot_id: rand::random(), ..Feed::default() };
        let connections = open_connections(&config).await?;
        feed.read_changes(&connections[1]).await?;
        feed.reloads.clear();
        Ok(Self { store_id, config, connections, feed })
    }

    /// Reads the changes since the load, after which the stores of a gateway have the same cut.
    pub async fn catch_up(&mut self) -> anyhow::Result<()> {
        self.feed.read_changes(&self.connections[1]).await?;
        self.feed.change_intervals.clear();
        Ok(())
    }

    /// Forwards the baskets of `receiver` and reads the changes, until all baskets have receipts.
    pub async fn exchange_messages(
        self: Box<Self>,
        dataset: &Dataset,
        schedule: Schedule,
        mut receiver: UnboundedReceiver<DueBasket>,
        mut record_basket: impl FnMut(DueBasket),
    ) -> anyhow::Result<LinkDelays> {
        let Self { store_id, config, mut connections, mut feed } = *self;
        let sales = feed.tables.iter().find(|table| table.name == "sales").cloned();
        let sales = sales.context("the publication lacks the table sales")?;
        let (mut outbox, mut receipts, boot_id) = (Outbox::default(), Vec::new(), feed.boot_id);
        let is_offline = || {
            let period = schedule.start.elapsed().div_duration_f64(OFFLINE_DURATION) as u32;
            schedule.start.elapsed() < schedule.duration
                && (store_id as u32 + period).is_multiple_of(OFFLINE_GROUP_COUNT)
        };
        sleep(FORWARD_INTERVAL.mul_f64(rand::random())).await;
        loop {
            let forward = async {
                let (mut sent_sequence, mut predecessor_cut) = (0, outbox.replicated_cut.clone());
                while !is_offline() {
                    let (start_time, is_finished) = (Instant::now(), receiver.is_closed());
                    while let Ok(basket) = receiver.try_recv() {
                        outbox.last_sequence += 1;
                        let entry = encode_basket(dataset, &sales, basket.0)?;
                        outbox.entries.push((outbox.last_sequence, entry));
                        record_basket(basket);
                    }
                    let entries = outbox.entries.iter().filter(|entry| entry.0 > sent_sequence);
                    let request = Request::Forward(Batch {
                        predecessor_boot_id: None,
                        boot_id,
                        entries: entries.cloned().collect(),
                        end_sequence: outbox.last_sequence,
                        is_last: true,
                        predecessor_cut: predecessor_cut.take(),
                        copy_cut: None,
                    });
                    let response = connections[0].exchange_messages(request, RESPONSE_TIMEOUT);
                    let Response::Receipt(receipt) = response.await? else {
                        bail!("expected a receipt")
                    };
                    receipts.push(measure_milliseconds(start_time));
                    sent_sequence = outbox.last_sequence;
                    outbox.entries.retain(|entry| entry.0 > receipt.replicated_sequence);
                    outbox.replicated_cut = receipt.replicated_cut.or(outbox.replicated_cut.take());
                    if is_finished {
                        return Ok(true);
                    }
                    sleep_until(start_time + FORWARD_INTERVAL).await;
                }
                Ok(false)
            };
            let is_finished = tokio::select! {
                result = forward => result?,
                Err(error) = feed.follow_changes(&connections[1]) => return Err(error),
            };
            if is_finished {
                let Feed { change_intervals, reloads, .. } = feed;
                return Ok(LinkDelays { receipts, change_intervals, reloads });
            }
            drop(connections);
            while is_offline() {
                sleep(FORWARD_INTERVAL).await;
            }
            connections = open_connections(&config).await?;
        }
    }
}

impl Feed {
    async fn follow_changes(
        &mut self,
        connection: &GatewayConnection,
    ) -> anyhow::Result<Infallible> {
        loop {
            self.read_changes(connection).await?;
        }
    }

    async fn read_changes(&mut self, connection: &GatewayConnection) -> anyhow::Result<()> {
        let start_time = Instant::now();
        let send_request = |request| connection.exchange_messages(request, RESPONSE_TIMEOUT);
        let request = ChangeRequest {
            tables_hash: hash_tables(&self.tables),
            cut: self.cut.clone(),
            replicated_cut: self.cut.clone(),
            released_cut: None,
            boot_ids: vec![self.boot_id],
        };
        match send_request(Request::ReadChanges(request)).await? {
            Response::Changes(position, _) => {
                self.cut = Some(position.cut);
                self.change_intervals.push(measure_milliseconds(start_time));
            }
            Response::Reload(position, tables) => {
                while let Response::Page(Some(_)) = send_request(Request::ReadPage).await? {}
                (self.cut, self.tables) = (Some(position.cut), tables);
                self.reloads.push(measure_milliseconds(start_time));
            }
            _ => bail!("expected changes"),
        }
        Ok(())
    }
}

/// Returns the connections for the outbox and for the changes.
async fn open_connections(config: &GatewayConfig) -> anyhow::Result<[GatewayConnection; 2]> {
    let open_connection = || GatewayConnection::open(config, &config.addresses[0]);
    Ok([open_connection().await?, open_connection().await?])
}

fn encode_basket(dataset: &Dataset, table: &PublishedTable, number: u64) -> anyhow::Result<Bytes> {
    let rows = generate_basket(dataset, number).map(|(index, sale)| {
        [
            Value::Integer(sale.sale_id),
            Value::Integer(sale.store_id.into()),
            Value::Integer(sale.item_id),
            sale.customer_id.map_or(Value::Null, Value::Integer),
            Value::Integer(sale.sold_at_microseconds),
            Value::Integer(sale.quantity.into()),
            Value::Decimal(sale.discount_cents.into()),
            dataset.generate_receipt(index).map_or(Value::Null, Value::Text),
        ]
    });
    let (rows, mut transaction) = (Vec::from_iter(rows), Transaction::default());
    transaction.add_rows(table, rows.iter().map(|row| &row[..]))?;
    Ok(transaction.encode_entry()?.into())
}

fn measure_milliseconds(start_time: Instant) -> f64 {
    start_time.elapsed().as_secs_f64() * 1000.0
}
