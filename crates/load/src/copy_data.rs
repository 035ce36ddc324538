//! Converts the rows of a chunk on another thread, and encodes them as Arrow streams of bounded size.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use arrow::array::RecordBatch;
use arrow::ipc::writer::StreamWriter;
use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use rumordb_types::array::compute_batch_size;
use rumordb_types::{SqlError, SqlResult};
use tokio::sync::mpsc;

use crate::run_blocking;
use crate::source::Piece;

/// A node holds three copies of the batch that it is receiving, so a stream has several.
const MIN_BATCHES_PER_STREAM: usize = 3;

/// The limits of one stream, unless it has one row.
pub struct StreamLimits {
    /// The bytes of its values.
    pub max_size: usize,
    /// The bytes that each row counts for the columns that the file lacks.
    pub omitted_row_size: usize,
    /// It can change during the encoding.
    pub max_row_count: Arc<AtomicUsize>,
}

/// The output of the encoding thread, which ends when this is dropped.
pub struct CopyData {
    receiver: mpsc::Receiver<CopyPart>,
    encoder: BoxFuture<'static, SqlResult<()>>,
}

pub enum CopyPart {
    /// The next rows of a stream, and their encoding.
    Data(RecordBatch, Bytes),
    /// The last bytes of one stream.
    End { buffer: Bytes, is_last: bool },
}

impl CopyData {
    /// Encodes the rows of `chunk` after the first `skipped_row_count`.
    pub fn start_encoding(
        chunk: Arc<[Piece]>,
        mut skipped_row_count: usize,
        limits: StreamLimits,
    ) -> Self {
        let (sender, receiver) = mpsc::channel(1);
        let encoder = run_blocking(move || {
            let send_part = |part| {
                sender.blocking_send(part).map_err(|_| SqlError::internal("the COPY has ended"))
            };
            let take_buffer = |writer: &mut StreamWriter<Vec<u8>>| {
                let capacity = writer.get_ref().len();
                Bytes::from(std::mem::replace(writer.get_mut(), Vec::with_capacity(capacity)))
            };
            let end_stream = |writer: &mut StreamWriter<Vec<u8>>, is_last| {
                writer.finish()?;
                send_part(CopyPart::End { buffer: take_buffer(writer), is_last })
            };
            let start_stream = || StreamWriter::try_new(Vec::new(), chunk[0].get_schema());
            let (mut writer, mut stream_size, mut row_count) = (start_stream()?, 0, 0);
            for piece in chunk.iter() {
                piece.read_batches(|batch| {
                    let offset = skipped_row_count.min(batch.num_rows());
                    skipped_row_count -= offset;
                    for slice in slice_batch(&batch, offset, &limits) {
                        let size = limits.measure_batch(&slice);
                        let is_full = stream_size + size > limits.max_size
                            || row_count + slice.num_rows() > limits.get_max_row_count();
                        if row_count > 0 && is_full {
                            end_stream(&mut writer, false)?;
                            (writer, stream_size, row_count) = (start_stream()?, 0, 0);
                        }
                        stream_size += size;
                        row_count += slice.num_rows();
                        writer.write(&slice)?;
                        send_part(CopyPart::Data(slice, take_buffer(&mut writer)))?;
                    }
                    Ok(())
                })?;
            }
            end_stream(&mut writer, true)
        });
        Self { receiver, encoder: encoder.boxed() }
    }

    /// Returns the next part, or the error of the conversion. No call may follow the last part.
    pub async fn receive_part(&mut self) -> SqlResult<CopyPart> {
        if let Some(part) = self.receiver.recv().await {
            return Ok(part);
        }
        self.encoder.as_mut().await?;
        Err(SqlError::internal("the chunk has no further stream"))
    }
}

impl StreamLimits {
    fn measure_batch(&self, batch: &RecordBatch) -> usize {
        compute_batch_size(batch) + batch.num_rows() * self.omitted_row_size
    }

    fn get_max_row_count(&self) -> usize {
        self.max_row_count.load(Ordering::Relaxed)
    }
}

/// Returns a complete stream with the rows of `batch`.
pub fn encode_stream(batch: &RecordBatch) -> SqlResult<Bytes> {
    let mut writer = StreamWriter::try_new(Vec::new(), batch.schema_ref())?;
    writer.write(batch)?;
    Ok(writer.into_inner()?.into())
}

/// Divides the rows of `batch` from `offset` on into slices for streams with `limits`.
fn slice_batch(
    batch: &RecordBatch,
    mut offset: usize,
    limits: &StreamLimits,
) -> impl Iterator<Item = RecordBatch> {
    let max_size = limits.max_size / MIN_BATCHES_PER_STREAM;
    std::iter::from_fn(move || {
        let row_count = (batch.num_rows() - offset).min(limits.get_max_row_count());
        let mut slice = batch.slice(offset, row_count);
        while slice.num_rows() > 1 && limits.measure_batch(&slice) > max_size {
            slice = slice.slice(0, slice.num_rows().div_ceil(2));
        }
        offset += slice.num_rows();
        (slice.num_rows() > 0).then_some(slice)
    })
}
