//! The rows of given keys at a cut (I4).
//!
//! The stored row of a key is right unless the key has an operation that is pending or outside the
//! cut. Such a key is *stale*. Its row is computed from a stored summary, by removing the operations
//! that the cut lacks and adding those that the summary lacks. If they do not commute, it is replayed.

use std::collections::HashMap;

use itertools::Itertools;
use rumordb_types::{SqlError, SqlResult, TableSchema, VersionVector};

use crate::keys::{BatchSizer, KeyBatch, OperationFilter, visit_operations};
use crate::operation::{Key, Row};
use crate::replica::Table;
use crate::resolution::build_pending_filter;
use crate::stored_segment::SegmentKind;
use crate::summary::{
    KeyRebuild, KeySummary, Transition, discard_prefixes, find_current_rows, load_stored_keys,
    read_rows, rebuild_summaries, replay_long_histories,
};

/// A replay of this many operations is cheaper than the search for a version that avoids it.
const SHORT_REPLAY_LENGTH: u64 = 30_000;

/// Returns the row of each of `keys` at `cut`, with the columns of `schema`. Fails with SQLSTATE 53200
/// if a replay would hold operations of more than `replay_byte_limit`.
pub(crate) fn look_up_rows(
    table: &Table,
    schema: &TableSchema,
    keys: &[Key],
    cut: &VersionVector,
    replay_byte_limit: usize,
) -> SqlResult<Vec<Option<Row>>> {
    if let Some(key) = keys.iter().find(|key| key.len() != table.schema.primary_key.len()) {
        return Err(SqlError::internal(format!(
            "{key:?} is not a key of table \"{}\"",
            schema.name
        )));
    }
    let (mut rows, mut sizer) = (HashMap::new(), BatchSizer::default());
    sizer.replay_byte_limit = replay_byte_limit;
    sizer.process_keys(&table.schema, keys.iter().cloned(), |batch| {
        let found = batch.keys.iter().zip(look_up_batch(table, batch, cut)?);
        rows.extend(found.filter_map(|(key, row)| row.map(|row| (key.clone(), row))));
        Ok(())
    })?;
    let convert_row = schema.build_row_converter(&table.schema);
    Ok(keys.iter().map(|key| rows.get(key).map(|row| convert_row(row))).collect())
}

fn look_up_batch(
    table: &Table,
    batch: &KeyBatch,
    cut: &VersionVector,
) -> SqlResult<Vec<Option<Row>>> {
    let (schema, segments, key_count) = (&*table.schema, &table.segments, batch.keys.len());
    let (mut stale_indices, mut rows) =
        (find_stale_keys(table, batch, cut)?, vec![None; key_count]);
    if stale_indices.len() < key_count {
        let mut addresses = find_current_rows(segments, batch, SegmentKind::has_rows, key_count)?;
        stale_indices.iter().for_each(|&index| addresses[index] = None);
        rows = read_rows(segments, schema, batch, &addresses)?;
        for (index, row) in rows.iter_mut().enumerate() {
            let hidden_row = row.take_if(|row| table.expiries.hides_row(schema, row, |_| true));
            // Whether a closed bound applies depends on the commit that has written the time.
            if hidden_row.is_some() && table.expiries.bounds.has_column_changes() {
                stale_indices.push(index);
            }
        }
    }
    if !stale_indices.is_empty() {
        stale_indices.sort_unstable();
        let summaries = compute_summaries(table, &batch.select_keys(&stale_indices)?, cut)?;
        stale_indices
            .into_iter()
            .zip(summaries)
            .for_each(|(index, summary)| rows[index] = summary.state.row);
    }
    Ok(rows)
}

/// Returns the indices of the keys whose stored rows may differ from those at `cut`.
fn find_stale_keys(table: &Table, batch: &KeyBatch, cut: &VersionVector) -> SqlResult<Vec<usize>> {
    let mut are_stale = vec![false; batch.keys.len()];
    for segment in &table.segments {
        batch.mark_keys(segment, &segment.flags.pending, &mut are_stale)?;
        batch.mark_keys(segment, &table.find_unresolved_rows(segment)?, &mut are_stale)?;
    }
    let filter = OperationFilter { outside: Some(cut), ..Default::default() };
    visit_operations(table, batch, &filter, |chunk| {
        chunk.operations.iter().for_each(|found| are_stale[found.key_index] = true);
        if !are_stale.contains(&false) {
            filter.stop_scan();
        }
        Ok(())
    })?;
    Ok(are_stale.into_iter().positions(|is_stale| is_stale).collect())
}

/// Returns the summary of the operations in `cut` of each key of `batch`, without an expired row.
pub(crate) fn compute_summaries(
    table: &Table,
    batch: &KeyBatch,
    cut: &VersionVector,
) -> SqlResult<Vec<KeySummary>> {
    let mut search = SummarySearch { table, batch, cut, summaries: vec![None; batch.keys.len()] };
    // The stored summaries do not reflect an expiry that the flags do not.
    let has_summaries = table.are_expiries_resolved();
    if has_summaries {
        let nearest_index = table.find_nearest_version(cut, 0)?;
        for (attempt, version_index) in (0..=nearest_index).rev().enumerate() {
            if attempt == 2 {
                search.fill_summaries(|batch| {
                    replay_keys(table, batch, cut, Some(SHORT_REPLAY_LENGTH))
                })?;
            }
            search.start_from_version(version_index)?;
        }
    }
    if !table.expiries.is_empty() {
        if has_summaries {
            search.fill_summaries(|batch| {
                replay_keys(table, batch, cut, Some(SHORT_REPLAY_LENGTH))
            })?;
        }
        search.fill_summaries(|batch| replay_long_histories(table, batch, cut))?;
    }
    search.fill_summaries(|batch| replay_keys(table, batch, cut, None))?;
    let summaries = search.summaries.into_iter().flatten();
    Ok(summaries.update(|summary| _ = summary.hide_expired_row(table)).collect())
}

/// The summaries at `cut` that are known so far.
struct SummarySearch<'a> {
    table: &'a Table,
    batch: &'a KeyBatch,
    cut: &'a VersionVector,
    summaries: Vec<Option<KeySummary>>,
}

impl SummarySearch<'_> {
    /// Passes the keys that lack a summary to `compute_summaries`, if there are any.
    fn fill_summaries(
        &mut self,
        compute_summaries: impl FnOnce(&KeyBatch) -> SqlResult<Vec<Option<KeySummary>>>,
    ) -> SqlResult<()> {
        let indices = self.summaries.iter().positions(Option::is_none).collect_vec();
        if indices.len() == self.summaries.len() {
            self.summaries = compute_summaries(self.batch)?;
        } else if !indices.is_empty() {
            let summaries = compute_summaries(&self.batch.select_keys(&indices)?)?;
            indices
                .into_iter()
                .zip(summaries)
                .for_each(|(index, summary)| self.summaries[index] = summary);
        }
        Ok(())
    }

    /// Tries the version with `version_index`, or the table itself if there is none.
    fn start_from_version(&mut self, version_index: usize) -> SqlResult<()> {
        let (table, cut) = (self.table, Some(self.cut));
        let version = table.versions.get(version_index);
        let vector = version.map(|version| &*version.vector);
        let transition = Transition {
            table,
            segments: version.map_or(&table.segments, |version| &version.segments),
            removed: Some(OperationFilter { within: vector, outside: cut, ..Default::default() }),
            added: OperationFilter {
                within: cut,
                outside: vector,
                is_pending_only: version.is_none(),
                ..Default::default()
            },
        };
        self.fill_summaries(|batch| {
            let stored_keys = load_stored_keys(table, transition.segments, batch)?;
            let mut summaries = stored_keys.into_iter().map(|stored| stored.summary).collect_vec();
            transition.update_summaries(batch, &mut summaries).map(|()| summaries)
        })
    }
}

/// Replays the keys of `batch` up to `cut`. With a `max_length`, it replays only those that have a
/// valid prefix summary which at most that many operations follow.
fn replay_keys(
    table: &Table,
    batch: &KeyBatch,
    cut: &VersionVector,
    max_length: Option<u64>,
) -> SqlResult<Vec<Option<KeySummary>>> {
    let mut prefixes = Vec::new();
    for stored in load_stored_keys(table, &table.segments, batch)? {
        let prefix = stored.prefix.filter(|prefix| {
            let length = stored.operation_count.saturating_sub(prefix.get_operation_count());
            table.are_expiries_resolved() && length <= max_length.unwrap_or(u64::MAX)
        });
        prefixes.push(prefix);
    }
    let surplus = OperationFilter { outside: Some(cut), ..Default::default() };
    for filter in [surplus, OperationFilter { within: Some(cut), ..build_pending_filter() }] {
        discard_prefixes(table, batch, &mut prefixes, filter)?;
    }
    let indices =
        prefixes.iter().positions(|prefix| max_length.is_none() || prefix.is_some()).collect_vec();
    let mut rebuilds =
        indices.iter().map(|&index| KeyRebuild::from(prefixes[index].take())).collect_vec();
    rebuild_summaries(table, &batch.select_keys(&indices)?, Some(cut), &mut rebuilds)?;
    let mut summaries = vec![None; batch.keys.len()];
    indices
        .into_iter()
        .zip(rebuilds)
        .for_each(|(index, rebuild)| summaries[index] = Some(rebuild.summary));
    Ok(summaries)
}
