//! An open transaction, its savepoints and its commit.

use std::sync::Arc;

use rumordb_replication::{CommitReceipt, CommitRequest};
use rumordb_types::conflict_rule::{CheckedInserts, UnreadValueRule};
use rumordb_types::{ClientId, Cut, Mutation, MutationBody, Operation, TableId, TableSchema};

use crate::read_set::{ReselectedValues, Results, ReturnedRowUses, TrailingQueries};
use crate::{CommitValidator, ReadSet, RowReader, WriteSet};

/// An open transaction. Dropping it rolls it back.
#[derive(Default)]
pub struct Transaction {
    /// The cut of all its reads, which the first of them fixes.
    pub cut: Option<Cut>,
    /// Its writes, which no other session sees before the commit.
    pub writes: WriteSet,
    /// What its statements assume about the catalog.
    pub validator: CommitValidator,
    /// The target of its current statement, if that is an `UPDATE` or a `DELETE`.
    pub modified_table: Option<TableId>,
    pub(crate) returned_row_uses: ReturnedRowUses,
    pub(crate) trailing_queries: TrailingQueries,
    checked_inserts: CheckedInserts,
    unread_tables: Vec<TableId>,
}

/// A state to which a [`Transaction`] can return.
pub struct Savepoint {
    mutation_count: usize,
    written_schemas: Vec<Arc<TableSchema>>,
}

impl Savepoint {
    /// Returns the bytes that it has allocated.
    pub fn measure_heap_size(&self) -> usize {
        size_of_val(&self.written_schemas[..])
    }
}

/// A transaction between its last statement and the result of its commit.
pub struct PendingCommit {
    /// Its writes, in which the caller completes any DDL.
    pub mutations: Vec<Mutation>,
    /// The cut that it has read.
    pub cut: Option<Cut>,
    /// Keeps the memory of `mutations` reserved.
    _writes: WriteSet,
    validator: CommitValidator,
    returned_row_uses: ReturnedRowUses,
    results: Results,
    reselected_values: ReselectedValues,
    checked_inserts: CheckedInserts,
    unread_tables: Vec<TableId>,
}

impl Transaction {
    /// Returns the present state.
    pub fn create_savepoint(&self) -> Savepoint {
        let written_schemas = self.validator.written_schemas.clone();
        Savepoint { mutation_count: self.writes.get_mutation_count(), written_schemas }
    }

    /// Discards the writes since `savepoint`. The cut stays. `read_set` is that of the session.
    pub fn roll_back_to_savepoint(&mut self, savepoint: &Savepoint, read_set: &mut ReadSet) {
        self.writes.truncate_mutations(savepoint.mutation_count);
        self.validator.truncate_mutations(savepoint.mutation_count);
        self.validator.written_schemas.clone_from(&savepoint.written_schemas);
        self.returned_row_uses.truncate_mutations(savepoint.mutation_count);
        self.trailing_queries.truncate_mutations(savepoint.mutation_count);
        read_set.record_savepoint_rollback(savepoint.mutation_count);
    }

    /// Records that a statement has found, or may have found, that `table` lacks a row.
    pub fn record_missing_row(&mut self, table: TableId) {
        self.checked_inserts.0.insert(table);
    }

    /// Records a query of `table` whose result does not show which keys it has looked for. The search of an
    /// `UPDATE` or a `DELETE` for its own rows does not count, so that equal reloads are no conflict.
    pub fn record_scan(&mut self, table: TableId) {
        if self.modified_table != Some(table) {
            self.record_missing_row(table);
        }
    }

    /// Records that a write to `table` was accepted without reading its rows.
    pub fn record_unread_write(&mut self, table: TableId) {
        if !self.unread_tables.contains(&table) {
            self.unread_tables.push(table);
        }
    }

    /// Ends the transaction, and returns what it commits.
    pub fn start_commit(self) -> PendingCommit {
        let Self {
            cut,
            mut writes,
            validator,
            mut returned_row_uses,
            trailing_queries,
            checked_inserts,
            unread_tables,
            modified_table: _,
        } = self;
        let results = returned_row_uses.take_results(&writes);
        let reselected_values = trailing_queries.into_values(&writes);
        let mutations = writes.take_mutations();
        PendingCommit {
            mutations,
            cut,
            _writes: writes,
            validator,
            returned_row_uses,
            results,
            reselected_values,
            checked_inserts,
            unread_tables,
        }
    }
}

impl PendingCommit {
    /// Returns the tables of [`Transaction::record_missing_row`].
    pub fn list_checked_tables(&self) -> Vec<TableId> {
        self.checked_inserts.0.iter().copied().collect()
    }

    /// Moves the mutations into the request of the session with `read_set`, `client` and `token`. That
    /// names the cuts against which storage judges them for conflicts. [`Self::record_result`] must follow.
    pub async fn build_request(
        &mut self,
        reader: &impl RowReader,
        read_set: &mut ReadSet,
        client: Option<ClientId>,
        token: &mut Cut,
    ) -> CommitRequest {
        let (mutations, cuts) =
            (std::mem::take(&mut self.mutations), (self.cut.as_ref(), &mut *token));
        let read_cut = read_set
            .choose_read_cut(
                reader,
                cuts,
                &mutations,
                (
                    &self.returned_row_uses,
                    std::mem::take(&mut self.reselected_values),
                    &self.unread_tables,
                ),
            )
            .await;
        let metadata = self.validator.describe_name_use().build_metadata();
        CommitRequest {
            client,
            token: token.clone(),
            read_cut,
            mutations,
            metadata,
            ..Default::default()
        }
    }

    /// Marks `request` for the conflict rule of protocol version 9, unless that has no effect on its writes.
    pub fn add_rule_fields(&mut self, request: &mut CommitRequest) {
        let (mut is_conditional, mut checked_inserts) = (false, CheckedInserts::default());
        for Mutation { schema, body } in &request.mutations {
            let is_insert = |operation: &Operation| {
                matches!(operation, Operation::Insert { .. } | Operation::InsertNew { .. })
            };
            let has_insert = match body {
                MutationBody::Operations(operations) => {
                    is_conditional |= !operations.iter().all(is_insert);
                    operations.iter().any(|operation| {
                        is_insert(operation)
                            || matches!(
                                operation,
                                Operation::InsertIfAbsent { .. } | Operation::Upsert { .. }
                            )
                    })
                }
                MutationBody::Blocks(_) => true,
            };
            if has_insert && self.checked_inserts.0.contains(&schema.id) {
                checked_inserts.0.insert(schema.id);
            }
        }
        if is_conditional {
            request.metadata.insert_field(&UnreadValueRule);
        }
        if !checked_inserts.0.is_empty() {
            request.metadata.insert_field(&checked_inserts);
        }
    }

    /// Records in `read_set` that the request has committed with `receipt`, or has failed.
    pub fn record_result(self, read_set: &mut ReadSet, receipt: Option<&CommitReceipt>) {
        read_set.record_commit(receipt, self.results, self.cut);
    }
}
