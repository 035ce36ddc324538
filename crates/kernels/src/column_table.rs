//! Several columns that are gathered at the same indices.
//!
//! A gather from a large table costs a cache miss per row, so narrow columns share one word per
//! entry. One gather then serves all of them, and the table is as small as their ranges allow.

use arrow::buffer::{BooleanBuffer, NullBuffer, ScalarBuffer};

use crate::loops::{gather_values, map_values, update_values};
use crate::selection::{filter_bits, filter_values, take_bits};
use crate::vector::{Bounds, IntegerVector, concatenate_nulls, merge_value_bounds};

/// The number of entries that are packed together, within the first-level cache.
const CHUNK_SIZE: usize = 2048;

/// Nullable integer columns of equal length.
#[derive(Debug)]
pub struct ColumnTable {
    words: Words,
    columns: Vec<TableColumn>,
}

#[derive(Debug)]
enum Words {
    U8(Vec<u8>),
    U16(Vec<u16>),
    U32(Vec<u32>),
}

/// Evaluates to the words of the same width that `$body` computes from the vector `$values`.
macro_rules! map_words {
    ($words:expr, $values:ident => $body:expr) => {
        match $words {
            Words::U8($values) => Words::U8($body),
            Words::U16($values) => Words::U16($body),
            Words::U32($values) => Words::U32($body),
        }
    };
}

#[derive(Debug)]
enum TableColumn {
    /// Offsets from the lower bound, at this bit of the words.
    Packed {
        bounds: Bounds,
        shift: u32,
        nulls: Option<NullBuffer>,
    },
    Separate(IntegerVector),
    Mapped(MappedColumn),
}

/// A column whose values can be ids that stand for other values.
#[derive(Debug)]
pub struct MappedColumn {
    /// The values, or their ids.
    pub values: IntegerVector,
    /// The value for each id, and then that for NULL.
    pub mapping: Option<IntegerVector>,
}

impl MappedColumn {
    fn resolve_ids(&self, ids: IntegerVector) -> IntegerVector {
        let Some(mapping) = &self.mapping else { return ids };
        mapping.take_values(&ids.to_indices(0, mapping.length as u32 - 1))
    }
}

/// The words of a [`ColumnTable`] at some indices, once a column has needed them.
#[derive(Debug, Default)]
pub struct GatheredWords(Option<ScalarBuffer<u32>>);

impl ColumnTable {
    /// Concatenates the pieces of each column. Pieces with equal indices must have equal lengths.
    pub fn build_table(columns: &[Vec<IntegerVector>]) -> Self {
        let (mut packed_columns, mut used_bit_count) = (Vec::new(), 0);
        let columns = columns.iter().map(|pieces| {
            let (bounds, shift) = (merge_value_bounds(pieces), used_bit_count);
            let width = u128::BITS - bounds.get_span().leading_zeros();
            if width == 0 || shift + width > u32::BITS || i64::try_from(bounds.min).is_err() {
                return TableColumn::Separate(IntegerVector::build_table(pieces));
            }
            used_bit_count += width;
            packed_columns.push((pieces.as_slice(), bounds.min, shift));
            TableColumn::Packed { bounds, shift, nulls: concatenate_nulls(pieces) }
        });
        let columns = columns.collect();
        let words = match used_bit_count {
            0..=8 => Words::U8(pack_columns(&packed_columns, |word| word as u8)),
            9..=16 => Words::U16(pack_columns(&packed_columns, |word| word as u16)),
            _ => Words::U32(pack_columns(&packed_columns, |word| word)),
        };
        Self { words, columns }
    }

    /// Returns the table of `columns`. A single column that packing would not shrink is not copied.
    pub fn from_columns(mut columns: Vec<IntegerVector>) -> Self {
        if let [column] = &columns[..]
            && let width = u128::BITS - column.bounds.get_span().leading_zeros()
            && column.get_byte_count()
                <= column.length * width.div_ceil(8).next_power_of_two() as usize
        {
            let columns = vec![TableColumn::Separate(columns.remove(0))];
            return Self { words: Words::U8(Vec::new()), columns };
        }
        Self::build_table(&columns.into_iter().map(|column| vec![column]).collect::<Vec<_>>())
    }

    /// Returns the table of `columns` for up to `row_count` gathers. If those are fewer than the
    /// entries, nothing is packed, and only the gathered ids are resolved.
    pub fn from_mapped_columns(columns: Vec<MappedColumn>, row_count: usize) -> Self {
        if columns.iter().any(|column| row_count < column.values.length) {
            let columns = columns.into_iter().map(TableColumn::Mapped).collect();
            return Self { words: Words::U8(Vec::new()), columns };
        }
        Self::from_columns(
            columns.iter().map(|column| column.resolve_ids(column.values.clone())).collect(),
        )
    }

    /// Returns the entries at the set bits of `mask`, which has one bit per entry.
    pub fn filter_entries(&self, mask: &BooleanBuffer) -> Self {
        let words =
            map_words!(&self.words, words => filter_values(words, &mask.slice(0, words.len())));
        self.replace_entries(
            words,
            |column| column.filter_values(mask),
            |bits| filter_bits(bits, mask),
        )
    }

    /// Returns the entries at `indices`. An entry is unspecified for an index beyond the last.
    pub fn take_entries(&self, indices: &[u32]) -> Self {
        let words = map_words!(&self.words, words => gather_values(words, indices, |word| word));
        self.replace_entries(
            words,
            |column| column.take_values(indices),
            |bits| take_bits(bits, indices),
        )
    }

    fn replace_entries(
        &self,
        words: Words,
        select_values: impl Fn(&IntegerVector) -> IntegerVector,
        select_bits: impl Fn(&BooleanBuffer) -> BooleanBuffer,
    ) -> Self {
        let select_column = |column: &TableColumn| match *column {
            TableColumn::Separate(ref values) => TableColumn::Separate(select_values(values)),
            TableColumn::Mapped(MappedColumn { ref values, ref mapping }) => {
                TableColumn::Mapped(MappedColumn {
                    values: select_values(values),
                    mapping: mapping.clone(),
                })
            }
            TableColumn::Packed { bounds, shift, ref nulls } => {
                let nulls = nulls.as_ref().map(|nulls| select_bits(nulls.inner()).into());
                TableColumn::Packed { bounds, shift, nulls }
            }
        };
        Self { words, columns: self.columns.iter().map(select_column).collect() }
    }

    /// Returns the values of the column with `index` at `indices`, with which `gathered` must have
    /// been used if it is not new.
    pub fn take_column(
        &self,
        index: usize,
        indices: &[u32],
        gathered: &mut GatheredWords,
    ) -> IntegerVector {
        let (bounds, shift, nulls) = match &self.columns[index] {
            TableColumn::Separate(column) => return column.take_values(indices),
            TableColumn::Mapped(column) => {
                return column.resolve_ids(column.values.take_values(indices));
            }
            TableColumn::Packed { bounds, shift, nulls } => (*bounds, *shift, nulls),
        };
        let words = gathered.0.get_or_insert_with(|| match &self.words {
            Words::U8(words) => gather_values(words, indices, u32::from).into(),
            Words::U16(words) => gather_values(words, indices, u32::from).into(),
            Words::U32(words) => gather_values(words, indices, |word| word).into(),
        });
        let max_offset = bounds.get_span() as u32;
        let mask = u32::MAX >> max_offset.leading_zeros();
        let read_offset = move |word: u32| word >> shift & mask;
        let values = match (i32::try_from(bounds.min), i32::try_from(bounds.max)) {
            (Ok(0), Ok(_)) if self.columns.len() == 1 => {
                IntegerVector::from_lanes::<i32>(words.inner().clone(), bounds)
            }
            (Ok(base), Ok(_)) => IntegerVector::from_lanes(
                map_values(words, move |word| base.wrapping_add_unsigned(read_offset(word))),
                bounds,
            ),
            _ => IntegerVector::from_offsets(
                map_values(words, read_offset),
                bounds.min as i64,
                1,
                max_offset,
            ),
        };
        values.with_nulls(nulls.as_ref().map(|nulls| take_bits(nulls.inner(), indices).into()))
    }

    /// Returns the size of the buffers.
    pub fn get_byte_count(&self) -> usize {
        let count_bytes = |column: &TableColumn| match column {
            TableColumn::Packed { nulls, .. } => {
                nulls.as_ref().map_or(0, |nulls| nulls.buffer().len())
            }
            TableColumn::Separate(values) | TableColumn::Mapped(MappedColumn { values, .. }) => {
                values.get_byte_count()
            }
        };
        self.columns.iter().map(count_bytes).sum::<usize>()
            + match &self.words {
                Words::U8(words) => words.len(),
                Words::U16(words) => 2 * words.len(),
                Words::U32(words) => 4 * words.len(),
            }
    }
}

/// Returns the word of each entry. Each of `columns` has its pieces, its base and its first bit.
fn pack_columns<T: Copy>(
    columns: &[(&[IntegerVector], i128, u32)],
    narrow_word: impl Fn(u32) -> T + Copy,
) -> Vec<T> {
    let lengths = columns.iter().take(1).flat_map(|(pieces, ..)| *pieces).map(|piece| piece.length);
    let mut table = Vec::with_capacity(lengths.clone().sum());
    for (piece_index, length) in lengths.enumerate() {
        for start in (0..length).step_by(CHUNK_SIZE) {
            let mut words = vec![0; CHUNK_SIZE.min(length - start)];
            for &(pieces, base, shift) in columns {
                let offsets =
                    pieces[piece_index].slice_values(start, words.len()).to_indices(base, 0);
                update_values(&mut words, &offsets, move |word, offset| word | offset << shift);
            }
            table.extend(map_values(&words, narrow_word));
        }
    }
    table
}
