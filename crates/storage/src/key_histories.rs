//! The rows of recently changed keys at all cuts of a range, so that a reader needs no call for its cut.
//!
//! The row of a key depends only on which of its commits a cut holds (`changed_rows`). A cut holds a prefix
//! of each origin, so a key with few recent commits has few possible rows.

use std::collections::HashMap;

use itertools::Itertools;
use rumordb_types::provenance::measure_values;
use rumordb_types::{
    CommitId, HybridTimestamp, PartitionId, SqlResult, TableSchema, Value, VersionVector,
};
use serde::{Deserialize, Serialize};

use crate::Storage;
use crate::changed_rows::{CutRange, list_key_commits};
use crate::operation::Row;
use crate::row_cache::RowRequest;

/// A key with more possible subsets of its commits gets only the versions of their timestamp order.
const MAX_SUBSET_COUNT: usize = 16;
/// Each distinct subset of commits costs a read of its own.
const MAX_READ_COUNT: usize = 256;
const ESTIMATED_BYTES_PER_VERSION: usize = 160;

/// The rows of one key at the cuts that cover a floor.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct KeyHistory {
    /// The ascending commits of the key outside the floor.
    commits: Vec<CommitId>,
    /// Each has the last of those commits that its cuts hold of each origin, and their row.
    versions: Vec<(VersionVector, Option<Row>)>,
}

/// The keys whose rows may differ among the cuts of `range`. No other key's row does.
#[derive(Clone, Debug)]
pub struct KeyHistories {
    /// Its ceiling is what the replica holds.
    pub range: CutRange,
    /// Each key with its history above the floor of `range`.
    pub keys: Vec<(Vec<Value>, KeyHistory)>,
}

impl KeyHistory {
    /// Returns the history of a key that has `row` at the floor, and no later commit.
    pub fn from_row(row: Option<Row>) -> Self {
        Self { commits: Vec::new(), versions: vec![(VersionVector::default(), row)] }
    }

    /// Returns the ascending commits outside the floor.
    pub fn get_commits(&self) -> &[CommitId] {
        &self.commits
    }

    /// Returns the row at `cut`, if that version is known. `cut` must cover the floor, and have no
    /// commit of the key that the history lacks.
    pub fn find_row(&self, cut: &VersionVector) -> Option<&Option<Row>> {
        let version = self.identify_version(|commit| cut.contains_commit(commit));
        self.versions.iter().rfind(|(other, _)| *other == version).map(|(_, row)| row)
    }

    /// Returns whether its commits have changed one of the columns of its rows.
    pub fn has_different_rows(&self) -> bool {
        !self.versions.iter().map(|(_, row)| row).all_equal()
    }

    /// Adds the commits and versions of `other`, whose floor is `other_floor`. This history must have
    /// all commits of the key that are in `other_floor` and outside its own `floor`.
    pub fn merge_history(
        &mut self,
        floor: &VersionVector,
        mut other: Self,
        other_floor: &VersionVector,
    ) {
        other.raise_floor(floor);
        self.commits = self.commits.iter().merge(&other.commits).dedup().copied().collect();
        for (commits, row) in other.versions {
            let version = self.identify_version(|commit| {
                commits.contains_commit(commit) || other_floor.contains_commit(commit)
            });
            if !self.versions.iter().rev().any(|(known, _)| *known == version) {
                self.versions.push((version, row));
            }
        }
    }

    /// Removes the commits in `floor`, and the versions that lack one of them.
    pub fn raise_floor(&mut self, floor: &VersionVector) {
        let required = self.identify_version(|commit| floor.contains_commit(commit));
        if !required.is_empty() {
            self.commits.retain(|&commit| !floor.contains_commit(commit));
            self.versions.retain(|(version, _)| version.covers(&required));
            for (version, _) in &mut self.versions {
                let is_later = |&(origin, sequence): &_| sequence > floor.get_sequence(origin);
                *version = version.iter().filter(is_later).collect();
            }
        }
    }

    /// Replaces each row by the result of `convert_row`. Returns `None` if that does.
    pub fn convert_rows(&self, convert_row: impl Fn(&[Value]) -> Option<Row>) -> Option<Self> {
        let convert_version = |(version, row): &(VersionVector, Option<Row>)| match row {
            Some(row) => Some((version.clone(), Some(convert_row(row)?))),
            None => Some((version.clone(), None)),
        };
        let versions = self.versions.iter().map(convert_version).collect::<Option<_>>()?;
        Some(Self { commits: self.commits.clone(), versions })
    }

    /// Returns about the bytes that the history takes.
    pub fn estimate_size(&self) -> usize {
        let rows = self.versions.iter().flat_map(|(_, row)| row);
        rows.map(|row| measure_values(row)).sum::<usize>()
            + self.versions.len() * ESTIMATED_BYTES_PER_VERSION
    }

    fn identify_version(&self, contains_commit: impl Fn(CommitId) -> bool) -> VersionVector {
        let last_commits =
            self.commits.chunk_by(|one, other| one.origin == other.origin).filter_map(|commits| {
                commits[..commits.partition_point(|&commit| contains_commit(commit))].last()
            });
        last_commits.map(|commit| (commit.origin, commit.sequence)).collect()
    }
}

/// Returns the subsets of the `commits` of a key that a cut can hold, or the most probable ones.
fn list_versions(commits: &[(HybridTimestamp, CommitId)]) -> Vec<VersionVector> {
    let sequences = commits.iter().map(|(_, commit)| (commit.origin, commit.sequence)).unique();
    let sequences = sequences.into_group_map().into_iter().sorted().collect_vec();
    let subset_count = (sequences.iter())
        .fold(1_usize, |count, (_, sequences)| count.saturating_mul(sequences.len() + 1));
    if subset_count <= MAX_SUBSET_COUNT {
        let prefixes = sequences.iter().map(|(origin, sequences)| {
            [0].iter().chain(sequences).map(|&sequence| (*origin, sequence))
        });
        return prefixes.multi_cartesian_product().map(VersionVector::from_iter).collect();
    }
    let mut versions = vec![VersionVector::default()];
    for (_, commit) in commits.iter().sorted().take(MAX_READ_COUNT + 1) {
        let mut version = versions[versions.len() - 1].clone();
        version.advance_origin(commit.origin, commit.sequence);
        versions.push(version);
    }
    versions.dedup();
    versions
}

impl Storage {
    /// Returns the histories of the keys that have commits outside `floor`, which the replica must hold.
    /// Returns `None` if there are more than `max_key_count` of them or too many versions, and if an
    /// expiry or an erasure is outside `floor`.
    pub fn read_histories(
        &self,
        partition: PartitionId,
        schema: &TableSchema,
        floor: &VersionVector,
        max_key_count: usize,
    ) -> SqlResult<Option<KeyHistories>> {
        let replica = self.get_replica(partition)?;
        let range = CutRange { floor: floor.clone(), ceiling: replica.vector.clone() };
        let Some(table) = replica.find_readable_table(schema.id, floor)? else {
            return Ok(Some(KeyHistories { range, keys: Vec::new() }));
        };
        if replica.has_expiry_changes(schema.id, &range)
            || replica.erasures.list_commits(&range.ceiling).any(|id| !floor.contains_commit(id))
            || !floor.covers(&replica.erasures.join_frontiers(&range.ceiling))
        {
            return Ok(None);
        }
        let Some(keys) = list_key_commits(&table, floor, max_key_count)? else { return Ok(None) };
        let keys = keys.into_iter().collect_vec();
        let (mut histories, mut key_indices) = (Vec::new(), HashMap::<_, Vec<_>>::new());
        for (index, (_, commits)) in keys.iter().enumerate() {
            for version in list_versions(commits) {
                key_indices.entry(version).or_default().push(index);
            }
            if key_indices.len() > MAX_READ_COUNT {
                return Ok(None);
            }
            let commits = commits.iter().map(|&(_, commit)| commit).sorted().dedup().collect();
            histories.push(KeyHistory { commits, versions: Vec::new() });
        }
        let source = replica.find_row_source(schema);
        for (version, indices) in key_indices {
            let mut cut = floor.clone();
            cut.join(&version);
            let requests = indices.iter().map(|&index| {
                let (key, commits) = &keys[index];
                RowRequest { key, commits, inverted_commit: None }
            });
            let rows = match source.clone() {
                Some(source) => {
                    self.read_cached_rows(source, &requests.collect_vec(), &range, &cut)
                }
                None => {
                    let keys = requests.map(|request| request.key.clone()).collect_vec();
                    self.read_rows(partition, schema, &keys, &cut)
                }
            };
            for (index, row) in indices.into_iter().zip(rows?) {
                histories[index].versions.push((version.clone(), row));
            }
        }
        let keys = keys.into_iter().map(|(key, _)| key).zip(histories).collect();
        Ok(Some(KeyHistories { range, keys }))
    }
}
