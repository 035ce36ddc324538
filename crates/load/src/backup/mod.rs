//! `rumordb backup` and `rumordb restore`.
//!
//! One node chooses the cut. A replica of each partition then encodes its rows at that cut as
//! Parquet, so this process only writes and hashes bytes. The manifest is written last.

mod catalog_calls;
mod download;
mod manifest;
mod restore;

use std::collections::BTreeMap;
use std::fs::{DirBuilder, File};
use std::num::NonZeroUsize;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use indicatif::{ProgressBar, ProgressFinish};
use rumordb_storage::CatalogDump;
use rumordb_types::Distribution;
use serde::Deserialize;
use tokio_postgres::Client;

use self::download::{Export, PartitionReader};
use self::manifest::{CATALOG_FILE, Manifest, read_catalog};
pub use self::restore::{RestoreOptions, restore_backup};
use crate::LoadError;
use crate::cluster::{Cluster, await_response};

const TABLE_DIRECTORY: &str = "tables";
const CONFLICT_DIRECTORY: &str = "conflicts";
const MAX_DIRECTORY_NAME_LENGTH: usize = 100;
/// The number of nodes that keep the cut readable if the one that chose it restarts.
const STANDBY_COUNT: usize = 2;
const STANDBY_TIMEOUT: Duration = Duration::from_secs(2);

/// The command line of `rumordb backup`.
#[derive(clap::Args)]
pub struct BackupOptions {
    /// Connection string of a superuser at any node
    #[arg(long)]
    dsn: String,
    /// New or empty directory that receives the backup
    directory: PathBuf,
    /// Number of partitions that are read at the same time
    #[arg(long, value_name = "COUNT", default_value = "64")]
    connections: NonZeroUsize,
}

/// What a backup holds.
pub struct BackupSummary {
    /// The number of stored tables.
    pub table_count: usize,
    /// The number of their rows.
    pub row_count: u64,
    /// The number of rows of `system.conflicts`.
    pub conflict_count: u64,
    /// The notices about recent writes that the cut lacks.
    pub notices: Vec<String>,
}

/// The result of `CALL rumordb.start_backup()`.
#[derive(Deserialize)]
struct BackupPlan {
    token: String,
    cut: BTreeMap<String, u64>,
    notices: Vec<String>,
    /// The id of the partition with index 0. The others follow it.
    first_partition: usize,
    /// By partition index: the host and port of each replica, in the order of preference.
    replicas: Vec<Vec<(String, u16)>>,
}

/// The state that the readers of all partitions share.
struct Backup {
    cluster: Cluster,
    plan: BackupPlan,
    directory: PathBuf,
    /// The number of parts of files that all readers have received.
    received_part_count: AtomicU64,
}

/// Writes the catalog, the tables and the conflicts at one cut to a directory.
pub async fn write_backup(options: BackupOptions) -> Result<BackupSummary> {
    let BackupOptions { dsn, directory, connections } = options;
    let is_empty = directory.read_dir().map_or(true, |mut entries| entries.next().is_none());
    ensure!(is_empty, "{} is not empty; name a new directory for each backup", directory.display());
    let (cluster, client) = Cluster::connect(&dsn).await.map_err(LoadError)?;
    let started_at = chrono::Utc::now();
    // These transactions start first, so that their cuts are not later than the backup's.
    let start_standby = async |index| {
        let client = cluster.connect_client(index).await.ok()?;
        start_backup(&client).await.ok().map(|_| client)
    };
    let standbys = (1..cluster.get_node_count()).take(STANDBY_COUNT);
    let standbys =
        standbys.map(|index| tokio::time::timeout(STANDBY_TIMEOUT, start_standby(index)));
    let _standby_clients = futures::future::join_all(standbys).await;
    let plan = start_backup(&client).await?;
    let backup =
        Arc::new(Backup { cluster, plan, directory, received_part_count: AtomicU64::new(0) });

    let result = DirBuilder::new().recursive(true).mode(0o700).create(&backup.directory);
    result.with_context(|| format!("cannot create {}", backup.directory.display()))?;
    // Of two concurrent backups to one directory, one fails here.
    create_directory(&backup.directory.join(TABLE_DIRECTORY))?;
    let export = Export { procedure: "export_catalog", table: None, path: CATALOG_FILE.into() };
    let mut files = vec![PartitionReader::new(backup.clone(), 0).download_file(export).await?];
    let catalog = read_catalog(&backup.directory)?;
    let exports = backup.prepare_exports(&catalog)?;

    let progress = ProgressBar::new(exports.iter().map(|(_, files)| files.len() as u64).sum())
        .with_finish(ProgressFinish::AndClear);
    let tasks = exports.into_iter().map(|(partition, exports)| {
        let (mut reader, progress) =
            (PartitionReader::new(backup.clone(), partition), progress.clone());
        tokio::spawn(async move {
            let mut files = Vec::new();
            for export in exports {
                files.push(reader.download_file(export).await?);
                progress.inc(1);
            }
            anyhow::Ok(files)
        })
    });
    let mut results = stream::iter(tasks).buffer_unordered(connections.get());
    while let Some(partition_files) = results.try_next().await? {
        files.extend(partition_files?);
    }
    files.sort_by(|left, right| left.path.cmp(&right.path));
    let (cut, notices) = (backup.plan.cut.clone(), backup.plan.notices.clone());
    let manifest = Manifest { started_at, cut, notices, files };
    manifest.write_file(&backup.directory)?;
    Ok(manifest.build_summary(&catalog))
}

/// Chooses a cut in a new transaction. While that is open, the replicas keep the rows of the cut.
async fn start_backup(client: &Client) -> Result<BackupPlan> {
    await_response(client.batch_execute("BEGIN")).await.map_err(LoadError)?;
    let response = await_response(client.query_one("CALL rumordb.start_backup()", &[])).await;
    Ok(serde_json::from_slice(response.map_err(LoadError)?.try_get(0)?)?)
}

impl Backup {
    /// Creates the subdirectories, and returns the work of each connection: a partition and files.
    ///
    /// The conflicts come first. They are unreadable once a replica has discarded any table that was
    /// dropped after the cut.
    fn prepare_exports(&self, catalog: &CatalogDump) -> Result<Vec<(usize, Vec<Export>)>> {
        let partitions = 0..self.plan.replicas.len();
        let build_export = |procedure, table, directory: &Path, partition: usize| Export {
            procedure,
            table,
            path: directory.join(format!("{partition}.parquet")),
        };
        let mut table_exports = vec![Vec::new(); partitions.len()];
        for (index, table) in catalog.tables.iter().map(|table| &table.definition).enumerate() {
            let directory = Path::new(TABLE_DIRECTORY).join(derive_file_name(&table.name, index));
            create_directory(&self.directory.join(&directory))?;
            for (partition, exports) in table_exports.iter_mut().enumerate() {
                if table.distribution != Distribution::Replicated
                    || partition == index % partitions.len()
                {
                    exports.push(build_export(
                        "export_table",
                        Some(table.name.clone()),
                        &directory,
                        partition,
                    ));
                }
            }
        }
        let directory = Path::new(CONFLICT_DIRECTORY);
        create_directory(&self.directory.join(directory))?;
        let conflict_exports = partitions
            .map(|partition| vec![build_export("export_conflicts", None, directory, partition)]);
        Ok(conflict_exports.enumerate().chain(table_exports.into_iter().enumerate()).collect())
    }
}

/// Returns `table_name` if it is a valid and distinct name on any file system.
fn derive_file_name(table_name: &str, table_index: usize) -> String {
    let is_portable = (1..=MAX_DIRECTORY_NAME_LENGTH).contains(&table_name.len())
        && table_name.bytes().all(|byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'_'));
    if is_portable { table_name.to_owned() } else { format!("table-{table_index}") }
}

/// Durably creates a directory that only its owner can read. Fails if it exists.
fn create_directory(path: &Path) -> Result<()> {
    let result = DirBuilder::new().mode(0o700).create(path).and_then(|()| sync_parent(path));
    result.with_context(|| format!("cannot create {}", path.display()))
}

/// Makes the directory entry of `path` durable.
fn sync_parent(path: &Path) -> std::io::Result<()> {
    File::open(path.canonicalize()?.with_file_name(""))?.sync_all()
}
