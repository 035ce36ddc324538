//! NUMERIC arithmetic.
//!
//! Sums, differences, products and remainders are exact in 38 digits, with PostgreSQL's scales.
//! A quotient, a product with a very large scale, and whatever is computed from them have the type
//! [`ROUNDED_NUMERIC`]. A quotient is rounded at the digit where PostgreSQL rounds it, and
//! any other result at the scale of that type.

use std::sync::{Arc, LazyLock};

use arrow::array::{Array, ArrayRef, AsArray, Decimal128Array, Decimal256Array, Int32Array};
use arrow::compute::{cast, try_binary};
use arrow::datatypes::{DataType, Decimal128Type, Decimal256Type, DecimalType, i256};
use arrow::error::ArrowError;
use bigdecimal::num_bigint::BigInt;
use bigdecimal::{BigDecimal, Signed, ToPrimitive};
use datafusion::logical_expr::Operator;
use rumordb_kernels::{DecimalVector, LeadingDigit, get_power_of_ten};
use rumordb_types::schema::MAX_NUMERIC_PRECISION;
use rumordb_types::{SqlError, SqlResult, SqlState};

use super::arithmetic::describe_overflow;
use crate::cast::fit_big_integer;
use crate::sql_type::{ROUNDED_NUMERIC, ROUNDED_NUMERIC_SCALE};
use crate::text::number::convert_to_big_integer;

/// The largest scale of an exact product. It leaves 18 digits before the decimal point.
pub(crate) const MAX_EXACT_PRODUCT_SCALE: i8 = 20;
/// Exceeds the magnitude of every unscaled Decimal128.
pub(super) const DECIMAL128_LIMIT: u128 = 10u128.pow(MAX_NUMERIC_PRECISION as u32);

/// The highest scale that PostgreSQL chooses for an inexact result.
const MAX_DISPLAY_SCALE: i32 = 1000;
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
        _ => Arc::new(compute_rounded(left, operator, right)?.with_data_type(ROUNDED_NUMERIC)),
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

/// Returns the scale that gives the quotient of the `unscaled` operands 16 significant digits.
fn find_quotient_scale(unscaled: [i128; 2], scales: [i8; 2]) -> i32 {
    let [dividend, divisor] = [0, 1].map(|index| {
        LeadingDigit::from_unscaled(unscaled[index].unsigned_abs(), scales[index].into())
    });
    dividend.find_quotient_scale(divisor)
}

/// NUMERIC values with the scales that they have in PostgreSQL.
pub(super) struct ScaledValues<'a> {
    values: Decimal256Array,
    scales: &'a Int32Array,
}

impl<'a> ScaledValues<'a> {
    /// Pairs the first half of `arguments`, the values, with the second half, their scales.
    pub(super) fn pair_arguments(arguments: &'a [ArrayRef]) -> SqlResult<Vec<Self>> {
        let (values, scales) = arguments.split_at(arguments.len() / 2);
        let build_pair = |(values, scales): (_, &'a ArrayRef)| {
            Ok(Self { values: remove_trailing_zeros(values)?, scales: scales.as_primitive() })
        };
        values.iter().zip(scales).map(build_pair).collect()
    }

    /// Returns the value of `row` with its scale.
    pub(super) fn read_value(&self, row: usize) -> Option<BigDecimal> {
        self.values.is_valid(row).then(|| {
            let digits = convert_to_big_integer(self.values.value(row));
            BigDecimal::new(digits, self.values.scale().into())
                .with_scale(self.find_scale(row, 0).into())
        })
    }

    /// Returns the scale of `row`, or `min_scale` if that is higher. An estimate is raised until it
    /// covers all digits of the value.
    fn find_scale(&self, row: usize, min_scale: i32) -> i32 {
        let estimate = if self.scales.is_valid(row) { self.scales.value(row) } else { 0 };
        let (lowest, array_scale) =
            (estimate.max(min_scale).clamp(0, MAX_DISPLAY_SCALE), i32::from(self.values.scale()));
        let covers_digits = |scale: &i32| {
            let unit = get_power_of_ten((array_scale - scale) as u32);
            unit.is_some_and(|unit| self.values.value(row).wrapping_rem(unit) == i256::ZERO)
        };
        (lowest..array_scale).find(covers_digits).unwrap_or(lowest.max(array_scale))
    }

    fn find_leading_digit(&self, row: usize) -> LeadingDigit {
        let (mut value, mut scale) = (self.values.value(row), i32::from(self.values.scale()));
        while value.to_i128().is_none() {
            (value, scale) = (value / i256::from_i128(10i128.pow(32)), scale - 32);
        }
        LeadingDigit::from_unscaled(value.as_i128().unsigned_abs(), scale)
    }

    /// Returns the scale of the quotient in `row`, unless that is NULL.
    fn find_quotient_scale(&self, divisors: &Self, row: usize) -> Option<i32> {
        (self.values.is_valid(row) && divisors.values.is_valid(row)).then(|| {
            let scale =
                self.find_leading_digit(row).find_quotient_scale(divisors.find_leading_digit(row));
            self.find_scale(row, divisors.find_scale(row, scale))
        })
    }
}

/// Computes [`super::internal::InternalFunction::Quotient`].
pub(super) fn compute_quotients(arguments: &[ArrayRef]) -> SqlResult<ArrayRef> {
    let operands = ScaledValues::pair_arguments(arguments)?;
    let (dividends, divisors) = (&operands[0], &operands[1]);
    let operation = RoundedOperation {
        operator: Operator::Divide,
        scales: [dividends.values.scale(), divisors.values.scale()],
        is_rounded: [0, 1].map(|index| *arguments[index].data_type() == ROUNDED_NUMERIC),
    };
    let divide_row = |row| {
        let quotient = dividends.find_quotient_scale(divisors, row).map(|scale| {
            let scale = scale.min(ROUNDED_NUMERIC_SCALE.into()) as i8;
            operation.compute_value(dividends.values.value(row), divisors.values.value(row), scale)
        });
        quotient.transpose().map_err(|error| describe_overflow(error, &ROUNDED_NUMERIC))
    };
    let results =
        (0..arguments[0].len()).map(divide_row).collect::<SqlResult<Decimal256Array>>()?;
    Ok(Arc::new(results.with_data_type(ROUNDED_NUMERIC)))
}

/// Computes [`super::internal::InternalFunction::QuotientScale`].
pub(super) fn compute_quotient_scales(arguments: &[ArrayRef]) -> SqlResult<ArrayRef> {
    let operands = ScaledValues::pair_arguments(arguments)?;
    let find_scale = |row| operands[0].find_quotient_scale(&operands[1], row);
    Ok(Arc::new((0..arguments[0].len()).map(find_scale).collect::<Int32Array>()))
}

/// Computes [`super::internal::InternalFunction::Square`].
pub(super) fn compute_squares(array: &ArrayRef, result_type: &DataType) -> SqlResult<ArrayRef> {
    let squares: Decimal256Array = convert_to_decimal128(array)?
        .unary(|value| i256::from_i128(value).wrapping_mul(i256::from_i128(value)));
    Ok(Arc::new(squares.with_data_type(result_type.clone())))
}

/// Returns `array` in 256 bits, without the trailing zeros that all of its values have.
fn remove_trailing_zeros(array: &ArrayRef) -> Result<Decimal256Array, ArrowError> {
    let trimmed = array.as_primitive_opt::<Decimal256Type>().and_then(|decimals| {
        let vector = DecimalVector::from_array(decimals)?;
        vector.to_array(&DataType::Decimal256(76, vector.scale as i8)).ok()
    });
    convert_to_decimal256(trimmed.as_ref().unwrap_or(array))
}

fn compute_rounded(
    left: &ArrayRef,
    operator: Operator,
    right: &ArrayRef,
) -> Result<Decimal256Array, ArrowError> {
    let is_rounded = [left, right].map(|operand| *operand.data_type() == ROUNDED_NUMERIC);
    let convert = match operator {
        Operator::Plus | Operator::Minus => convert_to_decimal256,
        _ => remove_trailing_zeros,
    };
    let (left, right) = (convert(left)?, convert(right)?);
    let operation =
        RoundedOperation { operator, scales: [left.scale(), right.scale()], is_rounded };
    try_binary(&left, &right, |left, right| {
        operation.compute_value(left, right, operation.find_rounding_scale(left, right))
    })
}

/// An operator whose result is a [`ROUNDED_NUMERIC`], on unscaled operands.
struct RoundedOperation {
    operator: Operator,
    scales: [i8; 2],
    /// Whether the type of each operand is [`ROUNDED_NUMERIC`], whose scale in PostgreSQL is unknown.
    is_rounded: [bool; 2],
}

impl RoundedOperation {
    #[inline]
    fn compute_value(
        &self,
        left: i256,
        right: i256,
        rounding_scale: i8,
    ) -> Result<i256, ArrowError> {
        if right == i256::ZERO && matches!(self.operator, Operator::Divide | Operator::Modulo) {
            return Err(ArrowError::DivideByZero);
        }
        self.compute_in_256_bits(left, right, rounding_scale)
            .map_or_else(|| self.compute_unbounded(left, right, rounding_scale), Ok)
    }

    fn find_rounding_scale(&self, left: i256, right: i256) -> i8 {
        match (self.operator, self.is_rounded, left.to_i128().zip(right.to_i128())) {
            (Operator::Divide, [false, false], Some((left, right))) => {
                let lowest = self.scales[0].max(self.scales[1]);
                find_quotient_scale([left, right], self.scales)
                    .clamp(lowest.into(), ROUNDED_NUMERIC_SCALE.into()) as i8
            }
            _ => ROUNDED_NUMERIC_SCALE,
        }
    }

    /// Returns `None` if an intermediate result overflows, or if the result may be an error.
    #[inline]
    fn compute_in_256_bits(&self, left: i256, right: i256, rounding_scale: i8) -> Option<i256> {
        let [left_scale, right_scale] = self.scales.map(i32::from);
        let result_scale = i32::from(ROUNDED_NUMERIC_SCALE);
        let align_operands = || {
            Some((
                append_zeros(left, result_scale - left_scale)?,
                append_zeros(right, result_scale - right_scale)?,
            ))
        };
        let result = match self.operator {
            Operator::Plus => align_operands().and_then(|(left, right)| left.checked_add(right))?,
            Operator::Minus => {
                align_operands().and_then(|(left, right)| left.checked_sub(right))?
            }
            Operator::Multiply => match left_scale + right_scale - result_scale {
                excess @ 1.. => {
                    divide_significant(left.checked_mul(right)?, get_power_of_ten(excess as u32)?)?
                }
                excess => append_zeros(left.checked_mul(right)?, -excess)?,
            },
            Operator::Divide => {
                let scale = i32::from(rounding_scale);
                let shift = scale - left_scale + right_scale;
                let (dividend, divisor) =
                    (append_zeros(left, shift.max(0))?, append_zeros(right, (-shift).max(0))?);
                append_zeros(divide_significant(dividend, divisor)?, result_scale - scale)?
            }
            _ => align_operands().and_then(|(left, right)| left.checked_rem(right))?,
        };
        Decimal256Type::is_valid_decimal_precision(result, 76).then_some(result)
    }

    #[cold]
    fn compute_unbounded(
        &self,
        left: i256,
        right: i256,
        rounding_scale: i8,
    ) -> Result<i256, ArrowError> {
        static UNITS: LazyLock<Vec<BigInt>> =
            LazyLock::new(|| (0..=76).map(|exponent| BigInt::from(10).pow(exponent)).collect());
        let get_unit = |scale: i8| &UNITS[scale.unsigned_abs() as usize];
        let ([left_unit, right_unit], result_unit) =
            (self.scales.map(get_unit), get_unit(ROUNDED_NUMERIC_SCALE));
        let operands = [left, right].map(convert_to_big_integer);
        let [left, right] = &operands;
        let (numerator, denominator) = match self.operator {
            Operator::Plus => (left * right_unit + right * left_unit, left_unit * right_unit),
            Operator::Minus => (left * right_unit - right * left_unit, left_unit * right_unit),
            Operator::Multiply => (left * right, left_unit * right_unit),
            Operator::Divide => (left * right_unit, right * left_unit),
            _ => (left * right_unit % (right * left_unit), left_unit * right_unit),
        };
        // Adding half of the denominator to the magnitude rounds half away from zero.
        let half = denominator.abs() / 2 * numerator.signum();
        let result = (&numerator * get_unit(rounding_scale) + half) / &denominator
            * get_unit(ROUNDED_NUMERIC_SCALE - rounding_scale);
        if !is_significant(&result) && &result * denominator != numerator * result_unit {
            check_significance(&result).map_err(|error| ArrowError::ExternalError(error.into()))?;
        }
        fit_big_integer(&result, 76).ok_or_else(build_overflow_error)
    }
}

#[inline]
fn append_zeros(value: i256, zero_count: i32) -> Option<i256> {
    match zero_count {
        0 => Some(value),
        _ => value.checked_mul(get_power_of_ten(zero_count.try_into().ok()?)?),
    }
}

/// Returns the quotient, rounded half away from zero, unless rounding leaves under 16 digits.
#[inline]
fn divide_significant(dividend: i256, divisor: i256) -> Option<i256> {
    let denominator = divisor.checked_abs()?;
    let magnitude =
        dividend.checked_abs()?.checked_add(denominator >> 1_u8)?.checked_div(denominator)?;
    let is_negative = dividend.is_negative() != divisor.is_negative();
    (magnitude >= i256::from(MIN_SIGNIFICANT_VALUE) || dividend == i256::ZERO)
        .then(|| if is_negative { magnitude.wrapping_neg() } else { magnitude })
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;
    use rumordb_kernels::Rounding;

    use super::*;

    const OPERATORS: [Operator; 5] =
        [Operator::Plus, Operator::Minus, Operator::Multiply, Operator::Divide, Operator::Modulo];

    /// Values of every magnitude, and many whose digits are at the limits of the scale rule.
    fn generate_value() -> impl Strategy<Value = i128> {
        prop_oneof![
            (any::<i64>(), 0..64).prop_map(|(value, shift)| i128::from(value >> shift)),
            (-130..130_i128, 0..9_u32, -1..=1_i128)
                .prop_map(|(digits, zeros, offset)| digits * 10_i128.pow(zeros) + offset),
        ]
    }

    fn build_array(values: Vec<Option<i128>>, scale: i8) -> ArrayRef {
        Arc::new(Decimal128Array::from(values).with_data_type(DataType::Decimal128(38, scale)))
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(4000))]

        #[test]
        fn fixed_width_results_equal_unbounded_ones(
            values in [generate_value(), generate_value(), generate_value()],
            scales in [0..=44_i8, 0..=44_i8],
            is_rounded: [bool; 2],
        ) {
            let [left, right] = [values[0] * values[1], values[2]].map(i256::from_i128);
            prop_assume!(right != i256::ZERO);
            for operator in OPERATORS {
                let operation = RoundedOperation { operator, scales, is_rounded };
                let scale = operation.find_rounding_scale(left, right);
                if let Some(result) = operation.compute_in_256_bits(left, right, scale) {
                    prop_assert_eq!(result, operation.compute_unbounded(left, right, scale).unwrap());
                }
            }
        }

        #[test]
        fn division_kernels_equal_the_operator(
            rows in vec((proptest::option::weighted(0.9, generate_value()), generate_value()), 1..4),
            is_constant: bool,
            scales in [0..7_i8, 0..7_i8],
            digit_count in 0..5_u32,
        ) {
            let divisors = rows.iter().map(|row| Some(if is_constant { rows[0].1 } else { row.1 }));
            let arrays = [build_array(rows.iter().map(|row| row.0).collect(), scales[0]), build_array(divisors.collect(), scales[1])];
            let expected = compute_result(&arrays[0], Operator::Divide, &arrays[1], &ROUNDED_NUMERIC).ok();
            let [left, right] = arrays.map(|array| DecimalVector::from_array(&array).unwrap());
            let convert = |vector: DecimalVector| vector.to_array(&ROUNDED_NUMERIC).ok();
            for quotients in [left.divide_numerics(&right), left.divide_exactly(&right)].into_iter().flatten() {
                prop_assert_eq!(&convert(quotients), &expected);
            }
            if let Some(quotients) = left.divide_to_scale(&right, ROUNDED_NUMERIC_SCALE as u32) {
                let [left, right] = [&left, &right].map(|operand| convert(operand.clone()).unwrap());
                prop_assert_eq!(quotients, compute_rounded(&left, Operator::Divide, &right).unwrap().with_data_type(ROUNDED_NUMERIC));
            }
            let Some(quotients) = expected.and_then(|array| DecimalVector::from_array(&array)) else { return Ok(()) };
            for rounding in [Rounding::Nearest, Rounding::Truncate, Rounding::Floor, Rounding::Ceiling] {
                if let Some(rounded) = left.divide_and_round(&right, digit_count, rounding) {
                    prop_assert_eq!(convert(rounded), quotients.round_values(digit_count as i32, rounding).and_then(convert));
                }
            }
        }
    }

    #[test]
    fn amounts_of_money_need_no_wide_division() {
        let convert = |values| DecimalVector::from_array(&build_array(values, 2)).unwrap();
        let amounts = convert(vec![Some(1), Some(-199), Some(999_999_999)]);
        let [tax_factors, hundreds] = [124, 10_000].map(|value| convert(vec![Some(value); 3]));
        assert_eq!(amounts.divide_numerics(&tax_factors).unwrap().scale, 20);
        assert_eq!(tax_factors.divide_numerics(&amounts).unwrap().scale, 24);
        assert_eq!(amounts.divide_exactly(&hundreds).unwrap().scale, 4);
        let rounded = amounts.divide_and_round(&tax_factors, 2, Rounding::Nearest).unwrap();
        assert_eq!(rounded.unscaled.to_integers(), vec![1, -160, 806_451_612]);
    }
}
