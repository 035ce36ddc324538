//! The frontier: a cut, with the nodes that may lack each origin's commits.
//!
//! A node that an entry does not list holds, durably and in all of its partitions, the origin's
//! commits up to the entry's sequence. Merging is commutative, associative and idempotent. Only
//! whole frontiers are merged, so each stays causally closed.
//!
//! A sealed entry ends its origin (`sealing`). It replaces every entry without a seal, also a higher
//! one, and satisfies all dependencies on the origin. Only a seal with a higher revision raises it.

use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::sync::Arc;

use itertools::Itertools;
use rumordb_types::{CommitId, Cut, HybridTimestamp, NodeId, OriginId, Seals, VersionVector};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::node_set::NodeSet;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Entry {
    pub sequence: u64,
    /// An upper bound of the timestamps up to `sequence`.
    pub timestamp: HybridTimestamp,
    pub lagging: Arc<NodeSet>,
    /// Whether the commits after `sequence` are void.
    pub is_sealed: bool,
    /// It is 0 unless the seal was raised, because a dead node has returned with void commits.
    pub seal_revision: u32,
}

impl Entry {
    /// Returns the key by which the greater entry wins a merge. Of two seals the lower one wins.
    fn get_rank(&self) -> (bool, u32, u64) {
        let sequence_rank = if self.is_sealed { u64::MAX - self.sequence } else { self.sequence };
        (self.is_sealed, self.seal_revision, sequence_rank)
    }

    /// Returns the entry that replaces this one and publishes the commits up to the higher `sequence`.
    /// The revision of a seal grows by their number, so that of concurrent raises the highest wins.
    pub(crate) fn build_successor(
        &self,
        sequence: u64,
        timestamp: HybridTimestamp,
        lagging: NodeSet,
    ) -> Self {
        let increase = u32::try_from(sequence - self.sequence).unwrap_or(u32::MAX);
        Self {
            sequence,
            timestamp: timestamp.max(self.timestamp),
            lagging: Arc::new(lagging),
            is_sealed: self.is_sealed,
            seal_revision: if self.is_sealed {
                self.seal_revision.saturating_add(increase)
            } else {
                0
            },
        }
    }

    /// The higher rank wins. On a tie, a node lags only if both entries say so.
    fn merge(&mut self, other: &Self) -> bool {
        match other.get_rank().cmp(&self.get_rank()) {
            Ordering::Less => false,
            Ordering::Equal => {
                let is_later = other.timestamp > self.timestamp;
                self.timestamp = self.timestamp.max(other.timestamp);
                intersect_lagging(self, other) | is_later
            }
            Ordering::Greater => {
                *self = other.clone();
                true
            }
        }
    }
}

/// The published commits of each origin, sorted by origin.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Frontier(Vec<(OriginId, Entry)>);

impl Frontier {
    pub(crate) fn get_sequence(&self, origin: OriginId) -> u64 {
        self.get_entry(origin).map_or(0, |entry| entry.sequence)
    }

    pub(crate) fn get_entry(&self, origin: OriginId) -> Option<&Entry> {
        self.find_index(origin).ok().map(|index| &self.0[index].1)
    }

    pub(crate) fn count_origins(&self) -> usize {
        self.0.len()
    }

    fn find_index(&self, origin: OriginId) -> Result<usize, usize> {
        self.0.binary_search_by_key(&origin, |entry| entry.0)
    }

    fn iter_mut(&mut self) -> impl Iterator<Item = (OriginId, &mut Entry)> {
        self.0.iter_mut().map(|(origin, entry)| (*origin, entry))
    }

    /// Returns whether `commit` is published or void.
    pub(crate) fn covers_commit(&self, commit: CommitId) -> bool {
        let entry = self.get_entry(commit.origin);
        entry.is_some_and(|entry| entry.is_sealed || entry.sequence >= commit.sequence)
    }

    pub(crate) fn covers(&self, vector: &VersionVector) -> bool {
        vector.iter().all(|(origin, sequence)| self.covers_commit(CommitId { origin, sequence }))
    }

    /// Returns whether no entry of `other` would replace one of this frontier in a merge.
    pub(crate) fn includes_frontier(&self, other: &Self) -> bool {
        other.iter().all(|(origin, entry)| {
            self.get_entry(origin).is_some_and(|own| own.get_rank() >= entry.get_rank())
        })
    }

    pub(crate) fn build_seals(&self) -> Seals {
        let sealed = self.iter().filter(|(_, entry)| entry.is_sealed);
        sealed.map(|(origin, entry)| (origin, entry.sequence)).collect()
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = (OriginId, &Entry)> {
        self.0.iter().map(|(origin, entry)| (*origin, entry))
    }

    /// Returns the entries of the origins of `node`, which are adjacent.
    pub(crate) fn list_node_entries(
        &self,
        node: NodeId,
    ) -> impl Iterator<Item = &(OriginId, Entry)> {
        let entries = &self.0[self.0.partition_point(|entry| entry.0.get_node() < node)..];
        entries.iter().take_while(move |entry| entry.0.get_node() == node)
    }

    /// Returns the timestamp of the last commit of `node`.
    pub(crate) fn find_last_timestamp(&self, node: NodeId) -> HybridTimestamp {
        self.list_node_entries(node).map(|(_, entry)| entry.timestamp).max().unwrap_or_default()
    }

    pub(crate) fn build_vector(&self) -> VersionVector {
        self.iter().map(|(origin, entry)| (origin, entry.sequence)).collect()
    }

    /// Returns the entries in which no node lags.
    pub(crate) fn build_universal_vector(&self) -> VersionVector {
        let entries = self.iter().filter(|(_, entry)| entry.lagging.is_empty());
        entries.map(|(origin, entry)| (origin, entry.sequence)).collect()
    }

    pub(crate) fn build_cut(&self) -> Cut {
        let timestamp = self.iter().map(|(_, entry)| entry.timestamp).max().unwrap_or_default();
        Cut { vector: self.build_vector(), timestamp }
    }

    /// Returns the entries that differ from those of `base`, or `None` if `base` has a further origin.
    pub(crate) fn list_changes(&self, base: &Self) -> Option<Self> {
        let mut base_entries = base.iter().peekable();
        let is_changed =
            |own: &(OriginId, &Entry)| base_entries.next_if(|other| other.0 == own.0) != Some(*own);
        let changes = self.iter().filter(is_changed).collect();
        base_entries.peek().is_none().then_some(changes)
    }

    /// Reverses [`Self::list_changes`].
    pub(crate) fn apply_changes(&self, changes: &Self) -> Self {
        let pairs = changes.iter().merge_join_by(self.iter(), |new, old| new.0.cmp(&old.0));
        pairs.map(|pair| pair.reduce(|new, _| new)).collect()
    }

    /// Returns the nodes that lag in any entry.
    pub(crate) fn collect_lagging_nodes(&self) -> NodeSet {
        let mut nodes = NodeSet::default();
        self.iter().for_each(|(_, entry)| nodes.unite(&entry.lagging));
        nodes
    }

    /// Merges all entries of `other`, and returns whether anything changed.
    pub(crate) fn merge(&mut self, other: &Self) -> bool {
        let (mut is_changed, mut additions) = (false, Self::default());
        for pair in self.iter_mut().merge_join_by(other.iter(), |own, other| own.0.cmp(&other.0)) {
            match pair.left_and_right() {
                (Some((_, entry)), Some((_, other))) => is_changed |= entry.merge(other),
                (_, other) => additions.0.extend(other.map(|(id, entry)| (id, entry.clone()))),
            }
        }
        if !additions.0.is_empty() {
            (*self, is_changed) = (self.apply_changes(&additions), true);
        }
        is_changed
    }

    /// Merges one entry, and returns whether anything changed.
    pub(crate) fn merge_entry(&mut self, origin: OriginId, other: &Entry) -> bool {
        match self.find_index(origin) {
            Ok(index) => return self.0[index].1.merge(other),
            Err(index) => self.0.insert(index, (origin, other.clone())),
        }
        true
    }

    /// Removes the lagging nodes that have caught up according to `newer`, which covers `self`.
    pub(crate) fn refine_lagging(&mut self, newer: &Self) {
        for pair in self.iter_mut().merge_join_by(newer.iter(), |own, other| own.0.cmp(&other.0)) {
            if let Some(((_, entry), (_, other))) = pair.both() {
                intersect_lagging(entry, other);
            }
        }
    }

    /// Replaces the entries that hold commits which `newer` has declared void.
    pub(crate) fn adopt_seals(self: &mut Arc<Self>, newer: &Self) {
        for (origin, entry) in newer.iter().filter(|(_, entry)| entry.is_sealed) {
            if let Ok(index) = self.find_index(origin)
                && self.0[index].1.sequence > entry.sequence
            {
                Arc::make_mut(self).0[index].1 = entry.clone();
            }
        }
    }

    /// Makes all of `nodes` lag in every entry.
    pub(crate) fn set_lagging_nodes(&mut self, nodes: &Arc<NodeSet>) {
        self.iter_mut().for_each(|(_, entry)| entry.lagging = nodes.clone());
    }

    /// Adds `nodes` to the lagging nodes of every entry.
    pub(crate) fn add_lagging_nodes(&mut self, nodes: &NodeSet) {
        self.iter_mut().for_each(|(_, entry)| Arc::make_mut(&mut entry.lagging).unite(nodes));
    }

    /// Removes the nodes outside `nodes` from every entry, and returns whether there were any.
    pub(crate) fn retain_lagging_nodes(&mut self, nodes: NodeSet) -> bool {
        let filter = Entry { lagging: Arc::new(nodes), ..Entry::default() };
        self.iter_mut()
            .fold(false, |is_changed, (_, entry)| intersect_lagging(entry, &filter) | is_changed)
    }

    /// Removes `nodes` from the entries that `held` covers, and returns whether there were any.
    pub(crate) fn remove_lagging_nodes(&mut self, nodes: &NodeSet, held: &VersionVector) -> bool {
        let mut is_changed = false;
        for (origin, entry) in self.iter_mut() {
            if entry.lagging.overlaps(nodes) && held.get_sequence(origin) >= entry.sequence {
                Arc::make_mut(&mut entry.lagging).subtract(nodes);
                is_changed = true;
            }
        }
        is_changed
    }
}

impl<'a> FromIterator<(OriginId, &'a Entry)> for Frontier {
    fn from_iter<I: IntoIterator<Item = (OriginId, &'a Entry)>>(entries: I) -> Self {
        entries.into_iter().map(|(origin, entry)| (origin, entry.clone())).collect()
    }
}

/// Of several entries of one origin, the last one counts.
impl FromIterator<(OriginId, Entry)> for Frontier {
    fn from_iter<I: IntoIterator<Item = (OriginId, Entry)>>(entries: I) -> Self {
        let entries = Vec::from_iter(entries);
        match entries.is_sorted_by(|left, right| left.0 < right.0) {
            true => Self(entries),
            false => Self(BTreeMap::from_iter(entries).into_iter().collect()),
        }
    }
}

fn intersect_lagging(entry: &mut Entry, other: &Entry) -> bool {
    !entry.lagging.is_empty()
        && entry.lagging != other.lagging
        && Arc::make_mut(&mut entry.lagging).intersect(&other.lagging)
}

/// The distinct lagging sets, and the entries with an index into them. The index of a sealed entry
/// is raised by [`SEALED_FLAG`], and has the seal's revision in its upper 32 bits. A timestamp is the
/// difference from that of the previous entry.
type EncodedFrontier = (Vec<Arc<NodeSet>>, Vec<(OriginId, u64, i64, u64)>);

const SEALED_FLAG: u64 = 1 << 31;

impl Serialize for Frontier {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let (mut sets, mut entries) = EncodedFrontier::default();
        let (mut indices, mut index, mut timestamp) = (BTreeMap::new(), 0, 0);
        for (origin, entry) in self.iter() {
            if sets.get(index) != Some(&entry.lagging) {
                index = *indices.entry(&entry.lagging).or_insert_with(|| {
                    sets.push(entry.lagging.clone());
                    sets.len() - 1
                });
            }
            let flag = if entry.is_sealed { SEALED_FLAG } else { 0 };
            let revision = u64::from(entry.seal_revision) << 32;
            let difference = entry.timestamp.0.wrapping_sub(timestamp) as i64;
            timestamp = entry.timestamp.0;
            entries.push((origin, entry.sequence, difference, index as u64 | flag | revision));
        }
        (sets, entries).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Frontier {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (sets, entries) = EncodedFrontier::deserialize(deserializer)?;
        let mut timestamp = HybridTimestamp::default();
        let decode_entry = |(origin, sequence, difference, index): (_, _, _, u64)| {
            timestamp.0 = timestamp.0.wrapping_add_signed(difference);
            let lagging = sets.get((index % SEALED_FLAG) as usize)?.clone();
            let (is_sealed, seal_revision) = (index & SEALED_FLAG != 0, (index >> 32) as u32);
            Some((origin, Entry { sequence, timestamp, lagging, is_sealed, seal_revision }))
        };
        let entries = entries.into_iter().map(decode_entry).collect::<Option<_>>();
        entries.ok_or_else(|| serde::de::Error::custom("a set index is out of range"))
    }
}

#[cfg(test)]
pub(super) mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::codec::{decode_value, encode_value};

    pub fn generate_frontier() -> impl Strategy<Value = Frontier> {
        let lagging = prop::collection::vec(prop::sample::select(&[0, 1, 63, 64, 200]), 0..4);
        let fields = (1..4u64, 0..3u64, lagging, prop::option::of(0..2u32));
        let entry = fields.prop_map(|(sequence, timestamp, lagging, seal_revision)| Entry {
            is_sealed: seal_revision.is_some(),
            seal_revision: seal_revision.unwrap_or(0),
            sequence,
            timestamp: HybridTimestamp(timestamp),
            lagging: Arc::new(lagging.into_iter().map(NodeId).collect()),
        });
        prop::collection::btree_map((0..4u64).prop_map(OriginId), entry, 0..4)
            .prop_map(Frontier::from_iter)
    }

    fn merge_frontiers(frontiers: &[&Frontier]) -> Frontier {
        let mut merged = Frontier::default();
        for frontier in frontiers {
            let before = merged.clone();
            assert_eq!(merged.merge(frontier), merged != before);
        }
        merged
    }

    proptest! {
        #[test]
        fn merge_ignores_order_grouping_and_repetition(
            [first, second, third] in prop::array::uniform3(generate_frontier()),
        ) {
            let expected = merge_frontiers(&[&first, &second, &third]);
            let inner = merge_frontiers(&[&third, &first]);
            prop_assert_eq!(merge_frontiers(&[&second, &inner, &second]), expected);
        }

        #[test]
        fn encoding_round_trips(frontier in generate_frontier()) {
            prop_assert_eq!(decode_value(&encode_value(&frontier), "a frontier"), Ok(frontier));
        }
    }
}
