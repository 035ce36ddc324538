//! The stored dictionary of a column.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BinaryArray, UInt32Array};
use arrow::buffer::ScalarBuffer;
use arrow::compute::take;
use rumordb_types::hash::{hash_array, invert_integer_hash};
use rumordb_types::{ColumnType, HashRange, SqlError, SqlResult};

use crate::byte_page::{BytePageReader, concatenate_parts};
use crate::cache::{CacheKey, Cacheable};
use crate::footer::{BytePage, DictionaryPages, HashPage};
use crate::gather::{MAX_CACHED_SIZE, PREFETCH_ROW_COUNT, gather_texts};
use crate::hash_list::{HASH_BLOCK_SIZE, decode_hash_page, encode_hashes, find_hash_pages};
use crate::page::{PageReader, PageSource};
use crate::physical::{build_byte_array, build_integer_array};
use crate::prefetch_address;

/// A page of byte strings is slow to decode, so a smaller dictionary is cached whole.
const MIN_BYTE_PAGES_PER_CODE: usize = 16;

/// The distinct non-NULL values of a column, sorted by `hash_value`. A code is an index into them.
///
/// Each entry is the value of at least one row of the segment, also after a merge that excluded rows.
#[derive(Debug)]
pub struct Dictionary {
    pub(crate) source: Arc<PageSource>,
    pub(crate) column_index: usize,
    pub(crate) column_type: ColumnType,
    pub(crate) entry_count: usize,
    pub(crate) pages: DictionaryPages,
}

/// A decoded dictionary.
pub(crate) enum DictionaryEntries {
    /// The values, followed by a zero for the code of NULL.
    Integers(Vec<i64>),
    Bytes {
        values: ArrayRef,
        hashes: Vec<u64>,
        max_length: usize,
    },
}

impl Cacheable for DictionaryEntries {
    fn get_byte_count(&self) -> usize {
        match self {
            Self::Integers(integers) => 8 * integers.len(),
            Self::Bytes { values, hashes, .. } => values.get_array_memory_size() + 8 * hashes.len(),
        }
    }
}

impl DictionaryEntries {
    /// Returns the entries with `codes`, which must not exceed the entry count.
    pub fn take_values(&self, column_type: ColumnType, codes: &UInt32Array) -> SqlResult<ArrayRef> {
        match self {
            Self::Integers(integers) => {
                let indices = &codes.values()[..];
                let read_integer = |(row, &code): (usize, &u32)| {
                    let later = indices[(indices.len() - 1).min(row + PREFETCH_ROW_COUNT)];
                    prefetch_address(integers.as_ptr().wrapping_add(later as usize));
                    integers[code as usize]
                };
                let values = match size_of_val(&integers[..]) > MAX_CACHED_SIZE {
                    true => indices.iter().enumerate().map(read_integer).collect(),
                    false => indices.iter().map(|&code| integers[code as usize]).collect(),
                };
                Ok(build_integer_array(column_type, values, codes.nulls().cloned()))
            }
            Self::Bytes { values, .. } => match values.as_string_opt() {
                Some(texts) => {
                    Ok(Arc::new(gather_texts(texts, codes.values(), codes.nulls().cloned())?))
                }
                None => Ok(take(values, codes, None)?),
            },
        }
    }

    /// Returns the length in bytes of the longest entry.
    pub fn get_max_length(&self) -> usize {
        match self {
            Self::Integers(_) => size_of::<i64>(),
            Self::Bytes { max_length, .. } => *max_length,
        }
    }

    /// Returns the hashes of byte strings. Those of integers are read from their pages.
    fn get_hashes(&self) -> &[u64] {
        match self {
            Self::Integers(_) => &[],
            Self::Bytes { hashes, .. } => hashes,
        }
    }
}

impl Dictionary {
    /// Returns the number of entries, which is also the code of NULL.
    pub fn get_entry_count(&self) -> usize {
        self.entry_count
    }

    /// Returns the entries, through the page cache.
    pub fn read_values(&self) -> SqlResult<ArrayRef> {
        Ok(match self.read_entries()?.as_ref() {
            DictionaryEntries::Integers(integers) => {
                build_integer_array(self.column_type, integers[..self.entry_count].to_vec(), None)
            }
            DictionaryEntries::Bytes { values, .. } => Arc::clone(values),
        })
    }

    /// Returns the hash of each entry, in ascending order.
    pub fn read_hashes(&self) -> SqlResult<Vec<u64>> {
        match &self.pages {
            DictionaryPages::Hashes(pages) => self.decode_all_hashes(pages),
            DictionaryPages::Bytes(_) => Ok(self.read_entries()?.get_hashes().to_vec()),
        }
    }

    /// Returns the ascending codes of the entries whose hashes are among the ascending `hashes`.
    /// It reads only the pages of an integer dictionary that can hold them.
    pub fn find_codes(&self, hashes: &[u64]) -> SqlResult<Vec<u32>> {
        if let DictionaryPages::Hashes(_) = self.pages {
            return Ok(self.find_integer_codes(hashes)?.into_iter().flatten().collect());
        }
        let entries = self.read_entries()?;
        let find_indices = |&hash: &u64| {
            entries.get_hashes().partition_point(|&entry| entry < hash) as u32
                ..entries.get_hashes().partition_point(|&entry| entry <= hash) as u32
        };
        Ok(hashes.iter().flat_map(find_indices).collect())
    }

    /// Returns the code of each of the ascending `hashes` in a dictionary of integers.
    pub fn find_integer_codes(&self, hashes: &[u64]) -> SqlResult<Vec<Option<u32>>> {
        let pages = self.get_hash_pages()?;
        let (mut reader, mut entries) = (PageReader::new(&self.source), Vec::new());
        let mut decoded_index = None;
        let find_code = |hash: &u64| {
            // The hashes of integers are distinct, so at most one page has each.
            let page_count = pages.partition_point(|page| page.first_hash <= *hash);
            let Some(page_index) = page_count.checked_sub(1) else { return Ok(None) };
            if decoded_index.replace(page_index) != Some(page_index) {
                let mut page = reader.read_page(pages[page_index].page)?;
                entries.clear();
                decode_hash_page(&mut page, page_index, self.entry_count, &mut entries)?;
            }
            let index = entries.binary_search(hash).ok();
            Ok(index.map(|index| (page_index * HASH_BLOCK_SIZE + index) as u32))
        };
        hashes.iter().map(find_code).collect()
    }

    /// Returns the lowest and the highest hash of a dictionary of integers.
    pub fn read_hash_bounds(&self) -> SqlResult<HashRange> {
        let pages = self.get_hash_pages()?;
        let hashes = self.decode_hash_pages(pages, pages.len().saturating_sub(1)..pages.len())?;
        Ok(pages.first().map_or(0, |page| page.first_hash)..=hashes.last().copied().unwrap_or(0))
    }

    /// Returns the first code of the hashes in `range` of a dictionary of integers, and those hashes.
    pub fn read_hash_range(&self, range: &HashRange) -> SqlResult<(usize, ScalarBuffer<u64>)> {
        let pages = self.get_hash_pages()?;
        let page_indices = find_hash_pages(pages, range);
        let hashes = ScalarBuffer::from(self.decode_hash_pages(pages, page_indices.clone())?);
        let Range { start, end } = find_range(&hashes, range);
        Ok((page_indices.start * HASH_BLOCK_SIZE + start, hashes.slice(start, end - start)))
    }

    /// Starts to read the pages for [`Self::read_hash_range`] from the device.
    pub fn prefetch_hash_range(&self, range: &HashRange) {
        let pages = self.get_hash_pages().unwrap_or_default();
        let pages = &pages[find_hash_pages(pages, range)];
        if let Some((first, last)) = pages.first().zip(pages.last()) {
            self.source.prefetch_pages(first.page, last.page);
        }
    }

    fn get_hash_pages(&self) -> SqlResult<&[HashPage]> {
        match &self.pages {
            DictionaryPages::Hashes(pages) => Ok(pages),
            DictionaryPages::Bytes(_) => {
                Err(SqlError::internal("expected a dictionary of integers"))
            }
        }
    }

    /// Appends the hashes in `range` to `output` as [`encode_hashes`] does, and returns their codes.
    /// The blocks of an integer dictionary that `range` covers are copied as stored.
    pub fn encode_hash_slice(
        &self,
        range: HashRange,
        output: &mut Vec<u8>,
    ) -> SqlResult<Range<u32>> {
        let codes = match &self.pages {
            DictionaryPages::Hashes(pages) => self.copy_hash_blocks(pages, &range, output)?,
            DictionaryPages::Bytes(_) => {
                encode_range(self.read_entries()?.get_hashes(), &range, output)
            }
        };
        Ok(codes.start as u32..codes.end as u32)
    }

    fn copy_hash_blocks(
        &self,
        pages: &[HashPage],
        range: &HashRange,
        output: &mut Vec<u8>,
    ) -> SqlResult<Range<usize>> {
        let page_indices = find_hash_pages(pages, range);
        let mut reader = PageReader::new(&self.source);
        if let Some(last_page) = pages[page_indices.clone()].last() {
            reader.prefetch_through(last_page.page);
        }
        let mut start = page_indices.start * HASH_BLOCK_SIZE;
        let mut count = 0;
        for page_index in page_indices {
            let page = reader.read_page(pages[page_index].page)?;
            let is_covered = range.contains(&pages[page_index].first_hash)
                && pages.get(page_index + 1).is_some_and(|next| range.contains(&next.first_hash));
            if is_covered {
                output.extend_from_slice(page);
                count += HASH_BLOCK_SIZE;
            } else {
                let mut hashes = Vec::new();
                decode_hash_page(&mut &*page, page_index, self.entry_count, &mut hashes)?;
                let indices = encode_range(&hashes, range, output);
                start += indices.start;
                count += indices.len();
            }
        }
        Ok(start..start + count)
    }

    pub(crate) fn read_entries(&self) -> SqlResult<Arc<DictionaryEntries>> {
        let key = CacheKey::Dictionary { column_index: self.column_index };
        self.source.get_or_load(key, || match &self.pages {
            DictionaryPages::Hashes(pages) => {
                let hashes = self.decode_all_hashes(pages)?;
                let mut integers: Vec<i64> = hashes.into_iter().map(invert_integer_hash).collect();
                integers.push(0);
                Ok(DictionaryEntries::Integers(integers))
            }
            DictionaryPages::Bytes(pages) => {
                let mut reader = BytePageReader::new(PageReader::new(&self.source));
                let values = reader.read_rows(pages, 0..self.entry_count)?;
                let hashes = hash_array(&values)?;
                let max_length = values.offsets().lengths().max().unwrap_or(0);
                let values = build_byte_array(self.column_type, values)?;
                Ok(DictionaryEntries::Bytes { values, hashes, max_length })
            }
        })
    }

    /// Returns the entries with `codes`, which are below the entry count unless they are NULL.
    /// A few entries of a large dictionary are read from their pages, without decoding all of it.
    pub(crate) fn take_values(&self, codes: &UInt32Array) -> SqlResult<ArrayRef> {
        match &self.pages {
            DictionaryPages::Hashes(pages)
                if codes.len() < pages.len() && !self.prefers_cached_integers() =>
            {
                self.take_stored_integers(pages, codes)
            }
            DictionaryPages::Bytes(pages)
                if codes.len() * MIN_BYTE_PAGES_PER_CODE < pages.len() =>
            {
                self.take_stored_bytes(pages, codes)
            }
            _ => self.read_entries()?.take_values(self.column_type, codes),
        }
    }

    /// Returns whether the cache has the decoded entries of this integer dictionary, or admits them.
    fn prefers_cached_integers(&self) -> bool {
        let key = CacheKey::Dictionary { column_index: self.column_index };
        self.source.cache.as_ref().is_some_and(|cache| {
            cache.find_entry::<DictionaryEntries>(self.source.id, key).is_some()
                || cache.admit_sparse_read(key, self.entry_count * size_of::<i64>())
        })
    }

    fn take_stored_bytes(&self, pages: &[BytePage], codes: &UInt32Array) -> SqlResult<ArrayRef> {
        let mut reader = BytePageReader::new(PageReader::new(&self.source));
        let read_entry = |code: Option<u32>| {
            code.map_or(Ok(BinaryArray::new_null(1)), |code| reader.take_rows(pages, &[code]))
        };
        let entries = codes.iter().map(read_entry).collect::<SqlResult<Vec<_>>>()?;
        build_byte_array(self.column_type, concatenate_parts(&entries)?)
    }

    fn take_stored_integers(&self, pages: &[HashPage], codes: &UInt32Array) -> SqlResult<ArrayRef> {
        let (mut reader, mut hashes) = (PageReader::new(&self.source), Vec::new());
        let read_integer = |code: Option<u32>| {
            let Some(code) = code.map(|code| code as usize) else { return Ok(0) };
            let page_index = code / HASH_BLOCK_SIZE;
            let mut page = reader.read_page(pages[page_index].page)?;
            hashes.clear();
            decode_hash_page(&mut page, page_index, self.entry_count, &mut hashes)?;
            Ok(invert_integer_hash(hashes[code % HASH_BLOCK_SIZE]))
        };
        let integers = codes.iter().map(read_integer).collect::<SqlResult<_>>()?;
        Ok(build_integer_array(self.column_type, integers, codes.nulls().cloned()))
    }

    fn decode_all_hashes(&self, pages: &[HashPage]) -> SqlResult<Vec<u64>> {
        self.decode_hash_pages(pages, 0..pages.len())
    }

    fn decode_hash_pages(&self, pages: &[HashPage], indices: Range<usize>) -> SqlResult<Vec<u64>> {
        let mut reader = PageReader::new(&self.source);
        pages[indices.clone()].last().inspect(|last_page| reader.prefetch_through(last_page.page));
        let hash_count = self.entry_count.min(indices.len() * HASH_BLOCK_SIZE);
        let mut hashes = Vec::with_capacity(hash_count + 1);
        for page_index in indices {
            let mut page = reader.read_page(pages[page_index].page)?;
            decode_hash_page(&mut page, page_index, self.entry_count, &mut hashes)?;
        }
        Ok(hashes)
    }
}

/// Encodes those of the ascending `hashes` that are in `range`, and returns their indices.
fn encode_range(hashes: &[u64], range: &HashRange, output: &mut Vec<u8>) -> Range<usize> {
    let indices = find_range(hashes, range);
    encode_hashes(&hashes[indices.clone()], output);
    indices
}

/// Returns the indices of those of the ascending `hashes` that are in `range`.
fn find_range(hashes: &[u64], range: &HashRange) -> Range<usize> {
    let start = hashes.partition_point(|hash| hash < range.start());
    start..start + hashes[start..].partition_point(|hash| hash <= range.end())
}
