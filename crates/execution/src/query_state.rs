//! What a node holds for each running query.
//!
//! The state is leased. The coordinator releases it when the query ends, and renews it meanwhile.
//! If the coordinator dies or is cut off, the lease expires and the query's tasks stop.

use std::any::{Any, TypeId};
use std::collections::HashMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, UNIX_EPOCH};

use parking_lot::Mutex;
use rumordb_types::hash::combine_hashes;
use rumordb_types::{Cut, OriginId};
use serde::{Deserialize, Serialize};
use tokio::runtime::Handle;
use tokio_util::sync::CancellationToken;

use crate::admission::{ResourceShare, Ticket};

/// A state expires after one whole interval without renewal, so after one to two intervals.
const LEASE_INTERVAL: Duration = Duration::from_secs(6);

/// Identifies a query in the cluster. Ids are ordered by start time, on the coordinators' clocks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct QueryId {
    pub(crate) start_microseconds: u64,
    /// Keeps the ids of different coordinators, and of a restarted one, apart.
    pub random_bits: u64,
    /// Part of the id, so that each node that works for the query knows it.
    pub(crate) share: ResourceShare,
}

impl QueryId {
    /// Returns the id of a query that starts now.
    pub fn generate_random() -> Self {
        let start_microseconds = UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64;
        Self { start_microseconds, random_bits: rand::random(), share: ResourceShare::default() }
    }

    /// Returns an id that all nodes derive from `cut`, under which unrelated tasks can share its reads.
    pub fn from_cut(cut: &Cut) -> Self {
        let add_entry = |hash, (origin, sequence): (OriginId, u64)| {
            combine_hashes(combine_hashes(hash, origin.0), sequence)
        };
        Self {
            start_microseconds: cut.timestamp.0,
            random_bits: cut.vector.iter().fold(0, add_entry),
            share: ResourceShare::default(),
        }
    }
}

/// One query's values on one node, at most one per type.
#[derive(Default)]
pub(crate) struct QueryState {
    values: Mutex<HashMap<TypeId, Arc<dyn Any + Send + Sync>>>,
    is_renewed: AtomicBool,
    /// Cancelled when the state is released or expires.
    pub cancellation: CancellationToken,
    /// Keeps the query's CPU time and seniority between its tasks.
    pub ticket: OnceLock<Arc<Ticket>>,
}

impl QueryState {
    /// Returns the value of type `T`, and creates it on first use.
    pub fn get_value<T: Any + Default + Send + Sync>(&self) -> Arc<T> {
        let mut values = self.values.lock();
        if self.cancellation.is_cancelled() {
            // A value can refer to the state, so storing one now would leak both.
            return Arc::default();
        }
        let value = values.entry(TypeId::of::<T>()).or_insert_with(|| Arc::new(T::default()));
        value.clone().downcast().expect("a value is stored under its own type")
    }
}

/// The states of all queries on one node.
pub(crate) struct QueryRegistry {
    states: Mutex<HashMap<QueryId, Arc<QueryState>>>,
    /// Frees the values.
    runtime: Handle,
}

impl QueryRegistry {
    pub fn new(runtime: Handle) -> Arc<Self> {
        Arc::new(Self { states: Mutex::default(), runtime })
    }

    /// Returns the state of `query`, which it creates if necessary, and renews its lease.
    pub fn open_state(self: &Arc<Self>, query: QueryId) -> Arc<QueryState> {
        let mut states = self.states.lock();
        let state = states.entry(query).or_insert_with(|| {
            let state = Arc::new(QueryState { is_renewed: true.into(), ..QueryState::default() });
            // The caller's runtime usually receives the release too, so neither wakes another thread.
            tokio::spawn(self.clone().free_state_on_expiry(query, state.clone()));
            state
        });
        state.is_renewed.store(true, Ordering::Relaxed);
        state.clone()
    }

    pub fn find_state(&self, query: QueryId) -> Option<Arc<QueryState>> {
        self.states.lock().get(&query).cloned()
    }

    pub fn renew_lease(&self, query: QueryId) {
        self.find_state(query).inspect(|state| state.is_renewed.store(true, Ordering::Relaxed));
    }

    pub fn release_state(&self, query: QueryId) {
        self.find_state(query).inspect(|state| state.cancellation.cancel());
    }

    pub fn count_states(&self) -> usize {
        self.states.lock().len()
    }

    async fn free_state_on_expiry(self: Arc<Self>, query: QueryId, state: Arc<QueryState>) {
        let wait_for_expiry = async {
            while state.is_renewed.swap(false, Ordering::Relaxed) {
                tokio::time::sleep(LEASE_INTERVAL).await;
            }
        };
        state.cancellation.run_until_cancelled(wait_for_expiry).await;
        state.cancellation.cancel();
        self.states.lock().remove(&query);
        let values = std::mem::take(&mut *state.values.lock());
        if !values.is_empty() {
            self.runtime.spawn(async move { drop(values) });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn state_lives_while_renewed_and_then_expires() {
        let registry = QueryRegistry::new(Handle::current());
        let query = QueryId::generate_random();
        let state = registry.open_state(query);
        let value = Arc::downgrade(&state.get_value::<String>());
        for _ in 0..20 {
            tokio::time::sleep(LEASE_INTERVAL / 3).await;
            registry.renew_lease(query);
        }
        assert!(value.upgrade().is_some());
        tokio::time::sleep(LEASE_INTERVAL * 3).await;
        assert!(state.cancellation.is_cancelled());
        assert!(value.upgrade().is_none());
        assert_eq!(registry.count_states(), 0);
    }
}
