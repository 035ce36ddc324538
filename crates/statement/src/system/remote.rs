//! Reads the summaries, conflicts and catalog versions of other nodes' replicas, and their running queries.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, stream};
use itertools::Itertools;
use rumordb_network::{NetworkError, ServiceId};
use rumordb_replication::service::{
    Service, build_unavailable_error, encode_message, get_node_name, read_storage,
};
use rumordb_replication::{
    CATCH_UP_CALL_TIMEOUT, CompactCut, DeferredCommits, ReadPlan, Replication, ReplicationHealth,
};
use rumordb_storage::{ReplicaSummary, Storage, TableSize, WriteFilter, WriteSummary};
use rumordb_types::{
    NodeId, PartitionId, SqlError, SqlResult, SqlState, TableId, Value, VersionVector,
};
use serde::{Deserialize, Serialize};

use super::activity::build_resource_row;
use super::conflicts::{Page, PageRequest};
use super::connections::{RoleFilter, Signal, get_connection_node};
use super::layout::list_local_replicas;
use crate::node::Node;
use crate::values::Row;

const SERVICE: Service<Request> = Service::new(ServiceId(70));
const CONCURRENT_CALL_COUNT: usize = 64;
/// How long a read waits for any replica to report the catalog at its cut.
const CATALOG_TIMEOUT: Duration = Duration::from_secs(7);
/// How long a commit with DDL waits for any replica to search a table.
const SEARCH_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Serialize, Deserialize)]
enum Request {
    SummarizeReplica(PartitionId),
    ReadConflicts(PageRequest),
    ReadCatalogVersion(PartitionId, CompactCut, Vec<String>, Duration),
    MeasureHealth,
    ListQueries,
    CancelQueries(Vec<String>),
    ListResources,
    ListStoredReplicas,
    ListConnections(RoleFilter),
    ListHistory(RoleFilter),
    SignalConnection(i32, Signal, RoleFilter),
    MeasureTables,
    CheckMemoryPressure,
    CancelAbandonedQueries,
    ListDeferredCommits,
    SummarizeWrites {
        partition: PartitionId,
        cut: CompactCut,
        filter: WriteFilter,
        cut_timeout: Duration,
    },
    /// The process id and the secret key of a cancel request. It needs protocol version 9.
    CancelStatement(i32, i32),
}

/// Answers the requests of this module at `node`.
pub fn register_service(node: &Arc<Node>) {
    SERVICE.register_handler(&node.replication, node, answer_request);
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
            let response = SERVICE
                .call_node(replication, node, &Request::SummarizeReplica(partition))
                .await
                .ok()?;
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
    let responses = SERVICE.call_all_nodes(replication, Request::MeasureHealth).await.into_iter();
    responses.map(|(node, health)| (get_node_name(&layout, node), health)).collect()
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
    match SERVICE
        .call_node(replication, node, &Request::SignalConnection(process_id, signal, filter))
        .await
    {
        Ok(result) => result,
        Err(NetworkError::UnknownNode(_)) => Ok(false),
        Err(error) => {
            let name = get_node_name(&replication.get_network().get_layout(), node);
            let message = format!("cannot signal connection {process_id} at node {name}: {error}");
            Err(SqlError::new(SqlState::DATA_UNAVAILABLE, message))
        }
    }
}

impl Node {
    /// Cancels the running statement of the connection with `process_id` and `cancel_key` at any node.
    /// A cancel request is a connection of its own, which a load balancer can send to another node.
    pub async fn cancel_statement(&self, process_id: i32, cancel_key: i32) {
        let (node, network) = (get_connection_node(process_id), self.replication.get_network());
        if node == network.get_node_id() {
            self.connections.cancel_statement(process_id, cancel_key);
        } else if network.get_protocol_version(node) >= Some(9) {
            let request = Request::CancelStatement(process_id, cancel_key);
            // The protocol has no response to a cancel request.
            let _ = SERVICE.call_node::<()>(&self.replication, node, &request).await;
        }
    }
}

/// The size of each table in each replica of one node.
type ReplicaSizes = HashMap<PartitionId, Vec<(TableId, TableSize)>>;

/// Returns the sizes at each node that answers.
pub(super) async fn fetch_replica_sizes(
    replication: &Replication,
) -> HashMap<NodeId, ReplicaSizes> {
    SERVICE.call_all_nodes(replication, Request::MeasureTables).await.into_iter().collect()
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
    let counts = SERVICE.call_all_nodes::<usize>(replication, Request::CancelQueries(ids)).await;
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
    let pressures = SERVICE.call_all_nodes::<bool>(replication, Request::CheckMemoryPressure).await;
    if !pressures.into_iter().any(|(_, has_pressure)| has_pressure) {
        return false;
    }
    let counts =
        SERVICE.call_all_nodes::<usize>(replication, Request::CancelAbandonedQueries).await;
    let has_cancelled = counts.into_iter().any(|(_, count)| count > 0);
    if has_cancelled {
        tokio::time::sleep(RELEASE_DELAY).await;
    }
    has_cancelled
}

/// Returns the deferred commits in the logs of those of `nodes` that answer within `timeout`.
pub async fn fetch_deferred_commits(
    replication: &Replication,
    nodes: BTreeSet<NodeId>,
    timeout: Duration,
) -> Vec<DeferredCommits> {
    let calls = nodes.into_iter().map(|node| async move {
        let call = SERVICE.call_replica::<Vec<_>>(replication, node, &Request::ListDeferredCommits);
        tokio::time::timeout(timeout, call).await.ok()?.ok()
    });
    futures::future::join_all(calls).await.into_iter().flatten().flatten().collect()
}

/// Returns the rows with which each node answers `request`, with its name as their first value.
async fn fetch_node_rows(replication: &Replication, request: Request) -> Vec<Row> {
    let layout = replication.get_network().get_layout();
    let responses = SERVICE.call_all_nodes::<Vec<Row>>(replication, request).await;
    let add_name = |(node, rows): (NodeId, Vec<Row>)| {
        let name = Value::Text(get_node_name(&layout, node));
        rows.into_iter().map(move |row| [vec![name.clone()], row].concat())
    };
    responses.into_iter().flat_map(add_name).collect()
}

/// Returns the answer of `node` to `request`, or any error.
pub(super) async fn fetch_conflict_page(
    replication: &Replication,
    node: NodeId,
    request: PageRequest,
) -> SqlResult<Page> {
    SERVICE.call_replica(replication, node, &Request::ReadConflicts(request)).await
}

/// Returns the summary of the writes that `filter` selects in `partition`, at the cut of `read_plan`.
/// A replica waits for that cut for `cut_timeout`.
pub async fn fetch_write_summary(
    replication: &Replication,
    read_plan: &ReadPlan,
    partition: PartitionId,
    filter: &WriteFilter,
    cut_timeout: Duration,
) -> SqlResult<WriteSummary> {
    let (cut, filter) = (replication.compact_cut(&read_plan.cut), filter.clone());
    let request = Request::SummarizeWrites { partition, cut, filter, cut_timeout };
    SERVICE
        .call_any_node(replication, read_plan.get_replicas(partition), &request, SEARCH_TIMEOUT)
        .await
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
    let version = SERVICE.call_any_node(
        replication,
        read_plan.get_replicas(partition),
        &request,
        CATCH_UP_CALL_TIMEOUT,
    );
    let table_name = names.first().map_or("catalog", String::as_str);
    (version.await)
        .map_err(|cause| build_unavailable_error(&read_plan.layout, table_name, partition, &cause))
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

async fn answer_request(node: Arc<Node>, request: Request) -> SqlResult<Bytes> {
    let replication = node.replication.clone();
    match request {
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
        Request::CancelStatement(process_id, cancel_key) => {
            node.connections.cancel_statement(process_id, cancel_key);
            Ok(encode_message(&SqlResult::Ok(())))
        }
        Request::CheckMemoryPressure => {
            let usage = node.engine.get_executor().get_resource_usage();
            Ok(encode_message(&SqlResult::Ok(usage.memory_size > usage.memory_limit / 4)))
        }
        Request::CancelAbandonedQueries => {
            Ok(encode_message(&SqlResult::Ok(node.running_queries.cancel_abandoned_queries())))
        }
        Request::MeasureTables if !replication.get_view().is_recovered() => {
            Ok(encode_message(&SqlResult::Ok(ReplicaSizes::new())))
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
        Request::ListDeferredCommits => {
            Ok(encode_message(&replication.list_deferred_commits().await))
        }
        Request::SummarizeReplica(partition) => {
            read_storage(&replication, move |storage| storage.summarize_replica(partition)).await
        }
        Request::ReadCatalogVersion(partition, cut, names, timeout) => {
            let cut = replication.expand_cut(&cut)?.vector;
            replication.catch_up_to_cut(partition, &cut, timeout).await?;
            Ok(encode_message(&read_catalog_version(replication.get_storage(), &cut, &names)))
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

#[cfg(test)]
mod tests {
    use rumordb_replication::service::{FORMAT_VERSION, decode_message};
    use serde::de::DeserializeOwned;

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
