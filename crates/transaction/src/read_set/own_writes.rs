//! What a session has committed since its queries, so that it does not conflict with itself.

use std::collections::{HashMap, HashSet, VecDeque};
use std::ops::RangeInclusive;
use std::time::Duration;

use rumordb_types::provenance::measure_values;
use rumordb_types::{
    Assignment, ColumnId, CommitId, Mutation, MutationBody, Operation, OriginId, TableId,
    TableSchema, UpsertBranch, VersionVector,
};

use super::operations::{Cell, RowId, identify_row, replaces_row};
use super::selections::Selection;

/// The number of written rows that a session remembers. Of further rows it remembers only the commits.
pub(super) const MAX_WRITTEN_KEY_COUNT: usize = 16_384;
/// The number of those commits. A row of an earlier one can conflict with the session's own write.
const MAX_UNLISTED_COMMIT_COUNT: usize = 256;
/// The number of computed assignments that it remembers for one row. Further ones count as constants.
const MAX_COMPUTED_ASSIGNMENT_COUNT: usize = 16;
/// So do those with a larger value.
const MAX_COMPUTED_VALUE_BYTES: usize = 256;

/// What a session has committed since its queries.
#[derive(Default)]
pub(super) struct OwnWrites {
    /// The time of the first write since the last call of [`Self::end_run`].
    pub start_time: Option<Duration>,
    /// The rows that were written since then.
    recent_rows: Vec<RowId>,
    /// The last write of each row. It outlasts the row's other entries.
    pub last_writes: HashMap<RowId, LastWrite>,
    /// The written columns of each row. `None` stands for all.
    pub rows: HashMap<RowId, Vec<Option<ColumnId>>>,
    /// The sums of the exact increments, after which the session still does not know the value.
    pub amounts: HashMap<(RowId, ColumnId), i128>,
    /// The last commit that has only incremented each value.
    pub last_increments: HashMap<(RowId, ColumnId), CommitId>,
    /// Whether the session's last commit has done so. It had no id when it was recorded.
    pub pending_increments: HashMap<(RowId, ColumnId), bool>,
    /// The last commit that has computed each value from a stored one, which no other session had changed.
    pub last_computations: HashMap<(RowId, ColumnId), CommitId>,
    /// The values that the session's last commit has computed so.
    pending_computations: Vec<(RowId, ColumnId)>,
    /// The first commit that may have inserted each row, by an upsert that could not read it.
    pub unread_upserts: HashMap<RowId, CommitId>,
    /// The rows of such upserts of the session's last commit.
    pending_upserts: Vec<RowId>,
    /// The other assignments whose results the session does not know, in order.
    pub computed_assignments: HashMap<RowId, Vec<Assignment>>,
    /// The tables with rows that `rows` has no room for.
    pub unlisted_tables: HashSet<TableId>,
    /// The commits with such rows, newest first.
    pub unlisted_commits: VecDeque<CommitId>,
    /// Whether the session's last commit is another one. It had no id when it was recorded.
    pub is_last_commit_unlisted: bool,
    /// The first run of consecutive commits in each origin.
    pub sequences: HashMap<OriginId, RangeInclusive<u64>>,
}

/// When a session has last written a row.
#[derive(Default)]
pub(super) struct LastWrite {
    pub time: Duration,
    /// Whether it has ever set a value, and so knows more of the row than its earlier queries have shown.
    pub has_overwrite: bool,
    /// The last write of each column, except for increments, oldest first.
    column_writes: Vec<ColumnWrite>,
    /// The columns with entries in [`OwnWrites`].
    columns: Vec<ColumnId>,
}

impl LastWrite {
    fn find_column_write(&self, column: ColumnId) -> Option<&ColumnWrite> {
        self.column_writes
            .iter()
            .rfind(|write| write.column.is_none_or(|written| written == column))
    }
}

struct ColumnWrite {
    /// `None` stands for all.
    column: Option<ColumnId>,
    time: Duration,
    /// Stands for the queries of the same transaction that have shown the value.
    reselection: Option<Selection>,
}

/// What the values of a commit were computed from.
#[derive(Default)]
pub(super) struct ValueSources {
    /// The tables whose values it computes from their stored rows.
    pub recomputed_tables: HashSet<TableId>,
    /// Those of the values that another session has changed since their query.
    pub changed_values: HashSet<(RowId, ColumnId)>,
}

impl OwnWrites {
    pub(super) fn record_commit(
        &mut self,
        mutations: &[Mutation],
        sources: &ValueSources,
        now: Duration,
    ) {
        for Mutation { schema, body } in mutations {
            match body {
                MutationBody::Operations(operations)
                    if self.rows.len() + operations.len() <= MAX_WRITTEN_KEY_COUNT =>
                {
                    operations
                        .iter()
                        .for_each(|operation| self.add_row(schema, operation, sources, now));
                }
                _ => {
                    self.unlisted_tables.insert(schema.id);
                    self.is_last_commit_unlisted = true;
                }
            }
        }
        if !self.recent_rows.is_empty() || !self.unlisted_tables.is_empty() {
            self.start_time.get_or_insert(now);
        }
    }

    /// Discards what only applies to the queries so far. Returns the rows that were written since the last call.
    pub(super) fn end_run(&mut self) -> Vec<RowId> {
        (self.start_time, self.is_last_commit_unlisted) = (None, false);
        (self.unlisted_tables, self.unlisted_commits, self.sequences) = Default::default();
        std::mem::take(&mut self.recent_rows)
    }

    /// Forgets what the session has written to `row`, except for the time.
    pub(super) fn remove_values(&mut self, row: RowId) {
        self.rows.remove(&row);
        self.computed_assignments.remove(&row);
        self.unread_upserts.remove(&row);
        let Some(last_write) = self.last_writes.get_mut(&row) else { return };
        last_write.column_writes.clear();
        for column in std::mem::take(&mut last_write.columns) {
            self.amounts.remove(&(row, column));
            self.last_increments.remove(&(row, column));
            self.last_computations.remove(&(row, column));
        }
    }

    /// Returns the time of the session's last write of `column` in `row` that is no increment, if it has set
    /// that value, and the query of the same transaction that has shown it.
    pub(super) fn find_write(
        &self,
        row: RowId,
        column: ColumnId,
    ) -> Option<(Duration, Option<&Selection>)> {
        self.rows.get(&row).filter(|columns| contains_column(columns, column))?;
        let last_write = self.last_writes.get(&row)?;
        let write = last_write.find_column_write(column);
        Some(
            write.map_or((last_write.time, None), |write| (write.time, write.reselection.as_ref())),
        )
    }

    /// Records that `selection` has shown the last write of `column` in `row`.
    pub(super) fn record_reselection(&mut self, (row, column): Cell, selection: &Selection) {
        let writes =
            self.last_writes.get_mut(&row).into_iter().flat_map(|last| &mut last.column_writes);
        for write in writes.filter(|write| write.column == column) {
            write.reselection = Some(selection.clone());
        }
    }

    /// Makes the writes of `source` count for its copy `target`, whose only writer is the copy.
    pub(super) fn move_rows(
        &mut self,
        source: TableId,
        target: TableId,
        map_column: impl Fn(ColumnId) -> ColumnId,
    ) {
        let rows: Vec<_> = self.last_writes.keys().filter(|row| row.0 == source).copied().collect();
        for row in rows {
            let new_row = (target, row.1);
            let (columns, computed) =
                (self.rows.remove(&row), self.computed_assignments.remove(&row));
            let Some(last_write) = self.last_writes.get_mut(&row) else { continue };
            let (mut column_writes, old_columns) =
                (std::mem::take(&mut last_write.column_writes), last_write.columns.clone());
            let (time, has_overwrite) = (last_write.time, last_write.has_overwrite);
            if !self.last_writes.contains_key(&new_row) {
                for &column in &old_columns {
                    let amount = self.amounts.get(&(row, column)).copied();
                    self.amounts
                        .extend(amount.map(|amount| ((new_row, map_column(column)), amount)));
                }
                let map_columns = |columns: Vec<Option<ColumnId>>| {
                    columns.into_iter().map(|column| column.map(&map_column)).collect()
                };
                self.rows.extend(columns.map(|columns| (new_row, map_columns(columns))));
                if let Some(mut computed) = computed {
                    computed.iter_mut().for_each(|found| found.column = map_column(found.column));
                    self.computed_assignments.insert(new_row, computed);
                }
                column_writes
                    .iter_mut()
                    .for_each(|write| write.column = write.column.map(&map_column));
                let columns = old_columns.into_iter().map(&map_column).collect();
                self.last_writes
                    .insert(new_row, LastWrite { time, has_overwrite, column_writes, columns });
            }
            self.remove_values(row);
            self.last_writes.remove(&row);
        }
        self.recent_rows.iter_mut().filter(|row| row.0 == source).for_each(|row| row.0 = target);
        if self.unlisted_tables.remove(&source) {
            self.unlisted_tables.insert(target);
        }
    }

    fn add_row(
        &mut self,
        schema: &TableSchema,
        operation: &Operation,
        sources: &ValueSources,
        now: Duration,
    ) {
        if matches!(operation, Operation::Skip { .. }) {
            return;
        }
        let row = identify_row(schema, operation);
        let is_computed = sources.recomputed_tables.contains(&schema.id);
        let columns = self.rows.entry(row).or_default();
        let last_write = self.last_writes.entry(row).or_default();
        if last_write.time < self.start_time.unwrap_or(now) || self.recent_rows.is_empty() {
            self.recent_rows.push(row);
        }
        if matches!(operation, Operation::Upsert { branch: UpsertBranch::Unknown, .. }) {
            self.pending_upserts.push(row);
        }
        let build_write = |column| ColumnWrite { column, time: now, reselection: None };
        match operation {
            Operation::Upsert { assignments, .. } | Operation::Update { assignments, .. }
                if !replaces_row(operation) =>
            {
                for assignment @ Assignment { column, action } in assignments {
                    if !action.is_increment() {
                        last_write.column_writes.retain(|write| write.column != Some(*column));
                        last_write.column_writes.push(build_write(Some(*column)));
                    }
                    if !last_write.columns.contains(column) {
                        last_write.columns.push(*column);
                    }
                    *self.pending_increments.entry((row, *column)).or_insert(true) &=
                        action.is_increment();
                    match action.get_exact_amount() {
                        Some(amount) => {
                            let sum = self.amounts.entry((row, *column)).or_default();
                            *sum = sum.saturating_add(amount);
                        }
                        _ if action.is_increment()
                            || (is_computed
                                && !sources.changed_values.contains(&(row, *column))) =>
                        {
                            if !action.is_increment() {
                                self.amounts.remove(&(row, *column));
                                self.pending_computations.push((row, *column));
                            }
                            let computed = self.computed_assignments.entry(row).or_default();
                            computed.retain(|earlier| {
                                action.is_increment() || earlier.column != *column
                            });
                            let is_small =
                                measure_values(std::slice::from_ref(action.get_operand()))
                                    <= MAX_COMPUTED_VALUE_BYTES;
                            if is_small && computed.len() < MAX_COMPUTED_ASSIGNMENT_COUNT {
                                computed.push(assignment.clone());
                            } else {
                                columns.push(Some(*column));
                            }
                        }
                        _ if is_computed => {}
                        _ => columns.push(Some(*column)),
                    }
                }
            }
            _ => {
                columns.push(None);
                last_write.column_writes = vec![build_write(None)];
            }
        }
        columns.sort_unstable();
        columns.dedup();
        last_write.time = now;
        last_write.has_overwrite |= !columns.is_empty();
        // A column that the session has set is compared with a later query, which may have shown any of its
        // increments. Only a query of the same transaction has shown none.
        let has_unknown_source = |column| {
            contains_column(columns, column)
                && last_write
                    .find_column_write(column)
                    .is_none_or(|write| write.reselection.is_none())
        };
        for &column in last_write.columns.iter().filter(|&&column| has_unknown_source(column)) {
            self.amounts.remove(&(row, column));
        }
        if let Some(computed) = self.computed_assignments.get_mut(&row) {
            computed.retain(|assignment| !has_unknown_source(assignment.column));
        }
    }

    /// Returns `cut` with the runs of commits that directly follow it.
    pub(super) fn extend_cut(&self, mut cut: VersionVector) -> VersionVector {
        for (&origin, sequences) in &self.sequences {
            if cut.get_sequence(origin) + 1 >= *sequences.start() {
                cut.advance_origin(origin, *sequences.end());
            }
        }
        cut
    }

    pub(super) fn record_commit_id(&mut self, last_commit: Option<CommitId>) {
        let increments = self.pending_increments.drain().filter(|&(_, is_increment)| is_increment);
        self.last_increments
            .extend(increments.filter_map(|(value, _)| Some((value, last_commit?))));
        let computations = self.pending_computations.drain(..);
        self.last_computations.extend(computations.filter_map(|value| Some((value, last_commit?))));
        for (row, commit) in
            self.pending_upserts.drain(..).filter_map(|row| Some((row, last_commit?)))
        {
            self.unread_upserts.entry(row).or_insert(commit);
        }
        if let Some(CommitId { origin, sequence }) = self.start_time.and(last_commit) {
            let sequences = self.sequences.entry(origin).or_insert(sequence..=sequence);
            if sequences.end() + 1 == sequence {
                *sequences = *sequences.start()..=sequence;
            }
        }
        if let (true, Some(commit)) =
            (std::mem::take(&mut self.is_last_commit_unlisted), last_commit)
        {
            self.unlisted_commits.push_front(commit);
            self.unlisted_commits.truncate(MAX_UNLISTED_COMMIT_COUNT);
        }
    }
}

/// Returns whether `columns`, an entry of [`OwnWrites::rows`], includes `column`.
fn contains_column(columns: &[Option<ColumnId>], column: ColumnId) -> bool {
    columns.contains(&None) || columns.contains(&Some(column))
}
