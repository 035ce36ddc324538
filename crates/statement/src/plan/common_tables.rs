//! A `WITH` clause before `INSERT`, `UPDATE` or `DELETE`. Such a statement runs as several queries,
//! so the clause moves to each subquery and table that can refer to it. A table that several of
//! those read is marked, so that all get the same rows.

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
            let mut with = with.clone();
            let copy_counts = distribute_copies(&with, &mut write.clone())?;
            for (table, _) in
                with.cte_tables.iter_mut().zip(copy_counts).filter(|(_, count)| *count > 1)
            {
                rumordb_sql::mark_as_repeated(&mut table.query);
            }
            distribute_copies(&with, &mut write)?;
            return Ok(write);
        }
    }
    Ok(statement)
}

/// Copies `with` into `write`. Returns, for each of its tables, the number of copies that may read it.
fn distribute_copies(with: &ast::With, write: &mut ast::Statement) -> SqlResult<Vec<usize>> {
    let mut distributor =
        Distributor { with, query_depth: 0, copy_counts: vec![0; with.cte_tables.len()] };
    distributor.visit_write(write).break_value().map_or(Ok(distributor.copy_counts), Err)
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
    /// For each table of `with`, the copies whose query names it, also through another table.
    copy_counts: Vec<usize>,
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

    /// Returns the index of the table of `with` that `name` refers to.
    fn find_table(&self, name: &ast::ObjectName) -> Option<usize> {
        let name = syntax::normalize_object_name(name);
        let mut tables = self.with.cte_tables.iter();
        tables.position(|table| name == [syntax::normalize_identifier(&table.alias.name)])
    }

    /// Counts a copy of `with` for each table that `node` reads.
    fn count_copy(&mut self, node: &impl ast::Visit) {
        let mut indices = self.list_named_tables(node);
        let mut is_counted = vec![false; self.copy_counts.len()];
        while let Some(index) = indices.pop() {
            if !std::mem::replace(&mut is_counted[index], true) {
                self.copy_counts[index] += 1;
                indices.extend(self.list_named_tables(&self.with.cte_tables[index].query));
            }
        }
    }

    fn list_named_tables(&self, node: &impl ast::Visit) -> Vec<usize> {
        let mut indices = Vec::new();
        let _ = ast::visit_relations(node, |name| {
            indices.extend(self.find_table(name));
            ControlFlow::<()>::Continue(())
        });
        indices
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
            self.count_copy(query);
            let inner = std::mem::replace(query, *self.build_query("query")?);
            *query.body = SetExpr::Query(inner.into());
        }
        ControlFlow::Continue(())
    }

    fn post_visit_table_factor(&mut self, factor: &mut TableFactor) -> ControlFlow<SqlError> {
        if self.query_depth == 0
            && let TableFactor::Table { name, alias, args: None, .. } = factor
            && let Some(index) = self.find_table(name)
        {
            let table = &self.with.cte_tables[index];
            let default_alias = ast::TableAlias { columns: Vec::new(), ..table.alias.clone() };
            let subquery = self.build_query(&syntax::normalize_identifier(&table.alias.name))?;
            let alias = alias.take().or(Some(default_alias));
            self.count_copy(factor);
            *factor = TableFactor::Derived { lateral: false, subquery, alias, sample: None };
        }
        ControlFlow::Continue(())
    }
}
