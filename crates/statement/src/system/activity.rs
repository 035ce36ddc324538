//! The queries that this node coordinates, for `system.queries`, and its share of `system.resources`.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::Poll;
use std::time::{Duration, Instant};

use chrono::Utc;
use datafusion::sql::sqlparser::ast;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use rumordb_execution::ResourceUsage;
use rumordb_types::{SqlError, SqlResult, SqlState, Value};
use tokio_util::sync::CancellationToken;

use super::ConnectionState;
use crate::plan::redact_tokens;
use crate::session::BatchStream;
use crate::values::Row;

/// A node coordinates one query of stored tables for each such part of its query memory.
const BYTES_PER_QUERY: usize = 1 << 20;
const MIN_QUERY_LIMIT: usize = 100;
const POLL_INTERVAL: Duration = Duration::from_millis(20);
const MAX_POLL_COUNT: usize = 100;
/// The idle time of a client after which its unread result yields its memory to other statements.
const ABANDONMENT_TIMEOUT: Duration = Duration::from_secs(30);
/// The characters of a query that `system.queries` shows.
const MAX_TEXT_LENGTH: usize = 4096;

/// The queries whose results this node's sessions have not read to the end.
pub struct RunningQueries {
    queries: Mutex<BTreeMap<String, Arc<RunningQuery>>>,
    limit: usize,
}

struct RunningQuery {
    statement: Arc<ast::Statement>,
    connection: Arc<ConnectionState>,
    /// When the session last received a batch, or `None` while it waits for one.
    batch_time: Mutex<Option<Instant>>,
    start_timestamp: i64,
    cancellation: CancellationToken,
    is_abandoned: AtomicBool,
    /// Kept here, so that cancellation also frees a query whose client does not read.
    rows: Mutex<Option<BatchStream>>,
}

/// The entry of one query in [`RunningQueries`], which lasts until this is dropped.
pub struct QueryRegistration {
    registry: Arc<RunningQueries>,
    id: String,
    query: Arc<RunningQuery>,
}

impl RunningQueries {
    /// Returns the registry of a node whose queries share `memory_limit` bytes.
    pub fn new(memory_limit: usize) -> Arc<Self> {
        let limit = (memory_limit / BYTES_PER_QUERY).max(MIN_QUERY_LIMIT);
        Arc::new(Self { queries: Mutex::default(), limit })
    }

    /// Lists `statement` of `connection` as running.
    pub fn register_query(
        self: &Arc<Self>,
        statement: Arc<ast::Statement>,
        connection: Arc<ConnectionState>,
    ) -> QueryRegistration {
        let query = Arc::new(RunningQuery {
            statement,
            connection,
            batch_time: Mutex::default(),
            start_timestamp: Utc::now().timestamp_micros(),
            cancellation: CancellationToken::new(),
            is_abandoned: AtomicBool::new(false),
            rows: Mutex::default(),
        });
        let id = format!("{:016x}", rand::random::<u64>());
        self.queries.lock().insert(id.clone(), query.clone());
        QueryRegistration { registry: self.clone(), id, query }
    }

    /// Fails with SQLSTATE 53200 if more queries are registered than the node's memory allows.
    /// Those that were just closed leave in the background, so it waits for them.
    pub async fn check_query_count(&self) -> SqlResult<()> {
        for _ in 0..MAX_POLL_COUNT {
            if self.queries.lock().len() <= self.limit {
                return Ok(());
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        let message = format!("out of memory: this node already runs {} queries", self.limit);
        Err(SqlError::new(SqlState::OUT_OF_MEMORY, message)
            .with_hint("Close unused cursors, or run fewer queries at once."))
    }

    /// Returns the rows of `system.queries`, without the node.
    pub(super) fn list_rows(&self) -> Vec<Row> {
        let queries = self.queries.lock().clone();
        let build_row = |(id, query): (String, Arc<RunningQuery>)| {
            vec![
                Value::Text(id),
                Value::Text(query.connection.activity.lock().settings.get_user().to_owned()),
                Value::Integer(query.start_timestamp),
                Value::Text(
                    redact_tokens(&query.statement.to_string())
                        .chars()
                        .take(MAX_TEXT_LENGTH)
                        .collect(),
                ),
            ]
        };
        queries.into_iter().map(build_row).collect()
    }

    /// Cancels those of the queries with `ids` that run here, and returns their number.
    pub(super) fn cancel_queries(&self, ids: &[String]) -> usize {
        let queries = ids.iter().filter_map(|id| self.queries.lock().remove(id));
        let cancel_query = |query: &Arc<RunningQuery>| {
            query.cancellation.cancel();
            query.rows.lock().take();
        };
        queries.inspect(cancel_query).count()
    }

    /// Cancels the queries whose clients have neither read a row nor sent a request for
    /// [`ABANDONMENT_TIMEOUT`], such as forgotten cursors, and returns their number.
    pub(super) fn cancel_abandoned_queries(&self) -> usize {
        let mut ids = Vec::new();
        for (id, query) in self.queries.lock().iter() {
            let response_time = query.connection.activity.lock().response_time;
            if query
                .batch_time
                .lock()
                .is_some_and(|time| time.max(response_time).elapsed() >= ABANDONMENT_TIMEOUT)
            {
                query.is_abandoned.store(true, Ordering::Relaxed);
                ids.push(id.clone());
            }
        }
        self.cancel_queries(&ids)
    }
}

impl RunningQuery {
    fn build_cancellation(&self) -> SqlError {
        let cause = match self.is_abandoned.load(Ordering::Relaxed) {
            true => {
                format!("a lack of memory after its client was idle for {ABANDONMENT_TIMEOUT:?}")
            }
            false => "a DELETE from system.queries".to_owned(),
        };
        SqlError::new(SqlState::QUERY_CANCELED, format!("canceling statement due to {cause}"))
    }
}

impl QueryRegistration {
    /// Returns whether the node is above its limit, and the connection of this query holds more queries
    /// than one statement needs. Those are cursors or portals.
    pub fn has_many_open_queries(&self) -> bool {
        const MAX_QUERIES_PER_STATEMENT: usize = 4;
        let queries = self.registry.queries.lock();
        let own_queries =
            queries.values().filter(|query| Arc::ptr_eq(&query.connection, &self.query.connection));
        queries.len() > self.registry.limit && own_queries.count() > MAX_QUERIES_PER_STATEMENT
    }

    /// Runs `step` of the query, or fails with SQLSTATE 57014 if the query is cancelled.
    pub async fn run_step<T>(&self, step: impl Future<Output = SqlResult<T>>) -> SqlResult<T> {
        self.query
            .cancellation
            .run_until_cancelled(step)
            .await
            .ok_or_else(|| self.query.build_cancellation())?
    }

    /// Returns `rows`, the result of the query, which end with SQLSTATE 57014 if it is cancelled.
    pub fn attach_rows(self, rows: BatchStream) -> BatchStream {
        *self.query.rows.lock() = Some(rows);
        let read_batch = async |registration: Self| {
            let next_batch =
                std::future::poll_fn(|context| match &mut *registration.query.rows.lock() {
                    Some(rows) => rows.poll_next_unpin(context).map(Option::transpose),
                    None => Poll::Ready(Err(registration.query.build_cancellation())),
                });
            *registration.query.batch_time.lock() = None;
            let batch = registration.run_step(next_batch).await?;
            *registration.query.batch_time.lock() = Some(Instant::now());
            Ok(batch.map(|batch| (batch, registration)))
        };
        stream::try_unfold(self, read_batch).fuse().boxed()
    }
}

impl Drop for QueryRegistration {
    fn drop(&mut self) {
        self.registry.queries.lock().remove(&self.id);
    }
}

/// Returns a row of `system.resources`, without the node.
pub(super) fn build_resource_row(usage: ResourceUsage) -> Row {
    let ResourceUsage { query_count, paused_query_count, memory_size, memory_limit, spill_size } =
        usage;
    [query_count, paused_query_count, memory_size, memory_limit, spill_size]
        .map(|count| Value::Integer(count as i64))
        .into()
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;

    use arrow::array::RecordBatch;
    use arrow::datatypes::Schema;
    use futures::TryStreamExt;
    use rumordb_types::NodeId;

    use super::*;
    use crate::session::Settings;
    use crate::system::ConnectionRegistry;

    #[tokio::test]
    async fn only_a_result_whose_client_neither_reads_nor_sends_is_abandoned() {
        let (queries, past) = (RunningQueries::new(0), Instant::now() - ABANDONMENT_TIMEOUT);
        let settings = Arc::new(Settings::new("analyst".into()));
        let connection = ConnectionRegistry::default()
            .add_connection(NodeId(0), None, Ipv4Addr::LOCALHOST.into(), settings, None)
            .unwrap();
        let statement = ast::Statement::Query(crate::parser::parse_query("SELECT 1").unwrap());
        let registration = queries.register_query(statement.into(), connection.clone());
        let query = registration.query.clone();
        let batch = RecordBatch::new_empty(Schema::empty().into());
        let mut rows = registration.attach_rows(stream::repeat(Ok(batch)).boxed());

        *query.batch_time.lock() = Some(past);
        assert_eq!(queries.cancel_abandoned_queries(), 0);
        connection.activity.lock().response_time = past;
        rows.try_next().await.unwrap();
        assert_eq!(queries.cancel_abandoned_queries(), 0);
        *query.batch_time.lock() = Some(past);
        assert_eq!(queries.cancel_abandoned_queries(), 1);
        assert!(rows.try_next().await.unwrap_err().message.contains("idle for 30s"));
    }
}
