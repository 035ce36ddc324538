//! The last writes of each client in the batches that this node mirrors.
//!
//! The stable frontier passes a node that is down, so an entry stays until all nodes hold its writes.
//! A restart loses the entries of the batches that the log has released. As in `table`, the ends of
//! the forgotten writes remain, and the node of a lookup compares them with its cut.

use std::collections::BTreeMap;
use std::time::Duration;

use rumordb_types::{ClientId, CommitId, Cut, NodeId, OriginId, VersionVector};

use super::table::RETENTION_TIME;
use super::{ACTIVITY_DURATION, is_stable};
use crate::batch::Batch;
use crate::protocol::View;

#[derive(Debug, Default)]
pub struct MirroredClients {
    /// The token and the time of the last write of each client at each node.
    last_writes: BTreeMap<(ClientId, NodeId), (Cut, Duration)>,
    /// The writes after a gap in their origin, by commit. This node has not confirmed them, and they
    /// become void if the gap is lost, so no read may wait for them.
    unconfirmed_writes: BTreeMap<(OriginId, u64), (ClientId, Cut)>,
    next_expiry_time: Duration,
    /// It covers the commits that this node may have mirrored, and whose clients it has forgotten.
    pub(super) unattributed_commits: VersionVector,
    /// Whether `unattributed_commits` covers those of earlier boots.
    has_earlier_boots: bool,
    /// The clients and nodes of the other writes that the disk knows of, until the directory takes them.
    pub stored_writers: Vec<(ClientId, NodeId)>,
}

impl MirroredClients {
    /// Records the writes of `batch`. They count after [`Self::confirm_prefix`].
    pub fn add_batch(&mut self, batch: &Batch) {
        for (client, token) in batch.list_client_tokens() {
            let commit = (batch.origin, token.vector.get_sequence(batch.origin));
            self.unconfirmed_writes.insert(commit, (client, token));
        }
    }

    /// Records that `end` and all earlier commits of its origin have a second copy, as of `now`.
    pub fn confirm_prefix(&mut self, end: CommitId, now: Duration) {
        let prefix = (end.origin, 0)..=(end.origin, end.sequence);
        for (_, (client, token)) in self.unconfirmed_writes.extract_if(prefix, |_, _| true) {
            let last_write = self.last_writes.entry((client, end.origin.get_node())).or_default();
            last_write.0.join(&token);
            last_write.1 = now;
        }
    }

    /// Returns the token of the last write of `client` at `writer`, and whether it is active there.
    pub(super) fn get_last_write(
        &self,
        client: ClientId,
        writer: NodeId,
        now: Duration,
    ) -> (Cut, bool) {
        (self.last_writes.get(&(client, writer)))
            .map(|(token, time)| (token.clone(), now < *time + ACTIVITY_DURATION))
            .unwrap_or_default()
    }

    /// Returns the token of the last write of each client at `writer`.
    pub(super) fn list_tokens(&self, writer: NodeId) -> Vec<(ClientId, Cut)> {
        let writes = self.last_writes.iter().filter(|((_, node), _)| *node == writer);
        writes.map(|(&(client, _), (token, _))| (client, token.clone())).collect()
    }

    /// Iterates over the clients and nodes of the writes that were confirmed at or after `start_time`.
    pub(super) fn list_writers(
        &self,
        start_time: Duration,
    ) -> impl Iterator<Item = (ClientId, NodeId)> {
        let writes = self.last_writes.iter().filter(move |(_, (_, time))| start_time <= *time);
        writes.map(|(&writer, _)| writer)
    }

    /// Records the commits that earlier boots may have mirrored and released. They are in the first
    /// `view` of an intact disk, or else in the first one after `is_refilling` has ended.
    pub(super) fn record_earlier_boots(&mut self, view: &View, is_refilling: bool) {
        if !std::mem::replace(&mut self.has_earlier_boots, !is_refilling) {
            self.unattributed_commits.join(&view.replicated_commits);
            self.unattributed_commits.join(&view.get_stable_cut().vector);
        }
    }

    pub(super) fn remove_expired_writes(&mut self, now: Duration, view: &View) {
        if now < self.next_expiry_time {
            return;
        }
        self.next_expiry_time = now + RETENTION_TIME;
        let is_expired = |_: &_, (token, time): &mut (Cut, Duration)| {
            *time + RETENTION_TIME <= now
                && is_stable(view, &token.vector)
                && (view.get_seals().select_valid_commits(&token.vector).iter())
                    .all(|(origin, sequence)| view.is_on_every_node(CommitId { origin, sequence }))
        };
        for (_, (token, _)) in self.last_writes.extract_if(.., is_expired) {
            self.unattributed_commits.join(&token.vector);
        }
        self.unconfirmed_writes.retain(|_, (_, token)| !is_stable(view, &token.vector));
    }
}
