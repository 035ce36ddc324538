//! DDL is a write like any other: a temporary table and its view show the state after one whole step.

use std::collections::HashMap;

use itertools::Itertools;

use super::sessions::must_reflect_write;
use super::{
    Limits, Observation, Promise, Report, Visibility, describe_operation, list_read_observations,
};
use crate::history::{ClientKind, History, Operation, Outcome, Query, TableStep, Write};

pub(super) const UNDEFINED_TABLE: &str = "42P01";

/// The steps of one table that may have committed, in their order.
type Steps<'a> = [(TableStep, &'a Operation)];

pub(super) fn check_tables(history: &History, limits: Limits, report: &mut Report) {
    let mut tables = HashMap::<_, Vec<_>>::new();
    for operation in history.operations.iter().filter(|operation| operation.may_commit()) {
        if let Some(Write::Table { id, step }) = operation.get_write() {
            tables.entry(id).or_default().push((step, operation));
        }
    }
    for operation in &history.operations {
        let (id, is_view) = match (operation.get_queries(), operation.get_write()) {
            (&[Query::Table { id, is_view }], _) => (id, is_view),
            (_, Some(Write::Table { id, .. })) => (id, false),
            _ => continue,
        };
        let steps = tables.get(&id).map_or(&[][..], Vec::as_slice);
        if let [observation] = &list_read_observations(operation)[..] {
            check_rows(history, limits, observation, steps, is_view, report);
        } else if matches!(&operation.outcome, Outcome::Failed { code, .. } if code == UNDEFINED_TABLE)
        {
            check_absence(history, limits, operation, steps, is_view, report);
        }
    }
}

fn check_rows(
    history: &History,
    limits: Limits,
    observation: &Observation,
    steps: &Steps,
    is_view: bool,
    report: &mut Report,
) {
    let (read, rows) =
        (observation.read, observation.answer.rows.iter().cloned().sorted().collect());
    let shown_index = steps.iter().rposition(|(step, write)| {
        step.list_rows(is_view).as_ref() == Some(&rows)
            && observation.get_visibility(write) != Visibility::Forbidden
    });
    let Some(shown_index) = shown_index else {
        let problem = format!("the rows {rows:?} are not the result of a transaction in the cut");
        return report.add_operation(Promise::Atomicity, read, problem);
    };
    for (_, write) in &steps[shown_index + 1..] {
        if !check_omission(history, limits, read, write, report)
            && observation.get_visibility(write) == Visibility::Required
        {
            let problem = format!("the rows {rows:?} omit {}", describe_operation(write));
            report.add_operation(Promise::ExactAnswers, read, problem);
        }
    }
}

/// A name is undefined only after a `DROP` was sent, or if its creation need not be visible.
fn check_absence(
    history: &History,
    limits: Limits,
    operation: &Operation,
    steps: &Steps,
    is_view: bool,
    report: &mut Report,
) {
    let find_step = |expected| {
        steps
            .iter()
            .find(|(step, write)| *step == expected && write.start_time <= operation.end_time)
    };
    let creation = find_step(if is_view { TableStep::CreateView } else { TableStep::Create });
    let Some((_, creation)) = creation else { return };
    let removal = find_step(TableStep::Drop);
    if let (ClientKind::Backup, Some(cut)) = (operation.client.kind, &history.backup_cut) {
        let is_in_cut = |write: &Operation| write.get_commit().map(|commit| cut.contains(commit));
        if is_in_cut(creation) == Some(true)
            && removal.is_none_or(|(_, removal)| is_in_cut(removal) == Some(false))
        {
            let problem = format!("the backup omits {}", describe_operation(creation));
            report.add_operation(Promise::Backups, operation, problem);
        }
    } else if removal.is_none() {
        check_omission(history, limits, operation, creation, report);
    }
}

/// Reports and returns whether `operation`, whose response omits `write`, had to reflect it.
fn check_omission(
    history: &History,
    limits: Limits,
    operation: &Operation,
    write: &Operation,
    report: &mut Report,
) -> bool {
    let is_final = operation.client.kind == ClientKind::Final;
    let is_required =
        write.is_saved() && (is_final || must_reflect_write(history, limits, operation, write));
    if is_required {
        let promise = if is_final { Promise::Durability } else { Promise::ReadYourWrites };
        let problem = format!("the response omits {}", describe_operation(write));
        report.add_operation(promise, operation, problem);
    }
    is_required
}
