//! Keeps a hedge from building the partial aggregates that a standby replica lacks.
//!
//! That build would take longer than the late attempt, and would make the standby's own tasks late, which
//! causes further hedges. The maintenance builds them anyway, with a lower priority.

use std::time::{Duration, Instant};

use rumordb_execution::TaskEnvironment;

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
    let maintained_node = environment.get_hedged_node().filter(|_| view.is_maintained());
    let Some(late_node) = environment.get_short_straggler().or(maintained_node) else { return };
    let Some(mut row_count) = count_missing_rows() else { return };
    let executor = environment.get_executor();
    let silence_timeout = Duration::from_nanos(SILENCE_NANOSECONDS_PER_ROW * row_count as u64);
    let wait_for_build = async {
        let (cache, mut progress_time) = (executor.get_node_state::<ViewCache>(), Instant::now());
        while progress_time.elapsed()
            < Duration::from_nanos(WAIT_NANOSECONDS_PER_ROW * row_count as u64)
        {
            tokio::time::sleep(CHECK_INTERVAL).await;
            let Some(new_count) = count_missing_rows() else { return };
            // The build of a standby follows those steps.
            if std::mem::replace(&mut row_count, new_count) > new_count || cache.has_serving_steps()
            {
                progress_time = Instant::now();
            }
        }
    };
    let wait_for_either = async {
        tokio::select! {
            () = wait_for_build => {}
            () = executor.wait_for_silence(late_node, silence_timeout) => {}
        }
    };
    tracing::debug!(partition = %view.partition, "a hedge waits for the build of a standby");
    environment.wait_for_shared_lock(wait_for_either).await;
}
