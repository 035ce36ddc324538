//! Vectors of exact numbers whose scale is chosen at run time.
//!
//! A quotient has a 256-bit type with 44 fractional digits, but most of those are zeros: a discount
//! of 12.50 divided by 100 is 0.1250. A [`DecimalVector`] stores 1250 with the scale 4, so further
//! arithmetic runs in 32 or 64 bits. An operation returns `None` if it could exceed 128 bits.

use std::sync::{Arc, LazyLock};

use arrow::array::{Array, ArrayRef, AsArray, Decimal256Array};
use arrow::datatypes::{DataType, Decimal256Type, i256};
use rumordb_types::SqlResult;

use crate::arithmetic::{ArithmeticOperator, apply_arithmetic};
use crate::conversion::get_type_bounds;
use crate::loops::map_values;
use crate::vector::{IntegerVector, Lane};

/// The numbers `unscaled / 10^scale`. Any other values that are integers have the scale 0.
#[derive(Clone, Debug)]
pub struct DecimalVector {
    /// Each number without its decimal point.
    pub unscaled: IntegerVector,
    /// The number of fractional digits.
    pub scale: u32,
}

impl From<IntegerVector> for DecimalVector {
    fn from(unscaled: IntegerVector) -> Self {
        Self { unscaled, scale: 0 }
    }
}

/// Returns `10^exponent`, if 256 bits hold it.
pub fn get_power_of_ten(exponent: u32) -> Option<i256> {
    static POWERS: LazyLock<Vec<i256>> = LazyLock::new(|| {
        std::iter::successors(Some(i256::ONE), |power| power.checked_mul(10.into())).collect()
    });
    POWERS.get(exponent as usize).copied()
}

/// Returns the scale of `data_type` if it is an integer or a decimal type.
pub fn get_type_scale(data_type: &DataType) -> Option<u32> {
    match *data_type {
        DataType::Int16 | DataType::Int32 | DataType::Int64 => Some(0),
        DataType::Decimal128(_, scale) | DataType::Decimal256(_, scale) => scale.try_into().ok(),
        _ => None,
    }
}

impl DecimalVector {
    /// Converts a Decimal256 array, or one that [`IntegerVector::from_array`] accepts.
    pub fn from_array(array: &dyn Array) -> Option<Self> {
        if let Some(decimals) = array.as_primitive_opt::<Decimal256Type>() {
            return Self::remove_trailing_zeros(decimals);
        }
        let data_type = array.data_type();
        // A decimal with a negative scale has no such representation.
        let scale = get_type_scale(data_type).or((!data_type.is_decimal()).then_some(0))?;
        Some(Self { unscaled: IntegerVector::from_array(array).ok()?, scale })
    }

    /// Divides `decimals` by the highest power of ten that divides them all.
    fn remove_trailing_zeros(decimals: &Decimal256Array) -> Option<Self> {
        let scale = get_type_scale(decimals.data_type())?;
        let low_bits = decimals.iter().flatten().fold(0, |bits, value| bits | value.as_i128());
        // With at most 38 zeros, the product that verifies a quotient cannot overflow.
        let mut division = ExactDivision::new(low_bits.trailing_zeros().min(scale).min(38));
        let mut values = Vec::with_capacity(decimals.len());
        while values.len() < decimals.len() {
            let row = values.len();
            let value = if decimals.is_valid(row) { decimals.value(row) } else { i256::ZERO };
            if let Some(quotient) = division.divide_value(value) {
                values.push(quotient);
            } else {
                let mut candidates = (0..division.zero_count).rev().map(ExactDivision::new);
                division = candidates.find(|candidate| candidate.divide_value(value).is_some())?;
                values.clear();
            }
        }
        let unscaled =
            IntegerVector::measure_lanes(values.into()).with_nulls(decimals.nulls().cloned());
        Some(Self { unscaled, scale: scale - division.zero_count })
    }

    /// Converts this vector, which must be a result of [`Self::fit_type`] for `data_type`.
    pub fn to_array(&self, data_type: &DataType) -> SqlResult<ArrayRef> {
        let DataType::Decimal256(_, scale) = *data_type else {
            return self.unscaled.to_array(data_type);
        };
        let factor = get_power_of_ten(scale as u32 - self.scale).expect("the scale fits the type");
        let widen = move |value| i256::from_i128(value).wrapping_mul(factor);
        let values = map_values(&self.unscaled.to_lanes::<i128>(), widen);
        let decimals = Decimal256Array::new(values.into(), self.unscaled.nulls.clone());
        Ok(Arc::new(decimals.with_data_type(data_type.clone())))
    }

    /// Returns these values if their bounds prove that `data_type` holds them. Only those of a
    /// Decimal256 keep a scale below that of their type.
    pub fn fit_type(self, data_type: &DataType) -> Option<Self> {
        let scale = get_type_scale(data_type).unwrap_or(0);
        if let DataType::Decimal256(precision, _) = *data_type {
            let digit_count = u32::from(precision) - scale.checked_sub(self.scale)?;
            let limit = 10_u128.saturating_pow(digit_count);
            return (self.unscaled.bounds.get_magnitude() < limit).then_some(self);
        }
        let (unscaled, limits) = (self.raise_scale(scale)?, get_type_bounds(data_type));
        limits
            .is_none_or(|limits| limits.contains_bounds(unscaled.bounds))
            .then_some(Self { unscaled, scale })
    }

    /// Returns the unscaled values at `scale`, which must not be lower than this vector's.
    pub fn raise_scale(&self, scale: u32) -> Option<IntegerVector> {
        match scale.checked_sub(self.scale)? {
            0 => Some(self.unscaled.clone()),
            exponent => multiply_by_constant(&self.unscaled, 10_i128.checked_pow(exponent)?),
        }
    }

    /// Returns the unscaled values of both vectors at their common scale, and that scale.
    pub fn align_scales(&self, other: &Self) -> Option<(IntegerVector, IntegerVector, u32)> {
        let scale = self.scale.max(other.scale);
        Some((self.raise_scale(scale)?, other.raise_scale(scale)?, scale))
    }

    /// Returns the exact result of `operator` for each pair of values.
    pub fn apply_arithmetic(&self, operator: ArithmeticOperator, other: &Self) -> Option<Self> {
        let (left, right, scale) = match operator {
            ArithmeticOperator::Multiply => {
                (self.unscaled.clone(), other.unscaled.clone(), self.scale + other.scale)
            }
            _ => self.align_scales(other)?,
        };
        Some(Self { unscaled: apply_arithmetic(operator, &left, &right, i128::BOUNDS)?, scale })
    }
}

pub(crate) fn multiply_by_constant(values: &IntegerVector, factor: i128) -> Option<IntegerVector> {
    let factors = IntegerVector::repeat_value(Some(factor), values.length);
    apply_arithmetic(ArithmeticOperator::Multiply, values, &factors, i128::BOUNDS)
}

/// The division of multiples of `10^zero_count`: a shift, and a multiplication by the inverse of
/// `5^zero_count` modulo 2^128.
struct ExactDivision {
    zero_count: u32,
    divisor: i256,
    inverse: i128,
}

impl ExactDivision {
    fn new(zero_count: u32) -> Self {
        const INVERSE_OF_FIVE: i128 = 0xcccc_cccc_cccc_cccc_cccc_cccc_cccc_cccd_u128 as i128;
        let divisor = i256::from_i128(10_i128.pow(zero_count));
        Self { zero_count, divisor, inverse: INVERSE_OF_FIVE.wrapping_pow(zero_count) }
    }

    /// Returns `None` if there is a remainder, or if the quotient exceeds 128 bits.
    #[inline]
    fn divide_value(&self, value: i256) -> Option<i128> {
        let quotient = (value >> self.zero_count as u8).as_i128().wrapping_mul(self.inverse);
        (i256::from_i128(quotient).wrapping_mul(self.divisor) == value).then_some(quotient)
    }
}
