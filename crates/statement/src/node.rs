//! What the sessions of a node share, and the threads that their work runs on.
//!
//! Sessions run on the network threads, which also serve commits. Work that can take more than a
//! fraction of a millisecond leaves them: planning goes to blocking threads, so that it does not
//! queue behind queries, and work that grows with the data goes to the query threads.

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use datafusion::execution::SessionState;
use futures::stream::{self, BoxStream};
use futures::{SinkExt, StreamExt};
use parking_lot::Mutex;
use rumordb_catalog::PasswordVerifier;
use rumordb_maintenance::Maintenance;
use rumordb_query::QueryEngine;
use rumordb_replication::Replication;
use rumordb_replication::service::convert_join_error;
use rumordb_types::{NodeId, SqlError, SqlResult, SqlState, TableId};
use tokio::sync::Semaphore;
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

use crate::cut_history::CutHistory;
use crate::id_generator::IdGenerator;
use crate::message_memory::MessageMemory;
use crate::plan::PlanCache;
use crate::session::{FeedRounds, Session, StatementMemory, TemporarySchemas, write_task_rows};
use crate::system::{
    ConflictCursors, ConnectionRegistry, QueryHistory, RunningQueries, register_service,
};
use crate::{AuditLog, BuiltinCatalog};

/// The statements that may be planned at the same time, besides the slow ones.
const PLANNING_THREAD_COUNT: usize = 16;
/// After this time a statement counts as slow, and no other statement waits for it.
const SLOW_PLANNING_TIME: Duration = Duration::from_millis(50);
/// Half of the runtime's blocking threads. Any further slow statement fails.
const SLOW_PLANNING_THREAD_COUNT: usize = 256;
/// Holds the recursion over any statement within the limits, also in a debug build. Only the pages
/// that are used take memory.
const PLANNING_STACK_BYTES: usize = 64 << 20;
/// The size of the data up to which a conversion stays on the network thread.
pub(crate) const INLINE_DATA_BYTES: usize = 32 << 10;
/// More threads would encode a result faster than a client reads it.
const MAX_CONVERSION_THREAD_COUNT: usize = 4;
/// The memory that the export of one backup file reserves: a row group and its encoding.
pub const EXPORT_BYTES: usize = 32 << 20;

/// Returns what the catalog stores for a password of `CREATE ROLE` or `ALTER ROLE`.
pub type VerifierBuilder = fn(&str) -> SqlResult<Option<PasswordVerifier>>;

/// The configuration of the sessions of a node, and what the wire protocol provides to them.
pub struct NodeConfig {
    /// The name of the superuser that exists without a catalog entry.
    pub administrator: String,
    /// The key that authenticates session tokens. All nodes of a cluster share it.
    pub token_key: [u8; 32],
    /// The host and port at which clients reach each node, for `system.nodes`.
    pub client_addresses: BTreeMap<NodeId, (String, u16)>,
    /// Whether an earlier process on this data directory has seen the whole cluster without a commit.
    pub has_joined_new_cluster: bool,
    /// The store whose tills the sessions serve, if this is not a node of the cluster.
    pub store: Option<Arc<rumordb_store::Store>>,
    /// The tables of `pg_catalog` and `information_schema`.
    pub builtin_catalog: &'static dyn BuiltinCatalog,
    /// Derives the verifiers of the protocol's authentication method.
    pub build_verifier: VerifierBuilder,
    /// Receives the logins and the DDL.
    pub audit_log: Option<Arc<AuditLog>>,
}

/// The layers below the SQL endpoint, and its caches.
pub struct Node {
    /// The commit log and the replicas of the node.
    pub replication: Arc<Replication>,
    pub(crate) engine: Arc<QueryEngine>,
    pub(crate) session_state: Arc<SessionState>,
    pub(crate) plan_cache: PlanCache,
    pub(crate) id_generator: Arc<IdGenerator>,
    /// The memory budget of parsed and prepared statements.
    pub statement_memory: StatementMemory,
    /// The memory of large protocol messages.
    pub message_memory: Arc<MessageMemory>,
    pub(crate) running_queries: Arc<RunningQueries>,
    /// The open connections.
    pub connections: ConnectionRegistry,
    pub(crate) query_history: QueryHistory,
    pub(crate) maintenance: Arc<Maintenance>,
    pub(crate) builtin_catalog: &'static dyn BuiltinCatalog,
    pub(crate) build_verifier: VerifierBuilder,
    pub(crate) audit_log: Option<Arc<AuditLog>>,
    pub(crate) conflict_cursors: Arc<ConflictCursors>,
    pub(crate) temporary_schemas: TemporarySchemas,
    /// The tables whose first loads are in `COMMIT`.
    pub(crate) first_loads: Mutex<HashSet<TableId>>,
    /// One for each export of a backup file. Together they reserve at most half of the memory pool.
    pub(crate) export_permits: Arc<Semaphore>,
    pub(crate) token_key: [u8; 32],
    /// The name of the role in the configuration.
    pub administrator: Arc<str>,
    /// See [`NodeConfig::has_joined_new_cluster`].
    pub has_joined_new_cluster: bool,
    /// See [`NodeConfig::store`].
    pub store: Option<Arc<rumordb_store::Store>>,
    pub(crate) feed_rounds: FeedRounds,
    pub(crate) cut_history: CutHistory,
    client_addresses: BTreeMap<NodeId, (String, u16)>,
    planning_permits: Semaphore,
    slow_planning_permits: Semaphore,
}

impl Node {
    /// Registers the service that answers other nodes' queries of system tables.
    pub fn start(
        config: NodeConfig,
        replication: Arc<Replication>,
        engine: Arc<QueryEngine>,
        maintenance: Arc<Maintenance>,
    ) -> Arc<Self> {
        let memory_limit = engine.get_executor().get_resource_usage().memory_limit;
        engine.get_executor().register_sink(write_task_rows);
        let node = Arc::new(Self {
            running_queries: RunningQueries::new(memory_limit),
            id_generator: IdGenerator::get_shared(engine.get_executor()),
            replication,
            engine: engine.clone(),
            session_state: Arc::new(rumordb_sql::build_session_state()),
            plan_cache: PlanCache::default(),
            message_memory: MessageMemory::new(engine.get_executor().clone()).into(),
            statement_memory: StatementMemory::new(memory_limit),
            connections: ConnectionRegistry::default(),
            query_history: QueryHistory::default(),
            maintenance,
            builtin_catalog: config.builtin_catalog,
            build_verifier: config.build_verifier,
            audit_log: config.audit_log,
            conflict_cursors: Arc::default(),
            temporary_schemas: TemporarySchemas::default(),
            first_loads: Mutex::default(),
            export_permits: Semaphore::new((memory_limit / 2 / EXPORT_BYTES).max(1)).into(),
            token_key: config.token_key,
            administrator: config.administrator.into(),
            has_joined_new_cluster: config.has_joined_new_cluster,
            store: config.store,
            feed_rounds: FeedRounds::default(),
            cut_history: CutHistory::default(),
            client_addresses: config.client_addresses,
            planning_permits: Semaphore::new(PLANNING_THREAD_COUNT),
            slow_planning_permits: Semaphore::new(SLOW_PLANNING_THREAD_COUNT),
        });
        register_service(&node);
        if node.store.is_none() {
            tokio::spawn(CutHistory::record_samples(Arc::downgrade(&node)));
        }
        tokio::spawn(Session::withdraw_rejections_after_start(node.clone()));
        node
    }

    /// Returns the SQL host and port of `node`: those of the configuration, or else of its addition.
    pub(crate) fn find_client_address(&self, node: NodeId) -> Option<(String, u16)> {
        self.client_addresses.get(&node).cloned().or_else(|| {
            let view = self.replication.get_view();
            let address = view.get_layout_state().members.get(&node)?.address.clone()?;
            Some((address.host, address.sql_port))
        })
    }

    /// Runs `task`, which parses or plans, on a blocking thread with a large stack. Dropping the
    /// future cancels it.
    pub(crate) async fn run_planning<T: Send + 'static>(
        &self,
        task: impl FnOnce() -> SqlResult<T> + Send + 'static,
    ) -> SqlResult<T> {
        let permit = self.planning_permits.acquire().await;
        let cancellation = CancellationToken::new();
        let _cancel_on_drop = cancellation.clone().drop_guard();
        let mut handle = tokio::task::spawn_blocking(move || {
            rumordb_sql::run_cancellable(cancellation, || stacker::grow(PLANNING_STACK_BYTES, task))
        });
        if let Ok(result) = tokio::time::timeout(SLOW_PLANNING_TIME, &mut handle).await {
            return result.map_err(convert_join_error)?;
        }
        let _slow_permit = self.slow_planning_permits.try_acquire().map_err(|_| {
            let message = format!(
                "this node is already planning {SLOW_PLANNING_THREAD_COUNT} complex statements"
            );
            SqlError::new(SqlState(*b"53000"), message)
        })?;
        drop(permit);
        handle.await.map_err(convert_join_error)?
    }

    /// Runs `task`, which converts `byte_count` bytes of data, on the query threads if that is much.
    pub(crate) async fn run_conversion<T: Send + 'static>(
        &self,
        byte_count: usize,
        task: impl FnOnce() -> SqlResult<T> + Send + 'static,
    ) -> SqlResult<T> {
        if byte_count <= INLINE_DATA_BYTES {
            return task();
        }
        self.spawn_on_query_threads(async { task() }).await.map_err(convert_join_error)?
    }

    /// Polls `source` on the query threads, one item ahead. Dropping the result drops `source`.
    pub(crate) fn run_stream<T: Send + 'static>(
        &self,
        source: BoxStream<'static, SqlResult<T>>,
    ) -> BoxStream<'static, SqlResult<T>> {
        let (mut sender, receiver) = futures::channel::mpsc::channel(0);
        let task = self.spawn_on_query_threads(async move {
            // Sending fails only when the receiver is dropped.
            let _ = sender.send_all(&mut source.map(Ok)).await;
        });
        // A panic of the task must end the stream with an error, not as if it were complete.
        let panics = stream::once(task)
            .filter_map(async |result| result.err().map(convert_join_error).map(Err));
        receiver.chain(panics).fuse().boxed()
    }

    /// Applies `convert` to the items of `source` on several query threads, and keeps their order.
    pub fn convert_stream<T: Send + 'static, R: Send + 'static>(
        &self,
        source: BoxStream<'static, SqlResult<T>>,
        convert: impl Fn(&T) -> SqlResult<R> + Send + Sync + 'static,
    ) -> BoxStream<'static, SqlResult<R>> {
        let convert = Arc::new(convert);
        let tasks = source.map(move |item| {
            let convert = convert.clone();
            AbortOnDropHandle::new(tokio::spawn(async move { convert(&item?) }))
        });
        let thread_count =
            self.engine.get_executor().get_thread_count().min(MAX_CONVERSION_THREAD_COUNT);
        self.run_stream(
            tasks.buffered(thread_count).map(|result| result.map_err(convert_join_error)?).boxed(),
        )
    }

    fn spawn_on_query_threads<T: Send + 'static>(
        &self,
        future: impl Future<Output = T> + Send + 'static,
    ) -> AbortOnDropHandle<T> {
        AbortOnDropHandle::new(self.engine.get_executor().get_runtime().spawn(future))
    }
}
