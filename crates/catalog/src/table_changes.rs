//! The DDL that a session token carries to nodes that may lack it.
//!
//! A write names one generation of one table. It must be the one that its session has seen, also at
//! a node that is cut off from the session's `CREATE` or `TRUNCATE`.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use itertools::Itertools;
use rumordb_types::encoding::encode_value;
use rumordb_types::{CommitId, Dependencies, TableId};
use serde::{Deserialize, Serialize};

use super::entry::{CatalogRecord, Entry};
use super::{Alteration, Catalog, TEMPORARY_SCHEMA_PREFIX};

/// The size of the latest entries of each [`OptionalKind`] that a token carries.
const MAX_OPTIONAL_BYTES: usize = 32 << 10;

/// The kinds of DDL that a token may omit, because no write needs them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum OptionalKind {
    /// Views, indexes, comments and dropped tables.
    Relation,
    /// Privileges and the options of roles.
    Access,
    /// Creations, drops and passwords of roles. Later statements on a role name their ids.
    Role,
}

/// Committed catalog entries, without their commits' dependencies.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct TableChanges(Vec<CatalogRecord>);

impl TableChanges {
    /// Omits passwords, the older of the entries that no write needs, all but the `DROP` of a table whose
    /// names others have claimed, and all but the last `TRUNCATE` of each table. So the size is bounded by that
    /// of the schema, and not by the number of statements.
    /// An [`Entry::Omitted`] marks the last omission of each origin.
    pub fn from_records<'a>(records: impl Iterator<Item = &'a CatalogRecord>) -> Self {
        let get_position = |record: &&CatalogRecord| record.provenance.get_position();
        let records = records.unique_by(get_position).sorted_by_key(get_position).collect_vec();
        let collect_tables = |is_selected: fn(&Entry) -> bool| -> BTreeSet<TableId> {
            let entries = records.iter().map(|record| &*record.entry);
            entries.filter(|entry| is_selected(entry)).map(Entry::get_table_id).collect()
        };
        let created = collect_tables(|entry| entry.get_definition().is_some());
        let dropped = &created & &collect_tables(Entry::is_drop);
        let temporary = collect_tables(|entry| {
            entry
                .get_definition()
                .is_some_and(|(_, name)| name.starts_with(TEMPORARY_SCHEMA_PREFIX))
        });
        // The receiver may have the `CREATE` of a dropped table, or of an earlier one with its name.
        let last_claims = records.iter().rev().filter_map(|record| {
            Some((find_claimed_name(&record.entry)?, record.entry.get_table_id()))
        });
        let last_holders = last_claims.unique_by(|(name, _)| name.clone()).map(|(_, table)| table);
        let kept =
            last_holders.filter(|table| dropped.contains(table) && !temporary.contains(table));
        let superseded = &dropped - &kept.collect();
        let truncations = records.iter().filter_map(|record| {
            let generation = record.entry.find_started_generation()?;
            Some(((record.entry.get_table_id(), generation.number > 0), generation))
        });
        let last_generations = truncations.into_grouping_map().max();

        let (mut changes, mut omissions) = (Vec::new(), BTreeMap::new());
        let mut optional_byte_counts = [0; 3];
        for record in records.into_iter().rev() {
            let (table, generation) =
                (record.entry.get_table_id(), record.entry.find_started_generation());
            if temporary.contains(&table)
                || matches!(
                    *record.entry,
                    Entry::LoadTable { .. }
                        | Entry::PurgeGeneration { .. }
                        | Entry::SweepGenerations { .. }
                )
                || record.entry.is_rename_annotation()
                || record.entry.is_identity_annotation()
                || record.entry.find_built_index().is_some()
                || record.entry.find_staging_step().is_some()
                || record.entry.find_copy_source().is_some()
                || superseded.contains(&table) && !record.entry.is_drop()
                || generation.is_some_and(|generation| {
                    generation != last_generations[&(table, generation.number > 0)]
                })
            {
                continue;
            }
            let mut record = CatalogRecord { is_provisional: true, ..record.clone() };
            record.provenance.commit.dependencies = Dependencies::default();
            let entry = Arc::make_mut(&mut record.entry);
            if let Entry::RetireGeneration(retirement) = entry {
                *entry = retirement.build_token_entry();
            }
            entry.set_read_cut(None);
            let optional_kind = match entry {
                Entry::ChangeAccess(change) => {
                    change.remove_verifier();
                    Some(
                        change
                            .find_permission()
                            .map_or(OptionalKind::Role, |_| OptionalKind::Access),
                    )
                }
                Entry::Omitted { kind } => Some(*kind),
                Entry::CreateRelation { view: Some(_), .. }
                | Entry::CreateView { .. }
                | Entry::AlterTable { alteration: Alteration::SetComment(..), .. }
                | Entry::SetIndex { .. } => Some(OptionalKind::Relation),
                _ => dropped.contains(&table).then_some(OptionalKind::Relation),
            };
            let is_omitted = |&kind: &OptionalKind| {
                let byte_count = &mut optional_byte_counts[kind as usize];
                *byte_count += encode_value(&record).len();
                *byte_count > MAX_OPTIONAL_BYTES || matches!(*record.entry, Entry::Omitted { .. })
            };
            if let Some(kind) = optional_kind.filter(is_omitted) {
                record.entry = Entry::Omitted { kind }.into();
                omissions.entry((record.provenance.commit.id.origin, kind)).or_insert(record);
            } else {
                changes.push(record);
            }
        }
        changes.extend(omissions.into_values());
        Self(changes)
    }

    /// Returns commits with entries that neither these changes nor `catalog` have: those on roles
    /// and privileges if `is_access_change`, or else the others.
    pub fn list_omitted_commits(&self, catalog: &Catalog, is_access_change: bool) -> Vec<CommitId> {
        self.filter_omissions(catalog, |kind| (kind != OptionalKind::Relation) == is_access_change)
    }

    /// Like [`Self::list_omitted_commits`], for the creations, drops and passwords of roles.
    pub fn list_omitted_role_commits(&self, catalog: &Catalog) -> Vec<CommitId> {
        self.filter_omissions(catalog, |kind| kind == OptionalKind::Role)
    }

    fn filter_omissions(
        &self,
        catalog: &Catalog,
        is_selected: impl Fn(OptionalKind) -> bool,
    ) -> Vec<CommitId> {
        let omissions = self.0.iter().filter(|record| {
            matches!(*record.entry, Entry::Omitted { kind } if is_selected(kind))
                && !catalog.contains_record(record)
        });
        omissions.map(|record| record.provenance.commit.id).collect()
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

    /// Iterates over the catalog records of the changes.
    pub fn list_records(&self) -> impl Iterator<Item = &CatalogRecord> {
        self.0.iter()
    }
}

fn find_claimed_name(entry: &Entry) -> Option<String> {
    match entry {
        Entry::AlterTable { alteration: Alteration::Rename(name), .. } => Some(name.to_string()),
        _ => entry.get_definition().map(|(definition, _)| definition.name.clone()),
    }
}
