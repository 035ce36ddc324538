//! The options of `COPY`, and the output of the text and CSV formats.

use itertools::Itertools;
use rumordb_sql::{ResultColumn, TEXT_ESCAPES, parse_text};
use rumordb_types::{ColumnType, SqlError, SqlResult, SqlState, Value};

use super::binary;
use crate::parser::CopyOption;

/// The value of the option `FORMAT`.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Encoding {
    Text,
    Csv,
    Binary,
    /// An Arrow IPC stream.
    Arrow,
}

/// The options `FORCE_QUOTE`, `FORCE_NULL` and `FORCE_NOT_NULL`.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Force {
    Quote,
    Null,
    NotNull,
}

/// The options of one `COPY`.
#[derive(Clone)]
pub struct CopyFormat {
    pub(super) encoding: Encoding,
    pub(super) delimiter: u8,
    pub(super) null_text: String,
    pub(super) quote: u8,
    pub(super) escape: u8,
    pub(super) has_header: bool,
    /// Whether the header must have the names of the columns.
    pub(super) is_header_checked: bool,
    /// The option `ON_CONFLICT update`.
    pub(super) updates_existing_rows: bool,
    /// The option `RESTORE`: the rows are from a backup. They satisfied the `CHECK` constraints when
    /// they were written, but a function such as `upper` may have changed since.
    pub(super) is_restore: bool,
    /// The columns, or `*`, of each `FORCE_` option.
    forced_columns: Vec<(Force, Vec<String>)>,
}

impl CopyFormat {
    pub(super) fn from_options(options: &[CopyOption], is_input: bool) -> SqlResult<Self> {
        if let Some(name) = options.iter().map(|option| &option.name).duplicates().next() {
            let message = format!("conflicting or redundant options: \"{name}\"");
            return Err(SqlError::new(SqlState::SYNTAX_ERROR, message));
        }
        let find_option = |name| options.iter().find(|option| option.name == name);
        let encoding = match find_option("format")
            .map(|option| option.arguments.join(","))
            .as_deref()
        {
            None | Some("text") => Encoding::Text,
            Some("csv") => Encoding::Csv,
            Some("binary") => Encoding::Binary,
            Some("arrow") => Encoding::Arrow,
            Some(other) => {
                return Err(build_option_error(format!("COPY format \"{other}\" not recognized")));
            }
        };
        let (delimiter, null_text) =
            if encoding == Encoding::Csv { (b',', "") } else { (b'\t', "\\N") };
        let mut format = Self {
            encoding,
            delimiter,
            null_text: null_text.into(),
            quote: b'"',
            escape: b'"',
            has_header: false,
            is_header_checked: false,
            updates_existing_rows: false,
            is_restore: false,
            forced_columns: Vec::new(),
        };
        options.iter().try_for_each(|option| format.apply_option(option, is_input))?;
        if find_option("escape").is_none() {
            format.escape = format.quote;
        }
        let is_reserved = match encoding {
            Encoding::Csv => format.delimiter == format.quote,
            _ => format.delimiter.is_ascii_alphanumeric() || b"\\.".contains(&format.delimiter),
        };
        if is_reserved || format.null_text.as_bytes().contains(&format.delimiter) {
            let delimiter = char::from(format.delimiter);
            return Err(build_option_error(format!("COPY delimiter cannot be \"{delimiter}\"")));
        }
        Ok(format)
    }

    /// Returns the data that precedes the rows of a result with `columns`.
    pub fn build_header(&self, columns: &[ResultColumn]) -> Vec<u8> {
        let mut output = if self.has_lines() { Vec::new() } else { binary::HEADER.to_vec() };
        for (index, column) in columns.iter().enumerate().filter(|_| self.has_header) {
            self.write_field(Some(&column.name), None, index, columns.len(), &mut output);
        }
        output
    }

    /// Returns the data that follows the rows of a result.
    pub fn get_trailer(&self) -> &'static [u8] {
        if self.has_lines() { &[] } else { binary::TRAILER }
    }

    /// Appends field `index` of `field_count`, and the delimiter or the newline after it. A field
    /// of the header has no `column_name`.
    pub fn write_field(
        &self,
        text: Option<&str>,
        column_name: Option<&str>,
        index: usize,
        field_count: usize,
        output: &mut Vec<u8>,
    ) {
        match text {
            None => output.extend_from_slice(self.null_text.as_bytes()),
            Some(text) if self.encoding == Encoding::Csv => self.write_csv_field(
                text,
                column_name.is_some_and(|name| self.is_forced(Force::Quote, name)),
                output,
            ),
            Some(text) => self.write_text_field(text, output),
        }
        output.push(if index + 1 < field_count { self.delimiter } else { b'\n' });
    }

    /// Returns whether the data is lines of text.
    pub fn has_lines(&self) -> bool {
        matches!(self.encoding, Encoding::Text | Encoding::Csv)
    }

    /// Checks that each column in an option is one of `columns`.
    pub fn check_forced_columns(&self, columns: &[ResultColumn]) -> SqlResult<()> {
        let mut names = self.forced_columns.iter().flat_map(|(_, names)| names);
        match names.find(|&name| name != "*" && columns.iter().all(|column| column.name != *name)) {
            Some(name) => Err(SqlError::new(
                SqlState::UNDEFINED_COLUMN,
                format!("column \"{name}\" is not referenced by COPY"),
            )),
            None => Ok(()),
        }
    }

    pub(super) fn is_forced(&self, force: Force, column_name: &str) -> bool {
        let options = self.forced_columns.iter().filter(|option| option.0 == force);
        options.flat_map(|option| &option.1).any(|name| name == "*" || name == column_name)
    }

    fn apply_option(
        &mut self,
        CopyOption { name, arguments }: &CopyOption,
        is_input: bool,
    ) -> SqlResult<()> {
        let value = arguments.join(",");
        let parse_character = || match value.as_bytes() {
            &[byte] if byte != b'\n' && byte != b'\r' => Ok(byte),
            _ => Err(SqlError::new(
                SqlState::FEATURE_NOT_SUPPORTED,
                format!("COPY {name} must be a single one-byte character other than a newline"),
            )),
        };
        let force = match (name.as_str(), is_input) {
            ("force_quote", false) => Some(Force::Quote),
            ("force_null", true) => Some(Force::Null),
            ("force_not_null", true) => Some(Force::NotNull),
            _ => None,
        };
        match name.as_str() {
            _ if let Some(force) = force
                && self.encoding == Encoding::Csv =>
            {
                self.forced_columns.push((force, arguments.clone()))
            }
            "header" if self.has_lines() && is_input && value == "match" => {
                (self.has_header, self.is_header_checked) = (true, true)
            }
            "on_conflict" if is_input && value == "update" => self.updates_existing_rows = true,
            "restore" if is_input && self.encoding == Encoding::Arrow => self.is_restore = true,
            // FREEZE is a hint to PostgreSQL's storage, without an effect on results.
            "format" | "freeze" => {}
            "encoding" if ["utf8", "utf-8"].contains(&value.to_ascii_lowercase().as_str()) => {}
            "delimiter" if self.has_lines() => self.delimiter = parse_character()?,
            "null" if self.has_lines() => self.null_text = value,
            "header" if self.has_lines() && value != "match" => {
                self.has_header = value.is_empty()
                    || parse_text(ColumnType::Boolean, &value)? == Value::Boolean(true);
            }
            "quote" if self.encoding == Encoding::Csv => self.quote = parse_character()?,
            "escape" if self.encoding == Encoding::Csv => self.escape = parse_character()?,
            _ => {
                return Err(SqlError::unsupported(format_args!(
                    "COPY option {name} {value} with this format"
                )));
            }
        }
        Ok(())
    }

    fn write_text_field(&self, text: &str, output: &mut Vec<u8>) {
        let is_special = |byte: u8| byte < b' ' || byte == b'\\' || byte == self.delimiter;
        if !text.bytes().any(is_special) {
            return output.extend_from_slice(text.as_bytes());
        }
        for byte in text.bytes() {
            match TEXT_ESCAPES.iter().find(|(control, _)| *control == byte) {
                Some(&(_, letter)) => output.extend([b'\\', letter]),
                None if byte == b'\\' || byte == self.delimiter => output.extend([b'\\', byte]),
                None => output.push(byte),
            }
        }
    }

    fn write_csv_field(&self, text: &str, is_quoted: bool, output: &mut Vec<u8>) {
        let is_special = |byte| [self.delimiter, self.quote, b'\n', b'\r'].contains(&byte);
        if !is_quoted && text != self.null_text && text != "\\." && !text.bytes().any(is_special) {
            return output.extend_from_slice(text.as_bytes());
        }
        output.push(self.quote);
        for byte in text.bytes() {
            output.extend((byte == self.quote || byte == self.escape).then_some(self.escape));
            output.push(byte);
        }
        output.push(self.quote);
    }
}

fn build_option_error(message: String) -> SqlError {
    SqlError::new(SqlState::INVALID_PARAMETER_VALUE, message)
}
