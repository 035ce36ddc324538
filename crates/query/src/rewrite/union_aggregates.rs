//! Aggregates each input of a `UNION ALL` on its own, where a fused scan can do it, and merges the results.

use std::sync::Arc;

use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::logical_expr::{Aggregate, Expr, LogicalPlan, Union};
use itertools::Itertools;

use super::RewriteContext;
use super::two_level::{
    SimpleCall, build_upper_level, has_grouping_sets, inline_projections, refer_to,
};
use crate::estimate::estimate_plan;
use crate::stored_table::contains_node;

pub(super) fn aggregate_union_inputs(
    plan: LogicalPlan,
    context: &RewriteContext,
) -> Result<Transformed<LogicalPlan>> {
    plan.transform_up(|node| {
        let LogicalPlan::Aggregate(aggregate) = &node else { return Ok(Transformed::no(node)) };
        Ok(split_aggregate(aggregate, context)?.map_or(Transformed::no(node), Transformed::yes))
    })
}

fn split_aggregate(aggregate: &Aggregate, context: &RewriteContext) -> Result<Option<LogicalPlan>> {
    let (input, expressions) = inline_projections(aggregate)?;
    let source = if let LogicalPlan::SubqueryAlias(alias) = input { &alias.input } else { input };
    let (keys, calls) = expressions.split_at(aggregate.group_expr.len());
    let calls: Option<Vec<_>> = calls
        .iter()
        .map(|call| SimpleCall::parse(call).filter(|call| !call.call.params.distinct))
        .collect();
    let (LogicalPlan::Union(union), Some(calls)) = (source, calls) else { return Ok(None) };
    let estimate = estimate_plan(input, context.environment.tables);
    if has_grouping_sets(aggregate)
        || expressions.iter().any(Expr::is_volatile)
        || contains_node(source, |node| matches!(node, LogicalPlan::Aggregate(_)))
        || !context.is_combiner_useful(
            &estimate.estimate_expressions(keys, input.schema()),
            estimate.row_count,
            estimate.row_count,
        )
    {
        return Ok(None);
    }
    let names = expressions.iter().map(|_| context.generate_name("partial")).collect_vec();
    let aggregate_branch = |branch: &Arc<LogicalPlan>| {
        let rename_column = |part: Expr| match &part {
            Expr::Column(column) => Ok(Transformed::yes(
                branch.schema().qualified_field(input.schema().index_of_column(column)?).into(),
            )),
            _ => Ok(Transformed::no(part)),
        };
        let outputs = expressions.iter().zip(&names).map(|(output, name)| {
            Ok(output.clone().transform_up(rename_column)?.data.unalias().alias(name))
        });
        let mut branch_keys = outputs.collect::<Result<Vec<_>>>()?;
        let branch_calls = branch_keys.split_off(keys.len());
        Ok(Arc::new(LogicalPlan::Aggregate(Aggregate::try_new(
            branch.clone(),
            branch_keys,
            branch_calls,
        )?)))
    };
    let partials =
        Union::try_new(union.inputs.iter().map(aggregate_branch).collect::<Result<_>>()?)?;
    let mut columns = names.iter().map(|name| refer_to(name));
    let upper_keys = columns.by_ref().take(keys.len()).collect();
    let merges = calls.iter().zip(columns).map(|(call, column)| call.merge_partials(column));
    build_upper_level(aggregate, LogicalPlan::Union(partials), upper_keys, merges.collect())
        .map(Some)
}
