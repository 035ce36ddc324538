//! Keeps the removal of a renamed table from discarding the rows of late writers without a conflict.
//!
//! In PostgreSQL a rename waits for the table's writers, so a copy after it has all their rows. Here
//! they can commit later. Such a *late write* records that it has not seen the rename. A `DROP` or
//! `TRUNCATE` asks the replicas for late writes, and excludes them from its read cut.
//!
//! | the session has | the removal has not seen |
//! | --- | --- |
//! | read the table since the rename | the late writes that its first such read lacks |
//! | not read it | those with later timestamps than the rename |
//!
//! A read cut cannot omit a late write without the later commits of its origin. So this does not apply to
//! a table that is in use under its new name.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use rumordb_replication::ReadCut;
use rumordb_replication::{CommitReceipt, CommitRequest, WriteOrder};
use rumordb_storage::{CATALOG_TABLE_ID, Catalog, CatalogTable, Removal, TableRename, WriteFilter};
use rumordb_types::{CommitId, Cut, Mutation, SqlResult, TableId, VersionVector};

use super::Session;
use crate::node::Node;

/// How long a write waits for a rename of its table that its node is committing.
const PENDING_RENAME_TIMEOUT: Duration = Duration::from_secs(1);
const POLL_INTERVAL: Duration = Duration::from_millis(1);
/// The number of entries in all cuts of [`RenamedTableReads::first_reads`].
const MAX_CUT_ENTRY_COUNT: usize = 16_384;
/// With more writes under its new name since the first read, a table counts as in use.
const MAX_TIMELY_ROW_COUNT: usize = 10_000;

/// A generation, and the id of the last rename of its table.
type RenameKey = (TableId, u64);

/// A session's reads of renamed tables.
#[derive(Default)]
pub(super) struct RenamedTableReads {
    /// The tables of the read that is choosing its cut.
    pending_keys: Vec<RenameKey>,
    /// The cut of the first read after each rename, oldest first.
    first_reads: VecDeque<(RenameKey, VersionVector)>,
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
    /// Records that the next read is one of `tables`.
    pub fn start_read(&mut self, tables: &[Arc<CatalogTable>]) {
        let keys = tables.iter().filter_map(|table| Some((table.schema.id, table.last_rename?.id)));
        self.pending_keys = keys.filter(|&key| self.find_first_read(key).is_none()).collect();
    }

    /// Records the `cut` of that read.
    pub fn finish_read(&mut self, cut: &VersionVector) {
        for key in std::mem::take(&mut self.pending_keys) {
            self.first_reads.retain(|((generation, _), _)| *generation != key.0);
            let max_count = MAX_CUT_ENTRY_COUNT / cut.iter().len().max(1);
            self.first_reads.drain(..self.first_reads.len().saturating_sub(max_count));
            self.first_reads.push_back((key, cut.clone()));
        }
    }

    fn find_first_read(&self, key: RenameKey) -> Option<&VersionVector> {
        self.first_reads.iter().find(|(other, _)| *other == key).map(|(_, cut)| cut)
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
            let Some(rename) = removal.rename.filter(|rename| rename.commit.is_some()) else {
                continue;
            };
            let reads = &self.script_steps.renamed_table_reads;
            let first_read = reads.find_first_read((removal.generation, rename.id)).cloned();
            if first_read.as_ref().is_some_and(|first_read| first_read.covers(&removal.read_cut)) {
                continue;
            }
            let filter = WriteFilter {
                generation: removal.generation,
                excluded_commits: first_read.clone().unwrap_or_default(),
                min_timestamp: first_read.as_ref().map_or(rename.timestamp, |_| Default::default()),
                rename: rename.commit,
                max_timely_row_count: first_read.as_ref().map_or(0, |_| MAX_TIMELY_ROW_COUNT),
            };
            let (summary, is_partial) = self.summarize_writes(&filter, cut).await;
            if summary.timely_row_count > filter.max_timely_row_count {
                continue;
            }
            let mut read_cut = removal.read_cut.clone();
            for (origin, sequence) in summary.first_late_sequences {
                exclude_commit(&mut read_cut, CommitId { origin, sequence });
            }
            // Any write in an unreachable partition may be late.
            if let Some(first_read) =
                first_read.filter(|_| is_partial && summary.timely_row_count == 0)
            {
                read_cut.meet(&first_read);
            }
            if read_cut != removal.read_cut {
                catalog.lower_read_cut(mutations, removal, &read_cut)?;
            }
        }
        Ok(())
    }

    /// Commits `request`, so that it has not seen a rename which its write statements have not seen.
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
        let (node, start_time) = (self.node.clone(), Instant::now());
        let has_pending_rename = || {
            let pending = node.pending_renames.lock();
            written.iter().any(|(table, _)| pending.contains(table))
        };
        while has_pending_rename() && start_time.elapsed() < PENDING_RENAME_TIMEOUT {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        self.exclude_later_renames(&written, &mut request.read_cut);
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

    /// Removes from the `read_cut` of a commit the renames that have followed its writes to `tables`.
    /// `None` stands for the token.
    fn exclude_later_renames(
        &self,
        tables: &[(TableId, Option<TableRename>)],
        read_cut: &mut Option<ReadCut>,
    ) {
        let catalog = self.get_committed_catalog();
        for &(table, seen_rename) in tables {
            if let Some(rename) = catalog.find_last_rename(table)
                && seen_rename.is_none_or(|seen| seen.id != rename.id && seen.commit.is_some())
                && let Some(commit) = rename.commit
            {
                let read_cut = read_cut.get_or_insert_with(|| ReadCut {
                    vector: self.token.vector.clone(),
                    earlier_reads: Vec::new(),
                });
                exclude_commit(&mut read_cut.vector, commit);
            }
        }
    }
}

/// Removes `commit` and the later ones of its origin from `cut`.
fn exclude_commit(cut: &mut VersionVector, commit: CommitId) {
    let sequence = cut.remove_origin(commit.origin).min(commit.sequence.saturating_sub(1));
    cut.advance_origin(commit.origin, sequence);
}
