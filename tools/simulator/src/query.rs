//! Runs a query with the production scheduler, on the replicas and the network of the simulation.
//!
//! A query has three stages: a scan of each partition, a shuffle, and the coordinator's gather. The
//! scans wait for the cut and read snapshots as in production. The operators and the exchange are a
//! model, in which each attempt of a scan routes its values differently. So a result that mixes two
//! attempts of a task (I7) has missing or duplicate values.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use rand::RngExt;
use rand::seq::{IndexedRandom, SliceRandom};
use rumordb_execution::scheduler::{
    Action, AttemptFailure, AttemptId, Dispatch, OutputLocation, QueryFailure, Scheduler,
    StageDescriptor, TaskId,
};
use rumordb_replication::ReadPlan;
use rumordb_replication::protocol::{Request, RequestId};
use rumordb_storage::SnapshotPart;
use rumordb_types::{Cut, Layout, NodeId, PartitionId, SqlResult, SqlState, TableSchema};

use crate::cluster::{Cluster, ConnectionState};

/// The interval at which [`Query::advance_tick`] must be called.
pub const TICK_INTERVAL: Duration = Duration::from_millis(25);
/// A query that runs for longer fails the simulation.
const TIME_LIMIT: Duration = Duration::from_secs(60);
const CUT_TIMEOUT: Duration = Duration::from_secs(3);
const SCAN_STAGE: usize = 0;
const LAST_STAGE: usize = 2;

/// Returns the values that a scan emits for one part of a snapshot.
pub type PartReader = fn(&SnapshotPart) -> SqlResult<Vec<i64>>;
/// A node and its boot count.
type ProcessId = (NodeId, u32);

pub struct Query {
    pub cut: Cut,
    /// The time for which the coordinator has run, without its pauses.
    pub elapsed_time: Duration,
    pub retry_count: u64,
    layout: Arc<Layout>,
    coordinator: ProcessId,
    table: (Arc<TableSchema>, PartReader),
    shuffle_task_count: usize,
    /// By stage.
    locations: [OutputLocation; 3],
    scheduler: Scheduler,
    attempts: BTreeMap<AttemptId, Attempt>,
    /// The outputs that the scheduler has accepted, each with the process that holds it.
    outputs: BTreeMap<AttemptId, (ProcessId, Output)>,
    probes: BTreeSet<ProcessId>,
}

pub enum QueryOutcome {
    Values(Vec<i64>),
    /// The partitions that the error names. There are none if only a later stage has failed.
    Unavailable(Vec<PartitionId>),
    CoordinatorStopped,
}

struct Attempt {
    dispatch: Dispatch,
    process: ProcessId,
    state: AttemptState,
}

enum AttemptState {
    Dispatched,
    WaitingForCut(RequestId),
    Working { remaining_tick_count: u32 },
    Ended(Result<Output, AttemptFailure>),
}

#[derive(Default)]
struct Output {
    values: Vec<i64>,
    /// The attempts from which the values derive.
    lineage: BTreeSet<(TaskId, AttemptId)>,
}

impl Query {
    /// Starts a scan of `table` with `plan` at `node`, which must be running.
    pub fn start(
        cluster: &mut Cluster,
        node: NodeId,
        plan: &ReadPlan,
        table: (Arc<TableSchema>, PartReader),
    ) -> Self {
        use OutputLocation::{Inline, Stored, Streaming};
        let mut nodes = cluster.list_nodes();
        let random = &mut cluster.random;
        nodes.shuffle(random);
        let shuffle_task_count = random.random_range(2..=4);
        let scan_location = *[Inline, Stored, Stored].choose(random).unwrap();
        let shuffle_location = *[Inline, Stored, Streaming].choose(random).unwrap();
        let stage_candidates: [Vec<Arc<[NodeId]>>; 3] = [
            plan.replicas.iter().map(|replicas| replicas[..].into()).collect(),
            vec![nodes.into(); shuffle_task_count],
            vec![[node].into()],
        ];
        let describe_stage = |(stage, candidates)| StageDescriptor {
            key_readers: Vec::new(),
            has_sink: false,
            candidates,
            is_balanced: true,
            affinity_stage: None,
            consumers: Vec::from_iter((stage < LAST_STAGE).then_some(stage + 1)),
            is_gathered: stage != SCAN_STAGE,
        };
        let stages = stage_candidates.into_iter().enumerate().map(describe_stage).collect();
        let down_nodes = cluster.get_process(node).unwrap().down_nodes.clone();
        Self {
            cut: plan.cut.clone(),
            elapsed_time: Duration::ZERO,
            retry_count: 0,
            layout: plan.layout.clone(),
            coordinator: get_process_id(cluster, node),
            table,
            shuffle_task_count,
            locations: [scan_location, shuffle_location, Inline],
            scheduler: Scheduler::new(stages, node, down_nodes),
            attempts: BTreeMap::new(),
            outputs: BTreeMap::new(),
            probes: BTreeSet::new(),
        }
    }

    /// Advances all calls by one tick, and returns the outcome once there is one.
    pub fn advance_tick(&mut self, cluster: &mut Cluster) -> Option<QueryOutcome> {
        let node = self.coordinator.0;
        if !is_running(cluster, self.coordinator) {
            return Some(QueryOutcome::CoordinatorStopped);
        } else if cluster.is_paused(node) {
            return None;
        }
        self.elapsed_time += TICK_INTERVAL;
        assert!(self.elapsed_time < TIME_LIMIT, "a query does not end: {:?}", self.scheduler);
        self.probes.retain(|&target| {
            let state = cluster.poll_connection(node, target);
            if state != ConnectionState::Stalled {
                let has_answered = state == ConnectionState::Open;
                self.scheduler.handle_probe_result(self.elapsed_time, target.0, has_answered);
            }
            state == ConnectionState::Stalled
        });
        for attempt in std::mem::take(&mut self.attempts).into_values() {
            if let Some(result) = self.advance_attempt(cluster, attempt) {
                let tasks: BTreeSet<_> = result.lineage.iter().map(|(task, _)| task).collect();
                let task_count = self.layout.partitions.len() + self.shuffle_task_count + 1;
                assert!(
                    [tasks.len(), result.lineage.len()] == [task_count; 2],
                    "expected one attempt of each task in the result: {:?}",
                    result.lineage
                );
                return Some(QueryOutcome::Values(result.values));
            }
        }
        match self.scheduler.poll_actions(self.elapsed_time) {
            Ok(actions) => {
                actions.into_iter().for_each(|action| self.perform_action(cluster, action));
                None
            }
            Err(QueryFailure::Unavailable { tasks, .. }) => {
                let scans = tasks.iter().filter(|task| task.stage == SCAN_STAGE);
                Some(QueryOutcome::Unavailable(
                    scans.map(|task| self.layout.partitions[task.index].id).collect(),
                ))
            }
            Err(failure) => panic!("a query failed with {failure:?}"),
        }
    }

    fn perform_action(&mut self, cluster: &mut Cluster, action: Action) {
        match action {
            Action::Start(dispatch) => {
                self.retry_count += u64::from(dispatch.is_retry);
                let (process, state) =
                    (get_process_id(cluster, dispatch.node), AttemptState::Dispatched);
                self.attempts.insert(dispatch.attempt, Attempt { dispatch, process, state });
            }
            // Other cancellations arrive too late, and the attempt reports its result anyway.
            Action::Cancel(attempt) if cluster.random.random() => {
                _ = self.attempts.remove(&attempt)
            }
            Action::Probe(node) => _ = self.probes.insert(get_process_id(cluster, node)),
            _ => {}
        }
    }

    /// Returns the result of the query if `attempt` completes it.
    fn advance_attempt(&mut self, cluster: &mut Cluster, mut attempt: Attempt) -> Option<Output> {
        let (id, stage) = (attempt.dispatch.attempt, attempt.dispatch.task.stage);
        let result =
            match (cluster.poll_connection(self.coordinator.0, attempt.process), attempt.state) {
                (ConnectionState::Failed, _) => Err(AttemptFailure::Unreachable),
                (ConnectionState::Open, AttemptState::Ended(result)) => result,
                (connection, state) => {
                    let can_run = is_running(cluster, attempt.process)
                        && !cluster.is_paused(attempt.process.0);
                    let has_request = connection == ConnectionState::Open
                        || !matches!(state, AttemptState::Dispatched);
                    attempt.state = match can_run && has_request {
                        true => self.run_task(cluster, &attempt.dispatch, state),
                        false => state,
                    };
                    self.attempts.insert(id, attempt);
                    return None;
                }
            };
        let (now, location) = (self.elapsed_time, self.locations[stage]);
        match result {
            Ok(output) if self.scheduler.handle_completion(now, id, location, vec![1]) => {
                if stage == LAST_STAGE {
                    return Some(output);
                }
                let is_inline = location == OutputLocation::Inline;
                self.outputs.insert(
                    id,
                    (if is_inline { self.coordinator } else { attempt.process }, output),
                );
            }
            Ok(_) => {}
            Err(failure) => self.scheduler.handle_failure(now, id, failure),
        }
        None
    }

    /// Returns the state of an attempt after one tick on its node.
    fn run_task(
        &self,
        cluster: &mut Cluster,
        dispatch: &Dispatch,
        state: AttemptState,
    ) -> AttemptState {
        let first_partition = self.layout.partitions[0].id;
        let (node, partition) =
            (dispatch.node, PartitionId(first_partition.0 + dispatch.task.index as u32));
        let is_scan = dispatch.task.stage == SCAN_STAGE;
        match state {
            AttemptState::Dispatched => {
                let process = cluster.get_process(node).unwrap();
                if !is_scan
                    || (process.protocol.get_view().is_ready()
                        && process.storage.get_vector(partition).covers(&self.cut.vector))
                {
                    return start_work(cluster, node);
                }
                let (vector, timeout) = (self.cut.vector.clone(), CUT_TIMEOUT);
                let decision_timeout = rumordb_replication::ReadDeadline::TIMEOUT;
                let request =
                    Request::CatchUpToCut { partition, vector, timeout, decision_timeout };
                AttemptState::WaitingForCut(cluster.send_request(node, request))
            }
            AttemptState::WaitingForCut(request) => match cluster.responses.remove(&request) {
                Some((Ok(_), _)) => start_work(cluster, node),
                Some((Err(error), _)) => AttemptState::Ended(Err(AttemptFailure::Refused(error))),
                None => state,
            },
            AttemptState::Working { remaining_tick_count: count @ 1.. } => {
                AttemptState::Working { remaining_tick_count: count - 1 }
            }
            AttemptState::Working { .. } => {
                let result = match is_scan {
                    true => Some(self.scan_partition(cluster, node, partition)),
                    false => self.fetch_inputs(cluster, dispatch),
                };
                let Some(mut result) = result else { return state };
                if let Ok(output) = &mut result {
                    output.lineage.insert((dispatch.task, dispatch.attempt));
                }
                AttemptState::Ended(result)
            }
            AttemptState::Ended(_) => state,
        }
    }

    fn scan_partition(
        &self,
        cluster: &Cluster,
        node: NodeId,
        partition: PartitionId,
    ) -> Result<Output, AttemptFailure> {
        let ((schema, read_part), storage) =
            (&self.table, &cluster.get_process(node).unwrap().storage);
        let snapshot = storage.read_snapshot(partition, schema, &self.cut.vector);
        match snapshot.and_then(|snapshot| {
            snapshot.parts.iter().map(read_part).collect::<SqlResult<Vec<_>>>()
        }) {
            Ok(parts) => Ok(Output { values: parts.concat(), ..Output::default() }),
            Err(error) => {
                let is_damaged = cluster.nodes[usize::from(node.0)].is_damaged;
                let is_expected =
                    matches!(error.state, SqlState::DATA_CORRUPTED | SqlState::DATA_UNAVAILABLE);
                assert!(is_damaged && is_expected, "a scan at node {node} failed: {error}");
                Err(AttemptFailure::Refused(error))
            }
        }
    }

    /// Returns the task's share of its inputs, or `None` while a connection to a holder is stalled.
    fn fetch_inputs(
        &self,
        cluster: &mut Cluster,
        dispatch: &Dispatch,
    ) -> Option<Result<Output, AttemptFailure>> {
        let (mut output, mut is_stalled) = (Output::default(), false);
        for (_, input) in &dispatch.inputs {
            match cluster.poll_connection(dispatch.node, self.outputs[input].0) {
                ConnectionState::Failed => return Some(Err(AttemptFailure::InputLost(*input))),
                state => is_stalled |= state == ConnectionState::Stalled,
            }
        }
        if is_stalled {
            return None;
        }
        let share_count =
            if dispatch.task.stage == LAST_STAGE { 1 } else { self.shuffle_task_count };
        for (_, input) in &dispatch.inputs {
            let Output { values, lineage } = &self.outputs[input].1;
            let first_index = (dispatch.task.index + input.0 as usize) % share_count;
            output.values.extend(values.iter().skip(first_index).step_by(share_count));
            output.lineage.extend(lineage);
        }
        Some(Ok(output))
    }
}

/// Runs `cluster` until `next_tick_time` and advances that, or until `end` and returns false.
pub fn run_until_tick(cluster: &mut Cluster, end: Duration, next_tick_time: &mut Duration) -> bool {
    cluster.run_for(end.min(*next_tick_time).saturating_sub(cluster.now));
    let is_due = cluster.now >= *next_tick_time;
    if is_due {
        *next_tick_time = cluster.now + TICK_INTERVAL;
    }
    is_due
}

fn get_process_id(cluster: &Cluster, node: NodeId) -> ProcessId {
    (node, cluster.nodes[usize::from(node.0)].boot_count)
}

fn is_running(cluster: &Cluster, process: ProcessId) -> bool {
    cluster.get_process(process.0).is_some() && get_process_id(cluster, process.0) == process
}

/// A task works for up to 100 ms, and ten times as long on a node with a slow disk.
fn start_work(cluster: &mut Cluster, node: NodeId) -> AttemptState {
    let slowdown = if cluster.get_node(node).disk_delay.is_zero() { 1 } else { 10 };
    AttemptState::Working { remaining_tick_count: slowdown * cluster.random.random_range(0..4) }
}
