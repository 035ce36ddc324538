//! Admission control: divides a node's query threads and memory among concurrent queries.
//!
//! Every query starts at once, with a [`Ticket`] on each node that runs one of its tasks. Every few
//! milliseconds a query thread applies [`policy`], which pauses queries between two polls. It also
//! measures the process, because operators allocate more than they reserve. While a query is paused,
//! a thread of its own repeats that review, since the query threads may be idle. The memory of
//! [`caches`] counts as free, because they shrink when queries need it.

mod buffers;
mod caches;
mod policy;
mod priority;
mod roles;
mod ticket;

use std::collections::BTreeMap;
use std::fmt::Debug;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Weak, mpsc};
use std::time::{Duration, Instant};

use datafusion::execution::memory_pool::MemoryPool;
use itertools::Itertools;
use parking_lot::Mutex;
use rumordb_types::SqlResult;

pub(crate) use self::buffers::SpillableBuffer;
pub(crate) use self::caches::CacheGovernor;
use self::policy::*;
pub(crate) use self::priority::TaskPriority;
pub use self::roles::ResourceShare;
use self::roles::Roles;
use self::ticket::NodeMemory;
pub(crate) use self::ticket::Ticket;
use crate::QueryId;

const REVIEW_INTERVAL: Duration = Duration::from_millis(2);
/// The same while only short queries run, and memory is ample.
const RELAXED_REVIEW_INTERVAL: Duration = Duration::from_millis(16);
/// The time that an evicted query has to free its memory, before the next one is evicted.
const EVICTION_INTERVAL: Duration = Duration::from_millis(200);

/// The memory of the process that a node runs in.
pub trait ProcessMemory: Debug + Send + Sync {
    /// Returns the bytes by which queries may still let the process grow.
    fn measure_free_size(&self) -> usize;

    /// Returns the memory that the allocator retains to the system.
    fn release_free_memory(&self) {}

    /// Returns the bytes by which bulk inserts may still let the process grow.
    fn measure_free_size_for_writes(&self) -> usize {
        self.measure_free_size()
    }

    /// A query thread calls this when it starts to work, and again before it waits.
    fn set_thread_active(&self, _is_active: bool) {}
}

/// The tickets of one node.
#[derive(Debug)]
pub(crate) struct Admission {
    node_memory: NodeMemory,
    roles: Arc<Roles>,
    /// How often a task of a short query has entered the queue of the query threads.
    short_task_count: AtomicUsize,
    reviewed_at: Mutex<Instant>,
    evicted_at: Mutex<Instant>,
    tickets: Mutex<BTreeMap<QueryId, Weak<Ticket>>>,
    /// Wakes the thread, and ends it when dropped.
    pauses: mpsc::SyncSender<()>,
}

impl Admission {
    /// Starts the thread that reviews the queries which share `pool`, of `limit` bytes.
    pub fn start(
        pool: Arc<dyn MemoryPool>,
        limit: usize,
        caches: Arc<CacheGovernor>,
    ) -> SqlResult<Arc<Self>> {
        let (pauses, receiver) = mpsc::sync_channel(1);
        let admission = Arc::new(Self {
            node_memory: NodeMemory { pool, limit, caches, process_free_size: usize::MAX.into() },
            roles: Arc::default(),
            short_task_count: 0.into(),
            reviewed_at: Instant::now().into(),
            evicted_at: Instant::now().into(),
            tickets: Mutex::default(),
            pauses,
        });
        let weak_admission = Arc::downgrade(&admission);
        let review_paused_queries = move || {
            std::thread::sleep(2 * REVIEW_INTERVAL);
            weak_admission.upgrade().is_some_and(|admission| {
                admission.review_queries();
                admission.count_queries().1 > 0
            })
        };
        std::thread::Builder::new().name("admission".into()).spawn(move || {
            let _abort_on_panic = rumordb_types::AbortOnPanic;
            while receiver.recv().is_ok() {
                while review_paused_queries() {}
            }
        })?;
        Ok(admission)
    }

    pub fn get_caches(&self) -> &CacheGovernor {
        &self.node_memory.caches
    }

    /// Returns the ticket of `query`, which it creates if necessary.
    pub fn open_ticket(self: &Arc<Self>, query: QueryId) -> Arc<Ticket> {
        let mut tickets = self.tickets.lock();
        tickets.get(&query).and_then(Weak::upgrade).unwrap_or_else(|| {
            let ticket = Arc::new(Ticket::new(self.clone(), query.share));
            tickets.insert(query, Arc::downgrade(&ticket));
            ticket
        })
    }

    /// Returns whether the process is so near the size at which a query is evicted that whatever can be
    /// spilled should be. Operators allocate the rest without a reservation.
    pub fn is_process_nearly_full(&self) -> bool {
        let free_size = self.node_memory.process_free_size.load(Relaxed);
        free_size < self.get_caches().get_spill_headroom()
    }

    /// Returns the number of queries that hold anything on this node, and of those that are paused.
    pub fn count_queries(&self) -> (usize, usize) {
        let tickets = self.list_tickets();
        (tickets.len(), tickets.iter().filter(|ticket| ticket.is_waiting()).count())
    }

    /// Waits until the queries that now compete with `ticket` for memory have freed it or stalled.
    /// Returns the oldest of them, if there were any, so that a task which lacked memory may succeed now.
    pub async fn wait_for_memory(&self, ticket: &Arc<Ticket>) -> Option<QueryId> {
        let is_competing = |_: &QueryId, other: &mut Weak<Ticket>| {
            let usage = other.upgrade().filter(|other| !Arc::ptr_eq(other, ticket));
            usage.map(|other| other.get_usage()).is_some_and(|usage| {
                usage.memory_size > compute_small_size(self.node_memory.limit)
                    && usage.idle_time < STALL_TIMEOUT
            })
        };
        let mut others = self.tickets.lock().clone();
        others.retain(is_competing);
        let oldest_query = *others.keys().next()?;
        while !others.is_empty() {
            tokio::time::sleep(REVIEW_INTERVAL).await;
            others.retain(is_competing);
        }
        Some(oldest_query)
    }

    /// Waits until no query other than short ones needs a thread.
    pub async fn wait_until_idle(&self) {
        let is_busy = |usage: Usage| usage.get_level() > 0 && usage.idle_time < DEMAND_TIMEOUT;
        while self.list_tickets().iter().any(|ticket| is_busy(ticket.get_usage())) {
            tokio::time::sleep(DEMAND_TIMEOUT).await;
        }
    }

    /// Returns the tickets in use, oldest first.
    fn list_tickets(&self) -> Vec<Arc<Ticket>> {
        let mut tickets = self.tickets.lock();
        tickets.retain(|_, ticket| ticket.strong_count() > 0);
        tickets.values().filter_map(Weak::upgrade).collect()
    }

    /// Does what [`Self::review_queries`] does, before a poll of a short query.
    fn review_short_queries(&self) {
        let NodeMemory { process_free_size, pool, limit, .. } = &self.node_memory;
        if process_free_size.load(Relaxed) < limit / 2
            || pool.reserved() > limit / 4
            || self.reviewed_at.lock().elapsed() >= RELAXED_REVIEW_INTERVAL
        {
            self.review_queries();
        }
    }

    /// Pauses, resumes and evicts queries, unless that was just done.
    fn review_queries(&self) {
        if !restart_interval(&self.reviewed_at, REVIEW_INTERVAL) {
            return;
        }
        let tickets = self.list_tickets();
        let usages = tickets.iter().map(|ticket| ticket.get_usage()).collect_vec();
        let (free_size, limit) = (self.node_memory.reclaim_memory(0), self.node_memory.limit);
        let available_size = free_size.saturating_add(self.get_caches().measure_reclaimable_size());
        let decisions = choose_paused_queries(&usages, limit, available_size);
        tickets
            .iter()
            .zip(&decisions)
            .for_each(|(ticket, &is_paused)| ticket.set_paused(is_paused));
        for index in choose_preempted_queries(&usages, &decisions, limit, available_size) {
            tickets[index].preemption.notify_waiters();
        }
        if free_size == 0 {
            // Reservations fail earlier, so the excess is not reserved, and its owner is unknown.
            let suspects = tickets.iter().zip(&usages);
            let suspects = suspects
                .filter(|(_, usage)| usage.get_level() > 0 && usage.idle_time < DEMAND_TIMEOUT);
            if let Some((ticket, _)) = suspects.max_by_key(|(_, usage)| usage.cpu_time)
                && restart_interval(&self.evicted_at, EVICTION_INTERVAL)
            {
                ticket.set_paused(true);
                ticket.eviction.notify_waiters();
            }
        }
    }
}

/// Returns whether `interval` has passed since `start`, and then sets `start` to the present.
fn restart_interval(start: &Mutex<Instant>, interval: Duration) -> bool {
    let (now, mut start) = (Instant::now(), start.lock());
    let has_passed = now >= *start + interval;
    if has_passed {
        *start = now;
    }
    has_passed
}
