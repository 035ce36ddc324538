//! The DDL that a session token carries to nodes that may lack it.
//!
//! A write names one generation of one table. It must be the one that its session has seen, also at
//! a node that is cut off from the session's `CREATE` or `TRUNCATE`.

use std::collections::BTreeSet;

use itertools::Itertools;
use rumordb_types::{CommitId, Dependencies, TableId};
use serde::{Deserialize, Serialize};

use super::entry::{CatalogRecord, Entry};

/// The committed catalog entries that writes depend on, without their commits' dependencies.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct TableChanges(Vec<CatalogRecord>);

impl TableChanges {
    /// Omits the tables that `records` both create and drop, and all but the last `TRUNCATE` of each
    /// table. So the size is bounded by that of the schema, and not by the number of statements.
    pub(crate) fn from_records<'a>(records: impl Iterator<Item = &'a CatalogRecord>) -> Self {
        let mut records =
            records.unique_by(|record| record.provenance.get_position()).collect_vec();
        let collect_tables = |is_selected: fn(&Entry) -> bool| -> BTreeSet<TableId> {
            let entries = records.iter().map(|record| &*record.entry);
            entries.filter(|entry| is_selected(entry)).map(Entry::get_table_id).collect()
        };
        let created = collect_tables(|entry| entry.get_definition().is_some());
        let temporary =
            &created & &collect_tables(|entry| matches!(entry, Entry::DropTable { .. }));
        let truncations = records.iter().filter_map(|record| match *record.entry {
            Entry::TruncateTable { table, generation } => Some((table, generation)),
            _ => None,
        });
        let last_generations = truncations.into_grouping_map().max();
        records.retain(|record| match *record.entry {
            _ if temporary.contains(&record.entry.get_table_id()) => false,
            Entry::CreateRelation { view: Some(_), .. }
            | Entry::CreateView { .. }
            | Entry::SetIndex { .. }
            | Entry::ChangeAccess(_) => false,
            Entry::TruncateTable { table, generation } => generation == last_generations[&table],
            _ => true,
        });
        let remove_dependencies = |record: &CatalogRecord| {
            let mut record = CatalogRecord { is_provisional: true, ..record.clone() };
            record.provenance.commit.dependencies = Dependencies::default();
            record
        };
        Self(records.into_iter().map(remove_dependencies).collect())
    }

    /// Returns whether there is no change.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Adds the changes of `other`.
    pub fn join(&mut self, other: &Self) {
        *self = Self::from_records(self.list_records().chain(other.list_records()));
    }

    /// Keeps the changes whose commits satisfy `is_kept`.
    pub fn retain_commits(&mut self, is_kept: impl Fn(CommitId) -> bool) {
        self.0.retain(|record| is_kept(record.provenance.commit.id));
    }

    pub(crate) fn list_records(&self) -> impl Iterator<Item = &CatalogRecord> {
        self.0.iter()
    }
}
