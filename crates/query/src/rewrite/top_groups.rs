//! The exact first groups of `GROUP BY key ORDER BY sum(x) DESC LIMIT n`, without a shuffle of all groups.
//!
//! 1. Each task sums its own rows by key, and reports only its highest sums. The lowest of those is its
//!    *threshold*: a key that it has not reported has at most that sum there.
//! 2. That gives an upper bound of the total of every key. The keys with the highest bounds are the
//!    *candidates*.
//! 3. The query runs for the candidates alone. If `n` of its groups exceed the lowest bound of a
//!    candidate, then no other group can be among the first. Otherwise the whole query runs.

use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{Result, ScalarValue};
use datafusion::execution::FunctionRegistry;
use datafusion::functions::expr_fn::greatest;
use datafusion::functions_window::expr_fn::row_number;
use datafusion::logical_expr::expr::WindowFunction;
use datafusion::logical_expr::{
    Aggregate, Expr, ExprSchemable, Filter, LogicalPlan, LogicalPlanBuilder, Operator, Sort, ident,
    lit, when,
};
use itertools::Itertools;
use rumordb_sql::{build_arithmetic, build_sum, can_fail, match_arithmetic, remove_unused_columns};

use super::RewriteContext;
use super::fusion::fuse_scans;
use super::scans::narrow_scans;
use super::subqueries::build_memory_scan;
use super::two_level::{SimpleCall, has_grouping_sets, inline_projections};
use crate::distribute::{is_repeatable, mark_task_local};
use crate::estimate::{estimate_group_count, estimate_plan};
use crate::planning::optimize_plan;
use crate::shared_plan::SharedPlan;

/// With more rows, the last of them rarely stand out from the thresholds.
const MAX_ROW_COUNT: usize = 300;
/// The keys that each task reports, as a fraction of the rows for one thread.
const REPORTED_LOAD: f64 = 0.2;
/// A task reports at most this fraction of its keys.
const MAX_REPORTED_FRACTION: f64 = 0.1;
const CANDIDATES_PER_ROW: usize = 10;
const MAX_ROWS_PER_COUNTED_VALUE: f64 = 1000.0;

/// Replaces each such aggregate of `plan` by its first rows, where the thresholds prove them.
pub(super) fn select_top_groups(
    plan: LogicalPlan,
    context: &RewriteContext,
) -> Result<LogicalPlan> {
    let environment = context.environment;
    if environment.settings != Default::default() {
        return Ok(plan);
    }
    let rewritten = plan.transform_down(|node| match &node {
        LogicalPlan::Sort(sort) if let Some(rows) = compute_top_rows(sort, context)? => {
            Ok(Transformed::yes(LogicalPlan::Sort(Sort { input: rows.into(), ..sort.clone() })))
        }
        _ => Ok(Transformed::no(node)),
    })?;
    Ok(rewritten.data)
}

/// Returns a scan of input rows of `sort` that include its result.
fn compute_top_rows(sort: &Sort, context: &RewriteContext) -> Result<Option<LogicalPlan>> {
    let (environment, order) = (context.environment, &sort.expr[0]);
    let Some(row_count @ 1..=MAX_ROW_COUNT) = sort.fetch.filter(|_| !order.asc) else {
        return Ok(None);
    };
    let Some((aggregate, index)) = find_aggregate_column(&order.expr, &sort.input) else {
        return Ok(None);
    };
    let (input, outputs) = inline_projections(aggregate)?;
    let Some(call) = SimpleCall::parse(&outputs[index]) else { return Ok(None) };
    let estimate = estimate_plan(input, environment.tables);
    let is_distinct = call.call.params.distinct;
    let is_promising = match is_distinct {
        // The count of a group bounds its distinct count, closely if the values are many.
        true => {
            let value_count =
                estimate.estimate_expression(call.argument, input.schema()).distinct_count;
            value_count * MAX_ROWS_PER_COUNTED_VALUE >= estimate.row_count
        }
        // On few nodes, the combiner leaves so few rows that a second scan costs more than their shuffle.
        false => environment.layout.partitions.len() > 2 * environment.thresholds.merge_fan_in,
    };
    if !is_promising {
        return Ok(None);
    }
    let keys =
        estimate.estimate_expressions(&outputs[..aggregate.group_expr.len()], input.schema());
    let Some(key_index) = keys.iter().position_max_by_key(|key| key.distinct_count as u64) else {
        return Ok(None);
    };
    let (key, reported_count) =
        (&keys[key_index], (REPORTED_LOAD * environment.thresholds.rows_per_thread).ceil());
    if key.distinct_count.min(key.partition_distinct_count) * MAX_REPORTED_FRACTION < reported_count
        || estimate_group_count(&keys, estimate.row_count)
            > (2.0 * key.distinct_count).min(estimate.row_count / 4.0)
        || !is_repeatable(input)
        || !outputs[key_index]
            .get_type(input.schema())
            .is_ok_and(|found| found.is_integer() || found.is_string())
    {
        return Ok(None);
    }
    let Some(score) = build_score(&call, input, order.nulls_first) else {
        return Ok(None);
    };
    let groups = LogicalPlanBuilder::new(input.clone())
        .aggregate([outputs[key_index].clone().unalias().alias("key")], [score.alias("score")])?;
    let candidate_count = match is_distinct {
        // The second pass ships most rows of each candidate.
        true => CANDIDATES_PER_ROW / 2 * row_count + reported_count as usize / 100,
        false => CANDIDATES_PER_ROW * row_count + reported_count as usize / 10,
    };
    let candidates =
        plan_candidates(groups.build()?, reported_count as usize, candidate_count, context)?;
    let batches = environment.coordinator.run_plan(candidates)?;
    let read_column = |index| {
        let rows =
            batches.iter().flat_map(|batch| (0..batch.num_rows()).map(move |row| (batch, row)));
        rows.map(|(batch, row)| ScalarValue::try_from_array(batch.column(index), row))
            .collect::<Result<Vec<_>>>()
    };
    let Some(lowest_bound) = read_column(1)?.pop() else { return Ok(None) };
    let (null_keys, candidate_keys): (Vec<_>, Vec<_>) =
        read_column(0)?.into_iter().partition(ScalarValue::is_null);
    let key = aggregate.group_expr[key_index].clone().unalias();
    let is_candidate = key
        .clone()
        .in_list(candidate_keys.into_iter().map(lit).collect(), false)
        .or(key.is_null().and(lit(!null_keys.is_empty())));
    let restricted = LogicalPlan::clone(&sort.input).transform_down(|node| {
        let LogicalPlan::Aggregate(mut aggregate) = node else { return Ok(Transformed::no(node)) };
        aggregate.input =
            LogicalPlan::Filter(Filter::try_new(is_candidate.clone(), aggregate.input)?).into();
        Ok(Transformed::new(LogicalPlan::Aggregate(aggregate), true, TreeNodeRecursion::Stop))
    })?;
    let lowest_bound = lowest_bound.cast_to(&order.expr.get_type(sort.input.schema())?)?;
    let proven = LogicalPlanBuilder::new(restricted.data)
        .filter(order.expr.clone().gt(lit(lowest_bound)))?;
    let rows = context.rewrite_and_run(optimize_plan(proven.build()?, environment)?)?;
    let is_complete = rows.iter().map(|batch| batch.num_rows()).sum::<usize>() >= row_count;
    is_complete.then(|| build_memory_scan(&sort.input, rows)).transpose()
}

/// Returns the aggregate below the projections and filters of `plan`, and its column that `expression` repeats.
fn find_aggregate_column<'a>(
    expression: &Expr,
    plan: &'a LogicalPlan,
) -> Option<(&'a Aggregate, usize)> {
    let index = plan.schema().maybe_index_of_column(expression.clone().unalias().try_as_col()?)?;
    match plan {
        LogicalPlan::Aggregate(aggregate) if !has_grouping_sets(aggregate) => {
            Some((aggregate, index))
        }
        LogicalPlan::Filter(filter) => find_aggregate_column(expression, &filter.input),
        LogicalPlan::Projection(projection) if !projection.expr.iter().any(Expr::is_volatile) => {
            find_aggregate_column(&projection.expr[index], &projection.input)
        }
        _ => None,
    }
}

/// Returns a call that is never negative or NULL, and at least as high as `call` is for any subset of
/// its rows. Returns `None` if `call` can be NULL and `has_nulls_first`.
fn build_score(call: &SimpleCall, input: &LogicalPlan, has_nulls_first: bool) -> Option<Expr> {
    let (argument, schema) = (call.argument, input.schema());
    let data_type = argument.get_type(schema).ok()?;
    let can_be_null = |part: &Expr| match part {
        Expr::Column(_) | Expr::Literal(..) => part.nullable(schema),
        _ => Ok(!matches!(part, Expr::Cast(_)) && match_arithmetic(part).is_none()),
    };
    let has_filter = call.call.params.filter.is_some();
    match call.get_name() {
        "count" => {
            let mut count = call.call.clone();
            count.params.distinct = false;
            Some(Expr::AggregateFunction(count))
        }
        "sum" if has_nulls_first && (has_filter || argument.exists(can_be_null).ok()?) => None,
        "sum" if has_filter && can_fail(argument, schema) => None,
        "sum" if data_type.is_integer() || data_type.is_decimal() => {
            Some(build_sum(greatest(vec![
                argument.clone(),
                lit(ScalarValue::new_zero(&data_type).ok()?),
            ])))
        }
        _ => None,
    }
}

/// Returns the plan of the `candidate_count` keys of `groups` that have the highest bounds, with those
/// bounds, in descending order. Each task reports `reported_count` keys.
fn plan_candidates(
    groups: LogicalPlan,
    reported_count: usize,
    candidate_count: usize,
    context: &RewriteContext,
) -> Result<LogicalPlan> {
    let environment = context.environment;
    // The aggregate must stay the root, where each task applies it to its own rows.
    let groups = remove_unused_columns(groups, environment.session)?
        .map_children(|input| context.rewrite_joins(input).map(Transformed::yes))?
        .data;
    let threshold =
        WindowFunction::new(environment.session.udaf("sliding_min")?, vec![ident("score")]);
    let reports = LogicalPlanBuilder::new(narrow_scans(fuse_scans(groups, environment)?)?)
        .sort_with_limit([ident("score").sort(false, false)], Some(reported_count))?
        .window([Expr::from(threshold).alias("threshold"), row_number().alias("position")])?;
    let reports = mark_task_local(reports.build()?)?;
    let mut estimate = estimate_plan(&reports, environment.tables);
    estimate.row_count *= environment.layout.partitions.len() as f64;
    estimate.columns[0].distinct_count = estimate.row_count;
    let reports =
        SharedPlan { name: context.generate_name("shared"), plan: reports.into(), estimate };
    let reports = LogicalPlanBuilder::new(reports.into_plan());
    let own_threshold = when(ident("position").eq(lit(1_u64)), ident("threshold")).end()?;
    let thresholds = reports
        .clone()
        .aggregate(Vec::<Expr>::new(), [build_sum(own_threshold).alias("threshold_sum")])?;
    let excess = build_arithmetic(ident("score"), Operator::Minus, ident("threshold"));
    reports
        .aggregate([ident("key")], [build_sum(excess).alias("excess")])?
        .sort_with_limit([ident("excess").sort(false, false)], Some(candidate_count))?
        .cross_join(thresholds.build()?)?
        .project([
            ident("key"),
            build_arithmetic(ident("excess"), Operator::Plus, ident("threshold_sum"))
                .alias("bound"),
        ])?
        .sort([ident("bound").sort(false, false)])?
        .build()
}
