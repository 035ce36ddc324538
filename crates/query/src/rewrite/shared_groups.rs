//! Computes a `GROUP BY` once if a scalar subquery summarizes all its groups and the query reads them
//! again, as when each group is compared with the maximum or the mean. The coordinator holds the rows.

use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::{Expr, LogicalPlan};
use rumordb_sql::{find_root_aggregate, has_volatile_expression};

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
    Ok(plan)
}
