//! The text form of INTERVAL, with `IntervalStyle = postgres`.

use std::fmt::{self, Write};

use bigdecimal::BigDecimal;
use itertools::Itertools;
use rumordb_types::Value;

use super::ParseError;
use super::datetime::{MICROSECONDS_PER_DAY, Scanner, write_time};
use crate::functions::calendar::{find_unit_length, normalize_unit};
use crate::functions::interval::{Fields, build_interval};

/// Parses amounts with units, `years-months`, `hours:minutes[:seconds]` and an optional `ago`, or
/// the ISO 8601 format with designators.
pub(super) fn parse_interval(text: &str) -> Result<Value, ParseError> {
    parse_terms(text, &mut |_, _| {})
}

/// Returns whether `text` is an interval whose amounts need no rounding to months or microseconds.
pub fn is_interval_exact(text: &str) -> bool {
    let mut is_exact = true;
    let mut check_fraction = |fraction: &str, unit: &str| {
        let step_count = match convert_amount(1, 0.0, unit).unwrap_or_default() {
            [months, ..] if months >= 12 => months,
            [months, days, rest] => (months * 30 + days) * i128::from(MICROSECONDS_PER_DAY) + rest,
        };
        if let Ok(fraction) = fraction.parse::<BigDecimal>() {
            is_exact &= (fraction * BigDecimal::from(step_count)).is_integer();
        }
    };
    parse_terms(text, &mut check_fraction).is_ok() && is_exact
}

/// Parses `text`, and passes the fraction and the unit of each amount to `visit_fraction`.
fn parse_terms(
    text: &str,
    visit_fraction: &mut dyn FnMut(&str, &str),
) -> Result<Value, ParseError> {
    let iso_terms = text.strip_prefix('P').map(spell_iso_fields).transpose()?;
    let text = iso_terms.as_deref().map_or(text, str::trim_ascii);
    let text = text.strip_prefix('@').unwrap_or(text);
    let (text, sign) = text.strip_suffix(" ago").map_or((text, 1), |text| (text, -1));
    let (mut scanner, mut total, mut units) = (Scanner(text), Fields::default(), Vec::new());
    loop {
        let term = read_term(&mut scanner, &mut units, visit_fraction)?;
        // A comma separates terms, so `00:01:30,500` would add 500 seconds.
        if iso_terms.is_none() && !units.iter().all_unique() {
            return Err(ParseError::Syntax);
        }
        total = std::array::from_fn(|index| total[index] + sign * term[index]);
        if scanner.0.is_empty() {
            return build_interval(total).map_err(|_| ParseError::Range);
        }
    }
}

/// Returns the next term, and appends the units for which it gives an amount to `units`.
fn read_term(
    scanner: &mut Scanner,
    units: &mut Vec<String>,
    visit_fraction: &mut dyn FnMut(&str, &str),
) -> Result<Fields, ParseError> {
    scanner.read_while(|byte| byte.is_ascii_whitespace() || *byte == b',');
    let sign = if scanner.0.starts_with('-') { -1 } else { 1 };
    scanner.consume_character(&['+', '-']);
    let start = scanner.0.trim_ascii_start();
    scanner.0 = start;
    let amount = scanner.read_while(|byte| byte.is_ascii_digit() || *byte == b'.');
    amount.parse::<f64>().map_err(|_| ParseError::Syntax)?;
    let (whole, fraction) = amount.split_at(amount.find('.').unwrap_or(amount.len()));
    let whole = i128::from(format!("0{whole}").parse::<i64>().map_err(|_| ParseError::Range)?);
    let fields = if scanner.0.starts_with(':') {
        scanner.0 = start;
        units.extend(["hour", "minute", "second", "millisecond", "microsecond"].map(String::from));
        [0, 0, scanner.read_duration()?.into()]
    } else if scanner.consume_character(&['-']) {
        let months =
            Some(scanner.read_number()?).filter(|&months| months < 12).ok_or(ParseError::Range)?;
        // A date is not an interval.
        if scanner.0.starts_with('-') {
            return Err(ParseError::Syntax);
        }
        units.push("month".to_owned());
        [whole * 12 + i128::from(months), 0, 0]
    } else {
        scanner.read_while(u8::is_ascii_whitespace);
        let unit = match scanner.read_while(u8::is_ascii_alphabetic) {
            "" if scanner.0.is_empty() => "second",
            "" if scanner.0.contains(':') => "day",
            unit => unit,
        };
        let unit = normalize_unit(unit);
        visit_fraction(fraction, &unit);
        units.push(unit.clone());
        convert_amount(whole, fraction.parse().unwrap_or(0.0), &unit).ok_or(ParseError::Syntax)?
    };
    Ok(fields.map(|field| sign * field))
}

/// A fraction of a year is rounded to months. One of a month or a day carries downwards.
fn convert_amount(whole: i128, fraction: f64, unit: &str) -> Option<Fields> {
    let scale_amount = |factor: i64| {
        whole * i128::from(factor) + (fraction * factor as f64).round_ties_even() as i128
    };
    let add_days = |months, whole_days, days: f64| {
        [
            months,
            whole_days + days as i128,
            (days.fract() * MICROSECONDS_PER_DAY as f64).round() as i128,
        ]
    };
    Some(match unit {
        "century" => [scale_amount(1200), 0, 0],
        "decade" => [scale_amount(120), 0, 0],
        "year" => [scale_amount(12), 0, 0],
        "month" => add_days(whole, 0, fraction * 30.0),
        "week" => add_days(0, whole * 7, fraction * 7.0),
        "day" => add_days(0, whole, fraction),
        _ => {
            let length = find_unit_length(unit)?;
            [0, 0, whole * i128::from(length) + (fraction * length as f64 - 0.5).ceil() as i128]
        }
    })
}

/// Returns `1 year 2 hour` for `1YT2H`.
fn spell_iso_fields(fields: &str) -> Result<String, ParseError> {
    let (mut words, mut is_time) = (String::new(), false);
    for field in fields.split_inclusive(|character: char| character.is_ascii_alphabetic()) {
        let unit = match (field.chars().last(), is_time) {
            _ if field == "T" => {
                is_time = true;
                continue;
            }
            (Some('Y'), false) => "year",
            (Some('M'), false) => "month",
            (Some('W'), false) => "week",
            (Some('D'), false) => "day",
            (Some('H'), true) => "hour",
            (Some('M'), true) => "minute",
            (Some('S'), true) => "second",
            _ if field.contains(['-', ':']) => return Err(ParseError::Unsupported),
            _ => return Err(ParseError::Syntax),
        };
        words += &format!("{} {unit} ", &field[..field.len() - 1]);
    }
    Ok(words)
}

pub(super) fn write_interval(
    months: i32,
    days: i32,
    microseconds: i64,
    output: &mut String,
) -> fmt::Result {
    // A positive field that follows a negative one carries a plus sign.
    let mut positive_prefix = "";
    for (amount, unit) in [(months / 12, "year"), (months % 12, "mon"), (days, "day")] {
        if amount != 0 {
            let prefix =
                if amount < 0 && !positive_prefix.is_empty() { " " } else { positive_prefix };
            write!(output, "{prefix}{amount} {unit}{}", if amount == 1 { "" } else { "s" })?;
            positive_prefix = if amount < 0 { " +" } else { " " };
        }
    }
    match microseconds {
        0 if !positive_prefix.is_empty() => return Ok(()),
        0.. => output.push_str(positive_prefix),
        _ => output.push_str(if positive_prefix.is_empty() { "-" } else { " -" }),
    }
    write_time(microseconds.unsigned_abs(), output)
}
