//! Earlier versions of a table, from which reads at earlier cuts start.
//!
//! A query's cut is usually a second behind the replica, and that of a long transaction or of a
//! node that reconciles may be millions of operations behind. A table is immutable, so keeping the
//! list of its segments keeps its rows and summaries as they were at the replica's vector of that
//! time. A read starts from the version that differs least from its cut.
//!
//! Versions exist only in memory, and only for tables that get more than first inserts. The
//! intervals between them grow with their age, so there are about twenty.

use std::sync::Arc;

use rumordb_types::{SqlResult, VersionVector};

use crate::replica::Table;
use crate::state::State;
use crate::stored_segment::{SegmentKind, StoredSegment};

/// The shortest interval between versions, unless a large delta follows.
const MIN_INTERVAL_MICROSECONDS: u64 = 100_000;
/// The number of pending operations that make a delta large.
const LARGE_DELTA_ROW_COUNT: u64 = 1024;
/// A version that the stable cut needs is kept for this many times the usual delay.
const MAX_DELAY_FACTOR: u64 = 10;

/// The rows and summaries of a table after exactly the commits of `vector`.
#[derive(Clone, Debug)]
pub(crate) struct TableVersion {
    pub vector: Arc<VersionVector>,
    pub segments: Vec<Arc<StoredSegment>>,
    /// The vector after the delta that replaced the version.
    next_vector: Arc<VersionVector>,
    /// When that was, in microseconds since the Unix epoch.
    end_time: u64,
}

impl Table {
    /// Keeps `previous` as a version. A delta with `pending_count` pending operations has moved the
    /// replica between the two `vectors` at the time `now`.
    pub fn add_version(
        &mut self,
        previous: &Self,
        vectors: [&VersionVector; 2],
        pending_count: u64,
        now: u64,
    ) {
        let is_recent =
            |version: &TableVersion| now.abs_diff(version.end_time) < MIN_INTERVAL_MICROSECONDS;
        if previous.has_pending_rows()
            || pending_count < LARGE_DELTA_ROW_COUNT && self.versions.last().is_some_and(is_recent)
        {
            return;
        }
        let segments =
            previous.segments.iter().filter(|segment| segment.kind != SegmentKind::History);
        let [vector, next_vector] = vectors.map(|vector| Arc::new(vector.clone()));
        let versions = Arc::make_mut(&mut self.versions);
        versions.push(TableVersion {
            vector,
            segments: segments.cloned().collect(),
            next_vector,
            end_time: now,
        });
        for index in (1..versions.len().saturating_sub(2)).rev() {
            let (earlier_time, later_time) =
                (versions[index - 1].end_time, versions[index + 1].end_time);
            if later_time.abs_diff(earlier_time) <= now.abs_diff(later_time) / 2 {
                versions[index - 1].next_vector = versions.remove(index).next_vector;
            }
        }
    }

    /// Iterates over the segments of the table and of its versions, some of them repeatedly.
    pub fn list_retained_segments(&self) -> impl Iterator<Item = &Arc<StoredSegment>> {
        self.segments.iter().chain(self.versions.iter().flat_map(|version| &version.segments))
    }

    /// Returns the number of leading versions that were replaced over `delay` microseconds ago,
    /// and that no new query needs.
    pub fn count_obsolete_versions(&self, state: &State, delay: u64, now: u64) -> usize {
        let is_obsolete = |version: &&TableVersion| {
            let age = now.abs_diff(version.end_time);
            age >= delay
                && (age / MAX_DELAY_FACTOR >= delay || state.is_stable(&version.next_vector))
        };
        self.versions.iter().take_while(is_obsolete).count()
    }

    /// Returns the index of the version that differs from `cut` in the fewest operations. The number
    /// of versions stands for the table itself, which is preferred unless it differs in over
    /// `tolerated_count` more.
    pub fn find_nearest_version(
        &self,
        cut: &VersionVector,
        tolerated_count: u64,
    ) -> SqlResult<usize> {
        let mut nearest_index = self.versions.len();
        if self.versions.is_empty() {
            return Ok(nearest_index);
        }
        let estimate_row_count = |within, outside| -> SqlResult<u64> {
            let segments = self.segments.iter();
            segments.map(|segment| segment.commits.estimate_row_count(within, outside)).sum()
        };
        let mut lowest_count = estimate_row_count(None, cut)?.saturating_sub(tolerated_count);
        for (index, TableVersion { vector, .. }) in self.versions.iter().enumerate().rev() {
            let missing_count =
                if lowest_count > 0 { estimate_row_count(Some(cut), vector)? } else { 0 };
            if missing_count >= lowest_count {
                break;
            }
            let count = missing_count + estimate_row_count(Some(vector), cut)?;
            if count < lowest_count {
                (nearest_index, lowest_count) = (index, count);
            }
        }
        Ok(nearest_index)
    }
}
