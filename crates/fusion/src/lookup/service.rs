//! The owner's side of a lookup. It evaluates a dimension once per query and partition, at the
//! query's cut (I4), and answers all requests of that query from the result.

use std::collections::HashMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use parking_lot::Mutex;
use rumordb_execution::{Executor, QueryId};
use rumordb_sql::convert_error;
use rumordb_storage::TableSnapshot;
use rumordb_types::layout::split_hash_space;
use rumordb_types::{PartitionId, SqlError, SqlResult, SqlState};
use tokio::sync::OnceCell;

use super::dimension::DimensionIndex;
use super::failover::OwnerCaller;
use super::key_set::KeySet;
use super::protocol::{LOOKUP_SERVICE, LookupRequest, LookupResponse, NodeReply, Selection};
use super::relay::start_relay_service;
use super::repartition::{RangeRows, SortedRows, collect_range, convert_batch, is_stored_by_key};
use crate::resources::{reserve_memory, run_in_parallel};
use crate::scan::Encoding;
use crate::specification::{Dimension, DimensionSource};
use crate::wire::{build_protocol_error, decode_message, encode_message};

const BACKGROUND_RETENTION_PERIOD: Duration = Duration::from_millis(400);

/// The dimensions of one query on one node, by their encoded form.
#[derive(Default)]
struct QueryDimensions(Mutex<HashMap<Bytes, Arc<DimensionState>>>);

struct DimensionState {
    dimension: Dimension,
    /// The encoding of each output that the partitions can share.
    shared_encodings: Vec<Encoding>,
    indexes: Mutex<HashMap<PartitionId, Arc<OnceCell<PartitionIndex>>>>,
    sorted_rows: Mutex<HashMap<PartitionId, Arc<OnceCell<SortedRows>>>>,
}

enum PartitionIndex {
    Rows(Box<DimensionIndex>),
    KeySet(KeySet),
}

/// Makes the node of `executor` answer the lookups of fused scans.
pub fn start_lookup_service(executor: &Arc<Executor>) {
    start_relay_service(executor);
    let weak_executor = Arc::downgrade(executor);
    executor.get_network().register_handler(LOOKUP_SERVICE, move |_, request: Bytes| {
        let executor = weak_executor.upgrade();
        async move {
            if request.is_empty() {
                return Bytes::new();
            }
            let response: LookupResponse = match executor {
                Some(executor) => serve_request(executor, request).await,
                None => Err(SqlError::new(SqlState::ADMIN_SHUTDOWN, "the node is shutting down")),
            };
            encode_message(&response).unwrap_or_default()
        }
    });
}

/// Returns the dimensions of a background request's query. They are kept only until the nodes that
/// refresh together have asked, because a region starts several such queries in each second.
fn open_background_dimensions(executor: &Executor, query: QueryId) -> Arc<QueryDimensions> {
    let slot = executor.get_query_state::<Mutex<Weak<QueryDimensions>>>(query);
    let mut slot = slot.lock();
    let dimensions = slot.upgrade().unwrap_or_default();
    *slot = Arc::downgrade(&dimensions);
    let retained = Arc::clone(&dimensions);
    tokio::spawn(tokio::time::sleep(BACKGROUND_RETENTION_PERIOD).map(|()| drop(retained)));
    dimensions
}

fn open_dimension(executor: &Executor, request: &LookupRequest) -> SqlResult<Arc<DimensionState>> {
    let dimensions = match request.is_background {
        true => open_background_dimensions(executor, request.query),
        false => executor.get_query_state::<QueryDimensions>(request.query),
    };
    let mut states = dimensions.0.lock();
    if let Some(state) = states.get(&request.dimension) {
        return Ok(Arc::clone(state));
    }
    let dimension: Dimension = decode_message(&request.dimension)?;
    let shared_encodings = create_encodings(executor, &dimension)?;
    let state = Arc::new(DimensionState {
        dimension,
        shared_encodings,
        indexes: Mutex::default(),
        sorted_rows: Mutex::default(),
    });
    states.insert(request.dimension.clone(), Arc::clone(&state));
    Ok(state)
}

fn create_encodings(executor: &Executor, dimension: &Dimension) -> SqlResult<Vec<Encoding>> {
    let types = dimension.list_output_types().map_err(convert_error)?;
    types
        .iter()
        .map(|data_type| Encoding::for_type(data_type, executor.get_memory_pool()))
        .collect()
}

async fn serve_request(executor: Arc<Executor>, request: Bytes) -> LookupResponse {
    let request: Arc<LookupRequest> = Arc::new(decode_message(&request)?);
    executor.run_measured(request.query, answer_request(executor.clone(), request)).await
}

async fn answer_request(
    executor: Arc<Executor>,
    request: Arc<LookupRequest>,
) -> SqlResult<NodeReply> {
    let state = open_dimension(&executor, &request)?;
    let answer_partition = |index: usize| {
        let (executor, request, state) =
            (Arc::clone(&executor), Arc::clone(&request), Arc::clone(&state));
        let partition = request.partitions[index].partition;
        let cell = Arc::clone(state.indexes.lock().entry(partition).or_default());
        async move {
            if let Selection::RowsInRange(range) = &request.partitions[index].selection {
                let cell = Arc::clone(state.sorted_rows.lock().entry(partition).or_default());
                let rows = cell.get_or_try_init(|| {
                    sort_partition(&executor, &request, &state.dimension, partition)
                });
                return rows.await?.build_reply(range);
            }
            let partition_index =
                cell.get_or_try_init(|| scan_partition(&executor, &request, &state, partition));
            match (partition_index.await?, &request.partitions[index].selection) {
                (PartitionIndex::Rows(rows), Selection::Keys(keys)) => rows.build_reply(Some(keys)),
                (PartitionIndex::Rows(rows), Selection::AllRows) => rows.build_reply(None),
                (PartitionIndex::Rows(rows), Selection::Prefixes(lists)) => {
                    rows.build_prefix_reply(lists)
                }
                (PartitionIndex::Rows(rows), Selection::Abbreviations(abbreviations)) => {
                    rows.build_abbreviation_reply(abbreviations)
                }
                (PartitionIndex::KeySet(keys), Selection::KeysInRange(range)) => {
                    keys.build_reply(range)
                }
                _ => Err(build_protocol_error("the selection does not apply to the dimension")),
            }
        }
    };
    let replies = run_in_parallel((0..request.partitions.len()).map(answer_partition)).await?;
    NodeReply::combine_replies(replies, &state.shared_encodings)
}

async fn scan_partition(
    executor: &Arc<Executor>,
    request: &LookupRequest,
    DimensionState { dimension, shared_encodings, .. }: &DimensionState,
    partition: PartitionId,
) -> SqlResult<PartitionIndex> {
    let pool = executor.get_memory_pool();
    let mut index = if dimension.source == DimensionSource::PrimaryKey {
        let snapshot = read_snapshot(executor, request, dimension, partition).await?;
        if let Some(key) = &dimension.repeated_key {
            return KeySet::scan_keys(dimension, key, snapshot, pool)
                .await
                .map(PartitionIndex::KeySet);
        }
        DimensionIndex::scan_dimension(dimension, snapshot, pool).await?
    } else {
        let rows = match &dimension.source {
            DimensionSource::Grouped(grouped) => {
                let input = read_range(executor, request, &grouped.input, partition).await?;
                let columns = input.decode_outputs()?;
                let byte_count =
                    columns.iter().map(|array| 2 * array.get_array_memory_size()).sum();
                let _reservation =
                    reserve_memory(pool, "input of a grouped dimension", byte_count)?;
                let batch = grouped.compute_rows(columns, executor.get_task_context().clone());
                let (batch, encodings) =
                    (batch.await.map_err(convert_error)?, create_encodings(executor, dimension)?);
                RangeRows { pieces: vec![convert_batch(dimension, &batch, &encodings)?], encodings }
            }
            _ => read_range(executor, request, dimension, partition).await?,
        };
        DimensionIndex::build_index(dimension, rows.pieces, rows.encodings, pool)?
    };
    index.share_encodings(shared_encodings)?;
    Ok(PartitionIndex::Rows(Box::new(index)))
}

/// Returns the rows of the repartitioned `dimension` whose keys are in the range of `partition`.
async fn read_range(
    executor: &Arc<Executor>,
    request: &LookupRequest,
    dimension: &Dimension,
    partition: PartitionId,
) -> SqlResult<RangeRows> {
    if is_stored_by_key(dimension) {
        return Ok(sort_partition(executor, request, dimension, partition).await?.into_rows());
    }
    let caller = OwnerCaller {
        table_name: dimension.table.name.clone(),
        encoded_dimension: encode_message(dimension)?,
        ..OwnerCaller::from_request(Arc::clone(executor), request)?
    };
    let range =
        split_hash_space(request.partition_count.into()).into_iter().nth(partition.get_index());
    let range = range
        .ok_or_else(|| build_protocol_error(format!("the layout has no partition {partition}")))?;
    collect_range(&caller, range, create_encodings(executor, dimension)?).await
}

async fn sort_partition(
    executor: &Executor,
    request: &LookupRequest,
    dimension: &Dimension,
    partition: PartitionId,
) -> SqlResult<SortedRows> {
    let snapshot = read_snapshot(executor, request, dimension, partition).await?;
    SortedRows::scan_rows(dimension, snapshot, executor.get_memory_pool()).await
}

async fn read_snapshot(
    executor: &Executor,
    request: &LookupRequest,
    dimension: &Dimension,
    partition: PartitionId,
) -> SqlResult<TableSnapshot> {
    let cut = executor.get_replication().expand_cut(&request.cut)?;
    executor.read_snapshot(partition, &dimension.table, &cut, request.deadline).await
}
