//! Resolves the calls of [functions in the language SQL](crate::session::functions).
//!
//! A call in a view, a body or a default means the function that it has meant at their creation, so no
//! session can replace it. As in PostgreSQL, a body finds its tables when it is called, with the search
//! path and the privileges of the session.

use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::sync::Arc;

use datafusion::sql::sqlparser::ast::{self, TableFactor, VisitMut, VisitorMut};
use itertools::Itertools;
use rumordb_catalog::{CatalogTable, CatalogView, FUNCTION_NAME_SUFFIX};
use rumordb_sql::{
    FunctionBody, FunctionParameter, PgType, SqlFunction, is_resolved, mark_as_resolved,
};
use rumordb_types::{SqlError, SqlResult, SqlState};

use super::QueryContext;
use super::views::{Relations, ViewExpander};
use crate::parser::syntax::{self, TableName};
use crate::parser::{parse_function, parse_statement_of_query};
use crate::plan::NameScope;
use crate::plan::names::TEMPORARY_SCHEMA_ALIAS;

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

impl QueryContext {
    /// Fails if a call of `name` with the parameter types of `function` would run a built-in function,
    /// or one with string literals for its parameters of character types, which PostgreSQL would prefer for those.
    pub(crate) fn refuse_builtin_signature(
        &self,
        name: &str,
        function: &SqlFunction,
    ) -> SqlResult<()> {
        let format_argument =
            |parameter: &FunctionParameter| match PgType::find_by_oid(parameter.type_oid) {
                Some((found, is_array)) => {
                    format!("NULL::{}{}", found.name, if is_array { "[]" } else { "" })
                }
                None => "NULL".to_owned(),
            };
        let arguments = function.parameters.iter().map(format_argument).collect_vec();
        let remove_character_type =
            |(argument, parameter): (&String, &FunctionParameter)| match PgType::find_by_oid(
                parameter.type_oid,
            ) {
                Some((found, false)) if found.category == 'S' => "NULL".to_owned(),
                _ => argument.clone(),
            };
        let literals =
            arguments.iter().zip(&function.parameters).map(remove_character_type).collect_vec();
        let required_count =
            function.parameters.iter().filter(|known| known.default.is_none()).count();
        let clause = if matches!(function.body, FunctionBody::Table(..)) { "* FROM " } else { "" };
        let lists = (required_count..=arguments.len())
            .flat_map(|count| [&arguments, &literals].map(|list| list[..count].join(", ")));
        for list in lists.dedup() {
            let call = format!("SELECT {clause}{}({list})", syntax::quote_name(name));
            let call = parse_statement_of_query(&call)?;
            if self.plan_query_once(&call, &[], Vec::new(), FunctionScope::Builtin).is_ok() {
                let feature = format!(
                    "a function {name} whose arguments a built-in function of that name accepts"
                );
                return Err(SqlError::unsupported(feature).with_hint("Choose another name."));
            }
        }
        Ok(())
    }
}

/// Passes the name in each call to a closure.
struct CallVisitor<F>(F);

impl<F: FnMut(&mut ast::ObjectName)> VisitorMut for CallVisitor<F> {
    type Break = ();

    fn pre_visit_expr(&mut self, expression: &mut ast::Expr) -> ControlFlow<()> {
        if let ast::Expr::Function(call) = expression {
            self.0(&mut call.name);
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_table_factor(&mut self, factor: &mut TableFactor) -> ControlFlow<()> {
        if let TableFactor::Table { name, args: Some(_), .. } | TableFactor::Function { name, .. } =
            factor
        {
            self.0(name);
        }
        ControlFlow::Continue(())
    }
}

/// A statement or a definition, before its views are expanded.
pub(crate) trait Caller {
    /// Passes the name in each call to `visit_name`.
    fn visit_calls(&mut self, visit_name: impl FnMut(&mut ast::ObjectName));

    /// Returns the called names by their text.
    fn list_called_names(&mut self) -> BTreeMap<String, TableName> {
        let mut names = BTreeMap::new();
        self.visit_calls(|name| {
            names.extend(syntax::get_table_name(name).map(|parsed| (name.to_string(), parsed)))
        });
        names
    }
}

impl Caller for ast::Statement {
    fn visit_calls(&mut self, visit_name: impl FnMut(&mut ast::ObjectName)) {
        let _ = self.visit(&mut CallVisitor(visit_name));
    }
}

impl Caller for ast::Query {
    fn visit_calls(&mut self, visit_name: impl FnMut(&mut ast::ObjectName)) {
        let _ = self.visit(&mut CallVisitor(visit_name));
    }
}

impl Caller for SqlFunction {
    fn visit_calls(&mut self, visit_name: impl FnMut(&mut ast::ObjectName)) {
        let mut visitor = CallVisitor(visit_name);
        for parameter in &mut self.parameters {
            let _ = parameter.default.visit(&mut visitor);
        }
        let _ = match &mut self.body {
            FunctionBody::Scalar(expression, _) => expression.visit(&mut visitor),
            FunctionBody::Table(query, _) => query.visit(&mut visitor),
        };
    }
}

impl NameScope {
    /// Returns the catalog entry of the function `name`. Only a qualified name finds a temporary one.
    pub(crate) fn find_function(&self, name: &TableName) -> Option<&Arc<CatalogTable>> {
        let entry_name = format!("{}{FUNCTION_NAME_SUFFIX}", name.name);
        self.list_candidate_schemas(name)
            .filter_map(|schema| self.catalog.find_relation_in(schema, &entry_name))
            .find(|entry| entry.is_function() && (name.schema.is_some() || !entry.is_temporary()))
    }

    /// Returns whether a `FROM` item in `node` may call a function of the catalog, which can read any table.
    pub(crate) fn calls_table_function(&self, node: &impl ast::Visit) -> bool {
        struct CallSearch<'a>(&'a NameScope);
        impl ast::Visitor for CallSearch<'_> {
            type Break = ();

            fn pre_visit_table_factor(&mut self, factor: &TableFactor) -> ControlFlow<()> {
                match factor {
                    TableFactor::Table { name, args: Some(_), .. }
                    | TableFactor::Function { name, .. }
                        if syntax::get_table_name(name)
                            .is_ok_and(|name| self.0.find_function(&name).is_some()) =>
                    {
                        ControlFlow::Break(())
                    }
                    _ => ControlFlow::Continue(()),
                }
            }
        }
        node.visit(&mut CallSearch(self)).is_break()
    }

    /// Returns the function that `name` has meant at the creation of `view`, which can be a function too.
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
                && match name.schema.as_deref() {
                    None => !source.is_temporary(),
                    Some(TEMPORARY_SCHEMA_ALIAS) => source.is_temporary(),
                    Some(schema) => schema == source.sql_name.schema,
                }
        });
        functions.by_ref().at_most_one().map_err(|_| build_ambiguity_error(name))
    }
}

impl Relations {
    /// Returns the function to which the call with `name` is resolved. An equal name in another
    /// definition of the same query does not count.
    pub(super) fn find_function(&self, name: &ast::ObjectName) -> Option<&SqlFunction> {
        let name = Some(name).filter(|name| is_resolved(name))?;
        Some(&self.functions.get(&name.to_string())?.1)
    }
}

impl ViewExpander<'_> {
    /// Resolves the calls in `caller`, and returns the entries of their functions. `view` holds `caller`,
    /// unless that is the session's own statement.
    pub(super) fn resolve_calls(
        &mut self,
        caller: &mut impl Caller,
        view: Option<&CatalogView>,
    ) -> SqlResult<Vec<Arc<CatalogTable>>> {
        if self.functions == FunctionScope::Builtin {
            return Ok(Vec::new());
        }
        let (name_scope, mut entries) = (&self.context.name_scope, BTreeMap::new());
        for (text, name) in caller.list_called_names() {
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
            self.resolve_calls(&mut function, entry.view.as_ref())?;
            if let FunctionBody::Table(query, _) = &mut function.body {
                self.resolve_body_tables(entry, query)?;
            }
            self.open_views.pop();
            let previous = self.relations.functions.insert(text.clone(), (entry.clone(), function));
            if previous.is_some_and(|previous| previous.0.name != entry.name) {
                return Err(build_ambiguity_error(&name));
            }
            entries.insert(text, entry.clone());
        }
        caller.visit_calls(|name| {
            // The name itself must stay, because the binder tries the built-in function first.
            if entries.contains_key(&name.to_string()) {
                mark_as_resolved(name);
            }
        });
        Ok(entries.into_values().collect())
    }
}

fn build_ambiguity_error(name: &TableName) -> SqlError {
    SqlError::unsupported(format_args!("a query with several functions called \"{name}\""))
        .with_hint("Qualify each call with its schema.")
}
