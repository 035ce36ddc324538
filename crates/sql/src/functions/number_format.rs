//! `to_char` of numbers, with the template patterns `9`, `0`, `.`, `D`, `,`, `G`, `L`, `FM`,
//! `S`, `MI` and `PR`, between literal texts.

use bigdecimal::{BigDecimal, RoundingMode};
use rumordb_types::{SqlError, SqlResult, Value};

use super::builtin::{Arguments, declare_builtins};
use crate::text::number::parse_big_decimal;

declare_builtins! {
    to_char(BigInt, Text) -> Text = Rows(|row| format_exact(row, row.get_integer(0).into()));
    to_char(Integer, Text) -> Text = Rows(|row| format_exact(row, row.get_integer(0).into()));
    format_digits(Text, Text) -> Text = Rows(|row| parse_big_decimal(row.get_text(0)).map_or(Ok(Value::Null), |value| format_exact(row, value)));
    to_char(Real, Text) -> Text = Rows(|row| format_float(row, f32::DIGITS as usize));
    to_char(DoublePrecision, Text) -> Text = Rows(|row| format_float(row, f64::DIGITS as usize));
}

/// Bounds the work for one value.
const MAX_TEMPLATE_LENGTH: usize = 100;

struct Template {
    /// The `9`, `0` and `,` before the decimal point.
    whole: String,
    /// The `9` and `0` after the decimal point, if there is one.
    fraction: Option<String>,
    /// Whether `FM` removes the padding.
    is_compact: bool,
    sign_style: SignStyle,
    prefix: String,
    suffix: String,
}

#[derive(Clone, Copy, PartialEq)]
enum SignStyle {
    Minus,
    /// A leading `S`.
    Explicit,
    /// A trailing `MI`.
    Trailing,
    /// A trailing `PR`.
    Brackets,
}

/// Returns the output for `text`, if it has only symbols and quoted words.
fn parse_literal(text: &str) -> Option<String> {
    let is_pattern =
        |character: char| character.is_ascii_alphanumeric() || ".,".contains(character);
    let has_pattern = text.contains('\\')
        || text.split('"').step_by(2).any(|unquoted| unquoted.contains(is_pattern));
    (!has_pattern && text.matches('"').count().is_multiple_of(2)).then(|| text.replace('"', ""))
}

fn format_exact(row: &Arguments, value: BigDecimal) -> SqlResult<Value> {
    let template = Template::parse_text(row.get_text(1))?;
    let rounded = value.with_scale_round(template.get_scale() as i64, RoundingMode::HalfUp);
    Ok(Value::Text(template.format_number(&rounded.to_plain_string())))
}

/// Shows no fractional digits beyond the `digit_count` that the type guarantees.
fn format_float(row: &Arguments, digit_count: usize) -> SqlResult<Value> {
    let (value, mut template) = (row.get_float(0), Template::parse_text(row.get_text(1))?);
    if !value.is_finite() {
        return Err(SqlError::unsupported(format_args!("to_char of {value}")));
    }
    let max_scale = digit_count.saturating_sub(format!("{:.0}", value.abs()).len());
    template.fraction.iter_mut().for_each(|fraction| fraction.truncate(max_scale));
    let scale = template.get_scale();
    Ok(Value::Text(template.format_number(&format!("{value:.scale$}"))))
}

impl Template {
    fn parse_text(text: &str) -> SqlResult<Self> {
        let build_error = || {
            SqlError::unsupported(format_args!(
                "the number template \"{text:.MAX_TEMPLATE_LENGTH$}\""
            ))
        };
        // `FM` applies at any position. The currency symbol `L` of the C locale is a space.
        let expand_part = |(index, part): (usize, &str)| {
            if index % 2 == 0 { part.replace("FM", "").replace("fm", "") } else { part.to_owned() }
        };
        let body = text.split('"').enumerate().map(expand_part).collect::<Vec<_>>().join("\"");
        let body = body.strip_prefix('L').map_or(body.clone(), |rest| format!(" {rest}"));
        let is_digit_pattern = |pattern| "90.,DGdg".contains(pattern);
        let (prefix, rest) = body.split_at(body.find(is_digit_pattern).ok_or_else(build_error)?);
        let suffix = rest.trim_start_matches(is_digit_pattern);
        let digits = &rest[..rest.len() - suffix.len()]
            .replace(['D', 'd'], ".")
            .replace(['G', 'g'], ",")[..];
        let (sign_style, prefix, suffix) =
            match (prefix.strip_suffix('S'), suffix.split_at_checked(2)) {
                (Some(prefix), _) => (SignStyle::Explicit, prefix, suffix),
                (_, Some(("MI", suffix))) => (SignStyle::Trailing, prefix, suffix),
                (_, Some(("PR", suffix))) => (SignStyle::Brackets, prefix, suffix),
                _ => (SignStyle::Minus, prefix, suffix),
            };
        let (whole, fraction) = digits
            .split_once('.')
            .map_or((digits, None), |(whole, fraction)| (whole, Some(fraction)));
        let is_supported = text.len() <= MAX_TEMPLATE_LENGTH
            && !whole.starts_with(',')
            && whole.chars().all(|pattern| "90,".contains(pattern))
            && fraction.is_none_or(|fraction| {
                !fraction.is_empty() && fraction.chars().all(|pattern| "90".contains(pattern))
            });
        if !is_supported {
            return Err(build_error());
        }
        Ok(Self {
            whole: whole.into(),
            fraction: fraction.map(String::from),
            is_compact: body.len() < text.len(),
            sign_style,
            prefix: parse_literal(prefix).ok_or_else(build_error)?,
            suffix: parse_literal(suffix).ok_or_else(build_error)?,
        })
    }

    fn get_scale(&self) -> usize {
        self.fraction.as_ref().map_or(0, String::len)
    }

    /// `number` has as many fractional digits as the template.
    fn format_number(&self, number: &str) -> String {
        let magnitude = number.trim_start_matches('-');
        let (sign, ending) = match (self.sign_style, number.starts_with('-')) {
            (SignStyle::Minus | SignStyle::Explicit, true) => ("-", ""),
            (SignStyle::Explicit, false) => ("+", ""),
            (SignStyle::Trailing, true) => ("", "-"),
            (SignStyle::Brackets, true) => ("<", ">"),
            (SignStyle::Trailing | SignStyle::Brackets, false) if !self.is_compact => ("", " "),
            _ => ("", ""),
        };
        let (whole, fraction) = magnitude.split_once('.').unwrap_or((magnitude, ""));
        let overflows = whole.len() > self.whole.replace(',', "").len();
        // An overflow shows the point even if a float has no digit left for the fraction.
        let point =
            if self.get_scale() > 0 || overflows && self.fraction.is_some() { "." } else { "" };
        let width = 1
            + usize::from(self.sign_style == SignStyle::Brackets)
            + self.whole.len()
            + point.len()
            + self.get_scale();
        let text = if overflows {
            format!(
                "{sign}{}{point}{}",
                self.whole.replace(['9', '0'], "#"),
                "#".repeat(self.get_scale())
            )
        } else {
            let fraction = self.trim_fraction(fraction);
            let whole = if fraction.is_empty() { whole } else { whole.trim_start_matches('0') };
            format!("{sign}{}{point}{fraction}", self.fill_whole(whole))
        };
        let width = if self.is_compact { 0 } else { width };
        format!("{}{:>width$}{}", self.prefix, text + ending, self.suffix)
    }

    /// Returns `digits` with their separators, and zeros from the first pattern `0`.
    fn fill_whole(&self, digits: &str) -> String {
        let (mut digits, mut reversed) = (digits.chars().rev().peekable(), String::new());
        let first_zero_index = self.whole.find('0').unwrap_or(usize::MAX);
        for (index, pattern) in self.whole.char_indices().rev() {
            if digits.peek().is_none() && index < first_zero_index {
                break;
            }
            reversed.push(if pattern == ',' { ',' } else { digits.next().unwrap_or('0') });
        }
        reversed.chars().rev().collect()
    }

    /// With `FM`, removes the trailing zeros after the last pattern `0`.
    fn trim_fraction<'a>(&self, digits: &'a str) -> &'a str {
        let required_length =
            self.fraction.as_deref().unwrap_or_default().trim_end_matches('9').len();
        if self.is_compact {
            &digits[..digits.trim_end_matches('0').len().max(required_length)]
        } else {
            digits
        }
    }
}
