//! Scalar subqueries that read a column of one row by its primary key.
//!
//! `(SELECT price FROM items WHERE items.item_id = sales.item_id)` has at most one row for each outer
//! row, so it is a plain `LEFT JOIN items`. It needs neither a domain nor the check for a second row.

use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{Column, DFSchema, Result};
use datafusion::logical_expr::utils::split_conjunction;
use datafusion::logical_expr::{
    BinaryExpr, Expr, Filter, JoinType, LogicalPlan, LogicalPlanBuilder, Operator,
};

use super::Binder;
use super::decorrelation::has_subquery;
use super::domain::list_outer_columns;
use crate::can_fail;
use crate::functions::internal::InternalFunction;

impl Binder<'_> {
    /// If `expression` is such a subquery, returns the join of `input` with its table, and its value.
    pub(super) fn join_key_subquery(
        &self,
        input: &LogicalPlan,
        expression: &Expr,
    ) -> Result<Option<(LogicalPlan, Expr)>> {
        let found = match_column_subquery(expression, input.schema());
        let Some((value, filter)) = found.filter(|(_, filter)| self.selects_by_key(filter)) else {
            return Ok(None);
        };
        // New names let a query join several copies of one subquery.
        let schema = filter.input.schema();
        let names = Vec::from_iter(schema.iter().map(|_| self.create_name("subquery")));
        let rename_columns = |expression: &Expr| {
            let renamed = expression.clone().transform_up(|part| {
                Ok(Transformed::yes(match part {
                    Expr::Column(column) => {
                        Column::new_unqualified(&names[schema.index_of_column(&column)?]).into()
                    }
                    Expr::OuterReferenceColumn(_, column) => Expr::Column(column),
                    other => other,
                }))
            });
            renamed.map(|renamed| renamed.data)
        };
        let outputs = schema
            .columns()
            .into_iter()
            .zip(&names)
            .map(|(column, name)| Expr::Column(column).alias(name));
        let table =
            LogicalPlanBuilder::new_from_arc(filter.input.clone()).project(outputs)?.build()?;
        let joined = LogicalPlanBuilder::new(input.clone()).join_on(
            table,
            JoinType::Left,
            [rename_columns(&filter.predicate)?],
        )?;
        Ok(Some((joined.build()?, rename_columns(value)?)))
    }

    /// Returns whether `filter` compares each column of its table's primary key with one value.
    fn selects_by_key(&self, filter: &Filter) -> bool {
        let conditions = split_conjunction(&filter.predicate);
        let is_fixed = |column: &Column| {
            conditions.iter().any(|condition| {
                let Expr::BinaryExpr(BinaryExpr { left, op: Operator::Eq, right }) = condition
                else {
                    return false;
                };
                [(left, right), (right, left)].iter().any(|(key, value)| {
                    key.try_as_col() == Some(column) && !value.any_column_refs()
                })
            })
        };
        let table = if let LogicalPlan::SubqueryAlias(alias) = &*filter.input {
            &alias.input
        } else {
            &filter.input
        };
        matches!(**table, LogicalPlan::TableScan(_))
            && !has_subquery(&filter.predicate)
            && !filter.predicate.is_volatile()
            && !can_fail(&filter.predicate, filter.input.schema())
            && self
                .primary_keys
                .borrow()
                .iter()
                .any(|key| !key.is_empty() && key.iter().all(is_fixed))
    }
}

/// Returns the column and the filter if `expression` is `(SELECT column FROM ... WHERE ...)`, and
/// `outer_schema` has all of its outer columns.
fn match_column_subquery<'a>(
    expression: &'a Expr,
    outer_schema: &DFSchema,
) -> Option<(&'a Expr, &'a Filter)> {
    let [Expr::ScalarSubquery(subquery)] = InternalFunction::OnlyElement.match_call(expression)?
    else {
        return None;
    };
    // The binder has put an `array_agg`, and a projection of that, above the query.
    let LogicalPlan::Projection(query) = subquery.subquery.inputs().first()?.inputs().first()?
    else {
        return None;
    };
    let ([output], LogicalPlan::Filter(filter)) = (&query.expr[..], &*query.input) else {
        return None;
    };
    let value = if let Expr::Alias(alias) = output { &alias.expr } else { output };
    let is_resolved =
        list_outer_columns(&subquery.subquery).iter().all(|column| outer_schema.has_column(column));
    (is_resolved && value.try_as_col().is_some()).then_some((value, filter))
}
