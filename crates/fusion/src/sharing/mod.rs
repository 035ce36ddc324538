//! Lets the replicas of a partition share its scan, so that a query does not wait for a slow machine.
//!
//! The three nodes of a replica set each scan one of the set's three partitions, and report their
//! speed to each other (`progress`). A task that would finish clearly later than the others
//! (`balance`) gives them some of its rows. Replicas have different segments, so the rows are named
//! by a range of values (`split`): for example, the task keeps the sales until August, and a *subtask*
//! on another replica aggregates the later ones at the same cut.
//!
//! The task emits the partial aggregates of its subtasks with its own. If a subtask fails or is late,
//! the task runs it on its own node too, and takes the first result.

mod balance;
mod progress;
mod split;

use std::collections::HashMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::Arc;
use std::time::{Duration, Instant};

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use futures::future::{BoxFuture, FutureExt};
use itertools::Itertools;
use parking_lot::Mutex;
use rumordb_execution::TaskEnvironment;
use rumordb_types::{NodeId, PartitionId, SqlResult};

use self::balance::{Load, Shares, balance_loads};
pub use self::progress::start_scan_sharing;
use self::progress::{ProgressReport, ProgressReports, ScanId, send_report};
use self::split::MovableVectors;
use crate::physical::FusedScanExec;
use crate::resources::spawn_task;
use crate::scan::{SegmentScan, ValueRange};
use crate::specification::{Reduction, ScanSpecification};

/// A smaller scan ends sooner than a subtask could.
const MIN_SHARED_ROW_COUNT: usize = 1 << 20;
/// A segment is small if it has less than this part of the rows, as a divisor.
const SMALL_SEGMENT_DIVISOR: usize = 8;
/// The time for which a task measures its speed first. It reports again whenever its age has tripled.
const FIRST_REPORT_DELAY: Duration = Duration::from_millis(25);
const DECISION_INTERVAL: Duration = Duration::from_millis(10);
const MAX_SUBTASK_COUNT: usize = 6;
/// A subtask is late after one and a half times its expected duration, and this margin.
const SUBTASK_MARGIN: Duration = Duration::from_millis(30);

/// When a task gives rows to other replicas.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SharingPolicy {
    /// If it then finishes clearly sooner.
    Adaptive,
    /// Whenever that is valid, so that tests of small tables use subtasks.
    Always,
}

/// The sharing of one task.
pub(crate) struct ScanSharing {
    specification: ScanSpecification,
    schema: SchemaRef,
    environment: Arc<TaskEnvironment>,
    reports: Arc<ProgressReports>,
    policy: SharingPolicy,
    scan_id: ScanId,
    partition: PartitionId,
    /// Workers claim vectors under this lock, so a range never takes a row that one of them scans.
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// The claims in the segments of all segment groups, or none if the task is not shared. These are copies,
    /// so that the lookup tables of a finished segment group are released.
    scans: Vec<SegmentScan>,
    own_range: Option<ValueRange>,
    start_time: Option<Instant>,
    claimed_row_count: usize,
    remaining_row_count: usize,
    /// These two are times since `start_time`.
    report_time: Option<Duration>,
    decision_time: Duration,
    /// The rows that the node of each other partition's task has got.
    given_row_counts: HashMap<PartitionId, usize>,
    subtasks: Vec<BoxFuture<'static, SqlResult<Vec<RecordBatch>>>>,
}

impl ScanSharing {
    /// Returns `None` unless the task emits few partial aggregates, which are cheap to send.
    pub fn new(
        specification: &ScanSpecification,
        schema: SchemaRef,
        environment: &Arc<TaskEnvironment>,
    ) -> Option<Self> {
        let reports = environment.get_executor().get_node_state::<ProgressReports>();
        let (policy, partition) = (*reports.policy.get()?, environment.get_partition()?);
        let is_valid = matches!(specification.reduction, Reduction::Aggregates(_))
            && specification.value_range.is_none();
        let hasher = BuildHasherDefault::<DefaultHasher>::default();
        (is_valid && (environment.has_combiner() || policy == SharingPolicy::Always)).then(|| {
            Self {
                scan_id: (environment.get_query_id(), hasher.hash_one(specification.to_string())),
                specification: specification.clone(),
                schema,
                environment: Arc::clone(environment),
                reports,
                policy,
                partition,
                state: Mutex::default(),
            }
        })
    }

    /// Starts to share `scans`, which are all segments of the task and have no claimed vector.
    pub fn register_scans<'a>(&self, scans: impl Iterator<Item = &'a Arc<SegmentScan>> + Clone) {
        let row_count = scans.clone().map(|scan| scan.count_rows()).sum();
        if self.policy == SharingPolicy::Always || row_count >= MIN_SHARED_ROW_COUNT {
            let mut state = self.state.lock();
            state.scans = scans.map(|scan| scan.copy_without_state()).collect();
            state.remaining_row_count = row_count;
        }
    }

    /// Orders the segments of a `segment_group` that no worker has started. `has_sent_keys` says that their
    /// lookups were not cached. A subtask would repeat them, so no further rows are given away then.
    pub fn share_segment_group(&self, segment_group: &mut [Arc<SegmentScan>], has_sent_keys: bool) {
        let mut state = self.state.lock();
        if has_sent_keys && self.policy != SharingPolicy::Always {
            state.scans.clear();
        } else if !state.scans.is_empty() {
            // Only values above all claimed ones can move, and small segments have the latest rows.
            let row_count: usize = segment_group.iter().map(|scan| scan.count_rows()).sum();
            segment_group
                .sort_by_cached_key(|scan| scan.count_rows() < row_count / SMALL_SEGMENT_DIVISOR);
        }
    }

    /// Returns the rows that the task has kept, unless those are all.
    pub fn get_own_range(&self) -> Option<ValueRange> {
        self.state.lock().own_range
    }

    /// Claims vectors of `scan`, and returns them with the range of the rows to read from them.
    pub fn claim_vectors<'a>(&self, scan: &'a SegmentScan) -> (&'a [usize], Option<ValueRange>) {
        let state = &mut *self.state.lock();
        let (vector_indices, own_range) = (scan.claim_vectors(), state.own_range);
        let is_copy = |copy: &&SegmentScan| Arc::ptr_eq(&copy.segment, &scan.segment);
        let Some(copy) = state.scans.iter().find(is_copy) else {
            return (vector_indices, own_range);
        };
        copy.claim_vectors();
        let age = state.start_time.get_or_insert_with(Instant::now).elapsed();
        if age >= state.report_time.map_or(FIRST_REPORT_DELAY, |time| time * 3) {
            self.report_progress(state, age);
        }
        let is_due = state.report_time.is_some() && age >= state.decision_time + DECISION_INTERVAL;
        if (is_due || self.policy == SharingPolicy::Always)
            && state.subtasks.len() < MAX_SUBTASK_COUNT
        {
            state.decision_time = age;
            self.start_subtasks(state, age);
        }
        let row_count = scan.count_rows_of(&scan.select_vectors(vector_indices, own_range));
        state.claimed_row_count += row_count;
        state.remaining_row_count = state.remaining_row_count.saturating_sub(row_count);
        (vector_indices, own_range)
    }

    /// Returns the output of a subtask that no other worker awaits. Call it once all vectors are claimed.
    pub async fn await_subtask(&self) -> SqlResult<Option<Vec<RecordBatch>>> {
        let subtask = {
            let state = &mut *self.state.lock();
            state.scans.clear();
            if let (Some(start_time), None) = (state.start_time, state.report_time) {
                self.report_progress(state, start_time.elapsed());
            }
            state.subtasks.pop()
        };
        futures::future::OptionFuture::from(subtask).await.transpose()
    }

    fn report_progress(&self, state: &mut State, age: Duration) {
        state.report_time = Some(age);
        let (scan, partition) = (self.scan_id, self.partition);
        let report = ProgressReport {
            scan,
            partition,
            node: self.get_node(),
            load: state.measure_load(age),
        };
        send_report(self.environment.get_executor(), self.get_replicas(), &report);
    }

    fn start_subtasks(&self, state: &mut State, age: Duration) -> Option<()> {
        let (peers, shares) = self.choose_shares(state, age)?;
        // Searching the vectors again soon would cost more than it could gain.
        state.decision_time = age + (age / 2).max(2 * DECISION_INTERVAL);
        let mut vectors = MovableVectors::find_vectors(&state.scans, state.own_range)?;
        let total_count = shares.row_counts.iter().sum::<usize>().max(1);
        let movable_count = vectors.count_rows().min(total_count);
        for ((node, partition), row_count) in peers.into_iter().zip(shares.row_counts) {
            let row_count = row_count * movable_count / total_count;
            if node != self.get_node()
                && (row_count >= MIN_SHARED_ROW_COUNT / 4 || self.policy == SharingPolicy::Always)
                && let Some(range) = vectors.split_range(row_count)
            {
                state.own_range = Some(vectors.own_range);
                state.remaining_row_count = state.remaining_row_count.saturating_sub(row_count);
                *state.given_row_counts.entry(partition).or_default() += row_count;
                state.subtasks.push(self.start_subtask(node, range, shares.duration));
            }
        }
        Some(())
    }

    /// Returns the other tasks of the replica set, and their shares in the remaining rows.
    fn choose_shares(
        &self,
        state: &State,
        age: Duration,
    ) -> Option<(Vec<(NodeId, PartitionId)>, Shares)> {
        if self.policy == SharingPolicy::Always {
            let peers =
                self.get_replicas().iter().map(|&node| (node, self.partition)).collect_vec();
            let row_counts = vec![state.remaining_row_count / 4; peers.len()];
            return Some((peers, Shares { row_counts, duration: Duration::ZERO }));
        }
        let mut reports = self.reports.list_reports(self.scan_id);
        reports.retain(|report| {
            report.partition != self.partition && self.get_replicas().contains(&report.node)
        });
        let add_given_rows = |&ProgressReport { partition, load, .. }: &ProgressReport| {
            let given_count = state.given_row_counts.get(&partition).copied().unwrap_or(0);
            Load { row_count: load.row_count + given_count as f64, ..load }
        };
        let loads = reports.iter().map(add_given_rows).collect_vec();
        let peers = reports.iter().map(|report| (report.node, report.partition)).collect();
        Some((peers, balance_loads(state.measure_load(age), &loads)?))
    }

    /// The subtask starts at once on `node`, and on this node only while the result is being awaited.
    fn start_subtask(
        &self,
        node: NodeId,
        range: ValueRange,
        expected_duration: Duration,
    ) -> BoxFuture<'static, SqlResult<Vec<RecordBatch>>> {
        let specification =
            ScanSpecification { value_range: Some(range), ..self.specification.clone() };
        let worker_count = self.environment.get_executor().get_thread_count();
        let plan = FusedScanExec::new(specification.into(), self.schema.clone(), worker_count);
        let plan = Arc::new(plan);
        let run_on = |node, hedged_node| {
            let (environment, plan) = (Arc::clone(&self.environment), Arc::clone(&plan));
            async move { environment.run_subtask(node, hedged_node, plan).await }
        };
        let remote = spawn_task(run_on(node, None)).boxed();
        let (retry, hedge) = (run_on(self.get_node(), None), run_on(self.get_node(), Some(node)));
        let deadline = tokio::time::sleep(expected_duration * 3 / 2 + SUBTASK_MARGIN);
        Box::pin(async move {
            tokio::select! {
                biased;
                result = remote => if result.is_ok() { result } else { retry.await },
                result = deadline.then(|()| hedge) => result,
            }
        })
    }

    fn get_node(&self) -> NodeId {
        self.environment.get_executor().get_network().get_node_id()
    }

    fn get_replicas(&self) -> &[NodeId] {
        self.environment.get_read_plan().get_replicas(self.partition)
    }
}

impl State {
    fn measure_load(&self, age: Duration) -> Load {
        Load {
            row_count: self.remaining_row_count as f64,
            rows_per_second: self.claimed_row_count as f64 / age.as_secs_f64(),
        }
    }
}
