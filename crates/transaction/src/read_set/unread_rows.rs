//! What a write that could not read its row has seen of the other sessions at its node.
//!
//! The token after a commit covers all earlier commits of its origin. While a node is cut off, those include
//! other sessions' writes of rows that nobody can read. So an unread write has seen only the commits of its node
//! that are readable or were in a token that its client has set, and the session's own writes of that row.

use std::collections::HashMap;

use itertools::Itertools;
use rumordb_types::conflict_rule::ReadValue;
use rumordb_types::{
    ColumnId, CommitId, Mutation, NodeId, Operation, OriginId, TableId, VersionVector,
};

use super::earlier_reads::{EarlierReads, MAX_ENTRY_COUNT};
use super::operations::{RowId, identify_row, list_operations, overwrites_column};

/// An unread write of a further row conflicts with the session's own earlier write.
const MAX_ROW_COUNT: usize = 16_384;
/// Fewer rows are not worth a search for the readable commits.
const MIN_PRUNED_ROW_COUNT: usize = 64;
/// The replay keeps this many writers of a value from each origin.
const WRITERS_PER_COLUMN: usize = 2;

/// A row, and a column or with `None` all.
type Cell = (RowId, Option<ColumnId>);

#[derive(Default)]
pub(super) struct UnreadRows {
    /// The join of the tokens that the client has set.
    pub given_commits: VersionVector,
    /// The session's last writes of each value, at least until they are readable.
    own_writers: HashMap<Cell, [Option<CommitId>; WRITERS_PER_COLUMN]>,
    /// The size of `own_writers` after the last removal of readable commits.
    pruned_count: usize,
    /// The values that the running commit writes.
    pending_cells: Vec<Cell>,
}

impl UnreadRows {
    /// Adds the values that `mutations` overwrite in `unread_tables` to `earlier_reads`, if `seen` has commits of
    /// `node` that the session need not know.
    pub fn add_unread_values(
        &self,
        (mutations, unread_tables): (&[Mutation], &[TableId]),
        (node, readable, seen): (NodeId, &VersionVector, &VersionVector),
        earlier_reads: &mut EarlierReads,
    ) {
        let limit_sequence = |(origin, sequence): (OriginId, u64)| {
            let known = readable.get_sequence(origin).max(self.given_commits.get_sequence(origin));
            (origin, if origin.get_node() == node { sequence.min(known) } else { sequence })
        };
        let cut: VersionVector = seen.iter().map(limit_sequence).collect();
        if cut.covers(seen) {
            return;
        }
        let operations =
            list_operations(mutations).filter(|(schema, _)| unread_tables.contains(&schema.id));
        let values = operations.flat_map(|(schema, operation)| {
            let row = identify_row(schema, operation);
            let columns = schema.columns.iter().map(|column| column.id);
            columns.filter(|&column| overwrites_column(operation, column)).flat_map(move |column| {
                let cells = [None, Some(column)].into_iter();
                let writers = cells.filter_map(move |cell| self.own_writers.get(&(row, cell)));
                let entries =
                    writers.flatten().copied().filter(Option::is_some).pad_using(1, |_| None);
                entries.map(move |own_increment| ReadValue { row, column, own_increment })
            })
        });
        earlier_reads.add_values(&cut, &cut, values.take(MAX_ENTRY_COUNT + 1).collect());
    }

    /// Records the start of a commit of `mutations`. `get_readable` returns the readable commits.
    pub fn start_commit(
        &mut self,
        mutations: &[Mutation],
        get_readable: impl FnOnce() -> VersionVector,
    ) {
        if self.own_writers.len()
            >= (2 * self.pruned_count).clamp(MIN_PRUNED_ROW_COUNT, MAX_ROW_COUNT)
        {
            let readable = get_readable();
            self.own_writers.retain(|_, writers| {
                writers.iter().flatten().any(|&id| !readable.contains_commit(id))
            });
            if self.own_writers.len() > MAX_ROW_COUNT / 2 {
                self.own_writers.clear();
            }
            self.own_writers.shrink_to(MIN_PRUNED_ROW_COUNT);
            self.pruned_count = self.own_writers.len();
        }
        self.pending_cells.clear();
        for (schema, operation) in list_operations(mutations).take(MAX_ENTRY_COUNT) {
            let row = identify_row(schema, operation);
            if let Operation::Update { assignments, .. } | Operation::Upsert { assignments, .. } =
                operation
            {
                self.pending_cells
                    .extend(assignments.iter().map(|assignment| (row, Some(assignment.column))));
            }
            if !matches!(operation, Operation::Update { .. } | Operation::Skip { .. }) {
                self.pending_cells.push((row, None));
            }
        }
    }

    /// Records that the running commit has succeeded with `id`.
    pub fn finish_commit(&mut self, id: CommitId) {
        for cell in std::mem::take(&mut self.pending_cells) {
            let writers = self.own_writers.entry(cell).or_default();
            if writers[0] != Some(id) {
                *writers = [Some(id), writers[0]];
            }
        }
    }
}
