//! Cuts region `r0` off while both sides write, query and restart nodes, and measures the heal.
//!
//! During the cut, the rows of each minute arrive in one burst, because an idle cluster simulates
//! much faster. Before the cut and after the heal they arrive continuously. The latencies include
//! waits for messages and for cuts, but no contention for processors or disks.

use std::collections::BTreeSet;
use std::time::Duration;

use parquet::arrow::ArrowWriter;
use parquet::basic::{Compression, ZstdLevel};
use parquet::file::properties::WriterProperties;
use rand::seq::IndexedRandom;
use rumordb_types::{NodeId, Partition};
use rumordb_workload::{SALES_SCHEMA, Table};

use crate::cluster::Cluster;
use crate::history::check_exports;
use crate::retail::{BASKET_SIZE, DATASET, RetailLoad, count_rows};

const SECOND: Duration = Duration::from_secs(1);
const QUERY_INTERVAL: Duration = Duration::from_millis(250);
/// The rows that are written per [`QUERY_INTERVAL`] and node before the cut and after the heal.
const LIVE_ROW_COUNT: u64 = 5;

#[derive(Debug)]
pub struct RegionCutReport {
    pub divergent_row_count: u64,
    /// The partitions that the queries of the region and of the other side named as unavailable.
    pub unavailable_partition_counts: [usize; 2],
    /// The time from the heal until every replica held all earlier commits.
    pub catch_up_time: Duration,
    /// The queries of that time that failed, all on a side that had lacked partitions.
    pub failed_query_count: usize,
    /// The bytes between regions from the heal on, less the normal cost of that time's writes,
    /// divided by the size as zstd Parquet of the rows that each region lacked.
    pub transfer_ratio: f64,
    /// Before the cut, and during reconciliation.
    pub commit_p99: [Duration; 2],
    /// The same, on the sides that had every partition.
    pub query_p99: [Duration; 2],
}

/// Panics if a commit fails, a count is wrong, a query fails although its side has every partition,
/// a failure names other partitions than the side lacks, or the replicas do not converge.
pub fn simulate_region_cut(
    node_count: u16,
    region_count: u16,
    minute_count: u64,
    row_count: u64,
) -> RegionCutReport {
    let mut load = RetailLoad::start(node_count, region_count, Default::default());
    let region = load.cluster.list_region_nodes("r0");
    let (region, others) =
        load.cluster.list_nodes().into_iter().partition(|node| region.contains(node));
    let sides: [Vec<_>; 2] = [region, others];
    let end = load.cluster.now + 5 * SECOND;
    run_live_load(&mut load, &sides, |cluster| cluster.now >= end);
    let normal_p99 = compute_p99(&load, &sides.concat());
    let normal_basket_size = load.cluster.traffic.remote_data_byte_count / load.basket_count;
    assert_eq!(load.query_failures, []);

    load.cluster.partition_nodes(&sides[0]);
    let first_basket = load.basket_count;
    let mut unavailable_partition_counts = [0; 2];
    for minute in 0..minute_count {
        tracing::info!(minute, "the region is cut off");
        let end = load.cluster.now + 60 * SECOND;
        load.write_rows(row_count / minute_count, SECOND / 2);
        load.run_for(10 * SECOND);
        unavailable_partition_counts = sides.each_ref().map(|side| check_side(&mut load, side));
        for side in &sides {
            let node = *side.choose(&mut load.cluster.random).unwrap();
            load.cluster.crash_node(node);
            load.cluster.start_node(node);
        }
        load.run_for(end - load.cluster.now);
    }
    let divergent_row_count = (load.basket_count - first_basket) * BASKET_SIZE;

    tracing::info!("healing the network");
    let (earlier_commits, heal_time) = (load.acknowledged.clone(), load.cluster.now);
    let held_row_count = count_region_rows(&load.cluster);
    load.cluster.traffic = Default::default();
    load.cluster.remove_faults();
    let mut catch_up_time = Duration::ZERO;
    run_live_load(&mut load, &sides, |cluster| {
        catch_up_time = cluster.now - heal_time;
        assert!(catch_up_time < 120 * SECOND, "the replicas do not catch up");
        cluster.is_held_everywhere(&earlier_commits)
    });
    // A side that lacked partitions can answer only once it has pushed its backlog to them.
    let complete_sides =
        sides.iter().zip(unavailable_partition_counts).filter(|(_, count)| *count == 0);
    let coordinators: Vec<_> = complete_sides.flat_map(|(side, _)| side.clone()).collect();
    assert_eq!(load.query_failures.iter().find(|(node, _)| coordinators.contains(node)), None);
    let storm_p99 = compute_p99(&load, &coordinators);
    load.wait_until_stable();
    let failed_query_count = load.query_failures.len();
    check_side(&mut load, &sides.concat());
    let cluster = &load.cluster;
    assert!(cluster.layout.partitions.iter().all(|partition| check_exports(
        cluster,
        partition,
        &load.acknowledged
    )));
    tracing::info!(traffic = ?cluster.traffic, "the replicas are equal");
    let live_basket_count = load.basket_count - first_basket - divergent_row_count / BASKET_SIZE;
    let missing_row_count =
        count_region_rows(cluster) - held_row_count - (3 * live_basket_count * BASKET_SIZE) as i64;
    let transferred_size = cluster
        .traffic
        .remote_data_byte_count
        .saturating_sub(live_basket_count * normal_basket_size);
    RegionCutReport {
        divergent_row_count,
        unavailable_partition_counts,
        catch_up_time,
        failed_query_count,
        transfer_ratio: transferred_size as f64
            / (missing_row_count as f64 * measure_parquet_row_size()),
        commit_p99: [normal_p99[0], storm_p99[0]],
        query_p99: [normal_p99[1], storm_p99[1]],
    }
}

/// Writes and queries on both sides until `is_finished`.
fn run_live_load(
    load: &mut RetailLoad,
    sides: &[Vec<NodeId>; 2],
    mut is_finished: impl FnMut(&Cluster) -> bool,
) {
    load.commit_latencies.clear();
    load.query_latencies.clear();
    while !is_finished(&load.cluster) {
        for side in sides {
            let node = *side.choose(&mut load.cluster.random).unwrap();
            load.start_query(node);
        }
        load.write_rows(LIVE_ROW_COUNT * load.cluster.nodes.len() as u64, QUERY_INTERVAL);
    }
    load.finish_requests();
}

/// Returns the p99 of all commits, and of the queries at `coordinators`.
fn compute_p99(load: &RetailLoad, coordinators: &[NodeId]) -> [Duration; 2] {
    let queries = load.query_latencies.iter().filter(|(node, _)| coordinators.contains(node));
    [load.commit_latencies.clone(), queries.map(|&(_, latency)| latency).collect()].map(
        |mut latencies| {
            latencies.sort();
            latencies[latencies.len() * 99 / 100]
        },
    )
}

/// Runs a query on `side`. It must fail if and only if some partitions have no replica there, and
/// name those. Returns their number.
fn check_side(load: &mut RetailLoad, side: &[NodeId]) -> usize {
    let node = *side.choose(&mut load.cluster.random).unwrap();
    load.query_failures.clear();
    load.start_query(node);
    load.finish_requests();
    let is_missing =
        |partition: &&Partition| !partition.replicas.iter().any(|node| side.contains(node));
    let partitions = load.cluster.layout.partitions.iter();
    let expected: Vec<_> = partitions.filter(is_missing).map(|partition| partition.id).collect();
    let named = load.query_failures.pop().map(|(_, partitions)| partitions);
    assert_eq!(named.as_ref(), Some(&expected).filter(|expected| !expected.is_empty()));
    expected.len()
}

/// Returns the sum over all replicas of their rows. No region has two replicas of a partition.
fn count_region_rows(cluster: &Cluster) -> i64 {
    let mut row_count = 0;
    for partition in &cluster.layout.partitions {
        let get_region = |&node| &cluster.layout.get_node(node).unwrap().region;
        assert_eq!(BTreeSet::from_iter(partition.replicas.iter().map(get_region)).len(), 3);
        for &node in &partition.replicas {
            let storage = &cluster.get_process(node).unwrap().storage;
            let snapshot = storage.read_snapshot(
                partition.id,
                &SALES_SCHEMA,
                &storage.get_vector(partition.id),
            );
            row_count += snapshot
                .unwrap()
                .parts
                .iter()
                .map(|part| count_rows(part).unwrap()[0])
                .sum::<i64>();
        }
    }
    row_count
}

/// Returns the bytes per row of a sample of sales as zstd Parquet.
fn measure_parquet_row_size() -> f64 {
    let batch = DATASET.generate_batch(Table::Sales, 0..50_000);
    let compression = Compression::ZSTD(ZstdLevel::try_new(3).unwrap());
    let properties = WriterProperties::builder().set_compression(compression).build();
    let mut writer = ArrowWriter::try_new(Vec::new(), batch.schema(), Some(properties)).unwrap();
    writer.write(&batch).unwrap();
    writer.into_inner().unwrap().len() as f64 / batch.num_rows() as f64
}
