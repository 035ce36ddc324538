//! The incremental semi-join: a node keeps the dimension columns that its own segments refer to.
//!
//! For `sales JOIN items USING (item_id)`, a node keeps one *block* for each of its segments of
//! `sales`: the stored `price` of each distinct `item_id` of the segment, in the order of the
//! segment's dictionary (`block`, `segment_keys`). The blocks of a dimension are labelled with the
//! range of the cuts at which their values were read (`state`). They hold no result of a filter or
//! an expression, so all queries share them.
//!
//! A task (`reader`) needs the rows of `items` that may differ between that range and the query's cut. It
//! applies them to a copy of the blocks, and evaluates the query's conditions on `items` (`evaluation`).
//! The node has those rows for all recent cuts (`histories`, `table_history`), and gets new ones ahead of the
//! queries (`history_relay`, `history_protocol`). For any other cut, one node of the region (`relay`) collects
//! them from the owners (`gather`), and queries at nearby cuts share them (`shared_changes`).
//!
//! The block of a new segment is built from the other blocks, and only the keys that none of them
//! has are fetched (`assembly`, `key_source`, `key_union`).
//! Background tasks (`refresh`, `backfill`) do that for all replicas of
//! the node, also those that it scans only after a failure, and move the label to a recent cut.
//!
//! Single blocks can be evicted at any time (`budget`), and then move to a file (`spill`). Whatever the
//! blocks cannot serve takes the ordinary lookup.
//! A node that stops writes them to a file (`saved`). After a large change of the dimension, they are
//! updated by column instead of by row (`bulk_changes`).

mod assembly;
mod backfill;
mod block;
mod budget;
mod bulk_changes;
mod change_log;
mod evaluation;
#[cfg(test)]
mod fuzz_tests;
mod gather;
mod hedge_backoff;
mod histories;
mod history_protocol;
mod history_relay;
mod key_reads;
mod key_source;
mod key_union;
mod protocol;
mod reader;
mod refresh;
mod relay;
mod row_reader;
mod saved;
mod saved_block;
mod segment_keys;
mod shared_changes;
mod spill;
mod state;
mod table_history;

use std::sync::Arc;

use arrow::array::ArrayRef;
pub(crate) use histories::{ChangedKeys, list_later_changes, subscribe_to_changed_keys};
pub(crate) use reader::CacheReader;
pub(crate) use row_reader::{
    Audience, DimensionChanges, DimensionColumns, DimensionRow, DimensionRows, MISSING_LABEL_STATE,
    RefreshCut, RowReader,
};
use rumordb_execution::Executor;
use rumordb_types::{ReclaimableCache, SqlResult};
pub use saved::{restore_dimension_cache, save_dimension_cache};

/// Makes the node of `executor` keep the dimension columns that its scans look up. All nodes of a
/// cluster must do so, or none. Call it on the network's runtime.
pub fn start_dimension_cache(executor: &Arc<Executor>) {
    let cache = executor.get_node_state::<state::DimensionCache>();
    cache.enable_cache(executor.get_memory_pool(), executor.get_replication().get_storage());
    executor.register_cache(Arc::<state::DimensionCache>::downgrade(&cache));
    relay::start_row_service(executor);
    history_relay::start_history_service(executor);
    bulk_changes::start_changed_key_service(executor);
    executor.spawn_background_task(executor.get_runtime(), refresh::refresh_periodically);
}

/// Makes the cached dimension columns of a node shrink to `size_limit` bytes, as memory pressure does.
/// Returns their remaining size.
pub fn limit_dimension_cache(executor: &Executor, size_limit: usize) -> usize {
    let cache = executor.get_node_state::<state::DimensionCache>();
    cache.set_size_limit(size_limit);
    cache.measure_size()
}

/// Returns the interned values of each cached column.
pub fn list_cached_values(executor: &Executor) -> SqlResult<Vec<ArrayRef>> {
    let dimensions = executor.get_node_state::<state::DimensionCache>().list_dimensions();
    let columns = dimensions.iter().flat_map(|dimension| dimension.list_columns());
    columns.filter_map(|column| column.encoding.list_values().transpose()).collect()
}

/// Returns the number of the requests of this node's tasks for changed or new rows of dimensions, by what
/// has answered them.
pub fn count_dimension_requests(executor: &Executor) -> Vec<(&'static str, u64)> {
    executor.get_node_state::<histories::Histories>().list_request_counts()
}

/// Returns the number of this node's blocks that have columns in the file.
pub fn count_spilled_blocks(executor: &Executor) -> usize {
    let dimensions = executor.get_node_state::<state::DimensionCache>().list_dimensions();
    dimensions.iter().map(|dimension| dimension.copy_contents().spilled.list_ids().count()).sum()
}

/// Returns the number of this node's segments that lack a cached column, once for each join.
pub fn count_uncached_segments(executor: &Executor) -> SqlResult<usize> {
    let count_segments = |dimension: Arc<state::CachedDimension>| {
        let inventory =
            refresh::Inventory::take_inventory(&dimension, &dimension.list_columns(), executor)?;
        Ok(inventory.missing.len())
    };
    executor
        .get_node_state::<state::DimensionCache>()
        .list_dimensions()
        .into_iter()
        .map(count_segments)
        .sum()
}
