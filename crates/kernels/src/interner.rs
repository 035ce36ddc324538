//! Dense ids for values of any type. A short value is hashed and compared as one integer.

use std::hash::BuildHasher;
use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, AsArray, BinaryArray, StringArray, UInt32Array, new_empty_array,
    new_null_array,
};
use arrow::buffer::NullBuffer;
use arrow::compute::{concat, take};
use arrow::datatypes::DataType;
use arrow::row::{RowConverter, SortField};
use hashbrown::DefaultHashBuilder;
use rumordb_segment::{gather_bytes, prefetch_address};
use rumordb_types::{SqlError, SqlResult, SqlState};

use crate::long_values::LongValues;
use crate::loops::{gather_values, pack_bits, replace_unset_values, zip_values};
use crate::selection::list_set_bits;
use crate::short_values::{LONG_WORD, ShortValues, pack_word, unpack_words};
use crate::take::take_array;
use crate::vector::IntegerVector;

/// The words of more values than this do not fit in a core's cache.
const MAX_UNPACKED_COUNT: usize = 1 << 16;
/// More bytes than this do not either.
const MAX_CACHED_SIZE: usize = 1 << 19;
/// The rows between the dependent loads that are prefetched for a long value.
const PREFETCH_ROW_COUNT: usize = 6;

/// Assigns the ids 0, 1, ... to distinct values in the order of their first occurrence.
#[derive(Debug)]
pub struct ValueInterner {
    /// Converts values to bytes, unless they are text or bytes already.
    converter: Option<RowConverter>,
    bytes: Vec<u8>,
    /// The start of each id's value in `bytes`, and then their end.
    offsets: Vec<u64>,
    short_values: ShortValues,
    long_values: LongValues,
    max_long_size: usize,
    hasher: DefaultHashBuilder,
    /// The decoded values of a prefix of the ids.
    decoded_values: ArrayRef,
}

impl ValueInterner {
    /// Returns an empty interner for values of `data_type`.
    pub fn new(data_type: &DataType) -> SqlResult<Self> {
        let converter = match data_type {
            DataType::Utf8 | DataType::Binary => None,
            _ => Some(RowConverter::new(vec![SortField::new(data_type.clone())])?),
        };
        Ok(Self {
            converter,
            bytes: Vec::new(),
            offsets: vec![0],
            short_values: ShortValues::default(),
            long_values: LongValues::default(),
            max_long_size: 0,
            hasher: DefaultHashBuilder::default(),
            decoded_values: new_empty_array(data_type),
        })
    }

    /// Returns the id of each value of `array`, and NULL for each NULL.
    pub fn intern_values(&mut self, array: &ArrayRef) -> SqlResult<IntegerVector> {
        let (values, nulls) = (self.convert_to_bytes(array)?, array.logical_nulls());
        /// No value has this word, because its length is above 15 and it is not [`LONG_WORD`].
        const NULL_WORD: u128 = LONG_WORD - 1;
        let (data, bounds) = (values.value_data(), values.value_offsets());
        let mut words = zip_values(&bounds[..values.len()], &bounds[1..], move |start, end| {
            pack_word(&data[start as usize..], (end - start) as usize)
        });
        if let Some(nulls) = &nulls {
            replace_unset_values(&mut words, nulls.inner(), NULL_WORD);
        }
        // The hashes of the remaining long values, which are listed when the first is reached.
        let (mut ids, mut hashes) = (vec![0; words.len()], Vec::new().into_iter());
        for (row, (id, &word)) in ids.iter_mut().zip(&words).enumerate() {
            self.short_values.prefetch_words(&words[row..]);
            *id = match word {
                NULL_WORD => 0,
                LONG_WORD => {
                    if hashes.len() == 0 {
                        hashes = self.hash_long_values(&values, &words).into_iter();
                    }
                    let id = self.intern_long_value(values.value(row), hashes.as_slice());
                    hashes.next();
                    id
                }
                _ => self.short_values.find_id(word).unwrap_or_else(|position| {
                    self.add_short_value(position, word, values.value(row))
                }),
            };
        }
        let max_id = self.get_value_count().saturating_sub(1) as u32;
        Ok(IntegerVector::from_offsets(ids, 0, 1, max_id).with_nulls(nulls))
    }

    #[inline(never)]
    fn add_short_value(&mut self, position: usize, word: u128, value: &[u8]) -> u32 {
        let id = append_value(&mut self.bytes, &mut self.offsets, value);
        self.short_values.insert_word(position, word, id);
        id
    }

    #[inline(never)]
    fn hash_long_values(&self, values: &BinaryArray, words: &[u128]) -> Vec<u32> {
        let rows = list_set_bits(&pack_bits(words, |word| word == LONG_WORD));
        rows.iter().map(|&row| self.hash_value(values.value(row as usize))).collect()
    }

    fn hash_value(&self, value: &[u8]) -> u32 {
        (self.hasher.hash_one(value) >> 32) as u32
    }

    /// `hashes` are those of `value` and of the long values after it.
    #[inline(never)]
    fn intern_long_value(&mut self, value: &[u8], hashes: &[u32]) -> u32 {
        if self.bytes.len() > MAX_CACHED_SIZE && hashes.len() > 3 * PREFETCH_ROW_COUNT {
            let guess_id = |step| self.long_values.guess_id(hashes[step * PREFETCH_ROW_COUNT]);
            self.long_values.prefetch_slot(hashes[3 * PREFETCH_ROW_COUNT]);
            prefetch_address(self.offsets.as_ptr().wrapping_add(guess_id(2) as usize));
            let start =
                self.bytes.as_ptr().wrapping_add(self.offsets[guess_id(1) as usize] as usize);
            prefetch_address(start);
            prefetch_address(start.wrapping_add(value.len()));
        }
        self.find_long_value(value, hashes[0]).unwrap_or_else(|position| {
            let id = append_value(&mut self.bytes, &mut self.offsets, value);
            self.long_values.insert_id(position, hashes[0], id);
            self.max_long_size = self.max_long_size.max(value.len());
            id
        })
    }

    #[inline(always)]
    fn find_long_value(&self, value: &[u8], hash: u32) -> Result<u32, usize> {
        let is_equal = |id| get_slice(&self.bytes, &self.offsets, id as usize) == value;
        self.long_values.find_id(hash, is_equal)
    }

    /// Returns the id of each value of `array`, or `None` for NULL and for a value without one.
    pub fn find_ids(&self, array: &ArrayRef) -> SqlResult<Vec<Option<u32>>> {
        let find_id = |value: Option<&[u8]>| {
            let value = value?;
            let word = pack_word(value, value.len());
            if word != LONG_WORD {
                return self.short_values.find_id(word).ok();
            }
            self.find_long_value(value, self.hash_value(value)).ok()
        };
        Ok(self.convert_to_bytes(array)?.iter().map(find_id).collect())
    }

    /// Returns the number of ids that have been assigned.
    pub fn get_value_count(&self) -> usize {
        self.offsets.len() - 1
    }

    /// Returns the value of each id that has been assigned.
    pub fn get_values(&mut self) -> SqlResult<ArrayRef> {
        if self.decoded_values.len() == self.get_value_count() {
            return Ok(Arc::clone(&self.decoded_values));
        }
        if i32::try_from(self.bytes.len()).is_err() {
            let message = "the distinct values of one expression exceed 2 GiB in one partition";
            return Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message));
        }
        let new_ids =
            Vec::from_iter(self.decoded_values.len() as u32..self.get_value_count() as u32);
        let new_values = self.decode_values(&new_ids, None)?;
        self.decoded_values = match self.decoded_values.is_empty() {
            true => new_values,
            false => concat(&[&self.decoded_values, &new_values])?,
        };
        Ok(Arc::clone(&self.decoded_values))
    }

    /// Returns the value of each of `ids`, without keeping a second copy of all values.
    pub fn decode_ids(&self, ids: &IntegerVector) -> SqlResult<ArrayRef> {
        let (Some(nulls), Some(_)) = (&ids.nulls, &self.converter) else {
            return match ids.has_value() {
                true => self.decode_values(&ids.to_indices(0, 0), ids.nulls.clone()),
                false => Ok(new_null_array(self.decoded_values.data_type(), ids.length)),
            };
        };
        let values =
            self.decode_values(&ids.filter_values(nulls.inner()).to_indices(0, 0), None)?;
        let mut positions = 0..;
        let indices = nulls.iter().map(|is_valid| is_valid.then(|| positions.next())?);
        Ok(take(&values, &UInt32Array::from_iter(indices), None)?)
    }

    /// Returns the bytes of the longest value with more than 15, or 0.
    pub fn get_max_long_size(&self) -> usize {
        self.max_long_size
    }

    /// Returns whether some value has more than 15 bytes.
    fn has_long_values(&self) -> bool {
        !self.long_values.is_empty()
    }

    /// Returns the bytes of the value with `id`.
    pub fn get_value_size(&self, id: u32) -> usize {
        get_slice(&self.bytes, &self.offsets, id as usize).len()
    }

    /// With a converter, `nulls` must be `None`.
    fn decode_values(&self, ids: &[u32], nulls: Option<NullBuffer>) -> SqlResult<ArrayRef> {
        let values = if self.has_long_values() || ids.len() > MAX_UNPACKED_COUNT {
            gather_bytes(&self.bytes, &self.offsets, ids, nulls)?
        } else {
            // Without a long value, an id is the index of its word.
            let mut words = gather_values(self.short_values.get_words(), ids, |word| word);
            if let Some(nulls) = &nulls {
                replace_unset_values(&mut words, nulls.inner(), 0);
            }
            unpack_words(&words, nulls)
        };
        Ok(match (&self.converter, self.decoded_values.data_type()) {
            (Some(converter), _) => {
                converter.convert_rows(&converter.from_binary(values))?.remove(0)
            }
            (None, DataType::Utf8) => {
                let (offsets, bytes, nulls) = values.into_parts();
                // SAFETY: each value is empty, or a whole value of an array of this type.
                Arc::new(unsafe { StringArray::new_unchecked(offsets, bytes, nulls) })
            }
            (None, _) => Arc::new(values),
        })
    }

    /// Returns the size of the buffers.
    pub fn get_byte_count(&self) -> usize {
        let value_byte_count = self.bytes.capacity() + size_of::<u64>() * self.offsets.capacity();
        value_byte_count
            + self.long_values.get_byte_count()
            + self.short_values.get_byte_count()
            + self.decoded_values.get_array_memory_size()
    }

    fn convert_to_bytes(&self, array: &ArrayRef) -> SqlResult<BinaryArray> {
        let (data_type, expected_type) = (array.data_type(), self.decoded_values.data_type());
        if data_type != expected_type {
            return Err(SqlError::internal(format!(
                "expected values of type {expected_type}, not {data_type}"
            )));
        }
        Ok(match (&self.converter, data_type) {
            (Some(converter), _) => {
                converter.convert_columns(std::slice::from_ref(array))?.try_into_binary()?
            }
            (None, DataType::Utf8) => array.as_string().clone().into(),
            (None, _) => array.as_binary().clone(),
        })
    }
}

/// Returns the id of the new `value`.
fn append_value(bytes: &mut Vec<u8>, offsets: &mut Vec<u64>, value: &[u8]) -> u32 {
    bytes.extend_from_slice(value);
    offsets.push(bytes.len() as u64);
    offsets.len() as u32 - 2
}

fn get_slice<'a>(bytes: &'a [u8], offsets: &[u64], id: usize) -> &'a [u8] {
    &bytes[offsets[id] as usize..offsets[id + 1] as usize]
}

impl IntegerVector {
    /// Returns the element of `values` that each value of this vector is the index of.
    pub fn resolve_ids(&self, values: &dyn Array) -> SqlResult<ArrayRef> {
        if !self.has_value() {
            return Ok(new_null_array(values.data_type(), self.length));
        }
        if self.bounds.min < 0 || self.bounds.max >= values.len() as i128 {
            let (bounds, value_count) = (self.bounds, values.len());
            return Err(SqlError::internal(format!("ids in {bounds:?} for {value_count} values")));
        }
        if self.nulls.is_none() {
            return take_array(values, &self.to_indices(0, 0));
        }
        Ok(take(values, &UInt32Array::new(self.to_indices(0, 0), self.nulls.clone()), None)?)
    }
}
