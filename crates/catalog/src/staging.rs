//! *Staged* generations, which hold the rows of a write that is too large for one commit.
//!
//! A first commit declares the generation. Any number of commits then fill it, and no statement of
//! another session can name it. The transaction's own commit *adopts* it: it makes it the current one of
//! its table, as a `TRUNCATE` does with an empty one. Without that commit, a sweep discards its rows.
//!
//! The rows count as written by the adoption. A cut can hold their commits without it, so a statement that
//! stores what it has seen first [excludes](Catalog::exclude_staged_rows) those.

use std::collections::BTreeSet;
use std::sync::Arc;

use itertools::Itertools;
use rumordb_types::{
    CommitId, Cut, HybridTimestamp, Metadata, MetadataField, MetadataTag, Mutation, SqlResult,
    TableId, VersionVector,
};
use serde::{Deserialize, Serialize};

use super::entry::Entry;
use super::generations::derive_successor_id;
use super::{ARCHIVE_TABLE_ID, Catalog, CatalogChange, CatalogTable, EntryCommit};

/// A change of the state of a staged generation.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) enum StagingStep {
    Declare(TableId),
    Adopt(TableId),
}

impl MetadataField for StagingStep {
    const TAG: MetadataTag = MetadataTag::StagingStep;
}

/// The table of a declared generation. Earlier releases omit it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct StagedTable {
    /// The id with which it was created.
    pub id: TableId,
    /// Whether the rows are a copy of it, whose commit fails after any change of its columns.
    pub is_copy: bool,
}

impl MetadataField for StagedTable {
    const TAG: MetadataTag = MetadataTag::StagedTable;
}

/// The history of one staged generation.
#[derive(Clone, Debug)]
pub(super) struct Staging {
    table: Option<StagedTable>,
    declaration: CommitId,
    /// The declaration with its dependencies, which include no chunk.
    cut: Cut,
    adoption: Option<CommitId>,
}

impl Staging {
    fn exclude_rows(&self, cut: &mut VersionVector) {
        if cut.contains_commit(self.declaration)
            && self.adoption.is_none_or(|adoption| !cut.contains_commit(adoption))
        {
            cut.meet(&self.cut.vector);
        }
    }
}

/// Marks a commit that writes a staged generation. It uses no name, so only its adoption races with a rename.
#[derive(Serialize, Deserialize)]
pub struct StagedChunk;

impl MetadataField for StagedChunk {
    const TAG: MetadataTag = MetadataTag::StagedChunk;
}

impl StagingStep {
    /// Like a sweep, the entry changes the meaning of no name.
    fn build_entry(self) -> Entry {
        Entry::Annotation { table: ARCHIVE_TABLE_ID, metadata: Metadata::from_field(&self) }
    }
}

impl Entry {
    pub(super) fn find_staging_step(&self) -> Option<StagingStep> {
        let Self::Annotation { metadata, .. } = self else { return None };
        metadata.get_field()
    }

    /// Returns the staged generation that the entry adopts.
    pub(super) fn find_adopted_generation(&self) -> Option<TableId> {
        match self.find_staging_step()? {
            StagingStep::Adopt(generation) => Some(generation),
            StagingStep::Declare(_) => None,
        }
    }
}

/// Returns the write that declares the staged `generation` of `table`.
/// The commits of its rows must depend on it.
pub fn build_staging_declaration(generation: TableId, table: Option<StagedTable>) -> Mutation {
    let mut entry = StagingStep::Declare(generation).build_entry();
    if let (Entry::Annotation { metadata, .. }, Some(table)) = (&mut entry, table) {
        metadata.insert_field(&table);
    }
    entry.build_mutation()
}

/// Returns the staged generations that `mutations` adopt.
pub fn list_adopted_generations(mutations: &[Mutation]) -> BTreeSet<TableId> {
    let entries = mutations.iter().flat_map(Entry::parse_mutation).flatten();
    entries.filter_map(|entry| entry.find_adopted_generation()).collect()
}

/// Makes the entries in `mutations` that remove `generation`, or a column of its table, have read its `chunks`.
pub fn extend_read_cuts(
    mutations: &mut [Mutation],
    generation: TableId,
    chunks: &VersionVector,
) -> SqlResult<()> {
    for mutation in mutations {
        let mut entries: Vec<_> = Entry::parse_mutation(mutation).try_collect()?;
        let starts_generation = |entry: &&Entry| {
            entry.find_started_generation().is_some_and(|started| started.id == generation)
        };
        let Some(id) = entries.iter().find(starts_generation).map(Entry::get_table_id) else {
            continue;
        };
        for entry in &mut entries {
            let is_removal = entry.find_ended_generation() == Some(generation)
                || matches!(entry, Entry::DropColumn { table, .. } if *table == id);
            if let Some(mut read_cut) = entry.get_read_cut().filter(|_| is_removal).cloned() {
                read_cut.join(chunks);
                entry.set_read_cut(Some(&read_cut));
            }
        }
        *mutation = Entry::build_batch_mutation(&entries);
    }
    Ok(())
}

impl CatalogTable {
    /// Returns the id of the generation that an adoption with `nonce` starts.
    pub fn derive_staged_generation(&self, nonce: u64) -> TableId {
        derive_successor_id(self.schema.id, nonce)
    }
}

impl Catalog {
    /// Returns the change that replaces the rows of `table` by those of its staged generation with `nonce`.
    pub fn build_adoption_mutation(&self, table: &CatalogTable, nonce: u64) -> CatalogChange {
        let adoption = StagingStep::Adopt(table.derive_staged_generation(nonce)).build_entry();
        let entries = [self.build_replacement_entry(table, nonce), adoption];
        (Entry::build_batch_mutation(&entries), table.creation.clone())
    }

    /// Returns whether `generation` is staged, and not adopted. Its rows are then never conflicts.
    pub fn is_staged(&self, generation: TableId) -> bool {
        self.staged_generations.contains_key(&generation)
    }

    /// Iterates over those generations, swept ones included, each with the commit that has declared it.
    pub fn list_staged_generations(&self) -> impl Iterator<Item = (TableId, CommitId)> {
        self.staged_generations.iter().map(|(&generation, &commit)| (generation, commit))
    }

    /// Returns the timestamp of the declaration of `generation`, if it was ever staged.
    pub fn find_declaration_time(&self, generation: TableId) -> Option<HybridTimestamp> {
        self.stagings.get(&generation).map(|staging| staging.cut.timestamp)
    }

    /// Returns the commit that has adopted `generation`, unless an earlier release has declared that.
    pub fn find_adoption(&self, generation: TableId) -> Option<CommitId> {
        self.stagings.get(&generation).filter(|staging| staging.table.is_some())?.adoption
    }

    /// Removes the chunks of `generation` from `cut`, unless that has their adoption.
    pub fn exclude_staged_rows(&self, generation: TableId, cut: &mut VersionVector) {
        self.stagings.get(&generation).inspect(|staging| staging.exclude_rows(cut));
    }

    /// Does that for the read cuts of the removals in `mutation`, which belongs to the transaction with this catalog.
    pub fn exclude_staged_rows_from_removals(&self, mutation: &mut Mutation) -> SqlResult<()> {
        let mut entries: Vec<_> = Entry::parse_mutation(mutation).try_collect()?;
        if entries.is_empty() {
            return Ok(());
        }
        for entry in &mut entries {
            let Some(mut cut) = entry.get_read_cut().cloned() else { continue };
            let table = entry.get_table_id();
            let generation = entry.find_ended_generation().unwrap_or(self.get_generation(table).id);
            // An adoption without a commit is that of the transaction itself.
            let adopted = self.stagings.get(&generation).filter(|found| found.adoption.is_some());
            adopted.inspect(|staging| staging.exclude_rows(&mut cut));
            if matches!(entry, Entry::DropColumn { .. }) {
                let pending =
                    self.staged_generations.keys().filter(|&&id| !self.is_purged_or_swept(id));
                (pending.map(|id| &self.stagings[id]).filter(|found| {
                    found.table == Some(StagedTable { id: table, is_copy: false })
                }))
                .for_each(|staging| staging.exclude_rows(&mut cut));
            }
            entry.set_read_cut(Some(&cut));
        }
        *mutation = Entry::build_batch_mutation(&entries);
        Ok(())
    }

    pub(super) fn apply_staging_step(
        &mut self,
        step: StagingStep,
        entry: &Entry,
        commit: &EntryCommit,
    ) {
        match step {
            StagingStep::Declare(generation) => {
                let (Some(declaration), Entry::Annotation { metadata, .. }) = (commit.id, entry)
                else {
                    return;
                };
                let table = metadata.get_field();
                let cut = commit.cut.clone();
                let staging = Staging { table, declaration, cut, adoption: None };
                self.stagings.insert(generation, staging.into());
                self.staged_generations.insert(generation, declaration);
            }
            StagingStep::Adopt(generation) => {
                self.staged_generations.remove(&generation);
                if let Some(staging) = self.stagings.get_mut(&generation) {
                    Arc::make_mut(staging).adoption = commit.id;
                }
            }
        }
    }
}

/// Removes the adoptions of the generations that the same `entries` end. Neither those nor the
/// generations that were new in the transaction and that an adoption ends go to the recycle bin.
/// The `kept` generations are exempt.
pub(super) fn remove_superseded_adoptions(entries: &mut Vec<Entry>, kept: &BTreeSet<TableId>) {
    let staged: BTreeSet<_> = entries.iter().filter_map(Entry::find_adopted_generation).collect();
    let find_started = |entry: &Entry| entry.find_started_generation().map(|started| started.id);
    let find_created = |entry: &Entry| entry.get_definition().map(|_| entry.get_table_id());
    let new_generations: BTreeSet<_> =
        entries.iter().filter_map(|entry| find_started(entry).or(find_created(entry))).collect();
    let mut ended_generations = BTreeSet::new();
    for entry in entries.iter_mut() {
        let Some(ended) = entry.find_ended_generation().filter(|id| !kept.contains(id)) else {
            continue;
        };
        let is_adoption = find_started(entry).is_some_and(|started| staged.contains(&started));
        if staged.contains(&ended) || is_adoption && new_generations.contains(&ended) {
            entry.set_read_cut(Some(&VersionVector::default()));
        }
        ended_generations.insert(ended);
    }
    entries.retain(|entry| {
        entry.find_adopted_generation().is_none_or(|adopted| !ended_generations.contains(&adopted))
    });
}
