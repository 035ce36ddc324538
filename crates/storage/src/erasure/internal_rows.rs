//! Reads the internal tables that a [sweep](crate::conflicts::sweep) can name.
//!
//! After its first sweep such a table is a discarded generation, which has no resolved rows. So these
//! reads use only its operations: a key is present if a commit after the last sweep has inserted it.

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use rumordb_types::hash::hash_key;
use rumordb_types::{HashRange, SqlResult, TableId, VersionVector};

use super::{MARKER_TABLE_ID, REPLICATED_MARKER_TABLE_ID};
use crate::conflicts::DELETION_TABLE_ID;
use crate::conflicts::archive::ARCHIVE_TABLE_ID;
use crate::keys::{
    BatchSizer, MAX_KEY_BATCH_SIZE, OperationFilter, visit_in_replay_order, visit_operations,
};
use crate::operation::{Key, Row};
use crate::replica::{Replica, Table};

pub(crate) const SWEEPABLE_TABLE_IDS: [TableId; 4] =
    [DELETION_TABLE_ID, ARCHIVE_TABLE_ID, MARKER_TABLE_ID, REPLICATED_MARKER_TABLE_ID];

/// The rows of one of [`SWEEPABLE_TABLE_IDS`] at a cut.
pub(crate) struct InternalRows<'a> {
    table: &'a Table,
    hash_range: &'a HashRange,
    cut: &'a VersionVector,
    /// The frontiers of the table's sweeps in `cut`.
    swept: VersionVector,
}

impl Replica {
    /// Returns the rows of the internal table `id` at `cut`, if the replica has that table. Fails if it
    /// has discarded any of them (I6).
    pub(crate) fn find_internal_rows<'a>(
        &'a self,
        id: TableId,
        cut: &'a VersionVector,
    ) -> SqlResult<Option<InternalRows<'a>>> {
        self.check_cut(cut)?;
        let Some(rows) = self.find_stored_rows(id, cut) else { return Ok(None) };
        if rows.table.discarded.as_ref().is_some_and(|commits| !rows.swept.covers(commits)) {
            return Err(self.build_discarded_error(rows.table));
        }
        self.check_expiries(rows.table, cut).map(|()| Some(rows))
    }

    /// Returns those of the rows that the replica still stores.
    pub(super) fn find_stored_rows<'a>(
        &'a self,
        id: TableId,
        cut: &'a VersionVector,
    ) -> Option<InternalRows<'a>> {
        let (table, hash_range) = (self.tables.get(&id)?, &self.partition.hash_range);
        // The catalog at `cut` can cost a replay.
        let swept = match cut.covers(&self.catalog.sweep_commits) {
            true => self.catalog.find_drop(id).cloned(),
            false => self.build_catalog(cut).find_drop(id).cloned(),
        };
        Some(InternalRows { table, hash_range, cut, swept: swept.unwrap_or_default() })
    }
}

impl InternalRows<'_> {
    fn build_filter(&self) -> OperationFilter<'_> {
        OperationFilter { within: Some(self.cut), outside: Some(&self.swept), ..Default::default() }
    }

    /// Returns whether each of `keys` is present.
    pub fn contains_keys(&self, keys: &[Key]) -> SqlResult<Vec<bool>> {
        let mut present_keys = BTreeSet::new();
        BatchSizer::default().process_keys(&self.table.schema, keys.iter().cloned(), |batch| {
            visit_operations(self.table, batch, &self.build_filter(), |chunk| {
                let inserts =
                    chunk.operations.iter().filter(|found| found.run.first.action.has_row());
                present_keys.extend(inserts.map(|found| batch.keys[found.key_index].clone()));
                Ok(())
            })
        })?;
        Ok(keys.iter().map(|key| present_keys.contains(key)).collect())
    }

    /// Returns the last inserted row of each of `keys` that is present.
    pub fn read_rows(&self, keys: Vec<Key>) -> SqlResult<Vec<Row>> {
        let mut rows = BTreeMap::new();
        BatchSizer::default().process_keys(&self.table.schema, keys, |batch| {
            visit_in_replay_order(self.table, batch, &self.build_filter(), |operation| {
                if operation.provenance.action.has_row() {
                    rows.insert(batch.keys[operation.key_index].clone(), operation.row);
                }
                Ok(())
            })
        })?;
        Ok(rows.into_values().collect())
    }

    /// Passes the keys of the operations in the replica's hash range to `visit_key`, some repeatedly.
    pub fn visit_keys(&self, mut visit_key: impl FnMut(Key) -> SqlResult<()>) -> SqlResult<()> {
        for segment in self.table.segments.iter().filter(|segment| segment.has_operations()) {
            let rows = segment.commits.find_rows_between(&self.swept, self.cut)?;
            for row_indices in &rows.iter().chunks(MAX_KEY_BATCH_SIZE) {
                let keys = segment.read_keys(&row_indices.collect_vec())?.into_iter();
                keys.filter(|key| self.hash_range.contains(&hash_key(&key[..1])))
                    .try_for_each(&mut visit_key)?;
            }
        }
        Ok(())
    }

    /// Returns whether the table has an operation outside `commits`.
    pub fn has_rows_outside(&self, commits: &VersionVector) -> SqlResult<bool> {
        let mut outside = self.swept.clone();
        outside.join(commits);
        let segments = self.table.segments.iter().filter(|segment| segment.has_operations());
        let rows = segments.map(|segment| segment.commits.find_rows_between(&outside, self.cut));
        rows.process_results(|mut rows| rows.any(|rows| !rows.is_empty()))
    }
}
