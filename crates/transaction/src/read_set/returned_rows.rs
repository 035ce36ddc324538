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
//! If they differ, that value is judged against the cut that the clause has read.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;

use itertools::Itertools;
use rumordb_catalog::CatalogTable;
use rumordb_types::conflict_rule::ReadValue;
use rumordb_types::hash::{hash_key, hash_value};
use rumordb_types::{
    Assignment, ColumnId, CommitId, Cut, Mutation, MutationBody, Operation, TableId, TableSchema,
    Value, VersionVector,
};

use super::earlier_reads::EarlierReads;
use super::operations::{RowId, identify_row, inserts_row, overwrites_column};
use super::outbox_commits::include_outbox_commit;
use super::{Access, ReadSet, RowReader, ScannedKeys, SelectedValues};
use crate::{Row, Transaction, WriteSet};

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
}

#[derive(Clone)]
struct ReturnedValue {
    column: ColumnId,
    commit_number: usize,
    /// The fingerprint of the stored value if no other session has written it. `None` if one has.
    expected: Option<Value>,
    /// Whether [`ReturnedRows::copy_rows`] has passed it to the successor of its table.
    is_copied: bool,
}

struct ReturningCommit {
    id: CommitId,
    /// The cut that its transaction has read.
    read_cut: VersionVector,
    /// The session token after the commit, with the session's own commits that directly follow it. It
    /// applies to a value that cannot be compared.
    commit_cut: VersionVector,
}

/// How a statement has derived the values that it writes. The columns are indices in its table.
#[derive(Default)]
pub struct StatementWrite<'a> {
    /// Whether it is a `DELETE`.
    pub is_deletion: bool,
    /// The assigned columns whose values it computes from the stored row.
    pub recomputed_columns: &'a [usize],
    /// The columns to which it assigns a value that its client has supplied.
    pub constant_columns: Vec<usize>,
}

/// The open transaction's uses of `RETURNING`.
#[derive(Default)]
pub(crate) struct ReturnedRowUses {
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

    /// Returns whether a query of `table` with `access` may show one of the overwritten values.
    pub fn has_overwrite_in(&self, table: TableId, access: &Access) -> bool {
        self.overwrites.iter().any(|(_, Overwrite { schema, key, .. })| {
            schema.id == table
                && !matches!(access, Access::Lookup(key_hash, _) if *key_hash != hash_key(key))
        })
    }

    /// Forgets the statements after the first `mutation_count` mutations.
    pub fn truncate_mutations(&mut self, mutation_count: usize) {
        self.results.retain(|(index, ..)| *index < mutation_count);
        self.overwrites.retain(|(index, _)| *index < mutation_count);
    }

    /// Returns the returned values as they are after all mutations of `writes`.
    pub fn take_results(&mut self, writes: &WriteSet) -> Results {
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
pub(crate) struct Results(ValuesByRow);

impl ReturnedRows {
    /// Forgets the rows of `table` that a query with `access` may have returned again.
    pub fn record_query(&mut self, table: TableId, access: &Access) {
        match access {
            _ if self.rows.is_empty() => {}
            Access::Lookup(key_hash, shown) => {
                if let Some(values) = self.rows.get_mut(&(table, *key_hash)) {
                    values.retain(|value| !shown.has_shown_column(value.column));
                }
            }
            Access::KeyedScan(keys) => {
                self.scans.push_back((table, keys.clone(), self.commit_count));
                if self.scans.len() > MAX_SCAN_COUNT {
                    for row in self.rows.keys().copied().collect_vec() {
                        self.remove_outdated_values(row);
                    }
                    self.scans.drain(..MAX_SCAN_COUNT);
                }
            }
            Access::Aggregation(_) => {}
        }
    }

    pub fn contains_row(&self, row: RowId) -> bool {
        self.rows.get(&row).is_some_and(|values| !values.is_empty())
    }

    /// Iterates over the table of each row.
    pub fn list_table_ids(&self) -> impl Iterator<Item = TableId> {
        self.rows.keys().map(|row| row.0)
    }

    /// Iterates over the scans that may have returned those rows again, oldest first.
    pub fn list_scans(&self) -> impl Iterator<Item = (TableId, &Arc<ScannedKeys>)> {
        self.scans.iter().map(|(table, keys, _)| (*table, keys))
    }

    /// Removes the current values of `table`, and returns them by key hash.
    fn take_table(&mut self, table: TableId) -> Vec<(u64, Vec<ReturnedValue>)> {
        let rows = self.rows.keys().filter(|row| row.0 == table).copied().collect_vec();
        rows.iter().for_each(|&row| _ = self.remove_outdated_values(row));
        let rows = self.rows.extract_if(|row, _| row.0 == table);
        rows.map(|(row, values)| (row.1, values)).collect()
    }

    pub fn measure_size(&self) -> usize {
        let scan_sizes = self.scans.iter().map(|(_, keys, _)| keys.measure_size());
        let cut_sizes = self.commits.iter().map(|commit| 32 * commit.commit_cut.iter().len());
        self.rows.capacity() * size_of::<(RowId, Vec<ReturnedValue>)>()
            + self.rows.values().map(Vec::capacity).sum::<usize>() * size_of::<ReturnedValue>()
            + scan_sizes.chain(cut_sizes).sum::<usize>()
    }

    /// Forgets the later scans. If there are over `max_count` rows, removes those whose table `is_removable`,
    /// and returns each with its columns and the cut that the first of their commits has read.
    pub fn take_rows(
        &mut self,
        max_count: usize,
        is_removable: impl Fn(TableId) -> bool,
    ) -> Vec<(RowId, Vec<ColumnId>, Arc<VersionVector>)> {
        for row in self.rows.keys().copied().collect_vec() {
            self.remove_outdated_values(row);
        }
        self.scans = VecDeque::new();
        self.rows.retain(|_, values| !values.is_empty());
        let exceeds_limit = self.rows.len() > max_count;
        let rows =
            self.rows.extract_if(|row, _| exceeds_limit && is_removable(row.0)).collect_vec();
        self.rows.shrink_to_fit();
        let cuts =
            self.commits.iter().map(|commit| Arc::new(commit.read_cut.clone())).collect_vec();
        let convert_row = |(row, values): (RowId, Vec<ReturnedValue>)| {
            let number = values.iter().map(|value| value.commit_number).min()?;
            let cut = cuts[number + cuts.len() - self.commit_count].clone();
            Some((row, values.iter().map(|value| value.column).collect(), cut))
        };
        rows.into_iter().filter_map(convert_row).collect()
    }

    /// Makes the values of `source` count for its copy `target`, except for the key hashes that are `is_reselected`.
    pub fn move_rows(
        &mut self,
        (source, target): (TableId, TableId),
        map_column: impl Fn(ColumnId) -> ColumnId,
        is_reselected: impl Fn(u64) -> bool,
    ) {
        for (key_hash, mut values) in self.take_table(source) {
            if !is_reselected(key_hash) {
                values.iter_mut().for_each(|value| value.column = map_column(value.column));
                self.rows.entry((target, key_hash)).or_insert(values);
            }
        }
    }

    /// Does the same if `target` has replaced `source`, which can still be written. Each value is passed on once.
    pub fn copy_rows(
        &mut self,
        (source, target): (TableId, TableId),
        map_column: impl Fn(ColumnId) -> ColumnId,
        is_reselected: impl Fn(u64) -> bool,
    ) {
        let has_new_value = |values: &[ReturnedValue]| values.iter().any(|value| !value.is_copied);
        if !self.rows.iter().any(|(row, values)| row.0 == source && has_new_value(values)) {
            return;
        }
        let mut kept_rows = self.take_table(source);
        for (key_hash, values) in &mut kept_rows {
            let new_values = values.iter().filter(|value| !value.is_copied);
            self.rows.insert((source, *key_hash), new_values.cloned().collect());
            values.iter_mut().for_each(|value| value.is_copied = true);
        }
        self.move_rows((source, target), map_column, is_reselected);
        self.rows.extend(kept_rows.into_iter().map(|(hash, values)| ((source, hash), values)));
    }

    /// Removes the values of `table`, and returns the cut that the first of their commits has read.
    pub fn take_oldest_cut(&mut self, table: TableId) -> Option<VersionVector> {
        let values = self.take_table(table).into_iter().flat_map(|(_, values)| values);
        Some(self.get_commit(values.map(|value| value.commit_number).min()?).read_cut.clone())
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
        let has_results = !results.is_empty();
        if has_results && self.commits.len() >= MAX_COMMIT_COUNT {
            self.commits.pop_front();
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
            self.commits.push_back(ReturningCommit { id, read_cut, commit_cut });
            self.commit_count += 1;
        }
        for ReturningCommit { commit_cut, .. } in &mut self.commits {
            if commit_cut.get_sequence(id.origin) + 1 == id.sequence {
                commit_cut.advance_origin(id.origin, id.sequence);
            }
        }
    }

    /// Records `overwrite` of `value`. `is_changed` tells whether another session has written that, if it is known.
    fn record_overwrite(
        &mut self,
        (overwrite, value): (&Overwrite, &ReturnedValue),
        is_changed: Option<bool>,
        earlier_reads: &mut EarlierReads,
    ) {
        let (row, column) = ((overwrite.schema.id, hash_key(&overwrite.key)), value.column);
        if overwrite.recomputed_columns.contains(&column) {
            let values = self.rows.get_mut(&row).into_iter().flatten();
            let changed = values.filter(|other| other.column == column && is_changed == Some(true));
            return changed.for_each(|other| other.expected = None);
        }
        remove_columns(&mut self.rows, row, std::slice::from_ref(value));
        let commit = self.get_commit(value.commit_number);
        let cut = match is_changed {
            Some(false) => return,
            Some(true) => &commit.read_cut,
            None => &commit.commit_cut,
        };
        // Unless that commit is an increment, it has itself listed the writes that it has replaced.
        let own_increment = Some(commit.id);
        earlier_reads.add_values(cut, cut, vec![ReadValue { row, column, own_increment }]);
    }

    fn get_commit(&self, number: usize) -> &ReturningCommit {
        &self.commits[number + self.commits.len() - self.commit_count]
    }

    /// Forgets the values of `row` that a scan has returned again. Returns the others.
    fn remove_outdated_values(&mut self, row: RowId) -> &[ReturnedValue] {
        let Some(mut values) = self.rows.remove(&row) else { return &[] };
        values.retain(|value| {
            !self.scans.iter().any(|(table, keys, commit_count)| {
                *table == row.0
                    && value.commit_number < *commit_count
                    && keys.values.has_shown_column(value.column)
                    && keys.has_returned_key(row.1)
                    && !keys.is_matched_by_values()
            })
        });
        self.rows.entry(row).or_insert(values)
    }
}

impl ReadSet {
    /// Records the `rows` of the current statement's `RETURNING` clause, which have the columns of `schema`.
    /// `may_return_column` tells from the index of a column whether the clause may show it.
    pub fn record_statement_rows(
        &self,
        transaction: &mut Transaction,
        schema: &TableSchema,
        may_return_column: impl Fn(usize) -> bool,
        rows: &[Row],
    ) {
        let columns = (0..schema.columns.len())
            .filter(|&column| may_return_column(column))
            .filter(|column| !schema.primary_key.contains(column))
            .collect_vec();
        let commit_number = self.returned_rows.commit_count;
        let convert_row = |row: &Row| {
            let key = schema.primary_key.iter().map(|&column| &row[column]);
            let values = columns.iter().map(|&column| ReturnedValue {
                column: schema.columns[column].id,
                commit_number,
                expected: Some(compute_fingerprint(&row[column])),
                is_copied: false,
            });
            ((schema.id, hash_key(key)), values.collect())
        };
        let rows = rows.iter().take(if columns.is_empty() { 0 } else { MAX_ROW_COUNT });
        transaction.returned_row_uses.statement_rows = rows.map(convert_row).collect();
    }

    /// Records that the current statement has written `table`, so that its `RETURNING` values can follow a copy of it.
    pub fn record_returning_table(&mut self, transaction: &Transaction, table: &CatalogTable) {
        if !transaction.returned_row_uses.statement_rows.is_empty() {
            self.selections.record_table(table, &self.returned_rows);
        }
    }

    /// Records the current statement, if it has added the mutation with `index` to `transaction`.
    pub fn record_write(
        &mut self,
        transaction: &mut Transaction,
        index: usize,
        write: &StatementWrite,
    ) {
        self.advance_time();
        let (returned, uses) = (&mut self.returned_rows, &mut transaction.returned_row_uses);
        let mut statement_rows = std::mem::take(&mut uses.statement_rows);
        let Some(Mutation { schema, body: MutationBody::Operations(operations) }) =
            transaction.writes.get_mutation(index)
        else {
            return;
        };
        self.selections.record_computed_values(schema, operations, write.recomputed_columns);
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
                        write.recomputed_columns.iter().map(|&column| schema.columns[column].id),
                    ),
                };
                uses.overwrites.push((index, overwrite));
            }
        }
        // The client has not read a value that the statement itself assigns.
        let constants =
            write.constant_columns.iter().map(|&column| schema.columns[column].id).collect_vec();
        for (_, values) in &mut statement_rows {
            values.retain(|value| !constants.contains(&value.column));
        }
        if let (Some(cut), Some((_, values))) = (&transaction.cut, statement_rows.first())
            && !values.is_empty()
        {
            let columns = values.iter().filter_map(|value| schema.find_column_by_id(value.column));
            let values = Arc::new(SelectedValues::from_write(schema.clone(), columns));
            for (row, _) in &statement_rows {
                self.selections.remove_rolled_back_lookups(*row, &values);
            }
            let (rows, cut) = (&mut self.selections.uncommitted_rows, &cut.vector);
            let free_count = MAX_ROW_COUNT.saturating_sub(rows.len());
            let cut = Arc::new(include_outbox_commit(cut.clone(), self.last_commit));
            let new_rows = statement_rows.iter().take(free_count);
            rows.extend(new_rows.map(|(row, _)| (index, *row, values.clone(), cut.clone())));
        }
        if write.is_deletion {
            return;
        }
        for (row, values) in statement_rows {
            remove_columns(&mut returned.rows, row, &values);
            if !values.is_empty() && uses.results.len() < MAX_ROW_COUNT {
                uses.results.push((index, row, values));
            }
        }
    }

    /// Compares the returned values that `uses` overwrites with those at `cut`, if the transaction has
    /// read one. Adds those that may differ to `earlier_reads`.
    pub(super) async fn compare_returned_values(
        &mut self,
        reader: &impl RowReader,
        uses: &ReturnedRowUses,
        mut cut: Option<&Cut>,
        earlier_reads: &mut EarlierReads,
    ) {
        let overwrites = uses.overwrites.iter().map(|(_, overwrite)| overwrite);
        let groups = overwrites.into_group_map_by(|found| Arc::as_ptr(&found.schema).addr());
        for group in groups.into_values() {
            let schema = &group[0].schema;
            let keys = group.iter().map(|overwrite| overwrite.key.clone()).collect_vec();
            let stored = match cut {
                Some(cut) => reader.read_rows(schema, &keys, &cut.vector).await.ok(),
                None => None,
            };
            cut = cut.filter(|_| stored.is_some());
            for (index, overwrite) in group.into_iter().enumerate() {
                for value in &overwrite.values {
                    let is_changed = stored.as_ref().map(|(rows, _reservation)| {
                        let found =
                            rows[index].as_ref().zip(schema.find_column_by_id(value.column));
                        found.is_some_and(|(row, column)| {
                            Some(compute_fingerprint(&row[column])) != value.expected
                        })
                    });
                    self.returned_rows.record_overwrite(
                        (overwrite, value),
                        is_changed,
                        earlier_reads,
                    );
                }
            }
        }
    }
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
    let all = rows.entry(row).or_default();
    all.reserve_exact(values.len());
    all.extend(values);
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
            _ if inserts_row(operation) => drop(rows.remove(&row)),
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
