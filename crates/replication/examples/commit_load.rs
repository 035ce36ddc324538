//! Measures the write path without SQL: in-process nodes on loopback and on a real disk.
//!
//! Latency counts from the time at which a commit was due. Staleness is the time from a commit's
//! acknowledgement until the cut of a node in another region includes it.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use clap::Parser;
use futures::future::join_all;
use hdrhistogram::Histogram;
use parking_lot::Mutex;
use rumordb_filesystem::DiskFileSystem;
use rumordb_network::TrafficClass;
use rumordb_network::testing::TestNetworks;
use rumordb_replication::{CommitRequest, Replication, ReplicationOptions};
use rumordb_storage::{Storage, StorageOptions, build_blocks};
use rumordb_types::{
    ClientId, Cut, Layout, Mutation, MutationBody, NodeId, PartitionId, SystemClock,
};
use rumordb_workload::{Dataset, SALES_SCHEMA, Table};
use tokio::time::{Instant, sleep, sleep_until};

const BASKET_SIZE: u64 = 10;
const BULK_COMMIT_ROW_COUNT: u64 = 500_000;

/// The index of the first bulk row, above those of all baskets.
const FIRST_BULK_ROW: u64 = 1 << 30;

#[derive(Parser)]
struct Arguments {
    /// A directory that does not exist. It is removed at the end.
    #[arg(long)]
    data_directory: PathBuf,
    #[arg(long, default_value_t = 12)]
    node_count: u16,
    #[arg(long, default_value_t = 1400)]
    connection_count: u64,
    /// The offered rate. With 0 each connection commits back to back.
    #[arg(long, default_value_t = 60_000)]
    rows_per_second: u64,
    #[arg(long, default_value_t = 20)]
    seconds: u64,
    /// Omits the receipt column, which takes most of a row's 670 bytes.
    #[arg(long)]
    narrow: bool,
    /// Cuts one region off during the load, and then measures the reconciliation.
    #[arg(long)]
    partition: bool,
    /// The number of further rows to commit as column blocks at the same time.
    #[arg(long, default_value_t = 0)]
    bulk_row_count: u64,
}

struct Load {
    arguments: Arguments,
    nodes: Vec<Arc<Replication>>,

    start_time: Instant,
    /// The commit latency, the staleness and the time to read one's own write, in microseconds.
    histograms: Mutex<[Histogram<u64>; 3]>,
}

#[tokio::main]
async fn main() {
    let arguments = Arguments::parse();
    std::fs::create_dir(&arguments.data_directory).expect("--data-directory must not exist");
    let networks = TestNetworks::start(Layout::build_uniform(arguments.node_count, 3));
    let nodes: Vec<_> = (0..arguments.node_count)
        .map(|index| start_node(&arguments, &networks, NodeId(index)))
        .collect();
    join_all(nodes.iter().map(|node| node.wait_until_ready())).await;
    if arguments.partition {
        networks
            .partition_nodes(&(0..arguments.node_count).step_by(3).map(NodeId).collect::<Vec<_>>());
    }
    let histograms = Mutex::new([(); 3].map(|()| Histogram::new(3).unwrap()));
    let load = Arc::new(Load { arguments, nodes, start_time: Instant::now(), histograms });
    let connections = (0..load.arguments.connection_count)
        .map(|index| tokio::spawn(load.clone().run_connection(index)));
    let connections: Vec<_> = connections.collect();
    if load.arguments.bulk_row_count > 0 {
        load.measure_bulk_load().await;
    }
    join_all(connections).await;
    load.print_report();
    if load.arguments.partition {
        load.measure_reconciliation(&networks).await;
    }
    join_all(load.nodes.iter().map(|node| node.shutdown())).await;
    std::fs::remove_dir_all(&load.arguments.data_directory).unwrap();
}

fn start_node(arguments: &Arguments, networks: &TestNetworks, node: NodeId) -> Arc<Replication> {
    let file_system =
        Arc::new(DiskFileSystem::open(&arguments.data_directory.join(node.to_string())).unwrap());
    let (network, clock) = (networks.get_network(node), Arc::new(SystemClock));
    let partitions: Vec<_> = network.get_layout().list_node_partitions(node).cloned().collect();
    let storage =
        Storage::open(file_system.clone(), clock.clone(), &partitions, StorageOptions::default());
    let state = rumordb_replication::LayoutState::new(network.get_layout());
    Replication::start(
        file_system,
        clock,
        storage.unwrap(),
        network,
        state,
        ReplicationOptions::default(),
    )
    .unwrap()
}

impl Load {
    async fn run_connection(self: Arc<Self>, index: u64) {
        let Arguments { connection_count, rows_per_second, seconds, .. } = self.arguments;
        let node = &self.nodes[index as usize % self.nodes.len()];
        let mut token = Cut::default();
        for basket in (index..).step_by(connection_count as usize) {
            let offset = (basket * BASKET_SIZE * 1_000_000).checked_div(rows_per_second);
            let due_time = offset.map_or_else(Instant::now, |offset| {
                self.start_time + Duration::from_micros(offset)
            });
            if due_time.max(Instant::now()) > self.start_time + Duration::from_secs(seconds) {
                return;
            }
            if offset.is_some() {
                sleep_until(due_time).await;
            }
            let request = CommitRequest {
                client: Some(ClientId(index)),
                token,
                mutations: vec![
                    self.get_dataset()
                        .build_sales_insertion(basket * BASKET_SIZE..(basket + 1) * BASKET_SIZE),
                ],
                ..Default::default()
            };
            token = node.commit(request).await.unwrap().token;
            self.record_time(0, due_time);
            match basket % 499 {
                0 => drop(tokio::spawn(
                    self.clone().measure_staleness(index as usize + 1, token.clone()),
                )),
                1 => drop(tokio::spawn(
                    self.clone().measure_own_read(basket as usize, token.clone()),
                )),
                _ => {}
            }
        }
    }

    fn get_dataset(&self) -> Dataset {
        Dataset { scale: 1.0, seed: 1, is_wide: !self.arguments.narrow }
    }

    async fn measure_bulk_load(self: &Arc<Self>) {
        let commit_count = self.arguments.bulk_row_count.div_ceil(BULK_COMMIT_ROW_COUNT);
        let load_at_node = async |(node_index, node): (usize, &Arc<Replication>)| {
            let mut token = Cut::default();
            for index in (node_index as u64..commit_count).step_by(self.nodes.len()) {
                let load = self.clone();
                let mutation = tokio::task::spawn_blocking(move || load.build_bulk_mutation(index));
                let request = CommitRequest {
                    token,
                    mutations: vec![mutation.await.unwrap()],
                    ..Default::default()
                };
                token = node.commit(request).await.unwrap().token;
            }
            node.wait_until_visible(&token, Duration::from_secs(600)).await.unwrap();
        };
        join_all(self.nodes.iter().enumerate().map(load_at_node)).await;
        println!(
            "{} bulk rows were visible after {:.1?}",
            commit_count * BULK_COMMIT_ROW_COUNT,
            self.start_time.elapsed()
        );
    }

    fn build_bulk_mutation(&self, index: u64) -> Mutation {
        let first_row = FIRST_BULK_ROW + index * BULK_COMMIT_ROW_COUNT;
        let batch = self
            .get_dataset()
            .generate_batch(Table::Sales, first_row..first_row + BULK_COMMIT_ROW_COUNT);
        let blocks =
            build_blocks(&SALES_SCHEMA, &[batch], &self.nodes[0].get_network().get_layout());
        Mutation { schema: SALES_SCHEMA.clone(), body: MutationBody::Blocks(blocks.unwrap()) }
    }

    async fn measure_staleness(self: Arc<Self>, node_index: usize, token: Cut) {
        let (start_time, node) = (Instant::now(), &self.nodes[node_index % self.nodes.len()]);
        while node
            .choose_cut(&Cut::default())
            .await
            .is_ok_and(|plan| !plan.cut.vector.covers(&token.vector))
        {
            sleep(Duration::from_millis(5)).await;
        }
        self.record_time(1, start_time);
    }

    async fn measure_own_read(self: Arc<Self>, partition_index: usize, token: Cut) {
        let (start_time, plan) = (Instant::now(), self.nodes[0].choose_stable_cut(&token));
        let partition = PartitionId((partition_index % plan.replicas.len()) as u32);
        let replica = &self.nodes[usize::from(plan.get_replicas(partition)[0].0)];
        _ = replica.wait_for_cut(partition, &plan.cut.vector, Duration::from_secs(10)).await;
        self.record_time(2, start_time);
    }

    async fn measure_reconciliation(&self, networks: &TestNetworks) {
        sleep(Duration::from_secs(2)).await;
        let mut expected = Cut::default();
        self.nodes.iter().for_each(|node| expected.join(&node.get_stable_cut()));
        let start_time = Instant::now();
        networks.heal_partition();
        let is_complete = |node: &Arc<Replication>| {
            let layout = node.get_network().get_layout();
            let mut partitions = layout.list_node_partitions(node.get_network().get_node_id());
            partitions.all(|partition| {
                node.get_storage().get_vector(partition.id).covers(&expected.vector)
            })
        };
        while !self.nodes.iter().all(is_complete) {
            sleep(Duration::from_millis(20)).await;
        }
        let counts = self
            .nodes
            .iter()
            .map(|node| node.get_network().get_traffic_counts(TrafficClass::Reconciliation));
        let byte_count: u64 = counts.map(|count| count.bytes_sent).sum();
        // One region lacks two thirds of the rows, and two regions lack one third.
        let missing_row_count = self.histograms.lock()[0].len() * BASKET_SIZE * 4 / 3;
        println!(
            "reconciled {missing_row_count} row copies in {:.1?}, with {} bytes each",
            start_time.elapsed(),
            byte_count / missing_row_count
        );
    }

    fn record_time(&self, histogram_index: usize, start_time: Instant) {
        self.histograms.lock()[histogram_index]
            .record(start_time.elapsed().as_micros() as u64)
            .unwrap();
    }

    fn print_report(&self) {
        let (histograms, seconds) =
            (self.histograms.lock(), self.start_time.elapsed().as_secs_f64());
        println!("{:.0} rows/s", (histograms[0].len() * BASKET_SIZE) as f64 / seconds);
        for (name, histogram) in ["commit", "staleness", "own read"].iter().zip(histograms.iter()) {
            let [p50, p99, max] =
                [0.5, 0.99, 1.0].map(|quantile| histogram.value_at_quantile(quantile) as f64 / 1e3);
            println!("{name}: p50 {p50:.1} ms, p99 {p99:.1} ms, max {max:.1} ms");
        }
        for class in TrafficClass::ALL {
            let counts = self.nodes.iter().map(|node| node.get_network().get_traffic_counts(class));
            let (messages, bytes) = counts
                .fold((0, 0), |sum, count| (sum.0 + count.messages_sent, sum.1 + count.bytes_sent));
            let [messages, bytes] =
                [messages, bytes].map(|total| total as f64 / seconds / self.nodes.len() as f64);
            println!("{class:?}: {messages:.0} messages and {bytes:.0} bytes per second and node");
        }
    }
}
