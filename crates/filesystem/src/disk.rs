//! The operating system's file system.

use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fs, io};

use rustix::io::Errno;

use crate::{DiskSpace, File, FileSystem};

/// The files below one directory. Each error names its absolute path.
#[derive(Debug)]
pub struct DiskFileSystem {
    root: PathBuf,
}

#[derive(Debug)]
struct DiskFile {
    file: fs::File,
    path: PathBuf,
}

fn add_path<T>(path: &Path, result: io::Result<T>) -> io::Result<T> {
    result.map_err(|error| io::Error::new(error.kind(), format!("{}: {error}", path.display())))
}

fn sync_absolute_directory(path: &Path) -> io::Result<()> {
    add_path(path, fs::File::open(path).and_then(|directory| directory.sync_all()))
}

fn create_absolute_directory(path: &Path) -> io::Result<()> {
    let Some(parent) = path.parent().filter(|_| !path.is_dir()) else { return Ok(()) };
    create_absolute_directory(parent)?;
    add_path(path, fs::create_dir_all(path))?;
    sync_absolute_directory(parent)
}

impl DiskFileSystem {
    /// Opens the directory `root`, and creates it if it does not exist.
    pub fn open(root: &Path) -> io::Result<Self> {
        let root = std::path::absolute(root)?;
        create_absolute_directory(&root)?;
        Ok(Self { root })
    }

    fn open_handle(&self, path: &Path, is_new: bool) -> io::Result<Arc<dyn File>> {
        let path = self.root.join(path);
        let file =
            fs::File::options().read(true).write(true).create(is_new).truncate(is_new).open(&path);
        Ok(Arc::new(DiskFile { file: add_path(&path, file)?, path }))
    }
}

impl FileSystem for DiskFileSystem {
    fn create_directory(&self, path: &Path) -> io::Result<()> {
        create_absolute_directory(&self.root.join(path))
    }

    fn list_directory(&self, path: &Path) -> io::Result<Vec<String>> {
        let path = self.root.join(path);
        let entries = add_path(&path, fs::read_dir(&path))?;
        let names = entries.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()));
        let mut names: Vec<_> = add_path(&path, names.collect())?;
        names.sort();
        Ok(names)
    }

    fn sync_directory(&self, path: &Path) -> io::Result<()> {
        sync_absolute_directory(&self.root.join(path))
    }

    fn create_file(&self, path: &Path) -> io::Result<Arc<dyn File>> {
        self.open_handle(path, true)
    }

    fn open_file(&self, path: &Path) -> io::Result<Arc<dyn File>> {
        self.open_handle(path, false)
    }

    fn rename_file(&self, source: &Path, destination: &Path) -> io::Result<()> {
        let source = self.root.join(source);
        add_path(&source, fs::rename(&source, self.root.join(destination)))
    }

    fn remove_file(&self, path: &Path) -> io::Result<()> {
        let path = self.root.join(path);
        add_path(&path, fs::remove_file(&path))
    }

    fn measure_space(&self) -> Option<DiskSpace> {
        rustix::fs::statvfs(&self.root).ok().map(|disk| DiskSpace {
            total_byte_count: disk.f_blocks.saturating_mul(disk.f_frsize),
            free_byte_count: disk.f_bavail.saturating_mul(disk.f_frsize),
        })
    }
}

impl File for DiskFile {
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        let classify_error = |error| match Errno::from_io_error(&error) {
            Some(Errno::IO | Errno::BADMSG) => io::Error::new(io::ErrorKind::InvalidData, error),
            _ => error,
        };
        add_path(&self.path, self.file.read_exact_at(buffer, offset).map_err(classify_error))
    }

    #[cfg(target_os = "linux")]
    fn prefetch_range(&self, range: std::ops::Range<u64>) {
        /// The kernel shortens a request to the read-ahead size of the device, which has this default.
        const REQUEST_LENGTH: u64 = 128 << 10;
        for offset in range.clone().step_by(REQUEST_LENGTH as usize) {
            let length = std::num::NonZeroU64::new(REQUEST_LENGTH.min(range.end - offset));
            // The read itself reports any failure.
            _ = rustix::fs::fadvise(&self.file, offset, length, rustix::fs::Advice::WillNeed);
        }
    }

    fn write_all_at(&self, data: &[u8], offset: u64) -> io::Result<()> {
        add_path(&self.path, self.file.write_all_at(data, offset))
    }

    fn get_length(&self) -> io::Result<u64> {
        Ok(add_path(&self.path, self.file.metadata())?.len())
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        add_path(&self.path, self.file.set_len(length))
    }

    fn sync_data(&self) -> io::Result<()> {
        add_path(&self.path, self.file.sync_data())
    }
}
