//! Divides the entries of a batch into commits.
//!
//! A commit has one read cut, and its operations count as having seen each other. So an entry starts a new
//! commit if it has read another cut, or overwrites a write of the same commit that it has not seen.
//! The checks of a commit also have one time zone, and either all or none of its inserts into a table are *checked*,
//! which means that their transactions have found a row of that table to be missing.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use bytes::Bytes;
use itertools::Itertools;
use rumordb_sql::format_value;
use rumordb_store::message::BootId;
use rumordb_store::transaction::{Transaction, Write, WriteKind, WriteTarget};
use rumordb_types::encoding::hash_to_integer;
use rumordb_types::{ColumnType, UpsertBranch, Value};

use super::validation::Rejection;

/// A transaction with its sequence.
pub(super) type Entry = (u64, Arc<Transaction>);

/// The consecutive entries of one commit.
#[derive(Default)]
pub(super) struct CommitGroup {
    pub entries: Vec<Entry>,
    /// Those of the entries that cannot be decoded.
    pub rejections: Vec<Rejection>,
    pub last_sequence: u64,
    /// Present if an entry has an edit: the cut that those have read, unless it is unknown.
    pub read_cut: Option<Option<String>>,
    /// Those that the edits name. They are equal for all entries of a boot.
    pub earlier_boots: Vec<(BootId, u64)>,
    /// That of the entries that have one.
    pub time_zone: Option<String>,
}

/// The last sequence in a group that has written each key, by a hash of the table's name and the key.
#[derive(Default)]
struct WrittenKeys<'a> {
    /// The key columns of each target that the batch edits. An insert names none.
    key_columns: HashMap<&'a WriteTarget, &'a [usize]>,
    sequences: HashMap<u64, u64>,
}

/// The inserts and upserts of a group.
#[derive(Default)]
struct InsertedRows<'a> {
    /// By table name: the target of the last insert, and whether the inserts are checked.
    tables: HashMap<&'a str, (&'a WriteTarget, bool)>,
    /// The hashes of the checked rows.
    checked_rows: HashSet<u64>,
}

impl CommitGroup {
    /// Removes and returns the second half of the entries, which must be at least two.
    pub fn split_off_half(&mut self) -> Self {
        let entries = self.entries.split_off(self.entries.len() / 2);
        let (first_sequence, last_sequence) = (entries[0].0, self.last_sequence);
        let is_later = |rejection: &mut Rejection| rejection.sequence > first_sequence;
        self.last_sequence = first_sequence - 1;
        Self {
            entries,
            rejections: self.rejections.extract_if(.., is_later).collect(),
            last_sequence,
            read_cut: self.read_cut.clone(),
            earlier_boots: self.earlier_boots.clone(),
            time_zone: self.time_zone.clone(),
        }
    }
}

/// Decodes `entries`, and returns at least one group.
pub(super) fn group_entries(entries: Vec<(u64, Bytes)>) -> Vec<CommitGroup> {
    let transactions =
        entries.iter().map(|(_, entry)| Transaction::decode_entry(entry).map(Arc::new));
    let transactions = transactions.collect_vec();
    let writes = transactions.iter().flatten().flat_map(|transaction| &transaction.writes);
    let edits = writes.filter(|write| write.kind != WriteKind::Insert);
    let key_columns = edits.map(|write| (&write.target, &write.key_columns[..])).collect();
    let mut written_keys = WrittenKeys { key_columns, ..WrittenKeys::default() };
    let mut inserted_rows = InsertedRows::default();
    let (mut groups, mut group) = (Vec::new(), CommitGroup::default());
    for ((sequence, entry), transaction) in entries.into_iter().zip(&transactions) {
        match transaction {
            Ok(transaction) => {
                let Transaction { read_position, time_zone, .. } = &**transaction;
                let read_cut = transaction.has_edits().then(|| read_position.cut.clone());
                if written_keys.has_unseen_overwrite(transaction)
                    || inserted_rows.excludes_transaction(transaction)
                    || are_different(&group.read_cut, &read_cut)
                    || are_different(&group.time_zone, time_zone)
                {
                    groups.push(std::mem::take(&mut group));
                    written_keys.sequences.clear();
                    inserted_rows = InsertedRows::default();
                }
                inserted_rows.add_transaction(transaction);
                written_keys.add_transaction(sequence, transaction);
                if read_cut.is_some() {
                    group.read_cut = read_cut;
                    group.earlier_boots.clone_from(&read_position.earlier_boots);
                }
                group.time_zone = group.time_zone.or_else(|| time_zone.clone());
                group.entries.push((sequence, transaction.clone()));
            }
            Err(error) => {
                let bytes = format_value(ColumnType::Bytea, &Value::Bytes(entry.into()));
                let (error, statements) = (error.clone(), format!("-- {bytes}\n"));
                group.rejections.push(Rejection { sequence, error, is_applied: false, statements });
            }
        }
        group.last_sequence = sequence;
    }
    groups.push(group);
    groups
}

impl WrittenKeys<'_> {
    fn add_transaction(&mut self, sequence: u64, transaction: &Transaction) {
        for write in &transaction.writes {
            match self.key_columns.get(&write.target) {
                Some(columns) => {
                    let keys =
                        write.iter_rows().map(|row| hash_key(&write.target, columns, &row.values));
                    self.sequences.extend(keys.map(|key| (key, sequence)));
                }
                // An edit can have another definition of the table. The empty key stands for all keys.
                None => _ = self.sequences.insert(hash_key(&write.target, &[], &[]), sequence),
            }
        }
    }

    /// Returns whether an edit of `transaction` can discard a value because of a write that it has not read.
    fn has_unseen_overwrite(&self, transaction: &Transaction) -> bool {
        let read_sequence = transaction.read_position.sequence;
        let mut edits = transaction.writes.iter().filter(|write| write.kind != WriteKind::Insert);
        edits.any(|write| {
            let mut overwrites = write.iter_rows().filter(|row| {
                write.kind == WriteKind::Delete
                    || write.kind == WriteKind::Upsert && row.branch != UpsertBranch::Update
                    || row.iter_actions().any(|(_, action)| !action.is_increment())
            });
            let find_write = |key| self.sequences.get(&key).copied();
            let table_write = find_write(hash_key(&write.target, &[], &[]));
            table_write > Some(read_sequence)
                || overwrites.any(|row| {
                    let key = hash_key(&write.target, &write.key_columns, &row.values);
                    // The till has chosen such a value after an earlier read.
                    let is_unread =
                        row.pending_overwrites.iter().any(|&(_, last)| last > read_sequence);
                    find_write(key)
                        .max(table_write)
                        .is_some_and(|last| is_unread || last > read_sequence)
                })
        })
    }
}

impl<'a> InsertedRows<'a> {
    fn add_transaction(&mut self, transaction: &'a Transaction) {
        for (write, is_checked) in iter_inserts(transaction) {
            self.tables.insert(&write.target.table_name, (&write.target, is_checked));
            if is_checked {
                self.checked_rows.extend(iter_row_hashes(write));
            }
        }
    }

    /// Returns whether `transaction` needs another commit. Equal rows of one commit are no conflict.
    fn excludes_transaction(&self, transaction: &Transaction) -> bool {
        iter_inserts(transaction).any(|(write, is_checked)| {
            match self.tables.get(&*write.target.table_name) {
                None => false,
                Some(&(target, true)) if is_checked => {
                    *target != write.target
                        || iter_row_hashes(write).any(|hash| self.checked_rows.contains(&hash))
                }
                Some(&(_, is_group_checked)) => is_group_checked != is_checked,
            }
        })
    }
}

/// Iterates over the inserts and upserts of `transaction`, each with whether it is checked.
fn iter_inserts(transaction: &Transaction) -> impl Iterator<Item = (&Write, bool)> {
    let writes = transaction.writes.iter().filter(|write| write.kind.has_row());
    writes.map(|write| (write, transaction.checked_tables.contains(&write.target.table_name)))
}

fn iter_row_hashes(write: &Write) -> impl Iterator<Item = u64> {
    write.iter_rows().map(|row| hash_to_integer(&(&write.target.table_name, row.values)))
}

fn hash_key(target: &WriteTarget, key_columns: &[usize], values: &[Option<&str>]) -> u64 {
    let key = key_columns.iter().map(|&index| values[index]).collect_vec();
    hash_to_integer(&(&target.table_name, key))
}

/// Returns whether both values are present, and differ.
fn are_different<T: PartialEq>(left: &Option<T>, right: &Option<T>) -> bool {
    left.is_some() && right.is_some() && left != right
}
