//! The primitives of `json` and `jsonb`.
//!
//! Both are held as valid JSON text: a `json` as it was written, and a `jsonb` as PostgreSQL prints it.
//! So a member of either is a slice of its text, and no function builds a tree.

use std::borrow::Cow;
use std::collections::{BTreeMap, HashSet};

use bigdecimal::BigDecimal;
use itertools::Itertools;
use rumordb_types::{ColumnType, SqlError, SqlResult, SqlState, Value};
use serde::de::IgnoredAny;

use super::builtin::{Arguments, declare_builtins};
use super::result_size::check_allocation;
use crate::parse_elements;

/// Separates the values of a set-returning function. Valid JSON text has no control characters.
pub(crate) const VALUE_SEPARATOR: &str = "\u{1}";
/// Stands for a NULL key in the text of an object, until `check_json_keys` refuses it.
pub(crate) const NULL_KEY: &str = "\u{2}";
/// Bounds the recursion over a `jsonb`, which reads the text of a value once for each of its levels.
const MAX_DEPTH: usize = 100;
/// Bounds the digits that an exponent adds to a number, and those of a number with an exponent.
const MAX_EXPANDED_DIGIT_COUNT: usize = 1000;
const WHITESPACE: [char; 4] = [' ', '\t', '\n', '\r'];

declare_builtins! {
    check_json(Text) -> Text = Rows(|row| parse_json(ColumnType::Json, row.get_text(0)));
    check_json_keys(Text) -> Text = Rows(check_keys);
    normalize_json(Text) -> Text = Rows(|row| parse_json(ColumnType::Jsonb, row.get_text(0)));
    classify_json(Text) -> Text = Rows(|row| Ok(Value::Text(classify_value(get_json(row, 0)).into())));
    unquote_json(Text) -> Text = Rows(unquote_value);
    require_json_scalar(Text, Text) -> Text = Rows(require_scalar);
    select_json_field(Text, Text) -> Text = Rows(|row| select_field(get_json(row, 0), row.get_text(1)).map(build_value));
    select_json_element(Text, Integer, Boolean) -> Text = Rows(select_indexed_element);
    select_json_path(Text, Text) -> Text = Rows(select_path);
    count_json_elements(Text) -> Integer = Rows(|row| Ok(Value::Integer(require_members(row, "array")?.len() as i64)));
    list_json_elements(Text) -> Text = Rows(|row| Ok(join_values(require_members(row, "array")?.iter())));
    list_json_keys(Text) -> Text = Rows(|row| Ok(join_values(require_members(row, "object")?.iter().step_by(2))));
    contains_json(Text, Text) -> Boolean = Rows(test_containment);
    has_json_key(Text, Text) -> Boolean = Rows(|row| has_key(row.get_text(0), row.get_text(1)).map(Value::Boolean));
    has_json_keys(Text, Text, Boolean) -> Boolean = Rows(test_keys);
    compute_json_order_key(Text) -> Bytea = Rows(compute_order_key);
}

fn get_json(row: &Arguments, index: usize) -> &str {
    row.get_text(index).trim_matches(WHITESPACE)
}

fn build_value(text: Option<&str>) -> Value {
    text.map_or(Value::Null, |text| Value::Text(text.into()))
}

fn build_syntax_error(error: serde_json::Error) -> SqlError {
    let message = format!("invalid input syntax for type json: {error}");
    SqlError::new(SqlState::INVALID_TEXT_REPRESENTATION, message)
}

fn check_syntax(text: &str) -> SqlResult<()> {
    serde_json::from_str::<IgnoredAny>(text).map(drop).map_err(build_syntax_error)
}

fn check_keys(row: &Arguments) -> SqlResult<Value> {
    if row.get_text(0).contains(NULL_KEY) {
        let message = "the key of a JSON object must not be null";
        return Err(SqlError::new(SqlState::INVALID_PARAMETER_VALUE, message));
    }
    Ok(row.get_value(0).clone())
}

/// Returns the result of `json_typeof`.
fn classify_value(json: &str) -> &'static str {
    match json.as_bytes().first() {
        Some(b'{') => "object",
        Some(b'[') => "array",
        Some(b'"') => "string",
        Some(b't' | b'f') => "boolean",
        Some(b'n') => "null",
        _ => "number",
    }
}

pub(super) fn is_scalar(json: &str) -> bool {
    !json.starts_with(['{', '['])
}

/// Iterates over the elements of an array, or the keys and values of an object in turn.
pub(super) fn split_members(json: &str) -> impl Iterator<Item = &str> {
    let mut rest = json.strip_prefix(['{', '[']).unwrap_or_default();
    std::iter::from_fn(move || {
        rest = rest.trim_start_matches([' ', '\t', '\n', '\r', ',', ':']);
        if rest.starts_with(['}', ']']) {
            return None;
        }
        let mut values = serde_json::Deserializer::from_str(rest).into_iter::<IgnoredAny>();
        values.next()?.ok()?;
        let member;
        (member, rest) = rest.split_at(values.byte_offset());
        Some(member)
    })
}

fn require_members<'a>(row: &'a Arguments, expected_kind: &str) -> SqlResult<Vec<&'a str>> {
    require_kind(get_json(row, 0), expected_kind)?;
    Ok(split_members(get_json(row, 0)).collect())
}

pub(super) fn require_kind(json: &str, expected_kind: &str) -> SqlResult<()> {
    let kind = classify_value(json);
    if kind != expected_kind {
        let message = format!("expected a JSON {expected_kind}, and found a JSON {kind}");
        return Err(SqlError::new(SqlState::INVALID_PARAMETER_VALUE, message));
    }
    Ok(())
}

fn join_values<'a>(mut values: impl Iterator<Item = &'a &'a str>) -> Value {
    Value::Text(values.join(VALUE_SEPARATOR))
}

fn decode_string(json: &str) -> SqlResult<Cow<'_, str>> {
    if !json.contains('\\') {
        return Ok(json.trim_matches('"').into());
    }
    let text: String = serde_json::from_str(json).map_err(build_syntax_error)?;
    if text.contains('\0') {
        let message = "unsupported Unicode escape sequence: \\u0000 cannot be converted to text";
        return Err(SqlError::new(SqlState(*b"22P05"), message));
    }
    Ok(text.into())
}

pub(super) fn encode_string(text: &str) -> String {
    serde_json::Value::from(text).to_string()
}

/// Returns the valid value `json` as `->>` does: a string without its quotes, and `None` for `null`.
pub fn unquote_json(json: &str) -> SqlResult<Option<Cow<'_, str>>> {
    Ok(match classify_value(json) {
        "null" => None,
        "string" => Some(decode_string(json)?),
        _ => Some(json.into()),
    })
}

fn unquote_value(row: &Arguments) -> SqlResult<Value> {
    Ok(unquote_json(get_json(row, 0))?.map_or(Value::Null, |text| Value::Text(text.into())))
}

/// `(jsonb, name of the target type)`: the text of a Boolean or a number.
fn require_scalar(row: &Arguments) -> SqlResult<Value> {
    let (kind, target) = (classify_value(row.get_text(0)), row.get_text(1));
    if kind != if target == "boolean" { "boolean" } else { "number" } {
        let message = format!("cannot cast jsonb {kind} to type {target}");
        return Err(SqlError::new(SqlState::INVALID_PARAMETER_VALUE, message));
    }
    Ok(row.get_value(0).clone())
}

/// Returns `text` as a value of `column_type`, which is `json` or `jsonb`.
pub(crate) fn parse_json(column_type: ColumnType, text: &str) -> SqlResult<Value> {
    check_syntax(text)?;
    if column_type == ColumnType::Json {
        return Ok(Value::Text(text.to_owned()));
    }
    let mut output = String::with_capacity(text.len());
    write_normalized(text.trim_matches(WHITESPACE), 0, &mut output)?;
    Ok(Value::Text(output))
}

/// Returns the JSON text of each element of the valid array `json`.
pub fn list_json_elements(json: &str) -> SqlResult<Vec<&str>> {
    require_kind(json, "array").map(|()| split_members(json).collect())
}

/// Returns the key and the JSON text of each field of the object `text`.
pub fn list_json_fields(text: &str) -> SqlResult<Vec<(Cow<'_, str>, &str)>> {
    check_syntax(text)?;
    let json = text.trim_matches(WHITESPACE);
    require_kind(json, "object")?;
    split_members(json).tuples().map(|(key, value)| Ok((decode_string(key)?, value))).collect()
}

fn write_normalized(json: &str, depth: usize, output: &mut String) -> SqlResult<()> {
    if depth > MAX_DEPTH {
        let message = format!("a jsonb value has more than {MAX_DEPTH} levels");
        return Err(SqlError::new(SqlState::STATEMENT_TOO_COMPLEX, message));
    }
    match classify_value(json) {
        "object" => {
            // Shorter keys come first, and the last value of a key applies.
            let mut fields = BTreeMap::new();
            for (key, value) in split_members(json).tuples() {
                let key = decode_string(key)?;
                fields.insert((key.len(), key), value);
            }
            output.push('{');
            for (index, ((_, key), value)) in fields.into_iter().enumerate() {
                output.extend([if index > 0 { ", " } else { "" }, &encode_string(&key), ": "]);
                write_normalized(value, depth + 1, output)?;
            }
            output.push('}');
        }
        "array" => {
            output.push('[');
            for (index, element) in split_members(json).enumerate() {
                output.push_str(if index > 0 { ", " } else { "" });
                write_normalized(element, depth + 1, output)?;
            }
            output.push(']');
        }
        "string" if json.contains('\\') => output.push_str(&encode_string(&decode_string(json)?)),
        "number" if json.contains(['e', 'E']) => {
            output.push_str(&expand_exponent(json)?);
            check_allocation(output.len())?;
        }
        "number" if json.trim_matches(['-', '0', '.']).is_empty() => {
            output.push_str(json.trim_start_matches('-'))
        }
        _ => output.push_str(json),
    }
    Ok(())
}

fn expand_exponent(text: &str) -> SqlResult<String> {
    let number = Some(text).filter(|text| text.len() <= MAX_EXPANDED_DIGIT_COUNT);
    let number = number.and_then(|text| text.parse::<BigDecimal>().ok()).filter(|number| {
        number.fractional_digit_count().unsigned_abs() <= MAX_EXPANDED_DIGIT_COUNT as u64
    });
    let number = number.ok_or_else(|| {
        let message =
            format!("the JSON number {text:.50} has over {MAX_EXPANDED_DIGIT_COUNT} digits");
        SqlError::new(SqlState::NUMERIC_VALUE_OUT_OF_RANGE, message)
    })?;
    Ok(number.with_scale(number.fractional_digit_count().max(0)).to_plain_string())
}

fn select_field<'a>(json: &'a str, name: &str) -> SqlResult<Option<&'a str>> {
    let mut selected = None;
    for (key, value) in split_members(json).tuples().take_while(|_| json.starts_with('{')) {
        if decode_string(key)? == name {
            selected = Some(value);
        }
    }
    Ok(selected)
}

/// A negative `index` counts from the end.
fn select_element(json: &str, index: i64) -> Option<&str> {
    let offset = if index < 0 { split_members(json).count() as i64 } else { 0 };
    split_members(json).nth((index + offset).try_into().ok()?).filter(|_| json.starts_with('['))
}

/// `(value, index, is jsonb)`. A scalar `jsonb` is its own only element.
fn select_indexed_element(row: &Arguments) -> SqlResult<Value> {
    let (json, index) = (get_json(row, 0), row.get_integer(1));
    Ok(build_value(match row.get_value(2) {
        Value::Boolean(true) if is_scalar(json) && matches!(index, -1 | 0) => Some(json),
        _ => select_element(json, index),
    }))
}

/// `(value, text of an array of keys and indices)`.
fn select_path(row: &Arguments) -> SqlResult<Value> {
    let mut selected = Some(get_json(row, 0));
    for step in parse_elements(row.get_text(1))? {
        let Some((json, step)) = selected.zip(step) else { return Ok(Value::Null) };
        selected = match step.trim_ascii_start().parse::<i32>() {
            Ok(index) if json.starts_with('[') => select_element(json, index.into()),
            _ => select_field(json, &step)?,
        };
    }
    Ok(build_value(selected))
}

/// Returns a scalar `jsonb` without the trailing zeros of a fraction, which do not affect equality.
fn trim_fraction(json: &str) -> &str {
    match classify_value(json) == "number" && json.contains('.') {
        true => json.trim_end_matches('0').trim_end_matches('.'),
        false => json,
    }
}

fn test_containment(row: &Arguments) -> SqlResult<Value> {
    let (outer, inner) = (row.get_text(0), row.get_text(1));
    Ok(Value::Boolean(match outer.starts_with('[') && is_scalar(inner) {
        true => split_members(outer).any(|element| contains_value(element, inner)),
        false => contains_value(outer, inner),
    }))
}

fn contains_value(outer: &str, inner: &str) -> bool {
    match (classify_value(outer), classify_value(inner)) {
        ("object", "object") => split_members(inner).tuples().all(|(inner_key, inner_value)| {
            let mut fields = split_members(outer).tuples();
            fields.any(|(key, value)| key == inner_key && contains_value(value, inner_value))
        }),
        ("array", "array") => {
            let (scalars, containers): (Vec<_>, Vec<_>) =
                split_members(outer).partition(|element| is_scalar(element));
            let scalars = scalars.into_iter().map(trim_fraction).sorted_unstable().collect_vec();
            split_members(inner).all(|expected| match is_scalar(expected) {
                true => scalars.binary_search(&trim_fraction(expected)).is_ok(),
                false => containers.iter().any(|element| contains_value(element, expected)),
            })
        }
        _ => trim_fraction(outer) == trim_fraction(inner),
    }
}

/// Iterates over the whole of the `jsonb` and over its keys or elements.
fn list_key_candidates(json: &str) -> impl Iterator<Item = &str> {
    let step = if json.starts_with('{') { 2 } else { 1 };
    std::iter::once(json).chain(split_members(json).step_by(step))
}

/// Returns whether `name` is a key or a string element of the `jsonb`, or the whole of it.
fn has_key(json: &str, name: &str) -> SqlResult<bool> {
    let key = encode_string(name);
    Ok(list_key_candidates(json).any(|candidate| candidate == key))
}

/// Returns the JSON form of each string in `array_text`, the text of an array.
pub(super) fn encode_keys(array_text: &str) -> SqlResult<HashSet<String>> {
    Ok(parse_elements(array_text)?.iter().flatten().map(|name| encode_string(name)).collect())
}

/// `(jsonb, text of an array of keys, needs all)`.
fn test_keys(row: &Arguments) -> SqlResult<Value> {
    let needs_all = matches!(row.get_value(2), Value::Boolean(true));
    let mut missing_keys = encode_keys(row.get_text(1))?;
    let mut candidates = list_key_candidates(row.get_text(0));
    let is_satisfied = (needs_all && missing_keys.is_empty())
        || candidates
            .any(|key| missing_keys.remove(key) && (!needs_all || missing_keys.is_empty()));
    Ok(Value::Boolean(is_satisfied))
}

/// Returns bytes that compare as PostgreSQL compares the `jsonb`.
fn compute_order_key(row: &Arguments) -> SqlResult<Value> {
    let mut key = Vec::new();
    // At the top level, the empty array precedes all other values.
    if row.get_text(0) != "[]" {
        write_order_key(row.get_text(0), &mut key)?;
    }
    Ok(Value::Bytes(key))
}

fn write_order_key(json: &str, key: &mut Vec<u8>) -> SqlResult<()> {
    const ASCENDING_KINDS: [&str; 6] = ["null", "string", "number", "boolean", "array", "object"];
    let kind = classify_value(json);
    key.push(ASCENDING_KINDS.iter().take_while(|known| **known != kind).count() as u8);
    match kind {
        "string" => key.extend(decode_string(json)?.bytes().chain([0])),
        "boolean" => key.push((json == "true").into()),
        "number" => {
            // The count of the integer digits and then all digits, inverted for a negative number.
            let mask = if json.starts_with('-') { u8::MAX } else { 0 };
            let digits = trim_fraction(json).trim_start_matches('-');
            let integer_digit_count = digits.find('.').unwrap_or(digits.len()) as u32;
            let bytes = integer_digit_count.to_be_bytes().into_iter();
            key.push(!mask);
            key.extend(bytes.chain(digits.bytes()).chain([0]).map(|byte| byte ^ mask));
        }
        "array" | "object" => {
            key.extend((split_members(json).count() as u32).to_be_bytes());
            split_members(json).try_for_each(|member| write_order_key(member, key))?;
        }
        _ => {}
    }
    Ok(())
}
