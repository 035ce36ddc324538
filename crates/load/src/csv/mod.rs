//! Reading CSV and other delimited files: one thread splits the text at record boundaries, and any thread parses a block.
//!
//! As in PostgreSQL, an unquoted empty field is NULL and a quoted one is an empty text. A record
//! without any value is a spreadsheet's empty row or a row of NULLs. It is skipped if the table
//! cannot hold it, and otherwise needs an option.

mod ambiguity;
mod blocks;
mod header;
mod records;

use arrow::array::RecordBatch;
use encoding_rs::Encoding;
use rumordb_types::{SqlError, SqlResult, SqlState};

use self::blocks::count_line_breaks;
pub use self::blocks::{BlockReader, TextBlock};
pub use self::records::COPY_NULL_TEXT;
use self::records::{Dialect, Record, RecordReader};
use crate::convert::{ColumnBuilder, build_null_ambiguity_error, can_be_blank};
use crate::location::InputFile;
use crate::partition_columns::PartitionDirectory;
use crate::table::{FieldMapping, Table, TableColumn};
use crate::{EmptyRows, EmptyValue, FormatOptions, add_location};

#[derive(Debug)]
pub struct CsvFile {
    dialect: Dialect,
    /// None for UTF-8.
    encoding: Option<&'static Encoding>,
    /// The length of the decoded text before the first record.
    header_length: usize,
    /// Empty for a field that must have no value.
    field_names: Vec<String>,
    pub mapping: FieldMapping,
}

impl CsvFile {
    /// `directories` are the partition directories of `input`.
    pub fn open(
        input: &InputFile,
        directories: &[PartitionDirectory],
        table: &Table,
        options: &FormatOptions,
    ) -> SqlResult<Self> {
        let mut reader = BlockReader::open(input, options)?;
        let header = header::read_header(reader.peek_text()?, directories, table, options)?;
        let mapping = table.map_fields(&header.field_names, &options.ignored_columns)?;
        Ok(Self {
            dialect: header.dialect,
            encoding: reader.encoding,
            header_length: header.length,
            field_names: header.field_names,
            mapping,
        })
    }

    /// Returns the text after the header, in blocks of whole records.
    pub fn read_blocks(
        &self,
        input: &InputFile,
        options: &FormatOptions,
    ) -> SqlResult<impl Iterator<Item = SqlResult<TextBlock>> + use<>> {
        let (mut reader, dialect) = (BlockReader::open(input, options)?, self.dialect);
        reader.skip_text(self.header_length)?;
        Ok(std::iter::from_fn(move || reader.read_block(dialect).transpose()))
    }

    pub fn parse_block(
        &self,
        block: &TextBlock,
        options: &FormatOptions,
    ) -> SqlResult<RecordBatch> {
        let locate_error =
            |error, offset| add_location(error, format_args!("line {}", block.find_line(offset)));
        let text = block.decode_text(self.encoding, options)?;
        let mut builders: Vec<_> = self
            .mapping
            .fields
            .iter()
            .map(|(_, column)| ColumnBuilder::new(column, options))
            .collect();
        let mut reader = RecordReader::new(text.as_bytes(), self.dialect);
        let mut record = Record::default();
        loop {
            let previous_end = reader.get_position();
            let has_record = reader.read_record(&mut record);
            // In a file of one column, an empty line is NULL, or an empty text in the format of COPY.
            if let ([_], [(_, column)]) = (&self.field_names[..], &self.mapping.fields[..]) {
                let is_in_line_break =
                    text[..previous_end].ends_with('\r') && text[previous_end..].starts_with('\n');
                let start = previous_end + usize::from(is_in_line_break);
                let mut append_empty_row = || {
                    if self.dialect.is_copy_format() {
                        builders[0]
                            .append_text((options.null_text.as_deref() != Some("")).then_some(""))
                    } else if is_empty_row_loaded(column.is_nullable, options)? {
                        builders[0].append_text(None)
                    } else {
                        Ok(())
                    }
                };
                (0..count_line_breaks(&block.text[start..record.offset]))
                    .try_for_each(|_| append_empty_row())
                    .map_err(|error| locate_error(error, start))?;
            }
            if !has_record {
                break;
            }
            let line = || block.find_line(record.offset);
            let fields = record.get_fields().map_err(|error| locate_error(error, record.offset))?;
            if !self.dialect.is_copy_format()
                && fields.are_all_blank()
                && (self.check_field_count(&fields).is_err()
                    || !is_empty_row_loaded(self.can_store_blank_fields(&fields), options)
                        .map_err(|error| locate_error(error, record.offset))?)
            {
                continue;
            }
            self.check_dialect(&text[record.offset..reader.get_position()], &fields, options)
                .and_then(|()| self.check_field_count(&fields))
                .map_err(|error| locate_error(error, record.offset))?;
            for (builder, (index, column)) in builders.iter_mut().zip(&self.mapping.fields) {
                self.read_value(&fields, *index, column, options)
                    .and_then(|text| builder.append_text(text))
                    .map_err(|error| {
                        add_location(
                            error,
                            format_args!("line {}, column \"{}\"", line(), column.name),
                        )
                    })?;
            }
        }
        let arrays = builders.into_iter().map(ColumnBuilder::finish_array);
        Ok(RecordBatch::try_new(self.mapping.schema.clone(), arrays.collect::<SqlResult<_>>()?)?)
    }

    /// Returns the text of the field with `index`, or `None` for NULL.
    fn read_value<'a>(
        &self,
        fields: &'a records::Fields,
        index: usize,
        column: &TableColumn,
        options: &FormatOptions,
    ) -> SqlResult<Option<&'a str>> {
        let (text, is_quoted) = fields.get_field(index);
        let is_null = match options.quoted_empty {
            _ if self.dialect.is_copy_format() => {
                !is_quoted && text == options.null_text.as_deref().unwrap_or(COPY_NULL_TEXT)
            }
            _ if text.trim_ascii().is_empty() && !can_be_blank(column.column_type) => true,
            _ if !is_quoted
                && options.null_text.is_none()
                && matches!(text, COPY_NULL_TEXT | "NULL") =>
            {
                return Err(build_null_ambiguity_error(text));
            }
            _ if !is_quoted && text.is_empty() => self.is_empty_field_null(options)?,
            _ if !is_quoted => Some(text) == options.null_text.as_deref(),
            _ if !text.is_empty() => false,
            None if column.is_nullable && self.is_quoted_throughout(fields) => {
                let message =
                    "\"\" can be NULL or an empty text, because the line quotes every field";
                return Err(SqlError::new(SqlState::BAD_COPY_FILE_FORMAT, message)
                    .with_hint("Pass --quoted-empty null or --quoted-empty text."));
            }
            meaning => meaning == Some(EmptyValue::Null),
        };
        Ok((!is_null).then_some(text))
    }

    /// Returns whether each column can hold its blank field, as NULL or as a text.
    fn can_store_blank_fields(&self, fields: &records::Fields) -> bool {
        self.mapping.fields.iter().all(|(index, column)| {
            column.is_nullable
                || can_be_blank(column.column_type) && fields.get_field(*index) != ("", false)
        })
    }

    /// Returns whether the record quotes all its fields, although not all of them are text.
    fn is_quoted_throughout(&self, fields: &records::Fields) -> bool {
        (0..fields.get_count()).all(|index| fields.get_field(index).1)
            && self.mapping.fields.iter().any(|(_, column)| !can_be_blank(column.column_type))
    }

    /// Checks that the record has each named field, and no value in any other field.
    fn check_field_count(&self, fields: &records::Fields) -> SqlResult<()> {
        let is_named =
            |index: &usize| self.field_names.get(*index).is_some_and(|name| !name.is_empty());
        let field_count = fields.get_count();
        if let Some(index) = (field_count..self.field_names.len()).find(is_named) {
            let message = format!("missing data for column \"{}\"", self.field_names[index]);
            return Err(SqlError::new(SqlState::BAD_COPY_FILE_FORMAT, message));
        }
        // An empty field beyond the header can be the last value, shifted by an unquoted delimiter.
        let is_extra = |index: &usize| {
            *index >= self.field_names.len() || !fields.get_field(*index).0.trim_ascii().is_empty()
        };
        if let Some(index) = (0..field_count).filter(|index| !is_named(index)).find(is_extra) {
            let message = format!(
                "extra data in field {}, which has no column: \"{:.200}\"",
                index + 1,
                fields.get_field(index).0
            );
            return Err(SqlError::new(SqlState::BAD_COPY_FILE_FORMAT, message).with_hint(
                "In CSV, a value that contains the delimiter must be in double quotes.",
            ));
        }
        Ok(())
    }
}

/// Returns whether a record without values is a row. `is_storable` says that the table can hold it.
fn is_empty_row_loaded(is_storable: bool, options: &FormatOptions) -> SqlResult<bool> {
    if is_storable && options.empty_rows.is_none() {
        let message = "an empty row can be a row of NULLs or a blank line";
        return Err(SqlError::new(SqlState::BAD_COPY_FILE_FORMAT, message)
            .with_hint("Pass --empty-rows load or --empty-rows skip."));
    }
    Ok(options.empty_rows == Some(EmptyRows::Load))
}
