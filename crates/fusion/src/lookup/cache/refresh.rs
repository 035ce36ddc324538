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
use rumordb_types::{SqlResult, SqlState, VersionVector};

use super::assembly::{Assembly, Wave};
use super::backfill::{choose_unspilled_blocks, run_backfill_step};
use super::block::{Block, CachedColumn};
use super::gather::{RowCaller, prefers_key_reads};
use super::protocol::{RowRequest, RowResponse};
use super::row_reader::RefreshCut;
use super::shared_changes::SharedChanges;
use super::state::{
    BlockId, CachedDimension, Contents, DimensionCache, KeyColumn, extract_changes,
};

/// Shorter than the time from a commit's arrival at a replica until the cuts of queries hold it.
pub(super) const REFRESH_INTERVAL: Duration = Duration::from_millis(300);
/// The pause before a step of the backfill, after the previous one or a query's large fetch.
const BACKFILL_INTERVAL: Duration = Duration::from_secs(2);
/// A round builds only blocks of at most this many keys.
const MAX_SMALL_KEY_COUNT: usize = 16_384;
/// The time after which the other nodes of the region are assumed to have left a refresh's cut.
const RECENT_CUT_AGE: Duration = Duration::from_secs(3);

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
    assembly: Option<(Assembly, Wave)>,
    /// Whether other blocks than those of `assembly` are missing.
    needs_backfill: bool,
    obsolete_blocks: Vec<BlockId>,
}

/// A comparison of the blocks of a dimension with the segments of all replicas of this node.
pub(super) struct Inventory {
    pub contents: Contents,
    /// The columns of the segments whose blocks are absent or incomplete.
    pub missing: Vec<KeyColumn>,
    /// The columns of the segments whose blocks have columns in the file.
    pub spilled: Vec<KeyColumn>,
    /// The blocks of the segments that compaction has replaced.
    pub obsolete_blocks: Vec<BlockId>,
}

impl RecentCuts {
    /// Returns the range of the recent cuts, if there are any.
    pub fn compute_range(&self) -> Option<CutRange> {
        let cuts = self.0.lock();
        let mut recent = cuts.iter().filter(|(time, _)| time.elapsed() < RECENT_CUT_AGE);
        let mut range = CutRange::from_cut(&recent.next()?.1);
        recent.for_each(|(_, cut)| range.add_cut(cut));
        Some(range)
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
    executor.get_node_state::<SharedChanges>().evict_responses();
    let (dimensions, replication) =
        (cache.list_dimensions(), Arc::clone(executor.get_replication()));
    if dimensions.is_empty() || !replication.is_ready() {
        return Ok(());
    }
    let read_plan = replication.choose_cut(&Default::default()).await?;
    let erasures = replication.get_storage().list_erasures(&read_plan.cut.vector);
    dimensions.iter().for_each(|dimension| dimension.remove_erased_columns(&erasures));
    let mut request = RowRequest { cut: read_plan.cut.clone(), label: None, tables: Vec::new() };
    let mut caller =
        RowCaller { executor, query: QueryId::generate_random(), read_plan, environment: None };
    let mut refreshes = Vec::new();
    for dimension in dimensions {
        let refresh = Refresh::plan_refresh(dimension, &cache, &caller).await?;
        let current_label = CutRange::from_cut(&request.cut.vector);
        let label = refresh.label.as_ref().unwrap_or(&current_label);
        if *label == current_label && refresh.assembly.is_none() && !refresh.needs_backfill {
            refresh.dimension.remove_blocks(&refresh.obsolete_blocks);
            continue;
        }
        let keys = refresh.assembly.as_ref().map_or(&[][..], |(_, wave)| &wave.unknown_keys);
        request.extend_request(
            Some(label),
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
    caller.executor.get_node_state::<RefreshCut>().record_cut(&response.cut);
    refreshes.retain(|refresh| {
        refresh.columns.iter().all(|column| column.accepts_cut(&response.cut.vector))
    });
    let (mut is_continuous, mut advanced) = (true, Vec::new());
    for refresh in refreshes {
        match refresh.advance_blocks(&response)? {
            Some(changes) => advanced.push((refresh, changes)),
            None => is_continuous &= refresh.label.is_none(),
        }
    }
    caller.executor.get_node_state::<RecentCuts>().record_cut(&response.cut.vector, is_continuous);
    let shared = Arc::new((response, caller));
    for (mut refresh, changes) in advanced {
        refresh.add_blocks(&shared.0, &changes).await?;
        refresh.start_backfill(Arc::clone(&shared));
    }
    Ok(())
}

impl Refresh {
    async fn plan_refresh(
        dimension: Arc<CachedDimension>,
        cache: &DimensionCache,
        caller: &RowCaller,
    ) -> SqlResult<Self> {
        let columns = dimension.list_columns();
        let Inventory { contents, mut missing, spilled, mut obsolete_blocks } =
            Inventory::take_inventory(&dimension, &columns, &caller.executor)?;
        missing.sort_by_cached_key(KeyColumn::estimate_key_count);
        cache.retain_admitted_blocks(&dimension, &mut missing, columns.len(), true);
        let small_count =
            missing.partition_point(|column| column.estimate_key_count() <= MAX_SMALL_KEY_COUNT);
        let pool = caller.executor.get_memory_pool();
        let assembly = match &missing[..small_count] {
            [] => None,
            small => {
                let mut assembly =
                    Assembly::start_assembly(small, &columns, &contents, pool).await?;
                let wave = assembly.unite_all_keys().await?;
                Some((assembly, wave))
            }
        };
        let assembly = assembly.filter(|(_, wave)| prefers_key_reads(wave.unknown_keys.len()));
        let needs_backfill = missing.len() > if assembly.is_some() { small_count } else { 0 };
        if needs_backfill {
            // The inputs of a merge supply the block of its result.
            obsolete_blocks.clear();
        }
        let needs_backfill = needs_backfill
            || !choose_unspilled_blocks(cache, &dimension, &contents, spilled).is_empty();
        let Contents { label, generation, .. } = contents;
        Ok(Self {
            dimension,
            columns,
            label,
            generation,
            assembly,
            needs_backfill,
            obsolete_blocks,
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

    async fn add_blocks(&mut self, response: &RowResponse, changes: &Block) -> SqlResult<()> {
        if let Some(((assembly, wave), rows)) =
            self.assembly.take().zip(response.find_table(self.dimension.schema.id))
        {
            let fetched = Block::from_rows(&rows.requested_rows, &rows.column_ids, &self.columns)?;
            let mut blocks = assembly.finish_blocks(wave, fetched).await?;
            blocks.iter_mut().try_for_each(|(_, new)| new.apply_changes(changes))?;
            self.dimension.insert_blocks(&blocks, &response.cut.vector);
        }
        self.dimension.remove_blocks(&self.obsolete_blocks);
        Ok(())
    }

    /// Starts a step of the backfill at the cut of `round`, if one is due.
    fn start_backfill(self, round: Arc<(RowResponse, RowCaller)>) {
        let Self { dimension, columns, needs_backfill, .. } = self;
        if needs_backfill
            && dimension.measure_time_since_scan()
                >= BACKFILL_INTERVAL * dimension.get_backoff_factor()
            && let Ok(lock) = Arc::clone(&dimension.backfill_lock).try_lock_owned()
        {
            round.1.executor.get_background_runtime().clone().spawn(async move {
                let interned_size = dimension.measure_interned_values();
                let result = run_backfill_step(&dimension, &columns, &round.0, &round.1).await;
                if let Err(error) = &result {
                    tracing::debug!(%error, "cannot fetch cached dimension columns");
                    // Only a query resumes the caching, and the values of the failed fetch are freed.
                    // Without such values the blocks stay, since queries would need more memory for new ones.
                    if error.state == SqlState::OUT_OF_MEMORY
                        && dimension.measure_interned_values() > interned_size
                    {
                        round
                            .1
                            .executor
                            .get_node_state::<DimensionCache>()
                            .remove_dimension(dimension.schema.id);
                    }
                }
                dimension.record_backfill_step(result.is_ok());
                drop(lock);
            });
        }
    }
}

/// Returns the columns that refer to `dimension` in the segments of all replicas of this node.
pub(super) fn list_key_columns(
    dimension: &CachedDimension,
    executor: &Executor,
) -> SqlResult<Vec<KeyColumn>> {
    let (storage, mut key_columns) = (executor.get_replication().get_storage(), Vec::new());
    let partitions = storage.list_replicas().into_iter().map(|(partition, _)| partition.id);
    for (partition, (table, column)) in partitions.cartesian_product(dimension.list_references()) {
        let segments = storage.list_scanned_segments(partition, &table)?;
        key_columns
            .extend(segments.iter().filter_map(|segment| KeyColumn::find_column(segment, column)));
    }
    Ok(key_columns)
}

impl Inventory {
    pub fn take_inventory(
        dimension: &CachedDimension,
        columns: &[Arc<CachedColumn>],
        executor: &Executor,
    ) -> SqlResult<Self> {
        let contents = dimension.copy_contents();
        let mut missing = list_key_columns(dimension, executor)?;
        let stored_ids: HashSet<_> = missing.iter().map(KeyColumn::get_block_id).collect();
        let ids = contents.blocks.keys().copied().chain(contents.spilled.list_ids());
        let obsolete_blocks = ids.filter(|id| !stored_ids.contains(id)).collect();
        let is_spilled = |column: &&KeyColumn| contents.spilled.has_block(column.get_block_id());
        let spilled = missing.iter().filter(is_spilled).cloned().collect();
        missing.retain(|column| !contents.has_block(column.get_block_id(), columns));
        dimension.retain_frequencies(&stored_ids);
        Ok(Self { contents, missing, spilled, obsolete_blocks })
    }
}
