//! Executes `DELETE FROM system.conflicts`.
//!
//! Each deleted conflict is one write. Millions do not fit in a transaction, so a statement that is
//! its own transaction commits them in parts. All parts read the same cut.

use std::sync::Arc;

use arrow::array::AsArray;
use datafusion::sql::sqlparser::ast;
use futures::TryStreamExt;
use itertools::Itertools;
use rumordb_replication::CommitRequest;
use rumordb_storage::{
    ARCHIVE_SCHEMA, build_archive_deletion, build_archive_key, build_conflict_deletion,
    parse_conflict_id,
};
use rumordb_types::{Mutation, SqlResult};

use super::key_list::KEYS_PER_READ;
use super::{Arguments, Outcome, Session};
use crate::values::Row;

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
                    false => self.buffer_conflict_deletion(&ids).await?,
                }
                ids.clear();
            }
        }
        if !ids.is_empty() {
            self.buffer_conflict_deletion(&ids).await?;
        }
        Ok(Outcome::Completed(format!("DELETE {row_count}")))
    }

    async fn buffer_conflict_deletion(&mut self, ids: &[u128]) -> SqlResult<()> {
        let mutation_index = self.transaction.writes.get_mutation_count();
        self.transaction.writes.add_mutation(&self.node, build_conflict_deletion(ids))?;
        if let Some(mutation) = self.build_copy_deletion(ids).await {
            self.transaction.writes.add_mutation(&self.node, mutation)?;
        }
        self.transaction.deleted_conflicts.extend(ids.iter().map(|&id| (id, mutation_index)));
        Ok(())
    }

    /// Returns the write that deletes the archived copies of the conflicts `ids`, if they may have any.
    async fn build_copy_deletion(&mut self, ids: &[u128]) -> Option<Mutation> {
        let read_plan =
            self.build_fixed_read_plan(self.transaction.cut.as_ref().unwrap_or(&self.token));
        let (executor, mut archived_keys) = (self.node.engine.get_executor(), Vec::new());
        let clear_row = |_: &Row, row: &mut Row| {
            row.clear();
            Ok(())
        };
        for ids in ids.chunks(KEYS_PER_READ) {
            let keys = ids.iter().copied().map(build_archive_key).collect_vec();
            let rows =
                executor.read_reachable_rows(&ARCHIVE_SCHEMA, &keys, &read_plan, &clear_row).await;
            match rows {
                Ok(rows) => archived_keys
                    .extend(keys.into_iter().zip(rows).filter_map(|(key, row)| row.and(Some(key)))),
                Err(_) => archived_keys.extend(keys),
            }
        }
        build_archive_deletion(archived_keys)
    }

    async fn commit_conflict_deletion(&mut self, ids: &[u128]) -> SqlResult<()> {
        let mut mutations = vec![build_conflict_deletion(ids)];
        mutations.extend(self.build_copy_deletion(ids).await);
        self.prepare_client_commit(false).await;
        let token = self.token.clone();
        let request = CommitRequest { client: self.client, token, mutations, ..Default::default() };
        let receipt = self.commit_after_client_writes(request).await?;
        (self.token, self.last_commit) = (receipt.token, Some(receipt.id));
        Ok(())
    }
}
