//! The ranges in which the integer keys of a segment are dense.
//!
//! Each of many parallel loads writes runs of ascending keys, and a merge interleaves them. The bounds
//! of the result then overlap those of most other segments, although few of its runs do. The intervals
//! exclude a whole run of probed keys with two searches, where a filter tests each key.

use std::ops::RangeInclusive;

use rumordb_types::SqlResult;

use crate::cache::Cacheable;
use crate::{Column, VECTOR_SIZE};

/// A difference of more than this many times the median one ends a run of keys.
const GAP_FACTOR: u64 = 32;
const MEDIAN_SAMPLE_SIZE: usize = 64;
/// Keys with shorter runs on average are treated as random.
const MIN_KEYS_PER_RUN: usize = 64;

/// Ascending, disjoint intervals that contain all keys.
pub(crate) struct KeyIntervals(Vec<RangeInclusive<i64>>);

impl Cacheable for KeyIntervals {
    fn get_byte_count(&self) -> usize {
        size_of_val(&self.0[..])
    }
}

impl KeyIntervals {
    /// Reads the integer `column`, which has no NULL. Random keys result in one interval of all integers.
    pub fn read_intervals(column: &Column) -> SqlResult<Self> {
        let (mut cursor, mut buffer) = (column.open_cursor(), vec![0; VECTOR_SIZE]);
        let mut runs = Vec::new();
        for vector_index in 0..column.get_row_count().div_ceil(VECTOR_SIZE) {
            let row_count = cursor.read_integers(vector_index, &mut buffer)?;
            let keys = &buffer[..row_count];
            let max_gap = estimate_median_gap(keys).saturating_mul(GAP_FACTOR);
            let new_runs =
                keys.chunk_by(|left, right| left <= right && right.abs_diff(*left) <= max_gap);
            runs.extend(new_runs.map(|run| run[0]..=run[run.len() - 1]));
            if runs.len() > column.get_row_count() / MIN_KEYS_PER_RUN {
                return Ok(Self(vec![i64::MIN..=i64::MAX]));
            }
        }
        runs.sort_unstable_by_key(|run| *run.start());
        runs.dedup_by(|next, previous| {
            let has_overlap = next.start() <= previous.end();
            if has_overlap {
                *previous = *previous.start()..=*previous.end().max(next.end());
            }
            has_overlap
        });
        runs.shrink_to_fit();
        Ok(Self(runs))
    }

    /// Returns whether the intervals can exclude a key that the bounds of the segment do not.
    pub fn has_gaps(&self) -> bool {
        self.0.len() > 1
    }

    /// Returns the slices of the ascending `keys` that are in an interval.
    pub fn select_keys<'a>(&self, mut keys: &'a [(i64, u32)]) -> Vec<&'a [(i64, u32)]> {
        let (mut intervals, mut slices) = (&self.0[..], Vec::new());
        while let Some(&(first_key, _)) = keys.first() {
            intervals = &intervals[intervals.partition_point(|found| *found.end() < first_key)..];
            let Some(interval) = intervals.first() else { break };
            keys = &keys[keys.partition_point(|key| key.0 < *interval.start())..];
            let slice;
            (slice, keys) = keys.split_at(keys.partition_point(|key| key.0 <= *interval.end()));
            slices.extend((!slice.is_empty()).then_some(slice));
        }
        slices
    }
}

fn estimate_median_gap(keys: &[i64]) -> u64 {
    let pairs = keys.windows(2).step_by(keys.len() / MEDIAN_SAMPLE_SIZE + 1);
    let mut gaps = Vec::from_iter(pairs.map(|pair| pair[1].abs_diff(pair[0])));
    gaps.sort_unstable();
    gaps.get(gaps.len() / 2).copied().unwrap_or(0)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::Int64Array;
    use proptest::collection::vec;
    use proptest::prelude::*;
    use rumordb_filesystem::{FileSystem, MemoryFileSystem};
    use rumordb_types::hash::hash_integer;
    use rumordb_types::{ColumnId, ColumnType};

    use super::*;
    use crate::{KeyMatch, KeyProbe, PageCache, Segment, SegmentSchema, SegmentWriter};

    const KEY: ColumnId = ColumnId(1);

    fn write_segment(keys: impl IntoIterator<Item = i64>) -> Segment {
        let schema =
            SegmentSchema { columns: vec![(KEY, ColumnType::BigInt)], key_columns: vec![KEY] };
        let mut writer = SegmentWriter::for_memory(schema);
        writer.append_rows(&[Arc::new(Int64Array::from_iter_values(keys))]).unwrap();
        let file = MemoryFileSystem::default().create_file("segment".as_ref()).unwrap();
        file.write_all_at(&writer.finish_block().unwrap(), 0).unwrap();
        Segment::open_file(file, &PageCache::new(64 << 20)).unwrap()
    }

    fn read_intervals(keys: impl IntoIterator<Item = i64>) -> KeyIntervals {
        KeyIntervals::read_intervals(write_segment(keys).get_column(KEY).unwrap()).unwrap()
    }

    #[test]
    fn keys_between_interleaved_runs_are_excluded() {
        let starts = [50_000, 0, 90_000, 20_000];
        let intervals = read_intervals(starts.into_iter().flat_map(|start| start..start + 900));
        let keys = [-1, 899, 900, 19_999, 20_000, 70_000, 90_900].map(|key| (key, 0));
        assert_eq!(intervals.select_keys(&keys), [[(899, 0)], [(20_000, 0)]]);
    }

    #[test]
    fn random_keys_have_no_gaps() {
        assert!(!read_intervals((0..9000).map(|key| hash_integer(key) as i64)).has_gaps());
    }

    fn generate_runs() -> impl Strategy<Value = Vec<i64>> {
        let bases = vec![i64::MIN + 1, -20_000, 1 << 40, i64::MAX - 44_000];
        let runs = vec((prop::sample::select(bases), 0..40_000_i64, 1..900_i64, 1..4_i64), 1..24);
        let list_keys = |(base, start, length, step): (i64, i64, i64, i64)| {
            (0..length).map(move |index| base + start + index * step)
        };
        runs.prop_map(move |runs| runs.into_iter().flat_map(list_keys).collect())
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(32))]
        #[test]
        fn probes_find_exactly_the_stored_keys(stored in generate_runs(), probes in vec(generate_runs(), 3)) {
            let segment = write_segment(stored.clone());
            let mut sorted = Vec::from_iter(stored.iter().copied().zip(0..));
            sorted.sort_unstable();
            for keys in probes.into_iter().chain([stored]) {
                let mut expected = Vec::new();
                for (key_index, &key) in (0..).zip(&keys) {
                    let rows = sorted[sorted.partition_point(|row| row.0 < key)..].iter();
                    let rows = rows.take_while(|row| row.0 == key);
                    expected.extend(rows.map(|&(_, row_index)| KeyMatch { key_index, row_index }));
                }
                let probe = KeyProbe::new(vec![Arc::new(Int64Array::from(keys))]).unwrap();
                let mut actual = segment.find_keys(&probe).unwrap();
                actual.sort_unstable();
                prop_assert_eq!(actual, expected);
            }
        }
    }
}
