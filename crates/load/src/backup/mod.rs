//! `rumordb backup` and `rumordb restore`.
//!
//! One node chooses the cut. A replica of each partition then encodes its rows at that cut as
//! Parquet, so this process only writes and hashes bytes. The manifest is written last.
//! Each large segment is a file of its own, so most files are equal to those of an earlier backup.
//!
//! Open transactions at three nodes keep the cut readable. If all of them end and a file then fails, the
//! replicas may have discarded the cut, so the backup starts again at a new one.

mod base;
mod catalog_calls;
mod conflicts;
mod download;
mod manifest;
mod restore;
mod table_selection;

use std::collections::BTreeMap;
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};
use indicatif::{ProgressBar, ProgressFinish};
use rumordb_catalog::CatalogDump;
use rumordb_types::Distribution;
use serde::Deserialize;
use tokio_postgres::Client;

use self::base::BaseBackup;
use self::download::{Export, PartitionReader};
use self::manifest::{CATALOG_FILE, Manifest, read_catalog};
use crate::LoadError;
use crate::cluster::{Cluster, await_response, begin_transaction, print_warning};
use crate::location::Location;

pub use self::restore::{RestoreOptions, restore_backup};

const TABLE_DIRECTORY: &str = "tables";
/// Replaces [`TABLE_DIRECTORY`] in an incremental backup, whose files no reader must take for whole tables.
const INCREMENT_DIRECTORY: &str = "increments";
const CONFLICT_DIRECTORY: &str = "conflicts";
const MAX_DIRECTORY_NAME_LENGTH: usize = 100;
/// The number of nodes that keep the cut readable if the one that chose it restarts.
const STANDBY_COUNT: usize = 2;
const STANDBY_TIMEOUT: Duration = Duration::from_secs(2);
/// The number of cuts that one backup tries.
const MAX_CUT_COUNT: usize = 3;
/// How long a backup that has lost its cut waits for a node to choose the next one.
const RESTART_TIMEOUT: Duration = Duration::from_secs(120);
const RESTART_INTERVAL: Duration = Duration::from_secs(1);

/// The command line of `rumordb backup`.
#[derive(clap::Args)]
pub struct BackupOptions {
    /// Connection string of a superuser at any node
    #[arg(long)]
    dsn: String,
    /// New or empty directory or s3://BUCKET/PATH that receives the backup
    directory: PathBuf,
    /// Earlier backup in the same parent directory. Its unchanged files are not stored again, so it must be kept
    #[arg(long, value_name = "DIRECTORY")]
    base: Option<PathBuf>,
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
    /// The size of the files in its own directory.
    pub own_byte_count: u64,
    /// The size of its files in earlier backups.
    pub reused_byte_count: u64,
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
    cluster: Arc<Cluster>,
    plan: BackupPlan,
    started_at: chrono::DateTime<chrono::Utc>,
    /// The connections whose transactions keep the cut readable.
    holders: Vec<Client>,
    /// Whether a file has failed after all of those had ended. The other readers then stop.
    is_cut_lost: AtomicBool,
    directory: Location,
    base: Option<Arc<BaseBackup>>,
    /// The number of parts of files that all readers have received.
    received_part_count: AtomicU64,
}

/// Writes the catalog, the tables and the conflicts at one cut to a directory.
pub async fn write_backup(options: BackupOptions) -> Result<BackupSummary> {
    let BackupOptions { dsn, directory, base, connections } = options;
    let directory = Location::parse(&directory).map_err(LoadError)?;
    directory.check_is_empty().await?;
    let base = match base {
        Some(base) => Some(Arc::new(BaseBackup::open(&base, &directory).await?)),
        None => None,
    };
    let (cluster, client) = Cluster::connect(&dsn).await.map_err(LoadError)?;
    begin_idle_transaction(&client, &[]).await?;
    let mut backup = Backup::choose_cut(Arc::new(cluster), client, directory.clone(), base).await?;

    directory.reserve_directory().await?;
    for _ in 1..MAX_CUT_COUNT {
        let error = match write_files(&backup, connections).await {
            Err(error) if backup.is_cut_lost.load(Ordering::Relaxed) => error,
            result => return result,
        };
        print_warning(&format!(
            "all nodes that held the cut of {} have stopped; starting again at a later cut: {error:#}",
            backup.started_at
        ));
        directory.clear_directory().await?;
        backup = backup.choose_next_cut().await?;
    }
    write_files(&backup, connections).await
}

/// Writes all files of the cut of `backup`, and then the manifest.
async fn write_files(backup: &Arc<Backup>, connections: NonZeroUsize) -> Result<BackupSummary> {
    let export = Export { procedure: "export_catalog", table: None, path: CATALOG_FILE.into() };
    let result = PartitionReader::new(backup.clone(), 0).download_files(export).await;
    if result.is_err() {
        backup.detect_lost_cut().await;
    }
    let mut files = result?;
    let catalog = read_catalog(&backup.directory, &files).await?;
    let exports = backup.prepare_exports(&catalog)?;

    let progress = ProgressBar::new(exports.iter().map(|(_, files)| files.len() as u64).sum())
        .with_finish(ProgressFinish::AndClear);
    let tasks = exports.into_iter().map(|(partition, exports)| {
        let (mut reader, progress) =
            (PartitionReader::new(backup.clone(), partition), progress.clone());
        tokio::spawn(async move {
            let mut files = Vec::new();
            for export in exports {
                files.extend(reader.download_files(export).await?);
                progress.inc(1);
            }
            anyhow::Ok(files)
        })
    });
    let mut results = stream::iter(tasks).buffer_unordered(connections.get());
    while let Some(result) = results.next().await {
        let result = result?;
        if result.is_err() && backup.detect_lost_cut().await {
            // No reader of this cut may write a file of the next one.
            while results.next().await.is_some() {}
        }
        files.extend(result?);
    }
    files.sort_by(|left, right| left.path.cmp(&right.path));
    // A rotation may have deleted an earlier backup, or a part of this one, meanwhile.
    let checks = stream::iter(&files).map(|file| file.open_version(&backup.directory));
    checks.buffer_unordered(connections.get()).map_ok(drop).try_collect::<()>().await?;
    let (cut, notices) = (backup.plan.cut.clone(), backup.plan.notices.clone());
    let manifest = Manifest { started_at: backup.started_at, cut, notices, files };
    manifest.write_file(&backup.directory).await?;
    backup.directory.release_directory().await?;
    Ok(manifest.build_summary(&catalog))
}

/// Starts a transaction with `tokens` that may stay idle until the backup ends.
async fn begin_idle_transaction(client: &Client, tokens: &[String]) -> Result<()> {
    begin_transaction(client, tokens).await.map_err(LoadError)?;
    let statement = "SET LOCAL idle_in_transaction_session_timeout = DEFAULT";
    Ok(await_response(client.batch_execute(statement)).await.map_err(LoadError)?)
}

/// Chooses a cut in the transaction of `client`. While that is open, the replicas keep the rows of the cut.
async fn start_backup(client: &Client) -> Result<BackupPlan> {
    let response = await_response(client.query_one("CALL rumordb.start_backup()", &[])).await;
    Ok(serde_json::from_slice(response.map_err(LoadError)?.try_get(0)?)?)
}

impl Backup {
    /// Starts a backup at the cut that the node of `client` chooses. That must have an open transaction.
    async fn choose_cut(
        cluster: Arc<Cluster>,
        client: Client,
        directory: Location,
        base: Option<Arc<BaseBackup>>,
    ) -> Result<Arc<Self>> {
        let started_at = chrono::Utc::now();
        // These transactions start first, so that their cuts are not later than the backup's.
        let start_standby = async |index| {
            let client = cluster.connect_client(index).await.ok()?;
            begin_idle_transaction(&client, &[]).await.ok()?;
            start_backup(&client).await.ok().map(|_| client)
        };
        let standbys = (1..cluster.get_node_count()).take(STANDBY_COUNT);
        let standbys =
            standbys.map(|index| tokio::time::timeout(STANDBY_TIMEOUT, start_standby(index)));
        let standby_clients =
            futures::future::join_all(standbys).await.into_iter().flatten().flatten();
        let plan = start_backup(&client).await?;
        let holders = standby_clients.chain([client]).collect();
        let (is_cut_lost, received_part_count) = Default::default();
        Ok(Arc::new(Self {
            cluster,
            plan,
            started_at,
            holders,
            is_cut_lost,
            directory,
            base,
            received_part_count,
        }))
    }

    /// Starts another backup at the first node that can choose a cut which covers this one, except
    /// for its void commits.
    async fn choose_next_cut(&self) -> Result<Arc<Self>> {
        let (deadline, mut index) = (tokio::time::Instant::now() + RESTART_TIMEOUT, 0);
        loop {
            let result = async {
                let tokens = std::slice::from_ref(&self.plan.token);
                let client = self.cluster.connect_client(index).await.map_err(LoadError)?;
                begin_idle_transaction(&client, tokens).await?;
                // The first read of a session fails if its token has a void commit, and removes that.
                let read =
                    client.batch_execute("SAVEPOINT first_read; CALL rumordb.start_backup()");
                if let Err(error) = await_response(read).await {
                    print_warning(&error.message);
                    let rollback = client.batch_execute("ROLLBACK TO first_read");
                    await_response(rollback).await.map_err(LoadError)?;
                }
                Self::choose_cut(
                    self.cluster.clone(),
                    client,
                    self.directory.clone(),
                    self.base.clone(),
                )
                .await
            };
            match result.await {
                Err(_) if tokio::time::Instant::now() < deadline => index += 1,
                result => return result,
            }
            tokio::time::sleep(RESTART_INTERVAL).await;
        }
    }

    /// Sets and returns `is_cut_lost`, after a file has failed.
    async fn detect_lost_cut(&self) -> bool {
        let probes = self.holders.iter().map(|client| await_response(client.batch_execute("")));
        let is_lost = futures::future::select_ok(probes.map(Box::pin)).await.is_err();
        self.is_cut_lost.store(is_lost, Ordering::Relaxed);
        is_lost
    }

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
        let parent = if self.base.is_some() { INCREMENT_DIRECTORY } else { TABLE_DIRECTORY };
        self.directory.join_path(parent).create_directory()?;
        let mut table_exports = vec![Vec::new(); partitions.len()];
        for (index, table) in catalog.tables.iter().map(|table| &table.definition).enumerate() {
            let directory = Path::new(parent).join(derive_file_name(&table.name, index));
            self.directory.join_path(&directory).create_directory()?;
            for (partition, exports) in table_exports.iter_mut().enumerate() {
                if table.distribution != Distribution::Replicated
                    || partition == index % partitions.len()
                {
                    exports.push(build_export(
                        "export_table_files",
                        Some(table.name.clone()),
                        &directory,
                        partition,
                    ));
                }
            }
        }
        let directory = Path::new(CONFLICT_DIRECTORY);
        self.directory.join_path(directory).create_directory()?;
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
