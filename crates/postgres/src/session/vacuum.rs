//! Executes `VACUUM`, which erases the deleted values of all tables.

use rumordb_types::{SqlResult, SqlState};

use super::Session;
use crate::erasure::erase_deleted_values;

impl Session {
    /// As in PostgreSQL, what cannot be done now is a warning and not an error.
    pub(super) async fn execute_vacuum(&mut self) -> SqlResult<()> {
        let warning = match self.require_superuser("erase deleted values with VACUUM") {
            Err(error) => Some(error.message),
            Ok(()) if self.is_in_transaction_block() => {
                Some("VACUUM has no effect inside a transaction block".into())
            }
            Ok(()) => {
                // An earlier statement of the same message may be the `DELETE`.
                self.commit_implicit_transaction().await?;
                self.vacuum_recycle_bin().await?;
                self.join_client_writes().await;
                erase_deleted_values(&self.node, &self.token).await?
            }
        };
        warning.into_iter().for_each(|message| self.add_warning(SqlState::WARNING, message));
        Ok(())
    }
}
