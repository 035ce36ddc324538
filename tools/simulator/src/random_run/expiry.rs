//! A table with a retention policy, to which each commit of some runs also writes.
//!
//! The rounds of expiry ask the nodes that are reachable at that moment, without messages. Their
//! purges use confirmations, of which every third is forced.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use rand::RngExt;
use rand::seq::IndexedRandom;
use rumordb_catalog::{ColumnSpecification, RetentionPeriod, RetentionPolicy};
use rumordb_replication::protocol::{Request, RequestId, Response};
use rumordb_replication::{
    CommitRequest, ConfirmationRequest, NodeState, PreparedCommit, ReadPlan,
};
use rumordb_storage::{Catalog, Storage, UnpurgedExpiries};
use rumordb_types::{
    Clock, ColumnType, CommitId, Cut, Mutation, MutationBody, NodeId, Operation, TableSchema, Value,
};

use super::Run;
use crate::cluster::Cluster;
use crate::history::{BASKET, read_rows};
use crate::node::Process;
use crate::tables::{build_definition, build_nullable_column};

const PERIOD_MICROSECONDS: i64 = 4_000_000;
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(4);
const ROUND_INTERVAL: Duration = Duration::from_secs(1);

pub(super) struct ExpiringTable {
    schema: Arc<TableSchema>,
    creation: Cut,
    /// The time of each row and the writes that delete it. Its key is the index of its write.
    rows: BTreeMap<usize, (i64, Vec<usize>)>,
    /// The bound of each expiry that a replica has held.
    bounds: BTreeMap<CommitId, i64>,
    next_round_time: Duration,
    /// The running confirmation: its node, its request, whether that is forced, and its expiries.
    confirmation: Option<(NodeId, RequestId, bool, UnpurgedExpiries)>,
}

impl Run {
    pub(super) fn create_expiring_table(&mut self) {
        let mut definition = build_definition("events", "id");
        let (column_type, is_nullable) = (ColumnType::Timestamp, false);
        definition.columns.push(ColumnSpecification {
            column_type,
            is_nullable,
            ..build_nullable_column("time")
        });
        let (creation, _) = Catalog::default().build_create_mutation(definition).unwrap();
        let catalog = Catalog::default().apply_uncommitted(&creation).unwrap();
        let table = catalog.find_table("events").unwrap();
        let period =
            RetentionPeriod { microseconds: PERIOD_MICROSECONDS as u64, ..Default::default() };
        let policy = RetentionPolicy { column: table.schema.columns[1].id, period };
        let (retention, token) = catalog.build_retention_mutation(table, Some(policy)).unwrap();
        let writes = (None, vec![creation, retention]);
        let index =
            self.history.start_transaction(&mut self.cluster, NodeId(0), &token, BASKET, writes);
        let creation = self.history.wait_for_outcome(&mut self.cluster, index).unwrap().token;
        let (schema, (rows, bounds, next_round_time)) = (table.schema.clone(), Default::default());
        self.expiring_table = Some(ExpiringTable {
            schema,
            creation,
            rows,
            bounds,
            next_round_time,
            confirmation: None,
        });
        self.check_convergence();
    }

    /// Returns the part of the next write that inserts a row, which may be late. It may also delete a
    /// row that `token` holds.
    pub(super) fn build_expiring_write(&mut self, token: &mut Cut) -> Option<Mutation> {
        let (table, index) = (self.expiring_table.as_mut()?, self.history.writes.len());
        let processes = self.cluster.nodes.iter().filter_map(|node| node.process.as_ref());
        let mut clock_times: Vec<_> =
            processes.map(|process| process.clock.get_unix_microseconds() as i64).collect();
        clock_times.sort_unstable();
        let random = &mut self.cluster.random;
        let time = clock_times[(clock_times.len() - 1) / 2]
            + random.random_range(-3..3) * PERIOD_MICROSECONDS / 2;
        let mut operations =
            vec![Operation::Insert { row: [index as i64, time].map(Value::Integer).into() }];
        let key = index.saturating_sub(random.random_range(1..40));
        let receipt = self.history.writes[key].get_receipt();
        if let Some((_, deletions)) = table.rows.get_mut(&key).filter(|_| random.random_bool(0.3))
            && receipt.is_some_and(|receipt| token.vector.contains_commit(receipt.id))
        {
            deletions.push(index);
            operations.push(Operation::Delete { key: vec![Value::Integer(key as i64)] });
        }
        table.rows.insert(index, (time, Vec::new()));
        token.join(&table.creation);
        Some(Mutation { schema: table.schema.clone(), body: MutationBody::Operations(operations) })
    }

    /// Runs a round at each node that is ready, if one is due.
    pub(super) fn run_expiry_rounds(&mut self) {
        let cluster = &mut self.cluster;
        let Some(table) =
            self.expiring_table.as_mut().filter(|table| table.next_round_time <= cluster.now)
        else {
            return;
        };
        table.next_round_time = cluster.now + ROUND_INTERVAL;
        table.record_bounds(cluster);
        let has_purged = table.finish_purge(cluster);
        if table.confirmation.is_none() && !has_purged {
            table.start_purge(cluster);
        }
        self.count_event("purges of expiries", has_purged.into());
        let cluster = &self.cluster;
        for node in cluster.list_nodes() {
            if let Some(request) = run_expiry_round(&self.cluster, node) {
                self.cluster
                    .send_request(node, Request::Commit(PreparedCommit::new(request).unwrap()));
                self.count_event("expiries", 1);
            }
        }
    }

    /// Checks that the table has exactly the rows of the cut that are neither deleted nor below its bound.
    pub(super) fn check_expiring_rows(&mut self, plan: &ReadPlan) {
        let Some(table) = &mut self.expiring_table else { return };
        let keys = table.rows.keys().map(|&index| index as i64);
        self.cached_tables.check_table(&self.cluster, plan, &table.schema, keys.clone());
        let Some(rows) = read_rows(&self.cluster, plan, &table.schema, keys) else { return };
        table.record_bounds(&self.cluster);
        let bounds =
            table.bounds.iter().filter(|(commit, _)| plan.cut.vector.contains_commit(**commit));
        let bound = bounds.map(|(_, bound)| *bound).max();
        // Only a receipt tells the id of a commit.
        let is_in_cut = |index: usize| {
            Some(plan.cut.vector.contains_commit(self.history.writes[index].get_receipt()?.id))
        };
        for (&index, (time, deletions)) in &table.rows {
            let absent_deletions = deletions.iter().map(|&deletion| Some(!is_in_cut(deletion)?));
            let conditions: Vec<_> =
                absent_deletions.chain([is_in_cut(index), Some(Some(*time) >= bound)]).collect();
            let is_correct = if rows.contains_key(&(index as i64)) {
                !conditions.contains(&Some(false))
            } else {
                conditions.iter().any(|condition| *condition != Some(true))
            };
            assert!(is_correct, "the expiring row {index} with {conditions:?} at {:?}", plan.cut);
        }
        self.count_event("checked lookups after an expiry", bound.is_some().into());
    }
}

impl ExpiringTable {
    /// Asks a random node to confirm the expiries that have no purge there.
    fn start_purge(&mut self, cluster: &mut Cluster) -> Option<()> {
        let node = *cluster.list_nodes().choose(&mut cluster.random)?;
        let cut = &cluster.get_view(node).filter(|view| view.is_ready())?.get_readable_cut().vector;
        let expiries = cluster.get_process(node)?.storage.list_unpurged_expiries(cut).pop()?;
        let (hiding_commits, is_forced) =
            (expiries.list_commits(), cluster.random.random_ratio(1, 3));
        let request =
            ConfirmationRequest { hiding_commits, is_forced, timeout: CONFIRMATION_TIMEOUT };
        let id = cluster.send_request(node, Request::ConfirmFrontier(request));
        self.confirmation = Some((node, id, is_forced, expiries));
        Some(())
    }

    /// Commits the purge if its confirmation has ended and permits that, and returns whether it has.
    fn finish_purge(&mut self, cluster: &mut Cluster) -> bool {
        let confirmation =
            self.confirmation.take_if(|(_, id, ..)| cluster.responses.contains_key(id));
        let Some((node, id, is_forced, expiries)) = confirmation else { return false };
        let Some((Ok(Response::Confirmation(result)), _)) = cluster.responses.remove(&id) else {
            return false;
        };
        let commits = if is_forced { &result.cut.vector } else { &result.hiding_commits };
        if !commits.covers(&expiries.get_first_commit()) || cluster.get_process(node).is_none() {
            return false;
        }
        let mutations = vec![expiries.build_purge(commits, &result.cut.vector)];
        let request = CommitRequest { token: result.cut, mutations, ..CommitRequest::default() };
        cluster.send_request(node, Request::Commit(PreparedCommit::new(request).unwrap()));
        true
    }

    fn record_bounds(&mut self, cluster: &Cluster) {
        let processes = cluster.nodes.iter().filter_map(|node| node.process.as_ref());
        let expiries = processes.flat_map(|process| process.storage.list_expiries());
        self.bounds.extend(expiries.map(|expiry| (expiry.commit, expiry.bound)));
    }
}

/// Releases the expiries and erasures at `node` if it runs, and returns the nodes that it reaches.
pub(super) fn release_commits(cluster: &Cluster, node: NodeId) -> Option<Vec<&Process>> {
    let (process, nodes) =
        (cluster.get_process(node).filter(|_| !cluster.is_paused(node))?, cluster.list_nodes());
    let is_reachable = |&&peer: &&NodeId| {
        let links = [(node, peer), (peer, node)];
        !cluster.is_paused(peer)
            && !links.iter().any(|link| cluster.faults.broken_links.contains(link))
    };
    let peers = nodes.iter().filter(is_reachable).filter_map(|&peer| cluster.get_process(peer));
    let stable_cuts = peers.clone().map(|peer| {
        let view = peer.protocol.get_view();
        let mut confirmed = view.get_stable_cut().vector.clone();
        confirmed.meet(&view.replicated_commits);
        confirmed
    });
    let confirmations: Vec<_> = stable_cuts.collect();
    if confirmations.len() > nodes.len() / 2 {
        let mut common = confirmations[0].clone();
        confirmations.iter().for_each(|confirmed| common.meet(confirmed));
        cluster.confirmed_commits.borrow_mut().join(&common);
    }
    process.storage.release_expiries(&confirmations, nodes.len());
    Some(peers.collect())
}

/// Releases expiries at `node`, and returns a new one if it is the first node that is up.
fn run_expiry_round(cluster: &Cluster, node: NodeId) -> Option<CommitRequest> {
    let (peers, view) = (release_commits(cluster, node)?.into_iter(), cluster.get_view(node)?);
    let (storage, nodes): (&Storage, _) =
        (&cluster.get_process(node)?.storage, cluster.list_nodes());
    nodes
        .iter()
        .find(|&&other| view.get_node_state(other) == NodeState::Up)
        .filter(|&&first| first == node)?;
    let token = view.get_stable_cut().clone();
    let round = storage.start_expiry_round(&token.vector)?;
    let reports: Vec<_> =
        peers.filter_map(|peer| peer.storage.report_times(&round.probes).ok()).collect();
    let mutations = vec![storage.finish_expiry_round(&round, &reports, nodes.len())?];
    Some(CommitRequest { token, mutations, ..Default::default() })
}
