//! The patterns of `LIKE ... ESCAPE` and `SIMILAR TO`.

use rumordb_types::{SqlError, SqlResult, SqlState, Value};

use super::builtin::{Arguments, declare_builtins};
use crate::check_parsing_allocation;

declare_builtins! {
    like_escape(Text, Text) -> Text = Rows(convert_like_escapes);
    similar_to_escape(Text) -> Text = Rows(|row| Ok(convert_similar_pattern(row.get_text(0), Some('\\'))));
    similar_to_escape(Text, Text) -> Text = Rows(|row| Ok(convert_similar_pattern(row.get_text(0), read_escape(row)?)));
}

fn read_escape(row: &Arguments) -> SqlResult<Option<char>> {
    let mut escapes = row.get_text(1).chars();
    match (escapes.next(), escapes.next()) {
        (escape, None) => Ok(escape),
        _ => Err(SqlError::new(
            SqlState(*b"22025"),
            "the escape string must be empty or one character",
        )),
    }
}

/// Rewrites a `LIKE` pattern with its own escape character into one that escapes with a backslash.
fn convert_like_escapes(row: &Arguments) -> SqlResult<Value> {
    let (escape, mut pattern, mut characters) =
        (read_escape(row)?, String::new(), row.get_text(0).chars());
    while let Some(character) = characters.next() {
        match character {
            _ if Some(character) == escape => {
                pattern.extend(['\\'].into_iter().chain(characters.next()))
            }
            '\\' => pattern.push_str("\\\\"),
            _ => pattern.push(character),
        }
    }
    // Arrow compiles a pattern with inner wildcards to a regular expression.
    if pattern.trim_matches('%').contains(['%', '_', '\\']) {
        check_parsing_allocation(pattern.len())?;
    }
    Ok(Value::Text(pattern))
}

/// Returns the regular expression that matches the same texts as the `SIMILAR TO` pattern.
fn convert_similar_pattern(pattern: &str, escape: Option<char>) -> Value {
    let (mut regex, mut characters, mut bracket_depth) =
        (String::from("^(?:"), pattern.chars(), 0usize);
    while let Some(character) = characters.next() {
        match character {
            _ if Some(character) == escape => {
                regex.extend(characters.next().into_iter().flat_map(|next| ['\\', next]))
            }
            '\\' => regex.push_str("\\\\"),
            '%' if bracket_depth == 0 => regex.push_str(".*"),
            '_' if bracket_depth == 0 => regex.push('.'),
            '(' if bracket_depth == 0 => regex.push_str("(?:"),
            '.' | '^' | '$' if bracket_depth == 0 => regex.extend(['\\', character]),
            _ => {
                bracket_depth = (bracket_depth + usize::from(character == '['))
                    .saturating_sub((character == ']').into());
                regex.push(character);
            }
        }
    }
    Value::Text(regex + ")$")
}
