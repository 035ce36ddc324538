//! The stored form of one block.
//!
//! A block in memory keeps stale values: those of deleted keys, in its bounds, and among the interned
//! texts. The stored form has only the values of the rows that exist.

use std::sync::Arc;

use arrow::buffer::BooleanBuffer;
use bytes::Bytes;
use itertools::Itertools;
use rumordb_kernels::{
    IntegerVector, PackedBits, PackedVector, RankIndex, build_bitmap, count_set_bits, list_set_bits,
};
use rumordb_segment::Fingerprints;
use rumordb_types::{ColumnId, SqlResult};
use serde::{Deserialize, Serialize};

use super::assembly::spread_values;
use super::block::{CachedColumn, EntryValues, SegmentBlock};
use super::segment_keys::StoredKeys;
use super::state::KeyColumn;
use crate::wire::{decode_array, encode_array};

#[derive(Serialize, Deserialize)]
pub(super) struct SavedBlock {
    /// Identifies the segment, whose id lasts only for one process.
    pub column_digest: u64,
    /// Present if the block had dropped its hashes.
    fingerprints: Option<Fingerprints>,
    matches: PackedBits,
    columns: Vec<SavedColumn>,
}

#[derive(Serialize, Deserialize)]
struct SavedColumn {
    id: ColumnId,
    /// The entries that have a row in which the column is not NULL.
    valid_entries: PackedBits,
    /// For each of those, its integer, or its index in `distinct_values`.
    values: PackedVector,
    distinct_values: Option<Bytes>,
}

impl SavedBlock {
    pub fn encode_block(key_column: &KeyColumn, block: &SegmentBlock) -> SqlResult<Self> {
        let EntryValues { matches, columns } = &block.values;
        let columns = columns.iter();
        Ok(Self {
            column_digest: key_column.column.compute_digest(),
            fingerprints: block.keys.copy_fingerprints(),
            matches: PackedBits::pack_bits(matches),
            columns: columns
                .map(|(column, values)| SavedColumn::encode_column(column, values, matches))
                .try_collect()?,
        })
    }

    /// Returns the block of `key_column` with those of `columns` that were saved.
    pub fn decode_block(
        self,
        key_column: &KeyColumn,
        columns: &[Arc<CachedColumn>],
    ) -> SqlResult<SegmentBlock> {
        let keys = match self.fingerprints {
            Some(fingerprints) => StoredKeys::from_fingerprints(&key_column.column, fingerprints),
            None => StoredKeys::read_keys(&key_column.segment, &key_column.column)?.0,
        };
        let matches = unpack_bits(&self.matches, keys.get_count())?;
        let decode_column = |column: &Arc<CachedColumn>| {
            let saved = self.columns.iter().find(|saved| saved.id == column.definition.id)?;
            Some(saved.decode_column(column, &matches).map(|values| (Arc::clone(column), values)))
        };
        let columns = columns.iter().filter_map(decode_column).try_collect()?;
        Ok(SegmentBlock { keys: Arc::new(keys), values: EntryValues { matches, columns } })
    }
}

impl SavedColumn {
    fn encode_column(
        column: &CachedColumn,
        values: &IntegerVector,
        matches: &BooleanBuffer,
    ) -> SqlResult<Self> {
        let valid_entries = matches & &values.find_valid_rows();
        let mut values = match count_set_bits(&valid_entries) {
            0 => IntegerVector::repeat_value(Some(0), 0),
            _ => values.filter_values(&valid_entries).compact_values(),
        };
        let mut distinct_values = None;
        if let Some(id_count) = column.encoding.count_values().filter(|_| values.get_length() > 0) {
            let ids = values.to_indices(0, 0);
            let used_ids = build_bitmap(id_count, ids.iter().copied());
            let build_vector = |ids| IntegerVector::from_offsets(ids, 0, 1, id_count as u32 - 1);
            values = build_vector(RankIndex::new(&used_ids).find_ranks(&ids)).compact_values();
            let array = column.encoding.decode_vector(&build_vector(list_set_bits(&used_ids)))?;
            distinct_values = Some(encode_array(array)?);
        }
        Ok(Self {
            id: column.definition.id,
            valid_entries: PackedBits::pack_bits(&valid_entries),
            values: PackedVector::pack_vector(&values),
            distinct_values,
        })
    }

    fn decode_column(
        &self,
        column: &CachedColumn,
        matches: &BooleanBuffer,
    ) -> SqlResult<IntegerVector> {
        let valid_entries = unpack_bits(&self.valid_entries, matches.len())?;
        let mut values = self.values.unpack_vector(count_set_bits(&valid_entries))?;
        if values.get_length() == 0 {
            return Ok(IntegerVector::repeat_value(None, matches.len()));
        } else if let Some(bytes) = &self.distinct_values {
            let ids = column.encoding.encode_array(&decode_array(bytes)?)?;
            values = ids.take_values(&values.to_indices(0, 0));
        }
        // A key without a row repeats another key's value, so that the column needs no NULL for it.
        let nulls = Some((&valid_entries | &!matches).into());
        let values = spread_values(&valid_entries, vec![values]).remove(0).with_nulls(nulls);
        Ok(IntegerVector::build_table(&[values]))
    }
}

fn unpack_bits(bits: &PackedBits, length: usize) -> SqlResult<BooleanBuffer> {
    Ok(bits.unpack_bits(length)?.unwrap_or_else(|| BooleanBuffer::new_set(length)))
}
