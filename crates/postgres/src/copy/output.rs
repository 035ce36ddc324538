//! The header, the trailer and the text and CSV fields of `COPY TO`.

use rumordb_sql::{ResultColumn, TEXT_ESCAPES};
use rumordb_statement::{CopyFormat, Encoding, Force};

use super::binary;

/// Writes data with the options of one `COPY TO`.
#[derive(Clone)]
pub struct CopyWriter(pub CopyFormat);

impl CopyWriter {
    /// Returns the data that precedes the rows of a result with `columns`.
    pub fn build_header(&self, columns: &[ResultColumn]) -> Vec<u8> {
        let mut output = if self.0.has_lines() { Vec::new() } else { binary::HEADER.to_vec() };
        for (index, column) in columns.iter().enumerate().filter(|_| self.0.has_header) {
            self.write_field(Some(&column.name), None, index, columns.len(), &mut output);
        }
        output
    }

    /// Returns the data that follows the rows of a result.
    pub fn get_trailer(&self) -> &'static [u8] {
        if self.0.has_lines() { &[] } else { binary::TRAILER }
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
            None => output.extend_from_slice(self.0.null_text.as_bytes()),
            Some(text) if self.0.encoding == Encoding::Csv => self.write_csv_field(
                text,
                column_name.is_some_and(|name| self.0.is_forced(Force::Quote, name)),
                output,
            ),
            Some(text) => self.write_text_field(text, output),
        }
        output.push(if index + 1 < field_count { self.0.delimiter } else { b'\n' });
    }

    fn write_text_field(&self, text: &str, output: &mut Vec<u8>) {
        let is_special = |byte: u8| byte < b' ' || byte == b'\\' || byte == self.0.delimiter;
        if !text.bytes().any(is_special) {
            return output.extend_from_slice(text.as_bytes());
        }
        for byte in text.bytes() {
            match TEXT_ESCAPES.iter().find(|(control, _)| *control == byte) {
                Some(&(_, letter)) => output.extend([b'\\', letter]),
                None if byte == b'\\' || byte == self.0.delimiter => output.extend([b'\\', byte]),
                None => output.push(byte),
            }
        }
    }

    fn write_csv_field(&self, text: &str, is_quoted: bool, output: &mut Vec<u8>) {
        let is_special = |byte| [self.0.delimiter, self.0.quote, b'\n', b'\r'].contains(&byte);
        if !is_quoted && text != self.0.null_text && text != "\\." && !text.bytes().any(is_special)
        {
            return output.extend_from_slice(text.as_bytes());
        }
        output.push(self.0.quote);
        for byte in text.bytes() {
            output.extend((byte == self.0.quote || byte == self.0.escape).then_some(self.0.escape));
            output.push(byte);
        }
        output.push(self.0.quote);
    }
}
