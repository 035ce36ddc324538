//! The exact first groups of `GROUP BY key ORDER BY count(DISTINCT x) DESC LIMIT n`, without a shuffle
//! of the values of all groups. `count(x)` bounds that count, and a combiner reduces its rows.
//!
//! 1. Each task counts its own rows by key, and reports only its highest counts. The lowest of those is
//!    its *threshold*: a key that it has not reported has at most that count there.
//! 2. That gives an upper bound of the total of every key. The keys with the highest bounds are the
//!    *candidates*.
//! 3. The query runs for the candidates alone. If `n` of its groups exceed the lowest bound of a
//!    candidate, then no other group can be among the first. Otherwise the whole query runs.

use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{Result, ScalarValue};
use datafusion::execution::FunctionRegistry;
use datafusion::functions_window::expr_fn::row_number;
use datafusion::logical_expr::expr::WindowFunction;
use datafusion::logical_expr::{
    Aggregate, Expr, ExprSchemable, Filter, LogicalPlan, LogicalPlanBuilder, Operator, Sort, ident,
    lit, when,
};
use itertools::Itertools;
use rumordb_sql::{build_arithmetic, build_sum, remove_unused_columns};

use super::RewriteContext;
use super::fusion::fuse_scans;
use super::scans::narrow_scans;
use super::subqueries::build_memory_scan;
use super::two_level::{SimpleCall, has_grouping_sets, inline_projections};
use crate::distribute::{is_reduced_by_combiner, is_repeatable, mark_task_local};
use crate::estimate::{estimate_group_count, estimate_plan};
use crate::planning::optimize_plan;
use crate::shared_plan::SharedPlan;

/// With more rows, the last of them rarely stand out from the thresholds.
const MAX_ROW_COUNT: usize = 300;
/// The keys that each task reports, as a fraction of the rows for one thread.
const REPORTED_LOAD: f64 = 0.2;
/// A task reports at most this fraction of its keys.
const MAX_REPORTED_FRACTION: f64 = 0.1;
const CANDIDATES_PER_ROW: usize = 5;
/// If values repeat more often, a count is far above the distinct count.
const MAX_ROWS_PER_COUNTED_VALUE: f64 = 1000.0;

/// Replaces each such aggregate of `plan` by its first rows, where the thresholds prove them.
pub(super) fn select_top_groups(
    plan: LogicalPlan,
    context: &RewriteContext,
) -> Result<LogicalPlan> {
    let environment = context.environment;
    if environment.settings.forces_strategy() {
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
    let is_distinct_count =
        |call: &SimpleCall| call.get_name() == "count" && call.call.params.distinct;
    let Some(call) = SimpleCall::parse(&outputs[index]).filter(is_distinct_count) else {
        return Ok(None);
    };
    let estimate = estimate_plan(input, environment.tables);
    let value_count = estimate.estimate_expression(call.argument, input.schema()).distinct_count;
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
        || value_count * MAX_ROWS_PER_COUNTED_VALUE < estimate.row_count
        || !is_reduced_by_combiner(&keys, estimate.row_count, environment.layout.partitions.len())
        || !is_repeatable(input)
        || !outputs[key_index]
            .get_type(input.schema())
            .is_ok_and(|found| found.is_integer() || found.is_string())
    {
        return Ok(None);
    }
    let mut score = call.call.clone();
    score.params.distinct = false;
    let score = Expr::AggregateFunction(score);
    let groups = LogicalPlanBuilder::new(input.clone())
        .aggregate([outputs[key_index].clone().unalias().alias("key")], [score.alias("score")])?;
    let candidate_count = CANDIDATES_PER_ROW * row_count + reported_count as usize / 100;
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
