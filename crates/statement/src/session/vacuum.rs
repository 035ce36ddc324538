//! Executes `VACUUM`, which erases the deleted values of all tables.

use rumordb_maintenance::{erase_deleted_values, request_void_discard};
use rumordb_types::{SqlError, SqlResult, SqlState};

use super::Session;
use crate::parser::syntax::TableName;

impl Session {
    /// As in PostgreSQL, what cannot be done now is a warning and not an error.
    pub(super) async fn execute_vacuum(&mut self, rewritten_tables: &[TableName]) -> SqlResult<()> {
        if !rewritten_tables.is_empty() && self.is_in_transaction_block() {
            let message = "VACUUM FULL cannot run inside a transaction block";
            return Err(SqlError::new(SqlState::ACTIVE_SQL_TRANSACTION, message));
        }
        let warnings = match self.require_superuser("erase deleted values with VACUUM") {
            Err(error) => vec![error.message],
            Ok(()) if self.is_in_transaction_block() => {
                vec!["VACUUM has no effect inside a transaction block".into()]
            }
            Ok(()) => {
                // An earlier statement of the same message may be the `DELETE`.
                self.commit_implicit_transaction().await?;
                for name in rewritten_tables {
                    Box::pin(self.rewrite_table(name)).await?;
                }
                self.vacuum_recycle_bin().await?;
                self.join_client_writes().await;
                let is_full = !rewritten_tables.is_empty();
                let warnings =
                    erase_deleted_values(&self.node.maintenance, &self.token, is_full).await?;
                self.audit_running_statement("command").await?;
                warnings
            }
        };
        warnings.into_iter().for_each(|message| self.add_warning(SqlState::WARNING, message));
        Ok(())
    }

    /// Removes the void commits from the commit logs of the nodes with `names`.
    pub(super) async fn discard_void_commits(&mut self, names: &[String]) -> SqlResult<()> {
        let layout = self.node.replication.get_network().get_layout();
        let find_node = |name: &String| {
            layout.nodes.iter().find(|node| node.name == *name).ok_or_else(|| {
                SqlError::new(SqlState::UNDEFINED_OBJECT, format!("node \"{name}\" does not exist"))
            })
        };
        for node in names.iter().map(find_node).collect::<SqlResult<Vec<_>>>()? {
            request_void_discard(&self.node.replication, node.id).await.map_err(|cause| {
                let message =
                    format!("cannot discard the void commits of node {}: {cause}", node.name);
                SqlError::new(SqlState::DATA_UNAVAILABLE, message)
            })?;
        }
        Ok(())
    }
}
