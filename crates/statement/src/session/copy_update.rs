//! Executes `COPY table (columns) FROM STDIN (ON_CONFLICT update)`.
//!
//! A row whose key exists sets the listed columns, and leaves the others as they are. Any other row
//! is inserted with defaults. So a list of `(item_id, price)` changes prices, even if the table has
//! other `NOT NULL` columns.

use std::collections::HashMap;
use std::sync::Arc;

use arrow::array::{BooleanArray, RecordBatch};
use arrow::compute::filter_record_batch;
use futures::TryStreamExt;
use itertools::Itertools;
use rumordb_catalog::Privilege;
use rumordb_transaction::StatementWrite;
use rumordb_types::{
    Assignment, AssignmentAction, MutationBody, Operation, SqlError, SqlResult, SqlState,
    TableSchema, UpsertBranch, Value,
};

use super::Session;
use super::bulk::measure_complete_row;
use super::insert::list_default_columns;
use super::outcome::BatchStream;
use crate::plan::{ColumnMapping, list_discardable_columns};
use crate::values::{Row, convert_column_array, extract_key, format_value, read_rows};

/// The number of rows whose keys one read looks up.
const ROWS_PER_READ: usize = 8192;
/// The size of those rows with their defaults, which are not reserved until they are operations.
const MAX_BYTES_PER_READ: usize = 8 << 20;

impl Session {
    /// Writes `batches`, which have the columns of `mapping`, and returns the number of rows.
    /// With `is_restore` a row may grow to any size, because the source of the backup has stored it.
    pub(super) async fn update_from_batches(
        &mut self,
        mapping: &Arc<ColumnMapping>,
        mut batches: BatchStream,
        is_restore: bool,
    ) -> SqlResult<usize> {
        let (schema, zone) = (&mapping.table.schema, self.get_settings().get_time_zone());
        let (mut row_count, mut earlier_rows) = (0, HashMap::new());
        let find_position = |column| mapping.targets.iter().position(|target| target == column);
        let key_positions = schema.primary_key.iter().filter_map(find_position).collect_vec();
        let row_limit =
            ROWS_PER_READ.min(MAX_BYTES_PER_READ.div_ceil(measure_complete_row(mapping)));
        while let Some(batch) = batches.try_next().await? {
            for start in (0..batch.num_rows()).step_by(row_limit) {
                let batch = batch.slice(start, row_limit.min(batch.num_rows() - start));
                let arrays = mapping.targets.iter().zip(batch.columns()).map(|(&column, array)| {
                    convert_column_array(schema, column, array, Some(row_count + 1), zone)
                });
                let rows = read_rows(&arrays.collect::<SqlResult<Vec<_>>>()?)?;
                let mut keys = Vec::with_capacity(rows.len());
                for row in &rows {
                    let key: Row = key_positions.iter().map(|&index| row[index].clone()).collect();
                    if earlier_rows.insert(key.clone(), row.clone()).is_some_and(|old| old != *row)
                    {
                        let message = format!(
                            "key {} occurs twice with different values",
                            format_key(schema, &key)
                        );
                        return Err(SqlError::new(SqlState::CARDINALITY_VIOLATION, message));
                    }
                    keys.push(key);
                }
                row_count += rows.len();
                let operations = if self.has_privilege(&mapping.table, Privilege::Update) {
                    self.require_privileges(&mapping.table, &[Privilege::Select])?;
                    self.build_updates(mapping, &batch, keys, rows).await?
                } else {
                    self.build_inserts(mapping, batch, keys, rows).await?
                };
                if !is_restore {
                    self.check_row_growth(&mapping.table, &operations).await?;
                }
                let index = self.transaction.writes.get_mutation_count();
                self.buffer_writes(&mapping.table, MutationBody::Operations(operations))?;
                self.read_set.record_write(
                    &mut self.transaction,
                    index,
                    &StatementWrite::default(),
                );
            }
        }
        Ok(row_count)
    }

    /// Returns the operations of `batch` for a role without `UPDATE`. Fails if a key has a row,
    /// unless the role may read it and it already has the values of `rows`.
    async fn build_inserts(
        &mut self,
        mapping: &Arc<ColumnMapping>,
        batch: RecordBatch,
        keys: Vec<Row>,
        rows: Vec<Row>,
    ) -> SqlResult<Vec<Operation>> {
        let old_rows = self
            .read_columns_before_write(&mapping.table, &keys, Some(&mapping.targets), false)
            .await?;
        let may_compare = self.has_privilege(&mapping.table, Privilege::Select);
        for (old_row, values) in old_rows.iter().flatten().zip(&rows) {
            let Some(old_row) = old_row else { continue };
            if !(may_compare && mapping.targets.iter().map(|&column| &old_row[column]).eq(values)) {
                self.require_privileges(&mapping.table, &[Privilege::Update])?;
            }
        }
        let rows = read_rows(self.complete_batch(mapping, batch, 0).await?.columns())?;
        Ok(rows.into_iter().map(|row| Operation::Insert { row }).collect())
    }

    /// Returns the operations of `batch`, whose converted values are `rows`.
    async fn build_updates(
        &mut self,
        mapping: &Arc<ColumnMapping>,
        batch: &RecordBatch,
        keys: Vec<Row>,
        rows: Vec<Row>,
    ) -> SqlResult<Vec<Operation>> {
        let (schema, assigned_columns) = (&mapping.table.schema, list_assigned_columns(mapping));
        let build_assignments = |row: &Row| {
            let build_assignment = |&column: &usize| Assignment {
                column: schema.columns[column].id,
                action: AssignmentAction::Set(row[column].clone()),
            };
            assigned_columns.iter().map(build_assignment).collect_vec()
        };
        let required_column = (mapping.defaults.iter())
            .map(|(column, _)| &mapping.table.definition.columns[*column])
            .find(|column| !column.is_nullable && column.default.is_none());
        let is_read_required =
            assigned_columns.iter().any(|column| !mapping.targets.contains(column));
        let old_rows = self
            .read_columns_before_write(
                &mapping.table,
                &keys,
                Some(&assigned_columns),
                is_read_required,
            )
            .await?;
        let branch = if old_rows.is_some() { UpsertBranch::Insert } else { UpsertBranch::Unknown };
        // Unreachable rows get an upsert, or an update if no row can be inserted.
        let assumed_row = required_column.map(|_| vec![Value::Null; schema.columns.len()]);
        let old_rows = old_rows.unwrap_or_else(|| vec![assumed_row; keys.len()]);
        if let Some((column, index)) =
            required_column.zip(old_rows.iter().position(Option::is_none))
        {
            let message = format!(
                "no row has the key {}, and a new row needs column \"{}\", which is NOT NULL and \
                 has no default",
                format_key(schema, &keys[index]),
                column.name
            );
            return Err(SqlError::new(SqlState::NOT_NULL_VIOLATION, message));
        }

        let is_new = BooleanArray::from(old_rows.iter().map(Option::is_none).collect_vec());
        let new_rows =
            self.complete_batch(mapping, filter_record_batch(batch, &is_new)?, 0).await?;
        let discardable_columns = list_discardable_columns(&mapping.table, None);
        let defaults = list_default_columns(schema, &discardable_columns, &mapping.targets);
        // An upsert also keeps the other columns of a row that the read has not seen.
        let build_insert = |row| match build_assignments(&row) {
            assignments if assignments.is_empty() => Operation::InsertIfAbsent { row },
            assignments => {
                Operation::Upsert { row, assignments, branch, defaults: defaults.clone() }
            }
        };
        let mut operations =
            read_rows(new_rows.columns())?.into_iter().map(build_insert).collect_vec();

        let mut updated_rows = Vec::new();
        for (old_row, values) in old_rows.into_iter().zip(rows) {
            let Some(mut row) = old_row.filter(|_| !assigned_columns.is_empty()) else { continue };
            mapping.targets.iter().zip(values).for_each(|(&column, value)| row[column] = value);
            updated_rows.push(row);
        }
        for condition in &mapping.conditions {
            if condition.columns.iter().any(|column| assigned_columns.contains(column)) {
                self.check_rows(schema, std::slice::from_ref(condition), &updated_rows).await?;
            }
        }
        operations.extend(updated_rows.iter().map(|row| Operation::Update {
            key: extract_key(schema, row),
            assignments: build_assignments(row),
        }));
        Ok(operations)
    }
}

/// Returns the listed columns outside the key, and those that share a `CHECK` condition with them:
/// see [`crate::plan::check`].
fn list_assigned_columns(mapping: &ColumnMapping) -> Vec<usize> {
    let is_assignable = |column: &usize| !mapping.table.schema.primary_key.contains(column);
    let mut columns = mapping.targets.iter().copied().filter(is_assignable).collect_vec();
    let mut index = 0;
    while let Some(&column) = columns.get(index) {
        let conditions = mapping.conditions.iter().map(|condition| &condition.columns);
        for other in conditions.filter(|columns| columns.contains(&column)).flatten() {
            if is_assignable(other) && !columns.contains(other) {
                columns.push(*other);
            }
        }
        index += 1;
    }
    columns
}

/// Formats `key` as PostgreSQL's messages do: `(id)=(7)`.
fn format_key(schema: &TableSchema, key: &[Value]) -> String {
    let columns = schema.primary_key.iter().map(|&column| &schema.columns[column]);
    let names = columns.clone().map(|column| &column.name).join(", ");
    let values = columns.zip(key).map(|(column, value)| format_value(column.column_type, value));
    format!("({names})=({:.200})", values.collect_vec().join(", "))
}
