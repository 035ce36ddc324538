//! Removes an aggregate whose groups a later aggregate only adds up.
//!
//! Analysts often sum in steps: by store and day in a `WITH` query, and then by region and week. The
//! first step has millions of groups, which would be shuffled among the nodes. The result is the
//! same if that step treats each row as a group of its own, and the whole query is then one scan.

use std::sync::Arc;

use arrow::datatypes::{DataType, FieldRef};
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::logical_expr::{
    Aggregate, Expr, ExprSchemable, JoinType, LogicalPlan, Operator, Projection, lit, when,
};
use rumordb_sql::{can_fail, has_volatile_expression, match_arithmetic};

use super::RewriteContext;
use super::two_level::{SimpleCall, has_grouping_sets};
use crate::estimate::estimate_plan;
use crate::stored_table::contains_primary_key;

/// The lower aggregate has at least this many times the groups of the upper one.
const MIN_GROUP_RATIO: f64 = 8.0;

/// How a value of a group relates to its values for the parts of that group.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Merge {
    /// It equals each of them.
    Same,
    /// It is their sum. If `skips_nulls`, some of them can be NULL while others are not.
    Sum {
        skips_nulls: bool,
    },
    Min,
    Max,
}

/// A plan in which rows stand for the groups of an aggregate, and how each column of them merges.
struct UngroupedPlan {
    plan: LogicalPlan,
    merges: Vec<Merge>,
    group_count: f64,
}

pub(super) fn remove_nested_aggregates(
    plan: LogicalPlan,
    context: &RewriteContext,
) -> Result<Transformed<LogicalPlan>> {
    plan.transform_up(|node| {
        Ok(rewrite_aggregate(&node, context).map_or(Transformed::no(node), Transformed::yes))
    })
}

fn rewrite_aggregate(node: &LogicalPlan, context: &RewriteContext) -> Option<LogicalPlan> {
    let (LogicalPlan::Aggregate(upper), environment) = (node, context.environment) else {
        return None;
    };
    (environment.settings.combiner && !has_volatile_expression(node)).then_some(())?;
    let input = ungroup_plan(&upper.input, context)?;
    let merges_parts = |call| {
        let call = SimpleCall::parse(call)?;
        input.are_same(call.call.params.filter.as_deref()).then_some(())?;
        let merge = input.find_merge(call.argument)?;
        Some(match call.get_name() {
            _ if call.call.params.distinct => merge == Merge::Same,
            "sum" => matches!(merge, Merge::Sum { .. }),
            "min" => matches!(merge, Merge::Same | Merge::Min),
            "max" => matches!(merge, Merge::Same | Merge::Max),
            _ => false,
        })
    };
    let min_group_count = MIN_GROUP_RATIO * estimate_plan(node, environment.tables).row_count;
    let is_removable = input.are_same(&upper.group_expr)
        && upper.aggr_expr.iter().all(|call| merges_parts(call) == Some(true))
        && input.group_count >= min_group_count;
    is_removable.then(|| LogicalPlan::Aggregate(replace_input(upper, input.plan)))
}

fn replace_input(aggregate: &Aggregate, input: LogicalPlan) -> Aggregate {
    let mut aggregate = aggregate.clone();
    aggregate.input = Arc::new(input);
    aggregate
}

/// Returns `plan` without the first aggregate below its projections, filters and key lookups.
fn ungroup_plan(plan: &LogicalPlan, context: &RewriteContext) -> Option<UngroupedPlan> {
    let count_rows = |plan| estimate_plan(plan, context.environment.tables).row_count;
    (!has_volatile_expression(plan)).then_some(())?;
    let side = match plan {
        LogicalPlan::Aggregate(lower) => return ungroup_aggregate(lower, count_rows(plan)),
        LogicalPlan::Projection(_) | LogicalPlan::SubqueryAlias(_) | LogicalPlan::Filter(_) => 0,
        // A join on the primary key of the other input costs a scan one lookup for each row.
        LogicalPlan::Join(join) => {
            let (left_keys, right_keys) = join.on.iter().cloned().unzip();
            let (is_left_unique, is_right_unique) = (
                contains_primary_key(&join.left, left_keys),
                contains_primary_key(&join.right, right_keys),
            );
            match join.join_type {
                JoinType::Inner | JoinType::Left if is_right_unique => 0,
                JoinType::Inner | JoinType::Right if is_left_unique => 1,
                _ => return None,
            }
        }
        _ => return None,
    };
    let input = ungroup_plan(plan.inputs()[side], context)?;
    let mut merges = match plan {
        LogicalPlan::Projection(projection) => {
            projection.expr.iter().map(|output| input.find_merge(output)).collect::<Option<_>>()?
        }
        _ => input.are_same(&plan.expressions()).then(|| input.merges.clone())?,
    };
    let other_count = plan.schema().fields().len() - merges.len();
    merges.resize(plan.schema().fields().len(), Merge::Same);
    merges.rotate_right(side * other_count);
    let mut inputs = Vec::from_iter(plan.inputs().into_iter().cloned());
    inputs[side] = input.plan;
    Some(UngroupedPlan {
        plan: plan.with_new_exprs(plan.expressions(), inputs).ok()?,
        merges,
        ..input
    })
}

/// Returns the projection that computes the results of `aggregate` for a group of one row.
fn ungroup_aggregate(aggregate: &Aggregate, group_count: f64) -> Option<UngroupedPlan> {
    (!aggregate.group_expr.is_empty() && !has_grouping_sets(aggregate)).then_some(())?;
    let schema: &DFSchema = aggregate.input.schema();
    // The rows of one group can differ in such a key: 0 equals -0, and '1 day' equals '24 hours'.
    let has_variants = |key: &FieldRef| {
        key.data_type().is_floating() || matches!(key.data_type(), DataType::Interval(_))
    };
    let key_fields = &aggregate.schema.fields()[..aggregate.group_expr.len()];
    (!key_fields.iter().any(has_variants)).then_some(())?;
    let ungroup_call = |call| {
        let call = SimpleCall::parse(call).filter(|call| !call.call.params.distinct)?;
        let mut value = call.argument.clone();
        if let Some(filter) = &call.call.params.filter {
            value = when(Expr::clone(filter), value).end().ok()?;
        }
        Some(match call.get_name() {
            "count" => (
                when(value.is_null(), lit(0_i64)).otherwise(lit(1_i64)).ok()?,
                Merge::Sum { skips_nulls: false },
            ),
            "sum" => (value.clone(), Merge::Sum { skips_nulls: value.nullable(schema).ok()? }),
            "min" => (value, Merge::Min),
            _ => (value, Merge::Max),
        })
    };
    let keys = aggregate.group_expr.iter().map(|key| Some((key.clone().unalias(), Merge::Same)));
    let (values, merges): (Vec<_>, _) =
        keys.chain(aggregate.aggr_expr.iter().map(ungroup_call)).collect::<Option<_>>()?;
    let outputs =
        values.into_iter().zip(aggregate.schema.iter()).map(|(value, (qualifier, field))| {
            Some(
                value
                    .cast_to(field.data_type(), schema)
                    .ok()?
                    .alias_qualified(qualifier.cloned(), field.name()),
            )
        });
    let projection =
        Projection::try_new(outputs.collect::<Option<_>>()?, aggregate.input.clone()).ok()?;
    Some(UngroupedPlan { plan: LogicalPlan::Projection(projection), merges, group_count })
}

impl UngroupedPlan {
    /// Returns whether each of `expressions` is [`Merge::Same`]. They may read other plans too.
    fn are_same<'a>(&self, expressions: impl IntoIterator<Item = &'a Expr>) -> bool {
        let columns = expressions.into_iter().flat_map(Expr::column_refs);
        columns
            .filter_map(|column| self.plan.schema().maybe_index_of_column(column))
            .all(|index| self.merges[index] == Merge::Same)
    }

    fn find_merge(&self, expression: &Expr) -> Option<Merge> {
        const COMPLETE_SUM: Merge = Merge::Sum { skips_nulls: false };
        let schema = self.plan.schema();
        let find_scale = |part: &Expr| match part.get_type(schema).ok()? {
            DataType::Decimal128(_, scale) => Some(scale),
            data_type => data_type.is_integer().then_some(0),
        };
        match expression {
            _ if self.are_same([expression]) => Some(Merge::Same),
            Expr::Column(column) => Some(self.merges[schema.maybe_index_of_column(column)?]),
            Expr::Alias(alias) => self.find_merge(&alias.expr),
            Expr::Cast(cast)
                if find_scale(&cast.expr)? <= find_scale(expression)?
                    && !can_fail(expression, schema) =>
            {
                self.find_merge(&cast.expr)
            }
            // A pivot: `CASE WHEN region = 'north' THEN revenue ELSE 0 END`.
            Expr::Case(case)
                if self.are_same(
                    case.when_then_expr.iter().map(|branch| &*branch.0).chain(case.expr.as_deref()),
                ) =>
            {
                let is_zero = |value: &ScalarValue| {
                    value.is_null()
                        || ScalarValue::new_zero(&value.data_type())
                            .is_ok_and(|zero| zero == *value)
                };
                let mut results =
                    case.when_then_expr.iter().map(|branch| &branch.1).chain(&case.else_expr);
                let is_sum = results.all(|result| {
                    result.as_literal().is_some_and(is_zero)
                        || matches!(self.find_merge(result), Some(Merge::Sum { .. }))
                });
                is_sum.then_some(Merge::Sum { skips_nulls: true })
            }
            // Exact NUMERIC arithmetic is linear. Integer arithmetic must fail where a sum overflows.
            _ if matches!(expression.get_type(schema), Ok(DataType::Decimal128(..))) => {
                let (left, operator, right) = match_arithmetic(expression)?;
                match (self.find_merge(left)?, operator, self.find_merge(right)?) {
                    (sum @ Merge::Sum { .. }, Operator::Multiply, Merge::Same)
                    | (Merge::Same, Operator::Multiply, sum @ Merge::Sum { .. }) => Some(sum),
                    (COMPLETE_SUM, Operator::Plus | Operator::Minus, COMPLETE_SUM) => {
                        Some(COMPLETE_SUM)
                    }
                    _ => None,
                }
            }
            _ => None,
        }
    }
}
