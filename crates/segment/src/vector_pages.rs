//! The pages of a column's packed vectors, which scans read through the page cache.
//!
//! Copying a page from the kernel and verifying it costs more than unpacking it. So the cache keeps
//! groups of verified pages, still packed. After a miss, the device reads the next groups of the column
//! while the scan processes this one.

use std::ops::Range;
use std::sync::Arc;

use rumordb_types::SqlResult;

use crate::cache::{CacheKey, Cacheable};
use crate::footer::VectorDescriptor;
use crate::page::PageReader;
use crate::{Column, VECTOR_SIZE};

/// The number of consecutive vectors whose pages are one entry of the cache.
const VECTORS_PER_GROUP: usize = 64;
/// A scan is sparse if it reads less than this fraction of a group, as a divisor.
const MIN_SCAN_DIVISOR: usize = 4;
/// The number of groups after a missed one that are read ahead.
const READ_AHEAD_GROUP_COUNT: usize = 2;
const CACHE_LINE_SIZE: usize = 64;

/// Where a cursor gets the pages of vectors.
pub enum VectorPages {
    Uncached,
    Cached(GroupReader),
}

pub struct GroupReader {
    /// Whether the scan reads only a few vectors.
    is_sparse: bool,
    /// Whether missed groups may enter the cache.
    fills_cache: bool,
    /// The index of the group that was read last, and its pages unless the cache has refused them.
    last_group: Option<(usize, Option<Arc<PageGroup>>)>,
    /// The number of vectors that the scan reads after those of the groups so far, at least.
    remaining_vector_count: usize,
    /// The index of the first vector that has not been read ahead.
    read_ahead_end: usize,
}

pub struct PageGroup {
    bytes: Vec<u8>,
    /// The start of each page in `bytes`, and then their end.
    offsets: Vec<usize>,
}

impl Cacheable for PageGroup {
    fn get_byte_count(&self) -> usize {
        self.bytes.capacity() + size_of_val(self.offsets.as_slice())
    }
}

impl VectorPages {
    /// Returns the source for a scan of `vector_count` vectors of `column`.
    pub fn for_scan(column: &Column, vector_count: usize, fills_cache: bool) -> Self {
        let group_size = VECTORS_PER_GROUP.min(column.get_encoding().get_vectors().len());
        match column.get_source().cache.is_some() {
            true => Self::Cached(GroupReader {
                is_sparse: vector_count * MIN_SCAN_DIVISOR < group_size,
                fills_cache,
                last_group: None,
                remaining_vector_count: vector_count,
                read_ahead_end: 0,
            }),
            false => Self::Uncached,
        }
    }

    /// Starts to load the cache lines of those of the ascending `rows` that are in the group which was read
    /// last. The position of a value in its page is about that of its row in the vector.
    pub fn prefetch_rows(&self, rows: &[u32]) {
        let Self::Cached(GroupReader { last_group: Some((group_index, Some(group))), .. }) = self
        else {
            return;
        };
        for &row in rows {
            let vector_index = row as usize / VECTOR_SIZE;
            if vector_index / VECTORS_PER_GROUP != *group_index {
                break;
            } else if let Some(&[start, end, ..]) =
                group.offsets.get(vector_index % VECTORS_PER_GROUP..)
            {
                let offset = start + (end - start) * (row as usize % VECTOR_SIZE) / VECTOR_SIZE;
                let address = group.bytes.as_ptr().wrapping_add(offset);
                crate::prefetch_address(address);
                crate::prefetch_address(address.wrapping_add(CACHE_LINE_SIZE));
            }
        }
    }

    /// Returns the verified page of the vector with `vector_index`, which `column` must have.
    pub fn read_page<'a>(
        &'a mut self,
        column: &Column,
        reader: &'a mut PageReader,
        vector_index: usize,
    ) -> SqlResult<&'a [u8]> {
        let vectors = column.get_encoding().get_vectors();
        crate::prefetch_address(vectors.as_ptr().wrapping_add(vector_index + 2));
        let (group_index, page_index) =
            (vector_index / VECTORS_PER_GROUP, vector_index % VECTORS_PER_GROUP);
        if let Self::Cached(groups) = self {
            if groups.last_group.as_ref().is_none_or(|(index, _)| *index != group_index) {
                let group = groups.load_group(column, reader, vector_index)?;
                groups.last_group = Some((group_index, group));
            }
            if let Some((_, Some(group))) = &groups.last_group {
                return Ok(&group.bytes[group.offsets[page_index]..group.offsets[page_index + 1]]);
            }
        }
        reader.read_page(vectors[vector_index].page)
    }
}

impl GroupReader {
    /// Returns the group with `vector_index`, if the cache has it or admits it.
    fn load_group(
        &mut self,
        column: &Column,
        reader: &mut PageReader,
        vector_index: usize,
    ) -> SqlResult<Option<Arc<PageGroup>>> {
        let (source, vectors) = (column.get_source(), column.get_encoding().get_vectors());
        let group_index = vector_index / VECTORS_PER_GROUP;
        let start = group_index * VECTORS_PER_GROUP;
        let end = vectors.len().min(start + VECTORS_PER_GROUP);
        let ahead_count = (end - vector_index + READ_AHEAD_GROUP_COUNT * VECTORS_PER_GROUP)
            .min(self.remaining_vector_count);
        self.remaining_vector_count =
            self.remaining_vector_count.saturating_sub(end - vector_index);
        let key = CacheKey::PageGroup { column_index: column.get_index(), group_index };
        let Some(cache) = &source.cache else { return Ok(None) };
        if let Some(group) = cache.find_entry(source.id, key) {
            return Ok(Some(group));
        }
        let is_admitted = if self.is_sparse {
            self.fills_cache && cache.admit_sparse_read(key, 0)
        } else {
            self.read_ahead(column, vector_index..vectors.len().min(vector_index + ahead_count));
            self.fills_cache && cache.admit_column_pages()
        };
        let read_group = || PageGroup::read_group(reader, &vectors[start..end]);
        is_admitted.then(|| source.get_or_load(key, read_group)).transpose()
    }

    fn read_ahead(&mut self, column: &Column, vector_indices: Range<usize>) {
        let new_indices = vector_indices.start.max(self.read_ahead_end)..vector_indices.end;
        prefetch_vectors(column, new_indices);
        self.read_ahead_end = self.read_ahead_end.max(vector_indices.end);
    }
}

/// Starts to read those pages of `vector_indices` whose groups are not in the cache.
pub fn prefetch_uncached_groups(column: &Column, vector_indices: Range<usize>) {
    let (source, Range { start, end }) = (column.get_source(), vector_indices);
    let Some(cache) = &source.cache else { return };
    for group_index in start / VECTORS_PER_GROUP..end.div_ceil(VECTORS_PER_GROUP) {
        let key = CacheKey::PageGroup { column_index: column.get_index(), group_index };
        if !cache.has_entry(source.id, key) {
            let group_start = group_index * VECTORS_PER_GROUP;
            prefetch_vectors(
                column,
                start.max(group_start)..end.min(group_start + VECTORS_PER_GROUP),
            );
        }
    }
}

fn prefetch_vectors(column: &Column, vector_indices: Range<usize>) {
    let vectors = column.get_encoding().get_vectors().get(vector_indices).unwrap_or_default();
    if let Some((first, last)) = vectors.first().zip(vectors.last()) {
        column.get_source().prefetch_pages(first.page, last.page);
    }
}

impl PageGroup {
    fn read_group(reader: &mut PageReader, vectors: &[VectorDescriptor]) -> SqlResult<Self> {
        /// The validity bitmap and offsets of 64 bits. A damaged footer can state a higher length.
        const MAX_PAGE_LENGTH: usize = VECTOR_SIZE * 65 / 8;
        let lengths = vectors.iter().map(|vector| MAX_PAGE_LENGTH.min(vector.page.length as usize));
        let (mut bytes, mut offsets) = (Vec::with_capacity(lengths.sum()), vec![0]);
        vectors.last().inspect(|vector| reader.prefetch_through(vector.page));
        for vector in vectors {
            bytes.extend_from_slice(reader.read_page(vector.page)?);
            offsets.push(bytes.len());
        }
        Ok(Self { bytes, offsets })
    }
}
