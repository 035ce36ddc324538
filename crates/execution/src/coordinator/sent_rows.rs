//! The rows that the client has received, so that a result can continue after an input is lost.
//!
//! Another attempt produces its rows in another order. So each sent row is recorded by a 128-bit
//! hash, and the next attempt omits one row for each record. It holds back its other rows until it
//! has met all records, so the client gets exactly the rows of that attempt (I7). If a record is
//! left, the query is not deterministic, as with a floating-point sum, and fails before its next row.
//!
//! Records that exceed their memory go to a temporary file. The next attempt then runs to its end,
//! and is matched with them in several passes.

use std::sync::Arc;

use arrow::array::{BooleanArray, BooleanBufferBuilder, RecordBatch};
use arrow::buffer::BooleanBuffer;
use arrow::compute::filter_record_batch;
use arrow::datatypes::SchemaRef;
use arrow::row::{RowConverter, SortField};
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryReservation};
use futures::{StreamExt, TryStreamExt};
use hashbrown::HashMap;
use rumordb_sql::convert_error;
use rumordb_types::{SqlError, SqlResult, SqlState};
use xxhash_rust::xxh3::xxh3_128;

use super::hash_file::HashFile;
use crate::batch::BatchStream;
use crate::exchange::SpilledRows;
use crate::spill_directory::SpillDirectory;
use crate::{Executor, TaskEnvironment};

/// The records of one result may take this fraction of a node's query memory.
const MEMORY_DIVISOR: usize = 8;
const RECORD_SIZE: usize = size_of::<u128>() + size_of::<u32>();

/// The most that an entry of a hash table of counts takes, also while the table grows.
const COUNTED_RECORD_SIZE: usize = 128;
/// The least memory of one pass over spilled records.
const MIN_PASS_SIZE: usize = 1 << 20;

enum Records {
    InMemory(Vec<u128>),
    Spilled(HashFile),
    /// They have exceeded their memory, and could not be spilled.
    Lost,
}

pub(super) struct SentRows {
    records: Records,
    spill_directory: Option<SpillDirectory>,
    reservation: MemoryReservation,
    memory_limit: usize,
}

impl SentRows {
    pub fn new(executor: &Executor) -> Self {
        Self {
            records: Records::InMemory(Vec::new()),
            spill_directory: executor.spill_directory.clone(),
            reservation: MemoryConsumer::new("sent rows").register(executor.get_memory_pool()),
            memory_limit: executor.options.memory_limit / MEMORY_DIVISOR,
        }
    }

    /// Returns whether all sent rows are recorded.
    pub fn is_resumable(&self) -> bool {
        !matches!(self.records, Records::Lost)
    }

    /// Records that the client receives the rows of `batch`.
    pub fn record_rows(&mut self, batch: &RecordBatch) -> SqlResult<()> {
        match &mut self.records {
            Records::InMemory(hashes) => {
                hashes.extend(hash_rows(batch)?);
                let size = hashes.len() * RECORD_SIZE;
                if size > self.memory_limit || self.reservation.try_resize(size).is_err() {
                    let spill_hashes = |directory| {
                        let mut file = HashFile::create(directory).ok()?;
                        file.append_hashes(hashes).ok().map(|()| file)
                    };
                    let file = self.spill_directory.clone().and_then(spill_hashes);
                    self.records = file.map_or(Records::Lost, Records::Spilled);
                    self.reservation.free();
                }
            }
            // A full disk must not fail a result that needs no other attempt.
            Records::Spilled(file) => {
                if file.append_hashes(&hash_rows(batch)?).is_err() {
                    self.records = Records::Lost;
                }
            }
            Records::Lost => {}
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
        let mut held_rows = SpilledRows::new(environment, schema, 0);
        let hashes = match &mut self.records {
            Records::InMemory(hashes) => hashes,
            Records::Spilled(sent_hashes) => {
                let mut new_hashes = HashFile::create(sent_hashes.get_directory().clone())?;
                while let Some(batch) = batches.try_next().await? {
                    new_hashes.append_hashes(&hash_rows(&batch)?)?;
                    held_rows.append_to_part(0, &batch)?;
                }
                let reservation = self.reservation.new_empty();
                let is_unsent =
                    find_unsent_rows(sent_hashes, &new_hashes, &reservation, self.memory_limit)
                        .await?;
                reservation.resize(is_unsent.inner().len());
                let mut offset = 0;
                let select_rows = move |batch: SqlResult<RecordBatch>| {
                    let (batch, _reservation) = (batch?, &reservation);
                    let mask = is_unsent.slice(offset, batch.num_rows());
                    offset += batch.num_rows();
                    Ok(filter_record_batch(&batch, &mask.into())?)
                };
                return Ok(Arc::new(held_rows).read_part(0).map(select_rows).boxed());
            }
            Records::Lost => {
                return Err(SqlError::internal("the sent rows of a result are not recorded"));
            }
        };
        hashes.sort_unstable();
        // For each hash, at its first index, the number of omitted rows.
        let mut omitted_counts = vec![0_u32; hashes.len()];
        let mut pending_count = hashes.len();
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

/// Returns for each of `new_hashes` whether it remains after one is omitted for each of `sent_hashes`.
/// Each pass counts as many of those as fit into `memory_limit` bytes of `reservation`.
async fn find_unsent_rows(
    sent_hashes: &HashFile,
    new_hashes: &HashFile,
    reservation: &MemoryReservation,
    memory_limit: usize,
) -> SqlResult<BooleanBuffer> {
    let mut pass_size = memory_limit.max(MIN_PASS_SIZE);
    while let Err(error) = reservation.try_resize(pass_size + new_hashes.get_count().div_ceil(8)) {
        pass_size /= 2;
        if pass_size < MIN_PASS_SIZE {
            return Err(convert_error(error));
        }
    }
    let pass_count = (sent_hashes.get_count() * COUNTED_RECORD_SIZE).div_ceil(pass_size) as u64;
    let mut is_unsent = BooleanBufferBuilder::new(new_hashes.get_count());
    is_unsent.append_n(new_hashes.get_count(), true);
    let mut pending_count = sent_hashes.get_count();
    for pass_index in 0..pass_count {
        let is_in_pass = |hash: u128| (hash >> 64) as u64 % pass_count == pass_index;
        let mut counts = HashMap::<u128, usize>::new();
        sent_hashes
            .visit_hashes(|_, hash| {
                if is_in_pass(hash) {
                    *counts.entry(hash).or_default() += 1;
                }
            })
            .await?;
        new_hashes
            .visit_hashes(|index, hash| {
                if is_in_pass(hash)
                    && let Some(count @ 1..) = counts.get_mut(&hash)
                {
                    *count -= 1;
                    pending_count -= 1;
                    is_unsent.set_bit(index, false);
                }
            })
            .await?;
    }
    if pending_count > 0 {
        return Err(build_divergence_error(pending_count));
    }
    Ok(is_unsent.finish())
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
