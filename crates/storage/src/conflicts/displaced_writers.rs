//! Tracks the commits that have contributed to a value, but that its [`KeyState`] no longer names.
//!
//! An increment can displace an earlier writer of its column, whether that has assigned or incremented it.
//! A conflict then lists the sum, and names only the remaining writers.

use std::collections::BTreeMap;

use rumordb_types::{Assignment, ColumnId, CommitId, TableSchema};

use crate::operation::Provenance;
use crate::replay::{KeyState, ReplayConflict};

/// The displaced writers of the row of one key.
#[derive(Clone, Default)]
pub(super) struct DisplacedWriters {
    inserter: Option<CommitId>,
    columns: BTreeMap<ColumnId, ColumnWriters>,
}

/// The updates that have contributed to the value of one column.
#[derive(Clone, Default)]
struct ColumnWriters {
    named: Vec<CommitId>,
    displaced: Vec<CommitId>,
}

impl DisplacedWriters {
    /// Returns those of the values that the next operation overwrites with `conflict`.
    pub fn list_losers(&self, schema: &TableSchema, conflict: &ReplayConflict) -> Vec<CommitId> {
        let values = conflict.lost_values.iter().filter(|_| !conflict.losers.is_empty());
        let columns = values.filter_map(|(index, _)| self.columns.get(&schema.columns[*index].id));
        columns.flat_map(|writers| &writers.displaced).copied().collect()
    }

    /// Returns those of the values that have one of `commits` as a named writer.
    pub fn list_predecessors(&self, commits: &[CommitId]) -> Vec<CommitId> {
        let columns = self.columns.values();
        columns
            .filter(|writers| writers.named.iter().any(|writer| commits.contains(writer)))
            .flat_map(|writers| &writers.displaced)
            .copied()
            .collect()
    }

    /// Records an operation, after which the key has `state`.
    pub fn add_operation(
        &mut self,
        Provenance { commit, action, .. }: &Provenance,
        state: &KeyState,
    ) {
        if self.inserter != state.get_inserter() {
            *self = Self { inserter: state.get_inserter(), columns: BTreeMap::new() };
        }
        let assignments = action.get_assignments().filter(|_| state.row.is_some());
        for Assignment { column, action } in assignments.unwrap_or_default() {
            let writers = state.get_writers(*column);
            let ColumnWriters { named, displaced } = self.columns.entry(*column).or_default();
            if !action.is_increment() && writers == [commit.id] {
                displaced.clear();
            } else {
                displaced.extend(named.iter().filter(|writer| !writers.contains(writer)));
            }
            // The state names the inserter as long as the row exists.
            named.clear();
            named.extend(
                writers
                    .iter()
                    .filter(|&&writer| writer == commit.id || Some(writer) != self.inserter),
            );
        }
    }
}
