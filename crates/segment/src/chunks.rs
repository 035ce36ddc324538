//! Reading any number of rows of a column in bounded memory.
//!
//! Long values compress so well that one vector of a small segment can exceed the 2 GiB of an
//! Arrow array. So they are read one page at a time, or a few dictionary entries at a time.

use arrow::array::ArrayRef;
use rumordb_types::SqlResult;

use crate::footer::Encoding;
use crate::physical::has_byte_values;
use crate::{Column, VECTOR_SIZE};

/// The size of the dictionary entries in one chunk, unless a single one is longer.
const CHUNK_BYTE_COUNT: usize = 4 << 20;
/// This many entries of a dictionary fit in one array, so a lookup of them need not decode it.
const MAX_UNMEASURED_ROW_COUNT: usize = 32;

impl Column {
    /// Passes all values to `visit_chunk`, in row order.
    pub fn visit_all_rows(
        &self,
        mut visit_chunk: impl FnMut(ArrayRef) -> SqlResult<()>,
    ) -> SqlResult<()> {
        if self.may_have_long_values() {
            return self.visit_rows(&Vec::from_iter(0..self.get_row_count() as u32), visit_chunk);
        }
        let mut cursor = self.open_cursor();
        (0..self.get_row_count().div_ceil(VECTOR_SIZE))
            .try_for_each(|vector_index| visit_chunk(cursor.read_array(vector_index)?))
    }

    /// Passes the values at the strictly ascending `row_indices` to `visit_chunk`, in row order.
    pub fn visit_rows(
        &self,
        mut row_indices: &[u32],
        mut visit_chunk: impl FnMut(ArrayRef) -> SqlResult<()>,
    ) -> SqlResult<()> {
        let mut cursor = self.open_cursor();
        if !self.may_have_long_values() || row_indices.len() <= 1 {
            return visit_chunk(cursor.take_rows(row_indices)?);
        }
        row_indices.last().map_or(Ok(()), |&row| cursor.check_row_index(row as usize))?;
        if let Encoding::Bytes { pages } = self.get_encoding() {
            while let Some(&first_row) = row_indices.first() {
                let page = &pages[pages.partition_point(|page| page.end_row <= first_row)];
                let in_page;
                (in_page, row_indices) =
                    row_indices.split_at(row_indices.partition_point(|&row| row < page.end_row));
                visit_chunk(cursor.take_distinct_rows(in_page)?)?;
            }
            return Ok(());
        }
        if row_indices.len() <= MAX_UNMEASURED_ROW_COUNT {
            return visit_chunk(cursor.take_rows(row_indices)?);
        }
        let entries = cursor.load_dictionary_entries()?;
        let chunk_size = (CHUNK_BYTE_COUNT / entries.get_max_length().max(1)).max(1);
        row_indices.chunks(chunk_size).try_for_each(|rows| {
            let codes = cursor.take_codes(rows)?;
            visit_chunk(entries.take_values(self.get_type(), &cursor.convert_codes(codes)?)?)
        })
    }

    /// Returns whether this may be a column of long byte strings. Only short ones have bounds.
    pub fn may_have_long_values(&self) -> bool {
        has_byte_values(self.get_type())
            && self.get_bounds().is_none()
            && self.get_null_count() < self.get_row_count()
    }
}
