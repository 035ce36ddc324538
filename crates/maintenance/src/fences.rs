//! Keeps the commits of a table away from the commit of its copy.
//!
//! Each commit of rows, DDL or an expiry holds a [`WriteGuard`] with the ids that it changes. A copy first
//! puts a *fence* around its source at every node. A node answers once its guards of those ids have ended,
//! and gives out no others until it knows the outcome. So a write precedes the last check of the copy,
//! or follows the copy and finds it in the catalog.
//!
//! If the holder of a fence is down, or after [`LEASE_TIME`], a node revokes the fence and learns the outcome from
//! the others ([`outcome`]). During a network partition it cannot, and ends the fence, so that no write is refused. Such a
//! write is listed as a conflict if the copy has committed.

mod outcome;

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::{Mutex, MutexGuard};
use rumordb_network::ServiceId;
use rumordb_replication::service::{Service, encode_message};
use rumordb_replication::{CommitFence, CommitRequest, NodeState};
use rumordb_types::{NodeId, SqlResult, TableId};
use serde::{Deserialize, Serialize};

use crate::Maintenance;

const SERVICE: Service<Request> = Service::new(ServiceId(73));
const LEASE_TIME: Duration = Duration::from_secs(10);
/// How long a fence waits for the guards that precede it.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(3);
const RENEWAL_INTERVAL: Duration = LEASE_TIME.checked_div(4).unwrap();
const POLL_INTERVAL: Duration = Duration::from_millis(5);

#[derive(Serialize, Deserialize)]
enum Request {
    Add(FenceScope),
    Remove(u64),
    Renew(u64),
    /// Ends the lease for good, and with it the mirroring of the commit. That applies if a node already has it.
    Revoke(u64),
    /// Removes the fences with these guard ids, whose commit was never requested, and adds another.
    Replace(Vec<u64>, FenceScope),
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
pub struct Fences {
    state: Mutex<FenceState>,
    /// Orders the writes of the file with the renewed fences.
    file_lock: Mutex<()>,
}

#[derive(Default)]
struct FenceState {
    fences: Vec<LocalFence>,
    guarded_ids: HashMap<u64, Vec<TableId>>,
}

struct LocalFence {
    scope: FenceScope,
    /// It is `None` once the fence is revoked.
    lease_end: Option<Instant>,
    /// Whether its copy has passed the last check, so that the fence must survive a restart.
    is_renewed: bool,
}

impl FenceState {
    fn find_fence(&mut self, guard_id: u64) -> Option<&mut LocalFence> {
        self.fences.iter_mut().find(|fence| fence.scope.guard_id == guard_id)
    }
}

#[derive(Clone, Copy, PartialEq)]
enum CommitState {
    NotRequested,
    Requested,
    Committed,
}

/// The result of [`Fence::renew_lease`].
#[derive(Clone, Copy, PartialEq)]
pub enum Renewal {
    /// Every node has the fence, and has stored it.
    Complete,
    /// That holds for the nodes that have answered, but not all have.
    Incomplete,
    /// A node has revoked or lost the fence, so a write may have passed it.
    Refused,
}

/// Keeps copies of some tables from committing, until it is dropped.
pub struct WriteGuard {
    maintenance: Arc<Maintenance>,
    id: u64,
}

/// A fence at all nodes that have answered. Dropping it removes it, unless its copy may have committed.
pub struct Fence {
    maintenance: Arc<Maintenance>,
    scope: FenceScope,
    /// The guard ids of the fences that it has replaced.
    former_guard_ids: Vec<u64>,
    start_time: Instant,
    commit_state: CommitState,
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

    /// Returns the state without the fences whose copies a new transaction can read.
    fn lock_fences(&self) -> MutexGuard<'_, FenceState> {
        let mut state = self.fences.state.lock();
        let FenceState { fences, guarded_ids } = &mut *state;
        fences.retain(|LocalFence { scope, .. }| {
            guarded_ids.contains_key(&scope.guard_id) || !self.is_copy_readable(scope.generation)
        });
        state
    }

    fn is_copy_readable(&self, source: TableId) -> bool {
        let (catalog, view) =
            (self.replication.get_storage().get_catalog(), self.replication.get_view());
        catalog.has_ended_generation(source)
            && (catalog.find_generation_copy(source))
                .is_none_or(|&(commit, _)| view.get_readable_cut().vector.contains_commit(commit))
    }

    fn remove_fence(&self, guard_id: u64) {
        self.fences.state.lock().fences.retain(|fence| fence.scope.guard_id != guard_id);
    }

    fn revoke_fence(&self, guard_id: u64) {
        let mut state = self.fences.state.lock();
        state.find_fence(guard_id).into_iter().for_each(|fence| fence.lease_end = None);
        self.replication.set_fence_admission(guard_id, false);
    }

    /// Starts the lease of a fence again, and stores the fence. Returns false if it is revoked or has ended.
    async fn renew_fence(self: &Arc<Self>, guard_id: u64) -> SqlResult<bool> {
        let was_renewed = self.fences.state.lock().find_fence(guard_id).and_then(|fence| {
            *fence.lease_end.as_mut()? = Instant::now() + LEASE_TIME;
            Some(std::mem::replace(&mut fence.is_renewed, true))
        });
        if was_renewed == Some(false) {
            self.save_fences().await?;
        }
        Ok(was_renewed.is_some())
    }

    /// Adds a fence, and returns whether all other guards and fences with its ids have ended.
    async fn add_fence(self: &Arc<Self>, scope: FenceScope) -> bool {
        let start_time = Instant::now();
        let is_rival = |guard_id: u64, ids: &[TableId]| {
            guard_id != scope.guard_id && ids.iter().any(|id| scope.ids.contains(id))
        };
        {
            let fences = &mut self.lock_fences().fences;
            if fences.iter().any(|other| is_rival(other.scope.guard_id, &other.scope.ids)) {
                return false;
            }
            let lease_end = Some(start_time + LEASE_TIME);
            fences.push(LocalFence { scope: scope.clone(), lease_end, is_renewed: false });
            self.replication.set_fence_admission(scope.guard_id, true);
        }
        tokio::spawn(outcome::watch_fence(Arc::downgrade(self), scope.clone()));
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
        let is_fenced = state.fences.iter().any(|fence| fence.scope.ids.contains(&id));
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
        let node = self.maintenance.replication.get_network().get_node_id();
        let mut fence = Fence {
            maintenance: self.maintenance.clone(),
            scope: FenceScope { guard_id: self.id, node, ids, generation },
            former_guard_ids: Vec::new(),
            start_time: Instant::now(),
            commit_state: CommitState::NotRequested,
            is_complete: false,
            is_contended: false,
        };
        fence.request_addition(Request::Add(fence.scope.clone())).await;
        fence
    }

    /// Adds `fence` again before the request of its commit. The guard gets the random `new_id`, because a
    /// node may still revoke the former one. Writes can have passed between the two fences.
    pub async fn replace_fence(&mut self, fence: &mut Fence, new_id: u64) {
        {
            let guarded_ids = &mut self.maintenance.fences.state.lock().guarded_ids;
            let ids = guarded_ids.remove(&self.id).unwrap_or_default();
            guarded_ids.insert(new_id, ids);
        }
        fence.former_guard_ids.push(self.id);
        (self.id, fence.scope.guard_id, fence.start_time) = (new_id, new_id, Instant::now());
        let request = Request::Replace(fence.former_guard_ids.clone(), fence.scope.clone());
        fence.request_addition(request).await;
    }
}

impl Drop for WriteGuard {
    fn drop(&mut self) {
        self.maintenance.fences.state.lock().guarded_ids.remove(&self.id);
    }
}

impl Fence {
    /// Sends `request`, which adds this fence, to all nodes, and records their answers.
    async fn request_addition(&mut self, request: Request) {
        let replication = &self.maintenance.replication;
        let answers = SERVICE.call_all_nodes::<bool>(replication, request).await;
        self.is_complete = answers.len() >= replication.list_node_states().len();
        self.is_contended = answers.iter().any(|(_, is_drained)| !is_drained);
    }

    /// Starts its lease again at all nodes. A pause of this node, or the restart of another, can have ended it.
    pub async fn renew_lease(&mut self) -> Renewal {
        let (replication, start_time) = (&self.maintenance.replication, Instant::now());
        let request = Request::Renew(self.scope.guard_id);
        let answers = SERVICE.call_all_nodes::<bool>(replication, request).await;
        if answers.iter().any(|(_, is_renewed)| !is_renewed) {
            Renewal::Refused
        } else if answers.len() < replication.list_node_states().len() {
            Renewal::Incomplete
        } else {
            self.start_time = start_time;
            Renewal::Complete
        }
    }

    /// Runs `future`, and meanwhile renews the lease periodically, except while the disk of this node hangs.
    pub async fn keep_lease<T>(&mut self, future: impl Future<Output = T>) -> T {
        let renewals = async {
            loop {
                tokio::time::sleep(RENEWAL_INTERVAL).await;
                if !self.maintenance.replication.get_view().is_disk_hung {
                    self.renew_lease().await;
                }
            }
        };
        tokio::select! {
            output = future => output,
            output = renewals => output,
        }
    }

    /// Must precede the `request` of the copy's commit. That then reaches a mirror before this node's log, so the
    /// other nodes can decide its outcome. Without `needs_mirror`, an isolated node commits it nevertheless.
    pub fn announce_commit(&mut self, request: &mut CommitRequest, needs_mirror: bool) {
        self.commit_state = CommitState::Requested;
        request.fence = Some(CommitFence { id: self.scope.guard_id, needs_mirror });
    }

    /// Records that the copy is in the catalog of this node. Returns whether no node can have left the fence.
    pub fn record_commit(mut self) -> bool {
        self.commit_state = CommitState::Committed;
        let states = self.maintenance.replication.list_node_states();
        self.start_time.elapsed() < LEASE_TIME
            && states.iter().all(|(_, state)| *state != NodeState::Down)
    }
}

impl Drop for Fence {
    fn drop(&mut self) {
        if self.commit_state != CommitState::Requested {
            self.maintenance.remove_fence(self.scope.guard_id);
        }
        let request = match self.commit_state {
            CommitState::NotRequested => Request::Remove(self.scope.guard_id),
            CommitState::Requested => Request::Revoke(self.scope.guard_id),
            CommitState::Committed => return,
        };
        let replication = self.maintenance.replication.clone();
        tokio::spawn(async move { SERVICE.call_all_nodes::<()>(&replication, request).await });
    }
}

/// Answers the requests of this module with `maintenance`.
pub fn register_service(maintenance: &Arc<Maintenance>) {
    SERVICE.register_handler(&maintenance.replication, maintenance, answer_request);
}

async fn answer_request(maintenance: Arc<Maintenance>, request: Request) -> SqlResult<Bytes> {
    Ok(match request {
        Request::Add(scope) => encode_message(&SqlResult::Ok(maintenance.add_fence(scope).await)),
        Request::Replace(former_guard_ids, scope) => {
            former_guard_ids.into_iter().for_each(|guard_id| maintenance.remove_fence(guard_id));
            encode_message(&SqlResult::Ok(maintenance.add_fence(scope).await))
        }
        Request::Renew(guard_id) => encode_message(&maintenance.renew_fence(guard_id).await),
        Request::Revoke(guard_id) => {
            maintenance.revoke_fence(guard_id);
            encode_message(&SqlResult::Ok(()))
        }
        Request::Remove(guard_id) => {
            maintenance.remove_fence(guard_id);
            encode_message(&SqlResult::Ok(()))
        }
    })
}
