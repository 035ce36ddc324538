//! A model of nodes, attempts and outputs on virtual time, which drives a [`Scheduler`].

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rumordb_types::{NodeId, SqlError, SqlState};

use crate::scheduler::*;

pub const COORDINATOR: NodeId = NodeId(0);
const STEP: Duration = Duration::from_millis(10);
const TIME_LIMIT: Duration = Duration::from_secs(120);

/// The behavior of a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Condition {
    /// Work takes this many times as long as normal.
    Running { slowdown: u32 },
    /// Answers nothing, and keeps its state.
    Paused,
    /// Refuses connections, and has lost its state.
    Killed,
    /// Refuses each task after three seconds, or at the deadline.
    Lagging,
}

pub const HEALTHY: Condition = Condition::Running { slowdown: 1 };

#[derive(Clone, Debug)]
pub struct ModelStage {
    pub descriptor: StageDescriptor,
    pub location: OutputLocation,
    /// The work and the share size of each task, in milliseconds and bytes.
    pub task_sizes: Vec<u64>,
}

/// The attempts from which an output is derived, its own included.
type Lineage = BTreeSet<(TaskId, AttemptId)>;

struct ModelAttempt {
    dispatch: Dispatch,
    remaining_work: Duration,
    /// Until it has replied to the batch.
    relay: Option<NodeId>,
}

struct ModelOutput {
    /// `None` for an inline output.
    holder: Option<NodeId>,
    is_streaming: bool,
    is_readable: bool,
    lineage: Lineage,
}

pub struct Simulation {
    stages: Vec<ModelStage>,
    pub scheduler: Scheduler,
    conditions: BTreeMap<NodeId, Condition>,
    attempts: BTreeMap<AttemptId, ModelAttempt>,
    outputs: BTreeMap<AttemptId, ModelOutput>,
    probed_nodes: BTreeSet<NodeId>,
    result: Option<Lineage>,
    pub now: Duration,
    pub dispatches: Vec<Dispatch>,
    pub probe_count: usize,
    /// Whether each first attempt passes through the first node of its region.
    pub uses_relays: bool,
    /// The merged outputs that could not be used.
    pub rejected_batch_count: usize,
}

impl Simulation {
    pub fn new(stages: Vec<ModelStage>) -> Self {
        let descriptors = stages.iter().map(|stage| stage.descriptor.clone()).collect();
        Self {
            stages,
            scheduler: Scheduler::new(descriptors, COORDINATOR, []),
            conditions: BTreeMap::new(),
            attempts: BTreeMap::new(),
            outputs: BTreeMap::new(),
            probed_nodes: BTreeSet::new(),
            result: None,
            now: Duration::ZERO,
            dispatches: Vec::new(),
            probe_count: 0,
            uses_relays: false,
            rejected_batch_count: 0,
        }
    }

    /// Runs the query under `faults`, each with its time in milliseconds. If the query completes,
    /// asserts that its result derives from exactly one attempt of every task (I7).
    pub fn run_query(&mut self, faults: &[(u64, NodeId, Condition)]) -> Result<(), QueryFailure> {
        while self.result.is_none() {
            assert!(self.now < TIME_LIMIT, "the query neither completes nor fails");
            for &(time, node, condition) in faults {
                if (self.now..self.now + STEP).contains(&Duration::from_millis(time)) {
                    self.set_condition(node, condition);
                }
            }
            self.scheduler
                .poll_actions(self.now)?
                .into_iter()
                .for_each(|action| self.perform_action(action));
            self.now += STEP;
            self.answer_probes();
            self.attempts
                .keys()
                .copied()
                .collect::<Vec<_>>()
                .into_iter()
                .for_each(|id| self.advance_attempt(id));
            (0..3).for_each(|relay| self.advance_relay(NodeId(relay)));
        }
        let tasks: Vec<_> = self.result.iter().flatten().map(|(task, _)| *task).collect();
        assert_eq!(tasks, self.scheduler.list_tasks().collect::<Vec<_>>());
        Ok(())
    }

    pub fn count_retries(&self) -> usize {
        self.dispatches.iter().filter(|dispatch| dispatch.is_retry).count()
    }

    fn set_condition(&mut self, node: NodeId, condition: Condition) {
        self.conditions.insert(node, condition);
        if condition == Condition::Killed {
            let outputs = self.outputs.values_mut().filter(|output| output.holder == Some(node));
            outputs.for_each(|output| output.is_readable = false);
        }
    }

    fn get_condition(&self, node: NodeId) -> Condition {
        self.conditions.get(&node).copied().unwrap_or(HEALTHY)
    }

    fn perform_action(&mut self, action: Action) {
        match action {
            Action::Start(dispatch) => {
                let stage = &self.stages[dispatch.task.stage];
                assert!(stage.descriptor.candidates[dispatch.task.index].contains(&dispatch.node));
                for (_, input) in
                    dispatch.inputs.iter().filter(|(_, input)| self.outputs[input].is_streaming)
                {
                    let mut earlier_inputs =
                        self.dispatches.iter().flat_map(|earlier| &earlier.inputs);
                    assert!(
                        earlier_inputs.all(|(_, earlier)| earlier != input),
                        "a stream is read twice"
                    );
                }
                let remaining_work = match self.get_condition(dispatch.node) {
                    Condition::Lagging => {
                        (self.scheduler.liveness.deadline.saturating_sub(self.now))
                            .min(Duration::from_secs(3))
                    }
                    _ => Duration::from_millis(stage.task_sizes[dispatch.task.index]),
                };
                self.dispatches.push(dispatch.clone());
                let relay = NodeId(dispatch.node.0 % 3);
                let is_relayed =
                    self.uses_relays && !dispatch.is_retry && stage.descriptor.candidates.len() > 1;
                if is_relayed {
                    self.scheduler.set_relay(dispatch.attempt, relay);
                }
                let (id, relay) = (dispatch.attempt, is_relayed.then_some(relay));
                self.attempts.insert(id, ModelAttempt { dispatch, remaining_work, relay });
            }
            // Some cancellations arrive too late, and the attempt completes anyway.
            Action::Cancel(attempt) if attempt.0 % 2 == 0 => drop(self.attempts.remove(&attempt)),
            Action::Probe(node) => {
                self.probe_count += 1;
                assert!(self.probed_nodes.insert(node), "node {node} has two probes in flight");
            }
            Action::Cancel(_) | Action::Suspect(_) => {}
        }
    }

    fn answer_probes(&mut self) {
        for node in self.probed_nodes.clone() {
            let condition = self.get_condition(node);
            if condition != Condition::Paused {
                self.probed_nodes.remove(&node);
                self.scheduler.handle_probe_result(self.now, node, condition != Condition::Killed);
            }
        }
    }

    fn advance_attempt(&mut self, id: AttemptId) {
        let dispatch = self.attempts[&id].dispatch.clone();
        let condition = self.get_condition(dispatch.node);
        let inputs = || dispatch.inputs.iter().map(|(_, input)| (*input, &self.outputs[input]));
        let is_paused = |node| self.get_condition(node) == Condition::Paused;
        let step = match condition {
            Condition::Paused => return,
            Condition::Killed => return self.fail_attempt(id, AttemptFailure::Unreachable),
            Condition::Running { slowdown } => STEP / slowdown,
            Condition::Lagging => STEP,
        };
        if let Some((input, _)) = inputs().find(|(_, output)| !output.is_readable) {
            return self.fail_attempt(id, AttemptFailure::InputLost(input));
        }
        if inputs().any(|(_, output)| output.holder.is_some_and(is_paused)) {
            return;
        }
        let remaining_work = &mut self.attempts.get_mut(&id).unwrap().remaining_work;
        *remaining_work = remaining_work.saturating_sub(step);
        match (remaining_work.is_zero(), condition) {
            (false, _) => {}
            (true, Condition::Lagging) => {
                let error = SqlError::new(SqlState::DATA_UNAVAILABLE, "the replica lags");
                self.fail_attempt(id, AttemptFailure::Refused(error));
            }
            (true, _) if self.attempts[&id].relay.is_some() => {}
            (true, _) => self.complete_attempt(dispatch),
        }
    }

    /// Every 100 ms, once half of its attempts are complete, `relay` delivers those together.
    fn advance_relay(&mut self, relay: NodeId) {
        let batch = self.attempts.iter().filter(|(_, attempt)| attempt.relay == Some(relay));
        let (complete, running): (Vec<_>, Vec<_>) =
            (batch.map(|(&id, _)| id)).partition(|id| self.attempts[id].remaining_work.is_zero());
        match self.get_condition(relay) {
            Condition::Killed if complete.len() + running.len() > 0 => {
                self.attempts.retain(|_, attempt| attempt.relay != Some(relay));
                return self.scheduler.handle_relay_failure(self.now, relay);
            }
            Condition::Paused => return,
            _ if complete.len() < running.len() || !self.now.as_millis().is_multiple_of(100) => {
                return;
            }
            _ => {}
        }
        for &id in complete.iter().chain(&running) {
            self.attempts.entry(id).and_modify(|attempt| attempt.relay = None);
        }
        running.into_iter().for_each(|id| self.scheduler.handle_straggler(id));
        if !self.scheduler.would_accept_all(&complete) {
            self.rejected_batch_count += 1;
            return;
        }
        for id in complete {
            self.complete_attempt(self.attempts[&id].dispatch.clone());
            assert!(self.outputs.contains_key(&id), "a part of a merged output was rejected");
        }
    }

    fn fail_attempt(&mut self, id: AttemptId, failure: AttemptFailure) {
        self.attempts.remove(&id);
        self.scheduler.handle_failure(self.now, id, failure);
    }

    fn complete_attempt(&mut self, Dispatch { attempt, task, node, inputs, .. }: Dispatch) {
        self.attempts.remove(&attempt);
        let stage = &self.stages[task.stage];
        let input_lineages = inputs.iter().flat_map(|(_, input)| &self.outputs[input].lineage);
        let lineage: Lineage = input_lineages.copied().chain([(task, attempt)]).collect();
        let byte_counts = stage
            .descriptor
            .consumers
            .first()
            .map_or(Vec::new(), |&consumer| self.stages[consumer].task_sizes.clone());
        let is_accepted =
            self.scheduler.handle_completion(self.now, attempt, stage.location, byte_counts);
        if is_accepted && stage.descriptor.consumers.is_empty() {
            self.result = Some(lineage);
        } else if is_accepted {
            let holder = (stage.location != OutputLocation::Inline).then_some(node);
            let is_streaming = stage.location == OutputLocation::Streaming;
            self.outputs
                .insert(attempt, ModelOutput { holder, is_streaming, is_readable: true, lineage });
        }
    }
}
