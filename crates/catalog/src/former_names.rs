//! The table that a name stands for after a rename has vacated it.
//!
//! The name stands for the renamed table, through all further renames and copies, until a table takes that name.
//! A table that takes any other name of the renamed table is unrelated to it, unless it is its *successor*: one
//! commit passes the name from one table to the other, and one of them has all column names of the other.

use std::collections::HashMap;
use std::sync::Arc;

use imbl::{OrdMap, OrdSet};
use itertools::Itertools;
use rumordb_types::{CommitId, TableId};

use super::names::NameClaims;
use super::{Catalog, CatalogTable};

/// The names before the commit of the last entry.
#[derive(Clone, Debug, Default)]
pub(super) struct CommitStart {
    commit: Option<CommitId>,
    names: NameClaims<TableId>,
    former_names: OrdMap<String, TableId>,
    existing_ids: OrdSet<TableId>,
    /// The successors after the entries of the commit so far, from privilege id to privilege id.
    successors: OrdMap<TableId, TableId>,
}

impl Catalog {
    /// Returns the table with the full name `name`, or the one that it stands for.
    pub fn follow_table_name(&self, name: &str) -> Option<&Arc<CatalogTable>> {
        match self.former_names.get(name) {
            Some(&id) => self.find_relation_by_privilege_id(id),
            None => self.find_table(name),
        }
    }

    /// Returns the former names of each table, by its privilege id.
    pub(super) fn group_former_names(&self) -> HashMap<TableId, Vec<String>> {
        self.former_names.iter().map(|(name, &id)| (id, name.clone())).into_group_map()
    }

    /// Records that the table with the privilege id `id` takes `name`.
    pub(super) fn take_former_name(&mut self, name: &str, id: TableId) {
        if let Some(former_id) = self.former_names.remove(name).filter(|&former_id| former_id != id)
        {
            self.record_replaced_table(former_id, name);
        }
    }

    /// Records the current names if the next entry is the first of `commit`.
    pub(super) fn track_commit_start(&mut self, commit: Option<CommitId>) {
        if self.commit_start.commit != commit {
            self.commit_start = CommitStart {
                commit,
                names: self.names.clone(),
                former_names: self.former_names.clone(),
                existing_ids: self.existing_ids.clone(),
                successors: OrdMap::new(),
            };
        }
    }

    /// Gives the former names of the table that had `name` before the commit to its successor, or back to it
    /// if it has none. Call it after each entry of a table that had or has `name`.
    pub(super) fn update_successor(&mut self, name: &str) {
        let start = &self.commit_start;
        let Some(original) = start.names.find_last_claim(name).map(|claim| claim.object) else {
            return;
        };
        if start.former_names.contains_key(name) || !start.existing_ids.contains(&original) {
            return;
        }
        let original_id = self.find_lineage_id(original);
        let previous_id = *start.successors.get(&original_id).unwrap_or(&original_id);
        let holder = self.names.find_last_claim(name).map(|claim| claim.object).filter(|&holder| {
            self.existing_ids.contains(&holder)
                && self.find_table_name(holder).is_some_and(|current| current == name)
                && (self.find_lineage_id(holder) == previous_id
                    || self.are_columns_nested(original, holder))
        });
        let successor_id = holder.map_or(original_id, |holder| self.find_lineage_id(holder));
        if successor_id == previous_id {
            return;
        }
        for (former_name, id) in start.former_names.clone() {
            if id == original_id && self.former_names.get(&former_name) == Some(&previous_id) {
                self.record_replaced_table(original_id, &former_name);
                self.former_names.insert(former_name, successor_id);
            }
        }
        self.commit_start.successors.insert(original_id, successor_id);
    }

    /// Returns whether one of the tables that were created as `left` and `right` has all column names of the other.
    fn are_columns_nested(&self, left: TableId, right: TableId) -> bool {
        let has_all_columns = |table: &CatalogTable, other: &CatalogTable| {
            other.schema.columns.iter().enumerate().all(|(index, column)| {
                column.is_hidden
                    || other.is_column_dropped(index)
                    || table.schema.find_column_by_name(&column.name).is_some()
            })
        };
        let tables = self.resolve_created_table(left).zip(self.resolve_created_table(right));
        tables.is_some_and(|(left, right)| {
            has_all_columns(&left, &right) || has_all_columns(&right, &left)
        })
    }

    /// Keeps the table with the privilege id `id` as it is when `name` ceases to stand for it.
    fn record_replaced_table(&mut self, id: TableId, name: &str) {
        if let Some(table) = self.resolve_last_copy(id) {
            self.replaced_tables.insert((id, name.to_owned()), Arc::new(table));
        }
    }
}
