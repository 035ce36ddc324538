//! Decompressing and decoding a text file, and splitting it into blocks of whole records.

use std::io::{BufRead, BufReader, Read};

use encoding_rs::{Encoding, UTF_8};
use encoding_rs_io::DecodeReaderBytesBuilder;
use flate2::bufread::MultiGzDecoder;
use rumordb_types::{SqlError, SqlResult, SqlState};

use super::records::{Dialect, Record, RecordReader};
use crate::location::{FileReader, InputFile};
use crate::{FormatOptions, add_location};

const BLOCK_LENGTH: usize = if cfg!(test) { 256 } else { 2 << 20 };
const MAX_RECORD_LENGTH: usize = 32 << 20;
const GZIP_MAGIC_NUMBER: [u8; 2] = [0x1f, 0x8b];

/// Whole records.
#[derive(Debug)]
pub struct TextBlock {
    pub text: Vec<u8>,
    first_line: usize,
    /// The number of bytes of the file that were read for this block.
    pub file_byte_count: u64,
}

impl TextBlock {
    /// Returns the number of the file's line that contains `offset`.
    pub fn find_line(&self, offset: usize) -> usize {
        self.first_line + count_line_breaks(&self.text[..offset])
    }

    /// Returns the text, or fails if the file has a byte that is invalid in its `encoding`.
    pub fn decode_text(
        &self,
        encoding: Option<&'static Encoding>,
        options: &FormatOptions,
    ) -> SqlResult<&str> {
        let locate_error =
            |error, offset| add_location(error, format_args!("line {}", self.find_line(offset)));
        let text = std::str::from_utf8(&self.text).map_err(|error| {
            locate_error(
                build_encoding_error(&self.text[error.valid_up_to()..]),
                error.valid_up_to(),
            )
        })?;
        // The decoder of another encoding replaces the bytes that it cannot decode.
        if let Some(encoding) = encoding.filter(|_| !options.allow_lossy)
            && let Some(offset) = text.find(char::REPLACEMENT_CHARACTER)
        {
            let message = format!("invalid byte sequence for encoding \"{}\"", encoding.name());
            return Err(locate_error(
                SqlError::new(SqlState::CHARACTER_NOT_IN_REPERTOIRE, message)
                    .with_hint("To store the replacement character U+FFFD, pass --allow-lossy."),
                offset,
            ));
        }
        Ok(text)
    }
}

pub struct BlockReader {
    decoded: Box<dyn Read>,
    /// The encoding of the file, unless that is UTF-8.
    pub encoding: Option<&'static Encoding>,
    /// Shares its position with the handle that `decoded` reads.
    file: FileReader,
    file_position: u64,
    buffer: Vec<u8>,
    next_line: usize,
}

impl BlockReader {
    pub fn open(input: &InputFile, options: &FormatOptions) -> SqlResult<Self> {
        let file = input.open_reader()?;
        let mut raw = BufReader::new(file.clone());
        let is_gzip = raw.fill_buf()?.starts_with(&GZIP_MAGIC_NUMBER);
        let bytes: Box<dyn Read> =
            if is_gzip { Box::new(MultiGzDecoder::new(raw)) } else { Box::new(raw) };
        let mut bytes = BufReader::new(bytes);
        let marked_encoding =
            Encoding::for_bom(bytes.fill_buf().map_err(build_read_error)?).map(|mark| mark.0);
        let encoding = marked_encoding.or(options.encoding).filter(|&encoding| encoding != UTF_8);
        // UTF-8 passes through unchanged, so that the parser can report an invalid byte.
        let decoded = DecodeReaderBytesBuilder::new()
            .encoding(encoding)
            .utf8_passthru(true)
            .strip_bom(true)
            .build(bytes);
        Ok(Self {
            decoded: Box::new(decoded),
            encoding,
            file,
            file_position: 0,
            buffer: Vec::new(),
            next_line: 1,
        })
    }

    /// Returns the start of the text.
    pub fn peek_text(&mut self) -> SqlResult<&[u8]> {
        self.fill_buffer(BLOCK_LENGTH)?;
        Ok(&self.buffer)
    }

    pub fn skip_text(&mut self, length: usize) -> SqlResult<()> {
        self.fill_buffer(length)?;
        self.next_line += count_line_breaks(&std::mem::take(&mut self.buffer));
        Ok(())
    }

    /// Returns the next whole records of CSV.
    pub fn read_block(&mut self, dialect: Dialect) -> SqlResult<Option<TextBlock>> {
        self.split_block(|text| find_last_record(text, dialect))
    }

    /// Returns the next whole lines.
    pub fn read_lines(&mut self) -> SqlResult<Option<TextBlock>> {
        self.split_block(|text| {
            text.iter().rposition(|&byte| byte == b'\n').map_or(0, |index| index + 1)
        })
    }

    /// `find_end` returns the length of the whole records in a text.
    fn split_block(&mut self, find_end: impl Fn(&[u8]) -> usize) -> SqlResult<Option<TextBlock>> {
        let length = loop {
            let is_at_end = !self.fill_buffer(BLOCK_LENGTH.max(self.buffer.len()))?;
            match if is_at_end { self.buffer.len() } else { find_end(&self.buffer) } {
                0 if is_at_end => return Ok(None),
                0 if self.buffer.len() > MAX_RECORD_LENGTH => {
                    return Err(self.build_long_record_error());
                }
                0 => {}
                length => break length,
            }
        };
        let rest = self.buffer.split_off(length);
        let text = std::mem::replace(&mut self.buffer, rest);
        let first_line = self.next_line;
        self.next_line += count_line_breaks(&text);
        let previous_position =
            std::mem::replace(&mut self.file_position, self.file.get_position());
        Ok(Some(TextBlock {
            text,
            first_line,
            file_byte_count: self.file_position - previous_position,
        }))
    }

    /// Appends `length` bytes to the buffer. Returns false if the text has fewer.
    fn fill_buffer(&mut self, length: usize) -> SqlResult<bool> {
        self.buffer.reserve_exact(length);
        let read_count = self.decoded.by_ref().take(length as u64).read_to_end(&mut self.buffer);
        Ok(read_count.map_err(build_read_error)? == length)
    }

    fn build_long_record_error(&self) -> SqlError {
        let message =
            format!("line {}: the record is longer than {MAX_RECORD_LENGTH} bytes", self.next_line);
        SqlError::new(SqlState::BAD_COPY_FILE_FORMAT, message)
            .with_hint("A quoted field may lack its closing quote.")
    }
}

/// Returns the error for text that continues with `invalid_bytes`.
pub(super) fn build_encoding_error(invalid_bytes: &[u8]) -> SqlError {
    let message = format!(
        "invalid byte sequence for encoding \"UTF8\": {:#04x}",
        invalid_bytes.first().unwrap_or(&0)
    );
    SqlError::new(SqlState::CHARACTER_NOT_IN_REPERTOIRE, message).with_hint(
        "If the file is CSV in another encoding, name it, as in --encoding windows-1252.",
    )
}

fn build_read_error(error: std::io::Error) -> SqlError {
    let is_system_error =
        error.raw_os_error().is_some() || error.kind() == std::io::ErrorKind::Other;
    let state = if is_system_error { SqlState::IO_ERROR } else { SqlState::BAD_COPY_FILE_FORMAT };
    SqlError::new(state, format!("cannot read or decompress the file: {error}"))
}

/// Returns the position of the last record of `text`, which may be incomplete.
fn find_last_record(text: &[u8], dialect: Dialect) -> usize {
    if !text.contains(if dialect.is_copy_format() { &b'\\' } else { &b'"' })
        && let Some(index) = text.iter().rposition(|&byte| byte == b'\n')
    {
        return index + 1;
    }
    let (mut reader, mut record) = (RecordReader::new(text, dialect), Record::default());
    let mut last_offset = 0;
    while reader.read_record(&mut record) {
        last_offset = record.offset;
    }
    last_offset
}

/// Counts LF, CRLF and CR. `text` must not end between a CR and its LF.
pub fn count_line_breaks(text: &[u8]) -> usize {
    let Some(&last_byte) = text.last() else { return 0 };
    let pairs = text.iter().zip(&text[1..]);
    let count =
        pairs.filter(|&(&byte, &next)| (byte == b'\n') | (byte == b'\r') & (next != b'\n')).count();
    count + usize::from(b"\r\n".contains(&last_byte))
}
