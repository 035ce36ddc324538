//! The conflicts of a table whose columns have been renamed or dropped.
//!
//! A replica stores operations under the declared names, and keeps the values of a dropped column.
//! A value that the `DROP COLUMN` has not seen is a conflict. The conflicts that it has seen stay as they
//! were, and no other shows the column.

use std::collections::BTreeSet;
use std::sync::Arc;

use itertools::{Itertools, chain};
use roaring::RoaringBitmap;
use rumordb_catalog::{TableAlterations, is_placeholder};
use rumordb_types::{CommitId, SqlResult, TableSchema, UpsertBranch, Value};

use crate::keys::StoredOperation;
use crate::operation::Action;
use crate::replay::{ConflictKind, ReplayConflict, list_assigned_values};
use crate::replica::Table;
use crate::stored_segment::StoredSegment;

/// The effect of a table's `ALTER TABLE` statements on its conflicts.
#[derive(Clone, Copy)]
pub(super) struct AlteredColumns<'a>(pub &'a TableAlterations);

impl AlteredColumns<'_> {
    /// Returns `stored_schema` with the current names.
    pub(super) fn rename_schema(&self, stored_schema: &TableSchema) -> Arc<TableSchema> {
        let mut schema = stored_schema.clone();
        let columns = schema.columns.iter_mut().map(|column| (Some(column.id), &mut column.name));
        for (column, name) in columns.chain([(None, &mut schema.name)]) {
            if let Some(new_name) = self.0.find_new_name(column) {
                *name = new_name;
            }
        }
        schema.into()
    }

    /// Returns the operations of `segment` that may write a column whose drop has not seen them.
    pub(super) fn find_unseen_writes(&self, segment: &StoredSegment) -> SqlResult<RoaringBitmap> {
        let mut rows = RoaringBitmap::new();
        for (&column, drop) in &self.0.dropped_columns {
            let index = segment.schema.find_column_by_id(column);
            if segment.has_operations()
                && index.is_some_and(|index| !is_placeholder(&segment.schema, index))
            {
                rows |= segment.commits.find_rows_outside(&drop.seen)?;
            }
        }
        Ok(rows)
    }

    /// Returns the values that `operation` writes to columns whose drops have not seen it.
    pub(super) fn find_dropped_values(
        &self,
        table: &Table,
        operation: &StoredOperation,
    ) -> Option<ReplayConflict> {
        let (schema, written) =
            (&table.schema, &table.segments[operation.address.segment_index].schema);
        let (action, commit) = (&operation.provenance.action, operation.provenance.commit.id);
        let mut conflict = ReplayConflict::from_ignored_operation(
            ConflictKind::DroppedColumn,
            schema,
            action,
            &operation.row,
        );
        let values = &mut conflict.lost_values;
        // A row from after the drop reads as having the missing value.
        values.retain(|(index, value)| {
            let written_index = written.find_column_by_id(schema.columns[*index].id);
            !action.has_row()
                || *value != Value::Null
                    && written_index.is_some_and(|index| !is_placeholder(written, index))
        });
        if let Action::Upsert(assignments, UpsertBranch::Update | UpsertBranch::Unknown, _)
        | Action::UpsertVersion1(assignments) = action
        {
            let assigned = list_assigned_values(schema, assignments);
            values.retain(|(index, _)| assigned.iter().all(|(other, _)| other != index));
            values.extend(assigned);
        }
        values.retain(|(index, _)| {
            let drop = self.0.dropped_columns.get(&schema.columns[*index].id);
            drop.is_some_and(|drop| {
                !drop.seen.contains_commit(commit) && !drop.commits.contains(&commit)
            })
        });
        (!values.is_empty()).then_some(conflict)
    }

    /// Removes from `conflict` the columns whose drops have not seen `commit`, which has caused it.
    /// Returns false if it concerns only those.
    pub(super) fn remove_dropped_values(
        &self,
        schema: &TableSchema,
        commit: CommitId,
        conflict: &mut ReplayConflict,
    ) -> bool {
        if matches!(conflict.kind, ConflictKind::DroppedColumn | ConflictKind::LostCommit) {
            return true;
        }
        let had_equal_values = conflict.lost_values == conflict.winning_values;
        let is_in_dropped_table = conflict.kind == ConflictKind::DroppedTable;
        let is_dropped = |index: usize| match self.0.dropped_columns.get(&schema.columns[index].id)
        {
            Some(drop) => {
                is_in_dropped_table
                    || !drop.seen.contains_commit(commit)
                    || drop.commits.contains(&commit)
            }
            None => is_placeholder(schema, index),
        };
        conflict.lost_values.retain(|&(index, _)| !is_dropped(index));
        conflict.winning_values.retain(|&(index, _)| !is_dropped(index));
        had_equal_values || conflict.lost_values != conflict.winning_values
    }

    /// Returns `schema` with names that are unique among the columns of `conflict`.
    ///
    /// Of the columns with one name, `conflict` loses those in which it has only missing values. If
    /// several remain, the dropped ones get a suffix.
    pub(super) fn resolve_duplicate_names(
        &self,
        mut schema: Arc<TableSchema>,
        conflict: &mut ReplayConflict,
    ) -> Arc<TableSchema> {
        if self.0.dropped_columns.is_empty() {
            return schema;
        }
        let values = chain(&conflict.lost_values, &conflict.winning_values);
        let written_indexes: BTreeSet<_> = (values.clone())
            .filter(|(index, value)| *value != schema.columns[*index].missing_value)
            .map(|(index, _)| *index)
            .collect();
        let indexes = values.map(|(index, _)| *index).sorted().dedup();
        let groups = indexes.into_group_map_by(|&index| schema.columns[index].name.clone());
        for group in groups.into_values().filter(|group| group.len() > 1) {
            let mut kept = group.clone();
            kept.retain(|index| written_indexes.contains(index));
            if kept.is_empty() {
                kept.push(group[0]);
            }
            for values in [&mut conflict.lost_values, &mut conflict.winning_values] {
                values.retain(|(index, _)| !group.contains(index) || kept.contains(index));
            }
            for &index in kept.iter().filter(|_| kept.len() > 1) {
                let column = &mut Arc::make_mut(&mut schema).columns[index];
                if self.0.dropped_columns.contains_key(&column.id) {
                    column.name = format!("{}_dropped_{}", column.name, column.id);
                }
            }
        }
        schema
    }
}
