//! DDL is a write like any other: a temporary table and its view show the state after one whole step.

use std::collections::HashMap;

use itertools::Itertools;

use super::sessions::must_reflect_write;
use super::{
    Limits, Observation, Promise, Report, Visibility, describe_operation, list_read_observations,
};
use crate::history::{ClientKind, History, Operation, Outcome, Query, Row, TableStep, Write};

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

/// Returns whether a row of `system.conflicts` is a row of a temporary table that another session
/// has removed, and no guarantee required that `DROP` or `TRUNCATE` to see the row's insert.
pub(super) fn is_concurrently_dropped_row(
    history: &History,
    limits: Limits,
    conflict: &Row,
) -> bool {
    let [table, key, kind] = [0, 1, 2].map(|index| conflict.get(index).and_then(Option::as_deref));
    let table_id = table.and_then(|name| name.strip_prefix("temporary_")?.parse::<u32>().ok());
    let (Some(table_id), Some("dropped_table")) = (table_id, kind) else { return false };
    let list_writes = |expected: TableStep| {
        history.operations.iter().filter(move |operation| {
            matches!(operation.get_write(), Some(Write::Table { id, step }) if id == table_id && step == expected)
                && operation.may_commit()
        })
    };
    let insert_step = match key {
        Some(r#"{"id": 0}"#) => TableStep::Create,
        Some(r#"{"id": 1}"#) => TableStep::AddColumn,
        Some(r#"{"id": 2}"#) => TableStep::Truncate,
        Some(r#"{"id": 3}"#) => TableStep::Insert,
        _ => return false,
    };
    list_writes(insert_step).any(|insert| {
        list_writes(TableStep::Truncate).chain(list_writes(TableStep::Drop)).any(|removal| {
            removal.start_time >= insert.end_time
                && removal.get_session() != insert.get_session()
                && !(insert.is_saved() && must_reflect_write(history, limits, removal, insert))
        })
    })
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
