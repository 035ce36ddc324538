//! Resolution on write, so that scans do not pay for history.
//!
//! Nearly every key has one insert, and that row is its current row with no further work. All
//! other operations are flagged as *pending* when they arrive (`pending`). To *resolve* a key is to
//! add its pending operations to its summary, to mask its previous row and summary, and to store the
//! new ones. So a key's stored row and summary always reflect exactly its other operations, and a
//! table can be read while some are pending.
//!
//! The writer resolves a large commit in *slices* of a few thousand keys, and releases its lock
//! between them (`schedule`). A key that needs a long replay is *deferred*: it stays pending until
//! maintenance has replayed it without that lock.

mod pending;
mod schedule;

use std::sync::Arc;

use itertools::Itertools;
use roaring::RoaringBitmap;
use rumordb_types::{HybridTimestamp, SqlResult, TableSchema};

pub(crate) use self::pending::flag_pending_rows;
use crate::commit_index::CommitIndexWriter;
use crate::files::FileStore;
use crate::keys::{
    BatchSizer, KeyBatch, MAX_KEY_BATCH_SIZE, OperationFilter, RowAddress, visit_operations,
};
use crate::operation::Row;
use crate::replica::Table;
use crate::storage::StorageOptions;
use crate::stored_segment::{RowFlags, SegmentDescriptor, SegmentKind, StoredSegment, encode_rows};
use crate::summary::{
    KeyRebuild, PrefixSummary, StoredKey, Transition, build_summary_schema, load_stored_keys,
    rebuild_summaries,
};

/// How far a prefix summary ends before the operation that caused its replay, so that most later
/// arrivals follow it.
const PREFIX_LAG_MICROSECONDS: u64 = 3_000_000;

/// Resolves the pending operations of tables.
pub(crate) struct Resolver<'a> {
    files: &'a FileStore,
    sizer: BatchSizer,
    /// A key whose replay has more operations is deferred.
    max_replay_length: u64,
    /// The number of operations that justifies a prefix summary.
    min_prefix_length: u64,
    /// The arrival time of the new segments, in microseconds since the Unix epoch.
    pub now: u64,
    /// The size of the new segments, which stay in memory until a checkpoint.
    pub byte_count: u64,
}

/// The changes of a table that resolve a batch of keys.
#[derive(Default)]
struct Changes {
    masked: Vec<RowAddress>,
    replayed: Vec<RowAddress>,
    conflicting: Vec<RowAddress>,
    rows: Vec<Row>,
    summary_rows: Vec<Row>,
}

/// What becomes of the pending operations of one key.
#[derive(Clone, Copy)]
enum Outcome {
    Deferred,
    Resolved { current_row: Option<RowAddress>, needs_conflict_flag: bool },
}

impl<'a> Resolver<'a> {
    /// The limits follow from the size of a segment, so tests with small segments reach them.
    pub fn new(files: &'a FileStore, options: &StorageOptions, now: u64) -> Self {
        let row_count = options.segment_row_count;
        Self {
            files,
            sizer: BatchSizer::new((row_count / 8).clamp(1, MAX_KEY_BATCH_SIZE)),
            max_replay_length: (row_count as u64).min(100_000),
            min_prefix_length: (row_count as u64 / 32).min(32),
            now,
            byte_count: 0,
        }
    }

    /// Resolves all pending operations of `table`, however long their replays are.
    pub fn resolve_table(mut self, table: &mut Table) -> SqlResult<()> {
        self.max_replay_length = u64::MAX;
        for key in table.deferred_keys.clone().iter() {
            self.resolve_deferred_key(
                table,
                &KeyBatch::new(&table.schema, vec![key.clone()])?,
                None,
            )?;
        }
        while table.needs_resolution(0) {
            self.resolve_slice(table, 0)?;
        }
        Ok(())
    }

    /// Resolves or defers the keys of the first pending rows from `first_segment` on. No segment is
    /// removed or moved.
    pub fn resolve_slice(&mut self, table: &mut Table, first_segment: usize) -> SqlResult<()> {
        let mut keys = Vec::new();
        for segment in
            table.segments[first_segment..].iter().filter(|found| found.needs_resolution())
        {
            let RowFlags { pending, deferred, .. } = &segment.flags;
            let rows =
                (&**pending - &**deferred).into_iter().take(self.sizer.key_count - keys.len());
            keys.extend(segment.read_keys(&rows.collect_vec())?);
            if keys.len() == self.sizer.key_count {
                break;
            }
        }
        let keys = keys.into_iter().sorted_unstable().dedup().collect_vec();
        let (schema, mut sizer) = (table.schema.clone(), std::mem::take(&mut self.sizer));
        let result =
            sizer.process_first_batch(&schema, &keys, |batch| self.resolve_keys(table, batch));
        self.sizer = sizer;
        result.map(drop)
    }

    fn resolve_keys(&mut self, table: &mut Table, batch: &KeyBatch) -> SqlResult<()> {
        let mut stored_keys = load_stored_keys(table, &table.segments, batch)?;
        let is_deferred = |index: usize| table.deferred_keys.contains(&batch.keys[index]);
        let (mut summaries, mut operation_counts, mut are_flagged) =
            (Vec::new(), Vec::new(), Vec::new());
        for (index, stored) in stored_keys.iter_mut().enumerate() {
            operation_counts.push(stored.summary.as_ref().map(|summary| summary.operation_count));
            are_flagged
                .push(stored.summary.as_ref().is_some_and(|summary| summary.may_have_conflict));
            summaries.push(stored.summary.take().filter(|_| !is_deferred(index)));
        }
        Transition {
            table,
            segments: &table.segments,
            removed: None,
            added: build_pending_filter(),
        }
        .update_summaries(batch, &mut summaries)?;

        let take_prefix = |(index, stored): (_, &mut StoredKey)| KeyRebuild {
            prefix: stored.prefix.take().filter(|_| !is_deferred(index)),
            ..Default::default()
        };
        let mut prefixes = stored_keys.iter_mut().enumerate().map(take_prefix).collect_vec();
        KeyRebuild::discard_prefixes(table, batch, &mut prefixes, build_pending_filter())?;
        let (mut results, mut replayed_indices, mut rebuilds) =
            (Vec::with_capacity(summaries.len()), Vec::new(), Vec::new());
        for (index, (summary, rebuild)) in summaries.into_iter().zip(prefixes).enumerate() {
            if summary.is_none() && !is_deferred(index) {
                replayed_indices.push(index);
                rebuilds.push(rebuild);
                results.push(None);
            } else {
                results.push(summary.map(|summary| KeyRebuild { summary, ..rebuild }));
            }
        }
        if !rebuilds.is_empty() {
            let counts =
                replayed_indices.iter().map(|&index| operation_counts[index]).collect_vec();
            let replayed =
                self.replay_keys(table, &batch.select_keys(&replayed_indices)?, rebuilds, &counts)?;
            replayed_indices
                .into_iter()
                .zip(replayed)
                .for_each(|(index, new)| results[index] = new);
        }
        self.store_results(table, batch, &stored_keys, results, &are_flagged)
    }

    /// Replays the keys of `batch`, which have `operation_counts` resolved operations where that
    /// is known. Returns None for those that must be deferred.
    fn replay_keys(
        &self,
        table: &Table,
        batch: &KeyBatch,
        mut rebuilds: Vec<KeyRebuild>,
        operation_counts: &[Option<u64>],
    ) -> SqlResult<Vec<Option<KeyRebuild>>> {
        plan_prefixes(table, batch, &mut rebuilds)?;
        let (mut indices, mut selected) = (Vec::new(), Vec::new());
        for (index, (mut rebuild, count)) in rebuilds.into_iter().zip(operation_counts).enumerate()
        {
            let skipped_count =
                rebuild.prefix.as_ref().map_or(0, |prefix| prefix.get_operation_count());
            let length = count.unwrap_or(0).saturating_sub(skipped_count);
            if length <= self.max_replay_length {
                // This bounds the time of a slice.
                batch.charge_bytes((length as usize).saturating_mul(128))?;
                rebuild.next_prefix_end.take_if(|_| count.unwrap_or(0) < self.min_prefix_length);
                indices.push(index);
                selected.push(rebuild);
            }
        }
        rebuild_summaries(table, &batch.select_keys(&indices)?, None, &mut selected)?;
        let mut results = batch.keys.iter().map(|_| None).collect_vec();
        indices
            .into_iter()
            .zip(selected)
            .for_each(|(index, rebuild)| results[index] = Some(rebuild));
        Ok(results)
    }

    /// Resolves the only key of `batch` by a replay from `prefix`, which may hold pending operations.
    fn resolve_deferred_key(
        &mut self,
        table: &mut Table,
        batch: &KeyBatch,
        prefix: Option<Box<PrefixSummary>>,
    ) -> SqlResult<()> {
        let mut rebuilds = [KeyRebuild { prefix, ..Default::default() }];
        rebuild_summaries(table, batch, None, &mut rebuilds)?;
        let stored_keys = load_stored_keys(table, &table.segments, batch)?;
        Arc::make_mut(&mut table.deferred_keys).remove(&batch.keys[0]);
        self.store_results(table, batch, &stored_keys, rebuilds.map(Some).into(), &[false])
    }

    /// Replaces `stored_keys` by `results`, and defers the keys without one. `are_flagged` says which
    /// keys already have an operation with the flag of a conflict.
    fn store_results(
        &mut self,
        table: &mut Table,
        batch: &KeyBatch,
        stored_keys: &[StoredKey],
        results: Vec<Option<KeyRebuild>>,
        are_flagged: &[bool],
    ) -> SqlResult<()> {
        let (mut changes, mut outcomes) = (Changes::default(), Vec::with_capacity(results.len()));
        for (index, result) in results.into_iter().enumerate() {
            let Some(KeyRebuild { mut summary, prefix, conflicting_rows, .. }) = result else {
                Arc::make_mut(&mut table.deferred_keys).insert(batch.keys[index].clone());
                outcomes.push(Outcome::Deferred);
                continue;
            };
            // A summary needs its row, which is not stored if it has expired.
            if !summary.hide_expired_row(table) {
                changes
                    .summary_rows
                    .push(summary.encode_row(&batch.keys[index], prefix.as_deref()));
            }
            let is_unmasked = |address: &RowAddress| {
                !table.segments[address.segment_index].flags.masked.contains(address.row_index)
            };
            let current_row =
                summary.stored_row.filter(is_unmasked).filter(|_| summary.state.row.is_some());
            let needs_conflict_flag =
                summary.may_have_conflict && !(are_flagged[index] && table.expiries.is_empty());
            let StoredKey { row_address, summary_address, .. } = stored_keys[index];
            let insert_address = row_address
                .filter(|address| table.segments[address.segment_index].has_operations());
            changes.rows.extend(summary.state.row.filter(|_| current_row.is_none()));
            changes.masked.extend(row_address.filter(|_| row_address != current_row));
            changes.masked.extend(summary_address);
            changes.replayed.extend(insert_address);
            changes.conflicting.extend(insert_address.filter(|_| needs_conflict_flag));
            changes.conflicting.extend(conflicting_rows);
            outcomes.push(Outcome::Resolved { current_row, needs_conflict_flag });
        }
        pending::clear_pending_rows(table, batch, &outcomes)?;
        set_flags(table, changes.masked, |flags| &mut flags.masked);
        set_flags(table, changes.replayed, |flags| &mut flags.replayed);
        set_flags(table, changes.conflicting, |flags| &mut flags.conflicting);
        let (schema, summary_schema) = (table.schema.clone(), build_summary_schema(&table.schema));
        self.append_segment(table, SegmentKind::Resolved, schema, &changes.rows)?;
        self.append_segment(table, SegmentKind::Summaries, summary_schema, &changes.summary_rows)
    }

    fn append_segment(
        &mut self,
        table: &mut Table,
        kind: SegmentKind,
        schema: Arc<TableSchema>,
        rows: &[Row],
    ) -> SqlResult<()> {
        if rows.is_empty() {
            return Ok(());
        }
        let (data, commits) =
            (encode_rows(&schema, rows)?, CommitIndexWriter::default().finish_index()?);
        self.byte_count += data.len() as u64;
        let segment =
            StoredSegment::open(SegmentDescriptor::new(kind, schema, data, commits), self.files)?;
        table.segments.push(Arc::new(StoredSegment { arrival_time: self.now, ..segment }));
        Ok(())
    }
}

pub(crate) fn build_pending_filter<'a>() -> OperationFilter<'a> {
    OperationFilter { is_pending_only: true, ..Default::default() }
}

/// Discards the prefixes that a pending operation precedes, and chooses the ends of the next ones.
fn plan_prefixes(table: &Table, batch: &KeyBatch, rebuilds: &mut [KeyRebuild]) -> SqlResult<()> {
    KeyRebuild::discard_prefixes(table, batch, rebuilds, build_pending_filter())?;
    visit_operations(table, batch, &build_pending_filter(), |chunk| {
        for found in chunk.operations {
            let end = choose_prefix_end(found.run.first.commit.timestamp);
            let next_end = &mut rebuilds[found.key_index].next_prefix_end;
            *next_end = Some(end).max(*next_end);
        }
        Ok(())
    })
}

/// Returns the end of the prefix summary that a replay for an operation at `timestamp` leaves.
fn choose_prefix_end(timestamp: HybridTimestamp) -> HybridTimestamp {
    HybridTimestamp(timestamp.0.saturating_sub(PREFIX_LAG_MICROSECONDS))
}

fn set_flags(
    table: &mut Table,
    mut addresses: Vec<RowAddress>,
    select_rows: fn(&mut RowFlags) -> &mut Arc<RoaringBitmap>,
) {
    addresses.sort_unstable();
    for group in addresses.chunk_by(|left, right| left.segment_index == right.segment_index) {
        let segment = Arc::make_mut(&mut table.segments[group[0].segment_index]);
        add_rows(
            select_rows(&mut segment.flags),
            &group.iter().map(|address| address.row_index).collect(),
        );
    }
}

/// Adds `added` to `rows`, which are copied only if that changes them.
fn add_rows(rows: &mut Arc<RoaringBitmap>, added: &RoaringBitmap) {
    if !added.is_subset(rows) {
        *Arc::make_mut(rows) |= added;
    }
}
