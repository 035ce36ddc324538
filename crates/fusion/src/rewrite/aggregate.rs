//! The split of an aggregate into a partial phase in the leaf and an ordinary merge above it.

use std::sync::Arc;

use arrow::datatypes::{DataType, Field};
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{Column, DFSchema, Result};
use datafusion::functions_aggregate::expr_fn::{max, min};
use datafusion::logical_expr::utils::grouping_set_to_exprlist;
use datafusion::logical_expr::{
    self, AggregateUDF, Expr, ExprSchemable, JoinType, LogicalPlan, LogicalPlanBuilder, lit, when,
};
use rumordb_kernels::{AggregateFunction, PartialAggregator, get_type_bounds};
use rumordb_sql::build_sum;

use super::Rewriter;
use super::pipeline::Pipeline;
use super::pushdown::{find_only_lookup, replace_lookup_columns};
use super::value_size::estimate_interned_bytes;
use crate::FusedScanNode;
use crate::specification::{Aggregate, Expression, Reduction, build_schema};

const PARTIAL_QUALIFIER: &str = "partial aggregate";
/// The distinct count of a join key from which the grouping keys that it determines are deferred.
const MIN_DEFERRING_KEY_COUNT: f64 = 10_000.0;
/// Aggregates are split by [`PartialPhase::Grouping`] only if that leaves at most this share of the rows.
const MAX_GROUPED_FRACTION: f64 = 0.25;
/// The same with a `DISTINCT` aggregate, for which the planner has other plans.
const MAX_DISTINCT_GROUPED_FRACTION: f64 = 0.005;

/// What the leaf does for one aggregate.
enum PartialPhase {
    Accumulation(Aggregate),
    /// Groups by the argument, too. That suffices for a function that ignores repeated values, such
    /// as the `min` of a text. The merge then calls that function, with its `DISTINCT` flag.
    Grouping(Expr, Arc<AggregateUDF>, bool),
}

/// Grouping keys that other grouping keys determine, through the primary key of a dimension.
/// Joining them to the merged groups is cheaper than carrying them through the aggregate.
struct DeferredKeys {
    lookup_index: usize,
    /// The index among the grouping keys of each column of the dimension's primary key.
    determining_keys: Vec<usize>,
    dimension: Arc<LogicalPlan>,
    primary_key: Vec<Expr>,
}

impl Rewriter<'_> {
    pub(super) fn fuse_aggregate(
        &self,
        aggregate: &logical_expr::Aggregate,
    ) -> Result<Option<LogicalPlan>> {
        let input = aggregate.input.as_ref();
        let Some(pipeline) = self.extract_fact_pipeline(input) else { return Ok(None) };
        let key_expressions = grouping_set_to_exprlist(&aggregate.group_expr)?;
        let keys = pipeline.inline_all(key_expressions.iter().copied(), input.schema());
        let translate = |call| translate_aggregate(call, &key_expressions, input.schema());
        let phases: Option<Vec<_>> = aggregate.aggr_expr.iter().map(translate).collect();
        let (Some(keys), Some(phases)) = (keys, phases) else { return Ok(None) };
        let arguments =
            pipeline.inline_all(phases.iter().map(PartialPhase::get_argument), input.schema());
        let Some(arguments) = arguments else { return Ok(None) };
        let estimate_key = |key| self.context.estimate_distinct_count(input, key);
        let distinct_counts: Vec<f64> = key_expressions.iter().copied().map(estimate_key).collect();
        // The estimates of columns are reliable, and a scan that reduces nothing gains nothing.
        if !self.context.needs_combiner(aggregate)
            && !pipeline.has_lookup()
            && !self.options.is_semi_join_forced
            && keys.iter().all(|key| key.try_as_col().is_some())
        {
            return Ok(None);
        }
        let grouping_sets = rename_grouping_sets(&aggregate.group_expr, &key_expressions)?;
        let deferred = find_deferred_keys(&pipeline, &keys, &distinct_counts)
            .filter(|_| grouping_sets.is_none());
        let is_deferred = |index: usize| {
            deferred.as_ref().is_some_and(|deferred| deferred.contains_key(&keys[index]))
        };
        let leaf_keys: Vec<usize> = (0..keys.len()).filter(|&index| !is_deferred(index)).collect();
        let first_result = keys.len() + usize::from(grouping_sets.is_some());
        let mut leaf_columns = leaf_keys.clone();
        let (mut outputs, mut leaf_distinct_counts): (Vec<_>, Vec<_>) =
            leaf_keys.iter().map(|&index| (keys[index].clone(), distinct_counts[index])).unzip();
        // A task cannot spill the values that it has interned.
        let task_row_count =
            self.context.estimate_row_count(input) / self.options.partition_count as f64;
        let interned_sizes = (leaf_keys.iter())
            .filter(|&&index| get_type_bounds(aggregate.schema.field(index).data_type()).is_none())
            .map(|&index| {
                let value_bytes = self.context.estimate_value_bytes(input, key_expressions[index]);
                estimate_interned_bytes(distinct_counts[index].min(task_row_count), value_bytes)
            });
        if interned_sizes.sum::<f64>() > self.options.max_task_bytes {
            return Ok(None);
        }
        let (mut aggregates, mut result_columns, mut hidden_key_count) =
            (Vec::new(), Vec::new(), 0);
        for ((phase, argument), index) in phases.iter().zip(arguments).zip(first_result..) {
            if let PartialPhase::Accumulation(Aggregate { function, .. }) = *phase {
                hidden_key_count += usize::from(
                    get_type_bounds(aggregate.schema.field(index).data_type()).is_none(),
                );
                aggregates.push(Aggregate { function, argument: Expression(argument) });
                result_columns.push(index);
            } else {
                let is_new = !outputs.contains(&argument);
                leaf_distinct_counts.push(if is_new {
                    estimate_key(phase.get_argument())
                } else {
                    1.0
                });
                outputs.push(argument);
                leaf_columns.push(index);
            }
        }
        let max_fraction =
            match phases.iter().any(|phase| matches!(phase, PartialPhase::Grouping(.., true))) {
                true => MAX_DISTINCT_GROUPED_FRACTION,
                false => MAX_GROUPED_FRACTION,
            };
        let max_group_count = max_fraction * self.context.estimate_row_count(input);
        if !pipeline.can_group_by(&outputs)
            || outputs.len() + hidden_key_count > PartialAggregator::MAX_KEY_COUNT
            || outputs[leaf_keys.len()..]
                .iter()
                .any(|key| !outputs[..leaf_keys.len()].contains(key))
                && !self.options.is_semi_join_forced
                && self.estimate_partial_groups(input, &leaf_distinct_counts) > max_group_count
        {
            return Ok(None);
        }
        let leaf_columns = leaf_columns.into_iter().chain(result_columns);
        let leaf_fields = leaf_columns.map(|index| {
            let field = aggregate.schema.field(index).as_ref().clone();
            let phase = index.checked_sub(first_result).map(|index| &phases[index]);
            Ok((
                index,
                match phase {
                    Some(PartialPhase::Grouping(argument, ..)) => {
                        Field::new("", argument.get_type(input.schema())?, true)
                    }
                    _ => field,
                },
            ))
        });
        let leaf_fields = leaf_fields.collect::<Result<Vec<_>>>()?.into_iter();
        let leaf = FusedScanNode {
            schema: Arc::new(build_partial_schema(leaf_fields)?),
            row_estimate: self.estimate_partial_groups(input, &leaf_distinct_counts) as u64,
            distinct_estimates: leaf_distinct_counts
                .into_iter()
                .map(|count| count as u64)
                .collect(),
            specification: pipeline.finish_scan(outputs, Reduction::Aggregates(aggregates))?,
        };
        let merges =
            phases.iter().zip(first_result..).map(|(phase, index)| phase.build_merge(index));
        let group_columns = leaf_keys.iter().map(|&index| Expr::from(build_partial_column(index)));
        let groups = grouping_sets.map_or_else(|| group_columns.collect(), |sets| vec![sets]);
        let mut plan = LogicalPlanBuilder::new(leaf.into_plan()).aggregate(groups, merges)?;
        let mut columns: Vec<Expr> =
            (0..keys.len()).map(|index| build_partial_column(index).into()).collect();
        let mut merged_columns =
            plan.schema().columns().into_iter().skip(leaf_keys.len()).map(Expr::from);
        // The id of a grouping set follows the keys.
        columns.extend(merged_columns.by_ref().take(first_result - keys.len()));
        for (phase, merged) in phases.iter().zip(merged_columns) {
            columns.push(match phase {
                PartialPhase::Accumulation(aggregate) => finish_result(aggregate.function, merged)?,
                PartialPhase::Grouping(..) => merged,
            });
        }
        if let Some(deferred) = &deferred {
            plan = deferred.join_dimension(plan, &keys, &mut columns)?;
        }
        restore_names(plan, columns, aggregate).map(Some)
    }
}

impl DeferredKeys {
    fn contains_key(&self, key: &Expr) -> bool {
        find_only_lookup(key) == Some(self.lookup_index)
    }

    /// Joins `groups` with the dimension, and sets the elements of `columns` that are deferred `keys`.
    fn join_dimension(
        &self,
        groups: LogicalPlanBuilder,
        keys: &[Expr],
        columns: &mut [Expr],
    ) -> Result<LogicalPlanBuilder> {
        let schema = self.dimension.schema();
        for (column, key) in columns.iter_mut().zip(keys).filter(|(_, key)| self.contains_key(key))
        {
            *column = replace_lookup_columns(key.clone(), |index| {
                schema.columns()[index].clone().into()
            })?;
        }
        let convert_key = |(&index, dimension_key): (&usize, &Expr)| {
            Expr::from(build_partial_column(index))
                .cast_to(&dimension_key.get_type(schema)?, groups.schema())
        };
        let group_keys: Vec<Expr> = self
            .determining_keys
            .iter()
            .zip(&self.primary_key)
            .map(convert_key)
            .collect::<Result<_>>()?;
        let dimension = LogicalPlan::clone(&self.dimension);
        groups.join_with_expr_keys(
            dimension,
            JoinType::Inner,
            (group_keys, self.primary_key.clone()),
            None,
        )
    }
}

/// Returns the grouping sets of `groups`, if it has any, over the leaf's column for each of `keys`.
fn rename_grouping_sets(groups: &[Expr], keys: &[&Expr]) -> Result<Option<Expr>> {
    let [sets @ Expr::GroupingSet(_)] = groups else { return Ok(None) };
    let rename_key = |key: Expr| {
        let index =
            keys.iter().position(|other| **other == key).expect("the keys are those of the sets");
        Ok(Transformed::yes(build_partial_column(index).into()))
    };
    Ok(Some(sets.clone().map_children(rename_key)?.data))
}

fn find_deferred_keys(
    pipeline: &Pipeline,
    keys: &[Expr],
    distinct_counts: &[f64],
) -> Option<DeferredKeys> {
    let mut lookups = pipeline.scan.list_lookups().zip(&pipeline.inner_dimensions).enumerate();
    lookups.find_map(|(lookup_index, (lookup, inner_dimension))| {
        let (dimension, primary_key) = inner_dimension.clone()?;
        let find_key =
            |Expression(join_key): &Expression| keys.iter().position(|key| key == join_key);
        let determining_keys: Vec<usize> =
            lookup.keys.iter().map(find_key).collect::<Option<_>>()?;
        let key_count: f64 = determining_keys.iter().map(|&index| distinct_counts[index]).product();
        let deferred = DeferredKeys { lookup_index, determining_keys, dimension, primary_key };
        (key_count >= MIN_DEFERRING_KEY_COUNT && keys.iter().any(|key| deferred.contains_key(key)))
            .then_some(deferred)
    })
}

/// Returns `None` if the leaf can do nothing for `call`. The argument of the result is over `schema`.
fn translate_aggregate(call: &Expr, keys: &[&Expr], schema: &DFSchema) -> Option<PartialPhase> {
    let Expr::AggregateFunction(call) = call.clone().unalias_nested().data else { return None };
    let [mut argument] =
        <[Expr; 1]>::try_from(call.params.args).ok().filter(|_| call.params.order_by.is_empty())?;
    let data_type = argument.get_type(schema).ok()?;
    let is_ordered = get_type_bounds(&data_type).is_some() || data_type == DataType::Float64;
    let is_number = is_ordered || matches!(data_type, DataType::Decimal256(..));
    let function = match call.func.name() {
        _ if call.params.distinct => None,
        "count" => Some(AggregateFunction::Count),
        "sum" if is_number => Some(AggregateFunction::Sum),
        // It restores the sign of a zero key. Unlike a maximum, the rows of a group can be subtracted.
        "max"
            if data_type.is_floating()
                && call.params.filter.is_none()
                && keys.iter().any(|&key| key.clone().unalias() == argument) =>
        {
            None
        }
        "min" | "bool_and" if is_ordered => Some(AggregateFunction::Min),
        "max" | "bool_or" if is_ordered => Some(AggregateFunction::Max),
        "min" | "max" | "bit_and" | "bit_or" => None,
        _ => return None,
    };
    // A computed number stays as it is, so that an average evaluates it once for its sum and count.
    if function == Some(AggregateFunction::Count) && (!is_number || argument.try_as_col().is_some())
    {
        argument = when(argument.is_not_null(), lit(true)).end().ok()?;
    }
    if let Some(filter) = call.params.filter {
        argument = when(*filter, argument).end().ok()?;
    }
    Some(match function {
        Some(function) => {
            PartialPhase::Accumulation(Aggregate { function, argument: Expression(argument) })
        }
        None => PartialPhase::Grouping(argument, call.func, call.params.distinct),
    })
}

/// Names the leaf's column for the column of the original aggregate with `index`.
pub(super) fn build_partial_column(index: usize) -> Column {
    Column::new(
        Some(datafusion::common::TableReference::bare(PARTIAL_QUALIFIER)),
        format!("column{index}"),
    )
}

/// Returns the schema of a leaf with `fields`, each named by [`build_partial_column`] of its index.
pub(super) fn build_partial_schema(
    fields: impl Iterator<Item = (usize, Field)>,
) -> Result<DFSchema> {
    build_schema(fields.map(|(index, field)| {
        let Column { relation, name, .. } = build_partial_column(index);
        (relation, Arc::new(field.with_name(name)))
    }))
}

/// Projects `plan` to `columns`, under the names of the columns of `aggregate`.
pub(super) fn restore_names(
    plan: LogicalPlanBuilder,
    columns: Vec<Expr>,
    aggregate: &logical_expr::Aggregate,
) -> Result<LogicalPlan> {
    let names = columns.into_iter().zip(aggregate.schema.columns());
    plan.project(names.map(|(column, name)| column.alias_qualified(name.relation, name.name)))?
        .build()
}

impl PartialPhase {
    fn get_argument(&self) -> &Expr {
        match self {
            Self::Accumulation(aggregate) => &aggregate.argument.0,
            Self::Grouping(argument, ..) => argument,
        }
    }

    /// Returns the aggregate of the leaf's column for the original column with `index`.
    fn build_merge(&self, index: usize) -> Expr {
        let column = build_partial_column(index).into();
        match self {
            Self::Accumulation(aggregate) => match aggregate.function {
                AggregateFunction::Count | AggregateFunction::Sum | AggregateFunction::FloatSum => {
                    build_sum(column)
                }
                AggregateFunction::Min => min(column),
                AggregateFunction::Max => max(column),
            },
            Self::Grouping(_, function, is_distinct) => {
                Expr::AggregateFunction(logical_expr::expr::AggregateFunction::new_udf(
                    Arc::clone(function),
                    vec![column],
                    *is_distinct,
                    None,
                    Vec::new(),
                    None,
                ))
            }
        }
    }
}

/// The sum of no partial counts is NULL, where the count is 0.
pub(super) fn finish_result(function: AggregateFunction, merged: Expr) -> Result<Expr> {
    match function {
        AggregateFunction::Count => {
            when(merged.clone().is_not_null(), merged).otherwise(lit(0_i64))
        }
        _ => Ok(merged),
    }
}
