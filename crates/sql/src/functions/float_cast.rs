//! Casts between NUMERIC and floating-point types, by arithmetic. PostgreSQL defines them through
//! text, which gives the same results and is the fallback.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Float32Array, Float64Array};
use arrow::datatypes::{DataType, Float64Type, Int64Type};
use rumordb_kernels::{DecimalVector, IntegerVector, map_values};
use rumordb_types::Value;

use crate::{find_column_type, parse_text};

/// Returns `None` for other types, and if a value has too many digits.
pub(crate) fn cast_between_decimals_and_floats(
    array: &ArrayRef,
    target: &DataType,
) -> Option<ArrayRef> {
    /// A float holds the powers of ten up to this exponent exactly.
    const MAX_EXACT_EXPONENT: u32 = 22;
    if let (Some(floats), DataType::Decimal128(_, scale @ 0..=9)) =
        (array.as_primitive_opt::<Float64Type>(), target)
    {
        // PostgreSQL rounds to 15 digits first, which matters only for large values and near a half.
        let factor = 10_f64.powi((*scale).into());
        let unscaled = floats.try_unary::<_, Int64Type, _>(|value| {
            let (scaled, rounded) =
                (value * factor, (value * factor + 0.5_f64.copysign(value)) as i64);
            let is_certain = (scaled - rounded as f64).abs() + scaled.abs() * 1e-14 < 0.5;
            is_certain.then_some(rounded).ok_or(()).or_else(|()| {
                let parsed = parse_text(find_column_type(target), &format!("{value:.14e}"));
                let Ok(Value::Decimal(unscaled)) = parsed else { return Err(()) };
                unscaled.try_into().map_err(drop)
            })
        });
        return IntegerVector::from_array(&unscaled.ok()?).ok()?.to_array(target).ok();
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

    proptest! {
        #[test]
        fn casts_equal_those_through_text(value: i128, shift in 2..128_u32, scale in 0..=27_i8) {
            let unscaled = value >> shift;
            let expected: f64 = format!("{unscaled}e-{scale}").parse().unwrap();
            let decimals: ArrayRef = Arc::new(Decimal128Array::from(vec![unscaled]).with_data_type(DataType::Decimal128(38, scale)));
            let floats = cast_between_decimals_and_floats(&decimals, &DataType::Float64).unwrap();
            prop_assert_eq!(read_value(&floats, 0).unwrap(), expected.into());
            let target = DataType::Decimal128(18, (scale - 1).clamp(0, 9));
            let restored = cast_between_decimals_and_floats(&floats, &target).map(|array| read_value(&array, 0).unwrap());
            prop_assert_eq!(restored, parse_text(find_column_type(&target), &format!("{expected:.14e}")).ok());
        }
    }
}
