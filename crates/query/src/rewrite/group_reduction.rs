//! Semi-join reduction below an aggregate.
//!
//! A correlated subquery becomes a join with an aggregate that computes every group, although the
//! join may need only a few. If a small relation of the other input holds all keys that can match,
//! a semi join with it drops the rows of the other groups before they are aggregated.

use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{JoinConstraint, NullEquality, Result};
use datafusion::logical_expr::{Expr, Join, JoinType, LogicalPlan, Projection};

use super::RewriteContext;
use super::two_level::{has_grouping_sets, refer_to};
use crate::distribute::{ignores_unmatched_rows, is_repeatable};
use crate::estimate::estimate_plan;

/// The semi join must keep at most this fraction of the groups, and read at most this fraction of
/// the rows that the aggregate reads.
const MAX_FRACTION: f64 = 0.2;

/// A plan, and the index of one of its columns.
type PlanColumn<'a> = (&'a Arc<LogicalPlan>, usize);

/// Reduces the input of each aggregate of which a join needs few groups.
pub(super) fn reduce_joined_groups(
    plan: LogicalPlan,
    context: &RewriteContext,
) -> Result<Transformed<LogicalPlan>> {
    if !context.environment.settings.allows_semi_join() {
        return Ok(Transformed::no(plan));
    }
    plan.transform_up(|node| {
        let LogicalPlan::Join(join) = &node else { return Ok(Transformed::no(node)) };
        let inputs = [&join.left, &join.right];
        for (side, (left_key, right_key)) in itertools::iproduct!(0..2, &join.on) {
            let find_key = |side: usize| find_column([left_key, right_key][side], inputs[side]);
            if join.null_equality == NullEquality::NullEqualsNothing
                && ignores_unmatched_rows(join, side)
                && let Some((key, other_key)) = find_key(side).zip(find_key(1 - side))
                && let Some(reduced) = reduce_aggregate(key, other_key, context)?
            {
                let mut join = join.clone();
                *[&mut join.left, &mut join.right][side] = Arc::new(reduced);
                return Ok(Transformed::yes(LogicalPlan::Join(join)));
            }
        }
        Ok(Transformed::no(node))
    })
}

/// Returns the plan of `key` without most groups whose key is not among the values of `other_key`.
fn reduce_aggregate(
    key: PlanColumn,
    other_key: PlanColumn,
    context: &RewriteContext,
) -> Result<Option<LogicalPlan>> {
    let (plan, index) = key;
    let reduced_input = match plan.as_ref() {
        LogicalPlan::Aggregate(aggregate) if !has_grouping_sets(aggregate) => {
            match aggregate.group_expr.get(index).and_then(|key| find_column(key, &aggregate.input))
            {
                Some(key) => build_semi_join(key, other_key, context)?,
                None => None,
            }
        }
        LogicalPlan::Join(_) => None,
        _ => match list_sources(key).pop() {
            Some(source) => reduce_aggregate(source, other_key, context)?,
            None => None,
        },
    };
    let replace_input = |input: LogicalPlan| {
        LogicalPlan::clone(plan).map_children(|_| Ok(Transformed::yes(input.clone())))
    };
    Ok(reduced_input.map(replace_input).transpose()?.map(|plan| plan.data))
}

/// Returns the semi join of `key` with the most selective cheap source of `other_key`.
fn build_semi_join(
    key: PlanColumn,
    other_key: PlanColumn,
    context: &RewriteContext,
) -> Result<Option<LogicalPlan>> {
    let tables = context.environment.tables;
    let input = estimate_plan(key.0, tables);
    let (mut pending, mut best) = (vec![other_key], None);
    let mut lowest_count = MAX_FRACTION * input.columns[key.1].distinct_count;
    while let Some(source) = pending.pop() {
        pending.extend(list_sources(source));
        let distinct_count = estimate_plan(source.0, tables).columns[source.1].distinct_count;
        let is_cheap = count_leaf_rows(source.0, context) <= MAX_FRACTION * input.row_count;
        if distinct_count < lowest_count && is_cheap && is_repeatable(source.0) {
            (lowest_count, best) = (distinct_count, Some(source));
        }
    }
    let Some(source) =
        best.filter(|_| input.row_count >= context.environment.thresholds.rows_per_thread)
    else {
        return Ok(None);
    };
    let refer = |(plan, index): PlanColumn| Expr::from(plan.schema().qualified_field(index));
    let name = context.generate_name("key");
    let keys = LogicalPlan::Projection(Projection::try_new(
        vec![refer(source).alias(&name)],
        source.0.clone(),
    )?);
    let join = Join::try_new(
        key.0.clone(),
        Arc::new(keys),
        vec![(refer(key), refer_to(&name))],
        None,
        JoinType::LeftSemi,
        JoinConstraint::On,
        NullEquality::NullEqualsNothing,
        false,
    )?;
    Ok(Some(LogicalPlan::Join(join)))
}

/// Returns the columns of the inputs of a plan that each hold all non-NULL values of its `column`.
fn list_sources((plan, index): PlanColumn) -> Vec<PlanColumn> {
    match plan.as_ref() {
        LogicalPlan::Projection(projection) => {
            Vec::from_iter(find_column(&projection.expr[index], &projection.input))
        }
        LogicalPlan::SubqueryAlias(alias) => vec![(&alias.input, index)],
        LogicalPlan::Filter(filter) => vec![(&filter.input, index)],
        LogicalPlan::Join(join) => {
            let column = Expr::from(join.schema.qualified_field(index));
            let pairs = join.on.iter().filter(|_| join.join_type == JoinType::Inner);
            let equal_columns = pairs.filter(|pair| pair.0 == column || pair.1 == column);
            let columns =
                equal_columns.flat_map(|(left, right)| [left, right]).filter(|key| **key != column);
            // The inputs of an existence join can have equal column names, and only one is in its
            // output.
            let inputs = match join.join_type {
                JoinType::Inner | JoinType::Left | JoinType::Right | JoinType::Full => {
                    vec![&join.left, &join.right]
                }
                JoinType::LeftSemi | JoinType::LeftAnti => vec![&join.left],
                _ => Vec::new(),
            };
            let find_in_inputs =
                |column| inputs.iter().find_map(|input| find_column(column, input));

            columns.chain([&column]).filter_map(find_in_inputs).collect()
        }
        _ => Vec::new(),
    }
}

fn find_column<'a>(expression: &Expr, plan: &'a Arc<LogicalPlan>) -> Option<PlanColumn<'a>> {
    match expression {
        Expr::Alias(alias) => find_column(&alias.expr, plan),
        Expr::Column(column) => Some((plan, plan.schema().maybe_index_of_column(column)?)),
        _ => None,
    }
}

pub(super) fn count_leaf_rows(plan: &LogicalPlan, context: &RewriteContext) -> f64 {
    match &plan.inputs()[..] {
        [] => estimate_plan(plan, context.environment.tables).row_count,
        inputs => inputs.iter().map(|input| count_leaf_rows(input, context)).sum(),
    }
}
