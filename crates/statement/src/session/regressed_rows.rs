//! Writes by key to rows that the queries of this node have shown, and now omit.
//!
//! The readable frontier falls back if a replica lags and another one of its set fails. A connection
//! could then update no row for a key that another connection has just selected.

use std::collections::HashSet;
use std::sync::Arc;

use itertools::Itertools;
use rumordb_execution::Executor;
use rumordb_replication::ReadPlan;
use rumordb_transaction::KEYS_PER_READ;
use rumordb_types::{NodeId, SqlError, SqlResult, SqlState, TableSchema};

use super::Session;
use crate::values::Row;

impl Session {
    /// Adds the regressed commits to the token, if they have a row of `keys` that the session would
    /// miss, and its replica is reachable. Other sessions stay independent of those commits.
    ///
    /// A fixed cut cannot gain them. If the statement `is_by_key`, the result then has the keys of such rows, or
    /// it fails with SQLSTATE 40001 if their values are required.
    pub(super) async fn include_regressed_rows(
        &mut self,
        schema: &Arc<TableSchema>,
        keys: &[Row],
        (is_by_key, is_required): (bool, bool),
    ) -> SqlResult<Vec<Row>> {
        let replication = &self.node.replication;
        let Some(mut cut) = replication.get_view().regressed_cut.clone() else {
            return Ok(Vec::new());
        };
        let plan = match &self.transaction.cut {
            Some(fixed_cut) => self.build_fixed_read_plan(fixed_cut),
            None => replication.choose_lookup_cut(&self.token),
        };
        if plan.cut.vector.covers(&cut.vector) {
            return Ok(Vec::new());
        }
        cut.join(&plan.cut);
        let newer_plan = replication.choose_lookup_cut(&cut);
        let executor = self.node.engine.get_executor();
        let mut regressed_keys = Vec::new();
        for chunk in keys.chunks(KEYS_PER_READ) {
            let Ok(missing_keys) = list_missing_keys(executor, schema, chunk, &plan).await else {
                return Ok(Vec::new());
            };
            match list_missing_keys(executor, schema, &missing_keys, &newer_plan).await {
                Ok(absent_keys) if absent_keys.len() == missing_keys.len() => {}
                Ok(_) if self.transaction.cut.is_none() => {
                    self.catalog_sync.is_due |= self.join_token(&newer_plan.cut);
                    return Ok(Vec::new());
                }
                Ok(absent_keys) if is_by_key => {
                    let absent_keys: HashSet<_> = absent_keys.into_iter().collect();
                    regressed_keys
                        .extend(missing_keys.into_iter().filter(|key| !absent_keys.contains(key)));
                }
                _ => return Ok(Vec::new()),
            }
        }
        if !regressed_keys.is_empty() {
            self.catalog_sync.is_due |= self.join_token(&newer_plan.cut) && is_required;
            if is_required {
                let message = format!(
                    "could not serialize access to table \"{}\": this node has shown a row that the cut of \
                     the transaction lacks, because replicas have failed since",
                    schema.name
                );
                return Err(SqlError::new(SqlState::SERIALIZATION_FAILURE, message)
                    .with_hint("Repeat the transaction on this connection."));
            }
        }
        self.snapshot.has_checked_regressed_rows = true;
        Ok(regressed_keys)
    }

    /// Returns the nodes with rows that the client may know, and that the transaction's cut lacks.
    pub(super) fn list_nodes_with_unseen_rows(&self) -> Vec<NodeId> {
        let mut nodes = self.client_writes.unanswered_nodes.clone();
        nodes.retain(|_| self.client.is_some());
        let view = self.node.replication.get_view();
        if let (Some(regressed), Some(cut)) = (&view.regressed_cut, &self.transaction.cut)
            && !self.snapshot.has_checked_regressed_rows
        {
            let unseen = (regressed.vector.iter())
                .filter(|&(origin, sequence)| cut.vector.get_sequence(origin) < sequence);
            nodes.extend(unseen.map(|(origin, _)| origin.get_node()));
        }
        nodes.into_iter().unique().collect()
    }
}

async fn list_missing_keys(
    executor: &Executor,
    schema: &Arc<TableSchema>,
    keys: &[Row],
    plan: &ReadPlan,
) -> SqlResult<Vec<Row>> {
    let free_row = |_: &Row, row: &mut Row| {
        *row = Row::new();
        Ok(())
    };
    let rows = executor.read_reachable_rows(schema, keys, plan, &free_row).await?;
    Ok(keys.iter().zip(rows).filter(|(_, row)| row.is_none()).map(|(key, _)| key.clone()).collect())
}
