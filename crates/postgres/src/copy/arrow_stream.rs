//! Decodes `COPY ... (FORMAT arrow)`: an Arrow IPC stream with one field for each listed column.
//!
//! Each message is a continuation marker, the length of its metadata, the metadata and a body.
//! Arrow's decoder allocates what the metadata declares, so that is checked before the decoder
//! sees it: the memory of a batch must be proportional to the bytes that the client has sent,
//! or be free.

use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::buffer::Buffer;
use arrow::datatypes::{DataType, Field};
use arrow::ipc::reader::StreamDecoder;
use bytes::Bytes;
use rumordb_sql::{assign_array, check_allocation, find_invalid_value};
use rumordb_statement::limits::{MAX_MESSAGE_BYTES, MAX_TRANSACTION_BYTES};
use rumordb_statement::{ColumnMapping, CopyDecoder, refuse_features};
use rumordb_types::{SqlError, SqlResult, SqlState};

use super::arrow_sizes::{FIXED_VALUE_BYTES, split_shared_rows};
use super::{build_format_error, check_pending_size};

const CONTINUATION_MARKER: [u8; 4] = [0xff; 4];
/// The marker and the length of the metadata.
const PREFIX_BYTES: usize = 8;

/// The state between two chunks.
pub(super) struct ArrowDecoder {
    mapping: Arc<ColumnMapping>,
    /// A restore keeps each value that its source had stored.
    is_restore: bool,
    decoder: StreamDecoder,
    /// The part of the next message's prefix and metadata that has arrived.
    header: Vec<u8>,
    /// The bytes of the current message's body that have not arrived.
    remaining_body_bytes: usize,
    max_body_bytes: usize,
}

impl CopyDecoder for ArrowDecoder {
    fn decode_chunk(&mut self, chunk: Option<Bytes>) -> SqlResult<Vec<RecordBatch>> {
        let Some(chunk) = chunk else {
            return self.decoder.finish().map(|()| Vec::new()).map_err(build_stream_error);
        };
        self.check_headers(&chunk)?;
        let (mut buffer, mut batches) = (Buffer::from(chunk), Vec::new());
        while let Some(batch) = self.decoder.decode(&mut buffer).map_err(build_stream_error)? {
            let (field_count, expected_count) = (batch.num_columns(), self.mapping.targets.len());
            if field_count != expected_count {
                return Err(build_stream_error(format!(
                    "{field_count} fields, expected {expected_count}"
                )));
            }
            let is_union = |field: &Field| matches!(field.data_type(), DataType::Union(..));
            let has_union = batch.schema_ref().flattened_fields().into_iter().any(is_union);
            refuse_features(&[(has_union, "an Arrow stream with unions")])?;
            for part in split_shared_rows(batch)? {
                if !self.is_restore {
                    self.check_values(&part)?;
                }
                batches.push(part);
            }
        }
        Ok(batches)
    }

    fn get_max_batch_size(&self) -> usize {
        self.max_body_bytes
    }
}

impl ArrowDecoder {
    pub(super) fn new(mapping: Arc<ColumnMapping>, is_restore: bool) -> Self {
        Self {
            mapping,
            is_restore,
            decoder: StreamDecoder::new(),
            header: Vec::new(),
            remaining_body_bytes: 0,
            max_body_bytes: 0,
        }
    }

    /// Fails at a value that the text and binary formats refuse too.
    fn check_values(&self, batch: &RecordBatch) -> SqlResult<()> {
        for (&index, array) in self.mapping.targets.iter().zip(batch.columns()) {
            let column = &self.mapping.table.schema.columns[index];
            // The insert reports an error of the conversion, with its row.
            let Ok(array) = assign_array(array, column.column_type) else { continue };
            if find_invalid_value(&array).is_some() {
                let state = match array.data_type().is_string() {
                    true => SqlState::CHARACTER_NOT_IN_REPERTOIRE,
                    false => SqlState::DATETIME_FIELD_OVERFLOW,
                };
                let (name, column_type) = (&column.name, column.column_type);
                let message =
                    format!("a value for column \"{name}\" is invalid for type {column_type}");
                return Err(SqlError::new(state, message));
            }
        }
        Ok(())
    }

    /// Checks the metadata of each message that `data` completes.
    fn check_headers(&mut self, mut data: &[u8]) -> SqlResult<()> {
        while !data.is_empty() {
            let body_length = self.remaining_body_bytes.min(data.len());
            self.remaining_body_bytes -= body_length;
            data = &data[body_length..];
            let header_length = (self.get_header_length()? - self.header.len()).min(data.len());
            self.header.extend_from_slice(&data[..header_length]);
            data = &data[header_length..];
            if self.header.len() == self.get_header_length()? {
                self.remaining_body_bytes = check_metadata(&self.header[PREFIX_BYTES..])?;
                self.max_body_bytes = self.max_body_bytes.max(self.remaining_body_bytes);
                self.header.clear();
            }
        }
        Ok(())
    }

    /// Returns the length of the prefix and, once the prefix has arrived, of the metadata.
    fn get_header_length(&self) -> SqlResult<usize> {
        let metadata_length = match self.header.as_chunks().0 {
            [] | [CONTINUATION_MARKER] => 0,
            [CONTINUATION_MARKER, length, ..] => u32::from_le_bytes(*length) as usize,
            _ => return Err(build_stream_error("a message does not start with 0xffffffff")),
        };
        check_pending_size("header", metadata_length, MAX_MESSAGE_BYTES)?;
        Ok(PREFIX_BYTES + metadata_length)
    }
}

/// Returns the length of the body of the message with `metadata`, which is empty at the end.
fn check_metadata(metadata: &[u8]) -> SqlResult<usize> {
    if metadata.is_empty() {
        return Ok(0);
    }
    let message = arrow::ipc::root_as_message(metadata).map_err(build_stream_error)?;
    let (batch, body_length) = (message.header_as_record_batch(), message.bodyLength() as usize);
    check_pending_size("batch", body_length, MAX_TRANSACTION_BYTES)?;
    refuse_features(&[
        (batch.is_some_and(|batch| batch.compression().is_some()), "a compressed Arrow stream"),
        (message.header_as_dictionary_batch().is_some(), "an Arrow stream with dictionaries"),
    ])?;
    let Some(batch) = batch else { return Ok(body_length) };
    // Each column and each list of elements has a node.
    let (mut row_count, mut null_count) = (batch.length() as usize, 0_usize);
    for node in batch.nodes().into_iter().flatten() {
        let length = node.length() as usize;
        // Values of the type Null have no bytes until their conversion.
        if node.null_count() == node.length() && length > 8 * body_length {
            null_count = null_count.saturating_add(length);
        } else {
            row_count = row_count.max(length);
        }
    }
    if row_count > 8 * body_length {
        return Err(build_stream_error(format!("{row_count} rows in {body_length} bytes")));
    }
    check_allocation(null_count.saturating_mul(FIXED_VALUE_BYTES))?;
    let buffer_lengths =
        batch.buffers().into_iter().flatten().map(|buffer| buffer.length() as usize);
    if buffer_lengths.fold(0, usize::saturating_add) > body_length {
        return Err(build_stream_error(format!(
            "buffers overlap in a body of {body_length} bytes"
        )));
    }
    Ok(body_length)
}

fn build_stream_error(cause: impl std::fmt::Display) -> SqlError {
    build_format_error(format!("invalid Arrow stream in COPY data: {cause}"))
}
