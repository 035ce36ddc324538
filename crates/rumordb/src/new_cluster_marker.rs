//! A file in the data directory which records that the node has seen its whole cluster without a commit.
//!
//! An empty catalog in such a directory is not that of a replaced disk, so it counts after a restart without
//! the answers of all members. A replaced disk or machine lacks the file.

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use rumordb_filesystem::FileSystem;
use rumordb_replication::Replication;

use crate::config::NodeConfig;
use crate::data_directory::DataDirectory;

const MARKER_FILE: &str = "joined_new_cluster";
/// Release 0.2.0 wrote this file to the key directory once the catalog had an entry, on any disk.
const LEGACY_CATALOG_FILE: &str = "cluster_has_catalog";
const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// Returns whether `directory` has the marker. Otherwise starts a task that writes it when it applies.
///
/// Earlier releases wrote no marker. Their directory gets one if the node had become ready on it, unless the key
/// directory shows that the cluster had a catalog.
pub fn open_marker(
    config: &NodeConfig,
    directory: &DataDirectory,
    replication: &Arc<Replication>,
) -> io::Result<bool> {
    if config.data_directory.join(MARKER_FILE).try_exists()? {
        return Ok(true);
    }
    if !replication.get_storage().get_catalog().get_version().is_empty() {
        return Ok(false);
    }
    let has_served = directory.predates_new_cluster_marker()
        && replication.has_started_on_established_disk()
        && !config.key_directory.join(LEGACY_CATALOG_FILE).try_exists()?;
    if has_served {
        write_marker(&*directory.get_file_system());
    } else {
        tokio::spawn(record_new_cluster(replication.clone(), directory.get_file_system()));
    }
    Ok(has_served)
}

/// Writes the marker once all members have answered, unless the node has learned of a commit by then.
async fn record_new_cluster(replication: Arc<Replication>, file_system: Arc<dyn FileSystem>) {
    loop {
        let view = replication.get_view();
        if !view.build_newest_cut().vector.is_empty() {
            return;
        }
        if view.is_ready() && view.is_disk_verified() {
            tokio::task::spawn_blocking(move || write_marker(&*file_system));
            return;
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

fn write_marker(file_system: &dyn FileSystem) {
    if let Err(error) = file_system.replace_file(Path::new(MARKER_FILE), &[]) {
        tracing::warn!(%error, file = MARKER_FILE, "cannot record that the node has joined a new cluster");
    }
}
