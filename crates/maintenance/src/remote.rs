//! The requests of maintenance to other nodes, and this node's responses.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, stream};
use itertools::Itertools;
use rumordb_network::ServiceId;
use rumordb_replication::service::{
    NODE_TIMEOUT, Service, build_unavailable_error, build_unreachable_error, convert_join_error,
    encode_message, read_storage,
};
use rumordb_replication::{
    CATCH_UP_CALL_TIMEOUT, CompactCut, DeferredCommits, NodeState, ReadPlan, Replication,
};
use rumordb_storage::{ErasureReport, Storage, TimeProbe, TimeReport};
use rumordb_types::{
    Cut, NodeId, OriginId, PartitionId, SqlError, SqlResult, TableId, VersionVector,
};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout_at};

use crate::Maintenance;
use crate::erasure::preparation::{prepare_local_erasure, prepare_local_sweep};
use crate::erasure::{RemovalState, discard_void_commits, remove_erased_values};
use crate::recycle_bin::copy_local_conflicts;

const SERVICE: Service<Request> = Service::new(ServiceId(71));
const CONCURRENT_CALL_COUNT: usize = 64;
/// How long a node that is not ready waits for the catalog of a peer.
const PEER_CATALOG_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Serialize, Deserialize)]
enum Request {
    ReadCatalog,
    ReportTimes(Vec<TimeProbe>),
    ConfirmExpiries(VersionVector),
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
    CopyConflicts {
        partition: PartitionId,
        cut: CompactCut,
        removals: CompactCut,
        generations: Vec<TableId>,
    },
    CheckFullDisk,
    ListExcessGenerations,
}

/// Answers the requests of this module with `maintenance`.
pub fn register_service(maintenance: &Arc<Maintenance>) {
    SERVICE.register_handler(&maintenance.replication, maintenance, answer_request);
}

/// Returns whether any node that answers has a full disk.
pub async fn has_full_disk(replication: &Replication) -> bool {
    let responses = SERVICE.call_all_nodes::<bool>(replication, Request::CheckFullDisk).await;
    responses.into_iter().any(|(_, is_full)| is_full)
}

/// Returns the reports of the nodes that answer.
pub async fn fetch_time_reports(
    replication: &Replication,
    probes: Vec<TimeProbe>,
) -> Vec<TimeReport> {
    let responses = SERVICE.call_all_nodes(replication, Request::ReportTimes(probes)).await;
    responses.into_iter().map(|(_, report)| report).collect()
}

/// The joined answers of the nodes to [`fetch_acknowledged_commits`].
#[derive(Default)]
pub struct AcknowledgedCommits {
    pub commits: VersionVector,
    /// The same, with the commits of nodes with a hung disk that only their mirrors have stored.
    pub logged_commits: VersionVector,
    pub answering_nodes: BTreeSet<NodeId>,
    /// The number of answers of nodes that have no sign of an old or empty disk.
    pub current_disk_count: usize,
    /// The tables of the deferred commits that `commits` lacks.
    pub omitted_tables: BTreeSet<TableId>,
}

/// Returns the commits that the nodes which answer have acknowledged, mirrored or seen published.
/// During an outage it omits the deferred ones.
pub async fn fetch_acknowledged_commits(replication: &Replication) -> AcknowledgedCommits {
    let responses = SERVICE.call_all_nodes::<(_, bool, bool, BTreeSet<TableId>)>(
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
    acknowledged.logged_commits.clone_from(&acknowledged.commits);
    // A node acknowledges no commit that only its mirror has stored, and only a fenced one is published.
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

/// Returns, for each node that answers, the part of `commits` that all its cuts in use hold, and that
/// cannot become void. No cut holds a void expiry, so its discarded rows would make the table unreadable.
pub async fn confirm_expiries(
    replication: &Replication,
    commits: VersionVector,
) -> Vec<(NodeId, VersionVector)> {
    SERVICE.call_all_nodes(replication, Request::ConfirmExpiries(commits)).await
}

/// Returns, for each node that answers, the part of `commits` that its cuts in use hold.
pub async fn confirm_ddl(
    replication: &Replication,
    commits: VersionVector,
) -> Vec<(NodeId, VersionVector)> {
    SERVICE.call_all_nodes(replication, Request::ConfirmDdl(commits)).await
}

/// Returns, for each node that answers, whether it holds a deletion in `cut` that awaits an erasure.
pub async fn fetch_erasure_needs(replication: &Replication, cut: &Cut) -> Vec<bool> {
    let responses =
        SERVICE.call_all_nodes(replication, Request::NeedsErasure(replication.compact_cut(cut)));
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

/// Lets a replica of `partition` in `read_plan` run [`prepare_local_sweep`], and returns its result.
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
    (SERVICE.call_any_node(replication, nodes, &request, CATCH_UP_CALL_TIMEOUT).await).map_err(
        |cause| build_unavailable_error(&read_plan.layout, "system.conflicts", partition, &cause),
    )
}

/// Returns each node that answers, with its progress in the erasures in `commits`.
pub async fn expedite_erasure(
    replication: &Replication,
    commits: VersionVector,
) -> Vec<(NodeId, SqlResult<RemovalState>)> {
    SERVICE.call_all_nodes(replication, Request::ExpediteErasure(commits)).await
}

/// Removes the void commits from the log of `node`, or returns any error.
pub async fn request_void_discard(replication: &Replication, node: NodeId) -> SqlResult<()> {
    SERVICE.call_replica(replication, node, &Request::DiscardVoidCommits).await
}

/// Returns the generations of the recycle bin for which a node that answers is short of disk space or memory.
pub async fn fetch_excess_generations(replication: &Replication) -> BTreeSet<TableId> {
    let responses =
        SERVICE.call_all_nodes::<Vec<_>>(replication, Request::ListExcessGenerations).await;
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
        |cause: &SqlError| build_unavailable_error(&layout, "system.conflicts", partition, cause);
    let mut result = Err(build_error(&build_unreachable_error()));
    for &node in nodes {
        let response = SERVICE.call_node(replication, node, &request).await;
        result =
            response.map_err(|error| build_error(&SqlError::internal(error.to_string()))).flatten();
        if result.is_ok() {
            break;
        }
    }
    result
}

/// Adds the catalog of any ready node to the local one, which stays as it is if none answers.
pub async fn fetch_peer_catalog(replication: &Replication) -> SqlResult<()> {
    let own_node = replication.get_network().get_node_id();
    let states = replication.list_node_states().into_iter();
    let peers = states.filter(|&(node, state)| node != own_node && state == NodeState::Up);
    let peers = peers.map(|(node, _)| node).sorted_by_key(|&node| node < own_node).collect_vec();
    let catalog = SERVICE.call_any_node::<Vec<u8>>(
        replication,
        &peers,
        &Request::ReadCatalog,
        PEER_CATALOG_TIMEOUT,
    );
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
            match SERVICE.call_node::<(Vec<u8>, VersionVector)>(replication, node, request).await {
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

async fn answer_request(maintenance: Arc<Maintenance>, request: Request) -> SqlResult<Bytes> {
    let replication = maintenance.replication.clone();
    match request {
        Request::ReadCatalog => {
            replication.wait_until_ready().await;
            read_storage(&replication, |storage| Ok(storage.encode_catalog())).await
        }
        Request::ReportTimes(probes) => {
            read_storage(&replication, move |storage| storage.report_times(&probes)).await
        }
        Request::ConfirmExpiries(mut commits) => {
            commits.meet(&maintenance.cut_pins.get_lower_bound());
            commits.meet(&replication.get_view().replicated_commits);
            Ok(encode_message(&SqlResult::Ok(commits)))
        }
        Request::NeedsErasure(cut) => {
            let cut = replication.expand_cut(&cut)?.vector;
            let search = read_storage(&replication, move |storage| storage.needs_erasure(&cut));
            // The first search of a long history can take minutes, and a needless erasure is harmless.
            let response = tokio::time::timeout(NODE_TIMEOUT / 2, search).await;
            response.unwrap_or_else(|_| Ok(encode_message(&SqlResult::Ok(true))))
        }
        Request::ExpediteErasure(commits) => {
            Ok(encode_message(&SqlResult::Ok(remove_erased_values(&maintenance, commits).await)))
        }
        Request::PrepareErasure(partition, cut) => {
            let cut = replication.expand_cut(&cut)?;
            Ok(encode_message(&prepare_local_erasure(replication, partition, cut).await))
        }
        Request::PrepareSweep(partition, cut, generations) => {
            let cut = replication.expand_cut(&cut)?;
            Ok(encode_message(&prepare_local_sweep(replication, partition, cut, generations).await))
        }
        Request::DiscardVoidCommits => {
            Ok(encode_message(&discard_void_commits(&replication).await))
        }
        Request::ListAcknowledgedCommits => {
            Ok(encode_message(&list_acknowledged_commits(&replication).await))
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
        Request::ConfirmDdl(mut commits) => {
            commits.meet(&maintenance.cut_pins.get_readable_bound());
            Ok(encode_message(&SqlResult::Ok(commits)))
        }
        Request::CopyConflicts { partition, cut, removals, generations } => {
            let cuts = (replication.expand_cut(&cut)?.vector, replication.expand_cut(&removals)?);
            Ok(encode_message(
                &copy_local_conflicts(replication, partition, cuts, generations).await,
            ))
        }
        Request::CheckFullDisk => {
            read_storage(&replication, |storage| Ok(storage.is_disk_full())).await
        }
        Request::ListExcessGenerations => {
            read_storage(&replication, |storage| Ok(storage.list_excess_generations())).await
        }
    }
}

#[cfg(test)]
mod tests {
    use rumordb_replication::service::{FORMAT_VERSION, decode_message};

    use super::*;

    #[test]
    fn fuzz_maintenance_requests() {
        rumordb_fuzz::fuzz_messages(&[FORMAT_VERSION], |input| {
            decode_message::<Request>(input).ok()
        });
    }
}
