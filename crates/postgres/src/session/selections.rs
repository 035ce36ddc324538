//! The cut against which the writes of a commit are judged for conflicts.
//!
//! That is usually the cut that the transaction has read. But many clients select a row in one
//! transaction, compute a value from it, and write that value in the next:
//!
//! ```sql
//! SELECT quantity FROM stock WHERE id = 1;     -- 10
//! UPDATE stock SET quantity = 9 WHERE id = 1;
//! ```
//!
//! The `UPDATE` reads its row again, and so includes another connection's write in between, which
//! the client has never seen. The session therefore remembers the cuts of its latest queries, and
//! judges a write of a selected row against the cut of that query.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use rumordb_types::hash::hash_key;
use rumordb_types::{
    AssignmentAction, Cut, Mutation, MutationBody, Operation, TableId, TableSchema, VersionVector,
};

use super::Session;
use crate::values::Row;

/// An older query is unrelated to a write: a pool lends one connection to many requests.
const MAX_SELECTION_AGE: Duration = Duration::from_secs(60);
/// The number of queries that a session remembers. Each may have a cut of its own.
const MAX_SELECTION_COUNT: usize = 32;
/// The number of rows that a session may write before it forgets the preceding queries.
const MAX_WRITTEN_KEY_COUNT: usize = 1024;

/// A table and the hash of a primary key.
type RowId = (TableId, u64);

/// A session's latest run of queries, and the rows that it has written since.
#[derive(Default)]
pub(super) struct Selections {
    /// By table and key hash. A scan has no key, because it may have returned any row.
    selections: HashMap<(TableId, Option<u64>), Selection>,
    written_rows: HashSet<RowId>,
    /// Whether the current statement writes, so that its queries return no rows to the client.
    pub is_statement_writing: bool,
}

struct Selection {
    time: Instant,
    cut: Arc<VersionVector>,
}

impl Selections {
    fn add_selection(&mut self, table: TableId, key: Option<&Row>, cut: &VersionVector) {
        if self.is_statement_writing {
            // The statement computes its values from what it reads itself.
            return self.selections.retain(|&(selected_table, _), _| selected_table != table);
        }
        if !self.written_rows.is_empty() {
            *self = Self::default();
        }
        if self.selections.len() >= MAX_SELECTION_COUNT {
            let oldest_time = self.selections.values().map(|selection| selection.time).min();
            self.selections.retain(|_, selection| Some(selection.time) != oldest_time);
        }
        let latest = self.selections.values().max_by_key(|selection| selection.time);
        let cut = match latest {
            Some(latest) if *latest.cut == *cut => latest.cut.clone(),
            _ => Arc::new(cut.clone()),
        };
        self.selections.insert((table, key.map(hash_key)), Selection { time: Instant::now(), cut });
    }

    /// Records the commit of `mutations`. Returns the cut of the earliest query that has selected
    /// a row which they overwrite.
    fn record_commit(&mut self, mutations: &[Mutation]) -> Option<VersionVector> {
        self.selections.retain(|_, selection| selection.time.elapsed() < MAX_SELECTION_AGE);
        if self.selections.is_empty() {
            return None;
        }
        let mut earliest: Option<&Selection> = None;
        // One cut applies to the whole commit. An earlier one would make an operation conflict
        // with the session's own write, or make an insert yield to a row that has since expired.
        let mut needs_current_cut = false;
        for (row @ (table, key_hash), operation) in list_operations(mutations) {
            needs_current_cut |= self.written_rows.contains(&row)
                || matches!(operation, Operation::InsertIfAbsent { .. });
            let selections = [Some(key_hash), None].map(|key| self.selections.get(&(table, key)));
            let latest = selections.into_iter().flatten().max_by_key(|selection| selection.time);
            let latest = latest.filter(|_| overwrites_values(operation));
            earliest = earliest.into_iter().chain(latest).min_by_key(|selection| selection.time);
        }
        let cut = earliest.filter(|_| !needs_current_cut).map(|selection| (*selection.cut).clone());
        let mut rows = list_operations(mutations).map(|(row, _)| row);
        if mutations.iter().any(|mutation| matches!(mutation.body, MutationBody::Blocks(_)))
            || rows.any(|row| {
                self.written_rows.insert(row) && self.written_rows.len() > MAX_WRITTEN_KEY_COUNT
            })
        {
            *self = Self::default();
        }
        cut
    }
}

impl Session {
    /// Records that a query at the transaction's cut has read the row of `key` in `table`, or
    /// without a key any of its rows.
    pub(super) fn record_selection(&mut self, table: TableId, key: Option<&Row>) {
        if let Some(cut) = &self.transaction.cut {
            self.selections.add_selection(table, key, &cut.vector);
        }
    }

    /// Returns the commits that a transaction with `mutations` has seen, given the cut of its own
    /// reads. `None` stands for the session token.
    pub(super) fn choose_conflict_cut(
        &mut self,
        transaction_cut: Option<Cut>,
        mutations: &[Mutation],
    ) -> Option<VersionVector> {
        let selection_cut = self.selections.record_commit(mutations);
        let read_cut = selection_cut.or(transaction_cut.map(|cut| cut.vector));
        if read_cut.is_some()
            || self.last_commit.is_some()
            || list_operations(mutations).any(|(_, operation)| overwrites_values(operation))
        {
            return read_cut;
        }
        // The inserts of a new connection follow every deletion that is visible at its node.
        let mut visible = self.node.replication.get_view().get_readable_cut().clone();
        visible.join(&self.token);
        self.token.timestamp = visible.timestamp;
        Some(visible.vector)
    }
}

fn list_operations(mutations: &[Mutation]) -> impl Iterator<Item = (RowId, &Operation)> {
    mutations.iter().flat_map(|Mutation { schema, body }| {
        let operations = match body {
            MutationBody::Operations(operations) => &operations[..],
            MutationBody::Blocks(_) => &[],
        };
        operations.iter().map(|operation| (identify_row(schema, operation), operation))
    })
}

fn identify_row(schema: &TableSchema, operation: &Operation) -> RowId {
    (schema.id, hash_key(operation.iter_key(schema)))
}

/// Returns whether `operation` replaces values without a conflict if it has seen them.
fn overwrites_values(operation: &Operation) -> bool {
    match operation {
        Operation::Upsert { assignments, .. } | Operation::Update { assignments, .. } => {
            assignments.iter().any(|assigned| matches!(assigned.action, AssignmentAction::Set(_)))
        }
        Operation::Delete { .. } | Operation::ChangeKey { .. } => true,
        _ => false,
    }
}
