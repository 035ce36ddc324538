//! The replay of keys whose operations do not commute.
//!
//! A sum of floats, or a stock at its bound, needs a replay for each operation that arrives out of
//! order. The first replay of such a key starts at its first operation. It leaves a *prefix summary*,
//! of all operations below a recent timestamp, at which the following ones start.

use itertools::Itertools;
use rumordb_types::{HybridTimestamp, SqlResult, VersionVector};
use serde::{Deserialize, Serialize};

use super::KeySummary;
use crate::expiry::{ExpirySet, ExpiryState, KeyExpiries};
use crate::keys::{
    KeyBatch, OperationFilter, RowAddress, StoredOperation, visit_histories, visit_in_replay_order,
    visit_operations,
};
use crate::operation::{Row, measure_values};
use crate::replica::Table;

/// The summary of all operations of a key whose timestamps are below `end`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct PrefixSummary {
    pub(super) end: HybridTimestamp,
    /// Lacks its row.
    pub(super) summary: KeySummary,
    pub(super) row: Option<Row>,
}

/// The parameters and the results of the replay of one key.
#[derive(Default)]
pub(crate) struct KeyRebuild {
    /// Where the replay starts. Afterwards, the latest valid prefix.
    pub prefix: Option<Box<PrefixSummary>>,
    /// The expiries that the first prefix reflects, if not all. The others must keep the key alive.
    pub prefix_expiries: Option<ExpirySet>,
    /// The end of the prefix that the replay is to leave.
    pub next_prefix_end: Option<HybridTimestamp>,
    pub summary: KeySummary,
    /// The operations that have recorded a conflict.
    pub conflicting_rows: Vec<RowAddress>,
}

impl PrefixSummary {
    pub fn get_operation_count(&self) -> u64 {
        self.summary.operation_count
    }

    /// Returns an estimate of the size in memory: the row, and the writers and order of each column.
    pub fn estimate_size(&self) -> usize {
        const COLUMN_STATE_BYTE_COUNT: usize = 256;
        let row = self.row.as_deref().unwrap_or_default();
        size_of::<Self>() + measure_values(row) + row.len() * COLUMN_STATE_BYTE_COUNT
    }
}

/// Discards each of the `prefixes` of the keys of `batch` below whose end `filter` selects an operation.
pub(crate) fn discard_prefixes(
    table: &Table,
    batch: &KeyBatch,
    prefixes: &mut [Option<Box<PrefixSummary>>],
    filter: OperationFilter,
) -> SqlResult<()> {
    let find_end = |prefixes: &[Option<Box<PrefixSummary>>]| {
        Some(prefixes.iter().flatten().map(|prefix| prefix.end).max().unwrap_or_default())
    };
    filter.end_timestamp.set(find_end(prefixes));
    visit_operations(table, batch, &filter, |chunk| {
        for found in chunk.operations {
            prefixes[found.key_index]
                .take_if(|prefix| found.run.first.commit.timestamp < prefix.end);
        }
        filter.end_timestamp.set(find_end(prefixes));
        Ok(())
    })
}

impl From<Option<Box<PrefixSummary>>> for KeyRebuild {
    fn from(prefix: Option<Box<PrefixSummary>>) -> Self {
        Self { prefix, ..Self::default() }
    }
}

impl KeyRebuild {
    fn restore_prefix(&mut self, table: &Table) {
        let Some(PrefixSummary { end, summary, row }) = self.prefix.as_deref().cloned() else {
            return self.summary = KeySummary::default();
        };
        self.next_prefix_end.take_if(|next_end| *next_end <= end);
        self.summary = summary;
        self.summary.state.row = row.map(|mut row| {
            let added_columns = table.schema.columns.iter().skip(row.len());
            row.extend(added_columns.map(|column| column.missing_value.clone()));
            row
        });
    }

    /// Makes the summary so far the prefix. It must hold exactly the operations below `end`.
    pub(super) fn end_prefix(&mut self, table: &Table, end: HybridTimestamp) {
        if let Some(row) = &self.summary.state.row {
            self.summary.order.start_windows(&table.schema, end, row);
        }
        let mut summary = KeySummary { stored_row: None, ..self.summary.clone() };
        let row = summary.state.row.take();
        self.prefix = Some(Box::new(PrefixSummary { end, summary, row }));
    }

    fn append_operation(
        &mut self,
        table: &Table,
        operation: &StoredOperation,
        key_expiries: &KeyExpiries,
    ) {
        let commit = &operation.provenance.commit;
        if let Some(end) = self.next_prefix_end.take_if(|end| commit.timestamp >= *end) {
            self.end_prefix(table, end);
        }
        // The operations that an expiry has seen are classified together, so none may follow. That does
        // not matter for an expiry which keeps the key alive, until a row is below a bound.
        if let Some(row) = &self.summary.state.row {
            self.prefix_expiries
                .take_if(|_| table.expiries.hides_row(&table.schema, row, |_| true));
        }
        let expiries = self.prefix_expiries.as_ref().unwrap_or(&table.expiries);
        self.prefix.take_if(|_| expiries.has_seen(commit.id));
        // A prefix before such a deletion may hold the values that it erases.
        if let Some(scope) = &table.erasure_scope {
            self.prefix.take_if(|_| scope.contains_deletion(&operation.provenance));
        }
        if operation.expiry_state != ExpiryState::Erased
            && self.summary.append_operation(table, operation.into(), key_expiries)
            // One flag marks the key, unless an expiry may erase its operation.
            && (self.conflicting_rows.is_empty() || !table.expiries.is_empty())
        {
            self.conflicting_rows.push(operation.address);
        }
    }
}

/// Computes the summary of each of `rebuilds`, which belong to the keys of `batch`, from the
/// operations in `cut` or from all. Each prefix must hold exactly those below its end.
pub(crate) fn rebuild_summaries(
    table: &Table,
    batch: &KeyBatch,
    cut: Option<&VersionVector>,
    rebuilds: &mut [KeyRebuild],
) -> SqlResult<()> {
    let (indices, mut other_indices): (Vec<_>, Vec<_>) =
        (0..rebuilds.len()).partition(|&index| rebuilds[index].prefix.is_some());
    let prefixes = rebuilds.iter().filter_map(|rebuild| rebuild.prefix.as_ref());
    let starts = prefixes.map(|prefix| prefix.end).collect_vec();
    if let Some(&min_timestamp) = starts.iter().min() {
        indices.iter().for_each(|&index| rebuilds[index].restore_prefix(table));
        let filter = OperationFilter { within: cut, min_timestamp, ..Default::default() };
        visit_in_replay_order(table, &batch.select_keys(&indices)?, &filter, |operation| {
            let rebuild = &mut rebuilds[indices[operation.key_index]];
            // A key that has lost its prefix must not get a new one from this replay.
            if rebuild.prefix.is_some()
                && operation.provenance.commit.timestamp >= starts[operation.key_index]
            {
                rebuild.append_operation(table, &operation, &KeyExpiries::default());
            }
            rebuild.summary.charge_row(batch)
        })?;
        other_indices = rebuilds.iter().positions(|rebuild| rebuild.prefix.is_none()).collect();
    }
    if other_indices.is_empty() {
        return Ok(());
    }
    other_indices.iter().for_each(|&index| rebuilds[index].restore_prefix(table));
    visit_histories(table, &batch.select_keys(&other_indices)?, |operation, key_expiries| {
        let rebuild = &mut rebuilds[other_indices[operation.key_index]];
        if cut.is_none_or(|cut| cut.contains_commit(operation.provenance.commit.id)) {
            rebuild.append_operation(table, operation, key_expiries);
        }
        rebuild.summary.charge_row(batch)
    })
}
