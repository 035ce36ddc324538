//! The lookup of integer keys by the upper halves of their hashes, which are called *prefixes*.
//!
//! Sorted prefixes compress to about 12 bits each, however wide the keys are. The owner answers for
//! the stored key with each prefix, and proves which keys these were: by a checksum of their lower
//! halves if it has a key for every prefix, and otherwise by the lower halves themselves. A
//! requester that computes another checksum sends the whole keys.

use std::borrow::Cow;

use arrow::array::BooleanBufferBuilder;
use arrow::buffer::{BooleanBuffer, ScalarBuffer};
use rumordb_kernels::{
    IntegerVector, NO_POSITION, PackedSequence, PackedVector, PrefixMatches, RankIndex,
    filter_values, list_set_bits, map_values, take_bits,
};
use rumordb_types::SqlResult;
use serde::{Deserialize, Serialize};

use super::check_words::{Checksum, compute_checksum};
use super::dimension::MatchedEntries;
use crate::wire::build_protocol_error;

/// Identifies the keys of a reply, which has one entry per prefix and then one per alternative.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct KeyProof {
    lower_halves: LowerHalves,
    /// The index of the prefix, and the lower half, of each key that shares its prefix.
    pub alternatives: Vec<(u32, u32)>,
}

/// The lower halves of the matching entries of the prefixes, with 0 for a shared prefix.
#[derive(Debug, Serialize, Deserialize)]
enum LowerHalves {
    Checksum(Checksum),
    Values(PackedVector),
}

/// Packs the prefixes of each of `lists` of ascending hashes.
pub(super) fn pack_prefixes(lists: &[ScalarBuffer<u64>]) -> Vec<PackedSequence> {
    let lists = lists.iter().filter(|hashes| !hashes.is_empty());
    lists
        .map(|hashes| PackedSequence::pack_values(&map_values(hashes, |hash| (hash >> 32) as u32)))
        .collect()
}

impl KeyProof {
    /// `matches` says whether each of the positions of `found` has a qualifying row.
    pub fn build_proof(found: &PrefixMatches, matches: &BooleanBuffer) -> Self {
        let halves = select_matches(&found.lower_halves, matches);
        let lower_halves = match found.positions.contains(&NO_POSITION) {
            true => LowerHalves::Values(PackedVector::pack_vector(&IntegerVector::from_integers(
                map_values(&halves, i64::from),
            ))),
            false => LowerHalves::Checksum(compute_checksum(&*halves)),
        };
        Self { lower_halves, alternatives: found.alternatives.clone() }
    }

    /// Returns the matches of the hashes of `lists`, given the `entries` of the reply to their
    /// prefixes. Returns `None` if an unknown one of the entries belongs to another key.
    pub fn verify_entries(
        &self,
        lists: &[ScalarBuffer<u64>],
        entries: MatchedEntries,
    ) -> SqlResult<Option<MatchedEntries>> {
        let own_halves = lists.iter().map(|hashes| map_values(hashes, |hash| hash as u32));
        let mut own_halves = itertools::concat(own_halves);
        let key_count = own_halves.len() as u32;
        // Each key with the index of its entry, where that is not the index of the key itself.
        let mut corrections = Vec::new();
        let absent_entry = entries.matches.len() as u32;
        for (&(index, half), entry) in self.alternatives.iter().zip(key_count..) {
            let own_half = own_halves.get(index as usize);
            if half
                == *own_half
                    .ok_or_else(|| build_protocol_error(format!("no prefix has index {index}")))?
            {
                corrections.push((index, entry));
            }
        }
        for &(index, _) in &self.alternatives {
            own_halves[index as usize] = 0;
            corrections.push((index, absent_entry));
        }
        let own_halves = select_matches(&own_halves, &entries.matches);
        match &self.lower_halves {
            LowerHalves::Checksum(checksum) => {
                if *checksum != compute_checksum(&*own_halves) {
                    return Ok(None);
                }
            }
            LowerHalves::Values(halves) => {
                let halves = halves.unpack_vector(own_halves.len())?.to_indices(0, 0);
                let keys = list_set_bits(&entries.matches)
                    .into_iter()
                    .zip(halves.iter().zip(&*own_halves));
                let other_keys = keys.filter(|(_, (half, own_half))| half != own_half);
                corrections.extend(other_keys.map(|(index, _)| (index, absent_entry)));
            }
        }
        if corrections.is_empty() {
            return Ok(Some(entries));
        }
        let mut sources = Vec::from_iter(0..key_count);
        // The first correction of a key counts.
        corrections.into_iter().rev().for_each(|(index, entry)| sources[index as usize] = entry);
        Ok(Some(take_entries(&entries, sources)))
    }
}

/// Returns those of `halves` whose bit of `matches` is set.
fn select_matches<'a>(halves: &'a [u32], matches: &BooleanBuffer) -> Cow<'a, [u32]> {
    let matches = matches.slice(0, halves.len());
    match matches.count_set_bits() == halves.len() {
        true => halves.into(),
        false => filter_values(halves, &matches).into(),
    }
}

/// Returns the entry at each of `indices`. The index after the last stands for one without a match.
fn take_entries(entries: &MatchedEntries, mut indices: Vec<u32>) -> MatchedEntries {
    let (entry_count, mut matches) = (entries.matches.len(), BooleanBuffer::new_set(indices.len()));
    if entries.matches.count_set_bits() < entry_count || indices.contains(&(entry_count as u32)) {
        let mut extended = BooleanBufferBuilder::new(entry_count + 1);
        extended.append_buffer(&entries.matches);
        extended.append(false);
        matches = take_bits(&extended.finish(), &indices);
        indices = RankIndex::new(&entries.matches).find_ranks(&filter_values(&indices, &matches));
    }
    let columns = entries.columns.iter().map(|column| column.take_values(&indices)).collect();
    MatchedEntries { matches, columns }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use itertools::Itertools;
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};
    use rumordb_kernels::{HashIndex, pack_bits};

    use super::*;

    /// Returns the stored hash that each of `hashes` matches. Multiples of 3 do not qualify.
    fn look_up(stored: &[u64], hashes: &[u64]) -> Option<Vec<Option<u64>>> {
        let (index, (first, second)) =
            (HashIndex::build_index(stored).0, hashes.split_at(hashes.len() / 3));
        let lists = [first.to_vec().into(), second.to_vec().into()];
        let prefixes =
            pack_prefixes(&lists).iter().map(|list| list.unpack_values().unwrap()).concat();
        let found = index.find_prefixes(&prefixes)?;
        let rows = map_values(&found.positions, |position| {
            index.get_hashes().get(position as usize).map_or(0, |&hash| hash as i64)
        });
        let matches = pack_bits(&rows, |hash| hash % 3 != 0);
        let proof = KeyProof::build_proof(&found, &matches);
        let columns = vec![IntegerVector::from_integers(filter_values(&rows, &matches))];
        let result = proof.verify_entries(&lists, MatchedEntries { matches, columns }).unwrap()?;
        let mut values = Vec::from(result.columns[0].to_integers()).into_iter();
        Some(
            result
                .matches
                .iter()
                .map(|is_match| is_match.then(|| values.next().unwrap() as u64))
                .collect(),
        )
    }

    #[test]
    fn keys_that_share_prefixes_match_only_themselves() {
        let mut random = StdRng::seed_from_u64(1);
        for case in 0..2000 {
            let (prefix_count, key_count) =
                (random.random_range(1..300), random.random_range(0..60));
            let mut generate_hashes = || {
                let hashes = (0..key_count).map(|_| {
                    random.random_range(0..prefix_count) << 32
                        | random.random_range(0..32) << (case % 27)
                });
                BTreeSet::<u64>::from_iter(hashes).into_iter().collect_vec()
            };
            let (stored, others) = (generate_hashes(), generate_hashes());
            let find_matches = |hashes: &[u64]| {
                map_values(hashes, |hash| {
                    Some(hash).filter(|hash| hash % 3 != 0 && stored.contains(hash))
                })
            };
            assert_eq!(look_up(&stored, &stored), Some(find_matches(&stored)));
            assert!(look_up(&stored, &others).is_none_or(|actual| actual == find_matches(&others)));
        }
    }

    #[test]
    fn prefix_of_many_keys_is_refused() {
        let hashes = Vec::from_iter(0..1000);
        assert_eq!(look_up(&hashes, &hashes), None);
    }

    #[test]
    fn absent_key_with_a_stored_prefix_is_detected() {
        assert_eq!(look_up(&[1, 3 << 32 | 1], &[1, 3 << 32 | 2]), None);
        assert_eq!(
            look_up(&[1, 3 << 32 | 1], &[1, 3 << 32 | 2, 4 << 32]),
            Some(vec![Some(1), None, None])
        );
    }
}
