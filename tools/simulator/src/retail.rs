//! The retail workload on a cluster with production settings: stores write baskets of wide sales
//! rows, and scans count them. It keeps no history, so it suits large runs.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::RngExt;
use rumordb_replication::protocol::{Request, RequestId, Response};
use rumordb_replication::{CommitRequest, MirrorPlacement, PreparedCommit, ReplicationOptions};
use rumordb_storage::{SnapshotPart, StorageOptions};
use rumordb_types::{ClientId, Cut, NodeId, PartitionId, SqlResult, VersionVector};
use rumordb_workload::{Dataset, SALES_SCHEMA, STORE_COUNT};

use crate::cluster::{Cluster, FailureDetector};
use crate::node::Options;
use crate::query::{self, Query, QueryOutcome};
use crate::scaling::StoreBehavior;

pub const BASKET_SIZE: u64 = 10;
pub const DATASET: Dataset = Dataset { scale: 1.0, seed: 1, is_wide: true };

pub struct RetailLoad {
    pub cluster: Cluster,
    pub behavior: StoreBehavior,
    pub basket_count: u64,
    pub acknowledged: VersionVector,
    pub commit_latencies: Vec<Duration>,
    /// The coordinator and the latency of each successful scan.
    pub query_latencies: Vec<(NodeId, Duration)>,
    /// The coordinator of each failed scan, and the partitions that its error names.
    pub query_failures: Vec<(NodeId, Vec<PartitionId>)>,
    /// By store.
    tokens: Vec<Cut>,
    /// The store and the start time of each unanswered commit.
    pending_commits: BTreeMap<RequestId, (usize, Duration)>,
    queries: Vec<(NodeId, Query)>,
    next_tick_time: Duration,
}

impl RetailLoad {
    pub fn start(node_count: u16, region_count: u16, mirror_placement: MirrorPlacement) -> Self {
        Self::start_with_seed(node_count, region_count, mirror_placement, 1)
    }

    pub fn start_with_seed(
        node_count: u16,
        region_count: u16,
        mirror_placement: MirrorPlacement,
        seed: u64,
    ) -> Self {
        // Smaller log files and checkpoints than in production let all nodes fit in one process.
        let options = Options {
            replication: ReplicationOptions {
                log_file_size: 256 << 10,
                mirror_placement,
                ..Default::default()
            },
            storage: StorageOptions { checkpoint_byte_count: 2 << 20, ..Default::default() },
            failure_detector: FailureDetector::Production,
        };
        let mut cluster = Cluster::start_with_options(node_count, region_count, seed, options);
        cluster.nodes.iter_mut().for_each(|node| node.clock_offset = Duration::from_secs(3600));
        Self {
            cluster,
            behavior: StoreBehavior::default(),
            basket_count: 0,
            acknowledged: VersionVector::default(),
            commit_latencies: Vec::new(),
            query_latencies: Vec::new(),
            query_failures: Vec::new(),
            tokens: vec![Cut::default(); STORE_COUNT as usize],
            pending_commits: BTreeMap::new(),
            queries: Vec::new(),
            next_tick_time: Duration::ZERO,
        }
    }

    /// Lets random stores write `row_count` rows, evenly over `duration`.
    pub fn write_rows(&mut self, row_count: u64, duration: Duration) {
        let basket_count = row_count.div_ceil(BASKET_SIZE);
        for _ in 0..basket_count {
            self.start_basket();
            self.run_for(duration / basket_count as u32);
        }
    }

    fn start_basket(&mut self) {
        let store = self.cluster.random.random_range(0..self.tokens.len());
        let offset = usize::from(self.behavior.is_roaming && self.cluster.random.random());
        let node = NodeId(((store + offset) % self.cluster.nodes.len()) as u16);
        let mut token = self.tokens[store].clone();
        if self.behavior.is_reading {
            token = self.cluster.get_view(node).unwrap().choose_cut(&token, 0).cut;
        }
        let first_row = self.basket_count * BASKET_SIZE;
        self.basket_count += 1;
        let mutations = vec![DATASET.build_sales_insertion(first_row..first_row + BASKET_SIZE)];
        let request = CommitRequest {
            client: Some(ClientId(store as u64)),
            token,
            mutations,
            ..Default::default()
        };
        let request = Request::Commit(PreparedCommit::new(request).unwrap());
        let id = self.cluster.send_request(node, request);
        self.pending_commits.insert(id, (store, self.cluster.now));
    }

    /// Starts a scan at `node` that counts all sales.
    pub fn start_query(&mut self, node: NodeId) {
        let view = self.cluster.get_view(node).filter(|view| view.is_ready());
        let plan = view
            .unwrap_or_else(|| panic!("node {node} is not ready"))
            .choose_cut(&Cut::default(), 0);
        let query =
            Query::start(&mut self.cluster, node, &plan, (SALES_SCHEMA.clone(), count_rows));
        self.queries.push((node, query));
    }

    /// Runs until all commits and scans have ended.
    pub fn finish_requests(&mut self) {
        while !self.pending_commits.is_empty() || !self.queries.is_empty() {
            self.run_for(query::TICK_INTERVAL);
        }
    }

    /// Runs until the queries of every node include all acknowledged commits, and returns that time.
    pub fn wait_until_stable(&mut self) -> Duration {
        let start_time = self.cluster.now;
        self.finish_requests();
        self.cluster.run_until("all commits are stable", Duration::from_secs(60), |cluster| {
            let mut views = cluster.nodes.iter().filter_map(|node| cluster.get_view(node.id));
            views.all(|view| view.get_stable_cut().vector.covers(&self.acknowledged))
        });
        self.cluster.now - start_time
    }

    /// Runs the cluster and the scans. Every commit must succeed, and every count must be exact.
    pub fn run_for(&mut self, duration: Duration) {
        let end = self.cluster.now + duration;
        while query::run_until_tick(&mut self.cluster, end, &mut self.next_tick_time) {
            self.advance_queries();
        }
        self.pending_commits.retain(|id, &mut (store, start_time)| {
            let Some((response, time)) = self.cluster.responses.remove(id) else { return true };
            let Ok(Response::Committed(receipt)) = response else {
                panic!("a commit got {response:?}")
            };
            self.commit_latencies.push(time - start_time);
            self.acknowledged.advance_origin(receipt.id.origin, receipt.id.sequence);
            self.tokens[store].join(&receipt.token);
            false
        });
    }

    fn advance_queries(&mut self) {
        for (node, mut query) in std::mem::take(&mut self.queries) {
            match query.advance_tick(&mut self.cluster) {
                Some(QueryOutcome::Values(row_counts)) => {
                    let commit_count: u64 =
                        query.cut.vector.iter().map(|(_, sequence)| sequence).sum();
                    assert_eq!(row_counts.iter().sum::<i64>() as u64, commit_count * BASKET_SIZE);
                    self.query_latencies.push((node, query.elapsed_time));
                }
                Some(QueryOutcome::Unavailable(partitions)) => {
                    self.query_failures.push((node, partitions))
                }
                Some(QueryOutcome::CoordinatorStopped) => {}
                None => self.queries.push((node, query)),
            }
        }
    }
}

/// Returns the number of visible rows of `part`, as one value.
pub fn count_rows(part: &SnapshotPart) -> SqlResult<Vec<i64>> {
    let excluded_count = part.excluded_rows.as_ref().map_or(0, |rows| rows.len());
    Ok(vec![part.segment.get_row_count() as i64 - excluded_count as i64])
}
