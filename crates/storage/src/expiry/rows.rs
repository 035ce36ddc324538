//! The rows of a segment that expiries hide or erase.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::AsArray;
use arrow::datatypes::{DataType, Int64Type};
use itertools::Itertools;
use roaring::RoaringBitmap;
use rumordb_segment::Cacheable;
use rumordb_types::{ColumnDefinition, SqlResult, VersionVector};

use super::bounds::Bound;
use super::rule::convert_to_time;
use super::{ExpiryEntry, ExpiryRule, ExpirySet, ExpiryState};
use crate::keys::{BatchSizer, MAX_KEY_BATCH_SIZE, StoredOperation, visit_histories};
use crate::operation::Provenance;
use crate::replica::Table;
use crate::storage::Storage;
use crate::stored_segment::{SegmentKind, StoredSegment};

/// The division of the rows of a segment by a bound.
pub(super) struct TimeSplit {
    bound: i64,
    rows_below: RoaringBitmap,
    /// The lowest time of the other rows, or `i64::MAX`.
    pub next_time: i64,
}

impl Cacheable for TimeSplit {
    fn get_byte_count(&self) -> usize {
        self.rows_below.serialized_size()
    }
}

impl ExpirySet {
    /// Returns the rows of `segment` whose time is below a bound that applies to them.
    ///
    /// A resolved row has no commit. Its key is replayed when a bound is closed, and the row is then
    /// stored only if that bound does not hide it.
    pub fn find_hidden_rows(&self, segment: &StoredSegment) -> SqlResult<RoaringBitmap> {
        if segment.kind == SegmentKind::Summaries {
            return Ok(RoaringBitmap::new());
        }
        let mut rows = RoaringBitmap::new();
        for Bound { expiry, covered_commits } in self.bounds.list_bounds() {
            if covered_commits.is_some() && !segment.has_operations() {
                continue;
            }
            let split = split_rows(segment, &expiry.entry.column, expiry.entry.times.end)?;
            match covered_commits.as_ref().filter(|_| !split.rows_below.is_empty()) {
                Some(commits) => {
                    rows |= &split.rows_below - segment.commits.find_rows_outside(commits)?
                }
                None => rows |= &split.rows_below,
            }
        }
        Ok(rows)
    }

    /// Returns the operations of `segment` for which [`Self::can_erase`] holds.
    fn find_erasable_rows(&self, segment: &StoredSegment) -> SqlResult<RoaringBitmap> {
        self.find_rows_in_time_ranges(segment, ExpiryEntry::find_erasable_times)
    }

    /// Returns the operations of `segment` that are erased if their key has no other operation.
    /// Unlike [`Self::find_erasable_rows`], it omits those whose assigned time keeps their key live.
    fn find_individually_erased_rows(&self, segment: &StoredSegment) -> SqlResult<RoaringBitmap> {
        self.find_rows_in_time_ranges(segment, |entry, provenance| {
            let times = entry.find_erasable_times(provenance);
            times.filter(|_| !entry.assigns_live_time(provenance))
        })
    }

    /// Returns the hidden operations of `segment` that may be conflicts if their key has no other: those
    /// that are neither erased, nor seen by the expiry whose bound has passed them.
    pub fn find_late_rows(&self, segment: &StoredSegment) -> SqlResult<RoaringBitmap> {
        let timely_rows = self.find_rows_in_time_ranges(segment, |entry, provenance| {
            let is_seen_row =
                provenance.action.has_row() && entry.seen.contains_commit(provenance.commit.id);
            let times = entry.find_erasable_times(provenance);
            let times = times.or_else(|| is_seen_row.then(|| entry.times.clone()));
            times.filter(|_| !entry.assigns_live_time(provenance))
        })?;
        Ok(self.find_hidden_rows(segment)? - timely_rows)
    }

    /// Returns the operations of `segment` whose time is in the result of `find_times` for an expiry.
    /// That result must be empty unless the expiry has seen the operation, and end at its bound at most.
    fn find_rows_in_time_ranges(
        &self,
        segment: &StoredSegment,
        find_times: impl Fn(&ExpiryEntry, &Provenance) -> Option<Range<i64>>,
    ) -> SqlResult<RoaringBitmap> {
        let (mut rows, summary) = (RoaringBitmap::new(), segment.commits.get_summary());
        for column in self.latest.iter().map(|expiry| &expiry.entry.column) {
            let is_history = segment.kind == SegmentKind::History;
            let lowest_time = get_lowest_time(segment, column);
            let entries = self.expiries.iter().map(|expiry| &expiry.entry).filter(|entry| {
                entry.column.id == column.id
                    && (lowest_time < entry.times.end && summary.intersects(&entry.seen)
                        || is_history && summary.intersects(&entry.aged))
            });
            let entries = entries.collect_vec();
            if entries.is_empty() {
                continue;
            }
            let times = read_times(segment, column)?;
            segment.commits.visit_runs(|run| {
                let ranges = entries.iter().filter_map(|entry| find_times(entry, &run.first));
                let (ranges, has_row) = (ranges.collect_vec(), run.first.action.has_row());
                for (row, &time) in run.rows.clone().zip(times.iter().skip(run.rows.start as usize))
                {
                    let time = if has_row { time } else { i64::MIN };
                    if ranges.iter().any(|range| range.contains(&time)) {
                        rows.insert(row);
                    }
                }
                Ok(())
            })?;
        }
        Ok(rows)
    }
}

impl Table {
    /// Returns whether the stored rows and summaries reflect all expiries of the table.
    pub fn are_expiries_resolved(&self) -> bool {
        self.expiries.seen_by_pending.is_none()
            && (self.expiries.is_empty() || self.erasure_scope.is_none())
    }

    /// Returns operations of `segment` of each key whose flags may not reflect those expiries.
    pub fn find_unresolved_rows(&self, segment: &StoredSegment) -> SqlResult<RoaringBitmap> {
        let (mut rows, replayed) = (RoaringBitmap::new(), &*segment.flags.replayed);
        if self.are_expiries_resolved() || replayed.is_empty() {
            return Ok(rows);
        }
        if let Some(seen) = &self.expiries.seen_by_pending {
            rows = segment.commits.find_rows_outside(seen)? & replayed;
        }
        if let Some(scope) = &self.erasure_scope {
            rows |= scope.find_deletions(segment)?;
        }
        Ok(rows)
    }

    /// Returns the operations of `segment` that remain after a `DROP` that has seen `seen`. It
    /// discards those that keep a key alive, so each operation expires by itself.
    pub fn find_rows_after_drop(
        &self,
        segment: &StoredSegment,
        seen: &VersionVector,
    ) -> SqlResult<RoaringBitmap> {
        let rows = segment.commits.find_rows_outside(seen)?;
        Ok(if rows.is_empty() { rows } else { rows - self.expiries.find_erasable_rows(segment)? })
    }

    /// Returns the erased operations of the segment with `segment_index`.
    pub fn find_erased_rows(&self, segment_index: usize) -> SqlResult<RoaringBitmap> {
        self.search_erased_rows(segment_index, || Ok(()))
    }

    /// Does the same, and calls `check_cancellation` before it reads each batch of histories.
    pub(super) fn search_erased_rows(
        &self,
        segment_index: usize,
        check_cancellation: impl Fn() -> SqlResult<()>,
    ) -> SqlResult<RoaringBitmap> {
        let segment = &self.segments[segment_index];
        let mut rows = self.expiries.find_individually_erased_rows(segment)?;
        // A pending operation may belong to any key, whose other operations are not yet flagged.
        let mut unclassified =
            if self.has_pending_rows() { rows.clone() } else { &rows & &*segment.flags.replayed };
        let mut sizer = BatchSizer::default();
        while !unclassified.is_empty() {
            let row_indices = unclassified.iter().take(MAX_KEY_BATCH_SIZE).collect_vec();
            unclassified.remove_smallest(row_indices.len() as u64);
            sizer.process_keys(&self.schema, segment.read_keys(&row_indices)?, |batch| {
                check_cancellation()?;
                visit_histories(self, batch, |StoredOperation { address, expiry_state, .. }, _| {
                    if address.segment_index == segment_index {
                        unclassified.remove(address.row_index);
                        if *expiry_state != ExpiryState::Erased {
                            rows.remove(address.row_index);
                        }
                    }
                    Ok(())
                })
            })?;
        }
        Ok(rows)
    }
}

impl Storage {
    /// Returns whether a replica keeps an upsert that commit 629d09a discards under one of its expiries,
    /// unless its key has other operations: one with an expired row that assigns a live time.
    pub fn has_retained_legacy_upserts(&self) -> SqlResult<bool> {
        for (replica, table) in self.state.load_full().list_tables() {
            let mut expiries = replica.list_expiries(table.schema.id, &replica.vector);
            expiries.retain(|expiry| {
                matches!(expiry.entry.rule, ExpiryRule::Version1 | ExpiryRule::Version2)
            });
            let expiries = ExpirySet::new(expiries);
            for segment in table.segments.iter().filter(|segment| segment.has_operations()) {
                let rows = expiries.find_rows_in_time_ranges(segment, |entry, provenance| {
                    let is_kept =
                        provenance.action.has_row() && entry.assigns_live_time(provenance);
                    entry.find_erasable_times(provenance).filter(|_| is_kept)
                })?;
                if !rows.is_empty() {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }
}

/// Reads `column` only if `bound` is within its range, and caches the result.
pub(super) fn split_rows(
    segment: &StoredSegment,
    column: &ColumnDefinition,
    bound: i64,
) -> SqlResult<Arc<TimeSplit>> {
    let next_time = get_lowest_time(segment, column);
    if next_time >= bound {
        return Ok(Arc::new(TimeSplit { bound, rows_below: RoaringBitmap::new(), next_time }));
    }
    let build_split = || {
        let times = read_times(segment, column)?;
        let rows_below = times.iter().positions(|&time| time < bound).map(|row| row as u32);
        let mut rows_below: RoaringBitmap = rows_below.collect();
        rows_below.optimize();
        let next_time = times.into_iter().filter(|&time| time >= bound).fold(i64::MAX, i64::min);
        Ok(TimeSplit { bound, rows_below, next_time })
    };
    segment.data.load_index(column.id, |split: &TimeSplit| Ok(split.bound == bound), build_split)
}

fn get_lowest_time(segment: &StoredSegment, column: &ColumnDefinition) -> i64 {
    let Some(stored) = segment.data.get_column(column.id) else {
        return convert_to_time(&column.missing_value);
    };
    stored.get_bounds().map_or(i64::MAX, |(lowest, _)| convert_to_time(lowest))
}

fn read_times(segment: &StoredSegment, column: &ColumnDefinition) -> SqlResult<Vec<i64>> {
    let row_count = segment.data.get_row_count();
    let Some(stored) = segment.data.get_column(column.id) else {
        return Ok(vec![convert_to_time(&column.missing_value); row_count]);
    };
    let array = stored.open_cursor().read_rows(0..row_count)?;
    let array = arrow::compute::cast(&array, &DataType::Int64)?;
    Ok(array.as_primitive::<Int64Type>().iter().map(|time| time.unwrap_or(i64::MAX)).collect())
}
