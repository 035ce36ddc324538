//! An in-memory file system that counts its reads and writes, and fails a write on request.

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, AtomicU64, Ordering};

use rumordb_filesystem::{File, FileSystem, MemoryFileSystem};

#[derive(Debug, Default)]
pub struct FaultyFileSystem {
    pub memory: MemoryFileSystem,
    pub counters: Arc<Counters>,
}

#[derive(Debug, Default)]
pub struct Counters {
    /// The modifying operation that takes this from 1 to 0 fails.
    pub operations_until_failure: AtomicI64,
    pub sync_count: AtomicU64,
    pub read_byte_count: AtomicU64,
    pub written_byte_count: AtomicU64,
}

#[derive(Debug)]
struct FaultyFile {
    file: Arc<dyn File>,
    counters: Arc<Counters>,
}

impl Counters {
    fn count_operation(&self) -> io::Result<()> {
        match self.operations_until_failure.fetch_sub(1, Ordering::Relaxed) {
            1 => Err(io::ErrorKind::StorageFull.into()),
            _ => Ok(()),
        }
    }
}

impl FaultyFileSystem {
    pub fn copy_durable_state(&self) -> Self {
        Self { memory: self.memory.copy_durable_state(), counters: Arc::default() }
    }

    fn wrap_file(&self, file: Arc<dyn File>) -> Arc<dyn File> {
        Arc::new(FaultyFile { file, counters: self.counters.clone() })
    }
}

impl FileSystem for FaultyFileSystem {
    fn create_directory(&self, path: &Path) -> io::Result<()> {
        self.memory.create_directory(path)
    }

    fn list_directory(&self, path: &Path) -> io::Result<Vec<String>> {
        self.memory.list_directory(path)
    }

    fn sync_directory(&self, path: &Path) -> io::Result<()> {
        self.counters.count_operation()?;
        self.memory.sync_directory(path)
    }

    fn create_file(&self, path: &Path) -> io::Result<Arc<dyn File>> {
        self.counters.count_operation()?;
        Ok(self.wrap_file(self.memory.create_file(path)?))
    }

    fn open_file(&self, path: &Path) -> io::Result<Arc<dyn File>> {
        Ok(self.wrap_file(self.memory.open_file(path)?))
    }

    fn rename_file(&self, source: &Path, destination: &Path) -> io::Result<()> {
        self.counters.count_operation()?;
        self.memory.rename_file(source, destination)
    }

    fn remove_file(&self, path: &Path) -> io::Result<()> {
        self.counters.count_operation()?;
        self.memory.remove_file(path)
    }
}

impl File for FaultyFile {
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        self.counters.read_byte_count.fetch_add(buffer.len() as u64, Ordering::Relaxed);
        self.file.read_exact_at(buffer, offset)
    }

    fn write_all_at(&self, data: &[u8], offset: u64) -> io::Result<()> {
        if let Err(error) = self.counters.count_operation() {
            self.file.write_all_at(&data[..data.len() / 2], offset)?;
            return Err(error);
        }
        self.counters.written_byte_count.fetch_add(data.len() as u64, Ordering::Relaxed);
        self.file.write_all_at(data, offset)
    }

    fn get_length(&self) -> io::Result<u64> {
        self.file.get_length()
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        self.file.set_length(length)
    }

    fn sync_data(&self) -> io::Result<()> {
        self.counters.count_operation()?;
        self.counters.sync_count.fetch_add(1, Ordering::Relaxed);
        self.file.sync_data()
    }
}
