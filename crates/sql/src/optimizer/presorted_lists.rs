//! Removes the `ORDER BY` of an `array_agg` whose input is already in that order.
//!
//! A sorted call holds the keys of each element, which take several times the memory of short values.
//! Without groups it cannot spill them, whereas the sort below it can.

use std::sync::Arc;

use datafusion::common::Result;
use datafusion::common::config::ConfigOptions;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::physical_expr::LexOrdering;
use datafusion::physical_expr::aggregate::{AggregateExprBuilder, AggregateFunctionExpr};
use datafusion::physical_optimizer::PhysicalOptimizerRule;
use datafusion::physical_plan::aggregates::{AggregateExec, AggregateMode};
use datafusion::physical_plan::coalesce_partitions::CoalescePartitionsExec;
use datafusion::physical_plan::sorts::sort_preserving_merge::SortPreservingMergeExec;
use datafusion::physical_plan::{ExecutionPlan, ExecutionPlanProperties};

/// It must be the last rule, because no operator then requires the sort.
#[derive(Debug)]
pub(super) struct RemovePresortedKeys;

impl PhysicalOptimizerRule for RemovePresortedKeys {
    fn name(&self) -> &str {
        "remove_presorted_keys"
    }

    fn optimize(
        &self,
        plan: Arc<dyn ExecutionPlan>,
        _config: &ConfigOptions,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        let rewritten = plan.transform_up(|operator| {
            let Some(merged) = merge_phases(&operator)? else {
                return remove_presorted_keys(operator);
            };
            let rewritten = remove_presorted_keys(merged)?;
            Ok(if rewritten.transformed { rewritten } else { Transformed::no(operator) })
        })?;
        Ok(rewritten.data)
    }

    fn schema_check(&self) -> bool {
        true
    }
}

/// If `operator` combines the lists of sorted partitions, as above a union, returns one phase over their merge.
fn merge_phases(operator: &Arc<dyn ExecutionPlan>) -> Result<Option<Arc<dyn ExecutionPlan>>> {
    if let Some(last) = operator.downcast_ref::<AggregateExec>()
        && *last.mode() == AggregateMode::Final
        && last.group_expr().is_true_no_grouping()
        && let Some(states) = last.input().downcast_ref::<CoalescePartitionsExec>()
        && let Some(first) = states.input().downcast_ref::<AggregateExec>()
        && *first.mode() == AggregateMode::Partial
        && let Some(order) =
            first.aggr_expr().iter().find_map(|call| LexOrdering::new(call.order_bys().to_vec()))
        && first.input().equivalence_properties().ordering_satisfy(order.clone())?
    {
        let rows = Arc::new(SortPreservingMergeExec::new(order, first.input().clone()));
        return build_single_phase(first, first.aggr_expr().to_vec(), rows).map(Some);
    }
    Ok(None)
}

/// Rewrites `operator` if it is an aggregate in one phase and without groups.
pub fn remove_presorted_keys(
    operator: Arc<dyn ExecutionPlan>,
) -> Result<Transformed<Arc<dyn ExecutionPlan>>> {
    let Some(aggregate) = operator.downcast_ref::<AggregateExec>().filter(|aggregate| {
        *aggregate.mode() == AggregateMode::Single
            && aggregate.group_expr().is_true_no_grouping()
            && aggregate.input().output_partitioning().partition_count() == 1
    }) else {
        return Ok(Transformed::no(operator));
    };
    let (input, mut calls) = (aggregate.input(), aggregate.aggr_expr().to_vec());
    if calls.iter().all(|call| call.order_bys().is_empty()) {
        return Ok(Transformed::no(operator));
    }
    for call in calls.iter_mut().filter(|call| !call.order_bys().is_empty()) {
        if !is_plain_list(call)
            || !input.equivalence_properties().ordering_satisfy(call.order_bys().to_vec())?
        {
            return Ok(Transformed::no(operator));
        }
        let builder = AggregateExprBuilder::new(call.fun().clone().into(), call.expressions());
        *call = builder.schema(aggregate.input_schema()).alias(call.name()).build()?.into();
    }
    build_single_phase(aggregate, calls, input.clone()).map(Transformed::yes)
}

/// Returns an aggregate of `calls` over `input`, with the filters of `original`.
fn build_single_phase(
    original: &AggregateExec,
    calls: Vec<Arc<AggregateFunctionExpr>>,
    input: Arc<dyn ExecutionPlan>,
) -> Result<Arc<dyn ExecutionPlan>> {
    let (keys, filters) = (original.group_expr().clone(), original.filter_expr().to_vec());
    let schema = original.input_schema();
    Ok(Arc::new(AggregateExec::try_new(
        AggregateMode::Single,
        keys,
        calls,
        filters,
        input,
        schema,
    )?))
}

fn is_plain_list(call: &AggregateFunctionExpr) -> bool {
    call.fun().name() == "array_agg"
        && !(call.is_distinct() || call.is_reversed() || call.ignore_nulls())
}
