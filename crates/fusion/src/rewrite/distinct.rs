//! `count(DISTINCT x)` of an integer with many values, without one row per distinct value.
//!
//! The leaf emits, per group and bucket, compressed lists of the values of `x`. One aggregate counts
//! the distinct values of each bucket, and another adds the buckets of each group. Buckets are ranges
//! of values if those are estimated to be dense, and otherwise ranges of hashes.

use std::sync::Arc;

use arrow::datatypes::{DataType, Field};
use datafusion::common::Result;
use datafusion::logical_expr::{Aggregate, Expr, LogicalPlan, LogicalPlanBuilder};
use rumordb_kernels::AggregateFunction;
use rumordb_sql::build_sum;

use super::Rewriter;
use super::aggregate::{build_partial_column, build_partial_schema, finish_result, restore_names};
use super::pipeline::inline_columns;
use crate::FusedScanNode;
use crate::distinct_lists::COUNT_DISTINCT_VALUES;
use crate::specification::{Buckets, Expression, Reduction, fits_64_bits};

/// The distinct values per bucket whose hash table fits a core's cache.
const VALUES_PER_BUCKET: f64 = 16_384.0;
/// With more lists per segment, the lists are too short to be cheaper than rows.
const MAX_LIST_COUNT: f64 = 32_768.0;
/// A shorter list does not fill a compressed block.
const MIN_ROWS_PER_LIST: f64 = 1024.0;
/// If a task has fewer rows of a group, one list costs more than grouping those rows.
const MIN_ROWS_PER_GROUP: f64 = 32.0;
/// With fewer, the tasks that count the lists have unequal loads.
const MIN_LISTS_PER_TASK: f64 = 16.0;
/// Values count as dense up to this mean distance, which a common step can reduce further.
const MAX_MEAN_DISTANCE: f64 = 256.0;
/// The size of a range of values. It bounds the size of a bucket, however uneven the values are.
const MAX_BUCKET_SPAN: f64 = (1 << 24) as f64;
const MIN_BUCKET_SPAN: f64 = (1 << 12) as f64;

/// `count(DISTINCT argument)` by `keys` over `input`.
struct DistinctCount<'a> {
    input: &'a LogicalPlan,
    keys: Vec<Expr>,
    argument: Expr,
}

impl Rewriter<'_> {
    pub(super) fn fuse_distinct_count(&self, aggregate: &Aggregate) -> Result<Option<LogicalPlan>> {
        let Some(DistinctCount { input, keys, argument }) = match_distinct_count(aggregate) else {
            return Ok(None);
        };
        let estimate_values =
            |expression| self.context.estimate_distinct_count(input, expression).max(1.0);
        let mut distinct_counts: Vec<f64> = keys.iter().map(estimate_values).collect();
        let (group_count, value_count) =
            (distinct_counts.iter().product::<f64>(), estimate_values(&argument));
        let value_span = self.context.estimate_value_span(input, &argument);
        let Some(pipeline) = self.extract_fact_pipeline(input) else { return Ok(None) };
        let Some(mut keys) = pipeline.inline_all(keys.iter().chain([&argument]), input.schema())
        else {
            return Ok(None);
        };
        let argument = keys.remove(keys.len() - 1);
        let argument_type = pipeline.find_type(&argument);
        let is_integer = argument_type.as_ref().is_some_and(fits_64_bits);
        if !is_integer
            || !pipeline.can_group_by(&keys)
            || value_count < VALUES_PER_BUCKET
            || group_count > MAX_LIST_COUNT
        {
            return Ok(None);
        }
        let values_per_group =
            value_count.min(self.context.estimate_row_count(input) / group_count);
        let task_count = self.options.partition_count as f64;
        let task_row_count = self.context.estimate_row_count(input) / task_count;
        if task_row_count < MIN_ROWS_PER_GROUP * group_count {
            return Ok(None);
        }
        let max_list_count =
            (task_row_count / MIN_ROWS_PER_LIST).max(MIN_LISTS_PER_TASK * task_count);
        let bucket_count = (values_per_group / VALUES_PER_BUCKET)
            .min(max_list_count.min(MAX_LIST_COUNT) / group_count)
            .ceil()
            .max(1.0);
        let range_count = bucket_count.min((MIN_LISTS_PER_TASK * task_count / group_count).ceil());
        let buckets = value_span
            .filter(|_| argument_type.is_some_and(|data_type| data_type.is_integer()))
            .filter(|&span| {
                span <= (MAX_MEAN_DISTANCE * value_count).min(MAX_BUCKET_SPAN * range_count)
            })
            .map_or(Buckets::ByHash(bucket_count as u16), |span| {
                Buckets::ByValue((span / range_count).max(MIN_BUCKET_SPAN).log2().ceil() as u32)
            });

        // The planner sizes the next stage by its input rows, so each value of a list counts as one.
        distinct_counts.push(value_count);
        let key_count = keys.len();
        let key_fields =
            aggregate.schema.fields()[..key_count].iter().map(|field| field.as_ref().clone());
        let list_fields = [DataType::Int32, DataType::LargeBinary]
            .map(|data_type| Field::new("", data_type, false));
        let leaf = FusedScanNode {
            schema: Arc::new(build_partial_schema(key_fields.chain(list_fields).enumerate())?),
            row_estimate: self.estimate_partial_groups(input, &distinct_counts) as u64,
            distinct_estimates: distinct_counts.into_iter().map(|count| count as u64).collect(),
            specification: pipeline.finish_scan(
                keys,
                Reduction::DistinctSets { argument: Expression(argument), buckets },
            )?,
        };
        let list_columns = |count| (0..count).map(|index| Expr::from(build_partial_column(index)));
        let count_bucket =
            COUNT_DISTINCT_VALUES.call(vec![build_partial_column(key_count + 1).into()]);
        let buckets = LogicalPlanBuilder::new(leaf.into_plan())
            .aggregate(list_columns(key_count + 1), [count_bucket])?;
        let sum_buckets = build_sum(buckets.schema().columns()[key_count + 1].clone().into());
        let groups = buckets.aggregate(list_columns(key_count), [sum_buckets])?;
        let count = finish_result(
            AggregateFunction::Count,
            groups.schema().columns()[key_count].clone().into(),
        )?;
        restore_names(groups, list_columns(key_count).chain([count]).collect(), aggregate).map(Some)
    }
}

/// Also recognizes the optimizer's form: a `count` over a grouping by the keys and the argument.
fn match_distinct_count(aggregate: &Aggregate) -> Option<DistinctCount<'_>> {
    let [call] = aggregate.aggr_expr.as_slice() else { return None };
    let Expr::AggregateFunction(call) = call.clone().unalias_nested().data else { return None };
    let [argument] = call.params.args.as_slice() else { return None };
    (call.func.name() == "count" && call.params.filter.is_none()).then_some(())?;
    if call.params.distinct {
        return Some(DistinctCount {
            input: &aggregate.input,
            keys: aggregate.group_expr.clone(),
            argument: argument.clone(),
        });
    }
    let LogicalPlan::Aggregate(grouping) = aggregate.input.as_ref() else { return None };
    let is_grouping_set = |key: &Expr| matches!(key, Expr::GroupingSet(_));
    let upper_keys: Vec<_> = aggregate.group_expr.iter().cloned().map(Expr::unalias).collect();
    let columns: Vec<_> =
        upper_keys.iter().chain([argument]).map(Expr::try_as_col).collect::<Option<_>>()?;
    let uses_all_columns = grouping.schema.columns().iter().all(|column| columns.contains(&column));
    (uses_all_columns
        && grouping.aggr_expr.is_empty()
        && !grouping.group_expr.iter().any(is_grouping_set))
    .then_some(())?;
    let grouping_keys: Vec<_> = grouping.group_expr.iter().cloned().map(Expr::unalias).collect();
    let inline = |expression| inline_columns(expression, &grouping.schema, &grouping_keys);
    let keys = aggregate.group_expr.iter().map(inline).collect::<Option<_>>()?;
    Some(DistinctCount { input: &grouping.input, keys, argument: inline(argument)? })
}
