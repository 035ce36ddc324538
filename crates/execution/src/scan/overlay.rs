//! Lets the scans of a transaction see its uncommitted writes.

use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch};
use rumordb_segment::{KeyProbe, Segment, SegmentSchema, encode_segment};
use rumordb_storage::{SnapshotPart, TableSnapshot};
use rumordb_types::array::build_array;
use rumordb_types::hash::hash_key;
use rumordb_types::{Cut, Distribution, Partition, SqlResult, TableSchema, Value};
use serde::{Deserialize, Serialize};

/// The uncommitted writes of a transaction to one table.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TableOverlay {
    /// The final state of each inserted or updated row, with all columns. Keys are distinct. Each
    /// row hides the stored row with its primary key.
    pub rows: Vec<Vec<Value>>,
    /// The primary keys of the deleted rows.
    pub deleted_keys: Vec<Vec<Value>>,
    /// The rows that the scan reads in place of the stored ones.
    pub difference: Option<super::CutDifference>,
    /// The cut at which the scan reads a staged generation, which only this transaction has written.
    pub staging_cut: Option<Cut>,
}

impl TableOverlay {
    /// Excludes the replaced and deleted rows from `snapshot`, and adds the rows of `partition`.
    pub(super) fn apply_writes(
        &self,
        table: &TableSchema,
        partition: Option<&Partition>,
        snapshot: &mut TableSnapshot,
    ) -> SqlResult<()> {
        let is_in_partition = |row: &&Vec<Value>| match (&table.distribution, partition) {
            (Distribution::Hash(columns), Some(partition)) => {
                partition.hash_range.contains(&hash_key(columns.iter().map(|&column| &row[column])))
            }
            _ => true,
        };
        let rows: Vec<_> = self.rows.iter().filter(is_in_partition).collect();
        let probe = KeyProbe::new(self.build_hidden_keys(table, &rows)?)?;
        for part in &mut snapshot.parts {
            let matches = part.segment.find_keys(&probe)?;
            if !matches.is_empty() {
                let excluded_rows = Arc::make_mut(part.excluded_rows.get_or_insert_default());
                excluded_rows.extend(matches.iter().map(|found| found.row_index));
            }
        }
        if !rows.is_empty() {
            snapshot.parts.push(build_part(table, &rows)?);
        }
        Ok(())
    }

    fn build_hidden_keys(
        &self,
        table: &TableSchema,
        rows: &[&Vec<Value>],
    ) -> SqlResult<Vec<ArrayRef>> {
        let build_column = |(position, &column): (usize, &usize)| {
            let deleted_values = self.deleted_keys.iter().map(|key| &key[position]);
            let values = rows.iter().map(|row| &row[column]).chain(deleted_values);
            build_array(table.columns[column].column_type, values)
        };
        table.primary_key.iter().enumerate().map(build_column).collect()
    }
}

fn build_part(table: &TableSchema, rows: &[&Vec<Value>]) -> SqlResult<SnapshotPart> {
    let columns =
        table.columns.iter().enumerate().map(|(index, column)| {
            build_array(column.column_type, rows.iter().map(|row| &row[index]))
        });
    let batch = RecordBatch::try_new(table.to_arrow(), columns.collect::<SqlResult<_>>()?)?;
    let segment = Segment::open_bytes(encode_segment(&SegmentSchema::from(table), &[batch], &[])?)?;
    Ok(SnapshotPart { segment: Arc::new(segment), excluded_rows: None })
}
