//! What a session has committed since its queries, so that it does not conflict with itself.

use std::collections::{HashMap, HashSet, VecDeque};
use std::ops::RangeInclusive;
use std::time::Duration;

use rumordb_types::provenance::measure_values;
use rumordb_types::short_list::find_or_append;
use rumordb_types::{
    Assignment, ColumnId, CommitId, Mutation, MutationBody, Operation, OriginId, TableId,
    UpsertBranch, VersionVector,
};

use super::operations::{Cell, RowId, get_assignments, identify_row, replaces_row};
use super::selections::Selection;

/// The number of written rows that a session remembers. Of further rows it remembers only the commits.
pub(super) const MAX_WRITTEN_KEY_COUNT: usize = 16_384;
/// The number of those commits. A row of an earlier one can conflict with the session's own write.
const MAX_UNLISTED_COMMIT_COUNT: usize = 256;
/// The number of derived writes that it remembers for one value. It merges earlier ones.
const MAX_STEP_COUNT: usize = 16;
/// The result of a computed assignment with a larger value is unknown.
const MAX_OPERAND_BYTES: usize = 256;

/// What a session has committed since its queries.
#[derive(Default)]
pub(super) struct OwnWrites {
    /// The time of the first write since the last call of [`Self::end_run`].
    pub start_time: Option<Duration>,
    /// The rows that were written since then.
    recent_rows: Vec<RowId>,
    pub rows: HashMap<RowId, WrittenRow>,
    /// The average size of the allocations of a row, as of the last measurement, and the writes since then.
    row_size: usize,
    unmeasured_write_count: usize,
    /// The tables with rows that `rows` has no room for.
    pub unlisted_tables: HashSet<TableId>,
    /// The commits with such rows, newest first.
    pub unlisted_commits: VecDeque<CommitId>,
    /// The first run of consecutive commits in each origin.
    sequences: HashMap<OriginId, RangeInclusive<u64>>,
}

/// The session's writes of one row.
#[derive(Default)]
pub(super) struct WrittenRow {
    /// The time of the last one.
    pub time: Duration,
    /// The last write of each column whose value the client has supplied, oldest first.
    set_values: Vec<SetValue>,
    /// The later writes of each column.
    pub derived_values: Vec<DerivedValue>,
    /// The first commit that may have inserted the row, by an upsert that could not read it.
    pub unread_upsert: Option<CommitId>,
}

/// A write after which the client knows the value, so that no earlier query of it counts.
pub(super) struct SetValue {
    /// `None` stands for all.
    column: Option<ColumnId>,
    pub time: Duration,
    pub commit: CommitId,
    /// Stands for the queries of the same transaction that may have shown the value.
    pub reselection: Option<Selection>,
}

/// Increments and computed assignments of one column, whose results the client does not know.
pub(super) struct DerivedValue {
    pub column: ColumnId,
    /// Oldest first, from the last computed assignment on.
    pub steps: Vec<(CommitId, Step)>,
    /// The last commit that has only incremented the value.
    pub last_increment: Option<CommitId>,
    /// The last commit that has computed it from a stored value, which no other session had changed.
    last_computation: Option<CommitId>,
}

/// One or more derived writes.
pub(super) enum Step {
    /// The sum of exact increments.
    Amount(i128),
    Assignment(Box<Assignment>),
    /// Writes whose result is unknown.
    Unknown,
}

/// What the values of a commit were computed from.
#[derive(Default)]
pub(super) struct ValueSources {
    /// The values that it computes from their stored rows.
    pub computed_values: HashSet<(RowId, ColumnId)>,
    /// Those of the values that another session has changed since their query.
    pub changed_values: HashSet<(RowId, ColumnId)>,
}

/// The writes of a commit that may still fail.
#[derive(Default)]
pub(super) struct PendingWrites {
    writes: Vec<(RowId, Effect)>,
    unlisted_tables: Vec<TableId>,
}

enum Effect {
    /// Sets a column, or with `None` all.
    Set(Option<ColumnId>),
    Increment(Assignment),
    /// Has no assignment if that is too large.
    Computation(ColumnId, Option<Assignment>),
    /// Computes the column from a value of another session that the client has not read.
    UnreadComputation(ColumnId),
    UnreadUpsert,
}

impl WrittenRow {
    /// Returns the last write of `column` whose value the client has supplied.
    pub fn find_set_value(&self, column: ColumnId) -> Option<&SetValue> {
        self.set_values.iter().rfind(|value| value.column.is_none_or(|set| set == column))
    }

    pub fn find_derived_value(&self, column: ColumnId) -> Option<&DerivedValue> {
        self.derived_values.iter().find(|value| value.column == column)
    }

    /// Returns whether a query of the same transaction may have shown one of the values.
    pub fn has_reselection(&self) -> bool {
        self.set_values.iter().any(|value| value.reselection.is_some())
    }

    /// Iterates over the session's commits that can be writers of `column`, and that have hidden no unread value.
    pub fn list_commits(&self, column: ColumnId) -> impl Iterator<Item = CommitId> {
        let derived = self.find_derived_value(column);
        let commits = [
            self.find_set_value(column).map(|value| value.commit),
            derived.and_then(|value| value.last_increment),
            derived.and_then(|value| value.last_computation),
            self.unread_upsert,
        ];
        commits.into_iter().flatten()
    }

    fn measure_allocations(&self) -> usize {
        let measure_step = |(_, step): &(CommitId, Step)| match step {
            Step::Assignment(assignment) => {
                size_of::<Assignment>()
                    + measure_values(std::slice::from_ref(assignment.action.get_operand()))
            }
            Step::Amount(_) | Step::Unknown => 0,
        };
        let measure_value = |value: &DerivedValue| {
            size_of::<DerivedValue>()
                + value.steps.capacity() * size_of::<(CommitId, Step)>()
                + value.steps.iter().map(measure_step).sum::<usize>()
        };
        self.set_values.capacity() * size_of::<SetValue>()
            + self.derived_values.iter().map(measure_value).sum::<usize>()
    }

    fn apply_effect(&mut self, effect: Effect, commit: CommitId) {
        match effect {
            Effect::Set(column) => {
                let is_kept = |other| column.is_some() && column != other;
                self.set_values.retain(|value| is_kept(value.column));
                self.derived_values.retain(|value| is_kept(Some(value.column)));
                let time = self.time;
                self.set_values.reserve_exact(1);
                self.set_values.push(SetValue { column, time, commit, reselection: None });
            }
            Effect::Increment(assignment) => {
                let set_commit = self.find_set_value(assignment.column).map(|value| value.commit);
                let value = self.update_derived_value(assignment.column);
                let has_assignment = set_commit == Some(commit)
                    || (value.last_increment != Some(commit)
                        && value.steps.last().is_some_and(|step| step.0 == commit));
                value.last_increment = (!has_assignment).then_some(commit);
                let amount = assignment.action.get_exact_amount();
                value.add_step(
                    commit,
                    amount.map_or_else(|| Step::Assignment(assignment.into()), Step::Amount),
                );
            }
            Effect::Computation(column, assignment) => {
                let step = assignment.map_or(Step::Unknown, |found| Step::Assignment(found.into()));
                let value = self.update_derived_value(column);
                (value.steps, value.last_increment) = (vec![(commit, step)], None);
                value.last_computation = Some(commit);
            }
            Effect::UnreadComputation(column) => {
                let value = self.update_derived_value(column);
                // The selected value stays the expected one, so the comparison finds the difference.
                value.add_step(commit, Step::Amount(0));
                (value.last_increment, value.last_computation) = (None, None);
            }
            Effect::UnreadUpsert => _ = self.unread_upsert.get_or_insert(commit),
        }
    }

    fn update_derived_value(&mut self, column: ColumnId) -> &mut DerivedValue {
        let build_value = || DerivedValue {
            column,
            steps: Vec::new(),
            last_increment: None,
            last_computation: None,
        };
        find_or_append(&mut self.derived_values, |value| value.column == column, build_value)
    }
}

impl DerivedValue {
    fn add_step(&mut self, commit: CommitId, step: Step) {
        self.steps.reserve_exact(1);
        self.steps.push((commit, step));
        if self.steps.len() > MAX_STEP_COUNT {
            let sum_amounts = |(index, pair): (usize, &[(CommitId, Step)])| match pair {
                [(_, Step::Amount(left)), (_, Step::Amount(right))] => {
                    Some((index, Step::Amount(left.saturating_add(*right))))
                }
                _ => None,
            };
            let sum = self.steps.windows(2).enumerate().find_map(sum_amounts);
            let (index, step) = sum.unwrap_or((0, Step::Unknown));
            self.steps.remove(index);
            self.steps[index].1 = step;
        }
    }

    /// Iterates over the steps that `cut` lacks.
    pub fn list_later_steps(&self, cut: &VersionVector) -> impl Iterator<Item = &Step> {
        let steps = self.steps.iter().filter(|(commit, _)| !cut.contains_commit(*commit));
        steps.map(|(_, step)| step)
    }
}

impl OwnWrites {
    /// Returns what [`Self::record_commit`] needs of `mutations`.
    pub fn prepare_commit<'a>(
        &self,
        mutations: impl Iterator<Item = &'a Mutation>,
        sources: &ValueSources,
    ) -> PendingWrites {
        let (mut pending, mut row_count) = (PendingWrites::default(), self.rows.len());
        for Mutation { schema, body } in mutations {
            match body {
                MutationBody::Operations(operations)
                    if row_count + operations.len() <= MAX_WRITTEN_KEY_COUNT =>
                {
                    for operation in operations {
                        let row = identify_row(schema, operation);
                        row_count += usize::from(!self.rows.contains_key(&row));
                        pending.add_operation(row, operation, sources);
                    }
                }
                _ => pending.unlisted_tables.push(schema.id),
            }
        }
        pending
    }

    /// Records that `commit` has made the writes of `pending`.
    pub fn record_commit(&mut self, pending: PendingWrites, commit: CommitId, now: Duration) {
        self.unmeasured_write_count += pending.writes.len();
        for (row, effect) in pending.writes {
            let start_time = *self.start_time.get_or_insert(now);
            let is_listed = self.rows.get(&row).is_some_and(|found| found.time >= start_time);
            self.recent_rows.extend((!is_listed).then_some(row));
            let written = self.rows.entry(row).or_default();
            written.time = now;
            written.apply_effect(effect, commit);
        }
        if 4 * self.unmeasured_write_count > self.rows.len() {
            let byte_count: usize = self.rows.values().map(WrittenRow::measure_allocations).sum();
            (self.row_size, self.unmeasured_write_count) = (byte_count / self.rows.len().max(1), 0);
        }
        if !pending.unlisted_tables.is_empty() {
            self.start_time.get_or_insert(now);
            self.unlisted_tables.extend(pending.unlisted_tables);
            self.unlisted_commits.push_front(commit);
            self.unlisted_commits.truncate(MAX_UNLISTED_COMMIT_COUNT);
        }
        if self.start_time.is_some() {
            let CommitId { origin, sequence } = commit;
            let sequences = self.sequences.entry(origin).or_insert(sequence..=sequence);
            if sequences.end() + 1 == sequence {
                *sequences = *sequences.start()..=sequence;
            }
        }
    }

    pub fn measure_size(&self) -> usize {
        self.rows.capacity() * size_of::<(RowId, WrittenRow)>()
            + self.rows.len() * self.row_size
            + self.recent_rows.capacity() * size_of::<RowId>()
    }

    /// Forgets all but at most `kept_count` of the latest rows. Those writes then count as another session's.
    pub fn remove_oldest_rows(&mut self, kept_count: usize) {
        if let Some(last_index) = self.rows.len().checked_sub(kept_count + 1) {
            let mut times = Vec::from_iter(self.rows.values().map(|row| row.time));
            let last_time = *times.select_nth_unstable(last_index).1;
            self.rows.retain(|_, row| row.time > last_time);
            self.recent_rows.retain(|row| self.rows.contains_key(row));
        }
        self.rows.shrink_to_fit();
        self.recent_rows.shrink_to_fit();
    }

    /// Discards what only applies to the queries so far. Returns the rows that were written since the last call.
    pub fn end_run(&mut self) -> Vec<RowId> {
        self.start_time = None;
        (self.unlisted_tables, self.unlisted_commits, self.sequences) = Default::default();
        std::mem::take(&mut self.recent_rows)
    }

    /// Records that `selection` may have shown the last write of `column` in `row`.
    pub fn record_reselection(&mut self, (row, column): Cell, selection: &Selection) {
        let values = self.rows.get_mut(&row).into_iter().flat_map(|found| &mut found.set_values);
        for value in values.filter(|value| value.column == column) {
            value.reselection = Some(selection.clone());
        }
    }

    /// Makes the writes of `source` count for its copy `target`, whose only writer is the copy.
    pub fn move_rows(
        &mut self,
        source: TableId,
        target: TableId,
        map_column: impl Fn(ColumnId) -> ColumnId,
    ) {
        for (row, mut written) in Vec::from_iter(self.rows.extract_if(|row, _| row.0 == source)) {
            for value in &mut written.set_values {
                value.column = value.column.map(&map_column);
                value.reselection.iter_mut().for_each(|selection| selection.table = target);
            }
            for value in &mut written.derived_values {
                value.column = map_column(value.column);
            }
            self.rows.entry((target, row.1)).or_insert(written);
        }
        self.recent_rows.iter_mut().filter(|row| row.0 == source).for_each(|row| row.0 = target);
        if self.unlisted_tables.remove(&source) {
            self.unlisted_tables.insert(target);
        }
    }

    /// Returns `cut` with the runs of commits that directly follow it.
    pub fn extend_cut(&self, mut cut: VersionVector) -> VersionVector {
        for (&origin, sequences) in &self.sequences {
            if cut.get_sequence(origin) + 1 >= *sequences.start() {
                cut.advance_origin(origin, *sequences.end());
            }
        }
        cut
    }
}

impl PendingWrites {
    fn add_operation(&mut self, row: RowId, operation: &Operation, sources: &ValueSources) {
        if replaces_row(operation) {
            return self.writes.push((row, Effect::Set(None)));
        }
        if matches!(operation, Operation::Upsert { branch: UpsertBranch::Unknown, .. }) {
            self.writes.push((row, Effect::UnreadUpsert));
        }
        for assignment in get_assignments(operation) {
            let column = assignment.column;
            let effect = if assignment.action.is_increment() {
                Effect::Increment(assignment.clone())
            } else if !sources.computed_values.contains(&(row, column)) {
                Effect::Set(Some(column))
            } else if sources.changed_values.contains(&(row, column)) {
                Effect::UnreadComputation(column)
            } else {
                Effect::Computation(column, is_small(assignment).then(|| assignment.clone()))
            };
            self.writes.push((row, effect));
        }
    }
}

/// Returns whether a session may remember the operand of `assignment`.
pub(super) fn is_small(assignment: &Assignment) -> bool {
    measure_values(std::slice::from_ref(assignment.action.get_operand())) <= MAX_OPERAND_BYTES
}
