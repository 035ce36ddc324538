//! `set_config`. It changes the session, so it is supported only where it runs at most once.

use std::sync::Arc;

use datafusion::sql::sqlparser::ast::{
    self, Expr, FunctionArg, FunctionArgExpr, SelectItem, SetExpr,
};
use rumordb_types::{ColumnType, SqlError, SqlResult, Value};

use super::rewrite::build_literal;
use crate::parser::syntax;
use crate::plan::{Bindings, Operand};
use crate::session::Settings;
use crate::values::{Argument, Row};

/// The arguments of one call.
pub struct SettingChange {
    pub name: String,
    pub value: Option<String>,
    pub is_local: bool,
}

/// Replaces each call that is an item of a plain `SELECT` without `FROM` with its result, and
/// returns the calls.
pub(super) fn extract_setting_changes(
    statement: &mut ast::Statement,
    bindings: &Bindings,
    settings: &Settings,
) -> SqlResult<Vec<SettingChange>> {
    let mut changes = Vec::new();
    if let ast::Statement::Query(query) = statement
        && syntax::match_plain_body(query).is_some()
        && let SetExpr::Select(select) = &mut *query.body
        && select.from.is_empty()
        && select.selection.is_none()
        && select.having.is_none()
    {
        for item in &mut select.projection {
            let (operands, alias) = match &*item {
                SelectItem::UnnamedExpr(expr) => (match_call(expr), "set_config".into()),
                SelectItem::ExprWithAlias { expr, alias } => (match_call(expr), alias.clone()),
                _ => continue,
            };
            let Some(operands) = operands else { continue };
            let change = evaluate_arguments(&operands, bindings)?;
            let result = change.as_ref().and_then(|change| predict_value(change, settings));
            let result = Argument::Typed(ColumnType::Text, result.map_or(Value::Null, Value::Text));
            *item = SelectItem::ExprWithAlias { expr: build_literal(&result), alias };
            changes.extend(change);
        }
    }
    Ok(changes)
}

/// If the only item of a `SELECT` is a call with other arguments than constants, makes it read the
/// setting instead, and returns the query of the arguments.
pub(super) fn extract_setting_query(
    statement: &mut ast::Statement,
) -> SqlResult<Option<Arc<ast::Statement>>> {
    let ast::Statement::Query(query) = statement else { return Ok(None) };
    let is_plain = syntax::match_plain_body(query).is_some();
    if let SetExpr::Select(select) = &mut *query.body
        && let [SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. }] =
            &select.projection[..]
        && let Some(arguments) = list_arguments(expr).map(|arguments| arguments.map(Expr::clone))
        && is_plain
        && select.having.is_none()
        && !syntax::contains_expression(select, syntax::is_volatile_call)
    {
        let alias = match &select.projection[0] {
            SelectItem::ExprWithAlias { alias, .. } => alias.clone(),
            _ => "set_config".into(),
        };
        let expr = syntax::build_call("current_setting", [arguments[0].clone()])?;
        select.projection[0] = SelectItem::ExprWithAlias { expr, alias };
        let (from, selection) = (select.from.clone(), select.selection.clone());
        return Ok(Some(
            syntax::build_select(syntax::build_projection(arguments), from, selection)?.into(),
        ));
    }
    Ok(None)
}

/// Replaces each call in the select list with casts of its arguments, which give parameters their types.
pub(super) fn replace_calls_with_arguments(statement: &mut ast::Statement) {
    let ast::Statement::Query(query) = statement else { return };
    let SetExpr::Select(select) = &mut *query.body else { return };
    let replace_item = |item: SelectItem| match &item {
        SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. }
            if let Some(arguments) = list_arguments(expr) =>
        {
            let types = [ast::DataType::Text, ast::DataType::Text, ast::DataType::Boolean];
            syntax::build_projection(arguments.into_iter().zip(types).map(
                |(argument, data_type)| Expr::Cast {
                    kind: ast::CastKind::Cast,
                    expr: argument.clone().into(),
                    data_type,
                    format: None,
                },
            ))
        }
        _ => vec![item],
    };
    select.projection = select.projection.drain(..).flat_map(replace_item).collect();
}

pub(super) fn is_set_config_call(expression: &Expr) -> bool {
    list_arguments(expression).is_some()
}

impl SettingChange {
    /// Converts `rows`, the result of [`extract_setting_query`].
    pub fn from_rows(rows: &[Row]) -> SqlResult<Option<Self>> {
        match rows {
            [] => Ok(None),
            [row]
                if let [
                    Value::Text(name),
                    value @ (Value::Text(_) | Value::Null),
                    is_local @ (Value::Boolean(_) | Value::Null),
                ] = &row[..] =>
            {
                Ok(Some(Self::new(name, value.clone(), is_local)))
            }
            _ => Err(SqlError::unsupported(
                "set_config of anything but one row of a text, a text and a boolean",
            )),
        }
    }

    fn new(name: &str, value: Value, is_local: &Value) -> Self {
        let value = if let Value::Text(text) = value { Some(text) } else { None };
        Self { name: name.to_ascii_lowercase(), value, is_local: *is_local == Value::Boolean(true) }
    }
}

fn match_call(expression: &Expr) -> Option<[Operand; 3]> {
    let operands = list_arguments(expression)?.into_iter().map(Operand::match_expression);
    operands.collect::<Option<Vec<_>>>()?.try_into().ok()
}

fn list_arguments(expression: &Expr) -> Option<[&Expr; 3]> {
    let Expr::Function(ast::Function { name, args: ast::FunctionArguments::List(list), .. }) =
        expression
    else {
        return None;
    };
    if syntax::normalize_object_name(name).join(".").trim_start_matches("pg_catalog.")
        != "set_config"
    {
        return None;
    }
    let operands = list.args.iter().map(|argument| match argument {
        FunctionArg::Unnamed(FunctionArgExpr::Expr(operand)) => Some(operand),
        _ => None,
    });
    operands.collect::<Option<Vec<_>>>()?.try_into().ok()
}

/// Returns `None` if the name is NULL, as a parameter is while its statement is described.
fn evaluate_arguments(
    [name, value, is_local]: &[Operand; 3],
    bindings: &Bindings,
) -> SqlResult<Option<SettingChange>> {
    let evaluate_operand = |operand: &Operand, target| {
        operand.evaluate(bindings)?.assign_to_type(target, bindings.time_zone)
    };
    let Value::Text(name) = evaluate_operand(name, ColumnType::Text)? else { return Ok(None) };
    let is_local = evaluate_operand(is_local, ColumnType::Boolean)?;
    Ok(Some(SettingChange::new(&name, evaluate_operand(value, ColumnType::Text)?, &is_local)))
}

/// Returns the value as `SHOW` prints it. An invalid `change` fails when the session applies it.
fn predict_value(change: &SettingChange, settings: &Settings) -> Option<String> {
    let mut changed = settings.clone();
    let result = changed.set_value(&change.name, change.value.as_deref(), settings);
    result.and_then(|()| changed.get_value(&change.name)).ok().or_else(|| change.value.clone())
}
