//! The partial aggregates of one view in one partition, and the decision to build further ones.

use std::collections::HashMap;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock, Weak};
use std::time::{Duration, Instant};

use datafusion::execution::memory_pool::{GreedyMemoryPool, MemoryPool};
use itertools::Itertools;
use parking_lot::Mutex;
use rumordb_kernels::Groups;
use rumordb_segment::Segment;
use rumordb_storage::{CacheFile, SnapshotPart, Storage};
use rumordb_types::{Cut, PartitionId, SqlResult};
use tokio::sync::OwnedMutexGuard;

use super::aggregation::ViewProgram;
use super::discards::{DiscardCounts, DiscardReason};
use super::partial::{Label, MatchedPartial, Partial};
use super::slope_collector::TABLE_BYTES_PER_ROW;
use super::slope_table::SlopeTable;
use super::{PartialAggregates, PartialSummary};
use crate::specification::ScanSpecification;
use crate::wire::encode_message;

/// The number of tasks that scan before the next one builds doubles with each of this many failures in a row.
const MAX_BACKOFF_EXPONENT: u32 = 7;
/// The time for which a segment with too many groups prevents the build of others of its size.
const REJECTION_PERIOD: Duration = Duration::from_secs(600);
/// A partial aggregate replaces those whose labels are up to this much older. Others stay for a while, so that
/// the queries of a backlog find a label near their cuts although newer queries overtake them.
const MIN_VERSION_DISTANCE_MICROSECONDS: u64 = 250_000;
const MAX_VERSION_COUNT: usize = 4;
const OLD_VERSION_RETENTION_PERIOD: Duration = Duration::from_secs(3);
/// How long a task waits for the holder of the lock if that makes no progress. A task that stopped waiting
/// would repeat the same searches or scans. Admission control resumes a paused holder once the waiting tasks are idle.
const STALL_TIMEOUT: Duration = Duration::from_secs(60);
/// The searches for uncovered keys may cost this many searched rows a second, which is about 3% of a core.
const FREE_SEARCH_COST_PER_SECOND: f64 = 2e7;
/// Once their further cost is this many times the rows of the view, it builds the slopes of all keys.
const MAX_SEARCH_COST_PER_ROW: f64 = 2.0;
/// The factor by which that limit grows each time, because such a build can fail to get the slopes.
const SEARCH_LIMIT_GROWTH: f64 = 8.0;
const ESTIMATED_PROGRAM_BYTES: usize = 16 << 10;
/// The view, its key, and the two expressions of its program for a value and for its slope.
const SPECIFICATION_COPY_COUNT: usize = 4;
const ESTIMATED_PARTIAL_BYTES: usize = 1 << 10;
const ESTIMATED_KNOWN_ROW_BYTES: usize = 160;

pub(super) struct View {
    pub specification: ScanSpecification,
    pub partition: PartitionId,
    /// The number of erasures in the cuts of its tasks. Its specification can have values that a later one erases.
    pub erasure_count: usize,
    /// The memory of `specification`, which has the literals, and of its copies.
    specification_byte_count: usize,
    /// Held while a task builds, or corrects many rows, so that no other repeats its work. No answer depends on it.
    work_lock: Arc<tokio::sync::Mutex<()>>,
    /// Held by the task that makes the steps of the maintenance.
    step_lock: Arc<tokio::sync::Mutex<()>>,
    /// Whether the maintenance has run on this node.
    is_maintained: AtomicBool,
    /// Whether a task that must build waits for `work_lock`.
    has_waiting_build: AtomicBool,
    /// Whether the next build is that of the first query.
    has_first_build: AtomicBool,
    /// Whether it has taken the partial aggregates of its file, or has no file.
    is_restored: AtomicBool,
    /// The number of steps that tasks have made.
    step_count: AtomicUsize,
    /// The number of partial aggregates that have been built.
    build_count: AtomicUsize,
    /// The number of builds that have failed because a dimension was unreachable.
    unavailable_build_count: AtomicUsize,
    discard_counts: Arc<DiscardCounts>,
    program: OnceLock<SqlResult<Arc<ViewProgram>>>,
    /// Limits and measures the interned values of `program`.
    interner_pool: Arc<dyn MemoryPool>,
    /// The size of the partial aggregates when they last changed.
    partial_byte_count: AtomicUsize,
    state: Mutex<ViewState>,
}

/// Who needs the partial aggregates of a view.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Purpose {
    Query,
    Maintenance,
}

/// Delays the next build after failures.
#[derive(Default)]
struct Backoff {
    /// The number of tasks that must go without before one builds.
    remaining_task_count: u32,
    /// The number of consecutive tasks that could not use or build partial aggregates.
    failure_count: u32,
}

struct ViewState {
    /// By the address of their members, of which no two have a common segment.
    partials: HashMap<usize, Versions>,
    slope_file: Weak<CacheFile>,
    /// The cost of the recent searches for uncovered keys, and the time at which it was computed.
    search_cost: (f64, Instant),
    /// How often that cost has exceeded its limit.
    excess_count: i32,
    usage: Usage,
    /// By [`Purpose`].
    backoffs: [Backoff; 2],
    /// By the index of a dimension, the cut of the first task that has searched for its changed keys.
    first_searches: HashMap<usize, Cut>,
    /// The row count of the largest segment that had too many groups, and the time of that attempt.
    rejection: Option<(usize, Instant)>,
}

/// The versions of one partial aggregate, at least one, with the time when each was stored, in that order.
type Versions = Vec<(Partial, Instant)>;

/// When a view was used. The order is that of eviction.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Usage {
    /// When its partial aggregates last served a query.
    pub hit_time: Option<Instant>,
    /// When any task last opened it, also one of the maintenance.
    pub open_time: Instant,
}

impl View {
    /// Returns a view without partial aggregates, whose interners may take `interner_limit` bytes.
    pub fn new(
        specification: ScanSpecification,
        partition: PartitionId,
        erasure_count: usize,
        interner_limit: usize,
        discard_counts: Arc<DiscardCounts>,
    ) -> Self {
        let state = ViewState {
            partials: HashMap::new(),
            slope_file: Weak::new(),
            search_cost: (0.0, Instant::now()),
            excess_count: 0,
            usage: Usage { hit_time: None, open_time: Instant::now() },
            // The first query scans, unless the view has already served on another replica.
            backoffs: [
                Backoff {
                    remaining_task_count: u32::from(!specification.is_maintenance),
                    failure_count: 0,
                },
                Backoff::default(),
            ],
            first_searches: HashMap::new(),
            rejection: None,
        };
        let encoded_size = encode_message(&specification).map_or(0, |bytes| bytes.len());
        Self {
            specification,
            partition,
            erasure_count,
            specification_byte_count: SPECIFICATION_COPY_COUNT * encoded_size,
            work_lock: Default::default(),
            is_maintained: AtomicBool::new(false),
            has_waiting_build: AtomicBool::new(false),
            has_first_build: AtomicBool::new(false),
            is_restored: AtomicBool::new(false),
            step_count: AtomicUsize::new(0),
            build_count: AtomicUsize::new(0),
            unavailable_build_count: AtomicUsize::new(0),
            discard_counts,
            step_lock: Default::default(),
            program: OnceLock::new(),
            interner_pool: Arc::new(GreedyMemoryPool::new(interner_limit)),
            partial_byte_count: AtomicUsize::new(0),
            state: state.into(),
        }
    }

    pub fn load_program(&self) -> SqlResult<Arc<ViewProgram>> {
        let compile = || ViewProgram::compile_view(&self.specification, &self.interner_pool);
        self.program.get_or_init(|| compile().map(Arc::new)).clone()
    }

    pub fn measure_size(&self) -> usize {
        ESTIMATED_PROGRAM_BYTES
            + self.specification_byte_count
            + self.interner_pool.reserved()
            + self.partial_byte_count.load(Relaxed)
    }

    /// Returns whether all recent attempts have failed, as they do once the interners are full.
    pub fn is_exhausted(&self) -> bool {
        let backoff = &self.state.lock().backoffs[Purpose::Query as usize];
        backoff.failure_count == MAX_BACKOFF_EXPONENT && backoff.remaining_task_count == 0
    }

    pub fn has_partials(&self) -> bool {
        !self.state.lock().partials.is_empty()
    }

    pub fn is_restored(&self) -> bool {
        self.is_restored.load(Relaxed)
    }

    pub fn mark_restored(&self) {
        self.is_restored.store(true, Relaxed);
    }

    /// Returns the version with the latest label of each partial aggregate.
    pub fn list_newest_partials(&self) -> Vec<Partial> {
        let find_newest = |versions: &Versions| {
            let partials = versions.iter().map(|(partial, _)| partial);
            partials.max_by_key(|partial| partial.label.cut.timestamp).cloned()
        };
        self.state.lock().partials.values().filter_map(find_newest).collect()
    }

    pub fn summarize_partials(&self) -> Vec<PartialSummary> {
        let summarize_partial = |partial: &Partial| PartialSummary {
            member_count: partial.members.segments.len(),
            uses_file: partial.uses_file(),
        };
        self.state.lock().list_partials().map(summarize_partial).collect()
    }

    pub fn list_slope_tables(&self) -> Vec<Arc<SlopeTable>> {
        self.state.lock().list_partials().filter_map(|partial| partial.slopes.clone()).collect()
    }

    pub fn get_build_count(&self) -> usize {
        self.build_count.load(Relaxed)
    }

    pub fn get_unavailable_build_count(&self) -> usize {
        self.unavailable_build_count.load(Relaxed)
    }

    /// Records that a build has failed because a dimension was unreachable. That does not delay the next one.
    pub fn record_unavailable_build(&self) {
        self.unavailable_build_count.fetch_add(1, Relaxed);
    }

    /// Counts all partial aggregates as discarded, because the view is.
    pub fn record_discard(&self, reason: DiscardReason) {
        self.state.lock().list_partials().for_each(|partial| self.count_discard(partial, reason));
    }

    fn count_discard(&self, partial: &Partial, reason: DiscardReason) {
        self.discard_counts.add_discards(reason, partial.members.segments.len());
    }

    /// Removes the partial aggregates for which `is_discarded` holds.
    fn discard_partials(
        &self,
        state: &mut ViewState,
        reason: DiscardReason,
        is_discarded: impl Fn(&Partial) -> bool,
    ) {
        let discarded = state.partials.extract_if(|_, versions| is_discarded(&versions[0].0));
        discarded.for_each(|(_, versions)| self.count_discard(&versions[0].0, reason));
    }

    /// Returns the file for the slopes, unless the disk lacks space.
    pub fn open_slope_file(&self, storage: &Storage) -> Option<Arc<CacheFile>> {
        storage.has_space_for_cache(0).then_some(())?;
        let existing = self.state.lock().slope_file.upgrade();
        let file = existing.or_else(|| storage.create_cache_file().ok())?;
        self.state.lock().slope_file = Arc::downgrade(&file);
        Some(file)
    }

    /// Returns whether a build must cover all keys, because the infrequent ones change often.
    pub fn needs_all_slopes(&self) -> bool {
        self.state.lock().excess_count > 0
    }

    /// Makes [`Self::needs_all_slopes`] hold.
    pub fn require_all_slopes(&self) {
        let count = &mut self.state.lock().excess_count;
        *count = (*count).max(1);
    }

    /// Records searches for uncovered keys, which have cost as much as that of `cost` rows. Once they cost
    /// too much for the `row_count` rows of the view, the partial aggregates that need them are due for replacement.
    pub fn record_search_cost(&self, cost: usize, row_count: usize, storage: &Storage) {
        let mut state = self.state.lock();
        let (earlier_cost, time) = state.search_cost;
        let is_forced = self.specification.partial_aggregates == PartialAggregates::Always;
        let free_cost = if is_forced { 0.0 } else { FREE_SEARCH_COST_PER_SECOND };
        let cost = (earlier_cost - time.elapsed().as_secs_f64() * free_cost).max(0.0) + cost as f64;
        state.search_cost = (cost, Instant::now());
        let limit = MAX_SEARCH_COST_PER_ROW * row_count as f64 + free_cost;
        if cost > limit * SEARCH_LIMIT_GROWTH.powi(state.excess_count)
            && storage.has_space_for_cache((TABLE_BYTES_PER_ROW * row_count) as u64)
        {
            (state.search_cost.0, state.excess_count) = (0.0, state.excess_count + 1);
            for partial in state.list_partials() {
                let is_complete =
                    partial.slopes.as_ref().is_some_and(|slopes| slopes.covers_all_keys());
                partial.members.needs_replacement.store(!is_complete, Relaxed);
            }
        }
    }

    pub fn get_usage(&self) -> Usage {
        self.state.lock().usage
    }

    pub fn record_opening(&self) {
        self.state.lock().usage.open_time = Instant::now();
    }

    /// Waits for the turn of a task, and returns `None` if the task that has it makes no progress.
    /// A task that `needs_build` stops a build on the background thread.
    pub async fn acquire_lock(&self, needs_build: bool) -> Option<OwnedMutexGuard<()>> {
        self.has_waiting_build.fetch_or(needs_build, Relaxed);
        let mut lock = std::pin::pin!(Arc::clone(&self.work_lock).lock_owned());
        loop {
            let step_count = self.step_count.load(Relaxed);
            if let Ok(guard) = tokio::time::timeout(STALL_TIMEOUT, &mut lock).await {
                return Some(self.begin_turn(guard));
            } else if self.step_count.load(Relaxed) == step_count {
                return None;
            }
        }
    }

    /// Returns `None` if another task has the lock.
    pub fn try_acquire_lock(&self) -> Option<OwnedMutexGuard<()>> {
        Some(self.begin_turn(Arc::clone(&self.work_lock).try_lock_owned().ok()?))
    }

    /// Returns `None` if another task makes the steps of the maintenance.
    pub fn try_acquire_step_lock(&self) -> Option<OwnedMutexGuard<()>> {
        Arc::clone(&self.step_lock).try_lock_owned().ok()
    }

    pub fn has_running_steps(&self) -> bool {
        Arc::strong_count(&self.step_lock) > 1
    }

    /// Returns whether the partial aggregates have served a query on this node, which is else a standby.
    pub fn has_served_query(&self) -> bool {
        self.get_usage().hit_time.is_some()
    }

    pub fn needs_replacement(&self) -> bool {
        self.state.lock().list_partials().any(Partial::needs_replacement)
    }

    pub fn is_maintained(&self) -> bool {
        self.is_maintained.load(Relaxed)
    }

    /// Records a run of the maintenance. The view has then served on some replica, so no query is its first.
    pub fn record_maintenance(&self) {
        self.is_maintained.store(true, Relaxed);
        let backoff = &mut self.state.lock().backoffs[Purpose::Query as usize];
        if backoff.failure_count == 0 {
            backoff.remaining_task_count = 0;
        }
    }

    fn begin_turn(&self, guard: OwnedMutexGuard<()>) -> OwnedMutexGuard<()> {
        self.has_waiting_build.store(false, Relaxed);
        self.record_progress();
        guard
    }

    pub fn has_waiting_build(&self) -> bool {
        self.has_waiting_build.load(Relaxed)
    }

    /// Shows the waiting tasks that the work on a segment has ended.
    pub fn record_progress(&self) {
        self.step_count.fetch_add(1, Relaxed);
    }

    /// Records a search for the changed keys of `dimension`, and returns whether it deserves an index.
    /// Those of a standby replica would triple the disk space of the indexes that queries use.
    pub fn record_search(&self, dimension: usize, cut: &Cut) -> bool {
        let mut state = self.state.lock();
        let first_cut = state.first_searches.entry(dimension).or_insert_with(|| cut.clone());
        first_cut.vector != cut.vector && state.usage.hit_time.is_some()
    }

    /// Records that a task has corrected most partial aggregates.
    pub fn record_hit(&self, purpose: Purpose) {
        let mut state = self.state.lock();
        state.backoffs[purpose as usize] = Backoff::default();
        if purpose == Purpose::Query {
            state.usage.hit_time = Some(Instant::now());
        }
    }

    /// Records that a task had to discard most partial aggregates, or could not build them.
    pub fn record_failure(&self, purpose: Purpose) {
        let backoff = &mut self.state.lock().backoffs[purpose as usize];
        backoff.remaining_task_count = (1 << backoff.failure_count) - 1;
        backoff.failure_count = MAX_BACKOFF_EXPONENT.min(backoff.failure_count + 1);
    }

    /// Lets the first query of the view build, if `is_cheap` says that this adds little to its cost.
    pub fn permit_first_build(&self, is_cheap: impl FnOnce() -> bool) {
        let is_first =
            |backoff: &Backoff| backoff.failure_count == 0 && backoff.remaining_task_count > 0;
        if is_first(&self.state.lock().backoffs[Purpose::Query as usize]) && is_cheap() {
            self.has_first_build.store(true, Relaxed);
            self.state.lock().backoffs[Purpose::Query as usize].remaining_task_count = 0;
        }
    }

    /// Returns whether a build is the first since [`Self::permit_first_build`] has had an effect.
    pub fn take_first_build(&self) -> bool {
        self.has_first_build.swap(false, Relaxed)
    }

    /// Returns whether a task must not build, and counts it if so.
    pub fn skip_build(&self, purpose: Purpose) -> bool {
        let count = &mut self.state.lock().backoffs[purpose as usize].remaining_task_count;
        std::mem::replace(count, count.saturating_sub(1)) > 0
            && self.specification.partial_aggregates != PartialAggregates::Always
    }

    /// Records that the partial aggregate of `segment` would be too large, or cannot be computed.
    pub fn reject_segment(&self, segment: &Segment) {
        let rejection = Some((segment.get_row_count(), Instant::now()));
        let mut state = self.state.lock();
        let earlier = state.rejection.filter(|(_, time)| time.elapsed() < REJECTION_PERIOD);
        state.rejection = earlier.max(rejection);
    }

    /// Returns whether `segment` has a partial aggregate, or is clearly larger than the rejected ones.
    pub fn accepts_segment(&self, segment: &Segment) -> bool {
        let state = self.state.lock();
        let mut ids = state.list_partials().flat_map(|partial| partial.members.list_ids());
        state.rejection.is_none_or(|(row_count, time)| {
            segment.get_row_count() > 2 * row_count || time.elapsed() >= REJECTION_PERIOD
        }) || ids.contains(&segment.get_id())
    }

    /// Returns the partial aggregates all of whose members are among `parts`, each in the version whose
    /// label is nearest to `cut`.
    pub fn find_partials(&self, parts: &[SnapshotPart], cut: &Cut) -> Vec<MatchedPartial> {
        let parts: HashMap<_, _> = parts.iter().map(|part| (part.segment.get_id(), part)).collect();
        let match_partial = |versions: &Versions| {
            let (partial, _) =
                versions.iter().rev().min_by_key(|(partial, _)| partial.measure_distance(cut))?;
            let parts = partial.members.list_ids().map(|id| parts.get(&id).copied().cloned());
            Some(MatchedPartial { parts: parts.collect::<Option<_>>()?, partial: partial.clone() })
        };
        self.state.lock().partials.values().filter_map(match_partial).collect()
    }

    /// Adds a newly built `partial`, which replaces those with one of its members.
    pub fn insert_partial(&self, partial: Partial) {
        let mut state = self.state.lock();
        self.discard_partials(&mut state, DiscardReason::Replaced, |other| {
            other.members.overlaps_with(&partial.members)
        });
        state.partials.insert(get_key(&partial), vec![(partial, Instant::now())]);
        self.build_count.fetch_add(1, Relaxed);
        self.update_size(&state);
    }

    /// Adds the corrected `partials`, except where one has been removed or has a slightly later label.
    pub fn store_versions<'a>(&self, partials: impl IntoIterator<Item = &'a Partial>) {
        let (mut state, now) = (self.state.lock(), Instant::now());
        for partial in partials {
            let Some(versions) = state.partials.get_mut(&get_key(partial)) else { continue };
            let cut = &partial.label.cut;
            let is_near =
                |other: &Partial| other.measure_distance(cut) <= MIN_VERSION_DISTANCE_MICROSECONDS;
            if !versions.iter().any(|(other, _)| is_near(other) && other.is_newer_than(cut)) {
                versions.retain(|(other, _)| !is_near(other));
                versions.push((partial.clone(), now));
                versions.drain(..versions.len().saturating_sub(MAX_VERSION_COUNT));
            }
        }
    }

    /// Removes the versions of `partial`, which a task at `cut` has failed to correct. Returns `false`
    /// if one stays, because it has a later label and needs no replacement.
    pub fn remove_partial(&self, partial: &Partial, cut: &Cut) -> bool {
        let (mut state, key) = (self.state.lock(), get_key(partial));
        let mut versions = state.partials.remove(&key).unwrap_or_default();
        let was_stored = !versions.is_empty();
        versions.retain(|(version, _)| version.is_newer_than(cut) && !partial.needs_replacement());
        let is_removed = versions.is_empty();
        if !is_removed {
            state.partials.insert(key, versions);
        } else if was_stored && partial.needs_replacement() {
            // The next build is that replacement.
            state.excess_count = state.excess_count.max(1);
            self.count_discard(partial, DiscardReason::Replaced);
        } else if was_stored {
            self.count_discard(partial, DiscardReason::Uncorrectable);
        }
        is_removed
    }

    /// Removes old versions, and the partial aggregates of segments that no longer exist. Without
    /// `has_disk_space`, it also removes those that use the slope file.
    pub fn remove_obsolete_partials(&self, has_disk_space: bool) {
        let mut state = self.state.lock();
        for versions in state.partials.values_mut() {
            let newest_time = versions.iter().map(|(partial, _)| partial.label.cut.timestamp).max();
            versions.retain(|(partial, store_time)| {
                Some(partial.label.cut.timestamp) == newest_time
                    || store_time.elapsed() < OLD_VERSION_RETENTION_PERIOD
            });
        }
        self.discard_partials(&mut state, DiscardReason::SegmentRemoved, |partial| {
            partial.members.segments.iter().any(|(_, segment)| segment.strong_count() == 0)
        });
        self.discard_partials(&mut state, DiscardReason::Evicted, |partial| {
            !has_disk_space && partial.uses_file()
        });
        self.update_size(&state);
    }

    fn update_size(&self, state: &ViewState) {
        let versions = state.partials.values().flatten().map(|(partial, _)| partial);
        let groups = versions
            .clone()
            .flat_map(|partial| partial.list_groups().chain(partial.slope_corrections.as_deref()));
        let groups =
            groups.unique_by(|&groups| std::ptr::from_ref(groups)).map(Groups::get_byte_count);
        let slopes = state.list_partials().flat_map(|partial| &partial.slopes);
        // The labels share most of their rows.
        let count_rows =
            |label: &Label| label.known_rows.iter().map(|rows| rows.count_rows()).sum::<usize>();
        let known_row_count = versions.map(|partial| count_rows(&partial.label)).max();
        let size = groups.chain(slopes.map(|slopes| slopes.get_byte_count())).sum::<usize>()
            + state.partials.len() * ESTIMATED_PARTIAL_BYTES
            + known_row_count.unwrap_or(0) * ESTIMATED_KNOWN_ROW_BYTES;
        self.partial_byte_count.store(size, Relaxed);
    }
}

impl ViewState {
    /// Returns one version of each partial aggregate.
    fn list_partials(&self) -> impl Iterator<Item = &Partial> {
        self.partials.values().map(|versions| &versions[0].0)
    }
}

fn get_key(partial: &Partial) -> usize {
    Arc::as_ptr(&partial.members).addr()
}

#[cfg(test)]
mod tests {
    use rumordb_types::{Distribution, TableId, TableSchema};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn task_waits_for_a_slow_holder_instead_of_repeating_its_work() {
        let table = TableSchema {
            id: TableId(1),
            name: "sales".into(),
            columns: Vec::new(),
            primary_key: Vec::new(),
            distribution: Distribution::Replicated,
        };
        let view =
            View::new(ScanSpecification::new(table.into()), PartitionId(0), 0, 0, Arc::default());
        for needs_build in [false, true] {
            let guard = view.try_acquire_lock().unwrap();
            let release_lock = async {
                tokio::time::sleep(Duration::from_secs(10)).await;
                drop(guard);
            };
            let (lock, ()) = tokio::join!(view.acquire_lock(needs_build), release_lock);
            assert!(lock.is_some());
        }
    }
}
