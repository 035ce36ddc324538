//! A `WITH` clause before `INSERT`, `UPDATE` or `DELETE`. Such a statement runs as several queries,
//! so the clause moves to each subquery and table that can refer to it.

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{self, SetExpr, TableFactor, VisitMut, VisitorMut};
use rumordb_types::{SqlError, SqlResult};

use crate::parser::{self, syntax};

/// Returns `statement` without a leading `WITH`, if that precedes a write.
pub(super) fn distribute_with_clause(statement: ast::Statement) -> SqlResult<ast::Statement> {
    if let ast::Statement::Query(query) = &statement
        && let Some(with) = &query.with
    {
        if with.cte_tables.iter().any(|table| match_write(&table.query).is_some()) {
            return Err(SqlError::unsupported("a write inside WITH"));
        }
        if let Some(mut write) = match_write(query).cloned() {
            let mut distributor = Distributor { with, query_depth: 0, reading_copy_count: 0 };
            distributor.visit_write(&mut write).break_value().map_or(Ok(()), Err)?;
            // Each copy would compute other values.
            if distributor.reading_copy_count > 1
                && syntax::contains_expression(with, syntax::is_volatile_call)
            {
                let feature = "a WITH query with a volatile function in several parts of a write";
                return Err(
                    SqlError::unsupported(feature).with_hint("Name it once, in FROM or USING.")
                );
            }
            return Ok(write);
        }
    }
    Ok(statement)
}

fn match_write(query: &ast::Query) -> Option<&ast::Statement> {
    use SetExpr::{Delete, Insert, Merge, Update};
    match &*query.body {
        Insert(write) | Update(write) | Delete(write) | Merge(write) => Some(write),
        _ => None,
    }
}

struct Distributor<'a> {
    with: &'a ast::With,
    query_depth: usize,
    /// The copies of `with` whose query names one of its tables.
    reading_copy_count: usize,
}

impl Distributor<'_> {
    /// The `VALUES` of an `INSERT` must not become a query, which has no `DEFAULT` and one type for
    /// each column.
    fn visit_write(&mut self, write: &mut ast::Statement) -> ControlFlow<SqlError> {
        if let ast::Statement::Insert(insert) = write
            && let Some(mut values) =
                insert.source.as_deref().and_then(syntax::match_values).cloned()
            && let Some(mut source) = insert.source.take()
        {
            values.visit(self)?;
            insert.visit(self)?;
            *source.body = SetExpr::Values(values);
            insert.source = Some(source);
            return ControlFlow::Continue(());
        }
        write.visit(self)
    }

    /// Returns the table of `with` that `name` refers to.
    fn find_table(&self, name: &ast::ObjectName) -> Option<&ast::Cte> {
        let name = syntax::normalize_object_name(name);
        let mut tables = self.with.cte_tables.iter();
        tables.find(|table| name == [syntax::normalize_identifier(&table.alias.name)])
    }

    /// Returns `WITH ... SELECT * FROM name`.
    fn build_query(&self, name: &str) -> ControlFlow<SqlError, Box<ast::Query>> {
        let query = parser::parse_query(&format!("SELECT * FROM {}", syntax::quote_name(name)));
        let mut query = query.map_or_else(ControlFlow::Break, ControlFlow::Continue)?;
        query.with = Some(self.with.clone());
        ControlFlow::Continue(query)
    }
}

impl VisitorMut for Distributor<'_> {
    type Break = SqlError;

    fn pre_visit_query(&mut self, _query: &mut ast::Query) -> ControlFlow<SqlError> {
        self.query_depth += 1;
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, query: &mut ast::Query) -> ControlFlow<SqlError> {
        self.query_depth -= 1;
        if self.query_depth == 0 {
            let search = ast::visit_relations(&*query, |name| {
                self.find_table(name).map_or(ControlFlow::Continue(()), ControlFlow::Break)
            });
            self.reading_copy_count += usize::from(search.is_break());
            let inner = std::mem::replace(query, *self.build_query("query")?);
            *query.body = SetExpr::Query(inner.into());
        }
        ControlFlow::Continue(())
    }

    fn post_visit_table_factor(&mut self, factor: &mut TableFactor) -> ControlFlow<SqlError> {
        if self.query_depth == 0
            && let TableFactor::Table { name, alias, args: None, .. } = factor
            && let Some(table) = self.find_table(name)
        {
            let default_alias = ast::TableAlias { columns: Vec::new(), ..table.alias.clone() };
            let subquery = self.build_query(&syntax::normalize_identifier(&table.alias.name))?;
            let alias = alias.take().or(Some(default_alias));
            self.reading_copy_count += 1;
            *factor = TableFactor::Derived { lateral: false, subquery, alias, sample: None };
        }
        ControlFlow::Continue(())
    }
}
