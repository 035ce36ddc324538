//! Ends a statement early: on a cancel request, its timeout, a termination, a disconnect or a panic.
//!
//! An interrupted step's future is dropped, which frees its query on every node.

use std::io;
use std::panic::AssertUnwindSafe;
use std::time::Duration;

use futures::FutureExt;
use futures::future::OptionFuture;
use rumordb_replication::service::convert_panic;
use rumordb_types::{SqlError, SqlResult, SqlState};
use tokio::sync::watch;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use super::connection::{Failure, ProtocolResult};
use super::transport::Transport;

/// The events that can interrupt one connection's statement.
pub struct Interruptions {
    cancel_requests: watch::Receiver<()>,
    termination: CancellationToken,
    deadline: Option<Instant>,
    is_cancellable: bool,
}

impl Interruptions {
    pub fn new(cancel_requests: watch::Receiver<()>, termination: CancellationToken) -> Self {
        Self { cancel_requests, termination, deadline: None, is_cancellable: true }
    }

    /// Forgets earlier cancel requests and starts `timeout`.
    pub fn start_statement(&mut self, timeout: Option<Duration>) {
        self.cancel_requests.mark_unchanged();
        self.deadline = timeout.map(|timeout| Instant::now() + timeout);
        self.is_cancellable = true;
    }

    /// Ignores cancel requests and the timeout until the next statement starts.
    pub fn disable_cancellation(&mut self) {
        (self.deadline, self.is_cancellable) = (None, false);
    }

    /// Runs one `step` of the statement, during which the client sends nothing that it needs.
    pub async fn run_step<T>(
        &mut self,
        transport: &mut Transport,
        step: impl Future<Output = SqlResult<T>>,
    ) -> ProtocolResult<T> {
        let disconnect = async {
            transport.wait_for_disconnect().await;
            Failure::Connection(io::ErrorKind::UnexpectedEof.into())
        };
        self.run_until_failure(step, disconnect).await
    }

    /// Runs `step` until it ends, the statement is interrupted, or `failure` returns.
    pub async fn run_until_failure<T>(
        &mut self,
        step: impl Future<Output = SqlResult<T>>,
        failure: impl Future<Output = Failure>,
    ) -> ProtocolResult<T> {
        let build_error = |cause| {
            let message = format!("canceling statement due to {cause}");
            Failure::Statement(SqlError::new(SqlState::QUERY_CANCELED, message))
        };
        let deadline = self.deadline;
        // A result whose next rows are always ready would never reach the branches below.
        if self.termination.is_cancelled() {
            return Err(build_termination());
        } else if self.is_cancellable && self.cancel_requests.has_changed().unwrap_or(false) {
            return Err(build_error("user request"));
        } else if deadline.is_some_and(|deadline| deadline <= Instant::now()) {
            return Err(build_error("statement timeout"));
        }
        let timeout = async { OptionFuture::from(deadline.map(tokio::time::sleep_until)).await };
        tokio::select! {
            biased;
            result = AssertUnwindSafe(step).catch_unwind() => Ok(result.map_err(convert_panic)??),
            Ok(()) = self.cancel_requests.changed(), if self.is_cancellable => Err(build_error("user request")),
            () = self.termination.cancelled() => Err(build_termination()),
            Some(()) = timeout => Err(build_error("statement timeout")),
            failure = failure => Err(failure),
        }
    }
}

/// Returns the failure of a connection that `pg_terminate_backend` or a shutdown ends.
pub(super) fn build_termination() -> Failure {
    let message = "terminating connection due to administrator command";
    Failure::Fatal(SqlError::new(SqlState::ADMIN_SHUTDOWN, message))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn panic_in_a_step_is_an_internal_error() {
        let mut interruptions = Interruptions::new(watch::channel(()).1, CancellationToken::new());
        let step = async { panic!("index 3 is out of range") };
        let result = interruptions.run_until_failure::<()>(step, std::future::pending()).await;
        let Err(Failure::Statement(error)) = result else { panic!("expected a statement error") };
        assert_eq!(error.state, SqlState::INTERNAL_ERROR);
        assert!(error.message.contains("index 3 is out of range"), "{error}");
    }
}
