//! The tasks of one stage: the choice of a node, and the detection of stragglers.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rumordb_types::{NodeId, SqlError, SqlState};

use super::{AttemptId, OutputLocation, StageDescriptor};

/// The number of nodes that may refuse a task. It equals the replica count.
pub(super) const MAX_REFUSAL_COUNT: usize = 3;
/// The number of lost connections and outputs after which a task is given up.
const MAX_FAILURE_COUNT: usize = 12;
/// A query of this age gives up a node whose link keeps failing, after that many attempts of one task.
const FLAPPING_TIMEOUT: Duration = Duration::from_secs(8);
const MAX_FAILURE_COUNT_PER_NODE: usize = 3;
/// A straggler has run this many times its expected duration...
const STRAGGLER_RATIO: f64 = 1.5;
/// ...and at least this much longer.
const STRAGGLER_MARGIN: Duration = Duration::from_millis(300);
/// The ratio in a stage that is kept in one region, where a hedge sends its rows between regions.
const REGIONAL_STRAGGLER_RATIO: f64 = 3.0;
/// A task that its relay reports as late is hedged at once, if it reads fewer bytes from exchanges.
const MAX_PROMPT_HEDGE_INPUT_SIZE: u64 = 1 << 20;
/// A stage is short if it has this many tasks, reads no exchange, and its median task ends within
/// [`STRAGGLER_MARGIN`].
pub const MIN_SHORT_STAGE_TASK_COUNT: usize = 9;
/// A straggler of a short stage has run twice the median duration, and at least this much longer. That
/// exceeds the grace period of a relay, whose report tells a slow member from a slow relay.
const SHORT_STAGE_MARGIN: Duration = Duration::from_millis(60);
/// A task is stalled once each of its attempts has run this many times the limit of a straggler.
const STALL_RATIO: f64 = 4.0;

/// The reason for a further attempt of a running task.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Lateness {
    /// It is a straggler of a short stage. The attempt costs little, so it does not wait for an idle node.
    ShortStraggler,
    Straggler,
    /// Neither the completed hedges of other tasks nor an earlier one of this task prevent the attempt.
    Stalled,
    /// It is stalled in a short stage, so the attempt does not wait for an idle node either.
    ShortStalled,
}

impl Lateness {
    /// Returns whether the hedge counts against the limit for all queries of the coordinator.
    pub fn uses_credit(self) -> bool {
        self != Self::Straggler
    }

    pub fn is_stalled(self) -> bool {
        matches!(self, Self::Stalled | Self::ShortStalled)
    }
}

#[derive(Debug)]
pub(super) struct StageState {
    pub descriptor: StageDescriptor,
    pub tasks: Vec<TaskState>,
    /// The tasks that have had an attempt because another was slow.
    pub hedged_tasks: BTreeSet<usize>,
    /// The number of tasks whose latest attempt is on each node.
    assigned_counts: BTreeMap<NodeId, usize>,
}

#[derive(Debug, Default)]
pub(super) struct TaskState {
    pub attempts: Vec<Attempt>,
    pub output: Option<Output>,
    pub has_started: bool,
    pub was_refused: bool,
    /// The last error of a replica that has waited for the cut in vain.
    pub wait_error: Option<SqlError>,
    /// Whether an attempt has run out of memory. A second one fails the query.
    pub has_lacked_memory: bool,
    /// The nodes that cannot run the task.
    pub refusals: Vec<(NodeId, SqlError)>,
    /// One entry for each attempt or output that was lost. These nodes are tried last.
    pub failed_nodes: Vec<NodeId>,
    /// The best candidate, if it was suspected at the first attempt and has had none since.
    pub skipped_node: Option<NodeId>,
    assigned_node: Option<NodeId>,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Attempt {
    pub id: AttemptId,
    pub node: NodeId,
    pub started_at: Duration,
    /// The bytes that it reads from exchanges.
    pub input_size: u64,
    pub relay: Option<NodeId>,
    /// Whether its relay has stopped waiting for it.
    pub is_late: bool,
    /// Why it started beside an earlier attempt, if that was slow.
    pub hedge_reason: Option<Lateness>,
}

#[derive(Debug)]
pub(super) struct Output {
    pub attempt: Attempt,
    pub duration: Duration,
    pub location: OutputLocation,
    pub byte_counts: Vec<u64>,
}

/// The median of a stage's attempts.
#[derive(Clone, Copy)]
pub(super) struct TypicalAttempt {
    duration: Duration,
    input_size: u64,
}

impl StageState {
    pub fn new(descriptor: StageDescriptor) -> Self {
        let tasks = descriptor.candidates.iter().map(|_| TaskState::default()).collect();
        Self { descriptor, tasks, hedged_tasks: BTreeSet::new(), assigned_counts: BTreeMap::new() }
    }

    /// Returns the best allowed node for another attempt of task `index`.
    ///
    /// A first attempt ignores `running_counts`, so that a partition is always scanned by the node
    /// that has it in its page cache.
    pub fn choose_node(
        &self,
        index: usize,
        affinity_node: Option<NodeId>,
        running_counts: &BTreeMap<NodeId, usize>,
        is_allowed: impl Fn(NodeId) -> bool,
    ) -> Option<NodeId> {
        let task = &self.tasks[index];
        let get_count = |counts: &BTreeMap<_, usize>, node| counts.get(&node).map_or(0, |n| *n);
        let nodes = self.list_usable_nodes(index).filter(|&node| {
            is_allowed(node) && task.attempts.iter().all(|attempt| attempt.node != node)
        });
        nodes.min_by_key(|&node| {
            let failure_count = task.failed_nodes.iter().filter(|&&failed| failed == node).count();
            let running_count = if task.has_started { get_count(running_counts, node) } else { 0 };
            let other_task_count = match self.descriptor.is_balanced {
                true => get_count(&self.assigned_counts, node),
                false => 0,
            };
            let other_task_count =
                other_task_count.saturating_sub(usize::from(task.assigned_node == Some(node)));
            (failure_count, running_count, other_task_count, Some(node) != affinity_node)
        })
    }

    /// Iterates over the candidates of task `index` that its failures so far do not rule out.
    pub fn list_usable_nodes(&self, index: usize) -> impl Iterator<Item = NodeId> {
        let task = &self.tasks[index];
        let is_exhausted = task.refusals.len() >= MAX_REFUSAL_COUNT
            || task.failed_nodes.len() >= MAX_FAILURE_COUNT;
        self.descriptor.candidates[index].iter().copied().filter(move |&node| {
            !is_exhausted && task.refusals.iter().all(|(refusing_node, _)| *refusing_node != node)
        })
    }

    pub fn add_attempt(&mut self, index: usize, attempt: Attempt) {
        let task = &mut self.tasks[index];
        task.attempts.push(attempt);
        task.has_started = true;
        task.skipped_node.take_if(|node| *node == attempt.node);
        if let Some(previous_node) = task.assigned_node.replace(attempt.node) {
            *self.assigned_counts.entry(previous_node).or_default() -= 1;
        }
        *self.assigned_counts.entry(attempt.node).or_default() += 1;
    }

    /// Returns the hedge of task `index` to the budget if `completed` is the earlier attempt. Tasks
    /// that are briefly delayed by a slow node then leave the budget to that node's own task.
    pub fn refund_hedge(&mut self, index: usize, completed: Attempt) {
        if self.tasks[index].attempts.iter().any(|other| other.started_at > completed.started_at) {
            self.hedged_tasks.remove(&index);
        }
    }

    /// Returns the median attempt, once half of the tasks have completed and some have not.
    pub fn find_typical_attempt(&self) -> Option<TypicalAttempt> {
        let outputs = self.tasks.iter().filter_map(|task| task.output.as_ref());
        let (mut durations, mut input_sizes): (Vec<_>, Vec<_>) =
            outputs.map(|output| (output.duration, output.attempt.input_size)).unzip();
        let rank = (self.tasks.len() - 1) / 2;
        (rank + 1..self.tasks.len()).contains(&durations.len()).then(|| TypicalAttempt {
            duration: *durations.select_nth_unstable(rank).1,
            input_size: *input_sizes.select_nth_unstable(rank).1,
        })
    }

    /// Returns why task `index` deserves a further attempt for being slow, if it does. `has_credit` says that
    /// the node may start a hedge that [`Lateness::uses_credit`].
    ///
    /// The comparison is with its peers and in proportion to its input, so neither a uniformly busy
    /// cluster nor a hot key causes hedging. A task that has lost an attempt is behind its peers already,
    /// on a replica with cold caches, so it does not wait. The budget bounds the extra load in any case.
    pub fn find_lateness(
        &self,
        now: Duration,
        index: usize,
        typical: TypicalAttempt,
        has_credit: bool,
    ) -> Option<Lateness> {
        let task = &self.tasks[index];
        let attempt = task.attempts.last()?;
        let age = now.saturating_sub(attempt.started_at);
        let size_ratio = (attempt.input_size as f64 / typical.input_size.max(1) as f64).max(1.0);
        let expected_seconds = typical.duration.as_secs_f64() * size_ratio;
        let ratio =
            if self.descriptor.is_balanced { STRAGGLER_RATIO } else { REGIONAL_STRAGGLER_RATIO };
        let limit_seconds =
            (expected_seconds * ratio).max(expected_seconds + STRAGGLER_MARGIN.as_secs_f64());
        let has_small_input =
            size_ratio < STRAGGLER_RATIO && attempt.input_size < MAX_PROMPT_HEDGE_INPUT_SIZE;
        // A fifth of the tasks covers the batch of one relay.
        let hedge_budget = (self.tasks.len() / if attempt.relay.is_some() { 5 } else { 10 }).max(2);
        let is_short = attempt.input_size == 0 && self.is_short(typical);
        if task.attempts.len() == 1 && self.hedged_tasks.len() < hedge_budget {
            let short_limit = typical.duration + typical.duration.max(SHORT_STAGE_MARGIN);
            if has_credit && is_short && (attempt.is_late || age > short_limit) {
                return Some(Lateness::ShortStraggler);
            }
            if !task.failed_nodes.is_empty()
                || (attempt.is_late && self.descriptor.is_balanced && has_small_input)
                || age.as_secs_f64() > limit_seconds
            {
                return Some(Lateness::Straggler);
            }
        }
        let count_running_hedges =
            || self.tasks.iter().filter(|task| task.attempts.len() > 1).count();
        (has_credit
            && age.as_secs_f64() > limit_seconds * STALL_RATIO
            && (task.attempts.len() > 1 || count_running_hedges() < hedge_budget))
            .then_some(if is_short { Lateness::ShortStalled } else { Lateness::Stalled })
    }

    /// Returns the [`TaskState::skipped_node`] of task `index`, if its only attempt has run for
    /// [`STRAGGLER_MARGIN`] on a node that has further attempts.
    pub fn find_skipped_node(
        &self,
        now: Duration,
        index: usize,
        running_counts: &BTreeMap<NodeId, usize>,
    ) -> Option<NodeId> {
        let task = &self.tasks[index];
        let [attempt] = &task.attempts[..] else { return None };
        let shares_node = running_counts.get(&attempt.node).is_some_and(|&count| count > 1);
        task.skipped_node.filter(|_| shares_node && now > attempt.started_at + STRAGGLER_MARGIN)
    }

    fn is_short(&self, typical: TypicalAttempt) -> bool {
        self.descriptor.is_gathered
            && self.tasks.len() >= MIN_SHORT_STAGE_TASK_COUNT
            && typical.duration < STRAGGLER_MARGIN
    }
}

impl Attempt {
    /// Returns the relay if that has not reported on the attempt, and else the attempt's node.
    pub fn get_delaying_node(&self) -> NodeId {
        self.relay.filter(|_| !self.is_late).unwrap_or(self.node)
    }
}

impl TaskState {
    /// Records that the call of an attempt on `node` has failed at time `now` of the query.
    pub fn record_lost_call(&mut self, now: Duration, node: NodeId) {
        self.failed_nodes.push(node);
        let failure_count = self.failed_nodes.iter().filter(|&&failed| failed == node).count();
        if failure_count >= MAX_FAILURE_COUNT_PER_NODE && now >= FLAPPING_TIMEOUT {
            let message = format!("the connection to a replica has failed {failure_count} times");
            self.refusals.push((node, SqlError::new(SqlState::DATA_UNAVAILABLE, message)));
        }
    }

    /// Returns the node that the accepted output would be lost with.
    pub fn get_holder(&self) -> Option<NodeId> {
        let output = self.output.as_ref()?;
        (output.location != OutputLocation::Inline).then_some(output.attempt.node)
    }

    pub fn is_streaming(&self) -> bool {
        self.output.as_ref().is_some_and(|output| output.location == OutputLocation::Streaming)
    }
}

impl Output {
    /// Returns the size of the share of consumer task `index`.
    pub fn get_byte_count(&self, index: usize) -> u64 {
        self.byte_counts.get(index).or(self.byte_counts.first()).map_or(0, |count| *count)
    }
}
