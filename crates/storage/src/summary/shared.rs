//! The replays that the readers of a table with expiries share.
//!
//! No stored summary reflects a recent expiry, so each read of a key that has been written since would
//! replay its whole history. Instead one reader at a time replays long histories, and leaves their
//! prefix summaries in a cache. The readers with the same expiries and erasures start from those.

use std::sync::Arc;

use itertools::Itertools;
use rumordb_types::{HybridTimestamp, SqlResult, VersionVector};

use super::{KeyRebuild, KeySummary, PrefixSummary, discard_prefixes, rebuild_summaries};
use crate::commit_cache::CommitCache;
use crate::encoding::hash_to_bytes;
use crate::keys::{KeyBatch, OperationFilter};
use crate::operation::Key;
use crate::replica::Table;
use crate::resolution::choose_prefix_end;

/// A history with this many operations is long.
const MIN_SHARED_OPERATION_COUNT: u64 = 64;

/// A hash of all that a replay depends on besides the operations, and the key.
pub(crate) type PrefixId = ([u8; 16], Key);

/// The summary of those operations in `cut` that precede the end of `prefix`.
#[derive(Clone, Debug)]
pub(crate) struct SharedPrefix {
    pub prefix: Arc<PrefixSummary>,
    pub cut: Arc<VersionVector>,
}

/// The replay of long histories by one reader.
struct SharedReplay<'a> {
    table: &'a Table,
    cut: Arc<VersionVector>,
    cache: &'a CommitCache,
    context_hash: [u8; 16],
}

/// Returns the summary at `cut` of each key of `batch` that has a long history.
pub(crate) fn replay_long_histories(
    table: &Table,
    batch: &KeyBatch,
    cut: &VersionVector,
) -> SqlResult<Vec<Option<KeySummary>>> {
    let (mut ends, mut summaries) = (plan_prefix_ends(table, batch)?, vec![None; batch.keys.len()]);
    let Some(segment) = table.segments.first() else { return Ok(summaries) };
    let Table { schema, expiries, erasure_scope, reclamation, .. } = table;
    let context = (schema, &expiries.commits, erasure_scope, &reclamation.expiry_commits);
    let (cache, context_hash) = (&*segment.commits.cache, hash_to_bytes(&context));
    let replay = SharedReplay { table, cut: Arc::new(cut.clone()), cache, context_hash };
    for is_exclusive in [false, true] {
        let indices = ends.iter().positions(Option::is_some).collect_vec();
        if indices.is_empty() {
            break;
        }
        let _exclusion = is_exclusive.then(|| cache.replay_lock.lock());
        let prefixes = replay.load_prefixes(&batch.select_keys(&indices)?)?;
        let (indices, mut rebuilds): (Vec<_>, Vec<_>) = (indices.into_iter().zip(prefixes))
            .filter(|(_, prefix)| is_exclusive || prefix.is_some())
            .map(|(index, prefix)| {
                (index, KeyRebuild { next_prefix_end: ends[index].take(), ..prefix.into() })
            })
            .unzip();
        replay.replay_keys(&batch.select_keys(&indices)?, &mut rebuilds)?;
        for (index, rebuild) in indices.into_iter().zip(rebuilds) {
            summaries[index] = Some(rebuild.summary);
        }
    }
    Ok(summaries)
}

/// Returns, for each key of `batch` with a long history, the end of the prefix that its replay leaves.
fn plan_prefix_ends(table: &Table, batch: &KeyBatch) -> SqlResult<Vec<Option<HybridTimestamp>>> {
    // No operation that an expiry has seen, or that erases others, may follow a prefix.
    let erasure_timestamp = table.erasure_scope.as_ref().map(|scope| scope.timestamp);
    let timestamp = erasure_timestamp.max(table.expiries.find_last_timestamp()).unwrap_or_default();
    let mut histories = vec![(0, HybridTimestamp(timestamp.0.saturating_add(1))); batch.keys.len()];
    for segment in table.segments.iter().filter(|segment| segment.has_operations()) {
        let segment_end = choose_prefix_end(segment.commits.get_summary().max_timestamp);
        for (key_index, row_count) in batch.find_rows(segment)?.count_by_key() {
            let (operation_count, end) = &mut histories[key_index];
            (*operation_count, *end) = (*operation_count + row_count, segment_end.max(*end));
        }
    }
    let select_end = |(count, end)| (count >= MIN_SHARED_OPERATION_COUNT).then_some(end);
    Ok(histories.into_iter().map(select_end).collect())
}

impl SharedReplay<'_> {
    /// Returns the cached prefix of each key of `batch`, if it is valid at the cut.
    fn load_prefixes(&self, batch: &KeyBatch) -> SqlResult<Vec<Option<Box<PrefixSummary>>>> {
        let entries = batch.keys.iter().enumerate().filter_map(|(index, key)| {
            Some((index, self.cache.prefixes.get(&(self.context_hash, key.clone()))?))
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

    /// Performs the `rebuilds` of the keys of `batch`, and caches their prefixes.
    fn replay_keys(&self, batch: &KeyBatch, rebuilds: &mut [KeyRebuild]) -> SqlResult<()> {
        rebuild_summaries(self.table, batch, Some(&self.cut), rebuilds)?;
        for (key, rebuild) in batch.keys.iter().zip(rebuilds) {
            if let Some(end) = rebuild.next_prefix_end {
                rebuild.end_prefix(self.table, end);
            }
            if let Some(prefix) = rebuild.prefix.take() {
                let entry = SharedPrefix { prefix: prefix.into(), cut: self.cut.clone() };
                self.cache.prefixes.insert((self.context_hash, key.clone()), entry);
            }
        }
        Ok(())
    }
}
