//! Builds a catalog from its entries, in the order of their commits.

use std::collections::BTreeMap;
use std::sync::Arc;

use itertools::Itertools;
use rumordb_types::encoding::{encode_value, hash_to_integer};
use rumordb_types::provenance::CommitHeader;
use rumordb_types::{CommitId, Cut, Seals, TableId, VersionVector};

use super::alteration::{Alteration, Change, TableAlterations};
use super::entry::{CatalogRecord, Entry};
use super::recycle_bin::Retirement;
use super::{Catalog, Creation, EntryCommit};

impl Catalog {
    /// Builds the catalog that `records` describe, without the commits that `seals` make void. They may
    /// repeat, and be in any order.
    pub fn from_valid_records<'a>(
        records: impl Iterator<Item = &'a CatalogRecord>,
        seals: &Seals,
    ) -> Self {
        Self::default()
            .append_records(records, seals)
            .expect("an empty catalog has no later record")
    }

    /// Returns this catalog with those of `records` that it lacks, in a time that does not depend on
    /// its history. Returns `None` if one of them precedes one that it has.
    pub fn append_records<'a>(
        &self,
        records: impl Iterator<Item = &'a CatalogRecord>,
        seals: &Seals,
    ) -> Option<Self> {
        let mut catalog = self.clone();
        catalog.seal_count = seals.iter().count() as u64;
        for record in records
            .sorted_by_key(|record| (record.provenance.get_position(), record.is_provisional))
        {
            let position = record.provenance.get_position();
            if catalog.positions.insert(position).is_some() {
                continue;
            } else if catalog.positions.get_max() != Some(&position) {
                return None;
            }
            let CommitHeader { id, dependencies, .. } = &record.provenance.commit;
            let sequence = if record.is_provisional { 0 } else { id.sequence };
            catalog.version.advance_origin(id.origin, sequence);
            if seals.is_void(*id) {
                continue;
            }
            catalog.commits.advance_origin(id.origin, id.sequence);
            let mut cut = record.build_dependency_cut();
            let seen = cut.vector.clone();
            cut.vector.advance_origin(id.origin, id.sequence);
            // A commit has seen its own rows, but a vector can only hold it with its predecessors.
            let has_seen_predecessors = dependencies.own_sequence.saturating_add(1) >= id.sequence;
            let seen = if has_seen_predecessors { cut.vector.clone() } else { seen };
            seals.remove_void_commits(&mut cut.vector);
            let table = catalog.add_entry(&record.entry, &EntryCommit { id: Some(*id), seen, cut });
            catalog.name_versions.add_change(table, CommitId { sequence, ..*id });
        }
        catalog.resolve_tables();
        catalog.add_checkpoint(self);
        Some(catalog)
    }

    /// Records `entry`, whose table may not be known yet, and returns the id that it names.
    pub(super) fn add_entry(&mut self, entry: &Arc<Entry>, commit: &EntryCommit) -> TableId {
        let (id, cut) = (entry.get_table_id(), &commit.cut);
        self.mark_table_changed(id);
        let extended_cut = self.extend_read_cut(entry, commit.id);
        let seen = extended_cut.as_ref().or(entry.get_read_cut()).unwrap_or(&commit.seen);
        if let Some(commit) = commit.id {
            self.track_change(entry, commit, seen);
            if matches!(**entry, Entry::DropTable { .. }) {
                self.last_legacy_drop = Some(commit);
            } else if self.last_legacy_drop == Some(commit)
                && entry.get_inherited_privilege_id().is_some()
            {
                self.legacy_heirs.insert(id);
            }
        }
        self.track_commit_start(commit.id, id);
        self.track_identity(id, entry);
        self.track_rename(id, entry, commit);
        self.track_undoable_change(id, entry, commit);
        if let Entry::RetireGeneration(retirement) = &**entry {
            self.retire_generation(retirement, commit, seen);
        } else if let Entry::PurgeGeneration { generation, .. } = **entry {
            self.purge_generation(generation, commit);
        } else if let Entry::SweepGenerations { generations, frontier, .. } = &**entry {
            generations.iter().for_each(|&generation| self.sweep_generation(generation, frontier));
            commit.id.inspect(|id| self.sweep_commits.advance_origin(id.origin, id.sequence));
        } else if let Some(step) = entry.find_staging_step() {
            self.apply_staging_step(step, entry, commit);
        } else if let Some(source) = entry.find_copy_source() {
            self.add_copy_source(source, commit.id);
        } else if let Some(generation) = entry.find_ended_generation() {
            self.end_generation(generation, seen);
        } else if !matches!(**entry, Entry::ChangeAccess(_)) && !entry.is_rename_annotation() {
            self.history_byte_count += encode_value(entry).len();
        }
        if let Some(generation) = entry.find_started_generation() {
            self.start_generation(id, generation, commit);
            if !seen.is_empty() && self.get_generation(id).id == generation.id {
                let alterations = self.edit_alterations(id);
                alterations.last_truncation = commit.id;
                let redirected = commit.id.filter(|_| !cut.vector.covers(&alterations.renames));
                alterations.redirected_truncations.extend(redirected);
            }
        }
        match &**entry {
            Entry::CreateTable { definition, .. }
            | Entry::CreateView { definition, .. }
            | Entry::CreateRelation { definition, .. } => {
                if let Some(commit) = commit.id {
                    self.retention_policies.entry(id).or_default().add_creation(commit);
                }
                self.add_relation(id, &definition.name, entry, cut.clone())
            }
            Entry::SetSchema { name, generation, is_dropped } => {
                self.add_schema_entry(name, (*generation, *is_dropped), cut)
            }
            Entry::AlterTable { alteration, replaced_change, .. } => {
                let change_id = hash_to_integer(entry);
                let change = Change {
                    id: change_id,
                    replaced_change: *replaced_change,
                    alteration: alteration.clone(),
                };
                if self.edit_alterations(id).add_change(change, commit, seen)
                    && let Alteration::Rename(name) = alteration
                {
                    self.claim_for_table(name.to_string(), change_id, id);
                    let alterations = self.edit_alterations(id);
                    alterations.last_rename = Some(change_id);
                    if let Some(CommitId { origin, sequence }) = commit.id {
                        alterations.renames.advance_origin(origin, sequence);
                    }
                    let redirected = alterations
                        .last_truncation
                        .filter(|&last| !cut.vector.contains_commit(last));
                    alterations.redirected_truncations.extend(redirected);
                }
            }
            Entry::DropColumn { column, .. } => {
                let alteration = Alteration::DropColumn(*column);
                let change = Change { id: column.0, replaced_change: None, alteration };
                self.edit_alterations(id).add_change(change, commit, seen);
            }
            Entry::DropTable { .. }
            | Entry::DropGeneration { .. }
            | Entry::RetireGeneration(Retirement { successor: None, .. }) => {
                self.drops.entry(id).or_default().join(cut);
            }
            Entry::AddColumn { column, .. } | Entry::AddColumnAgain { column, .. } => {
                let column_id = entry.find_added_column().expect("the entry adds one");
                self.edit_alterations(id).add_column(column_id, column, cut);
            }
            Entry::SetIndex { index, exists, version, .. } => {
                if let Some(previous_owner) = self.find_index_owner(&index.name) {
                    self.mark_table_changed(previous_owner);
                }
                self.index_names.entry(id).or_default().insert(index.name.clone());
                let current = self.indexes.entry(index.name.clone()).or_default();
                if *version >= current.0 {
                    *current = (*version, exists.then(|| (id, index.clone())));
                }
            }
            Entry::SetRetention { policy, version, .. } => {
                let changes = self.retention_policies.entry(id).or_default();
                changes.add_change(commit.id, *policy, *version, None);
            }
            Entry::ReplaceRetention { policy, version, replaced_commits, .. } => {
                let changes = self.retention_policies.entry(id).or_default();
                changes.add_change(commit.id, *policy, *version, Some(replaced_commits));
            }
            Entry::ChangeAccess(change) => {
                Arc::make_mut(&mut self.access).apply_change(change.clone(), commit.id, seen);
                self.access_cut.join(cut);
            }
            Entry::LoadTable { .. } => {
                let load = commit.id.map(|commit| (commit, cut.timestamp));
                self.edit_alterations(id).first_loads.extend(load);
            }
            Entry::Annotation { .. } => self.built_index_names.extend(entry.find_built_index()),
            Entry::TruncateTable { .. }
            | Entry::ReplaceGeneration { .. }
            | Entry::RetireGeneration(_)
            | Entry::PurgeGeneration { .. }
            | Entry::SweepGenerations { .. }
            | Entry::Omitted { .. } => {}
        }
        if self.drops.contains_key(&id) {
            self.existing_ids.remove(&id);
            // A `DROP` also ends the generation that a concurrent `TRUNCATE` has started.
            if let Some(generation) = self.alterations.get(&id).and_then(|all| all.generation) {
                self.end_generation(generation.id, &VersionVector::default());
            }
        }
        id
    }

    fn add_relation(&mut self, id: TableId, name: &str, entry: &Arc<Entry>, cut: Cut) {
        if self.creations.contains_key(&id) {
            return;
        }
        let find_source = |name: &String| {
            let id = self.names.find_last_claim(name)?.object;
            let inherited_id = self.creations.get(&id)?.entry.get_inherited_privilege_id();
            Some((name.clone(), inherited_id.unwrap_or(id)))
        };
        let named_sources = match &**entry {
            Entry::CreateView { query, .. } => {
                query.dependencies.keys().filter_map(find_source).collect()
            }
            _ => BTreeMap::new(),
        };
        self.creations.insert(id, Arc::new(Creation { entry: entry.clone(), cut, named_sources }));
        self.existing_ids.insert(id);
        if let Some(inherited) = entry.get_inherited_privilege_id()
            && let Some(previous_heir) = self.privilege_heirs.insert(inherited, id)
        {
            self.mark_table_changed(previous_heir);
        }
        self.claim_for_table(name.to_owned(), id.0, id);
    }

    fn claim_for_table(&mut self, name: String, claim_id: u64, table: TableId) {
        if let Some(previous_claim) = self.names.find_last_claim(&name) {
            self.mark_table_changed(previous_claim.object);
        }
        self.track_name_claim(&name);
        self.name_versions.add_name(table, &name);
        self.names.add_claim(name, claim_id, table);
    }

    pub(super) fn edit_alterations(&mut self, table: TableId) -> &mut TableAlterations {
        Arc::make_mut(self.alterations.entry(table).or_default())
    }
}
