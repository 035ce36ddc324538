//! The stored form of summaries.
//!
//! A summary is a row of a segment of the kind [`SegmentKind::Summaries`]: the key and one byte
//! string. Its row is not part of that, but is the key's current row in the table. So summaries are
//! masked, merged and made durable like resolved rows. They are local, and in no digest or export.

use std::sync::Arc;

use itertools::Itertools;
use rumordb_catalog::build_internal_schema;
use rumordb_types::error::build_corruption_error;
use rumordb_types::{ColumnType, Distribution, SqlResult, TableSchema, Value};

use super::{KeySummary, OperationReference, PrefixSummary};
use crate::encoding::{append_encoding, decode_extended_value};
use crate::keys::{KeyBatch, RowAddress};
use crate::operation::{Key, Row, measure_values};
use crate::replica::Table;
use crate::stored_segment::{SegmentKind, StoredSegment, list_key_columns};

const DESCRIPTION: &str = "the summary of a key";

/// What a table holds of the resolved operations of one key.
#[derive(Default)]
pub(crate) struct StoredKey {
    pub row_address: Option<RowAddress>,
    pub summary_address: Option<RowAddress>,
    /// None if the key may have operations, but has no stored summary.
    pub summary: Option<KeySummary>,
    pub prefix: Option<Box<PrefixSummary>>,
    /// The number of operations in the stored summary.
    pub operation_count: u64,
    /// Whether one of them is flagged as conflicting.
    pub has_conflict_flag: bool,
}

impl KeySummary {
    /// Returns the row that stores this summary of `key`, and its `prefix`.
    pub fn encode_row(&self, key: &Key, prefix: Option<&PrefixSummary>) -> Row {
        let mut bytes = append_encoding(Vec::with_capacity(128), &(self, prefix));
        if let Some(stamps) = &self.state.stamps {
            let prefix_stamps = prefix.and_then(|prefix| prefix.summary.state.stamps.as_ref());
            bytes = append_encoding(bytes, &(stamps, prefix_stamps));
        }
        key.iter().cloned().chain([Value::Bytes(bytes)]).collect()
    }

    /// Decodes the last value of [`Self::encode_row`].
    fn decode_bytes(bytes: &[u8]) -> SqlResult<(Self, Option<Box<PrefixSummary>>)> {
        let ((mut summary, mut prefix), stamps): ((Self, Option<Box<PrefixSummary>>), _) =
            decode_extended_value(bytes, DESCRIPTION)?;
        if let Some((stamps, prefix_stamps)) = stamps {
            summary.state.stamps = Some(stamps);
            if let Some(prefix) = &mut prefix {
                prefix.summary.state.stamps = prefix_stamps;
            }
        }
        Ok((summary, prefix))
    }
}

/// Returns the schema of the summaries of the table with `schema`.
pub(crate) fn build_summary_schema(schema: &TableSchema) -> Arc<TableSchema> {
    let key_columns = list_key_columns(schema).into_iter().map(|(_, key_type)| ("key", key_type));
    let columns = key_columns.chain([("summary", ColumnType::Bytea)]).collect_vec();
    let primary_key = (0..schema.primary_key.len()).collect();
    build_internal_schema(schema.id, "summaries", &columns, primary_key, Distribution::Replicated)
}

/// Returns what `segments`, which are those of `table` or of an earlier version, hold of each key.
pub(crate) fn load_stored_keys(
    table: &Table,
    segments: &[Arc<StoredSegment>],
    batch: &KeyBatch,
) -> SqlResult<Vec<StoredKey>> {
    let key_count = batch.keys.len();
    let row_addresses = find_current_rows(segments, batch, SegmentKind::has_rows, key_count)?;
    let mut rows = read_rows(segments, &table.schema, batch, &row_addresses)?;
    let is_single_insert = |address: &RowAddress| {
        let segment = &segments[address.segment_index];
        segment.has_operations() && !segment.flags.replayed.contains(address.row_index)
    };
    let inserts =
        row_addresses.iter().map(|address| address.filter(is_single_insert)).collect_vec();
    let other_count = key_count - inserts.iter().flatten().count();
    let is_summary = |kind| kind == SegmentKind::Summaries;
    let summary_addresses = find_current_rows(segments, batch, is_summary, other_count)?;
    let mut summary_schema = Arc::unwrap_or_clone(build_summary_schema(&table.schema));
    summary_schema.columns.drain(..summary_schema.primary_key.len());
    let summary_rows = read_rows(segments, &summary_schema, batch, &summary_addresses)?;

    let mut stored_keys = Vec::with_capacity(key_count);
    for (index, summary_row) in summary_rows.into_iter().enumerate() {
        let (row_address, summary_address) = (row_addresses[index], summary_addresses[index]);
        let mut stored = StoredKey { row_address, summary_address, ..StoredKey::default() };
        match summary_row.as_deref() {
            Some([Value::Bytes(bytes)]) => {
                let (mut summary, prefix) = KeySummary::decode_bytes(bytes)?;
                (summary.state.row, summary.stored_row) = (rows[index].take(), row_address);
                summary.charged_byte_count = summary.state.row.as_deref().map_or(0, measure_values);
                summary.order.close_barrier();
                stored.operation_count = summary.operation_count;
                stored.has_conflict_flag = summary.may_have_conflict;
                (stored.summary, stored.prefix) = (Some(summary), prefix);
            }
            Some(_) => return Err(build_corruption_error(DESCRIPTION, "it is not a byte string")),
            None if row_address.is_none() && table.has_all_summaries() => {
                stored.summary = Some(KeySummary::default());
            }
            None => {}
        }
        stored_keys.push(stored);
    }
    for (segment_index, key_indices, row_indices) in group_by_segment(&inserts) {
        let provenances = segments[segment_index].read_provenances(&row_indices)?;
        for ((index, row_index), provenance) in
            key_indices.into_iter().zip(row_indices).zip(&provenances)
        {
            let (address, position) =
                (RowAddress { segment_index, row_index }, provenance.get_position());
            let (mut summary, row) =
                (KeySummary::default(), &rows[index].take().unwrap_or_default());
            let operation = OperationReference { provenance, position, address, row };
            stored_keys[index].summary = summary.add_operation(table, operation).then_some(summary);
        }
    }
    Ok(stored_keys)
}

/// Returns each key's row that is neither masked nor pending, among the `segments` whose kind
/// satisfies `is_selected`. At most `max_row_count` keys have one.
pub(crate) fn find_current_rows(
    segments: &[Arc<StoredSegment>],
    batch: &KeyBatch,
    is_selected: fn(SegmentKind) -> bool,
    max_row_count: usize,
) -> SqlResult<Vec<Option<RowAddress>>> {
    let (mut addresses, mut row_count) = (vec![None; batch.keys.len()], 0);
    for (segment_index, segment) in segments.iter().enumerate() {
        if row_count >= max_row_count || !is_selected(segment.kind) || segment.is_fully_masked() {
            continue;
        }
        for found in batch.find_rows(segment)?.iter_range(0..segment.get_row_count()) {
            let (flags, row_index) = (&segment.flags, found.row_index);
            if !flags.masked.contains(row_index) && !flags.pending.contains(row_index) {
                let address = RowAddress { segment_index, row_index };
                if let Some(previous) = addresses[found.key_index as usize].replace(address) {
                    let cause =
                        format!("one key has the current rows {previous:?} and {address:?}");
                    return Err(build_corruption_error("the row flags of a table", cause));
                }
                row_count += 1;
            }
        }
    }
    Ok(addresses)
}

/// Returns the rows at `addresses` with the columns of `schema`, and charges them to `batch`.
pub(crate) fn read_rows(
    segments: &[Arc<StoredSegment>],
    schema: &TableSchema,
    batch: &KeyBatch,
    addresses: &[Option<RowAddress>],
) -> SqlResult<Vec<Option<Row>>> {
    let mut rows = vec![None; addresses.len()];
    for (segment_index, key_indices, row_indices) in group_by_segment(addresses) {
        let mut start = 0;
        while start < row_indices.len() {
            for row in segments[segment_index].read_first_rows(schema, &row_indices[start..])? {
                batch.charge_bytes(measure_values(&row))?;
                rows[key_indices[start]] = Some(row);
                start += 1;
            }
        }
    }
    Ok(rows)
}

/// Returns each segment index among `addresses`, with their indices and their ascending rows.
fn group_by_segment(addresses: &[Option<RowAddress>]) -> Vec<(usize, Vec<usize>, Vec<u32>)> {
    let entries =
        addresses.iter().enumerate().filter_map(|(index, address)| Some(((*address)?, index)));
    let entries = entries.sorted_unstable().collect_vec();
    let groups = entries.chunk_by(|left, right| left.0.segment_index == right.0.segment_index);
    let split_group = |group: &[(RowAddress, usize)]| {
        let (indices, rows) =
            group.iter().map(|(address, index)| (index, address.row_index)).unzip();
        (group[0].0.segment_index, indices, rows)
    };
    groups.map(split_group).collect()
}
