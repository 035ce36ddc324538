//! The rows of `system.conflicts`.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{ColumnType, SqlError, SqlResult, SqlState, Value};

/// A row of `system.conflicts`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Conflict {
    /// Equal on all replicas: 32 hexadecimal digits.
    pub id: String,
    /// The table's name.
    pub table_name: String,
    /// The primary key, column by column.
    pub primary_key: Vec<ConflictValue>,
    /// The cause.
    pub kind: ConflictKind,
    /// The values that were overwritten or not applied; of an increment, its amount. Empty if a
    /// deletion lost.
    pub lost_values: Vec<ConflictValue>,
    /// The values that the row had afterwards. Empty if there was no row.
    pub winning_values: Vec<ConflictValue>,
}

/// One column's value in a [`Conflict`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ConflictValue {
    /// The column's name.
    pub column_name: String,
    /// The column's type.
    pub column_type: ColumnType,
    /// The value.
    pub value: Value,
    /// Whether a row from before the column was added has this value.
    pub is_missing_value: bool,
}

/// The cause of a conflict. `Display` writes the name in `system.conflicts`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ConflictKind {
    /// An insert replaced a different row.
    DuplicateKey,
    /// An insert wrote a row over a deletion that it had not seen.
    InsertAfterDelete,
    /// The insert of `ON CONFLICT` yielded to a different row that it had not seen, or the insert of a
    /// role without `UPDATE` to any different row.
    SkippedInsert,
    /// An update overwrote values that it had not seen.
    ConcurrentUpdate,
    /// A deletion removed values that it had not seen.
    ConcurrentDelete,
    /// An update found no row.
    MissingRow,
    /// An increment overflowed or violated a `CHECK`, so its statement changed nothing in the row.
    FailedIncrement,
    /// The table was dropped by a commit that had not seen the operation.
    DroppedTable,
    /// A concurrent `CREATE TABLE` took the table's name.
    DuplicateTable,
    /// A concurrent `ADD COLUMN` took the column's name.
    DuplicateColumn,
    /// A concurrent statement created a role of the same name, or set the same role's password.
    ConcurrentRoleChange,
    /// The operation is void, because a part of its origin's log was lost with a disk.
    LostCommit,
    /// The row was written with a time below the bound of an expiry that had not seen it.
    ExpiredRow,
    /// A change of the primary key found no row, or a deletion found none because of such a change.
    ConcurrentKeyChange,
    /// A concurrent `ALTER TABLE` changed the same name, default, owner or comment.
    ConcurrentAlteration,
    /// The column was dropped by a commit that had not seen the operation.
    DroppedColumn,
    /// An update reported 0 rows, because its row was at a node that did not answer.
    SkippedUpdate,
    /// The same for a deletion.
    SkippedDelete,
    /// Hidden rows were destroyed although a member may have had writes that concern them.
    ForcedPurge,
    /// A `DROP`, a `TRUNCATE` or a `DELETE` by a query removed the row, and it or a write of the row raced
    /// with a rename of the table.
    LateWrite,
}

impl fmt::Display for ConflictKind {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::DuplicateKey => "duplicate_key",
            Self::InsertAfterDelete => "insert_after_delete",
            Self::SkippedInsert => "skipped_insert",
            Self::ConcurrentUpdate => "concurrent_update",
            Self::ConcurrentDelete => "concurrent_delete",
            Self::MissingRow => "missing_row",
            Self::FailedIncrement => "failed_increment",
            Self::DroppedTable => "dropped_table",
            Self::DuplicateTable => "duplicate_table",
            Self::DuplicateColumn => "duplicate_column",
            Self::ConcurrentAlteration => "concurrent_alteration",
            Self::DroppedColumn => "dropped_column",
            Self::ConcurrentRoleChange => "concurrent_role_change",
            Self::LostCommit => "lost_commit",
            Self::ExpiredRow => "expired_row",
            Self::ConcurrentKeyChange => "concurrent_key_change",
            Self::SkippedUpdate => "skipped_update",
            Self::SkippedDelete => "skipped_delete",
            Self::ForcedPurge => "forced_purge",
            Self::LateWrite => "late_write",
        })
    }
}

/// Returns the [`Conflict::id`] with these two halves.
pub fn format_id(key_hash: u64, operations_hash: u64) -> String {
    format!("{key_hash:016x}{operations_hash:016x}")
}

/// Returns the number whose digits are [`Conflict::id`].
pub fn parse_conflict_id(id: &str) -> SqlResult<u128> {
    u128::from_str_radix(id, 16).map_err(|_| {
        SqlError::new(
            SqlState::INVALID_TEXT_REPRESENTATION,
            format!("invalid conflict id \"{id}\""),
        )
    })
}
