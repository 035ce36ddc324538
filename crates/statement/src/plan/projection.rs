//! Select lists over the rows of one table: of a key lookup, or of `RETURNING`.

use std::sync::Arc;

use arrow::array::RecordBatch;
use datafusion::sql::sqlparser::ast::{self, SelectItem, SelectItemQualifiedWildcardKind};
use rumordb_sql::ResultColumn;
use rumordb_types::{SqlResult, TableSchema};

use super::NameScope;
use super::indirect_reads::list_indirect_columns;
use super::joined_columns::format_joined_name;
use super::key::TableScope;
use super::query::{ROW_INDEX_COLUMN, format_input_reference};
use super::row_expressions::check_row_expressions;
use crate::parser::syntax;
use crate::values::{Row, build_projected_batch, describe_columns, list_visible_columns};

/// A select list that consists of columns.
pub struct ColumnProjection {
    pub indices: Vec<usize>,
    pub columns: Arc<[ResultColumn]>,
}

impl ColumnProjection {
    /// Matches a list of columns and wildcards.
    pub fn match_items(scope: &TableScope, items: &[SelectItem]) -> Option<Self> {
        let schema = &scope.table.schema;
        let (mut indices, mut columns) = (Vec::new(), Vec::new());
        for item in items {
            let item_indices = match item {
                SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. } => {
                    vec![scope.match_column(expr)?]
                }
                SelectItem::Wildcard(options) if options.to_string().is_empty() => {
                    list_visible_columns(schema)
                }
                SelectItem::QualifiedWildcard(
                    SelectItemQualifiedWildcardKind::ObjectName(name),
                    _,
                ) if syntax::normalize_object_name(name) == [scope.alias.as_str()] => {
                    list_visible_columns(schema)
                }
                _ => return None,
            };
            columns.extend(describe_columns(schema, &item_indices));
            indices.extend(item_indices);
            rumordb_sql::check_result_width(indices.len()).ok()?;
            if let SelectItem::ExprWithAlias { alias, .. } = item {
                columns.last_mut()?.name = syntax::normalize_identifier(alias);
            }
        }
        Some(Self { indices, columns: columns.into() })
    }

    /// Returns the projection of `rows`, which have all columns of the table.
    pub fn project_rows(&self, rows: &[Row]) -> SqlResult<RecordBatch> {
        build_projected_batch(&self.columns, self.indices.iter().copied(), rows)
    }
}

/// A `RETURNING` clause.
pub enum Returning {
    Columns(ColumnProjection),
    /// A query whose input 0 has the visible columns of the written rows, and the columns that it may read.
    Query(Arc<ast::Statement>, Vec<usize>),
}

impl Returning {
    /// Plans the clause with `items`, if the statement has one. Its joined columns may read
    /// `indirect_columns` of the table.
    pub fn build(
        scope: &TableScope,
        items: Option<Vec<SelectItem>>,
        mut indirect_columns: Vec<usize>,
        name_scope: &NameScope,
    ) -> SqlResult<Option<Self>> {
        let Some(items) = items else { return Ok(None) };
        check_row_expressions(&items, "RETURNING")?;
        if let Some(projection) = ColumnProjection::match_items(scope, &items) {
            return Ok(Some(Self::Columns(projection)));
        }
        let from = build_input_clause(&scope.table.schema, &scope.alias, &items)?;
        let mut columns = list_visible_columns(&scope.table.schema);
        indirect_columns
            .extend(items.iter().flat_map(|item| list_indirect_columns(scope, item, name_scope)));
        columns.retain(|&column| {
            indirect_columns.contains(&column)
                || items.iter().any(|item| may_read_column(scope, item, column))
        });
        Ok(Some(Self::Query(syntax::build_select(items, from, None)?.into(), columns)))
    }

    /// Returns `query` for rows of `schema`, which also has the types of the joined columns.
    pub fn bind_input(
        query: &Arc<ast::Statement>,
        schema: &TableSchema,
    ) -> SqlResult<Arc<ast::Statement>> {
        if schema.find_column_by_name(&format_joined_name(0)).is_none() {
            return Ok(query.clone());
        }
        let mut statement = ast::Statement::clone(query);
        if let ast::Statement::Query(query) = &mut statement
            && let ast::SetExpr::Select(select) = &mut *query.body
            && let ast::TableFactor::Derived { alias: Some(alias), .. } = &select.from[0].relation
        {
            select.from = build_input_clause(schema, &alias.name.value, &select.projection)?;
        }
        Ok(statement.into())
    }

    /// Returns whether the clause is absent or lists only columns that satisfy `predicate`.
    pub fn lists_only(returning: Option<&Self>, predicate: impl Fn(usize) -> bool) -> bool {
        match returning {
            None => true,
            Some(Self::Columns(projection)) => projection.indices.iter().copied().all(predicate),
            Some(Self::Query(..)) => false,
        }
    }

    /// Returns whether the clause is absent, or has no subquery and reads only columns that satisfy `predicate`.
    pub fn reads_only(returning: Option<&Self>, predicate: impl Fn(usize) -> bool) -> bool {
        let Some(Self::Query(query, columns)) = returning else {
            return Self::lists_only(returning, predicate);
        };
        columns.iter().copied().all(predicate)
            && !syntax::contains_expression(&**query, syntax::is_subquery)
    }

    /// Returns whether the result of the clause may depend on `column`.
    pub fn may_return_column(&self, column: usize) -> bool {
        match self {
            Self::Columns(ColumnProjection { indices, .. }) | Self::Query(_, indices) => {
                indices.contains(&column)
            }
        }
    }
}

/// Returns whether `item` may read `column`. A wildcard counts for all columns.
fn may_read_column(scope: &TableScope, item: &SelectItem, column: usize) -> bool {
    let (SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. }) = item else {
        return true;
    };
    syntax::contains_expression(expr, |part| scope.match_column(part) == Some(column))
        || scope.has_row_wildcard(expr)
}

/// Returns the `FROM` clause that reads the visible columns of `schema` from input 0, for the select list `items`.
fn build_input_clause(
    schema: &TableSchema,
    alias: &str,
    items: &[SelectItem],
) -> SqlResult<Vec<ast::TableWithJoins>> {
    let columns = describe_columns(schema, &list_visible_columns(schema));
    let mut from = syntax::parse_from_clause(&format_input_reference(0, &columns, &[], alias))?;
    // A subquery becomes a join, which reorders the rows. The select inherits the order of its only table.
    if items.iter().any(|item| syntax::contains_expression(item, syntax::is_subquery))
        && let ast::TableFactor::Derived { subquery, .. } = &mut from[0].relation
    {
        let key = syntax::quote_name(ROW_INDEX_COLUMN);
        subquery.order_by =
            crate::parser::parse_query(&format!("SELECT 1 ORDER BY {key}"))?.order_by;
    }
    Ok(from)
}
