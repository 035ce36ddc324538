//! The queries by which an `UPDATE`, a `DELETE` or a `MERGE` of very many rows copies its table.

use std::sync::Arc;

use datafusion::sql::sqlparser::ast::{self, Expr};
use itertools::Itertools;
use rumordb_types::SqlResult;

use super::assignment::split_assignment;
use super::key::TableScope;
use super::operand::get_default_expression;
use crate::parser::{parse_expression, parse_query, syntax};
use crate::values::{find_visible_column, list_visible_columns};

/// The rows of a table for which `selection` holds with some row of `joined_tables`.
pub struct MatchedRows {
    pub(super) scope: TableScope,
    pub(super) joined_tables: Vec<ast::TableWithJoins>,
    pub(super) selection: Option<Expr>,
    /// The `SET` list, if the rows are updated.
    pub(super) assignments: Option<Vec<ast::Assignment>>,
}

impl MatchedRows {
    /// Returns the query of the number of rows, and of the highest number of matches of one.
    pub fn build_count_query(&self) -> SqlResult<Arc<ast::Statement>> {
        let count = parse_expression("count(*)")?;
        if self.joined_tables.is_empty() {
            let matches = self.select_matches([count, parse_expression("1::bigint")?])?;
            return Ok(ast::Statement::Query(matches).into());
        }
        let mut matches = self.select_matches([count])?;
        if let ast::SetExpr::Select(select) = &mut *matches.body {
            select.group_by = ast::GroupByExpr::Expressions(self.list_key_columns(), Vec::new());
        }
        let mut from = syntax::parse_from_clause("(SELECT 1) AS matches (match_count)")?;
        if let ast::TableFactor::Derived { subquery, .. } = &mut from[0].relation {
            *subquery = matches;
        }
        let values =
            [parse_expression("count(*)")?, parse_expression("coalesce(max(match_count), 0)")?];
        syntax::build_select(syntax::build_projection(values), from, None).map(Arc::new)
    }

    /// Returns the query of all other rows of the table.
    pub fn build_unmatched_query(&self) -> SqlResult<Arc<ast::Statement>> {
        let selection = self.selection.clone();
        let condition = match selection {
            _ if !self.joined_tables.is_empty() => {
                build_absence_test(self.joined_tables.clone(), selection)?
            }
            Some(selection) => Expr::IsNotTrue(Expr::Nested(selection.into()).into()),
            None => Expr::value(ast::Value::Boolean(false)),
        };
        let columns = list_visible_columns(&self.scope.table.schema).into_iter();
        let projection =
            syntax::build_projection(columns.map(|column| self.refer_to_column(column)));
        syntax::build_select(projection, self.scope.build_from_clause()?, Some(condition))
            .map(Arc::new)
    }

    /// Returns the assigned columns and the query of the new rows, unless the rows are deleted. With
    /// `has_repeated_matches`, the query uses one match of each row.
    pub fn build_updated_query(
        &self,
        has_repeated_matches: bool,
    ) -> SqlResult<Option<(Vec<usize>, Arc<ast::Statement>)>> {
        let (table, Some(assignments)) = (&self.scope.table, &self.assignments) else {
            return Ok(None);
        };
        let mut values = (0..table.schema.columns.len())
            .map(|column| self.refer_to_column(column))
            .collect_vec();
        let mut assigned_columns = Vec::new();
        for assignment in assignments.iter().cloned().map(split_assignment).flatten_ok() {
            let (name, mut value) = assignment?;
            let column = find_visible_column(
                &table.schema,
                &syntax::normalize_object_name(&name).join("."),
            )?;
            if syntax::is_default_keyword(&value) {
                value = get_default_expression(table, column)?;
            }
            values[column] =
                syntax::build_assigned_value(value, table.schema.columns[column].column_type);
            assigned_columns.push(column);
        }
        let columns = list_visible_columns(&table.schema).into_iter();
        let mut query = self.select_matches(columns.map(|column| values[column].clone()))?;
        if let (ast::SetExpr::Select(select), true) = (&mut *query.body, has_repeated_matches) {
            select.distinct = Some(ast::Distinct::On(self.list_key_columns()));
        }
        Ok(Some((assigned_columns, ast::Statement::Query(query).into())))
    }

    fn select_matches(&self, values: impl IntoIterator<Item = Expr>) -> SqlResult<Box<ast::Query>> {
        let from = [self.scope.build_from_clause()?, self.joined_tables.clone()].concat();
        syntax::build_query(syntax::build_projection(values), from, self.selection.clone())
    }

    fn list_key_columns(&self) -> Vec<Expr> {
        self.scope
            .table
            .schema
            .primary_key
            .iter()
            .map(|&column| self.refer_to_column(column))
            .collect()
    }

    fn refer_to_column(&self, column: usize) -> Expr {
        syntax::build_column_reference(
            &self.scope.alias,
            &self.scope.table.schema.columns[column].name,
        )
    }
}

/// Returns `NOT EXISTS (SELECT 1 FROM from WHERE selection)`.
pub(super) fn build_absence_test(
    from: Vec<ast::TableWithJoins>,
    selection: Option<Expr>,
) -> SqlResult<Expr> {
    let mut subquery = parse_query("SELECT 1")?;
    if let ast::SetExpr::Select(select) = &mut *subquery.body {
        (select.from, select.selection) = (from, selection);
    }
    Ok(Expr::Exists { subquery, negated: true })
}
