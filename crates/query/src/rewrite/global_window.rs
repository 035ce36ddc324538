//! Window functions whose partitions are too large for one thread, as without `PARTITION BY`.
//!
//! A sample splits the sort keys into ranges, and each range is a window partition of its own.
//! A second pass over the input, the *summary*, aggregates each range. The value of a row is its
//! value within its range, combined with the summary of the preceding ranges. The functions that
//! read neighboring rows are in [`super::window_edges`]. Without `ORDER BY`, the summary suffices.
//!
//! If only the partitions of heavy hitters are large, the others stay whole and have no summary.

use arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, NullEquality, Result, ScalarValue};
use datafusion::execution::FunctionRegistry;
use datafusion::functions::expr_fn::{coalesce, greatest, least, random};
use datafusion::functions_aggregate::expr_fn::{count, max};
use datafusion::functions_window::rank::rank_udwf;
use datafusion::functions_window::row_number::row_number_udwf;
use datafusion::logical_expr::expr::WindowFunction;
use datafusion::logical_expr::{
    Expr, ExprSchemable, JoinType, LogicalPlan, LogicalPlanBuilder, Operator, SortExpr, Window,
    WindowFrame, WindowFrameBound, WindowFrameUnits, WindowFunctionDefinition, cast, ident, lit,
    when,
};
use itertools::Itertools;
use rumordb_sql::{build_arithmetic, build_key_sample, build_range_bounds, build_range_index};
use rumordb_types::hash::invert_integer_hash;

use super::two_level::convert_to_aggregate;
use super::window_edges::NeighborCalls;
use super::{RewriteContext, prune_columns};
use crate::distribute::{find_rank_limit, find_window_call};
use crate::estimate::{Estimate, estimate_group_count, estimate_plan};

/// The input that is worth three passes, in multiples of the rows for one thread.
const MIN_THREAD_LOAD: f64 = 20.0;
/// Ranges are assigned to tasks by hash, so a balanced load needs several for each task.
const RANGES_PER_PARTITION: usize = 16;
const MAX_RANGE_COUNT: usize = 1024;
const SAMPLES_PER_RANGE: f64 = 20.0;
/// A partition is divided if it has this many times the mean rows of a thread of the cluster.
const MIN_PARTITION_LOAD: f64 = 4.0;
/// A summary replaces a shuffle if the input has this many rows for each broadcast row.
const MIN_ROWS_PER_SUMMARY_ROW: f64 = 30.0;
/// The range index of the rows whose partitions are not divided.
pub(super) const UNDIVIDED_RANGE: i32 = -1;

/// The partitions of a window that are divided into ranges.
enum LargePartitions {
    All,
    /// Those whose rows satisfy the condition.
    Matching(Box<Expr>),
}

pub(super) fn partition_global_windows(
    plan: LogicalPlan,
    context: &RewriteContext,
) -> Result<Transformed<LogicalPlan>> {
    // Whether the query needs only the first rows of the next window operator, which one node can rank.
    let mut has_rank_limit = false;
    plan.transform_down(|node| {
        has_rank_limit |= context.environment.settings.combiner && find_rank_limit(&node).is_some();
        if let LogicalPlan::Window(window) = &node
            && !std::mem::take(&mut has_rank_limit)
            && let Some(rewritten) = rewrite_window(window, context)?
        {
            return Ok(Transformed::new(rewritten, true, TreeNodeRecursion::Jump));
        }
        Ok(Transformed::no(node))
    })
}

/// Returns `None` if `call` is best computed by a shuffle of its whole partitions.
fn find_large_partitions(
    call: &WindowFunction,
    input: &LogicalPlan,
    estimate: &Estimate,
    context: &RewriteContext,
) -> Option<LargePartitions> {
    let (environment, expressions) = (context.environment, &call.params.partition_by);
    let keys = estimate.estimate_expressions(expressions, input.schema());
    let group_count = estimate_group_count(&keys, estimate.row_count);
    let task_count = environment.layout.partitions.len() as f64;
    let min_input_fraction =
        MIN_THREAD_LOAD * environment.thresholds.rows_per_thread / estimate.row_count;
    let min_fraction =
        min_input_fraction.max(MIN_PARTITION_LOAD / (task_count * environment.thread_count as f64));
    (environment.layout.nodes.len() > 1 && min_input_fraction <= 1.0).then_some(())?;
    let is_skewed = matches!(&keys[..], [key] if key.get_top_fraction() >= min_fraction);
    let has_small_summary =
        group_count * task_count * MIN_ROWS_PER_SUMMARY_ROW <= estimate.row_count;
    if keys.is_empty()
        || group_count * min_fraction <= 1.0
        || call.params.order_by.is_empty() && (is_skewed || has_small_summary)
    {
        return Some(LargePartitions::All);
    }
    let key_type = expressions[0].get_type(input.schema()).ok().filter(|_| is_skewed)?;
    let heavy_hitters = keys[0].heavy_hitters.iter();
    let heavy_hitters =
        heavy_hitters.filter(|entry| entry.1 >= min_fraction && key_type.is_signed_integer());
    let values = heavy_hitters.filter_map(|entry| {
        ScalarValue::from(invert_integer_hash(entry.0)).cast_to(&key_type).ok()
    });
    let null_test =
        (keys[0].null_fraction >= min_fraction).then(|| expressions[0].clone().is_null());
    let tests = values.map(|value| expressions[0].clone().eq(lit(value))).chain(null_test);
    Some(LargePartitions::Matching(tests.reduce(Expr::or)?.into()))
}

fn rewrite_window(window: &Window, context: &RewriteContext) -> Result<Option<LogicalPlan>> {
    let environment = context.environment;
    let parse_call = |call: &Expr| find_window_call(&call.clone().unalias_nested().data).cloned();
    let Some(mut calls) = window.window_expr.iter().map(parse_call).collect::<Option<Vec<_>>>()
    else {
        return Ok(None);
    };
    let estimate = estimate_plan(&window.input, environment.tables);
    let row_count = estimate.row_count;
    let has_one_order =
        calls.iter().map(|call| (&call.params.partition_by, &call.params.order_by)).all_equal();
    let is_divided = match find_large_partitions(&calls[0], &window.input, &estimate, context) {
        Some(LargePartitions::All) if has_one_order => None,
        Some(LargePartitions::Matching(condition)) if has_one_order => Some(*condition),
        _ => return Ok(None),
    };
    let (range_name, partition_keys) =
        (context.generate_name("range"), calls[0].params.partition_by.clone());
    let mut columns = window.input.schema().columns().into_iter().map(Expr::Column).collect_vec();
    let mut outputs = columns.clone();
    let name_key = |key: &Expr| match key {
        Expr::Column(_) => key.clone(),
        _ => add_output(&mut columns, key.clone(), context),
    };
    let partition_columns = partition_keys.iter().map(name_key).unique().collect_vec();
    let mut parts = Parts::new(context, &range_name, partition_columns, is_divided.is_some());
    for (call, field) in calls.iter_mut().zip(&window.schema.fields()[outputs.len()..]) {
        call.params.partition_by = parts.partition_columns.clone();
        let Some(value) = parts.split_call(call, field.data_type())? else { return Ok(None) };
        outputs.push(cast(value, field.data_type().clone()).alias(field.name()));
    }
    let sort_keys = calls[0].params.order_by.iter().filter(|key| key.expr.any_column_refs());
    let sort_keys = sort_keys.cloned().collect_vec();
    if sort_keys.is_empty() && !(parts.range_calls.is_empty() && parts.neighbor_calls.is_empty()) {
        return Ok(None);
    }
    let source =
        LogicalPlanBuilder::new(context.prepare_for_rereading(LogicalPlan::clone(&window.input))?);
    let divided_rows =
        is_divided.clone().into_iter().try_fold(source.clone(), |rows, test| rows.filter(test))?;
    let (mut bounds, mut range) = (None, lit(0));
    if let Some(first_key) = sort_keys.first() {
        let key = estimate.estimate_expression(&first_key.expr, window.input.schema());
        let range_count = (RANGES_PER_PARTITION * environment.layout.partitions.len())
            .min(MAX_RANGE_COUNT)
            .min(parts.neighbor_calls.limit_range_count(&key, row_count));
        let keys = partition_keys
            .into_iter()
            .map(|key| key.sort(true, false))
            .chain(sort_keys)
            .collect_vec();
        let plan =
            context.share_plan(sample_bounds(divided_rows.plan(), &keys, range_count, context)?)?;
        range = build_range_index(Expr::from(plan.schema().qualified_field(0)), &keys)?;
        bounds = Some(plan);
    }
    let add_range = |rows: LogicalPlanBuilder, range: Expr| {
        let rows = bounds.clone().into_iter().try_fold(rows, LogicalPlanBuilder::cross_join)?;
        rows.project(columns.iter().cloned().chain([range.alias(&range_name)]))
    };
    let summary_input = add_range(divided_rows, range.clone())?;
    let join_type = if is_divided.is_some() { JoinType::Left } else { JoinType::Inner };
    if let Some(is_divided) = is_divided {
        range = when(is_divided, range).otherwise(lit(UNDIVIDED_RANGE))?;
    }
    let (input, range_calls) = (add_range(source, range)?, parts.range_calls.clone());
    let rows = match parts.neighbor_calls.is_empty() {
        true => add_window(input, range_calls)?,
        false => parts.neighbor_calls.add_windows(input, &parts.range, range_calls, context)?,
    };
    if parts.summary_calls.is_empty() {
        return rows.project(outputs)?.build().map(Some);
    }
    let summary = parts.build_summary(summary_input)?;
    let row_keys = match bounds.is_some() || parts.partition_columns.is_empty() {
        true => parts.list_range_keys(),
        false => parts.partition_columns.clone(),
    };
    // A fused scan can run only a join in which NULL matches nothing.
    let null_equality =
        match row_keys.iter().all(|key| matches!(key.nullable(rows.schema()), Ok(false))) {
            true => NullEquality::NullEqualsNothing,
            false => NullEquality::NullEqualsNull,
        };
    let row_keys = row_keys.iter().filter_map(|key| key.try_as_col().cloned());
    let keys: (Vec<Column>, Vec<Column>) = row_keys.zip(summary.schema().columns()).unzip();
    let joined = rows.join_detailed(summary, join_type, keys, None, null_equality)?;
    joined.project(outputs)?.build().map(Some)
}

/// Adds one operator for each order among `calls`.
pub(super) fn add_window(
    input: LogicalPlanBuilder,
    calls: Vec<Expr>,
) -> Result<LogicalPlanBuilder> {
    LogicalPlanBuilder::window_plan(input.build()?, calls).map(LogicalPlanBuilder::new)
}

/// Returns a plan of one value: the bounds that split `input` into `range_count` ranges of `keys`.
fn sample_bounds(
    input: &LogicalPlan,
    keys: &[SortExpr],
    range_count: usize,
    context: &RewriteContext,
) -> Result<LogicalPlan> {
    let row_count = estimate_plan(input, context.environment.tables).row_count;
    let sample_count = SAMPLES_PER_RANGE * range_count as f64;
    // The limit only guards against a row count that is estimated far too low.
    LogicalPlanBuilder::new(input.clone())
        .filter(random().lt(lit(sample_count / row_count)))?
        .limit(0, Some(100 * sample_count as usize))?
        .aggregate(Vec::<Expr>::new(), [build_key_sample(keys)?.alias("sample")])?
        .project([build_range_bounds(ident("sample"), range_count)?
            .alias(context.generate_name("bounds"))])?
        .build()
}

/// The calls into which the functions of one window are split.
struct Parts<'a> {
    context: &'a RewriteContext<'a>,
    partition_columns: Vec<Expr>,
    has_undivided_partitions: bool,
    range: Expr,
    /// The window functions within each range.
    range_calls: Vec<Expr>,
    /// Those of them that `aggregates` read.
    summarized_calls: Vec<Expr>,
    /// The aggregates of each range.
    aggregates: Vec<Expr>,
    /// The window functions over `aggregates`.
    summary_calls: Vec<Expr>,
    neighbor_calls: NeighborCalls,
}

/// The ranges that a value of the summary combines.
#[derive(Clone, Copy)]
enum Ranges {
    Preceding,
    All,
}

impl<'a> Parts<'a> {
    fn new(
        context: &'a RewriteContext<'a>,
        range_name: &str,
        partition_columns: Vec<Expr>,
        has_undivided_partitions: bool,
    ) -> Self {
        let (range_calls, summarized_calls, aggregates, summary_calls) = Default::default();
        Self {
            context,
            partition_columns,
            has_undivided_partitions,
            range: ident(range_name),
            range_calls,
            summarized_calls,
            aggregates,
            summary_calls,
            neighbor_calls: NeighborCalls::default(),
        }
    }

    /// Returns the columns that identify one range of one partition.
    fn list_range_keys(&self) -> Vec<Expr> {
        self.partition_columns.iter().chain([&self.range]).cloned().collect()
    }

    /// Returns the value of `call`, or `None` if it cannot be computed by ranges.
    fn split_call(
        &mut self,
        call: &WindowFunction,
        result_type: &DataType,
    ) -> Result<Option<Expr>> {
        let convert_to_float = |integer| cast(integer, DataType::Float64);
        let one = || lit(1i64);
        Ok(Some(match (call.fun.name(), &call.params.args[..]) {
            ("row_number" | "rank", _) => self.add_position(call, call.fun.clone())?,
            ("dense_rank", _) => {
                let rank = cast(self.add_range_call(call.clone()), DataType::Int64);
                self.summarized_calls.extend(self.range_calls.last().cloned());
                coalesce(vec![
                    self.add_summary(max(rank.clone()), "sum", Ranges::Preceding)?,
                    lit(0i64),
                ]) + rank
            }
            ("percent_rank", _) => {
                let divisor = greatest(vec![self.add_row_count(Ranges::All)? - one(), one()]);
                convert_to_float(self.add_position(call, rank_udwf().into())? - one())
                    / convert_to_float(divisor)
            }
            ("cume_dist", _) => {
                let mut peers = call.clone();
                (peers.params.args, peers.params.window_frame) =
                    (vec![one()], WindowFrame::new(Some(false)));
                let position = self.add_position(
                    &peers,
                    self.context.environment.session.udaf("sliding_count")?.into(),
                )?;
                convert_to_float(position) / convert_to_float(self.add_row_count(Ranges::All)?)
            }
            ("ntile", [tile_count @ Expr::Literal(ScalarValue::Int64(Some(1..)), _)]) => {
                let index = self.add_position(call, row_number_udwf().into())? - one();
                let row_count = self.add_row_count(Ranges::All)?;
                // The first `surplus` tiles have one row more than `size`.
                let (size, surplus) =
                    (row_count.clone() / tile_count.clone(), row_count % tile_count.clone());
                let large_tile = index.clone() / (size.clone() + one());
                greatest(vec![large_tile, (index - surplus) / greatest(vec![size, one()])]) + one()
            }
            _ if let Some(value) = self.neighbor_calls.add_call(call, self.context) => value,
            _ => return self.split_aggregate(call, result_type),
        }))
    }

    fn split_aggregate(
        &mut self,
        call: &WindowFunction,
        result_type: &DataType,
    ) -> Result<Option<Expr>> {
        let Some(aggregate) = convert_to_aggregate(call, self.context.environment.session) else {
            return Ok(None);
        };
        let name = aggregate.func.name();
        let WindowFrame { start_bound, end_bound, .. } = &call.params.window_frame;
        let is_running = *end_bound == WindowFrameBound::CurrentRow;
        let is_ordered = call.params.order_by.iter().any(|key| key.expr.any_column_refs());
        if !matches!(name, "count" | "sum" | "min" | "max")
            // A sum of floating-point numbers depends on the order of its additions.
            || name == "sum" && result_type.is_floating() && (is_running || is_ordered)
            // `least` and `greatest` do not order the NULL elements of arrays as the aggregates do.
            || result_type.is_nested()
            || !start_bound.is_unbounded()
            || !(is_running || end_bound.is_unbounded())
        {
            return Ok(None);
        }
        let (aggregate, merge_name) = (
            Expr::AggregateFunction(aggregate.clone()),
            if name == "count" { "sum" } else { name },
        );
        if !is_running {
            return self.add_summary(aggregate, merge_name, Ranges::All).map(Some);
        }
        let operands = vec![
            self.add_summary(aggregate, merge_name, Ranges::Preceding)?,
            self.add_range_call(call.clone()),
        ];
        Ok(Some(match name {
            "min" => least(operands),
            "max" => greatest(operands),
            _ => {
                let sum =
                    build_arithmetic(operands[0].clone(), Operator::Plus, operands[1].clone());
                coalesce([vec![sum], operands].concat())
            }
        }))
    }

    /// Returns the value of `function`, which counts rows, in the window of `call`.
    fn add_position(
        &mut self,
        call: &WindowFunction,
        function: WindowFunctionDefinition,
    ) -> Result<Expr> {
        let mut call = WindowFunction { fun: function, params: call.params.clone() };
        if let WindowFunctionDefinition::WindowUDF(_) = call.fun {
            call.params.args.clear();
        }
        Ok(cast(self.add_range_call(call), DataType::Int64)
            + self.add_row_count(Ranges::Preceding)?)
    }

    fn add_row_count(&mut self, ranges: Ranges) -> Result<Expr> {
        Ok(coalesce(vec![self.add_summary(count(lit(1i64)), "sum", ranges)?, lit(0i64)]))
    }

    fn add_range_call(&mut self, mut call: WindowFunction) -> Expr {
        call.params.partition_by.push(self.range.clone());
        add_output(&mut self.range_calls, call.into(), self.context)
    }

    /// Returns the aggregate `merge_name` of the values that `aggregate` has in `ranges`.
    fn add_summary(&mut self, aggregate: Expr, merge_name: &str, ranges: Ranges) -> Result<Expr> {
        let value = add_output(&mut self.aggregates, aggregate.clone(), self.context);
        let find_function =
            |name: &str| self.context.environment.session.udaf(&format!("sliding_{name}"));
        let mut call = WindowFunction::new(find_function(merge_name)?, vec![value]);
        call.params.partition_by = self.partition_columns.clone();
        let end = match ranges {
            Ranges::Preceding => WindowFrameBound::Preceding(1u64.into()),
            Ranges::All => WindowFrameBound::Following(ScalarValue::UInt64(None)),
        };
        let start = WindowFrameBound::Preceding(ScalarValue::UInt64(None));
        call.params.window_frame = WindowFrame::new_bounds(WindowFrameUnits::Rows, start, end);
        call.params.order_by.push(self.range.clone().sort(true, false));
        let summary = add_output(&mut self.summary_calls, call.into(), self.context);
        let (Expr::AggregateFunction(aggregate), Ranges::All, true) =
            (aggregate, ranges, self.has_undivided_partitions)
        else {
            return Ok(summary);
        };
        let mut total =
            WindowFunction::new(find_function(aggregate.func.name())?, aggregate.params.args);
        (total.params.filter, total.params.partition_by) =
            (aggregate.params.filter, self.partition_columns.clone());
        Ok(coalesce(vec![summary, self.add_range_call(total)]))
    }

    /// Returns a row for each range of `input`: its index, and the results of `summary_calls`.
    fn build_summary(&self, input: LogicalPlanBuilder) -> Result<LogicalPlan> {
        let keys = self.list_range_keys().into_iter();
        let keys = keys.map(|key| key.alias(self.context.generate_name("range")));
        let values = self.summary_calls.iter().map(|call| ident(call.schema_name().to_string()));
        let summary = add_window(input, self.summarized_calls.clone())?
            .aggregate(self.list_range_keys(), self.aggregates.clone())?
            .window(self.summary_calls.clone())?
            .project(keys.chain(values))?;
        prune_columns(summary.build()?, self.context.environment)
    }
}

/// Returns the column of `value` in `outputs`, to which it is added unless it is there.
pub(super) fn add_output(outputs: &mut Vec<Expr>, value: Expr, context: &RewriteContext) -> Expr {
    let index =
        outputs.iter().position(|output| output.clone().unalias() == value).unwrap_or_else(|| {
            outputs.push(value.alias(context.generate_name("part")));
            outputs.len() - 1
        });
    ident(outputs[index].schema_name().to_string())
}
