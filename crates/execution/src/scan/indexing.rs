//! Builds the indexes of columns in the background, and removes those that are no longer needed.
//!
//! A column is indexed in all local segments if `CREATE INDEX` declares it, or if queries search it
//! repeatedly. Those builds yield to queries. A segment that is searched often before its turn does not wait.

use std::collections::{HashMap, HashSet};
use std::sync::{Arc, Weak};
use std::time::Duration;

use datafusion::execution::memory_pool::MemoryConsumer;
use itertools::Itertools;
use parking_lot::Mutex;
use rumordb_segment::{Column, Segment};
use rumordb_storage::Storage;
use rumordb_types::{ColumnId, TableId, TableSchema};
use tokio::time::Instant;

use crate::Executor;

/// The time between two searches for segments that lack an index.
const INVENTORY_INTERVAL: Duration = Duration::from_secs(1);
/// The time between two searches for unused indexes, which visit all segments.
const SWEEP_INTERVAL: Duration = Duration::from_secs(60);
/// The time after which the undeclared indexes of a column that no query searches are removed.
const RETENTION_PERIOD: Duration = Duration::from_secs(24 * 3600);
/// Building an index costs about as much as searching all rows this many times, if they are in memory.
pub(super) const SEARCHES_PER_BUILD: usize = 16;
/// The same for a table that is read from the disk, which a build reads once and writes once.
const SEARCHES_PER_TABLE_BUILD: usize = 2;
/// A search of fewer rows takes a few milliseconds, so a small table needs further searches.
const MIN_TABLE_SEARCH_ROW_COUNT: usize = 1 << 25;

type TableColumn = (TableId, ColumnId);

/// Lets a node build one index at a time for its searches.
#[derive(Default)]
struct BuildLock(tokio::sync::Mutex<()>);

/// The columns that queries have searched within [`RETENTION_PERIOD`], or whose indexes are not older.
#[derive(Default)]
struct SearchedColumns(Mutex<HashMap<TableColumn, ColumnUsage>>);

struct ColumnUsage {
    /// The number of rows that the searches would have compared without indexes.
    row_count: usize,
    last_time: Instant,
}

/// Records a search of `column` that compares `row_count` rows unless they have an index.
pub(super) fn record_search(executor: &Executor, column: TableColumn, row_count: usize) {
    let (searched, last_time) = (executor.get_node_state::<SearchedColumns>(), Instant::now());
    let mut searched = searched.0.lock();
    let usage = searched.entry(column).or_insert(ColumnUsage { row_count: 0, last_time });
    *usage = ColumnUsage { row_count: usage.row_count.saturating_add(row_count), last_time };
}

/// Starts to build the index of `column` if searches have compared all its rows `search_count` times.
///
/// The build has the priority of those searches. With a lower one, a node that they saturate would not get it.
pub fn index_searched_column(executor: &Arc<Executor>, column: &Column, search_count: usize) {
    if column.claim_index_build(search_count) && column.needs_index() {
        let (weak_executor, column) = (Arc::downgrade(executor), column.clone());
        let lock = executor.get_node_state::<BuildLock>();
        executor.get_short_query_runtime().spawn(async move {
            let _guard = lock.0.lock().await;
            build_index(weak_executor, column).await
        });
    }
}

/// Maintains the indexes until `executor` is dropped. Run it on the background runtime.
pub(crate) async fn maintain_indexes(executor: Weak<Executor>) {
    let mut inventory = Inventory { declared_columns: HashSet::new(), sweep_time: Instant::now() };
    loop {
        let list_missing = |executor: Arc<Executor>| inventory.list_missing_indexes(&executor);
        let Some(mut columns) = executor.upgrade().map(list_missing) else { return };
        // A replaced segment must not stay open until all are built.
        let (start_time, mut has_built) = (Instant::now(), false);
        while let Some(column) =
            columns.pop().filter(|_| start_time.elapsed() < 4 * INVENTORY_INTERVAL)
        {
            has_built |= build_index(executor.clone(), column).await;
        }
        drop(columns);
        if !has_built {
            tokio::time::sleep(INVENTORY_INTERVAL).await;
        }
    }
}

struct Inventory {
    /// The columns that had a declared index in the previous round.
    declared_columns: HashSet<TableColumn>,
    sweep_time: Instant,
}

impl Inventory {
    /// Removes the indexes that are no longer needed, and lists the stored columns that lack one.
    ///
    /// An index of several columns stands for one on the first, and one on each other that has a dictionary.
    fn list_missing_indexes(&mut self, executor: &Executor) -> Vec<Column> {
        let storage = executor.get_replication().get_storage();
        let (catalog, searched) =
            (storage.get_catalog(), executor.get_node_state::<SearchedColumns>());
        searched.0.lock().retain(|_, usage| usage.last_time.elapsed() < 2 * RETENTION_PERIOD);
        let previous_columns = std::mem::take(&mut self.declared_columns);
        let is_sweep_due = self.sweep_time.elapsed() >= SWEEP_INTERVAL;
        if is_sweep_due {
            self.sweep_time = Instant::now();
        }
        let mut used_tables: HashSet<_> = searched.0.lock().keys().map(|key| key.0).collect();
        used_tables.extend(previous_columns.iter().map(|key| key.0));
        let mut missing = Vec::new();
        for table in catalog.list_tables() {
            let table_id = table.schema.id;
            let indexes = table.indexes.iter().filter(|index| catalog.is_index_built(&index.name));
            let declared = indexes.flat_map(|index| index.columns.iter().copied().enumerate());
            let declared = declared.collect_vec();
            if declared.is_empty() && !is_sweep_due && !used_tables.contains(&table_id) {
                continue;
            }
            let segments = list_local_segments(storage, &table.schema);
            let row_count: usize = segments.iter().map(|segment| segment.get_row_count()).sum();
            let min_searched_count =
                MIN_TABLE_SEARCH_ROW_COUNT.max(SEARCHES_PER_TABLE_BUILD * row_count);
            self.declared_columns.extend(declared.iter().map(|&(_, id)| (table_id, id)));
            // The segments also have the dropped columns.
            let stored_ids = segments.iter().flat_map(|segment| &segment.get_schema().columns);
            for id in stored_ids.map(|&(id, _)| id).unique() {
                let (key, list_columns) = ((table_id, id), || {
                    segments.iter().filter_map(move |segment| segment.get_column(id))
                });
                let position =
                    declared.iter().filter(|entry| entry.1 == id).map(|entry| entry.0).min();
                let mut usages = searched.0.lock();
                if is_sweep_due && position.is_none() && list_columns().any(Column::has_index) {
                    usages
                        .entry(key)
                        .or_insert(ColumnUsage { row_count: 0, last_time: Instant::now() });
                }
                let usage = usages.get(&key);
                let is_unused =
                    usage.is_some_and(|usage| usage.last_time.elapsed() >= RETENTION_PERIOD);
                let is_searched = usage.is_some_and(|usage| usage.row_count >= min_searched_count);
                if position.is_none() && (is_unused || previous_columns.contains(&key)) {
                    usages.remove(&key);
                    drop(usages);
                    list_columns().for_each(Column::remove_index);
                } else if is_searched || position.is_some() {
                    drop(usages);
                    let is_due = |column: &&Column| {
                        (is_searched || position == Some(0) || column.get_dictionary().is_some())
                            && column.needs_index()
                    };
                    missing.extend(list_columns().filter(is_due).cloned());
                }
            }
        }
        missing
    }
}

fn list_local_segments(storage: &Storage, schema: &TableSchema) -> Vec<Arc<Segment>> {
    let partitions = storage.list_replicas().into_iter().map(|(partition, _)| partition.id);
    partitions.flat_map(|id| storage.list_scanned_segments(id, schema)).flatten().collect()
}

/// Builds the index of `column` on a thread with the priority of the current runtime, if memory and
/// disk space allow. Returns whether the column then has one.
async fn build_index(executor: Weak<Executor>, column: Column) -> bool {
    let build = move || {
        let executor = executor.upgrade().filter(|_| column.needs_index())?;
        let reservation = MemoryConsumer::new("index").register(executor.get_memory_pool());
        let byte_count = Column::INDEX_BUILD_BYTES_PER_ROW * column.get_row_count();
        let file_size = (Column::INDEX_FILE_BYTES_PER_ROW * column.get_row_count()) as u64;
        if executor.get_replication().get_storage().has_space_for_derived_file(file_size)
            && !executor.is_memory_short(byte_count)
            && reservation.try_grow(byte_count).is_ok()
            && let Err(error) = column.build_index()
        {
            tracing::debug!(%error, "cannot build an index");
        }
        Some(column.has_index())
    };
    matches!(tokio::task::spawn_blocking(build).await, Ok(Some(true)))
}
