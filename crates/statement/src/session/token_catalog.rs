//! The DDL that a session token has brought to a node that lacks it.
//!
//! It applies to this session alone, until the node receives it. In the node's catalog it would make
//! the writes of all sessions depend on commits that their side of a partition cannot read.

use std::sync::Arc;

use rumordb_catalog::{Catalog, TableChanges};
use rumordb_types::{SqlResult, VersionVector};

use super::Session;

/// The kinds of DDL that a token may omit.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum DdlKind {
    /// Roles and privileges.
    Access,
    /// Views, indexes and dropped tables.
    Relation,
    /// The creations, drops and passwords of roles, which are part of `Access`.
    Role,
}

#[derive(Clone, Default)]
pub(super) struct TokenCatalog {
    changes: TableChanges,
    /// A catalog of the node, and that catalog with `changes`.
    catalogs: Option<(Arc<Catalog>, Arc<Catalog>)>,
    /// Whether a query has returned definitions whose DDL the token may lack.
    pub has_listed_definitions: bool,
    /// The versions of the catalogs whose relations queries have listed, since the token was last shown.
    listed_version: VersionVector,
    /// The same since the start of the session.
    pub cumulative_listed_version: VersionVector,
}

impl TokenCatalog {
    pub fn get_changes(&self) -> &TableChanges {
        &self.changes
    }

    pub fn add_changes(&mut self, changes: &TableChanges) {
        if !changes.is_empty() {
            self.changes.join(changes);
            self.catalogs = None;
        }
    }
}

impl Session {
    /// Returns the node's newest catalog, with the DDL of the session's token.
    pub(super) fn get_committed_catalog(&self) -> Arc<Catalog> {
        let extended = self.token_catalog.catalogs.as_ref().map(|(_, extended)| extended.clone());
        extended.unwrap_or_else(|| self.node.replication.get_storage().get_catalog())
    }

    /// Returns the last commits of the token with DDL of `kind` that [`Self::get_committed_catalog`] lacks.
    pub(super) fn list_omitted_commits(&self, kind: DdlKind) -> VersionVector {
        let replication = &self.node.replication;
        let (catalog, view) = (replication.get_storage().get_catalog(), replication.get_view());
        let changes = &self.token_catalog.changes;
        let commits = match kind {
            DdlKind::Role => changes.list_omitted_role_commits(&catalog),
            _ => changes.list_omitted_commits(&catalog, kind == DdlKind::Access),
        };
        let commits = commits.into_iter().filter(|&commit| !view.get_seals().is_void(commit));
        commits.map(|commit| (commit.origin, commit.sequence)).collect()
    }

    /// Makes the catalogs of the session follow the node's catalog and the token.
    pub(super) async fn update_token_catalog(&mut self) -> SqlResult<()> {
        self.update_committed_catalog().await?;
        self.rebase_transaction_catalog()
    }

    async fn update_committed_catalog(&mut self) -> SqlResult<()> {
        let TokenCatalog { changes, catalogs, .. } = &mut self.token_catalog;
        if changes.is_empty() {
            return Ok(());
        }
        let storage = self.node.replication.get_storage().clone();
        let newest = storage.get_catalog();
        changes.retain_commits(|commit| !newest.get_version().contains_commit(commit));
        if changes.is_empty() {
            *catalogs = None;
        } else if catalogs.as_ref().is_none_or(|(base, _)| !Arc::ptr_eq(base, &newest)) {
            let changes = changes.clone();
            let extension = self.node.run_planning(move || Ok(storage.extend_catalog(&changes)));
            *catalogs = Some((newest, Box::pin(extension).await?));
        }
        Ok(())
    }

    /// Records that a query lists the relations of the session's catalog.
    pub(super) fn record_listed_relations(&mut self) {
        if self.transaction.cut.is_none() {
            let catalog = self.get_committed_catalog();
            self.token_catalog.listed_version.join(catalog.get_version());
            self.token_catalog.cumulative_listed_version.join(catalog.get_version());
            self.scope.listed_catalog.get_or_insert(catalog);
        }
    }

    /// Makes the token include the visible DDL that queries of the catalog have shown, which read no cut.
    /// Drivers list relations by themselves, so that counts only if some node may lack their DDL.
    pub(super) fn join_listed_definitions(&mut self) {
        if self.transaction.cut.is_some() {
            return;
        }
        let (replication, catalog) = (&self.node.replication, &mut self.token_catalog);
        let (view, version) = (replication.get_view(), std::mem::take(&mut catalog.listed_version));
        let is_omitted = |commit| {
            version.contains_commit(commit)
                && !view.is_on_every_node(commit)
                && !self.token.vector.contains_commit(commit)
        };
        let select_changes =
            || replication.get_storage().select_table_changes(&TableChanges::default(), is_omitted);
        if std::mem::take(&mut catalog.has_listed_definitions)
            || !version.is_empty() && !select_changes().is_empty()
        {
            self.join_token(view.get_readable_cut());
        }
    }

    /// Returns the DDL in the session's token that some node may lack.
    pub(super) fn list_token_changes(&self) -> TableChanges {
        let view = self.node.replication.get_view();
        let is_carried =
            |commit| !view.is_on_every_node(commit) && self.token.vector.contains_commit(commit);
        let storage = self.node.replication.get_storage();
        storage.select_table_changes(&self.token_catalog.changes, is_carried)
    }
}
