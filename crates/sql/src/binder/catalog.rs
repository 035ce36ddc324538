//! The types and the functions with which clients query `pg_catalog`.

use std::ops::ControlFlow;

use datafusion::common::Result;
use datafusion::logical_expr::{Expr, lit};
use datafusion::sql::sqlparser::ast::{self, BinaryOperator};
use datafusion::sql::sqlparser::dialect::PostgreSqlDialect;
use datafusion::sql::sqlparser::parser::Parser;
use datafusion::sql::sqlparser::tokenizer::Token;
use itertools::Itertools;
use rumordb_types::{ColumnType, SqlState};

use super::coercion::compute_conversion_cost;
use super::literal::evaluate_constant;
use super::scope::{Relation, Scope, ScopeColumn};
use super::typed::{BIGINT, INTEGER, SqlType, TEXT, Typed};
use super::{Binder, build_unsupported_error, fail};
use crate::functions::catalog::LOOK_UP;
use crate::pg_type::{OID_TYPE_OID, RECORD_OID, REGPROC_OID, REGTYPE_OID};
use crate::{resolve_type_oid, wrap_error};

const RECORD: SqlType = SqlType::Catalog(RECORD_OID);
pub(super) const OID: SqlType = SqlType::Catalog(OID_TYPE_OID);
pub(super) const REGTYPE: SqlType = SqlType::Catalog(REGTYPE_OID);

/// Iterates over the parameter list and the expression of each defined function called `name`.
fn list_definitions(name: &str) -> impl Iterator<Item = (&'static str, &'static str)> {
    let lines = include_str!("catalog_functions.txt").lines();
    lines.filter_map(move |line| line.strip_prefix(name)?.strip_prefix('(')?.split_once(") = "))
}

/// Returns whether the text form of `sql_type` differs from that of the type that holds it.
pub(super) fn has_output_function(sql_type: SqlType) -> bool {
    matches!(sql_type, SqlType::Catalog(_))
        && (sql_type == RECORD || list_definitions(&format!("{sql_type}out")).next().is_some())
}

/// Returns the OID that describes a result column of `sql_type`. The types that are sent as the name of an
/// object are described as TEXT, because their binary form cannot be derived from that name alone.
pub(super) fn get_result_oid(sql_type: SqlType) -> u32 {
    let is_object_name = has_output_function(sql_type)
        && sql_type.to_base_type() == BIGINT
        && sql_type.to_oid() != REGPROC_OID;
    if is_object_name { TEXT } else { sql_type }.to_oid()
}

fn build_parser(sql: &str) -> Result<Parser<'static>> {
    Ok(Parser::new(&PostgreSqlDialect {}).try_with_sql(sql)?)
}

/// Returns the query of `pg_options_to_table(arguments)`, which splits each `name=value` of an array.
pub(super) fn build_options_query(arguments: &[ast::FunctionArg]) -> Result<Box<ast::Query>> {
    let [
        ast::FunctionArg::Unnamed(ast::FunctionArgExpr::Expr(
            column @ (ast::Expr::Identifier(_) | ast::Expr::CompoundIdentifier(_)),
        )),
    ] = arguments
    else {
        return build_unsupported_error("pg_options_to_table of anything but a column");
    };
    let sql = "SELECT split_part(o, '=', 1) AS option_name, substr(o, strpos(o, '=') + 1) AS option_value \
         FROM unnest($1) AS o";
    let mut query = build_parser(sql)?.parse_query()?;
    let _ = ast::visit_expressions_mut(&mut query, |expression| {
        if matches!(expression, ast::Expr::Value(value) if matches!(value.value, ast::Value::Placeholder(_)))
        {
            *expression = column.clone();
        }
        ControlFlow::<()>::Continue(())
    });
    Ok(query)
}

impl Binder<'_> {
    /// Binds `name[index]` if `name` has the type `name`, whose characters are numbered from 0.
    pub(super) fn select_name_character(
        &self,
        name: &Typed,
        index: &Typed,
    ) -> Result<Option<Typed>> {
        match name.sql_type.to_string().as_str() {
            "name" => {
                self.call_defined_function("select_name_character", &[name.clone(), index.clone()])
            }
            _ => Ok(None),
        }
    }

    /// Binds a call if `name` is a function of this module that accepts `arguments`.
    pub(super) fn call_catalog_function(
        &self,
        name: &str,
        arguments: &[Typed],
    ) -> Result<Option<Typed>> {
        match (name, arguments) {
            ("look_up", [table, key_columns, value_column, keys @ ..])
                if let [Some(table), Some(key_columns), Some(value_column)] =
                    [table, key_columns, value_column].map(Typed::as_text_literal) =>
            {
                let pairs = self.resolver.list_catalog_pairs(table, key_columns, value_column);
                self.look_up_value(&pairs.map_err(wrap_error)?, keys).map(Some)
            }
            ("_pg_expandarray", [array]) => self.expand_array(array).map(Some),
            _ => self.call_defined_function(name, arguments),
        }
    }

    /// Converts `value` if it or `target` has a catalog type with its own text form.
    pub(super) fn convert_catalog_value(
        &self,
        value: &Typed,
        target: SqlType,
    ) -> Result<Option<Typed>> {
        let source = value.sql_type;
        let converted = match target {
            _ if source == target => None,
            _ if [source, target].contains(&RECORD) => {
                return build_unsupported_error("this use of a record");
            }
            SqlType::Catalog(_)
                if target.to_base_type() == BIGINT && (target == OID || !source.is_character()) =>
            {
                self.convert_to_oid(value)?
            }
            SqlType::Catalog(_) if source.is_character() => {
                let name = format!("{}in", target.to_string().trim_matches('"'));
                self.call_defined_function(&name, std::slice::from_ref(value))?
            }
            _ if target.is_character() && has_output_function(source) => {
                let argument = Typed::new(value.expression.clone(), source.to_base_type());
                self.call_defined_function(&format!("{source}out"), &[argument])?
            }
            _ => None,
        };
        Ok(converted.map(|converted| Typed::new(converted.expression, target)))
    }

    /// Returns a `regtype` as its name, which an array can hold, and any other `value` as it is.
    pub(super) fn format_type_name(&self, value: Typed) -> Result<Typed> {
        if value.sql_type == REGTYPE { self.convert_value(value, TEXT) } else { Ok(value) }
    }

    /// Checks the range of an integer or a text. Negative ones wrap around, except of type BIGINT.
    fn convert_to_oid(&self, value: &Typed) -> Result<Option<Typed>> {
        let minimum = match value.sql_type {
            _ if matches!(value.expression, Expr::Placeholder(_)) => return Ok(None),
            SqlType::Catalog(_) => return Ok(None),
            BIGINT => 0,
            source if source.to_arrow().is_floating() || source.to_arrow().is_decimal() => {
                return fail(SqlState::CANNOT_COERCE, format!("cannot cast type {source} to oid"));
            }
            _ => i64::from(i32::MIN),
        };
        let arguments =
            vec![self.convert_value(value.clone(), BIGINT)?, Typed::new(lit(minimum), BIGINT)];
        self.call_function("convert_to_oid", arguments).map(Some)
    }

    /// Converts the columns of a statement's result that have an output function to text.
    pub(super) fn apply_output_functions(&self, result: Relation) -> Result<Relation> {
        if !result.columns.iter().any(|column| has_output_function(column.value.sql_type)) {
            return Ok(result);
        }
        let mut items = result.list_items();
        for (_, value) in items.iter_mut().filter(|item| has_output_function(item.1.sql_type)) {
            *value = self.convert_value(value.clone(), TEXT)?;
        }
        self.project_items(result.plan, items)
    }

    /// Binds `(record).name`.
    pub(super) fn select_field(&self, record: Typed, name: &str) -> Result<Typed> {
        let (position, field_type) = match (record.sql_type, name) {
            (RECORD, "x") => (1i64, BIGINT),
            (RECORD, "n") => (2, INTEGER),
            _ => {
                return build_unsupported_error(format_args!(
                    "the field {name} of type {}",
                    record.sql_type
                ));
            }
        };
        let field =
            self.call_datafusion("array_element", vec![record.expression, lit(position)])?;
        self.convert_value(Typed::new(field, BIGINT), field_type)
    }

    fn call_defined_function(&self, name: &str, arguments: &[Typed]) -> Result<Option<Typed>> {
        for (parameters, body) in list_definitions(name) {
            let parameters = build_parser(parameters)?
                .parse_comma_separated0(Parser::parse_column_def, Token::EOF)?;
            if let Some(columns) = self.bind_parameters(&parameters, arguments)? {
                let scope = Scope { columns: &columns, ..Scope::default() };
                let result = self.bind_expression(&build_parser(body)?.parse_expr()?, &scope)?;
                // A body can repeat its parameters, so nested calls grow exponentially.
                return super::check_expression_size(&result.expression).map(|()| Some(result));
            }
        }
        Ok(None)
    }

    /// Returns `arguments` with the names and types of `parameters`, if they convert implicitly.
    fn bind_parameters(
        &self,
        parameters: &[ast::ColumnDef],
        arguments: &[Typed],
    ) -> Result<Option<Vec<ScopeColumn>>> {
        if parameters.len() != arguments.len() {
            return Ok(None);
        }
        let mut columns = Vec::new();
        for (parameter, argument) in parameters.iter().zip(arguments) {
            let target =
                SqlType::from_oid(resolve_type_oid(&parameter.data_type).map_err(wrap_error)?);
            let is_name = argument.sql_type.is_character() && has_output_function(target);
            if !is_name && compute_conversion_cost(argument.sql_type, target).is_none() {
                return Ok(None);
            }
            let value = self.cast_to_type(argument.clone(), target)?;
            columns.push(ScopeColumn::new(parameter.name.value.clone(), value));
        }
        Ok(Some(columns))
    }

    fn look_up_value(&self, pairs: &[(String, String)], keys: &[Typed]) -> Result<Typed> {
        let keys =
            keys.iter().map(|key| Typed::new(key.expression.clone(), key.sql_type.to_base_type()));
        let key = self.concatenate_texts(Itertools::intersperse(keys, Typed::from_scalar(" ")))?;
        // A constant key needs one entry only.
        let constant = evaluate_constant(&key);
        let constant = constant.as_ref().and_then(|literal| literal.try_as_str());
        let pairs = pairs.iter().filter(|pair| constant.is_none_or(|key| key == Some(&pair.0)));
        let map: String = pairs.flat_map(|(key, value)| [key, "\0", value, "\0"]).collect();
        Ok(Typed::new(LOOK_UP.call(vec![key, lit(map)]), TEXT))
    }

    fn concatenate_texts(&self, parts: impl IntoIterator<Item = Typed>) -> Result<Expr> {
        let append_part =
            |text, part| self.apply_binary_operator(text, &BinaryOperator::StringConcat, part);
        Ok(parts.into_iter().try_fold(Typed::from_scalar(""), append_part)?.expression)
    }

    /// Returns the set of records `(x, n)` of each element of `array` and its position.
    fn expand_array(&self, array: &Typed) -> Result<Typed> {
        if !array
            .sql_type
            .find_element_type()
            .is_some_and(|element| element.to_arrow().is_integer())
        {
            return build_unsupported_error(format_args!(
                "_pg_expandarray of type {}",
                array.sql_type
            ));
        }
        let array = self.convert_value(array.clone(), SqlType::Array(ColumnType::BigInt))?;
        let position =
            self.call_function("generate_subscripts", vec![array.clone(), Typed::from_scalar(1)])?;
        let fields =
            self.build_array(vec![self.call_function("unnest", vec![array])?, position])?;
        Ok(Typed::new(fields.expression, RECORD))
    }
}
