//! NUMERIC arithmetic.
//!
//! Sums, differences, products and remainders are exact in 38 digits, with PostgreSQL's scales.
//! A quotient, a product with a very large scale, and whatever is computed from them have the type
//! [`ROUNDED_NUMERIC`]. The quotient of two exact values is rounded at the digit where PostgreSQL
//! rounds it, and any other result at the scale of that type.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Decimal128Array, Decimal256Array, Int32Array};
use arrow::compute::{binary, cast, try_binary};
use arrow::datatypes::{DataType, Decimal128Type, Decimal256Type, i256};
use arrow::error::ArrowError;
use bigdecimal::num_bigint::BigInt;
use bigdecimal::{BigDecimal, Signed, ToPrimitive};
use datafusion::logical_expr::Operator;
use rumordb_types::schema::MAX_NUMERIC_PRECISION;
use rumordb_types::{SqlError, SqlResult, SqlState};

use crate::cast::fit_big_integer;
use crate::sql_type::{ROUNDED_NUMERIC, ROUNDED_NUMERIC_SCALE};
use crate::text::number::convert_to_big_integer;

/// The largest scale of an exact product. It leaves 18 digits before the decimal point.
pub(crate) const MAX_EXACT_PRODUCT_SCALE: i8 = 20;
/// Exceeds the magnitude of every unscaled Decimal128.
pub(super) const DECIMAL128_LIMIT: u128 = 10u128.pow(MAX_NUMERIC_PRECISION as u32);

/// The least unscaled [`ROUNDED_NUMERIC`] that has 16 significant digits.
const MIN_SIGNIFICANT_VALUE: i64 = 10i64.pow(15);

/// Returns whether the `unscaled` [`ROUNDED_NUMERIC`] has at least 16 significant digits.
pub(super) fn is_significant(unscaled: &BigInt) -> bool {
    unscaled.to_i64().is_none_or(|value| value.saturating_abs() >= MIN_SIGNIFICANT_VALUE)
}

/// Fails unless the `unscaled` result of a rounding [`is_significant`].
pub(crate) fn check_significance(unscaled: &BigInt) -> SqlResult<()> {
    if is_significant(unscaled) {
        return Ok(());
    }
    let message = format!(
        "value underflows numeric format: a rounded result must be at least 1e-{}",
        ROUNDED_NUMERIC_SCALE - 15
    );
    Err(SqlError::new(SqlState::NUMERIC_VALUE_OUT_OF_RANGE, message)
        .with_hint("Cast an operand to double precision."))
}

/// Returns the precision and scale of the narrowest Decimal128 that holds every `data_type` value.
pub(crate) fn find_decimal_size(data_type: &DataType) -> Option<(u8, i8)> {
    match *data_type {
        DataType::Int16 => Some((5, 0)),
        DataType::Int32 => Some((10, 0)),
        DataType::Decimal128(precision, scale) => Some((precision, scale)),
        _ => data_type.is_integer().then_some((20, 0)),
    }
}

pub(super) fn find_result_type(left: &DataType, operator: Operator, right: &DataType) -> DataType {
    let (Some(left), Some(right)) = (find_decimal_size(left), find_decimal_size(right)) else {
        return ROUNDED_NUMERIC;
    };
    let count_integer_digits =
        |(precision, scale): (u8, i8)| i16::from(precision) - i16::from(scale);
    let (left_digits, right_digits) = (count_integer_digits(left), count_integer_digits(right));
    let (integer_digits, scale) = match operator {
        Operator::Divide => return ROUNDED_NUMERIC,
        Operator::Multiply if left.1 + right.1 > MAX_EXACT_PRODUCT_SCALE => return ROUNDED_NUMERIC,
        Operator::Multiply => (left_digits + right_digits, left.1 + right.1),
        _ => (left_digits.max(right_digits) + 1, left.1.max(right.1)),
    };
    DataType::Decimal128(
        (integer_digits + i16::from(scale)).clamp(1, MAX_NUMERIC_PRECISION.into()) as u8,
        scale,
    )
}

pub(super) fn compute_result(
    left: &ArrayRef,
    operator: Operator,
    right: &ArrayRef,
    result_type: &DataType,
) -> Result<ArrayRef, ArrowError> {
    Ok(match *result_type {
        DataType::Decimal128(_, scale) => {
            let (left, right) = (convert_to_decimal128(left)?, convert_to_decimal128(right)?);
            Arc::new(
                compute_exact(&left, operator, &right, scale)?.with_data_type(result_type.clone()),
            )
        }
        _ => {
            let (left, right) = (convert_to_decimal256(left)?, convert_to_decimal256(right)?);
            Arc::new(compute_rounded(&left, operator, &right)?.with_data_type(ROUNDED_NUMERIC))
        }
    })
}

pub(super) fn build_overflow_error() -> ArrowError {
    ArrowError::ArithmeticOverflow(String::new())
}

fn convert_to_decimal128(array: &ArrayRef) -> Result<Decimal128Array, ArrowError> {
    if let Some(decimals) = array.as_primitive_opt::<Decimal128Type>() {
        return Ok(decimals.clone());
    }
    let integers = cast(array, &DataType::Int64)?;
    let decimals: Decimal128Array =
        integers.as_primitive::<arrow::datatypes::Int64Type>().unary(i128::from);
    decimals.with_precision_and_scale(MAX_NUMERIC_PRECISION, 0)
}

pub(super) fn convert_to_decimal256(array: &ArrayRef) -> Result<Decimal256Array, ArrowError> {
    if let Some(decimals) = array.as_primitive_opt::<Decimal256Type>() {
        return Ok(decimals.clone());
    }
    let narrow = convert_to_decimal128(array)?;
    narrow.unary::<_, Decimal256Type>(i256::from_i128).with_precision_and_scale(76, narrow.scale())
}

fn compute_exact(
    left: &Decimal128Array,
    operator: Operator,
    right: &Decimal128Array,
    result_scale: i8,
) -> Result<Decimal128Array, ArrowError> {
    macro_rules! compute_rows {
        ($compute:expr) => {
            try_binary(left, right, |left, right| {
                let result: Option<i128> = $compute(left, right);
                result
                    .filter(|result| result.unsigned_abs() < DECIMAL128_LIMIT)
                    .ok_or_else(build_overflow_error)
            })
        };
    }
    if operator == Operator::Multiply {
        return compute_rows!(multiply_checked);
    }
    if operator == Operator::Modulo
        && (0..right.len())
            .any(|row| right.is_valid(row) && left.is_valid(row) && right.value(row) == 0)
    {
        return Err(ArrowError::DivideByZero);
    }
    let compute_multiplier = |scale: i8| {
        10i128.checked_pow((result_scale - scale) as u32).ok_or_else(build_overflow_error)
    };
    let multipliers = (compute_multiplier(left.scale())?, compute_multiplier(right.scale())?);
    let rescale = |left, right| {
        multiply_checked(left, multipliers.0).zip(multiply_checked(right, multipliers.1))
    };
    match operator {
        Operator::Plus => {
            compute_rows!(|left, right| rescale(left, right)
                .and_then(|(left, right)| left.checked_add(right)))
        }
        Operator::Minus => {
            compute_rows!(|left, right| rescale(left, right)
                .and_then(|(left, right)| left.checked_sub(right)))
        }
        _ => {
            compute_rows!(|left, right| rescale(left, right)
                .and_then(|(left, right)| left.checked_rem(right)))
        }
    }
}

/// Multiplies with one instruction where both operands fit in 64 bits.
#[inline]
fn multiply_checked(left: i128, right: i128) -> Option<i128> {
    match (i64::try_from(left), i64::try_from(right)) {
        (Ok(left), Ok(right)) => Some(i128::from(left) * i128::from(right)),
        _ => left.checked_mul(right),
    }
}

/// The first digit of a number in base 10,000, and the exponent of that digit.
#[derive(Clone, Copy, Default)]
pub(super) struct LeadingDigit {
    weight: i32,
    digit: u128,
}

impl LeadingDigit {
    fn from_unscaled(unscaled: i128, scale: i32) -> Self {
        let magnitude = unscaled.unsigned_abs();
        let Some(exponent) = magnitude.checked_ilog10() else { return Self::default() };
        let weight = (exponent as i32 - scale).div_euclid(4);
        let shift = 4 * weight + scale;
        let unit = 10u128.pow(shift.unsigned_abs());
        Self { weight, digit: if shift < 0 { magnitude * unit } else { magnitude / unit } }
    }

    pub(super) fn from_decimal(value: &BigDecimal) -> Self {
        let scale = 3 - value.order_of_magnitude();
        let first_digits = value.with_scale(scale).into_bigint_and_scale().0;
        Self::from_unscaled(first_digits.to_i128().unwrap_or(0), scale as i32)
    }
}

/// Returns the scale that gives a quotient 16 significant digits, by PostgreSQL's estimate.
pub(super) fn find_quotient_scale([dividend, divisor]: [LeadingDigit; 2]) -> i32 {
    16 - 4 * (dividend.weight - divisor.weight - i32::from(dividend.digit <= divisor.digit))
}

fn find_leading_digits(unscaled: [i128; 2], scales: [i8; 2]) -> [LeadingDigit; 2] {
    [0, 1].map(|index| LeadingDigit::from_unscaled(unscaled[index], scales[index].into()))
}

/// Computes [`super::internal::InternalFunction::QuotientScale`].
pub(super) fn compute_quotient_scales(arguments: &[ArrayRef]) -> SqlResult<ArrayRef> {
    let (left, right) =
        (convert_to_decimal128(&arguments[0])?, convert_to_decimal128(&arguments[1])?);
    let scales = [left.scale(), right.scale()];
    let results: Int32Array = binary(&left, &right, |left, right| {
        find_quotient_scale(find_leading_digits([left, right], scales))
    })?;
    Ok(Arc::new(results))
}

fn compute_rounded(
    left: &Decimal256Array,
    operator: Operator,
    right: &Decimal256Array,
) -> Result<Decimal256Array, ArrowError> {
    let compute_unit = |scale: i8| BigInt::from(10).pow(scale.unsigned_abs().into());
    let (left_unit, right_unit) = (compute_unit(left.scale()), compute_unit(right.scale()));
    let common_unit = &left_unit * &right_unit;
    let scales = [left.scale(), right.scale()];
    let units: Vec<_> = std::iter::successors(Some(BigInt::from(1)), |unit| Some(unit * 10))
        .take(ROUNDED_NUMERIC_SCALE as usize + 1)
        .collect();
    let result_unit = &units[ROUNDED_NUMERIC_SCALE as usize];
    try_binary(left, right, |left, right| {
        if right == i256::ZERO && matches!(operator, Operator::Divide | Operator::Modulo) {
            return Err(ArrowError::DivideByZero);
        }
        let result_scale = match (operator, left.to_i128(), right.to_i128()) {
            (Operator::Divide, Some(left), Some(right))
                if !scales.contains(&ROUNDED_NUMERIC_SCALE) =>
            {
                find_quotient_scale(find_leading_digits([left, right], scales))
                    .clamp(scales[0].max(scales[1]).into(), ROUNDED_NUMERIC_SCALE.into())
                    as usize
            }
            _ => ROUNDED_NUMERIC_SCALE as usize,
        };
        let (left, right) = (convert_to_big_integer(left), convert_to_big_integer(right));
        // The difference of nearly equal quotients is a rounding error, which has no digits to lose.
        let has_significant_operands = std::iter::zip([&left, &right], scales)
            .all(|(value, scale)| scale < ROUNDED_NUMERIC_SCALE || is_significant(value));
        let (numerator, denominator) = match operator {
            Operator::Plus => (left * &right_unit + right * &left_unit, common_unit.clone()),
            Operator::Minus => (left * &right_unit - right * &left_unit, common_unit.clone()),
            Operator::Multiply => (left * right, common_unit.clone()),
            Operator::Divide => (left * &right_unit, right * &left_unit),
            _ => (left * &right_unit % (right * &left_unit), common_unit.clone()),
        };
        // Adding half of the denominator to the magnitude rounds half away from zero.
        let half = denominator.abs() / 2 * numerator.signum();
        let result = (&numerator * &units[result_scale] + half) / &denominator
            * &units[ROUNDED_NUMERIC_SCALE as usize - result_scale];
        if has_significant_operands
            && !is_significant(&result)
            && &result * denominator != numerator * result_unit
        {
            check_significance(&result).map_err(|error| ArrowError::ExternalError(error.into()))?;
        }
        fit_big_integer(&result, 76).ok_or_else(build_overflow_error)
    })
}
