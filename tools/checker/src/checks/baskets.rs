//! Scans, joins and groupings show each basket of their cut whole and once, and no other.

use std::collections::{BTreeMap, HashMap};

use itertools::Itertools;
use roaring::RoaringBitmap;

use super::{
    Observation, Promise, Report, Visibility, describe_operation, list_observations,
    list_read_observations,
};
use crate::history::{History, Operation, Query, Write};
use crate::schema::{Basket, parse_cell};

/// The attempts to write each basket.
type Attempts<'a> = BTreeMap<u32, Vec<&'a Operation>>;

pub(super) fn check_baskets(history: &History, report: &mut Report) {
    let attempts = index_attempts(history);
    for observation in list_observations(history) {
        check_answer(&observation, &attempts, report);
    }
    history.operations.iter().for_each(|read| check_transaction(read, report));
    check_baskets_persist(history, report);
}

pub(super) fn index_attempts(history: &History) -> Attempts<'_> {
    let mut attempts = Attempts::new();
    for operation in &history.operations {
        if let Some(Write::Basket { id, .. }) = operation.get_write() {
            attempts.entry(id).or_default().push(operation);
        }
    }
    attempts
}

fn check_answer(observation: &Observation, attempts: &Attempts, report: &mut Report) {
    let Observation { read, query: Query::Baskets { shape, ids }, answer, .. } = observation else {
        return;
    };
    if let Some(row) = answer.rows.first() {
        let expected = parse_cell(row, 0).map(|id| Basket::generate(id).header);
        let is_partial = expected.is_some_and(|header| parse_cell(row, 1) < Some(header[1]));
        let promise = if is_partial { Promise::Atomicity } else { Promise::ExactAnswers };
        let count = answer.rows.len();
        let problem =
            format!("{shape:?}: {count} wrong or repeated rows, such as {row:?} for {expected:?}");
        report.add_operation(promise, read, problem);
    }
    let get_visibility = |id| {
        let writes =
            attempts.get(&id).into_iter().flatten().filter(|_| includes_basket(observation, id));
        writes.map(|write| observation.get_visibility(write)).max().unwrap_or(Visibility::Forbidden)
    };
    let describe_attempts = |id| {
        attempts.get(&id).into_iter().flatten().map(|write| describe_operation(write)).join(" ")
    };
    let is_missing =
        |&id: &u32| !answer.baskets.contains(id) && get_visibility(id) == Visibility::Required;
    let missing = attempts.range(ids.clone()).map(|(&id, _)| id).filter(is_missing).collect_vec();
    if let Some(&id) = missing.first() {
        let promise =
            if observation.is_final() { Promise::Durability } else { Promise::ExactAnswers };
        let problem =
            format!("{shape:?} lacks {} baskets, such as {}", missing.len(), describe_attempts(id));
        report.add_operation(promise, read, problem);
    }
    if let Some(id) = answer.baskets.iter().find(|&id| get_visibility(id) == Visibility::Forbidden)
    {
        let is_aborted =
            attempts.get(&id).is_some_and(|writes| !writes.iter().any(|write| write.may_commit()));
        let promise = if is_aborted { Promise::Atomicity } else { Promise::ExactAnswers };
        let problem = format!(
            "{shape:?} has basket {id}, which is not in its cut: {}",
            describe_attempts(id)
        );
        report.add_operation(promise, read, problem);
    }
}

/// The queries of one transaction agree, also on the baskets whose outcome is unknown.
fn check_transaction(read: &Operation, report: &mut Report) {
    let observations = list_read_observations(read);
    for (first, second) in observations.iter().cartesian_product(&observations) {
        if let Some(id) = find_missing_basket(second, &first.answer.baskets) {
            let problem =
                format!("basket {id} is in {:?} but not in {:?}", first.query, second.query);
            return report.add_operation(Promise::Atomicity, read, problem);
        }
    }
}

/// A basket that a query has shown remains in that session's answers, and in the final ones.
fn check_baskets_persist(history: &History, report: &mut Report) {
    let mut seen_by_session = HashMap::<_, RoaringBitmap>::new();
    let mut seen_by_any = RoaringBitmap::new();
    for observation in list_observations(history) {
        let seen = seen_by_session.entry(observation.read.get_session()).or_default();
        let (expected, promise) = match observation.is_final() {
            true => (&seen_by_any, Promise::Durability),
            false => (&*seen, Promise::MonotonicReads),
        };
        if let Some(id) = find_missing_basket(&observation, expected) {
            report.add_operation(
                promise,
                observation.read,
                format!("basket {id} was visible, and is missing"),
            );
        }
        *seen |= &observation.answer.baskets;
        seen_by_any |= &observation.answer.baskets;
    }
}

fn find_missing_basket(observation: &Observation, expected: &RoaringBitmap) -> Option<u32> {
    let Query::Baskets { ids, .. } = observation.query else { return None };
    let mut candidates = expected.range(ids.clone());
    candidates
        .find(|&id| includes_basket(observation, id) && !observation.answer.baskets.contains(id))
}

fn includes_basket(observation: &Observation, id: u32) -> bool {
    matches!(observation.query, Query::Baskets { shape, ids } if ids.contains(&id) && shape.includes_basket(id))
}
