//! The file in which a stopped node keeps its cached dimension columns.

use std::fs::{self, File};
use std::io::{self, BufReader, BufWriter};
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result};
use rumordb_execution::Executor;
use rumordb_query::{restore_dimension_cache, save_dimension_cache};

use crate::config::NodeConfig;

const FILE_NAME: &str = "dimension-cache";

/// The contents of a file that has no name any more.
pub struct SavedCache(Option<File>);

impl SavedCache {
    /// Opens the file and removes it durably. Call it before the node can take part in an erasure.
    pub fn take_file(config: &NodeConfig) -> Result<Self> {
        let path = build_path(config);
        let file = File::open(&path).ok();
        match fs::remove_file(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            result => result.and_then(|()| File::open(&config.data_directory)?.sync_all()),
        }
        .with_context(|| format!("cannot remove {}", path.display()))?;
        Ok(Self(file))
    }

    /// Starts to fill the cache of `executor`.
    pub fn start_restore(self, executor: &Arc<Executor>) {
        let Some(file) = self.0 else { return };
        let restore = restore_dimension_cache(executor, BufReader::new(file));
        tokio::spawn(async move {
            match restore.await {
                Ok(block_count) => tracing::info!(block_count, "restored dimension columns"),
                Err(error) => tracing::info!(%error, "cannot restore all dimension columns"),
            }
        });
    }
}

/// Writes the file. Call it once the node acknowledges nothing more. A failure only slows the first queries.
pub fn save_cache(config: &NodeConfig, executor: &Executor) {
    let create_file = || File::create(build_path(config)).map(BufWriter::new);
    if let Err(error) = save_dimension_cache(executor, create_file) {
        tracing::warn!(%error, "cannot save the cached dimension columns");
    }
}

fn build_path(config: &NodeConfig) -> PathBuf {
    config.data_directory.join(FILE_NAME)
}
