//! The expressions of a write that read no row but are not [`Operand`]s, such as `upper($1)`.
//!
//! A query without tables computes them first, so the write needs no replica. Their values follow
//! the arguments of the statement, in reverse order.

use std::sync::Arc;

use datafusion::sql::sqlparser::ast::{self, Expr};
use rumordb_types::{ColumnType, SqlResult};

use super::Operand;
use crate::parser::syntax;

/// Collects such expressions while a statement is planned.
#[derive(Default)]
pub struct Constants {
    expressions: Vec<Expr>,
    /// Whether the statement writes at most one row, so that a volatile function runs once anyway.
    pub is_single_row: bool,
}

impl Constants {
    /// Returns the operand for `expression` as a value of type `target`, unless it depends on a row.
    pub fn add_operand(&mut self, expression: &Expr, target: ColumnType) -> Option<Operand> {
        if syntax::contains_expression(expression, |part| self.depends_on_row(part)) {
            return None;
        }
        Operand::match_expression(expression).or_else(|| {
            self.expressions.push(syntax::build_assigned_value(expression.clone(), target));
            Some(Operand::Computed(self.expressions.len() - 1))
        })
    }

    pub fn get_expression_count(&self) -> usize {
        self.expressions.len()
    }

    /// Returns the query whose one row has the values, if there are any.
    pub fn build_query(self) -> SqlResult<Option<Arc<ast::Statement>>> {
        if self.expressions.is_empty() {
            return Ok(None);
        }
        let projection = syntax::build_projection(self.expressions.into_iter().rev());
        Ok(Some(syntax::build_select(projection, Vec::new(), None)?.into()))
    }

    fn depends_on_row(&self, part: &Expr) -> bool {
        match part {
            Expr::Identifier(name) => {
                name.quote_style.is_some()
                    || !matches!(
                        syntax::normalize_identifier(name).as_str(),
                        "current_user" | "session_user"
                    )
            }
            Expr::CompoundIdentifier(_) => true,
            _ if syntax::is_subquery(part) => true,
            Expr::Function(call) => {
                let name = syntax::get_function_name(call);
                call.over.is_some()
                    || rumordb_sql::is_aggregate_name(&name)
                    || !self.is_single_row && syntax::is_volatile_call(part)
            }
            _ => false,
        }
    }
}
