//! The temporary files of queries. They share a disk with the node's data, and leave room for its writes.

use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use datafusion::common::Result;
use datafusion::execution::disk_manager::{DiskManager, DiskManagerMode};
use datafusion::execution::spill_file::{SpillFile, SpillWriter, TempFileFactory};
use futures::stream::BoxStream;
use rumordb_filesystem::{DiskFileSystem, FileSystem};
use rumordb_sql::convert_error;
use rumordb_types::SqlResult;

use crate::spill_checksums::SpillChecksums;

/// A spill fails while this many times the reserve, at which writes fail, is still free.
const RESERVE_COUNT: u64 = 2;
/// A writer measures the disk once for this many bytes.
const BYTES_PER_CHECK: usize = 64 << 10;

#[derive(Clone)]
pub(crate) struct SpillDirectory {
    pub path: PathBuf,
    file_system: Arc<DiskFileSystem>,
    /// Creates and counts the files of DataFusion's operators.
    operator_files: Arc<DiskManager>,
}

impl SpillDirectory {
    /// Creates the directory `path`, or empties it.
    pub fn create(path: &Path) -> SqlResult<Self> {
        if path.exists() {
            std::fs::remove_dir_all(path)?;
        }
        std::fs::create_dir_all(path)?;
        let files =
            DiskManager::builder().with_mode(DiskManagerMode::Directories(vec![path.into()]));
        Ok(Self {
            path: path.into(),
            file_system: Arc::new(DiskFileSystem::open(path)?),
            operator_files: Arc::new(files.build().map_err(convert_error)?),
        })
    }

    /// Returns the size of the files of DataFusion's operators.
    pub fn count_operator_bytes(&self) -> u64 {
        self.operator_files.used_disk_space()
    }

    /// Fails with [`io::ErrorKind::StorageFull`] unless a query may write `byte_count` more bytes.
    pub fn check_space(&self, byte_count: usize) -> io::Result<()> {
        let Some(space) = self.file_system.measure_space() else { return Ok(()) };
        let reserved_byte_count = RESERVE_COUNT * space.compute_reserve();
        if space.free_byte_count >= reserved_byte_count + byte_count as u64 {
            return Ok(());
        }
        let message = format!(
            "the disk has no room for the temporary files of the query: {} bytes are free, and {reserved_byte_count} are reserved for writes",
            space.free_byte_count
        );
        Err(io::Error::new(io::ErrorKind::StorageFull, message))
    }
}

impl TempFileFactory for SpillDirectory {
    fn create_temp_file(&self, description: &str) -> Result<Arc<dyn SpillFile>> {
        let inner = self.operator_files.create_tmp_file(description)?;
        Ok(Arc::new(CheckedFile { inner, directory: self.clone(), checksums: Default::default() }))
    }
}

struct CheckedFile {
    inner: Arc<dyn SpillFile>,
    directory: SpillDirectory,
    checksums: SpillChecksums,
}

impl SpillFile for CheckedFile {
    fn path(&self) -> Option<&Path> {
        self.inner.path()
    }

    fn size(&self) -> Option<u64> {
        self.inner.size()
    }

    fn read_stream(&self) -> Result<BoxStream<'static, Result<Bytes>>> {
        Ok(self.checksums.verify_contents(self.inner.read_stream()?))
    }

    fn open_writer(&self) -> Result<Box<dyn SpillWriter>> {
        Ok(Box::new(CheckedWriter {
            inner: self.inner.open_writer()?,
            directory: self.directory.clone(),
            checksums: self.checksums.clone(),
            unchecked_byte_count: BYTES_PER_CHECK,
        }))
    }
}

struct CheckedWriter {
    inner: Box<dyn SpillWriter>,
    directory: SpillDirectory,
    checksums: SpillChecksums,
    unchecked_byte_count: usize,
}

impl Write for CheckedWriter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.unchecked_byte_count += bytes.len();
        if self.unchecked_byte_count >= BYTES_PER_CHECK {
            self.directory.check_space(std::mem::take(&mut self.unchecked_byte_count))?;
        }
        self.inner.write(bytes).inspect(|&length| self.checksums.add_bytes(&bytes[..length]))
    }

    fn flush(&mut self) -> io::Result<()> {
        self.inner.flush()
    }
}

impl SpillWriter for CheckedWriter {
    fn finish(&mut self) -> Result<()> {
        self.inner.finish()
    }
}
