//! Reports the statements of a session to its [`ReadSet`].

use std::sync::Arc;
use std::time::{Duration, Instant};

use rumordb_catalog::CATALOG_TABLE_ID;
use rumordb_replication::{ReadDeadline, ReadPlan};
use rumordb_transaction::{
    MonotonicClock, ReadSet, RowReader, RowReservation, StatementWrite, WriteTarget,
};
use rumordb_types::{Cut, NodeId, Operation, SqlResult, TableId, TableSchema, VersionVector};

use super::Session;
use super::scan_results::ResultRecipient;
use crate::node::Node;
use crate::plan::{ConflictAction, MergePlan, PlanKind};
use crate::values::Row;

/// The operating system's monotonic clock, with the time of its start.
pub(super) struct SessionClock(pub Instant);

impl MonotonicClock for SessionClock {
    fn get_elapsed_time(&self) -> Duration {
        self.0.elapsed()
    }
}

/// Reads rows by key from the nearest replicas, until `deadline`.
pub(super) struct ReplicaReader<'a> {
    pub node: &'a Node,
    pub deadline: ReadDeadline,
}

impl RowReader for ReplicaReader<'_> {
    async fn read_rows(
        &self,
        schema: &Arc<TableSchema>,
        keys: &[Row],
        cut: &VersionVector,
    ) -> SqlResult<(Vec<Option<Row>>, RowReservation)> {
        let mut cut = Cut { vector: cut.clone(), ..Cut::default() };
        cut.vector.remove_origin(ReadSet::OUTBOX_ORIGIN);
        let plan = self.node.replication.choose_lookup_cut(&cut);
        let plan = ReadPlan { cut, deadline: self.deadline, ..plan };
        let (executor, reservation) = (self.node.engine.get_executor(), RowReservation::default());
        let reserve_row = |_: &Row, row: &mut Row| reservation.add_row(self.node, row);
        let rows = executor.read_reachable_rows(schema, keys, &plan, &reserve_row).await?;
        Ok((rows, reservation))
    }

    fn get_readable_cut(&self) -> Cut {
        self.node.replication.get_view().get_readable_cut().clone()
    }

    fn get_replicated_commits(&self) -> VersionVector {
        self.node.replication.get_view().replicated_commits.clone()
    }

    fn get_node_id(&self) -> NodeId {
        self.node.replication.get_network().get_node_id()
    }

    fn is_version_common(&self, version: u8) -> bool {
        self.node.replication.get_network().is_version_common(version)
    }
}

impl Session {
    /// Records the start of the statement `plan`. Returns its target if that needs [`Self::check_copy_sources`].
    pub(super) fn record_statement_start(&mut self, plan: &PlanKind) -> Option<TableId> {
        let target = super::find_write_target(plan).map(|(table, _)| WriteTarget {
            table,
            recomputes_values: matches!(plan, PlanKind::Modify(modify) if modify.recomputes_values()),
        });
        self.read_set.start_statement(&self.transaction, target);
        self.transaction.modified_table = match plan {
            PlanKind::Modify(modify) => Some(modify.table.schema.id),
            _ => None,
        };
        self.snapshot.result_recipient = ResultRecipient::classify_statement(plan);
        let (table, _) = super::find_write_target(plan)?;
        let storage = self.node.replication.get_storage();
        self.read_set.follow_table(table, || storage.get_catalog());
        self.read_set.find_unchecked_source(table.schema.id).map(|_| table.schema.id)
    }

    /// Charges the read set to the node's budget, once the transaction has ended.
    pub(super) fn limit_read_set(&mut self) {
        let (budgets, share) = (&self.node.statement_memory, &mut self.read_set_memory);
        self.read_set.limit_memory(|byte_count| budgets.resize_read_set(share, byte_count));
    }

    /// Records the statement `plan`, if it has added the mutation with `index` to the transaction.
    pub(super) fn record_statement_write(&mut self, plan: &PlanKind, index: usize) {
        // A statement that copies its table adds catalog entries instead of rows.
        let mutation = self.transaction.writes.get_mutation(index);
        if mutation.is_some_and(|mutation| mutation.schema.id == CATALOG_TABLE_ID) {
            return;
        }
        self.record_missing_rows(plan);
        let merged_columns;
        let (assignments, recomputed_columns) = match plan {
            PlanKind::Merge(plan) => {
                merged_columns = list_recomputed_columns(plan);
                (&[][..], &merged_columns[..])
            }
            PlanKind::Modify(plan) => (plan.get_assignments(), &plan.recomputed_columns[..]),
            PlanKind::Insert(plan)
                if let Some(ConflictAction::DoUpdate(update)) = &plan.on_conflict =>
            {
                (&update.assignments[..], &update.recomputed_columns[..])
            }
            _ => Default::default(),
        };
        let constants = assignments.iter().filter(|plan| plan.get_expression().is_none());
        let write = StatementWrite {
            is_deletion: matches!(plan, PlanKind::Modify(plan) if plan.assignments.is_none()),
            recomputed_columns,
            constant_columns: constants.map(|plan| plan.column).collect(),
        };
        if let Some((table, _)) = super::find_write_target(plan) {
            self.read_set.record_returning_table(&self.transaction, table);
        }
        self.read_set.record_write(&mut self.transaction, index, &write);
    }

    /// Records whether the statement `plan` may have missed a row that it returns or computes a value from.
    fn record_missing_rows(&mut self, plan: &PlanKind) {
        let table = match plan {
            PlanKind::Merge(plan) => &plan.table,
            PlanKind::Modify(plan)
                if plan.returning.is_some()
                    || plan
                        .get_assignments()
                        .iter()
                        .any(|plan| plan.get_expression().is_some()) =>
            {
                &plan.table
            }
            _ => return,
        };
        self.transaction.record_missing_row(table.schema.id);
    }

    /// Records in the session's scans which of the rows that `operations` overwrite they have omitted.
    pub(super) async fn record_omitted_rows(
        &mut self,
        schema: &Arc<TableSchema>,
        operations: &[Operation],
    ) {
        // After a read timeout, a read of the same rows would delay each further statement.
        let reader = ReplicaReader { node: &self.node, deadline: self.snapshot.deadline };
        let reader = self.scope.read_failure.is_none().then_some(&reader);
        self.read_set.record_omitted_rows(reader, schema, operations).await;
    }
}

/// Returns the columns that actions of `merge` compute from the row, and to which none assigns another value.
fn list_recomputed_columns(merge: &MergePlan) -> Vec<usize> {
    let updates = merge.actions.iter().filter_map(|action| match action {
        PlanKind::Modify(update) => Some(update),
        _ => None,
    });
    let is_always_recomputed = |column: &usize| {
        updates.clone().all(|update| {
            update.recomputed_columns.contains(column)
                || update.get_assignments().iter().all(|plan| plan.column != *column)
        })
    };
    let columns = updates.clone().flat_map(|update| &update.recomputed_columns).copied();
    columns.filter(is_always_recomputed).collect()
}
