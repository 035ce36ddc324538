//! Removes the `DISTINCT` of an aggregate whose argument is unique anyway.
//!
//! BI tools count sales as `count(DISTINCT sale_id)`. If `sale_id` is a primary key, and each join is on
//! the primary key of the other table, no row is repeated. This runs before the optimizer, which
//! would turn the `DISTINCT` into a grouping.

use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::utils::split_conjunction;
use datafusion::logical_expr::{BinaryExpr, Expr, JoinType, LogicalPlan, Operator};

use crate::stored_table::contains_primary_key;

pub(crate) fn remove_needless_distincts(plan: LogicalPlan) -> Result<LogicalPlan> {
    let rewritten = plan.transform_up(|node| {
        let LogicalPlan::Aggregate(aggregate) = &node else { return Ok(Transformed::no(node)) };
        let (input, name_preserver) = (aggregate.input.clone(), NamePreserver::new(&node));
        node.map_expressions(|expression| {
            let name = name_preserver.save(&expression);
            let rewritten = expression.transform_down(|part| match part {
                Expr::AggregateFunction(mut call)
                    if call.params.distinct
                        && call.func.name() == "count"
                        && is_unique(&call.params.args[0], &input, &[]) =>
                {
                    call.params.distinct = false;
                    Ok(Transformed::yes(Expr::AggregateFunction(call)))
                }
                _ => Ok(Transformed::no(part)),
            })?;
            Ok(rewritten.update_data(|expression| name.restore(expression)))
        })
    })?;
    Ok(rewritten.data)
}

/// Returns whether `value` is NULL or different in any two rows of `plan` that satisfy `conditions`.
fn is_unique(value: &Expr, plan: &LogicalPlan, conditions: &[&Expr]) -> bool {
    let Some(index) =
        value.try_as_col().and_then(|column| plan.schema().maybe_index_of_column(column))
    else {
        return false;
    };
    match plan {
        LogicalPlan::Filter(filter) => is_unique(
            value,
            &filter.input,
            &[conditions, &split_conjunction(&filter.predicate)].concat(),
        ),
        LogicalPlan::SubqueryAlias(alias) => {
            is_unique(&alias.input.schema().qualified_field(index).into(), &alias.input, &[])
        }
        LogicalPlan::Projection(projection) => {
            is_unique(&projection.expr[index].clone().unalias(), &projection.input, &[])
        }
        LogicalPlan::Join(join)
            if matches!(join.join_type, JoinType::Inner | JoinType::Left | JoinType::Right) =>
        {
            let is_left = index < join.left.schema().fields().len();
            let (own, other) =
                if is_left { (&join.left, &join.right) } else { (&join.right, &join.left) };
            let keys =
                Vec::from_iter(join.on.iter().map(|(left, right)| left.clone().eq(right.clone())));
            let all_conditions = join
                .filter
                .iter()
                .chain(&keys)
                .flat_map(split_conjunction)
                .chain(conditions.iter().copied());
            let pairs = all_conditions.flat_map(|condition| match condition {
                Expr::BinaryExpr(BinaryExpr { left, op: Operator::Eq, right }) => {
                    vec![(left, right), (right, left)]
                }
                _ => Vec::new(),
            });
            let reads_own = |key: &Expr| {
                !key.is_volatile()
                    && key.column_refs().iter().all(|column| own.schema().has_column(column))
                    && !key
                        .exists(|part| {
                            Ok(matches!(
                                part,
                                Expr::ScalarSubquery(_) | Expr::Exists(_) | Expr::InSubquery(_)
                            ))
                        })
                        .unwrap_or(true)
            };
            let other_keys = pairs.filter(|pair| reads_own(pair.0)).map(|pair| Expr::clone(pair.1));
            contains_primary_key(other, other_keys.collect()) && is_unique(value, own, conditions)
        }
        _ => contains_primary_key(plan, vec![value.clone()]),
    }
}
