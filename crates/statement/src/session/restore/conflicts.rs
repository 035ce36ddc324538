//! Turns the rows of `system.conflicts` in a backup into archived conflicts, which show the same text.

use std::borrow::Cow;

use itertools::Itertools;
use rumordb_sql::{format_value, list_json_fields, parse_text, unquote_json};
use rumordb_storage::{Conflict, ConflictValue, build_conflict_copies};
use rumordb_types::schema::MAX_NUMERIC_PRECISION;
use rumordb_types::{ColumnType, Mutation, SqlError, SqlResult, SqlState, Value};

/// Returns the write that archives the conflicts with the columns `rows`. Repeating it changes nothing.
pub(super) fn build_conflict_restoration(rows: Vec<[String; 6]>) -> SqlResult<Option<Mutation>> {
    let parse_row = |[id, table_name, key, kind, lost_values, winning_values]: [String; 6]| {
        let variant = kind.split('_').flat_map(|word| {
            let mut letters = word.chars();
            letters.next().map(|first| first.to_ascii_uppercase()).into_iter().chain(letters)
        });
        let kind = serde_json::from_value(variant.collect::<String>().into()).map_err(|_| {
            SqlError::new(
                SqlState::INVALID_PARAMETER_VALUE,
                format!("invalid kind of conflict \"{kind}\""),
            )
        })?;
        Ok(Conflict {
            primary_key: parse_values(&key)?,
            lost_values: parse_values(&lost_values)?,
            winning_values: parse_values(&winning_values)?,
            id,
            table_name,
            kind,
        })
    };
    build_conflict_copies(&rows.into_iter().map(parse_row).collect::<SqlResult<Vec<_>>>()?)
}

/// Parses the JSON object `json`. Each value gets a type whose text is that of the JSON.
fn parse_values(json: &str) -> SqlResult<Vec<ConflictValue>> {
    let parse_field = |(name, json): (Cow<str>, &str)| {
        let (column_type, value) = match unquote_json(json)? {
            None => (ColumnType::Text, Value::Null),
            Some(text) if json.starts_with('"') => (ColumnType::Text, Value::Text(text.into())),
            Some(text) if let Ok(flag) = text.parse() => {
                (ColumnType::Boolean, Value::Boolean(flag))
            }
            Some(text) => parse_number(&text)?,
        };
        Ok(ConflictValue { column_name: name.into(), column_type, value, is_missing_value: false })
    };
    list_json_fields(json)?.into_iter().map(parse_field).try_collect()
}

fn parse_number(text: &str) -> SqlResult<(ColumnType, Value)> {
    let digit_count = text.split_once('.').map_or(0, |(_, fraction)| fraction.len());
    let scale = digit_count.min(MAX_NUMERIC_PRECISION.into()) as i8;
    let numeric = ColumnType::Numeric { precision: MAX_NUMERIC_PRECISION, scale };
    match parse_text(numeric, text) {
        Ok(value) if format_value(numeric, &value) == text => Ok((numeric, value)),
        _ => Ok((ColumnType::DoublePrecision, parse_text(ColumnType::DoublePrecision, text)?)),
    }
}
