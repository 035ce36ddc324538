//! Commits the conflicts of the renames that a purge or an erasure has not seen, before replicas discard their rows.
//!
//! Each node does that for its own replicas, because none knows which others still have the rows. Their copies
//! have the same ids.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::{StreamExt, stream};
use parking_lot::Mutex;
use rumordb_replication::Replication;
use rumordb_storage::MissedRename;
use rumordb_types::{SqlResult, SqlState};

use crate::Maintenance;
use crate::conflict_copies::{CONCURRENT_PARTITION_COUNT, commit_local_copies};
use crate::expiry::MIN_ROUND_INTERVAL;
use crate::remote::has_full_disk;

/// The missed renames whose copies this process has committed or cannot commit.
#[derive(Default)]
pub struct FinishedRenames(Mutex<BTreeSet<MissedRename>>);

impl Maintenance {
    /// Returns the missed renames whose copies are due. While a disk is full there are none, because the copies
    /// would take the space that a forced purge is freeing.
    pub(crate) async fn list_pending_renames(&self) -> Vec<MissedRename> {
        let missed = self.replication.get_storage().list_missed_renames();
        let pending = {
            let mut finished = self.finished_renames.0.lock();
            finished.retain(|other| missed.contains(other));
            Vec::from_iter(missed.difference(&finished).copied())
        };
        if pending.is_empty() || has_full_disk(&self.replication).await {
            Vec::new()
        } else {
            pending
        }
    }
}

/// Runs until it is cancelled.
pub async fn run_missed_rename_rounds(maintenance: Arc<Maintenance>) {
    let replication = &maintenance.replication;
    loop {
        tokio::time::sleep(MIN_ROUND_INTERVAL).await;
        if !replication.is_ready() {
            continue;
        }
        let pending = maintenance.list_pending_renames().await;
        let copies = pending.into_iter().map(|missed| {
            let replication = replication.clone();
            async move { (missed, copy_late_writes(replication, missed).await) }
        });
        let mut results = stream::iter(copies).buffer_unordered(CONCURRENT_PARTITION_COUNT);
        while let Some((missed, result)) = results.next().await {
            let is_finished = result.unwrap_or_else(|error| {
                tracing::warn!(%error, ?missed, "cannot copy the late writes of a rename");
                // A reason for a retry says that the rows are discarded.
                error.state == SqlState::DISK_FULL || error.retry_reason.is_some()
            });
            maintenance.finished_renames.0.lock().extend(is_finished.then_some(missed));
        }
    }
}

/// Commits the copies for `missed`. Returns false if its cut is not yet readable.
async fn copy_late_writes(replication: Arc<Replication>, missed: MissedRename) -> SqlResult<bool> {
    let Some(cut) = replication.get_storage().find_missed_rename_cut(missed) else {
        return Ok(true);
    };
    if !replication.get_view().get_readable_cut().vector.covers(&cut.vector) {
        return Ok(false);
    }
    let cuts = (cut.vector.clone(), cut);
    commit_local_copies(replication, missed.partition, cuts, move |storage, cut, commit| {
        storage.copy_late_writes(missed, cut, commit)
    })
    .await
    .map(|_| true)
}
