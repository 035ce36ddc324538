//! The durable queue of a store's transactions: a directory of append-only files.
//!
//! The name of a file has its first sequence and its boot. Sequences ascend across boots, because the last
//! file is never removed. A file is never appended to after a restart or a failed write, so only its last
//! frames can be torn. Concurrent appends share one write and its fsyncs.

mod frame;
mod position_file;

use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use itertools::Itertools;
use parking_lot::{Mutex, RwLock};
use rumordb_filesystem::{File, FileSystem, read_intact_blocks};
use rumordb_replication::Replication;
use rumordb_types::{SqlError, SqlResult, SqlState};
use tokio::sync::oneshot;

use self::frame::{encode_header, parse_frames};
pub(crate) use self::position_file::PositionFile;
use crate::local_copy::APPLIED_ENTRY_FILE;
use crate::message::{Batch, BootId, UNKNOWN_CUT, append_checksum, encode_value, verify_checksum};

const DIRECTORY: &str = "outbox";
/// Holds the format version and the id of the store.
const IDENTITY_FILE: &str = "outbox/identity";
/// Holds the same with a checksum, which tells a damaged digit from another store.
const CHECKED_IDENTITY_FILE: &str = "outbox/identity.checked";
/// Holds a sequence, a cut of the cluster that has the entries up to it, and a checksum.
const RELEASED_CUT_FILE: &str = "outbox/released_cut";
/// Names the last acknowledged entry, so that a start detects a missing, zeroed or truncated last file.
const LAST_ENTRY_FILE: &str = "outbox/last_entry";
/// Names the last entry of the removed files.
const RELEASED_ENTRY_FILE: &str = "outbox/released_entry";
/// Stands for the boot of that entry if an earlier release has removed it, or if that file was lost.
const UNKNOWN_BOOT_ID: BootId = 0;
const FORMAT_VERSION: u32 = 1;
/// A file ends with the write that reaches this size.
const FILE_BYTES: u64 = 256 << 10;
/// A batch ends with the entry that reaches this size.
const BATCH_BYTES: usize = 1 << 20;
/// A lost entry counts as this large in a batch, because it becomes a rejection.
const LOST_ENTRY_BYTES: usize = 256;
/// Appends leave this part of the disk's reserve free, as a divisor. The local copy leaves all of it, so
/// it cannot take the space of the tills, and releasing entries always has room.
const RESERVE_DIVISOR: u64 = 2;
/// The reservations of the local copy are estimates, so appends leave this further part of them, as a divisor.
const RESERVATION_MARGIN_DIVISOR: u64 = 8;

/// Stands for the bytes that the device cannot read. Zeros would count as an unacknowledged write.
const UNREADABLE_BYTE: u8 = 0xff;

type PendingAppend = (Vec<u8>, oneshot::Sender<SqlResult<()>>);

/// The transactions that the cluster may still need from this store.
pub struct Outbox {
    file_system: Arc<dyn FileSystem>,
    /// The boot of each file, by its first sequence. A reader holds the lock, so that none is removed.
    files: RwLock<BTreeMap<u64, BootId>>,
    /// The last file with its length, unless a write to it has failed.
    active_file: Mutex<Option<(Arc<dyn File>, u64)>>,
    pending_appends: Mutex<Vec<PendingAppend>>,
    boot_id: BootId,
    /// The earlier boots that had entries when this one started, each with its last sequence.
    earlier_boots: Vec<(BootId, u64)>,
    last_sequence: AtomicU64,
    last_entry_file: PositionFile,
    released_entry_file: PositionFile,
    released_sequence: AtomicU64,
    /// The last entry that the local copy could not decode.
    damaged_sequence: AtomicU64,
    has_lost_last_entries: bool,
    /// A cut that holds the removed entries, or [`UNKNOWN_CUT`]. It is `None` before the first removal.
    released_cut: Mutex<Option<String>>,
    /// The one-node cluster of the local copy, which shares the disk.
    local_cluster: OnceLock<Arc<Replication>>,
}

impl Outbox {
    /// Opens or creates the outbox of `store_id`. No other process may use `file_system`.
    pub fn open(file_system: Arc<dyn FileSystem>, store_id: i32) -> SqlResult<Self> {
        file_system.create_directory(Path::new(DIRECTORY))?;
        check_identity(&*file_system, store_id)?;
        let names = file_system.list_directory(Path::new(DIRECTORY))?;
        let mut files = BTreeMap::new();
        let mut stored_files = names.iter().filter_map(|name| parse_file_name(name)).collect_vec();
        let released_entry_file = PositionFile::open(&*file_system, RELEASED_ENTRY_FILE);
        let removed_sequence = released_entry_file.read_entry().map_or(0, |(_, sequence)| sequence);
        // A power loss can undo the removal of only some files, whose successors would then count as lost.
        if stored_files.iter().any(|&(first_sequence, _)| first_sequence == removed_sequence + 1) {
            stored_files.retain(|&(first_sequence, _)| first_sequence > removed_sequence);
        }
        let (mut last_sequence, mut empty_files) = (removed_sequence, BTreeMap::new());
        for (first_sequence, boot_id) in stored_files {
            // The previous process may have ended between a write and its fsync.
            file_system.open_file(&build_path(first_sequence, boot_id))?.sync_data()?;
            let entries = read_entries(&*file_system, first_sequence, boot_id)?;
            last_sequence =
                entries.last().map_or(last_sequence.max(first_sequence - 1), |entry| entry.0);
            if entries.is_empty() { &mut empty_files } else { &mut files }
                .insert(first_sequence, boot_id);
        }
        // The local copy applies only acknowledged entries, so a last file without them has lost them.
        let last_files =
            files.last_key_value().into_iter().chain(empty_files.range(last_sequence + 1..));
        let applied_entry = PositionFile::open_existing(&*file_system, APPLIED_ENTRY_FILE)
            .read_entry()
            .filter(|&(boot_id, _)| last_files.into_iter().any(|(_, &id)| id == boot_id));
        let last_entry_file = PositionFile::open(&*file_system, LAST_ENTRY_FILE);
        let lost_entry = (applied_entry.into_iter().chain(last_entry_file.read_entry()))
            .filter(|&(_, sequence)| sequence > last_sequence)
            .max_by_key(|&(_, sequence)| sequence);
        // An empty file replaces a missing one, so that later starts know the boot of its entries.
        if let Some((boot_id, sequence)) = lost_entry
            && files.values().next_back() != Some(&boot_id)
            && empty_files.range(last_sequence + 1..=sequence).all(|(_, &id)| id != boot_id)
        {
            files.insert(last_sequence + 1, boot_id);
            let path = build_path(last_sequence + 1, boot_id);
            if let Err(error) = file_system.create_file(&path) {
                tracing::warn!(%error, ?path, "cannot replace the missing last file of the outbox");
            }
        }
        last_sequence = lost_entry.map_or(last_sequence, |(_, sequence)| sequence);
        // A later file starts after the entries that such a file has lost. They are listed as damaged.
        for (&first_sequence, &boot_id) in empty_files.range(..=last_sequence) {
            files.entry(first_sequence).or_insert(boot_id);
        }
        let ends = files.keys().skip(1).map(|next| next - 1).chain([last_sequence]);
        let boots = files.values().copied().zip(ends);
        let released_sequence = files.keys().next().map_or(last_sequence, |first| first - 1);
        if released_sequence != removed_sequence {
            released_entry_file.write_durable_entry((UNKNOWN_BOOT_ID, released_sequence));
        }
        let outbox = Self {
            released_cut: read_released_cut(&*file_system, released_sequence).into(),
            earlier_boots: boots
                .coalesce(|a, b| if a.0 == b.0 { Ok(b) } else { Err((a, b)) })
                .collect(),
            released_sequence: released_sequence.into(),
            last_sequence: last_sequence.into(),
            last_entry_file,
            released_entry_file,
            damaged_sequence: 0.into(),
            has_lost_last_entries: lost_entry.is_some(),
            file_system,
            files: files.into(),
            active_file: Mutex::default(),
            pending_appends: Mutex::default(),
            boot_id: rand::random(),
            local_cluster: OnceLock::new(),
        };
        // A store with a full disk must still forward its entries.
        let Ok(file) = outbox.create_file() else { return Ok(outbox) };
        *outbox.active_file.lock() = Some((file, 0));
        for (first_sequence, boot_id) in names.iter().filter_map(|name| parse_file_name(name)) {
            if outbox.files.read().get(&first_sequence) != Some(&boot_id) {
                outbox.file_system.remove_file(&build_path(first_sequence, boot_id))?;
            }
        }
        Ok(outbox)
    }

    /// Makes appends leave the space that `replication` has reserved. Without that space its replica cannot
    /// apply a commit that is already in its log, and all later commits wait for that one.
    pub(crate) fn share_disk_with(&self, replication: Arc<Replication>) {
        self.local_cluster.get_or_init(|| replication);
    }

    /// Returns the sequence of the last acknowledged append.
    pub(crate) fn get_last_sequence(&self) -> u64 {
        self.last_sequence.load(Ordering::Acquire)
    }

    /// Returns the sequence up to which the entries are removed.
    pub(crate) fn get_released_sequence(&self) -> u64 {
        self.released_sequence.load(Ordering::Acquire)
    }

    /// Returns whether the last file lacked acknowledged entries at the start, as it does after damage or a restore.
    pub(crate) fn has_lost_last_entries(&self) -> bool {
        self.has_lost_last_entries
    }

    /// Returns the boot of the entry with `sequence`, if a file has that.
    pub(crate) fn find_boot_id(&self, sequence: u64) -> Option<BootId> {
        let boot_id = self.files.read().range(..=sequence).next_back().map(|(_, &id)| id);
        boot_id.filter(|_| sequence <= self.get_last_sequence())
    }

    /// Does the same, also for the last entry of the removed files.
    pub(crate) fn find_released_boot_id(&self, sequence: u64) -> Option<BootId> {
        self.find_boot_id(sequence).or_else(|| {
            let (boot_id, removed_sequence) = self.released_entry_file.read_entry()?;
            (removed_sequence == sequence && boot_id != UNKNOWN_BOOT_ID).then_some(boot_id)
        })
    }

    /// Records that decoding the entry with `sequence` fails with `error`.
    pub(crate) fn record_damage(&self, sequence: u64, error: &SqlError) {
        if self.damaged_sequence.fetch_max(sequence, Ordering::AcqRel) < sequence {
            tracing::error!(sequence, %error, "the local copy skips a damaged entry of the outbox");
        }
    }

    /// Returns the sequence of a damaged entry that is not removed.
    pub(crate) fn get_damaged_sequence(&self) -> Option<u64> {
        let sequence = self.damaged_sequence.load(Ordering::Acquire);
        (sequence > self.get_released_sequence()).then_some(sequence)
    }

    /// Returns a cut of the cluster that holds the removed entries.
    pub(crate) fn get_released_cut(&self) -> Option<String> {
        self.released_cut.lock().clone()
    }

    /// Returns the boots that had entries when this one started, in their order, each with its last sequence.
    pub(crate) fn get_earlier_boots(&self) -> &[(BootId, u64)] {
        &self.earlier_boots
    }

    /// Returns the boots that can have entries.
    pub(crate) fn list_boot_ids(&self) -> Vec<BootId> {
        self.iter_boots().map(|(boot_id, _)| boot_id).collect()
    }

    /// Returns the end of the prefix of the outbox that a cut with the last `sequences` of the boots holds.
    pub(crate) fn find_covered_sequence(&self, sequences: &BTreeMap<BootId, u64>) -> u64 {
        let mut covered = self.get_released_sequence();
        for (boot_id, end) in self.iter_boots() {
            // After the restore of an old disk, the cluster has later entries of a boot than the outbox.
            covered = covered.max(sequences.get(&boot_id).map_or(0, |&last| last.min(end)));
            if covered < end {
                break;
            }
        }
        covered
    }

    /// Appends `entry`, and returns once it is durable.
    pub(crate) async fn append_entry(self: &Arc<Self>, entry: Vec<u8>) -> SqlResult<()> {
        let ((sender, result), outbox) = (oneshot::channel(), self.clone());
        let is_first = {
            let mut appends = self.pending_appends.lock();
            appends.push((entry, sender));
            appends.len() == 1
        };
        // One task writes each group, so that waiting commits occupy no threads.
        if is_first {
            tokio::task::spawn_blocking(move || outbox.write_pending_appends());
        }
        result.await.map_err(|_| SqlError::internal("the write to the outbox has panicked"))?
    }

    /// Returns the entries of one boot that follow `start_sequence`. `applied` names a boot and a sequence
    /// up to which its entries are omitted.
    pub(crate) fn read_batch(
        &self,
        start_sequence: u64,
        applied: (BootId, u64),
    ) -> SqlResult<Batch> {
        let (boot_id, end_sequence) = (self.boot_id, start_sequence);
        let mut batch = Batch { boot_id, end_sequence, is_last: true, ..Batch::default() };
        let (last_sequence, files, mut byte_count) =
            (self.get_last_sequence(), self.files.read(), 0);
        let ends = files.keys().skip(1).map(|next| next - 1).chain([last_sequence]);
        for ((&first_sequence, &boot_id), end) in files.iter().zip(ends) {
            let omitted_end = if boot_id == applied.0 { applied.1 } else { 0 };
            let sequences =
                first_sequence.max(start_sequence.max(omitted_end) + 1)..=end.min(last_sequence);
            let mut entries = BTreeMap::from_iter(match sequences.is_empty() {
                true => Vec::new(),
                false => read_entries(&*self.file_system, first_sequence, boot_id)?,
            });
            for sequence in sequences.clone() {
                // A lost entry is empty, which the gateway lists as damaged.
                let entry = entries.remove(&sequence).unwrap_or_default();
                if !batch.entries.is_empty()
                    && (boot_id != batch.boot_id || byte_count >= BATCH_BYTES)
                {
                    return Ok(Batch { is_last: false, ..batch });
                }
                (batch.boot_id, batch.end_sequence) = (boot_id, sequence);
                byte_count += if entry.is_empty() { LOST_ENTRY_BYTES } else { entry.len() };
                batch.entries.push((sequence, entry));
            }
            batch.end_sequence = batch.end_sequence.max(*sequences.end());
        }
        Ok(batch)
    }

    /// Makes `cut` durable, which holds the entries up to `replicated_sequence`. Then removes those of them
    /// that are not after `max_sequence`.
    pub(crate) fn release_replicated_entries(
        &self,
        replicated_sequence: u64,
        cut: Option<String>,
        max_sequence: u64,
    ) -> SqlResult<()> {
        let sequence = replicated_sequence.min(max_sequence);
        let Some(cut) = cut.filter(|cut| self.released_cut.lock().as_ref() != Some(cut)) else {
            return self.release_entries(sequence);
        };
        let contents = append_checksum(encode_value(&(replicated_sequence, &cut)));
        let write_cut = || -> SqlResult<()> {
            Ok(self.file_system.replace_file(Path::new(RELEASED_CUT_FILE), &contents)?)
        };
        match write_cut() {
            // Only the removal frees space. After a crash in between, the file has too low a sequence.
            Err(error) if error.state == SqlState::DISK_FULL => {
                *self.released_cut.lock() = Some(UNKNOWN_CUT.into());
                self.release_entries(sequence)?;
                write_cut()?;
            }
            result => result?,
        }
        *self.released_cut.lock() = Some(cut);
        self.release_entries(sequence)
    }

    /// Removes the files that have no entry after `sequence`.
    fn release_entries(&self, sequence: u64) -> SqlResult<()> {
        self.released_sequence.fetch_max(sequence, Ordering::AcqRel);
        let mut active_file = self.active_file.lock();
        if self.files.read().last_key_value().is_some_and(|(&first, _)| first <= sequence) {
            // If the disk is full, the removal of the earlier files makes room for the next attempt.
            *active_file = self.create_file().ok().map(|file| (file, 0));
        }
        drop(active_file);
        let files = self.files.read();
        let mut first_files = files.range(..=sequence + 1).rev().map(|(&first, &id)| (first, id));
        let Some(((first_kept, _), (_, boot_id))) = first_files.next_tuple() else { return Ok(()) };
        drop(files);
        self.released_entry_file.write_durable_entry((boot_id, first_kept - 1));
        let released = self.files.write().extract_if(..first_kept, |_, _| true).collect_vec();
        for (first_sequence, boot_id) in released {
            match self.file_system.remove_file(&build_path(first_sequence, boot_id)) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                result => result?,
            }
        }
        Ok(())
    }

    fn iter_boots(&self) -> impl Iterator<Item = (BootId, u64)> {
        let released = self.get_released_sequence();
        let earlier = self.earlier_boots.iter().copied().filter(move |boot| boot.1 > released);
        earlier.chain([(self.boot_id, u64::MAX)])
    }

    fn write_pending_appends(&self) {
        let mut active_file = self.active_file.lock();
        let appends = std::mem::take(&mut *self.pending_appends.lock());
        let (entries, senders): (Vec<_>, Vec<_>) = appends.into_iter().unzip();
        if !entries.is_empty() {
            let result = self
                .check_space(&entries)
                .and_then(|()| self.write_entries(&mut active_file, entries));
            senders.into_iter().for_each(|sender| _ = sender.send(result.clone()));
        }
    }

    fn check_space(&self, entries: &[Vec<u8>]) -> SqlResult<()> {
        // A reservation ends after its write, so it is read before the free space.
        let reserved = self.local_cluster.get().map_or(0, |local| local.get_reserved_byte_count());
        let Some(space) = self.file_system.measure_space() else { return Ok(()) };
        let byte_count: usize = entries.iter().map(Vec::len).sum();
        let required = space.compute_reserve() / RESERVE_DIVISOR
            + 2 * byte_count as u64
            + reserved
            + reserved / RESERVATION_MARGIN_DIVISOR;
        if space.free_byte_count >= required {
            return Ok(());
        }
        let message = format!(
            "the disk of this store is full: {} bytes are free, and the commit needs {required}",
            space.free_byte_count
        );
        Err(SqlError::new(SqlState::DISK_FULL, message).with_hint(
            "Earlier transactions are kept, and free their space once they are forwarded.",
        ))
    }

    fn write_entries(
        &self,
        active_file: &mut Option<(Arc<dyn File>, u64)>,
        entries: Vec<Vec<u8>>,
    ) -> SqlResult<()> {
        let (file, length) = match active_file.take().filter(|(_, length)| *length < FILE_BYTES) {
            Some(active) => active,
            None => (self.create_file()?, 0),
        };
        let (mut sequence, mut frames) = (self.get_last_sequence(), Vec::new());
        for entry in entries {
            sequence += 1;
            frames.extend(encode_header(self.boot_id, sequence, &entry));
            frames.extend(entry);
        }
        if let Err(error) = file.write_all_at(&frames, length).and_then(|()| file.sync_data()) {
            let message = format!("cannot write to the outbox: {error}");
            return Err(match file.set_length(length).and_then(|()| file.sync_data()) {
                Ok(()) => SqlError { message, ..error.into() },
                // The next process finds the frames, unless this one starts another file.
                Err(_) => SqlError::new(SqlState::STATEMENT_COMPLETION_UNKNOWN, message),
            });
        }
        *active_file = Some((file, length + frames.len() as u64));
        self.last_entry_file.write_durable_entry((self.boot_id, sequence));
        self.last_sequence.store(sequence, Ordering::Release);
        Ok(())
    }

    /// Starts the file of the next sequence. The caller holds the lock of `active_file`.
    fn create_file(&self) -> SqlResult<Arc<dyn File>> {
        let first_sequence = self.get_last_sequence() + 1;
        let file = self.file_system.create_file(&build_path(first_sequence, self.boot_id))?;
        self.file_system.sync_directory(Path::new(DIRECTORY))?;
        self.files.write().insert(first_sequence, self.boot_id);
        Ok(file)
    }
}

/// Returns the entries of the file of `boot_id` that starts at `first_sequence`, each with its sequence.
fn read_entries(
    file_system: &dyn FileSystem,
    first_sequence: u64,
    boot_id: BootId,
) -> SqlResult<Vec<(u64, Bytes)>> {
    let path = build_path(first_sequence, boot_id);
    let file = match file_system.open_file(&path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Vec::new()),
        result => result?,
    };
    let report_error = |error, offset| {
        tracing::error!(%error, ?path, offset, "skipping an unreadable block of the outbox");
    };
    let contents =
        read_intact_blocks(&*file, 0..file.get_length()?, UNREADABLE_BYTE, report_error)?;
    Ok(parse_frames(contents.into(), boot_id, first_sequence))
}

/// Returns the stored cut if it is intact and holds the entries up to `released_sequence`.
fn read_released_cut(file_system: &dyn FileSystem, released_sequence: u64) -> Option<String> {
    let contents = file_system.read_file(Path::new(RELEASED_CUT_FILE)).unwrap_or_default();
    match verify_checksum(&contents).map(postcard::from_bytes::<(u64, String)>) {
        Some(Ok((sequence, cut))) if sequence >= released_sequence => Some(cut),
        _ => (released_sequence > 0).then(|| UNKNOWN_CUT.into()),
    }
}

/// Fails if the outbox has another format or belongs to another store. Replaces a damaged record of those.
fn check_identity(file_system: &dyn FileSystem, store_id: i32) -> SqlResult<()> {
    use io::ErrorKind::{InvalidData, NotFound};
    let expected = format!("format {FORMAT_VERSION} of store {store_id}");
    let stored = match file_system.read_file(Path::new(IDENTITY_FILE)) {
        Err(error) if matches!(error.kind(), NotFound | InvalidData) => String::new(),
        result => result?.escape_ascii().to_string(),
    };
    let checked = append_checksum(expected.clone().into_bytes());
    let is_confirmed =
        file_system.read_file(Path::new(CHECKED_IDENTITY_FILE)).is_ok_and(|bytes| bytes == checked);
    let fields = stored.strip_prefix("format ").and_then(|rest| rest.split_once(" of store "));
    match fields.map(|(version, id)| (version.parse::<u32>(), id.parse::<i32>())) {
        _ if stored == expected => {}
        Some((Ok(_), Ok(_))) if !is_confirmed => {
            let message =
                format!("{IDENTITY_FILE} says \"{stored}\", but \"{expected}\" is expected");
            return Err(SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message));
        }
        _ => file_system.replace_file(Path::new(IDENTITY_FILE), expected.as_bytes())?,
    }
    // A store with a full disk must still start.
    if !is_confirmed
        && let Err(error) = file_system.replace_file(Path::new(CHECKED_IDENTITY_FILE), &checked)
    {
        tracing::warn!(%error, file = CHECKED_IDENTITY_FILE, "cannot copy the identity");
    }
    Ok(())
}

fn build_path(first_sequence: u64, boot_id: BootId) -> PathBuf {
    Path::new(DIRECTORY).join(format!("{first_sequence:020}_{boot_id:016x}"))
}

fn parse_file_name(name: &str) -> Option<(u64, BootId)> {
    let (sequence, boot_id) = name.split_once('_')?;
    let sequence = sequence.parse().ok().filter(|&sequence| sequence > 0)?;
    Some((sequence, u64::from_str_radix(boot_id, 16).ok()? as BootId))
}

#[cfg(test)]
mod tests {
    use rumordb_filesystem::MemoryFileSystem;

    use super::*;

    const NO_OMISSION: (BootId, u64) = (0, 0);

    fn append_entry(outbox: &Outbox, byte_count: usize) -> SqlResult<()> {
        let (sender, mut result) = oneshot::channel();
        outbox.pending_appends.lock().push((vec![1; byte_count], sender));
        outbox.write_pending_appends();
        result.try_recv().unwrap()
    }

    fn start_boot(file_system: &Arc<MemoryFileSystem>, entry_count: usize) -> Outbox {
        let outbox = Outbox::open(file_system.clone(), 17).unwrap();
        (0..entry_count).for_each(|_| append_entry(&outbox, 1).unwrap());
        outbox
    }

    fn list_sequences(batch: &Batch) -> Vec<u64> {
        batch.entries.iter().map(|entry| entry.0).collect()
    }

    fn list_lost_entries(sequences: std::ops::RangeInclusive<u64>) -> Vec<(u64, Bytes)> {
        sequences.map(|sequence| (sequence, Bytes::new())).collect()
    }

    #[test]
    fn batch_has_one_boot_and_omits_applied_entries() {
        let file_system = Arc::default();
        let first_id = start_boot(&file_system, 3).boot_id;
        start_boot(&file_system, 0);
        let outbox = start_boot(&file_system, 2);
        let batch = outbox.read_batch(0, (first_id, 1)).unwrap();
        assert_eq!((list_sequences(&batch), batch.boot_id), (vec![2, 3], first_id));
        assert_eq!((batch.end_sequence, batch.is_last), (3, false));
        // The cluster has later entries of the first boot than this disk, whose last boot reuses sequences.
        let batch = outbox.read_batch(0, (first_id, 9)).unwrap();
        assert_eq!((list_sequences(&batch), batch.boot_id), (vec![4, 5], outbox.boot_id));
        assert_eq!((batch.end_sequence, batch.is_last), (5, true));
        assert_eq!(outbox.find_covered_sequence(&[(first_id, 9)].into()), 3);
        assert_eq!(outbox.find_covered_sequence(&[(first_id, 9), (outbox.boot_id, 4)].into()), 4);
        assert_eq!(outbox.find_covered_sequence(&[(first_id, 2), (outbox.boot_id, 4)].into()), 2);
    }

    #[test]
    fn released_files_are_removed_and_sequences_continue() {
        let file_system = Arc::default();
        let outbox = start_boot(&file_system, 0);
        (0..3).for_each(|_| append_entry(&outbox, FILE_BYTES as usize).unwrap());
        outbox.release_entries(2).unwrap();
        let outbox = start_boot(&file_system, 1);
        assert_eq!(list_sequences(&outbox.read_batch(0, NO_OMISSION).unwrap()), [3]);
        outbox.release_entries(4).unwrap();
        let outbox = start_boot(&file_system, 1);
        assert_eq!(list_sequences(&outbox.read_batch(0, NO_OMISSION).unwrap()), [5]);
        assert_eq!(file_system.list_directory(Path::new(DIRECTORY)).unwrap().len(), 5);
    }

    #[test]
    fn power_loss_at_any_write_keeps_each_acknowledged_entry() {
        for change_count in 0..40 {
            let file_system = Arc::<MemoryFileSystem>::default();
            let outbox = start_boot(&file_system, 0);
            file_system.schedule_power_loss(Some(change_count));
            let (mut acknowledged, mut released) = (0, 0);
            while append_entry(&outbox, 100_000).is_ok() {
                acknowledged += 1;
                if acknowledged % 4 == 0 {
                    released = acknowledged - 1;
                    let _ = outbox.release_entries(released);
                }
            }
            let outbox = start_boot(&Arc::new(file_system.copy_durable_state()), 0);
            let batch = outbox.read_batch(released, NO_OMISSION).unwrap();
            assert_eq!(list_sequences(&batch), Vec::from_iter(released + 1..=acknowledged));
            assert!(batch.entries.iter().all(|(_, entry)| entry.len() == 100_000));
        }
    }

    #[test]
    fn crash_on_a_full_disk_leaves_no_cut_that_lacks_a_removed_entry() {
        let file_system = Arc::default();
        let outbox = start_boot(&file_system, 0);
        (0..3).for_each(|_| append_entry(&outbox, FILE_BYTES as usize).unwrap());
        assert_eq!(
            start_boot(&Arc::new(file_system.copy_durable_state()), 0).get_released_cut(),
            None
        );
        outbox.release_replicated_entries(1, Some("first".into()), 1).unwrap();
        file_system.set_full(true);
        assert_eq!(start_boot(&file_system, 0).get_released_cut().unwrap(), "first");
        outbox.release_replicated_entries(2, Some("second".into()), 2).unwrap_err();
        assert_eq!(outbox.get_released_cut().unwrap(), UNKNOWN_CUT);
        let outbox = start_boot(&file_system, 0);
        assert_eq!(outbox.get_released_sequence(), 2);
        assert_eq!(outbox.get_released_cut().unwrap(), UNKNOWN_CUT);
    }

    #[test]
    fn refused_append_leaves_no_entry() {
        let file_system = Arc::default();
        let outbox = start_boot(&file_system, 1);
        file_system.set_full(true);
        assert_eq!(append_entry(&outbox, 2).unwrap_err().state, SqlState::DISK_FULL);
        assert_eq!(start_boot(&file_system, 0).get_last_sequence(), 1);
        file_system.set_full(false);
        append_entry(&outbox, 3).unwrap();
        let batch = start_boot(&file_system, 0).read_batch(0, NO_OMISSION).unwrap();
        assert_eq!(batch.entries, [(1, vec![1].into()), (2, vec![1; 3].into())]);
    }

    #[test]
    fn zeroed_first_file_yields_a_damaged_entry() {
        let file_system = Arc::<MemoryFileSystem>::default();
        let first_id = start_boot(&file_system, 3).boot_id;
        start_boot(&file_system, 1);
        file_system.replace_file(&build_path(1, first_id), &[0; 75]).unwrap();
        file_system.replace_file(Path::new(IDENTITY_FILE), b"forlat 1 of store 17").unwrap();
        let batch = start_boot(&file_system, 0).read_batch(0, NO_OMISSION).unwrap();
        assert_eq!((batch.boot_id, batch.entries), (first_id, list_lost_entries(1..=3)));
    }

    #[test]
    fn missing_last_file_yields_a_damaged_entry_at_each_later_start() {
        let file_system = Arc::<MemoryFileSystem>::default();
        let first_id = start_boot(&file_system, 2).boot_id;
        let second_id = start_boot(&file_system, 3).boot_id;
        file_system.remove_file(&build_path(3, second_id)).unwrap();
        for _ in 0..2 {
            let batch = start_boot(&file_system, 1).read_batch(0, (first_id, 2)).unwrap();
            assert_eq!((batch.boot_id, batch.entries), (second_id, list_lost_entries(3..=5)));
        }
    }

    #[test]
    fn entries_that_are_lost_with_the_power_are_damaged_entries() {
        let file_system = Arc::<MemoryFileSystem>::default();
        let boot_id = start_boot(&file_system, 3).boot_id;
        let file_system = Arc::new(file_system.copy_durable_state());
        file_system.replace_file(&build_path(1, boot_id), &[]).unwrap();
        let batch = start_boot(&file_system, 0).read_batch(0, NO_OMISSION).unwrap();
        assert_eq!((batch.boot_id, batch.entries), (boot_id, list_lost_entries(1..=3)));
    }

    #[test]
    fn removed_entries_do_not_count_as_lost() {
        let file_system = Arc::<MemoryFileSystem>::default();
        let first_id = start_boot(&file_system, 2).boot_id;
        let first_file = file_system.read_file(&build_path(1, first_id)).unwrap();
        let second_id = start_boot(&file_system, 2).boot_id;
        let outbox = start_boot(&file_system, 2);
        outbox.release_entries(4).unwrap();
        let restored = Arc::new(file_system.copy_durable_state());
        restored.replace_file(&build_path(1, first_id), &first_file).unwrap();
        let _ = restored.remove_file(&build_path(3, second_id));
        file_system.remove_file(&build_path(5, outbox.boot_id)).unwrap();
        for file_system in [restored, file_system] {
            let outbox = start_boot(&file_system, 0);
            assert_eq!(list_sequences(&outbox.read_batch(0, NO_OMISSION).unwrap()), [5, 6]);
            assert_eq!(outbox.find_released_boot_id(4), Some(second_id));
        }
    }

    #[test]
    fn outbox_of_another_store_is_refused() {
        let file_system = Arc::default();
        start_boot(&file_system, 1);
        let error = Outbox::open(file_system, 18).err().unwrap();
        assert_eq!(error.state, SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE);
    }
}
