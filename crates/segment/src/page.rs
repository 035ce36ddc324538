//! Checksummed pages: writing them to a file or to memory, and reading them back.

use std::collections::HashSet;
use std::fmt;
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use parking_lot::Mutex;
use rumordb_filesystem::File;
use rumordb_types::{SqlError, SqlResult, SqlState};
use serde::{Deserialize, Serialize};

use crate::cache::{CacheKey, Cacheable};
use crate::{IndexFiles, PageCache, build_corruption_error, check_integrity};

const WRITE_BUFFER_LENGTH: usize = 256 << 10;
const MAX_READ_AHEAD_LENGTH: usize = 64 << 10;

/// The position of a page in its segment, and its CRC-32.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PageLocation {
    pub offset: u64,
    pub length: u32,
    pub checksum: u32,
}

/// The destination of a segment's pages.
pub struct PageSink {
    file: Option<Arc<dyn File>>,
    flushed_length: u64,
    buffer: Vec<u8>,
}

impl PageSink {
    /// Returns a sink that writes from the start of `file`, or to memory without one.
    pub fn new(file: Option<Arc<dyn File>>) -> Self {
        Self { file, flushed_length: 0, buffer: Vec::new() }
    }

    /// Writes the bytes that `encode` appends to its argument as one page.
    pub fn write_page(&mut self, encode: impl FnOnce(&mut Vec<u8>)) -> SqlResult<PageLocation> {
        let start = self.buffer.len();
        encode(&mut self.buffer);
        let page = &self.buffer[start..];
        let length = u32::try_from(page.len()).map_err(|_| {
            let message = format!("a page of {} bytes exceeds the limit of 4 GiB", page.len());
            SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message)
        })?;
        let offset = self.flushed_length + start as u64;
        let location = PageLocation { offset, length, checksum: crc32fast::hash(page) };
        if self.buffer.len() >= WRITE_BUFFER_LENGTH {
            self.flush_buffer()?;
        }
        Ok(location)
    }

    /// Returns what was written, for reading. Only a file uses `cache`.
    pub fn into_source(mut self, cache: Option<&Arc<PageCache>>) -> SqlResult<PageSource> {
        self.flush_buffer()?;
        Ok(match self.file {
            Some(file) => PageSource::for_file(file, 0..self.flushed_length, cache.cloned()),
            None => PageSource::for_bytes(self.buffer.into_boxed_slice().into()),
        })
    }

    fn flush_buffer(&mut self) -> SqlResult<()> {
        if let Some(file) = &self.file {
            file.write_all_at(&self.buffer, self.flushed_length)?;
            self.flushed_length += self.buffer.len() as u64;
            self.buffer.clear();
        }
        Ok(())
    }
}

/// The encoded bytes of a segment.
pub struct PageSource {
    pub id: u64,
    pub length: u64,
    medium: Medium,
    pub cache: Option<Arc<PageCache>>,
    /// The result of [`crate::Segment::compute_digest`].
    pub digest: OnceLock<u64>,
    pub index_files: OnceLock<Box<dyn IndexFiles>>,
    /// The entries that were loaded into `cache`. They leave it with the segment.
    loaded_keys: Mutex<HashSet<CacheKey>>,
}

impl Drop for PageSource {
    fn drop(&mut self) {
        if let Some(cache) = &self.cache {
            self.loaded_keys.get_mut().drain().for_each(|key| cache.remove_entry(self.id, key));
        }
    }
}

#[derive(Clone)]
enum Medium {
    File { file: Arc<dyn File>, start: u64 },
    Memory(Bytes),
}

impl PageSource {
    pub fn for_file(file: Arc<dyn File>, range: Range<u64>, cache: Option<Arc<PageCache>>) -> Self {
        let length = range.end.saturating_sub(range.start);
        Self::new(Medium::File { file, start: range.start }, length, cache)
    }

    pub fn for_bytes(bytes: Bytes) -> Self {
        let length = bytes.len() as u64;
        Self::new(Medium::Memory(bytes), length, None)
    }

    fn new(medium: Medium, length: u64, cache: Option<Arc<PageCache>>) -> Self {
        static NEXT_ID: AtomicU64 = AtomicU64::new(0);
        let id = NEXT_ID.fetch_add(1, Ordering::Relaxed);
        Self {
            id,
            length,
            medium,
            cache,
            digest: OnceLock::new(),
            index_files: OnceLock::new(),
            loaded_keys: Mutex::default(),
        }
    }

    /// Returns the same bytes without a cache.
    pub fn bypass_cache(&self) -> Self {
        Self::new(self.medium.clone(), self.length, None)
    }

    pub fn record_read_failure(&self) {
        self.cache.iter().for_each(|cache| cache.record_read_failure());
    }

    /// Returns `length` bytes from `offset`, without verification.
    pub fn read_bytes(&self, offset: u64, length: usize) -> SqlResult<Bytes> {
        self.check_range(offset, length)?;
        match &self.medium {
            Medium::Memory(bytes) => Ok(bytes.slice(offset as usize..offset as usize + length)),
            Medium::File { file, start } => {
                let mut buffer = vec![0; length];
                read_file(file.as_ref(), &mut buffer, start + offset)
                    .inspect_err(|_| self.record_read_failure())?;
                Ok(buffer.into())
            }
        }
    }

    /// Starts to read the bytes from `first_page` through `last_page` from the device.
    pub fn prefetch_pages(&self, first_page: PageLocation, last_page: PageLocation) {
        if let Medium::File { file, start } = &self.medium {
            let end = last_page.offset.saturating_add(last_page.length.into()).min(self.length);
            file.prefetch_range(start + first_page.offset.min(end)..start + end);
        }
    }

    /// Returns the result of `load`, through the cache if there is one.
    pub fn get_or_load<T: Cacheable>(
        &self,
        key: CacheKey,
        load: impl FnOnce() -> SqlResult<T>,
    ) -> SqlResult<Arc<T>> {
        match &self.cache {
            Some(cache) => cache.get_or_load(self.id, key, || {
                self.loaded_keys.lock().insert(key);
                load()
            }),
            None => load().map(Arc::new),
        }
    }

    fn check_range(&self, offset: u64, length: usize) -> SqlResult<()> {
        let is_inside = offset.checked_add(length as u64).is_some_and(|end| end <= self.length);
        check_integrity(is_inside, "a page ends after the end of the segment")
    }
}

impl fmt::Debug for PageSource {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "PageSource {{ id: {}, length: {} }}", self.id, self.length)
    }
}

/// Reads and verifies pages. Consecutive reads of a file double the length that is read ahead.
pub struct PageReader {
    source: Arc<PageSource>,
    buffer: Vec<u8>,
    buffered_range: Range<u64>,
    verified_page: PageLocation,
    prefetch_end: u64,
}

impl PageReader {
    pub fn new(source: &Arc<PageSource>) -> Self {
        Self {
            source: Arc::clone(source),
            buffer: Vec::new(),
            buffered_range: 0..0,
            verified_page: PageLocation::default(),
            prefetch_end: 0,
        }
    }

    /// Announces that consecutive pages up to `last_page` are read next, so that they share reads.
    pub fn prefetch_through(&mut self, last_page: PageLocation) {
        let end = last_page.offset.saturating_add(last_page.length.into());
        self.prefetch_end = end.min(self.source.length);
    }

    /// Returns the page at `location`. Reading the same page again costs nothing.
    pub fn read_page(&mut self, location: PageLocation) -> SqlResult<&[u8]> {
        let (offset, length) = (location.offset, location.length as usize);
        if length == 0 {
            return Ok(&[]);
        }
        self.source.check_range(offset, length)?;
        let page = match &self.source.medium {
            Medium::Memory(bytes) => &bytes[offset as usize..][..length],
            Medium::File { file, start } => {
                let buffered = self.buffered_range.clone();
                if offset < buffered.start || offset + length as u64 > buffered.end {
                    let read_length = self.choose_read_length(offset, length);
                    self.buffer.resize(self.buffer.len().max(read_length), 0);
                    (self.buffered_range, self.verified_page) = (0..0, PageLocation::default());
                    read_file(file.as_ref(), &mut self.buffer[..read_length], start + offset)
                        .inspect_err(|_| self.source.record_read_failure())?;
                    self.buffered_range = offset..offset + read_length as u64;
                }
                &self.buffer[(offset - self.buffered_range.start) as usize..][..length]
            }
        };
        if location != self.verified_page && crc32fast::hash(page) != location.checksum {
            self.source.record_read_failure();
            return Err(build_corruption_error(format_args!(
                "the checksum of the page at offset {offset} does not match"
            )));
        }
        self.verified_page = location;
        Ok(page)
    }

    fn choose_read_length(&self, offset: u64, page_length: usize) -> usize {
        if offset < self.prefetch_end {
            return page_length
                .max(((self.prefetch_end - offset) as usize).min(MAX_READ_AHEAD_LENGTH));
        }
        let Range { start, end } = self.buffered_range;
        if start == end || !(start..=end).contains(&offset) {
            return page_length;
        }
        // The pages of a column have similar lengths, so a multiple rarely ends inside a page.
        let limit = (2 * (end - start) as usize).min(MAX_READ_AHEAD_LENGTH);
        let read_length = page_length * (limit / page_length).max(1);
        read_length.min((self.source.length - offset) as usize)
    }
}

fn read_file(file: &dyn File, buffer: &mut [u8], offset: u64) -> SqlResult<()> {
    file.read_exact_at(buffer, offset).map_err(|error| match error.kind() {
        std::io::ErrorKind::UnexpectedEof => build_corruption_error("the file is truncated"),
        _ => error.into(),
    })
}

#[cfg(test)]
mod tests {
    use rumordb_filesystem::{FileSystem, MemoryFileSystem};

    use super::*;

    impl Cacheable for u64 {
        fn get_byte_count(&self) -> usize {
            size_of::<Self>()
        }
    }

    #[test]
    fn dropped_source_leaves_nothing_in_the_cache() {
        let cache = PageCache::new(1 << 20);
        let file = MemoryFileSystem::default().create_file("segment".as_ref()).unwrap();
        let source = PageSource::for_file(file, 0..0, Some(cache.clone()));
        source.get_or_load(CacheKey::KeyIndex, || Ok(7u64)).unwrap();
        assert!(cache.get_byte_count() > 0);
        drop(source);
        assert_eq!(cache.get_byte_count(), 0);
    }
}
