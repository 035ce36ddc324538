//! Supplies the cuts of `rumordb.current_cut()` and `rumordb.changes(table, since)`.
//!
//! The text of a cut is a session token without DDL, so a client cannot name a cut that no node has issued.

use std::collections::HashMap;
use std::sync::Arc;

use datafusion::sql::sqlparser::ast;
use rumordb_catalog::{Catalog, CatalogTable};
use rumordb_execution::{CutDifference, TableOverlay};
use rumordb_replication::CompactCut;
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
            self.refuse_uncommitted_generation(table)?;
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

    /// Fails if the transaction has replaced the rows of `table`, because neither cut has its generation.
    fn refuse_uncommitted_generation(&self, table: &CatalogTable) -> SqlResult<()> {
        let committed = self.get_committed_catalog();
        let has_generation = |catalog: &Catalog| {
            let known = catalog.find_relation_by_privilege_id(table.privilege_id);
            known.map(|known| known.schema.id == table.schema.id)
        };
        if has_generation(&self.get_transaction_catalog()) != Some(true)
            || has_generation(&committed).unwrap_or(committed.find_table(&table.name).is_none())
        {
            return Ok(());
        }
        Err(SqlError::unsupported(format_args!(
            "rumordb.changes of table \"{}\" in the transaction that has truncated or replaced it",
            table.name
        )))
    }

    /// Returns `since`, or the empty cut if `table` did not exist there. Fails with SQLSTATE 72000 if the table
    /// or its name had other stored rows there.
    async fn find_comparable_cut(
        &mut self,
        table: &CatalogTable,
        since: VersionVector,
    ) -> SqlResult<VersionVector> {
        // `since` can be later than the cut of the transaction, at which `table` is defined.
        let is_unchanged = |newest: &Arc<CatalogTable>| {
            newest.schema.id == table.schema.id && since.covers(&newest.creation.vector)
        };
        let committed = self.get_committed_catalog();
        if since.is_empty() || committed.find_relation(&table.name).is_some_and(is_unchanged) {
            return Ok(since);
        }
        let (storage, vector) = (self.node.replication.get_storage().clone(), since.clone());
        let changes = self.token_catalog.get_changes().clone();
        let catalog =
            self.node.run_planning(move || Ok(storage.restrict_catalog(&vector, &changes))).await?;
        let former = (catalog.find_table(&table.name))
            .or_else(|| catalog.find_relation_by_privilege_id(table.privilege_id));
        match former {
            Some(former) if former.schema.id == table.schema.id => Ok(since),
            None if !catalog.has_creation(table) => Ok(VersionVector::default()),
            _ => Err(build_outdated_error(&format!(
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
    expand_issued_cut(node, &cut)
}

/// Expands `cut`, whose signature is valid. Fails with SQLSTATE 72000 if it is of a former cluster with the
/// same keys, whose backup this one may have restored.
///
/// A base is used only once all members have stored it. So one that is unknown to a node which has compared
/// its disk with all members was lost with all their disks.
pub(super) fn expand_issued_cut(node: &Node, cut: &CompactCut) -> SqlResult<Cut> {
    let view = node.replication.get_view();
    let has_all_bases = view.is_ready() && view.is_disk_verified();
    node.replication.expand_cut(cut).map_err(|error| match error.state {
        SqlState::DATA_UNAVAILABLE if has_all_bases => {
            build_outdated_error("it is of a former cluster with the same keys")
        }
        _ => error,
    })
}

fn build_outdated_error(cause: &str) -> SqlError {
    let message = format!("the changes since that cut are no longer known: {cause}");
    SqlError::new(SqlState::SNAPSHOT_TOO_OLD, message)
        .with_hint("Start again from the empty cut, ''.")
}
