//! The stored form of one block.
//!
//! A block in memory keeps stale values: those of deleted keys, in its bounds, and among the interned
//! texts. The stored form has only the values of the rows that exist.

use std::sync::Arc;

use arrow::buffer::BooleanBuffer;
use itertools::Itertools;
use rumordb_kernels::{IntegerVector, PackedBits, count_set_bits};
use rumordb_segment::Fingerprints;
use rumordb_types::{ColumnId, SqlResult};
use serde::{Deserialize, Serialize};

use super::assembly::spread_values;
use super::block::{CachedColumn, EntryValues, SegmentBlock};
use super::segment_keys::StoredKeys;
use super::state::KeyColumn;
use crate::saved_records::SavedValues;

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
    /// The value of each of those.
    values: SavedValues,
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
        let values = match count_set_bits(&valid_entries) {
            0 => IntegerVector::repeat_value(Some(0), 0),
            _ => values.filter_values(&valid_entries).compact_values(),
        };
        Ok(Self {
            id: column.definition.id,
            valid_entries: PackedBits::pack_bits(&valid_entries),
            values: SavedValues::encode_values(&values, &column.encoding)?,
        })
    }

    fn decode_column(
        &self,
        column: &CachedColumn,
        matches: &BooleanBuffer,
    ) -> SqlResult<IntegerVector> {
        let valid_entries = unpack_bits(&self.valid_entries, matches.len())?;
        let values = self.values.decode_values(count_set_bits(&valid_entries), &column.encoding)?;
        if values.get_length() == 0 {
            return Ok(IntegerVector::repeat_value(None, matches.len()));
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
