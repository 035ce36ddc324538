//! Variances of integers and NUMERIC values, from exact sums and with PostgreSQL's rounding.

use std::sync::Arc;

use arrow::array::{ArrayRef, Decimal256Array};
use arrow::datatypes::{DataType, i256};
use bigdecimal::num_bigint::BigInt;
use bigdecimal::{BigDecimal, ToPrimitive, Zero};
use rumordb_kernels::LeadingDigit;
use rumordb_types::SqlResult;
use serde::{Deserialize, Serialize};

use super::accumulator::Moments;
use super::find_divisor;
use crate::cast::fit_big_integer;
use crate::functions::decimal::convert_to_decimal256;
use crate::functions::numeric::build_range_error;
use crate::sql_type::{
    ROUNDED_NUMERIC, ROUNDED_NUMERIC_SCALE, find_column_type, has_undeclared_scale,
};
use crate::text::number::round_to_scale;

/// A 256-bit value is split into limbs, so that its square needs only multiplications of 64 bits.
const LIMB_WIDTH: usize = 56;
const LIMB_COUNT: usize = 5;

/// Returns the limbs of `value`, lowest first. Only the last has a sign.
fn split_limbs(value: i256) -> [i64; LIMB_COUNT] {
    std::array::from_fn(|index| {
        let limb = (value >> (index * LIMB_WIDTH) as u8).as_i128() as i64;
        if index + 1 < LIMB_COUNT { limb & !(-1 << LIMB_WIDTH) } else { limb }
    })
}

/// A sum of integers that cannot overflow. It rarely allocates.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(from = "Vec<u8>", into = "Vec<u8>")]
struct UnboundedSum {
    /// The sum is `narrow + limbs + wide`.
    narrow: i128,
    /// The digits of a number in base `2^LIMB_WIDTH`, lowest first and without carries.
    limbs: Vec<i128>,
    wide: BigInt,
}

impl UnboundedSum {
    fn add_narrow(&mut self, value: i128) {
        match self.narrow.checked_add(value) {
            Some(sum) => self.narrow = sum,
            None => self.wide += std::mem::replace(&mut self.narrow, value),
        }
    }

    fn add_limbs<const COUNT: usize>(&mut self, limbs: [i128; COUNT]) {
        self.limbs.resize(COUNT.max(self.limbs.len()), 0);
        for (index, (sum, limb)) in self.limbs.iter_mut().zip(limbs).enumerate() {
            *sum = sum.checked_add(limb).unwrap_or_else(|| {
                self.wide += BigInt::from(*sum) << (index * LIMB_WIDTH);
                limb
            });
        }
    }

    fn compute_total(&self) -> BigInt {
        let limbs = self.limbs.iter().rfold(BigInt::ZERO, |sum, limb| (sum << LIMB_WIDTH) + limb);
        limbs + &self.wide + self.narrow
    }
}

impl From<Vec<u8>> for UnboundedSum {
    fn from(bytes: Vec<u8>) -> Self {
        Self { wide: BigInt::from_signed_bytes_le(&bytes), ..Self::default() }
    }
}

impl From<UnboundedSum> for Vec<u8> {
    fn from(sum: UnboundedSum) -> Self {
        sum.compute_total().to_signed_bytes_le()
    }
}

/// The count, sum and sum of squares of unscaled decimals.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct ExactMoments {
    count: u64,
    sum: UnboundedSum,
    square_sum: UnboundedSum,
}

impl Moments for ExactMoments {
    fn add_rows(
        groups: &mut [Self],
        arguments: &[ArrayRef],
        rows: impl Iterator<Item = (usize, usize)>,
    ) -> SqlResult<()> {
        let values = convert_to_decimal256(&arguments[0])?;
        for (row, group) in rows {
            let (moments, value) = (&mut groups[group], values.value(row));
            moments.count += 1;
            if let Some(narrow) = value.to_i128().filter(|&value| i64::try_from(value).is_ok()) {
                moments.sum.add_narrow(narrow);
                moments.square_sum.add_narrow(narrow * narrow);
            } else {
                let limbs = split_limbs(value);
                let mut squares = [0; 2 * LIMB_COUNT - 1];
                for (index, &limb) in limbs.iter().enumerate() {
                    for (square, &other) in squares[index..].iter_mut().zip(&limbs) {
                        *square += i128::from(limb) * i128::from(other);
                    }
                }
                moments.sum.add_limbs(limbs.map(i128::from));
                moments.square_sum.add_limbs(squares);
            }
        }
        Ok(())
    }

    fn merge_moments(&mut self, other: Self) -> SqlResult<()> {
        self.count += other.count;
        self.sum.wide += other.sum.compute_total();
        self.square_sum.wide += other.square_sum.compute_total();
        Ok(())
    }

    fn compute_statistics(
        groups: &[Self],
        name: &str,
        value_type: &DataType,
    ) -> SqlResult<ArrayRef> {
        let (DataType::Decimal128(_, scale) | DataType::Decimal256(_, scale)) = *value_type else {
            unreachable!("exact moments are those of decimals")
        };
        let compute_group = |moments: &Self| {
            let mut sum = BigDecimal::new(moments.sum.compute_total(), scale.into());
            let mut square_sum =
                BigDecimal::new(moments.square_sum.compute_total(), 2 * i64::from(scale));
            // The values of such a type have, in PostgreSQL, only the digits that were written.
            if has_undeclared_scale(find_column_type(value_type)) {
                (sum, square_sum) = (sum.normalized(), square_sum.normalized());
            }
            let Some(result) = compute_variance(name, moments.count, &sum, &square_sum) else {
                return Ok(None);
            };
            fit_big_integer(&round_to_scale(&result, ROUNDED_NUMERIC_SCALE), 76)
                .map(Some)
                .ok_or_else(build_range_error)
        };
        let results = groups.iter().map(compute_group).collect::<SqlResult<Decimal256Array>>()?;
        Ok(Arc::new(results.with_data_type(ROUNDED_NUMERIC)))
    }
}

/// Returns the variance or standard deviation `name`, or `None` if `count` is too small for it.
///
/// The variance is `(count * square_sum - sum^2) / (count * divisor)`. PostgreSQL rounds it like
/// any quotient, and rounds the root of that rounded value at the same digit.
pub(crate) fn compute_variance(
    name: &str,
    count: u64,
    sum: &BigDecimal,
    square_sum: &BigDecimal,
) -> Option<BigDecimal> {
    let denominator = BigInt::from(count) * find_divisor(name, count)?;
    let input_scale =
        square_sum.fractional_digit_count().max(2 * sum.fractional_digit_count()).max(0);
    let (sum, sum_scale) = sum.as_bigint_and_scale();
    let numerator = square_sum * BigInt::from(count) - BigDecimal::new(sum.pow(2), 2 * sum_scale);
    if numerator.is_zero() {
        return Some(BigDecimal::zero());
    }
    let digits = [&numerator, &denominator.clone().into()].map(find_leading_digit);
    let scale = i64::from(digits[0].find_quotient_scale(digits[1])).max(input_scale);
    let numerator = numerator.with_scale(scale).into_bigint_and_scale().0;
    let mut unscaled: BigInt = (numerator + &denominator / 2) / denominator;
    if name.starts_with("stddev") {
        // The nearest integer to the root of n is (floor(sqrt(4 n)) + 1) / 2.
        unscaled = ((unscaled * BigInt::from(10).pow(scale as u32) * 4u8).sqrt() + 1) / 2;
    }
    Some(BigDecimal::new(unscaled, scale))
}

fn find_leading_digit(value: &BigDecimal) -> LeadingDigit {
    let scale = 3 - value.order_of_magnitude();
    let first_digits = value.with_scale(scale).into_bigint_and_scale().0;
    LeadingDigit::from_unscaled(first_digits.to_u128().unwrap_or(0), scale as i32)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::text::number::convert_to_big_integer;

    #[test]
    fn moments_of_wide_values_are_exact() {
        let values = (0..150).map(|exponent| i256::from(-3).wrapping_pow(exponent));
        let values = Vec::from_iter(values.chain([-(i256::ONE << 250_u8) - i256::ONE]));
        let array: ArrayRef = Arc::new(Decimal256Array::from(values.clone()));
        // The limbs of the last value have nearly all bits set, so their sums overflow.
        let rows = (0..values.len()).chain(std::iter::repeat_n(values.len() - 1, 20_000));
        let mut groups = [ExactMoments::default()];
        ExactMoments::add_rows(&mut groups, &[array], rows.clone().map(|row| (row, 0))).unwrap();
        let expected = rows.map(|row| convert_to_big_integer(values[row]));
        assert_eq!(groups[0].sum.compute_total(), expected.clone().sum());
        assert_eq!(groups[0].square_sum.compute_total(), expected.map(|value| value.pow(2)).sum());
    }
}
