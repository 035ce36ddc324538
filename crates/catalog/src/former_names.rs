//! The table that a name stands for after a rename has vacated it.
//!
//! The name stands for the renamed table, through all further renames and copies, until a table takes that name.
//! A table that takes any other name of the renamed table is unrelated to it, unless it is its *successor*: one
//! commit passes the name from one table to the other, and one of them has all column names of the other.
//!
//! A table that has taken the name and gives it up again keeps the publication unless its [`Handover`] is unrelated.
//!
//! Only the names before and after a commit count, and the columns after it.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use imbl::OrdMap;
use itertools::Itertools;
use rumordb_types::{CommitId, TableId};

use super::names::strip_conflict_suffix;
use super::{Catalog, CatalogTable};

/// The effects of all renames. Each id is a privilege id, and each name is a full name.
#[derive(Clone, Debug, Default)]
pub(super) struct FormerNames {
    /// The table for each name that a rename or a drop has vacated, and that no table has taken since.
    table_ids: OrdMap<String, TableId>,
    /// By table and former name. The table for which a name stands has none, so they form no cycle.
    handovers: OrdMap<(TableId, String), Handover>,
    /// By table and former name, each renamed table as it was when the name ceased to stand for it.
    pub replaced_tables: OrdMap<(TableId, String), Arc<CatalogTable>>,
    /// By the id and the name that a publication has listed in the cluster of a backup, the restored tables of
    /// [`Catalog::list_name_heirs`] by their index.
    restored_heirs: OrdMap<(TableId, String), OrdMap<usize, TableId>>,
}

/// The transfer of a name to the next table.
#[derive(Clone, Copy, Debug)]
struct Handover {
    successor_id: TableId,
    kind: HandoverKind,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum HandoverKind {
    /// One commit has replaced the table that had the name.
    Replacement,
    /// One commit has replaced the table for which the name has stood, under a later name.
    Succession,
    /// A table with a common column name has taken the vacated name. It may be a scratch table, so its drop
    /// returns the name.
    Related,
    /// Any other table has. Until a `Replacement`, the name stands for neither it nor its successors.
    Unrelated,
}

/// The state before the commit of the last entry.
#[derive(Clone, Debug, Default)]
pub(super) struct CommitStart {
    commit: Option<CommitId>,
    former_names: FormerNames,
    /// The name that each table with an entry in the commit had, by the id of its creation.
    table_names: OrdMap<TableId, Option<String>>,
    /// By privilege id, each of these tables as it was when another one claimed that name.
    replaced_tables: OrdMap<TableId, Arc<CatalogTable>>,
}

impl Catalog {
    /// Returns the table with the full name `name`, or else the one that the name stands for in a
    /// publication which has listed the table with the privilege id `listed_id` under it. A table that has
    /// lost the name to a concurrent one of another ordinary role stays published.
    pub fn follow_table_name(&self, name: &str, listed_id: TableId) -> Option<&Arc<CatalogTable>> {
        let last_holder_id = self.former_names.table_ids.get(name);
        let last_holder = last_holder_id.and_then(|&id| self.find_relation_by_privilege_id(id));
        let heir = self.list_name_heirs(name, listed_id).pop();
        let Some(table) = self.find_table(name).filter(|_| last_holder.is_none()) else {
            return heir;
        };
        // No check of a privilege precedes the loss of a name to a concurrent statement.
        let is_displaced = |heir: &&Arc<CatalogTable>| {
            heir.get_claimed_name() == name && table.owner.is_some() && table.owner != heir.owner
        };
        heir.filter(is_displaced).or(Some(table))
    }

    /// Returns the existing tables that `name` can stand for in that publication while no table has it. Each
    /// takes precedence over the earlier ones until it is dropped.
    pub(super) fn list_name_heirs(
        &self,
        name: &str,
        listed_id: TableId,
    ) -> Vec<&Arc<CatalogTable>> {
        let FormerNames { table_ids, handovers, restored_heirs, .. } = &self.former_names;
        let mut ids = match restored_heirs.get(&(listed_id, name.to_owned())) {
            Some(ids) => ids.values().copied().collect(),
            None if self.list_claimant_ids(name).contains(&listed_id) => vec![listed_id],
            // The backup lacks the listed table, or is of an earlier release.
            None => {
                Vec::from_iter(self.list_claimant_ids(name).next().or(table_ids.get(name).copied()))
            }
        };
        let (mut last_id, mut is_heir) = (ids.last().copied(), true);
        while let Some(&Handover { successor_id, kind }) =
            last_id.and_then(|id| handovers.get(&(id, name.to_owned())))
        {
            last_id = Some(successor_id);
            is_heir =
                kind == HandoverKind::Replacement || is_heir && kind != HandoverKind::Unrelated;
            if is_heir {
                ids.retain(|_| kind == HandoverKind::Related);
                ids.push(successor_id);
            }
        }
        ids.into_iter().filter_map(|id| self.find_relation_by_privilege_id(id)).collect()
    }

    /// Returns the last table that had the vacated full name `name`, or its successor, also if that is dropped.
    pub fn find_last_name_holder(&self, name: &str) -> Option<CatalogTable> {
        self.resolve_last_copy(*self.former_names.table_ids.get(name)?)
    }

    /// Iterates over the former names that have stood for the table with the privilege id `id` before the commit.
    pub(super) fn list_former_names(&self, id: TableId) -> impl Iterator<Item = &String> {
        let table_ids = self.commit_start.former_names.table_ids.iter();
        table_ids.filter(move |(_, former_id)| **former_id == id).map(|(name, _)| name)
    }

    /// Iterates over the privilege ids of the tables that have claimed `name`, without views.
    fn list_claimant_ids(&self, name: &str) -> impl Iterator<Item = TableId> {
        let ids = self.names.list_objects(strip_conflict_suffix(name));
        ids.filter(|&id| self.find_table_name(id).is_some()).map(|id| self.find_lineage_id(id))
    }

    /// Returns the former names of each table, by its privilege id.
    pub(super) fn group_former_names(&self) -> HashMap<TableId, Vec<String>> {
        self.former_names.table_ids.iter().map(|(name, &id)| (id, name.clone())).into_group_map()
    }

    /// Lets `names` stand for the restored table with the privilege id `id`.
    pub(super) fn restore_former_names(
        &mut self,
        names: impl Iterator<Item = String>,
        id: TableId,
    ) {
        self.commit_start.former_names.table_ids.extend(names.map(|name| (name, id)));
    }

    /// Makes the restored table with the privilege id `id` the heir with `index` of `listed_table`.
    pub(super) fn restore_heir(
        &mut self,
        listed_table: (TableId, String),
        index: usize,
        id: TableId,
    ) {
        let heirs = self.commit_start.former_names.restored_heirs.entry(listed_table);
        heirs.or_default().insert(index, id);
    }

    /// Records the name that `table` had before `commit`. Call it before each entry of `table` is applied.
    pub(super) fn track_commit_start(&mut self, commit: Option<CommitId>, table: TableId) {
        if self.commit_start.commit != commit {
            self.update_former_names();
            let former_names = self.former_names.clone();
            self.commit_start = CommitStart { commit, former_names, ..CommitStart::default() };
        }
        let name = self.find_held_name(table);
        self.commit_start.table_names.entry(table).or_insert(name);
    }

    /// Keeps the table that had `name` before the commit as it is now. Call it before a claim of `name` is added.
    pub(super) fn track_name_claim(&mut self, name: &str) {
        if let Some(claim) = self.names.find_last_claim(name)
            && let Some(Some(start_name)) = self.commit_start.table_names.get(&claim.object)
            && start_name == name
            && let id = self.find_lineage_id(claim.object)
            && let Some(table) = self.resolve_last_copy(id)
        {
            self.commit_start.replaced_tables.insert(id, Arc::new(table));
        }
    }

    /// Derives the former names from those before the last commit, as if it ended with the entries so far.
    pub(super) fn update_former_names(&mut self) {
        self.former_names = self.commit_start.former_names.clone();
        let start_names = self.commit_start.table_names.clone();
        for (&id, start_name) in &start_names {
            // A table that has lost its name to a concurrent statement has not released it.
            if let Some(name) = start_name
                && (!self.existing_ids.contains(&id) || self.find_table_name(id) != *start_name)
            {
                self.release_name(name, self.find_lineage_id(id));
            }
        }
        for (&id, start_name) in &start_names {
            if let Some(name) =
                self.find_held_name(id).filter(|name| Some(name) != start_name.as_ref())
            {
                self.take_former_name(&name, self.find_lineage_id(id));
            }
        }
    }

    /// Records that the commit has renamed or dropped the table with the privilege id `id`, which had `name`.
    fn release_name(&mut self, name: &str, id: TableId) {
        let claimant = self.names.find_last_claim(name).map(|claim| claim.object);
        let holder =
            claimant.filter(|&holder| self.find_held_name(holder).as_deref() == Some(name));
        let Some(holder_id) = holder.map(|holder| self.find_lineage_id(holder)) else {
            self.former_names.table_ids.insert(name.to_owned(), id);
            return;
        };
        if holder_id == id {
            return;
        }
        let build_handover = |kind| Handover { successor_id: holder_id, kind };
        self.record_replaced_table(id, name, build_handover(HandoverKind::Replacement));
        let [columns, holder_columns] = [id, holder_id].map(|id| self.list_column_names(id));
        if columns.is_subset(&holder_columns) || holder_columns.is_subset(&columns) {
            for former_name in &self.list_former_names(id).cloned().collect_vec() {
                self.record_replaced_table(
                    id,
                    former_name,
                    build_handover(HandoverKind::Succession),
                );
                self.former_names.handovers.remove(&(holder_id, former_name.clone()));
                self.former_names.table_ids.insert(former_name.clone(), holder_id);
            }
        }
    }

    /// Records that the table with the privilege id `id` has taken `name`.
    fn take_former_name(&mut self, name: &str, id: TableId) {
        self.former_names.handovers.remove(&(id, name.to_owned()));
        if let Some(former_id) = self.former_names.table_ids.remove(name)
            && former_id != id
        {
            let kind =
                match self.list_column_names(former_id).is_disjoint(&self.list_column_names(id)) {
                    true => HandoverKind::Unrelated,
                    false => HandoverKind::Related,
                };
            self.record_replaced_table(former_id, name, Handover { successor_id: id, kind });
        }
    }

    /// Returns the full name of `table`, unless it is a view, is dropped or has lost that name.
    fn find_held_name(&self, table: TableId) -> Option<String> {
        self.find_table_name(table).filter(|name| {
            self.existing_ids.contains(&table)
                && self.names.find_last_claim(name).is_some_and(|claim| claim.object == table)
        })
    }

    /// Returns the names of the visible columns of the table with the privilege id `id`, which may be dropped.
    fn list_column_names(&self, id: TableId) -> HashSet<String> {
        let Some(table) = self.resolve_last_copy(id) else { return HashSet::new() };
        let columns = table.schema.columns.iter().enumerate();
        let columns =
            columns.filter(|(index, column)| !column.is_hidden && !table.is_column_dropped(*index));
        columns.map(|(_, column)| column.name.clone()).collect()
    }

    /// Records that `name` ceases to stand for the table with the privilege id `id`.
    fn record_replaced_table(&mut self, id: TableId, name: &str, handover: Handover) {
        let key = (id, name.to_owned());
        // A dropped table no longer changes.
        if self.existing_ids.contains(self.privilege_heirs.get(&id).unwrap_or(&id))
            && let Some(table) = (self.commit_start.replaced_tables.get(&id).cloned())
                .or_else(|| self.resolve_last_copy(id).map(Arc::new))
        {
            self.former_names.replaced_tables.insert(key.clone(), table);
        }
        self.former_names.handovers.insert(key, handover);
    }
}
