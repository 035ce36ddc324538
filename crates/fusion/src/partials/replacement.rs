//! Builds partial aggregates again with the slopes of all keys, while the earlier ones serve queries.
//!
//! Each step replaces one, in a run of the maintenance at a new cut, so its label is as recent as that step.
//! It holds the lock of the view, which the searches for uncovered keys need too. That lock is fair, so
//! they can neither starve the steps nor repeat their builds, and a query waits for one step at a time.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use rumordb_execution::TaskEnvironment;
use rumordb_storage::SnapshotPart;

use super::build::{Build, TRANSIENT_STATES, run_build};
use super::partial::{MatchedPartial, count_rows};
use super::view::{Purpose, View};

/// Replaces one partial aggregate of `parts` that needs it. Returns whether it has, and a further one remains.
pub(super) async fn replace_next_partial(
    view: &Arc<View>,
    parts: &[SnapshotPart],
    environment: &Arc<TaskEnvironment>,
) -> bool {
    let find_next = || {
        let partials = view.find_partials(parts, &environment.get_read_plan().cut);
        partials.into_iter().find(|matched| matched.partial.needs_replacement())
    };
    if find_next().is_none() {
        return false;
    }
    let lock = environment.wait_for_shared_lock(view.acquire_lock(false)).await;
    let Some((lock, MatchedPartial { partial, parts: members })) = lock.zip(find_next()) else {
        return false;
    };
    let build = Build {
        view: Arc::clone(view),
        parts: members,
        total_row_count: count_rows(parts),
        purpose: Purpose::Maintenance,
        is_replacement: true,
        environment: Arc::clone(environment),
    };
    let result = run_build(build, lock).await;
    // A build that has stored nothing for another reason would fail again.
    if !result.as_ref().is_err_and(|error| TRANSIENT_STATES.contains(&error.state)) {
        partial.members.needs_replacement.store(false, Relaxed);
    }
    result.is_ok() && find_next().is_some()
}
