//! Encodes result batches as `DataRow` or `CopyData` messages.

use arrow::array::{Array, ArrayRef, AsArray, Int64Array, ListArray, RecordBatch};
use bytes::{BufMut, Bytes};
use rumordb_sql::{PgType, ResultColumn, TextColumn, TimeZone, assign_array};
use rumordb_statement::{TypeFamily, get_type_family};
use rumordb_types::array::read_value;
use rumordb_types::{ColumnType, SqlError, SqlResult, SqlState};

use super::Format;
use super::binary::encode_binary;
use super::catalog_types::encode_catalog_texts;
use super::numeric::encode_numeric;
use crate::copy::CopyWriter;

/// Complete protocol messages, one for each row.
#[derive(Default)]
pub struct EncodedRows {
    pub messages: Bytes,
    pub row_count: usize,
}

/// The encoding of one result.
pub struct RowEncoder {
    columns: Vec<(ResultColumn, Format)>,
    /// The format of the lines of `COPY TO`, or `None` for ordinary rows.
    copy_format: Option<CopyWriter>,
    zone: TimeZone,
}

/// One column of a batch, prepared for its format.
enum CellEncoder {
    /// The text form, which is also the binary form of the character types.
    Text(TextColumn),
    BinaryNumeric(TextColumn),
    Binary(ColumnType, ArrayRef),
    BinaryOid(Int64Array),
    /// Lists with the lower bound 0, and their text forms without the bounds.
    ZeroBasedText(ListArray, TextColumn),
    /// Lists, with the OID of the element type, the lower bound, and the encoder of all their elements.
    BinaryArray(ListArray, u32, u32, Box<CellEncoder>),
}

impl RowEncoder {
    /// Returns the encoder of the simple protocol.
    pub fn for_text(columns: &[ResultColumn], zone: TimeZone) -> Self {
        let columns = columns.iter().map(|column| (column.clone(), Format::Text)).collect();
        Self { columns, copy_format: None, zone }
    }

    /// Returns the encoder of `COPY TO`.
    pub fn for_copy(columns: &[ResultColumn], format: CopyWriter, zone: TimeZone) -> Self {
        let value_format = if format.0.has_lines() { Format::Text } else { Format::Binary };
        let columns = columns.iter().map(|column| (column.clone(), value_format)).collect();
        Self { columns, copy_format: Some(format), zone }
    }

    /// Returns the encoder of a result with `actual` columns, whose client expects `described` ones.
    pub fn for_portal(
        described: &[ResultColumn],
        actual: &[ResultColumn],
        formats: &[Format],
        zone: TimeZone,
    ) -> SqlResult<Self> {
        let choose_type = |(described, actual): (&ResultColumn, &ResultColumn)| {
            let is_array = |column: &ResultColumn| column.find_element_type().is_some();
            let families = [described, actual].map(|column| get_type_family(column.column_type));
            let is_compatible = described.type_oid == actual.type_oid
                || is_array(described) == is_array(actual)
                    && (described.column_type == actual.column_type
                        || families == [TypeFamily::Character; 2]);
            is_compatible.then(|| ResultColumn { type_oid: described.type_oid, ..actual.clone() })
        };
        let types: Option<Vec<_>> = described.iter().zip(actual).map(choose_type).collect();
        let types = types
            .filter(|_| described.len() == actual.len() && formats.len() == actual.len())
            .ok_or_else(|| {
                SqlError::new(SqlState::FEATURE_NOT_SUPPORTED, super::CHANGED_RESULT_TYPE_MESSAGE)
            })?;
        Ok(Self {
            columns: types.into_iter().zip(formats.iter().copied()).collect(),
            copy_format: None,
            zone,
        })
    }

    /// Encodes all rows of `batch`.
    pub fn encode_batch(&self, batch: &RecordBatch) -> SqlResult<EncodedRows> {
        let cells = self.columns.iter().zip(batch.columns());
        let cells = cells
            .map(|((column, format), array)| CellEncoder::new(array, column, *format, self.zone));
        let cells = cells.collect::<SqlResult<Vec<_>>>()?;
        let mut output = Vec::with_capacity(batch.num_rows() * (8 + 12 * cells.len()));
        let mut text = String::new();
        for row in 0..batch.num_rows() {
            let start =
                start_message(if self.copy_format.is_some() { b'd' } else { b'D' }, &mut output);
            if let Some(format) = self.copy_format.as_ref().filter(|format| format.0.has_lines()) {
                for (index, cell) in cells.iter().enumerate() {
                    format.write_field(
                        cell.format_text(row, &mut text),
                        Some(&self.columns[index].0.name),
                        index,
                        cells.len(),
                        &mut output,
                    );
                }
            } else {
                output.put_u16(cells.len() as u16);
                cells.iter().try_for_each(|cell| cell.write_field(row, &mut text, &mut output))?;
            }
            finish_message(start, &mut output);
        }
        Ok(EncodedRows { messages: output.into(), row_count: batch.num_rows() })
    }
}

impl CellEncoder {
    fn new(
        array: &ArrayRef,
        column: &ResultColumn,
        format: Format,
        zone: TimeZone,
    ) -> SqlResult<Self> {
        let column_type = column.column_type;
        if let ColumnType::Array(element) = column_type {
            let column = ResultColumn { column_type: element.to_column_type(), ..column.clone() };
            let list_type =
                arrow::datatypes::DataType::new_list(column.column_type.to_arrow(), true);
            return Self::new(&rumordb_sql::cast_array(array, &list_type)?, &column, format, zone);
        }
        let family = if column_type.is_json() {
            TypeFamily::Character
        } else {
            get_type_family(column_type)
        };
        Ok(match (format, family) {
            (Format::Binary, _) if let Some(element) = column.find_element_type() => {
                let (lists, type_oid) = (array.as_list::<i32>(), element.oid);
                let elements = Self::new(
                    lists.values(),
                    &ResultColumn { type_oid, ..column.clone() },
                    format,
                    zone,
                )?;
                let lower_bound = (!column.is_zero_based).into();
                Self::BinaryArray(lists.clone(), type_oid, lower_bound, elements.into())
            }
            (Format::Text, _) if column.is_zero_based => Self::ZeroBasedText(
                array.as_list().clone(),
                TextColumn::new(array, column_type, zone)?,
            ),
            (Format::Binary, TypeFamily::Character)
                if let Some(bytes) = encode_catalog_texts(array, column.type_oid)? =>
            {
                Self::Binary(ColumnType::Bytea, bytes)
            }
            (Format::Binary, _)
                if PgType::find_by_oid(column.type_oid)
                    .is_some_and(|found| found.0.is_unsigned_integer()) =>
            {
                Self::BinaryOid(array.as_primitive().clone())
            }
            (Format::Text, _) | (_, TypeFamily::Character) => {
                Self::Text(TextColumn::new(array, column_type, zone)?)
            }
            (_, TypeFamily::Numeric) => {
                Self::BinaryNumeric(TextColumn::new(array, column_type, zone)?)
            }
            _ => Self::Binary(column_type, assign_array(array, column_type)?),
        })
    }

    /// Returns the text form of the cell in `buffer`, or `None` for NULL or a `Binary` cell.
    fn format_text<'a>(&self, row: usize, buffer: &'a mut String) -> Option<&'a str> {
        match self {
            Self::Text(column) | Self::BinaryNumeric(column) if !column.is_null(row) => {
                buffer.clear();
                column.write_text(row, buffer);
                Some(buffer)
            }
            Self::ZeroBasedText(lists, column) if !column.is_null(row) => {
                *buffer = match lists.value_length(row) {
                    0 => String::new(),
                    length => format!("[0:{}]=", length - 1),
                };
                column.write_text(row, buffer);
                Some(buffer)
            }
            _ => None,
        }
    }

    /// Appends the length and the bytes of the cell.
    fn write_field(&self, row: usize, buffer: &mut String, output: &mut Vec<u8>) -> SqlResult<()> {
        const NULL_LENGTH: i32 = -1;
        output.put_i32(NULL_LENGTH);
        let start = output.len();
        match (self, self.format_text(row, buffer)) {
            (Self::Text(_) | Self::ZeroBasedText(..), Some(text)) => {
                output.put_slice(text.as_bytes())
            }
            (Self::BinaryNumeric(_), Some(text)) => encode_numeric(text, output),
            (Self::Binary(column_type, array), _) if array.is_valid(row) => {
                encode_binary(*column_type, &read_value(array, row)?, output);
            }
            (Self::BinaryOid(array), _) if array.is_valid(row) => {
                output.put_u32(array.value(row) as u32)
            }
            (Self::BinaryArray(lists, type_oid, lower_bound, elements), _)
                if lists.is_valid(row) =>
            {
                let (first, length) = (lists.offsets()[row] as usize, lists.value_length(row));
                let has_null = lists.value(row).null_count() > 0;
                // The dimension count, flags and element type, then the length and lower bound.
                let header =
                    [(length > 0).into(), has_null.into(), *type_oid, length as u32, *lower_bound];
                header[..if length > 0 { 5 } else { 3 }]
                    .iter()
                    .for_each(|&field| output.put_u32(field));
                (first..first + length as usize)
                    .try_for_each(|index| elements.write_field(index, buffer, output))?;
            }
            _ => return Ok(()),
        }
        let length = (output.len() - start) as u32;
        output[start - 4..start].copy_from_slice(&length.to_be_bytes());
        Ok(())
    }
}

/// Appends the header of a message, and returns the offset of its length field.
fn start_message(message_type: u8, output: &mut Vec<u8>) -> usize {
    output.put_slice(&[message_type, 0, 0, 0, 0]);
    output.len() - 4
}

fn finish_message(length_offset: usize, output: &mut [u8]) {
    let length = (output.len() - length_offset) as u32;
    output[length_offset..length_offset + 4].copy_from_slice(&length.to_be_bytes());
}
