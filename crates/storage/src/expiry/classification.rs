//! What the expiries of a table have seen of one key.
//!
//! The effect of an expiry on an operation depends on all operations of its key, which may not fit in
//! memory. So earlier passes over them collect what the replay needs to know, for each expiry.

use std::sync::Arc;

use itertools::Itertools;
use rumordb_types::{SqlResult, TableSchema};

use super::{Expiry, ExpirySet, ExpiryState};
use crate::keys::StoredOperation;
use crate::operation::Position;

/// The default suits the operations that no expiry has seen, if none that one has seen follows them.
#[derive(Default)]
pub(crate) struct KeyExpiries {
    /// The entries that erase, and whose frontier has operations of the key, but none that keeps it alive.
    effective: Vec<Arc<Expiry>>,
    /// For each expiry of the set: the last operation that it has seen assign a time from its bound on.
    last_refreshes: Vec<Option<Position>>,
}

impl ExpirySet {
    /// Classifies one key. Each call of `visit_history` must pass on its operations in replay order.
    pub fn classify_key(
        &self,
        schema: &TableSchema,
        mut visit_history: impl FnMut(&mut dyn FnMut(&StoredOperation)) -> SqlResult<()>,
    ) -> SqlResult<KeyExpiries> {
        let (mut key, count) = (KeyExpiries::default(), self.expiries.len());
        // An operation that one expiry erases may be what kept the key alive for a concurrent one.
        loop {
            // The entry of an expiry is None until it has seen an operation.
            let (mut are_alive, mut last_refreshes) = (vec![None; count], vec![None; count]);
            visit_history(&mut |operation @ StoredOperation { provenance, .. }| {
                let is_erased = key.classify_operation(schema, operation) == ExpiryState::Erased;
                for (index, entry) in self.expiries.iter().map(|expiry| &expiry.entry).enumerate() {
                    if entry.get_frontier().contains_commit(provenance.commit.id) {
                        let is_live = !is_erased && entry.is_live(schema, operation);
                        *are_alive[index].get_or_insert(false) |= is_live;
                        if is_live
                            && entry.assigns_live_time(provenance)
                            && entry.seen.contains_commit(provenance.commit.id)
                        {
                            last_refreshes[index] = Some(provenance.get_position());
                        }
                    }
                }
            })?;
            let indices = are_alive.iter().positions(|&is_alive| is_alive == Some(false));
            let effective = indices.map(|index| self.expiries[index].clone());
            let effective =
                effective.filter(|expiry| !expiry.entry.only_hides_rows()).collect_vec();
            let is_final =
                effective.len() == key.effective.len() || !are_alive.contains(&Some(true));
            key = KeyExpiries { effective, last_refreshes };
            if is_final {
                return Ok(key);
            }
        }
    }
}

impl KeyExpiries {
    pub fn classify_operation(
        &self,
        schema: &TableSchema,
        operation: &StoredOperation,
    ) -> ExpiryState {
        let (mut entries, commit) =
            (self.effective.iter().map(|expiry| &expiry.entry), operation.provenance.commit.id);
        if operation.is_deleted || entries.clone().any(|entry| entry.can_erase(schema, operation)) {
            ExpiryState::Erased
        } else if entries.any(|entry| entry.seen.contains_commit(commit)) {
            ExpiryState::Retained
        } else {
            ExpiryState::Live
        }
    }

    /// Returns whether the expiry with `index` has seen the assignment of a live time after `position`.
    pub fn is_refreshed_after(&self, index: usize, position: Position) -> bool {
        self.last_refreshes.get(index).is_some_and(|&last| last > Some(position))
    }
}
