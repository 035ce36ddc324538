//! A hash table that assigns dense ids to tuples of nullable 64-bit integers.
//!
//! Linear probing compares only some bits of hashes. The keys are then compared column by
//! column, and the rare row that differs probes again.

use arrow::buffer::ScalarBuffer;

use crate::dictionary::GroupKey;
use crate::loops::{gather_values, map_values, pack_bits, pack_flags, update_values};
use crate::selection::list_set_bits;
use crate::vector::IntegerVector;
use crate::window::{KeyRange, SlotLayout, count_slots};

/// The number of rows whose first entries are loaded together, so that their cache misses overlap.
const PREFETCH_ROW_COUNT: usize = 256;

/// With fewer entries, more probes meet another group and mispredict a branch.
const ENTRIES_PER_GROUP: usize = 3;

/// The distinct tuples of several keys.
#[derive(Debug)]
pub struct GroupTable {
    key_count: usize,
    group_count: usize,
    /// The lower half of a group's hash, whose lowest bits are replaced by the group's id plus one.
    /// Those are as many bits as a position has. An empty entry is 0.
    entries: Vec<u32>,
    /// The values of each key by group, with 0 for NULL. After the first NULL, a further column has
    /// the mask of each group's keys that are NULL.
    columns: Vec<Vec<i64>>,
}

impl GroupTable {
    /// Returns an empty table. `key_count` must not exceed 64.
    pub fn new(key_count: usize) -> Self {
        Self {
            key_count,
            group_count: 0,
            entries: vec![0; 2],
            columns: vec![Vec::new(); key_count],
        }
    }

    /// Returns the number of groups.
    pub fn get_group_count(&self) -> usize {
        self.group_count
    }

    /// Returns the size of the buffers.
    pub fn get_byte_count(&self) -> usize {
        4 * self.entries.capacity() + 8 * self.columns.iter().map(Vec::capacity).sum::<usize>()
    }

    /// Returns the id of each row's group, and adds the groups that are new.
    pub fn assign_ids(&mut self, row_count: usize, keys: &[IntegerVector]) -> Vec<u32> {
        self.reserve_entries(self.group_count + row_count);
        let mut columns: Vec<ScalarBuffer<i64>> =
            keys.iter().map(|key| key.replace_nulls(0)).collect();
        if self.columns.len() > self.key_count || keys.iter().any(|key| key.nulls.is_some()) {
            let mut null_masks = vec![0_i64; row_count];
            for (key_index, key) in keys.iter().enumerate() {
                key.visit_null_rows(|row| null_masks[row] |= 1 << key_index);
            }
            self.columns.resize_with(self.key_count + 1, || vec![0; self.group_count]);
            columns.push(null_masks.into());
        }
        let hashes = self.hash_groups(row_count, &columns);
        let (mut ids, new_rows) = self.probe_hashes(&hashes);
        let mut different_rows = Vec::new();
        for (stored, column) in self.columns.iter_mut().zip(&columns) {
            if new_rows.len() == row_count {
                stored.extend_from_slice(column);
                continue;
            }
            stored.extend(new_rows.iter().map(|&row| column[row as usize]));
            let values = gather_values(stored, &ids, |value| value);
            if values[..] != column[..] {
                different_rows.extend((0..row_count).filter(|&row| values[row] != column[row]));
            }
        }
        for row in different_rows {
            ids[row] = self.find_or_add_group(hashes[row], &columns, row);
        }
        ids
    }

    /// Returns whether `keys` have so few combinations that [`Self::assign_dense_ids`] hashes each once.
    pub fn has_dense_keys(row_count: usize, keys: &[IntegerVector]) -> bool {
        let ranges = keys.iter().map(|key| KeyRange::from_key(&key.clone().into()));
        is_dense(row_count, &Vec::from_iter(ranges))
    }

    /// Like [`Self::assign_ids`], but hashes once per combination of values if the keys have small
    /// ranges. It can then add groups without a row.
    pub fn assign_dense_ids(&mut self, row_count: usize, keys: &[IntegerVector]) -> Vec<u32> {
        self.assign_key_ids(row_count, &Vec::from_iter(keys.iter().cloned().map(GroupKey::from)))
    }

    /// Does what [`Self::assign_dense_ids`] does, for keys that can be codes. The table has their values.
    pub fn assign_key_ids(&mut self, row_count: usize, keys: &[GroupKey]) -> Vec<u32> {
        let decode_keys =
            |keys: &[GroupKey]| Vec::from_iter(keys.iter().map(GroupKey::decode_values));
        let ranges = Vec::from_iter(keys.iter().map(KeyRange::from_key));
        if !is_dense(row_count, &ranges) {
            return self.assign_ids(row_count, &decode_keys(keys));
        }
        let layout = SlotLayout { ranges, copy_count: 1 };
        let all_keys = layout.read_keys((0..layout.count_slots() as u32).collect());
        let ids = self.assign_ids(layout.count_slots(), &decode_keys(&all_keys));
        gather_values(&ids, &layout.compute_slots(row_count, keys), |id| id)
    }

    /// Returns the values of each key, in the order of the group ids.
    pub fn read_keys(&self) -> Vec<IntegerVector> {
        let read_key = |key_index: usize| {
            let find_valid_rows =
                |masks: &Vec<i64>| pack_bits(masks, move |mask| mask >> key_index & 1 == 0).into();
            IntegerVector::from_integers(self.columns[key_index].clone())
                .with_nulls(self.columns.get(self.key_count).map(find_valid_rows))
        };
        (0..self.key_count).map(read_key).collect()
    }

    /// Returns the hash of each of the `row_count` rows of `columns`, which may end with the NULL masks.
    fn hash_groups(&self, row_count: usize, columns: &[impl AsRef<[i64]>]) -> Vec<u64> {
        let mut hashes = hash_rows(row_count, &columns[..self.key_count]);
        if let Some(masks) = columns.get(self.key_count) {
            update_values(&mut hashes, masks.as_ref(), |hash, mask| {
                hash ^ mix_value(0, mask).rotate_left(32)
            });
        }
        hashes
    }

    fn get_position(&self, hash: u64) -> usize {
        (hash >> (u64::BITS - self.entries.len().trailing_zeros())) as usize
    }

    /// Returns the id of the first group with each of `hashes`, and the rows that added a group.
    fn probe_hashes(&mut self, hashes: &[u64]) -> (Vec<u32>, Vec<u32>) {
        let (position_mask, first_id) = (self.entries.len() - 1, self.group_count);
        let (shift, id_mask) = (position_mask.leading_zeros(), position_mask as u32);
        let mut ids = map_values(hashes, move |hash| (hash >> shift) as u32);
        let (entries, mut is_new, mut new_count) =
            (self.entries.as_mut_slice(), vec![0; hashes.len()], 0);
        let chunks = ids.chunks_mut(PREFETCH_ROW_COUNT).zip(hashes.chunks(PREFETCH_ROW_COUNT));
        for ((ids, hashes), is_new) in chunks.zip(is_new.chunks_mut(PREFETCH_ROW_COUNT)) {
            std::hint::black_box(
                ids.iter().fold(0, |all, &position| all ^ entries[position as usize]),
            );
            for ((id, &hash), is_new) in ids.iter_mut().zip(hashes).zip(is_new) {
                let (mut position, tag) = (*id as usize, hash as u32 & !id_mask);
                // One branch serves both an empty entry and an equal hash, which are unpredictable.
                while entries[position].min((entries[position] ^ tag) & !id_mask) != 0 {
                    position = (position + 1) & position_mask;
                }
                let (entry, new_entry) =
                    (entries[position], build_entry(hash, first_id + new_count, position_mask));
                entries[position] = std::hint::select_unpredictable(entry == 0, new_entry, entry);
                (*id, *is_new) = ((entries[position] & id_mask) - 1, u8::from(entry == 0));
                new_count += usize::from(entry == 0);
            }
        }
        self.group_count += new_count;
        (ids, list_set_bits(&pack_flags(&is_new)))
    }

    /// Returns the id of the group whose columns have the results of `get_value`, or else the
    /// position of an empty entry for it.
    fn find_group(&self, hash: u64, get_value: impl Fn(usize) -> i64) -> Result<u32, usize> {
        let mut position = self.get_position(hash);
        while let Some(id) =
            (self.entries[position] & (self.entries.len() - 1) as u32).checked_sub(1)
        {
            if self
                .columns
                .iter()
                .enumerate()
                .all(|(index, stored)| stored[id as usize] == get_value(index))
            {
                return Ok(id);
            }
            position = (position + 1) & (self.entries.len() - 1);
        }
        Err(position)
    }

    fn find_or_add_group(&mut self, hash: u64, columns: &[ScalarBuffer<i64>], row: usize) -> u32 {
        let position = match self.find_group(hash, |index| columns[index][row]) {
            Ok(id) => return id,
            Err(position) => position,
        };
        self.entries[position] = build_entry(hash, self.group_count, self.entries.len() - 1);
        self.columns.iter_mut().zip(columns).for_each(|(stored, column)| stored.push(column[row]));
        self.group_count += 1;
        self.group_count as u32 - 1
    }

    /// Makes room for a total of `group_count` groups.
    fn reserve_entries(&mut self, group_count: usize) {
        let entry_count = (ENTRIES_PER_GROUP * group_count + 1).next_power_of_two();
        if entry_count <= self.entries.len() {
            return;
        }
        self.entries = vec![0; entry_count];
        for (id, hash) in self.hash_groups(self.group_count, &self.columns).into_iter().enumerate()
        {
            let mut position = self.get_position(hash);
            while self.entries[position] != 0 {
                position = (position + 1) & (entry_count - 1);
            }
            self.entries[position] = build_entry(hash, id, entry_count - 1);
        }
    }
}

fn is_dense(row_count: usize, ranges: &[KeyRange]) -> bool {
    count_slots(ranges) <= row_count as u128 / 2
}

/// Returns the hash of each of the `row_count` rows of `columns`. It is independent of the key hash,
/// of which a partition or a shard has only a narrow range.
pub(crate) fn hash_rows(row_count: usize, columns: &[impl AsRef<[i64]>]) -> Vec<u64> {
    let Some((first_column, other_columns)) = columns.split_first() else {
        return vec![0; row_count];
    };
    let mut hashes = map_values(first_column.as_ref(), |value| mix_value(0, value));
    for column in other_columns {
        update_values(&mut hashes, column.as_ref(), mix_value);
    }
    hashes
}

#[inline(always)]
fn mix_value(hash: u64, value: i64) -> u64 {
    let product = (hash.rotate_left(32) ^ value as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    (product ^ product >> 32).wrapping_mul(0xd6e8_feb8_6659_fd93)
}

fn build_entry(hash: u64, id: usize, position_mask: usize) -> u32 {
    hash as u32 & !(position_mask as u32) | (id as u32 + 1)
}
