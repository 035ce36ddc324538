//! Reads at a cut (I4).
//!
//! The stored current rows are the state at the replica's own vector, and those of an earlier
//! version (`versions`) the state at its vector. A cut differs from such a base only in the keys that
//! have an operation in one but not the other. If that is the key's only operation, its row is
//! excluded or added. The row of any other such key is computed (`lookup`).

mod computed_rows;

use std::collections::HashSet;
use std::sync::Arc;

use itertools::Itertools;
use roaring::RoaringBitmap;
use rumordb_segment::Segment;
use rumordb_types::provenance::measure_values;
use rumordb_types::{SqlResult, TableSchema, VersionVector};

use self::computed_rows::ComputedSegments;
use crate::Storage;
use crate::keys::{BatchSizer, KeyBatch, MAX_KEY_BATCH_SIZE};
use crate::lookup::compute_summaries;
use crate::operation::Key;
use crate::replica::Table;
use crate::stored_segment::{RowFlags, StoredSegment, encode_rows};

/// Readers cache indexes of the newest segments, so an earlier version must save this many operations.
const MIN_SAVED_OPERATION_COUNT: u64 = 8192;
/// The size of the keys whose rows are computed in one round.
const MAX_ROUND_KEY_BYTES: usize = 4 << 20;

/// The rows of a table in one partition at one cut, each exactly once.
#[derive(Clone, Debug, Default)]
pub struct TableSnapshot {
    /// The parts, none of which is empty.
    pub parts: Vec<SnapshotPart>,
}

/// The rows of a segment that are not excluded. A column that the segment lacks is NULL.
#[derive(Clone, Debug)]
pub struct SnapshotPart {
    /// The segment.
    pub segment: Arc<Segment>,
    /// The indices of the rows that are not part of the snapshot.
    pub excluded_rows: Option<Arc<RoaringBitmap>>,
}

impl TableSnapshot {
    pub(crate) fn count_rows(&self) -> u64 {
        let row_counts = self.parts.iter().map(|part| {
            let excluded_count = part.excluded_rows.as_ref().map_or(0, |rows| rows.len());
            part.segment.get_row_count() as u64 - excluded_count
        });
        row_counts.sum()
    }

    /// Gives each segment the columns of `schema` that it predates and that are not NULL there.
    pub(crate) fn add_missing_columns(mut self, schema: &TableSchema) -> SqlResult<Self> {
        for part in &mut self.parts {
            part.segment = part.segment.add_missing_columns(schema)?;
        }
        Ok(self)
    }
}

/// With `storage`, the computed rows spill to its disk if they are many.
pub(crate) fn build_snapshot(
    table: &Table,
    cut: &VersionVector,
    storage: Option<&Storage>,
) -> SqlResult<TableSnapshot> {
    let version_index = table.find_nearest_version(cut, MIN_SAVED_OPERATION_COUNT)?;
    build_snapshot_from_version(table, cut, Some(version_index), storage)
}

/// Starts from the version with `version_index`, or from the table itself if there is none.
pub(crate) fn build_snapshot_from_version(
    table: &Table,
    cut: &VersionVector,
    version_index: Option<usize>,
    storage: Option<&Storage>,
) -> SqlResult<TableSnapshot> {
    let version = version_index.and_then(|index| table.versions.get(index));
    let (mut segments, mut excluded) = (Vec::new(), Vec::new());
    let mut add_part = |segment: &Arc<StoredSegment>, invisible: RoaringBitmap| -> SqlResult<()> {
        let invisible = invisible | table.expiries.find_hidden_rows(segment)?;
        let masked = &segment.flags.masked;
        excluded.push(if invisible.is_empty() {
            masked.clone()
        } else {
            Arc::new(invisible | &**masked)
        });
        segments.push(segment.clone());
        Ok(())
    };
    for segment in version.iter().flat_map(|version| &version.segments) {
        if segment.kind.has_rows() {
            add_part(segment, segment.commits.find_rows_outside(cut)?)?;
        }
    }
    let mut stale_segments = Vec::new();
    for segment in &table.segments {
        let RowFlags { replayed, pending, .. } = &segment.flags;
        let outside = segment.commits.find_rows_outside(cut)?;
        let (stale_rows, invisible) = match version {
            None => {
                let unresolved = table.find_unresolved_rows(segment)?;
                (&outside & &**replayed | &**pending | unresolved, outside | &**pending)
            }
            Some(version) => {
                let later = segment.commits.find_rows_outside(&version.vector)?;
                let stale_rows = (&outside ^ &later) & (&**replayed | &**pending);
                let first_inserts = later - outside - &stale_rows;
                (stale_rows, segment.list_all_rows() - first_inserts)
            }
        };
        if !stale_rows.is_empty() {
            stale_segments.push((&**segment, stale_rows));
        }
        if segment.kind.has_rows() {
            add_part(segment, invisible)?;
        }
    }
    let mut computed_parts = Vec::new();
    let (mut sizer, mut computed_segments) =
        (BatchSizer::default(), ComputedSegments::new(storage));
    while !stale_segments.is_empty() {
        let keys = take_stale_keys(&mut stale_segments)?;
        sizer.process_keys(&table.schema, keys, |batch| {
            let summaries = compute_summaries(table, batch, cut)?;
            let rows = summaries.into_iter().filter_map(|summary| summary.state.row).collect_vec();
            for (segment, excluded) in segments.iter().zip(&mut excluded) {
                exclude_keys(segment, batch, excluded)?;
            }
            // A later round must not compute these keys again.
            for (segment, stale_rows) in &mut stale_segments {
                for found in batch.find_rows(segment)?.iter_range(0..segment.get_row_count()) {
                    stale_rows.remove(found.row_index);
                }
            }
            if !rows.is_empty() {
                let segment = computed_segments.open_segment(encode_rows(&table.schema, &rows)?)?;
                computed_parts.push(SnapshotPart { segment: segment.into(), excluded_rows: None });
            }
            Ok(())
        })?;
    }
    let stored_parts = segments.iter().zip(excluded).filter_map(|(segment, excluded)| {
        (excluded.len() < u64::from(segment.get_row_count())).then(|| SnapshotPart {
            segment: segment.data.clone(),
            excluded_rows: (!excluded.is_empty()).then_some(excluded),
        })
    });
    Ok(TableSnapshot { parts: stored_parts.chain(computed_parts).collect() })
}

/// Removes rows from `stale_segments` until their keys have [`MAX_ROUND_KEY_BYTES`], and returns those keys.
fn take_stale_keys(
    stale_segments: &mut Vec<(&StoredSegment, RoaringBitmap)>,
) -> SqlResult<HashSet<Key>> {
    let (mut keys, mut byte_count) = (HashSet::new(), 0);
    while byte_count < MAX_ROUND_KEY_BYTES
        && let Some((segment, stale_rows)) = stale_segments.last_mut()
    {
        let row_indices = stale_rows.iter().take(MAX_KEY_BATCH_SIZE).collect_vec();
        if let Some(&last_index) = row_indices.last() {
            stale_rows.remove_range(..=last_index);
            for key in segment.read_keys(&row_indices)?.into_iter().dedup() {
                let size = size_of::<Key>() + measure_values(&key);
                byte_count += usize::from(keys.insert(key)) * size;
            }
        }
        stale_segments.pop_if(|(_, stale_rows)| stale_rows.is_empty());
    }
    Ok(keys)
}

/// Adds the rows of `segment` that have the keys of `batch` to `excluded`.
fn exclude_keys(
    segment: &StoredSegment,
    batch: &KeyBatch,
    excluded: &mut Arc<RoaringBitmap>,
) -> SqlResult<()> {
    if excluded.len() < u64::from(segment.get_row_count()) {
        for found in batch.find_rows(segment)?.iter_range(0..segment.get_row_count()) {
            if !excluded.contains(found.row_index) {
                Arc::make_mut(excluded).insert(found.row_index);
            }
        }
    }
    Ok(())
}
