//! The cut at which a commit has read the rows of its [`crate::Operation::InsertIfExpired`].
//!
//! It can lack commits that the other operations have seen. It is stored as the earlier read of a row
//! that no table has, so it has no effect on those operations.

use crate::conflict_rule::{ConflictRule, EarlierRead, ReadValue};
use crate::hash::hash_key;
use crate::{ColumnId, CommitId, TableId, VersionVector};

const MARKER_TABLE_ID: TableId = TableId(0);

impl EarlierRead {
    /// Returns the entry for copies that were read at `cut`.
    pub fn for_row_copies(cut: VersionVector) -> Self {
        let row = (MARKER_TABLE_ID, hash_key([]));
        Self { cut, values: vec![ReadValue { row, column: ColumnId(0), own_increment: None }] }
    }
}

impl ConflictRule {
    /// Returns whether the commit has read its copies at a cut that lacks the commit `other`.
    pub fn has_copied_before(&self, other: CommitId) -> bool {
        self.has_read_before((MARKER_TABLE_ID, []), None, other)
    }
}
