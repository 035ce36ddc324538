//! The rows that [`crate::Storage::read_changes`] has recently computed.
//!
//! Every node asks an owner for the same changed keys many times a second, each time at another cut.
//! The row of a key is the same at two cuts that hold the same of its operations, so it is computed once.

use std::collections::HashMap;
use std::sync::Arc;

use rumordb_types::provenance::measure_values;
use rumordb_types::{CommitId, HybridTimestamp, PartitionId, TableSchema, VersionVector};

use crate::operation::{Key, Row};

/// The cache is emptied once it is this old or this large. Refilling it costs one uncached read.
const RETENTION_MICROSECONDS: u64 = 10_000_000;
const MAX_BYTE_COUNT: usize = 4 << 20;
/// The number of rows of one key, each at a cut with other operations.
const MAX_VERSION_COUNT: usize = 4;
const ESTIMATED_BYTES_PER_VERSION: usize = 128;
const ESTIMATED_BYTES_PER_ORIGIN: usize = 16;

/// All that a row depends on beside the operations of its key. The table must have no expiry, and the
/// replica no unfinished erasure, because both remove operations.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct RowSource {
    pub partition: PartitionId,
    pub schema: TableSchema,
    pub erasure_count: usize,
}

/// Asks for the row of `key` at a cut.
#[derive(Clone, Copy)]
pub(crate) struct RowRequest<'a> {
    pub key: &'a Key,
    /// The commits of `key` outside a floor that the cut covers.
    pub commits: &'a [(HybridTimestamp, CommitId)],
    /// If set, the row has this commit if the cut lacks it, and otherwise lacks it.
    pub inverted_commit: Option<CommitId>,
}

impl RowRequest<'_> {
    /// Returns whether `other_cut` holds just those of the commits that the requested row at `cut` has.
    pub fn matches_cut(&self, cut: &VersionVector, other_cut: &VersionVector) -> bool {
        self.commits.iter().all(|&(_, id)| {
            let differs = other_cut.contains_commit(id) != cut.contains_commit(id);
            differs == (Some(id) == self.inverted_commit)
        })
    }
}

/// The row of a key at a cut, or `None` if it has none.
type RowVersion = (Arc<VersionVector>, Option<Row>);

#[derive(Debug, Default)]
pub(crate) struct RowCache {
    tables: HashMap<RowSource, HashMap<Key, Vec<RowVersion>>>,
    byte_count: usize,
    /// When it was last emptied, in microseconds since the Unix epoch.
    start_time: u64,
}

impl RowCache {
    /// Returns the row of each of `requests`, if the cache has it.
    ///
    /// `is_in_range` must hold only for the cuts that cover the floor of the requests, and that have no
    /// commit of their keys outside that floor but the listed ones.
    pub fn find_rows(
        &mut self,
        source: &RowSource,
        requests: &[RowRequest],
        cut: &VersionVector,
        is_in_range: impl Fn(&VersionVector) -> bool,
        unix_microseconds: u64,
    ) -> Vec<Option<Option<Row>>> {
        if self.start_time.abs_diff(unix_microseconds) > RETENTION_MICROSECONDS {
            *self = Self { start_time: unix_microseconds, ..Self::default() };
        }
        let table = self.tables.get(source);
        // The rows of one read share their cut, whose comparison passes over all origins.
        let mut range_results = HashMap::new();
        let find_row = |request: &RowRequest| {
            let (_, row) = table?.get(request.key)?.iter().rfind(|(other_cut, _)| {
                request.matches_cut(cut, other_cut)
                    && *range_results
                        .entry(Arc::as_ptr(other_cut))
                        .or_insert_with(|| is_in_range(other_cut))
            })?;
            Some(row.clone())
        };
        requests.iter().map(find_row).collect()
    }

    /// Adds the `rows` of `keys` at `cut`, unless they exceed the capacity.
    pub fn insert_rows(
        &mut self,
        source: RowSource,
        keys: Vec<Key>,
        rows: &[Option<Row>],
        cut: &VersionVector,
    ) {
        let values = keys.iter().chain(rows.iter().flatten());
        let byte_count = values.map(|values| measure_values(values)).sum::<usize>()
            + keys.len() * ESTIMATED_BYTES_PER_VERSION
            + cut.iter().count() * ESTIMATED_BYTES_PER_ORIGIN;
        if byte_count > MAX_BYTE_COUNT {
            return;
        } else if self.byte_count + byte_count > MAX_BYTE_COUNT {
            *self = Self { start_time: self.start_time, ..Self::default() };
        }
        self.byte_count += byte_count;
        let (table, cut) = (self.tables.entry(source).or_default(), Arc::new(cut.clone()));
        for (key, row) in keys.into_iter().zip(rows) {
            let versions = table.entry(key).or_default();
            versions.drain(..versions.len().saturating_sub(MAX_VERSION_COUNT - 1));
            versions.push((cut.clone(), row.clone()));
        }
    }
}

#[cfg(test)]
mod tests {
    use rumordb_types::{Distribution, OriginId, TableId, Value};

    use super::*;

    #[test]
    fn row_serves_only_the_cuts_with_the_same_commits_of_its_key() {
        let schema = TableSchema {
            id: TableId(1),
            name: "items".into(),
            columns: Vec::new(),
            primary_key: Vec::new(),
            distribution: Distribution::Replicated,
        };
        let source = RowSource { partition: PartitionId(0), schema, erasure_count: 0 };
        let (origin, key) = (OriginId(1), vec![Value::Integer(7)]);
        let build_cut = |sequence| VersionVector::from_iter([(origin, sequence)]);
        let build_row = |sequence| Some(vec![Value::Integer(sequence as i64)]);
        let mut cache = RowCache::default();
        for sequence in [12, 25] {
            let (keys, rows) = (vec![key.clone()], [build_row(sequence)]);
            cache.insert_rows(source.clone(), keys, &rows, &build_cut(sequence));
        }
        let mut find_row = |source: &RowSource, floor, sequence, time| {
            let commits = [10, 20, 30].into_iter().filter(|&sequence| sequence > floor);
            let commits =
                commits.map(|sequence| (HybridTimestamp(0), CommitId { origin, sequence }));
            let commits = &Vec::from_iter(commits);
            let is_in_range = |cut: &VersionVector| cut.covers(&build_cut(floor));
            let requests = [RowRequest { key: &key, commits, inverted_commit: None }];
            cache.find_rows(source, &requests, &build_cut(sequence), is_in_range, time).remove(0)
        };
        let rows = [9, 10, 19, 20, 29, 30].map(|sequence| find_row(&source, 5, sequence, 0));
        let expected = [None, Some(12), Some(12), Some(25), Some(25), None];
        assert_eq!(rows, expected.map(|sequence| sequence.map(build_row)));
        assert_eq!(find_row(&source, 30, 35, 0), None);
        assert_eq!(find_row(&RowSource { erasure_count: 1, ..source.clone() }, 5, 20, 0), None);
        assert_eq!(find_row(&source, 5, 20, RETENTION_MICROSECONDS + 1), None);
    }
}
