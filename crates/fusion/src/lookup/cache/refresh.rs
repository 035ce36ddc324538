//! The background task that prepares a node's blocks for the next query.
//!
//! Each round makes at most one call. It extends the histories to the commits that the node's replicas have
//! received, and obtains the rows of the unknown keys of new segments. A node whose cut and segments have not
//! changed sends nothing.

use std::collections::{HashSet, VecDeque};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant, SystemTime};

use itertools::Itertools;
use parking_lot::Mutex;
use rumordb_execution::Executor;
use rumordb_storage::CutRange;
use rumordb_types::{SqlResult, SqlState, VersionVector};

use super::assembly::{Assembly, Wave};
use super::backfill::{choose_unspilled_blocks, run_backfill_step};
use super::block::{Block, CachedColumn};
use super::gather::{RowCaller, prefers_key_reads, uses_relays};
use super::histories::Histories;
use super::history_relay::create_caller;
use super::protocol::{RowRequest, RowResponse};
use super::row_reader::RefreshCut;
use super::shared_changes::SharedChanges;
use super::state::{
    BlockId, CachedDimension, Contents, DimensionCache, KeyColumn, extract_changes,
};

/// The time between two advances of the label, and between two rounds while no query would wait for a relay.
pub(super) const REFRESH_INTERVAL: Duration = Duration::from_millis(300);
const SHORT_REFRESH_INTERVAL: Duration = Duration::from_millis(100);
/// The time that such rounds get between the arrival of a commit at its replicas and its visibility.
const PUBLICATION_DELAY: Duration = Duration::from_millis(150);
/// The time for which the rounds try to extend the histories to the last commits of the replicas.
const MAX_UPCOMING_AGE: Duration = Duration::from_secs(1);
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
    /// The rows that differ between `label` and the cut of the round, once they are known.
    changes: Option<Block>,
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

/// The commits that this node's replicas hold, which the next cuts will have.
#[derive(Default)]
struct UpcomingCommits {
    vector: VersionVector,
    change_time: Option<Instant>,
}

impl UpcomingCommits {
    /// Returns the commits, unless they have not changed for so long that other owners may never get them.
    fn update_vector(&mut self, executor: &Executor) -> Option<&VersionVector> {
        let mut vector = VersionVector::default();
        let replicas = executor.get_replication().get_storage().list_replicas();
        replicas.iter().for_each(|(_, held)| vector.join(held));
        if vector != self.vector {
            *self = Self { vector, change_time: Some(Instant::now()) };
        }
        self.change_time.filter(|time| time.elapsed() < MAX_UPCOMING_AGE).map(|_| &self.vector)
    }
}

pub(super) async fn refresh_periodically(executor: Weak<Executor>) {
    let (mut upcoming, mut interval) = (UpcomingCommits::default(), REFRESH_INTERVAL);
    let (mut advance_time, mut publication_delay) = (Instant::now(), None);
    loop {
        // The nodes start their rounds at the same wall-clock times, so that a relay combines their calls.
        let phase =
            SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() % interval.as_micros();
        tokio::time::sleep(interval - Duration::from_micros(phase as u64)).await;
        let Some(executor) = executor.upgrade() else { return };
        let advances_label = advance_time.elapsed() + interval / 2 >= REFRESH_INTERVAL;
        if advances_label {
            advance_time = Instant::now();
        }
        let expects_queries = uses_relays(&executor.get_network().get_layout())
            && executor.get_node_state::<Histories>().has_served_query();
        interval = if expects_queries { SHORT_REFRESH_INTERVAL } else { REFRESH_INTERVAL };
        let delay = if expects_queries { PUBLICATION_DELAY } else { Duration::ZERO };
        if publication_delay.replace(delay) != Some(delay) {
            executor.get_replication().set_publication_delay(delay).await;
        }
        let upcoming = upcoming.update_vector(&executor);
        if let Err(error) = run_round(executor, upcoming, advances_label).await {
            tracing::debug!(%error, "cannot refresh the cached dimension columns");
        }
    }
}

/// Without `advances_label`, the existing blocks stay at their cuts.
async fn run_round(
    executor: Arc<Executor>,
    upcoming: Option<&VersionVector>,
    advances_label: bool,
) -> SqlResult<()> {
    let cache = executor.get_node_state::<DimensionCache>();
    cache.evict_dimensions();
    executor.get_node_state::<SharedChanges>().evict_responses();
    executor.get_node_state::<Histories>().evict_histories(&executor);
    let (dimensions, replication) =
        (cache.list_dimensions(), Arc::clone(executor.get_replication()));
    if dimensions.is_empty() || !replication.is_ready() {
        return Ok(());
    }
    let caller = create_caller(executor).await?;
    let cut = &caller.read_plan.cut;
    let erasures = replication.get_storage().list_erasures(&cut.vector);
    dimensions.iter().for_each(|dimension| dimension.remove_erased_columns(&erasures));
    let mut request = RowRequest { cut: cut.clone(), label: None, tables: Vec::new() };
    let (current_label, mut refreshes) = (CutRange::from_cut(&cut.vector), Vec::new());
    for dimension in dimensions {
        let refresh = Refresh::plan_refresh(dimension, &cache, &caller).await?;
        let keys = refresh.assembly.as_ref().map_or(&[][..], |(_, wave)| &wave.unknown_keys);
        request.extend_request(
            Some(refresh.label.as_ref().unwrap_or(&current_label)),
            &[refresh.dimension.build_request(&refresh.columns, keys)],
        );
        refreshes.push(refresh);
    }
    let response = caller.read_histories_up_to(&request, upcoming).await;
    refreshes.retain(|refresh| {
        let is_current = refresh.label.as_ref().is_none_or(|label| *label == current_label)
            && refresh.assembly.is_none()
            && !refresh.needs_backfill;
        if is_current {
            refresh.dimension.remove_blocks(&refresh.obsolete_blocks);
        }
        !is_current
    });
    let (response, advances_label) = match response {
        Some((response, _)) => (response, advances_label),
        None if refreshes.is_empty() || !advances_label => return Ok(()),
        None => (caller.gather_through_relay(&request, None).await?, true),
    };
    caller.executor.get_node_state::<RefreshCut>().record_cut(&response.cut);
    refreshes.retain(|refresh| {
        refresh.columns.iter().all(|column| column.accepts_cut(&response.cut.vector))
    });
    let mut is_continuous = true;
    for refresh in &mut refreshes {
        refresh.changes = refresh.extract_changes(&response)?;
        is_continuous &= refresh.changes.is_some() || refresh.label.is_none();
        refresh.add_blocks(&response).await?;
    }
    caller.executor.get_node_state::<RecentCuts>().record_cut(&response.cut.vector, is_continuous);
    for refresh in refreshes.into_iter().filter(|_| advances_label) {
        if let Some(changes) = &refresh.changes {
            refresh.dimension.advance_blocks(changes, &response.range, &response.cut.vector);
            refresh.start_backfill(&caller.executor);
        }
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
            changes: None,
        })
    }

    /// Returns the changes in `response`, or discards the blocks if it lacks some.
    fn extract_changes(&self, response: &RowResponse) -> SqlResult<Option<Block>> {
        let label = self.label.clone().unwrap_or_else(|| CutRange::from_cut(&response.cut.vector));
        let changes = extract_changes(response, self.dimension.schema.id, &label, &self.columns)?;
        if changes.is_none() {
            self.dimension.record_incomplete_changes(response, self.generation);
        }
        Ok(changes)
    }

    async fn add_blocks(&mut self, response: &RowResponse) -> SqlResult<()> {
        let Some(changes) = &self.changes else { return Ok(()) };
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

    /// Starts a step of the backfill, if one is due.
    fn start_backfill(self, executor: &Arc<Executor>) {
        let Self { dimension, columns, needs_backfill, .. } = self;
        if needs_backfill
            && dimension.measure_time_since_scan()
                >= BACKFILL_INTERVAL * dimension.get_backoff_factor()
            && let Ok(lock) = Arc::clone(&dimension.backfill_lock).try_lock_owned()
        {
            let executor = Arc::clone(executor);
            executor.get_background_runtime().clone().spawn(async move {
                let interned_size = dimension.measure_interned_values();
                let result = run_backfill_step(&dimension, &columns, &executor).await;
                if let Err(error) = &result {
                    tracing::debug!(%error, "cannot fetch cached dimension columns");
                    // Only a query resumes the caching, and the values of the failed fetch are freed.
                    // Without such values the blocks stay, since queries would need more memory for new ones.
                    if error.state == SqlState::OUT_OF_MEMORY
                        && dimension.measure_interned_values() > interned_size
                    {
                        executor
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
