//! Decides which task runs on which node: a state machine without I/O, threads or clocks.
//!
//! The caller reports events with the `handle_*` methods and performs what
//! [`Scheduler::poll_actions`] returns. Each poll compares the state with the demand: starting from
//! the last stage, a task must run if a task that must run reads it and its output is missing or on
//! a suspected node. Retry, recomputation and failover all follow from that one rule.
//!
//! Each task has at most one accepted output, and **every accepted output and running attempt was
//! started on the outputs that are accepted now**. Discarding an output therefore discards
//! everything derived from it. This gives I7 even for a fragment whose attempts differ, such as a
//! `LIMIT` without an order.

mod liveness;
mod relays;
mod stage;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use rumordb_types::{NodeId, SqlError, SqlState};
use serde::{Deserialize, Serialize};

use self::liveness::Liveness;
pub use self::stage::MIN_SHORT_STAGE_TASK_COUNT;
use self::stage::{Attempt, Lateness, MAX_REFUSAL_COUNT, Output, StageState, TaskState};
use crate::StageIndex;
use crate::executor::CUT_TIMEOUT;
use crate::sink::build_interruption_error;

/// A replica that refuses sooner has not waited for the cut.
const MIN_WAIT_TIME: Duration = Duration::from_millis(250);
/// The time after the deadline that the last retries have to complete.
const RETRY_MARGIN: Duration = Duration::from_millis(700);
/// An attempt that has run for this long on a responsive node may outlast the deadline after a refusal.
const STEADY_ATTEMPT_TIME: Duration = Duration::from_secs(4);

/// Identifies a task within its query.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TaskId {
    /// The task's stage.
    pub stage: StageIndex,
    /// The task's index within its stage.
    pub index: usize,
}

/// Identifies one run of a task, and its output, within its query.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct AttemptId(pub u32);

/// What the scheduler knows of a stage.
#[derive(Clone, Debug)]
pub struct StageDescriptor {
    /// For each task, the nodes that can run it, best first.
    pub candidates: Vec<Arc<[NodeId]>>,
    /// Whether an even number of tasks per node matters more than the order of `candidates`.
    pub is_balanced: bool,
    /// The stage whose task `i` task `i` prefers to share a node with.
    pub affinity_stage: Option<StageIndex>,
    /// The later stages that read this one. Empty for the last stage, which has one task.
    pub consumers: Vec<StageIndex>,
    /// Whether only consumer task `i % task_count` reads task `i`, instead of all.
    pub is_gathered: bool,
    /// The stages whose tasks each read the join keys of all tasks. Their rows flow to a consumer.
    pub key_readers: Vec<StageIndex>,
    /// Whether its tasks have side effects, so that each may run only once.
    pub has_sink: bool,
}

impl StageDescriptor {
    fn list_readers(&self) -> impl Iterator<Item = StageIndex> {
        self.consumers.iter().chain(&self.key_readers).copied()
    }

    fn is_gathered_by(&self, reader: StageIndex) -> bool {
        self.is_gathered && self.consumers.contains(&reader)
    }
}

/// Where the output of a completed attempt is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum OutputLocation {
    /// At the coordinator, where it cannot be lost.
    Inline,
    /// On the attempt's node, readable any number of times.
    Stored,
    /// Still being produced on the attempt's node, and readable once, by the last stage.
    Streaming,
}

/// Why an attempt has no output.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AttemptFailure {
    /// Any other attempt would fail too.
    Fatal(SqlError),
    /// The node cannot run the task, for example because its replica lacks the cut.
    Refused(SqlError),
    /// The node did not answer, or gave up the query.
    Unreachable,
    /// The output of this attempt could not be read.
    InputLost(AttemptId),
}

/// Why a query cannot finish.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum QueryFailure {
    /// A task failed with this error.
    Error(SqlError),
    /// No node can run these tasks.
    Unavailable {
        /// The tasks, in ascending order.
        tasks: Vec<TaskId>,
        /// The last error with which a node refused one of them.
        cause: Option<SqlError>,
    },
}

/// An instruction to the caller.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Action {
    /// Run a task, and report its completion or failure.
    Start(Dispatch),
    /// Stop an attempt. Its result is ignored.
    Cancel(AttemptId),
    /// Ask a node for a sign of life, which also renews the query's lease there.
    Probe(NodeId),
    /// Tell later queries to avoid a node.
    Suspect(NodeId),
}

/// An attempt to start.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Dispatch {
    /// The new attempt.
    pub attempt: AttemptId,
    /// Its task.
    pub task: TaskId,
    /// The node that runs it.
    pub node: NodeId,
    /// The accepted attempt of each task that it reads, in ascending order of tasks.
    pub inputs: Vec<(TaskId, AttemptId)>,
    /// Whether the task had an earlier attempt.
    pub is_retry: bool,
}

/// The schedule of one query. Times are durations since its start.
#[derive(Debug)]
pub struct Scheduler {
    stages: Vec<StageState>,
    liveness: Liveness,
    /// The nodes whose attempt a later one overtook. Later stages avoid them.
    slow_nodes: BTreeSet<NodeId>,
    /// Those of [`Self::avoid_nodes`], which are also in `slow_nodes`.
    avoided_nodes: BTreeSet<NodeId>,
    /// The relays that have not replied since one of their attempts was overtaken.
    overtaken_relays: BTreeSet<NodeId>,
    /// The nodes that were late in earlier executions of the stage. They get no first attempt.
    late_nodes: BTreeSet<NodeId>,
    /// The nodes, or their silent relays, that the hedge of a short stage has overtaken.
    overtaken_nodes: BTreeSet<NodeId>,
    /// Those, and the nodes whose attempt has needed such a hedge but has ended first.
    delaying_nodes: BTreeSet<NodeId>,
    /// The number of hedges that short stages and stalled tasks may still start.
    hedge_credit: usize,
    /// The task of every attempt, by attempt id.
    attempt_tasks: Vec<TaskId>,
    actions: Vec<Action>,
    failure: Option<QueryFailure>,
    has_checked_deadline: bool,
}

impl Scheduler {
    /// Returns the schedule of `stages`, in which producers precede their consumers.
    pub fn new(
        stages: Vec<StageDescriptor>,
        coordinator: NodeId,
        suspected_nodes: impl IntoIterator<Item = NodeId>,
    ) -> Self {
        let stages = stages.into_iter().map(StageState::new).collect();
        let liveness = Liveness::new(coordinator, suspected_nodes);
        let mut scheduler = Self {
            stages,
            liveness,
            slow_nodes: BTreeSet::new(),
            avoided_nodes: BTreeSet::new(),
            overtaken_relays: BTreeSet::new(),
            late_nodes: BTreeSet::new(),
            overtaken_nodes: BTreeSet::new(),
            delaying_nodes: BTreeSet::new(),
            hedge_credit: 0,
            attempt_tasks: vec![],
            actions: vec![],
            failure: None,
            has_checked_deadline: false,
        };
        let tasks: Vec<_> =
            scheduler.list_tasks().filter(|&id| scheduler.get_candidates(id).is_empty()).collect();
        if !tasks.is_empty() {
            scheduler.failure = Some(QueryFailure::Unavailable { tasks, cause: None });
        }
        scheduler
    }

    /// Makes a query that waits for unavailable data fail by `deadline`.
    pub fn set_deadline(&mut self, deadline: Duration) {
        self.liveness.deadline = deadline;
    }

    /// Reports that `duration` has passed without being added to the times of the events. It counts
    /// towards the deadline, but towards no timeout of a node.
    pub fn record_skipped_time(&mut self, duration: Duration) {
        self.liveness.deadline = self.liveness.deadline.saturating_sub(duration);
    }

    /// Gives `nodes` only the tasks that no other node can run.
    pub fn avoid_nodes(&mut self, nodes: impl IntoIterator<Item = NodeId>) {
        self.avoided_nodes.extend(nodes);
        self.slow_nodes.extend(&self.avoided_nodes);
    }

    /// Gives `nodes` only hedges, and the tasks that no other node can run.
    pub fn set_late_nodes(&mut self, nodes: BTreeSet<NodeId>) {
        self.late_nodes = nodes;
    }

    /// Returns the nodes that the hedge of a short stage has overtaken.
    pub fn get_overtaken_nodes(&self) -> &BTreeSet<NodeId> {
        &self.overtaken_nodes
    }

    /// Returns the nodes whose own task of a short stage has needed a hedge, whichever attempt has won.
    pub fn get_delaying_nodes(&self) -> &BTreeSet<NodeId> {
        &self.delaying_nodes
    }

    /// Lets short stages and stalled tasks start `hedge_count` further hedges.
    pub fn set_hedge_credit(&mut self, hedge_count: usize) {
        self.hedge_credit = hedge_count;
    }

    /// Returns the unused part of [`Self::set_hedge_credit`].
    pub fn get_hedge_credit(&self) -> usize {
        self.hedge_credit
    }

    /// Reports that `attempt` completed, and returns whether its output is accepted.
    ///
    /// `byte_counts` holds the size of each consumer task's share, or one size for all of them.
    pub fn handle_completion(
        &mut self,
        now: Duration,
        attempt: AttemptId,
        location: OutputLocation,
        byte_counts: Vec<u64>,
    ) -> bool {
        let Some((id, attempt)) = self.remove_attempt(attempt) else { return false };
        self.liveness.record_contact(now, attempt.node);
        if let Some(relay) = attempt.relay {
            self.liveness.record_contact(now, relay);
            self.overtaken_relays.remove(&relay);
        }
        if self.is_output_available(id) {
            return false;
        }
        let is_displaced = self.find_late_replica(id).is_some();
        let other_attempts = self.stages[id.stage].tasks[id.index].attempts.iter();
        // A node that is late by less than the duration of a task is never overtaken. Without a report, the
        // delay of a relayed attempt can be that of any member.
        if !is_displaced
            && attempt.get_delaying_node() == attempt.node
            && attempt.hedge_reason.is_none()
            && other_attempts
                .clone()
                .any(|other| other.hedge_reason == Some(Lateness::ShortStraggler))
        {
            self.delaying_nodes.insert(attempt.node);
        }
        let overtaken_attempts =
            other_attempts.filter(|other| other.started_at < attempt.started_at);
        let unreported_attempts = overtaken_attempts.clone().filter(|other| !other.is_late);
        self.overtaken_relays.extend(unreported_attempts.filter_map(|other| other.relay));
        if attempt.hedge_reason == Some(Lateness::ShortStraggler) {
            let nodes = overtaken_attempts.clone().map(Attempt::get_delaying_node);
            self.overtaken_nodes.extend(nodes.clone());
            // A standby that lacks the caches for another node's task is not slow at its own.
            self.delaying_nodes.extend(nodes.filter(|_| !is_displaced));
        }
        self.slow_nodes.extend(overtaken_attempts.map(|other| other.node));
        self.stages[id.stage].refund_hedge(id.index, attempt);
        self.discard_output(id);
        self.cancel_attempts(id);
        let duration = now.saturating_sub(attempt.started_at);
        self.get_task_mut(id).output = Some(Output { attempt, duration, location, byte_counts });
        true
    }

    /// Reports that `attempt` failed.
    pub fn handle_failure(&mut self, now: Duration, attempt: AttemptId, failure: AttemptFailure) {
        let Some((id, Attempt { node, started_at, relay, .. })) = self.remove_attempt(attempt)
        else {
            return;
        };
        let task = self.get_task(id);
        let may_find_memory = !task.attempts.is_empty() && !task.has_lacked_memory;
        match failure {
            AttemptFailure::Fatal(error)
                if error.state == SqlState::OUT_OF_MEMORY && may_find_memory =>
            {
                let task = self.get_task_mut(id);
                task.failed_nodes.push(node);
                task.has_lacked_memory = true;
            }
            AttemptFailure::Fatal(error) => {
                self.failure.get_or_insert(QueryFailure::Error(error));
            }
            AttemptFailure::Refused(error) => {
                // The first replica that has waited in vain waits again, beside the others.
                let can_wait_again = now >= started_at + CUT_TIMEOUT / 2
                    && !self.stages[id.stage].descriptor.has_sink
                    && now + CUT_TIMEOUT <= self.liveness.deadline;
                let task = self.get_task_mut(id);
                if now >= started_at + MIN_WAIT_TIME && error.state == SqlState::DATA_UNAVAILABLE {
                    task.wait_error = Some(error.clone());
                }
                if std::mem::replace(&mut task.was_refused, true) || !can_wait_again {
                    task.refusals.push((node, error));
                }
            }
            AttemptFailure::Unreachable => {
                self.get_task_mut(id).record_lost_call(now, node);
                // The fault may be that of the relay, or of its link.
                if relay.is_none() {
                    self.liveness.suspect_node(now, node, &mut self.actions);
                }
            }
            AttemptFailure::InputLost(input) => {
                // Either end of the link may be at fault, so both become less preferred.
                self.get_task_mut(id).failed_nodes.push(node);
                self.discard_lost_outputs(input);
            }
        }
        self.discard_consumed_streams(id);
    }

    /// Reports that the last stage lost `input` after it had completed, while it streamed its result.
    pub fn handle_interrupted_result(&mut self, now: Duration, input: AttemptId) {
        let task = self.get_task_mut(TaskId { stage: self.stages.len() - 1, index: 0 });
        if let Some(Output { attempt, .. }) = task.output.take() {
            task.attempts.push(attempt);
            self.handle_failure(now, attempt.id, AttemptFailure::InputLost(input));
        }
    }

    /// Reports the result of [`Action::Probe`].
    pub fn handle_probe_result(&mut self, now: Duration, node: NodeId, has_answered: bool) {
        self.liveness.record_probe_result(now, node, has_answered, &mut self.actions);
    }

    /// Returns what to do at time `now`. Call it after events, and every few tens of milliseconds.
    ///
    /// Once the last stage has completed, only the probes that renew leases remain.
    pub fn poll_actions(&mut self, now: Duration) -> Result<Vec<Action>, QueryFailure> {
        if let Some(failure) = &self.failure {
            return Err(failure.clone());
        }
        self.liveness.expire_probes(now, &mut self.actions);
        self.cancel_relayed_attempts(None);
        let mut watched_nodes = Vec::new();
        let demand = self.compute_demand(&mut watched_nodes);
        let mut running_counts = self.count_running_attempts();
        for (stage, must_run) in demand.iter().enumerate() {
            let has_inputs = self.find_tasks_with_inputs(stage);
            let typical_attempt = self.stages[stage].find_typical_attempt();
            // The task of a late node chooses last, so that it displaces no other task from its caches.
            let is_displaced =
                |&index: &usize| self.find_late_replica(TaskId { stage, index }).is_some();
            let (displaced, others): (Vec<_>, Vec<_>) = (0..must_run.len()).partition(is_displaced);
            for index in others.into_iter().chain(displaced) {
                let id = TaskId { stage, index };
                if !must_run[index] {
                    self.cancel_attempts(id);
                } else if self.stages[stage].descriptor.has_sink && self.get_task(id).has_started {
                    self.check_sink_task(now, id)?;
                } else if has_inputs[index] {
                    let lateness = typical_attempt.and_then(|typical| {
                        self.stages[stage].find_lateness(now, index, typical, self.hedge_credit > 0)
                    });
                    // A replica that an earlier query has suspected may be the only one with warm caches.
                    if lateness.is_some() {
                        let nodes = self.get_candidates(id).iter().take(MAX_REFUSAL_COUNT);
                        watched_nodes
                            .extend(nodes.filter(|&&node| !self.liveness.is_responsive(node)));
                    }
                    self.start_attempts(now, id, lateness, &mut running_counts);
                    if typical_attempt.is_none() {
                        self.hedge_on_skipped_node(
                            now,
                            id,
                            &mut running_counts,
                            &mut watched_nodes,
                        );
                    }
                }
            }
        }
        self.check_availability(now, &demand, &mut watched_nodes)?;
        self.check_deadline(now, &demand)?;
        watched_nodes.extend(self.list_awaited_nodes());
        self.liveness.send_probes(now, watched_nodes, &mut self.actions);
        Ok(std::mem::take(&mut self.actions))
    }

    /// Returns, for each task, whether it must run. Adds the nodes whose outputs are being read to
    /// `watched_nodes`.
    fn compute_demand(&self, watched_nodes: &mut Vec<NodeId>) -> Vec<Vec<bool>> {
        let mut must_run = vec![Vec::new(); self.stages.len()];
        let mut is_reading = vec![Vec::<bool>::new(); self.stages.len()];
        for (stage, state) in self.stages.iter().enumerate().rev() {
            let consumers = &state.descriptor.consumers;
            let has_reader = consumers.is_empty()
                || consumers.iter().any(|&consumer| is_reading[consumer].contains(&true));
            for (index, task) in state.tasks.iter().enumerate() {
                let is_read_by = |&consumer: &StageIndex| {
                    let readers: &[bool] = &is_reading[consumer];
                    readers[index % readers.len()]
                };
                let is_read =
                    match state.descriptor.is_gathered && state.descriptor.key_readers.is_empty() {
                        true => consumers.is_empty() || consumers.iter().any(is_read_by),
                        false => has_reader,
                    };
                let is_missing = is_read && !self.is_output_available(TaskId { stage, index });
                must_run[stage].push(is_missing);
                is_reading[stage].push(is_missing || (is_read && task.is_streaming()));
                watched_nodes.extend(task.get_holder().filter(|_| is_read));
            }
        }
        must_run
    }

    /// Returns, for each task of `stage`, whether all outputs that it reads are available.
    fn find_tasks_with_inputs(&self, stage: StageIndex) -> Vec<bool> {
        let task_count = self.stages[stage].tasks.len();
        let mut has_inputs = vec![true; task_count];
        for (producer, state) in self.list_producer_stages(stage) {
            for index in 0..state.tasks.len() {
                if self.is_output_available(TaskId { stage: producer, index }) {
                    continue;
                }
                if !state.descriptor.is_gathered_by(stage) {
                    return vec![false; task_count];
                }
                has_inputs[index % task_count] = false;
            }
        }
        has_inputs
    }

    /// Fails the query if the only attempt of the sink task `id` has failed, or its node is given up.
    fn check_sink_task(&mut self, now: Duration, id: TaskId) -> Result<(), QueryFailure> {
        let task = self.get_task(id);
        if task.attempts.iter().any(|attempt| !self.liveness.is_unavailable(now, attempt.node)) {
            return Ok(());
        }
        let error = build_interruption_error(task.refusals.last().map(|(_, error)| error));
        Err(self.failure.insert(QueryFailure::Error(error)).clone())
    }

    /// Starts the attempts that task `id` lacks on responsive nodes.
    fn start_attempts(
        &mut self,
        now: Duration,
        id: TaskId,
        lateness: Option<Lateness>,
        running_counts: &mut BTreeMap<NodeId, usize>,
    ) {
        let task = self.get_task(id);
        let live_count = task
            .attempts
            .iter()
            .filter(|attempt| self.liveness.is_responsive(attempt.node))
            .count();
        // A refusal can take seconds, so the remaining replicas are then tried at once.
        let required_count = match task.was_refused {
            true => MAX_REFUSAL_COUNT.saturating_sub(task.refusals.len()),
            false => 1,
        };
        for _ in live_count..required_count {
            if let Some(node) = self.choose_node(id, running_counts, |_| true) {
                self.start_attempt(now, id, node, None, running_counts);
            }
        }
        let is_stalled = lateness.is_some_and(Lateness::is_stalled);
        let max_count = if is_stalled { MAX_REFUSAL_COUNT - 1 } else { required_count };
        if lateness.is_some() && (required_count..=max_count).contains(&live_count) {
            // By the time that one relay reports a straggler, the members of the others have most
            // likely finished, although their relays still wait for stragglers of their own.
            let is_late = self.get_task(id).attempts.iter().any(|attempt| attempt.is_late);
            let is_idle = |node| {
                (is_stalled || !self.slow_nodes.contains(&node))
                    && !self.avoided_nodes.contains(&node)
                    && (!running_counts.contains_key(&node)
                        || (is_late && !self.is_known_to_run(node)))
            };
            if let Some(node) = self.choose_node(id, running_counts, is_idle) {
                self.stages[id.stage].hedged_tasks.insert(id.index);
                self.hedge_credit -= usize::from(lateness.is_some_and(Lateness::uses_credit));
                self.start_attempt(now, id, node, lateness, running_counts);
            }
        }
    }

    /// Probes the suspected node whose task `id` another node runs beside its own, and hedges the task there
    /// once it answers. A slow coordinator suspects healthy nodes, and then completes no task to compare with.
    fn hedge_on_skipped_node(
        &mut self,
        now: Duration,
        id: TaskId,
        running_counts: &mut BTreeMap<NodeId, usize>,
        watched_nodes: &mut Vec<NodeId>,
    ) {
        let node = self.stages[id.stage].find_skipped_node(now, id.index, running_counts);
        let is_allowed = |node: &_| self.hedge_credit > 0 && !self.slow_nodes.contains(node);
        let Some(node) = node.filter(is_allowed) else { return };
        if !self.liveness.is_responsive(node) {
            watched_nodes.push(node);
        } else if !running_counts.contains_key(&node) {
            self.stages[id.stage].hedged_tasks.insert(id.index);
            self.hedge_credit -= 1;
            self.start_attempt(now, id, node, Some(Lateness::Stalled), running_counts);
        }
    }

    fn choose_node(
        &self,
        id: TaskId,
        running_counts: &BTreeMap<NodeId, usize>,
        is_allowed: impl Fn(NodeId) -> bool,
    ) -> Option<NodeId> {
        let stage = &self.stages[id.stage];
        let affinity_node = stage.descriptor.affinity_stage.and_then(|producer| {
            Some(self.stages[producer].tasks.get(id.index)?.output.as_ref()?.attempt.node)
        });
        let is_allowed = |node| self.liveness.is_responsive(node) && is_allowed(node);
        let is_fast = |node| is_allowed(node) && !self.slow_nodes.contains(&node);
        let has_started = self.get_task(id).has_started;
        let is_preferred =
            |node| is_fast(node) && (has_started || !self.late_nodes.contains(&node));
        stage
            .choose_node(id.index, affinity_node, running_counts, is_preferred)
            .or_else(|| stage.choose_node(id.index, affinity_node, running_counts, is_fast))
            .or_else(|| stage.choose_node(id.index, affinity_node, running_counts, is_allowed))
    }

    fn start_attempt(
        &mut self,
        now: Duration,
        task: TaskId,
        node: NodeId,
        hedge_reason: Option<Lateness>,
        running_counts: &mut BTreeMap<NodeId, usize>,
    ) {
        let attempt = AttemptId(self.attempt_tasks.len() as u32);
        let (mut inputs, mut input_size) = (Vec::new(), 0u64);
        for input in self.list_inputs(task) {
            let output = self.get_task(input).output.as_ref().expect("the inputs are available");
            inputs.push((input, output.attempt.id));
            input_size = input_size.saturating_add(output.get_byte_count(task.index));
        }
        let is_retry = self.get_task(task).has_started;
        if !is_retry {
            let best_node = self.get_candidates(task).first().copied();
            self.get_task_mut(task).skipped_node =
                best_node.filter(|&node| !self.liveness.is_responsive(node));
        }
        let state = Attempt {
            id: attempt,
            node,
            started_at: now,
            input_size,
            relay: None,
            is_late: false,
            hedge_reason,
        };
        self.stages[task.stage].add_attempt(task.index, state);
        self.attempt_tasks.push(task);
        self.liveness.add_participant(now, node);
        if is_retry && !running_counts.contains_key(&node) {
            self.liveness.postpone_probe(now, node);
        }
        *running_counts.entry(node).or_default() += 1;
        self.actions.push(Action::Start(Dispatch { attempt, task, node, inputs, is_retry }));
    }

    /// Fails the query if a task that must run has only nodes that are given up. Adds the nodes of
    /// the tasks that still wait for one to `watched_nodes`.
    fn check_availability(
        &mut self,
        now: Duration,
        demand: &[Vec<bool>],
        watched_nodes: &mut Vec<NodeId>,
    ) -> Result<(), QueryFailure> {
        let list_nodes = |id: TaskId| self.stages[id.stage].list_usable_nodes(id.index);
        let is_blocked = |&id: &TaskId| {
            demand[id.stage][id.index]
                && !list_nodes(id).any(|node| self.liveness.is_responsive(node))
        };
        let tasks: Vec<_> = self.list_tasks().filter(is_blocked).collect();
        watched_nodes.extend(tasks.iter().flat_map(|&id| list_nodes(id)));
        let is_given_up =
            |&&id: &&TaskId| list_nodes(id).all(|node| self.liveness.is_unavailable(now, node));
        let Some(&failed_task) = tasks.iter().find(is_given_up) else { return Ok(()) };
        let cause = self.get_task(failed_task).refusals.last().map(|(_, error)| error.clone());
        Err(self.failure.insert(QueryFailure::Unavailable { tasks, cause }).clone())
    }

    /// Fails the query just after its deadline if a replica has waited in vain for a task, and no other is
    /// steadily running it. Retries over a failing link would otherwise delay the error by their timeouts.
    fn check_deadline(&mut self, now: Duration, demand: &[Vec<bool>]) -> Result<(), QueryFailure> {
        if now < self.liveness.deadline.saturating_add(RETRY_MARGIN)
            || std::mem::replace(&mut self.has_checked_deadline, true)
        {
            return Ok(());
        }
        let time = now.saturating_sub(STEADY_ATTEMPT_TIME);
        let is_steady = |attempt: &Attempt| {
            attempt.started_at <= time && self.liveness.is_responsive_since(time, attempt.node)
        };
        let is_overdue = |&id: &TaskId| {
            let task = self.get_task(id);
            demand[id.stage][id.index]
                && task.wait_error.is_some()
                && !task.attempts.iter().any(is_steady)
        };
        let tasks: Vec<_> = self.list_tasks().filter(is_overdue).collect();
        let Some(&first_task) = tasks.first() else { return Ok(()) };
        let cause = self.get_task(first_task).wait_error.clone();
        Err(self.failure.insert(QueryFailure::Unavailable { tasks, cause }).clone())
    }

    /// Discards the output of `attempt` and the others that its node holds for the same stage.
    fn discard_lost_outputs(&mut self, attempt: AttemptId) {
        let Some(&id) = self.attempt_tasks.get(attempt.0 as usize) else { return };
        let output = self.get_task(id).output.as_ref();
        let Some(output) = output.filter(|output| output.attempt.id == attempt) else { return };
        let node = output.attempt.node;
        for index in 0..self.stages[id.stage].tasks.len() {
            let id = TaskId { index, ..id };
            if self.get_task(id).get_holder() == Some(node) {
                self.get_task_mut(id).failed_nodes.push(node);
                self.discard_output(id);
            }
        }
    }

    /// Discards the accepted output of task `id`, and everything derived from it.
    fn discard_output(&mut self, id: TaskId) {
        if self.get_task_mut(id).output.take().is_none() {
            return;
        }
        let descriptor = &self.stages[id.stage].descriptor;
        let list_tasks = |stage: StageIndex| {
            let task_count = self.stages[stage].tasks.len();
            let first_index = id.index % task_count;
            let indices = if descriptor.is_gathered_by(stage) {
                first_index..first_index + 1
            } else {
                0..task_count
            };
            indices.map(move |index| TaskId { stage, index })
        };
        for consumer in Vec::from_iter(descriptor.list_readers().flat_map(list_tasks)) {
            if self.cancel_attempts(consumer) {
                self.discard_consumed_streams(consumer);
            }
            self.discard_output(consumer);
        }
    }

    /// Discards the streaming inputs of task `id`, which an ended attempt may have partly read.
    fn discard_consumed_streams(&mut self, id: TaskId) {
        if self.stages[id.stage].descriptor.consumers.is_empty() {
            for input in self.list_inputs(id).collect::<Vec<_>>() {
                if self.get_task(input).is_streaming() {
                    self.discard_output(input);
                }
            }
        }
    }

    /// Cancels the running attempts of task `id`, and returns whether it had any.
    fn cancel_attempts(&mut self, id: TaskId) -> bool {
        let attempts = std::mem::take(&mut self.get_task_mut(id).attempts);
        self.actions.extend(attempts.iter().map(|attempt| Action::Cancel(attempt.id)));
        !attempts.is_empty()
    }

    fn remove_attempt(&mut self, attempt: AttemptId) -> Option<(TaskId, Attempt)> {
        let id = *self.attempt_tasks.get(attempt.0 as usize)?;
        let attempts = &mut self.get_task_mut(id).attempts;
        let position = attempts.iter().position(|running| running.id == attempt)?;
        Some((id, attempts.remove(position)))
    }

    fn is_output_available(&self, id: TaskId) -> bool {
        let task = self.get_task(id);
        task.output.is_some()
            && task.get_holder().is_none_or(|node| self.liveness.is_responsive(node))
    }

    fn count_running_attempts(&self) -> BTreeMap<NodeId, usize> {
        let mut counts = BTreeMap::new();
        for attempt in self.list_tasks().flat_map(|id| &self.get_task(id).attempts) {
            *counts.entry(attempt.node).or_default() += 1;
        }
        counts
    }

    fn list_inputs(&self, id: TaskId) -> impl Iterator<Item = TaskId> {
        let task_count = self.stages[id.stage].tasks.len();
        self.list_producer_stages(id.stage).flat_map(move |(stage, state)| {
            let (start, step) = if state.descriptor.is_gathered_by(id.stage) {
                (id.index, task_count)
            } else {
                (0, 1)
            };
            (start..state.tasks.len()).step_by(step).map(move |index| TaskId { stage, index })
        })
    }

    fn list_producer_stages(
        &self,
        consumer: StageIndex,
    ) -> impl Iterator<Item = (StageIndex, &StageState)> {
        let stages = self.stages.iter().enumerate();
        stages.filter(move |(_, state)| {
            state.descriptor.list_readers().any(|reader| reader == consumer)
        })
    }

    fn list_tasks(&self) -> impl Iterator<Item = TaskId> {
        self.stages.iter().enumerate().flat_map(|(stage, state)| {
            (0..state.tasks.len()).map(move |index| TaskId { stage, index })
        })
    }

    /// Returns the node that would run task `id` if it had not been late in earlier executions.
    fn find_late_replica(&self, id: TaskId) -> Option<NodeId> {
        self.get_candidates(id).first().copied().filter(|node| self.late_nodes.contains(node))
    }

    fn get_candidates(&self, id: TaskId) -> &[NodeId] {
        &self.stages[id.stage].descriptor.candidates[id.index]
    }

    fn get_task(&self, id: TaskId) -> &TaskState {
        &self.stages[id.stage].tasks[id.index]
    }

    fn get_task_mut(&mut self, id: TaskId) -> &mut TaskState {
        &mut self.stages[id.stage].tasks[id.index]
    }
}
