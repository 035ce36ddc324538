//! Divides the entries of a batch into commits.
//!
//! A commit has one read cut, and its operations count as having seen each other. So an entry starts a new
//! commit if it has read another cut, or overwrites an edit of the same commit that it has not seen.

use std::collections::HashMap;
use std::sync::Arc;

use bytes::Bytes;
use itertools::Itertools;
use rumordb_sql::format_value;
use rumordb_store::message::BootId;
use rumordb_store::transaction::{Transaction, WriteKind};
use rumordb_types::encoding::hash_to_integer;
use rumordb_types::{ColumnType, Value};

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
}

/// Decodes `entries`, and returns at least one group.
pub(super) fn group_entries(entries: Vec<(u64, Bytes)>) -> Vec<CommitGroup> {
    let (mut groups, mut group) = (Vec::new(), CommitGroup::default());
    // The last sequence in `group` with an edit of each key.
    let mut edit_sequences = HashMap::new();
    for (sequence, entry) in entries {
        match Transaction::decode_entry(&entry) {
            Ok(transaction) if transaction.has_edits() => {
                let (position, keys) = (&transaction.read_position, list_edited_keys(&transaction));
                let overwrites_unseen_edit = keys.iter().any(|(key, is_overwrite)| {
                    *is_overwrite && edit_sequences.get(key) > Some(&position.sequence)
                });
                if overwrites_unseen_edit
                    || group.read_cut.as_ref().is_some_and(|cut| *cut != position.cut)
                {
                    groups.push(std::mem::take(&mut group));
                    edit_sequences.clear();
                }
                edit_sequences.extend(keys.into_iter().map(|(key, _)| (key, sequence)));
                group.read_cut = Some(position.cut.clone());
                group.earlier_boots.clone_from(&position.earlier_boots);
                group.entries.push((sequence, transaction.into()));
            }
            Ok(transaction) => group.entries.push((sequence, transaction.into())),
            Err(error) => {
                let bytes = format_value(ColumnType::Bytea, &Value::Bytes(entry.into()));
                let statements = format!("-- {bytes}\n");
                group.rejections.push(Rejection { sequence, error, is_applied: false, statements });
            }
        }
        group.last_sequence = sequence;
    }
    groups.push(group);
    groups
}

/// Returns a hash of the table and key of each edit of `transaction`, and whether it replaces any value.
fn list_edited_keys(transaction: &Transaction) -> Vec<(u64, bool)> {
    let edits = transaction.writes.iter().filter(|write| write.kind != WriteKind::Insert);
    let keys = edits.flat_map(|write| {
        write.iter_rows().map(move |row| {
            let key = write.key_columns.iter().map(|&index| row.values[index]).collect_vec();
            let is_overwrite = write.kind == WriteKind::Delete
                || row.iter_actions().any(|(_, action)| !action.is_increment());
            (hash_to_integer(&(&write.target.table_name, key)), is_overwrite)
        })
    });
    keys.collect()
}
