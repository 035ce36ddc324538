//! A hash table of values of up to 15 bytes, each of which is one 128-bit *word*.

use arrow::array::BinaryArray;
use arrow::buffer::{NullBuffer, OffsetBuffer};
use rumordb_segment::prefetch_address;

/// The last of 16 bytes holds the length.
const MAX_SHORT_LENGTH: usize = 15;
/// The word of any longer value.
pub(crate) const LONG_WORD: u128 = u128::MAX;
/// A table with more slots misses a core's cache. A smaller one stays sparser, which saves the
/// mispredicted branches of collisions.
const MAX_CACHED_SLOT_COUNT: usize = 1 << 16;
const MIN_SLOT_COUNT: usize = 64;
const PREFETCH_ROW_COUNT: usize = 12;

/// Distinct words, each with an id.
#[derive(Debug, Default)]
pub(crate) struct ShortValues {
    /// 0, or an index of `words` plus one, below the bits of the word's hash that no index has.
    slots: Vec<u32>,
    words: Vec<u128>,
    ids: Vec<u32>,
}

impl ShortValues {
    /// Returns the id of `word`, or else the empty slot for it.
    #[inline(always)]
    pub(crate) fn find_id(&self, word: u128) -> Result<u32, usize> {
        let (hash, mask) = (hash_word(word), self.slots.len().wrapping_sub(1));
        let mut position = hash as usize & mask;
        while let Some(&slot) = self.slots.get(position).filter(|&&slot| slot != 0) {
            let index = (slot as usize & mask) - 1;
            if (slot ^ (hash >> 32) as u32) & !(mask as u32) == 0 && self.words[index] == word {
                return Ok(self.ids[index]);
            }
            position = (position + 1) & mask;
        }
        Err(position)
    }

    /// Adds `word`, for which [`Self::find_id`] has returned `position`.
    pub(crate) fn insert_word(&mut self, position: usize, word: u128, id: u32) {
        self.words.push(word);
        self.ids.push(id);
        let slots_per_word = if self.slots.len() < MAX_CACHED_SLOT_COUNT { 8 } else { 2 };
        if slots_per_word * self.words.len() <= self.slots.len() {
            self.slots[position] = self.build_slot(hash_word(word), self.words.len() - 1);
            return;
        }
        self.slots = vec![0; MIN_SLOT_COUNT.max(2 * self.slots.len())];
        let mask = self.slots.len() - 1;
        for index in 0..self.words.len() {
            self.prefetch_slot(self.words.get(index + PREFETCH_ROW_COUNT));
            let hash = hash_word(self.words[index]);
            let mut position = hash as usize & mask;
            while self.slots[position] != 0 {
                position = (position + 1) & mask;
            }
            self.slots[position] = self.build_slot(hash, index);
        }
    }

    /// Starts to load what [`Self::find_id`] needs for later elements of `words`.
    #[inline(always)]
    pub(crate) fn prefetch_words(&self, words: &[u128]) {
        if self.slots.len() <= MAX_CACHED_SLOT_COUNT {
            return;
        }
        self.prefetch_slot(words.get(2 * PREFETCH_ROW_COUNT));
        if let Some(&word) = words.get(PREFETCH_ROW_COUNT) {
            let mask = self.slots.len() - 1;
            let slot = self.slots[hash_word(word) as usize & mask];
            let index = (slot as usize & mask).saturating_sub(1);
            prefetch_address(self.words.as_ptr().wrapping_add(index));
            prefetch_address(self.ids.as_ptr().wrapping_add(index));
        }
    }

    /// Returns the words in the order of their insertion.
    pub(crate) fn get_words(&self) -> &[u128] {
        &self.words
    }

    pub(crate) fn get_byte_count(&self) -> usize {
        4 * (self.slots.len() + self.ids.capacity()) + 16 * self.words.capacity()
    }

    #[inline(always)]
    fn prefetch_slot(&self, word: Option<&u128>) {
        if let Some(&word) = word {
            let position = hash_word(word) as usize & (self.slots.len() - 1);
            prefetch_address(self.slots.as_ptr().wrapping_add(position));
        }
    }

    fn build_slot(&self, hash: u64, index: usize) -> u32 {
        (hash >> 32) as u32 & !(self.slots.len() as u32 - 1) | (index as u32 + 1)
    }
}

#[inline(always)]
fn hash_word(word: u128) -> u64 {
    let fold_product = |value: u64, factor: u64| {
        let product = u128::from(value) * u128::from(factor);
        (product >> 64) as u64 ^ product as u64
    };
    let hash = fold_product(word as u64, 0x9e37_79b9_7f4a_7c15);
    fold_product(hash ^ (word >> 64) as u64, 0xd6e8_feb8_6659_fd93)
}

/// Returns the word of the first `length` of `bytes`.
#[inline(always)]
pub(crate) fn pack_word(bytes: &[u8], length: usize) -> u128 {
    const MASKS: [u128; MAX_SHORT_LENGTH + 1] = {
        let (mut masks, mut length) = ([0; MAX_SHORT_LENGTH + 1], 0);
        while length <= MAX_SHORT_LENGTH {
            masks[length] = !(u128::MAX << (8 * length));
            length += 1;
        }
        masks
    };
    let mask = MASKS[length.min(MAX_SHORT_LENGTH)];
    let word = match bytes.first_chunk() {
        Some(&chunk) => u128::from_le_bytes(chunk) & mask,
        None => bytes[..length].iter().rev().fold(0, |word, &byte| word << 8 | u128::from(byte)),
    };
    std::hint::select_unpredictable(
        length > MAX_SHORT_LENGTH,
        LONG_WORD,
        word | (length as u128) << 120,
    )
}

/// Returns the values of `words`, none of which may be [`LONG_WORD`]. They must be fewer than 2^27.
pub(crate) fn unpack_words(words: &[u128], nulls: Option<NullBuffer>) -> BinaryArray {
    let mut bytes = vec![0; MAX_SHORT_LENGTH * words.len() + 1];
    let (mut offsets, mut position) = (vec![0; words.len() + 1], 0);
    for (word, offset) in words.iter().zip(&mut offsets[1..]) {
        bytes[position..][..16].copy_from_slice(&word.to_le_bytes());
        position += (word >> 120) as usize & MAX_SHORT_LENGTH;
        *offset = position as i32;
    }
    bytes.truncate(position);
    assert!(words.len() < 1 << 27 && nulls.as_ref().is_none_or(|nulls| nulls.len() == words.len()));
    // SAFETY: the offsets ascend from 0 to the length of `bytes`, which fits 31 bits.
    unsafe {
        BinaryArray::new_unchecked(OffsetBuffer::new_unchecked(offsets.into()), bytes.into(), nulls)
    }
}
