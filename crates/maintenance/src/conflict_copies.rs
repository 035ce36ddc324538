//! Lets a replica commit copies of its conflicts, before a purge or an erasure removes their operations.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use rumordb_replication::service::convert_join_error;
use rumordb_replication::{CommitRequest, Replication};
use rumordb_storage::Storage;
use rumordb_types::{Cut, Mutation, PartitionId, SqlError, SqlResult, SqlState, VersionVector};

/// The number of partitions whose conflicts are copied at the same time.
pub const CONCURRENT_PARTITION_COUNT: usize = 16;
/// How long a replica waits for the cut at which it copies.
const CUT_TIMEOUT: Duration = Duration::from_secs(3);

const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// Commits one write of copies.
type CopyCommitter<'a> = dyn FnMut(Mutation) -> SqlResult<()> + 'a;

/// Runs `copy_conflicts` once the local replica of `partition` holds `cut` with its seals, and commits its writes after
/// `dependencies`. Returns its result, and the token of those commits.
///
/// A full disk takes only the first commit to each table, which fits its reserve.
pub async fn commit_local_copies<T: Send + 'static>(
    replication: Arc<Replication>,
    partition: PartitionId,
    (cut, dependencies): (VersionVector, Cut),
    copy_conflicts: impl FnOnce(&Storage, &VersionVector, &mut CopyCommitter) -> SqlResult<T>
    + Send
    + 'static,
) -> SqlResult<(T, Cut)> {
    replication.catch_up_to_cut(partition, &cut, CUT_TIMEOUT).await?;
    wait_for_seals(&replication, &cut).await?;
    let runtime = tokio::runtime::Handle::current();
    let commit_copies = move || {
        let (storage, mut last_token) = (replication.get_storage(), None);
        let mut written_tables = BTreeSet::new();
        let result = copy_conflicts(storage, &cut, &mut |copies| {
            if !written_tables.insert(copies.schema.id) && storage.is_disk_full() {
                let message =
                    format!("the disk has no space for the conflicts of partition {partition}");
                return Err(SqlError::new(SqlState::DISK_FULL, message));
            }
            let token = last_token.take().unwrap_or_else(|| dependencies.clone());
            let request = CommitRequest { token, mutations: vec![copies], ..Default::default() };
            last_token = Some(runtime.block_on(replication.commit(request))?.token);
            Ok(())
        })?;
        Ok((result, last_token.unwrap_or_default()))
    };
    tokio::task::spawn_blocking(commit_copies).await.map_err(convert_join_error)?
}

/// Waits until storage has the seals with which `cut` was published. They arrive with its frontier.
async fn wait_for_seals(replication: &Replication, cut: &VersionVector) -> SqlResult<()> {
    let has_seals = || {
        let view = replication.get_view();
        view.build_newest_cut().vector.covers(&view.get_seals().select_valid_commits(cut))
            && *replication.get_storage().get_seals() == *view.get_seals()
    };
    let poll_seals = async {
        while !has_seals() {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    };
    tokio::time::timeout(CUT_TIMEOUT, poll_seals).await.map_err(|_| {
        let message =
            "the replica has not stored the frontier of the cut whose conflicts it copies";
        SqlError::new(SqlState::DATA_UNAVAILABLE, message)
    })
}
