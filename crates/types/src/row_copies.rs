//! The cut at which a commit has read the rows of its [`crate::Operation::InsertIfExpired`].
//!
//! Only release 0.2.0 writes such copies. Their cut can lack commits that the other operations have seen.
//! It is stored as the earlier read of a row that no table has, so it has no effect on those operations.

use crate::conflict_rule::ConflictRule;
use crate::{CommitId, TableId};

const MARKER_TABLE_ID: TableId = TableId(0);

impl ConflictRule {
    /// Returns whether the commit has read its copies at a cut that lacks the commit `other`.
    pub fn has_copied_before(&self, other: CommitId) -> bool {
        self.has_read_before((MARKER_TABLE_ID, []), None, other)
    }
}
