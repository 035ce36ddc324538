//! Encodes cuts and frontiers as their differences from a *base*: the entries of idle origins.
//!
//! A base is immutable, and its id is a hash. It is stored as a layer of entries over its parent.
//! Decoding returns exactly the encoded value, or fails if the base is unknown, so no invariant
//! depends on what a base holds. Layers are never dropped, because an old session token may name one.
//! `retirement` creates and spreads them.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::sync::Arc;

use rumordb_types::{Cut, HybridTimestamp, OriginId, SqlError, SqlResult, SqlState, VersionVector};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::frontier::Frontier;
use crate::codec::{build_corruption_error, encode_value};

/// A base is greater than its parent. The default is the empty base.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct BaseId {
    depth: u32,
    hash: u64,
}

/// A cut without the entries that equal those of a base.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CompactCut {
    base: BaseId,
    changes: Vec<(OriginId, u64)>,
    timestamp: HybridTimestamp,
}

/// Uses the empty base.
impl From<&Cut> for CompactCut {
    fn from(cut: &Cut) -> Self {
        Self {
            base: BaseId::default(),
            changes: cut.vector.iter().collect(),
            timestamp: cut.timestamp,
        }
    }
}

/// The parent and the further entries of each known base. The parents are known too.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Layers(Arc<BTreeMap<BaseId, (BaseId, Arc<Frontier>)>>);

impl Layers {
    pub(super) fn get_newest_id(&self) -> BaseId {
        self.0.keys().next_back().copied().unwrap_or_default()
    }

    pub(super) fn get_parent_id(&self, id: BaseId) -> BaseId {
        self.0.get(&id).map(|layer| layer.0).unwrap_or_default()
    }

    pub(super) fn contains(&self, id: BaseId) -> bool {
        id == BaseId::default() || self.0.contains_key(&id)
    }

    /// Returns the number of layers with an entry of `origin`.
    pub(super) fn count_entries(&self, origin: OriginId) -> u32 {
        self.0.values().filter(|layer| layer.1.get_entry(origin).is_some()).count() as u32
    }

    /// Adds a child of the newest base.
    pub(super) fn add_layer(&mut self, entries: Frontier) {
        let layer = (self.get_newest_id(), Arc::new(entries));
        let id = BaseId { depth: layer.0.depth + 1, hash: xxh3_64(&encode_value(&layer)) };
        Arc::make_mut(&mut self.0).insert(id, layer);
    }

    pub(super) fn merge(&mut self, other: &Self) {
        Arc::make_mut(&mut self.0).extend(other.0.iter().map(|(&id, layer)| (id, layer.clone())));
    }
}

/// All known bases, and the one that this node encodes with.
#[derive(Clone, Debug, Default)]
pub struct Bases {
    pub(super) layers: Layers,
    pub(super) id: BaseId,
    pub(super) frontier: Frontier,
    vector: VersionVector,
}

impl Bases {
    pub(super) fn new(layers: Layers, id: BaseId) -> Self {
        let ancestors = std::iter::successors(layers.0.get(&id), |layer| layers.0.get(&layer.0));
        // The entry of a later layer replaces that of an earlier one.
        let oldest_first = Vec::from_iter(ancestors).into_iter().rev();
        let frontier: Frontier = oldest_first.flat_map(|layer| layer.1.iter()).collect();
        Self { layers, id, vector: frontier.build_vector(), frontier }
    }

    /// Returns the shorter of the encodings of `cut` with the base and without it.
    pub fn compact_cut(&self, cut: &Cut) -> CompactCut {
        let changes = cut.vector.list_changes(&self.vector);
        if changes.len() >= cut.vector.iter().len() {
            return cut.into();
        }
        CompactCut { base: self.id, changes, timestamp: cut.timestamp }
    }

    /// Reverses [`Self::compact_cut`] of any node. Fails with SQLSTATE 58R01 if the base is unknown.
    pub fn expand_cut(&self, compact: &CompactCut) -> SqlResult<Cut> {
        let base = self.select_base(compact.base).ok_or_else(|| {
            let message =
                "this node is recovering, and lacks the earlier commits that the cut names";
            SqlError::new(SqlState::DATA_UNAVAILABLE, message).with_hint("Connect to another node.")
        })?;
        let vector = base.vector.apply_changes(&compact.changes);
        let vector = vector.ok_or_else(|| build_corruption_error("a cut", "it is not sorted"))?;
        Ok(Cut { vector, timestamp: compact.timestamp })
    }

    /// Returns a base, and the entries of `frontier` that differ from it.
    pub(super) fn compact_frontier(&self, frontier: &Arc<Frontier>) -> (BaseId, Arc<Frontier>) {
        let changes = (self.id != BaseId::default()).then(|| frontier.list_changes(&self.frontier));
        match changes.flatten() {
            Some(changes) => (self.id, Arc::new(changes)),
            None => (BaseId::default(), frontier.clone()),
        }
    }

    /// Reverses [`Self::compact_frontier`] of any node, if the base `id` is known.
    pub(super) fn expand_frontier(
        &self,
        id: BaseId,
        changes: Arc<Frontier>,
    ) -> Option<Arc<Frontier>> {
        if id == BaseId::default() {
            return Some(changes);
        }
        Some(Arc::new(self.select_base(id)?.frontier.apply_changes(&changes)))
    }

    fn select_base(&self, id: BaseId) -> Option<Cow<'_, Self>> {
        if id == self.id {
            return Some(Cow::Borrowed(self));
        }
        self.layers.contains(id).then(|| Cow::Owned(Self::new(self.layers.clone(), id)))
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::protocol::frontier::tests::generate_frontier;

    proptest! {
        #[test]
        fn expansion_is_exact_with_any_known_base_and_fails_without_it(
            [first, second, frontier] in prop::array::uniform3(generate_frontier()),
        ) {
            let mut layers = Layers::default();
            let [sender, receiver] = [first, second].map(|entries| {
                layers.add_layer(entries);
                Bases::new(layers.clone(), layers.get_newest_id())
            });
            let (cut, frontier) = (frontier.build_cut(), Arc::new(frontier));
            let (id, changes) = sender.compact_frontier(&frontier);
            prop_assert_eq!(receiver.expand_frontier(id, changes), Some(frontier));
            let compact = sender.compact_cut(&cut);
            prop_assert_eq!(receiver.expand_cut(&compact), Ok(cut.clone()));
            let expected = (compact.base == BaseId::default()).then_some(cut);
            prop_assert_eq!(Bases::default().expand_cut(&compact).ok(), expected);
        }
    }
}
