//! The primitives that return a changed `jsonb`. Each joins slices of [its text](super::json), and normalizes the result.

use itertools::Itertools;
use rumordb_types::{ColumnType, SqlError, SqlResult, SqlState, Value};

use super::builtin::{Arguments, declare_builtins};
use super::json::{encode_keys, encode_string, is_scalar, parse_json, require_kind, split_members};
use crate::parse_elements;

declare_builtins! {
    concatenate_json(Text, Text) -> Text = Rows(concatenate_values);
    delete_json_keys(Text, Text) -> Text = Rows(delete_keys);
    delete_json_element(Text, Integer) -> Text = Rows(delete_element);
    delete_json_path(Text, Text) -> Text = Rows(|row| change_path(row, None, false));
    set_json_path(Text, Text, Text, Boolean) -> Text = Rows(|row| change_path(row, Some(row.get_text(2)), *row.get_value(3) == Value::Boolean(true)));
}

/// An element of an array, or a field of an object with its quoted key.
type Member<'a> = (Option<&'a str>, &'a str);

/// Returns the members of the object or array `json`.
fn list_members(json: &str) -> Vec<Member<'_>> {
    match json.starts_with('{') {
        true => split_members(json).tuples().map(|(key, value)| (Some(key), value)).collect(),
        false => split_members(json).map(|element| (None, element)).collect(),
    }
}

fn join_members(is_object: bool, members: &[Member]) -> String {
    let texts = members.iter().format_with(",", |(key, value), write| match key {
        Some(key) => write(&format_args!("{key}:{value}")),
        None => write(value),
    });
    if is_object { format!("{{{texts}}}") } else { format!("[{texts}]") }
}

fn refuse_scalar(json: &str) -> SqlResult<()> {
    match is_scalar(json) {
        true => Err(SqlError::new(
            SqlState::INVALID_PARAMETER_VALUE,
            "cannot change a part of a JSON scalar",
        )),
        false => Ok(()),
    }
}

/// Two objects give an object. Otherwise an operand that is no array is one element.
fn concatenate_values(row: &Arguments) -> SqlResult<Value> {
    let operands = [row.get_text(0), row.get_text(1)];
    let are_objects = operands.iter().all(|json| json.starts_with('{'));
    let members = operands.map(|json| match are_objects || json.starts_with('[') {
        true => list_members(json),
        false => vec![(None, json)],
    });
    parse_json(ColumnType::Jsonb, &join_members(are_objects, &members.concat()))
}

/// `(value, text of an array of strings)`: removes the fields with those keys, or the equal elements.
fn delete_keys(row: &Arguments) -> SqlResult<Value> {
    let json = row.get_text(0);
    refuse_scalar(json)?;
    let keys = encode_keys(row.get_text(1))?;
    let mut members = list_members(json);
    members.retain(|(key, value)| !keys.contains(key.unwrap_or(value)));
    parse_json(ColumnType::Jsonb, &join_members(json.starts_with('{'), &members))
}

fn delete_element(row: &Arguments) -> SqlResult<Value> {
    require_kind(row.get_text(0), "array")?;
    let path = [Some(row.get_integer(1).to_string())];
    parse_json(ColumnType::Jsonb, &replace_member(row.get_text(0), &path, None, false)?)
}

/// `(value, text of an array of keys and indices, ...)`.
fn change_path(row: &Arguments, replacement: Option<&str>, may_create: bool) -> SqlResult<Value> {
    let (json, path) = (row.get_text(0), parse_elements(row.get_text(1))?);
    refuse_scalar(json)?;
    if !may_create && split_members(json).next().is_none() {
        return Ok(row.get_value(0).clone());
    }
    parse_json(ColumnType::Jsonb, &replace_member(json, &path, replacement, may_create)?)
}

/// Returns `json` with `replacement` at `path`, or for `None` without that member. With `may_create`,
/// the last step of `path` can name a new one.
fn replace_member(
    json: &str,
    path: &[Option<String>],
    replacement: Option<&str>,
    may_create: bool,
) -> SqlResult<String> {
    let Some((step, rest)) = path.split_first() else { return Ok(json.to_owned()) };
    let step = step
        .as_ref()
        .ok_or_else(|| SqlError::new(SqlState(*b"22004"), "a path element is null"))?;
    if is_scalar(json) {
        return Ok(json.to_owned());
    }
    let (is_object, key) = (json.starts_with('{'), encode_string(step));
    let mut members = list_members(json);
    let member_count = members.len() as i64;
    let position = if is_object {
        members.iter().position(|member| member.0 == Some(&key)).unwrap_or(members.len()) as i64
    } else {
        let index: i32 = step.trim_ascii_start().parse().map_err(|_| {
            let message = format!("the path element \"{step:.200}\" is not an integer");
            SqlError::new(SqlState::INVALID_TEXT_REPRESENTATION, message)
        })?;
        i64::from(index) + if index < 0 { member_count } else { 0 }
    };
    let (index, changed) = (position.clamp(0, member_count) as usize, &mut String::new());
    match ((0..member_count).contains(&position), rest, replacement) {
        (true, [], Some(value)) => members[index].1 = value,
        (true, [], None) => _ = members.remove(index),
        (true, ..) => {
            *changed = replace_member(members[index].1, rest, replacement, may_create)?;
            members[index].1 = changed;
        }
        (false, [], Some(value)) if may_create => {
            members.insert(index, (is_object.then_some(&key), value))
        }
        (false, ..) => {}
    }
    Ok(join_members(is_object, &members))
}
