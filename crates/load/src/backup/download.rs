//! Fetches the files of one partition. After a failure, the files of a table start again at the next replica.

use std::path::{Path, PathBuf};
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use futures::TryStreamExt;
use parquet::file::metadata::ParquetMetaDataReader;
use rumordb_types::SqlState;
use tokio::io::AsyncWriteExt;
use tokio_postgres::Client;

use super::Backup;
use super::manifest::BackupFile;
use crate::LoadError;
use crate::cluster::{await_response, quote_literal};

/// The attempts of one file at each replica.
const ROUND_COUNT: usize = 3;
const ROUND_DELAY: Duration = Duration::from_secs(2);

/// The files that one call of a procedure returns. An empty part separates them.
#[derive(Clone)]
pub struct Export {
    pub procedure: &'static str,
    pub table: Option<String>,
    /// That of the first file, relative to the directory of the backup.
    pub path: PathBuf,
}

/// Stays with one replica of a partition until that fails.
pub struct PartitionReader {
    backup: Arc<Backup>,
    partition: usize,
    replica_index: usize,
    client: Option<Client>,
    /// Whether the last attempt has received a part of its file.
    has_received_data: bool,
}

impl PartitionReader {
    pub fn new(backup: Arc<Backup>, partition: usize) -> Self {
        Self { backup, partition, replica_index: 0, client: None, has_received_data: false }
    }

    /// Durably writes the files of `export`.
    pub async fn download_files(&mut self, export: Export) -> Result<Vec<BackupFile>> {
        let backup = self.backup.clone();
        let replicas = &backup.plan.replicas[self.partition];
        let context = || format!("cannot write {}", backup.directory.join_path(&export.path));
        let (mut failures, mut round) = (Vec::new(), 0);
        while round < ROUND_COUNT && !backup.is_cut_lost.load(Ordering::Relaxed) {
            let part_count = backup.received_part_count.load(Ordering::Relaxed);
            tokio::time::sleep(ROUND_DELAY * round as u32).await;
            failures.clear();
            let (mut lacks_memory, mut is_interrupted) = (false, false);
            for _ in replicas {
                let (host, port) = &replicas[self.replica_index];
                let mut files = Vec::new();
                let result = self.download_from_replica(host, *port, &export, &mut files).await;
                let Some(error) =
                    result.as_ref().err().and_then(|error| error.downcast_ref::<LoadError>())
                else {
                    return result.map(|()| files).with_context(context);
                };
                // Another replica divides its rows into other files.
                for file in files.iter().filter(|file| !file.is_reused()) {
                    backup.directory.join_path(&file.path).remove_file().await?;
                }
                failures.push(format!("{host}:{port}: {error}"));
                lacks_memory |= error.0.state == SqlState::OUT_OF_MEMORY;
                is_interrupted |= self.has_received_data;
                self.replica_index = (self.replica_index + 1) % replicas.len();
            }
            // The other files of this backup hold the memory, and release it when they end.
            let has_progress = backup.received_part_count.load(Ordering::Relaxed) > part_count;
            round = if lacks_memory && has_progress && !is_interrupted {
                round.max(1)
            } else {
                round + 1
            };
        }
        let (partition, failures) = (self.partition, failures.join("\n  "));
        Err(anyhow!("no replica of partition {partition} can be read:\n  {failures}"))
            .with_context(context)
    }

    /// Adds each complete file to `files`. A failure of the replica is a [`LoadError`]. Any other error is local.
    async fn download_from_replica(
        &mut self,
        host: &str,
        port: u16,
        export: &Export,
        files: &mut Vec<BackupFile>,
    ) -> Result<()> {
        self.has_received_data = false;
        let client = match self.client.take() {
            Some(client) => client,
            None => self.backup.cluster.connect_address(host, port).await.map_err(LoadError)?,
        };
        let partition_id = self.backup.plan.first_partition + self.partition;
        let mut arguments = vec![quote_literal(&self.backup.plan.token), partition_id.to_string()];
        arguments.extend(export.table.as_deref().map(quote_literal));
        let statement = format!("CALL rumordb.{}({})", export.procedure, arguments.join(", "));
        let rows = await_response(client.query_raw(&statement, [0; 0])).await;
        let mut rows = pin!(rows.map_err(LoadError)?);

        let mut is_at_end = false;
        while !is_at_end {
            let path = derive_file_path(&export.path, files.len());
            let location = self.backup.directory.join_path(&path);
            let (mut file, mut hasher) = (location.create_file()?, blake3::Hasher::new());
            let transfer = async {
                while let Some(row) = await_response(rows.try_next()).await.map_err(LoadError)? {
                    let data: &[u8] = row.try_get(0)?;
                    if data.is_empty() {
                        return Ok(false);
                    }
                    self.has_received_data = true;
                    self.backup.received_part_count.fetch_add(1, Ordering::Relaxed);
                    hasher.update(data);
                    file.write_all(data).await?;
                }
                anyhow::Ok(true)
            };
            let result = transfer.await;
            file.flush().await?;
            if result.is_err() {
                location.discard_file().await?;
            }
            is_at_end = result?;
            let description = BackupFile {
                row_count: read_row_count(&path, &file).await?,
                path,
                table: export.table.clone(),
                byte_count: hasher.count(),
                blake3: hasher.finalize().to_string(),
            };
            files.push(self.store_file(file, description).await?);
        }
        self.client = Some(client);
        Ok(())
    }

    /// Makes `file` durable, unless the base backup has its contents. Returns its entry of the manifest.
    async fn store_file(
        &self,
        file: tokio::fs::File,
        description: BackupFile,
    ) -> Result<BackupFile> {
        let Backup { directory, base, .. } = &*self.backup;
        let location = directory.join_path(&description.path);
        if let Some(base) = base
            && let Some(copy) = base.find_copy(&description, directory).await
        {
            return location.discard_file().await.map(|()| copy);
        }
        location.persist_file(file).await.map(|()| description)
    }
}

/// Returns the path of the file with `index` among those of one call.
fn derive_file_path(first_path: &Path, index: usize) -> PathBuf {
    if index == 0 {
        return first_path.to_owned();
    }
    format!("{}-{index:05}.parquet", first_path.with_extension("").display()).into()
}

/// Returns the row count in the footer of `file`, if `path` is that of a Parquet file.
async fn read_row_count(path: &Path, file: &tokio::fs::File) -> Result<Option<u64>> {
    if path.extension().is_none_or(|extension| extension != "parquet") {
        return Ok(None);
    }
    let file = file.try_clone().await?.into_std().await;
    let read_footer = move || ParquetMetaDataReader::new().parse_and_finish(&file);
    Ok(Some(tokio::task::spawn_blocking(read_footer).await??.file_metadata().num_rows() as u64))
}
