//! Exact percentiles and modes of large groups, without a list of all their values.
//!
//! The binder computes `percentile(array_agg(x))`. A lower aggregate by the keys and `x` turns that
//! into the lists of the distinct values and of their counts.
//!
//! If the distinct values are still many, a *histogram* first counts the rows in buckets of values,
//! which shows the buckets that hold the requested ranks. A second pass keeps the rows of only those.
//! Each other bucket enters the lists as its lowest value with its whole count, so the ranks are exact.
//!
//! For the mode of texts, which can be long, a sort selects the most frequent value of each group.

use std::sync::Arc;

use arrow::array::AsArray;
use arrow::datatypes::{DataType, Float64Type};
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, NullEquality, Result, ScalarValue};
use datafusion::execution::FunctionRegistry;
use datafusion::functions_aggregate::expr_fn::{array_agg, count, min};
use datafusion::functions_window::row_number::row_number;
use datafusion::logical_expr::expr::WindowFunction;
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::utils::disjunction;
use datafusion::logical_expr::{
    Aggregate, Expr, ExprFunctionExt, ExprSchemable, JoinType, LogicalPlan, LogicalPlanBuilder,
    WindowFrame, cast, ident, lit, when,
};
use itertools::Itertools;
use rumordb_sql::{OrderedSetCall, build_logarithmic_bucket, remove_float_cast};
use rumordb_types::Value;
use rumordb_types::hash::hash_value;

use super::RewriteContext;
use super::two_level::{
    SimpleCall, has_grouping_sets, inline_projections, join_on_keys, replace_null_count,
};
use crate::estimate::{estimate_group_count, estimate_plan};

/// Groups that fill a smaller part of a thread are spread well enough by their keys.
const MIN_GROUP_LOAD: f64 = 0.02;
/// A histogram pays if the pairs of a group and a value fill this many threads.
const MIN_PAIR_LOAD: f64 = 2.0;
/// The buckets of all groups in one factor of two of the values.
const BUCKETS_PER_OCTAVE: f64 = 1024.0;
/// Most values are assumed to lie within this many factors of two.
const DENSE_OCTAVE_COUNT: f64 = 4.0;

/// Rewrites the aggregates below each projection of `plan` that has percentiles of large groups.
pub(super) fn count_percentile_values(
    plan: LogicalPlan,
    context: &RewriteContext,
) -> Result<Transformed<LogicalPlan>> {
    plan.transform_down(|node| match rewrite_projection(&node, context)? {
        Some(rewritten) => Ok(Transformed::yes(rewritten)),
        None => Ok(Transformed::no(node)),
    })
}

/// An `array_agg` that only percentiles and modes read.
struct ValueList {
    /// Its column in the output of the aggregate.
    column: Column,
    /// The argument, and the same without its conversion to DOUBLE PRECISION.
    argument: Expr,
    value: Expr,
    /// The requested fractions in ascending order of the values, or `None` if any rank can matter.
    fractions: Option<Vec<f64>>,
    /// Present if only modes with one sort direction read the list: whether that is ascending.
    is_mode_ascending: Option<bool>,
}

fn rewrite_projection(node: &LogicalPlan, context: &RewriteContext) -> Result<Option<LogicalPlan>> {
    let LogicalPlan::Projection(projection) = node else { return Ok(None) };
    let (having, grouped) = match &*projection.input {
        LogicalPlan::Filter(filter) => (Some(&filter.predicate), &*filter.input),
        input => (None, input),
    };
    let LogicalPlan::Aggregate(aggregate) = grouped else { return Ok(None) };
    if has_grouping_sets(aggregate)
        || aggregate.aggr_expr.iter().all(|call| SimpleCall::parse(call).is_some())
    {
        return Ok(None);
    }
    let (input, mut keys) = inline_projections(aggregate)?;
    let calls = keys.split_off(aggregate.group_expr.len());
    let (readers, columns) =
        (projection.expr.iter().chain(having).collect_vec(), aggregate.schema.columns());
    let (mut lists, mut other_calls) = (Vec::new(), Vec::new());
    for (call, column) in calls.into_iter().zip(&columns[keys.len()..]) {
        match ValueList::parse(&call, column, input, &readers)? {
            Some(list) => lists.push(list),
            None => other_calls.push((call.unalias(), column)),
        }
    }
    let estimate = estimate_plan(input, context.environment.tables);
    let key_estimates = estimate.estimate_expressions(&keys, input.schema());
    let group_count = estimate_group_count(&key_estimates, estimate.row_count);
    let top_fraction = key_estimates.iter().map(|key| key.get_top_fraction()).product::<f64>();
    let thread_load = estimate.row_count / context.environment.thresholds.rows_per_thread;
    let has_large_groups = thread_load / group_count >= MIN_GROUP_LOAD;
    if lists.is_empty()
        || thread_load < 1.0
        || !has_large_groups && top_fraction * thread_load < 100.0
    {
        return Ok(None);
    }
    let values = lists.iter().map(|list| &list.value).unique().collect_vec();
    let is_mergeable =
        |call: &Expr| SimpleCall::parse(call).is_some_and(|call| !call.call.params.distinct);
    let (mut mergeable_calls, separate_calls): (Vec<_>, Vec<_>) =
        other_calls.into_iter().partition(|(call, _)| is_mergeable(call));
    let list_fractions = |value: &Expr| {
        let value_count = estimate.estimate_expression(value, input.schema()).distinct_count;
        let has_many_values = group_count * value_count
            >= MIN_PAIR_LOAD * context.environment.thresholds.rows_per_thread
            && value_count * 100.0 >= context.environment.thresholds.rows_per_thread;
        let is_number =
            value.get_type(input.schema()).is_ok_and(|data_type| data_type.is_numeric());
        let fractions =
            lists.iter().filter(|list| list.value == *value).map(|list| list.fractions.clone());
        let fractions = fractions.collect::<Option<Vec<_>>>()?.concat();
        (has_large_groups && has_many_values && is_number).then_some(fractions)
    };
    let is_read_once = separate_calls.is_empty()
        && matches!(values[..], [value] if list_fractions(value).is_none());
    let input =
        if is_read_once { input.clone() } else { context.prepare_for_rereading(input.clone())? };
    let (mut branches, mut count_columns) = (Vec::new(), Vec::new());
    for value in values {
        let counting =
            Counting::new(&input, &keys, value, std::mem::take(&mut mergeable_calls), context);
        let own_lists = lists.iter().filter(|list| list.value == *value).collect_vec();
        let is_text = matches!(value.get_type(input.schema())?, DataType::Utf8 | DataType::Binary);
        let mode_direction = own_lists.iter().map(|list| list.is_mode_ascending).all_equal_value();
        let pairs = match (list_fractions(value), mode_direction) {
            (Some(fractions), _) => counting.count_near_ranks(&fractions, group_count)?,
            (None, Ok(Some(is_ascending))) if is_text => counting.count_modes(is_ascending)?,
            (None, _) => counting.count_all_values()?,
        };
        let counts_name = context.generate_name("counts");
        count_columns.extend(own_lists.iter().map(|list| (&list.column, ident(&counts_name))));
        branches.push(counting.collect_lists(pairs, &own_lists, &counts_name)?);
    }
    if !separate_calls.is_empty() {
        let keys = keys.iter().map(|key| key.clone().unalias().alias(context.generate_name("key")));
        let calls = separate_calls.into_iter().map(|(call, column)| rename_to(call, column));
        branches.push(LogicalPlan::Aggregate(Aggregate::try_new(
            Arc::new(input),
            keys.collect(),
            calls.collect(),
        )?));
    }
    let joined = join_on_keys(branches, keys.len())?;
    let mut outputs = joined.schema().columns().into_iter().map(Expr::Column).collect_vec();
    for (output, column) in outputs.iter_mut().zip(&columns[..keys.len()]) {
        *output = rename_to(output.clone(), column);
    }
    let add_counts = |part: Expr| {
        let rewritten = OrderedSetCall::parse(&part).and_then(|call| {
            let (_, counts) = count_columns
                .iter()
                .find(|(column, _)| call.values.try_as_col() == Some(column))?;
            Some(call.with_counts(counts.clone()))
        });
        Ok(rewritten.map_or(Transformed::no(part), Transformed::yes))
    };
    let names = NamePreserver::new_for_projection();
    let readers = readers.into_iter().map(|reader| {
        Ok(names.save(reader).restore(reader.clone().transform_up(add_counts)?.data))
    });
    let mut readers = readers.collect::<Result<Vec<_>>>()?;
    let mut builder = LogicalPlanBuilder::new(joined).project(outputs)?;
    if let Some(having) = having.and_then(|_| readers.pop()) {
        builder = builder.filter(having.unalias())?;
    }
    builder.project(readers)?.build().map(Some)
}

impl ValueList {
    /// Returns `None` unless `call` is an `array_agg` whose `column` only ordered-set calls in `readers` read.
    fn parse(
        call: &Expr,
        column: &Column,
        input: &LogicalPlan,
        readers: &[&Expr],
    ) -> Result<Option<Self>> {
        let Expr::AggregateFunction(call) = call.clone().unalias_nested().data else {
            return Ok(None);
        };
        if call.func.name() != "array_agg"
            || call.params.distinct
            || !call.params.order_by.is_empty()
        {
            return Ok(None);
        }
        let (mut fraction_lists, mut reference_count) = (Vec::new(), 0);
        let mut mode_directions = Vec::new();
        for reader in readers {
            reader.apply(|part| {
                reference_count += usize::from(part.try_as_col() == Some(column));
                let call = OrderedSetCall::parse(part)
                    .filter(|call| call.values.try_as_col() == Some(column));
                if let Some(call) = call {
                    fraction_lists.push(read_fractions(&call));
                    mode_directions
                        .push(call.fractions.is_none().then(|| *call.is_ascending == lit(true)));
                }
                Ok(TreeNodeRecursion::Continue)
            })?;
        }
        let argument = call.params.args[0].clone();
        if reference_count == 0
            || reference_count > fraction_lists.len()
            || argument.get_type(input.schema())?.is_nested()
        {
            return Ok(None);
        }
        let value = remove_float_cast(&argument, input.schema()).clone();
        let value =
            call.params.filter.map_or(Ok(value.clone()), |filter| when(*filter, value).end())?;
        let fractions =
            fraction_lists.into_iter().collect::<Option<Vec<_>>>().map(|lists| lists.concat());
        let is_mode_ascending = mode_directions.into_iter().all_equal_value().ok().flatten();
        Ok(Some(Self { column: column.clone(), argument, value, fractions, is_mode_ascending }))
    }
}

/// Returns the fractions of `call` for an ascending order, if they are constants.
fn read_fractions(call: &OrderedSetCall) -> Option<Vec<f64>> {
    let fractions = match call.fractions?.as_literal()? {
        ScalarValue::List(list) => list.values().clone(),
        fraction => fraction.to_array().ok()?,
    };
    let orient = |fraction| if *call.is_ascending == lit(true) { fraction } else { 1.0 - fraction };
    Some(fractions.as_primitive_opt::<Float64Type>()?.iter().flatten().map(orient).collect())
}

/// Builds the plan of the lists of one value. Its intermediate rows, the *pairs*, have these columns:
/// the keys, a value, its count, and the partial result of each other call.
struct Counting<'a> {
    input: &'a LogicalPlan,
    keys: Vec<Expr>,
    value: &'a Expr,
    /// The calls of `count`, `sum`, `min` and `max`, each with its column in the original aggregate.
    other_calls: Vec<(Expr, &'a Column)>,
    context: &'a RewriteContext<'a>,
}

impl<'a> Counting<'a> {
    fn new(
        input: &'a LogicalPlan,
        keys: &[Expr],
        value: &'a Expr,
        other_calls: Vec<(Expr, &'a Column)>,
        context: &'a RewriteContext,
    ) -> Self {
        let keys = keys
            .iter()
            .enumerate()
            .map(|(index, key)| key.clone().unalias().alias(format!("key_{index}")));
        Self { input, keys: keys.collect(), value, other_calls, context }
    }

    fn list_key_columns(&self) -> impl Iterator<Item = Expr> {
        (0..self.keys.len()).map(|index| ident(format!("key_{index}")))
    }

    /// Groups the input by the keys and `last_key`, with `calls` and then the other calls.
    fn aggregate_input(&self, last_key: Expr, calls: Vec<Expr>) -> Result<LogicalPlan> {
        let partials = self.other_calls.iter().enumerate();
        let partials =
            partials.map(|(index, (call, _))| call.clone().alias(format!("partial_{index}")));
        let keys = self.keys.iter().cloned().chain([last_key]).collect();
        Aggregate::try_new(
            Arc::new(self.input.clone()),
            keys,
            calls.into_iter().chain(partials).collect(),
        )
        .map(LogicalPlan::Aggregate)
    }

    /// Returns a pair for each distinct value of each group.
    fn count_all_values(&self) -> Result<LogicalPlan> {
        self.aggregate_input(
            self.value.clone().alias("value"),
            vec![count(lit(1_i64)).alias("count")],
        )
    }

    /// Returns the pair of the most frequent value of each group. If there are other calls, the other
    /// pairs remain for their partial results, with NULL as their value.
    fn count_modes(&self, is_ascending: bool) -> Result<LogicalPlan> {
        let pairs = self.count_all_values()?;
        let order = vec![
            ident("value").is_null().sort(true, false),
            ident("count").sort(false, false),
            ident("value").sort(is_ascending, false),
        ];
        let rank =
            row_number().partition_by(self.list_key_columns().collect()).order_by(order).build()?;
        let columns = pairs.schema().columns();
        let ranked = LogicalPlanBuilder::new(pairs).window([rank.alias("rank")])?;
        let is_mode = ident("rank").eq(lit(1_u64));
        if self.other_calls.is_empty() {
            return ranked.filter(is_mode)?.build();
        }
        let mut outputs = columns.into_iter().map(Expr::Column).collect_vec();
        outputs[self.keys.len()] = when(is_mode, ident("value")).end()?.alias("value");
        ranked.project(outputs)?.build()
    }

    /// Returns a pair for each distinct value near one of `fractions`, and one for each bucket.
    fn count_near_ranks(&self, fractions: &[f64], group_count: f64) -> Result<LogicalPlan> {
        let precision = (BUCKETS_PER_OCTAVE / group_count).log2().max(2.0) as u8;
        let bucket = build_logarithmic_bucket(self.value.clone(), precision)?.alias("bucket");
        let calls =
            vec![min(self.value.clone()).alias("value"), count(self.value.clone()).alias("count")];
        let histogram = self.aggregate_input(bucket.clone(), calls)?;
        let partials = histogram.schema().fields()[self.keys.len() + 3..].to_vec();
        let mut histogram =
            self.context.build_shared_plan(self.mark_buckets(histogram, fractions)?)?;
        if let Some(is_marked) = histogram.estimate.columns.last_mut() {
            let marked_fraction =
                fractions.len() as f64 / (DENSE_OCTAVE_COUNT * f64::from(1 << precision));
            is_marked.heavy_hitters = [(hash_value(&Value::Boolean(true)), marked_fraction)].into();
        }
        let histogram = histogram.into_plan();

        let join_keys = self.list_key_columns().chain([ident("bucket")]).collect_vec();
        let marked_keys = join_keys
            .iter()
            .enumerate()
            .map(|(index, key)| key.clone().alias(format!("marked_{index}")));
        let marked = LogicalPlanBuilder::new(histogram.clone())
            .filter(ident("is_marked"))?
            .project(marked_keys)?
            .build()?;
        let rows = LogicalPlanBuilder::new(self.input.clone()).project(
            self.keys.iter().cloned().chain([bucket, self.value.clone().alias("value")]),
        )?;
        let key_columns =
            (rows.schema().columns()[..join_keys.len()].to_vec(), marked.schema().columns());
        let near_pairs = rows
            .join_detailed(
                marked,
                JoinType::LeftSemi,
                key_columns,
                None,
                NullEquality::NullEqualsNull,
            )?
            .aggregate(
                self.list_key_columns().chain([ident("value")]),
                [count(lit(1_i64)).alias("count")],
            )?;

        let list_outputs = |count: Expr| self.list_key_columns().chain([ident("value"), count]);
        let nulls = partials.iter().map(|field| {
            ScalarValue::try_from(field.data_type()).map(|null| lit(null).alias(field.name()))
        });
        let near_pairs = near_pairs
            .project(list_outputs(ident("count")).chain(nulls.collect::<Result<Vec<_>>>()?))?;
        let remaining_count =
            when(ident("is_marked"), lit(0_i64)).otherwise(ident("count"))?.alias("count");
        LogicalPlanBuilder::new(histogram)
            .project(
                list_outputs(remaining_count)
                    .chain(partials.iter().map(|field| ident(field.name()))),
            )?
            .union(near_pairs.build()?)?
            .build()
    }

    /// Adds the column `is_marked` to `histogram`: whether the bucket is within one rank of a fraction.
    fn mark_buckets(&self, histogram: LogicalPlan, fractions: &[f64]) -> Result<LogicalPlan> {
        let columns = histogram.schema().columns().into_iter().map(Expr::Column);
        let mut total = WindowFunction::new(
            self.context.environment.session.udaf("sliding_sum")?,
            vec![ident("count")],
        );
        total.params.partition_by = self.list_key_columns().collect();
        let mut running = total.clone();
        running.params.order_by = vec![ident("bucket").sort(true, false)];
        running.params.window_frame = WindowFrame::new(Some(true));
        let read_float = |name| cast(ident(name), DataType::Float64);
        let test_fraction = |&fraction: &f64| {
            let (rank, end) = (lit(fraction) * read_float("total"), read_float("end_rank"));
            let start = end.clone() - read_float("count");
            start.lt_eq(rank.clone() + lit(1.0)).and(end.gt_eq(rank - lit(1.0)))
        };
        let is_marked = disjunction(fractions.iter().map(test_fraction)).unwrap_or(lit(false));
        LogicalPlanBuilder::new(histogram)
            .window([Expr::from(running).alias("end_rank")])?
            .window([Expr::from(total).alias("total")])?
            .project(columns.chain([is_marked.alias("is_marked")]))?
            .build()
    }

    /// Returns a row for each group of `pairs`: its keys, `lists`, their counts and the other calls.
    fn collect_lists(
        &self,
        pairs: LogicalPlan,
        lists: &[&ValueList],
        counts_name: &str,
    ) -> Result<LogicalPlan> {
        let mut calls = vec![array_agg(ident("count")).alias(counts_name)];
        let mut outputs = self
            .list_key_columns()
            .map(|key| key.alias(self.context.generate_name("key")))
            .collect_vec();
        outputs.push(ident(counts_name));
        let mut add_call = |call: Expr| {
            let name = format!("call_{}", calls.len());
            calls.push(call.alias(&name));
            ident(name)
        };
        for list in lists {
            let restore_value = |part: Expr| {
                let is_value = part == *remove_float_cast(&list.argument, self.input.schema());
                Ok(if is_value {
                    Transformed::new(ident("value"), true, TreeNodeRecursion::Stop)
                } else {
                    Transformed::no(part)
                })
            };
            let argument = list.argument.clone().transform_down(restore_value)?.data;
            outputs.push(rename_to(add_call(array_agg(argument)), &list.column));
        }
        for (index, (call, column)) in self.other_calls.iter().enumerate() {
            let call = SimpleCall::parse(call).expect("only simple calls are merged");
            let merge = call.merge_partials(ident(format!("partial_{index}")));
            outputs.push(rename_to(
                replace_null_count(add_call(merge.function), merge.is_count)?,
                column,
            ));
        }
        let groups = Aggregate::try_new(Arc::new(pairs), self.list_key_columns().collect(), calls)?;
        LogicalPlanBuilder::new(LogicalPlan::Aggregate(groups)).project(outputs)?.build()
    }
}

fn rename_to(value: Expr, column: &Column) -> Expr {
    value.alias_qualified(column.relation.clone(), &column.name)
}
