//! Converts the rows of a chunk on another thread, and encodes them as Arrow streams of bounded size.

use std::sync::Arc;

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

/// The output of the encoding thread, which ends when this is dropped.
pub struct CopyData {
    receiver: mpsc::Receiver<CopyPart>,
    encoder: BoxFuture<'static, SqlResult<()>>,
}

pub enum CopyPart {
    Data(Bytes),
    /// The end of one stream.
    End {
        is_last: bool,
    },
}

impl CopyData {
    /// Encodes the rows of `chunk` after the first `skipped_row_count`. Each stream has at most
    /// `max_size` bytes of values, or one row.
    pub fn start_encoding(
        chunk: Arc<[Piece]>,
        mut skipped_row_count: usize,
        max_size: usize,
    ) -> Self {
        let (sender, receiver) = mpsc::channel(1);
        let encoder = run_blocking(move || {
            let send_part = |part| {
                sender.blocking_send(part).map_err(|_| SqlError::internal("the COPY has ended"))
            };
            let send_buffer = |writer: &mut StreamWriter<Vec<u8>>| {
                let capacity = writer.get_ref().len();
                let buffer = std::mem::replace(writer.get_mut(), Vec::with_capacity(capacity));
                send_part(CopyPart::Data(buffer.into()))
            };
            let end_stream = |writer: &mut StreamWriter<Vec<u8>>, is_last| {
                writer.finish()?;
                send_buffer(writer)?;
                send_part(CopyPart::End { is_last })
            };
            let start_stream = || StreamWriter::try_new(Vec::new(), chunk[0].get_schema());
            let (mut writer, mut stream_size) = (start_stream()?, 0);
            for piece in chunk.iter() {
                piece.read_batches(|batch| {
                    let offset = skipped_row_count.min(batch.num_rows());
                    skipped_row_count -= offset;
                    for slice in slice_batch(&batch, offset, max_size / MIN_BATCHES_PER_STREAM) {
                        let size = compute_batch_size(&slice);
                        if stream_size > 0 && stream_size + size > max_size {
                            end_stream(&mut writer, false)?;
                            (writer, stream_size) = (start_stream()?, 0);
                        }
                        stream_size += size;
                        writer.write(&slice)?;
                        send_buffer(&mut writer)?;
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

/// Divides the rows of `batch` from `offset` on into slices of at most `max_size` bytes, or one row.
fn slice_batch(
    batch: &RecordBatch,
    mut offset: usize,
    max_size: usize,
) -> impl Iterator<Item = RecordBatch> {
    std::iter::from_fn(move || {
        let mut slice = batch.slice(offset, batch.num_rows() - offset);
        while slice.num_rows() > 1 && compute_batch_size(&slice) > max_size {
            slice = slice.slice(0, slice.num_rows().div_ceil(2));
        }
        offset += slice.num_rows();
        (slice.num_rows() > 0).then_some(slice)
    })
}
