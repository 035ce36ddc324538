//! *Staged* generations, which hold the rows of a write that is too large for one commit.
//!
//! A first commit declares the generation. Any number of commits then fill it, and no statement of
//! another session can name it. The transaction's own commit *adopts* it: it makes it the current one of
//! its table, as a `TRUNCATE` does with an empty one. Without that commit, a sweep discards its rows.

use std::collections::BTreeSet;

use itertools::Itertools;
use rumordb_types::{
    CommitId, Metadata, MetadataField, MetadataTag, Mutation, SqlResult, TableId, VersionVector,
};
use serde::{Deserialize, Serialize};

use super::entry::Entry;
use super::generations::derive_successor_id;
use super::{ARCHIVE_TABLE_ID, Catalog, CatalogChange, CatalogTable};

/// A change of the state of a staged generation.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) enum StagingStep {
    Declare(TableId),
    Adopt(TableId),
}

impl MetadataField for StagingStep {
    const TAG: MetadataTag = MetadataTag::StagingStep;
}

/// Marks a commit that writes a staged generation. It uses no name, so it never races with a rename.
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

/// Returns the write that declares the staged `generation`. The commits of its rows must depend on it.
pub fn build_staging_declaration(generation: TableId) -> Mutation {
    StagingStep::Declare(generation).build_entry().build_mutation()
}

/// Returns the staged generations that `mutations` adopt.
pub fn list_adopted_generations(mutations: &[Mutation]) -> BTreeSet<TableId> {
    let entries = mutations.iter().flat_map(Entry::parse_mutation).flatten();
    entries.filter_map(|entry| entry.find_adopted_generation()).collect()
}

/// Makes each `DROP COLUMN` in `mutations` have read `chunks`, if those fill the `generation` of its table.
pub fn extend_column_drops(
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
            if let Entry::DropColumn { table, read_cut: Some(read_cut), .. } = entry
                && *table == id
            {
                read_cut.join(chunks);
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

    pub(super) fn apply_staging_step(&mut self, step: StagingStep, commit: Option<CommitId>) {
        match step {
            StagingStep::Declare(generation) => {
                self.staged_generations.extend(commit.map(|commit| (generation, commit)))
            }
            StagingStep::Adopt(generation) => _ = self.staged_generations.remove(&generation),
        }
    }
}

/// Removes the adoptions of the generations that the same `entries` end. Neither those nor the
/// generations that were new in the transaction and that an adoption ends go to the recycle bin.
pub(super) fn remove_superseded_adoptions(entries: &mut Vec<Entry>) {
    let staged: BTreeSet<_> = entries.iter().filter_map(Entry::find_adopted_generation).collect();
    let find_started = |entry: &Entry| entry.find_started_generation().map(|started| started.id);
    let find_created = |entry: &Entry| entry.get_definition().map(|_| entry.get_table_id());
    let new_generations: BTreeSet<_> =
        entries.iter().filter_map(|entry| find_started(entry).or(find_created(entry))).collect();
    let mut ended_generations = BTreeSet::new();
    for entry in entries.iter_mut() {
        let Some(ended) = entry.find_ended_generation() else { continue };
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
