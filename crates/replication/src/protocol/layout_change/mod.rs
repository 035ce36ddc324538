//! Takes a node through the phases of a layout change.
//!
//! A node adopts a layout state only once that is durable. It *confirms* the phase when its own part
//! is done. The confirmations spread with the frontier, and whoever has those of all members enters
//! the next phase. So no two nodes are more than one phase apart, and each writes to the layout that
//! any other reads. A node with an old disk is further behind: frontiers pass between it and the
//! others only after it has adopted their state.
//!
//! No phase waits for a suspended member (`suspension`), as long as the others are a majority. Such a
//! member can therefore write to the old layout alone in any phase, and its frontiers then count as
//! listing the new replicas as lagging.
//!
//! | phase | a node confirms it when |
//! | --- | --- |
//! | copying | its replicas of the target hold a recent frontier |
//! | duplicating | it has adopted the phase, and so pushes to both layouts |
//! | synchronizing | those hold the frontier that came with all confirmations of duplicating |
//! | switching | its queries of the old layout have ended, and the commits of leaving nodes are published |
//! | dropping | its old replicas are dropped, its void commits are replicated (`handover`), and its queries include those commits |
//!
//! A recovering node confirms switching once it has refilled its new replicas. It confirms the earlier
//! phases only if no node can refill its old ones.
//!
//! A leaving node declares itself drained. It is reported as removed, and so may be erased, only once
//! two serving nodes have stored that role (I8).
//!
//! The phases keep queries available. No commit depends on them for its survival: a replica is
//! dropped only by a handover.

mod adoption;
mod handover;
mod removal_check;
mod suspension;

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use rand::seq::IteratorRandom;
use rumordb_types::{
    CommitId, Layout, NodeId, PartitionId, SqlError, SqlResult, SqlState, VersionVector,
};
use serde::{Deserialize, Serialize};

pub(super) use self::handover::{Handover, Handovers};
use self::removal_check::RemovalCheck;
pub(super) use self::suspension::Suspender;
use super::context::Context;
use super::node_set::NodeSet;
use super::topology::LayoutVersions;
use super::{Action, Message, Protocol, RequestId, Response, Topology};
use crate::layout_state::LayoutRank;
use crate::{LayoutPhase, LayoutRequest, LayoutState, MemberRole};

/// The shortest time between two exchanges of the state with one node.
const EXCHANGE_INTERVAL: Duration = Duration::from_millis(200);

const ANNOUNCEMENT_INTERVAL: Duration = Duration::from_secs(1);

/// Copying ends when the replicas are at most this far behind the frontier.
const MAX_COPY_LAG: Duration = Duration::from_secs(5);

/// How long switching waits for the commits of a dead node while a member is suspended. Those that remain
/// need a commit of that member, or its inventory for a seal. They stay in the logs of their mirrors.
const DEAD_ORIGIN_TIMEOUT: Duration = Duration::from_secs(15);

/// How often a node checks whether its queries of the old layout have ended.
const QUERY_POLL_INTERVAL: Duration = Duration::from_millis(250);

/// What gossip says about its sender's layout state.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct LayoutProgress {
    pub digest: u64,
    rank: LayoutRank,
    pub versions: LayoutVersions,
    /// The members that have confirmed the state with `digest`.
    pub confirmed: NodeSet,
}

impl LayoutProgress {
    pub fn new(topology: &Topology) -> Self {
        let (digest, rank, versions) =
            (topology.digest, topology.state.get_rank(), topology.versions);
        Self { digest, rank, versions, confirmed: NodeSet::default() }
    }

    /// Returns whether the sender has a later layout or phase than `topology`.
    pub fn is_later_than(&self, topology: &Topology) -> bool {
        self.rank > topology.state.get_rank()
    }
}

pub(super) struct LayoutChange {
    /// The newest state that this node knows, until it is adopted.
    pending: Option<Arc<LayoutState>>,
    /// The requests that wait until `pending` is durable.
    requests: Vec<RequestId>,
    removal_checks: Vec<RemovalCheck>,
    is_storing: bool,
    retry_time: Duration,
    /// Whether the adopted state leaves no member anything to do.
    is_settled: bool,
    /// Whether the members of the adopted state call for another target.
    needs_new_target: bool,
    /// The frontier that this node must have before it confirms the phase, and when it was taken.
    goal: Option<(VersionVector, Duration)>,
    /// The layouts of the queries that started under earlier states.
    query_layouts: Vec<Weak<Layout>>,
    /// When the state, or else the gossip that asks for one, may next be sent to each node.
    exchange_times: BTreeMap<(NodeId, bool), Duration>,
    /// When this node next tells a member that it is removed.
    announcement_time: Duration,
}

impl LayoutChange {
    pub fn new(topology: &Topology) -> Self {
        Self {
            pending: None,
            requests: Vec::new(),
            removal_checks: Vec::new(),
            is_storing: false,
            retry_time: Duration::ZERO,
            is_settled: topology.state.is_settled(),
            needs_new_target: topology.state.needs_new_target(),
            goal: None,
            query_layouts: Vec::new(),
            exchange_times: BTreeMap::new(),
            announcement_time: Duration::ZERO,
        }
    }
}

impl Protocol {
    fn get_newest_state(&self) -> &Arc<LayoutState> {
        self.layout_change.pending.as_ref().unwrap_or(&self.context.topology.state)
    }

    fn update_state(&mut self, update: impl FnOnce(&mut LayoutState)) {
        let mut state = LayoutState::clone(self.get_newest_state());
        update(&mut state);
        state.resume_node(self.context.node);
        if state != **self.get_newest_state() {
            self.layout_change.pending = Some(Arc::new(state));
        }
    }

    pub(super) fn handle_layout_request(&mut self, id: RequestId, request: LayoutRequest) {
        let lagging = self.gossiper.get_frontier().collect_lagging_nodes();
        match self.apply_layout_request(request.clone(), lagging) {
            Err(_) if matches!(request, LayoutRequest::RemoveDeadNodes(_)) => {
                self.start_removal_check(id, request)
            }
            result => self.finish_layout_request(id, result),
        }
    }

    /// Returns the state after `request`, if the replicas of `lagging` lack commits that must survive.
    fn apply_layout_request(
        &self,
        request: LayoutRequest,
        mut lagging: NodeSet,
    ) -> SqlResult<LayoutState> {
        let (state, peers) = (LayoutState::clone(self.get_newest_state()), &self.context.peers);
        lagging.intersect(&peers.states.backlogged);
        let is_incomplete = |node| peers.states.recovering.contains(node) || lagging.contains(node);
        state.apply_request(request, |node| peers.is_down(node), is_incomplete)
    }

    fn finish_layout_request(&mut self, id: RequestId, result: SqlResult<LayoutState>) {
        match result {
            Ok(changed) => {
                self.update_state(|state| *state = changed);
                self.layout_change.requests.push(id);
            }
            Err(error) => self.context.send_response(id, Err(error)),
        }
    }

    /// Handles a message about the layout. Returns any other, unless a removed node has sent it or
    /// its frontier refers to other layouts.
    pub(super) fn handle_layout_message(
        &mut self,
        sender: NodeId,
        message: Message,
    ) -> Option<Message> {
        if self.context.peers.states.removed.contains(sender) {
            self.exchange_state(sender, true);
            return None;
        }
        let topology = &self.context.topology;
        let other = message.get_gossip().map(|gossip| &gossip.layout);
        if let Some(other) = other.filter(|other| other.digest != topology.digest) {
            // These replies have lagging nodes outside their frontiers. Their requests are repeated.
            let omits_replicas = topology.find_unwritten_nodes(other.versions).is_some()
                && matches!(message, Message::ChainReply { .. } | Message::DeferralReply { .. });
            let is_compatible = topology.versions.is_compatible(other.versions) && !omits_replicas;
            self.exchange_state(sender, topology.state.get_rank() >= other.rank);
            if !is_compatible {
                return None;
            }
        } else if other.is_some() && sender != self.context.node {
            self.remove_drained_nodes(sender);
        }
        match message {
            Message::Layout { state, gossip } => {
                self.update_state(|own| own.merge(&state));

                if self.context.topology.versions.is_compatible(gossip.layout.versions) {
                    self.gossiper.merge_state(&mut self.context, sender, &gossip);
                }
            }
            Message::HandoverRequest(handover) => self.answer_handover(sender, handover),
            Message::HandoverReply(handover) => self.handovers.handle_reply(sender, &handover),
            other => return Some(other),
        }
        None
    }

    /// Raises the drained members of the adopted state to removed, if both this node and `peer`
    /// are serving. `peer` has stored the same state.
    fn remove_drained_nodes(&mut self, peer: NodeId) {
        if self.layout_change.is_settled {
            return;
        }
        let topology = self.context.topology.clone();
        let is_serving = |node| topology.query_layout.get_node(node).is_some();
        if is_serving(self.context.node) && is_serving(peer) {
            for node in topology.state.list_drained_nodes() {
                self.update_state(|state| state.raise_role(node, MemberRole::Removed));
            }
        }
    }

    /// Sends the state to `node` if `is_newer`, or else the gossip that makes `node` send its own.
    fn exchange_state(&mut self, node: NodeId, is_newer: bool) {
        let time = self.layout_change.exchange_times.entry((node, is_newer)).or_default();
        if *time <= self.context.now {
            *time = self.context.now + EXCHANGE_INTERVAL;
            let (state, gossip) =
                (self.context.topology.state.clone(), self.gossiper.get_state().clone());
            let message =
                if is_newer { Message::Layout { state, gossip } } else { Message::Gossip(gossip) };
            self.context.send_control_message(node, message);
        }
    }

    /// Keeps a removed node from acknowledging commits that no other node accepts. It sends only its
    /// log and its state, the latter repeatedly: the member that knows of its removal may itself leave.
    pub(super) fn restrict_removed_node(&mut self) {
        let node = self.context.node;
        if self.context.topology.digest == 0 && self.layout_change.pending.is_none()
            || !self.get_newest_state().is_removed(node)
        {
            return;
        }
        if self.context.is_due(self.layout_change.announcement_time)
            && self.layout_change.pending.is_none()
        {
            self.layout_change.announcement_time = self.context.start_timer(ANNOUNCEMENT_INTERVAL);
            let member = self.context.peers.list_live_neighbors().choose(&mut self.context.random);
            member.into_iter().for_each(|member| self.exchange_state(member, true));
        }
        let topology = &self.context.topology;
        self.context.actions.retain_mut(|action| {
            if let Action::Respond(_, result @ Ok(Response::Committed(_))) = action {
                // A mirror that did not know of the removal may have the commit.
                let refusal = topology.build_refusal(node, MemberRole::Removed);
                *result =
                    Err(SqlError { state: SqlState::STATEMENT_COMPLETION_UNKNOWN, ..refusal });
            }
            !matches!(action, Action::Send(_, _, message) if !message.is_allowed_after_removal())
        });
    }

    pub(super) fn advance_layout(&mut self) {
        // The only serving node has no peer that could store a second copy of the state.
        if self.context.topology.query_layout.nodes.len() == 1 {
            self.remove_drained_nodes(self.context.node);
        }
        self.advance_suspensions();
        self.advance_removal_checks();
        let change = &self.layout_change;
        // After a split, only another old replica can refill an old replica. If there is none, the
        // recovery ends only once the old layout is dropped.
        let is_switching = self.context.topology.state.phase == LayoutPhase::Switching;
        let has_orphaned_replica =
            || self.replicas.list_partitions().any(|id| is_orphaned(&self.context, id));
        let can_advance = self.recovery.is_ready()
            || (self.recovery.is_recovering() && (is_switching || has_orphaned_replica()));
        if !change.is_settled && change.pending.is_none() && can_advance {
            self.advance_phase();
        }
        self.store_layout();
    }

    fn advance_phase(&mut self) {
        let (node, topology) = (self.context.node, self.context.topology.clone());
        if topology.state.is_removed(node) {
            return;
        } else if self.is_drained() {
            return self.update_state(|state| state.raise_role(node, MemberRole::Drained));
        } else if self.layout_change.needs_new_target {
            // The attempt of a minority would override the later phase of the majority at the heal.
            if topology.state.has_majority(|node| !self.context.peers.is_down(node)) {
                self.update_state(LayoutState::choose_new_target);
            }
            return;
        }
        if !self.gossiper.get_state().layout.confirmed.contains(node) && self.is_phase_complete() {
            self.gossiper.confirm_layout(node);
        }
        let confirmed = &self.gossiper.get_state().layout.confirmed;
        let is_awaited =
            |node| !confirmed.contains(node) && topology.state.requires_confirmation(node);
        if !topology.list_nodes().any(is_awaited)
            && topology.state.has_majority(|node| confirmed.contains(node))
        {
            self.update_state(LayoutState::advance_phase);
        }
    }

    fn is_phase_complete(&mut self) -> bool {
        let (context, frontier) = (&mut self.context, self.gossiper.get_frontier());
        let change = &mut self.layout_change;
        let (goal, goal_time) =
            change.goal.get_or_insert_with(|| (frontier.build_vector(), context.now));
        self.view.get_seals().remove_void_commits(goal);
        let is_held = |goal: &_| {
            self.replicas
                .list_vectors()
                .all(|(id, vector)| vector.covers(goal) || !is_in_target(context, id))
        };
        match context.topology.state.phase {
            LayoutPhase::Stable => false,
            LayoutPhase::Copying => {
                if is_held(goal) && *goal_time + MAX_COPY_LAG < context.now {
                    (*goal, *goal_time) = (frontier.build_vector(), context.now);
                }
                is_held(goal)
            }
            LayoutPhase::Duplicating => true,
            LayoutPhase::Synchronizing => is_held(goal),
            LayoutPhase::Switching => {
                context.start_timer(QUERY_POLL_INTERVAL);
                let mut query_layouts = change.query_layouts.iter().filter_map(Weak::upgrade);
                query_layouts.all(|layout| layout.version == context.topology.layout.version)
                    && (self.recovery.is_ready()
                        || self.replicas.build_read_vector(context, frontier).covers(goal))
                    && self.has_published_departing_origins()
            }
            LayoutPhase::Dropping => {
                self.handovers.is_finished(context)
                    && self.checkpointer.visible.readable.frontier.covers(goal)
                    && self.handovers.replicate_void_commits(context, &self.replicas, frontier)
            }
        }
    }

    /// Returns whether the commits are published that this node holds of nodes which take no more.
    fn has_published_departing_origins(&self) -> bool {
        let Context { topology, now, .. } = &self.context;
        let is_serving = |node| topology.check_serving(node).is_ok();
        let goal_time = self.layout_change.goal.as_ref().map_or(*now, |(_, time)| *time);
        let is_overdue =
            !topology.suspended_nodes.is_empty() && *now >= goal_time + DEAD_ORIGIN_TIMEOUT;
        // The commits of a suspended node can follow some that only its disk has.
        let is_departing = |node| {
            !(is_serving(node)
                || topology.state.is_suspended(node)
                || (is_overdue && topology.state.is_dead(node)))
        };
        let departing = self.holders.iter().filter(|(origin, _)| is_departing(origin.get_node()));
        let mut ends =
            departing.map(|(&origin, holder)| CommitId { origin, sequence: holder.held.get_end() });
        (is_serving(self.context.node) || self.writers.iter().all(|writer| writer.is_idle()))
            && ends.all(|end| end.sequence == 0 || self.gossiper.get_frontier().covers_commit(end))
    }

    /// Returns whether this node is draining, and has no replica and no unreleased commit left (I8).
    fn is_drained(&self) -> bool {
        let is_released = |(&origin, holder): (_, &super::OriginPublisher)| {
            let is_void =
                |from| self.view.get_seals().is_void(CommitId { origin, sequence: from + 1 });
            holder.held.get_start().is_none_or(is_void)
        };
        self.has_left_layout()
            && self.recovery.is_ready()
            && self.context.topology.state.phase != LayoutPhase::Dropping
            && self.handovers.is_empty()
            && self.mirror_queue_weights == [0; 2]
            && self.writers.iter().all(|writer| writer.is_idle())
            && self.holders.iter().all(is_released)
    }

    /// Returns whether this node is being removed and is in no layout. It then is no mirror.
    pub(super) fn has_left_layout(&self) -> bool {
        let (state, node) = (&self.context.topology.state, self.context.node);
        state.list_layouts().all(|layout| layout.get_node(node).is_none())
            && state.get_role(node) > Some(MemberRole::Active)
    }
}

/// Returns whether the target assigns `partition` to this node.
fn is_in_target(context: &Context, partition: PartitionId) -> bool {
    let target = context.topology.state.target.as_ref();
    let found = target.and_then(|target| target.get_partition(partition));
    found.is_some_and(|found| found.replicas.contains(&context.node))
}

/// Returns whether this node is recovering, and only the parts into which the target splits its
/// replica of `partition` exist elsewhere. Those cannot refill it.
fn is_orphaned(context: &Context, partition: PartitionId) -> bool {
    let Context { node, topology, peers, .. } = context;
    peers.states.recovering.contains(*node)
        && topology
            .state
            .target
            .as_ref()
            .is_some_and(|target| target.get_partition(partition).is_none())
        && topology
            .list_sources(*node, partition)
            .iter()
            .all(|&other| topology.state.is_removed(other))
}
