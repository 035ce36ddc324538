//! The conflict rule, as far as a client can observe it.
//!
//! Timestamps are not visible, so any of several concurrent writes may win. But a value is shown only
//! if no write in the cut has replaced it knowingly, and at the end each acknowledged value is the
//! current one, is in `system.conflicts`, or was seen by the write that replaced it.

use std::collections::{BTreeMap, HashMap, HashSet};

use itertools::Itertools;
use serde_json::Value;

use super::causality::visit_dependencies;
use super::events::{is_caused_by_expiry, is_skipped_event_write, may_be_skipped};
use super::feed::is_feed_conflict;
use super::tables::is_concurrently_dropped_row;
use super::{
    Limits, Observation, Promise, Report, Visibility, describe_operation, list_observations,
    list_read_observations,
};
use crate::history::{Answer, Cut, History, Operation, Outcome, Query, RegisterAction, Row, Write};
use crate::schema::{REGISTER_COLUMNS, parse_cell};

struct RegisterWrite<'a> {
    operation: &'a Operation,
    value: u32,
    action: RegisterAction,
    /// The commits that it has certainly seen.
    dependencies: Cut,
}

type Writes<'a> = BTreeMap<u32, Vec<RegisterWrite<'a>>>;

/// The contents of `system.conflicts`.
#[derive(Default)]
struct Conflicts {
    keys: HashSet<u32>,
    /// The key, the column and the value.
    lost_values: HashSet<(u32, usize, u32)>,
}

pub(super) fn check_registers(history: &History, limits: Limits, report: &mut Report) {
    let mut writes = Writes::new();
    visit_dependencies(history, |operation, dependencies| {
        if let Some(Write::Register { key, value, action }) = operation.get_write() {
            let dependencies = dependencies.clone();
            writes.entry(key).or_default().push(RegisterWrite {
                operation,
                value,
                action,
                dependencies,
            });
        }
    });
    for observation in list_observations(history) {
        check_answer(&observation, &writes, report);
    }
    for (&key, writes) in &writes {
        check_row_counts(key, writes, report);
    }
    for read in &history.operations {
        if let [registers, conflicts] = &list_read_observations(read)[..]
            && matches!(read.get_queries(), [Query::Registers { .. }, Query::Conflicts])
        {
            let conflicts = parse_conflicts(history, limits, conflicts, &writes, report);
            check_conflicts(registers, &conflicts, &writes, report);
        }
    }
}

fn check_answer(observation: &Observation, writes: &Writes, report: &mut Report) {
    let Query::Registers { keys } = observation.query else { return };
    let mut rows = index_rows(observation);
    let is_repeated = rows.len() < observation.answer.rows.len();
    for (key, writes) in writes.range(keys.clone()) {
        let result = match rows.remove(&Some(*key)) {
            Some(row) => (0..REGISTER_COLUMNS.len()).try_for_each(|column| {
                check_value(observation, writes, column, parse_cell(row, column + 1))
            }),
            None => check_absence(observation, writes),
        };
        if let Err((promise, problem)) = result {
            return report.add_operation(
                promise,
                observation.read,
                format!("register {key} {problem}"),
            );
        }
    }
    if is_repeated || !rows.is_empty() {
        let problem = format!("a register is repeated or was never written: {rows:?}");
        report.add_operation(Promise::ExactAnswers, observation.read, problem);
    }
}

/// An `UPDATE` or a `DELETE` that reports no row is a read that has found none.
fn check_row_counts(key: u32, writes: &[RegisterWrite], report: &mut Report) {
    for RegisterWrite { operation, action, .. } in writes {
        if let Outcome::Acknowledged { row_count: 0, cut: Some(cut), .. } = &operation.outcome
            && matches!(action, RegisterAction::Update { .. } | RegisterAction::Delete)
        {
            let (query, answer) = (&Query::Registers { keys: key..=key }, &Answer::default());
            let observation = Observation { read: operation, query, answer, cut };
            if let Err((promise, problem)) = check_absence(&observation, writes) {
                report.add_operation(promise, operation, format!("register {key} {problem}"));
            }
        }
    }
}

fn check_value(
    observation: &Observation,
    writes: &[RegisterWrite],
    column: usize,
    value: Option<u32>,
) -> Result<(), (Promise, String)> {
    // An upsert that inserts the row leaves its other column NULL.
    let is_source = |write: &&RegisterWrite| match value {
        Some(value) => write.value == value && write.sets_column(column),
        None => write.action == RegisterAction::Upsert { column: 1 - column },
    };
    let is_allowed = |write: &&RegisterWrite| {
        observation.get_visibility(write.operation) != Visibility::Forbidden
    };
    let sources = writes.iter().filter(is_source).filter(is_allowed).collect_vec();
    if sources.is_empty() {
        return Err((
            Promise::ExactAnswers,
            format!("has {value:?} in column {column}, which is not in the cut"),
        ));
    }
    let find_replacement = |source: &&RegisterWrite| {
        let mut replacements =
            writes.iter().filter(|write| write.replaces_column(column) && write.has_seen(source));
        replacements
            .find(|write| observation.get_visibility(write.operation) == Visibility::Required)
    };
    match sources.iter().map(find_replacement).collect::<Option<Vec<_>>>() {
        Some(replacements) => Err((
            Promise::CausalConsistency,
            format!(
                "has {value:?} in column {column} after {}",
                describe_operation(replacements[0].operation)
            ),
        )),
        None => Ok(()),
    }
}

/// A row is absent only if a deletion may follow each of its inserts.
fn check_absence(
    observation: &Observation,
    writes: &[RegisterWrite],
) -> Result<(), (Promise, String)> {
    let is_deleted = |insert: &RegisterWrite| {
        writes.iter().any(|write| {
            write.action == RegisterAction::Delete
                && !matches!(write.operation.outcome, Outcome::Acknowledged { row_count: 0, .. })
                && observation.get_visibility(write.operation) != Visibility::Forbidden
                && !insert.has_seen(write)
        })
    };
    let inserts = writes.iter().filter(|write| {
        !matches!(write.action, RegisterAction::Update { .. } | RegisterAction::Delete)
    });
    let mut required =
        inserts.filter(|write| observation.get_visibility(write.operation) == Visibility::Required);
    match required.find(|insert| !is_deleted(insert)) {
        Some(insert) => {
            let promise =
                if observation.is_final() { Promise::Durability } else { Promise::ExactAnswers };
            Err((promise, format!("is absent after {}", describe_operation(insert.operation))))
        }
        None => Ok(()),
    }
}

fn check_conflicts(
    registers: &Observation,
    conflicts: &Conflicts,
    writes: &Writes,
    report: &mut Report,
) {
    let rows = index_rows(registers);
    for (&key, writes) in writes {
        let row = rows.get(&Some(key));
        for write in writes.iter().filter(|write| write.operation.is_saved()) {
            let is_value_lost = |column| {
                write.sets_column(column)
                    && row.and_then(|row| parse_cell(row, column + 1)) != Some(write.value)
                    && !conflicts.lost_values.contains(&(key, column, write.value))
                    && !is_replaced_knowingly(write, column, writes)
            };
            let is_deletion_lost = write.action == RegisterAction::Delete
                && row.is_some()
                && !conflicts.keys.contains(&key)
                && !writes.iter().any(|other| other.may_have_seen(write));
            if is_deletion_lost || (0..REGISTER_COLUMNS.len()).any(is_value_lost) {
                let problem =
                    format!("a write is overwritten without a conflict: the row is {row:?}");
                report.add_operation(Promise::Conflicts, write.operation, problem);
            }
        }
    }
}

fn is_replaced_knowingly(write: &RegisterWrite, column: usize, writes: &[RegisterWrite]) -> bool {
    // Without its read, `DO NOTHING` reports one row even if it yields to a row that it has seen.
    let may_have_yielded =
        write.action == RegisterAction::InsertIfAbsent && write.get_exact_dependencies().is_none();
    writes.iter().any(|other| {
        // A plain insert records a conflict for any different row, seen or not.
        let is_silent = other.replaces_column(column) && other.action != RegisterAction::Insert;
        (is_silent && other.may_have_seen(write))
            || (may_have_yielded && write.may_have_seen(other))
    })
}

fn parse_conflicts(
    history: &History,
    limits: Limits,
    observation: &Observation,
    writes: &Writes,
    report: &mut Report,
) -> Conflicts {
    let mut conflicts = Conflicts::default();
    let has_other_cause = |row: &Row| {
        is_caused_by_expiry(row)
            || is_skipped_event_write(history, row)
            || is_concurrently_dropped_row(history, limits, row)
            || is_feed_conflict(row)
            || matches!(row[0].as_deref(), Some("stock" | "prices"))
    };
    for row in observation.answer.rows.iter().filter(|row| !has_other_cause(row)) {
        let parse_member =
            |index, name: &str| Some(parse_cell::<Value>(row, index)?.get(name)?.as_u64()? as u32);
        let is_register = parse_cell::<String>(row, 0).is_some_and(|table| table == "registers");
        let has_cause = |key: &u32| {
            let key_writes = writes.get(key).into_iter().flatten();
            let mut skipped = key_writes.filter(|write| may_be_skipped(write.operation));
            match row[2].as_deref() {
                Some("skipped_update") => {
                    skipped.any(|write| matches!(write.action, RegisterAction::Update { .. }))
                }
                Some("skipped_delete") => {
                    skipped.any(|write| write.action == RegisterAction::Delete)
                }
                _ => true,
            }
        };
        let Some(key) = parse_member(1, "id").filter(|key| is_register && has_cause(key)) else {
            report.add_operation(
                Promise::Conflicts,
                observation.read,
                format!("a conflict without a cause: {row:?}"),
            );
            continue;
        };
        conflicts.keys.insert(key);
        for (column, name) in REGISTER_COLUMNS.iter().enumerate() {
            conflicts.lost_values.extend(parse_member(3, name).map(|value| (key, column, value)));
        }
    }
    conflicts
}

fn index_rows<'a>(observation: &Observation<'a>) -> HashMap<Option<u32>, &'a Row> {
    observation.answer.rows.iter().map(|row| (parse_cell(row, 0), row)).collect()
}

impl RegisterWrite<'_> {
    fn sets_column(&self, column: usize) -> bool {
        match self.action {
            RegisterAction::Insert | RegisterAction::InsertIfAbsent => true,
            RegisterAction::Upsert { column: own } | RegisterAction::Update { column: own } => {
                own == column
            }
            RegisterAction::Delete => false,
        }
    }

    fn replaces_column(&self, column: usize) -> bool {
        self.action == RegisterAction::Delete
            || (self.sets_column(column) && self.action != RegisterAction::InsertIfAbsent)
    }

    fn has_seen(&self, other: &Self) -> bool {
        other.operation.get_commit().is_some_and(|commit| self.dependencies.contains(commit))
    }

    fn may_have_seen(&self, other: &Self) -> bool {
        let is_possible = self.value != other.value
            && self.operation.may_commit()
            && other.operation.start_time <= self.operation.end_time;
        match (self.get_exact_dependencies(), other.operation.get_commit()) {
            (Some(cut), Some(commit)) => is_possible && cut.contains(commit),
            _ => is_possible,
        }
    }

    /// Returns the cut at which the statement has read its row. A notice reports a failed read.
    fn get_exact_dependencies(&self) -> Option<&Cut> {
        let has_read = self.action != RegisterAction::Insert && self.operation.notices.is_empty();
        self.operation.get_cut().filter(|_| has_read)
    }
}
