//! Publishes the commits of a client without a token that could not learn of its earlier writes.
//!
//! A commit whose client has a silent writer (`clients`) is acknowledged as any other, but it is
//! *deferred*: its log record says so, and no holder publishes it or the rest of its origin alone.
//! The client may have deferred commits on both sides of a partition, in an order that no node knows.
//! So a holder publishes all of them in one step, in a *round*:
//!
//! 1. It looks the client up until no writer is silent. The answer has every write that was
//!    acknowledged before the lookup began. It is added to the round's cut, which is causally closed.
//! 2. It asks the holders of the cut's unpublished commits what they have pushed and deferred.
//! 3. If the cut has a deferred commit that was unknown when its client's lookup began, step 1 repeats.
//! 4. Once all those commits are pushed, it publishes the cut.
//!
//! The catalog shows DDL before its publication, and other clients' writes then depend on it. So DDL is
//! never deferred and depends on no deferred commit: its session refuses it, and `origins` keeps it apart.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rumordb_types::{ClientId, CommitId, HybridTimestamp, NodeId, OriginId, VersionVector};
use serde::{Deserialize, Serialize};

use super::context::{Context, INTERNAL_REQUEST, compute_backoff, compute_repetition_interval};
use super::frontier::Frontier;
use super::message::Gossip;
use super::node_set::NodeSet;
use super::{Access, Message, Protocol};
use crate::ClientToken;

const REQUEST_INTERVAL: Duration = Duration::from_millis(250);
/// That interval doubles after each repetition but the first, up to this many times.
const MAX_BACKOFF_EXPONENT: u32 = 3;
/// The rounds of a node take turns in asking all nodes, unless those are at most this many.
const MAX_UNLIMITED_NODE_COUNT: usize = 12;
/// The time from a complete lookup to the next step. It limits the rate of lookups while another node
/// keeps deferring commits.
const STEP_DELAY: Duration = Duration::from_millis(50);

/// What one node holds of the commits of one origin in the cut of a round.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HeldCommits {
    /// The ranges `(from, to]` in its log.
    pub(super) ranges: Vec<(u64, u64)>,
    /// The last deferred sequence of each client.
    pub(super) deferred_sequences: BTreeMap<ClientId, u64>,
    /// Once the node has pushed all commits: a bound of their timestamps, and the lagging replicas.
    pub(super) push_result: Option<(HybridTimestamp, NodeSet)>,
}

#[derive(Default)]
pub(super) struct Deferrals {
    /// The running round of each client with deferred commits.
    rounds: BTreeMap<ClientId, Round>,
    /// The earliest time at which a round asks all nodes. Each reply has a whole frontier.
    broadcast_time: Duration,
}

#[derive(Default)]
struct Round {
    /// Whether `cut` is no longer extended by the local deferred commits.
    has_started: bool,
    cut: VersionVector,
    /// For each client, `cut` as it was at the start of its last complete lookup.
    resolved_cuts: BTreeMap<ClientId, VersionVector>,
    /// The id and the client of the running lookup, and `cut` as it was at its start.
    lookup: Option<(u64, ClientId, VersionVector)>,
    /// Identifies the requests about the current `cut`.
    id: u64,
    /// The replies to them, each with the digest of its sender's layout state.
    replies: BTreeMap<NodeId, (u64, BTreeMap<OriginId, HeldCommits>)>,
    /// When the next lookup starts, or the next requests are sent.
    request_time: Duration,
    /// How often the requests about the current `cut` have been sent.
    request_count: u32,
    /// Since when the round has waited for its turn to ask all nodes.
    broadcast_queue_time: Option<Duration>,
}

impl Protocol {
    /// Starts a round for each client with an unpublished deferred commit, and advances all rounds.
    pub(super) fn advance_deferrals(&mut self) {
        let Self { context, deferrals, gossiper, .. } = self;
        let mut clients = BTreeSet::new();
        for (&origin, holder) in &mut self.holders {
            for (client, run) in holder.list_deferred_runs(gossiper.get_frontier()) {
                clients.insert(client);
                let round = deferrals.rounds.entry(client).or_default();
                if !round.has_started && context.is_due(round.request_time) {
                    round.extend_cut(context, &run.build_token(origin));
                }
            }
        }
        deferrals.rounds.retain(|&client, round| {
            if !clients.contains(&client) {
                round.lookup.iter().for_each(|&(id, ..)| self.clients.cancel_lookup(id));
                return false;
            }
            let frontier = gossiper.get_frontier().clone();
            round.replies.retain(|_, (digest, _)| *digest == context.topology.digest);
            if round.lookup.is_some() {
                return true;
            }
            if let Some(client) = round.find_unresolved_client(client) {
                if context.is_due(round.request_time) {
                    let id = self.clients.start_lookup(
                        context,
                        &self.view,
                        INTERNAL_REQUEST,
                        client,
                        Access::Commit,
                    );
                    round.lookup = Some((id, client, round.cut.clone()));
                    round.has_started = true;
                }
                return true;
            }
            let missing: Vec<_> = round.list_unpublished_commits(&frontier).collect();
            let build_entry = |&commit: &CommitId| {
                let (timestamp, lagging) = round.find_push_result(commit, &frontier)?.clone();
                let entry = frontier.get_entry(commit.origin).cloned().unwrap_or_default();
                Some((commit.origin, entry.build_successor(commit.sequence, timestamp, lagging)))
            };
            if let Some(entries) = missing.iter().map(build_entry).collect::<Option<Vec<_>>>() {
                entries.iter().for_each(|(origin, entry)| gossiper.publish_entry(*origin, entry));
            } else if round.has_lost_commit(context, &missing, &frontier) {
                // A seal voids the lost commit only after its predecessors are published.
                self.holders.values_mut().for_each(|holder| holder.held.remove_deferrals(client));
            } else {
                round.send_requests(context, &missing, &frontier);
                return true;
            }
            context.start_timer(REQUEST_INTERVAL);
            false
        });
        deferrals.send_broadcasts(context, gossiper.get_frontier());
    }

    pub(super) fn answer_deferral_request(&mut self, sender: NodeId, id: u64, ends: &[CommitId]) {
        let describe_commits = |&CommitId { origin, sequence }: &CommitId| {
            Some((origin, self.holders.get(&origin)?.describe_commits(&self.context, sequence)))
        };
        let held = ends.iter().filter_map(describe_commits).collect();
        let gossip = self.gossiper.get_state().clone();
        self.context.send_control_message(sender, Message::DeferralReply { id, held, gossip });
    }

    pub(super) fn handle_deferral_reply(
        &mut self,
        sender: NodeId,
        id: u64,
        held: BTreeMap<OriginId, HeldCommits>,
        gossip: &Gossip,
    ) {
        self.gossiper.merge_state(&mut self.context, sender, gossip);
        if let Some(round) = self.deferrals.rounds.values_mut().find(|round| round.id == id) {
            round.replies.insert(sender, (gossip.layout.digest, held));
        }
    }
}

impl Deferrals {
    /// Sends the requests of the rounds that have waited longest to all nodes, within the rate limit.
    fn send_broadcasts(&mut self, context: &mut Context, frontier: &Frontier) {
        let mut rounds: Vec<_> =
            self.rounds.values_mut().filter(|round| round.broadcast_queue_time.is_some()).collect();
        rounds.sort_by_key(|round| round.broadcast_queue_time);
        for round in rounds {
            if !context.is_due(self.broadcast_time) {
                return;
            }
            let nodes: BTreeSet<_> = context.topology.list_nodes().collect();
            let limited_count = nodes.len().saturating_sub(MAX_UNLIMITED_NODE_COUNT);
            let interval = compute_repetition_interval(Duration::ZERO, limited_count);
            self.broadcast_time = context.now + context.scale_frontier_interval(interval);
            round.broadcast_queue_time = None;
            round.ask_nodes(
                context,
                nodes,
                &Vec::from_iter(round.list_unpublished_commits(frontier)),
            );
        }
    }

    /// Records the `answer` to the lookup `id` of a round.
    pub fn finish_lookup(&mut self, context: &mut Context, id: u64, answer: &ClientToken) {
        for round in self.rounds.values_mut() {
            let Some((_, client, cut)) = round.lookup.take_if(|lookup| lookup.0 == id) else {
                continue;
            };
            round.resolved_cuts.insert(client, cut);
            round.extend_cut(context, &answer.token.vector);
            round.request_time = context.start_timer(STEP_DELAY);
        }
    }
}

impl Round {
    fn extend_cut(&mut self, context: &mut Context, token: &VersionVector) {
        if !self.cut.covers(token) {
            self.cut.join(token);
            self.id = context.generate_id();
            self.replies.clear();
            self.request_count = 0;
        }
    }

    fn list_unpublished_commits(&self, frontier: &Frontier) -> impl Iterator<Item = CommitId> {
        let ends = self.cut.iter().map(|(origin, sequence)| CommitId { origin, sequence });
        ends.filter(|&end| !frontier.covers_commit(end))
    }

    fn list_replies(&self, origin: OriginId) -> impl Iterator<Item = &HeldCommits> {
        self.replies.values().filter_map(move |(_, held)| held.get(&origin))
    }

    /// Returns a client whose writes before one of its deferred commits may be outside the cut.
    fn find_unresolved_client(&self, own_client: ClientId) -> Option<ClientId> {
        if !self.resolved_cuts.contains_key(&own_client) {
            return Some(own_client);
        }
        self.replies.values().flat_map(|(_, held)| held).find_map(|(&origin, held)| {
            let is_unresolved = |&(client, &sequence): &(_, &u64)| {
                self.resolved_cuts.get(client).is_none_or(|cut| cut.get_sequence(origin) < sequence)
            };
            held.deferred_sequences.iter().find(is_unresolved).map(|(&client, _)| client)
        })
    }

    /// Returns whether the replies describe each unpublished commit up to `end`.
    fn is_described(&self, end: CommitId, frontier: &Frontier) -> bool {
        let ranges = self.list_replies(end.origin).flat_map(|held| &held.ranges);
        let extend_prefix =
            |prefix: u64, &(from, to): &_| if from <= prefix { prefix.max(to) } else { prefix };
        let published = frontier.get_sequence(end.origin);
        BTreeSet::from_iter(ranges).into_iter().fold(published, extend_prefix) >= end.sequence
    }

    fn find_push_result(
        &self,
        end: CommitId,
        frontier: &Frontier,
    ) -> Option<&(HybridTimestamp, NodeSet)> {
        let result = self.list_replies(end.origin).find_map(|held| held.push_result.as_ref());
        result.filter(|_| self.is_described(end, frontier))
    }

    /// Returns whether all nodes have replied, and no log has some commit up to one of `ends`.
    fn has_lost_commit(&self, context: &Context, ends: &[CommitId], frontier: &Frontier) -> bool {
        context.topology.list_nodes().all(|node| self.replies.contains_key(&node))
            && ends.iter().any(|&end| !self.is_described(end, frontier))
    }

    /// Asks the owners of the origins of `ends`. If an owner cannot publish its origin, it asks the usual
    /// mirrors too, and all nodes when it is this round's turn.
    fn send_requests(&mut self, context: &mut Context, ends: &[CommitId], frontier: &Frontier) {
        if !context.is_due(self.request_time) {
            return;
        }
        let exponent = self.request_count.saturating_sub(1).min(MAX_BACKOFF_EXPONENT);
        (self.has_started, self.request_count) = (true, self.request_count.saturating_add(1));
        let (mut nodes, mut needs_broadcast) = (BTreeSet::new(), false);
        for &end in ends.iter().filter(|&&end| self.find_push_result(end, frontier).is_none()) {
            let owner = context.topology.find_origin_owner(end.origin);
            nodes.insert(owner);
            let lacks_commits = self.replies.get(&owner).is_some_and(|(_, held)| {
                let published = frontier.get_sequence(end.origin);
                let mut ranges = held.get(&end.origin).into_iter().flat_map(|held| &held.ranges);
                !ranges.any(|&(from, to)| from <= published && end.sequence <= to)
            });
            let is_absent =
                lacks_commits || owner != end.origin.get_node() || context.peers.is_down(owner);
            if is_absent
                || !(context.peers.is_responsive(owner) || self.replies.contains_key(&owner))
            {
                nodes.extend(context.list_usual_mirrors(end.origin.get_node()));
                // An owner that is only late still pushes its origin, so no other node can answer for it.
                needs_broadcast |= is_absent || exponent == MAX_BACKOFF_EXPONENT;
            }
        }
        let interval =
            compute_repetition_interval(compute_backoff(REQUEST_INTERVAL, exponent), nodes.len());
        self.request_time = context.start_timer(context.scale_frontier_interval(interval));
        self.broadcast_queue_time =
            needs_broadcast.then(|| self.broadcast_queue_time.unwrap_or(context.now));
        self.ask_nodes(context, nodes, ends);
    }

    fn ask_nodes(&self, context: &mut Context, mut nodes: BTreeSet<NodeId>, ends: &[CommitId]) {
        nodes.retain(|&node| !context.peers.is_down(node));
        for node in nodes {
            let (id, ends) = (self.id, ends.to_vec());
            context.send_control_message(node, Message::DeferralRequest { id, ends });
        }
    }
}
