//! The rows in which cuts of a table can differ, for readers that keep rows between queries.
//!
//! The row of a key at a cut depends only on the key's operations in that cut, and on the expiries
//! in it. Let a *floor* be a vector that two cuts both cover, and let a replica hold both cuts. If
//! all operations of a key in that replica are in the floor, the key has the same row at both cuts.
//! Neither cut needs to precede the other.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;

use itertools::Itertools;
use rumordb_segment::Segment;
use rumordb_types::{
    CommitId, OriginId, PartitionId, SqlResult, TableId, TableSchema, Value, VersionVector,
};
use serde::{Deserialize, Serialize};

use crate::Storage;
use crate::replica::Replica;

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
        let (mut keys, mut operation_count) = (BTreeSet::new(), 0);
        for segment in table.segments.iter().filter(|segment| segment.has_operations()) {
            let row_indices = segment.commits.find_rows_outside(&range.floor)?;
            operation_count += row_indices.len() as usize;
            if operation_count > max_key_count * MAX_OPERATIONS_PER_KEY {
                return Ok(None);
            } else if !row_indices.is_empty() {
                let row_indices = row_indices.iter().collect_vec();
                keys.extend(segment.read_keys(&row_indices)?);
                for provenance in segment.commits.read_provenances(&row_indices)? {
                    bounds.add_commit(provenance.commit.id, cut);
                }
            }
        }
        let keys = keys.into_iter().collect_vec();
        let rows = match keys.len() {
            0 => Vec::new(),
            key_count if key_count > max_key_count => return Ok(None),
            _ => self.read_rows(partition, schema, &keys, cut)?,
        };
        Ok(Some(ChangedRows { range, rows: keys.into_iter().zip(rows).collect(), bounds }))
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
