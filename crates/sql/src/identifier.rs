//! The text form of identifiers.

use std::sync::LazyLock;

use regex::Regex;
use rumordb_types::{SqlError, SqlResult, SqlState};

use crate::check_parsing_allocation;

/// Iterates over the keywords that an identifier must quote, each with its category's code.
pub fn list_keywords() -> impl Iterator<Item = (&'static str, &'static str)> {
    let lines = include_str!("keywords.txt").lines().filter_map(|line| line.split_once(' '));
    lines.flat_map(|(category, words)| words.split(' ').map(move |word| (word, category)))
}

/// Returns `name`, in double quotes if it needs them, as `quote_ident` does.
pub fn quote_identifier(name: &str) -> String {
    let is_plain = name.starts_with(|first: char| !first.is_ascii_digit())
        && name.bytes().all(|byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'_'))
        && list_keywords().all(|(word, _)| word != name);
    if is_plain { name.to_owned() } else { format!("\"{}\"", name.replace('"', "\"\"")) }
}

/// Computes `parse_ident`: the parts of a qualified name, with those outside quotes in lower case.
pub(crate) fn split_qualified_name(text: &str) -> SqlResult<Vec<String>> {
    static PART: LazyLock<Regex> = LazyLock::new(|| {
        let name = r"[A-Za-z_[:^ascii:]][\w$[:^ascii:]]*";
        Regex::new(&format!(r#"^[[:space:]]*(?:"((?:[^"]|"")+)"|({name}))[[:space:]]*(\.|$)"#))
            .expect("the pattern is valid")
    });
    check_parsing_allocation(text.matches('.').count())?;
    let (mut names, mut rest) = (Vec::new(), text);
    while let Some(part) = PART.captures(rest) {
        names.push(match part.get(1) {
            Some(quoted) => quoted.as_str().replace("\"\"", "\""),
            None => part[2].to_ascii_lowercase(),
        });
        if part[3].is_empty() {
            return Ok(names);
        }
        rest = &rest[part[0].len()..];
    }
    let message = format!("string is not a valid identifier: \"{text:.200}\"");
    Err(SqlError::new(SqlState::INVALID_PARAMETER_VALUE, message))
}
