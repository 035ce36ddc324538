//! The state of one key in the local copy: its row at the cut, and its pending operations.
//!
//! The row of a pending insert has the entry's sequence in a hidden column, and the cut has no such row. A key
//! with a pending edit instead has a row in the *edit table* of its table, with its row at the cut and the
//! position of its last operation. So a new cut can replace the former, and no operation applies twice.

use std::collections::HashMap;
use std::sync::Arc;

use itertools::Itertools;
use rumordb_catalog::{Catalog, CatalogTable, RelationName};
use rumordb_sql::format_value;
use rumordb_storage::Storage;
use rumordb_transaction::apply_operation;
use rumordb_types::encoding::decode_value;
use rumordb_types::provenance::measure_values;
use rumordb_types::{
    Assignment, AssignmentAction, Mutation, Operation, SqlResult, TableId, TableSchema, Value,
    VersionVector,
};
use serde::de::DeserializeOwned;

use super::changes::build_mutation;
use super::{CopyState, LocalCopy, PARTITION};
use crate::message::encode_value;
use crate::run_blocking;

pub(super) type Row = Vec<Value>;
/// The sequence of an entry, and the index of an operation in it.
pub(super) type Position = (u64, usize);

const EDIT_SCHEMA: &str = "rumordb_edits";
/// The key in an edit table of the last covered sequence with an edit. The state file gets that only after
/// the rows have changed, so after a crash it alone would let a covered increment apply again.
const COVERED_SEQUENCE_KEY: Value = Value::Bytes(Vec::new());

/// The rows of one read, and the writes of one commit, take about this much memory.
pub(super) const CHUNK_BYTES: usize = 2 << 20;

/// Chooses the number of keys of each read by the size of the previous one's rows.
pub(super) struct KeyChunker {
    key_count: usize,
}

/// Some keys of one local table.
pub(super) struct TableKeys {
    table: Arc<CatalogTable>,
    pub states: HashMap<Row, KeyState>,
}

pub(super) struct KeyState {
    /// With the pending column.
    stored_row: Option<Row>,
    /// The row of the edit table.
    stored_edit: Option<Row>,
    /// The row at the cut.
    pub confirmed_row: Option<Row>,
    /// The row after the pending operations up to `position`.
    row: Option<Row>,
    pub position: Position,
    has_pending_edit: bool,
}

impl Default for KeyChunker {
    fn default() -> Self {
        Self { key_count: 8 }
    }
}

impl KeyChunker {
    /// Removes and returns the `items` of the next read.
    pub fn take_chunk<T>(&self, items: impl Iterator<Item = T>) -> Vec<T> {
        items.take(self.key_count).collect()
    }

    /// Records the result of a read.
    pub fn record_keys(&mut self, keys: &TableKeys) {
        let key_count = CHUNK_BYTES * keys.states.len() / keys.measure_rows().max(1);
        self.key_count = key_count.clamp(1, 4 * self.key_count);
    }
}

impl TableKeys {
    /// Divides the keys into parts whose rows take about [`CHUNK_BYTES`].
    pub fn split_by_size(self) -> Vec<Self> {
        let (mut parts, mut byte_count) = (Vec::<Self>::new(), 0);
        for (key, state) in self.states {
            let size = state.measure_rows();
            match parts.last_mut().filter(|_| byte_count + size <= CHUNK_BYTES) {
                Some(part) => _ = part.states.insert(key, state),
                None => {
                    parts.push(Self { table: self.table.clone(), states: [(key, state)].into() });
                    byte_count = 0;
                }
            }
            byte_count += size;
        }
        parts
    }

    /// Returns the memory of the rows, which is about the largest size of their writes.
    pub fn measure_rows(&self) -> usize {
        self.states.values().map(KeyState::measure_rows).sum()
    }
}

impl KeyState {
    /// Returns the memory of the row at the cut.
    pub fn measure_confirmed_row(&self) -> usize {
        self.confirmed_row.as_deref().map_or(0, measure_values)
    }

    fn measure_rows(&self) -> usize {
        size_of::<Self>()
            + self.measure_confirmed_row()
            + self.row.as_deref().map_or(0, measure_values)
    }

    /// Applies `operation` unless the row has it. One that fails changes nothing, as in the cluster.
    pub fn apply_operation(
        &mut self,
        schema: &TableSchema,
        position: Position,
        operation: &Operation,
    ) {
        let is_edit = !matches!(operation, Operation::InsertNew { .. });
        if position <= self.position || !is_edit && self.row.is_some() {
            return;
        }
        match apply_operation(schema, self.row.clone(), operation, format_value) {
            Ok(row) => self.row = row,
            Err(error) => {
                tracing::warn!(sequence = position.0, %error, "a pending edit fails in the local copy")
            }
        }
        self.position = position;
        self.has_pending_edit |= is_edit;
    }

    /// Returns whether the row differs from the stored one.
    pub fn has_changed_row(&self) -> bool {
        self.row.as_deref() != self.stored_row.as_ref().map(|stored| &stored[..stored.len() - 1])
    }

    /// Removes the pending operations.
    pub fn reset_row(&mut self) {
        (self.row, self.position, self.has_pending_edit) =
            (self.confirmed_row.clone(), (0, 0), false);
    }

    /// Returns the write that stores the row of `key`, if the entries up to `covered_sequence` are in the cut.
    fn build_row_operation(
        &self,
        schema: &TableSchema,
        key: &Row,
        covered_sequence: u64,
    ) -> Option<Operation> {
        let Some(mut row) = self.row.clone() else {
            return self.stored_row.as_ref().map(|_| Operation::Delete { key: key.clone() });
        };
        let is_pending_insert = !self.has_pending_edit && self.confirmed_row.is_none();
        row.push(match &self.stored_row {
            _ if is_pending_insert => Value::Integer(self.position.0 as i64),
            // The usual sale needs no second write: its sequence now counts as covered.
            Some(stored) if get_pending_sequence(stored) <= covered_sequence => {
                stored[row.len()].clone()
            }
            _ => Value::Null,
        });
        build_row_operation(schema, self.stored_row.as_ref(), row)
    }
}

impl CopyState {
    /// Returns whether `table` is the edit table of one of the local tables.
    pub(super) fn has_edit_table(&self, table: &CatalogTable) -> bool {
        self.local_ids.iter().any(|&id| format_edit_table_name(id) == table.sql_name)
    }
}

impl LocalCopy {
    /// Reads the distinct `keys` of the local `table`, whose cut has the entries up to `covered_sequence`.
    pub(super) async fn load_keys(
        &self,
        table: &Arc<CatalogTable>,
        keys: Vec<Row>,
        covered_sequence: u64,
    ) -> SqlResult<TableKeys> {
        if keys.is_empty() {
            return Ok(TableKeys { table: table.clone(), states: HashMap::new() });
        }
        let (storage, table) = (self.replication.get_storage().clone(), table.clone());
        run_blocking(move || {
            let source = (&*storage, &*storage.get_catalog(), &get_newest_vector(&storage));
            read_key_states(source, &table, keys, covered_sequence)
        })
        .await
    }

    /// Returns the writes that store `keys`, for a cut with the entries up to `covered_sequence`.
    /// `covers_edit` says that the cut newly has an edit of their table.
    pub(super) async fn build_key_mutations(
        &mut self,
        TableKeys { table, states }: TableKeys,
        covered_sequence: u64,
        covers_edit: bool,
    ) -> SqlResult<Vec<Mutation>> {
        let (mut operations, mut edits) = (Vec::new(), Vec::new());
        for (key, state) in states {
            operations.extend(state.build_row_operation(&table.schema, &key, covered_sequence));
            let new_state = state
                .has_pending_edit
                .then(|| encode_bytes(&(state.confirmed_row, state.position)));
            if new_state.is_some() || state.stored_edit.is_some() {
                edits.push((encode_bytes(&key), state.stored_edit, new_state));
            }
        }
        let mut mutations = Vec::from_iter(build_mutation(&table, operations));
        if edits.is_empty() && !covers_edit {
            return Ok(mutations);
        }
        let edit_table = self.create_edit_table(table.schema.id).await?;
        if covers_edit {
            let (storage, schema) =
                (self.replication.get_storage().clone(), edit_table.schema.clone());
            let read_row = move || {
                let keys = [vec![COVERED_SEQUENCE_KEY]];
                storage.read_rows(PARTITION, &schema, &keys, &get_newest_vector(&storage))
            };
            let stored = run_blocking(read_row).await?.pop();
            edits.push((
                COVERED_SEQUENCE_KEY,
                stored.flatten(),
                Some(encode_bytes(&covered_sequence)),
            ));
        }
        let operations = edits.into_iter().filter_map(|(key, stored, state)| match state {
            Some(state) => {
                build_row_operation(&edit_table.schema, stored.as_ref(), vec![key, state])
            }
            None => Some(Operation::Delete { key: vec![key] }),
        });
        mutations.extend(build_mutation(&edit_table, operations.collect()));
        Ok(mutations)
    }
}

/// Does what [`LocalCopy::load_keys`] does, at the cut `vector` that has `catalog`. It waits for the disk.
pub(super) fn read_key_states(
    (storage, catalog, vector): (&Storage, &Catalog, &VersionVector),
    table: &Arc<CatalogTable>,
    keys: Vec<Row>,
    covered_sequence: u64,
) -> SqlResult<TableKeys> {
    let (mut edits, mut covered_edit_sequence) = (vec![None; keys.len()], 0);
    if let Some(edit_table) = find_edit_table(catalog, table.schema.id) {
        let edit_keys = keys.iter().map(encode_bytes).chain([COVERED_SEQUENCE_KEY]);
        let edit_keys = edit_keys.map(|key| vec![key]).collect_vec();
        edits = storage.read_rows(PARTITION, &edit_table.schema, &edit_keys, vector)?;
        covered_edit_sequence = edits.pop().flatten().map_or(Ok(0), |row| decode_state(&row))?;
    }
    let rows = storage.read_rows(PARTITION, &table.schema, &keys, vector)?;
    let mut states = HashMap::with_capacity(keys.len());
    for ((key, stored_row), stored_edit) in keys.into_iter().zip(rows).zip(edits) {
        let row = stored_row.as_ref().map(|stored| stored[..stored.len() - 1].to_vec());
        let sequence = stored_row.as_ref().map_or(0, get_pending_sequence);
        let (confirmed_row, position): (_, Position) = match &stored_edit {
            Some(edit) => decode_state(edit)?,
            None => (row.clone().filter(|_| sequence <= covered_sequence), (sequence, 0)),
        };
        let position = position.max((covered_edit_sequence, usize::MAX));
        let has_pending_edit = stored_edit.is_some();
        let state =
            KeyState { stored_row, stored_edit, confirmed_row, row, position, has_pending_edit };
        states.insert(key, state);
    }
    Ok(TableKeys { table: table.clone(), states })
}

/// Returns all commits of the replica. Those include the commits of erasures, which a cut must have.
pub(super) fn get_newest_vector(storage: &Storage) -> VersionVector {
    storage.list_replicas().pop().map(|(_, vector)| vector).unwrap_or_default()
}

/// Returns the local form of `row` of the cluster, which is not pending.
pub(super) fn build_confirmed_row(mut row: Row) -> Row {
    row.push(Value::Null);
    row
}

pub(super) fn extract_key(schema: &TableSchema, row: &[Value]) -> Row {
    schema.primary_key.iter().map(|&column| row[column].clone()).collect()
}

pub(super) fn format_edit_table_name(id: TableId) -> RelationName {
    RelationName::new(EDIT_SCHEMA, format!("table_{}", id.0))
}

pub(super) fn is_edit_table(table: &CatalogTable) -> bool {
    table.sql_name.schema == EDIT_SCHEMA
}

pub(super) fn find_edit_table(catalog: &Catalog, id: TableId) -> Option<Arc<CatalogTable>> {
    catalog.find_relation_in(EDIT_SCHEMA, &format_edit_table_name(id).name).cloned()
}

/// Returns the write that replaces the `stored` row of its key by `row`, unless they are equal.
fn build_row_operation(schema: &TableSchema, stored: Option<&Row>, row: Row) -> Option<Operation> {
    let Some(stored) = stored else { return Some(Operation::Insert { row }) };
    let columns = schema.columns.iter().zip(row).zip(stored);
    let assignments = columns.filter(|((_, new), old)| new != *old).map(|((column, new), _)| {
        Assignment { column: column.id, action: AssignmentAction::Set(new) }
    });
    let assignments = Some(assignments.collect_vec()).filter(|list| !list.is_empty())?;
    Some(Operation::Update { key: extract_key(schema, stored), assignments })
}

/// Returns the sequence of the entry that has inserted the local `row`, or 0.
fn get_pending_sequence(row: &Row) -> u64 {
    if let Some(&Value::Integer(sequence)) = row.last() { sequence as u64 } else { 0 }
}

fn encode_bytes(value: &impl serde::Serialize) -> Value {
    Value::Bytes(encode_value(value))
}

/// Decodes the second column of the `row` of an edit table.
fn decode_state<T: DeserializeOwned>(row: &Row) -> SqlResult<T> {
    let bytes = if let [_, Value::Bytes(bytes)] = &row[..] { &bytes[..] } else { &[] };
    decode_value(bytes, "a pending edit of the local copy")
}
