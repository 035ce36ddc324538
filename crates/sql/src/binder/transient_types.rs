//! The uses of ranges, bit strings and whole rows that need no value of those types.

use datafusion::common::Result;
use datafusion::logical_expr::{Expr, Operator, lit, when};
use datafusion::sql::sqlparser::ast::{self, BinaryOperator, FunctionArguments};
use itertools::Itertools;
use rumordb_types::{ColumnType, SqlState};

use super::call::{fail_undefined_function, split_function_name};
use super::coercion::compute_conversion_cost;
use super::comparison::combine_predicates;
use super::expression::check_repetition;
use super::naming::normalize_identifier;
use super::operator::fail_undefined_operator;
use super::scope::Scope;
use super::typed::{BIGINT, BOOLEAN, INTEGER, SqlType, Typed};
use super::{Binder, build_unsupported_error, fail};
use crate::functions::internal::InternalFunction;

/// The constructor of each range type, with the type of its elements.
const RANGE_TYPES: [(&str, ColumnType); 6] = [
    ("daterange", ColumnType::Date),
    ("int4range", ColumnType::Integer),
    ("int8range", ColumnType::BigInt),
    ("numrange", ColumnType::UnconstrainedNumeric),
    ("tsrange", ColumnType::Timestamp),
    ("tstzrange", ColumnType::TimestampTz),
];

fn strip_parentheses(mut expression: &ast::Expr) -> &ast::Expr {
    while let ast::Expr::Nested(inner) = expression {
        expression = inner;
    }
    expression
}

impl Binder<'_> {
    /// Binds `range @> element` or `element <@ range`, if the range is the call of a constructor.
    pub(super) fn bind_range_containment(
        &self,
        left: &ast::Expr,
        operator: &BinaryOperator,
        right: &ast::Expr,
        scope: &Scope,
    ) -> Result<Option<Typed>> {
        let (call, element) = match (strip_parentheses(left), operator, strip_parentheses(right)) {
            (ast::Expr::Function(call), BinaryOperator::AtArrow, element)
            | (element, BinaryOperator::ArrowAt, ast::Expr::Function(call)) => (call, element),
            _ => return Ok(None),
        };
        let name = split_function_name(&call.name)?;
        let (Some(&(_, element_type)), FunctionArguments::List(list)) =
            (RANGE_TYPES.iter().find(|known| known.0 == name), &call.args)
        else {
            return Ok(None);
        };
        let (arguments, element) =
            (self.bind_arguments(&list.args, scope)?, self.bind_expression(element, scope)?);
        let target = SqlType::Scalar(element_type);
        let is_convertible =
            |bound: &Typed| compute_conversion_cost(bound.sql_type, target).is_some();
        if !matches!(arguments.len(), 2 | 3) || !arguments[..2].iter().all(is_convertible) {
            let types = arguments.iter().map(|argument| argument.sql_type).collect_vec();
            return fail_undefined_function(&name, &types);
        }
        // PostgreSQL reads a string literal as a range.
        if element.sql_type == SqlType::Unknown {
            return build_unsupported_error(format_args!("a value of type {name}"));
        }
        if compute_conversion_cost(element.sql_type, target) != Some(0) {
            return fail_undefined_operator(target, &operator.to_string(), element.sql_type);
        }
        let (lower_operator, upper_operator) = match arguments.get(2).map(Typed::as_text_literal) {
            None | Some(Some("[)")) => (Operator::GtEq, Operator::Lt),
            Some(Some("[]")) => (Operator::GtEq, Operator::LtEq),
            Some(Some("(]")) => (Operator::Gt, Operator::LtEq),
            Some(Some("()")) => (Operator::Gt, Operator::Lt),
            Some(Some(_)) => return fail(SqlState::SYNTAX_ERROR, "invalid range bound flags"),
            Some(None) => {
                return build_unsupported_error(format_args!(
                    "{name} with flags that are not constant"
                ));
            }
        };
        let cast_bound = |index: usize| self.cast_value(arguments[index].clone(), element_type);
        let operands = [cast_bound(0)?, cast_bound(1)?, element];
        if operands.iter().any(|operand| operand.expression.is_volatile()) {
            return build_unsupported_error("a volatile function in a comparison with a range");
        }
        check_repetition(&operands, 3)?;
        let [lower, upper, element] = &operands;
        // A bound that is NULL is infinite.
        let test_bound = |operator, bound: &Typed| {
            let is_within = self.compare_values(element.clone(), operator, bound.clone())?;
            Result::<_>::Ok(bound.expression.clone().is_null().or(is_within))
        };
        let is_within = test_bound(lower_operator, lower)?.and(test_bound(upper_operator, upper)?);
        let message = "range lower bound must be less than or equal to range upper bound";
        let failure = InternalFunction::Raise
            .build_call(vec![lit("22000"), lit(message)], &BOOLEAN.to_arrow())?;
        let result =
            when(self.compare_values(lower.clone(), Operator::Gt, upper.clone())?, failure)
                .when(element.expression.clone().is_not_null(), is_within)
                .end()?;
        Ok(Some(Typed::new(result, BOOLEAN)))
    }

    /// Binds the cast of `operand` to the integer type `target`, if `operand` casts a text to `bit(n)`.
    pub(super) fn bind_bit_cast(
        &self,
        operand: &ast::Expr,
        target: SqlType,
        scope: &Scope,
    ) -> Result<Option<Typed>> {
        let (
            INTEGER | BIGINT,
            ast::Expr::Cast {
                kind: ast::CastKind::Cast | ast::CastKind::DoubleColon,
                expr,
                data_type: ast::DataType::Bit(Some(bit_count @ 1..)),
                ..
            },
        ) = (target, strip_parentheses(operand))
        else {
            return Ok(None);
        };
        let text = self.bind_expression(expr, scope)?;
        if !text.sql_type.is_character() {
            return build_unsupported_error(format_args!(
                "the cast of type {} to bit",
                text.sql_type
            ));
        }
        if *bit_count > if target == INTEGER { 32 } else { 64 } {
            return fail(SqlState::NUMERIC_VALUE_OUT_OF_RANGE, format!("{target} out of range"));
        }
        let bits =
            self.call_builtin("parse_bits", vec![text, Typed::from_scalar(*bit_count as i32)])?;
        // The highest of 32 bits is the sign of an INTEGER.
        let sign_extended = match target {
            INTEGER => bits.map_expression(|bits| (bits ^ lit(1_i64 << 31)) - lit(1_i64 << 31)),
            _ => bits,
        };
        self.convert_value(sign_extended, target).map(Some)
    }

    /// Binds `left IS [NOT] DISTINCT FROM right`, if both name stored tables of the query.
    pub(super) fn compare_whole_rows(
        &self,
        left: &ast::Expr,
        operator: Operator,
        right: &ast::Expr,
        scope: &Scope,
    ) -> Result<Option<Expr>> {
        if !matches!(operator, Operator::IsDistinctFrom | Operator::IsNotDistinctFrom) {
            return Ok(None);
        }
        let (Some(left), Some(right)) =
            (self.expand_whole_row(left, scope)?, self.expand_whole_row(right, scope)?)
        else {
            return Ok(None);
        };
        let list_oids =
            |fields: &[Typed]| fields.iter().map(|field| field.sql_type.to_oid()).collect_vec();
        if list_oids(&left) != list_oids(&right) {
            let message = "cannot compare records whose columns differ in number or type";
            return fail(SqlState::DATATYPE_MISMATCH, message);
        }
        let pairs = left.into_iter().zip(right);
        let tests = pairs.map(|(left, right)| self.compare_values(left, operator, right));
        combine_predicates(tests.try_collect()?, operator == Operator::IsNotDistinctFrom).map(Some)
    }

    /// If `expression` names a stored table, returns its columns and whether an outer join lacks its row.
    fn expand_whole_row(
        &self,
        expression: &ast::Expr,
        scope: &Scope,
    ) -> Result<Option<Vec<Typed>>> {
        let ast::Expr::Identifier(name) = strip_parentheses(expression) else { return Ok(None) };
        let (name, keys) = (normalize_identifier(name), self.primary_keys.borrow());
        let is_key = |value: &Expr| {
            value.try_as_col().is_some_and(|column| keys.iter().any(|key| key.contains(column)))
        };
        let key = scope.columns.iter().find(|column| {
            column.qualifier.as_ref() == Some(&name) && is_key(&column.value.expression)
        });
        let Some(key) = key.filter(|_| !scope.has_column_name(&name)) else { return Ok(None) };
        let fields = scope.expand_wildcard(Some(&name))?.into_iter().map(|item| item.1);
        Ok(Some(
            fields.chain([Typed::new(key.value.expression.clone().is_null(), BOOLEAN)]).collect(),
        ))
    }
}
