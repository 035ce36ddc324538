//! Holds the chunks of one attempt, in reserved memory or in a temporary file.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryReservation};
use parking_lot::RwLock;
use rumordb_sql::convert_error;
use rumordb_types::{SqlError, SqlResult, SqlState};

use super::{Chunk, PAGE_SIZE};
use crate::admission::SpillableBuffer;
use crate::spill_directory::SpillDirectory;
use crate::{Executor, SelfJoinInput, TaskEnvironment};

/// A buffer with fewer bytes in memory is not worth a file when another thread lacks memory.
const MIN_SPILLABLE_SIZE: usize = 256 << 10;

pub struct OutputBuffer {
    /// An output of at most this size is spilled only if memory is exhausted.
    inline_limit: usize,
    byte_counts: Vec<u64>,
    byte_count: usize,
    store: Arc<ChunkStore>,
    /// Whether the node may spill `store`.
    is_registered: bool,
}

struct ChunkStore {
    executor: Arc<Executor>,
    reservation: MemoryReservation,
    content: RwLock<Content>,
}

struct Content {
    shares: Vec<Vec<StoredChunk>>,
    spill_file: SpillFile,
}

/// A temporary file, once it is needed. It has no name, so a crash leaves nothing behind.
#[derive(Default)]
struct SpillFile {
    file: Option<File>,
    size: u64,
}

/// The fields of a [`Chunk`].
type StoredChunk = (usize, Option<SelfJoinInput>, StoredBytes);

enum StoredBytes {
    Memory(Bytes),
    File { offset: u64, size: usize, checksum: u32 },
}

impl OutputBuffer {
    pub fn new(environment: &TaskEnvironment, share_count: usize, inline_limit: usize) -> Self {
        let shares = (0..share_count).map(|_| Vec::new()).collect();
        let store = ChunkStore {
            executor: environment.get_executor().clone(),
            reservation: MemoryConsumer::new("exchange output")
                .register(environment.get_memory_pool()),
            content: Content { shares, spill_file: SpillFile::default() }.into(),
        };
        let byte_counts = vec![0; share_count];
        Self { inline_limit, byte_counts, byte_count: 0, store: store.into(), is_registered: false }
    }

    /// Appends `chunk` to `share`. Fails with SQLSTATE 53200 if it neither fits nor can be spilled.
    pub fn append_chunk(&mut self, share: usize, chunk: Chunk) -> SqlResult<()> {
        let size = chunk.bytes.len();
        self.byte_count += size;
        self.byte_counts[share] += size as u64;
        let ChunkStore { executor, reservation, content } = &*self.store;
        let prefers_memory =
            self.byte_count <= self.inline_limit || !executor.is_memory_short(size);
        let stored_bytes = match &executor.spill_directory {
            None => {
                reservation.try_grow(size).map_err(convert_error)?;
                StoredBytes::Memory(chunk.bytes)
            }
            Some(_) if prefers_memory && reservation.try_grow(size).is_ok() => {
                StoredBytes::Memory(chunk.bytes)
            }
            Some(directory) => {
                content.write().spill_file.append_bytes(executor, directory, &chunk.bytes)?
            }
        };
        content.write().shares[share].push((chunk.bucket, chunk.input, stored_bytes));
        if !self.is_registered && reservation.size() >= MIN_SPILLABLE_SIZE {
            let buffers = &executor.admission.get_caches().buffers;
            buffers.register_buffer(Arc::<ChunkStore>::downgrade(&self.store));
            self.is_registered = true;
        }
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
        self.store.content.try_read().is_none_or(|content| content.spill_file.file.is_some())
    }

    /// Returns all chunks of each share.
    pub fn read_shares(&self) -> SqlResult<Vec<Vec<Chunk>>> {
        let Content { shares, spill_file } = &*self.store.content.read();
        let read_share =
            |share: &Vec<_>| share.iter().map(|entry| spill_file.read_chunk(entry)).collect();
        shares.iter().map(read_share).collect()
    }

    /// Returns a page of the chunks of `share` from `position` on, restricted to `bucket` if given,
    /// and the position of the next page if there is one.
    pub fn read_page(
        &self,
        share: usize,
        bucket: Option<usize>,
        position: usize,
    ) -> SqlResult<(Vec<Chunk>, Option<usize>)> {
        let Content { shares, spill_file } = &*self.store.content.read();
        let entries = shares.get(share).and_then(|entries| entries.get(position..));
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
            let chunk = spill_file.read_chunk(entry)?;
            size += chunk.bytes.len();
            chunks.push(chunk);
        }
        Ok((chunks, None))
    }
}

impl SpillableBuffer for ChunkStore {
    fn spill_content(&self) -> usize {
        let directory = self.executor.spill_directory.as_ref();
        let directory = directory.filter(|_| self.reservation.size() >= MIN_SPILLABLE_SIZE);
        let Some(directory) = directory else { return 0 };
        // A thread that waits here for another one's spill then finds the memory that it needs.
        let Content { shares, spill_file } = &mut *self.content.write();
        let mut freed_size = 0;
        for (.., stored_bytes) in shares.iter_mut().flatten() {
            let StoredBytes::Memory(bytes) = stored_bytes else { continue };
            // The chunks that the disk does not take stay in memory.
            let Ok(spilled) = spill_file.append_bytes(&self.executor, directory, bytes) else {
                break;
            };
            freed_size += bytes.len();
            *stored_bytes = spilled;
        }
        self.reservation.shrink(freed_size);
        freed_size
    }
}

impl SpillFile {
    fn append_bytes(
        &mut self,
        executor: &Executor,
        directory: &SpillDirectory,
        bytes: &[u8],
    ) -> SqlResult<StoredBytes> {
        directory.check_space(bytes.len())?;
        let file = match &mut self.file {
            Some(file) => file,
            None => self.file.insert(tempfile::tempfile_in(&directory.path)?),
        };
        let offset = self.size;
        file.write_all_at(bytes, offset)?;
        executor.exchange_spill_size.fetch_add(bytes.len() as u64, Relaxed);
        self.size += bytes.len() as u64;
        Ok(StoredBytes::File { offset, size: bytes.len(), checksum: crc32fast::hash(bytes) })
    }

    fn read_chunk(&self, (bucket, input, stored_bytes): &StoredChunk) -> SqlResult<Chunk> {
        let bytes = match *stored_bytes {
            StoredBytes::Memory(ref bytes) => bytes.clone(),
            StoredBytes::File { offset, size, checksum } => {
                let file = self.file.as_ref().expect("a spilled chunk has a file");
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

impl Drop for ChunkStore {
    fn drop(&mut self) {
        self.executor
            .exchange_spill_size
            .fetch_sub(self.content.get_mut().spill_file.size, Relaxed);
    }
}
