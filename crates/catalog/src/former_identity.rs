//! The names and column ids by which publications and offline stores still know a table.
//!
//! A name that a rename has vacated stands for the renamed table (`former_names`). A restore gives a table new
//! ids and no history, so an annotation records its [`FormerIdentity`].

use std::sync::Arc;

use rumordb_types::encoding::hash_to_integer;
use rumordb_types::{ColumnId, Metadata, MetadataField, MetadataTag, TableId};
use serde::{Deserialize, Serialize};

use super::alteration::Alteration;
use super::entry::Entry;
use super::{Catalog, CatalogChange, CatalogTable};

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
    /// The column names with which the table has taken its name, each with its index in the restored definition.
    takeover_columns: Vec<(String, usize)>,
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
        let mut restored = self.former_identities.iter();
        let restored =
            restored.find(|(_, known)| known.columns.iter().any(|column| column.0 == id));
        let privilege_id = restored.map_or(privilege_id, |(restored_id, _)| *restored_id);
        let replaced =
            self.former_names.replaced_tables.get(&(privilege_id, table_name.to_owned())).cloned();
        let table = replaced.or_else(|| self.resolve_last_copy(privilege_id).map(Arc::new))?;
        let index = table.schema.find_column_by_id(self.trace_column(&table, id)?)?;
        Some(table.schema.columns[index].name.clone())
    }

    /// Returns the index of the column of `table` that stands for the column `name` of a table whose name it has
    /// taken. That is the column which had `name` then, or else the one that has it now.
    pub fn match_column_name(&self, table: &CatalogTable, name: &str) -> Option<usize> {
        let find_first_holder = || {
            let columns = self.list_takeover_columns(table);
            let (_, id) = columns.iter().find(|(former_name, _)| former_name == name)?;
            table.schema.find_column_by_id(self.trace_column(table, *id)?)
        };
        find_first_holder().or_else(|| table.schema.find_column_by_name(name))
    }

    /// Returns the columns that `table` had when it took another table's name, or else at its creation.
    fn list_takeover_columns(&self, table: &CatalogTable) -> NamedColumns {
        let id = table.privilege_id;
        self.takeover_columns.get(&id).cloned().unwrap_or_else(|| {
            let definition =
                self.creations.get(&id).and_then(|creation| creation.entry.get_definition());
            let columns = definition.into_iter().flat_map(|(definition, _)| &definition.columns);
            columns.map(|column| (column.name.clone(), column.derive_id(id))).collect()
        })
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
        let takeover_columns =
            self.list_takeover_columns(table).iter().filter_map(find_index).collect();
        FormerIdentity { names, columns, dropped_columns, takeover_columns }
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
        let definition =
            self.creations.get(&id).and_then(|creation| creation.entry.get_definition());
        let columns = self.former_identities.get(&id).into_iter().flat_map(|known| &known.columns);
        columns.map(move |&(former, index)| {
            (former, index.and_then(|index| Some(definition?.0.columns.get(index)?.derive_id(id))))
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
                        && self.find_lineage_id(claim.object) != lineage_id
                        && let Some(renamed) = self.resolve_created_table(table)
                    {
                        let columns = renamed.schema.columns.iter();
                        let columns = columns.map(|column| (column.name.clone(), column.id));
                        self.takeover_columns.insert(lineage_id, columns.collect());
                    }
                }
            }
            Entry::Annotation { metadata, .. } => {
                if let Some(identity) = metadata.get_field::<FormerIdentity>()
                    && let Some(name) = self.find_table_name(table)
                {
                    if let Some(restored) = self.resolve_created_table(table) {
                        let find_id = |(name, index): &(String, usize)| {
                            Some((name.clone(), restored.schema.columns.get(*index)?.id))
                        };
                        let columns = identity.takeover_columns.iter().filter_map(find_id);
                        self.takeover_columns.insert(table, columns.collect());
                    }
                    let lineage_id = self.find_lineage_id(table);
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
