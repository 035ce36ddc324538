//! Of a table copy and a concurrent change of its table, one fails or both apply.
//!
//! The commit of a copy fences its source at all nodes, and then fails if that has a change which the copy
//! lacks (`rewrite`). Any other commit waits for such a fence, and fails if a copy has replaced what it
//! changes. An implicit transaction guards a table from its first write on, so it is planned again instead.

use std::sync::Arc;
use std::time::{Duration, Instant};

use rumordb_catalog::{Catalog, CatalogTable, ChangedIds, list_adopted_generations};
use rumordb_maintenance::{Fence, Renewal, WriteGuard, wait_for_acknowledged_commits};
use rumordb_replication::{CommitReceipt, CommitRequest, NodeState, ReadCut};
use rumordb_storage::is_internal_table;
use rumordb_transaction::build_replacement_error;
use rumordb_types::{CommitId, Mutation, SqlError, SqlResult, SqlState, TableId};

use super::Session;
use super::rewrite::{CopyStep, RewrittenTable, build_outage_error, build_use_error};
use super::snapshot::build_outdated_plan_error;

/// How long a write waits until a cut can include a copy, while all nodes are up and otherwise.
const VISIBILITY_TIMEOUT: Duration = Duration::from_secs(10);
const OUTAGE_VISIBILITY_TIMEOUT: Duration = Duration::from_millis(350);
const POLL_INTERVAL: Duration = Duration::from_millis(10);
/// How often a first load replaces a fence that a node has lost or revoked.
const MAX_FENCE_REPLACEMENT_COUNT: usize = 3;

/// What the open transaction has copied, and what others must not copy.
#[derive(Default)]
pub(super) struct CopyScope {
    pub rewritten_tables: Vec<RewrittenTable>,
    pub steps: Vec<CopyStep>,
    /// The relations that its new views read, by the ids of their creations.
    pub view_sources: Vec<TableId>,
    /// The tables that it has created and then copied. Its commit has neither them nor their rows.
    pub private_sources: Vec<CatalogTable>,
    /// The staged first loads that its commit adopts.
    staged_loads: Vec<Arc<CatalogTable>>,
    guard: Option<WriteGuard>,
}

impl CopyScope {
    /// Forgets the copies after the first `mutation_count` mutations.
    pub fn truncate_mutations(&mut self, mutation_count: usize) {
        self.rewritten_tables.retain(|rewritten| rewritten.mutation_index < mutation_count);
        self.steps.retain(|step| step.mutation_count <= mutation_count);
    }
}

impl Session {
    /// Commits `request`, which has `copies` or a staged first load, unless a node has ended their `fence`.
    pub(super) async fn commit_behind_fence(
        &mut self,
        copies: &mut CopyScope,
        fence: &mut Fence,
        mut request: CommitRequest,
    ) -> SqlResult<CommitReceipt> {
        match copies.rewritten_tables.first() {
            Some(_) if fence.renew_lease().await == Renewal::Complete => {}
            Some(copy) => return Err(build_outage_error(copy.command)),
            None => self.renew_load_fence(copies, fence).await?,
        }
        fence.announce_commit(&mut request, !copies.rewritten_tables.is_empty());
        fence.keep_lease(self.commit_after_client_writes(request)).await
    }

    /// Renews the `fence` of the staged first loads of `copies`. If a node has lost or revoked it, as in a
    /// restart or a network partition, replaces it and repeats the check for equal tables.
    async fn renew_load_fence(
        &mut self,
        copies: &mut CopyScope,
        fence: &mut Fence,
    ) -> SqlResult<()> {
        let mut replacement_count = 0;
        loop {
            let mut renewal = fence.renew_lease().await;
            // A first load is committed during an outage, which a pause of this node must not feign.
            if renewal == Renewal::Incomplete {
                renewal = fence.renew_lease().await;
            }
            if renewal != Renewal::Refused {
                return Ok(());
            }
            let guard = copies.guard.as_mut();
            let Some(guard) = guard.filter(|_| replacement_count < MAX_FENCE_REPLACEMENT_COUNT)
            else {
                break;
            };
            replacement_count += 1;
            guard.replace_fence(fence, rand::random()).await;
            if fence.is_contended || !fence.is_complete {
                break;
            }
            let wait = wait_for_acknowledged_commits(&self.node.replication, &self.token.vector);
            fence.keep_lease(wait).await;
            self.check_loads_are_first(&copies.staged_loads)?;
        }
        let message = "a new table may have been written while its first load was committed";
        Err(SqlError::new(SqlState::SERIALIZATION_FAILURE, message))
    }

    /// Fails if another transaction has created a table that equals one of `staged_loads`.
    fn check_loads_are_first(&self, staged_loads: &[Arc<CatalogTable>]) -> SqlResult<()> {
        let catalog = self.node.replication.get_storage().get_catalog();
        let created = staged_loads.iter().find(|table| catalog.has_creation(table));
        created.map_or(Ok(()), |table| Err(build_replacement_error(&table.name)))
    }

    /// Returns whether every member has fences, and understands the annotation of a copy.
    pub(super) fn are_fences_supported(&self) -> bool {
        self.node.replication.get_network().is_version_common(9)
    }

    /// Keeps others from copying `table` until the implicit transaction has ended. Restarts the statement
    /// if one already has.
    pub(super) async fn guard_write_target(&mut self, table: &CatalogTable) -> SqlResult<()> {
        if self.is_in_transaction_block() {
            return Ok(());
        }
        self.get_write_guard().add_id(table.schema.id).await;
        let catalog = self.node.replication.get_storage().get_catalog();
        if let Some(&(commit, _)) = catalog.find_generation_copy(table.schema.id)
            && self.transaction.cut.is_none()
            && Box::pin(self.wait_until_copy_is_readable(commit)).await
        {
            self.snapshot.reset_name_resolution();
            Box::pin(self.update_token_catalog()).await?;
            return Err(build_outdated_plan_error(&table.name));
        }
        Ok(())
    }

    /// Keeps others from copying what the transaction changes, and fails if one already has. If an outage
    /// keeps that copy out of all cuts, a retry would fail too, so the change is accepted and listed.
    pub(super) async fn guard_changed_tables(&mut self) -> SqlResult<()> {
        let writes = &self.transaction.writes;
        if writes.get_mutation_count() == 0 || self.node.store.is_some() {
            return Ok(());
        }
        let mut ids = ChangedIds::default();
        (0..)
            .map_while(|index| writes.get_mutation(index))
            .for_each(|found| ids.add_mutation(found));
        ids.relations.extend(&self.scope.copies.view_sources);
        let guard = self.get_write_guard();
        for &id in ids.generations.union(&ids.relations).filter(|&&id| !is_internal_table(id)) {
            guard.add_id(id).await;
        }
        let catalog = self.node.replication.get_storage().get_catalog();
        let mut private_sources = self.scope.copies.private_sources.iter();
        if let Some(table) = private_sources.find(|table| catalog.has_creation(table)) {
            return Err(build_replacement_error(&table.name));
        }
        let Some((commit, source)) = catalog.find_copy(&ids) else { return Ok(()) };
        let mut rewritten = self.scope.copies.rewritten_tables.iter();
        if let Some(own) = rewritten.find(|own| own.table.schema.id == source.generation) {
            return Err(build_use_error(&own.table, own.command));
        }
        // DDL applies to the newest definition, so its retry needs no cut.
        let is_refused = self.transaction.writes.list_mutations(source.generation).next().is_none()
            || Box::pin(self.wait_until_copy_is_readable(*commit)).await
            || self.are_all_nodes_up();
        if is_refused { Err(build_replacement_error(&source.table_name)) } else { Ok(()) }
    }

    /// Fences the sources of the transaction's `copies`, and fails if one has a change that its copy lacks.
    ///
    /// The adoption of a staged first load would remove the rows of an equal table, so it is a copy of an
    /// empty one. An outage does not refuse it.
    pub(super) async fn fence_copies(
        &mut self,
        copies: &mut CopyScope,
        first_loads: &[Arc<CatalogTable>],
        mutations: &[Mutation],
    ) -> SqlResult<Option<Fence>> {
        let adopted = list_adopted_generations(mutations);
        let adopted_loads = first_loads.iter().filter(|load| adopted.contains(&load.schema.id));
        copies.staged_loads = adopted_loads.cloned().collect();
        let (staged, rewritten) = (&copies.staged_loads, &copies.rewritten_tables);
        let mut ids = Vec::from_iter(rewritten.iter().flat_map(RewrittenTable::list_fenced_ids));
        let checks_loads = !staged.is_empty() && self.are_all_nodes_up();
        ids.extend(staged.iter().filter(|_| checks_loads).map(|table| table.get_original_id()));
        let mut fence = None;
        if let Some((&generation, guard)) = ids.first().zip(copies.guard.as_ref())
            && self.are_fences_supported()
        {
            let fence = fence.insert(guard.add_fence(ids, generation).await);
            match (rewritten.first(), staged.first()) {
                (Some(first), _) if !fence.is_complete => {
                    return Err(build_outage_error(first.command));
                }
                (Some(first), _) if fence.is_contended => {
                    return Err(build_use_error(&first.table, first.command));
                }
                (_, Some(table)) if fence.is_contended => {
                    return Err(build_replacement_error(&table.name));
                }
                _ => {}
            }
        }
        self.check_rewritten_tables(rewritten).await?;
        if checks_loads {
            let wait = wait_for_acknowledged_commits(&self.node.replication, &self.token.vector);
            match &mut fence {
                Some(fence) => fence.keep_lease(wait).await,
                None => wait.await,
            };
        }
        self.check_loads_are_first(staged).map(|()| fence)
    }

    /// Fails if `mutations` fill a new table of the transaction with `catalog`, whose rows a concurrent
    /// reload of an equal table has already replaced.
    pub(super) fn check_new_tables_keep_rows(
        &self,
        catalog: &Catalog,
        mutations: &[Mutation],
    ) -> SqlResult<()> {
        let committed = self.node.replication.get_storage().get_catalog();
        let is_lost = |id| {
            committed.has_lost_generation(id)
                && catalog.find_relation_by_privilege_id(id).is_some_and(|table| {
                    mutations.iter().any(|mutation| table.is_created_by(mutation))
                })
        };
        let lost = mutations.iter().find(|mutation| is_lost(mutation.schema.id));
        lost.map_or(Ok(()), |mutation| Err(build_replacement_error(&mutation.schema.name)))
    }

    /// Ends the `fence` of the `copies` of the transaction that has just committed.
    pub(super) async fn finish_copies(&mut self, copies: &CopyScope, fence: Option<Fence>) {
        self.carry_reads_to_copies(copies).await;
        if !fence.is_some_and(Fence::record_commit) {
            self.report_racing_writes(&copies.rewritten_tables).await;
        }
    }

    /// Removes from `read_cut` the staged rows that `mutations` may overwrite, and that it could not show.
    pub(super) fn exclude_staged_rows(&self, read_cut: &mut ReadCut, mutations: &[Mutation]) {
        let catalog = self.node.replication.get_storage().get_catalog();
        for id in mutations.iter().map(|mutation| mutation.schema.id) {
            catalog.exclude_staged_rows(id, &mut read_cut.vector);
            for read in &mut read_cut.earlier_reads {
                catalog.exclude_staged_rows(id, &mut read.cut);
            }
        }
    }

    fn get_write_guard(&mut self) -> &WriteGuard {
        let create_guard = || self.node.maintenance.create_write_guard(rand::random());
        self.scope.copies.guard.get_or_insert_with(create_guard)
    }

    fn are_all_nodes_up(&self) -> bool {
        self.node.replication.list_node_states().iter().all(|(_, state)| *state == NodeState::Up)
    }

    /// Waits until a new transaction could read the copy of `commit`, and returns false after a timeout.
    async fn wait_until_copy_is_readable(&mut self, commit: CommitId) -> bool {
        let start_time = Instant::now();
        while !self.node.replication.get_view().get_readable_cut().vector.contains_commit(commit) {
            let timeout = if self.are_all_nodes_up() {
                VISIBILITY_TIMEOUT
            } else {
                OUTAGE_VISIBILITY_TIMEOUT
            };
            if start_time.elapsed() >= timeout {
                return false;
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        true
    }
}
