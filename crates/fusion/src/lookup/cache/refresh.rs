//! The background task that prepares a node's blocks for the next query.
//!
//! Each round makes one call. It obtains the rows that have changed since the label, and those of
//! the unknown keys of new segments. A node whose cut and segments have not changed sends nothing.

use std::collections::{HashSet, VecDeque};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use itertools::Itertools;
use parking_lot::Mutex;
use rumordb_execution::{Executor, QueryId};
use rumordb_storage::CutRange;
use rumordb_types::{SqlResult, VersionVector};

use super::assembly::Assembly;
use super::block::{Block, CachedColumn};
use super::gather::{RowCaller, prefers_key_reads};
use super::protocol::{RowRequest, RowResponse};
use super::state::{BlockId, CachedDimension, DimensionCache, KeyColumn, extract_changes};

/// Shorter than the time from a commit's arrival at a replica until the cuts of queries hold it.
pub(super) const REFRESH_INTERVAL: Duration = Duration::from_millis(300);
/// The time between a node's fetches that make owners scan a dimension, or after such a query.
const SCAN_INTERVAL: Duration = Duration::from_secs(2);
/// The rounds in between build only blocks of at most this many keys.
const MAX_SMALL_KEY_COUNT: usize = 16_384;
/// A round builds blocks until it has this many keys, or this part of all missing ones as a divisor.
/// Small rounds delay no query, and reuse each other's memory.
const KEYS_PER_ROUND: usize = 500_000;
const ROUND_SHARE_DIVISOR: usize = 8;
/// The time after which the other nodes of the region are assumed to have left a refresh's cut.
const RECENT_CUT_AGE: Duration = Duration::from_millis(1200);

/// The cuts of this node's last refreshes.
#[derive(Default)]
pub(super) struct RecentCuts(Mutex<VecDeque<(Instant, VersionVector)>>);

/// The work of one round on one dimension.
struct Refresh {
    dimension: Arc<CachedDimension>,
    columns: Vec<Arc<CachedColumn>>,
    /// The label and the generation of the blocks that `assembly` has read.
    label: Option<CutRange>,
    generation: u64,
    assembly: Option<Assembly>,
    /// Whether the unknown keys of `assembly` are too many to read one by one.
    needs_scan: bool,
    /// The blocks of the segments that compaction has replaced.
    obsolete_blocks: Vec<BlockId>,
}

impl RecentCuts {
    /// Returns the commits that all recent cuts hold, if there is such a cut.
    pub fn compute_floor(&self) -> Option<VersionVector> {
        let cuts = self.0.lock();
        let recent = cuts.iter().filter(|(time, _)| time.elapsed() < RECENT_CUT_AGE);
        recent.map(|(_, cut)| cut.clone()).reduce(|mut floor, cut| {
            floor.meet(&cut);
            floor
        })
    }

    /// `is_continuous` says that the changes since the earlier cuts were few enough to list.
    fn record_cut(&self, cut: &VersionVector, is_continuous: bool) {
        let mut cuts = self.0.lock();
        cuts.retain(|(time, _)| is_continuous && time.elapsed() < RECENT_CUT_AGE);
        cuts.push_back((Instant::now(), cut.clone()));
    }
}

pub(super) async fn refresh_periodically(executor: Weak<Executor>) {
    loop {
        tokio::time::sleep(REFRESH_INTERVAL).await;
        let Some(executor) = executor.upgrade() else { return };
        if let Err(error) = run_round(executor).await {
            tracing::debug!(%error, "cannot refresh the cached dimension columns");
        }
    }
}

async fn run_round(executor: Arc<Executor>) -> SqlResult<()> {
    let cache = executor.get_node_state::<DimensionCache>();
    cache.evict_dimensions();
    let (dimensions, replication) =
        (cache.list_dimensions(), Arc::clone(executor.get_replication()));
    if dimensions.is_empty() || !replication.is_ready() {
        return Ok(());
    }
    let read_plan = replication.choose_cut(&Default::default()).await?;
    let mut request = RowRequest { cut: read_plan.cut.clone(), floor: None, tables: Vec::new() };
    let mut caller =
        RowCaller { executor, query: QueryId::generate_random(), read_plan, environment: None };
    let mut refreshes = Vec::new();
    for dimension in dimensions {
        let refresh = Refresh::plan_refresh(dimension, &cache, &caller)?;
        let current_label = CutRange::from_cut(&request.cut.vector);
        let label = refresh.label.as_ref().unwrap_or(&current_label);
        if *label == current_label && refresh.assembly.is_none() {
            refresh.dimension.remove_blocks(&refresh.obsolete_blocks);
            continue;
        }
        let assembly = refresh.assembly.as_ref().filter(|_| !refresh.needs_scan);
        let keys = assembly.map_or(&[][..], |assembly| &assembly.unknown_keys);
        request.extend_request(
            Some(&label.floor),
            &[refresh.dimension.build_request(&refresh.columns, keys)],
        );
        refreshes.push(refresh);
    }
    if refreshes.is_empty() {
        return Ok(());
    }
    let response = caller.gather_through_relay(&request, None).await?;
    (caller.query, caller.read_plan.cut) =
        (response.query.unwrap_or(caller.query), response.cut.clone());
    let (mut is_continuous, mut advanced) = (true, Vec::new());
    for refresh in refreshes {
        match refresh.advance_blocks(&response)? {
            Some(changes) => advanced.push((refresh, changes)),
            None => is_continuous &= refresh.label.is_none(),
        }
    }
    caller.executor.get_node_state::<RecentCuts>().record_cut(&response.cut.vector, is_continuous);
    advanced.sort_by_key(|(refresh, _)| refresh.needs_scan);
    for (refresh, changes) in advanced {
        refresh.add_blocks(&response, &changes, &caller).await?;
    }
    Ok(())
}

impl Refresh {
    fn plan_refresh(
        dimension: Arc<CachedDimension>,
        cache: &DimensionCache,
        caller: &RowCaller,
    ) -> SqlResult<Self> {
        let (columns, contents) = (dimension.list_columns(), dimension.copy_contents());
        let mut key_columns = list_key_columns(&dimension, &caller.executor)?;
        let may_scan = dimension.measure_time_since_scan() >= SCAN_INTERVAL;
        let stored_ids: HashSet<_> = key_columns.iter().map(KeyColumn::get_block_id).collect();
        key_columns.retain(|column| !contents.has_block(column.get_block_id(), &columns));
        key_columns.sort_by_cached_key(KeyColumn::estimate_key_count);
        let is_due =
            |column: &KeyColumn| may_scan || column.estimate_key_count() <= MAX_SMALL_KEY_COUNT;
        // The inputs of a merge supply the block of its result.
        let is_obsolete =
            |id: &BlockId| !stored_ids.contains(id) && key_columns.last().is_none_or(is_due);
        let obsolete_blocks = contents.blocks.keys().copied().filter(is_obsolete).collect();

        // The last quarter of the capacity is left to the segments that queries scan.
        let capacity = cache.get_capacity();
        let (free_size, mut size) = ((capacity / 4 * 3).saturating_sub(cache.measure_size()), 0);
        let missing_key_count: usize = key_columns.iter().map(KeyColumn::estimate_key_count).sum();
        let (max_key_count, mut key_count) =
            (KEYS_PER_ROUND.max(missing_key_count / ROUND_SHARE_DIVISOR), 0);
        key_columns.retain(|column| {
            let is_round_full = key_count >= max_key_count;
            key_count += column.estimate_key_count();
            size += column.estimate_block_size(columns.len());
            is_due(column) && !is_round_full && size <= free_size
        });
        let pool = caller.executor.get_memory_pool();
        let start_assembly = || Assembly::start_assembly(&key_columns, &columns, &contents, pool);
        let assembly = (!key_columns.is_empty()).then(start_assembly).transpose()?;
        let needs_scan = assembly
            .as_ref()
            .is_some_and(|assembly| !prefers_key_reads(assembly.unknown_keys.len()));
        Ok(Self {
            dimension,
            columns,
            label: contents.label,
            generation: contents.generation,
            assembly: assembly.filter(|_| may_scan || !needs_scan),
            needs_scan,
            obsolete_blocks: if needs_scan && !may_scan { Vec::new() } else { obsolete_blocks },
        })
    }

    /// Applies the changes in `response` and returns them, or discards the blocks if it lacks some.
    fn advance_blocks(&self, response: &RowResponse) -> SqlResult<Option<Block>> {
        let label = self.label.clone().unwrap_or_else(|| CutRange::from_cut(&response.cut.vector));
        let changes = extract_changes(response, self.dimension.schema.id, &label, &self.columns)?;
        match &changes {
            Some(changes) => {
                self.dimension.advance_blocks(changes, &response.range, &response.cut.vector)
            }
            None => self.dimension.record_incomplete_changes(response, self.generation),
        }
        Ok(changes)
    }

    async fn add_blocks(
        self,
        response: &RowResponse,
        changes: &Block,
        caller: &RowCaller,
    ) -> SqlResult<()> {
        let (dimension, columns) = (&self.dimension, &self.columns);
        if let Some((assembly, rows)) = self.assembly.zip(response.find_table(dimension.schema.id))
        {
            let fetched = if self.needs_scan {
                let fetched = assembly.fetch_by_scan(dimension, caller).await;
                dimension.record_scan();
                fetched?
            } else {
                Block::from_rows(&rows.requested_rows, &rows.column_ids, columns)?
            };
            let mut blocks = assembly.finish_blocks(fetched)?;
            blocks.iter_mut().for_each(|(_, new)| new.block.apply_changes(changes));
            dimension.insert_blocks(&blocks, &response.cut.vector);
        }
        dimension.remove_blocks(&self.obsolete_blocks);
        Ok(())
    }
}

/// Returns the columns that refer to `dimension`, in the segments of all replicas of this node.
pub(super) fn list_key_columns(
    dimension: &CachedDimension,
    executor: &Executor,
) -> SqlResult<Vec<KeyColumn>> {
    let storage = executor.get_replication().get_storage();
    let partitions = storage.list_replicas().into_iter().map(|(partition, _)| partition.id);
    let mut key_columns = Vec::new();
    for (partition, (table, column)) in partitions.cartesian_product(dimension.list_references()) {
        let segments = storage.list_scanned_segments(partition, &table)?;
        key_columns
            .extend(segments.iter().filter_map(|segment| KeyColumn::find_column(segment, column)));
    }
    Ok(key_columns)
}
