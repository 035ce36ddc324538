//! Gives each large `count(DISTINCT x)` an aggregate of its own, joined with the others on the
//! keys.
//!
//! The input is then read once per aggregate, but a fused scan counts distinct integers over ten
//! times faster than a `GROUP BY x` that also carries the other functions. This runs before the
//! optimizer, which then removes the columns that each aggregate does not read.

use std::sync::Arc;

use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::logical_expr::{Aggregate, Expr, ExprSchemable, LogicalPlan, Projection};
use itertools::Itertools;

use super::RewriteContext;
use super::two_level::{SimpleCall, has_grouping_sets, join_on_keys, refer_to};
use crate::distribute::{PlanningEnvironment, is_repeatable};
use crate::estimate::{estimate_group_count, estimate_plan};
use crate::stored_table::contains_node;

/// The distinct values must fill this many threads, and be this many times the groups.
const MIN_VALUE_RATIO: f64 = 2.0;
/// If the groups fill more threads, the other functions need a large shuffle of their own.
const MAX_GROUP_LOAD: f64 = 2.0;

/// Splits each aggregate of `plan` that has a large distinct count beside other functions.
pub(crate) fn separate_distinct_counts(
    plan: LogicalPlan,
    environment: &PlanningEnvironment,
) -> Result<LogicalPlan> {
    if !environment.settings.allows_semi_join() || !environment.settings.combiner {
        return Ok(plan);
    }
    let rewritten = plan.transform_up(|node| {
        let LogicalPlan::Aggregate(aggregate) = &node else { return Ok(Transformed::no(node)) };
        let (counts, others): (Vec<_>, Vec<_>) =
            (0..aggregate.aggr_expr.len()).partition(|&index| {
                is_large_distinct_count(&aggregate.aggr_expr[index], aggregate, environment)
            });
        let branches = counts.into_iter().map(|index| vec![index]).chain([others]);
        let branches = branches.filter(|calls| !calls.is_empty()).collect_vec();
        match branches.len() {
            0 | 1 => Ok(Transformed::no(node)),
            _ => join_branches(aggregate, &branches).map(Transformed::yes),
        }
    })?;
    Ok(rewritten.data)
}

/// Splits each large aggregate of the optimized `plan` so that [`super::distinct`] can compute each
/// part in two levels: a part has one `DISTINCT` argument, and only functions that can be merged.
pub(super) fn separate_distinct_arguments(
    plan: LogicalPlan,
    context: &RewriteContext,
) -> Result<Transformed<LogicalPlan>> {
    plan.transform_up(|node| {
        let LogicalPlan::Aggregate(aggregate) = &node else { return Ok(Transformed::no(node)) };
        let calls = aggregate.aggr_expr.iter().map(SimpleCall::parse).collect_vec();
        let distinct_calls = calls.iter().flatten().filter(|call| call.call.params.distinct);
        let arguments = distinct_calls
            .map(|call| (call.argument, &call.call.params.filter))
            .unique()
            .collect_vec();
        let find_branch = |&index: &usize| match &calls[index] {
            Some(call) if !call.call.params.distinct => Some(0),
            Some(call) => arguments
                .iter()
                .position(|known| *known == (call.argument, &call.call.params.filter)),
            None => None,
        };
        let branches =
            (0..calls.len()).into_group_map_by(find_branch).into_values().sorted().collect_vec();
        if arguments.is_empty()
            || branches.len() < 2
            || has_grouping_sets(aggregate)
            || estimate_plan(&aggregate.input, context.environment.tables).row_count
                < context.environment.thresholds.rows_per_thread
        {
            return Ok(Transformed::no(node));
        }
        let mut aggregate = aggregate.clone();
        aggregate.input =
            context.prepare_for_rereading(Arc::unwrap_or_clone(aggregate.input))?.into();
        join_branches(&aggregate, &branches).map(Transformed::yes)
    })
}

fn is_large_distinct_count(
    call: &Expr,
    aggregate: &Aggregate,
    environment: &PlanningEnvironment,
) -> bool {
    let Some(call) = SimpleCall::parse(call) else { return false };
    let (input, schema) = (&aggregate.input, aggregate.input.schema());
    let is_integer_count = call.get_name() == "count"
        && call.call.params.distinct
        && call.call.params.filter.is_none()
        && call.argument.get_type(schema).is_ok_and(|data_type| data_type.is_signed_integer());
    if !is_integer_count
        || has_grouping_sets(aggregate)
        || aggregate.group_expr.iter().any(Expr::is_volatile)
        || !is_repeatable(input)
        || contains_node(input, |node| {
            matches!(
                node,
                LogicalPlan::Aggregate(_) | LogicalPlan::Union(_) | LogicalPlan::Subquery(_)
            )
        })
    {
        return false;
    }
    let estimate = estimate_plan(input, environment.tables);
    let group_count =
        estimate_group_count(&estimate.estimate_group_keys(aggregate), estimate.row_count);
    let value_count = estimate.estimate_expression(call.argument, schema).distinct_count;
    let rows_per_thread = environment.thresholds.rows_per_thread;
    value_count >= MIN_VALUE_RATIO * group_count.max(rows_per_thread)
        && group_count <= MAX_GROUP_LOAD * rows_per_thread
}

/// Returns the join of one aggregate for each list of call indices in `branches`.
fn join_branches(aggregate: &Aggregate, branches: &[Vec<usize>]) -> Result<LogicalPlan> {
    let key_count = aggregate.group_expr.len();
    let name_key = |branch: usize, index: usize| format!("key_{branch}_{index}");
    let name_call = |index: usize| format!("call_{index}");
    let build_branch = |branch: usize| {
        let keys = aggregate.group_expr.iter().enumerate();
        let keys = keys.map(|(index, key)| key.clone().unalias().alias(name_key(branch, index)));
        let calls = branches[branch]
            .iter()
            .map(|&index| aggregate.aggr_expr[index].clone().unalias().alias(name_call(index)));
        let branch = Aggregate::try_new(aggregate.input.clone(), keys.collect(), calls.collect());
        branch.map(LogicalPlan::Aggregate)
    };
    let joined = join_on_keys((0..branches.len()).map(build_branch).try_collect()?, key_count)?;
    let names = (0..key_count)
        .map(|index| name_key(0, index))
        .chain((0..aggregate.aggr_expr.len()).map(name_call));
    let columns = names.zip(aggregate.schema.iter()).map(|(name, (qualifier, field))| {
        refer_to(&name).alias_qualified(qualifier.cloned(), field.name())
    });
    Ok(LogicalPlan::Projection(Projection::try_new(columns.collect(), Arc::new(joined))?))
}
