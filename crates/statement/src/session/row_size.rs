//! Limits the growth of a row by assignments. A replica holds a row whole, in about three copies,
//! while it applies a write to it.

use std::sync::Arc;

use itertools::Itertools;
use rumordb_catalog::CatalogTable;
use rumordb_types::provenance::measure_values;
use rumordb_types::{ColumnType, Operation, SqlError, SqlResult, SqlState};

use super::Session;

impl Session {
    /// Fails with SQLSTATE 54000 if one of `operations` makes a stored row of `table` larger than the
    /// largest commit. A row that cannot be read is not checked.
    pub(super) async fn check_row_growth(
        &mut self,
        table: &Arc<CatalogTable>,
        operations: &[Operation],
    ) -> SqlResult<()> {
        let (schema, max_size) = (&table.schema, self.node.replication.get_max_commit_size());
        let columns = schema.columns.iter().filter(|column| has_variable_size(column.column_type));
        // Smaller values add at most `max_size` to a row, so they need no read.
        let min_checked_size = max_size / columns.count().max(1);
        for operation in operations {
            let (Operation::Update { assignments, .. } | Operation::Upsert { assignments, .. }) =
                operation
            else {
                continue;
            };
            let sizes = assignments.iter().filter_map(|assignment| {
                let value = std::slice::from_ref(assignment.action.get_set_value()?);
                Some((assignment.column, measure_values(value)))
            });
            if sizes.clone().all(|(_, size)| size <= min_checked_size) {
                continue;
            }
            let keys = [operation.iter_key(schema).cloned().collect_vec()];
            let rows = Box::pin(self.read_keys_before_write(table, &keys, false)).await?;
            let Some(rows) = rows else { break };
            let Some(row) = &rows[0] else { continue };
            let old_size = measure_values(row);
            let new_size = sizes.fold(old_size, |row_size, (column, size)| {
                let index = schema.find_column_by_id(column);
                row_size + size - index.map_or(size, |index| measure_values(&row[index..=index]))
            });
            if new_size > max_size.max(old_size) {
                let message = format!(
                    "row of table \"{}\" is too big: size {new_size} bytes, maximum size {max_size} bytes",
                    table.name
                );
                return Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message)
                    .with_hint("Store large values in separate rows, or raise memory_limit_mib."));
            }
        }
        Ok(())
    }
}

fn has_variable_size(column_type: ColumnType) -> bool {
    use ColumnType::{Bytea, Char, Text, Varchar};
    matches!(column_type, Text | Varchar { .. } | Char { .. } | Bytea)
        || column_type.is_structured()
}
