//! A file beside the keys which records that the node's catalog has had an entry.
//!
//! Without it, nodes with empty disks that reach only each other could not tell their cluster from a new one.

use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use rumordb_storage::Storage;
use tokio::fs::File;

use crate::config::NodeConfig;

const MARKER_FILE: &str = "cluster_has_catalog";
const POLL_INTERVAL: Duration = Duration::from_millis(100);

pub struct CatalogMarker(PathBuf);

impl CatalogMarker {
    pub fn new(config: &NodeConfig) -> Self {
        Self(config.key_directory.join(MARKER_FILE))
    }

    pub fn is_recorded(&self) -> io::Result<bool> {
        self.0.try_exists()
    }

    /// Writes the file once the catalog of `storage` has an entry.
    pub async fn record_first_entry(self, storage: Arc<Storage>) {
        while storage.get_catalog().get_version().is_empty() {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        if let Err(error) = async { File::create(&self.0).await?.sync_all().await }.await {
            tracing::warn!(%error, path = ?self.0, "cannot record that the cluster has a catalog");
        }
    }
}
