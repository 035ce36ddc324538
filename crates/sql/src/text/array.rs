//! The text form of one-dimensional arrays.

use arrow::array::{ListArray, ListBuilder, StringArray, StringBuilder};
use itertools::Itertools;
use rumordb_types::{ColumnType, ElementType, SqlError, SqlResult, SqlState, Value};

use crate::cast::format_array;
use crate::functions::result_size::ResultSize;
use crate::{TimeZone, format_value, parse_text};

/// Returns the elements of `{a,"b c",NULL}`.
pub fn parse_elements(text: &str) -> SqlResult<Vec<Option<String>>> {
    let build_error = || {
        SqlError::new(
            SqlState::INVALID_TEXT_REPRESENTATION,
            format!("malformed array literal: \"{text:.200}\""),
        )
    };
    if text.trim_ascii_start().starts_with('[') && text.contains("]=") {
        return Err(SqlError::unsupported("an array literal with bounds"));
    }
    let content = text
        .trim_ascii()
        .strip_prefix('{')
        .and_then(|rest| rest.strip_suffix('}'))
        .ok_or_else(build_error)?;
    let (mut elements, mut characters) =
        (Vec::new(), content.trim_ascii_start().chars().peekable());
    let total_size = ResultSize::default();
    while characters.peek().is_some() {
        total_size.add_bytes(size_of::<String>())?;
        // `significant_length` excludes trailing spaces outside quotes.
        let (mut element, mut significant_length, mut is_in_quotes, mut was_quoted) =
            (String::new(), 0, false, false);
        while let Some(character) = characters.next() {
            match character {
                '"' if is_in_quotes => {
                    is_in_quotes = false;
                    while characters.next_if(char::is_ascii_whitespace).is_some() {}
                    if characters.peek().is_some_and(|next| !",{}".contains(*next)) {
                        return Err(build_error());
                    }
                }
                '"' if !element.is_empty() => return Err(build_error()),
                '"' => (is_in_quotes, was_quoted) = (true, true),
                '\\' => {
                    element.push(characters.next().ok_or_else(build_error)?);
                    was_quoted = true;
                }
                _ if is_in_quotes => element.push(character),
                ',' if characters.peek().is_none() => return Err(build_error()),
                ',' => break,
                '{' | '}' => return Err(SqlError::unsupported("an array with several dimensions")),
                _ if character.is_ascii_whitespace() => {
                    element.extend((!element.is_empty()).then_some(character));
                    continue;
                }
                _ => element.push(character),
            }
            significant_length = element.len();
        }
        element.truncate(significant_length);
        if is_in_quotes || element.is_empty() && !was_quoted {
            return Err(build_error());
        }
        elements.push((was_quoted || !element.eq_ignore_ascii_case("NULL")).then_some(element));
    }
    Ok(elements)
}

/// Returns the stored form of the array of `values`, which have the type `element`.
pub fn build_array_value(
    element: ElementType,
    values: impl Iterator<Item = SqlResult<Value>>,
) -> SqlResult<Value> {
    let element_type = element.to_column_type();
    let is_temporal = element_type.to_arrow().is_temporal();
    let format_element = |value: Value| {
        let text = (value != Value::Null).then(|| format_value(element_type, &value));
        // An offset can move an instant beyond the days that have a text.
        if let Some(text) = text.as_deref().filter(|_| is_temporal)
            && parse_text(element_type, text).ok() != Some(value)
        {
            let message = format!("an element of an array is out of range for type {element_type}");
            return Err(SqlError::new(SqlState::DATETIME_FIELD_OVERFLOW, message));
        }
        Ok(quote_element(text.as_deref()))
    };
    let elements =
        values.map(|value| format_element(value?)).process_results(|mut texts| texts.join(","))?;
    Ok(Value::Text(format!("{{{elements}}}")))
}

/// Parses each of `texts` as an array of text.
pub(crate) fn parse_lists(texts: &StringArray) -> SqlResult<ListArray> {
    let mut lists = ListBuilder::new(StringBuilder::new());
    for text in texts {
        lists.append_option(text.map(parse_elements).transpose()?);
    }
    Ok(lists.finish())
}

/// Returns the text form of `lists`. Their elements are padded if `column_type` is a CHAR.
pub(super) fn format_lists(
    lists: &ListArray,
    column_type: ColumnType,
    zone: TimeZone,
) -> SqlResult<StringArray> {
    let width = if let ColumnType::Char { length } = column_type { length as usize } else { 0 };
    let format_element = |text: Option<&str>| {
        let pad_text =
            |text: &str| text.to_owned() + &" ".repeat(width.saturating_sub(text.chars().count()));
        quote_element(text.map(pad_text).as_deref())
    };
    let format_list = |list| {
        Ok(format!("{{{}}}", format_array(&list, zone)?.iter().map(format_element).join(",")))
    };
    lists.iter().map(|list| list.map(format_list).transpose()).collect()
}

/// Returns `element` as it stands in the text form of an array.
pub fn quote_element(element: Option<&str>) -> String {
    let Some(text) = element else { return "NULL".into() };
    // PostgreSQL skips a vertical tab as whitespace. The parser keeps it, because earlier releases stored it unquoted.
    let is_special =
        |character: char| "{},\"\\\x0b".contains(character) || character.is_ascii_whitespace();
    if text.is_empty() || text.eq_ignore_ascii_case("NULL") || text.contains(is_special) {
        return format!("\"{}\"", text.replace('\\', "\\\\").replace('"', "\\\""));
    }
    text.into()
}
