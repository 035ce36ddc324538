//! The syntax of calls, and the choice between scalar, aggregate and window functions.

use datafusion::common::Result;
use datafusion::logical_expr::expr::WindowFunctionParams;
use datafusion::logical_expr::{Operator, SortExpr, lit, when};
use datafusion::sql::sqlparser::ast::{
    self, DuplicateTreatment, FunctionArg, FunctionArgExpr, FunctionArgumentClause,
    FunctionArguments,
};
use itertools::Itertools;
use rumordb_types::{SqlError, SqlState};

use super::aggregate_call::{AggregateOptions, is_aggregate_name};
use super::common_table::reads_common_table;
use super::comparison::{build_comparison_key, build_order_key};
use super::decorrelation::list_subquery_columns;
use super::grouping::reject_aggregates;
use super::literal::evaluate_constant;
use super::naming::normalize_identifier;
use super::query::build_sort_key;
use super::scope::Scope;
use super::set_function::reject_set_calls;
use super::temporal_call::INTERVAL_PARAMETERS;
use super::typed::{SqlType, Typed};
use super::window::reject_windows;
use super::{Binder, build_unsupported_error, fail};
use crate::{can_fail, wrap_error};

/// Returns the name of a function without the schema `pg_catalog`.
pub(super) fn split_function_name(name: &ast::ObjectName) -> Result<String> {
    let parts =
        name.0.iter().filter_map(|part| part.as_ident()).map(normalize_identifier).collect_vec();
    match &parts[..] {
        [name] => Ok(name.clone()),
        [schema, name]
            if schema == "pg_catalog"
                || schema == "information_schema" && name.starts_with("_pg_") =>
        {
            Ok(name.clone())
        }
        [schema, name]
            if schema == "rumordb" && matches!(name.as_str(), "complete_until" | "current_cut") =>
        {
            Ok(format!("{schema}.{name}"))
        }
        _ => fail(SqlState::UNDEFINED_FUNCTION, format!("function {name} does not exist")),
    }
}

pub(super) fn fail_undefined_function<T>(name: &str, argument_types: &[SqlType]) -> Result<T> {
    reject_unsupported_function(name)?;
    // PostgreSQL has more overloads of these.
    if name.starts_with("regexp_")
        || ["gcd", "lcm"].contains(&name)
        || name == "substring" && argument_types.iter().all(|known| known.is_character())
        || argument_types.contains(&SqlType::Scalar(rumordb_types::ColumnType::Bytea))
    {
        return build_unsupported_error(format_args!(
            "the function {name}({})",
            argument_types.iter().join(", ")
        ));
    }
    let error = SqlError::new(
        SqlState::UNDEFINED_FUNCTION,
        format!("function {name}({}) does not exist", argument_types.iter().join(", ")),
    );
    Err(wrap_error(error.with_hint("docs/functions.md lists the supported functions. You might need to add explicit type casts.")))
}

/// Refuses a function that PostgreSQL has and rumordb lacks.
fn reject_unsupported_function(name: &str) -> Result<()> {
    let is_known = include_str!("unsupported_functions.txt")
        .split_ascii_whitespace()
        .contains(&name)
        || ["pg_", "has_", "hash", "txid_", "lo_"].iter().any(|prefix| name.starts_with(prefix));
    if is_known { build_unsupported_error(format_args!("the function {name}")) } else { Ok(()) }
}

/// Moves the named `arguments` of `make_interval` to their positions, with 0 for the missing ones.
fn order_interval_arguments(arguments: &[FunctionArg]) -> Vec<FunctionArg> {
    let zero = FunctionArg::Unnamed(ast::Expr::value(ast::Value::Number("0".into(), false)).into());
    let mut ordered = vec![zero; arguments.len().max(INTERVAL_PARAMETERS.len())];
    let find_position = |name: &ast::Ident| {
        INTERVAL_PARAMETERS.iter().position(|known| *known == normalize_identifier(name))
    };
    for (index, argument) in arguments.iter().enumerate() {
        match argument {
            FunctionArg::Named { name, arg, .. }
            | FunctionArg::ExprNamed { name: ast::Expr::Identifier(name), arg, .. }
                if let Some(position) = find_position(name) =>
            {
                ordered[position] = FunctionArg::Unnamed(arg.clone())
            }
            _ => ordered[index] = argument.clone(),
        }
    }
    ordered
}

impl Binder<'_> {
    pub(super) fn bind_call(&self, call: &ast::Function, scope: &Scope) -> Result<Typed> {
        self.choose_function(
            &call.name,
            || self.bind_builtin_call(call, scope),
            |function| self.bind_scalar_function(function, call, scope),
        )
    }

    fn bind_builtin_call(&self, call: &ast::Function, scope: &Scope) -> Result<Typed> {
        let Some(window) = &call.over else { return self.bind_call_in_window(call, None, scope) };
        let (window, exclusion) = self.bind_window(window, scope)?;
        self.apply_custom_frames(
            self.bind_call_in_window(call, Some(window), scope)?,
            exclusion,
            scope,
        )
    }

    fn bind_call_in_window(
        &self,
        call: &ast::Function,
        window: Option<WindowFunctionParams>,
        scope: &Scope,
    ) -> Result<Typed> {
        // Only the node of a session generates these values.
        if call.name.to_string() == "rumordb.next_id" {
            return build_unsupported_error(
                "a generated key other than as a whole value of an inserted row",
            );
        }
        let name = split_function_name(&call.name)?;
        let list = match &call.args {
            FunctionArguments::None => return self.call_function(&name, Vec::new()),
            FunctionArguments::Subquery(query) if name == "array" => {
                return self.bind_array_subquery(query, scope);
            }
            FunctionArguments::List(list) if call.null_treatment.is_none() => list,
            _ => return build_unsupported_error(format_args!("the call {call}")),
        };
        let order_by = match &list.clauses[..] {
            [] => &call.within_group,
            [FunctionArgumentClause::OrderBy(keys)] => keys,
            _ => return build_unsupported_error(format_args!("the call {call}")),
        };
        let mut arguments = match (&list.args[..], name.as_str()) {
            // Its second argument is a keyword.
            (_, "normalize") => return build_unsupported_error("the function normalize"),
            ([FunctionArg::Unnamed(FunctionArgExpr::Wildcard)], "count") => {
                vec![Typed::from_scalar(1i64)]
            }
            ([FunctionArg::Unnamed(FunctionArgExpr::Expr(ast::Expr::Tuple(fields)))], "count") => {
                vec![self.bind_counted_row(fields, scope)?]
            }
            ([FunctionArg::Unnamed(FunctionArgExpr::QualifiedWildcard(table))], "count") => {
                vec![self.bind_row_identity(table, scope)?]
            }
            (_, "make_interval") => {
                self.bind_arguments(&order_interval_arguments(&list.args), scope)?
            }
            _ => self.bind_arguments(&list.args, scope)?,
        };

        let is_distinct = list.duplicate_treatment == Some(DuplicateTreatment::Distinct);
        if !is_aggregate_name(&name) {
            if !call.within_group.is_empty() {
                return build_unsupported_error(format_args!("{name} with WITHIN GROUP"));
            }
            if is_distinct || call.filter.is_some() || !order_by.is_empty() {
                reject_unsupported_function(name.as_str())?;
                return fail(
                    SqlState(*b"42809"),
                    format!(
                        "DISTINCT, FILTER or ORDER BY specified, but {name} is not a known aggregate function"
                    ),
                );
            }
            return match window {
                Some(window) => self.call_window_function(&name, arguments, window),
                None => self.call_function(&name, arguments),
            };
        }
        arguments
            .extend(self.bind_expressions(call.within_group.iter().map(|key| &key.expr), scope)?);
        if name == "array_agg" {
            arguments =
                arguments.into_iter().map(|value| self.format_type_name(value)).try_collect()?;
        }
        for argument in &arguments {
            reject_windows(&argument.expression, "the argument of an aggregate function")?;
            reject_set_calls(&argument.expression, "the argument of an aggregate function")?;
            if window.is_none() {
                reject_aggregates(&argument.expression, "the argument of an aggregate function")?;
            }
        }
        let filter = call
            .filter
            .as_ref()
            .map(|filter| self.bind_row_predicate(filter, "FILTER", scope))
            .transpose()?;
        let mut order_by = self.bind_sort_keys(order_by, scope)?;
        if window.is_some() && (is_distinct || !order_by.is_empty()) {
            return build_unsupported_error(
                "DISTINCT or ORDER BY in the call of a window function",
            );
        }
        let is_float = |argument: &Typed| argument.sql_type.to_arrow().is_floating();
        let is_distinct = is_distinct && !matches!(name.as_str(), "min" | "max");
        if is_distinct && matches!(name.as_str(), "max_by" | "median" | "min_by") {
            return build_unsupported_error(format_args!("{name} with DISTINCT"));
        }
        let grouped_float = (arguments.last().cloned()).filter(|value| {
            is_float(value) && (is_distinct || matches!(name.as_str(), "mode" | "percentile_disc"))
        });
        for argument in arguments.iter_mut().filter(|argument| is_distinct && is_float(argument)) {
            argument.expression = build_order_key(argument.clone())?;
        }
        // DataFusion evaluates sort keys, and the arguments of a window function, before `FILTER`.
        if let Some((filter, schema)) = filter.as_ref().zip(scope.schema) {
            let operands = arguments.iter_mut().map(|argument| &mut argument.expression);
            let is_sorted = !order_by.is_empty()
                || is_distinct && matches!(name.as_str(), "array_agg" | "string_agg");
            let operands = operands.filter(|_| window.is_some() || is_sorted).collect_vec();
            let operands = operands.into_iter().chain(order_by.iter_mut().map(|key| &mut key.expr));
            for operand in operands.filter(|operand| can_fail(operand, schema)) {
                *operand = when(filter.clone(), operand.clone()).end()?;
            }
        }
        // PostgreSQL removes duplicates by sorting.
        if let (true, [], [value, ..]) = (is_distinct, &order_by[..], &arguments[..]) {
            order_by.push(build_comparison_key(value.clone())?.sort(true, false));
        }
        if let ("string_agg", [_, separator]) = (name.as_str(), &mut arguments[..])
            && let Some(constant) = evaluate_constant(&separator.expression)
        {
            separator.expression = lit(constant);
        }
        let has_float_argument = arguments.iter().any(is_float);
        let options =
            AggregateOptions { is_distinct, has_float_argument, filter, order_by, window };
        let mut result = self.call_aggregate(&name, arguments, &options)?;
        if let Some(value) = grouped_float.filter(|value| !value.expression.is_volatile()) {
            result.expression = self.restore_signed_zero(&name, result.clone(), value, &options)?;
        }
        result.sql_type = result.sql_type.to_computed_type();
        // The processor's NaN, such as that of `Infinity - Infinity`, has a sign.
        let selects_value = ["max", "max_by", "min", "min_by", "mode", "percentile_disc"];
        if is_float(&result) && !selects_value.contains(&name.as_str()) {
            let one = self.convert_value(Typed::from_scalar(1), result.sql_type)?;
            result.expression = match name.as_str() {
                // A product also clears that sign, and keeps the sign of a zero.
                "sum" => {
                    self.compute_arithmetic(result.clone(), Operator::Multiply, one)?.expression
                }
                _ => build_order_key(result.clone())?,
            };
        }
        // An aggregate belongs to the innermost query whose columns it reads.
        let subquery_columns = list_subquery_columns(&result.expression);
        let is_local = |column| scope.schema.is_some_and(|schema| schema.has_column(column));
        if call.over.is_some()
            || result.expression.any_column_refs()
            || subquery_columns.iter().any(is_local)
        {
            Ok(result)
        } else if result.expression.contains_outer() {
            self.defer_to_outer_query(result, None)
        } else if subquery_columns.is_empty() || reads_common_table(call, scope) {
            // The outer columns in the definition of a `WITH` query do not count.
            Ok(result)
        } else {
            build_unsupported_error(
                "an aggregate of a subquery that reads only the columns of an outer query",
            )
        }
    }

    pub(super) fn bind_arguments(
        &self,
        arguments: &[FunctionArg],
        scope: &Scope,
    ) -> Result<Vec<Typed>> {
        let bind_argument = |argument: &FunctionArg| match argument {
            FunctionArg::Unnamed(FunctionArgExpr::Expr(expression)) => {
                self.bind_expression(expression, scope)
            }
            _ => build_unsupported_error(format_args!("the argument {argument}")),
        };
        arguments.iter().map(bind_argument).collect()
    }

    pub(super) fn bind_sort_keys(
        &self,
        keys: &[ast::OrderByExpr],
        scope: &Scope,
    ) -> Result<Vec<SortExpr>> {
        keys.iter()
            .map(|key| build_sort_key(self.bind_expression(&key.expr, scope)?, key))
            .collect()
    }

    /// Returns a value that identifies a row of `table`, and is NULL where an outer join has none.
    fn bind_row_identity(&self, table: &ast::ObjectName, scope: &Scope) -> Result<Typed> {
        let qualifier = table.0.last().and_then(|part| part.as_ident()).map(normalize_identifier);
        let mut values =
            scope.expand_wildcard(qualifier.as_deref())?.into_iter().map(|item| item.1);
        let is_key = |value: &Typed| {
            value
                .expression
                .try_as_col()
                .is_some_and(|column| self.primary_keys.borrow().contains(&vec![column.clone()]))
        };
        values.find(is_key).map_or_else(
            || {
                build_unsupported_error(format_args!(
                    "count({table}.*) without a primary key of one column"
                ))
            },
            Ok,
        )
    }

    /// Returns a value that is never NULL, and is equal for two rows if they are not distinct.
    fn bind_counted_row(&self, fields: &[ast::Expr], scope: &Scope) -> Result<Typed> {
        let keys = self
            .bind_expressions(fields, scope)?
            .into_iter()
            .map(build_order_key)
            .collect::<Result<_>>()?;
        let encoded = crate::functions::internal::InternalFunction::EncodeRow
            .build_call(keys, &arrow::datatypes::DataType::Binary)?;
        Ok(Typed::new(encoded, SqlType::Scalar(rumordb_types::ColumnType::Bytea)))
    }
}
