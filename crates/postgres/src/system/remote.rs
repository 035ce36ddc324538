//! Reads the summaries, conflicts and catalogs of other nodes' replicas, and their running queries.

use std::collections::{BTreeSet, HashMap};
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, stream};
use itertools::Itertools;
use rumordb_execution::ask_replicas;
use rumordb_network::{NetworkError, ServiceId, TrafficClass};
use rumordb_replication::{
    CATCH_UP_CALL_TIMEOUT, CompactCut, DeferredCommits, NodeState, ReadPlan, Replication,
    ReplicationHealth,
};
use rumordb_storage::{
    ErasureReport, ReplicaSummary, Storage, TableSize, TimeProbe, TimeReport, WriteFilter,
    WriteSummary,
};
use rumordb_types::{
    Cut, Layout, NodeId, OriginId, PartitionId, SqlError, SqlResult, SqlState, TableId, Value,
    VersionVector,
};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout_at};

use super::activity::build_resource_row;
use super::conflicts::{Page, PageRequest};
use super::connections::{RoleFilter, Signal, get_connection_node};
use super::layout::list_local_replicas;
use crate::erasure::preparation::{prepare_local_erasure, prepare_local_sweep};
use crate::erasure::{RemovalState, discard_void_commits, remove_erased_values};
use crate::node::{Node, convert_join_error};
use crate::recycle_bin::copy_local_conflicts;
use crate::values::Row;

const SERVICE: ServiceId = ServiceId(70);
const FORMAT_VERSION: u8 = 1;
const CONCURRENT_CALL_COUNT: usize = 64;
/// How long a read waits for any replica to report the catalog at its cut.
const CATALOG_TIMEOUT: Duration = Duration::from_secs(7);
/// How long a node that is not ready waits for the catalog of a peer.
const PEER_CATALOG_TIMEOUT: Duration = Duration::from_secs(3);
/// How long a commit with DDL waits for any replica to search a table.
const SEARCH_TIMEOUT: Duration = Duration::from_secs(10);
/// How long a request to all nodes waits for each.
const NODE_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Serialize, Deserialize)]
enum Request {
    SummarizeReplica(PartitionId),
    ReadConflicts(PageRequest),
    ReadCatalogVersion(PartitionId, CompactCut, Vec<String>, Duration),
    ReadCatalog,
    MeasureHealth,
    ListQueries,
    CancelQueries(Vec<String>),
    ListResources,
    ListStoredReplicas,
    ReportTimes(Vec<TimeProbe>),
    ConfirmExpiries(VersionVector),
    ListConnections(RoleFilter),
    ListHistory(RoleFilter),
    SignalConnection(i32, Signal, RoleFilter),
    MeasureTables,
    CheckMemoryPressure,
    CancelAbandonedQueries,
    NeedsErasure(CompactCut),
    ExpediteErasure(VersionVector),
    PrepareErasure(PartitionId, CompactCut),
    PrepareSweep(PartitionId, CompactCut, BTreeSet<TableId>),
    DiscardVoidCommits,
    ListAcknowledgedCommits,
    ReadCatalogEntries {
        commits: VersionVector,
        version: VersionVector,
    },
    ConfirmDdl(VersionVector),
    ListDeferredCommits,
    CopyConflicts {
        partition: PartitionId,
        cut: CompactCut,
        removals: CompactCut,
        generations: Vec<TableId>,
    },
    SummarizeWrites {
        partition: PartitionId,
        cut: CompactCut,
        filter: WriteFilter,
        cut_timeout: Duration,
    },
    CheckFullDisk,
    ListExcessGenerations,
}

/// Answers the requests of this module at `node`.
pub fn register_service(node: &Arc<Node>) {
    let weak_node = Arc::downgrade(node);
    node.replication.get_network().register_handler(SERVICE, move |_, request| {
        let response = answer_request(weak_node.clone(), request);
        async {
            response.await.unwrap_or_else(|error| encode_message(&SqlResult::<()>::Err(error)))
        }
    });
}

/// Returns the summary of each replica whose node answers and can read it.
pub(super) async fn fetch_summaries(
    replication: &Replication,
) -> SqlResult<Vec<(PartitionId, NodeId, ReplicaSummary)>> {
    // Like that of a query, this reference to the layout keeps its replicas.
    let layout = replication.choose_stable_cut(&Default::default()).layout;
    let replicas = layout
        .partitions
        .iter()
        .flat_map(|partition| partition.replicas.iter().map(|&node| (partition.id, node)));
    let calls = replicas
        .map(|(partition, node)| async move {
            let response =
                call_node(replication, node, &Request::SummarizeReplica(partition)).await.ok()?;
            let is_unreadable = response.as_ref().is_err_and(|error| {
                [SqlState::DATA_CORRUPTED, SqlState::IO_ERROR].contains(&error.state)
            });
            (!is_unreadable).then(|| response.map(|summary| (partition, node, summary)))
        })
        .collect_vec();
    let responses: Vec<_> =
        stream::iter(calls).buffer_unordered(CONCURRENT_CALL_COUNT).collect().await;
    responses.into_iter().flatten().collect()
}

/// Returns the name and the health of each node that answers.
pub(super) async fn fetch_health(replication: &Replication) -> Vec<(String, ReplicationHealth)> {
    let layout = replication.get_network().get_layout();
    let responses = call_all_nodes(replication, Request::MeasureHealth).await.into_iter();
    responses.map(|(node, health)| (super::get_node_name(&layout, node), health)).collect()
}

/// Returns the rows of `system.queries`, from the nodes that answer.
pub async fn list_queries(replication: &Replication) -> Vec<Row> {
    fetch_node_rows(replication, Request::ListQueries).await
}

/// Returns the rows of `pg_stat_activity` that pass `filter`, from the nodes that answer.
pub async fn list_connections(replication: &Replication, filter: RoleFilter) -> Vec<Row> {
    fetch_node_rows(replication, Request::ListConnections(filter)).await
}

/// Returns the rows of `system.query_history` that pass `filter`, from the nodes that answer.
pub async fn list_history(replication: &Replication, filter: RoleFilter) -> Vec<Row> {
    fetch_node_rows(replication, Request::ListHistory(filter)).await
}

/// Sends `signal` to the connection with `process_id` at any node, and returns whether there is one.
pub async fn signal_connection(
    replication: &Replication,
    process_id: i32,
    signal: Signal,
    filter: RoleFilter,
) -> SqlResult<bool> {
    let node = get_connection_node(process_id);
    match call_node(replication, node, &Request::SignalConnection(process_id, signal, filter)).await
    {
        Ok(result) => result,
        Err(NetworkError::UnknownNode(_)) => Ok(false),
        Err(error) => {
            let name = super::get_node_name(&replication.get_network().get_layout(), node);
            let message = format!("cannot signal connection {process_id} at node {name}: {error}");
            Err(SqlError::new(SqlState::DATA_UNAVAILABLE, message))
        }
    }
}

/// The size of each table in each replica of one node.
type ReplicaSizes = HashMap<PartitionId, Vec<(TableId, TableSize)>>;

/// Returns the sizes at each node that answers.
pub(super) async fn fetch_replica_sizes(
    replication: &Replication,
) -> HashMap<NodeId, ReplicaSizes> {
    call_all_nodes(replication, Request::MeasureTables).await.into_iter().collect()
}

/// Returns the rows of `system.resources`, from the nodes that answer.
pub async fn list_resources(replication: &Replication) -> Vec<Row> {
    fetch_node_rows(replication, Request::ListResources).await
}

/// Returns the rows of `system.stored_replicas`, from the nodes that answer.
pub async fn list_stored_replicas(replication: &Replication) -> Vec<Row> {
    fetch_node_rows(replication, Request::ListStoredReplicas).await
}

/// Cancels the queries with `ids` at any node, and returns the number that were still running.
pub async fn cancel_queries(replication: &Replication, ids: Vec<String>) -> usize {
    let counts = call_all_nodes::<usize>(replication, Request::CancelQueries(ids)).await;
    counts.into_iter().map(|(_, count)| count).sum()
}

/// Frees memory after a statement has lacked it, and returns whether there was any to free.
///
/// A result that no client reads holds memory on every node that runs its query. All such queries
/// are cancelled, unless little memory is reserved: then the statement was too large by itself.
pub async fn cancel_abandoned_queries(replication: &Replication) -> bool {
    /// Lets the nodes free the memory of a query that has just ended.
    const RELEASE_DELAY: Duration = Duration::from_millis(250);
    tokio::time::sleep(RELEASE_DELAY).await;
    let pressures = call_all_nodes::<bool>(replication, Request::CheckMemoryPressure).await;
    if !pressures.into_iter().any(|(_, has_pressure)| has_pressure) {
        return false;
    }
    let counts = call_all_nodes::<usize>(replication, Request::CancelAbandonedQueries).await;
    let has_cancelled = counts.into_iter().any(|(_, count)| count > 0);
    if has_cancelled {
        tokio::time::sleep(RELEASE_DELAY).await;
    }
    has_cancelled
}

/// Returns whether any node that answers has a full disk.
pub async fn has_full_disk(replication: &Replication) -> bool {
    let responses = call_all_nodes::<bool>(replication, Request::CheckFullDisk).await;
    responses.into_iter().any(|(_, is_full)| is_full)
}

/// Returns the reports of the nodes that answer.
pub async fn fetch_time_reports(
    replication: &Replication,
    probes: Vec<TimeProbe>,
) -> Vec<TimeReport> {
    let responses = call_all_nodes(replication, Request::ReportTimes(probes)).await;
    responses.into_iter().map(|(_, report)| report).collect()
}

/// The joined answers of the nodes to [`fetch_acknowledged_commits`].
#[derive(Default)]
pub struct AcknowledgedCommits {
    pub commits: VersionVector,
    pub answering_nodes: BTreeSet<NodeId>,
    /// The number of answers of nodes that have no sign of an old or empty disk.
    pub current_disk_count: usize,
    /// The tables of the deferred commits that `commits` lacks.
    pub omitted_tables: BTreeSet<TableId>,
}

/// Returns the commits that the nodes which answer have acknowledged, mirrored or seen published.
/// During an outage it omits the deferred ones.
pub async fn fetch_acknowledged_commits(replication: &Replication) -> AcknowledgedCommits {
    let responses = call_all_nodes::<(_, bool, bool, BTreeSet<TableId>)>(
        replication,
        Request::ListAcknowledgedCommits,
    );
    let (mut acknowledged, mut hung_nodes) = (AcknowledgedCommits::default(), Vec::new());
    for (node, (cut, is_disk_current, is_disk_hung, omitted_tables)) in responses.await {
        let Ok(cut) = replication.expand_cut(&cut) else { continue };
        acknowledged.commits.join(&cut.vector);
        acknowledged.answering_nodes.insert(node);
        acknowledged.omitted_tables.extend(omitted_tables);
        acknowledged.current_disk_count += usize::from(is_disk_current);
        hung_nodes.extend((is_disk_current && is_disk_hung).then_some((node, cut.vector)));
    }
    // A node acknowledges and publishes no commit that only its mirror has stored.
    for (node, stored) in hung_nodes {
        let limit_sequence = |(origin, sequence): (OriginId, u64)| match origin.get_node() == node {
            true => (origin, stored.get_sequence(origin)),
            false => (origin, sequence),
        };
        acknowledged.commits = acknowledged.commits.iter().map(limit_sequence).collect();
    }
    acknowledged
}

async fn list_acknowledged_commits(
    replication: &Replication,
) -> SqlResult<(CompactCut, bool, bool, BTreeSet<TableId>)> {
    // A commit leaves the log only after it has entered the frontier, so the log is read first.
    let ranges = replication.list_log_ranges().await?;
    let deferred = list_blocked_commits(replication).await?;
    let view = replication.get_view();
    let mut cut = view.build_newest_cut();
    for (origin, from, to) in ranges {
        let commits = deferred.iter().find(|commits| commits.predecessor.origin == origin);
        let to = commits.map_or(to, |commits| commits.predecessor.sequence.min(to));
        // A mirror confirms no batch after a gap.
        if from <= cut.vector.get_sequence(origin) {
            cut.vector.advance_origin(origin, to);
        }
    }
    Ok((
        replication.compact_cut(&cut),
        view.describe_outdated_catalog().is_none(),
        view.is_disk_hung,
        deferred.into_iter().flat_map(|commits| commits.tables).collect(),
    ))
}

/// Returns the deferred commits in this node's log during an outage, which they may outlast.
pub async fn list_blocked_commits(replication: &Replication) -> SqlResult<Vec<DeferredCommits>> {
    match replication.list_node_states().iter().any(|(_, state)| *state == NodeState::Down) {
        true => replication.list_deferred_commits().await,
        false => Ok(Vec::new()),
    }
}

/// Returns the deferred commits in the logs of those of `nodes` that answer within `timeout`.
pub async fn fetch_deferred_commits(
    replication: &Replication,
    nodes: BTreeSet<NodeId>,
    timeout: Duration,
) -> Vec<DeferredCommits> {
    let calls = nodes.into_iter().map(|node| async move {
        let call = call_replica::<Vec<_>>(replication, node, &Request::ListDeferredCommits);
        tokio::time::timeout(timeout, call).await.ok()?.ok()
    });
    futures::future::join_all(calls).await.into_iter().flatten().flatten().collect()
}

/// Returns, for each node that answers, the part of `commits` that all its cuts in use hold, and that
/// cannot become void. No cut holds a void expiry, so its discarded rows would make the table unreadable.
pub async fn confirm_expiries(
    replication: &Replication,
    commits: VersionVector,
) -> Vec<(NodeId, VersionVector)> {
    call_all_nodes(replication, Request::ConfirmExpiries(commits)).await
}

/// Returns, for each node that answers, the part of `commits` that its cuts in use hold.
pub async fn confirm_ddl(
    replication: &Replication,
    commits: VersionVector,
) -> Vec<(NodeId, VersionVector)> {
    call_all_nodes(replication, Request::ConfirmDdl(commits)).await
}

/// Returns, for each node that answers, whether it holds a deletion in `cut` that awaits an erasure.
pub async fn fetch_erasure_needs(replication: &Replication, cut: &Cut) -> Vec<bool> {
    let responses =
        call_all_nodes(replication, Request::NeedsErasure(replication.compact_cut(cut)));
    responses.await.into_iter().map(|(_, needs_erasure)| needs_erasure).collect()
}

/// Lets a replica of `partition` in `read_plan` run [`prepare_local_erasure`], and returns its result.
pub async fn request_erasure_preparation(
    replication: &Replication,
    read_plan: &ReadPlan,
    partition: PartitionId,
    cut: &Cut,
) -> SqlResult<(ErasureReport, Cut)> {
    let request = Request::PrepareErasure(partition, replication.compact_cut(cut));
    request_preparation(replication, read_plan, partition, request).await
}

/// Does the same for [`prepare_local_sweep`].
pub async fn request_sweep_preparation(
    replication: &Replication,
    read_plan: &ReadPlan,
    partition: PartitionId,
    cut: &Cut,
    generations: &BTreeSet<TableId>,
) -> SqlResult<Cut> {
    let request =
        Request::PrepareSweep(partition, replication.compact_cut(cut), generations.clone());
    request_preparation(replication, read_plan, partition, request).await
}

async fn request_preparation<T: DeserializeOwned>(
    replication: &Replication,
    read_plan: &ReadPlan,
    partition: PartitionId,
    request: Request,
) -> SqlResult<T> {
    let nodes = read_plan.get_replicas(partition);
    (call_any_node(replication, nodes, &request, CATCH_UP_CALL_TIMEOUT).await).map_err(|cause| {
        build_unavailable_error(&read_plan.layout, "system.conflicts", partition, &cause)
    })
}

/// Returns each node that answers, with its progress in the erasures in `commits`.
pub async fn expedite_erasure(
    replication: &Replication,
    commits: VersionVector,
) -> Vec<(NodeId, SqlResult<RemovalState>)> {
    call_all_nodes(replication, Request::ExpediteErasure(commits)).await
}

/// Removes the void commits from the log of `node`, or returns the message of any error.
pub async fn request_void_discard(replication: &Replication, node: NodeId) -> Result<(), String> {
    call_replica(replication, node, &Request::DiscardVoidCommits).await
}

/// Returns the rows with which each node answers `request`, with its name as their first value.
async fn fetch_node_rows(replication: &Replication, request: Request) -> Vec<Row> {
    let layout = replication.get_network().get_layout();
    let responses = call_all_nodes::<Vec<Row>>(replication, request).await;
    let add_name = |(node, rows): (NodeId, Vec<Row>)| {
        let name = Value::Text(super::get_node_name(&layout, node));
        rows.into_iter().map(move |row| [vec![name.clone()], row].concat())
    };
    responses.into_iter().flat_map(add_name).collect()
}

/// Returns the response of each node that is not down and answers within [`NODE_TIMEOUT`].
async fn call_all_nodes<T: DeserializeOwned>(
    replication: &Replication,
    request: Request,
) -> Vec<(NodeId, T)> {
    let (deadline, request) = (Instant::now() + NODE_TIMEOUT, &request);
    let mut nodes = replication.list_node_states();
    nodes.retain(|(_, state)| *state != NodeState::Down);
    let calls = nodes.into_iter().map(|(node, _)| async move {
        let response = timeout_at(deadline, call_replica(replication, node, request)).await;
        Some((node, response.ok()?.ok()?))
    });
    futures::future::join_all(calls).await.into_iter().flatten().collect()
}

/// Returns the answer of `node` to `request`, or the message of any error.
pub(super) async fn fetch_conflict_page(
    replication: &Replication,
    node: NodeId,
    request: PageRequest,
) -> Result<Page, String> {
    call_replica(replication, node, &Request::ReadConflicts(request)).await
}

/// Returns the generations of the recycle bin for which a node that answers is short of disk space or memory.
pub async fn fetch_excess_generations(replication: &Replication) -> BTreeSet<TableId> {
    let responses = call_all_nodes::<Vec<_>>(replication, Request::ListExcessGenerations).await;
    responses.into_iter().flat_map(|(_, ids)| ids).collect()
}

/// Lets the first of `nodes` that can do so run [`copy_local_conflicts`], and returns its result.
pub async fn request_conflict_copies(
    replication: &Replication,
    nodes: &[NodeId],
    partition: PartitionId,
    cuts: [&Cut; 2],
    generations: &[TableId],
) -> SqlResult<Cut> {
    let ([cut, removals], generations) =
        (cuts.map(|cut| replication.compact_cut(cut)), generations.to_vec());
    let request = Request::CopyConflicts { partition, cut, removals, generations };
    let layout = replication.get_network().get_layout();
    let build_error =
        |cause: &str| build_unavailable_error(&layout, "system.conflicts", partition, cause);
    let mut result = Err(build_error("no replica is reachable"));
    for &node in nodes {
        let response = call_node(replication, node, &request).await;
        result = response.map_err(|error| build_error(&error.to_string())).flatten();
        if result.is_ok() {
            break;
        }
    }
    result
}

/// Returns the summary of the writes that `filter` selects in `partition`, at the cut of `read_plan`.
/// A replica waits for that cut for `cut_timeout`.
pub async fn fetch_write_summary(
    replication: &Replication,
    read_plan: &ReadPlan,
    partition: PartitionId,
    filter: &WriteFilter,
    cut_timeout: Duration,
) -> Result<WriteSummary, String> {
    let (cut, filter) = (replication.compact_cut(&read_plan.cut), filter.clone());
    let request = Request::SummarizeWrites { partition, cut, filter, cut_timeout };
    call_any_node(replication, read_plan.get_replicas(partition), &request, SEARCH_TIMEOUT).await
}

/// Returns the version of the catalog at the cut of `read_plan`: the part that concerns `names`, or
/// all of it without any. Unless a local replica covers the cut, one of `partition` answers.
pub async fn fetch_catalog_version(
    replication: &Replication,
    read_plan: &ReadPlan,
    partition: PartitionId,
    names: &[String],
) -> SqlResult<VersionVector> {
    let cut = &read_plan.cut.vector;
    if let Ok(version) = read_catalog_version(replication.get_storage(), cut, names) {
        return Ok(version);
    }
    let request = Request::ReadCatalogVersion(
        partition,
        replication.compact_cut(&read_plan.cut),
        names.to_vec(),
        read_plan.deadline.limit_timeout(CATALOG_TIMEOUT),
    );
    let version = call_any_node(
        replication,
        read_plan.get_replicas(partition),
        &request,
        CATCH_UP_CALL_TIMEOUT,
    );
    let table_name = names.first().map_or("catalog", String::as_str);
    (version.await)
        .map_err(|cause| build_unavailable_error(&read_plan.layout, table_name, partition, &cause))
}

/// Adds the catalog of any ready node to the local one, which stays as it is if none answers.
pub async fn fetch_peer_catalog(replication: &Replication) -> SqlResult<()> {
    let own_node = replication.get_network().get_node_id();
    let states = replication.list_node_states().into_iter();
    let peers = states.filter(|&(node, state)| node != own_node && state == NodeState::Up);
    let peers = peers.map(|(node, _)| node).sorted_by_key(|&node| node < own_node).collect_vec();
    let catalog =
        call_any_node::<Vec<u8>>(replication, &peers, &Request::ReadCatalog, PEER_CATALOG_TIMEOUT);
    let Ok(catalog) = catalog.await else { return Ok(()) };
    merge_catalog(replication, catalog).await
}

/// Adds the DDL of `commits` to the local catalog, as far as `nodes` report it within `timeout`.
/// Adds the reported commits to `known_commits`, and returns the others.
pub async fn fetch_catalog_entries(
    replication: &Replication,
    nodes: Vec<NodeId>,
    mut commits: VersionVector,
    known_commits: &mut VersionVector,
    timeout: Duration,
) -> SqlResult<VersionVector> {
    /// Just after a heal, the connection to a node that is up may not be open yet.
    const RETRY_INTERVAL: Duration = Duration::from_millis(25);
    let version = replication.get_storage().get_catalog().get_version().clone();
    let request = &Request::ReadCatalogEntries { commits: commits.clone(), version };
    let calls = nodes.into_iter().map(|node| async move {
        loop {
            match call_node::<(Vec<u8>, VersionVector)>(replication, node, request).await {
                Ok(response) => return response,
                Err(_) => tokio::time::sleep(RETRY_INTERVAL).await,
            }
        }
    });
    let mut responses = stream::iter(calls.collect_vec()).buffer_unordered(CONCURRENT_CALL_COUNT);
    let deadline = Instant::now() + timeout;
    while !commits.is_empty()
        && let Ok(Some(response)) = timeout_at(deadline, responses.next()).await
    {
        let Ok((entries, reported)) = response else { continue };
        merge_catalog(replication, entries).await?;
        reported.iter().for_each(|(origin, _)| _ = commits.remove_origin(origin));
        known_commits.join(&reported);
    }
    Ok(commits)
}

async fn merge_catalog(replication: &Replication, catalog: Vec<u8>) -> SqlResult<()> {
    let storage = replication.get_storage().clone();
    let merge = tokio::task::spawn_blocking(move || storage.merge_catalog(&catalog));
    merge.await.map_err(convert_join_error)?
}

/// Calls `nodes` in turn. Returns the first response, or the last error.
async fn call_any_node<T: DeserializeOwned>(
    replication: &Replication,
    nodes: &[NodeId],
    request: &Request,
    timeout: Duration,
) -> Result<T, String> {
    let (network, message) = (replication.get_network(), encode_message(request));
    let call_node =
        |node| network.call_service(node, TrafficClass::Query, SERVICE, message.clone());
    let mut cause = "no replica has answered".to_owned();
    let accept_response = |response: Bytes| {
        let result = decode_message::<SqlResult<T>>(&response).flatten();
        result.map_err(|error| cause = error.message).ok()
    };
    ask_replicas(nodes.to_vec(), timeout, call_node, accept_response, drop).await.ok_or(cause)
}

fn read_catalog_version(
    storage: &Storage,
    cut: &VersionVector,
    names: &[String],
) -> SqlResult<VersionVector> {
    let catalog = storage.read_catalog(cut)?;
    Ok(match names {
        [] => catalog.get_version().clone(),
        _ => catalog.get_name_version(names),
    })
}

pub(super) fn build_unavailable_error(
    layout: &Layout,
    table_name: &str,
    partition: PartitionId,
    cause: &str,
) -> SqlError {
    let nodes = layout.get_partition(partition).into_iter().flat_map(|found| &found.replicas);
    let names = nodes.map(|&node| super::get_node_name(layout, node)).join(", ");
    let message = format!(
        "cannot read table \"{table_name}\": partition {partition} on nodes {names}: {cause}"
    );
    SqlError::new(SqlState::DATA_UNAVAILABLE, message)
}

/// Returns the response of `node`, or the message of any error.
async fn call_replica<T: DeserializeOwned>(
    replication: &Replication,
    node: NodeId,
    request: &Request,
) -> Result<T, String> {
    let response = call_node(replication, node, request).await;
    response.map_err(|error| error.to_string())?.map_err(|error| error.message)
}

async fn call_node<T: DeserializeOwned>(
    replication: &Replication,
    node: NodeId,
    request: &Request,
) -> Result<SqlResult<T>, NetworkError> {
    let network = replication.get_network();
    let response =
        network.call_service(node, TrafficClass::Query, SERVICE, encode_message(request)).await?;
    match decode_message::<SqlResult<T>>(&response).flatten() {
        Err(error) if error.state == SqlState::ADMIN_SHUTDOWN => Err(NetworkError::NodeDown(node)),
        result => Ok(result),
    }
}

async fn answer_request(node: Weak<Node>, request: Bytes) -> SqlResult<Bytes> {
    let node = node
        .upgrade()
        .ok_or_else(|| SqlError::new(SqlState::ADMIN_SHUTDOWN, "the node is stopping"))?;
    let replication = node.replication.clone();
    match decode_message(&request)? {
        Request::MeasureHealth => Ok(encode_message(&SqlResult::Ok(replication.measure_health()))),
        Request::ListQueries => {
            let queries = node.running_queries.clone();
            Ok(encode_message(&node.run_planning(move || Ok(queries.list_rows())).await))
        }
        Request::CancelQueries(ids) => {
            Ok(encode_message(&SqlResult::Ok(node.running_queries.cancel_queries(&ids))))
        }
        Request::ListConnections(filter) => {
            Ok(encode_message(&SqlResult::Ok(node.connections.list_rows(filter))))
        }
        Request::ListHistory(filter) => {
            Ok(encode_message(&SqlResult::Ok(node.query_history.list_rows(filter))))
        }
        Request::SignalConnection(process_id, signal, filter) => {
            Ok(encode_message(&node.connections.signal_connection(process_id, signal, filter)))
        }
        Request::CheckMemoryPressure => {
            let usage = node.engine.get_executor().get_resource_usage();
            Ok(encode_message(&SqlResult::Ok(usage.memory_size > usage.memory_limit / 4)))
        }
        Request::ListExcessGenerations => {
            read_storage(&replication, |storage| Ok(storage.list_excess_generations())).await
        }
        Request::CheckFullDisk => {
            read_storage(&replication, |storage| Ok(storage.is_disk_full())).await
        }
        Request::CancelAbandonedQueries => {
            Ok(encode_message(&SqlResult::Ok(node.running_queries.cancel_abandoned_queries())))
        }
        Request::MeasureTables => {
            let measure_replicas = |storage: &Storage| -> SqlResult<ReplicaSizes> {
                let partitions =
                    storage.list_replicas().into_iter().map(|(partition, _)| partition.id);
                partitions.map(|id| Ok((id, storage.measure_tables(id)?))).collect()
            };
            read_storage(&replication, measure_replicas).await
        }
        Request::ListResources => {
            let row = build_resource_row(node.engine.get_executor().get_resource_usage());
            Ok(encode_message(&SqlResult::Ok(vec![row])))
        }
        Request::ListStoredReplicas => {
            Ok(encode_message(&SqlResult::Ok(list_local_replicas(&replication))))
        }
        Request::ReportTimes(probes) => {
            read_storage(&replication, move |storage| storage.report_times(&probes)).await
        }
        Request::ListDeferredCommits => {
            Ok(encode_message(&replication.list_deferred_commits().await))
        }
        Request::ListAcknowledgedCommits => {
            Ok(encode_message(&list_acknowledged_commits(&replication).await))
        }
        Request::ConfirmExpiries(mut commits) => {
            commits.meet(&node.cut_pins.get_lower_bound());
            commits.meet(&replication.get_view().replicated_commits);
            Ok(encode_message(&SqlResult::Ok(commits)))
        }
        Request::ConfirmDdl(mut commits) => {
            commits.meet(&node.cut_pins.get_readable_bound());
            Ok(encode_message(&SqlResult::Ok(commits)))
        }
        Request::NeedsErasure(cut) => {
            let cut = replication.expand_cut(&cut)?.vector;
            let search = read_storage(&replication, move |storage| storage.needs_erasure(&cut));
            // The first search of a long history can take minutes, and a needless erasure is harmless.
            let response = tokio::time::timeout(NODE_TIMEOUT / 2, search).await;
            response.unwrap_or_else(|_| Ok(encode_message(&SqlResult::Ok(true))))
        }
        Request::PrepareErasure(partition, cut) => {
            let cut = replication.expand_cut(&cut)?;
            Ok(encode_message(&prepare_local_erasure(replication, partition, cut).await))
        }
        Request::PrepareSweep(partition, cut, generations) => {
            let cut = replication.expand_cut(&cut)?;
            Ok(encode_message(&prepare_local_sweep(replication, partition, cut, generations).await))
        }
        Request::ExpediteErasure(commits) => {
            Ok(encode_message(&SqlResult::Ok(remove_erased_values(&node, commits).await)))
        }
        Request::DiscardVoidCommits => {
            Ok(encode_message(&discard_void_commits(&replication).await))
        }
        Request::SummarizeReplica(partition) => {
            read_storage(&replication, move |storage| storage.summarize_replica(partition)).await
        }
        Request::ReadCatalogVersion(partition, cut, names, timeout) => {
            let cut = replication.expand_cut(&cut)?.vector;
            replication.catch_up_to_cut(partition, &cut, timeout).await?;
            Ok(encode_message(&read_catalog_version(replication.get_storage(), &cut, &names)))
        }
        Request::ReadCatalog => {
            replication.wait_until_ready().await;
            read_storage(&replication, |storage| Ok(storage.encode_catalog())).await
        }
        Request::ReadCatalogEntries { commits, version } => {
            // A node has the DDL of its own commits before its replicas do.
            let own_node = replication.is_ready().then(|| replication.get_network().get_node_id());
            let read_entries = move |storage: &Storage| {
                let missing = storage.list_missing_commits(&commits);
                let known = commits.iter().filter(|&(origin, _)| {
                    missing.get_sequence(origin) == 0 || Some(origin.get_node()) == own_node
                });
                let known: VersionVector = known.collect();
                Ok((storage.encode_catalog_entries(&commits, &version), known))
            };
            read_storage(&replication, read_entries).await
        }
        Request::CopyConflicts { partition, cut, removals, generations } => {
            let cuts = (replication.expand_cut(&cut)?.vector, replication.expand_cut(&removals)?);
            Ok(encode_message(
                &copy_local_conflicts(replication, partition, cuts, generations).await,
            ))
        }
        Request::SummarizeWrites { partition, cut, filter, cut_timeout } => {
            let cut = replication.expand_cut(&cut)?.vector;
            replication.catch_up_to_cut(partition, &cut, cut_timeout).await?;
            let summarize_writes =
                move |storage: &Storage| storage.summarize_writes(partition, &cut, &filter);
            read_storage(&replication, summarize_writes).await
        }
        Request::ReadConflicts(request) => {
            Ok(encode_message(&node.conflict_cursors.answer_request(&replication, request).await))
        }
    }
}

async fn read_storage<T: Serialize>(
    replication: &Replication,
    read: impl FnOnce(&Storage) -> SqlResult<T> + Send + 'static,
) -> SqlResult<Bytes> {
    let storage = replication.get_storage().clone();
    tokio::task::spawn_blocking(move || encode_message(&read(&storage)))
        .await
        .map_err(convert_join_error)
}

fn encode_message(message: &impl Serialize) -> Bytes {
    // Encoding fails for none of these types, and the receiver rejects an empty message.
    postcard::to_vec(&(FORMAT_VERSION, message)).unwrap_or_default().into()
}

fn decode_message<T: DeserializeOwned>(bytes: &[u8]) -> SqlResult<T> {
    let message = bytes
        .strip_prefix(&[FORMAT_VERSION])
        .and_then(|payload| postcard::from_bytes(payload).ok());
    message.ok_or_else(|| {
        SqlError::internal(format!("expected a system table message of version {FORMAT_VERSION}"))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fuzz_system_table_messages() {
        fn fuzz_type<T: DeserializeOwned>() {
            rumordb_fuzz::fuzz_messages(&[FORMAT_VERSION], |input| decode_message::<T>(input).ok());
        }
        fuzz_type::<Request>();
        fuzz_type::<SqlResult<ReplicaSummary>>();
        fuzz_type::<SqlResult<Page>>();
        fuzz_type::<SqlResult<VersionVector>>();
    }
}
