//! Emits one row per selected row.

use arrow::array::RecordBatch;
use arrow::compute::BatchCoalescer;
use arrow::datatypes::SchemaRef;
use itertools::Itertools;
use rumordb_execution::{build_batch, list_byte_offsets};
use rumordb_sql::MAX_UNRESERVED_SIZE;
use rumordb_types::SqlResult;

use super::{BATCH_ROW_COUNT, Sink};
use crate::scan::{Output, VectorReader};

pub(super) struct ProjectionSink<'a> {
    outputs: &'a [Output],
    coalescer: BatchCoalescer,
    /// At least the variable-length bytes of the rows that `coalescer` has not completed.
    buffered_size: usize,
}

impl<'a> ProjectionSink<'a> {
    pub fn new(outputs: &'a [Output], schema: SchemaRef) -> Self {
        let coalescer = BatchCoalescer::new(schema, BATCH_ROW_COUNT);
        Self {
            outputs,
            buffered_size: 0,
            coalescer: coalescer.with_biggest_coalesce_batch_size(Some(BATCH_ROW_COUNT / 4)),
        }
    }
}

impl Sink for ProjectionSink<'_> {
    fn add_rows(&mut self, reader: &mut VectorReader) -> SqlResult<()> {
        let arrays =
            self.outputs.iter().map(|output| output.evaluate_array(reader)).try_collect()?;
        let batch = build_batch(&self.coalescer.schema(), arrays, reader.get_row_count())?;
        let columns = batch.columns().iter().filter_map(|column| list_byte_offsets(column));
        let size: usize =
            columns.map(|offsets| (offsets[offsets.len() - 1] - offsets[0]) as usize).sum();
        let expected_row_count = self.coalescer.get_buffered_rows() + batch.num_rows();
        self.coalescer.push_batch(batch)?;
        self.buffered_size = match self.coalescer.get_buffered_rows() {
            0 => 0,
            row_count if row_count == expected_row_count => self.buffered_size + size,
            _ => size,
        };
        if self.buffered_size > MAX_UNRESERVED_SIZE {
            self.buffered_size = 0;
            self.coalescer.finish_buffered_batch()?;
        }
        Ok(())
    }

    fn finish_input(&mut self) -> SqlResult<()> {
        Ok(self.coalescer.finish_buffered_batch()?)
    }

    fn take_batch(&mut self) -> SqlResult<Option<RecordBatch>> {
        Ok(self.coalescer.next_completed_batch())
    }
}
