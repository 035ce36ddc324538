//! Comparisons of values, rows and lists.

use arrow::datatypes::{DataType, i256};
use datafusion::common::tree_node::TreeNode;
use datafusion::common::{Result, ScalarValue};
use datafusion::functions::string::expr_fn::{rtrim, split_part};
use datafusion::functions_nested::expr_fn::make_array;
use datafusion::logical_expr::{Expr, Operator, binary_expr, cast, lit};
use datafusion::sql::sqlparser::ast::{self, BinaryOperator};
use itertools::Itertools;
use rumordb_types::schema::MAX_NUMERIC_PRECISION;
use rumordb_types::{ColumnType, SqlState};

use super::coercion::{cast_literal, find_common_type, prepare_rounding};
use super::expression::{check_operation_count, check_repetition};
use super::long_array::LongArray;
use super::operator::fail_undefined_operator;
use super::scope::Scope;
use super::typed::{DOUBLE_PRECISION, INTERVAL, JSON, JSONB, SqlType, TEXT, TIMESTAMP_TZ, Typed};
use super::{Binder, build_unsupported_error, fail};
use crate::TimeZone;
use crate::functions::builtin::find_row_function;
use crate::functions::decimal::find_decimal_size;
use crate::functions::internal::InternalFunction;
use crate::functions::ordering::{INTERVAL_LENGTH, PACKED_INTERVAL};
use crate::sql_type::{ROUNDED_NUMERIC, ROUNDED_NUMERIC_SCALE};

/// A comparison with a longer list becomes one function call instead of a tree of `OR` or `AND`.
const MAX_EXPANDED_LIST_LENGTH: usize = 32;
/// As in PostgreSQL. The comparison of two rows is a tree with a level for each field.
const MAX_ROW_FIELD_COUNT: usize = 1664;

pub(super) fn convert_comparison_operator(operator: &BinaryOperator) -> Option<Operator> {
    Some(match operator {
        BinaryOperator::Eq => Operator::Eq,
        BinaryOperator::NotEq => Operator::NotEq,
        BinaryOperator::Lt => Operator::Lt,
        BinaryOperator::LtEq => Operator::LtEq,
        BinaryOperator::Gt => Operator::Gt,
        BinaryOperator::GtEq => Operator::GtEq,
        _ => return None,
    })
}

/// Returns an expression whose comparisons in Arrow are PostgreSQL's for `value`.
pub(super) fn build_comparison_key(value: Typed) -> Result<Expr> {
    match value.sql_type {
        INTERVAL => InternalFunction::OrderKey.build_call(vec![value.expression], &INTERVAL_LENGTH),
        JSON => {
            fail(SqlState::UNDEFINED_FUNCTION, "type json has no equality or ordering operator")
        }
        JSONB => {
            let function = find_row_function("compute_json_order_key").expect("it is declared");
            Ok(function.call(vec![value.expression]))
        }
        SqlType::PaddedText => Ok(rtrim(vec![value.expression])),
        SqlType::Array(ColumnType::Interval) => build_order_key(value),
        _ => Ok(value.expression),
    }
}

/// Returns the key of `value` for sorts, window partitions and `DISTINCT` aggregates. Unlike
/// comparisons, they tell the two zeros of a floating-point type apart.
pub(super) fn build_order_key(value: Typed) -> Result<Expr> {
    match value.sql_type.to_arrow().is_floating() {
        false if value.sql_type.to_arrow().is_list() => {
            InternalFunction::OrderKey.build_call(vec![value.expression], &DataType::Binary)
        }
        true => InternalFunction::OrderKey
            .build_call(vec![value.expression], &value.sql_type.to_arrow()),
        false => build_comparison_key(value),
    }
}

/// Applies `select`, which returns the least or the greatest of its arguments, to `values`.
pub(super) fn select_by_order(
    values: Vec<Expr>,
    sql_type: SqlType,
    select: impl FnOnce(Vec<Expr>) -> Result<Expr>,
) -> Result<Expr> {
    if sql_type == SqlType::PaddedText {
        // No text has a zero byte, so it separates the key from the value.
        let append_text = |left, right| binary_expr(left, Operator::StringConcat, right);
        let pack_value =
            |value: Expr| append_text(append_text(rtrim(vec![value.clone()]), lit("\0")), value);
        return Ok(split_part(
            select(values.into_iter().map(pack_value).collect())?,
            lit("\0"),
            lit(2i64),
        ));
    }
    if sql_type != INTERVAL {
        return select(values);
    }
    let pack_value =
        |value| InternalFunction::PackInterval.build_call(vec![value], &PACKED_INTERVAL);
    let selected = select(values.into_iter().map(pack_value).collect::<Result<_>>()?)?;
    InternalFunction::UnpackInterval.build_call(vec![selected], &INTERVAL.to_arrow())
}

/// Returns the `AND` of `operands` if `is_all`, and otherwise their `OR`.
pub(super) fn combine_predicates(operands: Vec<Expr>, is_all: bool) -> Result<Expr> {
    if operands.len() <= MAX_EXPANDED_LIST_LENGTH {
        let combine = if is_all { Expr::and } else { Expr::or };
        return Ok(operands.into_iter().tree_reduce(combine).unwrap_or_else(|| lit(is_all)));
    }
    let negate_if_all = |predicate: Expr| if is_all { !predicate } else { predicate };
    let operands = operands.into_iter().map(negate_if_all).collect();
    InternalFunction::Disjunction.build_call(operands, &DataType::Boolean).map(negate_if_all)
}

/// Returns whether `expression` has a column, or a scalar subquery that reads one.
fn reads_current_row(expression: &Expr) -> bool {
    let is_variable = |expression: &Expr| match expression {
        Expr::ScalarSubquery(subquery) => Ok(!subquery.outer_ref_columns.is_empty()),
        other => Ok(matches!(other, Expr::Column(_))),
    };
    expression.exists(is_variable).expect("the closure does not fail")
}

impl Binder<'_> {
    /// Returns the fields of a row constructor, or else the one value of `expression`.
    pub(super) fn bind_row(&self, expression: &ast::Expr, scope: &Scope) -> Result<Vec<Typed>> {
        match expression {
            ast::Expr::Tuple(fields) if fields.len() > MAX_ROW_FIELD_COUNT => fail(
                SqlState::TOO_MANY_COLUMNS,
                format!("ROW expressions can have at most {MAX_ROW_FIELD_COUNT} entries"),
            ),
            ast::Expr::Tuple(fields) => self.bind_expressions(fields, scope),
            _ => self.bind_expressions([expression], scope),
        }
    }

    pub(super) fn bind_comparison(
        &self,
        left: &ast::Expr,
        operator: Operator,
        right: &ast::Expr,
        scope: &Scope,
    ) -> Result<Expr> {
        if let (ast::Expr::Tuple(_), ast::Expr::Subquery(_)) = (left, right) {
            return build_unsupported_error(
                "the comparison of a row with a subquery, other than by IN,",
            );
        }
        if let Some(result) = self.compare_whole_rows(left, operator, right, scope)? {
            return Ok(result);
        }
        self.compare_rows(self.bind_row(left, scope)?, operator, self.bind_row(right, scope)?)
    }

    pub(super) fn bind_between(
        &self,
        operand: &ast::Expr,
        low: &ast::Expr,
        high: &ast::Expr,
        scope: &Scope,
    ) -> Result<Expr> {
        let test_range = |low, high| {
            let is_above = self.bind_comparison(operand, Operator::GtEq, low, scope)?;
            Ok(is_above.and(self.bind_comparison(operand, Operator::LtEq, high, scope)?))
        };
        match find_keyword_operand(low, "symmetric") {
            Some(low) => Ok(test_range(low, high)?.or(test_range(high, low)?)),
            None => test_range(find_keyword_operand(low, "asymmetric").unwrap_or(low), high),
        }
    }

    pub(super) fn compare_rows(
        &self,
        left: Vec<Typed>,
        operator: Operator,
        right: Vec<Typed>,
    ) -> Result<Expr> {
        if left.len() != right.len() {
            return fail(SqlState::SYNTAX_ERROR, "unequal number of entries in row expressions");
        }
        let mut result = None;
        for (left, right) in left.into_iter().zip(right).rev() {
            let compare_with =
                |operator| self.compare_values(left.clone(), operator, right.clone());
            result = Some(match (result, operator) {
                (None, _) => compare_with(operator)?,
                (Some(rest), Operator::Eq | Operator::IsNotDistinctFrom) => {
                    compare_with(operator)?.and(rest)
                }
                (Some(rest), Operator::NotEq | Operator::IsDistinctFrom) => {
                    compare_with(operator)?.or(rest)
                }
                (Some(rest), Operator::Lt | Operator::LtEq) => {
                    compare_with(Operator::Lt)?.or(compare_with(Operator::Eq)?.and(rest))
                }
                (Some(rest), _) => {
                    compare_with(Operator::Gt)?.or(compare_with(Operator::Eq)?.and(rest))
                }
            });
        }
        result.map_or_else(|| build_unsupported_error("a row without fields"), Ok)
    }

    pub(super) fn compare_values(
        &self,
        left: Typed,
        operator: Operator,
        right: Typed,
    ) -> Result<Expr> {
        let (left, mut right) = self.build_comparable_keys(left, operator, vec![right])?;
        Ok(binary_expr(left, operator, right.remove(0)))
    }

    /// Converts `left` and `candidates` to comparison keys of one type. A literal takes the type
    /// of the other side where that keeps its value, so that a column is compared as it is stored.
    pub(super) fn build_comparable_keys(
        &self,
        mut left: Typed,
        operator: Operator,
        mut candidates: Vec<Typed>,
    ) -> Result<(Expr, Vec<Expr>)> {
        self.trim_varchars(candidates.iter_mut().chain([&mut left]).collect())?;
        // The digits beyond the highest scale of the other operands do not change a comparison.
        let inexact_operands = candidates
            .iter_mut()
            .chain([&mut left])
            .filter(|operand| find_decimal_size(&operand.sql_type.to_arrow()).is_none());
        if let Ok(operand @ Typed { sql_type: SqlType::RoundedNumeric, .. }) =
            inexact_operands.exactly_one()
        {
            let prepared =
                prepare_rounding(operand.expression.clone(), MAX_NUMERIC_PRECISION as i8)?;
            if prepared != operand.expression {
                operand.expression = cast(prepared, ROUNDED_NUMERIC);
            }
        }
        let context = candidates
            .iter()
            .map(|candidate| candidate.sql_type)
            .find(|&known| known != SqlType::Unknown);
        let mut left = self.resolve_unknown(left, context.unwrap_or(SqlType::Unknown))?;
        let candidates = candidates.into_iter().map(|candidate| {
            Ok(adapt_literal(
                self.resolve_unknown(candidate, left.sql_type)?,
                &left,
                self.time_zone.get(),
            ))
        });
        let candidates = candidates.collect::<Result<Vec<_>>>()?;
        if may_be_rounded_literal(&left)
            && candidates.iter().any(|candidate| candidate.expression == left.expression)
        {
            return build_unsupported_error(format_args!(
                "a comparison of numbers that agree in their first {ROUNDED_NUMERIC_SCALE} decimal places"
            ));
        }
        if let [right] = &candidates[..] {
            left = adapt_literal(left, right, self.time_zone.get());
        }
        let mut common = left.sql_type;
        for candidate in &candidates {
            common = match find_common_type(common, candidate.sql_type) {
                Some(SqlType::Scalar(ColumnType::Real)) if common != candidate.sql_type => {
                    DOUBLE_PRECISION
                }
                Some(found)
                    if found.to_arrow().is_list()
                        && !(matches!(
                            operator,
                            Operator::Eq
                                | Operator::NotEq
                                | Operator::IsDistinctFrom
                                | Operator::IsNotDistinctFrom
                        ) && super::array::has_comparable_elements(found)) =>
                {
                    return build_unsupported_error(format_args!(
                        "the comparison {found} {operator} {found}"
                    ));
                }
                Some(found) => found,
                None => {
                    return fail_undefined_operator(
                        left.sql_type,
                        &operator.to_string(),
                        candidate.sql_type,
                    );
                }
            };
        }
        let is_too_narrow =
            candidates.iter().chain([&left]).any(|value| loses_digits(value.sql_type, common));
        let build_key = |value: Typed| match common.to_arrow() {
            DataType::Decimal128(_, scale) if is_too_narrow => {
                Ok(cast(value.expression, DataType::Decimal256(76, scale)))
            }
            _ => build_comparison_key(self.convert_value(value, common)?),
        };
        Ok((build_key(left)?, candidates.into_iter().map(build_key).collect::<Result<_>>()?))
    }

    /// A VARCHAR is compared with a CHAR as a CHAR, whose trailing spaces do not count.
    fn trim_varchars(&self, operands: Vec<&mut Typed>) -> Result<()> {
        let has_char = operands.iter().any(|operand| operand.sql_type.is_blank_padded());
        for operand in operands {
            if has_char && matches!(operand.sql_type, SqlType::Scalar(ColumnType::Varchar { .. })) {
                operand.expression =
                    self.call_datafusion("rtrim", vec![operand.expression.clone()])?;
            }
        }
        Ok(())
    }

    pub(super) fn bind_in_list(
        &self,
        operand: &ast::Expr,
        list: &[ast::Expr],
        scope: &Scope,
    ) -> Result<Expr> {
        if let ast::Expr::Tuple(_) = operand {
            return self.bind_row_in_list(self.bind_row(operand, scope)?, list, scope);
        }
        let operand = self.bind_expression(operand, scope)?;
        let (mut constants, variables): (Vec<_>, Vec<_>) = (self.bind_expressions(list, scope)?)
            .into_iter()
            .partition(|candidate| !reads_current_row(&candidate.expression));
        // As in PostgreSQL, two or more constants get their common type with the operand, and each
        // other element is compared by the `=` of its own type.
        let mut lists: Vec<Vec<Typed>> = Vec::new();
        for variable in variables {
            match lists.iter_mut().find(|list| list[0].sql_type == variable.sql_type) {
                Some(list) => list.push(variable),
                None => lists.push(vec![variable]),
            }
        }
        check_repetition(std::slice::from_ref(&operand), lists.len() + 1)?;
        let mut matches = Vec::new();
        if !constants.is_empty() {
            let mut operand = operand.clone();
            if constants.len() > 1
                && let Some(common) = find_element_type([&operand].into_iter().chain(&constants))
            {
                operand = self.resolve_unknown(operand, common)?;
                constants = self.coerce_elements(constants, common)?;
            }
            matches.push(self.build_in_list(operand, constants)?);
        }
        for list in lists {
            matches.push(self.build_in_list(operand.clone(), list)?);
        }
        combine_predicates(matches, false)
    }

    /// Converts `elements` to `common`, where that can change the result of a comparison.
    fn coerce_elements(&self, elements: Vec<Typed>, common: SqlType) -> Result<Vec<Typed>> {
        let coerce_element = |element: Typed| match common {
            SqlType::Scalar(ColumnType::Varchar { .. } | ColumnType::Text) => self
                .convert_value(self.resolve_unknown(element, common)?, common.to_computed_type()),
            _ if element.sql_type == SqlType::Unknown => self.resolve_unknown(element, common),
            _ if common.is_blank_padded() && !element.sql_type.is_blank_padded() => {
                self.convert_value(element, SqlType::PaddedText)
            }
            _ if common.to_arrow().is_floating() => self.convert_value(element, common),
            _ => Ok(element),
        };
        elements.into_iter().map(coerce_element).collect()
    }

    fn bind_row_in_list(
        &self,
        fields: Vec<Typed>,
        list: &[ast::Expr],
        scope: &Scope,
    ) -> Result<Expr> {
        check_repetition(&fields, list.len())?;
        let mut rows: Vec<_> = list.iter().map(|row| self.bind_row(row, scope)).try_collect()?;
        let mut matches = Vec::new();
        if rows.len() > MAX_EXPANDED_LIST_LENGTH {
            let constant_rows =
                rows.extract_if(.., |row| row.len() == fields.len() && row.iter().all(is_constant));
            // A float in one row must not make the comparisons with the other rows inexact.
            let list_float_types = |row: &Vec<Typed>| {
                row.iter()
                    .map(|value| Some(value.sql_type.to_arrow()).filter(DataType::is_floating))
                    .collect_vec()
            };
            for (_, group) in
                &constant_rows.sorted_by_cached_key(list_float_types).chunk_by(list_float_types)
            {
                matches.push(self.build_row_membership(&fields, group.collect())?);
            }
        }
        for row in rows {
            matches.push(self.compare_rows(fields.clone(), Operator::Eq, row)?);
        }
        combine_predicates(matches, false)
    }

    /// Returns whether the row of `fields` is one of the constant `rows`, by a hash lookup.
    fn build_row_membership(&self, fields: &[Typed], rows: Vec<Vec<Typed>>) -> Result<Expr> {
        let (mut keys, mut lists) = (Vec::new(), Vec::new());
        for (index, field) in fields.iter().enumerate() {
            let candidates = rows.iter().map(|row| row[index].clone()).collect();
            let (key, candidates) =
                self.build_comparable_keys(field.clone(), Operator::Eq, candidates)?;
            keys.push(key);
            lists.push(make_array(candidates));
        }
        keys.append(&mut lists);
        InternalFunction::RowInList.build_call(keys, &DataType::Boolean)
    }

    fn build_in_list(&self, operand: Typed, candidates: Vec<Typed>) -> Result<Expr> {
        let (operand, candidates) =
            self.build_comparable_keys(operand, Operator::Eq, candidates)?;
        // DataFusion turns a list of one scalar subquery into `IN (subquery)`, and merges the lists
        // of a TIMESTAMP and a TIMESTAMPTZ literal with equal microseconds.
        if candidates.len() < 2
            || matches!(operand.as_literal(), Some(ScalarValue::TimestampMicrosecond(..)))
        {
            let matches = candidates.into_iter().map(|candidate| operand.clone().eq(candidate));
            return combine_predicates(matches.collect(), false);
        }
        Ok(operand.in_list(candidates, false))
    }

    /// Binds `left operator ANY (right)`, or the same with `ALL` if `is_all`.
    pub(super) fn bind_quantified(
        &self,
        left: &ast::Expr,
        operator: &BinaryOperator,
        right: &ast::Expr,
        is_all: bool,
        scope: &Scope,
    ) -> Result<Expr> {
        if let ast::Expr::Subquery(query) = right {
            return match (convert_comparison_operator(operator), is_all) {
                (Some(Operator::Eq), false) | (Some(Operator::NotEq), true) => {
                    self.bind_in_subquery(left, query, is_all, scope)
                }
                (Some(operator), _) => {
                    self.bind_quantified_subquery(left, operator, query, is_all, scope)
                }
                (None, _) => {
                    build_unsupported_error(format_args!("the operator {operator} with a subquery"))
                }
            };
        }
        let mut left = self.bind_expression(left, scope)?;
        if let Some(array) = LongArray::match_expression(right)? {
            if matches!(
                (operator, is_all),
                (BinaryOperator::Eq, false) | (BinaryOperator::NotEq, true)
            ) {
                let is_member = self.search_long_array(&left, &array)?;
                return Ok(if is_all { !is_member } else { is_member });
            }
            check_operation_count(array.count_elements())?;
        }
        let Some(mut elements) = self.bind_array_elements(right, scope)? else {
            return self.compare_with_array(
                left,
                operator,
                self.bind_expression(right, scope)?,
                is_all,
            );
        };
        // The untyped elements of a constructor are TEXT, so their trailing spaces count.
        let is_text = matches!(right, ast::Expr::Array(array) if array.named)
            && left.sql_type.is_blank_padded();
        if let Some(common) = find_element_type(&elements).or(is_text.then_some(TEXT)) {
            left = self.resolve_unknown(left, common)?;
            elements = self.coerce_elements(elements, common)?;
        }
        match (operator, is_all) {
            (BinaryOperator::Eq, false) => self.build_in_list(left, elements),
            (BinaryOperator::NotEq, true) => Ok(!self.build_in_list(left, elements)?),
            _ => {
                let test_element = |element| {
                    self.require_boolean(
                        self.apply_binary_operator(left.clone(), operator, element)?,
                        "ANY",
                    )
                };
                let tests = elements.into_iter().map(test_element).collect::<Result<_>>()?;
                combine_predicates(tests, is_all)
            }
        }
    }
}

/// Returns the element type of PostgreSQL's array of `values`, if they have a common known type.
fn find_element_type<'v>(values: impl IntoIterator<Item = &'v Typed>) -> Option<SqlType> {
    let mut types =
        values.into_iter().map(|value| value.sql_type).filter(|&known| known != SqlType::Unknown);
    let first_type = types.next()?;
    let common = types.try_fold(first_type, find_common_type)?;
    // The character types convert to each other.
    Some(if common.is_character() { first_type } else { common })
}

/// Returns whether `value` consists only of literals and of deterministic operations on them.
fn is_constant(value: &Typed) -> bool {
    let is_variable = |part: &Expr| {
        let is_operation = matches!(
            part,
            Expr::Literal(..)
                | Expr::Cast(_)
                | Expr::Negative(_)
                | Expr::BinaryExpr(_)
                | Expr::ScalarFunction(_)
        );
        Ok(!is_operation || part.is_volatile_node())
    };
    value.expression.exists(is_variable).is_ok_and(|is_found| !is_found)
}

/// Returns the operand of `keyword (operand)`, which the parser reads as a call.
pub(super) fn find_keyword_operand<'e>(
    expression: &'e ast::Expr,
    keyword: &str,
) -> Option<&'e ast::Expr> {
    let ast::Expr::Function(ast::Function {
        name, args: ast::FunctionArguments::List(list), ..
    }) = expression
    else {
        return None;
    };
    let [ast::FunctionArg::Unnamed(ast::FunctionArgExpr::Expr(argument))] = &list.args[..] else {
        return None;
    };
    name.to_string().eq_ignore_ascii_case(keyword).then_some(argument)
}

/// Returns whether `value` is a NUMERIC literal that can have lost digits to the scale of its type.
fn may_be_rounded_literal(value: &Typed) -> bool {
    matches!(value.expression.as_literal(), Some(ScalarValue::Decimal256(Some(unscaled), ..))
        if *unscaled % i256::from(5) != i256::ZERO)
}

/// Returns whether the exact NUMERIC `target` has fewer digits before the point than `source`.
fn loses_digits(source: SqlType, target: SqlType) -> bool {
    let count_digits = |sql_type: SqlType| {
        find_decimal_size(&sql_type.to_arrow()).map(|(precision, scale)| precision - scale as u8)
    };
    count_digits(source).zip(count_digits(target)).is_some_and(|(source, target)| source > target)
}

/// Returns `value` in the type of `other`, if it is a literal that the conversion does not change.
fn adapt_literal(value: Typed, other: &Typed, zone: TimeZone) -> Typed {
    let (source, target) = (value.sql_type.to_arrow(), other.sql_type.to_arrow());
    let is_adaptable = find_common_type(value.sql_type, other.sql_type).is_some()
        // Only the comparison key of a padded text drops its trailing spaces.
        && ![value.sql_type, other.sql_type].contains(&SqlType::PaddedText)
        && !source.is_floating()
        && !target.is_floating()
        // Around a transition, local times are not in the order of their instants.
        && (zone == TimeZone::UTC || value.sql_type != TIMESTAMP_TZ);
    let adapted = value.expression.as_literal().filter(|_| is_adaptable).and_then(|literal| {
        cast_literal(literal, &target, zone).ok().filter(|adapted| {
            cast_literal(adapted, &source, zone).is_ok_and(|restored| restored == *literal)
        })
    });
    adapted.map_or(value, |adapted| Typed::new(lit(adapted), other.sql_type))
}
