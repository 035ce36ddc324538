//! The primary keys in the result of a scan.
//!
//! `SELECT * FROM stock WHERE id > 1` does not show row 1, so an earlier query of that row remains
//! the source of its next write.
//!
//! A result without the key does not name its rows, and a large one has too many to remember. So before the
//! session overwrites a row that an earlier query may have selected, it reads that row at the cut of the scan
//! (`omitted_rows`). The scan has omitted it if it fails the condition, or has other values than each result row.

use std::borrow::Cow;
use std::collections::hash_map::Entry;
use std::collections::{HashMap, HashSet};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};

use arrow::array::RecordBatch;
use parking_lot::Mutex;
use rumordb_types::hash::{hash_columns, hash_key};
use rumordb_types::{Assignment, Mutation, MutationBody, TableSchema, VersionVector};

use super::SelectedValues;
use super::operations::{get_assignments, identify_row, replaces_row};
use super::own_writes::is_small;
use crate::{Row, WriteSet, apply_assignments};

/// A scan with more rows may have returned all rows that satisfy its condition.
const MAX_KEY_COUNT: usize = 1024;
/// The keys without a row take at most half of these entries.
const MAX_CHECKED_KEY_COUNT: usize = 2 * MAX_KEY_COUNT;
/// The number of its transaction's earlier writes that a scan remembers.
const MAX_OWN_WRITE_COUNT: usize = 256;

/// A condition that each row in the result of a scan has satisfied.
pub trait RowCondition: Send + Sync {
    /// Returns whether each of `rows` satisfies the condition, unless that cannot be evaluated.
    fn evaluate_rows(&self, schema: &TableSchema, rows: &[Row]) -> Option<Vec<bool>>;

    /// Returns whether at most one primary key of `schema` can satisfy the condition.
    fn has_single_key(&self, schema: &TableSchema) -> bool;

    /// Returns the approximate size in memory.
    fn measure_size(&self) -> usize;
}

/// The rows of one table in the batches that a query has sent to its client so far.
pub struct ScannedKeys {
    pub(super) values: Arc<SelectedValues>,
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
    /// What the scan has read, once it has started. Unset if its transaction has written many rows of the table.
    input: OnceLock<ScanInput>,
    /// The key hashes that [`Self::check_rows`] has not found in the result.
    checked_keys: Mutex<HashMap<u64, KeyCheck>>,
    /// Whether `checked_keys` has had no room for a key, so that no row is certainly in the result.
    has_overflow: AtomicBool,
    /// Whether the earlier writes of its transaction may have been discarded.
    is_rolled_back: AtomicBool,
}

struct ScanInput {
    cut: VersionVector,
    /// The earlier writes of its transaction by key hash. `None` stands for an unknown row.
    own_writes: HashMap<u64, Option<Vec<Assignment>>>,
}

#[derive(PartialEq)]
enum KeyCheck {
    /// The result cannot have the row.
    Omitted,
    /// There was no row to test, so the result may or may not have shown its absence.
    Unknown,
}

impl ScannedKeys {
    /// Returns an empty set. Each of `columns` is an index in the table and one in the result. If they are the
    /// primary key, they must be in its order.
    pub fn new(
        values: SelectedValues,
        columns: Vec<(usize, usize)>,
        condition: Option<Box<dyn RowCondition>>,
        may_omit_others: bool,
    ) -> Arc<Self> {
        let (table_columns, result_columns): (Vec<_>, _) = columns.into_iter().unzip();
        Arc::new(Self {
            values: values.into(),
            result_columns,
            hashes: Mutex::new((!table_columns.is_empty()).then(HashSet::new)),
            table_columns,
            condition,
            may_omit_others,
            is_complete: OnceLock::new(),
            input: OnceLock::new(),
            checked_keys: Mutex::default(),
            has_overflow: AtomicBool::new(false),
            is_rolled_back: AtomicBool::new(false),
        })
    }

    /// Returns a scan of the same columns that may have returned any row.
    pub(super) fn omit_keys(&self) -> Arc<Self> {
        Self::new(self.values.remove_certainty(), Vec::new(), None, true)
    }

    /// Records that the scan reads `cut`, and the earlier `writes` of its transaction.
    pub(super) fn record_start(&self, cut: &VersionVector, writes: &WriteSet) {
        let (mut own_writes, mut write_count) = (HashMap::new(), 0);
        for Mutation { schema, body } in writes.list_mutations(self.values.schema.id) {
            let MutationBody::Operations(operations) = body else { return };
            write_count += operations.len();
            if write_count > MAX_OWN_WRITE_COUNT {
                return;
            }
            for operation in operations {
                let entry = own_writes.entry(identify_row(schema, operation).1);
                let (all, assignments) =
                    (entry.or_insert(Some(Vec::new())), get_assignments(operation));
                match all {
                    Some(all) if !replaces_row(operation) && assignments.iter().all(is_small) => {
                        all.extend_from_slice(assignments);
                    }
                    _ => *all = None,
                }
            }
        }
        self.input.get_or_init(|| ScanInput { cut: cut.clone(), own_writes });
    }

    /// Records that the rows which its transaction had written may never have been stored.
    pub(super) fn record_rollback(&self) {
        self.is_rolled_back.store(true, Ordering::Relaxed);
    }

    /// Returns the cut at which [`Self::check_rows`] needs the stored rows, unless they would show nothing.
    pub(super) fn get_cut(&self) -> Option<&VersionVector> {
        Some(&self.input.get()?.cut)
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
            Some(hashes) if self.table_columns == self.values.schema.primary_key => {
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
            && !self.has_overflow.load(Ordering::Relaxed)
            && !(self.is_rolled_back.load(Ordering::Relaxed)
                && self.input.get().is_none_or(|input| input.own_writes.contains_key(&key_hash)))
    }

    /// Returns whether [`Self::has_returned_key`] relies on equal values in the result, which another row can have.
    pub(super) fn is_matched_by_values(&self) -> bool {
        let schema = &self.values.schema;
        self.may_omit_others
            && self.table_columns != schema.primary_key
            && !self.condition.as_ref().is_some_and(|condition| condition.has_single_key(schema))
    }

    /// Returns whether the client has received all rows of the table, whose keys are not remembered.
    pub(super) fn has_returned_table(&self) -> bool {
        !self.may_omit_others
            && !self.is_rolled_back.load(Ordering::Relaxed)
            && self.condition.is_none()
            && self.is_complete.get() == Some(&true)
            && self.hashes.lock().is_none()
    }

    /// Returns the key hashes of the result, if they are known, and no open cursor can add others.
    pub(super) fn list_key_hashes(self: &Arc<Self>) -> Option<Vec<u64>> {
        if self.is_complete.get() != Some(&true) && Arc::strong_count(self) > 1 {
            return None;
        }
        let hashes = self.hashes.lock();
        let hashes =
            hashes.as_ref().filter(|_| self.table_columns == self.values.schema.primary_key)?;
        Some(hashes.iter().copied().collect())
    }

    /// Returns whether only the values of a row can show that the result omits it.
    pub(super) fn needs_rows(&self) -> bool {
        !self.has_keys() && (self.condition.is_some() || self.hashes.lock().is_some())
    }

    /// Records which of `keys` the result cannot have, or may lack. `rows` are those that they had at the cut of
    /// the scan, and lacks the unknown ones.
    pub(super) fn check_rows(&self, keys: &[Row], rows: &[Row]) {
        let schema = &self.values.schema;
        let hash_row = |row: &Row, columns: &[usize]| hash_key(columns.iter().map(|&at| &row[at]));
        let own_writes = self.input.get().map(|input| &input.own_writes);
        let apply_writes = |row: &Row| match own_writes?.get(&hash_row(row, &schema.primary_key)) {
            None => Some(row.clone()),
            Some(assignments) => {
                apply_assignments(schema, row.clone(), assignments.as_ref()?, |_, _| String::new())
                    .ok()
            }
        };
        let rows = match own_writes {
            Some(writes) if writes.is_empty() => Cow::Borrowed(rows),
            _ => Cow::Owned(rows.iter().filter_map(apply_writes).collect()),
        };
        let conditions = (self.condition.as_ref().filter(|_| !rows.is_empty()))
            .map(|condition| condition.evaluate_rows(schema, &rows));
        let (hashes, mut checked_keys) = (self.hashes.lock(), self.checked_keys.lock());
        let mut checks: HashMap<_, _> =
            keys.iter().map(|key| (hash_key(key), KeyCheck::Unknown)).collect();
        for (index, row) in rows.iter().enumerate() {
            let key_hash = hash_row(row, &schema.primary_key);
            let meets_condition =
                conditions.as_ref().map_or(Some(true), |all| Some(all.as_ref()?[index]));
            let has_values =
                hashes.as_ref().map(|all| all.contains(&hash_row(row, &self.table_columns)));
            if meets_condition == Some(false) || has_values == Some(false) {
                checks.insert(key_hash, KeyCheck::Omitted);
            } else if meets_condition.or(has_values).is_some() {
                checks.remove(&key_hash);
                checked_keys.remove(&key_hash);
            }
        }
        for (key_hash, check) in checks {
            let max_count = match check {
                KeyCheck::Omitted => MAX_CHECKED_KEY_COUNT,
                KeyCheck::Unknown => MAX_KEY_COUNT,
            };
            let has_room = checked_keys.len() < max_count;
            match checked_keys.entry(key_hash) {
                Entry::Occupied(mut entry) if check == KeyCheck::Omitted => _ = entry.insert(check),
                Entry::Occupied(_) => {}
                Entry::Vacant(entry) if has_room => _ = entry.insert(check),
                Entry::Vacant(_) => self.has_overflow.store(true, Ordering::Relaxed),
            }
        }
    }

    pub(super) fn measure_size(&self) -> usize {
        /// An entry of a hash table with its control byte and its share of the free slots.
        const BYTES_PER_HASH: usize = 11;
        const BYTES_PER_OWN_WRITE: usize = 256;
        let hash_count = self.hashes.lock().as_ref().map_or(0, HashSet::capacity)
            + 2 * self.checked_keys.lock().capacity();
        let measure_input = |input: &ScanInput| {
            16 * input.cut.iter().len() + BYTES_PER_OWN_WRITE * input.own_writes.len()
        };
        size_of::<Self>()
            + BYTES_PER_HASH * hash_count
            + self.input.get().map_or(0, measure_input)
            + self.condition.as_ref().map_or(0, |condition| condition.measure_size())
    }

    fn has_keys(&self) -> bool {
        self.table_columns == self.values.schema.primary_key && self.hashes.lock().is_some()
    }
}
