//! The schemas of `CREATE SCHEMA`, which group tables and views.
//!
//! Concurrent creations of one name are one schema. A schema exists while it holds a relation, so
//! a `DROP SCHEMA` never removes a table that it has not seen.

use rumordb_types::Cut;
use rumordb_types::encoding::hash_to_integer;
use serde::{Deserialize, Serialize};

use super::entry::Entry;
use super::{Catalog, CatalogChange, PUBLIC_SCHEMA};

/// The start of the name of a schema that holds the temporary tables of one session.
pub const TEMPORARY_SCHEMA_PREFIX: &str = "pg_temp_";
/// The schema of the tables of publications and stores. `system` has two of them under the same names.
pub const STORE_SCHEMA: &str = "rumordb_stores";

/// The id of a schema in privileges. A schema that is dropped and created again has another one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SchemaId(u64);

impl SchemaId {
    /// The id of the schema `public`, which cannot be dropped.
    pub const PUBLIC: Self = Self(0);

    pub(super) fn derive(name: &str, generation: u64) -> Self {
        Self(hash_to_integer(&("schema", name, generation)))
    }
}

impl Catalog {
    /// Returns the schema called `name`.
    pub fn find_schema(&self, name: &str) -> Option<SchemaId> {
        if name == PUBLIC_SCHEMA { Some(SchemaId::PUBLIC) } else { self.schemas.get(name).copied() }
    }

    /// Iterates over `public`, and the other schemas in name order.
    pub fn list_schemas(&self) -> impl Iterator<Item = (&str, SchemaId)> {
        let others = self.schemas.iter().map(|(name, &id)| (name.as_str(), id));
        std::iter::once((PUBLIC_SCHEMA, SchemaId::PUBLIC)).chain(others)
    }

    /// Returns the change that creates the schema `name`, or else drops it.
    pub fn build_schema_mutation(&self, name: &str, exists: bool) -> CatalogChange {
        let generation = match self.schema_versions.get(name) {
            Some(&(generation, is_dropped)) => generation + u64::from(is_dropped && exists),
            None => 0,
        };
        let entry = Entry::SetSchema { name: name.to_owned(), generation, is_dropped: !exists };
        (entry.build_mutation(), self.access_cut.clone())
    }

    pub(super) fn add_schema_entry(&mut self, name: &str, version: (u64, bool), cut: &Cut) {
        let previous_id = self.derive_schema_id(name);
        let current = self.schema_versions.entry(name.to_owned()).or_insert(version);
        *current = version.max(*current);
        if self.derive_schema_id(name) != previous_id {
            self.mark_schema_changed(name);
        }
        self.resolve_schema(name);
        self.access_cut.join(cut);
    }

    pub(super) fn derive_schema_id(&self, name: &str) -> SchemaId {
        if name == PUBLIC_SCHEMA {
            return SchemaId::PUBLIC;
        }
        let generation = self.schema_versions.get(name).map_or(0, |version| version.0);
        SchemaId::derive(name, generation)
    }

    /// Derives from the entries and the existing relations whether the schema `name` exists.
    pub(super) fn resolve_schema(&mut self, name: &str) {
        let is_created = self.schema_versions.get(name).is_some_and(|(_, is_dropped)| !is_dropped);
        let id = (is_created || self.is_schema_used(name)).then(|| self.derive_schema_id(name));
        if name != PUBLIC_SCHEMA && self.find_schema(name) != id {
            match id {
                Some(id) => self.schemas.insert(name.to_owned(), id),
                None => self.schemas.remove(name),
            };
        }
    }
}
