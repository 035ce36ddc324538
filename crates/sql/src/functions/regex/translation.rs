//! From PostgreSQL's regular expressions to the syntax of the crate `regex`, where a dot does not
//! match a newline, and where classes, cases and some escapes have other meanings than in `C.UTF-8`.

use std::str::Chars;
use std::sync::LazyLock;

use itertools::Itertools;
use rumordb_types::{SqlError, SqlResult, SqlState};

use crate::cancellation::check_cancellation;
use crate::functions::letter_case::{
    ALPHANUMERIC_CLASS, convert_to_lowercase, convert_to_uppercase,
};
use crate::{check_allocation, check_parsing_allocation};

#[rustfmt::skip]
const CHARACTER_ESCAPES: [(char, char); 9] = [
    ('a', '\x07'), ('b', '\x08'), ('B', '\\'), ('e', '\x1b'), ('f', '\x0c'),
    ('n', '\n'), ('r', '\r'), ('t', '\t'), ('v', '\x0b'),
];
#[rustfmt::skip]
const ASSERTION_ESCAPES: [(char, &str); 6] = [
    ('A', r"\A"), ('Z', r"\z"), ('m', r"\b{start}"), ('M', r"\b{end}"), ('y', r"(?:\b)"), ('Y', r"\B"),
];
/// The uppercase form of each escape is the complement of its class.
const CLASS_ESCAPES: [(char, &str); 3] = [('d', "digit"), ('s', "space"), ('w', "word")];
/// No later character has an uppercase or a lowercase form.
const LAST_CASED_CHARACTER: char = '\u{1FFFF}';

/// What an escape or a member of a bracket expression stands for.
enum Atom {
    Character(char),
    Class(String),
    Assertion(&'static str),
}

#[derive(Default)]
struct Options {
    ignores_case: bool,
    is_literal: bool,
    /// Whether a dot and a negated class do not match a newline.
    excludes_newline: bool,
    /// Whether `^` and `$` also match at a newline.
    is_multiline: bool,
}

pub(super) fn build_syntax_error(reason: impl std::fmt::Display) -> SqlError {
    SqlError::new(
        SqlState::INVALID_REGULAR_EXPRESSION,
        format!("invalid regular expression: {:.200}", reason.to_string()),
    )
}

/// Each part of the result has the same meaning by itself, because no flag extends over it.
pub(super) fn translate_pattern(
    mut pattern: &str,
    flags: &str,
    allows_global: bool,
) -> SqlResult<String> {
    let mut options = Options::default();
    flags
        .chars()
        .filter(|&flag| flag != 'g' || !allows_global)
        .try_for_each(|flag| options.apply_flag(flag))?;
    if !options.is_literal
        && let Some((flags, rest)) =
            pattern.strip_prefix("(?").and_then(|rest| rest.split_once(')'))
        && flags.starts_with(char::is_alphabetic)
    {
        flags.chars().try_for_each(|flag| options.apply_flag(flag))?;
        pattern = rest;
    }
    let (mut regex, mut characters) = (String::new(), pattern.chars());
    // The translation can be hundreds of times longer than the pattern.
    check_parsing_allocation(pattern.len())?;
    while let Some(character) = characters.next() {
        check_allocation(regex.len())?;
        let rest = characters.as_str();
        regex += &match character {
            _ if options.is_literal || !character.is_ascii() || character.is_ascii_alphabetic() => {
                translate_character(character, &options)
            }
            '\\' => match parse_escape(&mut characters)? {
                Atom::Character(character) => translate_character(character, &options),
                Atom::Class(class) => class,
                Atom::Assertion(assertion) => assertion.into(),
            },
            '(' if ["?=", "?!", "?<=", "?<!", "?#"].iter().any(|start| rest.starts_with(start)) => {
                return Err(SqlError::unsupported(
                    "a lookaround or a comment in a regular expression",
                ));
            }
            '(' if rest.starts_with('?') && !rest.starts_with("?:") => {
                return Err(build_syntax_error("quantifier operand invalid"));
            }
            '[' => translate_class(&mut characters, &options)?,
            '.' if !options.excludes_newline => "(?s:.)".into(),
            '^' | '$' if options.is_multiline => format!("(?m:{character})"),
            '{' if !rest.starts_with(|next: char| next.is_ascii_digit()) => {
                escape_character(character)
            }
            _ => character.into(),
        };
    }
    /// A Unicode class, whose ranges take several KiB, counts as a text of this length.
    const CLASS_LENGTH: usize = 48;
    check_parsing_allocation(regex.len() + CLASS_LENGTH * regex.matches(r"\p{").count())?;
    Ok(regex)
}

impl Options {
    fn apply_flag(&mut self, flag: char) -> SqlResult<()> {
        match flag {
            'c' | 'i' => self.ignores_case = flag == 'i',
            'm' | 'n' | 'p' | 's' | 'w' => {
                (self.excludes_newline, self.is_multiline) =
                    ("mnp".contains(flag), "mnw".contains(flag))
            }
            'q' => self.is_literal = true,
            't' => {}
            'b' | 'e' | 'x' => {
                return Err(SqlError::unsupported(format_args!(
                    "the regular expression option \"{flag}\""
                )));
            }
            _ => {
                return Err(SqlError::new(
                    SqlState::INVALID_PARAMETER_VALUE,
                    format!("invalid regular expression option: \"{flag}\""),
                ));
            }
        }
        Ok(())
    }
}

fn escape_character(character: char) -> String {
    regex_syntax::escape(character.encode_utf8(&mut [0; 4]))
}

fn list_cases(character: char) -> [char; 2] {
    [convert_to_lowercase(character), convert_to_uppercase(character)]
}

fn translate_character(character: char, options: &Options) -> String {
    match list_cases(character) {
        [lower, upper] if options.ignores_case && lower != upper => format!("[{lower}{upper}]"),
        // DataFusion rewrites a literal into a `LIKE` without escaping a backslash. No text has a zero byte.
        _ if character == '\\' => r"[\\\x00]".into(),
        _ => escape_character(character),
    }
}

/// Returns the class `[:name:]`. As in the GNU C library, a digit outside ASCII is a letter, and a
/// no-break space is punctuation.
fn find_named_class(name: &str) -> Option<String> {
    const SPACE: &str = r"[\s--[\xA0\u2007\u202F\x85]]";
    const PRINTABLE: &str = r"[^\p{Cc}\p{Cn}\p{Zl}\p{Zp}]";
    Some(match name {
        "alnum" => ALPHANUMERIC_CLASS.into(),
        "alpha" => format!("[{ALPHANUMERIC_CLASS}--0-9]"),
        "ascii" | "blank" | "digit" | "xdigit" => format!("[[:{name}:]]"),
        "cntrl" => r"\p{Cc}".into(),
        "graph" => format!("[{PRINTABLE}--{SPACE}]"),
        "lower" => r"[\p{Lowercase}ǅǈǋǲ]".into(),
        "print" => PRINTABLE.into(),
        "punct" => format!("[{PRINTABLE}--{SPACE}--{ALPHANUMERIC_CLASS}]"),
        "space" => SPACE.into(),
        "upper" => r"[\p{Uppercase}\p{Lt}]".into(),
        "word" => format!("[{ALPHANUMERIC_CLASS}_]"),
        _ => return None,
    })
}

/// Parses the escape whose backslash precedes `characters`.
fn parse_escape(characters: &mut Chars) -> SqlResult<Atom> {
    let atom = match characters.next() {
        None => None,
        Some(escaped @ ('0'..='9' | 'c')) => {
            return Err(SqlError::unsupported(format_args!(
                "the back reference or escape \\{escaped} in a regular expression"
            )));
        }
        Some(kind @ ('u' | 'U' | 'x')) => {
            let (rest, max_length) = (characters.as_str(), if kind == 'u' { 4 } else { 8 });
            let (digits, rest) = rest
                .split_at(rest.bytes().take_while(u8::is_ascii_hexdigit).take(max_length).count());
            *characters = rest.chars();
            u32::from_str_radix(digits, 16).ok().and_then(char::from_u32).map(Atom::Character)
        }
        Some(letter) if letter.is_ascii_alphabetic() => find_letter_escape(letter),
        Some(escaped) => Some(Atom::Character(escaped)),
    };
    atom.ok_or_else(|| build_syntax_error("invalid escape \\ sequence"))
}

fn find_letter_escape(letter: char) -> Option<Atom> {
    if let Some(&(_, character)) = CHARACTER_ESCAPES.iter().find(|entry| entry.0 == letter) {
        return Some(Atom::Character(character));
    }
    if let Some(&(_, assertion)) = ASSERTION_ESCAPES.iter().find(|entry| entry.0 == letter) {
        return Some(Atom::Assertion(assertion));
    }
    let (_, name) = CLASS_ESCAPES.iter().find(|entry| entry.0 == letter.to_ascii_lowercase())?;
    let class = find_named_class(name)?;
    Some(Atom::Class(if letter.is_ascii_uppercase() { format!("[^{class}]") } else { class }))
}

/// Translates the bracket expression whose `[` precedes `characters`.
fn translate_class(characters: &mut Chars, options: &Options) -> SqlResult<String> {
    let is_negated = characters.as_str().starts_with('^') && characters.next().is_some();
    let mut members = String::new();
    while members.is_empty() || !characters.as_str().starts_with(']') {
        check_cancellation()?;
        check_allocation(members.len())?;
        let first = parse_class_member(characters, options)?;
        let rest = characters.as_str();
        let is_range =
            rest.starts_with('-') && !rest.starts_with("-]") && characters.next().is_some();
        members += &match (
            first,
            is_range.then(|| parse_class_member(characters, options)).transpose()?,
        ) {
            (Atom::Character(character), None) => translate_character(character, options),
            (Atom::Class(class), None) => class,
            (Atom::Assertion(_), None) => {
                return Err(build_syntax_error("invalid escape \\ sequence"));
            }
            (Atom::Character(first), Some(Atom::Character(last))) if first <= last => {
                translate_range(first, last, options)
            }
            _ => return Err(build_syntax_error("invalid character range")),
        };
    }
    characters.next();
    Ok(match (is_negated, options.excludes_newline) {
        (false, _) => format!("[{members}]"),
        (true, false) => format!("[^{members}]"),
        (true, true) => format!(r"[^\n{members}]"),
    })
}

fn parse_class_member(characters: &mut Chars, options: &Options) -> SqlResult<Atom> {
    let character =
        characters.next().ok_or_else(|| build_syntax_error("brackets [] not balanced"))?;
    let rest = characters.as_str();
    match character {
        '\\' => parse_escape(characters),
        '[' if let Some((name, rest)) =
            rest.strip_prefix(':').and_then(|rest| rest.split_once(":]"))
            && let is_any_letter = (options.ignores_case && matches!(name, "lower" | "upper"))
            && let Some(class) = find_named_class(if is_any_letter { "alpha" } else { name }) =>
        {
            *characters = rest.chars();
            Ok(Atom::Class(class))
        }
        '[' if rest.starts_with([':', '.', '=']) => Err(SqlError::unsupported(format_args!(
            "the class [{rest:.20} in a regular expression"
        ))),
        _ => Ok(Atom::Character(character)),
    }
}

fn translate_range(first: char, last: char, options: &Options) -> String {
    /// The characters that have another case, in ascending order, with their cases.
    static CASES: LazyLock<Vec<(char, [char; 2])>> = LazyLock::new(|| {
        let entries =
            ('\0'..=LAST_CASED_CHARACTER).map(|character| (character, list_cases(character)));
        entries.filter(|&(character, cases)| cases != [character; 2]).collect()
    });
    let mut members = format!("{}-{}", escape_character(first), escape_character(last));
    if options.ignores_case {
        let entries = &CASES[CASES.partition_point(|entry| entry.0 < first)..];
        let cases = entries.iter().take_while(|entry| entry.0 <= last).flat_map(|entry| entry.1);
        members.extend(cases.filter(|case| !(first..=last).contains(case)).unique());
    }
    members
}
