//! Text forms of DATE, TIME, TIMESTAMP and TIMESTAMPTZ.

use std::fmt::{self, Write};

use chrono::{Datelike, Month, NaiveDate, Weekday};

use super::ParseError;
use crate::infinity::{INFINITE_DATE, INFINITE_TIMESTAMP, parse_infinity_sign};
use crate::time_zone::{TimeZone, UtcOffset};

pub(crate) const MICROSECONDS_PER_SECOND: i64 = 1_000_000;
pub(crate) const MICROSECONDS_PER_DAY: i64 = 86_400 * MICROSECONDS_PER_SECOND;

/// PostgreSQL's last years of a DATE and of a timestamp. Both exceed that of [`NaiveDate`].
const MAX_DATE_YEAR: u32 = 5_874_897;
const MAX_TIMESTAMP_YEAR: u32 = 294_276;
/// PostgreSQL's first day, 24 November 4714 BC.
const MIN_DATE: NaiveDate = NaiveDate::from_ymd_opt(-4713, 11, 24).expect("the date exists");

/// The unparsed rest of a text.
pub(super) struct Scanner<'a>(pub(super) &'a str);

impl<'a> Scanner<'a> {
    pub(super) fn consume_character(&mut self, characters: &[char]) -> bool {
        self.0.strip_prefix(characters).map(|rest| self.0 = rest).is_some()
    }

    pub(super) fn read_while(&mut self, is_member: impl Fn(&u8) -> bool) -> &'a str {
        let prefix;
        (prefix, self.0) = self.0.split_at(self.0.bytes().take_while(is_member).count());
        prefix
    }

    fn read_digits(&mut self) -> &'a str {
        self.read_while(u8::is_ascii_digit)
    }

    pub(super) fn read_number(&mut self) -> Result<u32, ParseError> {
        self.read_digits().parse().map_err(|_| ParseError::Syntax)
    }

    /// Reads a number or the name of a month, after its separators. Returns its digit count too.
    fn read_date_field(&mut self) -> Result<(u32, usize), ParseError> {
        self.consume_character(&['-', '/', '.', ',']);
        self.0 = self.0.trim_ascii_start();
        let digits = self.read_digits();
        if !digits.is_empty() {
            return Ok((digits.parse().map_err(|_| ParseError::Syntax)?, digits.len()));
        }
        let name = self.read_while(u8::is_ascii_alphabetic);
        match name.parse::<Month>() {
            Ok(month) => Ok((month.number_from_month(), 0)),
            Err(_) if name.eq_ignore_ascii_case("epoch") => Ok((19_700_101, 8)),
            Err(_) => Err(ParseError::Syntax),
        }
    }

    /// Reads a date. One after [`NaiveDate::MAX`] is unsupported up to `max_year`, and then invalid.
    fn read_date(&mut self, max_year: u32, is_common_era: bool) -> Result<NaiveDate, ParseError> {
        // ISO 8601 writes a year before 1 with a sign, which is no separator.
        if self.0.starts_with(['-', '.']) {
            return Err(ParseError::Syntax);
        }
        let (year, month, day) = match self.read_date_field()? {
            (digits, 8) => (digits / 10_000, digits / 100 % 100, digits % 100),
            // A date without separators and century, or a year with a day of the year.
            (_, 6) if !self.0.starts_with(['-', '/', '.']) => return Err(ParseError::Unsupported),
            (_, 4) if matches!(Scanner(self.0).read_date_field(), Ok((_, 3))) => {
                return Err(ParseError::Unsupported);
            }
            first => match (first, self.read_date_field()?, self.read_date_field()?) {
                ((year, 3..), (month, _), (day, 1..)) => (year, month, day),
                ((day, 1..), (month, 0), year) | ((month, _), (day, 1..), year) => match year {
                    (year, 3..) => (year, month, day),
                    (year, 1..) => (complete_year(year), month, day),
                    _ => return Err(ParseError::Syntax),
                },
                _ => return Err(ParseError::Syntax),
            },
        };
        // The calendar repeats every 400 years.
        let is_valid_day = || NaiveDate::from_ymd_opt((year % 400) as i32, month, day).is_some();
        if !(1..=max_year).contains(&year) {
            return Err(ParseError::Range);
        }
        if !is_common_era {
            let date = NaiveDate::from_ymd_opt(1 - year as i32, month, day);
            return date.filter(|date| *date >= MIN_DATE).ok_or(ParseError::Range);
        }
        NaiveDate::from_ymd_opt(year as i32, month, day)
            .ok_or_else(|| if is_valid_day() { ParseError::Unsupported } else { ParseError::Range })
    }

    /// Reads `hours:minutes[:seconds[.fraction]]` or `minutes:seconds.fraction` as microseconds.
    /// The hours are not limited.
    pub(super) fn read_duration(&mut self) -> Result<i64, ParseError> {
        let hours = self.read_number()?;
        let minutes = if self.consume_character(&[':']) {
            self.read_number()?
        } else {
            return Err(ParseError::Syntax);
        };
        let (hours, minutes, seconds) = match self.consume_character(&[':']) {
            true => (hours, minutes, self.read_number()?),
            false if self.0.starts_with('.') => (0, hours, minutes),
            false => (hours, minutes, 0),
        };
        let mut fraction = 0.0;
        let fraction_text = self.0;
        if self.consume_character(&['.']) {
            fraction = fraction_text[..=self.read_digits().len()].parse().unwrap_or(0.0);
        }
        if minutes > 59 || seconds > 60 || hours > i32::MAX as u32 {
            return Err(ParseError::Range);
        }
        let whole_seconds = i64::from(hours) * 3600 + i64::from(minutes * 60 + seconds);
        Ok(whole_seconds * MICROSECONDS_PER_SECOND + f64::round_ties_even(fraction * 1e6) as i64)
    }

    /// Reads `hhmm[ss[.fraction]]` or a form of [`Self::read_duration`], as microseconds.
    fn read_clock(&mut self) -> Result<i64, ParseError> {
        let mut rest = Scanner(self.0);
        let field = rest.read_while(|&byte| byte.is_ascii_digit() || byte == b'.');
        let separated = match (field.find('.'), field.len()) {
            _ if rest.0.starts_with(':') => return self.read_duration(),
            (None, 4) => format!("{}:{}", &field[..2], &field[2..]),
            (None, 6) | (Some(6), _) => format!("{}:{}:{}", &field[..2], &field[2..4], &field[4..]),
            _ => return Err(ParseError::Syntax),
        };
        let mut scanner = Scanner(&separated);
        let microseconds = scanner.read_duration()?;
        self.0 = &self.0[field.len() - scanner.0.len()..];
        Ok(microseconds)
    }

    fn read_time(&mut self) -> Result<i64, ParseError> {
        let mut microseconds = self.read_clock()?;
        self.0 = self.0.trim_ascii_start();
        let (word, rest) = self.0.split_at(self.0.find([' ', '+']).unwrap_or(self.0.len()));
        if let Some(half_index) =
            ["AM", "PM"].iter().position(|name| word.eq_ignore_ascii_case(name))
        {
            const HALF_DAY: i64 = MICROSECONDS_PER_DAY / 2;
            if microseconds >= HALF_DAY + 3600 * MICROSECONDS_PER_SECOND {
                return Err(ParseError::Range);
            }
            microseconds = microseconds % HALF_DAY + half_index as i64 * HALF_DAY;
            self.0 = rest.trim_ascii_start();
        }
        if microseconds > MICROSECONDS_PER_DAY { Err(ParseError::Range) } else { Ok(microseconds) }
    }

    /// Reads the rest of the text as a time zone, unless it is empty.
    fn read_zone(mut self) -> Result<Option<TimeZone>, ParseError> {
        let sign = if self.0.starts_with('-') { -1 } else { 1 };
        if self.0.is_empty() {
            return Ok(None);
        }
        if !self.consume_character(&['+', '-']) {
            let zone = TimeZone::parse_abbreviation_or_name(self.0).ok();
            let is_name = self.0.starts_with(char::is_alphabetic);
            return zone.filter(|_| is_name).map(Some).ok_or(ParseError::Syntax);
        }
        let seconds = match self.0.len() {
            _ if self.0.contains(':') => self.read_duration()? / MICROSECONDS_PER_SECOND,
            3 | 4 => match self.read_number()? {
                digits if digits % 100 < 60 => (digits / 100 * 3600 + digits % 100 * 60).into(),
                _ => return Err(ParseError::Range),
            },
            _ => i64::from(self.read_number()?) * 3600,
        };
        if self.0.is_empty() && seconds < 16 * 3600 {
            Ok(Some(TimeZone::Fixed(sign * seconds as i32)))
        } else {
            Err(ParseError::Syntax)
        }
    }

    /// Reads a date with an optional time and zone. Returns the days, microseconds and zone.
    fn read_timestamp(mut self, max_year: u32) -> Result<(i64, i64, Option<TimeZone>), ParseError> {
        let is_epoch =
            Scanner(self.0).read_while(u8::is_ascii_alphabetic).eq_ignore_ascii_case("epoch");
        // Only in the notation of the output, which is also the stored form of an array's elements.
        let starts_with_year = Scanner(self.0).read_digits().len() == 4;
        let text_before_era = self.0.strip_suffix(" BC").filter(|_| starts_with_year);
        self.0 = text_before_era.unwrap_or(self.0);
        let date = self.read_date(max_year, text_before_era.is_none())?;
        self.consume_character(&['T', 't']);
        self.0 = self.0.trim_ascii_start();
        let has_time = self.0.starts_with(|character: char| character.is_ascii_digit());
        let microseconds = if has_time { self.read_time()? } else { 0 };
        let zone = self.read_zone()?;
        Ok(if is_epoch {
            (0, 0, Some(TimeZone::UTC))
        } else {
            (date.to_epoch_days().into(), microseconds, zone)
        })
    }
}

/// Returns the year from 1970 to 2069 whose last two digits are `year`.
pub(crate) fn complete_year(year: u32) -> u32 {
    year + if year < 70 { 2000 } else { 1900 }
}

pub(super) fn parse_date(text: &str) -> Result<i64, ParseError> {
    if let Some(sign) = parse_infinity_sign(text) {
        return Ok(sign * i64::from(INFINITE_DATE));
    }
    Ok(Scanner(text).read_timestamp(MAX_DATE_YEAR).map_err(|error| classify_error(error, text))?.0)
}

pub(super) fn parse_time(text: &str) -> Result<i64, ParseError> {
    let mut scanner = Scanner(text);
    scanner.consume_character(&['T', 't']);
    let time = scanner.read_time().and_then(|time| scanner.read_zone().map(|_| time));
    time.map_err(|error| match Scanner(text).read_timestamp(MAX_DATE_YEAR) {
        Ok(_) if text.contains(':') => ParseError::Unsupported,
        _ => classify_error(error, text),
    })
}

/// Tells a syntax error in `text` from a notation that only PostgreSQL parses: a keyword, a weekday,
/// or a time before the year.
fn classify_error(error: ParseError, text: &str) -> ParseError {
    const KEYWORDS: &str = "ad allballs at bc dst infinity j jd julian now on today tomorrow yesterday \
                            sept thur thurs tues weds";
    let is_unsupported = |word: &str| {
        KEYWORDS.split(' ').any(|keyword| keyword.eq_ignore_ascii_case(word))
            || word.parse::<Weekday>().is_ok()
            || word.parse::<Month>().is_ok() && text.contains(':')
    };
    let mut words = text.split(|character: char| !character.is_ascii_alphabetic());
    match error {
        ParseError::Syntax if words.any(is_unsupported) => ParseError::Unsupported,
        error => error,
    }
}

/// Returns microseconds since 1970. Without a `default_zone`, a zone in `text` is ignored.
pub(super) fn parse_timestamp(
    text: &str,
    default_zone: Option<TimeZone>,
) -> Result<i64, ParseError> {
    if let Some(sign) = parse_infinity_sign(text) {
        return Ok(sign * INFINITE_TIMESTAMP);
    }
    let (days, microseconds, zone) = Scanner(text)
        .read_timestamp(MAX_TIMESTAMP_YEAR)
        .map_err(|error| classify_error(error, text))?;
    let local_time = days * MICROSECONDS_PER_DAY + microseconds;
    let zone = default_zone.map_or(TimeZone::UTC, |default_zone| zone.unwrap_or(default_zone));
    Ok(local_time - zone.find_local_offset(local_time))
}

pub(super) fn write_date(days: i64, output: &mut String) -> fmt::Result {
    write_date_with_suffix(days, output, |_| Ok(()))
}

/// Writes a local time, or with a `zone` an instant.
pub(super) fn write_timestamp(
    microseconds: i64,
    zone: Option<TimeZone>,
    output: &mut String,
) -> fmt::Result {
    let offset = zone.map(|zone| zone.find_instant_offset(microseconds));
    let microseconds = microseconds.saturating_add(offset.unwrap_or(0));
    write_date_with_suffix(microseconds.div_euclid(MICROSECONDS_PER_DAY), output, |output| {
        output.push(' ');
        write_time(microseconds.rem_euclid(MICROSECONDS_PER_DAY) as u64, output)?;
        offset.map_or(Ok(()), |offset| {
            write!(output, "{}", UtcOffset(offset / MICROSECONDS_PER_SECOND))
        })
    })
}

fn write_date_with_suffix(
    days: i64,
    output: &mut String,
    write_suffix: impl FnOnce(&mut String) -> fmt::Result,
) -> fmt::Result {
    let Some(date) = days.try_into().ok().and_then(NaiveDate::from_epoch_days) else {
        return output.write_str(if days < 0 { "-infinity" } else { "infinity" });
    };
    let (is_common_era, year) = date.year_ce();
    write!(output, "{year:04}-{:02}-{:02}", date.month(), date.day())?;
    write_suffix(output)?;
    output.write_str(if is_common_era { "" } else { " BC" })
}

pub(super) fn write_time(microseconds: u64, output: &mut String) -> fmt::Result {
    let (seconds, fraction) = (microseconds / 1_000_000, microseconds % 1_000_000);
    write!(output, "{:02}:{:02}:{:02}", seconds / 3600, seconds / 60 % 60, seconds % 60)?;
    if fraction != 0 {
        write!(output, ".{fraction:06}")?;
        output.truncate(output.trim_end_matches('0').len());
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn notations_that_only_postgresql_parses_are_unsupported() {
        let is_unsupported = |result| matches!(result, Err(ParseError::Unsupported));
        for text in [
            "Friday, January 8, 1999",
            "Fri Jan 08 04:05:06 1999 PST",
            "Jan 8 04:05:06 1999",
            "January 8, 99 BC",
            "1999-01-08 04:05:06+02 AD",
            "J2451187",
            "990108",
            "1999.008",
        ] {
            assert!(is_unsupported(parse_date(text)), "{text}");
            assert!(is_unsupported(parse_timestamp(text, None)), "{text}");
        }
        for text in ["allballs", "2003-04-12 04:05:06"] {
            assert!(is_unsupported(parse_time(text)), "{text}");
        }
    }
}
