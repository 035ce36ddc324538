//! Finds the references to tables and views in a query.

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{self, Ident, TableFactor, VisitMut, VisitorMut};
use rumordb_types::{SqlError, SqlResult};

use crate::parser::syntax::{self, TableName};

/// Passes each `FROM` item of `node` that names anything but a `WITH` query to `visit_table`.
pub(super) fn visit_table_references(
    node: &mut impl VisitMut,
    visit_table: impl FnMut(&mut TableFactor, TableName) -> SqlResult<()>,
) -> SqlResult<()> {
    node.visit(&mut TableVisitor { visit_table, scopes: Vec::new() })
        .break_value()
        .map_or(Ok(()), Err)
}

/// Makes `factor` name the table `schema.table`.
pub(super) fn set_table_name(factor: &mut TableFactor, schema: &str, table: &str) {
    if let TableFactor::Table { name, .. } = factor {
        *name = [schema, table].map(|part| Ident::with_quote('"', part)).to_vec().into();
        rumordb_sql::mark_as_resolved(name);
    }
}

struct TableVisitor<F> {
    visit_table: F,
    /// One for each enclosing query.
    scopes: Vec<QueryScope>,
}

#[derive(Default)]
struct QueryScope {
    /// The `WITH` queries that are visible at the current position.
    names: Vec<String>,
    /// The expanded `WITH` clause, while the rest of its query is visited.
    with: Option<ast::With>,
}

impl<F: FnMut(&mut TableFactor, TableName) -> SqlResult<()>> VisitorMut for TableVisitor<F> {
    type Break = SqlError;

    fn pre_visit_query(&mut self, query: &mut ast::Query) -> ControlFlow<SqlError> {
        let (level, mut with) = (self.scopes.len(), query.with.take());
        self.scopes.push(QueryScope::default());
        if let Some(ast::With { recursive, cte_tables, .. }) = &mut with {
            let get_name = |table: &ast::Cte| syntax::normalize_identifier(&table.alias.name);
            self.scopes[level].names.extend(cte_tables.iter().filter(|_| *recursive).map(get_name));
            for table in cte_tables {
                table.query.visit(self)?;
                self.scopes[level].names.push(get_name(table));
            }
        }
        self.scopes[level].with = with;
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, query: &mut ast::Query) -> ControlFlow<SqlError> {
        query.with = self.scopes.pop().and_then(|scope| scope.with);
        ControlFlow::Continue(())
    }

    fn post_visit_table_factor(&mut self, factor: &mut TableFactor) -> ControlFlow<SqlError> {
        let TableFactor::Table { name, args: None, .. } = factor else {
            return ControlFlow::Continue(());
        };
        let result = syntax::get_table_name(name).and_then(|name| {
            let is_common_table = name.schema.is_none()
                && self.scopes.iter().any(|scope| scope.names.contains(&name.name));
            if is_common_table { Ok(()) } else { (self.visit_table)(factor, name) }
        });
        result.map_or_else(ControlFlow::Break, ControlFlow::Continue)
    }
}
