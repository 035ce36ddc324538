//! The phases of a run that need only SQL: setup, load, convergence and final reads.

use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::join_all;
use itertools::Itertools;
use rand::SeedableRng;
use rand::rngs::StdRng;
use tokio::task::JoinSet;
use tokio_util::sync::CancellationToken;

use crate::client::{
    IdCounters, JOIN_STRATEGIES, Recorder, RecordingClient, RequestGenerator, RowSchedule,
    format_settings,
};
use crate::feed::{FEED_TABLES_QUERY, format_feed_setup};
use crate::history::{BasketShape, Client, ClientKind, Cut, History, NodeName, Query, Request};
use crate::nodes::NodeList;
use crate::observer::{self, Digests, record_wait, retry_until_success};
use crate::probe::probe_nodes;
use crate::vacuum::run_vacuums;
use crate::{Limits, schema};

/// The name of the record in the output directory.
pub const HISTORY_FILE_NAME: &str = "history.json.zst";

/// The number of concurrent connections of every second client that changes nodes without a token.
const POOL_SIZE: u32 = 3;

/// The difference between the client ids of a pool's connections. It exceeds all other ids.
const POOLED_ID_OFFSET: u32 = 10_000_000;

/// The ids of the clients of the table `feed`.
const FEED_CLIENT_IDS: Range<u32> = 1 << 19..(1 << 19) + 4;

/// The parameters of the clients.
#[derive(clap::Args)]
pub struct LoadOptions {
    /// A new directory for the record, and for a local cluster and its logs
    #[arg(long)]
    pub output_directory: PathBuf,
    /// Determines the faults and each client's random choices, but not their interleaving
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// The number of clients that send all kinds of requests
    #[arg(long = "clients", default_value_t = 32)]
    pub client_count: u32,
    /// The mean delay between two requests of such a client
    #[arg(long, default_value_t = 50)]
    pub delay_milliseconds: u64,
    /// The number of further clients, which only insert baskets
    #[arg(long = "stores", default_value_t = 128)]
    pub store_count: u32,
    /// The total rate of those clients. After an outage they catch up
    #[arg(long, default_value_t = 60_000, value_parser = clap::value_parser!(u64).range(1..))]
    pub rows_per_second: u64,
    /// The duration of the load. `run` continues until each kind of fault has occurred
    #[arg(long, default_value_t = 60)]
    pub duration_seconds: u64,
    /// The time between two `VACUUM` statements, or 0 for none. They erase conflicts, which the checks read
    #[arg(long, default_value_t = 0)]
    pub vacuum_interval_seconds: u64,
}

pub struct Load<'a> {
    pub recorder: Arc<Recorder>,
    pub nodes: Arc<NodeList>,
    options: &'a LoadOptions,
    pub limits: Limits,
    pub counters: Arc<IdCounters>,
}

impl<'a> Load<'a> {
    pub fn new(nodes: Arc<NodeList>, options: &'a LoadOptions, limits: Limits) -> Self {
        Self {
            recorder: Recorder::start().into(),
            nodes,
            options,
            limits,
            counters: Arc::default(),
        }
    }

    pub async fn create_tables(&self) -> Result<()> {
        let (nodes, time_limit) = (&self.nodes, self.limits.convergence_time);
        retry_until_success(time_limit, async || observer::check_nodes_are_up(nodes).await).await?;
        let connection = observer::open_connection(&nodes.get_node(0)).await?;
        connection.execute_batch(&(schema::format_setup() + &format_feed_setup())).await?;
        let mut commits = Cut::default();
        connection
            .fetch_session_state(&self.recorder)
            .await?
            .last_commit
            .inspect(|id| commits.add_commit(id));
        let fetch_partitions = async || {
            observer::check_commits_are_visible(nodes, &self.recorder, &commits).await?;
            observer::fetch_partitions(nodes).await
        };
        let partitions = retry_until_success(time_limit, fetch_partitions).await?;
        self.recorder.lock_history().partitions = partitions;
        Ok(())
    }

    /// Runs the clients until `faults` completes. `get_kind` returns the kind of a client id.
    pub async fn run_clients(
        &self,
        get_kind: impl Fn(u32) -> ClientKind,
        faults: impl Future<Output = Result<()>>,
    ) -> Result<()> {
        let (options, start_time) = (self.options, self.recorder.get_time());
        let (stop, mut clients) = (CancellationToken::new(), JoinSet::new());
        let schedule = Arc::new(RowSchedule::start(options.rows_per_second));
        let mean_delay = Duration::from_millis(options.delay_milliseconds);
        for id in 0..options.client_count + options.store_count {
            let kind = get_kind(id);
            let rank = (0..id).filter(|&other_id| get_kind(other_id) == kind).count();
            let build_client = |id, kind| {
                let client =
                    self.build_client(Client { id, kind }, rank % self.nodes.count_nodes());
                let random = StdRng::seed_from_u64(options.seed.rotate_left(32) ^ u64::from(id));
                (client, RequestGenerator::new(random, self.counters.clone()))
            };
            let (client, generator) = build_client(id, kind);
            if id >= options.client_count {
                clients.spawn(client.run_store_workload(generator, schedule.clone(), stop.clone()));
                continue;
            }
            clients.spawn(client.run_mixed_workload(generator, mean_delay, stop.clone()));
            if kind == ClientKind::AddressAtAnyNode && rank.is_multiple_of(2) {
                for index in 1..POOL_SIZE {
                    let (client, generator) = build_client(
                        id + index * POOLED_ID_OFFSET,
                        ClientKind::Pooled { pool_id: id },
                    );
                    clients.spawn(client.run_mixed_workload(generator, mean_delay, stop.clone()));
                }
            }
        }
        for id in FEED_CLIENT_IDS {
            let random = StdRng::seed_from_u64(options.seed.rotate_left(32) ^ u64::from(id));
            let generator = RequestGenerator::new(random, self.counters.clone());
            let client = self.build_client(Client { id, kind: ClientKind::Connection }, 0);
            clients.spawn(client.run_feed_workload(generator, stop.clone()));
        }
        let load = async {
            faults.await?;
            stop.cancel();
            self.recorder.lock_history().load_times = start_time..self.recorder.get_time();
            clients.join_all().await;
            Ok(())
        };
        let interval = Duration::from_secs(options.vacuum_interval_seconds);
        let vacuums =
            run_vacuums(&self.nodes, &self.recorder, interval, self.limits.convergence_time);
        tokio::select! {
            result = load => result,
            never = probe_nodes(&self.nodes, &self.recorder) => never,
            never = vacuums, if !interval.is_zero() => never,
        }
    }

    /// Waits for identical replicas. It then waits for the last expiry, and for identical replicas again.
    pub async fn wait_for_convergence(&self) -> Result<Digests> {
        self.wait_for_identical_replicas().await;
        let sql = "SELECT id FROM events WHERE created_at < now() LIMIT 1";
        let check_expiry = async || observer::check_answers_are_empty(&self.nodes, sql).await;
        record_wait(&self.recorder, self.limits.convergence_time, check_expiry).await;
        let digests = self.wait_for_identical_replicas().await;
        let expiries = observer::fetch_expiries(&self.nodes, &self.recorder).await?;
        self.recorder.lock_history().expiries = expiries;
        Ok(digests)
    }

    /// Waits until all writes are visible and two consecutive polls show identical replicas.
    async fn wait_for_identical_replicas(&self) -> Digests {
        let commits = self.recorder.collect_acknowledged_commits();
        let (nodes, partitions) = (&self.nodes, self.recorder.lock_history().partitions.clone());
        let mut digests = Digests::new();
        let check_convergence = async || {
            let previous_digests =
                std::mem::replace(&mut digests, observer::fetch_digests(nodes).await?);
            observer::check_commits_are_visible(nodes, &self.recorder, &commits).await?;
            for (&partition, replicas) in &partitions {
                let values =
                    replicas.iter().map(|&node| digests.get(&(partition, node))).collect_vec();
                ensure!(
                    values[0].is_some() && values.iter().all_equal(),
                    "partition {partition} has the digests {values:?} on nodes {replicas:?}"
                );
            }
            ensure!(digests == previous_digests, "the digests still change");
            Ok(())
        };
        record_wait(&self.recorder, self.limits.convergence_time, check_convergence).await;
        digests
    }

    pub async fn read_final_state(&self) -> Result<()> {
        let nodes = self.nodes.list_active_nodes();
        let names = observer::query_cluster(&self.nodes, FEED_TABLES_QUERY).await?;
        let scans =
            names.into_iter().flatten().flatten().map(|table_name| Query::Feed { table_name });
        let feed_queries = scans.chain([Query::Conflicts]).collect_vec();
        let read_node = |rank| self.read_final_state_at_node(&nodes, rank, feed_queries.clone());
        join_all((0..nodes.len()).map(read_node)).await;
        Ok(())
    }

    /// Writes the history to the output directory, and returns it.
    pub fn save_history(self) -> Result<History> {
        let mut history = std::mem::take(&mut *self.recorder.lock_history());
        let nodes = (0..self.nodes.count_nodes()).map(|index| self.nodes.get_node(index));
        history.nodes = nodes
            .map(|node| NodeName { name: node.name.clone(), region: node.region.clone() })
            .collect();
        history.held_commits.sort_by_key(|sample| sample.end_time);
        history.write_file(&self.options.output_directory.join(HISTORY_FILE_NAME))?;
        Ok(history)
    }

    /// Every node reads the totals of all lines, the tables that get updates, and the conflicts. The
    /// nodes divide the temporary tables among them, and the reads of each basket in each shape.
    async fn read_final_state_at_node(
        &self,
        nodes: &[usize],
        rank: usize,
        feed_queries: Vec<Query>,
    ) {
        let node = nodes[rank];
        let id = self.options.client_count + self.options.store_count + node as u32;
        let mut client = self.build_client(Client { id, kind: ClientKind::Final }, node);
        let build_read = |queries, strategy| Request::Read {
            queries,
            settings: format_settings(strategy, true, true),
        };
        let common_reads = [
            vec![Query::StoreTotals { is_joined: false }],
            vec![Query::StoreTotals { is_joined: true }],
            Query::list_price_join(0..=u32::MAX, false),
            vec![Query::ChangedStock, Query::Conflicts],
            feed_queries,
            vec![Query::Counters],
            vec![Query::Events { ids: 0..=u32::MAX }],
            vec![Query::Registers { keys: 0..=u32::MAX }, Query::Conflicts],
        ];
        let basket_reads = (self.counters.list_basket_ranges())
            .cartesian_product(BasketShape::ALL)
            .zip(JOIN_STRATEGIES.into_iter().cycle())
            .map(|((ids, shape), strategy)| {
                build_read(vec![Query::Baskets { shape, ids }], strategy)
            });
        let table_reads =
            self.counters.list_table_queries().map(|query| build_read(vec![query], "auto"));
        let own_reads = basket_reads.chain(table_reads).skip(rank).step_by(nodes.len());
        // Without a connection, each request is recorded as disconnected.
        client.open_connection().await;
        for read in own_reads.chain(common_reads.map(|queries| build_read(queries, "auto"))) {
            client.send_request(read).await;
        }
    }

    fn build_client(&self, identity: Client, node: usize) -> RecordingClient {
        let (nodes, recorder) = (self.nodes.clone(), self.recorder.clone());
        RecordingClient::new(identity, node, nodes, recorder, self.limits)
    }
}
