//! A list of row hashes in a temporary file.

use std::fs::File;
use std::os::unix::fs::FileExt;

use rumordb_types::SqlResult;

use crate::runtime::TimeSlice;
use crate::spill_directory::SpillDirectory;

const HASH_SIZE: usize = size_of::<u128>();
/// The hashes of one read or write.
const BLOCK_LENGTH: usize = 1 << 14;

/// The file has no checksums. A damaged hash matches no other, which at worst fails the query.
pub(super) struct HashFile {
    directory: SpillDirectory,
    file: File,
    count: usize,
}

impl HashFile {
    pub fn create(directory: SpillDirectory) -> SqlResult<Self> {
        Ok(Self { file: tempfile::tempfile_in(&directory.path)?, directory, count: 0 })
    }

    pub fn get_directory(&self) -> &SpillDirectory {
        &self.directory
    }

    pub fn get_count(&self) -> usize {
        self.count
    }

    pub fn append_hashes(&mut self, hashes: &[u128]) -> SqlResult<()> {
        for block in hashes.chunks(BLOCK_LENGTH) {
            let bytes: Vec<_> = block.iter().flat_map(|hash| hash.to_le_bytes()).collect();
            self.directory.check_space(bytes.len())?;
            self.file.write_all_at(&bytes, (self.count * HASH_SIZE) as u64)?;
            self.count += block.len();
        }
        Ok(())
    }

    /// Calls `visit_hash` with the index and the value of each hash, in order.
    pub async fn visit_hashes(&self, mut visit_hash: impl FnMut(usize, u128)) -> SqlResult<()> {
        let mut time_slice = TimeSlice::start();
        for start in (0..self.count).step_by(BLOCK_LENGTH) {
            let mut block = vec![[0; HASH_SIZE]; BLOCK_LENGTH.min(self.count - start)];
            self.file.read_exact_at(block.as_flattened_mut(), (start * HASH_SIZE) as u64)?;
            for (bytes, index) in block.into_iter().zip(start..) {
                visit_hash(index, u128::from_le_bytes(bytes));
            }
            time_slice.yield_if_expired().await;
        }
        Ok(())
    }
}
