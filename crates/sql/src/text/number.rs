//! Text forms of integers, floating-point numbers and NUMERIC.

use std::fmt::{self, Display, LowerExp, Write};
use std::num::{IntErrorKind, ParseIntError};
use std::str::FromStr;

use arrow::datatypes::i256;
use bigdecimal::num_bigint::BigInt;
use bigdecimal::{BigDecimal, RoundingMode, ToPrimitive};

use super::ParseError;

/// Bounds the work that one hostile number such as `1e999999999` can cause.
const MAX_DIGIT_COUNT: usize = 1000;

pub(super) fn parse_integer<T: FromStr<Err = ParseIntError> + Into<i64>>(
    text: &str,
) -> Result<i64, ParseError> {
    text.parse::<T>().map(Into::into).map_err(|error| match error.kind() {
        IntErrorKind::PosOverflow | IntErrorKind::NegOverflow => ParseError::Range,
        _ => ParseError::Syntax,
    })
}

pub(super) fn parse_float<T: FromStr + Into<f64>>(text: &str) -> Result<f64, ParseError> {
    let value: f64 = text.parse::<T>().map_err(|_| ParseError::Syntax)?.into();
    let mut mantissa = text.bytes().take_while(|byte| !byte.eq_ignore_ascii_case(&b'e'));
    if (value.is_infinite() || value == 0.0) && mantissa.any(|byte| matches!(byte, b'1'..=b'9')) {
        return Err(ParseError::Range);
    }
    Ok(value)
}

/// Returns `text` times `10^scale`, rounded half away from zero, if it has at most `precision` digits.
pub(super) fn parse_decimal(text: &str, precision: u8, scale: i8) -> Result<i128, ParseError> {
    let unscaled = match parse_short_decimal(text, scale) {
        Some(unscaled) => Some(unscaled),
        None => round_to_scale(&parse_big_decimal(text)?, scale).to_i128(),
    };
    unscaled
        .filter(|unscaled| unscaled.unsigned_abs() < 10u128.pow(precision.into()))
        .ok_or(ParseError::Range)
}

/// Like [`parse_decimal`], but a value that would be rounded is an error.
pub(super) fn parse_exact_decimal(
    text: &str,
    precision: u8,
    scale: i8,
) -> Result<i128, ParseError> {
    let is_exact = parse_short_decimal(text, scale).is_some()
        || parse_big_decimal(text)?.normalized().fractional_digit_count() <= scale.into();
    if is_exact { parse_decimal(text, precision, scale) } else { Err(ParseError::Scale(scale)) }
}

/// Parses, without allocation, the usual case: digits that need no rounding.
fn parse_short_decimal(text: &str, scale: i8) -> Option<i128> {
    let digits = text.strip_prefix('-').unwrap_or(text);
    let (whole, fraction) = digits.split_once('.').unwrap_or((digits, ""));
    if !(1..=18).contains(&(whole.len() + fraction.len())) {
        return None;
    }
    let append_digit =
        |value: i64, byte: u8| Some(value * 10 + i64::from(char::from(byte).to_digit(10)?));
    let magnitude = whole.bytes().chain(fraction.bytes()).try_fold(0, append_digit)?;
    let multiplier = 10i128.checked_pow((scale as u32).checked_sub(fraction.len() as u32)?)?;
    multiplier.checked_mul(if digits.len() < text.len() { -magnitude } else { magnitude }.into())
}

pub(crate) fn parse_big_decimal(text: &str) -> Result<BigDecimal, ParseError> {
    if !text.bytes().all(|byte| byte.is_ascii_digit() || b"+-.eE".contains(&byte)) {
        let is_special = text.parse::<f64>().is_ok();
        return Err(if is_special { ParseError::Unsupported } else { ParseError::Syntax });
    }
    if text.len() > MAX_DIGIT_COUNT {
        return Err(ParseError::Range);
    }
    // The standard parser has PostgreSQL's grammar; that of BigDecimal also accepts "1.-5".
    text.parse::<f64>().map_err(|_| ParseError::Syntax)?;
    let value: BigDecimal = text.parse().map_err(|_| ParseError::Range)?;
    if value.fractional_digit_count().unsigned_abs() > MAX_DIGIT_COUNT as u64 {
        return Err(ParseError::Range);
    }
    Ok(value)
}

/// Returns `value` times `10^scale`, rounded half away from zero.
pub(crate) fn round_to_scale(value: &BigDecimal, scale: i8) -> BigInt {
    value.with_scale_round(scale.into(), RoundingMode::HalfUp).into_bigint_and_scale().0
}

/// Returns the unscaled digits of `value` at `scale`. The last digit of an inexact result is neither 0
/// nor 5, so it compares with numbers of a lower scale, and rounds to such a scale, as `value` does.
pub(crate) fn round_for_rerounding(value: &BigDecimal, scale: i8) -> BigInt {
    let truncated = value.with_scale_round(scale.into(), RoundingMode::Down);
    let is_exact = truncated == *value;
    let digits = truncated.into_bigint_and_scale().0;
    if is_exact || &digits % 5 != BigInt::ZERO {
        return digits;
    }
    digits + bigdecimal::Signed::signum(&*value.as_bigint_and_scale().0)
}

pub(crate) fn convert_to_big_integer(value: i256) -> BigInt {
    BigInt::from_signed_bytes_le(&value.to_le_bytes())
}

/// Writes `unscaled / 10^scale` with all digits of the scale.
pub(super) fn write_decimal(unscaled: impl Display, scale: i8, output: &mut String) -> fmt::Result {
    let mut start = output.len();
    write!(output, "{unscaled}")?;
    if scale <= 0 {
        let is_zero = &output[start..] == "0";
        return output.write_str(&"0".repeat(if is_zero {
            0
        } else {
            scale.unsigned_abs().into()
        }));
    }
    start += usize::from(output[start..].starts_with('-'));
    while output.len() - start <= scale as usize {
        output.insert(start, '0');
    }
    output.insert(output.len() - scale as usize, '.');
    Ok(())
}

/// Writes `unscaled / 10^scale` without trailing zeros. `scale` must be positive.
pub(super) fn write_trimmed_decimal(
    unscaled: impl Display,
    scale: i8,
    output: &mut String,
) -> fmt::Result {
    write_decimal(unscaled, scale, output)?;
    output.truncate(output.trim_end_matches('0').trim_end_matches('.').len());
    Ok(())
}

/// Writes a quotient as PostgreSQL does: with at least 16 significant digits, in groups of four.
pub(super) fn write_quotient(unscaled: i256, scale: i8, output: &mut String) -> fmt::Result {
    let value = BigDecimal::new(convert_to_big_integer(unscaled), scale.into());
    let weight = if unscaled == i256::ZERO { -1 } else { value.order_of_magnitude().div_euclid(4) };
    // A value that ends well before `scale` is exact, or is rounded as in PostgreSQL.
    let exact_scale = Some(value.normalized().fractional_digit_count())
        .filter(|&found| found + 4 <= scale.into());
    let displayed_scale =
        (16 - 4 * weight).max(exact_scale.unwrap_or(0)).clamp(4, scale.into()) as i8;
    write_decimal(round_to_scale(&value, displayed_scale), displayed_scale, output)
}

/// Writes the shortest text that parses to `value`, with an exponent from `10^exponent_limit` up.
pub(super) fn write_float<T: Display + LowerExp + FromStr + PartialEq + Into<f64> + Copy>(
    value: T,
    exponent_limit: i32,
    output: &mut String,
) -> fmt::Result {
    let shortest = format!("{value:e}");
    let corrected = correct_ties(value, &shortest).filter(|text| *text != shortest);
    let scientific = corrected.as_ref().unwrap_or(&shortest);
    match scientific
        .split_once('e')
        .and_then(|(mantissa, exponent)| Some((mantissa, exponent.parse().ok()?)))
    {
        Some((_, exponent)) if (-4..exponent_limit).contains(&exponent) => {
            match corrected.and_then(|text| text.parse::<BigDecimal>().ok()) {
                Some(decimal) => decimal.write_plain_string(output),
                None => write!(output, "{value}"),
            }
        }
        Some((mantissa, exponent)) => write!(output, "{mantissa}e{exponent:+03}"),
        None => output.write_str(&scientific.replace("inf", "Infinity")),
    }
}

/// Returns PostgreSQL's form of the `shortest` scientific notation of `value`, where they can differ.
/// Of two equally near texts it takes the even one, and it takes none that is halfway between two floats.
fn correct_ties<T: LowerExp + FromStr + PartialEq + Into<f64> + Copy>(
    value: T,
    shortest: &str,
) -> Option<String> {
    // A value with more fractional bits has too many decimal digits for a tie.
    const MAX_FRACTION_BIT_COUNT: i32 = 26;
    let magnitude = value.into().abs();
    let is_large = magnitude >= 2f64.powi(f32::MANTISSA_DIGITS as i32);
    let fraction = magnitude.fract() * 2f64.powi(MAX_FRACTION_BIT_COUNT);
    if fraction.fract() != 0.0 || fraction == 0.0 && !is_large {
        return None;
    }
    let parses_to_value = |text: &str| text.parse().ok() == Some(value);
    // Only an integer can be both halfway between two floats and shorter than they are.
    let is_halfway = |text: &str| {
        text.parse::<BigDecimal>().is_ok_and(|decimal| {
            let neighbors = [-1, 1].map(|tenths| &decimal + BigDecimal::new(tenths.into(), 1));
            let [lower, upper] = neighbors.map(|neighbor| parses_to_value(&neighbor.to_string()));
            decimal.is_integer()
                && lower != upper
                && BigDecimal::try_from(value.into()) != Ok(decimal)
        })
    };
    let round_value = |precision: usize| format!("{value:.precision$e}");
    let digit_count = shortest.split_once('e')?.0.bytes().filter(u8::is_ascii_digit).count();
    [round_value(digit_count - 1), shortest.into()]
        .into_iter()
        .chain((digit_count..=f64::DIGITS as usize + 1).map(round_value))
        .find(|text| parses_to_value(text) && !(is_large && is_halfway(text)))
}
