//! The last writes of each client in the batches that this node mirrors.

use std::collections::BTreeMap;
use std::time::Duration;

use rumordb_types::{ClientId, CommitId, Cut, NodeId, OriginId};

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
    unconfirmed_writes: BTreeMap<(OriginId, u64), (ClientId, Cut, Duration)>,
    next_expiry_time: Duration,
    /// The clients and nodes of the other writes that the disk knows of, until the directory takes them.
    pub stored_writers: Vec<(ClientId, NodeId)>,
}

impl MirroredClients {
    /// Records the writes of `batch`. They count after [`Self::confirm_prefix`].
    pub fn add_batch(&mut self, batch: &Batch, now: Duration) {
        for (client, token) in batch.list_client_tokens() {
            let commit = (batch.origin, token.vector.get_sequence(batch.origin));
            self.unconfirmed_writes.insert(commit, (client, token, now));
        }
    }

    /// Records that `end` and all earlier commits of its origin have a second copy.
    pub fn confirm_prefix(&mut self, end: CommitId) {
        let prefix = (end.origin, 0)..=(end.origin, end.sequence);
        for (_, (client, token, time)) in self.unconfirmed_writes.extract_if(prefix, |_, _| true) {
            let last_write = self.last_writes.entry((client, end.origin.get_node())).or_default();
            last_write.0.join(&token);
            last_write.1 = time.max(last_write.1);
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

    pub(super) fn list_writers(&self) -> impl Iterator<Item = (ClientId, NodeId)> {
        self.last_writes.keys().copied()
    }

    pub(super) fn remove_expired_writes(&mut self, now: Duration, view: &View) {
        if now < self.next_expiry_time {
            return;
        }
        self.next_expiry_time = now + RETENTION_TIME;
        self.last_writes.retain(|_, (token, time)| {
            now < *time + RETENTION_TIME || !is_stable(view, &token.vector)
        });
        self.unconfirmed_writes.retain(|_, (_, token, _)| !is_stable(view, &token.vector));
    }
}
