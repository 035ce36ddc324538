//! One query's account on one node: its memory pool, and the gate that each of its polls passes.

use std::fmt;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::task::{Context, Poll, Waker};
use std::time::{Duration, Instant};

use datafusion::common::{Result, resources_err};
use datafusion::execution::memory_pool::{MemoryLimit, MemoryPool, MemoryReservation};
use parking_lot::Mutex;
use rumordb_types::{SqlError, SqlResult, SqlState};
use tokio::sync::Notify;

use super::policy::{Usage, compute_small_size};
use super::roles::RoleTurn;
use super::{Admission, CacheGovernor, ResourceShare};

/// An operator keeps this share of the pool, as a divisor, for as long as any memory is free. Smaller
/// spills would be too many to merge.
const MIN_SPILLED_SIZE_DIVISOR: usize = 32;

/// The memory that all queries and transactions of a node share.
#[derive(Debug)]
pub(super) struct NodeMemory {
    pub pool: Arc<dyn MemoryPool>,
    pub limit: usize,
    pub caches: Arc<CacheGovernor>,
    /// The latest result of [`Self::reclaim_memory`].
    pub process_free_size: AtomicUsize,
}

impl NodeMemory {
    /// See [`CacheGovernor::reclaim_memory`].
    pub fn reclaim_memory(&self, required_size: usize) -> usize {
        let free_size = self.caches.reclaim_memory(required_size);
        self.process_free_size.store(free_size, Relaxed);
        free_size
    }

    /// Returns whether the process can grow by `size` bytes and keep `headroom` free, if necessary at
    /// the cost of its caches.
    fn can_allocate(&self, size: usize, headroom: usize) -> bool {
        let total_size = size.saturating_add(headroom);
        total_size <= self.process_free_size.load(Relaxed)
            || total_size <= self.reclaim_memory(size)
    }

    /// Returns whether the pool stays within `max_size` after it has grown by `size`, if necessary
    /// at the cost of its spillable buffers.
    fn can_reserve(&self, size: usize, max_size: usize) -> bool {
        let measure_excess = || self.pool.reserved().saturating_add(size).saturating_sub(max_size);
        let excess = measure_excess();
        if excess > 0 {
            self.caches.buffers.spill_buffers(excess);
        }
        excess == 0 || measure_excess() == 0
    }
}

/// The CPU time and the memory of one query on this node.
#[derive(Debug)]
pub struct Ticket {
    pub(super) admission: Arc<Admission>,
    share: ResourceShare,
    memory_size: AtomicUsize,
    /// The bytes of all queries of the role, if it has a limit.
    role_memory_size: Option<Arc<AtomicUsize>>,
    /// Whether an operator that can spill has held more than its minimum.
    has_used_optional_memory: AtomicBool,
    /// Whether each such operator now spills at its minimum.
    is_constrained: AtomicBool,
    activity: Mutex<Activity>,
    /// The calls of [`Self::wait_for_shared_lock`] in progress.
    lock_waiter_count: AtomicUsize,
    /// The calls of [`Self::run_shared_build`] in progress.
    shared_build_count: AtomicUsize,
    /// Fails the running tasks of the query when the process has no memory left.
    pub(super) eviction: Notify,
    /// Makes the restartable tasks of the paused query free their memory.
    pub(super) preemption: Notify,
}

#[derive(Debug)]
struct Activity {
    cpu_time: Duration,
    running_poll_count: usize,
    active_at: Instant,
    is_paused: bool,
    /// The value of `cpu_time` at the last preemption.
    preempted_cpu_time: Option<Duration>,
    /// The tasks that were polled during the pause.
    wakers: Vec<Waker>,
}

impl Ticket {
    pub(super) fn new(admission: Arc<Admission>, share: ResourceShare) -> Self {
        let activity = Activity {
            cpu_time: Duration::ZERO,
            running_poll_count: 0,
            active_at: Instant::now(),
            is_paused: false,
            preempted_cpu_time: None,
            wakers: Vec::new(),
        };
        Self {
            role_memory_size: admission.roles.open_memory_size(share),
            admission,
            share,
            memory_size: 0.into(),
            has_used_optional_memory: false.into(),
            is_constrained: false.into(),
            activity: activity.into(),
            lock_waiter_count: 0.into(),
            shared_build_count: 0.into(),
            eviction: Notify::new(),
            preemption: Notify::new(),
        }
    }

    /// Waits while the query is paused, and then counts it as running until the result is dropped.
    pub fn poll_turn(&self, context: &Context) -> Poll<Turn<'_>> {
        match self.get_usage().get_level() {
            0 => self.admission.review_short_queries(),
            _ => self.admission.review_queries(),
        }
        let mut activity = self.activity.lock();
        if !activity.is_paused {
            activity.running_poll_count += 1;
            return Poll::Ready(Turn { ticket: self, cpu_time: Duration::ZERO });
        }
        if !activity.wakers.iter().any(|waker| waker.will_wake(context.waker())) {
            activity.wakers.push(context.waker().clone());
        }
        // A full channel already wakes the thread.
        let _ = self.admission.pauses.try_send(());
        Poll::Pending
    }

    /// Returns the CPU time that the query has used on this node.
    pub fn get_cpu_time(&self) -> Duration {
        self.activity.lock().cpu_time
    }

    /// Returns the state with which the task of `waker` competes with those of other roles.
    pub fn open_role_turn(&self, waker: Waker) -> RoleTurn {
        RoleTurn::new(self.admission.roles.clone(), self.share, waker)
    }

    /// Runs `future`, or fails with SQLSTATE 53200 if the node evicts the query.
    pub async fn run_until_evicted<T>(
        &self,
        future: impl Future<Output = SqlResult<T>>,
    ) -> SqlResult<T> {
        let message = "out of memory: a node that runs the query has reached memory_limit_mib";
        tokio::select! {
            result = future => result,
            () = self.eviction.notified() => Err(SqlError::new(SqlState::OUT_OF_MEMORY, message)),
        }
    }

    /// Runs `future`, or drops it and returns `None` if the node preempts the query.
    pub async fn run_until_preempted<T>(&self, future: impl Future<Output = T>) -> Option<T> {
        tokio::select! {
            biased;
            output = future => Some(output),
            () = self.preemption.notified() => {
                let mut activity = self.activity.lock();
                activity.preempted_cpu_time = Some(activity.cpu_time);
                None
            }
        }
    }

    /// Runs `acquisition`, and meanwhile sets [`Usage::is_blocked`] between the polls of the query.
    pub async fn wait_for_shared_lock<T>(&self, acquisition: impl Future<Output = T>) -> T {
        let _guard = CountGuard::new(&self.lock_waiter_count);
        acquisition.await
    }

    /// Runs `build`, and meanwhile clears [`Usage::is_blocked`], since the query may wait for its own lock.
    pub async fn run_shared_build<T>(&self, build: impl Future<Output = T>) -> T {
        let _guard = CountGuard::new(&self.shared_build_count);
        build.await
    }

    /// Makes each operator of the query spill at its minimum size from now on, unless none has exceeded
    /// that size. Returns whether a task that lacked memory before may then succeed.
    pub fn constrain_operators(&self) -> bool {
        let can_succeed = self.has_used_optional_memory.load(Relaxed);
        self.is_constrained.fetch_or(can_succeed, Relaxed);
        can_succeed
    }

    /// Returns whether [`Self::constrain_operators`] has had an effect.
    pub fn is_constrained(&self) -> bool {
        self.is_constrained.load(Relaxed)
    }

    pub(super) fn set_paused(&self, is_paused: bool) {
        let mut activity = self.activity.lock();
        activity.is_paused = is_paused;
        if !is_paused && !activity.wakers.is_empty() {
            activity.active_at = Instant::now();
            let wakers = std::mem::take(&mut activity.wakers);
            drop(activity);
            wakers.into_iter().for_each(Waker::wake);
        }
    }

    /// Returns whether a task of the query is ready to run, but paused.
    pub(super) fn is_waiting(&self) -> bool {
        !self.activity.lock().wakers.is_empty()
    }

    pub(super) fn get_usage(&self) -> Usage {
        let activity = self.activity.lock();
        let is_active = activity.running_poll_count > 0 || !activity.wakers.is_empty();
        Usage {
            cpu_time: activity.cpu_time,
            memory_size: self.reserved(),
            idle_time: if is_active { Duration::ZERO } else { activity.active_at.elapsed() },
            is_blocked: !is_active
                && self.lock_waiter_count.load(Relaxed) > 0
                && self.shared_build_count.load(Relaxed) == 0,
            was_preempted: activity.preempted_cpu_time.is_some(),
            has_run: activity.cpu_time > activity.preempted_cpu_time.unwrap_or_default(),
            role_hash: self.share.role_hash,
        }
    }

    fn add_memory_size(&self, size: usize) {
        self.memory_size.fetch_add(size, Relaxed);
        self.role_memory_size.iter().for_each(|total| _ = total.fetch_add(size, Relaxed));
    }

    /// Fails if the queries of the role would exceed its limit. As in [`Self::has_room`], operators that
    /// can spill leave a part to the others.
    fn check_role_limit(&self, reservation: &MemoryReservation, additional: usize) -> Result<()> {
        let Some(size) = self.role_memory_size.as_ref().map(|size| size.load(Relaxed)) else {
            return Ok(());
        };
        let percent = usize::from(self.share.memory_percent);
        let limit = self.admission.node_memory.limit / 100 * percent;
        let should_spill = reservation.consumer().can_spill() && reservation.size() > limit / 16;
        if additional > 0 && size + additional > if should_spill { limit / 8 * 5 } else { limit } {
            return resources_err!(
                "out of memory: {} needs {} KiB more on a node where the queries of the role hold {} \
                 of {} KiB, at rumordb.max_memory_percent = {percent}",
                reservation.consumer().name(),
                additional.div_ceil(1 << 10),
                size >> 10,
                limit >> 10
            );
        }
        Ok(())
    }

    /// The last eighth of the pool is for transactions, and half of it also for small queries.
    /// Operators that can spill do so earlier. They leave the rest of the pool to those that cannot,
    /// and the spill headroom of the process to the batches that nobody reserves.
    fn has_room(&self, reservation: &MemoryReservation, additional: usize) -> bool {
        let memory = &self.admission.node_memory;
        let (limit, can_spill) = (memory.limit, reservation.consumer().can_spill());
        if self.reserved() + additional <= compute_small_size(limit) {
            memory.can_reserve(additional, limit / 16 * 15)
        } else if can_spill && reservation.size() > limit / MIN_SPILLED_SIZE_DIVISOR {
            // What the operator has reserved may not be resident yet, such as the copy for a sort.
            let (size, headroom) =
                (additional + reservation.size(), memory.caches.get_spill_headroom());
            let eighths = if reservation.size() > limit / 16 { 5 } else { 7 };
            self.has_used_optional_memory.store(true, Relaxed);
            !self.is_constrained()
                && memory.can_reserve(additional, limit / 8 * eighths)
                && memory.can_allocate(size, headroom)
        } else {
            memory.can_reserve(additional, limit / 8 * 7) && memory.can_allocate(additional, 0)
        }
    }
}

/// Adds one to a counter until it is dropped.
struct CountGuard<'a>(&'a AtomicUsize);

impl<'a> CountGuard<'a> {
    fn new(counter: &'a AtomicUsize) -> Self {
        counter.fetch_add(1, Relaxed);
        Self(counter)
    }
}

impl Drop for CountGuard<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Relaxed);
    }
}

/// One poll of a query's task.
pub struct Turn<'a> {
    ticket: &'a Ticket,
    /// What the poll has used.
    pub cpu_time: Duration,
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        let mut activity = self.ticket.activity.lock();
        activity.running_poll_count -= 1;
        activity.cpu_time += self.cpu_time;
        activity.active_at = Instant::now();
    }
}

impl MemoryPool for Ticket {
    fn name(&self) -> &str {
        "query"
    }

    fn grow(&self, reservation: &MemoryReservation, additional: usize) {
        self.admission.node_memory.pool.grow(reservation, additional);
        self.add_memory_size(additional);
    }

    fn shrink(&self, reservation: &MemoryReservation, size: usize) {
        self.admission.node_memory.pool.shrink(reservation, size);
        self.memory_size.fetch_sub(size, Relaxed);
        self.role_memory_size.iter().for_each(|total| _ = total.fetch_sub(size, Relaxed));
    }

    fn try_grow(&self, reservation: &MemoryReservation, additional: usize) -> Result<()> {
        self.check_role_limit(reservation, additional)?;
        if additional > compute_small_size(self.admission.node_memory.limit) {
            self.admission.review_queries();
        }
        if additional > 0 && !self.has_room(reservation, additional) {
            return resources_err!(
                "out of memory: {} needs {} KiB more on a node where the query holds {} KiB, and all \
                 queries and transactions {} of {} KiB",
                reservation.consumer().name(),
                additional.div_ceil(1 << 10),
                self.reserved() >> 10,
                self.admission.node_memory.pool.reserved() >> 10,
                self.admission.node_memory.limit >> 10
            );
        }
        self.admission.node_memory.pool.try_grow(reservation, additional)?;
        self.add_memory_size(additional);
        Ok(())
    }

    fn reserved(&self) -> usize {
        self.memory_size.load(Relaxed)
    }

    fn memory_limit(&self) -> MemoryLimit {
        MemoryLimit::Finite(self.admission.node_memory.limit)
    }
}

impl fmt::Display for Ticket {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "query pool with {} bytes reserved", self.reserved())
    }
}

#[cfg(test)]
mod tests {
    use std::future::pending;

    use datafusion::execution::memory_pool::UnboundedMemoryPool;
    use futures::FutureExt;

    use super::super::policy::choose_paused_queries;
    use super::*;

    const MEMORY_LIMIT: usize = 1 << 30;

    /// Returns the tickets of three queries, oldest first. The second holds half of the memory.
    fn create_tickets() -> [Ticket; 3] {
        let (pool, caches) =
            (UnboundedMemoryPool::default(), CacheGovernor::new(None, MEMORY_LIMIT));
        let admission = Admission::start(Arc::new(pool), MEMORY_LIMIT, caches.into()).unwrap();
        [0, MEMORY_LIMIT / 2, MEMORY_LIMIT / 8].map(|memory_size| {
            let ticket = Ticket::new(admission.clone(), ResourceShare::default());
            ticket.add_memory_size(memory_size);
            ticket
        })
    }

    /// Returns whether each query is paused, with an `idle_time` that is independent of the clock.
    fn compute_pauses(tickets: &[Ticket; 3]) -> Vec<bool> {
        let get_usage = |ticket: &Ticket| Usage { idle_time: Duration::ZERO, ..ticket.get_usage() };
        choose_paused_queries(&tickets.each_ref().map(get_usage), MEMORY_LIMIT, usize::MAX)
    }

    /// Polls `future` once, and returns it.
    fn start_future<F: Future>(future: F) -> std::pin::Pin<Box<F>> {
        let mut future = Box::pin(future);
        assert!(future.as_mut().now_or_never().is_none());
        future
    }

    #[test]
    fn query_that_waits_for_a_lock_does_not_pause_its_younger_holder() {
        let tickets = create_tickets();
        assert_eq!(compute_pauses(&tickets), [false, true, true]);
        let acquisition = start_future(tickets[0].wait_for_shared_lock(pending::<()>()));
        assert_eq!(compute_pauses(&tickets), [false, false, false]);
        drop(acquisition);
        assert_eq!(compute_pauses(&tickets), [false, true, true]);
    }

    #[test]
    fn query_with_a_lock_waiter_stays_the_oldest_while_it_runs_or_builds() {
        let tickets = create_tickets();
        let _acquisition = start_future(tickets[0].wait_for_shared_lock(pending::<()>()));
        let turn = tickets[0].poll_turn(&Context::from_waker(Waker::noop()));
        assert_eq!(compute_pauses(&tickets), [false, true, true]);
        drop(turn);
        let build = start_future(tickets[0].run_shared_build(pending::<()>()));
        assert_eq!(compute_pauses(&tickets), [false, true, true]);
        drop(build);
        assert_eq!(compute_pauses(&tickets), [false, false, false]);
    }
}
