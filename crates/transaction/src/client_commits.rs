//! The latest commits that one client has made, on any of its connections.
//!
//! The cut of a session token covers all earlier commits of an origin. While a node is cut off, those include
//! values of other clients that nobody can read. So a token also names the client's own commits.

use rumordb_types::hash::{combine_hashes, hash_integer};
use rumordb_types::{CommitId, NodeId, OriginId, TableId, VersionVector};
use serde::{Deserialize, Serialize};

/// An unread write can conflict with its client's own value from an earlier run.
const MAX_RUN_COUNT: usize = 8;
/// The number of bits that an element sets in a Bloom filter of [`RowFilter`].
const FILTER_HASH_COUNT: usize = 4;

/// Runs of consecutive commits, oldest first.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct ClientCommits(Vec<CommitRun>);

#[derive(Clone, Copy, Serialize, Deserialize)]
struct CommitRun {
    origin: OriginId,
    first: u64,
    last: u64,
    /// The last sequence with an increment, or 0. Increments can displace another client's commit from the
    /// writers of a value, so in their rows they count as seen only together with all earlier commits of their origin.
    last_increment: u64,
    incremented_rows: RowFilter,
}

/// A superset of some rows, each of which is a table and the hash of a primary key.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct RowFilter {
    /// A Bloom filter of the tables, which stays selective if many rows have saturated `row_bits`.
    table_bits: u64,
    /// A Bloom filter of the rows.
    row_bits: u64,
}

impl RowFilter {
    pub fn from_row((table, key_hash): (TableId, u64)) -> Self {
        // Only the upper half of the hash of an integer is mixed.
        let select_bits = |hash: u64| {
            let bytes = hash.to_be_bytes().into_iter().take(FILTER_HASH_COUNT);
            bytes.fold(0, |bits, byte| bits | 1 << (byte % 64))
        };
        let table_hash = hash_integer(table.0.cast_signed());
        let row_hash = combine_hashes(table_hash, key_hash);
        Self { table_bits: select_bits(table_hash), row_bits: select_bits(row_hash) }
    }

    pub fn join_rows(self, other: Self) -> Self {
        Self {
            table_bits: self.table_bits | other.table_bits,
            row_bits: self.row_bits | other.row_bits,
        }
    }

    fn may_contain_row(self, row: (TableId, u64)) -> bool {
        self.join_rows(Self::from_row(row)) == self
    }
}

impl ClientCommits {
    /// Returns whether it names no commit.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(crate) fn add_commit(
        &mut self,
        CommitId { origin, sequence }: CommitId,
        incremented_rows: RowFilter,
    ) {
        let last_increment = if incremented_rows == RowFilter::default() { 0 } else { sequence };
        let (first, last) = (sequence, sequence);
        self.add_run(CommitRun { origin, first, last, last_increment, incremented_rows });
    }

    pub(crate) fn contains_commit(&self, CommitId { origin, sequence }: CommitId) -> bool {
        self.0.iter().any(|run| run.origin == origin && (run.first..=run.last).contains(&sequence))
    }

    pub(crate) fn join_commits(&mut self, other: &Self) {
        other.0.iter().for_each(|&run| self.add_run(run));
    }

    /// Returns the runs with a commit that `replicated` lacks.
    pub(crate) fn select_unreplicated(&self, replicated: &VersionVector) -> Self {
        let runs = self.0.iter().filter(|run| run.last > replicated.get_sequence(run.origin));
        Self(runs.copied().collect())
    }

    /// Adds the runs to `cut` that directly follow it.
    pub(crate) fn extend_cut(&self, cut: &mut VersionVector) {
        for run in &self.0 {
            if cut.get_sequence(run.origin) + 1 >= run.first {
                cut.advance_origin(run.origin, run.last);
            }
        }
    }

    /// Iterates over the last commits at `node` that have no increment of `row`, newest first.
    pub(crate) fn list_assignments(
        &self,
        node: NodeId,
        row: (TableId, u64),
    ) -> impl Iterator<Item = CommitId> {
        let runs = self.0.iter().rev().filter(move |run| run.origin.get_node() == node);
        let commits = runs.flat_map(move |run| {
            let is_incremented = run.incremented_rows.may_contain_row(row);
            let first = if is_incremented { run.last_increment + 1 } else { run.first };
            (first..=run.last).rev().map(|sequence| CommitId { origin: run.origin, sequence })
        });
        commits.take(MAX_RUN_COUNT)
    }

    fn add_run(&mut self, mut run: CommitRun) {
        let CommitRun { origin, first, last, .. } = run;
        let is_adjacent = |other: &mut CommitRun| {
            other.origin == origin && other.first <= last + 1 && first <= other.last + 1
        };
        for other in self.0.extract_if(.., is_adjacent) {
            (run.first, run.last) = (run.first.min(other.first), run.last.max(other.last));
            run.last_increment = run.last_increment.max(other.last_increment);
            run.incremented_rows = run.incremented_rows.join_rows(other.incremented_rows);
        }
        let later_run = self.0.iter().position(|other| other.origin == origin && other.last > last);
        self.0.insert(later_run.unwrap_or(self.0.len()), run);
        self.0.drain(..self.0.len().saturating_sub(MAX_RUN_COUNT));
    }
}
