//! A file beside the keys which records that the node has left its cluster.
//!
//! The members do not contact a removed node. So if the nodes of an old configuration were all drained and
//! started on erased disks, they would reach only each other, and form an empty cluster.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Result, ensure};
use rumordb_replication::LayoutState;
use rumordb_types::NodeId;
use tokio::sync::watch;

use crate::config::NodeConfig;
use crate::config_directory::write_marker_file;
use crate::data_directory::DataDirectory;

pub struct RemovalMarker {
    path: PathBuf,
    node: NodeId,
}

impl RemovalMarker {
    pub fn new(config: &NodeConfig) -> Self {
        let node = config.get_own_member().id;
        Self { path: config.key_directory.join(format!("node_{}_was_removed", node.0)), node }
    }

    /// Fails if the node was removed, and has an empty disk and a `config` from before the removal.
    pub fn check_start(&self, config: &NodeConfig) -> Result<()> {
        ensure!(
            !self.path.try_exists()?
                || DataDirectory::is_initialized(&config.data_directory)?
                || config.build_layout_state().is_removed(self.node),
            "node {} was removed from its cluster, and its data_directory is empty; add its machine as \
             a new node with `rumordb admin add-node`, or delete {} to start a new cluster",
            config.get_own_member().name,
            self.path.display()
        );
        Ok(())
    }

    /// Writes the file once `states` has the removal of the node.
    pub async fn record_removal(self, mut states: watch::Receiver<Arc<LayoutState>>) {
        if states.wait_for(|state| state.is_removed(self.node)).await.is_ok()
            && let Err(error) = write_marker_file(self.path.clone()).await
        {
            tracing::warn!(error = format!("{error:#}"), path = ?self.path, "cannot record that the node was removed");
        }
    }
}
