//! Decodes the text and CSV formats of `COPY` by PostgreSQL's rules.
//!
//! A CSV library does not serve here: these rules distinguish a quoted empty string from NULL, let
//! quotes start in the middle of a field, and end the data at a line `\.`.

use std::sync::Arc;

use arrow::array::RecordBatch;
use bytes::Bytes;
use rumordb_sql::{ParsingGrowth, TimeZone, parse_text_in_zone, read_escape};
use rumordb_statement::limits::MAX_MESSAGE_BYTES;
use rumordb_statement::{
    ColumnMapping, CopyDecoder, CopyFormat, Encoding, Force, Row, add_location, check_column_value,
};
use rumordb_types::{SqlError, SqlResult, Value};

use super::{build_batches, build_format_error, check_pending_size};
use crate::values::decode_utf8;

const UNTERMINATED_QUOTE: &str = "unterminated CSV quoted field";

/// The state between two chunks.
pub(super) struct LineDecoder {
    mapping: Arc<ColumnMapping>,
    format: CopyFormat,
    zone: TimeZone,
    /// The data from the start of the first incomplete record.
    pending: Vec<u8>,
    /// The bytes of that record in which no end was found.
    scanned_length: usize,
    is_in_quotes: bool,
    /// The last byte of the first line's ending, once that is known.
    terminator: Option<u8>,
    /// The number of the line that the scan has reached.
    line_number: usize,
    has_ended: bool,
}

impl CopyDecoder for LineDecoder {
    fn decode_chunk(&mut self, chunk: Option<Bytes>) -> SqlResult<Vec<RecordBatch>> {
        let mut data = std::mem::take(&mut self.pending);
        match &chunk {
            Some(chunk) => data.extend_from_slice(chunk),
            None if data.is_empty() => {}
            None => data.push(self.terminator.unwrap_or(b'\n')),
        }
        let mut rows = Vec::new();
        let consumed_length = self
            .decode_records(&data, chunk.is_none(), &mut rows)
            .map_err(|error| self.locate_error(error))?;
        if chunk.is_none() && consumed_length < data.len() {
            let message = if self.is_in_quotes {
                UNTERMINATED_QUOTE
            } else {
                "backslash at the end of the data"
            };
            return Err(self.locate_error(build_format_error(message)));
        }
        data.drain(..consumed_length);
        self.pending = data;
        build_batches(&self.mapping, &rows)
    }
}

impl LineDecoder {
    pub(super) fn new(mapping: Arc<ColumnMapping>, format: CopyFormat, zone: TimeZone) -> Self {
        Self {
            mapping,
            format,
            zone,
            pending: Vec::new(),
            scanned_length: 0,
            is_in_quotes: false,
            terminator: None,
            line_number: 1,
            has_ended: false,
        }
    }

    fn locate_error(&self, error: SqlError) -> SqlError {
        add_location(
            error,
            format_args!("COPY {}, line {}", self.mapping.table.name, self.line_number),
        )
    }

    /// Appends the complete records of `data` to `rows`, and returns their length. With
    /// `is_unterminated`, the line ending of `data` is not part of the input.
    fn decode_records(
        &mut self,
        data: &[u8],
        is_unterminated: bool,
        rows: &mut Vec<Row>,
    ) -> SqlResult<usize> {
        let (mut rest, mut buffer, growth) = (data, Vec::new(), ParsingGrowth::default());
        while !self.has_ended {
            let Some(end) = self.find_record_end(rest) else {
                check_pending_size("line", rest.len(), MAX_MESSAGE_BYTES)?;
                return Ok(data.len() - rest.len());
            };
            let is_csv = self.format.encoding == Encoding::Csv;
            let record = match &rest[..end] {
                [record @ .., b'\r'] if is_csv || !ends_with_escape(record) => record,
                record => record,
            };
            let has_line_ending = !is_unterminated || record.len() < end;
            self.has_ended = record == b"\\." && (has_line_ending || !is_csv);
            if std::mem::take(&mut self.format.is_header_checked) {
                self.check_header(record, &mut buffer)?;
            }
            if !std::mem::take(&mut self.format.has_header) && !self.has_ended {
                let row = self.decode_record(record, &mut buffer)?;
                growth.add_values(&row, record.len())?;
                rows.push(row);
            }
            rest = &rest[end + 1..];
            self.line_number += 1;
        }
        Ok(data.len())
    }

    /// Returns the index of the newline that ends the first record of `data`.
    fn find_record_end(&mut self, data: &[u8]) -> Option<usize> {
        let CopyFormat { encoding, quote, escape, .. } = self.format;
        let (quote, escape) =
            if encoding == Encoding::Csv { (quote, escape) } else { (b'\\', b'\\') };
        let mut position = self.scanned_length;
        let terminator = self.terminator;
        let find_special = |data: &[u8]| match terminator {
            Some(terminator) => memchr::memchr3(terminator, quote, escape, data),
            None => data.iter().position(|byte| [b'\n', b'\r', quote, escape].contains(byte)),
        };
        while let Some(offset) = find_special(&data[position..]) {
            position += offset;
            let byte = data[position];
            if matches!(byte, b'\n' | b'\r') && !self.is_in_quotes {
                match (terminator, &data[position..]) {
                    (None, [b'\r']) => {
                        self.scanned_length = position;
                        return None;
                    }
                    (None, [b'\r', b'\n', ..]) => position += 1,
                    _ => {}
                }
                self.terminator = Some(data[position]);
                self.scanned_length = 0;
                return Some(position);
            }
            let is_escape = byte == escape
                && (encoding == Encoding::Text || (self.is_in_quotes && escape != quote));
            match data.get(position + 1) {
                None if is_escape => {
                    self.scanned_length = position;
                    return None;
                }
                Some(&next) if is_escape => {
                    position +=
                        usize::from(encoding == Encoding::Text || next == quote || next == escape);
                }
                _ if byte == b'\n' => self.line_number += 1,
                _ => self.is_in_quotes ^= byte == quote,
            }
            position += 1;
        }
        self.scanned_length = data.len();
        None
    }

    fn check_header(&self, record: &[u8], buffer: &mut Vec<u8>) -> SqlResult<()> {
        let (mut rest, mut names) = (Some(record), Vec::new());
        while let Some(data) = rest.filter(|_| names.len() <= self.mapping.targets.len()) {
            let (field, length) = self.read_field(data, buffer)?;
            names.push(decode_utf8(field)?.to_owned());
            rest = data.get(length + 1..);
        }
        let columns = &self.mapping.table.schema.columns;
        let expected: Vec<_> =
            self.mapping.targets.iter().map(|&index| &*columns[index].name).collect();
        if names == expected {
            return Ok(());
        }
        Err(build_format_error(format!(
            "the header has the columns {names:?}, expected {expected:?}"
        )))
    }

    fn decode_record(&self, record: &[u8], buffer: &mut Vec<u8>) -> SqlResult<Row> {
        let schema = &self.mapping.table.schema;
        let mut rest = Some(record);
        let mut row = Vec::with_capacity(self.mapping.targets.len());
        for &column in &self.mapping.targets {
            let definition = &schema.columns[column];
            let data = rest.ok_or_else(|| {
                build_format_error(format!("missing data for column \"{}\"", definition.name))
            })?;
            let (field, length) = self.read_field(data, buffer)?;
            rest = data.get(length + 1..);
            let (null_text, name) = (self.format.null_text.as_bytes(), &definition.name);
            let is_null = if data[..length] == *null_text {
                !self.format.is_forced(Force::NotNull, name)
            } else {
                field == null_text && self.format.is_forced(Force::Null, name)
            };
            let value = if is_null {
                Ok(Value::Null)
            } else {
                decode_utf8(field)
                    .and_then(|text| parse_text_in_zone(definition.column_type, text, self.zone))
            };
            row.push(check_column_value(schema, column, value)?);
        }
        match rest {
            None => Ok(row),
            Some(_) => Err(build_format_error("extra data after last expected column")),
        }
    }

    /// Returns the content of the first field of `data`, and the length that it has there.
    fn read_field<'a>(
        &self,
        data: &'a [u8],
        buffer: &'a mut Vec<u8>,
    ) -> SqlResult<(&'a [u8], usize)> {
        let CopyFormat { encoding, delimiter, quote, .. } = self.format;
        let special = if encoding == Encoding::Csv { quote } else { b'\\' };
        let (other_ending, ending_name) = match self.terminator {
            Some(b'\r') => (b'\n', "newline"),
            _ => (b'\r', "carriage return"),
        };
        let mut rest = data;
        buffer.clear();
        loop {
            let length =
                memchr::memchr3(delimiter, special, other_ending, rest).unwrap_or(rest.len());
            let is_end = rest.get(length).is_none_or(|&byte| byte == delimiter);
            if is_end && rest.len() == data.len() {
                return Ok((&data[..length], length));
            }
            buffer.extend_from_slice(&rest[..length]);
            if is_end {
                return Ok((buffer, data.len() - rest.len() + length));
            } else if rest[length] == other_ending {
                return Err(build_format_error(format!("literal {ending_name} found in data")));
            }
            rest = &rest[length + 1..];
            match encoding {
                Encoding::Csv => self.read_quoted_part(&mut rest, buffer)?,
                // PostgreSQL 15 discards all further lines if the marker ends this one.
                _ if rest.starts_with(b".") => {
                    return Err(build_format_error("the end marker \"\\.\" needs its own line"));
                }
                _ => buffer.extend(read_escape(&mut rest)),
            }
        }
    }

    /// Consumes what follows an opening quote, up to and including the closing one.
    fn read_quoted_part(&self, rest: &mut &[u8], buffer: &mut Vec<u8>) -> SqlResult<()> {
        let CopyFormat { quote, escape, .. } = self.format;
        loop {
            let length = memchr::memchr2(quote, escape, rest)
                .ok_or_else(|| build_format_error(UNTERMINATED_QUOTE))?;
            buffer.extend_from_slice(&rest[..length]);
            let byte = rest[length];
            *rest = &rest[length + 1..];
            match rest.first() {
                Some(&next) if byte == escape && (next == quote || next == escape) => {
                    buffer.extend(rest.split_off_first())
                }
                _ if byte == quote => return Ok(()),
                _ => buffer.push(byte),
            }
        }
    }
}

/// Returns whether `data`, in the text format, ends with a backslash that escapes the next byte.
fn ends_with_escape(data: &[u8]) -> bool {
    data.iter().rev().take_while(|&&byte| byte == b'\\').count() % 2 == 1
}
