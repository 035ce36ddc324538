//! The attempts whose request and reply pass through another node, their *relay*.
//!
//! The query watches the relay in place of their nodes. If the relay fails, they are cancelled, and
//! their tasks start again without one.

use std::time::Duration;

use rumordb_types::NodeId;

use super::stage::{Attempt, Lateness};
use super::{Action, AttemptId, Scheduler, TaskId};

impl Scheduler {
    /// Reports that `attempt` was started through `relay`.
    pub fn set_relay(&mut self, attempt: AttemptId, relay: NodeId) {
        self.find_attempt(attempt).into_iter().for_each(|attempt| attempt.relay = Some(relay));
    }

    /// Reports that `attempt` is much slower than the others of its relay.
    pub fn handle_straggler(&mut self, attempt: AttemptId) {
        self.find_attempt(attempt).into_iter().for_each(|attempt| attempt.is_late = true);
    }

    /// Reports that a call to `relay` has failed.
    pub fn handle_relay_failure(&mut self, now: Duration, relay: NodeId) {
        self.liveness.suspect_node(now, relay, &mut self.actions);
        self.cancel_relayed_attempts(Some(relay));
    }

    /// Returns whether the completion of each of `attempts` would be accepted now. Only then may their
    /// merged output be used: it would otherwise repeat the rows of a task (I7).
    pub fn would_accept_all(&mut self, attempts: &[AttemptId]) -> bool {
        attempts.iter().all(|&attempt| {
            self.find_attempt(attempt).is_some()
                && !self.is_output_available(self.attempt_tasks[attempt.0 as usize])
        })
    }

    /// Iterates over the relays that have not replied since one of their attempts was overtaken.
    pub fn list_overtaken_relays(&self) -> impl Iterator<Item = NodeId> {
        self.overtaken_relays.iter().copied()
    }

    /// Returns the node of the slow attempt of `task`, if `attempt` is a hedge but no early one of a short stage.
    pub fn find_hedged_node(&self, task: TaskId, attempt: AttemptId) -> Option<NodeId> {
        let is_hedged = self.stages[task.stage].hedged_tasks.contains(&task.index);
        let (first, later) = self.get_task(task).attempts.split_first()?;
        let reason = later.iter().find(|other| other.id == attempt)?.hedge_reason;
        (is_hedged && reason != Some(Lateness::ShortStraggler)).then_some(first.node)
    }

    /// Returns the same if `attempt` is the hedge of a short stage, or runs in place of a late node.
    pub fn find_short_straggler(&self, task: TaskId, attempt: AttemptId) -> Option<NodeId> {
        let (first, later) = self.get_task(task).attempts.split_first()?;
        if first.id == attempt {
            let is_replaced = |&node: &NodeId| node != first.node && self.is_reliable(node);
            return self.find_late_replica(task).filter(is_replaced);
        }
        let reason = later.iter().find(|other| other.id == attempt)?.hedge_reason;
        matches!(reason, Some(Lateness::ShortStraggler | Lateness::ShortStalled))
            .then_some(first.node)
    }

    /// Returns whether `node` is neither suspected nor slow.
    pub fn is_reliable(&self, node: NodeId) -> bool {
        self.liveness.is_responsive(node) && !self.slow_nodes.contains(&node)
    }

    /// Cancels the attempts whose relay is `failed_relay` or suspected.
    pub(super) fn cancel_relayed_attempts(&mut self, failed_relay: Option<NodeId>) {
        let has_failed = |relay| Some(relay) == failed_relay || !self.liveness.is_responsive(relay);
        let is_lost = |attempt: &mut Attempt| attempt.relay.is_some_and(has_failed);
        let tasks = self.stages.iter_mut().flat_map(|stage| &mut stage.tasks);
        let lost_attempts = tasks.flat_map(|task| task.attempts.extract_if(.., is_lost));
        self.actions.extend(lost_attempts.map(|attempt| Action::Cancel(attempt.id)));
    }

    /// Returns whether `node` has an attempt that is not part of an unreported batch.
    pub(super) fn is_known_to_run(&self, node: NodeId) -> bool {
        let mut attempts = self.list_tasks().flat_map(|id| &self.get_task(id).attempts);
        attempts.any(|attempt| attempt.node == node && (attempt.relay.is_none() || attempt.is_late))
    }

    /// Iterates over the nodes from which the running attempts must be heard.
    pub(super) fn list_awaited_nodes(&self) -> impl Iterator<Item = NodeId> {
        self.list_tasks().flat_map(|id| &self.get_task(id).attempts).flat_map(|attempt| {
            let is_watched = attempt.relay.is_none() || attempt.is_late;
            attempt.relay.into_iter().chain(is_watched.then_some(attempt.node))
        })
    }

    fn find_attempt(&mut self, attempt: AttemptId) -> Option<&mut Attempt> {
        let id = *self.attempt_tasks.get(attempt.0 as usize)?;
        self.get_task_mut(id).attempts.iter_mut().find(|running| running.id == attempt)
    }
}
