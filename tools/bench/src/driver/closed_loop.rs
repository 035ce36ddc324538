//! Closed-loop clients: each connection sends its next request when the previous one is answered.
//!
//! They use nothing specific to rumordb, so a cluster file may name a PostgreSQL server.

use std::iter::repeat_with;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use clap::{Args, ValueEnum};
use futures::future::try_join_all;
use parking_lot::Mutex;
use rumordb_workload::{Dataset, Table};
use serde_json::json;
use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};
use tokio::time::{Instant, sleep};
use tokio_postgres::{Client, Statement};

use super::Schedule;
use super::cluster::{ClientKind, Cluster};
use super::report::{summarize_latencies, summarize_milliseconds};
use super::resources::take_sample;
use super::staleness::{MAX_OBSERVER_COUNT, Observers, Probe};
use super::stores::{BASKET_ROW_COUNT, build_insert_sql, build_parameters, generate_basket};
use crate::DatasetArguments;

const INTERVAL_COUNT: u32 = 5;
const PROBE_INTERVAL: Duration = Duration::from_millis(50);
const VISIBILITY_TIMEOUT: Duration = Duration::from_secs(30);

/// The options of `rumordb-bench saturate`.
#[derive(Args)]
pub struct ClosedLoopArguments {
    /// What each connection sends.
    request_kind: RequestKind,
    /// The cluster.json that lists the nodes.
    #[arg(long)]
    cluster: PathBuf,
    #[command(flatten)]
    dataset: DatasetArguments,
    /// The length of the run.
    #[arg(long, default_value_t = 60)]
    seconds: u64,
    /// The number of connections, which are spread over the nodes.
    #[arg(long, default_value_t = 12, value_parser = clap::value_parser!(u16).range(1..))]
    connections: u16,
    /// The consecutive requests that a connection takes at once. With 1, the keys of all connections
    /// ascend together; with more, each connection fills a key range of its own.
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u64).range(1..))]
    range_length: u64,
}

#[derive(Clone, Copy, PartialEq, ValueEnum)]
enum RequestKind {
    /// Transactions of 10 new sales.
    Inserts,
    /// Lookups of all columns of random loaded sales, by primary key.
    Lookups,
}

/// What all connections share.
struct Workload {
    request_kind: RequestKind,
    dataset: Dataset,
    next_request_number: AtomicU64,
    range_length: u64,
    next_probe_time: Mutex<Instant>,
}

struct Connection {
    node_index: usize,
    client: Client,
    statement: Statement,
}

/// Prints one JSON line for each interval of the run and one for all of it. Fails if a request
/// fails, a lookup returns a wrong row, or the table lacks an acknowledged row.
#[tokio::main]
pub async fn run_closed_loop(arguments: ClosedLoopArguments) -> anyhow::Result<()> {
    let cluster = Arc::new(Cluster::read_file(&arguments.cluster)?);
    let counter = cluster.nodes[0].connect_client(ClientKind::Analyst, 0).await?;
    let initial_row_count = count_sales(&counter).await?;
    let workload = Arc::new(Workload {
        request_kind: arguments.request_kind,
        dataset: arguments.dataset.build_dataset()?,
        next_request_number: AtomicU64::new(initial_row_count / BASKET_ROW_COUNT),
        range_length: arguments.range_length,
        next_probe_time: Mutex::new(Instant::now()),
    });
    let connections = (0..arguments.connections).map(|index| workload.connect(&cluster, index));
    let connections = try_join_all(connections).await?;
    let interval = Duration::from_secs(arguments.seconds) / INTERVAL_COUNT;
    let observers = Observers::connect(cluster.clone(), MAX_OBSERVER_COUNT).await?;
    let (probe_sender, probes) = unbounded_channel();
    let schedule = Schedule::start_now(interval * INTERVAL_COUNT, Duration::ZERO)?;
    let staleness_task = tokio::spawn(observers.measure_staleness(schedule, probes));

    let start = schedule.start;
    let start_task = |connection| {
        let (workload, probe_sender) = (workload.clone(), probe_sender.clone());
        tokio::spawn(async move {
            let mut latencies = Vec::new();
            for number in 1..=INTERVAL_COUNT {
                let end = start + interval * number;
                latencies
                    .push(workload.send_requests(&connection, end, probe_sender.clone()).await?);
            }
            anyhow::Ok(latencies)
        })
    };
    let tasks: Vec<_> = connections.into_iter().map(start_task).collect();
    drop(probe_sender);
    let mut samples = Vec::new();
    for offset in (1..=INTERVAL_COUNT).map(|number| interval * number) {
        tokio::time::sleep_until(start + offset).await;
        samples.push(take_sample(&cluster.nodes, offset.as_secs()));
    }
    let results: Vec<_> = try_join_all(tasks).await?.into_iter().collect::<Result<_, _>>()?;
    let elapsed = start.elapsed();

    let is_inserting = arguments.request_kind == RequestKind::Inserts;
    let rows_per_request = if is_inserting { BASKET_ROW_COUNT } else { 1 };
    let summarize_requests = |samples: Vec<&Duration>, elapsed: Duration| {
        let milliseconds = samples.iter().map(|latency| latency.as_secs_f64() * 1000.0).collect();
        let row_count = samples.len() as u64 * rows_per_request;
        let rows_per_second = (row_count as f64 / elapsed.as_secs_f64()).round();
        json!({"rows_per_second": rows_per_second, "milliseconds": summarize_milliseconds(milliseconds)})
    };
    let staleness = staleness_task.await?;
    for (index, sample) in samples.into_iter().enumerate() {
        let probes = staleness.iter().filter(|timing| {
            (timing.due_microseconds - schedule.start_microseconds) / interval.as_micros() as u64
                == index as u64
        });
        let latencies = results.iter().flat_map(|latencies| &latencies[index]);
        let mut line = summarize_requests(latencies.collect(), interval);
        line["resources"] = json!(sample);
        line["staleness_milliseconds"] = summarize_latencies(probes);
        println!("{line}");
    }
    let latencies: Vec<_> = results.iter().flatten().flatten().collect();
    if is_inserting {
        let expected_count = initial_row_count + latencies.len() as u64 * BASKET_ROW_COUNT;
        wait_for_row_count(&counter, expected_count).await?;
    }
    println!("{}", summarize_requests(latencies, elapsed));
    Ok(())
}

impl Workload {
    async fn connect(&self, cluster: &Cluster, index: u16) -> anyhow::Result<Connection> {
        let node_index = usize::from(index) % cluster.nodes.len();
        let client = cluster.nodes[node_index].connect_client(ClientKind::Store, index).await?;
        let statement = match self.request_kind {
            RequestKind::Inserts => client.prepare(&build_insert_sql()).await?,
            RequestKind::Lookups => {
                client.prepare("SELECT * FROM sales WHERE sale_id = $1").await?
            }
        };
        Ok(Connection { node_index, client, statement })
    }

    /// Sends requests until `end`, and returns their latencies.
    async fn send_requests(
        &self,
        connection: &Connection,
        end: Instant,
        probe_sender: UnboundedSender<Probe>,
    ) -> anyhow::Result<Vec<Duration>> {
        let (mut latencies, mut time) = (Vec::new(), Instant::now());
        let starts = repeat_with(|| {
            self.next_request_number.fetch_add(self.range_length, Ordering::Relaxed)
        });
        let mut numbers = starts.flat_map(|start| start..start + self.range_length);
        while time < end
            && let Some(number) = numbers.next()
        {
            match self.request_kind {
                RequestKind::Inserts => {
                    self.insert_basket(connection, number, &probe_sender).await?
                }
                RequestKind::Lookups => self.look_up_sale(connection, number).await?,
            }
            let start = std::mem::replace(&mut time, Instant::now());
            latencies.push(time - start);
        }
        Ok(latencies)
    }

    async fn insert_basket(
        &self,
        Connection { node_index, client, statement }: &Connection,
        basket_number: u64,
        probe_sender: &UnboundedSender<Probe>,
    ) -> anyhow::Result<()> {
        client.execute_raw(statement, build_parameters(&self.dataset, basket_number)).await?;
        let (acknowledgement_time, mut probe_time) = (Instant::now(), self.next_probe_time.lock());
        if acknowledgement_time >= *probe_time
            && let Some((_, sale)) = generate_basket(&self.dataset, basket_number).next()
        {
            *probe_time = acknowledgement_time + PROBE_INTERVAL;
            let (sale_id, node_index) = (sale.sale_id, *node_index);
            probe_sender.send(Probe { sale_id, node_index, acknowledgement_time })?;
        }
        Ok(())
    }

    async fn look_up_sale(&self, connection: &Connection, number: u64) -> anyhow::Result<()> {
        // Fibonacci hashing spreads consecutive numbers over the table.
        let index = number.wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let sale = self.dataset.generate_sale(index % self.dataset.get_row_count(Table::Sales));
        let row = connection.client.query_one(&connection.statement, &[&sale.sale_id]).await?;
        let (actual, expected) = (row.get::<_, i64>("item_id"), sale.item_id);
        anyhow::ensure!(
            actual == expected,
            "sale {} has item {actual}, expected {expected}",
            sale.sale_id
        );
        Ok(())
    }
}

async fn count_sales(client: &Client) -> anyhow::Result<u64> {
    Ok(client.query_one("SELECT count(*) FROM sales", &[]).await?.get::<_, i64>(0) as u64)
}

async fn wait_for_row_count(client: &Client, expected: u64) -> anyhow::Result<()> {
    let deadline = Instant::now() + VISIBILITY_TIMEOUT;
    loop {
        let actual = count_sales(client).await?;
        if actual == expected {
            return Ok(());
        }
        anyhow::ensure!(Instant::now() < deadline, "sales has {actual} rows, expected {expected}");
        sleep(PROBE_INTERVAL).await;
    }
}
