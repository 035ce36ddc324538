//! Encodes `COPY ... TO STDOUT (FORMAT arrow)`: an Arrow IPC stream with one message for each batch.

use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use arrow::ipc::writer::StreamWriter;
use bytes::BytesMut;
use itertools::Itertools;
use pgwire::messages::Message;
use pgwire::messages::copy::CopyData;
use rumordb_sql::{ResultColumn, assign_array, cast_array};
use rumordb_types::{ColumnType, SqlError, SqlResult};

use crate::values::EncodedRows;

/// Writes the stream of one result. Each column has the Arrow type of a table column, or is a list of one.
#[derive(Clone)]
pub struct ArrowEncoder {
    schema: SchemaRef,
    column_types: Vec<ColumnType>,
}

impl ArrowEncoder {
    /// Fails with SQLSTATE 0A000 if one of `columns` has arrays that no table column can hold.
    pub fn new(columns: &[ResultColumn]) -> SqlResult<Self> {
        if let Some(column) = columns
            .iter()
            .find(|column| column.find_element_type().is_some() && column.storage_type.is_none())
        {
            let feature = format_args!("the array \"{}\" in the format arrow", column.name);
            return Err(SqlError::unsupported(feature).with_hint("Cast it to text."));
        }
        let build_field = |column: &ResultColumn| Field::new(&column.name, column.to_arrow(), true);
        Ok(Self {
            schema: Arc::new(Schema::new(columns.iter().map(build_field).collect_vec())),
            column_types: columns.iter().map(|column| column.column_type).collect(),
        })
    }

    /// Returns the data that precedes the batches, and the data that follows them.
    pub fn build_header_and_trailer(&self) -> SqlResult<(Vec<u8>, Vec<u8>)> {
        let mut writer = StreamWriter::try_new(Vec::new(), &self.schema)?;
        Ok((std::mem::take(writer.get_mut()), writer.into_inner()?))
    }

    /// Returns one `CopyData` message with all rows of `batch`.
    pub fn encode_batch(&self, batch: &RecordBatch) -> SqlResult<EncodedRows> {
        let arrays = batch.columns().iter().zip(&self.column_types);
        let arrays = arrays.zip(self.schema.fields()).map(|((array, &column_type), field)| {
            match field.data_type() {
                list_type @ DataType::List(_) => cast_array(array, list_type),
                _ => assign_array(array, column_type),
            }
        });
        let mut writer = StreamWriter::try_new(Vec::new(), &self.schema)?;
        writer.get_mut().clear();
        writer.write(&RecordBatch::try_new(self.schema.clone(), arrays.try_collect()?)?)?;
        let mut messages = BytesMut::new();
        CopyData::new(std::mem::take(writer.get_mut()).into())
            .encode(&mut messages)
            .map_err(std::io::Error::from)?;
        Ok(EncodedRows { messages: messages.freeze(), row_count: batch.num_rows() })
    }
}
