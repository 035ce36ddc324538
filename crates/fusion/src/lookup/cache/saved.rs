//! Carries the blocks across a restart of their node.
//!
//! A stopping node writes them after its last acknowledgement, and a starting node removes the file
//! before its first. So no file exists while an erasure can complete. The file has no value that an
//! earlier erasure has removed: it omits a dimension whose label precedes one (I10).
//!
//! The file is a [`Header`] and then one [`SavedBlock`] after another, the most used first. Each
//! record has a length and a checksum, and reading stops at the first that is invalid.

use std::collections::HashMap;
use std::io::{self, Read, Write};
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use itertools::Itertools;
use rumordb_execution::{Executor, QueryId};
use rumordb_storage::CutRange;
use rumordb_types::{ColumnDefinition, ColumnId, SqlResult, TableSchema, VersionVector};
use serde::{Deserialize, Serialize};
use tokio::sync::OwnedMutexGuard;

use super::block::{Block, CachedColumn};
use super::gather::{RowCaller, build_unavailable_error};
use super::protocol::{RowRequest, RowResponse, TableRequest, project_schema};
use super::refresh::list_key_columns;
use super::saved_block::SavedBlock;
use super::state::{CachedDimension, DimensionCache, KeyColumn, RETENTION_PERIOD, extract_changes};
use crate::saved_records::{read_record, write_record};

/// Raise it whenever a record changes. The file of another version is ignored.
const FORMAT_VERSION: u32 = 3;
/// A smaller block is built sooner than its segment is identified.
const MIN_SAVED_KEY_COUNT: usize = 1024;
/// The time for which a stopping node writes blocks.
const SAVE_TIMEOUT: Duration = Duration::from_secs(5);
/// The time for which a starting node tries to obtain the changes since the labels.
const RESTORE_TIMEOUT: Duration = Duration::from_secs(60);
const READINESS_POLL_INTERVAL: Duration = Duration::from_millis(10);
const RETRY_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Serialize, Deserialize)]
struct Header {
    save_time: SystemTime,
    dimensions: Vec<SavedDimension>,
}

#[derive(Serialize, Deserialize)]
struct SavedDimension {
    schema: Arc<TableSchema>,
    columns: Vec<ColumnDefinition>,
    references: Vec<(Arc<TableSchema>, ColumnId)>,
    /// The floor and the ceiling.
    label: [VersionVector; 2],
}

/// A dimension whose saved blocks can be brought to the present.
struct RestoredDimension {
    dimension: Arc<CachedDimension>,
    columns: Vec<Arc<CachedColumn>>,
    changes: Block,
    generation: u64,
    /// By the digest of the stored column.
    key_columns: HashMap<u64, KeyColumn>,
    _backfill_lock: Option<OwnedMutexGuard<()>>,
}

/// The lock for which queries wait before they build large blocks.
type BuildLock = OwnedMutexGuard<Option<Instant>>;

/// Writes the cached dimension columns of a node whose replication has stopped. It writes nothing if
/// they have no block, and calls `open_output` otherwise.
pub fn save_dimension_cache<Output: Write>(
    executor: &Executor,
    open_output: impl FnOnce() -> io::Result<Output>,
) -> SqlResult<()> {
    let (cache, start_time) = (executor.get_node_state::<DimensionCache>(), Instant::now());
    let storage = executor.get_replication().get_storage();
    let (mut dimensions, mut sources, mut blocks) = (Vec::new(), Vec::new(), Vec::new());
    let mut required_size = 0;
    for dimension in cache.list_dimensions() {
        let (contents, columns) = (dimension.copy_contents(), dimension.list_columns());
        let is_current =
            |label: &CutRange| !storage.may_have_erased_rows(dimension.schema.id, &label.floor);
        let Some(label) = contents.label.clone().filter(is_current) else { continue };
        let has_block = |source: &KeyColumn| contents.has_block(source.get_block_id(), &[]);
        for key_column in list_key_columns(&dimension, executor).unwrap_or_default() {
            if has_block(&key_column) && key_column.estimate_key_count() >= MIN_SAVED_KEY_COUNT {
                let frequency = dimension.find_frequency(key_column.get_block_id());
                required_size += key_column.estimate_block_size(columns.len()) as u64;
                blocks.push((frequency, dimensions.len(), key_column));
            }
        }
        dimensions.push(SavedDimension {
            schema: Arc::clone(&dimension.schema),
            columns: columns.iter().map(|column| column.definition.clone()).collect(),
            references: dimension.list_references(),
            label: [label.floor, label.ceiling],
        });
        sources.push((contents, columns));
    }
    let lacks_space = storage
        .measure_usable_space()
        .is_some_and(|space| space.free_byte_count < 2 * (required_size + space.compute_reserve()));
    if blocks.is_empty() || lacks_space {
        return Ok(());
    }
    blocks.sort_by(|one, other| other.0.unwrap_or(-1.0).total_cmp(&one.0.unwrap_or(-1.0)));
    let mut output = open_output()?;
    write_record(&mut output, &FORMAT_VERSION)?;
    write_record(&mut output, &Header { save_time: SystemTime::now(), dimensions })?;
    for (frequency, dimension_index, key_column) in blocks {
        let (contents, columns) = &sources[dimension_index];
        if start_time.elapsed() < SAVE_TIMEOUT
            && let Some(block) = contents.load_block(&key_column, columns)?
        {
            let block = SavedBlock::encode_block(&key_column, &block)?;
            write_record(&mut output, &(dimension_index, frequency.is_some(), block))?;
        }
    }
    Ok(output.flush()?)
}

/// Reads the output of [`save_dimension_cache`] into the cache of a starting node. Queries that need
/// the blocks wait for them from the time of this call, so the result must be polled soon.
pub fn restore_dimension_cache(
    executor: &Arc<Executor>,
    mut input: impl Read + Send + 'static,
) -> impl Future<Output = SqlResult<usize>> + Send + 'static {
    let (executor, cache) = (Arc::clone(executor), executor.get_node_state::<DimensionCache>());
    let mut build_lock = Arc::clone(&cache.build_failure_time).try_lock_owned().ok();
    async move {
        if read_record(&mut input)? != Some(FORMAT_VERSION) {
            return Ok(0);
        }
        let is_recent = |header: &Header| {
            header.save_time.elapsed().is_ok_and(|duration| duration < RETENTION_PERIOD)
        };
        let Some(header) = read_record(&mut input)?.filter(is_recent) else { return Ok(0) };
        let wait_for_changes = async {
            loop {
                match fetch_changes(&executor, &header).await {
                    Ok(response) => return response,
                    Err(error) => tracing::debug!(%error, "cannot restore dimension columns yet"),
                }
                build_lock = None;
                tokio::time::sleep(RETRY_INTERVAL).await;
                build_lock = Arc::clone(&cache.build_failure_time).try_lock_owned().ok();
            }
        };
        let response = tokio::time::timeout(RESTORE_TIMEOUT, wait_for_changes).await;
        let response = response.map_err(build_unavailable_error)?;
        let insert_all = move || insert_blocks(&executor, &header, &response, input, build_lock);
        tokio::task::spawn_blocking(insert_all).await.map_err(build_unavailable_error)?
    }
}

/// Returns the changes since the labels. It bypasses the relay, because a label with too many changes
/// would make all nodes of its batch discard their blocks.
async fn fetch_changes(executor: &Arc<Executor>, header: &Header) -> SqlResult<RowResponse> {
    while !executor.get_replication().is_ready() {
        tokio::time::sleep(READINESS_POLL_INTERVAL).await;
    }
    let read_plan = executor.get_replication().choose_cut(&Default::default()).await?;
    let mut request = RowRequest { cut: read_plan.cut.clone(), label: None, tables: Vec::new() };
    for saved in &header.dimensions {
        let schema = project_schema(&saved.schema, saved.columns.iter());
        request
            .extend_request(Some(&saved.build_label()), &[TableRequest { schema, keys: vec![] }]);
    }
    let (executor, query) = (Arc::clone(executor), QueryId::generate_random());
    RowCaller { executor, query, read_plan, environment: None }.gather_rows(&request).await
}

/// Inserts the blocks of `input` at the cut of `response`, and returns their number.
fn insert_blocks(
    executor: &Executor,
    header: &Header,
    response: &RowResponse,
    mut input: impl Read,
    mut build_lock: Option<BuildLock>,
) -> SqlResult<usize> {
    let (cache, mut block_count) = (executor.get_node_state::<DimensionCache>(), 0);
    let open_dimension = |saved: &SavedDimension| saved.open_dimension(executor, response);
    let dimensions: Vec<_> = header.dimensions.iter().map(open_dimension).try_collect()?;
    while let Some((index, is_used, saved)) = read_record::<(usize, bool, SavedBlock)>(&mut input)?
    {
        // Queries do not wait for the blocks of the replicas that this node scans only after a failure.
        build_lock.take_if(|_| !is_used);
        let Some(Some(restored)) = dimensions.get(index) else { continue };
        let Some(key_column) = restored.key_columns.get(&saved.column_digest) else { continue };
        let mut block = saved.decode_block(key_column, &restored.columns)?;
        block.apply_changes(&restored.changes)?;
        if restored.dimension.copy_contents().generation == restored.generation {
            let id = key_column.get_block_id();
            restored.dimension.insert_blocks(&[(id, block)], &response.cut.vector);
            restored.dimension.record_uses(is_used.then_some(id).into_iter());
            cache.evict_blocks();
            // A query with few keys needs only one block of the dimension.
            cache.build_progress.notify_waiters();
            block_count += 1;
        }
    }
    Ok(block_count)
}

impl SavedDimension {
    fn build_label(&self) -> CutRange {
        let [floor, ceiling] = self.label.clone();
        CutRange { floor, ceiling }
    }

    /// Returns `None` if `response` may lack a change since the label.
    fn open_dimension(
        &self,
        executor: &Executor,
        response: &RowResponse,
    ) -> SqlResult<Option<RestoredDimension>> {
        let dimension = executor.get_node_state::<DimensionCache>().open_dimension(&self.schema);
        let (backfill_lock, mut columns) =
            (Arc::clone(&dimension.backfill_lock).try_lock_owned().ok(), Vec::new());
        let storage = executor.get_replication().get_storage();
        let erasures = storage.list_erasures(&self.build_label().floor);
        for (fact_table, key_column) in &self.references {
            let definitions = self.columns.iter();
            columns = dimension.register_use(fact_table, *key_column, definitions, &erasures)?;
        }
        let changes = extract_changes(response, self.schema.id, &self.build_label(), &columns)?;
        let Some(changes) = changes else { return Ok(None) };
        let key_columns = list_key_columns(&dimension, executor)?.into_iter();
        Ok(Some(RestoredDimension {
            key_columns: key_columns.map(|key| (key.column.compute_digest(), key)).collect(),
            generation: dimension.copy_contents().generation,
            dimension,
            columns,
            changes,
            _backfill_lock: backfill_lock,
        }))
    }
}
