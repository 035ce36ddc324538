//! Applies the changes of the cluster and the entries of the outbox to the local tables.

use std::collections::HashMap;
use std::sync::Arc;

use bytes::Bytes;
use itertools::Itertools;
use rumordb_catalog::CatalogTable;
use rumordb_transaction::measure_operations;
use rumordb_types::{Mutation, MutationBody, Operation, SqlResult, TableSchema};

use super::keys::{CHUNK_BYTES, KeyChunker, KeyState, Row, TableKeys, extract_key};
use super::operations::{PendingOperation, iter_operations};
use super::{CopyState, LocalCopy, PendingOverwrites};
use crate::message::{FeedPosition, RowChange};
use crate::run_blocking;
use crate::transaction::Transaction;

/// A change that covers more pending keys causes a reload, which needs less memory.
const MAX_COVERED_KEY_COUNT: usize = 16_384;

/// What a change of the cut means for one key.
enum KeyChange {
    /// The new cut has this row.
    Added(Row),
    Removed,
    /// An entry that the new cut covers has written the key, and the row is equal at both cuts.
    Covered,
}

/// What a change of the cut means for one table.
#[derive(Default)]
struct TableChanges {
    keys: HashMap<Row, KeyChange>,
    /// Whether an entry that the new cut covers has an edit of the table.
    covers_edit: bool,
}

impl LocalCopy {
    /// Moves the copy to `position`, given the encoded changes of each of its tables.
    pub async fn apply_changes(
        &mut self,
        position: FeedPosition,
        tables: &[Vec<Bytes>],
    ) -> SqlResult<()> {
        self.current.overwrites.remove_released(self.outbox.get_released_sequence());
        if position.is_start_replicated {
            self.read_cut.clone_from(&self.current.cut);
            self.current.replicated_cut.clone_from(&self.current.cut);
        }
        let old_sequence = self.current.covered_sequence;
        let new_sequence = old_sequence.max(self.outbox.find_covered_sequence(&position.sequences));
        if new_sequence == old_sequence && tables.iter().flatten().all(Bytes::is_empty) {
            // The rows are also those of the cut in the state file.
            self.current.cut = Some(position.cut);
            return Ok(());
        }
        // Otherwise the store's own writes would count as changed rows.
        self.apply_new_entries().await?;
        self.current.cut = None;
        let local_tables = self.list_local_tables(&self.current)?;
        let Some(mut changes) = self.list_covered_keys(&local_tables, new_sequence).await? else {
            return Ok(());
        };
        let mut keys = Vec::new();
        for ((table, changes), parts) in local_tables.iter().zip(&mut changes).zip(tables) {
            let mut changes = std::mem::take(&mut changes.keys);
            for part in parts {
                add_row_changes(&table.schema, &mut changes, RowChange::decode_list(part)?);
            }
            let mut loaded =
                self.load_keys(table, changes.keys().cloned().collect(), old_sequence).await?;
            for (key, state) in &mut loaded.states {
                match changes.remove(key) {
                    Some(KeyChange::Added(row)) => state.confirmed_row = Some(row),
                    Some(KeyChange::Removed) => state.confirmed_row = None,
                    Some(KeyChange::Covered) | None => {}
                }
            }
            keys.push(loaded);
        }
        self.reapply_operations(&local_tables, &mut keys, new_sequence).await?;
        let mut states = keys.iter().flat_map(|keys| keys.states.values());
        let (has_changed_row, mut mutations) = (states.any(KeyState::has_changed_row), Vec::new());
        for (keys, TableChanges { covers_edit, .. }) in keys.into_iter().zip(changes) {
            mutations.extend(self.build_key_mutations(keys, new_sequence, covers_edit).await?);
        }
        if !mutations.is_empty() {
            self.write_states(&[&self.current]).await?;
            self.current.last_commit = self.commit_mutations(mutations).await?;
        }
        self.applied_sequence = self.applied_sequence.max(new_sequence);
        if has_changed_row {
            self.read_cut = Some(position.cut.clone());
        }
        let state = CopyState {
            cut: Some(position.cut),
            covered_sequence: new_sequence,
            ..self.current.clone()
        };
        self.write_states(&[&state]).await.map(|()| self.current = state)
    }

    /// Applies the entries after `start_sequence` to the tables of `state`, which can have some of their
    /// operations already. Returns the last sequence, and the overwrites of `state` with theirs.
    pub(super) async fn apply_outbox(
        &mut self,
        state: &CopyState,
        start_sequence: u64,
    ) -> SqlResult<(u64, PendingOverwrites)> {
        let mut overwrites = state.overwrites.clone();
        let (mut sequence, end_sequence) = (start_sequence, self.outbox.get_last_sequence());
        let local_tables = self.list_local_tables(state)?;
        let mut operations = local_tables.iter().map(|_| Vec::new()).collect_vec();
        let mut byte_count = 0;
        let boot_id = self.outbox.find_boot_id(end_sequence).unwrap_or_default();
        self.applied_entry_file.write_entry((boot_id, end_sequence));
        while sequence < end_sequence {
            let transactions;
            (transactions, sequence) = self.read_transactions(sequence, end_sequence).await?;
            for operation in iter_operations(&state.tables, &local_tables, &transactions) {
                let index = operation.table_index;
                overwrites.add_operation(&local_tables[index].schema, &operation);
                byte_count += measure_operations(std::slice::from_ref(&operation.operation));
                operations[index].push(operation);
                if byte_count >= CHUNK_BYTES / 2 {
                    self.commit_operations(state, &local_tables, &mut operations).await?;
                    byte_count = 0;
                }
            }
        }
        self.commit_operations(state, &local_tables, &mut operations).await?;
        Ok((sequence, overwrites))
    }

    /// Returns the overwrites of the entries in the cut of `state` that the outbox has not released.
    pub(super) async fn read_covered_overwrites(
        &self,
        state: &CopyState,
    ) -> SqlResult<PendingOverwrites> {
        let local_tables = self.list_local_tables(state)?;
        let (mut sequence, mut overwrites) =
            (self.outbox.get_released_sequence(), PendingOverwrites::default());
        while sequence < state.covered_sequence {
            let transactions;
            (transactions, sequence) =
                self.read_transactions(sequence, state.covered_sequence).await?;
            for pending in iter_operations(&state.tables, &local_tables, &transactions) {
                overwrites.add_operation(&local_tables[pending.table_index].schema, &pending);
            }
        }
        Ok(overwrites)
    }

    /// Applies and removes the operations of each of the `local_tables` of `state`. The rows of their keys
    /// can have any size, so this can take several commits. Each key is in one of them.
    async fn commit_operations(
        &mut self,
        state: &CopyState,
        local_tables: &[Arc<CatalogTable>],
        operations_by_table: &mut [Vec<PendingOperation>],
    ) -> SqlResult<()> {
        let (mut mutations, mut byte_count, covered_sequence) =
            (Vec::new(), 0, state.covered_sequence);
        for (table, operations) in local_tables.iter().zip(operations_by_table) {
            let groups = operations.drain(..).into_group_map_by(|pending| pending.key.clone());
            let (mut groups, mut chunker) = (groups.into_iter(), KeyChunker::default());
            while groups.len() > 0 {
                let (keys, operations): (_, Vec<_>) =
                    chunker.take_chunk(&mut groups).into_iter().unzip();
                let mut keys = self.load_keys(table, keys, covered_sequence).await?;
                for pending in operations.into_iter().flatten() {
                    apply_if_loaded(table, &mut keys, &pending);
                }
                chunker.record_keys(&keys);
                for part in keys.split_by_size() {
                    let size = part.measure_rows();
                    if byte_count + size > CHUNK_BYTES {
                        self.commit_mutations(std::mem::take(&mut mutations)).await?;
                        byte_count = 0;
                    }
                    byte_count += size;
                    mutations
                        .extend(self.build_key_mutations(part, covered_sequence, false).await?);
                }
            }
        }
        self.commit_mutations(mutations).await.map(drop)
    }

    /// Gives the `keys` of each of `local_tables` their confirmed rows, with the operations that they had of
    /// the entries after `start_sequence`.
    async fn reapply_operations(
        &self,
        local_tables: &[Arc<CatalogTable>],
        keys: &mut [TableKeys],
        start_sequence: u64,
    ) -> SqlResult<()> {
        let (mut sequence, mut end_sequence) = (start_sequence, 0);
        for state in keys.iter_mut().flat_map(|keys| keys.states.values_mut()) {
            end_sequence = end_sequence.max(state.position.0);
            state.reset_row();
        }
        if end_sequence > start_sequence {
            end_sequence =
                end_sequence.max(self.applied_sequence).min(self.outbox.get_last_sequence());
        }
        while sequence < end_sequence {
            let transactions;
            (transactions, sequence) = self.read_transactions(sequence, end_sequence).await?;
            for pending in iter_operations(&self.current.tables, local_tables, &transactions) {
                let index = pending.table_index;
                apply_if_loaded(&local_tables[index], &mut keys[index], &pending);
            }
        }
        Ok(())
    }

    /// Returns, for each of `local_tables`, the keys of the entries from the covered sequence to
    /// `end_sequence`, unless they are too many or an entry is damaged. The tables can have its writes.
    async fn list_covered_keys(
        &self,
        local_tables: &[Arc<CatalogTable>],
        end_sequence: u64,
    ) -> SqlResult<Option<Vec<TableChanges>>> {
        let CopyState { tables, covered_sequence, .. } = &self.current;
        let mut changes = tables.iter().map(|_| TableChanges::default()).collect_vec();
        let (mut sequence, mut key_count) = (*covered_sequence, 0);
        while sequence < end_sequence {
            let (transactions, read_sequence) =
                self.read_transactions(sequence, end_sequence).await?;
            if (transactions.len() as u64) < read_sequence - sequence {
                return Ok(None);
            }
            sequence = read_sequence;
            for pending in iter_operations(tables, local_tables, &transactions) {
                let TableChanges { keys, covers_edit } = &mut changes[pending.table_index];
                *covers_edit |= !matches!(pending.operation, Operation::InsertNew { .. });
                key_count += usize::from(keys.insert(pending.key, KeyChange::Covered).is_none());
                if key_count > MAX_COVERED_KEY_COUNT {
                    return Ok(None);
                }
            }
        }
        Ok(Some(changes))
    }

    fn list_local_tables(&self, state: &CopyState) -> SqlResult<Vec<Arc<CatalogTable>>> {
        state.local_ids.iter().map(|&id| self.get_local_table(id)).collect()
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
                let transaction = Transaction::decode_entry(entry);
                let transaction =
                    transaction.inspect_err(|error| outbox.record_damage(*sequence, error));
                Some((*sequence, transaction.ok()?))
            });
            let read_sequence = if batch.is_last { end_sequence } else { batch.end_sequence };
            Ok((transactions.collect(), read_sequence.min(end_sequence)))
        })
        .await
    }
}

/// Returns the write of `operations` to `table`, unless they are empty.
pub(super) fn build_mutation(table: &CatalogTable, operations: Vec<Operation>) -> Option<Mutation> {
    let schema = table.stored_schema.clone();
    (!operations.is_empty())
        .then(|| Mutation { schema, body: MutationBody::Operations(operations) })
}

/// Applies `pending` to its key, if that is one of the `keys` of `table`.
fn apply_if_loaded(table: &CatalogTable, keys: &mut TableKeys, pending: &PendingOperation) {
    if let Some(state) = keys.states.get_mut(&pending.key) {
        state.apply_operation(&table.schema, pending.position, &pending.operation);
    }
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
