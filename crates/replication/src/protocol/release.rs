//! Decides which commits the log may drop (I8).
//!
//! A commit is released once a durable frontier shows two replicas in every set that hold it, so
//! the log stays level while a replica is down. Mirrors read that from their own frontiers, so the
//! release needs no message. If a node that is up lacks the commit, the release waits for a bounded
//! time: that node may be unable to reach its peers, and can then demand the commit from the log.
//! So does that of an own commit that is not readable: after a restart, `partial_frontiers` needs its batch.
//!
//! The two replicas must be in different regions, if the set has several. That differs only in a cluster
//! of two regions, whose logs hold the only copy in one region while its replica is down (`remote_mirror`).

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rumordb_types::{NodeId, OriginId, VersionVector};

use super::context::Context;
use super::frontier::Frontier;
use super::node_set::NodeSet;
use super::topology::ReplicaSet;
use crate::MirrorPlacement;

pub(super) const DURABLE_REPLICA_COUNT: usize = 2;

/// A delayed release waits between one and two of these intervals.
const DELAY_INTERVAL: Duration = Duration::from_secs(15);

pub(super) struct Release {
    released: VersionVector,
    /// The delayed releases of the current interval and of the previous one.
    delayed: [VersionVector; 2],
    /// The commits that have two replicas in every set, but in some set only within one region.
    regional: VersionVector,
    interval_end: Duration,
}

#[derive(Clone, Copy)]
enum Decision {
    Keep,
    KeepForRegion,
    Delay,
    Release,
}

impl Release {
    pub fn new(released: VersionVector) -> Self {
        let (delayed, regional) = Default::default();
        Self { released, delayed, regional, interval_end: Duration::ZERO }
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

    pub fn count_unreplicated_commits(&self, commits: &VersionVector) -> u64 {
        let count_origin =
            |(origin, end): (_, u64)| end.saturating_sub(self.get_replicated_sequence(origin));
        commits.iter().map(count_origin).sum()
    }

    /// Releases what `frontier`, which is durable, allows. `readable` is the frontier of queries.
    pub fn add_frontier(&mut self, context: &Context, frontier: &Frontier, readable: &Frontier) {
        let mut decisions = BTreeMap::new();
        for (origin, entry) in frontier.iter() {
            let decision = decisions
                .entry(&entry.lagging)
                .or_insert_with(|| decide_release(context, &entry.lagging));
            match decision {
                Decision::Keep => {}
                Decision::KeepForRegion => self.regional.advance_origin(origin, entry.sequence),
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
    } else if context.mirror_placement == MirrorPlacement::Remote
        && context.topology.list_sets().any(is_regional)
    {
        Decision::KeepForRegion
    } else if context.topology.list_nodes().any(|node| lagging.contains(node) && states.is_up(node))
    {
        Decision::Delay
    } else {
        Decision::Release
    }
}
