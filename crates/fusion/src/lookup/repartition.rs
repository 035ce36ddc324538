//! Dimensions whose join key is not their primary key.
//!
//! The rows of such a key can be in any partition. The owner of a hash range therefore asks every
//! partition for the rows whose join keys are in that range, and indexes those. Both steps depend
//! only on the query's cut, so any replica can repeat them after a failure.

use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch};
use datafusion::execution::memory_pool::{MemoryPool, MemoryReservation};
use itertools::Itertools;
use rumordb_kernels::{IntegerVector, find_slice};
use rumordb_sql::convert_error;
use rumordb_storage::TableSnapshot;
use rumordb_types::{Distribution, HashRange, SqlResult};

use super::dimension::{DimensionRows, compile_dimension, decode_rows};
use super::failover::OwnerCaller;
use super::keys::{Keys, convert_key_columns, list_valid_keys};
use super::protocol::{PartitionReply, PartitionRequest, ReplyColumn, ReplyMatches, Selection};
use crate::resources::reserve_memory;
use crate::scan::{Encoding, IntegerExpression};
use crate::specification::{Dimension, Expression};
use crate::wire::build_protocol_error;

/// The qualifying rows of one partition, in the order of their join keys' hashes.
pub(super) struct SortedRows {
    keys: Keys,
    columns: Vec<IntegerVector>,
    encodings: Vec<Encoding>,
    _reservation: MemoryReservation,
}

impl SortedRows {
    pub async fn scan_rows(
        dimension: &Dimension,
        snapshot: TableSnapshot,
        pool: &Arc<dyn MemoryPool>,
    ) -> SqlResult<Self> {
        let (scans, [keys, outputs]) = compile_dimension(dimension, snapshot, pool)?;
        let reservation = reserve_memory(pool, "repartitioned rows of a lookup", 0)?;
        let (mut key_pieces, mut column_pieces) = (Vec::new(), vec![Vec::new(); outputs.len()]);
        for scan in scans {
            scan.visit_vectors(scan.program.get_steps(), |reader| {
                let values = IntegerExpression::evaluate_all(&keys, reader)?;
                let (keys, columns) = remove_null_keys(
                    dimension,
                    &convert_key_columns(&keys, &values)?,
                    IntegerExpression::evaluate_all(&outputs, reader)?,
                )?;
                let byte_count = keys.get_byte_count() + 8 * keys.get_count() * columns.len();
                key_pieces.push(keys);
                column_pieces.iter_mut().zip(columns).for_each(|(all, piece)| all.push(piece));
                reservation.try_grow(2 * byte_count).map_err(convert_error)
            })
            .await?;
        }
        let (keys, rows) = Keys::concatenate_keys(dimension, &key_pieces).sort_keys();
        let sort_column = |pieces: Vec<_>| IntegerVector::build_table(&pieces).take_values(&rows);
        let columns = column_pieces.into_iter().map(sort_column).collect();
        reservation.shrink(reservation.size() / 2);
        let encodings = outputs.into_iter().map(|output| output.encoding).collect();
        Ok(Self { keys, columns, encodings, _reservation: reservation })
    }

    /// Returns the rows whose keys have hashes in `range`.
    pub fn build_reply(&self, range: &HashRange) -> SqlResult<PartitionReply> {
        let rows = find_slice(self.keys.get_hashes(), range);
        let encode_column = |(column, encoding): (&IntegerVector, _)| {
            ReplyColumn::encode_column(&column.slice_values(rows.start, rows.len()), encoding)
        };
        let columns = self.columns.iter().zip(&self.encodings).map(encode_column).try_collect()?;
        let matches = ReplyMatches::ByKey(Keys::encode_lists(&[self.keys.slice_keys(rows)]));
        Ok(PartitionReply { matches, columns })
    }

    pub fn into_rows(self) -> RangeRows {
        RangeRows { pieces: vec![(self.keys, self.columns)], encodings: self.encodings }
    }
}

/// All rows of a dimension whose keys are in one hash range.
pub(super) struct RangeRows {
    pub pieces: Vec<DimensionRows>,
    pub encodings: Vec<Encoding>,
}

impl RangeRows {
    /// Returns the values of each output.
    pub fn decode_outputs(self) -> SqlResult<Vec<ArrayRef>> {
        let decode_output = |(index, encoding): (usize, &Encoding)| {
            let pieces = self.pieces.iter().map(|(_, columns)| columns[index].clone());
            encoding.decode_vector(&IntegerVector::build_table(&pieces.collect_vec()))
        };
        self.encodings.iter().enumerate().map(decode_output).collect()
    }
}

/// Returns whether each partition of `dimension` already has all rows of the keys in its range.
pub(super) fn is_stored_by_key(dimension: &Dimension) -> bool {
    let (table, keys) = (&dimension.table, dimension.list_keys());
    let Distribution::Hash(columns) = &table.distribution else { return true };
    let key_columns = keys.iter().map(|key| table.find_column_by_name(&key.0.try_as_col()?.name));
    key_columns.eq(columns.iter().copied().map(Some))
}

/// Fetches the rows of the dimension of `caller` whose keys have hashes in `range`.
pub(super) async fn collect_range(
    caller: &OwnerCaller,
    range: HashRange,
    encodings: Vec<Encoding>,
) -> SqlResult<RangeRows> {
    let selection = Selection::RowsInRange(range);
    let requests = (caller.read_plan.layout.partitions.iter().map(|source| source.id).sorted())
        .map(|partition| PartitionRequest { partition, selection: selection.clone() });
    let replies = caller.call_owners(requests.collect()).await?;
    let pieces = replies.iter().map(|reply| decode_rows(reply, &encodings)).try_collect()?;
    Ok(RangeRows { pieces, encodings })
}

/// Returns the rows of `batch`, whose columns the keys and outputs of `dimension` name.
pub(super) fn convert_batch(
    dimension: &Dimension,
    batch: &RecordBatch,
    encodings: &[Encoding],
) -> SqlResult<DimensionRows> {
    let find_array = |Expression(column): &Expression| {
        let array = column.try_as_col().and_then(|column| batch.column_by_name(&column.name));
        array.cloned().ok_or_else(|| build_protocol_error(format!("no column is called {column}")))
    };
    let keys: Vec<_> = dimension.list_keys().iter().map(find_array).try_collect()?;
    let outputs = encodings.iter().zip(&dimension.outputs);
    let outputs = outputs.map(|(encoding, output)| encoding.encode_array(&find_array(output)?));
    remove_null_keys(dimension, &keys, outputs.try_collect()?)
}

/// Returns the rows with `key_columns` and `outputs` whose keys contain no NULL.
fn remove_null_keys(
    dimension: &Dimension,
    key_columns: &[ArrayRef],
    outputs: Vec<IntegerVector>,
) -> SqlResult<DimensionRows> {
    let keys = Keys::from_columns(dimension, key_columns)?;
    if key_columns.iter().all(|column| column.null_count() == 0) {
        return Ok((keys, outputs));
    }
    let rows = list_valid_keys(key_columns);
    Ok((keys.take_keys(&rows), outputs.iter().map(|column| column.take_values(&rows)).collect()))
}
