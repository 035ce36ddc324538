//! Reading a column: one vector at a time into the caller's buffers, or as Arrow arrays.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, NullBufferBuilder, UInt32Array, new_null_array};
use arrow::buffer::{BooleanBuffer, NullBuffer};
use arrow::compute::{concat, take};
use rumordb_types::{SqlError, SqlResult};

use crate::bit_packing::PackedValues;
use crate::byte_page::{BytePageReader, measure_rows};
use crate::dictionary::DictionaryEntries;
use crate::footer::{Encoding, VectorDescriptor, compute_code_width};
use crate::integer_vector::OffsetPage;
use crate::page::PageReader;
use crate::physical::{build_byte_array, build_integer_array, convert_to_bytes};
use crate::vector_pages::VectorPages;
use crate::{Column, Dictionary, VECTOR_SIZE, check_integrity};

/// Rows that are further apart are decoded one by one, and not with their whole vector.
const SPARSE_ROW_DISTANCE: usize = 24;
/// The number of such rows by which the prefetch of their values runs ahead.
const PREFETCH_DISTANCE: usize = 8;

/// Reads a column, with read-ahead when access is sequential.
///
/// An `output` must have at least one element for each row of the vector. Its other elements are
/// not changed.
pub struct ColumnCursor {
    column: Column,
    reader: ColumnPages,
    dictionary_entries: Option<Arc<DictionaryEntries>>,
    scratch: Vec<u32>,
}

struct ColumnPages {
    bytes: BytePageReader,
    vectors: VectorPages,
}

impl ColumnPages {
    /// Prefetches as many of the ascending `rows` as the caller is about to read, at a fixed distance.
    fn prefetch_later_rows(&self, rows: &[u32], row_count: usize) {
        let rows = rows.get(PREFETCH_DISTANCE..).unwrap_or_default();
        self.vectors.prefetch_rows(&rows[..rows.len().min(row_count).min(2 * PREFETCH_DISTANCE)]);
    }

    fn read_vector_page(&mut self, column: &Column, vector_index: usize) -> SqlResult<&[u8]> {
        self.vectors.read_page(column, &mut self.bytes.page_reader, vector_index)
    }
}

impl ColumnCursor {
    pub(crate) fn new(column: Column, vectors: VectorPages) -> Self {
        let bytes = BytePageReader::new(PageReader::new(column.get_source()));
        let reader = ColumnPages { bytes, vectors };
        Self { column, reader, dictionary_entries: None, scratch: Vec::new() }
    }

    /// Writes the values of a column with [`Column::has_integer_values`], and returns the row count.
    /// The value of a NULL is unspecified.
    pub fn read_integers(&mut self, vector_index: usize, output: &mut [i64]) -> SqlResult<usize> {
        let (vector, row_count) = find_vector(&self.column, vector_index)?;
        let output = limit_output(output, row_count)?;
        self.scratch.resize(row_count, 0);
        if self.column.get_dictionary().is_none() {
            let page = self.reader.read_vector_page(&self.column, vector_index)?;
            OffsetPage::parse_page(&vector, row_count, page)?
                .unpack_integers(output, &mut self.scratch)?;
            return Ok(row_count);
        }
        unpack_codes(&self.column, &mut self.reader, vector_index, &mut self.scratch)?;
        let entries = self.load_dictionary_entries()?;
        let DictionaryEntries::Integers(integers) = entries.as_ref() else {
            return Err(build_encoding_error(&self.column, "integers"));
        };
        for (value, &code) in output.iter_mut().zip(&self.scratch) {
            *value = integers[code as usize];
        }
        Ok(row_count)
    }

    /// Returns the codes of a vector of a dictionary column. For another column, returns the offsets
    /// in [`Column::get_vector_frame`], with 0 for NULL.
    pub fn unpack_vector(&mut self, vector_index: usize) -> SqlResult<Vec<u32>> {
        if self.column.get_dictionary().is_some() {
            let (packed, row_count) =
                read_packed_codes(&self.column, &mut self.reader, vector_index)?;
            let (codes, max_code) = packed.collect_values(row_count);
            return check_code(&self.column, max_code).map(|()| codes);
        }
        let (vector, row_count) = find_vector(&self.column, vector_index)?;
        let page = self.reader.read_vector_page(&self.column, vector_index)?;
        OffsetPage::parse_page(&vector, row_count, page)?.collect_offsets()
    }

    /// Writes the codes of a dictionary column, and returns the row count. NULL has the code
    /// [`Dictionary::get_entry_count`], and no code is higher.
    pub fn read_codes(&mut self, vector_index: usize, output: &mut [u32]) -> SqlResult<usize> {
        unpack_codes(&self.column, &mut self.reader, vector_index, output)
    }

    /// Returns the validity of a vector's rows, or None if it has no NULL.
    pub fn read_validity(&mut self, vector_index: usize) -> SqlResult<Option<NullBuffer>> {
        if self.column.get_null_count() == 0
            || self.column.get_vector_null_count(vector_index) == Some(0)
        {
            return Ok(None);
        }
        match self.column.get_encoding() {
            Encoding::Integers { .. } => {
                let (vector, row_count) = find_vector(&self.column, vector_index)?;
                let page = self.reader.read_vector_page(&self.column, vector_index)?;
                Ok(OffsetPage::parse_page(&vector, row_count, page)?.get_validity())
            }
            Encoding::Codes { .. } => Ok(self.read_code_array(vector_index)?.into_parts().2),
            Encoding::Bytes { .. } => Ok(self
                .read_array(vector_index)?
                .nulls()
                .filter(|nulls| nulls.null_count() > 0)
                .cloned()),
        }
    }

    /// Returns the values of a vector.
    pub fn read_array(&mut self, vector_index: usize) -> SqlResult<ArrayRef> {
        let rows = self.column.get_vector_rows(vector_index);
        let column_type = self.column.get_type();
        if self.column.get_null_count() == self.column.get_row_count() {
            return Ok(new_null_array(&column_type.to_arrow(), rows.len()));
        }
        match self.column.get_encoding() {
            Encoding::Bytes { pages } => {
                build_byte_array(column_type, self.reader.bytes.read_rows(pages, rows)?)
            }
            Encoding::Codes { .. } => {
                let codes = self.read_code_array(vector_index)?;
                self.load_dictionary_entries()?.take_values(column_type, &codes)
            }
            Encoding::Integers { .. } => {
                let mut integers = vec![0; rows.len()];
                self.read_integers(vector_index, &mut integers)?;
                Ok(build_integer_array(column_type, integers, self.read_validity(vector_index)?))
            }
        }
    }

    /// Returns the values of `rows`.
    pub fn read_rows(&mut self, rows: Range<usize>) -> SqlResult<ArrayRef> {
        let column_type = self.column.get_type();
        if rows.is_empty() {
            return Ok(new_null_array(&column_type.to_arrow(), 0));
        }
        self.check_row_index(rows.end - 1)?;
        if let Encoding::Bytes { pages } = self.column.get_encoding() {
            return build_byte_array(column_type, self.reader.bytes.read_rows(pages, rows)?);
        }
        let mut parts = Vec::new();
        for vector_index in rows.start / VECTOR_SIZE..rows.end.div_ceil(VECTOR_SIZE) {
            let vector_rows = self.column.get_vector_rows(vector_index);
            let (start, end) = (rows.start.max(vector_rows.start), rows.end.min(vector_rows.end));
            parts
                .push(self.read_array(vector_index)?.slice(start - vector_rows.start, end - start));
        }
        Ok(concat(&parts.iter().map(Arc::as_ref).collect::<Vec<_>>())?)
    }

    /// Returns the values at `row_indices`, which may be in any order and may repeat.
    pub fn take_rows(&mut self, row_indices: &[u32]) -> SqlResult<ArrayRef> {
        if row_indices.is_sorted() {
            return self.take_sorted_rows(row_indices);
        }
        let mut order: Vec<(u32, u32)> = row_indices.iter().copied().zip(0..).collect();
        radsort::sort_by_key(&mut order, |&(row_index, _)| row_index);
        let mut positions = vec![0; order.len()];
        order
            .iter()
            .zip(0..)
            .for_each(|(&(_, index), position)| positions[index as usize] = position);
        let sorted_indices: Vec<u32> = order.iter().map(|&(row_index, _)| row_index).collect();
        Ok(take(&self.take_sorted_rows(&sorted_indices)?, &UInt32Array::from(positions), None)?)
    }

    /// Returns the values at the strictly ascending `row_indices`. It is faster than
    /// [`Self::take_rows`] unless they are few.
    pub fn take_distinct_rows(&mut self, row_indices: &[u32]) -> SqlResult<ArrayRef> {
        let (&[first, .., last], column_type) = (row_indices, self.column.get_type()) else {
            return self.take_sorted_rows(row_indices);
        };
        let span = first as usize..last as usize + 1;
        self.check_row_index(last as usize)?;
        if self.column.get_null_count() == self.column.get_row_count() {
            return self.take_sorted_rows(row_indices);
        } else if let Some(dictionary) = self.column.get_dictionary() {
            let is_sparse = row_indices.len() * VECTOR_SIZE < dictionary.get_entry_count();
            let codes = self.take_codes(row_indices)?;
            let codes = self.convert_codes(codes)?;
            return match is_sparse {
                true => get_dictionary(&self.column)?.take_values(&codes),
                false => self.load_dictionary_entries()?.take_values(column_type, &codes),
            };
        } else if matches!(self.column.get_encoding(), Encoding::Bytes { .. }) {
            let is_range = span.len() == row_indices.len();
            return if is_range {
                self.read_rows(span)
            } else {
                self.take_sorted_rows(row_indices)
            };
        } else if row_indices.len() * SPARSE_ROW_DISTANCE < span.len() {
            return self.take_sorted_rows(row_indices);
        }
        let (mut values, mut scratch) = (Vec::with_capacity(row_indices.len()), Vec::new());
        let mut nulls = NullBufferBuilder::new(row_indices.len());
        for (vector_index, rows) in split_by_vector(row_indices) {
            append_rows(rows, &mut values, &mut scratch, |output| {
                self.read_integers(vector_index, output)
            })?;
            match self.read_validity(vector_index)? {
                Some(validity) if validity.len() == rows.len() => nulls.append_buffer(&validity),
                Some(validity) => {
                    let is_valid =
                        |index: usize| validity.is_valid(rows[index] as usize % VECTOR_SIZE);
                    nulls.append_buffer(&BooleanBuffer::collect_bool(rows.len(), is_valid).into());
                }
                None => nulls.append_n_non_nulls(rows.len()),
            }
        }
        Ok(build_integer_array(column_type, values, nulls.finish()))
    }

    /// Returns a number of leading `row_indices` whose byte strings have at most `max_size` bytes.
    pub fn count_rows_within_size(
        &mut self,
        row_indices: &[u32],
        max_size: usize,
    ) -> SqlResult<usize> {
        if let Encoding::Bytes { pages } = self.column.get_encoding() {
            let mut size = 0;
            for (count, &row) in row_indices.iter().enumerate() {
                self.check_row_index(row as usize)?;
                size += self.reader.bytes.read_value_length(pages, row as usize)?;
                if size > max_size {
                    return Ok(count);
                }
            }
        } else if !self.column.has_integer_values() && self.column.get_dictionary().is_some() {
            let max_length = self.load_dictionary_entries()?.get_max_length();
            return Ok(row_indices.len().min(max_size / max_length.max(1)));
        }
        Ok(row_indices.len())
    }

    /// Returns the total length of the byte strings at the strictly ascending `row_indices`, without
    /// decoding them. It returns 0 for a column whose values are all short.
    pub fn measure_long_values(&mut self, row_indices: &[u32]) -> SqlResult<usize> {
        let Some(&last_row) = row_indices.last().filter(|_| self.column.may_have_long_values())
        else {
            return Ok(0);
        };
        self.check_row_index(last_row as usize)?;
        if let Encoding::Bytes { pages } = self.column.get_encoding() {
            return measure_rows(PageReader::new(self.column.get_source()), pages, row_indices);
        }
        let entries = self.load_dictionary_entries()?;
        let DictionaryEntries::Bytes { values, .. } = entries.as_ref() else { return Ok(0) };
        let values = convert_to_bytes(values)?;
        let codes = self.take_codes(row_indices)?.into_iter().map(|code| code as usize);
        Ok(codes.filter(|&code| code < values.len()).map(|code| values.value(code).len()).sum())
    }

    /// Returns the codes of a dictionary column at the strictly ascending `row_indices`.
    pub fn take_codes(&mut self, row_indices: &[u32]) -> SqlResult<Vec<u32>> {
        let mut codes = Vec::with_capacity(row_indices.len());
        for (vector_index, rows) in split_by_vector(row_indices) {
            if rows.len() * SPARSE_ROW_DISTANCE >= VECTOR_SIZE {
                let unpack = |output: &mut _| {
                    unpack_codes(&self.column, &mut self.reader, vector_index, output)
                };
                append_rows(rows, &mut codes, &mut self.scratch, unpack)?;
                continue;
            }
            self.reader.prefetch_later_rows(&row_indices[codes.len()..], rows.len());
            let ((packed, _), start) =
                (read_packed_codes(&self.column, &mut self.reader, vector_index)?, codes.len());
            codes.extend(rows.iter().map(|&row| packed.get_value(row as usize % VECTOR_SIZE)));
            check_code(&self.column, codes[start..].iter().copied().max().unwrap_or(0))?;
        }
        Ok(codes)
    }

    fn take_sorted_rows(&mut self, row_indices: &[u32]) -> SqlResult<ArrayRef> {
        let column_type = self.column.get_type();
        if let Some(&last_row) = row_indices.last() {
            self.check_row_index(last_row as usize)?;
        }
        if row_indices.is_empty() || self.column.get_null_count() == self.column.get_row_count() {
            return Ok(new_null_array(&column_type.to_arrow(), row_indices.len()));
        }
        if let Encoding::Bytes { pages } = self.column.get_encoding() {
            return build_byte_array(column_type, self.reader.bytes.take_rows(pages, row_indices)?);
        }
        if self.column.get_dictionary().is_none() {
            return self.take_integers(row_indices);
        }
        let distinct_rows = Vec::from_iter(row_indices.chunk_by(u32::eq).map(|copies| copies[0]));
        let codes = self.take_codes(&distinct_rows)?.into_iter().zip(row_indices.chunk_by(u32::eq));
        let codes = codes.flat_map(|(code, copies)| std::iter::repeat_n(code, copies.len()));
        get_dictionary(&self.column)?.take_values(&self.convert_codes(codes.collect())?)
    }

    fn take_integers(&mut self, row_indices: &[u32]) -> SqlResult<ArrayRef> {
        let mut values = Vec::with_capacity(row_indices.len());
        for (vector_index, group) in split_by_vector(row_indices) {
            self.reader.prefetch_later_rows(&row_indices[values.len()..], group.len());
            let (vector, row_count) = find_vector(&self.column, vector_index)?;
            let page = self.reader.read_vector_page(&self.column, vector_index)?;
            let page = OffsetPage::parse_page(&vector, row_count, page)?;
            values.extend(group.iter().map(|&row| page.get_integer(row as usize % VECTOR_SIZE)));
        }
        let nulls = build_nulls(values.len(), |index| values[index].is_some());
        let integers = values.iter().map(|value| value.unwrap_or(0)).collect();
        Ok(build_integer_array(self.column.get_type(), integers, nulls))
    }

    fn read_code_array(&mut self, vector_index: usize) -> SqlResult<UInt32Array> {
        let mut codes = vec![0; self.column.get_vector_rows(vector_index).len()];
        self.read_codes(vector_index, &mut codes)?;
        self.convert_codes(codes)
    }

    pub(crate) fn convert_codes(&self, codes: Vec<u32>) -> SqlResult<UInt32Array> {
        if self.column.get_null_count() == 0 {
            return Ok(codes.into());
        }
        Ok(build_code_array(codes, get_dictionary(&self.column)?))
    }

    pub(crate) fn load_dictionary_entries(&mut self) -> SqlResult<Arc<DictionaryEntries>> {
        let entries = match self.dictionary_entries.take() {
            Some(entries) => entries,
            None => get_dictionary(&self.column)?.read_entries()?,
        };
        Ok(Arc::clone(self.dictionary_entries.insert(entries)))
    }

    pub(crate) fn check_row_index(&self, row_index: usize) -> SqlResult<()> {
        let row_count = self.column.get_row_count();
        if row_index < row_count {
            return Ok(());
        }
        Err(SqlError::internal(format!(
            "row index {row_index} is outside a segment of {row_count} rows"
        )))
    }
}

fn unpack_codes(
    column: &Column,
    reader: &mut ColumnPages,
    vector_index: usize,
    output: &mut [u32],
) -> SqlResult<usize> {
    let (codes, row_count) = read_packed_codes(column, reader, vector_index)?;
    check_code(column, codes.unpack_values(limit_output(output, row_count)?))?;
    Ok(row_count)
}

/// Iterates over the vectors of the ascending `row_indices`, each with its part of them.
fn split_by_vector(mut row_indices: &[u32]) -> impl Iterator<Item = (usize, &[u32])> {
    std::iter::from_fn(move || {
        let vector_index = *row_indices.first()? as usize / VECTOR_SIZE;
        let count = row_indices.partition_point(|&row| row as usize / VECTOR_SIZE == vector_index);
        Some((vector_index, row_indices.split_off(..count)?))
    })
}

/// Appends the values at the strictly ascending `rows` of the vector that `unpack` writes.
fn append_rows<T: Copy + Default>(
    rows: &[u32],
    output: &mut Vec<T>,
    scratch: &mut Vec<T>,
    unpack: impl FnOnce(&mut [T]) -> SqlResult<usize>,
) -> SqlResult<()> {
    let start = output.len();
    if rows.len() == VECTOR_SIZE {
        output.resize(start + VECTOR_SIZE, T::default());
        return unpack(&mut output[start..]).map(drop);
    }
    scratch.resize(VECTOR_SIZE, T::default());
    unpack(scratch)?;
    let values: &[T; VECTOR_SIZE] = scratch.first_chunk().expect("it was resized");
    output.extend(rows.iter().map(move |&row| values[row as usize % VECTOR_SIZE]));
    Ok(())
}

fn read_packed_codes<'a>(
    column: &Column,
    reader: &'a mut ColumnPages,
    vector_index: usize,
) -> SqlResult<(PackedValues<'a>, usize)> {
    let width =
        compute_code_width(get_dictionary(column)?.get_entry_count(), column.get_null_count());
    let (_, row_count) = find_vector(column, vector_index)?;
    let mut page = reader.read_vector_page(column, vector_index)?;
    Ok((PackedValues::take_from(&mut page, row_count, width)?, row_count))
}

fn check_code(column: &Column, code: u32) -> SqlResult<()> {
    let code_count =
        get_dictionary(column)?.get_entry_count() + usize::from(column.get_null_count() > 0);
    check_integrity((code as usize) < code_count, "a dictionary code is out of range")
}

fn build_code_array(codes: Vec<u32>, dictionary: &Dictionary) -> UInt32Array {
    let null_code = dictionary.get_entry_count() as u32;
    let nulls = build_nulls(codes.len(), |index| codes[index] != null_code);
    UInt32Array::new(codes.into(), nulls)
}

fn build_nulls(row_count: usize, is_valid: impl FnMut(usize) -> bool) -> Option<NullBuffer> {
    let nulls = NullBuffer::new(BooleanBuffer::collect_bool(row_count, is_valid));
    (nulls.null_count() > 0).then_some(nulls)
}

/// Returns the descriptor and the row count of a vector.
#[inline]
fn find_vector(column: &Column, vector_index: usize) -> SqlResult<(VectorDescriptor, usize)> {
    match column.get_encoding().get_vectors().get(vector_index) {
        Some(&vector) => Ok((vector, column.get_vector_rows(vector_index).len())),
        None => Err(build_encoding_error(column, &format!("packed vector {vector_index}"))),
    }
}

fn get_dictionary(column: &Column) -> SqlResult<&Dictionary> {
    column.get_dictionary().ok_or_else(|| build_encoding_error(column, "dictionary"))
}

fn limit_output<T>(output: &mut [T], row_count: usize) -> SqlResult<&mut [T]> {
    let length = output.len();
    output.get_mut(..row_count).ok_or_else(|| {
        SqlError::internal(format!("an output of length {length} cannot hold {row_count} rows"))
    })
}

fn build_encoding_error(column: &Column, missing_part: &str) -> SqlError {
    SqlError::internal(format!("this {} column has no {missing_part}", column.get_type()))
}
