//! Repeats a statement at a newer cut if a replica has discarded rows of its first one.
//!
//! A node that reconciles reads its own last frontier. The other nodes may meanwhile have released an
//! expiry or an erasure, or discarded a truncated table, and then refuse each earlier cut. If the
//! transaction has already read that cut, only its client can repeat it.

use std::time::Duration;

use rumordb_storage::{is_discarded_cut_error, is_discarded_table_error};
use rumordb_types::{Cut, SqlError, SqlState};

use super::Session;

/// Just after a heal, gossip needs a moment to bring the frontier of the other side.
const RETRY_INTERVAL: Duration = Duration::from_millis(250);
const MAX_RETRY_COUNT: u32 = 20;

/// The repetitions of one statement.
pub(super) struct CutRetry {
    /// Whether an earlier statement has fixed the cut of the transaction.
    is_cut_fixed: bool,
    retry_count: u32,
    original_token: Option<Cut>,
}

impl Session {
    pub(super) fn start_cut_retry(&self) -> CutRetry {
        CutRetry {
            is_cut_fixed: self.transaction.cut.is_some(),
            retry_count: 0,
            original_token: None,
        }
    }

    /// Adds the newest frontier to the token and returns true, if that may prevent `error`.
    pub(super) async fn advance_cut(&mut self, error: &SqlError, retry: &mut CutRetry) -> bool {
        if !is_discarded_cut_error(error)
            || retry.is_cut_fixed
            || retry.retry_count == MAX_RETRY_COUNT
        {
            return false;
        }
        if retry.retry_count > 0 {
            tokio::time::sleep(RETRY_INTERVAL).await;
        }
        retry.retry_count += 1;
        self.transaction.cut = None;
        self.freshness.reset_name_resolution();
        retry.original_token.get_or_insert_with(|| self.token.clone());
        self.join_newest_cut();
        true
    }

    /// Returns what to report for the last `error` of the statement.
    pub(super) fn finish_cut_retry(&mut self, error: SqlError, retry: CutRetry) -> SqlError {
        if retry.is_cut_fixed && is_discarded_cut_error(&error) {
            // The first statement of the next transaction may read a table that has the old cut. But a
            // full disk discards a table also for a `DROP` that is in no readable frontier.
            if !is_discarded_table_error(&error) {
                self.join_newest_cut();
            }
            let message = format!("the cut of the transaction is too old: {}", error.message);
            return SqlError::new(SqlState::SERIALIZATION_FAILURE, message)
                .with_hint("Repeat the transaction.");
        }
        // Later statements would fail too with a frontier in the token that was not read.
        let is_unread = self.transaction.cut.is_none() || error.state == SqlState::DATA_UNAVAILABLE;
        if let Some(token) = retry.original_token.filter(|_| is_unread) {
            (self.token, self.transaction.cut) = (token, None);
        }
        error
    }

    fn join_newest_cut(&mut self) {
        let newest_cut = self.node.replication.get_view().build_newest_cut();
        self.freshness.is_catalog_due |= self.join_token(&newest_cut);
    }
}
