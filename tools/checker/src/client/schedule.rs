//! The open-loop schedule of the store clients.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use tokio::time::Instant;

/// Shared by all store clients, so the others send the rows that are due while one waits for a node.
pub struct RowSchedule {
    start_time: Instant,
    rows_per_second: u64,
    reserved_row_count: AtomicU64,
}

impl RowSchedule {
    pub fn start(rows_per_second: u64) -> Self {
        Self { start_time: Instant::now(), rows_per_second, reserved_row_count: 0.into() }
    }

    /// Takes the next `row_count` rows, and returns when they are due.
    pub fn reserve_rows(&self, row_count: u64) -> Instant {
        let first_row = self.reserved_row_count.fetch_add(row_count, Ordering::Relaxed);
        self.start_time + Duration::from_secs_f64(first_row as f64 / self.rows_per_second as f64)
    }
}
