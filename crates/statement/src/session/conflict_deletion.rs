//! Executes `DELETE FROM system.conflicts`.
//!
//! Each deleted conflict is one write. Millions do not fit in a transaction, so a statement that is
//! its own transaction commits them in parts. All parts read the same cut.

use std::sync::Arc;

use arrow::array::AsArray;
use datafusion::sql::sqlparser::ast;
use futures::TryStreamExt;
use rumordb_replication::CommitRequest;
use rumordb_storage::{build_conflict_deletion, parse_conflict_id};
use rumordb_types::SqlResult;

use super::{Arguments, Outcome, Session};

const PART_CONFLICT_COUNT: usize = 100_000;

impl Session {
    /// Deletes the conflicts whose ids `query` returns.
    pub(super) async fn delete_conflicts(
        &mut self,
        query: &Arc<ast::Statement>,
        arguments: &Arguments,
    ) -> SqlResult<Outcome> {
        self.check_transaction_is_writable("DELETE")?;
        let commits_parts =
            !self.is_in_transaction_block() && self.transaction.writes.get_mutation_count() == 0;
        let rows = self.run_query(query, arguments, Vec::new()).await?;
        let mut batches = self.node.run_stream(rows.source.into_stream());
        let (mut ids, mut row_count) = (Vec::new(), 0);
        while let Some(batch) = batches.try_next().await? {
            row_count += batch.num_rows();
            for id in batch.column(0).as_string::<i32>().iter().flatten() {
                ids.push(parse_conflict_id(id)?);
            }
            if ids.len() > PART_CONFLICT_COUNT {
                match commits_parts {
                    true => self.commit_conflict_deletion(&ids).await?,
                    false => self.buffer_conflict_deletion(&ids)?,
                }
                ids.clear();
            }
        }
        if !ids.is_empty() {
            self.buffer_conflict_deletion(&ids)?;
        }
        Ok(Outcome::Completed(format!("DELETE {row_count}")))
    }

    fn buffer_conflict_deletion(&mut self, ids: &[u128]) -> SqlResult<()> {
        let mutation_index = self.transaction.writes.get_mutation_count();
        self.transaction.writes.add_mutation(&self.node, build_conflict_deletion(ids))?;
        self.scope.deleted_conflicts.extend(ids.iter().map(|&id| (id, mutation_index)));
        Ok(())
    }

    async fn commit_conflict_deletion(&mut self, ids: &[u128]) -> SqlResult<()> {
        self.audit_running_statement("change").await?;
        let mutations = vec![build_conflict_deletion(ids)];
        self.prepare_client_commit(false).await;
        let token = self.token.clone();
        let request = CommitRequest { client: self.client, token, mutations, ..Default::default() };
        let receipt = self.commit_after_client_writes(request).await?;
        self.read_set.record_untracked_commit(receipt.id);
        self.token = receipt.token;
        self.scoped_client.record_token_use();
        Ok(())
    }
}
