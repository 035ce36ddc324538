//! Ends computations that cannot yield: parsing, planning, and expressions over one batch.
//!
//! The libraries that call them pass no context along, so the token belongs to the thread.

use std::cell::RefCell;
use std::time::{Duration, Instant};

use datafusion::common::Result;
use rumordb_types::{SqlError, SqlResult, SqlState};
use tokio::runtime::{Handle, RuntimeFlavor};
use tokio_util::sync::CancellationToken;

use crate::functions::result_size::{ResultSize, measure_free_size};
use crate::wrap_error;

/// Planning that ends within this many checks needs little memory, and works on a full node.
const UNMEASURED_CHECK_COUNT: usize = 4096;
const CHECKS_PER_MEASUREMENT: usize = 128;
/// How long a loop may keep the other tasks of its thread waiting.
const MAX_BLOCKING_TIME: Duration = Duration::from_millis(100);

thread_local! {
    static CURRENT_TASK: RefCell<Option<TaskState>> = const { RefCell::new(None) };
}

struct TaskState {
    cancellation: CancellationToken,
    check_count: usize,
    result_size: ResultSize,
}

/// Restores the state of the enclosing task when it is dropped, also in a panic.
struct EnclosingTask(Option<TaskState>);

impl Drop for EnclosingTask {
    fn drop(&mut self) {
        CURRENT_TASK.set(self.0.take());
    }
}

/// Runs `task`, in which [`check_cancellation`] fails once `cancellation` is cancelled.
pub fn run_cancellable<T>(cancellation: CancellationToken, task: impl FnOnce() -> T) -> T {
    let _enclosing = EnclosingTask(CURRENT_TASK.replace(Some(TaskState {
        cancellation,
        check_count: 0,
        result_size: ResultSize::default(),
    })));
    task()
}

/// Fails with SQLSTATE 57014 if the task of this thread is cancelled.
pub fn check_cancellation() -> SqlResult<()> {
    match CURRENT_TASK
        .with_borrow(|task| task.as_ref().is_some_and(|task| task.cancellation.is_cancelled()))
    {
        true => Err(SqlError::new(SqlState::QUERY_CANCELED, "the query was cancelled")),
        false => Ok(()),
    }
}

/// Counts `size` bytes of results that the task of this thread may hold until it ends, which for a
/// query is one poll. Fails with SQLSTATE 53200 if the process has no room for them all.
pub(crate) fn add_task_result_bytes(size: usize) -> SqlResult<()> {
    check_cancellation()?;
    CURRENT_TASK
        .with_borrow(|task| task.as_ref().map_or(Ok(()), |task| task.result_size.add_bytes(size)))
}

/// Calls `run_step` for each of `items` until the task is cancelled. A long loop hands the other tasks
/// of its thread to a new one, because one of them must run for the cancellation to arrive.
pub(crate) fn run_cancellable_loop<T>(
    mut items: impl Iterator<Item = T>,
    mut run_step: impl FnMut(T) -> Result<()>,
) -> Result<()> {
    let start_time = Instant::now();
    while start_time.elapsed() < MAX_BLOCKING_TIME {
        let Some(item) = items.next() else { return Ok(()) };
        run_step(item)?;
    }
    run_blocking(|| {
        items.try_for_each(|item| {
            check_cancellation().map_err(wrap_error).and_then(|()| run_step(item))
        })
    })
}

/// Hands the other tasks of this thread to a new one, and runs `task`.
pub(crate) fn run_blocking<T>(task: impl FnOnce() -> T) -> T {
    match Handle::try_current().map(|runtime| runtime.runtime_flavor()) {
        Ok(RuntimeFlavor::MultiThread) => tokio::task::block_in_place(task),
        _ => task(),
    }
}

/// Like [`check_cancellation`], and fails a long task with SQLSTATE 53200 if the process has no memory left.
pub fn check_planning_limits() -> SqlResult<()> {
    check_cancellation()?;
    let check_count = CURRENT_TASK.with_borrow_mut(|task| {
        task.as_mut().map_or(0, |task| {
            task.check_count += 1;
            task.check_count
        })
    });
    if check_count > UNMEASURED_CHECK_COUNT
        && check_count.is_multiple_of(CHECKS_PER_MEASUREMENT)
        && measure_free_size(0) == 0
    {
        let message =
            "out of memory: the node has reached memory_limit_mib while it plans the statement";
        return Err(SqlError::new(SqlState::OUT_OF_MEMORY, message));
    }
    Ok(())
}
