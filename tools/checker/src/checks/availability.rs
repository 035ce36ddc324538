//! Each error, timeout and broken connection needs a fault that justifies it.

use std::collections::BTreeSet;
use std::ops::Range;

use itertools::Itertools;

use super::feed::may_fail_after_swap;
use super::held_commits::{find_commit_without_copy, list_last_samples};
use super::requirements::{Requirements, collect_requirements};
use super::sessions::{Origins, contains_word};
use super::tables::UNDEFINED_TABLE;
use super::{Limits, Promise, Report, convert_to_milliseconds};
use crate::history::{
    BasketShape, ClientKind, CommitId, DATA_UNAVAILABLE, Fault, FaultKind, FeedAction, HeldCommits,
    History, LayoutAction, LayoutChange, Operation, Outcome, Partitions, Query, Request, TableStep,
    Write,
};

const ADMIN_SHUTDOWN: &str = "57P01";
const CANNOT_CONNECT_NOW: &str = "57P03";
/// The advice in the error of a client without a token whose writes are unreachable.
const TOKEN_ADVICE: &str = "SET rumordb.session_token = ''";
/// The error of DDL that follows a deferred commit, and the notice of such a commit.
const DEFERRED_DEPENDENCY_ERROR: &str = "cannot change definitions: the session depends on a write";
const DEFERRAL_NOTICE: &str = "other clients will see the write only after";
/// A node counts as a mirror for at most this long after it has had a copy.
const MIRROR_RETENTION_MILLISECONDS: u64 = 35_000;

/// The faults during an operation and shortly before it.
struct FaultContext<'a> {
    history: &'a History,
    operation: &'a Operation,
    faults: Vec<&'a Fault>,
    /// The earliest time at which an event can justify a failure.
    earliest_time: u64,
    requirements: Requirements,
    origins: &'a Origins<'a>,
}

pub(super) fn check_availability(
    history: &History,
    limits: Limits,
    origins: &Origins,
    report: &mut Report,
) {
    for exit in &history.exits {
        report.add_violation(Promise::ProcessStability, exit.time, format!("{exit:?}"));
    }
    let grace_time = convert_to_milliseconds(limits.fault_grace_time);
    let mut requirements = collect_requirements(history);
    for (index, operation) in history.operations.iter().enumerate() {
        let mut faults =
            list_recent_faults(history, operation.start_time..operation.end_time, limits);
        // By itself, a rolling restart justifies nothing at the other nodes.
        if faults.iter().all(|fault| fault.kind == FaultKind::RollingRestart) {
            faults.retain(|fault| fault.nodes.contains(&operation.node));
        }
        let context = FaultContext {
            history,
            operation,
            faults,
            earliest_time: operation.start_time.saturating_sub(grace_time),
            requirements: requirements.remove(&index).unwrap_or_default(),
            origins,
        };
        context.check_outcome(limits, report);
    }
}

/// Returns the faults during `times` and shortly before.
pub(super) fn list_recent_faults(
    history: &History,
    times: Range<u64>,
    limits: Limits,
) -> Vec<&Fault> {
    let grace_time = convert_to_milliseconds(limits.fault_grace_time);
    let is_recent = |fault: &&Fault| {
        fault.start_time <= times.end && times.start <= fault.end_time + grace_time
    };
    history.faults.iter().filter(is_recent).collect()
}

pub(super) fn list_unreachable_nodes(
    history: &History,
    faults: &[&Fault],
    own_node: usize,
) -> BTreeSet<usize> {
    let is_affected =
        |&node: &usize| faults.iter().any(|fault| is_unreachable(fault, node, own_node));
    (0..history.nodes.len()).filter(is_affected).collect()
}

fn is_unreachable(fault: &Fault, node: usize, own_node: usize) -> bool {
    match fault.kind.affects_network() {
        true => fault.separates_nodes([node, own_node]),
        false => fault.nodes.contains(&node),
    }
}

impl FaultContext<'_> {
    fn check_outcome(&self, limits: Limits, report: &mut Report) {
        let operation = self.operation;
        let promise = match operation.request {
            Request::Read { .. } => Promise::QueryAvailability,
            _ => Promise::WriteAvailability,
        };
        match &operation.outcome {
            Outcome::Disconnected if !self.has_connection_fault(FaultKind::ends_process) => {
                report.add_operation(Promise::ProcessStability, operation, "the connection broke");
            }
            Outcome::TimedOut
                if !self.has_own_fault(|kind| kind == FaultKind::Pause)
                    && !self.has_connection_fault(|kind| kind == FaultKind::PowerLoss) =>
            {
                report.add_operation(promise, operation, "no response");
            }
            Outcome::Failed { code, message } => {
                if let Some(promise) = self.judge_error(code, message, limits) {
                    report.add_operation(promise, operation, format!("{code} {message}"));
                }
            }
            _ => {}
        }
    }

    /// Returns the promise that the error violates.
    fn judge_error(&self, code: &str, message: &str, limits: Limits) -> Option<Promise> {
        if (code == ADMIN_SHUTDOWN
            && self.has_connection_fault(|kind| kind == FaultKind::RollingRestart))
            || may_fail_after_swap(self.history, self.operation, code)
            || (code == CANNOT_CONNECT_NOW && self.may_be_outside_layout())
        {
            return None;
        }
        match self.operation.request {
            Request::Connect => Some(Promise::WriteAvailability),
            Request::Backup => {
                let has_cause = self.may_lack_data()
                    || self.has_own_fault(FaultKind::ends_process)
                    || self.may_be_resuming()
                    || self.may_be_outside_layout();
                (!has_cause).then_some(Promise::Backups)
            }
            // The final reads account for every row, so none may be missing from the record.
            _ if self.operation.client.kind == ClientKind::Final && code != UNDEFINED_TABLE => {
                Some(Promise::QueryAvailability)
            }
            _ => self.judge_statement_error(code, message, limits),
        }
    }

    fn judge_statement_error(&self, code: &str, message: &str, limits: Limits) -> Option<Promise> {
        let write = self.operation.get_write();
        // Whether the statement needs a definition that may come from another node.
        let names_created_table = match write {
            Some(Write::Table { step: TableStep::Create | TableStep::Insert, .. }) => false,
            Some(Write::Table { step, .. }) => {
                step == TableStep::Drop || self.operation.client.kind == ClientKind::Token
            }
            _ => matches!(self.operation.get_queries(), [Query::Table { .. }]),
        };
        let runs_query = names_created_table
            || matches!(
                write,
                None | Some(
                    Write::Stock { .. }
                        | Write::Feed { action: FeedAction::Reload | FeedAction::Swap, .. }
                )
            );
        // A node without its disk must not answer queries. It takes writes if a peer can supply the
        // catalog. One that returns from a suspension takes all writes.
        let is_recovering = code == DATA_UNAVAILABLE
            && ((self.has_own_fault(FaultKind::affects_disk)
                && (runs_query || !self.has_reachable_peer()))
                || (runs_query && self.may_be_resuming()));
        // The failed statement is the last one that was sent.
        let start_time = self.operation.query_start_times.last();
        let times = *start_time.unwrap_or(&self.operation.start_time)..self.operation.end_time;
        let is_late = limits.is_exceeded(limits.failure_time, self.history, times)
            && !self.has_own_fault(|kind| kind == FaultKind::Pause);
        if is_recovering {
            return is_late.then_some(Promise::NamedFailures);
        }
        if names_created_table && code == UNDEFINED_TABLE {
            return None;
        }
        let has_ddl = matches!(write, Some(Write::Table { step, .. }) if step != TableStep::Insert);
        if (runs_query || has_ddl) && code == DATA_UNAVAILABLE && message.contains(TOKEN_ADVICE) {
            let has_cause = self.names_silent_writer(message)
                || (message.starts_with(DEFERRED_DEPENDENCY_ERROR)
                    && self.may_follow_deferred_write());
            return match has_cause {
                true => is_late.then_some(Promise::NamedFailures),
                false => Some(Promise::QueryAvailability),
            };
        }
        if !runs_query {
            return Some(Promise::WriteAvailability);
        }
        if code == DATA_UNAVAILABLE && !self.may_lack_data() {
            Some(Promise::QueryAvailability)
        } else {
            (code != DATA_UNAVAILABLE || is_late || !self.names_missing_data(message))
                .then_some(Promise::NamedFailures)
        }
    }

    /// Returns whether `message` names an unreachable node at which the client, which has no token, has
    /// written, and whose mirror may be unreachable too.
    fn names_silent_writer(&self, message: &str) -> bool {
        let unreachable = self.list_unreachable_nodes();
        self.requirements.writer_nodes.iter().any(|&writer| {
            unreachable.contains(&writer)
                && contains_word(message, &self.history.nodes[writer].name)
                && unreachable
                    .iter()
                    .any(|&node| node != writer && self.may_be_mirror(node, writer))
        })
    }

    /// Returns whether the client has no token, and an earlier write of it was deferred, and faults
    /// have lasted since then, with gaps of at most the grace time.
    fn may_follow_deferred_write(&self) -> bool {
        let Some(client) = self.operation.client.get_tokenless_id() else { return false };
        let grace_time = self.operation.start_time - self.earliest_time;
        let mut outage_start_time = self.operation.end_time;
        let mut earliest_end_time = self.earliest_time;
        for fault in self.history.faults.iter().sorted_by_key(|fault| fault.end_time).rev() {
            if fault.end_time >= earliest_end_time && fault.start_time < outage_start_time {
                outage_start_time = fault.start_time;
                earliest_end_time =
                    earliest_end_time.min(outage_start_time.saturating_sub(grace_time));
            }
        }
        let is_deferred = |write: &Operation| {
            write.client.get_tokenless_id() == Some(client)
                && write.end_time >= outage_start_time
                && write.start_time <= self.operation.end_time
                && write.notices.iter().any(|notice| notice.starts_with(DEFERRAL_NOTICE))
        };
        !self.faults.is_empty() && self.history.operations.iter().any(is_deferred)
    }

    /// Returns whether `node` may have the second copy of a write at `writer`. Behind a partition any
    /// node may, and a pause looks like one. If a kill is the only fault, the mirror is in the region of
    /// `writer`, or the probes show its commits there.
    fn may_be_mirror(&self, node: usize, writer: usize) -> bool {
        let History { faults, nodes, held_commits, .. } = self.history;
        let [kill] = self.faults[..] else { return true };
        let start_time = kill.start_time.saturating_sub(MIRROR_RETENTION_MILLISECONDS);
        let times = start_time..self.operation.end_time;
        let is_recent =
            |fault: &&Fault| fault.start_time <= times.end && times.start <= fault.end_time;
        let has_copy = |sample: &HeldCommits| {
            sample.node == node
                && times.contains(&sample.end_time)
                && self.has_log_of(sample, writer)
        };
        kill.kind != FaultKind::Kill
            || faults.iter().filter(is_recent).count() > 1
            || nodes[node].region == nodes[writer].region
            || held_commits.iter().any(has_copy)
    }

    /// Returns whether the log in `sample` has commits of `node`.
    fn has_log_of(&self, sample: &HeldCommits, node: usize) -> bool {
        sample.log_ranges.iter().any(|&(origin, _)| {
            self.find_write(&CommitId { origin, sequence: 0 })
                .is_some_and(|write| write.node == node)
        })
    }

    /// Returns whether a partition had no reachable replica that could obtain the client's cut.
    fn may_lack_data(&self) -> bool {
        let unreachable = self.list_unreachable_nodes();
        // Copies spread once a fault has ended, so the state just before that counts.
        let Operation { start_time, end_time, .. } = *self.operation;
        let mut times = self.faults.iter().map(|fault| fault.end_time.clamp(start_time, end_time));
        times.any(|time| {
            let samples = list_last_samples(self.history, time);
            let is_unreadable = |(&partition, replicas): (&u32, &Vec<usize>)| {
                replicas.iter().all(|&replica| {
                    unreachable.contains(&replica)
                        || self.lacks_source(replica, partition, &samples)
                })
            };
            self.list_layouts().any(|partitions| match self.operation.get_queries() {
                [Query::Baskets { shape: BasketShape::ReplicatedHeaders, .. }] => {
                    partitions.iter().all(is_unreadable)
                }
                _ => partitions.iter().any(is_unreadable),
            })
        }) || self.may_depend_on_unknown_write(&unreachable)
    }

    /// Returns whether `samples` show a commit that the operation requires, and whose rows for
    /// `partition` are neither at `replica` nor at any node that it reaches.
    fn lacks_source(&self, replica: usize, partition: u32, samples: &[&HeldCommits]) -> bool {
        let unreachable = list_unreachable_nodes(self.history, &self.faults, replica);
        let mut sources = samples.to_vec();
        sources.retain(|sample| !unreachable.contains(&sample.node));
        let mut required = self.requirements.cut.clone();
        if let Some(sample) = samples.iter().find(|sample| sample.node == self.operation.node) {
            required.join(&sample.stable_cut);
        }
        // A commit is in its node's log, also if it is newer than the sample of that log.
        let is_newer_than_sample = |commit: &CommitId| {
            self.find_write(commit).is_some_and(|write| {
                let sample = samples.iter().find(|sample| sample.node == write.node);
                !unreachable.contains(&write.node)
                    && sample.is_none_or(|sample| sample.start_time <= write.end_time)
            })
        };
        sources.iter().any(|sample| sample.node == replica)
            && (required.list_last_commits())
                .filter_map(|commit| find_commit_without_copy(&sources, partition, &commit))
                .any(|commit| !is_newer_than_sample(&commit))
    }

    /// Returns whether the client has no token, and has just written at one of the `unreachable`
    /// nodes without learning the commit id. No sample can show the copies of such a write.
    fn may_depend_on_unknown_write(&self, unreachable: &BTreeSet<usize>) -> bool {
        let outage_start = self.faults.iter().map(|fault| fault.start_time).min().unwrap_or(0);
        let grace_time = self.operation.start_time - self.earliest_time;
        // Only a mirror can have reported the write of a failed node, so it must have failed too.
        let has_unreachable_mirror = |node: usize| {
            list_last_samples(self.history, self.operation.start_time).iter().any(|sample| {
                sample.node != node
                    && unreachable.contains(&sample.node)
                    && self.has_log_of(sample, node)
            })
        };
        self.requirements.unknown_write_times.iter().any(|(&node, time)| {
            unreachable.contains(&node)
                && time + grace_time >= outage_start
                && has_unreachable_mirror(node)
        })
    }

    /// Returns the write with the id `commit`, or else the nearest recorded one of its origin.
    fn find_write(&self, commit: &CommitId) -> Option<&Operation> {
        let writes = self.origins.get(&commit.origin)?;
        let write = writes.range(commit.sequence..).next().or(writes.last_key_value());
        write.map(|(_, &write)| write)
    }

    /// Returns the layout of the operation, or those before and after a change that it overlaps.
    fn list_layouts(&self) -> impl Iterator<Item = &Partitions> {
        let changes = &self.history.layout_changes;
        let first_index = changes.partition_point(|change| self.has_ended(change));
        let last_index =
            changes.partition_point(|change| change.start_time <= self.operation.end_time);
        (first_index..=last_index).map(|index| {
            changes
                .get(index)
                .map_or(&self.history.partitions, |change| &change.previous_partitions)
        })
    }

    fn has_ended(&self, change: &LayoutChange) -> bool {
        change.end_time.is_some_and(|time| time < self.earliest_time)
    }

    /// Returns whether the node is joining or draining, or was added and has lost its disk.
    fn may_be_outside_layout(&self) -> bool {
        self.history.layout_changes.iter().any(|change| {
            let has_lost_layout =
                change.action == LayoutAction::Add && self.has_own_fault(FaultKind::affects_disk);
            change.nodes.contains(&self.operation.node)
                && !matches!(change.action, LayoutAction::Suspend | LayoutAction::Resume)
                && change.start_time <= self.operation.end_time
                && (!self.has_ended(change) || has_lost_layout)
        })
    }

    /// Returns whether the node has returned from a suspension, and may not have its replicas yet.
    fn may_be_resuming(&self) -> bool {
        self.history.layout_changes.iter().any(|change| {
            change.action == LayoutAction::Resume
                && change.nodes.contains(&self.operation.node)
                && change.start_time <= self.operation.end_time
                && !self.has_ended(change)
        })
    }

    fn has_reachable_peer(&self) -> bool {
        let unreachable = self.list_unreachable_nodes();
        let mut nodes = self.list_layouts().flat_map(|partitions| partitions.values().flatten());
        nodes.any(|node| *node != self.operation.node && !unreachable.contains(node))
    }

    fn list_unreachable_nodes(&self) -> BTreeSet<usize> {
        list_unreachable_nodes(self.history, &self.faults, self.operation.node)
    }

    fn names_missing_data(&self, message: &str) -> bool {
        ["table \"", "tables \""].iter().any(|prefix| message.contains(prefix))
            && message.contains("partition")
            && self.history.nodes.iter().any(|node| contains_word(message, &node.name))
    }

    /// Returns whether the operation's node had such a fault since the connection was opened.
    fn has_connection_fault(&self, is_matching: impl Fn(FaultKind) -> bool) -> bool {
        let Operation { node, connect_time, end_time, .. } = self.operation;
        self.history.faults.iter().any(|fault| {
            is_matching(fault.kind)
                && fault.nodes.contains(node)
                && fault.start_time <= *end_time
                && *connect_time <= fault.end_time
        })
    }

    fn has_own_fault(&self, is_matching: impl Fn(FaultKind) -> bool) -> bool {
        self.faults
            .iter()
            .any(|fault| is_matching(fault.kind) && fault.nodes.contains(&self.operation.node))
    }
}
