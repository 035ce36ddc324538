//! What a write that could not read its row has seen of the other sessions at its node.
//!
//! The token after a commit covers all earlier commits of its origin. While a node is cut off, those include
//! other sessions' writes of rows that nobody can read. So an unread write has seen only the commits of its node
//! that are replicated or that its client has made, and the session's own writes of that row.

use std::collections::HashMap;

use itertools::Itertools;
use rumordb_types::conflict_rule::ReadValue;
use rumordb_types::{
    Assignment, CommitId, Mutation, NodeId, Operation, OriginId, TableId, VersionVector,
};

use super::earlier_reads::{EarlierReads, MAX_ENTRY_COUNT};
use super::operations::{Cell, get_assignments, identify_row, list_operations, overwrites_column};
use crate::client_commits::{ClientCommits, RowFilter};

/// An unread write of a further row conflicts with the session's own earlier write.
const MAX_ROW_COUNT: usize = 2048;
/// Fewer rows are not worth a search for the replicated commits.
const MIN_PRUNED_ROW_COUNT: usize = 64;
/// The replay keeps this many writers of a value from each origin.
const WRITERS_PER_COLUMN: usize = 2;

#[derive(Default)]
pub(super) struct UnreadRows {
    /// The commits that the tokens which the client has set name as its own.
    given_commits: ClientCommits,
    /// Those, and the session's commits since the client's last `SET LOCAL` of a token.
    pub client_commits: ClientCommits,
    /// The rows that the running commit increments.
    pending_increments: RowFilter,
    /// The session's last writes of each value, at least until they are replicated.
    own_writers: HashMap<Cell, [Option<CommitId>; WRITERS_PER_COLUMN]>,
    /// The size of `own_writers` after the last removal of replicated commits.
    pruned_count: usize,
    /// The values that the running commit writes.
    pending_cells: Vec<Cell>,
}

impl UnreadRows {
    /// Records that the client has set a token with its `commits`. With `is_new_client`, it has made no earlier ones.
    pub fn record_given_token(&mut self, commits: &ClientCommits, is_new_client: bool) {
        if is_new_client {
            (self.given_commits, self.client_commits) = Default::default();
            self.own_writers.retain(|_, writers| {
                *writers = writers.map(|writer| writer.filter(|&id| commits.contains_commit(id)));
                writers.iter().any(Option::is_some)
            });
        }
        self.given_commits.join_commits(commits);
        self.client_commits.join_commits(commits);
    }

    /// Adds the values that `mutations` overwrite in `unread_tables` to `earlier_reads`, if `seen` has commits of
    /// `node` that the session need not know.
    pub fn add_unread_values(
        &self,
        (mutations, unread_tables): (&[Mutation], &[TableId]),
        (node, replicated, seen): (NodeId, &VersionVector, &VersionVector),
        earlier_reads: &mut EarlierReads,
    ) {
        let mut known = replicated.clone();
        self.client_commits.extend_cut(&mut known);
        let limit_sequence = |(origin, sequence): (OriginId, u64)| {
            let limit =
                if origin.get_node() == node { known.get_sequence(origin) } else { sequence };
            (origin, sequence.min(limit))
        };
        let cut: VersionVector = seen.iter().map(limit_sequence).collect();
        if cut.covers(seen) {
            return;
        }
        let list_unread_operations =
            || list_operations(mutations).filter(|(schema, _)| unread_tables.contains(&schema.id));
        // Otherwise the session's second increment displaces another session's commit from the value's writers.
        let increments = list_unread_operations().flat_map(|(schema, operation)| {
            let row = identify_row(schema, operation);
            let increments =
                get_assignments(operation).iter().filter(|found| found.action.is_increment());
            increments.filter_map(move |&Assignment { column, .. }| {
                let own_increment = Some(self.own_writers.get(&(row, Some(column)))?[0]?);
                Some(ReadValue { row, column, own_increment })
            })
        });
        earlier_reads.add_repeated_increments(increments);
        let values = list_unread_operations().flat_map(|(schema, operation)| {
            let row = identify_row(schema, operation);
            let given_commits = self.given_commits.list_assignments(node, row);
            let given_commits = given_commits.filter(|&id| !cut.contains_commit(id)).collect_vec();
            // A column of the key stands for the existence of the row.
            let depends_on_row =
                matches!(operation, Operation::InsertIfAbsent { .. } | Operation::Upsert { .. });
            let key_column = depends_on_row.then(|| schema.columns[schema.primary_key[0]].id);
            let columns = schema.columns.iter().map(|column| column.id);
            columns
                .filter(move |&column| {
                    overwrites_column(operation, column) || Some(column) == key_column
                })
                .flat_map(move |column| {
                    let cells = [None, Some(column)].into_iter();
                    let writers = cells.filter_map(move |cell| self.own_writers.get(&(row, cell)));
                    let own_commits = writers.flatten().flatten();
                    // The session's own later write has replaced a given one as the writer of the value.
                    let is_replaced = |given: &CommitId| {
                        (own_commits.clone())
                            .any(|own| own.origin == given.origin && own.sequence >= given.sequence)
                    };
                    let given = given_commits.iter().copied().filter(|id| !is_replaced(id));
                    let given = given.collect_vec();
                    let commits = own_commits.copied().chain(given);
                    let entries = commits.unique().map(Some).pad_using(1, |_| None);
                    entries.map(move |own_increment| ReadValue { row, column, own_increment })
                })
        });
        earlier_reads.add_values(&cut, &cut, values.take(MAX_ENTRY_COUNT + 1).collect());
    }

    /// Records the start of a commit of `mutations`. `get_replicated` returns the replicated commits.
    pub fn start_commit(
        &mut self,
        mutations: &[Mutation],
        get_replicated: impl FnOnce() -> VersionVector,
    ) {
        if self.own_writers.len()
            >= (2 * self.pruned_count).clamp(MIN_PRUNED_ROW_COUNT, MAX_ROW_COUNT)
        {
            let replicated = get_replicated();
            self.own_writers.retain(|_, writers| {
                writers.iter().flatten().any(|&id| !replicated.contains_commit(id))
            });
            self.remove_own_writers(MAX_ROW_COUNT / 2);
            self.pruned_count = self.own_writers.len();
        }
        self.pending_cells.clear();
        self.pending_increments = list_operations(mutations)
            .filter(|(_, operation)| {
                get_assignments(operation).iter().any(|assignment| assignment.action.is_increment())
            })
            .map(|(schema, operation)| RowFilter::from_row(identify_row(schema, operation)))
            .fold(RowFilter::default(), RowFilter::join_rows);
        for (schema, operation) in list_operations(mutations).take(MAX_ROW_COUNT / 2) {
            let row = identify_row(schema, operation);
            let assignments = get_assignments(operation).iter();
            self.pending_cells.extend(assignments.map(|assignment| (row, Some(assignment.column))));
            if !matches!(operation, Operation::Update { .. } | Operation::Skip { .. }) {
                self.pending_cells.push((row, None));
            }
        }
    }

    pub fn measure_size(&self) -> usize {
        self.own_writers.capacity() * size_of::<(Cell, [Option<CommitId>; WRITERS_PER_COLUMN])>()
    }

    /// Forgets all but the `kept_count` values with the highest commit ids.
    pub fn remove_own_writers(&mut self, kept_count: usize) {
        if self.own_writers.len() > kept_count {
            let writers = std::mem::take(&mut self.own_writers).into_iter();
            self.own_writers = writers.k_largest_by_key(kept_count, |entry| entry.1[0]).collect();
        }
        self.own_writers.shrink_to_fit();
    }

    /// Records that the running commit has succeeded with `id`.
    pub fn finish_commit(&mut self, id: CommitId) {
        self.client_commits.add_commit(id, self.pending_increments);
        for cell in std::mem::take(&mut self.pending_cells) {
            let writers = self.own_writers.entry(cell).or_default();
            if writers[0] != Some(id) {
                *writers = [Some(id), writers[0]];
            }
        }
    }
}
