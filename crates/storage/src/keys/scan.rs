//! The operations of a batch of keys, in storage order.
//!
//! A filter selects operations by their commits. Segments and pages of the commit index whose
//! summaries rule those out are skipped, so a scan of recent operations never opens old ones.

use std::cell::Cell;
use std::collections::VecDeque;

use itertools::Itertools;
use rumordb_segment::{KeyMatch, VECTOR_SIZE};
use rumordb_types::{HybridTimestamp, SqlResult, TableSchema, VersionVector};

use super::{KeyBatch, RowAddress};
use crate::commit_index::{CommitSummary, Run};
use crate::operation::{CommitHeader, Position, Row};
use crate::replica::Table;
use crate::stored_segment::StoredSegment;

/// Selects operations. The default selects all.
#[derive(Clone, Default)]
pub(crate) struct OperationFilter<'a> {
    /// Selects only the commits of this vector.
    pub within: Option<&'a VersionVector>,
    /// Selects only the commits that this vector lacks.
    pub outside: Option<&'a VersionVector>,
    pub is_pending_only: bool,
    pub min_timestamp: HybridTimestamp,
    /// Selects only timestamps below this one. A visitor may lower it.
    pub end_timestamp: Cell<Option<HybridTimestamp>>,
}

/// An operation of the key with `key_index`.
pub(crate) struct FoundOperation<'a> {
    pub key_index: usize,
    pub address: RowAddress,
    /// The run that holds the operation.
    pub run: &'a Run,
}

/// Consecutive selected operations of one segment, whose rows are read on demand.
pub(crate) struct OperationChunk<'a> {
    pub operations: &'a [FoundOperation<'a>],
    segment: &'a StoredSegment,
    schema: &'a TableSchema,
    /// The rows that were read ahead, each with the index of its operation.
    rows: VecDeque<(usize, Row)>,
}

impl OperationFilter<'_> {
    /// Makes the running scan select no further operation.
    pub fn stop_scan(&self) {
        self.end_timestamp.set(Some(HybridTimestamp(0)));
    }

    fn may_select(&self, summary: &CommitSummary) -> bool {
        summary.max_timestamp >= self.min_timestamp
            && self.end_timestamp.get().is_none_or(|end| summary.min_timestamp < end)
            && summary.sequences.iter().any(|(origin, sequences)| {
                let last = self.within.map_or(u64::MAX, |vector| vector.get_sequence(*origin));
                let last = last.min(*sequences.end());
                last >= *sequences.start()
                    && self.outside.is_none_or(|vector| last > vector.get_sequence(*origin))
            })
    }

    fn selects_commit(&self, commit: &CommitHeader) -> bool {
        commit.timestamp >= self.min_timestamp
            && self.end_timestamp.get().is_none_or(|end| commit.timestamp < end)
            && self.outside.is_none_or(|vector| !vector.contains_commit(commit.id))
            && self.within.is_none_or(|vector| vector.contains_commit(commit.id))
    }
}

impl FoundOperation<'_> {
    pub fn get_position(&self) -> Position {
        self.run.get_position(self.address.row_index)
    }
}

impl OperationChunk<'_> {
    /// Returns the row of the operation with `index`, whose action must have one. The indices of
    /// successive calls must ascend.
    pub fn take_row(&mut self, index: usize) -> SqlResult<Row> {
        self.rows.drain(..self.rows.partition_point(|(other, _)| *other < index));
        if self.rows.is_empty() {
            let operations = self.operations.iter().enumerate().skip(index);
            let (indices, row_indices): (Vec<_>, Vec<_>) = operations
                .filter(|(_, operation)| operation.run.first.action.has_row())
                .map(|(index, operation)| (index, operation.address.row_index))
                .unzip();
            let rows = self.segment.read_first_rows(self.schema, &row_indices)?;
            self.rows.extend(indices.into_iter().zip(rows));
        }
        Ok(self.rows.pop_front().expect("the action of the operation has a row").1)
    }
}

/// Passes the operations of the keys of `batch` that `filter` selects to `visit_chunk`. Segments
/// with older operations come first.
pub(crate) fn visit_operations(
    table: &Table,
    batch: &KeyBatch,
    filter: &OperationFilter,
    mut visit_chunk: impl FnMut(OperationChunk) -> SqlResult<()>,
) -> SqlResult<()> {
    let may_select = |segment: &StoredSegment| {
        !(filter.is_pending_only && segment.flags.pending.is_empty())
            && filter.may_select(segment.commits.get_summary())
    };
    let segments = table.segments.iter().enumerate().filter(|(_, segment)| may_select(segment));
    let segments =
        segments.sorted_by_key(|(_, segment)| segment.commits.get_summary().min_timestamp);
    for (segment_index, segment) in segments.filter(|(_, segment)| may_select(segment)) {
        let (key_rows, pending) = (batch.find_rows(segment)?, &segment.flags.pending);
        if key_rows.iter_range(0..segment.get_row_count()).next().is_none() {
            continue;
        }
        for page in segment.commits.read_directory()?.iter() {
            if !filter.may_select(&page.summary)
                || filter.is_pending_only && pending.range_cardinality(page.rows.clone()) == 0
            {
                continue;
            }
            let mut matches = (key_rows.iter_range(page.rows.clone()))
                .filter(|found| !filter.is_pending_only || pending.contains(found.row_index))
                .peekable();
            if matches.peek().is_none() {
                continue;
            }
            let (runs, mut run_index) = (segment.commits.read_page(page)?, 0);
            let mut operations = matches.filter_map(|KeyMatch { key_index, row_index }| {
                while runs[run_index].rows.end <= row_index {
                    run_index += 1;
                }
                let (address, run) = (RowAddress { segment_index, row_index }, &runs[run_index]);
                let operation = FoundOperation { key_index: key_index as usize, address, run };
                filter.selects_commit(&run.first.commit).then_some(operation)
            });
            loop {
                let operations = &operations.by_ref().take(VECTOR_SIZE).collect_vec();
                if operations.is_empty() {
                    break;
                }
                let (schema, rows) = (&*table.schema, VecDeque::new());
                visit_chunk(OperationChunk { operations, segment, schema, rows })?;
            }
        }
    }
    Ok(())
}
