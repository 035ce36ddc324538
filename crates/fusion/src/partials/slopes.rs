//! Applies the change of a price to the groups of a segment without reading a row.
//!
//! `sum(quantity * price - discount)` is an affine function of each item's price, whose *slope* is the
//! item's `sum(quantity)` in that group. A build computes the slopes of the segment's frequent keys,
//! which are then *covered*. The *shift* of such a key costs its groups, and that of any other key
//! costs its rows, which are few. So no change of a price reads many rows.
//!
//! Rows that change later add signed *slope groups*, so that the built slopes stay valid.

use std::collections::HashMap;
use std::ops::Range;

use arrow::array::Decimal128Array;
use arrow::buffer::BooleanBuffer;
use itertools::Itertools;
use rumordb_kernels::{GroupTable, Groups, IntegerVector, gather_values, map_values};
use rumordb_segment::{Column, ColumnCursor, VECTOR_SIZE};
use rumordb_types::hash::hash_integer;
use rumordb_types::{SqlError, SqlResult, SqlState};

use crate::lookup::deduplicate_hashes;

/// The key index of a row whose key is NULL or not covered.
pub(super) const UNCOVERED: u16 = u16::MAX;
/// A key is frequent if it has at least one in this many rows of the segment.
const MAX_ROWS_PER_FREQUENT_ROW: usize = 1 << 17;
/// The temporary memory of [`FrequentKeys::count_keys`].
pub(super) const COUNTING_BYTES_PER_ROW: usize = 16;
const BYTES_PER_KEY: usize = size_of::<u64>() + size_of::<u32>();
const ESTIMATED_BYTES_PER_GROUP_INDEX: usize = 2;

/// The difference of the affine output, for the ascending hashes of the keys in whose rows nothing
/// else differs. None is zero.
pub(super) type Shifts = Vec<(u64, i128)>;

/// The frequent keys of a segment.
pub(super) struct FrequentKeys {
    /// They ascend. The position of a hash is the *key index*.
    hashes: Vec<u64>,
    /// They saturate at the highest `u16`.
    row_counts: Vec<u32>,
    /// The key index of each row.
    row_keys: Vec<u16>,
    has_all_keys: bool,
}

/// The slopes of the covered keys, for the rows that a build has read.
pub(super) struct Slopes {
    /// The ascending hashes of the covered keys.
    hashes: Vec<u64>,
    /// The first entry of each key, and then the number of entries.
    starts: Vec<u32>,
    /// For each entry, the index of its group among those of the build.
    group_indices: IntegerVector,
    /// For each affine result, the slope of each entry.
    values: Vec<IntegerVector>,
    has_all_keys: bool,
}

/// Reads the index of each row's key among the ascending hashes of all. That of NULL follows the last.
enum CodeReader {
    Dictionary(Box<ColumnCursor>),
    Computed(Vec<u32>),
}

impl CodeReader {
    /// Also returns the hashes.
    fn open_column(column: &Column) -> SqlResult<(Vec<u64>, Self)> {
        let row_count = column.get_row_count();
        let mut cursor = column.open_scan_cursor(row_count.div_ceil(VECTOR_SIZE));
        if let Some(dictionary) = column.get_dictionary() {
            return Ok((dictionary.read_hashes()?, Self::Dictionary(cursor.into())));
        }
        let keys = IntegerVector::from_array(&cursor.read_rows(0..row_count)?)?;
        let (hashes, mut codes) =
            deduplicate_hashes(&map_values(&keys.to_integers(), hash_integer));
        if let Some(nulls) = keys.get_nulls() {
            (!nulls.inner()).set_indices().for_each(|row| codes[row] = hashes.len() as u32);
        }
        Ok((hashes, Self::Computed(codes)))
    }

    fn read_vector(&mut self, index: usize) -> SqlResult<Vec<u32>> {
        match self {
            Self::Dictionary(cursor) => cursor.unpack_vector(index),
            Self::Computed(codes) => {
                Ok(codes[index * VECTOR_SIZE..codes.len().min((index + 1) * VECTOR_SIZE)].to_vec())
            }
        }
    }
}

impl FrequentKeys {
    pub fn count_keys(column: &Column) -> SqlResult<Self> {
        let (hashes, mut codes) = CodeReader::open_column(column)?;
        let (row_count, mut row_counts) = (column.get_row_count(), vec![0_u16; hashes.len() + 1]);
        for vector_index in 0..row_count.div_ceil(VECTOR_SIZE) {
            for code in codes.read_vector(vector_index)? {
                row_counts[code as usize] = row_counts[code as usize].saturating_add(1);
            }
        }
        let mut min_row_count = row_count.div_ceil(MAX_ROWS_PER_FREQUENT_ROW) as u16;
        let mut frequent_codes =
            (0..hashes.len()).filter(|&code| row_counts[code] >= min_row_count).collect_vec();
        while frequent_codes.len() > UNCOVERED.into() {
            min_row_count += 1;
            frequent_codes.retain(|&code| row_counts[code] >= min_row_count);
        }
        let mut key_indices = vec![UNCOVERED; hashes.len() + 1];
        for (key_index, &code) in frequent_codes.iter().enumerate() {
            key_indices[code] = key_index as u16;
        }
        let mut row_keys = Vec::with_capacity(row_count);
        for vector_index in 0..row_count.div_ceil(VECTOR_SIZE) {
            let codes = codes.read_vector(vector_index)?;
            row_keys.extend(gather_values(&key_indices, &codes, |key_index| key_index));
        }
        Ok(Self {
            hashes: frequent_codes.iter().map(|&code| hashes[code]).collect(),
            row_counts: frequent_codes.iter().map(|&code| row_counts[code].into()).collect(),
            row_keys,
            has_all_keys: frequent_codes.len() == hashes.len(),
        })
    }

    /// Returns the key index of each of `rows`.
    pub fn list_key_indices(&self, rows: &[u32]) -> Vec<u16> {
        gather_values(&self.row_keys, rows, |key_index| key_index)
    }

    pub fn get_byte_count(&self) -> usize {
        size_of_val(&self.row_keys[..]) + self.hashes.len() * BYTES_PER_KEY
    }
}

impl Slopes {
    /// Returns the slopes of the most frequent of `keys` that fit into about `max_size` bytes. `base`
    /// and `slope_groups` are the results of one scan, and no group occurs twice in either.
    pub fn new(keys: &FrequentKeys, base: &Groups, slope_groups: &Groups, max_size: usize) -> Self {
        let (key_indices, group_keys) =
            slope_groups.keys.split_last().expect("one key is the index");
        let key_indices = key_indices.values.to_indices(0, 0);
        let mut entry_counts = vec![0; keys.hashes.len()];
        key_indices.iter().for_each(|&key_index| entry_counts[key_index as usize] += 1);
        let value_size: usize =
            slope_groups.results.iter().map(IntegerVector::get_byte_count).sum();
        let entry_size = value_size / slope_groups.group_count + ESTIMATED_BYTES_PER_GROUP_INDEX;
        let list_keys = |min_row_count| {
            keys.row_counts.iter().positions(move |&row_count| row_count >= min_row_count)
        };
        let measure_key = |key_index: usize| BYTES_PER_KEY + entry_size * entry_counts[key_index];
        let mut min_row_count = 1;
        while list_keys(min_row_count).map(measure_key).sum::<usize>() > max_size {
            min_row_count += min_row_count.div_ceil(4);
        }
        let (mut starts, mut next_entries) = (vec![0], vec![None; keys.hashes.len()]);
        let mut entry_count = 0;
        for key_index in list_keys(min_row_count) {
            next_entries[key_index] = Some(entry_count);
            entry_count += entry_counts[key_index];
            starts.push(entry_count as u32);
        }
        let mut source_indices = vec![0; entry_count];
        for (source_index, &key_index) in key_indices.iter().enumerate() {
            if let Some(entry) = &mut next_entries[key_index as usize] {
                source_indices[*entry] = source_index as u32;
                *entry += 1;
            }
        }
        let group_keys = group_keys.iter().map(|key| key.values.take_values(&source_indices));
        let values = slope_groups.results.iter();
        Self {
            hashes: list_keys(min_row_count).map(|key_index| keys.hashes[key_index]).collect(),
            has_all_keys: keys.has_all_keys && starts.len() > keys.hashes.len(),
            starts,
            group_indices: find_groups(base, &group_keys.collect_vec(), entry_count),
            values: values.map(|one| one.take_values(&source_indices).compact_values()).collect(),
        }
    }

    pub fn get_byte_count(&self) -> usize {
        let vectors = self.values.iter().chain([&self.group_indices]);
        self.hashes.len() * BYTES_PER_KEY
            + vectors.map(IntegerVector::get_byte_count).sum::<usize>()
    }

    /// Returns the index of the key with `hash`, if it is covered.
    pub fn find_key(&self, hash: u64) -> Option<u16> {
        self.hashes.binary_search(&hash).ok().map(|key_index| key_index as u16)
    }

    /// Returns whether the segment may have rows with `hash` whose slopes are unknown.
    pub fn lacks_key(&self, hash: u64) -> bool {
        !self.has_all_keys && self.find_key(hash).is_none()
    }

    /// Returns those of `shifts` whose keys are covered, by ascending key index.
    pub fn select_shifts(&self, shifts: &Shifts) -> Vec<(u16, i128)> {
        shifts.iter().filter_map(|&(hash, shift)| Some((self.find_key(hash)?, shift))).collect()
    }

    /// Adds the effect of `shifts` to the results with `result_indices` of `base`, whose groups are
    /// those of the build.
    pub fn apply_shifts(
        &self,
        shifts: &[(u16, i128)],
        base: &mut Groups,
        result_indices: &[usize],
    ) -> SqlResult<()> {
        for (slopes, &result_index) in self.values.iter().zip(result_indices) {
            let (old_sums, mut sums) = (&mut base.results[result_index], HashMap::new());
            for &(key_index, shift) in shifts {
                for entry in self.get_entries(key_index) {
                    let group_index = self.group_indices.get_value(entry).unwrap_or(0) as u32;
                    // The count of a sum decides whether it is NULL.
                    let read_sum = || old_sums.get_value(group_index as usize).unwrap_or(0);
                    let sum = sums.entry(group_index).or_insert_with(read_sum);
                    *sum = add_product(*sum, slopes.get_value(entry), shift)?;
                }
            }
            let (group_indices, sums): (Vec<_>, Vec<_>) = sums.into_iter().unzip();
            old_sums.replace_values(&group_indices, &build_vector(sums)?);
        }
        Ok(())
    }

    fn get_entries(&self, key_index: u16) -> Range<usize> {
        self.starts[usize::from(key_index)] as usize
            ..self.starts[usize::from(key_index) + 1] as usize
    }
}

/// Returns the effect of `shifts` on the rows of `slope_groups`, as groups with `result_count` results,
/// of which those with `result_indices` are affine.
pub(super) fn compute_effect(
    shifts: &[(u16, i128)],
    slope_groups: &Groups,
    result_indices: &[usize],
    result_count: usize,
) -> SqlResult<Option<Groups>> {
    let key_indices =
        slope_groups.keys.last().expect("one key is the index").values.to_indices(0, 0);
    let find_shift = |&key_index: &u32| {
        let position = shifts.binary_search_by_key(&key_index, |&(other, _)| other.into());
        position.ok().map(|position| shifts[position].1)
    };
    let mask: BooleanBuffer = key_indices.iter().map(|index| find_shift(index).is_some()).collect();
    let Some(group_count) = Some(mask.count_set_bits()).filter(|&count| count > 0) else {
        return Ok(None);
    };
    let mut effect = slope_groups.map_vectors(group_count, |values| values.filter_values(&mask));
    effect.keys.pop();
    let zeros = vec![IntegerVector::repeat_value(Some(0), group_count); result_count];
    for (slopes, &result_index) in
        std::mem::replace(&mut effect.results, zeros).iter().zip(result_indices)
    {
        let products = (key_indices.iter().filter_map(find_shift).enumerate())
            .map(|(index, shift)| add_product(0, slopes.get_value(index), shift));
        effect.results[result_index] = build_vector(products.try_collect()?)?;
    }
    Ok(Some(effect))
}

/// Returns the index in `base` of each of `row_count` combinations of `keys`, all of which it has.
fn find_groups(base: &Groups, keys: &[IntegerVector], row_count: usize) -> IntegerVector {
    let mut table = GroupTable::new(keys.len());
    let mut assign_ids = |keys: &[IntegerVector], row_count: usize| {
        let assign_slice = |start| {
            let length = VECTOR_SIZE.min(row_count - start);
            let slices = keys.iter().map(|key| key.slice_values(start, length)).collect_vec();
            table.assign_ids(length, &slices)
        };
        (0..row_count).step_by(VECTOR_SIZE).flat_map(assign_slice).collect_vec()
    };
    let base_keys = base.keys.iter().map(|key| key.values.clone()).collect_vec();
    let mut group_indices = vec![0; base.group_count];
    for (group_index, id) in assign_ids(&base_keys, base.group_count).into_iter().enumerate() {
        group_indices[id as usize] = group_index as u32;
    }
    let found = assign_ids(keys, row_count).into_iter().map(|id| group_indices[id as usize]);
    IntegerVector::from_offsets(found.collect(), 0, 1, base.group_count as u32 - 1).compact_values()
}

fn add_product(sum: i128, slope: Option<i128>, shift: i128) -> SqlResult<i128> {
    let result = slope.unwrap_or(0).checked_mul(shift).and_then(|product| product.checked_add(sum));
    result.ok_or_else(|| SqlError::new(SqlState::NUMERIC_VALUE_OUT_OF_RANGE, "sum out of range"))
}

fn build_vector(values: Vec<i128>) -> SqlResult<IntegerVector> {
    IntegerVector::from_array(&Decimal128Array::from(values))
}
