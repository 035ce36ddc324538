//! The task that commits expiries, and lets storage discard expired rows.
//!
//! One node commits the expiries of all tables (`scheduler`), and the purge task erases their rows
//! (`purging`). Each node discards those once no node reports a transaction whose cut may lack the purge,
//! or the `DROP` of their table (`holds`).

mod holds;
mod purging;
mod scheduler;

use std::collections::BTreeSet;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use rumordb_replication::{NodeState, Replication};
use rumordb_types::{NodeId, VersionVector};
use tokio::time::Instant;

use self::holds::CutHolds;
use self::scheduler::ExpiryScheduler;
use crate::Maintenance;
use crate::erasure::retire_log_files;
use crate::remote::{confirm_ddl, confirm_expiries};

pub use self::purging::list_expiry_purges;

pub const MIN_ROUND_INTERVAL: Duration = Duration::from_secs(1);
/// A round sends a message to each node.
const ROUND_INTERVAL_PER_NODE: Duration = Duration::from_millis(30);
/// The node with rank `r` takes over the work of the first after `r` times this many rounds.
pub const TAKEOVER_ROUNDS_PER_RANK: usize = 5;
const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Lower bounds of the cuts that this node's transactions read: earlier stable frontiers.
#[derive(Default)]
pub struct CutPins {
    newest: Mutex<Arc<VersionVector>>,
    /// Oldest first and up to `newest`, each with the readable frontier of its time.
    pins: Mutex<Vec<(Weak<VersionVector>, VersionVector)>>,
}

impl CutPins {
    /// Keeps every cut that is chosen from now on readable, until the result is dropped.
    pub fn pin_cuts(&self) -> Arc<VersionVector> {
        self.newest.lock().clone()
    }

    /// Returns the commits that all cuts in use hold.
    pub fn get_lower_bound(&self) -> Arc<VersionVector> {
        self.pins.lock().iter().find_map(|(pin, _)| pin.upgrade()).unwrap_or_default()
    }

    /// Returns the readable frontier of the oldest pin. That advances while another node lags. A
    /// statement at an earlier cut is rare, and can be repeated.
    pub fn get_readable_bound(&self) -> VersionVector {
        let pins = self.pins.lock();
        let oldest = pins.iter().find(|(pin, _)| pin.strong_count() > 0);
        oldest.map(|(_, readable)| readable.clone()).unwrap_or_default()
    }

    fn set_frontiers(&self, stable: VersionVector, readable: VersionVector) {
        let (mut pins, pin) = (self.pins.lock(), Arc::new(stable));
        if pins.is_empty() {
            pins.push((Arc::downgrade(&self.pin_cuts()), VersionVector::default()));
        }
        pins.push((Arc::downgrade(&pin), readable));
        *self.newest.lock() = pin;
        pins.retain(|(pin, _)| pin.strong_count() > 0);
    }
}

/// Runs until it is cancelled.
pub async fn run_expiry_rounds(maintenance: Arc<Maintenance>) {
    let (replication, mut scheduler) = (&maintenance.replication, ExpiryScheduler::default());
    replication.get_storage().set_confirmed_ddl(VersionVector::default());
    let (mut ddl_holds, mut expiry_holds) = (CutHolds::default(), CutHolds::default());
    loop {
        let node_count = replication.get_view().count_voting_nodes();
        let (storage, interval) = (replication.get_storage(), compute_round_interval(node_count));
        tokio::time::sleep(interval).await;
        let cut = replication.get_stable_cut();
        let readable = replication.get_view().get_readable_cut().vector.clone();
        maintenance.cut_pins.set_frontiers(cut.vector.clone(), readable);
        replication.set_transaction_bound((*maintenance.cut_pins.get_lower_bound()).clone()).await;
        // The nodes are asked until the rows are discarded, because one that was unreachable can return.
        if let Some(commits) = storage.list_ddl_before_discard() {
            let answers = confirm_ddl(replication, commits.clone()).await;
            if !answers.is_empty() {
                storage.set_confirmed_ddl(ddl_holds.record_answers(commits, &answers, interval));
            }
        }
        let commits = storage.list_unapplied_expiries(&cut.vector);
        if !commits.is_empty() {
            let answers = confirm_expiries(replication, commits.clone()).await;
            let confirmed = expiry_holds.record_answers(commits, &answers, interval);
            if has_layout_majority(replication, answers.iter().map(|(node, _)| *node)) {
                let confirmations = Vec::from_iter(answers.into_iter().map(|(_, held)| held));
                storage.release_expiries(&confirmations, node_count);
            }
            storage.set_confirmed_expiries(&confirmed);
        }
        if let Err(error) = retire_log_files(&maintenance).await {
            tracing::warn!(%error, "cannot remove the log files from before an erasure");
        }
        scheduler.run_round(&maintenance, node_count).await;
    }
}

/// Returns whether `nodes` include more than half of the remaining nodes of the current layout.
fn has_layout_majority(replication: &Replication, nodes: impl Iterator<Item = NodeId>) -> bool {
    let nodes = BTreeSet::from_iter(nodes);
    replication.get_view().get_layout_state().has_majority(|node| nodes.contains(&node))
}

/// Returns the time between two rounds in a cluster of `node_count` nodes.
pub fn compute_round_interval(node_count: usize) -> Duration {
    MIN_ROUND_INTERVAL.max(ROUND_INTERVAL_PER_NODE * node_count as u32)
}

/// Returns whether this is the first node that is up and stores a partition.
pub fn is_first_node(replication: &Replication) -> bool {
    find_node_rank(replication) == Some(0)
}

/// Returns the index of this node among those that are up and store a partition.
pub fn find_node_rank(replication: &Replication) -> Option<usize> {
    let (network, states) = (replication.get_network(), replication.list_node_states().into_iter());
    let mut candidates = states.filter(|&(node, state)| {
        state == NodeState::Up && network.get_layout().list_node_partitions(node).next().is_some()
    });
    candidates.position(|(node, _)| node == network.get_node_id())
}

/// Returns whether `condition` has become true within `timeout`.
pub async fn poll_condition<F: Future<Output = bool>>(
    timeout: Duration,
    condition: impl Fn() -> F,
) -> bool {
    let deadline = Instant::now() + timeout;
    while !condition().await {
        if Instant::now() >= deadline {
            return false;
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    true
}
