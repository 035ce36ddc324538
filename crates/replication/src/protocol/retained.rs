//! The retained frontiers, among which queries choose.
//!
//! The oldest is the stable frontier: the newest in which no node that is up lags. Only a seal
//! lowers it. Queries use the newest *readable* one, in which each reachable replica set has a node
//! that is up and does not lag. After a heal the joint frontier is unreadable until reconciliation
//! ends, so each side keeps reading its own last frontier, which `partial_frontiers` extends, and no query
//! waits for the backlog.
//!
//! A session that has read a cut cannot go back. So copies in other regions suffice only if there are
//! two, and the replica in this region has a backlog: a failed link would end the sessions' queries.
//!
//! The stable frontier passes a node that is down. That node may return when its peers are unreachable,
//! so the last frontier that it held is kept too, for the sessions that have read no later one.

use std::collections::BTreeMap;
use std::sync::Arc;

use itertools::Itertools;
use rumordb_types::{CommitId, NodeId, OriginId, VersionVector};

use super::context::Context;
use super::frontier::{Entry, Frontier};
use super::node_set::NodeSet;
use super::progress::RegionProgress;

const MAX_RETAINED_COUNT: usize = 12;
/// From this index on, an extension replaces the readable frontier, so that it evicts no later one.
const MAX_EXTENSION_INDEX: usize = 3;
/// This many of the newest frontiers are never evicted.
const RECENT_COUNT: usize = 3;

pub(super) struct RetainedFrontiers {
    /// Oldest first. It is never empty.
    snapshots: Vec<Snapshot>,
    readable_index: usize,
    /// For each node that lags in the stable frontier, the last earlier one in which it did not.
    earlier: BTreeMap<NodeId, Snapshot>,
    /// The last report from each region, by its index.
    progress: BTreeMap<Option<u16>, RegionProgress>,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Snapshot {
    pub frontier: Arc<Frontier>,
    /// The nodes that lag in any entry.
    pub lagging: NodeSet,
    /// The wall-clock time at which a newer frontier was retained.
    pub superseded_time: Option<u64>,
}

impl Snapshot {
    /// Merges `addition`, with the seals and the confirmations that `newest` has of its commits.
    fn merge_frontier(&mut self, addition: &Frontier, newest: &Frontier) {
        Arc::make_mut(&mut self.frontier).merge(addition);
        self.frontier.adopt_seals(newest);
        Arc::make_mut(&mut self.frontier).refine_lagging(newest);
        self.lagging = self.frontier.collect_lagging_nodes();
    }

    fn apply_progress(&mut self, context: &Context, progress: &RegionProgress) {
        if progress.versions == context.topology.versions && self.lagging.overlaps(&progress.nodes)
        {
            Arc::make_mut(&mut self.frontier)
                .remove_lagging_nodes(&progress.nodes, &progress.commits);
            self.lagging = self.frontier.collect_lagging_nodes();
        }
    }
}

/// The retained frontiers that matter at one moment.
#[derive(Clone, Debug)]
pub(super) struct Choice {
    pub stable: Snapshot,
    pub readable: Snapshot,
    pub newest: Snapshot,
    earlier: BTreeMap<NodeId, Snapshot>,
}

impl Choice {
    /// Returns whether the newest frontier is stable, so that no state of a node changes the
    /// choice.
    pub fn is_settled(&self) -> bool {
        self.stable.superseded_time.is_none()
    }

    /// Returns the newest frontier before the stable one that the reachable replicas hold, if some
    /// partition has reachable replicas and none of them holds the readable frontier.
    pub fn find_earlier_frontier(&self, context: &Context) -> Option<Snapshot> {
        let is_held = |snapshot: &Snapshot| is_held_without(context, &snapshot.lagging);
        if self.earlier.is_empty() || is_held(&self.readable) {
            return None;
        }
        let refine_snapshot = |snapshot: &Snapshot| {
            let mut snapshot = snapshot.clone();
            snapshot.lagging.intersect(&self.stable.lagging);
            snapshot
        };
        let snapshots = self.earlier.values().map(refine_snapshot).filter(is_held);
        snapshots.max_by_key(|snapshot| snapshot.superseded_time)
    }
}

impl RetainedFrontiers {
    /// Returns `frontiers`, oldest first, with the first as the stable one.
    pub fn new(frontiers: &[Arc<Frontier>], unix_microseconds: u64) -> Self {
        let mut retained = Self {
            snapshots: Vec::new(),
            readable_index: 0,
            earlier: BTreeMap::new(),
            progress: BTreeMap::new(),
        };
        frontiers
            .iter()
            .for_each(|frontier| retained.add_frontier(frontier.clone(), unix_microseconds));
        retained.snapshots.resize_with(retained.snapshots.len().max(1), Snapshot::default);
        retained
    }

    pub fn get_choice(&self) -> Choice {
        let [stable, readable, newest] = [0, self.readable_index, self.snapshots.len() - 1]
            .map(|index| self.snapshots[index].clone());
        Choice { stable, readable, newest, earlier: self.earlier.clone() }
    }

    /// Adds `frontier`, which covers all retained ones. [`Self::choose_frontiers`] must follow.
    pub fn add_frontier(&mut self, frontier: Arc<Frontier>, unix_microseconds: u64) {
        self.snapshots.pop_if(|last| last.frontier.build_vector() == frontier.build_vector());
        for snapshot in &mut self.snapshots {
            snapshot.superseded_time.get_or_insert(unix_microseconds);
            snapshot.frontier.adopt_seals(&frontier);
            if !snapshot.lagging.is_empty() {
                Arc::make_mut(&mut snapshot.frontier).refine_lagging(&frontier);
            }
            snapshot.lagging = snapshot.frontier.collect_lagging_nodes();
        }
        self.evict_snapshot();
        let lagging = frontier.collect_lagging_nodes();
        self.snapshots.push(Snapshot { frontier, lagging, superseded_time: None });
    }

    /// Records the `progress` that `sender` reports for its region. [`Self::choose_frontiers`] must follow.
    pub fn record_progress(&mut self, context: &Context, sender: NodeId, progress: RegionProgress) {
        let superseded = self.snapshots.iter_mut().rev().skip(1);
        superseded.for_each(|snapshot| snapshot.apply_progress(context, &progress));
        self.progress.insert(context.topology.get_region(sender), progress);
    }

    /// Removes one snapshot if no further one fits. The successors of the stable and of the readable
    /// frontier stay, and the others are spread evenly in time, so both follow a lagging replica closely.
    fn evict_snapshot(&mut self) {
        if self.snapshots.len() < MAX_RETAINED_COUNT {
            return;
        }
        let candidates = match self.readable_index > MAX_EXTENSION_INDEX {
            true => 2..self.readable_index,
            false => self.readable_index + 2..MAX_RETAINED_COUNT - RECENT_COUNT,
        };
        let get_time = |index: usize| self.snapshots[index].superseded_time.unwrap_or(u64::MAX);
        let measure_gap = |&index: &usize| get_time(index + 1).abs_diff(get_time(index - 1));
        if let Some(index) = candidates.min_by_key(measure_gap) {
            self.snapshots.remove(index);
            self.readable_index -= usize::from(index < self.readable_index);
        }
    }

    /// Returns the oldest frontier that has `commits`.
    pub fn find_covering_snapshot(&self, commits: &VersionVector) -> Option<&Snapshot> {
        self.snapshots.iter().find(|snapshot| snapshot.frontier.covers(commits))
    }

    /// Returns the entries of `origin` in the frontiers after the readable one, newest first.
    pub fn list_unreadable_entries(&self, origin: OriginId) -> Vec<Entry> {
        let snapshots = self.snapshots[self.readable_index + 1..].iter().rev();
        snapshots
            .filter_map(|snapshot| snapshot.frontier.get_entry(origin))
            .dedup()
            .cloned()
            .collect()
    }

    /// Returns the entry of the first frontier after the readable one that has `commit`.
    pub fn find_unreadable_entry(&self, commit: CommitId) -> Option<&Entry> {
        let snapshots = self.snapshots[self.readable_index + 1..].iter();
        let mut entries =
            snapshots.filter_map(|snapshot| snapshot.frontier.get_entry(commit.origin));
        entries.find(|entry| entry.sequence >= commit.sequence)
    }

    /// Merges `addition` into the readable frontier if that adds commits and stays readable, and returns
    /// whether it did. The result must be causally closed, and the newest frontier must include it.
    pub fn extend_readable_frontier(&mut self, context: &Context, addition: &Frontier) -> bool {
        let [readable, later_snapshots @ .., newest] = &mut self.snapshots[self.readable_index..]
        else {
            return false;
        };
        let mut extended = readable.clone();
        let merge_addition = |snapshot: &mut Snapshot| {
            snapshot.merge_frontier(addition, &newest.frontier);
            self.progress.values().for_each(|progress| snapshot.apply_progress(context, progress));
        };
        merge_addition(&mut extended);
        if !can_read_without(context, &extended.lagging)
            || extended.frontier.build_vector() == readable.frontier.build_vector()
        {
            return false;
        }
        later_snapshots.iter_mut().for_each(merge_addition);
        if self.readable_index < MAX_EXTENSION_INDEX {
            self.evict_snapshot();
            self.readable_index += 1;
            self.snapshots.insert(self.readable_index, extended);
        } else {
            self.snapshots[self.readable_index] = extended;
        }
        true
    }

    /// Makes the newest frontier the stable one. The older ones may come from an old disk.
    pub fn discard_older_frontiers(&mut self) {
        self.snapshots.drain(..self.snapshots.len() - 1);
        self.readable_index = 0;
        self.earlier.clear();
        self.progress.clear();
    }

    /// Advances the stable frontier and finds the newest readable one.
    pub fn choose_frontiers(&mut self, context: &Context) {
        let (topology, states) = (&context.topology, &context.peers.states);
        let is_stable = |snapshot: &Snapshot| {
            !topology.list_nodes().any(|node| snapshot.lagging.contains(node) && states.is_up(node))
        };
        let stable_index = self.snapshots.iter().rposition(is_stable).unwrap_or(0);
        let lagging = self.snapshots[stable_index].lagging.clone();
        self.earlier.retain(|&node, _| lagging.contains(node));
        for snapshot in self.snapshots.drain(..stable_index) {
            let is_last_holder =
                |&node: &NodeId| lagging.contains(node) && !snapshot.lagging.contains(node);
            let nodes = topology.list_nodes().filter(is_last_holder);
            self.earlier.extend(nodes.map(|node| (node, snapshot.clone())));
        }
        let is_readable = |snapshot: &Snapshot| can_read_without(context, &snapshot.lagging);
        self.readable_index = self.snapshots.iter().rposition(is_readable).unwrap_or(0);
    }
}

/// Returns whether each replica set with nodes that are up has such a node outside `lagging`.
pub(super) fn is_held_without(context: &Context, lagging: &NodeSet) -> bool {
    context.topology.list_read_sets().all(|(_, set)| {
        let up_nodes = || set.nodes.iter().filter(|&&node| context.peers.states.is_up(node));
        up_nodes().count() == 0 || up_nodes().any(|&node| !lagging.contains(node))
    })
}

/// Returns whether a frontier is readable in which the nodes of `lagging` lag.
fn can_read_without(context: &Context, lagging: &NodeSet) -> bool {
    let (topology, states) = (&context.topology, &context.peers.states);
    topology.list_read_sets().all(|(_, set)| {
        let up_nodes = || set.nodes.iter().copied().filter(|&node| states.is_up(node));
        let is_lagging = |node| lagging.contains(node);
        let is_nearby = |node| topology.get_distance(context.node, node) < 2;
        let is_holder = |&node: &NodeId| !is_lagging(node) && !states.unconfirmed.contains(node);
        let is_awaited =
            |node| is_lagging(node) && is_nearby(node) && !states.backlogged.contains(node);
        !up_nodes().any(is_lagging)
            || up_nodes().filter(is_holder).any(is_nearby)
            || (up_nodes().filter(is_holder).count() > 1 && !up_nodes().any(is_awaited))
    })
}
