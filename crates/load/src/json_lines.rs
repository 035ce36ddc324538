//! Reading JSON Lines: each line is an object, whose keys name columns.
//!
//! A line may omit keys, so opening a file reads all of it to find its columns. It is then split and parsed as CSV is.

use std::borrow::Cow;
use std::collections::BTreeMap;

use arrow::array::RecordBatch;
use encoding_rs::Encoding;
use itertools::Itertools;
use rumordb_sql::{build_array_value, list_json_elements, list_json_fields, unquote_json};
use rumordb_types::{ColumnType, ElementType, SqlError, SqlResult, SqlState, Value};

use crate::convert::{ColumnBuilder, parse_value};
use crate::csv::{BlockReader, TextBlock};
use crate::location::InputFile;
use crate::table::{FieldMapping, Table, check_field_names};
use crate::{FormatOptions, add_location};

/// The keys and the JSON texts of one line.
type Fields<'a> = Vec<(Cow<'a, str>, &'a str)>;

/// Bounds the memory for a file whose keys are data.
const MAX_KEY_COUNT: usize = 10_000;

#[derive(Debug)]
pub struct JsonLinesFile {
    /// None for UTF-8.
    encoding: Option<&'static Encoding>,
    /// The keys of all lines, in ascending order. `mapping` refers to their indices.
    keys: Vec<String>,
    pub mapping: FieldMapping,
}

impl JsonLinesFile {
    /// Returns `None` unless the text of `input` starts with an object, or with an array of them.
    pub fn open(
        input: &InputFile,
        table: &Table,
        options: &FormatOptions,
    ) -> SqlResult<Option<Self>> {
        let mut reader = BlockReader::open(input, options)?;
        let start = reader.peek_text()?.iter().filter(|byte| !byte.is_ascii_whitespace()).take(3);
        // A row of CSV can start with a document or with an array of PostgreSQL.
        let may_be_json = !options.no_header && options.skip_lines == 0;
        if !may_be_json
            || !matches!(start.collect_vec()[..], [b'{', b'"' | b'}', ..] | [b'[', b'{', b'"'])
        {
            return Ok(None);
        }
        let (mut key_counts, mut row_count) = (BTreeMap::<String, usize>::new(), 0);
        while let Some(block) = reader.read_lines()? {
            visit_objects(&block, reader.encoding, options, |fields| {
                row_count += 1;
                for (key, _) in fields {
                    match key_counts.get_mut(&*key) {
                        Some(count) => *count += 1,
                        None => _ = key_counts.insert(key.into_owned(), 1),
                    }
                }
                match key_counts.len() > MAX_KEY_COUNT {
                    true => {
                        Err(build_format_error(format!("the file has over {MAX_KEY_COUNT} keys")))
                    }
                    false => Ok(()),
                }
            })?;
        }
        let keys = key_counts.keys().cloned().collect_vec();
        check_field_names(&keys, &options.ignored_columns)?;
        let mapping = table.map_fields(&keys, &options.ignored_columns)?;
        let mut fields = mapping.fields.iter();
        if let Some((index, column)) = fields
            .find(|(index, column)| column.has_default && key_counts[&keys[*index]] < row_count)
        {
            let message = format!(
                "some lines lack the key \"{}\", which can mean NULL or the default of column \"{}\"",
                keys[*index], column.name
            );
            return Err(build_format_error(message).with_hint(
                "Write the key in every line, or load those lines from a separate file.",
            ));
        }
        Ok(Some(Self { encoding: reader.encoding, keys, mapping }))
    }

    pub fn parse_block(
        &self,
        block: &TextBlock,
        options: &FormatOptions,
    ) -> SqlResult<RecordBatch> {
        // A number of JSON has one notation.
        let number_options = &FormatOptions { decimal_separator: None, ..options.clone() };
        let select_options =
            |json: &str| if json.starts_with('"') { options } else { number_options };
        let mut builders = self
            .mapping
            .fields
            .iter()
            .map(|(_, column)| ColumnBuilder::new(column, options))
            .collect_vec();
        visit_objects(block, self.encoding, options, |fields| {
            for (builder, (index, column)) in builders.iter_mut().zip(&self.mapping.fields) {
                let position = fields.binary_search_by(|(key, _)| (**key).cmp(&self.keys[*index]));
                let json = position.map_or("null", |position| fields[position].1);
                match column.column_type {
                    ColumnType::Array(element_type) if json.starts_with('[') => {
                        parse_array(json, element_type, select_options)
                            .map(|array| builder.append_array(array))
                    }
                    column_type => extract_text(json, column_type).and_then(|text| {
                        builder.append_text_with_options(text.as_deref(), select_options(json))
                    }),
                }
                .map_err(|error| add_location(error, format_args!("column \"{}\"", column.name)))?;
            }
            Ok(())
        })?;
        let arrays = builders.into_iter().map(ColumnBuilder::finish_array);
        Ok(RecordBatch::try_new(self.mapping.schema.clone(), arrays.collect::<SqlResult<_>>()?)?)
    }
}

/// Passes the fields of each line of `block` that is not blank to `visit`, in the order of their keys.
fn visit_objects(
    block: &TextBlock,
    encoding: Option<&'static Encoding>,
    options: &FormatOptions,
    mut visit: impl FnMut(Fields) -> SqlResult<()>,
) -> SqlResult<()> {
    let mut offset = 0;
    for line in block.decode_text(encoding, options)?.split_inclusive('\n') {
        if !line.trim_ascii().is_empty() {
            parse_object(line).and_then(&mut visit).map_err(|error| {
                add_location(error, format_args!("line {}", block.find_line(offset)))
            })?;
        }
        offset += line.len();
    }
    Ok(())
}

/// Returns the text that `json` supplies for a value of `column_type`, or `None` for NULL.
fn extract_text(json: &str, column_type: ColumnType) -> SqlResult<Option<Cow<'_, str>>> {
    if json != "null" && column_type.is_json() {
        return Ok(Some(json.into()));
    }
    if json.starts_with(['[', '{']) && column_type == ColumnType::Bytea {
        let message = "an array or an object is not a value of type bytea";
        return Err(SqlError::new(SqlState::DATATYPE_MISMATCH, message));
    }
    // The text `{}` is also an empty array in the notation of PostgreSQL.
    if json.starts_with('{') && matches!(column_type, ColumnType::Array(_)) {
        let message = format!("an object is not a value of type {column_type}");
        return Err(SqlError::new(SqlState::DATATYPE_MISMATCH, message));
    }
    unquote_json(json)
}

/// Parses each element of the array `json` as a scalar, with the options that `select_options` returns for it.
fn parse_array<'a>(
    json: &str,
    element_type: ElementType,
    select_options: impl Fn(&str) -> &'a FormatOptions,
) -> SqlResult<Value> {
    let column_type = element_type.to_column_type();
    let parse_element = |element: &str| match extract_text(element, column_type)? {
        Some(text) => parse_value(column_type, &text, select_options(element)),
        None => Ok(Value::Null),
    };
    build_array_value(element_type, list_json_elements(json)?.into_iter().map(parse_element))
}

fn parse_object(line: &str) -> SqlResult<Fields<'_>> {
    let hint = "Each line must be one JSON object. `jq -c .` converts indented objects, and `jq -c '.[]'` an array.";
    let mut fields =
        list_json_fields(line.trim_ascii_end()).map_err(|error| error.with_hint(hint))?;
    fields.sort_unstable();
    match fields.iter().tuple_windows().find(|(first, second)| first.0 == second.0) {
        Some(((key, _), _)) => {
            Err(build_format_error(format!("the key \"{key:.100}\" appears twice")))
        }
        None => Ok(fields),
    }
}

fn build_format_error(message: String) -> SqlError {
    SqlError::new(SqlState::BAD_COPY_FILE_FORMAT, message)
}
