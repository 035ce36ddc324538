//! The query threads, and the attribution of their CPU time.
//!
//! The threads are shared by all queries, so time is measured around each poll of a spawned future
//! and added to that future's [`CpuMeter`]. Tasks that DataFusion spawns inherit the meter.

use std::any::Any;
use std::cell::RefCell;
use std::future::poll_fn;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::task::{Context, ready};
use std::time::{Duration, Instant};

use datafusion::common::runtime::{JoinSetTracer, set_join_set_tracer};
use futures::future::BoxFuture;
use futures::{FutureExt, Stream, StreamExt};
use rumordb_types::{SqlError, SqlResult, SqlState};
use rustix::time::{ClockId, clock_gettime};
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::task::JoinError;
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

use crate::admission::{ProcessMemory, TaskPriority, Ticket};

/// Operators recurse through plans and expressions. Only the pages in use take memory.
const THREAD_STACK_SIZE: usize = 16 << 20;

/// How long a stream and the operators above it keep a thread before other tasks get a turn.
const TIME_SLICE: Duration = Duration::from_millis(1);

/// Commits and gossip preempt queries.
const QUERY_NICE_VALUE: i32 = 10;
const BACKGROUND_NICE_VALUE: i32 = 15;

thread_local! {
    static CURRENT_METER: RefCell<Option<CpuMeter>> = const { RefCell::new(None) };
}

/// The threads of a node that run query work, at a lower priority than its other threads.
pub struct QueryRuntime {
    runtime: Option<Runtime>,
    handle: Handle,
}

impl QueryRuntime {
    pub fn start(thread_count: usize, memory: Option<Arc<dyn ProcessMemory>>) -> SqlResult<Self> {
        let mut builder = Builder::new_multi_thread();
        if let Some(memory) = memory {
            let build_hook = |is_active| {
                let memory = memory.clone();
                move || memory.set_thread_active(is_active)
            };
            builder.on_thread_unpark(build_hook(true));
            builder.on_thread_park(build_hook(false)).on_thread_stop(build_hook(false));
        }
        Self::start_threads(builder, "query", thread_count, QUERY_NICE_VALUE)
    }

    /// Starts one thread that queries preempt.
    pub fn start_background() -> SqlResult<Self> {
        Self::start_threads(Builder::new_multi_thread(), "cache-fill", 1, BACKGROUND_NICE_VALUE)
    }

    fn start_threads(
        mut builder: Builder,
        name: &str,
        thread_count: usize,
        nice_value: i32,
    ) -> SqlResult<Self> {
        // The tracer is global, so a second node in one process finds it already set.
        let _ = set_join_set_tracer(&MeterPropagator);
        let runtime = builder
            .worker_threads(thread_count)
            .thread_name(name)
            .thread_stack_size(THREAD_STACK_SIZE)
            .on_thread_start(move || lower_thread_priority(nice_value))
            // A poll takes a millisecond or more, so a new task cannot wait for the default of dozens.
            .global_queue_interval(1)
            .enable_time()
            .build()?;
        Ok(Self { handle: runtime.handle().clone(), runtime: Some(runtime) })
    }

    pub fn get_handle(&self) -> &Handle {
        &self.handle
    }

    /// Runs `future` on the query threads, and adds its CPU time to `meter`. A panic becomes an
    /// error. Dropping the returned future cancels `future`.
    pub async fn run_metered<T: Send + 'static>(
        &self,
        meter: CpuMeter,
        future: impl Future<Output = SqlResult<T>> + Send + 'static,
    ) -> SqlResult<T> {
        let meter = CpuMeter(meter.0, CancellationToken::new());
        let cancel_on_drop = meter.1.clone().drop_guard();
        let result = AbortOnDropHandle::new(self.handle.spawn(meter.measure_future(future))).await;
        cancel_on_drop.disarm();
        result.map_err(convert_join_error)?
    }
}

impl Drop for QueryRuntime {
    fn drop(&mut self) {
        // The last reference may be dropped on a runtime thread, which must not block.
        if let Some(runtime) = self.runtime.take() {
            runtime.shutdown_background();
        }
    }
}

/// Makes a stream that is always ready yield its thread, so that a short query does not wait behind
/// a long one and cancellation is prompt.
pub fn yield_periodically<T>(
    stream: impl Stream<Item = T> + Send + 'static,
) -> impl Stream<Item = T> + Send {
    futures::stream::unfold(
        (stream.boxed(), TimeSlice::start()),
        async |(mut stream, mut time_slice)| {
            time_slice.yield_if_expired().await;
            Some((stream.next().await?, (stream, time_slice)))
        },
    )
    .fuse()
}

/// The time since a loop last let other tasks run.
pub struct TimeSlice(Instant);

impl TimeSlice {
    /// Returns a slice that begins now.
    pub fn start() -> Self {
        Self(Instant::now())
    }

    /// Lets other tasks run if the slice has ended, and begins the next.
    pub async fn yield_if_expired(&mut self) {
        if self.0.elapsed() >= TIME_SLICE {
            tokio::task::yield_now().await;
            *self = Self::start();
        }
    }
}

pub fn convert_join_error(error: JoinError) -> SqlError {
    match error.is_panic() {
        true => SqlError::internal(format!("a query thread failed: {error}")),
        false => SqlError::new(SqlState::ADMIN_SHUTDOWN, "the node is shutting down"),
    }
}

/// Only Linux has a priority per thread.
fn lower_thread_priority(nice_value: i32) {
    #[cfg(not(target_os = "linux"))]
    let _ = nice_value;
    #[cfg(target_os = "linux")]
    {
        let thread = Some(rustix::thread::gettid());
        if let Err(error) = rustix::process::setpriority_process(thread, nice_value) {
            tracing::debug!(%error, "cannot lower the priority of a query thread");
        }
    }
}

/// A sum of CPU time, which clones share, and the token that ends a long poll of a measured future.
#[derive(Clone, Debug, Default)]
pub struct CpuMeter(Arc<MeterState>, CancellationToken);

#[derive(Debug, Default)]
struct MeterState {
    nanoseconds: AtomicU64,
    ticket: Option<Arc<Ticket>>,
}

impl CpuMeter {
    /// Returns a meter whose futures run only while the query of `ticket` is not paused.
    pub fn for_query(ticket: Arc<Ticket>) -> Self {
        let state = MeterState { ticket: Some(ticket), ..MeterState::default() };
        Self(Arc::new(state), CancellationToken::new())
    }

    /// Returns the sum and resets it.
    pub fn take_time(&self) -> Duration {
        Duration::from_nanos(self.0.nanoseconds.swap(0, Ordering::Relaxed))
    }

    fn measure_future<T>(self, future: impl Future<Output = T>) -> impl Future<Output = T> {
        let (mut future, mut priority) =
            (Box::pin(future), self.0.ticket.clone().map(TaskPriority::new));
        poll_fn(move |context| {
            let Some((ticket, priority)) = self.0.ticket.as_ref().zip(priority.as_mut()) else {
                return self.measure_call(|| future.as_mut().poll(context)).0;
            };
            let mut turn = ready!(ticket.poll_turn(context));
            let waker = ready!(priority.poll_waker(context));
            let output;
            (output, turn.cpu_time) =
                self.measure_call(|| future.as_mut().poll(&mut Context::from_waker(&waker)));
            output
        })
    }

    fn measure_call<T>(&self, call: impl FnOnce() -> T) -> (T, Duration) {
        let read_nanoseconds = || {
            let time = clock_gettime(ClockId::ThreadCPUTime);
            time.tv_sec as u64 * 1_000_000_000 + time.tv_nsec as u64
        };
        CURRENT_METER.set(Some(self.clone()));
        let start = read_nanoseconds();
        let output = rumordb_sql::run_cancellable(self.1.clone(), call);
        let nanoseconds = read_nanoseconds() - start;
        self.0.nanoseconds.fetch_add(nanoseconds, Ordering::Relaxed);
        CURRENT_METER.set(None);
        (output, Duration::from_nanos(nanoseconds))
    }
}

/// Gives each task that DataFusion spawns the meter of the task that spawns it.
struct MeterPropagator;

type AnyOutput = Box<dyn Any + Send>;

impl JoinSetTracer for MeterPropagator {
    fn trace_future(&self, future: BoxFuture<'static, AnyOutput>) -> BoxFuture<'static, AnyOutput> {
        match CURRENT_METER.with_borrow(Clone::clone) {
            Some(meter) => meter.measure_future(future).boxed(),
            None => future,
        }
    }

    fn trace_block(
        &self,
        call: Box<dyn FnOnce() -> AnyOutput + Send>,
    ) -> Box<dyn FnOnce() -> AnyOutput + Send> {
        match CURRENT_METER.with_borrow(Clone::clone) {
            Some(meter) => Box::new(move || meter.measure_call(call).0),
            None => call,
        }
    }
}

#[cfg(test)]
mod tests {
    use datafusion::common::runtime::SpawnedTask;

    use super::*;

    #[tokio::test]
    async fn time_of_a_spawned_task_counts_toward_its_parent() {
        let (runtime, meter) = (QueryRuntime::start(2, None).unwrap(), CpuMeter::default());
        let spin = async {
            let start = clock_gettime(ClockId::ThreadCPUTime);
            while (clock_gettime(ClockId::ThreadCPUTime) - start).tv_nsec < 20_000_000 {}
        };
        let parent = async { SpawnedTask::spawn(spin).await.map_err(convert_join_error) };
        runtime.run_metered(meter.clone(), parent).await.unwrap();
        assert!(meter.take_time() >= Duration::from_millis(20));
    }
}
