//! Keeps some disk space free for the statements that release space.
//!
//! `DROP TABLE` is a commit, and the table's files go only after a checkpoint. Both must write. So a
//! commit to users' tables is refused unless the reserve stays free once the log and the replicas hold it.
//! Replicas and mirrors stop only within the reserve, so they take what this node has admitted.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use rumordb_filesystem::DiskSpace;
use rumordb_types::{SqlError, SqlResult, SqlState};

/// The part of the reserve that mirrored commits leave free, as a divisor. It is less than replicas
/// leave, so that a `DROP TABLE` in a full cluster still gets a second copy.
const MIRROR_RESERVE_DIVISOR: u64 = 4;

/// The bytes that admitted commits have yet to write.
#[derive(Default)]
pub(crate) struct DiskAdmission(Arc<AtomicU64>);

/// A part of those bytes, until it is dropped.
pub(crate) struct DiskReservation {
    total_byte_count: Arc<AtomicU64>,
    byte_count: u64,
}

impl DiskAdmission {
    /// Returns the total size of the reservations.
    pub fn get_reserved_byte_count(&self) -> u64 {
        self.0.load(Ordering::Relaxed)
    }

    /// Reserves each of `byte_counts`, or fails with SQLSTATE 53100 if they do not fit in `space`.
    pub fn admit_commit(
        &self,
        space: DiskSpace,
        byte_counts: [u64; 2],
    ) -> SqlResult<[DiskReservation; 2]> {
        let byte_count: u64 = byte_counts.iter().sum();
        let reserved_byte_count =
            space.compute_reserve() + self.0.fetch_add(byte_count, Ordering::Relaxed);
        let reservations = byte_counts
            .map(|byte_count| DiskReservation { total_byte_count: self.0.clone(), byte_count });
        if space.free_byte_count >= reserved_byte_count + byte_count {
            return Ok(reservations);
        }
        let message = format!(
            "the disk is full: {} bytes are free, {reserved_byte_count} are reserved, and the \
             commit needs {byte_count}",
            space.free_byte_count
        );
        Err(SqlError::new(SqlState::DISK_FULL, message).with_hint(
            "DROP TABLE, TRUNCATE and a retention period still work, and free space after a minute.",
        ))
    }
}

impl Drop for DiskReservation {
    fn drop(&mut self) {
        self.total_byte_count.fetch_sub(self.byte_count, Ordering::Relaxed);
    }
}

/// Fails with SQLSTATE 53100 if `space` has no room for `byte_count` bytes of other nodes' commits.
pub(crate) fn check_mirror_space(space: DiskSpace, byte_count: u64) -> SqlResult<()> {
    let required_byte_count = space.compute_reserve() / MIRROR_RESERVE_DIVISOR + byte_count;
    if space.free_byte_count >= required_byte_count {
        return Ok(());
    }
    let message = format!(
        "the disk is full: {} bytes are free, and a mirror needs {required_byte_count}",
        space.free_byte_count
    );
    Err(SqlError::new(SqlState::DISK_FULL, message))
}

#[cfg(test)]
mod tests {
    use rumordb_storage::build_erasure;

    use super::*;
    use crate::testing::table::build_insertion;
    use crate::{CommitRequest, PreparedCommit};

    fn build_space(total_mib: u64, free_mib: u64) -> DiskSpace {
        DiskSpace { total_byte_count: total_mib << 20, free_byte_count: free_mib << 20 }
    }

    #[test]
    fn only_internal_commits_use_the_reserve() {
        let estimate_sizes = |mutation| {
            let (token, mutations) = (Default::default(), vec![mutation]);
            let request = CommitRequest { token, mutations, ..Default::default() };
            PreparedCommit::new(request).unwrap().estimate_disk_sizes(|| 1)
        };
        assert_eq!(estimate_sizes(build_erasure(&Default::default(), &Default::default())), None);
        let sizes = estimate_sizes(build_insertion(0..1, 1)).unwrap();
        for (total_mib, free_mib, is_full) in
            [(80, 11, false), (80, 10, true), (1 << 20, 257, false), (1 << 20, 256, true)]
        {
            let result =
                DiskAdmission::default().admit_commit(build_space(total_mib, free_mib), sizes);
            assert_eq!(result.is_err(), is_full);
        }
    }

    #[test]
    fn concurrent_commits_share_the_free_space() {
        let admission = DiskAdmission::default();
        let admit_commit = || admission.admit_commit(build_space(80, 40), [10 << 20; 2]);
        let [log_reservation, _replica_reservation] = admit_commit().unwrap();
        assert!(admit_commit().is_err());
        drop(log_reservation);
        assert!(admit_commit().is_ok());
    }
}
