//! The recent rows of one dimension on one node, which answer requests at any cut of a range.
//!
//! The history has every commit of the table between its floor and its ceiling, and the rows of their keys
//! with and without those commits. It also has the rows of some other keys, which are equal in the whole range.

use std::collections::{BTreeSet, HashMap, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use itertools::Itertools;
use rumordb_storage::{CutRange, KeyHistory, SequenceBounds};
use rumordb_types::{CommitId, TableSchema, Value, VersionVector};

use super::history_protocol::TableHistories;
use super::protocol::TableRows;

/// The floor follows the cuts of this long ago. The label of a long build can be as old.
const COMMIT_RETENTION_PERIOD: Duration = Duration::from_secs(120);
/// The time for which a key without a recent commit stays. The blocks of new segments have it by then.
const KEY_RETENTION_PERIOD: Duration = Duration::from_secs(3);
const PRUNING_INTERVAL: Duration = Duration::from_secs(1);
/// A larger history raises its floor sooner.
pub(super) const MAX_BYTE_COUNT: usize = 8 << 20;

pub(super) struct TableHistory {
    /// The columns of each row.
    pub schema: Arc<TableSchema>,
    pub range: CutRange,
    /// By the hash of the key, with the time of the last response that had it.
    keys: HashMap<u64, (KeyHistory, Instant)>,
    /// The commits of `keys`, each with the hash of its key.
    commits: BTreeSet<(CommitId, u64)>,
    /// The floors of some responses with their times, oldest first.
    floors: VecDeque<(VersionVector, Instant)>,
    /// The ceilings at the last two prunings, oldest first.
    previous_ceilings: [VersionVector; 2],
}

impl TableHistory {
    /// Returns the history of the range that has only `floor`.
    pub fn new(schema: Arc<TableSchema>, floor: &VersionVector) -> Self {
        Self {
            schema,
            range: CutRange::from_cut(floor),
            keys: HashMap::new(),
            commits: BTreeSet::new(),
            floors: VecDeque::new(),
            previous_ceilings: Default::default(),
        }
    }

    /// Adds `histories`, which are complete for `range`. Returns `None` if they lack a column, if the ranges
    /// have no common cut, or if the result is too large. The history is then unusable.
    /// Otherwise it returns the ascending hashes of the keys that have got a further commit and differ among cuts.
    pub fn merge_histories(
        &mut self,
        histories: &TableHistories,
        range: &CutRange,
    ) -> Option<Vec<u64>> {
        (self.range.ceiling.covers(&range.floor) && range.ceiling.covers(&self.range.floor))
            .then_some(())?;
        let find_index = |id| histories.column_ids.iter().position(|&other| other == id);
        let indices = self.schema.columns.iter().map(|column| find_index(column.id));
        let (indices, now) = (indices.collect::<Option<Vec<_>>>()?, Instant::now());
        let convert_row =
            |row: &[Value]| indices.iter().map(|&index| row.get(index).cloned()).collect();
        let requested = histories.requested_rows.iter();
        let requested = requested.map(|(hash, row)| (*hash, KeyHistory::from_row(row.clone())));
        let (requested, mut changed_keys) = (requested.collect_vec(), Vec::new());
        // The row of a requested key is that at the floor of `range`. If this history's floor has further
        // commits of the key, the row is for no cut here, and the key is also among the changed ones.
        let is_unchanged = |(hash, _): &&(u64, _)| {
            histories.changed_keys.binary_search_by_key(hash, |(hash, _)| *hash).is_err()
        };
        for (hash, new) in
            histories.changed_keys.iter().chain(requested.iter().filter(is_unchanged))
        {
            let (history, time) = self.keys.entry(*hash).or_insert((KeyHistory::default(), now));
            history.merge_history(&self.range.floor, new.convert_rows(convert_row)?, &range.floor);
            let is_later = |commit: &&CommitId| !self.range.floor.contains_commit(**commit);
            let commits = new.get_commits().iter().filter(is_later);
            let commit_count = self.commits.len();
            self.commits.extend(commits.map(|&commit| (commit, *hash)));
            if self.commits.len() > commit_count && history.has_different_rows() {
                changed_keys.push(*hash);
            }
            *time = now;
        }
        self.range.ceiling.join(&range.ceiling);
        if self.floors.back().is_none_or(|(_, time)| time.elapsed() >= PRUNING_INTERVAL) {
            self.floors.push_back((range.floor.clone(), now));
            self.previous_ceilings.rotate_left(1);
            self.previous_ceilings[1].clone_from(&self.range.ceiling);
            self.prune_history(now)?;
        }
        Some(changed_keys)
    }

    /// Returns the floor of the next call, for a node whose newest cut is `cut`.
    ///
    /// Cuts can hold any subset of the commits outside `cut`, so the call repeats those, with the rows of
    /// the new subsets. It repeats only recent ones, because each call would otherwise grow while cuts lag.
    pub fn choose_call_floor(&self, cut: &VersionVector) -> VersionVector {
        let mut floor = cut.clone();
        floor.join(&self.previous_ceilings[0]);
        floor.meet(&self.range.ceiling);
        floor
    }

    /// Returns those of `hashes` whose keys the history lacks.
    pub fn list_unknown_keys(&self, hashes: &[u64]) -> Vec<u64> {
        hashes.iter().copied().filter(|hash| !self.keys.contains_key(hash)).collect()
    }

    /// Returns the ascending hashes of the known keys that have a commit in which two cuts of `range` differ.
    pub fn list_changed_keys(&self, range: &CutRange) -> Vec<u64> {
        let mut hashes = Vec::new();
        for (origin, sequence) in range.ceiling.list_changes(&range.floor) {
            let first = CommitId { origin, sequence: range.floor.get_sequence(origin) + 1 };
            let commits = (first, 0)..=(CommitId { origin, sequence }, u64::MAX);
            hashes.extend(self.commits.range(commits).map(|&(_, hash)| hash));
        }
        hashes.sort_unstable();
        hashes.dedup();
        hashes
    }

    /// Returns the rows at `cut` of the changed keys of `range`, and of `keys`. The history's range must
    /// contain `range`, and that `cut`. Returns `None` if it lacks a row.
    pub fn read_rows(
        &self,
        cut: &VersionVector,
        range: &CutRange,
        keys: &[u64],
    ) -> Option<TableRows> {
        let changed_keys = self.list_changed_keys(range);
        let read_row = |hash: &u64| Some((*hash, self.keys.get(hash)?.0.find_row(cut)?.clone()));
        let [changed_rows, requested_rows] =
            [&changed_keys, keys].map(|keys| keys.iter().map(read_row).collect::<Option<_>>());
        let bounds = SequenceBounds::default();
        Some(TableRows::new(&self.schema, changed_rows?, bounds, Vec::new(), requested_rows?))
    }

    /// Removes old commits and keys, but none of `merge_time`. Returns `None` if those alone are too large.
    fn prune_history(&mut self, merge_time: Instant) -> Option<()> {
        let is_expired = |(_, time): &mut (_, Instant)| time.elapsed() > COMMIT_RETENTION_PERIOD;
        while let Some((floor, _)) = self.floors.pop_front_if(is_expired) {
            self.range.floor.join(&floor);
        }
        let mut key_retention_period = KEY_RETENTION_PERIOD;
        loop {
            let (floor, mut byte_count) = (&self.range.floor, 0);
            self.commits.retain(|&(commit, _)| !floor.contains_commit(commit));
            self.keys.retain(|_, (history, time)| {
                history.raise_floor(floor);
                let is_kept =
                    !history.get_commits().is_empty() || merge_time - *time <= key_retention_period;
                byte_count += usize::from(is_kept) * history.estimate_size();
                is_kept
            });
            if byte_count <= MAX_BYTE_COUNT {
                return Some(());
            } else if !std::mem::take(&mut key_retention_period).is_zero() {
                continue;
            }
            let (floor, _) = self.floors.drain(..self.floors.len().div_ceil(2)).next_back()?;
            self.range.floor.join(&floor);
        }
    }
}
