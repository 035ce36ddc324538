//! Computes a `GROUP BY` once if a scalar subquery summarizes all its groups and the query reads them
//! again, as when each group is compared with the maximum or the mean. The coordinator holds the rows
//! if they are few. Otherwise the subquery becomes a join, so that one stage can serve both readers.

use std::collections::HashSet;

use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::{Expr, LogicalPlan, LogicalPlanBuilder, Subquery};
use rumordb_sql::{find_root_aggregate, has_volatile_expression};

use super::fingerprint::ValueNumbering;
use super::subqueries::{RunPlan, is_correlated, materialize_plan};
use crate::estimate::{TableEstimates, estimate_plan};
use crate::stored_table::{contains_node, reads_stored_table};

/// More groups take longer on one node than a second distributed evaluation.
const MAX_BYTE_COUNT: f64 = 4e6;

/// Replaces each such aggregate of the analyzed `plan` by its rows.
pub(crate) fn materialize_shared_groups(
    mut plan: LogicalPlan,
    tables: &dyn TableEstimates,
    run_plan: RunPlan,
) -> Result<LogicalPlan> {
    let mut candidates = Vec::new();
    let mut collect_candidate = |expression: &Expr| {
        if let Expr::ScalarSubquery(subquery) = expression
            && let Some(summary) = find_root_aggregate(&subquery.subquery)
            && let Some(groups) = find_root_aggregate(&summary.input)
            && !is_correlated(subquery)
        {
            candidates.push(LogicalPlan::Aggregate(groups.clone()));
        }
        Ok(TreeNodeRecursion::Continue)
    };
    plan.apply_with_subqueries(|node| {
        node.apply_expressions(|expression| expression.apply(&mut collect_candidate))
    })?;
    for groups in candidates {
        let mut use_count = 0;
        plan.apply_with_subqueries(|node| {
            use_count += usize::from(*node == groups);
            Ok(TreeNodeRecursion::Continue)
        })?;
        let is_unsuitable = |node: &LogicalPlan| {
            has_volatile_expression(node) || matches!(node, LogicalPlan::Subquery(_))
        };
        if use_count > 1
            && reads_stored_table(&groups)
            && !contains_node(&groups, is_unsuitable)
            && estimate_plan(&groups, tables).get_byte_count() <= MAX_BYTE_COUNT
        {
            let rows = materialize_plan(groups.clone(), run_plan)?;
            let replace_groups = |node| {
                Ok(if node == groups {
                    Transformed::yes(rows.clone())
                } else {
                    Transformed::no(node)
                })
            };
            plan = plan.transform_down_with_subqueries(replace_groups)?.data;
        }
    }
    join_summaries(plan)
}

/// Turns each scalar subquery of `plan` that summarizes groups that the query also reads into a cross
/// join. [`super::common_aggregates`] later finds the equal groups.
fn join_summaries(plan: LogicalPlan) -> Result<LogicalPlan> {
    if !contains_node(&plan, |node| matches!(node, LogicalPlan::Subquery(_))) {
        return Ok(plan);
    }
    let (mut numbering, mut relations) = (ValueNumbering::default(), HashSet::new());
    let mut identify_groups = |node: &LogicalPlan| match node {
        LogicalPlan::Aggregate(groups) if !groups.group_expr.is_empty() => {
            numbering.compute_fingerprint(node).map(|fingerprint| fingerprint.relation)
        }
        _ => None,
    };
    plan.apply(|node| {
        relations.extend(identify_groups(node));
        Ok(TreeNodeRecursion::Continue)
    })?;
    let mut is_summary = |subquery: &Subquery| {
        let is_shared = |node: &LogicalPlan| {
            Ok(identify_groups(node).is_some_and(|relation| relations.contains(&relation)))
        };
        !is_correlated(subquery)
            && find_root_aggregate(&subquery.subquery)
                .is_some_and(|summary| summary.group_expr.is_empty())
            && subquery.subquery.exists(is_shared).unwrap_or_default()
    };
    let rewritten = plan.transform_up(|node| {
        if !matches!(node, LogicalPlan::Filter(_) | LogicalPlan::Projection(_)) {
            return Ok(Transformed::no(node));
        }
        let mut summaries = Vec::new();
        let mut collect_summary = |part: &Expr| {
            match part {
                // A guarded subquery may raise its error only if its value is needed.
                Expr::Case(_) => return Ok(TreeNodeRecursion::Jump),
                Expr::ScalarSubquery(subquery)
                    if !summaries.contains(subquery) && is_summary(subquery) =>
                {
                    summaries.push(subquery.clone())
                }
                _ => {}
            }
            Ok(TreeNodeRecursion::Continue)
        };
        node.apply_expressions(|expression| expression.apply(&mut collect_summary))?;
        if summaries.is_empty() {
            Ok(Transformed::no(node))
        } else {
            join_subqueries(node, &summaries).map(Transformed::yes)
        }
    })?;
    Ok(rewritten.data)
}

/// Cross-joins `subqueries`, which have one row each, to the input of `node`, and makes `node` read them there.
fn join_subqueries(node: LogicalPlan, subqueries: &[Subquery]) -> Result<LogicalPlan> {
    let input = subqueries
        .iter()
        .try_fold(LogicalPlanBuilder::new(node.inputs()[0].clone()), |input, subquery| {
            input.cross_join(LogicalPlan::clone(&subquery.subquery))
        })?;
    let replace_subquery = |part: Expr| match &part {
        Expr::ScalarSubquery(subquery) if subqueries.contains(subquery) => {
            Ok(Transformed::yes(Expr::from(subquery.subquery.schema().qualified_field(0))))
        }
        _ => Ok(Transformed::no(part)),
    };
    let names = NamePreserver::new(&node);
    let expressions = node.expressions().into_iter().map(|expression| {
        Ok(names.save(&expression).restore(expression.transform_up(replace_subquery)?.data))
    });
    let joined = node.with_new_exprs(expressions.collect::<Result<_>>()?, vec![input.build()?])?;
    LogicalPlanBuilder::new(joined)
        .project(node.schema().columns().into_iter().map(Expr::Column))?
        .build()
}
