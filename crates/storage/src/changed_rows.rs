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
use rumordb_types::provenance::CommitHeader;
use rumordb_types::{
    CommitId, HybridTimestamp, OriginId, PartitionId, SqlResult, TableId, TableSchema, Value,
    VersionVector,
};
use serde::{Deserialize, Serialize};

use crate::Storage;
use crate::operation::{Key, Row};
use crate::replica::{Replica, Table};
use crate::row_cache::{RowRequest, RowSource};

/// A few keys can have many recent operations, so this many are read for each permitted key.
const MAX_OPERATIONS_PER_KEY: usize = 16;
/// An alternative row costs a read of its own, so more changed keys than this get none.
const MAX_ALTERNATIVE_COUNT: usize = 256;

/// The commit of each operation of some keys.
pub(crate) type KeyCommits = BTreeMap<Key, Vec<(HybridTimestamp, CommitId)>>;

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
    /// The cuts of `range` within these bounds have the same `rows`, except for `alternatives`.
    pub bounds: SequenceBounds,
    /// At most one for each key, with its index in `rows`.
    pub alternatives: Vec<(usize, AlternativeRow)>,
}

/// The row of a key at the cuts that differ from a given cut in whether they hold `commit`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AlternativeRow {
    /// The commit of the key in which cuts of about the same time most probably differ.
    pub commit: CommitId,
    /// It is `None` if the key has no row at those cuts.
    pub row: Option<Vec<Value>>,
}

impl AlternativeRow {
    /// Returns whether this is the row at `other_cut`, if it is an alternative to the row at `cut`.
    pub fn applies_to(&self, cut: &VersionVector, other_cut: &VersionVector) -> bool {
        cut.contains_commit(self.commit) != other_cut.contains_commit(self.commit)
    }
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

    /// Returns the range of the cuts that are also in `other`.
    pub fn intersect_range(mut self, other: Self) -> Self {
        self.floor.join(&other.floor);
        self.ceiling.meet(&other.ceiling);
        self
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

    /// Returns `None` if the rows of the table depend on more than the operations of their keys.
    pub(crate) fn find_row_source(&self, schema: &TableSchema) -> Option<RowSource> {
        let is_cacheable = self.list_expiries(schema.id, &self.vector).is_empty()
            && self.erasures.list_unfinished_commits(&self.vector).next().is_none();
        is_cacheable.then(|| RowSource {
            partition: self.partition.id,
            schema: schema.clone(),
            erasure_count: self.erasures.list_commits(&self.vector).count(),
        })
    }
}

/// Returns the keys of `table` that have commits outside `floor`, unless they exceed `max_key_count`.
pub(crate) fn list_key_commits(
    table: &Table,
    floor: &VersionVector,
    max_key_count: usize,
) -> SqlResult<Option<KeyCommits>> {
    let (mut keys, mut operation_count) = (KeyCommits::new(), 0);
    for segment in table.segments.iter().filter(|segment| segment.has_operations()) {
        let row_indices = segment.commits.find_rows_outside(floor)?;
        operation_count += row_indices.len() as usize;
        if operation_count > max_key_count * MAX_OPERATIONS_PER_KEY {
            return Ok(None);
        } else if !row_indices.is_empty() {
            let row_indices = row_indices.iter().collect_vec();
            let provenances = segment.commits.read_provenances(&row_indices)?;
            for (key, provenance) in
                segment.read_keys(&row_indices)?.into_iter().zip_eq(provenances)
            {
                let CommitHeader { timestamp, id, .. } = provenance.commit;
                keys.entry(key).or_default().push((timestamp, id));
            }
        }
    }
    Ok((keys.len() <= max_key_count).then_some(keys))
}

/// Returns the oldest of the `commits` of a key that `cut` lacks, or else the newest. A cut must be able
/// to gain or lose it without any other of them.
fn choose_inverted_commit(
    commits: &[(HybridTimestamp, CommitId)],
    cut: &VersionVector,
) -> Option<CommitId> {
    let oldest_missing = commits.iter().filter(|(_, id)| !cut.contains_commit(*id)).min();
    let &(_, commit) = oldest_missing.or(commits.iter().max())?;
    let cut_sequence = cut.get_sequence(commit.origin);
    let other_sequences = match cut.contains_commit(commit) {
        true => commit.sequence + 1..cut_sequence + 1,
        false => cut_sequence + 1..commit.sequence,
    };
    let is_affected =
        |id: &CommitId| id.origin == commit.origin && other_sequences.contains(&id.sequence);
    (!commits.iter().any(|(_, id)| is_affected(id))).then_some(commit)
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
        let (mut bounds, mut alternatives) = (SequenceBounds::default(), Vec::new());
        let Some(table) = replica.find_readable_table(schema.id, cut)? else {
            return Ok(Some(ChangedRows { range, rows: Vec::new(), bounds, alternatives }));
        };
        if replica.has_expiry_changes(schema.id, &range) {
            return Ok(None);
        }
        let Some(keys) = list_key_commits(&table, &range.floor, max_key_count)? else {
            return Ok(None);
        };
        if keys.is_empty() {
            return Ok(Some(ChangedRows { range, rows: Vec::new(), bounds, alternatives }));
        }
        let mut requests = (keys.iter())
            .map(|(key, commits)| RowRequest { key, commits, inverted_commit: None })
            .collect_vec();
        let source = replica.find_row_source(schema);
        let has_alternatives = source.is_some() && keys.len() <= MAX_ALTERNATIVE_COUNT;
        if has_alternatives {
            requests.extend_from_within(..);
            for request in &mut requests[keys.len()..] {
                request.inverted_commit = choose_inverted_commit(request.commits, cut);
            }
        }
        let mut rows = match source {
            Some(source) => self.read_cached_rows(source, &requests, &range, cut)?,
            None => self.read_rows(partition, schema, &keys.keys().cloned().collect_vec(), cut)?,
        };
        let last_requests = &requests[requests.len() - keys.len()..];
        for (index, row) in rows.split_off(keys.len()).into_iter().enumerate() {
            let commit = last_requests[index].inverted_commit;
            alternatives.extend(commit.map(|commit| (index, AlternativeRow { commit, row })));
        }
        for RowRequest { commits, inverted_commit, .. } in last_requests {
            let commits = commits.iter().filter(|(_, id)| Some(*id) != *inverted_commit);
            commits.for_each(|&(_, id)| bounds.add_commit(id, cut));
        }
        let rows = keys.into_keys().zip(rows).collect();
        Ok(Some(ChangedRows { range, rows, bounds, alternatives }))
    }

    /// Answers `requests`, which have the commits outside the floor of `range`, at `cut`.
    pub(crate) fn read_cached_rows(
        &self,
        source: RowSource,
        requests: &[RowRequest],
        range: &CutRange,
        cut: &VersionVector,
    ) -> SqlResult<Vec<Option<Row>>> {
        let is_in_range =
            |other: &VersionVector| other.covers(&range.floor) && range.ceiling.covers(other);
        let time = self.clock.get_unix_microseconds();
        let mut rows = self.row_cache.lock().find_rows(&source, requests, cut, is_in_range, time);
        let missing_indices = rows.iter().positions(Option::is_none);
        for (commit, indices) in
            missing_indices.into_group_map_by(|&index| requests[index].inverted_commit)
        {
            let mut cut = cut.clone();
            if let Some(commit @ CommitId { origin, sequence }) = commit {
                let sequence = sequence - u64::from(cut.contains_commit(commit));
                cut.remove_origin(origin);
                cut.advance_origin(origin, sequence);
            }
            let keys = indices.iter().map(|&index| requests[index].key.clone()).collect_vec();
            let new_rows = self.read_rows(source.partition, &source.schema, &keys, &cut)?;
            self.row_cache.lock().insert_rows(source.clone(), keys, &new_rows, &cut);
            indices.into_iter().zip(new_rows).for_each(|(index, row)| rows[index] = Some(row));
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
