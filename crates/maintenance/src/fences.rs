//! Keeps the commits of a table away from the commit of its copy.
//!
//! Each commit of rows, DDL or an expiry holds a [`WriteGuard`] with the ids that it changes. A copy first
//! puts a *fence* around its source at every node. A node answers once its guards of those ids have ended,
//! and gives out no others until it knows the outcome. So a write precedes the last check of the copy,
//! or follows the copy and finds it in the catalog.
//!
//! A fence at another node also ends after [`LEASE_TIME`], or when its holder is down, so that a network
//! partition refuses no write. Such a write is listed as a conflict if the copy has committed.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::{Mutex, MutexGuard};
use rumordb_network::ServiceId;
use rumordb_replication::NodeState;
use rumordb_replication::service::{Service, encode_message};
use rumordb_types::{NodeId, SqlResult, TableId};
use serde::{Deserialize, Serialize};

use crate::Maintenance;

const SERVICE: Service<Request> = Service::new(ServiceId(73));
const LEASE_TIME: Duration = Duration::from_secs(10);
/// How long a fence waits for the guards that precede it.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(3);
const POLL_INTERVAL: Duration = Duration::from_millis(5);

#[derive(Serialize, Deserialize)]
enum Request {
    Add(FenceScope),
    Remove(u64),
    Renew(u64),
}

#[derive(Clone, Serialize, Deserialize)]
struct FenceScope {
    /// The guard of the transaction with the copy, and its node.
    guard_id: u64,
    node: NodeId,
    /// The generations that the transaction replaces, and the ids of their tables and views.
    ids: Vec<TableId>,
    /// One of those generations. The copy has committed once it has ended.
    generation: TableId,
}

/// The fences and guards of one node.
#[derive(Default)]
pub struct Fences(Mutex<FenceState>);

#[derive(Default)]
struct FenceState {
    /// Each with the start of its lease.
    fences: Vec<(FenceScope, Instant)>,
    guarded_ids: HashMap<u64, Vec<TableId>>,
}

/// Keeps copies of some tables from committing, until it is dropped.
pub struct WriteGuard {
    maintenance: Arc<Maintenance>,
    id: u64,
}

/// A fence at all nodes that have answered. Dropping it removes it, unless its copy has committed.
pub struct Fence {
    maintenance: Arc<Maintenance>,
    guard_id: u64,
    start_time: Instant,
    is_committed: bool,
    /// Whether every node has answered.
    pub is_complete: bool,
    /// Whether a node has another fence or a remaining guard with one of its ids.
    pub is_contended: bool,
}

impl Maintenance {
    /// Returns a guard without ids. `id` must be random.
    pub fn create_write_guard(self: &Arc<Self>, id: u64) -> WriteGuard {
        WriteGuard { maintenance: self.clone(), id }
    }

    /// Returns the state without the fences that have ended.
    fn lock_fences(&self) -> MutexGuard<'_, FenceState> {
        let (mut state, replication) = (self.fences.0.lock(), &self.replication);
        let FenceState { fences, guarded_ids } = &mut *state;
        fences.retain(|(scope, start_time)| {
            guarded_ids.contains_key(&scope.guard_id)
                || start_time.elapsed() < LEASE_TIME
                    && replication.get_view().get_node_state(scope.node) != NodeState::Down
                    && !replication
                        .get_storage()
                        .get_catalog()
                        .has_ended_generation(scope.generation)
        });
        state
    }

    fn remove_fence(&self, guard_id: u64) {
        self.fences.0.lock().fences.retain(|(scope, _)| scope.guard_id != guard_id);
    }

    /// Starts the lease of a fence again, and returns false if a guard may already have passed it.
    fn renew_fence(&self, guard_id: u64) -> bool {
        let fences = &mut self.fences.0.lock().fences;
        let fence = fences.iter_mut().find(|(scope, _)| scope.guard_id == guard_id);
        fence.map(|(_, start_time)| *start_time = Instant::now()).is_some()
    }

    /// Adds a fence, and returns whether all other guards and fences with its ids have ended.
    async fn add_fence(&self, scope: FenceScope) -> bool {
        let start_time = Instant::now();
        let is_rival = |guard_id: u64, ids: &[TableId]| {
            guard_id != scope.guard_id && ids.iter().any(|id| scope.ids.contains(id))
        };
        {
            let fences = &mut self.lock_fences().fences;
            if fences.iter().any(|(other, _)| is_rival(other.guard_id, &other.ids)) {
                return false;
            }
            fences.push((scope.clone(), start_time));
        }
        while self.lock_fences().guarded_ids.iter().any(|(&guard_id, ids)| is_rival(guard_id, ids))
        {
            if start_time.elapsed() >= DRAIN_TIMEOUT {
                return false;
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        true
    }
}

impl WriteGuard {
    /// Adds `id`, unless it is behind a fence. Returns whether the guard has it.
    pub fn try_add_id(&self, id: TableId) -> bool {
        let mut state = self.maintenance.lock_fences();
        let is_fenced = state.fences.iter().any(|(scope, _)| scope.ids.contains(&id));
        let ids = state.guarded_ids.entry(self.id).or_default();
        if !is_fenced && !ids.contains(&id) {
            ids.push(id);
        }
        ids.contains(&id)
    }

    /// Adds `id` as soon as it is behind no fence.
    pub async fn add_id(&self, id: TableId) {
        while !self.try_add_id(id) {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    /// Puts a fence around `ids` for the transaction of this guard, whose commit ends `generation`.
    pub async fn add_fence(&self, ids: Vec<TableId>, generation: TableId) -> Fence {
        let (maintenance, replication) = (&self.maintenance, &self.maintenance.replication);
        let mut fence = Fence {
            maintenance: maintenance.clone(),
            guard_id: self.id,
            start_time: Instant::now(),
            is_committed: false,
            is_complete: false,
            is_contended: false,
        };
        let node = replication.get_network().get_node_id();
        let request = Request::Add(FenceScope { guard_id: self.id, node, ids, generation });
        let answers = SERVICE.call_all_nodes::<bool>(replication, request).await;
        fence.is_complete = answers.len() >= replication.list_node_states().len();
        fence.is_contended = answers.iter().any(|(_, is_drained)| !is_drained);
        fence
    }
}

impl Drop for WriteGuard {
    fn drop(&mut self) {
        self.maintenance.fences.0.lock().guarded_ids.remove(&self.id);
    }
}

impl Fence {
    /// Starts its lease again, and returns whether it still stands at every node. A pause of this node, or
    /// the restart of another, can have ended it.
    pub async fn renew_lease(&mut self) -> bool {
        let replication = &self.maintenance.replication;
        self.start_time = Instant::now();
        let answers = SERVICE.call_all_nodes::<bool>(replication, Request::Renew(self.guard_id));
        let renewal_count = answers.await.iter().filter(|(_, is_renewed)| *is_renewed).count();
        renewal_count >= replication.list_node_states().len()
    }

    /// Records that the copy is in the catalog of this node. Returns whether no node can have left the fence.
    pub fn record_commit(mut self) -> bool {
        self.is_committed = true;
        let states = self.maintenance.replication.list_node_states();
        self.start_time.elapsed() < LEASE_TIME
            && states.iter().all(|(_, state)| *state != NodeState::Down)
    }
}

impl Drop for Fence {
    fn drop(&mut self) {
        self.maintenance.remove_fence(self.guard_id);
        if !self.is_committed {
            let (replication, request) =
                (self.maintenance.replication.clone(), Request::Remove(self.guard_id));
            tokio::spawn(async move { SERVICE.call_all_nodes::<()>(&replication, request).await });
        }
    }
}

/// Answers the requests of this module with `maintenance`.
pub fn register_service(maintenance: &Arc<Maintenance>) {
    SERVICE.register_handler(&maintenance.replication, maintenance, answer_request);
}

async fn answer_request(maintenance: Arc<Maintenance>, request: Request) -> SqlResult<Bytes> {
    Ok(match request {
        Request::Add(scope) => encode_message(&SqlResult::Ok(maintenance.add_fence(scope).await)),
        Request::Renew(guard_id) => {
            encode_message(&SqlResult::Ok(maintenance.renew_fence(guard_id)))
        }
        Request::Remove(guard_id) => {
            maintenance.remove_fence(guard_id);
            encode_message(&SqlResult::Ok(()))
        }
    })
}
