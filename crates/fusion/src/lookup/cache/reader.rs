//! Gives the segments of a task their lookup tables from the node's blocks, at the query's cut.

use std::cell::LazyCell;
use std::collections::HashSet;
use std::pin::pin;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock, Weak};
use std::time::{Duration, Instant};

use arrow::buffer::ScalarBuffer;
use futures::future::{join, try_join_all};
use itertools::Itertools;
use rumordb_execution::TaskEnvironment;
use rumordb_network::NodeState;
use rumordb_storage::{CutRange, SnapshotPart, TableSnapshot};
use rumordb_types::{ColumnId, Distribution, SqlResult, TableSchema};
use tokio::sync::OwnedMutexGuard;

use super::assembly::{Assembly, fetch_by_scan};
use super::block::{Block, CachedColumn, SegmentBlock};
use super::bulk_changes::update_stale_blocks;
use super::evaluation::{Evaluator, list_input_columns};
use super::gather::{RowCaller, build_unavailable_error, prefers_key_reads};
use super::key_reads::KeyReads;
use super::protocol::{RowRequest, RowResponse};
use super::segment_keys::{StoredKeys, select_visible_keys};
use super::state::{
    BlockId, CachedDimension, Contents, DimensionCache, KeyColumn, extract_changes,
};
use crate::resources::{get_memory_limit, reserve_memory};
use crate::scan::{Program, SegmentScan};
use crate::specification::{DimensionSource, Lookup, LookupMethod, ScanSpecification};

/// A query builds a block of up to this many keys from other blocks, however few rows it selects.
const MAX_SMALL_KEY_COUNT: usize = 262_144;
/// It builds a larger block only if it selects a row for each so many keys.
const MAX_KEYS_PER_SELECTED_ROW: usize = 8;
/// The missing blocks of a task are *large* if they have more keys together, or make each owner scan more rows.
const MAX_TEMPORARY_KEY_COUNT: usize = 32_768;
/// A selective scan reads up to this many keys from their owners, instead of from blocks, unless
/// such scans are frequent.
const MAX_READ_KEY_COUNT: usize = 64;
/// The blocks of one build take at most this part of the free memory of queries, as a divisor.
const BUILD_MEMORY_DIVISOR: usize = 4;
/// How long a query waits while the build of another makes no progress. Admission control may have paused that.
const BUILD_WAIT_TIMEOUT: Duration = Duration::from_secs(8);
/// If the blocks fail for more keys or such rows, one task at a time uses the ordinary lookup.
const MAX_CONCURRENT_FALLBACK_KEY_COUNT: usize = 1 << 18;
/// The others try the blocks again at this interval, for at most the second duration. So long they also wait for a build.
const RETRY_INTERVAL: Duration = Duration::from_secs(1);
const FALLBACK_WAIT_TIMEOUT: Duration = Duration::from_secs(60);
/// A query whose cut is this much older than the stable frontier leaves the cache as it is.
const MAX_CUT_AGE: Duration = Duration::from_secs(10);
/// The same for large new blocks. All queries of a backlog have old cuts, and each would build them again.
const MAX_BUILD_CUT_AGE: Duration = Duration::from_secs(300);

/// Serves the lookups of one task.
pub(crate) struct CacheReader {
    cache: Arc<DimensionCache>,
    caller: RowCaller,
    environment: Arc<TaskEnvironment>,
    lookups: Vec<CachedLookup>,
    /// Whether the task has inserted blocks since its last eviction.
    has_new_blocks: AtomicBool,
    /// Whether the task runs on the background thread, on which its large builds then stay.
    pub is_background: bool,
    /// Whether the task may hold [`DimensionCache::fallback_lock`], because it does not wait for its consumer.
    pub reads_all_rows: bool,
    /// Set once it has waited for that lock. It keeps the lock, since each owner keeps the rows of the
    /// dimension for each query that has called it.
    fallback_guard: tokio::sync::Mutex<Option<Option<OwnedMutexGuard<()>>>>,
    /// The scans of all segment groups of the task, in their order.
    task_scans: OnceLock<Vec<Weak<SegmentScan>>>,
}

/// A join of a stored integer column with the primary key of a hash-split table.
struct CachedLookup {
    index: usize,
    lookup: Lookup,
    /// The index of the column in the scanned table.
    key_column: usize,
    dimension: Arc<CachedDimension>,
    /// The columns that the filters and outputs of the dimension read.
    columns: Vec<Arc<CachedColumn>>,
    /// Whether the only segment is a copy of selected rows, whose block serves no other query.
    is_selective: bool,
}

/// The segments of a segment group that blocks serve for one lookup.
struct LookupPlan<'a> {
    lookup: &'a CachedLookup,
    contents: Contents,
    scans: Vec<(&'a Arc<SegmentScan>, KeyColumn)>,
    /// The columns of those of `scans` that have no block yet.
    new_columns: Vec<KeyColumn>,
    /// Whether any block had the columns of the lookup.
    has_sources: bool,
    /// The result of [`CacheReader::count_owner_rows`], if there are `new_columns`.
    owner_row_count: usize,
}

/// The blocks that a query has built. Their values are those at its cut or at one of the label.
#[derive(Default)]
struct NewBlocks {
    blocks: Vec<(BlockId, SegmentBlock)>,
    /// Whether they enter the cache. The others are cheap to build again, and valid only for this query.
    is_kept: bool,
}

impl CachedLookup {
    fn find_key_column(&self, scan: &SegmentScan) -> Option<KeyColumn> {
        KeyColumn::find_column(&scan.segment, scan.program.table.columns[self.key_column].id)
    }
}

impl LookupPlan<'_> {
    fn is_large(&self) -> bool {
        let key_counts = self.new_columns.iter().map(KeyColumn::estimate_key_count);
        !self.lookup.is_selective
            && self.owner_row_count.max(key_counts.sum()) > MAX_TEMPORARY_KEY_COUNT
    }

    /// Drops the blocks of other segments than those of `scans`. A refresh has to copy each changed block
    /// that a task still shares, so one that waits for the owners must not hold all of them.
    fn release_other_blocks(&mut self) {
        let ids: HashSet<_> = self.scans.iter().map(|(_, column)| column.get_block_id()).collect();
        self.contents.blocks.retain(|id, _| ids.contains(id));
    }

    /// Returns those of the ascending `hashes` that a visible row of a segment without a block may have.
    /// Usually there is none, because the refresh fetches the keys of a commit before a cut holds it.
    fn select_visible_keys(&self, hashes: &[u64]) -> SqlResult<Vec<u64>> {
        let mut keys = Vec::new();
        for (scan, column) in self.scans.iter().filter(|_| !hashes.is_empty()) {
            if !self.contents.has_block(column.get_block_id(), &self.lookup.columns) {
                keys.extend(select_visible_keys(scan, &column.column, hashes)?);
            }
        }
        Ok(keys.into_iter().sorted_unstable().dedup().collect())
    }
}

impl CacheReader {
    /// `selected` is the result of [`Program::select_few_rows`].
    pub fn new(
        specification: &ScanSpecification,
        program: &Program,
        selected: Option<&TableSnapshot>,
        environment: &Arc<TaskEnvironment>,
    ) -> SqlResult<Self> {
        let (executor, table) = (environment.get_executor(), &specification.table);
        let (cache, mut lookups) = (executor.get_node_state::<DimensionCache>(), Vec::new());
        for (index, lookup) in specification.list_lookups().enumerate() {
            let schema = &lookup.dimension.table;
            if cache.is_enabled()
                && lookup.method != LookupMethod::FetchKeySet
                && lookup.dimension.source == DimensionSource::PrimaryKey
                && lookup.dimension.has_integer_key()
                && schema.distribution != Distribution::Replicated
                && let Some(key_column) = program.lookups[index].keys[0].get_column()
                && let Some(key_definition) = table.columns.get(key_column)
                && let definitions = list_input_columns(&lookup.dimension)
                && let is_cacheable =
                    !definitions.iter().any(|column| lookup.large_columns.contains(&column.name))
                && let key_count = selected.map(|rows| count_keys(rows, key_definition.id))
                && (is_cacheable || key_count.is_some_and(prefers_key_reads))
            {
                // A dimension outside the node's cache has no blocks, so all its keys are read.
                let is_frequent = || {
                    let ids = definitions.iter().map(|column| column.id).collect();
                    executor.get_node_state::<KeyReads>().record_use(schema.id, ids, Instant::now())
                        && cache.has_room_for_columns(schema.id, &definitions)
                };
                let dimension = match is_cacheable
                    && key_count.is_none_or(|count| count > MAX_READ_KEY_COUNT || is_frequent())
                {
                    true => cache.open_dimension(schema),
                    false => DimensionCache::default().open_dimension(schema),
                };
                let storage = executor.get_replication().get_storage();
                let erasures = storage.list_erasures(&environment.get_read_plan().cut.vector);
                let definitions = definitions.into_iter();
                let columns =
                    dimension.register_use(table, key_definition.id, definitions, &erasures)?;
                lookups.push(CachedLookup {
                    index,
                    lookup: lookup.clone(),
                    key_column,
                    dimension,
                    columns,
                    is_selective: selected.is_some(),
                });
            }
        }
        let caller = RowCaller {
            executor: Arc::clone(executor),
            query: environment.get_query_id(),
            read_plan: environment.get_read_plan().clone(),
            environment: Some(Arc::clone(environment)),
        };
        let (environment, has_new_blocks) = (Arc::clone(environment), AtomicBool::new(false));
        Ok(Self {
            cache,
            caller,
            environment,
            lookups,
            has_new_blocks,
            is_background: false,
            reads_all_rows: false,
            fallback_guard: Default::default(),
            task_scans: OnceLock::new(),
        })
    }

    /// Announces the `scans` of all segment groups, in their order. A large build then includes other
    /// segment groups, so that it fetches the keys which they share only once.
    pub fn announce_scans(&self, scans: Vec<Weak<SegmentScan>>) {
        self.task_scans.get_or_init(|| scans);
    }

    /// Returns `segment_group`, and as many other unresolved scans of the task as one build has memory for.
    fn extend_segment_group(&self, segment_group: &[Arc<SegmentScan>]) -> Vec<Arc<SegmentScan>> {
        // The blocks of an old cut do not enter the cache.
        let task_scans =
            self.task_scans.get().filter(|_| self.measure_cut_age() < MAX_BUILD_CUT_AGE);
        let is_own = |scan: &Arc<_>| segment_group.iter().any(|own| Arc::ptr_eq(own, scan));
        let other_scans =
            (task_scans.into_iter().flatten().filter_map(Weak::upgrade)).filter(|scan| {
                !is_own(scan)
                    && self.lookups.iter().any(|lookup| !scan.has_lookup_table(lookup.index))
            });
        let pool = self.environment.get_memory_pool();
        let mut free_size =
            get_memory_limit(pool).saturating_sub(pool.reserved()) / BUILD_MEMORY_DIVISOR;
        let fits_memory = |scan: &Arc<SegmentScan>| {
            let sizes = self.lookups.iter().filter_map(|lookup| {
                Some(lookup.find_key_column(scan)?.estimate_block_size(lookup.columns.len()))
            });
            free_size = free_size.saturating_sub(sizes.sum());
            free_size > 0 || is_own(scan)
        };
        segment_group.iter().cloned().chain(other_scans).take_while(fits_memory).collect()
    }

    /// Sets those lookup tables of `segment_group` that blocks can supply. After a failure the ordinary
    /// lookup sets the others, or reports which data is unavailable.
    pub async fn resolve_segments(self: &Arc<Self>, segment_group: &[Arc<SegmentScan>]) {
        if !self.resolve_from_blocks(segment_group).await && self.has_costly_fallback(segment_group)
        {
            self.wait_for_fallback(segment_group).await;
        }
        for lookup in self.lookups.iter().filter(|lookup| !lookup.is_selective) {
            lookup.dimension.record_uses(segment_group.iter().map(|scan| {
                (scan.segment.get_id(), scan.program.table.columns[lookup.key_column].id)
            }));
        }
        if self.has_new_blocks.swap(false, Ordering::Relaxed) {
            self.cache.evict_blocks();
        }
    }

    /// Returns false if it has failed for a segment that blocks usually serve.
    async fn resolve_from_blocks(self: &Arc<Self>, segment_group: &[Arc<SegmentScan>]) -> bool {
        // The second attempt follows the discarding of blocks, and fetches new ones.
        for _ in 0..2 {
            match self.try_resolve_segments(segment_group).await {
                Ok(true) => return true,
                Ok(false) => {}
                Err(error) => {
                    tracing::debug!(%error, "cannot use the cached dimension columns");
                    break;
                }
            }
        }
        false
    }

    /// Returns whether the ordinary lookup for `segment_group` must wait for those of other tasks.
    fn has_costly_fallback(&self, segment_group: &[Arc<SegmentScan>]) -> bool {
        let lookups = self.lookups.iter().filter(|one| one.lookup.method == LookupMethod::SendKeys);
        let estimate_cost = |lookup: &CachedLookup| {
            let scans = segment_group.iter().filter(|scan| !scan.has_lookup_table(lookup.index));
            let columns = scans.filter_map(|scan| lookup.find_key_column(scan));
            match columns.map(|column| column.estimate_key_count()).sum() {
                0 => 0,
                key_count => {
                    self.count_owner_rows(lookup, &lookup.dimension.copy_contents()).max(key_count)
                }
            }
        };
        self.reads_all_rows
            && lookups.map(estimate_cost).sum::<usize>() > MAX_CONCURRENT_FALLBACK_KEY_COUNT
    }

    /// Returns the rows of one partition of the dimension of `lookup`, if no block of `contents` has its columns.
    /// However few keys the task has, each owner then scans those rows, and keeps them until the query ends.
    fn count_owner_rows(&self, lookup: &CachedLookup, contents: &Contents) -> usize {
        if lookup.is_selective || contents.has_any_block(&lookup.columns) {
            return 0;
        }
        let storage = self.caller.executor.get_replication().get_storage();
        let partition = self.environment.choose_local_partition();
        let segments = storage.list_scanned_segments(partition, &lookup.lookup.dimension.table);
        segments.iter().flatten().map(|segment| segment.get_row_count()).sum()
    }

    /// Returns once the blocks have served `segment_group` after all, or the task may use the ordinary lookup.
    ///
    /// The blocks usually fail because the cluster is overloaded. The ordinary lookups of all queries would
    /// keep it so, and exhaust its memory.
    async fn wait_for_fallback(self: &Arc<Self>, segment_group: &[Arc<SegmentScan>]) {
        let start_time = Instant::now();
        while !self.lacks_partition() {
            let try_acquire_lock = async {
                let mut guard = self.fallback_guard.lock().await;
                if guard.is_none() {
                    let lock = Arc::clone(&self.cache.fallback_lock).lock_owned();
                    let lock = tokio::time::timeout(RETRY_INTERVAL, lock).await.ok();
                    let stops_waiting = start_time.elapsed() >= FALLBACK_WAIT_TIMEOUT;
                    *guard = (lock.is_some() || stops_waiting).then_some(lock);
                }
                guard.is_some()
            };
            if self.environment.wait_for_shared_lock(try_acquire_lock).await
                || self.resolve_from_blocks(segment_group).await
            {
                return;
            }
        }
    }

    /// Returns whether all replicas of some partition are down, which a query must report without delay.
    fn lacks_partition(&self) -> bool {
        let (network, read_plan) = (self.caller.executor.get_network(), &self.caller.read_plan);
        read_plan.layout.partitions.iter().any(|partition| {
            let replicas = read_plan.get_replicas(partition.id);
            replicas.iter().all(|&node| network.get_node_state(node) == NodeState::Down)
        })
    }

    /// Estimates how many keys of `parts` of `table` must be sent to their owners because they have no block.
    pub fn estimate_uncached_keys(&self, table: &TableSchema, parts: &[SnapshotPart]) -> usize {
        let estimate_keys = |lookup: &CachedLookup| {
            let (contents, id) =
                (lookup.dimension.copy_contents(), table.columns[lookup.key_column].id);
            let columns = parts.iter().filter_map(|part| KeyColumn::find_column(&part.segment, id));
            let uncached = columns
                .filter(|column| !contents.has_block(column.get_block_id(), &lookup.columns));
            uncached.map(|column| column.estimate_key_count()).sum::<usize>()
        };
        let lookups = self.lookups.iter().filter(|one| one.lookup.method == LookupMethod::SendKeys);
        lookups.map(estimate_keys).sum()
    }

    /// Returns whether [`Self::resolve_segments`] would first have to build large blocks.
    pub fn needs_large_build(&self, segment_group: &[Arc<SegmentScan>]) -> SqlResult<bool> {
        Ok(self.plan_lookups(segment_group)?.iter().any(LookupPlan::is_large))
    }

    /// Returns false if the blocks of a dimension were discarded because it has too many changes.
    ///
    /// A large build costs up to ten warm scans. If each waiting query repeated it, or a cancelled task
    /// abandoned it, a cold cluster would fall further behind with every query. So a node runs one at a
    /// time, and to its end.
    async fn try_resolve_segments(
        self: &Arc<Self>,
        segment_group: &[Arc<SegmentScan>],
    ) -> SqlResult<bool> {
        let plans = self.plan_lookups(segment_group)?;
        if !plans.iter().any(LookupPlan::is_large) {
            return self.execute_plans(plans).await;
        }
        drop(plans);
        let arrival_time = Instant::now();
        let acquisition = self.wait_for_build_lock(segment_group);
        let Some(mut failure_time) = self.environment.wait_for_shared_lock(acquisition).await?
        else {
            return self.execute_plans(self.plan_lookups(segment_group)?).await;
        };
        if *failure_time > Some(arrival_time) {
            return Err(build_unavailable_error("the fetch of another query has failed"));
        } else if !self.needs_large_build(segment_group)? {
            drop(failure_time);
            return self.execute_plans(self.plan_lookups(segment_group)?).await;
        }
        let (reader, segment_group) = (Arc::clone(self), segment_group.to_vec());
        let build = async move {
            for CachedLookup { dimension, .. } in &reader.lookups {
                if reader.measure_cut_age() < MAX_BUILD_CUT_AGE {
                    let stale = dimension.take_stale_blocks(true);
                    update_stale_blocks(dimension, stale, &reader.caller).await;
                }
            }
            let scans = reader.extend_segment_group(&segment_group);
            let mut plans = reader.plan_lookups(&scans)?;
            // The other segments will find their blocks in the cache.
            plans.retain_mut(|plan| {
                plan.scans
                    .retain(|(scan, _)| segment_group.iter().any(|own| Arc::ptr_eq(own, scan)));
                !plan.scans.is_empty()
            });
            (reader.execute_plans(plans).await)
                .inspect(|_| reader.cache.build_progress.notify_waiters())
                .inspect_err(|_| *failure_time = Some(Instant::now()))
        };
        if self.is_background {
            return tokio::spawn(build).await.map_err(build_unavailable_error)?;
        }
        let (executor, query) = (Arc::clone(&self.caller.executor), self.caller.query);
        let node = executor.get_network().get_node_id();
        let environment = Arc::clone(&self.environment);
        let build = tokio::spawn(async move {
            environment.run_shared_build(executor.run_measured(query, build)).await
        });
        let (is_complete, cpu_time) = build.await.map_err(build_unavailable_error)??;
        self.environment.add_call_metrics(node, 0, 0, cpu_time);
        Ok(is_complete)
    }

    /// Returns `None` as soon as other builds have supplied the blocks of `segment_group`.
    async fn wait_for_build_lock(
        &self,
        segment_group: &[Arc<SegmentScan>],
    ) -> SqlResult<Option<OwnedMutexGuard<Option<Instant>>>> {
        let mut lock = pin!(Arc::clone(&self.cache.build_failure_time).lock_owned());
        loop {
            let wait_timeout =
                match self.has_costly_fallback(segment_group) && !self.lacks_partition() {
                    true => FALLBACK_WAIT_TIMEOUT,
                    false => self.caller.read_plan.deadline.limit_timeout(BUILD_WAIT_TIMEOUT),
                };
            let build_progress =
                tokio::time::timeout(wait_timeout, self.cache.build_progress.notified());
            tokio::select! {
                biased;
                guard = &mut lock => return Ok(Some(guard)),
                result = build_progress => result.map_err(build_unavailable_error)?,
            }
            if !self.needs_large_build(segment_group)? {
                return Ok(None);
            }
        }
    }

    fn plan_lookups<'a>(
        &'a self,
        segment_group: &'a [Arc<SegmentScan>],
    ) -> SqlResult<Vec<LookupPlan<'a>>> {
        let plans = self.lookups.iter().map(|lookup| self.plan_lookup(lookup, segment_group));
        plans.filter_ok(|plan| !plan.scans.is_empty()).try_collect()
    }

    async fn execute_plans(&self, mut plans: Vec<LookupPlan<'_>>) -> SqlResult<bool> {
        let (cut_age, mut assemblies) = (self.measure_cut_age(), Vec::new());
        let is_large = plans.iter().any(LookupPlan::is_large);
        // A failure of this call after a large build would waste that.
        let early_response = match is_large {
            true => Some(self.fetch_changes(&plans).await?),
            false => None,
        };
        for plan in &mut plans {
            assemblies.push(self.start_assembly(plan).await?);
            plan.release_other_blocks();
        }
        let builds = plans.iter().zip(assemblies);
        let builds = builds.map(|(plan, assembly)| self.build_blocks(plan, assembly));
        let builds = try_join_all(builds.collect_vec());
        let response = async {
            match early_response {
                Some(response) => Ok(response),
                None => self.fetch_changes(&plans).await,
            }
        };
        let (response, new_blocks) = join(response, builds).await;
        let (response, mut is_complete) = (response?, true);
        for (mut plan, NewBlocks { mut blocks, is_kept }) in plans.into_iter().zip(new_blocks?) {
            let CachedLookup { dimension, columns, .. } = plan.lookup;
            let changes = match self.find_other_label(&plan).zip(response.as_ref()) {
                None => Block::from_rows(
                    &[],
                    &columns.iter().map(|column| column.definition.id).collect_vec(),
                    columns,
                )?,
                Some((label, response)) => {
                    match extract_changes(response, dimension.schema.id, label, columns)? {
                        Some(changes) => changes,
                        None => {
                            if cut_age < MAX_CUT_AGE
                                && response.find_table(dimension.schema.id).is_none()
                            {
                                dimension
                                    .record_incomplete_changes(response, plan.contents.generation);
                                is_complete = false;
                            }
                            continue;
                        }
                    }
                }
            };
            if is_kept && cut_age < if is_large { MAX_BUILD_CUT_AGE } else { MAX_CUT_AGE } {
                blocks.iter_mut().try_for_each(|(_, new)| new.apply_changes(&changes))?;
                self.has_new_blocks.store(true, Ordering::Relaxed);
                dimension.insert_blocks(&blocks, &self.caller.read_plan.cut.vector);
            }
            plan.contents.blocks.extend(blocks);
            self.set_lookup_tables(plan, changes).await?;
        }
        Ok(is_complete)
    }

    fn plan_lookup<'a>(
        &self,
        lookup: &'a CachedLookup,
        segment_group: &'a [Arc<SegmentScan>],
    ) -> SqlResult<LookupPlan<'a>> {
        let contents = lookup.dimension.copy_contents();
        let has_sources = contents.has_any_block(&lookup.columns);
        let mut budget = LazyCell::new(|| self.cache.compute_budget());
        let can_spill = LazyCell::new(|| self.cache.can_spill());
        let (mut scans, mut new_columns) = (Vec::new(), Vec::new());
        for scan in segment_group.iter().filter(|scan| !scan.has_lookup_table(lookup.index)) {
            let Some(column) = lookup.find_key_column(scan) else { continue };
            if lookup.is_selective {
                new_columns.push(column.clone());
            } else if !contents.has_block(column.get_block_id(), &lookup.columns) {
                let (key_count, size) =
                    (column.estimate_key_count(), column.estimate_block_size(lookup.columns.len()));
                let filters = scan.program.lookups[0].preceding_steps.clone();
                let is_cheaper = has_sources && key_count <= MAX_SMALL_KEY_COUNT
                    || lookup.lookup.method == LookupMethod::SendKeys
                        && key_count
                            <= scan.estimate_selected_rows(filters)? * MAX_KEYS_PER_SELECTED_ROW;
                let frequency = lookup.dimension.find_frequency(column.get_block_id());
                let mut has_room = || {
                    budget.admit_block(size, frequency.or(Some(0.0)))
                        || StoredKeys::has_large_dictionary(&column.column) && *can_spill
                };
                if !is_cheaper || !has_room() {
                    continue;
                }
                new_columns.push(column.clone());
            }
            scans.push((scan, column));
        }
        let owner_row_count =
            if new_columns.is_empty() { 0 } else { self.count_owner_rows(lookup, &contents) };
        Ok(LookupPlan { lookup, contents, scans, new_columns, has_sources, owner_row_count })
    }

    /// Returns the label of the blocks of `plan`, unless they are all at the query's cut.
    fn find_other_label<'a>(&self, plan: &'a LookupPlan) -> Option<&'a CutRange> {
        let cut = &self.caller.read_plan.cut.vector;
        plan.contents.label.as_ref().filter(|label| label.floor != *cut || label.ceiling != *cut)
    }

    async fn fetch_changes(&self, plans: &[LookupPlan<'_>]) -> SqlResult<Option<RowResponse>> {
        let mut request = self.build_empty_request();
        for plan in plans {
            if let Some(label) = self.find_other_label(plan) {
                let table = plan.lookup.dimension.build_request(&plan.lookup.columns, &[]);
                request.extend_request(Some(label), &[table]);
            }
        }
        if request.tables.is_empty() {
            return Ok(None);
        }
        self.caller.read_changes(request).await.map(Some)
    }

    /// Returns `None` if `plan` needs no new block.
    async fn start_assembly(&self, plan: &LookupPlan<'_>) -> SqlResult<Option<Assembly>> {
        if plan.new_columns.is_empty() {
            return Ok(None);
        }
        let (columns, pool) = (&plan.lookup.columns, self.environment.get_memory_pool());
        Assembly::start_assembly(&plan.new_columns, columns, &plan.contents, pool).await.map(Some)
    }

    async fn build_blocks(
        &self,
        plan: &LookupPlan<'_>,
        assembly: Option<Assembly>,
    ) -> SqlResult<NewBlocks> {
        let Some(assembly) = assembly else { return Ok(NewBlocks::default()) };
        let CachedLookup { dimension, columns, .. } = plan.lookup;
        let is_first = !plan.has_sources && !plan.lookup.is_selective;
        let is_kept = is_first || plan.is_large();
        let wave_count = assembly.get_wave_count();
        let fetch_block = |hashes: ScalarBuffer<u64>| async move {
            let key_count = hashes.len() * wave_count;
            if !is_kept && !plan.lookup.is_selective {
                let keys = plan.select_visible_keys(&hashes)?;
                return self.fetch_keys(plan.lookup, &hashes, &keys).await;
            } else if !is_first && prefers_key_reads(key_count) {
                return self.fetch_keys(plan.lookup, &hashes, &hashes).await;
            }
            // The background work waits for a large fetch. Frequent small ones must not starve it.
            let defer_refresh =
                || (key_count > MAX_SMALL_KEY_COUNT).then(|| dimension.record_scan());
            defer_refresh();
            let fetched = fetch_by_scan(dimension, columns, hashes, &self.caller).await?;
            defer_refresh();
            if wave_count > 1 {
                self.cache.build_progress.notify_waiters();
            }
            Ok(fetched)
        };
        Ok(NewBlocks { blocks: assembly.build_blocks(fetch_block).await?, is_kept })
    }

    /// Returns the block of the ascending `hashes`, in which only its subset `keys` can have rows.
    async fn fetch_keys(
        &self,
        lookup: &CachedLookup,
        hashes: &[u64],
        keys: &[u64],
    ) -> SqlResult<Block> {
        let CachedLookup { dimension, columns, .. } = lookup;
        let tables = vec![dimension.build_request(columns, keys)];
        let request = RowRequest { tables, ..self.build_empty_request() };
        let response = match lookup.is_selective {
            true => self.caller.gather_rows(&request).await?,
            false => self.caller.read_new_keys(&request).await?,
        };
        let table = response.find_table(dimension.schema.id);
        let table = table.ok_or_else(|| build_unavailable_error("an owner has discarded them"))?;
        let omitted_keys = hashes.iter().filter(|hash| keys.binary_search(hash).is_err());
        let rows = (omitted_keys.map(|&hash| (hash, None)))
            .merge_by(table.requested_rows.iter().cloned(), |one, other| one.0 <= other.0);
        Block::from_rows(&rows.collect_vec(), &table.column_ids, columns)
    }

    async fn set_lookup_tables(&self, mut plan: LookupPlan<'_>, changes: Block) -> SqlResult<()> {
        let CachedLookup { index, lookup, key_column, columns, dimension, .. } = plan.lookup;
        let pool = self.environment.get_memory_pool();
        let (mut columns, mut changes) = (columns.clone(), changes);
        if let [(_, column)] = &plan.scans[..]
            && plan.lookup.is_selective
            && let Some(block) = plan.contents.blocks.get_mut(&column.get_block_id())
        {
            // The evaluator computes its expressions for every value that a column has interned.
            block.apply_changes(&changes)?;
            block.values.reduce_encodings(pool)?;
            columns = block.values.columns.iter().map(|(column, _)| column.clone()).collect();
            let ids = columns.iter().map(|column| column.definition.id).collect_vec();
            changes = Block::from_rows(&[], &ids, &columns)?;
        }
        let columns = &columns;
        let evaluator =
            Evaluator::compile_lookup(lookup, *index, &plan.scans[0].0.program, columns, pool)?;
        let shared = Arc::new((evaluator, changes));
        for (scan, column) in plan.scans {
            let id = column.get_block_id();
            let is_spilled = plan.contents.spilled.has_block(id);
            let size = if is_spilled { column.estimate_block_size(columns.len()) } else { 0 };
            let reservation = reserve_memory(pool, "spilled dimension columns", size)?;
            let block = plan.contents.load_block(&column, columns);
            let block = block.inspect_err(|_| dimension.remove_spilled_block(id))?;
            let Some(mut block) = block.and_then(|block| block.select_columns(columns)) else {
                continue;
            };
            let (shared, key_column) = (Arc::clone(&shared), *key_column);
            let row_count = scan.count_rows();
            scan.set_lookup_table(*index, move || {
                // The table has a reservation of its own.
                drop(reservation);
                let (evaluator, changes) = &*shared;
                block.apply_changes(changes)?;
                let SegmentBlock { keys, values } = block;
                let code_values =
                    keys.get_code_entries().map(|entries| values.take_entries(entries));
                let codes = keys.build_codes(key_column, column.column.clone());
                evaluator.build_table(codes, code_values.unwrap_or(values), column, row_count)
            });
            if is_spilled {
                tokio::task::yield_now().await;
            }
        }
        Ok(())
    }

    fn build_empty_request(&self) -> RowRequest {
        RowRequest { cut: self.caller.read_plan.cut.clone(), label: None, tables: Vec::new() }
    }

    /// Returns how much older the query's cut is than the stable frontier.
    fn measure_cut_age(&self) -> Duration {
        let stable_time = self.caller.executor.get_replication().get_stable_cut().timestamp;
        Duration::from_micros(stable_time.0.saturating_sub(self.caller.read_plan.cut.timestamp.0))
    }
}

/// Returns an upper bound of the distinct integers in `column` of `snapshot`.
fn count_keys(snapshot: &TableSnapshot, column: ColumnId) -> usize {
    let columns =
        snapshot.parts.iter().filter_map(|part| KeyColumn::find_column(&part.segment, column));
    columns.map(|column| column.estimate_key_count()).sum()
}
