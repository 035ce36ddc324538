//! Derives the existing tables, views and schemas from the entries.
//!
//! An entry marks the tables that it changes. Only those, the views that read them and the tables whose
//! indexes contest their names are resolved again. All others are shared with the previous version.

use std::collections::BTreeSet;
use std::sync::Arc;

use imbl::{OrdMap, OrdSet, Vector};
use rumordb_types::TableId;

use super::view::SourceKey;
use super::{Catalog, CatalogTable, Creation};

/// The resolved tables and views, with the indexes that locate the effects of a change.
#[derive(Clone, Debug, Default)]
pub(super) struct Resolution {
    /// The tables that entries have changed since the last [`Catalog::resolve_tables`].
    changed_ids: BTreeSet<TableId>,
    /// All earlier members of `changed_ids`, in the order of their changes.
    change_log: Vector<TableId>,
    /// The creations of `tables`.
    creations: OrdMap<TableId, Arc<Creation>>,
    /// By the id of generation 0.
    tables: OrdMap<TableId, Arc<CatalogTable>>,
    ids_by_name: TableIndex<String>,
    ids_by_privilege_id: TableIndex<TableId>,
    ids_by_schema: TableIndex<String>,
    view_ids_by_source: TableIndex<SourceKey>,
}

/// A persistent multimap from a key to table ids.
#[derive(Clone, Debug)]
struct TableIndex<K: Ord>(OrdSet<(K, TableId)>);

impl<K: Ord> Default for TableIndex<K> {
    fn default() -> Self {
        Self(OrdSet::new())
    }
}

impl<K: Ord + Clone> TableIndex<K> {
    fn set_membership(&mut self, key: K, id: TableId, is_member: bool) {
        match is_member {
            true => self.0.insert((key, id)),
            false => self.0.remove(&(key, id)),
        };
    }

    fn list_ids(&self, key: K) -> impl Iterator<Item = TableId> {
        self.0.range((key.clone(), TableId(0))..=(key, TableId(u64::MAX))).map(|(_, id)| *id)
    }
}

impl Resolution {
    /// Returns the one of `ids`, which share a key, that has not lost its name.
    fn choose_table(&self, ids: impl Iterator<Item = TableId>) -> Option<&Arc<CatalogTable>> {
        ids.map(|id| &self.tables[&id]).max_by_key(|table| table.successor.is_none())
    }
}

impl Catalog {
    /// Returns the table or the view that privileges and views name by `privilege_id`.
    pub fn find_relation_by_privilege_id(
        &self,
        privilege_id: TableId,
    ) -> Option<&Arc<CatalogTable>> {
        self.resolution.choose_table(self.resolution.ids_by_privilege_id.list_ids(privilege_id))
    }

    /// Returns this catalog with the roles, permissions and owners of `newer`.
    pub fn adopt_access_control(mut self, newer: &Self) -> Self {
        for (id, table) in self.resolution.tables.clone() {
            let newer_table = newer.find_relation_by_privilege_id(table.privilege_id);
            if let Some(owner) = newer_table.map(|newer_table| newer_table.owner)
                && owner != table.owner
            {
                self.replace_table(id, Some(CatalogTable { owner, ..CatalogTable::clone(&table) }));
            }
        }
        Self { access: newer.access.clone(), access_cut: newer.access_cut.clone(), ..self }
    }

    /// Returns this catalog without what [`Self::resolve_tables`] derives, so that it retains no outdated table.
    pub(super) fn remove_resolution(self) -> Self {
        let resolution =
            Resolution { change_log: self.resolution.change_log, ..Default::default() };
        Self { tables: OrdMap::new(), schemas: OrdMap::new(), resolution, ..self }
    }

    /// Reverses [`Self::remove_resolution`] with the tables of `later`, a later version. Those that differ
    /// are marked as changed.
    pub(super) fn adopt_resolution(&mut self, later: &Self) {
        let change_log = std::mem::take(&mut self.resolution.change_log);
        let changed_ids = later.resolution.change_log.skip(change_log.len()).into_iter().collect();
        self.resolution = Resolution { changed_ids, change_log, ..later.resolution.clone() };
        (self.tables, self.schemas) = (later.tables.clone(), later.schemas.clone());
        later.schema_versions.keys().for_each(|name| self.resolve_schema(name));
    }

    /// Makes the next [`Self::resolve_tables`] derive the table that was created with `id` again.
    pub(super) fn mark_table_changed(&mut self, id: TableId) {
        self.resolution.changed_ids.insert(id);
    }

    /// Does the same for all tables in the schema `name`.
    pub(super) fn mark_schema_changed(&mut self, name: &str) {
        let Resolution { changed_ids, ids_by_schema, .. } = &mut self.resolution;
        changed_ids.extend(ids_by_schema.list_ids(name.to_owned()));
    }

    pub(super) fn is_schema_used(&self, name: &str) -> bool {
        self.resolution.ids_by_schema.list_ids(name.to_owned()).next().is_some()
    }

    /// Returns the table of the index that was declared as `name`, unless that index is dropped.
    pub(super) fn find_index_owner(&self, name: &str) -> Option<TableId> {
        self.indexes.get(name)?.1.as_ref().map(|(owner, _)| *owner)
    }

    /// Applies the changes of the marked tables.
    pub(super) fn resolve_tables(&mut self) {
        self.update_former_names();
        // A view and the names of indexes depend on other tables, so a second pass derives them.
        let mut dependent_ids = BTreeSet::new();
        for id in std::mem::take(&mut self.resolution.changed_ids) {
            self.resolution.change_log.push_back(id);
            let table = self.resolve_existing_table(id);
            for version in
                self.resolution.tables.get(&id).map(Arc::as_ref).into_iter().chain(&table)
            {
                let keys = [
                    SourceKey::PrivilegeId(version.privilege_id),
                    SourceKey::Name(version.name.clone()),
                ];
                let views = &self.resolution.view_ids_by_source;
                dependent_ids.extend(keys.into_iter().flat_map(|key| views.list_ids(key)));
                dependent_ids.extend(self.find_index_owner(&version.name));
            }
            if let Some(table) = &table
                && (!table.indexes.is_empty() || self.creations[&id].find_query().is_some())
            {
                dependent_ids.insert(id);
            }
            self.replace_table(id, table);
        }
        for id in dependent_ids {
            let Some(mut table) = self.resolve_existing_table(id) else { continue };
            table.rename_losing_indexes(|name| self.tables.contains_key(name));
            table.view = self.resolve_view(&self.creations[&id]);
            self.replace_table(id, Some(table));
        }
    }

    fn resolve_existing_table(&self, id: TableId) -> Option<CatalogTable> {
        self.existing_ids.contains(&id).then(|| self.resolve_table(id, &self.creations[&id]))?
    }

    /// Stores `table` as the version of `id`, or removes that, and updates all indexes.
    fn replace_table(&mut self, id: TableId, table: Option<CatalogTable>) {
        let table = table.map(Arc::new);
        let Resolution { tables, creations, .. } = &mut self.resolution;
        let (previous, creation) = match &table {
            Some(table) => {
                let creation = self.creations[&id].clone();
                (tables.insert(id, table.clone()), creations.insert(id, creation))
            }
            None => (tables.remove(&id), creations.remove(&id)),
        };
        let creation = creation.or_else(|| self.creations.get(&id).cloned());
        let versions = [(previous, false), (table, true)];
        let versions = versions.into_iter().filter_map(|(table, exists)| Some((table?, exists)));
        for (table, exists) in versions {
            let resolution = &mut self.resolution;
            resolution.ids_by_name.set_membership(table.name.clone(), id, exists);
            resolution.ids_by_privilege_id.set_membership(table.privilege_id, id, exists);
            resolution.ids_by_schema.set_membership(table.sql_name.schema.clone(), id, exists);
            for key in creation.iter().flat_map(|creation| creation.list_source_keys()) {
                resolution.view_ids_by_source.set_membership(key, id, exists);
            }
            match resolution.choose_table(resolution.ids_by_name.list_ids(table.name.clone())) {
                Some(holder) => self.tables.insert(table.name.clone(), holder.clone()),
                None => self.tables.remove(&table.name),
            };
            self.resolve_schema(&table.sql_name.schema);
        }
    }
}
