//! The options of `COPY`.

use itertools::Itertools;
use rumordb_sql::{ResultColumn, parse_text};
use rumordb_types::{ColumnType, SqlError, SqlResult, SqlState, Value};

use crate::parser::CopyOption;

/// The value of the option `FORMAT`.
#[derive(Clone, Copy, PartialEq)]
pub enum Encoding {
    /// Lines of delimited fields with backslash escapes.
    Text,
    /// Lines of delimited and quoted fields.
    Csv,
    /// PostgreSQL's binary format.
    Binary,
    /// An Arrow IPC stream.
    Arrow,
}

/// The options `FORCE_QUOTE`, `FORCE_NULL` and `FORCE_NOT_NULL`.
#[derive(Clone, Copy, PartialEq)]
pub enum Force {
    /// Quotes each output value that is not NULL.
    Quote,
    /// Reads a quoted null text as NULL.
    Null,
    /// Reads an unquoted null text as a string.
    NotNull,
}

/// The options of one `COPY`.
#[derive(Clone)]
pub struct CopyFormat {
    /// The option `FORMAT`.
    pub encoding: Encoding,
    /// The byte between two fields.
    pub delimiter: u8,
    /// The field that stands for NULL.
    pub null_text: String,
    /// The byte around a quoted CSV field.
    pub quote: u8,
    /// The byte that precedes a quote or itself within a quoted CSV field.
    pub escape: u8,
    /// Whether the first line is a header.
    pub has_header: bool,
    /// Whether the header must have the names of the columns.
    pub is_header_checked: bool,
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

    /// Returns whether the option `force` names the column `column_name`.
    pub fn is_forced(&self, force: Force, column_name: &str) -> bool {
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
}

fn build_option_error(message: String) -> SqlError {
    SqlError::new(SqlState::INVALID_PARAMETER_VALUE, message)
}
