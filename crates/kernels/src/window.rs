//! Grouping without hashing: an array with one slot per combination of key values in given ranges.

use std::sync::Arc;

use arrow::buffer::ScalarBuffer;
use multiversion::multiversion;
use rumordb_types::SqlResult;

use crate::accumulator::{Accumulators, AggregateFunction};
use crate::aggregator::Groups;
use crate::dictionary::{GroupKey, KeyDictionary};
use crate::loops::{map_values, pack_bits, update_values};
use crate::selection::list_set_bits;
use crate::vector::{Bounds, IntegerVector};

/// The values of one key that a window covers.
#[derive(Clone, Debug)]
pub(crate) struct KeyRange {
    bounds: Bounds,
    has_null: bool,
    dictionary: Option<Arc<KeyDictionary>>,
}

impl KeyRange {
    pub(crate) fn from_key(key: &GroupKey) -> Self {
        let has_null = key.values.nulls.is_some();
        Self { bounds: key.values.bounds, has_null, dictionary: key.dictionary.clone() }
    }

    fn has_same_dictionary(&self, other: &Self) -> bool {
        self.dictionary.as_ref().map(Arc::as_ptr) == other.dictionary.as_ref().map(Arc::as_ptr)
    }

    /// NULL has the last index.
    fn count_indices(&self) -> u128 {
        self.bounds.get_span().saturating_add(1 + u128::from(self.has_null))
    }
}

/// Returns the number of combinations of the values of `ranges`.
pub(crate) fn count_slots(ranges: &[KeyRange]) -> u128 {
    ranges.iter().map(KeyRange::count_indices).fold(1, u128::saturating_mul)
}

/// Returns `ranges`, each extended to its element of `previous_ranges` if that has its dictionary.
pub(crate) fn merge_ranges(previous_ranges: &[KeyRange], ranges: &[KeyRange]) -> Vec<KeyRange> {
    let merge_range = |(previous, range): (&KeyRange, &KeyRange)| {
        let mut merged = range.clone();
        if previous.has_same_dictionary(range) {
            merged.bounds = previous.bounds.merge_bounds(range.bounds);
            merged.has_null |= previous.has_null;
        }
        merged
    };
    previous_ranges.iter().zip(ranges).map(merge_range).collect()
}

/// The numbering of the combinations of key values. Their count must fit 32 bits.
#[derive(Debug)]
pub(crate) struct SlotLayout {
    pub ranges: Vec<KeyRange>,
    /// The number of slots per combination, a power of two.
    pub copy_count: u32,
}

impl SlotLayout {
    pub(crate) fn count_slots(&self) -> usize {
        count_slots(&self.ranges) as usize * self.copy_count as usize
    }

    /// The ranges must cover `keys`.
    pub(crate) fn compute_slots(&self, row_count: usize, keys: &[GroupKey]) -> ScalarBuffer<u32> {
        let mut stride = self.copy_count;
        let mut first_slot = 0_u32;
        let mut varying_keys = Vec::new();
        for (range, GroupKey { values, .. }) in self.ranges.iter().zip(keys) {
            let index_count = range.count_indices() as u32;
            if values.is_constant() && values.nulls.is_none() {
                first_slot =
                    first_slot.wrapping_add((values.bounds.min - range.bounds.min) as u32 * stride);
            } else {
                // Wrapping arithmetic subtracts all lower bounds at once, from `first_slot`.
                let base = range.bounds.min as u32;
                first_slot = first_slot.wrapping_sub(base.wrapping_mul(stride));
                varying_keys
                    .push((values.to_indices(0, base.wrapping_add(index_count - 1)), stride));
            }
            stride *= index_count;
        }
        if let ([(indices, 1)], 0) = (varying_keys.as_slice(), first_slot) {
            return indices.clone();
        }
        let (mut varying_keys, copy_mask) = (varying_keys.into_iter(), self.copy_count - 1);
        let mut slots = match varying_keys.next() {
            Some((indices, stride)) => compute_first_slots(&indices, stride, first_slot, copy_mask),
            None => (0..row_count as u32).map(|row| first_slot + (row & copy_mask)).collect(),
        };
        for (indices, stride) in varying_keys {
            update_values(&mut slots, &indices, move |slot, index| {
                slot.wrapping_add(index.wrapping_mul(stride))
            });
        }
        slots.into()
    }

    /// Returns the values of each key for `slots`.
    pub(crate) fn read_keys(&self, mut slots: Vec<u32>) -> Vec<GroupKey> {
        let (mut stride, length) = (self.copy_count, slots.len());
        let read_key = |range: &KeyRange| {
            let (key_stride, index_count) = (stride, range.count_indices() as u32);
            stride *= index_count;
            let mut indices = match index_count as usize {
                1 => vec![0; length],
                count if count == self.count_slots() => std::mem::take(&mut slots),
                _ => {
                    let (find_index, find_next_index) =
                        (build_division(key_stride), build_division(stride));
                    map_values(&slots, move |slot| {
                        find_index(slot) - find_next_index(slot) * index_count
                    })
                }
            };
            let max_offset = range.bounds.get_span() as u32;
            let nulls = range.has_null.then(|| pack_bits(&indices, |index| index <= max_offset));
            if range.has_null {
                indices = map_values(&indices, move |index| index.min(max_offset));
            }
            let values =
                IntegerVector::from_offsets(indices, range.bounds.min as i64, 1, max_offset);
            let values = values.with_nulls(nulls.map(Into::into));
            GroupKey { values, dictionary: range.dictionary.clone() }
        };
        self.ranges.iter().map(read_key).collect()
    }
}

/// Returns the slot of each of `indices` of one key. Consecutive rows use different copies.
#[multiversion(targets = "simd")]
fn compute_first_slots(indices: &[u32], stride: u32, first_slot: u32, copy_mask: u32) -> Vec<u32> {
    let mut slots = Vec::with_capacity(indices.len());
    for (row, (slot, index)) in slots.spare_capacity_mut().iter_mut().zip(indices).enumerate() {
        slot.write(index.wrapping_mul(stride).wrapping_add(first_slot) | row as u32 & copy_mask);
    }
    // SAFETY: the loop initialized one element per index.
    unsafe { slots.set_len(indices.len()) };
    slots
}

/// Returns the division by `divisor` of values below 2^31, as a multiplication that vectorizes.
fn build_division(divisor: u32) -> impl Fn(u32) -> u32 + Copy {
    let shift = 31 + divisor.next_power_of_two().ilog2();
    let multiplier = (1_u64 << shift) / u64::from(divisor) + 1;
    move |value| ((u64::from(value) * multiplier) >> shift) as u32
}

#[derive(Debug)]
pub(crate) struct DenseWindow {
    layout: SlotLayout,
    accumulators: Accumulators,
}

impl DenseWindow {
    pub(crate) fn new(
        ranges: Vec<KeyRange>,
        functions: &[AggregateFunction],
        copy_count: u32,
    ) -> Self {
        Self {
            layout: SlotLayout { ranges, copy_count },
            accumulators: Accumulators::new(functions.iter().copied()),
        }
    }

    pub(crate) fn covers_ranges(&self, ranges: &[KeyRange]) -> bool {
        self.layout.ranges.iter().zip(ranges).all(|(own, other)| {
            own.has_same_dictionary(other)
                && own.bounds.contains_bounds(other.bounds)
                && (own.has_null || !other.has_null)
        })
    }

    /// Raises the upper bound of an only key to that of `ranges`, if that covers them and moves no slot.
    pub(crate) fn try_extend_range(&mut self, ranges: &[KeyRange]) -> bool {
        let ([own], [other], 1) = (&mut self.layout.ranges[..], ranges, self.layout.copy_count)
        else {
            return false;
        };
        let is_extension = own.has_same_dictionary(other)
            && !own.has_null
            && !other.has_null
            && other.bounds.min >= own.bounds.min;
        if is_extension {
            own.bounds = own.bounds.merge_bounds(other.bounds);
        }
        is_extension
    }

    /// Returns whether a group has several slots.
    pub(crate) fn has_copies(&self) -> bool {
        self.layout.copy_count > 1
    }

    pub(crate) fn get_ranges(&self) -> &[KeyRange] {
        &self.layout.ranges
    }

    /// The window must cover `keys`.
    pub(crate) fn add_rows(
        &mut self,
        row_count: usize,
        keys: &[GroupKey],
        arguments: &[IntegerVector],
    ) -> SqlResult<()> {
        let slots = self.layout.compute_slots(row_count, keys);
        self.accumulators.add_rows(self.layout.count_slots(), &slots, arguments)
    }

    /// Returns the groups that have a row. A group can occur once per copy of its slot.
    pub(crate) fn read_groups(&self) -> Groups {
        let used_slots = self.accumulators.find_used_slots();
        let (slots, results) =
            (list_set_bits(&used_slots), self.accumulators.read_results(&used_slots));
        Groups { group_count: slots.len(), keys: self.layout.read_keys(slots), results }
    }

    pub(crate) fn get_byte_count(&self) -> usize {
        self.accumulators.get_byte_count()
    }
}
