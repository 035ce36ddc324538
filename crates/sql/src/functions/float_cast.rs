//! Casts between NUMERIC and floating-point types, by arithmetic. PostgreSQL defines them through
//! text, which gives the same results and is the fallback.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Float32Array, Float64Array};
use arrow::datatypes::{DataType, Decimal128Type, Decimal256Type, Float64Type, i256};
use rumordb_kernels::{DecimalVector, get_power_of_ten, map_values};

/// A float holds the powers of ten up to this exponent exactly.
const MAX_EXACT_EXPONENT: u32 = 22;

/// Returns `None` for other types, and if a value has too many digits.
pub(crate) fn cast_between_decimals_and_floats(
    array: &ArrayRef,
    target: &DataType,
) -> Option<ArrayRef> {
    if let Some(floats) = array.as_primitive_opt::<Float64Type>() {
        let (DataType::Decimal128(precision, scale) | DataType::Decimal256(precision, scale)) =
            *target
        else {
            return None;
        };
        let limit = get_power_of_ten(precision.into())?;
        let convert = |value| {
            convert_to_decimal(value, scale.into())
                .filter(|unscaled| unscaled.wrapping_abs() < limit)
                .ok_or(())
        };
        let decimals = floats.try_unary::<_, Decimal256Type, _>(convert).ok()?;
        return Some(match target {
            DataType::Decimal256(..) => Arc::new(decimals.with_data_type(target.clone())),
            _ => Arc::new(
                decimals.unary::<_, Decimal128Type>(i256::as_i128).with_data_type(target.clone()),
            ),
        });
    }
    (array.data_type().is_decimal() && target.is_floating()).then_some(())?;
    let DecimalVector { unscaled, scale } = DecimalVector::from_array(array)?;
    let (magnitude, nulls) = (unscaled.get_bounds().get_magnitude(), array.nulls().cloned());
    // The quotient of two exact floats is correctly rounded.
    if *target == DataType::Float32 {
        (magnitude >> f32::MANTISSA_DIGITS == 0 && scale <= 10).then_some(())?;
        let unit = 10_i64.pow(scale) as f32;
        let floats = map_values(&unscaled.to_integers(), move |value| value as f32 / unit);
        return Some(Arc::new(Float32Array::new(floats.into(), nulls)));
    }
    let floats = if magnitude >> f64::MANTISSA_DIGITS == 0 && scale <= MAX_EXACT_EXPONENT {
        let unit = 10_i128.pow(scale) as f64;
        map_values(&unscaled.to_integers(), move |value| value as f64 / unit)
    } else {
        let divisor = 5_u64.checked_pow(scale)?;
        let convert_row =
            |row| divide_to_float(unscaled.get_value(row).unwrap_or(0), divisor, scale);
        (0..array.len()).map(convert_row).collect()
    };
    Some(Arc::new(Float64Array::new(floats.into(), nulls)))
}

/// Returns `value` rounded to 15 significant digits, and then as an unscaled value with `scale`.
fn convert_to_decimal(value: f64, scale: i32) -> Option<i256> {
    let (magnitude, mut exponent, mut factor) = (value.abs(), 0, 1.0);
    if magnitude == 0.0 {
        return Some(i256::ZERO);
    }
    // Finds the highest power of ten that leaves the product below 1e15.
    for (step, power) in [(16, 1e16), (8, 1e8), (4, 1e4), (2, 1e2), (1, 1e1)] {
        if magnitude * (factor * power) < 1e15 {
            (exponent, factor) = (exponent + step, factor * power);
        }
    }
    (magnitude < 1e15 && exponent <= MAX_EXACT_EXPONENT).then_some(())?;
    let product = magnitude * factor;
    let whole = product as i64;
    // A half may result from the rounding of the product. An exact half goes to the even number.
    let rounds_up = match product - whole as f64 {
        0.5 => match magnitude.mul_add(factor, -product) {
            0.0 => whole % 2 == 1,
            error => error > 0.0,
        },
        fraction => fraction > 0.5,
    };
    let digits = whole + i64::from(rounds_up);
    let unscaled = match scale - exponent as i32 {
        zero_count @ 0.. => i256::from(digits).checked_mul(get_power_of_ten(zero_count as u32)?)?,
        excess => 10_i64
            .checked_pow(excess.unsigned_abs())
            .map_or(0, |unit| (digits + unit / 2) / unit)
            .into(),
    };
    Some(if value < 0.0 { unscaled.wrapping_neg() } else { unscaled })
}

/// Returns the float that is nearest to `dividend / divisor / 2^exponent`.
fn divide_to_float(dividend: i128, divisor: u64, exponent: u32) -> f64 {
    let shift = dividend.unsigned_abs().leading_zeros() % u128::BITS;
    let (numerator, divisor) = (dividend.unsigned_abs() << shift, u128::from(divisor));
    // The quotient has at least 64 bits. Setting the last one for a remainder breaks a false tie.
    let quotient = (numerator / divisor) | u128::from(numerator % divisor != 0);
    let factor = f64::from_bits(u64::from(1023 - shift - exponent) << (f64::MANTISSA_DIGITS - 1));
    quotient as f64 * if dividend < 0 { -factor } else { factor }
}

#[cfg(test)]
mod tests {
    use arrow::array::Decimal128Array;
    use proptest::prelude::*;
    use rumordb_types::array::read_value;

    use super::*;
    use crate::{find_column_type, parse_text};

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(20_000))]

        #[test]
        fn casts_equal_those_through_text(value: i128, shift in 2..128_u32, scale in 0..=27_i8) {
            let unscaled = value >> shift;
            let expected: f64 = format!("{unscaled}e-{scale}").parse().unwrap();
            let decimals: ArrayRef = Arc::new(Decimal128Array::from(vec![unscaled]).with_data_type(DataType::Decimal128(38, scale)));
            let floats = cast_between_decimals_and_floats(&decimals, &DataType::Float64).unwrap();
            prop_assert_eq!(read_value(&floats, 0).unwrap(), expected.into());
            let target = DataType::Decimal128(18, (scale - 1).clamp(0, 9));
            let restored = cast_between_decimals_and_floats(&floats, &target).map(|array| read_value(&array, 0).unwrap());
            if restored.is_none() && !(1e-7..1e15).contains(&expected.abs()) {
                return Ok(());
            }
            prop_assert_eq!(restored, parse_text(find_column_type(&target), &format!("{expected:.14e}")).ok());
        }
    }
}
