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
//!
//! One cut applies to a whole commit. So the earlier one can make its other operations conflict with
//! writes that they have seen: the session's own, or those of rows that a scan has found since. Such a
//! commit first compares the selected values with the current ones, and uses that cut only if they differ.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use itertools::Itertools;
use rumordb_types::hash::hash_key;
use rumordb_types::{
    AssignmentAction, ColumnId, Cut, Mutation, MutationBody, Operation, TableId, TableSchema,
    VersionVector,
};

use super::Session;
use super::key_list::KEYS_PER_READ;
use crate::plan::PlanKind;
use crate::values::Row;

/// An older query is unrelated to a write: a pool lends one connection to many requests.
const MAX_SELECTION_AGE: Duration = Duration::from_secs(60);
/// The number of queries that a session remembers. Each may have a cut of its own.
const MAX_SELECTION_COUNT: usize = 32;
/// The number of written rows that a session remembers. Beyond it, whole tables count as written.
const MAX_WRITTEN_KEY_COUNT: usize = 1024;

/// A table and the hash of a primary key.
type RowId = (TableId, u64);

/// A session's latest run of queries, and the rows that it has written since.
#[derive(Default)]
pub(super) struct Selections {
    /// By table and key hash. A scan has no key, because it may have returned any row.
    selections: HashMap<(TableId, Option<u64>), Selection>,
    /// The written columns of each row.
    written_rows: HashMap<RowId, HashSet<ColumnId>>,
    written_tables: HashSet<TableId>,
    /// Whether the current statement writes, so that its queries return no rows to the client.
    is_statement_writing: bool,
    /// Whether such a statement of the open transaction has scanned a table.
    has_writing_scan: bool,
    /// For the tables that the open transaction writes, whether all its statements compute their
    /// values from rows that they read themselves.
    recomputed_tables: HashMap<TableId, bool>,
}

#[derive(Clone)]
struct Selection {
    time: Instant,
    cut: Arc<VersionVector>,
}

impl Selections {
    /// Records the start of the statement `plan`. With `has_writes` its transaction has written before.
    pub fn start_statement(&mut self, plan: &PlanKind, has_writes: bool) {
        if !has_writes {
            self.has_writing_scan = false;
            self.recomputed_tables.clear();
        }
        let target = match plan {
            PlanKind::Insert(insert) => Some((&insert.table, false)),
            PlanKind::Modify(modify) => Some((&modify.table, modify.recomputes_values)),
            PlanKind::CopyIn(copy) => Some((&copy.mapping.table, false)),
            _ => None,
        };
        self.is_statement_writing = target.is_some();
        if let Some((table, recomputes_values)) = target {
            *self.recomputed_tables.entry(table.schema.id).or_insert(true) &= recomputes_values;
        }
    }

    fn add_selection(&mut self, table: TableId, key: Option<&Row>, cut: &VersionVector) {
        if self.is_statement_writing {
            self.has_writing_scan = true;
            return;
        }
        if !self.written_rows.is_empty() || !self.written_tables.is_empty() {
            (self.selections, self.written_rows, self.written_tables) = Default::default();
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

    /// Returns whether the session has written `column` of `row` since its queries.
    fn has_written(&self, row: RowId, column: ColumnId) -> bool {
        self.written_tables.contains(&row.0)
            || self.written_rows.get(&row).is_some_and(|columns| columns.contains(&column))
    }

    /// Returns the indices of the columns that `operation` overwrites, and that the session has
    /// not written since its queries.
    fn list_replaced_columns(&self, schema: &TableSchema, operation: &Operation) -> Vec<usize> {
        let row = identify_row(schema, operation);
        let is_replaced =
            |column| overwrites_column(operation, column) && !self.has_written(row, column);
        schema.columns.iter().positions(|column| is_replaced(column.id)).collect()
    }

    /// Returns the latest query that has selected a value which `operation` overwrites.
    fn find_selection(&self, schema: &TableSchema, operation: &Operation) -> Option<&Selection> {
        let (table, key_hash) = identify_row(schema, operation);
        let selections = [Some(key_hash), None].map(|key| self.selections.get(&(table, key)));
        let latest = selections.into_iter().flatten().max_by_key(|selection| selection.time);
        latest.filter(|_| {
            self.recomputed_tables.get(&table) != Some(&true)
                && !self.list_replaced_columns(schema, operation).is_empty()
        })
    }

    /// Returns whether `mutations` may conflict at the cut of a query with writes that they have seen.
    fn has_seen_later_writes(&self, mutations: &[Mutation]) -> bool {
        self.has_writing_scan
            || list_operations(mutations).any(|(schema, operation)| {
                self.written_tables.contains(&schema.id)
                    || self.written_rows.contains_key(&identify_row(schema, operation))
                    || matches!(operation, Operation::InsertIfAbsent { .. })
            })
    }

    fn record_commit(&mut self, mutations: &[Mutation]) {
        for Mutation { schema, body } in mutations {
            match body {
                MutationBody::Operations(operations)
                    if self.written_rows.len() + operations.len() <= MAX_WRITTEN_KEY_COUNT =>
                {
                    for operation in operations {
                        let columns = schema.columns.iter().map(|column| column.id);
                        let written = self.written_rows.entry(identify_row(schema, operation));
                        written
                            .or_default()
                            .extend(columns.filter(|&id| writes_column(operation, id)));
                    }
                }
                _ => _ = self.written_tables.insert(schema.id),
            }
        }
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
    pub(super) async fn choose_conflict_cut(
        &mut self,
        transaction_cut: Option<Cut>,
        mutations: &[Mutation],
    ) -> Option<VersionVector> {
        self.selections
            .selections
            .retain(|_, selection| selection.time.elapsed() < MAX_SELECTION_AGE);
        let mut selection_cut = None;
        if !self.selections.selections.is_empty() {
            selection_cut =
                Box::pin(self.find_selection_cut(transaction_cut.as_ref(), mutations)).await;
            self.selections.record_commit(mutations);
        }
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

    /// Returns the cut of the earliest query that has selected a value which `mutations` overwrite,
    /// if the commit needs it.
    async fn find_selection_cut(
        &mut self,
        transaction_cut: Option<&Cut>,
        mutations: &[Mutation],
    ) -> Option<VersionVector> {
        let selections = list_operations(mutations)
            .filter_map(|(schema, operation)| self.selections.find_selection(schema, operation))
            .unique_by(|selection| selection.time)
            .cloned()
            .sorted_by_key(|selection| selection.time)
            .dedup_by(|left, right| Arc::ptr_eq(&left.cut, &right.cut))
            .collect_vec();
        let current_cut =
            transaction_cut.filter(|_| self.selections.has_seen_later_writes(mutations));
        for Selection { cut, .. } in selections {
            let is_needed = match current_cut {
                Some(current_cut) => self.may_values_differ(&cut, current_cut, mutations).await,
                None => true,
            };
            if is_needed {
                return Some(Arc::unwrap_or_clone(cut));
            }
        }
        None
    }

    /// Returns whether a value that was selected at `selection_cut`, and that `mutations` overwrite,
    /// is a different one at `current_cut`, or cannot be read.
    async fn may_values_differ(
        &mut self,
        selection_cut: &Arc<VersionVector>,
        current_cut: &Cut,
        mutations: &[Mutation],
    ) -> bool {
        if selection_cut.covers(&current_cut.vector) {
            return false;
        }
        let old_cut = Cut { vector: VersionVector::clone(selection_cut), ..Cut::default() };
        let [old_plan, new_plan] =
            [&old_cut, current_cut].map(|cut| self.build_fixed_read_plan(cut));
        let (selections, executor) = (&self.selections, self.node.engine.get_executor());
        for Mutation { schema, body } in mutations {
            let MutationBody::Operations(operations) = body else { continue };
            for chunk in operations.chunks(KEYS_PER_READ) {
                let is_selected = |operation: &&Operation| {
                    let selection = selections.find_selection(schema, operation);
                    selection.is_some_and(|selection| Arc::ptr_eq(&selection.cut, selection_cut))
                };
                let chunk = chunk.iter().filter(is_selected).collect_vec();
                let keys: Vec<Row> = chunk
                    .iter()
                    .map(|operation| operation.iter_key(schema).cloned().collect())
                    .collect();
                let rows = futures::try_join!(
                    executor.read_reachable_rows(schema, &keys, &old_plan),
                    executor.read_reachable_rows(schema, &keys, &new_plan),
                );
                let Ok((old_rows, new_rows)) = rows else { return true };
                for (operation, old_row, new_row) in itertools::izip!(chunk, old_rows, new_rows) {
                    // The query has not selected a row that was inserted later.
                    let Some(old_row) = old_row else { continue };
                    let is_changed = |index: usize| {
                        new_row.as_ref().is_none_or(|row| row[index] != old_row[index])
                    };
                    if selections
                        .list_replaced_columns(schema, operation)
                        .into_iter()
                        .any(is_changed)
                    {
                        return true;
                    }
                }
            }
        }
        false
    }
}

fn list_operations(mutations: &[Mutation]) -> impl Iterator<Item = (&TableSchema, &Operation)> {
    mutations.iter().flat_map(|Mutation { schema, body }| {
        let operations = match body {
            MutationBody::Operations(operations) => &operations[..],
            MutationBody::Blocks(_) => &[],
        };
        operations.iter().map(|operation| (&**schema, operation))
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

/// Returns whether `operation` does that to `column`.
fn overwrites_column(operation: &Operation, column: ColumnId) -> bool {
    match operation {
        Operation::Upsert { assignments, .. } | Operation::Update { assignments, .. } => {
            assignments.iter().any(|assigned| {
                assigned.column == column && matches!(assigned.action, AssignmentAction::Set(_))
            })
        }
        _ => overwrites_values(operation),
    }
}

/// Returns whether `operation` changes `column` of an existing row.
fn writes_column(operation: &Operation, column: ColumnId) -> bool {
    match operation {
        Operation::Upsert { assignments, .. } | Operation::Update { assignments, .. } => {
            assignments.iter().any(|assigned| assigned.column == column)
        }
        _ => true,
    }
}
