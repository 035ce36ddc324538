//! The file in which a node keeps its layout state.

use rumordb_filesystem::FileSystem;
use rumordb_types::SqlResult;

use super::LayoutState;
use crate::checksummed_file::{read_value, write_value};

const FILE_NAME: &str = "layout";

impl LayoutState {
    /// Merges the state that `file_system` holds. A node whose file is missing or damaged learns
    /// the state from its peers, as one with an old disk does.
    pub fn merge_stored_state(&mut self, file_system: &dyn FileSystem) -> SqlResult<()> {
        if let Some(state) = read_value(file_system, FILE_NAME)? {
            self.merge(&state);
        }
        Ok(())
    }

    pub(crate) fn store_state(&self, file_system: &dyn FileSystem) -> SqlResult<()> {
        write_value(file_system, FILE_NAME, self)
    }
}
