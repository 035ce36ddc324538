//! Finding the delimiter and the field names of a CSV file.
//!
//! The delimiter is the one that splits the first line into the most column names of the table.
//! Without a header, it is the one that splits that line into a row of the table.

use std::cmp::Reverse;

use itertools::Itertools;
use rumordb_types::{SqlError, SqlResult, SqlState};

use super::blocks::count_line_breaks;
use super::records::{Dialect, Record, RecordReader};
use crate::convert::is_plausible_value;
use crate::partition_columns::PartitionDirectory;
use crate::table::{Table, TableColumn};
use crate::{FormatOptions, TextDialect, add_location};

/// In ascending order of preference.
const DELIMITERS: [u8; 4] = *b"|\t;,";
/// The number of lines that are searched for a header, to suggest `--skip-lines`.
const MAX_TITLE_LINE_COUNT: usize = 50;

pub struct Header {
    pub dialect: Dialect,
    /// The length of the text before the first record.
    pub length: usize,
    pub field_names: Vec<String>,
    has_quoted_field: bool,
}

/// Reads the header from `text`, the start of a file in the partition `directories`.
pub fn read_header(
    text: &[u8],
    directories: &[PartitionDirectory],
    table: &Table,
    options: &FormatOptions,
) -> SqlResult<Header> {
    let mut start =
        (0..options.skip_lines.min(text.len())).fold(0, |start, _| find_next_line(text, start));
    let copy_delimiter = (options.dialect == Some(TextDialect::Copy)).then_some(b'\t');
    let mut delimiters = options
        .delimiter
        .or(copy_delimiter)
        .map_or(DELIMITERS.to_vec(), |delimiter| vec![delimiter]);
    // Spreadsheets declare the delimiter in a line such as `sep=;`.
    if let [b's', b'e', b'p', b'=', delimiter, b'\r' | b'\n', ..] = text[start..] {
        delimiters = vec![options.delimiter.unwrap_or(delimiter)];
        start = find_next_line(text, start);
    }
    let locate_error =
        |error| add_location(error, format_args!("line {}", count_line_breaks(&text[..start]) + 1));
    let count_columns = |header: &Header| {
        header.field_names.iter().filter_map(|name| table.find_column(name)).count()
    };
    let read_best_record = |start, compute_score: &dyn Fn(&Header) -> usize| {
        let headers = delimiters
            .iter()
            .map(|&delimiter| read_first_record(text, start, Dialect::new(delimiter, options)));
        headers
            .max_by_key(|header| header.as_ref().ok().map(compute_score))
            .expect("there is a delimiter")
    };
    if options.no_header {
        let records = (delimiters.iter())
            .map(|&delimiter| read_first_record(text, start, Dialect::new(delimiter, options)))
            .collect_vec();
        let mut columns = table.columns.iter().collect_vec();
        // The files of a partitioned data set usually lack the columns of their directories.
        if !records.iter().flatten().any(|record| record.field_names.len() == columns.len()) {
            for directory in directories {
                columns.retain(|&column| table.find_column(&directory.name) != Some(column));
            }
        }
        let dialect = choose_row_dialect(records, &columns, options).map_err(locate_error)?;
        let field_names = columns.iter().map(|column| column.name.clone()).collect();
        return Ok(Header { dialect, length: start, field_names, has_quoted_field: false });
    }
    let mut header = read_best_record(start, &count_columns).map_err(locate_error)?;
    if header.has_quoted_field && header.dialect.declared.is_none() {
        header.dialect = header.dialect.declare_csv();
    }
    if count_columns(&header) > 0
        && table.map_fields(&header.field_names, &options.ignored_columns).is_ok()
    {
        return Ok(header);
    }
    let mut later_lines =
        std::iter::successors(Some(start), |&start| Some(find_next_line(text, start)));
    let later_header = later_lines.by_ref().take(MAX_TITLE_LINE_COUNT).find(|&start| {
        let is_better = |later: Header| count_columns(&later) > count_columns(&header);
        !text[start..].starts_with(b"\n")
            && !text[start..].starts_with(b"\r")
            && read_best_record(start, &count_columns).is_ok_and(is_better)
    });
    if later_header.is_none() && count_columns(&header) > 0 {
        return Ok(header);
    }
    let title_line_count = later_header.map(|start| count_line_breaks(&text[..start]));
    Err(locate_error(build_missing_header_error(&header, table, title_line_count)))
}

/// Returns the dialect of the one of `records`, the first line under each delimiter, that is most
/// like a row with `columns`. Fails if another with different values is as good.
fn choose_row_dialect(
    records: Vec<SqlResult<Header>>,
    columns: &[&TableColumn],
    options: &FormatOptions,
) -> SqlResult<Dialect> {
    let compute_score = |Header { field_names: values, .. }: &Header| {
        let has_plausible_values = (columns.iter().zip(values))
            .all(|(column, value)| is_plausible_value(column, value, options));
        let quote_count = values.iter().map(|value| value.matches('"').count()).sum::<usize>();
        (values.len() == columns.len()).then_some((has_plausible_values, Reverse(quote_count)))
    };
    // Where no delimiter gives a row, a quoting error names the cause.
    let mut records = (records.into_iter())
        .max_set_by_key(|record| (record.as_ref().ok().and_then(compute_score), record.is_err()));
    let record = records.pop().expect("there is a delimiter")?;
    let is_different = |other: &Header| other.field_names != record.field_names;
    let other = records.into_iter().flatten().find(is_different);
    let Some(other) = other.filter(|other| compute_score(other).is_some()) else {
        return Ok(record.dialect);
    };
    let [first, second] = [record, other].map(|record| record.dialect.delimiter.escape_ascii());
    let message = format!("the delimiter can be '{first}' or '{second}'");
    Err(SqlError::new(SqlState::BAD_COPY_FILE_FORMAT, message)
        .with_hint(format!("Pass --delimiter '{first}' or --delimiter '{second}'.")))
}

/// Reads the first record from `start` on that has a value. Without one, there are no field names.
fn read_first_record(text: &[u8], start: usize, dialect: Dialect) -> SqlResult<Header> {
    let (mut reader, mut record) = (RecordReader::new(&text[start..], dialect), Record::default());
    while reader.read_record(&mut record) {
        let fields = record.get_fields()?;
        if fields.are_all_blank() {
            continue;
        }
        let names: Vec<&str> =
            (0..fields.get_count()).map(|index| fields.get_field(index).0).collect();
        let has_initial_space =
            |index| matches!(fields.get_field(index), (text, false) if text.starts_with(' '));
        if !dialect.skips_initial_spaces
            && dialect.may_have_initial_spaces
            && names.len() > 1
            && (1..names.len()).all(has_initial_space)
        {
            return read_first_record(text, start, dialect.skip_initial_spaces());
        }
        let end = start + reader.get_position();
        let length =
            end + usize::from(text[..end].ends_with(b"\r") && text[end..].starts_with(b"\n"));
        return Ok(Header {
            dialect,
            length,
            field_names: names.iter().map(|name| name.trim().to_owned()).collect(),
            has_quoted_field: fields.has_quoted_field(),
        });
    }
    Ok(Header { dialect, length: text.len(), field_names: Vec::new(), has_quoted_field: false })
}

fn find_next_line(text: &[u8], start: usize) -> usize {
    let end = start + text[start..].iter().take_while(|byte| !b"\r\n".contains(byte)).count();
    (end + if text[end..].starts_with(b"\r\n") { 2 } else { 1 }).min(text.len())
}

fn build_missing_header_error(
    header: &Header,
    table: &Table,
    title_line_count: Option<usize>,
) -> SqlError {
    if header.field_names.is_empty() {
        return SqlError::new(
            SqlState::BAD_COPY_FILE_FORMAT,
            "the file is empty: it has no header",
        );
    }
    let line = header.field_names.join(&char::from(header.dialect.delimiter).to_string());
    let message = format!(
        "\"{:.100}\" is not a header with columns of table \"{}\"",
        line.escape_debug().to_string(),
        table.name
    );
    let hint = match title_line_count {
        Some(count) => format!(
            "Line {} looks like the header. To start there, pass --skip-lines {count}.",
            count + 1
        ),
        None => format!(
            "The columns are {}. If the file has no header, pass --no-header. For an unusual \
             delimiter or encoding, pass --delimiter or --encoding.",
            table.list_column_names().join(", ")
        ),
    };
    SqlError::new(SqlState::BAD_COPY_FILE_FORMAT, message).with_hint(hint)
}
