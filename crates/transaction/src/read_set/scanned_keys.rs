//! The primary keys in the result of a scan.
//!
//! `SELECT * FROM stock WHERE id > 1` does not show row 1, so an earlier query of that row remains
//! the source of its next write.
//!
//! A result without the key does not name its rows, and a large one has too many to remember. So before the
//! session overwrites a row that an earlier query may have selected, it reads that row at the cut of the scan
//! (`omitted_rows`). The scan has omitted it if it fails the condition, or has other values than each result row.

use std::collections::HashSet;
use std::sync::{Arc, OnceLock};

use arrow::array::RecordBatch;
use parking_lot::Mutex;
use rumordb_types::hash::{hash_columns, hash_key};
use rumordb_types::{TableSchema, VersionVector};

use crate::Row;

/// A scan with more rows may have returned all rows that satisfy its condition.
pub(super) const MAX_KEY_COUNT: usize = 1024;

/// A condition that each row in the result of a scan has satisfied.
pub trait RowCondition: Send + Sync {
    /// Returns whether each of `rows` satisfies the condition, unless that cannot be evaluated.
    fn evaluate_rows(&self, schema: &TableSchema, rows: &[Row]) -> Option<Vec<bool>>;
}

/// The rows of one table in the batches that a query has produced so far.
pub struct ScannedKeys {
    pub(super) schema: Arc<TableSchema>,
    /// The primary key, or if the result lacks that, the columns of the table that it has.
    table_columns: Vec<usize>,
    /// The index of each in the result.
    result_columns: Vec<usize>,
    /// The hashes of those columns. `None` stands for all.
    hashes: Mutex<Option<HashSet<u64>>>,
    condition: Option<Box<dyn RowCondition>>,
    /// Whether a limit or a join can omit rows that satisfy `condition`.
    may_omit_others: bool,
    /// The cut of the scan, once it has started. Unset if its transaction has written the table before,
    /// because the scanned rows can then differ from the stored ones.
    pub(super) cut: OnceLock<VersionVector>,
    /// The key hashes that [`Self::exclude_rows`] has found to be absent from the result.
    excluded_keys: Mutex<HashSet<u64>>,
}

impl ScannedKeys {
    /// Returns an empty set, if `columns` or `condition` can show that the scan omits a row, or if it `may_omit_others`. Each of
    /// `columns` is an index in `schema` and one in the result. If they are the primary key, they must
    /// be in its order.
    pub fn new(
        schema: Arc<TableSchema>,
        columns: Vec<(usize, usize)>,
        condition: Option<Box<dyn RowCondition>>,
        may_omit_others: bool,
    ) -> Option<Arc<Self>> {
        let (table_columns, result_columns): (Vec<_>, _) = columns.into_iter().unzip();
        (!table_columns.is_empty() || condition.is_some() || may_omit_others).then(|| {
            Arc::new(Self {
                schema,
                result_columns,
                hashes: Mutex::new((!table_columns.is_empty()).then(HashSet::new)),
                table_columns,
                condition,
                may_omit_others,
                cut: OnceLock::new(),
                excluded_keys: Mutex::default(),
            })
        })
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

    /// Makes the scan count for `key_hash`, whose row it has not returned because there was none.
    pub(super) fn add_absent_key(&self, key_hash: u64) {
        if self.has_keys() {
            let mut hashes = self.hashes.lock();
            hashes.take_if(|hashes| hashes.insert(key_hash) && hashes.len() > MAX_KEY_COUNT);
        }
        self.excluded_keys.lock().remove(&key_hash);
    }

    pub(super) fn may_contain_key(&self, key_hash: u64) -> bool {
        match &*self.hashes.lock() {
            Some(hashes) if self.table_columns == self.schema.primary_key => {
                hashes.contains(&key_hash)
            }
            _ => !self.excluded_keys.lock().contains(&key_hash),
        }
    }

    /// Returns whether the result has shown each row for which [`Self::may_contain_key`] holds.
    pub(super) fn is_exact(&self) -> bool {
        !self.may_omit_others || self.hashes.lock().is_some()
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

    /// Records those of `rows`, which are at the cut of the scan, that its result cannot have.
    pub(super) fn exclude_rows(&self, rows: &[Row]) {
        let conditions = (self.condition.as_ref())
            .and_then(|condition| condition.evaluate_rows(&self.schema, rows));
        let (hashes, mut excluded_keys) = (self.hashes.lock(), self.excluded_keys.lock());
        for (index, row) in rows.iter().enumerate() {
            let hash_row = |columns: &[usize]| hash_key(columns.iter().map(|&column| &row[column]));
            let is_omitted = conditions.as_ref().is_some_and(|values| !values[index])
                || hashes.as_ref().is_some_and(|all| !all.contains(&hash_row(&self.table_columns)));
            if is_omitted && excluded_keys.len() < MAX_KEY_COUNT {
                excluded_keys.insert(hash_row(&self.schema.primary_key));
            }
        }
    }

    fn has_keys(&self) -> bool {
        self.table_columns == self.schema.primary_key && self.hashes.lock().is_some()
    }
}
