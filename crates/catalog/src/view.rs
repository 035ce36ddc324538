//! Binds the names in the query of a view to tables and columns.
//!
//! The text of a query never changes. A view also stores the ids of what it reads, so it follows a
//! table or a column that is renamed, and never reads another that takes the name.

use std::collections::BTreeMap;
use std::fmt;

use rumordb_types::{ColumnId, TableId};
use serde::{Deserialize, Serialize};

use super::entry::Entry;
use super::{Catalog, CatalogTable, Creation, ViewQuery};

/// The query of a view, with the current names of what it reads.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CatalogView {
    /// The query as it was declared.
    #[serde(flatten)]
    pub query: ViewQuery,
    /// Whether it reads with the privileges of its owner, and not with those of the session.
    #[serde(default)]
    pub has_owner_privileges: bool,
    /// Only in a dump: the view reads with the privileges of a dropped role. `has_owner_privileges` is
    /// then false, so that a release without this field does not give it those of the restoring role.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_dropped_owner: bool,
    /// Only a materialized view has this: the time zone in which every session computes it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub materialized_zone: Option<String>,
    /// The dependencies of `query` that have been renamed or altered. `None` is a dropped one.
    #[serde(default)]
    pub changed_sources: BTreeMap<String, Option<ViewSource>>,
}

/// What one dependency of a view is called now.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ViewSource {
    /// The full name of the table or view.
    pub relation_name: String,
    /// The name of each column of the dependency, unless it is dropped.
    pub column_names: Vec<Option<String>>,
}

/// The stored form of a [`CatalogView`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct BoundView {
    query: ViewQuery,
    has_owner_privileges: bool,
    /// For each dependency of `query`, its privilege id and its columns.
    sources: BTreeMap<String, (TableId, Vec<Option<ColumnId>>)>,
}

/// The key by which a view finds one of its dependencies.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum SourceKey {
    PrivilegeId(TableId),
    /// The full name, for an [`Entry::CreateView`].
    Name(String),
}

impl Creation {
    /// Returns the query if this creates a view, and its bound form if the entry has one.
    pub(super) fn find_query(&self) -> Option<(&ViewQuery, Option<&BoundView>)> {
        match &*self.entry {
            Entry::CreateView { query, .. } => Some((query, None)),
            Entry::CreateRelation { view: Some(bound), .. } => Some((&bound.query, Some(bound))),
            _ => None,
        }
    }

    /// Returns all keys that [`Catalog::resolve_view`] may look up.
    pub(super) fn list_source_keys(&self) -> Vec<SourceKey> {
        match self.find_query() {
            Some((_, Some(bound))) => {
                bound.sources.values().map(|(id, _)| SourceKey::PrivilegeId(*id)).collect()
            }
            Some((query, None)) => (query.dependencies.keys().cloned().map(SourceKey::Name))
                .chain(self.named_sources.values().copied().map(SourceKey::PrivilegeId))
                .collect(),
            None => Vec::new(),
        }
    }
}

/// Ends the name of the view that holds a function.
pub const FUNCTION_NAME_SUFFIX: &str = "()";
/// Starts the text of such a view, and of no query. The `CREATE FUNCTION` follows.
pub const FUNCTION_TEXT_PREFIX: &str = "FUNCTION ";

/// Starts the stored text of a materialized view, and of no query. Its time zone ends that line.
const MATERIALIZED_TEXT_PREFIX: &str = "MATERIALIZED ";

/// The kinds of relations that DDL statements name.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "the variants are the keywords of SQL")]
pub enum RelationKind {
    Table,
    View,
    MaterializedView,
}

impl fmt::Display for RelationKind {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Table => "table",
            Self::View => "view",
            Self::MaterializedView => "materialized view",
        })
    }
}

impl crate::CatalogTable {
    /// Returns the kind of this relation. A function counts as a view.
    pub fn get_kind(&self) -> RelationKind {
        match &self.view {
            None => RelationKind::Table,
            Some(view) if view.materialized_zone.is_some() => RelationKind::MaterializedView,
            Some(_) => RelationKind::View,
        }
    }

    /// Returns the statement that has created this entry, if it is a function.
    pub fn find_function_text(&self) -> Option<&str> {
        self.view.as_ref()?.query.text.strip_prefix(FUNCTION_TEXT_PREFIX)
    }

    /// Returns whether this entry is a function.
    pub fn is_function(&self) -> bool {
        self.find_function_text().is_some()
    }
}

impl CatalogView {
    /// Returns what `full_name` in the query refers to, unless that is dropped or no dependency.
    pub fn find_source(&self, full_name: &str) -> Option<ViewSource> {
        match self.changed_sources.get(full_name) {
            Some(source) => source.clone(),
            None => self.query.dependencies.get(full_name).map(|names| ViewSource {
                relation_name: full_name.to_owned(),
                column_names: names.iter().cloned().map(Some).collect(),
            }),
        }
    }

    /// Iterates over the current full names of the tables and views that the query names.
    pub fn list_source_names(&self) -> impl Iterator<Item = String> {
        self.query
            .dependencies
            .keys()
            .filter_map(|name| Some(self.find_source(name)?.relation_name))
    }
}

impl Catalog {
    /// Replaces the current names in `view` with ids.
    pub(super) fn bind_view(&self, view: &CatalogView) -> BoundView {
        let bind_source = |name: &String| {
            let source = view.find_source(name)?;
            let CatalogTable { schema, privilege_id, .. } =
                &**self.find_relation(&source.relation_name)?;
            let find_id = |name: &Option<String>| {
                Some(schema.columns[schema.find_column_by_name(name.as_ref()?)?].id)
            };
            Some((name.clone(), (*privilege_id, source.column_names.iter().map(find_id).collect())))
        };
        let mut query = view.query.clone();
        if let Some(zone) = &view.materialized_zone {
            query.text.insert_str(0, &format!("{MATERIALIZED_TEXT_PREFIX}{zone}\n"));
        }
        BoundView {
            query,
            has_owner_privileges: view.has_owner_privileges,
            sources: view.query.dependencies.keys().filter_map(bind_source).collect(),
        }
    }

    /// Returns the view that `creation` declares.
    pub(super) fn resolve_view(&self, creation: &Creation) -> Option<CatalogView> {
        let (query, bound) = creation.find_query()?;
        let (zone, text) = (query.text.strip_prefix(MATERIALIZED_TEXT_PREFIX))
            .and_then(|text| text.split_once('\n'))
            .unzip();
        let mut view = CatalogView {
            query: ViewQuery {
                text: text.unwrap_or(&query.text).to_owned(),
                dependencies: query.dependencies.clone(),
            },
            materialized_zone: zone.map(str::to_owned),
            has_owner_privileges: bound.is_some_and(|bound| bound.has_owner_privileges),
            has_dropped_owner: false,
            changed_sources: BTreeMap::new(),
        };
        for (name, column_names) in &query.dependencies {
            let source = match bound {
                Some(bound) => (bound.sources.get(name)).and_then(|(id, columns)| {
                    Some((&**self.find_relation_by_privilege_id(*id)?, columns.clone()))
                }),
                None => self.find_unbound_source(creation, name, column_names),
            };
            let source =
                source.map(|(table, columns)| describe_source(table, &columns, column_names));
            if source != view.find_source(name) {
                view.changed_sources.insert(name.clone(), source);
            }
        }
        Some(view)
    }

    /// Finds the dependency `name` of an [`Entry::CreateView`], which stores no ids. It is the table
    /// that had the name at `creation`, or else the one that has it now.
    fn find_unbound_source(
        &self,
        creation: &Creation,
        name: &str,
        column_names: &[String],
    ) -> Option<(&CatalogTable, Vec<Option<ColumnId>>)> {
        let original =
            creation.named_sources.get(name).and_then(|id| self.find_relation_by_privilege_id(*id));
        let table = &**original
            .filter(|table| table.successor.is_none())
            .or_else(|| self.find_relation(name))?;
        let declared = table.declared_names.iter().zip(&table.schema.columns);
        let declared = declared.map(|(name, column)| (name, column.id));
        let added =
            self.alterations.get(&table.original_id).map_or(&[][..], |all| &all.added_columns);
        let added = added.iter().map(|(id, column)| (&column.name, *id));
        let current = table.schema.columns.iter().map(|column| (&column.name, column.id));
        let has_lost_name = |id| {
            table.losing_columns.iter().any(|&(index, _)| table.schema.columns[index].id == id)
        };
        let columns = declared.chain(added.filter(|&(_, id)| !has_lost_name(id))).chain(current);
        let find_id = |name| Some(columns.clone().find(|column| column.0 == name)?.1);
        Some((table, column_names.iter().map(find_id).collect()))
    }
}

/// Returns the current names of `table` and its `columns`, which a view knows by `known_names`.
fn describe_source(
    table: &CatalogTable,
    columns: &[Option<ColumnId>],
    known_names: &[String],
) -> ViewSource {
    let schema = &table.schema;
    let find_name = |(id, known_name): (&Option<ColumnId>, &String)| {
        // Only a view has no key. Its columns keep their names, but not their ids, when it is replaced.
        let index = match schema.primary_key.is_empty() {
            true => schema.find_column_by_name(known_name)?,
            false => schema.find_column_by_id((*id)?)?,
        };
        (!table.is_column_dropped(index)).then(|| schema.columns[index].name.clone())
    };
    let column_names = columns.iter().zip(known_names).map(find_name).collect();
    ViewSource { relation_name: table.name.clone(), column_names }
}
