//! The primary key index: the ascending key hashes, each with its row.
//!
//! Only the first hash of each page stays in memory. A probe first drops the keys outside the
//! segment's key range or its [`KeyIntervals`], and those that the key filter rules out, then visits the pages in order,
//! through the page cache. A segment with [`AscendingKeys`] stores no pages.

use std::cell::LazyCell;
use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};

use arrow::array::make_comparator;
use arrow::compute::SortOptions;
use rumordb_types::hash::{hash_array, hash_integer, invert_integer_hash};
use rumordb_types::{SqlError, SqlResult, Value};

use crate::ascending_keys::AscendingKeys;
use crate::bit_packing::{pack_frame, unpack_frame};
use crate::cache::{CacheKey, Cacheable};
use crate::footer::HashPage;
use crate::hash_list::{HASH_BLOCK_SIZE, decode_hash_page, encode_hashes, find_hash_pages};
use crate::hash_sort::find_hash_bounds;
use crate::key_filter::{FilterShare, KeyFilter};
use crate::key_intervals::KeyIntervals;
use crate::key_probe::sort_integer_keys;
use crate::page::{PageReader, PageSink, PageSource};
use crate::{Column, KeyEntries, KeyProbe, VECTOR_SIZE, check_integrity, sort_hashes};

/// The number of page visits, per page of the index, that cost as much as building the filter.
const VISITS_PER_FILTER_PAGE: usize = 2;
/// A smaller probe does not repay the sorting of its keys for [`KeyIntervals`].
const MIN_INTERVAL_PROBE_SIZE: usize = 256;
/// Reading the intervals of this many rows costs about as much as probing for one key.
const ROWS_PER_PROBED_KEY: usize = 512;

/// A row that has a probed key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct KeyMatch {
    /// The index of the key among those probed.
    pub key_index: u32,
    /// The row of the segment.
    pub row_index: u32,
}

/// Writes the index of the rows whose keys have `hashes`. Also returns whether a hash repeats.
pub fn write_key_index(hashes: &[u64], sink: &mut PageSink) -> SqlResult<(Vec<HashPage>, bool)> {
    let KeyEntries { hashes, mut row_indices } = sort_hashes(hashes);
    let blocks = hashes.chunks(HASH_BLOCK_SIZE).zip(row_indices.chunks_mut(HASH_BLOCK_SIZE));
    let pages = blocks.map(|(hashes, row_indices)| {
        let page = sink.write_page(|output| {
            encode_hashes(hashes, output);
            pack_frame(row_indices, output);
        })?;
        Ok(HashPage { page, first_hash: hashes[0] })
    });
    Ok((pages.collect::<SqlResult<_>>()?, hashes.windows(2).any(|pair| pair[0] == pair[1])))
}

#[derive(Debug)]
pub struct KeyIndex {
    pub source: Arc<PageSource>,
    pub row_count: usize,
    pub key_columns: Vec<Column>,
    pages: Vec<HashPage>,
    /// Replaces `pages` if the segment stores none.
    ascending_keys: Option<AscendingKeys>,
    /// The number of keys that were looked up without a filter since one was last built.
    unfiltered_key_count: AtomicUsize,
    /// The number of keys of large probes since the intervals were last read.
    unpruned_key_count: AtomicUsize,
    /// The filter of a segment in memory, which has no cache.
    resident_filter: OnceLock<Arc<KeyFilter>>,
    /// Set when a segment with a cache first builds its filter.
    filter_share: OnceLock<FilterShare>,
}

impl Cacheable for KeyEntries {
    fn get_byte_count(&self) -> usize {
        8 * self.hashes.capacity() + 4 * self.row_indices.capacity()
    }
}

impl KeyIndex {
    pub fn new(
        source: Arc<PageSource>,
        row_count: usize,
        key_columns: Vec<Column>,
        pages: Vec<HashPage>,
    ) -> Self {
        let ascending_keys =
            key_columns.first().filter(|_| pages.is_empty()).cloned().map(AscendingKeys::new);
        let (unfiltered_key_count, resident_filter, filter_share) = Default::default();
        Self {
            source,
            row_count,
            key_columns,
            pages,
            ascending_keys,
            unfiltered_key_count,
            unpruned_key_count: AtomicUsize::new(0),
            resident_filter,
            filter_share,
        }
    }

    pub fn find_keys(&self, probe: &KeyProbe) -> SqlResult<Vec<KeyMatch>> {
        let (actual, expected) = (probe.get_bounds().len(), self.key_columns.len());
        if actual != expected {
            let message = format!("a probe has {actual} key columns, expected {expected}");
            return Err(SqlError::internal(message));
        }
        let mut bounds = self.key_columns.iter().zip(probe.get_bounds());
        if bounds.any(|(column, bounds)| {
            bounds.as_ref().is_some_and(|bounds| !may_overlap(column, bounds))
        }) {
            return Ok(Vec::new());
        }
        if let Some(ascending_keys) = &self.ascending_keys {
            return self.find_ascending_keys(ascending_keys, probe.load_sorted_keys()?);
        }
        if let Some(entries) = self.select_keys_in_intervals(probe)? {
            return self.find_entries(&entries);
        }
        let mut matches = self.find_entries(probe.load_entries()?)?;
        if !matches.is_empty() && self.get_integer_key().is_none() {
            for (column_index, column) in self.key_columns.iter().enumerate() {
                let (key_indices, row_indices): (Vec<u32>, Vec<u32>) =
                    matches.iter().map(|found| (found.key_index, found.row_index)).unzip();
                let probed = probe.take_keys(column_index, key_indices)?;
                let stored = column.open_cursor().take_rows(&row_indices)?;
                let compare_rows = make_comparator(&probed, &stored, SortOptions::default())?;
                let mut are_equal =
                    (0..matches.len()).map(|index| compare_rows(index, index).is_eq());
                matches.retain(|_| are_equal.next() == Some(true));
            }
        }
        Ok(matches)
    }

    /// Returns the keys of `probe` that are in the [`KeyIntervals`], if those exclude most.
    fn select_keys_in_intervals(&self, probe: &KeyProbe) -> SqlResult<Option<KeyEntries>> {
        let key_count = probe.count_keys();
        let has_integers = matches!(probe.get_bounds(), [Some((Value::Integer(_), _))]);
        if key_count < MIN_INTERVAL_PROBE_SIZE || !has_integers {
            return Ok(None);
        }
        let Some(intervals) = self.load_intervals(key_count)?.filter(|found| found.has_gaps())
        else {
            return Ok(None);
        };
        let slices = intervals.select_keys(probe.load_sorted_keys()?);
        if 4 * slices.iter().map(|slice| slice.len()).sum::<usize>() > key_count {
            return Ok(None);
        }
        let keys = slices.concat();
        let mut entries = sort_hashes(&Vec::from_iter(keys.iter().map(|key| hash_integer(key.0))));
        entries.row_indices.iter_mut().for_each(|index| *index = keys[*index as usize].1);
        Ok(Some(entries))
    }

    /// Returns the intervals of an integer key if the cache has them, or if they pay off with
    /// `key_count` more lookups.
    fn load_intervals(&self, key_count: usize) -> SqlResult<Option<Arc<KeyIntervals>>> {
        let Some((cache, column)) = self.source.cache.as_ref().zip(self.get_integer_key()) else {
            return Ok(None);
        };
        let existing = cache.find_entry(self.source.id, CacheKey::KeyIntervals);
        if existing.is_some()
            || self.unpruned_key_count.fetch_add(key_count, Ordering::Relaxed) + key_count
                < self.row_count / ROWS_PER_PROBED_KEY
        {
            return Ok(existing);
        }
        self.unpruned_key_count.store(0, Ordering::Relaxed);
        let read_intervals = || KeyIntervals::read_intervals(column);
        self.source.get_or_load(CacheKey::KeyIntervals, read_intervals).map(Some)
    }

    /// Returns the rows whose key hash is in `hashes`.
    pub fn find_candidates(&self, hashes: &[u64]) -> SqlResult<Vec<KeyMatch>> {
        match &self.ascending_keys {
            Some(keys) => self.find_ascending_keys(keys, &sort_integer_keys(hashes)),
            None => self.find_entries(&sort_hashes(hashes)),
        }
    }

    fn find_ascending_keys(
        &self,
        stored: &AscendingKeys,
        probed: &[(i64, u32)],
    ) -> SqlResult<Vec<KeyMatch>> {
        let filter = LazyCell::new(|| self.find_filter());
        let may_contain =
            |key| filter.as_ref().is_none_or(|filter| filter.may_contain(hash_integer(key)));
        let (matches, read_count) = stored.find_keys(probed, may_contain)?;
        if read_count > matches.len() {
            self.load_filter(|| read_count - matches.len())?;
        }
        Ok(matches)
    }

    /// Returns the rows with the hashes of `probed`, whose row indices are the key indices.
    fn find_entries(&self, probed: &KeyEntries) -> SqlResult<Vec<KeyMatch>> {
        let key_range = match self.get_integer_key().and_then(Column::get_bounds) {
            Some(&(Value::Integer(minimum), Value::Integer(maximum))) => minimum..=maximum,
            _ => i64::MIN..=i64::MAX,
        };
        let keys = probed.hashes.iter().copied().zip(probed.row_indices.iter().copied());
        let keys = keys.filter(|&(hash, _)| key_range.contains(&invert_integer_hash(hash)));
        let filter = self.load_filter(|| keys.clone().count())?;
        let mut keys = keys
            .filter(|&(hash, _)| filter.as_ref().is_none_or(|filter| filter.may_contain(hash)))
            .peekable();
        let (mut reader, mut matches) = (PageReader::new(&self.source), Vec::new());
        while let Some(&(first_hash, _)) = keys.peek() {
            let page_indices = find_hash_pages(&self.pages, &(first_hash..=first_hash));
            // A hash below the next page can only be on these pages.
            let next_page_hash = self.pages.get(page_indices.end).map(|page| page.first_hash);
            let pages =
                page_indices.map(|page_index| self.read_cached_page(&mut reader, page_index));
            let pages = pages.collect::<SqlResult<Vec<_>>>()?;
            let is_on_pages = |&(hash, _): &(u64, u32)| {
                hash == first_hash || next_page_hash.is_none_or(|next| hash < next)
            };
            while let Some((hash, key_index)) = keys.next_if(is_on_pages) {
                for page in &pages {
                    let row_indices = page.row_indices[find_hash(&page.hashes, hash)].iter();
                    matches.extend(row_indices.map(|&row_index| KeyMatch { key_index, row_index }));
                }
            }
        }
        Ok(matches)
    }

    pub fn read_entries(&self) -> SqlResult<Arc<KeyEntries>> {
        self.source.get_or_load(CacheKey::KeyIndex, || {
            if self.ascending_keys.is_some() {
                return Ok(sort_hashes(&self.hash_first_column(0..self.row_count)?));
            }
            self.decode_pages(&mut PageReader::new(&self.source), 0..self.pages.len())
        })
    }

    /// Reads the stored pages, and fails if any is damaged.
    pub fn verify_pages(&self) -> SqlResult<()> {
        let mut reader = PageReader::new(&self.source);
        (0..self.pages.len())
            .try_for_each(|index| self.decode_pages(&mut reader, index..index + 1).map(drop))
    }

    pub fn hash_first_column(&self, rows: Range<usize>) -> SqlResult<Vec<u64>> {
        hash_array(&self.key_columns[0].open_cursor().read_rows(rows)?)
    }

    fn find_filter(&self) -> Option<Arc<KeyFilter>> {
        let Some(cache) = &self.source.cache else { return self.resident_filter.get().cloned() };
        let filter = cache.find_entry(self.source.id, CacheKey::KeyFilter)?;
        let Some(smaller_filter) = self.shrink_filter(&filter) else { return Some(filter) };
        cache.remove_entry(self.source.id, CacheKey::KeyFilter);
        self.source.get_or_load(CacheKey::KeyFilter, || Ok(smaller_filter)).ok()
    }

    /// Returns a copy of `filter` within this segment's share of the memory, if it exceeds that.
    fn shrink_filter(&self, filter: &KeyFilter) -> Option<KeyFilter> {
        let budget = &self.source.cache.as_ref()?.filter_budget;
        let share = self.filter_share.get_or_init(|| budget.add_filter(self.row_count));
        filter.shrink_blocks(share.choose_word_count())
    }

    /// Returns the filter if it exists, or if it pays off with `count_keys` more lookups. One that
    /// the cache has evicted must pay off again, so a small cache at most doubles the cost.
    fn load_filter(&self, count_keys: impl FnOnce() -> usize) -> SqlResult<Option<Arc<KeyFilter>>> {
        let (existing, page_count) = (self.find_filter(), self.row_count.div_ceil(HASH_BLOCK_SIZE));
        if existing.is_some() || page_count < 2 {
            return Ok(existing);
        }
        // A dense probe visits each page only once.
        let key_count = count_keys().min(page_count);
        let total_count =
            self.unfiltered_key_count.fetch_add(key_count, Ordering::Relaxed) + key_count;
        if total_count < VISITS_PER_FILTER_PAGE * page_count {
            return Ok(None);
        }
        self.unfiltered_key_count.store(0, Ordering::Relaxed);
        let filter = self.source.get_or_load(CacheKey::KeyFilter, || {
            self.build_filter().map(|filter| self.shrink_filter(&filter).unwrap_or(filter))
        })?;
        if self.source.cache.is_none() {
            self.resident_filter.get_or_init(|| Arc::clone(&filter));
        }
        Ok(Some(filter))
    }

    fn build_filter(&self) -> SqlResult<KeyFilter> {
        if self.ascending_keys.is_some() {
            let hashes = self.hash_first_column(0..self.row_count)?;
            let (lowest_hash, highest_hash) = find_hash_bounds(&hashes);
            let mut filter = KeyFilter::new(self.row_count, lowest_hash..=highest_hash);
            hashes.into_iter().for_each(|hash| filter.insert_hash(hash));
            return Ok(filter);
        }
        let (mut reader, page_count) = (PageReader::new(&self.source), self.pages.len());
        let last_page = self.decode_pages(&mut reader, page_count - 1..page_count)?;
        let highest_hash = last_page.hashes.last().copied().unwrap_or(u64::MAX);
        let mut filter = KeyFilter::new(self.row_count, self.pages[0].first_hash..=highest_hash);
        for page_index in 0..page_count {
            let page = self.decode_pages(&mut reader, page_index..page_index + 1)?;
            page.hashes.into_iter().for_each(|hash| filter.insert_hash(hash));
        }
        Ok(filter)
    }

    fn read_cached_page(
        &self,
        reader: &mut PageReader,
        page_index: usize,
    ) -> SqlResult<Arc<KeyEntries>> {
        self.source.get_or_load(CacheKey::KeyIndexPage { page_index }, || {
            self.decode_pages(reader, page_index..page_index + 1)
        })
    }

    fn decode_pages(
        &self,
        reader: &mut PageReader,
        page_indices: Range<usize>,
    ) -> SqlResult<KeyEntries> {
        let capacity = (page_indices.len() * HASH_BLOCK_SIZE).min(self.row_count);
        let (mut hashes, mut row_indices) =
            (Vec::with_capacity(capacity), Vec::with_capacity(capacity));
        for page_index in page_indices {
            let mut page = reader.read_page(self.pages[page_index].page)?;
            decode_hash_page(&mut page, page_index, self.row_count, &mut hashes)?;
            let start = row_indices.len();
            row_indices.resize(hashes.len(), 0);
            unpack_frame(&mut page, &mut row_indices[start..])?;
        }
        let max_row_index = row_indices.iter().fold(0, |maximum, &row| row.max(maximum));
        let is_in_range = row_indices.is_empty() || (max_row_index as usize) < self.row_count;
        check_integrity(is_in_range, "an indexed row is out of range")?;
        Ok(KeyEntries { hashes, row_indices })
    }

    /// Returns the key column if it is the only one and equal hashes imply equal keys.
    fn get_integer_key(&self) -> Option<&Column> {
        match &self.key_columns[..] {
            [column] if column.has_integer_values() && column.get_null_count() == 0 => Some(column),
            _ => None,
        }
    }
}

/// Returns false if no value of `column` is within `probed_bounds`.
fn may_overlap(column: &Column, probed_bounds: &(Value, Value)) -> bool {
    let (lowest, highest) = probed_bounds;
    if column.get_null_count() == column.get_row_count() {
        return false;
    }
    if column.get_bounds().is_some_and(|(minimum, maximum)| highest < minimum || maximum < lowest) {
        return false;
    }
    let (&Value::Integer(lowest), &Value::Integer(highest)) = (lowest, highest) else {
        return true;
    };
    (0..column.get_row_count().div_ceil(VECTOR_SIZE))
        .filter_map(|vector_index| column.get_vector_bounds(vector_index))
        .any(|(minimum, maximum)| minimum <= highest && lowest <= maximum)
}

/// Returns the positions of `hash` in the ascending `hashes` of a page. They are nearly uniform, so
/// interpolation starts within a few cache lines of the result.
fn find_hash(hashes: &[u64], hash: u64) -> Range<usize> {
    let (Some(&first), Some(&last)) = (hashes.first(), hashes.last()) else { return 0..0 };
    if !(first..=last).contains(&hash) {
        return 0..0;
    }
    let fraction = (hash - first) as f64 / ((last - first) as f64 + 1.0);
    let mut start = ((fraction * hashes.len() as f64) as usize).min(hashes.len());
    start -= hashes[..start].iter().rev().take_while(|&&stored| stored >= hash).count();
    start += hashes[start..].iter().take_while(|&&stored| stored < hash).count();
    start..start + hashes[start..].iter().take_while(|&&stored| stored == hash).count()
}
