//! Protects the rows whose time a transaction assigns during a rolling upgrade.
//!
//! The nodes of an earlier release do not learn of such a commit, and if they are the majority, they
//! expire its rows. So the commit starts with a copy of each, which applies only after such an expiry.

use std::sync::Arc;

use itertools::{Either, Itertools};
use rumordb_replication::NodeState;
use rumordb_storage::CatalogTable;
use rumordb_types::{Mutation, MutationBody, Operation, SqlResult};

use super::Session;
use super::cut::ReadKind;
use super::key_list::KEYS_PER_READ;
use super::memory::RowReservation;
use super::write_buffer::{WriteBuffer, check_transaction_size, measure_operations};
use crate::node::is_upgrading;
use crate::values::Row;

impl Session {
    /// Returns whether the transaction has written a table that nodes of another release may expire.
    pub(super) fn may_race_with_expiry(&self) -> bool {
        !self.list_expiring_tables().is_empty() && is_upgrading(&self.node.replication)
    }

    /// Returns the operations that precede those of the transaction. A failure is only a warning.
    pub(super) async fn copy_refreshed_rows(&mut self) -> WriteBuffer {
        let mut copies = WriteBuffer::default();
        for table in self.list_expiring_tables() {
            if let Err(error) = self.copy_table_rows(&table, &mut copies).await {
                let message = format!(
                    "nodes that are not yet upgraded may expire the updated rows of table \"{}\": {error}",
                    table.name
                );
                self.add_warning(error.state, message);
            }
        }
        copies
    }

    fn list_expiring_tables(&self) -> Vec<Arc<CatalogTable>> {
        let (catalog, schemas) = (&self.statement_catalog, self.transaction.written_schemas.iter());
        let tables = match &self.transaction.catalog {
            // The transaction may have renamed the tables that it has written.
            Some(catalog) => Either::Left(catalog.list_tables()),
            None => Either::Right(schemas.filter_map(|schema| catalog.find_table(&schema.name))),
        };
        tables.filter(|table| table.retention.is_some()).cloned().collect()
    }

    /// Fixes the cut of a transaction without one, if its token has commits of nodes that are down. The
    /// commit then counts as not having seen those, so no copy undoes a deletion among them.
    fn fix_reachable_cut(&mut self) {
        let view = self.node.replication.get_view();
        let mut cut = view.get_readable_cut().clone();
        let commits = self.token.vector.iter();
        let reachable =
            commits.filter(|(origin, _)| view.get_node_state(origin.get_node()) != NodeState::Down);
        cut.vector.join(&reachable.collect());
        if !cut.vector.covers(&self.token.vector) {
            self.transaction.cut.get_or_insert(cut);
        }
    }

    async fn copy_table_rows(
        &mut self,
        table: &CatalogTable,
        copies: &mut WriteBuffer,
    ) -> SqlResult<()> {
        let keys = list_refreshed_keys(table, &self.transaction.writes);
        if keys.is_empty() {
            return Ok(());
        }
        self.fix_reachable_cut();
        let read_plan = self.choose_read_plan(ReadKind::BeforeWrite).await?;
        self.join_token(&read_plan.cut);
        for keys in keys.chunks(KEYS_PER_READ) {
            let (node, reservation) = (&self.node, RowReservation::default());
            let visit_row = |_: &Row, row: &mut Row| reservation.add_row(node, row);
            let executor = node.engine.get_executor();
            let rows =
                executor.read_reachable_rows(&table.schema, keys, &read_plan, &visit_row).await?;
            let operations = rows
                .into_iter()
                .flatten()
                .map(|row| Operation::InsertIfExpired { row })
                .collect_vec();
            let byte_count = self.transaction.writes.get_byte_count() + copies.get_byte_count();
            check_transaction_size(byte_count + measure_operations(&operations))?;
            if !operations.is_empty() {
                let body = MutationBody::Operations(operations);
                copies
                    .add_mutation(node, Mutation { schema: table.stored_schema.clone(), body })?;
            }
        }
        Ok(())
    }
}

/// Returns the keys of `table` whose retention column `writes` assign.
fn list_refreshed_keys(table: &CatalogTable, writes: &WriteBuffer) -> Vec<Row> {
    let column = table.retention.map(|policy| policy.column);
    let operations =
        writes.list_mutations(table.schema.id).flat_map(|mutation| match &mutation.body {
            MutationBody::Operations(operations) => &operations[..],
            MutationBody::Blocks(_) => &[],
        });
    let is_refresh = |operation: &&Operation| match operation {
        Operation::Update { assignments, .. } | Operation::Upsert { assignments, .. } => {
            assignments.iter().any(|assignment| Some(assignment.column) == column)
        }
        _ => false,
    };
    let extract_key = |operation: &Operation| operation.iter_key(&table.schema).cloned().collect();
    operations.filter(is_refresh).map(extract_key).unique().collect()
}
