//! The file system interface of the storage layer and the commit log.
//!
//! Nothing is durable until it is synchronized: file contents by [`File::sync_data`], and
//! creations, renames and removals by [`FileSystem::sync_directory`].

mod disk;
mod memory;

use std::fmt::Debug;
use std::io;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

pub use disk::DiskFileSystem;
pub use memory::MemoryFileSystem;

/// A tree of files. All paths are relative to its root.
pub trait FileSystem: Debug + Send + Sync {
    /// Creates `path` and its missing parents, durably.
    fn create_directory(&self, path: &Path) -> io::Result<()>;
    /// Returns the sorted names of the files and directories in `path`.
    fn list_directory(&self, path: &Path) -> io::Result<Vec<String>>;
    /// Makes the entries of the directory `path` durable.
    fn sync_directory(&self, path: &Path) -> io::Result<()>;
    /// Creates an empty file at `path`, replacing the contents of an existing one.
    fn create_file(&self, path: &Path) -> io::Result<Arc<dyn File>>;
    /// Opens the existing file at `path` for reading and writing.
    fn open_file(&self, path: &Path) -> io::Result<Arc<dyn File>>;
    /// Renames a file atomically, replacing `destination`.
    fn rename_file(&self, source: &Path, destination: &Path) -> io::Result<()>;
    /// Removes the file at `path`. Open handles stay readable.
    fn remove_file(&self, path: &Path) -> io::Result<()>;

    /// Returns the size and the free space of the disk, if they are known.
    fn measure_space(&self) -> Option<DiskSpace> {
        None
    }

    /// Returns the contents of the file at `path`.
    fn read_file(&self, path: &Path) -> io::Result<Vec<u8>> {
        let file = self.open_file(path)?;
        let mut contents = vec![0; file.get_length()? as usize];
        file.read_exact_at(&mut contents, 0)?;
        Ok(contents)
    }

    /// Replaces the file at `path` durably. After a crash it has the old or the new contents.
    fn replace_file(&self, path: &Path, contents: &[u8]) -> io::Result<()> {
        let temporary_path = path.with_added_extension("tmp");
        let file = self.create_file(&temporary_path)?;
        file.write_all_at(contents, 0)?;
        file.sync_data()?;
        self.rename_file(&temporary_path, path)?;
        self.sync_directory(path.parent().unwrap_or(Path::new("")))
    }
}

/// Returns the bytes of `file` in `range`, with `fill_byte` in place of the blocks that the device cannot
/// read. `report_error` gets the error and the offset of each of those.
pub fn read_intact_blocks(
    file: &dyn File,
    range: Range<u64>,
    fill_byte: u8,
    report_error: impl Fn(io::Error, u64),
) -> io::Result<Vec<u8>> {
    const DISK_BLOCK_SIZE: usize = 4096;
    let mut bytes = vec![0; (range.end - range.start) as usize];
    if file.read_exact_at(&mut bytes, range.start).is_ok() {
        return Ok(bytes);
    }
    for (block, offset) in bytes.chunks_mut(DISK_BLOCK_SIZE).zip(range.step_by(DISK_BLOCK_SIZE)) {
        match file.read_exact_at(block, offset) {
            Err(error) if error.kind() == io::ErrorKind::InvalidData => {
                report_error(error, offset);
                block.fill(fill_byte);
            }
            result => result?,
        }
    }
    Ok(bytes)
}

/// The space of a disk.
#[derive(Clone, Copy, Debug)]
pub struct DiskSpace {
    /// The size of the disk.
    pub total_byte_count: u64,
    /// How much this process can still write.
    pub free_byte_count: u64,
}

impl DiskSpace {
    /// Returns the free bytes that are kept for the statements that release space.
    pub fn compute_reserve(&self) -> u64 {
        /// Holds the segments and the manifest of the largest checkpoint, beside a running merge's output.
        const MAX_RESERVED_BYTE_COUNT: u64 = 256 << 20;
        /// A small disk reserves this fraction of its size, as a divisor.
        const RESERVE_DIVISOR: u64 = 8;
        MAX_RESERVED_BYTE_COUNT.min(self.total_byte_count / RESERVE_DIVISOR)
    }
}

/// An open file.
pub trait File: Debug + Send + Sync {
    /// Fills `buffer` from `offset`. A block that the device cannot read is an error of the kind
    /// [`io::ErrorKind::InvalidData`], which callers treat like a wrong checksum.
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()>;
    /// Starts to read `range` from the device, without waiting for it, so that a later read is fast.
    fn prefetch_range(&self, _range: Range<u64>) {}
    /// Writes `data` at `offset`, extending the file as needed.
    fn write_all_at(&self, data: &[u8], offset: u64) -> io::Result<()>;
    /// Returns the length in bytes.
    fn get_length(&self) -> io::Result<u64>;
    /// Truncates the file to `length`, or extends it with zeros.
    fn set_length(&self, length: u64) -> io::Result<()>;
    /// Makes the contents and the length durable.
    fn sync_data(&self) -> io::Result<()>;
}
