//! The requests of the sessions, and the checks of their responses.
//!
//! Each commit inserts new keys, and may update a register, or change or write another table.

use std::collections::BTreeSet;
use std::time::Duration;

use rand::RngExt;
use rand::seq::IndexedRandom;
use rumordb_replication::ReadPlan;
use rumordb_replication::protocol::{Request, RequestId, Response};
use rumordb_replication::testing::table::SCHEMA;
use rumordb_types::{Cut, Mutation, MutationBody, NodeId, Operation, Value, VersionVector};

use super::Run;
use crate::cluster::Cluster;
use crate::history::{BASKET, LOAD, get_client};
use crate::query::{Query, QueryOutcome};
use crate::tables::{
    REGISTER_COUNT, REGISTER_SCHEMA, build_definition, build_nullable_column, read_keys,
};

const FAILED_SCAN_EVENT: &str = "scans that failed as unavailable";

pub(super) struct Session {
    node: NodeId,
    token: Cut,
    pending: Option<PendingRequest>,
}

enum PendingRequest {
    /// An index into the writes of the history.
    Write(usize),
    /// A request about the client of `writer`, which had acknowledged the commits `expected`.
    ClientToken { id: RequestId, writer: NodeId, expected: VersionVector },
}

impl Session {
    pub fn new(node: NodeId) -> Self {
        Self { node, token: Cut::default(), pending: None }
    }
}

impl Run {
    pub(super) fn advance_session(&mut self, index: usize) {
        if !self.finish_request(index) {
            return;
        }
        let (cluster, session) = (&mut self.cluster, &mut self.sessions[index]);
        if cluster.get_process(session.node).is_none() || cluster.random.random_bool(0.15) {
            session.node = *cluster.list_nodes().choose(&mut cluster.random).unwrap();
        }
        if cluster.random.random_bool(0.02) {
            session.token = Cut::default();
        }
        if cluster.get_process(session.node).is_none() {
            return;
        }
        match cluster.random.random_range(0..24) {
            0..6 => self.execute_read(index),
            6 => self.request_client_token(index),
            _ => self.start_write(index),
        }
    }

    /// Takes the response to the session's request. Returns false while that is pending.
    fn finish_request(&mut self, index: usize) -> bool {
        let (cluster, session) = (&mut self.cluster, &mut self.sessions[index]);
        match &session.pending {
            Some(PendingRequest::Write(index)) => {
                let Some(outcome) = &self.history.writes[*index].outcome else { return false };
                outcome.iter().for_each(|receipt| session.token = receipt.token.clone());
            }
            Some(PendingRequest::ClientToken { id, writer, expected }) => {
                let Some((response, _)) = cluster.responses.remove(id) else { return false };
                if let Ok(Response::ClientToken(answer)) = response
                    && !answer.unanswered_nodes.contains(writer)
                    && !cluster.replaced_nodes.contains_key(writer)
                    && !cluster.replaced_nodes.contains_key(&session.node)
                    && let Some(view) =
                        cluster.get_view(session.node).filter(|view| view.is_ready())
                {
                    let cut = view.choose_cut(&answer.token, 0).cut;
                    assert!(
                        cut.vector.covers(expected),
                        "the cut of node {} lacks writes of the client of node {writer}",
                        session.node
                    );
                }
            }
            None => {}
        }
        session.pending = None;
        true
    }

    fn start_write(&mut self, index: usize) {
        let (cluster, session) = (&mut self.cluster, &mut self.sessions[index]);
        let shape = if cluster.random.random_bool(0.002) { LOAD } else { BASKET };
        let register = cluster.random.random_range(0..2 * REGISTER_COUNT);
        let (mutation, mut token) =
            choose_table_write(cluster, session.node, self.ddl_period).unzip();
        let token = token.get_or_insert_default();
        token.join(&session.token);
        let node = session.node;
        let mutations =
            [mutation, self.build_expiring_write(token), self.build_customer_write(token)];
        let mutations = mutations.into_iter().flatten().collect();
        let writes = ((register < REGISTER_COUNT).then_some(register), mutations);
        let write = self.history.start_transaction(&mut self.cluster, node, token, shape, writes);
        self.record_write_snapshot(node);
        self.history.announce_writer(&mut self.cluster, write);
        self.sessions[index].pending = Some(PendingRequest::Write(write));
    }

    fn request_client_token(&mut self, index: usize) {
        let (cluster, session) = (&mut self.cluster, &mut self.sessions[index]);
        let writer = *cluster.list_nodes().choose(&mut cluster.random).unwrap();
        let expected = self.history.build_node_vector(writer, cluster.now);
        let id = cluster.send_request(session.node, Request::FetchClientToken(get_client(writer)));
        session.pending = Some(PendingRequest::ClientToken { id, writer, expected });
    }

    /// Starts a scan, and looks up all keys at every replica once the scan has asked for its cut.
    fn execute_read(&mut self, index: usize) {
        let Some(plan) = self.start_query(index) else { return };
        self.check_client_token(self.sessions[index].node);
        self.run_for(Duration::from_millis(100));
        self.check_expiring_rows(&plan);
        self.check_customers(&plan);
        let is_checked = self.cached_tables.check_table(
            &self.cluster,
            &plan,
            &REGISTER_SCHEMA,
            0..REGISTER_COUNT,
        );
        self.count_event("checked joins with cached rows", is_checked.into());
        if self.history.check_rows(&self.cluster, &plan) {
            self.count_event("checked lookups of all keys", 1);
            self.sessions[index].token.join(&plan.cut);
        }
    }

    /// Chooses a cut and starts a scan, unless the node or the token causes an error.
    fn start_query(&mut self, index: usize) -> Option<ReadPlan> {
        let Session { node, token, .. } = &mut self.sessions[index];
        let view = self.cluster.get_view(*node).filter(|view| view.is_ready())?;
        view.check_token(token).ok()?;
        let plan = view.choose_cut(token, 0);
        assert!(plan.cut.vector.covers(&token.vector), "a cut lacks the session's token");
        assert!(plan.cut.vector.covers(&view.get_stable_cut().vector));
        self.history.check_closure(&self.cluster, &plan.cut);
        let has_base = check_compact_cut(&self.cluster, *node, &plan.cut);
        *self.coverage.entry("cuts that were encoded with a base").or_default() +=
            u64::from(has_base);

        self.queries.push((
            index,
            Query::start(&mut self.cluster, *node, &plan, (SCHEMA.clone(), read_keys)),
        ));
        Some(plan)
    }

    pub(super) fn advance_queries(&mut self) {
        for (index, mut query) in std::mem::take(&mut self.queries) {
            match query.advance_tick(&mut self.cluster) {
                Some(QueryOutcome::Values(keys)) => {
                    let distinct_keys: BTreeSet<_> = keys.iter().copied().collect();
                    assert_eq!(keys.len(), distinct_keys.len(), "a scan returned a row twice");
                    self.history.check_keys(&self.cluster, &query.cut, &distinct_keys);
                    self.sessions[index].token.join(&query.cut);
                    self.count_event("checked scans", 1);
                    self.count_event("retried tasks of checked scans", query.retry_count);
                }
                Some(QueryOutcome::Unavailable(_)) => self.count_event(FAILED_SCAN_EVENT, 1),
                Some(QueryOutcome::CoordinatorStopped) => {}
                None => self.queries.push((index, query)),
            }
        }
    }

    /// Checks that every session gets an answer from the converged cluster, unless its token holds a
    /// commit that was lost with a disk.
    pub(super) fn check_query_availability(&mut self) {
        let failure_count = self.coverage.get(FAILED_SCAN_EVENT).copied();
        let stable = self.cluster.get_first_view().get_stable_cut().clone();
        for index in 0..self.sessions.len() {
            let Session { node, token, .. } = &mut self.sessions[index];
            if self.cluster.removed_nodes.contains(node) {
                *node = self.cluster.list_nodes()[0];
            }
            if !self.cluster.replaced_nodes.is_empty() && !stable.vector.covers(&token.vector) {
                *token = Cut::default();
            }
            self.start_query(index).expect("a converged node must choose a cut");
        }
        self.finish_queries();
        assert_eq!(
            self.coverage.get(FAILED_SCAN_EVENT).copied(),
            failure_count,
            "a scan failed without a fault"
        );
    }

    /// A query without a token must include all commits that `node` has acknowledged to the client.
    fn check_client_token(&self, node: NodeId) {
        let protocol = &self.cluster.get_process(node).unwrap().protocol;
        let token = protocol.get_client_table().get_token(get_client(node));
        self.history.check_closure(&self.cluster, &token);
        let cut = protocol.get_view().choose_stable_cut(&token).cut;
        let writes =
            self.history.writes.iter().filter(|write| {
                write.node == node && !self.cluster.replaced_nodes.contains_key(&node)
            });
        assert!(
            writes
                .filter_map(|write| write.get_receipt())
                .all(|receipt| cut.vector.contains_commit(receipt.id))
        );
    }
}

/// Checks that every node decodes `cut` as `sender` encodes it. Only one that has lost a disk may
/// fail. Returns whether the encoding has a base.
fn check_compact_cut(cluster: &Cluster, sender: NodeId, cut: &Cut) -> bool {
    let compact = cluster.get_view(sender).unwrap().get_bases().compact_cut(cut);
    for node in cluster.list_nodes() {
        let Some(view) = cluster.get_view(node).filter(|view| view.is_ready()) else { continue };
        match view.get_bases().expand_cut(&compact) {
            Ok(expanded) => assert_eq!(expanded, *cut),
            Err(error) => assert!(cluster.replaced_nodes.contains_key(&node), "{node}: {error}"),
        }
    }
    compact != cut.into()
}

/// Sometimes returns DDL or an insert for one of two tables, with its dependencies.
fn choose_table_write(
    cluster: &mut Cluster,
    node: NodeId,
    ddl_period: u32,
) -> Option<(Mutation, Cut)> {
    let catalog = cluster.get_process(node)?.storage.get_catalog();
    let random = &mut cluster.random;
    let name = ["first", "second"].choose(random)?;
    match (catalog.find_table(name), random.random_range(0..ddl_period)) {
        (None, 0..4) => catalog
            .build_create_mutation(build_definition(name, ["id", "key"].choose(random)?))
            .ok(),
        (Some(table), 0) => Some(catalog.build_drop_mutation(table)),
        (Some(table), 1) if random.random() => Some(catalog.build_truncate_mutation(table)),
        (Some(table), 1) => {
            let column = build_nullable_column(["a", "b"].choose(random)?);
            catalog.build_add_column_mutation(table, column).ok()
        }
        (Some(table), 2..9) => {
            let mut row = vec![Value::Integer(random.random_range(0..20))];
            row.resize(table.schema.columns.len(), Value::Integer(1));
            let body = MutationBody::Operations(vec![Operation::Insert { row }]);
            Some((Mutation { schema: table.schema.clone(), body }, table.creation.clone()))
        }
        _ => None,
    }
}
