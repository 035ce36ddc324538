//! The casts, operators and functions of `json` and `jsonb`, in terms of [their primitives](crate::functions::json).

use datafusion::common::Result;
use datafusion::logical_expr::{Expr, Operator, binary_expr, lit, when};
use datafusion::sql::sqlparser::ast::BinaryOperator;
use itertools::Itertools;
use rumordb_types::{ColumnType, SqlState};

use super::aggregate_call::AggregateOptions;
use super::call::fail_undefined_function;
use super::coercion::compute_conversion_cost;
use super::operator::fail_undefined_operator;
use super::typed::{BOOLEAN, INTEGER, JSON, JSONB, SqlType, TEXT, TIMESTAMP, TIMESTAMP_TZ, Typed};
use super::{Binder, build_unsupported_error, fail};
use crate::functions::json::{NULL_KEY, VALUE_SEPARATOR};

/// As in PostgreSQL.
const MAX_ARGUMENT_COUNT: usize = 100;
const TEXT_ARRAY: SqlType = SqlType::Array(ColumnType::Text);

/// Splits a function name, such as `jsonb_agg`, into its type and the rest.
pub(super) fn split_json_name(name: &str) -> Option<(SqlType, &str)> {
    match name.split_once('_')? {
        ("json", rest) => Some((JSON, rest)),
        ("jsonb", rest) => Some((JSONB, rest)),
        ("to", "json") => Some((JSON, "to")),
        ("to", "jsonb") => Some((JSONB, "to")),
        _ => None,
    }
}

fn append_text(left: Expr, right: Expr) -> Expr {
    binary_expr(left, Operator::StringConcat, right)
}

impl Binder<'_> {
    /// Converts `value` to `target`. One of their two different types is `json` or `jsonb`.
    pub(super) fn convert_json(&self, value: Typed, target: SqlType) -> Result<Typed> {
        let source = value.sql_type;
        match (source, target) {
            _ if matches!(value.expression, Expr::Placeholder(_)) => {
                self.convert_in_zone(value, target, self.time_zone.get())
            }
            (JSON, JSONB) => self.call_json_primitive("normalize_json", [value], JSONB),
            _ if source.is_json() && (target == JSON || target.is_character()) => {
                Ok(Typed::new(value.expression, target))
            }
            _ if source.is_character() => {
                let name = if target == JSON { "check_json" } else { "normalize_json" };
                self.call_json_primitive(name, [self.convert_value(value, TEXT)?], target)
            }
            (JSONB, _) if target == BOOLEAN || target.to_arrow().is_numeric() => {
                let arguments = [value, Typed::from_scalar(target.to_string())];
                let text = self.call_json_primitive("require_json_scalar", arguments, TEXT)?;
                match target.to_arrow().is_integer() {
                    true => self.convert_value(self.convert_to_numeric(text)?, target),
                    false => self.convert_value(text, target),
                }
            }
            _ => fail(SqlState::CANNOT_COERCE, format!("cannot cast type {source} to {target}")),
        }
    }

    /// Binds an operator other than a comparison, of which an operand is `json` or `jsonb`.
    pub(super) fn apply_json_operator(
        &self,
        left: Typed,
        operator: &BinaryOperator,
        right: Typed,
    ) -> Result<Typed> {
        let (symbol, json_type) = (operator.to_string(), left.sql_type);
        let accepts =
            |value: &Typed, target| compute_conversion_cost(value.sql_type, target).is_some();
        let are_binary = accepts(&left, JSONB) && accepts(&right, JSONB);
        let format_array = |array| self.convert_value(self.convert_value(array, TEXT_ARRAY)?, TEXT);
        let is_array = matches!(right.sql_type, SqlType::Unknown | TEXT_ARRAY);
        let selected = match symbol.as_str() {
            "->" | "->>" if json_type.is_json() && accepts(&right, TEXT) => {
                self.call_json_primitive("select_json_field", [left, right], json_type)?
            }
            "->" | "->>" if json_type.is_json() && accepts(&right, INTEGER) => {
                let arguments = [left, right, Typed::from_scalar(json_type == JSONB)];
                self.call_json_primitive("select_json_element", arguments, json_type)?
            }
            "#>" | "#>>" if json_type.is_json() && is_array => self.call_json_primitive(
                "select_json_path",
                [left, format_array(right)?],
                json_type,
            )?,
            "@>" | "<@" if are_binary => {
                let mut operands =
                    [self.convert_value(left, JSONB)?, self.convert_value(right, JSONB)?];
                operands.rotate_left((symbol == "<@").into());
                self.call_json_primitive("contains_json", operands, BOOLEAN)?
            }
            "?" if json_type == JSONB && accepts(&right, TEXT) => {
                self.call_json_primitive("has_json_key", [left, right], BOOLEAN)?
            }
            "?|" | "?&" if json_type == JSONB && is_array => {
                let arguments = [left, format_array(right)?, Typed::from_scalar(symbol == "?&")];
                self.call_json_primitive("has_json_keys", arguments, BOOLEAN)?
            }
            "||" if !are_binary => self.concatenate_values(left, right)?,
            "||" => {
                let operands =
                    [self.convert_value(left, JSONB)?, self.convert_value(right, JSONB)?];
                self.call_json_primitive("concatenate_json", operands, JSONB)?
            }
            "-" if json_type == JSONB && accepts(&right, TEXT) => {
                let key = self.convert_value(right, TEXT)?;
                // The result is NULL for a NULL key, and not for a NULL in an array of keys.
                let has_key = key.expression.clone().is_not_null();
                let keys = format_array(self.build_array(vec![key])?)?;
                let keys = Typed::new(when(has_key, keys.expression).end()?, TEXT);
                self.call_json_primitive("delete_json_keys", [left, keys], JSONB)?
            }
            "-" if json_type == JSONB && is_array => {
                self.call_json_primitive("delete_json_keys", [left, format_array(right)?], JSONB)?
            }
            "-" if json_type == JSONB && accepts(&right, INTEGER) => {
                self.call_json_primitive("delete_json_element", [left, right], JSONB)?
            }
            "#-" if json_type == JSONB && is_array => {
                self.call_json_primitive("delete_json_path", [left, format_array(right)?], JSONB)?
            }
            "@?" | "@@" if accepts(&left, JSONB) => {
                return build_unsupported_error(format_args!("the operator {symbol} of jsonb"));
            }
            _ => return fail_undefined_operator(json_type, &symbol, right.sql_type),
        };
        if symbol.ends_with(">>") { self.unquote_json(selected) } else { Ok(selected) }
    }

    /// Binds a call if `name` is a supported scalar or set-returning function of these types.
    pub(super) fn call_json_function(
        &self,
        name: &str,
        arguments: &[Typed],
    ) -> Result<Option<Typed>> {
        let Some((json_type, operation)) = split_json_name(name) else { return Ok(None) };
        let fail_undefined = || {
            fail_undefined_function(
                name,
                &arguments.iter().map(|value| value.sql_type).collect_vec(),
            )
        };
        let get_operand = || match compute_conversion_cost(arguments[0].sql_type, json_type) {
            Some(_) => self.convert_value(arguments[0].clone(), json_type),
            None => fail_undefined(),
        };
        if arguments.len() > MAX_ARGUMENT_COUNT {
            let message =
                format!("cannot pass more than {MAX_ARGUMENT_COUNT} arguments to a function");
            return fail(SqlState(*b"54023"), message);
        }
        let result = match (operation, arguments) {
            ("to", [value]) => self.finish_json(self.format_json(value.clone())?, json_type)?,
            ("typeof", [_]) => self.call_json_primitive("classify_json", [get_operand()?], TEXT)?,
            ("array_length", [_]) => {
                self.call_json_primitive("count_json_elements", [get_operand()?], INTEGER)?
            }
            ("extract_path" | "extract_path_text", [_, path @ ..]) if !path.is_empty() => {
                let convert_step = |step: &Typed| {
                    Ok(Typed::new(self.require_type(step.clone(), TEXT, name)?, TEXT))
                };
                let path =
                    self.build_array(path.iter().map(convert_step).collect::<Result<_>>()?)?;
                self.apply_json_operator(get_operand()?, &BinaryOperator::HashArrow, path)?
            }
            ("array_elements" | "array_elements_text", [_]) => {
                self.unnest_json("list_json_elements", get_operand()?)?
            }
            ("object_keys", [_]) => {
                self.unquote_json(self.unnest_json("list_json_keys", get_operand()?)?)?
            }
            ("set", [_, path, value, may_create @ ..])
                if json_type == JSONB && may_create.len() <= 1 =>
            {
                let convert = |value: &Typed, target| {
                    Result::<_>::Ok(Typed::new(
                        self.require_type(value.clone(), target, name)?,
                        target,
                    ))
                };
                let may_create = may_create.first().cloned().unwrap_or(Typed::from_scalar(true));
                let path = self.convert_value(convert(path, TEXT_ARRAY)?, TEXT)?;
                let arguments =
                    [get_operand()?, path, convert(value, JSONB)?, convert(&may_create, BOOLEAN)?];
                self.call_json_primitive("set_json_path", arguments, JSONB)?
            }
            ("build_array", _) => {
                let elements = arguments.iter().map(|value| self.format_member(None, value));
                self.enclose_members(["[", "]"], elements.try_collect()?, json_type)?
            }
            ("build_object", _) if arguments.len().is_multiple_of(2) => {
                let fields = arguments.iter().tuples();
                let fields = fields.map(|(key, value)| self.format_member(Some(key), value));
                self.enclose_members(["{", "}"], fields.try_collect()?, json_type)?
            }
            ("build_object", _) => {
                let message = format!("{name} needs an even number of arguments");
                return fail(SqlState::INVALID_PARAMETER_VALUE, message);
            }
            _ => return Ok(None),
        };
        Ok(Some(if name.ends_with("_text") { self.unquote_json(result)? } else { result }))
    }

    /// Binds `json_agg`, `json_object_agg`, or the same for `jsonb`.
    pub(super) fn build_json_aggregate(
        &self,
        json_type: SqlType,
        key: Option<&Typed>,
        value: &Typed,
        options: &AggregateOptions,
    ) -> Result<Typed> {
        if options.is_distinct {
            return build_unsupported_error("a JSON aggregate with DISTINCT");
        }
        let arguments =
            vec![Typed::new(self.format_member(key, value)?, TEXT), Typed::from_scalar(", ")];
        let members = self.call_aggregate("string_agg", arguments, options)?.expression;
        let brackets = if key.is_some() { ["{ ", " }"] } else { ["[", "]"] };
        self.enclose_members(brackets, vec![members], json_type)
    }

    fn call_json_primitive<const N: usize>(
        &self,
        name: &str,
        arguments: [Typed; N],
        result_type: SqlType,
    ) -> Result<Typed> {
        let arguments = arguments.map(|argument| match argument.sql_type.is_json() {
            true => Typed::new(argument.expression, TEXT),
            false => argument,
        });
        Ok(Typed::new(self.call_builtin(name, arguments.into())?.expression, result_type))
    }

    fn unquote_json(&self, value: Typed) -> Result<Typed> {
        self.call_json_primitive("unquote_json", [value], TEXT)
    }

    /// Returns the set of the members that the primitive `name` lists for `value`.
    fn unnest_json(&self, name: &str, value: Typed) -> Result<Typed> {
        let json_type = value.sql_type;
        let members = self.call_json_primitive(name, [value], TEXT)?;
        let arguments = vec![members, Typed::from_scalar(VALUE_SEPARATOR)];
        Ok(Typed::new(self.call_function("string_to_table", arguments)?.expression, json_type))
    }

    /// Returns the JSON text of `value`, or NULL.
    fn format_json(&self, value: Typed) -> Result<Expr> {
        let source = value.sql_type;
        if source.find_element_type().is_some() {
            return build_unsupported_error(format_args!(
                "the conversion of type {source} to JSON"
            ));
        }
        let text = Typed::new(self.pad_characters(value)?, TEXT);
        let replace_pattern = |text: Typed, pattern: &str, replacement: &str| {
            let arguments =
                vec![text, Typed::from_scalar(pattern), Typed::from_scalar(replacement)];
            self.call_function("regexp_replace", arguments)
        };
        let is_number = source.to_arrow().is_numeric() && !matches!(source, SqlType::Catalog(_));
        let formatted = match source {
            _ if source.to_arrow().is_floating() => {
                replace_pattern(text, "^(NaN|-?Infinity)$", "\"\\1\"")?
            }
            _ if is_number || source == BOOLEAN || source.is_json() => text,
            TIMESTAMP | TIMESTAMP_TZ => {
                let text = replace_pattern(text, "(:[0-9.]+[-+][0-9]{2})$", "\\1:00")?;
                self.call_function("quote_json", vec![replace_pattern(text, " ", "T")?])?
            }
            _ => self.call_function("quote_json", vec![text])?,
        };
        Ok(formatted.expression)
    }

    /// Returns the text of an element of an array, or with a `key` of a field of an object.
    fn format_member(&self, key: Option<&Typed>, value: &Typed) -> Result<Expr> {
        let value =
            self.call_datafusion("coalesce", vec![self.format_json(value.clone())?, lit("null")])?;
        let Some(key) = key else { return Ok(value) };
        if key.sql_type.is_json() {
            let message = "the key of a JSON object must be a scalar, not json";
            return fail(SqlState::INVALID_PARAMETER_VALUE, message);
        }
        let name = self.unquote_json(Typed::new(self.format_json(key.clone())?, JSON))?;
        let key = self.call_function("quote_json", vec![name])?.expression;
        let key = self.call_datafusion("coalesce", vec![key, lit(NULL_KEY)])?;
        self.call_datafusion("concat", vec![key, lit(" : "), value])
    }

    /// Returns the array or object of `members`. Only one alone can be NULL, and then the result is.
    fn enclose_members(
        &self,
        [opening, closing]: [&str; 2],
        members: Vec<Expr>,
        json_type: SqlType,
    ) -> Result<Typed> {
        let members = match &members[..] {
            [] => lit(""),
            [member] => member.clone(),
            _ => self.call_datafusion("concat_ws", [vec![lit(", ")], members].concat())?,
        };
        let mut text =
            Typed::new(append_text(append_text(lit(opening), members), lit(closing)), TEXT);
        if opening != "[" {
            text = self.call_json_primitive("check_json_keys", [text], TEXT)?;
        }
        self.finish_json(text.expression, json_type)
    }

    fn finish_json(&self, text: Expr, json_type: SqlType) -> Result<Typed> {
        super::check_expression_size(&text)?;
        self.convert_value(Typed::new(text, JSON), json_type)
    }
}
