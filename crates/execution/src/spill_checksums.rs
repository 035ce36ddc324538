//! The checksums of one temporary file of DataFusion, which decodes such a file without validation.
//!
//! The file does not outlive its process, so the checksums stay in memory.

use std::sync::Arc;

use bytes::{Bytes, BytesMut};
use crc32fast::Hasher;
use datafusion::common::Result;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use parking_lot::Mutex;
use rumordb_sql::wrap_error;
use rumordb_types::{SqlError, SqlState};

const MAX_BLOCK_BYTES: usize = 64 << 10;

/// The length and the CRC-32 of each block of a file.
#[derive(Clone, Default)]
pub(crate) struct SpillChecksums(Arc<Mutex<Blocks>>);

#[derive(Default)]
struct Blocks {
    complete: Vec<(usize, u32)>,
    last_length: usize,
    last_hasher: Hasher,
}

impl Blocks {
    fn complete_last_block(&mut self) {
        if self.last_length > 0 {
            let checksum = std::mem::take(&mut self.last_hasher).finalize();
            self.complete.push((std::mem::take(&mut self.last_length), checksum));
        }
    }
}

impl SpillChecksums {
    /// Records that `bytes` have been appended to the file.
    pub fn add_bytes(&self, bytes: &[u8]) {
        let mut blocks = self.0.lock();
        for chunk in bytes.chunks(MAX_BLOCK_BYTES) {
            if blocks.last_length + chunk.len() > MAX_BLOCK_BYTES {
                blocks.complete_last_block();
            }
            blocks.last_length += chunk.len();
            blocks.last_hasher.update(chunk);
        }
    }

    /// Returns `contents`, those of the file, and fails with SQLSTATE XX001 at the first damaged block.
    pub fn verify_contents(
        &self,
        contents: BoxStream<'static, Result<Bytes>>,
    ) -> BoxStream<'static, Result<Bytes>> {
        let state = (self.clone(), contents, BytesMut::new(), 0);
        let blocks =
            stream::try_unfold(state, |(checksums, mut contents, mut buffer, index)| async move {
                let Some((length, checksum)) = checksums.find_block(index) else { return Ok(None) };
                while buffer.len() < length
                    && let Some(bytes) = contents.try_next().await?
                {
                    buffer.extend_from_slice(&bytes);
                }
                let block = buffer.split_to(length.min(buffer.len())).freeze();
                if block.len() < length || crc32fast::hash(&block) != checksum {
                    let message =
                        format!("block {index} of a temporary file of the query is damaged");
                    return Err(wrap_error(SqlError::new(SqlState::DATA_CORRUPTED, message)));
                }
                Ok(Some((block, (checksums, contents, buffer, index + 1))))
            });
        blocks.boxed()
    }

    /// An operator can read a file that is still being written, so this ends the last block if it is next.
    fn find_block(&self, index: usize) -> Option<(usize, u32)> {
        let mut blocks = self.0.lock();
        if index == blocks.complete.len() {
            blocks.complete_last_block();
        }
        blocks.complete.get(index).copied()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn changed_or_missing_byte_fails_the_read() {
        let bytes: Vec<u8> = (0..3 * MAX_BLOCK_BYTES).map(|index| index as u8).collect();
        let checksums = SpillChecksums::default();
        bytes.chunks(100_000).for_each(|chunk| checksums.add_bytes(chunk));
        let read_file = async |bytes: &[u8]| {
            let chunks: Vec<_> = bytes.chunks(7000).map(Bytes::copy_from_slice).collect();
            let blocks = checksums.verify_contents(stream::iter(chunks).map(Ok).boxed());
            blocks.try_collect::<Vec<_>>().await.map(|blocks| blocks.concat())
        };
        assert_eq!(read_file(&bytes).await.unwrap(), bytes);
        assert!(read_file(&bytes[..bytes.len() - 1]).await.is_err());
        for offset in [0, MAX_BLOCK_BYTES, bytes.len() - 1] {
            let mut damaged = bytes.clone();
            damaged[offset] ^= 1;
            assert!(read_file(&damaged).await.is_err(), "offset {offset}");
        }
    }
}
