//! A chained hash table of key fingerprints.
//!
//! A batch is probed in rounds, each of which advances all its rows by one entry without a branch,
//! so that the cache misses of different rows overlap. The chain of a frequent key would take
//! thousands of rounds with few rows each, so the rest of a long chain is cached as lists of its rows.
//!
//! Fingerprints in a small range index the chains directly. If they are also distinct, a probe is one
//! array access.

use std::collections::HashMap;
use std::sync::Arc;

use arrow::buffer::{NullBuffer, ScalarBuffer};
use datafusion::execution::memory_pool::MemoryReservation;
use itertools::Itertools;
use parking_lot::RwLock;
use rumordb_kernels::{
    filter_values, find_extremes, gather_values, list_set_bits, map_values, pack_bits,
    scatter_values,
};

use crate::key_filter::mix_fingerprint;

/// The most bytes that the table takes for a row.
pub const BYTES_PER_ROW: usize = 32;
/// Fingerprints index the chains directly if their range has at most this many slots, or as many per row.
const SMALL_SLOT_COUNT: usize = 1 << 17;
const MAX_SLOTS_PER_ROW: usize = 20;
const END_OF_CHAIN: u32 = u32::MAX;
/// The pairs after which a search pauses, and the comparisons.
const PAIR_BATCH_SIZE: usize = 4096;
const MAX_COMPARISON_COUNT: usize = 1 << 17;
/// The rounds after which a search continues in [`ChainSegment`]s, and the rows of each.
const MAX_ROUND_COUNT: usize = 64;
const SEGMENT_ROW_COUNT: usize = 256;

pub struct HashTable {
    /// The first row of each chain.
    heads: Vec<u32>,
    /// Empty if the slots are direct, and no chain has a second row.
    entries: Vec<Entry>,
    addressing: Addressing,
    /// By their first rows. Each is listed when a search first reaches it.
    segments: RwLock<HashMap<u32, Arc<ChainSegment>>>,
}

/// The function from a fingerprint to its index in [`HashTable::heads`].
#[derive(Clone, Copy)]
enum Addressing {
    Hashed {
        shift: u32,
    },
    /// The offset from `base`. All other fingerprints have `empty_slot`, which is the last.
    Direct {
        base: i64,
        empty_slot: u64,
    },
}

impl Addressing {
    /// Returns the addressing for `fingerprints` and its slot count. Direct slots are added to `reservation`.
    fn choose_addressing(fingerprints: &[i64], reservation: &MemoryReservation) -> (Self, usize) {
        let (base, highest) = find_extremes(fingerprints).unwrap_or_default();
        let (span, row_count) = (highest.abs_diff(base), fingerprints.len());
        let slot_limit = SMALL_SLOT_COUNT.max(MAX_SLOTS_PER_ROW * row_count).min(i32::MAX as usize);
        if span < slot_limit as u64
            && reservation.try_grow(4 * (span as usize).saturating_sub(4 * row_count)).is_ok()
        {
            return (Self::Direct { base, empty_slot: span + 1 }, span as usize + 2);
        }
        let slot_count = (2 * row_count).next_power_of_two().max(1024);
        (Self::Hashed { shift: 64 - slot_count.ilog2() }, slot_count)
    }

    fn compute_slots(self, fingerprints: &[i64]) -> Vec<u32> {
        match self {
            Self::Hashed { shift } => {
                map_values(fingerprints, move |key| (mix_fingerprint(key) >> shift) as u32)
            }
            Self::Direct { base, empty_slot } => map_values(fingerprints, move |key| {
                (key.wrapping_sub(base) as u64).min(empty_slot) as u32
            }),
        }
    }
}

/// Consecutive entries of a chain.
struct ChainSegment {
    rows: Vec<u32>,
    /// That of all `rows`, if it is the same.
    fingerprint: Option<i64>,
    next_row: u32,
}

#[derive(Clone, Copy, Default)]
#[repr(C, packed(4))]
struct Entry {
    fingerprint: i64,
    next_row: u32,
}

/// Pairs of a build row and a probe row.
#[derive(Clone, Default)]
pub struct RowPairs {
    pub build_rows: Vec<u32>,
    pub probe_rows: Vec<u32>,
}

/// The search for the rows of one batch.
pub struct Search {
    fingerprints: ScalarBuffer<i64>,
    /// The probe rows whose chains have not ended, each with the entry to compare next.
    pub pending: RowPairs,
    /// Counts the rounds, and after them the segments, which the pending rows take in turn.
    step_count: usize,
}

impl HashTable {
    /// Indexes the rows of `fingerprints` that are not in `nulls`. `reservation` must have
    /// [`BYTES_PER_ROW`] for each, and can grow.
    pub fn build(
        fingerprints: &[i64],
        nulls: Option<&NullBuffer>,
        reservation: &MemoryReservation,
    ) -> Self {
        let (addressing, slot_count) = Addressing::choose_addressing(fingerprints, reservation);
        let (mut heads, mut has_long_chain) = (vec![END_OF_CHAIN; slot_count], false);
        let mut entries =
            map_values(fingerprints, |fingerprint| Entry { fingerprint, next_row: END_OF_CHAIN });
        for start in (0..fingerprints.len()).step_by(PAIR_BATCH_SIZE) {
            let end = fingerprints.len().min(start + PAIR_BATCH_SIZE);
            let mut rows = Vec::from_iter(start as u32..end as u32);
            let mut slots = addressing.compute_slots(&fingerprints[start..end]);
            if let Some(nulls) = nulls {
                let is_valid = nulls.inner().slice(start, rows.len());
                (rows, slots) = (filter_values(&rows, &is_valid), filter_values(&slots, &is_valid));
            }
            scatter_values(&mut heads, &slots, &rows, |head, row| {
                entries[row as usize].next_row = head;
                has_long_chain |= head != END_OF_CHAIN;
                row
            });
        }
        if !has_long_chain && matches!(addressing, Addressing::Direct { .. }) {
            entries = Vec::new();
        }
        Self { heads, entries, addressing, segments: RwLock::default() }
    }

    /// Returns whether several rows may have one fingerprint.
    pub fn has_chains(&self) -> bool {
        !self.entries.is_empty()
    }

    /// Starts to look for the rows of `fingerprints` that are not in `nulls`.
    pub fn start_search(
        &self,
        fingerprints: ScalarBuffer<i64>,
        nulls: Option<&NullBuffer>,
    ) -> Search {
        let slots = self.addressing.compute_slots(&fingerprints);
        let heads = gather_values(&self.heads, &slots, |head| head);
        let has_chain = pack_bits(&heads, |head| head != END_OF_CHAIN);
        let has_chain = nulls.map_or(has_chain.clone(), |nulls| &has_chain & nulls.inner());
        let pending = RowPairs {
            build_rows: filter_values(&heads, &has_chain),
            probe_rows: list_set_bits(&has_chain),
        };
        Search { fingerprints, pending, step_count: 0 }
    }

    /// Returns further pairs with equal fingerprints, possibly none, or `None` if `search` has ended.
    /// The pairs of a probe row have the same order in every search.
    /// With `stops_at_first`, a probe row is in at most one pair.
    pub fn find_pairs(&self, search: &mut Search, stops_at_first: bool) -> Option<RowPairs> {
        let Search { fingerprints, pending, step_count } = search;
        if self.entries.is_empty() {
            return Some(std::mem::take(pending)).filter(|pairs| pairs.get_length() > 0);
        }
        let (mut pairs, mut comparison_count) = (RowPairs::default(), 0);
        let pair_limit = PAIR_BATCH_SIZE.max(fingerprints.len());
        while pending.get_length() > 0
            && pairs.get_length() <= pair_limit
            && comparison_count < MAX_COMPARISON_COUNT
        {
            *step_count += 1;
            if *step_count <= MAX_ROUND_COUNT || stops_at_first {
                comparison_count += pending.get_length();
                self.compare_entries(fingerprints, pending, &mut pairs, stops_at_first);
            } else {
                comparison_count += SEGMENT_ROW_COUNT;
                self.compare_segment(
                    fingerprints,
                    pending,
                    *step_count % pending.get_length(),
                    &mut pairs,
                );
            }
        }
        (comparison_count > 0).then_some(pairs)
    }

    /// Moves pair `index` of `pending` past one segment, and appends its matches to `pairs`.
    fn compare_segment(
        &self,
        fingerprints: &[i64],
        pending: &mut RowPairs,
        index: usize,
        pairs: &mut RowPairs,
    ) {
        let (segment, probe_row) =
            (self.find_segment(pending.build_rows[index]), pending.probe_rows[index]);
        let fingerprint = fingerprints[probe_row as usize];
        if segment.fingerprint == Some(fingerprint) {
            pairs.build_rows.extend_from_slice(&segment.rows);
        } else if segment.fingerprint.is_none() {
            let is_match = |&&row: &&u32| self.entries[row as usize].fingerprint == fingerprint;
            pairs.build_rows.extend(segment.rows.iter().filter(is_match));
        }
        pairs.probe_rows.resize(pairs.build_rows.len(), probe_row);
        pending.build_rows[index] = segment.next_row;
        if segment.next_row == END_OF_CHAIN {
            pending.build_rows.swap_remove(index);
            pending.probe_rows.swap_remove(index);
        }
    }

    fn find_segment(&self, first_row: u32) -> Arc<ChainSegment> {
        if let Some(segment) = self.segments.read().get(&first_row) {
            return segment.clone();
        }
        let (mut rows, mut next_row) = (Vec::new(), first_row);
        while rows.len() < SEGMENT_ROW_COUNT && next_row != END_OF_CHAIN {
            rows.push(next_row);
            next_row = self.entries[next_row as usize].next_row;
        }
        let fingerprint =
            rows.iter().map(|&row| self.entries[row as usize].fingerprint).all_equal_value().ok();
        let segment = Arc::new(ChainSegment { rows, fingerprint, next_row });
        self.segments.write().insert(first_row, segment.clone());
        segment
    }

    /// Moves each of `pending` to its next entry, and appends those that matched to `pairs`.
    fn compare_entries(
        &self,
        fingerprints: &[i64],
        pending: &mut RowPairs,
        pairs: &mut RowPairs,
        stops_at_first: bool,
    ) {
        let (mut pair_count, mut pending_count) = (pairs.get_length(), 0);
        pairs.set_length(pair_count + pending.get_length());
        let (build_rows, probe_rows) = (&mut pending.build_rows[..], &mut pending.probe_rows[..]);
        let (build_matches, probe_matches) = (&mut pairs.build_rows[..], &mut pairs.probe_rows[..]);
        // The stores below depend on the entries, and would make later loads wait for them.
        let entries = gather_values(&self.entries, build_rows, |entry| entry);
        for (index, Entry { fingerprint, next_row }) in entries.into_iter().enumerate() {
            let (build_row, probe_row) = (build_rows[index], probe_rows[index]);
            let is_match = fingerprint == fingerprints[probe_row as usize];
            (build_matches[pair_count], probe_matches[pair_count]) = (build_row, probe_row);
            pair_count += usize::from(is_match);
            (build_rows[pending_count], probe_rows[pending_count]) = (next_row, probe_row);
            pending_count += usize::from((next_row != END_OF_CHAIN) & !(is_match & stops_at_first));
        }
        pairs.set_length(pair_count);
        pending.set_length(pending_count);
    }
}

impl RowPairs {
    pub fn get_length(&self) -> usize {
        self.build_rows.len()
    }

    /// Keeps the pairs for whose index, build row and probe row `predicate` holds.
    pub fn retain_pairs(&mut self, mut predicate: impl FnMut(usize, usize, usize) -> bool) {
        let mut count = 0;
        for index in 0..self.get_length() {
            let pair = (self.build_rows[index], self.probe_rows[index]);
            (self.build_rows[count], self.probe_rows[count]) = pair;
            count += usize::from(predicate(index, pair.0 as usize, pair.1 as usize));
        }
        self.set_length(count);
    }

    fn set_length(&mut self, length: usize) {
        self.build_rows.resize(length, 0);
        self.probe_rows.resize(length, 0);
    }
}

#[cfg(test)]
mod tests {
    use datafusion::execution::memory_pool::{MemoryConsumer, UnboundedMemoryPool};
    use itertools::iproduct;
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    fn check_pairs(build_keys: &[i64], probe_keys: &[i64]) {
        let pool = Arc::new(UnboundedMemoryPool::default()) as _;
        let table = HashTable::build(build_keys, None, &MemoryConsumer::new("").register(&pool));
        let mut search = table.start_search(probe_keys.to_vec().into(), None);
        let pairs = std::iter::from_fn(|| table.find_pairs(&mut search, false))
            .flat_map(|pairs| pairs.build_rows.into_iter().zip(pairs.probe_rows));
        let expected = iproduct!(0..build_keys.len() as u32, 0..probe_keys.len() as u32).filter(
            |&(build_row, probe_row)| {
                build_keys[build_row as usize] == probe_keys[probe_row as usize]
            },
        );
        assert!(pairs.sorted().eq(expected));
    }

    proptest! {
        #[test]
        fn keys_in_any_range_yield_each_pair_once(
            base in prop_oneof![Just(i64::MIN), Just(i64::MAX - 40), any::<i64>()],
            step in prop_oneof![Just(1), Just(1_i64 << 40)],
            build_offsets in vec(0..40_i64, 0..12),
            probe_offsets in vec(-5..45_i64, 0..50),
        ) {
            let [build_keys, probe_keys] = [build_offsets, probe_offsets]
                .map(|offsets| map_values(&offsets, |offset| base.wrapping_add(offset * step)));
            check_pairs(&build_keys, &probe_keys);
        }
    }

    #[test]
    fn long_chains_with_one_or_two_keys_yield_each_pair_once() {
        let find_slot = |key| mix_fingerprint(key) >> 48;
        let colliding_key = (1 << 40..).find(|&key| find_slot(key) == find_slot(0)).unwrap();
        let build_keys =
            (0..3000).map(|row| [0, 1, colliding_key, -row][row as usize % 4]).collect_vec();
        check_pairs(&build_keys, &[1, colliding_key, -7, 0, -8, 1]);
    }
}
