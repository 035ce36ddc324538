//! Dense ids for values of any type. A short value is hashed and compared as two integers.

use std::hash::BuildHasher;
use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, AsArray, BinaryArray, StringArray, UInt32Array, new_empty_array,
    new_null_array,
};
use arrow::compute::{concat, take};
use arrow::datatypes::DataType;
use arrow::row::{RowConverter, SortField};
use hashbrown::{DefaultHashBuilder, HashTable};
use rumordb_types::{SqlError, SqlResult, SqlState};

use crate::group_table::GroupTable;
use crate::loops::gather_values;
use crate::take::{gather_bytes, take_array};
use crate::vector::IntegerVector;

/// The last of 16 bytes holds the length.
const MAX_SHORT_LENGTH: usize = 15;
const UNASSIGNED_ID: u32 = u32::MAX;

/// Assigns the ids 0, 1, ... to distinct values in the order of their first occurrence.
#[derive(Debug)]
pub struct ValueInterner {
    /// Converts values to bytes, unless they are text or bytes already.
    converter: Option<RowConverter>,
    bytes: Vec<u8>,
    /// The start of each id's value in `bytes`, and then their end.
    offsets: Vec<u64>,
    short_values: GroupTable,
    /// The id of each group of `short_values`.
    short_ids: Vec<u32>,
    /// The id of each other value, and the upper half of its hash.
    long_ids: HashTable<(u32, u32)>,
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
            short_values: GroupTable::new(2),
            short_ids: Vec::new(),
            long_ids: HashTable::new(),
            hasher: DefaultHashBuilder::default(),
            decoded_values: new_empty_array(data_type),
        })
    }

    /// Returns the id of each value of `array`, and NULL for each NULL.
    pub fn intern_values(&mut self, array: &ArrayRef) -> SqlResult<IntegerVector> {
        let (values, nulls) = (self.convert_to_bytes(array)?, array.logical_nulls());
        let groups = self.group_short_values(&values);
        let mut ids = gather_values(&self.short_ids, &groups, |id| id);
        let mut groups = groups.into_iter();
        let Self { bytes, offsets, short_ids, long_ids, hasher, .. } = self;
        let intern_value = |index| {
            let value = values.value(index);
            let group = if value.len() <= MAX_SHORT_LENGTH { groups.next() } else { None };
            if nulls.as_ref().is_some_and(|nulls| nulls.is_null(index)) {
                return 0;
            }
            if let Some(id) = group.map(|group| &mut short_ids[group as usize]) {
                if *id == UNASSIGNED_ID {
                    *id = append_value(bytes, offsets, value);
                }
                return *id;
            }
            let hash = (hasher.hash_one(value) >> 32) as u32;
            let is_equal = |&(id, other_hash): &_| {
                other_hash == hash && get_slice(bytes, offsets, id as usize) == value
            };
            let entry = long_ids.entry(widen_hash(hash), is_equal, |&(_, hash)| widen_hash(hash));
            entry.or_insert_with(|| (append_value(bytes, offsets, value), hash)).get().0
        };
        if ids.len() < array.len() || ids.contains(&UNASSIGNED_ID) {
            ids = (0..array.len()).map(intern_value).collect();
        }
        let max_id = self.get_value_count().saturating_sub(1) as u32;
        Ok(IntegerVector::from_offsets(ids, 0, 1, max_id).with_nulls(nulls))
    }

    /// Returns the group of each of `values` that is short.
    fn group_short_values(&mut self, values: &BinaryArray) -> Vec<u32> {
        let mut columns = [(); 2].map(|()| Vec::with_capacity(values.len()));
        for bounds in values.value_offsets().windows(2) {
            if let Some([low, high]) = pack_short_value(
                &values.values()[bounds[0] as usize..],
                (bounds[1] - bounds[0]) as usize,
            ) {
                columns[0].push(low);
                columns[1].push(high);
            }
        }
        let groups = self
            .short_values
            .assign_ids(columns[0].len(), &columns.map(IntegerVector::from_integers));
        self.short_ids.resize(self.short_values.get_group_count(), UNASSIGNED_ID);
        groups
    }

    /// Returns the id of each value of `array`, or `None` for NULL and for a value without one.
    pub fn find_ids(&self, array: &ArrayRef) -> SqlResult<Vec<Option<u32>>> {
        let find_id = |value: Option<&[u8]>| {
            let value = value?;
            if let Some(key) = pack_short_value(value, value.len()) {
                return Some(self.short_ids[self.short_values.find_id(&key)? as usize])
                    .filter(|&id| id != UNASSIGNED_ID);
            }
            let is_equal =
                |&(id, _): &_| get_slice(&self.bytes, &self.offsets, id as usize) == value;
            Some(
                self.long_ids
                    .find(widen_hash((self.hasher.hash_one(value) >> 32) as u32), is_equal)?
                    .0,
            )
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
        let new_values = self.decode_values(&new_ids)?;
        self.decoded_values = match self.decoded_values.is_empty() {
            true => new_values,
            false => concat(&[&self.decoded_values, &new_values])?,
        };
        Ok(Arc::clone(&self.decoded_values))
    }

    /// Returns the value of each of `ids`, without keeping a second copy of all values.
    pub fn decode_ids(&self, ids: &IntegerVector) -> SqlResult<ArrayRef> {
        let valid_ids =
            ids.nulls.as_ref().map_or(ids.clone(), |nulls| ids.filter_values(nulls.inner()));
        let values = self.decode_values(&valid_ids.to_indices(0, 0))?;
        let Some(nulls) = &ids.nulls else { return Ok(values) };
        let mut positions = 0..;
        let indices = nulls.iter().map(|is_valid| is_valid.then(|| positions.next())?);
        Ok(take(&values, &UInt32Array::from_iter(indices), None)?)
    }

    /// Returns whether some value has more than 15 bytes.
    pub fn has_long_values(&self) -> bool {
        !self.long_ids.is_empty()
    }

    /// Returns the bytes of the value with `id`.
    pub fn get_value_size(&self, id: u32) -> usize {
        get_slice(&self.bytes, &self.offsets, id as usize).len()
    }

    fn decode_values(&self, ids: &[u32]) -> SqlResult<ArrayRef> {
        let values = gather_bytes(&self.bytes, &self.offsets, ids, None)?;
        Ok(match (&self.converter, self.decoded_values.data_type()) {
            (Some(converter), _) => {
                converter.convert_rows(&converter.from_binary(values))?.remove(0)
            }
            (None, DataType::Utf8) => Arc::new(StringArray::try_from_binary(values)?),
            (None, _) => Arc::new(values),
        })
    }

    /// Returns the size of the buffers.
    pub fn get_byte_count(&self) -> usize {
        let value_byte_count = self.bytes.capacity() + size_of::<u64>() * self.offsets.capacity();
        value_byte_count
            + self.long_ids.allocation_size()
            + self.short_values.get_byte_count()
            + 4 * self.short_ids.capacity()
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

/// Returns the first `length` of `bytes` as two integers, if they are a short value.
#[inline]
fn pack_short_value(bytes: &[u8], length: usize) -> Option<[i64; 2]> {
    (length <= MAX_SHORT_LENGTH).then(|| {
        let word = match bytes.first_chunk() {
            Some(&chunk) => u128::from_le_bytes(chunk) & !(u128::MAX << (8 * length)),
            None => {
                bytes[..length].iter().rev().fold(0, |word, &byte| word << 8 | u128::from(byte))
            }
        };
        [word as i64, (word >> 64) as i64 | (length as i64) << 56]
    })
}

/// Returns the id of the new `value`.
fn append_value(bytes: &mut Vec<u8>, offsets: &mut Vec<u64>, value: &[u8]) -> u32 {
    bytes.extend_from_slice(value);
    offsets.push(bytes.len() as u64);
    offsets.len() as u32 - 2
}

/// The table uses both the lowest and the highest bits of a hash.
fn widen_hash(hash: u32) -> u64 {
    u64::from(hash) << 32 | u64::from(hash)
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
