//! Makes the device read the columns of the next segments while a large scan processes earlier ones.
//!
//! A cursor reads ahead only within its segment, and on a query thread. The columns are those that a
//! worker has just read, because an expression that the bounds of the vectors decide reads no page.

use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Weak};

use itertools::Itertools;

use super::{SegmentScan, ValueRange, VectorReader};

/// The number of segments after the started ones that are read ahead.
const SEGMENT_COUNT: usize = 3;
/// A smaller scan leaves the reading ahead to its cursors.
const MIN_ROW_COUNT: usize = 1 << 22;

pub(crate) struct ReadAhead {
    /// In the order in which the workers start them.
    scans: Vec<Weak<SegmentScan>>,
    /// The index of the first of `scans` that has not been read ahead.
    next_index: AtomicUsize,
}

impl ReadAhead {
    /// Returns `None` if `scans` have few rows.
    pub fn for_scans(scans: &[Arc<SegmentScan>]) -> Option<Self> {
        (scans.iter().map(|scan| scan.count_rows()).sum::<usize>() >= MIN_ROW_COUNT).then(|| Self {
            scans: scans.iter().map(Arc::downgrade).collect(),
            next_index: AtomicUsize::new(0),
        })
    }

    /// Starts to read the columns that `reader` has read, once `started_count` segments have been started.
    pub fn start_reads(&self, reader: &VectorReader, started_count: usize) {
        let end = self.scans.len().min(started_count + SEGMENT_COUNT);
        let start = self.next_index.fetch_max(end, Ordering::Relaxed).min(end);
        if start == end {
            return;
        }
        let (column_indices, mut reads) = (reader.list_read_columns(), Vec::new());
        for scan in self.scans[start..end].iter().filter_map(Weak::upgrade) {
            let runs = list_vector_runs(&scan, reader.value_range);
            let columns = column_indices.iter().filter_map(|&index| scan.get_column(index));
            reads.extend(columns.cloned().cartesian_product(runs));
        }
        if !reads.is_empty() {
            // A request blocks while the queue of the device is full.
            tokio::task::spawn_blocking(move || {
                reads.into_iter().for_each(|(column, vectors)| column.prefetch_vectors(vectors));
            });
        }
    }
}

/// Returns the runs of consecutive vectors of `scan` that may have a row of `range`.
fn list_vector_runs(scan: &SegmentScan, range: Option<ValueRange>) -> Vec<Range<usize>> {
    let indices = scan.select_vectors(&scan.vector_indices, range);
    let runs = indices.chunk_by(|previous, next| previous + 1 == *next);
    runs.map(|run| run[0]..run[0] + run.len()).collect()
}
