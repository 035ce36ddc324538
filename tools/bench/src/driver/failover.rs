//! A client connection that moves to the next node when its node fails.

use std::sync::Arc;
use std::time::Duration;

use tokio::task::AbortHandle;
use tokio::time::{Instant, sleep, timeout_at};
use tokio_postgres::error::{DbError, SqlState};
use tokio_postgres::{Client, Statement};

use super::cluster::{ClientKind, Cluster};

/// A client that waits longer for a connection or a write tries the next node.
pub const WRITE_TIMEOUT: Duration = Duration::from_secs(10);
/// The time for the first connection, over all nodes.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(60);
/// Multiplied by the number of failed attempts, up to the maximum.
const RETRY_DELAY: Duration = Duration::from_millis(10);
const MAX_RETRY_DELAY: Duration = Duration::from_millis(300);

/// An open connection with its prepared statement.
pub struct Session {
    pub client: Client,
    pub statement: Statement,
    socket_task: AbortHandle,
}

impl Drop for Session {
    /// Closes the socket, so that the node cancels an abandoned request.
    fn drop(&mut self) {
        self.socket_task.abort();
    }
}

pub struct FailoverConnection {
    cluster: Arc<Cluster>,
    kind: ClientKind,
    client_index: u16,
    statement_sql: String,
    /// The nodes that the client may use, the current one first.
    node_indices: Vec<usize>,
    /// Each node that the client has left, with the time.
    departures: Vec<(usize, Instant)>,
    session: Option<Arc<Session>>,
}

impl FailoverConnection {
    /// Connects to the first of `node_indices` that responds, and prepares `statement_sql`.
    pub async fn connect(
        cluster: Arc<Cluster>,
        (kind, client_index): (ClientKind, u16),
        node_indices: Vec<usize>,
        statement_sql: String,
    ) -> anyhow::Result<Self> {
        let mut connection = Self {
            cluster,
            kind,
            client_index,
            statement_sql,
            node_indices,
            departures: Vec::new(),
            session: None,
        };
        let deadline = Instant::now() + CONNECT_TIMEOUT;
        connection.send_request(WRITE_TIMEOUT, deadline, |_| async { Ok(()) }).await?;
        Ok(connection)
    }

    /// Returns the node that the client used at `time`.
    pub fn find_node_index(&self, time: Instant) -> usize {
        let departure = self.departures.iter().find(|(_, departure_time)| time < *departure_time);
        departure.map_or(self.node_indices[0], |&(node_index, _)| node_index)
    }

    /// Returns whether an attempt has failed since `time`.
    pub fn has_failed_since(&self, time: Instant) -> bool {
        self.departures.last().is_some_and(|&(_, departure_time)| time <= departure_time)
    }

    /// Sends `request` to one node after another until one responds within `attempt_timeout`.
    /// An SQL error is a response, and is returned. The request fails at `deadline`.
    pub async fn send_request<T, F: Future<Output = anyhow::Result<T>>>(
        &mut self,
        attempt_timeout: Duration,
        deadline: Instant,
        request: impl Fn(Arc<Session>) -> F,
    ) -> anyhow::Result<T> {
        let (mut attempt_count, mut last_error) = (0, anyhow::anyhow!("it was not sent"));
        while Instant::now() < deadline {
            let attempt = async { request(self.open_session().await?).await };
            let error = match timeout_at(deadline.min(Instant::now() + attempt_timeout), attempt)
                .await
                .map_err(Into::into)
                .flatten()
            {
                Ok(response) => return Ok(response),
                Err(error) => error,
            };
            let sql_error = error.chain().find_map(|cause| cause.downcast_ref::<DbError>());
            attempt_count += 1;
            let node_failures = [SqlState::ADMIN_SHUTDOWN, SqlState::CANNOT_CONNECT_NOW];
            if sql_error.is_some_and(|error| !node_failures.contains(error.code())) {
                return Err(error.context(format!("attempt {attempt_count} failed")));
            }
            self.session = None;
            self.departures.push((self.node_indices[0], Instant::now()));
            self.node_indices.rotate_left(1);
            last_error = error;
            sleep(MAX_RETRY_DELAY.min(RETRY_DELAY * (attempt_count - 1))).await;
        }
        Err(last_error.context(format!("the deadline passed after {attempt_count} attempts")))
    }

    async fn open_session(&mut self) -> anyhow::Result<Arc<Session>> {
        if let Some(session) = &self.session {
            return Ok(session.clone());
        }
        let node = &self.cluster.nodes[self.node_indices[0]];
        let (client, socket_task) = node.open_connection(self.kind, self.client_index).await?;
        let statement = client.prepare(&self.statement_sql).await?;
        Ok(self.session.insert(Arc::new(Session { client, statement, socket_task })).clone())
    }
}
