//! Publishes a backlog of commits that depend on each other across nodes.
//!
//! A session that alternates between nodes makes a chain, of which each holder can publish only one
//! link in a round trip. After a partition that would take minutes. So the lowest of those nodes asks
//! the others for their pushed commits and dependencies, and publishes the greatest cut among them.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rumordb_types::{CommitId, HybridTimestamp, NodeId, OriginId};
use serde::{Deserialize, Serialize};

use super::context::compute_repetition_interval;
use super::frontier::Frontier;
use super::message::Gossip;
use super::node_set::NodeSet;
use super::{Message, Protocol};

/// A shorter chain is published link by link.
const MIN_LINK_COUNT: usize = 16;
/// The dependencies of one origin in a reply.
pub(super) const MAX_DEPENDENCY_COUNT: usize = 2048;
const REQUEST_INTERVAL: Duration = Duration::from_millis(250);

/// The commits of one origin that every reachable replica set holds, and that are not published.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PushedCommits {
    pub(super) sequence: u64,
    pub(super) timestamp: HybridTimestamp,
    pub(super) lagging: NodeSet,
    /// In ascending order: a sequence, and the further dependencies of the commits after it. Those in
    /// the holder's frontier may be omitted.
    pub(super) requirements: Vec<(u64, Vec<CommitId>)>,
}

#[derive(Default)]
pub(super) struct Chains {
    /// What other nodes have reported under the layout state with `layout_digest`.
    pushed: BTreeMap<OriginId, PushedCommits>,
    layout_digest: u64,
    request_time: Duration,
}

impl Protocol {
    /// Asks the other nodes of each long chain in which this node has the lowest id.
    pub(super) fn advance_chains(&mut self) {
        let Self { context, chains, .. } = self;
        if context.now < chains.request_time {
            return;
        }
        let mut nodes = BTreeSet::new();
        for holder in self.holders.values().filter(|holder| holder.pusher.is_some()) {
            let links = holder.held.list_requirements().take(MIN_LINK_COUNT);
            if links.len() < MIN_LINK_COUNT {
                continue;
            }
            let commits = links.flat_map(|(_, commits)| commits);
            let missing =
                commits.filter(|&&commit| !self.gossiper.get_frontier().covers_commit(commit));
            let owners: BTreeSet<_> =
                missing.map(|commit| context.topology.find_origin_owner(commit.origin)).collect();
            if owners.iter().all(|&node| node >= context.node && !context.peers.is_down(node)) {
                nodes.extend(owners);
            }
        }
        nodes.remove(&context.node);
        chains.request_time = context.now
            + context.scale_frontier_interval(compute_repetition_interval(
                REQUEST_INTERVAL,
                nodes.len(),
            ));
        if nodes.is_empty() {
            return chains.pushed.clear();
        }
        nodes
            .into_iter()
            .for_each(|node| context.send_control_message(node, Message::ChainRequest));
    }

    pub(super) fn answer_chain_request(&mut self, sender: NodeId) {
        let (pushed, gossip) = (self.list_pushed_commits(), self.gossiper.get_state().clone());
        self.context.send_control_message(sender, Message::ChainReply { pushed, gossip });
    }

    pub(super) fn handle_chain_reply(
        &mut self,
        sender: NodeId,
        pushed: BTreeMap<OriginId, PushedCommits>,
        gossip: &Gossip,
    ) {
        self.gossiper.merge_state(&mut self.context, sender, gossip);
        // Under another layout state, the commits were pushed to other replica sets.
        let digest = self.context.topology.digest;
        if std::mem::replace(&mut self.chains.layout_digest, digest) != digest {
            self.chains.pushed.clear();
        }
        if gossip.layout.digest != digest {
            return;
        }
        self.chains.pushed.extend(pushed);
        self.chains.pushed.extend(self.list_pushed_commits());
        for (origin, sequence) in
            find_greatest_cut(&self.chains.pushed, self.gossiper.get_frontier())
        {
            let entry = self.gossiper.get_frontier().get_entry(origin).cloned().unwrap_or_default();
            if sequence > entry.sequence && !entry.is_sealed {
                let PushedCommits { timestamp, lagging, .. } = &self.chains.pushed[&origin];
                self.gossiper.publish_entry(
                    origin,
                    &entry.build_successor(sequence, *timestamp, lagging.clone()),
                );
            }
        }
    }

    fn list_pushed_commits(&self) -> BTreeMap<OriginId, PushedCommits> {
        let frontier = self.gossiper.get_frontier();
        (self.holders.iter())
            .filter_map(|(&origin, holder)| {
                Some((origin, holder.describe_pushed_commits(&self.context, frontier)?))
            })
            .collect()
    }
}

/// Returns the highest sequences of `pushed` whose dependencies are among them or in `frontier`.
fn find_greatest_cut(
    pushed: &BTreeMap<OriginId, PushedCommits>,
    frontier: &Frontier,
) -> BTreeMap<OriginId, u64> {
    let mut ends: BTreeMap<_, _> =
        pushed.iter().map(|(&origin, commits)| (origin, commits.sequence)).collect();
    loop {
        let mut is_closed = true;
        for (origin, commits) in pushed {
            let is_missing = |commit: &CommitId| {
                ends.get(&commit.origin) < Some(&commit.sequence)
                    && !frontier.covers_commit(*commit)
            };
            let mut links =
                commits.requirements.iter().take_while(|(after, _)| *after < ends[origin]);
            if let Some(&(after, _)) = links.find(|(_, required)| required.iter().any(is_missing)) {
                ends.insert(*origin, after);
                is_closed = false;
            }
        }
        if is_closed {
            return ends;
        }
    }
}
