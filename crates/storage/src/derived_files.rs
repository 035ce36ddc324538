//! The directory `derived`, whose files can be computed again from the replicas (I10).
//!
//! The name of a file says what it is derived from, and it is removed with that. So it holds no erased value,
//! and none outlives its source after a crash. Its reader verifies the contents. These files are the first
//! to give way when the disk fills.

use std::cell::LazyCell;
use std::collections::{HashMap, HashSet};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use parking_lot::Mutex;
use rumordb_filesystem::{File, FileSystem};
use rumordb_segment::IndexFiles;
use rumordb_types::SqlResult;

use crate::aggregate_files::AggregateFileId;
use crate::files::{FileId, FileStore, IncrementallySyncedFile, convert_read_error};
use crate::storage::Storage;

const DIRECTORY: &str = "derived";
/// Further files are opened for each read.
const MAX_OPEN_FILE_COUNT: usize = 256;
const CHECK_MICROSECONDS: u64 = 5_000_000;

/// What a derived file holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum DerivedFileId {
    /// The index of a column of the segment file with `segment_number`.
    Index {
        segment_number: u64,
        column_index: usize,
    },
    Aggregate(AggregateFileId),
}

#[derive(Debug)]
pub(crate) struct DerivedFiles {
    file_system: Arc<dyn FileSystem>,
    /// The files that are being written under a temporary name. It is locked while a name changes.
    unfinished_ids: Mutex<HashSet<DerivedFileId>>,
    /// It is never locked during I/O.
    finished_files: Mutex<FinishedFiles>,
    /// The Unix time in microseconds at which the directory was last compared with `finished_files`.
    check_time: AtomicU64,
}

#[derive(Debug, Default)]
struct FinishedFiles {
    /// The value of `use_count` when each was last opened or written.
    last_uses: HashMap<DerivedFileId, u64>,
    use_count: u64,
    handles: HashMap<DerivedFileId, Arc<dyn File>>,
}

/// The indexes of one segment file.
#[derive(Debug)]
pub(crate) struct SegmentIndexFiles {
    pub files: Arc<DerivedFiles>,
    pub segment_number: u64,
}

impl DerivedFileId {
    fn build_path(self) -> PathBuf {
        Path::new(DIRECTORY).join(match self {
            Self::Index { segment_number, column_index } => {
                format!("{segment_number:012}-{column_index}.index")
            }
            Self::Aggregate(id) => id.format_name(),
        })
    }

    fn build_temporary_path(self) -> PathBuf {
        self.build_path().with_added_extension("tmp")
    }

    fn parse_name(name: &str) -> Option<Self> {
        let Some(stem) = name.strip_suffix(".index") else {
            return AggregateFileId::parse_name(name).map(Self::Aggregate);
        };
        let (segment_number, column_index) = stem.split_once('-')?;
        Some(Self::Index {
            segment_number: segment_number.parse().ok()?,
            column_index: column_index.parse().ok()?,
        })
    }
}

impl DerivedFiles {
    pub fn new(file_system: Arc<dyn FileSystem>) -> Self {
        Self {
            file_system,
            unfinished_ids: Mutex::default(),
            finished_files: Mutex::default(),
            check_time: 0.into(),
        }
    }

    /// Registers the files of an earlier process, and removes those that it has not finished.
    pub fn load_directory(&self) {
        for name in self.file_system.list_directory(Path::new(DIRECTORY)).unwrap_or_default() {
            let path = Path::new(DIRECTORY).join(&name);
            match DerivedFileId::parse_name(&name).filter(|id| id.build_path() == path) {
                Some(id) => _ = self.finished_files.lock().last_uses.insert(id, 0),
                None => self.remove_path(&path),
            }
        }
    }

    pub fn has_file(&self, id: DerivedFileId) -> bool {
        self.finished_files.lock().last_uses.contains_key(&id)
    }

    pub fn open_file(&self, id: DerivedFileId) -> SqlResult<Arc<dyn File>> {
        let mut finished = self.finished_files.lock();
        let use_number = finished.record_use(id);
        if let Some(file) = finished.handles.get(&id) {
            return Ok(file.clone());
        }
        drop(finished);
        let file = self.file_system.open_file(&id.build_path());
        let file = file.map_err(|error| convert_read_error("a derived file", error))?;
        let mut finished = self.finished_files.lock();
        // The file may have been removed or replaced meanwhile.
        if finished.last_uses.get(&id) == Some(&use_number)
            && finished.handles.len() < MAX_OPEN_FILE_COUNT
        {
            finished.handles.insert(id, file.clone());
        }
        Ok(file)
    }

    /// Creates or replaces the file `id` with `write`, if `is_due` holds and no other call is writing it.
    /// Returns whether it has. A concurrent [`Self::remove_files`] either precedes `is_due`, or removes the result.
    pub fn write_file(
        &self,
        id: DerivedFileId,
        is_due: impl FnOnce() -> bool,
        write: impl FnOnce(Arc<dyn File>) -> SqlResult<()>,
    ) -> SqlResult<bool> {
        let (mut unfinished_ids, path) = (self.unfinished_ids.lock(), id.build_temporary_path());
        if unfinished_ids.contains(&id) || !is_due() {
            return Ok(false);
        }
        self.file_system.create_directory(Path::new(DIRECTORY))?;
        let file = IncrementallySyncedFile::wrap_file(self.file_system.create_file(&path)?);
        unfinished_ids.insert(id);
        drop(unfinished_ids);
        let result = write(file.clone()).and_then(|()| Ok(file.sync_data()?));

        let mut unfinished_ids = self.unfinished_ids.lock();
        unfinished_ids.remove(&id);
        (result.and_then(|()| Ok(self.file_system.rename_file(&path, &id.build_path())?)))
            .inspect_err(|_| self.remove_path(&path))?;
        let mut finished = self.finished_files.lock();
        finished.last_uses.insert(id, 0);
        finished.record_use(id);
        let replaced_handle = finished.handles.remove(&id);
        drop((finished, unfinished_ids, replaced_handle));
        self.file_system.sync_directory(Path::new(DIRECTORY))?;
        Ok(true)
    }

    /// Removes the files, finished or not, for which `is_obsolete` holds.
    pub fn remove_files(&self, is_obsolete: impl Fn(DerivedFileId) -> bool) {
        let unfinished_ids = self.unfinished_ids.lock();
        for id in unfinished_ids.iter().filter(|&&id| is_obsolete(id)) {
            self.remove_path(&id.build_temporary_path());
        }
        for id in self.list_files().into_iter().filter(|&id| is_obsolete(id)) {
            let mut finished = self.finished_files.lock();
            finished.last_uses.remove(&id);
            let handle = finished.handles.remove(&id);
            drop((finished, handle));
            self.remove_path(&id.build_path());
        }
    }

    /// Closes the files that another program has deleted, so that their space is freed and they are built again.
    fn remove_deleted_files(&self) {
        let unfinished_ids = self.unfinished_ids.lock();
        let mut ids = HashSet::<_>::from_iter(self.list_files());
        if ids.is_empty() {
            return;
        }
        let names = match self.file_system.list_directory(Path::new(DIRECTORY)) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => return,
            result => result.unwrap_or_default(),
        };
        names
            .iter()
            .filter_map(|name| DerivedFileId::parse_name(name))
            .for_each(|id| _ = ids.remove(&id));
        let mut finished = self.finished_files.lock();
        finished.last_uses.retain(|id, _| !ids.contains(id));
        let handles = Vec::from_iter(finished.handles.extract_if(|id, _| ids.contains(id)));
        drop((finished, unfinished_ids, handles));
    }

    pub fn list_files(&self) -> Vec<DerivedFileId> {
        self.finished_files.lock().last_uses.keys().copied().collect()
    }

    fn find_least_recently_used(&self) -> Option<DerivedFileId> {
        let finished = self.finished_files.lock();
        finished.last_uses.iter().min_by_key(|(_, use_number)| **use_number).map(|(id, _)| *id)
    }

    fn remove_path(&self, path: &Path) {
        match self.file_system.remove_file(path) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => {
                tracing::warn!(%error, "cannot remove a derived file");
            }
            _ => {}
        }
    }
}

impl FinishedFiles {
    /// Returns a number that no other use has.
    fn record_use(&mut self, id: DerivedFileId) -> u64 {
        self.use_count += 1;
        self.last_uses.entry(id).and_modify(|use_number| *use_number = self.use_count);
        self.use_count
    }
}

impl SegmentIndexFiles {
    fn build_id(&self, column_index: usize) -> DerivedFileId {
        DerivedFileId::Index { segment_number: self.segment_number, column_index }
    }
}

impl IndexFiles for SegmentIndexFiles {
    fn has_file(&self, column_index: usize) -> bool {
        self.files.has_file(self.build_id(column_index))
    }

    fn open_file(&self, column_index: usize) -> SqlResult<Arc<dyn File>> {
        self.files.open_file(self.build_id(column_index))
    }

    fn write_file(
        &self,
        column_index: usize,
        write: &dyn Fn(Arc<dyn File>) -> SqlResult<()>,
    ) -> SqlResult<()> {
        let segment_path = FileId::Segment(self.segment_number).build_path();
        let is_due = || {
            !self.has_file(column_index) && self.files.file_system.open_file(&segment_path).is_ok()
        };
        self.files.write_file(self.build_id(column_index), is_due, write).map(drop)
    }

    fn remove_file(&self, column_index: usize) {
        self.files.remove_files(|id| id == self.build_id(column_index));
    }
}

impl FileStore {
    /// Removes the indexes of the segment files that no longer exist.
    pub fn remove_orphaned_indexes(&self) {
        let stored_files = LazyCell::new(|| self.list_files().unwrap_or_default());
        self.derived_files.remove_files(|id| {
            matches!(id, DerivedFileId::Index { segment_number, .. }
                if stored_files.binary_search(&FileId::Segment(segment_number)).is_err())
        });
    }
}

impl Storage {
    /// Returns whether a derived file of `byte_count` bytes may be written. It leaves one reserve more
    /// than a cache does, so that the next merge does not remove it again.
    pub fn has_space_for_derived_file(&self, byte_count: u64) -> bool {
        let reserve = self.files.measure_space().map_or(0, |space| space.compute_reserve());
        self.has_space_for_cache(byte_count + reserve)
    }

    /// Forgets the derived files that no longer exist, unless that was checked within [`CHECK_MICROSECONDS`].
    pub(crate) fn check_derived_files(&self) {
        let (files, now) = (&self.files.derived_files, self.clock.get_unix_microseconds());
        if now.abs_diff(files.check_time.load(Relaxed)) >= CHECK_MICROSECONDS {
            files.check_time.store(now, Relaxed);
            files.remove_deleted_files();
        }
    }

    /// Removes the least recently used derived files while the disk has no space for a cache.
    pub(crate) fn evict_derived_files(&self) {
        let files = &self.files.derived_files;
        while !files.finished_files.lock().last_uses.is_empty() && !self.has_space_for_cache(0) {
            let evicted_id = files.find_least_recently_used();
            files.remove_files(|id| Some(id) == evicted_id);
        }
    }
}
