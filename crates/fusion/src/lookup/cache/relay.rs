//! The service that answers requests for rows, and the relays that combine those of a region.
//!
//! The tasks of a query need the same changes, so their relay gathers them once. Refreshes have no
//! cut of their own: their relay waits for a batch of them, and chooses one cut for all. So the
//! nodes of a region have equal labels.
//!
//! A shared gather starts at the oldest label, since which the changes may be too many to list. The
//! requests with newer labels then get another gather, so that only the old label's blocks become stale.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{BoxFuture, FutureExt, Shared};
use parking_lot::Mutex;
use rumordb_execution::{Executor, QueryId};
use rumordb_replication::ReadPlan;
use rumordb_types::{Cut, SqlResult};
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until};

use super::gather::{
    RequestSender, RowCaller, build_unavailable_error, read_partitions, register_service,
};
use super::protocol::{
    EncodedRequest, EncodedResponse, ROW_SERVICE, Role, RowRequest, RowResponse,
};
use super::refresh::{REFRESH_INTERVAL, RecentCuts};
use crate::wire::{build_protocol_error, decode_message};

/// The time for which a batch of refreshes accepts more. The nodes got their last responses at one
/// time, so their next requests arrive together.
const BATCH_WINDOW: Duration = Duration::from_millis(40);

type SharedResult = SqlResult<Arc<RowResponse>>;

/// The union of the requests of a batch, and its response.
type GatheredBatch = Arc<(RowRequest, Arc<RowResponse>)>;

type BatchResult = Shared<BoxFuture<'static, SqlResult<GatheredBatch>>>;

/// What this node has gathered for the tasks of one query.
#[derive(Default)]
struct QueryRelay {
    /// The last request, and its result.
    last_gather: watch::Sender<Option<(RowRequest, SharedResult)>>,
    gather_lock: tokio::sync::Mutex<()>,
}

#[derive(Default)]
struct RefreshRelay {
    /// The union of the requests of the open batch, and its future result.
    batch: Mutex<Option<(RowRequest, BatchResult)>>,
    /// When the last batch ended. It is locked while a batch is gathered.
    last_end_time: tokio::sync::Mutex<Option<Instant>>,
}

pub(super) fn start_row_service(executor: &Arc<Executor>) {
    register_service(executor, ROW_SERVICE, answer_request);
}

async fn answer_request(executor: Arc<Executor>, request: Bytes) -> SqlResult<EncodedResponse> {
    let (role, request): (Role, EncodedRequest) = decode_message(&request)?;
    let request = request.decode_request(&executor)?;
    let response = match role {
        Role::Owner(partitions) => {
            read_partitions::<RowResponse>(&executor, request.clone(), partitions).await?.into()
        }
        Role::Collector(groups) => {
            let sender =
                RequestSender { executor: &executor, environment: None, request: &request };
            sender.call_owners::<RowResponse>(&groups).await?.into()
        }
        Role::QueryRelay(query) => relay_query(&executor, query, &request).await?,
        Role::RefreshRelay => relay_refresh(&executor, &request).await?,
        Role::GroupRelay | Role::PastRegionRelay | Role::PastGroupRelay => {
            return Err(build_protocol_error("expected a role of the row service"));
        }
    };
    Ok(response.encode_response(&executor, &request))
}

async fn relay_query(
    executor: &Arc<Executor>,
    query: QueryId,
    request: &RowRequest,
) -> SharedResult {
    let relay = executor.get_query_state::<QueryRelay>(query);
    let mut last_gather = relay.last_gather.subscribe();
    // A failure answers only the requests that have waited for it, so that a retry reaches the owners.
    let mut has_waited = false;
    let is_sufficient = |gather: &Option<(RowRequest, SharedResult)>| {
        let shares_failure = std::mem::replace(&mut has_waited, true);
        gather.as_ref().is_some_and(|(gathered, result)| {
            result.as_ref().map_or(shares_failure, |response| {
                includes_request(gathered, response, request)
                    && !lacks_changes_of_newer_label(gathered, response, request)
            })
        })
    };
    // A node with an old label needs a further gather, for which the other tasks do not wait.
    let shared_result =
        last_gather.wait_for(is_sufficient).map(|gather| Some(gather.ok()?.as_ref()?.1.clone()));
    let _lock = tokio::select! {
        biased;
        Some(result) = shared_result => return result,
        lock = relay.gather_lock.lock() => lock,
    };
    let mut union = request.clone();
    match &*relay.last_gather.borrow() {
        Some((gathered, Ok(response))) if response.tables.len() < gathered.tables.len() => {}
        Some((gathered, _)) => union.extend_request(gathered.label.as_ref(), &gathered.tables),
        // The other tasks' nodes can be one refresh behind that of the first.
        None => union
            .extend_request(executor.get_node_state::<RecentCuts>().compute_range().as_ref(), &[]),
    }
    let read_plan = ReadPlan {
        cut: request.cut.clone(),
        ..executor.get_replication().choose_stable_cut(&request.cut)
    };
    let caller = RowCaller { executor: Arc::clone(executor), query, read_plan, environment: None };
    let mut result = caller.gather_rows(&union).await.map(Arc::new);
    if result.as_ref().is_ok_and(|response| lacks_changes_of_newer_label(&union, response, request))
    {
        union = request.clone();
        result = caller.gather_rows(&union).await.map(Arc::new);
    }
    relay.last_gather.send_replace(Some((union, result.clone())));
    result
}

/// Returns whether the `response` to `gathered` lacks a table of `request`, whose label is newer.
fn lacks_changes_of_newer_label(
    gathered: &RowRequest,
    response: &RowResponse,
    request: &RowRequest,
) -> bool {
    let labels = request.label.as_ref().zip(gathered.label.as_ref());
    request.tables.iter().any(|table| response.find_table(table.schema.id).is_none())
        && labels.is_some_and(|(label, gathered_label)| !gathered_label.floor.covers(&label.floor))
}

/// Returns whether a gather for `request` would add nothing to the `response` to `gathered`.
pub(super) fn includes_request(
    gathered: &RowRequest,
    response: &RowResponse,
    request: &RowRequest,
) -> bool {
    let labels = request.label.as_ref().zip(gathered.label.as_ref());
    gathered.cut == request.cut
        && labels.is_some_and(|(label, gathered_label)| {
            gathered_label.contains_range(label) || response.range.contains_range(label)
        })
        && request.tables.iter().all(|table| {
            let known = gathered.tables.iter().find(|known| known.schema.id == table.schema.id);
            known.is_some_and(|known| {
                table.schema.columns.iter().all(|column| known.schema.columns.contains(column))
            })
        })
}

async fn relay_refresh(executor: &Arc<Executor>, request: &RowRequest) -> SharedResult {
    let (batch, response) = &*join_refresh_batch(executor, request).await?;
    if !lacks_changes_of_newer_label(batch, response, request) {
        return Ok(Arc::clone(response));
    }
    let mut request = RowRequest { cut: batch.cut.clone(), ..request.clone() };
    request.label.iter_mut().for_each(|label| label.ceiling = batch.cut.vector.clone());
    let repeated = relay_query(executor, QueryId::from_cut(&batch.cut), &request).await?;
    Ok(Arc::new(RowResponse { query: response.query, ..RowResponse::clone(&repeated) }))
}

fn join_refresh_batch(executor: &Arc<Executor>, request: &RowRequest) -> BatchResult {
    let relay = executor.get_node_state::<RefreshRelay>();
    let mut batch = relay.batch.lock();
    let (union, result) = batch.get_or_insert_with(|| {
        let task = tokio::spawn(gather_refresh_batch(Arc::clone(executor)));
        (
            request.clone(),
            task.map(|result| result.map_err(build_unavailable_error)?).boxed().shared(),
        )
    });
    union.extend_request(request.label.as_ref(), &request.tables);
    result.clone()
}

async fn gather_refresh_batch(executor: Arc<Executor>) -> SqlResult<GatheredBatch> {
    let relay = executor.get_node_state::<RefreshRelay>();
    let mut last_end_time = relay.last_end_time.lock().await;
    // A node that has missed a batch waits for the next, and is then in step with the others.
    let earliest_time = last_end_time.map_or_else(Instant::now, |time| time + REFRESH_INTERVAL);
    sleep_until(earliest_time.max(Instant::now()) + BATCH_WINDOW).await;
    let batch = relay.batch.lock().take();
    let (request, _) = batch.expect("only this task closes its batch");
    let read_plan = executor.get_replication().choose_cut(&Cut::default()).await?;
    let mut request = RowRequest { cut: read_plan.cut.clone(), ..request };
    // The batch must not wait for commits that only one node's label has.
    request.label.iter_mut().for_each(|label| label.ceiling = read_plan.cut.vector.clone());
    let caller =
        RowCaller { executor, query: QueryId::generate_random(), read_plan, environment: None };
    let response = caller.gather_rows(&request).await;
    *last_end_time = Some(Instant::now());
    Ok(Arc::new((request, Arc::new(RowResponse { query: Some(caller.query), ..response? }))))
}

#[cfg(test)]
pub(super) mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    use futures::future::join_all;
    use rumordb_execution::ExecutorOptions;
    use rumordb_replication::testing::TestCluster;
    use rumordb_replication::testing::table::{SCHEMA, build_insertion};
    use rumordb_storage::CutRange;
    use rumordb_types::SqlState;

    use super::super::protocol::{TableRequest, project_schema};
    use super::*;

    /// Returns the request for the rows of [`SCHEMA`] that differ between `label` and `cut`.
    pub fn build_request(label: &Cut, cut: &Cut) -> RowRequest {
        let mut request = RowRequest { cut: cut.clone(), label: None, tables: Vec::new() };
        let schema = project_schema(&SCHEMA, SCHEMA.columns.iter());
        let label = CutRange::from_cut(&label.vector);
        request.extend_request(Some(&label), &[TableRequest { schema, keys: Vec::new() }]);
        request
    }

    /// Repeats `gather` up to four times while no node answers it, because a stall of this process can make
    /// a call time out. Any response, also an invalid one, ends the attempts.
    pub async fn retry_unanswered_gather<T>(
        gather: impl AsyncFn() -> SqlResult<T>,
    ) -> SqlResult<T> {
        for _ in 0..4 {
            match gather().await {
                Err(error) if error.state == SqlState::DATA_UNAVAILABLE => {}
                result => return result,
            }
        }
        gather().await
    }

    /// Returns the number of changed rows, unless they were too many.
    fn count_changes(result: SharedResult) -> Option<usize> {
        result.unwrap().find_table(SCHEMA.id).map(|rows| rows.changed_rows.len())
    }

    #[tokio::test(flavor = "multi_thread")]
    async fn an_old_label_does_not_cost_the_other_nodes_their_changes() {
        let cluster = TestCluster::start(1, 1).await;
        let node = cluster.list_nodes().remove(0);
        let executor = Executor::start(node, ExecutorOptions::default(), Vec::new()).unwrap();
        start_row_service(&executor);
        let mut cuts = vec![Cut::default()];
        for keys in [0..1, 1..40_000, 40_000..40_005] {
            let mut cut = cluster.commit_visibly(vec![build_insertion(keys, 0)]).await;
            cut.join(&cuts[cuts.len() - 1]);
            cuts.push(cut);
        }
        let [old_request, new_request] =
            [&cuts[1], &cuts[2]].map(|label| build_request(label, &cuts[3]));

        let (old_result, new_result) = tokio::join!(
            relay_refresh(&executor, &old_request),
            relay_refresh(&executor, &new_request)
        );
        assert_eq!([old_result, new_result].map(count_changes), [None, Some(5)]);
        let query = QueryId::generate_random();
        for (request, expected) in [(&old_request, None), (&new_request, Some(5))].repeat(2) {
            assert_eq!(count_changes(relay_query(&executor, query, request).await), expected);
        }
        cluster.shutdown().await;
    }

    #[tokio::test(flavor = "multi_thread")]
    async fn concurrent_requests_share_a_failed_gather_and_a_retry_does_not() {
        let cluster = TestCluster::start(1, 1).await;
        let node = cluster.list_nodes().remove(0);
        let executor = Executor::start(node, ExecutorOptions::default(), Vec::new()).unwrap();
        let call_count = Arc::new(AtomicUsize::new(0));
        let handler_count = Arc::clone(&call_count);
        executor.get_network().register_handler(ROW_SERVICE, move |_, _| {
            handler_count.fetch_add(1, Relaxed);
            tokio::time::sleep(Duration::from_millis(10)).map(|()| Bytes::new())
        });
        let label = cluster.commit_visibly(vec![build_insertion(0..1, 0)]).await;
        let mut cut = cluster.commit_visibly(vec![build_insertion(1..6, 0)]).await;
        cut.join(&label);
        let (request, query) = (build_request(&label, &cut), QueryId::generate_random());
        let results = join_all([(); 8].map(|()| relay_query(&executor, query, &request))).await;
        assert!(results.iter().all(Result::is_err));
        assert!(call_count.load(Relaxed) < results.len());
        start_row_service(&executor);
        let result = retry_unanswered_gather(|| relay_query(&executor, query, &request)).await;
        assert_eq!(count_changes(result), Some(5));
        cluster.shutdown().await;
    }
}
