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
//!
//! Operations whose resolution needs a damaged page stay pending until the repair. So their commits
//! apply, and only the reads that replay them fail.

mod changes;
mod pending;
mod schedule;

use std::collections::HashMap;
use std::sync::Arc;

use itertools::Itertools;
use rumordb_types::{HybridTimestamp, SqlError, SqlResult, SqlState};

use self::changes::Changes;
pub(crate) use self::pending::flag_pending_rows;
use crate::files::FileStore;
use crate::keys::{BatchSizer, KeyBatch, OperationFilter, visit_operations};
use crate::parallel::map_in_parallel;
use crate::replica::Table;
use crate::storage::StorageOptions;
use crate::stored_segment::StoredSegment;
use crate::summary::{
    KeyRebuild, PrefixSummary, StoredKey, Transition, add_shared_prefixes, discard_prefixes,
    load_stored_keys, rebuild_summaries,
};

/// How far a prefix summary ends before the operation that caused its replay, so that most later
/// arrivals follow it.
const PREFIX_LAG_MICROSECONDS: u64 = 3_000_000;
/// The rows and summaries of this many keys about fit the cache of a core.
const MAX_BATCH_KEY_COUNT: usize = 4096;

/// Resolves the pending operations of tables.
pub(crate) struct Resolver<'a> {
    files: &'a FileStore,
    sizer: BatchSizer,
    thread_count: usize,
    /// A key whose replay has more operations is deferred.
    max_replay_length: u64,
    /// The number of operations that justifies a prefix summary.
    min_prefix_length: u64,
    /// The arrival time of the new segments, in microseconds since the Unix epoch.
    pub now: u64,
    /// The size of the new segments, which stay in memory until a checkpoint.
    pub byte_count: u64,
}

impl<'a> Resolver<'a> {
    /// The limits follow from the size of a segment, so tests with small segments reach them.
    pub fn new(files: &'a FileStore, options: &StorageOptions, now: u64) -> Self {
        let row_count = options.segment_row_count;
        Self {
            files,
            sizer: BatchSizer::new((row_count / 8).clamp(1, MAX_BATCH_KEY_COUNT)),
            thread_count: options.thread_count.max(1),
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

    /// Resolves or defers the keys of the first pending rows from `first_segment` on, one batch on each
    /// thread. No segment is removed or moved.
    pub fn resolve_slice(&mut self, table: &mut Table, first_segment: usize) -> SqlResult<()> {
        let (mut keys, row_count) = (Vec::new(), self.sizer.key_count * self.thread_count);
        for segment in &table.segments[first_segment..] {
            if segment.needs_resolution() && keys.len() < row_count {
                let rows = (&*segment.flags.pending - &*segment.flags.deferred).into_iter();
                keys.extend(segment.read_keys(&rows.take(row_count - keys.len()).collect_vec())?);
            }
        }
        // In a batch with other keys, all pending operations of a deferred key would be read.
        let (deferred_keys, keys): (Vec<_>, Vec<_>) = keys
            .into_iter()
            .sorted_unstable()
            .dedup()
            .partition(|key| table.deferred_keys.contains(key));
        let batches = [&deferred_keys, &keys].map(|keys| keys.chunks(self.sizer.key_count));
        let results = map_in_parallel(batches.into_iter().flatten(), |keys| -> SqlResult<_> {
            let (mut sizer, mut changes) = (self.sizer, Changes::default());
            sizer.process_first_batch(&table.schema, keys, |batch| {
                self.resolve_keys(table, batch).map(|computed| changes = computed)
            })?;
            Ok((sizer, changes))
        });
        for result in results {
            let (sizer, changes) = result?;
            self.sizer = sizer;
            self.apply_changes(table, changes);
        }
        Ok(())
    }

    fn resolve_keys(&self, table: &Table, batch: &KeyBatch) -> SqlResult<Changes> {
        let mut stored_keys = load_stored_keys(table, &table.segments, batch)?;
        let is_deferred = |index: usize| table.deferred_keys.contains(&batch.keys[index]);
        let take_summaries = |(index, stored): (_, &mut StoredKey)| {
            if is_deferred(index) {
                (None, None)
            } else {
                (stored.summary.take(), stored.prefix.take())
            }
        };
        let (mut summaries, mut prefixes): (Vec<_>, Vec<_>) =
            stored_keys.iter_mut().enumerate().map(take_summaries).unzip();
        let (segments, added) = (&table.segments[..], build_pending_filter());
        Transition { table, segments, removed: None, added }
            .update_summaries(batch, &mut summaries)?;
        discard_prefixes(table, batch, &mut prefixes, build_pending_filter())?;

        let needs_replay = |index: &usize| summaries[*index].is_none() && !is_deferred(*index);
        let indices = (0..summaries.len()).filter(needs_replay).collect_vec();
        let mut replayed = HashMap::new();
        if !indices.is_empty() {
            let (prefixes, counts): (_, Vec<_>) = indices
                .iter()
                .map(|&index| (prefixes[index].take(), stored_keys[index].operation_count))
                .unzip();
            let results =
                self.replay_keys(table, &batch.select_keys(&indices)?, prefixes, &counts)?;
            replayed.extend(results.into_iter().map(|(index, rebuild)| (indices[index], rebuild)));
        }
        let results =
            summaries.into_iter().zip(prefixes).enumerate().map(|(index, (summary, prefix))| {
                match summary {
                    Some(summary) => Some(KeyRebuild { summary, prefix, ..Default::default() }),
                    None => replayed.remove(&index),
                }
            });
        Changes::new(table, batch, &stored_keys, results, self.files)
    }

    /// Replays the keys of `batch`, which have `operation_counts` resolved operations, from their
    /// `prefixes`. Returns each result with the index of its key, and none for a key to defer.
    fn replay_keys(
        &self,
        table: &Table,
        batch: &KeyBatch,
        prefixes: Vec<Option<Box<PrefixSummary>>>,
        operation_counts: &[u64],
    ) -> SqlResult<Vec<(usize, KeyRebuild)>> {
        let (mut indices, mut rebuilds) = (Vec::new(), Vec::new());
        let mut planned = plan_rebuilds(table, batch, prefixes)?;
        if !table.expiries.is_empty() {
            let unsummarized = operation_counts.iter().positions(|&count| count == 0).collect_vec();
            add_shared_prefixes(table, batch, &unsummarized, &mut planned)?;
        }
        for (index, mut rebuild) in planned.into_iter().enumerate() {
            let skipped_count =
                rebuild.prefix.as_deref().map_or(0, PrefixSummary::get_operation_count);
            let length = operation_counts[index].saturating_sub(skipped_count);
            if length <= self.max_replay_length {
                // This bounds the time of a slice.
                batch.charge_bytes((length as usize).saturating_mul(128))?;
                rebuild
                    .next_prefix_end
                    .take_if(|_| operation_counts[index] < self.min_prefix_length);
                indices.push(index);
                rebuilds.push(rebuild);
            }
        }
        rebuild_summaries(table, &batch.select_keys(&indices)?, None, &mut rebuilds)?;
        Ok(indices.into_iter().zip(rebuilds).collect())
    }

    /// Resolves the only key of `batch` by a replay from `prefix`, which may hold pending operations.
    fn resolve_deferred_key(
        &mut self,
        table: &mut Table,
        batch: &KeyBatch,
        prefix: Option<Box<PrefixSummary>>,
    ) -> SqlResult<()> {
        let mut rebuilds = [KeyRebuild::from(prefix)];
        rebuild_summaries(table, batch, None, &mut rebuilds)?;
        let stored_keys = load_stored_keys(table, &table.segments, batch)?;
        let changes =
            Changes::new(table, batch, &stored_keys, rebuilds.into_iter().map(Some), self.files)?;
        Arc::make_mut(&mut table.deferred_keys).remove(&batch.keys[0]);
        self.apply_changes(table, changes);
        Ok(())
    }

    fn apply_changes(&mut self, table: &mut Table, changes: Changes) {
        self.byte_count +=
            changes.new_segments.iter().map(StoredSegment::get_byte_count).sum::<u64>();
        changes.apply_to(table, self.now);
    }
}

/// Returns whether `error` is that of a damaged page.
pub(crate) fn is_damage(error: &SqlError) -> bool {
    error.state == SqlState::DATA_CORRUPTED
}

pub(crate) fn build_pending_filter<'a>() -> OperationFilter<'a> {
    OperationFilter { is_pending_only: true, ..Default::default() }
}

/// Returns the replays of the keys of `batch` from `prefixes`. Each leaves a prefix that ends shortly
/// before the last pending operation of its key.
fn plan_rebuilds(
    table: &Table,
    batch: &KeyBatch,
    prefixes: Vec<Option<Box<PrefixSummary>>>,
) -> SqlResult<Vec<KeyRebuild>> {
    let mut rebuilds = prefixes.into_iter().map(KeyRebuild::from).collect_vec();
    visit_operations(table, batch, &build_pending_filter(), |chunk| {
        for found in chunk.operations {
            let end = choose_prefix_end(found.run.first.commit.timestamp);
            let next_end = &mut rebuilds[found.key_index].next_prefix_end;
            *next_end = Some(end).max(*next_end);
        }
        Ok(())
    })?;
    Ok(rebuilds)
}

/// Returns the end of the prefix summary that a replay for an operation at `timestamp` leaves.
pub(crate) fn choose_prefix_end(timestamp: HybridTimestamp) -> HybridTimestamp {
    HybridTimestamp(timestamp.0.saturating_sub(PREFIX_LAG_MICROSECONDS))
}
