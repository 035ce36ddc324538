//! Turns `SELECT DISTINCT region, sum(amount) OVER (PARTITION BY region)` into a `GROUP BY region`,
//! which needs no shuffle of the rows.

use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::functions_aggregate::count::count;
use datafusion::logical_expr::{Aggregate, Expr, LogicalPlan, LogicalPlanBuilder, lit};
use itertools::Itertools;
use rumordb_sql::has_volatile_expression;

use super::RewriteContext;
use super::two_level::{
    build_upper_level, convert_to_aggregate, has_grouping_sets, inline_projections,
};

pub(super) fn group_distinct_windows(
    plan: LogicalPlan,
    context: &RewriteContext,
) -> Result<Transformed<LogicalPlan>> {
    plan.transform_up(|node| {
        Ok(rewrite_distinct(&node, context).map_or(Transformed::no(node), Transformed::yes))
    })
}

fn rewrite_distinct(node: &LogicalPlan, context: &RewriteContext) -> Option<LogicalPlan> {
    let LogicalPlan::Aggregate(distinct) = node else { return None };
    (distinct.aggr_expr.is_empty() && !has_grouping_sets(distinct)).then_some(())?;
    let (input @ LogicalPlan::Window(window), outputs) = inline_projections(distinct).ok()? else {
        return None;
    };
    (!has_volatile_expression(input) && !outputs.iter().any(Expr::is_volatile)).then_some(())?;
    let convert_call = |call: &Expr| {
        let Expr::WindowFunction(call) = call.clone().unalias() else { return None };
        let (parameters, frame) = (&call.params, &call.params.window_frame);
        (parameters.order_by.is_empty()
            && frame.start_bound.is_unbounded()
            && frame.end_bound.is_unbounded())
        .then_some(())?;
        let aggregate = convert_to_aggregate(&call, context.environment.session)?;
        Some((parameters.partition_by.clone(), Expr::AggregateFunction(aggregate)))
    };
    let (partitions, mut calls): (Vec<_>, Vec<_>) =
        window.window_expr.iter().map(convert_call).collect::<Option<_>>()?;
    let keys = partitions.into_iter().all_equal_value().ok()?;
    // An aggregate without keys has a row even if its input has none.
    let may_add_row = keys.is_empty();
    calls.extend(may_add_row.then(|| count(lit(1_i64))));
    let name_all = |values: &[Expr]| {
        values
            .iter()
            .map(|value| value.clone().unalias().alias(context.generate_name("grouped")))
            .collect()
    };
    let groups =
        Aggregate::try_new(window.input.clone(), name_all(&keys), name_all(&calls)).ok()?;
    let results = window.schema.columns().into_iter().skip(window.input.schema().fields().len());
    let values = keys.into_iter().map(Expr::unalias).chain(results.map(Expr::Column)).collect_vec();
    let replace_value = |part: Expr| {
        Ok(match values.iter().position(|value| *value == part) {
            Some(index) => Transformed::new(
                groups.schema.qualified_field(index).into(),
                true,
                TreeNodeRecursion::Jump,
            ),
            None => Transformed::no(part),
        })
    };
    let rewrite_output = |output: Expr| {
        let output = output.transform_down(replace_value).ok()?.data;
        output
            .column_refs()
            .iter()
            .all(|column| groups.schema.has_column(column))
            .then(|| output.clone())
    };
    let outputs = outputs.into_iter().map(rewrite_output).collect::<Option<_>>()?;
    let mut groups = LogicalPlanBuilder::new(LogicalPlan::Aggregate(groups));
    if let Some(row_count) = groups.schema().columns().pop().filter(|_| may_add_row) {
        groups = groups.filter(Expr::Column(row_count).gt(lit(0_i64))).ok()?;
    }
    build_upper_level(distinct, groups.build().ok()?, outputs, Vec::new()).ok()
}
