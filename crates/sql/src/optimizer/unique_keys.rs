//! Hides the unique keys of aggregates from the sorts above them.
//!
//! DataFusion skips a sort whose input is ordered by a unique key. Its projections keep the indices
//! of such a key while they reorder the columns, so another column then counts as unique.

use std::fmt;
use std::sync::Arc;

use datafusion::common::config::ConfigOptions;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{Constraints, Result, Statistics};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_optimizer::PhysicalOptimizerRule;
use datafusion::physical_plan::execution_plan::{CardinalityEffect, LimitBehavior};
use datafusion::physical_plan::{
    ChildStats, DisplayAs, DisplayFormatType, ExecutionPlan, PhysicalExpr, PlanProperties,
    StatisticsArgs,
};

type Plan = Arc<dyn ExecutionPlan>;

/// Returns a plan with the rows of `plan` that declares no unique key. It cannot be serialized.
pub fn hide_unique_keys(plan: Plan) -> Transformed<Plan> {
    match plan.properties().eq_properties.constraints().is_empty() {
        true => Transformed::no(plan),
        false => Transformed::yes(Arc::new(KeylessExec::new(plan))),
    }
}

/// Precedes the rules that remove sorts.
#[derive(Debug)]
pub(super) struct HideUniqueKeys;

impl PhysicalOptimizerRule for HideUniqueKeys {
    fn name(&self) -> &str {
        "hide_unique_keys"
    }

    fn optimize(&self, plan: Plan, _config: &ConfigOptions) -> Result<Plan> {
        Ok(plan.transform_up(|operator| Ok(hide_unique_keys(operator)))?.data)
    }

    fn schema_check(&self) -> bool {
        true
    }
}

#[derive(Debug)]
struct KeylessExec {
    input: Plan,
    properties: Arc<PlanProperties>,
}

impl KeylessExec {
    fn new(input: Plan) -> Self {
        let mut properties = PlanProperties::clone(input.properties());
        properties.set_constraints(Constraints::default());
        Self { input, properties: Arc::new(properties) }
    }
}

impl DisplayAs for KeylessExec {
    fn fmt_as(&self, _: DisplayFormatType, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(self.name())
    }
}

impl ExecutionPlan for KeylessExec {
    fn name(&self) -> &str {
        Self::static_name()
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        &self.properties
    }

    fn children(&self) -> Vec<&Plan> {
        vec![&self.input]
    }

    fn maintains_input_order(&self) -> Vec<bool> {
        vec![true]
    }

    fn supports_limit_pushdown(&self) -> bool {
        true
    }

    fn limit_behavior(&self) -> LimitBehavior {
        LimitBehavior::MoveToInput
    }

    fn cardinality_effect(&self) -> CardinalityEffect {
        CardinalityEffect::Equal
    }

    fn child_stats_requests(&self, partition: Option<usize>) -> Vec<ChildStats> {
        vec![ChildStats::At(partition)]
    }

    fn statistics_from_inputs(
        &self,
        input_statistics: &[Arc<Statistics>],
        _: &StatisticsArgs,
    ) -> Result<Arc<Statistics>> {
        Ok(input_statistics[0].clone())
    }

    fn benefits_from_input_partitioning(&self) -> Vec<bool> {
        vec![false]
    }

    fn apply_expressions(
        &self,
        _: &mut dyn FnMut(&Arc<dyn PhysicalExpr>) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        Ok(TreeNodeRecursion::Continue)
    }

    fn with_new_children(self: Arc<Self>, mut children: Vec<Plan>) -> Result<Plan> {
        Ok(Arc::new(Self::new(children.remove(0))))
    }

    fn execute(
        &self,
        partition: usize,
        context: Arc<TaskContext>,
    ) -> Result<SendableRecordBatchStream> {
        self.input.execute(partition, context)
    }
}
