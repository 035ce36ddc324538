//! Fetches the files of one partition. After a failure, the file starts again at the next replica.

use std::path::PathBuf;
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

use super::manifest::BackupFile;
use super::{Backup, sync_parent};
use crate::LoadError;
use crate::cluster::{await_response, quote_literal};

/// The attempts of one file at each replica.
const ROUND_COUNT: usize = 3;
const ROUND_DELAY: Duration = Duration::from_secs(2);

/// A file, and the procedure that returns it.
#[derive(Clone)]
pub struct Export {
    pub procedure: &'static str,
    pub table: Option<String>,
    /// Relative to the directory of the backup.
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

    /// Durably writes the file of `export`.
    pub async fn download_file(&mut self, export: Export) -> Result<BackupFile> {
        let backup = self.backup.clone();
        let replicas = &backup.plan.replicas[self.partition];
        let context = || format!("cannot write {}", backup.directory.join(&export.path).display());
        let (mut failures, mut round) = (Vec::new(), 0);
        while round < ROUND_COUNT && !backup.is_cut_lost.load(Ordering::Relaxed) {
            let part_count = backup.received_part_count.load(Ordering::Relaxed);
            tokio::time::sleep(ROUND_DELAY * round as u32).await;
            failures.clear();
            let (mut lacks_memory, mut is_interrupted) = (false, false);
            for _ in replicas {
                let (host, port) = &replicas[self.replica_index];
                let result = self.download_from_replica(host, *port, &export).await;
                let Some(error) =
                    result.as_ref().err().and_then(|error| error.downcast_ref::<LoadError>())
                else {
                    return result.with_context(context);
                };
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

    /// A failure of the replica is a [`LoadError`]. Any other error is local.
    async fn download_from_replica(
        &mut self,
        host: &str,
        port: u16,
        export: &Export,
    ) -> Result<BackupFile> {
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

        let path = self.backup.directory.join(&export.path);
        let mut options = tokio::fs::File::options();
        options.read(true).write(true).create(true).truncate(true).mode(0o600);
        let (mut file, mut hasher) = (options.open(&path).await?, blake3::Hasher::new());
        let transfer = async {
            while let Some(row) = await_response(rows.try_next()).await.map_err(LoadError)? {
                let data = row.try_get(0)?;
                self.has_received_data = true;
                self.backup.received_part_count.fetch_add(1, Ordering::Relaxed);
                hasher.update(data);
                file.write_all(data).await?;
            }
            anyhow::Ok(())
        };
        let result = transfer.await;
        // A write of a failed attempt must not be pending when the next one truncates the file.
        file.flush().await?;
        result?;
        self.client = Some(client);

        let (file, export) = (file.into_std().await, export.clone());
        let finish_file = move || {
            file.sync_all()?;
            sync_parent(&path)?;
            let is_parquet = path.extension().is_some_and(|extension| extension == "parquet");
            let footer = is_parquet.then(|| ParquetMetaDataReader::new().parse_and_finish(&file));
            Ok(BackupFile {
                path: export.path,
                table: export.table,
                row_count: footer.transpose()?.map(|data| data.file_metadata().num_rows() as u64),
                byte_count: hasher.count(),
                blake3: hasher.finalize().to_string(),
            })
        };
        tokio::task::spawn_blocking(finish_file).await?
    }
}
