//! An immutable summary of the retained frontiers and the peers, from which queries choose their
//! cuts without a request to the state machine.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use chrono::DateTime;
use rumordb_types::{
    CommitId, ConflictRule, Cut, HybridTimestamp, Layout, NodeDescriptor, NodeId, Partition,
    RuleContext, Seals, SqlError, SqlResult, SqlState, VersionVector,
};

use super::checkpoint::Checkpointer;
use super::clocks::ClockSnapshot;
use super::completeness::CompletenessTime;
use super::context::Context;
use super::message::Gossip;
use super::node_set::NodeSet;
use super::peers::NodeStates;
use super::rejoin_tracker::PAUSE_THRESHOLD;
use super::retained::{Snapshot, is_held_without};
use super::{Bases, Topology, UnverifiedDisk};
use crate::{CutCompleteness, LayoutState, NodeState, ReadPlan};

/// A cut may omit known commits for this long without a notice: that is ordinary staleness.
const NOTICE_DELAY_MICROSECONDS: u64 = 2_000_000;

/// A notice names a node at most this long after the first of its writes that the cut lacks.
pub(super) const DETECTION_DELAY_MICROSECONDS: u64 =
    CutCompleteness::MIN_STALENESS.as_micros() as u64;

/// Queries avoid a whole region while more than one in this many of its nodes have a backlog. A scan
/// looks up its join keys in its own region, and would have to send those of the lagging replicas
/// over the links that reconciliation is using.
const RECONCILING_REGION_DIVISOR: usize = 20;

/// The errors that a missing write or DDL statement can cause.
const DISK_DEPENDENT_STATES: [SqlState; 8] = [
    SqlState::DATA_UNAVAILABLE,
    SqlState::UNDEFINED_TABLE,
    SqlState::UNDEFINED_COLUMN,
    SqlState::UNDEFINED_OBJECT,
    SqlState::DUPLICATE_TABLE,
    SqlState::DUPLICATE_COLUMN,
    SqlState::DUPLICATE_OBJECT,
    SqlState::INSUFFICIENT_PRIVILEGE,
];

/// The state of one node that the choice of a cut depends on.
#[derive(Clone, Debug)]
pub struct View {
    node: NodeId,
    topology: Arc<Topology>,
    is_recovered: bool,
    /// Whether the node stores a partition that queries read.
    is_in_query_layout: bool,
    /// The members that have confirmed the layout state.
    confirmed: NodeSet,
    states: NodeStates,
    /// The nodes that are down or silent, and may have taken writes.
    unreachable_writers: NodeSet,
    stable: (Cut, Snapshot),
    readable: (Cut, Snapshot),
    pub(super) newest: Snapshot,
    /// A frontier before the stable one, if reachable replicas can read only that.
    earlier: Option<Snapshot>,
    universal_vector: VersionVector,
    /// The commits that have been on two replicas of every partition, and so cannot become void.
    pub replicated_commits: VersionVector,
    /// The commits that have been readable and are not now, if there are any.
    pub regressed_cut: Option<Cut>,
    /// Whether the reachable replicas of some partition all lack commits that have been readable.
    pub(super) has_unavailable_commits: bool,
    /// The nodes with commits that have been readable and are not now, and those that have not
    /// reported to this boot. Their missing commits may be of any age.
    pub(super) regressed_nodes: NodeSet,
    /// The cluster time before which the readable frontier has had the writes of each node.
    pub(super) completeness_times: BTreeMap<NodeId, CompletenessTime>,
    /// Whether the replicas hold the commits that the logs of the other nodes had at this boot.
    pub(super) has_peer_commits: bool,
    seals: Seals,
    bases: Arc<Bases>,
    /// This node's commits that some partition holds on fewer than two replicas, or only in this region.
    pub unreplicated_commit_count: u64,
    /// Whether this node acknowledges commits without their copy in another region, after a timeout.
    pub lacks_remote_mirror: bool,
    pub(super) unverified_disk: Option<UnverifiedDisk>,
    freeze_time: Option<u64>,
    /// Whether this node's disk has stopped answering writes, so that its commits wait.
    pub is_disk_hung: bool,
    /// Changes whenever this node starts or ends a recovery, during which its replicas refuse reads.
    pub recovery_counter: u32,
    /// The members that keep hidden data from being destroyed (I9).
    pub purge_blockers: BTreeSet<NodeId>,
    /// The wall-clock time at which the view was built.
    build_time: u64,
    clock: ClockSnapshot,
}

impl View {
    pub(super) fn new(
        context: &Context,
        checkpointer: &Checkpointer,
        gossip: &Gossip,
        is_recovered: bool,
    ) -> Self {
        let choice = &checkpointer.visible;
        let add_cut = |snapshot: &Snapshot| (snapshot.frontier.build_cut(), snapshot.clone());
        let regressed = checkpointer.once_readable.iter().filter(|&(origin, sequence)| {
            !choice.is_settled()
                && !choice.readable.frontier.covers_commit(CommitId { origin, sequence })
        });
        let vector: VersionVector = regressed.collect();
        let regressed_snapshot =
            checkpointer.retained.find_covering_snapshot(&vector).filter(|_| !vector.is_empty());
        let earlier = choice.find_earlier_frontier(context);
        let mut unreachable_writers = context.peers.states.down.clone();
        unreachable_writers.unite(&context.peers.states.silent);
        if !unreachable_writers.is_empty() {
            unreachable_writers.subtract(&context.collect_nodes_without_writes());
        }
        Self {
            has_unavailable_commits: earlier.is_some()
                || regressed_snapshot.is_some_and(|held| !is_held_without(context, &held.lagging)),
            regressed_nodes: vector.iter().map(|(origin, _)| origin.get_node()).collect(),
            regressed_cut: (!vector.is_empty())
                .then(|| Cut { vector, ..choice.newest.frontier.build_cut() }),
            node: context.node,
            topology: context.topology.clone(),
            is_recovered,
            completeness_times: BTreeMap::new(),
            has_peer_commits: false,
            purge_blockers: BTreeSet::new(),
            unreplicated_commit_count: 0,
            lacks_remote_mirror: false,
            unverified_disk: None,
            is_in_query_layout: context.topology.query_layout.get_node(context.node).is_some(),
            confirmed: gossip.layout.confirmed.clone(),
            freeze_time: checkpointer.freeze_time,
            is_disk_hung: checkpointer.is_disk_hung,
            recovery_counter: gossip.recovery_counters.get(&context.node).copied().unwrap_or(0),
            build_time: context.unix_microseconds,
            clock: context.build_clock_snapshot(),
            states: context.peers.states.clone(),
            unreachable_writers,
            stable: add_cut(&choice.stable),
            readable: add_cut(&choice.readable),
            newest: choice.newest.clone(),
            earlier,
            universal_vector: checkpointer.universal_vector.clone(),
            replicated_commits: checkpointer.release.build_replicated_vector(),
            bases: checkpointer.bases.clone(),
            seals: choice.newest.frontier.build_seals(),
        }
    }

    /// Names this node in the notices while its queries lack any of `forgotten`: its own commits that
    /// peers have reported and its disk has lost. They may be of any age.
    pub(super) fn report_forgotten_commits(&mut self, forgotten: &VersionVector) {
        if !self.readable.1.frontier.covers(&self.seals.select_valid_commits(forgotten)) {
            self.regressed_nodes.insert(self.node);
        }
    }

    /// Returns whether the node has compared its disk with its peers and may choose cuts.
    pub fn is_ready(&self) -> bool {
        self.is_recovered && self.is_in_query_layout
    }

    /// Returns whether the node is ready, and another node may now be stopped or lose its disk.
    pub fn has_restored_redundancy(&self) -> bool {
        self.is_ready() && self.has_peer_commits
    }

    /// Returns whether the node has compared its disk with its peers, and has fetched what that had lost.
    pub fn is_recovered(&self) -> bool {
        self.is_recovered
    }

    pub(super) fn is_in_query_layout(&self) -> bool {
        self.is_in_query_layout
    }

    /// Fails with SQLSTATE 57P03 if the node takes no statements, because it joins or leaves.
    pub fn check_serving(&self) -> SqlResult<()> {
        if self.is_in_query_layout { Ok(()) } else { self.topology.check_serving(self.node) }
    }

    /// Returns the layout state that the node has adopted.
    pub fn get_layout_state(&self) -> &Arc<LayoutState> {
        &self.topology.state
    }

    /// Returns all members that are not removed, and the partitions that queries read.
    pub fn get_layout(&self) -> &Arc<Layout> {
        &self.topology.layout
    }

    /// Returns whether `node` has done its part of the phase of the layout change.
    pub fn has_confirmed_layout(&self, node: NodeId) -> bool {
        self.confirmed.contains(node)
    }

    /// Returns whether the layout change waits for `node`: for its confirmation or, if it is suspended,
    /// for a published commit that only suspended replicas of one of its partitions have.
    pub fn is_awaited(&self, node: NodeId) -> bool {
        if self.topology.state.requires_confirmation(node) {
            return !self.confirmed.contains(node);
        }
        let Topology { layout, suspended_nodes, .. } = &*self.topology;
        let is_missing = |lagging: &NodeSet| {
            let has_no_copy =
                |&other: &NodeId| lagging.contains(other) || suspended_nodes.contains(other);
            let mut partitions = layout.list_node_partitions(node);
            !lagging.contains(node)
                && partitions.any(|partition| partition.replicas.iter().all(has_no_copy))
        };
        suspended_nodes.contains(node)
            && self.newest.frontier.iter().any(|(_, entry)| is_missing(&entry.lagging))
    }

    /// Returns the time of the cluster clock at the `monotonic` time of the state machine.
    pub fn get_cluster_time(&self, monotonic: Duration) -> HybridTimestamp {
        HybridTimestamp(self.clock.clock.get_time(monotonic))
    }

    /// Returns the stable frontier.
    pub fn get_stable_cut(&self) -> &Cut {
        &self.stable.0
    }

    /// Returns whether every node is known to hold `commit`, also those that are down.
    pub fn is_on_every_node(&self, commit: CommitId) -> bool {
        self.universal_vector.contains_commit(commit)
    }

    /// Returns the cut of a query without a token.
    pub fn get_readable_cut(&self) -> &Cut {
        &self.readable.0
    }

    /// Returns the commits that every query at this node includes.
    pub(super) fn build_minimum_vector(&self) -> VersionVector {
        self.earlier.as_ref().unwrap_or(&self.stable.1).frontier.build_vector()
    }

    /// Returns whether `node` is up, and has finished reconciling after its last outage.
    pub fn is_reconciled(&self, node: NodeId) -> bool {
        self.states.is_up(node)
            && !(self.states.returning.contains(node) && self.states.once_down.contains(node))
    }

    /// Returns the bases with which cuts travel.
    pub fn get_bases(&self) -> &Bases {
        &self.bases
    }

    /// Returns the ends of the origins whose logs were lost.
    pub fn get_seals(&self) -> &Seals {
        &self.seals
    }

    /// Removes the void commits from `token`, and fails if there were any: no cut includes them (I5).
    pub fn check_token(&self, token: &mut Cut) -> SqlResult<()> {
        let Some(commit) = self.seals.remove_void_commits(&mut token.vector) else { return Ok(()) };
        let node = self.topology.get_node_name(commit.origin.get_node());
        let message = format!(
            "this session depends on commit {commit}, which was lost with the disk of node {node}"
        );
        Err(SqlError::new(SqlState::DATA_UNAVAILABLE, message).with_hint(
            "The rows that survived are in system.conflicts. Later queries omit the lost commits.",
        ))
    }

    /// Returns the state of `node`.
    pub fn get_node_state(&self, node: NodeId) -> NodeState {
        if self.states.down.contains(node) || self.states.removed.contains(node) {
            NodeState::Down
        } else if self.states.recovering.contains(node)
            || self.topology.query_layout.get_node(node).is_none()
        {
            NodeState::Recovering
        } else {
            NodeState::Up
        }
    }

    /// Returns `token` joined with the newest readable frontier (I5), without void commits. Equally
    /// good replicas keep the layout's order, which balances a scan.
    pub fn choose_cut(&self, token: &Cut, unix_microseconds: u64) -> ReadPlan {
        let plan = self.build_plan(token, &self.readable, |_| 0);
        let mut notices = self.build_notices(unix_microseconds);
        if let Some(time) = self.freeze_time {
            let (time, node) = (format_time(Some(time)), self.topology.get_node_name(self.node));
            let nodes = self.topology.layout.nodes.iter();
            let regions: BTreeSet<_> = nodes.map(|node| &node.region).collect();
            notices.extend(regions.into_iter().map(|region| {
                format!(
                    "the result may lack writes made in region {region} since {time}: node {node} \
                     cannot write its disk"
                )
            }));
        }
        notices.extend(self.build_disk_notice());
        let complete_until = self.find_complete_time(unix_microseconds);
        let completeness = CutCompleteness { complete_until, choice_time: unix_microseconds };
        ReadPlan { notices, completeness, ..plan }
    }

    /// Returns a time of this node's wall clock before which the readable frontier has all writes. It
    /// subtracts durations of the cluster clock, so the wall clocks of other nodes do not matter.
    fn find_complete_time(&self, unix_microseconds: u64) -> Option<u64> {
        let time = self.freeze_time.unwrap_or(u64::MAX).min(self.build_time).min(unix_microseconds);
        let mut complete_time = time.saturating_sub(DETECTION_DELAY_MICROSECONDS);
        let nodes = self.collect_incomplete_nodes(unix_microseconds);
        let members = self.topology.state.members.keys().copied();
        let outage_starts =
            members.filter(|&node| nodes.contains(node)).map(|node| self.find_outage_start(node));
        let disk_start = (self.unverified_disk.iter())
            .map(|disk| disk.last_commit_time.0.saturating_sub(DETECTION_DELAY_MICROSECONDS));
        if let Some(start) = outage_starts.chain(disk_start).min() {
            // Without a record of the cluster clock, this node cannot measure an age.
            self.clock.convert_to_wall_time(self.node, start).filter(|_| start > 0)?;
            complete_time = complete_time
                .min(self.build_time.checked_sub(self.clock.time.saturating_sub(start))?);
        }
        Some(complete_time)
    }

    /// Returns a value that stays the same during one outage of `node`, or `None` unless that is down.
    pub fn find_outage_id(&self, node: NodeId) -> Option<u64> {
        let time = self.completeness_times.get(&node).map_or(0, |time| time.timestamp);
        self.states.down.contains(node).then_some(time)
    }

    /// Returns the age of the frontier of [`Self::choose_earlier_cut`], if there is one.
    pub(super) fn measure_earlier_frontier_age(&self) -> Option<Duration> {
        let time = self.earlier.as_ref()?.superseded_time?;
        Some(Duration::from_micros(self.build_time.saturating_sub(time)))
    }

    /// Does what [`Self::choose_cut`] does with a frontier before the stable one, if reachable replicas can read only that.
    /// So `token` must have all writes of its client, also the stable ones.
    pub fn choose_earlier_cut(&self, token: &Cut, unix_microseconds: u64) -> Option<ReadPlan> {
        let earlier = self.earlier.clone().filter(|_| self.is_ready())?;
        let mut view = self.clone();
        for (origin, sequence) in self.readable.0.vector.iter() {
            if !earlier.frontier.covers_commit(CommitId { origin, sequence }) {
                view.regressed_nodes.insert(origin.get_node());
            }
        }
        view.readable = (earlier.frontier.build_cut(), earlier);
        Some(view.choose_cut(token, unix_microseconds))
    }

    /// Returns whether every member has answered since this node started.
    pub fn is_disk_verified(&self) -> bool {
        self.unverified_disk.is_none()
    }

    /// Returns why the catalog of this node may lack DDL of any age, if it may.
    pub fn describe_outdated_catalog(&self) -> Option<String> {
        match &self.unverified_disk {
            Some(disk) if disk.is_isolated => Some(disk.description.clone()),
            _ if self.states.recovering.contains(self.node) => {
                let node = self.topology.get_node_name(self.node);
                Some(format!("node {node} is recovering from an old or empty disk"))
            }
            _ if self.topology.is_resuming(self.node) => {
                let node = self.topology.get_node_name(self.node);
                Some(format!("node {node} is returning from a suspension"))
            }
            _ => None,
        }
    }

    /// Extends the message of `error` if an old disk can cause it, and this node's may be one.
    pub fn qualify_error(&self, mut error: SqlError) -> SqlError {
        if let Some(disk) = &self.unverified_disk
            && DISK_DEPENDENT_STATES.contains(&error.state)
        {
            error.message = format!("{} ({})", error.message, disk.description);
        }
        error
    }

    /// An old disk lacks the writes that this node has taken after the last one on it.
    fn build_disk_notice(&self) -> Option<String> {
        let UnverifiedDisk { description, last_commit_time, .. } = self.unverified_disk.as_ref()?;
        let region = &self.topology.state.members.get(&self.node)?.descriptor.region;
        let time = format_time(self.clock.convert_to_wall_time(self.node, last_commit_time.0));
        Some(format!(
            "the result may lack writes made in region {region} since {time}: {description}"
        ))
    }

    /// Returns `token` joined with the stable frontier, and the nearest replicas first.
    /// The plan has no replicas until the node has recovered. A leaving node keeps them for the
    /// statements that it has begun.
    pub fn choose_stable_cut(&self, token: &Cut) -> ReadPlan {
        let get_distance = |node| self.topology.get_distance(self.node, node);
        let mut plan = self.build_plan(token, &self.stable, get_distance);
        plan.replicas.iter_mut().filter(|_| !self.is_recovered).for_each(Vec::clear);
        plan.notices.extend(self.build_disk_notice());
        plan
    }

    fn build_plan(
        &self,
        token: &Cut,
        (frontier_cut, snapshot): &(Cut, Snapshot),
        get_distance: impl Fn(NodeId) -> u8,
    ) -> ReadPlan {
        let list_replicas = |partition: &Partition| {
            let mut nodes = partition.replicas.clone();
            nodes.retain(|&node| self.states.is_up(node));
            nodes.sort_by_key(|&node| {
                let is_suspected = self.states.suspected.contains(node);
                (snapshot.lagging.contains(node), is_suspected, get_distance(node))
            });
            nodes
        };
        let mut cut = frontier_cut.clone();
        cut.join(token);
        self.seals.remove_void_commits(&mut cut.vector);
        let replicas = self.topology.layout.partitions.iter().map(list_replicas).collect();
        let avoided_nodes = self.list_avoided_nodes(snapshot);
        ReadPlan {
            cut,
            layout: self.topology.query_layout.clone(),
            replicas,
            avoided_nodes,
            ..ReadPlan::default()
        }
    }

    /// Returns the conflict rule of a new commit, which names the nodes whose writes are late here.
    pub(super) fn build_conflict_rule(&self, unix_microseconds: u64) -> ConflictRule {
        let times = self.list_completeness_times(unix_microseconds);
        let late_since = HybridTimestamp(times.values().copied().min().unwrap_or(0));
        RuleContext { read_cut: None, late_nodes: times.into_keys().collect(), late_since }.into()
    }

    /// Returns the last readable commit of each origin, if `rule` counts it as late. Its `late_since` is that
    /// of the node with the longest outage, or after a restart of the node with the oldest last commit.
    pub(super) fn list_readable_commits(&self, rule: &ConflictRule) -> VersionVector {
        let Some(context) = rule.get_context() else { return VersionVector::default() };
        let frontier = &self.readable.1.frontier;
        let entries = context.late_nodes.iter().flat_map(|&node| frontier.list_node_entries(node));
        (entries.filter(|(_, entry)| entry.timestamp >= context.late_since))
            .map(|(origin, entry)| (*origin, entry.sequence))
            .collect()
    }

    /// Returns the nodes that get only those tasks of a query at `snapshot` that no other can run.
    fn list_avoided_nodes(&self, snapshot: &Snapshot) -> BTreeSet<NodeId> {
        // A brief lag costs less than a second task on another replica.
        let has_backlog =
            |node| snapshot.lagging.contains(node) && self.states.backlogged.contains(node);
        let mut region_counts = BTreeMap::<_, (usize, usize)>::new();
        for node in self.topology.list_nodes().filter(|_| !snapshot.lagging.is_empty()) {
            let (node_count, backlog_count) =
                region_counts.entry(self.topology.get_region(node)).or_default();
            *node_count += 1;
            *backlog_count += usize::from(has_backlog(node) && self.states.is_up(node));
        }
        region_counts.retain(|_, (node_count, backlog_count)| {
            *backlog_count > node_count.div_ceil(RECONCILING_REGION_DIVISOR)
        });
        let is_avoided = |&node: &NodeId| {
            self.states.suspected.contains(node)
                || has_backlog(node)
                || (node == self.node && (self.is_disk_hung || self.freeze_time.is_some()))
                || region_counts.contains_key(&self.topology.get_region(node))
        };
        let mut avoided_nodes: BTreeSet<_> =
            self.topology.list_nodes().filter(is_avoided).collect();
        // The last replicas that hold the cut must stay preferable to those with a backlog.
        for (_, set) in self.topology.list_read_sets().filter(|_| !region_counts.is_empty()) {
            if set
                .nodes
                .iter()
                .all(|node| avoided_nodes.contains(node) || !self.states.is_up(*node))
            {
                let is_usable = |node: &&NodeId| {
                    !has_backlog(**node) && !self.states.suspected.contains(**node)
                };
                set.nodes.iter().filter(is_usable).for_each(|node| _ = avoided_nodes.remove(node));
            }
        }
        avoided_nodes
    }

    /// Returns all commits that this node knows to be published.
    pub fn build_newest_cut(&self) -> Cut {
        self.newest.frontier.build_cut()
    }

    /// Returns whether `node` is up and lacks a published commit, so that the stable frontier may wait for it.
    pub(super) fn delays_stable_frontier(&self, node: NodeId) -> bool {
        self.states.is_up(node) && self.newest.lagging.contains(node)
    }

    /// Counts the members, except the joining ones that are down. Those may never have started.
    pub fn count_voting_nodes(&self) -> usize {
        let is_absent =
            |&node: &NodeId| self.states.down.contains(node) && self.topology.is_joining(node);
        self.topology.list_nodes().filter(|node| !is_absent(node)).count()
    }

    /// Returns whether `node` is up, and holds the stable frontier.
    pub fn holds_stable_cut(&self, node: NodeId) -> bool {
        self.states.is_up(node) && !self.stable.1.lagging.contains(node)
    }

    /// Returns whether `node` lacks a published commit, and has lagged for seconds or since an outage.
    pub fn is_outdated(&self, node: NodeId) -> bool {
        self.newest.lagging.contains(node)
            && (self.states.backlogged.contains(node) || self.states.returning.contains(node))
    }

    /// Returns whether the replicas of this node have lagged for seconds, or since an outage.
    pub fn has_backlog(&self) -> bool {
        self.states.backlogged.contains(self.node)
    }

    /// Returns whether `node` is up, and lags behind no published commit.
    pub(crate) fn is_in_sync(&self, node: NodeId) -> bool {
        self.states.is_up(node) && !self.newest.lagging.contains(node)
    }

    /// Maps each node whose writes a query may lack to the cluster time before which it has them.
    pub(crate) fn list_completeness_times(&self, unix_microseconds: u64) -> BTreeMap<NodeId, u64> {
        let nodes = self.collect_incomplete_nodes(unix_microseconds);
        self.topology
            .list_nodes()
            .filter(|&node| nodes.contains(node))
            .map(|node| (node, self.find_completeness_time(node)))
            .collect()
    }

    /// Returns the nodes whose overdue writes a query may lack.
    pub(super) fn collect_incomplete_nodes(&self, unix_microseconds: u64) -> NodeSet {
        if !self.is_recovered || self.freeze_time.is_some() {
            return self.topology.list_nodes().collect();
        }
        self.list_late_nodes(unix_microseconds)
    }

    /// Returns the nodes that are stalled, unreachable or returning, or whose commits the readable cut omits.
    fn list_late_nodes(&self, unix_microseconds: u64) -> NodeSet {
        let (cut, snapshot) = &self.readable;
        let is_overdue = |time: u64| unix_microseconds.abs_diff(time) > NOTICE_DELAY_MICROSECONDS;
        let has_omissions = snapshot.superseded_time.is_some_and(is_overdue);
        let stalled_nodes = self.states.stall_starts.keys().copied();
        let mut late_nodes: NodeSet =
            stalled_nodes.filter(|&node| !self.states.removed.contains(node)).collect();
        self.topology.recently_removed_nodes.iter().for_each(|&node| late_nodes.insert(node));
        late_nodes.unite(&self.states.returning);
        late_nodes.unite(&self.unreachable_writers);
        late_nodes.unite(&self.regressed_nodes);
        // After a pause, a query may run before the state machine does.
        if unix_microseconds.saturating_sub(self.build_time) > PAUSE_THRESHOLD.as_micros() as u64 {
            late_nodes.unite(&self.topology.list_nodes().collect());
        }
        if !has_omissions {
            return late_nodes;
        }
        let omitted = self
            .newest
            .frontier
            .iter()
            .filter(|(origin, entry)| cut.vector.get_sequence(*origin) < entry.sequence);
        omitted.for_each(|(origin, _)| late_nodes.insert(origin.get_node()));
        late_nodes
    }

    /// Returns one notice for each region with unreachable nodes, or with omitted commits.
    fn build_notices(&self, unix_microseconds: u64) -> Vec<String> {
        let late_nodes = self.list_late_nodes(unix_microseconds);
        if late_nodes.is_empty() {
            return Vec::new();
        }
        let mut regions = BTreeMap::<_, Vec<&NodeDescriptor>>::new();
        for node in self.topology.state.members.values().map(|member| &member.descriptor) {
            if self.unreachable_writers.contains(node.id)
                || self.topology.recently_removed_nodes.contains(&node.id)
            {
                regions.entry((&node.region, "unreachable")).or_default().push(node);
            } else if late_nodes.contains(node.id) {
                regions.entry((&node.region, "still reconciling")).or_default().push(node);
            }
        }
        // The disk may be older than the addition of a node that the configuration marks as removed.
        if self.unverified_disk.as_ref().is_some_and(|disk| disk.is_isolated) {
            let members = self.topology.state.members.values().map(|member| &member.descriptor);
            let is_in_new_region = |node: &&NodeDescriptor| {
                self.topology.layout.nodes.iter().all(|known| known.region != node.region)
            };
            for node in members.filter(is_in_new_region) {
                regions.entry((&node.region, "unreachable")).or_insert_with(|| vec![node]);
            }
        }
        let build_notice = |((region, cause), nodes): (_, Vec<&NodeDescriptor>)| {
            let find_wall_time = |node: &&NodeDescriptor| {
                self.clock.convert_to_wall_time(node.id, self.find_outage_start(node.id))
            };
            let time = format_time(nodes.iter().map(find_wall_time).min().flatten());
            let names = match nodes.as_slice() {
                [node] => format!("node {} is", node.name),
                _ => format!("{} of its nodes are", nodes.len()),
            };
            format!(
                "the result may lack writes made in region {region} since {time}: {names} {cause}"
            )
        };
        regions.into_iter().map(build_notice).collect()
    }

    /// Returns the moment of [`Self::find_completeness_time`] for notices and lags, which compare it with no timestamp.
    pub(crate) fn find_outage_start(&self, node: NodeId) -> u64 {
        let known_time =
            self.completeness_times.get(&node).filter(|_| !self.regressed_nodes.contains(node));
        known_time.map_or_else(|| self.find_completeness_time(node), |time| time.clock_time)
    }

    /// Returns a cluster time before which the readable frontier has the writes of `node`.
    pub(super) fn find_completeness_time(&self, node: NodeId) -> u64 {
        let known_time = self.completeness_times.get(&node).map(|time| time.timestamp);
        known_time.filter(|_| !self.regressed_nodes.contains(node)).unwrap_or_else(|| {
            // A commit of another origin of the node can precede the last one and be published later.
            let last_commit_time = self.readable.1.frontier.find_last_timestamp(node).0;
            let stall_start = self.states.stall_starts.get(&node).copied().unwrap_or(u64::MAX);
            let gap_start = self.find_gap_start(node, last_commit_time).unwrap_or(u64::MAX);
            let time = last_commit_time.min(stall_start).min(gap_start).min(self.clock.time);
            time.saturating_sub(DETECTION_DELAY_MICROSECONDS).min(known_time.unwrap_or(u64::MAX))
        })
    }

    /// Returns a time before the unreadable commits of those origins of `node` that end well before
    /// `last_commit_time`. A partial frontier omits such origins, and no stall reports them after a restart.
    fn find_gap_start(&self, node: NodeId, last_commit_time: u64) -> Option<u64> {
        let readable = &self.readable.1.frontier;
        let end_time = last_commit_time.saturating_sub(NOTICE_DELAY_MICROSECONDS);
        (self.newest.frontier.list_node_entries(node))
            .filter(|(_, entry)| entry.timestamp.0 < end_time)
            .filter(|(origin, entry)| readable.get_sequence(*origin) < entry.sequence)
            .map(|(origin, _)| readable.get_entry(*origin).map_or(0, |entry| entry.timestamp.0))
            .min()
    }
}

fn format_time(unix_microseconds: Option<u64>) -> String {
    let Some(unix_microseconds) = unix_microseconds else { return "an unknown time".to_string() };
    let time = DateTime::from_timestamp_micros(unix_microseconds as i64).unwrap_or_default();
    time.format("%Y-%m-%d %H:%M:%S UTC").to_string()
}
