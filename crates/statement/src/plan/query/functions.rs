//! Resolves the calls of [functions in the language SQL](crate::session::functions).
//!
//! As in PostgreSQL, a body finds its tables and functions when it is called, with the search path and
//! the privileges of the session. Only the call itself is fixed in a view.

use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::sync::Arc;

use datafusion::sql::sqlparser::ast::{self, TableFactor, Visit, Visitor};
use itertools::Itertools;
use rumordb_catalog::{CatalogTable, CatalogView, FUNCTION_NAME_SUFFIX};
use rumordb_sql::FunctionBody;
use rumordb_types::{SqlError, SqlResult, SqlState};

use super::views::ViewExpander;
use crate::parser::parse_function;
use crate::parser::syntax::{self, TableName};
use crate::plan::NameScope;

/// The functions that a call can mean.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum FunctionScope {
    Builtin,
    All,
}

/// Runs `plan_query` with the functions of the catalog only if it fails without them. So no role's
/// function can make a query fail that calls a built-in one of the same name.
pub(super) fn retry_with_functions<T>(
    plan_query: impl Fn(FunctionScope) -> SqlResult<T>,
) -> SqlResult<T> {
    plan_query(FunctionScope::Builtin).or_else(|error| match error.state {
        SqlState::UNDEFINED_FUNCTION | SqlState::FEATURE_NOT_SUPPORTED => {
            plan_query(FunctionScope::All)
        }
        _ => Err(error),
    })
}

/// The names of the functions that a syntax tree calls, by their text.
#[derive(Default)]
struct CalledNames(BTreeMap<String, TableName>);

impl CalledNames {
    fn add_name(&mut self, name: &ast::ObjectName) {
        self.0.extend(syntax::get_table_name(name).map(|parsed| (name.to_string(), parsed)));
    }
}

impl Visitor for CalledNames {
    type Break = ();

    fn pre_visit_expr(&mut self, expression: &ast::Expr) -> ControlFlow<()> {
        if let ast::Expr::Function(call) = expression {
            self.add_name(&call.name);
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_table_factor(&mut self, factor: &TableFactor) -> ControlFlow<()> {
        if let TableFactor::Table { name, args: Some(_), .. } | TableFactor::Function { name, .. } =
            factor
        {
            self.add_name(name);
        }
        ControlFlow::Continue(())
    }
}

/// Returns the calls in `node`. Views that are expanded later have their own.
fn list_called_names(node: &impl Visit) -> BTreeMap<String, TableName> {
    let mut names = CalledNames::default();
    let _ = node.visit(&mut names);
    names.0
}

impl NameScope {
    /// Returns the catalog entry of the function `name`.
    pub(crate) fn find_function(&self, name: &TableName) -> Option<&Arc<CatalogTable>> {
        let name =
            TableName { name: format!("{}{FUNCTION_NAME_SUFFIX}", name.name), ..name.clone() };
        self.find_relation(&name).filter(|relation| relation.is_function())
    }

    /// Returns the function that `name` has meant at the creation of `view`.
    fn find_view_function(
        &self,
        view: &CatalogView,
        name: &TableName,
    ) -> SqlResult<Option<&Arc<CatalogTable>>> {
        let sources =
            view.list_source_names().filter_map(|source| self.catalog.find_relation(&source));
        let mut functions = sources.filter(|source| {
            source.is_function()
                && source.sql_name.name.strip_suffix(FUNCTION_NAME_SUFFIX) == Some(&name.name)
                && name.schema.as_ref().is_none_or(|schema| *schema == source.sql_name.schema)
        });
        functions.by_ref().at_most_one().map_err(|_| build_ambiguity_error(name))
    }
}

impl ViewExpander<'_> {
    /// Resolves the functions that `node` calls, and returns their entries. It is the query of `view`, if any.
    pub(super) fn resolve_calls(
        &mut self,
        node: &impl Visit,
        view: Option<&CatalogView>,
    ) -> SqlResult<Vec<Arc<CatalogTable>>> {
        match self.functions {
            FunctionScope::Builtin => Ok(Vec::new()),
            FunctionScope::All => self.resolve_functions(list_called_names(node), view),
        }
    }

    fn resolve_functions(
        &mut self,
        names: BTreeMap<String, TableName>,
        view: Option<&CatalogView>,
    ) -> SqlResult<Vec<Arc<CatalogTable>>> {
        let (name_scope, mut entries) = (&self.context.name_scope, Vec::new());
        for (text, name) in names {
            let entry = match view {
                Some(view) => name_scope.find_view_function(view, &name)?,
                None => name_scope.find_function(&name),
            };
            let Some((entry, definition)) =
                entry.and_then(|entry| Some((entry, entry.find_function_text()?)))
            else {
                continue;
            };
            self.enter_definition(entry, definition)?;
            let mut function = parse_function(definition)?.1;
            let mut inner_names = BTreeMap::new();
            for default in function.parameters.iter().filter_map(|known| known.default.as_ref()) {
                inner_names.extend(list_called_names(default));
            }
            match &mut function.body {
                FunctionBody::Scalar(expression, _) => {
                    inner_names.extend(list_called_names(expression))
                }
                FunctionBody::Table(query, _) => {
                    inner_names.extend(list_called_names(query));
                    self.resolve_body_tables(query)?;
                }
            }
            let inner_entries = self.resolve_functions(inner_names, None)?;
            self.relations.body_relations.extend(inner_entries);
            self.open_views.pop();
            let previous = self.relations.functions.insert(text, (entry.clone(), function));
            if previous.is_some_and(|previous| previous.0.name != entry.name) {
                return Err(build_ambiguity_error(&name));
            }
            entries.push(entry.clone());
        }
        Ok(entries)
    }
}

fn build_ambiguity_error(name: &TableName) -> SqlError {
    SqlError::unsupported(format_args!("a query with several functions called \"{name}\""))
        .with_hint("Qualify each call with its schema.")
}
