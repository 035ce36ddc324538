//! Tracks what a session has shown to its client, so that a later write of it can be a conflict.
//!
//! `selections` remembers queries, with the keys (`scanned_keys`, `omitted_rows`) and columns (`selected_values`) in
//! their results, and the session's commits since (`own_writes`). It merges those that exceed its limits (`evicted_reads`, `merged_tables`, `compaction`).
//! They can follow a write of their transaction (`trailing_queries`), or precede a copy (`selected_tables`).
//! A till's commits have ids of their own (`outbox_commits`). `returned_rows` remembers the values of `RETURNING` clauses.
//! A commit compares what it overwrites with those that may have shown it (`sources`, `comparison`), and names each value that another
//! session has changed in between (`earlier_reads`).

mod compaction;
mod comparison;
mod earlier_reads;
mod evicted_reads;
mod hash_filter;
mod merged_tables;
mod omitted_rows;
mod operations;
mod outbox_commits;
mod own_writes;
mod returned_rows;
mod scanned_keys;
mod selected_tables;
mod selected_values;
mod selections;
mod sources;
mod trailing_queries;
mod unread_rows;

use std::sync::Arc;
use std::time::Duration;

pub use returned_rows::StatementWrite;
pub(crate) use returned_rows::{Results, ReturnedRowUses};
use rumordb_catalog::{Catalog, CatalogTable};
use rumordb_replication::{CommitReceipt, ReadCut};
use rumordb_types::{
    CommitId, Cut, Mutation, NodeId, SqlResult, TableId, TableSchema, VersionVector,
};
pub use scanned_keys::{RowCondition, ScannedKeys};
pub use selected_values::{Exposure, SelectedValues};
pub use selections::Access;
pub(crate) use trailing_queries::{ReselectedValues, TrailingQueries};

use self::earlier_reads::EarlierReads;
use self::operations::{list_operations, overwrites_values};
use self::own_writes::{PendingWrites, ValueSources};
use self::returned_rows::ReturnedRows;
use self::selections::Selections;
use self::unread_rows::UnreadRows;
use crate::{ClientCommits, Row, RowReservation, Transaction};

/// The rows that are in memory with all their columns at one time.
pub const KEYS_PER_READ: usize = 16_384;

/// The source of the ages of reads. A change of the wall clock must not affect it.
pub trait MonotonicClock: Send + Sync {
    /// Returns the time since an arbitrary start.
    fn get_elapsed_time(&self) -> Duration;
}

/// The stored rows of the cluster, as one node can read them.
pub trait RowReader: Sync {
    /// Returns the row of each of `keys` at `cut` and their memory, without waiting for unreachable
    /// replicas.
    fn read_rows(
        &self,
        schema: &Arc<TableSchema>,
        keys: &[Row],
        cut: &VersionVector,
    ) -> impl Future<Output = SqlResult<(Vec<Option<Row>>, RowReservation)>> + Send;

    /// Returns the newest cut that the node can read.
    fn get_readable_cut(&self) -> Cut;

    /// Returns the commits that have been on two replicas of every partition.
    fn get_replicated_commits(&self) -> VersionVector;

    /// Returns the id of the node.
    fn get_node_id(&self) -> NodeId;

    /// Returns whether all members of the cluster support the peer protocol `version`.
    fn is_version_common(&self, version: u8) -> bool;
}

/// The table that a statement writes.
pub struct WriteTarget<'a> {
    /// Its definition in the statement's catalog.
    pub table: &'a CatalogTable,
    /// Whether the statement computes its values from rows that it reads itself.
    pub recomputes_values: bool,
}

/// The recent reads of one client. They outlast its transactions.
pub struct ReadSet {
    clock: Arc<dyn MonotonicClock>,
    selections: Selections,
    returned_rows: ReturnedRows,
    unread_rows: UnreadRows,
    /// The writes of the running commit.
    pending_writes: PendingWrites,
    last_commit: Option<CommitId>,
}

impl ReadSet {
    /// Returns the set of a new session.
    pub fn new(clock: Arc<dyn MonotonicClock>) -> Self {
        let (selections, returned_rows, unread_rows, pending_writes) = Default::default();
        Self { clock, selections, returned_rows, unread_rows, pending_writes, last_commit: None }
    }

    /// Forgets all reads, because the next writes do not depend on them.
    pub fn clear_reads(&mut self) {
        (self.selections, self.returned_rows) = Default::default();
    }

    /// Records that the client has set a token which names `commits` as its own. With `is_local`, that token starts
    /// the transaction of another client of a pool.
    pub fn record_given_token(&mut self, commits: &ClientCommits, is_local: bool) {
        self.unread_rows.record_given_token(commits, is_local);
    }

    /// Returns the client's commits that its token must name, because `replicated` lacks them.
    pub fn list_client_commits(&self, replicated: &VersionVector) -> ClientCommits {
        self.unread_rows.client_commits.select_unreplicated(replicated)
    }

    /// Forgets all reads and the last commit, as for a new session.
    pub fn reset_session(&mut self) {
        *self = Self::new(self.clock.clone());
    }

    /// Returns the id of the session's last commit.
    pub fn get_last_commit(&self) -> Option<CommitId> {
        self.last_commit
    }

    /// Records the commit `id`, which the session has made without a transaction.
    pub fn record_untracked_commit(&mut self, id: CommitId) {
        self.last_commit = Some(id);
        self.selections.writes.record_commit(PendingWrites::default(), id, self.selections.now);
    }

    /// Records the start of a statement of `transaction` that writes to `target`, if it has one.
    pub fn start_statement(&mut self, transaction: &Transaction, target: Option<WriteTarget>) {
        self.advance_time();
        self.selections.start_statement(target, transaction.writes.get_mutation_count() > 0);
    }

    /// Makes the queries of the tables that `table` has replaced count for the current statement, which
    /// writes it. `get_catalog` returns the committed catalog.
    pub fn follow_table(
        &mut self,
        table: &CatalogTable,
        get_catalog: impl FnOnce() -> Arc<Catalog>,
    ) {
        self.selections.restore_merged_table(table, &self.returned_rows);
        self.selections.follow_table(table, &mut self.returned_rows, get_catalog);
    }

    /// Returns a source of the copy `table` whose rows cannot be matched by their keys, with commits that its
    /// queries have read, until [`Self::record_source_check`] has been called for it.
    pub fn find_unchecked_source(&self, table: TableId) -> Option<(TableId, VersionVector)> {
        self.selections.find_unchecked_source(table)
    }

    /// Records whether other sessions have written `source` after those commits.
    pub fn record_source_check(&mut self, source: TableId, has_foreign_writes: bool) {
        self.selections.record_source_check(source, has_foreign_writes);
    }

    /// Records that the session's DDL turns the `committed` catalog into `catalog`.
    pub fn record_own_ddl(&mut self, committed: &Catalog, catalog: &Catalog) {
        self.selections.record_own_ddl(committed, catalog);
    }

    /// Records that the next commit fills `tables` with copies, which do not count as writes of the client.
    pub fn record_copy_targets(&mut self, tables: Vec<TableId>) {
        self.selections.copy_targets = tables;
    }

    /// Returns the generations of the table with `privilege_id` of which queries have returned rows, each with
    /// commits that all those queries have read.
    pub fn list_oldest_cuts(&self, privilege_id: TableId) -> Vec<(TableId, VersionVector)> {
        self.selections.list_oldest_cuts(privilege_id)
    }

    /// Records that a query at the cut of `transaction` has read `table`.
    pub fn record_query(
        &mut self,
        transaction: &mut Transaction,
        table: &CatalogTable,
        access: Access,
    ) {
        self.advance_time();
        let (selections, writes, id) = (&mut self.selections, &transaction.writes, table.schema.id);
        let is_table_written = writes.list_mutations(id).next().is_some();
        // The query shows the transaction's own value, which a rollback would discard.
        if !transaction.returned_row_uses.has_overwrite_in(id, &access) {
            self.returned_rows.record_query(id, &access);
        }
        if !selections.is_statement_writing || !matches!(access, Access::Aggregation(_)) {
            selections.record_table(table, &self.returned_rows);
        }
        if is_table_written {
            // A query of a row that its transaction has inserted reads no cut.
            let (mutation_count, has_cut) =
                (writes.get_mutation_count(), transaction.cut.is_some());
            transaction.trailing_queries.add_query((id, &access), mutation_count, has_cut);
        }
        if let Some(cut) = &transaction.cut {
            if let Access::KeyedScan(keys) = &access {
                keys.record_start(&cut.vector, writes);
            }
            selections.add_query((id, access), &cut.vector, writes);
        }
    }

    /// Records that the open transaction has discarded all but its first `mutation_count` mutations.
    pub(crate) fn record_savepoint_rollback(&mut self, mutation_count: usize) {
        self.selections.record_savepoint_rollback(mutation_count);
    }

    /// Returns what a commit of `mutations` has seen, given the cut of its transaction's own reads, its
    /// `uses` of returned values, its `reselected` values and the tables that it has written without a read.
    /// `None` stands for `token`, whose timestamp may advance.
    pub(crate) async fn choose_read_cut(
        &mut self,
        reader: &impl RowReader,
        (cut, token): (Option<&Cut>, &mut Cut),
        mutations: &[Mutation],
        (uses, reselected, unread_tables): (&ReturnedRowUses, ReselectedValues, &[TableId]),
    ) -> Option<ReadCut> {
        let mut earlier_reads = EarlierReads::default();
        if uses.has_overwrites() {
            Box::pin(self.compare_returned_values(reader, uses, cut, &mut earlier_reads)).await;
        }
        let (mut selection_cut, mut sources) = (None, ValueSources::default());
        self.advance_time();
        if self.selections.remove_old_selections() {
            self.selections.remove_outdated_writes(mutations);
            let check = self.selections.check_selected_values(
                reader,
                (cut, token),
                mutations,
                &mut earlier_reads,
            );
            (selection_cut, sources) = Box::pin(check).await;
            self.advance_time();
        }
        self.selections.reselection = None;
        if !reselected.values.is_empty() {
            let cut =
                cut.map_or_else(|| follow_visible_cut(reader, token), |cut| cut.vector.clone());
            for ((table, key_hash), values) in reselected.rows_without_cut {
                self.selections.add_selection(table, Access::Lookup(key_hash, values), &cut);
            }
            self.selections.reselection = Some((reselected.values, cut));
        }
        let copy_targets = std::mem::take(&mut self.selections.copy_targets);
        self.pending_writes = PendingWrites::default();
        if self.selections.remove_old_selections() {
            self.selections.remove_outdated_writes(mutations);
            let written = mutations.iter().filter(|found| !copy_targets.contains(&found.schema.id));
            self.pending_writes = self.selections.writes.prepare_commit(written, &sources);
        }
        let read_cut = selection_cut.or_else(|| Some(cut?.vector.clone())).or_else(|| {
            // The inserts of a new connection follow every deletion that is visible at its node.
            let is_first_insert = self.last_commit.is_none()
                && !list_operations(mutations).any(|(_, operation)| overwrites_values(operation));
            is_first_insert.then(|| follow_visible_cut(reader, token))
        });
        if !unread_tables.is_empty() {
            let (replicated, seen) =
                (reader.get_replicated_commits(), read_cut.as_ref().unwrap_or(&token.vector));
            let cuts = (reader.get_node_id(), &replicated, seen);
            self.unread_rows.add_unread_values(
                (mutations, unread_tables),
                cuts,
                &mut earlier_reads,
            );
        }
        self.unread_rows.start_commit(mutations, || reader.get_replicated_commits());
        self.returned_rows.apply_mutations(mutations);
        earlier_reads.build_read_cut(mutations, read_cut, &token.vector)
    }

    /// Records the commit of the mutations of [`Self::choose_read_cut`], which has failed if it has no
    /// `receipt`. Its transaction has read `cut`, and has returned `results`.
    pub(crate) fn record_commit(
        &mut self,
        receipt: Option<&CommitReceipt>,
        results: Results,
        cut: Option<Cut>,
    ) {
        let pending_writes = std::mem::take(&mut self.pending_writes);
        let Some(CommitReceipt { id, token, .. }) = receipt else {
            return self.returned_rows.clear_values();
        };
        self.advance_time();
        self.last_commit = Some(*id);
        self.selections.uncommitted_rows = Vec::new();
        self.selections.add_deferred_queries();
        let time = self.selections.take_time();
        self.selections.writes.record_commit(pending_writes, *id, time);
        self.selections.add_reselection(*id);
        self.unread_rows.finish_commit(*id);
        self.returned_rows.record_commit(*id, results, cut.map(|cut| cut.vector), &token.vector);
    }

    fn advance_time(&mut self) {
        self.selections.now = self.selections.now.max(self.clock.get_elapsed_time());
    }
}

/// Returns the cut that the session could read now, and orders its next commit after that cut.
fn follow_visible_cut(reader: &impl RowReader, token: &mut Cut) -> VersionVector {
    let mut visible = reader.get_readable_cut();
    visible.join(token);
    token.timestamp = visible.timestamp;
    visible.vector
}
