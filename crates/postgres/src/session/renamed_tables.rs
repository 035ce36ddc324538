//! Keeps the removal of a renamed table from discarding the rows of late writers without a conflict.
//!
//! In PostgreSQL a rename waits for the table's writers, so a copy after it has all their rows. Here
//! they can commit later. Such a *late write* records that it has used the former name. A `DROP`, a
//! `TRUNCATE` or a `DELETE` by a query asks the replicas for the late writes of each recent rename, and
//! commits copies of those that it removes as conflicts.
//!
//! | the session has | a `DROP` or `TRUNCATE` has not seen |
//! | --- | --- |
//! | read the table since the rename | the late writes that its first such read lacks |
//! | not read it | those that the rename has not seen |
//!
//! The search ends if the table is in use under its new name. The session's last copy of it or its last
//! read then replaces the first read.
//!
//! A `DELETE` has not seen the late writes that the session's first copy lacks, or else its last read.
//! Without either, one with a `WHERE` clause lists none, because it may be an erasure.
//!
//! If the copies cannot be made, the removal excludes the late writes from its read cut, and with them
//! the later commits of their origins. A `DELETE` prefers that if those have written no other row, because
//! the conflicts of replay expire with their rows. Its read cut applies to all tables, so it must write only one.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use itertools::Itertools;
use rumordb_replication::ReadCut;
use rumordb_replication::{CommitReceipt, CommitRequest, WriteOrder};
use rumordb_storage::{
    CATALOG_TABLE_ID, Catalog, CatalogTable, Removal, RemovalKind, TableRename, WriteFilter,
};
use rumordb_types::hash::hash_key;
use rumordb_types::{
    CommitId, Cut, Mutation, MutationBody, Operation, SqlResult, TableId, Value, VersionVector,
};

use super::Session;
use crate::node::Node;
use crate::plan::PlanKind;

/// How long a write waits for a rename of its table that its node is committing.
const PENDING_RENAME_TIMEOUT: Duration = Duration::from_secs(1);
const POLL_INTERVAL: Duration = Duration::from_millis(1);
/// The number of entries in the first cuts of all [`RenamedTableReads::tables`].
const MAX_CUT_ENTRY_COUNT: usize = 16_384;
/// With more writes under its new name since a read, a table counts as in use.
const MAX_TIMELY_ROW_COUNT: usize = 10_000;

/// A generation, and the id of a rename of its table.
type RenameKey = (TableId, u64);

/// A session's reads of renamed tables.
#[derive(Default)]
pub(super) struct RenamedTableReads {
    /// The tables of the read that is choosing its cut.
    pending_keys: Vec<RenameKey>,
    /// The tables that the current transaction has read.
    transaction_keys: BTreeSet<RenameKey>,
    /// The generation from which the statement deletes. It returns no rows, so its read does not count.
    deletion_target: Option<TableId>,
    /// The generations of the current transaction's `DELETE` statements without a `WHERE` clause.
    emptied_generations: BTreeSet<TableId>,
    /// In the order of their first reads.
    tables: VecDeque<(RenameKey, TableReadCuts)>,
}

/// The cuts of a session's reads of one table between a rename and the next.
struct TableReadCuts {
    first: VersionVector,
    /// That of the first transaction that has written only other tables.
    first_copy: Option<VersionVector>,
    /// That of the last such transaction.
    copy: Option<VersionVector>,
    last: VersionVector,
}

/// The late writes that a removal has not seen.
struct UnseenLateWrites {
    /// The filters that select any.
    filters: Vec<WriteFilter>,
    /// The read cut of the removal without them and the later commits of their origins.
    lowered_cut: VersionVector,
    /// Whether `filters` also select inserts or updates that are not late.
    has_timely_rows: bool,
    /// Whether `filters` suffice to list them. Otherwise only `lowered_cut` does.
    is_complete: bool,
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
    /// Records the start of a statement with `plan`, which `is_first` in its transaction or not.
    pub fn start_statement(&mut self, plan: &PlanKind, is_first: bool) {
        if is_first {
            self.transaction_keys.clear();
            self.emptied_generations.clear();
        }
        self.deletion_target = match plan {
            PlanKind::Modify(plan) if plan.assignments.is_none() && plan.returning.is_none() => {
                self.emptied_generations
                    .extend((!plan.has_selection).then_some(plan.table.schema.id));
                Some(plan.table.schema.id)
            }
            _ => None,
        };
    }

    /// Records that the next read is one of `tables`.
    pub fn start_read(&mut self, tables: &[Arc<CatalogTable>]) {
        let keys = tables.iter().filter_map(|table| Some((table.schema.id, table.last_rename?.id)));
        self.pending_keys = keys.collect();
    }

    /// Records the `cut` of that read.
    pub fn finish_read(&mut self, cut: &VersionVector) {
        let mut keys = std::mem::take(&mut self.pending_keys);
        keys.retain(|(generation, _)| Some(*generation) != self.deletion_target);
        self.transaction_keys.extend(&keys);
        for key in keys {
            if let Some(cuts) = self.find_cuts(key) {
                cuts.last.clone_from(cut);
                continue;
            }
            let max_count = MAX_CUT_ENTRY_COUNT / cut.iter().len().max(1);
            self.tables.drain(..self.tables.len().saturating_sub(max_count));
            let cuts = TableReadCuts {
                first: cut.clone(),
                first_copy: None,
                copy: None,
                last: cut.clone(),
            };
            self.tables.push_back((key, cuts));
        }
    }

    /// Records that the current transaction commits `mutations`.
    pub fn record_copies(&mut self, mutations: &[Mutation]) {
        for (key, cuts) in
            self.tables.iter_mut().filter(|(key, _)| self.transaction_keys.contains(key))
        {
            if mutations.iter().all(|mutation| mutation.schema.id != key.0) {
                cuts.first_copy.get_or_insert_with(|| cuts.last.clone());
                cuts.copy = Some(cuts.last.clone());
            }
        }
    }

    fn find_cuts(&mut self, key: RenameKey) -> Option<&mut TableReadCuts> {
        self.tables.iter_mut().find(|(other, _)| *other == key).map(|(_, cuts)| cuts)
    }

    /// Returns whether the current transaction has read `generation`, and no earlier one has copied it.
    fn is_first_copy(&self, generation: TableId) -> bool {
        self.transaction_keys.iter().any(|key| key.0 == generation)
            && self.tables.iter().all(|(key, cuts)| key.0 != generation || cuts.copy.is_none())
    }
}

impl Session {
    /// Makes the `removals` in `mutations` list the rows of late writes in `cut` as conflicts.
    pub(super) async fn list_dropped_late_writes(
        &mut self,
        catalog: &Catalog,
        mutations: &mut Vec<Mutation>,
        removals: &[Removal],
        cut: &Cut,
    ) -> SqlResult<()> {
        for removal in removals {
            let (kind, mut cut) = (RemovalKind::Drop, cut.clone());
            cut.vector.meet(&removal.read_cut);
            let filters = self.list_filters(catalog, (removal.table, removal.generation), kind);
            let found = self.find_late_writes(kind, filters, &removal.read_cut, &cut).await;
            let copies = match found.is_complete {
                true if found.filters.is_empty() => continue,
                true => self.copy_late_writes(kind, &found.filters, &cut, mutations).await,
                false => None,
            };
            match copies {
                Some(copies) => mutations
                    .extend(copies.into_iter().filter_map(|part| part.into_mutation(|_| true))),
                None => catalog.lower_read_cut(mutations, removal, &found.lowered_cut)?,
            }
        }
        Ok(())
    }

    /// Makes `request` list the rows of late writes that it deletes from `table` as conflicts.
    async fn list_deleted_late_writes(
        &mut self,
        table: &CatalogTable,
        request: &mut CommitRequest,
    ) -> SqlResult<()> {
        let generation = table.schema.id;
        // A transaction that copies and deletes at one cut has missed no row that it deletes.
        if table.is_temporary() || self.script_steps.renamed_table_reads.is_first_copy(generation) {
            return Ok(());
        }
        let (catalog, kind) = (self.get_committed_catalog(), RemovalKind::Delete);
        let filters = self.list_filters(&catalog, (table.privilege_id, generation), kind);
        let read_cut = edit_read_cut(request).clone();
        let mut cut = Cut { vector: read_cut.clone(), timestamp: self.token.timestamp };
        cut.vector.meet(&self.token.vector);
        self.node.replication.get_view().get_seals().remove_void_commits(&mut cut.vector);
        let found = self.find_late_writes(kind, filters, &read_cut, &cut).await;
        let writes_one_table =
            request.mutations.iter().all(|mutation| mutation.schema.id == generation);
        let copies = match found.filters.is_empty() || (writes_one_table && !found.has_timely_rows)
        {
            true => None,
            false => self.copy_late_writes(kind, &found.filters, &cut, &request.mutations).await,
        };
        match copies {
            Some(mut copies) => {
                let keys = collect_deleted_keys(request, generation);
                copies
                    .iter_mut()
                    .try_for_each(|part| part.retain_keys(|key| keys.contains(key)))?;
                let mutations = copies.into_iter().filter_map(|part| part.into_mutation(|_| true));
                request.mutations.extend(mutations);
            }
            None if writes_one_table => *edit_read_cut(request) = found.lowered_cut,
            None => {}
        }
        Ok(())
    }

    /// Returns, for each recent rename of `table`, the filters for the writes that a removal of `kind`
    /// from `generation` may have missed. The first one applies whose `max_timely_row_count` is not exceeded.
    fn list_filters(
        &self,
        catalog: &Catalog,
        (table, generation): (TableId, TableId),
        kind: RemovalKind,
    ) -> Vec<Vec<WriteFilter>> {
        let renames = catalog.list_renames(table);
        let list_rename_filters = |index: usize| {
            let ((rename, rename_cut), mut filters) = (renames[index], Vec::new());
            let build_filter = |cut: &VersionVector, max_timely_row_count| WriteFilter {
                generation,
                excluded_commits: cut.clone(),
                min_timestamp: Default::default(),
                rename: rename.commit.map(|commit| (commit, rename.id)),
                max_timely_row_count,
            };
            let reads = self.script_steps.renamed_table_reads.tables.iter();
            let mut reads = reads.filter(|(key, _)| {
                renames[index..].iter().any(|later| *key == (generation, later.0.id))
            });
            if kind == RemovalKind::Delete {
                let cuts = match reads.clone().find(|(_, cuts)| cuts.copy.is_some()) {
                    Some((_, cuts)) => [cuts.first_copy.as_ref(), cuts.copy.as_ref()],
                    None => [reads.next_back().map(|(_, cuts)| &cuts.last), None],
                };
                // Each `DELETE` repeats the search, so it needs a limit also after a copy.
                let cuts = cuts.into_iter().flatten().dedup();
                filters.extend(cuts.map(|cut| build_filter(cut, MAX_TIMELY_ROW_COUNT)));
                let emptied_generations =
                    &self.script_steps.renamed_table_reads.emptied_generations;
                if !filters.is_empty() || !emptied_generations.contains(&generation) {
                    return filters;
                }
            } else if let Some((_, cuts)) = reads.next() {
                filters.push(build_filter(&cuts.first, MAX_TIMELY_ROW_COUNT));
                filters.extend(cuts.copy.as_ref().map(|copy| build_filter(copy, usize::MAX)));
                filters.extend(
                    (cuts.last != cuts.first)
                        .then(|| build_filter(&cuts.last, MAX_TIMELY_ROW_COUNT)),
                );
                return filters;
            } else if index + 1 == renames.len() {
                let min_timestamp =
                    self.node.replication.get_storage().find_visibility_time(rename);
                filters.push(WriteFilter { min_timestamp, ..build_filter(rename_cut, 0) });
            }
            // The unseen writes before a rename can be the load that it has published.
            if catalog.is_former_name_reused(table, rename) {
                let filter = build_filter(rename_cut, MAX_TIMELY_ROW_COUNT);
                filters.push(WriteFilter { min_timestamp: rename.timestamp, ..filter });
            }
            filters
        };
        (0..renames.len()).map(list_rename_filters).collect()
    }

    /// Finds the late writes that the first applicable filter of each of `filter_lists` selects, for a
    /// removal of `kind` with `read_cut`. `cut` is the valid part of `read_cut`.
    async fn find_late_writes(
        &mut self,
        kind: RemovalKind,
        filter_lists: Vec<Vec<WriteFilter>>,
        read_cut: &VersionVector,
        cut: &Cut,
    ) -> UnseenLateWrites {
        let mut found = UnseenLateWrites {
            filters: Vec::new(),
            lowered_cut: read_cut.clone(),
            has_timely_rows: false,
            is_complete: true,
        };
        for filters in filter_lists {
            for filter in filters {
                if filter.excluded_commits.covers(&cut.vector) {
                    break;
                }
                let (summary, is_partial) = self.summarize_writes(&filter, cut).await;
                if summary.timely_row_count > filter.max_timely_row_count {
                    continue;
                }
                for (&origin, &sequence) in &summary.first_late_sequences {
                    exclude_commit(&mut found.lowered_cut, CommitId { origin, sequence });
                }
                // Any write in an unreachable partition may be late, unless its timestamp decides that.
                if kind == RemovalKind::Drop
                    && is_partial
                    && summary.timely_row_count == 0
                    && filter.min_timestamp.0 == 0
                {
                    found.lowered_cut.meet(&filter.excluded_commits);
                    found.is_complete = false;
                }
                if !summary.first_late_sequences.is_empty() {
                    found.has_timely_rows |= summary.timely_row_count > 0;
                    found.filters.push(filter);
                }
                break;
            }
        }
        found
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
        for table in std::mem::take(&mut self.script_steps.cleanup_targets) {
            if table.last_rename.is_some() {
                Box::pin(self.list_deleted_late_writes(&table, &mut request)).await?;
            }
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
        edit_reads(&mut request).earlier_reads.push(TableRename::build_visibility_marker());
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
            let renames = catalog.list_renames(table);
            for (index, rename) in renames.iter().map(|(rename, _)| rename).enumerate() {
                let Some(commit) = rename.commit else { continue };
                let is_late = seen_rename.is_none_or(|seen| {
                    seen.commit.is_some()
                        && renames[index..].iter().all(|later| later.0.id != seen.id)
                });
                let has_read_rename =
                    request.read_cut.as_ref().is_none_or(|cut| cut.vector.contains_commit(commit));
                if is_late || !has_read_rename {
                    rename.add_name_marker(edit_read_cut(request), is_late);
                }
            }
        }
    }
}

/// Returns the keys that `request` deletes from `generation`, except for those whose rows its client has
/// read before. Replay lists the changes since such a read.
fn collect_deleted_keys(request: &CommitRequest, generation: TableId) -> BTreeSet<&[Value]> {
    let reads = request.read_cut.iter().flat_map(|cut| &cut.earlier_reads);
    let read_rows: BTreeSet<_> =
        reads.flat_map(|read| &read.values).map(|value| value.row).collect();
    let operations = request.mutations.iter().flat_map(|mutation| match &mutation.body {
        MutationBody::Operations(operations) if mutation.schema.id == generation => &operations[..],
        _ => &[],
    });
    let keys = operations.filter_map(|operation| match operation {
        Operation::Delete { key } => Some(&key[..]),
        _ => None,
    });
    keys.filter(|key| !read_rows.contains(&(generation, hash_key(*key)))).collect()
}

/// Returns what `request` has read, which defaults to its token.
fn edit_reads(request: &mut CommitRequest) -> &mut ReadCut {
    let build_default = || ReadCut { vector: request.token.vector.clone(), ..ReadCut::default() };
    request.read_cut.get_or_insert_with(build_default)
}

fn edit_read_cut(request: &mut CommitRequest) -> &mut VersionVector {
    &mut edit_reads(request).vector
}

/// Removes `commit` and the later ones of its origin from `cut`.
fn exclude_commit(cut: &mut VersionVector, commit: CommitId) {
    let sequence = cut.remove_origin(commit.origin).min(commit.sequence.saturating_sub(1));
    cut.advance_origin(commit.origin, sequence);
}
