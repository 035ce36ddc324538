//! Recent versions of a catalog, from which the replay of another set of records can start.
//!
//! Concurrent DDL arrives out of order, and a read at an earlier cut omits the latest records. Both
//! need a catalog that differs from the newest one only in a suffix of its records. Replaying that
//! suffix on a checkpoint shares all else with the newest catalog.

use std::sync::Arc;

use itertools::Itertools;
use rumordb_types::Seals;

use super::{Catalog, CatalogRecord};

/// The age of the oldest checkpoint, in records. It bounds the outdated nodes of maps that checkpoints retain.
const MAX_CHECKPOINT_AGE: usize = 1024;

/// Earlier versions, oldest first. Their spacing doubles with their age.
#[derive(Clone, Debug, Default)]
pub(super) struct Checkpoints {
    /// Each with its ordinal, and without resolved tables or checkpoints of its own.
    versions: Vec<(u64, Arc<Catalog>)>,
    last_ordinal: u64,
}

impl Catalog {
    /// Builds the catalog that `records` describe, without the commits that `seals` make void. They may
    /// repeat, and be in any order. This catalog must have been built with the same `seals`, and without
    /// provisional records.
    pub fn replay_records<'a>(
        &self,
        records: impl Iterator<Item = &'a CatalogRecord>,
        seals: &Seals,
    ) -> Self {
        let get_position = |record: &CatalogRecord| record.provenance.get_position();
        let mut records = records
            .sorted_by_key(|record| (get_position(record), record.is_provisional))
            .collect_vec();
        records.dedup_by_key(|record| get_position(record));
        let common_count = (records.iter().zip(&self.positions))
            .take_while(|(record, position)| {
                !record.is_provisional && get_position(record) == **position
            })
            .count();
        let base = self.restore_checkpoint(common_count);
        base.append_records(records.into_iter().skip(base.positions.len()), seals)
            .expect("the sorted records follow those of the checkpoint")
    }

    /// Returns the latest version with at most `record_count` records. Its tables must be resolved again.
    fn restore_checkpoint(&self, record_count: usize) -> Self {
        if self.positions.len() <= record_count {
            return self.clone();
        }
        let mut versions = self.checkpoints.versions.clone();
        versions.retain(|(_, version)| version.positions.len() <= record_count);
        let Some((ordinal, version)) = versions.pop() else { return Self::default() };
        let checkpoints = Checkpoints { versions, last_ordinal: ordinal - 1 };
        let mut catalog = Self { checkpoints, ..Self::clone(&version) };
        catalog.adopt_resolution(self);
        catalog
    }

    /// Records `previous`, to which records were appended to build this catalog.
    pub(super) fn add_checkpoint(&mut self, previous: &Self) {
        if self.positions.len() == previous.positions.len() {
            return;
        }
        let Checkpoints { versions, last_ordinal } = &mut self.checkpoints;
        *last_ordinal += 1;
        let version = Self { checkpoints: Checkpoints::default(), ..previous.clone() };
        versions.push((*last_ordinal, Arc::new(version.remove_resolution())));
        versions.retain(|(ordinal, version)| {
            *last_ordinal - ordinal < 4 << ordinal.trailing_zeros()
                && self.positions.len() - version.positions.len() <= MAX_CHECKPOINT_AGE
        });
    }
}
