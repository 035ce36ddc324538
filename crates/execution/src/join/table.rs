//! A chained hash table of key fingerprints.
//!
//! A batch is probed in rounds, each of which advances all its rows by one entry without a branch,
//! so that the cache misses of different rows overlap.

use arrow::buffer::{NullBuffer, ScalarBuffer};
use rumordb_kernels::{
    filter_values, gather_values, list_set_bits, map_values, pack_bits, scatter_values,
};

use crate::key_filter::mix_fingerprint;

/// The most bytes that the table takes for a row.
pub const BYTES_PER_ROW: usize = 28;
const END_OF_CHAIN: u32 = u32::MAX;
/// The pairs after which a search pauses, and the comparisons.
const PAIR_BATCH_SIZE: usize = 4096;
const MAX_COMPARISON_COUNT: usize = 1 << 17;

pub struct HashTable {
    /// The first row of each chain.
    heads: Vec<u32>,
    entries: Vec<Entry>,
    shift: u32,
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
}

impl HashTable {
    /// Indexes the rows of `fingerprints` that are not in `nulls`.
    pub fn build(fingerprints: &[i64], nulls: Option<&NullBuffer>) -> Self {
        let slot_count = (2 * fingerprints.len()).next_power_of_two().max(1024);
        let (mut heads, shift) = (vec![END_OF_CHAIN; slot_count], 64 - slot_count.ilog2());
        let mut entries =
            map_values(fingerprints, |fingerprint| Entry { fingerprint, next_row: END_OF_CHAIN });
        for start in (0..fingerprints.len()).step_by(PAIR_BATCH_SIZE) {
            let rows = start as u32..fingerprints.len().min(start + PAIR_BATCH_SIZE) as u32;
            let mut rows = Vec::from_iter(rows);
            if let Some(nulls) = nulls {
                rows = filter_values(&rows, &nulls.inner().slice(start, rows.len()));
            }
            let slots = gather_values(fingerprints, &rows, move |key| {
                (mix_fingerprint(key) >> shift) as u32
            });
            scatter_values(&mut heads, &slots, &rows, |head, row| {
                entries[row as usize].next_row = head;
                row
            });
        }
        Self { heads, entries, shift }
    }

    /// Starts to look for the rows of `fingerprints` that are not in `nulls`.
    pub fn start_search(
        &self,
        fingerprints: ScalarBuffer<i64>,
        nulls: Option<&NullBuffer>,
    ) -> Search {
        let shift = self.shift;
        let slots = map_values(&fingerprints, move |key| (mix_fingerprint(key) >> shift) as u32);
        let heads = gather_values(&self.heads, &slots, |head| head);
        let has_chain = pack_bits(&heads, |head| head != END_OF_CHAIN);
        let probe_rows =
            list_set_bits(&nulls.map_or(has_chain.clone(), |nulls| &has_chain & nulls.inner()));
        let pending =
            RowPairs { build_rows: map_values(&probe_rows, |row| heads[row as usize]), probe_rows };
        Search { fingerprints, pending }
    }

    /// Returns further pairs with equal fingerprints, possibly none, or `None` if `search` has ended.
    /// With `stops_at_first`, a probe row is in at most one pair.
    pub fn find_pairs(&self, search: &mut Search, stops_at_first: bool) -> Option<RowPairs> {
        let Search { fingerprints, pending } = search;
        let (mut pairs, mut comparison_count) = (RowPairs::default(), 0);
        let pair_limit = PAIR_BATCH_SIZE.max(fingerprints.len());
        while pending.get_length() > 0
            && pairs.get_length() <= pair_limit
            && comparison_count < MAX_COMPARISON_COUNT
        {
            comparison_count += pending.get_length();
            self.compare_entries(fingerprints, pending, &mut pairs, stops_at_first);
        }
        (comparison_count > 0).then_some(pairs)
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
    pub fn retain_pairs(&mut self, predicate: impl Fn(usize, usize, usize) -> bool) {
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
