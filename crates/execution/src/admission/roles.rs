//! Divides the threads of long queries, and the memory, among roles.
//!
//! Each role with long queries has a *virtual time*: their CPU time, divided by its weight. A task returns
//! to the end of the queue while a role with a lower virtual time has a task in it. So a role gets its
//! share however many tasks the others have, and no thread is idle while a task is ready.

use std::collections::HashMap;
use std::pin::pin;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::task::{Context, Poll, Wake, Waker};
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

const DEFAULT_CPU_WEIGHT: u16 = 100;
/// A role counts as ahead of another from this difference in virtual time on.
const MIN_LEAD: Duration = Duration::from_millis(4);
/// The most virtual time that a role saves while it needs less than its share.
const MAX_LEAD: Duration = Duration::from_millis(500);

/// The part of each node that the queries of one role get.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ResourceShare {
    /// Identifies the role. Background work has 0.
    pub role_hash: u64,
    /// The long queries of competing roles get CPU time in proportion to this.
    pub cpu_weight: u16,
    /// The part of the query memory that the queries of the role may reserve together.
    pub memory_percent: u16,
}

impl Default for ResourceShare {
    fn default() -> Self {
        Self { role_hash: 0, cpu_weight: DEFAULT_CPU_WEIGHT, memory_percent: 100 }
    }
}

/// The roles that have queries on one node.
#[derive(Debug, Default)]
pub(super) struct Roles {
    /// The reserved bytes of each role with a limit.
    memory_sizes: Mutex<HashMap<u64, Weak<AtomicUsize>>>,
    cpu_accounts: Mutex<HashMap<u64, CpuAccount>>,
}

#[derive(Debug)]
struct CpuAccount {
    virtual_time: Duration,
    /// The tasks of long queries that wait for a thread. Each task holds a clone.
    queued_count: Arc<AtomicUsize>,
}

impl Roles {
    /// Returns the counter of the bytes that the role of `share` has reserved, if it has a limit.
    pub fn open_memory_size(&self, share: ResourceShare) -> Option<Arc<AtomicUsize>> {
        (share.memory_percent < 100).then(|| {
            let mut sizes = self.memory_sizes.lock();
            sizes.get(&share.role_hash).and_then(Weak::upgrade).unwrap_or_else(|| {
                let size = Arc::default();
                sizes.retain(|_, size| size.strong_count() > 0);
                sizes.insert(share.role_hash, Arc::downgrade(&size));
                size
            })
        })
    }

    /// Returns the counter of the queued tasks of the role of `share`. A new role starts level with the last.
    fn open_cpu_account(&self, share: ResourceShare) -> Arc<AtomicUsize> {
        let mut accounts = self.cpu_accounts.lock();
        accounts.retain(|_, account| Arc::strong_count(&account.queued_count) > 1);
        let times = accounts.values().map(|account| account.virtual_time);
        let virtual_time = times.min().unwrap_or_default();
        let create_account = || CpuAccount { virtual_time, queued_count: Arc::default() };
        accounts.entry(share.role_hash).or_insert_with(create_account).queued_count.clone()
    }

    /// Returns whether a role with a lower virtual time than that of `share` waits for a thread.
    fn is_ahead(&self, share: ResourceShare) -> bool {
        let accounts = self.cpu_accounts.lock();
        let own_time = accounts[&share.role_hash].virtual_time;
        accounts.values().any(|other| {
            other.virtual_time + MIN_LEAD < own_time && other.queued_count.load(Relaxed) > 0
        })
    }

    fn charge_time(&self, share: ResourceShare, cpu_time: Duration) {
        let mut accounts = self.cpu_accounts.lock();
        let own_time = accounts[&share.role_hash].virtual_time
            + cpu_time * u32::from(DEFAULT_CPU_WEIGHT) / u32::from(share.cpu_weight.max(1));
        for (&role_hash, account) in accounts.iter_mut() {
            let lead = if role_hash == share.role_hash { Duration::ZERO } else { MAX_LEAD };
            account.virtual_time = account.virtual_time.max(own_time.saturating_sub(lead));
        }
    }
}

/// The state of one task of a long query.
pub struct RoleTurn {
    roles: Arc<Roles>,
    share: ResourceShare,
    counter: Arc<CountingWaker>,
}

/// Counts its task among the queued ones of its role, from a wake-up to the next poll.
struct CountingWaker {
    waker: Waker,
    /// Whether the task is counted, and its counter until the task ends.
    state: Mutex<(bool, Option<Arc<AtomicUsize>>)>,
}

impl RoleTurn {
    /// Returns the state of the task that `waker` belongs to.
    pub(super) fn new(roles: Arc<Roles>, share: ResourceShare, waker: Waker) -> Self {
        let state = Mutex::new((false, Some(roles.open_cpu_account(share))));
        Self { roles, share, counter: Arc::new(CountingWaker { waker, state }) }
    }

    /// Records that the task has left the queue, and returns the waker to poll it with.
    pub fn start_poll(&self) -> Waker {
        self.counter.set_queued(false);
        self.counter.clone().into()
    }

    /// Defers the task if it is the turn of another role.
    pub fn poll_turn(&self, context: &mut Context) -> Poll<()> {
        match self.roles.is_ahead(self.share) {
            // Unlike a wake-up, this lets the thread first take tasks from the queues of the others.
            true => pin!(tokio::task::yield_now()).poll(context),
            false => Poll::Ready(()),
        }
    }

    pub fn charge_time(&self, cpu_time: Duration) {
        self.roles.charge_time(self.share, cpu_time);
    }
}

impl Drop for RoleTurn {
    fn drop(&mut self) {
        if let (true, Some(count)) = std::mem::take(&mut *self.counter.state.lock()) {
            count.fetch_sub(1, Relaxed);
        }
    }
}

impl CountingWaker {
    fn set_queued(&self, is_queued: bool) {
        let (was_queued, Some(count)) = &mut *self.state.lock() else { return };
        match (std::mem::replace(was_queued, is_queued), is_queued) {
            (false, true) => count.fetch_add(1, Relaxed),
            (true, false) => count.fetch_sub(1, Relaxed),
            _ => return,
        };
    }
}

impl Wake for CountingWaker {
    fn wake(self: Arc<Self>) {
        self.set_queued(true);
        self.waker.wake_by_ref();
    }
}

#[cfg(test)]
mod tests {
    use futures::future::{join_all, poll_fn};

    use super::*;

    /// Returns the polls of each role among 3,000 of 1 ms, given its weight and its number of tasks.
    async fn count_polls<const N: usize>(weights_and_counts: [(u16, usize); N]) -> [usize; N] {
        let (roles, counts) = (Arc::new(Roles::default()), Arc::new(Mutex::new([0; N])));
        let mut tasks = Vec::new();
        for (index, (cpu_weight, task_count)) in weights_and_counts.into_iter().enumerate() {
            let share = ResourceShare { role_hash: index as u64, cpu_weight, memory_percent: 100 };
            for _ in 0..task_count {
                let (roles, counts, mut turn) = (roles.clone(), counts.clone(), None);
                tasks.push(tokio::spawn(poll_fn(move |context| {
                    let create_turn =
                        || RoleTurn::new(roles.clone(), share, context.waker().clone());
                    let turn = turn.get_or_insert_with(create_turn);
                    let waker = turn.start_poll();
                    std::task::ready!(turn.poll_turn(&mut Context::from_waker(&waker)));
                    let mut counts = counts.lock();
                    if counts.iter().sum::<usize>() == 3000 {
                        return Poll::Ready(());
                    }
                    counts[index] += 1;
                    turn.charge_time(Duration::from_millis(1));
                    waker.wake();
                    Poll::Pending
                })));
            }
        }
        join_all(tasks).await;
        *counts.lock()
    }

    #[tokio::test]
    async fn roles_get_time_by_their_weights_and_not_by_their_task_counts() {
        let [few, _] = count_polls([(100, 1), (100, 50)]).await;
        assert!(few.abs_diff(1500) < 50, "{few} polls");
        let [light, _] = count_polls([(100, 20), (400, 2)]).await;
        assert!(light.abs_diff(600) < 50, "{light} polls");
    }
}
