//! Regional notations of numbers and dates. They are ambiguous, so only an option selects them.

use std::borrow::Cow;

use rumordb_types::{ColumnType, SqlError, SqlResult, SqlState};

use crate::csv::COPY_NULL_TEXT;
use crate::{DateOrder, DecimalSeparator, FormatOptions};

const GROUP_SPACES: [char; 4] = [' ', '\u{a0}', '\u{202f}', '\''];
const DATE_SEPARATORS: [char; 5] = ['/', '.', '-', ',', ' '];
const NULL_MARKERS: [&str; 8] = ["null", "\\n", "na", "n/a", "#n/a", "nan", "none", "-"];

/// Rewrites `text` in the notation that PostgreSQL parses.
#[inline]
pub fn standardize_text<'a>(
    column_type: ColumnType,
    text: &'a str,
    options: &FormatOptions,
) -> SqlResult<Cow<'a, str>> {
    let mut standard = Cow::Borrowed(text);
    if let Some(separator) = options.decimal_separator.filter(|_| is_number(column_type)) {
        standard = standardize_number(text.trim_ascii(), separator)
            .ok_or_else(|| {
                let message = format!(
                    "\"{text:.200}\" is not a number in the notation of --decimal-separator"
                );
                SqlError::new(SqlState::INVALID_TEXT_REPRESENTATION, message)
            })?
            .into();
    }
    if has_date(column_type)
        && let Some(([first, second, year], rest)) = split_year_last_date(text.trim_ascii())
    {
        let Some(order) = options.date_order else {
            let message = format!("the date \"{text:.200}\" does not start with its year");
            return Err(SqlError::new(SqlState::INVALID_DATETIME_FORMAT, message).with_hint(
                "The order of day and month is ambiguous. Pass --date-order dmy or --date-order mdy.",
            ));
        };
        let (month, day) = if order == DateOrder::Dmy { (second, first) } else { (first, second) };
        standard = format!("{month:0>2}/{day:0>2}/{year}{rest}").into();
    }
    // Data frame libraries write the integers of a column with NULLs as 5.0.
    if is_integer(column_type)
        && let Some(whole) = standard.strip_suffix(".0").or_else(|| standard.strip_suffix(".00"))
    {
        standard = whole.to_owned().into();
    }
    Ok(standard)
}

/// Returns `error` with the option that would make `text` a value of `column_type`, if one would.
pub fn add_hint(
    error: SqlError,
    column_type: ColumnType,
    text: &str,
    options: &FormatOptions,
) -> SqlError {
    let text = text.trim_ascii();
    let is_regional_number = |separator| {
        standardize_number(text, separator)
            .is_some_and(|number| number != text && number.parse::<f64>().is_ok())
    };
    if NULL_MARKERS.iter().any(|marker| marker.eq_ignore_ascii_case(text)) {
        error.with_hint(build_null_hint(text))
    } else if is_number(column_type)
        && options.decimal_separator.is_none()
        && [DecimalSeparator::Point, DecimalSeparator::Comma].into_iter().any(is_regional_number)
    {
        error.with_hint(
            "The separators are ambiguous. Pass --decimal-separator point for 1,234.56 or \
             --decimal-separator comma for 1.234,56.",
        )
    } else {
        error
    }
}

/// Returns the options with which `text` is NULL.
pub fn build_null_hint(text: &str) -> String {
    let hint = format!("If this means NULL, pass --null '{text}'.");
    match text {
        COPY_NULL_TEXT => format!("For the text format of COPY, pass --dialect copy. {hint}"),
        _ => hint,
    }
}

/// Returns None if a grouping character does not precede a group of exactly three digits.
fn standardize_number(text: &str, separator: DecimalSeparator) -> Option<String> {
    let (decimal_character, group_character) = match separator {
        DecimalSeparator::Point => ('.', ','),
        DecimalSeparator::Comma => (',', '.'),
    };
    let whole_length = text.find(decimal_character).unwrap_or(text.len());
    let mut groups = text[..whole_length]
        .split(|character| character == group_character || GROUP_SPACES.contains(&character));
    let mut number = groups.next()?.to_owned();
    let leading_digits = number.trim_start_matches(['+', '-']);
    let are_digits = |group: &str| group.bytes().all(|byte| byte.is_ascii_digit());
    let can_lead_groups = (1..=3).contains(&leading_digits.len())
        && are_digits(leading_digits)
        && !leading_digits.starts_with('0');
    for group in groups {
        number += (can_lead_groups && group.len() == 3 && are_digits(group)).then_some(group)?;
    }
    Some(number + &text[whole_length..].replacen(decimal_character, ".", 1))
}

/// Splits a text such as `3/4/2026 10:00` into its three date fields and the rest.
fn split_year_last_date(text: &str) -> Option<([&str; 3], &str)> {
    let (first, rest) = text.split_once(DATE_SEPARATORS)?;
    let (second, rest) = rest.trim_ascii_start().split_once(DATE_SEPARATORS)?;
    let rest = rest.trim_ascii_start();
    let (year, rest) = rest.split_at(rest.bytes().take_while(u8::is_ascii_digit).count());
    let is_short_number = |field: &str| field.len() <= 2 && field.parse::<u8>().is_ok();
    (is_short_number(first) && is_short_number(second) && !year.is_empty())
        .then_some(([first, second, year], rest))
}

fn is_integer(column_type: ColumnType) -> bool {
    matches!(column_type, ColumnType::SmallInt | ColumnType::Integer | ColumnType::BigInt)
}

fn is_number(column_type: ColumnType) -> bool {
    column_type.to_arrow().is_numeric()
}

fn has_date(column_type: ColumnType) -> bool {
    matches!(column_type, ColumnType::Date | ColumnType::Timestamp | ColumnType::TimestampTz)
}
