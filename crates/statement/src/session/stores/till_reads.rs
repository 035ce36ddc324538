//! Finds the values that a till overwrites, and that have changed since an earlier transaction has shown them to it.
//!
//! The cluster cannot read the cuts of the local copy. So the entry says that it has seen no writer of those values.

use std::collections::HashSet;

use rumordb_catalog::CatalogTable;
use rumordb_store::CopySnapshot;
use rumordb_transaction::{Access, PendingCommit, ReadSet};
use rumordb_types::Mutation;

use crate::session::Session;
use crate::session::read_tracking::ReplicaReader;

impl Session {
    /// Records in the read set that a query at the transaction's cut has read `table`.
    pub(in crate::session) fn record_query(&mut self, table: &CatalogTable, access: Access) {
        if self.node.store.is_none() {
            return self.read_set.record_query(&mut self.transaction, table, access);
        }
        self.read_set.follow_reload(table);
        if let Some(cut) = &mut self.transaction.cut {
            self.read_set.add_outbox_commits(&mut cut.vector);
        }
        self.read_set.record_query(&mut self.transaction, table, access);
        if let Some(cut) = &mut self.transaction.cut {
            cut.vector.remove_origin(ReadSet::OUTBOX_ORIGIN);
        }
    }

    /// Removes and returns the mutations of `commit`, and records the changed values that they overwrite in `snapshot`.
    pub(super) async fn take_till_mutations(
        &mut self,
        commit: &mut PendingCommit,
        snapshot: Option<&mut CopySnapshot>,
    ) -> Vec<Mutation> {
        let mut token = commit.cut.clone().unwrap_or_default();
        self.read_set.add_outbox_commits(&mut token.vector);
        commit.cut = commit.cut.as_ref().map(|_| token.clone());
        let reader = ReplicaReader { node: &self.node, deadline: self.snapshot.deadline };
        let request = commit.build_request(&reader, &mut self.read_set, None, &mut token).await;
        if let Some((snapshot, read_cut)) = snapshot.zip(request.read_cut) {
            let values = read_cut.earlier_reads.iter().flat_map(|read| &read.values);
            let values: HashSet<_> = values.map(|value| (value.row, value.column)).collect();
            // An earlier cut stands for too many values.
            let has_all_values = !read_cut.vector.covers(&token.vector);
            if has_all_values || !values.is_empty() {
                snapshot.add_unread_values(&request.mutations, |row, column| {
                    has_all_values || values.contains(&(row, column))
                });
            }
        }
        request.mutations
    }
}
