//! The translation of an optimized logical plan into a graph of stages.
//!
//! One bottom-up pass turns each logical node into a [`Fragment`]: the physical plan of a stage
//! that is still open, with the location of its rows. An operator that needs its input elsewhere
//! closes the input's stage with an exchange and continues in a new one.
//!
//! DataFusion's optimizer does not place the operators within a task, because an exchange already
//! splits rows among threads by a hash that DataFusion does not know. That also means that no
//! dynamic filter is created, so no operator shares state across an exchange.

mod aggregate;
mod exchange;
mod fragment;
mod join;
mod join_strategy;
mod local_join;
mod lowering;
mod preferred_split;
mod rank_limit;
mod region;
mod scan;
mod self_join;
mod semi_join;
mod shared;
mod skew;
mod sort;
mod task_local;
mod window;

use std::collections::HashMap;
use std::num::NonZeroU16;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::FieldRef;
use datafusion::common::{Result, not_impl_err};
use datafusion::execution::SessionState;
use datafusion::logical_expr::{Aggregate, Filter, LogicalPlan, Projection, Unnest, Window};
use datafusion::physical_optimizer::PhysicalOptimizerRule;
use datafusion::physical_optimizer::ensure_coop::EnsureCooperative;
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::filter::FilterExec;
use datafusion::physical_plan::union::UnionExec;
use datafusion::physical_plan::unnest::{ListUnnest, UnnestExec};
use itertools::Itertools;
use rumordb_execution::{Routing, Stage, StageGraph, StageIndex, TableOverlay};
use rumordb_fusion::FusedScanNode;
use rumordb_replication::ReadPlan;
use rumordb_sql::{PushDownColumnSelection, has_volatile_expression, is_fence};
use rumordb_types::{Layout, NodeId, TableId};

pub(crate) use self::aggregate::{is_reduced_by_combiner, list_grouping_sets};
use self::fragment::{Fragment, Location};
pub(crate) use self::join::ignores_unmatched_rows;
use self::lowering::{find_key_column, project_columns, rename_columns};
use self::preferred_split::derive_preferred_columns;
pub(crate) use self::rank_limit::find_rank_limit;
use self::task_local::is_task_local;
pub(crate) use self::task_local::mark_task_local;
pub(crate) use self::window::find_window_call;
use crate::QuerySettings;
use crate::estimate::{Estimate, TableEstimates, estimate_node};
use crate::rewrite::SimpleCall;
use crate::shared_plan::SharedPlan;
use crate::stored_table::{contains_node, find_table_schema};

/// The sizes at which the planner spreads work.
#[derive(Clone, Copy, Debug)]
pub struct Thresholds {
    /// The input that justifies one more task in a stage.
    pub bytes_per_task: f64,
    /// The input that justifies one more thread in a task.
    pub rows_per_thread: f64,
    /// The most producers whose small results one task merges.
    pub merge_fan_in: usize,
    /// The size above which a broadcast input may not fit in the memory of a node.
    pub max_broadcast_bytes: f64,
    /// The speed of the link between two regions, in each direction.
    pub link_bytes_per_second: f64,
}

impl Thresholds {
    /// Returns the thresholds for nodes whose queries may use `memory_limit` bytes.
    pub fn new(memory_limit: usize) -> Self {
        let max_broadcast_bytes = memory_limit as f64 / 8.0;
        Self {
            bytes_per_task: 1e6,
            rows_per_thread: 50_000.0,
            merge_fan_in: 32,
            max_broadcast_bytes,
            link_bytes_per_second: 125e6,
        }
    }
}

/// What the plan of one query depends on.
pub(crate) struct PlanningEnvironment<'a> {
    pub session: &'a SessionState,
    pub layout: &'a Layout,
    /// The number of regions that are the first of some partition.
    pub region_count: usize,
    pub node: NodeId,
    pub read_plan: &'a ReadPlan,
    pub tables: &'a dyn TableEstimates,
    pub uncommitted: &'a HashMap<TableId, Arc<TableOverlay>>,
    pub settings: QuerySettings,
    pub thresholds: Thresholds,
    /// The number of query threads of this node, which stands for that of every node.
    pub thread_count: usize,
    /// Whether the replicas of this node are far behind the cut, so that it must scan no table.
    pub has_backlog: bool,
    pub coordinator: &'a dyn Coordinator,
}

/// The steps of planning that wait for other components.
pub(crate) trait Coordinator {
    /// Returns the physical plan of `plan`, which will run in one task on this node.
    fn plan_locally(&self, plan: &LogicalPlan) -> Result<Arc<dyn ExecutionPlan>>;
    /// Runs `plan`, which needs no further rewrite, at the cut of the query, and returns its rows.
    fn run_plan(&self, plan: LogicalPlan) -> Result<Vec<RecordBatch>>;
}

/// Returns the stages that compute `plan`.
pub(crate) fn distribute_plan(
    plan: &LogicalPlan,
    environment: &PlanningEnvironment,
) -> Result<StageGraph> {
    let mut distributor = Distributor {
        environment,
        stages: Vec::new(),
        stage_work: Vec::new(),
        shared_stages: HashMap::new(),
        rank_limits: HashMap::new(),
    };
    let root = distributor.distribute_node(plan, &[])?;
    let root = distributor.gather_on_coordinator(root)?;
    distributor.close_stage(root, Routing::Gather)?;
    distributor.choose_regions();
    Ok(StageGraph { stages: distributor.stages })
}

struct Distributor<'a> {
    environment: &'a PlanningEnvironment<'a>,
    /// The closed stages, producers before consumers.
    stages: Vec<Stage>,
    /// One entry for each of `stages`.
    stage_work: Vec<region::StageWork>,
    /// By the name of each [`SharedPlan`]: its stage, and the fragment that reads that stage.
    shared_stages: HashMap<String, (StageIndex, Fragment)>,
    /// By the address of a window operator: the highest rank that the query needs of it.
    rank_limits: HashMap<*const Window, NonZeroU16>,
}

impl Distributor<'_> {
    /// Returns a fragment whose columns have the names of the schema of `plan`. The consumer would
    /// gain from a split by one of the output columns `preferred_columns`.
    #[recursive::recursive]
    fn distribute_node(
        &mut self,
        plan: &LogicalPlan,
        preferred_columns: &[usize],
    ) -> Result<Fragment> {
        if let Some(shared) = SharedPlan::from_plan(plan) {
            return self.read_shared_plan(shared, preferred_columns);
        }
        if is_task_local(plan) {
            return self.distribute_task_local(plan);
        }
        let rank_limit =
            find_rank_limit(plan).map(|(window, limit)| (std::ptr::from_ref(window), limit));
        self.rank_limits.extend(rank_limit);
        let children = match plan {
            LogicalPlan::RecursiveQuery(_) => Vec::new(),
            _ => plan.inputs(),
        };
        let inputs: Vec<_> = children
            .into_iter()
            .enumerate()
            .map(|(index, child)| {
                self.distribute_node(
                    child,
                    &derive_preferred_columns(plan, index, preferred_columns),
                )
            })
            .try_collect()?;
        // Another consumer of the same operator may need all its rows.
        rank_limit.and_then(|(window, _)| self.rank_limits.remove(&window));
        let mut fragment = self.apply_node(plan, inputs, preferred_columns)?;
        // A cross join of small inputs can be too much work for the nearest nodes.
        if matches!(plan, LogicalPlan::Join(join) if join.on.is_empty()) {
            fragment.input_row_count = fragment.input_row_count.max(fragment.estimate.row_count);
        }
        Ok(fragment)
    }

    /// Applies the root of `plan` to `inputs`, the fragments of its inputs.
    fn apply_node(
        &mut self,
        plan: &LogicalPlan,
        mut inputs: Vec<Fragment>,
        preferred_columns: &[usize],
    ) -> Result<Fragment> {
        let input_estimates = inputs.iter().map(|input| &input.estimate).collect_vec();
        let mut estimate = estimate_node(plan, &input_estimates, self.environment.tables);
        if has_volatile_expression(plan) {
            inputs.iter_mut().for_each(Fragment::evaluate_once);
        }
        let mut fragment =
            self.distribute_operator(plan, inputs, &mut estimate, preferred_columns)?;
        fragment.plan = rename_columns(fragment.plan, plan.schema())?;
        fragment.estimate = estimate;
        // Within one query, all readers of a shared plan get the same rows.
        fragment.is_repeatable =
            fragment.location == Location::Partitions(None) && !contains_node(plan, may_vary);
        Ok(fragment)
    }

    fn distribute_operator(
        &mut self,
        plan: &LogicalPlan,
        mut inputs: Vec<Fragment>,
        estimate: &mut Estimate,
        preferred_columns: &[usize],
    ) -> Result<Fragment> {
        if matches!(plan, LogicalPlan::Union(_)) {
            return self.distribute_union(inputs);
        }
        let Some(input) = inputs.pop() else { return self.distribute_leaf(plan, estimate) };
        match (plan, inputs.pop()) {
            (LogicalPlan::Join(join), Some(left)) => self.distribute_join(join, [left, input]),
            (LogicalPlan::Projection(projection), None) => self.apply_projection(projection, input),
            (LogicalPlan::Filter(filter), None) => self.apply_filter(filter, input),
            (LogicalPlan::Unnest(unnest), None) => apply_unnest(unnest, input),
            (LogicalPlan::SubqueryAlias(_), None) => Ok(input),
            (LogicalPlan::Aggregate(aggregate), None) => {
                self.distribute_aggregate(aggregate, input, estimate, preferred_columns)
            }
            (LogicalPlan::Sort(sort), None) => self.distribute_sort(sort, input),
            (LogicalPlan::Limit(_), None) if is_fence(plan) => Ok(input),
            (LogicalPlan::Limit(limit), None) => self.distribute_limit(limit, input),
            (LogicalPlan::Window(window), None) => self.distribute_window(window, input),
            (LogicalPlan::Subquery(_), None) => not_impl_err!("this form of LATERAL subquery"),
            _ => not_impl_err!("the operator {}", plan.display()),
        }
    }

    fn distribute_leaf(&mut self, plan: &LogicalPlan, estimate: &Estimate) -> Result<Fragment> {
        if let LogicalPlan::TableScan(scan) = plan
            && let Some(table) = find_table_schema(scan)
        {
            return self.scan_table(table, scan, estimate);
        }
        if let Some(scan) = FusedScanNode::from_plan(plan) {
            return self.scan_fused(scan, estimate);
        }
        let local_plan = self.environment.coordinator.plan_locally(plan)?;
        Ok(Fragment::new(local_plan, Location::Coordinator, estimate.clone()))
    }

    fn apply_projection(&self, projection: &Projection, mut input: Fragment) -> Result<Fragment> {
        let schema = projection.input.schema();
        let expressions = self.lower_expressions(&projection.expr, schema)?;
        let sources = projection.expr.iter().map(|expression| find_key_column(expression, schema));
        input.split = input.split.and_then(|split| split.map_columns(&sources.collect_vec()));
        input.map_plan(|plan| project_columns(plan, expressions, &projection.schema))
    }

    fn apply_filter(&self, filter: &Filter, input: Fragment) -> Result<Fragment> {
        let predicate = self.lower_expression(&filter.predicate, filter.input.schema())?;
        input.map_plan(|plan| Ok(Arc::new(FilterExec::try_new(predicate, plan)?)))
    }

    /// Runs the union where its largest input is, and forwards the other inputs there.
    fn distribute_union(&mut self, mut inputs: Vec<Fragment>) -> Result<Fragment> {
        inputs.iter_mut().for_each(Fragment::evaluate_once);
        let get_size = |input: &&Fragment| input.estimate.get_byte_count() as u64;
        let largest = inputs.iter().max_by_key(get_size).map(|input| input.location.clone());
        let location = (inputs.iter().map(|input| &input.location))
            .fold(largest.unwrap_or(Location::Coordinator), |location, other| {
                location.merge(other).unwrap_or(location)
            });
        let mut parts = Vec::new();
        for input in inputs {
            parts.push(match location.merge(&input.location) {
                Some(_) => input,
                None => self.forward_rows(input, location.clone())?,
            });
        }
        let plan = UnionExec::try_new(parts.iter().map(|part| part.plan.clone()).collect())?;
        Ok(Fragment::combine(plan, location, parts))
    }

    /// Applies the rules of DataFusion that keep every operator's distribution and ordering.
    fn optimize_stage(&self, plan: Arc<dyn ExecutionPlan>) -> Result<Arc<dyn ExecutionPlan>> {
        let options = self.environment.session.config_options();
        let plan = PushDownColumnSelection.optimize(plan, options)?;
        EnsureCooperative::new().optimize(plan, options)
    }
}

fn apply_unnest(unnest: &Unnest, mut input: Fragment) -> Result<Fragment> {
    let lists = unnest.list_type_columns.iter();
    let lists =
        lists.map(|(index, list)| ListUnnest { index_in_input_schema: *index, depth: list.depth });
    input.split = None;
    input.map_plan(|plan| {
        let (structs, schema) = (unnest.struct_type_columns.clone(), unnest.schema.inner().clone());
        Ok(Arc::new(UnnestExec::new(
            plan,
            lists.collect(),
            structs,
            schema,
            unnest.options.clone(),
        )?))
    })
}

/// Returns whether every evaluation of `plan` at one cut gives the same rows.
pub fn is_repeatable(plan: &LogicalPlan) -> bool {
    !contains_node(plan, |node| {
        may_vary(node)
            || SharedPlan::from_plan(node).is_some_and(|shared| !is_repeatable(&shared.plan))
    })
}

/// Returns whether the operator `node` can compute different rows from the same input.
fn may_vary(node: &LogicalPlan) -> bool {
    match node {
        LogicalPlan::Limit(_) | LogicalPlan::Window(_) | LogicalPlan::RecursiveQuery(_) => true,
        LogicalPlan::Sort(sort) => sort.fetch.is_some(),
        LogicalPlan::Aggregate(aggregate) if depends_on_row_order(aggregate) => true,
        _ => has_volatile_expression(node),
    }
}

/// Returns whether `aggregate` may have a function such as `string_agg` or a floating-point sum.
fn depends_on_row_order(aggregate: &Aggregate) -> bool {
    let is_floating = |field: &FieldRef| field.data_type().is_floating();
    aggregate.schema.fields().iter().any(is_floating)
        || aggregate.aggr_expr.iter().any(|call| SimpleCall::parse(call).is_none())
}
