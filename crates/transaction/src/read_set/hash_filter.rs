//! A Bloom filter of 64-bit hashes.

/// The size of a filter that is not empty, which takes 8 KiB.
const WORD_COUNT: usize = 1024;
const HASH_COUNT: u32 = 3;

#[derive(Default)]
pub(super) struct HashFilter(Vec<u64>);

impl HashFilter {
    pub fn add_hash(&mut self, hash: u64) {
        self.0.resize(WORD_COUNT, 0);
        list_bits(hash).for_each(|(index, mask)| self.0[index] |= mask);
    }

    pub fn may_contain_hash(&self, hash: u64) -> bool {
        !self.0.is_empty() && list_bits(hash).all(|(index, mask)| self.0[index] & mask != 0)
    }

    pub fn measure_size(&self) -> usize {
        size_of_val(&self.0[..])
    }
}

/// Iterates over the word index and the mask of each bit of `hash`.
fn list_bits(hash: u64) -> impl Iterator<Item = (usize, u64)> {
    (0..HASH_COUNT).map(move |number| {
        let bit = (hash >> (16 * number)) as usize % (64 * WORD_COUNT);
        (bit / 64, 1 << (bit % 64))
    })
}
