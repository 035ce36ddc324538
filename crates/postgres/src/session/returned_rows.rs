//! Lists the lost update of a value that the client has read from a `RETURNING` clause.
//!
//! ```sql
//! UPDATE stock SET quantity = quantity - 1 WHERE id = 1 RETURNING quantity;  -- 9
//! UPDATE stock SET quantity = 8 WHERE id = 1;
//! ```
//!
//! Unlike a query in [`super::selections`], the clause shows the row after the session's own commit,
//! and only some of its columns. A commit that assigns a constant to such a column compares the value
//! after that commit with the current one. If they differ, it is judged against the earlier cut.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::{Duration, Instant};

use itertools::Itertools;
use rumordb_types::hash::hash_key;
use rumordb_types::{
    ColumnId, Cut, Mutation, MutationBody, Operation, SqlResult, TableId, TableSchema,
    VersionVector,
};

use super::Session;
use super::key_list::KEYS_PER_READ;
use super::memory::RowReservation;
use super::selections::Access;
use crate::plan::{ConflictAction, PlanKind};
use crate::values::Row;

/// An older result is unrelated to a write: a pool lends one connection to many requests.
const MAX_RESULT_AGE: Duration = Duration::from_secs(60);
/// The number of commits with `RETURNING` that a session remembers, and of their rows.
const MAX_COMMIT_COUNT: u64 = 32;
const MAX_ROW_COUNT: usize = 1024;

/// A table and the hash of a primary key.
type RowId = (TableId, u64);

/// The values that a session's commits have returned, and that it has not read or written since.
#[derive(Default)]
pub(super) struct ReturnedRows {
    rows: HashMap<RowId, (Arc<ReturningCommit>, Vec<ColumnId>)>,
    commit_count: u64,
    /// Whether the current statement writes, so that its queries return no rows to the client.
    pub is_statement_writing: bool,
}

struct ReturningCommit {
    number: u64,
    time: Instant,
    /// The session token after the commit.
    cut: VersionVector,
}

/// The open transaction's uses of `RETURNING`. Each starts with the index of its mutation.
#[derive(Default)]
pub(super) struct ReturnedRowUses {
    results: Vec<(usize, RowId, Vec<ColumnId>)>,
    overwrites: Vec<(usize, Overwrite)>,
}

/// An assignment of constants to columns that `commit` has returned.
struct Overwrite {
    commit: Arc<ReturningCommit>,
    schema: Arc<TableSchema>,
    key: Row,
    column_indexes: Vec<usize>,
}

impl ReturnedRowUses {
    pub fn has_overwrites(&self) -> bool {
        !self.overwrites.is_empty()
    }

    /// Forgets the statements after the first `mutation_count` mutations.
    pub fn truncate_mutations(&mut self, mutation_count: usize) {
        self.results.retain(|(index, ..)| *index < mutation_count);
        self.overwrites.retain(|(index, _)| *index < mutation_count);
    }
}

impl ReturnedRows {
    /// Forgets the rows of `table` that a query with `access` may have returned again.
    pub fn record_query(&mut self, table: TableId, access: Access) {
        match access {
            _ if self.is_statement_writing => {}
            Access::Lookup(key_hash) => drop(self.rows.remove(&(table, key_hash))),
            Access::Scan => self.remove_table(table),
            Access::Aggregation => {}
        }
    }

    /// Forgets the values that the session's own `mutations` change.
    pub fn remove_written_values(&mut self, mutations: &[Mutation]) {
        self.rows.retain(|_, (commit, _)| commit.time.elapsed() < MAX_RESULT_AGE);
        for Mutation { schema, body } in mutations {
            match body {
                _ if self.rows.is_empty() => return,
                MutationBody::Blocks(_) => self.remove_table(schema.id),
                MutationBody::Operations(operations) => {
                    for operation in operations {
                        let row = (schema.id, hash_key(operation.iter_key(schema)));
                        self.remove_columns(row, |column| match operation {
                            Operation::Update { assignments, .. }
                            | Operation::Upsert { assignments, .. } => {
                                assignments.iter().any(|assigned| assigned.column == column)
                            }
                            _ => true,
                        });
                    }
                }
            }
        }
    }

    /// Records the results in `uses`, whose transaction has committed and left the session token `cut`.
    pub fn record_commit(&mut self, uses: ReturnedRowUses, cut: &VersionVector) {
        if uses.results.is_empty() {
            return;
        }
        self.commit_count += 1;
        let number = self.commit_count;
        self.rows.retain(|_, (commit, _)| commit.number + MAX_COMMIT_COUNT > number);
        if self.rows.len() + uses.results.len() > MAX_ROW_COUNT {
            self.rows.clear();
        }
        let commit = Arc::new(ReturningCommit { number, time: Instant::now(), cut: cut.clone() });
        for (_, row, columns) in uses.results {
            self.rows.insert(row, (commit.clone(), columns));
        }
    }

    fn remove_table(&mut self, table: TableId) {
        self.rows.retain(|row, _| row.0 != table);
    }

    fn remove_columns(&mut self, row: RowId, predicate: impl Fn(ColumnId) -> bool) {
        if let Some((_, columns)) = self.rows.get_mut(&row) {
            columns.retain(|&column| !predicate(column));
        }
    }
}

impl Session {
    /// Records the statement `plan`, if it has added the mutation with `index` to the transaction.
    pub(super) fn record_returned_rows(&mut self, plan: &PlanKind, index: usize) {
        let (assignments, returning) = match plan {
            PlanKind::Modify(plan) if plan.assignments.is_some() => {
                (plan.get_assignments(), plan.returning.as_ref())
            }
            PlanKind::Insert(plan) => match &plan.on_conflict {
                Some(ConflictAction::DoUpdate(update)) => {
                    (&update.assignments[..], plan.returning.as_ref())
                }
                _ => (&[][..], plan.returning.as_ref()),
            },
            _ => return,
        };
        let (returned, uses) = (&mut self.returned_rows, &mut self.transaction.returned_row_uses);
        if returning.is_none() && (returned.rows.is_empty() || assignments.is_empty()) {
            return;
        }
        let Some(Mutation { schema, body: MutationBody::Operations(operations) }) =
            self.transaction.writes.get_mutation(index)
        else {
            return;
        };
        let constants = assignments.iter().filter(|plan| plan.get_expression().is_none());
        let constants = constants.map(|plan| plan.column).collect_vec();
        // The client has not read a value that the statement itself assigns.
        let returned_columns = (0..schema.columns.len())
            .filter(|column| !schema.primary_key.contains(column) && !constants.contains(column))
            .filter(|&column| returning.is_some_and(|clause| clause.may_return_column(column)))
            .map(|column| schema.columns[column].id)
            .collect_vec();
        for operation in operations {
            let row = (schema.id, hash_key(operation.iter_key(schema)));
            if matches!(operation, Operation::Update { .. } | Operation::Upsert { .. })
                && let Some((commit, columns)) = returned.rows.get(&row)
                && commit.time.elapsed() < MAX_RESULT_AGE
                && uses.overwrites.len() < MAX_ROW_COUNT
            {
                let mut column_indexes = constants.clone();
                column_indexes.retain(|&column| columns.contains(&schema.columns[column].id));
                if !column_indexes.is_empty() {
                    let (commit, schema) = (commit.clone(), schema.clone());
                    let key = operation.iter_key(&schema).cloned().collect();
                    uses.overwrites
                        .push((index, Overwrite { commit, schema, key, column_indexes }));
                }
            }
            if !returned_columns.is_empty() && !matches!(operation, Operation::Skip { .. }) {
                returned.remove_columns(row, |column| returned_columns.contains(&column));
                if uses.results.len() < MAX_ROW_COUNT {
                    uses.results.push((index, row, returned_columns.clone()));
                }
            }
        }
    }

    /// Returns the cut after the earliest commit with a returned value that `uses` overwrites, and that
    /// another session has changed up to `current_cut`. A failed read ends the search.
    pub(super) async fn find_returning_cut(
        &mut self,
        uses: &ReturnedRowUses,
        current_cut: &VersionVector,
    ) -> Option<VersionVector> {
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for (_, overwrite) in &uses.overwrites {
            let Overwrite { commit, schema, .. } = overwrite;
            if !commit.cut.covers(current_cut) {
                let group = (commit.number, Arc::as_ptr(schema).addr());
                groups.entry(group).or_default().push(overwrite);
            }
        }
        for chunk in groups.values().flat_map(|group| group.chunks(KEYS_PER_READ)).collect_vec() {
            if self.has_changed_value(chunk, current_cut).await.ok()? {
                return Some(chunk[0].commit.cut.clone());
            }
        }
        None
    }

    /// Returns whether a value of `overwrites`, which share their commit and schema, differs at `current_cut`.
    async fn has_changed_value(
        &mut self,
        overwrites: &[&Overwrite],
        current_cut: &VersionVector,
    ) -> SqlResult<bool> {
        let Overwrite { commit, schema, .. } = overwrites[0];
        let keys = overwrites.iter().map(|overwrite| overwrite.key.clone()).collect_vec();
        let [old_plan, new_plan] = [&commit.cut, current_cut]
            .map(|cut| self.build_fixed_read_plan(&Cut { vector: cut.clone(), ..Cut::default() }));
        let executor = self.node.engine.get_executor();
        let (node, reservation) = (&self.node, RowReservation::default());
        let reserve_row = |_: &Row, row: &mut Row| reservation.add_row(node, row);
        let (old_rows, new_rows) = futures::try_join!(
            executor.read_reachable_rows(schema, &keys, &old_plan, &reserve_row),
            executor.read_reachable_rows(schema, &keys, &new_plan, &reserve_row),
        )?;
        Ok(itertools::izip!(overwrites, old_rows, new_rows).any(|(overwrite, old_row, new_row)| {
            old_row.zip(new_row).is_some_and(|(old_row, new_row)| {
                overwrite.column_indexes.iter().any(|&index| old_row[index] != new_row[index])
            })
        }))
    }
}
