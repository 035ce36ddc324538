//! The versions of the conflict rule.
//!
//! Conflicts are not stored: each replica derives them by replaying commits. A change of the rule
//! would therefore change the conflicts of old commits, and replicas of different releases would
//! disagree. So each commit names the version by which its operations are judged.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::hash::hash_key;
use crate::{ColumnId, CommitId, HybridTimestamp, NodeId, TableId, Value, VersionVector};

/// The version of the conflict rule of one commit.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ConflictRule {
    /// The rule of release 0.1. An update that overwrites an equal value is never a conflict, and
    /// an insert conflicts with every deletion that is not among its dependencies.
    Version1,
    /// An update conflicts with every write that it overwrites without having read it, and an
    /// insert does not conflict with a deletion that had long been visible. Most commits need no
    /// context.
    Version2(Option<Arc<RuleContext>>),
    /// The same for a commit that has seen less of some values than of all others, or that has an upsert
    /// which could not read its key.
    Version3(Arc<(RuleContext, Vec<EarlierRead>, ReadableTimes)>),
}

/// Late nodes in ascending order, each with the timestamp of its last commit that the committing node could read.
pub type ReadableTimes = Vec<(NodeId, HybridTimestamp)>;

/// Values that a commit overwrites, and that its client has read before its transaction.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct EarlierRead {
    /// The cut of that read.
    pub cut: VersionVector,
    /// In ascending order.
    pub values: Vec<ReadValue>,
}

/// One column of one row.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ReadValue {
    /// The table and the hash of the primary key.
    pub row: (TableId, u64),
    /// The column.
    pub column: ColumnId,
    /// A later commit of the same session that has only incremented the value, and so counts as seen.
    pub own_increment: Option<CommitId>,
}

/// What the judgement of a commit needs to know besides its dependencies.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RuleContext {
    /// The cut that the transaction has read, if the dependencies hold more. Those of a commit with
    /// DDL do, because the catalog needs a causally closed set.
    pub read_cut: Option<VersionVector>,
    /// The nodes, in ascending order, whose commits may not have been visible at the committing node.
    pub late_nodes: Vec<NodeId>,
    /// The time before which the commits of `late_nodes` were visible.
    pub late_since: HybridTimestamp,
}

impl Default for ConflictRule {
    fn default() -> Self {
        Self::Version2(None)
    }
}

impl From<RuleContext> for ConflictRule {
    fn from(context: RuleContext) -> Self {
        Self::Version2((context != RuleContext::default()).then(|| Arc::new(context)))
    }
}

impl ConflictRule {
    /// Without a fault, a commit is visible at every node well within this time. A node also detects
    /// a fault within it.
    pub const VISIBILITY_DELAY_MICROSECONDS: u64 = 10_000_000;

    /// Returns the context, if the commit has one.
    pub fn get_context(&self) -> Option<&RuleContext> {
        match self {
            Self::Version1 => None,
            Self::Version2(context) => context.as_deref(),
            Self::Version3(parts) => Some(&parts.0),
        }
    }

    /// Returns the rule of the same commit with `reads` and `times`.
    pub fn add_reads(self, reads: Vec<EarlierRead>, times: ReadableTimes) -> Self {
        if reads.is_empty() && times.is_empty() {
            return self;
        }
        Self::Version3(Arc::new((self.get_context().cloned().unwrap_or_default(), reads, times)))
    }

    /// Returns whether the rule records that a commit which `node` took at `timestamp` was readable.
    pub fn was_readable(&self, node: NodeId, timestamp: HybridTimestamp) -> bool {
        let Self::Version3(parts) = self else { return false };
        let index = parts.2.binary_search_by_key(&node, |&(node, _)| node);
        index.is_ok_and(|index| timestamp <= parts.2[index].1)
    }

    /// Returns whether the client has read `column`, or with `None` any column, of the row of `table`
    /// with `key` at a cut that lacks the commit `other`.
    pub fn has_read_before<'a>(
        &self,
        (table, key): (TableId, impl IntoIterator<Item = &'a Value>),
        column: Option<ColumnId>,
        other: CommitId,
    ) -> bool {
        let Self::Version3(parts) = self else { return false };
        let row = (table, hash_key(key));
        parts.1.iter().filter(|read| !read.cut.contains_commit(other)).any(|read| {
            let values = &read.values[read.values.partition_point(|value| value.row < row)..];
            values.iter().take_while(|value| value.row == row).any(|value| {
                column.is_none_or(|column| column == value.column)
                    && value.own_increment != Some(other)
            })
        })
    }

    /// Returns whether a commit that `node` took at `earlier_timestamp` had long been visible when
    /// the commit with this rule was taken at `timestamp`.
    ///
    /// An insert reads nothing, so its dependencies do not say what was visible. Its node's whole
    /// frontier would, but that is larger than a typical row.
    pub fn was_visible(
        &self,
        timestamp: HybridTimestamp,
        (node, earlier_timestamp): (NodeId, HybridTimestamp),
    ) -> bool {
        let is_late = |context: &RuleContext| {
            earlier_timestamp >= context.late_since
                && context.late_nodes.binary_search(&node).is_ok()
        };
        *self != Self::Version1
            && timestamp.0.saturating_sub(earlier_timestamp.0) > Self::VISIBILITY_DELAY_MICROSECONDS
            && !self.get_context().is_some_and(is_late)
    }
}
