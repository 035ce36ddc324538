//! The query threads, and the attribution of their CPU time.
//!
//! The threads are shared by all queries, so time is measured around each poll of a spawned future
//! and added to that future's [`CpuMeter`]. Tasks that DataFusion spawns inherit the meter.
//!
//! There are two pools of threads. Each query starts in the first, and its tasks move to the second once
//! it has proved to be long. The first has a higher priority, so the operating system preempts a long query
//! within a poll, and gives it the cores that short ones leave idle.

use std::any::Any;
use std::cell::RefCell;
use std::future::poll_fn;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::task::{Context, Poll, ready};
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
const SHORT_QUERY_NICE_VALUE: i32 = 3;
const QUERY_NICE_VALUE: i32 = 10;
const BACKGROUND_NICE_VALUE: i32 = 15;

/// The CPU time on one node after which a query moves to the threads of long queries.
const MAX_SHORT_POOL_TIME: Duration = Duration::from_millis(32);

thread_local! {
    static CURRENT_METER: RefCell<Option<CpuMeter>> = const { RefCell::new(None) };
}

/// The threads of a node that run query work, at a lower priority than its other threads.
pub struct QueryRuntime {
    short_pool: ThreadPool,
    long_pool: ThreadPool,
}

/// A runtime whose threads have one priority.
pub struct ThreadPool {
    runtime: Option<Runtime>,
    handle: Handle,
}

impl QueryRuntime {
    pub fn start(thread_count: usize, memory: Option<Arc<dyn ProcessMemory>>) -> SqlResult<Self> {
        // The tracer is global, so a second node in one process finds it already set.
        let _ = set_join_set_tracer(&MeterPropagator);
        let start_pool = |name, nice_value| {
            let mut builder = Builder::new_multi_thread();
            if let Some(memory) = &memory {
                let build_hook = |is_active| {
                    let memory = memory.clone();
                    move || memory.set_thread_active(is_active)
                };
                builder.on_thread_unpark(build_hook(true));
                builder.on_thread_park(build_hook(false)).on_thread_stop(build_hook(false));
            }
            ThreadPool::start_threads(builder, name, thread_count, nice_value)
        };
        Ok(Self {
            short_pool: start_pool("short-query", SHORT_QUERY_NICE_VALUE)?,
            long_pool: start_pool("query", QUERY_NICE_VALUE)?,
        })
    }

    pub fn get_handle(&self) -> &Handle {
        self.long_pool.get_handle()
    }

    pub fn get_short_handle(&self) -> &Handle {
        self.short_pool.get_handle()
    }

    /// Returns a meter whose futures run only while the query of `ticket` is not paused.
    pub fn create_meter(&self, ticket: Arc<Ticket>) -> CpuMeter {
        let long_runtime = self.get_handle().clone();
        let state = MeterState { nanoseconds: 0.into(), ticket, long_runtime };
        CpuMeter(Arc::new(state), CancellationToken::new())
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
        let handle = if meter.is_long() { self.get_handle() } else { self.get_short_handle() };
        let result =
            AbortOnDropHandle::new(handle.spawn(meter.measure_future(future.boxed()))).await;
        cancel_on_drop.disarm();
        result.map_err(convert_join_error)?
    }
}

impl ThreadPool {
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
}

impl Drop for ThreadPool {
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
#[derive(Clone, Debug)]
pub struct CpuMeter(Arc<MeterState>, CancellationToken);

#[derive(Debug)]
struct MeterState {
    nanoseconds: AtomicU64,
    ticket: Arc<Ticket>,
    long_runtime: Handle,
}

impl CpuMeter {
    /// Returns the sum and resets it.
    pub fn take_time(&self) -> Duration {
        Duration::from_nanos(self.0.nanoseconds.swap(0, Ordering::Relaxed))
    }

    fn is_long(&self) -> bool {
        self.0.ticket.get_cpu_time() >= MAX_SHORT_POOL_TIME
    }

    /// Runs `future`, and moves it to the threads of long queries once its query is one.
    fn measure_future<T: Send + 'static>(
        self,
        mut future: BoxFuture<'static, T>,
    ) -> impl Future<Output = T> {
        let mut priority = TaskPriority::new(self.0.ticket.clone());
        async move {
            let short_phase = poll_fn(|context| {
                if self.is_long() {
                    return Poll::Ready(None);
                }
                let mut turn = ready!(self.0.ticket.poll_turn(context));
                let waker = ready!(priority.poll_waker(context));
                let output;
                (output, turn.cpu_time) =
                    self.measure_call(|| future.poll_unpin(&mut Context::from_waker(&waker)));
                output.map(Some)
            });
            if let Some(output) = short_phase.await {
                return output;
            }
            let runtime = self.0.long_runtime.clone();
            let long_phase = self.measure_long_future(future);
            if Handle::current().id() == runtime.id() {
                return long_phase.await;
            }
            match AbortOnDropHandle::new(runtime.spawn(long_phase)).await {
                Ok(output) => output,
                Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
                // The other pool shuts down too, which ends this task.
                Err(_) => std::future::pending().await,
            }
        }
    }

    async fn measure_long_future<T>(self, mut future: BoxFuture<'static, T>) -> T {
        let waker = poll_fn(|context| Poll::Ready(context.waker().clone())).await;
        let role_turn = self.0.ticket.open_role_turn(waker);
        poll_fn(|_| {
            let waker = role_turn.start_poll();
            let context = &mut Context::from_waker(&waker);
            let mut turn = ready!(self.0.ticket.poll_turn(context));
            ready!(role_turn.poll_turn(context));
            let output;
            (output, turn.cpu_time) = self.measure_call(|| future.poll_unpin(context));
            role_turn.charge_time(turn.cpu_time);
            output
        })
        .await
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
    use datafusion::execution::memory_pool::UnboundedMemoryPool;

    use super::*;
    use crate::QueryId;
    use crate::admission::{Admission, CacheGovernor};

    fn start_runtime() -> (QueryRuntime, CpuMeter) {
        let (pool, caches) = (UnboundedMemoryPool::default(), CacheGovernor::new(None, 1 << 30));
        let admission = Admission::start(Arc::new(pool), 1 << 30, caches.into()).unwrap();
        let runtime = QueryRuntime::start(2, None).unwrap();
        let meter = runtime.create_meter(admission.open_ticket(QueryId::generate_random()));
        (runtime, meter)
    }

    fn use_cpu_time(duration: Duration) {
        let start = clock_gettime(ClockId::ThreadCPUTime);
        while (clock_gettime(ClockId::ThreadCPUTime) - start).tv_nsec < duration.as_nanos() as _ {}
    }

    #[tokio::test]
    async fn query_moves_to_the_threads_of_long_queries_once_it_is_long() {
        let (runtime, meter) = start_runtime();
        let get_thread_name = || std::thread::current().name().unwrap().to_owned();
        let task = async move {
            let first_name = get_thread_name();
            use_cpu_time(MAX_SHORT_POOL_TIME);
            tokio::task::yield_now().await;
            Ok([first_name, get_thread_name()])
        };
        assert_eq!(runtime.run_metered(meter, task).await.unwrap(), ["short-query", "query"]);
    }

    #[tokio::test]
    async fn time_of_a_spawned_task_counts_toward_its_parent() {
        let (runtime, meter) = start_runtime();
        let spin = async { use_cpu_time(Duration::from_millis(20)) };
        let parent = async { SpawnedTask::spawn(spin).await.map_err(convert_join_error) };
        runtime.run_metered(meter.clone(), parent).await.unwrap();
        assert!(meter.take_time() >= Duration::from_millis(20));
    }
}
