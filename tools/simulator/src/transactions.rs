//! A session that runs the production transactions and read tracking, on a table of a key and a value.
//!
//! Its commits pass through the simulated nodes. Its reads take no time, and use each running replica
//! that its node does not consider down.

use std::future::ready;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use parking_lot::Mutex;
use rumordb_catalog::CatalogTable;
use rumordb_replication::protocol::{Request, Response, View};
use rumordb_replication::{CommitReceipt, NodeState, PreparedCommit};
use rumordb_storage::Storage;
use rumordb_transaction::{
    Access, Exposure, MemoryPool, MonotonicClock, PoolShare, ReadSet, Row, RowReader,
    RowReservation, Savepoint, ScannedKeys, SelectedValues, StatementWrite, Transaction,
    WriteTarget,
};
use rumordb_types::hash::hash_key;
use rumordb_types::{
    Assignment, AssignmentAction, Cut, Mutation, MutationBody, NodeId, Operation, SqlError,
    SqlResult, SqlState, TableSchema, Value, VersionVector,
};

use crate::cluster::Cluster;

/// The index of the value in a row.
const VALUE_COLUMN: usize = 1;

/// One connection to `node`. Its statements belong to one transaction until [`Self::commit_transaction`].
pub struct Session {
    pub node: NodeId,
    table: Arc<CatalogTable>,
    token: Cut,
    clock: Arc<VirtualClock>,
    read_set: ReadSet,
    transaction: Transaction,
}

/// The time of the cluster at the start of the current statement.
#[derive(Default)]
struct VirtualClock(Mutex<Duration>);

impl MonotonicClock for VirtualClock {
    fn get_elapsed_time(&self) -> Duration {
        *self.0.lock()
    }
}

struct UnlimitedMemory;

impl MemoryPool for UnlimitedMemory {
    fn create_share(&self) -> Box<dyn PoolShare> {
        Box::new(Self)
    }
}

impl PoolShare for UnlimitedMemory {
    fn resize_share(&mut self, _: usize) -> SqlResult<()> {
        Ok(())
    }

    fn shrink_share(&mut self, _: usize) {}
}

/// The replicas that the node with `view` can read.
struct ReachableReplicas {
    node: NodeId,
    view: Arc<View>,
    storages: Vec<Arc<Storage>>,
}

impl ReachableReplicas {
    fn read_row(
        &self,
        schema: &TableSchema,
        key: &Row,
        cut: &VersionVector,
    ) -> SqlResult<Option<Row>> {
        let partition = self.view.get_layout_state().current.find_partition(hash_key(key));
        let read_replica = |storage: &Arc<Storage>| {
            storage.read_rows(partition, schema, std::slice::from_ref(key), cut).ok()?.pop()
        };
        self.storages
            .iter()
            .find_map(read_replica)
            .ok_or_else(|| build_unavailable_error("no replica has the cut"))
    }
}

impl RowReader for ReachableReplicas {
    fn read_rows(
        &self,
        schema: &Arc<TableSchema>,
        keys: &[Row],
        cut: &VersionVector,
    ) -> impl Future<Output = SqlResult<(Vec<Option<Row>>, RowReservation)>> + Send {
        let rows: SqlResult<_> = keys.iter().map(|key| self.read_row(schema, key, cut)).collect();
        ready(rows.map(|rows| (rows, RowReservation::default())))
    }

    fn get_readable_cut(&self) -> Cut {
        self.view.get_readable_cut().clone()
    }

    fn get_replicated_commits(&self) -> VersionVector {
        self.view.replicated_commits.clone()
    }

    fn get_node_id(&self) -> NodeId {
        self.node
    }

    fn is_version_common(&self, _: u8) -> bool {
        true
    }
}

impl Session {
    /// Connects to `node` with `token`, which must hold the creation of `table`.
    pub fn new(node: NodeId, table: Arc<CatalogTable>, token: Cut) -> Self {
        let clock = Arc::new(VirtualClock::default());
        let read_set = ReadSet::new(clock.clone());
        Self { node, table, token, clock, read_set, transaction: Transaction::default() }
    }

    /// Runs `SELECT value FROM table WHERE id = key`.
    pub fn select_value(&mut self, cluster: &Cluster, key: i64) -> SqlResult<Option<i64>> {
        self.run_query(cluster, key, |schema, row| {
            let values = SelectedValues::from_lookup(schema, &[VALUE_COLUMN], row);
            Access::Lookup(hash_key(&[Value::Integer(key)]), values.into())
        })
    }

    /// Runs a query that may return any row, and returns the value of `key` in its result.
    pub fn scan_table(&mut self, cluster: &Cluster, key: i64) -> SqlResult<Option<i64>> {
        self.run_query(cluster, key, |schema, _| {
            let values = SelectedValues::new(schema, Exposure::Certain, []);
            let keys = ScannedKeys::new(values, Vec::new(), None, false);
            keys.record_end(true);
            Access::KeyedScan(keys)
        })
    }

    /// Runs `UPDATE table SET value = value WHERE id = key`. As on a node, the write is accepted even
    /// if its row cannot be read.
    pub fn update_value(&mut self, cluster: &Cluster, key: i64, value: i64) -> SqlResult<()> {
        *self.clock.0.lock() = cluster.now;
        let target = WriteTarget { table: &self.table, recomputes_values: false };
        self.read_set.start_statement(&self.transaction, Some(target));
        if self.read_row(cluster, key).is_err() {
            self.transaction.record_unread_write(self.table.schema.id);
        }
        let assignment = Assignment {
            column: self.table.schema.columns[VALUE_COLUMN].id,
            action: AssignmentAction::Set(Value::Integer(value)),
        };
        let update =
            Operation::Update { key: vec![Value::Integer(key)], assignments: vec![assignment] };
        let (schema, body) =
            (self.table.stored_schema.clone(), MutationBody::Operations(vec![update]));
        let index = self.transaction.writes.get_mutation_count();
        self.transaction.writes.add_mutation(&UnlimitedMemory, Mutation { schema, body })?;
        let write = StatementWrite { constant_columns: vec![VALUE_COLUMN], ..Default::default() };
        self.read_set.record_write(&mut self.transaction, index, &write);
        Ok(())
    }

    pub fn create_savepoint(&self) -> Savepoint {
        self.transaction.create_savepoint()
    }

    pub fn roll_back_to_savepoint(&mut self, savepoint: &Savepoint) {
        self.transaction.roll_back_to_savepoint(savepoint, &mut self.read_set);
    }

    /// Ends the transaction, and runs `cluster` until its node has answered. It has no receipt if it has
    /// not written.
    pub fn commit_transaction(
        &mut self,
        cluster: &mut Cluster,
    ) -> SqlResult<Option<CommitReceipt>> {
        *self.clock.0.lock() = cluster.now;
        let mut commit = std::mem::take(&mut self.transaction).start_commit();
        if commit.mutations.is_empty() {
            return Ok(None);
        }
        let replicas = self.find_replicas(cluster)?;
        let request = commit.build_request(&replicas, &mut self.read_set, None, &mut self.token);
        let mut request = request.now_or_never().expect("reads take no time");
        commit.add_rule_fields(&mut request);
        let response =
            cluster.execute_request(self.node, Request::Commit(PreparedCommit::new(request)?));
        let receipt = response.map(|response| match response {
            Response::Committed(receipt) => receipt,
            _ => panic!("expected a receipt"),
        });
        commit.record_result(&mut self.read_set, receipt.as_ref().ok());
        receipt.inspect(|receipt| self.token = receipt.token.clone()).map(Some)
    }

    fn run_query(
        &mut self,
        cluster: &Cluster,
        key: i64,
        build_access: impl FnOnce(Arc<TableSchema>, Option<&Row>) -> Access,
    ) -> SqlResult<Option<i64>> {
        *self.clock.0.lock() = cluster.now;
        self.read_set.start_statement(&self.transaction, None);
        let row = self.read_row(cluster, key)?;
        let access = build_access(self.table.schema.clone(), row.as_ref());
        self.read_set.record_query(&mut self.transaction, &self.table, access);
        Ok(row.and_then(|row| match row[VALUE_COLUMN] {
            Value::Integer(value) => Some(value),
            _ => None,
        }))
    }

    /// Returns the row of `key` with the transaction's own writes. Its first read fixes its cut.
    fn read_row(&mut self, cluster: &Cluster, key: i64) -> SqlResult<Option<Row>> {
        let (replicas, key) = (self.find_replicas(cluster)?, vec![Value::Integer(key)]);
        let choose_cut = || replicas.view.choose_cut(&self.token, 0).cut;
        let (schema, cut) =
            (&self.table.schema, self.transaction.cut.clone().unwrap_or_else(choose_cut));
        let stored_row = replicas.read_row(schema, &key, &cut.vector)?;
        self.token.join(&cut);
        self.transaction.cut = Some(cut);
        let (mut index, mutations, _) =
            self.transaction.writes.take_index(schema, |_, value| format!("{value:?}"));
        for mutation in mutations {
            index.add_writes(&UnlimitedMemory, schema, mutation)?;
        }
        let row = index.resolve_row(schema, &key, stored_row)?;
        self.transaction.writes.store_index(schema.id, index);
        Ok(row)
    }

    fn find_replicas(&self, cluster: &Cluster) -> SqlResult<ReachableReplicas> {
        let view = cluster.get_view(self.node).filter(|view| view.is_ready());
        let view = view.ok_or_else(|| build_unavailable_error("the node is not ready"))?.clone();
        let nodes = cluster
            .list_nodes()
            .into_iter()
            .filter(|&node| view.get_node_state(node) != NodeState::Down);
        let storages =
            nodes.filter_map(|node| Some(cluster.get_process(node)?.storage.clone())).collect();
        Ok(ReachableReplicas { node: self.node, view, storages })
    }
}

fn build_unavailable_error(message: &str) -> SqlError {
    SqlError::new(SqlState::DATA_UNAVAILABLE, message)
}
