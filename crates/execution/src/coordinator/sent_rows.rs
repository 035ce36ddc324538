//! The rows that the client has received, so that a result can continue after an input is lost.
//!
//! Another attempt produces its rows in another order. So each sent row is recorded by a 128-bit
//! hash, and the next attempt omits one row for each record. It holds back its other rows until it
//! has met all records, so the client gets exactly the rows of that attempt (I7). If a record is
//! left, the query is not deterministic, as with a floating-point sum, and fails before its next row.

use std::sync::Arc;

use arrow::array::{BooleanArray, RecordBatch};
use arrow::compute::filter_record_batch;
use arrow::datatypes::SchemaRef;
use arrow::row::{RowConverter, SortField};
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryReservation};
use futures::{StreamExt, TryStreamExt};
use rumordb_types::{SqlError, SqlResult, SqlState};
use xxhash_rust::xxh3::xxh3_128;

use crate::batch::BatchStream;
use crate::exchange::SpilledRows;
use crate::{Executor, TaskEnvironment};

/// The records of one result may take this fraction of a node's query memory.
const MEMORY_DIVISOR: usize = 8;
const RECORD_SIZE: usize = size_of::<u128>() + size_of::<u32>();

pub(super) struct SentRows {
    /// `None` once they have exceeded their memory.
    hashes: Option<Vec<u128>>,
    reservation: MemoryReservation,
    memory_limit: usize,
}

impl SentRows {
    pub fn new(executor: &Executor) -> Self {
        Self {
            hashes: Some(Vec::new()),
            reservation: MemoryConsumer::new("sent rows").register(executor.get_memory_pool()),
            memory_limit: executor.options.memory_limit / MEMORY_DIVISOR,
        }
    }

    /// Returns whether all sent rows are recorded.
    pub fn is_resumable(&self) -> bool {
        self.hashes.is_some()
    }

    /// Records that the client receives the rows of `batch`.
    pub fn record_rows(&mut self, batch: &RecordBatch) -> SqlResult<()> {
        let Some(hashes) = &mut self.hashes else { return Ok(()) };
        hashes.extend(hash_rows(batch)?);
        let size = hashes.len() * RECORD_SIZE;
        if size > self.memory_limit || self.reservation.try_resize(size).is_err() {
            self.hashes = None;
            self.reservation.free();
        }
        Ok(())
    }

    /// Reads `batches` until it has met all sent rows, and returns the other rows in their order.
    pub async fn select_unsent_rows(
        &mut self,
        mut batches: BatchStream,
        schema: SchemaRef,
        environment: &TaskEnvironment,
    ) -> SqlResult<BatchStream> {
        let build_error = || SqlError::internal("the sent rows of a result are not recorded");
        let hashes = self.hashes.as_mut().ok_or_else(build_error)?;
        hashes.sort_unstable();
        // For each hash, at its first index, the number of omitted rows.
        let mut omitted_counts = vec![0_u32; hashes.len()];
        let mut pending_count = hashes.len();
        let mut held_rows = SpilledRows::new(environment, schema, 0);
        while pending_count > 0 {
            let batch = batches.try_next().await?;
            let batch = batch.ok_or_else(|| build_divergence_error(pending_count))?;
            let is_unsent = |hash| {
                let index = hashes.partition_point(|&other| other < hash);
                if let Some(count) = omitted_counts.get_mut(index)
                    && hashes.get(index + *count as usize) == Some(&hash)
                {
                    *count += 1;
                    pending_count -= 1;
                    return false;
                }
                true
            };
            let mask: Vec<bool> = hash_rows(&batch)?.into_iter().map(is_unsent).collect();
            held_rows
                .append_to_part(0, &filter_record_batch(&batch, &BooleanArray::from(mask))?)?;
        }
        Ok(Arc::new(held_rows).read_part(0).chain(batches).boxed())
    }
}

fn build_divergence_error(missing_row_count: usize) -> SqlError {
    let message = format!(
        "a node was lost in the middle of the result, and another attempt did not reproduce \
         {missing_row_count} of the rows that were sent"
    );
    SqlError::new(SqlState::DATA_UNAVAILABLE, message).with_hint("Run the query again.")
}

fn hash_rows(batch: &RecordBatch) -> SqlResult<Vec<u128>> {
    if batch.num_columns() == 0 {
        return Ok(vec![0; batch.num_rows()]);
    }
    let fields = batch.columns().iter().map(|column| SortField::new(column.data_type().clone()));
    let rows = RowConverter::new(fields.collect())?.convert_columns(batch.columns())?;
    Ok(rows.iter().map(|row| xxh3_128(row.data())).collect())
}
