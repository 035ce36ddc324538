//! Decides by the [`RetryReason`] of an error whether a statement starts again, and prepares that.
//!
//! For an outdated plan or an unknown name it looks for a newer catalog (`catalog`). For a lack of
//! memory it cancels abandoned queries. For discarded rows it moves to a newer cut. For a failure of its own
//! disk it moves the scans of replicated tables, which the coordinator otherwise runs itself, to other nodes.
//!
//! A node that reconciles reads its own last frontier. The other nodes may meanwhile have released an
//! expiry or an erasure, or discarded a truncated table, and then refuse each earlier cut. If the
//! transaction has already read that cut, only its client can repeat it.

use std::time::Duration;

use rumordb_types::{Cut, RetryReason, SqlError, SqlResult, SqlState};

use super::Session;
use crate::plan::{Plan, PlanKind};
use crate::system::cancel_abandoned_queries;

/// Just after a heal, gossip needs a moment to bring the frontier of the other side.
const RETRY_INTERVAL: Duration = Duration::from_millis(250);
const MAX_RETRY_COUNT: u32 = 20;
/// The next attempt of a large write must find a failed node down, to give it no task.
const WRITE_RESTART_DELAY: Duration = Duration::from_secs(2);
const MAX_WRITE_RESTART_COUNT: u32 = 3;
/// An attempt at other replicas needs this long before the deadline of its statement.
const FAILOVER_TIME: Duration = Duration::from_secs(1);
/// The SQLSTATEs with which a valid statement can fail once a column is added, or its name has another
/// type: ambiguous names, mismatched types and column counts, ungrouped columns and invalid literals.
const DEFINITION_ERRORS: [&[u8; 5]; 11] = [
    b"42601", b"42702", b"42725", b"42803", b"42804", b"42809", b"42846", b"42883", b"42P10",
    b"22007", b"22P02",
];

/// The repetitions of one statement.
pub(super) struct CutRetry {
    /// Whether an earlier statement has fixed the cut of the transaction.
    is_cut_fixed: bool,
    retry_count: u32,
    write_restart_count: u32,
    original_token: Option<Cut>,
    /// The `recovery_counter` of this node's view at the start of the statement.
    recovery_counter: u32,
}

impl CutRetry {
    /// Returns whether `error` has interrupted a large write that may start again, and counts that restart.
    pub fn allows_write_restart(&mut self, error: &SqlError) -> bool {
        let is_allowed = error.retry_reason == Some(RetryReason::InterruptedWrite)
            && self.write_restart_count < MAX_WRITE_RESTART_COUNT;
        self.write_restart_count += u32::from(is_allowed);
        is_allowed
    }
}

impl Session {
    pub(super) fn start_cut_retry(&self) -> CutRetry {
        CutRetry {
            is_cut_fixed: self.transaction.cut.is_some(),
            retry_count: 0,
            write_restart_count: 0,
            original_token: None,
            recovery_counter: self.node.replication.get_view().recovery_counter,
        }
    }

    /// Returns why a statement that has failed with `error` may succeed in another attempt.
    pub(super) fn find_retry_reason(&self, error: &SqlError) -> Option<RetryReason> {
        error.retry_reason.filter(|&reason| reason != RetryReason::LargeWrite).or(
            match error.state {
                SqlState::UNDEFINED_TABLE
                | SqlState::UNDEFINED_COLUMN
                | SqlState::INVALID_SCHEMA_NAME => Some(RetryReason::UnknownName),
                // Too many values for a table are a syntax error.
                SqlState::SYNTAX_ERROR if self.catalog_sync.is_lagging => {
                    Some(RetryReason::UnknownName)
                }
                state if DEFINITION_ERRORS.contains(&&state.0) && self.has_ddl_after_cut() => {
                    Some(RetryReason::UnknownName)
                }
                SqlState::OUT_OF_MEMORY => Some(RetryReason::OutOfMemory),
                _ => None,
            },
        )
    }

    /// Returns whether the statement was planned on a catalog with DDL that the cut of its transaction lacks.
    fn has_ddl_after_cut(&self) -> bool {
        let lacks_ddl = |cut: &Cut| !self.get_transaction_catalog().is_within_cut(&cut.vector);
        self.snapshot.restricted_catalog.is_none()
            && self.transaction.cut.as_ref().is_some_and(lacks_ddl)
    }

    /// Removes the cause of `error`, with which `plan` has failed, and returns whether it could.
    pub(super) async fn prepare_retry(
        &mut self,
        error: &SqlError,
        plan: &Plan,
        retry: &mut CutRetry,
    ) -> SqlResult<bool> {
        Ok(match self.find_retry_reason(error) {
            Some(RetryReason::UnknownName) if matches!(plan.kind, PlanKind::Fetch(_)) => false,
            Some(RetryReason::OutdatedPlan | RetryReason::UnknownName) => {
                self.is_resolved_by_newer_catalog(error, &plan.name_scope.catalog).await?
            }
            // A failed `FETCH` has closed its cursor, so only the client can start that again.
            Some(RetryReason::OutOfMemory) => {
                cancel_abandoned_queries(&self.node.replication).await
                    && !matches!(plan.kind, PlanKind::Fetch(_))
            }
            Some(RetryReason::DiscardedRows | RetryReason::DiscardedTable) => {
                self.advance_cut(retry).await
            }
            None if can_scan_tables(&plan.kind) && self.may_be_disk_failure(error, retry) => {
                !std::mem::replace(&mut self.snapshot.avoids_own_node, true)
            }
            Some(RetryReason::InterruptedWrite | RetryReason::LargeWrite) | None => false,
        })
    }

    /// Returns whether the disk of this node can have caused `error`, and another attempt can end in time.
    fn may_be_disk_failure(&self, error: &SqlError, retry: &CutRetry) -> bool {
        match error.state {
            SqlState::DATA_CORRUPTED | SqlState::IO_ERROR => true,
            SqlState::DATA_UNAVAILABLE => {
                // A repair of a replica is a recovery, which may have ended before `error` arrives.
                let view = self.node.replication.get_view();
                (view.is_disk_hung || view.recovery_counter != retry.recovery_counter)
                    && self.snapshot.deadline.limit_timeout(FAILOVER_TIME) == FAILOVER_TIME
            }
            _ => false,
        }
    }

    /// Prepares the next attempt of a large write that has failed with `error`.
    pub(super) async fn prepare_write_restart(&mut self, error: &SqlError) {
        self.add_notice(format!("{error}; it starts again"));
        tokio::time::sleep(WRITE_RESTART_DELAY).await;
        self.start_snapshot();
    }

    /// Adds the newest frontier to the token and returns true, unless the statement must keep its cut.
    async fn advance_cut(&mut self, retry: &mut CutRetry) -> bool {
        if retry.is_cut_fixed || retry.retry_count == MAX_RETRY_COUNT {
            return false;
        }
        if retry.retry_count > 0 {
            tokio::time::sleep(RETRY_INTERVAL).await;
        }
        retry.retry_count += 1;
        self.transaction.cut = None;
        self.snapshot.reset_name_resolution();
        retry.original_token.get_or_insert_with(|| self.token.clone());
        self.join_newest_cut();
        true
    }

    /// Returns what to report for the last `error` of the statement.
    pub(super) fn finish_cut_retry(&mut self, error: SqlError, retry: CutRetry) -> SqlError {
        if retry.is_cut_fixed
            && let Some(reason @ (RetryReason::DiscardedRows | RetryReason::DiscardedTable)) =
                error.retry_reason
        {
            // The first statement of the next transaction may read a table that has the old cut. But a
            // full disk discards a table also for a `DROP` that is in no readable frontier.
            if reason == RetryReason::DiscardedRows {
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
        self.catalog_sync.is_due |= self.join_token(&newest_cut);
    }
}

/// Returns whether a statement of `kind` can start a scan, which another attempt can run at other nodes.
fn can_scan_tables(kind: &PlanKind) -> bool {
    matches!(
        kind,
        PlanKind::Query(..)
            | PlanKind::Insert(_)
            | PlanKind::Modify(_)
            | PlanKind::Merge(_)
            | PlanKind::Ddl(_)
            | PlanKind::DeclareCursor(..)
            | PlanKind::CopyOut(..)
    )
}
