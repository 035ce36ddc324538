//! The writes to which the bound of each expiry applies.
//!
//! A bound applies to all writes, until the policy changes to another column. That commit stores a
//! *column change*: an entry without a bound. It *closes* the expiries of other columns that have not
//! seen it. Their bound then applies only to the times written by commits that they or the change have seen.
//! Each statement that sets a policy of a table with several time columns stores one, because it cannot know the concurrent expiries. If an
//! expiry of another column is open nevertheless, the next round of expiries closes it.
//!
//! Expiries belong to one generation, so the commit of a table copy repeats the bounds for the new one.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use itertools::Itertools;
use rumordb_catalog::{CatalogTable, build_entry_mutation};
use rumordb_types::{ColumnDefinition, ColumnId, CommitId, Mutation, TableId, VersionVector};

use super::{EXPIRY_SCHEMA, Expiry, ExpiryEntry, ExpiryRule};
use crate::storage::Storage;

/// The bounds of a set of expiries.
#[derive(Debug, Default)]
pub(crate) struct Bounds {
    /// In replay order.
    column_changes: Vec<Arc<Expiry>>,
    /// By column, and by the first column change that closes the expiries.
    groups: BTreeMap<(ColumnId, Option<CommitId>), Bound>,
}

#[derive(Debug)]
pub(super) struct Bound {
    /// The expiry with the highest bound in its group.
    pub expiry: Arc<Expiry>,
    /// The commits to which the bound applies, if it is closed.
    pub covered_commits: Option<VersionVector>,
}

impl Bounds {
    pub fn new(expiries: &[Arc<Expiry>]) -> Self {
        let changes = expiries.iter().filter(|expiry| expiry.is_column_change()).cloned();
        let column_changes =
            changes.sorted_by_key(|change| (change.timestamp, change.commit)).collect();
        let (bounds, mut groups) = (Self { column_changes, ..Self::default() }, BTreeMap::new());
        for expiry in expiries.iter().filter(|expiry| !expiry.is_column_change()) {
            let change = bounds.find_closing_change(expiry);
            let key = (expiry.entry.column.id, change.map(|change| change.commit));
            let bound = groups.entry(key).or_insert_with(|| Bound {
                expiry: expiry.clone(),
                covered_commits: change.map(|change| change.entry.seen.clone()),
            });
            if expiry.entry.times.end > bound.expiry.entry.times.end {
                bound.expiry = expiry.clone();
            }
            if let Some(commits) = &mut bound.covered_commits {
                commits.join(&expiry.entry.seen);
            }
        }
        Self { groups, ..bounds }
    }

    pub(super) fn list_bounds(&self) -> impl Iterator<Item = &Bound> {
        self.groups.values()
    }

    /// Returns whether a column other than `column` has an open expiry.
    pub(super) fn has_other_open_bound(&self, column: ColumnId) -> bool {
        self.groups.keys().any(|&(id, change)| id != column && change.is_none())
    }

    pub fn has_column_changes(&self) -> bool {
        !self.column_changes.is_empty()
    }

    /// Returns whether `expiry` is neither a column change nor closed by one.
    pub fn is_open(&self, expiry: &Expiry) -> bool {
        !expiry.is_column_change() && self.find_closing_change(expiry).is_none()
    }

    /// Returns whether the bound of `expiry` applies to a time that `commit` has written.
    pub fn covers_commit(&self, expiry: &Expiry, commit: CommitId) -> bool {
        let change = self.find_closing_change(expiry);
        let key = change.map(|change| (expiry.entry.column.id, Some(change.commit)));
        let commits = key.and_then(|key| self.groups.get(&key)?.covered_commits.as_ref());
        commits.is_none_or(|commits| commits.contains_commit(commit))
    }

    fn find_closing_change(&self, expiry: &Expiry) -> Option<&Arc<Expiry>> {
        self.column_changes.iter().find(|change| {
            change.entry.column.id != expiry.entry.column.id
                && !expiry.entry.seen.contains_commit(change.commit)
        })
    }
}

impl Expiry {
    pub fn get_column_id(&self) -> ColumnId {
        self.entry.column.id
    }

    pub(super) fn is_column_change(&self) -> bool {
        self.entry.rule == ExpiryRule::ColumnChange
    }
}

impl ExpiryEntry {
    /// Returns the column change for the policy of the generation `table`, whose time is in `column`.
    pub(super) fn build_column_change(
        table: TableId,
        column: &ColumnDefinition,
        seen: &VersionVector,
        issue_time: i64,
    ) -> Self {
        let (column, seen, aged) = (column.clone(), seen.clone(), VersionVector::default());
        let (times, rule) = (i64::MIN..i64::MIN, ExpiryRule::ColumnChange);
        Self { table, column, times, issue_time, seen, aged, rule }
    }
}

/// The highest open expiry of one column of a generation that a transaction has copied.
pub struct CopiedBound {
    /// The column in that generation.
    pub column: ColumnId,
    /// From the bound at the cut of the copy to the newest one.
    times: Range<i64>,
}

impl CopiedBound {
    /// Returns whether the copy may have rows that have expired since its cut.
    pub fn has_advanced(&self) -> bool {
        !self.times.is_empty()
    }
}

impl Storage {
    /// Returns the column change for the policy of `table`, if it has one. Its commit must depend on `seen`.
    pub fn build_column_change(
        &self,
        table: &CatalogTable,
        seen: &VersionVector,
    ) -> Option<Mutation> {
        let (column, time) = (table.find_retention_column()?, self.clock.get_unix_microseconds());
        let entry = ExpiryEntry::build_column_change(table.schema.id, column, seen, time as i64);
        Some(build_entry_mutation(&EXPIRY_SCHEMA, &[entry]))
    }

    /// Returns the open bounds of `generation` at `cut`, for a copy that has read `read_cut`. Returns `None`
    /// if no replica of this node covers `cut`.
    pub fn list_copied_bounds(
        &self,
        generation: TableId,
        read_cut: &VersionVector,
        cut: &VersionVector,
    ) -> Option<Vec<CopiedBound>> {
        let state = self.state.load();
        let valid_cut = state.seals.select_valid_commits(cut);
        let replica = state.replicas.values().find(|replica| replica.vector.covers(&valid_cut))?;
        let expiries = replica.list_expiries(generation, &valid_cut);
        let bounds = Bounds::new(&expiries);
        // A closed expiry matters only for the rows that the copy has read before it.
        let is_copied = |expiry: &&Arc<Expiry>| {
            bounds.is_open(expiry)
                || !expiry.is_column_change() && !read_cut.contains_commit(expiry.commit)
        };
        let expiries = expiries.iter().filter(is_copied);
        let expiries =
            expiries.filter(|expiry| !matches!(expiry.entry.rule, ExpiryRule::Purge { .. }));
        let mut times_by_column = BTreeMap::new();
        for expiry in expiries {
            let times = times_by_column.entry(expiry.get_column_id()).or_insert(i64::MIN..i64::MIN);
            times.end = times.end.max(expiry.entry.times.end);
            if read_cut.contains_commit(expiry.commit) {
                times.start = times.start.max(expiry.entry.times.end);
            }
        }
        Some(Vec::from_iter(
            times_by_column.into_iter().map(|(column, times)| CopiedBound { column, times }),
        ))
    }

    /// Returns the expiry that applies `bound` to `column` of the copy `generation`. Its commit must depend
    /// on `seen`. A row below the bound at the cut of the copy is new, so it is a conflict.
    pub fn build_copied_expiry(
        &self,
        bound: &CopiedBound,
        (generation, column): (TableId, &ColumnDefinition),
        seen: &VersionVector,
    ) -> Mutation {
        let time = self.clock.get_unix_microseconds() as i64;
        let entry = ExpiryEntry {
            times: bound.times.clone(),
            rule: ExpiryRule::Version4,
            ..ExpiryEntry::build_column_change(generation, column, seen, time)
        };
        build_entry_mutation(&EXPIRY_SCHEMA, &[entry])
    }
}
