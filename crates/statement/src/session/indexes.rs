//! `REINDEX`, which makes the nodes build the indexes that an earlier release has only recorded.

use std::sync::Arc;

use itertools::Itertools;
use rumordb_catalog::{CatalogTable, RelationName};
use rumordb_types::{SqlError, SqlResult, SqlState};

use super::Session;
use crate::DATABASE_NAME;
use crate::parser::ReindexTarget;
use crate::parser::syntax::{TableName, get_table_name};

impl Session {
    /// Returns the table and the full name of the index `name`.
    pub(super) fn find_index(&mut self, name: &TableName) -> Option<(Arc<CatalogTable>, String)> {
        let name_scope = self.get_name_scope();
        let schemas = name_scope.list_candidate_schemas(name);
        let mut full_names =
            schemas.map(|schema| RelationName::new(schema, &name.name).to_string());
        full_names
            .find_map(|name| Some((name_scope.catalog.find_indexed_table(&name)?.clone(), name)))
    }

    /// Returns the first free name for an index of `table` on the joined `column_names`, as PostgreSQL does.
    pub(super) fn choose_index_name(
        &self,
        table: &CatalogTable,
        column_names: &str,
    ) -> RelationName {
        let (RelationName { schema, name }, catalog) = (&table.sql_name, &self.snapshot.catalog);
        let suffixes = std::iter::once(String::new()).chain((1..).map(|number| number.to_string()));
        let is_free =
            |name: &str| catalog.find_relation(name).or(catalog.find_indexed_table(name)).is_none();
        suffixes
            .map(|suffix| RelationName::new(schema, format!("{name}_{column_names}_idx{suffix}")))
            .find(|name| is_free(&name.to_string()))
            .expect("a number is free")
    }

    /// An index that is already built never differs from its segments, so this does nothing for it.
    pub(super) fn rebuild_indexes(&mut self, target: &ReindexTarget) -> SqlResult<()> {
        let catalog = self.snapshot.catalog.clone();
        let tables = catalog.list_tables().filter(|table| !table.is_temporary()).cloned();
        let (tables, index_name) = match target {
            ReindexTarget::Index(name) => {
                let name = get_table_name(name)?;
                let message = format!("index \"{name}\" does not exist");
                let error = || SqlError::new(SqlState::UNDEFINED_TABLE, message);
                let (table, name) = self.find_index(&name).ok_or_else(error)?;
                (vec![table], Some(name))
            }
            ReindexTarget::Table(name) => {
                (vec![self.find_target_table(&get_table_name(name)?)?], None)
            }
            ReindexTarget::Schema(name) if catalog.find_schema(name).is_none() => {
                let message = format!("schema \"{name}\" does not exist");
                return Err(SqlError::new(SqlState(*b"3F000"), message));
            }
            ReindexTarget::Schema(name) => {
                (tables.filter(|table| table.sql_name.schema == *name).collect_vec(), None)
            }
            ReindexTarget::Database(Some(name)) if name != DATABASE_NAME => {
                return Err(SqlError::unsupported("REINDEX of another database"));
            }
            ReindexTarget::Database(_) => (tables.collect(), None),
        };
        tables.iter().try_for_each(|table| self.require_ownership(table))?;
        for table in &tables {
            let names = table.indexes.iter().map(|index| &index.name);
            for name in names.filter(|&name| index_name.as_ref().is_none_or(|only| only == name)) {
                self.build_index(table, name)?;
            }
        }
        Ok(())
    }
}
