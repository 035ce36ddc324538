//! The names of tables and views, and the rule that gives a contested name to one object.

use std::fmt;

use imbl::{OrdMap, OrdSet, Vector};
use rumordb_types::{CommitId, TableId, VersionVector};
use serde::{Deserialize, Serialize};

use super::CATALOG_TABLE_ID;

/// The schema that always exists.
pub const PUBLIC_SCHEMA: &str = "public";

/// Separates the claimed name of a losing table or column from its id.
const CONFLICT_INFIX: &str = "_conflict_";

/// The name of a table, a view or an index, with that of its schema.
///
/// It is displayed as its *full name*, which is unique in the catalog: `sales` in the schema
/// `public`, and `analytics.sales` in any other.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RelationName {
    /// The name of the schema.
    pub schema: String,
    /// The name within the schema.
    pub name: String,
}

impl RelationName {
    /// Returns the name `schema.name`.
    pub fn new(schema: impl Into<String>, name: impl Into<String>) -> Self {
        Self { schema: schema.into(), name: name.into() }
    }

    /// Returns the name in `schema` that is displayed as `full_name`.
    pub fn from_full_name(schema: &str, full_name: &str) -> Self {
        let name = full_name.strip_prefix(schema).and_then(|rest| rest.strip_prefix('.'));
        Self::new(schema, name.filter(|_| schema != PUBLIC_SCHEMA).unwrap_or(full_name))
    }
}

impl fmt::Display for RelationName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.schema != PUBLIC_SCHEMA {
            write!(formatter, "{}.", self.schema)?;
        }
        formatter.write_str(&self.name)
    }
}

/// A statement that gives a name to `object`, a table or a column.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Claim<T> {
    /// The id of the object if the statement creates it, or else the id of the renaming entry.
    pub id: u64,
    pub object: T,
}

/// The claims of each name, in the order of their commits.
///
/// Only the last claim counts. If its object was since dropped or renamed, the name is free. An
/// object whose current name comes from an earlier claim has lost to a concurrent statement, and
/// stays usable under [`format_conflict_name`].
#[derive(Clone, Debug)]
pub(super) struct NameClaims<T>(OrdMap<String, Vector<Claim<T>>>);

impl<T> Default for NameClaims<T> {
    fn default() -> Self {
        Self(OrdMap::new())
    }
}

impl<T: Copy> NameClaims<T> {
    pub fn add_claim(&mut self, name: String, id: u64, object: T) {
        self.0.entry(name).or_default().push_back(Claim { id, object });
    }

    pub fn find_last_claim(&self, name: &str) -> Option<Claim<T>> {
        self.0.get(name)?.last().copied()
    }

    /// Iterates over the objects that have claimed `name`.
    pub fn list_objects(&self, name: &str) -> impl Iterator<Item = T> {
        self.0.get(name).into_iter().flatten().map(|claim| claim.object)
    }

    /// Returns the object that claimed `name` next after the claim `id`. An `id` that was never
    /// added precedes all claims, as that of a column in `CREATE TABLE` does.
    pub fn find_successor(&self, name: &str, id: u64) -> Option<T> {
        let later_claims = self.0.get(name)?.iter().rev().take_while(|claim| claim.id != id);
        later_claims.last().map(|claim| claim.object)
    }
}

/// For each name, the last commit of each origin that changed any table which has had it.
///
/// A name stands for itself in all schemas, because a new table can hide one that is later in a search path.
#[derive(Clone, Debug, Default)]
pub(super) struct NameVersions {
    names: OrdMap<String, VersionVector>,
    /// For each table, its names and the commits that changed it.
    tables: OrdMap<TableId, (OrdSet<String>, VersionVector)>,
}

impl NameVersions {
    pub fn add_name(&mut self, table: TableId, full_name: &str) {
        let (names, version) = self.tables.entry(table).or_default();
        names.insert(get_base_name(full_name).to_owned());
        self.names.entry(get_base_name(full_name).to_owned()).or_default().join(version);
    }

    pub fn add_change(&mut self, table: TableId, CommitId { origin, sequence }: CommitId) {
        let (names, version) = self.tables.entry(table).or_default();
        version.advance_origin(origin, sequence);
        for name in names.iter() {
            self.names.entry(name.clone()).or_default().advance_origin(origin, sequence);
        }
    }

    /// Returns the commits that concern `names`, schemas, roles or privileges.
    pub fn get_version(&self, names: &[String]) -> VersionVector {
        let version = self
            .tables
            .get(&CATALOG_TABLE_ID)
            .map(|(_, version)| version.clone())
            .unwrap_or_default();
        self.join_names(version, names)
    }

    fn join_names(&self, mut version: VersionVector, names: &[String]) -> VersionVector {
        let versions = names.iter().filter_map(|name| self.names.get(get_base_name(name)));
        versions.for_each(|other| version.join(other));
        version
    }
}

impl super::Catalog {
    /// Returns the commits that concern the tables with `names`, without those of schemas, roles or privileges.
    pub fn get_table_version(&self, names: &[String]) -> VersionVector {
        self.name_versions.join_names(VersionVector::default(), names)
    }
}

/// Returns the name of the object with `id` that has lost `claimed_name`.
pub(super) fn format_conflict_name(claimed_name: &str, id: impl fmt::Display) -> String {
    format!("{claimed_name}{CONFLICT_INFIX}{id}")
}

/// Reverses [`format_conflict_name`].
pub(super) fn strip_conflict_suffix(name: &str) -> &str {
    name.rsplit_once(CONFLICT_INFIX).map_or(name, |(prefix, _)| prefix)
}

pub(super) fn get_base_name(full_name: &str) -> &str {
    let name = full_name.rsplit_once('.').map_or(full_name, |(_, name)| name);
    name.split_once(CONFLICT_INFIX).map_or(name, |(prefix, _)| prefix)
}
