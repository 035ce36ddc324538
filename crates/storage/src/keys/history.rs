//! The operations of a batch of keys, in replay order.
//!
//! A key can have more operations than fit in memory. So they are read in passes, each of which
//! collects the earliest ones that the previous passes have left. Storage order is close to replay
//! order, so the timestamps of segments and pages confine a pass to about what it collects.

use rumordb_types::{HybridTimestamp, SqlResult};

use super::{KeyBatch, OperationFilter, RowAddress, visit_operations};
use crate::erasure::Deletions;
use crate::expiry::{ExpiryState, KeyExpiries};
use crate::operation::{Position, Provenance, Row, measure_values};
use crate::replica::Table;

/// A pass drops the later half of its operations when they reach this size.
const MAX_PASS_BYTE_COUNT: usize = 16 << 20;

/// An operation of the key with `key_index`.
#[derive(Debug)]
pub(crate) struct StoredOperation {
    pub key_index: usize,
    pub address: RowAddress,
    pub provenance: Provenance,
    /// Empty unless the action has a row.
    pub row: Row,
    pub expiry_state: ExpiryState,
    /// Whether a deletion has erased it. Its `expiry_state` is then `Erased` too.
    pub is_deleted: bool,
}

impl StoredOperation {
    fn get_byte_count(&self) -> usize {
        size_of::<Self>() + measure_values(&self.row) + self.provenance.action.measure_assignments()
    }
}

/// Passes the operations of the keys of `batch` that `filter` selects to `visit_operation`.
pub(crate) fn visit_in_replay_order(
    table: &Table,
    batch: &KeyBatch,
    filter: &OperationFilter,
    mut visit_operation: impl FnMut(StoredOperation) -> SqlResult<()>,
) -> SqlResult<()> {
    let mut start = None;
    loop {
        let (operations, end) = collect_earliest(table, batch, filter.clone(), start)?;
        operations.into_iter().try_for_each(&mut visit_operation)?;
        if end <= start {
            return Ok(());
        }
        start = end;
    }
}

/// Passes all operations of the keys of `batch` to `visit_operation`, with their expiry states and with
/// what the expiries have seen of their keys.
pub(crate) fn visit_histories(
    table: &Table,
    batch: &KeyBatch,
    mut visit_operation: impl FnMut(&StoredOperation, &KeyExpiries) -> SqlResult<()>,
) -> SqlResult<()> {
    let (Table { schema, expiries, .. }, filter) = (table, &OperationFilter::default());
    let deletions = Deletions::load(table, batch)?;
    let mark_if_deleted = |operation: StoredOperation| {
        let StoredOperation { key_index, provenance, .. } = &operation;
        let is_deleted = deletions.is_erased(*key_index, provenance, provenance.get_position());
        StoredOperation { is_deleted, ..operation }
    };
    let mut visit_classified = |operation: StoredOperation, key_expiries: &KeyExpiries| {
        let expiry_state = key_expiries.classify_operation(schema, &operation);
        visit_operation(&StoredOperation { expiry_state, ..operation }, key_expiries)
    };
    let mut key_expiries = KeyExpiries::default();
    if !expiries.is_empty() {
        if let Some(histories) = collect_histories(table, batch)? {
            return histories.into_iter().try_for_each(|operations| {
                let operations: Vec<_> = operations.into_iter().map(mark_if_deleted).collect();
                let key_expiries = expiries.classify_key(schema, |visit| {
                    operations.iter().for_each(visit);
                    Ok(())
                })?;
                operations.into_iter().try_for_each(|found| visit_classified(found, &key_expiries))
            });
        }
        // This fails unless the batch has only one key.
        batch.charge_bytes(usize::MAX)?;
        key_expiries = expiries.classify_key(schema, |visit| {
            visit_in_replay_order(table, batch, filter, |operation| {
                visit(&mark_if_deleted(operation));
                Ok(())
            })
        })?;
    }
    visit_in_replay_order(table, batch, filter, |operation| {
        visit_classified(mark_if_deleted(operation), &key_expiries)
    })
}

/// Returns the operations of each key of `batch` in replay order, if they all fit in one pass.
fn collect_histories(
    table: &Table,
    batch: &KeyBatch,
) -> SqlResult<Option<Vec<Vec<StoredOperation>>>> {
    let (operations, None) = collect_earliest(table, batch, OperationFilter::default(), None)?
    else {
        return Ok(None);
    };
    let mut histories: Vec<_> = batch.keys.iter().map(|_| Vec::new()).collect();
    for operation in operations {
        batch.charge_bytes(operation.get_byte_count())?;
        histories[operation.key_index].push(operation);
    }
    Ok(Some(histories))
}

/// Returns the earliest operations from `start` on, and the position of the next if there is one.
fn collect_earliest(
    table: &Table,
    batch: &KeyBatch,
    mut filter: OperationFilter,
    start: Option<Position>,
) -> SqlResult<(Vec<StoredOperation>, Option<Position>)> {
    filter.min_timestamp = start.map_or(filter.min_timestamp, |(timestamp, ..)| timestamp);
    let (mut collected, mut byte_count, mut end) = (Vec::<StoredOperation>::new(), 0, None);
    visit_operations(table, batch, &filter, |mut chunk| {
        for (index, found) in chunk.operations.iter().enumerate() {
            let position = found.get_position();
            if Some(position) < start || end.is_some_and(|end| position >= end) {
                continue;
            }
            let provenance = found.run.get_provenance(found.address.row_index);
            let operation = StoredOperation {
                key_index: found.key_index,
                address: found.address,
                row: if provenance.action.has_row() { chunk.take_row(index)? } else { Row::new() },
                provenance,
                expiry_state: ExpiryState::Live,
                is_deleted: false,
            };
            byte_count += operation.get_byte_count();
            batch.check_replay_size(byte_count)?;
            collected.push(operation);
            if byte_count > MAX_PASS_BYTE_COUNT && collected.len() > 1 {
                collected.sort_by_key(|operation| operation.provenance.get_position());
                let first_dropped = collected[collected.len() / 2].provenance.get_position();
                collected.truncate(collected.len() / 2);
                byte_count = collected.iter().map(StoredOperation::get_byte_count).sum();
                filter.end_timestamp.set(first_dropped.0.0.checked_add(1).map(HybridTimestamp));
                end = Some(first_dropped);
            }
        }
        Ok(())
    })?;
    collected.sort_by_key(|operation| operation.provenance.get_position());
    Ok((collected, end))
}
