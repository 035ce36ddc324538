//! Converts the query of a view to the text that the catalog stores, and to the text that tools see.

use datafusion::sql::sqlparser::ast::{SelectItem, SetExpr, TableFactor, TableWithJoins};
use itertools::Itertools;
use rumordb_catalog::{CatalogView, ColumnSpecification, PUBLIC_SCHEMA};
use rumordb_sql::{derive_column_name, quote_identifier};
use rumordb_types::SqlResult;

use super::table_references::{set_table_name, visit_table_references};
use super::views::{
    build_alias, build_derived_table, format_dependency_name, resolve_builtin_table,
};
use crate::parser;
use crate::parser::syntax::{self, TableName, quote_name};
use crate::plan::NameScope;
use crate::plan::ddl::HIDDEN_KEY_NAME;
use crate::values::{find_visible_column, list_visible_columns};

impl NameScope {
    /// Returns the query `text` with a schema before each table and view outside `public`.
    pub(crate) fn qualify_table_names(&self, text: &str) -> SqlResult<String> {
        rewrite_table_references(text, |factor, name| {
            let Some(relation) = self.find_relation(&name) else {
                return resolve_builtin_table(
                    factor,
                    &name,
                    &self.search_path.schemas,
                    self.builtin_catalog,
                );
            };
            if relation.sql_name.schema != PUBLIC_SCHEMA {
                set_table_name(factor, &relation.sql_name.schema, &name.name);
            }
            Ok(())
        })
    }

    /// Returns a query that has the meaning of `view`, with its `columns`, in this scope.
    pub fn format_view_query(
        &self,
        view: &CatalogView,
        columns: &[ColumnSpecification],
    ) -> SqlResult<String> {
        let text = parser::restore_marked_clauses(&self.format_view_sources(view)?);
        Ok(if has_other_names(view, columns)? {
            rename_query_columns(&text, columns)
        } else {
            text
        })
    }

    fn format_view_sources(&self, view: &CatalogView) -> SqlResult<String> {
        rewrite_table_references(&view.query.text, |factor, name| {
            let full_name = format_dependency_name(&name);
            let Some(source) = view.find_source(&full_name) else { return Ok(()) };
            let Some(table) = self.catalog.find_relation(&source.relation_name) else {
                return Ok(());
            };
            let TableFactor::Table { alias, .. } = factor else { return Ok(()) };
            let columns = view.query.dependencies[&full_name].iter().zip(&source.column_names);
            let columns = columns.filter_map(|(known, current)| Some((known, current.as_ref()?)));
            let columns = columns
                .filter(|(_, current)| find_visible_column(&table.schema, current).is_ok())
                .collect_vec();
            if columns.len() < list_visible_columns(&table.schema).len()
                || columns.iter().any(|(known, current)| known != current)
            {
                let items = columns
                    .iter()
                    .map(|(known, current)| {
                        format!("{} AS {}", quote_name(current), quote_name(known))
                    })
                    .join(", ");
                let subquery = parser::parse_query(&format!(
                    "SELECT {items} FROM {}",
                    syntax::quote_relation_name(&table.sql_name)
                ))?;
                *factor = build_derived_table(
                    subquery,
                    alias.take().unwrap_or_else(|| build_alias(&name.name, &[])),
                );
            } else if self.find_relation(&name).is_none_or(|found| found.name != table.name) {
                if table.sql_name.name != name.name {
                    alias.get_or_insert_with(|| build_alias(&name.name, &[]));
                }
                set_table_name(factor, &table.sql_name.schema, &table.sql_name.name);
            }
            Ok(())
        })
    }
}

/// Returns the query `text` with the names of `columns`.
pub fn rename_query_columns(text: &str, columns: &[ColumnSpecification]) -> String {
    let names = columns.iter().map(|column| quote_identifier(&column.name)).join(", ");
    format!("SELECT {names} FROM ({text}) AS renamed ({names})")
}

/// Returns whether the query of `view` lacks the names of `columns`. Earlier releases stored the
/// column list of a view only in those.
fn has_other_names(view: &CatalogView, columns: &[ColumnSpecification]) -> SqlResult<bool> {
    let mut body = parser::parse_query(&view.query.text)?.body;
    let select = loop {
        body = match *body {
            SetExpr::Select(select) => break select,
            SetExpr::Query(query) => query.body,
            SetExpr::SetOperation { left, .. } => left,
            _ => {
                return Ok(columns
                    .iter()
                    .zip(1..)
                    .any(|(column, number)| column.name != format!("column{number}")));
            }
        };
    };
    let wildcard_names = find_wildcard_names(view, &select.from);
    let mut names = Vec::new();
    for item in &select.projection {
        match (item, wildcard_names) {
            (SelectItem::UnnamedExpr(expression), _) => names.push(derive_column_name(expression)),
            (SelectItem::ExprWithAlias { alias, .. }, _) => {
                names.push(syntax::normalize_identifier(alias))
            }
            (_, Some(wildcard_names)) => {
                names.extend(wildcard_names.iter().filter(|name| *name != HIDDEN_KEY_NAME).cloned())
            }
            // Only binding the query would tell the names. Renaming is right for any.
            (_, None) => return Ok(true),
        }
    }
    Ok(!columns.iter().map(|column| &column.name).eq(&names))
}

/// Returns the column names of `from`, with the hidden key, if it is just one dependency of `view`.
fn find_wildcard_names<'a>(view: &'a CatalogView, from: &[TableWithJoins]) -> Option<&'a [String]> {
    let [TableWithJoins { relation: TableFactor::Table { name, alias, args: None, .. }, joins }] =
        from
    else {
        return None;
    };
    let names = view
        .query
        .dependencies
        .get(&format_dependency_name(&syntax::get_table_name(name).ok()?))?;
    let is_plain = joins.is_empty() && alias.as_ref().is_none_or(|alias| alias.columns.is_empty());
    is_plain.then_some(names)
}

fn rewrite_table_references(
    text: &str,
    rewrite_table: impl FnMut(&mut TableFactor, TableName) -> SqlResult<()>,
) -> SqlResult<String> {
    let original = parser::parse_query(text)?;
    let mut query = original.clone();
    visit_table_references(&mut query, rewrite_table)?;
    if query == original {
        Ok(text.to_owned())
    } else {
        syntax::format_node(&query, parser::parse_query)
    }
}
