//! Supplies the cuts of `rumordb.current_cut()` and `rumordb.changes(table, since)`.
//!
//! The text of a cut is a session token without DDL, so a client cannot name a cut that no node has issued.

use std::collections::HashMap;
use std::sync::Arc;

use datafusion::sql::sqlparser::ast;
use rumordb_catalog::CatalogTable;
use rumordb_execution::{CutDifference, TableOverlay};
use rumordb_transaction::{decode_token, encode_token};
use rumordb_types::{Cut, SqlError, SqlResult, SqlState, TableId, VersionVector};

use super::Session;
use super::cut::ReadKind;
use crate::node::Node;
use crate::plan::query::{ChangeScan, bind_current_cut, calls_current_cut};

impl Session {
    /// Returns `query` with the value of `rumordb.current_cut()`. A call fixes the transaction's cut.
    pub(super) async fn resolve_current_cut(
        &mut self,
        query: Arc<ast::Statement>,
    ) -> SqlResult<Arc<ast::Statement>> {
        if !calls_current_cut(&query) {
            return Ok(query);
        }
        self.refuse_at_store("rumordb.current_cut()")?;
        Box::pin(self.refresh_token(ReadKind::Scan, &[])).await?;
        let read_plan = self.choose_read_plan(ReadKind::Scan).await?;
        let text = format_cut(&self.node, &read_plan.cut)?;
        self.record_read(read_plan.cut, read_plan.notices, read_plan.completeness);
        let bind_calls = move || {
            let mut query = Arc::unwrap_or_clone(query);
            bind_current_cut(&mut query, &text);
            Ok(Arc::new(query))
        };
        self.node.run_planning(bind_calls).await
    }

    /// Returns the source of the rows of each of `scans`. Unless the transaction has a cut, that will
    /// include their earlier cuts.
    pub(super) async fn build_change_overlays(
        &mut self,
        scans: &[ChangeScan],
    ) -> SqlResult<HashMap<TableId, Arc<TableOverlay>>> {
        let mut overlays = HashMap::new();
        for ChangeScan { table, scanned_schema, since, returns_added_rows } in scans {
            self.refuse_at_store("rumordb.changes")?;
            let since = parse_cut(&self.node, since)?;
            if self.transaction.cut.is_none() {
                self.join_token(&since);
            }
            let difference = CutDifference {
                table: table.schema.id,
                since: self.find_comparable_cut(table, since.vector).await?,
                returns_added_rows: *returns_added_rows,
            };
            let overlay = TableOverlay { difference: Some(difference), ..TableOverlay::default() };
            overlays.insert(scanned_schema.id, Arc::new(overlay));
        }
        Ok(overlays)
    }

    /// Returns `since`, or the empty cut if the name of `table` was unused there. Fails with SQLSTATE 72000
    /// if it meant other stored rows.
    async fn find_comparable_cut(
        &mut self,
        table: &CatalogTable,
        since: VersionVector,
    ) -> SqlResult<VersionVector> {
        if since.is_empty() || since.covers(&table.creation.vector) {
            return Ok(since);
        }
        let (storage, vector) = (self.node.replication.get_storage().clone(), since.clone());
        let changes = self.token_catalog.get_changes().clone();
        let catalog =
            self.node.run_planning(move || Ok(storage.restrict_catalog(&vector, &changes))).await?;
        match catalog.find_relation(&table.name) {
            None => Ok(VersionVector::default()),
            Some(former) if former.schema.id == table.schema.id => Ok(since),
            Some(_) => Err(build_outdated_error(&format!(
                "table \"{}\" was truncated or replaced",
                table.name
            ))),
        }
    }
}

/// Returns the text of `cut`.
pub(super) fn format_cut(node: &Node, cut: &Cut) -> SqlResult<String> {
    encode_token(&node.token_key, &node.replication.compact_cut(cut), &Default::default())
}

/// Reverses [`format_cut`]. Fails with SQLSTATE 72000 if the cut has void commits.
pub(super) fn parse_cut(node: &Node, text: &str) -> SqlResult<Cut> {
    let mut cut = decode_cut(node, text)?;
    match node.replication.get_view().get_seals().remove_void_commits(&mut cut.vector) {
        Some(commit) => Err(build_outdated_error(&format!("commit {commit} was lost with a disk"))),
        None => Ok(cut),
    }
}

/// Reverses [`format_cut`]. The result can have void commits.
pub(super) fn decode_cut(node: &Node, text: &str) -> SqlResult<Cut> {
    let (cut, _) = decode_token(&node.token_key, text).map_err(|_| {
        let message =
            "invalid cut: expected '' or a result of rumordb.current_cut() in this cluster";
        SqlError::new(SqlState::INVALID_PARAMETER_VALUE, message)
    })?;
    node.replication.expand_cut(&cut)
}

fn build_outdated_error(cause: &str) -> SqlError {
    let message = format!("the changes since that cut are no longer known: {cause}");
    SqlError::new(SqlState::SNAPSHOT_TOO_OLD, message)
        .with_hint("Start again from the empty cut, ''.")
}
