//! An empty file in the data directory which records that all members have had this protocol version.
//!
//! Without it, a node that restarts while a member is unreachable would write commits by the rules of the
//! previous release. A member cannot return to that release: its peers then refuse it.

use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use rumordb_filesystem::FileSystem;
use rumordb_network::{Network, PROTOCOL_VERSION};

use crate::config::NodeConfig;

const CHECK_INTERVAL: Duration = Duration::from_millis(100);

fn build_marker_path() -> PathBuf {
    format!("members_have_protocol_{PROTOCOL_VERSION}").into()
}

/// Returns whether the file exists, and if so, lets `network` assume this version for silent members.
pub fn apply_marker(config: &NodeConfig, network: &Network) -> io::Result<bool> {
    let has_marker = config.data_directory.join(build_marker_path()).try_exists()?;
    if has_marker {
        network.set_default_peer_version(PROTOCOL_VERSION);
    }
    Ok(has_marker)
}

/// Writes the file once all members have this version.
pub async fn record_upgrade(file_system: Arc<dyn FileSystem>, network: Arc<Network>) {
    while !network.is_upgrade_complete() {
        tokio::time::sleep(CHECK_INTERVAL).await;
    }
    network.set_default_peer_version(PROTOCOL_VERSION);
    tokio::task::spawn_blocking(move || {
        if let Err(error) = file_system.replace_file(&build_marker_path(), &[]) {
            tracing::warn!(%error, "cannot record the protocol version of the members");
        }
    });
}
