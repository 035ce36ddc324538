//! The files that describe the local tables. Each of them may be missing or damaged.

use std::io;
use std::path::Path;

use rumordb_filesystem::FileSystem;
use rumordb_types::SqlResult;

use super::{CopyState, LocalCopy};
use crate::message::{append_checksum, encode_value, verify_checksum};
use crate::run_blocking;

pub(super) const STATE_FILE: &str = "local_copy.state";
/// A second copy of the definitions, without which a store takes no insert. It has the format of [`STATE_FILE`].
pub(super) const DEFINITIONS_FILE: &str = "local_copy.definitions";
/// Names the last entry of the outbox that the local tables may have, so that a start detects a restored outbox.
pub(crate) const APPLIED_ENTRY_FILE: &str = "local_copy.applied";
const FORMAT_VERSION: u8 = 1;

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
