//! A client without a token reads its own writes on all its connections, and its writes become
//! visible in the order of their acknowledgements.
//!
//! Across nodes, both promises require that the node which took a write, or its mirror, answers. So
//! the failure of one node justifies no omission. If neither answers, a read fails, unless its node
//! cannot know of the write: it was the client's first at that node, or had no mirror. Where a read
//! would fail, a write stays in order.

use std::collections::{BTreeSet, HashMap};

use itertools::Itertools;
use std::ops::Range;

use super::availability::{list_recent_faults, list_unreachable_nodes};
use super::held_commits::list_last_samples;
use super::sessions::{check_own_writes, has_omission_notice, list_read_cuts};
use super::{Limits, Report};
use crate::history::{Cut, FaultKind, HeldCommits, History, Operation};

/// The time within which a node must report a client's writes, apart from 1 ms for each node.
const ANSWER_MILLISECONDS: u64 = 250;

/// The acknowledged writes of one client, in the order of their acknowledgements.
type Writes<'a> = Vec<&'a Operation>;

/// Checks that each read of a pool reflects the writes of the pool's other connections.
pub(super) fn check_pooled_reads(history: &History, limits: Limits, report: &mut Report) {
    let writes = index_writes(history);
    let mut predecessors = HashMap::<_, Predecessors>::new();
    for (read, cut) in list_read_cuts(history) {
        let own_writes = read.client.get_tokenless_id().and_then(|id| writes.get(&id));
        let Some((writes, cut)) = own_writes.zip(cut) else {
            continue;
        };
        let predecessors = predecessors.entry(read.client).or_default();
        predecessors.add_earlier_writes(writes, read);
        let writes = predecessors.last_writes.values().filter(|write| write.client != read.client);
        check_own_writes(history, limits, read, cut, writes.copied(), report);
    }
}

/// Calls `visit` with each write of a client without a token, and with the commits that must not
/// become visible after it. A commit is passed only with the first such write of each connection of
/// a pool, because the order is transitive.
pub(super) fn visit_earlier_writes(
    history: &History,
    limits: Limits,
    mut visit: impl FnMut(&Operation, &Cut),
) {
    for writes in index_writes(history).values() {
        let mut predecessors = HashMap::<_, Predecessors>::new();
        for write in writes {
            let predecessors = predecessors.entry(write.client).or_default();
            predecessors.add_earlier_writes(writes, write);
            let ordered_writes = predecessors.last_writes.extract_if(|_, earlier_write| {
                !may_miss_write(history, limits, write, earlier_write)
                    || is_known_write(history, limits, write, earlier_write)
            });
            let mut commits = Cut::default();
            for commit in ordered_writes.filter_map(|(_, write)| write.get_commit()) {
                commits.add_commit(commit);
            }
            visit(write, &commits);
        }
    }
}

/// Returns whether `read` must fail if it cannot reflect `write`: its node knew that the client writes
/// at that of `write`, which had a mirror. One fault may have separated them since.
pub(super) fn is_known_write(
    history: &History,
    limits: Limits,
    read: &Operation,
    write: &Operation,
) -> bool {
    let faults = list_recent_faults(history, write.start_time..read.end_time, limits);
    let unreachable = list_unreachable_nodes(history, &faults, write.node);
    if !history.layout_changes.is_empty()
        || faults.len() > 1
        || (0..history.nodes.len()).all(|node| node == write.node || unreachable.contains(&node))
    {
        return false;
    }
    let index = history.operations.partition_point(|other| other.end_time < write.start_time);
    let mut earlier_writes = history.operations[..index].iter().rev().filter(|other| {
        other.client.get_tokenless_id() == write.client.get_tokenless_id()
            && other.node == write.node
            && other.get_commit().is_some()
    });
    let is_announced = |other: &&Operation| {
        list_recent_faults(history, other.start_time..other.end_time, limits).is_empty()
    };
    let Some(announced_write) = earlier_writes.find(is_announced) else { return false };
    let faults = list_recent_faults(history, announced_write.end_time..read.end_time, limits);
    let unreachable = list_unreachable_nodes(history, &faults, write.node);
    faults.len() <= 1
        && faults.iter().all(|fault| fault.kind.affects_network() || fault.kind == FaultKind::Pause)
        && (0..history.nodes.len()).any(|node| node != write.node && !unreachable.contains(&node))
}

/// Returns whether the node of `operation` may have had no answer from the node that took `write`,
/// and none from a mirror with that write.
pub(super) fn may_miss_write(
    history: &History,
    limits: Limits,
    operation: &Operation,
    write: &Operation,
) -> bool {
    if write.node == operation.node {
        return false;
    }
    let is_paused = history.faults.iter().any(|fault| {
        fault.kind == FaultKind::Pause
            && fault.nodes.contains(&operation.node)
            && overlaps_lookup(fault.start_time..fault.end_time, operation)
    });
    let faults = list_recent_faults(history, operation.start_time..operation.end_time, limits);
    let unreachable = list_unreachable_nodes(history, &faults, operation.node);
    // Without a further fault, a write has a mirror.
    let has_further_fault = || {
        let faults = list_recent_faults(history, write.start_time..operation.end_time, limits);
        faults.iter().any(|fault| {
            fault.kind.affects_network()
                || (fault.kind != FaultKind::RollingRestart && fault.nodes != [write.node])
        })
    };
    is_paused
        || (unreachable.contains(&write.node)
            && has_further_fault()
            && !are_mirrors_reachable(history, operation, write, &unreachable))
        || (has_omission_notice(history, operation, write)
            && has_missed_deadline(history, operation, write))
}

/// Returns whether the probes show `write` in the log of another node, and in that of none of the
/// `unreachable` ones. They do not show which of those copies has confirmed the write.
fn are_mirrors_reachable(
    history: &History,
    operation: &Operation,
    write: &Operation,
    unreachable: &BTreeSet<usize>,
) -> bool {
    let Some(commit) = write.get_commit() else { return false };
    let mut samples = list_last_samples(history, operation.start_time);
    samples.retain(|sample| sample.node != write.node);
    let has_copy = |sample: &HeldCommits| {
        let mut ranges = sample.log_ranges.iter();
        ranges.any(|(origin, range)| *origin == commit.origin && range.contains(&commit.sequence))
    };
    // A node that has stopped just after the write may have received it after its last sample.
    let may_have_copy = |sample: &HeldCommits| {
        has_copy(sample)
            || (sample.start_time <= write.end_time
                && write.start_time <= sample.end_time + ANSWER_MILLISECONDS)
    };
    let (lost, reachable): (Vec<_>, Vec<_>) =
        samples.into_iter().partition(|sample| unreachable.contains(&sample.node));
    reachable.into_iter().any(has_copy) && !lost.into_iter().any(may_have_copy)
}

/// Returns whether the record shows that the node of `write` was too slow for the node of
/// `operation`. A probe of one of them must have been late. And that probe, or a statement whose
/// notice names the node, must have waited for the whole deadline.
fn has_missed_deadline(history: &History, operation: &Operation, write: &Operation) -> bool {
    let stalls = (history.stalls.iter())
        .filter(|stall| [operation.node, write.node].contains(&stall.node))
        .map(|stall| stall.start_time..stall.end_time);
    let first_index = (history.operations)
        .partition_point(|other| other.end_time + ANSWER_MILLISECONDS < operation.start_time);
    let waits = std::iter::once(operation)
        .chain(&history.operations[first_index..])
        .filter(|other| other.node == operation.node && has_omission_notice(history, other, write))
        .map(|other| other.start_time..other.end_time);
    stalls.clone().any(|times| overlaps_lookup(times, operation))
        && (stalls.chain(waits)).any(|times| {
            times.end - times.start >= ANSWER_MILLISECONDS && overlaps_lookup(times, operation)
        })
}

/// Returns whether `times` overlap `operation`, or a deadline that ended at its start. A node that
/// has missed one deadline is not asked again until it responds.
fn overlaps_lookup(times: Range<u64>, operation: &Operation) -> bool {
    times.start <= operation.end_time && operation.start_time <= times.end + ANSWER_MILLISECONDS
}

fn index_writes(history: &History) -> HashMap<u32, Writes<'_>> {
    let writes = history.operations.iter().filter(|operation| operation.get_commit().is_some());
    let writes = writes.filter_map(|write| Some((write.client.get_tokenless_id()?, write)));
    writes.sorted_by_key(|(_, write)| write.end_time).into_group_map()
}

/// The writes of a client that were acknowledged before the current operation of one connection.
#[derive(Default)]
struct Predecessors<'a> {
    write_count: usize,
    /// The last write to each origin. A cut that holds it also holds the earlier ones.
    last_writes: HashMap<usize, &'a Operation>,
}

impl<'a> Predecessors<'a> {
    fn add_earlier_writes(&mut self, writes: &Writes<'a>, operation: &Operation) {
        let new_writes = writes[self.write_count..].iter();
        for &write in new_writes.take_while(|write| write.end_time < operation.start_time) {
            self.write_count += 1;
            let Some(commit) = write.get_commit() else { continue };
            let last_write = self.last_writes.entry(commit.origin).or_insert(write);
            if last_write.get_commit().is_some_and(|last| last.sequence < commit.sequence) {
                *last_write = write;
            }
        }
    }
}
