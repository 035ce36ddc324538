//! The files that describe the local tables. Each of them may be missing or damaged.

use std::io;
use std::path::Path;
use std::sync::Arc;

use rumordb_filesystem::{File, FileSystem};
use rumordb_types::SqlResult;

use super::{CopyState, LocalCopy};
use crate::message::{BootId, append_checksum, encode_value, verify_checksum};
use crate::run_blocking;

pub(super) const STATE_FILE: &str = "local_copy.state";
/// A second copy of the definitions, without which a store takes no insert. It has the format of [`STATE_FILE`].
pub(super) const DEFINITIONS_FILE: &str = "local_copy.definitions";
const APPLIED_ENTRY_FILE: &str = "local_copy.applied";
const FORMAT_VERSION: u8 = 1;

/// Names the last entry of the outbox that the local tables may have, so that a start detects a restored outbox.
/// It is not synchronized, because an earlier value invalidates no intact copy.
pub(crate) struct AppliedEntryFile(Option<Arc<dyn File>>);

impl AppliedEntryFile {
    /// Opens or creates the file. A store with a full disk runs without it.
    pub fn open(file_system: &dyn FileSystem) -> Self {
        let path = Path::new(APPLIED_ENTRY_FILE);
        Self(file_system.open_file(path).or_else(|_| file_system.create_file(path)).ok())
    }

    /// Opens the file, and creates none.
    pub fn open_existing(file_system: &dyn FileSystem) -> Self {
        Self(file_system.open_file(Path::new(APPLIED_ENTRY_FILE)).ok())
    }

    /// Returns the boot and the sequence of the entry, unless the file is empty or damaged.
    pub fn read_entry(&self) -> Option<(BootId, u64)> {
        let mut contents = [0; 20];
        self.0.as_ref()?.read_exact_at(&mut contents, 0).ok()?;
        let (boot_id, sequence) = verify_checksum(&contents)?.split_first_chunk()?;
        Some((BootId::from_le_bytes(*boot_id), u64::from_le_bytes(sequence.try_into().ok()?)))
    }

    pub fn write_entry(&self, (boot_id, sequence): (BootId, u64)) {
        let contents = append_checksum([boot_id.to_le_bytes(), sequence.to_le_bytes()].concat());
        if let Some(Err(error)) = self.0.as_ref().map(|file| file.write_all_at(&contents, 0)) {
            tracing::warn!(%error, file = APPLIED_ENTRY_FILE, "cannot record the applied entry");
        }
    }
}

impl LocalCopy {
    /// Replaces the state file. The next process takes the first of `states` that matches the tables.
    pub(super) async fn write_states(&self, states: &[&CopyState]) -> SqlResult<()> {
        self.write_file(STATE_FILE, states).await
    }

    /// Makes [`DEFINITIONS_FILE`] hold the current definitions. The state file has them already.
    pub(super) async fn write_definitions(&self) {
        let state = CopyState { tables: self.current.tables.clone(), ..CopyState::default() };
        if let Err(error) = self.write_file(DEFINITIONS_FILE, &[&state]).await {
            tracing::warn!(%error, file = DEFINITIONS_FILE, "cannot copy the definitions");
        }
    }

    async fn write_file(&self, name: &'static str, states: &[&CopyState]) -> SqlResult<()> {
        let contents = append_checksum(encode_value(&(FORMAT_VERSION, states)));
        let file_system = self.file_system.clone();
        run_blocking(move || Ok(file_system.replace_file(Path::new(name), &contents)?)).await
    }
}

/// Returns the states in the file `name`, or none if it is missing or damaged.
pub(super) fn read_states(file_system: &dyn FileSystem, name: &str) -> SqlResult<Vec<CopyState>> {
    let contents = match file_system.read_file(Path::new(name)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Vec::new()),
        Err(error) if error.kind() == io::ErrorKind::InvalidData => Vec::new(),
        result => result?,
    };
    if let Some([FORMAT_VERSION, payload @ ..]) = verify_checksum(&contents)
        && let Ok(states) = postcard::from_bytes(payload)
    {
        return Ok(states);
    }
    tracing::warn!(file = name, "ignoring a file that is damaged or of another version");
    Ok(Vec::new())
}
