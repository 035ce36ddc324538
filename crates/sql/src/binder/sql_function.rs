//! Calls of the functions that `CREATE FUNCTION` defines. Each call binds the body in its place.

use datafusion::common::Result;
use datafusion::logical_expr::Expr;
use datafusion::logical_expr::LogicalPlanBuilder;
use datafusion::logical_expr::utils::conjunction;
use datafusion::sql::sqlparser::ast::{self, FunctionArg, TableFactor};
use itertools::Itertools;
use rumordb_types::SqlState;

use super::coercion::compute_conversion_cost;
use super::expression::build_case;
use super::naming::normalize_identifier;
use super::scope::{Relation, Scope, ScopeColumn};
use super::typed::{SqlType, TEXT, Typed};
use super::{Binder, build_error, build_unsupported_error, check_expression_size, fail};

/// A function in the language SQL.
pub struct SqlFunction {
    /// Its name without the schema.
    pub name: String,
    /// Its body refers to the one at index 0 by name, or by the identifier `$1`.
    pub parameters: Vec<FunctionParameter>,
    /// What it returns.
    pub body: FunctionBody,
    /// Whether a NULL argument gives NULL, or no rows.
    pub is_strict: bool,
    /// Whether the body is a string after `AS`, and not an expression after `RETURN`.
    pub has_string_body: bool,
}

/// A parameter of a [`SqlFunction`].
pub struct FunctionParameter {
    /// Its name, if it has one.
    pub name: Option<String>,
    /// As in PostgreSQL, a function's types have no length or scale.
    pub type_oid: u32,
    /// The value for a call that omits it.
    pub default: Option<ast::Expr>,
}

/// The body of a [`SqlFunction`], with the OIDs of its result types.
pub enum FunctionBody {
    /// An expression that reads only the parameters.
    Scalar(Box<ast::Expr>, u32),
    /// A query whose tables are resolved, and the columns of `RETURNS TABLE`.
    Table(Box<ast::Query>, Vec<(String, u32)>),
}

fn find_declared_type(type_oid: u32) -> SqlType {
    match type_oid == SqlType::PaddedText.to_oid() {
        true => SqlType::PaddedText,
        false => SqlType::from_oid(type_oid),
    }
}

/// Returns whether all parameters have a value, if `function` is strict.
fn build_strictness_condition(function: &SqlFunction, columns: &[ScopeColumn]) -> Option<Expr> {
    let values =
        columns.iter().filter(|_| function.is_strict).map(|column| &column.value.expression);
    conjunction(values.unique().cloned().map(Expr::is_not_null))
}

impl Binder<'_> {
    /// Binds a call with `bind_builtin`, and with `bind_defined` if that fails and `name` is a [`SqlFunction`].
    /// So no definition changes the meaning of a built-in function.
    pub(super) fn choose_function<T>(
        &self,
        name: &ast::ObjectName,
        bind_builtin: impl FnOnce() -> Result<T>,
        bind_defined: impl FnOnce(&SqlFunction) -> Result<T>,
    ) -> Result<T> {
        let Some(function) = self.resolver.find_function(name) else { return bind_builtin() };
        // Both bind the arguments, so nested calls would take exponential time without this limit.
        self.count_relation()?;
        bind_builtin().or_else(|_| bind_defined(function))
    }

    pub(super) fn bind_scalar_function(
        &self,
        function: &SqlFunction,
        call: &ast::Function,
        scope: &Scope,
    ) -> Result<Typed> {
        let (FunctionBody::Scalar(body, type_oid), ast::FunctionArguments::List(list)) =
            (&function.body, &call.args)
        else {
            return build_unsupported_error("a function with RETURNS TABLE outside FROM");
        };
        if call.over.is_some()
            || call.filter.is_some()
            || list.duplicate_treatment.is_some()
            || !(call.within_group.is_empty() && list.clauses.is_empty())
        {
            let message = format!("{} is not an aggregate or window function", function.name);
            return fail(SqlState::WRONG_OBJECT_TYPE, message);
        }
        let columns = self.bind_function_arguments(function, &list.args, scope)?;
        let mut value = self.bind_function_part(function.has_string_body, || {
            let scope = Scope { columns: &columns, ..Scope::default() };
            self.convert_function_result(self.bind_expression(body, &scope)?, *type_oid)
        })?;
        if let Some(condition) = build_strictness_condition(function, &columns) {
            value.expression =
                build_case(vec![condition], vec![value.expression], value.sql_type).expression;
        }
        check_expression_size(&value.expression).map(|()| value)
    }

    /// Binds `factor`, which calls `function` with `arguments`.
    pub(super) fn bind_function_table(
        &self,
        function: &SqlFunction,
        factor: &TableFactor,
        parent: &Scope,
    ) -> Result<Relation> {
        let (TableFactor::Table {
            args: Some(ast::TableFunctionArgs { args, .. }),
            alias,
            with_ordinality: false,
            ..
        }
        | TableFactor::Function { args, alias, with_ordinality: false, .. }) = factor
        else {
            return build_unsupported_error("WITH ORDINALITY for a function in the language SQL");
        };
        let FunctionBody::Table(query, result_columns) = &function.body else {
            return build_unsupported_error("a scalar function in the language SQL in FROM");
        };
        let scope = Scope { parent: Some(parent), ..Scope::default() };
        let columns = self.bind_function_arguments(function, args, &scope)?;
        if columns.iter().any(|column| column.value.expression.contains_outer()) {
            return build_unsupported_error(
                "a column as an argument of a function with RETURNS TABLE",
            );
        }
        let scope = Scope { columns: &columns, ..Scope::default() };
        let body =
            self.bind_function_part(function.has_string_body, || self.bind_query(query, &scope))?;
        if body.columns.len() != result_columns.len() {
            let message = format!(
                "return type mismatch: function {} declares {} columns, and its query has {}",
                function.name,
                result_columns.len(),
                body.columns.len()
            );
            return fail(SqlState(*b"42P13"), message);
        }
        let convert_column = |(column, (name, type_oid)): (ScopeColumn, &(String, u32))| {
            Ok((name.clone(), self.convert_function_result(column.value, *type_oid)?))
        };
        let items = body.columns.into_iter().zip(result_columns).map(convert_column);
        let mut plan = LogicalPlanBuilder::new(body.plan);
        if let Some(condition) = build_strictness_condition(function, &columns) {
            plan = plan.filter(condition)?;
        }
        let alias = alias.clone().unwrap_or_else(|| ast::TableAlias {
            explicit: false,
            name: ast::Ident::with_quote('"', &function.name),
            columns: Vec::new(),
            at: None,
        });
        self.project_items(plan.build()?, items.collect::<Result<_>>()?)?.apply_alias(Some(&alias))
    }

    /// Runs `bind_part`, which binds the body or a default of a function. Its instant literals are not recorded
    /// if another function calls that function, or if `is_string`: as in PostgreSQL, each call parses a string body.
    fn bind_function_part<T>(
        &self,
        is_string: bool,
        bind_part: impl FnOnce() -> Result<T>,
    ) -> Result<T> {
        let is_nested = self.is_in_function.replace(true);
        let outer_literals = (is_string || is_nested).then(|| self.instant_literals.take());
        let part = bind_part();
        if let Some(literals) = outer_literals {
            self.instant_literals.replace(literals);
        }
        self.is_in_function.set(is_nested);
        part
    }

    /// Returns the value of each parameter of `function`, under its name and under its number.
    fn bind_function_arguments(
        &self,
        function: &SqlFunction,
        arguments: &[FunctionArg],
        scope: &Scope,
    ) -> Result<Vec<ScopeColumn>> {
        let build_mismatch_error = |cause: String| {
            let message =
                format!("function {} does not exist for these arguments: {cause}", function.name);
            build_error(SqlState::UNDEFINED_FUNCTION, message)
        };
        let mut values = vec![None; function.parameters.len()];
        for (position, argument) in arguments.iter().enumerate() {
            let (index, operand) = match argument {
                FunctionArg::Named { name, arg, .. }
                | FunctionArg::ExprNamed { name: ast::Expr::Identifier(name), arg, .. } => {
                    let name = Some(normalize_identifier(name));
                    (
                        function.parameters.iter().position(|known| known.name == name),
                        FunctionArg::Unnamed(arg.clone()),
                    )
                }
                _ => (Some(position), argument.clone()),
            };
            let value =
                index.and_then(|index| values.get_mut(index)).filter(|value| value.is_none());
            *value.ok_or_else(|| {
                build_mismatch_error(format!("no parameter takes argument {}", position + 1))
            })? = self.bind_arguments(&[operand], scope)?.pop();
        }
        let mut columns = Vec::new();
        for ((parameter, value), number) in function.parameters.iter().zip(values).zip(1..) {
            let target = find_declared_type(parameter.type_oid);
            let value = match (value, &parameter.default) {
                (Some(value), _) if value.expression.is_volatile() => {
                    return build_unsupported_error(
                        "a volatile argument of a function in the language SQL",
                    );
                }
                (Some(value), _)
                    if compute_conversion_cost(value.sql_type, target).is_some()
                        || value.sql_type.is_character() && target.is_character() =>
                {
                    self.cast_to_type(value, target)?
                }
                (Some(value), _) => {
                    let cause =
                        format!("parameter {number} has type {target}, not {}", value.sql_type);
                    return Err(build_mismatch_error(cause));
                }
                (None, Some(default)) => self.bind_function_part(false, || {
                    let value = self.bind_expression(default, &Scope::default())?;
                    self.convert_function_result(value, parameter.type_oid)
                })?,
                (None, None) => {
                    return Err(build_mismatch_error(format!("parameter {number} has no value")));
                }
            };
            for name in parameter.name.clone().into_iter().chain([format!("${number}")]) {
                let qualifier = Some(function.name.clone());
                columns.push(ScopeColumn { qualifier, ..ScopeColumn::new(name, value.clone()) });
            }
        }
        Ok(columns)
    }

    /// Converts `value` to a declared type, as an assignment does.
    fn convert_function_result(&self, value: Typed, type_oid: u32) -> Result<Typed> {
        let (source, target) = (value.sql_type, find_declared_type(type_oid));
        let is_implicit = |source, target| compute_conversion_cost(source, target).is_some();
        if !(is_implicit(source, target)
            || is_implicit(target, source)
            || is_implicit(target, TEXT))
        {
            let message = format!("return type mismatch in function: {source} is not {target}");
            return fail(SqlState(*b"42P13"), message);
        }
        self.cast_to_type(value, target)
    }
}
