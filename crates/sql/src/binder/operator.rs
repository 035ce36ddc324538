//! Arithmetic, logical, string and bitwise operators.

use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::{Expr, ExprSchemable, Operator, binary_expr, cast, lit};
use datafusion::sql::sqlparser::ast::{self, BinaryOperator, UnaryOperator};
use datafusion::sql::sqlparser::dialect::PostgreSqlDialect;
use datafusion::sql::sqlparser::parser::Parser;
use rumordb_types::{ColumnType, SqlError, SqlState};

use super::comparison::convert_comparison_operator;
use super::display_scale::derive_arithmetic_scale;
use super::literal::{build_number_literal, evaluate_constant};
use super::scope::Scope;
use super::typed::{BOOLEAN, DOUBLE_PRECISION, INTERVAL, SqlType, TEXT, Typed};
use super::{Binder, build_unsupported_error, fail};
use crate::functions::internal::InternalFunction;
use crate::stored_literals::{is_addition, is_stored_addend};
use crate::{build_arithmetic, wrap_error};

impl Binder<'_> {
    pub(super) fn bind_unary_operator(
        &self,
        operator: UnaryOperator,
        operand: &ast::Expr,
        scope: &Scope,
    ) -> Result<Typed> {
        match (operator, operand) {
            (UnaryOperator::Not, _) => {
                Ok(Typed::new(!self.bind_predicate(operand, "NOT", scope)?, BOOLEAN))
            }
            (
                UnaryOperator::Minus,
                ast::Expr::Value(ast::ValueWithSpan { value: ast::Value::Number(text, _), .. }),
            ) => build_number_literal(&format!("-{text}")),
            (UnaryOperator::Plus | UnaryOperator::Minus, _) => {
                let value =
                    self.resolve_unknown(self.bind_expression(operand, scope)?, DOUBLE_PRECISION)?;
                let value = Typed { sql_type: value.sql_type.to_computed_type(), ..value };
                let data_type = value.sql_type.to_arrow();
                match operator {
                    _ if !data_type.is_numeric() && value.sql_type != INTERVAL => fail(
                        SqlState::UNDEFINED_FUNCTION,
                        format!("operator does not exist: {operator} {}", value.sql_type),
                    ),
                    // `a` and `+a` are two keys of grouping sets.
                    UnaryOperator::Plus
                        if scope.has_grouping_sets && value.expression.any_column_refs() =>
                    {
                        Ok(value.map_expression(|operand| cast(operand, data_type)))
                    }
                    UnaryOperator::Plus => Ok(value),
                    _ if data_type.is_integer() => {
                        self.compute_arithmetic(Typed::from_scalar(0i16), Operator::Minus, value)
                    }
                    _ if data_type.is_floating() => {
                        let factor = self.convert_value(Typed::from_scalar(-1), value.sql_type)?;
                        self.compute_arithmetic(value, Operator::Multiply, factor)
                    }
                    _ => Ok(value.map_expression(|expression| fold_constant(-expression))),
                }
            }
            _ => build_unsupported_error(format_args!("the prefix operator {operator}")),
        }
    }

    pub(super) fn bind_binary_operator(
        &self,
        left: &ast::Expr,
        operator: &BinaryOperator,
        right: &ast::Expr,
        scope: &Scope,
    ) -> Result<Typed> {
        if let Some(comparison) = convert_comparison_operator(operator) {
            return Ok(Typed::new(self.bind_comparison(left, comparison, right, scope)?, BOOLEAN));
        }
        if let Some(is_contained) = self.bind_range_containment(left, operator, right, scope)? {
            return Ok(is_contained);
        }
        if *operator == BinaryOperator::Overlaps {
            return self.call_function(
                "overlaps",
                [self.bind_row(left, scope)?, self.bind_row(right, scope)?].concat(),
            );
        }
        // The parser ranks `~` and its relatives as comparisons, and PostgreSQL as `||`.
        if operator.to_string().contains('~') {
            if let ast::Expr::BinaryOp { left: first, op, right: text } = left
                && convert_comparison_operator(op).is_some()
            {
                return self.apply_binary_operator(
                    self.bind_expression(first, scope)?,
                    op,
                    self.bind_binary_operator(text, operator, right, scope)?,
                );
            }
            if let ast::Expr::BinaryOp {
                left: pattern,
                op: BinaryOperator::StringConcat,
                right: last,
            } = right
            {
                return self.concatenate_values(
                    self.bind_binary_operator(left, operator, pattern, scope)?,
                    self.bind_expression(last, scope)?,
                );
            }
        }
        let is_stored = is_stored_addend(left) || is_stored_addend(right);
        let (mut left, mut right) =
            (self.bind_expression(left, scope)?, self.bind_expression(right, scope)?);
        // A refusal would stop all writes to a table whose `CHECK` an earlier release has stored.
        if is_stored && is_addition(operator) {
            let date = SqlType::Scalar(ColumnType::Date);
            if right.sql_type == date && left.as_text_literal().is_some() && may_be_day_count(&left)
            {
                left = self.resolve_unknown(left, INTERVAL)?;
            } else if left.sql_type == date
                && right.as_text_literal().is_some()
                && may_be_day_count(&right)
            {
                right = self.resolve_unknown(right, INTERVAL)?;
            }
        }
        self.apply_binary_operator(left, operator, right)
    }

    pub(super) fn apply_binary_operator(
        &self,
        left: Typed,
        operator: &BinaryOperator,
        right: Typed,
    ) -> Result<Typed> {
        use BinaryOperator::*;
        let predicate = match operator {
            _ if (left.sql_type.is_json() || right.sql_type.is_json())
                && convert_comparison_operator(operator).is_none()
                && !matches!(operator, And | Or | PGCustomBinaryOperator(_)) =>
            {
                return self.apply_json_operator(left, operator, right);
            }
            Arrow | LongArrow | HashArrow | HashLongArrow => {
                return fail_undefined_operator(
                    left.sql_type,
                    &operator.to_string(),
                    right.sql_type,
                );
            }
            Plus => return self.compute_arithmetic(left, Operator::Plus, right),
            Minus => return self.compute_arithmetic(left, Operator::Minus, right),
            Multiply => return self.compute_arithmetic(left, Operator::Multiply, right),
            Divide => return self.compute_arithmetic(left, Operator::Divide, right),
            Modulo => return self.compute_arithmetic(left, Operator::Modulo, right),
            PGExp => return self.call_function("power", vec![left, right]),
            PGStartsWith => return self.call_function("starts_with", vec![left, right]),
            StringConcat => return self.concatenate_values(left, right),
            AtArrow => return self.match_arrays(left, "@>", right),
            ArrowAt => return self.match_arrays(right, "@>", left),
            PGOverlap => return self.match_arrays(left, "&&", right),
            BitwiseAnd => return self.compute_bitwise(left, Operator::BitwiseAnd, right),
            BitwiseOr => return self.compute_bitwise(left, Operator::BitwiseOr, right),
            PGBitwiseXor => return self.compute_bitwise(left, Operator::BitwiseXor, right),
            And => self.require_boolean(left, "AND")?.and(self.require_boolean(right, "AND")?),
            Or => self.require_boolean(left, "OR")?.or(self.require_boolean(right, "OR")?),
            PGLikeMatch | PGILikeMatch => {
                self.build_like(left, right, *operator == PGILikeMatch)?
            }
            PGNotLikeMatch | PGNotILikeMatch => {
                !self.build_like(left, right, *operator == PGNotILikeMatch)?
            }
            PGCustomBinaryOperator(name)
                if let [schema, symbol] = &name[..]
                    && schema == "pg_catalog"
                    && let Some(operator) = parse_operator(symbol) =>
            {
                return self.apply_binary_operator(left, &operator, right);
            }
            PGRegexMatch => self.match_regex(left, Operator::RegexMatch, right)?,
            PGRegexIMatch => self.match_regex(left, Operator::RegexIMatch, right)?,
            PGRegexNotMatch => self.match_regex(left, Operator::RegexNotMatch, right)?,
            PGRegexNotIMatch => self.match_regex(left, Operator::RegexNotIMatch, right)?,
            _ => match convert_comparison_operator(operator) {
                Some(comparison) => self.compare_values(left, comparison, right)?,
                None => return build_unsupported_error(format_args!("the operator {operator}")),
            },
        };
        Ok(Typed::new(predicate, BOOLEAN))
    }

    pub(super) fn compute_arithmetic(
        &self,
        left: Typed,
        operator: Operator,
        right: Typed,
    ) -> Result<Typed> {
        let resolve_operand = |operand: Typed, other: SqlType| {
            let context = match operator {
                _ if !other.to_arrow().is_temporal() => other,
                Operator::Minus => other,
                Operator::Plus
                    if other == SqlType::Scalar(ColumnType::Date) && may_be_day_count(&operand) =>
                {
                    let error = SqlError::new(
                        SqlState(*b"42725"),
                        "operator is not unique: date + unknown",
                    );
                    return Err(wrap_error(
                        error.with_hint("Cast the operand to integer or to interval."),
                    ));
                }
                Operator::Plus => INTERVAL,
                _ => DOUBLE_PRECISION,
            };
            self.resolve_unknown(operand, context)
        };
        let left = resolve_operand(left, right.sql_type)?;
        let right = resolve_operand(right, left.sql_type)?;
        if let Some(result) = self.compute_in_zone(&left, operator, &right)? {
            return Ok(result.map_expression(fold_constant));
        }
        let build_null = |operand: &Typed| {
            Result::<_>::Ok(lit(datafusion::common::ScalarValue::try_from(
                operand.sql_type.to_arrow(),
            )?))
        };
        let result_type = build_arithmetic(build_null(&left)?, operator, build_null(&right)?)
            .get_type(&DFSchema::empty())?;
        let is_uniform =
            !left.sql_type.has_variable_scale() && !right.sql_type.has_variable_scale();
        let sql_type = SqlType::from_arrow(&result_type).to_numeric_type(is_uniform);
        if (operator, sql_type) == (Operator::Divide, SqlType::RoundedNumeric)
            && (left.needs_scaled_division() || right.needs_scaled_division())
        {
            let functions = [InternalFunction::Quotient, InternalFunction::QuotientScale];
            return self.call_scaled_function(functions, Vec::new(), &[left, right]);
        }
        let result = Typed::new(Expr::default(), sql_type)
            .attach_scale([&left, &right], |scales| {
                derive_arithmetic_scale(&left, operator, &right, scales)
            });
        let expression = build_arithmetic(left.expression, operator, right.expression);
        Ok(Typed { expression: fold_constant(expression), ..result })
    }

    pub(super) fn build_like(
        &self,
        text: Typed,
        pattern: Typed,
        is_case_insensitive: bool,
    ) -> Result<Expr> {
        const MAX_UNCHECKED_PATTERN_BYTES: usize = 4096;
        let (text, mut pattern) = self.prepare_pattern_match(text, "~~", pattern)?;
        let literal = pattern.as_literal().and_then(|literal| literal.try_as_str()?);
        if literal.is_none_or(|literal| literal.len() > MAX_UNCHECKED_PATTERN_BYTES) {
            // This call returns the pattern unchanged, after it has checked the memory for it.
            let arguments = [pattern, lit("\\")].map(|argument| Typed::new(argument, TEXT));
            pattern = self.call_builtin("like_escape", arguments.into())?.expression;
        }
        let fold_case = |operand| match is_case_insensitive {
            true => Ok(self.call_function("lower", vec![Typed::new(operand, TEXT)])?.expression),
            false => Result::<_>::Ok(operand),
        };
        Ok(fold_case(text)?.like(fold_case(pattern)?))
    }

    pub(super) fn match_regex(
        &self,
        text: Typed,
        operator: Operator,
        pattern: Typed,
    ) -> Result<Expr> {
        let (text, pattern) = self.prepare_pattern_match(text, &operator.to_string(), pattern)?;
        let flags = if matches!(operator, Operator::RegexIMatch | Operator::RegexNotIMatch) {
            "i"
        } else {
            ""
        };
        let arguments = [text, pattern, lit(flags)].map(|argument| Typed::new(argument, TEXT));
        let is_match = self.call_function("regexp_like", arguments.into())?.expression;
        Ok(if matches!(operator, Operator::RegexMatch | Operator::RegexIMatch) {
            is_match
        } else {
            !is_match
        })
    }

    fn prepare_pattern_match(
        &self,
        text: Typed,
        operator: &str,
        pattern: Typed,
    ) -> Result<(Expr, Expr)> {
        if text.sql_type == SqlType::Scalar(ColumnType::Bytea) && operator == "~~" {
            return build_unsupported_error("LIKE of byte strings");
        }
        if !text.sql_type.is_character() || !pattern.sql_type.is_character() {
            return fail_undefined_operator(text.sql_type, operator, pattern.sql_type);
        }
        // A pattern sees the padding of a CHAR.
        Ok((self.pad_characters(text)?, self.convert_value(pattern, TEXT)?.expression))
    }

    pub(super) fn concatenate_values(&self, left: Typed, right: Typed) -> Result<Typed> {
        let has_type =
            |matches: fn(SqlType) -> bool| matches(left.sql_type) || matches(right.sql_type);
        if has_type(|sql_type| sql_type.to_arrow().is_list()) {
            return self.concatenate_arrays(left, right);
        }
        if has_type(|sql_type| sql_type == SqlType::Scalar(ColumnType::Bytea)) {
            return build_unsupported_error("the concatenation of byte strings");
        }
        if !has_type(SqlType::is_character) {
            return fail_undefined_operator(left.sql_type, "||", right.sql_type);
        }
        let (left, right) = (self.convert_value(left, TEXT)?, self.convert_value(right, TEXT)?);
        Ok(Typed::new(binary_expr(left.expression, Operator::StringConcat, right.expression), TEXT))
    }

    fn compute_bitwise(&self, left: Typed, operator: Operator, right: Typed) -> Result<Typed> {
        let types = (left.sql_type, right.sql_type);
        match self.unify_values(vec![left, right], "bitwise") {
            Ok((operands, sql_type)) if sql_type.to_arrow().is_integer() => Ok(Typed::new(
                binary_expr(operands[0].clone(), operator, operands[1].clone()),
                sql_type,
            )),
            _ => fail_undefined_operator(types.0, &operator.to_string(), types.1),
        }
    }
}

/// Returns the operator that `OPERATOR(pg_catalog.symbol)` names.
fn parse_operator(symbol: &str) -> Option<BinaryOperator> {
    let parser = Parser::new(&PostgreSqlDialect {}).try_with_sql(&format!("a {symbol} b"));
    match parser.ok()?.parse_expr().ok()? {
        ast::Expr::BinaryOp { op, .. } => Some(op),
        _ => None,
    }
}

/// Returns whether `operand` has no type, and may be a number. As an interval, that would count seconds.
fn may_be_day_count(operand: &Typed) -> bool {
    let is_number = |text: &str| text.trim_ascii().parse::<f64>().is_ok_and(f64::is_finite);
    operand.sql_type == SqlType::Unknown
        && (matches!(operand.expression, Expr::Placeholder(_))
            || operand.as_text_literal().is_some_and(is_number))
}

pub(super) fn fail_undefined_operator<T>(
    left: SqlType,
    operator: &str,
    right: SqlType,
) -> Result<T> {
    fail(
        SqlState::UNDEFINED_FUNCTION,
        format!("operator does not exist: {left} {operator} {right}"),
    )
}

/// Evaluates an operator on literals, so that a comparison can take the type of its other side.
/// An error is left to the execution, which may never reach the expression.
pub(super) fn fold_constant(expression: Expr) -> Expr {
    let is_constant = match &expression {
        Expr::ScalarFunction(call) => {
            call.args.iter().all(|argument| argument.as_literal().is_some())
        }
        Expr::Negative(operand) => operand.as_literal().is_some(),
        _ => false,
    };
    is_constant.then(|| evaluate_constant(&expression)).flatten().map_or(expression, lit)
}
