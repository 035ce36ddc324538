//! Scalar functions: those whose result type depends on their arguments, and the choice among
//! the overloads of the others.

use arrow::datatypes::DataType;
use datafusion::common::{Result, ScalarValue};
use datafusion::execution::FunctionRegistry;
use datafusion::logical_expr::{Expr, Operator, Volatility, cast, lit};
use itertools::Itertools;
use rumordb_types::ColumnType::{self, *};
use rumordb_types::schema::MAX_NUMERIC_PRECISION;

use super::call::fail_undefined_function;
use super::catalog::REGTYPE;
use super::coercion::{compute_conversion_cost, prepare_rounding};
use super::display_scale::derive_case_scale;
use super::expression::build_case;
use super::lower_bound::{copy_lower_bound, erase_lower_bound, has_mixed_lower_bounds};
use super::scope::Scope;
use super::tiny_floats::round_sum;
use super::typed::{BIGINT, DOUBLE_PRECISION, INTEGER, SqlType, TEXT, Typed};
use super::unused_operands::attach_operands;
use super::{Binder, build_unsupported_error};
use crate::functions::builtin::{Builtin, Implementation, list_overloads};
use crate::functions::decimal::find_decimal_size;
use crate::functions::internal::InternalFunction;
use crate::pg_type::UNKNOWN_OID;
use crate::sql_type::ROUNDED_NUMERIC_SCALE;
use crate::tokens::REVERSED_SUBSTRING;
use crate::volatility::number_call;
use crate::{PG_TYPES, wrap_error};

impl Binder<'_> {
    pub(super) fn call_function(&self, name: &str, arguments: Vec<Typed>) -> Result<Typed> {
        let texts: Option<Vec<_>> =
            arguments.iter().map(|argument| argument.as_text_literal().map(String::from)).collect();
        if let Some(value) =
            texts.and_then(|texts| self.resolver.evaluate_session_function(name, &texts))
        {
            let mut value = value.map_err(wrap_error)?;
            if matches!(name, "now" | "statement_timestamp") {
                value.text = self.fixed_time.borrow().clone().or(value.text);
            }
            return self.bind_expression(&value.into_literal(), &Scope::default());
        }
        let is_numeric = |value: &Typed| value.sql_type.to_arrow().is_decimal();
        if let Some(call) = self.call_temporal_function(name, &arguments)? {
            return Ok(call);
        }
        if let Some(call) = self.call_set_function(name, &arguments)? {
            return Ok(call);
        }
        match (name, &arguments[..]) {
            ("coalesce" | "greatest" | "least", [_, ..]) => self.select_argument(name, &arguments),
            ("nullif", [value, other]) => self.build_nullif(value.clone(), other.clone()),
            ("concat", [_, ..]) | ("concat_ws", [_, _, ..]) => {
                Ok(Typed::new(self.call_datafusion(name, self.format_arguments(arguments)?)?, TEXT))
            }
            ("format", [template, ..]) if template.sql_type.is_character() => {
                let texts = self.format_arguments(arguments)?;
                Ok(Typed::new(InternalFunction::Format.build_call(texts, &TEXT.to_arrow())?, TEXT))
            }

            ("num_nulls" | "num_nonnulls", [_, ..]) => {
                let test = if name == "num_nulls" { Expr::is_null } else { Expr::is_not_null };
                let terms = arguments
                    .into_iter()
                    .map(|value| cast(test(value.expression), DataType::Int32));
                Ok(Typed::new(
                    terms.tree_reduce(std::ops::Add::add).unwrap_or_default(),
                    SqlType::Scalar(Integer),
                ))
            }

            ("octet_length", [value]) if value.sql_type.is_blank_padded() => {
                let padded = self.format_arguments(arguments)?.remove(0);
                self.call_builtin(name, vec![Typed::new(padded, TEXT)])
            }
            // A parameter of type NUMERIC would round to its scale.
            ("to_char", [value, template]) if is_numeric(value) => {
                let digits = Typed::new(cast(value.expression.clone(), DataType::Utf8), TEXT);
                self.call_builtin("format_digits", vec![digits, template.clone()])
            }
            ("trim_scale", [value]) if value.sql_type.is_exact_number() => {
                Ok(self.convert_to_numeric(value.clone())?.trim_scale())
            }
            ("min_scale", [_]) => {
                self.call_function("scale", vec![self.call_function("trim_scale", arguments)?])
            }
            ("scale", [value]) if value.sql_type.is_exact_number() => Ok(build_case(
                vec![value.expression.clone().is_not_null()],
                vec![self.require_display_scale(value)?],
                SqlType::Scalar(Integer),
            )),
            ("pg_typeof", [value]) => {
                let oid = match value.sql_type {
                    SqlType::Unknown => UNKNOWN_OID,
                    known => known.to_oid(),
                };
                let operand = Some(value.expression.clone())
                    .filter(|operand| !matches!(operand, Expr::Literal(..) | Expr::Placeholder(_)));
                attach_operands(Typed::new(lit(i64::from(oid)), REGTYPE), Vec::from_iter(operand))
            }
            ("bool" | "float4" | "float8" | "int2" | "int4" | "int8" | "text", [value])
                if let Some(found) = PG_TYPES.iter().find(|known| known.name == name) =>
            {
                self.cast_value(value.clone(), found.column_type)
            }
            ("quote_literal" | "quote_nullable", [value]) if value.sql_type != TEXT => {
                self.call_function(name, vec![self.convert_value(value.clone(), TEXT)?])
            }
            // PostgreSQL's negation of the least INTEGER overflows, and it returns the whole text.
            ("right", [text, count])
                if compute_conversion_cost(count.sql_type, INTEGER).is_some() =>
            {
                let count = self.convert_value(count.clone(), INTEGER)?.expression;
                let count = build_case(
                    vec![count.clone().eq(lit(i32::MIN))],
                    vec![lit(i32::MAX), count],
                    INTEGER,
                );
                self.call_builtin(name, vec![text.clone(), count])
            }
            ("abs", [value]) if value.sql_type == SqlType::Unknown => {
                self.call_function(name, vec![self.convert_value(value.clone(), DOUBLE_PRECISION)?])
            }
            ("round" | "trunc" | "div", [value, other]) if value.sql_type == SqlType::Unknown => {
                self.call_function(
                    name,
                    vec![self.convert_to_numeric(value.clone())?, other.clone()],
                )
            }
            ("div", [value, divisor]) if divisor.sql_type == SqlType::Unknown => self
                .call_function(
                    name,
                    vec![value.clone(), self.convert_to_numeric(divisor.clone())?],
                ),
            (REVERSED_SUBSTRING, _) => build_unsupported_error(name),
            ("ceiling", _) => self.call_function("ceil", arguments),
            ("pow", _) => self.call_function("power", arguments),
            ("abs", [value]) if value.sql_type.to_arrow().is_numeric() => Ok(Typed::new(
                self.call_datafusion(name, vec![value.expression.clone()])?,
                value.sql_type.to_computed_type(),
            )
            .copy_scale(value)),
            ("mod", [left, right]) => {
                self.compute_arithmetic(left.clone(), Operator::Modulo, right.clone())
            }
            ("div", [left, right])
                if left.sql_type.is_exact_number() && right.sql_type.is_exact_number() =>
            {
                // A quotient is rounded, so the remainder is subtracted first.
                let left = self.convert_to_numeric(left.clone())?;
                let remainder =
                    self.compute_arithmetic(left.clone(), Operator::Modulo, right.clone())?;
                let multiple = self.compute_arithmetic(left, Operator::Minus, remainder)?;
                self.round_numeric(
                    "trunc",
                    self.compute_arithmetic(multiple, Operator::Divide, right.clone())?,
                    0,
                )
            }
            ("round" | "trunc" | "ceil" | "floor" | "sign", [value]) if is_numeric(value) => {
                self.round_numeric(name, value.clone(), 0)
            }
            ("round" | "trunc", [value, digits]) if value.sql_type.is_exact_number() => {
                match self.require_type(digits.clone(), BIGINT, name)?.as_literal() {
                    Some(&ScalarValue::Int64(Some(digits))) => {
                        self.round_numeric(name, self.convert_to_numeric(value.clone())?, digits)
                    }
                    Some(_) => self.convert_to_numeric(Typed::from_untyped(None)),
                    _ => build_unsupported_error(format_args!(
                        "{name} with a number of digits that is not constant"
                    )),
                }
            }
            ("sqrt" | "exp" | "ln" | "log" | "log10", [value]) if is_numeric(value) => {
                self.call_numeric_function(name, arguments)
            }
            ("power" | "log", [left, right])
                if arguments.iter().all(|value| {
                    value.sql_type.is_exact_number() || value.sql_type == SqlType::Unknown
                }) && (name == "log" || is_numeric(left) || is_numeric(right)) =>
            {
                self.call_numeric_function(name, arguments)
            }
            _ if let Some(call) = self.call_json_function(name, &arguments)? => Ok(call),
            _ if let Some(call) = self.call_regex_function(name, &arguments)? => Ok(call),
            _ if let Some(call) = self.call_array_function(name, &arguments)? => Ok(call),
            _ if let Some(call) = self.call_catalog_function(name, &arguments)? => Ok(call),
            _ => self.call_builtin(name, arguments),
        }
    }

    pub(super) fn call_datafusion(&self, name: &str, arguments: Vec<Expr>) -> Result<Expr> {
        let function = self.state.udf(name)?;
        if function.signature().volatility != Volatility::Volatile {
            return Ok(function.call(arguments));
        }
        self.name_count.update(|count| count + 1);
        Ok(number_call(function, self.name_count.get()).call(arguments))
    }

    fn build_nullif(&self, value: Typed, other: Typed) -> Result<Typed> {
        // The result has the type to which the operator `=` converts `value`.
        let value = self.resolve_unknown(value, other.sql_type)?;
        let value = match (value.sql_type, other.sql_type.to_arrow()) {
            (known, other) if known.is_exact_number() && other.is_decimal() => {
                self.convert_to_numeric(value)?
            }
            (known, other) if known.is_exact_number() && other.is_floating() => {
                self.convert_value(value, DOUBLE_PRECISION)?
            }
            (known, _) if known.is_blank_padded() && other.sql_type == TEXT => {
                self.convert_value(value, TEXT)?
            }
            // VARCHAR has no operator of its own.
            (SqlType::Scalar(Varchar { .. }), _) if other.sql_type.is_blank_padded() => {
                self.convert_value(value, SqlType::PaddedText)?
            }
            (SqlType::Scalar(Varchar { .. }), _) => Typed { sql_type: TEXT, ..value },
            _ => value,
        };
        if value.expression.is_volatile() {
            let (key, others) =
                self.build_comparable_keys(value.clone(), Operator::Eq, vec![other])?;
            if key != value.expression {
                return build_unsupported_error(
                    "nullif of a volatile value and a value of another type",
                );
            }
            return Ok(Typed::new(
                self.call_datafusion("nullif", [vec![key], others].concat())?,
                value.sql_type,
            ));
        }
        let is_equal = self.compare_values(value.clone(), Operator::Eq, other)?;
        let results =
            vec![lit(ScalarValue::try_from(value.sql_type.to_arrow())?), value.expression.clone()];
        Ok(build_case(vec![is_equal], results, value.sql_type).copy_scale(&value))
    }

    /// Binds `coalesce`, `greatest` or `least`.
    fn select_argument(&self, name: &str, arguments: &[Typed]) -> Result<Typed> {
        if has_mixed_lower_bounds(arguments) {
            let arrays = Vec::from_iter(arguments.iter().cloned().map(erase_lower_bound));
            if !has_mixed_lower_bounds(&arrays) {
                let selected = self.select_argument(name, &arrays)?;
                let mixed_type = SqlType::MixedBoundArray(selected.sql_type.to_oid());
                return copy_lower_bound(selected, mixed_type);
            }
        }
        let (values, sql_type) = self.unify_values(arguments.to_vec(), &name.to_uppercase())?;
        let select = |values| self.call_datafusion(name, values);
        // The optimizer repeats the operands of each call, so nested calls would grow exponentially.
        let list_operands = |value: &Expr| match value {
            Expr::ScalarFunction(call) if call.name() == "coalesce" => call.args.clone(),
            _ => vec![value.clone()],
        };
        let selected = match name {
            "coalesce" => select(values.iter().flat_map(list_operands).collect()),
            _ if sql_type.to_arrow().is_list() => {
                build_unsupported_error(format_args!("{name} of arrays"))
            }
            _ if sql_type.is_json() => {
                build_unsupported_error(format_args!("{name} of {sql_type}"))
            }
            // Equal values of these types can differ.
            _ if sql_type.needs_comparison_key() || sql_type.to_arrow().is_floating() => {
                let arguments = [vec![lit(name == "greatest")], values.clone()].concat();
                InternalFunction::FirstExtreme.build_call(arguments, &sql_type.to_arrow())
            }
            _ => select(values.clone()),
        }?;
        let is_selected = |value: Expr| {
            if name == "coalesce" { value.is_not_null() } else { value.eq(selected.clone()) }
        };
        Ok(Typed::new(selected.clone(), sql_type).attach_scale(arguments, |scales| {
            Some(derive_case_scale(values.into_iter().map(is_selected).collect(), scales))
        }))
    }

    /// Returns the text that a client would see for each of `arguments`.
    fn format_arguments(&self, arguments: Vec<Typed>) -> Result<Vec<Expr>> {
        let format_argument = |argument: Typed| match argument.sql_type {
            SqlType::Scalar(Boolean) => self.call_datafusion(
                "left",
                vec![self.convert_value(argument, TEXT)?.expression, lit(1i64)],
            ),
            _ => self.pad_characters(argument),
        };
        arguments.into_iter().map(format_argument).collect()
    }

    pub(super) fn call_builtin(&self, name: &str, arguments: Vec<Typed>) -> Result<Typed> {
        let types: Vec<_> = arguments.iter().map(|argument| argument.sql_type).collect();
        let compute_cost = |overload: &Builtin| {
            let costs = types
                .iter()
                .zip(overload.parameters)
                .map(|(source, target)| compute_conversion_cost(*source, SqlType::Scalar(*target)));
            costs.sum::<Option<u32>>().filter(|_| types.len() == overload.parameters.len())
        };
        let candidates =
            list_overloads(name).filter_map(|overload| Some((compute_cost(overload)?, overload)));
        let Some((_, overload)) = candidates.min_by_key(|candidate| candidate.0) else {
            return fail_undefined_function(name, &types);
        };
        let convert_argument = |(argument, target): (Typed, &ColumnType)| {
            Ok(self.convert_value(argument, SqlType::Scalar(*target))?.expression)
        };
        let arguments = arguments
            .into_iter()
            .zip(overload.parameters)
            .map(convert_argument)
            .collect::<Result<Vec<_>>>()?;
        let expression = match overload.implementation {
            Implementation::DataFusion(function_name) => {
                cast(self.call_datafusion(function_name, arguments)?, overload.result.to_arrow())
            }
            Implementation::Rows(_) | Implementation::Arrays(_) => {
                self.call_datafusion(&overload.format_internal_name(), arguments)?
            }
        };
        Ok(Typed::new(expression, SqlType::Scalar(overload.result)))
    }

    /// Rounds a NUMERIC to `digits` after the decimal point, in the way that `name` says.
    fn round_numeric(&self, name: &str, value: Typed, digits: i64) -> Result<Typed> {
        if digits.saturating_abs() > ROUNDED_NUMERIC_SCALE.into() {
            return build_unsupported_error(format_args!("{name} to {digits} digits"));
        }
        let scale = digits.max(0) as i8;
        let precision = find_decimal_size(&value.sql_type.to_arrow())
            .map_or(MAX_NUMERIC_PRECISION, |size| {
                (size.0 - size.1 as u8 + 1 + scale as u8).min(MAX_NUMERIC_PRECISION)
            });
        let result_type = DataType::Decimal128(precision, scale);
        let round = |operand| {
            let arguments = vec![operand, lit(name), lit(digits)];
            InternalFunction::RoundNumeric.build_call(arguments, &result_type)
        };
        let expression = match round_sum(&value.expression, &result_type, round)? {
            Some(rounded) => rounded,
            None => round(prepare_rounding(value.expression, scale)?)?,
        };
        Ok(Typed::new(expression, SqlType::from_arrow(&result_type).to_numeric_type(true)))
    }

    pub(super) fn call_numeric_function(&self, name: &str, arguments: Vec<Typed>) -> Result<Typed> {
        let operands: Vec<_> = arguments
            .into_iter()
            .map(|argument| self.convert_to_numeric(argument))
            .try_collect()?;
        let functions = [InternalFunction::NumericFunction, InternalFunction::NumericFunctionScale];
        self.call_scaled_function(functions, vec![lit(name)], &operands)
    }
}
