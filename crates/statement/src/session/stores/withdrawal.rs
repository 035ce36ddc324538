//! Withdraws the rejections of transactions that a cut-off gateway has applied.
//!
//! A store sends its unreplicated transactions to another gateway too. That one can have later definitions, and
//! cannot read the receipts. It rejects only with a majority, so this gateway then has none.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use rumordb_store::message::BootId;
use rumordb_types::{MutationBody, Operation, SqlResult, SqlState, Value, VersionVector};

use super::definitions::reaches_majority;
use super::{collect_commits, get_store_table};
use crate::node::Node;
use crate::session::Session;

const POLL_INTERVAL: Duration = Duration::from_secs(1);

/// The entries that one connection has applied, and that another gateway may reject. Dropping it starts a task
/// that deletes their rejections after the heal.
pub(super) struct AppliedEntries {
    node: Arc<Node>,
    store_id: i32,
    pending: PendingEntries,
}

#[derive(Default)]
struct PendingEntries {
    entries: BTreeSet<(u64, BootId)>,
    commits: VersionVector,
    /// Whether the node has lacked a majority while one of them was not replicated.
    was_cut_off: bool,
}

impl AppliedEntries {
    pub fn new(node: Arc<Node>, store_id: i32) -> Self {
        Self { node, store_id, pending: PendingEntries::default() }
    }

    /// Records that `commits` have applied the entries with `sequences` of `boot_id`.
    pub fn add_entries(&mut self, boot_id: BootId, sequences: Vec<u64>, commits: &VersionVector) {
        self.pending.entries.extend(sequences.into_iter().map(|sequence| (sequence, boot_id)));
        self.pending.commits.join(commits);
    }

    /// Records that the entries up to `replicated_sequence` are replicated.
    pub fn remove_entries(&mut self, replicated_sequence: u64) {
        let entries = &mut self.pending.entries;
        match (reaches_majority(&self.node), self.pending.was_cut_off) {
            (false, _) => self.pending.was_cut_off = true,
            (true, true) => self.start_withdrawal(),
            (true, false) => *entries = entries.split_off(&(replicated_sequence + 1, BootId::MIN)),
        }
    }

    fn start_withdrawal(&mut self) {
        let pending = std::mem::take(&mut self.pending);
        if !pending.entries.is_empty()
            && let Ok(runtime) = tokio::runtime::Handle::try_current()
        {
            runtime.spawn(pending.withdraw_rejections(self.node.clone(), self.store_id));
        }
    }
}

impl Drop for AppliedEntries {
    fn drop(&mut self) {
        self.start_withdrawal();
    }
}

impl PendingEntries {
    async fn withdraw_rejections(mut self, node: Arc<Node>, store_id: i32) {
        loop {
            tokio::time::sleep(POLL_INTERVAL).await;
            let (view, has_majority) = (node.replication.get_view(), reaches_majority(&node));
            self.was_cut_off |= !has_majority;
            if view.get_seals().remove_void_commits(&mut self.commits).is_some() {
                return;
            }
            if !has_majority || !view.replicated_commits.covers(&self.commits) {
                continue;
            }
            if !self.was_cut_off {
                return;
            }
            match self.delete_rejections(&node, store_id).await {
                Ok(()) => return,
                Err(error)
                    if [SqlState::DATA_UNAVAILABLE, SqlState::OUT_OF_MEMORY]
                        .contains(&error.state) => {}
                Err(error) => {
                    return tracing::warn!(store_id, %error, "cannot withdraw the rejections of applied transactions");
                }
            }
        }
    }

    async fn delete_rejections(&self, node: &Arc<Node>, store_id: i32) -> SqlResult<()> {
        let mut session = Session::start_internal(node.clone())?;
        session.join_token(&collect_commits(node, |_| true, "a store has had two gateways").await?);
        let sql = format!(
            "SELECT store_id, boot_id, sequence FROM rumordb_stores.store_rejections \
             WHERE store_id = {store_id} AND NOT is_applied"
        );
        let keys = session.query_rows(&sql, &[]).await?.into_iter().filter(|key| {
            matches!(key[..], [_, Value::Integer(boot_id), Value::Integer(sequence)]
                if self.entries.contains(&(sequence as u64, boot_id)))
        });
        let body = MutationBody::Operations(keys.map(|key| Operation::Delete { key }).collect());
        session.buffer_writes(&*get_store_table(node, "store_rejections")?, body)?;
        session.commit_implicit_transaction().await
    }
}
