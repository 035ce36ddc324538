//! An open transaction, its savepoints and its commit.

use std::sync::Arc;

use rumordb_replication::{CommitReceipt, CommitRequest};
use rumordb_types::{ClientId, Cut, Mutation, TableSchema};

use crate::read_set::{Results, ReturnedRowUses};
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
    pub(crate) returned_row_uses: ReturnedRowUses,
}

/// A state to which a [`Transaction`] can return.
pub struct Savepoint {
    mutation_count: usize,
    written_schemas: Vec<Arc<TableSchema>>,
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
        read_set.record_savepoint_rollback();
    }

    /// Ends the transaction, and returns what it commits.
    pub fn start_commit(self) -> PendingCommit {
        let Self { cut, mut writes, validator, mut returned_row_uses } = self;
        let results = returned_row_uses.take_results(&writes);
        let mutations = writes.take_mutations();
        PendingCommit { mutations, cut, _writes: writes, validator, returned_row_uses, results }
    }
}

impl PendingCommit {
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
        let read_cut =
            read_set.choose_read_cut(reader, cuts, &mutations, &self.returned_row_uses).await;
        let metadata = self.validator.describe_name_use().build_metadata();
        CommitRequest { client, token: token.clone(), read_cut, mutations, metadata }
    }

    /// Records in `read_set` that the request has committed with `receipt`, or has failed.
    pub fn record_result(self, read_set: &mut ReadSet, receipt: Option<&CommitReceipt>) {
        read_set.record_commit(receipt, self.results, self.cut);
    }
}
