//! Lets the scans of a transaction see its uncommitted writes.

use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch};
use bytes::Bytes;
use itertools::Itertools;
use rumordb_segment::{KeyProbe, Segment, SegmentSchema, encode_segment};
use rumordb_storage::{SnapshotPart, TableSnapshot};
use rumordb_types::array::build_array;
use rumordb_types::hash::hash_columns;
use rumordb_types::{
    ColumnId, ColumnType, Cut, Distribution, Partition, SqlResult, TableSchema, Value,
};
use serde::{Deserialize, Serialize};

/// The uncommitted writes of a transaction to one table.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TableOverlay {
    /// The written keys. No key is in two of them.
    pub writes: Vec<EncodedWrites>,
    /// The rows that the scan reads in place of the stored ones.
    pub difference: Option<super::CutDifference>,
    /// The cut at which the scan reads a staged generation, which only this transaction has written.
    pub staging_cut: Option<Cut>,
}

/// The final state of some written keys, as segments. Each key hides its stored row.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EncodedWrites {
    /// The inserted or updated rows, with all columns.
    rows: Option<Bytes>,
    /// The key columns of the deleted rows.
    deleted_keys: Option<Bytes>,
}

impl EncodedWrites {
    /// Encodes `rows` and `deleted_keys` of `table`.
    pub fn encode(
        table: &TableSchema,
        rows: &[&Vec<Value>],
        deleted_keys: &[&Vec<Value>],
    ) -> SqlResult<Self> {
        let key_schema = SegmentSchema {
            columns: list_columns(table, &table.primary_key),
            key_columns: Vec::new(),
        };
        Ok(Self {
            rows: encode_rows(&SegmentSchema::from(table), rows)?,
            deleted_keys: encode_rows(&key_schema, deleted_keys)?,
        })
    }

    /// Returns the encoded size.
    pub fn get_byte_count(&self) -> usize {
        self.rows.iter().chain(&self.deleted_keys).map(Bytes::len).sum()
    }
}

impl TableOverlay {
    /// Excludes the replaced and deleted rows from `snapshot`, and adds the rows of `partition`.
    pub(super) fn apply_writes(
        &self,
        table: &TableSchema,
        partition: Option<&Partition>,
        snapshot: &mut TableSnapshot,
    ) -> SqlResult<()> {
        let (key_columns, mut added_parts) = (list_columns(table, &table.primary_key), Vec::new());
        for EncodedWrites { rows, deleted_keys } in &self.writes {
            for (bytes, has_rows) in [(rows, true), (deleted_keys, false)] {
                let Some(bytes) = bytes else { continue };
                let segment = Segment::open_bytes(bytes.clone())?;
                let (own_rows, other_rows) = split_rows(table, partition, &segment)?;
                if own_rows.is_empty() {
                    continue;
                }
                exclude_keys(snapshot, segment.take_rows(&key_columns, &own_rows)?)?;
                let excluded_rows =
                    (!other_rows.is_empty()).then(|| Arc::new(other_rows.into_iter().collect()));
                added_parts.extend(
                    has_rows.then(|| SnapshotPart { segment: segment.into(), excluded_rows }),
                );
            }
        }
        snapshot.parts.extend(added_parts);
        Ok(())
    }
}

fn list_columns(table: &TableSchema, indices: &[usize]) -> Vec<(ColumnId, ColumnType)> {
    indices
        .iter()
        .map(|&index| (table.columns[index].id, table.columns[index].column_type))
        .collect()
}

fn encode_rows(schema: &SegmentSchema, rows: &[&Vec<Value>]) -> SqlResult<Option<Bytes>> {
    if rows.is_empty() {
        return Ok(None);
    }
    let build_column = |(index, &(_, column_type)): (usize, &(_, _))| {
        build_array(column_type, rows.iter().map(|row| &row[index])).map(|array| ("", array))
    };
    let columns: Vec<_> = schema.columns.iter().enumerate().map(build_column).try_collect()?;
    encode_segment(schema, &[RecordBatch::try_from_iter(columns)?], &[]).map(Some)
}

/// Returns the indices of the rows of `segment` that belong to `partition`, and those of the others.
fn split_rows(
    table: &TableSchema,
    partition: Option<&Partition>,
    segment: &Segment,
) -> SqlResult<(Vec<u32>, Vec<u32>)> {
    let indices = 0..segment.get_row_count() as u32;
    let (Distribution::Hash(columns), Some(partition)) = (&table.distribution, partition) else {
        return Ok((indices.collect(), Vec::new()));
    };
    let hashes =
        hash_columns(&segment.read_rows(&list_columns(table, columns), 0..indices.len())?)?;
    Ok(indices.partition(|&index| partition.hash_range.contains(&hashes[index as usize])))
}

fn exclude_keys(snapshot: &mut TableSnapshot, keys: Vec<ArrayRef>) -> SqlResult<()> {
    let probe = KeyProbe::new(keys)?;
    for part in &mut snapshot.parts {
        let matches = part.segment.find_keys(&probe)?;
        if !matches.is_empty() {
            let excluded_rows = Arc::make_mut(part.excluded_rows.get_or_insert_default());
            excluded_rows.extend(matches.iter().map(|found| found.row_index));
        }
    }
    Ok(())
}
