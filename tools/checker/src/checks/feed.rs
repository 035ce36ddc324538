//! `feed` always has exactly one whole load, and no reload or swap removes a row that it has not read.

use std::collections::{HashMap, HashSet};

use itertools::Itertools;
use serde_json::Value;

use super::held_commits::list_last_samples;
use super::{Observation, Promise, Report, Visibility, describe_operation, list_read_observations};
use crate::feed::{FEED_TABLE, INITIAL_LOAD_ID, LOAD_LINE_COUNT};
use crate::history::{FeedAction, History, Operation, Query, Row, Write};
use crate::schema::parse_cell;

const SERIALIZATION_FAILURE: &str = "40001";
const DUPLICATE_TABLE: &str = "42P07";

/// The writes that may have committed, by id.
type Writes<'a> = HashMap<u32, &'a Operation>;

pub(super) fn check_feed(history: &History, report: &mut Report) {
    let (mut loads, mut appends) = (Writes::new(), Writes::new());
    for operation in history.operations.iter().filter(|operation| operation.may_commit()) {
        if let Some(Write::Feed { id, action }) = operation.get_write() {
            let writes = if action == FeedAction::Append { &mut appends } else { &mut loads };
            writes.insert(id, operation);
        }
    }
    let feed_query = Query::Feed { table_name: FEED_TABLE.into() };
    for read in history.operations.iter().filter(|read| read.get_queries().contains(&feed_query)) {
        let observations = list_read_observations(read);
        let scans = observations.iter().filter(|scan| *scan.query == feed_query).collect_vec();
        scans.iter().for_each(|scan| check_load(scan, &loads, report));
        if !scans.iter().map(|scan| scan.answer.rows.iter().counts()).all_equal() {
            report.add_operation(Promise::Atomicity, read, "two scans of one transaction differ");
        }
        if scans.first().is_some_and(|scan| scan.is_final()) {
            check_appended_rows(&observations, &appends, report);
        }
    }
}

/// Returns whether `conflict`, a row of [`Query::Conflicts`], is one that concurrent reloads and swaps
/// of `feed` cause. Its rows are only inserted, with hidden keys.
pub(super) fn is_feed_conflict(conflict: &Row) -> bool {
    matches!(conflict[0].as_deref(), Some("feed" | "new_feed"))
        && matches!(
            conflict[2].as_deref(),
            Some("dropped_table" | "late_write" | "duplicate_table" | "concurrent_alteration")
        )
}

/// Returns whether `operation` may fail with `code` because its node has just received a swap: one
/// that was not yet stable there when `operation` began.
pub(super) fn may_fail_after_swap(history: &History, operation: &Operation, code: &str) -> bool {
    let Some(Write::Feed { id: own_id, action }) = operation.get_write() else { return false };
    let samples = list_last_samples(history, operation.start_time);
    let sample = samples.iter().find(|sample| sample.node == operation.node);
    let is_stable = |swap: &Operation| match swap.get_commit() {
        Some(commit) => sample.is_some_and(|sample| sample.stable_cut.contains(commit)),
        None => history.recoveries.iter().any(|recovery| {
            swap.end_time < recovery.start_time && recovery.end_time < operation.start_time
        }),
    };
    let is_earlier_swap = |other: &Operation| {
        matches!(other.get_write(), Some(Write::Feed { id, action: FeedAction::Swap }) if id != own_id)
            && other.may_commit()
            && other.start_time <= operation.end_time
            && !is_stable(other)
    };
    matches!(
        (action, code),
        (FeedAction::Reload, SERIALIZATION_FAILURE) | (FeedAction::Swap, DUPLICATE_TABLE)
    ) && history.operations.iter().any(is_earlier_swap)
}

fn check_load(scan: &Observation, loads: &Writes, report: &mut Report) {
    let rows = scan.answer.rows.iter().map(|row| (parse_cell::<u32>(row, 0), parse_cell(row, 1)));
    let rows = rows.filter(|(_, line_number)| *line_number != Some(0)).sorted().collect_vec();
    let id = rows.first().and_then(|(id, _)| *id).unwrap_or(INITIAL_LOAD_ID);
    let load = loads.get(&id).filter(|load| scan.get_visibility(load) != Visibility::Forbidden);
    if !rows.iter().copied().eq((1..=LOAD_LINE_COUNT).map(|line| (Some(id), Some(line))))
        || (load.is_none() && id != INITIAL_LOAD_ID)
    {
        let problem = format!("the rows {rows:?} are not one whole load in the cut");
        return report.add_operation(Promise::Atomicity, scan.read, problem);
    }
    let has_replaced_load = |other: &&&Operation| {
        let has_read = |load: &&Operation| {
            other.get_cut().zip(load.get_commit()).is_some_and(|(cut, id)| cut.contains(id))
        };
        scan.get_visibility(other) == Visibility::Required && load.is_none_or(has_read)
    };
    if let Some(other) = loads.values().find(has_replaced_load) {
        let problem = format!("load {id} was replaced by {}", describe_operation(other));
        report.add_operation(Promise::ExactAnswers, scan.read, problem);
    }
}

/// `observations` are the final scans of all tables of the feed, and the conflicts.
fn check_appended_rows(observations: &[Observation], appends: &Writes, report: &mut Report) {
    let mut ids = HashSet::new();
    for Observation { query, answer, .. } in observations {
        ids.extend(answer.rows.iter().filter_map(|row| match query {
            Query::Conflicts if is_feed_conflict(row) => {
                parse_cell::<Value>(row, 3)?.get("id")?.as_u64()
            }
            _ => parse_cell(row, 0),
        }));
    }
    for (&id, append) in appends {
        if append.is_saved() && !ids.contains(&id.into()) {
            let problem = "the row is in no table of the feed, and in no conflict";
            report.add_operation(Promise::Conflicts, append, problem);
        }
    }
}
