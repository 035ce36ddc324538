//! The slopes of some segments, sorted by the hash of their key, in compressed pages.
//!
//! The slope of one key in one group is the sum of their *entries*, which are usually one. All entries of a key
//! are in one page, so a changed price costs one read. The pages beyond a limit are in a cache file, and memory has only their first hashes.

mod saved;

use std::borrow::Cow;
use std::mem::{replace, take};
use std::ops::Range;
use std::sync::Arc;

use parking_lot::{Mutex, RwLock};
use rumordb_kernels::{map_values, zip_values};
use rumordb_segment::{decode_hashes, encode_hashes, pack_frame, unpack_frame};
use rumordb_storage::CacheFile;
use rumordb_types::{SqlError, SqlResult, SqlState};

use self::saved::FilePage;
pub(super) use self::saved::SlopeLocation;

/// A page ends once it has this many keys or entries. It then has about 8 KiB.
const PAGE_KEY_COUNT: usize = 1024;
const PAGE_ENTRY_COUNT: usize = 4096;
/// The entries of a key with more are summed by group.
const MAX_UNSUMMED_ENTRY_COUNT: u32 = 16;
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
    saved_location: Mutex<Option<SlopeLocation>>,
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
    File(RwLock<FilePage>),
}

/// A decoded page.
#[derive(Default)]
pub(super) struct Page {
    pub hashes: Vec<u64>,
    pub entries: SlopeEntries,
}

/// The entries of consecutive keys.
#[derive(Default)]
pub(super) struct SlopeEntries {
    /// For each key, the index after its last entry.
    pub entry_ends: Vec<u32>,
    pub group_indices: Vec<u32>,
    /// The slopes of the first entry, then those of the second, and so on.
    pub slopes: Vec<i64>,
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

impl SlopeTable {
    pub fn covers_all_keys(&self) -> bool {
        self.covered_hashes.is_none()
    }

    pub fn covers_key(&self, hash: u64) -> bool {
        self.covered_hashes.as_ref().is_none_or(|hashes| hashes.binary_search(&hash).is_ok())
    }

    /// Returns whether a page is in a file.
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
            let entries = &page.entries;
            for entry in entries.find_start(key_index)..entries.find_start(key_index + 1) {
                let slopes = &entries.slopes[entry * self.result_count..][..self.result_count];
                visit(hash_index, entries.group_indices[entry] as usize, slopes)?;
            }
        }
        Ok(())
    }

    pub fn count_pages(&self) -> usize {
        self.pages.len()
    }

    /// Iterates over the lowest hash of each page.
    pub fn list_first_hashes(&self) -> impl Iterator<Item = u64> {
        self.pages.iter().map(|page| page.first_hash)
    }

    pub fn read_page(&self, index: usize) -> SqlResult<Page> {
        let page = &self.pages[index];
        Page::decode_page(&page.read_bytes()?, page.key_count as usize, self.result_count)
    }
}

impl StoredPage {
    fn read_bytes(&self) -> SqlResult<Cow<'_, [u8]>> {
        Ok(match &self.bytes {
            PageBytes::Memory(bytes) => Cow::Borrowed(bytes),
            PageBytes::File(page) => Cow::Owned(page.read().read_page(self.byte_count)?),
        })
    }
}

impl SlopeEntries {
    /// Returns the number of entries of the keys before `key_index`.
    pub fn find_start(&self, key_index: usize) -> usize {
        key_index.checked_sub(1).map_or(0, |previous| self.entry_ends[previous] as usize)
    }
}

impl Page {
    /// A slope is stored as its lower 32 bits, and as what their sign extension lacks, which is usually 0.
    fn encode_page(&mut self) -> Vec<u8> {
        let SlopeEntries { entry_ends, group_indices, slopes } = &mut self.entries;
        let starts = [&[0], &entry_ends[..entry_ends.len() - 1]].concat();
        let get_lower_half = |slope: i64| (slope as u32) ^ 1 << 31;
        let get_upper_half = |slope: i64| (slope.wrapping_sub((slope as i32).into()) >> 32) as u32;
        let mut bytes = Vec::with_capacity(4 * (self.hashes.len() + slopes.len()));
        pack_frame(&mut zip_values(entry_ends, &starts, |end, start| end - start), &mut bytes);
        pack_frame(group_indices, &mut bytes);
        pack_frame(&mut map_values(slopes, get_lower_half), &mut bytes);
        pack_frame(&mut map_values(slopes, get_upper_half), &mut bytes);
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
        let join_halves = |lower: u32, upper: u32| {
            i64::from((lower ^ 1 << 31) as i32).wrapping_add(i64::from(upper) << 32)
        };
        let slopes = zip_values(&lower_halves, &upper_halves, join_halves);
        let mut hashes = Vec::with_capacity(key_count);
        decode_hashes(bytes, &mut hashes)?;
        Ok(Self { hashes, entries: SlopeEntries { entry_ends, group_indices, slopes } })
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
            table: SlopeTable {
                covered_hashes,
                result_count,
                pages: Vec::new(),
                byte_count,
                saved_location: Mutex::default(),
            },
            storage,
            page: Page::default(),
            sums: vec![0; group_count * result_count],
            has_entries: vec![false; group_count],
            entry_groups: vec![0; group_count + 1],
            entry_count: 0,
            has_overflow: false,
        }
    }

    pub fn get_result_count(&self) -> usize {
        self.table.result_count
    }

    /// Writes the keys with the ascending `hashes`. In `entries`, a key can have no entry, or several of one group.
    pub fn write_entries(&mut self, hashes: &[u64], entries: &SlopeEntries) -> SqlResult<()> {
        let (result_count, mut key_index) = (self.table.result_count, 0);
        while key_index < hashes.len() {
            key_index = self.copy_keys(hashes, entries, key_index)?;
            let Some(&hash) = hashes.get(key_index) else { break };
            let (start, end) = (entries.find_start(key_index), entries.find_start(key_index + 1));
            if end - start > MAX_UNSUMMED_ENTRY_COUNT as usize {
                let (groups, slopes) =
                    (&entries.group_indices[start..end], &entries.slopes[start * result_count..]);
                // Most views have one affine result, for which the inner loop then disappears.
                match result_count {
                    1 => self.add_slopes(groups, slopes, 1),
                    _ => self.add_slopes(groups, slopes, result_count),
                }
                self.write_sums(hash)?;
                key_index += 1;
            }
        }
        Ok(())
    }

    /// Writes the keys from `first_key_index` on as they are, until a page is full or a key has many
    /// entries. Returns the index of the next key.
    fn copy_keys(
        &mut self,
        hashes: &[u64],
        entries: &SlopeEntries,
        first_key_index: usize,
    ) -> SqlResult<usize> {
        let (Page { hashes: own_hashes, entries: own }, result_count) =
            (&mut self.page, self.table.result_count);
        let first_entry = entries.find_start(first_key_index);
        let (mut key_index, mut start, mut entry_count) =
            (first_key_index, first_entry as u32, own.group_indices.len() as u32);
        while let Some(&end) = entries.entry_ends.get(key_index)
            && end - start <= MAX_UNSUMMED_ENTRY_COUNT
            && !is_page_full(own_hashes.len(), entry_count as usize)
        {
            if end > start {
                entry_count += end - start;
                own_hashes.push(hashes[key_index]);
                own.entry_ends.push(entry_count);
            }
            (key_index, start) = (key_index + 1, end);
        }
        let Range { start, end } = first_entry..start as usize;
        own.group_indices.extend_from_slice(&entries.group_indices[start..end]);
        own.slopes.extend_from_slice(&entries.slopes[start * result_count..end * result_count]);
        self.write_full_page().map(|()| key_index)
    }

    #[inline(always)]
    fn add_slopes(&mut self, group_indices: &[u32], slopes: &[i64], result_count: usize) {
        let (mut entry_count, mut has_overflow) = (self.entry_count, false);
        let (sums, has_entries) = (&mut self.sums[..], &mut self.has_entries[..]);
        let entry_groups = &mut self.entry_groups[..];
        for (&group_index, slopes) in group_indices.iter().zip(slopes.chunks_exact(result_count)) {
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

    /// Writes the sums of [`Self::add_slopes`] as the entries of the key with `hash`, and resets them.
    fn write_sums(&mut self, hash: u64) -> SqlResult<()> {
        let (page, result_count) = (&mut self.page.entries, self.table.result_count);
        let groups = &self.entry_groups[..take(&mut self.entry_count)];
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
        self.close_key(hash)
    }

    /// Writes the key with `hash`, whose entries have `group_indices` and `slopes`.
    pub fn write_key(&mut self, hash: u64, group_indices: &[u32], slopes: &[i64]) -> SqlResult<()> {
        if group_indices.is_empty() {
            return Ok(());
        }
        self.page.entries.group_indices.extend_from_slice(group_indices);
        self.page.entries.slopes.extend_from_slice(slopes);
        self.close_key(hash)
    }

    fn close_key(&mut self, hash: u64) -> SqlResult<()> {
        let Page { hashes, entries } = &mut self.page;
        hashes.push(hash);
        entries.entry_ends.push(entries.group_indices.len() as u32);
        self.write_full_page()
    }

    fn write_full_page(&mut self) -> SqlResult<()> {
        match is_page_full(self.page.hashes.len(), self.page.entries.group_indices.len()) {
            true => self.write_page(),
            false => Ok(()),
        }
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
            PageBytes::File(RwLock::new(FilePage::Temporary(file.write_bytes(&encoded)?)))
        };
        table.byte_count += PAGE_OVERHEAD_BYTES;
        table.pages.push(StoredPage { first_hash, key_count, byte_count, bytes });
        let Page { hashes, entries: SlopeEntries { entry_ends, group_indices, slopes } } =
            &mut self.page;
        hashes.clear();
        entry_ends.clear();
        group_indices.clear();
        slopes.clear();
        Ok(())
    }
}

fn is_page_full(key_count: usize, entry_count: usize) -> bool {
    key_count >= PAGE_KEY_COUNT || entry_count >= PAGE_ENTRY_COUNT
}

pub(super) fn build_overflow_error() -> SqlError {
    SqlError::new(SqlState::NUMERIC_VALUE_OUT_OF_RANGE, "a slope exceeds 64 bits")
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use itertools::Itertools;
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;
    use crate::partials::slope_merge::merge_tables;

    const GROUP_COUNT: usize = 6000;
    const MEMORY: PageStorage = PageStorage { max_memory_size: usize::MAX, file: None };

    /// The two slopes by hash and group index.
    type Entries = BTreeMap<(u64, usize), [i64; 2]>;

    fn list_hashes() -> Vec<u64> {
        (0..3000).map(|key| key * (u64::MAX / 3000)).chain([u64::MAX]).collect()
    }

    fn add_entry(entries: &mut Entries, key: (u64, usize), slopes: &[i64]) {
        let sums = entries.entry(key).or_default();
        *sums = [sums[0] + slopes[0], sums[1] + slopes[1]];
    }

    fn read_entries(table: &SlopeTable) -> Entries {
        let (hashes, mut entries) = (list_hashes(), Entries::new());
        let insert_entry = |hash_index: usize, group_index, slopes: &[i64]| {
            add_entry(&mut entries, (hashes[hash_index], group_index), slopes);
            Ok(())
        };
        table.visit_entries(hashes.iter().copied(), insert_entry).unwrap();
        entries
    }

    /// Adds the entries to `expected`, with the group index `group_indices` maps theirs to.
    fn generate_table(
        group_indices: &[u32],
        random: &mut StdRng,
        expected: &mut Entries,
    ) -> SlopeTable {
        let (hashes, mut entries) = (list_hashes(), SlopeEntries::default());
        for &hash in &hashes {
            let is_popular = random.random_bool(0.002);
            for _ in 0..if is_popular { 20_000 } else { random.random_range(0..4) } {
                let group_index = random.random_range(0..if is_popular { GROUP_COUNT } else { 3 });
                let slopes = [8, 40].map(|shift| random.random::<i64>() >> shift >> (hash % 24));
                entries.group_indices.push(group_index as u32);
                entries.slopes.extend(slopes);
                add_entry(expected, (hash, group_indices[group_index] as usize), &slopes);
            }
            entries.entry_ends.push(entries.group_indices.len() as u32);
        }
        let mut writer = SlopeWriter::new(None, 2, GROUP_COUNT, MEMORY);
        writer.write_entries(&hashes, &entries).unwrap();
        writer.finish_table().unwrap()
    }

    #[tokio::test]
    async fn merged_table_has_the_sums_of_all_tables_and_one_entry_for_each_group_of_a_popular_key()
    {
        let mut random = StdRng::seed_from_u64(1);
        for table_count in [0, 1, 3, 12] {
            let (mut tables, mut expected) = (Vec::new(), Entries::new());
            for offset in 0..table_count {
                let map_group = |index| ((index + offset) % GROUP_COUNT) as u32;
                let group_indices = (0..GROUP_COUNT).map(map_group).collect_vec();
                tables.push((
                    generate_table(&group_indices, &mut random, &mut expected),
                    group_indices,
                ));
            }
            let tables =
                tables.iter().map(|(table, indices)| (table, indices.clone())).collect_vec();
            let writer = SlopeWriter::new(None, 2, GROUP_COUNT, MEMORY);
            let merged = merge_tables(&tables, writer).await.unwrap();
            assert!(read_entries(&merged) == expected);
            let mut entry_groups = vec![Vec::new(); list_hashes().len()];
            let record_group = |hash_index: usize, group_index, _: &[i64]| {
                entry_groups[hash_index].push(group_index);
                Ok(())
            };
            merged.visit_entries(list_hashes(), record_group).unwrap();
            entry_groups.retain(|groups| groups.len() > MAX_UNSUMMED_ENTRY_COUNT as usize);
            assert!(entry_groups.iter().all(|groups| groups.iter().all_unique()));
        }
    }

    #[test]
    fn extreme_slopes_round_trip_and_their_overflow_fails_the_table() {
        let write_table = |slopes: &[i64]| {
            let (mut writer, entry_count) =
                (SlopeWriter::new(None, 2, 1, MEMORY), slopes.len() / 2);
            let entries = SlopeEntries {
                entry_ends: vec![entry_count as u32],
                group_indices: vec![0; entry_count],
                slopes: slopes.to_vec(),
            };
            writer.write_entries(&[0], &entries).and_then(|()| writer.finish_table())
        };
        for slopes in [[i64::MIN, i64::MAX], [-1, 1 << 31], [(1 << 31) - 1, -(1 << 31) - 1]] {
            assert_eq!(read_entries(&write_table(&slopes).unwrap())[&(0, 0)], slopes);
        }
        assert!(write_table(&[i64::MAX / 16, 0].repeat(17)).is_err());
        // Up to `MAX_UNSUMMED_ENTRY_COUNT` entries stay separate, so their sum may exceed 64 bits.
        let (table, mut sum) = (write_table(&[i64::MAX, 0, 1, 0]).unwrap(), 0);
        let add_slope = |_, _, slopes: &[i64]| {
            sum += i128::from(slopes[0]);
            Ok(())
        };
        table.visit_entries([0], add_slope).unwrap();
        assert_eq!(sum, 1 << 63);
    }
}
