//! The first rows of a sorted join, without joining all rows of the table that the sort keys come from.
//!
//! The scan of that table finds its own first rows quickly, the *candidates*. The query then runs for
//! them alone. No other row of the table sorts before a candidate, so if that yields enough rows, they
//! are the result. Otherwise the whole query runs.

use arrow::array::RecordBatch;
use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::logical_expr::{
    Expr, Join, JoinType, LogicalPlan, LogicalPlanBuilder, Sort, SortExpr,
};
use itertools::Itertools;
use rumordb_sql::can_fail;

use super::RewriteContext;
use super::subqueries::build_memory_scan;
use crate::distribute::is_repeatable;
use crate::estimate::estimate_plan;
use crate::planning::optimize_plan;
use crate::stored_table::{contains_node, find_table_schema};

/// The candidates are this many times as many as are estimated to be needed.
const CANDIDATE_FACTOR: f64 = 4.0;
/// This many further rows are assumed to be needed, because a few candidates vary by more than a factor.
const EXTRA_ROW_COUNT: f64 = 4.0;
/// The candidates are at most this fraction of the rows of the table, and of those for one thread.
const MAX_TABLE_FRACTION: f64 = 0.02;
const MAX_THREAD_FRACTION: f64 = 0.2;
/// Small thresholds still allow this many.
const MIN_CANDIDATE_LIMIT: f64 = 200.0;
/// A table with fewer rows than for this many threads is joined as quickly as a second query is planned.
const MIN_THREAD_COUNT: f64 = 8.0;

/// Replaces the input of each such sort of `plan` by its first rows, where the candidates yield them.
pub(super) fn select_top_rows(plan: LogicalPlan, context: &RewriteContext) -> Result<LogicalPlan> {
    let rewritten = plan.transform_down(|node| match &node {
        LogicalPlan::Sort(sort) if let Some(rows) = compute_top_rows(sort, context)? => {
            Ok(Transformed::yes(LogicalPlan::Sort(Sort { input: rows.into(), ..sort.clone() })))
        }
        _ => Ok(Transformed::no(node)),
    })?;
    Ok(rewritten.data)
}

/// Returns a scan of the result of `sort`.
fn compute_top_rows(sort: &Sort, context: &RewriteContext) -> Result<Option<LogicalPlan>> {
    let environment = context.environment;
    let Some(row_count @ 1..) = sort.fetch else { return Ok(None) };
    let is_join = |node: &LogicalPlan| matches!(node, LogicalPlan::Join(_));
    // Any other operator could be costly, and would run twice if the candidates are too few.
    let is_unsupported = |node: &LogicalPlan| match node {
        LogicalPlan::TableScan(scan) => find_table_schema(scan).is_none(),
        LogicalPlan::Projection(_) | LogicalPlan::Filter(_) | LogicalPlan::SubqueryAlias(_) => {
            false
        }
        _ => !is_join(node),
    };
    if !contains_node(&sort.input, is_join)
        || contains_node(&sort.input, is_unsupported)
        || !is_repeatable(&sort.input)
    {
        return Ok(None);
    }
    let mut path = Vec::new();
    let Some((table, keys)) = find_sorted_table(&sort.input, sort.expr.clone(), &mut path) else {
        return Ok(None);
    };
    let estimate_rows = |plan| estimate_plan(plan, environment.tables).row_count;
    let (table_row_count, thread_row_count) =
        (estimate_rows(table), environment.thresholds.rows_per_thread);
    let candidate_count = CANDIDATE_FACTOR
        * (row_count as f64 + EXTRA_ROW_COUNT)
        * (table_row_count / estimate_rows(&sort.input)).max(1.0);
    let max_count = (MAX_THREAD_FRACTION * thread_row_count).max(MIN_CANDIDATE_LIMIT);
    if table_row_count < MIN_THREAD_COUNT * thread_row_count
        || candidate_count > max_count.min(MAX_TABLE_FRACTION * table_row_count)
    {
        return Ok(None);
    }
    let candidates =
        Sort { expr: keys, input: table.clone().into(), fetch: Some(candidate_count as usize) };
    let input = replace_node(&sort.input, &path, LogicalPlan::Sort(candidates))?;
    let first_rows =
        LogicalPlanBuilder::new(input).sort_with_limit(sort.expr.clone(), sort.fetch)?;
    let rows = context.rewrite_and_run(optimize_plan(first_rows.build()?, environment)?)?;
    let is_complete = rows.iter().map(RecordBatch::num_rows).sum::<usize>() >= row_count;
    is_complete.then(|| build_memory_scan(&sort.input, rows)).transpose()
}

/// Returns the input without a join that the `keys` of the rows of `plan` come from, and the keys over
/// it. Each row of `plan` must derive from one of its rows. Appends the index of each input to `path`.
fn find_sorted_table<'a>(
    plan: &'a LogicalPlan,
    keys: Vec<SortExpr>,
    path: &mut Vec<usize>,
) -> Option<(&'a LogicalPlan, Vec<SortExpr>)> {
    if !contains_node(plan, |node| matches!(node, LogicalPlan::Join(_))) {
        // The keys are now also computed for the rows that a join would have removed.
        let is_safe =
            |key: &SortExpr| !can_fail(&key.expr, plan.schema()) && !key.expr.is_volatile();
        return keys.iter().all(is_safe).then_some((plan, keys));
    }
    let list_columns = |input: &LogicalPlan| input.schema().columns().into_iter().map(Expr::from);
    let (index, keys) = match plan {
        LogicalPlan::Projection(projection) => (0, inline_columns(keys, plan, &projection.expr)?),
        LogicalPlan::SubqueryAlias(alias) => {
            (0, inline_columns(keys, plan, &list_columns(&alias.input).collect_vec())?)
        }
        LogicalPlan::Filter(_) => (0, keys),
        LogicalPlan::Join(join) => {
            let has_keys = |&index: &usize| {
                let mut columns = keys.iter().flat_map(|key| key.expr.column_refs());
                columns.all(|column| plan.inputs()[index].schema().has_column(column))
            };
            (list_driving_inputs(join).iter().copied().find(has_keys)?, keys)
        }
        _ => return None,
    };
    path.push(index);
    find_sorted_table(plan.inputs()[index], keys, path)
}

/// Returns the inputs of `join` of which each row yields its output whatever the input's other rows are.
fn list_driving_inputs(join: &Join) -> &'static [usize] {
    match join.join_type {
        JoinType::Inner => &[0, 1],
        JoinType::Left | JoinType::LeftSemi | JoinType::LeftAnti | JoinType::LeftMark => &[0],
        JoinType::Right | JoinType::RightSemi | JoinType::RightAnti | JoinType::RightMark => &[1],
        JoinType::Full => &[],
    }
}

/// Replaces each column of `plan` in `keys` by its element of `values`.
fn inline_columns(
    keys: Vec<SortExpr>,
    plan: &LogicalPlan,
    values: &[Expr],
) -> Option<Vec<SortExpr>> {
    let substitute = |expression| match &expression {
        Expr::Column(column) => {
            Ok(Transformed::yes(values[plan.schema().index_of_column(column)?].clone().unalias()))
        }
        _ => Ok(Transformed::no(expression)),
    };
    let inline_key =
        |key: SortExpr| Some(key.with_expr(key.expr.clone().transform_up(substitute).ok()?.data));
    keys.into_iter().map(inline_key).collect()
}

/// Returns `plan` with `replacement`, which has the same columns, for the node at `path`.
fn replace_node(
    plan: &LogicalPlan,
    path: &[usize],
    replacement: LogicalPlan,
) -> Result<LogicalPlan> {
    let Some((&index, path)) = path.split_first() else { return Ok(replacement) };
    let mut inputs = plan.inputs().into_iter().cloned().collect_vec();
    inputs[index] = replace_node(&inputs[index], path, replacement)?;
    let mut inputs = inputs.into_iter();
    Ok(plan.clone().map_children(|old| Ok(Transformed::yes(inputs.next().unwrap_or(old))))?.data)
}
