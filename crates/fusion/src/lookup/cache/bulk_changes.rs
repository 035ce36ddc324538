//! Updates the blocks of a dimension after more changes than a response lists as rows.
//!
//! When a feed changes a tenth of the prices, the blocks leave the cache as *stale* ones. The owners
//! then list the keys that have changed since their label, their columns are fetched as those of a new
//! segment are, and the blocks return with the new values. So the cost follows the changed keys, where
//! a new fetch would sort and send the keys of all segments.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::try_join_all;
use itertools::Itertools;
use rumordb_execution::Executor;
use rumordb_kernels::IntegerVector;
use rumordb_kernels::deduplicate_hashes;
use rumordb_network::{ServiceId, TrafficClass};
use rumordb_segment::{decode_hashes, encode_hashes};
use rumordb_storage::{CutRange, Storage};
use rumordb_types::hash::hash_integer;
use rumordb_types::{PartitionId, SqlResult, TableSchema, VersionVector};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use super::assembly::fetch_by_scan;
use super::block::Block;
use super::gather::{RowCaller, build_unavailable_error};
use super::protocol::project_schema;
use super::refresh::list_key_columns;
use super::state::{CachedDimension, Contents, DimensionCache, KeyColumn};
use crate::resources::{reserve_memory, run_in_parallel};
use crate::wire::{build_protocol_error, decode_message, encode_message};

/// Takes a [`KeyRequest`], and returns a [`KeyResponse`].
const CHANGED_KEY_SERVICE: ServiceId = ServiceId(53);
const CALL_TIMEOUT: Duration = Duration::from_secs(2);
/// The limit on the changed keys of a table.
const MAX_CHANGED_KEY_COUNT: usize = 16 << 20;
/// The temporary memory for each changed key, and more for each column.
const BYTES_PER_KEY: usize = 24;
const BYTES_PER_VALUE: usize = 8;

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct KeyRequest {
    partition: PartitionId,
    schema: Arc<TableSchema>,
    /// The floor and the ceiling.
    range: [VersionVector; 2],
    max_key_count: u64,
}

/// The encoded ascending hashes of the keys, unless they are too many or an expiry hides others.
type KeyResponse = SqlResult<Option<Bytes>>;

pub(super) fn start_changed_key_service(executor: &Executor) {
    let replication = Arc::downgrade(executor.get_replication());
    executor.get_network().register_handler(CHANGED_KEY_SERVICE, move |_, request: Bytes| {
        let storage = replication.upgrade().map(|replication| replication.get_storage().clone());
        let list_keys = move || {
            let storage = storage.ok_or_else(|| build_unavailable_error("the node has stopped"))?;
            list_changed_keys(&storage, decode_message(&request)?)
        };
        async move {
            let response = tokio::task::spawn_blocking(list_keys).await;
            let response = response.unwrap_or_else(|error| Err(build_unavailable_error(error)));
            encode_message(&response).unwrap_or_default()
        }
    });
}

fn list_changed_keys(storage: &Storage, request: KeyRequest) -> KeyResponse {
    let KeyRequest { partition, schema, range: [floor, ceiling], max_key_count } = request;
    if schema.primary_key != [0] || schema.columns.is_empty() {
        return Err(build_protocol_error("expected a key column"));
    }
    let (range, mut hashes) = (CutRange { floor, ceiling }, Vec::new());
    let is_complete =
        storage.visit_changed_keys(partition, &schema, &range, max_key_count, |keys| {
            let keys = IntegerVector::from_array(keys)?.to_integers();
            hashes.extend(keys.iter().copied().map(hash_integer));
            Ok(())
        })?;
    Ok(is_complete.then(|| {
        let mut bytes = Vec::new();
        encode_hashes(&deduplicate_hashes(&hashes).0, &mut bytes);
        bytes.into()
    }))
}

/// Returns the `stale` blocks of `dimension` to the cache, at the cut of `caller`. If that fails, or
/// would cost more than new blocks, they are dropped.
pub(super) async fn update_stale_blocks(
    dimension: &CachedDimension,
    stale: Contents,
    caller: &RowCaller,
) {
    if let Err(error) = try_update_blocks(dimension, stale, caller).await {
        tracing::debug!(%error, "cannot update stale dimension columns");
    }
}

async fn try_update_blocks(
    dimension: &CachedDimension,
    mut stale: Contents,
    caller: &RowCaller,
) -> SqlResult<()> {
    let (cut, mut columns) = (&caller.read_plan.cut.vector, dimension.list_columns());
    columns.retain(|column| column.accepts_cut(cut));
    let Some(mut range) = stale.label.clone().filter(|_| !stale.is_empty()) else { return Ok(()) };
    range.add_cut(cut);
    let mut spilled = list_key_columns(dimension, &caller.executor)?;
    spilled.retain(|source| stale.spilled.has_block(source.get_block_id()));
    let key_count: usize = (stale.blocks.values().map(|block| block.keys.get_count()))
        .chain(spilled.iter().map(KeyColumn::estimate_key_count))
        .sum();
    let hashes =
        fetch_changed_keys(dimension, &range, key_count.min(MAX_CHANGED_KEY_COUNT), caller).await?;
    let byte_count = hashes.len() * (BYTES_PER_KEY + BYTES_PER_VALUE * columns.len());
    let _reservation =
        reserve_memory(caller.executor.get_memory_pool(), "changed keys", byte_count)?;
    let changes = Arc::new(match hashes.is_empty() {
        true => {
            let column_ids = columns.iter().map(|column| column.definition.id).collect_vec();
            Block::from_rows(&[], &column_ids, &columns)?
        }
        false => fetch_by_scan(dimension, &columns, hashes.into(), caller).await?,
    });
    let blocks = stale.blocks.extract_if(|&id, _| !stale.spilled.has_block(id)).collect_vec();
    let updates = blocks.into_iter().map(|(id, mut block)| {
        let changes = Arc::clone(&changes);
        // The update fails if compaction has removed the segment.
        async move { Ok(block.apply_changes(&changes).ok().map(|()| (id, block))) }
    });
    let blocks = run_in_parallel(updates).await?.into_iter().flatten().collect_vec();
    dimension.insert_blocks(&blocks, cut);
    drop(blocks);
    // The spilled blocks pass through the memory one at a time.
    for source in spilled {
        let Some(mut block) = stale.load_block_with_keys(&source, &columns)? else { continue };
        block.apply_changes(&changes)?;
        stale.spilled.remove_block(source.get_block_id());
        dimension.insert_blocks(&[(source.get_block_id(), block)], cut);
        caller.executor.get_node_state::<DimensionCache>().evict_blocks();
        tokio::task::yield_now().await;
    }
    Ok(())
}

/// Returns the ascending hashes of the keys whose rows may differ among the cuts of `range`. Fails if a
/// partition has more than its share of `max_key_count`.
async fn fetch_changed_keys(
    dimension: &CachedDimension,
    range: &CutRange,
    max_key_count: usize,
    caller: &RowCaller,
) -> SqlResult<Vec<u64>> {
    let partitions = &caller.read_plan.layout.partitions;
    let calls = partitions.iter().map(|partition| {
        let request = KeyRequest {
            partition: partition.id,
            schema: project_schema(&dimension.schema, std::iter::empty()),
            range: [range.floor.clone(), range.ceiling.clone()],
            max_key_count: (max_key_count / partitions.len()) as u64,
        };
        call_replicas(request, caller)
    });
    let mut hashes = Vec::new();
    for list in try_join_all(calls.collect_vec()).await? {
        decode_hashes(&list, &mut hashes)?;
    }
    hashes.sort_unstable();
    hashes.dedup();
    Ok(hashes)
}

/// Asks one replica after another, until one responds.
async fn call_replicas(request: KeyRequest, caller: &RowCaller) -> SqlResult<Bytes> {
    let (network, message) = (caller.executor.get_network(), encode_message(&request)?);
    let mut last_error = build_unavailable_error("no replica is reachable");
    for node in caller.rank_replicas(request.partition) {
        let call_node = async {
            let call = network.call_service(
                node,
                TrafficClass::Query,
                CHANGED_KEY_SERVICE,
                message.clone(),
            );
            let response =
                timeout(caller.read_plan.deadline.limit_timeout(CALL_TIMEOUT), call).await;
            let response = response.map_err(build_unavailable_error)?;
            decode_message::<KeyResponse>(&response.map_err(build_unavailable_error)?)?
        };
        match call_node.await {
            Ok(list) => {
                return list.ok_or_else(|| build_unavailable_error("too many have changed"));
            }
            Err(error) => last_error = error,
        }
    }
    Err(last_error)
}
