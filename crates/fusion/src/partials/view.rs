//! The partial aggregates of one view in one partition, and the decision to build further ones.

use std::collections::HashMap;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock, Weak};
use std::time::{Duration, Instant};

use datafusion::execution::memory_pool::{GreedyMemoryPool, MemoryPool};
use itertools::Itertools;
use parking_lot::Mutex;
use roaring::RoaringBitmap;
use rumordb_kernels::Groups;
use rumordb_segment::Segment;
use rumordb_storage::SnapshotPart;
use rumordb_types::{Cut, PartitionId, SqlResult};
use tokio::sync::OwnedMutexGuard;

use super::PartialAggregates;
use super::aggregation::ViewProgram;
use super::known_rows::KnownRows;
use super::slopes::Slopes;
use crate::specification::ScanSpecification;

/// The number of tasks that scan before the next one builds doubles with each of this many failures in a row.
const MAX_BACKOFF_EXPONENT: u32 = 7;
/// The time for which a segment with too many groups prevents the build of others of its size.
const REJECTION_PERIOD: Duration = Duration::from_secs(600);
/// A partial aggregate replaces those whose labels are up to this much older. Others stay for a while, so that
/// the queries of a backlog find a label near their cuts although newer queries overtake them.
const MIN_VERSION_DISTANCE_MICROSECONDS: u64 = 250_000;
const MAX_VERSION_COUNT: usize = 4;
const OLD_VERSION_RETENTION_PERIOD: Duration = Duration::from_secs(3);
/// How long a task waits for another that makes no progress, because admission control may have paused it.
const STALL_TIMEOUT: Duration = Duration::from_millis(500);
/// The same for a build, which ends by itself. A task that stopped waiting would scan the same rows and
/// repeat the same lookups. Admission control resumes a paused build once the waiting tasks are idle.
const BUILD_STALL_TIMEOUT: Duration = Duration::from_secs(60);
const ESTIMATED_PROGRAM_BYTES: usize = 16 << 10;
const ESTIMATED_PARTIAL_BYTES: usize = 1 << 10;
const ESTIMATED_KNOWN_ROW_BYTES: usize = 160;

pub(super) struct View {
    pub specification: ScanSpecification,
    pub partition: PartitionId,
    /// Held while a task builds, or corrects many rows, so that no other repeats its work. No answer depends on it.
    work_lock: Arc<tokio::sync::Mutex<()>>,
    /// Whether the task that holds the lock builds.
    is_building: AtomicBool,
    /// The number of steps that tasks have made.
    step_count: AtomicUsize,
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
    /// By the id of the segment, with the time when each was stored, in that order.
    partials: HashMap<u64, Vec<(Partial, Instant)>>,
    usage: Usage,
    /// By [`Purpose`].
    backoffs: [Backoff; 2],
    /// By the index of a dimension, the cut of the first task that has searched for its changed keys.
    first_searches: HashMap<usize, Cut>,
    /// The row count of the largest segment that had too many groups, and the time of that attempt.
    rejection: Option<(usize, Instant)>,
}

/// When a view was used. The order is that of eviction.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Usage {
    /// When its partial aggregates last served a query.
    pub hit_time: Option<Instant>,
    /// When any task last opened it, also one of the maintenance.
    pub open_time: Instant,
}

/// The groups of the rows of `segment` without `excluded_rows`, with the dimensions at `label`.
#[derive(Clone)]
pub(super) struct Partial {
    pub segment: Weak<Segment>,
    pub excluded_rows: Option<Arc<RoaringBitmap>>,
    pub label: Arc<Label>,
    /// The groups of the build, in their order, with the shifts of the covered keys since then.
    pub base: Option<Arc<Groups>>,
    /// The signed groups of all other changes.
    pub corrections: Option<Arc<Groups>>,
    pub slopes: Option<Arc<Slopes>>,
    /// The signed slope groups of the rows that have changed since the build.
    pub slope_corrections: Option<Arc<Groups>>,
}

/// A cut, and some rows of each dimension at that cut.
pub(super) struct Label {
    pub cut: Cut,
    pub known_rows: Vec<Arc<KnownRows>>,
}

impl Label {
    pub fn has_same_cut(&self, other: &Self) -> bool {
        std::ptr::eq(self, other) || self.cut.vector == other.cut.vector
    }
}

impl Partial {
    pub fn list_groups(&self) -> impl Iterator<Item = &Groups> {
        self.base.iter().chain(&self.corrections).map(Arc::as_ref)
    }

    fn measure_distance(&self, cut: &Cut) -> u64 {
        self.label.cut.timestamp.0.abs_diff(cut.timestamp.0)
    }

    /// Returns whether the label is strictly after `cut`.
    fn is_newer_than(&self, cut: &Cut) -> bool {
        self.label.cut.vector != cut.vector && self.label.cut.vector.covers(&cut.vector)
    }
}

impl View {
    /// Returns a view without partial aggregates, whose interners may take `interner_limit` bytes.
    pub fn new(
        specification: ScanSpecification,
        partition: PartitionId,
        interner_limit: usize,
    ) -> Self {
        let state = ViewState {
            partials: HashMap::new(),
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
        Self {
            specification,
            partition,
            work_lock: Default::default(),
            is_building: AtomicBool::new(false),
            step_count: AtomicUsize::new(0),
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
            + self.interner_pool.reserved()
            + self.partial_byte_count.load(Relaxed)
    }

    /// Returns whether all recent attempts have failed, as they do once the interners are full.
    pub fn is_exhausted(&self) -> bool {
        let backoff = &self.state.lock().backoffs[Purpose::Query as usize];
        backoff.failure_count == MAX_BACKOFF_EXPONENT && backoff.remaining_task_count == 0
    }

    pub fn count_partials(&self) -> usize {
        self.state.lock().partials.len()
    }

    pub fn get_usage(&self) -> Usage {
        self.state.lock().usage
    }

    pub fn record_opening(&self) {
        self.state.lock().usage.open_time = Instant::now();
    }

    /// Waits for the turn of a task, and returns `None` if the task that has it makes no progress.
    pub async fn acquire_lock(&self) -> Option<OwnedMutexGuard<()>> {
        let mut lock = std::pin::pin!(Arc::clone(&self.work_lock).lock_owned());
        loop {
            let step_count = self.step_count.load(Relaxed);
            let was_building = self.is_building.load(Relaxed);
            let timeout = if was_building { BUILD_STALL_TIMEOUT } else { STALL_TIMEOUT };
            if let Ok(guard) = tokio::time::timeout(timeout, &mut lock).await {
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

    fn begin_turn(&self, guard: OwnedMutexGuard<()>) -> OwnedMutexGuard<()> {
        self.is_building.store(false, Relaxed);
        self.record_progress();
        guard
    }

    /// Shows the waiting tasks that the work on a segment has ended.
    pub fn record_progress(&self) {
        self.step_count.fetch_add(1, Relaxed);
    }

    /// Records a search for the changed keys of `dimension`, and returns whether it deserves an index.
    /// Those of a standby replica would take the memory of the indexes that queries use.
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

    /// Returns whether a task must not build, and counts it if so.
    pub fn skip_build(&self, purpose: Purpose) -> bool {
        let count = &mut self.state.lock().backoffs[purpose as usize].remaining_task_count;
        std::mem::replace(count, count.saturating_sub(1)) > 0
            && self.specification.partial_aggregates != PartialAggregates::Always
    }

    /// Returns whether the task that holds the lock may build partial aggregates.
    pub fn claim_build(&self, purpose: Purpose) -> bool {
        let may_build = !self.skip_build(purpose);
        self.is_building.store(may_build, Relaxed);
        self.record_progress();
        may_build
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
        state.partials.contains_key(&segment.get_id())
            || state.rejection.is_none_or(|(row_count, time)| {
                segment.get_row_count() > 2 * row_count || time.elapsed() >= REJECTION_PERIOD
            })
    }

    /// Returns those of `parts` that have a partial aggregate, with the one whose label is nearest to `cut`.
    pub fn find_partials(&self, parts: &[SnapshotPart], cut: &Cut) -> Vec<(SnapshotPart, Partial)> {
        let state = self.state.lock();
        let find_partial = |part: &SnapshotPart| {
            let versions = state.partials.get(&part.segment.get_id())?.iter().rev();
            let (partial, _) = versions.min_by_key(|(partial, _)| partial.measure_distance(cut))?;
            Some((part.clone(), partial.clone()))
        };
        parts.iter().filter_map(find_partial).collect()
    }

    /// Adds `partials` for the segments with their ids, except where one has a slightly later label.
    pub fn store_partials(&self, partials: impl IntoIterator<Item = (u64, Partial)>) {
        let (mut state, now) = (self.state.lock(), Instant::now());
        for (id, partial) in partials {
            let (versions, cut) = (state.partials.entry(id).or_default(), &partial.label.cut);
            let is_near =
                |other: &Partial| other.measure_distance(cut) <= MIN_VERSION_DISTANCE_MICROSECONDS;
            if !versions.iter().any(|(other, _)| is_near(other) && other.is_newer_than(cut)) {
                versions.retain(|(other, _)| !is_near(other));
                versions.push((partial, now));
                versions.drain(..versions.len().saturating_sub(MAX_VERSION_COUNT));
            }
        }
        self.update_size(&state);
    }

    /// Removes the partial aggregates of the segments with `ids`, which a task at `cut` has failed to
    /// correct. Those with a later label stay. Returns whether it has removed any.
    pub fn remove_partials(&self, ids: impl IntoIterator<Item = u64>, cut: &Cut) -> bool {
        let (mut state, mut has_removed) = (self.state.lock(), false);
        for id in ids {
            if let Some(versions) = state.partials.get_mut(&id) {
                has_removed |=
                    versions.extract_if(.., |(partial, _)| !partial.is_newer_than(cut)).count() > 0;
            }
        }
        state.partials.retain(|_, versions| !versions.is_empty());
        has_removed
    }

    /// Removes the partial aggregates of the segments that no longer exist, and old versions.
    pub fn remove_obsolete_partials(&self) {
        let mut state = self.state.lock();
        state.partials.retain(|_, versions| {
            let newest_time = versions.iter().map(|(partial, _)| partial.label.cut.timestamp).max();
            versions.retain(|(partial, store_time)| {
                partial.segment.strong_count() > 0
                    && (Some(partial.label.cut.timestamp) == newest_time
                        || store_time.elapsed() < OLD_VERSION_RETENTION_PERIOD)
            });
            !versions.is_empty()
        });
        self.update_size(&state);
    }

    fn update_size(&self, state: &ViewState) {
        let partials = state.partials.values().flatten().map(|(partial, _)| partial);
        let groups = partials
            .clone()
            .flat_map(|partial| partial.list_groups().chain(partial.slope_corrections.as_deref()));
        let groups =
            groups.unique_by(|&groups| std::ptr::from_ref(groups)).map(Groups::get_byte_count);
        let slopes = partials.clone().flat_map(|partial| &partial.slopes);
        let slope_sizes =
            slopes.unique_by(|slopes| Arc::as_ptr(slopes)).map(|slopes| slopes.get_byte_count());
        let labels = partials.map(|partial| &partial.label).unique_by(|label| Arc::as_ptr(label));
        let known_rows =
            labels.flat_map(|label| &label.known_rows).unique_by(|rows| Arc::as_ptr(rows));
        let size = groups.chain(slope_sizes).sum::<usize>()
            + state.partials.len() * ESTIMATED_PARTIAL_BYTES
            + known_rows.map(|rows| rows.count_rows()).sum::<usize>() * ESTIMATED_KNOWN_ROW_BYTES;
        self.partial_byte_count.store(size, Relaxed);
    }
}
