//! The client that a connection belongs to. A pool gives one connection to many clients in turn.
//!
//! A token makes the connection a client of its own: after `SET` until `DISCARD ALL`, and after
//! `SET LOCAL` until the end of the transaction. The cut of the token never decreases, so the
//! connection still reads all that it has written.

use rumordb_types::ClientId;

use super::Session;

/// The values to which [`Session::client`] returns.
#[derive(Clone, Copy)]
pub(super) struct ScopedClient {
    /// The value after the start-up message, which `DISCARD ALL` restores.
    initial: Option<ClientId>,
    /// The value after the end of the transaction.
    after_transaction: Option<ClientId>,
}

impl ScopedClient {
    pub fn new(client: Option<ClientId>) -> Self {
        Self { initial: client, after_transaction: client }
    }
}

impl Session {
    /// Makes the session a client of its own. With `is_local`, that ends with the transaction.
    pub(super) fn separate_client(&mut self, is_local: bool) {
        self.leave_shared_client();
        match is_local {
            true => self.scope.has_local_token = true,
            false => self.scoped_client.after_transaction = None,
        }
    }

    /// Ends the effect of a `SET LOCAL` of the token, if its transaction has ended. That must precede the next
    /// request, and each statement but those that report or await the commit, as in `COMMIT; SHOW ...`.
    pub fn end_local_client(&mut self) {
        let client = self.scoped_client.after_transaction;
        if !self.scope.has_local_token && self.client != client {
            self.start_client(client);
        }
    }

    /// Restores the identity of a new connection, and forgets what the previous client has done.
    pub(super) fn discard_client_state(&mut self) {
        self.scoped_client.after_transaction = self.scoped_client.initial;
        self.start_client(self.scoped_client.initial);
        self.ddl_history = Default::default();
        self.read_set.reset_session();
        (self.last_cut, self.last_usage, self.backup_layout) = Default::default();
    }

    /// Gives the connection to `client`, whose writes do not depend on the rows that it has returned so far.
    fn start_client(&mut self, client: Option<ClientId>) {
        self.client = client;
        self.read_set.clear_reads();
    }
}
