//! Traces columns through the forms of `ALTER TABLE` that copy a table, which give all columns new ids.

use rumordb_types::ColumnId;

use super::{Catalog, CatalogTable};

impl Catalog {
    /// Returns each column of the tables from which `table` was copied or restored, with the id that it has in
    /// `table`. That is `None` if the column is dropped, or was renamed in a copy that has no order with another.
    pub fn trace_copied_columns(&self, table: &CatalogTable) -> Vec<(ColumnId, Option<ColumnId>)> {
        let copied = self.trace_columns_since_creation(table);
        let find_current_id = |id| match table.schema.find_column_by_id(id) {
            Some(_) => Some(id),
            None => copied.iter().find(|(source, _)| *source == id)?.1,
        };
        let restored = self.list_restored_columns(table);
        let restored = restored.map(|(former, id)| (former, id.and_then(find_current_id)));
        copied.iter().copied().chain(restored).collect()
    }

    fn trace_columns_since_creation(
        &self,
        table: &CatalogTable,
    ) -> Vec<(ColumnId, Option<ColumnId>)> {
        if !self.privilege_heirs.contains_key(&table.privilege_id) {
            return Vec::new();
        }
        let sources = self.creations.iter().filter(|&(&id, creation)| {
            let privilege_id = creation.entry.get_inherited_privilege_id().unwrap_or(id);
            id != table.original_id && privilege_id == table.privilege_id
        });
        let mut sources: Vec<_> =
            sources.filter_map(|(&id, creation)| self.resolve_table(id, creation)).collect();
        // The sum of a vector exceeds that of each other vector that it covers.
        sources.sort_by_cached_key(|source| {
            let vector = &self.creations[&source.original_id].cut.vector;
            vector.iter().map(|(_, sequence)| u128::from(sequence)).sum::<u128>()
        });
        let is_ordered = |copy: &CatalogTable| {
            let mut others = sources.iter().chain([table]);
            self.is_created_after(table, copy)
                && others.all(|other| {
                    other.original_id == copy.original_id
                        || self.is_created_after(other, copy) != self.is_created_after(copy, other)
                })
        };
        let copies: Vec<_> = sources.iter().map(|copy| (copy, is_ordered(copy))).collect();
        let mut columns = Vec::new();
        for source in &sources {
            // Copies of one transaction have no order, so each counts as later than the others.
            let is_later = |(other, _): &&(&CatalogTable, bool)| {
                other.original_id != source.original_id
                    && (self.is_created_after(other, source)
                        || !self.is_created_after(source, other))
            };
            let later_copies: Vec<_> = copies.iter().filter(is_later).collect();
            for (index, column) in source.schema.columns.iter().enumerate() {
                let last_name = later_copies.iter().try_fold(&column.name, |name, entry| {
                    let (copy, is_ordered) = entry;
                    let new_name = &copy.schema.columns[find_declared_column(copy, name)?].name;
                    (*is_ordered || new_name == name).then_some(new_name)
                });
                let is_traceable =
                    !source.is_column_dropped(index) && self.is_created_after(table, source);
                let target = last_name.filter(|_| is_traceable);
                let target = target.and_then(|name| find_declared_column(table, name));
                columns.push((column.id, target.map(|index| table.schema.columns[index].id)));
            }
        }
        columns
    }

    /// Returns whether the commit that created `table` is or depends on the one that created `other`.
    fn is_created_after(&self, table: &CatalogTable, other: &CatalogTable) -> bool {
        let get_vector = |table: &CatalogTable| &self.creations[&table.original_id].cut.vector;
        get_vector(table).covers(get_vector(other))
    }
}

/// Returns the index of the column that `table` was created with under `name`, unless it is dropped.
fn find_declared_column(table: &CatalogTable, name: &str) -> Option<usize> {
    let index = table.declared_names.iter().position(|declared| declared == name);
    index.filter(|&index| !table.is_column_dropped(index))
}
