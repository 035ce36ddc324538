//! Commits, their operations, and the deltas that carry them to replicas.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::hash::hash_key;
use crate::{
    ColumnId, CommitId, ConflictRule, Distribution, HashRange, HybridTimestamp, Layout, NodeId,
    OriginId, PartitionId, Stamp, TableSchema, Value, VersionVector,
};

/// One transaction, or the part of one that belongs to a partition.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Commit {
    /// The origin and sequence.
    pub id: CommitId,
    /// The position in the replay order. Ties are ordered by `id`.
    pub timestamp: HybridTimestamp,
    /// What the transaction has seen: the cut that it read, or else its session token.
    pub dependencies: Dependencies,
    /// The writes, in statement order.
    pub mutations: Vec<Mutation>,
}

/// The commits that a commit has seen.
///
/// The entry of the commit's own origin changes with every commit and the others rarely do, so
/// consecutive commits share one vector.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Dependencies {
    /// The highest sequence seen of the commit's own origin.
    pub own_sequence: u64,
    /// The entries of all other origins.
    pub other_origins: Arc<VersionVector>,
    /// How the operations are judged against the commits that they have not seen. Catalog entries
    /// have no use for it, so their encoding, which is part of session tokens, omits it.
    #[serde(skip)]
    pub rule: ConflictRule,
}

/// Writes to one table.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Mutation {
    /// The table as the writer knew it.
    pub schema: Arc<TableSchema>,
    /// The writes.
    pub body: MutationBody,
}

/// The representations of writes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MutationBody {
    /// Row operations, in statement order.
    Operations(Vec<Operation>),
    /// Bulk inserts, in block and row order.
    Blocks(Vec<Block>),
}

/// Inserted rows of one partition, or of a replicated table, as compressed columns.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Block {
    /// Contains the distribution hash of each row. It is the whole space for a replicated table.
    pub hash_range: HashRange,
    /// An encoded segment with all columns of the table.
    #[serde(deserialize_with = "crate::shared_bytes::deserialize_bytes")]
    pub segment: Bytes,
    /// Whether each row has the meaning of [`Operation::Insert`], or else of [`Operation::InsertNew`].
    pub may_replace: bool,
}

/// One write to one primary key. A `row` is in column order and a `key` in primary key order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the type's documentation describes the fields")]
pub enum Operation {
    /// `INSERT` or `COPY`: writes the row, whatever the key held.
    Insert { row: Vec<Value> },
    /// The same by a role that may not update: it yields to a different row, and is then a conflict.
    InsertNew { row: Vec<Value> },
    /// `INSERT ... ON CONFLICT DO NOTHING`: writes the row if the key has none.
    InsertIfAbsent { row: Vec<Value> },
    /// An [`Self::Upsert`] of an earlier release. It is no conflict by its branch.
    UpsertVersion1 { row: Vec<Value>, assignments: Vec<Assignment> },
    /// `UPDATE`: writes the assigned columns of an existing row.
    Update { key: Vec<Value>, assignments: Vec<Assignment> },
    /// `DELETE`: removes the row.
    Delete { key: Vec<Value> },
    /// `UPDATE` of the primary key: removes the row. The same commit inserts it with `new_key`.
    ChangeKey { key: Vec<Value>, new_key: Vec<Value> },
    /// Writes back a stored row whose time the same commit assigns, if a concurrent expiry has removed it.
    /// Only release 0.2.0 writes this operation.
    InsertIfExpired { row: Vec<Value> },
    /// An `UPDATE` or a `DELETE` that has found no row, and may have missed one. It changes nothing.
    Skip { key: Vec<Value>, write: Arc<SkippedWrite> },
    /// An [`Self::InsertMoved`] of an earlier release. It conflicts with each row that it replaces.
    InsertMovedVersion1 { row: Vec<Value> },
    /// `INSERT ... ON CONFLICT DO UPDATE`: writes the row if the key has none, else the assignments.
    Upsert {
        row: Vec<Value>,
        assignments: Vec<Assignment>,
        branch: UpsertBranch,
        defaults: DefaultColumns,
    },
    /// The row of a [`Self::ChangeKey`] with its new key. It is an insert that also conflicts with an
    /// equal row, unless a concurrent commit has moved that from `old_key` too.
    InsertMoved { row: Vec<Value>, old_key: Vec<Value> },
    /// Precedes the operations of a store's transaction on the key, so that they apply once.
    Stamp { key: Vec<Value>, stamp: Arc<Stamp> },
}

/// What the statement of an [`Operation::Upsert`] has done at its cut. This decides which of its
/// values are conflicts, and has no effect on the row.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum UpsertBranch {
    /// It has found no row.
    Insert,
    /// It has found a row.
    Update,
    /// It could not read its key.
    Unknown,
}

/// The columns that the statement of an [`Operation::Upsert`] omits. The loss of their defaults is no conflict.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DefaultColumns(Option<Arc<Vec<ColumnId>>>);

impl DefaultColumns {
    /// Returns whether the statement omits `column`.
    pub fn contains_column(&self, column: ColumnId) -> bool {
        self.0.as_ref().is_some_and(|columns| columns.contains(&column))
    }
}

impl FromIterator<ColumnId> for DefaultColumns {
    fn from_iter<I: IntoIterator<Item = ColumnId>>(columns: I) -> Self {
        let columns = Vec::from_iter(columns);
        Self((!columns.is_empty()).then(|| Arc::new(columns)))
    }
}

/// What an [`Operation::Skip`] would have written.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SkippedWrite {
    /// The assignments of an `UPDATE` that do not depend on the row, or `None` for a `DELETE`.
    pub assignments: Option<Vec<Assignment>>,
    /// The operation is a conflict if one of these nodes has inserted the row concurrently.
    pub unanswered_nodes: Vec<NodeId>,
}

/// A change of one column that is not part of the primary key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Assignment {
    /// The column.
    pub column: ColumnId,
    /// The change.
    pub action: AssignmentAction,
}

/// How an assignment computes the new value.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AssignmentAction {
    /// Replaces the value.
    Set(Value),
    /// Adds an amount of the column's type, or a [`Value::Decimal`] without a scale if that of a `BIGINT`
    /// exceeds 64 bits. Concurrent increments all count.
    Increment(Value),
    /// An increment that is a conflict if its result is outside the bounds that a `CHECK` sets.
    BoundedIncrement {
        /// The amount to add.
        amount: Value,
        /// The lowest and the highest valid result. Inline, they would nearly double every assignment.
        bounds: Arc<(Value, Value)>,
    },
    /// Replaces the value with the one that its upsert inserts, in place of a different one that the
    /// statement would compute from an equal row. So such an upsert is not the resend of an insert.
    SetInserted(Value),
    /// An increment of an exact column by an amount that ends in half a unit of its last digit. The
    /// stored value decides how the sum is rounded, so it does not commute with other increments.
    TiedIncrement {
        /// The amount, rounded as its sum with zero.
        amount: Value,
        /// Whether the exact amount is below `amount`, and not above it.
        is_rounded_up: bool,
        /// Whether the sum is rounded to an even value, and not away from zero.
        rounds_to_even: bool,
        /// The bounds of a [`Self::BoundedIncrement`], if the column has any.
        bounds: Option<Arc<(Value, Value)>>,
    },
}

/// All commits of `origin` in `(from, to]` that touch `partition`, reduced to their rows in it.
///
/// A delta without commits still advances the version vector of a replica.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Delta {
    /// The partition.
    pub partition: PartitionId,
    /// The origin of every commit.
    pub origin: OriginId,
    /// The sequence before the range.
    pub from: u64,
    /// The last sequence of the range.
    pub to: u64,
    /// The commits, in sequence order.
    #[serde(with = "crate::commit_list")]
    pub commits: Vec<Commit>,
}

impl Dependencies {
    /// Returns whether the transaction of a commit of `own_origin` has seen the commit `other`.
    pub fn has_seen(&self, own_origin: OriginId, other: CommitId) -> bool {
        other.sequence <= self.get_seen_sequence(own_origin, other.origin)
    }

    /// Returns the highest sequence of `origin` that the transaction of a commit of `own_origin` has seen.
    pub fn get_seen_sequence(&self, own_origin: OriginId, origin: OriginId) -> u64 {
        match self.rule.get_context().and_then(|context| context.read_cut.as_ref()) {
            Some(read_cut) => read_cut.get_sequence(origin),
            None if origin == own_origin => self.own_sequence,
            None => self.other_origins.get_sequence(origin),
        }
    }
}

impl Commit {
    /// Returns whether the transaction has seen the commit `other`.
    pub fn has_seen(&self, other: CommitId) -> bool {
        self.dependencies.has_seen(self.id.origin, other)
    }

    /// Splits the commit into one part for each partition of `layout` that it touches.
    pub fn split_by_partition(self, layout: &Layout) -> BTreeMap<PartitionId, Commit> {
        let Self { id, timestamp, dependencies, mutations } = self;
        let mut parts = BTreeMap::new();
        for Mutation { schema, body } in mutations {
            for (partition, body) in body.split_by_partition(&schema, layout) {
                let part = parts.entry(partition).or_insert_with(|| Commit {
                    id,
                    timestamp,
                    dependencies: dependencies.clone(),
                    mutations: Vec::new(),
                });
                part.mutations.push(Mutation { schema: schema.clone(), body });
            }
        }
        parts
    }
}

impl MutationBody {
    /// Makes the inserts yield to existing rows.
    pub fn forbid_replacement(&mut self) {
        match self {
            Self::Operations(operations) => {
                for operation in operations {
                    if let Operation::Insert { row } = operation {
                        *operation = Operation::InsertNew { row: std::mem::take(row) };
                    }
                }
            }
            Self::Blocks(blocks) => blocks.iter_mut().for_each(|block| block.may_replace = false),
        }
    }

    fn split_by_partition(self, schema: &TableSchema, layout: &Layout) -> Vec<(PartitionId, Self)> {
        fn group_by_partition<T>(
            items: Vec<T>,
            find_partition: impl Fn(&T) -> PartitionId,
            build_body: fn(Vec<T>) -> MutationBody,
        ) -> Vec<(PartitionId, MutationBody)> {
            let mut groups = BTreeMap::<_, Vec<T>>::new();
            for item in items {
                groups.entry(find_partition(&item)).or_default().push(item);
            }
            groups.into_iter().map(|(partition, items)| (partition, build_body(items))).collect()
        }
        let Distribution::Hash(columns) = &schema.distribution else {
            return layout
                .partitions
                .iter()
                .map(|partition| (partition.id, self.clone()))
                .collect();
        };
        match self {
            Self::Operations(operations) => {
                let find_partition = |operation: &Operation| {
                    let values =
                        columns.iter().map(|&column| operation.get_key_value(schema, column));
                    layout.find_partition(hash_key(values))
                };
                group_by_partition(operations, find_partition, Self::Operations)
            }
            Self::Blocks(blocks) => {
                let find_partition =
                    |block: &Block| layout.find_partition(*block.hash_range.start());
                group_by_partition(blocks, find_partition, Self::Blocks)
            }
        }
    }
}

impl Operation {
    /// Iterates over the values of the primary key, in key order.
    pub fn iter_key<'a>(&'a self, schema: &'a TableSchema) -> impl Iterator<Item = &'a Value> {
        schema.primary_key.iter().map(|&column| self.get_key_value(schema, column))
    }

    /// Returns the value of the primary key column with index `column`, or NULL if it has none.
    fn get_key_value(&self, schema: &TableSchema, column: usize) -> &Value {
        let value = match self {
            Self::Insert { row }
            | Self::InsertMoved { row, .. }
            | Self::InsertMovedVersion1 { row }
            | Self::InsertNew { row }
            | Self::InsertIfAbsent { row }
            | Self::InsertIfExpired { row }
            | Self::UpsertVersion1 { row, .. }
            | Self::Upsert { row, .. } => row.get(column),
            Self::Update { key, .. }
            | Self::Delete { key }
            | Self::ChangeKey { key, .. }
            | Self::Skip { key, .. }
            | Self::Stamp { key, .. } => {
                let position = schema.primary_key.iter().position(|&index| index == column);
                position.and_then(|position| key.get(position))
            }
        };
        value.unwrap_or(&Value::Null)
    }
}
