//! The slopes of some segments, sorted by the hash of their key, in compressed pages.
//!
//! An *entry* is the slope of one key in one group. All entries of a key are in one page, so a changed
//! price costs one read. The pages beyond a limit are in a cache file, and memory has only their first hashes.

use std::borrow::Cow;
use std::mem::{replace, take};
use std::ops::Range;
use std::sync::Arc;

use itertools::Itertools;
use rumordb_execution::TimeSlice;
use rumordb_segment::{decode_hashes, encode_hashes, pack_frame, unpack_frame};
use rumordb_storage::{CacheFile, CachedBytes};
use rumordb_types::{SqlError, SqlResult, SqlState};

/// A page ends once it has this many keys or entries. It then has about 8 KiB.
const PAGE_KEY_COUNT: usize = 1024;
const PAGE_ENTRY_COUNT: usize = 4096;
/// The memory of a page without its bytes.
const PAGE_OVERHEAD_BYTES: usize = 96;

pub(super) struct SlopeTable {
    /// The ascending hashes of the covered keys, or `None` if all keys are covered. A covered key
    /// without an entry has only zero slopes.
    covered_hashes: Option<Vec<u64>>,
    /// The number of slopes in each entry.
    result_count: usize,
    pages: Vec<StoredPage>,
    byte_count: usize,
}

/// Where the pages of a new table go.
#[derive(Clone)]
pub(super) struct PageStorage {
    /// The number of bytes that may stay in memory.
    pub max_memory_size: usize,
    /// `None` if the disk has no space for the other pages, which is then an error.
    pub file: Option<Arc<CacheFile>>,
}

struct StoredPage {
    first_hash: u64,
    key_count: u32,
    byte_count: u32,
    bytes: PageBytes,
}

enum PageBytes {
    Memory(Box<[u8]>),
    File(CachedBytes),
}

/// A decoded page.
#[derive(Default)]
struct Page {
    hashes: Vec<u64>,
    /// For each key, the index after its last entry.
    entry_ends: Vec<u32>,
    group_indices: Vec<u32>,
    /// The slopes of the first entry, then those of the second, and so on.
    slopes: Vec<i64>,
}

/// Creates a table from the entries of ascending keys.
pub(super) struct SlopeWriter {
    table: SlopeTable,
    storage: PageStorage,
    page: Page,
    /// The slopes of the current key in each group.
    sums: Vec<i64>,
    /// Whether the current key has an entry in each group.
    has_entries: Vec<bool>,
    /// The first `entry_count` are those groups. One more element lets a write precede its test.
    entry_groups: Vec<u32>,
    entry_count: usize,
    has_overflow: bool,
}

/// Reads the keys of a table in order.
struct TableCursor<'a> {
    table: &'a SlopeTable,
    /// The index in the merged table of each group of `table`.
    group_indices: &'a [u32],
    next_page_index: usize,
    page: Page,
    key_index: usize,
}

impl SlopeTable {
    /// Returns the sum of `tables`, which covers the keys that all of them cover. Each comes with the
    /// indices of its groups among the `group_count` groups of the result.
    pub async fn merge_tables(
        tables: &[(&Self, Vec<u32>)],
        group_count: usize,
        storage: PageStorage,
    ) -> SqlResult<Self> {
        let lists = tables.iter().filter_map(|(table, _)| table.covered_hashes.clone());
        let covered_hashes = lists.reduce(|mut hashes, other| {
            hashes.retain(|hash| other.binary_search(hash).is_ok());
            hashes
        });
        let result_count = tables.first().map_or(0, |(table, _)| table.result_count);
        let mut writer = SlopeWriter::new(covered_hashes, result_count, group_count, storage);
        // The current hash of each cursor is in a vector of its own, which is searched for each key.
        let (mut cursors, mut hashes) = (Vec::new(), Vec::new());
        for (table, group_indices) in tables {
            let page = Page::default();
            let mut cursor =
                TableCursor { table, group_indices, next_page_index: 0, page, key_index: 0 };
            if let Some(hash) = cursor.advance_key()? {
                cursors.push(cursor);
                hashes.push(hash);
            }
        }
        let mut time_slice = TimeSlice::start();
        while let Some(hash) = hashes.iter().copied().min() {
            let is_covered = writer.table.covers_key(hash);
            let mut mask =
                hashes.iter().fold(0_u64, |mask, &one| mask << 1 | u64::from(one == hash));
            let last_index = hashes.len() - 1;
            // The indices descend, so the removal of a cursor moves none that is still in the mask.
            while mask != 0 {
                let index = last_index - mask.trailing_zeros() as usize;
                mask &= mask - 1;
                let TableCursor { page, group_indices, key_index, .. } = &cursors[index];
                if is_covered {
                    let entries = page.get_entries(*key_index);
                    let groups = page.group_indices[entries.clone()].iter();
                    writer.add_entries(
                        groups.map(|&group| group_indices[group as usize]),
                        &page.slopes[entries.start * result_count..],
                    );
                }
                if let Some(next_hash) = cursors[index].advance_key()? {
                    hashes[index] = next_hash;
                } else {
                    cursors.swap_remove(index);
                    hashes.swap_remove(index);
                }
            }
            if writer.finish_key(hash)? {
                time_slice.yield_if_expired().await;
            }
        }
        writer.finish_table()
    }

    pub fn covers_all_keys(&self) -> bool {
        self.covered_hashes.is_none()
    }

    pub fn covers_key(&self, hash: u64) -> bool {
        self.covered_hashes.as_ref().is_none_or(|hashes| hashes.binary_search(&hash).is_ok())
    }

    /// Returns whether a page is in the cache file.
    pub fn uses_file(&self) -> bool {
        self.pages.last().is_some_and(|page| matches!(page.bytes, PageBytes::File(_)))
    }

    /// Returns the size in memory.
    pub fn get_byte_count(&self) -> usize {
        self.byte_count
    }

    /// Calls `visit` for each entry of the ascending `hashes`, with the index of its hash, the index
    /// of its group, and its slopes.
    pub fn visit_entries(
        &self,
        hashes: impl IntoIterator<Item = u64>,
        mut visit: impl FnMut(usize, usize, &[i64]) -> SqlResult<()>,
    ) -> SqlResult<()> {
        let (mut page, mut decoded_index) = (Page::default(), None);
        for (hash_index, hash) in hashes.into_iter().enumerate() {
            let page_count = self.pages.partition_point(|page| page.first_hash <= hash);
            let Some(page_index) = page_count.checked_sub(1) else { continue };
            if decoded_index.replace(page_index) != Some(page_index) {
                page = self.read_page(page_index)?;
            }
            let Ok(key_index) = page.hashes.binary_search(&hash) else { continue };
            for entry in page.get_entries(key_index) {
                let slopes = &page.slopes[entry * self.result_count..][..self.result_count];
                visit(hash_index, page.group_indices[entry] as usize, slopes)?;
            }
        }
        Ok(())
    }

    fn read_page(&self, index: usize) -> SqlResult<Page> {
        let StoredPage { key_count, byte_count, bytes, .. } = &self.pages[index];
        let bytes = match bytes {
            PageBytes::Memory(bytes) => Cow::Borrowed(&**bytes),
            PageBytes::File(cached) => {
                let mut bytes = vec![0; *byte_count as usize];
                cached.read_bytes(&mut bytes)?;
                Cow::Owned(bytes)
            }
        };
        Page::decode_page(&bytes, *key_count as usize, self.result_count)
    }
}

impl TableCursor<'_> {
    /// Moves to the next key, and returns its hash.
    #[inline]
    fn advance_key(&mut self) -> SqlResult<Option<u64>> {
        self.key_index += 1;
        if self.key_index >= self.page.hashes.len() && self.next_page_index < self.table.pages.len()
        {
            (self.page, self.key_index) = (self.table.read_page(self.next_page_index)?, 0);
            self.next_page_index += 1;
        }
        Ok(self.page.hashes.get(self.key_index).copied())
    }
}

impl Page {
    fn get_entries(&self, key_index: usize) -> Range<usize> {
        let start = key_index.checked_sub(1).map_or(0, |previous| self.entry_ends[previous]);
        start as usize..self.entry_ends[key_index] as usize
    }

    /// A slope is stored as its lower 32 bits, and as what their sign extension lacks, which is usually 0.
    fn encode_page(&mut self) -> Vec<u8> {
        let count_entries = |key_index| self.get_entries(key_index).len() as u32;
        let mut entry_counts = (0..self.hashes.len()).map(count_entries).collect_vec();
        let get_lower_half = |&slope: &i64| (slope as u32) ^ 1 << 31;
        let get_upper_half =
            |&slope: &i64| (slope.wrapping_sub((slope as i32).into()) >> 32) as u32;
        let mut bytes = Vec::new();
        pack_frame(&mut entry_counts, &mut bytes);
        pack_frame(&mut self.group_indices, &mut bytes);
        pack_frame(&mut self.slopes.iter().map(get_lower_half).collect_vec(), &mut bytes);
        pack_frame(&mut self.slopes.iter().map(get_upper_half).collect_vec(), &mut bytes);
        encode_hashes(&self.hashes, &mut bytes);
        bytes
    }

    fn decode_page(mut bytes: &[u8], key_count: usize, result_count: usize) -> SqlResult<Self> {
        let mut read_frame = |count| {
            let mut values = vec![0; count];
            unpack_frame(&mut bytes, &mut values).map(|()| values)
        };
        let (mut entry_ends, mut entry_count) = (read_frame(key_count)?, 0);
        for end in &mut entry_ends {
            entry_count += *end;
            *end = entry_count;
        }
        let group_indices = read_frame(entry_count as usize)?;
        let slope_count = entry_count as usize * result_count;
        let (lower_halves, upper_halves) = (read_frame(slope_count)?, read_frame(slope_count)?);
        let join_halves = |(lower, upper): (u32, u32)| {
            i64::from((lower ^ 1 << 31) as i32).wrapping_add(i64::from(upper) << 32)
        };
        let slopes = lower_halves.into_iter().zip(upper_halves).map(join_halves).collect();
        let mut hashes = Vec::with_capacity(key_count);
        decode_hashes(bytes, &mut hashes)?;
        Ok(Self { hashes, entry_ends, group_indices, slopes })
    }
}

impl SlopeWriter {
    /// `covered_hashes` is `None` for all keys. Each entry has `result_count` slopes, and a group index
    /// below `group_count`.
    pub fn new(
        covered_hashes: Option<Vec<u64>>,
        result_count: usize,
        group_count: usize,
        storage: PageStorage,
    ) -> Self {
        let byte_count = covered_hashes.as_deref().map_or(0, size_of_val);
        Self {
            table: SlopeTable { covered_hashes, result_count, pages: Vec::new(), byte_count },
            storage,
            page: Page::default(),
            sums: vec![0; group_count * result_count],
            has_entries: vec![false; group_count],
            entry_groups: vec![0; group_count + 1],
            entry_count: 0,
            has_overflow: false,
        }
    }

    /// Adds to the entries of the current key in `group_indices`, which can repeat. `slopes` starts
    /// with those of the first of them.
    #[inline]
    pub fn add_entries(&mut self, group_indices: impl Iterator<Item = u32>, slopes: &[i64]) {
        // Most views have one affine result, for which the inner loop then disappears.
        match self.table.result_count {
            1 => self.add_slopes(group_indices, slopes, 1),
            result_count => self.add_slopes(group_indices, slopes, result_count),
        }
    }

    #[inline(always)]
    fn add_slopes(
        &mut self,
        group_indices: impl Iterator<Item = u32>,
        slopes: &[i64],
        result_count: usize,
    ) {
        let (mut entry_count, mut has_overflow) = (self.entry_count, false);
        let (sums, has_entries) = (&mut self.sums[..], &mut self.has_entries[..]);
        let entry_groups = &mut self.entry_groups[..];
        for (group_index, slopes) in group_indices.zip(slopes.chunks_exact(result_count)) {
            entry_groups[entry_count] = group_index;
            entry_count += usize::from(!replace(&mut has_entries[group_index as usize], true));
            let sums = &mut sums[group_index as usize * result_count..][..result_count];
            for (sum, &slope) in sums.iter_mut().zip(slopes) {
                let (result, overflows) = sum.overflowing_add(slope);
                (*sum, has_overflow) = (result, has_overflow | overflows);
            }
        }
        (self.entry_count, self.has_overflow) = (entry_count, self.has_overflow | has_overflow);
    }

    /// Ends the current key, which has `hash`. Returns whether that has completed a page.
    #[inline]
    pub fn finish_key(&mut self, hash: u64) -> SqlResult<bool> {
        let (page, result_count) = (&mut self.page, self.table.result_count);
        let groups = &self.entry_groups[..take(&mut self.entry_count)];
        if groups.is_empty() {
            return Ok(false);
        }
        page.group_indices.extend(groups.iter().map(|&group| {
            self.has_entries[group as usize] = false;
            group
        }));
        if result_count == 1 {
            page.slopes.extend(groups.iter().map(|&group| take(&mut self.sums[group as usize])));
        } else {
            for &group in groups {
                let sums = &mut self.sums[group as usize * result_count..][..result_count];
                page.slopes.extend(sums.iter_mut().map(take));
            }
        }
        let entry_count = page.group_indices.len();
        page.hashes.push(hash);
        page.entry_ends.push(entry_count as u32);
        let is_full = page.hashes.len() >= PAGE_KEY_COUNT || entry_count >= PAGE_ENTRY_COUNT;
        if is_full {
            self.write_page()?;
        }
        Ok(is_full)
    }

    /// Fails if a slope exceeds 64 bits.
    pub fn finish_table(mut self) -> SqlResult<SlopeTable> {
        if self.has_overflow {
            return Err(build_overflow_error());
        }
        self.write_page()?;
        self.table.pages.shrink_to_fit();
        Ok(self.table)
    }

    fn write_page(&mut self) -> SqlResult<()> {
        let Some(&first_hash) = self.page.hashes.first() else { return Ok(()) };
        let (encoded, table) = (self.page.encode_page(), &mut self.table);
        let (key_count, byte_count) = (self.page.hashes.len() as u32, encoded.len() as u32);
        let has_memory = table.byte_count + encoded.len() <= self.storage.max_memory_size;
        let bytes = if has_memory && !table.uses_file() {
            table.byte_count += encoded.len();
            PageBytes::Memory(encoded.into())
        } else {
            let file = self.storage.file.as_ref().ok_or_else(|| {
                SqlError::new(SqlState::DISK_FULL, "the disk has no ample space for slopes")
            })?;
            PageBytes::File(file.write_bytes(&encoded)?)
        };
        table.byte_count += PAGE_OVERHEAD_BYTES;
        table.pages.push(StoredPage { first_hash, key_count, byte_count, bytes });
        let Page { hashes, entry_ends, group_indices, slopes } = &mut self.page;
        hashes.clear();
        entry_ends.clear();
        group_indices.clear();
        slopes.clear();
        Ok(())
    }
}

pub(super) fn build_overflow_error() -> SqlError {
    SqlError::new(SqlState::NUMERIC_VALUE_OUT_OF_RANGE, "a slope exceeds 64 bits")
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    const GROUP_COUNT: usize = 6000;
    const MEMORY: PageStorage = PageStorage { max_memory_size: usize::MAX, file: None };

    /// The two slopes by hash and group index.
    type Entries = BTreeMap<(u64, usize), [i64; 2]>;

    fn list_hashes() -> Vec<u64> {
        (0..3000).map(|key| key * (u64::MAX / 3000)).chain([u64::MAX]).collect()
    }

    fn read_entries(table: &SlopeTable) -> Entries {
        let (hashes, mut entries) = (list_hashes(), Entries::new());
        let insert_entry = |hash_index: usize, group_index, slopes: &[i64]| {
            let previous =
                entries.insert((hashes[hash_index], group_index), [slopes[0], slopes[1]]);
            assert_eq!(previous, None);
            Ok(())
        };
        table.visit_entries(hashes.iter().copied(), insert_entry).unwrap();
        entries
    }

    /// Adds the entries to `expected`, with the group index `group_indices` maps theirs to.
    fn generate_table(
        covered_hashes: Option<Vec<u64>>,
        group_indices: &[u32],
        random: &mut StdRng,
        expected: &mut Entries,
    ) -> SlopeTable {
        let hashes = covered_hashes.clone().unwrap_or_else(list_hashes);
        let mut writer = SlopeWriter::new(covered_hashes, 2, GROUP_COUNT, MEMORY);
        for hash in hashes {
            let is_popular = random.random_bool(0.002);
            for _ in 0..if is_popular { 20_000 } else { random.random_range(0..4) } {
                let group_index = random.random_range(0..if is_popular { GROUP_COUNT } else { 3 });
                let slopes = [8, 40].map(|shift| random.random::<i64>() >> shift >> (hash % 24));
                writer.add_entries([group_index as u32].into_iter(), &slopes);
                let sums = expected.entry((hash, group_indices[group_index] as usize)).or_default();
                *sums = [sums[0] + slopes[0], sums[1] + slopes[1]];
            }
            writer.finish_key(hash).unwrap();
        }
        writer.finish_table().unwrap()
    }

    #[tokio::test]
    async fn merged_table_has_the_sums_of_the_keys_that_all_tables_cover() {
        let mut random = StdRng::seed_from_u64(1);
        for key_steps in [&[1][..], &[1, 1, 1, 1], &[2, 1, 3]] {
            let (mut tables, mut expected) = (Vec::new(), Entries::new());
            for (offset, &step) in key_steps.iter().enumerate() {
                let map_group = |index| ((index + offset) % GROUP_COUNT) as u32;
                let group_indices = (0..GROUP_COUNT).map(map_group).collect_vec();
                let covered = (step > 1).then(|| list_hashes().into_iter().step_by(step).collect());
                let table = generate_table(covered, &group_indices, &mut random, &mut expected);
                tables.push((table, group_indices));
            }
            let tables =
                tables.iter().map(|(table, indices)| (table, indices.clone())).collect_vec();
            let merged = SlopeTable::merge_tables(&tables, GROUP_COUNT, MEMORY).await.unwrap();
            let covered = list_hashes().into_iter().filter(|&hash| merged.covers_key(hash));
            let expected_keys = list_hashes().into_iter().step_by(key_steps.iter().product());
            assert!(covered.eq(expected_keys));
            expected.retain(|&(hash, _), _| merged.covers_key(hash));
            assert!(read_entries(&merged) == expected);
        }
    }

    #[test]
    fn extreme_slopes_round_trip_and_their_overflow_fails_the_table() {
        let write_table = |slopes: &[i64]| {
            let mut writer = SlopeWriter::new(None, 2, 1, MEMORY);
            writer.add_entries(std::iter::repeat_n(0, slopes.len() / 2), slopes);
            writer.finish_key(0).and_then(|_| writer.finish_table())
        };
        for slopes in [[i64::MIN, i64::MAX], [-1, 1 << 31], [(1 << 31) - 1, -(1 << 31) - 1]] {
            assert_eq!(read_entries(&write_table(&slopes).unwrap())[&(0, 0)], slopes);
        }
        assert!(write_table(&[i64::MAX, 0, 1, 0]).is_err());
    }
}
