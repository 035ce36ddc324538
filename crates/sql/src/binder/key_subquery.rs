//! Scalar and lateral subqueries that read columns of one row by its primary key.
//!
//! `(SELECT price FROM items WHERE items.item_id = sales.item_id)` has at most one row for each outer
//! row, so it is a plain `LEFT JOIN items`. It needs neither a domain nor the check for a second row.

use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{Column, Result};
use datafusion::logical_expr::utils::split_conjunction;
use datafusion::logical_expr::{
    BinaryExpr, Expr, Filter, Join, JoinType, LogicalPlan, LogicalPlanBuilder, Operator,
};
use itertools::Itertools;

use super::Binder;
use super::decorrelation::has_subquery;
use super::domain::list_outer_columns;
use super::subquery::find_scalar_query;
use crate::can_fail;

impl Binder<'_> {
    /// If `expression` is such a subquery, returns the join of `input` with its table, and its value.
    pub(super) fn join_key_subquery(
        &self,
        input: &LogicalPlan,
        expression: &Expr,
    ) -> Result<Option<(LogicalPlan, Expr)>> {
        let Some((value, filter)) = self.match_key_subquery(input, expression) else {
            return Ok(None);
        };
        let name = self.create_name("subquery");
        let joined =
            self.join_table(input, filter, vec![value.clone().alias(&name)], JoinType::Left, None)?;
        Ok(Some((joined.build()?, Column::new_unqualified(name).into())))
    }

    pub(super) fn match_key_subquery<'a>(
        &self,
        input: &LogicalPlan,
        expression: &'a Expr,
    ) -> Option<(&'a Expr, &'a Filter)> {
        let (columns, filter) = self.match_key_query(input, find_scalar_query(expression)?)?;
        Some((columns.into_iter().exactly_one().ok()?, filter))
    }

    /// Returns the plain form of `join`, whose right input is the lateral `query`, if it has one.
    pub(super) fn join_lateral_by_key(
        &self,
        join: &Join,
        query: &LogicalPlan,
    ) -> Result<Option<LogicalPlan>> {
        let Some((columns, filter)) = self.match_key_query(&join.left, query) else {
            return Ok(None);
        };
        let outputs = columns.into_iter().zip(query.schema().columns());
        let outputs =
            outputs.map(|(column, name)| column.clone().alias_qualified(name.relation, name.name));
        let joined = self.join_table(
            &join.left,
            filter,
            outputs.collect(),
            join.join_type,
            join.filter.clone(),
        )?;
        joined.project(join.schema.columns().into_iter().map(Expr::Column))?.build().map(Some)
    }

    /// Returns the selected columns and the filter if `query` reads a row by the columns of `input`.
    fn match_key_query<'a>(
        &self,
        input: &LogicalPlan,
        query: &'a LogicalPlan,
    ) -> Option<(Vec<&'a Expr>, &'a Filter)> {
        let LogicalPlan::Projection(projection) = query else { return None };
        let LogicalPlan::Filter(filter) = &*projection.input else { return None };
        let columns = projection
            .expr
            .iter()
            .map(|output| if let Expr::Alias(alias) = output { &*alias.expr } else { output })
            .collect_vec();
        let is_match = columns.iter().all(|column| column.try_as_col().is_some())
            && list_outer_columns(query).iter().all(|column| input.schema().has_column(column))
            && self.selects_by_key(filter);
        is_match.then_some((columns, filter))
    }

    /// Joins `input` with `outputs` of the table of `filter`, on its predicate and on `condition`.
    fn join_table(
        &self,
        input: &LogicalPlan,
        filter: &Filter,
        outputs: Vec<Expr>,
        join_type: JoinType,
        condition: Option<Expr>,
    ) -> Result<LogicalPlanBuilder> {
        // New names let a query join several copies of one subquery.
        let schema = filter.input.schema();
        let names = Vec::from_iter(schema.iter().map(|_| self.create_name("subquery")));
        let predicate = filter.predicate.clone().transform_up(|part| {
            Ok(Transformed::yes(match part {
                Expr::Column(column) => {
                    Column::new_unqualified(&names[schema.index_of_column(&column)?]).into()
                }
                Expr::OuterReferenceColumn(_, column) => Expr::Column(column),
                other => other,
            }))
        })?;
        let renamed = schema
            .columns()
            .into_iter()
            .zip(&names)
            .map(|(column, name)| Expr::Column(column).alias(name));
        let table = LogicalPlanBuilder::new_from_arc(filter.input.clone())
            .project(renamed.chain(outputs))?
            .build()?;
        LogicalPlanBuilder::new(input.clone()).join_on(
            table,
            join_type,
            [predicate.data].into_iter().chain(condition),
        )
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
