//! The statistics of a table in one replica, merged from those of its segments.

use std::sync::Arc;
use std::time::Duration;

use rumordb_segment::ColumnStatistics;
use rumordb_types::{PartitionId, SqlResult, TableId, TableSchema};
use serde::{Deserialize, Serialize};

use crate::replica::Table;
use crate::snapshot::build_snapshot;
use crate::storage::Storage;
use crate::stored_segment::SegmentKind;

/// Segments are omitted only if together they hold under one row in this many.
const OMITTED_SHARE_DIVISOR: u64 = 16;

/// Estimates for the planner, of one table in one partition.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct TableStatistics {
    /// The number of current rows.
    pub row_count: u64,
    /// In the order of the schema. They may include rows that were replaced or deleted, and omit a
    /// small share of the others, so their bounds must not be used to skip data.
    pub columns: Vec<ColumnStatistics>,
}

pub(crate) fn merge_statistics(
    table: Option<&Table>,
    schema: &TableSchema,
) -> SqlResult<TableStatistics> {
    let mut columns = vec![ColumnStatistics::default(); schema.columns.len()];
    let Some(table) = table else { return Ok(TableStatistics { row_count: 0, columns }) };
    let row_count = table.count_current_rows();
    let divisor = OMITTED_SHARE_DIVISOR * table.segments.len() as u64;
    for segment in &table.segments {
        if segment.count_current_rows() <= row_count / divisor {
            continue;
        }
        for (statistics, definition) in columns.iter_mut().zip(&schema.columns) {
            if let Some(column) = segment.data.get_column(definition.id) {
                statistics.merge_statistics(column.read_statistics()?);
            }
        }
    }
    Ok(TableStatistics { row_count, columns })
}

/// The size of one table in one replica.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TableSize {
    /// The number of current rows.
    pub row_count: u64,
    /// The size of its segments, which also hold replaced and deleted rows.
    pub byte_count: u64,
}

impl Storage {
    /// Returns whether an update or a deletion in `table` may have reached this node within `period`.
    pub fn may_have_recent_updates(&self, table: TableId, period: Duration) -> bool {
        let (state, now) = (self.state.load(), self.clock.get_unix_microseconds());
        let tables = state.list_tables().filter(|(_, other)| other.schema.id == table);
        tables.flat_map(|(_, table)| &table.segments).any(|segment| {
            let age = Duration::from_micros(now.saturating_sub(segment.arrival_time));
            segment.kind != SegmentKind::Inserted && (segment.arrival_time == 0 || age < period)
        })
    }

    /// Returns the size of each table that is not purged in the replica of `partition`.
    pub fn measure_tables(&self, partition: PartitionId) -> SqlResult<Vec<(TableId, TableSize)>> {
        let replica = self.get_replica(partition)?;
        let measure_table = |(&id, table): (&TableId, &Arc<Table>)| {
            let snapshot = build_snapshot(
                &replica.add_expiries(table, &replica.vector),
                &replica.vector,
                Some(self),
            )?;
            let byte_count = table.segments.iter().map(|segment| segment.get_byte_count()).sum();
            Ok((id, TableSize { row_count: snapshot.count_rows(), byte_count }))
        };
        let catalog = self.get_catalog();
        let tables = replica
            .tables
            .iter()
            .filter(|(id, table)| catalog.find_drop(**id).is_none() && table.discarded.is_none());
        tables.map(measure_table).collect()
    }
}
