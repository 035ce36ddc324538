//! `LIMIT`, `OFFSET` and `FETCH`.

use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::common::{Result, ScalarValue};
use datafusion::functions::core::expr_fn::coalesce;
use datafusion::functions_window::rank::rank;
use datafusion::logical_expr::{
    Expr, ExprFunctionExt, LogicalPlan, LogicalPlanBuilder, cast, ident, lit,
};
use datafusion::sql::sqlparser::ast::{self, LimitClause};
use rumordb_types::{ColumnType, SqlState};

use super::grouping::reject_aggregates;
use super::inherited_order::{insert_limit, limit_rows};
use super::literal::evaluate_constant;
use super::scope::Scope;
use super::subquery::split_sort;
use super::typed::{BIGINT, Typed};
use super::{Binder, build_unsupported_error, fail};
use crate::optimizer::{BARRIER_MARKER, FENCE_MARKER, build_barrier};
use crate::tokens::is_marker;

/// Returns whether `plan` does more than compute columns from all rows of one table.
fn can_hide_rows(plan: &LogicalPlan) -> Result<bool> {
    use LogicalPlan::{Projection, Sort, SubqueryAlias, TableScan};
    let search = plan.apply_with_subqueries(|node| match node {
        Projection(_) | Sort(_) | SubqueryAlias(_) | TableScan(_) => {
            Ok(TreeNodeRecursion::Continue)
        }
        _ => Ok(TreeNodeRecursion::Stop),
    })?;
    Ok(search == TreeNodeRecursion::Stop)
}

impl Binder<'_> {
    pub(super) fn apply_limit(
        &self,
        plan: LogicalPlan,
        query: &ast::Query,
        scope: &Scope,
    ) -> Result<LogicalPlan> {
        let one = ast::Expr::value(ast::Value::Number("1".into(), false));
        let (mut limit, offset) = match &query.limit_clause {
            Some(LimitClause::LimitOffset { limit, offset, limit_by }) if limit_by.is_empty() => {
                (limit.as_ref(), offset.as_ref().map(|offset| &offset.value))
            }
            Some(other) => return build_unsupported_error(other),
            None => (None, None),
        };
        let has_marker = |marker| offset.is_some_and(|offset| is_marker(offset, marker));
        if limit.is_none()
            && query.fetch.is_none()
            && (has_marker(BARRIER_MARKER) || has_marker(FENCE_MARKER))
        {
            return match (can_hide_rows(&plan)?, has_marker(BARRIER_MARKER)) {
                (false, _) => Ok(plan),
                (true, false) => limit_rows(plan, 0, None),
                (true, true) => insert_limit(plan, |input| Ok(build_barrier(input))),
            };
        }
        match &query.fetch {
            Some(fetch) if fetch.percent => return build_unsupported_error(fetch),
            Some(fetch) => limit = fetch.quantity.as_ref().or(Some(&one)),
            None if limit.is_none() && offset.is_none() => return Ok(plan),
            None => {}
        }
        let bind_count = |count: Option<&ast::Expr>, clause: &str| {
            let Some(count) = count else { return Ok(lit(ScalarValue::Int64(None))) };
            let count = self.cast_value(self.bind_expression(count, scope)?, ColumnType::BigInt)?;
            reject_aggregates(&count.expression, clause)?;
            self.call_builtin("check_row_count", vec![count, Typed::from_scalar(clause)])
                .map(|count| count.expression)
        };
        let counts = [bind_count(offset, "OFFSET")?, bind_count(limit, "LIMIT")?];
        let has_ties = query.fetch.as_ref().is_some_and(|fetch| fetch.with_ties);
        let (skip_count, fetch_count) = match counts.each_ref().map(evaluate_constant) {
            [Some(ScalarValue::Int64(skip_count)), Some(ScalarValue::Int64(fetch_count))] => {
                let skip_count = skip_count.unwrap_or(0);
                // The optimizer adds the counts. No result has as many rows as a sum that overflows.
                let fetch_count =
                    fetch_count.filter(|count| count.checked_add(skip_count).is_some());
                (skip_count as usize, fetch_count.map(|count| count as usize))
            }
            _ if has_ties => {
                return build_unsupported_error("WITH TIES with a count that is not constant");
            }
            _ => return self.limit_by_row_number(plan, counts),
        };
        let (plan, fetch_count) = match fetch_count {
            Some(fetch_count @ 1..) if has_ties => {
                (self.keep_top_ranks(plan, skip_count.saturating_add(fetch_count))?, None)
            }
            _ => (plan, fetch_count),
        };
        limit_rows(plan, skip_count, fetch_count)
    }

    /// Applies the counts of `OFFSET` and `LIMIT` as a condition on the number of each row.
    fn limit_by_row_number(
        &self,
        plan: LogicalPlan,
        [skip_count, fetch_count]: [Expr; 2],
    ) -> Result<LogicalPlan> {
        if skip_count.is_volatile() || fetch_count.is_volatile() {
            return build_unsupported_error(
                "a volatile function in LIMIT or OFFSET outside a subquery",
            );
        }
        let (input, order) = split_sort(&plan);
        let (numbered, number) = self.number_rows(input, Vec::new(), order.clone())?;
        let position = cast(number, BIGINT.to_arrow()) - coalesce(vec![skip_count, lit(0i64)]);
        let is_selected =
            position.clone().gt(lit(0i64)).and(position.lt_eq(fetch_count).is_not_false());
        let selected = LogicalPlanBuilder::new(numbered).filter(is_selected)?;
        let sorted = if order.is_empty() { selected } else { selected.sort(order)? };
        sorted.project(plan.schema().columns().into_iter().map(Expr::Column))?.build()
    }

    /// Keeps the first `row_count` rows of the sorted `plan`, and those that tie with the last.
    fn keep_top_ranks(&self, plan: LogicalPlan, row_count: usize) -> Result<LogicalPlan> {
        let (input, order) = split_sort(&plan);
        if order.is_empty() {
            return fail(
                SqlState::SYNTAX_ERROR,
                "WITH TIES cannot be specified without ORDER BY clause",
            );
        }
        let name = self.create_name("rank");
        LogicalPlanBuilder::new(input)
            .window([rank().order_by(order.clone()).build()?.alias(&name)])?
            .filter(ident(name).lt_eq(lit(row_count as u64)))?
            .sort(order)?
            .project(plan.schema().columns().into_iter().map(Expr::Column))?
            .build()
    }
}
