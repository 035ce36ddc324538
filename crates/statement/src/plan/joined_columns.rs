//! The columns of the other tables of `UPDATE ... FROM` and `DELETE ... USING` in `RETURNING`.
//!
//! The statement's query reads them, and they are appended to each returned row.

use std::collections::HashSet;
use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    self, Expr, SelectItem, SelectItemQualifiedWildcardKind, TableFactor, VisitMut, VisitorMut,
};
use rumordb_types::{SqlError, SqlResult};

use super::key::TableScope;
use crate::parser::syntax;
use crate::plan::NameScope;
use crate::values::list_visible_columns;

/// Returns the name of the appended column with `index`.
pub(super) fn format_joined_name(index: usize) -> String {
    format!("joined column {index}")
}

/// Makes `items` refer to appended columns instead of those of `tables`, and returns the latter.
pub(super) fn extract_joined_columns(
    items: &mut Vec<SelectItem>,
    scope: &TableScope,
    tables: &[ast::TableWithJoins],
    name_scope: &NameScope,
) -> SqlResult<Vec<Expr>> {
    let mut extractor =
        Extractor { scope, columns: Vec::new(), query_depth: 0, argument_names: HashSet::new() };
    for item in std::mem::take(items) {
        items.extend(expand_item(item, scope, tables, name_scope)?);
        rumordb_sql::check_result_width(items.len())?;
    }
    let _ = items.visit(&mut extractor);
    Ok(extractor.columns)
}

/// Returns `item` without a wildcard, and with an alias if it is named after a column.
fn expand_item(
    item: SelectItem,
    scope: &TableScope,
    tables: &[ast::TableWithJoins],
    name_scope: &NameScope,
) -> SqlResult<Vec<SelectItem>> {
    let qualifier = match item {
        SelectItem::Wildcard(_) => None,
        SelectItem::QualifiedWildcard(SelectItemQualifiedWildcardKind::ObjectName(name), _) => {
            syntax::normalize_object_name(&name).pop()
        }
        SelectItem::UnnamedExpr(expression) => return Ok(vec![add_alias(expression)]),
        other => return Ok(vec![other]),
    };
    let list_items = |scope: &TableScope| {
        let is_selected = qualifier.as_ref().is_none_or(|name| *name == scope.alias);
        let columns = list_visible_columns(&scope.table.schema).into_iter().filter(|_| is_selected);
        let names = columns.map(|index| &scope.table.schema.columns[index].name);
        names
            .map(|name| add_alias(syntax::build_column_reference(&scope.alias, name)))
            .collect::<Vec<_>>()
    };
    let mut items = list_items(scope);
    for table in tables.iter().filter(|_| qualifier.as_ref() != Some(&scope.alias)) {
        if !table.joins.is_empty()
            || !matches!(table.relation, TableFactor::Table { args: None, .. })
        {
            return Err(SqlError::unsupported("RETURNING * of a join or a subquery"));
        }
        items.extend(list_items(&TableScope::resolve_from_clause(
            name_scope,
            std::slice::from_ref(table),
        )?));
    }
    match qualifier.filter(|_| items.is_empty()) {
        Some(name) => Err(super::build_undefined_table_error(&name)),
        None => Ok(items),
    }
}

fn add_alias(expr: Expr) -> SelectItem {
    SelectItem::ExprWithAlias {
        alias: ast::Ident::with_quote('"', rumordb_sql::derive_column_name(&expr)),
        expr,
    }
}

struct Extractor<'a> {
    scope: &'a TableScope,
    columns: Vec<Expr>,
    query_depth: usize,
    /// The addresses of the names of arguments, which the parser stores as identifiers.
    argument_names: HashSet<*const Expr>,
}

impl VisitorMut for Extractor<'_> {
    type Break = ();

    fn pre_visit_query(&mut self, _query: &mut ast::Query) -> ControlFlow<()> {
        self.query_depth += 1;
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, _query: &mut ast::Query) -> ControlFlow<()> {
        self.query_depth -= 1;
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, expression: &mut Expr) -> ControlFlow<()> {
        self.argument_names.extend(syntax::list_argument_names(expression).map(std::ptr::from_ref));
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, expression: &mut Expr) -> ControlFlow<()> {
        let is_column = match &*expression {
            Expr::Identifier(name) => {
                !rumordb_sql::is_keyword_function(name)
                    && !self.argument_names.contains(&std::ptr::from_ref(expression))
            }
            other => matches!(other, Expr::CompoundIdentifier(_)),
        };
        if !is_column || self.query_depth > 0 {
            return ControlFlow::Continue(());
        }
        if self.scope.match_column(expression).is_none() {
            let name = format_joined_name(self.columns.len());
            let reference = syntax::build_column_reference(&self.scope.alias, &name);
            self.columns.push(std::mem::replace(expression, reference));
        } else if matches!(expression, Expr::Identifier(_)) {
            // The query fails if another table has a column of this name too.
            self.columns.push(expression.clone());
        }
        ControlFlow::Continue(())
    }
}
