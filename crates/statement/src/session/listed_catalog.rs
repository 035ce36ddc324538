//! Keeps the relations that a transaction lists consistent with the rows that it reads.
//!
//! In a transaction block, a query of the catalog is a read like any other, so it fixes the cut. It must also
//! succeed while no cut is readable, and show a writer the tables whose DDL no cut can include before a heal.
//! It then lists the newest catalog, and a later read fails if its cut has other relations.
//!
//! The newest catalog can also be ahead of the cut of the session's next query. If that query needs a name
//! which the session has listed and the cut lacks, it waits for a later cut.

use std::sync::Arc;
use std::time::Instant;

use itertools::Itertools;
use rumordb_catalog::{Catalog, CatalogTable};
use rumordb_replication::ReadDeadline;
use rumordb_types::{SqlError, SqlResult, SqlState, VersionVector};

use super::Session;
use super::cut::ReadKind;
use super::missing_ddl::subtract_vector;
use crate::system::fetch_catalog_version;

impl Session {
    /// Selects the catalog that a query of `pg_catalog` describes.
    pub(super) async fn select_described_catalog(&mut self) -> SqlResult<()> {
        if self.transaction.cut.is_none()
            && self.scope.listed_catalog.is_none()
            && self.is_in_transaction_block()
            && self.node.replication.is_ready()
        {
            self.refresh_token(ReadKind::BeforeWrite, &[]).await?;
            let (catalog, token) = (self.get_committed_catalog(), self.token.vector.clone());
            let is_read_only = self.get_settings().is_read_only();
            let is_sufficient = |cut: &VersionVector| {
                let mut cut = cut.clone();
                cut.join(&token);
                is_read_only || catalog.is_within_cut(&cut)
            };
            self.wait_for_readable_cut(is_sufficient).await;
            if let Ok(read_plan) = self.choose_read_plan(ReadKind::Scan).await
                && is_sufficient(&read_plan.cut.vector)
            {
                self.fix_unread_cut(read_plan);
            }
        }
        self.refresh_catalog().await?;
        self.restrict_catalog_to_cut().await
    }

    /// Fixes the cut of a transaction that has listed relations without one. Fails with SQLSTATE 40001 if
    /// later DDL has changed the relations of that cut.
    pub(super) async fn fix_cut_of_listing(&mut self) -> SqlResult<()> {
        let Some(listed) = self.scope.listed_catalog.clone() else { return Ok(()) };
        let read_plan = self.choose_read_plan(ReadKind::Scan).await?;
        let replication = self.node.replication.clone();
        let partition = read_plan.choose_local_partition(replication.get_network().get_node_id());
        let version = fetch_catalog_version(&replication, &read_plan, partition, &[]).await?;
        if !listed.get_version().covers(&version) {
            self.wait_for_catalog_version(&version, "the transaction has listed relations").await?;
            let changes = self.token_catalog.get_changes().clone();
            let compare_catalogs = move || {
                let catalog = replication.get_storage().restrict_catalog(&version, &changes);
                Ok(has_later_changes(&catalog, &listed))
            };
            if self.node.run_planning(compare_catalogs).await? {
                let message = "a relation has changed since this transaction has read the catalog";
                return Err(SqlError::new(SqlState::SERIALIZATION_FAILURE, message)
                    .with_hint("Repeat the transaction."));
            }
        }
        self.scope.listed_catalog = None;
        self.record_read(read_plan.cut, read_plan.notices, read_plan.completeness);
        Ok(())
    }

    /// Returns the commits of the definitions of `relations` that the session has listed, if `cut` lacks any.
    pub(super) fn find_unreadable_listed_ddl(
        &self,
        relations: &[Arc<CatalogTable>],
        cut: &VersionVector,
    ) -> Option<VersionVector> {
        let mut commits: VersionVector =
            relations.iter().flat_map(|table| table.creation.vector.iter()).collect();
        commits.meet(&self.token_catalog.cumulative_listed_version);
        Some(subtract_vector(&commits, cut)).filter(|commits| !commits.is_empty())
    }

    /// Returns whether listed DDL may define the unknown name in `cause`, once a cut can include that DDL.
    /// Fails with SQLSTATE 58R01 at the deadline. The token does not change, so other tables stay readable.
    pub(super) async fn wait_for_listed_ddl(&mut self, cause: &SqlError) -> SqlResult<bool> {
        let commits = self.snapshot.unreadable_listed_ddl.take();
        let Some(commits) = commits.filter(|_| self.transaction.cut.is_none()) else {
            return Ok(false);
        };
        let deadline = Instant::now() + self.snapshot.deadline.limit_timeout(ReadDeadline::TIMEOUT);
        while !self.wait_for_readable_cut(|cut| cut.covers(&commits)).await {
            if Instant::now() >= deadline {
                let nodes = commits.iter().map(|(origin, _)| origin.get_node()).unique();
                let message = format!(
                    "{} at the readable cut, which lacks DDL that this session has listed: \
                     commits of {} are not readable yet",
                    cause.message,
                    self.format_node_names(&nodes.collect_vec())
                );
                return Err(SqlError::new(SqlState::DATA_UNAVAILABLE, message));
            }
        }
        self.snapshot.reset_name_resolution();
        Ok(true)
    }
}

/// Returns whether `catalog` has DDL on a permanent relation that `listed` lacks.
fn has_later_changes(catalog: &Catalog, listed: &Catalog) -> bool {
    let is_changed = |table: &Arc<CatalogTable>| match listed.find_relation(&table.name) {
        Some(other) => !other.creation.vector.covers(&table.creation.vector),
        None => listed.find_drop(table.schema.id).is_none(),
    };
    let is_removed = |table: &Arc<CatalogTable>| {
        catalog.find_relation(&table.name).is_none() && catalog.find_drop(table.schema.id).is_some()
    };
    catalog.list_tables().any(|table| !table.is_temporary() && is_changed(table))
        || listed.list_tables().any(|table| !table.is_temporary() && is_removed(table))
}
