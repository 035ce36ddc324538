//! Sets and clears the flag of the operations that await resolution.

use std::sync::Arc;

use itertools::Itertools;
use roaring::RoaringBitmap;
use rumordb_segment::{KeyMatch, KeyProbe};
use rumordb_types::SqlResult;
use rumordb_types::error::build_corruption_error;

use super::{Outcome, add_rows};
use crate::keys::{KeyBatch, RowAddress};
use crate::replica::Table;
use crate::stored_segment::{SegmentKind, StoredSegment, list_key_columns};

/// Flags the operations of the segments from `first_new_segment` on, except the inserts of keys
/// that have no other operation. Returns their number.
pub(crate) fn flag_pending_rows(table: &mut Table, first_new_segment: usize) -> SqlResult<u64> {
    let mut row_count = 0;
    for index in first_new_segment..table.segments.len() {
        let segment = &table.segments[index];
        let rows = match segment.kind {
            SegmentKind::Inserted => find_repeated_keys(table, index)?,
            _ => segment.list_all_rows(),
        };
        row_count += rows.len();
        Arc::make_mut(&mut table.segments[index]).flags.pending = Arc::new(rows);
    }
    Ok(row_count)
}

/// Updates the flags of the pending operations of the keys of `batch`, which have `outcomes`.
pub(super) fn clear_pending_rows(
    table: &mut Table,
    batch: &KeyBatch,
    outcomes: &[Outcome],
) -> SqlResult<()> {
    let mut has_progress = false;
    for (segment_index, segment) in table.segments.iter_mut().enumerate() {
        let pending = &segment.flags.pending;
        let Some((first_row, last_row)) = pending.min().zip(pending.max()) else { continue };
        let [mut resolved, mut deferred, mut current, mut conflicting] = [const { Vec::new() }; 4];
        let key_rows = batch.find_rows(segment)?;
        let matches = key_rows.iter_range(first_row..last_row + 1);
        for KeyMatch { key_index, row_index } in
            matches.filter(|found| pending.contains(found.row_index))
        {
            let Outcome::Resolved { current_row, needs_conflict_flag } =
                outcomes[key_index as usize]
            else {
                deferred.push(row_index);
                continue;
            };
            resolved.push(row_index);
            current.extend(
                (current_row == Some(RowAddress { segment_index, row_index })).then_some(row_index),
            );
            conflicting.extend(needs_conflict_flag.then_some(row_index));
        }
        let [resolved, deferred, current, conflicting] =
            [resolved, deferred, current, conflicting].map(RoaringBitmap::from_iter);
        if resolved.is_empty() && deferred.is_subset(&segment.flags.deferred) {
            continue;
        }
        has_progress = true;
        let flags = &mut Arc::make_mut(segment).flags;
        *Arc::make_mut(&mut flags.pending) -= &resolved;
        flags.deferred = Arc::new((&*flags.deferred - &resolved) | deferred);
        add_rows(&mut flags.replayed, &resolved);
        add_rows(&mut flags.conflicting, &conflicting);
        add_rows(&mut flags.masked, &(resolved - current));
    }
    let cause = "its key index lacks a pending operation";
    if has_progress { Ok(()) } else { Err(build_corruption_error("a segment", cause)) }
}

/// Returns rows of the segment with `index` that include all whose key occurs twice in it, or has a
/// row or a resolved operation in an earlier segment.
fn find_repeated_keys(table: &Table, index: usize) -> SqlResult<RoaringBitmap> {
    let (segment, mut rows) = (&table.segments[index], RoaringBitmap::new());
    if segment.data.has_repeated_key_hashes() {
        let index = segment.data.read_key_index()?;
        for (hashes, row_indices) in index.hashes.windows(2).zip(index.row_indices.windows(2)) {
            if hashes[0] == hashes[1] {
                rows.extend(row_indices);
            }
        }
    }
    let older_segments = &table.segments[..index];
    add_matching_rows(
        segment,
        older_segments,
        &[SegmentKind::Inserted, SegmentKind::Summaries],
        &mut rows,
    )?;
    if !table.has_all_summaries() {
        add_matching_rows(segment, older_segments, &[SegmentKind::History], &mut rows)?;
    }
    Ok(rows)
}

/// Adds to `rows` the other rows of `segment` whose keys are in the `older_segments` of `kinds`.
/// Those already in `rows` are not probed, because each could match a long history.
fn add_matching_rows(
    segment: &StoredSegment,
    older_segments: &[Arc<StoredSegment>],
    kinds: &[SegmentKind],
    rows: &mut RoaringBitmap,
) -> SqlResult<()> {
    let mut older_segments =
        older_segments.iter().filter(|older| kinds.contains(&older.kind)).peekable();
    if older_segments.peek().is_none() {
        return Ok(());
    }
    let probed_rows =
        (!rows.is_empty()).then(|| (segment.list_all_rows() - &*rows).iter().collect_vec());
    let probe = match &probed_rows {
        Some(rows) => {
            KeyProbe::new(segment.data.take_rows(&list_key_columns(&segment.schema), rows)?)?
        }
        None => KeyProbe::from_segment(&segment.data)?,
    };
    for older in older_segments {
        let matches = older.data.find_keys(&probe)?.into_iter().map(|found| found.key_index);
        rows.extend(
            matches.map(|index| probed_rows.as_ref().map_or(index, |rows| rows[index as usize])),
        );
    }
    Ok(())
}
