//! Builds the indexes of columns in the background: those that `CREATE INDEX` declares, for the
//! segments of all local replicas, and those that repeated searches would have paid for.

use std::sync::{Arc, Weak};
use std::time::Duration;

use datafusion::execution::memory_pool::MemoryConsumer;
use itertools::Itertools;
use rumordb_segment::{Column, IndexReason};

use crate::Executor;

/// The time between two searches for segments that lack a declared index.
const INVENTORY_INTERVAL: Duration = Duration::from_secs(1);
/// The memory of a build, with its result.
const BYTES_PER_ROW: usize = 12;

/// Lets a node build one index at a time for its searches.
#[derive(Default)]
struct BuildLock(tokio::sync::Mutex<()>);

/// Builds the index of `column` if searches have examined its rows often enough.
///
/// The build has the priority of those searches. With a lower one, a node that they saturate would not get it.
pub(super) fn index_searched_column(executor: &Arc<Executor>, column: &Column) {
    if column.claim_index_build() {
        let (weak_executor, column) = (Arc::downgrade(executor), column.clone());
        let lock = executor.get_node_state::<BuildLock>();
        executor.get_short_query_runtime().spawn(async move {
            let _guard = lock.0.lock().await;
            let build = move || build_index(&weak_executor, &column, IndexReason::RepeatedSearches);
            tokio::task::spawn_blocking(build).await
        });
    }
}

/// Keeps the declared indexes built until `executor` is dropped. Run it on the background runtime.
pub(crate) async fn maintain_indexes(executor: Weak<Executor>) {
    loop {
        tokio::time::sleep(INVENTORY_INTERVAL).await;
        let Some(mut columns) = executor.upgrade().map(|executor| list_missing_indexes(&executor))
        else {
            return;
        };
        // A replaced segment must not stay open until all are built.
        let start_time = tokio::time::Instant::now();
        while let Some(column) =
            columns.pop().filter(|_| start_time.elapsed() < 4 * INVENTORY_INTERVAL)
        {
            build_index(&executor, &column, IndexReason::Declared);
            tokio::task::yield_now().await;
        }
    }
}

/// Lists the stored columns that lack a declared index. An index of several columns stands for one on
/// the first, and one on each other that has a dictionary.
fn list_missing_indexes(executor: &Executor) -> Vec<Column> {
    let storage = executor.get_replication().get_storage();
    let (catalog, mut columns) = (storage.get_catalog(), Vec::new());
    for table in catalog.list_tables() {
        let indexes = table.indexes.iter().filter(|index| catalog.is_index_built(&index.name));
        let indexed_ids = indexes.flat_map(|index| index.columns.iter().enumerate()).collect_vec();
        if indexed_ids.is_empty() {
            continue;
        }
        let partitions = storage.list_replicas().into_iter().map(|(partition, _)| partition.id);
        let segments = partitions.flat_map(|id| storage.list_scanned_segments(id, &table.schema));
        for (segment, &(position, &id)) in segments.flatten().cartesian_product(&indexed_ids) {
            columns.extend(segment.get_column(id).cloned().filter(|column| {
                (position == 0 || column.get_dictionary().is_some())
                    && column.needs_index(IndexReason::Declared)
            }));
        }
    }
    columns
}

fn build_index(executor: &Weak<Executor>, column: &Column, reason: IndexReason) {
    let Some(executor) = executor.upgrade().filter(|_| column.needs_index(reason)) else { return };
    let reservation = MemoryConsumer::new("index").register(executor.get_memory_pool());
    let byte_count = BYTES_PER_ROW * column.get_row_count();
    if !executor.is_memory_short(byte_count)
        && reservation.try_grow(byte_count).is_ok()
        && let Err(error) = column.build_index()
    {
        tracing::debug!(%error, "cannot build an index");
    }
}
