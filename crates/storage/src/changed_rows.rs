//! The rows in which cuts of a table can differ, for readers that keep rows between queries.
//!
//! The row of a key at a cut depends only on the key's operations in that cut, and on the expiries
//! in it. Let a *floor* be a vector that two cuts both cover, and let a replica hold both cuts. If
//! all operations of a key in that replica are in the floor, the key has the same row at both cuts.
//! Neither cut needs to precede the other.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;

use itertools::Itertools;
use rumordb_segment::Segment;
use rumordb_types::{
    CommitId, OriginId, PartitionId, SqlResult, TableId, TableSchema, Value, VersionVector,
};
use serde::{Deserialize, Serialize};

use crate::Storage;
use crate::operation::{Key, Row};
use crate::replica::Replica;
use crate::row_cache::RowSource;

/// A few keys can have many recent operations, so this many are read for each permitted key.
const MAX_OPERATIONS_PER_KEY: usize = 16;

/// The cuts that cover `floor` and that `ceiling` covers.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CutRange {
    /// The commits that all cuts of the range hold.
    pub floor: VersionVector,
    /// The commits that any cut of the range may hold.
    pub ceiling: VersionVector,
}

/// The keys whose rows may differ between the cuts of `range`. No other key's row does.
#[derive(Clone, Debug)]
pub struct ChangedRows {
    /// Contains the cut of `rows`.
    pub range: CutRange,
    /// Each key with its row, or with `None` if it has none at the cut.
    pub rows: Vec<(Vec<Value>, Option<Vec<Value>>)>,
    /// The cuts of `range` within these bounds have the same `rows`.
    pub bounds: SequenceBounds,
}

/// For each origin that has recently written a table, the sequences with which a cut holds the same
/// of those operations as a given cut. The commits of other origins do not matter to that table.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct SequenceBounds(BTreeMap<OriginId, RangeInclusive<u64>>);

impl SequenceBounds {
    /// Returns whether `cut` is within the bounds.
    pub fn contains_cut(&self, cut: &VersionVector) -> bool {
        self.0.iter().all(|(&origin, sequences)| sequences.contains(&cut.get_sequence(origin)))
    }

    /// Removes the cuts that are outside `other`.
    pub fn intersect_bounds(&mut self, other: &Self) {
        other.0.iter().for_each(|(&origin, sequences)| self.restrict_origin(origin, sequences));
    }

    /// Removes the cuts that differ from `cut` in whether they hold `commit`.
    fn add_commit(&mut self, commit: CommitId, cut: &VersionVector) {
        let sequences = match cut.contains_commit(commit) {
            true => commit.sequence..=u64::MAX,
            false => 0..=commit.sequence - 1,
        };
        self.restrict_origin(commit.origin, &sequences);
    }

    fn restrict_origin(&mut self, origin: OriginId, sequences: &RangeInclusive<u64>) {
        let own = self.0.entry(origin).or_insert(0..=u64::MAX);
        *own = *own.start().max(sequences.start())..=*own.end().min(sequences.end());
    }
}

impl CutRange {
    /// Returns the range that contains only `cut`.
    pub fn from_cut(cut: &VersionVector) -> Self {
        Self { floor: cut.clone(), ceiling: cut.clone() }
    }

    /// Widens the range until it contains `cut`.
    pub fn add_cut(&mut self, cut: &VersionVector) {
        self.floor.meet(cut);
        self.ceiling.join(cut);
    }

    /// Returns whether every cut of `other` is in this range.
    pub fn contains_range(&self, other: &Self) -> bool {
        other.floor.covers(&self.floor) && self.ceiling.covers(&other.ceiling)
    }
}

impl Replica {
    /// Returns whether the expiries of `table` may remove different rows at the cuts of `range`.
    pub fn has_expiry_changes(&self, table: TableId, range: &CutRange) -> bool {
        // An erasure can change what the expiries do.
        let count_expiries = |vector| match self.list_expiries(table, vector).len() {
            0 => 0,
            count => count + self.erasures.list_commits(vector).count(),
        };
        count_expiries(&range.floor) < count_expiries(&range.ceiling)
    }
}

impl Storage {
    /// Returns the rows at `cut` that may differ from those at another cut which covers `floor`.
    /// Returns `None` if there are more than `max_key_count`, or if an expiry may have removed rows.
    pub fn read_changes(
        &self,
        partition: PartitionId,
        schema: &TableSchema,
        floor: &VersionVector,
        cut: &VersionVector,
        max_key_count: usize,
    ) -> SqlResult<Option<ChangedRows>> {
        let replica = self.get_replica(partition)?;
        let mut range = CutRange { floor: floor.clone(), ceiling: replica.vector.clone() };
        range.floor.meet(cut);
        let mut bounds = SequenceBounds::default();
        let Some(table) = replica.find_readable_table(schema.id, cut)? else {
            return Ok(Some(ChangedRows { range, rows: Vec::new(), bounds }));
        };
        if replica.has_expiry_changes(schema.id, &range) {
            return Ok(None);
        }
        let (mut keys, mut operation_count) = (BTreeMap::<_, Vec<_>>::new(), 0);
        for segment in table.segments.iter().filter(|segment| segment.has_operations()) {
            let row_indices = segment.commits.find_rows_outside(&range.floor)?;
            operation_count += row_indices.len() as usize;
            if operation_count > max_key_count * MAX_OPERATIONS_PER_KEY {
                return Ok(None);
            } else if !row_indices.is_empty() {
                let row_indices = row_indices.iter().collect_vec();
                let provenances = segment.commits.read_provenances(&row_indices)?;
                for (key, provenance) in
                    segment.read_keys(&row_indices)?.into_iter().zip_eq(provenances)
                {
                    keys.entry(key).or_default().push(provenance.commit.id);
                    bounds.add_commit(provenance.commit.id, cut);
                }
            }
        }
        let rows = match keys.len() {
            0 => Vec::new(),
            key_count if key_count > max_key_count => return Ok(None),
            _ => self.read_changed_rows(&replica, schema, &keys, &range, cut)?,
        };
        Ok(Some(ChangedRows { range, rows: keys.into_keys().zip(rows).collect(), bounds }))
    }

    /// Returns the rows at `cut` of `keys`, each of which has its commits outside the floor of `range`.
    fn read_changed_rows(
        &self,
        replica: &Replica,
        schema: &TableSchema,
        keys: &BTreeMap<Key, Vec<CommitId>>,
        range: &CutRange,
        cut: &VersionVector,
    ) -> SqlResult<Vec<Option<Row>>> {
        let (partition, erasures) = (replica.partition.id, &replica.erasures);
        if !replica.list_expiries(schema.id, &range.ceiling).is_empty()
            || erasures.list_unfinished_commits(&range.ceiling).next().is_some()
        {
            return self.read_rows(partition, schema, &keys.keys().cloned().collect_vec(), cut);
        }
        let erasure_count = erasures.list_commits(&range.ceiling).count();
        let source = RowSource { partition, schema: schema.clone(), erasure_count };
        let is_in_range =
            |other: &VersionVector| other.covers(&range.floor) && range.ceiling.covers(other);
        let time = self.clock.get_unix_microseconds();
        let mut rows =
            self.row_cache.lock().find_rows(&source, keys.iter(), cut, is_in_range, time);
        let missing_keys = keys.keys().zip(&rows).filter(|(_, row)| row.is_none());
        let missing_keys = missing_keys.map(|(key, _)| key.clone()).collect_vec();
        if !missing_keys.is_empty() {
            let new_rows = self.read_rows(partition, schema, &missing_keys, cut)?;
            self.row_cache.lock().insert_rows(source, missing_keys, &new_rows, cut);
            let missing_rows = rows.iter_mut().filter(|row| row.is_none());
            missing_rows.zip_eq(new_rows).for_each(|(row, new_row)| *row = Some(new_row));
        }
        Ok(rows.into_iter().flatten().collect())
    }

    /// Returns the number of erasures that the replica of `partition` holds in `cut`, or at all.
    pub fn count_erasures(
        &self,
        partition: PartitionId,
        cut: Option<&VersionVector>,
    ) -> SqlResult<usize> {
        let replica = self.get_replica(partition)?;
        Ok(replica.erasures.list_commits(cut.unwrap_or(&replica.vector)).count())
    }

    /// Returns the stored segments that a scan of the newest rows of a table would read.
    pub fn list_scanned_segments(
        &self,
        partition: PartitionId,
        schema: &TableSchema,
    ) -> SqlResult<Vec<Arc<Segment>>> {
        let replica = self.get_replica(partition)?;
        (replica.tables.get(&schema.id).into_iter().flat_map(|table| table.segments.iter()))
            .filter(|segment| segment.count_current_rows() > 0)
            .map(|segment| segment.data.add_missing_columns(schema))
            .collect()
    }
}
