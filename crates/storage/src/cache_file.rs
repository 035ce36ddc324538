//! A temporary file for the entries of a cache that do not fit into memory.
//!
//! The file has no name, and its chunks are encrypted with a key that only the memory of this process
//! has. So it keeps no readable copy of an erased value on the disk, and damage fails a read.

use std::sync::Arc;

use parking_lot::Mutex;
use ring::aead::{AES_128_GCM, Aad, LessSafeKey, Nonce, Tag, UnboundKey};
use ring::rand::SystemRandom;
use rumordb_types::error::build_corruption_error;
use rumordb_types::{SqlError, SqlResult};

use crate::disk_space::is_space_ample;
use crate::storage::Storage;
use crate::write_behind_file::WriteBehindFile;

const CHUNK_LENGTH: usize = 64 << 10;
/// A cache leaves this many reserves of the disk free, beyond the space that counts as ample.
const MARGIN_RESERVE_COUNT: u64 = 2;

/// The file disappears with the last reference, which each [`CachedBytes`] holds.
pub struct CacheFile {
    file: WriteBehindFile,
    key: LessSafeKey,
    allocation: Mutex<Allocation>,
}

#[derive(Default)]
struct Allocation {
    chunk_count: u64,
    free_indices: Vec<u64>,
    /// Each write has its own nonce.
    write_count: u64,
}

/// A byte string in a [`CacheFile`]. Dropping it makes its chunks available again.
pub struct CachedBytes {
    file: Arc<CacheFile>,
    chunks: Vec<Chunk>,
}

struct Chunk {
    index: u64,
    write_number: u64,
    tag: Tag,
}

impl Storage {
    /// Creates an empty cache file on the disk of the replicas, without waiting for that disk.
    pub fn create_cache_file(&self) -> SqlResult<Arc<CacheFile>> {
        CacheFile::new(WriteBehindFile::new(Box::new(self.files.plan_temporary_file())))
    }

    /// Returns whether a cache file may grow by `byte_count` bytes. If it may not grow by 0, it must be
    /// dropped: it would soon cause a purge of the recycle bin, or the refusal of a write.
    pub fn has_space_for_cache(&self, byte_count: u64) -> bool {
        self.measure_usable_space().is_none_or(|mut space| {
            let margin = MARGIN_RESERVE_COUNT * space.compute_reserve();
            space.free_byte_count = space.free_byte_count.saturating_sub(byte_count + margin);
            let state = self.state.load();
            let retired_tables = (state.list_tables().map(|(_, table)| table))
                .filter(|table| state.catalog.find_retired_generation(table.schema.id).is_some());
            let segments = retired_tables.flat_map(|table| &table.segments);
            is_space_ample(space, segments.map(|segment| segment.get_byte_count()).sum())
        })
    }
}

impl CacheFile {
    fn new(file: WriteBehindFile) -> SqlResult<Arc<Self>> {
        let key = ring::rand::generate::<[u8; 16]>(&SystemRandom::new())
            .and_then(|key| UnboundKey::new(&AES_128_GCM, &key.expose()))
            .map_err(|_| SqlError::internal("cannot generate the key of a cache file"))?;
        Ok(Arc::new(Self { file, key: LessSafeKey::new(key), allocation: Mutex::default() }))
    }

    /// Stores `bytes`, without synchronizing the file. Fails if an earlier write has failed or hangs.
    pub fn write_bytes(self: &Arc<Self>, bytes: &[u8]) -> SqlResult<CachedBytes> {
        let chunks = Vec::with_capacity(bytes.len().div_ceil(CHUNK_LENGTH));
        let mut cached = CachedBytes { file: Arc::clone(self), chunks };
        let mut buffer = Vec::new();
        for plaintext in bytes.chunks(CHUNK_LENGTH) {
            let (index, write_number) = self.allocation.lock().allocate_chunk();
            plaintext.clone_into(&mut buffer);
            let tag = (self.key)
                .seal_in_place_separate_tag(build_nonce(write_number), Aad::empty(), &mut buffer)
                .expect("a chunk is shorter than the limit of AES-GCM");
            cached.chunks.push(Chunk { index, write_number, tag });
            self.file.write_bytes(buffer[..].into(), index * CHUNK_LENGTH as u64)?;
        }
        Ok(cached)
    }
}

impl Allocation {
    /// Returns the index of an unused chunk, and the number of its write.
    fn allocate_chunk(&mut self) -> (u64, u64) {
        let index = self.free_indices.pop().unwrap_or(self.chunk_count);
        self.chunk_count = self.chunk_count.max(index + 1);
        self.write_count += 1;
        (index, self.write_count)
    }
}

impl CachedBytes {
    /// Fills `output`, which must have the length of the written bytes.
    pub fn read_bytes(&self, output: &mut [u8]) -> SqlResult<()> {
        let CacheFile { file, key, .. } = &*self.file;
        assert_eq!(output.len().div_ceil(CHUNK_LENGTH), self.chunks.len());
        for (chunk, output) in self.chunks.iter().zip(output.chunks_mut(CHUNK_LENGTH)) {
            file.read_bytes(output, chunk.index * CHUNK_LENGTH as u64)?;
            let nonce = build_nonce(chunk.write_number);
            key.open_in_place_separate_tag(nonce, Aad::empty(), chunk.tag, output, 0..).map_err(
                |_| build_corruption_error("a cache file", "the tag of a chunk does not match"),
            )?;
        }
        Ok(())
    }
}

impl Drop for CachedBytes {
    fn drop(&mut self) {
        // The reverse order gives the next write consecutive ascending chunks.
        let indices = self.chunks.iter().rev().map(|chunk| chunk.index);
        self.file.allocation.lock().free_indices.extend(indices);
    }
}

fn build_nonce(write_number: u64) -> Nonce {
    let mut bytes = [0; 12];
    bytes[..8].copy_from_slice(&write_number.to_le_bytes());
    Nonce::assume_unique_for_key(bytes)
}

#[cfg(test)]
mod tests {
    use rumordb_filesystem::{File, FileSystem, MemoryFileSystem};
    use rumordb_types::SqlState;

    use super::*;

    fn create_files() -> (Arc<dyn File>, Arc<CacheFile>) {
        let file = MemoryFileSystem::default().create_file("cache".as_ref()).unwrap();
        (
            file.clone(),
            CacheFile::new(WriteBehindFile::new(Box::new(move || Ok(file.clone())))).unwrap(),
        )
    }

    fn read_all(cached: &CachedBytes, length: usize) -> SqlResult<Vec<u8>> {
        let mut output = vec![0; length];
        cached.read_bytes(&mut output).map(|()| output)
    }

    #[test]
    fn bytes_round_trip_and_reuse_the_chunks_of_dropped_ones() {
        let (file, cache) = create_files();
        let build_bytes = |length| Vec::from_iter((0..length).map(|index| (index % 251) as u8));
        let kept = cache.write_bytes(&build_bytes(100)).unwrap();
        for length in [3 * CHUNK_LENGTH, 0, 1, CHUNK_LENGTH, 2 * CHUNK_LENGTH + 1] {
            let cached = cache.write_bytes(&build_bytes(length)).unwrap();
            assert!(read_all(&cached, length).unwrap() == build_bytes(length));
        }
        assert_eq!(read_all(&kept, 100).unwrap(), build_bytes(100));
        cache.file.wait_until_written();
        assert_eq!(file.get_length().unwrap(), 4 * CHUNK_LENGTH as u64);
    }

    #[test]
    fn file_has_no_plaintext_and_damage_fails_a_read() {
        let (file, cache) = create_files();
        let (plaintext, mut stored) = (b"a value that is erased later", [0; 28]);
        let cached = cache.write_bytes(plaintext).unwrap();
        cache.file.wait_until_written();
        file.read_exact_at(&mut stored, 0).unwrap();
        assert_ne!(&stored, plaintext);
        file.write_all_at(&[stored[5] ^ 1], 5).unwrap();
        assert_eq!(read_all(&cached, 28).unwrap_err().state, SqlState::DATA_CORRUPTED);
    }
}
