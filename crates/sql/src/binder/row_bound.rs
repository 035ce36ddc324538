//! Proofs that a plan has at most one row.
//!
//! DataFusion's `max_rows` is too low for grouping sets, for a full join, and for a filter that compares
//! a unique column with an expression of the same row.

use datafusion::logical_expr::{Expr, FetchType, JoinType, LogicalPlan};

/// Returns whether the operators of `plan` prove that it has no second row.
#[recursive::recursive]
pub(super) fn has_at_most_one_row(plan: &LogicalPlan) -> bool {
    use LogicalPlan::*;
    let has_single_inputs = || plan.inputs().into_iter().all(has_at_most_one_row);
    match plan {
        EmptyRelation(_) => true,
        Values(values) => values.values.len() <= 1,
        Aggregate(aggregate) => match &aggregate.group_expr[..] {
            [] => true,
            [Expr::GroupingSet(_)] => false,
            _ => has_single_inputs(),
        },
        Limit(limit) => {
            matches!(limit.get_fetch_type(), Ok(FetchType::Literal(Some(0 | 1))))
                || has_single_inputs()
        }
        Join(join) => join.join_type != JoinType::Full && has_single_inputs(),
        Distinct(_) | Filter(_) | Projection(_) | Sort(_) | SubqueryAlias(_) | Window(_) => {
            has_single_inputs()
        }
        _ => false,
    }
}
