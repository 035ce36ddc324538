//! The replays that the readers and the writer of a table with expiries share.
//!
//! No stored summary reflects a recent expiry, so each read of a key that has been written since would
//! replay its whole history. Instead a replay of long histories leaves their
//! prefix summaries in a cache. Replays with the same expiries and erasures start from those.
//!
//! A prefix also stays valid under a further expiry that has seen all its operations and does not hide
//! its row. The operation that wrote the time of that row keeps the key alive, so nothing is erased.

use std::sync::Arc;

use itertools::Itertools;
use rumordb_types::{HybridTimestamp, SqlResult, SqlState, VersionVector};

use super::{KeyRebuild, KeySummary, PrefixSummary, discard_prefixes, rebuild_summaries};
use crate::commit_cache::CommitCache;
use crate::encoding::hash_to_bytes;
use crate::expiry::ExpirySet;
use crate::keys::{KeyBatch, OperationFilter, RowAddress};
use crate::operation::Key;
use crate::replica::Table;
use crate::resolution::choose_prefix_end;

/// A history with this many operations is long.
const MIN_SHARED_OPERATION_COUNT: u64 = 64;
/// A prefix that lacks more expiries and purges than this is not searched for.
const MAX_EXPIRY_LAG: usize = 32;
/// A replay within these limits waits for no other.
const MAX_SMALL_REPLAY_LENGTH: u64 = 4096;
pub(crate) const MAX_SMALL_REPLAY_BYTE_COUNT: usize = 2 << 20;

/// A hash of all that a replay depends on besides the operations, and the key.
pub(crate) type PrefixId = ([u8; 16], Key);

/// The summary of those operations in `cut` that precede the end of `prefix`.
#[derive(Clone, Debug)]
pub(crate) struct SharedPrefix {
    pub prefix: Arc<PrefixSummary>,
    pub cut: Arc<VersionVector>,
}

struct LongHistory {
    key_index: usize,
    operation_count: u64,
    /// The end of the prefix that a reader leaves.
    prefix_end: HybridTimestamp,
}

/// The replay of long histories at one cut.
struct SharedReplay<'a> {
    table: &'a Table,
    cut: Arc<VersionVector>,
    cache: &'a CommitCache,
}

/// Returns the summary at `cut` of each key of `batch` that has a long history.
pub(crate) fn replay_long_histories(
    table: &Table,
    batch: &KeyBatch,
    cut: &VersionVector,
) -> SqlResult<Vec<Option<KeySummary>>> {
    let (histories, mut summaries) =
        (find_long_histories(table, batch)?, vec![None; batch.keys.len()]);
    if histories.is_empty() {
        return Ok(summaries);
    }
    let indices = histories.iter().map(|history| history.key_index).collect_vec();
    let (replay, mut batch) = (SharedReplay::new(table, cut.clone()), batch.select_keys(&indices)?);
    let byte_limit = std::mem::replace(&mut batch.replay_byte_limit, MAX_SMALL_REPLAY_BYTE_COUNT);
    let mut rebuilds =
        replay.plan_rebuilds(&batch, histories.iter().map(|found| found.prefix_end))?;
    let is_small = histories.iter().zip(&rebuilds).all(|(history, rebuild)| {
        let start = rebuild.prefix.as_ref().map(|prefix| prefix.end);
        history.operation_count <= MAX_SMALL_REPLAY_LENGTH
            || (rebuild.prefix_expiries.is_none()
                && start >= Some(choose_prefix_end(history.prefix_end)))
    });
    let results = match is_small.then(|| replay.replay_keys(&batch, &mut rebuilds)) {
        Some(Ok(())) => rebuilds.into_iter().map(|rebuild| rebuild.summary).collect(),
        Some(Err(error)) if error.state != SqlState::OUT_OF_MEMORY => return Err(error),
        _ => {
            batch.charge_bytes(0)?;
            batch.replay_byte_limit = byte_limit;
            batch.check_replay_size(usize::MAX)?;
            replay.replay_exclusively(&batch, &histories)?
        }
    };
    indices.into_iter().zip(results).for_each(|(index, summary)| summaries[index] = Some(summary));
    Ok(summaries)
}

/// Gives a prefix to those of the writer's `rebuilds` with `key_indices` whose keys have long histories.
pub(crate) fn add_shared_prefixes(
    table: &Table,
    batch: &KeyBatch,
    key_indices: &[usize],
    rebuilds: &mut [KeyRebuild],
) -> SqlResult<()> {
    let histories = find_long_histories(table, &batch.select_keys(key_indices)?)?;
    let indices = histories.iter().map(|history| key_indices[history.key_index]).collect_vec();
    if indices.is_empty() {
        return Ok(());
    }
    let ranges =
        table.segments.iter().flat_map(|found| found.commits.get_summary().sequences.iter());
    let stored_commits = ranges.map(|(origin, sequences)| (*origin, *sequences.end())).collect();
    let (replay, batch) = (SharedReplay::new(table, stored_commits), &batch.select_keys(&indices)?);
    // The next expiry has most likely seen the operations before the earliest possible end.
    let mut shared =
        replay.plan_rebuilds(batch, std::iter::repeat(compute_min_prefix_end(table)))?;
    replay.replay_keys(batch, &mut shared)?;
    // A prefix does not tell which of its operations have conflicts, so all get the flag.
    let segments = table.segments.iter().enumerate();
    for (segment_index, segment) in segments.filter(|(_, segment)| segment.has_operations()) {
        for found in batch.find_rows(segment)?.iter_range(0..segment.get_row_count()) {
            let (index, row_index) = (found.key_index as usize, found.row_index);
            if shared[index].summary.may_have_conflict
                && !segment.flags.conflicting.contains(row_index)
            {
                rebuilds[indices[index]]
                    .conflicting_rows
                    .push(RowAddress { segment_index, row_index });
            }
        }
    }
    indices
        .into_iter()
        .zip(shared)
        .for_each(|(index, found)| rebuilds[index].prefix = found.prefix);
    Ok(())
}

/// No operation that an expiry has seen, or that erases others, may follow a prefix.
fn compute_min_prefix_end(table: &Table) -> HybridTimestamp {
    let erasure_timestamp = table.erasure_scope.as_ref().map(|scope| scope.timestamp);
    let timestamp = erasure_timestamp.max(table.expiries.find_last_timestamp()).unwrap_or_default();
    HybridTimestamp(timestamp.0.saturating_add(1))
}

fn find_long_histories(table: &Table, batch: &KeyBatch) -> SqlResult<Vec<LongHistory>> {
    let mut histories = vec![(0, compute_min_prefix_end(table)); batch.keys.len()];
    for segment in table.segments.iter().filter(|segment| segment.has_operations()) {
        let segment_end = choose_prefix_end(segment.commits.get_summary().max_timestamp);
        for (key_index, row_count) in batch.find_rows(segment)?.count_by_key() {
            let (operation_count, end) = &mut histories[key_index];
            (*operation_count, *end) = (*operation_count + row_count, segment_end.max(*end));
        }
    }
    let histories =
        histories.into_iter().enumerate().map(|(key_index, (operation_count, prefix_end))| {
            LongHistory { key_index, operation_count, prefix_end }
        });
    Ok(histories.filter(|history| history.operation_count >= MIN_SHARED_OPERATION_COUNT).collect())
}

impl<'a> SharedReplay<'a> {
    /// `table` must have a segment.
    fn new(table: &'a Table, cut: VersionVector) -> Self {
        Self { table, cut: Arc::new(cut), cache: &table.segments[0].commits.cache }
    }

    fn hash_context(&self, expiries: &ExpirySet) -> [u8; 16] {
        hash_to_bytes(&(&self.table.schema, &self.table.erasure_scope, &expiries.commits))
    }

    /// Returns the replay of each key of `batch`, from a cached prefix to a new one with its entry of `ends`.
    fn plan_rebuilds(
        &self,
        batch: &KeyBatch,
        ends: impl Iterator<Item = HybridTimestamp>,
    ) -> SqlResult<Vec<KeyRebuild>> {
        let prefixes = self.load_prefixes(batch, &self.table.expiries)?;
        let mut rebuilds = prefixes.into_iter().map(KeyRebuild::from).collect_vec();
        for lag in 1..=MAX_EXPIRY_LAG {
            let indices =
                rebuilds.iter().positions(|rebuild| rebuild.prefix.is_none()).collect_vec();
            if indices.is_empty() {
                break;
            }
            let Some([earlier, later]) = self.table.expiries.split_off_last(lag) else { break };
            let batch = &batch.select_keys(&indices)?;
            let mut prefixes = self.load_prefixes(batch, &earlier)?;
            for seen in later.list_frontiers() {
                let filter = OperationFilter { outside: Some(seen), ..Default::default() };
                discard_prefixes(self.table, batch, &mut prefixes, filter)?;
            }
            for (index, prefix) in indices.into_iter().zip(prefixes) {
                let row = prefix.as_ref().and_then(|prefix| prefix.row.as_ref());
                if row.is_some_and(|row| !later.hides_row(&self.table.schema, row, |_| true)) {
                    rebuilds[index] =
                        KeyRebuild { prefix_expiries: Some(earlier.clone()), ..prefix.into() };
                }
            }
        }
        rebuilds
            .iter_mut()
            .zip(ends)
            .for_each(|(rebuild, end)| rebuild.next_prefix_end = Some(end));
        Ok(rebuilds)
    }

    /// Returns the cached prefix of each key of `batch` under `expiries`, if it is valid at the cut.
    fn load_prefixes(
        &self,
        batch: &KeyBatch,
        expiries: &ExpirySet,
    ) -> SqlResult<Vec<Option<Box<PrefixSummary>>>> {
        let context_hash = self.hash_context(expiries);
        let entries = batch.keys.iter().enumerate().filter_map(|(index, key)| {
            Some((index, self.cache.prefixes.get(&(context_hash, key.clone()))?))
        });
        let mut valid_prefixes = vec![None; batch.keys.len()];
        for group in entries.into_group_map_by(|(_, entry)| Arc::as_ptr(&entry.cut)).into_values() {
            let (indices, mut prefixes): (Vec<_>, Vec<_>) = (group.iter())
                .map(|(index, entry)| (index, Some(Box::new(PrefixSummary::clone(&entry.prefix)))))
                .unzip();
            let (batch, cached_cut) = (batch.select_keys(&indices)?, &*group[0].1.cut);
            for cuts in [[cached_cut, &self.cut], [&self.cut, cached_cut]] {
                let [within, outside] = cuts.map(Some);
                let filter = OperationFilter { within, outside, ..Default::default() };
                discard_prefixes(self.table, &batch, &mut prefixes, filter)?;
            }
            for (index, prefix) in indices.into_iter().zip(prefixes) {
                valid_prefixes[index] = prefix;
            }
        }
        Ok(valid_prefixes)
    }

    /// Replays the keys of `batch` after all other large replays of readers, which bounds their memory.
    fn replay_exclusively(
        &self,
        batch: &KeyBatch,
        histories: &[LongHistory],
    ) -> SqlResult<Vec<KeySummary>> {
        let (keys, is_divisible) = (batch.keys.clone(), batch.is_divisible);
        let replay_keys = || -> SqlResult<_> {
            let mut batch = KeyBatch::new(&self.table.schema, keys)?;
            batch.is_divisible = is_divisible;
            let mut rebuilds =
                self.plan_rebuilds(&batch, histories.iter().map(|found| found.prefix_end))?;
            self.replay_keys(&batch, &mut rebuilds)?;
            Ok(rebuilds.into_iter().map(|rebuild| rebuild.summary).collect())
        };
        let _exclusion = self.cache.replay_lock.lock();
        // The allocator keeps freed memory with each thread until that ends, and readers have many.
        let result = std::thread::scope(|scope| scope.spawn(replay_keys).join());
        let result = result.unwrap_or_else(|payload| std::panic::resume_unwind(payload));
        if result.as_ref().is_err_and(|error| error.state == SqlState::OUT_OF_MEMORY) {
            batch.charge_bytes(usize::MAX)?;
        }
        result
    }

    /// Performs the `rebuilds` of the keys of `batch`, and caches their prefixes.
    fn replay_keys(&self, batch: &KeyBatch, rebuilds: &mut [KeyRebuild]) -> SqlResult<()> {
        rebuild_summaries(self.table, batch, Some(&self.cut), rebuilds)?;
        let context_hash = self.hash_context(&self.table.expiries);
        for (key, rebuild) in batch.keys.iter().zip(rebuilds) {
            if let Some(end) = rebuild.next_prefix_end {
                rebuild.end_prefix(self.table, end);
            }
            if let Some(prefix) = rebuild.prefix.clone() {
                let entry = SharedPrefix { prefix: prefix.into(), cut: self.cut.clone() };
                self.cache.prefixes.insert((context_hash, key.clone()), entry);
            }
        }
        Ok(())
    }
}
