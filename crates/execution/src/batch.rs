//! Record batches: their construction and size, and streams and buffers of them.

use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch, RecordBatchOptions};
use arrow::compute::{concat, concat_batches};
use arrow::datatypes::SchemaRef;
use datafusion::execution::memory_pool::MemoryReservation;
use datafusion::execution::{SendableRecordBatchStream, TryEmitter};
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use futures::stream::{self, BoxStream};
use futures::{Stream, StreamExt, TryStreamExt};
use itertools::Itertools;
use rumordb_kernels::take_array;
use rumordb_sql::{MAX_UNRESERVED_SIZE, convert_error, wrap_error};
pub use rumordb_types::array::compute_batch_size;
use rumordb_types::{SqlError, SqlResult, SqlState};

/// The rows that an operator emits at once.
pub const BATCH_ROW_COUNT: usize = 8192;
/// A batch with fewer rows is concatenated with the next.
const MIN_COALESCED_ROW_COUNT: usize = BATCH_ROW_COUNT / 8;
/// Row indices and the offsets of a text column have 32 bits.
const MAX_BUFFER_SIZE: usize = i32::MAX as usize;

pub type BatchStream = BoxStream<'static, SqlResult<RecordBatch>>;
pub type BatchEmitter = TryEmitter<RecordBatch, SqlError>;

/// Returns the batch of `columns`, which may be none.
pub fn build_batch(
    schema: &SchemaRef,
    columns: Vec<ArrayRef>,
    row_count: usize,
) -> SqlResult<RecordBatch> {
    let options = RecordBatchOptions::new().with_row_count(Some(row_count));
    Ok(RecordBatch::try_new_with_options(schema.clone(), columns, &options)?)
}

/// Returns the rows of `batch` with `indices`.
pub fn take_rows(batch: &RecordBatch, indices: &[u32]) -> SqlResult<RecordBatch> {
    let columns = batch.columns().iter().map(|column| take_array(column, indices));
    build_batch(batch.schema_ref(), columns.try_collect()?, indices.len())
}

/// Converts the result of DataFusion's `execute`.
pub fn convert_stream(
    batches: datafusion::common::Result<SendableRecordBatchStream>,
) -> SqlResult<BatchStream> {
    Ok(batches.map_err(convert_error)?.map_err(convert_error).boxed())
}

/// Converts `batches` to DataFusion's stream: the inverse of `convert_stream`.
pub fn wrap_stream(
    schema: SchemaRef,
    batches: impl Stream<Item = SqlResult<RecordBatch>> + Send + 'static,
) -> SendableRecordBatchStream {
    Box::pin(RecordBatchStreamAdapter::new(schema, batches.map_err(wrap_error)))
}

pub async fn emit_stream(mut batches: BatchStream, emitter: &mut BatchEmitter) -> SqlResult<()> {
    while let Some(batch) = batches.try_next().await? {
        emitter.emit(batch).await;
    }
    Ok(())
}

/// Concatenates the consecutive batches of `batches` that have few rows and few bytes.
pub fn coalesce_batches(batches: BatchStream) -> BatchStream {
    let read_batch = async |mut batches: stream::Fuse<BatchStream>| {
        let (mut parts, mut row_count, mut size) = (Vec::new(), 0, 0);
        while row_count < MIN_COALESCED_ROW_COUNT && size < MAX_UNRESERVED_SIZE / 4 {
            let Some(batch) = batches.try_next().await? else { break };
            row_count += batch.num_rows();
            if row_count < MIN_COALESCED_ROW_COUNT {
                size += compute_batch_size(&batch);
            }
            parts.push(batch);
        }
        let batch = match &parts[..] {
            [first, _, ..] => Some(concat_batches(first.schema_ref(), &parts)?),
            _ => parts.pop(),
        };
        Ok(batch.map(|batch| (batch, batches)))
    };
    stream::try_unfold(batches.fuse(), read_batch).boxed()
}

/// Batches that an operator collects in order to concatenate them.
pub struct BatchBuffer {
    batches: Vec<RecordBatch>,
    data_size: usize,
    pub reservation: MemoryReservation,
}

impl BatchBuffer {
    pub fn new(reservation: MemoryReservation) -> Self {
        Self { batches: Vec::new(), data_size: 0, reservation }
    }

    /// Adds `batch`, and reserves memory for it and for `row_overhead` more bytes per row. If that
    /// fails, the buffer still holds `batch`.
    pub fn push_batch(&mut self, batch: RecordBatch, row_overhead: usize) -> SqlResult<()> {
        let (size, row_count) = (compute_batch_size(&batch), batch.num_rows());
        self.batches.push(batch);
        if self.data_size + size > MAX_BUFFER_SIZE {
            let name = self.reservation.consumer().name();
            let message = format!("out of memory: {name} needs over 2 GiB of rows in one thread");
            return Err(SqlError::new(SqlState::OUT_OF_MEMORY, message));
        }
        // The rows exist twice while they are concatenated.
        self.reservation.try_grow(2 * size + row_overhead * row_count).map_err(convert_error)?;
        self.data_size += size;
        Ok(())
    }

    /// Returns the mean size of a row.
    pub fn compute_row_size(&self) -> usize {
        let row_count = self.batches.iter().map(RecordBatch::num_rows).sum::<usize>();
        self.batches.iter().map(compute_batch_size).sum::<usize>() / row_count.max(1)
    }

    pub fn count_batches(&self) -> usize {
        self.batches.len()
    }

    /// Removes the batches and returns their concatenation, for which memory stays reserved.
    pub fn concatenate_batches(&mut self, schema: &SchemaRef) -> SqlResult<RecordBatch> {
        let batches = std::mem::take(&mut self.batches);
        if batches.is_empty() {
            return Ok(RecordBatch::new_empty(schema.clone()));
        }
        let row_count = batches.iter().map(RecordBatch::num_rows).sum();
        let list_parts =
            |index| batches.iter().map(|batch| batch.column(index).clone()).collect_vec();
        let columns = (0..schema.fields().len()).map(list_parts).collect_vec();
        drop(batches);
        // The parts of one column are freed before the next is copied.
        let concatenate_parts =
            |parts: Vec<ArrayRef>| concat(&parts.iter().map(Arc::as_ref).collect_vec());
        let columns = columns.into_iter().map(concatenate_parts).try_collect()?;
        self.reservation.shrink(std::mem::take(&mut self.data_size));
        build_batch(schema, columns, row_count)
    }

    /// Returns the batches, and frees the reservation of each when it is read.
    pub fn into_stream(self) -> BatchStream {
        let Self { batches, data_size, reservation } = self;
        reservation.resize(data_size);
        let release_batch = move |batch| {
            reservation.shrink(compute_batch_size(&batch).min(reservation.size()));
            Ok(batch)
        };
        stream::iter(batches).map(release_batch).boxed()
    }
}
