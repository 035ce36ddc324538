//! A hash table of the ids of long values, whose bytes are elsewhere.
//!
//! A lookup in a large table misses the caches three times in a row: for the slot, the offset of the value,
//! and its bytes. Unlike a library's table, this one lets the caller prefetch each of them.

use rumordb_segment::prefetch_address;

const MIN_SLOT_COUNT: usize = 64;

/// Ids by 32-bit hashes, with linear probing.
#[derive(Debug, Default)]
pub(crate) struct LongValues {
    /// 0, or a hash above an id plus one. The highest bits of the hash are its first position.
    slots: Vec<u64>,
    value_count: usize,
}

impl LongValues {
    /// Returns the id with `hash` that satisfies `is_equal`, or else the empty slot for it.
    #[inline(always)]
    pub(crate) fn find_id(&self, hash: u32, is_equal: impl Fn(u32) -> bool) -> Result<u32, usize> {
        let mut position = self.get_position(hash);
        while let Some(&slot) = self.slots.get(position).filter(|&&slot| slot != 0) {
            if (slot >> 32) as u32 == hash && is_equal(slot as u32 - 1) {
                return Ok(slot as u32 - 1);
            }
            position = (position + 1) & (self.slots.len() - 1);
        }
        Err(position)
    }

    /// Adds `id`, for which [`Self::find_id`] has returned `position`.
    pub(crate) fn insert_id(&mut self, position: usize, hash: u32, id: u32) {
        let slot = u64::from(hash) << 32 | u64::from(id + 1);
        self.value_count += 1;
        if 2 * self.value_count <= self.slots.len() {
            self.slots[position] = slot;
            return;
        }
        let slot_count = MIN_SLOT_COUNT.max(2 * self.slots.len());
        let previous_slots = std::mem::replace(&mut self.slots, vec![0; slot_count]);
        // The slots keep their order, so the new table is written sequentially.
        for slot in previous_slots.into_iter().filter(|&slot| slot != 0).chain([slot]) {
            let position = self.find_id((slot >> 32) as u32, |_| false).unwrap_err();
            self.slots[position] = slot;
        }
    }

    /// Starts to load the first slot of `hash`.
    #[inline(always)]
    pub(crate) fn prefetch_slot(&self, hash: u32) {
        prefetch_address(self.slots.as_ptr().wrapping_add(self.get_position(hash)));
    }

    /// Returns the id with `hash` if it is in one of its first two slots, and otherwise 0.
    #[inline(always)]
    pub(crate) fn guess_id(&self, hash: u32) -> u32 {
        let position = self.get_position(hash);
        let Some(&[first, second]) = self.slots.get(position..position + 2) else { return 0 };
        let read_id = |slot: u64| {
            std::hint::select_unpredictable((slot >> 32) as u32 == hash, slot as u32, 0)
        };
        read_id(first).max(read_id(second)).saturating_sub(1)
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.value_count == 0
    }

    pub(crate) fn get_byte_count(&self) -> usize {
        size_of_val(&self.slots[..])
    }

    #[inline(always)]
    fn get_position(&self, hash: u32) -> usize {
        ((u64::from(hash) * self.slots.len() as u64) >> 32) as usize
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ids_with_equal_hashes_are_found_after_the_table_has_grown() {
        let (mut table, compute_hash) = (LongValues::default(), |id: u32| !((id / 3 % 50) << 20));
        for id in 0..1000 {
            let position = table.find_id(compute_hash(id), |other| other == id).unwrap_err();
            table.insert_id(position, compute_hash(id), id);
        }
        assert!((0..1000).all(|id| table.find_id(compute_hash(id), |other| other == id) == Ok(id)));
    }
}
