//! Keeps a table copy from hiding a lost update.
//!
//! A client may overwrite a value that it has read in an earlier transaction, and that another has changed
//! since. The rows of a copy have no writers but the copy, so its own transaction cannot list that. It
//! fails instead, once. A later transaction compares the value with the source of the copy. If their keys differ,
//! it compares it with the copy itself, provided that no other session has written the source since the read.

use std::collections::{HashMap, VecDeque};

use itertools::Itertools;
use rumordb_catalog::{Catalog, CatalogTable};
use rumordb_storage::{WriteFilter, WriteSummary};
use rumordb_transaction::WriteTarget;
use rumordb_types::{
    CommitId, Cut, HybridTimestamp, Mutation, OriginId, SqlError, SqlResult, SqlState, TableId,
    VersionVector,
};

use super::copy_races::CopyScope;
use super::rewrite::RewrittenTable;
use super::{Session, find_write_target};
use crate::plan::{ConflictAction, PlanKind};

/// The number of runs of its own commits that a session remembers. Earlier ones count as those of others.
const MAX_RUN_COUNT: usize = 64;

/// The writes of which a session knows that they make no update of a copy a lost one.
#[derive(Default)]
pub(super) struct KnownWrites {
    /// Its latest runs of consecutive commits, each with its first and last sequence.
    own_runs: VecDeque<(OriginId, u64, u64)>,
    /// By privilege id, the commits that it has checked, or has reported by an error.
    checked_cuts: HashMap<TableId, VersionVector>,
}

impl KnownWrites {
    pub fn add_own_commit(&mut self, CommitId { origin, sequence }: CommitId) {
        match self.own_runs.back_mut() {
            Some(run) if run.0 == origin && run.2 + 1 == sequence => run.2 = sequence,
            _ => self.own_runs.push_back((origin, sequence, sequence)),
        }
        self.own_runs.drain(..self.own_runs.len().saturating_sub(MAX_RUN_COUNT));
    }

    /// Returns ranges between two vectors that together hold the commits of others from `start` to `end`.
    fn list_foreign_ranges(
        &self,
        mut start: VersionVector,
        end: &VersionVector,
    ) -> Vec<[VersionVector; 2]> {
        let mut ranges = Vec::new();
        let limit_origin = |origin, sequence| {
            let mut vector = end.clone();
            vector.remove_origin(origin);
            vector.advance_origin(origin, sequence);
            vector
        };
        for &(origin, first, last) in self.own_runs.iter().sorted() {
            let (previous, gap_end) =
                (start.get_sequence(origin), end.get_sequence(origin).min(first - 1));
            if previous < gap_end {
                ranges.push([limit_origin(origin, previous), limit_origin(origin, gap_end)]);
            }
            start.advance_origin(origin, last);
        }
        ranges.extend((!start.covers(end)).then(|| [start, end.clone()]));
        ranges
    }
}

impl Session {
    /// Does what [`Self::check_earlier_reads`] does for `plan`, if that follows a copy of its table.
    pub(super) async fn check_write_to_copy(&mut self, plan: &PlanKind) -> SqlResult<()> {
        let Some((table, _)) = find_write_target(plan) else { return Ok(()) };
        let mut tables = std::mem::take(&mut self.scope.copies.rewritten_tables);
        let rewritten =
            tables.iter_mut().find(|found| found.table.privilege_id == table.privilege_id);
        let result = match rewritten {
            Some(rewritten) => {
                self.check_earlier_reads(rewritten, std::slice::from_ref(plan)).await
            }
            None => Ok(()),
        };
        self.scope.copies.rewritten_tables = tables;
        result
    }

    /// Fails if `actions` overwrite values in the copy `rewritten`, and may lose an update.
    pub(super) async fn check_earlier_reads(
        &mut self,
        rewritten: &mut RewrittenTable,
        actions: &[PlanKind],
    ) -> SqlResult<()> {
        if rewritten.has_checked_reads || !actions.iter().any(may_lose_update) {
            return Ok(());
        }
        if self.has_unread_writes(rewritten).await {
            let checked_cuts = &mut self.known_writes.checked_cuts;
            checked_cuts.insert(rewritten.table.privilege_id, rewritten.read_cut.clone());
            let message = format!(
                "could not serialize access to table \"{}\": another connection has written it after \
                 this one has read rows of it, and a copy cannot list the values that it overwrites",
                rewritten.table.name
            );
            return Err(SqlError::new(SqlState::SERIALIZATION_FAILURE, message)
                .with_hint("Repeat the transaction, and any query that its values depend on."));
        }
        rewritten.has_checked_reads = true;
        Ok(())
    }

    /// Records that the statement reads `table` only to copy it, and so shows the client none of its rows.
    pub(super) fn record_copy_start(&mut self, table: &CatalogTable) {
        let target = WriteTarget { table, recomputes_values: true };
        self.read_set.start_statement(&self.transaction, Some(target));
    }

    /// Records which of `mutations` fill the transaction's `copies`: those of generations that are not `committed`.
    pub(super) fn record_copied_rows(
        &mut self,
        committed: &Catalog,
        copies: &CopyScope,
        mutations: &[Mutation],
    ) {
        if !copies.rewritten_tables.is_empty() {
            let ids = mutations.iter().map(|mutation| mutation.schema.id).unique();
            let ids = ids.filter(|&id| committed.list_tables().all(|table| table.schema.id != id));
            self.read_set.record_copy_targets(ids.collect());
        }
    }

    /// Records which of the `copies` that have just committed hold no write that the client has not read.
    pub(super) async fn carry_reads_to_copies(&mut self, copies: &CopyScope) {
        for rewritten in &copies.rewritten_tables {
            if !self.read_set.list_oldest_cuts(rewritten.table.privilege_id).is_empty()
                && !self.has_unread_writes(rewritten).await
            {
                let checked_cuts = &mut self.known_writes.checked_cuts;
                checked_cuts.insert(rewritten.table.privilege_id, self.token.vector.clone());
            }
        }
    }

    /// Returns whether another session may have written the table of `rewritten` after a query of this one.
    async fn has_unread_writes(&mut self, rewritten: &RewrittenTable) -> bool {
        let (table, catalog) =
            (&rewritten.table, self.node.replication.get_storage().get_catalog());
        let checked_cut =
            self.known_writes.checked_cuts.get(&table.privilege_id).cloned().unwrap_or_default();
        for (generation, mut start) in self.read_set.list_oldest_cuts(table.privilege_id) {
            if generation != table.schema.id {
                match catalog.find_generation_copy(generation) {
                    Some((commit, _)) if checked_cut.contains_commit(*commit) => {}
                    Some(_) => return true,
                    None => continue,
                }
            }
            start.join(&checked_cut);
            if self.has_foreign_writes(table.schema.id, start, &rewritten.read_cut).await {
                return true;
            }
        }
        false
    }

    /// Records whether others have written the sources of the copy `table` whose keys differ from its own.
    pub(super) async fn check_copy_sources(&mut self, table: TableId) {
        while let Some((source, start)) = self.read_set.find_unchecked_source(table) {
            let mut end = self.node.replication.get_view().get_readable_cut().vector.clone();
            end.join(&self.token.vector);
            let catalog = self.node.replication.get_storage().get_catalog();
            let copy = catalog.find_generation_copy(source);
            let has_foreign_writes = !copy.is_some_and(|(commit, _)| end.contains_commit(*commit))
                || self.has_foreign_writes(source, start, &end).await;
            self.read_set.record_source_check(source, has_foreign_writes);
        }
    }

    /// Returns whether a commit of another session from `start` to `end` has inserted or updated a row of `generation`.
    async fn has_foreign_writes(
        &mut self,
        generation: TableId,
        start: VersionVector,
        end: &VersionVector,
    ) -> bool {
        for [excluded_commits, vector] in self.known_writes.list_foreign_ranges(start, end) {
            let filter =
                WriteFilter { generation, excluded_commits, min_timestamp: HybridTimestamp(0) };
            if self.summarize_writes(&filter, &Cut { vector, ..Cut::default() }).await
                == WriteSummary::Written
            {
                return true;
            }
        }
        false
    }
}

/// Returns whether `plan` replaces stored values by others that its client may have computed from them.
fn may_lose_update(plan: &PlanKind) -> bool {
    match plan {
        PlanKind::Modify(modify) => !modify.recomputes_values(),
        PlanKind::Merge(merge) => merge.actions.iter().any(may_lose_update),
        PlanKind::Insert(insert) => matches!(insert.on_conflict, Some(ConflictAction::DoUpdate(_))),
        _ => false,
    }
}
