//! Merges a column that a transaction adds with an equal one that its node has received meanwhile.
//!
//! The id of a column derives from its missing value, because replicas store and export rows with that
//! value. So two runs of `ADD COLUMN ... DEFAULT now()` add different columns, unless the later commit
//! adopts the missing value of the earlier one.

use std::sync::Arc;

use rumordb_types::{ColumnId, Mutation, MutationBody, Operation, Value};

use super::Catalog;
use super::entry::Entry;
use super::overridden_changes::find_altered_column;

impl Catalog {
    /// Makes each added column in `entries` equal to a committed one that differs only in its missing value.
    pub(super) fn adopt_equal_columns(&self, entries: &mut [Entry], mutations: &mut [Mutation]) {
        for index in 0..entries.len() {
            let Some(own_id) = entries[index].find_added_column() else { continue };
            let Some((entry, id, missing_value)) = self.find_equal_column(&entries[index], own_id)
            else {
                continue;
            };
            // The ids of other entries, and the bytes of a block or a staged generation, depend on the id of the column.
            let is_in_entry = |entry: &Entry| match entry {
                Entry::DropColumn { column, .. } => *column == own_id,
                Entry::ReplaceRetention { policy, .. } => {
                    policy.is_some_and(|policy| policy.column == own_id)
                }
                Entry::CreateRelation { view, .. } => view.is_some(),
                _ if entry.find_adopted_generation().is_some() => true,
                _ => find_altered_column(entry) == Some(own_id),
            };
            let is_in_block = |mutation: &Mutation| {
                matches!(mutation.body, MutationBody::Blocks(_))
                    && mutation.schema.find_column_by_id(own_id).is_some()
            };
            if entries.iter().any(is_in_entry) || mutations.iter().any(is_in_block) {
                continue;
            }
            entries[index] = entry;
            for entry in entries.iter_mut() {
                if let Entry::SetIndex { index, .. } = entry {
                    index
                        .columns
                        .iter_mut()
                        .filter(|column| **column == own_id)
                        .for_each(|column| *column = id);
                }
            }
            for mutation in mutations.iter_mut() {
                replace_column(mutation, own_id, id, &missing_value);
            }
        }
    }

    /// Returns the entry, the id and the missing value of another column that `entry` would add with that value.
    fn find_equal_column(
        &self,
        entry: &Entry,
        own_id: ColumnId,
    ) -> Option<(Entry, ColumnId, Value)> {
        let alterations = self.alterations.get(&entry.get_table_id())?;
        alterations.added_columns.iter().find_map(|(id, other)| {
            let mut entry = entry.clone();
            if let Entry::AddColumn { column, .. } | Entry::AddColumnAgain { column, .. } =
                &mut entry
            {
                column.missing_value = other.missing_value.clone();
            }
            let is_equal = *id != own_id
                && entry.find_added_column() == Some(*id)
                && !alterations.dropped_columns.contains_key(id)
                && alterations.find_new_name(Some(*id)).is_none();
            is_equal.then(|| (entry, *id, other.missing_value.clone()))
        })
    }
}

/// Makes the values that `mutation` has for the column `old_id` those of the column `new_id`.
fn replace_column(
    mutation: &mut Mutation,
    old_id: ColumnId,
    new_id: ColumnId,
    missing_value: &Value,
) {
    let (Some(index), MutationBody::Operations(operations)) =
        (mutation.schema.find_column_by_id(old_id), &mut mutation.body)
    else {
        return;
    };
    let schema = Arc::make_mut(&mut mutation.schema);
    // A statement after the other commit has seen both columns. Added columns follow those of the key.
    let duplicate_index = schema.find_column_by_id(new_id);
    (schema.columns[index].id, schema.columns[index].missing_value) =
        (new_id, missing_value.clone());
    duplicate_index.map(|index| schema.columns.remove(index));
    for operation in operations {
        match operation {
            Operation::Insert { row }
            | Operation::InsertMoved { row, .. }
            | Operation::InsertMovedVersion1 { row }
            | Operation::InsertNew { row }
            | Operation::InsertIfAbsent { row }
            | Operation::InsertIfExpired { row }
            | Operation::UpsertVersion1 { row, .. }
            | Operation::Upsert { row, .. } => _ = duplicate_index.map(|index| row.remove(index)),
            Operation::Update { .. }
            | Operation::Delete { .. }
            | Operation::ChangeKey { .. }
            | Operation::Skip { .. }
            | Operation::Stamp { .. } => {}
        }
        if let Operation::Upsert { assignments, .. }
        | Operation::UpsertVersion1 { assignments, .. }
        | Operation::Update { assignments, .. } = operation
        {
            for assignment in
                assignments.iter_mut().filter(|assignment| assignment.column == old_id)
            {
                assignment.column = new_id;
            }
        }
    }
}
