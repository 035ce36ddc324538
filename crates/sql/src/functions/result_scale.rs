//! The scale at which PostgreSQL 15 rounds a root, a power or a logarithm.
//!
//! It estimates the decimal exponent of the result, and keeps 16 significant digits by that estimate,
//! but no fewer decimal places than an operand has.

use std::f64::consts::LOG10_E;

use bigdecimal::{BigDecimal, One, ToPrimitive, Zero};

const SIGNIFICANT_DIGIT_COUNT: i64 = 16;
/// Results with a decimal exponent of this magnitude are far out of range.
const MAX_RESULT_EXPONENT: i64 = 1000;

/// Returns the scale of the function `name` of `operands`, which have their scales in PostgreSQL.
pub(super) fn find_result_scale(name: &str, operands: &[BigDecimal]) -> i64 {
    let result_exponent = match (name, operands) {
        ("power", [base, exponent]) if exponent.is_integer() && exponent.to_i32().is_some() => {
            return base.fractional_digit_count().max(SIGNIFICANT_DIGIT_COUNT);
        }
        ("power", [base, _]) if base.is_zero() => return SIGNIFICANT_DIGIT_COUNT,
        ("power", [base, exponent]) => estimate_power_exponent(&base.abs(), exponent),
        ("sqrt", [value]) => 2 * value.order_of_magnitude().div_euclid(4) + 1,
        ("exp", [value]) => (convert_to_float(value) * LOG10_E) as i64,
        ("ln", [value]) => estimate_logarithm_exponent(value),
        (_, [base, value]) => {
            estimate_logarithm_exponent(value) - estimate_logarithm_exponent(base)
        }
        _ => estimate_logarithm_exponent(&operands[0]),
    };
    let scale =
        SIGNIFICANT_DIGIT_COUNT - result_exponent.clamp(-MAX_RESULT_EXPONENT, MAX_RESULT_EXPONENT);
    operands.iter().map(BigDecimal::fractional_digit_count).fold(scale, i64::max)
}

/// Estimates the decimal exponent of `ln(value)`.
fn estimate_logarithm_exponent(value: &BigDecimal) -> i64 {
    let distance = (value - BigDecimal::one()).abs();
    if distance <= BigDecimal::new(1.into(), 1) {
        return distance.order_of_magnitude();
    }
    i64::from(convert_to_float(value).ln().abs().log10() as i32)
}

/// The estimate uses logarithms with 8 digits, whose rounding decides it at a power of ten.
fn estimate_power_exponent(base: &BigDecimal, exponent: &BigDecimal) -> i64 {
    let unit = 10f64.powi(8 - estimate_logarithm_exponent(base) as i32);
    let logarithm = match convert_to_float(base) {
        0.5..2.0 => convert_to_float(&(base - BigDecimal::one())).ln_1p(),
        base => base.ln(),
    };
    (((logarithm * unit).round() * convert_to_float(exponent)).round() / unit * LOG10_E) as i64
}

fn convert_to_float(value: &BigDecimal) -> f64 {
    value.to_f64().unwrap_or(f64::NAN)
}
