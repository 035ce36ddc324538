//! The parts that the rewrites of one aggregate into two levels share.

use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{Column, NullEquality, Result};
use datafusion::execution::{FunctionRegistry, SessionState};
use datafusion::logical_expr::expr::{AggregateFunction, WindowFunction};
use datafusion::logical_expr::{
    Aggregate, Expr, ExprSchemable, JoinType, LogicalPlan, LogicalPlanBuilder, Projection, lit,
    when,
};
use itertools::Itertools;
use rumordb_sql::{build_sum, has_volatile_expression};

/// A call of `count`, `sum`, `min` or `max` with one argument and no ordering.
pub(crate) struct SimpleCall<'a> {
    pub call: &'a AggregateFunction,
    pub argument: &'a Expr,
}

/// One function of the upper level.
pub(super) struct UpperCall {
    pub function: Expr,
    /// Whether it sums counts, so that it is 0 and not NULL without rows.
    pub is_count: bool,
}

impl<'a> SimpleCall<'a> {
    pub fn parse(expression: &'a Expr) -> Option<Self> {
        match expression {
            Expr::Alias(alias) => Self::parse(&alias.expr),
            Expr::AggregateFunction(call) => {
                let is_simple = ["count", "sum", "min", "max"].contains(&call.func.name())
                    && call.params.order_by.is_empty();
                let argument = call.params.args.iter().exactly_one().ok()?;
                is_simple.then_some(Self { call, argument })
            }
            _ => None,
        }
    }

    pub fn get_name(&self) -> &str {
        self.call.func.name()
    }

    /// Returns the same function of `argument`, without `DISTINCT` and `FILTER`.
    pub fn apply_to(&self, argument: Expr) -> Expr {
        self.call.func.call(vec![argument])
    }

    /// Returns the function that merges the values of this call in `partial`.
    pub(super) fn merge_partials(&self, partial: Expr) -> UpperCall {
        let is_count = self.get_name() == "count";
        let function = if is_count { build_sum(partial) } else { self.apply_to(partial) };
        UpperCall { function, is_count }
    }
}

/// Returns the aggregate of `input` by `keys` with `calls`, with the names and types of `original`.
pub(super) fn build_upper_level(
    original: &Aggregate,
    input: LogicalPlan,
    keys: Vec<Expr>,
    calls: Vec<UpperCall>,
) -> Result<LogicalPlan> {
    let name_output =
        |(index, expression): (usize, Expr)| expression.unalias().alias(format!("output_{index}"));
    let count_flags =
        keys.iter().map(|_| false).chain(calls.iter().map(|call| call.is_count)).collect_vec();
    let outputs = keys.into_iter().chain(calls.into_iter().map(|call| call.function));
    let mut keys = outputs.enumerate().map(name_output).collect_vec();
    let functions = keys.split_off(original.group_expr.len());
    let upper = Aggregate::try_new(Arc::new(input), keys, functions)?;
    let values = upper.schema.columns().into_iter().map(Expr::Column).zip(count_flags);
    restore_columns(original, LogicalPlan::Aggregate(upper), values)
}

/// Like [`build_upper_level`], for an `input` that has one row per group. No call has a filter.
pub(super) fn project_upper_level(
    original: &Aggregate,
    input: LogicalPlan,
    keys: Vec<Expr>,
    calls: Vec<UpperCall>,
) -> Result<LogicalPlan> {
    let results = calls.iter().map(|call| {
        let merge = SimpleCall::parse(&call.function).expect("a merge is a simple call");
        (merge.argument.clone(), call.is_count)
    });
    restore_columns(original, input, keys.into_iter().map(|key| (key, false)).chain(results))
}

/// Projects `input` to `values`, with the names and types of `original`. A flag marks each count.
pub(super) fn restore_columns(
    original: &Aggregate,
    input: LogicalPlan,
    values: impl Iterator<Item = (Expr, bool)>,
) -> Result<LogicalPlan> {
    let mut columns = Vec::new();
    for ((value, is_count), (qualifier, field)) in values.zip(original.schema.iter()) {
        let value =
            replace_null_count(value, is_count)?.cast_to(field.data_type(), input.schema())?;
        columns.push(value.alias_qualified(qualifier.cloned(), field.name()));
    }
    Ok(LogicalPlan::Projection(Projection::try_new(columns, Arc::new(input))?))
}

/// Returns `value`, or 0 if it is NULL and `is_count`.
pub(super) fn replace_null_count(value: Expr, is_count: bool) -> Result<Expr> {
    if is_count {
        when(value.clone().is_not_null(), value).otherwise(lit(0_i64))
    } else {
        Ok(value)
    }
}

/// Joins `branches`, which have the same groups, on their first `key_count` columns.
pub(super) fn join_on_keys(branches: Vec<LogicalPlan>, key_count: usize) -> Result<LogicalPlan> {
    let mut branches = branches.into_iter();
    let first = branches.next().unwrap_or_default();
    branches.try_fold(first, |joined, branch| {
        let keys = [&joined, &branch].map(|input| input.schema().columns()[..key_count].to_vec());
        match key_count {
            0 => LogicalPlanBuilder::new(joined).cross_join(branch),
            _ => LogicalPlanBuilder::new(joined).join_detailed(
                branch,
                JoinType::Inner,
                keys.into(),
                None,
                NullEquality::NullEqualsNull,
            ),
        }?
        .build()
    })
}

/// Returns the aggregate function that the window function `call` applies to its declared frame.
pub(super) fn convert_to_aggregate(
    call: &WindowFunction,
    session: &SessionState,
) -> Option<AggregateFunction> {
    let mut prefixes = ["sliding_", "recomputed_"].into_iter();
    let name = prefixes.find_map(|prefix| call.fun.name().strip_prefix(prefix))?;
    let (arguments, filter) = (call.params.args.clone(), call.params.filter.clone());
    let function = session.udaf(name).ok()?;
    Some(AggregateFunction::new_udf(function, arguments, false, filter, Vec::new(), None))
}

/// Returns a reference to the unqualified column `name`.
pub(super) fn refer_to(name: &str) -> Expr {
    Expr::Column(Column::new_unqualified(name))
}

/// Returns whether `aggregate` has `GROUPING SETS`, `ROLLUP` or `CUBE`.
pub(super) fn has_grouping_sets(aggregate: &Aggregate) -> bool {
    aggregate.group_expr.iter().any(|key| matches!(key, Expr::GroupingSet(_)))
}

/// Returns the operator below the projections below `aggregate`, and the keys and calls of
/// `aggregate` over the columns of that operator.
pub(super) fn inline_projections(aggregate: &Aggregate) -> Result<(&LogicalPlan, Vec<Expr>)> {
    let mut expressions = [&aggregate.group_expr[..], &aggregate.aggr_expr].concat();
    let mut input = aggregate.input.as_ref();
    while let LogicalPlan::Projection(projection) = input
        && !has_volatile_expression(input)
    {
        let substitute = |expression| match &expression {
            Expr::Column(column) => Ok(Transformed::yes(
                projection.expr[projection.schema.index_of_column(column)?].clone().unalias(),
            )),
            _ => Ok(Transformed::no(expression)),
        };
        let substituted =
            expressions.into_iter().map(|expression| expression.transform_up(substitute));
        expressions = substituted.map_ok(|expression| expression.data).try_collect()?;
        input = &projection.input;
    }
    Ok((input, expressions))
}
