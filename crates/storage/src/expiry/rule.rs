//! What a set of expiries does to the operations and the row of one key.
//!
//! A row that is written below the bound is hidden at once, and is a conflict. Its operation is
//! erased only after a whole retention period. So are updates, which have no time of their own, and
//! may belong to a row that a node which is cut off has inserted. Deletions stay.

use std::ops::Range;
use std::sync::Arc;

use itertools::Itertools;
use rumordb_types::{
    ColumnId, CommitId, HybridTimestamp, TableSchema, UpsertBranch, Value, VersionVector,
};

use super::bounds::Bounds;
use super::{Expiry, ExpiryEntry, ExpiryRule};
use crate::keys::StoredOperation;
use crate::operation::{Action, Provenance, Row};

/// The expiries of one table at one cut.
#[derive(Clone, Debug, Default)]
pub(crate) struct ExpirySet {
    pub(super) expiries: Arc<[Arc<Expiry>]>,
    /// The one with the highest bound for each column.
    pub(super) latest: Vec<Arc<Expiry>>,
    pub bounds: Arc<Bounds>,
    /// The commits of `expiries`.
    pub commits: VersionVector,
    /// If the table's flags do not reflect some of the expiries: the commits that all of those have
    /// seen. The flags are still right for keys without other operations, except for hidden rows.
    pub seen_by_pending: Option<VersionVector>,
}

/// The effect of the expiries on one operation.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ExpiryState {
    Live,
    /// Its key has expired, but it is too recent to be erased.
    Retained,
    Erased,
}

impl ExpirySet {
    pub fn new(expiries: Vec<Arc<Expiry>>) -> Self {
        let by_bound = expiries.iter().sorted_by_key(|expiry| expiry.entry.times.end).rev();
        let commits = expiries.iter().map(|expiry| (expiry.commit.origin, expiry.commit.sequence));
        Self {
            latest: by_bound.unique_by(|expiry| expiry.entry.column.id).cloned().collect(),
            bounds: Arc::new(Bounds::new(&expiries)),
            commits: commits.collect(),
            seen_by_pending: None,
            expiries: expiries.into(),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.expiries.is_empty()
    }

    /// Returns the timestamp of the last expiry, which follows all commits that any has seen.
    pub fn find_last_timestamp(&self) -> Option<HybridTimestamp> {
        self.expiries.iter().map(|expiry| expiry.timestamp).max()
    }

    /// Returns the sets without and of the last `count` expiries, if there are that many and
    /// those are open.
    pub fn split_off_last(&self, count: usize) -> Option<[Self; 2]> {
        let mut earlier = self.expiries.to_vec();
        earlier.sort_by_key(|expiry| (expiry.timestamp, expiry.commit));
        let later = earlier.split_off(earlier.len().checked_sub(count)?);
        let are_open = later.iter().all(|expiry| self.bounds.is_open(expiry));
        are_open.then(|| [earlier, later].map(Self::new))
    }

    /// Iterates over the frontiers of the expiries.
    pub fn list_frontiers(&self) -> impl Iterator<Item = &VersionVector> {
        self.expiries.iter().map(|expiry| expiry.entry.get_frontier())
    }

    /// Iterates over the time columns.
    pub fn list_columns(&self) -> impl Iterator<Item = ColumnId> {
        self.latest.iter().map(|expiry| expiry.entry.column.id)
    }

    /// Returns the set of `expiries`, in which those that this set lacks are pending, if any are.
    pub(super) fn build_superset(&self, expiries: Vec<Arc<Expiry>>) -> Option<Self> {
        let is_pending = |expiry: &&Arc<Expiry>| !self.commits.contains_commit(expiry.commit);
        let mut seen = expiries.iter().find(is_pending)?.entry.seen.clone();
        let superset = Self::new(expiries);
        for expiry in superset.expiries.iter().filter(is_pending) {
            // No resolved row is checked against a closed bound, so all their keys need a replay.
            match superset.bounds.is_open(expiry) {
                true => seen.meet(&expiry.entry.seen),
                false => seen = VersionVector::default(),
            }
        }
        Some(Self { seen_by_pending: Some(seen), ..superset })
    }

    /// Returns whether `operation` would be erased if no operation kept its key live.
    pub fn can_erase(&self, schema: &TableSchema, operation: &StoredOperation) -> bool {
        self.expiries.iter().any(|expiry| expiry.entry.can_erase(schema, operation))
    }

    /// Returns whether an expiry may erase the deletions of `commit`. Those must erase nothing
    /// themselves, or a replica could remove a deletion before the row that it has deleted.
    pub fn may_erase_deletion(&self, commit: CommitId) -> bool {
        let mut entries = self.expiries.iter().map(|expiry| &expiry.entry);
        entries
            .any(|entry| entry.rule == ExpiryRule::Version1 && entry.aged.contains_commit(commit))
    }

    /// Returns whether `row` is below the bound of an expiry for which, with its index,
    /// `is_applicable` holds.
    pub fn hides_row(
        &self,
        schema: &TableSchema,
        row: &Row,
        is_applicable: impl Fn((usize, &Expiry)) -> bool,
    ) -> bool {
        let is_below =
            |expiry: &Arc<Expiry>| expiry.entry.get_time(schema, row) < expiry.entry.times.end;
        self.latest.iter().any(is_below)
            && (self.expiries.iter().enumerate())
                .any(|(index, expiry)| is_below(expiry) && is_applicable((index, expiry)))
    }

    /// Returns whether `commit` precedes an expiry by at least one retention period.
    pub fn is_aged(&self, commit: CommitId) -> bool {
        self.expiries.iter().any(|expiry| expiry.entry.aged.contains_commit(commit))
    }

    /// Returns whether any expiry or purge has seen `commit`.
    pub fn has_seen(&self, commit: CommitId) -> bool {
        self.list_frontiers().any(|frontier| frontier.contains_commit(commit))
    }

    /// Returns whether `operation` is an upsert that could not read its key, and has seen no expiry of
    /// `row`, so that it may have meant to update that. The versions before 4 do not keep such rows.
    pub fn hides_upserted_row(
        &self,
        schema: &TableSchema,
        row: &Row,
        operation: &Provenance,
    ) -> bool {
        matches!(operation.action, Action::Upsert(_, UpsertBranch::Unknown, _))
            && !self.hides_row(schema, row, |(_, expiry)| match expiry.entry.rule {
                ExpiryRule::Version4 => operation.commit.has_seen(expiry.commit),
                ExpiryRule::Purge { .. } => false,
                _ => true,
            })
    }

    /// Returns whether an expiry whose bound passed the time of `row` had seen the commit `writer`.
    pub fn has_seen_writer(&self, schema: &TableSchema, row: &Row, writer: CommitId) -> bool {
        self.expiries.iter().map(|expiry| &expiry.entry).any(|entry| {
            entry.times.contains(&entry.get_time(schema, row)) && entry.seen.contains_commit(writer)
        })
    }
}

impl Expiry {
    /// Returns whether the expiry takes effect before `operation`. `is_refreshed` says that it has seen
    /// a later assignment of a live time. `is_own_row` says that the operation's commit has written
    /// the row, so that no query has seen it expire.
    pub fn precedes_operation(
        &self,
        operation: &Provenance,
        is_refreshed: bool,
        is_own_row: bool,
    ) -> bool {
        let follows_if_unseen = match (&operation.action, &self.entry.rule) {
            (_, ExpiryRule::Purge { .. }) => return false,
            // A concurrent update of the time would return a row that queries have seen expire.
            (
                Action::Update(_)
                | Action::Upsert(..)
                | Action::UpsertVersion1(_)
                | Action::InsertIfExpired,
                _,
            ) => true,
            // A write without a read has not seen the expiry, also if that was visible at its node.
            (_, ExpiryRule::Version4) => operation.commit.timestamp > self.timestamp,
            (_, ExpiryRule::Version1 | ExpiryRule::Version2) => false,
            (action, _) => matches!(action, Action::InsertNew | Action::InsertIfAbsent),
        };
        let is_late = follows_if_unseen
            && !is_own_row
            && !self.entry.seen.contains_commit(operation.commit.id)
            && !is_refreshed;
        is_late || operation.commit.has_seen(self.commit)
    }
}

impl ExpiryEntry {
    /// Returns the commits whose operations can keep a key live. They include those of `seen`.
    pub(super) fn get_frontier(&self) -> &VersionVector {
        match &self.rule {
            ExpiryRule::Purge { frontier, .. } => frontier,
            _ => &self.seen,
        }
    }

    /// Returns whether the entry only hides rows, and leaves their erasure to its purge.
    pub(super) fn only_hides_rows(&self) -> bool {
        self.rule == ExpiryRule::Version4
    }

    /// Returns the times for which this entry can erase an operation with `provenance`. The time of
    /// an operation without a row is `i64::MIN`.
    pub(super) fn find_erasable_times(&self, provenance: &Provenance) -> Option<Range<i64>> {
        let commit = provenance.commit.id;
        if self.only_hides_rows()
            || self.rule != ExpiryRule::Version1 && provenance.action.is_deletion()
        {
            return None;
        }
        if self.aged.contains_commit(commit) {
            return Some(i64::MIN..self.times.end);
        }
        (provenance.action.has_row() && self.seen.contains_commit(commit))
            .then(|| self.times.clone())
    }

    pub(super) fn can_erase(&self, schema: &TableSchema, operation: &StoredOperation) -> bool {
        let times = self.find_erasable_times(&operation.provenance);
        times.is_some_and(|times| times.contains(&self.get_operation_time(schema, operation)))
    }

    /// Returns whether `operation` may write a time that is not below the bound.
    pub(super) fn is_live(&self, schema: &TableSchema, operation: &StoredOperation) -> bool {
        self.assigns_live_time(&operation.provenance)
            || self.get_operation_time(schema, operation) >= self.times.end
    }

    /// Returns whether `operation` may assign a time that is not below the bound to an existing row.
    pub(super) fn assigns_live_time(&self, operation: &Provenance) -> bool {
        self.get_assigned_time(operation) >= self.times.end
    }

    /// Returns the highest time that `operation` may assign to an existing row, or `i64::MIN`.
    fn get_assigned_time(&self, operation: &Provenance) -> i64 {
        let assignments = operation.action.get_assignments().unwrap_or_default();
        let assignments = assignments.iter().filter(|assigned| assigned.column == self.column.id);
        let times = assignments.map(|assignment| match assignment.action.get_set_value() {
            Some(value) => convert_to_time(value),
            _ => i64::MAX,
        });
        times.fold(i64::MIN, i64::max)
    }

    fn get_operation_time(&self, schema: &TableSchema, operation: &StoredOperation) -> i64 {
        let has_row = operation.provenance.action.has_row();
        if has_row { self.get_time(schema, &operation.row) } else { i64::MIN }
    }

    fn get_time(&self, schema: &TableSchema, row: &Row) -> i64 {
        let index = schema.find_column_by_id(self.column.id);
        convert_to_time(index.map_or(&self.column.missing_value, |index| &row[index]))
    }
}

/// NULL is above every bound.
pub(super) fn convert_to_time(value: &Value) -> i64 {
    if let Value::Integer(time) = value { *time } else { i64::MAX }
}
