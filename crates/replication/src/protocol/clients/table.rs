//! The last writes of each client at this node.
//!
//! Each commit in the log names its client, and the checkpoint that precedes a truncation holds the
//! whole table, so the table survives a restart.
//!
//! The entry of an idle client expires, although the cut of a node that was cut off or cannot write
//! its disk may still lack those writes. The table therefore keeps the ends of all expired writes,
//! which such a node compares with its cut.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use rumordb_types::{ClientId, Cut, Seals, VersionVector};

use crate::batch::Batch;
use crate::protocol::context::Context;
use crate::protocol::frontier::Frontier;

/// The entry for the writes whose clients were lost with an earlier disk.
pub(crate) const EVERY_CLIENT: ClientId = ClientId(u64::MAX);

/// The entry for the commits of this node in all expired entries. It is not causally closed.
const EXPIRED_CLIENTS: ClientId = ClientId(u64::MAX - 1);

/// Without faults, gossip has by then carried a write that all replicas hold to every node's cut.
pub(crate) const RETENTION_TIME: Duration = Duration::from_secs(60);

/// The token and the time of each client's last write at this node. Sessions read it directly.
#[derive(Debug, Default)]
pub struct ClientTable(Mutex<BTreeMap<ClientId, (Cut, Duration)>>);

impl ClientTable {
    /// Returns the token of the last writes of `client`, unless every query includes them anyway.
    pub fn get_token(&self, client: ClientId) -> Cut {
        let clients = self.0.lock();
        let mut token = clients.get(&client).map(|(token, _)| token.clone()).unwrap_or_default();
        clients.get(&EVERY_CLIENT).into_iter().for_each(|(common, _)| token.join(common));
        token
    }

    /// Returns the commits of this node whose clients it has forgotten.
    pub(crate) fn get_unattributed_commits(&self) -> VersionVector {
        self.get_token(EXPIRED_CLIENTS).vector
    }

    /// Returns the clients that have written at or after `start_time`.
    pub(crate) fn list_clients(&self, start_time: Duration) -> Vec<ClientId> {
        let clients = self.0.lock();
        let entries = clients.range(..EXPIRED_CLIENTS).filter(|(_, (_, time))| start_time <= *time);
        entries.map(|(&client, _)| client).collect()
    }

    pub(crate) fn add_token(&self, client: ClientId, token: &Cut, now: Duration) {
        let mut clients = self.0.lock();
        let entry = clients.entry(client).or_default();
        entry.0.join(token);
        entry.1 = now;
    }

    pub(crate) fn add_batch(&self, batch: &Batch, now: Duration) {
        batch.list_client_tokens().for_each(|(client, token)| self.add_token(client, &token, now));
    }

    /// Forgets the idle clients whose writes all nodes hold according to `stable`, and returns the
    /// others.
    pub(in crate::protocol) fn list_unexpired_tokens(
        &self,
        context: &Context,
        stable: &Frontier,
        seals: &Seals,
    ) -> Vec<(ClientId, Cut)> {
        let complete = stable.build_universal_vector();
        let mut clients = self.0.lock();
        let mut expired = VersionVector::default();
        let is_expired = |_: &ClientId, (token, time): &mut (Cut, Duration)| {
            seals.remove_void_commits(&mut token.vector);
            *time + RETENTION_TIME <= context.now && complete.covers(&token.vector)
        };
        clients.extract_if(.., is_expired).for_each(|(_, (token, _))| expired.join(&token.vector));
        for (origin, sequence) in expired.iter().filter(|entry| entry.0.get_node() == context.node)
        {
            clients.entry(EXPIRED_CLIENTS).or_default().0.vector.advance_origin(origin, sequence);
        }
        clients.iter().map(|(&client, (token, _))| (client, token.clone())).collect()
    }
}
