//! The generations and relations that copies have replaced.
//!
//! A copy removes the rows of its table as a `TRUNCATE` or a `DROP` does, but its client has asked for no
//! removal. An annotation tells the two apart, so that a node can refuse a later change of the source.
//! A node that a network partition keeps from the annotation accepts that change, which is then a conflict.

use std::collections::BTreeSet;
use std::sync::Arc;

use rumordb_types::{
    CommitId, Metadata, MetadataField, MetadataTag, Mutation, TableId, VersionVector,
};
use serde::{Deserialize, Serialize};

use super::entry::Entry;
use super::{
    ARCHIVE_TABLE_ID, CATALOG_TABLE_ID, Catalog, CatalogChange, CatalogTable, EntryCommit,
};

/// What one copy replaces. Its annotation precedes the removal.
#[derive(Debug, Serialize, Deserialize)]
pub struct CopySource {
    /// The full name of the table.
    pub table_name: String,
    /// The generation whose rows it has copied.
    pub generation: TableId,
    /// The table and the views that it drops and creates again, by the ids of their creations.
    pub relations: Vec<TableId>,
    /// Whether its commit also writes `generation`. The removal has then seen that commit, so those
    /// writes keep their conflicts. No earlier commit of its origin has a write that the copy lacks.
    pub has_own_writes: bool,
}

impl MetadataField for CopySource {
    const TAG: MetadataTag = MetadataTag::CopySource;
}

/// The ids that the mutations of a transaction name.
#[derive(Default)]
pub struct ChangedIds {
    /// The generations that it writes or removes.
    pub generations: BTreeSet<TableId>,
    /// The tables and views that its DDL changes or reads, by the ids of their creations.
    pub relations: BTreeSet<TableId>,
}

impl ChangedIds {
    /// Adds those of `mutation`.
    pub fn add_mutation(&mut self, mutation: &Mutation) {
        if mutation.schema.id != CATALOG_TABLE_ID {
            self.generations.insert(mutation.schema.id);
        }
        for entry in Entry::parse_mutation(mutation).flatten() {
            self.generations.extend(entry.find_ended_generation());
            self.relations.insert(entry.get_table_id());
        }
    }
}

impl CopySource {
    /// Returns the change that records it.
    pub fn build_mutation(&self) -> CatalogChange {
        let metadata = Metadata::from_field(self);
        (
            Entry::Annotation { table: ARCHIVE_TABLE_ID, metadata }.build_mutation(),
            Default::default(),
        )
    }
}

impl Entry {
    fn name_undoable_statement(&self) -> Option<&'static str> {
        match self {
            Self::ReplaceRetention { policy: Some(_), .. } => Some("ALTER TABLE SET"),
            Self::ReplaceRetention { policy: None, .. } => Some("ALTER TABLE RESET"),
            Self::SetIndex { exists: true, .. } => Some("CREATE INDEX"),
            Self::SetIndex { exists: false, .. } => Some("DROP INDEX"),
            Self::DropColumn { .. } => Some("ALTER TABLE DROP COLUMN"),
            _ if self.is_drop() => Some("DROP TABLE"),
            _ => self.find_ended_generation().map(|_| "TRUNCATE"),
        }
    }

    pub(super) fn find_copy_source(&self) -> Option<CopySource> {
        let Self::Annotation { metadata, .. } = self else { return None };
        metadata.get_field()
    }
}

impl CatalogTable {
    /// Returns the id of its creation, which is that of its first generation.
    pub fn get_original_id(&self) -> TableId {
        self.original_id
    }
}

impl Catalog {
    /// Returns the committed copy that has replaced `generation`, with its commit.
    pub fn find_generation_copy(&self, generation: TableId) -> Option<&(CommitId, CopySource)> {
        self.copied_generations.get(&generation).map(Arc::as_ref)
    }

    /// Returns a committed copy that has replaced one of `ids`, with its commit.
    pub fn find_copy(&self, ids: &ChangedIds) -> Option<&(CommitId, CopySource)> {
        let mut relations = ids.relations.iter();
        (ids.generations.iter().find_map(|&id| self.find_generation_copy(id)))
            .or_else(|| relations.find_map(|id| self.copied_relations.get(id).map(Arc::as_ref)))
    }

    pub(super) fn add_copy_source(&mut self, source: CopySource, commit: Option<CommitId>) {
        let Some(copy) = commit.map(|commit| Arc::new((commit, source))) else { return };
        self.copied_relations.extend(copy.1.relations.iter().map(|&id| (id, copy.clone())));
        self.copied_generations.insert(copy.1.generation, copy);
    }

    /// Records `entry` of `table` if a copy would undo it, and `overridden_changes` does not track it.
    pub(super) fn track_undoable_change(
        &mut self,
        table: TableId,
        entry: &Arc<Entry>,
        commit: &EntryCommit,
    ) {
        let Some(commit_id) = commit.id.filter(|_| entry.name_undoable_statement().is_some())
        else {
            return;
        };
        if self.is_view(table) {
            return;
        }
        let copy = entry.find_ended_generation().and_then(|id| self.find_generation_copy(id));
        let is_copy = copy.is_some_and(|(copy_commit, _)| *copy_commit == commit_id);
        let changes = self.undoable_changes.entry(table).or_default();
        if entry.is_drop() {
            changes.retain(|(id, _)| !commit.cut.vector.contains_commit(*id));
        }
        changes.extend((!is_copy).then(|| (commit_id, entry.clone())));
    }

    /// Iterates over those that a concurrent copy has undone, each with the name of its statement.
    pub(super) fn list_undone_changes(
        &self,
    ) -> impl Iterator<Item = (CommitId, &Entry, &'static str)> {
        let is_undone = |(_, entry): &&(CommitId, Arc<Entry>)| {
            let ends_source = entry
                .find_ended_generation()
                .is_some_and(|id| self.copied_generations.contains_key(&id));
            let started = entry.find_started_generation().filter(|_| ends_source);
            self.copied_relations.contains_key(&entry.get_table_id())
                || started.is_some_and(|started| self.has_lost_generation(started.id))
        };
        let changes = self.undoable_changes.values().flatten().filter(is_undone);
        changes.filter_map(|(commit, entry)| {
            Some((*commit, &**entry, entry.name_undoable_statement()?))
        })
    }

    /// Returns the read cut of `entry` with its `commit`, if it removes a source that has own writes.
    pub(super) fn extend_read_cut(
        &self,
        entry: &Entry,
        commit: Option<CommitId>,
    ) -> Option<VersionVector> {
        let (copy_commit, source) = self.find_generation_copy(entry.find_ended_generation()?)?;
        let is_extended = source.has_own_writes && Some(*copy_commit) == commit;
        let mut read_cut = entry.get_read_cut().filter(|_| is_extended)?.clone();
        read_cut.advance_origin(copy_commit.origin, copy_commit.sequence);
        Some(read_cut)
    }
}

/// Returns the sources in `entries` that have own writes.
pub(super) fn list_written_sources(entries: &[Entry]) -> Vec<CopySource> {
    let sources = entries.iter().filter_map(Entry::find_copy_source);
    sources.filter(|source| source.has_own_writes).collect()
}
