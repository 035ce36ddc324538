//! The names and column ids by which publications and offline stores still know a table.
//!
//! A name that a rename has vacated stands for the renamed table (`former_names`). A restore gives a table new
//! ids and no history, so an annotation records its [`FormerIdentity`].

use std::sync::Arc;

use imbl::OrdMap;
use rumordb_types::encoding::hash_to_integer;
use rumordb_types::{ColumnId, Metadata, MetadataField, MetadataTag, TableId};
use serde::{Deserialize, Serialize};

use super::alteration::Alteration;
use super::entry::Entry;
use super::names::get_base_name;
use super::{Catalog, CatalogChange, CatalogDump, CatalogTable, TableDefinition};

/// The name and the id of each column of a table at one time.
pub(super) type NamedColumns = Arc<[(String, ColumnId)]>;

/// What a table was known by in the cluster of its backup.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct FormerIdentity {
    /// The former names that stand for the table.
    names: Vec<String>,
    /// Each column id, with its index in the restored definition if that is certain.
    columns: Vec<(ColumnId, Option<usize>)>,
    dropped_columns: Vec<ColumnId>,
    /// The column names with which the table was created, each with its index in the restored definition.
    #[serde(alias = "takeover_columns")]
    first_columns: Vec<(String, usize)>,
    /// The same for each full name that the table has taken.
    #[serde(default)]
    takeovers: Vec<(String, Vec<(String, usize)>)>,
    #[serde(default)]
    listings: Vec<InheritedListing>,
}

/// What a publication has stored of a table.
pub struct Listing {
    /// The full name.
    pub name: String,
    /// The privilege id.
    pub table_id: TableId,
    /// The columns of the filter.
    pub column_ids: Vec<ColumnId>,
}

/// A [`Listing`] that can stand for a restored table.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct InheritedListing {
    listed_table: (TableId, String),
    /// The index of the table in [`Catalog::list_name_heirs`].
    heir_index: usize,
    /// The results of [`Catalog::find_last_column_name`].
    column_names: Vec<(ColumnId, String)>,
}

impl MetadataField for FormerIdentity {
    const TAG: MetadataTag = MetadataTag::FormerIdentity;
}

impl Entry {
    pub(super) fn is_identity_annotation(&self) -> bool {
        matches!(self, Self::Annotation { metadata, .. } if metadata.contains_field::<FormerIdentity>())
    }
}

impl Catalog {
    /// Returns the id in `table` of the column that had `id` in it, in a table from which it was copied, or
    /// in the cluster of its backup. The column may be dropped.
    pub fn trace_column(&self, table: &CatalogTable, id: ColumnId) -> Option<ColumnId> {
        if table.schema.find_column_by_id(id).is_some() || table.has_dropped_column(id) {
            return Some(id);
        }
        self.trace_copied_columns(table).into_iter().find(|(former, _)| *former == id)?.1
    }

    /// Returns whether `table` has dropped the column that had `id` in it or in the cluster of its backup.
    pub fn is_former_column_dropped(&self, table: &CatalogTable, id: ColumnId) -> bool {
        let identity = self.former_identities.get(&table.privilege_id);
        table.has_dropped_column(id)
            || identity.is_some_and(|identity| identity.dropped_columns.contains(&id))
            || (self.list_restored_columns(table)).any(|(former, restored)| {
                former == id && restored.is_some_and(|id| table.has_dropped_column(id))
            })
    }

    /// Returns the last name of the column `id` in the table with `privilege_id`, or in the table that was
    /// restored from that, before another took `table_name` from it. The table may be dropped.
    pub fn find_last_column_name(
        &self,
        (privilege_id, table_name): (TableId, &str),
        id: ColumnId,
    ) -> Option<String> {
        let listed_table = (privilege_id, table_name.to_owned());
        let mut restored = self.former_identities.iter();
        let restored =
            restored.find(|(_, known)| known.columns.iter().any(|column| column.0 == id));
        let privilege_id = restored.map_or(privilege_id, |(restored_id, _)| *restored_id);
        let replaced =
            self.former_names.replaced_tables.get(&(privilege_id, table_name.to_owned())).cloned();
        let listings = self.former_identities.values().flat_map(|known| &known.listings);
        let listings = listings.filter(|listing| listing.listed_table == listed_table);
        let mut stored_names = listings.flat_map(|listing| &listing.column_names);
        if replaced.is_none()
            && let Some((_, name)) = stored_names.find(|(other, _)| *other == id)
        {
            return Some(name.clone());
        }
        let table = replaced.or_else(|| self.resolve_last_copy(privilege_id).map(Arc::new))?;
        let index = table.schema.find_column_by_id(self.trace_column(&table, id)?)?;
        Some(table.schema.columns[index].name.clone())
    }

    /// Returns the index of the column of `table` that stands for the column `name` of a table whose full name it has
    /// taken, which is the first of `table_names` that it has had. That is the column which had `name` then, or else
    /// the one that has it now.
    pub fn match_column_name(
        &self,
        table: &CatalogTable,
        table_names: &[&str],
        name: &str,
    ) -> Option<usize> {
        let takeovers = self.list_takeovers(table);
        let find_takeover = |table_name: &&str| {
            let mut others = takeovers.iter();
            let is_moved =
                |(other, _): &(&String, _)| get_base_name(other) == get_base_name(table_name);
            takeovers.get(*table_name).or_else(|| Some(others.find(is_moved)?.1)).cloned()
        };
        let find_first_holder = || {
            let columns = table_names.iter().find_map(find_takeover);
            let columns = columns.unwrap_or_else(|| self.list_first_columns(table));
            let (_, id) = columns.iter().find(|(former_name, _)| former_name == name)?;
            table.schema.find_column_by_id(self.trace_column(table, *id)?)
        };
        find_first_holder().or_else(|| table.schema.find_column_by_name(name))
    }

    /// Returns the columns with which `table` was created or has taken another table's name, by that name.
    fn list_takeovers(&self, table: &CatalogTable) -> OrdMap<String, NamedColumns> {
        let id = table.privilege_id;
        let mut takeovers = self.takeover_columns.get(&id).cloned().unwrap_or_default();
        if !self.former_identities.contains_key(&id)
            && let Some(definition) = self.find_first_definition(id)
        {
            takeovers.entry(definition.name.clone()).or_insert(self.list_first_columns(table));
        }
        takeovers
    }

    /// Returns the columns with which `table` was created, in the cluster of its backup if it is restored.
    fn list_first_columns(&self, table: &CatalogTable) -> NamedColumns {
        let id = table.privilege_id;
        if let Some(identity) = self.former_identities.get(&id) {
            return self.identify_restored_columns(id, &identity.first_columns);
        }
        let columns = self.find_first_definition(id).into_iter().flat_map(|first| &first.columns);
        columns.map(|column| (column.name.clone(), column.derive_id(id))).collect()
    }

    /// Replaces the indices of `columns` by their ids in the restored table with the privilege id `id`.
    fn identify_restored_columns(&self, id: TableId, columns: &[(String, usize)]) -> NamedColumns {
        let find_id = |(name, index): &(String, usize)| {
            Some((name.clone(), self.find_first_definition(id)?.columns.get(*index)?.derive_id(id)))
        };
        columns.iter().filter_map(find_id).collect()
    }

    fn find_first_definition(&self, privilege_id: TableId) -> Option<&TableDefinition> {
        Some(self.creations.get(&privilege_id)?.entry.get_definition()?.0)
    }

    /// Returns the identity that a backup stores of `table`, for which `names` stand.
    pub(super) fn build_former_identity(
        &self,
        table: &CatalogTable,
        names: Vec<String>,
    ) -> FormerIdentity {
        let schema = table.build_schema_without_dropped_columns();
        let own_columns = schema.columns.iter().map(|column| (column.id, Some(column.id)));
        let columns: Vec<_> = (own_columns.chain(self.trace_copied_columns(table)))
            .map(|(former, id)| (former, id.and_then(|id| schema.find_column_by_id(id))))
            .collect();
        let alterations = self.alterations.get(&table.original_id);
        let identity = self.former_identities.get(&table.privilege_id);
        let dropped_columns = (alterations.iter().flat_map(|all| all.dropped_columns.keys()))
            .chain(identity.iter().flat_map(|identity| &identity.dropped_columns))
            .chain(columns.iter().filter(|(_, index)| index.is_none()).map(|(former, _)| former))
            .copied()
            .filter(|&id| self.is_former_column_dropped(table, id))
            .collect();
        let find_index = |(name, id): &(String, ColumnId)| {
            Some((name.clone(), schema.find_column_by_id(self.trace_column(table, *id)?)?))
        };
        let list_indices = |columns: NamedColumns| columns.iter().filter_map(find_index).collect();
        let first_columns = list_indices(self.list_first_columns(table));
        let takeovers = self.list_takeovers(table).into_iter();
        let takeovers = takeovers.map(|(name, columns)| (name, list_indices(columns))).collect();
        FormerIdentity {
            names,
            columns,
            dropped_columns,
            first_columns,
            takeovers,
            listings: vec![],
        }
    }

    /// Records in `dump`, which is of this catalog, the tables that `listing` can stand for.
    pub fn add_listing_to_dump(&self, dump: &mut CatalogDump, listing: &Listing) {
        let Listing { name, table_id, column_ids } = listing;
        let (mut heirs, holder) = (self.list_name_heirs(name, *table_id), self.find_table(name));
        heirs.extend(holder.filter(|_| heirs.is_empty()));
        let last_holder = self.find_last_name_holder(name);
        let last_holder =
            last_holder.and_then(|last| self.find_relation_by_privilege_id(last.privilege_id));
        // A listing without heirs would fall back to the last table that had the name.
        for identity in dump.tables.iter_mut().filter_map(|table| table.former_identity.as_mut()) {
            if heirs.is_empty()
                && identity.listings.iter().all(|other| other.listed_table.1 != *name)
            {
                identity.names.retain(|former_name| former_name != name);
            }
        }
        // The next table that takes the name must find its predecessor.
        let predecessor = holder.or(last_holder).or(heirs.last().copied());
        let find_name = |&id| Some((id, self.find_last_column_name((*table_id, name), id)?));
        for (heir_index, heir) in heirs.iter().enumerate() {
            let table = dump.tables.iter_mut().find(|table| table.definition.name == heir.name);
            let Some(identity) = table.and_then(|table| table.former_identity.as_mut()) else {
                continue;
            };
            let replaced_ids =
                column_ids.iter().filter(|&&id| self.trace_column(heir, id).is_none());
            let inherited = InheritedListing {
                listed_table: (*table_id, name.clone()),
                heir_index,
                column_names: replaced_ids.filter_map(find_name).collect(),
            };
            if !identity.listings.contains(&inherited) {
                identity.listings.push(inherited);
            }
            if predecessor.is_some_and(|table| table.name == heir.name)
                && !identity.names.contains(name)
            {
                identity.names.push(name.clone());
            }
        }
    }

    /// Returns the change that gives `identity` to `table`, which the same transaction has created.
    pub fn build_identity_mutation(
        &self,
        table: &CatalogTable,
        identity: &FormerIdentity,
    ) -> CatalogChange {
        let metadata = Metadata::from_field(identity);
        let entry = Entry::Annotation { table: table.original_id, metadata };
        (entry.build_mutation(), table.creation.clone())
    }

    /// Iterates over the column ids of `table` in the cluster of its backup, each with the id that the restore
    /// has given it.
    pub(super) fn list_restored_columns(
        &self,
        table: &CatalogTable,
    ) -> impl Iterator<Item = (ColumnId, Option<ColumnId>)> {
        let id = table.privilege_id;
        let definition = self.find_first_definition(id);
        let columns = self.former_identities.get(&id).into_iter().flat_map(|known| &known.columns);
        columns.map(move |&(former, index)| {
            (former, index.and_then(|index| Some(definition?.columns.get(index)?.derive_id(id))))
        })
    }

    /// Updates the takeover columns and the identities for `entry` of `table`. Call it before the entry is applied.
    pub(super) fn track_identity(&mut self, table: TableId, entry: &Entry) {
        match entry {
            Entry::AlterTable { alteration: Alteration::Rename(name), .. } => {
                let name = name.to_string();
                // The repetition of an earlier rename, by an equal concurrent statement, has no effect.
                let renames = self.alterations.get(&table).map(|all| &all.committed_renames);
                let change_id = hash_to_integer(entry);
                if renames.into_iter().flatten().all(|rename| rename.id != change_id) {
                    let lineage_id = self.find_lineage_id(table);
                    if let Some(claim) = self.names.find_last_claim(&name)
                        && let replaced_id = self.find_lineage_id(claim.object)
                        && replaced_id != lineage_id
                        && let Some(renamed) = self.resolve_created_table(table)
                    {
                        let columns = renamed.schema.columns.iter();
                        let columns = columns.map(|column| (column.name.clone(), column.id));
                        let columns: NamedColumns = columns.collect();
                        // A successor also inherits the former names.
                        let names = self.list_former_names(replaced_id).cloned().chain([name]);
                        let takeovers = Vec::from_iter(names.map(|name| (name, columns.clone())));
                        self.takeover_columns.entry(lineage_id).or_default().extend(takeovers);
                    }
                }
            }
            Entry::Annotation { metadata, .. } => {
                if let Some(identity) = metadata.get_field::<FormerIdentity>()
                    && let Some(name) = self.find_table_name(table)
                {
                    let takeovers = identity.takeovers.iter().map(|(name, columns)| {
                        (name.clone(), self.identify_restored_columns(table, columns))
                    });
                    let takeovers = takeovers.collect();
                    self.takeover_columns.insert(table, takeovers);
                    let lineage_id = self.find_lineage_id(table);
                    for InheritedListing { listed_table, heir_index, .. } in &identity.listings {
                        self.restore_heir(listed_table.clone(), *heir_index, lineage_id);
                    }
                    let names = identity.names.iter().filter(|former| **former != name);
                    self.restore_former_names(names.cloned(), lineage_id);
                    self.former_identities.insert(table, identity.into());
                }
            }
            _ => {}
        }
    }

    /// Returns the privilege id that the creation `id` has claimed, which all copies of a table share.
    pub(super) fn find_lineage_id(&self, id: TableId) -> TableId {
        let creation = self.creations.get(&id);
        creation.and_then(|creation| creation.entry.get_inherited_privilege_id()).unwrap_or(id)
    }

    /// Returns the relation that the creation `id` defines, also if it is dropped.
    pub(super) fn resolve_created_table(&self, id: TableId) -> Option<CatalogTable> {
        self.resolve_table(id, self.creations.get(&id)?)
    }

    /// Returns the last copy of the table with `lineage_id`, also if it is dropped.
    pub(super) fn resolve_last_copy(&self, lineage_id: TableId) -> Option<CatalogTable> {
        self.resolve_created_table(*self.privilege_heirs.get(&lineage_id).unwrap_or(&lineage_id))
    }

    /// Returns the full name that `table` has last claimed, unless it is a view.
    pub(super) fn find_table_name(&self, table: TableId) -> Option<String> {
        let (definition, _) = self.creations.get(&table)?.entry.get_definition()?;
        let new_name = self.alterations.get(&table).and_then(|all| all.find_new_name(None));
        (!definition.primary_key.is_empty())
            .then(|| new_name.unwrap_or_else(|| definition.name.clone()))
    }
}
