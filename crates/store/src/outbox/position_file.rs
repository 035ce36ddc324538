//! A file that names one entry of the outbox by its boot and its sequence.

use std::path::Path;
use std::sync::Arc;

use rumordb_filesystem::{File, FileSystem};

use crate::message::{BootId, append_checksum, verify_checksum};

/// A store runs without the file, so a failed write is only logged.
pub(crate) struct PositionFile {
    name: &'static str,
    file: Option<Arc<dyn File>>,
}

impl PositionFile {
    /// Opens or creates the file `name`. A store with a full disk runs without it.
    pub fn open(file_system: &dyn FileSystem, name: &'static str) -> Self {
        let file = Self::open_existing(file_system, name).file;
        Self { name, file: file.or_else(|| file_system.create_file(Path::new(name)).ok()) }
    }

    /// Opens the file `name`, and creates none.
    pub fn open_existing(file_system: &dyn FileSystem, name: &'static str) -> Self {
        Self { name, file: file_system.open_file(Path::new(name)).ok() }
    }

    /// Returns the boot and the sequence of the entry, unless the file is empty or damaged.
    pub fn read_entry(&self) -> Option<(BootId, u64)> {
        let mut contents = [0; 20];
        self.file.as_ref()?.read_exact_at(&mut contents, 0).ok()?;
        let (boot_id, sequence) = verify_checksum(&contents)?.split_first_chunk()?;
        Some((BootId::from_le_bytes(*boot_id), u64::from_le_bytes(sequence.try_into().ok()?)))
    }

    /// Does what [`Self::write_entry`] does, and synchronizes the file.
    pub fn write_durable_entry(&self, entry: (BootId, u64)) {
        self.write_entry(entry);
        if let Some(Err(error)) = self.file.as_ref().map(|file| file.sync_data()) {
            tracing::warn!(%error, file = self.name, "cannot synchronize a position in the outbox");
        }
    }

    /// After a power loss, the file can name an earlier entry.
    pub fn write_entry(&self, (boot_id, sequence): (BootId, u64)) {
        let contents = append_checksum([boot_id.to_le_bytes(), sequence.to_le_bytes()].concat());
        if let Some(Err(error)) = self.file.as_ref().map(|file| file.write_all_at(&contents, 0)) {
            tracing::warn!(%error, file = self.name, sequence, "cannot record an entry of the outbox");
        }
    }
}
