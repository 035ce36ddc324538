//! The entry point of a node's query runtime.

use std::any::Any;
use std::future::ready;
use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use datafusion::execution::TaskContext;
use datafusion::execution::disk_manager::{DiskManagerBuilder, DiskManagerMode};
use datafusion::execution::memory_pool::{GreedyMemoryPool, MemoryPool};
use datafusion::execution::runtime_env::RuntimeEnvBuilder;
use datafusion_proto::physical_plan::PhysicalExtensionCodec;
use itertools::Itertools;
use rumordb_network::{Network, ServiceId, TrafficClass};
use rumordb_replication::{ReadDeadline, ReadPlan, Replication};
use rumordb_sql::{build_session_state, convert_error};
use rumordb_storage::TableSnapshot;
use rumordb_types::{
    Cut, Layout, NodeId, PartitionId, ReclaimableCache, SqlError, SqlResult, SqlState, TableSchema,
    Value,
};
use tokio::runtime::Handle;

use crate::admission::{Admission, CacheGovernor, ProcessMemory, ResourceShare};
use crate::codec::PlanCodec;
use crate::protocol::*;
use crate::query_state::{QueryRegistry, QueryState};
use crate::runtime::{QueryRuntime, ThreadPool};
use crate::snapshot_cache::SnapshotCache;
use crate::spill_directory::SpillDirectory;
use crate::suspicion::SuspectedNodes;
use crate::{
    QueryId, ResultStream, StageGraph, coordinator, exchange, forwarding, lookup, relay, task,
};

/// How long a scan waits for its replica to cover the cut before another replica is tried.
pub(crate) const CUT_TIMEOUT: Duration = Duration::from_secs(3);

/// The settings of a node's query runtime.
#[derive(Clone, Debug)]
pub struct ExecutorOptions {
    /// The number of threads that run query work.
    pub query_thread_count: usize,
    /// The bytes that all operators and exchange buffers of this node may reserve together.
    pub memory_limit: usize,
    /// The directory of temporary files, which is emptied at start. `None` disables spilling.
    pub spill_directory: Option<PathBuf>,
    /// The process whose size also limits queries, if the node has one to itself.
    pub process_memory: Option<Arc<dyn ProcessMemory>>,
}

/// What the queries of all coordinators hold on one node.
#[derive(Clone, Copy, Debug)]
pub struct ResourceUsage {
    /// The queries that have a task or an output here.
    pub query_count: usize,
    /// Those that wait for admission control to resume them.
    pub paused_query_count: usize,
    /// The bytes that queries and transactions have reserved.
    pub memory_size: usize,
    /// The bytes that they may reserve.
    pub memory_limit: usize,
    /// The bytes in temporary files.
    pub spill_size: usize,
}

impl Default for ExecutorOptions {
    fn default() -> Self {
        Self {
            query_thread_count: 2,
            memory_limit: 1 << 30,
            spill_directory: None,
            process_memory: None,
        }
    }
}

/// Coordinates queries, and runs the tasks of any node's queries.
pub struct Executor {
    replication: Arc<Replication>,
    /// Has the functions and the memory pool. Each task extends a copy.
    task_context: Arc<TaskContext>,
    pub(crate) options: ExecutorOptions,
    pub(crate) codec: PlanCodec,
    pub(crate) queries: Arc<QueryRegistry>,
    /// The values that outlive queries.
    node_state: QueryState,
    snapshots: SnapshotCache,
    pub(crate) admission: Arc<Admission>,
    pub(crate) spill_directory: Option<SpillDirectory>,
    pub(crate) exchange_spill_size: AtomicU64,
    pub(crate) suspected_nodes: SuspectedNodes,
    pub(crate) slow_nodes: Arc<relay::SlowNodes>,
    pub(crate) hedge_history: coordinator::HedgeHistory,
    pub(crate) lookup_permits: lookup::LookupPermits,
    /// Runs coordination beside the connections of queries. It stays responsive while the query threads are busy.
    pub(crate) network_runtime: Handle,
    pub(crate) query_runtime: QueryRuntime,
    background_runtime: ThreadPool,
}

impl Executor {
    /// Starts the query threads and registers the network services. Call it on the network's
    /// runtime. `codecs` serialize the plan nodes of the crates above, and must be the same on all
    /// nodes.
    pub fn start(
        replication: Arc<Replication>,
        mut options: ExecutorOptions,
        codecs: Vec<Arc<dyn PhysicalExtensionCodec>>,
    ) -> SqlResult<Arc<Self>> {
        options.query_thread_count = options.query_thread_count.max(1);
        let query_runtime =
            QueryRuntime::start(options.query_thread_count, options.process_memory.clone())?;
        let spill_directory =
            options.spill_directory.as_deref().map(SpillDirectory::create).transpose()?;
        let task_context = Arc::new(build_task_context(&options, spill_directory.clone())?);
        let (pool, process) = (task_context.memory_pool().clone(), options.process_memory.clone());
        let caches = Arc::new(CacheGovernor::new(process, options.memory_limit));
        caches.register_cache(replication.get_storage().get_page_cache());
        if options.process_memory.is_some() {
            let caches = caches.clone();
            rumordb_sql::set_free_size_source(move |size| caches.reclaim_memory(size));
        }
        let network_runtime = replication.get_network().get_runtime(TrafficClass::Query).clone();
        let executor = Arc::new(Self {
            replication,
            task_context,
            admission: Admission::start(pool, options.memory_limit, caches)?,
            spill_directory,
            exchange_spill_size: AtomicU64::new(0),
            lookup_permits: lookup::LookupPermits::new(options.query_thread_count),
            options,
            codec: PlanCodec::new(codecs),
            queries: QueryRegistry::new(query_runtime.get_short_handle().clone()),
            node_state: QueryState::default(),
            snapshots: SnapshotCache::default(),
            suspected_nodes: SuspectedNodes::default(),
            slow_nodes: Arc::default(),
            hedge_history: Default::default(),
            network_runtime,
            query_runtime,
            background_runtime: ThreadPool::start_background()?,
        });
        executor.register_services();
        executor.spawn_background_task(&Handle::current(), relay::maintain_connections);
        executor.spawn_background_task(
            executor.get_background_runtime(),
            crate::scan::maintain_indexes,
        );
        Ok(executor)
    }

    /// Starts `graph` at the cut of `read_plan`. Dropping the stream frees it on every node.
    pub fn execute(
        self: &Arc<Self>,
        graph: StageGraph,
        read_plan: ReadPlan,
    ) -> SqlResult<ResultStream> {
        self.execute_in_share(graph, read_plan, ResourceShare::default())
    }

    /// Does what [`Self::execute`] does, for a role with `share`.
    pub fn execute_in_share(
        self: &Arc<Self>,
        graph: StageGraph,
        read_plan: ReadPlan,
        share: ResourceShare,
    ) -> SqlResult<ResultStream> {
        coordinator::start_query(self.clone(), graph, read_plan, share)
    }

    /// Returns the row of each primary key in `keys` at the cut of `read_plan`, or fails with
    /// SQLSTATE 58R01 if a partition makes no progress for `timeout`.
    pub async fn read_rows(
        &self,
        schema: &Arc<TableSchema>,
        keys: &[Vec<Value>],
        read_plan: &ReadPlan,
        timeout: Duration,
        visit_row: &lookup::RowVisitor<'_>,
    ) -> SqlResult<Vec<Option<Vec<Value>>>> {
        lookup::read_rows(self, schema, keys, read_plan, Some(timeout), visit_row).await
    }

    /// Returns the same as [`Self::read_rows`], for a write that is also accepted without its read.
    /// It waits for slow replicas of a healthy cluster, but fails within 0.4 s if it makes no
    /// progress while a node that it depends on is unreachable.
    pub async fn read_reachable_rows(
        &self,
        schema: &Arc<TableSchema>,
        keys: &[Vec<Value>],
        read_plan: &ReadPlan,
        visit_row: &lookup::RowVisitor<'_>,
    ) -> SqlResult<Vec<Option<Vec<Value>>>> {
        lookup::read_rows(self, schema, keys, read_plan, None, visit_row).await
    }

    /// Waits until the local replica of `partition` covers `cut`.
    pub async fn wait_for_cut(
        &self,
        partition: PartitionId,
        cut: &Cut,
        deadline: ReadDeadline,
    ) -> SqlResult<()> {
        self.replication.catch_up_by_deadline(partition, &cut.vector, CUT_TIMEOUT, deadline).await
    }

    /// Waits until the local replica of `partition` covers `cut`, and returns the table's rows.
    /// Call it on the query threads.
    pub async fn read_snapshot(
        &self,
        partition: PartitionId,
        schema: &TableSchema,
        cut: &Cut,
        deadline: ReadDeadline,
    ) -> SqlResult<TableSnapshot> {
        self.wait_for_cut(partition, cut, deadline).await?;
        self.snapshots.get_or_build(partition, schema, cut, || {
            self.replication.get_storage().read_snapshot(partition, schema, &cut.vector)
        })
    }

    /// Does the same for both `cuts`, and returns the rows that only the first has.
    pub(crate) async fn read_row_difference(
        &self,
        partition: PartitionId,
        schema: &TableSchema,
        cuts: [&rumordb_types::VersionVector; 2],
        deadline: ReadDeadline,
    ) -> SqlResult<TableSnapshot> {
        for cut in cuts {
            self.replication.catch_up_by_deadline(partition, cut, CUT_TIMEOUT, deadline).await?;
        }
        self.replication.get_storage().read_row_difference(partition, schema, cuts[0], cuts[1])
    }

    /// Runs `future` on the query threads as work of `query`, and returns its output and its CPU
    /// time. Dropping the returned future cancels it.
    pub async fn run_measured<T: Send + 'static>(
        &self,
        query: QueryId,
        future: impl Future<Output = SqlResult<T>> + Send + 'static,
    ) -> SqlResult<(T, Duration)> {
        let state = self.queries.open_state(query);
        let ticket = state.ticket.get_or_init(|| self.admission.open_ticket(query));
        let meter = self.query_runtime.create_meter(ticket.clone());
        let output =
            ticket.run_until_evicted(self.query_runtime.run_metered(meter.clone(), future)).await?;
        Ok((output, meter.take_time()))
    }

    /// Returns this node's value of type `T` for `query`, and creates it on first use. It is dropped
    /// when the query ends, or after a few seconds without use on a node that runs none of its tasks.
    pub fn get_query_state<T: Any + Default + Send + Sync>(&self, query: QueryId) -> Arc<T> {
        self.queries.open_state(query).get_value()
    }

    /// Returns this node's value of type `T`, and creates it on first use.
    pub fn get_node_state<T: Any + Default + Send + Sync>(&self) -> Arc<T> {
        self.node_state.get_value()
    }

    /// Returns the number of queries for which this node holds state.
    pub fn count_queries(&self) -> usize {
        self.queries.count_states()
    }

    /// Returns what queries hold on this node.
    pub fn get_resource_usage(&self) -> ResourceUsage {
        let (query_count, paused_query_count) = self.admission.count_queries();
        let operator_spill_size =
            self.spill_directory.as_ref().map_or(0, SpillDirectory::count_operator_bytes);
        ResourceUsage {
            query_count,
            paused_query_count,
            memory_size: self.get_memory_pool().reserved(),
            memory_limit: self.options.memory_limit,
            spill_size: (operator_spill_size + self.exchange_spill_size.load(Relaxed)) as usize,
        }
    }

    /// Returns the replicas of `partition` in `read_plan`, nearest first, with those that lag or
    /// recently failed to answer last.
    ///
    /// The tasks of a failed node move to its successor in the replica set. Among remote replicas, reads
    /// therefore prefer the predecessor of the nearest, so that no node takes over both kinds of work.
    pub fn rank_replicas(&self, read_plan: &ReadPlan, partition: PartitionId) -> Vec<NodeId> {
        let suspected_nodes = self.suspected_nodes.list_nodes(self.get_network());
        let mut replicas = read_plan.get_replicas(partition).to_vec();
        let mut replica_set = read_plan
            .layout
            .get_partition(partition)
            .map_or(Vec::new(), |partition| partition.replicas.clone());
        let nearest_index =
            replica_set.iter().position_min_by_key(|&node| self.compute_distance(node));
        replica_set.rotate_left(nearest_index.map_or(0, |index| index + 1));
        replicas.sort_by_cached_key(|node| {
            let rank = replica_set.iter().rev().position(|other| other == node);
            let is_avoided = read_plan.avoided_nodes.contains(node);
            (suspected_nodes.contains(node), is_avoided, self.compute_distance(*node), rank)
        });
        replicas
    }

    /// Records that `node` did not answer in time, so that reads avoid it until it does.
    pub fn suspect_node(&self, node: NodeId) {
        self.suspected_nodes.add_node(node, self.get_network(), &self.network_runtime);
    }

    /// Returns a context with the functions and the memory pool, for work outside a task.
    pub fn get_task_context(&self) -> &Arc<TaskContext> {
        &self.task_context
    }

    /// Returns the pool that the queries and transactions of this node share. A task reserves
    /// through [`crate::TaskEnvironment::get_memory_pool`].
    pub fn get_memory_pool(&self) -> &Arc<dyn MemoryPool> {
        self.task_context.memory_pool()
    }

    /// Makes `cache` shrink when queries or writes need its memory.
    pub fn register_cache(&self, cache: Weak<dyn ReclaimableCache>) {
        self.admission.get_caches().register_cache(cache);
    }

    /// Returns the bytes by which bulk inserts may still let the process grow.
    pub fn measure_free_memory(&self) -> usize {
        self.admission.get_caches().reclaim_memory(0);
        self.options
            .process_memory
            .as_ref()
            .map_or(usize::MAX, |memory| memory.measure_free_size_for_writes())
    }

    /// Returns the runtime of the query threads.
    pub fn get_runtime(&self) -> &Handle {
        self.query_runtime.get_handle()
    }

    /// Returns the runtime for the short steps of queries. Its threads preempt the query threads.
    pub fn get_short_query_runtime(&self) -> &Handle {
        self.query_runtime.get_short_handle()
    }

    /// Returns the runtime for work that no query waits for. Its thread has a lower priority.
    pub fn get_background_runtime(&self) -> &Handle {
        self.background_runtime.get_handle()
    }

    /// Returns the number of query threads.
    pub fn get_thread_count(&self) -> usize {
        self.options.query_thread_count
    }

    /// Returns the replication of this node.
    pub fn get_replication(&self) -> &Arc<Replication> {
        &self.replication
    }

    /// Returns the network of this node.
    pub fn get_network(&self) -> &Arc<Network> {
        self.replication.get_network()
    }

    pub(crate) fn get_node_id(&self) -> NodeId {
        self.get_network().get_node_id()
    }

    /// Returns the names of `nodes`, separated by commas.
    pub(crate) fn format_nodes(&self, nodes: impl IntoIterator<Item = NodeId>) -> String {
        let layout = self.get_network().get_layout();
        nodes.into_iter().filter_map(|node| layout.get_node(node)).map(|node| &node.name).join(", ")
    }

    /// Returns the error that names the `partitions` of `table_names` that no replica can read.
    pub fn build_unavailable_error(
        &self,
        layout: &Layout,
        table_names: &[String],
        partitions: &[PartitionId],
        cause: Option<SqlError>,
    ) -> SqlError {
        let nodes_by_partition = partitions.iter().filter_map(|&id| layout.get_partition(id));
        let nodes_by_partition = nodes_by_partition.map(|partition| {
            (self.format_nodes(partition.replicas.iter().copied().sorted()), partition.id)
        });
        let groups = nodes_by_partition.chunk_by(|(nodes, _)| nodes.clone());
        let mut groups = groups.into_iter().map(|(nodes, group)| {
            format!("{} (nodes {nodes})", group.map(|(_, id)| id).join(", "))
        });
        let format_noun = |noun, count| format!("{noun}{}", if count == 1 { "" } else { "s" });
        let mut message = format!(
            "no reachable replica can read {} {}",
            format_noun("partition", partitions.len()),
            groups.join(", ")
        );
        if !table_names.is_empty() {
            let names = table_names.iter().map(|name| format!("\"{name}\"")).join(", ");
            message += &format!(" of {} {names}", format_noun("table", table_names.len()));
        }
        // A replica that shuts down is unreachable. 57P01 would tell the client to reconnect.
        match cause.filter(|cause| cause.state != SqlState::ADMIN_SHUTDOWN) {
            Some(cause) => SqlError { message: format!("{message}: {cause}"), ..cause },
            None => SqlError::new(SqlState::DATA_UNAVAILABLE, message)
                .with_hint("Start or reconnect one of the nodes of each partition."),
        }
    }

    /// Returns whether exchanges should not keep `size` more bytes in memory. They leave half of
    /// the limit to operators, some of which cannot spill.
    pub(crate) fn is_memory_short(&self, size: usize) -> bool {
        self.get_memory_pool().reserved() + size > self.options.memory_limit / 8 * 3
            || self.admission.is_process_nearly_full()
    }

    /// Returns 0 for this node, 1 for another node of its region, and 2 otherwise.
    pub(crate) fn compute_distance(&self, node: NodeId) -> u8 {
        let (layout, own_node) = (self.get_network().get_layout(), self.get_node_id());
        let get_region = |node| layout.get_node(node).map(|descriptor| &descriptor.region);
        u8::from(node != own_node) + u8::from(get_region(node) != get_region(own_node))
    }

    fn register_services(self: &Arc<Self>) {
        self.register_service(TASK_SERVICE, task::serve_task);
        self.register_service(BATCH_SERVICE, relay::serve_batch);
        self.register_service(AWAIT_SERVICE, relay::serve_await);
        self.register_service(FETCH_SERVICE, exchange::serve_fetch);
        self.register_service(LOOKUP_SERVICE, lookup::serve_lookup);
        self.register_service(FORWARD_SERVICE, forwarding::serve_forwarded_call);
        self.register_service(PROBE_SERVICE, |executor, request| {
            if let Ok(Some(query)) = decode_message(&request) {
                executor.queries.renew_lease(query);
            }
            ready(Bytes::new())
        });
        let slow_nodes = self.slow_nodes.clone();
        self.get_network().register_message_handler(SLOW_NODE_SERVICE, move |_, message| {
            decode_message(&message).into_iter().for_each(|node| slow_nodes.add_report(node));
        });
        let executor = Arc::downgrade(self);
        self.get_network().register_message_handler(RELEASE_SERVICE, move |_, message| {
            executor.upgrade().inspect(|executor| relay::handle_release(executor, &message));
        });
    }

    /// Once the executor is dropped the response is empty, which callers treat as a failed node.
    fn register_service<F>(self: &Arc<Self>, service: ServiceId, serve: fn(Arc<Self>, Bytes) -> F)
    where
        F: Future<Output = Bytes> + Send + 'static,
    {
        let executor = Arc::downgrade(self);
        self.get_network().register_handler(service, move |_, request| {
            let executor = executor.upgrade();
            async move {
                match executor {
                    Some(executor) => serve(executor, request).await,
                    None => Bytes::new(),
                }
            }
        });
    }
}

fn build_task_context(
    options: &ExecutorOptions,
    spill_directory: Option<SpillDirectory>,
) -> SqlResult<TaskContext> {
    let spill_mode = spill_directory.map_or(DiskManagerMode::Disabled, |directory| {
        DiskManagerMode::Custom(Arc::new(directory))
    });
    let runtime_environment = RuntimeEnvBuilder::new()
        .with_memory_pool(Arc::new(GreedyMemoryPool::new(options.memory_limit)))
        .with_disk_manager_builder(DiskManagerBuilder::default().with_mode(spill_mode))
        .build_arc()
        .map_err(convert_error)?;
    Ok(TaskContext::from(&build_session_state()).with_runtime(runtime_environment))
}
