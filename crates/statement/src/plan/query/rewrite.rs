//! Puts the arguments of a statement into its syntax tree, as literals.

use std::collections::{BTreeSet, HashMap};
use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{self, Expr, SelectItem, VisitMut, VisitorMut};
use itertools::Itertools;
use rumordb_sql::{
    MAX_EXPANDED_ARRAY_LENGTH, Parameter, build_array_cast, build_bpchar_array_cast, quote_element,
};
use rumordb_types::{ColumnType, SqlError, SqlResult, Value};

use crate::limits::{MAX_REPEATED_ARGUMENT_BYTES, check_complexity};
use crate::parser::syntax;
use crate::values::{Argument, format_value};

/// Returns the indices of the parameters of `query`.
pub(super) fn list_parameters(query: &ast::Statement) -> BTreeSet<usize> {
    let mut indices = BTreeSet::new();
    let _ = ast::visit_expressions(query, |expression| {
        indices.extend(match_parameter(expression));
        ControlFlow::<()>::Continue(())
    });
    indices
}

/// Replaces each parameter of `query` with its value in `arguments`.
pub(super) fn substitute_arguments(
    query: &mut ast::Statement,
    arguments: &[Argument],
) -> SqlResult<()> {
    check_repeated_arguments(query, arguments)?;
    query.visit(&mut ArgumentBinder { arguments }).break_value().map_or(Ok(()), Err)
}

/// Fails if the copies of `arguments` in `query` would need too much memory.
fn check_repeated_arguments(query: &ast::Statement, arguments: &[Argument]) -> SqlResult<()> {
    let mut repeat_counts = HashMap::<usize, usize>::new();
    let _ = ast::visit_expressions(query, |expression| {
        if let Some(index) = match_parameter(expression) {
            repeat_counts.entry(index).and_modify(|count| *count += 1).or_default();
        }
        ControlFlow::<()>::Continue(())
    });
    let sizes = repeat_counts
        .into_iter()
        .filter(|&(_, count)| count > 0)
        .filter_map(|(index, count)| Some(count * arguments.get(index)?.measure_literal()));
    check_complexity(sizes.sum(), MAX_REPEATED_ARGUMENT_BYTES, "bytes of repeated parameters")
}

fn match_parameter(expression: &Expr) -> Option<usize> {
    let Expr::Value(literal) = expression else { return None };
    let ast::Value::Placeholder(name) = &literal.value else { return None };
    syntax::parse_parameter_index(name).ok()
}

struct ArgumentBinder<'a> {
    arguments: &'a [Argument],
}

impl VisitorMut for ArgumentBinder<'_> {
    type Break = SqlError;

    /// Keeps a result column that is a parameter from being named after the cast of its literal.
    fn pre_visit_select(&mut self, select: &mut ast::Select) -> ControlFlow<SqlError> {
        for item in &mut select.projection {
            if let SelectItem::UnnamedExpr(expression) = item
                && match_parameter(expression).is_some()
            {
                let alias = ast::Ident::with_quote('"', "?column?");
                *item = SelectItem::ExprWithAlias { expr: expression.clone(), alias };
            }
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, expression: &mut Expr) -> ControlFlow<SqlError> {
        self.bind_expression(expression).map_or_else(ControlFlow::Break, ControlFlow::Continue)
    }
}

impl ArgumentBinder<'_> {
    fn bind_expression(&self, expression: &mut Expr) -> SqlResult<()> {
        let find_argument = |expression: &Expr| self.arguments.get(match_parameter(expression)?);
        match expression {
            // A template has a placeholder in `DATE '2026-01-01'`.
            Expr::TypedString(typed) => {
                if let Some(Argument::Untyped(text)) =
                    find_argument(&Expr::Value(typed.value.clone()))
                {
                    typed.value.value = ast::Value::SingleQuotedString(text.clone());
                }
            }
            _ if match_parameter(expression).is_some() => {
                let argument = find_argument(expression).ok_or_else(|| {
                    syntax::build_undefined_parameter_error(&expression.to_string())
                })?;
                *expression = build_literal(argument);
            }
            _ => {}
        }
        Ok(())
    }
}

pub(super) fn build_literal(argument: &Argument) -> Expr {
    let (column_type, text) = match argument {
        Argument::Null => return Expr::value(ast::Value::Null),
        Argument::Untyped(text) => {
            return Expr::value(ast::Value::SingleQuotedString(text.clone()));
        }
        Argument::Array(element_type, None) => {
            return build_array_cast(Expr::value(ast::Value::Null), *element_type);
        }
        Argument::Array(element_type, Some(elements)) => {
            let build_element = |element: &Argument| match element {
                Argument::Typed(_, Value::Null) => build_literal(&Argument::Null),
                Argument::Typed(
                    ColumnType::Text | ColumnType::Varchar { .. },
                    Value::Text(text),
                ) => Expr::value(ast::Value::SingleQuotedString(text.clone())),
                _ => build_literal(element),
            };
            let is_long = elements.len() > MAX_EXPANDED_ARRAY_LENGTH;
            let array = if is_long {
                Expr::value(ast::Value::SingleQuotedString(format_elements(elements)))
            } else {
                let elem = elements.iter().map(build_element).collect();
                // After the keyword `ARRAY`, untyped elements would be TEXT.
                Expr::Array(ast::Array { elem, named: false })
            };
            // Strings take their type from their context, as a string that is no element does.
            if elements.iter().any(|element| matches!(element, Argument::Untyped(_))) {
                return array;
            }
            let is_padded = |element: &Argument| {
                matches!(element, Argument::Typed(ColumnType::Char { .. }, Value::Text(_)))
            };
            return match elements.iter().any(is_padded) {
                true if is_long => build_bpchar_array_cast(array),
                // The elements have the casts.
                true => array,
                false => build_array_cast(array, *element_type),
            };
        }
        Argument::Numeric(text) => (ColumnType::UnconstrainedNumeric, Some(text.clone())),
        Argument::Typed(column_type, Value::Null) => (*column_type, None),
        Argument::Typed(column_type, Value::Text(text)) => (*column_type, Some(text.clone())),
        Argument::Typed(column_type, value) => {
            (*column_type, Some(format_value(*column_type, value)))
        }
    };
    Parameter { column_type, text }.into_literal()
}

/// Returns the text form of the array of `elements`.
fn format_elements(elements: &[Argument]) -> String {
    let format_element = |element: &Argument| match element {
        Argument::Null | Argument::Typed(_, Value::Null) | Argument::Array(..) => {
            quote_element(None)
        }
        Argument::Untyped(text)
        | Argument::Numeric(text)
        | Argument::Typed(_, Value::Text(text)) => quote_element(Some(text)),
        Argument::Typed(column_type, value) => {
            quote_element(Some(&format_value(*column_type, value)))
        }
    };
    format!("{{{}}}", elements.iter().map(format_element).format(","))
}
