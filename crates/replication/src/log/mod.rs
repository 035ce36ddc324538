//! The commit log of one lane: a directory of files with checksummed frames.
//!
//! A node's own batches, the batches that it mirrors and its checkpoints share the log, so that one
//! fsync serves all of them. A file is never appended to after a restart or a failed write, so a
//! torn frame is only ever followed by frames of the same unacknowledged write.
//!
//! Overwriting allocated blocks needs no journal commit of the file system, which would wait for
//! the data of other files too. So a new file grows in large steps of zeros, and truncation keeps a
//! few files for reuse. Removing a file can take as long as many commits, so another thread does that.

mod frame;
mod index;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;

use bytes::Bytes;
use crossbeam_channel::{Receiver, Sender};
use itertools::Itertools;
use parking_lot::Mutex;
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use rumordb_filesystem::{File, FileSystem};
use rumordb_types::shared_bytes::share_input;
use rumordb_types::{OriginId, Seals, SqlResult, VersionVector};
use serde::{Deserialize, Serialize};

use self::frame::{Frame, FrameWriter, find_next_marker};
use self::index::{Extent, FileName, Index};
use crate::batch::Batch;
use crate::protocol::Checkpoint;

const MAX_SPARE_FILE_COUNT: usize = 3;

/// One call removes this fraction of the dropped files, as a divisor. A heal drops hundreds at once,
/// and commits share the disk.
const REMOVAL_DIVISOR: usize = 8;
/// A file ends with a whole commit. It is reused unless that made it this many times too large.
const MAX_REUSED_SIZE_FACTOR: u64 = 4;

/// A new file reaches its size in this many steps.
const GROWTH_STEP_COUNT: u64 = 4;
/// The kernel caches a file in units as large as the write that created them, and a later small
/// write costs in proportion to its unit.
const ZERO_WRITE_SIZE: usize = 32 << 10;

/// The payload of a frame.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum LogEntry {
    /// Commits of this node or of one that it mirrors.
    Batch(Arc<Batch>),
    /// The state that survives a restart.
    Checkpoint(Arc<Checkpoint>),
    /// Nothing: writing it shows a peer that this node's disk works.
    Probe,
}

/// One writer and any number of readers may use the log at the same time.
#[derive(Debug)]
pub(crate) struct CommitLog {
    file_system: Arc<dyn FileSystem>,
    directory: PathBuf,
    file_size: u64,
    index: Mutex<Index>,
    writer: Mutex<Writer>,
    /// The dropped files that [`Self::remove_dropped_files`] has not yet removed.
    dropped_files: (Sender<FileName>, Receiver<FileName>),
}

#[derive(Debug)]
struct Writer {
    active: Option<ActiveFile>,
    spare_files: Vec<FileName>,
    next_number: u64,
    /// The files with lower numbers are retired: they are neither appended to nor reused.
    first_reusable_number: u64,
    /// The seals whose void commits an operator has discarded.
    discarded_seals: Seals,
    random: Xoshiro256PlusPlus,
}

#[derive(Debug)]
struct ActiveFile {
    name: FileName,
    file: Arc<dyn File>,
    offset: u64,
    length: u64,
}

impl CommitLog {
    /// Opens the log in `directory` and passes each intact entry to `recover_entry`, in the order
    /// of writing. A file ends after the write that reaches `file_size` bytes.
    pub fn open(
        file_system: Arc<dyn FileSystem>,
        directory: PathBuf,
        file_size: u64,
        seed: u64,
        mut recover_entry: impl FnMut(&LogEntry),
    ) -> SqlResult<Self> {
        file_system.create_directory(&directory)?;
        file_system.sync_directory(&directory)?;
        let names = file_system.list_directory(&directory)?;
        let names: Vec<_> = names.iter().filter_map(|name| FileName::parse(name)).collect();
        let writer = Writer {
            active: None,
            spare_files: Vec::new(),
            first_reusable_number: 0,
            discarded_seals: Seals::default(),
            next_number: names.last().map_or(0, |name| name.number + 1),
            random: Xoshiro256PlusPlus::seed_from_u64(seed),
        };
        let log = Self {
            file_system,
            directory,
            file_size,
            index: Mutex::default(),
            writer: writer.into(),
            dropped_files: crossbeam_channel::unbounded(),
        };
        for name in names {
            log.recover_file(name, &mut recover_entry)?;
        }
        Ok(log)
    }

    fn recover_file(&self, name: FileName, recover: &mut impl FnMut(&LogEntry)) -> SqlResult<()> {
        // After a process crash the page cache may hold frames that are not on the disk yet.
        let file = self.file_system.open_file(&self.get_path(name))?;
        file.sync_data()?;
        let bytes = read_intact_blocks(&*file, 0..file.get_length()?)?;
        let mut index = self.index.lock();
        index.add_file(name);
        let mut offset = 0;
        loop {
            if let Some(frame) = Frame::parse(&bytes[offset..], name.marker)
                && let Some(entry) = frame.decode_entry()?
            {
                let end = offset + frame.get_size();
                if let LogEntry::Batch(batch) = &entry {
                    index.add_batch(name, offset as u64..end as u64, batch);
                }
                recover(&entry);
                offset = end;
            } else if let Some(next_offset) = find_next_marker(&bytes, offset, name.marker) {
                tracing::warn!(file = %name, offset, "skipping a damaged frame of the commit log");
                offset = next_offset;
            } else {
                return Ok(());
            }
        }
    }

    /// Writes `entries` with one fsync. After an error none of them counts as written.
    pub fn append_entries(&self, entries: &[LogEntry]) -> io::Result<()> {
        let mut writer = self.writer.lock();
        // An error drops `active`: after a failed fsync the file's unwritten pages may look clean.
        let mut active = match writer.active.take() {
            Some(active) => active,
            None => self.start_file(&mut writer)?,
        };
        let mut frames = FrameWriter::new(&*active.file, active.offset);
        let mut batches = Vec::new();
        let result = entries.iter().try_for_each(|entry| {
            let start = frames.get_end();
            frames.append_frame(active.name.marker, entry)?;
            if let LogEntry::Batch(batch) = entry {
                batches.push((start..frames.get_end(), batch));
            }
            Ok(())
        });
        let (mut result, end) = (result.and_then(|()| frames.flush_buffer()), frames.get_end());
        if end > active.length {
            let step_size = self.file_size.div_ceil(GROWTH_STEP_COUNT);
            active.length = end.next_multiple_of(step_size).min(self.file_size).max(end);
            result = result.and_then(|()| write_zeros(&*active.file, end..active.length));
        }
        if let Err(error) = result.and_then(|()| active.file.sync_data()) {
            // The next attempt reuses an empty file, so that failures do not accumulate files.
            if active.offset == 0 {
                self.index.lock().remove_file(active.name);
                writer.spare_files.push(active.name);
            }
            return Err(error);
        }
        active.offset = end;
        let mut index = self.index.lock();
        for (offsets, batch) in batches {
            index.add_batch(active.name, offsets, batch);
        }
        writer.active = Some(active).filter(|active| active.offset < self.file_size);
        Ok(())
    }

    fn start_file(&self, writer: &mut Writer) -> io::Result<ActiveFile> {
        let name = FileName { number: writer.next_number, marker: writer.random.random() };
        writer.next_number += 1;
        let path = self.get_path(name);
        let file = match writer.spare_files.pop() {
            Some(spare) => {
                self.file_system.rename_file(&self.get_path(spare), &path)?;
                self.file_system.open_file(&path)?
            }
            None => self.file_system.create_file(&path)?,
        };
        self.index.lock().add_file(name);
        self.file_system.sync_directory(&self.directory)?;
        Ok(ActiveFile { name, length: file.get_length()?, file, offset: 0 })
    }

    /// Drops the full files that hold only commits in `checkpoint.released` (I8). It first writes
    /// `checkpoint`, which replaces the checkpoints and the client records in those files.
    pub fn truncate_files(&self, checkpoint: Arc<Checkpoint>) -> io::Result<()> {
        self.truncate_files_and_copies(checkpoint, |_| false)
    }

    /// Does the same, and counts the origins that satisfy `is_copy` as released.
    pub fn truncate_files_and_copies(
        &self,
        checkpoint: Arc<Checkpoint>,
        is_copy: impl Fn(OriginId) -> bool,
    ) -> io::Result<()> {
        let mut released = checkpoint.get_released().clone();
        for origin in self.index.lock().list_origins().filter(|&origin| is_copy(origin)) {
            released.advance_origin(origin, u64::MAX);
        }
        let has_copies = |active: &mut ActiveFile| {
            self.index.lock().list_file_origins(active.name).any(&is_copy)
        };
        self.writer.lock().active.take_if(has_copies);
        let mut names = self.list_droppable_files(&released);
        if let Err(error) = self.copy_void_batches(&checkpoint, &mut names) {
            tracing::warn!(%error, "cannot copy the void commits of a retired log file");
        }
        if names.is_empty() {
            return Ok(());
        }
        self.append_entries(&[LogEntry::Checkpoint(checkpoint)])?;
        for name in names {
            self.index.lock().remove_file(name);
            let path = self.get_path(name);
            let length = self.file_system.open_file(&path)?.get_length()?;
            let Writer { spare_files, first_reusable_number, .. } = &mut *self.writer.lock();
            let is_reusable = name.number >= *first_reusable_number
                && (self.file_size..MAX_REUSED_SIZE_FACTOR * self.file_size).contains(&length);
            if is_reusable && spare_files.len() < MAX_SPARE_FILE_COUNT {
                spare_files.push(name);
            } else {
                _ = self.dropped_files.0.send(name);
            }
        }
        Ok(())
    }

    /// Appends the batches of each retired file whose unreleased commits are all void, and adds that
    /// file to `droppable_names`. A void commit is never released, and this may be its only copy.
    fn copy_void_batches(
        &self,
        checkpoint: &Checkpoint,
        droppable_names: &mut Vec<FileName>,
    ) -> SqlResult<()> {
        let (seals, mut released_or_void) =
            (checkpoint.build_seals(), checkpoint.get_released().clone());
        for (origin, end) in seals.iter() {
            if released_or_void.get_sequence(origin) >= end {
                released_or_void.advance_origin(origin, u64::MAX);
            }
        }
        let first_number = self.writer.lock().first_reusable_number;
        let mut names = self.list_droppable_files(&released_or_void);
        names.retain(|name| name.number < first_number && !droppable_names.contains(name));
        let discarded = self.writer.lock().discarded_seals.clone();
        for name in names {
            for (origin, end) in seals.iter().filter(|seal| !discarded.iter().contains(seal)) {
                let extents = self.index.lock().find_extents(origin, end, u64::MAX);
                for (_, extent) in extents.iter().filter(|(file, _)| *file == name) {
                    let batches = self.read_extent(name, extent, origin, end)?;
                    self.append_entries(&Vec::from_iter(batches.into_iter().map(LogEntry::Batch)))?;
                }
            }
            droppable_names.push(name);
        }
        Ok(())
    }

    /// Makes truncation remove all existing files once their commits are released. The active file
    /// and the unwritten part of a reused one would otherwise keep old values for any length of time.
    pub fn retire_files(&self) {
        let writer = &mut *self.writer.lock();
        (writer.active, writer.first_reusable_number) = (None, writer.next_number);
        writer.spare_files.drain(..).for_each(|name| _ = self.dropped_files.0.send(name));
    }

    /// Makes truncation remove the commits that `seals` make void, and returns whether the log has any.
    pub fn discard_void_batches(&self, seals: &Seals) -> bool {
        self.writer.lock().discarded_seals = seals.clone();
        let has_batches =
            |(origin, end)| !self.index.lock().find_extents(origin, end, u64::MAX).is_empty();
        let has_void_batches = seals.iter().any(has_batches);
        if has_void_batches {
            self.retire_files();
        }
        has_void_batches
    }

    /// Removes the files that are kept for reuse.
    pub fn drop_spare_files(&self) {
        let names = std::mem::take(&mut self.writer.lock().spare_files);
        names.into_iter().for_each(|name| _ = self.dropped_files.0.send(name));
    }

    /// Returns whether a file from before the last [`Self::retire_files`] still exists.
    pub fn has_retired_files(&self) -> io::Result<bool> {
        let first_number = self.writer.lock().first_reusable_number;
        let names = self.file_system.list_directory(&self.directory)?;
        Ok(names
            .iter()
            .filter_map(|name| FileName::parse(name))
            .any(|name| name.number < first_number))
    }

    /// Removes some of the dropped files. It takes no lock that the writer needs.
    pub fn remove_dropped_files(&self) -> io::Result<()> {
        let (_, names) = &self.dropped_files;
        let mut names = names.try_iter().take(names.len().div_ceil(REMOVAL_DIVISOR));
        names.try_for_each(|name| self.file_system.remove_file(&self.get_path(name)))
    }

    fn list_droppable_files(&self, released: &VersionVector) -> Vec<FileName> {
        let active_name = self.writer.lock().active.as_ref().map(|active| active.name);
        let mut names = self.index.lock().list_released_files(released);
        names.retain(|&name| Some(name) != active_name);
        names
    }

    /// Returns consecutive batches of `origin`, the first of which holds sequence `after + 1`. They
    /// end at a gap, at `up_to`, or once their weight reaches `weight_limit`.
    pub fn read_batches(
        &self,
        origin: OriginId,
        after: u64,
        up_to: u64,
        weight_limit: u64,
    ) -> SqlResult<Vec<Arc<Batch>>> {
        let extents = self.index.lock().find_extents(origin, after, up_to);
        let (mut batches, mut end, mut weight) = (Vec::new(), after, 0);
        // A mirror may have received batches out of order, or twice.
        let mut unordered = BTreeMap::new();
        for (name, extent) in extents {
            if extent.from > end || end >= up_to || weight >= weight_limit {
                break;
            }
            let read = self.read_extent(name, &extent, origin, end)?;
            unordered.extend(read.into_iter().map(|batch| (batch.from, batch)));
            while let Some(entry) = unordered.first_entry().filter(|entry| *entry.key() <= end) {
                let batch = entry.remove();
                if batch.get_end() > end && end < up_to {
                    (end, weight) = (batch.get_end(), weight + batch.get_weight());
                    batches.push(batch);
                }
            }
        }
        Ok(batches)
    }

    fn read_extent(
        &self,
        name: FileName,
        extent: &Extent,
        origin: OriginId,
        after: u64,
    ) -> SqlResult<Vec<Arc<Batch>>> {
        let path = self.get_path(name);
        let bytes =
            read_intact_blocks(&*self.file_system.open_file(&path)?, extent.offsets.clone())?;
        let (bytes, mut batches, mut offset) = (Bytes::from(bytes), Vec::new(), 0);
        loop {
            let frame = Frame::parse(&bytes[offset..], name.marker);
            let next_offset = match &frame {
                Some(frame) if !frame.has_commits_after(origin, after) => {
                    Some(offset + frame.get_size())
                }
                Some(frame)
                    if let Some(LogEntry::Batch(batch)) =
                        share_input(&bytes, || frame.decode_entry())? =>
                {
                    batches.push(batch);
                    Some(offset + frame.get_size())
                }
                _ => find_next_marker(&bytes, offset, name.marker),
            };
            match next_offset {
                Some(next_offset) if next_offset == bytes.len() => return Ok(batches),
                Some(next_offset) => offset = next_offset,
                None => {
                    let offset = extent.offsets.start + offset as u64;
                    tracing::error!(file = %name, offset, "skipping a damaged frame of the commit log");
                    return Ok(batches);
                }
            }
        }
    }

    fn get_path(&self, name: FileName) -> PathBuf {
        self.directory.join(name.to_string())
    }
}

/// Returns the bytes of `file` in `range`, with zeros in place of the blocks that the device cannot
/// read. Their frames then count as damaged, and the mirrors supply those commits.
fn read_intact_blocks(file: &dyn File, range: Range<u64>) -> io::Result<Vec<u8>> {
    rumordb_filesystem::read_intact_blocks(file, range, 0, |error, offset| {
        tracing::error!(%error, offset, "skipping an unreadable block of the commit log");
    })
}

fn write_zeros(file: &dyn File, range: Range<u64>) -> io::Result<()> {
    range.clone().step_by(ZERO_WRITE_SIZE).try_for_each(|offset| {
        let length = ZERO_WRITE_SIZE.min((range.end - offset) as usize);
        file.write_all_at(&[0; ZERO_WRITE_SIZE][..length], offset)
    })
}
