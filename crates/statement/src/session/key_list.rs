//! Lists the keys that an `UPDATE` or a `DELETE` names, and reads their rows.

use std::collections::HashSet;

use arrow::array::RecordBatch;
use futures::{StreamExt, TryStreamExt};
use rumordb_sql::ResultColumn;
use rumordb_transaction::{KEYS_PER_READ, Reservation};
use rumordb_types::provenance::measure_values;
use rumordb_types::{ColumnType, SqlResult, TableSchema, Value};

use super::modify::expand_row;
use super::{Arguments, Rows, Session};
use crate::plan::{
    AssignmentPlan, KeyListError, KeyPredicate, KeyQuery, ModifyPlan, Returning, check_key_count,
};
use crate::values::{Argument, Row, extract_key};

impl Session {
    /// Returns the keys of `predicate`. After an error, a query of the table must find the rows. That
    /// query also reports any error in the predicate.
    pub(super) async fn list_keys(
        &mut self,
        schema: &TableSchema,
        predicate: &KeyPredicate,
        arguments: &Arguments,
    ) -> Result<Vec<Row>, KeyListError> {
        let mut query_values = Vec::new();
        for query in &predicate.queries {
            query_values.push(Box::pin(self.collect_key_values(query, arguments)).await?);
        }
        predicate.evaluate_keys(schema, &self.build_bindings(arguments), &query_values)
    }

    /// Returns the rows of `keys`, in which only the `read_columns` of `plan` have values. A key
    /// that cannot be read counts as a row whose other columns are NULL. Also returns whether there is one.
    /// With `is_by_key`, the statement writes these rows, and runs no scan.
    pub(super) async fn read_listed_rows(
        &mut self,
        plan: &ModifyPlan,
        keys: &[Row],
        is_by_key: bool,
    ) -> SqlResult<(Vec<Row>, bool)> {
        let schema = &plan.table.schema;
        let is_determined =
            |column| AssignmentPlan::determines_column(plan.get_assignments(), schema, column);
        let is_required = !Returning::reads_only(plan.returning.as_ref(), is_determined);
        let inclusion = self.include_regressed_rows(schema, keys, (is_by_key, is_required));
        let mut regressed_keys = Box::pin(inclusion).await?;
        let (mut reservation, mut byte_count) = (Reservation::default(), 0);
        let (mut rows, mut unread_keys) = (Vec::new(), keys);
        for chunk in keys.chunks(KEYS_PER_READ) {
            let found_rows = self
                .read_columns_before_write(
                    &plan.table,
                    chunk,
                    Some(&plan.read_columns),
                    is_required,
                )
                .await?;
            let Some(found_rows) = found_rows else { break };
            unread_keys = &unread_keys[chunk.len()..];
            for mut row in found_rows.into_iter().flatten() {
                let take_value = |&column: &usize| std::mem::replace(&mut row[column], Value::Null);
                let values = plan.read_columns.iter().map(take_value);
                let row = expand_row(schema, &plan.read_columns, values);
                byte_count += measure_values(&row);
                rows.push(row);
            }
            self.reserve_statement_memory(&mut reservation, byte_count)?;
        }
        let expand_key = |key: &Row| expand_row(schema, &schema.primary_key, key.iter().cloned());
        rows.extend(unread_keys.iter().map(expand_key));
        if !regressed_keys.is_empty() {
            let found_keys: HashSet<_> = rows.iter().map(|row| extract_key(schema, row)).collect();
            regressed_keys.retain(|key| !found_keys.contains(key));
            rows.extend(regressed_keys.iter().map(expand_key));
        }
        Ok((rows, !unread_keys.is_empty() || !regressed_keys.is_empty()))
    }

    /// Returns the result of `query`, row after row.
    async fn collect_key_values(
        &mut self,
        query: &KeyQuery,
        arguments: &Arguments,
    ) -> Result<Vec<Argument>, KeyListError> {
        let rows = self.run_query(&query.statement, arguments, Vec::new()).await;
        let rows = rows.ok().filter(|rows| rows.columns.len() == query.column_count);
        let Rows { columns, source, .. } = rows.ok_or(KeyListError::NeedsQuery)?;
        let parts = source.into_stream().map(move |batch| read_arguments(&batch?, &columns));
        let (mut parts, mut values) = (self.node.run_stream(parts.boxed()), Vec::new());
        while let Some(part) = parts.try_next().await.or(Err(KeyListError::NeedsQuery))? {
            values.extend(part);
            check_key_count(values.len() / query.column_count)?;
        }
        Ok(values)
    }
}

/// Returns the values of `batch`, which has `columns`, row after row.
fn read_arguments(batch: &RecordBatch, columns: &[ResultColumn]) -> SqlResult<Vec<Argument>> {
    let mut values = Vec::new();
    for row in 0..batch.num_rows() {
        for (array, column) in batch.columns().iter().zip(columns) {
            // Arrow's types do not tell a CHAR, whose comparison ignores trailing spaces, from a TEXT.
            values.push(match (Argument::from_array(&array.slice(row, 1))?, column.column_type) {
                (Argument::Typed(_, value), ColumnType::Char { .. }) => {
                    Argument::Typed(column.column_type, value)
                }
                (argument, _) => argument,
            });
        }
    }
    Ok(values)
}
