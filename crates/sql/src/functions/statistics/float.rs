//! Moments of floating-point values, by the algorithm of Youngs and Cramer.
//!
//! It keeps the sum of squared deviations from the mean, not the sum of squares, so large values
//! with a small spread lose few digits. The operations on a row are PostgreSQL's, so rows in the
//! same order give the same result. A NaN or an infinite value makes the deviations NaN, and finite
//! values that overflow are an error.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Float64Array};
use arrow::datatypes::{DataType, Float64Type};
use rumordb_types::SqlResult;
use serde::{Deserialize, Serialize};

use super::accumulator::Moments;
use super::find_divisor;
use crate::functions::arithmetic::describe_overflow;
use crate::functions::decimal::build_overflow_error;
use crate::functions::ordering::normalize_nan;

/// The moments of one argument.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct ValueMoments {
    count: u64,
    sum: f64,
    /// The sum of the squared deviations from the mean.
    square_sum: f64,
}

impl ValueMoments {
    /// Adds `value`, and returns its deviation from the new mean times the new count.
    /// `compute_square` turns that into the growth of `square_sum`.
    #[inline]
    fn add_value(&mut self, value: f64, compute_square: impl Fn(f64) -> f64) -> SqlResult<f64> {
        let inputs = [self.sum, value];
        self.count += 1;
        self.sum = check_overflow(self.sum + value, inputs)?;
        // For the first value this is 0, or NaN if the value is not finite.
        let deviation = value * self.count as f64 - self.sum;
        let square = if self.count == 1 { deviation } else { compute_square(deviation) };
        self.square_sum = replace_infinity(check_overflow(self.square_sum + square, inputs)?);
        Ok(deviation)
    }

    /// Returns the product of the counts before and after the next value.
    fn compute_weight(&self) -> f64 {
        (self.count + 1) as f64 * self.count as f64
    }

    /// Returns the difference between the means of `self` and `other`. Subtracting two rounded
    /// means would lose the digits that they share, so the cross products are subtracted exactly.
    fn subtract_means(&self, other: &Self) -> f64 {
        let (count, other_count) = (self.count as f64, other.count as f64);
        let product = other.sum * count;
        let difference =
            self.sum.mul_add(other_count, -product) - other.sum.mul_add(count, -product);
        match difference.is_finite() {
            true => difference / (count * other_count),
            false => self.sum / count - other.sum / other_count,
        }
    }

    /// Returns the factor by which a product of differences of means adds to the merged moments.
    fn compute_merge_weight(&self, other: &Self) -> f64 {
        self.count as f64 * other.count as f64 / (self.count + other.count) as f64
    }
}

impl Moments for ValueMoments {
    fn add_rows(
        groups: &mut [Self],
        arguments: &[ArrayRef],
        rows: impl Iterator<Item = (usize, usize)>,
    ) -> SqlResult<()> {
        let values = arguments[0].as_primitive::<Float64Type>().values();
        for (row, group) in rows {
            let weight = groups[group].compute_weight();
            groups[group].add_value(values[row], |deviation| deviation * deviation / weight)?;
        }
        Ok(())
    }

    fn merge_moments(&mut self, other: Self) -> SqlResult<()> {
        if self.count == 0 {
            *self = other;
        } else if other.count > 0 {
            let correction =
                self.compute_merge_weight(&other) * self.subtract_means(&other).powi(2);
            let square_sum = self.square_sum + other.square_sum + correction;
            self.square_sum = check_overflow(square_sum, [self.square_sum, other.square_sum])?;
            self.sum = check_overflow(self.sum + other.sum, [self.sum, other.sum])?;
            self.count += other.count;
        }
        Ok(())
    }

    fn compute_statistics(groups: &[Self], name: &str, _: &DataType) -> SqlResult<ArrayRef> {
        Ok(collect_results(groups, |moments| {
            let variance = moments.square_sum / find_divisor(name, moments.count)? as f64;
            Some(if name.starts_with("stddev") { variance.sqrt() } else { variance })
        }))
    }
}

/// The moments of the arguments `(y, x)`, over the rows in which neither is NULL.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct PairMoments {
    y: ValueMoments,
    x: ValueMoments,
    /// The sum of the products of the two deviations.
    product_sum: f64,
}

impl Moments for PairMoments {
    fn add_rows(
        groups: &mut [Self],
        arguments: &[ArrayRef],
        rows: impl Iterator<Item = (usize, usize)>,
    ) -> SqlResult<()> {
        let [y_values, x_values] =
            [0, 1].map(|index| arguments[index].as_primitive::<Float64Type>().values());
        for (row, group) in rows {
            let Self { y, x, product_sum } = &mut groups[group];
            let inputs = [y.sum, x.sum, y_values[row], x_values[row]];
            let factor = 1.0 / x.compute_weight().max(1.0);
            let compute_square = |deviation| deviation * deviation * factor;
            let product = x.add_value(x_values[row], compute_square)?
                * y.add_value(y_values[row], compute_square)?;
            *product_sum =
                replace_infinity(check_overflow(*product_sum + product * factor, inputs)?);
        }
        Ok(())
    }

    fn merge_moments(&mut self, other: Self) -> SqlResult<()> {
        if self.x.count == 0 {
            *self = other;
        } else if other.x.count > 0 {
            let correction = self.x.compute_merge_weight(&other.x)
                * (self.x.subtract_means(&other.x) * self.y.subtract_means(&other.y));
            let product_sum = self.product_sum + other.product_sum + correction;
            self.product_sum = check_overflow(product_sum, [self.product_sum, other.product_sum])?;
            self.x.merge_moments(other.x)?;
            self.y.merge_moments(other.y)?;
        }
        Ok(())
    }

    fn compute_statistics(groups: &[Self], name: &str, _: &DataType) -> SqlResult<ArrayRef> {
        Ok(collect_results(groups, |&Self { y, x, product_sum }| {
            let count = (x.count > 0).then_some(x.count as f64)?;
            Some(match name {
                "covar_pop" | "covar_samp" => product_sum / find_divisor(name, x.count)? as f64,
                "regr_avgx" => x.sum / count,
                "regr_avgy" => y.sum / count,
                "regr_sxx" => x.square_sum,
                "regr_syy" => y.square_sum,
                "regr_sxy" => product_sum,
                // The other statistics describe a fitted line, which must not be vertical.
                _ if x.square_sum == 0.0 => return None,
                "regr_slope" => product_sum / x.square_sum,
                "regr_intercept" => (y.sum - x.sum * product_sum / x.square_sum) / count,
                "regr_r2" if y.square_sum == 0.0 => 1.0,
                "regr_r2" => product_sum * product_sum / (x.square_sum * y.square_sum),
                _ if y.square_sum == 0.0 => return None,
                _ => product_sum / (x.square_sum * y.square_sum).sqrt(),
            })
        }))
    }
}

/// Fails if `result` is infinite although none of `inputs` is.
#[inline]
fn check_overflow<const N: usize>(result: f64, inputs: [f64; N]) -> SqlResult<f64> {
    if result.is_infinite() && !inputs.iter().any(|input| input.is_infinite()) {
        return Err(describe_overflow(build_overflow_error(), &DataType::Float64));
    }
    Ok(result)
}

fn replace_infinity(value: f64) -> f64 {
    if value.is_infinite() { f64::NAN } else { value }
}

fn collect_results<M>(groups: &[M], compute_result: impl Fn(&M) -> Option<f64>) -> ArrayRef {
    Arc::new(Float64Array::from_iter(
        groups.iter().map(|group| compute_result(group).map(normalize_nan)),
    ))
}
