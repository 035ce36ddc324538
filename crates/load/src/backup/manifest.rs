//! The list of a backup's files. Its presence marks the backup as complete.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use chrono::{DateTime, Utc};
use rumordb_catalog::CatalogDump;
use serde::{Deserialize, Serialize};

use super::{BackupSummary, sync_parent};

pub const CATALOG_FILE: &str = "catalog.json";
const MANIFEST_FILE: &str = "manifest.json";
/// Covers the manifest, the catalog and the Parquet types. Each backup is also valid in the later
/// versions, whose catalogs have fields that earlier readers would ignore.
const FORMAT_VERSION: u32 = 3;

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
    /// Relative to the directory of the backup.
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
    pub fn write_file(&self, directory: &Path) -> Result<()> {
        let envelope =
            Envelope { version: FORMAT_VERSION, blake3: self.compute_hash()?, backup: self };
        let path = directory.join(MANIFEST_FILE);
        let temporary_path = path.with_extension("tmp");
        let write_envelope = || {
            let mut file =
                File::options().write(true).create_new(true).mode(0o600).open(&temporary_path)?;
            file.write_all(&serde_json::to_vec_pretty(&envelope)?)?;
            file.sync_all()?;
            fs::rename(&temporary_path, &path)?;
            sync_parent(&path)?;
            sync_parent(directory)
        };
        write_envelope().with_context(|| format!("cannot write {}", path.display()))
    }

    pub fn read_file(directory: &Path) -> Result<Self> {
        let path = directory.join(MANIFEST_FILE);
        let json = fs::read(&path).with_context(|| {
            format!("{} is not a complete backup: cannot read {MANIFEST_FILE}", directory.display())
        })?;
        let context = || format!("{} is damaged", path.display());
        let Envelope { version, blake3, backup } =
            serde_json::from_slice(&json).with_context(context)?;
        ensure!(
            (1..=FORMAT_VERSION).contains(&version),
            "{} has version {version}, but this build of rumordb reads versions 1 to {FORMAT_VERSION}",
            path.display()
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
        BackupSummary {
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
    /// Fails unless the file in `directory` has the recorded length and hash.
    pub fn verify_contents(&self, directory: &Path) -> Result<()> {
        let path = directory.join(&self.path);
        let verify_hash = || {
            let mut hasher = blake3::Hasher::new();
            let (actual, expected) =
                (hasher.update_reader(File::open(&path)?)?.count(), self.byte_count);
            ensure!(actual == expected, "it has {actual} bytes, expected {expected}");
            ensure!(hasher.finalize().to_string() == self.blake3, "its checksum does not match");
            Ok(())
        };
        verify_hash().with_context(|| format!("the backup is damaged: {}", path.display()))
    }
}

pub fn read_catalog(directory: &Path) -> Result<CatalogDump> {
    let path = directory.join(CATALOG_FILE);
    let context = || format!("cannot read {}", path.display());
    serde_json::from_slice(&fs::read(&path).with_context(context)?).with_context(context)
}
