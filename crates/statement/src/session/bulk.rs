//! Inserts a stream of batches, for `COPY FROM` and `INSERT ... SELECT`.
//!
//! Few rows become ordinary operations. Many become compressed blocks, which travel on the bulk
//! origin and take a fraction of the memory until the commit. Those of a [large write](super::staging)
//! are committed as soon as they are complete.

use std::sync::Arc;

use arrow::array::{ArrayRef, FixedSizeBinaryArray, RecordBatch};
use arrow::compute::concat_batches;
use bytes::Bytes;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use itertools::Itertools;
use rumordb_catalog::Privilege;
use rumordb_storage::BlockBuilder;
use rumordb_transaction::{Reservation, measure_blocks};
use rumordb_types::array::build_array;
use rumordb_types::provenance::measure_values;
use rumordb_types::{Block, ColumnType, MutationBody, Operation, SqlResult, TableSchema, Value};

use super::Session;
use super::memory::wait_for_free_memory;
use super::outcome::BatchStream;
use super::row_writer::build_chunk;
use super::staging::{SourceRows, StagedGeneration};
use crate::copy::{CopyDecoder, CopyInPlan};
use crate::node::Node;
use crate::plan::{Bindings, Cell, ColumnMapping, Operand};
use crate::values::{Argument, Row, convert_column_array, read_rows};

/// The row count from which a statement writes blocks.
pub(super) const MIN_BULK_ROW_COUNT: usize = 10_000;
/// The uncompressed size of the rows that are split into one block for each partition.
const BLOCK_INPUT_BYTES: usize = 448 << 20;
/// A batch exists as received, as converted, and as divided among the partitions.
const BATCH_COPY_COUNT: usize = 3;
/// The bytes that the conversion of one slice of a batch may add before they are reserved.
const MAX_ADDED_BYTES: usize = 2 << 20;

/// The rows that one statement has received so far.
#[derive(Default)]
struct PendingRows {
    /// The complete rows that are not in `builder` yet.
    batches: Vec<RecordBatch>,
    builder: Option<BlockBuilder>,
    /// The uncompressed size of the rows in `batches` and `builder`.
    batch_byte_count: usize,
    blocks: Vec<Block>,
    reservation: Reservation,
}

impl PendingRows {
    fn reserve_memory(&mut self, node: &Node) -> SqlResult<()> {
        self.reservation.resize_buffer(node, self.batch_byte_count + measure_blocks(&self.blocks))
    }
}

impl Session {
    /// Inserts the rows of `COPY FROM` that `decoder` finds in `chunks`, and returns their number.
    pub async fn execute_copy_in(
        &mut self,
        plan: &CopyInPlan,
        decoder: Box<dyn CopyDecoder>,
        chunks: BoxStream<'static, Bytes>,
    ) -> SqlResult<usize> {
        let node = self.node.clone();
        let inputs = chunks.map(Some).chain(stream::iter([None])).boxed();
        let state = (decoder, inputs, Reservation::default());
        let batches =
            stream::try_unfold(state, move |(mut decoder, mut inputs, mut reservation)| {
                let node = node.clone();
                async move {
                    let Some(chunk) = inputs.next().await else { return SqlResult::Ok(None) };
                    let byte_count = chunk.as_ref().map_or(0, Bytes::len);
                    let previous_size = decoder.get_max_batch_size();
                    let decode = move || Ok((decoder.decode_chunk(chunk)?, decoder));
                    let (batches, decoder) = node.run_conversion(byte_count, decode).await?;
                    let buffer_size = BATCH_COPY_COUNT * decoder.get_max_batch_size();
                    if buffer_size > BATCH_COPY_COUNT * previous_size {
                        reservation.resize_buffer(&node, buffer_size)?;
                        wait_for_free_memory(&node, buffer_size).await?;
                    }
                    Ok(Some((stream::iter(batches).map(Ok), (decoder, inputs, reservation))))
                }
            });
        let batches = batches.try_flatten().boxed();
        if plan.updates_existing_rows() {
            return self.update_from_batches(&plan.mapping, batches, plan.is_restore()).await;
        }
        if self.is_new_and_empty(&plan.mapping.table) {
            return self.fill_table(plan.mapping.clone(), SourceRows::Stream(batches)).await;
        }
        self.write_batches(plan.mapping.clone(), batches, None).await
    }

    /// Inserts `batches`, which have the columns of `mapping`, and returns the number of rows. With
    /// `staging`, it does what [`Self::stage_rows`] describes.
    pub(super) async fn write_batches(
        &mut self,
        mapping: Arc<ColumnMapping>,
        batches: BatchStream,
        mut staging: Option<&mut Option<StagedGeneration>>,
    ) -> SqlResult<usize> {
        let max_input_bytes = match staging {
            Some(_) => BLOCK_INPUT_BYTES.min(self.node.replication.get_max_commit_size() / 2),
            None => BLOCK_INPUT_BYTES,
        };
        let mut batches = slice_batches(batches, measure_default_columns(&mapping));
        let (mut pending, mut row_count) = (PendingRows::default(), 0);
        while let Some(batch) = batches.try_next().await? {
            wait_for_free_memory(&self.node, measure_batch(&batch)).await?;
            let batch = self.complete_batch(&mapping, batch, row_count).await?;
            row_count += batch.num_rows();
            pending.batch_byte_count += measure_batch(&batch);
            pending.batches.push(batch);
            // With little free memory, the blocks are smaller.
            let is_full = pending.batch_byte_count >= max_input_bytes
                || self.node.replication.check_commit_size(pending.batch_byte_count).is_err()
                || pending.reserve_memory(&self.node).is_err();
            if is_full || row_count >= MIN_BULK_ROW_COUNT {
                self.encode_batches(&mapping, &mut pending, is_full).await?;
            }
            match staging.as_deref_mut() {
                Some(generation) if generation.is_some() || self.can_stage_rows() => {
                    self.commit_blocks(&mapping, &mut pending, generation).await?
                }
                staging if is_full => self.fit_blocks(&mapping, &mut pending, staging).await?,
                _ => {}
            }
        }
        if let Some(generation @ Some(_)) = staging.as_deref_mut() {
            self.encode_batches(&mapping, &mut pending, true).await?;
            self.commit_blocks(&mapping, &mut pending, generation).await?;
            return Ok(row_count);
        }
        let row_bytes = row_count * measure_null_row(&mapping.table.schema);
        let is_small = pending.blocks.is_empty()
            && row_count < MIN_BULK_ROW_COUNT
            && self.check_statement_fits_commit(pending.batch_byte_count).is_ok()
            && self.node.replication.check_commit_size(row_bytes).is_ok()
            && (pending.reservation)
                .resize_buffer(&self.node, row_bytes.max(pending.batch_byte_count))
                .is_ok();
        let body = if is_small {
            let batches = pending.batches;
            let build_operations = move || {
                let rows = batches.iter().map(|batch| read_rows(batch.columns())).flatten_ok();
                rows.map_ok(|row| Operation::Insert { row }).collect()
            };
            MutationBody::Operations(
                self.node.run_conversion(pending.batch_byte_count, build_operations).await?,
            )
        } else {
            self.encode_batches(&mapping, &mut pending, true).await?;
            self.fit_blocks(&mapping, &mut pending, staging).await?;
            if pending.blocks.is_empty() {
                return Ok(row_count);
            }
            // The commit copies the blocks.
            wait_for_free_memory(&self.node, measure_blocks(&pending.blocks)).await?;
            MutationBody::Blocks(pending.blocks)
        };
        drop(pending.reservation);
        self.buffer_writes(&mapping.table, body)?;
        Ok(row_count)
    }

    /// Returns the complete rows of `batches`, which have the columns of `mapping`.
    pub(super) async fn collect_rows(
        &mut self,
        mapping: Arc<ColumnMapping>,
        batches: BatchStream,
    ) -> SqlResult<Vec<Row>> {
        let mut batches = slice_batches(batches, measure_complete_row(&mapping));
        let (mut rows, mut reservation, mut byte_count) = (Vec::new(), Reservation::default(), 0);
        while let Some(batch) = batches.try_next().await? {
            let batch = self.complete_batch(&mapping, batch, rows.len()).await?;
            let batch_rows = self
                .node
                .run_conversion(measure_batch(&batch), move || read_rows(batch.columns()))
                .await?;
            byte_count += batch_rows.iter().map(|row| measure_values(row)).sum::<usize>();
            self.reserve_statement_memory(&mut reservation, byte_count)?;
            rows.extend(batch_rows);
        }
        Ok(rows)
    }

    /// Returns `batch` with all columns of the table, converted to their types and checked.
    pub(super) async fn complete_batch(
        &mut self,
        mapping: &Arc<ColumnMapping>,
        batch: RecordBatch,
        earlier_row_count: usize,
    ) -> SqlResult<RecordBatch> {
        if batch.num_rows() == 0 {
            return Ok(RecordBatch::new_empty(mapping.table.schema.to_arrow()));
        }
        self.record_supplied_columns(&mapping.table.schema, &mapping.targets);
        let (mut computed, mut reservation) = (Vec::new(), Reservation::default());
        reservation.resize_buffer(
            &self.node,
            BATCH_COPY_COUNT * measure_defaults(mapping) * batch.num_rows(),
        )?;
        if let Some(query) = &mapping.default_query {
            let row_count =
                Argument::Typed(ColumnType::BigInt, Value::Integer(batch.num_rows() as i64));
            let rows = self.run_query(query, &Arc::new(vec![row_count]), Vec::new()).await?;
            let (node, mut byte_count) = (&self.node, 0);
            let reserve_batch = |batch: RecordBatch| {
                byte_count += BATCH_COPY_COUNT * measure_batch(&batch);
                std::future::ready(reservation.resize_buffer(node, byte_count).map(|()| batch))
            };
            let batches: Vec<_> = node
                .run_stream(rows.source.into_stream())
                .and_then(reserve_batch)
                .try_collect()
                .await?;
            computed = concat_batches(batches[0].schema_ref(), &batches)?.columns().to_vec();
        }
        let (shared_mapping, bindings, byte_count) =
            (mapping.clone(), self.build_bindings(&[]), measure_batch(&batch));
        let complete = move || {
            let ColumnMapping { table, targets, defaults, .. } = &*shared_mapping;
            let mapping = (&*table.schema, &targets[..], &defaults[..]);
            let values = (&computed[..], generate_first_hidden_key());
            add_defaults(mapping, &batch, values, &bindings, Some(earlier_row_count + 1))
        };
        let batch = self.node.run_conversion(byte_count, complete).await?;
        for condition in &mapping.conditions {
            let values = batch.project(&condition.columns)?;
            self.check_batch(&mapping.table.schema, condition, values).await?;
        }
        Ok(batch)
    }

    /// Moves the pending batches to the builder, and with `finishes_blocks` on to the blocks.
    async fn encode_batches(
        &mut self,
        mapping: &ColumnMapping,
        pending: &mut PendingRows,
        finishes_blocks: bool,
    ) -> SqlResult<()> {
        let layout = self.node.replication.get_network().get_layout();
        let builder = pending.builder.take();
        let mut builder =
            builder.unwrap_or_else(|| BlockBuilder::new(&mapping.table.stored_schema, &layout));
        let batches = std::mem::take(&mut pending.batches);
        let encode = move || {
            batches.into_iter().try_for_each(|batch| builder.append_batch(&batch))?;
            Ok((if finishes_blocks { builder.take_blocks()? } else { Vec::new() }, builder))
        };
        let (blocks, builder) = self.node.run_conversion(pending.batch_byte_count, encode).await?;
        pending.builder = Some(builder);
        if !finishes_blocks {
            return Ok(());
        }
        pending.blocks.extend(blocks);
        pending.batch_byte_count = 0;
        Ok(())
    }

    /// Fails unless the transaction can hold the blocks of `pending` until its commit, or `staging` takes them.
    async fn fit_blocks(
        &mut self,
        mapping: &ColumnMapping,
        pending: &mut PendingRows,
        staging: Option<&mut Option<StagedGeneration>>,
    ) -> SqlResult<()> {
        let byte_count = measure_blocks(&pending.blocks);
        let result = (self.reserve_statement_memory(&mut pending.reservation, byte_count))
            .and_then(|()| self.check_statement_fits_commit(byte_count));
        if let (Err(_), Some(generation)) = (&result, staging)
            && self.wait_for_staging_replicas().await
        {
            return self.commit_blocks(mapping, pending, generation).await;
        }
        result
    }

    /// Moves the blocks of `pending`, if it has any, to chunks of `generation`.
    async fn commit_blocks(
        &mut self,
        mapping: &ColumnMapping,
        pending: &mut PendingRows,
        generation: &mut Option<StagedGeneration>,
    ) -> SqlResult<()> {
        if pending.blocks.is_empty() {
            return Ok(());
        }
        let target = self.open_generation(&mapping.table, generation).await?;
        let may_replace = self.has_privilege(&mapping.table, Privilege::Update);
        let replication = &self.node.replication;
        while !pending.blocks.is_empty() {
            let mut byte_count = 0;
            let fits_chunk = |block: &&Block| {
                byte_count += block.segment.len();
                byte_count <= replication.get_max_commit_size() * 3 / 4
            };
            let block_count = pending.blocks.iter().take_while(fits_chunk).count().max(1);
            let chunk = build_chunk(pending.blocks.drain(..block_count).collect(), may_replace);
            target.token = target.commit_chunk(replication, chunk).await?;
        }
        Ok(())
    }
}

/// Returns the bytes that the constants among the defaults of `mapping` add to a row, at most.
fn measure_defaults(mapping: &ColumnMapping) -> usize {
    let columns = mapping
        .defaults
        .iter()
        .filter_map(|(column, _)| mapping.table.definition.columns.get(*column));
    columns.filter_map(|column| column.default.as_ref()).map(String::len).sum()
}

/// Returns the bytes that the omitted columns of `mapping` add to a row of a batch, also if they are NULL.
fn measure_default_columns(mapping: &ColumnMapping) -> usize {
    let measure_column = |(column, _): &(usize, Cell)| {
        let data_type = mapping.table.schema.columns[*column].column_type.to_arrow();
        data_type.primitive_width().unwrap_or(size_of::<i32>())
    };
    measure_defaults(mapping) + mapping.defaults.iter().map(measure_column).sum::<usize>()
}

/// Returns the bytes of a [`Row`] of `mapping` with its defaults, without the texts of its input.
pub(super) fn measure_complete_row(mapping: &ColumnMapping) -> usize {
    measure_null_row(&mapping.table.schema) + measure_defaults(mapping)
}

/// Returns the bytes of a [`Row`] of `schema` without its texts.
pub(super) fn measure_null_row(schema: &TableSchema) -> usize {
    schema.columns.len() * size_of::<Value>()
}

/// Divides `batches` for a conversion that adds `added_row_size` bytes to each row.
pub(super) fn slice_batches(batches: BatchStream, added_row_size: usize) -> BatchStream {
    let row_limit = MAX_ADDED_BYTES.div_ceil(added_row_size.max(1));
    let slice_batch = move |batch: RecordBatch| {
        let starts = stream::iter((0..batch.num_rows()).step_by(row_limit));
        starts.map(move |start| Ok(batch.slice(start, row_limit.min(batch.num_rows() - start))))
    };
    batches.map_ok(slice_batch).try_flatten().boxed()
}

/// Returns the stored form of `batch`, which has the columns `targets` of `schema`.
pub(super) fn add_defaults(
    (schema, targets, defaults): (&TableSchema, &[usize], &[(usize, Cell)]),
    batch: &RecordBatch,
    (computed, first_hidden_key): (&[ArrayRef], u128),
    bindings: &Bindings,
    first_row_number: Option<usize>,
) -> SqlResult<RecordBatch> {
    let mut arrays = targets.iter().copied().zip(batch.columns().iter().cloned()).collect_vec();
    for &(column, ref cell) in defaults {
        let array = match cell {
            Cell::Operand(Operand::RandomUuid) if schema.columns[column].is_hidden => {
                let keys = (first_hidden_key..).take(batch.num_rows()).map(u128::to_be_bytes);
                Arc::new(FixedSizeBinaryArray::try_from_iter(keys)?)
            }
            Cell::Computed(index) => computed[*index].clone(),
            Cell::Operand(operand) => {
                let values = (0..batch.num_rows())
                    .map(|_| operand.evaluate_for_column(bindings, schema, column));
                build_array(
                    schema.columns[column].column_type,
                    &values.collect::<SqlResult<Row>>()?,
                )?
            }
        };
        arrays.push((column, array));
    }
    arrays.sort_by_key(|(column, _)| *column);
    let convert_array = |(column, array): &(usize, ArrayRef)| {
        convert_column_array(schema, *column, array, first_row_number, bindings.time_zone)
    };
    let arrays = arrays.iter().map(convert_array).collect::<SqlResult<_>>()?;
    Ok(RecordBatch::try_new(schema.to_arrow(), arrays)?)
}

/// Returns the first of consecutive hidden keys: 40 bits of the milliseconds, 64 random ones, and 24 zeros.
/// Such keys compress, and their range overlaps few older segments, so storage skips its search for equal keys.
pub(super) fn generate_first_hidden_key() -> u128 {
    let milliseconds = std::time::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis();
    milliseconds << 88 | u128::from(rand::random::<u64>()) << 24
}

/// Returns the size of the values of `batch`. Its buffers may be parts of one larger allocation.
pub(super) fn measure_batch(batch: &RecordBatch) -> usize {
    let measure_array =
        |array: &ArrayRef| array.to_data().get_slice_memory_size().unwrap_or_default();
    batch.columns().iter().map(measure_array).sum()
}
