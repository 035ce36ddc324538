//! The list of a backup's files. Its presence marks the backup as complete.

use std::collections::BTreeMap;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use chrono::{DateTime, Utc};
use rumordb_catalog::CatalogDump;
use serde::{Deserialize, Serialize};

use super::BackupSummary;
use crate::LoadError;
use crate::location::{InputFile, Location};

pub const CATALOG_FILE: &str = "catalog.json";
const MANIFEST_FILE: &str = "manifest.json";
/// Covers the manifest, the catalog and the Parquet types. Each backup is also valid in the later
/// versions, whose catalogs have fields that earlier readers would ignore.
const FORMAT_VERSION: u32 = 4;

#[derive(Serialize, Deserialize)]
pub struct Manifest {
    pub started_at: DateTime<Utc>,
    /// In the form of `SHOW rumordb.last_cut`.
    pub cut: BTreeMap<String, u64>,
    pub notices: Vec<String>,
    pub files: Vec<BackupFile>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct BackupFile {
    /// Relative to the directory of the backup. That of a file in an earlier backup starts with `..`.
    pub path: PathBuf,
    /// None for the catalog and the conflicts.
    pub table: Option<String>,
    /// None for the catalog.
    pub row_count: Option<u64>,
    pub byte_count: u64,
    pub blake3: String,
}

#[derive(Serialize, Deserialize)]
struct Envelope<T> {
    version: u32,
    /// The hash of `backup` as compact JSON.
    blake3: String,
    backup: T,
}

impl Manifest {
    /// Writes the manifest atomically and durably.
    pub async fn write_file(&self, directory: &Location) -> Result<()> {
        let envelope =
            Envelope { version: FORMAT_VERSION, blake3: self.compute_hash()?, backup: self };
        directory.join_path(MANIFEST_FILE).write_file(serde_json::to_vec_pretty(&envelope)?).await
    }

    pub async fn read_file(directory: &Location) -> Result<Self> {
        let path = directory.join_path(MANIFEST_FILE);
        let json = path.read_file().await.with_context(|| {
            format!("{directory} is not a complete backup: cannot read {MANIFEST_FILE}")
        })?;
        let context = || format!("{path} is damaged");
        let Envelope { version, blake3, backup } =
            serde_json::from_slice(&json).with_context(context)?;
        ensure!(
            (1..=FORMAT_VERSION).contains(&version),
            "{path} has version {version}, but this build of rumordb reads versions 1 to {FORMAT_VERSION}"
        );
        let manifest: Self = serde_json::from_value(backup).with_context(context)?;
        ensure!(manifest.compute_hash()? == blake3, "{}: its checksum does not match", context());
        Ok(manifest)
    }

    /// Iterates over the files of `table`, or over those of no table.
    pub fn list_files(&self, table: Option<&str>) -> impl Iterator<Item = &BackupFile> {
        self.files.iter().filter(move |file| file.table.as_deref() == table)
    }

    /// Returns the row count of `table`, or that of the conflicts.
    pub fn count_rows(&self, table: Option<&str>) -> u64 {
        self.list_files(table).filter_map(|file| file.row_count).sum()
    }

    pub fn build_summary(&self, catalog: &CatalogDump) -> BackupSummary {
        let names = catalog.tables.iter().map(|table| table.definition.name.as_str());
        let count_bytes = |is_reused| {
            let files = self.files.iter().filter(|file| file.is_reused() == is_reused);
            files.map(|file| file.byte_count).sum()
        };
        BackupSummary {
            own_byte_count: count_bytes(false),
            reused_byte_count: count_bytes(true),
            table_count: names.len(),
            row_count: names.map(|name| self.count_rows(Some(name))).sum(),
            conflict_count: self.count_rows(None),
            notices: self.notices.clone(),
        }
    }

    fn compute_hash(&self) -> Result<String> {
        Ok(blake3::hash(&serde_json::to_vec(self)?).to_string())
    }
}

impl BackupFile {
    /// Returns whether the file is in an earlier backup.
    pub fn is_reused(&self) -> bool {
        self.path.starts_with("..")
    }

    /// Returns the index of its partition, with which its name starts.
    pub fn get_partition_name(&self) -> Option<&str> {
        self.path.file_stem()?.to_str()?.split('-').next()
    }

    /// Returns the current version of the file in `directory`, which must have the recorded length.
    pub async fn open_version(&self, directory: &Location) -> Result<InputFile> {
        let (path, expected) = (directory.join_path(&self.path), self.byte_count);
        let open_file = move || {
            let input = InputFile::open(&path).map_err(LoadError)?;
            let actual = input.length;
            ensure!(actual == expected, "it has {actual} bytes, expected {expected}");
            Ok(input)
        };
        let result = tokio::task::spawn_blocking(open_file).await?;
        result.with_context(|| self.describe_damage(directory))
    }

    /// Returns a version of the file in `directory` that has the recorded length and hash.
    pub async fn verify_contents(&self, directory: &Location) -> Result<InputFile> {
        let (input, file) = (self.open_version(directory).await?, self.clone());
        let verify_hash = move || {
            file.check_hash(blake3::Hasher::new().update_reader(input.open_reader()?)?.finalize())?;
            anyhow::Ok(input)
        };
        let result = tokio::task::spawn_blocking(verify_hash).await?;
        result.with_context(|| self.describe_damage(directory))
    }

    fn check_hash(&self, actual: blake3::Hash) -> Result<()> {
        ensure!(actual.to_string() == self.blake3, "its checksum does not match");
        Ok(())
    }

    fn describe_damage(&self, directory: &Location) -> String {
        format!("the backup is damaged: {}", directory.join_path(&self.path))
    }
}

/// Reads the catalog in `directory`, which must have the hash of its entry in `files`.
pub async fn read_catalog(directory: &Location, files: &[BackupFile]) -> Result<CatalogDump> {
    let file = files.iter().find(|file| file.path.as_os_str() == CATALOG_FILE);
    let file = file.with_context(|| format!("the manifest of {directory} lacks {CATALOG_FILE}"))?;
    let read_contents = async {
        let json = directory.join_path(CATALOG_FILE).read_file().await?;
        file.check_hash(blake3::hash(&json))?;
        anyhow::Ok(json)
    };
    let json = read_contents.await.with_context(|| file.describe_damage(directory))?;
    serde_json::from_slice(&json)
        .with_context(|| format!("cannot read {}", directory.join_path(CATALOG_FILE)))
}
