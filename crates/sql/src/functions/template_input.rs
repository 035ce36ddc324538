//! `to_date` and `to_timestamp`. As in PostgreSQL, any separator matches any other, the text may
//! end before the template or after it, and a missing field has its least value.

use std::collections::HashMap;

use chrono::{Month, NaiveDate, Weekday};
use rumordb_types::{ColumnType, SqlError, SqlResult, SqlState, Value};

use super::builtin::{Arguments, declare_builtins};
use super::formatting::{TemplatePart, build_pattern_error, split_template};
use crate::text::ParseError;
use crate::text::datetime::{MICROSECONDS_PER_DAY, MICROSECONDS_PER_SECOND, complete_year};

declare_builtins! {
    to_date(Text, Text) -> Date = Rows(|row| Ok(Value::Integer(parse_local_time(row)?.div_euclid(MICROSECONDS_PER_DAY))));
    to_timestamp(Text, Text) -> Timestamp = Rows(|row| parse_local_time(row).map(Value::Integer));
}

/// The value of each field, by its main pattern.
type Fields = HashMap<&'static str, u32>;

/// Returns microseconds since 1970.
fn parse_local_time(row: &Arguments) -> SqlResult<i64> {
    let (mut rest, mut fields) = (row.get_text(0), Fields::new());
    let describe_error =
        |error: ParseError| error.describe_error(ColumnType::Timestamp, row.get_text(0));
    let mut parts = split_template(row.get_text(1)).peekable();
    while let Some(part) = parts.next().filter(|_| !rest.trim_ascii().is_empty()) {
        match part {
            TemplatePart::Literal(text) => {
                for expected in text.chars() {
                    let is_match =
                        |found: char| expected.is_alphanumeric() || !found.is_alphanumeric();
                    rest = rest.strip_prefix(is_match).unwrap_or(rest);
                }
            }
            TemplatePart::Field { pattern, suffix: None, .. } => {
                let has_fixed_width = matches!(parts.peek(), Some(TemplatePart::Field { .. }));
                match read_field(&mut rest, pattern, has_fixed_width) {
                    Err(ParseError::Unsupported) => return Err(build_pattern_error(pattern)),
                    field => fields.extend([field.map_err(describe_error)?]),
                }
            }
            TemplatePart::Field { .. } => return Err(build_pattern_error("TH")),
        }
    }
    let has_any = |patterns: &[&str]| patterns.iter().any(|pattern| fields.contains_key(pattern));
    if has_any(&["IYYY", "IW", "ID"]) && has_any(&["YYYY", "MM", "DD", "DDD"]) {
        let message = "invalid combination of date conventions: the template has both Gregorian and ISO week fields";
        return Err(SqlError::new(SqlState::INVALID_DATETIME_FORMAT, message));
    }
    if !["YYYY", "IYYY"].iter().any(|year| fields.contains_key(year)) {
        // PostgreSQL's default is 1 BC.
        fields.insert("YYYY", 0);
    }
    combine_fields(&fields).ok_or_else(|| describe_error(ParseError::Range))
}

fn read_field(
    rest: &mut &str,
    pattern: &'static str,
    has_fixed_width: bool,
) -> Result<(&'static str, u32), ParseError> {
    let is_name = matches!(pattern, "MONTH" | "MON" | "DAY" | "DY" | "AM" | "PM");
    let max_length = match pattern {
        "MON" | "DY" => 3,
        "MONTH" | "DAY" => usize::MAX,
        _ if !has_fixed_width => usize::MAX,
        "US" => 6,
        "YYYY" | "IYYY" => 4,
        "DDD" | "MS" => 3,
        "ID" | "Q" => 1,
        _ => 2,
    };
    let is_member = if is_name { u8::is_ascii_alphabetic } else { u8::is_ascii_digit };
    let text = rest.trim_ascii_start();
    let (word, after) = text.split_at(text.bytes().take_while(is_member).take(max_length).count());
    *rest = after.trim_ascii_start();
    let number = word.parse::<u32>().map_err(|_| ParseError::Syntax);
    Ok(match pattern {
        "MONTH" | "MON" => {
            ("MM", word.parse::<Month>().map_err(|_| ParseError::Syntax)?.number_from_month())
        }
        "DAY" | "DY" => ("DY", word.parse::<Weekday>().map_err(|_| ParseError::Syntax)? as u32),
        "AM" | "PM" => {
            let half_index = ["AM", "PM"].iter().position(|half| half.eq_ignore_ascii_case(word));
            ("PM", half_index.ok_or(ParseError::Syntax)? as u32)
        }
        "YY" if word.len() <= 2 => ("YYYY", complete_year(number?)),
        "YY" if word.len() >= 4 => ("YYYY", number?),
        "MS" if word.len() > 3 => return Err(ParseError::Range),
        "MS" | "US" if word.len() <= 6 => (pattern, number? * 10u32.pow(6 - word.len() as u32)),
        "HH12" => ("HH", number?),
        "YYYY" | "IYYY" | "IW" | "ID" | "Q" | "MM" | "DDD" | "DD" | "HH" | "HH24" | "MI" | "SS" => {
            (pattern, number?)
        }
        _ => return Err(ParseError::Unsupported),
    })
}

fn combine_fields(fields: &Fields) -> Option<i64> {
    let get_field = |pattern, default| fields.get(pattern).copied().unwrap_or(default);
    let year = get_field("IYYY", get_field("YYYY", 0)).try_into().ok()?;
    let date = if fields.contains_key("IYYY") {
        let weekday = u8::try_from(get_field("ID", get_field("DY", 0) + 1).checked_sub(1)?)
            .ok()?
            .try_into()
            .ok()?;
        NaiveDate::from_isoywd_opt(year, *fields.get("IW")?, weekday)
    } else if let Some(&day) = fields.get("DDD") {
        NaiveDate::from_yo_opt(year, day)
    } else {
        NaiveDate::from_ymd_opt(year, get_field("MM", 1).max(1), get_field("DD", 1).max(1))
    };
    let mut hour = get_field("HH", get_field("HH24", 0));
    if fields.contains_key("HH") || fields.contains_key("PM") {
        hour = (1..=12).contains(&hour).then(|| hour % 12 + 12 * get_field("PM", 0))?;
    }
    let time = date?.and_hms_opt(hour, get_field("MI", 0), get_field("SS", 0))?;
    Some(
        time.and_utc().timestamp() * MICROSECONDS_PER_SECOND
            + i64::from(get_field("MS", 0) + get_field("US", 0)),
    )
}
