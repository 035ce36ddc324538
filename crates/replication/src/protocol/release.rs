//! Decides which commits the log may drop (I8).
//!
//! A commit is released once a durable frontier shows two replicas in every set that hold it, so
//! the log stays level while a replica is down. Mirrors read that from their own frontiers, so the
//! release needs no message. If a node that is up lacks the commit, the release waits for a bounded
//! time: that node may be unable to reach its peers, and can then demand the commit from the log.
//! So does that of an own commit that is not readable: after a restart, `partial_frontiers` needs its batch.
//!
//! The two replicas must be in different regions, if the set has several. That differs only in a cluster
//! of two regions, whose logs hold the only copy in one region while its replica is down (`remote_mirror`,
//! `remote_backfill`). The rule ignores the setting `mirror`: a log holds the commits of nodes with either value.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rumordb_types::{CommitId, NodeId, OriginId, VersionVector};

use super::context::Context;
use super::frontier::Frontier;
use super::node_set::NodeSet;
use super::topology::ReplicaSet;

pub(super) const DURABLE_REPLICA_COUNT: usize = 2;

/// A delayed release waits between one and two of these intervals.
const DELAY_INTERVAL: Duration = Duration::from_secs(15);

pub(super) struct Release {
    released: VersionVector,
    /// The delayed releases of the current interval and of the previous one.
    delayed: [VersionVector; 2],
    /// The commits that have two replicas in every set, but in some set only within one region.
    regional: VersionVector,
    /// This node's commits of which a log or the replicas of other regions hold all rows.
    remote_commits: VersionVector,
    interval_end: Duration,
}

#[derive(Clone, Copy)]
enum Decision {
    Keep,
    /// With `has_remote_replicas`, each set that spans regions has a copy outside that of this node.
    KeepForRegion {
        has_remote_replicas: bool,
    },
    Delay,
    Release,
}

impl Release {
    pub fn new(released: VersionVector) -> Self {
        let (delayed, regional, remote_commits) = Default::default();
        Self { released, delayed, regional, remote_commits, interval_end: Duration::ZERO }
    }

    pub fn get_vector(&self) -> &VersionVector {
        &self.released
    }

    /// Returns the sequence of `origin` that is released, or whose release is only delayed.
    pub fn get_releasable_sequence(&self, origin: OriginId) -> u64 {
        let vectors = self.delayed.iter().chain([&self.released]);
        vectors.map(|vector| vector.get_sequence(origin)).max().unwrap_or(0)
    }

    /// Returns the sequence of `origin` that has been on two replicas of every partition.
    pub fn get_replicated_sequence(&self, origin: OriginId) -> u64 {
        self.get_releasable_sequence(origin).max(self.regional.get_sequence(origin))
    }

    /// Returns the same for all origins. Only the loss of a whole region makes one of these commits void.
    pub fn build_replicated_vector(&self) -> VersionVector {
        let mut replicated = self.released.clone();
        self.delayed.iter().chain([&self.regional]).for_each(|vector| replicated.join(vector));
        replicated
    }

    /// Records that the commits of an own origin up to `end` have copies in another region.
    pub fn add_remote_commits(&mut self, end: CommitId) {
        self.remote_commits.advance_origin(end.origin, end.sequence);
    }

    /// Returns the sequence up to which the own `origin` is known to survive the loss of this region.
    pub fn get_remote_sequence(&self, origin: OriginId) -> u64 {
        self.get_releasable_sequence(origin).max(self.remote_commits.get_sequence(origin))
    }

    /// Counts the own `commits` that lack a second replica, or a copy in another region.
    pub fn count_unreplicated_commits(&self, commits: &VersionVector) -> u64 {
        let count_origin = |(origin, end): (_, u64)| {
            let sequence =
                self.get_replicated_sequence(origin).min(self.get_remote_sequence(origin));
            end.saturating_sub(sequence)
        };
        commits.iter().map(count_origin).sum()
    }

    /// Releases what `frontier`, which is durable, allows. `readable` is the frontier of queries.
    pub fn add_frontier(&mut self, context: &Context, frontier: &Frontier, readable: &Frontier) {
        let mut decisions = BTreeMap::new();
        for (origin, entry) in frontier.iter() {
            let decision = decisions
                .entry(&entry.lagging)
                .or_insert_with(|| decide_release(context, &entry.lagging));
            match *decision {
                Decision::Keep => {}
                Decision::KeepForRegion { has_remote_replicas } => {
                    self.regional.advance_origin(origin, entry.sequence);
                    if has_remote_replicas && origin.get_node() == context.node {
                        self.remote_commits.advance_origin(origin, entry.sequence);
                    }
                }
                Decision::Delay => self.delayed[0].advance_origin(origin, entry.sequence),
                Decision::Release
                    if origin.get_node() == context.node
                        && readable.get_sequence(origin) < entry.sequence =>
                {
                    self.released.advance_origin(origin, readable.get_sequence(origin));
                    self.delayed[0].advance_origin(origin, entry.sequence);
                }
                Decision::Release => self.released.advance_origin(origin, entry.sequence),
            }
        }
    }

    /// Performs the delayed releases that are due, and returns whether there were any.
    pub fn advance_delays(&mut self, context: &mut Context) -> bool {
        if self.delayed.iter().all(VersionVector::is_empty) || !context.is_due(self.interval_end) {
            return false;
        }
        self.interval_end = context.start_timer(DELAY_INTERVAL);
        self.delayed.swap(0, 1);
        self.released.join(&std::mem::take(&mut self.delayed[0]));
        true
    }
}

fn decide_release(context: &Context, lagging: &NodeSet) -> Decision {
    let states = &context.peers.states;
    let has_copy = |&node: &NodeId| {
        !lagging.contains(node)
            && !states.recovering.contains(node)
            && !states.removed.contains(node)
    };
    let is_replicated = context.topology.list_sets().all(|(_, set)| {
        set.nodes.iter().copied().filter(has_copy).count()
            >= DURABLE_REPLICA_COUNT.min(set.nodes.len())
    });
    let spans_regions = |nodes: &mut dyn Iterator<Item = NodeId>| {
        nodes.filter_map(|node| context.topology.get_region(node)).collect::<BTreeSet<_>>().len()
            > 1
    };
    let is_regional = |(_, set): (_, &ReplicaSet)| {
        !set.nodes.iter().all(has_copy)
            && spans_regions(&mut set.nodes.iter().copied())
            && !spans_regions(&mut set.nodes.iter().copied().filter(has_copy))
    };
    if !is_replicated {
        Decision::Keep
    } else if context.topology.list_sets().any(is_regional) {
        Decision::KeepForRegion { has_remote_replicas: !has_set_in_own_region(context, has_copy) }
    } else if context.topology.list_nodes().any(|node| lagging.contains(node) && states.is_up(node))
    {
        Decision::Delay
    } else {
        Decision::Release
    }
}

/// Returns whether a set that spans regions has replicas with `has_copy` only in the region of this node.
pub(super) fn has_set_in_own_region(context: &Context, has_copy: impl Fn(&NodeId) -> bool) -> bool {
    let is_remote = |node: &NodeId| context.topology.get_distance(context.node, *node) == 2;
    context.topology.list_sets().any(|(_, ReplicaSet { nodes, .. })| {
        nodes.iter().any(is_remote)
            && nodes.iter().any(&has_copy)
            && !nodes.iter().any(|node| has_copy(node) && is_remote(node))
    })
}
