//! Lets a scan return one side of the changes between an earlier cut and that of its query.

use rumordb_storage::TableSnapshot;
use rumordb_types::{
    RetryReason, SqlError, SqlResult, SqlState, TableId, TableSchema, VersionVector,
};
use serde::{Deserialize, Serialize};

use crate::TaskEnvironment;

/// The rows of a scan whose own table id has none, so that no cache or shortcut takes it for a stored table.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CutDifference {
    /// The stored table.
    pub table: TableId,
    /// The cut with which that of the query is compared.
    pub since: VersionVector,
    /// Whether the scan returns the rows that only the query's cut has, or else those that only `since` has.
    pub returns_added_rows: bool,
}

impl CutDifference {
    /// Returns the rows in the task's partition, with the columns of `schema`.
    pub(super) async fn read_snapshot(
        &self,
        environment: &TaskEnvironment,
        schema: &TableSchema,
    ) -> SqlResult<TableSnapshot> {
        let schema = TableSchema { id: self.table, ..schema.clone() };
        let cut = &environment.get_read_plan().cut.vector;
        let cuts = if self.returns_added_rows { [cut, &self.since] } else { [&self.since, cut] };
        environment.read_row_difference(&schema, cuts).await.map_err(|error| {
            if !matches!(
                error.retry_reason,
                Some(RetryReason::DiscardedRows | RetryReason::DiscardedTable)
            ) {
                return error;
            }
            let message = format!("the changes since that cut are no longer known: {error}");
            SqlError::new(SqlState::SNAPSHOT_TOO_OLD, message)
                .with_hint("Start again from the empty cut, ''.")
        })
    }
}
