//! The keys whose rows can differ among cuts, if they are too many for [`Storage::read_changes`].

use arrow::array::ArrayRef;
use itertools::Itertools;
use rumordb_types::{PartitionId, SqlError, SqlResult, SqlState, TableSchema};

use crate::{CutRange, Storage};

impl Storage {
    /// Calls `visit` with the first key column of each operation that only some cuts of `range` hold.
    /// The row of every other key is the same at all those cuts.
    ///
    /// Returns false if there are more than `max_operation_count`, or if an expiry may have removed
    /// rows. Fails with 58R01 unless the replica of `partition` holds all of `range`.
    pub fn visit_changed_keys(
        &self,
        partition: PartitionId,
        schema: &TableSchema,
        range: &CutRange,
        max_operation_count: u64,
        mut visit: impl FnMut(&ArrayRef) -> SqlResult<()>,
    ) -> SqlResult<bool> {
        let replica = self.get_replica(partition)?;
        if !replica.vector.covers(&range.ceiling) {
            let message =
                format!("the replica of partition {partition} lacks a commit of the range");
            return Err(SqlError::new(SqlState::DATA_UNAVAILABLE, message));
        }
        let Some(table) = replica.find_readable_table(schema.id, &replica.vector)? else {
            return Ok(true);
        };
        if replica.has_expiry_changes(schema.id, range) {
            return Ok(false);
        }
        let (key_id, mut operation_count) = (schema.columns[schema.primary_key[0]].id, 0);
        for segment in table.segments.iter().filter(|segment| segment.has_operations()) {
            let row_indices = segment.commits.find_rows_outside(&range.floor)?
                - segment.commits.find_rows_outside(&range.ceiling)?;
            operation_count += row_indices.len();
            match segment.data.get_column(key_id) {
                _ if row_indices.is_empty() => {}
                Some(column) if operation_count <= max_operation_count => {
                    column.visit_rows(&row_indices.iter().collect_vec(), |keys| visit(&keys))?
                }
                _ => return Ok(false),
            }
        }
        Ok(true)
    }
}
