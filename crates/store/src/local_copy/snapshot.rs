//! The state of the local copy that one transaction reads, and what follows from it for its edits.

use std::sync::Arc;

use itertools::Itertools;
use rumordb_catalog::{Catalog, CatalogTable};
use rumordb_replication::Replication;
use rumordb_transaction::{build_replacement_error, measure_operations};
use rumordb_types::hash::hash_key;
use rumordb_types::{
    ColumnId, Cut, Mutation, MutationBody, Operation, SqlResult, Stamp, TableId, TableSchema,
};

use super::keys::{KeyChunker, Row, read_key_states};
use super::overwrites::list_overwritten_columns;
use crate::run_blocking;
use crate::transaction::ReadPosition;

/// A cut of the local tables with whole transactions. Its holder keeps the cut pinned.
pub struct CopySnapshot {
    /// The cut in the one-node cluster of the local copy.
    pub cut: Cut,
    pub(super) position: ReadPosition,
    pub(super) catalog: Arc<Catalog>,
    pub(super) replication: Arc<Replication>,
}

impl CopySnapshot {
    /// Returns whether `table` exists at the cut. A reload replaces all local tables.
    pub fn has_table(&self, table: &CatalogTable) -> bool {
        self.catalog.find_relation_by_privilege_id(table.privilege_id).is_some()
    }

    /// Records that the transaction has not read the overwritten values of `mutations` that `is_unread` selects
    /// by their table, key hash and column. Their writers then count as hidden by an entry that it has not seen.
    pub fn add_unread_values(
        &mut self,
        mutations: &[Mutation],
        is_unread: impl Fn((TableId, u64), ColumnId) -> bool,
    ) {
        let overwrites = &mut self.position.overwrites;
        for Mutation { schema, body } in mutations {
            let MutationBody::Operations(operations) = body else { continue };
            for operation in operations {
                let row = (schema.id, hash_key(operation.iter_key(schema)));
                let columns = list_overwritten_columns(schema, operation);
                for column in columns.into_iter().filter(|&column| is_unread(row, column)) {
                    overwrites.add_overwrite(
                        schema,
                        operation,
                        column,
                        Stamp::UNREAD_VALUE_SEQUENCE,
                    );
                }
            }
        }
    }

    /// Returns what the edits among `mutations` have read, and `mutations`. Fails with SQLSTATE 54000 if the
    /// local copy could not apply one of them.
    pub async fn resolve_read_position(
        mut self,
        mutations: Vec<Mutation>,
    ) -> SqlResult<(ReadPosition, Vec<Mutation>)> {
        run_blocking(move || {
            for Mutation { schema, body } in &mutations {
                if let MutationBody::Operations(operations) = body {
                    self.inspect_edited_rows(schema, operations)?;
                }
            }
            Ok((self.position, mutations))
        })
        .await
    }

    /// The cluster's cut can have a row that the filter has kept out of the copy. So the edit of a key without
    /// a confirmed row has seen only the pending writes, as if the first pending entry had deleted that row.
    fn inspect_edited_rows(
        &mut self,
        schema: &TableSchema,
        operations: &[Operation],
    ) -> SqlResult<()> {
        let edits = operations.iter().filter(|operation| {
            matches!(
                operation,
                Operation::Upsert { .. } | Operation::Update { .. } | Operation::Delete { .. }
            )
        });
        let extract_key = |edit: &Operation| -> Row { edit.iter_key(schema).cloned().collect() };
        let (mut edits, mut chunker) = (edits.peekable(), KeyChunker::default());
        let (storage, covered_sequence) =
            (self.replication.get_storage(), self.position.covered_sequence);
        while edits.peek().is_some() {
            let table = self.catalog.find_relation_by_privilege_id(schema.id);
            let table = table.ok_or_else(|| build_replacement_error(&schema.name))?;
            let chunk = chunker.take_chunk(&mut edits);
            let keys = chunk.iter().map(|edit| extract_key(edit)).unique().collect();
            let source = (&**storage, &*self.catalog, &self.cut.vector);
            let keys = read_key_states(source, table, keys, covered_sequence)?;
            chunker.record_keys(&keys);
            for edit in chunk {
                let state = &keys.states[&extract_key(edit)];
                // One commit stores the edit together with the confirmed row.
                let size =
                    state.measure_confirmed_row() + measure_operations(std::slice::from_ref(edit));
                self.replication.check_commit_size(size + size / 8)?;
                if state.confirmed_row.is_none() {
                    self.position.overwrites.add_deletion(schema, edit, covered_sequence + 1);
                }
            }
        }
        Ok(())
    }
}
