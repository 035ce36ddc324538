//! The stored values of a dimension's columns for a sorted list of keys.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::BooleanBufferBuilder;
use arrow::buffer::{BooleanBuffer, ScalarBuffer};
use datafusion::execution::memory_pool::MemoryPool;
use itertools::Itertools;
use rumordb_kernels::{
    IntegerVector, NO_POSITION, build_bitmap, count_set_bits, filter_bits, filter_values,
    list_set_bits, pack_bits, search_sorted_hashes, take_bits,
};
use rumordb_types::array::build_array;
use rumordb_types::{ColumnDefinition, ColumnId, SqlResult, Value, VersionVector};

use super::protocol::KeyedRow;
use super::segment_keys::StoredKeys;
use crate::scan::Encoding;
use crate::wire::build_protocol_error;

/// Lists whose lengths differ by less than this factor are merged, instead of searched.
const MAX_MERGED_LENGTH_RATIO: usize = 6;

/// A column of a dimension. Vectors are comparable only if they belong to the same instance, because
/// a column that is discarded and cached again numbers its texts anew.
pub(super) struct CachedColumn {
    pub definition: ColumnDefinition,
    pub encoding: Encoding,
    /// The erasures in every cut whose values it interns. An interner never removes a value, and a
    /// query evaluates all of them, so the column serves no cut with a further erasure (I10).
    /// `None` if the values are integers, of which a query reads only those of existing rows.
    pub erasures: Option<VersionVector>,
}

/// The dimension's row, or its absence, for each of some keys.
#[derive(Clone)]
pub(super) struct EntryValues {
    /// Whether each key has a row.
    pub matches: BooleanBuffer,
    /// One value for each key. It is unspecified for a key without a row.
    pub columns: Vec<(Arc<CachedColumn>, IntegerVector)>,
}

/// Rows that the owners have sent.
#[derive(Clone)]
pub(super) struct Block {
    /// The ascending hashes of the keys.
    pub hashes: ScalarBuffer<u64>,
    pub values: EntryValues,
}

/// The values for the keys of one segment.
#[derive(Clone)]
pub(super) struct SegmentBlock {
    pub keys: Arc<StoredKeys>,
    pub values: EntryValues,
}

impl CachedColumn {
    /// Returns whether it may receive the values at `cut`.
    pub fn accepts_cut(&self, cut: &VersionVector) -> bool {
        self.erasures.as_ref().is_none_or(|erasures| cut.covers(erasures))
    }

    /// Returns whether it may hold a value that one of `erasures` has erased.
    pub fn precedes_erasures(&self, erasures: &VersionVector) -> bool {
        self.erasures.as_ref().is_some_and(|own_erasures| !own_erasures.covers(erasures))
    }

    pub fn is_in(self: &Arc<Self>, columns: &[Arc<Self>]) -> bool {
        columns.iter().any(|column| Arc::ptr_eq(column, self))
    }
}

impl EntryValues {
    pub fn find_column(&self, column: &Arc<CachedColumn>) -> Option<&IntegerVector> {
        self.columns.iter().find(|(other, _)| Arc::ptr_eq(other, column)).map(|(_, values)| values)
    }

    pub fn has_columns(&self, columns: &[Arc<CachedColumn>]) -> bool {
        columns.iter().all(|column| self.find_column(column).is_some())
    }

    pub fn take_entries(&self, entries: &[u32]) -> Self {
        let matches = match count_set_bits(&self.matches) == self.matches.len() {
            true => BooleanBuffer::new_set(entries.len()),
            false => take_bits(&self.matches, entries),
        };
        self.map_columns(matches, |values| values.take_stored_values(entries))
    }

    pub fn filter_entries(&self, mask: &BooleanBuffer) -> Self {
        self.map_columns(filter_bits(&self.matches, mask), |values| values.filter_values(mask))
    }

    pub fn slice_entries(&self, entries: Range<usize>) -> Self {
        let (start, length) = (entries.start, entries.len());
        let matches = self.matches.slice(start, length);
        self.map_columns(matches, |values| values.slice_values(start, length))
    }

    fn map_columns(
        &self,
        matches: BooleanBuffer,
        select_values: impl Fn(&IntegerVector) -> IntegerVector,
    ) -> Self {
        let columns = self.columns.iter();
        let columns = columns.map(|(column, values)| (Arc::clone(column), select_values(values)));
        Self { matches, columns: columns.collect() }
    }

    /// Concatenates `pieces`, each of which has exactly `columns`, in the smallest representation.
    pub fn concatenate_pieces(pieces: &[Self], columns: &[Arc<CachedColumn>]) -> Self {
        let mut matches = BooleanBufferBuilder::new(0);
        pieces.iter().for_each(|piece| matches.append_buffer(&piece.matches));
        let concatenate_column = |(index, column): (usize, &Arc<CachedColumn>)| {
            let vectors = pieces.iter().map(|piece| piece.columns[index].1.clone()).collect_vec();
            (Arc::clone(column), IntegerVector::build_table(&vectors))
        };
        Self {
            matches: matches.finish(),
            columns: columns.iter().enumerate().map(concatenate_column).collect(),
        }
    }

    /// Gives each column that has interned more values than there are keys an encoding of only theirs.
    pub fn reduce_encodings(&mut self, pool: &Arc<dyn MemoryPool>) -> SqlResult<()> {
        for (column, values) in &mut self.columns {
            if let Encoding::Interned(shared) = &column.encoding
                && column.encoding.count_values() > Some(self.matches.len())
            {
                let array = shared.interner.lock().0.decode_ids(values)?;
                let encoding = Encoding::create_interned(array.data_type(), pool)?;
                *values = encoding.encode_array(&array)?;
                *column = Arc::new(CachedColumn {
                    definition: column.definition.clone(),
                    encoding,
                    erasures: None,
                });
            }
        }
        Ok(())
    }

    pub fn get_byte_count(&self) -> usize {
        let column_sizes = self.columns.iter().map(|(_, values)| values.get_byte_count());
        self.matches.len() / 8 + column_sizes.sum::<usize>()
    }
}

impl Block {
    /// Returns `columns` of `rows`, which are in hash order and have the columns `column_ids`.
    pub fn from_rows(
        rows: &[KeyedRow],
        column_ids: &[ColumnId],
        columns: &[Arc<CachedColumn>],
    ) -> SqlResult<Self> {
        if rows.iter().flat_map(|(_, row)| row).any(|row| row.len() != column_ids.len()) {
            return Err(build_protocol_error(format!("expected {} columns", column_ids.len())));
        }
        let build_column = |column: &Arc<CachedColumn>| {
            let ColumnDefinition { id, column_type, .. } = column.definition;
            let index = column_ids.iter().position(|other| *other == id);
            let index =
                index.ok_or_else(|| build_protocol_error(format!("expected column {id}")))?;
            let values =
                rows.iter().map(|(_, row)| row.as_ref().map_or(&Value::Null, |row| &row[index]));
            Ok((
                Arc::clone(column),
                column.encoding.encode_array(&build_array(column_type, values)?)?,
            ))
        };
        let values = EntryValues {
            matches: rows.iter().map(|(_, row)| row.is_some()).collect(),
            columns: columns.iter().map(build_column).collect::<SqlResult<_>>()?,
        };
        // A key without a row repeats another key's values, so that the columns need no NULL for it.
        let first_match = values.matches.set_indices().next().unwrap_or(0);
        let entries = values.matches.iter().enumerate();
        let entries =
            entries.map(|(entry, has_row)| if has_row { entry } else { first_match } as u32);
        let columns = values.take_entries(&entries.collect_vec()).columns;
        Ok(Self {
            hashes: rows.iter().map(|(hash, _)| *hash).collect(),
            values: EntryValues { columns, ..values },
        })
    }
}

impl SegmentBlock {
    /// Returns the block with exactly `columns`, if it has them all.
    pub fn select_columns(&self, columns: &[Arc<CachedColumn>]) -> Option<Self> {
        let select_column =
            |column| Some((Arc::clone(column), self.values.find_column(column)?.clone()));
        let columns = columns.iter().map(select_column).collect::<Option<_>>()?;
        let values = EntryValues { matches: self.values.matches.clone(), columns };
        Some(Self { keys: Arc::clone(&self.keys), values })
    }

    /// Gives the keys that `changes` has too their values there, and removes the columns that
    /// `changes` lacks. A buffer is copied only if it is shared.
    pub fn apply_changes(&mut self, changes: &Block) -> SqlResult<()> {
        self.replace_entries(self.keys.find_entries(&changes.hashes)?, changes);
        Ok(())
    }

    /// Does what [`Self::apply_changes`] does, given the result of [`StoredKeys::find_entries`].
    pub fn replace_entries(&mut self, found_entries: (Vec<u32>, Vec<u32>), changes: &Block) {
        let (entries, change_entries) = found_entries;
        let EntryValues { matches, columns } = &mut self.values;
        let has_row = take_bits(&changes.values.matches, &change_entries);
        let flipped_entries = filter_values(&entries, &(&has_row ^ &take_bits(matches, &entries)));
        if !flipped_entries.is_empty() {
            *matches = &*matches ^ &build_bitmap(matches.len(), flipped_entries);
        }
        let [entries, change_entries] =
            [entries, change_entries].map(|list| filter_values(&list, &has_row));
        columns.retain_mut(|(column, values)| {
            let Some(new_values) = changes.values.find_column(column) else { return false };
            values.replace_values(&entries, &new_values.take_values(&change_entries));
            true
        });
    }
}

/// Returns the indices in `left` and in `right` of the hashes that both ascending lists have.
pub(super) fn intersect_hashes(left: &[u64], right: &[u64]) -> (Vec<u32>, Vec<u32>) {
    if left.len() < right.len() {
        let (right_indices, left_indices) = intersect_hashes(right, left);
        return (left_indices, right_indices);
    } else if left.len() < right.len() * MAX_MERGED_LENGTH_RATIO {
        return merge_hashes(left, right);
    }
    let indices = search_sorted_hashes(left, right);
    let is_found = pack_bits(&indices, |index| index != NO_POSITION);
    (filter_values(&indices, &is_found), list_set_bits(&is_found))
}

/// Does what [`intersect_hashes`] does in one pass without branches. `right` is the shorter list.
fn merge_hashes(left: &[u64], right: &[u64]) -> (Vec<u32>, Vec<u32>) {
    let (mut left_indices, mut right_indices) = (vec![0; right.len()], vec![0; right.len()]);
    let (mut left_index, mut right_index, mut count) = (0, 0, 0);
    while let (Some(left_hash), Some(right_hash)) = (left.get(left_index), right.get(right_index)) {
        (left_indices[count], right_indices[count]) = (left_index as u32, right_index as u32);
        count += usize::from(left_hash == right_hash);
        left_index += usize::from(left_hash <= right_hash);
        right_index += usize::from(right_hash <= left_hash);
    }
    left_indices.truncate(count);
    right_indices.truncate(count);
    (left_indices, right_indices)
}
