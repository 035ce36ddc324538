//! Finds the new operations that await resolution.

use std::sync::Arc;

use itertools::Itertools;
use roaring::RoaringBitmap;
use rumordb_segment::KeyProbe;
use rumordb_types::{SqlResult, UpsertBranch};

use super::is_damage;
use crate::operation::Action;
use crate::replica::Table;
use crate::stored_segment::{SegmentKind, StoredSegment, list_key_columns};

/// Flags the operations of the segments from `first_new_segment` on, except the inserts of keys
/// that have no other operation. Returns their number.
pub(crate) fn flag_pending_rows(table: &mut Table, first_new_segment: usize) -> SqlResult<u64> {
    let mut row_count = 0;
    for index in first_new_segment..table.segments.len() {
        let segment = &table.segments[index];
        let rows = match segment.kind {
            SegmentKind::Inserted => {
                find_repeated_keys(table, index)? | find_updating_upserts(segment)?
            }
            _ => segment.list_all_rows(),
        };
        row_count += rows.len();
        Arc::make_mut(&mut table.segments[index]).flags.pending = Arc::new(rows);
    }
    Ok(row_count)
}

impl Table {
    /// Discards the resolved rows and summaries of a table with expiries, and makes all resolved
    /// operations pending again. At most the first insert of a key is then not pending.
    pub fn reset_resolution(&mut self) {
        self.segments.retain(|segment| segment.has_operations());
        for segment in &mut self.segments {
            let flags = &mut Arc::make_mut(segment).flags;
            *Arc::make_mut(&mut flags.pending) |= &*flags.replayed;
        }
    }
}

/// Returns the upserts of `segment` whose statements have found a row. One that is the only operation of
/// its key is a conflict, because that row is erased or void.
fn find_updating_upserts(segment: &StoredSegment) -> SqlResult<RoaringBitmap> {
    let mut rows = RoaringBitmap::new();
    segment.commits.visit_runs(|run| {
        if matches!(run.first.action, Action::Upsert(_, UpsertBranch::Update, _)) {
            rows.insert_range(run.rows);
        }
        Ok(())
    })?;
    Ok(rows)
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
        // The resolved row of an expired key stays unmasked, and can outlast all its operations.
        let kinds = [SegmentKind::Resolved, SegmentKind::History];
        add_matching_rows(segment, older_segments, &kinds, &mut rows)?;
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
        let matches = match older.data.find_keys(&probe) {
            // The unreadable page may have any key.
            Err(error) if is_damage(&error) => {
                *rows = segment.list_all_rows();
                break;
            }
            result => result?.into_iter().map(|found| found.key_index),
        };
        rows.extend(
            matches.map(|index| probed_rows.as_ref().map_or(index, |rows| rows[index as usize])),
        );
    }
    Ok(())
}
