//! The message loop of an authenticated connection, and the simple query protocol.
//!
//! Outside `BEGIN`, the statements of one query string, or all messages up to a `Sync`, form one
//! implicit transaction. Everything that a statement awaits can be interrupted, except its commit.

use std::io;
use std::os::fd::RawFd;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::OptionFuture;
use pgwire::messages::PgWireFrontendMessage;
use pgwire::messages::copy::CopyInResponse;
use pgwire::messages::response::{
    CommandComplete, EmptyQueryResponse, ReadyForQuery, TransactionStatus,
};
use pgwire::messages::startup::{BackendKeyData, ParameterStatus, SecretKey};
use rumordb_statement::{
    Argument, BlockState, Outcome, PreparedStatement, Session, Settings, TransactionStatement,
    add_location, starts_with_copy_from_stdin,
};
use rumordb_types::{SqlError, SqlState};

use super::extended::{Namespace, Portal};
use super::interruption::{Interruptions, build_termination};
use super::receive_time::measure_input_age;
use super::transport::{COPY_DATA_TYPE, FUNCTION_CALL_TYPE, Received, Transport};
use crate::metrics::RequestMetrics;

const FATAL_ERROR_TIMEOUT: Duration = Duration::from_secs(1);

/// Why the processing of a message stopped.
pub enum Failure {
    /// The transaction fails and the connection stays usable.
    Statement(SqlError),
    /// The client gets the error, and the connection ends.
    Fatal(SqlError),
    /// The connection is closed.
    Connection(io::Error),
}

pub type ProtocolResult<T> = Result<T, Failure>;

impl From<SqlError> for Failure {
    fn from(error: SqlError) -> Self {
        Self::Statement(error)
    }
}

impl From<io::Error> for Failure {
    fn from(error: io::Error) -> Self {
        Self::Connection(error)
    }
}

fn build_idle_timeout() -> Failure {
    let message = "terminating connection due to idle-in-transaction timeout";
    Failure::Fatal(SqlError::new(SqlState::IDLE_IN_TRANSACTION_SESSION_TIMEOUT, message))
}

/// One client's socket and session.
pub struct Connection {
    pub(super) transport: Transport,
    /// The socket that `transport` owns.
    descriptor: RawFd,
    pub(super) session: Session,
    pub(super) interruptions: Interruptions,
    pub(super) namespace: Namespace,
    metrics: Arc<RequestMetrics>,
    /// The settings that the client last received as `ParameterStatus` messages.
    reported_settings: Option<Arc<Settings>>,
    /// True between an error in the extended protocol and the next `Sync`.
    is_skipping_to_sync: bool,
    /// True from a `COPY ... FROM STDIN` of psql until its `CopyInResponse`.
    pub(super) has_unrequested_copy_data: bool,
}

impl Connection {
    /// Returns the connection of an authenticated client.
    pub fn new(
        mut transport: Transport,
        descriptor: RawFd,
        session: Session,
        metrics: Arc<RequestMetrics>,
    ) -> Self {
        transport.set_message_memory(session.get_node().message_memory.clone());
        let connection = session.get_connection();
        let interruptions = Interruptions::new(
            connection.cancel_requests.subscribe(),
            connection.termination.clone(),
        );
        Self {
            transport,
            descriptor,
            session,
            metrics,
            interruptions,
            namespace: Namespace::default(),
            reported_settings: None,
            is_skipping_to_sync: false,
            has_unrequested_copy_data: false,
        }
    }

    /// Serves the client until it terminates. An open transaction is then discarded.
    pub async fn run(mut self) -> io::Result<()> {
        match self.serve_requests().await {
            Ok(()) => Ok(()),
            Err(Failure::Connection(error)) => Err(error),
            Err(Failure::Fatal(error) | Failure::Statement(error)) => {
                self.close_with_error(error).await
            }
        }
    }

    async fn serve_requests(&mut self) -> ProtocolResult<()> {
        let connection = self.session.get_connection();
        let cancel_key = SecretKey::I32(connection.cancel_key);
        self.transport.write_message(BackendKeyData::new(connection.process_id, cancel_key))?;
        self.send_ready_for_query().await?;
        let mut request_start = None;
        loop {
            let received = self.read_message(request_start.is_none()).await?;
            self.session.record_message_time();
            if std::mem::take(&mut self.transport.has_new_input) {
                self.session.record_new_input();
                self.session.record_input_age(|| measure_input_age(self.descriptor));
            }
            let (start_time, previous_commit) = *request_start
                .get_or_insert_with(|| (Instant::now(), self.session.get_last_commit()));
            let (result, ends_cycle) = match received {
                Received::Message(PgWireFrontendMessage::Terminate(_)) => return Ok(()),
                Received::Message(PgWireFrontendMessage::Sync(_)) => {
                    self.is_skipping_to_sync = false;
                    (self.session.commit_implicit_transaction().await.map_err(Into::into), true)
                }
                _ if self.is_skipping_to_sync => continue,
                Received::Message(PgWireFrontendMessage::Query(query)) => {
                    (self.run_simple_query(query.query).await, true)
                }
                Received::Message(message) => (self.handle_message(message).await, false),
                // Like any other `CopyData`, this follows a COPY that has already failed.
                Received::Rejected { message_type: COPY_DATA_TYPE, .. } => (Ok(()), false),
                Received::Rejected { message_type, error } => {
                    (Err(error.into()), matches!(message_type, b'Q' | FUNCTION_CALL_TYPE))
                }
            };
            match result {
                Ok(()) => {}
                Err(Failure::Connection(_) | Failure::Fatal(_)) => return result,
                Err(Failure::Statement(error)) => {
                    self.session.report_statement_end(Some(error.state));
                    self.metrics.record_error(error.state);
                    self.session.fail_transaction();
                    self.write_notices()?;
                    // Otherwise psql would run the rows in its script as SQL, and lose the next statement.
                    if std::mem::take(&mut self.has_unrequested_copy_data) {
                        self.transport.write_message(CopyInResponse::new(0, 0, Vec::new()))?;
                    }
                    let view = self.session.get_node().replication.get_view();
                    self.transport.write_error("ERROR", view.qualify_error(error))?;
                    self.flush_output().await?;
                    self.is_skipping_to_sync = !ends_cycle;
                }
            }
            if ends_cycle {
                let has_committed = self.session.get_last_commit() != previous_commit;
                self.metrics.record_request(start_time.elapsed(), has_committed);
                request_start = None;
                self.send_ready_for_query().await?;
            }
            if self.transport.is_output_full() {
                self.flush_output().await?;
            }
        }
    }

    /// Reads the next message. If the connection `is_idle`, between two requests, it ends after
    /// `idle_in_transaction_session_timeout` in a transaction, and else when its node shuts down.
    async fn read_message(&mut self, is_idle: bool) -> ProtocolResult<Received> {
        let (connection, is_in_block) =
            (self.session.get_connection(), self.session.is_in_transaction_block());
        let end_request =
            if is_idle && !is_in_block { &connection.drain } else { &connection.termination };
        let timeout = self.session.get_settings().get_idle_transaction_timeout();
        let timeout = timeout.filter(|_| is_idle && is_in_block).map(tokio::time::sleep);
        let deadline = timeout.as_ref().map(|timeout| timeout.deadline().into_std());
        tokio::select! {
            biased;
            () = end_request.cancelled() => Err(build_termination()),
            // After a pause of this process, the message can be a COMMIT that its client has given up.
            received = self.transport.read_message() => match deadline {
                Some(deadline) if deadline <= Instant::now() => Err(build_idle_timeout()),
                _ => Ok(received?),
            },
            Some(()) = OptionFuture::from(timeout) => Err(build_idle_timeout()),
        }
    }

    /// Sends the output. A client that does not read it is idle, and can be terminated.
    pub(super) async fn flush_output(&mut self) -> ProtocolResult<()> {
        let timeout = self.session.get_settings().get_idle_transaction_timeout();
        let timeout = timeout.filter(|_| self.session.is_in_transaction_block());
        tokio::select! {
            biased;
            result = self.transport.flush() => Ok(result?),
            () = self.session.get_connection().termination.cancelled() => Err(build_termination()),
            Some(()) = OptionFuture::from(timeout.map(tokio::time::sleep)) => Err(build_idle_timeout()),
        }
    }

    /// Frees the session, and then tells the client the cause, unless that does not read.
    async fn close_with_error(self, error: SqlError) -> io::Result<()> {
        let Self { mut transport, session, namespace, .. } = self;
        drop((namespace, session));
        transport.write_error("FATAL", error)?;
        let close = async {
            transport.flush().await?;
            transport.close_stream().await
        };
        tokio::time::timeout(FATAL_ERROR_TIMEOUT, close).await?
    }

    /// Executes `statement` up to its first row.
    pub(super) async fn execute_statement(
        &mut self,
        statement: &PreparedStatement,
        arguments: Vec<Argument>,
    ) -> ProtocolResult<Outcome> {
        self.session.report_statement_start(statement);
        let transaction_statement = statement.get_transaction_statement();
        if self.namespace.portals.values().any(Portal::is_bound_query)
            && !matches!(
                transaction_statement,
                Some(TransactionStatement::Commit | TransactionStatement::Rollback)
            )
        {
            Box::pin(self.start_bound_queries()).await?;
        }
        if let Some(fetch) = statement.get_fetch_statement()
            && self.namespace.portals.contains_key(&fetch.cursor_name)
        {
            self.session.check_transaction_is_usable()?;
            if fetch.returns_rows {
                let error = SqlError::unsupported("FETCH from a portal of the extended protocol");
                return Err(error.with_hint("Send Execute, or use DECLARE CURSOR.").into());
            }
            return Box::pin(self.move_portal(&fetch.cursor_name, fetch.row_count)).await;
        }
        if let Some(command) = statement.get_prepared_command() {
            return Box::pin(self.run_prepared_command(command)).await;
        }
        if let Some(statement) = transaction_statement {
            let is_savepoint_rollback = matches!(statement, TransactionStatement::RollbackTo(_));
            let tag = self.session.execute_transaction_statement(statement).await?;
            if !self.session.is_in_transaction_block() {
                self.namespace.close_portals(None)?;
            } else if is_savepoint_rollback {
                self.namespace.roll_back_portals(self.session.get_savepoint_count());
            } else {
                self.namespace.release_savepoints(self.session.get_savepoint_count());
            }
            return Ok(Outcome::Completed(tag.to_owned()));
        }
        let execution = self.session.execute_statement(statement, arguments);
        self.interruptions.run_step(&mut self.transport, execution).await
    }

    /// Appends the pending notices and the command tag, which is empty for an empty statement.
    pub(super) fn write_completion(&mut self, tag: String) -> io::Result<()> {
        self.write_notices()?;
        self.session.report_command_tag(&tag);
        if tag.is_empty() {
            return self.transport.write_message(EmptyQueryResponse::new());
        }
        self.transport.write_message(CommandComplete::new(tag))
    }

    pub(super) fn write_notices(&mut self) -> io::Result<()> {
        let notices = self.session.take_notices();
        notices.into_iter().try_for_each(|notice| self.transport.write_notice(notice))
    }

    pub(super) fn start_statement(&mut self) {
        self.session.report_statement_end(None);
        self.interruptions.start_statement(self.session.get_settings().get_statement_timeout());
    }

    async fn handle_message(&mut self, message: PgWireFrontendMessage) -> ProtocolResult<()> {
        match message {
            PgWireFrontendMessage::Parse(parse) => self.handle_parse(parse).await,
            PgWireFrontendMessage::Bind(bind) => self.handle_bind(bind),
            PgWireFrontendMessage::Describe(describe) => self.handle_describe(describe),
            PgWireFrontendMessage::Execute(execute) => self.handle_execute(execute).await,
            PgWireFrontendMessage::Close(close) => self.handle_close(close),
            PgWireFrontendMessage::Flush(_) => self.flush_output().await,
            // The client keeps sending these after its COPY has failed.
            PgWireFrontendMessage::CopyData(_)
            | PgWireFrontendMessage::CopyDone(_)
            | PgWireFrontendMessage::CopyFail(_) => Ok(()),
            _ => Err(SqlError::new(SqlState::PROTOCOL_VIOLATION, "unexpected message type").into()),
        }
    }

    async fn run_simple_query(&mut self, sql: String) -> ProtocolResult<()> {
        self.start_statement();
        self.has_unrequested_copy_data = self.session.get_settings().get_application_name()
            == "psql"
            && starts_with_copy_from_stdin(&sql);
        let splitting = self.session.split_query(sql);
        let (sql, statements) = self.interruptions.run_step(&mut self.transport, splitting).await?;
        let (mut last_tag, statement_count) = (None, statements.len());
        self.session.is_in_implicit_block = statement_count > 1;
        for (index, lexed) in statements.into_iter().enumerate() {
            if let Some(tag) = last_tag.take() {
                self.write_completion(tag)?;
                self.start_statement();
            }
            let preparation = self.session.prepare_statement(&sql, lexed);
            let mut statement =
                self.interruptions.run_step(&mut self.transport, preparation).await?;
            let literals = std::mem::take(&mut statement.literals);
            let previous_commit = self.session.get_last_commit();
            if index > 0 && index + 1 == statement_count && statement.observes_commits() {
                self.session.commit_implicit_transaction().await?;
            }
            let has_committed = self.session.get_last_commit() != previous_commit;
            // An error would tell the client that the committed statements are rolled back.
            if has_committed && statement.is_show() {
                self.interruptions.disable_cancellation();
            }
            let outcome = match self.execute_statement(&statement, literals).await {
                Err(Failure::Statement(error)) if has_committed => {
                    let location = "the preceding statements of the query string are committed";
                    return Err(add_location(error, location).into());
                }
                outcome => outcome?,
            };
            last_tag = Some(self.complete_outcome(outcome).await?);
        }
        // The last command tag acknowledges the implicit transaction.
        self.session.commit_implicit_transaction().await?;
        Ok(self.write_completion(last_tag.unwrap_or_default())?)
    }

    async fn send_ready_for_query(&mut self) -> ProtocolResult<()> {
        self.session.is_in_implicit_block = false;
        self.session.end_local_client();
        self.session.report_idle_state();
        if !self.session.is_in_transaction_block() {
            self.namespace.portals.clear();
        }
        self.namespace.evict_unnamed_statement();
        self.transport.release_message_memory();
        self.write_notices()?;
        let settings = self.session.get_settings();
        if !self.reported_settings.as_ref().is_some_and(|old| Arc::ptr_eq(old, settings)) {
            for (name, value) in settings.list_changes_to_report(self.reported_settings.as_deref())
            {
                self.transport.write_message(ParameterStatus::new(name.into(), value.into()))?;
            }
            self.reported_settings = Some(settings.clone());
        }
        let status = match self.session.get_block_state() {
            BlockState::Implicit => TransactionStatus::Idle,
            BlockState::Open => TransactionStatus::Transaction,
            BlockState::Failed => TransactionStatus::Error,
        };
        self.transport.write_message(ReadyForQuery::new(status))?;
        self.flush_output().await
    }
}
