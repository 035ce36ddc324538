//! The client that a connection belongs to. A pool gives one connection to many clients in turn.
//!
//! A token makes the connection a client of its own: after `SET` until `RESET` or `DISCARD ALL`, and after
//! `SET LOCAL` until the end of the transaction. Its cut ends then too, unless the connection has read or
//! written with it. So the connection still reads all that it has written.

use rumordb_types::{ClientId, Cut, VersionVector};

use super::Session;
use super::token_catalog::TokenCatalog;

/// The values to which [`Session::client`] and the token return.
#[derive(Default)]
pub(super) struct ScopedClient {
    /// The value after the start-up message, which `DISCARD ALL` restores.
    initial: Option<ClientId>,
    /// The value after the end of the transaction.
    after_transaction: Option<ClientId>,
    /// The token before the first `SET` since the last read or commit.
    before_set: Option<Box<SavedToken>>,
    /// The token before the first such `SET LOCAL` of the transaction.
    before_local_set: Option<Box<SavedToken>>,
    /// The unused token of the last `SET LOCAL`. `SHOW` includes it until the next read, commit, `SET` or `RESET`.
    ended_token: Option<Box<SavedToken>>,
}

/// The state of a session that the setting of a token changes.
struct SavedToken {
    cut: Cut,
    catalog: TokenCatalog,
    known_commits: VersionVector,
}

impl ScopedClient {
    pub fn new(client: Option<ClientId>) -> Self {
        Self { initial: client, after_transaction: client, ..Self::default() }
    }

    /// Records that the session has read or committed with its token, which therefore must not decrease.
    pub fn record_token_use(&mut self) {
        (self.before_set, self.before_local_set, self.ended_token) = (None, None, None);
    }
}

impl Session {
    /// Makes the session a client of its own, before its token changes. With `is_local`, that ends with
    /// the transaction.
    pub(super) fn separate_client(&mut self, is_local: bool) {
        self.leave_shared_client();
        let token = self.save_token();
        let scoped = &mut self.scoped_client;
        scoped.ended_token = None;
        if is_local {
            self.scope.has_local_token = true;
            scoped.before_local_set.get_or_insert(token);
        } else {
            scoped.after_transaction = None;
            let before_local_set = scoped.before_local_set.take();
            scoped.before_set.get_or_insert(before_local_set.unwrap_or(token));
        }
    }

    /// Ends the effect of a `SET LOCAL` of the token, if its transaction has ended. That must precede the next
    /// request, and each statement but those that report or await the commit, as in `COMMIT; SHOW ...`.
    pub fn end_local_client(&mut self) {
        if self.scope.has_local_token {
            return;
        }
        if let Some(saved) = self.scoped_client.before_local_set.take() {
            self.scoped_client.ended_token = Some(self.save_token());
            self.restore_token(*saved);
        }
        let client = self.scoped_client.after_transaction;
        if self.client != client {
            self.start_client(client);
        }
    }

    /// Restores the identity of a new connection. With `is_local`, that ends with the transaction.
    pub(super) fn reset_client(&mut self, is_local: bool) {
        // A transaction block can roll back, and buffered writes depend on the token.
        let keeps_token =
            self.is_in_transaction_block() || self.transaction.writes.get_mutation_count() > 0;
        let scoped = &mut self.scoped_client;
        scoped.ended_token = None;
        if is_local {
            self.scope.has_local_token = true;
        } else {
            scoped.after_transaction = scoped.initial;
            if !keeps_token
                && let Some(saved) = scoped.before_set.take().or(scoped.before_local_set.take())
            {
                self.restore_token(*saved);
            }
        }
        self.client = self.scoped_client.initial;
    }

    /// Forgets what the previous client has done.
    pub(super) fn discard_client_state(&mut self) {
        self.ddl_history = Default::default();
        self.read_set.reset_session();
        self.limit_read_set();
        (self.last_cut, self.last_usage, self.backup_layout) = Default::default();
    }

    /// Calls `read` while the token includes that of a `SET LOCAL` which has ended unused.
    pub(super) fn read_with_ended_token<T>(&mut self, read: impl FnOnce(&Self) -> T) -> T {
        let Some(ended) = &self.scoped_client.ended_token else { return read(self) };
        let saved = self.save_token();
        self.token.join(&ended.cut);
        self.token_catalog.add_changes(ended.catalog.get_changes());
        let result = read(self);
        self.restore_token(*saved);
        result
    }

    fn save_token(&self) -> Box<SavedToken> {
        let (cut, catalog) = (self.token.clone(), self.token_catalog.clone());
        Box::new(SavedToken { cut, catalog, known_commits: self.missing_ddl.known_commits.clone() })
    }

    fn restore_token(&mut self, SavedToken { cut, catalog, known_commits }: SavedToken) {
        (self.token, self.token_catalog) = (cut, catalog);
        self.missing_ddl.known_commits = known_commits;
    }

    /// Gives the connection to `client`, whose writes do not depend on the rows that it has returned so far.
    fn start_client(&mut self, client: Option<ClientId>) {
        self.client = client;
        self.read_set.clear_reads();
    }
}
