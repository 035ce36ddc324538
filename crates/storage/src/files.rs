//! The files of the storage directory, and byte strings that are in memory or in one of them.

use std::collections::{BTreeSet, HashMap};
use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};

use bytes::Bytes;
use parking_lot::Mutex;
use rumordb_filesystem::{DiskSpace, File, FileSystem};
use rumordb_segment::PageCache;
use rumordb_types::error::build_corruption_error;
use rumordb_types::{SqlError, SqlResult};
use serde::{Deserialize, Serialize};

use crate::commit_cache::CommitCache;
use crate::derived_files::DerivedFiles;
use crate::encoding::{decode_value, encode_value};
use crate::parity::Parity;
use crate::storage::StorageOptions;

const DIRECTORY: &str = "storage";
const MANIFEST_PATH: &str = "storage/manifest";
/// The parity of the manifest. It is read once the directory has been set aside, or if no other replica exists.
const PARITY_PATH: &str = "storage/ecc";

/// Holds a numbered copy of the data directory for each replica or directory that was set aside.
const DAMAGED_DIRECTORY: &str = "damaged";

/// A large file is synchronized in steps of this size, because the synchronization of a commit
/// waits behind the writes that the device has queued.
const SYNC_BYTE_COUNT: u64 = 4 << 20;

/// A file. Numbers increase with the time of creation, across logs and segments.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) enum FileId {
    Log(u64),
    Segment(u64),
    /// The second copy of the log with that number (`log::copy`).
    LogCopy(u64),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct FileRange {
    pub file: FileId,
    pub bytes: Range<u64>,
}

/// An immutable byte string.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Blob {
    /// Held in memory, and embedded in the manifest by a checkpoint.
    Memory(Bytes),
    File(FileRange),
}

/// The storage directory, with the caches of what is read from it.
#[derive(Debug)]
pub(crate) struct FileStore {
    pub page_cache: Arc<PageCache>,
    pub commit_cache: Arc<CommitCache>,
    pub derived_files: Arc<DerivedFiles>,
    embedded_byte_count: u64,
    file_system: Arc<dyn FileSystem>,
    /// Precedes the paths of reads. It is empty, unless the files were set aside and are only read.
    root: PathBuf,
    open_files: Mutex<HashMap<FileId, Weak<dyn File>>>,
    next_number: AtomicU64,
}

impl FileId {
    pub fn get_number(self) -> u64 {
        let (Self::Log(number) | Self::Segment(number) | Self::LogCopy(number)) = self;
        number
    }

    pub fn build_path(self) -> PathBuf {
        let extension = match self {
            Self::Log(_) => "log",
            Self::Segment(_) => "segment",
            Self::LogCopy(_) => "copy",
        };
        Path::new(DIRECTORY).join(format!("{:012}.{extension}", self.get_number()))
    }

    fn parse_name(name: &str) -> Option<Self> {
        match name.split_once('.')? {
            (number, "log") => number.parse().ok().map(Self::Log),
            (number, "segment") => number.parse().ok().map(Self::Segment),
            (number, "copy") => number.parse().ok().map(Self::LogCopy),
            _ => None,
        }
    }
}

impl Blob {
    pub fn get_file(&self) -> Option<FileId> {
        if let Self::File(range) = self { Some(range.file) } else { None }
    }
}

impl FileStore {
    pub fn new(file_system: Arc<dyn FileSystem>, options: &StorageOptions) -> Self {
        Self {
            page_cache: PageCache::new(options.cache_byte_count / 8 * 7),
            commit_cache: Arc::new(CommitCache::new(options.cache_byte_count as u64 / 8)),
            derived_files: Arc::new(DerivedFiles::new(file_system.clone())),
            embedded_byte_count: options.embedded_byte_count,
            file_system,
            root: PathBuf::new(),
            open_files: Mutex::default(),
            next_number: AtomicU64::new(0),
        }
    }

    /// Returns the files of each directory below [`DAMAGED_DIRECTORY`], the last one first.
    pub fn open_damaged_directories(&self, options: &StorageOptions) -> Vec<Self> {
        let options = StorageOptions { cache_byte_count: options.cache_byte_count / 8, ..*options };
        let open_directory = |number: u64| {
            let root = Path::new(DAMAGED_DIRECTORY).join(number.to_string());
            Self { root, ..Self::new(self.file_system.clone(), &options) }
        };
        let numbers = self.list_damaged_numbers().unwrap_or_default();
        numbers.into_iter().rev().map(open_directory).collect()
    }

    /// Returns whether a segment of `byte_count` bytes is too large to be part of the manifest.
    pub fn needs_file(&self, byte_count: u64) -> bool {
        byte_count > self.embedded_byte_count
    }

    /// Returns whether a block of `byte_count` bytes is much larger than its entry in the manifest.
    pub fn keeps_block_in_log(&self, byte_count: u64) -> bool {
        byte_count > self.embedded_byte_count / 8
    }

    pub fn measure_space(&self) -> Option<DiskSpace> {
        self.file_system.measure_space()
    }

    pub fn create_directory(&self) -> SqlResult<()> {
        Ok(self.file_system.create_directory(Path::new(DIRECTORY))?)
    }

    pub fn sync_directory(&self) -> SqlResult<()> {
        Ok(self.file_system.sync_directory(Path::new(DIRECTORY))?)
    }

    /// Returns the logs in order of creation, followed by the segment files and the copies of logs.
    pub fn list_files(&self) -> SqlResult<Vec<FileId>> {
        let names = self.file_system.list_directory(&self.root.join(DIRECTORY))?;
        let mut files: Vec<_> = names.iter().filter_map(|name| FileId::parse_name(name)).collect();
        files.sort();
        Ok(files)
    }

    /// Returns the total length of the logs and the segment files. It omits those that it cannot open.
    pub fn measure_files(&self) -> u64 {
        let measure_file = |id: FileId| self.file_system.open_file(&id.build_path())?.get_length();
        self.list_files().unwrap_or_default().into_iter().flat_map(measure_file).sum()
    }

    /// Returns a number that exceeds all that were returned or reserved.
    pub fn allocate_number(&self) -> u64 {
        self.next_number.fetch_add(1, Ordering::Relaxed)
    }

    pub fn reserve_number(&self, number: u64) {
        self.next_number.fetch_max(number.saturating_add(1), Ordering::Relaxed);
    }

    pub fn create_file(&self, id: FileId) -> SqlResult<Arc<dyn File>> {
        let file = self.file_system.create_file(&id.build_path())?;
        Ok(match id {
            FileId::Log(_) | FileId::LogCopy(_) => file,
            FileId::Segment(_) => IncrementallySyncedFile::wrap_file(file),
        })
    }

    /// Returns a function that creates a file that has no name, and disappears with its handle.
    pub fn plan_temporary_file(&self) -> impl Fn() -> SqlResult<Arc<dyn File>> + use<> {
        let path = FileId::Segment(self.allocate_number()).build_path();
        let file_system = Arc::clone(&self.file_system);
        move || {
            let file = file_system.create_file(&path)?;
            // The next checkpoint removes a file that keeps its name.
            _ = file_system.remove_file(&path);
            Ok(file)
        }
    }

    /// Opens a file. The blocks of one log share a handle.
    pub fn open_file(&self, id: FileId) -> SqlResult<Arc<dyn File>> {
        let mut open_files = self.open_files.lock();
        if let Some(file) = open_files.get(&id).and_then(Weak::upgrade) {
            return Ok(file);
        }
        let path = self.root.join(id.build_path());
        let file = self.file_system.open_file(&path);
        let file = file.map_err(|error| convert_read_error(&path.display().to_string(), error))?;
        open_files.insert(id, Arc::downgrade(&file));
        Ok(file)
    }

    /// Removes a file. A failure only delays that until the next checkpoint.
    pub fn remove_file(&self, id: FileId) {
        self.open_files.lock().remove(&id);
        match self.file_system.remove_file(&id.build_path()) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => {
                tracing::warn!(%error, "cannot remove an obsolete file");
            }
            _ => {}
        }
    }

    pub fn read_manifest(&self) -> SqlResult<Option<Vec<u8>>> {
        self.read_optional_file(MANIFEST_PATH)
    }

    /// Returns the manifest with its damaged block restored, if that is possible.
    pub fn read_repaired_manifest(&self) -> Option<Vec<u8>> {
        let encoded = self.read_optional_file(PARITY_PATH).ok()??;
        let parity: Parity = decode_value(&encoded, "the parity of the manifest").ok()?;
        parity.repair_contents(self.read_manifest().ok()?.unwrap_or_default())
    }

    /// Writes the result of [`Self::read_repaired_manifest`]. The parity stays, so a crash loses nothing.
    pub fn write_repaired_manifest(&self, contents: &[u8]) -> SqlResult<()> {
        Ok(self.file_system.replace_file(Path::new(MANIFEST_PATH), contents)?)
    }

    fn read_optional_file(&self, path: &str) -> SqlResult<Option<Vec<u8>>> {
        match self.file_system.read_file(&self.root.join(path)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            result => Ok(Some(result?)),
        }
    }

    /// Also writes the parity. The old one goes first, because it can reveal erased values.
    pub fn replace_manifest(&self, contents: &[u8]) -> SqlResult<()> {
        let parity_path = Path::new(PARITY_PATH);
        match self.file_system.remove_file(parity_path) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error.into()),
            _ => self.sync_directory()?,
        }
        self.file_system.replace_file(Path::new(MANIFEST_PATH), contents)?;
        if let Err(error) =
            self.file_system.replace_file(parity_path, &encode_value(&Parity::compute(contents)))
        {
            tracing::warn!(%error, "cannot write the parity of the manifest");
        }
        Ok(())
    }

    /// Moves all files to a new directory below [`DAMAGED_DIRECTORY`], and returns that.
    pub fn quarantine_directory(&self) -> SqlResult<PathBuf> {
        let root = self.create_damaged_directory()?;
        // The manifest moves first: files without one are recognized as damaged after a crash.
        for name in self.file_system.list_directory(Path::new(DIRECTORY))?.iter().rev() {
            let path = Path::new(DIRECTORY).join(name);
            self.file_system.rename_file(&path, &root.join(&path))?;
        }
        self.file_system.sync_directory(&root.join(DIRECTORY))?;
        self.sync_directory()?;
        Ok(root)
    }

    /// Stores `manifest` and its `files` in a new directory below [`DAMAGED_DIRECTORY`], and returns
    /// that. Logs are copied, because other replicas share them. Open handles stay readable.
    pub fn quarantine_files(
        &self,
        manifest: Option<&[u8]>,
        files: &BTreeSet<FileId>,
    ) -> SqlResult<PathBuf> {
        let (root, file_system) = (self.create_damaged_directory()?, &self.file_system);
        if let Some(manifest) = manifest {
            file_system.replace_file(&root.join(MANIFEST_PATH), manifest)?;
        }
        for file in files {
            let path = file.build_path();
            let result = match file {
                FileId::Log(_) | FileId::LogCopy(_) => (file_system.read_file(&path))
                    .and_then(|contents| file_system.replace_file(&root.join(&path), &contents)),
                FileId::Segment(_) => file_system.rename_file(&path, &root.join(&path)),
            };
            if let Err(error) = result {
                tracing::warn!(%error, "cannot set aside a file of a damaged replica");
            }
        }
        file_system.sync_directory(&root.join(DIRECTORY))?;
        Ok(root)
    }

    fn list_damaged_numbers(&self) -> SqlResult<BTreeSet<u64>> {
        let names = self.file_system.list_directory(Path::new(DAMAGED_DIRECTORY))?;
        Ok(names.iter().filter_map(|name| name.parse().ok()).collect())
    }

    fn create_damaged_directory(&self) -> SqlResult<PathBuf> {
        let parent = Path::new(DAMAGED_DIRECTORY);
        self.file_system.create_directory(parent)?;
        let last_number = self.list_damaged_numbers()?.pop_last();
        let root = parent.join(last_number.unwrap_or(0).saturating_add(1).to_string());
        self.file_system.create_directory(&root.join(DIRECTORY))?;
        Ok(root)
    }
}

/// Reports a missing or truncated file, which `description` names, as corruption.
pub(crate) fn convert_read_error(description: &str, error: io::Error) -> SqlError {
    match error.kind() {
        io::ErrorKind::NotFound | io::ErrorKind::UnexpectedEof => {
            build_corruption_error(description, error)
        }
        _ => error.into(),
    }
}

/// A file that never has much more than [`SYNC_BYTE_COUNT`] unsynchronized bytes.
#[derive(Debug)]
pub(crate) struct IncrementallySyncedFile {
    file: Arc<dyn File>,
    written_byte_count: AtomicU64,
}

impl IncrementallySyncedFile {
    pub fn wrap_file(file: Arc<dyn File>) -> Arc<dyn File> {
        Arc::new(Self { file, written_byte_count: AtomicU64::new(0) })
    }
}

impl File for IncrementallySyncedFile {
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        self.file.read_exact_at(buffer, offset)
    }

    fn prefetch_range(&self, range: Range<u64>) {
        self.file.prefetch_range(range);
    }

    fn write_all_at(&self, data: &[u8], mut offset: u64) -> io::Result<()> {
        for chunk in data.chunks(SYNC_BYTE_COUNT as usize) {
            let length = chunk.len() as u64;
            self.file.write_all_at(chunk, offset)?;
            offset += length;
            if self.written_byte_count.fetch_add(length, Ordering::Relaxed) + length
                >= SYNC_BYTE_COUNT
            {
                self.sync_data()?;
            }
        }
        Ok(())
    }

    fn get_length(&self) -> io::Result<u64> {
        self.file.get_length()
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        self.file.set_length(length)
    }

    fn sync_data(&self) -> io::Result<()> {
        self.written_byte_count.store(0, Ordering::Relaxed);
        self.file.sync_data()
    }
}
