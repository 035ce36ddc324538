//! Assembles a gather table from pieces that arrive in any order, without holding the pieces.

use arrow::array::BooleanBufferBuilder;
use arrow::buffer::BooleanBuffer;

use crate::selection::count_set_bits;
use crate::vector::{Bounds, IntegerVector, Lane, with_narrowest_lane};

/// Returns what [`IntegerVector::build_table`] does, with half of its peak memory.
#[derive(Debug)]
pub struct TableBuilder {
    /// `None` until a piece has a value.
    values: Option<IntegerVector>,
    valid_rows: BitmapBuilder,
}

/// Assembles a bitmap whose bits are set unless a piece says otherwise.
#[derive(Debug)]
pub struct BitmapBuilder {
    length: usize,
    /// The pieces that have an unset bit, each after the index of its first bit.
    pieces: Vec<(usize, BooleanBuffer)>,
}

impl TableBuilder {
    /// Returns a builder for `length` values.
    pub fn new(length: usize) -> Self {
        Self { values: None, valid_rows: BitmapBuilder::new(length) }
    }

    /// Sets the values from index `start` on, which no other piece may set.
    pub fn write_piece(&mut self, start: usize, piece: &IntegerVector) {
        fn write_lanes<T: Lane>(
            table: IntegerVector,
            start: usize,
            piece: &IntegerVector,
            bounds: Bounds,
        ) -> IntegerVector {
            let lanes = table.to_lanes::<T>();
            drop(table);
            let mut lanes = Vec::from(lanes);
            lanes[start..][..piece.length].copy_from_slice(&piece.to_lanes());
            IntegerVector::from_lanes(lanes, bounds)
        }
        if let Some(nulls) = &piece.nulls {
            self.valid_rows.write_piece(start, nulls.inner());
        }
        if !piece.has_value() {
            return;
        }
        let create_table =
            || IntegerVector::repeat_value(Some(piece.bounds.min), self.valid_rows.length);
        let table = self.values.take().unwrap_or_else(create_table);
        let bounds = table.bounds.merge_bounds(piece.bounds);
        self.values = Some(match bounds.get_span() {
            0 => table,
            _ if u16::BOUNDS.contains_bounds(bounds) => {
                write_lanes::<u16>(table, start, piece, bounds)
            }
            _ => with_narrowest_lane!(bounds, T => write_lanes::<T>(table, start, piece, bounds)),
        });
    }

    /// Returns the table. A value that no piece has set is unspecified.
    pub fn finish_table(self) -> IntegerVector {
        let length = self.valid_rows.length;
        let values = self.values.unwrap_or_else(|| IntegerVector::repeat_value(Some(0), length));
        values.with_nulls(Some(self.valid_rows.finish_bitmap().into()))
    }
}

impl BitmapBuilder {
    /// Returns a builder for `length` bits.
    pub fn new(length: usize) -> Self {
        Self { length, pieces: Vec::new() }
    }

    /// Sets the bits from index `start` on, which no other piece may set.
    pub fn write_piece(&mut self, start: usize, piece: &BooleanBuffer) {
        if count_set_bits(piece) < piece.len() {
            self.pieces.push((start, piece.clone()));
        }
    }

    /// Returns the bitmap.
    pub fn finish_bitmap(mut self) -> BooleanBuffer {
        let mut bits = BooleanBufferBuilder::new(self.length);
        self.pieces.sort_unstable_by_key(|(start, _)| *start);
        for (start, piece) in &self.pieces {
            bits.append_n(start - bits.len(), true);
            bits.append_buffer(piece);
        }
        bits.append_n(self.length - bits.len(), true);
        bits.finish()
    }
}

#[cfg(test)]
mod tests {
    use arrow::array::Int64Array;
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn pieces_in_any_order_give_their_concatenation(
            pieces in vec((vec(prop::option::weighted(0.7, any::<i64>()), 0..6), 0_u32..=64, any::<u8>()), 0..8),
        ) {
            let build_piece = |(values, shift, _): &(Vec<Option<i64>>, u32, u8)| {
                let values = values.iter().map(|value| value.map(|value| (value as u64).unbounded_shr(*shift) as i64));
                IntegerVector::from_array(&Int64Array::from_iter(values)).unwrap()
            };
            let vectors = Vec::from_iter(pieces.iter().map(build_piece));
            let expected = IntegerVector::build_table(&vectors);
            let mut indices = Vec::from_iter(0..pieces.len());
            indices.sort_by_key(|&index| pieces[index].2);
            let mut builder = TableBuilder::new(expected.length);
            for index in indices {
                let start = vectors[..index].iter().map(IntegerVector::get_length).sum();
                builder.write_piece(start, &vectors[index]);
            }
            let actual = builder.finish_table();
            prop_assert_eq!(actual.bounds, expected.bounds);
            prop_assert!((0..expected.length).all(|row| actual.get_value(row) == expected.get_value(row)));
        }
    }
}
