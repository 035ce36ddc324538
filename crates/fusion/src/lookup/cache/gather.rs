//! Collects the changed and the requested rows of dimensions from their owners.
//!
//! Many owners are asked through a tree: for 100, the caller asks 10 *collectors*, each of which
//! asks 10 owners. A node that fails or is slow is replaced by the next candidate, and the first
//! response counts, since all are for the same cut.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use futures::future::{FutureExt, try_join_all};
use futures::stream::{FuturesUnordered, StreamExt};
use itertools::Itertools;
use rumordb_execution::{Executor, QueryId, TaskEnvironment};
use rumordb_kernels::{IntegerVector, find_slice, get_type_bounds};
use rumordb_network::{ServiceId, TrafficClass};
use rumordb_replication::ReadPlan;
use rumordb_storage::{CutRange, SequenceBounds, Storage};
use rumordb_types::array::{build_array, read_value};
use rumordb_types::hash::{hash_bytes, hash_integer, invert_integer_hash};
use rumordb_types::layout::REPLICA_COUNT;
use rumordb_types::{
    ColumnType, HashRange, Layout, NodeId, PartitionId, SqlError, SqlResult, SqlState, TableSchema,
    Value, VersionVector,
};
use serde::Serialize;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, sleep, timeout};

use super::hedge_backoff::HedgeBackoff;
use super::protocol::{
    EncodedResponse, KeyedRow, OwnerGroup, ROW_SERVICE, Role, RowRequest, RowResponse,
    TableRequest, TableRows,
};
use crate::wire::{build_protocol_error, decode_message, encode_message};

/// The highest number of owners that a node asks for changes without relays and collectors.
const MAX_DIRECT_OWNER_COUNT: usize = 6;
/// The time after which the next replica is asked too. Each level of the tree waits for the
/// replacement of a node below it.
const OWNER_HEDGE_DELAY: Duration = Duration::from_millis(80);
const COLLECTOR_HEDGE_DELAY: Duration = Duration::from_millis(200);
const RELAY_HEDGE_DELAY: Duration = Duration::from_millis(350);
/// A refresh can also wait for the next batch of its relay.
const REFRESH_HEDGE_DELAY: Duration = Duration::from_millis(800);
/// The number of nodes that are tried as a relay or as one collector.
const CANDIDATE_COUNT: usize = 3;
const CALL_TIMEOUT: Duration = Duration::from_secs(2);
/// How long an owner waits for the commits of a label. It lets the next replica answer first, whose
/// response is usable where that of a replica that has just returned is not.
const LABEL_TIMEOUT: Duration = Duration::from_millis(300);
/// The limit on the changed rows of a table. Sending more to every node costs more than a new fetch.
const MAX_CHANGED_ROW_COUNT: usize = 32_768;
const MIN_CHANGED_ROW_LIMIT_PER_PARTITION: usize = 256;
/// All nodes of a region request keys at once, so each owner reads about as many as each node
/// requests. This many reads cost about as much as a scan of the dimension, and a call from each node.
const MAX_KEY_READ_COUNT: usize = 4096;

/// Makes the calls of one task, relay or refresh.
#[derive(Clone)]
pub(super) struct RowCaller {
    pub executor: Arc<Executor>,
    pub query: QueryId,
    pub read_plan: ReadPlan,
    /// The task that the calls are charged to.
    pub environment: Option<Arc<TaskEnvironment>>,
}

/// What the owners answer to a [`RowRequest`] of one service.
pub(super) trait OwnerResponse: Sized + Send + 'static {
    const SERVICE: ServiceId;

    /// Answers `request` for one of `partition_count` partitions, whose replica holds its cut.
    fn read_partition(
        storage: &Storage,
        request: &RowRequest,
        partition: &(PartitionId, HashRange),
        partition_count: usize,
    ) -> SqlResult<Self>;

    /// Combines the `responses` of disjoint sets of partitions to `request`.
    fn merge_responses(request: &RowRequest, responses: Vec<Self>) -> Self;

    fn decode_reply(reply: &Bytes, executor: &Executor, request: &RowRequest) -> SqlResult<Self>;
}

impl OwnerResponse for RowResponse {
    const SERVICE: ServiceId = ROW_SERVICE;

    fn read_partition(
        storage: &Storage,
        request: &RowRequest,
        partition: &(PartitionId, HashRange),
        partition_count: usize,
    ) -> SqlResult<Self> {
        let max_row_count =
            (MAX_CHANGED_ROW_COUNT / partition_count).max(MIN_CHANGED_ROW_LIMIT_PER_PARTITION);
        read_partition(storage, request, partition, max_row_count)
    }

    fn merge_responses(request: &RowRequest, responses: Vec<Self>) -> Self {
        Self::merge_rows(request, responses)
    }

    fn decode_reply(reply: &Bytes, executor: &Executor, request: &RowRequest) -> SqlResult<Self> {
        decode_message::<SqlResult<EncodedResponse>>(reply)??.decode_response(executor, request)
    }
}

/// Sends one request to other nodes.
#[derive(Clone, Copy)]
pub(super) struct RequestSender<'a> {
    pub executor: &'a Executor,
    pub environment: Option<&'a TaskEnvironment>,
    pub request: &'a RowRequest,
}

impl RowCaller {
    /// Asks the owners of all partitions that `request` concerns.
    pub async fn gather_rows(&self, request: &RowRequest) -> SqlResult<RowResponse> {
        self.gather_responses(request).await
    }

    /// Does the same for any service.
    pub async fn gather_responses<R: OwnerResponse>(&self, request: &RowRequest) -> SqlResult<R> {
        let (sender, groups) = (self.build_sender(request), self.group_partitions(request));
        if groups.len() <= 2 * MAX_DIRECT_OWNER_COUNT || request.label.is_none() {
            return sender.call_owners(&groups).await;
        }
        let calls = groups
            .chunks(groups.len().isqrt())
            .map(|groups| sender.call_collector(groups, self.query));
        Ok(R::merge_responses(request, try_join_all(calls.collect_vec()).await?))
    }

    /// Does what [`Self::gather_rows`] does, through a relay of `query` or else of refreshes if the
    /// region is large. The nodes of a region choose the same relay, because they rank replicas alike.
    pub async fn gather_through_relay(
        &self,
        request: &RowRequest,
        query: Option<QueryId>,
    ) -> SqlResult<RowResponse> {
        if !uses_relays(&self.read_plan.layout) {
            return self.gather_rows(request).await;
        }
        let seed = query.map_or_else(|| self.hash_region(), |query| query.random_bits);
        let role = query.map_or(Role::RefreshRelay, Role::QueryRelay);
        let hedge_delay = query.map_or(REFRESH_HEDGE_DELAY, |_| RELAY_HEDGE_DELAY);
        self.call_relay(request, &role, seed, hedge_delay).await
    }

    /// Sends `request` to the relay that the nodes of this region choose for `seed`.
    pub async fn call_relay<R: OwnerResponse>(
        &self,
        request: &RowRequest,
        role: &Role,
        seed: u64,
        hedge_delay: Duration,
    ) -> SqlResult<R> {
        let partitions = &self.read_plan.layout.partitions;
        let first_index = seed as usize % partitions.len();
        let relays = (partitions.iter().cycle().skip(first_index).take(partitions.len()))
            .filter_map(|partition| self.rank_replicas(partition.id).first().copied());
        let relays = relays.unique().take(CANDIDATE_COUNT).collect_vec();
        self.build_sender(request).race_nodes(&relays, role, hedge_delay).await
    }

    fn hash_region(&self) -> u64 {
        let node = self.read_plan.layout.get_node(self.executor.get_network().get_node_id());
        node.map_or(0, |node| hash_bytes(node.region.as_bytes()))
    }

    fn build_sender<'a>(&'a self, request: &'a RowRequest) -> RequestSender<'a> {
        RequestSender {
            executor: &self.executor,
            environment: self.environment.as_deref(),
            request,
        }
    }

    pub fn rank_replicas(&self, partition: PartitionId) -> Vec<NodeId> {
        let mut replicas = self.executor.rank_replicas(&self.read_plan, partition);
        // A replica with a backlog would pull it at once, past the limits of reconciliation.
        let is_current = |node: &NodeId| !self.read_plan.avoided_nodes.contains(node);
        if replicas.iter().any(is_current) {
            replicas.retain(is_current);
        }
        replicas
    }

    fn group_partitions(&self, request: &RowRequest) -> Vec<OwnerGroup> {
        let has_keys =
            |range| request.tables.iter().any(|table| !find_slice(&table.keys, range).is_empty());
        (self.read_plan.layout.partitions.iter())
            .filter(|partition| request.label.is_some() || has_keys(&partition.hash_range))
            .map(|partition| {
                (self.rank_replicas(partition.id), (partition.id, partition.hash_range.clone()))
            })
            .into_group_map()
            .into_iter()
            .sorted_by_key(|(_, partitions)| partitions[0].0)
            .map(|(replicas, partitions)| OwnerGroup { replicas, partitions })
            .collect()
    }
}

impl RequestSender<'_> {
    pub async fn call_owners<R: OwnerResponse>(self, groups: &[OwnerGroup]) -> SqlResult<R> {
        let calls = groups.iter().map(|group| self.call_owner(group)).collect_vec();
        Ok(R::merge_responses(self.request, try_join_all(calls).await?))
    }

    async fn call_owner<R: OwnerResponse>(self, group: &OwnerGroup) -> SqlResult<R> {
        self.race_nodes(&group.replicas, &Role::Owner(group.partitions.clone()), OWNER_HEDGE_DELAY)
            .await
    }

    async fn call_collector<R: OwnerResponse>(
        self,
        groups: &[OwnerGroup],
        query: QueryId,
    ) -> SqlResult<R> {
        let rotated = groups.iter().cycle().skip(query.random_bits as usize % groups.len());
        let collectors = rotated.take(CANDIDATE_COUNT).filter_map(|group| group.replicas.first());
        let collectors = collectors
            .chain(&groups[0].replicas)
            .copied()
            .unique()
            .take(CANDIDATE_COUNT)
            .collect_vec();
        self.race_nodes(&collectors, &Role::Collector(groups.to_vec()), COLLECTOR_HEDGE_DELAY).await
    }

    /// Returns the first response. Each of `nodes` is called after a failure or after `hedge_delay`.
    async fn race_nodes<R: OwnerResponse>(
        self,
        nodes: &[NodeId],
        role: &Role,
        hedge_delay: Duration,
    ) -> SqlResult<R> {
        let backoff = self.executor.get_node_state::<HedgeBackoff>();
        let race_calls = async {
            let (mut nodes, mut calls) = (nodes.iter().enumerate(), FuturesUnordered::new());
            let mut last_error = build_unavailable_error("no replica is reachable");
            loop {
                if let Some((index, &node)) = nodes.next() {
                    calls.push(self.call_node(node, role).map(move |result| (index, result)));
                }
                match timeout(backoff.scale_delay(hedge_delay), calls.next()).await {
                    Ok(Some((index, Ok(response)))) => {
                        backoff.record_response(index, !calls.is_empty());
                        return Ok(response);
                    }
                    Ok(Some((_, Err(error)))) => last_error = error,
                    Ok(None) => return Err(last_error),
                    Err(_) => {}
                }
            }
        };
        let deadline = self.environment.map(|environment| environment.get_read_plan().deadline);
        let call_timeout = deadline.unwrap_or_default().limit_timeout(CALL_TIMEOUT);
        let result = timeout(call_timeout, race_calls).await;
        result.inspect_err(|_| backoff.record_useless_hedge()).map_err(build_unavailable_error)?
    }

    async fn call_node<R: OwnerResponse>(self, node: NodeId, role: &Role) -> SqlResult<R> {
        let contains_key = |partitions: &[(_, HashRange)], key: &u64| {
            partitions.iter().any(|(_, range)| range.contains(key))
        };
        let request = self.request.encode_request(self.executor, |key| match role {
            Role::Owner(partitions) => contains_key(partitions, key),
            Role::Collector(groups) => {
                groups.iter().any(|group| contains_key(&group.partitions, key))
            }
            Role::QueryRelay(_)
            | Role::RefreshRelay
            | Role::GroupRelay
            | Role::PastRegionRelay
            | Role::PastGroupRelay => true,
        });
        let request = encode_message(&(role, request))?;
        let (network, request_size) = (self.executor.get_network(), request.len());
        let call = network.call_service(node, TrafficClass::Query, R::SERVICE, request);
        let response = call.await.map_err(build_unavailable_error)?;
        if let Some(environment) = self.environment {
            environment.add_call_metrics(node, request_size, response.len(), Duration::ZERO);
        }
        R::decode_reply(&response, self.executor, self.request)
    }
}

/// Makes `answer_request` handle the calls of `service`, until `executor` is dropped.
pub(super) fn register_service<R: Serialize, F: Future<Output = SqlResult<R>> + Send + 'static>(
    executor: &Arc<Executor>,
    service: ServiceId,
    answer_request: fn(Arc<Executor>, Bytes) -> F,
) {
    let weak_executor = Arc::downgrade(executor);
    executor.get_network().register_handler(service, move |_, request: Bytes| {
        let answer = weak_executor.upgrade().map(|executor| answer_request(executor, request));
        async move {
            let response = match answer {
                Some(answer) => answer.await,
                None => Err(build_unavailable_error("the node is shutting down")),
            };
            encode_message(&response).unwrap_or_default()
        }
    });
}

/// Returns whether a region of `layout` has too many owners for each node to ask them for changes.
pub(super) fn uses_relays(layout: &Layout) -> bool {
    layout.nodes.len() > MAX_DIRECT_OWNER_COUNT * REPLICA_COUNT
}

/// Returns whether owners should read `key_count` keys one by one, instead of scanning.
pub(super) fn prefers_key_reads(key_count: usize) -> bool {
    key_count <= MAX_KEY_READ_COUNT
}

/// Limits the threads that read rows for other nodes. They have the priority of the threads that apply
/// commits, and a read that its caller has abandoned leaves this queue.
#[derive(Default)]
struct ReadPermits(OnceLock<Arc<Semaphore>>);

impl ReadPermits {
    async fn acquire_permit(&self, executor: &Executor) -> Option<OwnedSemaphorePermit> {
        // A large read must not delay all others.
        let create_semaphore = || Semaphore::new(executor.get_thread_count() + 1).into();
        Arc::clone(self.0.get_or_init(create_semaphore)).acquire_owned().await.ok()
    }
}

/// Answers `request` from this node's replicas of `partitions`.
pub(super) async fn read_partitions<R: OwnerResponse>(
    executor: &Executor,
    request: RowRequest,
    partitions: Vec<(PartitionId, HashRange)>,
) -> SqlResult<R> {
    let replication = executor.get_replication();
    for (partition, _) in &partitions {
        replication.wait_for_cut(*partition, &request.cut.vector, CALL_TIMEOUT).await?;
    }
    if let Some(CutRange { ceiling, .. }) = &request.label {
        // The label may be from the other side of a partition, so this must not pull its commits.
        let lacks_label =
            |(partition, _): &_| !replication.get_storage().get_vector(*partition).covers(ceiling);
        let deadline = Instant::now() + LABEL_TIMEOUT;
        while partitions.iter().any(lacks_label) && Instant::now() < deadline {
            sleep(LABEL_TIMEOUT / 30).await;
        }
    }
    let partition_count = executor.get_network().get_layout().partitions.len().max(1);
    let storage = Arc::clone(replication.get_storage());
    // All tasks of a query wait for this short read, so it does not queue on the query threads.
    let permit = executor.get_node_state::<ReadPermits>().acquire_permit(executor).await;
    let read_task = tokio::task::spawn_blocking(move || {
        let _permit = permit;
        let responses = partitions
            .iter()
            .map(|partition| R::read_partition(&storage, &request, partition, partition_count));
        Ok(R::merge_responses(&request, responses.collect::<SqlResult<_>>()?))
    });
    read_task.await.map_err(|error| SqlError::internal(error.to_string()))?
}

fn read_partition(
    storage: &Storage,
    request: &RowRequest,
    (partition, hash_range): &(PartitionId, HashRange),
    max_row_count: usize,
) -> SqlResult<RowResponse> {
    let (cut, mut range, mut tables) = (&request.cut.vector, None::<CutRange>, Vec::new());
    let mut read_table = |TableRequest { schema, keys }: &TableRequest| -> SqlResult<_> {
        let (mut changed_rows, mut bounds) = (Vec::<KeyedRow>::new(), SequenceBounds::default());
        let mut alternatives = Vec::new();
        if let Some(CutRange { floor, .. }) = &request.label {
            let Some(changes) =
                storage.read_changes(*partition, schema, floor, cut, max_row_count)?
            else {
                return Ok(None);
            };
            range.get_or_insert_with(|| changes.range.clone()).ceiling.meet(&changes.range.ceiling);
            bounds = changes.bounds;
            changed_rows = hash_keys(schema, changes.rows)?;
            let find_hash = |(index, row): (usize, _)| (changed_rows[index].0, row);
            alternatives.extend(changes.alternatives.into_iter().map(find_hash));
        }
        let requested_rows =
            read_keys(storage, *partition, schema, &keys[find_slice(keys, hash_range)], cut)?;
        Ok(Some(TableRows::new(schema, changed_rows, bounds, alternatives, requested_rows)))
    };
    for table in &request.tables {
        match read_table(table) {
            // The rows of a dropped table are gone, which must not fail the other tables.
            Err(error) if error.state == SqlState::DATA_UNAVAILABLE => {}
            rows => tables.extend(rows?),
        }
    }
    let range = range.unwrap_or_else(|| CutRange::from_cut(cut));
    Ok(RowResponse { cut: request.cut.clone(), range, tables, query: None })
}

/// Replaces the key of each of `entries`, which is one of `schema`, by its hash.
pub(super) fn hash_keys<T>(
    schema: &TableSchema,
    entries: Vec<(Vec<Value>, T)>,
) -> SqlResult<Vec<(u64, T)>> {
    let keys = entries.iter().flat_map(|(key, _)| key).collect_vec();
    let keys = IntegerVector::from_array(&build_array(get_key_type(schema)?, keys)?)?.to_integers();
    Ok(keys.iter().zip(entries).map(|(&key, (_, value))| (hash_integer(key), value)).collect())
}

pub(super) fn read_keys(
    storage: &Storage,
    partition: PartitionId,
    schema: &TableSchema,
    hashes: &[u64],
    cut: &VersionVector,
) -> SqlResult<Vec<KeyedRow>> {
    if hashes.is_empty() {
        return Ok(Vec::new());
    }
    // The column of the fact table can have a wider type than the key.
    let data_type = get_key_type(schema)?.to_arrow();
    let bounds = get_type_bounds(&data_type)
        .ok_or_else(|| build_protocol_error("expected an integer key"))?;
    let is_in_range =
        |&hash: &u64| (bounds.min..=bounds.max).contains(&invert_integer_hash(hash).into());
    let (hashes, other_hashes): (Vec<_>, Vec<_>) = hashes.iter().copied().partition(is_in_range);
    let keys = IntegerVector::from_integers(
        hashes.iter().map(|&hash| invert_integer_hash(hash)).collect(),
    );
    let keys = keys.to_array(&data_type)?;
    let keys = (0..keys.len()).map(|index| Ok(vec![read_value(&keys, index)?]));
    let rows = storage.read_rows(
        partition,
        schema,
        &keys.collect::<SqlResult<Vec<Vec<Value>>>>()?,
        cut,
    )?;
    Ok(hashes
        .into_iter()
        .zip(rows)
        .chain(other_hashes.into_iter().map(|hash| (hash, None)))
        .collect())
}

fn get_key_type(schema: &TableSchema) -> SqlResult<ColumnType> {
    schema
        .columns
        .first()
        .map(|column| column.column_type)
        .ok_or_else(|| build_protocol_error("expected a key column"))
}

pub(super) fn build_unavailable_error(cause: impl std::fmt::Display) -> SqlError {
    SqlError::new(
        SqlState::DATA_UNAVAILABLE,
        format!("cannot read the rows of a dimension: {cause}"),
    )
}
