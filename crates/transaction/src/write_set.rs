//! The writes of an open transaction, and their effect on what it reads.
//!
//! Appending costs nothing beyond the mutation itself. Only when the transaction reads a table that
//! it has written are that table's writes indexed by key, incrementally. An index takes several times
//! the memory of its writes, so a statement indexes only a [`KeySelection`] of many writes.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use itertools::Itertools;
use rumordb_segment::{Segment, VECTOR_SIZE};
use rumordb_types::hash::{hash_columns, hash_key};
use rumordb_types::provenance::measure_values;
use rumordb_types::{
    Assignment, Block, Mutation, MutationBody, Operation, SqlError, SqlResult, SqlState, TableId,
    TableSchema, Value,
};

use crate::memory::{MemoryPool, Reservation};
use crate::row::{Row, ValueFormatter, apply_operation, read_rows};

/// The size of the writes of one transaction: compressed for bulk inserts, else as in memory.
pub const MAX_TRANSACTION_BYTES: usize = 768 << 20;

/// The mutations of a transaction, in statement order.
#[derive(Default)]
pub struct WriteSet {
    /// Each mutation with the total size up to and including it.
    mutations: Vec<(Mutation, usize)>,
    indexes: HashMap<TableId, TableIndex>,
    reservation: Reservation,
}

/// The effect of the first `mutation_count` mutations on the keys of one table.
pub struct TableIndex {
    /// The columns of the rows. A table can gain columns during a transaction.
    schema: Arc<TableSchema>,
    format_value: ValueFormatter,
    mutation_count: usize,
    /// The size of the indexed writes, with blocks decoded.
    byte_count: usize,
    reservation: Reservation,
    /// The keys that it has, or `None` for all.
    selection: Option<Arc<KeySelection>>,
    keys: HashMap<Row, KeyState>,
}

/// A subset of the primary keys of a table, by their hashes.
pub enum KeySelection {
    /// The keys with these hashes.
    Hashes(HashSet<u64>),
    /// The keys whose hash modulo `count` is `index`.
    #[expect(missing_docs, reason = "the variant describes them")]
    Slice { index: u64, count: u64 },
}

impl KeySelection {
    fn contains_hash(&self, hash: u64) -> bool {
        match self {
            Self::Hashes(hashes) => hashes.contains(&hash),
            Self::Slice { index, count } => hash % count == *index,
        }
    }
}

enum KeyState {
    /// The row, whatever the key holds in storage.
    Known(Option<Row>),
    /// Operations whose result depends on the stored row.
    Relative(Vec<Operation>),
}

impl WriteSet {
    /// Appends `mutation`, or fails if the transaction would exceed its size limit or `pool`.
    pub fn add_mutation(&mut self, pool: &dyn MemoryPool, mutation: Mutation) -> SqlResult<()> {
        let byte_count = self.get_byte_count() + measure_body(&mutation.body);
        check_transaction_size(byte_count)?;
        self.reservation.resize_buffer(pool, byte_count)?;
        self.mutations.push((mutation, byte_count));
        Ok(())
    }

    /// Returns the approximate size of the mutations.
    pub fn get_byte_count(&self) -> usize {
        self.mutations.last().map_or(0, |(_, byte_count)| *byte_count)
    }

    /// Returns the number of mutations.
    pub fn get_mutation_count(&self) -> usize {
        self.mutations.len()
    }

    /// Returns the mutation with `index`.
    pub fn get_mutation(&self, index: usize) -> Option<&Mutation> {
        self.mutations.get(index).map(|(mutation, _)| mutation)
    }

    /// Iterates over the mutations of `table`.
    pub fn list_mutations(&self, table: TableId) -> impl Iterator<Item = &Mutation> {
        let mutations = self.mutations.iter().map(|(mutation, _)| mutation);
        mutations.filter(move |mutation| mutation.schema.id == table)
    }

    /// Discards all but the first `mutation_count` mutations.
    pub(crate) fn truncate_mutations(&mut self, mutation_count: usize) {
        self.mutations.truncate(mutation_count);
        self.reservation.shrink_buffer(self.get_byte_count());
        self.indexes.retain(|_, index| index.mutation_count <= mutation_count);
    }

    /// Returns the mutations of the commit, with consecutive operations on one table merged.
    pub(crate) fn take_mutations(&mut self) -> Vec<Mutation> {
        self.indexes.clear();
        let merge_pair =
            |mut first: Mutation, mut second: Mutation| match (&mut first.body, &mut second.body) {
                (MutationBody::Operations(earlier), MutationBody::Operations(later))
                    if first.schema == second.schema =>
                {
                    earlier.append(later);
                    Ok(first)
                }
                _ => Err((first, second)),
            };
        self.mutations.drain(..).map(|(mutation, _)| mutation).coalesce(merge_pair).collect()
    }

    /// Removes the index of a table, and returns it with copies of the mutations that it lacks and
    /// an upper bound of their size.
    pub fn take_index(
        &mut self,
        schema: &Arc<TableSchema>,
        format_value: ValueFormatter,
    ) -> (TableIndex, Vec<Mutation>, usize) {
        let index = self.indexes.remove(&schema.id);
        let mut index = (index.filter(|index| index.schema == *schema))
            .unwrap_or_else(|| TableIndex::new(schema, format_value, None));
        let (indexed, missing) = self.mutations.split_at(index.mutation_count);
        let byte_count = self.get_byte_count() - indexed.last().map_or(0, |entry| entry.1);
        let mutations = missing.iter().map(|(mutation, _)| mutation);
        let mutations = mutations.filter(|mutation| mutation.schema.id == schema.id);
        index.mutation_count = self.mutations.len();
        (index, mutations.cloned().collect(), byte_count)
    }

    /// Does the same for a new index of the keys in `selection`, and discards that of all keys.
    pub fn take_partial_index(
        &mut self,
        schema: &Arc<TableSchema>,
        format_value: ValueFormatter,
        selection: KeySelection,
    ) -> (TableIndex, Vec<Mutation>, usize) {
        self.indexes.remove(&schema.id);
        let select_writes = |mutation: &Mutation| match &mutation.body {
            MutationBody::Operations(operations) => {
                let is_selected = |operation: &&Operation| {
                    selection.contains_hash(hash_key(operation.iter_key(&mutation.schema)))
                };
                let operations = operations.iter().filter(is_selected).cloned().collect();
                Mutation {
                    schema: mutation.schema.clone(),
                    body: MutationBody::Operations(operations),
                }
            }
            MutationBody::Blocks(_) => mutation.clone(),
        };
        let mutations = self.list_mutations(schema.id).map(select_writes).collect();
        (TableIndex::new(schema, format_value, Some(selection)), mutations, self.get_byte_count())
    }

    /// Returns the approximate size of an index of the writes to a table, with their resolved rows: of
    /// those that its stored index lacks, or with `includes_indexed` of all.
    pub fn estimate_index_size(
        &self,
        schema: &Arc<TableSchema>,
        includes_indexed: bool,
    ) -> SqlResult<usize> {
        let index = self
            .indexes
            .get(&schema.id)
            .filter(|index| !includes_indexed && index.schema == *schema);
        let missing = self.mutations[index.map_or(0, |index| index.mutation_count)..].iter();
        let row_size = measure_entry(schema) + schema.columns.len() * size_of::<Value>();
        let measure_block = |block: &Block| {
            let segment = Segment::open_bytes(block.segment.clone())?;
            let row_bytes = segment.get_row_count() * (row_size + size_of::<Operation>());
            Ok(row_bytes + segment.get_value_byte_count() as usize)
        };
        (missing.filter(|(mutation, _)| mutation.schema.id == schema.id))
            .map(|(mutation, _)| match &mutation.body {
                MutationBody::Operations(operations) => {
                    Ok(measure_operations(operations) + operations.len() * row_size)
                }
                MutationBody::Blocks(blocks) => blocks.iter().map(measure_block).sum(),
            })
            .sum()
    }

    /// Stores the index that [`Self::take_index`] returned, once it has all mutations. Discards a partial one.
    pub fn store_index(&mut self, table: TableId, index: TableIndex) {
        if index.selection.is_none() {
            self.indexes.insert(table, index);
        }
    }
}

/// Returns the size of one key in an index. It has a copy of the key, and a hash table that grows exists in two sizes.
fn measure_entry(schema: &TableSchema) -> usize {
    3 * size_of::<(Row, KeyState)>() + schema.primary_key.len() * size_of::<Value>()
}

impl TableIndex {
    fn new(
        schema: &Arc<TableSchema>,
        format_value: ValueFormatter,
        selection: Option<KeySelection>,
    ) -> Self {
        Self {
            schema: schema.clone(),
            format_value,
            mutation_count: 0,
            byte_count: 0,
            reservation: Reservation::default(),
            selection: selection.map(Arc::new),
            keys: HashMap::new(),
        }
    }

    /// Applies `mutation`, which follows the indexed ones. `schema` has the current columns of the table.
    pub fn add_writes(
        &mut self,
        pool: &dyn MemoryPool,
        schema: &TableSchema,
        mutation: Mutation,
    ) -> SqlResult<()> {
        let (source, selection) = (&mutation.schema, self.selection.clone());
        let mut add_converted = |mut operations: Vec<Operation>| {
            if **source != *schema {
                convert_rows(&mut operations, source, schema);
            }
            self.add_operations(pool, schema, operations)
        };
        match mutation.body {
            MutationBody::Operations(operations) => add_converted(operations),
            MutationBody::Blocks(blocks) => blocks.into_iter().try_for_each(|block| {
                visit_selected_rows(source, block, selection.as_deref(), &mut add_converted)
            }),
        }
    }

    /// Returns the number of written keys.
    pub fn get_key_count(&self) -> usize {
        self.keys.len()
    }

    /// Returns whether the row of `key` depends on what is stored.
    pub fn needs_stored_row(&self, key: &Row) -> bool {
        !matches!(self.keys.get(key), Some(KeyState::Known(_)))
    }

    /// Returns whether the transaction has written `key`.
    pub fn contains_key(&self, key: &Row) -> bool {
        self.keys.contains_key(key)
    }

    /// Reserves memory for the `stored_rows` of written keys, before they are resolved.
    pub fn reserve_rows<'a>(
        &mut self,
        pool: &dyn MemoryPool,
        stored_rows: impl Iterator<Item = (&'a Row, &'a Option<Row>)>,
    ) -> SqlResult<()> {
        let written_rows =
            stored_rows.filter(|(key, _)| self.contains_key(key)).flat_map(|(_, row)| row);
        let byte_count =
            self.byte_count + written_rows.map(|row| measure_values(row)).sum::<usize>();
        self.reservation.resize_buffer(pool, byte_count).map(|()| self.byte_count = byte_count)
    }

    /// Returns the written keys whose rows depend on what is stored.
    pub fn list_relative_keys(&self) -> Vec<Row> {
        self.keys.keys().filter(|key| self.needs_stored_row(key)).cloned().collect()
    }

    /// Returns the row of `key` in the transaction, given its `stored_row` at the transaction's cut.
    pub fn resolve_row(
        &mut self,
        schema: &TableSchema,
        key: &Row,
        stored_row: Option<Row>,
    ) -> SqlResult<Option<Row>> {
        let Some(state) = self.keys.get_mut(key) else { return Ok(stored_row) };
        let row = match state {
            KeyState::Known(row) => return Ok(row.clone()),
            KeyState::Relative(operations) => {
                operations.iter().try_fold(stored_row, |row, operation| {
                    apply_operation(schema, row, operation, self.format_value)
                })?
            }
        };
        *state = KeyState::Known(row.clone());
        Ok(row)
    }

    /// Iterates over the written keys, each with its row unless that is deleted or not yet resolved.
    pub fn list_rows(&self) -> impl Iterator<Item = (&Row, Option<&Row>)> {
        self.keys.iter().map(|(key, state)| match state {
            KeyState::Known(row) => (key, row.as_ref()),
            KeyState::Relative(_) => (key, None),
        })
    }

    fn add_operations(
        &mut self,
        pool: &dyn MemoryPool,
        schema: &TableSchema,
        operations: Vec<Operation>,
    ) -> SqlResult<()> {
        self.byte_count +=
            measure_operations(&operations) + operations.len() * measure_entry(schema);
        check_transaction_size(self.byte_count)?;
        self.reservation.resize_buffer(pool, self.byte_count)?;
        operations.into_iter().try_for_each(|operation| self.add_operation(schema, operation))
    }

    fn add_operation(&mut self, schema: &TableSchema, operation: Operation) -> SqlResult<()> {
        if matches!(operation, Operation::Skip { .. }) {
            return Ok(());
        }
        let key = operation.iter_key(schema).cloned().collect();
        let state = self.keys.entry(key).or_insert(KeyState::Relative(Vec::new()));
        match (&mut *state, operation) {
            (_, Operation::Insert { row } | Operation::InsertMoved { row, .. }) => {
                *state = KeyState::Known(Some(row))
            }
            (_, Operation::Delete { .. } | Operation::ChangeKey { .. }) => {
                *state = KeyState::Known(None)
            }
            (KeyState::Known(row), operation) => {
                *row = apply_operation(schema, row.take(), &operation, self.format_value)?
            }
            (KeyState::Relative(operations), operation) if operations.is_empty() => {
                *operations = vec![operation]
            }
            (KeyState::Relative(operations), operation) => operations.push(operation),
        }
        Ok(())
    }
}

/// Passes the rows of `block`, which has the columns of `schema`, to `visit` as inserts.
pub fn visit_block(
    schema: &TableSchema,
    block: Block,
    visit: impl FnMut(Vec<Operation>) -> SqlResult<()>,
) -> SqlResult<()> {
    visit_selected_rows(schema, block, None, visit)
}

/// Does the same for the rows whose keys are in `selection`, or for all.
fn visit_selected_rows(
    schema: &TableSchema,
    block: Block,
    selection: Option<&KeySelection>,
    mut visit: impl FnMut(Vec<Operation>) -> SqlResult<()>,
) -> SqlResult<()> {
    let segment = Segment::open_bytes(block.segment)?;
    let columns = schema.columns.iter().map(|column| (column.id, column.column_type)).collect_vec();
    let key_columns = schema.primary_key.iter().map(|&index| columns[index]).collect_vec();
    let row_count = segment.get_row_count();
    for start in (0..row_count).step_by(VECTOR_SIZE) {
        let rows = start..row_count.min(start + VECTOR_SIZE);
        let arrays = match selection {
            None => segment.read_rows(&columns, rows)?,
            Some(selection) => {
                let hashes = hash_columns(&segment.read_rows(&key_columns, rows)?)?;
                let positions = hashes.into_iter().positions(|hash| selection.contains_hash(hash));
                segment.take_rows(
                    &columns,
                    &positions.map(|position| (start + position) as u32).collect_vec(),
                )?
            }
        };
        let operations = read_rows(&arrays)?.into_iter().map(|row| {
            if block.may_replace { Operation::Insert { row } } else { Operation::InsertNew { row } }
        });
        visit(operations.collect())?;
    }
    Ok(())
}

/// Gives the rows of `operations`, which have the columns of `source`, those of `target`.
fn convert_rows(operations: &mut [Operation], source: &TableSchema, target: &TableSchema) {
    let convert_row = target.build_row_converter(source);
    for operation in operations {
        if let Operation::Insert { row }
        | Operation::InsertMoved { row, .. }
        | Operation::InsertNew { row }
        | Operation::InsertIfAbsent { row }
        | Operation::Upsert { row, .. } = operation
        {
            *row = convert_row(row);
        }
    }
}

/// Fails if writes of `byte_count` bytes are too large for one transaction.
pub fn check_transaction_size(byte_count: usize) -> SqlResult<()> {
    if byte_count <= MAX_TRANSACTION_BYTES {
        return Ok(());
    }
    let limit = MAX_TRANSACTION_BYTES >> 20;
    let message = format!("the writes of the transaction exceed the limit of {limit} MiB");
    Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message)
        .with_hint("Use several transactions, or `rumordb load`."))
}

/// Returns the approximate size of `operations` in memory.
pub fn measure_operations(operations: &[Operation]) -> usize {
    let measure_assignment = |assignment: &Assignment| match assignment.action.get_set_value() {
        Some(value) => {
            size_of::<Assignment>() - size_of::<Value>()
                + measure_values(std::slice::from_ref(value))
        }
        _ => size_of::<Assignment>(),
    };
    let measure_operation = |operation: &Operation| match operation {
        Operation::Insert { row }
        | Operation::InsertMovedVersion1 { row }
        | Operation::InsertNew { row }
        | Operation::InsertIfAbsent { row }
        | Operation::InsertIfExpired { row }
        | Operation::Stamp { key: row, .. }
        | Operation::Delete { key: row } => measure_values(row),
        Operation::ChangeKey { key, new_key } => measure_values(key) + measure_values(new_key),
        Operation::InsertMoved { row, old_key } => measure_values(row) + measure_values(old_key),
        Operation::Skip { key, write } => {
            let assignment_sizes = write.assignments.iter().flatten().map(measure_assignment);
            measure_values(key)
                + size_of_val(&write.unanswered_nodes[..])
                + assignment_sizes.sum::<usize>()
        }
        Operation::Upsert { row, assignments, .. }
        | Operation::UpsertVersion1 { row, assignments }
        | Operation::Update { key: row, assignments } => {
            measure_values(row) + assignments.iter().map(measure_assignment).sum::<usize>()
        }
    };
    size_of_val(operations) + operations.iter().map(measure_operation).sum::<usize>()
}

/// Returns the compressed size of `blocks`.
pub fn measure_blocks(blocks: &[Block]) -> usize {
    blocks.iter().map(|block| block.segment.len()).sum()
}

fn measure_body(body: &MutationBody) -> usize {
    match body {
        MutationBody::Operations(operations) => measure_operations(operations),
        MutationBody::Blocks(blocks) => measure_blocks(blocks),
    }
}
