//! The blocks that a node keeps, their labels, and the limit on their memory.

use std::cell::LazyCell;
use std::collections::{HashMap, HashSet};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use datafusion::execution::memory_pool::{MemoryPool, UnboundedMemoryPool};
use itertools::Itertools;
use parking_lot::Mutex;
use rumordb_segment::{Column, Segment};
use rumordb_storage::{CutRange, Storage};
use rumordb_types::{
    ColumnDefinition, ColumnId, ReclaimableCache, SqlResult, TableId, TableSchema, VersionVector,
};

use super::block::{Block, CachedColumn, SegmentBlock};
use super::budget::{
    BlockUsage, Budget, Frequency, choose_evictions, choose_spills, exceeds_block_share,
};
use super::protocol::{RowResponse, TableRequest, project_schema};
use super::segment_keys::StoredKeys;
use super::spill::{SpillFile, SpilledBlock, SpilledBlocks};
use crate::resources::get_memory_limit;
use crate::scan::Encoding;

/// The capacity, as a divisor of the memory limit of the node's queries.
const MEMORY_LIMIT_DIVISOR: usize = 4;
/// The time after which a column that no query uses is discarded.
pub(super) const RETENTION_PERIOD: Duration = Duration::from_secs(3600);
/// The same while the cache is full, and the disk has no room for further blocks.
const FULL_RETENTION_PERIOD: Duration = Duration::from_secs(60);
/// The time after which stale blocks that nothing has updated are discarded.
const STALE_RETENTION_PERIOD: Duration = Duration::from_secs(300);
const MAX_FAILURE_COUNT: usize = 8;
/// The pause of the backfill doubles after each failed step, up to this many times.
const MAX_BACKOFF_EXPONENT: u32 = 5;
/// How long queries that need memory wait for the writing of blocks. Further blocks are dropped.
const RECLAIM_SPILL_TIMEOUT: Duration = Duration::from_millis(250);
/// A block is *idle* once more keys have changed since its last scan than this share of its own, as a divisor,
/// and than the second number. Their search in its stored dictionary has then cost about one read of all of it.
const IDLE_CHANGE_DIVISOR: usize = 512;
const MIN_IDLE_CHANGE_COUNT: usize = 1024;
/// One eviction writes at most this many idle blocks, so that it delays no refresh.
const MAX_IDLE_SPILL_COUNT: usize = 1;
const ESTIMATED_BYTES_PER_VALUE: usize = 4;

/// The id of a segment of a fact table, and its column of keys.
pub(super) type BlockId = (u64, ColumnId);

/// A stored column of a fact table that refers to a dimension.
#[derive(Clone)]
pub(super) struct KeyColumn {
    pub segment: Arc<Segment>,
    pub column: Column,
    id: ColumnId,
}

/// The cached dimensions of one node.
#[derive(Default)]
pub(super) struct DimensionCache {
    /// The pool of the node's queries. It is unset if the cache is disabled.
    query_pool: OnceLock<Arc<dyn MemoryPool>>,
    spill_file: OnceLock<SpillFile>,
    /// The bytes by which [`ReclaimableCache::set_size_limit`] has lowered the capacity.
    reclaimed_size: AtomicUsize,
    dimensions: Mutex<HashMap<TableId, Arc<CachedDimension>>>,
    /// When a query last failed to build large blocks. It is locked during such a build.
    pub build_failure_time: Arc<tokio::sync::Mutex<Option<Instant>>>,
    /// Held by the task that sends many keys to their owners because the blocks have failed it.
    pub fallback_lock: Arc<tokio::sync::Mutex<()>>,
    /// Notified after each successful build of a query, after each of its waves, and after each restored block.
    pub build_progress: tokio::sync::Notify,
}

pub(super) struct CachedDimension {
    pub schema: Arc<TableSchema>,
    /// Measures the interned values of the columns.
    interner_pool: Arc<dyn MemoryPool>,
    state: Mutex<DimensionState>,
    /// Held during a step of the backfill.
    pub backfill_lock: Arc<tokio::sync::Mutex<()>>,
}

#[derive(Default)]
struct DimensionState {
    contents: Contents,
    /// Blocks that have left `contents` because of too many changes, and when they did.
    stale_contents: Option<(Contents, Instant)>,
    /// Each column with the time of its last use.
    columns: Vec<(Arc<CachedColumn>, Instant)>,
    /// The columns of fact tables that queries have joined with this dimension.
    references: HashMap<(TableId, ColumnId), Arc<TableSchema>>,
    /// How often queries have needed each block, whether or not it exists.
    frequencies: HashMap<BlockId, Frequency>,
    /// The number of changed keys that the blocks have received.
    change_count: usize,
    /// That number at the last scan of each block, or at its first change.
    scan_change_counts: HashMap<BlockId, usize>,
    last_use_time: Option<Instant>,
    /// The number of consecutive responses that have lacked changes.
    failure_count: usize,
    /// When this node last began or ended a large fetch, for which the owners scan the dimension.
    last_scan_time: Option<Instant>,
    /// The number of consecutive steps of the backfill that have failed.
    failed_step_count: u32,
}

/// The blocks of a dimension at one moment.
#[derive(Clone, Default)]
pub(super) struct Contents {
    pub blocks: HashMap<BlockId, SegmentBlock>,
    /// A block can have some columns here, and others in `blocks`.
    pub spilled: SpilledBlocks,
    /// Each value of `blocks` and of `spilled` is that at some cut of this range. `None` if there has been no block.
    pub label: Option<CutRange>,
    /// The number of times that all blocks were discarded.
    pub generation: u64,
}

impl KeyColumn {
    /// Returns `None` unless `segment` stores the column `id` as integers.
    pub fn find_column(segment: &Arc<Segment>, id: ColumnId) -> Option<Self> {
        let column = segment.get_column(id).filter(|column| column.has_integer_values())?.clone();
        Some(Self { segment: Arc::clone(segment), column, id })
            .filter(|column| column.estimate_key_count() <= segment.get_row_count())
    }

    pub fn get_block_id(&self) -> BlockId {
        (self.segment.get_id(), self.id)
    }

    pub fn estimate_key_count(&self) -> usize {
        StoredKeys::estimate_key_count(&self.segment, &self.column)
    }

    pub fn estimate_block_size(&self, column_count: usize) -> usize {
        let key_size = StoredKeys::estimate_bytes_per_key(&self.column);
        self.estimate_key_count() * (key_size + ESTIMATED_BYTES_PER_VALUE * column_count)
    }
}

impl DimensionCache {
    pub fn enable_cache(&self, query_pool: &Arc<dyn MemoryPool>, storage: &Arc<Storage>) {
        self.spill_file.get_or_init(|| SpillFile::new(storage));
        self.query_pool.get_or_init(|| Arc::clone(query_pool));
    }

    pub fn is_enabled(&self) -> bool {
        self.query_pool.get().is_some()
    }

    pub fn open_dimension(&self, schema: &Arc<TableSchema>) -> Arc<CachedDimension> {
        let create_dimension = || {
            let interner_pool = Arc::new(UnboundedMemoryPool::default());
            Arc::new(CachedDimension {
                schema: Arc::clone(schema),
                interner_pool,
                state: Mutex::default(),
                backfill_lock: Arc::default(),
            })
        };
        Arc::clone(self.dimensions.lock().entry(schema.id).or_insert_with(create_dimension))
    }

    /// Returns whether `definitions` of `table` are already cached, or at least half of the capacity is free.
    pub fn has_room_for_columns(&self, table: TableId, definitions: &[&ColumnDefinition]) -> bool {
        let is_cached = self
            .find_dimension(table)
            .map(|dimension| dimension.list_columns())
            .is_some_and(|columns| {
                definitions
                    .iter()
                    .all(|one| columns.iter().any(|column| column.definition.id == one.id))
            });
        is_cached || self.measure_size() < self.get_capacity() / 2
    }

    pub fn find_dimension(&self, table: TableId) -> Option<Arc<CachedDimension>> {
        self.dimensions.lock().get(&table).cloned()
    }

    pub fn remove_dimension(&self, table: TableId) {
        self.dimensions.lock().remove(&table);
    }

    pub fn list_dimensions(&self) -> Vec<Arc<CachedDimension>> {
        self.dimensions.lock().values().cloned().collect()
    }

    /// Returns the limit of the size. It shrinks while queries need the memory.
    pub fn get_capacity(&self) -> usize {
        self.query_pool.get().map_or(0, |pool| {
            let limit = get_memory_limit(pool);
            let capacity = limit / MEMORY_LIMIT_DIVISOR - self.reclaimed_size.load(Relaxed);
            capacity.min(limit.saturating_sub(pool.reserved()))
        })
    }

    pub fn measure_size(&self) -> usize {
        self.list_dimensions().iter().map(|dimension| dimension.measure_size()).sum()
    }

    pub fn compute_budget(&self) -> Budget {
        let (capacity, blocks) = self.describe_blocks();
        Budget::new(capacity, blocks.into_iter().map(|(.., usage)| usage).collect())
    }

    /// Returns the capacity that the interned values leave to the blocks, and all blocks.
    fn describe_blocks(&self) -> (usize, Vec<(Arc<CachedDimension>, BlockId, BlockUsage)>) {
        let (mut capacity, mut blocks, now) = (self.get_capacity(), Vec::new(), Instant::now());
        for dimension in self.list_dimensions() {
            capacity = capacity.saturating_sub(dimension.interner_pool.reserved());
            let state = dimension.state.lock();
            capacity = capacity.saturating_sub(state.contents.spilled.get_byte_count());
            blocks.extend(state.contents.blocks.iter().map(|(id, block)| {
                let frequency = state.frequencies.get(id).map(|value| value.compute_value(now));
                let usage = BlockUsage {
                    size: block.keys.get_byte_count() + block.values.get_byte_count(),
                    hash_size: block.keys.measure_droppable_hashes(),
                    frequency: frequency.unwrap_or(0.0),
                };
                (Arc::clone(&dimension), *id, usage)
            }));
        }
        (capacity, blocks)
    }

    /// Returns whether an evicted block would move to the file.
    pub fn can_spill(&self) -> bool {
        self.spill_file.get().is_some_and(SpillFile::can_grow)
    }

    /// Keeps those of `key_columns` whose blocks of `dimension` the cache admits, in their order. With
    /// `includes_file`, that can also be to the file.
    pub fn retain_admitted_blocks(
        &self,
        dimension: &CachedDimension,
        key_columns: &mut Vec<KeyColumn>,
        column_count: usize,
        includes_file: bool,
    ) {
        let mut budget = self.compute_budget();
        let can_spill = LazyCell::new(|| includes_file && self.can_spill());
        key_columns.retain(|column| {
            let frequency = dimension.find_frequency(column.get_block_id());
            budget.admit_block(column.estimate_block_size(column_count), frequency)
                || StoredKeys::has_large_dictionary(&column.column) && *can_spill
        });
    }

    /// Drops hashes and then spills single blocks until the rest fits.
    pub fn evict_blocks(&self) {
        self.evict_blocks_within(Duration::MAX);
    }

    fn evict_blocks_within(&self, spill_timeout: Duration) {
        let start_time = Instant::now();
        let (capacity, blocks) = self.describe_blocks();
        let usages = blocks.iter().map(|(.., usage)| *usage).collect_vec();
        let evictions = match exceeds_block_share(capacity, &usages) && self.can_spill() {
            true => choose_spills(capacity, &usages),
            false => choose_evictions(capacity, &usages),
        };
        // The changes of a spilled block only enter a log.
        let mut idle_indices = (blocks.iter())
            .positions(|(dimension, id, _)| dimension.has_idle_searches(*id))
            .take(MAX_IDLE_SPILL_COUNT)
            .collect_vec();
        idle_indices.retain(|_| self.can_spill());
        let dropped_indices = evictions.dropped_blocks.iter().chain(&idle_indices);
        for (dimension, id, _) in dropped_indices.map(|&index| &blocks[index]) {
            let file = self.spill_file.get().filter(|_| start_time.elapsed() < spill_timeout);
            if let Some((file, block)) = file.zip(dimension.evict_block(*id, file.is_some()))
                && let Err(error) = file.write_block(&block)
            {
                tracing::debug!(%error, "cannot spill cached dimension columns");
                dimension.remove_spilled_block(*id);
            }
        }
        for (dimension, id, _) in evictions.dropped_hashes.iter().map(|&index| &blocks[index]) {
            if let Some(block) = dimension.state.lock().contents.blocks.get_mut(id) {
                Arc::make_mut(&mut block.keys).drop_hashes();
            }
        }
    }

    /// Discards unused columns and dimensions, and evicts blocks. It discards further dimensions only
    /// if their interned values alone exceed the capacity.
    pub fn evict_dimensions(&self) {
        let capacity = self.get_capacity();
        let is_full = self.measure_size() > capacity / 8 * 7 && !self.can_spill();
        let is_disk_short = self.spill_file.get().is_some_and(SpillFile::must_be_dropped);
        let period = if is_full { FULL_RETENTION_PERIOD } else { RETENTION_PERIOD };
        self.dimensions.lock().retain(|_, dimension| {
            let mut state = dimension.state.lock();
            if is_disk_short {
                (state.contents.spilled, state.stale_contents) = Default::default();
            }
            state.columns.retain(|(_, use_time)| use_time.elapsed() < period);
            state.stale_contents.take_if(|(_, time)| time.elapsed() > STALE_RETENTION_PERIOD);
            state.last_use_time.is_none_or(|time| time.elapsed() < period)
        });
        self.evict_blocks();
        if self.measure_size() > capacity {
            self.list_dimensions()
                .iter()
                .for_each(|dimension| drop(dimension.take_stale_blocks(false)));
        }
        let measure_interners = || {
            let dimensions = self.list_dimensions();
            dimensions.iter().map(|dimension| dimension.interner_pool.reserved()).sum::<usize>()
        };
        while measure_interners() > capacity {
            let mut dimensions = self.dimensions.lock();
            let oldest =
                dimensions.values().min_by_key(|dimension| dimension.state.lock().last_use_time);
            let Some(id) = oldest.map(|dimension| dimension.schema.id) else { return };
            dimensions.remove(&id);
        }
    }
}

impl ReclaimableCache for DimensionCache {
    fn measure_size(&self) -> usize {
        DimensionCache::measure_size(self)
    }

    fn set_size_limit(&self, size_limit: usize) {
        let capacity = self.query_pool.get().map_or(0, get_memory_limit) / MEMORY_LIMIT_DIVISOR;
        self.reclaimed_size.store(capacity.saturating_sub(size_limit), Relaxed);
        self.evict_blocks_within(RECLAIM_SPILL_TIMEOUT);
        self.evict_dimensions();
    }
}

impl CachedDimension {
    /// Records that a query joins `key_column` of `fact_table` with the columns `definitions`, at
    /// a cut with `erasures`. A cut that precedes the erasures of a cached column gets a temporary one.
    pub fn register_use<'a>(
        &self,
        fact_table: &Arc<TableSchema>,
        key_column: ColumnId,
        definitions: impl Iterator<Item = &'a ColumnDefinition>,
        erasures: &VersionVector,
    ) -> SqlResult<Vec<Arc<CachedColumn>>> {
        let (mut state, now) = (self.state.lock(), Instant::now());
        state.columns.retain(|(column, _)| !column.precedes_erasures(erasures));
        state.references.insert((fact_table.id, key_column), Arc::clone(fact_table));
        state.last_use_time = Some(now);
        state.last_scan_time.get_or_insert(now);
        let open_column = |definition: &ColumnDefinition| {
            let known =
                state.columns.iter_mut().find(|(column, _)| column.definition.id == definition.id);
            let is_temporary = known.is_some();
            if let Some((column, use_time)) = known
                && column.erasures.as_ref().is_none_or(|known_erasures| known_erasures == erasures)
            {
                *use_time = now;
                return Ok(Arc::clone(column));
            }
            let encoding =
                Encoding::for_type(&definition.column_type.to_arrow(), &self.interner_pool)?;
            let erasures = matches!(encoding, Encoding::Interned(_)).then(|| erasures.clone());
            let column =
                Arc::new(CachedColumn { definition: definition.clone(), encoding, erasures });
            if !is_temporary {
                state.columns.push((Arc::clone(&column), now));
                state.last_scan_time = Some(now);
            }
            Ok(column)
        };
        definitions.map(open_column).collect()
    }

    /// Discards the columns that may hold a value which one of `erasures` has erased.
    pub fn remove_erased_columns(&self, erasures: &VersionVector) {
        let DimensionState { columns, contents, stale_contents, .. } = &mut *self.state.lock();
        columns.retain(|(column, _)| !column.precedes_erasures(erasures));
        let stale_contents = stale_contents.iter_mut().map(|(stale, _)| stale);
        for Contents { blocks, spilled, .. } in stale_contents.chain([contents]) {
            for block in blocks.values_mut() {
                block.values.columns.retain(|(column, _)| !column.precedes_erasures(erasures));
            }
            spilled.retain_columns(|column| !column.precedes_erasures(erasures));
        }
    }

    pub fn measure_interned_values(&self) -> usize {
        self.interner_pool.reserved()
    }

    pub fn list_columns(&self) -> Vec<Arc<CachedColumn>> {
        self.state.lock().columns.iter().map(|(column, _)| Arc::clone(column)).collect()
    }

    pub fn list_references(&self) -> Vec<(Arc<TableSchema>, ColumnId)> {
        let state = self.state.lock();
        state.references.iter().map(|((_, column), table)| (Arc::clone(table), *column)).collect()
    }

    pub fn copy_contents(&self) -> Contents {
        self.state.lock().contents.clone()
    }

    pub fn build_request(&self, columns: &[Arc<CachedColumn>], keys: &[u64]) -> TableRequest {
        let schema = project_schema(&self.schema, columns.iter().map(|column| &column.definition));
        TableRequest { schema, keys: keys.to_vec() }
    }

    /// Records that a query has needed the blocks with `ids`.
    pub fn record_uses(&self, ids: impl Iterator<Item = BlockId>) {
        let (state, now) = (&mut *self.state.lock(), Instant::now());
        for id in ids {
            state.frequencies.entry(id).or_insert(Frequency::new(now)).record_scan(now);
            state.scan_change_counts.insert(id, state.change_count);
        }
    }

    /// Returns whether the block with `id` and `key_count` keys is idle.
    pub fn is_idle(&self, id: BlockId, key_count: usize) -> bool {
        let state = &mut *self.state.lock();
        let scan_change_count = *state.scan_change_counts.entry(id).or_insert(state.change_count);
        state.change_count - scan_change_count
            > MIN_IDLE_CHANGE_COUNT.max(key_count / IDLE_CHANGE_DIVISOR)
    }

    /// Returns whether the block with `id` is idle, and searches its stored dictionary for each change.
    fn has_idle_searches(&self, id: BlockId) -> bool {
        let keys = self.state.lock().contents.blocks.get(&id).map(|block| Arc::clone(&block.keys));
        keys.is_some_and(|keys| keys.get_hashes().is_none() && self.is_idle(id, keys.get_count()))
    }

    /// Returns `None` if no query has needed the block with `id`.
    pub fn find_frequency(&self, id: BlockId) -> Option<f64> {
        let frequency = self.state.lock().frequencies.get(&id).copied();
        frequency.map(|frequency| frequency.compute_value(Instant::now()))
    }

    /// Forgets the uses of all blocks but those with `ids`.
    pub fn retain_frequencies(&self, ids: &HashSet<BlockId>) {
        let mut state = self.state.lock();
        state.frequencies.retain(|id, _| ids.contains(id));
        state.scan_change_counts.retain(|id, _| ids.contains(id));
    }

    pub fn record_scan(&self) {
        self.state.lock().last_scan_time = Some(Instant::now());
    }

    pub fn record_backfill_step(&self, has_succeeded: bool) {
        self.record_scan();
        let mut state = self.state.lock();
        state.failed_step_count = if has_succeeded { 0 } else { state.failed_step_count + 1 };
    }

    /// Returns the factor by which failures have lengthened the pause before the next backfill step.
    pub fn get_backoff_factor(&self) -> u32 {
        1 << self.state.lock().failed_step_count.min(MAX_BACKOFF_EXPONENT)
    }

    pub fn measure_time_since_scan(&self) -> Duration {
        self.state.lock().last_scan_time.map_or(Duration::ZERO, |time| time.elapsed())
    }

    /// Adds `blocks`, whose values are those at `cut`. An existing block keeps its other columns.
    pub fn insert_blocks(&self, blocks: &[(BlockId, SegmentBlock)], cut: &VersionVector) {
        let contents = &mut self.state.lock().contents;
        contents.label.get_or_insert_with(|| CutRange::from_cut(cut)).add_cut(cut);
        blocks.iter().for_each(|(id, block)| contents.insert_block(*id, block.clone()));
    }

    /// Moves the spilled block of `source` to memory.
    pub fn unspill_block(&self, source: &KeyColumn) -> SqlResult<()> {
        let (id, old) = (source.get_block_id(), self.copy_contents());
        let block = old.load_block_with_keys(source, &self.list_columns());
        let block = block.inspect_err(|_| self.remove_spilled_block(id))?;
        let contents = &mut self.state.lock().contents;
        if let (Some(block), Some(old_label), Some(label)) = (block, old.label, &mut contents.label)
            && contents.generation == old.generation
        {
            label.add_cut(&old_label.floor);
            label.add_cut(&old_label.ceiling);
            contents.spilled.remove_block(id);
            contents.insert_block(id, block);
        }
        Ok(())
    }

    /// Removes a block from memory. With `may_spill`, returns its spilled form if it has one.
    fn evict_block(&self, id: BlockId, may_spill: bool) -> Option<SpilledBlock> {
        let contents = &mut self.state.lock().contents;
        let SegmentBlock { keys, values } = contents.blocks.remove(&id)?;
        (may_spill && keys.is_large_dictionary()).then(|| contents.spilled.insert_block(id, values))
    }

    pub fn remove_spilled_block(&self, id: BlockId) {
        self.state.lock().contents.spilled.remove_block(id);
    }

    /// Brings all blocks to `cut`, if `changes` has every difference among the cuts of `range` and
    /// that range contains the label.
    pub fn advance_blocks(&self, changes: &Block, range: &CutRange, cut: &VersionVector) {
        // A search can read the disk, so it must not hold the lock that all queries take.
        let mut found_entries: HashMap<_, _> = (self.copy_contents().blocks.into_iter())
            .map(|(id, block)| (id, block.keys))
            .collect_vec()
            .into_iter()
            .map(|(id, keys)| (id, keys.find_entries(&changes.hashes)))
            .collect();
        let DimensionState { contents, failure_count, change_count, .. } = &mut *self.state.lock();
        (*failure_count, *change_count) = (0, *change_count + changes.hashes.len());
        if let Some(label) = contents.label.as_mut().filter(|label| range.contains_range(label)) {
            contents.blocks.retain(|id, block| {
                let entries = found_entries.remove(id);
                let entries = entries.unwrap_or_else(|| block.keys.find_entries(&changes.hashes));
                entries.map(|entries| block.replace_entries(entries, changes)).is_ok()
            });
            contents.spilled.log_changes(changes);
            *label = CutRange::from_cut(cut);
        }
    }

    pub fn remove_blocks(&self, ids: &[BlockId]) {
        let contents = &mut self.state.lock().contents;
        for id in ids {
            contents.blocks.remove(id);
            contents.spilled.remove_block(*id);
        }
    }

    /// Records that `response` lacks changes that the blocks of `generation` need. They become stale
    /// if the changes are too many. If instead an owner lacks a commit of the label, it usually
    /// receives that soon, but never if the commit has become void.
    pub fn record_incomplete_changes(&self, response: &RowResponse, generation: u64) {
        let mut state = self.state.lock();
        state.failure_count += 1;
        let is_lasting = response.find_table(self.schema.id).is_none()
            || state.failure_count > MAX_FAILURE_COUNT;
        if is_lasting && state.contents.generation == generation {
            if state.failure_count > MAX_FAILURE_COUNT {
                // The table may have been dropped, so only a query resumes the building of blocks.
                state.references.clear();
                state.failure_count = 0;
            }
            let empty = Contents { generation: generation + 1, ..Contents::default() };
            let old = std::mem::replace(&mut state.contents, empty);
            let rank_contents = |contents: &Contents| {
                (contents.spilled.list_ids().count(), contents.measure_size())
            };
            let stale_rank = state.stale_contents.as_ref().map(|(stale, _)| rank_contents(stale));
            if response.find_table(self.schema.id).is_none()
                && rank_contents(&old) > stale_rank.unwrap_or_default()
            {
                state.stale_contents = Some((old, Instant::now()));
            }
            state.last_scan_time = Some(Instant::now());
        }
    }

    /// Removes and returns the stale blocks, or with `only_used` those that a query has needed.
    pub fn take_stale_blocks(&self, only_used: bool) -> Contents {
        let DimensionState { stale_contents, frequencies, .. } = &mut *self.state.lock();
        let Some((stale, _)) = stale_contents else { return Contents::default() };
        let is_taken = |id: &BlockId| !only_used || frequencies.contains_key(id);
        let taken = Contents {
            blocks: stale.blocks.extract_if(|id, _| is_taken(id)).collect(),
            spilled: stale.spilled.extract_blocks(is_taken),
            label: stale.label.clone(),
            generation: 0,
        };
        stale_contents.take_if(|(stale, _)| stale.is_empty());
        taken
    }

    fn measure_size(&self) -> usize {
        let state = self.state.lock();
        let stale_size = state.stale_contents.as_ref().map_or(0, |(stale, _)| stale.measure_size());
        self.interner_pool.reserved() + state.contents.measure_size() + stale_size
    }
}

impl Contents {
    fn measure_size(&self) -> usize {
        let sizes = self.blocks.values().map(|SegmentBlock { keys, values }| {
            keys.get_byte_count() + keys.measure_droppable_hashes() + values.get_byte_count()
        });
        sizes.sum::<usize>() + self.spilled.get_byte_count()
    }

    pub fn has_any_block(&self, columns: &[Arc<CachedColumn>]) -> bool {
        self.blocks.values().any(|stored| stored.values.has_columns(columns))
    }

    pub fn is_empty(&self) -> bool {
        self.blocks.is_empty() && self.spilled.list_ids().next().is_none()
    }

    /// Returns whether each of `columns` is in memory or in the file.
    pub fn has_block(&self, id: BlockId, columns: &[Arc<CachedColumn>]) -> bool {
        let block = self.blocks.get(&id);
        let has_column = |column| {
            block.is_some_and(|block| block.values.find_column(column).is_some())
                || self.spilled.has_column(id, column)
        };
        (block.is_some() || self.spilled.has_block(id)) && columns.iter().all(has_column)
    }

    /// Returns the block of `source` with those of `columns` that it has, in any order.
    pub fn load_block(
        &self,
        source: &KeyColumn,
        columns: &[Arc<CachedColumn>],
    ) -> SqlResult<Option<SegmentBlock>> {
        let Some(mut block) = self.blocks.get(&source.get_block_id()).cloned() else {
            return self.spilled.load_block(source, columns);
        };
        block.values.columns.retain(|(column, _)| column.is_in(columns));
        let mut columns = columns.to_vec();
        columns.retain(|column| block.values.find_column(column).is_none());
        if !columns.is_empty()
            && let Some(spilled) = self.spilled.load_block(source, &columns)?
        {
            block.values.columns.extend(spilled.values.columns);
        }
        Ok(Some(block))
    }

    /// Like [`Self::load_block`], with the keys that a block in memory needs.
    pub fn load_block_with_keys(
        &self,
        source: &KeyColumn,
        columns: &[Arc<CachedColumn>],
    ) -> SqlResult<Option<SegmentBlock>> {
        let Some(mut block) = self.load_block(source, columns)? else { return Ok(None) };
        if !self.blocks.contains_key(&source.get_block_id()) {
            block.keys = StoredKeys::read_keys(&source.segment, &source.column)?.0.into();
        }
        Ok(Some(block))
    }

    /// An existing block keeps its other columns.
    fn insert_block(&mut self, id: BlockId, mut new: SegmentBlock) {
        let old = self.blocks.remove(&id);
        for (column, values) in old.into_iter().flat_map(|old| old.values.columns) {
            if new.values.find_column(&column).is_none() {
                new.values.columns.push((column, values));
            }
        }
        self.spilled.remove_columns(id, &new.values);
        self.blocks.insert(id, new);
    }
}

/// Returns the changes in `response` that bring values of `table` with `label` to the response's cut.
/// Returns `None` if the response may lack some.
pub(super) fn extract_changes(
    response: &RowResponse,
    table: TableId,
    label: &CutRange,
    columns: &[Arc<CachedColumn>],
) -> SqlResult<Option<Block>> {
    let rows = response.find_table(table).filter(|_| response.range.contains_range(label));
    rows.map(|rows| Block::from_rows(&rows.changed_rows, &rows.column_ids, columns)).transpose()
}
