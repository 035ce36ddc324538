//! Removes the literal terms and factors from the argument of a sum, so that one view serves all of them.
//!
//! `sum(1.2 * amount - 0.05)` is `1.2 * sum(amount) - 0.05 * count(amount)`. This applies only to NUMERIC
//! operations that can neither round nor overflow, so it changes no result and hides no error.

use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType};
use datafusion::common::DFSchema;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::logical_expr::{Expr, ExprSchemable, Operator};
use rumordb_kernels::{
    AggregateFunction, ArithmeticOperator, Bounds, IntegerVector, apply_arithmetic,
    get_type_bounds, get_type_scale,
};
use rumordb_sql::match_arithmetic;
use rumordb_types::{SqlError, SqlResult, SqlState};

use crate::specification::{Aggregate, Expression};

/// The function `factor * value + offset` of an unscaled integer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct LinearFunction {
    factor: i128,
    offset: i128,
}

impl LinearFunction {
    pub const IDENTITY: Self = Self { factor: 1, offset: 0 };

    pub fn from_factor(factor: i128) -> Self {
        Self { factor, offset: 0 }
    }

    /// Returns the part of `argument` of which it is a linear function, and that function.
    pub fn split_argument<'a>(mut argument: &'a Expr, schema: &DFSchema) -> (&'a Expr, Self) {
        let mut outer = Self::IDENTITY;
        while let Some((operand, inner)) = Self::match_operation(argument, schema)
            && let Some(composed) = outer.compose_with(inner)
        {
            (argument, outer) = (operand, composed);
        }
        (argument, outer)
    }

    /// Removes the literal terms and factors from the argument of `aggregate` if that is a sum or a count,
    /// and returns the old argument as a function of the new one.
    pub fn remove_literals(aggregate: &mut Aggregate, schema: &DFSchema) -> Self {
        if aggregate.function.get_merge_function() != AggregateFunction::Sum {
            return Self::IDENTITY;
        }
        let (operand, function) = Self::split_argument(&aggregate.argument.0, schema);
        aggregate.argument = Expression(simplify_null_tests(operand.clone(), schema));
        function
    }

    /// Returns whether [`Self::apply_to_sums`] reads its counts.
    pub fn has_offset(self) -> bool {
        self.offset != 0
    }

    /// Returns the sums of this function of some values, given their `sums` and `counts`.
    pub fn apply_to_sums(
        self,
        sums: &IntegerVector,
        counts: &IntegerVector,
    ) -> SqlResult<IntegerVector> {
        let limits = Bounds::new(-i128::MAX, i128::MAX);
        let multiply = |values: &IntegerVector, factor| {
            let factors = IntegerVector::repeat_value(Some(factor), values.get_length());
            apply_arithmetic(ArithmeticOperator::Multiply, values, &factors, limits)
        };
        let results = match self {
            Self::IDENTITY => Some(sums.clone()),
            Self { factor, offset: 0 } => multiply(sums, factor),
            Self { factor, offset } => (multiply(sums, factor).zip(multiply(counts, offset)))
                .and_then(|(left, right)| {
                    apply_arithmetic(ArithmeticOperator::Add, &left, &right, limits)
                }),
        };
        results
            .ok_or_else(|| SqlError::new(SqlState::NUMERIC_VALUE_OUT_OF_RANGE, "sum out of range"))
    }

    /// Matches an operation of one operand and a literal other than NULL.
    fn match_operation<'a>(expression: &'a Expr, schema: &DFSchema) -> Option<(&'a Expr, Self)> {
        let (left, operator, right) = match_arithmetic(expression)?;
        let is_literal_first = left.as_literal().is_some();
        let (operand, literal) = if is_literal_first { (right, left) } else { (left, right) };
        let find_scale = |part: &Expr| {
            get_type_scale(
                &part.get_type(schema).ok().filter(|found| get_type_bounds(found).is_some())?,
            )
        };
        // Below the highest precision, the type of a NUMERIC result holds every possible value.
        let DataType::Decimal128(..DECIMAL128_MAX_PRECISION, _) =
            expression.get_type(schema).ok()?
        else {
            return None;
        };
        let (scale, operand_scale, literal_scale) =
            (find_scale(expression)?, find_scale(operand)?, find_scale(literal)?);
        let value = IntegerVector::from_array(&literal.as_literal()?.to_array().ok()?)
            .ok()?
            .get_value(0)?;
        if operator == Operator::Multiply {
            let function = Self { factor: value, offset: 0 };
            return (scale == operand_scale + literal_scale).then_some((operand, function));
        }
        let rescale = |source_scale| 10_i128.checked_pow(scale.checked_sub(source_scale)?);
        let (factor, offset) =
            (rescale(operand_scale)?, value.checked_mul(rescale(literal_scale)?)?);
        let function = match operator {
            Operator::Plus => Self { factor, offset },
            Operator::Minus if is_literal_first => Self { factor: -factor, offset },
            Operator::Minus => Self { factor, offset: -offset },
            _ => return None,
        };
        Some((operand, function))
    }

    /// Returns this function of the result of `inner`.
    fn compose_with(self, inner: Self) -> Option<Self> {
        let offset = self.factor.checked_mul(inner.offset)?.checked_add(self.offset)?;
        Some(Self { factor: self.factor.checked_mul(inner.factor)?, offset })
    }
}

/// Removes the literal terms and factors from each operand of `IS NOT NULL`, such as that of an average's count.
pub(super) fn simplify_null_tests(expression: Expr, schema: &DFSchema) -> Expr {
    let simplify_part = |part: Expr| {
        let Expr::IsNotNull(operand) = &part else { return Ok(Transformed::no(part)) };
        Ok(Transformed::yes(
            LinearFunction::split_argument(operand, schema).0.clone().is_not_null(),
        ))
    };
    expression.transform_up(simplify_part).expect("the closure cannot fail").data
}
