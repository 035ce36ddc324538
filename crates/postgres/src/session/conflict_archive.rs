//! Keeps the conflicts of a table after `DROP TABLE` or `TRUNCATE`, as copies in the statement's commit.
//!
//! Those statements must work in a network partition and on a full disk. So a conflict that cannot be
//! read, or exceeds the size limit, causes a warning and no error.

use std::collections::HashMap;
use std::time::Duration;

use futures::future::join_all;
use itertools::Itertools;
use rumordb_replication::{NodeState, ReadPlan};
use rumordb_storage::{
    ARCHIVE_SCHEMA, Catalog, ConflictCopies, RemovalKind, WriteFilter, WriteSummary,
    build_archive_deletion, build_archive_key,
};
use rumordb_types::{
    Cut, Mutation, MutationBody, PartitionId, SqlResult, SqlState, TableId, VersionVector,
};

use super::Session;
use super::key_list::KEYS_PER_READ;
use super::write_buffer::measure_operations;
use crate::system::{
    fetch_commit_capacity, fetch_conflict_copies, fetch_late_write_copies, fetch_write_summary,
};
use crate::values::Row;

/// The encoded size of the copies that any commit may have. A full disk stores them in its reserve.
const MIN_ARCHIVE_BYTE_LIMIT: usize = 8 << 20;
/// That size if all nodes have the memory and the disk space.
const MAX_ARCHIVE_BYTE_LIMIT: usize = 256 << 20;
/// The size of the copies of late writes if a node has no capacity beside its reserve, or does not answer.
const MIN_LATE_WRITE_BYTE_LIMIT: usize = 512 << 10;
/// How long a replica waits for the cut, while all nodes are up and otherwise.
const CUT_TIMEOUT: Duration = Duration::from_secs(3);
const OUTAGE_CUT_TIMEOUT: Duration = Duration::from_millis(250);

/// A request to one replica of each partition, which tolerates unreachable ones.
struct ReplicaSearch {
    plan: ReadPlan,
    /// The plan for the part of that cut which reachable replicas are known to hold.
    readable_plan: ReadPlan,
    /// How long a replica waits for the cut.
    timeout: Duration,
}

impl ReplicaSearch {
    /// Returns each partition with its result of `fetch_result`, and why it cannot read the whole cut.
    async fn ask_partitions<'a, T: Default, F: Future<Output = Result<T, String>>>(
        &'a self,
        fetch_result: impl Fn(&'a ReadPlan, PartitionId) -> F,
    ) -> Vec<(PartitionId, T, Option<String>)> {
        let (plan, readable_plan, fetch_result) = (&self.plan, &self.readable_plan, &fetch_result);
        let ask_partition = |id| async move {
            match fetch_result(plan, id).await {
                Ok(result) => (id, result, None),
                Err(cause) if plan.cut == readable_plan.cut => (id, T::default(), Some(cause)),
                Err(cause) => {
                    (id, fetch_result(readable_plan, id).await.unwrap_or_default(), Some(cause))
                }
            }
        };
        let ids = plan.layout.partitions.iter().map(|partition| partition.id).collect_vec();
        join_all(ids.into_iter().map(ask_partition)).await
    }
}

impl Session {
    /// Adds to `mutations` the copies of the conflicts that they discard, except for `deleted_conflicts`.
    /// It reads them at the read cuts of their DDL, and then adds those of late writes.
    pub(super) async fn archive_conflicts(
        &mut self,
        catalog: &Catalog,
        mutations: &mut Vec<Mutation>,
        deleted_conflicts: &HashMap<u128, usize>,
    ) -> SqlResult<()> {
        let removals = catalog.list_removals(mutations)?;
        if removals.is_empty() {
            return Ok(());
        }
        let generations = removals.iter().map(|removal| removal.generation).collect_vec();
        let mut vector = VersionVector::default();
        removals.iter().for_each(|removal| vector.join(&removal.read_cut));
        self.node.replication.get_view().get_seals().remove_void_commits(&mut vector);
        let cut = Cut { vector, timestamp: self.token.timestamp };
        let mut causes = Vec::new();
        for (partition, copies, cause) in self.copy_conflicts(&generations, &cut, mutations).await {
            let excess = copies.has_omissions.then(|| "they exceed the size limit".to_owned());
            causes.extend(cause.or(excess).map(|cause| format!("partition {partition}: {cause}")));
            mutations.extend(copies.into_mutation(|id| !deleted_conflicts.contains_key(id)));
        }
        if let Some(cause) = causes.first() {
            let message = format!(
                "system.conflicts may lose conflicts of the dropped or truncated tables: {cause}"
            );
            self.add_warning(SqlState::WARNING, &message);
        }
        self.list_dropped_late_writes(catalog, mutations, &removals, &cut).await
    }

    /// Returns each partition with its conflicts of `generations`, and why it cannot read all of `cut`.
    /// The copies share a commit with `mutations`.
    async fn copy_conflicts(
        &mut self,
        generations: &[TableId],
        cut: &Cut,
        mutations: &[Mutation],
    ) -> Vec<(PartitionId, ConflictCopies, Option<String>)> {
        let replication = self.node.replication.clone();
        let search = self.plan_replica_search(cut);
        let copy_within_limit = |total_byte_limit: usize| {
            let byte_limit = total_byte_limit / search.plan.layout.partitions.len();
            let (replication, timeout) = (&replication, search.timeout);
            search.ask_partitions(move |plan, id| {
                fetch_conflict_copies(replication, plan, id, generations, byte_limit, timeout)
            })
        };
        let mut results = copy_within_limit(MIN_ARCHIVE_BYTE_LIMIT).await;
        if results.iter().any(|(_, copies, _)| copies.has_omissions)
            && let capacity = fetch_commit_capacity(&replication).await
            && let capacity = capacity.saturating_sub(measure_mutations(mutations.iter()))
            && capacity > MIN_ARCHIVE_BYTE_LIMIT
        {
            let larger_results = copy_within_limit(capacity.min(MAX_ARCHIVE_BYTE_LIMIT)).await;
            for (result, larger) in results.iter_mut().zip(larger_results) {
                if larger.2.is_none() {
                    *result = larger;
                }
            }
        }
        results
    }

    /// Returns the conflicts of a removal of `kind` at `cut` with the late writes that `filters` select,
    /// unless a partition cannot read them, or they do not fit beside the copies in `mutations`.
    pub(super) async fn copy_late_writes(
        &mut self,
        kind: RemovalKind,
        filters: &[WriteFilter],
        cut: &Cut,
        mutations: &[Mutation],
    ) -> Option<Vec<ConflictCopies>> {
        let replication = self.node.replication.clone();
        let search = self.plan_replica_search(cut);
        let archived = mutations.iter().filter(|mutation| mutation.schema.id == ARCHIVE_SCHEMA.id);
        let archived_byte_count = measure_mutations(archived);
        let capacity = fetch_commit_capacity(&replication).await;
        let capacity = capacity.clamp(MIN_LATE_WRITE_BYTE_LIMIT, MIN_ARCHIVE_BYTE_LIMIT);
        let byte_limit = capacity.saturating_sub(archived_byte_count)
            / (search.plan.layout.partitions.len() * filters.len());
        let mut all_copies = Vec::new();
        for filter in filters {
            let fetch_copies = |plan, id| {
                fetch_late_write_copies(
                    &replication,
                    plan,
                    id,
                    (kind, filter),
                    byte_limit,
                    search.timeout,
                )
            };
            for (_, copies, cause) in search.ask_partitions(fetch_copies).await {
                all_copies.push((cause.is_none() && !copies.has_omissions).then_some(copies)?);
            }
        }
        Some(all_copies)
    }

    /// Returns the writes in `cut` that `filter` selects, and whether only some partitions have answered.
    pub(super) async fn summarize_writes(
        &mut self,
        filter: &WriteFilter,
        cut: &Cut,
    ) -> (WriteSummary, bool) {
        let replication = self.node.replication.clone();
        let search = self.plan_replica_search(cut);
        let fetch_summary =
            |plan, id| fetch_write_summary(&replication, plan, id, filter, search.timeout);
        let results = search.ask_partitions(fetch_summary).await;
        let is_partial = !results.iter().map(|(_, _, cause)| cause.is_some()).all_equal();
        let mut summary = WriteSummary::default();
        results.into_iter().for_each(|(_, part, _)| summary.merge_summary(part));
        (summary, is_partial)
    }

    fn plan_replica_search(&self, cut: &Cut) -> ReplicaSearch {
        let replication = &self.node.replication;
        let mut readable_cut = cut.clone();
        readable_cut.vector.meet(&replication.get_view().get_readable_cut().vector);
        let [plan, readable_plan] = [cut, &readable_cut].map(|cut| self.build_fixed_read_plan(cut));
        let has_outage =
            replication.list_node_states().iter().any(|(_, state)| *state == NodeState::Down);
        let timeout = if has_outage { OUTAGE_CUT_TIMEOUT } else { CUT_TIMEOUT };
        ReplicaSearch { plan, readable_plan, timeout }
    }

    /// Returns the write that deletes the archived copies of the conflicts `ids`, if they may have any.
    pub(super) async fn build_copy_deletion(&mut self, ids: &[u128]) -> Option<Mutation> {
        let read_plan =
            self.build_fixed_read_plan(self.transaction.cut.as_ref().unwrap_or(&self.token));
        let (executor, mut archived_keys) = (self.node.engine.get_executor(), Vec::new());
        let clear_row = |_: &Row, row: &mut Row| {
            row.clear();
            Ok(())
        };
        for ids in ids.chunks(KEYS_PER_READ) {
            let keys = ids.iter().copied().map(build_archive_key).collect_vec();
            let rows =
                executor.read_reachable_rows(&ARCHIVE_SCHEMA, &keys, &read_plan, &clear_row).await;
            match rows {
                Ok(rows) => archived_keys
                    .extend(keys.into_iter().zip(rows).filter_map(|(key, row)| row.and(Some(key)))),
                Err(_) => archived_keys.extend(keys),
            }
        }
        build_archive_deletion(archived_keys)
    }
}

fn measure_mutations<'a>(mutations: impl Iterator<Item = &'a Mutation>) -> usize {
    let sizes = mutations.map(|mutation| match &mutation.body {
        MutationBody::Operations(operations) => measure_operations(operations),
        MutationBody::Blocks(blocks) => blocks.iter().map(|block| block.segment.len()).sum(),
    });
    sizes.sum()
}
