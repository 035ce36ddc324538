//! The columns of a written table that `RETURNING` reads through a subquery, a view, a function or a self-join.

use std::collections::HashSet;
use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{self, SelectItem, TableFactor};
use rumordb_catalog::CatalogTable;

use super::NameScope;
use super::key::TableScope;
use crate::parser::syntax;
use crate::values::list_visible_columns;

/// Returns the columns of the table of `scope` that `node` may read through a `FROM` item of its own.
pub(super) fn list_indirect_columns(
    scope: &TableScope,
    node: &impl ast::Visit,
    name_scope: &NameScope,
) -> Vec<usize> {
    let has_call = name_scope.calls_table_function(node);
    let mut search = ReferenceSearch {
        scope,
        name_scope,
        has_reference: has_call,
        has_unnamed_columns: has_call,
    };
    let _ = node.visit(&mut search);
    let is_named = |column: usize| {
        syntax::contains_expression(node, |part| {
            syntax::match_column_reference(part)
                .is_some_and(|(_, name)| name == scope.table.schema.columns[column].name)
        })
    };
    let mut columns = list_visible_columns(&scope.table.schema);
    columns
        .retain(|&column| search.has_reference && (search.has_unnamed_columns || is_named(column)));
    columns
}

struct ReferenceSearch<'a> {
    scope: &'a TableScope,
    name_scope: &'a NameScope,
    /// Whether a `FROM` item is the table of `scope`, or a view of it.
    has_reference: bool,
    /// Whether a view, a list of column aliases or a wildcard can read a column without its name.
    has_unnamed_columns: bool,
}

impl ReferenceSearch<'_> {
    /// Returns whether `relation` is the table of the scope, or a view that may read it at any depth.
    fn depends_on_table(&self, relation: &CatalogTable) -> bool {
        let (mut pending, mut names) = (vec![relation.name.clone()], HashSet::new());
        while let Some(name) = pending.pop() {
            let source = self.name_scope.catalog.find_relation(&name);
            // The tables in the body of a function are unknown until it is called.
            if source.is_some_and(|source| source.is_function()) {
                return true;
            }
            if names.insert(name)
                && let Some(view) = source.and_then(|source| source.view.as_ref())
            {
                pending.extend(view.list_source_names());
            }
        }
        names.contains(&self.scope.table.name)
    }
}

impl ast::Visitor for ReferenceSearch<'_> {
    type Break = ();

    fn pre_visit_table_factor(&mut self, factor: &TableFactor) -> ControlFlow<()> {
        if let TableFactor::Table { name, alias, args: None, .. } = factor
            && let Ok(name) = syntax::get_table_name(name)
            && let Some(relation) = self.name_scope.find_relation(&name)
            && self.depends_on_table(relation)
        {
            self.has_reference = true;
            self.has_unnamed_columns |= relation.view.is_some()
                || alias.as_ref().is_some_and(|alias| !alias.columns.is_empty());
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_select(&mut self, select: &ast::Select) -> ControlFlow<()> {
        self.has_unnamed_columns |= select.projection.iter().any(|item| {
            matches!(item, SelectItem::Wildcard(_) | SelectItem::QualifiedWildcard(..))
        });
        ControlFlow::Continue(())
    }
}
