//! Records and fields. `csv_core` parses those of CSV; this module adds what its callers cannot see
//! otherwise: whether a field was quoted, and whether its quotes are well-formed.

use csv_core::{ReadFieldResult, Reader, ReaderBuilder};
use rumordb_sql::read_escape;
use rumordb_types::{SqlError, SqlResult, SqlState};

use super::blocks::build_encoding_error;

use crate::{Escape, FormatOptions, TextDialect};

/// NULL in the text format of `COPY`.
pub const COPY_NULL_TEXT: &str = "\\N";

#[derive(Clone, Copy, Debug)]
pub struct Dialect {
    pub delimiter: u8,
    /// True if a space follows each delimiter.
    pub skips_initial_spaces: bool,
    /// False if the file can be the output of `COPY`, whose spaces all belong to values.
    pub may_have_initial_spaces: bool,
    escape: Option<Escape>,
    /// The dialect that an option or a quoted header implies. Without one, the file is read as CSV.
    pub declared: Option<TextDialect>,
}

impl Dialect {
    pub fn new(delimiter: u8, options: &FormatOptions) -> Self {
        let has_csv_option = options.escape.is_some() || options.quoted_empty.is_some();
        let declared = options.dialect.or(has_csv_option.then_some(TextDialect::Csv));
        let may_be_copy_output = declared
            .map_or(delimiter == b'\t' && options.no_header, |dialect| {
                dialect == TextDialect::Copy
            });
        Self {
            delimiter,
            skips_initial_spaces: false,
            may_have_initial_spaces: !may_be_copy_output,
            escape: options.escape.filter(|_| declared == Some(TextDialect::Csv)),
            declared,
        }
    }

    /// Returns whether this is the text format of `COPY`.
    pub fn is_copy_format(self) -> bool {
        self.declared == Some(TextDialect::Copy)
    }

    fn has_quoting(self) -> bool {
        matches!(self.declared, None | Some(TextDialect::Csv))
    }

    pub fn declare_csv(self) -> Self {
        Self { declared: Some(TextDialect::Csv), ..self }
    }

    pub fn skip_initial_spaces(self) -> Self {
        Self { skips_initial_spaces: true, ..self }
    }
}

#[derive(Clone, Copy)]
enum QuoteError {
    Unterminated,
    /// A quote inside a quoted field is not escaped.
    Unescaped,
    /// A backslash precedes a quote, and no option says whether it is an escape character.
    AmbiguousBackslash,
    /// In the text format of `COPY`, a backslash ends the text or precedes a point.
    InvalidEscape,
}

/// A reusable buffer for one record.
#[derive(Default)]
pub struct Record {
    /// The position of the record in the text.
    pub offset: usize,
    values: Vec<u8>,
    /// The end of each field in `values`, and whether it was quoted or had an escape sequence.
    field_ends: Vec<(usize, bool)>,
    quote_error: Option<QuoteError>,
}

/// The fields of a well-formed record.
pub struct Fields<'a> {
    values: &'a str,
    field_ends: &'a [(usize, bool)],
}

pub struct RecordReader<'a> {
    reader: Reader,
    dialect: Dialect,
    text: &'a [u8],
    position: usize,
}

impl<'a> RecordReader<'a> {
    pub fn new(text: &'a [u8], dialect: Dialect) -> Self {
        let escape = (dialect.escape == Some(Escape::Backslash)).then_some(b'\\');
        let mut reader = ReaderBuilder::new()
            .delimiter(dialect.delimiter)
            .escape(escape)
            .quoting(dialect.has_quoting())
            .build();
        // The first read would strip U+FEFF as a byte-order mark, which `text` no longer has. This one consumes nothing.
        reader.read_field(b"\n", &mut []);
        Self { reader, dialect, text, position: 0 }
    }

    /// Returns the length of the text that has been read.
    pub fn get_position(&self) -> usize {
        self.position
    }

    /// Reads the next record that is not an empty line. Returns false at the end of the text.
    pub fn read_record(&mut self, record: &mut Record) -> bool {
        self.skip_bytes(b"\r\n");
        (record.offset, record.quote_error) = (self.position, None);
        record.field_ends.clear();
        if self.position == self.text.len() {
            return false;
        }
        if self.dialect.is_copy_format() {
            self.read_copy_record(record);
            return true;
        }
        let mut length = 0;
        loop {
            if self.dialect.skips_initial_spaces && !record.field_ends.is_empty() {
                self.skip_bytes(b" ");
            }
            let (start, value_start) = (self.position, length);
            let is_last = self.read_field(&mut record.values, &mut length);
            let raw_field = &self.text[start..self.position];
            let is_quoted = self.dialect.has_quoting() && raw_field.starts_with(b"\"");
            if self.dialect.has_quoting() {
                record.quote_error =
                    record.quote_error.or_else(|| self.find_quote_error(raw_field));
            }
            if self.dialect.escape == Some(Escape::Backslash) && raw_field.contains(&b'\\') {
                // `csv_core` ignores escapes outside quotes, and drops the backslash of `\n` inside.
                let escaped =
                    self.strip_quotes(raw_field).unwrap_or(&record.values[value_start..length]);
                let value = remove_backslash_escapes(escaped);
                length = value_start + value.len();
                record.values.splice(value_start.., value);
            }
            record.field_ends.push((length, is_quoted));
            if is_last {
                return true;
            }
        }
    }

    /// Reads a record in the text format of `COPY`. A field `\N` keeps that text.
    fn read_copy_record(&mut self, record: &mut Record) {
        let separators = [self.dialect.delimiter, b'\r', b'\n'];
        let (mut rest, mut has_escape) = (&self.text[self.position..], false);
        record.values.clear();
        loop {
            let field_start = record.field_ends.last().map_or(0, |field| field.0);
            match rest.split_off_first() {
                Some(b'\\')
                    if record.values.len() == field_start
                        && rest.starts_with(b"N")
                        && rest.get(1).is_none_or(|byte| separators.contains(byte)) =>
                {
                    record.values.push(b'\\')
                }
                Some(b'\\') => {
                    let is_end_marker = rest.starts_with(b".");
                    match read_escape(&mut rest).filter(|_| !is_end_marker) {
                        Some(byte) => record.values.push(byte),
                        None => record.quote_error = Some(QuoteError::InvalidEscape),
                    }
                    has_escape = true;
                }
                Some(byte) if !separators.contains(byte) => record.values.push(*byte),
                separator => {
                    record.field_ends.push((record.values.len(), std::mem::take(&mut has_escape)));
                    if separator != Some(&self.dialect.delimiter) {
                        break;
                    }
                }
            }
        }
        self.position = self.text.len() - rest.len();
    }

    /// Writes a field to `values` at `length`, and returns true if it ends the record.
    fn read_field(&mut self, values: &mut Vec<u8>, length: &mut usize) -> bool {
        loop {
            let (result, read_count, written_count) =
                self.reader.read_field(&self.text[self.position..], &mut values[*length..]);
            self.position += read_count;
            *length += written_count;
            match result {
                ReadFieldResult::InputEmpty => {}
                ReadFieldResult::OutputFull => values.resize(2 * values.len() + 1024, 0),
                ReadFieldResult::Field { record_end } => return record_end,
                ReadFieldResult::End => return true,
            }
        }
    }

    /// Returns the text between the outer quotes of `raw_field`, if it has both.
    fn strip_quotes<'b>(&self, raw_field: &'b [u8]) -> Option<&'b [u8]> {
        let field = raw_field.strip_suffix(&[self.dialect.delimiter]).unwrap_or(raw_field);
        field.trim_ascii_end().strip_prefix(b"\"")?.strip_suffix(b"\"")
    }

    fn find_quote_error(&self, raw_field: &[u8]) -> Option<QuoteError> {
        let escape = if self.dialect.escape == Some(Escape::Backslash) { b'\\' } else { b'"' };
        let error = match raw_field.iter().position(|&byte| byte == b'"')? {
            0 => match self.strip_quotes(raw_field) {
                Some(text) if are_quotes_escaped(text, escape) => return None,
                Some(_) => Some(QuoteError::Unescaped),
                None => Some(QuoteError::Unterminated),
            },
            _ => None,
        };
        let is_ambiguous =
            self.dialect.escape.is_none() && raw_field.windows(2).any(|pair| pair == b"\\\"");
        is_ambiguous.then_some(QuoteError::AmbiguousBackslash).or(error)
    }

    fn skip_bytes(&mut self, skipped: &[u8]) {
        self.position +=
            self.text[self.position..].iter().take_while(|byte| skipped.contains(byte)).count();
    }
}

/// Returns whether `escape` precedes each quote of `text`, and does not escape the closing one.
fn are_quotes_escaped(text: &[u8], escape: u8) -> bool {
    let mut bytes = text.iter();
    while let Some(&byte) = bytes.find(|&&byte| byte == escape || byte == b'"') {
        if byte != escape || bytes.next().is_none_or(|&next| escape == b'"' && next != b'"') {
            return false;
        }
    }
    true
}

/// Replaces `\"` and `\\` by their second character. As in `COPY`, other backslashes remain.
fn remove_backslash_escapes(text: &[u8]) -> Vec<u8> {
    let (mut bytes, mut value) = (text.iter().copied().peekable(), Vec::new());
    while let Some(byte) = bytes.next() {
        value.push(bytes.next_if(|next| byte == b'\\' && b"\\\"".contains(next)).unwrap_or(byte));
    }
    value
}

impl QuoteError {
    fn build_sql_error(self) -> SqlError {
        const QUOTING_HINT: &str = "A field that starts with a double quote must end with one, and double those inside it. \
             If quotes are ordinary characters, pass --dialect unquoted, or --dialect copy for the text format of COPY.";
        let (message, hint) = match self {
            Self::Unterminated => ("unterminated CSV quoted field", QUOTING_HINT),
            Self::Unescaped => ("a quote inside a CSV quoted field is not escaped", QUOTING_HINT),
            Self::AmbiguousBackslash => (
                "a backslash precedes a double quote, and may be an escape character",
                "If \\\" means a quote, pass --escape backslash. Otherwise pass --escape quote, \
                 or --dialect copy for the text format of COPY.",
            ),
            Self::InvalidEscape => (
                "a backslash ends the file or starts the end marker \\.",
                "Remove the end marker. A backslash in a value is written as \\\\.",
            ),
        };
        SqlError::new(SqlState::BAD_COPY_FILE_FORMAT, message).with_hint(hint)
    }
}

impl Record {
    pub fn get_fields(&self) -> SqlResult<Fields<'_>> {
        if let Some(error) = self.quote_error {
            return Err(error.build_sql_error());
        }
        let values = &self.values[..self.field_ends.last().map_or(0, |field| field.0)];
        let values = std::str::from_utf8(values)
            .map_err(|error| build_encoding_error(&values[error.valid_up_to()..]))?;
        // An escape sequence can be a part of a character whose other bytes are in the next field.
        if let Some(&(end, _)) =
            self.field_ends.iter().find(|field| !values.is_char_boundary(field.0))
        {
            return Err(build_encoding_error(&values.as_bytes()[end..]));
        }
        Ok(Fields { values, field_ends: &self.field_ends })
    }
}

impl Fields<'_> {
    pub fn get_count(&self) -> usize {
        self.field_ends.len()
    }

    /// Returns the value of a field, and whether it was quoted.
    pub fn get_field(&self, index: usize) -> (&str, bool) {
        let start = index.checked_sub(1).map_or(0, |previous| self.field_ends[previous].0);
        let (end, is_quoted) = self.field_ends[index];
        (self.values.get(start..end).unwrap_or_default(), is_quoted)
    }

    pub fn has_quoted_field(&self) -> bool {
        self.field_ends.iter().any(|field| field.1)
    }

    /// Returns true if no field has a value. A single quoted field is a value.
    pub fn are_all_blank(&self) -> bool {
        self.values.trim_ascii_start().is_empty() && !matches!(self.field_ends, [(_, true)])
    }
}
