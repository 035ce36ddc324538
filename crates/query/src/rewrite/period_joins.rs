//! Aggregates a large table before its join with a small list of periods or labels.
//!
//! To show weeks without sales, a report starts from a list of weeks: `weeks LEFT JOIN sales ON
//! sold_at >= week AND sold_at < week + INTERVAL '7 days' LEFT JOIN items`. No lookup can run that
//! first join. So it moves above the other joins, and the sales are aggregated below it: here by day,
//! because comparing a time with a midnight gives the same result as comparing its day.

use std::sync::Arc;

use arrow::array::AsArray;
use arrow::datatypes::{DataType, TimestampMicrosecondType};
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{JoinConstraint, NullEquality, Result, ScalarValue};
use datafusion::logical_expr::utils::{conjunction, split_conjunction};
use datafusion::logical_expr::{
    Aggregate, BinaryExpr, Expr, ExprSchemable, Join, JoinType, LogicalPlan, Operator, Projection,
    binary_expr,
};
use rumordb_sql::{build_date_trunc, has_volatile_expression, match_arithmetic, match_utc_cast};

use super::RewriteContext;
use super::eager_aggregation::{Eagerness, aggregate_below_join};
use super::two_level::{inline_projections, refer_to};
use crate::estimate::estimate_plan;

/// The large input has at least this many times the rows of the small one.
const MIN_SIZE_RATIO: f64 = 30.0;
const MAX_SMALL_ROW_COUNT: f64 = 200_000.0;
const MICROSECONDS_PER_DAY: i64 = 86_400_000_000;

pub(super) fn aggregate_below_period_joins(
    plan: LogicalPlan,
    context: &RewriteContext,
) -> Result<Transformed<LogicalPlan>> {
    plan.transform_up(|node| {
        Ok(rewrite_aggregate(&node, context).map_or(Transformed::no(node), Transformed::yes))
    })
}

fn rewrite_aggregate(node: &LogicalPlan, context: &RewriteContext) -> Option<LogicalPlan> {
    let LogicalPlan::Aggregate(aggregate) = node else { return None };
    let (input, mut keys) = inline_projections(aggregate).ok()?;
    let calls = keys.split_off(aggregate.group_expr.len());
    let join = project_compared_values(lift_small_input(input, context)?, context)?;
    let aggregate = Aggregate::try_new_with_schema(
        Arc::new(LogicalPlan::Join(join)),
        keys,
        calls,
        aggregate.schema.clone(),
    );
    aggregate_below_join(&aggregate.ok()?, context, Eagerness::AfterFusion).ok()?
}

/// Returns a join with the rows of `plan`, whose left input is the small one.
fn lift_small_input(plan: &LogicalPlan, context: &RewriteContext) -> Option<Join> {
    let join = match plan {
        LogicalPlan::Projection(projection)
            if projection.expr.iter().all(|output| output.try_as_col().is_some()) =>
        {
            return lift_small_input(&projection.input, context);
        }
        LogicalPlan::Join(join)
            if join.null_equality == NullEquality::NullEqualsNothing
                && !has_volatile_expression(plan) =>
        {
            join
        }
        _ => return None,
    };
    let swap_inputs = || {
        let keys = join.on.iter().map(|(left, right)| (right.clone(), left.clone())).collect();
        build_join(
            [join.right.clone(), join.left.clone()],
            keys,
            join.filter.clone(),
            join.join_type.swap(),
        )
    };
    let orientations = match join.join_type {
        JoinType::Inner => vec![join.clone(), swap_inputs()?],
        JoinType::Left => vec![join.clone()],
        JoinType::Right => vec![swap_inputs()?],
        _ => return None,
    };
    orientations.into_iter().find_map(|join| lift_from_left(join, context))
}

fn lift_from_left(join: Join, context: &RewriteContext) -> Option<Join> {
    let count_rows = |plan| estimate_plan(plan, context.environment.tables).row_count;
    if (join.join_type == JoinType::Left || join.on.is_empty() && join.filter.is_some())
        && count_rows(&join.left)
            <= MAX_SMALL_ROW_COUNT.min(count_rows(&join.right) / MIN_SIZE_RATIO)
    {
        return Some(join);
    }
    let lower = lift_small_input(&join.left, context)?;
    let conditions = join.on.iter().map(|pair| &pair.0).chain(&join.filter);
    let reads_small =
        conditions.flat_map(Expr::column_refs).any(|column| lower.left.schema().has_column(column));
    // A row that the lower join pads with NULLs must stay, and must have no match in this join.
    let keeps_padding = join.join_type == JoinType::Left
        && join.on.iter().any(|pair| pair.0.try_as_col().is_some());
    (!reads_small && (lower.join_type == JoinType::Inner || keeps_padding)).then_some(())?;
    // This join will also see the rows that the lower one removes.
    let schema = join.left.schema().join(join.right.schema()).ok()?;
    let mut conditions = join.on.iter().map(|pair| &pair.0).chain(&join.filter);
    conditions.all(|condition| !rumordb_sql::can_fail(condition, &schema)).then_some(())?;
    let large = build_join([lower.right, join.right], join.on, join.filter, join.join_type)?;
    build_join(
        [lower.left, Arc::new(LogicalPlan::Join(large))],
        lower.on,
        lower.filter,
        lower.join_type,
    )
}

fn build_join(
    [left, right]: [Arc<LogicalPlan>; 2],
    keys: Vec<(Expr, Expr)>,
    filter: Option<Expr>,
    join_type: JoinType,
) -> Option<Join> {
    Join::try_new(
        left,
        right,
        keys,
        filter,
        join_type,
        JoinConstraint::On,
        NullEquality::NullEqualsNothing,
        false,
    )
    .ok()
}

/// Makes each value of the right input that `join` compares a column, by which that can be grouped.
fn project_compared_values(join: Join, context: &RewriteContext) -> Option<Join> {
    let schema = join.right.schema();
    let mut outputs = Vec::from_iter(schema.columns().into_iter().map(Expr::Column));
    let mut project_value = |value: Expr| {
        let index = outputs.iter().position(|output| output.clone().unalias() == value);
        outputs.extend(index.is_none().then(|| value.alias(context.generate_name("compared"))));
        match &outputs[index.unwrap_or(outputs.len() - 1)] {
            Expr::Alias(alias) => refer_to(&alias.name),
            column => column.clone(),
        }
    };
    let keys = join
        .on
        .iter()
        .map(|(small, large)| (small.clone(), project_value(large.clone())))
        .collect();
    let rewrite_comparison = |condition: &Expr| {
        let Expr::BinaryExpr(BinaryExpr { left, op, right }) = condition else { return None };
        let is_time = |value: &Expr| {
            let column = match_utc_cast(value).unwrap_or(value);
            column.try_as_col().is_some()
                && [column, value].iter().all(|part| {
                    matches!(part.get_type(schema), Ok(DataType::Date32 | DataType::Timestamp(..)))
                })
        };
        let (time, operator, bound) = [(left, *op, right), (right, op.swap()?, left)]
            .into_iter()
            .find(|order| is_time(order.0))?;
        let compares_days =
            matches!(operator, Operator::GtEq | Operator::Lt) && is_midnight(bound, &join.left);
        let time = if compares_days {
            build_date_trunc("day", Expr::clone(time))
        } else {
            Expr::clone(time)
        };
        Some((time, operator, Expr::clone(bound)))
    };
    let filter = conjunction(join.filter.iter().flat_map(split_conjunction).map(|condition| {
        match rewrite_comparison(condition) {
            Some((time, operator, bound)) => binary_expr(project_value(time), operator, bound),
            None => condition.clone(),
        }
    }));
    let large = LogicalPlan::Projection(Projection::try_new(outputs, join.right.clone()).ok()?);
    build_join([join.left.clone(), Arc::new(large)], keys, filter, join.join_type)
}

/// Returns whether `value`, or each element of it, is a timestamp at midnight UTC in all rows of `plan`.
fn is_midnight(value: &Expr, plan: &LogicalPlan) -> bool {
    let is_whole_day = |time: i64| time % MICROSECONDS_PER_DAY == 0;
    if let Some(operand) = match_utc_cast(value) {
        return matches!(value.get_type(plan.schema()), Ok(DataType::Timestamp(..)))
            && (matches!(operand.get_type(plan.schema()), Ok(DataType::Date32))
                || is_midnight(operand, plan));
    }
    match (value, match_arithmetic(value)) {
        (
            _,
            Some((start, _, Expr::Literal(ScalarValue::IntervalMonthDayNano(Some(interval)), _))),
        ) => {
            interval.nanoseconds == 0
                && (matches!(start.get_type(plan.schema()), Ok(DataType::Date32))
                    || is_midnight(start, plan))
        }
        (Expr::Alias(alias), _) => is_midnight(&alias.expr, plan),
        (Expr::Literal(ScalarValue::TimestampMicrosecond(time, _), _), _) => {
            time.is_none_or(is_whole_day)
        }
        (Expr::Literal(ScalarValue::List(list), _), _) => {
            let times = list.values().as_primitive_opt::<TimestampMicrosecondType>();
            times.is_some_and(|times| times.iter().flatten().all(is_whole_day))
        }
        (Expr::ScalarFunction(call), _) if call.name() == "date_trunc" => {
            matches!(
                call.args[0].as_literal().and_then(ScalarValue::try_as_str),
                Some(Some("day" | "week" | "month" | "quarter" | "year"))
            )
        }
        (Expr::Column(column), _) => {
            plan.schema().maybe_index_of_column(column).is_some_and(|index| match plan {
                LogicalPlan::Projection(projection) => {
                    is_midnight(&projection.expr[index], &projection.input)
                }
                LogicalPlan::Aggregate(aggregate) => aggregate
                    .group_expr
                    .get(index)
                    .is_some_and(|key| is_midnight(key, &aggregate.input)),
                LogicalPlan::Values(rows) => {
                    rows.values.iter().all(|row| is_midnight(&row[index], plan))
                }
                LogicalPlan::SubqueryAlias(alias) => {
                    is_midnight(&alias.input.schema().qualified_field(index).into(), &alias.input)
                }
                LogicalPlan::Unnest(unnest) => is_midnight(
                    &unnest.input.schema().qualified_field(unnest.dependency_indices[index]).into(),
                    &unnest.input,
                ),
                LogicalPlan::Filter(_) | LogicalPlan::Join(_) => {
                    plan.inputs().iter().any(|input| is_midnight(value, input))
                }
                _ => false,
            })
        }
        _ => false,
    }
}
