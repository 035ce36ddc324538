//! The file in which a node keeps its layout state.

use rumordb_filesystem::FileSystem;
use rumordb_types::SqlResult;

use super::LayoutState;
use crate::checksummed_file::{read_encoding, write_encoding};
use crate::codec::{decode_versioned_value, encode_versioned_value};

const FILE_NAME: &str = "layout";
/// Version 2 appends the suspensions.
const FILE_VERSION: u8 = 2;

impl LayoutState {
    /// Merges the state that `file_system` holds. A node whose file is missing or damaged learns
    /// the state from its peers, as one with an old disk does.
    pub fn merge_stored_state(&mut self, file_system: &dyn FileSystem) -> SqlResult<()> {
        let Some(mut encoding) = read_encoding(file_system, FILE_NAME)? else { return Ok(()) };
        if encoding.first() == Some(&1) {
            // The length of an empty map of suspensions.
            encoding.push(0);
        }
        self.merge(&decode_versioned_value(&encoding, FILE_VERSION, "the layout file")?);
        Ok(())
    }

    pub(crate) fn store_state(&self, file_system: &dyn FileSystem) -> SqlResult<()> {
        write_encoding(file_system, FILE_NAME, &encode_versioned_value(FILE_VERSION, self))
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use rumordb_filesystem::MemoryFileSystem;
    use rumordb_types::{Layout, NodeId};

    use super::*;
    use crate::MemberRole;

    #[test]
    fn file_of_version_1_is_read() {
        let first_state = LayoutState::new(Arc::new(Layout::build_uniform(4, 1)));
        let mut expected = first_state.clone();
        expected.raise_role(NodeId(3), MemberRole::Draining);
        expected.choose_new_target();
        let LayoutState { members, current, target, phase, attempt, previous_nodes, .. } =
            &expected;
        let encoding =
            encode_versioned_value(1, &(members, current, target, phase, attempt, previous_nodes));
        let (file_system, mut state) = (MemoryFileSystem::default(), first_state);
        write_encoding(&file_system, FILE_NAME, &encoding).unwrap();
        state.merge_stored_state(&file_system).unwrap();
        assert_eq!(state, expected);
    }
}
