//! The division of a scan among the threads of its task.

use std::collections::VecDeque;
use std::sync::Arc;

use arrow::array::RecordBatch;
use datafusion::execution::TryEmitter;
use parking_lot::Mutex;
use rumordb_segment::{Segment, VECTOR_SIZE};
use rumordb_storage::TableSnapshot;
use rumordb_types::{SqlError, SqlResult};
use tokio::sync::OnceCell;

use super::filter::SegmentFilters;
use super::pruning::ScanRange;
use super::reader::{ScanProgram, SegmentReader};
use crate::TaskEnvironment;
use crate::runtime::TimeSlice;

/// The vectors that are filtered together, so that a selective scan still has batches of some size.
pub(super) const MORSEL_VECTOR_COUNT: usize = 8;

/// A snapshot, and the parts of it that no thread has read yet.
#[derive(Debug)]
pub struct ScanWork {
    snapshot: TableSnapshot,
    /// By thread. Consecutive morsels let the reads of a column be sequential.
    queues: Mutex<Vec<VecDeque<ScanRange>>>,
    /// By part of the snapshot: the rows to scan, and its filters once a thread has reached it.
    segments: Vec<(usize, OnceCell<SegmentFilters>)>,
}

impl ScanWork {
    /// Returns the work in which each thread starts with its element of `ranges`.
    pub fn new(snapshot: TableSnapshot, ranges: Vec<Vec<ScanRange>>) -> Self {
        let mut segments = Vec::from_iter(snapshot.parts.iter().map(|_| (0, OnceCell::new())));
        let mut queues = vec![VecDeque::new(); ranges.len()];
        for (queue, ranges) in queues.iter_mut().zip(ranges) {
            for ScanRange { part_index, vector_indices } in ranges {
                segments[part_index].0 += vector_indices.len() * VECTOR_SIZE;
                let morsels = vector_indices.chunks(MORSEL_VECTOR_COUNT);
                queue.extend(
                    morsels
                        .map(|indices| ScanRange { part_index, vector_indices: indices.to_vec() }),
                );
            }
        }
        Self { snapshot, queues: queues.into(), segments }
    }

    /// Emits the output of the morsels that `thread` claims, until none is left.
    pub async fn run_thread(
        &self,
        thread: usize,
        program: &ScanProgram,
        environment: Arc<TaskEnvironment>,
        mut emitter: TryEmitter<RecordBatch, SqlError>,
    ) -> SqlResult<()> {
        let (mut next_morsel, mut time_slice) = (self.claim_morsel(thread), TimeSlice::start());
        while let Some(&ScanRange { part_index, .. }) = next_morsel.as_ref() {
            let mut reader = self.open_reader(part_index, program).await;
            let batch_row_count =
                reader.choose_batch_row_count(&program.projection, VECTOR_SIZE)?;
            while let Some(morsel) = next_morsel.take_if(|morsel| morsel.part_index == part_index) {
                let rows = reader.list_rows(&morsel.vector_indices);
                environment.add_rows_scanned(rows.len() as u64);
                let rows = reader.filter_rows(rows)?;
                for rows in
                    reader.split_into_batches(&program.projection, &rows, batch_row_count)?
                {
                    emitter.emit(reader.read_batch(rows)?).await;
                    time_slice.yield_if_expired().await;
                }
                time_slice.yield_if_expired().await;
                next_morsel = self.claim_morsel(thread);
            }
        }
        Ok(())
    }

    pub fn get_segment(&self, part_index: usize) -> &Segment {
        &self.snapshot.parts[part_index].segment
    }

    /// Returns a reader of the part of the snapshot with `part_index`.
    pub async fn open_reader<'a>(
        &'a self,
        part_index: usize,
        program: &'a ScanProgram,
    ) -> SegmentReader<'a> {
        let (part, (row_count, filters)) =
            (&self.snapshot.parts[part_index], &self.segments[part_index]);
        let arrange_filters = || async {
            SegmentFilters::new(&program.filters, &program.table, &part.segment, *row_count)
        };
        let filters = filters.get_or_init(arrange_filters).await;
        SegmentReader::new(program, part, filters, row_count / VECTOR_SIZE)
    }

    /// Makes `thread` claim its morsels in ascending order of `compute_priority`.
    pub fn sort_morsels(&self, thread: usize, compute_priority: impl Fn(&ScanRange) -> i128) {
        self.queues.lock()[thread].make_contiguous().sort_by_cached_key(compute_priority);
    }

    /// A thread that has finished its own morsels takes the later half of the longest queue.
    pub fn claim_morsel(&self, thread: usize) -> Option<ScanRange> {
        let mut queues = self.queues.lock();
        if queues[thread].is_empty() {
            let longest = queues.iter_mut().max_by_key(|queue| queue.len())?;
            queues[thread] = longest.split_off(longest.len() / 2);
        }
        queues[thread].pop_front()
    }
}
