//! The primary keys in the result of a scan.
//!
//! `SELECT * FROM stock WHERE id > 1` does not show row 1, so an earlier query of that row remains
//! the source of its next write.
//!
//! A result without the key does not name its rows, and a large one has too many to remember. So before the
//! session overwrites a row that an earlier query may have selected, it reads that row at the cut of the scan
//! (`omitted_rows`). The scan has omitted it if it fails the condition, or has other values than each result row.

use std::collections::{HashMap, HashSet};
use std::sync::{Arc, OnceLock};

use arrow::array::RecordBatch;
use parking_lot::Mutex;
use rumordb_types::hash::{hash_columns, hash_key};
use rumordb_types::{TableSchema, VersionVector};

use crate::Row;

/// A scan with more rows may have returned all rows that satisfy its condition.
pub(super) const MAX_KEY_COUNT: usize = 1024;
/// The keys without a row take at most half of these entries.
const MAX_CHECKED_KEY_COUNT: usize = 2 * MAX_KEY_COUNT;

/// A condition that each row in the result of a scan has satisfied.
pub trait RowCondition: Send + Sync {
    /// Returns whether each of `rows` satisfies the condition, unless that cannot be evaluated.
    fn evaluate_rows(&self, schema: &TableSchema, rows: &[Row]) -> Option<Vec<bool>>;
}

/// The rows of one table in the batches that a query has sent to its client so far.
pub struct ScannedKeys {
    pub(super) schema: Arc<TableSchema>,
    /// The primary key, or if the result lacks that, the columns of the table that it has.
    table_columns: Vec<usize>,
    /// The index of each in the result.
    result_columns: Vec<usize>,
    /// The hashes of those columns. `None` stands for all.
    hashes: Mutex<Option<HashSet<u64>>>,
    condition: Option<Box<dyn RowCondition>>,
    /// Whether the result can lack the values of rows that satisfy `condition`, as after a limit or a join.
    may_omit_others: bool,
    /// Whether the client has received the whole result, once that has ended or failed.
    is_complete: OnceLock<bool>,
    /// The cut of the scan, once it has started. Unset if its transaction has written the table before,
    /// because the scanned rows can then differ from the stored ones.
    pub(super) cut: OnceLock<VersionVector>,
    /// The key hashes that [`Self::check_rows`] has not found in the result.
    checked_keys: Mutex<HashMap<u64, KeyCheck>>,
}

#[derive(PartialEq)]
enum KeyCheck {
    /// The result cannot have the row.
    Omitted,
    /// There was no row to test, so the result may or may not have shown its absence.
    Unknown,
}

impl ScannedKeys {
    /// Returns an empty set. Each of `columns` is an index in `schema` and one in the result. If they are the
    /// primary key, they must be in its order.
    pub fn new(
        schema: Arc<TableSchema>,
        columns: Vec<(usize, usize)>,
        condition: Option<Box<dyn RowCondition>>,
        may_omit_others: bool,
    ) -> Arc<Self> {
        let (table_columns, result_columns): (Vec<_>, _) = columns.into_iter().unzip();
        Arc::new(Self {
            schema,
            result_columns,
            hashes: Mutex::new((!table_columns.is_empty()).then(HashSet::new)),
            table_columns,
            condition,
            may_omit_others,
            is_complete: OnceLock::new(),
            cut: OnceLock::new(),
            checked_keys: Mutex::default(),
        })
    }

    /// Records that the client has received all rows, or else that it has missed some. Only the first call counts.
    pub fn record_end(&self, is_complete: bool) {
        self.is_complete.get_or_init(|| is_complete);
    }

    /// Adds the rows of `batch`, a part of the result.
    pub fn add_batch(&self, batch: &RecordBatch) {
        let mut hashes = self.hashes.lock();
        *hashes = hashes.take().and_then(|mut hashes| {
            if hashes.len() + batch.num_rows() > MAX_KEY_COUNT {
                return None;
            }
            hashes.extend(hash_columns(batch.project(&self.result_columns).ok()?.columns()).ok()?);
            Some(hashes)
        });
    }

    pub(super) fn may_contain_key(&self, key_hash: u64) -> bool {
        match &*self.hashes.lock() {
            Some(hashes) if self.table_columns == self.schema.primary_key => {
                hashes.contains(&key_hash)
            }
            _ => self.checked_keys.lock().get(&key_hash) != Some(&KeyCheck::Omitted),
        }
    }

    /// Returns whether the client has certainly received the row of `key_hash`. Only then does the scan
    /// replace an earlier read of it.
    pub(super) fn has_returned_key(&self, key_hash: u64) -> bool {
        let is_exact = match self.is_complete.get() {
            Some(false) => false,
            Some(true) if !self.may_omit_others => true,
            _ => self.hashes.lock().is_some(),
        };
        is_exact
            && self.may_contain_key(key_hash)
            && !self.checked_keys.lock().contains_key(&key_hash)
    }

    /// Returns whether the client has received all rows of the table, whose keys are not remembered.
    pub(super) fn has_returned_table(&self) -> bool {
        !self.may_omit_others
            && self.condition.is_none()
            && self.is_complete.get() == Some(&true)
            && self.hashes.lock().is_none()
    }

    /// Returns the key hashes of the result, if they are known.
    pub(super) fn list_key_hashes(&self) -> Option<Vec<u64>> {
        let hashes = self.hashes.lock();
        let hashes = hashes.as_ref().filter(|_| self.table_columns == self.schema.primary_key)?;
        Some(hashes.iter().copied().collect())
    }

    /// Returns whether only the values of a row can show that the result omits it.
    pub(super) fn needs_rows(&self) -> bool {
        !self.has_keys() && (self.condition.is_some() || self.hashes.lock().is_some())
    }

    /// Records which of `keys` the result cannot have, or may lack. `rows` are those that they had at the cut of the scan.
    pub(super) fn check_rows(&self, keys: &[Row], rows: &[Row]) {
        let conditions = (self.condition.as_ref().filter(|_| !rows.is_empty()))
            .and_then(|condition| condition.evaluate_rows(&self.schema, rows));
        let (hashes, mut checked_keys) = (self.hashes.lock(), self.checked_keys.lock());
        let mut unknown_keys: HashSet<_> = keys.iter().map(hash_key).collect();
        for (index, row) in rows.iter().enumerate() {
            let hash_row = |columns: &[usize]| hash_key(columns.iter().map(|&column| &row[column]));
            let is_omitted = conditions.as_ref().is_some_and(|values| !values[index])
                || hashes.as_ref().is_some_and(|all| !all.contains(&hash_row(&self.table_columns)));
            let key_hash = hash_row(&self.schema.primary_key);
            unknown_keys.remove(&key_hash);
            if is_omitted && checked_keys.len() < MAX_CHECKED_KEY_COUNT {
                checked_keys.insert(key_hash, KeyCheck::Omitted);
            }
        }
        for key_hash in
            unknown_keys.into_iter().take(MAX_KEY_COUNT.saturating_sub(checked_keys.len()))
        {
            checked_keys.entry(key_hash).or_insert(KeyCheck::Unknown);
        }
    }

    fn has_keys(&self) -> bool {
        self.table_columns == self.schema.primary_key && self.hashes.lock().is_some()
    }
}
