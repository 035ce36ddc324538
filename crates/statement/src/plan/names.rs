//! Resolves the names of tables and views through the setting `search_path`.

use std::sync::Arc;

pub use rumordb_catalog::STORE_SCHEMA;
use rumordb_catalog::{Catalog, CatalogTable, TEMPORARY_SCHEMA_PREFIX};
use rumordb_store::LOCAL_SCHEMA;
use rumordb_types::{SqlError, SqlResult, SqlState};

use super::build_undefined_table_error;
use crate::BuiltinCatalog;
use crate::parser::syntax::TableName;

/// The schemas whose tables are built in.
pub const BUILTIN_SCHEMAS: [&str; 3] = ["pg_catalog", "information_schema", "system"];
/// The name by which each session knows the schema of its own temporary tables.
pub const TEMPORARY_SCHEMA_ALIAS: &str = "pg_temp";

/// The schemas in which a session looks for an unqualified name.
#[derive(Clone, Default, PartialEq, Eq, Hash)]
pub struct SearchPath {
    /// The schema of its temporary tables, while it has any.
    pub temporary_schema: Option<String>,
    /// The number of `schemas` before `pg_temp`, if the setting has that. Otherwise it is searched first.
    pub temporary_index: Option<usize>,
    /// The entries of the setting that exist and that the role may use.
    pub schemas: Vec<String>,
    /// Whether the session is at a store node.
    pub is_at_store: bool,
}

/// What the names in a statement mean.
#[derive(Clone)]
pub struct NameScope {
    pub(crate) builtin_catalog: &'static dyn BuiltinCatalog,
    /// The stored tables and views.
    pub catalog: Arc<Catalog>,
    /// The schemas of unqualified names.
    pub search_path: Arc<SearchPath>,
}

impl PartialEq for NameScope {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.catalog, &other.catalog) && self.search_path == other.search_path
    }
}

impl NameScope {
    /// Iterates over the schemas that may hold `name`, in the order of the search.
    pub(crate) fn list_candidate_schemas<'a>(
        &'a self,
        name: &'a TableName,
    ) -> impl Iterator<Item = &'a str> {
        let SearchPath { temporary_schema, temporary_index, schemas, .. } = &*self.search_path;
        let (schema, (earlier, later)) = match name.schema.as_deref() {
            None => (temporary_schema.as_deref(), schemas.split_at(temporary_index.unwrap_or(0))),
            Some(TEMPORARY_SCHEMA_ALIAS) => (temporary_schema.as_deref(), Default::default()),
            Some(schema) => (
                Some(schema).filter(|schema| self.is_schema_accessible(schema)),
                Default::default(),
            ),
        };
        earlier.iter().map(String::as_str).chain(schema).chain(later.iter().map(String::as_str))
    }

    /// Returns false if `schema` holds the temporary tables of another session.
    pub fn is_schema_accessible(&self, schema: &str) -> bool {
        !schema.starts_with(TEMPORARY_SCHEMA_PREFIX)
            || self.search_path.temporary_schema.as_deref() == Some(schema)
    }

    /// Returns the stored table or the view that `name` refers to.
    pub fn find_relation(&self, name: &TableName) -> Option<&Arc<CatalogTable>> {
        let is_store_table = ["stores", "store_rejections"].contains(&name.name.as_str());
        let relation = self.list_candidate_schemas(name).find_map(|schema| {
            let schema = if is_store_table && schema == "system" { STORE_SCHEMA } else { schema };
            self.catalog.find_relation_in(schema, &name.name)
        })?;
        // Only a superuser's table may hide one of `pg_catalog` from other roles.
        let is_hidden = name.schema.is_none()
            && relation.owner.is_some()
            && (self.builtin_catalog.find_columns("pg_catalog", &name.name).is_some()
                || name.name == "pg_stat_activity");
        (!is_hidden).then_some(relation)
    }

    /// Does the same for a statement that changes the relation, and fails if there is none.
    pub(crate) fn get_relation(&self, name: &TableName) -> SqlResult<Arc<CatalogTable>> {
        // A table in the recycle bin is read-only.
        let relation = self.find_relation(name);
        let relation =
            relation.filter(|table| self.catalog.find_retired_relation(&table.name).is_none());
        relation.cloned().ok_or_else(|| match name.schema.as_deref() {
            Some(schema) if BUILTIN_SCHEMAS.contains(&schema) => SqlError::new(
                SqlState::INSUFFICIENT_PRIVILEGE,
                format!("permission denied for table {name}"),
            ),
            _ => build_undefined_table_error(&name.to_string()),
        })
    }

    /// Returns the stored table that a write to `name` changes.
    pub fn get_table(&self, name: &TableName) -> SqlResult<Arc<CatalogTable>> {
        super::find_table(&self.catalog, &self.get_relation(name)?.name)
    }

    /// Returns the table that a write to `table` changes. At a store node that is its local copy.
    pub fn get_write_target(&self, table: Arc<CatalogTable>) -> Arc<CatalogTable> {
        let find_copy =
            || self.catalog.find_relation_in(LOCAL_SCHEMA, &table.sql_name.name).cloned();
        self.search_path.is_at_store.then(find_copy).flatten().unwrap_or(table)
    }
}

/// Returns the error for a schema called `name` that does not exist.
pub fn build_undefined_schema_error(name: &str) -> SqlError {
    SqlError::new(SqlState::INVALID_SCHEMA_NAME, format!("schema \"{name}\" does not exist"))
}
