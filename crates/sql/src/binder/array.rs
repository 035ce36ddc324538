//! One-dimensional arrays: constructors, casts, subscripts, `ANY` and functions.

use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::{Expr, ExprFunctionExt, Operator, cast, lit, when};
use datafusion::sql::sqlparser::ast::{
    self, AccessExpr, ArrayElemTypeDef, BinaryOperator, Subscript,
};
use rumordb_types::{ColumnType, SqlState};

use super::catalog::has_output_function;
use super::coercion::find_common_type;
use super::comparison::convert_comparison_operator;
use super::literal::{is_bpchar, resolve_type_name};
use super::long_array::LongArray;
use super::lower_bound::{copy_lower_bound, erase_lower_bound, require_first_subscript};
use super::naming::normalize_identifier;
use super::operator::fail_undefined_operator;
use super::scope::{Relation, Scope};
use super::subquery::split_sort;
use super::typed::{BIGINT, BOOLEAN, INTEGER, INTERVAL, SqlType, TEXT, Typed};
use super::{Binder, build_unsupported_error, fail};
use crate::functions::internal::InternalFunction;
use crate::functions::sorted_list::build_list_call;
use crate::text::array::parse_elements;
use crate::{PgType, wrap_error};

/// Returns the type of the arrays of `element_type`.
pub(super) fn find_array_type(element_type: SqlType) -> Result<SqlType> {
    match (element_type, PgType::find_by_oid(element_type.to_oid())) {
        (SqlType::Unknown | SqlType::Scalar(_) | SqlType::Numeric { .. }, _)
            if !element_type.is_json() =>
        {
            Ok(SqlType::Array(element_type.to_column_type()))
        }
        (SqlType::Catalog(_), Some((found, false)))
            if found.array_oid != 0 && !has_output_function(element_type) =>
        {
            Ok(SqlType::Catalog(found.array_oid))
        }
        _ => build_unsupported_error(format_args!("an array of type {element_type}")),
    }
}

/// Returns whether Arrow compares the elements of the array type `sql_type` as PostgreSQL does.
pub(super) fn has_comparable_elements(sql_type: SqlType) -> bool {
    let element_type = sql_type.find_element_type();
    element_type.is_some_and(|element| element != INTERVAL && !element.to_arrow().is_floating())
}

/// Refuses the text of an array of `sql_type` if that depends on the scales of its elements.
pub(super) fn reject_variable_elements(sql_type: SqlType) -> Result<()> {
    if sql_type.find_element_type().is_some_and(SqlType::has_variable_scale) {
        return build_unsupported_error("the text of a numeric[] with fractional digits");
    }
    Ok(())
}

/// Returns the type to which a cast to the array type `data_type` converts each element.
pub(super) fn resolve_element_type(data_type: &ast::DataType) -> Result<SqlType> {
    match data_type {
        ast::DataType::Array(
            ArrayElemTypeDef::SquareBracket(element, _) | ArrayElemTypeDef::Qualified(element, _),
        ) if is_bpchar(element) => Ok(SqlType::PaddedText),
        _ => resolve_type_name(data_type).map(get_cast_element_type),
    }
}

/// Returns the type to which a cast to `array_type` converts each element.
fn get_cast_element_type(array_type: SqlType) -> SqlType {
    match array_type {
        SqlType::Array(column_type) => SqlType::Scalar(column_type),
        _ => array_type.find_element_type().unwrap_or(TEXT),
    }
}

fn require_element_type(array: &Typed) -> Result<SqlType> {
    let message = || format!("type {} is not an array", array.sql_type);
    array
        .sql_type
        .find_element_type()
        .map_or_else(|| fail(SqlState::DATATYPE_MISMATCH, message()), Ok)
}

fn build_call(name: &str, arguments: Vec<Expr>, result_type: SqlType) -> Result<Typed> {
    let arguments = [lit(name)].into_iter().chain(arguments).collect();
    let call = InternalFunction::ArrayFunction.build_call(arguments, &result_type.to_arrow())?;
    Ok(Typed::new(call, result_type))
}

/// Pads each element of the `CHAR(length)` array in `array` with spaces, as its text form does.
pub(super) fn pad_elements(array: Expr, length: i64) -> Result<Typed> {
    build_call("pad_elements", vec![array, lit(length)], SqlType::Array(ColumnType::Text))
}

impl Binder<'_> {
    /// Returns the elements of `ARRAY[...]`, of an array literal, or of a cast of either. Returns
    /// `None` for any other expression.
    pub(super) fn bind_array_elements(
        &self,
        array: &ast::Expr,
        scope: &Scope,
    ) -> Result<Option<Vec<Typed>>> {
        match array {
            ast::Expr::Nested(inner) => self.bind_array_elements(inner, scope),
            ast::Expr::Array(array) => {
                let elements = self.bind_expressions(&array.elem, scope)?;
                if elements.iter().any(|element| element.sql_type.to_arrow().is_list()) {
                    return build_unsupported_error("an array with several dimensions");
                }
                if array.named {
                    Ok(Some(elements))
                } else {
                    self.widen_elements(elements).map(Some)
                }
            }
            ast::Expr::Cast { expr, data_type: data_type @ ast::DataType::Array(_), .. } => {
                self.bind_cast_elements(expr, resolve_element_type(data_type)?, scope)
            }
            ast::Expr::Value(literal) if let Some(text) = literal.value.clone().into_string() => {
                let elements = parse_elements(&text).map_err(wrap_error)?;
                Ok(Some(elements.into_iter().map(Typed::from_untyped).collect()))
            }
            _ => Ok(None),
        }
    }

    /// Converts `elements` to their common type if that is a float or a time. Any other common type
    /// changes no value, and need not have an array type.
    fn widen_elements(&self, elements: Vec<Typed>) -> Result<Vec<Typed>> {
        let mut types = elements.iter().map(|element| element.sql_type);
        match types.try_fold(SqlType::Unknown, find_common_type) {
            Some(common) if common.to_arrow().is_floating() || common.to_arrow().is_temporal() => {
                let (values, common) = self.unify_values(elements, "ARRAY")?;
                Ok(values.into_iter().map(|value| Typed::new(value, common)).collect())
            }
            _ => Ok(elements),
        }
    }

    pub(super) fn bind_array_cast(
        &self,
        operand: &ast::Expr,
        target: SqlType,
        scope: &Scope,
    ) -> Result<Typed> {
        if let Some(array) = LongArray::match_expression(operand)? {
            return self.build_long_array(&array.add_cast(get_cast_element_type(target)));
        }
        match self.bind_cast_elements(operand, get_cast_element_type(target), scope)? {
            Some(elements) if elements.is_empty() => self.build_empty_array(target),
            Some(elements) => self.build_array(elements),
            None if matches!(
                target,
                SqlType::Array(
                    ColumnType::Char { .. } | ColumnType::Varchar { max_length: Some(_) }
                )
            ) =>
            {
                build_unsupported_error(
                    "a cast of a computed array to a character type with a length",
                )
            }
            None => {
                let value = self.bind_expression(operand, scope)?;
                let source_type = value.sql_type;
                copy_lower_bound(self.convert_value(erase_lower_bound(value), target)?, source_type)
            }
        }
    }

    pub(super) fn build_array(&self, elements: Vec<Typed>) -> Result<Typed> {
        let elements = elements.into_iter().map(|element| self.format_type_name(element));
        let (expressions, element_type) =
            self.unify_values(elements.collect::<Result<_>>()?, "ARRAY")?;
        if expressions.is_empty() {
            return fail(SqlState(*b"42P18"), "cannot determine type of empty array");
        }
        Ok(Typed::new(
            self.call_datafusion("make_array", expressions)?,
            find_array_type(element_type)?,
        ))
    }

    /// Binds `ARRAY(query)`.
    pub(super) fn bind_array_subquery(&self, query: &ast::Query, scope: &Scope) -> Result<Typed> {
        let Relation { plan, columns } = self.bind_query(query, scope)?.apply_alias(None)?;
        let [column] = &columns[..] else {
            return fail(SqlState::SYNTAX_ERROR, "subquery must return only one column");
        };
        let (array_type, (input, order)) =
            (find_array_type(column.value.sql_type)?, split_sort(&plan));
        let elements = build_list_call(column.value.expression.clone()).order_by(order).build()?;
        let arrays = vec![
            self.aggregate_subquery(input, elements)?,
            self.build_empty_array(array_type)?.expression,
        ];
        Ok(Typed::new(self.call_datafusion("coalesce", arrays)?, array_type))
    }

    /// Binds `root` followed by subscripts and field names.
    pub(super) fn bind_access(
        &self,
        root: &ast::Expr,
        chain: &[AccessExpr],
        scope: &Scope,
    ) -> Result<Typed> {
        /// The recursion below has a level for each.
        const MAX_ACCESS_COUNT: usize = 50;
        if chain.len() > MAX_ACCESS_COUNT {
            let message = format!(
                "statement exceeds the limit of {MAX_ACCESS_COUNT} consecutive subscripts and fields"
            );
            return fail(SqlState::STATEMENT_TOO_COMPLEX, message);
        }
        match (root, chain) {
            (_, []) => self.bind_expression(root, scope),
            (ast::Expr::Identifier(table), [AccessExpr::Dot(ast::Expr::Identifier(column))]) => {
                scope.resolve_column(
                    Some(&normalize_identifier(table)),
                    &normalize_identifier(column),
                )
            }
            (_, [rest @ .., AccessExpr::Dot(ast::Expr::Identifier(field))]) => self
                .select_field(self.bind_access(root, rest, scope)?, &normalize_identifier(field)),
            (_, [rest @ .., AccessExpr::Subscript(Subscript::Index { index })])
                if !matches!(rest.last(), Some(AccessExpr::Subscript(_))) =>
            {
                let (value, index) =
                    (self.bind_access(root, rest, scope)?, self.bind_expression(index, scope)?);
                self.select_name_character(&value, &index)?
                    .map_or_else(|| self.select_element(value, index), Ok)
            }
            (
                _,
                [
                    rest @ ..,
                    AccessExpr::Subscript(Subscript::Slice {
                        lower_bound,
                        upper_bound,
                        stride: None,
                    }),
                ],
            ) if !matches!(rest.last(), Some(AccessExpr::Subscript(_))) => {
                let array = self.bind_access(root, rest, scope)?;
                let first = require_first_subscript(&array)?;
                let Typed { expression, sql_type, .. } = erase_lower_bound(array);
                if sql_type.find_element_type().is_none()
                    || sql_type.get_first_subscript() != Some(1)
                {
                    return build_unsupported_error("a slice of this type");
                }
                let bind_bound = |bound: &Option<ast::Expr>, default: i32| {
                    let Some(bound) = bound else { return Ok(lit(default)) };
                    let bound = self.convert_value(self.bind_expression(bound, scope)?, INTEGER)?;
                    let bound = bound.expression;
                    match first {
                        1 => Ok(bound),
                        _ => when(bound.clone().eq(lit(i32::MAX)), lit(i32::MAX))
                            .otherwise(bound + lit(1)),
                    }
                };
                build_call(
                    "slice",
                    vec![
                        expression,
                        bind_bound(lower_bound, 1)?,
                        bind_bound(upper_bound, i32::MAX)?,
                    ],
                    sql_type,
                )
            }
            (_, [.., other]) => {
                build_unsupported_error(format_args!("the subscript or field {other}"))
            }
        }
    }

    /// Binds `value operator ANY (array)`, or `ALL` if `is_all`, for a computed `array`.
    pub(super) fn compare_with_array(
        &self,
        value: Typed,
        operator: &BinaryOperator,
        array: Typed,
        is_all: bool,
    ) -> Result<Expr> {
        let parameter_type = find_array_type(value.sql_type);
        let parameter_type =
            parameter_type.unwrap_or(SqlType::Array(value.sql_type.to_column_type()));
        let array = match array.sql_type {
            SqlType::Unknown => self.convert_value(array, parameter_type)?,
            _ => array,
        };
        if array.expression.as_literal().is_some_and(|literal| literal.is_null()) {
            let null =
                self.convert_value(Typed::from_untyped(None), require_element_type(&array)?)?;
            return self.require_boolean(self.apply_binary_operator(value, operator, null)?, "ANY");
        }
        // ALL is the negation of an ANY.
        let comparison = convert_comparison_operator(operator);
        let accepted =
            match if is_all { comparison.and_then(|known| known.negate()) } else { comparison } {
                Some(Operator::NotEq) => "<>".to_owned(),
                Some(comparison) => comparison.to_string(),
                None => {
                    return build_unsupported_error(format_args!(
                        "the operator {operator} with a computed array"
                    ));
                }
            };
        let (array, value) = self.unify_with_element(array, value)?;
        let has_match =
            build_call("compare_any", vec![array, value, lit(accepted)], BOOLEAN)?.expression;
        Ok(if is_all { !has_match } else { has_match })
    }

    /// Binds `left || right`, of which at least one is an array.
    pub(super) fn concatenate_arrays(&self, left: Typed, right: Typed) -> Result<Typed> {
        let is_array = |known: SqlType| known == SqlType::Unknown || known.to_arrow().is_list();
        let first_array_type = if is_array(left.sql_type) { left.sql_type } else { right.sql_type };
        // The result would have the lower bound of `right` only if `left` is empty.
        if first_array_type.get_first_subscript() > right.sql_type.get_first_subscript() {
            return build_unsupported_error("appending an array with the lower bound 0");
        }
        let convert_operand = |operand: Typed| match is_array(operand.sql_type) {
            true => Ok(erase_lower_bound(operand)),
            false => self.build_array(vec![operand]),
        };
        let (arrays, array_type) =
            self.unify_values(vec![convert_operand(left)?, convert_operand(right)?], "||")?;
        copy_lower_bound(
            build_call("array_cat", arrays, array_type.to_base_type())?,
            first_array_type,
        )
    }

    /// Binds `left @> right` or `left && right`.
    pub(super) fn match_arrays(&self, left: Typed, symbol: &str, right: Typed) -> Result<Typed> {
        let (arrays, array_type) =
            self.unify_values([left, right].map(erase_lower_bound).into(), symbol)?;
        if !has_comparable_elements(array_type) {
            return build_unsupported_error(format_args!(
                "the operator {symbol} for type {array_type}"
            ));
        }
        build_call(symbol, arrays, BOOLEAN)
    }

    /// Binds a call if `name` is a function of arrays.
    pub(super) fn call_array_function(
        &self,
        name: &str,
        arguments: &[Typed],
    ) -> Result<Option<Typed>> {
        let require_texts = |values: &[Typed]| {
            let texts = values.iter().map(|value| self.require_type(value.clone(), TEXT, name));
            texts.collect::<Result<Vec<_>>>()
        };
        Ok(Some(match (name, arguments) {
            ("string_to_array", [_, _]) => {
                build_call(name, require_texts(arguments)?, SqlType::Array(ColumnType::Text))?
            }
            ("array_prepend", [value, array]) => self.concatenate_arrays(
                self.resolve_unknown(value.clone(), require_element_type(array)?)?,
                array.clone(),
            )?,
            ("width_bucket", [value, bounds]) => {
                let bounds = match bounds.sql_type {
                    SqlType::Unknown => {
                        self.convert_value(bounds.clone(), find_array_type(value.sql_type)?)?
                    }
                    _ => bounds.clone(),
                };
                let (bounds, value) = self.convert_with_element(bounds, value.clone())?;
                if value.sql_type == INTERVAL {
                    return build_unsupported_error("width_bucket of intervals");
                }
                build_call(name, vec![bounds.expression, value.expression], INTEGER)?
            }
            ("parse_ident", [_]) => {
                build_call(name, require_texts(arguments)?, SqlType::Array(ColumnType::Text))?
            }
            (_, [first, ..]) if first.sql_type.find_element_type().is_none() => return Ok(None),
            ("array_cat" | "array_append", [left, right]) => {
                let element_type =
                    if name == "array_cat" { left.sql_type } else { require_element_type(left)? };
                self.concatenate_arrays(
                    left.clone(),
                    self.resolve_unknown(right.clone(), element_type)?,
                )?
            }
            ("array_to_string", [array, texts @ ..]) if matches!(texts.len(), 1 | 2) => {
                reject_variable_elements(array.sql_type)?;
                let array = match array.sql_type {
                    SqlType::Array(ColumnType::Char { .. }) => {
                        return build_unsupported_error("array_to_string of type character[]");
                    }
                    // The cast applies the session's time zone.
                    SqlType::Array(ColumnType::TimestampTz) => {
                        self.convert_value(array.clone(), SqlType::Array(ColumnType::Text))?
                    }
                    _ => array.clone(),
                };
                build_call(name, [vec![array.expression], require_texts(texts)?].concat(), TEXT)?
            }
            ("array_position", [array, value]) => {
                let (elements, value) = self.unify_with_element(array.clone(), value.clone())?;
                let offset = lit(require_first_subscript(array)? - 1);
                build_call(name, vec![elements, value], INTEGER)?
                    .map_expression(|position| position + offset)
            }
            ("array_remove", [array, value]) => {
                let value = self.resolve_unknown(value.clone(), require_element_type(array)?)?;
                let common = find_common_type(require_element_type(array)?, value.sql_type)
                    .unwrap_or(value.sql_type);
                let (elements, value) = self.unify_with_element(array.clone(), value)?;
                let array_type = find_array_type(common.to_base_type())?;
                copy_lower_bound(
                    build_call(name, vec![elements, value], array_type)?,
                    array.sql_type,
                )?
            }
            ("cardinality", [array]) => Typed::new(self.count_elements(array)?, INTEGER),
            ("array_length" | "array_lower" | "array_upper", [array, dimension]) => {
                let (count, first) = (self.count_elements(array)?, require_first_subscript(array)?);
                let result = match name {
                    "array_length" => count.clone(),
                    "array_lower" => lit(first),
                    _ => count.clone() + lit(first - 1),
                };
                let is_first = self.require_type(dimension.clone(), INTEGER, name)?.eq(lit(1));
                Typed::new(when(is_first.and(count.gt(lit(0))), result).end()?, INTEGER)
            }
            _ => return Ok(None),
        }))
    }

    fn bind_cast_elements(
        &self,
        array: &ast::Expr,
        element_type: SqlType,
        scope: &Scope,
    ) -> Result<Option<Vec<Typed>>> {
        let cast_elements = |elements: Vec<Typed>| {
            elements.into_iter().map(|element| self.cast_element(element, element_type)).collect()
        };
        self.bind_array_elements(array, scope)?.map(cast_elements).transpose()
    }

    /// Casts one element of an array. A NULL gets the narrowest NUMERIC type, so that the other
    /// elements determine the precision and the scale.
    pub(super) fn cast_element(&self, element: Typed, target: SqlType) -> Result<Typed> {
        let is_null = element.expression.as_literal().is_some_and(|literal| literal.is_null());
        if is_null && target == SqlType::Scalar(ColumnType::UnconstrainedNumeric) {
            return Ok(Typed::from_scalar(ScalarValue::Decimal128(None, 1, 0)));
        }
        self.cast_to_type(element, target)
    }

    fn build_empty_array(&self, array_type: SqlType) -> Result<Typed> {
        self.convert_value(Typed::from_untyped(Some("{}".into())), array_type)
    }

    fn count_elements(&self, array: &Typed) -> Result<Expr> {
        let count = self.call_datafusion("array_length", vec![array.expression.clone()])?;
        Ok(cast(count, INTEGER.to_arrow()))
    }

    fn select_element(&self, array: Typed, subscript: Typed) -> Result<Typed> {
        let element_type = require_element_type(&array)?;
        let subscript = self.convert_value(self.convert_value(subscript, INTEGER)?, BIGINT)?;
        let position = subscript.expression + lit(i64::from(1 - require_first_subscript(&array)?));
        // DataFusion counts a negative position from the end, and returns NULL for 0.
        let position = self.call_datafusion("greatest", vec![position, lit(0i64)])?;
        Ok(Typed::new(
            self.call_datafusion("array_element", vec![array.expression, position])?,
            element_type,
        ))
    }

    /// Converts `array` and `value` so that its elements can be compared with that.
    fn unify_with_element(&self, array: Typed, value: Typed) -> Result<(Expr, Expr)> {
        let (array, value) = self.convert_with_element(array, value)?;
        if !has_comparable_elements(array.sql_type) {
            return build_unsupported_error(format_args!(
                "a search in a computed array of type {}",
                value.sql_type
            ));
        }
        Ok((array.expression, value.expression))
    }

    /// Converts the elements of `array`, and `value`, to their common type.
    fn convert_with_element(&self, array: Typed, value: Typed) -> Result<(Typed, Typed)> {
        let element_type = require_element_type(&array)?;
        let value = self.resolve_unknown(value, element_type)?;
        let Some(common) = find_common_type(element_type, value.sql_type) else {
            return fail_undefined_operator(value.sql_type, "=", element_type);
        };
        let array_type = find_array_type(common.to_base_type())?;
        Ok((
            self.convert_value(erase_lower_bound(array), array_type)?,
            self.convert_value(value, common)?,
        ))
    }
}
