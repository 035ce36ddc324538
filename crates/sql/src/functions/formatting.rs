//! `to_char` with PostgreSQL's templates for dates and times.

use chrono::{Datelike, Timelike};
use rumordb_types::{SqlError, SqlResult, Value};

use super::builtin::{Arguments, declare_builtins};
use super::calendar::convert_to_datetime;
use crate::infinity::is_infinite_timestamp;
use crate::text::datetime::{MICROSECONDS_PER_DAY, MICROSECONDS_PER_SECOND};
use crate::time_zone::{TimeZone, UtcOffset};

declare_builtins! {
    to_char(Timestamp, Text) -> Text = Rows(|row| format_instant(row, None));
    to_char(Interval, Text) -> Text = Rows(|row| format_duration(row, row.get_interval(0).days, row.get_interval(0).nanoseconds / 1000));
    to_char(Time, Text) -> Text = Rows(|row| format_duration(row, 0, row.get_integer(0)));
    format_in_zone(TimestampTz, Text, Text) -> Text = Rows(|row| format_instant(row, Some(TimeZone::parse_name(row.get_text(2))?)));
}

/// Each pattern with its strftime specifier, if it has one. A pattern precedes those that are a
/// prefix of it.
const PATTERNS: &[(&str, &str)] = &[
    ("YYYY", "%Y"),
    ("YYY", ""),
    ("YY", "%y"),
    ("Y,YYY", ""),
    ("Y", ""),
    ("IYYY", "%G"),
    ("IYY", ""),
    ("IY", "%g"),
    ("IW", "%V"),
    ("IDDD", ""),
    ("ID", "%u"),
    ("I", ""),
    ("MONTH", "%B"),
    ("MON", "%b"),
    ("MM", "%m"),
    ("MI", "%M"),
    ("MS", "%3f"),
    ("DAY", "%A"),
    ("DY", "%a"),
    ("DDD", "%j"),
    ("DD", "%d"),
    ("D", ""),
    ("HH24", "%H"),
    ("HH12", "%I"),
    ("HH", "%I"),
    ("SSSSS", ""),
    ("SSSS", ""),
    ("SS", "%S"),
    ("US", "%6f"),
    ("AM", "%p"),
    ("PM", "%p"),
    ("Q", "%q"),
    ("WW", ""),
    ("W", ""),
    ("CC", ""),
    ("J", ""),
    ("RM", ""),
    ("TZH", ""),
    ("TZM", ""),
    ("TZ", ""),
    ("TH", ""),
    ("TM", ""),
    ("OF", ""),
    ("FF3", "%3f"),
    ("FF6", "%6f"),
    ("FF", ""),
    ("FX", ""),
    ("AD", ""),
    ("BC", ""),
    ("A.", ""),
    ("B.", ""),
    ("P.", ""),
    ("SP", ""),
];

/// The width to which the names of months and days are padded.
const NAME_WIDTH: usize = 9;
const JULIAN_DAY_OF_1970: i32 = 2_440_588;

pub(super) enum TemplatePart<'a> {
    Literal(&'a str),
    /// `spelling` is the pattern as written, whose case is that of the output.
    Field {
        spelling: &'a str,
        pattern: &'static str,
        specifier: &'static str,
        is_padded: bool,
        /// `th` or `TH`, for an ordinal number.
        suffix: Option<&'a str>,
    },
}

pub(super) fn split_template(mut template: &str) -> impl Iterator<Item = TemplatePart<'_>> {
    std::iter::from_fn(move || {
        let first = template.chars().next()?;
        let unpadded = template.strip_prefix("FM").or_else(|| template.strip_prefix("fm"));
        let rest = unpadded.unwrap_or(template);
        let matches_pattern = |entry: &&(&str, &str)| {
            rest.get(..entry.0.len()).is_some_and(|prefix| is_spelling_of(prefix, entry.0))
        };
        let part;
        (part, template) = match PATTERNS.iter().find(matches_pattern) {
            Some(&(pattern, specifier)) => {
                let (spelling, rest) = rest.split_at(pattern.len());
                let suffix = rest.get(..2).filter(|suffix| matches!(*suffix, "th" | "TH"));
                let is_padded = unpadded.is_none();
                (
                    TemplatePart::Field { spelling, pattern, specifier, is_padded, suffix },
                    &rest[suffix.map_or(0, str::len)..],
                )
            }
            None if unpadded.is_some() => (TemplatePart::Literal(""), rest),
            None if first == '"' => {
                let (quoted, rest) = template[1..].split_once('"').unwrap_or((&template[1..], ""));
                (TemplatePart::Literal(quoted), rest)
            }
            None => (
                TemplatePart::Literal(&template[..first.len_utf8()]),
                &template[first.len_utf8()..],
            ),
        };
        Some(part)
    })
}

/// Returns a unit of `date_trunc` within which every local time has the same text for `template`.
pub(crate) fn find_template_unit(template: &str) -> &'static str {
    let rank_part = |part: TemplatePart| match part {
        TemplatePart::Field { pattern, .. } => match pattern {
            "HH24" | "HH12" | "HH" | "AM" | "PM" | "A." | "P." => 1,
            "MI" => 2,
            _ if ["SS", "MS", "US", "FF"].iter().any(|prefix| pattern.starts_with(prefix)) => 3,
            _ => 0,
        },
        TemplatePart::Literal(_) => 0,
    };
    ["day", "hour", "minute", "microsecond"]
        [split_template(template).map(rank_part).max().unwrap_or(0)]
}

/// A pattern is in upper or lower case, and that of a name can also be capitalized.
fn is_spelling_of(text: &str, pattern: &str) -> bool {
    text.eq_ignore_ascii_case(pattern)
        && (text == pattern
            || !text.contains(char::is_uppercase)
            || ["Day", "Dy", "Month", "Mon"].contains(&text))
}

/// Formats a local time, or with a `zone` an instant.
fn format_instant(row: &Arguments, zone: Option<TimeZone>) -> SqlResult<Value> {
    let instant = row.get_integer(0);
    if is_infinite_timestamp(instant) {
        return Ok(Value::Null);
    }
    let offset = zone.map_or(0, |zone| zone.find_instant_offset(instant));
    let time = convert_to_datetime(instant.saturating_add(offset))?;
    fill_template(row.get_text(1), |pattern, specifier| {
        Some(match pattern {
            "CC" | "IY" | "IYYY" | "Y" | "YY" | "YYYY" if !(1..=9999).contains(&time.year()) => {
                return None;
            }
            "CC" => format!("{:02}", (time.year() + 99) / 100),
            "D" => time.weekday().number_from_sunday().to_string(),
            "J" => (time.date().to_epoch_days() + JULIAN_DAY_OF_1970).to_string(),
            "OF" => UtcOffset(offset / MICROSECONDS_PER_SECOND / 60 * 60).to_string(),
            "SSSS" => time.num_seconds_from_midnight().to_string(),
            "TZ" => zone.map_or(Some(String::new()), |zone| zone.find_abbreviation(instant))?,
            "W" => (time.day0() / 7 + 1).to_string(),
            "WW" => format!("{:02}", time.ordinal0() / 7 + 1),
            "Y" => (time.year() % 10).to_string(),
            _ if specifier.is_empty() => return None,
            _ => time.format(specifier).to_string(),
        })
    })
}

/// Formats an interval that is not negative, or a time.
fn format_duration(row: &Arguments, days: i32, microseconds: i64) -> SqlResult<Value> {
    let seconds = microseconds / MICROSECONDS_PER_SECOND;
    let time = convert_to_datetime(microseconds % MICROSECONDS_PER_DAY)?;
    fill_template(row.get_text(1), |pattern, specifier| match pattern {
        _ if days < 0 || microseconds < 0 => None,
        "DD" => Some(format!("{days:02}")),
        "HH24" => Some(format!("{:02}", seconds / 3600)),
        "HH" | "HH12" | "MI" | "SS" | "MS" | "US" | "AM" | "PM" => {
            Some(time.format(specifier).to_string())
        }
        _ => None,
    })
}

/// `format_field` takes a pattern and its specifier, and returns `None` to refuse it.
fn fill_template(
    template: &str,
    format_field: impl Fn(&str, &str) -> Option<String>,
) -> SqlResult<Value> {
    if template.contains('\\') && template.contains('"') {
        return Err(build_pattern_error("\\"));
    }
    let format_part = |part| match part {
        TemplatePart::Literal(text) => Ok(text.to_owned()),
        TemplatePart::Field { spelling, pattern, specifier, is_padded, suffix } => {
            let text =
                format_field(pattern, specifier).ok_or_else(|| build_pattern_error(pattern))?;
            let text = match text.parse::<u32>() {
                Ok(number) if !text.starts_with('+') => {
                    let digits = if is_padded || specifier.ends_with('f') {
                        text
                    } else {
                        number.to_string()
                    };
                    digits
                        + &suffix.map_or(String::new(), |suffix| {
                            apply_case(get_ordinal_suffix(number), suffix)
                        })
                }
                _ => apply_case(&text, spelling),
            };
            Ok(if is_padded && matches!(specifier, "%A" | "%B") {
                format!("{text:NAME_WIDTH$}")
            } else {
                text
            })
        }
    };
    let text = split_template(template).map(format_part).collect::<SqlResult<_>>()?;
    Ok(if template.is_empty() { Value::Null } else { Value::Text(text) })
}

fn apply_case(text: &str, spelling: &str) -> String {
    match spelling.find(char::is_lowercase) {
        None => text.to_uppercase(),
        Some(0) => text.to_lowercase(),
        _ => text.to_owned(),
    }
}

fn get_ordinal_suffix(number: u32) -> &'static str {
    match (number / 10 % 10, number % 10) {
        (1, _) | (_, 0 | 4..) => "th",
        (_, digit) => ["st", "nd", "rd"][digit as usize - 1],
    }
}

pub(super) fn build_pattern_error(pattern: &str) -> SqlError {
    SqlError::unsupported(format_args!("this use of the template pattern {pattern}"))
}
