//! Holds the chunks of one attempt, in reserved memory or in a temporary file.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryReservation};
use rumordb_sql::convert_error;
use rumordb_types::{SqlError, SqlResult, SqlState};

use super::{Chunk, PAGE_SIZE};
use crate::spill_directory::SpillDirectory;
use crate::{Executor, SelfJoinInput, TaskEnvironment};

pub struct OutputBuffer {
    executor: Arc<Executor>,
    /// An output of at most this size is spilled only if memory is exhausted.
    inline_limit: usize,
    shares: Vec<Vec<StoredChunk>>,
    byte_counts: Vec<u64>,
    byte_count: usize,
    reservation: MemoryReservation,
    /// The temporary file and its size. It has no name, so a crash leaves nothing behind.
    spill_file: Option<(File, u64)>,
}

/// The fields of a [`Chunk`].
type StoredChunk = (usize, Option<SelfJoinInput>, StoredBytes);

enum StoredBytes {
    Memory(Bytes),
    File { offset: u64, size: usize, checksum: u32 },
}

impl OutputBuffer {
    pub fn new(environment: &TaskEnvironment, share_count: usize, inline_limit: usize) -> Self {
        Self {
            reservation: MemoryConsumer::new("exchange output")
                .register(environment.get_memory_pool()),
            executor: environment.get_executor().clone(),
            inline_limit,
            shares: (0..share_count).map(|_| Vec::new()).collect(),
            byte_counts: vec![0; share_count],
            byte_count: 0,
            spill_file: None,
        }
    }

    /// Appends `chunk` to `share`. Fails with SQLSTATE 53200 if it neither fits nor can be spilled.
    pub fn append_chunk(&mut self, share: usize, chunk: Chunk) -> SqlResult<()> {
        let size = chunk.bytes.len();
        self.byte_count += size;
        self.byte_counts[share] += size as u64;
        let executor = self.executor.clone();
        let prefers_memory =
            self.byte_count <= self.inline_limit || !executor.is_memory_short(size);
        let stored_bytes = match &executor.spill_directory {
            None => {
                self.reservation.try_grow(size).map_err(convert_error)?;
                StoredBytes::Memory(chunk.bytes)
            }
            Some(_) if prefers_memory && self.reservation.try_grow(size).is_ok() => {
                StoredBytes::Memory(chunk.bytes)
            }
            Some(directory) => self.spill_bytes(directory, &chunk.bytes)?,
        };
        self.shares[share].push((chunk.bucket, chunk.input, stored_bytes));
        Ok(())
    }

    pub fn get_byte_count(&self) -> usize {
        self.byte_count
    }

    /// Returns the size of each share.
    pub fn get_share_sizes(&self) -> &[u64] {
        &self.byte_counts
    }

    /// Returns whether reading may block on the disk.
    pub fn is_spilled(&self) -> bool {
        self.spill_file.is_some()
    }

    /// Returns all chunks of each share.
    pub fn read_shares(&self) -> SqlResult<Vec<Vec<Chunk>>> {
        let read_share =
            |share: &Vec<_>| share.iter().map(|entry| self.read_chunk(entry)).collect();
        self.shares.iter().map(read_share).collect()
    }

    /// Returns a page of the chunks of `share` from `position` on, restricted to `bucket` if given,
    /// and the position of the next page if there is one.
    pub fn read_page(
        &self,
        share: usize,
        bucket: Option<usize>,
        position: usize,
    ) -> SqlResult<(Vec<Chunk>, Option<usize>)> {
        let entries = self.shares.get(share).and_then(|entries| entries.get(position..));
        let entries = entries
            .ok_or_else(|| SqlError::internal(format!("share {share} has no chunk {position}")))?;
        let (mut chunks, mut size) = (Vec::new(), 0);
        for (index, entry) in entries.iter().enumerate() {
            if bucket.is_some_and(|bucket| bucket != entry.0) {
                continue;
            }
            if size >= PAGE_SIZE {
                return Ok((chunks, Some(position + index)));
            }
            let chunk = self.read_chunk(entry)?;
            size += chunk.bytes.len();
            chunks.push(chunk);
        }
        Ok((chunks, None))
    }

    fn spill_bytes(&mut self, directory: &SpillDirectory, bytes: &[u8]) -> SqlResult<StoredBytes> {
        directory.check_space(bytes.len())?;
        let (file, file_size) = match &mut self.spill_file {
            Some(spill_file) => spill_file,
            None => self.spill_file.insert((tempfile::tempfile_in(&directory.path)?, 0)),
        };
        file.write_all_at(bytes, *file_size)?;
        self.executor.exchange_spill_size.fetch_add(bytes.len() as u64, Relaxed);
        let offset = std::mem::replace(file_size, *file_size + bytes.len() as u64);
        Ok(StoredBytes::File { offset, size: bytes.len(), checksum: crc32fast::hash(bytes) })
    }

    fn read_chunk(&self, (bucket, input, stored_bytes): &StoredChunk) -> SqlResult<Chunk> {
        let bytes = match *stored_bytes {
            StoredBytes::Memory(ref bytes) => bytes.clone(),
            StoredBytes::File { offset, size, checksum } => {
                let (file, _) = self.spill_file.as_ref().expect("a spilled chunk has a file");
                let mut bytes = vec![0; size];
                file.read_exact_at(&mut bytes, offset)?;
                if crc32fast::hash(&bytes) != checksum {
                    let message = format!("checksum mismatch at offset {offset} of a spill file");
                    return Err(SqlError::new(SqlState::DATA_CORRUPTED, message));
                }
                bytes.into()
            }
        };
        Ok(Chunk { bucket: *bucket, input: *input, bytes })
    }
}

impl Drop for OutputBuffer {
    fn drop(&mut self) {
        if let Some((_, file_size)) = self.spill_file {
            self.executor.exchange_spill_size.fetch_sub(file_size, Relaxed);
        }
    }
}
