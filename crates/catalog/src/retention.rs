//! How long a table keeps its rows.

use std::cmp::Reverse;

use chrono::{DateTime, Days, Months, TimeDelta};
use imbl::{OrdMap, OrdSet};
use itertools::Itertools;
use rumordb_types::{
    ColumnDefinition, ColumnId, ColumnType, CommitId, Mutation, SqlError, SqlResult, SqlState,
    TableId,
};
use serde::{Deserialize, Serialize};

use super::entry::Entry;
use super::{Catalog, CatalogChange, CatalogTable};

const MIN_PERIOD_MICROSECONDS: i64 = 1_000_000;

/// The storage parameters `retention_column` and `retention_period`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RetentionPolicy {
    /// The time column.
    pub column: ColumnId,
    /// The age from which a row may expire.
    pub period: RetentionPeriod,
}

/// An interval without a negative part.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RetentionPeriod {
    /// Calendar months.
    pub months: u32,
    /// Days of 24 hours.
    pub days: u32,
    /// The time part.
    pub microseconds: u64,
}

/// The changes of the policy of one table.
#[derive(Clone, Debug, Default)]
pub(super) struct PolicyChanges {
    /// Those that no other has replaced, in replay order.
    current: Vec<PolicyChange>,
    /// A change does not depend on those that it replaces, so they may follow it in replay order.
    replaced_commits: OrdSet<CommitId>,
    /// The highest version of the changes that are ordered by their versions.
    min_version: u64,
    /// The commits that have created the table, and whether each has also set its policy.
    creations: OrdMap<CommitId, bool>,
}

#[derive(Clone, Debug)]
struct PolicyChange {
    /// None if the change is uncommitted.
    commit: Option<CommitId>,
    policy: Option<RetentionPolicy>,
    version: u64,
    is_ordered_by_version: bool,
}

impl RetentionPeriod {
    /// Returns `time` minus this period in UTC. Both are microseconds since the Unix epoch.
    pub fn subtract_from(self, time: i64) -> Option<i64> {
        let time = DateTime::from_timestamp_micros(time)?
            .checked_sub_months(Months::new(self.months))?
            .checked_sub_days(Days::new(self.days.into()))?
            .checked_sub_signed(TimeDelta::microseconds(self.microseconds.try_into().ok()?))?;
        Some(time.timestamp_micros())
    }
}

impl CatalogTable {
    /// Returns whether a column other than that of its policy can have been a retention column.
    pub fn has_other_time_column(&self) -> bool {
        self.schema.columns.iter().enumerate().any(|(index, column)| {
            self.retention.is_none_or(|policy| policy.column != column.id)
                && (can_be_retention_column(column) || self.is_column_dropped(index))
        })
    }

    /// Returns the column of the retention policy.
    pub fn find_retention_column(&self) -> Option<&ColumnDefinition> {
        Some(&self.schema.columns[self.schema.find_column_by_id(self.retention?.column)?])
    }
}

impl Catalog {
    /// Returns the change that sets or removes the retention policy of `table`.
    pub fn build_retention_mutation(
        &self,
        table: &CatalogTable,
        policy: Option<RetentionPolicy>,
    ) -> SqlResult<CatalogChange> {
        policy.iter().try_for_each(|policy| validate_policy(table, policy))?;
        let previous = self.retention_policies.get(&table.original_id);
        let current = previous.map_or(&[][..], |changes| &changes.current);
        let entry = Entry::ReplaceRetention {
            table: table.original_id,
            policy,
            version: current
                .iter()
                .map(|change| change.version.saturating_add(1))
                .max()
                .unwrap_or(0),
            replaced_commits: current.iter().filter_map(|change| change.commit).collect(),
        };
        Ok((entry.build_mutation(), table.creation.clone()))
    }
}

/// Returns the tables that `mutations` give a policy, by the ids of their creations.
pub fn list_tables_with_new_policy(mutations: &[Mutation]) -> Vec<TableId> {
    let entries = mutations.iter().flat_map(Entry::parse_mutation).flatten();
    let entries =
        entries.filter(|entry| matches!(entry, Entry::ReplaceRetention { policy: Some(_), .. }));
    entries.map(|entry| entry.get_table_id()).collect()
}

impl PolicyChanges {
    /// Records that `commit` has created the table. Equal concurrent creations share one table.
    pub fn add_creation(&mut self, commit: CommitId) {
        self.creations.entry(commit).or_insert(false);
    }

    /// Records an entry of `commit`. One without `replaced_commits` is of the earlier form.
    pub fn add_change(
        &mut self,
        commit: Option<CommitId>,
        policy: Option<RetentionPolicy>,
        version: u64,
        replaced_commits: Option<&[CommitId]>,
    ) {
        if let Some(has_policy) = commit.and_then(|commit| self.creations.get_mut(&commit)) {
            *has_policy = true;
        }
        let is_ordered_by_version = replaced_commits.is_none();
        self.replaced_commits.extend(replaced_commits.into_iter().flatten().copied());
        self.current.retain(|change| change.commit != commit);
        self.current.push(PolicyChange { commit, policy, version, is_ordered_by_version });
        if is_ordered_by_version {
            self.min_version = self.min_version.max(version);
        }
        self.current.retain(|change| {
            change.commit.is_none_or(|commit| !self.replaced_commits.contains(&commit))
                && (!change.is_ordered_by_version || change.version >= self.min_version)
        });
    }

    /// Iterates over the concurrent policies that differ from the one that applies, with their commits.
    pub fn list_lost_policies(&self) -> impl Iterator<Item = (CommitId, RetentionPolicy)> {
        let chosen = self.choose_policy();
        let changes = self.current.iter().filter(move |change| change.policy != chosen);
        changes.filter_map(|change| change.commit.zip(change.policy))
    }

    /// Returns the policy that keeps rows longest among the concurrent ones, or None if one is a removal.
    /// Until the first later change, a creation without a policy counts as a removal.
    pub fn choose_policy(&self) -> Option<RetentionPolicy> {
        let is_creation = |change: &PolicyChange| {
            change.commit.is_some_and(|commit| self.creations.contains_key(&commit))
        };
        if self.current.iter().all(is_creation) && self.creations.values().contains(&false) {
            return None;
        }
        let policies = self.current.iter().map(|change| change.policy);
        policies
            .max_by_key(|policy| Reverse(policy.and_then(|found| found.period.subtract_from(0))))?
    }
}

pub(super) fn can_be_retention_column(column: &ColumnDefinition) -> bool {
    let time_types = [ColumnType::Date, ColumnType::Timestamp, ColumnType::TimestampTz];
    !column.is_nullable && time_types.contains(&column.column_type)
}

fn validate_policy(table: &CatalogTable, policy: &RetentionPolicy) -> SqlResult<()> {
    let is_time_column =
        |column: &ColumnDefinition| column.id == policy.column && can_be_retention_column(column);
    let problem = if !table.schema.columns.iter().any(is_time_column) {
        "retention_column must be a date or a timestamp that is NOT NULL"
    } else if policy.period.subtract_from(0).is_none_or(|time| time > -MIN_PERIOD_MICROSECONDS) {
        "retention_period must be between 1 second and 260000 years"
    } else {
        return Ok(());
    };
    Err(SqlError::new(SqlState::INVALID_PARAMETER_VALUE, problem))
}

impl RetentionPolicy {
    /// The storage parameter of a table that names the column of its policy.
    pub const COLUMN_PARAMETER: &str = "retention_column";
    /// The storage parameter of a table that has the period of its policy.
    pub const PERIOD_PARAMETER: &str = "retention_period";
}
