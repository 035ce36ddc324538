//! Lists the lost update of a value that the client has read from a `RETURNING` clause.
//!
//! ```sql
//! UPDATE stock SET quantity = quantity - 1 WHERE id = 1 RETURNING quantity;  -- 9
//! UPDATE stock SET quantity = 8 WHERE id = 1;
//! ```
//!
//! Unlike a query in [`super::selections`], the clause shows the row after the session's own write,
//! and only some of its columns. The session remembers those values, and applies its later increments
//! and computed assignments to them. A commit that overwrites one compares it with the stored value.
//! If they differ, it is judged against a cut that lacks the other session's write.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use itertools::Itertools;
use rumordb_types::hash::{hash_key, hash_value};
use rumordb_types::{
    Assignment, ColumnId, CommitId, Mutation, MutationBody, Operation, TableId, TableSchema, Value,
    VersionVector,
};

use super::Session;
use super::selections::{Access, RowId, ScannedKeys, identify_row, overwrites_column};
use super::write_buffer::WriteBuffer;
use crate::plan::{ConflictAction, PlanKind, Returning};
use crate::values::Row;

/// An older result is unrelated to a write: a pool lends one connection to many requests.
const MAX_RESULT_AGE: Duration = Duration::from_secs(60);
/// The number of commits with `RETURNING` that a session remembers, and of their rows.
const MAX_COMMIT_COUNT: usize = 32;
const MAX_ROW_COUNT: usize = 1024;
/// The number of later scans that it remembers.
const MAX_SCAN_COUNT: usize = 32;

type ValuesByRow = HashMap<RowId, Vec<ReturnedValue>>;

/// The values that a session's commits have returned, and that it has not read or overwritten since.
#[derive(Default)]
pub(super) struct ReturnedRows {
    rows: ValuesByRow,
    /// Oldest first. The last one has the number `commit_count - 1`.
    commits: VecDeque<ReturningCommit>,
    commit_count: usize,
    /// The later scans whose keys are not yet removed from `rows`, each with `commit_count` at its time.
    scans: VecDeque<(TableId, Arc<ScannedKeys>, usize)>,
    /// Whether the current statement writes, so that its queries return no rows to the client.
    pub is_statement_writing: bool,
}

#[derive(Clone)]
struct ReturnedValue {
    column: ColumnId,
    commit_number: usize,
    /// The fingerprint of the stored value if no other session has written it. `None` if one has.
    expected: Option<Value>,
}

/// Both cuts include the session's own commits that directly follow them in their origins.
struct ReturningCommit {
    time: Instant,
    /// The cut that its transaction has read.
    read_cut: VersionVector,
    /// The session token after the commit. It also has the earlier commits of other sessions in its origin.
    commit_cut: VersionVector,
}

/// The open transaction's uses of `RETURNING`.
#[derive(Default)]
pub(super) struct ReturnedRowUses {
    /// The result of the current statement.
    statement_rows: Vec<(RowId, Vec<ReturnedValue>)>,
    /// The entries of these two start with the index of their mutation.
    results: Vec<(usize, RowId, Vec<ReturnedValue>)>,
    overwrites: Vec<(usize, Overwrite)>,
}

/// A write, other than an increment, of values that earlier commits have returned.
struct Overwrite {
    schema: Arc<TableSchema>,
    key: Row,
    values: Vec<ReturnedValue>,
    /// The columns whose new values the statement computes from the stored row.
    recomputed_columns: Vec<ColumnId>,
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

    /// Returns the returned values as they are after all mutations of `writes`.
    pub fn take_results(&mut self, writes: &WriteBuffer) -> Results {
        let mut rows = ValuesByRow::new();
        let mut results = std::mem::take(&mut self.results).into_iter().peekable();
        let Some(&(start, ..)) = results.peek() else { return Results(rows) };
        for (index, mutation) in (start..).map_while(|at| Some((at, writes.get_mutation(at)?))) {
            apply_mutation(&mut rows, mutation);
            for (_, row, values) in results.peeking_take_while(|result| result.0 == index) {
                add_values(&mut rows, row, values);
            }
        }
        Results(rows)
    }
}

/// The values that one transaction has returned.
pub(super) struct Results(ValuesByRow);

impl Results {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

impl ReturnedRows {
    /// Forgets the rows of `table` that a query with `access` may have returned again.
    pub fn record_query(&mut self, table: TableId, access: &Access) {
        match access {
            _ if self.is_statement_writing || self.rows.is_empty() => {}
            Access::Lookup(key_hash) => drop(self.rows.remove(&(table, *key_hash))),
            Access::Scan => self.rows.retain(|row, _| row.0 != table),
            Access::KeyedScan(keys) => {
                self.scans.push_back((table, keys.clone(), self.commit_count));
                if self.scans.len() > MAX_SCAN_COUNT {
                    for row in self.rows.keys().copied().collect_vec() {
                        self.remove_outdated_values(row);
                    }
                    self.scans.drain(..MAX_SCAN_COUNT);
                }
            }
            Access::Aggregation => {}
        }
    }

    /// Applies the session's own `mutations`, whose commit follows.
    pub fn apply_mutations(&mut self, mutations: &[Mutation]) {
        mutations.iter().for_each(|mutation| apply_mutation(&mut self.rows, mutation));
    }

    /// Forgets all values, because the commit of applied mutations has failed.
    pub fn clear_values(&mut self) {
        self.rows.clear();
    }

    /// Records the commit `id` with `results`. Its transaction has read `read_cut`, and has left `token`.
    pub fn record_commit(
        &mut self,
        id: CommitId,
        Results(results): Results,
        read_cut: Option<VersionVector>,
        token: &VersionVector,
    ) {
        let (old_count, has_results) = (self.commits.len(), !results.is_empty());
        while self.commits.front().is_some_and(|oldest| oldest.time.elapsed() >= MAX_RESULT_AGE)
            || (has_results && self.commits.len() >= MAX_COMMIT_COUNT)
        {
            self.commits.pop_front();
        }
        if self.commits.len() < old_count {
            let first_number = self.commit_count - self.commits.len();
            self.rows.retain(|_, values| {
                values.retain(|value| value.commit_number >= first_number);
                !values.is_empty()
            });
            self.scans.retain(|&(.., commit_count)| commit_count > first_number);
        }
        if has_results {
            if self.rows.len() + results.len() > MAX_ROW_COUNT {
                self.rows.clear();
            }
            results.into_iter().for_each(|(row, values)| add_values(&mut self.rows, row, values));
            let read_cut = read_cut.unwrap_or_else(|| token.clone());
            let commit_cut = token.clone();
            self.commits.push_back(ReturningCommit { time: Instant::now(), read_cut, commit_cut });
            self.commit_count += 1;
        }
        for ReturningCommit { read_cut, commit_cut, .. } in &mut self.commits {
            for cut in [read_cut, commit_cut] {
                if cut.get_sequence(id.origin) + 1 == id.sequence {
                    cut.advance_origin(id.origin, id.sequence);
                }
            }
        }
    }

    fn get_commit(&self, number: usize) -> &ReturningCommit {
        &self.commits[number + self.commits.len() - self.commit_count]
    }

    /// Forgets the values of `row` that are too old, or that a scan has returned again. Returns the others.
    fn remove_outdated_values(&mut self, row: RowId) -> &[ReturnedValue] {
        let Some(mut values) = self.rows.remove(&row) else { return &[] };
        values.retain(|value| {
            self.get_commit(value.commit_number).time.elapsed() < MAX_RESULT_AGE
                && !self.scans.iter().any(|(table, keys, commit_count)| {
                    *table == row.0
                        && value.commit_number < *commit_count
                        && keys.may_contain_key(row.1)
                })
        });
        self.rows.entry(row).or_insert(values)
    }
}

impl Session {
    /// Records the `rows` of the current statement's `returning` clause, which have the columns of `schema`.
    pub(super) fn record_statement_rows(
        &mut self,
        schema: &TableSchema,
        returning: Option<&Returning>,
        rows: &[Row],
    ) {
        let columns = (0..schema.columns.len())
            .filter(|&column| returning.is_some_and(|clause| clause.may_return_column(column)))
            .filter(|column| !schema.primary_key.contains(column))
            .collect_vec();
        let commit_number = self.returned_rows.commit_count;
        let convert_row = |row: &Row| {
            let key = schema.primary_key.iter().map(|&column| &row[column]);
            let values = columns.iter().map(|&column| ReturnedValue {
                column: schema.columns[column].id,
                commit_number,
                expected: Some(compute_fingerprint(&row[column])),
            });
            ((schema.id, hash_key(key)), values.collect())
        };
        let rows = rows.iter().take(if columns.is_empty() { 0 } else { MAX_ROW_COUNT });
        self.transaction.returned_row_uses.statement_rows = rows.map(convert_row).collect();
    }

    /// Records the statement `plan`, if it has added the mutation with `index` to the transaction.
    pub(super) fn record_returned_rows(&mut self, plan: &PlanKind, index: usize) {
        let (assignments, recomputed_columns) = match plan {
            PlanKind::Modify(plan) => (plan.get_assignments(), &plan.recomputed_columns[..]),
            PlanKind::Insert(plan)
                if let Some(ConflictAction::DoUpdate(update)) = &plan.on_conflict =>
            {
                (&update.assignments[..], &update.recomputed_columns[..])
            }
            _ => Default::default(),
        };
        let (returned, uses) = (&mut self.returned_rows, &mut self.transaction.returned_row_uses);
        let statement_rows = std::mem::take(&mut uses.statement_rows);
        let Some(Mutation { schema, body: MutationBody::Operations(operations) }) =
            self.transaction.writes.get_mutation(index)
        else {
            return;
        };
        for operation in operations {
            if returned.rows.is_empty() || uses.overwrites.len() >= MAX_ROW_COUNT {
                break;
            }
            let values = returned.remove_outdated_values(identify_row(schema, operation)).iter();
            let values = values.filter(|value| overwrites_column(operation, value.column));
            let values = values.cloned().collect_vec();
            if !values.is_empty() {
                let overwrite = Overwrite {
                    schema: schema.clone(),
                    key: operation.iter_key(schema).cloned().collect(),
                    values,
                    recomputed_columns: Vec::from_iter(
                        recomputed_columns.iter().map(|&column| schema.columns[column].id),
                    ),
                };
                uses.overwrites.push((index, overwrite));
            }
        }
        if matches!(plan, PlanKind::Modify(plan) if plan.assignments.is_none()) {
            return;
        }
        // The client has not read a value that the statement itself assigns.
        let constants = assignments.iter().filter(|plan| plan.get_expression().is_none());
        let constants = constants.map(|plan| schema.columns[plan.column].id).collect_vec();
        for (row, mut values) in statement_rows {
            values.retain(|value| !constants.contains(&value.column));
            remove_columns(&mut returned.rows, row, &values);
            if !values.is_empty() && uses.results.len() < MAX_ROW_COUNT {
                uses.results.push((index, row, values));
            }
        }
    }

    /// Compares the returned values that `uses` overwrites with those at `current_cut`. Returns a cut
    /// without the writes of other sessions to them, if there may be any.
    pub(super) async fn find_returning_cut(
        &mut self,
        uses: &ReturnedRowUses,
        current_cut: &VersionVector,
    ) -> Option<VersionVector> {
        let overwrites = uses.overwrites.iter().map(|(_, overwrite)| overwrite);
        let mut conflict_cut: Option<VersionVector> = None;
        for group in overwrites.into_group_map_by(|found| found.schema.id).into_values() {
            for (overwrite, value, change) in self.list_changed_values(&group, current_cut).await {
                let commit = self.returned_rows.get_commit(value.commit_number);
                if overwrite.recomputed_columns.contains(&value.column) {
                    let row = (overwrite.schema.id, hash_key(&overwrite.key));
                    let values = self.returned_rows.rows.get_mut(&row).into_iter().flatten();
                    values
                        .filter(|other| other.column == value.column && change != Change::Unknown)
                        .for_each(|other| other.expected = None);
                    continue;
                }
                let cut = match change {
                    Change::BeforeCommit => &commit.read_cut,
                    Change::AfterCommit | Change::Unknown => &commit.commit_cut,
                };
                conflict_cut.get_or_insert_with(|| cut.clone()).meet(cut);
            }
            for Overwrite { schema, key, values, recomputed_columns } in group {
                let mut values = values.clone();
                values.retain(|value| !recomputed_columns.contains(&value.column));
                remove_columns(&mut self.returned_rows.rows, (schema.id, hash_key(key)), &values);
            }
        }
        conflict_cut
    }

    /// Returns the values of `overwrites`, which are of one table, that may be others at `current_cut`.
    async fn list_changed_values<'a>(
        &mut self,
        overwrites: &[&'a Overwrite],
        current_cut: &VersionVector,
    ) -> Vec<(&'a Overwrite, &'a ReturnedValue, Change)> {
        let returned = &self.returned_rows;
        let values = overwrites
            .iter()
            .flat_map(|&overwrite| overwrite.values.iter().map(move |value| (overwrite, value)));
        let values = values
            .filter(|(_, value)| {
                !returned.get_commit(value.commit_number).read_cut.covers(current_cut)
            })
            .collect_vec();
        let Some(stored) = self.read_fingerprints(&values, current_cut).await else {
            return Vec::from_iter(
                values.into_iter().map(|pair| (pair.0, pair.1, Change::Unknown)),
            );
        };
        let changed = values.into_iter().zip(stored);
        let changed =
            changed.filter(|((_, value), stored)| stored.is_some() && *stored != value.expected);
        let mut changes = Vec::new();
        for (number, group) in changed.into_group_map_by(|((_, value), _)| value.commit_number) {
            let (values, stored): (Vec<_>, Vec<_>) = group.into_iter().unzip();
            let commit_cut = self.returned_rows.get_commit(number).commit_cut.clone();
            let committed = self.read_fingerprints(&values, &commit_cut).await;
            for (index, (overwrite, value)) in values.into_iter().enumerate() {
                let change = match &committed {
                    Some(committed) if committed[index] != stored[index] => Change::AfterCommit,
                    _ => Change::BeforeCommit,
                };
                changes.push((overwrite, value, change));
            }
        }
        changes
    }

    /// Returns the fingerprint of each of `values` at `cut`, if it has a row. Returns `None` if the read fails.
    async fn read_fingerprints(
        &mut self,
        values: &[(&Overwrite, &ReturnedValue)],
        cut: &VersionVector,
    ) -> Option<Vec<Option<Value>>> {
        let Some((Overwrite { schema, .. }, _)) = values.last() else { return Some(Vec::new()) };
        let keys =
            values.iter().map(|(overwrite, _)| &overwrite.key).unique().cloned().collect_vec();
        let (rows, _reservation) = self.read_rows_at_cut(schema, &keys, cut).await.ok()?;
        let rows: HashMap<_, _> = keys.iter().zip(rows).collect();
        let find_fingerprint = |(overwrite, value): &(&Overwrite, &ReturnedValue)| {
            let row = rows[&overwrite.key].as_ref()?;
            Some(compute_fingerprint(&row[schema.find_column_by_id(value.column)?]))
        };
        Some(values.iter().map(find_fingerprint).collect())
    }
}

/// When another session has written a returned value.
#[derive(Clone, Copy, PartialEq)]
enum Change {
    /// Between the read and the commit of the transaction that has returned it.
    BeforeCommit,
    AfterCommit,
    /// The stored value cannot be read.
    Unknown,
}

/// Returns `value`, or its hash if it is of any size. No increment applies to such a value.
fn compute_fingerprint(value: &Value) -> Value {
    match value {
        Value::Text(_) | Value::Bytes(_) => Value::Integer(hash_value(value).cast_signed()),
        _ => value.clone(),
    }
}

fn add_values(rows: &mut ValuesByRow, row: RowId, values: Vec<ReturnedValue>) {
    remove_columns(rows, row, &values);
    rows.entry(row).or_default().extend(values);
}

/// Forgets the values of `row` in the columns of `removed`.
fn remove_columns(rows: &mut ValuesByRow, row: RowId, removed: &[ReturnedValue]) {
    if let Some(values) = rows.get_mut(&row) {
        values.retain(|value| removed.iter().all(|other| other.column != value.column));
    }
}

/// Applies the assignments of `mutation` to `rows`, and forgets the rows that it replaces or deletes.
fn apply_mutation(rows: &mut ValuesByRow, Mutation { schema, body }: &Mutation) {
    let operations = match body {
        _ if rows.is_empty() => return,
        MutationBody::Blocks(_) => return rows.retain(|row, _| row.0 != schema.id),
        MutationBody::Operations(operations) => operations,
    };
    for operation in operations {
        let row = identify_row(schema, operation);
        match operation {
            Operation::Update { assignments, .. } | Operation::Upsert { assignments, .. } => {
                for value in rows.get_mut(&row).into_iter().flatten() {
                    value.apply_assignments(schema, assignments);
                }
            }
            Operation::Skip { .. } | Operation::InsertIfExpired { .. } => {}
            _ => drop(rows.remove(&row)),
        }
    }
}

impl ReturnedValue {
    fn apply_assignments(&mut self, schema: &TableSchema, assignments: &[Assignment]) {
        if let Some(assignment) = assignments.iter().find(|found| found.column == self.column)
            && let Some(index) = schema.find_column_by_id(self.column)
            && let Some(expected) = &mut self.expected
            && let Ok(value) = assignment.action.compute_value(&schema.columns[index], expected)
        {
            *expected = compute_fingerprint(&value);
        }
    }
}
