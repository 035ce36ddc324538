//! Applies the changes of the cluster and the entries of the outbox to the local tables.

use std::collections::HashMap;
use std::sync::Arc;

use bytes::Bytes;
use itertools::Itertools;
use rumordb_catalog::CatalogTable;
use rumordb_types::{
    Assignment, AssignmentAction, Mutation, MutationBody, Operation, SqlResult, TableSchema, Value,
};

use super::{CopyState, LocalCopy, PARTITION};
use crate::message::{FeedPosition, PublishedTable, RowChange};
use crate::run_blocking;
use crate::transaction::{Insert, TextRow, Transaction, parse_value};

type Row = Vec<Value>;

/// The pending rows that one commit inserts.
const ROWS_PER_COMMIT: usize = 4096;
/// A change that covers more pending rows causes a reload, which needs less memory.
const MAX_COVERED_ROW_COUNT: usize = 50_000;

/// What a change of the cut means for one key.
enum KeyChange {
    /// The new cut has this row.
    Added(Row),
    Removed,
    /// An entry that the new cut covers has inserted the key, and the row is equal at both cuts.
    Covered,
}

impl LocalCopy {
    /// Moves the copy to `position`, given the encoded changes of each of its tables.
    pub async fn apply_changes(
        &mut self,
        position: FeedPosition,
        tables: &[Vec<Bytes>],
    ) -> SqlResult<()> {
        let old_sequence = self.current.covered_sequence;
        let new_sequence = old_sequence.max(self.outbox.find_covered_sequence(&position.sequences));
        if new_sequence == old_sequence && tables.iter().flatten().all(Bytes::is_empty) {
            // The rows are also those of the cut in the state file.
            self.current.cut = Some(position.cut);
            return Ok(());
        }
        self.current.cut = None;
        let Some(mut changes) = self.list_covered_keys(new_sequence).await? else { return Ok(()) };
        let mut mutations = Vec::new();
        for (index, (changes, parts)) in changes.iter_mut().zip(tables).enumerate() {
            let table = self.get_local_table(self.current.local_ids[index])?;
            for part in parts {
                add_row_changes(&table.schema, changes, RowChange::decode_list(part)?);
            }
            let (keys, changes): (Vec<_>, Vec<_>) = std::mem::take(changes).into_iter().unzip();
            let stored_rows = self.read_rows(&table, keys).await?;
            let operations = changes.into_iter().zip(stored_rows).filter_map(|(change, stored)| {
                build_operation(&table.schema, change, stored, [old_sequence, new_sequence])
            });
            mutations.extend(build_mutation(&table, operations.collect()));
        }
        if !mutations.is_empty() {
            self.write_states(&[&self.current]).await?;
            self.current.last_commit = self.commit_mutations(mutations).await?;
        }
        self.applied_sequence = self.applied_sequence.max(new_sequence);
        let state = CopyState {
            cut: Some(position.cut),
            covered_sequence: new_sequence,
            ..self.current.clone()
        };
        self.write_states(&[&state]).await.map(|()| self.current = state)
    }

    /// Inserts the rows of the entries after `start_sequence` whose keys the tables of `state` lack.
    /// Returns the last sequence.
    pub(super) async fn apply_outbox(
        &mut self,
        state: &CopyState,
        start_sequence: u64,
    ) -> SqlResult<u64> {
        let (mut sequence, end_sequence) = (start_sequence, self.outbox.get_last_sequence());
        let mut rows = vec![Vec::new(); state.tables.len()];
        while sequence < end_sequence {
            let transactions;
            (transactions, sequence) = self.read_transactions(sequence, end_sequence).await?;
            for (index, row) in iter_pending_rows(&state.tables, &transactions) {
                rows[index].push(row);
                if rows[index].len() == ROWS_PER_COMMIT {
                    self.insert_pending_rows(state, &mut rows).await?;
                }
            }
        }
        self.insert_pending_rows(state, &mut rows).await.map(|()| sequence)
    }

    async fn insert_pending_rows(
        &mut self,
        state: &CopyState,
        rows_by_table: &mut [Vec<Row>],
    ) -> SqlResult<()> {
        let mut mutations = Vec::new();
        for (&id, rows) in state.local_ids.iter().zip(rows_by_table) {
            let table = self.get_local_table(id)?;
            let rows =
                rows.drain(..).unique_by(|row| extract_key(&table.schema, row)).collect_vec();
            let keys = rows.iter().map(|row| extract_key(&table.schema, row)).collect();
            let pairs = rows.into_iter().zip(self.read_rows(&table, keys).await?);
            let operations = pairs
                .filter(|(_, stored)| stored.is_none())
                .map(|(row, _)| Operation::Insert { row });
            mutations.extend(build_mutation(&table, operations.collect()));
        }
        self.commit_mutations(mutations).await.map(drop)
    }

    /// Returns, for each table, the keys of the entries from the covered sequence to `end_sequence`, unless
    /// they are too many.
    async fn list_covered_keys(
        &self,
        end_sequence: u64,
    ) -> SqlResult<Option<Vec<HashMap<Row, KeyChange>>>> {
        let CopyState { tables, covered_sequence, .. } = &self.current;
        let mut keys = tables.iter().map(|_| HashMap::new()).collect_vec();
        let (mut sequence, mut row_count) = (*covered_sequence, 0);
        while sequence < end_sequence {
            let transactions;
            (transactions, sequence) = self.read_transactions(sequence, end_sequence).await?;
            for (index, row) in iter_pending_rows(tables, &transactions) {
                let key = tables[index].primary_key.iter().map(|&column| row[column].clone());
                keys[index].insert(key.collect(), KeyChange::Covered);
                row_count += 1;
                if row_count > MAX_COVERED_ROW_COUNT {
                    return Ok(None);
                }
            }
        }
        Ok(Some(keys))
    }

    /// Returns some of the intact transactions in `(start_sequence, end_sequence]`, and the sequence up to
    /// which that list is complete.
    async fn read_transactions(
        &self,
        start_sequence: u64,
        end_sequence: u64,
    ) -> SqlResult<(Vec<(u64, Transaction)>, u64)> {
        let outbox = self.outbox.clone();
        run_blocking(move || {
            let batch = outbox.read_batch(start_sequence, (0, 0))?;
            let entries = batch.entries.iter().filter(|(sequence, _)| *sequence <= end_sequence);
            let transactions = entries.filter_map(|(sequence, entry)| {
                Some((*sequence, Transaction::decode_entry(entry).ok()?))
            });
            let read_sequence = if batch.is_last { end_sequence } else { batch.end_sequence };
            Ok((transactions.collect(), read_sequence.min(end_sequence)))
        })
        .await
    }

    async fn read_rows(&self, table: &CatalogTable, keys: Vec<Row>) -> SqlResult<Vec<Option<Row>>> {
        if keys.is_empty() {
            return Ok(Vec::new());
        }
        let (storage, schema) = (self.replication.get_storage().clone(), table.schema.clone());
        // The replica also has the commits of erasures, which a cut must include.
        let vector = storage.list_replicas().pop().map(|(_, vector)| vector).unwrap_or_default();
        run_blocking(move || storage.read_rows(PARTITION, &schema, &keys, &vector)).await
    }
}

/// Returns the write of `operations` to `table`, unless they are empty.
pub(super) fn build_mutation(table: &CatalogTable, operations: Vec<Operation>) -> Option<Mutation> {
    let schema = table.stored_schema.clone();
    (!operations.is_empty())
        .then(|| Mutation { schema, body: MutationBody::Operations(operations) })
}

/// Returns the local form of `row` of the cluster, which is not pending.
pub(super) fn build_confirmed_row(mut row: Row) -> Row {
    row.push(Value::Null);
    row
}

fn add_row_changes(
    schema: &TableSchema,
    changes: &mut HashMap<Row, KeyChange>,
    row_changes: Vec<RowChange>,
) {
    for change in row_changes {
        match change {
            RowChange::Added(row) => {
                changes.insert(extract_key(schema, &row), KeyChange::Added(row));
            }
            RowChange::Removed(key) if matches!(changes.get(&key), Some(KeyChange::Added(_))) => {}
            RowChange::Removed(key) => _ = changes.insert(key, KeyChange::Removed),
        }
    }
}

/// Returns the write that applies `change` to the `stored` row, given the old and the new covered sequence.
fn build_operation(
    schema: &TableSchema,
    change: KeyChange,
    stored: Option<Row>,
    [old_sequence, new_sequence]: [u64; 2],
) -> Option<Operation> {
    let Some(stored) = stored else {
        let KeyChange::Added(row) = change else { return None };
        return Some(Operation::Insert { row: build_confirmed_row(row) });
    };
    let (pending_column, values) = stored.split_last()?;
    let sequence = if let Value::Integer(sequence) = *pending_column { sequence as u64 } else { 0 };
    let key = extract_key(schema, &stored);
    match change {
        // The usual sale needs no second write: its sequence now counts as covered.
        KeyChange::Added(row) if row == values && sequence <= new_sequence => None,
        KeyChange::Added(row) => {
            let columns = schema.columns.iter().zip(build_confirmed_row(row)).zip(&stored);
            let assignments =
                columns.filter(|((_, new), old)| new != *old).map(|((column, new), _)| {
                    Assignment { column: column.id, action: AssignmentAction::Set(new) }
                });
            Some(Operation::Update { key, assignments: assignments.collect() })
        }
        KeyChange::Removed => (sequence <= new_sequence).then_some(Operation::Delete { key }),
        KeyChange::Covered => (old_sequence < sequence && sequence <= new_sequence)
            .then_some(Operation::Delete { key }),
    }
}

/// Iterates over the rows of `transactions` that fit `tables`, each with the index of its table and with
/// its sequence in the last column.
fn iter_pending_rows<'a>(
    tables: &'a [Arc<PublishedTable>],
    transactions: &'a [(u64, Transaction)],
) -> impl Iterator<Item = (usize, Row)> + Send + 'a {
    let inserts = transactions.iter().flat_map(|(sequence, transaction)| {
        transaction.inserts.iter().map(|insert| (*sequence, insert))
    });
    let convert_insert = |(sequence, insert): (u64, &'a Insert)| {
        let target = &insert.target;
        let index = tables.iter().position(|table| table.name == target.table_name)?;
        let table = &tables[index];
        let mut sources = vec![None; table.columns.len()];
        for (source, column) in target.columns.iter().enumerate() {
            table.find_column(target, column).inspect(|&index| sources[index] = Some(source));
        }
        Some(insert.iter_rows().filter_map(move |texts| {
            let mut row = convert_row(table, &sources, &texts)?;
            row.push(Value::Integer(sequence as i64));
            Some((index, row))
        }))
    };
    inserts.filter_map(convert_insert).flatten()
}

/// Returns the row of `table` whose columns have the values of `texts` at `sources`, if that is valid.
fn convert_row(table: &PublishedTable, sources: &[Option<usize>], texts: &TextRow) -> Option<Row> {
    let values = table.columns.iter().zip(sources).map(|((_, column), source)| {
        let value = match *source {
            Some(source) => parse_value(column.column_type, texts[source]).ok()?,
            None => column.missing_value.clone(),
        };
        (column.is_nullable || value != Value::Null).then_some(value)
    });
    values.collect()
}

fn extract_key(schema: &TableSchema, row: &[Value]) -> Row {
    schema.primary_key.iter().map(|&column| row[column].clone()).collect()
}
