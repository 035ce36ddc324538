//! Durable writes of files and objects. Only its owner can read a local file.

use std::fs::{DirBuilder, File, OpenOptions};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::Path;

use anyhow::{Context, Error, Result, ensure};
use object_store::buffered::BufWriter;
use object_store::{ObjectStoreExt, PutMode, PutPayload};
use tokio::io::{AsyncSeekExt, AsyncWriteExt};

use super::Location;
use super::bucket::describe_error;
use crate::LoadError;

/// The empty file that a directory has until its export or backup is complete.
pub const INCOMPLETE_MARKER: &str = "_INCOMPLETE";

impl Location {
    /// Fails unless this directory is empty or absent.
    pub async fn check_is_empty(&self) -> Result<()> {
        self.check_entry_count(0).await
    }

    /// Creates this directory with its marker, and fails if it has another entry. Of concurrent calls, at
    /// most one succeeds.
    pub async fn reserve_directory(&self) -> Result<()> {
        self.check_is_empty().await?;
        let create_marker = async {
            match self.join_path(INCOMPLETE_MARKER) {
                Self::Local(path) => {
                    let absolute_path = std::path::absolute(&path)?;
                    let new_paths: Vec<_> =
                        absolute_path.ancestors().take_while(|path| !path.exists()).collect();
                    DirBuilder::new()
                        .recursive(true)
                        .mode(0o700)
                        .create(path.with_file_name(""))?;
                    build_file_options().create_new(true).open(&path)?;
                    sync_parent(&path.with_file_name(""))?;
                    new_paths.into_iter().try_for_each(sync_parent)?;
                }
                Self::Object(bucket, key) => {
                    bucket
                        .store
                        .put_opts(&key, PutPayload::new(), PutMode::Create.into())
                        .await
                        .map_err(flatten_error)?;
                }
            }
            anyhow::Ok(())
        };
        create_marker.await.with_context(|| format!("cannot create {self}"))?;
        let result = self.check_entry_count(1).await;
        if result.is_err() {
            self.release_directory().await?;
        }
        result
    }

    /// Durably removes the marker of [`Self::reserve_directory`], after the earlier removals.
    pub async fn release_directory(&self) -> Result<()> {
        let sync_directory = || match self {
            Self::Local(path) => File::open(path).and_then(|directory| directory.sync_all()),
            Self::Object(..) => Ok(()),
        };
        sync_directory().with_context(|| format!("cannot write {self}"))?;
        self.join_path(INCOMPLETE_MARKER).remove_file().await?;
        sync_directory().with_context(|| format!("cannot write {self}"))
    }

    /// Removes everything but the marker from this reserved directory.
    pub async fn clear_directory(&self) -> Result<()> {
        for entry in self.list_entries(usize::MAX).await.map_err(LoadError)? {
            if entry.relative_path.file_name().is_some_and(|name| name != INCOMPLETE_MARKER) {
                entry.location.remove_file().await?;
            }
        }
        if let Self::Local(directory) = self {
            for entry in walkdir::WalkDir::new(directory).min_depth(1).contents_first(true) {
                let entry = entry?;
                if entry.file_type().is_dir() {
                    std::fs::remove_dir(entry.path())?;
                }
            }
        }
        Ok(())
    }

    /// Creates this directory in an existing one. A bucket needs none.
    pub fn create_directory(&self) -> Result<()> {
        let Self::Local(path) = self else { return Ok(()) };
        let result = DirBuilder::new().mode(0o700).create(path).and_then(|()| sync_parent(path));
        result.with_context(|| format!("cannot create {self}"))
    }

    /// Returns an empty file for the contents of this one. That of an object is a temporary file.
    pub fn create_file(&self) -> Result<tokio::fs::File> {
        let file = match self {
            Self::Local(path) => build_file_options().create_new(true).open(path)?,
            Self::Object(..) => tempfile::tempfile().context("cannot create a file in TMPDIR")?,
        };
        Ok(file.into())
    }

    /// Makes `file`, which [`Self::create_file`] has returned, durable.
    pub async fn persist_file(&self, mut file: tokio::fs::File) -> Result<()> {
        match self.clone() {
            Self::Local(path) => {
                file.sync_all().await?;
                tokio::task::spawn_blocking(move || sync_parent(&path)).await??;
            }
            Self::Object(bucket, key) => {
                file.rewind().await?;
                let mut reader = tokio::io::BufReader::with_capacity(1 << 20, file);
                let mut writer = BufWriter::new(bucket.store.clone(), key).with_max_concurrency(1);
                if let Err(error) = tokio::io::copy_buf(&mut reader, &mut writer).await {
                    // The storage would keep the parts. The first error is the one to report.
                    let _ = writer.abort().await;
                    return Err(flatten_error(error));
                }
                writer.shutdown().await.map_err(flatten_error)?;
            }
        }
        Ok(())
    }

    /// Writes this file atomically.
    pub async fn write_file(&self, contents: Vec<u8>) -> Result<()> {
        let result = match self.clone() {
            Self::Local(path) => {
                let write_contents = move || {
                    let mut file = tempfile::NamedTempFile::new_in(path.with_file_name(""))?;
                    file.write_all(&contents)?;
                    file.as_file().sync_all()?;
                    file.persist(&path)?;
                    anyhow::Ok(sync_parent(&path)?)
                };
                tokio::task::spawn_blocking(write_contents).await?
            }
            Self::Object(bucket, key) => {
                bucket.store.put(&key, contents.into()).await.map(drop).map_err(flatten_error)
            }
        };
        result.with_context(|| format!("cannot write {self}"))
    }

    pub async fn read_file(&self) -> Result<Vec<u8>> {
        match self {
            Self::Local(path) => Ok(tokio::fs::read(path).await?),
            Self::Object(bucket, key) => {
                let object = bucket.store.get(key).await.map_err(flatten_error)?;
                Ok(object.bytes().await.map_err(flatten_error)?.into())
            }
        }
    }

    pub async fn remove_file(&self) -> Result<()> {
        let result = match self {
            Self::Local(path) => tokio::fs::remove_file(path).await.map_err(Error::from),
            Self::Object(bucket, key) => bucket.store.delete(key).await.map_err(flatten_error),
        };
        result.with_context(|| format!("cannot remove {self}"))
    }

    /// Discards a file that [`Self::create_file`] has returned and that is not durable.
    pub async fn discard_file(&self) -> Result<()> {
        if matches!(self, Self::Local(_)) { self.remove_file().await } else { Ok(()) }
    }

    async fn check_entry_count(&self, expected: usize) -> Result<()> {
        let actual = match self {
            Self::Local(path) => path.read_dir().map_or(0, Iterator::count),
            Self::Object(..) => {
                let entries = self.list_entries(expected + 2).await.map_err(LoadError);
                let entries = entries.with_context(|| format!("cannot list {self}"))?;
                // A console stores an empty object for a directory that it has created.
                entries.iter().filter(|entry| entry.relative_path.file_name().is_some()).count()
            }
        };
        ensure!(actual <= expected, "{self} is not empty; name a new directory");
        Ok(())
    }
}

fn flatten_error(error: impl std::error::Error) -> Error {
    Error::msg(describe_error(&error))
}

fn build_file_options() -> OpenOptions {
    let mut options = File::options();
    options.read(true).write(true).mode(0o600);
    options
}

/// Makes the directory entry of `path` durable.
fn sync_parent(path: &Path) -> io::Result<()> {
    File::open(path.canonicalize()?.with_file_name(""))?.sync_all()
}
