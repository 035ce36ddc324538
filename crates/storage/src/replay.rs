//! The conflict rule: the replay of the operations on one key.
//!
//! Operations apply in the order of commit timestamp, commit id and position in the commit. Each
//! column remembers the commits that contributed to its value. Whatever an operation overwrites
//! without having seen all of those, and any operation that cannot apply, is a conflict.

use itertools::Itertools;
use rumordb_types::conflict_rule::CheckedInserts;
use rumordb_types::{
    Assignment, ColumnId, CommitId, ConflictRule, ExclusiveTable, HybridTimestamp, MetadataField,
    MetadataTag, OriginId, ResentInserts, TableSchema, UpsertBranch, Value,
};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::expiry::{Expiry, KeyExpiries};
use crate::operation::{Action, CommitHeader, Key, Provenance, Row};
use crate::replica::Table;
use crate::stamps::KeyStamps;

pub use rumordb_types::conflict::ConflictKind;

/// Marks a commit whose deletions have seen an insert if they have seen an equal one that followed it.
/// A client that resends an insert elsewhere, and deletes the row there, then causes no conflict.
#[derive(Serialize, Deserialize)]
pub struct ResendRule;

impl MetadataField for ResendRule {
    const TAG: MetadataTag = MetadataTag::ResendRule;
}

/// Values with the indices of their columns.
pub(crate) type ColumnValues = Vec<(usize, Value)>;

/// The last two commits of each origin that contributed to a value. A commit that has seen one has
/// seen the earlier ones, unless that one is the commit itself.
type Writers = Vec<CommitId>;

/// The number of writers of a column that [`KeyState::limit_writers`] keeps.
const MAX_WRITER_COUNT: usize = 12;
/// Stands for any writers: no commit has seen it.
const UNKNOWN_WRITER: CommitId = CommitId { origin: OriginId(0), sequence: u64::MAX };

/// What one operation lost or overwrote.
#[derive(Debug)]
pub(crate) struct ReplayConflict {
    pub kind: ConflictKind,
    /// The commits whose writes were lost, if they are not the operation's own.
    pub losers: Vec<CommitId>,
    pub lost_values: ColumnValues,
    pub winning_values: ColumnValues,
}

/// The state of a key after a prefix of its operations.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct KeyState {
    #[serde(skip)]
    pub row: Option<Row>,
    /// The last change of `row`, until the caller takes it.
    #[serde(skip)]
    pub row_change: Option<RowChange>,
    /// The commit that inserted `row`. It is the only writer of the columns that were not assigned.
    inserter: Option<CommitId>,
    /// The timestamp of `inserter`. Without it, as in a stored summary, the insert counts as recent.
    #[serde(skip)]
    insert_timestamp: Option<HybridTimestamp>,
    /// The first commit of each origin that has repeated that insert. Without them, as in a stored
    /// summary, a deletion reports at least its true conflicts.
    #[serde(skip)]
    resends: Vec<CommitId>,
    column_writers: Vec<(ColumnId, Writers)>,
    /// Whether an update has applied since `row` was inserted.
    pub is_updated: bool,
    /// The deletions since there last was a row.
    deleters: Vec<(CommitId, HybridTimestamp)>,
    /// The last of those that was a change of the primary key, with the new key. While there is a row:
    /// the change that has inserted it, with the old key.
    key_change: Option<(CommitId, Key)>,
    /// Present once the key has had a stamp. A stored summary has it after its other parts.
    #[serde(skip)]
    pub stamps: Option<Box<KeyStamps>>,
    /// The writers whose values the next operation may not have been able to read: see
    /// [`crate::conflicts::hidden_values`]. Only the search for conflicts sets them.
    #[serde(skip)]
    pub hidden_writers: Vec<CommitId>,
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum RowChange {
    /// The row is that of the operation.
    Replaced,
    Modified,
}

impl KeyState {
    /// Returns whether the next operation has no effect on the row and its conflicts, because it is a stamp
    /// or a second copy of a store's write. Only the others must be passed to [`Self::apply_operation`].
    pub fn skip_operation(&mut self, Provenance { commit, action, .. }: &Provenance) -> bool {
        let Action::Stamp(stamp) = action else {
            return self.stamps.as_ref().is_some_and(|stamps| stamps.is_repeated(commit.id));
        };
        let deleters = self.deleters.iter().map(|(deleter, _)| deleter);
        let named_commits = Vec::from_iter(self.list_writers().chain(deleters).copied());
        self.stamps.get_or_insert_default().add_stamp(commit.id, stamp, &named_commits);
        true
    }

    /// Applies the next operation, whose stored row is `row`.
    pub fn apply_operation(
        &mut self,
        schema: &TableSchema,
        Provenance { commit, action, .. }: &Provenance,
        row: &Row,
    ) -> Option<ReplayConflict> {
        match (action, &self.row) {
            (Action::Delete, _) => self.delete_row(schema, commit, None),
            (Action::ChangeKey(new_key), _) => self.delete_row(schema, commit, Some(new_key)),
            (Action::Update(assignments), None) => {
                let lost_values = list_assigned_values(schema, assignments);
                Some(ReplayConflict::new(ConflictKind::MissingRow, vec![], lost_values, vec![]))
            }
            (Action::Update(_) | Action::Upsert(..), Some(current))
                if let Some(stamps) = &self.stamps
                    && stamps.is_foreign_row(commit, schema, current) =>
            {
                let kind = ConflictKind::MissingRow;
                Some(ReplayConflict::from_ignored_operation(kind, schema, action, row))
            }
            (Action::Skip(_) | Action::Stamp(_), _) | (Action::InsertIfExpired, Some(_)) => None,
            (Action::InsertIfExpired, None) if self.has_deletion_after_copy(commit) => None,
            // The expired row may have had writes that the copy lacks, and those are erased.
            (Action::InsertIfExpired, None) => {
                self.insert_absent_row(schema, commit, action, row).or_else(|| {
                    Some(ReplayConflict::new(
                        ConflictKind::ExpiredRow,
                        vec![],
                        vec![],
                        list_values(row),
                    ))
                })
            }
            (Action::InsertNew | Action::InsertIfAbsent, None)
                if self.may_repeat_deleted_insert(schema, commit) =>
            {
                let kind = ConflictKind::SkippedInsert;
                Some(ReplayConflict::from_ignored_operation(kind, schema, action, row))
            }
            (_, None) => self.insert_absent_row(schema, commit, action, row),
            (Action::Upsert(assignments, ..) | Action::UpsertVersion1(assignments), Some(_))
                if commit.dependencies.rule != ConflictRule::Version1
                    && self.is_resent_upsert(schema, row, assignments) =>
            {
                // Its assignments are writes, which a concurrent update can still lose.
                self.update_row(schema, commit, assignments);
                self.is_updated = false;
                if self.is_checked_insert(schema, commit, action) {
                    let (kind, values) = (ConflictKind::SkippedInsert, list_values(row));
                    return Some(ReplayConflict::new(kind, vec![], values.clone(), values));
                }
                self.add_resend(commit.id);
                None
            }
            (
                Action::Update(assignments)
                | Action::Upsert(assignments, ..)
                | Action::UpsertVersion1(assignments),
                Some(_),
            ) => self.update_row(schema, commit, assignments),
            (_, Some(current))
                if current == row
                    && !self.is_other_key_change(commit, action)
                    && !self.is_checked_insert(schema, commit, action) =>
            {
                let conflict = self.find_merged_row(commit, action, row);
                if conflict.is_none() {
                    self.add_resend(commit.id);
                }
                conflict
            }
            (Action::InsertNew | Action::InsertIfAbsent, Some(current)) => {
                let differing = (0..row.len()).filter(|&index| row[index] != current[index]);
                let mut writers =
                    differing.flat_map(|index| self.get_writers(schema.columns[index].id));
                let has_unseen_writer = writers.any(|&writer| !commit.has_seen(writer));
                // Without the row's insert, the updates that the statement has seen had no effect.
                let may_have_inserted = commit.lists_unread_values()
                    && (self.inserter.is_some_and(|inserter| !commit.has_seen(inserter))
                        || self.is_row_hidden(schema, commit));
                (has_unseen_writer || may_have_inserted || *action == Action::InsertNew).then(
                    || {
                        let (lost, winning) = (list_values(row), list_values(current));
                        ReplayConflict::new(ConflictKind::SkippedInsert, vec![], lost, winning)
                    },
                )
            }
            (
                Action::Insert
                | Action::BulkInsert
                | Action::InsertMoved(_)
                | Action::InsertMovedVersion1,
                Some(current),
            ) => {
                let losers = self.list_writers().copied().collect();
                let (lost, winning) = (list_values(current), list_values(row));
                self.write_row(commit, action, row);
                Some(ReplayConflict::new(ConflictKind::DuplicateKey, losers, lost, winning))
            }
        }
    }

    /// Removes the row if an expiry of `table` hides it from queries. Returns its conflict if it is late.
    pub fn remove_expired_row(&mut self, table: &Table) -> Option<ReplayConflict> {
        self.take_expired_row(table, None).and_then(|row| self.find_late_row(table, &row))
    }

    /// Removes and returns the row if an expiry of `table` hides it from `reader`, or from a query without
    /// one. The reader is an operation, with what the expiries have seen of its key.
    pub fn take_expired_row(
        &mut self,
        Table { schema, expiries, .. }: &Table,
        reader: Option<(&Provenance, &KeyExpiries)>,
    ) -> Option<Row> {
        let is_applicable = |(index, expiry): (usize, &Expiry)| {
            let is_covered = |&commit: &CommitId| expiries.bounds.covers_commit(expiry, commit);
            if !self.get_writers(expiry.get_column_id()).last().is_none_or(is_covered) {
                return false;
            }
            reader.is_none_or(|(reader, key_expiries)| {
                let is_own_row = self.list_writers().any(|&writer| writer == reader.commit.id);
                let is_refreshed = key_expiries.is_refreshed_after(index, reader.get_position());
                expiry.precedes_operation(reader, is_refreshed, is_own_row)
                    || !is_refreshed && !is_covered(&reader.commit.id)
            })
        };
        self.row.as_ref().filter(|row| expiries.hides_row(schema, row, is_applicable))?;
        self.key_change = None;
        self.row.take()
    }

    /// Returns the conflict of `row`, which has just expired, if its expiry had not seen all its writers.
    pub fn find_late_row(
        &self,
        Table { schema, expiries, .. }: &Table,
        row: &Row,
    ) -> Option<ReplayConflict> {
        self.list_writers().any(|&writer| !expiries.has_seen_writer(schema, row, writer)).then(
            || ReplayConflict::new(ConflictKind::ExpiredRow, vec![], list_values(row), vec![]),
        )
    }

    /// Records that `commit`, which precedes other operations, may have contributed to the columns
    /// of `assignments`. Later operations then report at least their true conflicts.
    pub fn add_late_writer(&mut self, commit: &CommitHeader, assignments: &[Assignment]) {
        for Assignment { column, .. } in assignments {
            let writers = find_writers(&mut self.column_writers, self.inserter, *column);
            self.stamps.iter_mut().for_each(|stamps| stamps.add_writer(commit, writers));
            add_commit(writers, commit.id, |&writer| writer, &[]);
        }
        self.prune_hidden_writes();
    }

    /// Discards what the stamps record of the commits that are no longer writers.
    fn prune_hidden_writes(&mut self) {
        let Some(mut stamps) = self.stamps.take() else { return };
        stamps.hidden_writes.retain_writers(|commit| self.list_writers().contains(&commit));
        self.stamps = Some(stamps);
    }

    /// Bounds the size of the state, with the same effect. Every origin may increment a counter.
    pub fn limit_writers(&mut self) {
        for (_, writers) in &mut self.column_writers {
            if writers.len() > MAX_WRITER_COUNT {
                writers.splice(..writers.len() - 1, [UNKNOWN_WRITER]);
            }
        }
    }

    /// Returns whether `commit` has not seen one of the deletions since there last was a row.
    pub fn has_unseen_deletion(&self, commit: &CommitHeader) -> bool {
        self.deleters.iter().any(|&(deleter, _)| !has_seen(commit, &self.stamps, deleter))
    }

    /// Returns whether the read of the rows that `commit` copies has not seen one of those deletions.
    fn has_deletion_after_copy(&self, commit: &CommitHeader) -> bool {
        let rule = &commit.dependencies.rule;
        self.has_unseen_deletion(commit)
            || self.deleters.iter().any(|&(deleter, _)| rule.has_copied_before(deleter))
    }

    /// Returns whether the last deletion may have removed an earlier copy of an insert of `commit`: see
    /// [`ResentInserts`]. The earlier deletions do not count, because an erasure can add to them.
    fn may_repeat_deleted_insert(&self, schema: &TableSchema, commit: &CommitHeader) -> bool {
        self.deleters.last().is_some_and(|&(deleter, timestamp)| {
            let may_repeat = |ResentInserts { tables, receipt_cut }| {
                tables.contains(&schema.id) && !receipt_cut.contains_commit(deleter)
            };
            commit.is_concurrent_with(deleter, timestamp)
                && commit.dependencies.rule.get_field().is_some_and(may_repeat)
        })
    }

    /// Returns the commit that has inserted the row, if there is a row.
    pub fn get_inserter(&self) -> Option<CommitId> {
        self.row.as_ref().and(self.inserter)
    }

    /// Returns whether the row's insert is neither seen by `commit` nor known to have been visible to it.
    pub fn has_concurrent_inserter(&self, commit: &CommitHeader) -> bool {
        self.get_inserter().is_some_and(|inserter| match self.insert_timestamp {
            Some(timestamp) => {
                commit.is_concurrent_with(inserter, timestamp)
                    && !commit.dependencies.rule.was_readable(inserter, timestamp)
            }
            None => !commit.has_seen(inserter),
        })
    }

    /// Returns whether the next `operation` may be an upsert that loses values by its branch. With a
    /// row, the result depends only on the row's inserter, so it holds at any position among the updates.
    pub fn may_change_upsert_branch(&self, schema: &TableSchema, operation: &Provenance) -> bool {
        let Action::Upsert(assignments, branch, _) = &operation.action else { return false };
        let Some(inserter) = self.get_inserter() else { return *branch == UpsertBranch::Update };
        let increments = assignments.iter().filter(|assignment| assignment.action.is_increment());
        schema.primary_key.len() + increments.count() < schema.columns.len()
            && match branch {
                UpsertBranch::Insert => true,
                UpsertBranch::Update => false,
                UpsertBranch::Unknown => {
                    !operation.commit.has_seen(inserter)
                        || self.is_row_hidden(schema, &operation.commit)
                }
            }
    }

    /// Returns whether `action` is an insert that has followed a read, and so repeats no other commit's.
    fn is_checked_insert(
        &self,
        schema: &TableSchema,
        commit: &CommitHeader,
        action: &Action,
    ) -> bool {
        let tables = || commit.dependencies.rule.get_field::<CheckedInserts>();
        let may_insert = match action {
            Action::Insert | Action::BulkInsert | Action::InsertNew => true,
            Action::InsertIfAbsent | Action::Upsert(..) => {
                self.inserter.is_some_and(|inserter| !self.has_seen_commit(commit, inserter))
            }
            _ => false,
        };
        may_insert
            && self.inserter != Some(commit.id)
            && tables().is_some_and(|tables| tables.0.contains(&schema.id))
    }

    /// Returns whether the next operation, of `commit`, may have found no row although it has seen the row's insert.
    pub fn is_row_hidden(&self, schema: &TableSchema, commit: &CommitHeader) -> bool {
        let is_unread = |(inserter, row)| {
            commit.has_seen(inserter)
                && follows_earlier_read((inserter, true), commit, (schema, row), None)
        };
        !self.hidden_writers.is_empty()
            || self.inserter.zip(self.row.as_ref()).is_some_and(is_unread)
    }

    /// Returns whether the next operation, of `commit`, has seen `other`, in its cut or at its store.
    pub fn has_seen_commit(&self, commit: &CommitHeader, other: CommitId) -> bool {
        has_seen(commit, &self.stamps, other)
    }

    /// Iterates over the writers of `column` whose values the next operation, of `commit`, has not read.
    pub fn list_unread_writers(
        &self,
        commit: &CommitHeader,
        column: ColumnId,
    ) -> impl Iterator<Item = CommitId> {
        self.get_writers(column).iter().copied().filter(move |writer| {
            !has_seen_value(commit, &self.stamps, *writer) || self.hidden_writers.contains(writer)
        })
    }

    /// Returns the increments of the next `operation` that a value discards which it has not read: NULL, NaN
    /// or an infinity.
    pub fn find_discarded_increments(
        &self,
        schema: &TableSchema,
        Provenance { commit, action, .. }: &Provenance,
    ) -> Option<ReplayConflict> {
        let (row, assignments) = (self.row.as_ref()?, action.get_assignments()?);
        let find_values = |Assignment { column, action }: &Assignment| {
            let index = schema.find_column_by_id(*column).filter(|_| action.is_increment())?;
            (!is_finite(&row[index])
                && commit.lists_unread_values()
                && self.list_unread_writers(commit, *column).next().is_some())
            .then(|| ((index, action.get_operand().clone()), (index, row[index].clone())))
        };
        let (lost, winning): (Vec<_>, Vec<_>) = assignments.iter().filter_map(find_values).unzip();
        // A statement that fails is listed whole.
        (!lost.is_empty() && evaluate_assignments(schema, row, assignments).is_some())
            .then(|| ReplayConflict::new(ConflictKind::FailedIncrement, vec![], lost, winning))
    }

    /// Returns whether the next `operation` sets a value, and may fail to by an increment of a column
    /// with a concurrent write.
    pub fn has_conditional_assignment(
        &self,
        Provenance { commit, action, .. }: &Provenance,
    ) -> bool {
        let assignments = action.get_assignments().unwrap_or_default();
        let may_fail = |Assignment { column, action }: &Assignment| {
            action.is_increment() && self.list_unread_writers(commit, *column).next().is_some()
        };
        assignments.iter().any(|assignment| !assignment.action.is_increment())
            && assignments.iter().any(may_fail)
            && commit.lists_unread_values()
    }

    /// Returns whether `action` moves a row onto this one, unless a concurrent commit has moved this one
    /// from the same key.
    fn is_other_key_change(&self, commit: &CommitHeader, action: &Action) -> bool {
        match (action, &self.key_change) {
            (Action::InsertMoved(old_key), Some((other, other_old_key))) => {
                old_key != other_old_key || commit.has_seen(*other)
            }
            _ => matches!(action, Action::InsertMoved(_) | Action::InsertMovedVersion1),
        }
    }

    /// Returns the conflict of the insert of `row`, if a change of a key has written an equal one. The
    /// first such insert is then no resend, unless it has seen the change and the row was updated since.
    fn find_merged_row(
        &mut self,
        commit: &CommitHeader,
        action: &Action,
        row: &Row,
    ) -> Option<ReplayConflict> {
        let kind = match action {
            Action::Insert | Action::BulkInsert => ConflictKind::DuplicateKey,
            Action::InsertNew => ConflictKind::SkippedInsert,
            Action::InsertIfAbsent if self.has_concurrent_inserter(commit) => {
                ConflictKind::SkippedInsert
            }
            _ => return None,
        };
        let is_reload = self.is_updated && !self.has_concurrent_inserter(commit);
        (self.key_change.take().is_some() && !is_reload)
            .then(|| ReplayConflict::new(kind, vec![], list_values(row), list_values(row)))
    }

    fn add_resend(&mut self, commit: CommitId) {
        if self.inserter.iter().chain(&self.resends).all(|known| known.origin != commit.origin) {
            self.resends.push(commit);
        }
    }

    /// Returns the named commits that have contributed to the value of `column`.
    pub fn get_writers(&self, column: ColumnId) -> &[CommitId] {
        let entry = self.column_writers.iter().find(|(id, _)| *id == column);
        entry.map_or(self.inserter.as_slice(), |(_, writers)| writers)
    }

    pub fn list_writers(&self) -> impl Iterator<Item = &CommitId> {
        self.inserter.iter().chain(self.column_writers.iter().flat_map(|(_, writers)| writers))
    }

    fn insert_absent_row(
        &mut self,
        schema: &TableSchema,
        commit: &CommitHeader,
        action: &Action,
        row: &Row,
    ) -> Option<ReplayConflict> {
        let is_concurrent = |&(id, timestamp): &(CommitId, HybridTimestamp)| match action {
            Action::Upsert(..)
                if self.stamps.as_ref().is_some_and(|all| all.is_deletion_unread(commit, id)) =>
            {
                true
            }
            _ if self
                .stamps
                .as_ref()
                .is_some_and(|stamps| stamps.follows_at_store(commit.id, id)) =>
            {
                false
            }
            _ if follows_earlier_read((id, false), commit, (schema, row), None) => {
                let deletion = (id.origin.get_node(), timestamp);
                !commit.dependencies.rule.was_visible(commit.timestamp, deletion)
            }
            // The statement has read the row, so the deletion was not visible, whatever the clocks show.
            Action::Upsert(_, UpsertBranch::Update, _) => !commit.has_seen(id),
            _ => commit.is_concurrent_with(id, timestamp),
        };
        let losers: Vec<_> =
            self.deleters.drain(..).filter(is_concurrent).map(|(id, _)| id).collect();
        self.write_row(commit, action, row);
        (!losers.is_empty()).then(|| {
            ReplayConflict::new(ConflictKind::InsertAfterDelete, losers, vec![], list_values(row))
        })
    }

    fn write_row(&mut self, commit: &CommitHeader, action: &Action, row: &Row) {
        self.key_change = match action {
            Action::InsertMoved(old_key) => Some((commit.id, old_key.clone())),
            _ => None,
        };
        (self.row, self.is_updated) = (Some(row.clone()), false);
        self.insert_timestamp = Some(commit.timestamp);
        (self.row_change, self.inserter) = (Some(RowChange::Replaced), Some(commit.id));
        self.column_writers.clear();
        self.resends.clear();
        self.stamps.iter_mut().for_each(|stamps| stamps.add_writer(commit, &[]));
        self.prune_hidden_writes();
    }

    /// Removes the row, for a deletion or for the change of its key to `new_key`.
    fn delete_row(
        &mut self,
        schema: &TableSchema,
        commit: &CommitHeader,
        new_key: Option<&Key>,
    ) -> Option<ReplayConflict> {
        add_commit(&mut self.deleters, (commit.id, commit.timestamp), |deleter| deleter.0, &[]);
        let conflict = match self.row.take() {
            Some(row) => {
                self.key_change = None;
                let mut losers = Vec::from_iter(self.list_writers().copied());
                losers.retain(|&writer| !has_seen_value(commit, &self.stamps, writer));
                for column in schema.columns.iter().map(|column| column.id) {
                    losers.extend(self.get_writers(column).iter().filter(|&&writer| {
                        is_hidden_at_store(commit, &self.stamps, column, writer)
                            || follows_earlier_read(
                                (writer, self.inserter == Some(writer)),
                                commit,
                                (schema, &row),
                                Some(column),
                            )
                    }));
                }
                let is_seen = |&resend: &CommitId| {
                    commit.has_seen(resend)
                        && !follows_earlier_read((resend, true), commit, (schema, &row), None)
                };
                if self.resends.iter().any(is_seen)
                    && commit.dependencies.rule.has_field::<ResendRule>()
                {
                    losers.retain(|&loser| Some(loser) != self.inserter);
                }
                losers.extend(&self.hidden_writers);
                let kind = ConflictKind::ConcurrentDelete;
                (!losers.is_empty())
                    .then(|| ReplayConflict::new(kind, losers, list_values(&row), vec![]))
            }
            None => {
                let rival = self.key_change.as_ref().filter(|(id, _)| !commit.has_seen(*id));
                (rival.is_some() || new_key.is_some()).then(|| {
                    let losers = Vec::from_iter(rival.map(|(id, _)| *id));
                    let [lost, winning] = [new_key, rival.map(|(_, key)| key)]
                        .map(|key| key.map_or(vec![], |key| list_key_values(schema, key)));
                    ReplayConflict::new(ConflictKind::ConcurrentKeyChange, losers, lost, winning)
                })
            }
        };
        if let Some(new_key) = new_key {
            self.key_change = Some((commit.id, new_key.clone()));
        }
        conflict
    }

    /// Returns whether an upsert of `row` repeats the insert that wrote the current row.
    fn is_resent_upsert(
        &self,
        schema: &TableSchema,
        row: &Row,
        assignments: &[Assignment],
    ) -> bool {
        let keeps_value = |assignment: &Assignment| assignment.keeps_value(schema, row);
        !self.is_updated && self.row.as_ref() == Some(row) && assignments.iter().all(keeps_value)
    }

    /// Applies `assignments` to the row, if there is one.
    pub fn update_row(
        &mut self,
        schema: &TableSchema,
        commit: &CommitHeader,
        assignments: &[Assignment],
    ) -> Option<ReplayConflict> {
        let row = self.row.as_mut()?;
        let Some(results) = evaluate_assignments(schema, row, assignments) else {
            let lost = list_assigned_values(schema, assignments);
            let winning = lost.iter().map(|&(index, _)| (index, row[index].clone())).collect();
            return Some(ReplayConflict::new(ConflictKind::FailedIncrement, vec![], lost, winning));
        };
        self.is_updated = true;
        let (mut losers, mut lost, mut winning) = (Vec::new(), Vec::new(), Vec::new());
        for ((index, value), assignment) in results.into_iter().zip(assignments) {
            let writers = find_writers(&mut self.column_writers, self.inserter, assignment.column);
            // An amount that is not finite replaces the value, as an assignment does.
            let is_increment = assignment.action.is_increment()
                && (is_finite(assignment.action.get_operand()) || !commit.lists_unread_values());
            if is_increment {
                let key = (schema.id, schema.primary_key.iter().map(|&index| &row[index]));
                let rule = &commit.dependencies.rule;
                if let Some(replaced) = rule.find_replaced_increment(key, assignment.column) {
                    writers.retain(|&writer| writer != replaced);
                }
                if let Some(stamps) = &mut self.stamps {
                    stamps.add_writer(commit, writers);
                    stamps.merge_writers(commit.id, assignment.column, writers);
                }
            } else {
                self.stamps.iter_mut().for_each(|stamps| stamps.add_writer(commit, &[]));
                writers.retain(|&writer| {
                    !has_seen_value(commit, &self.stamps, writer)
                        || self.hidden_writers.contains(&writer)
                        || is_hidden_at_store(commit, &self.stamps, assignment.column, writer)
                        || follows_earlier_read(
                            (writer, self.inserter == Some(writer)),
                            commit,
                            (schema, row),
                            Some(assignment.column),
                        )
                });
                // In version 1, the unseen writers of an equal value remain its writers.
                let is_overwritten =
                    value != row[index] || commit.dependencies.rule != ConflictRule::Version1;
                if is_overwritten && !writers.is_empty() {
                    losers.append(writers);
                    lost.push((index, row[index].clone()));
                    winning.push((index, value.clone()));
                }
            }
            let hidden_writers = Some(&self.hidden_writers[..])
                .filter(|hidden| !hidden.is_empty() && commit.lists_unread_values());
            add_commit(writers, commit.id, |&writer| writer, hidden_writers.unwrap_or_default());
            if row[index] != value {
                (row[index], self.row_change) = (value, Some(RowChange::Modified));
            }
        }
        self.prune_hidden_writes();
        let is_exclusive = || {
            commit.dependencies.rule.get_field().is_some_and(|ExclusiveTable(id)| id == schema.id)
        };
        (!losers.is_empty() && !is_exclusive())
            .then(|| ReplayConflict::new(ConflictKind::ConcurrentUpdate, losers, lost, winning))
    }
}

impl ReplayConflict {
    pub fn new(
        kind: ConflictKind,
        mut losers: Vec<CommitId>,
        lost_values: ColumnValues,
        winning_values: ColumnValues,
    ) -> Self {
        losers.sort_unstable();
        losers.dedup();
        Self { kind, losers, lost_values, winning_values }
    }

    /// Returns the conflict of an operation that is void, or whose table was dropped concurrently.
    pub fn from_ignored_operation(
        kind: ConflictKind,
        schema: &TableSchema,
        action: &Action,
        row: &Row,
    ) -> Self {
        let lost_values = match action {
            Action::Update(assignments) | Action::Upsert(assignments, UpsertBranch::Update, _) => {
                list_assigned_values(schema, assignments)
            }
            Action::Delete | Action::Skip(_) => Vec::new(),
            Action::ChangeKey(new_key) => list_key_values(schema, new_key),
            _ => list_values(row),
        };
        Self::new(kind, vec![], lost_values, vec![])
    }
}

fn find_writers(
    column_writers: &mut Vec<(ColumnId, Writers)>,
    inserter: Option<CommitId>,
    column: ColumnId,
) -> &mut Writers {
    let index = column_writers.iter().position(|(id, _)| *id == column).unwrap_or_else(|| {
        column_writers.push((column, Vec::from_iter(inserter)));
        column_writers.len() - 1
    });
    &mut column_writers[index].1
}

/// Adds `added` to `commits`, and keeps the last two of its origin. It displaces none of `hidden_commits`.
fn add_commit<T: PartialEq>(
    commits: &mut Vec<T>,
    added: T,
    get_id: impl Copy + Fn(&T) -> CommitId,
    hidden_commits: &[CommitId],
) {
    if commits.contains(&added) {
        return;
    }
    let origin = get_id(&added).origin;
    commits.push(added);
    let of_origin =
        commits.iter().map(get_id).filter(|id| id.origin == origin && !hidden_commits.contains(id));
    if of_origin.clone().count() > 2 {
        let earliest = of_origin.min();
        commits.retain(|commit| Some(get_id(commit)) != earliest);
    }
}

/// Returns whether a sum with `value` depends on its other operand.
pub(crate) fn is_finite(value: &Value) -> bool {
    match value {
        Value::Float(bits) => f64::from_bits(*bits).is_finite(),
        _ => *value != Value::Null,
    }
}

pub(crate) fn list_key_values(schema: &TableSchema, key: &Key) -> ColumnValues {
    schema.primary_key.iter().copied().zip(key.iter().cloned()).collect()
}

/// Returns whether `commit` has read `column` of `row`, or with `None` any column, at a cut without `writer`.
fn follows_earlier_read(
    (writer, is_inserter): (CommitId, bool),
    commit: &CommitHeader,
    (schema, row): (&TableSchema, &Row),
    column: Option<ColumnId>,
) -> bool {
    let key = schema.primary_key.iter().map(|&index| &row[index]);
    writer != commit.id
        && commit.dependencies.rule.has_read_before_writer(
            (schema.id, key),
            column,
            writer,
            is_inserter,
        )
}

/// Returns whether the next operation of `commit`, on a key with `stamps`, has seen `other`.
fn has_seen(commit: &CommitHeader, stamps: &Option<Box<KeyStamps>>, other: CommitId) -> bool {
    commit.has_seen(other)
        || stamps.as_ref().is_some_and(|stamps| stamps.has_seen_at_store(commit.id, other))
}

/// Returns whether that operation has seen `writer`, and no [store's transaction](crate::hidden_writes) has hidden its value.
fn has_seen_value(
    commit: &CommitHeader,
    stamps: &Option<Box<KeyStamps>>,
    writer: CommitId,
) -> bool {
    has_seen(commit, stamps, writer)
        && !stamps.as_ref().is_some_and(|stamps| stamps.is_hidden(commit, writer))
}

/// Returns whether that operation has read `column` from a pending overwrite that has hidden `writer`.
fn is_hidden_at_store(
    commit: &CommitHeader,
    stamps: &Option<Box<KeyStamps>>,
    column: ColumnId,
    writer: CommitId,
) -> bool {
    stamps.as_ref().is_some_and(|stamps| stamps.is_hidden_at_store(commit.id, column, writer))
}

pub(crate) fn list_values(row: &Row) -> ColumnValues {
    row.iter().cloned().enumerate().collect()
}

/// Returns the value that each assignment sets, or the amount that it adds.
pub(crate) fn list_assigned_values(
    schema: &TableSchema,
    assignments: &[Assignment],
) -> ColumnValues {
    let get_value = |assignment: &Assignment| {
        let value = assignment.action.get_operand();
        Some((schema.find_column_by_id(assignment.column)?, value.clone()))
    };
    assignments.iter().filter_map(get_value).collect()
}

/// Returns the new value of each assigned column, or None if an increment fails.
fn evaluate_assignments(
    schema: &TableSchema,
    row: &Row,
    assignments: &[Assignment],
) -> Option<SmallVec<[(usize, Value); 2]>> {
    let evaluate_assignment = |assignment: &Assignment| {
        let index = schema.find_column_by_id(assignment.column)?;
        Some((index, assignment.action.compute_value(&schema.columns[index], &row[index]).ok()?))
    };
    assignments.iter().map(evaluate_assignment).collect()
}
