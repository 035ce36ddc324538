//! Computes the slopes of one segment, by a counting sort of its rows by their dictionary codes.

use itertools::Itertools;
use rumordb_kernels::{
    GroupKey, GroupTable, IntegerVector, deduplicate_hashes, filter_values, gather_values,
    map_values, pack_bits, scatter_values,
};
use rumordb_segment::{Column, VECTOR_SIZE};
use rumordb_types::SqlResult;
use rumordb_types::hash::hash_integer;

use super::slope_table::{PageStorage, SlopeTable, SlopeWriter, build_overflow_error};

/// The most temporary memory of a [`SlopeCollector`] with one affine result.
pub(super) const SLOPE_BYTES_PER_ROW: usize = 24;
/// The slot of a row whose key is NULL or not covered.
const NO_SLOT: u32 = u32::MAX;

/// Each row of a covered key has a *slot*, and those of a key are consecutive.
pub(super) struct SlopeCollector {
    /// The ascending hashes of the covered keys.
    hashes: Vec<u64>,
    /// For each of those, the index after its last slot.
    slot_ends: Vec<u32>,
    has_all_keys: bool,
    row_slots: Vec<u32>,
    groups: GroupTable,
    /// By slot. A row that the scan does not select has no slope, so its group does not matter.
    group_ids: Vec<u32>,
    /// `result_count` for each slot.
    slopes: Vec<i64>,
    result_count: usize,
}

/// The slopes of one segment, before their groups are those of a partial aggregate.
pub(super) struct SegmentSlopes {
    pub table: SlopeTable,
    /// The keys of the groups of `table`. Some of those have no row.
    pub group_keys: Vec<IntegerVector>,
    pub group_count: usize,
}

impl SlopeCollector {
    /// Returns a collector for the keys of `column` with at least `min_row_count` rows, and for a view
    /// with `key_count` keys and `result_count` affine results. Returns `None` for 2^32 or more slopes.
    pub fn new(
        column: &Column,
        min_row_count: u32,
        key_count: usize,
        result_count: usize,
    ) -> SqlResult<Option<Self>> {
        let (mut hashes, mut row_slots) = read_codes(column)?;
        // The element of each code is first its row count, and then its next slot.
        let mut next_slots = vec![0; hashes.len() + 1];
        scatter_values(&mut next_slots, &row_slots, &row_slots, |row_count, _| row_count + 1);
        let (mut slot_ends, mut slot_count) = (Vec::new(), 0);
        let (null_slot, code_slots) = next_slots.split_last_mut().expect("NULL has a code");
        *null_slot = NO_SLOT;
        for (code, next_slot) in code_slots.iter_mut().enumerate() {
            let row_count = std::mem::replace(next_slot, NO_SLOT);
            if row_count >= min_row_count {
                (*next_slot, hashes[slot_ends.len()]) = (slot_count, hashes[code]);
                slot_count += row_count;
                slot_ends.push(slot_count);
            }
        }
        let has_all_keys = slot_ends.len() == hashes.len();
        hashes.truncate(slot_ends.len());
        hashes.shrink_to_fit();
        if u32::try_from(slot_count as usize * result_count).is_err() {
            return Ok(None);
        }
        let mut codes = [0; VECTOR_SIZE];
        for slots in row_slots.chunks_mut(VECTOR_SIZE) {
            let codes = &mut codes[..slots.len()];
            codes.copy_from_slice(slots);
            let mut slots = slots.iter_mut();
            scatter_values(&mut next_slots, codes, codes, move |next_slot: u32, _| {
                slots.next().into_iter().for_each(|slot| *slot = next_slot);
                next_slot.saturating_add(1)
            });
        }
        Ok(Some(Self {
            hashes,
            slot_ends,
            has_all_keys,
            row_slots,
            groups: GroupTable::new(key_count),
            group_ids: vec![0; slot_count as usize],
            slopes: vec![0; slot_count as usize * result_count],
            result_count,
        }))
    }

    /// Adds the `slopes` of `rows`, whose groups have `keys`. Fails if one exceeds 64 bits.
    pub fn add_rows(
        &mut self,
        rows: &[u32],
        keys: &[GroupKey],
        slopes: &[IntegerVector],
    ) -> SqlResult<()> {
        let slots = gather_values(&self.row_slots, rows, |slot| slot);
        let mask = pack_bits(&slots, |slot| slot != NO_SLOT);
        let slots = filter_values(&slots, &mask);
        if slots.is_empty() {
            return Ok(());
        }
        let select_key =
            |key: &GroupKey| key.replace_values(key.values.filter_values(&mask)).decode_values();
        let keys = keys.iter().map(select_key).collect_vec();
        let ids = self.groups.assign_dense_ids(slots.len(), &keys);
        scatter_values(&mut self.group_ids, &slots, &ids, |_, id| id);
        for (result_index, slopes) in slopes.iter().enumerate() {
            let mut slopes = slopes.filter_values(&mask);
            let is_too_wide = |slopes: &IntegerVector| {
                slopes.get_bounds().get_magnitude() > i64::MAX.unsigned_abs().into()
            };
            if is_too_wide(&slopes) {
                slopes = slopes.compact_values();
                if is_too_wide(&slopes) {
                    return Err(build_overflow_error());
                }
            }
            let (result_count, offset) = (self.result_count as u32, result_index as u32);
            let indices = map_values(&slots, move |slot| slot * result_count + offset);
            scatter_values(&mut self.slopes, &indices, &slopes.to_integers(), |_, slope| slope);
            if let Some(nulls) = slopes.get_nulls() {
                (!nulls.inner())
                    .set_indices()
                    .for_each(|row| self.slopes[indices[row] as usize] = 0);
            }
        }
        Ok(())
    }

    pub fn get_byte_count(&self) -> usize {
        let lists = [&self.slot_ends, &self.row_slots, &self.group_ids];
        lists.iter().map(|list| size_of_val(&list[..])).sum::<usize>()
            + size_of_val(&self.hashes[..])
            + size_of_val(&self.slopes[..])
            + self.groups.get_byte_count()
    }

    pub fn finish_slopes(mut self, storage: PageStorage) -> SqlResult<SegmentSlopes> {
        self.remove_zero_slopes();
        let (result_count, group_count) = (self.result_count, self.groups.get_group_count());
        let covered_hashes = (!self.has_all_keys).then(|| self.hashes.clone());
        let mut writer = SlopeWriter::new(covered_hashes, result_count, group_count, storage);
        let mut start = 0;
        for (&hash, &end) in self.hashes.iter().zip(&self.slot_ends) {
            let group_ids = self.group_ids[start..end as usize].iter().copied();
            writer.add_entries(group_ids, &self.slopes[start * result_count..]);
            writer.finish_key(hash)?;
            start = end as usize;
        }
        let (table, group_keys) = (writer.finish_table()?, self.groups.read_keys());
        Ok(SegmentSlopes { table, group_keys, group_count })
    }

    /// Removes the slots whose slopes are all zero, among them those of the rows that were not added.
    fn remove_zero_slopes(&mut self) {
        let result_count = self.result_count;
        if !self.slopes.contains(&0) {
            return;
        }
        let (mut start, mut slot_count) = (0, 0);
        for end in &mut self.slot_ends {
            for slot in start..*end as usize {
                let mut slope_bits = 0;
                for index in 0..result_count {
                    let slope = self.slopes[slot * result_count + index];
                    self.slopes[slot_count * result_count + index] = slope;
                    slope_bits |= slope;
                }
                self.group_ids[slot_count] = self.group_ids[slot];
                slot_count += usize::from(slope_bits != 0);
            }
            (start, *end) = (*end as usize, slot_count as u32);
        }
    }
}

/// Returns the ascending hashes of the keys, and the index of each row's. That of NULL follows the last.
fn read_codes(column: &Column) -> SqlResult<(Vec<u64>, Vec<u32>)> {
    let row_count = column.get_row_count();
    let mut cursor = column.open_scan_cursor(row_count.div_ceil(VECTOR_SIZE));
    if let Some(dictionary) = column.get_dictionary() {
        let mut codes = vec![0; row_count];
        for (vector_index, vector_codes) in codes.chunks_mut(VECTOR_SIZE).enumerate() {
            cursor.read_codes(vector_index, vector_codes)?;
        }
        return Ok((dictionary.read_hashes()?, codes));
    }
    let keys = IntegerVector::from_array(&cursor.read_rows(0..row_count)?)?;
    let (hashes, mut codes) = deduplicate_hashes(&map_values(&keys.to_integers(), hash_integer));
    if let Some(nulls) = keys.get_nulls() {
        (!nulls.inner()).set_indices().for_each(|row| codes[row] = hashes.len() as u32);
    }
    Ok((hashes, codes))
}
