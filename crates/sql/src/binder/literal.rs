//! Literals, parameters and explicit casts.

use std::sync::Arc;

use arrow::datatypes::{DataType, Field};
use bigdecimal::ToPrimitive;
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::expr::Placeholder;
use datafusion::logical_expr::simplify::SimplifyContext;
use datafusion::logical_expr::{Expr, Operator, cast, lit};
use datafusion::optimizer::simplify_expressions::ExprSimplifier;
use datafusion::sql::sqlparser::ast::{self, ArrayElemTypeDef};
use rumordb_types::ColumnType;
use rumordb_types::schema::MAX_NUMERIC_PRECISION;

use super::coercion::cast_literal;
use super::scope::Scope;
use super::temporal_call::MIDNIGHT;
use super::typed::{SqlType, TEXT, Typed};
use super::{Binder, build_unsupported_error};
use crate::functions::internal::InternalFunction;
use crate::parameters::{build_undefined_error, find_parameter_index};
use crate::sql_type::{ROUNDED_NUMERIC, split_time_precision};
use crate::text::number::{parse_big_decimal, round_to_scale};
use crate::{TimeZone, convert_sql_type, resolve_type_oid, wrap_error};

/// Returns the NUMERIC with the digits and the scale of `text`.
pub(super) fn build_numeric_literal(text: &str) -> Result<Typed> {
    let value = parse_big_decimal(text).map_err(|error| {
        wrap_error(error.describe_error(ColumnType::UnconstrainedNumeric, text))
    })?;
    let scale = value.fractional_digit_count().max(0);
    let precision = (value.digits() as i64 + scale - value.fractional_digit_count()).max(scale);
    if precision <= MAX_NUMERIC_PRECISION.into() {
        let unscaled = round_to_scale(&value, scale as i8).to_i128();
        return Ok(Typed::from_scalar(ScalarValue::Decimal128(
            unscaled,
            precision as u8,
            scale as i8,
        )));
    }
    let literal = Typed::from_scalar(cast_literal(&text.into(), &ROUNDED_NUMERIC, TimeZone::UTC)?);
    Ok(literal.attach_scale([], |_| i32::try_from(scale).ok().map(lit)))
}

/// Returns `text` as an INTEGER, a BIGINT or a NUMERIC, whichever holds it first.
pub(super) fn build_number_literal(text: &str) -> Result<Typed> {
    match text.parse::<i64>() {
        Ok(value) => Ok(i32::try_from(value).map_or(Typed::from_scalar(value), Typed::from_scalar)),
        Err(_) => build_numeric_literal(text),
    }
}

/// Returns the value of `expression`, if it is constant and its evaluation succeeds.
pub(super) fn evaluate_constant(expression: &Expr) -> Option<ScalarValue> {
    let simplified = ExprSimplifier::new(SimplifyContext::default()).simplify(expression.clone());
    simplified.ok()?.as_literal().cloned()
}

/// Returns the type of a cast to `data_type`.
pub(super) fn resolve_type_name(data_type: &ast::DataType) -> Result<SqlType> {
    match (data_type, SqlType::from_oid(resolve_type_oid(data_type).map_err(wrap_error)?)) {
        (_, found @ SqlType::Catalog(_)) => Ok(found),
        (
            ast::DataType::Array(
                ArrayElemTypeDef::SquareBracket(element, _)
                | ArrayElemTypeDef::Qualified(element, _),
            ),
            _,
        ) => convert_sql_type(element).map(SqlType::Array),
        _ => convert_sql_type(data_type).map(SqlType::Scalar),
    }
    .map_err(wrap_error)
}

/// Returns whether `data_type` is CHAR without a length.
pub(super) fn is_bpchar(data_type: &ast::DataType) -> bool {
    data_type.to_string().trim_start_matches("pg_catalog.").eq_ignore_ascii_case("bpchar")
}

impl Binder<'_> {
    pub(super) fn bind_literal(&self, expression: &ast::Expr, value: &ast::Value) -> Result<Typed> {
        if let Some(index) = find_parameter_index(expression) {
            return self.bind_parameter(expression, index.map_err(wrap_error)?);
        }
        match value {
            ast::Value::Number(text, _) => build_number_literal(text),
            ast::Value::Boolean(value) => Ok(Typed::from_scalar(*value)),
            ast::Value::Null => Ok(Typed::from_untyped(None)),
            ast::Value::NationalStringLiteral(text) => {
                self.convert_value(Typed::from_untyped(Some(text.clone())), SqlType::PaddedText)
            }
            ast::Value::HexStringLiteral(_) | ast::Value::SingleQuotedByteStringLiteral(_) => {
                build_unsupported_error("a bit string")
            }
            _ => value.clone().into_string().map_or_else(
                || build_unsupported_error(value),
                |text| Ok(Typed::from_untyped(Some(text))),
            ),
        }
    }

    fn bind_parameter(&self, expression: &ast::Expr, index: usize) -> Result<Typed> {
        let mut types = self
            .parameter_types
            .as_ref()
            .ok_or_else(|| wrap_error(build_undefined_error(expression)))?
            .borrow_mut();
        let parameter_count = types.len().max(index + 1);
        types.resize(parameter_count, None);
        Ok(match types[index] {
            Some(oid) => {
                let sql_type = SqlType::from_oid(oid);
                Typed::new(lit(ScalarValue::try_from(sql_type.to_arrow())?), sql_type)
            }
            None => {
                let field = Arc::new(Field::new("", DataType::Utf8, true));
                Typed::new(
                    Expr::Placeholder(Placeholder::new_with_field(index.to_string(), Some(field))),
                    SqlType::Unknown,
                )
            }
        })
    }

    pub(super) fn bind_interval(&self, interval: &ast::Interval, scope: &Scope) -> Result<Typed> {
        use ast::DateTimeField::{Day, Hour, Minute, Month, Second, Year};
        let value = self.bind_expression(&interval.value, scope)?;
        let text = match (value.as_text_literal(), &interval.leading_field, &interval.last_field) {
            (Some(text), None, None) => text.to_owned(),
            (Some(text), Some(unit @ (Year | Month | Day | Hour | Minute | Second)), None)
                if text.parse::<i64>().is_ok() =>
            {
                format!("{text} {unit}")
            }
            _ => return build_unsupported_error(interval),
        };
        self.convert_value(Typed::from_untyped(Some(text)), SqlType::Scalar(ColumnType::Interval))
    }

    pub(super) fn bind_cast(
        &self,
        operand: &ast::Expr,
        data_type: &ast::DataType,
        scope: &Scope,
    ) -> Result<Typed> {
        if let (full_type, Some(precision)) = split_time_precision(data_type) {
            return self.round_seconds(self.bind_cast(operand, &full_type, scope)?, precision);
        }
        if is_bpchar(data_type) {
            return self.convert_value(self.bind_expression(operand, scope)?, SqlType::PaddedText);
        }
        let target = resolve_type_name(data_type)?;
        if let ast::DataType::Array(_) = data_type {
            return self.bind_array_cast(operand, target, scope);
        }
        if let Some(integer) = self.bind_bit_cast(operand, target, scope)? {
            return Ok(integer);
        }
        let value =
            match operand {
                // The range of a floating-point type exceeds that of NUMERIC here.
                ast::Expr::Value(ast::ValueWithSpan {
                    value: ast::Value::Number(text, _), ..
                }) if target.to_arrow().is_floating() => Typed::from_untyped(Some(text.clone())),
                // Only a floating-point type holds the year of an infinite timestamp.
                ast::Expr::Extract { field, expr, .. } if target.to_arrow().is_floating() => {
                    self.bind_extraction("date_part", field, expr, scope)?
                }
                ast::Expr::Nested(inner) if matches!(**inner, ast::Expr::Extract { .. }) => {
                    return self.bind_cast(inner, data_type, scope);
                }
                _ => self.bind_expression(operand, scope)?,
            };
        // A column and its cast to another character or NUMERIC type are two keys of grouping sets.
        let data_type = value.sql_type.to_arrow();
        if scope.has_grouping_sets
            && value.sql_type != target
            && (data_type.is_string()
                || matches!(value.sql_type, SqlType::Scalar(ColumnType::Numeric { .. })))
            && value.expression.any_column_refs()
        {
            return self.cast_to_type(value.map_expression(|key| cast(key, data_type)), target);
        }
        self.cast_to_type(value, target)
    }

    /// Binds `TRY_CAST(operand AS data_type)`, which is NULL for a text that is no value of that type.
    pub(super) fn bind_try_cast(
        &self,
        operand: &ast::Expr,
        data_type: &ast::DataType,
        scope: &Scope,
    ) -> Result<Typed> {
        let value = self.bind_expression(operand, scope)?;
        let target = match crate::convert_sql_type(data_type).map_err(crate::wrap_error)? {
            _ if !value.sql_type.is_character() => {
                return super::build_unsupported_error(format_args!(
                    "TRY_CAST of type {}",
                    value.sql_type
                ));
            }
            column_type if column_type.is_json() => {
                return super::build_unsupported_error(format_args!("TRY_CAST to {column_type}"));
            }
            column_type if column_type.to_arrow().is_string() => {
                return self.cast_value(value, column_type);
            }
            ColumnType::UnconstrainedNumeric => SqlType::RoundedNumeric,
            column_type => SqlType::Scalar(column_type),
        };
        let text = self.convert_value(value, super::typed::TEXT)?.expression;
        let arguments =
            vec![text, super::temporal_call::build_zone_literal(self.time_zone.get()).expression];
        Ok(Typed::new(InternalFunction::TryCast.build_call(arguments, &target.to_arrow())?, target))
    }

    pub(super) fn cast_to_type(&self, value: Typed, target: SqlType) -> Result<Typed> {
        match target {
            SqlType::Scalar(column_type) => self.cast_value(value, column_type),
            _ => self.convert_value(value, target),
        }
    }

    pub(super) fn cast_value(&self, value: Typed, column_type: ColumnType) -> Result<Typed> {
        let target = SqlType::Scalar(column_type);
        let (ColumnType::Char { length } | ColumnType::Varchar { max_length: Some(length) }) =
            column_type
        else {
            return match (value.sql_type.to_column_type(), column_type) {
                (_, ColumnType::UnconstrainedNumeric) => self.convert_to_numeric(value),
                (ColumnType::Time, ColumnType::Interval) => {
                    self.compute_arithmetic(value, Operator::Minus, Typed::from_scalar(MIDNIGHT))
                }
                (ColumnType::Interval, ColumnType::Time) => {
                    self.compute_arithmetic(value, Operator::Plus, Typed::from_scalar(MIDNIGHT))
                }
                (_, ColumnType::Bytea) if value.sql_type.is_blank_padded() => {
                    self.convert_value(Typed::new(self.pad_characters(value)?, TEXT), target)
                }
                _ => self.convert_value(value, target),
            };
        };
        let text = self.convert_value(value, TEXT)?.expression;
        let truncated = self.call_datafusion("left", vec![text, lit(i64::from(length))])?;
        let is_padded = matches!(column_type, ColumnType::Char { .. });
        Ok(Typed::new(
            if is_padded { self.call_datafusion("rtrim", vec![truncated])? } else { truncated },
            target,
        ))
    }
}
