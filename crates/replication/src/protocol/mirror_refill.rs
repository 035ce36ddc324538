//! Restores the second copies that a lost disk has mirrored.
//!
//! A published commit gets them from the replicas. An unpublished one survives only in logs, and can
//! wait for a dependency for as long as a partition lasts. So while any node reports a stall, a node
//! that has lost its disk mirrors the unpublished commits that only one other log held at its boot.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::seq::IteratorRandom;
use rumordb_types::{CommitId, NodeId, OriginId, VersionVector};

use super::context::Context;
use super::{LogRange, Message, Protocol};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
const PULL_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct MirrorRefill {
    /// For each origin, the highest sequence that a log has reported, and the node of that log.
    log_ends: BTreeMap<OriginId, (u64, NodeId)>,
    /// The reported commits that two logs hold, unless they are published.
    mirrored_commits: VersionVector,
    /// Those of them that are unpublished during a stall, and that the local replicas hold.
    pub stalled_commits: VersionVector,
    /// The commit that the log must hold before the next request for batches, and the deadline for that.
    awaited_commit: Option<(CommitId, Duration)>,
    pull_time: Duration,
}

impl MirrorRefill {
    /// Records the last commits in the log of `node`. Each node reports once.
    pub fn add_log_ends(&mut self, node: NodeId, held: &VersionVector) {
        for (origin, sequence) in held.iter() {
            let end = self.log_ends.entry(origin).or_insert((0, node));
            self.mirrored_commits.advance_origin(origin, sequence.min(end.0));
            *end = (sequence, node).max(*end);
        }
    }

    /// Records that the batches up to `end` have arrived. They can take several writes of the log.
    pub fn handle_reply(&mut self, context: &Context, end: CommitId) {
        self.awaited_commit = Some((end, context.now + REQUEST_TIMEOUT));
    }

    /// Asks `source` for the first batches of `range`, unless they are in flight.
    fn request_batches(&mut self, context: &mut Context, source: NodeId, range: LogRange) {
        if self.awaited_commit.is_none_or(|(commit, deadline)| {
            commit.origin != range.origin
                || commit.sequence <= range.from
                || context.is_due(deadline)
        }) {
            let commit = CommitId { origin: range.origin, sequence: range.from + 1 };
            self.awaited_commit = Some((commit, context.start_timer(REQUEST_TIMEOUT)));
            context.send_control_message(source, Message::BatchRequest(range));
        }
    }
}

impl Protocol {
    /// Fetches the reported commits that are still unpublished, for the log and for the replicas.
    pub(super) fn advance_mirror_refill(&mut self) {
        let (context, refill) = (&mut self.context, &mut self.disk_check.mirror_refill);
        let previous_commits = std::mem::take(&mut refill.stalled_commits);
        if !self.recovery.has_lost_disk
            || !self.recovery.is_ready()
            || self.view.has_peer_commits
            || context.peers.states.stall_starts.keys().all(|&node| context.peers.is_down(node))
        {
            return;
        }
        let (frontier, mut unpublished) = (self.gossiper.get_frontier(), VersionVector::default());
        refill.log_ends.retain(|&origin, &mut (sequence, _)| {
            !frontier.covers_commit(CommitId { origin, sequence })
        });
        let mut next_request = None;
        for (&origin, &(to, source)) in &refill.log_ends {
            unpublished.advance_origin(origin, to);
            if refill.mirrored_commits.get_sequence(origin) >= to {
                continue;
            }
            let (holder, published) = (self.holders.get(&origin), frontier.get_sequence(origin));
            let from =
                holder.map_or(published, |holder| holder.held.find_contiguous_end(published));
            if from >= to {
                refill.mirrored_commits.advance_origin(origin, to);
            } else if origin.get_node() != context.node && !context.peers.is_down(source) {
                next_request = Some((source, LogRange { origin, from, to }));
            }
        }
        let mut stalled_commits = unpublished.clone();
        stalled_commits.meet(&refill.mirrored_commits);
        self.replicas.list_vectors().for_each(|(_, held)| stalled_commits.meet(held));
        self.is_view_stale |= stalled_commits != previous_commits;
        refill.stalled_commits = stalled_commits;
        if let Some((source, range)) = next_request {
            refill.request_batches(context, source, range);
        }
        if context.is_due(refill.pull_time) {
            refill.pull_time = context.start_timer(PULL_INTERVAL);
            for (partition, _) in
                self.replicas.list_vectors().filter(|(_, held)| !held.covers(&unpublished))
            {
                let sources = context.topology.list_sources(context.node, partition).into_iter();
                let sources = sources.filter(|&source| !context.peers.is_down(source));
                if let Some(source) = sources.choose(&mut context.random) {
                    self.anti_entropy.request_pull(partition, source, unpublished.clone());
                }
            }
        }
    }
}
