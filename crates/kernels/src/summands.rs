//! Sums of floats and of 256-bit decimals, on the accumulators for integers.
//!
//! A vector of such values is split into [`Summands`]: integer multiples of one unit, such as 10^-20
//! or 2^-60. Nearly always one unit serves the whole vector. An aggregation treats the unit as one
//! more grouping key, adds the integers exactly, and multiplies each sum by its unit at the end.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, Decimal256Array, Float64Array};
use arrow::buffer::NullBuffer;
use arrow::datatypes::{DataType, i256};
use itertools::Itertools;
use rumordb_types::{SqlError, SqlResult, SqlState};

use crate::conversion::toggle_float_order;
use crate::decimal::{DecimalVector, get_power_of_ten, get_type_scale};
use crate::loops::{find_extremes, map_values, pack_bits};
use crate::vector::{Bounds, IntegerVector};

/// The most bits of a multiple, so that 128 bits hold the sum of 2^34 of them.
const MULTIPLE_BIT_COUNT: u8 = 93;
const MULTIPLE_BOUNDS: Bounds = Bounds::new(-1 << MULTIPLE_BIT_COUNT, 1 << MULTIPLE_BIT_COUNT);
const FRACTION_BIT_COUNT: u32 = f64::MANTISSA_DIGITS - 1;
/// The number of consecutive exponents whose floats share a unit.
const EXPONENTS_PER_UNIT: i32 = 40;
/// The stored exponent of infinities and NaN.
const NON_FINITE_EXPONENT: i32 = 0x7ff;

/// The values `multiples * unit`.
#[derive(Clone, Debug)]
pub struct Summands {
    /// NULL for the rows that have no part in this unit.
    pub multiples: IntegerVector,
    /// The value of a multiple of 1.
    pub unit: SummandUnit,
}

/// The common factor of [`Summands`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SummandUnit {
    /// `2^shift / 10^scale`.
    #[expect(missing_docs, reason = "the formula defines the fields")]
    Decimal { shift: u8, scale: u32 },
    /// The bits of a float: a power of two, or a value that is no multiple of one, such as NaN or -0.
    Float(u64),
}

/// Returns summands that add up to `decimals`.
pub fn split_decimals(DecimalVector { unscaled, scale }: DecimalVector) -> Vec<Summands> {
    if unscaled.bounds.get_magnitude() >> MULTIPLE_BIT_COUNT == 0 {
        return vec![Summands {
            multiples: unscaled,
            unit: SummandUnit::Decimal { shift: 0, scale },
        }];
    }
    split_into_limbs(
        &map_values(&unscaled.to_lanes(), i256::from_i128),
        unscaled.get_nulls(),
        scale,
    )
}

/// Returns summands that add up to `decimals`.
pub fn split_wide_decimals(decimals: &Decimal256Array) -> Vec<Summands> {
    split_into_limbs(decimals.values(), decimals.nulls(), decimals.scale() as u32)
}

fn split_into_limbs(values: &[i256], nulls: Option<&NullBuffer>, scale: u32) -> Vec<Summands> {
    const MASK: i128 = (1 << MULTIPLE_BIT_COUNT) - 1;
    // In two's complement, only the highest limb has a sign. Most values need two limbs.
    let needs_third_limb =
        |value: &i256| value.to_parts().1.unsigned_abs() >> (2 * MULTIPLE_BIT_COUNT - 129) != 0;
    let mut limbs = vec![map_values(values, |value| value.as_i128() & MASK)];
    if values.iter().any(needs_third_limb) {
        limbs.push(map_values(values, |value| (value >> MULTIPLE_BIT_COUNT).as_i128() & MASK));
        limbs.push(map_values(values, |value| (value >> (2 * MULTIPLE_BIT_COUNT)).as_i128()));
    } else {
        limbs.push(map_values(values, |value| (value >> MULTIPLE_BIT_COUNT).as_i128()));
    }
    let build_summands = |(index, limb): (u8, Vec<i128>)| Summands {
        multiples: IntegerVector::from_lanes(limb, MULTIPLE_BOUNDS).with_nulls(nulls.cloned()),
        unit: SummandUnit::Decimal { shift: index * MULTIPLE_BIT_COUNT, scale },
    };
    (0..).zip(limbs).map(build_summands).collect()
}

/// Returns summands that add up to `floats`, the integer form of a Float64 array. Each row is in
/// one of them.
pub fn split_floats(floats: &IntegerVector) -> Vec<Summands> {
    // A finite float is `mantissa * 2^(exponent - 1075)`.
    let read_exponent =
        |bits: i64| ((bits >> FRACTION_BIT_COUNT) as i32 & NON_FINITE_EXPONENT).max(1);
    let is_special =
        move |bits: i64| (read_exponent(bits) == NON_FINITE_EXPONENT) | (bits == i64::MIN);
    let mut values = map_values(&floats.replace_nulls(0), toggle_float_order);
    let (mut remaining_rows, mut summands) = (floats.find_valid_rows(), Vec::new());
    while let Some(first_row) = remaining_rows.set_indices().next() {
        let first_value = values[first_row];
        let (multiples, unit, rows) = if is_special(first_value) {
            let rows = pack_bits(&values, move |bits| bits == first_value);
            (IntegerVector::repeat_value(Some(1), values.len()), first_value as u64, rows)
        } else {
            let exponents =
                map_values(
                    &values,
                    move |bits| if is_special(bits) { 1 } else { read_exponent(bits) },
                );
            // Rounding up lets vectors with similar values choose the same unit.
            let highest = find_extremes(&exponents).map_or(1, |extremes| extremes.1) | 7;
            let lowest = (highest + 1 - EXPONENTS_PER_UNIT).max(1);
            let multiples = map_values(&values, move |bits| {
                let exponent = read_exponent(bits);
                let mantissa = (bits & i64::MAX) - (i64::from(exponent - 1) << FRACTION_BIT_COUNT);
                let factor = 1_i64 << (exponent - lowest).clamp(0, EXPONENTS_PER_UNIT);
                i128::from(if bits < 0 { -mantissa } else { mantissa }) * i128::from(factor)
            });
            let unit = f64::from_bits((lowest as u64) << FRACTION_BIT_COUNT) * f64::EPSILON;
            let rows = pack_bits(&values, move |bits| {
                (bits == 0) | !is_special(bits) & (read_exponent(bits) >= lowest)
            });
            (IntegerVector::from_lanes(multiples, MULTIPLE_BOUNDS), unit.to_bits(), rows)
        };
        let multiples = multiples.with_nulls(Some((&rows & &remaining_rows).into()));
        summands.push(Summands { multiples, unit: SummandUnit::Float(unit) });
        remaining_rows = &remaining_rows & &!&rows;
        crate::loops::replace_unset_values(&mut values, &remaining_rows, 0);
    }
    summands
}

/// Returns each of `sums`, a sum of multiples with its unit, as a value of `data_type`.
pub fn convert_sums(
    sums: impl Iterator<Item = Option<(i128, SummandUnit)>>,
    data_type: &DataType,
) -> SqlResult<ArrayRef> {
    let build_error = || SqlError::new(SqlState::NUMERIC_VALUE_OUT_OF_RANGE, "sum out of range");
    let Some(type_scale) = get_type_scale(data_type) else {
        let convert_sum = |(sum, unit)| {
            let SummandUnit::Float(bits) = unit else { return None };
            let unit = f64::from_bits(bits);
            Some(sum as f64 * unit).filter(|result| result.is_finite() || !unit.is_finite())
        };
        let floats =
            sums.map(|sum| sum.map(|sum| convert_sum(sum).ok_or_else(build_error)).transpose());
        return Ok(Arc::new(floats.try_collect::<_, Float64Array, _>()?));
    };
    let convert_sum = |(sum, unit)| {
        let SummandUnit::Decimal { shift, scale } = unit else { return None };
        i256::from_i128(sum)
            .checked_mul(i256::ONE << shift)?
            .checked_mul(get_power_of_ten(type_scale - scale)?)
    };
    let decimals =
        sums.map(|sum| sum.map(|sum| convert_sum(sum).ok_or_else(build_error)).transpose());
    Ok(Arc::new(decimals.try_collect::<_, Decimal256Array, _>()?.with_data_type(data_type.clone())))
}
