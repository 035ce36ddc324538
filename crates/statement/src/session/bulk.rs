//! Inserts a stream of batches, for `COPY FROM` and `INSERT ... SELECT`.
//!
//! Few rows become ordinary operations. Many become compressed blocks, which travel on the bulk
//! origin and take a fraction of the memory until the commit.

use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch};
use arrow::compute::concat_batches;
use bytes::Bytes;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use itertools::Itertools;
use rumordb_storage::BlockBuilder;
use rumordb_transaction::{Reservation, check_transaction_size, measure_blocks};
use rumordb_types::array::build_array;
use rumordb_types::provenance::measure_values;
use rumordb_types::{Block, ColumnType, MutationBody, Operation, SqlResult, Value};

use super::Session;
use super::memory::wait_for_free_memory;
use super::outcome::BatchStream;
use crate::copy::{CopyDecoder, CopyInPlan};
use crate::node::Node;
use crate::plan::{Bindings, Cell, ColumnMapping};
use crate::values::{Argument, Row, convert_column_array, read_rows};

/// The row count from which a statement writes blocks.
pub(super) const MIN_BULK_ROW_COUNT: usize = 10_000;
/// The uncompressed size of the rows that are split into one block for each partition.
const BLOCK_INPUT_BYTES: usize = 448 << 20;
/// A batch exists as received, as converted, and as divided among the partitions.
const BATCH_COPY_COUNT: usize = 3;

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
        self.insert_batches(plan.mapping.clone(), batches).await
    }

    /// Inserts `batches`, which have the columns of `mapping`, and returns the number of rows.
    pub(super) async fn insert_batches(
        &mut self,
        mapping: Arc<ColumnMapping>,
        batches: BatchStream,
    ) -> SqlResult<usize> {
        let mut batches = slice_for_defaults(&mapping, batches);
        let (mut pending, mut row_count) = (PendingRows::default(), 0);
        while let Some(batch) = batches.try_next().await? {
            wait_for_free_memory(&self.node, measure_batch(&batch)).await?;
            let batch = self.complete_batch(&mapping, batch, row_count).await?;
            row_count += batch.num_rows();
            pending.batch_byte_count += measure_batch(&batch);
            pending.batches.push(batch);
            // With little free memory, the blocks are smaller.
            let is_full = pending.batch_byte_count >= BLOCK_INPUT_BYTES
                || self.node.replication.check_commit_size(pending.batch_byte_count).is_err()
                || pending.reserve_memory(&self.node).is_err();
            if is_full || row_count >= MIN_BULK_ROW_COUNT {
                self.encode_batches(&mapping, &mut pending, is_full).await?;
            }
        }
        let body = if pending.blocks.is_empty() && row_count < MIN_BULK_ROW_COUNT {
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
        let mut batches = slice_for_defaults(&mapping, batches);
        let (mut rows, mut reservation, mut byte_count) = (Vec::new(), Reservation::default(), 0);
        while let Some(batch) = batches.try_next().await? {
            let batch = self.complete_batch(&mapping, batch, rows.len()).await?;
            let batch_rows = self
                .node
                .run_conversion(measure_batch(&batch), move || read_rows(batch.columns()))
                .await?;
            byte_count += batch_rows.iter().map(|row| measure_values(row)).sum::<usize>();
            check_transaction_size(byte_count)?;
            reservation.resize_buffer(&self.node, byte_count)?;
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
            add_defaults(&shared_mapping, &batch, &computed, &bindings, earlier_row_count + 1)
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
        pending.reserve_memory(&self.node)?;
        self.node.replication.check_commit_size(measure_blocks(&pending.blocks))?;
        check_transaction_size(
            self.transaction.writes.get_byte_count() + measure_blocks(&pending.blocks),
        )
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

/// Divides each of `batches` that its defaults would make large.
fn slice_for_defaults(mapping: &ColumnMapping, batches: BatchStream) -> BatchStream {
    const MAX_ADDED_BYTES: usize = 2 << 20;
    let row_limit = MAX_ADDED_BYTES.div_ceil(measure_defaults(mapping).max(1));
    let slice_batch = move |batch: RecordBatch| {
        let starts = stream::iter((0..batch.num_rows()).step_by(row_limit));
        starts.map(move |start| Ok(batch.slice(start, row_limit.min(batch.num_rows() - start))))
    };
    batches.map_ok(slice_batch).try_flatten().boxed()
}

fn add_defaults(
    mapping: &ColumnMapping,
    batch: &RecordBatch,
    computed: &[ArrayRef],
    bindings: &Bindings,
    first_row_number: usize,
) -> SqlResult<RecordBatch> {
    let schema = &mapping.table.schema;
    let mut arrays =
        mapping.targets.iter().copied().zip(batch.columns().iter().cloned()).collect_vec();
    for &(column, ref cell) in &mapping.defaults {
        let array = match cell {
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
        convert_column_array(schema, *column, array, Some(first_row_number), bindings.time_zone)
    };
    let arrays = arrays.iter().map(convert_array).collect::<SqlResult<_>>()?;
    Ok(RecordBatch::try_new(schema.to_arrow(), arrays)?)
}

/// Returns the size of the values of `batch`. Its buffers may be parts of one larger allocation.
pub(super) fn measure_batch(batch: &RecordBatch) -> usize {
    let measure_array =
        |array: &ArrayRef| array.to_data().get_slice_memory_size().unwrap_or_default();
    batch.columns().iter().map(measure_array).sum()
}
