//! The sums of the slopes of frequent keys, with an element for each key in each group.

use rumordb_execution::TimeSlice;
use rumordb_kernels::{GroupTable, gather_values, map_values, scatter_values, zip_values};
use rumordb_types::SqlResult;

use super::covered_keys::KeyList;
use super::slope_rows::{RowBatch, SlopeRows};
use super::slope_table::{SlopeTable, SlopeWriter, build_overflow_error};

pub(super) const MAX_ELEMENT_COUNT: usize = 1 << 23;

pub(super) struct SlopeMatrix {
    keys: KeyList,
    pub groups: GroupTable,
    result_count: usize,
    /// By group, then by key, and then by result. Consecutive rows have few groups, so they update few
    /// cache lines.
    sums: Vec<i64>,
}

impl SlopeMatrix {
    /// `keys` must not be empty.
    pub fn new(keys: KeyList, group_key_count: usize, result_count: usize) -> Self {
        Self { keys, groups: GroupTable::new(group_key_count), result_count, sums: Vec::new() }
    }

    /// Returns the size that its groups need.
    pub fn count_elements(&self) -> usize {
        self.groups.get_group_count() * self.keys.len() * self.result_count
    }

    /// Adds `rows`, whose groups have `group_ids` here. [`Self::count_elements`] must not exceed
    /// [`MAX_ELEMENT_COUNT`].
    pub fn add_rows(&mut self, rows: SlopeRows, group_ids: &[u32]) -> SqlResult<()> {
        self.sums.resize(self.count_elements(), 0);
        let (result_count, mut has_overflow) = (self.result_count as u32, false);
        let group_length = self.keys.len() as u32 * result_count;
        let group_starts = map_values(group_ids, move |id| id * group_length);
        for RowBatch { key_indices, group_ids, slopes } in rows.batches {
            let starts = gather_values(&group_starts, &group_ids, |start| start);
            for (values, offset) in slopes.iter().zip(0..) {
                let indices = zip_values(&starts, &key_indices, move |start, key_index| {
                    start + key_index * result_count + offset
                });
                scatter_values(
                    &mut self.sums,
                    &indices,
                    &values.to_integers_or(0),
                    |sum, slope| {
                        let (sum, overflows) = sum.overflowing_add(slope);
                        has_overflow |= overflows;
                        sum
                    },
                );
            }
        }
        if has_overflow { Err(build_overflow_error()) } else { Ok(()) }
    }

    /// `group_indices` has the index in the table of each group.
    pub async fn write_table(
        self,
        group_indices: &[u32],
        mut writer: SlopeWriter,
    ) -> SqlResult<SlopeTable> {
        let (result_count, mut time_slice) = (self.result_count, TimeSlice::start());
        let groups = self.sums.chunks_exact(self.keys.len() * result_count).zip(group_indices);
        let (mut indices, mut slopes) =
            (vec![0; groups.len()], vec![0; groups.len() * result_count]);
        for (key_index, &hash) in self.keys.iter().enumerate() {
            let mut entry_count = 0;
            for (sums, &group_index) in groups.clone() {
                let mut slope_bits = 0;
                for offset in 0..result_count {
                    let slope = sums[key_index * result_count + offset];
                    slopes[entry_count * result_count + offset] = slope;
                    slope_bits |= slope;
                }
                indices[entry_count] = group_index;
                entry_count += usize::from(slope_bits != 0);
            }
            writer.write_key(
                hash,
                &indices[..entry_count],
                &slopes[..entry_count * result_count],
            )?;
            if key_index.is_multiple_of(64) {
                time_slice.yield_if_expired().await;
            }
        }
        writer.finish_table()
    }
}
