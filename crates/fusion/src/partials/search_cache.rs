//! The rows of large segments that have recently changed keys.
//!
//! A search reads a whole column, whether it is for one key or for hundreds. So a task also searches for the
//! changes after its own cut, and the queries that wait behind it search for nothing.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rumordb_types::ColumnId;
use rumordb_types::hash::{hash_integer, invert_integer_hash};

use super::affected_rows::FoundRows;

/// The time after its last use at which the rows of a column are discarded.
const RETENTION_PERIOD: Duration = Duration::from_secs(10);
/// The rows of a column are discarded once they would take more bytes.
const MAX_COLUMN_BYTE_COUNT: usize = 64 << 10;
const ESTIMATED_BYTES_PER_KEY: usize = 48;

/// The id of a segment, and its column of keys.
pub(super) type SearchedColumn = (u64, ColumnId);

#[derive(Default)]
pub(super) struct SearchCache(Mutex<HashMap<SearchedColumn, ColumnRows>>);

struct ColumnRows {
    /// All rows of each key, by its hash.
    rows: HashMap<u64, Vec<u32>>,
    byte_count: usize,
    use_time: Instant,
}

impl SearchCache {
    /// Returns the known rows of `hashes` in any order, and the other hashes in their order.
    pub fn find_rows(&self, column: SearchedColumn, hashes: &[u64]) -> (FoundRows, Vec<u64>) {
        let mut columns = self.0.lock();
        let Some(known) = columns.get_mut(&column) else { return (Vec::new(), hashes.to_vec()) };
        known.use_time = Instant::now();
        let (mut found, mut unknown_hashes) = (Vec::new(), Vec::new());
        for &hash in hashes {
            match known.rows.get(&hash) {
                Some(rows) => {
                    found.extend(rows.iter().map(|&row| (row, invert_integer_hash(hash))))
                }
                None => unknown_hashes.push(hash),
            }
        }
        (found, unknown_hashes)
    }

    /// Records that `found` has all rows of `hashes`.
    pub fn insert_rows(&self, column: SearchedColumn, hashes: &[u64], found: &FoundRows) {
        let mut byte_count =
            hashes.len() * ESTIMATED_BYTES_PER_KEY + found.len() * size_of::<u32>();
        if byte_count > MAX_COLUMN_BYTE_COUNT {
            return;
        }
        let mut rows: HashMap<_, _> = hashes.iter().map(|&hash| (hash, Vec::new())).collect();
        found.iter().for_each(|&(row, key)| rows.entry(hash_integer(key)).or_default().push(row));
        let mut columns = self.0.lock();
        if let Some(mut known) = columns.remove(&column)
            && known.byte_count + byte_count <= MAX_COLUMN_BYTE_COUNT
        {
            known.rows.extend(rows);
            (rows, byte_count) = (known.rows, known.byte_count + byte_count);
        }
        columns.insert(column, ColumnRows { rows, byte_count, use_time: Instant::now() });
    }

    pub fn get_byte_count(&self) -> usize {
        self.0.lock().values().map(|known| known.byte_count).sum()
    }

    /// Removes the unused columns, and all if they exceed `capacity`.
    pub fn evict_rows(&self, capacity: usize) {
        let fits = self.get_byte_count() <= capacity;
        self.0.lock().retain(|_, known| fits && known.use_time.elapsed() < RETENTION_PERIOD);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn searched_keys_need_no_further_search_also_without_rows() {
        let (cache, column) = (SearchCache::default(), (1, ColumnId(2)));
        let [sold, unsold, other] = [7, 8, 9].map(hash_integer);
        cache.insert_rows(column, &[sold], &vec![(3, 7), (5, 7)]);
        cache.insert_rows(column, &[unsold], &Vec::new());
        let hashes = [sold, unsold, other];
        assert_eq!(cache.find_rows(column, &hashes), (vec![(3, 7), (5, 7)], vec![other]));
        assert_eq!(cache.find_rows((2, ColumnId(2)), &hashes), (Vec::new(), hashes.to_vec()));
        cache.evict_rows(0);
        assert_eq!(cache.find_rows(column, &hashes), (Vec::new(), hashes.to_vec()));
    }
}
