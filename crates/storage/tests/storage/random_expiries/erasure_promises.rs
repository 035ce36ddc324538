//! What an erasure of unseen writes must list, and what it must not.

use std::collections::BTreeSet;

use rumordb_storage::*;
use rumordb_types::*;

use super::{History, is_deletion};
use crate::support::*;

impl History {
    /// Checks the promises of an erasure, without its rule. A key and a note identify a commit's writes.
    pub(super) fn check_erasure(&self, cut_before: &VersionVector, cut_after: &VersionVector) {
        let list_notes = |cut, includes_winners: bool| -> BTreeSet<(Value, Value)> {
            let conflicts = (self.reference.list_partitions())
                .flat_map(|id| self.reference.storage.read_conflicts(id, cut).unwrap());
            let list_values = |Conflict {
                                   primary_key, mut lost_values, winning_values, ..
                               }| {
                lost_values.extend(winning_values.into_iter().filter(|_| includes_winners));
                lost_values.retain(|found| found.column_name == self.schema.columns[NOTE].name);
                lost_values.into_iter().map(move |note| (primary_key[0].value.clone(), note.value))
            };
            conflicts.flat_map(list_values).collect()
        };
        let [lost_before, lost_after] = [cut_before, cut_after].map(|cut| list_notes(cut, false));
        let [shown_before, shown_after] = [cut_before, cut_after].map(|cut| list_notes(cut, true));
        let copies = self.copies.iter().filter(|(commit, _)| cut_before.contains_commit(*commit));
        let copied_keys: BTreeSet<_> = copies.map(|(_, copy)| &copy.primary_key[0].value).collect();
        let stored_count = |histories: Vec<Vec<(&Commit, &Operation)>>| {
            let erasable = histories.iter().flat_map(|history| {
                let end = history.iter().rposition(|(_, operation)| is_deletion(operation));
                history[..end.unwrap_or(0)].iter().filter(|(_, operation)| !is_deletion(operation))
            });
            erasable
                .filter(|(_, operation)| {
                    matches!(operation, Operation::Update { .. } | Operation::Insert { .. })
                })
                .count()
        };
        assert_eq!(
            stored_count(self.list_histories(cut_after, cut_after)),
            0,
            "a write precedes a deletion"
        );
        for history in self.list_histories(cut_before, cut_before) {
            for (index, (commit, operation)) in history.iter().enumerate() {
                let key = operation.iter_key(&self.schema).next().unwrap().clone();
                let value = (key, Value::Text(commit.timestamp.0.to_string()));
                let mut deletions = history[index..].iter().filter(|(_, later)| is_deletion(later));
                let own_writes = history.iter().filter(|(other, _)| other.id == commit.id);
                if is_deletion(operation) || deletions.clone().next().is_none() {
                    continue;
                } else if deletions
                    .any(|(later, _)| later.id == commit.id || later.has_seen(commit.id))
                {
                    // A concurrent erasure may have copied it, and its commit may insert the key again.
                    let is_kept = copied_keys.contains(&value.0) || own_writes.count() > 2;
                    assert!(is_kept || !shown_after.contains(&value), "{value:?} is still shown");
                } else if !matches!(
                    operation,
                    Operation::Upsert { branch: UpsertBranch::Update, .. }
                ) && own_writes.count() == 1
                    && lost_before.contains(&value)
                {
                    assert!(lost_after.contains(&value), "{value:?} is lost silently");
                }
            }
        }
        let conflicting_keys = |cut| -> BTreeSet<_> {
            let conflicts = (self.reference.list_partitions())
                .flat_map(|id| self.reference.storage.read_conflicts(id, cut).unwrap());
            conflicts.map(|mut conflict| conflict.primary_key.remove(0).value).collect()
        };
        let keys_before = conflicting_keys(cut_before);
        for (key, note) in lost_after.difference(&shown_before) {
            assert!(keys_before.contains(key), "{note:?} is listed, but {key:?} had no conflict");
        }
    }
}
