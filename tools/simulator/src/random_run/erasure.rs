//! A table of customers, which the commits of some runs insert, update and delete, while any node
//! commits erasures. The rounds of `expiry` release those.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use rand::RngExt;
use rand::seq::IndexedRandom;
use rumordb_replication::protocol::Request;
use rumordb_replication::{CommitRequest, PreparedCommit, ReadPlan};
use rumordb_storage::build_erasure;
use rumordb_types::{
    Assignment, AssignmentAction, Cut, Mutation, MutationBody, NodeId, Operation, TableId,
    TableSchema, Value, VersionVector,
};

use super::Run;
use super::expiry::release_commits;
use crate::history::read_rows;
use crate::tables::REGISTER_SCHEMA;

const CUSTOMER_COUNT: i64 = 24;
const ERASURE_PROBABILITY: f64 = 0.05;

/// A key, the index of the write that inserted the row, and that of its last update.
static CUSTOMER_SCHEMA: LazyLock<Arc<TableSchema>> = LazyLock::new(|| {
    let (id, name) = (TableId(1002), "customers".to_owned());
    Arc::new(TableSchema { id, name, ..TableSchema::clone(&REGISTER_SCHEMA) })
});

/// The index of a write in the history, its token, and its operation on a customer.
pub(super) type CustomerWrite = (usize, Cut, Operation);

impl Run {
    /// Returns the part of the next write that changes a customer.
    pub(super) fn build_customer_write(&mut self, token: &Cut) -> Option<Mutation> {
        let (writes, index) = (self.customer_writes.as_mut()?, self.history.writes.len());
        let (random, value) = (&mut self.cluster.random, Value::Integer(index as i64));
        let key = vec![Value::Integer(random.random_range(0..CUSTOMER_COUNT))];
        let operation = match random.random_range(0..4) {
            0 => Operation::Delete { key },
            1 => {
                let (column, action) =
                    (CUSTOMER_SCHEMA.columns[2].id, AssignmentAction::Set(value));
                Operation::Update { key, assignments: vec![Assignment { column, action }] }
            }
            _ => Operation::Insert { row: [key, vec![value; 2]].concat() },
        };
        writes.push((index, token.clone(), operation.clone()));
        let body = MutationBody::Operations(vec![operation]);
        Some(Mutation { schema: CUSTOMER_SCHEMA.clone(), body })
    }

    /// Releases the erasures at each node, and sometimes commits another one at a random node.
    pub(super) fn run_erasure_round(&mut self) {
        if self.customer_writes.is_none() {
            return;
        }
        let nodes = self.cluster.list_nodes();
        nodes.iter().for_each(|&node| _ = release_commits(&self.cluster, node));
        if self.cluster.random.random_bool(ERASURE_PROBABILITY) {
            let node = *nodes.choose(&mut self.cluster.random).unwrap();
            self.commit_erasure(node, false);
        }
    }

    /// With `erases_unseen_writes`, the first replica of each partition must hold the stable frontier.
    fn commit_erasure(&mut self, node: NodeId, erases_unseen_writes: bool) {
        let Some(view) = self.cluster.get_view(node).filter(|view| view.is_ready()) else { return };
        let token = view.get_stable_cut().clone();
        let (mut base, mut mutations) = (token.vector.clone(), Vec::new());
        let layout = view.choose_stable_cut(&token).layout;
        for partition in layout.partitions.iter().filter(|_| erases_unseen_writes) {
            let storage = &self.cluster.get_process(partition.replicas[0]).unwrap().storage;
            let report = storage.prepare_erasure(partition.id, &token.vector, |copies| {
                mutations.push(copies);
                Ok(())
            });
            base.meet(&report.unwrap().base);
        }
        mutations.push(build_erasure(&token.vector, &base));
        let request = CommitRequest { token, mutations, ..Default::default() };
        self.cluster.get_process(node).unwrap().workers.retire_log_files();
        self.cluster.send_request(node, Request::TruncateLogs);
        self.cluster.send_request(node, Request::Commit(PreparedCommit::new(request).unwrap()));
        self.count_event("erasures", 1);
    }

    /// Checks that each customer is what its writes in the cut would make it without any erasure.
    pub(super) fn check_customers(&mut self, plan: &ReadPlan) {
        let Some(writes) = &self.customer_writes else { return };
        let (schema, keys) = (&*CUSTOMER_SCHEMA, 0..CUSTOMER_COUNT);
        self.cached_tables.check_table(&self.cluster, plan, schema, keys.clone());
        let Some(rows) = read_rows(&self.cluster, plan, schema, keys.clone()) else { return };
        let Some(visible) = self.history.list_visible_writes(&self.cluster, plan) else { return };
        let mut checked_count = 0;
        for key in keys {
            let Some(writes) = self.order_writes(writes, key, &visible) else { continue };
            let expected = writes.iter().fold(None, |row, (index, _, operation)| match operation {
                Operation::Insert { row } => Some(row.clone()),
                Operation::Update { .. } => {
                    row.map(|row: Vec<_>| [&row[..2], &[Value::Integer(*index as i64)]].concat())
                }
                _ => None,
            });
            assert_eq!(rows.get(&key), expected.as_ref(), "customer {key} at {:?}", plan.cut);
            checked_count += 1;
        }
        self.count_event("checked customers", checked_count);
    }

    /// Returns the `visible` ones among the `writes` of `key` in replay order, unless one of them has
    /// no receipt with its timestamp.
    fn order_writes<'a>(
        &self,
        writes: &'a [CustomerWrite],
        key: i64,
        visible: &BTreeSet<usize>,
    ) -> Option<Vec<&'a CustomerWrite>> {
        let writes = writes.iter().filter(|(index, _, operation)| {
            visible.contains(index)
                && operation.iter_key(&CUSTOMER_SCHEMA).eq([&Value::Integer(key)])
        });
        let add_position = |write: &'a CustomerWrite| {
            let receipt = self.history.writes[write.0].get_receipt()?;
            Some(((receipt.timestamp, receipt.id), write))
        };
        let ordered: Option<BTreeMap<_, _>> = writes.map(add_position).collect();
        Some(ordered?.into_values().collect())
    }

    /// Commits a last erasure in the converged cluster, and waits until every replica has finished
    /// it. Then no conflict may show a value that a deletion has seen, and no other value may be lost.
    pub(super) fn check_last_erasure(&mut self) {
        if self.customer_writes.is_none() {
            return;
        }
        self.commit_erasure(self.cluster.list_nodes()[0], true);
        self.run_for(Duration::from_secs(5));
        self.check_convergence();
        let plan = self.cluster.get_first_view().choose_stable_cut(&Cut::default());
        self.cluster.run_until("all erasures are finished", Duration::from_secs(60), |cluster| {
            let are_finished = cluster.list_nodes().into_iter().map(|node| {
                let storage = &cluster.get_process(node).unwrap().storage;
                storage.expedite_erasures(&storage.list_erasures(&plan.cut.vector)) == Ok(true)
            });
            are_finished.filter(|is_finished| !is_finished).count() == 0
        });
        self.check_convergence();
        self.check_customers(&plan);
        self.check_customer_conflicts(&plan);
    }

    fn check_customer_conflicts(&mut self, plan: &ReadPlan) {
        let conflicts = plan.layout.partitions.iter().flat_map(|partition| {
            let storage = &self.cluster.get_process(partition.replicas[0]).unwrap().storage;
            storage.read_conflicts(partition.id, &plan.cut.vector).unwrap()
        });
        let conflicts = conflicts.filter(|conflict| conflict.table_name == CUSTOMER_SCHEMA.name);
        let values =
            conflicts.flat_map(|found| [found.lost_values, found.winning_values]).flatten();
        let rows = read_rows(&self.cluster, plan, &CUSTOMER_SCHEMA, 0..CUSTOMER_COUNT).unwrap();
        let conflict_values: BTreeSet<_> =
            values.filter(|named| named.column_name != "id").map(|named| named.value).collect();
        let row_values: BTreeSet<_> =
            rows.into_values().flat_map(|row| row.into_iter().skip(1)).collect();
        let visible = self.history.list_visible_writes(&self.cluster, plan).unwrap();
        let all_writes = self.customer_writes.as_ref().unwrap();
        let histories =
            (0..CUSTOMER_COUNT).filter_map(|key| self.order_writes(all_writes, key, &visible));
        let is_deletion = |write: &CustomerWrite| matches!(write.2, Operation::Delete { .. });
        let mut erased_count = 0;
        for writes in histories {
            for (index, writer_token, _) in writes.iter().filter(|write| !is_deletion(write)) {
                let commit = self.history.writes[*index].get_receipt().unwrap().id;
                let is_seen = writes.iter().any(|(later, token, _)| {
                    let write = &self.history.writes[*later];
                    let token =
                        if write.is_ddl { &write.get_receipt().unwrap().token } else { token };
                    later != index && token.vector.contains_commit(commit)
                });
                let value = Value::Integer(*index as i64);
                let (is_in_conflict, is_in_row) =
                    (conflict_values.contains(&value), row_values.contains(&value));
                assert!(
                    is_in_conflict || is_in_row || is_seen,
                    "the value {index} is lost silently"
                );
                let deletions = writes.iter().filter(|later| is_deletion(later));
                let mut deletion_vectors = (deletions.map(|(_, token, _)| &token.vector))
                    .filter(|vector| vector.contains_commit(commit))
                    .peekable();
                assert!(
                    !is_in_row || deletion_vectors.peek().is_none(),
                    "the deleted value {index} is still in its row"
                );
                // A void commit that the writer has not seen may have hidden the value from a deletion,
                // which then lists it as a conflict.
                let has_read_value = |vector: &VersionVector| {
                    let mut known_commits = self.cluster.seals.select_valid_commits(vector);
                    known_commits.join(&writer_token.vector);
                    known_commits.covers(vector)
                };
                if deletion_vectors.any(has_read_value) {
                    assert!(!is_in_conflict, "the deleted value {index} is still in a conflict");
                    erased_count += 1;
                }
            }
        }
        self.count_event("erased values", erased_count);
    }
}
