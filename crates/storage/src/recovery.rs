//! Opens the stored replicas: loads the manifest, and replays the logs that follow it.

mod salvage;

use std::collections::BTreeSet;
use std::io::Write;
use std::sync::Arc;

use parking_lot::Mutex;
use rumordb_filesystem::FileSystem;
use rumordb_types::error::build_corruption_error;
use rumordb_types::{Clock, Partition, PartitionId, SqlError, SqlResult, SqlState, SystemClock};

pub(crate) use self::salvage::SalvagedReplica;
use crate::damage::Verification;
use crate::files::{FileId, FileStore};
use crate::log::{repair_logs, replay_log, verify_log};
use crate::manifest::Manifest;
use crate::segment_delta::SegmentDelta;
use crate::state::{PublishedState, State};
use crate::storage::{Storage, StorageOptions, Writer};

impl Storage {
    /// Opens the replicas in the directory `storage` of `file_system`, and creates those of
    /// `partitions` that it lacks.
    ///
    /// If that directory is damaged and other nodes store the same partitions, its files move to
    /// the directory `damaged`, and the replicas start empty. Without such nodes, a manifest is
    /// repaired from its parity, and a log from its copy.
    pub fn open(
        file_system: Arc<dyn FileSystem>,
        clock: Arc<dyn Clock>,
        partitions: &[Partition],
        options: StorageOptions,
    ) -> SqlResult<Arc<Self>> {
        let open = || {
            Self::open_directory(file_system.clone(), clock.clone(), partitions, options.clone())
        };
        match open() {
            Err(error) if error.state == SqlState::DATA_CORRUPTED && has_peers(partitions) => {
                let directory =
                    FileStore::new(file_system.clone(), &options).quarantine_directory()?;
                tracing::error!(%error, ?directory, "set aside the damaged replicas of this node");
                open()
            }
            Err(error)
                if error.state == SqlState::DATA_CORRUPTED
                    && Manifest::repair_file(&FileStore::new(file_system.clone(), &options))? =>
            {
                tracing::error!(%error, "repaired the manifest from its parity");
                open()
            }
            result => result,
        }
    }

    fn open_directory(
        file_system: Arc<dyn FileSystem>,
        clock: Arc<dyn Clock>,
        partitions: &[Partition],
        options: StorageOptions,
    ) -> SqlResult<Arc<Self>> {
        let files = FileStore::new(file_system, &options);
        files.create_directory()?;
        let manifest = Manifest::read_from(&files)?;
        if let Some(manifest) = &manifest {
            // The previous process may have ended before the manifest's name was durable.
            files.sync_directory()?;
            manifest.remove_obsolete_files(&files, u64::MAX)?;
        } else if !files.list_files()?.is_empty() {
            return Err(build_corruption_error("the storage directory", "it has no manifest"));
        }
        files.derived_files.load_directory();
        files.remove_orphaned_indexes();
        repair_logs(&files.list_files()?, &files);
        let (storage, damaged_logs) = Self::recover_state(files, manifest, clock, options)?;
        storage.writer.lock().log.writes_copies = !has_peers(partitions);
        let is_copied = !damaged_logs.is_empty()
            && (storage.files.quarantine_files(None, &damaged_logs))
                .inspect(|directory| tracing::error!(?directory, "copied the damaged logs"))
                .inspect_err(|error| tracing::error!(%error, "cannot copy the damaged logs"))
                .is_ok();
        let mut state = State::clone(&storage.state.load());
        let is_new = state.adopt_partitions(partitions)?;
        storage.state.store(Arc::new(state));
        storage.write_checkpoint(|_| is_new)?;
        // The next start would copy the same logs again.
        if is_copied && let Err(error) = storage.write_checkpoint(|_| true) {
            tracing::warn!(%error, "cannot write a checkpoint");
        }
        storage.finish_resolution();
        storage.open_salvaged_replicas();
        Ok(Arc::new(storage))
    }

    /// Loads `manifest` and applies the logs that follow it. Also returns the logs that are damaged, or have
    /// commits which follow a lost record.
    fn recover_state(
        files: FileStore,
        manifest: Option<Manifest>,
        clock: Arc<dyn Clock>,
        options: StorageOptions,
    ) -> SqlResult<(Self, BTreeSet<FileId>)> {
        let stored_files = files.list_files()?;
        let manifest_number = manifest.as_ref().map_or(0, |manifest| manifest.file_number);
        stored_files.iter().for_each(|file| files.reserve_number(file.get_number()));
        files.reserve_number(manifest_number);
        let mut state = State::default();
        if let Some(manifest) = manifest {
            state.replace_replicas(manifest.open_replicas(&files)?);
        }
        let mut writer =
            Writer { checkpoint_time: clock.get_unix_microseconds(), ..Writer::default() };
        let storage = Self {
            state: PublishedState::new(state),
            files,
            clock,
            options,
            maintenance: Mutex::default(),
            checkpoint_lock: Mutex::default(),
            writer: Mutex::default(),
            verification: Mutex::default(),
            salvaged_replicas: Mutex::default(),
            release_times: Mutex::default(),
            row_cache: Mutex::default(),
            lacks_checkpoint_space: Default::default(),
            erasure_progress: Default::default(),
            is_discard_awaited: Default::default(),
        };
        let (mut damaged_logs, mut follows_invalid_bytes) = (BTreeSet::new(), false);
        for log in select_later_logs(stored_files, manifest_number) {
            let mut has_gap = false;
            let replayed = replay_log(log, &storage.files, |deltas, segment_locations| {
                let (state, byte_count) = storage.compute_next_state(deltas, segment_locations)?;
                has_gap |= deltas.iter().any(|delta| lacks_commits(&state, delta));
                writer.log_byte_count += byte_count;
                storage.publish_state(&mut writer, state, deltas);
                Ok(())
            })?;
            writer.log_byte_count += replayed.length;
            if replayed.damage_offset.is_some() || (follows_invalid_bytes && has_gap) {
                damaged_logs.insert(log);
            }
            follows_invalid_bytes |= replayed.has_invalid_bytes;
        }
        *storage.writer.lock() = writer;
        *storage.verification.lock() = Verification::new(&storage.state.load());
        Ok((storage, damaged_logs))
    }
}

/// Returns whether other nodes store each of `partitions` too.
fn has_peers(partitions: &[Partition]) -> bool {
    partitions.iter().all(|partition| partition.replicas.len() > 1)
}

/// Returns whether `state` has the replica of `delta`, and that lacks some of its commits.
fn lacks_commits(state: &State, delta: &SegmentDelta) -> bool {
    state.replicas.get(&delta.partition).is_some_and(|replica| {
        delta.ranges.iter().any(|range| replica.vector.get_sequence(range.origin) < range.to)
    })
}

/// Returns the logs of `files` that follow the manifest with `manifest_number`.
fn select_later_logs(files: Vec<FileId>, manifest_number: u64) -> impl Iterator<Item = FileId> {
    let files = files.into_iter();
    files.filter(move |file| matches!(*file, FileId::Log(number) if number > manifest_number))
}

/// Writes the canonical bytes of a replica of a stopped node. Fails if a log is damaged, because only
/// a running node can fetch the omitted records again.
pub fn export_stored_replica(
    file_system: Arc<dyn FileSystem>,
    partition: PartitionId,
    output: &mut dyn Write,
) -> SqlResult<()> {
    let options = StorageOptions::default();
    let files = FileStore::new(file_system, &options);
    let manifest = Manifest::read_from(&files)?.ok_or_else(|| {
        SqlError::new(SqlState::IO_ERROR, "the directory is not the data directory of a node")
    })?;
    for log in select_later_logs(files.list_files()?, manifest.file_number) {
        verify_log(log, &files)?;
    }
    let (storage, _) =
        Storage::recover_state(files, Some(manifest), Arc::new(SystemClock), options)?;
    storage.export_replica(partition, output)
}
