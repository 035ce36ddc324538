//! The join operator.
//!
//! Plans are optimized and serialized with DataFusion's join operators, and each attempt replaces
//! them by this one. It spills, yields its thread, and hands its keys to the scans of its probe side.
//! A join without a key is a hash join in which all keys are equal.

mod build;
mod hoisting;
mod key_sets;
mod probe;
mod table;

use std::fmt;
use std::sync::{Arc, OnceLock};

use arrow::datatypes::SchemaRef;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::common::{JoinType, NullEquality, Result};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_plan::joins::utils::{ColumnIndex, JoinFilter, build_join_schema};
use datafusion::physical_plan::joins::{
    CrossJoinExec, HashJoinExec, NestedLoopJoinExec, PartitionMode,
};
use datafusion::physical_plan::{
    DisplayAs, DisplayFormatType, ExecutionPlan, ExecutionPlanProperties, PhysicalExpr,
    PlanProperties, execute_stream,
};
use futures::future::{BoxFuture, Shared};
use futures::{FutureExt, TryFutureExt};
use rumordb_sql::convert_error;
use rumordb_types::SqlResult;

use self::build::{BuildRows, BuildSide, JoinContext};
use self::key_sets::KeySetBuilder;
use crate::TaskEnvironment;
use crate::batch::{convert_stream, wrap_stream};
use crate::key_filter::{SharedKeySet, attach_to_scans, find_key_column};

/// The indices of DataFusion's left and right input.
const BUILD: usize = 0;
const PROBE: usize = 1;

type BuildFuture = BoxFuture<'static, SqlResult<Arc<BuildSide>>>;

/// A join for one attempt.
pub struct JoinExec {
    inputs: Vec<Arc<dyn ExecutionPlan>>,
    program: Arc<JoinProgram>,
    properties: Arc<PlanProperties>,
    shared_build_side: OnceLock<Shared<BuildFuture>>,
}

/// What a join computes.
struct JoinProgram {
    input_schemas: [SchemaRef; 2],
    keys: [Vec<Arc<dyn PhysicalExpr>>; 2],
    null_equality: NullEquality,
    filter: Option<JoinFilter>,
    /// Whether each partition has a build side of its own.
    is_partitioned: bool,
    emits_pairs: bool,
    single_rows: [Option<SingleRows>; 2],
    columns: Vec<ColumnIndex>,
    schema: SchemaRef,
    /// The sets that scans of the probe side read.
    key_sets: Vec<KeySetBuilder>,
}

/// The rows of one input that a join emits without a row of the other.
#[derive(Clone, Copy)]
enum SingleRows {
    Matched,
    Unmatched,
    /// All, with a column that says whether they have a match.
    Marked,
}

impl JoinExec {
    /// Returns the equivalent of `plan` if it is a join, except one for `NOT IN`, one on nested values
    /// and one that promises an order.
    pub fn convert_plan(plan: &Arc<dyn ExecutionPlan>) -> Result<Option<Self>> {
        let Some(mut program) = JoinProgram::from_plan(plan)
            .filter(|_| plan.output_ordering().is_none() && plan.fetch().is_none())
        else {
            return Ok(None);
        };
        let mut inputs = Vec::from_iter(plan.children().into_iter().cloned());
        let partition_count = match program.is_partitioned {
            true => inputs[BUILD].output_partitioning().partition_count(),
            false => 1,
        };
        if program.needs_probe_match() && program.null_equality == NullEquality::NullEqualsNothing {
            for (index, key) in program.keys[PROBE].iter().enumerate() {
                let Some(column) = find_key_column(key, &inputs[PROBE]) else { continue };
                let keys = SharedKeySet::default();
                inputs[PROBE] = attach_to_scans(&inputs[PROBE], column, &keys)?;
                if Arc::strong_count(&keys) > 1 {
                    program.key_sets.push(KeySetBuilder::new(index, partition_count, keys));
                }
            }
        }
        let (program, properties) = (Arc::new(program), plan.properties().clone());
        Ok(Some(Self { inputs, program, properties, shared_build_side: OnceLock::new() }))
    }

    fn read_build_side(&self, partition: usize, context: Arc<TaskContext>) -> BuildFuture {
        let (program, input) = (self.program.clone(), self.inputs[BUILD].clone());
        let partition_count = self.inputs[PROBE].output_partitioning().partition_count();
        Box::pin(async move {
            let environment = TaskEnvironment::from_context(&context).map_err(convert_error)?;
            let (batches, probe_count) = match program.is_partitioned {
                true => (input.execute(partition, context), 1),
                false => (execute_stream(input, context), partition_count),
            };
            let context = JoinContext {
                program: program.clone(),
                environment: environment.clone(),
                spill_depth: 0,
            };
            let build_side = context.read_build_side(convert_stream(batches)?, probe_count).await?;
            if let BuildRows::Indexed(rows) = &build_side.rows {
                for keys in &program.key_sets {
                    keys.add_partition(rows.list_key_values(keys.key_index)?, &environment);
                }
            }
            Ok(build_side)
        })
    }
}

impl JoinProgram {
    fn from_plan(plan: &Arc<dyn ExecutionPlan>) -> Option<Self> {
        if let Some(join) = plan.downcast_ref::<NestedLoopJoinExec>() {
            return Some(Self::new(
                plan,
                *join.join_type(),
                join.filter(),
                join.projection().as_deref(),
            ));
        } else if plan.is::<CrossJoinExec>() {
            return Some(Self::new(plan, JoinType::Inner, None, None));
        }
        let join = plan.downcast_ref::<HashJoinExec>().filter(|join| !join.null_aware)?;
        for (left, right) in &join.on {
            let key_type = left.data_type(&join.left.schema()).ok()?;
            (!key_type.is_nested() && right.data_type(&join.right.schema()).ok()? == key_type)
                .then_some(())?;
        }
        Some(Self {
            keys: <(Vec<_>, Vec<_>)>::from_iter(join.on.iter().cloned()).into(),
            null_equality: join.null_equality,
            is_partitioned: join.mode == PartitionMode::Partitioned,
            ..Self::new(plan, join.join_type, join.filter(), join.projection.as_deref())
        })
    }

    /// Returns a join of the inputs of `plan` without a key.
    fn new(
        plan: &Arc<dyn ExecutionPlan>,
        join_type: JoinType,
        filter: Option<&JoinFilter>,
        projection: Option<&[usize]>,
    ) -> Self {
        use SingleRows::*;
        let input_schemas = [BUILD, PROBE].map(|side| plan.children()[side].schema());
        let (_, mut columns) =
            build_join_schema(&input_schemas[BUILD], &input_schemas[PROBE], &join_type);
        if let Some(indices) = projection {
            columns = indices.iter().map(|&index| columns[index].clone()).collect();
        }
        let (emits_pairs, single_rows) = match join_type {
            JoinType::Inner => (true, [None, None]),
            JoinType::Left => (true, [Some(Unmatched), None]),
            JoinType::Right => (true, [None, Some(Unmatched)]),
            JoinType::Full => (true, [Some(Unmatched); 2]),
            JoinType::LeftSemi => (false, [Some(Matched), None]),
            JoinType::RightSemi => (false, [None, Some(Matched)]),
            JoinType::LeftAnti => (false, [Some(Unmatched), None]),
            JoinType::RightAnti => (false, [None, Some(Unmatched)]),
            JoinType::LeftMark => (false, [Some(Marked), None]),
            JoinType::RightMark => (false, [None, Some(Marked)]),
        };
        Self {
            input_schemas,
            keys: Default::default(),
            null_equality: NullEquality::NullEqualsNothing,
            filter: filter.cloned(),
            is_partitioned: false,
            emits_pairs,
            single_rows,
            columns,
            schema: plan.schema(),
            key_sets: Vec::new(),
        }
    }

    /// Returns whether a probe row without a match has no effect.
    fn needs_probe_match(&self) -> bool {
        matches!(self.single_rows[PROBE], None | Some(SingleRows::Matched))
    }
}

impl fmt::Debug for JoinExec {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(self.name())
    }
}

impl DisplayAs for JoinExec {
    fn fmt_as(&self, _: DisplayFormatType, formatter: &mut fmt::Formatter) -> fmt::Result {
        fmt::Debug::fmt(self, formatter)
    }
}

impl ExecutionPlan for JoinExec {
    fn name(&self) -> &str {
        Self::static_name()
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        &self.properties
    }

    fn children(&self) -> Vec<&Arc<dyn ExecutionPlan>> {
        self.inputs.iter().collect()
    }

    fn apply_expressions(
        &self,
        visit: &mut dyn FnMut(&Arc<dyn PhysicalExpr>) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        let filter = self.program.filter.as_ref().map(JoinFilter::expression);
        datafusion::physical_plan::execution_plan::apply_expression_roots(
            self.program.keys.iter().flatten().chain(filter),
            visit,
        )
    }

    fn with_new_children(
        self: Arc<Self>,
        inputs: Vec<Arc<dyn ExecutionPlan>>,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        let (program, properties) = (self.program.clone(), self.properties.clone());
        Ok(Arc::new(Self { inputs, program, properties, shared_build_side: OnceLock::new() }))
    }

    fn execute(
        &self,
        partition: usize,
        context: Arc<TaskContext>,
    ) -> Result<SendableRecordBatchStream> {
        let mut build_side = self.read_build_side(partition, context.clone());
        if !self.program.is_partitioned {
            build_side = self.shared_build_side.get_or_init(|| build_side.shared()).clone().boxed();
        }
        let probe_input = self.inputs[PROBE].clone();
        let output = async move {
            let build_side = build_side.await?;
            Ok(build_side.join_stream(convert_stream(probe_input.execute(partition, context))?))
        };
        Ok(wrap_stream(self.schema(), output.try_flatten_stream()))
    }
}
