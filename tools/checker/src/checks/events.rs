//! An answer holds exactly the events of its cut that are not below the bound of an expiry in it.

use std::collections::{BTreeMap, HashMap};

use itertools::Itertools;
use serde_json::Value;

use super::{Observation, Promise, Report, Visibility, describe_operation, list_observations};
use crate::history::{
    ClientKind, Cut, EventAction, Fault, FaultKind, History, Operation, Query, Row, Write,
};
use crate::schema::{RETENTION_SECONDS, parse_cell};

/// Exceeds the time from a backup to the read of the restored cluster.
const MAX_RESTORE_AGE_SECONDS: u64 = 30 * 86_400;
/// An update this long before its row is due is known to all nodes that its node reaches.
const REFRESH_MARGIN_MILLISECONDS: u64 = 3000;
/// A node may count as down for this long after a fault.
const FAULT_MARGIN_MILLISECONDS: u64 = 15_000;

/// The insert of an event, and its optional second write.
type EventWrites<'a> = [(EventAction, &'a Operation)];

pub(super) fn check_events(history: &History, report: &mut Report) {
    let mut events = BTreeMap::<_, Vec<_>>::new();
    for operation in &history.operations {
        if let Some(Write::Event { id, action }) = operation.get_write() {
            events.entry(id).or_default().push((action, operation));
        }
    }
    // For each event with two writes, the first cut at which each session has seen its removal.
    let mut removal_cuts = HashMap::<u32, HashMap<_, &Cut>>::new();
    for observation in list_observations(history) {
        let Query::Events { ids } = observation.query else { continue };
        let (read, mut bound) = (observation.read, find_bound(history, &observation));
        let unix_seconds = (history.start_unix_milliseconds + read.end_time).div_ceil(1000);
        if bound + RETENTION_SECONDS as f64 > unix_seconds as f64 {
            report.add_operation(Promise::Expiry, read, format!("the bound {bound} is too recent"));
        }
        // A restored cluster has its own expiries, so only the events of the future are compared.
        let is_restored = read.client.kind == ClientKind::Backup;
        if is_restored {
            bound = (unix_seconds + MAX_RESTORE_AGE_SECONDS) as f64;
        }
        let rows = observation.answer.rows.iter();
        let mut times = rows.map(|row| (parse_cell(row, 0), parse_cell(row, 1))).into_group_map();
        for (&id, writes) in events.range(ids.clone()) {
            let time = times.get_mut(&Some(id)).and_then(Vec::pop).flatten();
            let time = time.filter(|&time| !is_restored || time as f64 >= bound);
            let is_earlier = |cut: &&Cut| {
                observation.is_final() || observation.cut.find_missing_commit(cut).is_none()
            };
            let has_returned = time.is_some()
                && removal_cuts.get(&id).is_some_and(|cuts| cuts.values().any(is_earlier));
            if has_returned || !is_possible(history, &observation, writes, bound, time) {
                let writes = writes.iter().map(|(_, write)| describe_operation(write)).join(" ");
                let verb = if has_returned { "has returned with" } else { "has" };
                let problem =
                    format!("event {id} {verb} the time {time:?} at the bound {bound}: {writes}");
                report.add_operation(Promise::Expiry, read, problem);
                times.clear();
                break;
            }
            if let (None, [(_, insert), _]) = (time, &writes[..])
                && observation.get_visibility(insert) == Visibility::Required
                && !is_restored
            {
                let cuts = removal_cuts.entry(id).or_default();
                cuts.entry(read.get_session()).or_insert(observation.cut);
            }
        }
        if let Some((id, _)) = times.iter().find(|(_, times)| !times.is_empty()) {
            let problem = format!("event {id:?} is repeated or was never written");
            report.add_operation(Promise::Expiry, read, problem);
        }
    }
}

/// Returns whether a row of `system.conflicts` is a write that has missed its event at a silent node.
/// `history` must have a write of that kind and key whose row count is 0 or unknown.
pub(super) fn is_skipped_event_write(history: &History, conflict: &Row) -> bool {
    let [table, kind] = [0, 2].map(|index| conflict.get(index).and_then(Option::as_deref));
    let key = parse_cell::<Value>(conflict, 1).and_then(|key| key.get("id")?.as_u64());
    let is_cause = |operation: &Operation| {
        let Some(Write::Event { id, action }) = operation.get_write() else { return false };
        let expected_kind = match action {
            EventAction::Insert { .. } => return false,
            EventAction::Update { .. } => "skipped_update",
            EventAction::Delete => "skipped_delete",
        };
        key == Some(id.into()) && kind == Some(expected_kind) && may_be_skipped(operation)
    };
    table == Some("events")
        && matches!(kind, Some("skipped_update" | "skipped_delete"))
        && history.operations.iter().any(is_cause)
}

/// Returns whether `write` has reported 0 rows, or has an unknown outcome.
pub(super) fn may_be_skipped(write: &Operation) -> bool {
    write.may_commit() && !write.is_saved()
}

/// Returns whether a row of `system.conflicts` is an event or an update that an expiry had not seen.
pub(super) fn is_caused_by_expiry(conflict: &Row) -> bool {
    let [table, kind] = [0, 2].map(|index| conflict.get(index).and_then(Option::as_deref));
    table == Some("events") && matches!(kind, Some("expired_row" | "missing_row"))
}

fn find_bound(history: &History, observation: &Observation) -> f64 {
    let expiries =
        history.expiries.iter().filter(|expiry| observation.cut.contains(&expiry.commit));
    expiries.map(|expiry| expiry.bound).fold(f64::NEG_INFINITY, f64::max)
}

/// Returns whether the second of `writes` has changed the time of a visible event well before that was
/// due, at a node that stayed with the majority until the expiry. That must have seen the update.
fn is_timely_refresh(history: &History, observation: &Observation, writes: &EventWrites) -> bool {
    let &[(EventAction::Insert { time }, insert), (EventAction::Update { .. }, update)] = writes
    else {
        return false;
    };
    let compute_due_time = |unix_seconds: f64| {
        let unix_milliseconds = (unix_seconds + RETENTION_SECONDS as f64) * 1000.0;
        (unix_milliseconds as u64).saturating_sub(history.start_unix_milliseconds)
    };
    let bounds = history.expiries.iter().map(|expiry| expiry.bound);
    let first_bound = bounds.filter(|&bound| bound > time as f64).fold(f64::INFINITY, f64::min);
    let may_hide_update = |fault: &Fault| {
        let is_on_majority = !fault.nodes.contains(&update.node)
            && 2 * fault.nodes.len() < history.nodes.len()
            && (fault.kind == FaultKind::Partition || !fault.kind.affects_network());
        !is_on_majority
            && fault.start_time
                <= compute_due_time(first_bound).saturating_add(FAULT_MARGIN_MILLISECONDS)
            && fault.end_time.saturating_add(FAULT_MARGIN_MILLISECONDS) >= update.start_time
    };
    observation.get_visibility(insert) == Visibility::Required
        && update.is_saved()
        && update.end_time + REFRESH_MARGIN_MILLISECONDS <= compute_due_time(time as f64)
        && history.layout_changes.is_empty()
        && !history.faults.iter().any(may_hide_update)
}

/// Returns whether an event can have `actual_time`, which is absent if the answer lacks the event.
fn is_possible(
    history: &History,
    observation: &Observation,
    writes: &EventWrites,
    bound: f64,
    actual_time: Option<u64>,
) -> bool {
    let apply_bound = |time: u64| (time as f64 >= bound).then_some(time);
    let mut possible_times = vec![None];
    for &(action, write) in writes {
        let visibility = observation.get_visibility(write);
        // An update finds no row if an expiry has removed it first.
        let may_be_absent =
            possible_times.contains(&None) && !is_timely_refresh(history, observation, writes);
        if visibility == Visibility::Required {
            possible_times.clear();
        }
        match action {
            _ if visibility == Visibility::Forbidden => {}
            EventAction::Update { time } if may_be_absent => {
                possible_times.extend([apply_bound(time), None])
            }
            EventAction::Insert { time } | EventAction::Update { time } => {
                possible_times.push(apply_bound(time))
            }
            EventAction::Delete => possible_times.push(None),
        }
    }
    possible_times.contains(&actual_time)
}
