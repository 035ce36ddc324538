//! Keeps a hedge from building the partial aggregates that a standby replica lacks.
//!
//! That build would take longer than the late attempt, and would make the standby's own tasks late, which
//! causes further hedges. The maintenance builds them anyway, with a lower priority.

use std::time::Duration;

use rumordb_execution::TaskEnvironment;
use tokio::time::Instant;

use super::cache::ViewCache;
use super::view::View;

/// A hedge waits this long for each missing row, unless more are built meanwhile. That is the time of
/// their build with a quarter of a core.
const WAIT_NANOSECONDS_PER_ROW: u64 = 160;
/// The late node counts as failed if a probe takes this long for each missing row, so that a wrong
/// verdict is rare where it is expensive.
const SILENCE_NANOSECONDS_PER_ROW: u64 = 10;
const CHECK_INTERVAL: Duration = Duration::from_millis(50);

/// If the task is a hedge, waits until `count_missing_rows` returns `None`, the build of `view` has stopped, or
/// the late node is silent.
pub(super) async fn delay_cold_hedge(
    view: &View,
    count_missing_rows: impl Fn() -> Option<usize>,
    environment: &TaskEnvironment,
) {
    // In a first execution, the late attempt has the same work to do.
    let late_node = match environment.get_hedged_node() {
        Some(node) => view.is_maintained().then_some(node),
        None => environment.get_short_straggler(),
    };
    let Some(late_node) = late_node else { return };
    let Some(row_count) = count_missing_rows() else { return };
    let executor = environment.get_executor();
    let silence_timeout = Duration::from_nanos(SILENCE_NANOSECONDS_PER_ROW * row_count as u64);
    let cache = executor.get_node_state::<ViewCache>();
    let wait_for_either = async {
        tokio::select! {
            () = wait_for_build(row_count, count_missing_rows, || cache.has_serving_steps()) => {}
            () = executor.wait_for_silence(late_node, silence_timeout) => {}
        }
    };
    tracing::debug!(partition = %view.partition, "a hedge waits for the build of a standby");
    environment.wait_for_shared_lock(wait_for_either).await;
}

/// Waits until `count_missing_rows`, which has returned `row_count`, returns `None` or stops falling.
async fn wait_for_build(
    mut row_count: usize,
    count_missing_rows: impl Fn() -> Option<usize>,
    has_serving_steps: impl Fn() -> bool,
) {
    let mut progress_time = Instant::now();
    while progress_time.elapsed()
        < Duration::from_nanos(WAIT_NANOSECONDS_PER_ROW * row_count as u64)
    {
        tokio::time::sleep(CHECK_INTERVAL).await;
        let Some(new_count) = count_missing_rows() else { return };
        // The build of a standby follows those steps.
        if std::mem::replace(&mut row_count, new_count) > new_count || has_serving_steps() {
            progress_time = Instant::now();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ROW_COUNT: usize = 160_000_000;
    const STEP_ROW_COUNT: usize = ROW_COUNT / 4;
    const STEP_SECONDS: u64 = 5;

    /// Returns the rows that are left to a hedge, on virtual time. The standby makes `step_count` steps after
    /// `delay_seconds`, during which its node makes those of a serving view if `has_serving_steps`.
    async fn count_rows_of_hedge(
        delay_seconds: u64,
        has_serving_steps: bool,
        step_count: u64,
    ) -> usize {
        let start_time = Instant::now();
        let count_missing_rows = || {
            let seconds = start_time.elapsed().as_secs().saturating_sub(delay_seconds);
            let built_count = STEP_ROW_COUNT * step_count.min(seconds / STEP_SECONDS) as usize;
            Some(ROW_COUNT - built_count).filter(|&row_count| row_count > 0)
        };
        let is_deferred = || has_serving_steps && start_time.elapsed().as_secs() < delay_seconds;
        wait_for_build(ROW_COUNT, count_missing_rows, is_deferred).await;
        count_missing_rows().unwrap_or(0)
    }

    #[tokio::test(start_paused = true)]
    async fn hedge_leaves_the_build_to_a_standby_that_makes_progress() {
        assert_eq!(count_rows_of_hedge(15, false, 4).await, 0);
        assert_eq!(count_rows_of_hedge(600, true, 4).await, 0);
    }

    #[tokio::test(start_paused = true)]
    async fn hedge_builds_the_rows_of_a_standby_that_makes_no_progress() {
        assert_eq!(count_rows_of_hedge(600, false, 4).await, ROW_COUNT);
        assert_eq!(count_rows_of_hedge(0, false, 3).await, STEP_ROW_COUNT);
    }
}
