//! The parity of a file, which restores any one of its blocks.

use serde::{Deserialize, Serialize};

/// The unit in which a disk loses data.
const BLOCK_SIZE: usize = 4096;

#[derive(Serialize, Deserialize)]
pub(crate) struct Parity {
    file_length: usize,
    block_checksums: Vec<u32>,
    /// The exclusive or of all blocks.
    block: Vec<u8>,
}

impl Parity {
    pub fn compute(contents: &[u8]) -> Self {
        let mut block = vec![0; contents.len().min(BLOCK_SIZE)];
        contents.chunks(BLOCK_SIZE).for_each(|other| add_block(&mut block, other));
        let block_checksums = contents.chunks(BLOCK_SIZE).map(crc32fast::hash).collect();
        Self { file_length: contents.len(), block_checksums, block }
    }

    /// Returns the original of `contents`, unless several blocks are damaged or missing.
    pub fn repair_contents(mut self, mut contents: Vec<u8>) -> Option<Vec<u8>> {
        if self.file_length > contents.len() + BLOCK_SIZE {
            return None;
        }
        contents.resize(self.file_length, 0);
        let mut damaged_block = None;
        for (block, &checksum) in contents.chunks_mut(BLOCK_SIZE).zip(&self.block_checksums) {
            if crc32fast::hash(block) == checksum {
                add_block(&mut self.block, block);
            } else if damaged_block.replace(block).is_some() {
                return None;
            }
        }
        if let Some(block) = damaged_block {
            block.copy_from_slice(self.block.get(..block.len())?);
        }
        Some(contents)
    }
}

fn add_block(sum: &mut [u8], block: &[u8]) {
    sum.iter_mut().zip(block).for_each(|(sum, byte)| *sum ^= byte);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parity_restores_one_block_and_not_two() {
        let contents: Vec<_> = (0..10_000_u32).map(|index| (index % 251) as u8 + 1).collect();
        let repair_range = |range: std::ops::Range<usize>| {
            let mut damaged = contents.clone();
            damaged[range].fill(0);
            Parity::compute(&contents).repair_contents(damaged)
        };
        for range in [0..0, 0..1, 4096..8192, 9000..10_000] {
            assert_eq!(repair_range(range).as_ref(), Some(&contents));
        }
        assert_eq!(repair_range(4095..4097), None);
    }
}
