//! Finds the records of a file without `--dialect` that are valid in two dialects, with different values.

use itertools::Itertools;
use rumordb_sql::TEXT_ESCAPES;
use rumordb_types::{SqlError, SqlResult, SqlState};

use super::CsvFile;
use super::records::{COPY_NULL_TEXT, Fields};
use crate::convert::{can_be_blank, is_plausible_value};
use crate::{EmptyValue, FormatOptions};

impl CsvFile {
    /// Fails if `record_text`, whose CSV fields are `fields`, has other values in another dialect.
    pub(super) fn check_dialect(
        &self,
        record_text: &str,
        fields: &Fields,
        options: &FormatOptions,
    ) -> SqlResult<()> {
        if self.dialect.declared.is_some() {
            return Ok(());
        }
        let (message, hint) = if fields.has_quoted_field() {
            if !self.is_valid_without_quoting(record_text, options)
                || is_minimally_quoted_line(record_text, fields, options)
            {
                return Ok(());
            }
            (
                "a double quote can enclose a field or be a part of its value",
                "If quotes enclose fields, pass --dialect csv. Otherwise pass --dialect unquoted, \
                 or --dialect copy for the text format of COPY.",
            )
        } else if self.may_have_copy_escapes(options) && has_copy_escapes(record_text) {
            (
                "a backslash can start an escape sequence or be a part of the value",
                "For the text format of COPY, pass --dialect copy. Otherwise pass --dialect csv.",
            )
        } else {
            return Ok(());
        };
        Err(SqlError::new(SqlState::BAD_COPY_FILE_FORMAT, message).with_hint(hint))
    }

    /// Returns whether the layout is usual for the text format of `COPY`. Commas and semicolons imply CSV.
    fn may_have_copy_escapes(&self, options: &FormatOptions) -> bool {
        self.dialect.delimiter == b'\t'
            || has_copy_nulls(options)
            || options.no_header && (self.dialect.delimiter == b'|' || self.field_names.len() == 1)
    }

    /// Returns whether an unquoted empty field of a text column is NULL.
    pub(super) fn is_empty_field_null(&self, options: &FormatOptions) -> SqlResult<bool> {
        let has_layout_of_copy =
            self.dialect.declared.is_none() && self.dialect.delimiter == b'\t' && options.no_header;
        if options.unquoted_empty.is_none() && (has_layout_of_copy || has_copy_nulls(options)) {
            let message = "an empty field can be NULL or an empty text";
            return Err(SqlError::new(SqlState::BAD_COPY_FILE_FORMAT, message).with_hint(
                "For the text format of COPY, pass --dialect copy. Otherwise pass \
                 --unquoted-empty null or --unquoted-empty text.",
            ));
        }
        Ok(options.unquoted_empty != Some(EmptyValue::Text))
    }

    /// Returns whether a writer that does not quote can have written the lines of `record_text`.
    ///
    /// Such writers are common for tabs, and for one column without a header. Otherwise only a reading
    /// that finds more rows counts. With commas, the type of a column must support it, since RFC 4180 does not.
    fn is_valid_without_quoting(&self, record_text: &str, options: &FormatOptions) -> bool {
        let (delimiter, columns) = (self.dialect.delimiter, &self.mapping.fields);
        let text = record_text.trim_end_matches(['\r', '\n']);
        let has_only_texts = || columns.iter().all(|(_, column)| can_be_blank(column.column_type));
        if delimiter != b'\t'
            && !(options.no_header && self.field_names.len() == 1)
            && (memchr::memchr2(b'\r', b'\n', text.as_bytes()).is_none()
                || delimiter == b',' && has_only_texts())
        {
            return false;
        }
        text.split(['\r', '\n']).filter(|line| !line.is_empty()).all(|line| {
            let values = line.split(char::from(delimiter)).collect_vec();
            values.len() == self.field_names.len()
                && columns.iter().all(|(index, column)| {
                    can_be_blank(column.column_type)
                        || is_plausible_value(column, values[*index], options)
                })
        })
    }
}

/// Returns whether `record_text` is one line below a header, has no sign of `COPY`, and has quotes only
/// around the `fields` that CSV writers quote by default.
fn is_minimally_quoted_line(record_text: &str, fields: &Fields, options: &FormatOptions) -> bool {
    // Excel also quotes the list separators of its locales, and DuckDB its comment character.
    let needs_quotes = |value: &str| {
        value.is_empty()
            || value.contains(['"', ',', ';', '#', '\t'])
            || value.trim_ascii() != value
            || value == options.null_text.as_deref().unwrap_or("NULL")
    };
    !options.no_header
        && !has_copy_nulls(options)
        && !has_copy_escapes(record_text)
        && !record_text.trim_end_matches(['\r', '\n']).contains(['\r', '\n'])
        && (0..fields.get_count())
            .map(|index| fields.get_field(index))
            .all(|(value, is_quoted)| !is_quoted || needs_quotes(value))
}

fn has_copy_nulls(options: &FormatOptions) -> bool {
    options.null_text.as_deref() == Some(COPY_NULL_TEXT)
}

/// Returns whether `text` has an escape sequence that `COPY` writes, and no backslash that it does not write.
fn has_copy_escapes(text: &str) -> bool {
    let (mut rest, mut has_escape) = (text.as_bytes(), false);
    while let Some(index) = memchr::memchr(b'\\', rest) {
        match rest.get(index + 1) {
            Some(b'N') => {}
            Some(&byte) if byte == b'\\' || TEXT_ESCAPES.iter().any(|pair| pair.1 == byte) => {
                has_escape = true
            }
            _ => return false,
        }
        rest = &rest[index + 2..];
    }
    has_escape
}
