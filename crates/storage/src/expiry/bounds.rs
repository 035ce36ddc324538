//! The writes to which the bound of each expiry applies.
//!
//! A bound applies to all writes, until the policy changes to another column. That commit stores a
//! *column change*: an entry without a bound. It *closes* the expiries of other columns that have not
//! seen it. Their bound then applies only to the times written by commits that they or the change have seen.

use std::collections::BTreeMap;
use std::sync::Arc;

use itertools::Itertools;
use rumordb_catalog::{CatalogTable, build_entry_mutation};
use rumordb_types::{ColumnDefinition, ColumnId, CommitId, Mutation, VersionVector};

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

impl Storage {
    /// Returns the column change for a new policy of `table` with `column`, if the table may have an
    /// open expiry of another column. Its commit must depend on `seen`.
    pub fn build_column_change(
        &self,
        table: &CatalogTable,
        column: &ColumnDefinition,
        seen: &VersionVector,
    ) -> Option<Mutation> {
        let has_other_bound = self.state.load().replicas.values().any(|replica| {
            let bounds = Bounds::new(&replica.list_expiries(table.schema.id, &replica.vector));
            bounds.groups.keys().any(|&(id, change)| id != column.id && change.is_none())
        });
        let has_other_policy = table.retention.is_some_and(|policy| policy.column != column.id);
        (has_other_bound || has_other_policy).then(|| {
            let entry = ExpiryEntry {
                table: table.schema.id,
                column: column.clone(),
                times: i64::MIN..i64::MIN,
                issue_time: self.clock.get_unix_microseconds() as i64,
                seen: seen.clone(),
                aged: VersionVector::default(),
                rule: ExpiryRule::ColumnChange,
            };
            build_entry_mutation(&EXPIRY_SCHEMA, &[entry])
        })
    }
}
