//! Checks a stage graph, and derives what the scheduler and the tasks need from it.

use std::sync::Arc;

use bytes::Bytes;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::physical_plan::{ExecutionPlan, ExecutionPlanProperties};
use itertools::Itertools;
use rumordb_replication::ReadPlan;
use rumordb_sql::convert_error;
use rumordb_types::layout::split_hash_space;
use rumordb_types::{Layout, NodeId, PartitionId, SqlError, SqlResult};

use crate::exchange::{
    ExchangeKind, HashRouting, OutputDescriptor, ShareMapping, find_split_group,
};
use crate::relay::MAX_DIRECT_TASK_COUNT;
use crate::scheduler::StageDescriptor;
use crate::sink::SinkExec;
use crate::task::Fragment;
use crate::{
    ExchangeReadExec, Executor, HeavyHitterRouting, KeyFilterExec, KeyOutput, KeySource, Placement,
    QueryId, Routing, Stage, StageIndex,
};

/// The bytes of one stage's output that the coordinator relays to other nodes, which saves a round
/// trip per pair of tasks.
const RELAY_BUDGET: usize = 2 << 20;
/// The bytes of one stage's output that arrive with completion messages for the coordinator itself.
const COORDINATOR_BUDGET: usize = 16 << 20;
/// The same for a stage with a combiner, whose relays share these bytes.
const COMBINER_BUDGET: usize = 64 << 20;
/// Whatever the budget, an output this small costs less than a call for it.
const MIN_INLINE_LIMIT: usize = 1 << 10;
const MAX_INLINE_LIMIT: usize = 1 << 20;
/// The keys that a thread may send, however uneven the threads.
const MIN_KEY_LIMIT: usize = 64;

/// A stage that is ready to be dispatched.
pub struct PreparedStage {
    pub fragment: Fragment,
    /// `None` for a stage on the coordinator.
    pub encoded_fragment: Option<Bytes>,
    pub encoded_combiner: Option<Bytes>,
    pub uses_relays: bool,
    pub kind: ExchangeKind,
    /// The stages that this one reads.
    pub producers: Vec<StageIndex>,
    pub key_sources: Vec<KeySource>,
    /// The storage partitions of each task. Empty for other placements.
    pub partitions: Vec<Vec<PartitionId>>,
    pub table_names: Vec<String>,
}

/// The reader of a stage.
#[derive(Clone, Copy)]
struct Consumer {
    stage: StageIndex,
    partition_count: usize,
    is_ordered: bool,
}

pub struct QueryPreparation<'a> {
    executor: &'a Executor,
    layout: &'a Layout,
    read_plan: &'a ReadPlan,
    stages: &'a [Stage],
    /// For each stage whose tasks read several partitions, those of each task.
    merged_partitions: Vec<Option<Vec<Vec<PartitionId>>>>,
    /// The readers of each stage, in the order of their stages.
    consumers: Vec<Vec<Consumer>>,
    /// The keys that each stage reads.
    key_sources: Vec<Vec<KeySource>>,
}

impl<'a> QueryPreparation<'a> {
    /// Fails unless `stages` satisfy the rules of [`crate::StageGraph`].
    pub fn new(
        executor: &'a Executor,
        read_plan: &'a ReadPlan,
        stages: &'a [Stage],
    ) -> SqlResult<Self> {
        let mut preparation = Self {
            executor,
            layout: &read_plan.layout,
            read_plan,
            stages,
            merged_partitions: Vec::new(),
            consumers: find_consumers(stages)?,
            key_sources: stages.iter().map(|stage| list_key_sources(&stage.plan)).collect(),
        };
        preparation.merged_partitions =
            (0..stages.len()).map(|index| preparation.merge_partitions(index)).collect();
        if stages.last().is_none_or(|stage| stage.placement != Placement::Coordinator) {
            return Err(SqlError::internal("the last stage does not run on the coordinator"));
        }
        for (index, consumers) in preparation.consumers[..stages.len() - 1].iter().enumerate() {
            if consumers.is_empty() {
                return Err(SqlError::internal(format!("stage {index} has no consumer")));
            }
            consumers
                .iter()
                .try_for_each(|&consumer| preparation.check_exchange(index, consumer))?;
        }
        Ok(preparation)
    }

    pub fn prepare_stage(&self, index: StageIndex) -> SqlResult<PreparedStage> {
        let stage = &self.stages[index];
        let (kind, keys) = match &stage.routing {
            Routing::Gather => (ExchangeKind::Gather, Vec::new()),
            Routing::Broadcast => (ExchangeKind::Broadcast, Vec::new()),
            Routing::Hash { keys, .. }
            | Routing::RegionSplitHash { keys, .. }
            | Routing::SaltedHash { keys }
            | Routing::RegionalHash { keys } => (ExchangeKind::Hash, keys.clone()),
        };
        let fragment = Fragment {
            plan: stage.plan.clone(),
            keys,
            output: Arc::new(self.describe_output(index)),
        };
        let is_shipped = stage.placement != Placement::Coordinator;
        let encoded_fragment =
            is_shipped.then(|| self.executor.codec.encode_fragment(&fragment)).transpose()?;
        let table_names = match &stage.placement {
            Placement::Partitions { table_names, .. } => table_names.clone(),
            _ => Vec::new(),
        };
        let encoded_combiner = self.encode_combiner(index)?;
        Ok(PreparedStage {
            uses_relays: encoded_combiner.is_some()
                || self.count_tasks(index) > MAX_DIRECT_TASK_COUNT,
            encoded_combiner,
            fragment,
            encoded_fragment,
            kind,
            producers: self.list_producers(index).collect(),
            key_sources: self.key_sources[index].clone(),
            partitions: self.list_task_partitions(index),
            table_names,
        })
    }

    /// Combined outputs can be discarded only together. So a stage does without its combiner if it
    /// gathers another, of which one lost task discards one output.
    fn encode_combiner(&self, index: StageIndex) -> SqlResult<Option<Bytes>> {
        let is_gathered =
            |producer| matches!(self.stages[producer], Stage { routing: Routing::Gather, .. });
        let combiner = self.stages[index].combiner.clone();
        let Some(plan) = combiner.filter(|_| !self.list_producers(index).any(is_gathered)) else {
            return Ok(None);
        };
        self.executor.codec.encode_fragment(&Fragment::with_inline_output(plan)).map(Some)
    }

    pub fn describe_stage(&self, index: StageIndex, query: QueryId) -> StageDescriptor {
        let (stage, read_plan) = (&self.stages[index], self.read_plan);
        let prefers_nearest =
            matches!(stage.placement, Placement::Partitions { prefers_nearest: true, .. });
        let candidates = match stage.placement {
            Placement::Coordinator => vec![[self.executor.get_node_id()].into()],
            Placement::Tasks(task_count) => vec![self.rank_nodes(query); task_count],
            Placement::Partitions { .. } if self.is_split(index) => {
                self.rank_split_replicas(index, read_plan)
            }
            Placement::Partitions { .. } => {
                let tasks = self.list_task_partitions(index).into_iter();
                tasks
                    .map(|partitions| self.rank_replicas(partitions[0], read_plan, prefers_nearest))
                    .collect()
            }
        };
        let is_local_producer = |&producer: &StageIndex| {
            keeps_rows_local(&self.stages[producer].routing) || self.consumers[producer].len() > 1
        };
        StageDescriptor {
            candidates,
            is_balanced: !prefers_nearest && !self.is_split(index),
            affinity_stage: self.list_producers(index).find(is_local_producer),
            consumers: self.consumers[index]
                .iter()
                .map(|consumer| consumer.stage)
                .dedup()
                .collect(),
            key_readers: self
                .key_sources
                .iter()
                .positions(|sources| sources.iter().any(|source| source.stage == index))
                .collect(),
            is_gathered: matches!(stage.routing, Routing::Gather),
            has_sink: stage.plan.is::<SinkExec>(),
        }
    }

    fn check_exchange(&self, index: StageIndex, consumer: Consumer) -> SqlResult<()> {
        let build_error = |fault| Err(SqlError::internal(format!("stage {index} {fault}")));
        let count_readers =
            |consumer: Consumer| (self.count_tasks(consumer.stage), consumer.partition_count);
        if !matches!(self.stages[index].routing, Routing::Broadcast)
            && count_readers(consumer) != count_readers(self.consumers[index][0])
        {
            return build_error("has consumers with different numbers of tasks or partitions");
        }
        let (stage, task_count) = (&self.stages[index], self.count_tasks(index));
        if task_count == 0 {
            return build_error("has no task");
        }
        let source_count = match &stage.routing {
            Routing::Gather => task_count.div_ceil(self.count_tasks(consumer.stage).max(1)),
            Routing::Broadcast => task_count,
            Routing::Hash { keys, .. }
            | Routing::RegionSplitHash { keys, .. }
            | Routing::SaltedHash { keys }
            | Routing::RegionalHash { keys }
                if keys.is_empty() =>
            {
                return build_error("has no hash key");
            }
            _ => usize::MAX,
        };
        let is_one_run = stage.plan.output_partitioning().partition_count() == 1;
        if consumer.is_ordered && !(is_one_run && source_count <= consumer.partition_count) {
            return build_error("does not give each partition of its consumer one sorted run");
        }
        let is_subset = matches!(
            self.stages[consumer.stage].placement,
            Placement::Partitions { partitions: Some(_), .. }
        );
        if is_subset && !matches!(stage.routing, Routing::Gather | Routing::Broadcast) {
            return build_error("is hashed to a subset of the partitions");
        }
        Ok(())
    }

    fn describe_output(&self, index: StageIndex) -> OutputDescriptor {
        let Some(&consumer) =
            self.consumers[index].iter().max_by_key(|consumer| self.count_tasks(consumer.stage))
        else {
            return OutputDescriptor {
                hash_routing: None,
                inline_limit: 0,
                is_streamable: false,
                key_outputs: Vec::new(),
            };
        };
        let routing = &self.stages[index].routing;
        let budget = match (&self.stages[consumer.stage].placement, routing) {
            _ if self.stages[index].combiner.is_some() => COMBINER_BUDGET,
            (Placement::Coordinator, _) => COORDINATOR_BUDGET,
            (_, Routing::Broadcast) => RELAY_BUDGET / self.count_tasks(consumer.stage),
            _ => RELAY_BUDGET,
        };
        let Stage { plan, key_outputs, .. } = &self.stages[index];
        let thread_count = self.count_tasks(index) * plan.output_partitioning().partition_count();
        let divide_limit = |output: &KeyOutput| KeyOutput {
            limit: (output.limit / thread_count).saturating_mul(2).max(MIN_KEY_LIMIT),
            ..output.clone()
        };
        OutputDescriptor {
            key_outputs: key_outputs.iter().map(divide_limit).collect(),
            hash_routing: self.describe_hash_routing(index, consumer),
            inline_limit: (budget / self.count_tasks(index))
                .clamp(MIN_INLINE_LIMIT, MAX_INLINE_LIMIT),
            is_streamable: consumer.stage == self.stages.len() - 1
                && self.consumers[index].len() == 1
                && key_outputs.is_empty()
                && matches!(routing, Routing::Gather),
        }
    }

    fn describe_hash_routing(&self, index: StageIndex, consumer: Consumer) -> Option<HashRouting> {
        let (heavy_hitters, share_mapping) = match &self.stages[index].routing {
            Routing::Hash { heavy_hitters, .. } => (heavy_hitters.clone(), ShareMapping::Identity),
            Routing::RegionSplitHash { heavy_hitters, .. } => (
                heavy_hitters.clone(),
                ShareMapping::Split(self.layout.group_partitions_by_region()),
            ),
            Routing::SaltedHash { .. } => (None, ShareMapping::Salted),
            Routing::RegionalHash { .. } => {
                (None, ShareMapping::Grouped(self.layout.group_partitions_by_region()))
            }
            Routing::Gather | Routing::Broadcast => return None,
        };
        let share_count = self.count_tasks(consumer.stage);
        let mut range_ends: Vec<_> = match self.stages[consumer.stage].placement {
            Placement::Partitions { .. } => {
                self.layout.partitions.iter().map(|partition| *partition.hash_range.end()).collect()
            }
            _ => split_hash_space(share_count).iter().map(|range| *range.end()).collect(),
        };
        range_ends.pop();
        Some(HashRouting {
            range_ends,
            bucket_count: consumer.partition_count,
            heavy_hitters,
            has_local_share: self.count_tasks(index) >= share_count,
            share_mapping,
        })
    }

    /// Returns all nodes, nearest first. Different queries start at different nodes of the region.
    fn rank_nodes(&self, query: QueryId) -> Arc<[NodeId]> {
        let mut nodes: Vec<_> = self.layout.nodes.iter().map(|node| node.id).collect();
        nodes.rotate_left((query.random_bits % self.layout.nodes.len() as u64) as usize);
        nodes.sort_by_cached_key(|&node| self.executor.compute_distance(node));
        nodes.into()
    }

    /// Returns the eligible replicas: nearest first if `prefers_nearest`, else in the layout's order, which
    /// balances the load and lets every coordinator use the same page caches.
    fn rank_replicas(
        &self,
        partition: PartitionId,
        read_plan: &ReadPlan,
        prefers_nearest: bool,
    ) -> Arc<[NodeId]> {
        let eligible_nodes = read_plan.get_replicas(partition);
        let replicas = self
            .layout
            .get_partition(partition)
            .into_iter()
            .flat_map(|partition| &partition.replicas);
        let mut nodes: Vec<_> =
            replicas.copied().filter(|node| eligible_nodes.contains(node)).collect();
        if prefers_nearest {
            nodes.sort_by_cached_key(|&node| self.executor.compute_distance(node));
        }
        nodes.into()
    }

    /// Returns the eligible replicas of each task of the split stage `index`, those in the region of
    /// its consumers first.
    fn rank_split_replicas(&self, index: StageIndex, read_plan: &ReadPlan) -> Vec<Arc<[NodeId]>> {
        let groups = self.layout.group_partitions_by_region();
        let get_region = |node| self.layout.get_node(node).map(|node| &node.region);
        let rank_task_replicas = |(task_index, partition)| {
            let consumer = &self.layout.partitions[find_split_group(&groups, task_index)[0]];
            let mut nodes = self.rank_replicas(partition, read_plan, false).to_vec();
            nodes.sort_by_key(|&node| get_region(node) != get_region(consumer.replicas[0]));
            nodes.into()
        };
        self.list_partitions(index).into_iter().enumerate().map(rank_task_replicas).collect()
    }

    fn is_split(&self, index: StageIndex) -> bool {
        matches!(self.stages[index].routing, Routing::RegionSplitHash { .. })
    }

    /// Returns how many tasks of stage `index` read each partition.
    fn count_copies(&self, index: StageIndex) -> usize {
        if self.is_split(index) { self.layout.group_partitions_by_region().len() } else { 1 }
    }

    fn list_producers(&self, index: StageIndex) -> impl Iterator<Item = StageIndex> {
        (0..index).filter(move |&producer| {
            self.consumers[producer].iter().any(|consumer| consumer.stage == index)
        })
    }

    /// Groups the partitions of stage `index` by their eligible replicas, if its tasks may read several.
    fn merge_partitions(&self, index: StageIndex) -> Option<Vec<Vec<PartitionId>>> {
        let stage = &self.stages[index];
        let is_merged = matches!(stage.placement, Placement::Partitions { merges_partitions: true, .. })
            && matches!(stage.routing, Routing::Gather)
            && self.list_producers(index).next().is_none()
            && self.key_sources[index].is_empty()
            // A task of such a consumer may rely on getting the rows of its own partition.
            && !self.consumers[index].iter().any(|consumer| {
                matches!(self.stages[consumer.stage].placement, Placement::Partitions { .. })
            });
        let list_replicas = |&partition: &PartitionId| {
            self.read_plan.get_replicas(partition).iter().copied().sorted().collect_vec()
        };
        is_merged.then(|| {
            let groups = self.list_partitions(index).into_iter().into_group_map_by(list_replicas);
            groups.into_values().sorted().collect()
        })
    }

    fn list_task_partitions(&self, index: StageIndex) -> Vec<Vec<PartitionId>> {
        self.merged_partitions[index].clone().unwrap_or_else(|| {
            self.list_partitions(index).into_iter().map(|partition| vec![partition]).collect()
        })
    }

    fn list_partitions(&self, index: StageIndex) -> Vec<PartitionId> {
        match &self.stages[index].placement {
            Placement::Partitions { partitions: Some(partitions), .. } => partitions.clone(),
            Placement::Partitions { .. } => self
                .layout
                .partitions
                .iter()
                .map(|partition| partition.id)
                .collect_vec()
                .repeat(self.count_copies(index)),
            _ => Vec::new(),
        }
    }

    fn count_tasks(&self, index: StageIndex) -> usize {
        match &self.stages[index].placement {
            _ if let Some(groups) = &self.merged_partitions[index] => groups.len(),
            Placement::Partitions { partitions, .. } => partitions
                .as_ref()
                .map_or(self.layout.partitions.len() * self.count_copies(index), Vec::len),
            Placement::Tasks(task_count) => *task_count,
            Placement::Coordinator => 1,
        }
    }
}

fn find_consumers(stages: &[Stage]) -> SqlResult<Vec<Vec<Consumer>>> {
    let mut consumers = vec![Vec::new(); stages.len()];
    for (stage, Stage { plan, .. }) in stages.iter().enumerate() {
        let mut readers = Vec::new();
        let collect_reader = plan.apply(|node| {
            readers.extend(
                node.downcast_ref::<ExchangeReadExec>()
                    .filter(|read| {
                        read.get_self_join_input() != Some(crate::SelfJoinInput::Replicated)
                    })
                    .map(|read| (read.get_stage(), node)),
            );
            Ok(TreeNodeRecursion::Continue)
        });
        collect_reader.map_err(convert_error)?;
        for (producer, node) in readers {
            let partition_count = node.output_partitioning().partition_count();
            let consumer =
                Consumer { stage, partition_count, is_ordered: node.output_ordering().is_some() };
            let list_types = |schema: &arrow::datatypes::Schema| {
                schema.fields().iter().map(|field| field.data_type().clone()).collect::<Vec<_>>()
            };
            if producer >= stage
                || list_types(&stages[producer].plan.schema()) != list_types(&node.schema())
            {
                let message = format!(
                    "stage {stage} is not a later reader of stage {producer} with its types"
                );
                return Err(SqlError::internal(message));
            }
            consumers[producer].push(consumer);
        }
    }
    Ok(consumers)
}

fn list_key_sources(plan: &Arc<dyn ExecutionPlan>) -> Vec<KeySource> {
    let own_source = plan.downcast_ref::<KeyFilterExec>().map(|filter| filter.source);
    plan.children().into_iter().flat_map(list_key_sources).chain(own_source).collect()
}

fn keeps_rows_local(routing: &Routing) -> bool {
    let Routing::Hash { heavy_hitters: Some(heavy_hitters), .. } = routing else { return false };
    matches!(heavy_hitters.routing, HeavyHitterRouting::KeepLocal | HeavyHitterRouting::SelfJoin)
}
