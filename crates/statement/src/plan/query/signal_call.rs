//! `pg_cancel_backend` and `pg_terminate_backend`.
//!
//! The engine can evaluate an expression twice, or before a filter, so it never sees these calls.
//! A call must be an item of the outermost select list. The query returns its argument there, and
//! the session sends one signal for each row of the result.

use datafusion::sql::sqlparser::ast::{
    self, Expr, FunctionArg, FunctionArgExpr, SelectItem, SetExpr,
};

use crate::parser::syntax;
use crate::system::Signal;

/// Replaces the first call with its argument, and returns the index of its column and its signal.
/// The binder refuses any call that remains.
pub(super) fn extract_signal_call(statement: &mut ast::Statement) -> Option<(usize, Signal)> {
    let ast::Statement::Query(query) = statement else { return None };
    let SetExpr::Select(select) = &mut *query.body else { return None };
    if select.distinct.is_some() {
        return None;
    }
    for (index, item) in select.projection.iter_mut().enumerate() {
        let (expression, alias) = match &*item {
            SelectItem::UnnamedExpr(expr) => (expr, None),
            SelectItem::ExprWithAlias { expr, alias } => (expr, Some(alias.clone())),
            // The index of a column after a wildcard is unknown.
            _ => return None,
        };
        if let Some((signal, argument)) = match_call(expression) {
            let alias = alias
                .unwrap_or_else(|| ast::Ident::new(rumordb_sql::derive_column_name(expression)));
            let (kind, data_type) = (ast::CastKind::Cast, ast::DataType::Integer(None));
            let expr = Expr::Cast { kind, expr: argument.clone().into(), data_type, format: None };
            *item = SelectItem::ExprWithAlias { expr, alias };
            return Some((index, signal));
        }
    }
    None
}

pub(super) fn is_signal_call(expression: &Expr) -> bool {
    match_call(expression).is_some()
}

fn match_call(expression: &Expr) -> Option<(Signal, &Expr)> {
    let Expr::Function(ast::Function { name, args: ast::FunctionArguments::List(list), .. }) =
        expression
    else {
        return None;
    };
    let [FunctionArg::Unnamed(FunctionArgExpr::Expr(argument))] = &list.args[..] else {
        return None;
    };
    match syntax::normalize_object_name(name).join(".").trim_start_matches("pg_catalog.") {
        "pg_cancel_backend" => Some((Signal::Cancel, argument)),
        "pg_terminate_backend" => Some((Signal::Terminate, argument)),
        _ => None,
    }
}
