//! A file beside the keys which records that a cluster of one node has gained others.
//!
//! With an empty disk and a configuration that lists only itself, that node could not tell its cluster
//! from a new one, and would serve an empty database until a peer reached it.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Result, ensure};
use rumordb_replication::LayoutState;
use tokio::sync::watch;

use crate::config::{CONFIG_FILE, NodeConfig};
use crate::config_directory::write_marker_file;

const MARKER_FILE: &str = "cluster_has_grown";

pub struct GrowthMarker(PathBuf);

impl GrowthMarker {
    pub fn new(config: &NodeConfig) -> Self {
        Self(config.key_directory.join(MARKER_FILE))
    }

    /// Fails if `state`, which the node starts with, lacks the nodes that its cluster has gained.
    pub fn check_layout_state(&self, state: &LayoutState) -> Result<()> {
        ensure!(
            state.members.len() > 1 || !self.0.try_exists()?,
            "nodes were added to this cluster, but neither data_directory nor {CONFIG_FILE} lists them; \
             copy the current {CONFIG_FILE} from the directory that `rumordb init` wrote"
        );
        Ok(())
    }

    /// Writes the file once `states` has a second member.
    pub async fn record_growth(self, mut states: watch::Receiver<Arc<LayoutState>>) {
        if states.wait_for(|state| state.members.len() > 1).await.is_ok()
            && let Err(error) = write_marker_file(self.0.clone()).await
        {
            tracing::error!(error = format!("{error:#}"), path = ?self.0, "cannot record that the cluster has grown");
        }
    }
}
