//! Resolves the table names in a query, and replaces each view with its definition, as a subquery.
//!
//! A view keeps the meaning that it had at its creation: each of its tables shows the columns that
//! it had then, under the names that they had then. So one table can appear in several forms. Each
//! reference to a stored table therefore gets a schema of its own, which indexes [`Relations::tables`].

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use datafusion::sql::sqlparser::ast::{self, Ident, TableFactor};
use itertools::Itertools;
use rumordb_catalog::{
    CatalogTable, CatalogView, PUBLIC_SCHEMA, Privilege, RelationName, SchemaPrivilege,
};
use rumordb_sql::{
    BARRIER_MARKER, FENCE_MARKER, RESOLVED_SCHEMA_PREFIX, SqlFunction, set_query_zone,
};
use rumordb_types::{SqlError, SqlResult, SqlState};

use super::QueryContext;
use super::added_columns::{hide_added_columns, may_show_added_columns};
use super::functions::FunctionScope;
use super::table_references::{set_table_name, visit_table_references};
use crate::limits::{MAX_VIEW_BYTES, MAX_VIEW_DEPTH, check_complexity};
use crate::parser::syntax::{self, TableName};
use crate::plan::ddl::HIDDEN_KEY_NAME;
use crate::plan::{NameScope, build_undefined_table_error};
use crate::principal::Principal;
use crate::system::SystemTable;
use crate::{BuiltinCatalog, parser};

/// The columns of a table as a view knows them: each name with its current index, unless it is dropped.
type ViewColumns = Vec<(String, Option<usize>)>;

/// The catalog entries that a query uses.
#[derive(Default)]
pub struct Relations {
    /// The tables and views that the query itself names, by full name.
    pub named: BTreeMap<String, Arc<CatalogTable>>,
    /// The views at any depth.
    pub views: Vec<Arc<CatalogTable>>,
    /// The tables and views at any depth, each with the role that needs `SELECT` on it.
    pub reads: Vec<(Arc<CatalogTable>, Principal)>,
    /// Likewise the tables of the schema `system`.
    pub system_reads: Vec<(SystemTable, Principal)>,
    /// The scans of the calls of `rumordb.changes`.
    pub change_scans: Vec<super::ChangeScan>,
    /// The tables and views that the body of a function names.
    pub body_relations: Vec<Arc<CatalogTable>>,
    /// The functions at any depth, by the text of their names in the calls.
    pub(super) functions: BTreeMap<String, (Arc<CatalogTable>, SqlFunction)>,
    /// Each reference to a stored table.
    pub(super) tables: Vec<(Arc<CatalogTable>, Option<ViewColumns>)>,
}

impl Relations {
    /// Fails if the query calls a function of the catalog, which could change or be dropped after `subject`.
    pub fn refuse_functions(&self, subject: &str) -> SqlResult<()> {
        match self.functions.keys().next() {
            Some(name) => {
                Err(SqlError::unsupported(format_args!("the function {name} in {subject}")))
            }
            None => Ok(()),
        }
    }

    /// Returns the table of the reference that has got `schema`.
    pub(super) fn find_table(
        &self,
        schema: Option<&str>,
    ) -> Option<&(Arc<CatalogTable>, Option<ViewColumns>)> {
        self.tables.get(schema?.strip_prefix(RESOLVED_SCHEMA_PREFIX)?.parse::<usize>().ok()?)
    }
}

/// Resolves all table names in `query`, and expands all views.
pub(super) fn expand_views(
    query: &mut ast::Statement,
    context: &QueryContext,
    functions: FunctionScope,
) -> SqlResult<Relations> {
    let mut expander = ViewExpander {
        functions,
        context,
        relations: Relations::default(),
        open_views: Vec::new(),
        materialized_owner: None,
        byte_count: 0,
    };
    let mut schemas_by_qualifier = BTreeMap::<String, BTreeSet<String>>::new();
    let qualifiers = list_qualifiers_with_schema(query);
    for function in expander.resolve_calls(query, None)? {
        expander.relations.named.insert(function.name.clone(), function);
    }
    visit_table_references(query, |factor, name| {
        let Some(relation) = context.name_scope.find_relation(&name) else {
            expander.record_system_read(&name, &context.principal);
            let NameScope { builtin_catalog, search_path, .. } = &context.name_scope;
            return resolve_builtin_table(factor, &name, &search_path.schemas, *builtin_catalog);
        };
        if !matches!(factor, TableFactor::Table { alias: Some(alias), .. } if syntax::normalize_identifier(&alias.name) != name.name)
        {
            schemas_by_qualifier
                .entry(name.name.clone())
                .or_default()
                .insert(relation.sql_name.schema.clone());
        }
        expander.relations.named.insert(relation.name.clone(), relation.clone());
        expander.resolve_relation(factor, &name, relation, None, &context.principal)
    })?;
    super::changes::expand_changes(query, context, &mut expander.relations)?;
    // The binder ignores the schema in `schema.table.column`.
    match qualifiers
        .iter()
        .find(|name| schemas_by_qualifier.get(*name).is_some_and(|schemas| schemas.len() > 1))
    {
        Some(name) => Err(SqlError::unsupported(format_args!(
            "a column of one of several tables called \"{name}\", qualified by its schema,"
        ))
        .with_hint("Give the tables aliases.")),
        None => Ok(expander.relations),
    }
}

/// Returns the full name under which a view records the dependency `name`.
pub(super) fn format_dependency_name(name: &TableName) -> String {
    RelationName::new(name.schema.as_deref().unwrap_or(PUBLIC_SCHEMA), &name.name).to_string()
}

/// Qualifies `name`, which is not in the catalog, so that no `WITH` query around a view captures it.
pub(super) fn resolve_builtin_table(
    factor: &mut TableFactor,
    name: &TableName,
    schemas: &[String],
    builtin_catalog: &dyn BuiltinCatalog,
) -> SqlResult<()> {
    let has_table = |schema: &&str| match *schema {
        "system" => SystemTable::find_by_name(&name.name).is_some(),
        "pg_catalog" => name.name.starts_with("pg_"),
        schema => builtin_catalog.find_columns(schema, &name.name).is_some(),
    };
    let schema = match name.schema.as_deref() {
        Some(schema) => Some(schema).filter(|schema| !schema.starts_with(RESOLVED_SCHEMA_PREFIX)),
        None => schemas.iter().map(String::as_str).chain(["pg_catalog"]).find(has_table),
    };
    let schema = schema.ok_or_else(|| build_undefined_table_error(&name.to_string()))?;
    set_table_name(factor, schema, &name.name);
    Ok(())
}

/// Returns the `table` of each `schema.table.column` in `query`.
fn list_qualifiers_with_schema(query: &ast::Statement) -> BTreeSet<String> {
    let mut qualifiers = BTreeSet::new();
    let _ = ast::visit_expressions(query, |expression| {
        if let ast::Expr::CompoundIdentifier(parts) = expression
            && let [_, .., table, _] = &parts[..]
        {
            qualifiers.insert(syntax::normalize_identifier(table));
        }
        std::ops::ControlFlow::<()>::Continue(())
    });
    qualifiers
}

pub(super) struct ViewExpander<'a> {
    pub context: &'a QueryContext,
    pub functions: FunctionScope,
    pub relations: Relations,
    /// The full names of the views and functions whose definitions enclose the current position.
    pub open_views: Vec<String>,
    /// The owner of the innermost materialized view around the current position. Functions and
    /// `security_invoker` views read with its privileges, in place of the session's.
    materialized_owner: Option<Principal>,
    byte_count: usize,
}

impl ViewExpander<'_> {
    /// Makes `factor`, which says `name`, read `relation` with the privileges of `reader`.
    fn resolve_relation(
        &mut self,
        factor: &mut TableFactor,
        name: &TableName,
        relation: &Arc<CatalogTable>,
        columns: Option<ViewColumns>,
        reader: &Principal,
    ) -> SqlResult<()> {
        self.relations.reads.push((relation.clone(), reader.clone()));
        let Some(view) = &relation.view else {
            // Equal references get one schema, so that `GROUP BY` can repeat a subquery.
            let tables = &mut self.relations.tables;
            let equal_index = tables
                .iter()
                .position(|other| Arc::ptr_eq(&other.0, relation) && other.1 == columns);
            let schema = format!("{RESOLVED_SCHEMA_PREFIX}{}", equal_index.unwrap_or(tables.len()));
            set_table_name(factor, &schema, &name.name);
            tables.push((relation.clone(), columns));
            return Ok(());
        };
        let TableFactor::Table { alias, sample: None, .. } = factor else {
            return Err(SqlError::unsupported("TABLESAMPLE of a view"));
        };
        let access = self.context.name_scope.catalog.get_access_control();
        let owner =
            view.has_owner_privileges.then(|| Principal::from_owner(access, relation.owner));
        let read_counts = (self.relations.reads.len(), self.relations.system_reads.len());
        // As in PostgreSQL, the invoker stays the same inside a plain view of another owner.
        let outer_owner = self.materialized_owner.clone();
        let inner_reader =
            owner.as_ref().or(outer_owner.as_ref()).unwrap_or(&self.context.principal);
        if view.materialized_zone.is_some() {
            self.materialized_owner = Some(inner_reader.clone());
        }
        let mut subquery = self.expand_definition(relation, view, inner_reader)?;
        self.materialized_owner = outer_owner;
        if let Some(zone) = &view.materialized_zone {
            set_query_zone(&mut subquery, zone);
        }
        let marker = owner.map(|_| match self.can_read_directly(read_counts) {
            true => FENCE_MARKER,
            false => BARRIER_MARKER,
        });
        let all_names =
            relation.schema.columns.iter().map(|column| column.name.clone()).collect_vec();
        let names = columns.map_or_else(
            || all_names.clone(),
            |columns| columns.into_iter().map(|column| column.0).collect(),
        );
        let subquery = match marker.is_some() || names != all_names {
            true => select_columns(subquery, build_alias(&name.name, &all_names), &names, marker)?,
            false => subquery,
        };
        let mut alias = alias.take().unwrap_or_else(|| build_alias(&name.name, &[]));
        alias.columns.extend(build_alias("", &names).columns.into_iter().skip(alias.columns.len()));
        *factor = build_derived_table(subquery, alias);
        Ok(())
    }

    fn record_system_read(&mut self, name: &TableName, reader: &Principal) {
        if name.schema.as_deref().is_none_or(|schema| schema == "system")
            && let Some(table) = SystemTable::find_by_name(&name.name)
        {
            self.relations.system_reads.push((table, reader.clone()));
        }
    }

    /// Returns whether the session's own role may read all tables after the first `read_count` of
    /// [`Relations::reads`] and the first `system_read_count` of [`Relations::system_reads`].
    fn can_read_directly(&self, (read_count, system_read_count): (usize, usize)) -> bool {
        let QueryContext { principal, newest_catalog, .. } = self.context;
        let access = newest_catalog.get_access_control();
        let can_read_table = |(table, _): &(Arc<CatalogTable>, _)| {
            newest_catalog.find_relation(&table.name).is_some_and(|newest| {
                newest.privilege_id == table.privilege_id
                    && principal.has_privilege(access, newest, Privilege::Select)
                    && (newest.is_temporary()
                        || principal.has_schema_privilege(
                            access,
                            newest.schema_id,
                            SchemaPrivilege::Usage,
                        ))
            })
        };
        let Relations { reads, system_reads, .. } = &self.relations;
        principal.is_superuser(access)
            || reads[read_count..].iter().all(can_read_table)
                && system_reads[system_read_count..].iter().all(|(table, _)| table.is_public())
    }

    /// Resolves the tables in `query`, the body of `function`, as those of a query of the invoker.
    ///
    /// Below a view with its owner's privileges, the search path and the temporary tables of the reader
    /// must not choose a table, because its rows can decide what the view shows.
    pub(super) fn resolve_body_tables(
        &mut self,
        function: &CatalogTable,
        query: &mut ast::Query,
    ) -> SqlResult<()> {
        let (QueryContext { name_scope, principal, .. }, owner) =
            (self.context, self.materialized_owner.clone());
        let principal = owner.as_ref().unwrap_or(principal);
        let catalog = &name_scope.catalog;
        let enclosing_views = (self.open_views.iter())
            .filter_map(|name| catalog.find_relation(name).filter(|entry| !entry.is_function()))
            .filter_map(|relation| relation.view.as_ref())
            .collect_vec();
        let is_in_owner_view = enclosing_views.iter().any(|view| view.has_owner_privileges);
        visit_table_references(query, |factor, name| {
            let relation = name_scope.find_relation(&name);
            let is_independent_of_session = match name.schema {
                Some(_) => {
                    relation.is_none_or(|relation| !relation.is_temporary())
                        || function.is_temporary()
                }
                None => {
                    let expected = [function.sql_name.schema.as_str(), PUBLIC_SCHEMA]
                        .iter()
                        .find_map(|schema| catalog.find_relation_in(schema, &name.name));
                    // No search path replaces a table of `pg_catalog` by another built-in one.
                    expected.map(|table| &table.name) == relation.map(|table| &table.name)
                        && (relation.is_some() || name.name.starts_with("pg_"))
                }
            };
            if is_in_owner_view && !is_independent_of_session {
                return Err(SqlError::unsupported(format_args!(
                    "a view of the function {}, whose table \"{name}\" depends on the session,",
                    function.name
                ))
                .with_hint("Qualify the table with its schema in the body of the function."));
            }
            let Some(relation) = relation else {
                self.record_system_read(&name, principal);
                let schemas = &name_scope.search_path.schemas;
                return resolve_builtin_table(factor, &name, schemas, name_scope.builtin_catalog);
            };
            if !enclosing_views.is_empty()
                && catalog.find_retired_relation(&relation.name).is_some()
            {
                return Err(SqlError::unsupported("a view of a table in system.recycle_bin"));
            }
            // The reader of a materialized view needs no `USAGE` on the schemas below it.
            self.relations.body_relations.extend(owner.is_none().then(|| relation.clone()));
            self.resolve_relation(factor, &name, relation, None, principal)
        })
    }

    /// Adds `relation`, whose definition is `text`, to [`Self::open_views`].
    pub(super) fn enter_definition(
        &mut self,
        relation: &Arc<CatalogTable>,
        text: &str,
    ) -> SqlResult<()> {
        if self.open_views.contains(&relation.name) {
            if relation.is_function() {
                return Err(SqlError::unsupported(format_args!(
                    "the recursive function {}",
                    relation.name
                )));
            }
            let message = format!("infinite recursion detected in view \"{}\"", relation.name);
            return Err(SqlError::new(SqlState::INVALID_OBJECT_DEFINITION, message));
        }
        self.byte_count += text.len();
        check_complexity(self.byte_count, MAX_VIEW_BYTES, "bytes of view definitions")?;
        check_complexity(self.open_views.len() + 1, MAX_VIEW_DEPTH, "nested views")?;
        self.relations.views.push(relation.clone());
        self.open_views.push(relation.name.clone());
        Ok(())
    }

    fn expand_definition(
        &mut self,
        relation: &Arc<CatalogTable>,
        view: &CatalogView,
        reader: &Principal,
    ) -> SqlResult<Box<ast::Query>> {
        self.enter_definition(relation, &view.query.text)?;
        let mut query = self.resolve_definition(view, reader, false)?;
        let column_count = Some(relation.definition.columns.len());
        if may_show_added_columns(&view.query.text) && self.count_columns(&query) != column_count {
            let earlier_query = self.resolve_definition(view, reader, true)?;
            if self.count_columns(&earlier_query) == column_count {
                query = earlier_query;
            }
        }
        self.open_views.pop();
        Ok(query)
    }

    fn resolve_definition(
        &mut self,
        view: &CatalogView,
        reader: &Principal,
        hides_added_columns: bool,
    ) -> SqlResult<Box<ast::Query>> {
        let mut query = parser::parse_query(&view.query.text)?;
        self.resolve_calls(&mut *query, Some(view))?;
        let catalog = &self.context.name_scope.catalog;
        visit_table_references(&mut query, |factor, name| {
            let full_name = format_dependency_name(&name);
            let Some(known_names) = view.query.dependencies.get(&full_name) else {
                self.record_system_read(&name, reader);
                resolve_builtin_table(factor, &name, &[], self.context.name_scope.builtin_catalog)?;
                return if hides_added_columns {
                    hide_added_columns(factor, &name)
                } else {
                    Ok(())
                };
            };
            let source = view.find_source(&full_name);
            let table =
                source.as_ref().and_then(|source| catalog.find_relation(&source.relation_name));
            let (source, table) =
                source.zip(table).ok_or_else(|| build_undefined_table_error(&full_name))?;
            let indices = source
                .column_names
                .iter()
                .map(|name| table.schema.find_column_by_name(name.as_ref()?));
            // `ADD PRIMARY KEY` removes the hidden key, which no wildcard has included.
            let is_removed_key = |(name, index): &(String, Option<usize>)| {
                index.is_none() && name == HIDDEN_KEY_NAME
            };
            let columns = known_names
                .iter()
                .cloned()
                .zip(indices)
                .filter(|column| !is_removed_key(column))
                .collect();
            self.resolve_relation(factor, &name, table, Some(columns), reader)
        })?;
        Ok(query)
    }
}

/// Returns `SELECT names FROM (subquery) AS alias`.
///
/// With a `marker`, an outer condition that can fail sees only the rows of the view, so its error
/// cannot tell anything about another row.
fn select_columns(
    subquery: Box<ast::Query>,
    alias: ast::TableAlias,
    names: &[String],
    marker: Option<&str>,
) -> SqlResult<Box<ast::Query>> {
    let columns = names.iter().map(|name| syntax::build_column_reference(&alias.name.value, name));
    let projection = syntax::build_projection(columns);
    let from = vec![ast::TableWithJoins {
        relation: build_derived_table(subquery, alias),
        joins: Vec::new(),
    }];
    let mut query = syntax::build_query(projection, from, None)?;
    if let Some(marker) = marker {
        query.limit_clause =
            parser::parse_query(&format!("SELECT 1 OFFSET \"{marker}\""))?.limit_clause;
    }
    Ok(query)
}

pub(super) fn build_alias(name: &str, column_names: &[String]) -> ast::TableAlias {
    let build_column = |name: &String| ast::TableAliasColumnDef {
        name: Ident::with_quote('"', name),
        data_type: None,
    };
    ast::TableAlias {
        explicit: true,
        name: Ident::with_quote('"', name),
        columns: column_names.iter().map(build_column).collect(),
        at: None,
    }
}

pub(super) fn build_derived_table(
    subquery: Box<ast::Query>,
    alias: ast::TableAlias,
) -> TableFactor {
    TableFactor::Derived { lateral: false, subquery, alias: Some(alias), sample: None }
}
