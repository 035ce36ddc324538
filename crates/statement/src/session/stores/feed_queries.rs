//! The queries of a feed. Each returns the store or NULL, the sign and the published columns of some rows.

use std::sync::Arc;

use datafusion::sql::sqlparser::ast::{self, BinaryOperator, Expr, SetExpr, TableFactor};
use itertools::Itertools;
use rumordb_sql::{format_value, set_query_time};
use rumordb_types::{ColumnType, SqlResult, Value};

use super::filter::{Filter, join_conditions};
use super::publication::Publication;
use crate::parser::syntax::{quote_name, quote_relation_name};
use crate::parser::{self, syntax};

const STORE_COLUMN: &str = "\"rumordb store id\"";

/// The SQL that the queries of one table for some stores share.
pub(super) struct FeedQueries<'a> {
    filter: &'a Filter,
    alias: String,
    columns: String,
    /// The name of the table, as a string literal.
    name_literal: String,
    /// The `FROM` item with the stores, if one is needed.
    join: String,
    /// The store of a row, or NULL if the filter is equal for all.
    store_value: String,
    /// The filter without the time.
    row_condition: String,
}

impl<'a> FeedQueries<'a> {
    pub fn new(publication: &'a Publication, index: usize, store_ids: &[i32]) -> SqlResult<Self> {
        let (table, filter) = (&publication.tables[index], publication.get_filter(index)?);
        let (alias, mut join) = (quote_name(&table.name), String::new());
        let format_column =
            |index: usize| format!("{alias}.{}", quote_name(&table.columns[index].1.name));
        // This condition reaches the scan, so the rows of other gateways' stores stay at their replicas.
        let format_scan_condition =
            |column| format!("{} IN ({})", format_column(column), store_ids.iter().join(", "));
        let store_value = match (store_ids, table.store_column) {
            _ if !filter.depends_on_store => "NULL".to_owned(),
            ([store_id], _) => store_id.to_string(),
            (_, Some(column)) => {
                format!(
                    "CASE WHEN {} THEN {} END",
                    format_scan_condition(column),
                    format_column(column)
                )
            }
            _ => {
                let rows = store_ids.iter().map(|id| format!("({id})")).join(", ");
                join = format!(", (VALUES {rows}) AS \"rumordb stores\" ({STORE_COLUMN})");
                STORE_COLUMN.to_owned()
            }
        };
        let store_value = format!("CAST({store_value} AS integer)");
        let store_condition =
            table.store_column.map(format_scan_condition).or(filter.store_condition.clone());
        let name = quote_relation_name(&publication.sources[index].sql_name);
        Ok(Self {
            filter,
            columns: (0..table.columns.len()).map(format_column).join(", "),
            name_literal: format!("'{}'", name.replace('\'', "''")),
            row_condition: join_conditions(
                store_condition.iter().chain(&filter.row_conditions),
                &store_value,
            )?,
            alias,
            join,
            store_value,
        })
    }

    /// Returns the query of the changed rows, whose parameter is the earlier cut.
    pub fn format_change_query(&self) -> SqlResult<String> {
        let Self { alias, columns, name_literal, join, store_value, row_condition, .. } = self;
        let time_condition = join_conditions(&self.filter.time_conditions, store_value)?;
        // A removed row may have satisfied the conditions on the time when it was sent.
        Ok(format!(
            "SELECT {store_value}, rumordb_sign, {columns} \
             FROM rumordb.changes({name_literal}, $1, true) AS {alias}{join} \
             WHERE {row_condition} AND (rumordb_sign < 0 OR {time_condition})"
        ))
    }

    /// Returns the queries of the rows for which a condition on the time has another result than it had at
    /// `earlier_time`, in microseconds since 1970.
    pub fn build_aging_queries(&self, earlier_time: i64) -> SqlResult<Vec<Arc<ast::Statement>>> {
        let Self { alias, columns, name_literal, join, store_value, row_condition, .. } = self;
        let time_text = format_value(ColumnType::TimestampTz, &Value::Integer(earlier_time));
        let build_query = |sign: i32, earlier_condition: String, current_condition: String| {
            let mut query = parser::parse_query(&format!(
                "SELECT {STORE_COLUMN}, {sign}, {columns} FROM (\
                     SELECT {store_value} AS {STORE_COLUMN}, {columns} \
                     FROM rumordb.changes({name_literal}, '', true) AS {alias}{join} \
                     WHERE {row_condition} AND {earlier_condition}\
                 ) AS {alias} WHERE {current_condition}"
            ))?;
            if let SetExpr::Select(select) = &mut *query.body
                && let TableFactor::Derived { subquery, .. } = &mut select.from[0].relation
            {
                set_query_time(subquery, &time_text);
            }
            SqlResult::Ok(Arc::new(ast::Statement::Query(query)))
        };
        let (conditions, mut queries) = (&self.filter.time_conditions, Vec::new());
        for condition in conditions {
            let earlier = join_conditions([condition], store_value)?;
            let current = join_conditions([condition], STORE_COLUMN)?;
            queries.push(build_query(
                1,
                format_negation(&earlier)?,
                join_conditions(conditions, STORE_COLUMN)?,
            )?);
            queries.push(build_query(-1, earlier, format_negation(&current)?)?);
        }
        Ok(queries)
    }
}

/// Returns whether the queries of several stores join the table with `index` with their ids.
pub(super) fn needs_store_join(publication: &Publication, index: usize) -> bool {
    publication.tables[index].store_column.is_none()
        && publication.get_filter(index).is_ok_and(|filter| filter.depends_on_store)
}

/// Returns the condition that `condition` is not true. `NOT` lets a scan skip segments, and suffices for a
/// comparison, which is NULL at all times or at none.
fn format_negation(condition: &str) -> SqlResult<String> {
    use BinaryOperator::{Eq, Gt, GtEq, Lt, LtEq};
    Ok(match syntax::strip_parentheses(&parser::parse_expression(condition)?) {
        Expr::BinaryOp { op: Eq | Gt | GtEq | Lt | LtEq, .. } => format!("NOT {condition}"),
        _ => format!("{condition} IS NOT TRUE"),
    })
}
