//! Keeps the meaning of a wildcard in a stored view, over a built-in table that has gained columns since.
//!
//! A view records no columns of a built-in table, so only its own column count tells which ones it has seen.

use datafusion::sql::sqlparser::ast::{self, TableFactor};
use rumordb_types::SqlResult;

use super::views::{ViewExpander, build_alias, build_derived_table};
use super::{Resolver, table_references};
use crate::parser::{self, syntax::TableName};

/// The schema and the name of each such table, and its columns in release 0.2.0.
const EARLIER_COLUMNS: [(&str, &str, &str); 2] = [
    ("system", "nodes", "node, region, state, host, port, protocol_version"),
    ("pg_catalog", "pg_matviews", "schemaname, matviewname, matviewowner, definition"),
];

/// Returns whether the query `text` can have a wildcard over such a table.
pub(super) fn may_show_added_columns(text: &str) -> bool {
    let has_table = |text: String| EARLIER_COLUMNS.iter().any(|(_, table, _)| text.contains(table));
    text.contains('*') && has_table(text.to_ascii_lowercase())
}

/// Makes `factor`, which reads the built-in table `name`, show only its earlier columns.
pub(super) fn hide_added_columns(factor: &mut TableFactor, name: &TableName) -> SqlResult<()> {
    let entry = EARLIER_COLUMNS.iter().find(|(schema, table, _)| {
        name.name == *table && name.schema.as_deref().is_none_or(|named| named == *schema)
    });
    let (Some((schema, table, columns)), TableFactor::Table { alias, .. }) = (entry, &mut *factor)
    else {
        return Ok(());
    };
    let mut subquery = parser::parse_query(&format!("SELECT {columns} FROM {table}"))?;
    table_references::visit_table_references(&mut subquery, |factor, _| {
        table_references::set_table_name(factor, schema, table);
        Ok(())
    })?;
    let alias = alias.take().unwrap_or_else(|| build_alias(table, &[]));
    *factor = build_derived_table(subquery, alias);
    Ok(())
}

impl ViewExpander<'_> {
    /// Returns the number of columns of the expanded `query`, unless it is invalid.
    pub(super) fn count_columns(&self, query: &ast::Query) -> Option<usize> {
        // The column list of a view hides the other columns: see `rename_query_columns`.
        if let Some([from]) = query.body.as_select().map(|select| &select.from[..])
            && let TableFactor::Derived { subquery, alias: Some(alias), .. } = &from.relation
            && alias.name.value == "renamed"
            && from.joins.is_empty()
        {
            return self.count_columns(subquery);
        }
        let resolver = Resolver::new(self.context, &self.relations, Vec::new());
        let query = ast::Statement::Query(query.clone().into());
        Some(rumordb_sql::plan_query(&self.context.state, query, &resolver).ok()?.columns.len())
    }
}
