//! The load driver.
//!
//! Stores and analysts run on a fixed schedule, and each latency counts from the time that a
//! request was due. Each client has its own source address and no session token. The driver
//! records the id of each commit and the cut of each answer; after the run it recomputes every
//! answer from the generator and that record. Several drivers can load one cluster: each saves its
//! record, and the records are verified together.

mod analysts;
mod closed_loop;
mod cluster;
mod dashboard_model;
mod dashboards;
mod fact_join;
mod failover;
mod model;
mod prices;
mod record;
mod report;
mod resources;
mod returns;
mod staleness;
mod store_nodes;
mod stores;
mod verification;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::Context;
use clap::Args;
use futures::FutureExt;
use itertools::Either;
use parking_lot::Mutex;
use rumordb_workload::{Dataset, Query, Table, get_fact_join, list_queries, list_recent_queries};
use serde_json::json;
use tokio::time::Instant;

pub use self::closed_loop::{ClosedLoopArguments, run_closed_loop};
use self::cluster::{ClientKind, Cluster, CommitId, Node};
pub use self::dashboards::DashboardMix;
use self::failover::{FailoverConnection, Session, WRITE_TIMEOUT};
use self::record::{Record, Timing, UncertainWrite};
use self::stores::BASKET_ROW_COUNT;
use crate::DatasetArguments;

/// The options of `rumordb-bench drive`.
#[derive(Args, Clone)]
pub struct DriverArguments {
    /// The cluster.json that lists the nodes.
    #[arg(long)]
    cluster: PathBuf,
    /// --scale and --seed must be those of the loaded data. --wide applies to the live rows.
    #[command(flatten)]
    dataset: DatasetArguments,
    /// The length of the run.
    #[arg(long, default_value_t = 60)]
    seconds: u64,
    /// The offered write rate, in baskets of 10 rows.
    #[arg(long, default_value_t = 60_000)]
    rows_per_second: u64,
    /// The number of connections that the 1,400 stores write through.
    #[arg(long, default_value_t = 1400, value_parser = clap::value_parser!(u16).range(1..))]
    connections: u16,
    /// Writes through new store nodes. The file is a JSON array with a store_id for each store, and
    /// either the dsn of a process or the gateway and the password of a simulated one.
    #[arg(long = "store-nodes", value_name = "FILE")]
    store_nodes_path: Option<PathBuf>,
    /// How often the simulated stores read their changes before the run. With 0, each starts at a cut
    /// of its own, as after an outage of its link.
    #[arg(long, default_value_t = 2)]
    warm_up_rounds: u32,
    /// The offered query rate of all analysts together.
    #[arg(long, default_value_t = 1.0)]
    queries_per_second: f64,
    /// The name of a query to run. Several run in turn.
    #[arg(long = "query", value_name = "NAME", value_parser = find_query, default_value = "revenue_by_region_week")]
    queries: Vec<Query>,
    /// Runs the seven reference queries in turn.
    #[arg(long, conflicts_with = "queries")]
    all_queries: bool,
    /// Runs the dashboard mix, or only the listed kinds of its queries, with Zipf-distributed literals.
    #[arg(long, value_name = "KIND", num_args = 0.., value_delimiter = ',', conflicts_with_all = ["queries", "all_queries"])]
    dashboards: Option<Vec<dashboards::DashboardKind>>,
    /// The rate at which loaded sales are deleted. Only one driver at a time may delete them.
    #[arg(long, default_value_t = 0.0)]
    returns_per_second: f64,
    /// The rate of updates to items.price.
    #[arg(long, default_value_t = 0.0)]
    price_updates_per_second: f64,
    /// The share of those updates that change 8,000 ordinary items. The others change the 2,000 most popular.
    #[arg(long, default_value_t = 0, value_parser = clap::value_parser!(u8).range(..=100))]
    ordinary_price_percent: u8,
    /// Connects stores and analysts from one source address, which makes them one client.
    #[arg(long)]
    shared_address: bool,
    /// Connects client N as the role PREFIX + N, with the cluster's password. Off loopback all
    /// connections have one source address, so only their roles make them separate clients.
    #[arg(long, value_name = "PREFIX")]
    role_prefix: Option<String>,
    /// The number of queries that are due at the same time.
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..=24))]
    burst_size: u16,
    /// A setting of the analysts, such as rumordb.join_strategy=shuffle (repeatable).
    #[arg(long = "set", value_name = "NAME=VALUE")]
    settings: Vec<String>,
    /// An analyst who waits longer resends the query to the next node. Requests that are unanswered
    /// twice this time after the end of the run fail.
    #[arg(long, default_value_t = 60)]
    query_timeout_seconds: u64,
    /// The rate of the commits whose staleness is measured.
    #[arg(long, default_value_t = 20)]
    probes_per_second: u64,
    /// Connects stores and analysts to the nodes of this region only.
    #[arg(long)]
    region: Option<String>,
    /// The number of the first basket. Concurrent drivers need disjoint ranges. The default
    /// continues where a completed run ended.
    #[arg(long)]
    first_basket: Option<u64>,
    /// Saves the record for `verify`, instead of checking the answers.
    #[arg(long = "record", value_name = "FILE")]
    record_path: Option<PathBuf>,
    /// Writes the node, due time and latency of each request as CSV.
    #[arg(long = "requests", value_name = "FILE")]
    requests_path: Option<PathBuf>,
}

fn find_query(name: &str) -> anyhow::Result<Query> {
    let mut queries =
        list_queries().into_iter().chain(list_recent_queries()).chain([get_fact_join()]);
    queries
        .find(|query| query.name == name)
        .context("expected a name from queries.sql, recent_queries.sql or fact_join.sql")
}

/// What all clients of a run share.
struct Run {
    arguments: DriverArguments,
    dataset: Dataset,
    cluster: Arc<Cluster>,
    uncertain_writes: Mutex<Vec<UncertainWrite>>,
}

impl Run {
    /// Lists the nodes for store or analyst number `client_index`, in the order of failover.
    fn list_client_nodes(&self, client_index: u16) -> Vec<usize> {
        let mut indices = self.cluster.list_node_indices(self.arguments.region.as_deref());
        let offset = usize::from(client_index) % indices.len();
        indices.rotate_left(offset);
        indices
    }

    /// Opens `count` connections of `kind`, each with `statement_sql` prepared.
    async fn connect_clients(
        &self,
        kind: ClientKind,
        count: u16,
        statement_sql: &str,
    ) -> anyhow::Result<Vec<FailoverConnection>> {
        let connect_client = |index| {
            let nodes = self.list_client_nodes(index);
            FailoverConnection::connect(
                self.cluster.clone(),
                (kind, index),
                nodes,
                statement_sql.into(),
            )
        };
        futures::future::try_join_all((0..count).map(connect_client)).await
    }

    /// Sends the idempotent `write` until a node acknowledges it, and records an unknown outcome.
    /// Returns `None` if it has failed.
    async fn send_write<T, F: Future<Output = anyhow::Result<(CommitId, T)>>>(
        &self,
        connection: &mut FailoverConnection,
        schedule: Schedule,
        write: impl Fn(Arc<Session>) -> F,
    ) -> Option<(CommitId, T)> {
        let start_time = Instant::now();
        let result = connection.send_request(WRITE_TIMEOUT, schedule.deadline, write).await;
        let result = result.inspect_err(|error| eprintln!("a write failed: {error:#}")).ok();
        if result.is_none() || connection.has_failed_since(start_time) {
            self.uncertain_writes.lock().push(UncertainWrite {
                start_microseconds: schedule.convert_to_microseconds(start_time),
                commit: result.as_ref().map(|(commit, _)| commit.clone()),
            });
        }
        result
    }

    fn get_first_node(&self) -> &Node {
        &self.cluster.nodes[self.list_client_nodes(0)[0]]
    }

    fn choose_source_address(&self, kind: ClientKind, client_index: u16) -> (ClientKind, u16) {
        if self.arguments.shared_address { (ClientKind::Store, 0) } else { (kind, client_index) }
    }
}

/// The times at which requests are due.
#[derive(Clone, Copy)]
struct Schedule {
    start: Instant,
    /// The Unix time of `start`.
    start_microseconds: u64,
    duration: Duration,
    /// The time at which all unanswered requests fail.
    deadline: Instant,
}

impl Schedule {
    fn start_now(duration: Duration, attempt_timeout: Duration) -> anyhow::Result<Self> {
        let start = Instant::now();
        let start_microseconds = UNIX_EPOCH.elapsed()?.as_micros() as u64;
        Ok(Self {
            start,
            start_microseconds,
            duration,
            deadline: start + duration + 2 * attempt_timeout,
        })
    }

    /// Returns the Unix time of `time`.
    fn convert_to_microseconds(self, time: Instant) -> u64 {
        self.start_microseconds + (time - self.start).as_micros() as u64
    }

    /// `end_time` is `None` for a request that failed.
    fn build_timing(
        self,
        node_index: usize,
        due_time: Instant,
        end_time: Option<Instant>,
    ) -> Timing {
        Timing {
            node_index,
            due_microseconds: self.convert_to_microseconds(due_time),
            latency_microseconds: end_time.map(|time| (time - due_time).as_micros() as u64),
        }
    }

    /// Iterates over `(request number, due time)` at `rate` requests per second.
    fn iter_due_times(self, rate: f64) -> impl Iterator<Item = (u64, Instant)> {
        let request_count = (self.duration.as_secs_f64() * rate) as u64;
        (0..request_count)
            .map(move |number| (number, self.start + Duration::from_secs_f64(number as f64 / rate)))
    }
}

/// Runs the load, prints the resource samples and the report as JSON lines, and fails if an answer was wrong or a request failed.
pub fn run_driver(arguments: DriverArguments) -> anyhow::Result<()> {
    let dataset = arguments.dataset.build_dataset()?;
    let mut cluster = Cluster::read_file(&arguments.cluster)?;
    cluster.nodes.iter_mut().for_each(|node| node.role_prefix = arguments.role_prefix.clone());
    let cluster = Arc::new(cluster);
    let region = arguments.region.as_deref();
    anyhow::ensure!(
        !cluster.list_node_indices(region).is_empty(),
        "no node has --region {}",
        region.unwrap_or_default()
    );
    let run = Arc::new(Run { cluster, dataset, arguments, uncertain_writes: Mutex::default() });
    let thread_count = std::thread::available_parallelism()?.get().min(4);
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(thread_count)
        .enable_all()
        .build()?;
    runtime.block_on(drive_load(run))
}

/// Checks the answers in the saved records at `paths`, and prints the verdict.
pub fn verify_records(dataset: &Dataset, paths: &[PathBuf]) -> anyhow::Result<()> {
    let mut records =
        paths.iter().map(|path| Record::read_file(path)).collect::<Result<Vec<_>, _>>()?;
    records.sort_by_key(|record| record.start_microseconds);
    let verdict = verification::verify_answers(dataset, &records);
    println!("{}", json!(verdict));
    verdict.require_success()
}

async fn drive_load(run: Arc<Run>) -> anyhow::Result<()> {
    let (earlier_basket_count, earlier_return_count) = match run.arguments.first_basket {
        Some(_) => (0, 0),
        None => count_earlier_writes(&run).await?,
    };
    let first_basket = run.arguments.first_basket.unwrap_or(earlier_basket_count);
    let price_editor = prices::PriceEditor::connect(run.clone()).await?;
    let returns_desk = returns::ReturnsDesk::connect(run.clone()).await?;
    let has_probes = run.arguments.probes_per_second > 0 && run.arguments.rows_per_second > 0;
    let observer_count = if has_probes { staleness::MAX_OBSERVER_COUNT } else { 0 };
    let observers = staleness::Observers::connect(run.cluster.clone(), observer_count).await?;
    let analysts = analysts::Analysts::connect(run.clone()).await?;
    let stores = match &run.arguments.store_nodes_path {
        Some(path) => Either::Left(store_nodes::StoreNodes::connect(run.clone(), path).await?),
        None => Either::Right(stores::Stores::connect(run.clone()).await?),
    };
    let attempt_timeout =
        WRITE_TIMEOUT.max(Duration::from_secs(run.arguments.query_timeout_seconds));
    let schedule =
        Schedule::start_now(Duration::from_secs(run.arguments.seconds), attempt_timeout)?;
    let (probe_sender, probe_receiver) = tokio::sync::mpsc::unbounded_channel();
    let baskets = async {
        match stores {
            Either::Left(nodes) => {
                drop(probe_sender);
                nodes.write_baskets(schedule, first_basket).await
            }
            Either::Right(stores) => {
                stores.write_baskets(schedule, first_basket, probe_sender).await
            }
        }
    };
    let (baskets, returns, queries, prices, staleness, samples) = tokio::try_join!(
        baskets,
        returns_desk.return_sales(schedule, earlier_return_count),
        analysts.run_queries(schedule).map(Ok),
        price_editor.update_prices(schedule).map(Ok),
        observers.measure_staleness(schedule, probe_receiver).map(Ok),
        resources::sample_resources(run.clone(), schedule),
    )?;
    let record = Record {
        start_microseconds: schedule.start_microseconds,
        earlier_basket_count,
        earlier_return_count,
        baskets,
        returns,
        queries,
        prices,
        staleness,
        uncertain_writes: std::mem::take(&mut run.uncertain_writes.lock()),
    };
    if let Some(path) = &run.arguments.requests_path {
        report::write_requests(&run, &record, path)?;
    }
    report::print_samples(&record, &samples);
    let mut report = report::build_report(&run, &record);
    let failed_write_count = record.count_failed_writes();
    report["failed_write_count"] = json!(failed_write_count);
    if let Some(path) = &run.arguments.record_path {
        println!("{report}");
        record.write_file(path)?;
        anyhow::ensure!(failed_write_count == 0, "{failed_write_count} writes failed");
        return Ok(());
    }
    let verdict = verification::verify_answers(&run.dataset, &[record]);
    report["answers"] = json!(verdict);
    println!("{report}");
    verdict.require_success()
}

/// Returns the numbers of baskets and of returns that earlier runs wrote. Both are functions of their
/// number, so a run continues where a completed one ended.
async fn count_earlier_writes(run: &Run) -> anyhow::Result<(u64, u64)> {
    let client = run.get_first_node().connect_client(ClientKind::Observer, 0).await?;
    let loaded_count = run.dataset.get_row_count(Table::Sales);
    let last_sale_id = run.dataset.generate_sale(loaded_count - 1).sale_id;
    let sql =
        format!("SELECT count(*), count(*) FILTER (WHERE sale_id > {last_sale_id}) FROM sales");
    let row = client.query_one(&sql, &[]).await?;
    let [row_count, live_count] = [0, 1].map(|index| row.get::<_, i64>(index) as u64);
    // Far fewer rows are those of another scale, and not the result of returns.
    let return_count = loaded_count.checked_sub(row_count - live_count);
    let return_count = return_count
        .filter(|&count| count <= loaded_count / 4 && live_count % BASKET_ROW_COUNT == 0);
    let return_count = return_count.ok_or_else(|| {
        anyhow::anyhow!(
            "sales has {row_count} rows, but --scale {} has {loaded_count}",
            run.dataset.scale
        )
    })?;
    Ok((live_count / BASKET_ROW_COUNT, return_count))
}
