//! Whether a `VACUUM` waits for this node, and the progress that the node reports to it.

use std::sync::atomic::{AtomicU64, Ordering};

use crate::storage::Storage;

/// An erasure counts as awaited for this long after a poll that has found it unfinished.
const POLL_TIMEOUT_MICROSECONDS: u64 = 10_000_000;
/// A step of maintenance that has run for this long is not an idle one.
const MIN_BUSY_MICROSECONDS: u64 = 1_000_000;

/// Polls read this without a lock, which a thread of low priority may hold. Times are microseconds
/// since the Unix epoch, and 0 stands for none.
#[derive(Debug, Default)]
pub(crate) struct ErasureProgress {
    poll_time: AtomicU64,
    /// The start of the running step of maintenance.
    step_start_time: AtomicU64,
    step_count: AtomicU64,
}

impl ErasureProgress {
    /// Records that a poll at `now` has found an erasure unfinished, or with `None` that all are finished.
    pub fn set_poll_time(&self, now: Option<u64>) {
        self.poll_time.store(now.unwrap_or(0), Ordering::Relaxed);
    }

    /// Records that a step of maintenance starts at `now`, or with `None` that it has ended.
    pub fn set_step_start_time(&self, now: Option<u64>) {
        self.step_start_time.store(now.unwrap_or(0), Ordering::Relaxed);
    }

    pub fn add_step(&self) {
        self.step_count.fetch_add(1, Ordering::Relaxed);
    }
}

impl Storage {
    /// Returns whether a `VACUUM` waits for the maintenance of this node.
    pub fn is_erasure_awaited(&self) -> bool {
        let age = self.measure_age(&self.erasure_progress.poll_time);
        age.is_some_and(|age| age < POLL_TIMEOUT_MICROSECONDS)
    }

    /// Returns a number that grows while erasures make progress.
    ///
    /// Each step of maintenance is finite, however little CPU time it gets. So it counts as progress while
    /// it runs, unless the disk hangs or a backlog of merges keeps the erasure from being next.
    pub fn count_erasure_steps(&self, is_disk_hung: bool) -> u64 {
        let progress = &self.erasure_progress;
        let duration = self.measure_age(&progress.step_start_time);
        if duration >= Some(MIN_BUSY_MICROSECONDS) && !is_disk_hung && !self.has_merge_backlog() {
            progress.add_step();
        }
        progress.step_count.load(Ordering::Relaxed)
    }

    fn measure_age(&self, time: &AtomicU64) -> Option<u64> {
        let time = time.load(Ordering::Relaxed);
        (time != 0).then(|| self.clock.get_unix_microseconds().abs_diff(time))
    }
}
