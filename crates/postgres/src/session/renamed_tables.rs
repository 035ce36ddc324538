//! Keeps the removal of a renamed table from discarding the rows of late writers without a conflict.
//!
//! In PostgreSQL a rename waits for the table's writers, so a copy after it has all their rows. Here
//! they can commit later. Such a *late write* records that it has used the former name. A `DROP` or
//! `TRUNCATE` asks the replicas for late writes, and excludes them from its read cut.
//!
//! | the session has | the removal has not seen |
//! | --- | --- |
//! | read the table since the rename | the late writes that its first such read lacks |
//! | not read it | those that the rename has not seen, from 10 s before it |
//!
//! A read cut cannot omit a late write without the later commits of its origin. So if the table is in use
//! under its new name, the session's last copy of it or its last read replaces the first read.
//! A `DELETE` after a copy has not seen the late writes that the copy lacks either.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use rumordb_replication::ReadCut;
use rumordb_replication::{CommitReceipt, CommitRequest, WriteOrder};
use rumordb_storage::{CATALOG_TABLE_ID, Catalog, CatalogTable, Removal, TableRename, WriteFilter};
use rumordb_types::{
    CommitId, ConflictRule, Cut, HybridTimestamp, Mutation, SqlResult, TableId, VersionVector,
};

use super::Session;
use crate::node::Node;

/// How long a write waits for a rename of its table that its node is committing.
const PENDING_RENAME_TIMEOUT: Duration = Duration::from_secs(1);
const POLL_INTERVAL: Duration = Duration::from_millis(1);
/// The number of entries in the first cuts of all [`RenamedTableReads::tables`].
const MAX_CUT_ENTRY_COUNT: usize = 16_384;
/// With more writes under its new name since a read, a table counts as in use.
const MAX_TIMELY_ROW_COUNT: usize = 10_000;

/// A generation, and the id of the last rename of its table.
pub(super) type RenameKey = (TableId, u64);

/// A session's reads of renamed tables.
#[derive(Default)]
pub(super) struct RenamedTableReads {
    /// The tables of the read that is choosing its cut.
    pending_keys: Vec<RenameKey>,
    /// In the order of their first reads.
    tables: VecDeque<(RenameKey, TableReadCuts)>,
}

/// The cuts of a session's reads of one table since its last rename.
struct TableReadCuts {
    first: VersionVector,
    /// That of the last transaction that has written only other tables.
    copy: Option<VersionVector>,
    last: VersionVector,
}

/// Keeps `tables` in [`Node::pending_renames`].
struct RenameRegistration {
    node: Arc<Node>,
    tables: Vec<TableId>,
}

impl Drop for RenameRegistration {
    fn drop(&mut self) {
        let mut pending = self.node.pending_renames.lock();
        for table in &self.tables {
            if let Some(index) = pending.iter().position(|other| other == table) {
                pending.swap_remove(index);
            }
        }
    }
}

impl RenamedTableReads {
    /// Records that the next read is one of `tables`, and returns the renamed ones.
    pub fn start_read(&mut self, tables: &[Arc<CatalogTable>]) -> &[RenameKey] {
        let keys = tables.iter().filter_map(|table| Some((table.schema.id, table.last_rename?.id)));
        self.pending_keys = keys.collect();
        &self.pending_keys
    }

    /// Records the `cut` of that read.
    pub fn finish_read(&mut self, cut: &VersionVector) {
        for key in std::mem::take(&mut self.pending_keys) {
            if let Some(cuts) = self.find_cuts(key) {
                cuts.last.clone_from(cut);
                continue;
            }
            self.tables.retain(|((generation, _), _)| *generation != key.0);
            let max_count = MAX_CUT_ENTRY_COUNT / cut.iter().len().max(1);
            self.tables.drain(..self.tables.len().saturating_sub(max_count));
            let cuts = TableReadCuts { first: cut.clone(), copy: None, last: cut.clone() };
            self.tables.push_back((key, cuts));
        }
    }

    /// Records a transaction that has read the tables with `keys`, and commits `mutations`.
    pub fn record_copies(&mut self, keys: &[RenameKey], mutations: &[Mutation]) {
        for &key in keys {
            if mutations.iter().all(|mutation| mutation.schema.id != key.0)
                && let Some(cuts) = self.find_cuts(key)
            {
                cuts.copy = Some(cuts.last.clone());
            }
        }
    }

    fn find_cuts(&mut self, key: RenameKey) -> Option<&mut TableReadCuts> {
        self.tables.iter_mut().find(|(other, _)| *other == key).map(|(_, cuts)| cuts)
    }

    /// Returns the filters for the writes that a removal of `generation` may have missed. The first
    /// one applies whose `max_timely_row_count` is not exceeded.
    fn list_filters(
        &mut self,
        generation: TableId,
        rename: TableRename,
        rename_cut: &VersionVector,
    ) -> Vec<WriteFilter> {
        let Some(cuts) = self.find_cuts((generation, rename.id)) else {
            // A rename of an earlier release does not depend on all visible rows.
            let min_time =
                rename.timestamp.0.saturating_sub(ConflictRule::VISIBILITY_DELAY_MICROSECONDS);
            let filter = build_filter(generation, rename, rename_cut.clone(), 0);
            return vec![WriteFilter { min_timestamp: HybridTimestamp(min_time), ..filter }];
        };
        let reads = [
            Some((&cuts.first, MAX_TIMELY_ROW_COUNT)),
            cuts.copy.as_ref().map(|copy| (copy, usize::MAX)),
            (cuts.last != cuts.first).then_some((&cuts.last, MAX_TIMELY_ROW_COUNT)),
        ];
        let reads = reads.into_iter().flatten();
        reads.map(|(cut, limit)| build_filter(generation, rename, cut.clone(), limit)).collect()
    }
}

impl Session {
    /// Makes the `removals` in `mutations` list the rows of late writes as conflicts.
    pub(super) async fn exclude_late_writes(
        &mut self,
        catalog: &Catalog,
        mutations: &mut Vec<Mutation>,
        removals: &[Removal],
        cut: &Cut,
    ) -> SqlResult<()> {
        for removal in removals {
            let Some((rename, rename_cut)) = &removal.rename else {
                continue;
            };
            let reads = &mut self.script_steps.renamed_table_reads;
            let filters = reads.list_filters(removal.generation, *rename, rename_cut);
            let mut read_cut = removal.read_cut.clone();
            self.lower_cut_below_late_writes(&mut read_cut, &filters, cut).await;
            if read_cut != removal.read_cut {
                catalog.lower_read_cut(mutations, removal, &read_cut)?;
            }
        }
        Ok(())
    }

    /// Removes from `read_cut` the late writes in `cut` that the first applicable one of `filters` selects.
    async fn lower_cut_below_late_writes(
        &mut self,
        read_cut: &mut VersionVector,
        filters: &[WriteFilter],
        cut: &Cut,
    ) {
        for filter in filters {
            if filter.excluded_commits.covers(read_cut) {
                return;
            }
            let (summary, is_partial) = self.summarize_writes(filter, cut).await;
            if summary.timely_row_count > filter.max_timely_row_count {
                continue;
            }
            for (origin, sequence) in summary.first_late_sequences {
                exclude_commit(read_cut, CommitId { origin, sequence });
            }
            // Any write in an unreachable partition may be late, unless its timestamp decides that.
            if is_partial && summary.timely_row_count == 0 && filter.min_timestamp.0 == 0 {
                read_cut.meet(&filter.excluded_commits);
            }
            return;
        }
    }

    /// Makes the first `DELETE` by a query after a copy list the late writes that the copy lacks.
    /// A lower read cut would also apply to other tables, so `request` must write only `table`.
    async fn exclude_uncopied_writes(&mut self, table: &CatalogTable, request: &mut CommitRequest) {
        if request.mutations.iter().all(|mutation| mutation.schema.id == table.schema.id)
            && let Some(rename) = table.last_rename
            && let reads = &mut self.script_steps.renamed_table_reads
            && let Some(cuts) = reads.find_cuts((table.schema.id, rename.id))
            && let Some(copy) = cuts.copy.take()
        {
            let filter = build_filter(table.schema.id, rename, copy, MAX_TIMELY_ROW_COUNT);
            let mut cut = self.token.clone();
            self.node.replication.get_view().get_seals().remove_void_commits(&mut cut.vector);
            Box::pin(self.lower_cut_below_late_writes(edit_read_cut(request), &[filter], &cut))
                .await;
        }
    }

    /// Commits `request` with a record of the names under which it has written renamed tables.
    ///
    /// A token inherits the commits of its node before their DDL is in the catalog. So a write waits
    /// for a pending rename of its table, and a rename is pending until the catalog has it.
    pub(super) async fn commit_beside_renames(
        &mut self,
        mut request: CommitRequest,
        order: WriteOrder,
    ) -> SqlResult<CommitReceipt> {
        let written = std::mem::take(&mut self.script_steps.written_tables);
        let renamed = std::mem::take(&mut self.script_steps.renamed_tables);
        if let Some(table) = std::mem::take(&mut self.script_steps.cleanup_targets).pop() {
            self.exclude_uncopied_writes(&table, &mut request).await;
            WriteFilter::add_cleanup_marker(edit_read_cut(&mut request));
        }
        let (node, start_time) = (self.node.clone(), Instant::now());
        let has_pending_rename = || {
            let pending = node.pending_renames.lock();
            written.iter().any(|(table, _)| pending.contains(table))
        };
        while has_pending_rename() && start_time.elapsed() < PENDING_RENAME_TIMEOUT {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        self.add_name_markers(&written, &mut request);
        if renamed.is_empty() {
            return node.replication.commit_in_order(request, order).await;
        }
        let ddl = request.mutations.iter().filter(|found| found.schema.id == CATALOG_TABLE_ID);
        let ddl = Vec::from_iter(ddl.cloned());
        node.pending_renames.lock().extend(&renamed);
        let _registration = RenameRegistration { node: node.clone(), tables: renamed };
        let receipt = node.replication.commit_in_order(request, order).await?;
        let (storage, id) = (node.replication.get_storage().clone(), receipt.id);
        let token = receipt.token.clone();
        // The session repeats this for all DDL, and then reports any error.
        _ = tokio::task::spawn_blocking(move || storage.add_committed_ddl(id, &token, &ddl)).await;
        Ok(receipt)
    }

    /// Marks the writes of `request` to `tables` whose read cut may not tell which name they have used.
    fn add_name_markers(
        &self,
        tables: &[(TableId, Option<TableRename>)],
        request: &mut CommitRequest,
    ) {
        let catalog = self.get_committed_catalog();
        for &(table, seen_rename) in tables {
            if let Some(rename) = catalog.find_last_rename(table)
                && let Some(commit) = rename.commit
            {
                let is_late =
                    seen_rename.is_none_or(|seen| seen.id != rename.id && seen.commit.is_some());
                let has_read_rename =
                    request.read_cut.as_ref().is_none_or(|cut| cut.vector.contains_commit(commit));
                if is_late || !has_read_rename {
                    rename.add_name_marker(edit_read_cut(request), is_late);
                }
            }
        }
    }
}

/// Returns the filter for the writes to `generation` that `read_cut` lacks.
fn build_filter(
    generation: TableId,
    rename: TableRename,
    read_cut: VersionVector,
    max_timely_row_count: usize,
) -> WriteFilter {
    WriteFilter {
        generation,
        excluded_commits: read_cut,
        min_timestamp: Default::default(),
        rename: rename.commit.map(|commit| (commit, rename.id)),
        max_timely_row_count,
    }
}

/// Returns the read cut of `request`, which defaults to its token.
fn edit_read_cut(request: &mut CommitRequest) -> &mut VersionVector {
    let build_default =
        || ReadCut { vector: request.token.vector.clone(), earlier_reads: Vec::new() };
    &mut request.read_cut.get_or_insert_with(build_default).vector
}

/// Removes `commit` and the later ones of its origin from `cut`.
fn exclude_commit(cut: &mut VersionVector, commit: CommitId) {
    let sequence = cut.remove_origin(commit.origin).min(commit.sequence.saturating_sub(1));
    cut.advance_origin(commit.origin, sequence);
}
