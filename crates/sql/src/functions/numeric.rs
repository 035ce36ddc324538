//! Rounding, roots, powers, logarithms and variances of NUMERIC values.

use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, AsArray, Decimal128Array, Decimal256Array, Int32Array, StringArray,
};
use arrow::datatypes::{DataType, Int32Type, Int64Type, i256};
use bigdecimal::num_bigint::BigInt;
use bigdecimal::{BigDecimal, One, RoundingMode, Signed, ToPrimitive, Zero};
use datafusion::common::ScalarValue;
use datafusion::logical_expr::Expr;
use rumordb_kernels::Rounding;
use rumordb_types::{SqlError, SqlResult, SqlState};

use super::arithmetic::describe_overflow;
use super::decimal::{
    DECIMAL128_LIMIT, ScaledValues, build_overflow_error, check_significance,
    convert_to_decimal256, is_significant,
};
use super::internal::InternalFunction;
use super::math::{INVALID_LOGARITHM_ARGUMENT, INVALID_POWER_ARGUMENT};
use super::result_scale::find_result_scale;
use super::statistics::exact::compute_variance;
use crate::cast::fit_big_integer;
use crate::sql_type::{ROUNDED_NUMERIC, ROUNDED_NUMERIC_SCALE};
use crate::text::number::{convert_to_big_integer, round_to_scale};

/// The fractional digits of intermediate results, and their fractional bits in binary.
const FIXED_POINT_SCALE: u32 = 84;
const FRACTION_BIT_COUNT: usize = 300;
const SQUARING_COUNT: usize = 16;
/// The digits of a power or a logarithm that are certain. Rounding to them restores exact results.
const RESULT_PRECISION: u64 = 38;
/// `exp` of a larger magnitude is out of range.
const MAX_EXPONENT: i32 = 104;
/// Up to this whole exponent, a power is computed by multiplication.
const MAX_MULTIPLIED_EXPONENT: u32 = 16;

/// Returns the operand, the digit count and the direction if `expression` rounds a NUMERIC.
pub fn match_rounding(expression: &Expr) -> Option<(&Expr, i32, Rounding)> {
    let [operand, name, Expr::Literal(ScalarValue::Int64(digit_count), _)] =
        InternalFunction::RoundNumeric.match_call(expression)?
    else {
        return None;
    };
    let rounding = match name.as_literal()?.try_as_str()?? {
        "round" => Rounding::Nearest,
        "trunc" => Rounding::Truncate,
        "floor" => Rounding::Floor,
        "ceil" => Rounding::Ceiling,
        _ => return None,
    };
    Some((operand, (*digit_count)?.try_into().ok()?, rounding))
}

/// Returns the operand if `expression` is the exact square of a NUMERIC.
pub fn match_square(expression: &Expr) -> Option<&Expr> {
    InternalFunction::Square.match_call(expression)?.first()
}

/// Computes [`super::internal::InternalFunction::RoundNumeric`].
pub(super) fn round_values(arguments: &[ArrayRef], result_type: &DataType) -> SqlResult<ArrayRef> {
    let values = convert_to_decimal256(&arguments[0])?;
    let (Some(Some(name)), Some(&digits)) = (
        arguments[1].as_string::<i32>().iter().next(),
        arguments[2].as_primitive::<Int64Type>().values().first(),
    ) else {
        return Ok(arrow::array::new_empty_array(result_type));
    };
    let compute_power = |exponent: i64| i256::from(10).wrapping_pow(exponent.max(0) as u32);
    let dropped_digits = i64::from(values.scale()) - digits;
    let (divisor, multiplier) =
        (compute_power(dropped_digits), compute_power((-dropped_digits).max(-digits)));
    let rounded: Result<Decimal128Array, _> = values.try_unary(|value| {
        let (quotient, remainder) = (value / divisor, value % divisor);
        let result = match name {
            "sign" => value.signum(),
            "round" if remainder.wrapping_abs() * i256::from(2) >= divisor => {
                quotient + remainder.signum()
            }
            "ceil" if remainder.is_positive() => quotient + i256::ONE,
            "floor" if remainder.is_negative() => quotient - i256::ONE,
            _ => quotient,
        };
        let result = result.checked_mul(multiplier).and_then(i256::to_i128);
        result
            .filter(|result| result.unsigned_abs() < DECIMAL128_LIMIT)
            .ok_or_else(build_overflow_error)
    });
    Ok(Arc::new(
        rounded
            .map_err(|error| describe_overflow(error, result_type))?
            .with_data_type(result_type.clone()),
    ))
}

fn read_decimal(values: &Decimal256Array, row: usize) -> Option<BigDecimal> {
    values
        .is_valid(row)
        .then(|| BigDecimal::new(convert_to_big_integer(values.value(row)), values.scale().into()))
}

/// Computes [`super::internal::InternalFunction::FormatNumeric`].
pub(super) fn format_values(arguments: &[ArrayRef]) -> SqlResult<ArrayRef> {
    let (values, scales) =
        (convert_to_decimal256(&arguments[0])?, arguments[1].as_primitive::<Int32Type>());
    let format_row = |row| {
        let (Some(value), scale) = (read_decimal(&values, row), scales.value(row)) else {
            return Ok(None);
        };
        if scale > ROUNDED_NUMERIC_SCALE.into() {
            return Err(SqlError::unsupported(format_args!(
                "the text of a numeric with {scale} fractional digits"
            )));
        }
        Ok(Some(value.with_scale_round(scale.into(), RoundingMode::HalfUp).to_plain_string()))
    };
    Ok(Arc::new((0..values.len()).map(format_row).collect::<SqlResult<StringArray>>()?))
}

/// Computes [`super::internal::InternalFunction::MinScale`].
pub(super) fn compute_min_scales(array: &ArrayRef) -> SqlResult<ArrayRef> {
    let values = convert_to_decimal256(array)?;
    let find_scale =
        |row| Some(read_decimal(&values, row)?.normalized().fractional_digit_count().max(0) as i32);
    Ok(Arc::new((0..values.len()).map(find_scale).collect::<Int32Array>()))
}

fn read_operands(columns: &[ScaledValues], row: usize) -> Option<Vec<BigDecimal>> {
    columns.iter().map(|column| column.read_value(row)).collect()
}

/// Computes [`super::internal::InternalFunction::NumericFunctionScale`].
pub(super) fn compute_function_scales(arguments: &[ArrayRef]) -> SqlResult<ArrayRef> {
    let columns = ScaledValues::pair_arguments(&arguments[1..])?;
    let find_scale = |row| {
        let name = arguments[0].as_string::<i32>().value(row);
        let scale = match &read_operands(&columns, row)?[..] {
            [count, sum, square_sum] => {
                compute_variance(name, count.to_u64()?, sum, square_sum)?.fractional_digit_count()
            }
            operands => find_result_scale(name, operands),
        };
        scale.to_i32()
    };
    Ok(Arc::new((0..arguments[0].len()).map(find_scale).collect::<Int32Array>()))
}

/// Computes [`super::internal::InternalFunction::NumericFunction`].
pub(super) fn apply_function(arguments: &[ArrayRef]) -> SqlResult<ArrayRef> {
    let columns = ScaledValues::pair_arguments(&arguments[1..])?;
    let compute_row = |row| {
        let Some(operands) = read_operands(&columns, row) else { return Ok(None) };
        let name = arguments[0].as_string::<i32>().value(row);
        let result = match &operands[..] {
            [count, sum, square_sum] => {
                compute_variance(name, count.to_u64().unwrap_or(0), sum, square_sum)
            }
            _ => Some(
                compute_function(name, &operands)?
                    .with_scale_round(find_result_scale(name, &operands), RoundingMode::HalfUp),
            ),
        };
        let Some(result) = result else { return Ok(None) };
        let round_value = |value| round_to_scale(value, ROUNDED_NUMERIC_SCALE);
        let unscaled = round_value(&result);
        if !is_significant(&unscaled)
            && result.normalized().fractional_digit_count() > ROUNDED_NUMERIC_SCALE.into()
            && operands.iter().all(|operand| is_significant(&round_value(operand)))
        {
            check_significance(&unscaled)?;
        }
        fit_big_integer(&unscaled, 76).map(Some).ok_or_else(build_range_error)
    };
    let results =
        (0..arguments[0].len()).map(compute_row).collect::<SqlResult<Decimal256Array>>()?;
    Ok(Arc::new(results.with_data_type(ROUNDED_NUMERIC)))
}

fn compute_function(name: &str, operands: &[BigDecimal]) -> SqlResult<BigDecimal> {
    match (name, operands) {
        ("sqrt", [value]) if value.is_negative() => Err(SqlError::new(
            INVALID_POWER_ARGUMENT,
            "cannot take square root of a negative number",
        )),
        ("sqrt", [value]) => {
            let (digits, scale) =
                value.with_scale((2 * FIXED_POINT_SCALE).into()).into_bigint_and_scale();
            Ok(BigDecimal::new(digits.sqrt(), scale / 2))
        }
        ("exp", [value]) => compute_exponential(value),
        ("ln", [value]) => compute_logarithm(value),
        ("power", [base, exponent]) => compute_power(base, exponent),
        (_, [value]) => compute_function(name, &[10.into(), value.clone()]),
        (_, [base, _]) if base.is_one() => Err(arrow::error::ArrowError::DivideByZero.into()),
        _ => {
            let quotient = divide_decimals(
                &compute_logarithm(&operands[1])?,
                &compute_logarithm(&operands[0])?,
            );
            Ok(quotient.with_prec(RESULT_PRECISION))
        }
    }
}

fn compute_power(base: &BigDecimal, exponent: &BigDecimal) -> SqlResult<BigDecimal> {
    if base.is_zero() && exponent.is_negative() || base.is_negative() && !exponent.is_integer() {
        return Err(SqlError::new(
            INVALID_POWER_ARGUMENT,
            format!(
                "{} raised to the power {} is undefined",
                base.normalized(),
                exponent.normalized()
            ),
        ));
    }
    if base.is_zero() {
        return Ok(u8::from(exponent.is_zero()).into());
    }
    if let Some(count @ 0..=MAX_MULTIPLIED_EXPONENT) =
        exponent.to_u32().filter(|_| exponent.is_integer())
    {
        let (digits, scale) = base.as_bigint_and_scale();
        return Ok(BigDecimal::new(digits.pow(count), scale * i64::from(count)));
    }
    let magnitude = compute_exponential(&(compute_logarithm(&base.abs())? * exponent))?
        .with_prec(RESULT_PRECISION);
    Ok(if base.is_negative() && !exponent.half().is_integer() { -magnitude } else { magnitude })
}

/// Sums the Taylor series of `value / 2^SQUARING_COUNT`, and squares the sum that many times.
fn compute_exponential(value: &BigDecimal) -> SqlResult<BigDecimal> {
    if value.abs() > MAX_EXPONENT {
        return if value.is_negative() {
            compute_exponential(&(-MAX_EXPONENT).into())
        } else {
            Err(build_range_error())
        };
    }
    // Binary fixed point needs a shift after each product, where decimal digits need a division.
    let unit = BigInt::from(10).pow(FIXED_POINT_SCALE);
    let (digits, _) = value.with_scale(FIXED_POINT_SCALE.into()).into_bigint_and_scale();
    let reduced = (digits.abs() << (FRACTION_BIT_COUNT - SQUARING_COUNT)) / &unit;
    let mut term = BigInt::one() << FRACTION_BIT_COUNT;
    let (mut sum, mut index) = (BigInt::ZERO, 0_u32);
    while !term.is_zero() {
        (sum, index) = (sum + &term, index + 1);
        term = ((term * &reduced) >> FRACTION_BIT_COUNT) / index;
    }
    let power = (0..SQUARING_COUNT).fold(sum, |power, _| (&power * &power) >> FRACTION_BIT_COUNT);
    Ok(match value.is_negative() {
        true => BigDecimal::new(
            (unit.pow(2) << FRACTION_BIT_COUNT) / power,
            (2 * FIXED_POINT_SCALE).into(),
        ),
        false => BigDecimal::new((power * unit) >> FRACTION_BIT_COUNT, FIXED_POINT_SCALE.into()),
    })
}

/// Refines the floating-point logarithm with one step of Halley's method, which triples its digits.
fn compute_logarithm(value: &BigDecimal) -> SqlResult<BigDecimal> {
    let estimate = value.to_f64().and_then(|value| BigDecimal::try_from(value.ln()).ok());
    let estimate = estimate.ok_or_else(|| {
        SqlError::new(
            INVALID_LOGARITHM_ARGUMENT,
            "cannot take logarithm of zero or a negative number",
        )
    })?;
    let power = compute_exponential(&estimate)?;
    Ok(estimate + divide_decimals(&(value - &power).double(), &(value + &power)))
}

/// Returns the quotient with [`FIXED_POINT_SCALE`] digits. The operator `/` computes them one by one.
fn divide_decimals(dividend: &BigDecimal, divisor: &BigDecimal) -> BigDecimal {
    let (divisor, scale) = divisor.as_bigint_and_scale();
    let (dividend, _) =
        dividend.with_scale(scale + i64::from(FIXED_POINT_SCALE)).into_bigint_and_scale();
    BigDecimal::new(dividend / &*divisor, FIXED_POINT_SCALE.into())
}

pub(super) fn build_range_error() -> SqlError {
    SqlError::new(SqlState::NUMERIC_VALUE_OUT_OF_RANGE, "value overflows numeric format")
}
