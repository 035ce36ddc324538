//! Division and rounding of exact numbers, with PostgreSQL's digits.
//!
//! PostgreSQL rounds each NUMERIC quotient at a scale that depends on its operands, so that it has
//! at least 16 significant digits: 2 / 3 has 20 fractional digits, and 200 / 3 has 16. Each function
//! here returns `None` if a divisor is 0 or if 128 bits may not suffice.

use arrow::array::Decimal256Array;
use arrow::buffer::NullBuffer;
use arrow::datatypes::{DECIMAL256_MAX_PRECISION, i256};

use crate::arithmetic::ArithmeticOperator;
use crate::decimal::{DecimalVector, get_power_of_ten, multiply_by_constant};
use crate::loops::{gather_values, update_values, zip_values};
use crate::vector::{Bounds, IntegerVector, Lane};

/// Below this magnitude, a floating-point quotient of integers rounds as the exact one does.
const FLOAT_LIMIT: u128 = 1 << 51;
/// The sum of this number and an integer below [`FLOAT_LIMIT`] has that integer in its lowest bits.
const FLOAT_BIAS: f64 = (3_u64 << 51) as f64;
/// A quotient whose first digit can be further right than this is left to the caller, which may
/// have too few fractional digits for it.
const MAX_LEADING_ZERO_COUNT: u32 = 20;

const POWERS_OF_TEN: [u128; 39] = {
    let (mut powers, mut index) = ([1; 39], 1);
    while index < powers.len() {
        powers[index] = 10 * powers[index - 1];
        index += 1;
    }
    powers
};

/// The integer that a fraction becomes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rounding {
    /// The nearest one, and for a half the one further from 0.
    Nearest,
    /// The next one toward 0.
    Truncate,
    /// The next lower one.
    Floor,
    /// The next higher one.
    Ceiling,
}

/// The first digit of a number in base 10,000, and the exponent of that digit.
#[derive(Clone, Copy, Debug, Default)]
pub struct LeadingDigit {
    weight: i32,
    digit: u32,
}

impl LeadingDigit {
    /// Returns that of `magnitude / 10^scale`.
    #[inline]
    pub fn from_unscaled(magnitude: u128, scale: i32) -> Self {
        let Ok(magnitude) = u64::try_from(magnitude) else {
            return Self::from_unscaled(magnitude / POWERS_OF_TEN[12], scale - 12);
        };
        let Some(exponent) = magnitude.checked_ilog10() else { return Self::default() };
        let weight = (exponent as i32 - scale) >> 2;
        let shift = 4 * weight + scale;
        let unit = POWERS_OF_TEN[shift.unsigned_abs() as usize] as u64;
        Self { weight, digit: if shift < 0 { magnitude * unit } else { magnitude / unit } as u32 }
    }

    /// Returns the scale that gives the quotient of this number and `divisor` 16 significant digits.
    #[inline]
    pub fn find_quotient_scale(self, divisor: Self) -> i32 {
        16 - 4 * (self.weight - divisor.weight - i32::from(self.digit <= divisor.digit))
    }
}

impl DecimalVector {
    /// Rounds to `digit_count` fractional digits. A negative count rounds to tens, hundreds and so on.
    pub fn round_values(&self, digit_count: i32, rounding: Rounding) -> Option<Self> {
        let Ok(dropped_count @ 1..) = u32::try_from(self.scale as i32 - digit_count) else {
            return Some(self.clone());
        };
        let units = IntegerVector::repeat_value(
            Some(10_i128.checked_pow(dropped_count)?),
            self.unscaled.length,
        );
        let rounded = Self::from(divide_integers(&self.unscaled, &units, rounding)?);
        let unscaled = rounded.raise_scale((-digit_count).max(0) as u32)?;
        Some(Self { unscaled, scale: digit_count.max(0) as u32 })
    }

    /// Returns the quotients without their fractions.
    pub fn divide_truncating(&self, divisors: &Self) -> Option<Self> {
        let (dividends, divisors, _) = self.align_scales(divisors)?;
        divide_integers(&dividends, &divisors, Rounding::Truncate).map(Self::from)
    }

    /// Returns the remainders, which have the signs of the dividends.
    pub fn compute_remainders(&self, divisors: &Self) -> Option<Self> {
        let multiples = self
            .divide_truncating(divisors)?
            .apply_arithmetic(ArithmeticOperator::Multiply, divisors)?;
        let Self { unscaled, scale } =
            self.apply_arithmetic(ArithmeticOperator::Subtract, &multiples)?;
        Some(Self { unscaled: unscaled.compact_values(), scale })
    }

    /// Returns the NUMERIC quotients, rounded to `scale`, with one division for each. Below
    /// [`FLOAT_LIMIT`], rounding a quotient to 16 digits first cannot change that result.
    pub fn divide_and_round(
        &self,
        divisors: &Self,
        scale: u32,
        rounding: Rounding,
    ) -> Option<Self> {
        let units = Self { unscaled: divisors.unscaled.clone(), scale: divisors.scale + scale };
        let (dividends, units, _) = self.align_scales(&units)?;
        let magnitude = dividends.bounds.merge_bounds(units.bounds).get_magnitude();
        (magnitude < FLOAT_LIMIT
            && scale <= MAX_LEADING_ZERO_COUNT
            && !self.can_underflow(divisors))
        .then_some(())?;
        Some(Self { unscaled: divide_integers(&dividends, &units, rounding)?, scale })
    }

    /// Returns the quotients for a constant divisor whose reciprocal is a finite decimal, such as
    /// 100 or 0.8, if they have at most 16 digits and are thus never rounded.
    pub fn divide_exactly(&self, divisors: &Self) -> Option<Self> {
        let divisor = divisors.unscaled.get_constant().filter(|&divisor| divisor != 0)?;
        let exponent =
            POWERS_OF_TEN[..16].iter().position(|power| power % divisor.unsigned_abs() == 0)?;
        let exponent = (exponent as u32).max(divisors.scale.saturating_sub(self.scale));
        let unscaled =
            multiply_by_constant(&self.unscaled, 10_i128.checked_pow(exponent)? / divisor)?;
        let scale = self.scale + exponent - divisors.scale;
        (unscaled.bounds.get_magnitude() < POWERS_OF_TEN[16]).then_some(Self { unscaled, scale })
    }

    /// Returns PostgreSQL's quotients. Both vectors must have the scales that they have there.
    pub fn divide_numerics(&self, divisors: &Self) -> Option<Self> {
        let bounds = self.unscaled.bounds.merge_bounds(divisors.unscaled.bounds);
        (bounds.get_magnitude() <= i64::MAX as u128 && !self.can_underflow(divisors))
            .then_some(())?;
        let nulls = find_quotient_nulls(&self.unscaled, &divisors.unscaled)?;
        let division =
            NumericDivision { dividend_scale: self.scale, divisor_scale: divisors.scale };
        let constant = divisors.unscaled.get_constant();
        let Self { unscaled, scale } = constant
            .and_then(|divisor| division.divide_by_constant(&self.unscaled, divisor))
            .or_else(|| {
                division.divide_rows(
                    &self.unscaled.replace_nulls(0),
                    &divisors.unscaled.replace_nulls(1),
                    bounds.get_magnitude(),
                )
            })?;
        Some(Self { unscaled: unscaled.with_nulls(nulls), scale })
    }

    /// Returns the quotients rounded to `scale`, which needs 256 bits. As in
    /// [`NumericDivision::divide_by_constant`], only each distinct divisor needs a wide division.
    pub fn divide_to_scale(&self, divisors: &Self, scale: u32) -> Option<Decimal256Array> {
        let magnitude = self.unscaled.bounds.merge_bounds(divisors.unscaled.bounds).get_magnitude();
        (magnitude <= i64::MAX as u128 && !self.can_underflow(divisors)).then_some(())?;
        let factor = get_power_of_ten((scale + divisors.scale).checked_sub(self.scale)?)?;
        (factor.checked_mul(i256::from_i128(magnitude as i128))?
            < get_power_of_ten(DECIMAL256_MAX_PRECISION.into())?)
        .then_some(())?;
        let nulls = find_quotient_nulls(&self.unscaled, &divisors.unscaled)?;
        // Each entry has a divisor, and the quotient and the remainder of `factor`.
        let mut cache = [(0, i256::ZERO, 0); 61];
        let divide_row = |(&dividend, &divisor): (&i64, &i64)| {
            let (numerator, denominator) = (dividend.unsigned_abs(), divisor.unsigned_abs().max(1));
            let entry = &mut cache[denominator as usize % cache.len()];
            if entry.0 != denominator {
                let wide_denominator = i256::from_i128(denominator.into());
                let whole = factor.wrapping_div(wide_denominator);
                *entry = (
                    denominator,
                    whole,
                    factor.wrapping_sub(whole.wrapping_mul(wide_denominator)).as_i128() as u64,
                );
            }
            let fraction = (u128::from(numerator) * u128::from(entry.2)
                + u128::from(denominator / 2))
                / u128::from(denominator);
            let quotient = entry
                .1
                .wrapping_mul(i256::from_parts(numerator.into(), 0))
                .wrapping_add(i256::from_parts(fraction, 0));
            if dividend ^ divisor < 0 { quotient.wrapping_neg() } else { quotient }
        };
        let quotients = self
            .unscaled
            .to_integers()
            .iter()
            .zip(&divisors.unscaled.to_integers())
            .map(divide_row)
            .collect();
        Decimal256Array::new(quotients, nulls)
            .with_precision_and_scale(DECIMAL256_MAX_PRECISION, scale as i8)
            .ok()
    }

    fn can_underflow(&self, divisors: &Self) -> bool {
        let divisor_exponent = divisors.unscaled.bounds.get_magnitude().max(1).ilog10();
        self.scale + divisor_exponent >= MAX_LEADING_ZERO_COUNT + divisors.scale
    }
}

/// The division of unscaled values with given scales.
struct NumericDivision {
    dividend_scale: u32,
    divisor_scale: u32,
}

impl NumericDivision {
    /// Returns the scale at which PostgreSQL rounds. It never grows with a positive `dividend`.
    #[inline]
    fn find_scale(&self, dividend: u128, divisor: u128) -> u32 {
        let (dividend_scale, divisor_scale) =
            (self.dividend_scale as i32, self.divisor_scale as i32);
        let scale = LeadingDigit::from_unscaled(dividend, dividend_scale)
            .find_quotient_scale(LeadingDigit::from_unscaled(divisor, divisor_scale));
        scale.max(dividend_scale).max(divisor_scale) as u32
    }

    /// Returns the factor of a dividend that makes its quotient an unscaled value with `scale`.
    #[inline]
    fn find_factor(&self, scale: u32) -> Option<u128> {
        POWERS_OF_TEN.get((scale + self.divisor_scale - self.dividend_scale) as usize).copied()
    }

    /// Returns [`Self::find_scale`] for each row, whose operands do not exceed `magnitude`.
    fn find_row_scales(&self, dividends: &[i64], divisors: &[i64], magnitude: u128) -> Vec<u32> {
        let lowest = self.dividend_scale.max(self.divisor_scale);
        if 1000 * magnitude >= FLOAT_LIMIT {
            return zip_values(dividends, divisors, |dividend, divisor| match dividend {
                0 => lowest,
                _ => self.find_scale(dividend.unsigned_abs().into(), divisor.unsigned_abs().into()),
            });
        }
        // The same rule by comparisons of floats, which vectorize. Each operand first gets a whole
        // number of fractional digits in base 10,000.
        let scales = [self.dividend_scale, self.divisor_scale];
        let factors =
            scales.map(|scale| POWERS_OF_TEN[(scale.next_multiple_of(4) - scale) as usize] as f64);
        let base_scale =
            20 + scales[0].next_multiple_of(4) as i32 - scales[1].next_multiple_of(4) as i32;
        zip_values(dividends, divisors, move |dividend, divisor| {
            let (dividend, divisor) =
                ((dividend as f64).abs() * factors[0], (divisor as f64).abs() * factors[1]);
            let (mut scale, mut divisor_unit) = (base_scale, 1.0);
            for unit in [1e4, 1e8, 1e12] {
                (scale, divisor_unit) =
                    if divisor >= unit { (scale + 4, unit) } else { (scale, divisor_unit) };
            }
            let next_digit = (divisor / divisor_unit).floor() + 1.0;
            for unit in [1.0, 1e4, 1e8, 1e12] {
                scale -= 4 * i32::from(dividend >= next_digit * unit);
            }
            if dividend == 0.0 { lowest } else { scale.max(lowest as i32) as u32 }
        })
    }

    /// A divisor is 0 only in a row whose dividend is 0.
    fn divide_rows(
        &self,
        dividends: &[i64],
        divisors: &[i64],
        magnitude: u128,
    ) -> Option<DecimalVector> {
        let scales = self.find_row_scales(dividends, divisors, magnitude);
        let scale = scales.iter().copied().max()?;
        let mut quotients = Vec::with_capacity(scales.len());
        for ((&dividend, &divisor), row_scale) in dividends.iter().zip(divisors).zip(scales) {
            let numerator =
                self.find_factor(row_scale)?.checked_mul(dividend.unsigned_abs().into())?;
            let denominator = u128::from(divisor.unsigned_abs().max(1));
            let rounded = numerator.checked_add(denominator / 2)? / denominator;
            let padded = rounded.checked_mul(*POWERS_OF_TEN.get((scale - row_scale) as usize)?)?;
            let magnitude = i128::try_from(padded).ok()?;
            quotients.push(if dividend ^ divisor < 0 { -magnitude } else { magnitude });
        }
        Some(DecimalVector { unscaled: IntegerVector::measure_lanes(quotients.into()), scale })
    }

    /// Needs no wide division for a row. The dividends fall into a few classes of equal scale. With
    /// `factor = whole * divisor + rest` for its class, the quotient of `x` is
    /// `x * whole + round(x * rest / divisor)`.
    fn divide_by_constant(
        &self,
        dividends: &IntegerVector,
        divisor: i128,
    ) -> Option<DecimalVector> {
        let divisor = u128::try_from(divisor).ok().filter(|&divisor| divisor > 0)?;
        let magnitude = dividends.bounds.get_magnitude().max(1);
        (magnitude * divisor < FLOAT_LIMIT).then_some(())?;
        let (values, scale) = (dividends.to_integers(), self.find_scale(1, divisor));
        let (mut classes, mut rests, mut factors) =
            (vec![0_u32; values.len()], Vec::new(), Vec::new());
        let mut start = 1;
        while start <= magnitude {
            let class_scale = self.find_scale(start, divisor);
            let (factor, padding) =
                (self.find_factor(class_scale)?, POWERS_OF_TEN[(scale - class_scale) as usize]);
            rests.push((factor % divisor) as i64);
            factors.push(((factor / divisor * padding) as i128, i64::try_from(padding).ok()?));
            let mut end = magnitude + 1;
            while start < end {
                match start.midpoint(end) {
                    middle if self.find_scale(middle, divisor) == class_scale => start = middle + 1,
                    middle => end = middle,
                }
            }
            let end = end as i64;
            update_values(&mut classes, &values, move |class, value| {
                class + u32::from(value.abs() >= end)
            });
        }
        let limit =
            i128::try_from((self.find_factor(scale)? / divisor + 1).checked_mul(2 * magnitude)?)
                .ok()?;
        let mut fractions = gather_values(&rests, &classes, |rest| rest);
        let divisor = divisor as f64;
        update_values(&mut fractions, &values, move |rest, value| {
            convert_to_integer(((rest * value) as f64 / divisor).round())
        });
        let rows = values.iter().zip(&fractions).zip(&classes);
        let quotients = Vec::from_iter(rows.map(|((&value, &fraction), &class)| {
            let (whole, padding) = factors[class as usize];
            i128::from(value) * whole + i128::from(fraction) * i128::from(padding)
        }));
        let bounds = Bounds::new(if dividends.bounds.min > 0 { 1 } else { -limit }, limit);
        Some(DecimalVector { unscaled: IntegerVector::from_lanes(quotients, bounds), scale })
    }
}

/// Returns the validity of the quotients, or `None` if one that is not NULL has the divisor 0.
fn find_quotient_nulls(
    dividends: &IntegerVector,
    divisors: &IntegerVector,
) -> Option<Option<NullBuffer>> {
    let nulls = NullBuffer::union(dividends.get_nulls(), divisors.get_nulls());
    let has_zero = divisors.bounds.contains_bounds(Bounds::new(0, 0)) && {
        let used_divisors = divisors.clone().with_nulls(nulls.clone());
        used_divisors.find_true_rows() != used_divisors.find_valid_rows()
    };
    (!has_zero).then_some(nulls)
}

fn divide_integers(
    dividends: &IntegerVector,
    divisors: &IntegerVector,
    rounding: Rounding,
) -> Option<IntegerVector> {
    let nulls = find_quotient_nulls(dividends, divisors)?;
    let magnitude = dividends.bounds.merge_bounds(divisors.bounds).get_magnitude();
    macro_rules! divide_floats {
        ($round:expr) => {{
            let divide = |dividend, divisor| {
                convert_to_integer($round(dividend as f64 / replace_zero(divisor) as f64))
            };
            IntegerVector::measure_lanes(
                zip_values(&dividends.to_integers(), &divisors.to_integers(), divide).into(),
            )
        }};
    }
    let quotients = match rounding {
        _ if magnitude > i128::MAX as u128 => return None,
        _ if magnitude >= FLOAT_LIMIT => {
            let divide =
                move |dividend, divisor| divide_wide(dividend, replace_zero(divisor), rounding);
            IntegerVector::measure_lanes(
                zip_values(&dividends.to_lanes(), &divisors.to_lanes(), divide).into(),
            )
        }
        Rounding::Nearest => divide_floats!(f64::round),
        Rounding::Truncate => divide_floats!(f64::trunc),
        Rounding::Floor => divide_floats!(f64::floor),
        Rounding::Ceiling => divide_floats!(f64::ceil),
    };
    Some(quotients.with_nulls(nulls))
}

/// A row whose quotient is NULL can have the divisor 0.
#[inline(always)]
fn replace_zero<T: Lane>(divisor: T) -> T {
    if divisor == T::default() { T::truncate_from(1) } else { divisor }
}

#[inline]
fn divide_wide(dividend: i128, divisor: i128, rounding: Rounding) -> i128 {
    let (is_negative, divisor) = (dividend ^ divisor < 0, divisor.unsigned_abs());
    let increment = match (rounding, is_negative) {
        (Rounding::Nearest, _) => divisor / 2,
        (Rounding::Floor, true) | (Rounding::Ceiling, false) => divisor - 1,
        _ => 0,
    };
    let magnitude = ((dividend.unsigned_abs() + increment) / divisor) as i128;
    if is_negative { -magnitude } else { magnitude }
}

/// Converts a whole number below [`FLOAT_LIMIT`]. Unlike a cast, this vectorizes.
#[inline(always)]
fn convert_to_integer(value: f64) -> i64 {
    (value + FLOAT_BIAS).to_bits().wrapping_sub(FLOAT_BIAS.to_bits()) as i64
}
