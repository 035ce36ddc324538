//! The changed rows that a node has recently gathered, which its queries share.
//!
//! Nearly every query has a cut of its own, but most cuts differ only in commits of other tables than the
//! dimension. A response has the row of each changed key with and without one of its commits, and names
//! the cuts that agree with its own on all other commits of those keys, among the commits that the owners
//! have. That is a fact about past commits, so it stays true whatever is written later.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rumordb_execution::QueryId;
use rumordb_storage::CutRange;
use rumordb_types::SqlResult;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio_util::sync::CancellationToken;

use super::gather::{RowCaller, build_unavailable_error, uses_relays};
use super::protocol::{RowRequest, RowResponse, TableRequest};
use super::state::DimensionCache;

const RETENTION_PERIOD: Duration = Duration::from_secs(2);
const MAX_RESPONSE_COUNT: usize = 32;
/// The most changed rows that all kept responses have together.
const MAX_ROW_COUNT: usize = 1 << 15;
/// How long after the start of a gather other queries wait for it, before they start their own.
const WAIT_TIMEOUT: Duration = Duration::from_millis(50);
/// Each gather through a relay can reach all owners of the region, so a node runs only this many at once.
const MAX_RUNNING_GATHER_COUNT: usize = 4;
/// A gather that has waited this long for the others starts anyway.
const PERMIT_TIMEOUT: Duration = Duration::from_secs(8);

struct GatherPermits(Arc<Semaphore>);

impl Default for GatherPermits {
    fn default() -> Self {
        Self(Semaphore::new(MAX_RUNNING_GATHER_COUNT).into())
    }
}

/// The outcome of the wait for the other gathers of the node.
enum Admission {
    /// The histories have answered the request meanwhile.
    Answered(RowResponse),
    Admitted(Option<OwnedSemaphorePermit>),
}

/// The gathers of one node.
#[derive(Default)]
pub(super) struct SharedChanges(Mutex<Gathers>);

#[derive(Default)]
struct Gathers {
    /// Oldest first.
    finished: VecDeque<(Gather, RowResponse)>,
    /// Each with a token that is cancelled at its end.
    running: Vec<(Gather, CancellationToken)>,
}

#[derive(Clone)]
struct Gather {
    tables: Arc<[TableRequest]>,
    start_time: Instant,
}

impl SharedChanges {
    /// Forgets the responses that are too old or too many.
    pub fn evict_responses(&self) {
        let Gathers { finished, running } = &mut *self.0.lock();
        running.retain(|(_, end)| !end.is_cancelled());
        let count_rows = |(_, response): &(_, RowResponse)| -> usize {
            response
                .tables
                .iter()
                .map(|table| table.changed_rows.len() + table.alternatives.len())
                .sum()
        };
        let mut row_count: usize = finished.iter().map(count_rows).sum();
        while let Some(oldest) = finished.front()
            && (finished.len() > MAX_RESPONSE_COUNT
                || row_count > MAX_ROW_COUNT
                || oldest.0.start_time.elapsed() > RETENTION_PERIOD)
        {
            row_count -= count_rows(oldest);
            finished.pop_front();
        }
    }

    /// Returns the answer to `request` from a kept response, if there is one.
    fn find_response(&self, request: &RowRequest) -> Option<RowResponse> {
        let mut range = request.label.clone()?;
        range.add_cut(&request.cut.vector);
        let gathers = self.0.lock();
        let (_, response) = gathers.finished.iter().rfind(|(gather, response)| {
            has_rows_at_cut(response, request, &range) && gather.has_columns(request)
        })?;
        Some(response.convert_to_cut(&request.cut))
    }

    /// Returns the token of a running gather that may answer `request`, and how long to wait for it.
    fn find_running_gather(&self, request: &RowRequest) -> Option<(CancellationToken, Duration)> {
        let gathers = self.0.lock();
        let (gather, end) = (gathers.running.iter())
            .rfind(|(gather, end)| !end.is_cancelled() && gather.has_columns(request))?;
        Some((end.clone(), WAIT_TIMEOUT.checked_sub(gather.start_time.elapsed())?))
    }
}

impl Gather {
    fn has_columns(&self, request: &RowRequest) -> bool {
        request.tables.iter().all(|TableRequest { schema, .. }| {
            self.tables.iter().any(|own| {
                own.schema.id == schema.id
                    && schema.columns.iter().all(|column| own.schema.columns.contains(column))
            })
        })
    }
}

impl RowCaller {
    /// Returns the changed rows that `request` asks for, which has no keys. The response can have further
    /// columns, and a wider range.
    pub(super) async fn gather_shared_changes(
        &self,
        mut request: RowRequest,
    ) -> SqlResult<RowResponse> {
        let shared = self.executor.get_node_state::<SharedChanges>();
        if let Some(response) = shared.find_response(&request) {
            return Ok(response);
        } else if let Some((end, timeout)) = shared.find_running_gather(&request)
            && tokio::time::timeout(timeout, end.cancelled()).await.is_ok()
            && let Some(response) = shared.find_response(&request)
        {
            return Ok(response);
        }
        let own_request = request.clone();
        // The owners read whole rows in any case, so the columns of other queries cost little.
        let cache = self.executor.get_node_state::<DimensionCache>();
        let dimensions =
            request.tables.iter().filter_map(|table| cache.find_dimension(table.schema.id));
        let cached_columns =
            dimensions.map(|dimension| dimension.build_request(&dimension.list_columns(), &[]));
        request.extend_request(None, &Vec::from_iter(cached_columns));
        let gather = Gather { tables: request.tables.clone().into(), start_time: Instant::now() };
        let (caller, end) = (self.clone(), CancellationToken::new());
        shared.0.lock().running.push((gather.clone(), end.clone()));
        // As a task of its own, it goes on while its query is paused.
        let task = self.executor.get_short_query_runtime().spawn(async move {
            let _end_on_drop = end.drop_guard();
            let _permit = match caller.admit_gather(&own_request).await {
                Admission::Answered(response) => return Ok(response),
                Admission::Admitted(permit) => permit,
            };
            if let Some(response) = shared.find_response(&own_request) {
                return Ok(response);
            }
            let response = caller.gather_through_relay(&request, Some(caller.query)).await?;
            shared.0.lock().finished.push_back((gather, response.clone()));
            shared.evict_responses();
            Ok(response)
        });
        task.await.map_err(build_unavailable_error)?
    }

    /// Returns the changed rows that `request` asks for, through the relay of all requests for its cut.
    pub(super) async fn gather_changes_at_cut(
        &self,
        request: RowRequest,
    ) -> SqlResult<RowResponse> {
        let caller = self.clone();
        // A paused query must not hold a permit.
        let task = self.executor.get_short_query_runtime().spawn(async move {
            let _permit = match caller.admit_gather(&request).await {
                Admission::Answered(response) => return Ok(response),
                Admission::Admitted(permit) => permit,
            };
            caller.gather_through_relay(&request, Some(QueryId::from_cut(&request.cut))).await
        });
        task.await.map_err(build_unavailable_error)?
    }

    /// Waits until few other gathers run. So the load of the owners does not grow with the number of waiting
    /// queries, which would make the calls for the histories time out too.
    async fn admit_gather(&self, request: &RowRequest) -> Admission {
        if !uses_relays(&self.read_plan.layout) {
            return Admission::Admitted(None);
        }
        let permits = Arc::clone(&self.executor.get_node_state::<GatherPermits>().0);
        if let Ok(permit) = Arc::clone(&permits).try_acquire_owned() {
            return Admission::Admitted(Some(permit));
        }
        let timeout = self.read_plan.deadline.limit_timeout(PERMIT_TIMEOUT);
        let permit = tokio::time::timeout(timeout, permits.acquire_owned()).await;
        match self.read_histories_up_to(request, None).await {
            Some((response, _)) => Admission::Answered(response),
            None => Admission::Admitted(permit.ok().and_then(Result::ok)),
        }
    }
}

/// Returns whether `response` lists all changes of the tables of `request` within `range`, with their
/// rows at the cut of `request`.
fn has_rows_at_cut(response: &RowResponse, request: &RowRequest, range: &CutRange) -> bool {
    let has_rows = |table: &TableRequest| {
        let rows = response.find_table(table.schema.id);
        rows.is_some_and(|rows| rows.bounds.contains_cut(&request.cut.vector))
    };
    request.tables.iter().all(has_rows) && response.range.contains_range(range)
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    use bytes::Bytes;
    use futures::future::join_all;
    use rumordb_execution::{Executor, ExecutorOptions};
    use rumordb_replication::testing::TestCluster;
    use rumordb_types::{Cut, SqlState};

    use super::super::protocol::ROW_SERVICE;
    use super::super::relay::tests::{build_request, retry_unanswered_gather};
    use super::*;

    #[tokio::test(flavor = "multi_thread")]
    async fn gathers_call_no_relay_while_the_node_runs_the_maximum_number() {
        let (cluster, call_count) =
            (TestCluster::start(21, 3).await, Arc::<AtomicUsize>::default());
        for node in cluster.list_nodes() {
            let call_count = Arc::clone(&call_count);
            node.get_network().register_handler(ROW_SERVICE, move |_, _| {
                call_count.fetch_add(1, Relaxed);
                async { Bytes::new() }
            });
        }
        let node = cluster.list_nodes().remove(0);
        let read_plan = node.choose_cut(&Cut::default()).await.unwrap();
        let request = build_request(&read_plan.cut, &read_plan.cut);
        let executor = Executor::start(node, ExecutorOptions::default(), Vec::new()).unwrap();
        let caller =
            RowCaller { executor, query: QueryId::generate_random(), read_plan, environment: None };
        let admit_gather = |_| caller.admit_gather(&request);
        let admissions = join_all((0..MAX_RUNNING_GATHER_COUNT).map(admit_gather)).await;
        let start_time = Instant::now();
        let end_running_gathers = async {
            tokio::time::sleep(Duration::from_millis(500)).await;
            // A stall of this process can outlast the wait for a permit.
            assert!(call_count.load(Relaxed) == 0 || start_time.elapsed() > PERMIT_TIMEOUT / 2);
            drop(admissions);
        };
        let (shared_result, result_at_cut, ()) = tokio::join!(
            retry_unanswered_gather(|| caller.gather_shared_changes(request.clone())),
            retry_unanswered_gather(|| caller.gather_changes_at_cut(request.clone())),
            end_running_gathers
        );
        // Each gather has received the empty response of a relay.
        for result in [shared_result, result_at_cut] {
            assert_eq!(result.err().map(|error| error.state), Some(SqlState::PROTOCOL_VIOLATION));
        }
        assert!(call_count.load(Relaxed) >= 2);
        cluster.shutdown().await;
    }
}
