//! The segments of the rows that a snapshot computes. An old cut can need one for each row of its table.

use std::sync::Arc;
use std::{fmt, io};

use bytes::Bytes;
use rumordb_filesystem::File;
use rumordb_segment::Segment;
use rumordb_types::{SqlError, SqlResult, SqlState};

use crate::Storage;
use crate::cache_file::{CacheFile, CachedBytes};

/// The bytes that a snapshot keeps in memory, as a divisor of the capacity of the caches.
const MEMORY_DIVISOR: usize = 16;
/// The same if the disk lacks space or a write fails.
const FULL_DISK_MEMORY_DIVISOR: usize = 4;
/// The unit in which a spilled segment is decrypted.
const BLOCK_LENGTH: usize = 64 << 10;

/// Keeps the first segments of one snapshot in memory, and the others in a [`CacheFile`].
pub(super) struct ComputedSegments<'a> {
    storage: Option<&'a Storage>,
    memory_size: usize,
    file: Option<Arc<CacheFile>>,
}

impl<'a> ComputedSegments<'a> {
    /// Without `storage`, all segments stay in memory.
    pub fn new(storage: Option<&'a Storage>) -> Self {
        Self { storage, memory_size: 0, file: None }
    }

    /// Opens the segment with `bytes`. Fails with SQLSTATE 53200 if neither memory nor disk has room.
    pub fn open_segment(&mut self, bytes: Bytes) -> SqlResult<Segment> {
        let memory_size = self.memory_size + bytes.len();
        if let Some(storage) = self.storage
            && let capacity = storage.options.cache_byte_count
            && memory_size > capacity / MEMORY_DIVISOR
        {
            if storage.has_space_for_cache(bytes.len() as u64)
                && let Ok(segment) = self.spill_segment(storage, &bytes)
            {
                return Ok(segment);
            } else if self.memory_size > capacity / FULL_DISK_MEMORY_DIVISOR {
                let message = format!(
                    "out of memory: the rows that have changed since the cut take over {} KiB, \
                     and the disk cannot take them",
                    self.memory_size >> 10
                );
                return Err(SqlError::new(SqlState::OUT_OF_MEMORY, message));
            }
        }
        self.memory_size = memory_size;
        Segment::open_bytes(bytes)
    }

    fn spill_segment(&mut self, storage: &Storage, bytes: &[u8]) -> SqlResult<Segment> {
        let file = self.file.take().map_or_else(|| storage.create_cache_file(), Ok)?;
        let file = self.file.insert(file);
        let blocks = bytes.chunks(BLOCK_LENGTH).map(|block| file.write_bytes(block));
        let spilled =
            SpilledFile { blocks: blocks.collect::<SqlResult<_>>()?, length: bytes.len() };
        Segment::open_file(Arc::new(spilled), &storage.files.page_cache)
    }
}

/// A read-only file whose blocks are in a [`CacheFile`].
struct SpilledFile {
    blocks: Vec<CachedBytes>,
    length: usize,
}

impl fmt::Debug for SpilledFile {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{} spilled bytes", self.length)
    }
}

impl File for SpilledFile {
    fn read_exact_at(&self, mut buffer: &mut [u8], offset: u64) -> io::Result<()> {
        let (mut offset, mut block) = (offset as usize, Vec::new());
        if offset.saturating_add(buffer.len()) > self.length {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        while !buffer.is_empty() {
            let (index, start) = (offset / BLOCK_LENGTH, offset % BLOCK_LENGTH);
            block.resize(BLOCK_LENGTH.min(self.length - index * BLOCK_LENGTH), 0);
            self.blocks[index].read_bytes(&mut block).map_err(io::Error::other)?;
            let (part, rest) = buffer.split_at_mut(buffer.len().min(block.len() - start));
            part.copy_from_slice(&block[start..start + part.len()]);
            (offset, buffer) = (offset + part.len(), rest);
        }
        Ok(())
    }

    fn get_length(&self) -> io::Result<u64> {
        Ok(self.length as u64)
    }

    fn write_all_at(&self, _: &[u8], _: u64) -> io::Result<()> {
        Err(io::ErrorKind::ReadOnlyFilesystem.into())
    }

    fn set_length(&self, _: u64) -> io::Result<()> {
        Err(io::ErrorKind::ReadOnlyFilesystem.into())
    }

    fn sync_data(&self) -> io::Result<()> {
        Ok(())
    }
}
