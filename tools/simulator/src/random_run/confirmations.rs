//! Confirmations of frontiers at random nodes, beside long transactions (I9).
//!
//! Any recent commit stands for a hiding commit. A write has seen the stable frontier that its node had
//! when its transaction began.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::RngExt;
use rand::seq::IndexedRandom;
use rumordb_replication::protocol::{Request, RequestId, Response};
use rumordb_replication::{ConfirmationRequest, FrontierConfirmation};
use rumordb_types::{Cut, NodeId, Seals, VersionVector};

use super::Run;
use crate::history::BASKET;

/// The seeds from this one on, within each 1,000,000,000, also confirm frontiers.
pub const FIRST_CONFIRMATION_SEED: u64 = 500_000_000;
const TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Confirmations {
    /// The start time of each request without a response.
    requests: BTreeMap<RequestId, Duration>,
    /// Each result, with its start time and the seals at its end.
    results: Vec<(FrontierConfirmation, Duration, Seals)>,
    transactions: Vec<Transaction>,
    /// By index in the history: what each write has seen, and when the disk of its node was last replaced.
    writes: BTreeMap<usize, (VersionVector, Option<Duration>)>,
}

struct Transaction {
    node: NodeId,
    boot_count: u32,
    cut: Cut,
    /// The index of its write in the history, once it commits.
    write_index: Option<usize>,
}

impl Run {
    /// Records what the last write of the history has seen. A paused node has yet to accept it.
    pub(super) fn record_write_snapshot(&mut self, node: NodeId) {
        let (cluster, index) = (&self.cluster, self.history.writes.len() - 1);
        if let Some(state) = self.confirmations.as_mut().filter(|_| !cluster.is_paused(node)) {
            let seen = cluster.get_view(node).unwrap().get_stable_cut().vector.clone();
            state.writes.insert(index, (seen, cluster.replaced_nodes.get(&node).copied()));
        }
    }

    /// Collects the responses, and sometimes starts a confirmation or begins or commits a transaction.
    pub(super) fn advance_confirmations(&mut self) {
        let Some(mut state) = self.confirmations.take() else { return };
        state.requests.retain(|id, &mut start_time| {
            let Some((response, _)) = self.cluster.responses.remove(id) else { return true };
            if let Ok(Response::Confirmation(result)) = response {
                state.results.push((result, start_time, self.cluster.seals.clone()));
            }
            false
        });
        self.advance_transactions(&mut state);
        let cluster = &mut self.cluster;
        let node = *cluster.list_nodes().choose(&mut cluster.random).unwrap();
        let receipts = self.history.writes.iter().rev().filter_map(|write| write.get_receipt());
        let receipts = receipts.take(cluster.random.random_range(1..4));
        let hiding_commits = receipts.map(|found| (found.id.origin, found.id.sequence)).collect();
        if cluster.get_process(node).is_some() && cluster.random.random_bool(0.3) {
            let is_forced = cluster.random.random_bool(0.2);
            let request = ConfirmationRequest { hiding_commits, is_forced, timeout: TIMEOUT };
            let id = cluster.send_request(node, Request::ConfirmFrontier(request));
            state.requests.insert(id, cluster.now);
        }
        self.confirmations = Some(state);
    }

    fn advance_transactions(&mut self, state: &mut Confirmations) {
        let (cluster, history) = (&mut self.cluster, &mut self.history);
        state.transactions.retain(|transaction| {
            let node = cluster.get_node(transaction.node);
            node.process.is_some()
                && node.boot_count == transaction.boot_count
                && transaction
                    .write_index
                    .is_none_or(|index| history.writes[index].outcome.is_none())
        });
        for transaction in state.transactions.iter_mut().filter(|open| open.write_index.is_none()) {
            if cluster.random.random_bool(0.05) {
                let index =
                    history.start_write(cluster, transaction.node, &transaction.cut, BASKET);
                let replacement_time = cluster.replaced_nodes.get(&transaction.node).copied();
                state.writes.insert(index, (transaction.cut.vector.clone(), replacement_time));
                transaction.write_index = Some(index);
            }
        }
        let nodes = cluster.list_nodes();
        for &node in &nodes {
            let Some(view) = cluster.get_view(node).filter(|_| !cluster.is_paused(node)) else {
                continue;
            };
            let (cut, is_ready) = (view.get_stable_cut().clone(), view.is_ready());
            let mut bound = cut.vector.clone();
            let own_transactions = state.transactions.iter().filter(|open| open.node == node);
            own_transactions.for_each(|open| bound.meet(&open.cut.vector));
            cluster.send_request(node, Request::SetTransactionBound(bound));
            if is_ready && cluster.random.random_bool(0.03 / nodes.len() as f64) {
                let boot_count = cluster.get_node(node).boot_count;
                state.transactions.push(Transaction { node, boot_count, cut, write_index: None });
            }
        }
    }

    /// Checks that the converged cluster confirms all commits, and that each confirmed frontier holds
    /// every acknowledged commit that had not seen its hiding commits.
    pub(super) fn check_confirmations(&mut self) {
        let Some(state) = self.confirmations.take() else { return };
        let cluster = &mut self.cluster;
        let (nodes, stable) =
            (cluster.list_nodes(), cluster.get_first_view().get_stable_cut().clone());
        for &node in &nodes {
            cluster.send_request(node, Request::SetTransactionBound(stable.vector.clone()));
        }
        let (hiding_commits, timeout) = (stable.vector.clone(), 12 * TIMEOUT);
        let request = ConfirmationRequest { hiding_commits, is_forced: false, timeout };
        let response = cluster.execute_request(nodes[0], Request::ConfirmFrontier(request));
        let Ok(Response::Confirmation(last)) = response else { panic!("unexpected {response:?}") };
        assert!(last.blocking_nodes.is_empty(), "a converged cluster has confirmed only {last:?}");
        for (result, start_time, seals) in &state.results {
            self.count_event("blocked confirmations", u64::from(!result.blocking_nodes.is_empty()));
            if result.hiding_commits.is_empty() {
                continue;
            }
            let hiding_commits = self.cluster.seals.select_valid_commits(&result.hiding_commits);
            self.count_event("confirmed frontiers", 1);
            for (&index, (seen, replacement_time)) in &state.writes {
                let write = &self.history.writes[index];
                let Some(commit) = write.get_receipt().map(|receipt| receipt.id) else { continue };
                let is_exempt = seals.is_void(commit)
                    || !stable.vector.contains_commit(commit)
                    || self.cluster.dead_nodes.contains_key(&write.node)
                    || *replacement_time >= Some(*start_time);
                if !is_exempt && !seen.covers(&hiding_commits) {
                    assert!(
                        result.cut.vector.contains_commit(commit),
                        "commit {commit} of node {} has not seen the hiding commits of {result:?}",
                        write.node
                    );
                    self.count_event("checked commits of confirmed frontiers", 1);
                }
            }
        }
    }
}
