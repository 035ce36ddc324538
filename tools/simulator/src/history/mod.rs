//! Records what sessions write, and checks every cut and the final state against that record.

mod convergence;
mod copies;
mod notices;
mod reads;

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use rumordb_replication::protocol::{Request, RequestId, Response};
use rumordb_replication::testing::table::build_insertion;
use rumordb_replication::{CommitFence, CommitReceipt, CommitRequest, PreparedCommit, WriteOrder};
use rumordb_storage::CATALOG_TABLE_ID;
use rumordb_types::{ClientId, Cut, Mutation, NodeId, SqlResult, VersionVector};

pub use self::convergence::check_exports;
pub use self::reads::read_rows;
use crate::cluster::Cluster;
use crate::tables::build_update;

/// The client of every commit at `node`.
pub fn get_client(node: NodeId) -> ClientId {
    ClientId(node.0.into())
}

#[derive(Default)]
pub struct History {
    pub writes: Vec<Write>,
    /// The fence of the next commit.
    pub next_fence: Option<CommitFence>,
    choose_order: Option<fn(usize) -> WriteOrder>,
    /// The index in `writes` of each unanswered commit.
    pending: BTreeMap<RequestId, usize>,
    pending_announcements: BTreeMap<RequestId, usize>,
}

pub struct Write {
    pub node: NodeId,
    keys: Range<i64>,
    /// The register that the commit updates.
    register: Option<i64>,
    /// Whether it changes the catalog, and so depends on all earlier commits of its origin.
    pub is_ddl: bool,
    token: Cut,
    pub start_time: Duration,
    pub outcome: Option<SqlResult<CommitReceipt>>,
    pub latency: Duration,
    /// When the announcement of its client ended.
    announcement_time: Duration,
}

/// The number of rows of a commit, and the size of each row's payload.
#[derive(Clone, Copy)]
pub struct Shape(pub i64, pub usize);

pub const BASKET: Shape = Shape(4, 20);

/// Large enough for the bulk lane.
pub const LOAD: Shape = Shape(12, 100_000);

impl History {
    /// Returns an empty history whose commit with each index in `writes` has the order `choose_order(index)`.
    pub fn with_orders(choose_order: fn(usize) -> WriteOrder) -> Self {
        Self { choose_order: Some(choose_order), ..Self::default() }
    }

    /// Starts a commit of new keys at `node`, and returns its index in `writes`.
    pub fn start_write(
        &mut self,
        cluster: &mut Cluster,
        node: NodeId,
        token: &Cut,
        shape: Shape,
    ) -> usize {
        self.start_transaction(cluster, node, token, shape, (None, Vec::new()))
    }

    /// Does the same, and also updates `register` and writes `mutations`.
    pub fn start_transaction(
        &mut self,
        cluster: &mut Cluster,
        node: NodeId,
        token: &Cut,
        shape: Shape,
        (register, mut mutations): (Option<i64>, Vec<Mutation>),
    ) -> usize {
        let first_key = self.writes.last().map_or(0, |write| write.keys.end);
        let keys = first_key..first_key + shape.0;
        let is_ddl = mutations.iter().any(|mutation| mutation.schema.id == CATALOG_TABLE_ID);
        mutations.push(build_insertion(keys.clone(), shape.1));
        mutations.extend(register.map(|key| build_update(key, self.writes.len())));
        let request = CommitRequest {
            client: Some(get_client(node)),
            token: token.clone(),
            mutations,
            fence: self.next_fence.take(),
            ..Default::default()
        };
        let mut commit = PreparedCommit::new(request).unwrap();
        commit.order = self.choose_order.map_or(commit.order, |choose| choose(self.writes.len()));
        let id = cluster.send_request(node, Request::Commit(commit));
        self.pending.insert(id, self.writes.len());
        let (token, start_time) = (token.clone(), cluster.now);
        self.writes.push(Write {
            node,
            keys,
            register,
            is_ddl,
            token,
            start_time,
            outcome: None,
            latency: Duration::ZERO,
            announcement_time: Duration::ZERO,
        });
        self.writes.len() - 1
    }

    /// Announces the client of the commit with `index` in `writes`. A SQL session acknowledges no
    /// commit before that has ended, and so [`Self::build_node_vector`] omits the commit until then.
    pub fn announce_writer(&mut self, cluster: &mut Cluster, index: usize) {
        let write = &mut self.writes[index];
        let id = cluster.send_request(write.node, Request::AnnounceWriter(get_client(write.node)));
        write.announcement_time = Duration::MAX;
        self.pending_announcements.insert(id, index);
    }

    /// Runs until a commit at `node` has ended.
    pub fn execute_write(
        &mut self,
        cluster: &mut Cluster,
        node: NodeId,
        token: &Cut,
    ) -> SqlResult<CommitReceipt> {
        let index = self.start_write(cluster, node, token, BASKET);
        self.wait_for_outcome(cluster, index)
    }

    /// Runs until the commit with `index` in `writes` has ended.
    pub fn wait_for_outcome(
        &mut self,
        cluster: &mut Cluster,
        index: usize,
    ) -> SqlResult<CommitReceipt> {
        while self.writes[index].outcome.is_none() {
            cluster.run_for(Duration::from_micros(200));
            self.collect_outcomes(cluster);
        }
        self.writes[index].outcome.clone().unwrap()
    }

    /// Starts a commit without dependencies at each of `nodes` once per `interval`.
    pub fn run_writes(
        &mut self,
        cluster: &mut Cluster,
        nodes: &[NodeId],
        shape: Shape,
        (interval, duration): (Duration, Duration),
    ) {
        let end = cluster.now + duration;
        while cluster.now < end {
            for &node in nodes {
                self.start_write(cluster, node, &Cut::default(), shape);
                cluster.run_for(interval / nodes.len() as u32);
            }
            self.collect_outcomes(cluster);
        }
    }

    pub fn collect_outcomes(&mut self, cluster: &mut Cluster) {
        self.pending_announcements.retain(|id, &mut index| {
            let Some((response, time)) = cluster.responses.remove(id) else { return true };
            if response.is_ok() {
                self.writes[index].announcement_time = time;
            }
            false
        });
        self.pending.retain(|id, &mut index| {
            let Some((response, time)) = cluster.responses.remove(id) else { return true };
            let write = &mut self.writes[index];
            write.latency = time - write.start_time;
            write.outcome = Some(response.map(|response| {
                let Response::Committed(receipt) = response else { panic!("expected a receipt") };
                let token = cluster.seals.select_valid_commits(&write.token.vector);
                assert!(receipt.token.vector.covers(&token));
                assert!(receipt.token.vector.contains_commit(receipt.id));
                assert!(receipt.token.timestamp > write.token.timestamp);
                receipt
            }));
            false
        });
    }

    pub fn list_receipts(&self) -> impl Iterator<Item = &CommitReceipt> {
        self.writes.iter().filter_map(Write::get_receipt)
    }

    pub fn build_acknowledged_vector(&self) -> VersionVector {
        self.list_receipts().map(|receipt| (receipt.id.origin, receipt.id.sequence)).collect()
    }

    /// Returns the commits that `node` had acknowledged by `time`.
    pub fn build_node_vector(&self, node: NodeId, time: Duration) -> VersionVector {
        let writes = self
            .writes
            .iter()
            .filter(|write| write.node == node && write.start_time + write.latency <= time)
            .filter(|write| write.announcement_time <= time);
        writes
            .filter_map(Write::get_receipt)
            .map(|receipt| (receipt.id.origin, receipt.id.sequence))
            .collect()
    }
}

impl Write {
    /// Returns whether `cut` holds all dependencies that are not void.
    fn is_supported_by(&self, cluster: &Cluster, cut: &Cut) -> bool {
        cut.vector.covers(&self.token.vector)
            || cut.vector.covers(&cluster.seals.select_valid_commits(&self.token.vector))
    }

    pub fn get_receipt(&self) -> Option<&CommitReceipt> {
        self.outcome.as_ref()?.as_ref().ok()
    }
}
