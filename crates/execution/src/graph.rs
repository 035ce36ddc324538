//! The description of a distributed query: an acyclic graph of stages joined by exchanges.

use std::sync::Arc;

use datafusion::physical_plan::{ExecutionPlan, PhysicalExpr};
use rumordb_types::PartitionId;
use serde::{Deserialize, Serialize};

/// The index of a stage in [`StageGraph::stages`].
pub type StageIndex = usize;

/// A distributed query.
#[derive(Clone, Debug)]
pub struct StageGraph {
    /// The stages, producers before consumers. The last one has [`Placement::Coordinator`] and
    /// produces the result. At least one [`crate::ExchangeReadExec`] reads each other stage. Except for
    /// a broadcast, the readers of one stage have equal numbers of tasks and of partitions.
    pub stages: Vec<Stage>,
}

/// A plan fragment that runs as one or more tasks.
#[derive(Clone, Debug)]
pub struct Stage {
    /// What each task runs. A task runs all output partitions of the plan concurrently.
    pub plan: Arc<dyn ExecutionPlan>,
    /// The number of tasks and the nodes that can run them.
    pub placement: Placement,
    /// The assignment of output rows to the tasks of the consumer. The last stage ignores it.
    pub routing: Routing,
    /// The text that `EXPLAIN` shows.
    pub description: String,
    /// The keys of its output that a [`crate::KeyFilterExec`] reads. That must be in a stage from
    /// which rows flow to the consumer of this one, and on which this one does not depend.
    pub key_outputs: Vec<KeyOutput>,
    /// A plan that reads this stage and has its schema. It may replace the outputs of any tasks on
    /// their way to the consumer, which must gather them on the coordinator.
    pub combiner: Option<Arc<dyn ExecutionPlan>>,
}

/// The distinct values of some columns of a stage's output.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct KeyOutput {
    /// The indices of the columns.
    pub columns: Vec<usize>,
    /// With more keys than about this many, none are sent and no row is filtered.
    pub limit: usize,
}

/// Names a [`KeyOutput`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeySource {
    /// Its stage.
    pub stage: StageIndex,
    /// Its index in [`Stage::key_outputs`].
    pub index: usize,
}

/// The tasks of a stage.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Placement {
    /// One task per storage partition, on any eligible replica.
    Partitions {
        /// The hash-split tables that the stage reads, for the error that names missing data.
        table_names: Vec<String>,
        /// The partitions to read, or `None` for all. A stage that reads a subset cannot have a
        /// hash-routed input.
        partitions: Option<Vec<PartitionId>>,
        /// Whether the tasks run on the coordinator or in its region where possible, instead of evenly
        /// on all nodes.
        prefers_nearest: bool,
        /// Whether one task reads all partitions that have the same eligible replicas. Its plan then
        /// has no [`crate::TaskEnvironment::get_partition`]. This applies only to a gathered stage
        /// that reads no other, and whose consumers have another placement.
        merges_partitions: bool,
    },
    /// This many tasks on any nodes, in the coordinator's region if it has enough nodes.
    Tasks(usize),
    /// One task on the coordinator. Its plan is not serialized.
    Coordinator,
}

/// The assignment of a stage's output rows to the tasks of its consumer.
#[derive(Clone, Debug)]
pub enum Routing {
    /// Producer task `i` sends all its rows to consumer task `i % task_count`. Several consumer
    /// tasks form a level of a merge tree.
    Gather,
    /// Every consumer task receives every row once.
    Broadcast,
    /// A row goes to the task whose hash range holds [`crate::hash_keys`] of `keys`, and there to
    /// one partition of the [`crate::ExchangeReadExec`]. Two exchanges into one stage with equal
    /// partition counts deliver equal keys to the same partition.
    ///
    /// The hash ranges of [`Placement::Partitions`] are those of storage, so rows meet a stored
    /// table that is split on equal values.
    Hash {
        /// The key expressions, over the output of the producer's plan.
        keys: Vec<Arc<dyn PhysicalExpr>>,
        /// The keys that are not routed by hash.
        heavy_hitters: Option<HeavyHitters>,
    },
    /// As [`Self::Hash`], but a row stays in the region that scans its producer's partition. Both
    /// stages must run on all partitions. Equal keys of different regions do not meet.
    RegionalHash {
        /// The key expressions, over the output of the producer's plan.
        keys: Vec<Arc<dyn PhysicalExpr>>,
    },
    /// Delivers what [`Self::Hash`] does, without traffic between regions. The producer runs once in
    /// each region for each partition, and each run keeps only the rows for the consumers in its region.
    ///
    /// Both stages must run on all partitions. The producer may read only broadcasts, must have no key
    /// outputs, and must produce equivalent rows for a key in every run.
    RegionSplitHash {
        /// The key expressions, over the output of the producer's plan.
        keys: Vec<Arc<dyn PhysicalExpr>>,
        /// The keys that are not routed by hash.
        heavy_hitters: Option<HeavyHitters>,
    },
    /// As [`Self::Hash`], but producer task `i` sends each row `i` consumer tasks further. This
    /// spreads the rows of few keys evenly, so equal keys of different producers do not meet.
    SaltedHash {
        /// The key expressions, over the output of the producer's plan.
        keys: Vec<Arc<dyn PhysicalExpr>>,
    },
}

/// The frequent keys of a hash exchange. Both inputs of a join must list the same hashes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HeavyHitters {
    /// The hashes of the keys. That of a one-column NULL key is [`rumordb_types::hash::NULL_HASH`].
    pub hashes: Vec<u64>,
    /// Where their rows go.
    pub routing: HeavyHitterRouting,
}

/// Where the rows of a frequent key go.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum HeavyHitterRouting {
    /// From producer task `i` to consumer task `i % task_count`, which prefers the same node.
    /// This is [`Self::Spread`] if the consumer has more tasks than the producer.
    KeepLocal,
    /// To all consumer tasks in turn, for a key whose rows are concentrated on few producers.
    Spread,
    /// To every partition of every consumer task. Not valid for a side whose rows the join emits
    /// without a match, or at most once.
    Replicate,
    /// As each [`SelfJoinInput`] describes. The consumer reads the stage once for each of them.
    SelfJoin,
}

/// One of two inputs of a join that read the same exchange.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SelfJoinInput {
    /// Has every row once. Heavy hitters and keys with a NULL follow [`HeavyHitterRouting::KeepLocal`].
    Preserved,
    /// Has no key with a NULL. Heavy hitters follow [`HeavyHitterRouting::Replicate`].
    Replicated,
}
