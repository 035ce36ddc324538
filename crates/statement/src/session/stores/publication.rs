//! The tables that a store may read and write, and their filters.
//!
//! An entry publishes the table that has its name. Once a rename has vacated that name, it publishes the renamed
//! table or its successor ([`Catalog::follow_table_name`]). So it follows each rename, swap, copy and restore.

use std::sync::Arc;
use std::time::Duration;

use itertools::Itertools;
use rumordb_catalog::{Catalog, CatalogTable, Listing, Privilege, RelationName, SchemaPrivilege};
use rumordb_replication::ReadPlan;
use rumordb_store::message::PublishedTable;
use rumordb_store::transaction::{TargetColumn, WriteKind, WriteTarget};
use rumordb_types::{ColumnType, SqlError, SqlResult, SqlState, TableId, Value};
use serde::{Deserialize, Serialize};

use super::filter::{Filter, FilterBinder, FilterBinding, build_legacy_scope, remove_search_path};
use super::get_store_table;
use crate::node::Node;
use crate::plan::check::list_current_checks;
use crate::plan::query::QueryContext;
use crate::principal::Principal;
use crate::session::Session;
use crate::values::Row;

pub(super) const LOOKUP_TIMEOUT: Duration = Duration::from_secs(5);

/// The stored form of a table of a publication.
#[derive(Serialize, Deserialize)]
pub(super) struct PublicationEntry {
    /// The name that the table had at the definition.
    pub name: RelationName,
    /// The privilege id that it had.
    pub table_id: TableId,
    pub filter: Option<String>,
    /// Earlier releases store none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub binding: Option<FilterBinding>,
    /// The name at the stores, if an earlier definition has published the table under another than `name`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub published_name: Option<String>,
}

impl PublicationEntry {
    pub fn decode_list(text: &str) -> SqlResult<Vec<Self>> {
        serde_json::from_str(text)
            .map_err(|error| SqlError::internal(format!("invalid publication: {error}")))
    }

    pub fn find_source<'a>(&self, catalog: &'a Catalog) -> Option<&'a Arc<CatalogTable>> {
        catalog.follow_table_name(&self.name.to_string(), self.table_id)
    }

    pub fn get_published_name(&self) -> &str {
        self.published_name.as_ref().unwrap_or(&self.name.name)
    }

    /// Returns the filter of `source`. The inner error says that DDL has broken it.
    fn resolve_filter(
        &self,
        context: &QueryContext,
        source: &CatalogTable,
    ) -> SqlResult<SqlResult<Arc<Filter>>> {
        let Some(text) = &self.filter else { return Ok(Ok(Arc::default())) };
        let binder = FilterBinder::new(context, source, build_legacy_scope(context));
        match binder.resolve_filter(
            text,
            (self.table_id, &self.name.to_string()),
            self.binding.as_ref(),
        ) {
            Ok(filter) => Ok(Ok(filter.into())),
            Err(error) if matches!(&error.state.0[..2], b"0A" | b"22" | b"3F" | b"42") => {
                Ok(Err(build_invalid_filter_error(source, &error)))
            }
            Err(error) => Err(error),
        }
    }
}

/// The tables of a publication that exist in one catalog.
pub(super) struct Publication {
    pub catalog: Arc<Catalog>,
    pub sources: Vec<Arc<CatalogTable>>,
    /// The description of each of `sources`.
    pub tables: Vec<PublishedTable>,
    /// The filter of each of `sources`.
    filters: Vec<SqlResult<Arc<Filter>>>,
    /// The name that the definition has given for each of `sources`.
    listed_names: Vec<RelationName>,
    /// The stored form from which these derive.
    text: String,
}

impl Publication {
    /// Returns the publication of `store_id` in the node's newest catalog, which is `cached` if that is current.
    pub async fn read(
        node: &Arc<Node>,
        store_id: i32,
        cached: Option<Arc<Self>>,
    ) -> SqlResult<Arc<Self>> {
        let read_plan = node.replication.choose_cut(&Default::default()).await?;
        let key = Value::Integer(store_id.into());
        let name = read_text(node, &read_plan, "subscriptions", key).await?;
        let text = read_text(node, &read_plan, "publications", Value::Text(name.clone())).await?;
        let catalog = node.replication.get_storage().get_catalog();
        match cached.filter(|cached| cached.text == text) {
            Some(cached) if Arc::ptr_eq(&cached.catalog, &catalog) => Ok(cached),
            cached => {
                let is_first_use = cached.is_none();
                let publication = Self::resolve(node, catalog, text, cached).await?;
                for message in publication.list_unenforced_filters().filter(|_| is_first_use) {
                    tracing::warn!(publication = name, store_id, "{message}");
                }
                Ok(publication.into())
            }
        }
    }

    /// Returns the publication with the stored `text` in `catalog`. `cached` is the same in another catalog.
    pub async fn resolve(
        node: &Arc<Node>,
        catalog: Arc<Catalog>,
        text: String,
        cached: Option<Arc<Self>>,
    ) -> SqlResult<Self> {
        let mut context = Session::start_internal(node.clone())?.build_query_context();
        context.name_scope.catalog = catalog.clone();
        remove_search_path(&mut context);
        let resolve_entries = move || {
            let (mut sources, mut tables, mut filters) = (Vec::new(), Vec::new(), Vec::new());
            let mut listed_names = Vec::new();
            for entry in PublicationEntry::decode_list(&text)? {
                let Some(source) = entry.find_source(&catalog) else { continue };
                let name = entry.get_published_name();
                let unchanged =
                    cached.as_ref().and_then(|old| old.find_filter(name, source, &catalog));
                let filter = match unchanged {
                    Some(filter) => Ok(filter),
                    None => entry.resolve_filter(&context, source)?,
                };
                tables.push(describe_table(&catalog, source, name, filter.as_deref().ok())?);
                sources.push(source.clone());
                filters.push(filter);
                listed_names.push(entry.name);
            }
            Ok(Self { catalog, sources, tables, filters, listed_names, text })
        };
        node.run_planning(resolve_entries).await
    }

    /// Returns the filter of the table with `index`. Fails with SQLSTATE 55000 if DDL has broken it, so that the
    /// store keeps its transactions until that is repaired.
    pub fn get_filter(&self, index: usize) -> SqlResult<&Arc<Filter>> {
        self.filters[index].as_ref().map_err(Clone::clone)
    }

    /// Iterates over the SQL functions of all filters.
    pub fn list_functions(&self) -> impl Iterator<Item = &Arc<CatalogTable>> {
        self.filters.iter().flatten().flat_map(|filter| filter.functions.values())
    }

    /// Returns whether the table with `index` has been renamed since the definition has listed it.
    pub fn is_renamed(&self, index: usize) -> bool {
        self.listed_names[index] != self.sources[index].sql_name
    }

    /// Returns the index of the table that stores call `name`.
    pub fn find_table(&self, name: &str) -> Option<usize> {
        self.tables.iter().position(|table| table.name == name)
    }

    /// Returns the index, in the table with `index`, of the column that `column` of `target` now means.
    pub fn find_column(
        &self,
        index: usize,
        target: &WriteTarget,
        column: &TargetColumn,
    ) -> Option<usize> {
        let (published, table) = (&self.tables[index], &self.sources[index]);
        let has_column = |known: &TargetColumn| table.schema.find_column_by_id(known.id).is_some();
        if published.is_copy_of(target) || target.columns.iter().any(has_column) {
            return table
                .schema
                .find_column_by_id(published.columns[published.find_column(target, column)?].0);
        }
        let listed_name = &self.listed_names[index];
        let published_name = RelationName::new(&listed_name.schema, &published.name).to_string();
        self.catalog.match_column_name(
            table,
            &[&published_name, &listed_name.to_string()],
            &column.name,
        )
    }

    /// Returns a privilege that `principal` lacks for a write of `kind` to the table with `index`.
    pub fn find_missing_privilege(
        &self,
        principal: &Principal,
        index: usize,
        kind: WriteKind,
    ) -> Option<&'static str> {
        let (table, access) = (&self.sources[index], self.catalog.get_access_control());
        if !principal.has_schema_privilege(access, table.schema_id, SchemaPrivilege::Usage) {
            return Some("USAGE on its schema");
        }
        let privileges: &[_] = match kind {
            WriteKind::Insert => &[Privilege::Insert],
            WriteKind::Upsert => &[Privilege::Insert, Privilege::Update],
            WriteKind::Update => &[Privilege::Update],
            WriteKind::Delete => &[Privilege::Delete],
        };
        let has_privilege =
            |&privilege: &Privilege| principal.has_privilege(access, table, privilege);
        (!privileges.iter().all(has_privilege)).then(|| kind.describe_privileges())
    }

    /// Returns whether `principal` may update or delete rows of the table with `index`.
    pub fn is_editable(&self, principal: &Principal, index: usize) -> bool {
        self.tables[index].check_is_editable().is_ok()
            && [WriteKind::Update, WriteKind::Delete]
                .into_iter()
                .any(|kind| self.find_missing_privilege(principal, index, kind).is_none())
    }

    fn list_unenforced_filters(&self) -> impl Iterator<Item = String> {
        self.sources.iter().zip(&self.filters).filter_map(|(table, filter)| {
            let (name, feature) = (&table.name, filter.as_ref().ok()?.unenforced_feature.as_ref()?);
            Some(format!("the filter of table {name} cannot be enforced, because it has {feature}"))
        })
    }

    /// Returns the filter of the table that stores call `name`, if it means the same for `source` in `catalog`.
    fn find_filter(
        &self,
        name: &str,
        source: &Arc<CatalogTable>,
        catalog: &Catalog,
    ) -> Option<Arc<Filter>> {
        let index =
            self.find_table(name).filter(|&index| Arc::ptr_eq(&self.sources[index], source))?;
        let is_unchanged = |(name, function): (&String, &Arc<CatalogTable>)| {
            catalog.find_relation(name).is_some_and(|current| Arc::ptr_eq(current, function))
        };
        self.filters[index].clone().ok().filter(|filter| filter.functions.iter().all(is_unchanged))
    }
}

/// Returns the entries of the publications in `rows`, which are those of their table.
pub(in crate::session) fn decode_listings(rows: &[Row]) -> Vec<Listing> {
    // An ordinary role of an earlier release can have created the table with other values.
    let entries = rows.iter().filter_map(|row| match &row[..] {
        [_, Value::Text(text)] => PublicationEntry::decode_list(text).ok(),
        _ => None,
    });
    let build_listing = |PublicationEntry { name, table_id, binding, .. }| {
        let column_ids =
            binding.into_iter().flat_map(|bound: FilterBinding| bound.columns.into_values());
        Listing { name: name.to_string(), table_id, column_ids: column_ids.collect() }
    };
    entries.flatten().map(build_listing).collect()
}

/// Returns the error for a filter of `table` that DDL has broken, so that it fails with `cause`.
pub(super) fn build_invalid_filter_error(table: &CatalogTable, cause: &SqlError) -> SqlError {
    let message = format!("the publication has an invalid filter of table {}: {cause}", table.name);
    SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message)
}

/// Returns the indices in `table` of the columns of its [`PublishedTable`].
pub(super) fn list_published_columns(table: &CatalogTable) -> Vec<usize> {
    (0..table.schema.columns.len()).filter(|&index| !table.is_column_dropped(index)).collect()
}

/// Returns the text in the second column of the row of `key` in the table `table_name` of `tables.sql`.
async fn read_text(
    node: &Node,
    read_plan: &ReadPlan,
    table_name: &str,
    key: Value,
) -> SqlResult<String> {
    let (table, keys) = (get_store_table(node, table_name)?, [vec![key]]);
    let executor = node.engine.get_executor();
    let rows = executor.read_rows(&table.schema, &keys, read_plan, LOOKUP_TIMEOUT, &|_, _| Ok(()));
    match rows.await?.pop().flatten().and_then(|row| row.into_iter().nth(1)) {
        Some(Value::Text(text)) => Ok(text),
        _ => {
            let message = "the store or its publication does not exist at this gateway";
            Err(SqlError::new(SqlState::UNDEFINED_OBJECT, message))
        }
    }
}

fn describe_table(
    catalog: &Catalog,
    table: &CatalogTable,
    name: &str,
    filter: Option<&Filter>,
) -> SqlResult<PublishedTable> {
    let columns = list_published_columns(table).into_iter();
    let columns = columns
        .map(|index| (table.schema.columns[index].id, table.definition.columns[index].clone()))
        .collect_vec();
    let store_column = filter.and_then(|filter| filter.store_column.as_ref());
    let store_column = columns.iter().position(|(_, column)| {
        use ColumnType::{BigInt, Integer, SmallInt};
        Some(&column.name) == store_column
            && matches!(column.column_type, SmallInt | Integer | BigInt)
    });
    Ok(PublishedTable {
        name: name.to_owned(),
        id: table.privilege_id,
        columns,
        copied_columns: catalog.trace_copied_columns(table),
        primary_key: table.build_schema_without_dropped_columns().primary_key,
        checks: list_current_checks(table)?,
        filter: filter.and_then(|filter| filter.description.clone()),
        store_column,
    })
}
