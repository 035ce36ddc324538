//! Makes the stored text of views, defaults and constraints independent of the time zone.

use std::collections::HashSet;

use datafusion::sql::sqlparser::ast;
use itertools::Itertools;
use rumordb_catalog::{ColumnSpecification, TableDefinition};
use rumordb_sql::add_offsets_to_literals;
use rumordb_types::SqlResult;

use super::QueryContext;
use crate::parser::{self, syntax};

impl QueryContext {
    /// Returns the query `text` with an offset in each TIMESTAMPTZ literal.
    pub(crate) fn add_offsets_to_query(&self, text: String) -> SqlResult<String> {
        let (query, zone) = (parser::parse_query(&text)?, self.settings.get_time_zone());
        let changed =
            add_offsets_to_literals(query, zone, |query| self.list_instant_literals(query))?;
        changed.map_or(Ok(text), |query| syntax::format_node(&query, parser::parse_query))
    }

    /// Adds an offset to each TIMESTAMPTZ literal in the defaults and the constraints of `table`.
    pub(crate) fn add_offsets_to_table(
        &self,
        mut table: TableDefinition,
    ) -> SqlResult<TableDefinition> {
        table.columns.iter_mut().try_for_each(|column| self.add_offsets_to_default(column))?;
        let format_column = |column: &ColumnSpecification| {
            format!("NULL::{} AS {}", column.column_type, syntax::quote_name(&column.name))
        };
        let row = table.columns.iter().map(format_column).join(", ");
        for check in &mut table.checks {
            let (name, condition) = parser::parse_check_constraint(check)?;
            let build_query = |condition| {
                format!(
                    "SELECT {condition} FROM (SELECT {row}) AS {}",
                    syntax::quote_name(&table.name)
                )
            };
            if let Some(condition) = self.add_offsets_to_expression(condition, build_query)? {
                let condition = format_expression(&condition)?;
                *check = format!("CONSTRAINT {} CHECK {condition}", syntax::quote_name(&name));
            }
        }
        Ok(table)
    }

    /// Adds an offset to each TIMESTAMPTZ literal in the default of `column`.
    pub(crate) fn add_offsets_to_default(&self, column: &mut ColumnSpecification) -> SqlResult<()> {
        let build_query = |default| format!("SELECT CAST({default} AS {})", column.column_type);
        if let Some(text) = &mut column.default
            && let Some(default) =
                self.add_offsets_to_expression(parser::parse_expression(text)?, build_query)?
        {
            *text = format_expression(&default)?;
        }
        Ok(())
    }

    fn add_offsets_to_expression(
        &self,
        expression: ast::Expr,
        build_query: impl Fn(String) -> String,
    ) -> SqlResult<Option<ast::Expr>> {
        add_offsets_to_literals(expression, self.settings.get_time_zone(), |expression| {
            self.list_instant_literals(parser::parse_query(&build_query(format_expression(
                &expression,
            )?))?)
        })
    }

    fn list_instant_literals(&self, query: Box<ast::Query>) -> SqlResult<HashSet<String>> {
        Ok(self.plan_query(&ast::Statement::Query(query), &[], Vec::new())?.instant_literals)
    }
}

fn format_expression(expression: &ast::Expr) -> SqlResult<String> {
    syntax::format_node(expression, parser::parse_expression)
}
