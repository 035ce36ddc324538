//! The versions of the conflict rule.
//!
//! Conflicts are not stored: each replica derives them by replaying commits. A change of the rule
//! would therefore change the conflicts of old commits, and replicas of different releases would
//! disagree. So each commit names the version by which its operations are judged.

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::hash::hash_key;
use crate::{
    ColumnId, CommitId, HybridTimestamp, Metadata, MetadataField, MetadataTag, NodeId, OriginId,
    TableId, Value, VersionVector,
};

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
    /// The same, with the readable commits of each origin, because those of one node become visible in
    /// any order. A deletion erases the writes of the columns that have no earlier read, and its own.
    Version4(Arc<(RuleContext, ReadHistory)>),
    /// [`Self::Version4`] with tagged fields. A further fact about a commit is a field, and not a version.
    Version5(Arc<(RuleContext, ReadHistory, Metadata)>),
}

/// What a commit has seen, where that differs from its dependencies.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ReadHistory {
    /// The values of which it has seen less.
    pub earlier_reads: Vec<EarlierRead>,
    /// Values that it increments, in ascending order. It replaces their `own_increment` as their writer, so
    /// that a later [`EarlierRead`] of its session needs to name only one increment.
    pub repeated_increments: Vec<ReadValue>,
    /// The recent commits of late nodes that its node could read, if an upsert could not read its key.
    pub readable_commits: VersionVector,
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
    /// A later write of the same session that has hidden no unread value, and so counts as seen, or
    /// [`Self::ROW_INSERTER`]. A read has one entry for each.
    pub own_increment: Option<CommitId>,
}

impl ReadValue {
    /// Stands for the commit that has inserted the row, if the read may have preceded that. Nodes write it
    /// from protocol version 9 on.
    pub const ROW_INSERTER: CommitId = CommitId { origin: OriginId(0), sequence: 0 };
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

/// Marks a commit that has seen a value only if it could have read it, and whose discarded increments and
/// NULLs are conflicts. Nodes write it from protocol version 9 on.
#[derive(Serialize, Deserialize)]
pub struct UnreadValueRule;

impl MetadataField for UnreadValueRule {
    const TAG: MetadataTag = MetadataTag::UnreadValueRule;
}

/// The tables in which a transaction has found a row to be missing. A second run would find the row and write
/// something else, so its inserts into them are no resends, and conflict with an equal row.
#[derive(Default, Serialize, Deserialize)]
pub struct CheckedInserts(pub BTreeSet<TableId>);

impl MetadataField for CheckedInserts {
    const TAG: MetadataTag = MetadataTag::CheckedInserts;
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
            Self::Version4(parts) => Some(&parts.0),
            Self::Version5(parts) => Some(&parts.0),
        }
    }

    fn get_history(&self) -> Option<&ReadHistory> {
        match self {
            Self::Version1 | Self::Version2(_) | Self::Version3(_) => None,
            Self::Version4(parts) => Some(&parts.1),
            Self::Version5(parts) => Some(&parts.1),
        }
    }

    /// Decodes the commit's metadata field of type `F`.
    pub fn get_field<F: MetadataField>(&self) -> Option<F> {
        if let Self::Version5(parts) = self { parts.2.get_field() } else { None }
    }

    /// Returns whether the commit has a metadata field of type `F`.
    pub fn has_field<F: MetadataField>(&self) -> bool {
        matches!(self, Self::Version5(parts) if parts.2.contains_field::<F>())
    }

    /// Returns the values of which the commit has seen less than of all others.
    pub fn get_earlier_reads(&self) -> &[EarlierRead] {
        match self {
            Self::Version3(parts) => &parts.1,
            _ => self.get_history().map_or(&[], |history| &history.earlier_reads),
        }
    }

    /// Returns the rule of the same commit with `history`.
    pub fn add_history(self, history: ReadHistory) -> Self {
        if history == ReadHistory::default() {
            return self;
        }
        Self::Version4(Arc::new((self.get_context().cloned().unwrap_or_default(), history)))
    }

    /// Returns the rule of the same commit with `metadata`. Call it after [`Self::add_history`].
    pub fn add_metadata(self, metadata: Metadata) -> Self {
        if metadata.is_empty() {
            return self;
        }
        let context = self.get_context().cloned().unwrap_or_default();
        Self::Version5(Arc::new((
            context,
            self.get_history().cloned().unwrap_or_default(),
            metadata,
        )))
    }

    /// Returns whether the rule records that the commit `other`, of `timestamp`, was readable.
    pub fn was_readable(&self, other: CommitId, timestamp: HybridTimestamp) -> bool {
        match self {
            Self::Version3(parts) => {
                let index = parts.2.binary_search_by_key(&other.origin.get_node(), |entry| entry.0);
                index.is_ok_and(|index| timestamp <= parts.2[index].1)
            }
            _ => self
                .get_history()
                .is_some_and(|history| history.readable_commits.contains_commit(other)),
        }
    }

    /// Returns the earlier commit of the same session that an increment of `column` replaces as its writer,
    /// in the row of `table` with `key`.
    pub fn find_replaced_increment<'a>(
        &self,
        (table, key): (TableId, impl IntoIterator<Item = &'a Value>),
        column: ColumnId,
    ) -> Option<CommitId> {
        let values = &self.get_history()?.repeated_increments;
        let cell = ((table, hash_key(key)), column);
        let index = values.binary_search_by_key(&cell, |value| (value.row, value.column)).ok()?;
        values[index].own_increment
    }

    /// Returns whether the client has read `column`, or with `None` any column, of the row of `table`
    /// with `key` at a cut that lacks the commit `other`.
    pub fn has_read_before<'a>(
        &self,
        row: (TableId, impl IntoIterator<Item = &'a Value>),
        column: Option<ColumnId>,
        other: CommitId,
    ) -> bool {
        self.has_read_before_writer(row, column, other, false)
    }

    /// Does the same. With `is_inserter`, `other` has inserted the row.
    pub fn has_read_before_writer<'a>(
        &self,
        (table, key): (TableId, impl IntoIterator<Item = &'a Value>),
        column: Option<ColumnId>,
        other: CommitId,
        is_inserter: bool,
    ) -> bool {
        let is_seen = |own| own == other || (is_inserter && own == ReadValue::ROW_INSERTER);
        let reads = self.get_earlier_reads();
        if reads.is_empty() {
            return false;
        }
        let row = (table, hash_key(key));
        reads.iter().filter(|read| !read.cut.contains_commit(other)).any(|read| {
            let values = &read.values[read.values.partition_point(|value| value.row < row)..];
            let values = &values[..values.partition_point(|value| value.row == row)];
            values.chunk_by(|left, right| left.column == right.column).any(|entries| {
                column.is_none_or(|column| column == entries[0].column)
                    && !entries.iter().filter_map(|entry| entry.own_increment).any(is_seen)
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

#[cfg(test)]
mod tests {
    use super::*;

    const TABLE: TableId = TableId(5);
    const COLUMN: ColumnId = ColumnId(6);
    const KEY: Value = Value::Integer(7);

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Label(u8);

    impl MetadataField for Label {
        const TAG: MetadataTag = MetadataTag::Unassigned;
    }

    fn build_commit_id(sequence: u64) -> CommitId {
        CommitId { origin: OriginId(1), sequence }
    }

    /// The client has read `COLUMN` of the row with `key_hash` at commit 2, and incremented it in commit 4.
    fn build_rule(key_hash: u64) -> ConflictRule {
        let own_increment = Some(build_commit_id(4));
        let read = EarlierRead {
            cut: VersionVector::from_iter([(OriginId(1), 2)]),
            values: vec![ReadValue { row: (TABLE, key_hash), column: COLUMN, own_increment }],
        };
        let context = RuleContext {
            read_cut: Some(VersionVector::from_iter([(OriginId(1), 3)])),
            late_nodes: vec![NodeId(8)],
            late_since: HybridTimestamp(9),
        };
        ConflictRule::Version3(Arc::new((
            context,
            vec![read],
            vec![(NodeId(8), HybridTimestamp(10))],
        )))
    }

    #[test]
    fn rule_has_version_4_only_with_a_history() {
        let rule = ConflictRule::default().add_history(ReadHistory::default());
        assert_eq!(rule, ConflictRule::default());
        let readable_commits = VersionVector::from_iter([(OriginId(1), 2)]);
        let rule = rule.add_history(ReadHistory { readable_commits, ..ReadHistory::default() });
        assert!(matches!(rule, ConflictRule::Version4(_)), "{rule:?}");
        assert_eq!(rule.get_context(), Some(&RuleContext::default()));
    }

    #[test]
    fn metadata_keeps_the_history_of_a_rule() {
        let readable_commits = VersionVector::from_iter([(OriginId(1), 2)]);
        let history = ReadHistory { readable_commits, ..ReadHistory::default() };
        let rule = ConflictRule::default().add_history(history);
        assert_eq!(rule.clone().add_metadata(Metadata::default()), rule);
        assert!(!rule.has_field::<Label>());
        let rule = rule.add_metadata(Metadata::from_field(&Label(3)));
        assert_eq!(rule.get_field(), Some(Label(3)));
        assert!(rule.was_readable(build_commit_id(2), HybridTimestamp(1)));
    }

    #[test]
    fn earlier_read_precedes_only_the_commits_outside_its_cut() {
        let rule = build_rule(hash_key([&KEY]));
        for (table, key, column, sequence, expected) in [
            (TABLE, KEY, Some(COLUMN), 3, true),
            (TABLE, KEY, None, 3, true),
            (TABLE, KEY, Some(COLUMN), 2, false),
            (TABLE, KEY, Some(COLUMN), 4, false),
            (TABLE, KEY, Some(COLUMN), 5, true),
            (TABLE, KEY, Some(ColumnId(1)), 3, false),
            (TABLE, Value::Integer(8), None, 3, false),
            (TableId(1), KEY, None, 3, false),
        ] {
            let actual = rule.has_read_before((table, [&key]), column, build_commit_id(sequence));
            assert_eq!(actual, expected, "{table} {key:?} {column:?} {sequence}");
        }
        assert!(!ConflictRule::default().has_read_before(
            (TABLE, [&KEY]),
            None,
            build_commit_id(3)
        ));
    }

    #[test]
    fn commit_of_a_late_node_is_readable_up_to_its_recorded_time() {
        let rule = build_rule(0);
        for (node, timestamp, expected) in [(8, 10, true), (8, 11, false), (7, 1, false)] {
            let commit = CommitId { origin: OriginId::new(NodeId(node), 0, 0), sequence: 1 };
            assert_eq!(rule.was_readable(commit, HybridTimestamp(timestamp)), expected);
        }
        assert!(!ConflictRule::default().was_readable(build_commit_id(1), HybridTimestamp(1)));
    }

    #[test]
    fn version_3_keeps_the_late_nodes_of_its_context() {
        let timestamp = HybridTimestamp(2 * ConflictRule::VISIBILITY_DELAY_MICROSECONDS);
        for (node, earlier_timestamp, expected) in [(8, 9, false), (8, 8, true), (7, 9, true)] {
            let earlier = (NodeId(node), HybridTimestamp(earlier_timestamp));
            assert_eq!(build_rule(0).was_visible(timestamp, earlier), expected);
        }
    }

    /// Commit logs, deltas and commit indexes hold these bytes.
    #[test]
    fn each_version_keeps_its_stored_format() {
        let context: &[u8] = &[1, 1, 1, 3, 1, 8, 9];
        let reads: &[u8] = &[1, 1, 1, 2, 1, 5, 11, 6, 1, 1, 4];
        let version_3 = build_rule(11);
        let version_2 = ConflictRule::from(version_3.get_context().unwrap().clone());
        let version_4 = version_2.clone().add_history(ReadHistory {
            earlier_reads: Vec::new(),
            repeated_increments: vec![ReadValue {
                row: (TABLE, 11),
                column: COLUMN,
                own_increment: Some(build_commit_id(4)),
            }],
            readable_commits: VersionVector::from_iter([(OriginId(1), 2)]),
        });
        let version_5 = version_2.clone().add_metadata(Metadata::from_field(&Label(12)));
        for (rule, bytes) in [
            (ConflictRule::Version1, vec![0]),
            (ConflictRule::default(), vec![1, 0]),
            (version_2, [&[1, 1], context].concat()),
            (version_3, [&[2], context, reads, &[1, 8, 10]].concat()),
            (version_4, [&[3], context, &[0, 1, 5, 11, 6, 1, 1, 4, 1, 1, 2]].concat()),
            (version_5, [&[4], context, &[0, 0, 0, 1, 0, 1, 12]].concat()),
        ] {
            assert_eq!(postcard::to_vec(&rule).unwrap(), bytes);
            assert_eq!(postcard::from_bytes::<ConflictRule>(&bytes).unwrap(), rule);
        }
    }
}
