//! The histories of the dimensions on one node, which answer the requests of its tasks without a call.
//!
//! The refresh extends them as soon as commits arrive at the replicas, which is before any cut holds those.
//! A task whose cut is ahead of them waits for one further call, which all tasks of the region share.
//! In a region with relays, such a call also lowers their floor to an old cut or label, as after a network partition.
//! A request that they still cannot answer asks the owners for its own cut.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rumordb_execution::Executor;
use rumordb_storage::CutRange;
use rumordb_types::{Cut, SqlResult, TableId, TableSchema, VersionVector};
use tokio::sync::broadcast;
use tokio::task::JoinHandle;
use tokio::time::timeout;

use super::gather::{RowCaller, prefers_key_reads, uses_relays};
use super::history_protocol::{HISTORY_PROTOCOL_VERSION, HistoryResponse};
use super::history_relay::{
    HistoryResult, Period, Relays, RequestBatcher, create_caller, fetch_histories,
};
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
/// The same for a call that lowers the floor, which can follow a running one.
const PAST_WAIT_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_QUEUED_CHANGE_COUNT: usize = 16;

#[derive(Default)]
pub(super) struct Histories {
    tables: Mutex<HashMap<TableId, TableEntry>>,
    /// By [`Period`].
    batchers: [Arc<RequestBatcher>; 2],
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
    /// When a call has last failed to lower the floor.
    past_failure_time: Option<Instant>,
}

/// Why the histories do not answer a request.
enum Miss {
    /// They will after a call for these tables and keys, unless the owners lack a commit of the cut.
    Incomplete(Vec<TableRequest>),
    /// A call for these tables starts their histories, which serve later requests.
    Absent(Vec<TableRequest>),
    /// They need a call for these tables and keys from this floor.
    BelowFloor(Vec<TableRequest>, VersionVector),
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
        self.batchers.iter().for_each(|batcher| batcher.evict_response(RESPONSE_RETENTION_PERIOD));
        executor.get_node_state::<Relays>().evict_responses(RESPONSE_RETENTION_PERIOD);
    }

    /// `range` has the label and the cut of `request`. The histories must also reach `min_ceiling`.
    fn answer_request(
        &self,
        request: &RowRequest,
        range: &CutRange,
        min_ceiling: &VersionVector,
        may_lower_floor: bool,
    ) -> Result<RowResponse, Miss> {
        let (mut entries, now) = (self.tables.lock(), Instant::now());
        for TableRequest { schema, .. } in &request.tables {
            let entry = entries.entry(schema.id).or_insert_with(|| TableEntry {
                schema: Arc::clone(schema),
                history: None,
                use_time: now,
                failure_time: None,
                past_failure_time: None,
            });
            entry.use_time = now;
            if !has_columns(&entry.schema, schema) {
                let columns = entry.schema.columns.iter().chain(&schema.columns);
                (entry.schema, entry.history) = (project_schema(schema, columns), None);
            }
        }
        let mut below_floor = Vec::new();
        for TableRequest { schema, keys } in request.tables.iter().filter(|_| may_lower_floor) {
            let entry = &entries[&schema.id];
            below_floor.extend((!entry.reaches_floor(&range.floor)).then_some((entry, keys)));
        }
        if !below_floor.is_empty() && !below_floor.iter().any(|(entry, _)| entry.has_past_failure())
        {
            let (mut tables, mut floor) = (Vec::new(), range.floor.clone());
            for (entry, keys) in below_floor {
                entry.history.iter().for_each(|history| floor.meet(&history.range.floor));
                tables.push(TableRequest { schema: Arc::clone(&entry.schema), keys: keys.clone() });
            }
            return Err(Miss::BelowFloor(tables, floor));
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
            let cut = &caller.read_plan.cut.vector;
            let history = entry.history.as_ref();
            let own_floor = history.map_or_else(|| cut.clone(), |one| one.choose_call_floor(cut));
            floor.get_or_insert_with(|| own_floor.clone()).meet(&own_floor);
            let table = TableRequest { schema: Arc::clone(&entry.schema), keys: Vec::new() };
            request.extend_request(None, &[table]);
        }
        request.label = Some(CutRange::from_cut(floor.as_ref().unwrap_or(&request.cut.vector)));
        let result = fetch_histories(&caller, &request, Period::Recent).await;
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

    /// Replaces the histories of the tables of `request` by ones that start at the floor of its label.
    async fn lower_floors(&self, executor: Arc<Executor>, request: &RowRequest) -> HistoryResult {
        let (caller, mut request) = (create_caller(executor).await?, request.clone());
        request.extend_request(Some(&CutRange::from_cut(&caller.read_plan.cut.vector)), &[]);
        let result = fetch_histories(&caller, &request, Period::Past).await;
        let mut entries = self.tables.lock();
        for TableRequest { schema, .. } in &request.tables {
            if let Some(entry) = entries.get_mut(&schema.id)
                && has_columns(schema, &entry.schema)
                && result.as_ref().ok().and_then(|response| entry.lower_floor(response)).is_none()
            {
                entry.past_failure_time = Some(Instant::now());
            }
        }
        result
    }
}

impl TableEntry {
    fn reaches_floor(&self, floor: &VersionVector) -> bool {
        self.history.as_ref().is_some_and(|history| floor.covers(&history.range.floor))
    }

    fn has_past_failure(&self) -> bool {
        self.past_failure_time.is_some_and(|time| time.elapsed() < FAILURE_BACKOFF)
    }

    /// Returns `None`, and keeps the history, if `response` lacks the table or is too large.
    fn lower_floor(&mut self, response: &HistoryResponse) -> Option<()> {
        let histories = response.find_table(self.schema.id)?;
        if self.reaches_floor(&response.range.floor) {
            return Some(());
        }
        let mut history = TableHistory::new(Arc::clone(&self.schema), &response.range.floor);
        history.merge_histories(histories, &response.range)?;
        (self.history, self.failure_time) = (Some(history), None);
        Some(())
    }

    fn has_failed(&self) -> bool {
        self.failure_time.is_some_and(|time| time.elapsed() < FAILURE_BACKOFF)
    }

    /// Returns the keys that have changed, or `None` if there is no history afterwards.
    fn merge_response(&mut self, response: &HistoryResponse) -> Option<Vec<u64>> {
        // A history with a lower floor, and an older ceiling, has replaced the one that the call was for.
        if self.history.as_ref().is_some_and(|old| !old.range.ceiling.covers(&response.range.floor))
            && response.find_table(self.schema.id).is_some()
        {
            return Some(Vec::new());
        }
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
        let cut = Cut { vector, timestamp: request.cut.timestamp };
        let may_lower_floor = uses_relays(&self.read_plan.layout);
        let mut result = histories.answer_request(request, &range, &cut.vector, may_lower_floor);
        let mut source = RowSource::History;
        if let Err(Miss::BelowFloor(tables, floor)) = result {
            let label = Some(CutRange::from_cut(&floor));
            let past_request = RowRequest { cut: request.cut.clone(), label, tables };
            let task = self.start_shared_call(past_request, Period::Past);
            _ = timeout(self.read_plan.deadline.limit_timeout(PAST_WAIT_TIMEOUT), task).await;
            result = histories.answer_request(request, &range, &cut.vector, false);
            source = RowSource::SharedCall;
        }
        let (tables, is_awaited) = match result {
            Ok(response) => return Some((response, source)),
            Err(Miss::Incomplete(tables)) => (tables, true),
            Err(Miss::Absent(tables)) => (tables, false),
            Err(Miss::BelowFloor(..) | Miss::Unavailable) => return None,
        };
        let task = self.start_shared_call(RowRequest { cut, label: None, tables }, Period::Recent);
        is_awaited.then_some(())?;
        _ = timeout(self.read_plan.deadline.limit_timeout(WAIT_TIMEOUT), task).await;
        let response = histories.answer_request(request, &range, &range.ceiling, false).ok()?;
        Some((response, RowSource::SharedCall))
    }

    /// As a task of its own, the call goes on while the query is paused.
    fn start_shared_call(&self, request: RowRequest, period: Period) -> JoinHandle<HistoryResult> {
        let executor = Arc::clone(&self.executor);
        let histories = executor.get_node_state::<Histories>();
        self.executor.get_short_query_runtime().spawn(async move {
            let batcher = Arc::clone(&histories.batchers[period as usize]);
            let make_call = async move |request: Arc<RowRequest>| match period {
                Period::Recent => histories.extend_histories(executor, &request).await,
                Period::Past => histories.lower_floors(executor, &request).await,
            };
            batcher.submit_request(&request, Duration::ZERO, make_call).await
        })
    }
}
