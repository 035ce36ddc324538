//! The response that has the histories of a dimension's changed keys, and how an owner reads it.
//!
//! Its request is a [`RowRequest`]. The floor of the label is the floor of the histories, and the owners
//! wait for the cut.

use std::sync::Arc;

use bytes::Bytes;
use itertools::Itertools;
use rumordb_execution::Executor;
use rumordb_kernels::find_slice;
use rumordb_network::ServiceId;
use rumordb_storage::{CutRange, KeyHistory, Storage};
use rumordb_types::{ColumnId, HashRange, PartitionId, SqlResult, SqlState, TableId};
use serde::{Deserialize, Serialize};

use super::gather::{OwnerResponse, hash_keys, read_keys};
use super::protocol::{
    KeyedRow, RowRequest, TableRequest, VectorDifference, decode_range, encode_range,
};
use super::table_history::MAX_BYTE_COUNT;
use crate::wire::{build_protocol_error, decode_message};

/// Takes a role and an encoded request, and returns [`EncodedHistories`] or an error.
const HISTORY_SERVICE: ServiceId = ServiceId(54);
/// The first protocol version that has the service.
pub(super) const HISTORY_PROTOCOL_VERSION: u8 = 9;
/// The limit on the changed keys of a table. A request for the rows at one cut serves more.
const MAX_CHANGED_KEY_COUNT: usize = 2048;
const MIN_CHANGED_KEY_LIMIT_PER_PARTITION: usize = 256;
/// A response omits a table whose histories exceed [`MAX_BYTE_COUNT`], or one partition's share of it.
const MIN_BYTE_LIMIT_PER_PARTITION: usize = 1 << 20;

pub(super) struct HistoryResponse {
    /// The cuts among which only the changed keys differ.
    pub range: CutRange,
    /// Lacks a table that has too many changes, an expiry or an erasure in the range, or discarded rows.
    /// Lacks all if the ceiling does not cover the floor.
    pub tables: Vec<TableHistories>,
}

/// Keys in hash order.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct TableHistories {
    table: TableId,
    pub column_ids: Vec<ColumnId>,
    pub changed_keys: Arc<Vec<(u64, KeyHistory)>>,
    /// At the floor of the range.
    pub requested_rows: Vec<KeyedRow>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct EncodedHistories {
    range: [VectorDifference; 2],
    tables: Vec<TableHistories>,
}

impl TableHistories {
    fn estimate_size(&self) -> usize {
        self.changed_keys.iter().map(|(_, history)| history.estimate_size()).sum()
    }
}

impl HistoryResponse {
    pub fn find_table(&self, table: TableId) -> Option<&TableHistories> {
        self.tables.iter().find(|histories| histories.table == table)
    }

    /// Encodes the tables and keys that `request` names.
    pub fn encode_response(&self, request: &RowRequest) -> EncodedHistories {
        let select_keys = |TableRequest { schema, keys }: &TableRequest| {
            let TableHistories { table, column_ids, changed_keys, requested_rows } =
                self.find_table(schema.id)?;
            let find_row = |key| requested_rows.binary_search_by_key(key, |row| row.0).ok();
            let indices = keys.iter().filter_map(find_row);
            Some(TableHistories {
                table: *table,
                column_ids: column_ids.clone(),
                changed_keys: Arc::clone(changed_keys),
                requested_rows: indices.map(|index| requested_rows[index].clone()).collect(),
            })
        };
        EncodedHistories {
            range: encode_range(&request.cut, &self.range),
            tables: request.tables.iter().filter_map(select_keys).collect(),
        }
    }
}

impl OwnerResponse for HistoryResponse {
    const SERVICE: ServiceId = HISTORY_SERVICE;

    fn read_partition(
        storage: &Storage,
        request: &RowRequest,
        (partition, hash_range): &(PartitionId, HashRange),
        partition_count: usize,
    ) -> SqlResult<Self> {
        let label = request.label.as_ref().ok_or_else(|| build_protocol_error("expected a label"));
        let floor = &label?.floor;
        let ceiling = storage.get_vector(*partition);
        if !ceiling.covers(floor) {
            return Ok(Self {
                range: CutRange { floor: floor.clone(), ceiling },
                tables: Vec::new(),
            });
        }
        let max_key_count =
            (MAX_CHANGED_KEY_COUNT / partition_count).max(MIN_CHANGED_KEY_LIMIT_PER_PARTITION);
        let max_byte_count = (MAX_BYTE_COUNT / partition_count).max(MIN_BYTE_LIMIT_PER_PARTITION);
        let (mut ranges, mut tables) = (Vec::new(), Vec::new());
        let mut read_table = |TableRequest { schema, keys }: &TableRequest| -> SqlResult<_> {
            let histories = storage.read_histories(*partition, schema, floor, max_key_count)?;
            let Some(histories) = histories else { return Ok(None) };
            ranges.push(histories.range);
            let keys = &keys[find_slice(keys, hash_range)];
            Ok(Some(TableHistories {
                table: schema.id,
                column_ids: schema.columns.iter().map(|column| column.id).collect(),
                changed_keys: hash_keys(schema, histories.keys)?.into(),
                requested_rows: read_keys(storage, *partition, schema, keys, floor)?,
            }))
        };
        for table in &request.tables {
            match read_table(table) {
                // The rows of a dropped table are gone, which must not fail the other tables.
                Err(error) if error.state == SqlState::DATA_UNAVAILABLE => {}
                histories => tables
                    .extend(histories?.filter(|table| table.estimate_size() <= max_byte_count)),
            }
        }
        let range = ranges.into_iter().reduce(CutRange::intersect_range);
        Ok(Self { range: range.unwrap_or_else(|| CutRange::from_cut(floor)), tables })
    }

    fn merge_responses(request: &RowRequest, responses: Vec<Self>) -> Self {
        let (ranges, tables): (Vec<_>, Vec<_>) =
            responses.into_iter().map(|response| (response.range, response.tables)).unzip();
        let mut parts = tables.into_iter().flatten().into_group_map_by(|part| part.table);
        let merge_table = |TableRequest { schema, .. }: &TableRequest| {
            let parts = parts.remove(&schema.id).filter(|parts| parts.len() == ranges.len())?;
            if parts.iter().map(TableHistories::estimate_size).sum::<usize>() > MAX_BYTE_COUNT {
                return None;
            }
            let (mut changed_keys, mut requested_rows) = (Vec::new(), Vec::new());
            for part in parts {
                changed_keys.extend(Arc::unwrap_or_clone(part.changed_keys));
                requested_rows.extend(part.requested_rows);
            }
            changed_keys.sort_by_key(|(hash, _)| *hash);
            requested_rows.sort_by_key(|(hash, _)| *hash);
            Some(TableHistories {
                table: schema.id,
                column_ids: schema.columns.iter().map(|column| column.id).collect(),
                changed_keys: changed_keys.into(),
                requested_rows,
            })
        };
        let tables = request.tables.iter().filter_map(merge_table).collect();
        let range = ranges.into_iter().reduce(CutRange::intersect_range);
        Self { range: range.unwrap_or_else(|| CutRange::from_cut(&request.cut.vector)), tables }
    }

    fn decode_reply(reply: &Bytes, _: &Executor, request: &RowRequest) -> SqlResult<Self> {
        let EncodedHistories { range, tables } = decode_message::<SqlResult<_>>(reply)??;
        Ok(Self { range: decode_range(&request.cut, range)?, tables })
    }
}
