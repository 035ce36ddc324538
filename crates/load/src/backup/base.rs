//! The files of an earlier backup, to which an incremental one refers instead of storing them again.

use std::collections::HashMap;
use std::path::Path;

use anyhow::{Context, Result};

use super::manifest::{BackupFile, Manifest};
use crate::LoadError;
use crate::cluster::print_warning;
use crate::location::Location;

/// The table files of an earlier backup by their hash, with paths relative to the new backup.
pub struct BaseBackup(HashMap<String, BackupFile>);

impl BaseBackup {
    /// Reads the manifest at `argument`, for a new backup in `directory`.
    pub async fn open(argument: &Path, directory: &Location) -> Result<Self> {
        let base = Location::parse(argument).map_err(LoadError)?;
        let manifest = Manifest::read_file(&base).await?;
        let paths = directory.find_sibling_path(&base).zip(base.find_sibling_path(directory));
        let (base_path, own_path) = paths.with_context(|| {
            format!("--base {base} and {directory} must be in the same parent directory")
        })?;
        // The new backup can have the name of a deleted one, to which the base still refers.
        let files = (manifest.files.into_iter())
            .filter(|file| file.table.is_some() && !file.path.starts_with(&own_path));
        let build_entry = |file: BackupFile| {
            let path = if file.is_reused() { file.path } else { base_path.join(file.path) };
            (file.blake3.clone(), BackupFile { path, ..file })
        };
        Ok(Self(files.map(build_entry).collect()))
    }

    /// Returns `file` with the path of an intact earlier copy, if there is one. It reads that copy, so that
    /// a new backup in `directory` does not inherit damage.
    pub async fn find_copy(&self, file: &BackupFile, directory: &Location) -> Option<BackupFile> {
        let copy = self.0.get(&file.blake3).filter(|_| file.table.is_some())?;
        if let Err(error) = copy.verify_contents(directory).await {
            print_warning(&format!("a file of --base is stored again: {error:#}"));
            return None;
        }
        Some(BackupFile { path: copy.path.clone(), ..file.clone() })
    }
}
