//! Decodes PostgreSQL's binary format of `COPY`.
//!
//! After a header, each row is a field count and, for each field, a length and a binary value. A
//! field count of -1 ends the data.

use std::sync::Arc;

use arrow::array::RecordBatch;
use bytes::{Buf, Bytes};
use rumordb_sql::{ParsingGrowth, TimeZone};
use rumordb_statement::limits::MAX_MESSAGE_BYTES;
use rumordb_statement::{ColumnMapping, CopyDecoder, Row, add_location, check_column_value};
use rumordb_types::{SqlResult, Value};

use super::{build_batches, build_format_error, check_pending_size};
use crate::values::decode_binary;

/// The signature, no flags and no header extension.
pub(super) const HEADER: &[u8] = b"PGCOPY\n\xff\r\n\0\0\0\0\0\0\0\0\0";
pub(super) const TRAILER: &[u8] = b"\xff\xff";

/// The state between two chunks.
pub(super) struct BinaryDecoder {
    mapping: Arc<ColumnMapping>,
    pending: Vec<u8>,
    has_read_header: bool,
    row_count: usize,
}

impl CopyDecoder for BinaryDecoder {
    fn decode_chunk(&mut self, chunk: Option<Bytes>) -> SqlResult<Vec<RecordBatch>> {
        let rows = match chunk {
            Some(chunk) => self.decode_rows(&chunk),
            None if self.has_read_header && [TRAILER, &[]].contains(&self.pending.as_slice()) => {
                Ok(Vec::new())
            }
            None => {
                Err(build_format_error("binary COPY data is truncated, or continues after its end"))
            }
        };
        let location = format!("COPY {}, line {}", self.mapping.table.name, self.row_count + 1);
        build_batches(&self.mapping, &rows.map_err(|error| add_location(error, location))?)
    }
}

impl BinaryDecoder {
    pub(super) fn new(mapping: Arc<ColumnMapping>) -> Self {
        Self { mapping, pending: Vec::new(), has_read_header: false, row_count: 0 }
    }

    fn decode_rows(&mut self, chunk: &[u8]) -> SqlResult<Vec<Row>> {
        self.pending.extend_from_slice(chunk);
        let (mut rest, mut rows) = (self.pending.as_slice(), Vec::new());
        if !self.has_read_header && rest.len() >= HEADER.len() {
            rest = rest
                .strip_prefix(HEADER)
                .ok_or_else(|| build_format_error("COPY file signature not recognized"))?;
            self.has_read_header = true;
        }
        let growth = ParsingGrowth::default();
        while self.has_read_header
            && !rest.starts_with(TRAILER)
            && let Some(fields) = split_row(&mut rest)
        {
            let row = self.decode_row(&fields)?;
            growth.add_values(&row, fields.iter().flatten().map(|field| field.len()).sum())?;
            rows.push(row);
            self.row_count += 1;
        }
        check_pending_size("row", rest.len(), MAX_MESSAGE_BYTES)?;
        self.pending.drain(..self.pending.len() - rest.len());
        Ok(rows)
    }

    fn decode_row(&self, fields: &[Option<&[u8]>]) -> SqlResult<Row> {
        let ColumnMapping { table, targets, .. } = &*self.mapping;
        if fields.len() != targets.len() {
            let message =
                format!("row field count is {}, expected {}", fields.len(), targets.len());
            return Err(build_format_error(message));
        }
        let decode_field = |(&column, field): (&usize, &Option<&[u8]>)| {
            let column_type = table.schema.columns[column].column_type;
            let value = field.map(|bytes| {
                decode_binary(column_type, bytes)?.assign_to_type(column_type, TimeZone::UTC)
            });
            check_column_value(&table.schema, column, value.unwrap_or(Ok(Value::Null)))
        };
        targets.iter().zip(fields).map(decode_field).collect()
    }
}

/// Consumes one row and returns its fields, or consumes nothing if it is incomplete.
fn split_row<'a>(data: &mut &'a [u8]) -> Option<Vec<Option<&'a [u8]>>> {
    let mut rest = *data;
    let field_count = rest.try_get_u16().ok()?;
    let split_field = |_| match usize::try_from(rest.try_get_i32().ok()?) {
        Ok(length) => rest.split_off(..length).map(Some),
        Err(_) => Some(None),
    };
    let fields = (0..field_count).map(split_field).collect::<Option<_>>()?;
    *data = rest;
    Some(fields)
}
