//! Sets of nodes as bitmaps.

use rumordb_types::NodeId;
use serde::{Deserialize, Serialize};

/// A set of nodes. The last word is never zero, so equal sets are equal values, and the empty set
/// allocates nothing.
#[derive(Clone, Debug, Default, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(from = "Vec<u64>")]
pub(crate) struct NodeSet(Vec<u64>);

impl NodeSet {
    pub fn contains(&self, node: NodeId) -> bool {
        let (index, mask) = locate_bit(node);
        self.0.get(index).is_some_and(|word| word & mask != 0)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn insert(&mut self, node: NodeId) {
        let (index, mask) = locate_bit(node);
        self.0.resize(self.0.len().max(index + 1), 0);
        self.0[index] |= mask;
    }

    pub fn remove(&mut self, node: NodeId) {
        let (index, mask) = locate_bit(node);
        if let Some(word) = self.0.get_mut(index) {
            *word &= !mask;
            self.trim_words();
        }
    }

    /// Adds the nodes of `other`.
    pub fn unite(&mut self, other: &Self) {
        self.0.resize(self.0.len().max(other.0.len()), 0);
        self.0.iter_mut().zip(&other.0).for_each(|(word, other)| *word |= other);
    }

    /// Returns whether `other` has any of these nodes.
    pub fn overlaps(&self, other: &Self) -> bool {
        self.0.iter().zip(&other.0).any(|(word, other)| word & other != 0)
    }

    /// Removes the nodes of `other`.
    pub fn subtract(&mut self, other: &Self) {
        self.0.iter_mut().zip(&other.0).for_each(|(word, other)| *word &= !other);
        self.trim_words();
    }

    /// Keeps the nodes that `other` has too, and returns whether that removed any.
    pub fn intersect(&mut self, other: &Self) -> bool {
        let mut is_changed = false;
        for (index, word) in self.0.iter_mut().enumerate() {
            let kept = *word & other.0.get(index).unwrap_or(&0);
            is_changed |= kept != *word;
            *word = kept;
        }
        self.trim_words();
        is_changed
    }

    fn trim_words(&mut self) {
        while self.0.pop_if(|word| *word == 0).is_some() {}
    }
}

/// Avoids `memcmp`, whose masked loads take over 100 ns on the dangling pointer of an empty `Vec`.
impl PartialEq for NodeSet {
    fn eq(&self, other: &Self) -> bool {
        self.0.iter().eq(&other.0)
    }
}

fn locate_bit(node: NodeId) -> (usize, u64) {
    (usize::from(node.0) / 64, 1 << (node.0 % 64))
}

impl From<Vec<u64>> for NodeSet {
    fn from(mut words: Vec<u64>) -> Self {
        words.truncate(locate_bit(NodeId(u16::MAX)).0 + 1);
        let mut set = Self(words);
        set.trim_words();
        set
    }
}

impl FromIterator<NodeId> for NodeSet {
    fn from_iter<I: IntoIterator<Item = NodeId>>(nodes: I) -> Self {
        let mut set = Self::default();
        nodes.into_iter().for_each(|node| set.insert(node));
        set
    }
}
