//! Keeps some disk space free for the statements that release space.
//!
//! `DROP TABLE` is a commit, and the table's files go only after a checkpoint. Both must write. So
//! commits to users' tables are refused shortly before the disk is full.

use rumordb_filesystem::DiskSpace;
use rumordb_storage::is_internal_table;
use rumordb_types::{Mutation, SqlError, SqlResult, SqlState};

/// Fails with SQLSTATE 53100 if `mutations` write a user's table, and only the reserve is free.
pub(crate) fn check_disk_reserve(space: DiskSpace, mutations: &[Mutation]) -> SqlResult<()> {
    let (free_byte_count, reserved_byte_count) = (space.free_byte_count, space.compute_reserve());
    if free_byte_count >= reserved_byte_count
        || mutations.iter().all(|mutation| is_internal_table(mutation.schema.id))
    {
        return Ok(());
    }
    let message = format!(
        "the disk is full: {free_byte_count} bytes are free, and {reserved_byte_count} are reserved"
    );
    Err(SqlError::new(SqlState::DISK_FULL, message).with_hint(
        "DROP TABLE, TRUNCATE and a retention period still work, and free space after a minute.",
    ))
}

#[cfg(test)]
mod tests {
    use rumordb_storage::build_erasure;

    use super::*;
    use crate::testing::table::build_insertion;

    #[test]
    fn only_internal_commits_use_the_reserve() {
        let (insertion, erasure) =
            ([build_insertion(0..1, 1)], [build_erasure(&Default::default())]);
        for (total_mib, free_mib, is_full) in
            [(80, 10, false), (80, 9, true), (1 << 20, 256, false), (1 << 20, 255, true)]
        {
            let space =
                DiskSpace { total_byte_count: total_mib << 20, free_byte_count: free_mib << 20 };
            assert_eq!(check_disk_reserve(space, &insertion).is_err(), is_full);
            assert_eq!(check_disk_reserve(space, &erasure), Ok(()));
        }
    }
}
