//! An index from distinct keys of any type to positions.
//!
//! A fingerprint is indexed by its *abbreviation*, the upper 56 bits of its hash. A requester sends only
//! those, in about 5 bytes each, and verifies a checksum of the check words that the owner has matched.

use itertools::Itertools;
use rumordb_kernels::{HashIndex, NO_POSITION, deduplicate_hashes, gather_values, map_values};

use super::keys::Keys;

pub(super) struct KeyIndex {
    /// Has the hashes of integers, or the distinct abbreviations.
    hash_index: HashIndex,
    /// The fingerprint at each position. A key whose abbreviation is already taken has a position
    /// after those of `hash_index`.
    fingerprints: Option<Keys>,
}

impl KeyIndex {
    /// Indexes `keys`, which must be distinct. Also returns the index in `keys` for each position.
    pub fn build_index(keys: &Keys) -> (Self, Vec<u32>) {
        if let Keys::Hashes(hashes) = keys {
            let (hash_index, indices) = HashIndex::build_index(hashes);
            return (Self { hash_index, fingerprints: None }, indices);
        }
        let (sorted, sorted_indices) = keys.sort_keys();
        let (mut abbreviations, mut first_indices, mut other_indices) = (vec![], vec![], vec![]);
        for (abbreviation, index) in abbreviate_keys(&sorted).into_iter().zip(sorted_indices) {
            if abbreviations.last() == Some(&abbreviation) {
                other_indices.push(index);
            } else {
                abbreviations.push(abbreviation);
                first_indices.push(index);
            }
        }
        let (hash_index, sources) = HashIndex::build_index(&abbreviations);
        let indices =
            [gather_values(&first_indices, &sources, |index| index), other_indices].concat();
        (Self { hash_index, fingerprints: Some(keys.take_keys(&indices)) }, indices)
    }

    /// Indexes `keys`, which can repeat. Also returns the position of each.
    pub fn index_repeated_keys(keys: &Keys) -> (Self, Vec<u32>) {
        if let Keys::Hashes(hashes) = keys {
            let (distinct, positions) = deduplicate_hashes(hashes);
            let hash_index = HashIndex::from_sorted_hashes(distinct);
            return (Self { hash_index, fingerprints: None }, positions);
        }
        let (sorted, _) = keys.sort_keys();
        let (index, _) = Self::build_index(&sorted.take_keys(&sorted.list_run_starts()));
        let positions = index.find_positions(keys);
        (index, positions)
    }

    /// Returns the index of the hashes, if the keys are integers.
    pub fn get_integer_index(&self) -> Option<&HashIndex> {
        self.fingerprints.is_none().then_some(&self.hash_index)
    }

    pub fn get_key_count(&self) -> usize {
        self.fingerprints.as_ref().map_or(self.hash_index.get_hashes().len(), Keys::get_count)
    }

    pub fn get_byte_count(&self) -> usize {
        self.hash_index.get_byte_count()
            + self.fingerprints.as_ref().map_or(0, Keys::get_byte_count)
    }

    /// Returns the key at each of `positions`.
    pub fn take_keys(&self, positions: &[u32]) -> Keys {
        match &self.fingerprints {
            Some(keys) => keys.take_keys(positions),
            None => Keys::Hashes(
                gather_values(self.hash_index.get_hashes(), positions, |hash| hash).into(),
            ),
        }
    }

    /// Returns the check word at each of `positions`.
    pub fn take_check_words(&self, positions: &[u32]) -> Vec<u128> {
        let words = self.fingerprints.as_ref().map_or(&[][..], Keys::get_check_words);
        gather_values(words, positions, |word| word)
    }

    /// Returns the position of each of `keys`, or [`NO_POSITION`].
    pub fn find_positions(&self, keys: &Keys) -> Vec<u32> {
        let Some(fingerprints) = &self.fingerprints else {
            return self.hash_index.find_positions(keys.get_hashes());
        };
        let abbreviations = abbreviate_keys(keys);
        let mut positions = self.hash_index.find_positions(&abbreviations);
        let (own_words, collisions) = (fingerprints.get_check_words(), self.list_collisions());
        for (index, (position, word)) in
            positions.iter_mut().zip(keys.get_check_words()).enumerate()
        {
            if own_words.get(*position as usize).is_some_and(|own_word| own_word != word) {
                let is_equal = |&&(abbreviation, other): &&(u64, u32)| {
                    abbreviation == abbreviations[index] && own_words[other as usize] == *word
                };
                *position = collisions.iter().find(is_equal).map_or(NO_POSITION, |found| found.1);
            }
        }
        positions
    }

    /// Returns the position of the key with each of `abbreviations`, unless one has several keys.
    pub fn find_abbreviations(&self, abbreviations: &[u64]) -> Option<Vec<u32>> {
        let is_ambiguous =
            self.list_collisions().iter().any(|pair| abbreviations.contains(&pair.0));
        (!is_ambiguous).then(|| self.hash_index.find_positions(abbreviations))
    }

    /// Returns the abbreviation and the position of each key that `hash_index` lacks.
    fn list_collisions(&self) -> Vec<(u64, u32)> {
        let start = self.hash_index.get_hashes().len();
        let positions = (start as u32..self.get_key_count() as u32).collect_vec();
        abbreviate_keys(&self.take_keys(&positions)).into_iter().zip(positions).collect()
    }
}

/// Keeps the upper half of each hash in place, so that ascending hashes remain ascending.
pub(super) fn abbreviate_keys(keys: &Keys) -> Vec<u64> {
    map_values(keys.get_hashes(), |hash| hash >> 32 << 32 | u64::from(hash as u32 >> 8))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_keys(fingerprints: &[(u64, u128)]) -> Keys {
        let (hashes, check_words): (Vec<_>, Vec<_>) = fingerprints.iter().copied().unzip();
        Keys::Fingerprints(hashes.into(), check_words.into())
    }

    #[test]
    fn keys_with_equal_hashes_match_only_themselves() {
        let stored = build_keys(&[(0x700, 3), (0x900, 4), (0x700, 1), (0x701, 2)]);
        let (index, sources) = KeyIndex::build_index(&stored);
        let found = gather_values(&sources, &index.find_positions(&stored), |source| source);
        assert_eq!(found, [0, 1, 2, 3]);
        let absent = build_keys(&[(0x700, 4), (0x900, 1), (0x800, 3)]);
        assert_eq!(index.find_positions(&absent), [NO_POSITION; 3]);
        assert_eq!(index.find_abbreviations(&[7]), None);
        assert_eq!(index.take_check_words(&index.find_abbreviations(&[9]).unwrap()), [4]);
        let (sorted, indices) = build_keys(&[(5, 2), (5, 1), (5, 2)]).sort_keys();
        assert_eq!((sorted.list_run_starts(), indices), (vec![0, 1], vec![1, 0, 2]));
    }
}
