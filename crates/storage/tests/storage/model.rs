//! The conflict rule without optimization: all operations in one list, and every writer of a column.

use std::collections::BTreeMap;

use itertools::Itertools;
use rumordb_storage::ConflictKind;
use rumordb_types::*;

use crate::support::Row;

/// The key, the kind, the lost values and the winning values.
pub type ModelConflict = (Row, String, Vec<Value>, Vec<Value>);

pub const UPSERT_BRANCHES: [UpsertBranch; 3] =
    [UpsertBranch::Insert, UpsertBranch::Update, UpsertBranch::Unknown];

#[derive(Default)]
struct KeyModel {
    inserter: Option<(CommitId, HybridTimestamp)>,
    /// The node of the inserter, and those of the upserts since.
    upserting_nodes: Vec<NodeId>,
    row: Option<Row>,
    writers: BTreeMap<usize, Vec<CommitId>>,
    is_updated: bool,
    deleters: Vec<(CommitId, HybridTimestamp)>,
    key_change: Option<(CommitId, Row)>,
}

/// Returns the sorted rows and conflicts after `operations`, which are in statement order.
pub fn replay_model<'a>(
    schema: &TableSchema,
    operations: impl Iterator<Item = (&'a Commit, &'a Operation)>,
) -> (Vec<Row>, Vec<ModelConflict>) {
    let mut keys = BTreeMap::<Row, KeyModel>::new();
    let mut conflicts = Vec::new();
    for (commit, operation) in operations.sorted_by_key(|(commit, _)| (commit.timestamp, commit.id))
    {
        let key: Row = operation.iter_key(schema).cloned().collect();
        let model = keys.entry(key.clone()).or_default();
        let outcomes = [
            model.find_branch_conflict(schema, commit, operation),
            model.apply_operation(schema, commit, operation),
        ];
        for (kind, lost, winning) in outcomes.into_iter().flatten() {
            conflicts.push((key.clone(), kind.to_string(), lost, winning));
        }
    }
    conflicts.sort();
    (keys.into_values().filter_map(|key| key.row).sorted().collect(), conflicts)
}

type Outcome = Option<(ConflictKind, Vec<Value>, Vec<Value>)>;

fn has_unseen<'a>(commit: &Commit, writers: impl IntoIterator<Item = &'a CommitId>) -> bool {
    writers.into_iter().any(|&writer| writer != commit.id && !commit.has_seen(writer))
}

fn list_operands(assignments: &[Assignment]) -> Vec<Value> {
    let get_operand = |assignment: &Assignment| match assignment.action.clone() {
        AssignmentAction::Set(value)
        | AssignmentAction::SetInserted(value)
        | AssignmentAction::Increment(value) => value,
        AssignmentAction::BoundedIncrement { amount, .. }
        | AssignmentAction::TiedIncrement { amount, .. } => amount,
    };
    assignments.iter().map(get_operand).collect()
}

fn is_concurrent(commit: &Commit, (id, time): (CommitId, HybridTimestamp)) -> bool {
    has_unseen(commit, [&id])
        && !commit.dependencies.rule.was_visible(commit.timestamp, (id.origin.get_node(), time))
}

impl KeyModel {
    fn find_branch_conflict(
        &mut self,
        schema: &TableSchema,
        commit: &Commit,
        operation: &Operation,
    ) -> Outcome {
        let Operation::Upsert { row, assignments, branch, .. } = operation else { return None };
        let get_action = |index: usize| {
            let mut assigned =
                assignments.iter().filter(|other| other.column == schema.columns[index].id);
            assigned.next().map(|assignment| &assignment.action)
        };
        let Some(old) = &self.row else {
            let is_inserted =
                |index| get_action(index).is_none_or(|action| *action.get_operand() == row[index]);
            let is_listed = has_unseen(commit, self.deleters.iter().map(|(id, _)| id))
                && (0..row.len()).all(is_inserted);
            return (*branch == UpsertBranch::Update && !is_listed)
                .then(|| (ConflictKind::MissingRow, list_operands(assignments), vec![]));
        };
        let node = commit.id.origin.get_node();
        let has_inserted = *branch == UpsertBranch::Insert
            || *branch == UpsertBranch::Unknown
                && !self.upserting_nodes.contains(&node)
                && is_concurrent(commit, self.inserter.unwrap());
        self.upserting_nodes.push(node);
        let (mut lost, mut winning) = (Vec::new(), Vec::new());
        for index in (0..row.len()).filter(|&index| has_inserted && row[index] != old[index]) {
            let new = get_action(index).map_or(Some(&old[index]), AssignmentAction::get_set_value);
            if let Some(new) = new.filter(|&new| *new != row[index] && row[index] != Value::Null) {
                lost.push(row[index].clone());
                winning.push(new.clone());
            }
        }
        (!lost.is_empty()).then_some((ConflictKind::SkippedInsert, lost, winning))
    }

    fn apply_operation(
        &mut self,
        schema: &TableSchema,
        commit: &Commit,
        operation: &Operation,
    ) -> Outcome {
        use Operation::*;
        match (operation, self.row.clone()) {
            (
                InsertIfExpired { .. }
                | InsertMoved { .. }
                | InsertMovedVersion1 { .. }
                | Operation::Skip { .. }
                | Operation::Stamp { .. },
                _,
            ) => {
                unreachable!("no history generates {operation:?}")
            }
            (
                Insert { row }
                | InsertNew { row }
                | InsertIfAbsent { row }
                | Upsert { row, .. }
                | UpsertVersion1 { row, .. },
                None,
            ) => {
                let has_read_row = matches!(operation, Upsert { branch: UpsertBranch::Update, .. });
                let is_conflict = std::mem::take(&mut self.deleters).into_iter().any(|deletion| {
                    is_concurrent(commit, deletion)
                        || has_read_row && has_unseen(commit, [&deletion.0])
                });
                self.write_row(commit, row);
                is_conflict.then(|| (ConflictKind::InsertAfterDelete, vec![], row.clone()))
            }
            (Insert { row } | InsertNew { row } | InsertIfAbsent { row }, Some(old))
                if *row == old =>
            {
                None
            }
            (Insert { row }, Some(old)) => {
                self.write_row(commit, row);
                Some((ConflictKind::DuplicateKey, old, row.clone()))
            }
            (InsertNew { row }, Some(old)) => Some((ConflictKind::SkippedInsert, row.clone(), old)),
            (InsertIfAbsent { row }, Some(old)) => (0..row.len())
                .any(|index| row[index] != old[index] && has_unseen(commit, &self.writers[&index]))
                .then(|| (ConflictKind::SkippedInsert, row.clone(), old)),
            (Update { assignments, .. }, None) => {
                Some((ConflictKind::MissingRow, list_operands(assignments), vec![]))
            }
            (
                Update { assignments, .. }
                | Upsert { assignments, .. }
                | UpsertVersion1 { assignments, .. },
                Some(old),
            ) => {
                let is_set =
                    |assigned: &Assignment| matches!(assigned.action, AssignmentAction::Set(_));
                let may_be_resent = matches!(operation, Upsert { row, .. } | UpsertVersion1 { row, .. } if *row == old)
                    && commit.dependencies.rule != ConflictRule::Version1
                    && !self.is_updated
                    && assignments.iter().all(is_set);
                let outcome = self.update_row(schema, commit, assignments, &old);
                let is_resent = may_be_resent && self.row == Some(old);
                self.is_updated &= !is_resent;
                outcome.filter(|_| !is_resent)
            }
            (Delete { .. } | ChangeKey { .. }, old) => {
                let rival = self.key_change.clone().filter(|(id, _)| has_unseen(commit, [id]));
                let mut lost_key = Vec::new();
                if let ChangeKey { new_key, .. } = operation {
                    (self.key_change, lost_key) =
                        (Some((commit.id, new_key.clone())), new_key.clone());
                }
                self.row = None;
                self.deleters.push((commit.id, commit.timestamp));
                let Some(old) = old else {
                    let winning_key = rival.map_or(vec![], |(_, key)| key);
                    return (lost_key.len() + winning_key.len() > 0).then_some((
                        ConflictKind::ConcurrentKeyChange,
                        lost_key,
                        winning_key,
                    ));
                };
                has_unseen(commit, self.writers.values().flatten())
                    .then(|| (ConflictKind::ConcurrentDelete, old, vec![]))
            }
        }
    }

    fn write_row(&mut self, commit: &Commit, row: &Row) {
        (self.row, self.is_updated, self.key_change) = (Some(row.clone()), false, None);
        self.inserter = Some((commit.id, commit.timestamp));
        self.upserting_nodes = vec![commit.id.origin.get_node()];
        self.writers = (0..row.len()).map(|index| (index, vec![commit.id])).collect();
    }

    /// Increments are of SMALLINT columns.
    fn update_row(
        &mut self,
        schema: &TableSchema,
        commit: &Commit,
        assignments: &[Assignment],
        old: &Row,
    ) -> Outcome {
        let get_index =
            |assignment: &Assignment| schema.find_column_by_id(assignment.column).unwrap();
        let (mut row, mut writers) = (old.clone(), self.writers.clone());
        let (mut lost, mut winning) = (Vec::new(), Vec::new());
        for assignment in assignments {
            let index = get_index(assignment);
            let writers = writers.get_mut(&index).unwrap();
            match (&assignment.action, &old[index]) {
                (AssignmentAction::Set(value), old_value)
                    if value == old_value && commit.dependencies.rule == ConflictRule::Version1 =>
                {
                    writers.retain(|writer| has_unseen(commit, [writer]));
                }
                (AssignmentAction::Set(value), old_value) => {
                    if has_unseen(commit, &std::mem::take(writers)) {
                        lost.push(old_value.clone());
                        winning.push(value.clone());
                    }
                    row[index] = value.clone();
                }
                (AssignmentAction::Increment(Value::Integer(amount)), Value::Integer(value))
                    if i16::try_from(value + amount).is_ok() =>
                {
                    row[index] = Value::Integer(value + amount);
                }
                (
                    AssignmentAction::BoundedIncrement { amount: Value::Integer(amount), bounds },
                    Value::Integer(value),
                ) if (&bounds.0..=&bounds.1).contains(&&Value::Integer(value + amount)) => {
                    row[index] = Value::Integer(value + amount);
                }
                // The only tied amount of the histories is 1.5, as a float.
                (AssignmentAction::TiedIncrement { .. }, Value::Integer(value)) => {
                    row[index] = Value::Integer((*value as f64 + 1.5).round_ties_even() as i64);
                }
                _ => {
                    let kept = assignments.iter().map(|other| old[get_index(other)].clone());
                    return Some((
                        ConflictKind::FailedIncrement,
                        list_operands(assignments),
                        kept.collect(),
                    ));
                }
            }
            writers.push(commit.id);
        }
        (self.row, self.writers, self.is_updated) = (Some(row), writers, true);
        (!lost.is_empty()).then_some((ConflictKind::ConcurrentUpdate, lost, winning))
    }
}
