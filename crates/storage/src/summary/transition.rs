//! Moves the summaries of a batch of keys from one set of operations to another. The cost depends
//! only on the difference between the two sets.

use std::sync::Arc;

use itertools::Itertools;
use rumordb_types::SqlResult;

use super::{KeySummary, OperationReference, load_stored_keys};
use crate::keys::{KeyBatch, OperationFilter, visit_in_replay_order, visit_operations};
use crate::operation::Row;
use crate::replica::Table;
use crate::stored_segment::StoredSegment;

/// The difference between the operations that some stored summaries hold and those required.
pub(crate) struct Transition<'a> {
    pub table: &'a Table,
    /// Has the summaries: the segments of `table`, or of an earlier version.
    pub segments: &'a [Arc<StoredSegment>],
    pub removed: Option<OperationFilter<'a>>,
    pub added: OperationFilter<'a>,
}

/// The summaries during one scan. It ends when none is valid.
struct Scan<'a> {
    summaries: &'a mut [Option<KeySummary>],
    valid_count: usize,
    filter: &'a OperationFilter<'a>,
}

impl Transition<'_> {
    /// Applies the transition to the stored `summaries` of the keys of `batch`. Those that need a
    /// replay become None.
    pub fn update_summaries(
        &self,
        batch: &KeyBatch,
        summaries: &mut [Option<KeySummary>],
    ) -> SqlResult<()> {
        self.remove_operations(batch, summaries)?;
        let mut failed_indices = summaries.iter().positions(Option::is_some).collect_vec();
        self.add_in_storage_order(batch, summaries)?;
        failed_indices.retain(|&index| summaries[index].is_none());
        if failed_indices.is_empty() {
            return Ok(());
        }
        // The added operations may be out of order only among themselves.
        let batch = &batch.select_keys(&failed_indices)?;
        let stored_keys = load_stored_keys(self.table, self.segments, batch)?;
        let mut retried = stored_keys.into_iter().map(|stored| stored.summary).collect_vec();
        self.remove_operations(batch, &mut retried)?;
        let filter = &self.added.clone();
        let mut scan = Scan::start(&mut retried, filter);
        visit_in_replay_order(self.table, batch, filter, |operation| {
            scan.update_summary(operation.key_index, |summary| {
                let is_valid = summary.add_operation(self.table, (&operation).into());
                summary.charge_row(batch).map(|()| is_valid)
            })
        })?;
        failed_indices.into_iter().zip(retried).for_each(|(index, new)| summaries[index] = new);
        Ok(())
    }

    fn remove_operations(
        &self,
        batch: &KeyBatch,
        summaries: &mut [Option<KeySummary>],
    ) -> SqlResult<()> {
        let Some(filter) = &self.removed.clone() else { return Ok(()) };
        let mut scan = Scan::start(summaries, filter);
        visit_operations(self.table, batch, filter, |chunk| {
            for found in chunk.operations {
                let flags = &self.table.segments[found.address.segment_index].flags;
                if !flags.pending.contains(found.address.row_index) {
                    scan.update_summary(found.key_index, |summary| {
                        Ok(summary.remove_operation(self.table, &found.run.first))
                    })?;
                }
            }
            Ok(())
        })
    }

    fn add_in_storage_order(
        &self,
        batch: &KeyBatch,
        summaries: &mut [Option<KeySummary>],
    ) -> SqlResult<()> {
        let filter = &self.added.clone();
        let mut scan = Scan::start(summaries, filter);
        visit_operations(self.table, batch, filter, |mut chunk| {
            for (index, found) in chunk.operations.iter().enumerate() {
                scan.update_summary(found.key_index, |summary| {
                    let (provenance, position) = (&found.run.first, found.get_position());
                    let needs_row = summary.needs_row(self.table, &provenance.action);
                    let row = &if needs_row { chunk.take_row(index)? } else { Row::new() };
                    let operation =
                        OperationReference { provenance, position, address: found.address, row };
                    let is_valid = summary.add_operation(self.table, operation);
                    summary.charge_row(batch).map(|()| is_valid)
                })?;
            }
            Ok(())
        })
    }
}

impl<'a> Scan<'a> {
    fn start(summaries: &'a mut [Option<KeySummary>], filter: &'a OperationFilter<'a>) -> Self {
        let valid_count = summaries.iter().flatten().count();
        if valid_count == 0 {
            filter.stop_scan();
        }
        Self { summaries, valid_count, filter }
    }

    /// Applies `update` to the summary with `key_index`, and discards that unless it returns true.
    fn update_summary(
        &mut self,
        key_index: usize,
        update: impl FnOnce(&mut KeySummary) -> SqlResult<bool>,
    ) -> SqlResult<()> {
        if let Some(summary) = &mut self.summaries[key_index]
            && !update(summary)?
        {
            self.summaries[key_index] = None;
            self.valid_count -= 1;
            if self.valid_count == 0 {
                self.filter.stop_scan();
            }
        }
        Ok(())
    }
}
