//! The rows of one segment that have one of some keys and a slope other than zero, and their sort by key.

use arrow::buffer::BooleanBuffer;
use itertools::Itertools;
use rumordb_kernels::{GroupKey, GroupTable, IntegerVector, map_values, scatter_values};
use rumordb_types::SqlResult;

use super::covered_keys::KeyList;
use super::slope_table::{
    PageStorage, SlopeEntries, SlopeTable, SlopeWriter, build_overflow_error,
};

pub(super) struct SlopeRows {
    pub keys: KeyList,
    pub groups: GroupTable,
    pub result_count: usize,
    pub batches: Vec<RowBatch>,
    pub row_count: usize,
    byte_count: usize,
}

pub(super) struct RowBatch {
    pub key_indices: Vec<u32>,
    pub group_ids: Vec<u32>,
    /// The slopes of each affine result, which fit 64 bits. NULL stands for zero.
    pub slopes: Vec<IntegerVector>,
}

impl SlopeRows {
    /// Returns an empty list for a view with `group_key_count` keys and `result_count` affine results.
    pub fn new(keys: KeyList, group_key_count: usize, result_count: usize) -> Self {
        let groups = GroupTable::new(group_key_count);
        Self { keys, groups, result_count, batches: Vec::new(), row_count: 0, byte_count: 0 }
    }

    /// Adds the rows at the set bits of `mask`, each of which has an element of `key_indices`. Fails if
    /// one of their `slopes` exceeds 64 bits.
    pub fn add_rows(
        &mut self,
        mask: &BooleanBuffer,
        key_indices: Vec<u32>,
        group_keys: &[GroupKey],
        slopes: &[IntegerVector],
    ) -> SqlResult<()> {
        if key_indices.is_empty() {
            return Ok(());
        }
        let select_key = |key: &GroupKey| key.replace_values(key.values.filter_values(mask));
        let group_keys = group_keys.iter().map(select_key).collect_vec();
        let group_ids = self.groups.assign_key_ids(key_indices.len(), &group_keys);
        let select_slopes = |slopes: &IntegerVector| {
            let fits = |slopes: &IntegerVector| {
                slopes.get_bounds().get_magnitude() <= i64::MAX.unsigned_abs().into()
            };
            let slopes = slopes.filter_values(mask);
            let slopes = if fits(&slopes) { slopes } else { slopes.compact_values() };
            Some(slopes).filter(fits).ok_or_else(build_overflow_error)
        };
        let slopes: Vec<_> = slopes.iter().map(select_slopes).try_collect()?;
        self.row_count += key_indices.len();
        self.byte_count += 2 * size_of_val(&key_indices[..])
            + slopes.iter().map(IntegerVector::get_byte_count).sum::<usize>();
        self.batches.push(RowBatch { key_indices, group_ids, slopes });
        Ok(())
    }

    /// Includes the memory of [`Self::sort_rows`].
    pub fn get_byte_count(&self) -> usize {
        self.byte_count
            + self.groups.get_byte_count()
            + self.keys.len() * (size_of::<u64>() + size_of::<u32>())
            + self.row_count * (size_of::<u32>() + self.result_count * size_of::<i64>())
    }

    /// Returns the table of these rows, and its groups.
    pub fn sort_rows(self, storage: PageStorage) -> SqlResult<(SlopeTable, GroupTable)> {
        let Self { keys, groups, result_count, batches, row_count, .. } = self;
        u32::try_from(row_count * result_count).map_err(|_| build_overflow_error())?;
        // The element of each key is first its row count, and then the position of its next row.
        let (mut positions, mut total) = (vec![0_u32; keys.len()], 0);
        for RowBatch { key_indices, .. } in &batches {
            scatter_values(&mut positions, key_indices, key_indices, |row_count, _| row_count + 1);
        }
        positions.iter_mut().for_each(|position| total += std::mem::replace(position, total));
        let (mut group_indices, mut slopes) =
            (vec![0; row_count], vec![0; row_count * result_count]);
        for batch in batches {
            let mut targets = vec![0; batch.key_indices.len()];
            let (key_indices, mut next_targets) = (&batch.key_indices, targets.iter_mut());
            scatter_values(&mut positions, key_indices, key_indices, move |position: u32, _| {
                next_targets.next().into_iter().for_each(|target| *target = position);
                position + 1
            });
            scatter_values(&mut group_indices, &targets, &batch.group_ids, |_, id| id);
            for (values, offset) in batch.slopes.iter().zip(0..) {
                let indices = map_values(&targets, move |row| row * result_count as u32 + offset);
                scatter_values(&mut slopes, &indices, &values.to_integers_or(0), |_, slope| slope);
            }
        }
        let mut writer = SlopeWriter::new(None, result_count, groups.get_group_count(), storage);
        writer
            .write_entries(&keys, &SlopeEntries { entry_ends: positions, group_indices, slopes })?;
        Ok((writer.finish_table()?, groups))
    }
}
