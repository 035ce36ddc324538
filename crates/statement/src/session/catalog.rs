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
use rumordb_types::{PartitionId, RetryReason, SqlError, SqlResult, SqlState, VersionVector};

use super::Session;
use super::cut::ReadKind;
use super::snapshot::CatalogSource;
use crate::system::fetch_catalog_version;

/// How long a statement waits for the local catalog to include the session token.
const TOKEN_TIMEOUT: Duration = Duration::from_millis(500);
/// How long a statement waits for DDL that it is known to need.
const DDL_TIMEOUT: Duration = Duration::from_secs(2);

/// Whether the catalog of the node has the DDL in the session's token.
#[derive(Default)]
pub(super) struct CatalogSyncState {
    /// Whether the token has gained commits of other sessions, which may include DDL that the local
    /// catalog lacks.
    pub is_due: bool,
    /// Whether the last wait for the catalog to include the token has timed out.
    pub is_lagging: bool,
}

impl Session {
    /// Returns a partition of this node. Every partition stores the catalog.
    fn get_catalog_partition(&self) -> SqlResult<PartitionId> {
        let network = self.node.replication.get_network();
        let layout = network.get_layout();
        let partition = layout.list_node_partitions(network.get_node_id()).next();
        if let Some(partition) = partition {
            return Ok(partition.id);
        }
        self.node.replication.check_serving()?;
        Err(SqlError::new(SqlState::DATA_UNAVAILABLE, "this node stores no partition"))
    }

    /// Unless the statement's catalog includes `version`, the DDL on `names` in its cut, waits for
    /// that DDL and restarts the statement.
    pub(super) async fn check_catalog_version(
        &mut self,
        version: &VersionVector,
        names: &[String],
    ) -> SqlResult<()> {
        if self.snapshot.catalog.get_version().covers(version) {
            return Ok(());
        }
        let message = format!("the definition of \"{}\" has changed", names.join("\" or \""));
        Box::pin(self.wait_for_catalog_version(version, &message)).await?;
        Err(SqlError::new(SqlState::UNDEFINED_TABLE, message)
            .with_retry_reason(RetryReason::OutdatedPlan))
    }

    /// Returns whether `error` is about a name that DDL at another node may define, and the catalog
    /// has since become newer than `catalog`.
    pub(super) async fn is_resolved_by_newer_catalog(
        &mut self,
        error: &SqlError,
        catalog: &Arc<Catalog>,
    ) -> SqlResult<bool> {
        let mut is_retry_allowed = match self.find_retry_reason(error) {
            Some(RetryReason::OutdatedPlan) => true,
            Some(RetryReason::UnknownName) => false,
            _ => return Ok(false),
        };
        while !is_retry_allowed || Arc::ptr_eq(catalog, &self.get_catalog()) {
            self.snapshot.catalog_source = match self.snapshot.catalog_source {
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
                CatalogSource::Exhausted => {
                    if !Box::pin(self.wait_for_listed_ddl(error)).await? {
                        return Ok(false);
                    }
                    CatalogSource::Local
                }
            };
            is_retry_allowed = true;
        }
        Ok(true)
    }

    pub(super) async fn synchronize_catalog_if_due(&mut self) -> SqlResult<()> {
        if self.catalog_sync.is_due {
            Box::pin(self.synchronize_catalog()).await;
        }
        self.update_token_catalog().await
    }

    /// Waits briefly until a local replica, and so the catalog, covers the token. If it does not,
    /// merges the catalog of a peer.
    pub(super) async fn synchronize_catalog(&mut self) {
        let replication = &self.node.replication;
        // A read checks its names in any case, and a write must not wait longer.
        let arrival = match self.get_catalog_partition() {
            Ok(id) => replication.wait_for_cut(id, &self.token.vector, TOKEN_TIMEOUT).await,
            Err(error) => Err(error),
        };
        self.catalog_sync.is_lagging = arrival.is_err();
        if arrival.is_err() {
            let _ = tokio::time::timeout(TOKEN_TIMEOUT, fetch_peer_catalog(replication)).await;
        }
        self.catalog_sync.is_due = false;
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
    pub(super) async fn wait_for_catalog_version(
        &mut self,
        version: &VersionVector,
        cause: &str,
    ) -> SqlResult<()> {
        let replication = &self.node.replication;
        let storage = replication.get_storage();
        let is_lagging = || !storage.get_catalog().get_version().covers(version);
        if is_lagging() {
            let _ = tokio::time::timeout(TOKEN_TIMEOUT, fetch_peer_catalog(replication)).await;
        }
        if is_lagging() {
            let partition = self.get_catalog_partition()?;
            let timeout = self.snapshot.deadline.limit_timeout(DDL_TIMEOUT);
            let arrival = replication.catch_up_to_cut(partition, version, timeout).await;
            arrival.map_err(|error| build_lag_error(cause, &error))?;
        }
        self.snapshot.restricted_catalog = None;
        self.update_token_catalog().await
    }
}

fn build_lag_error(cause: &str, error: &SqlError) -> SqlError {
    let message = format!("{cause}, but the catalog of this node may lag: {error}");
    SqlError::new(SqlState::DATA_UNAVAILABLE, message).with_retry_reason(error.retry_reason)
}
