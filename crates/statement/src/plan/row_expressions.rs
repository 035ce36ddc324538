//! The clauses of a write whose expressions must have one value for each row.
//!
//! Such an expression becomes an item of a select list. There an aggregate, a window function or a
//! set-returning function is valid, and would merge or repeat the rows.

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{self, Expr, Visit, Visitor};
use rumordb_types::{SqlError, SqlResult, SqlState};

use crate::parser::syntax;

const WINDOWING_ERROR: SqlState = SqlState(*b"42P20");

/// Fails if `node`, which is part of `clause`, calls such a function outside a subquery.
pub(super) fn check_row_expressions(node: &impl Visit, clause: &str) -> SqlResult<()> {
    node.visit(&mut CallChecker { clause, query_depth: 0 }).break_value().map_or(Ok(()), Err)
}

struct CallChecker<'a> {
    clause: &'a str,
    query_depth: usize,
}

impl Visitor for CallChecker<'_> {
    type Break = SqlError;

    fn pre_visit_query(&mut self, _query: &ast::Query) -> ControlFlow<SqlError> {
        self.query_depth += 1;
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, _query: &ast::Query) -> ControlFlow<SqlError> {
        self.query_depth -= 1;
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, expression: &Expr) -> ControlFlow<SqlError> {
        let (Expr::Function(call), 0) = (expression, self.query_depth) else {
            return ControlFlow::Continue(());
        };
        let name = syntax::get_function_name(call);
        let (state, kind) = if call.over.is_some() {
            (WINDOWING_ERROR, "window")
        } else if rumordb_sql::is_aggregate_name(&name) {
            (SqlState::GROUPING_ERROR, "aggregate")
        } else if rumordb_sql::is_set_function_name(&name) {
            (SqlState::FEATURE_NOT_SUPPORTED, "set-returning")
        } else {
            return ControlFlow::Continue(());
        };
        let message = format!("{kind} function {name} is not allowed in {}", self.clause);
        ControlFlow::Break(SqlError::new(state, message))
    }
}
