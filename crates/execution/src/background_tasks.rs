//! The periodic tasks of a node, which start again after a panic.

use std::panic::AssertUnwindSafe;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::FutureExt;
use tokio::runtime::Handle;

use crate::Executor;

const RESTART_DELAY: Duration = Duration::from_secs(1);

#[derive(Default)]
struct PanicCount(AtomicU64);

impl Executor {
    /// Runs `run_task` on `runtime` until it returns, and calls it again after each panic.
    pub fn spawn_background_task<F: Future<Output = ()> + Send + 'static>(
        self: &Arc<Self>,
        runtime: &Handle,
        run_task: fn(Weak<Self>) -> F,
    ) {
        let (executor, panic_count) = (Arc::downgrade(self), self.get_node_state());
        runtime.spawn(restart_after_panics(move || run_task(executor.clone()), panic_count));
    }

    /// Returns how often a task of [`Self::spawn_background_task`] has panicked.
    pub fn count_background_panics(&self) -> u64 {
        self.get_node_state::<PanicCount>().0.load(Relaxed)
    }
}

async fn restart_after_panics<F: Future>(run_task: impl Fn() -> F, panic_count: Arc<PanicCount>) {
    while AssertUnwindSafe(run_task()).catch_unwind().await.is_err() {
        panic_count.0.fetch_add(1, Relaxed);
        tracing::error!(task = std::any::type_name::<F>(), "restarting a task after a panic");
        tokio::time::sleep(RESTART_DELAY).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn task_restarts_after_each_panic_until_it_returns() {
        let (run_count, panic_count) = (AtomicU64::new(0), Arc::<PanicCount>::default());
        let run_task = || async { assert!(run_count.fetch_add(1, Relaxed) >= 2) };
        restart_after_panics(run_task, panic_count.clone()).await;
        assert_eq!((run_count.load(Relaxed), panic_count.0.load(Relaxed)), (3, 2));
    }
}
