//! `to_number`, with the template patterns `9`, `0`, `.`, `D`, `,`, `G`, `L` and `MI`, and symbols.
//!
//! As in PostgreSQL, each pattern reads about one character, and what follows the template is ignored.

use rumordb_types::{SqlError, SqlResult, SqlState, Value};

use super::builtin::{Arguments, declare_builtins};

declare_builtins! {
    parse_number(Text, Text) -> Text = Rows(parse_number);
}

/// `(text, template)`: the number in the syntax of a NUMERIC.
fn parse_number(row: &Arguments) -> SqlResult<Value> {
    let Some(template) = normalize_template(row.get_text(1)) else {
        let template = row.get_text(1);
        return Err(SqlError::unsupported(format_args!("the number template \"{template:.100}\"")));
    };
    if template.is_empty() {
        return Ok(Value::Null);
    }
    let count_digits = |patterns: &str| patterns.matches('9').count();
    let mut reader = NumberReader {
        input: row.get_text(0),
        max_scale: template.split_once('.').map(|(_, fraction)| count_digits(fraction)),
        has_trailing_sign: template.contains('-'),
        ..NumberReader::default()
    };
    template.chars().for_each(|pattern| reader.read_pattern(pattern));
    let NumberReader { sign, whole, fraction, .. } = reader;
    let fraction = fraction.unwrap_or_default();
    if whole.is_empty() && fraction.is_empty() {
        let message =
            format!("invalid input syntax for type numeric: \"{:.100}\"", row.get_text(0));
        return Err(SqlError::new(SqlState::INVALID_TEXT_REPRESENTATION, message));
    }
    let max_length = count_digits(template.split('.').next().unwrap_or_default());
    if whole.trim_start_matches('0').len() > max_length {
        let message = format!("numeric field overflow: {whole} has more than {max_length} digits");
        return Err(SqlError::new(SqlState::NUMERIC_VALUE_OUT_OF_RANGE, message));
    }
    Ok(Value::Text(format!("{}0{whole}.{fraction}", sign.unwrap_or('+'))))
}

/// Returns one character for each pattern of a supported `template`: `9`, `.`, `,`, `L`, `-` for `MI`,
/// and a space for a symbol.
fn normalize_template(template: &str) -> Option<String> {
    let (patterns, sign) = template.strip_suffix("MI").map_or((template, ""), |rest| (rest, "-"));
    let normalize_pattern = |pattern| match pattern {
        '9' | '0' => Some('9'),
        '.' | 'D' | 'd' => Some('.'),
        ',' | 'G' | 'g' => Some(','),
        'L' | 'l' => Some('L'),
        '"' | '\\' => None,
        _ => (!pattern.is_ascii_alphanumeric()).then_some(' '),
    };
    let patterns = patterns.chars().map(normalize_pattern).collect::<Option<String>>()?;
    (patterns.matches('.').count() < 2).then(|| patterns + sign)
}

#[derive(Default)]
struct NumberReader<'a> {
    input: &'a str,
    /// The digits after the decimal point of the template, if it has one.
    max_scale: Option<usize>,
    has_trailing_sign: bool,
    sign: Option<char>,
    whole: String,
    /// Present after the decimal point of the input.
    fraction: Option<String>,
}

impl NumberReader<'_> {
    fn read_pattern(&mut self, pattern: char) {
        let is_symbol = |character: char| !"0123456789.,+-".contains(character);
        match pattern {
            '9' | '.' => self.read_digit(pattern),
            ',' => _ = self.consume_if(|character| character == ','),
            '-' if self.input.starts_with('-') => self.sign = self.consume_if(|_| true),
            'L' | '-' => _ = self.consume_if(is_symbol),
            _ => _ = self.consume_if(|_| true),
        }
    }

    fn read_digit(&mut self, pattern: char) {
        let is_sign = |character| matches!(character, '+' | '-');
        let has_digits =
            !self.whole.is_empty() || self.fraction.iter().any(|text| !text.is_empty());
        self.consume_if(|character| character == ' ');
        if self.sign.is_none() && pattern == '9' && !has_digits {
            self.sign = self.consume_if(is_sign);
        }
        match (self.consume_if(|_| true), &mut self.fraction) {
            (Some(digit @ '0'..='9'), None) => self.whole.push(digit),
            (Some(digit @ '0'..='9'), Some(fraction)) if Some(fraction.len()) < self.max_scale => {
                fraction.push(digit)
            }
            (Some('.'), None) if self.max_scale.is_some() => self.fraction = Some(String::new()),
            (Some(sign), _) if is_sign(sign) && has_digits && self.has_trailing_sign => {
                self.sign.get_or_insert(sign);
            }
            _ => {}
        }
    }

    fn consume_if(&mut self, is_accepted: impl Fn(char) -> bool) -> Option<char> {
        let character = self.input.chars().next().filter(|&character| is_accepted(character))?;
        self.input = &self.input[character.len_utf8()..];
        Some(character)
    }
}
