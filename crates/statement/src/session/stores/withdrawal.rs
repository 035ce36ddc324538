//! Withdraws the rejections of transactions that a cut-off gateway has applied.
//!
//! A store sends its unreplicated transactions to another gateway too. That one can have later definitions, and
//! cannot read the receipts. It rejects only with a majority, so this gateway then has none.
//!
//! A connection keeps its applied entries in memory, and each of its receipts names them for a restarted node.

use std::collections::HashMap;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use itertools::Itertools;
use rumordb_store::message::BootId;
use rumordb_types::{MutationBody, Operation, SqlResult, SqlState, Value, VersionVector};

use super::definitions::reaches_majority;
use super::receipts::decode_receipt_commits;
use super::{collect_commits, get_store_table};
use crate::node::Node;
use crate::session::Session;
use crate::values::Row;

const POLL_INTERVAL: Duration = Duration::from_secs(1);

/// Sequences of one boot.
pub(super) type SequenceRanges = Vec<RangeInclusive<u64>>;
/// The applied sequences by store and boot.
type StoreEntries = HashMap<(i32, BootId), SequenceRanges>;

/// The entries that one connection has applied, and that another gateway may reject. Dropping it starts a task
/// that deletes their rejections after the heal.
pub(super) struct AppliedEntries {
    node: Arc<Node>,
    store_id: i32,
    pending: PendingEntries,
}

#[derive(Default)]
struct PendingEntries {
    /// Without any, the task takes those of all receipts.
    entries: StoreEntries,
    commits: VersionVector,
    /// Whether the node has lacked a majority while one of them was not replicated.
    was_cut_off: bool,
}

impl AppliedEntries {
    pub fn new(node: Arc<Node>, store_id: i32) -> Self {
        Self { node, store_id, pending: PendingEntries::default() }
    }

    /// Returns the entries of `boot_id`, with the later ones of the ascending `sequences`.
    pub fn list_entries(
        &self,
        boot_id: BootId,
        sequences: impl Iterator<Item = u64>,
    ) -> SequenceRanges {
        let ranges = self.pending.entries.get(&(self.store_id, boot_id));
        let mut ranges = ranges.cloned().unwrap_or_default();
        for sequence in sequences {
            match ranges.last_mut() {
                Some(last) if last.end() + 1 == sequence => *last = *last.start()..=sequence,
                _ => ranges.push(sequence..=sequence),
            }
        }
        ranges
    }

    /// Records that `commits` have applied `sequences`, which is a result of [`Self::list_entries`].
    pub fn set_entries(
        &mut self,
        boot_id: BootId,
        sequences: SequenceRanges,
        commits: &VersionVector,
    ) {
        if !sequences.is_empty() {
            self.pending.entries.insert((self.store_id, boot_id), sequences);
        }
        self.pending.commits.join(commits);
    }

    /// Records that the entries up to `replicated_sequence` are replicated.
    pub fn remove_entries(&mut self, replicated_sequence: u64) {
        let entries = &mut self.pending.entries;
        match (reaches_majority(&self.node), self.pending.was_cut_off) {
            (false, _) => self.pending.was_cut_off = true,
            (true, true) => self.start_withdrawal(),
            (true, false) => entries.retain(|_, ranges| {
                ranges.retain_mut(|range| {
                    *range =
                        replicated_sequence.saturating_add(1).max(*range.start())..=*range.end();
                    !RangeInclusive::is_empty(range)
                });
                !ranges.is_empty()
            }),
        }
    }

    fn start_withdrawal(&mut self) {
        let pending = std::mem::take(&mut self.pending);
        if !pending.entries.is_empty()
            && let Ok(runtime) = tokio::runtime::Handle::try_current()
        {
            runtime.spawn(pending.withdraw_rejections(self.node.clone()));
        }
    }
}

impl Drop for AppliedEntries {
    fn drop(&mut self) {
        self.start_withdrawal();
    }
}

impl PendingEntries {
    async fn withdraw_rejections(mut self, node: Arc<Node>) {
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
            match self.delete_rejections(&node).await {
                Ok(()) => return,
                Err(error)
                    if [SqlState::DATA_UNAVAILABLE, SqlState::OUT_OF_MEMORY]
                        .contains(&error.state) => {}
                Err(error) => {
                    return tracing::warn!(%error, "cannot withdraw the rejections of applied transactions");
                }
            }
        }
    }

    async fn delete_rejections(&self, node: &Arc<Node>) -> SqlResult<()> {
        let mut session = Session::start_internal(node.clone())?;
        session.join_token(&collect_commits(node, |_| true, "a store has had two gateways").await?);
        let entries = match self.entries.is_empty() {
            true => &session.read_applied_entries().await?,
            false => &self.entries,
        };
        if entries.is_empty() {
            return Ok(());
        }
        let sql = format!(
            "SELECT store_id, boot_id, sequence FROM rumordb_stores.store_rejections \
             WHERE store_id IN ({}) AND NOT is_applied",
            entries.keys().map(|(store_id, _)| store_id).unique().join(", ")
        );
        let is_applied = |key: &Row| {
            let [Value::Integer(store_id), Value::Integer(boot_id), Value::Integer(sequence)] =
                key[..]
            else {
                return false;
            };
            let mut ranges = entries.get(&(store_id as i32, boot_id)).into_iter().flatten();
            ranges.any(|range| range.contains(&(sequence as u64)))
        };
        let keys = session.query_rows(&sql, &[]).await?.into_iter().filter(is_applied);
        let body = MutationBody::Operations(keys.map(|key| Operation::Delete { key }).collect());
        session.buffer_writes(&*get_store_table(node, "store_rejections")?, body)?;
        session.commit_implicit_transaction().await
    }
}

impl Session {
    /// Withdraws the rejections of the entries that an earlier process of `node` may have applied while it was cut off.
    pub(crate) async fn withdraw_rejections_after_start(node: Arc<Node>) {
        node.replication.wait_until_ready().await;
        let Ok(ranges) = node.replication.list_log_ranges().await else { return };
        let mut commits = ranges.into_iter().map(|(origin, _, end)| (origin, end)).collect();
        node.replication.get_view().get_seals().remove_void_commits(&mut commits);
        if get_store_table(&node, "receipts").is_ok() {
            let pending =
                PendingEntries { commits, was_cut_off: true, ..PendingEntries::default() };
            pending.withdraw_rejections(node).await;
        }
    }

    /// Returns the entries that valid receipts name as applied, of the boots that have a rejection.
    async fn read_applied_entries(&mut self) -> SqlResult<StoreEntries> {
        let sql = "SELECT store_id, boot_id, unreplicated_commits FROM rumordb_stores.receipts \
             JOIN (SELECT DISTINCT store_id, boot_id FROM rumordb_stores.store_rejections \
                 WHERE NOT is_applied) AS rejected USING (store_id, boot_id)";
        let (rows, mut entries) = (self.query_rows(sql, &[]).await?, StoreEntries::new());
        let view = self.node.replication.get_view();
        for row in rows {
            if let [Value::Integer(store_id), Value::Integer(boot_id), Value::Bytes(bytes)] =
                &row[..]
                && let (mut commits, ranges) = decode_receipt_commits(bytes)?
                && view.get_seals().remove_void_commits(&mut commits).is_none()
                && !ranges.is_empty()
            {
                entries.entry((*store_id as i32, *boot_id)).or_default().extend(ranges);
            }
        }
        Ok(entries)
    }
}
