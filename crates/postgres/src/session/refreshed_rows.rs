//! Protects the rows whose time a transaction assigns during a rolling upgrade.
//!
//! The nodes of an earlier release do not learn of such a commit, and if they are the majority, they
//! expire its rows. So the commit starts with a copy of each, which applies only after such an expiry.

use std::sync::Arc;

use itertools::{Either, Itertools};
use rumordb_replication::{NodeState, ReadCut, ReadPlan};
use rumordb_storage::CatalogTable;
use rumordb_types::conflict_rule::EarlierRead;
use rumordb_types::{Mutation, MutationBody, Operation, SqlResult, VersionVector};

use super::Session;
use super::cut::ReadKind;
use super::key_list::KEYS_PER_READ;
use super::memory::RowReservation;
use super::write_buffer::{WriteBuffer, check_transaction_size, measure_operations};
use crate::node::is_upgrading;
use crate::values::Row;

/// The operations that precede those of a transaction.
#[derive(Default)]
pub(super) struct RowCopies {
    pub writes: WriteBuffer,
    /// The read of the copied rows.
    read_plan: Option<ReadPlan>,
}

impl RowCopies {
    /// Adds the cut of the copies to the `read_cut` of their commit, if that has seen more. So no copy
    /// undoes a deletion that it lacks. `None` stands for `token`.
    pub fn record_copy_cut(&self, read_cut: &mut Option<ReadCut>, token: &VersionVector) {
        let Some(ReadPlan { cut, .. }) = &self.read_plan else { return };
        if !cut.vector.covers(read_cut.as_ref().map_or(token, |read_cut| &read_cut.vector)) {
            let read_cut = read_cut
                .get_or_insert_with(|| ReadCut { vector: token.clone(), ..ReadCut::default() });
            read_cut.earlier_reads.push(EarlierRead::for_row_copies(cut.vector.clone()));
        }
    }
}

impl Session {
    /// Returns whether the transaction has written a table that nodes of another release may expire.
    pub(super) fn may_race_with_expiry(&self) -> bool {
        !self.list_expiring_tables().is_empty() && is_upgrading(&self.node.replication)
    }

    /// Copies the rows whose time the transaction assigns. A failure is only a warning.
    pub(super) async fn copy_refreshed_rows(&mut self) -> RowCopies {
        let mut copies = RowCopies::default();
        for table in self.list_expiring_tables() {
            if let Err(error) = self.copy_table_rows(&table, &mut copies).await {
                let message = format!(
                    "nodes that are not yet upgraded may expire the updated rows of table \"{}\": {error}",
                    table.name
                );
                self.add_warning(error.state, message);
            }
        }
        copies.read_plan.take_if(|_| copies.writes.get_mutation_count() == 0);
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

    /// Returns the plan of a read before a write. Unless the transaction has a cut, it omits the commits
    /// of the token whose nodes are down.
    async fn choose_reachable_read_plan(&mut self) -> SqlResult<ReadPlan> {
        let view = self.node.replication.get_view();
        let mut cut = view.get_readable_cut().clone();
        let commits = self.token.vector.iter();
        let reachable =
            commits.filter(|(origin, _)| view.get_node_state(origin.get_node()) != NodeState::Down);
        cut.vector.join(&reachable.collect());
        if self.transaction.cut.is_none() && !cut.vector.covers(&self.token.vector) {
            return Ok(self.build_fixed_read_plan(&cut));
        }
        self.choose_read_plan(ReadKind::BeforeWrite).await
    }

    async fn copy_table_rows(
        &mut self,
        table: &CatalogTable,
        RowCopies { writes: copies, read_plan }: &mut RowCopies,
    ) -> SqlResult<()> {
        let keys = list_refreshed_keys(table, &self.transaction.writes);
        if keys.is_empty() {
            return Ok(());
        }
        let read_plan = match read_plan {
            Some(read_plan) => read_plan,
            None => read_plan.insert(self.choose_reachable_read_plan().await?),
        };
        self.join_token(&read_plan.cut);
        for keys in keys.chunks(KEYS_PER_READ) {
            let (node, reservation) = (&self.node, RowReservation::default());
            let visit_row = |_: &Row, row: &mut Row| reservation.add_row(node, row);
            let executor = node.engine.get_executor();
            let rows =
                executor.read_reachable_rows(&table.schema, keys, read_plan, &visit_row).await?;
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
