//! Reads rows by primary key, from the nearest replica of each partition.
//!
//! The keys of a partition travel in consecutive requests, each with its own timeout. So a read of any
//! size times out only if it makes no progress. A response with large rows covers only the first keys.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{pending, ready, try_join_all};
use futures::stream::{self, FuturesUnordered};
use futures::{StreamExt, TryFutureExt};
use parking_lot::Mutex;
use rumordb_network::{Network, NetworkError, TrafficClass};
use rumordb_replication::service::ask_replicas;
use rumordb_replication::{CATCH_UP_CALL_TIMEOUT, CompactCut, NodeState, ReadPlan};
use rumordb_types::hash::hash_key;
use rumordb_types::{
    Distribution, NodeId, PartitionId, SqlError, SqlResult, SqlState, TableSchema, Value,
    VersionVector,
};
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

use crate::Executor;
use crate::protocol::{LOOKUP_SERVICE, decode_message, encode_message};
use crate::runtime::convert_join_error;
use crate::suspicion::probe_node;

/// A replica decodes each page once for each request, so large requests cost less for each key. Their
/// size doubles while they return within [`MAX_GROWING_REQUEST_TIME`].
const MIN_REQUEST_KEY_COUNT: usize = 2048;
const MAX_REQUEST_KEY_COUNT: usize = 1 << 18;
const MAX_GROWING_REQUEST_TIME: Duration = Duration::from_millis(500);
const CONCURRENT_PARTITION_COUNT: usize = 64;
/// The texts and byte strings at which a response ends.
const MAX_RESPONSE_BYTES: usize = 4 << 20;
/// A replica reads this many keys first, to learn the size of the rows.
const FIRST_READ_KEY_COUNT: usize = 8;
/// Each of its further reads has at most this many times the keys of all earlier ones.
const READ_GROWTH_FACTOR: usize = 8;

/// How late a request is when [`wait_for_outage`] sends its first probes.
const PROBE_DELAY: Duration = Duration::from_millis(50);
const PROBE_TIMEOUT: Duration = Duration::from_millis(300);
/// From this long after its timeout on, a request that one replica has refused probes the others. It fails unless
/// one answers [`LAST_PROBE_COUNT`] consecutive probes within [`LAST_PROBE_TIMEOUT`].
const REFUSAL_MARGIN: Duration = Duration::from_millis(300);
const LAST_PROBE_COUNT: usize = 3;
const LAST_PROBE_TIMEOUT: Duration = Duration::from_millis(700);
/// The longest wait for a replica that answers probes. It may be applying a large commit.
const HEALTHY_CLUSTER_TIMEOUT: Duration = Duration::from_secs(30);

/// The reads of a replica that run at the same time, for each query thread.
const READS_PER_QUERY_THREAD: usize = 4;
/// The same for those that replay a long history, for the whole node.
const LARGE_REPLAY_COUNT: usize = 2;

pub(crate) type Rows = Vec<Option<Vec<Value>>>;

/// Receives each key that has a row, and that row, on its arrival. It may shrink the row, or end the read.
pub type RowVisitor<'a> = dyn Fn(&Vec<Value>, &mut Vec<Value>) -> SqlResult<()> + Sync + 'a;

#[derive(Serialize, Deserialize)]
pub(crate) struct LookupRequest {
    partition: PartitionId,
    schema: Arc<TableSchema>,
    keys: Vec<Vec<Value>>,
    cut: CompactCut,
    timeout: Duration,
}

/// Limits the reads that hold a thread and its memory. Each kind has its own queue, so that a read of
/// a few keys waits for no slow one.
pub(crate) struct LookupPermits {
    few_keys: Arc<Semaphore>,
    many_keys: Arc<Semaphore>,
    large_replay: Arc<Semaphore>,
}

impl LookupPermits {
    pub fn new(query_thread_count: usize) -> Self {
        let read_count = READS_PER_QUERY_THREAD * query_thread_count;
        let [few_keys, many_keys, large_replay] =
            [read_count, read_count, LARGE_REPLAY_COUNT].map(Semaphore::new).map(Arc::new);
        Self { few_keys, many_keys, large_replay }
    }
}

/// Returns the row of each of `keys`. `timeout` applies to each request. Without one, a request
/// waits until [`wait_for_outage`] returns.
pub async fn read_rows(
    executor: &Executor,
    schema: &Arc<TableSchema>,
    keys: &[Vec<Value>],
    read_plan: &ReadPlan,
    timeout: Option<Duration>,
    visit_row: &RowVisitor<'_>,
) -> SqlResult<Rows> {
    let mut key_indices = BTreeMap::<PartitionId, Vec<usize>>::new();
    for (index, key) in keys.iter().enumerate() {
        key_indices
            .entry(find_key_partition(executor, schema, key, read_plan)?)
            .or_default()
            .push(index);
    }
    let read_partition = async |partition: PartitionId, indices: Vec<usize>| {
        let cut = executor.get_replication().compact_cut(&read_plan.cut);
        let mut rows = Vec::with_capacity(indices.len());
        let (mut key_count, mut last_time) = (MIN_REQUEST_KEY_COUNT, Duration::ZERO);
        while rows.len() < indices.len() {
            let (chunk, start_time) =
                (indices[rows.len()..].iter().take(key_count), Instant::now());
            let request = LookupRequest {
                partition,
                schema: schema.clone(),
                keys: chunk.map(|&index| keys[index].clone()).collect(),
                cut: cut.clone(),
                timeout: match timeout {
                    Some(timeout) if rows.is_empty() => read_plan.deadline.limit_timeout(timeout),
                    _ => timeout.unwrap_or(HEALTHY_CLUSTER_TIMEOUT),
                },
            };
            let expected_time = 3 * last_time;
            let found_rows =
                read_partition_rows(executor, read_plan, request, expected_time, timeout.is_none())
                    .await?;
            key_count = found_rows.len();
            for mut row in found_rows {
                row.iter_mut().try_for_each(|row| visit_row(&keys[indices[rows.len()]], row))?;
                rows.push(row);
            }
            last_time = start_time.elapsed();
            key_count = match last_time < MAX_GROWING_REQUEST_TIME {
                true => MAX_REQUEST_KEY_COUNT.min(2 * key_count),
                false => key_count,
            };
        }
        SqlResult::Ok(indices.into_iter().zip(rows))
    };
    let mut lookups = stream::iter(key_indices)
        .map(|(partition, indices)| read_partition(partition, indices))
        .buffer_unordered(CONCURRENT_PARTITION_COUNT);
    let mut rows = vec![None; keys.len()];
    while let Some(found_rows) = lookups.next().await {
        found_rows?.for_each(|(index, row)| rows[index] = row);
    }
    Ok(rows)
}

/// Returns once a node that a read of `partition` depends on is unreachable or still
/// reconciling. Those nodes are its replicas, and the nodes with unpublished commits in the cut.
/// Also returns if such a commit may have been lost with a disk.
async fn wait_for_outage(executor: &Executor, read_plan: &ReadPlan, partition: PartitionId) {
    loop {
        let view = executor.get_replication().get_view();
        let published = &view.get_readable_cut().vector;
        let entries = read_plan.cut.vector.iter();
        let unpublished = entries.filter(|&(origin, last)| published.get_sequence(origin) < last);
        let mut unpublished: VersionVector = unpublished.collect();
        let mut nodes: BTreeSet<_> =
            unpublished.iter().map(|(origin, _)| origin.get_node()).collect();
        let may_be_lost = view.get_seals().remove_void_commits(&mut unpublished).is_some()
            || nodes.iter().any(|&node| view.get_node_state(node) == NodeState::Recovering);
        nodes
            .extend(read_plan.layout.get_partition(partition).iter().flat_map(|own| &own.replicas));
        let is_reconciled = nodes.iter().all(|&node| view.is_reconciled(node));
        nodes.remove(&executor.get_node_id());
        let probes = nodes.into_iter().map(|node| probe_node(executor.get_network(), node, None));
        let deadline = Instant::now() + PROBE_TIMEOUT;
        let is_reachable = matches!(timeout_at(deadline, try_join_all(probes)).await, Ok(Ok(_)));
        sleep_until(deadline).await;
        if !is_reconciled || !is_reachable || may_be_lost {
            return;
        }
    }
}

fn find_key_partition(
    executor: &Executor,
    schema: &TableSchema,
    key: &[Value],
    read_plan: &ReadPlan,
) -> SqlResult<PartitionId> {
    let Distribution::Hash(columns) = &schema.distribution else {
        return Ok(read_plan.choose_local_partition(executor.get_node_id()));
    };
    let find_value = |column| key.get(schema.primary_key.iter().position(|index| index == column)?);
    let values = columns.iter().map(find_value).collect::<Option<Vec<_>>>();
    let values = values.ok_or_else(|| {
        SqlError::internal(format!("{key:?} is not a key of table {}", schema.name))
    })?;
    Ok(read_plan.layout.find_partition(hash_key(values)))
}

async fn read_partition_rows(
    executor: &Executor,
    read_plan: &ReadPlan,
    request: LookupRequest,
    expected_time: Duration,
    stops_at_outage: bool,
) -> SqlResult<Rows> {
    let replicas = executor.rank_replicas(read_plan, request.partition);
    let (network, message) = (executor.get_network(), encode_message(&request));
    let awaited_nodes = &Mutex::new(BTreeSet::from_iter(replicas.iter().copied()));
    let replica_count = replicas.len();
    let call_node = |node| {
        let call = network.call_service(node, TrafficClass::Query, LOOKUP_SERVICE, message.clone());
        call.inspect_ok(move |_| _ = awaited_nodes.lock().remove(&node))
    };
    let mut cause = None;
    let accept_response = |response: Bytes| match decode_message::<SqlResult<Rows>>(&response) {
        Ok(Ok(rows)) if (1..=request.keys.len()).contains(&rows.len()) => Some(rows),
        Ok(Err(error)) => {
            cause = Some(error);
            None
        }
        _ => None,
    };
    let suspect_node = |node| executor.suspect_node(node);
    let timeout = if stops_at_outage { request.timeout } else { CATCH_UP_CALL_TIMEOUT };
    let outage = async {
        sleep(PROBE_DELAY + expected_time).await;
        wait_for_outage(executor, read_plan, request.partition).await;
    };
    // The refusal of a replica behind a saturated link can take many seconds to arrive.
    let silence = async {
        sleep(request.timeout + REFUSAL_MARGIN).await;
        while awaited_nodes.lock().len() == replica_count {
            sleep(PROBE_DELAY).await;
        }
        let nodes = awaited_nodes.lock().clone();
        let mut probes =
            FuturesUnordered::from_iter(nodes.iter().map(|&node| probe_repeatedly(network, node)))
                .filter(|result| ready(result.is_ok()));
        if matches!(
            timeout_at(Instant::now() + LAST_PROBE_TIMEOUT, probes.next()).await,
            Ok(Some(_))
        ) {
            pending().await
        }
    };
    let rows = tokio::select! {
        biased;
        rows = ask_replicas(replicas, timeout, call_node, accept_response, suspect_node) => rows,
        () = outage, if stops_at_outage => None,
        () = silence, if !stops_at_outage => None,
    };
    let table_names = std::slice::from_ref(&request.schema.name);
    rows.ok_or_else(|| {
        executor.build_unavailable_error(
            &read_plan.layout,
            table_names,
            &[request.partition],
            cause,
        )
    })
}

async fn probe_repeatedly(network: &Network, node: NodeId) -> Result<(), NetworkError> {
    for _ in 0..LAST_PROBE_COUNT {
        probe_node(network, node, None).await?;
    }
    Ok(())
}

/// The handler of [`LOOKUP_SERVICE`]. It reads on a blocking thread, because the query threads may
/// be busy and the network's must not wait for the disk.
pub async fn serve_lookup(executor: Arc<Executor>, request: Bytes) -> Bytes {
    let read = async {
        let LookupRequest { partition, schema, keys, cut, timeout } = decode_message(&request)?;
        let vector = executor.get_replication().expand_cut(&cut)?.vector;
        executor.get_replication().catch_up_to_cut(partition, &vector, timeout).await?;
        let LookupPermits { few_keys, many_keys, large_replay } = &executor.lookup_permits;
        let permits = if keys.len() <= FIRST_READ_KEY_COUNT { few_keys } else { many_keys };
        let storage = executor.get_replication().get_storage().clone();
        let read = Arc::new(move |may_replay: bool| {
            read_first_rows(&keys, |keys| match may_replay {
                true => storage.read_rows(partition, &schema, keys, &vector),
                false => storage.read_rows_without_large_replay(partition, &schema, keys, &vector),
            })
        });
        let first_read = read.clone();
        match run_read(&executor, permits, move || first_read(false)).await {
            Err(error) if error.state == SqlState::OUT_OF_MEMORY => {
                run_read(&executor, large_replay, move || read(true)).await
            }
            result => result,
        }
    };
    encode_message(&read.await)
}

/// Runs `read` on a blocking thread. That holds one of `permits`, also if the call is cancelled.
async fn run_read(
    executor: &Executor,
    permits: &Arc<Semaphore>,
    read: impl FnOnce() -> SqlResult<Rows> + Send + 'static,
) -> SqlResult<Rows> {
    let permit = permits.clone().acquire_owned().await.expect("the semaphore is never closed");
    let read =
        executor.get_network().get_runtime(TrafficClass::Control).spawn_blocking(move || {
            let _permit = permit;
            read()
        });
    read.await.map_err(convert_join_error)?
}

/// Returns the rows of the first `keys`, up to about [`MAX_RESPONSE_BYTES`].
fn read_first_rows(
    keys: &[Vec<Value>],
    read_rows: impl Fn(&[Vec<Value>]) -> SqlResult<Rows>,
) -> SqlResult<Rows> {
    let measure_value = |value: &Value| match value {
        Value::Text(text) => text.len(),
        Value::Bytes(bytes) => bytes.len(),
        _ => 0,
    };
    let (mut rows, mut byte_count, mut key_count) = (Vec::new(), 0, FIRST_READ_KEY_COUNT);
    while rows.len() < keys.len() && key_count > 0 {
        let part = read_rows(&keys[rows.len()..keys.len().min(rows.len() + key_count)])?;
        byte_count += part.iter().flatten().flatten().map(measure_value).sum::<usize>();
        rows.extend(part);
        let fitting_count =
            MAX_RESPONSE_BYTES.saturating_sub(byte_count) / (1 + byte_count / rows.len());
        key_count = fitting_count.min(READ_GROWTH_FACTOR * rows.len());
    }
    Ok(rows)
}
