//! The pages of a column's packed vectors, which scans read through the page cache.
//!
//! Copying a page from the kernel and verifying it costs more than unpacking it. So the cache keeps
//! groups of verified pages, still packed.

use std::sync::Arc;

use rumordb_types::SqlResult;

use crate::Column;
use crate::cache::{CacheKey, Cacheable};
use crate::footer::VectorDescriptor;
use crate::page::PageReader;

/// The number of consecutive vectors whose pages are one entry of the cache.
const VECTORS_PER_GROUP: usize = 64;
/// A scan uses the cache if it reads at least this fraction of a group, as a divisor.
const MIN_SCAN_DIVISOR: usize = 4;

/// Where a cursor gets the pages of vectors.
pub enum VectorPages {
    Uncached,
    /// The index and the pages of the group that was read last.
    Cached(Option<(usize, Arc<PageGroup>)>),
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
    pub fn for_scan(column: &Column, vector_count: usize) -> Self {
        let group_size = VECTORS_PER_GROUP.min(column.get_encoding().get_vectors().len());
        match column.get_source().cache.is_some() && vector_count * MIN_SCAN_DIVISOR >= group_size {
            true => Self::Cached(None),
            false => Self::Uncached,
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
        let Self::Cached(last_group) = self else {
            return reader.read_page(vectors[vector_index].page);
        };
        let (group_index, page_index) =
            (vector_index / VECTORS_PER_GROUP, vector_index % VECTORS_PER_GROUP);
        let group = match last_group.take().filter(|(index, _)| *index == group_index) {
            Some((_, group)) => group,
            None => {
                let start = group_index * VECTORS_PER_GROUP;
                let vectors = &vectors[start..vectors.len().min(start + VECTORS_PER_GROUP)];
                let key = CacheKey::PageGroup { column_index: column.get_index(), group_index };
                column.get_source().get_or_load(key, || PageGroup::read_group(reader, vectors))?
            }
        };
        let (_, group) = last_group.insert((group_index, group));
        Ok(&group.bytes[group.offsets[page_index]..group.offsets[page_index + 1]])
    }
}

impl PageGroup {
    fn read_group(reader: &mut PageReader, vectors: &[VectorDescriptor]) -> SqlResult<Self> {
        /// The validity bitmap and offsets of 64 bits. A damaged footer can state a higher length.
        const MAX_PAGE_LENGTH: usize = crate::VECTOR_SIZE * 65 / 8;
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
