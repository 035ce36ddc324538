//! The histories of the dimensions on one node, which answer the requests of its tasks without a call.
//!
//! The refresh extends them as soon as commits arrive at the replicas, which is before any cut holds those.
//! A task whose cut is ahead of them waits for one further call, which all tasks of the region share.
//! A request that they cannot answer, such as one with an old label, asks the owners for its own cut.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rumordb_execution::Executor;
use rumordb_storage::CutRange;
use rumordb_types::{Cut, SqlResult, TableId, TableSchema, VersionVector};
use tokio::sync::broadcast;

use super::gather::{RowCaller, prefers_key_reads};
use super::history_protocol::{HISTORY_PROTOCOL_VERSION, HistoryResponse};
use super::history_relay::{HistoryResult, Relays, RequestBatcher, create_caller, fetch_histories};
use super::protocol::{RowRequest, RowResponse, TableRequest, has_columns, project_schema};
use super::table_history::TableHistory;

/// The time after which a history that no request uses is discarded.
const RETENTION_PERIOD: Duration = Duration::from_secs(30);
/// The time after a query's request for which further ones are expected.
const QUERY_PERIOD: Duration = Duration::from_secs(120);
/// The time for which the last response serves further requests.
const RESPONSE_RETENTION_PERIOD: Duration = Duration::from_secs(1);
/// After a call that has failed or lacked a table, requests for that table make none for this long.
const FAILURE_BACKOFF: Duration = Duration::from_secs(2);
/// How long a request waits for a shared call. It outlasts the replacement of two relays.
const WAIT_TIMEOUT: Duration = Duration::from_millis(800);
const MAX_QUEUED_CHANGE_COUNT: usize = 16;

#[derive(Default)]
pub(super) struct Histories {
    tables: Mutex<HashMap<TableId, TableEntry>>,
    batcher: Arc<RequestBatcher>,
    changed_keys: ChangeSender,
    /// When a query last made a request.
    query_time: Mutex<Option<Instant>>,
    /// The number of the queries' requests, by [`RowSource`].
    request_counts: [AtomicU64; SOURCE_LABELS.len()],
}

/// Keys of `table` whose rows have just changed at their owners.
pub(crate) struct ChangedKeys {
    pub table: TableId,
    /// Ascending.
    pub hashes: Vec<u64>,
}

struct ChangeSender(broadcast::Sender<Arc<ChangedKeys>>);

impl Default for ChangeSender {
    fn default() -> Self {
        Self(broadcast::Sender::new(MAX_QUEUED_CHANGE_COUNT))
    }
}

/// Returns a receiver of the changes that this node learns of. One that falls behind misses some.
pub(crate) fn subscribe_to_changed_keys(
    executor: &Executor,
) -> broadcast::Receiver<Arc<ChangedKeys>> {
    executor.get_node_state::<Histories>().changed_keys.0.subscribe()
}

/// Returns the ascending hashes of some keys of `table` that have a commit outside `cut`.
pub(crate) fn list_later_changes(
    executor: &Executor,
    table: TableId,
    cut: &VersionVector,
) -> Vec<u64> {
    let histories = executor.get_node_state::<Histories>();
    let entries = histories.tables.lock();
    let history = entries.get(&table).and_then(|entry| entry.history.as_ref());
    history.map_or_else(Vec::new, |history| {
        let mut range = CutRange::from_cut(cut);
        range.ceiling.join(&history.range.ceiling);
        history.list_changed_keys(&range)
    })
}

/// What has answered a request.
#[derive(Clone, Copy)]
pub(super) enum RowSource {
    History,
    /// The history, after a call that has extended it.
    SharedCall,
    /// The owners, for the cut of the request.
    Owners,
}

/// The metric label of each [`RowSource`].
const SOURCE_LABELS: [&str; 3] = ["history", "shared_call", "owners"];

struct TableEntry {
    /// The columns that requests have needed.
    schema: Arc<TableSchema>,
    /// It has those columns.
    history: Option<TableHistory>,
    use_time: Instant,
    failure_time: Option<Instant>,
}

/// Why the histories do not answer a request.
enum Miss {
    /// They will after a call for these tables and keys, unless the owners lack a commit of the cut.
    Incomplete(Vec<TableRequest>),
    /// A call for these tables starts their histories, which serve later requests.
    Absent(Vec<TableRequest>),
    Unavailable,
}

impl Histories {
    pub fn list_request_counts(&self) -> Vec<(&'static str, u64)> {
        let counts = self.request_counts.iter().map(|count| count.load(Relaxed));
        SOURCE_LABELS.into_iter().zip(counts).collect()
    }

    /// Returns whether a query has made a request so recently that another will probably follow.
    pub fn has_served_query(&self) -> bool {
        self.query_time.lock().is_some_and(|time| time.elapsed() < QUERY_PERIOD)
    }

    /// Discards what is unused, or may have a value that an erasure on this node has erased.
    pub fn evict_histories(&self, executor: &Executor) {
        let erasures = executor.get_replication().get_storage().list_held_erasures();
        self.tables.lock().retain(|_, entry| {
            entry.history.take_if(|history| {
                erasures.iter().any(|&commit| !history.range.floor.contains_commit(commit))
            });
            entry.use_time.elapsed() < RETENTION_PERIOD
        });
        self.batcher.evict_response(RESPONSE_RETENTION_PERIOD);
        executor.get_node_state::<Relays>().evict_responses(RESPONSE_RETENTION_PERIOD);
    }

    /// `range` has the label and the cut of `request`. The histories must also reach `min_ceiling`.
    fn answer_request(
        &self,
        request: &RowRequest,
        range: &CutRange,
        min_ceiling: &VersionVector,
    ) -> Result<RowResponse, Miss> {
        let (mut entries, now) = (self.tables.lock(), Instant::now());
        for TableRequest { schema, .. } in &request.tables {
            let entry = entries.entry(schema.id).or_insert_with(|| TableEntry {
                schema: Arc::clone(schema),
                history: None,
                use_time: now,
                failure_time: None,
            });
            entry.use_time = now;
            if !has_columns(&entry.schema, schema) {
                let columns = entry.schema.columns.iter().chain(&schema.columns);
                (entry.schema, entry.history) = (project_schema(schema, columns), None);
            }
        }
        let (mut missing, mut is_absent, mut is_complete) = (Vec::new(), false, true);
        let mut has_failed = false;
        for TableRequest { schema, keys } in &request.tables {
            let entry = &entries[&schema.id];
            let mut unknown_keys = Vec::new();
            match &entry.history {
                Some(history) if !range.floor.covers(&history.range.floor) => {
                    return Err(Miss::Unavailable);
                }
                Some(history) => {
                    unknown_keys = history.list_unknown_keys(keys);
                    is_complete &=
                        unknown_keys.is_empty() && history.range.ceiling.covers(min_ceiling);
                }
                None => (is_absent, is_complete) = (true, false),
            }
            has_failed |= entry.has_failed();
            missing.push(TableRequest { schema: Arc::clone(&entry.schema), keys: unknown_keys });
        }
        match (is_complete, has_failed, is_absent) {
            (false, true, _) => return Err(Miss::Unavailable),
            (false, _, true) => return Err(Miss::Absent(missing)),
            (false, ..) => return Err(Miss::Incomplete(missing)),
            _ => {}
        }
        let read_rows = |TableRequest { schema, keys }: &TableRequest| {
            entries[&schema.id].history.as_ref()?.read_rows(&request.cut.vector, range, keys)
        };
        let tables = request.tables.iter().map(read_rows).collect::<Option<_>>();
        let tables = tables.ok_or(Miss::Unavailable)?;
        Ok(RowResponse { cut: request.cut.clone(), range: range.clone(), tables, query: None })
    }

    /// Extends all histories, and adds the keys of `request`.
    async fn extend_histories(
        &self,
        executor: Arc<Executor>,
        request: &RowRequest,
    ) -> HistoryResult {
        let (caller, mut request) = (create_caller(executor).await?, request.clone());
        let mut floor = None::<VersionVector>;
        for entry in self.tables.lock().values().filter(|entry| !entry.has_failed()) {
            let ceiling = entry.history.as_ref().map(|history| &history.range.ceiling);
            let ceiling = ceiling.unwrap_or(&caller.read_plan.cut.vector);
            floor.get_or_insert_with(|| ceiling.clone()).meet(ceiling);
            let table = TableRequest { schema: Arc::clone(&entry.schema), keys: Vec::new() };
            request.extend_request(None, &[table]);
        }
        request.label = Some(CutRange::from_cut(floor.as_ref().unwrap_or(&request.cut.vector)));
        let result = fetch_histories(&caller, &request).await;
        let mut entries = self.tables.lock();
        for TableRequest { schema, .. } in &request.tables {
            let Some(entry) = entries.get_mut(&schema.id) else { continue };
            let is_current = has_columns(schema, &entry.schema);
            match result
                .as_ref()
                .ok()
                .filter(|_| is_current)
                .and_then(|response| entry.merge_response(response))
            {
                Some(hashes) if hashes.is_empty() => {}
                Some(hashes) => {
                    _ = self.changed_keys.0.send(ChangedKeys { table: schema.id, hashes }.into());
                }
                None if is_current => entry.failure_time = Some(Instant::now()),
                None => {}
            }
        }
        result
    }
}

impl TableEntry {
    fn has_failed(&self) -> bool {
        self.failure_time.is_some_and(|time| time.elapsed() < FAILURE_BACKOFF)
    }

    /// Returns the keys that have changed, or `None` if there is no history afterwards.
    fn merge_response(&mut self, response: &HistoryResponse) -> Option<Vec<u64>> {
        let mut history = (self.history.take())
            .unwrap_or_else(|| TableHistory::new(Arc::clone(&self.schema), &response.range.floor));
        let histories = response.find_table(self.schema.id)?;
        let changed_keys = history.merge_histories(histories, &response.range)?;
        self.history = Some(history);
        Some(changed_keys)
    }
}

impl RowCaller {
    /// Returns the changed rows that `request` asks for, which has no keys.
    pub(super) async fn read_changes(&self, request: RowRequest) -> SqlResult<RowResponse> {
        match self.read_histories(&request).await {
            Some(response) => Ok(response),
            None => self.gather_shared_changes(request).await,
        }
    }

    /// Returns the rows of the keys of `request`, which other tasks of this node probably need too.
    pub(super) async fn read_new_keys(&self, request: &RowRequest) -> SqlResult<RowResponse> {
        let key_count = request.tables.iter().map(|table| table.keys.len()).sum();
        if key_count > 0
            && prefers_key_reads(key_count)
            && let Some(response) = self.read_histories(request).await
        {
            return Ok(response);
        }
        self.gather_rows(request).await
    }

    /// Answers a query's `request` from the node's histories, if they can. The response can have further columns.
    pub(super) async fn read_histories(&self, request: &RowRequest) -> Option<RowResponse> {
        let result = self.read_histories_up_to(request, None).await;
        if self.environment.is_some() {
            let histories = self.executor.get_node_state::<Histories>();
            let source = result.as_ref().map_or(RowSource::Owners, |(_, source)| *source);
            histories.request_counts[source as usize].fetch_add(1, Relaxed);
            *histories.query_time.lock() = Some(Instant::now());
        }
        result.map(|(response, _)| response)
    }

    /// Does the same for any caller, and first tries to extend the histories to the commits of `upcoming`.
    pub(super) async fn read_histories_up_to(
        &self,
        request: &RowRequest,
        upcoming: Option<&VersionVector>,
    ) -> Option<(RowResponse, RowSource)> {
        self.executor.get_network().is_version_common(HISTORY_PROTOCOL_VERSION).then_some(())?;
        let histories = self.executor.get_node_state::<Histories>();
        let mut range = CutRange::from_cut(&request.cut.vector);
        if let Some(CutRange { floor, ceiling }) = &request.label {
            range.floor.meet(floor);
            range.ceiling.join(ceiling);
        }
        let mut vector = range.ceiling.clone();
        upcoming.inspect(|upcoming| vector.join(upcoming));
        let (tables, is_awaited) = match histories.answer_request(request, &range, &vector) {
            Ok(response) => return Some((response, RowSource::History)),
            Err(Miss::Incomplete(tables)) => (tables, true),
            Err(Miss::Absent(tables)) => (tables, false),
            Err(Miss::Unavailable) => return None,
        };
        let cut = Cut { vector, timestamp: request.cut.timestamp };
        let (executor, shared) = (Arc::clone(&self.executor), Arc::clone(&histories));
        // As a task of its own, the call goes on while the query is paused.
        let task = self.executor.get_short_query_runtime().spawn(async move {
            let batcher = Arc::clone(&shared.batcher);
            let make_call = async move |request: Arc<RowRequest>| {
                shared.extend_histories(executor, &request).await
            };
            let request = RowRequest { cut, label: None, tables };
            batcher.submit_request(&request, Duration::ZERO, make_call).await
        });
        is_awaited.then_some(())?;
        let timeout = self.read_plan.deadline.limit_timeout(WAIT_TIMEOUT);
        _ = tokio::time::timeout(timeout, task).await;
        let response = histories.answer_request(request, &range, &range.ceiling).ok()?;
        Some((response, RowSource::SharedCall))
    }
}
