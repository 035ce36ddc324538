//! The versions of the conflict rule.
//!
//! Conflicts are not stored: each replica derives them by replaying commits. A change of the rule
//! would therefore change the conflicts of old commits, and replicas of different releases would
//! disagree. So each commit names the version by which its operations are judged.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{HybridTimestamp, NodeId, VersionVector};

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
        }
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
