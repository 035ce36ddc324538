//! The *generations* of a table. Each stores its rows under its own id.
//!
//! `TRUNCATE` ends one generation and starts another. Concurrent ones start different generations,
//! of which the latest is the table. To storage each of the others is a dropped table.

use rumordb_types::encoding::hash_to_integer;
use rumordb_types::{HybridTimestamp, Metadata, Mutation, TableId, VersionVector};

use super::entry::Entry;
use super::recycle_bin::Retirement;
use super::{Catalog, EntryCommit};

/// One generation. The greatest of a table is the current one, so an ended one never returns.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Generation {
    /// That of its entry. An [`Entry::TruncateTable`] has none, so the catalog uses that of its commit.
    pub timestamp: HybridTimestamp,
    /// Zero, unless an [`Entry::TruncateTable`] has started it.
    pub number: u64,
    pub id: TableId,
}

impl Generation {
    fn from_number(table: TableId, number: u64) -> Self {
        let id = match number {
            0 => table,
            _ => TableId(hash_to_integer(&("generation", table, number))),
        };
        Self { timestamp: HybridTimestamp(0), number, id }
    }
}

impl Entry {
    /// Returns the id of the generation whose rows the entry removes.
    pub(super) fn find_ended_generation(&self) -> Option<TableId> {
        match *self {
            Self::DropTable { table, generation } | Self::TruncateTable { table, generation } => {
                Some(Generation::from_number(table, generation).id)
            }
            Self::DropGeneration { generation, .. }
            | Self::ReplaceGeneration { generation, .. } => Some(generation),
            Self::RetireGeneration(Retirement { generation, .. }) => Some(generation),
            _ => None,
        }
    }

    /// Returns the generation that the entry starts, if it is that of a `TRUNCATE`.
    pub(super) fn find_started_generation(&self) -> Option<Generation> {
        match *self {
            Self::TruncateTable { table, generation } => {
                Some(Generation::from_number(table, generation.saturating_add(1)))
            }
            Self::ReplaceGeneration { generation, nonce, timestamp, .. }
            | Self::RetireGeneration(Retirement {
                generation,
                successor: Some((nonce, timestamp)),
                ..
            }) => Some(Generation {
                timestamp,
                number: 0,
                id: derive_successor_id(generation, nonce),
            }),
            _ => None,
        }
    }
}

/// Returns the id of the generation that follows `generation` by an entry with `nonce`.
pub(super) fn derive_successor_id(generation: TableId, nonce: u64) -> TableId {
    TableId(hash_to_integer(&("successor", generation, nonce)))
}

/// Returns the write that sweeps `generations` up to `frontier`.
pub fn build_sweep(generations: Vec<TableId>, frontier: &VersionVector) -> Mutation {
    let (frontier, metadata) = (frontier.clone(), Metadata::default());
    Entry::SweepGenerations { generations, frontier, metadata }.build_mutation()
}

impl Catalog {
    /// Returns the current generation of the table that was created with the id `table`.
    pub(super) fn get_generation(&self, table: TableId) -> Generation {
        let generation = self.alterations.get(&table).and_then(|all| all.generation);
        generation.unwrap_or_else(|| Generation::from_number(table, 0))
    }

    /// Returns whether the generation `id` has ended only because a concurrent one has a higher rank.
    pub fn has_lost_generation(&self, id: TableId) -> bool {
        self.swept_generations.get(&id).or(self.find_drop(id)).is_some_and(VersionVector::is_empty)
    }

    /// Returns whether the generation `id` is removed, also if it is in the recycle bin.
    pub fn has_ended_generation(&self, id: TableId) -> bool {
        self.ended_generations.contains_key(&id) || self.retired_generations.contains_key(&id)
    }

    /// Returns whether a purge or a sweep has named the generation `id`. An erasure waits for those.
    pub fn is_purged_or_swept(&self, id: TableId) -> bool {
        self.is_purged(id) || self.swept_generations.contains_key(&id)
    }

    pub(super) fn start_generation(
        &mut self,
        table: TableId,
        mut generation: Generation,
        commit: &EntryCommit,
    ) {
        let current = self.get_generation(table);
        if generation.number > 0 {
            let last_number = &mut self.edit_alterations(table).last_generation_number;
            if generation.number <= *last_number {
                self.original_ids.insert(generation.id, table);
                return;
            }
            (*last_number, generation.timestamp) = (generation.number, commit.cut.timestamp);
        }
        if commit.id.is_none() {
            generation.timestamp = current.timestamp.compute_successor(generation.timestamp.0);
        }
        self.original_ids.insert(generation.id, table);
        if generation > current {
            let alterations = self.edit_alterations(table);
            alterations.generation = Some(generation);
            alterations.cut.join(&commit.cut);
        }
        let (loser, winner) = (generation.min(current), generation.max(current));
        let has_nonce = |generation: Generation| generation.number == 0 && generation.id != table;
        if (has_nonce(winner) || has_nonce(loser)) && loser.id != winner.id {
            self.end_generation(loser.id, &VersionVector::default());
        }
    }

    /// Records that the generation `id` has ended. Its rows are conflicts unless they are in `seen`.
    pub(super) fn end_generation(&mut self, id: TableId, seen: &VersionVector) {
        self.ended_generations.entry(id).or_default().join(seen);
        self.swept_generations.get_mut(&id).into_iter().for_each(|removed| removed.join(seen));
    }

    pub(super) fn sweep_generation(&mut self, id: TableId, frontier: &VersionVector) {
        let discarded = self.ended_generations.entry(id).or_default();
        self.swept_generations.entry(id).or_insert_with(|| discarded.clone());
        discarded.join(frontier);
    }
}
