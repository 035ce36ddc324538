//! The operations that run on integer vectors, and the expressions that they compute.

use arrow::datatypes::DataType;
use datafusion::common::DFSchema;
use datafusion::logical_expr::{BinaryExpr, Case, Expr, ExprSchemable, Operator};
use rumordb_kernels::{
    ArithmeticOperator, Comparison, DecimalVector, IntegerVector, Rounding, choose_values,
    combine_conditions, compare_vectors, get_type_bounds, get_type_scale,
};
use rumordb_sql::{match_arithmetic, match_rounding, match_square, match_utc_cast};

/// Every branch of a `CASE` is evaluated for every row.
const MAX_BRANCH_COUNT: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Kernel {
    Arithmetic(ArithmeticOperator),
    Square,
    Negation,
    AbsoluteValue,
    Division(Division),
    /// Rounds to this many fractional digits. A cast between exact types does the same.
    Round(i32, Rounding),
    Comparison(Comparison),
    And,
    Or,
    Not,
    IsNull,
    IsNotNull,
    /// The operands are each condition with its result, and then any result of `ELSE`.
    Case,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Division {
    Truncating,
    Remainder,
    /// Of NUMERIC values with known scales, which PostgreSQL's rule rounds.
    Numeric,
    /// With an operand that is a quotient itself. The result has all the digits of its type.
    Nested,
    /// One of the last two, and then a rounding to this many fractional digits.
    Rounded(u32, Rounding),
}

/// Returns whether a [`DecimalVector`] can hold values of `data_type`.
pub(super) fn has_vector_form(data_type: &DataType) -> bool {
    get_type_bounds(data_type).is_some()
        || matches!(data_type, DataType::Decimal256(..) | DataType::Float64)
}

impl Kernel {
    /// Returns the kernel that computes `expression`, and its operands.
    pub fn match_expression<'a>(
        expression: &'a Expr,
        schema: &DFSchema,
    ) -> Option<(Self, Vec<&'a Expr>)> {
        let (kernel, operands) = Self::match_syntax(expression, schema)?;
        let parts = operands.iter().copied().chain([expression]);
        let types: Vec<_> = parts
            .map(|part| part.get_type(schema).ok().filter(has_vector_form))
            .collect::<Option<_>>()?;
        let is_supported = match kernel {
            Self::Comparison(_)
            | Self::Arithmetic(ArithmeticOperator::Min | ArithmeticOperator::Max) => {
                types[0] == types[1] && !types[0].is_floating()
            }
            Self::And | Self::Or | Self::Not | Self::IsNull | Self::IsNotNull | Self::Case => true,
            _ => types.iter().all(|data_type| get_type_scale(data_type).is_some()),
        };
        is_supported.then_some((kernel, operands))
    }

    fn match_syntax<'a>(expression: &'a Expr, schema: &DFSchema) -> Option<(Self, Vec<&'a Expr>)> {
        let is_quotient =
            |operand: &Expr| matches!(operand.get_type(schema), Ok(DataType::Decimal256(..)));
        if let Some((left, operator, right)) = match_arithmetic(expression) {
            let kernel = match operator {
                Operator::Plus => Self::Arithmetic(ArithmeticOperator::Add),
                Operator::Minus => Self::Arithmetic(ArithmeticOperator::Subtract),
                Operator::Multiply => Self::Arithmetic(ArithmeticOperator::Multiply),
                Operator::Modulo => Self::Division(Division::Remainder),
                _ if !is_quotient(expression) => Self::Division(Division::Truncating),
                _ if is_quotient(left) || is_quotient(right) => Self::Division(Division::Nested),
                _ => Self::Division(Division::Numeric),
            };
            return Some((kernel, vec![left, right]));
        }
        let match_cast = || {
            let operand = match_utc_cast(expression)?;
            Some((
                operand,
                get_type_scale(&expression.get_type(schema).ok()?)? as i32,
                Rounding::Nearest,
            ))
        };
        if let Some((operand, digit_count, rounding)) =
            match_rounding(expression).or_else(match_cast)
        {
            return Some(match (match_arithmetic(operand), digit_count.try_into()) {
                (Some((left, Operator::Divide, right)), Ok(scale))
                    if is_quotient(operand) && !is_quotient(expression) =>
                {
                    (Self::Division(Division::Rounded(scale, rounding)), vec![left, right])
                }
                _ => (Self::Round(digit_count, rounding), vec![operand]),
            });
        }
        Some(match expression {
            Expr::BinaryExpr(BinaryExpr { left, op, right }) => {
                (Self::match_operator(*op)?, vec![left, right])
            }
            Expr::Negative(operand) if operand.get_type(schema).ok()?.is_decimal() => {
                (Self::Negation, vec![operand])
            }
            Expr::Not(operand) => (Self::Not, vec![operand]),
            Expr::IsNull(operand) => (Self::IsNull, vec![operand]),
            Expr::IsNotNull(operand) => (Self::IsNotNull, vec![operand]),
            Expr::Case(Case { expr: None, when_then_expr: branches, else_expr })
                if branches.len() <= MAX_BRANCH_COUNT =>
            {
                let operands = branches.iter().flat_map(|(condition, result)| [condition, result]);
                (Self::Case, operands.chain(else_expr).map(Box::as_ref).collect())
            }
            Expr::ScalarFunction(call) => match (call.name(), call.args.as_slice()) {
                ("abs", [operand]) => (Self::AbsoluteValue, vec![operand]),
                ("least", [left, right]) => {
                    (Self::Arithmetic(ArithmeticOperator::Min), vec![left, right])
                }
                ("greatest", [left, right]) => {
                    (Self::Arithmetic(ArithmeticOperator::Max), vec![left, right])
                }
                _ => (Self::Square, vec![match_square(expression)?]),
            },
            _ => return None,
        })
    }

    fn match_operator(operator: Operator) -> Option<Self> {
        Some(match operator {
            Operator::And => Self::And,
            Operator::Or => Self::Or,
            Operator::Eq => Self::Comparison(Comparison::Equal),
            Operator::NotEq => Self::Comparison(Comparison::NotEqual),
            Operator::Lt => Self::Comparison(Comparison::Less),
            Operator::LtEq => Self::Comparison(Comparison::LessOrEqual),
            Operator::Gt => Self::Comparison(Comparison::Greater),
            Operator::GtEq => Self::Comparison(Comparison::GreaterOrEqual),
            _ => return None,
        })
    }

    /// Returns `None` if the bounds of `operands` do not exclude an overflow, or if a divisor is 0.
    pub fn apply_kernel(self, operands: &[DecimalVector]) -> Option<DecimalVector> {
        let (first, last) = (operands.first()?, operands.last()?);
        let repeat_value = |value| IntegerVector::repeat_value(value, first.unscaled.get_length());
        let negate = || {
            DecimalVector::from(repeat_value(Some(0)))
                .apply_arithmetic(ArithmeticOperator::Subtract, first)
        };
        let condition = match self {
            Self::Arithmetic(operator @ (ArithmeticOperator::Min | ArithmeticOperator::Max)) => {
                // `least` and `greatest` ignore NULL.
                return replace_nulls(first, last)?
                    .apply_arithmetic(operator, &replace_nulls(last, first)?);
            }
            Self::Arithmetic(operator) => return first.apply_arithmetic(operator, last),
            Self::Square => return first.apply_arithmetic(ArithmeticOperator::Multiply, first),
            Self::Negation => return negate(),
            Self::AbsoluteValue => {
                return first.apply_arithmetic(ArithmeticOperator::Max, &negate()?);
            }
            Self::Division(division) => return division.divide_vectors(first, last),
            Self::Round(digit_count, rounding) => return first.round_values(digit_count, rounding),
            Self::Case => {
                let (branches, otherwise) = operands.as_chunks::<2>();
                let otherwise =
                    otherwise.first().cloned().unwrap_or_else(|| repeat_value(None).into());
                return branches.iter().try_rfold(otherwise, |otherwise, [condition, result]| {
                    choose_decimals(&condition.unscaled, result, &otherwise)
                });
            }
            Self::Comparison(comparison) => {
                let (left, right, _) = first.align_scales(last)?;
                compare_vectors(comparison, &left, &right)
            }
            Self::And | Self::Or => {
                combine_conditions(self == Self::Or, &first.unscaled, &last.unscaled)
            }
            Self::Not => {
                compare_vectors(Comparison::Equal, &first.unscaled, &repeat_value(Some(0)))
            }
            Self::IsNull => IntegerVector::from_bits(&!&first.unscaled.find_valid_rows()),
            Self::IsNotNull if first.unscaled.get_nulls().is_none() => repeat_value(Some(1)),
            Self::IsNotNull => IntegerVector::from_bits(&first.unscaled.find_valid_rows()),
        };
        Some(condition.into())
    }
}

impl Division {
    fn divide_vectors(
        self,
        dividends: &DecimalVector,
        divisors: &DecimalVector,
    ) -> Option<DecimalVector> {
        match self {
            Self::Truncating => dividends.divide_truncating(divisors),
            Self::Remainder => dividends.compute_remainders(divisors),
            Self::Numeric => {
                dividends.divide_exactly(divisors).or_else(|| dividends.divide_numerics(divisors))
            }
            Self::Nested => dividends.divide_exactly(divisors),
            Self::Rounded(scale, rounding) => dividends.divide_and_round(divisors, scale, rounding),
        }
    }
}

fn choose_decimals(
    condition: &IntegerVector,
    when_true: &DecimalVector,
    otherwise: &DecimalVector,
) -> Option<DecimalVector> {
    let (when_true, otherwise, scale) = when_true.align_scales(otherwise)?;
    Some(DecimalVector { unscaled: choose_values(condition, &when_true, &otherwise), scale })
}

fn replace_nulls(values: &DecimalVector, replacements: &DecimalVector) -> Option<DecimalVector> {
    let Some(nulls) = values.unscaled.get_nulls() else { return Some(values.clone()) };
    choose_decimals(&IntegerVector::from_bits(nulls.inner()), values, replacements)
}
