//! Keeps the definitions of a statement from being older than the cut that it reads.
//!
//! A statement is planned on the node's newest catalog, which lags if the node's replicas do. So a
//! read also asks a replica that covers its cut which DDL commits there concern its names. If the
//! plan's catalog lacks one of them, the statement waits for it and starts again.
//!
//! A node with an empty or old disk fetches the catalog of a peer when a name is unknown, so that it
//! takes writes long before its replicas have caught up.

use std::sync::Arc;
use std::time::Duration;

use rumordb_catalog::Catalog;
use rumordb_maintenance::fetch_peer_catalog;
use rumordb_replication::NodeState;
use rumordb_types::{PartitionId, SqlError, SqlResult, SqlState, VersionVector};

use super::Session;
use super::cut::ReadKind;
use crate::system::fetch_catalog_version;

/// How long a statement waits for the local catalog to include the session token.
const TOKEN_TIMEOUT: Duration = Duration::from_millis(500);
/// How long a statement waits for DDL that it is known to need.
const DDL_TIMEOUT: Duration = Duration::from_secs(2);

/// Where a statement next looks for an unknown name. It tries each source once, because continual
/// DDL on other names makes the catalog newer at every attempt.
#[derive(Clone, Copy, Default)]
pub(super) enum CatalogSource {
    #[default]
    Local,
    Peer,
    Cut,
    /// The catalog without the DDL after the cut of the transaction.
    Restricted,
    Exhausted,
}

impl Session {
    /// Returns the catalog in which the current statement resolves names.
    pub(super) fn get_catalog(&self) -> Arc<Catalog> {
        let restricted = self.freshness.restricted_catalog.clone();
        restricted.unwrap_or_else(|| self.get_transaction_catalog())
    }

    /// Returns `error`, after which the statement is planned again if the catalog has changed.
    pub(super) fn restart_statement(&mut self, error: SqlError) -> SqlResult<()> {
        self.freshness.is_plan_outdated = true;
        Err(error)
    }

    /// Returns a partition of this node. Every partition stores the catalog.
    fn get_catalog_partition(&self) -> SqlResult<PartitionId> {
        let network = self.node.replication.get_network();
        let layout = network.get_layout();
        let partition = layout.list_node_partitions(network.get_node_id()).next();
        partition.map(|partition| partition.id).ok_or_else(|| {
            SqlError::new(SqlState::CANNOT_CONNECT_NOW, "this node stores no partition")
        })
    }

    /// Unless the statement's catalog includes `version`, the DDL on `names` in its cut, waits for
    /// that DDL and restarts the statement.
    pub(super) async fn check_catalog_version(
        &mut self,
        version: &VersionVector,
        names: &[String],
    ) -> SqlResult<()> {
        if self.statement_catalog.get_version().covers(version) {
            return Ok(());
        }
        let message = format!("the definition of \"{}\" has changed", names.join("\" or \""));
        Box::pin(self.wait_for_catalog_version(version, &message)).await?;
        self.restart_statement(SqlError::new(SqlState::UNDEFINED_TABLE, message))
    }

    /// Returns whether `error` is about a name that DDL at another node may define, and the catalog
    /// has since become newer than `catalog`.
    pub(super) async fn is_resolved_by_newer_catalog(
        &mut self,
        error: &SqlError,
        catalog: &Arc<Catalog>,
    ) -> SqlResult<bool> {
        // Too many values for a table are a syntax error.
        let may_lack_column =
            error.state == SqlState::SYNTAX_ERROR && self.freshness.is_catalog_lagging;
        if ![SqlState::UNDEFINED_TABLE, SqlState::UNDEFINED_COLUMN, SqlState::INVALID_SCHEMA_NAME]
            .contains(&error.state)
            && !may_lack_column
        {
            return Ok(false);
        }
        let mut is_retry_allowed = std::mem::take(&mut self.freshness.is_plan_outdated);
        while !is_retry_allowed || Arc::ptr_eq(catalog, &self.get_catalog()) {
            self.freshness.catalog_source = match self.freshness.catalog_source {
                CatalogSource::Local => CatalogSource::Peer,
                CatalogSource::Peer if self.node.replication.is_ready() => CatalogSource::Cut,
                CatalogSource::Peer => {
                    Box::pin(fetch_peer_catalog(&self.node.replication)).await?;
                    self.update_token_catalog().await?;
                    CatalogSource::Cut
                }
                CatalogSource::Cut => {
                    Box::pin(self.update_catalog_to_cut(error)).await?;
                    CatalogSource::Restricted
                }
                CatalogSource::Restricted => {
                    self.restrict_catalog_to_cut().await?;
                    CatalogSource::Exhausted
                }
                // The client may have defined the name at a silent node.
                CatalogSource::Exhausted if self.check_client_writes_are_known().is_err() => {
                    let answer = Box::pin(self.wait_for_client_writes(&[])).await;
                    answer.map_err(|cause| build_lag_error(&error.message, &cause))?;
                    CatalogSource::Cut
                }
                CatalogSource::Exhausted => return Ok(false),
            };
            is_retry_allowed = true;
        }
        Ok(true)
    }

    pub(super) async fn synchronize_catalog_if_due(&mut self) -> SqlResult<()> {
        if self.freshness.is_catalog_due {
            Box::pin(self.synchronize_catalog()).await;
        }
        self.update_token_catalog().await
    }

    /// Waits briefly until a local replica, and so the catalog, covers the token. If it does not,
    /// merges the catalog of a peer.
    pub(super) async fn synchronize_catalog(&mut self) {
        if let Ok(partition) = self.get_catalog_partition() {
            let replication = &self.node.replication;
            // A read checks its names in any case, and a write must not wait longer.
            let arrival =
                replication.wait_for_cut(partition, &self.token.vector, TOKEN_TIMEOUT).await;
            self.freshness.is_catalog_lagging = arrival.is_err();
            if arrival.is_err() {
                let _ = tokio::time::timeout(TOKEN_TIMEOUT, fetch_peer_catalog(replication)).await;
            }
        }
        self.freshness.is_catalog_due = false;
    }

    /// Makes the catalog include all DDL in the cut of a read, or fails: `cause` may then be false.
    async fn update_catalog_to_cut(&mut self, cause: &SqlError) -> SqlResult<()> {
        self.join_local_client_token();
        self.fetch_client_token().await;
        let replication = self.node.replication.clone();
        replication.check_serving()?;
        let own_state = (replication.get_network().get_node_id(), NodeState::Recovering);
        if replication.list_node_states().contains(&own_state) {
            let message = format!("this node is still recovering its catalog, in which {cause}");
            return Err(SqlError::new(SqlState::DATA_UNAVAILABLE, message));
        }
        self.check_catalog_is_received()?;
        if self.transaction.cut.is_none() {
            replication.check_token(&mut self.token)?;
        }
        let read_plan = self.choose_read_plan(ReadKind::Scan).await?;
        let partition = read_plan.choose_local_partition(replication.get_network().get_node_id());
        let version = fetch_catalog_version(&replication, &read_plan, partition, &[]).await;
        let version = version.map_err(|error| build_lag_error(&cause.message, &error))?;
        if self.get_catalog().get_version().covers(&version) {
            return Ok(());
        }
        self.wait_for_catalog_version(&version, &cause.message).await
    }

    /// Waits until the session's catalog includes `version`. An error starts with `cause`.
    async fn wait_for_catalog_version(
        &mut self,
        version: &VersionVector,
        cause: &str,
    ) -> SqlResult<()> {
        let (replication, partition) = (&self.node.replication, self.get_catalog_partition()?);
        let storage = replication.get_storage();
        let is_lagging = || !storage.get_catalog().get_version().covers(version);
        if is_lagging() {
            let _ = tokio::time::timeout(TOKEN_TIMEOUT, fetch_peer_catalog(replication)).await;
        }
        if is_lagging() {
            let timeout = self.freshness.deadline.limit_timeout(DDL_TIMEOUT);
            let arrival = replication.catch_up_to_cut(partition, version, timeout).await;
            arrival.map_err(|error| build_lag_error(cause, &error))?;
        }
        self.freshness.restricted_catalog = None;
        self.update_token_catalog().await
    }
}

fn build_lag_error(cause: &str, error: &SqlError) -> SqlError {
    let message = format!("{cause}, but the catalog of this node may lag: {error}");
    SqlError::new(SqlState::DATA_UNAVAILABLE, message)
}
