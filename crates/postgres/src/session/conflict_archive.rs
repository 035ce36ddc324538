//! Keeps the conflicts of a table after `DROP TABLE` or `TRUNCATE`, as copies in the statement's commit.
//!
//! Those statements must work in a network partition and on a full disk. So a conflict that cannot be
//! read, or exceeds the size limit, causes a warning and no error.

use std::collections::HashMap;
use std::time::Duration;

use futures::future::join_all;
use itertools::Itertools;
use rumordb_replication::NodeState;
use rumordb_storage::{
    ARCHIVE_SCHEMA, Catalog, ConflictCopies, build_archive_deletion, build_archive_key,
};
use rumordb_types::{Cut, Mutation, PartitionId, SqlResult, SqlState, TableId, VersionVector};

use super::Session;
use super::key_list::KEYS_PER_READ;
use crate::system::fetch_conflict_copies;
use crate::values::Row;

/// The encoded size of the copies in one commit. A full disk stores them in its reserve.
const ARCHIVE_BYTE_LIMIT: usize = 8 << 20;
/// How long a replica waits for the cut, while all nodes are up and otherwise.
const CUT_TIMEOUT: Duration = Duration::from_secs(3);
const OUTAGE_CUT_TIMEOUT: Duration = Duration::from_millis(250);

impl Session {
    /// Adds to `mutations` the copies of the conflicts that they discard, except for `deleted_conflicts`.
    /// It reads them at a cut that covers `conflict_cut` and the read cuts of their DDL.
    pub(super) async fn archive_conflicts(
        &mut self,
        catalog: &Catalog,
        mutations: &mut Vec<Mutation>,
        deleted_conflicts: &HashMap<u128, usize>,
        conflict_cut: &VersionVector,
    ) -> SqlResult<()> {
        let (generations, mut vector) = catalog.list_discarded_generations(mutations)?;
        if generations.is_empty() {
            return Ok(());
        }
        vector.join(conflict_cut);
        self.node.replication.get_view().get_seals().remove_void_commits(&mut vector);
        let cut = Cut { vector, timestamp: self.token.timestamp };
        let mut causes = Vec::new();
        for (partition, copies, cause) in self.copy_conflicts(&generations, &cut).await {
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
        Ok(())
    }

    /// Returns each partition with its conflicts of `generations`, and why it cannot read all of `cut`.
    async fn copy_conflicts(
        &mut self,
        generations: &[TableId],
        cut: &Cut,
    ) -> Vec<(PartitionId, ConflictCopies, Option<String>)> {
        let replication = &self.node.replication;
        let mut readable_cut = cut.clone();
        readable_cut.vector.meet(&replication.get_view().get_readable_cut().vector);
        let [plan, readable_plan] =
            &[cut, &readable_cut].map(|cut| self.build_fixed_read_plan(cut));
        let has_outage =
            replication.list_node_states().iter().any(|(_, state)| *state == NodeState::Down);
        let timeout = if has_outage { OUTAGE_CUT_TIMEOUT } else { CUT_TIMEOUT };
        let byte_limit = ARCHIVE_BYTE_LIMIT / plan.layout.partitions.len();
        let copy_partition = |id| async move {
            let fetch_copies = |plan| {
                fetch_conflict_copies(replication, plan, id, generations, byte_limit, timeout)
            };
            match fetch_copies(plan).await {
                Ok(copies) => (id, copies, None),
                Err(cause) if plan.cut == readable_plan.cut => {
                    (id, Default::default(), Some(cause))
                }
                Err(cause) => {
                    (id, fetch_copies(readable_plan).await.unwrap_or_default(), Some(cause))
                }
            }
        };
        join_all(plan.layout.partitions.iter().map(|partition| copy_partition(partition.id))).await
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
