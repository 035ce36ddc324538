//! Pages of byte strings.
//!
//! A page holds the packed lengths (zero for NULL, else the length plus one) and the concatenated
//! values, compressed if that makes them shorter. Pages are small enough for point reads
//! and independent of vector boundaries, so a merge can copy them as stored.

use std::collections::VecDeque;
use std::ops::Range;

use arrow::array::{Array, AsArray, BinaryArray};
use arrow::buffer::{BooleanBuffer, NullBuffer, OffsetBuffer};
use arrow::compute::concat;
use rumordb_types::SqlResult;

use crate::bit_packing::{pack_frame, unpack_frame};
use crate::footer::BytePage;
use crate::page::{PageReader, PageSink};
use crate::text_compression::{TextCompressor, decompress_values, has_symbol_table};
use crate::{VECTOR_SIZE, check_integrity, gather_bytes};

/// The total length of values at which a page ends.
const TARGET_PAGE_LENGTH: usize = 64 << 10;
/// The most bytes of earlier pages that a reader keeps.
const MAX_RETAINED_SIZE: usize = 3 << 20;

/// Splits a stream of byte strings into pages.
#[derive(Default)]
pub struct BytePageWriter {
    pages: Vec<BytePage>,
    length_codes: Vec<u32>,
    values: Vec<u8>,
    compressor: TextCompressor,
}

impl BytePageWriter {
    pub fn append_value(&mut self, value: Option<&[u8]>, sink: &mut PageSink) -> SqlResult<()> {
        self.length_codes.push(value.map_or(0, |value| value.len() as u32 + 1));
        self.values.extend_from_slice(value.unwrap_or_default());
        if self.length_codes.len() == VECTOR_SIZE || self.values.len() >= TARGET_PAGE_LENGTH {
            self.flush_page(sink)?;
        }
        Ok(())
    }

    /// Appends an encoded page of another segment.
    pub fn copy_page(
        &mut self,
        encoded: &[u8],
        row_count: usize,
        null_count: u16,
        sink: &mut PageSink,
    ) -> SqlResult<()> {
        self.flush_page(sink)?;
        let page = sink.write_page(|output| output.extend_from_slice(encoded))?;
        self.pages.push(BytePage { page, end_row: self.get_end_row(row_count), null_count });
        Ok(())
    }

    pub fn finish_pages(mut self, sink: &mut PageSink) -> SqlResult<Vec<BytePage>> {
        self.flush_page(sink)?;
        Ok(self.pages)
    }

    fn flush_page(&mut self, sink: &mut PageSink) -> SqlResult<()> {
        if self.length_codes.is_empty() {
            return Ok(());
        }
        let null_count = self.length_codes.iter().filter(|&&code| code == 0).count() as u16;
        let payload = self
            .compressor
            .compress_values(&self.values, self.length_codes.len() - usize::from(null_count));
        let page = sink.write_page(|output| {
            pack_frame(&mut self.length_codes, output);
            output.extend_from_slice(payload);
        })?;
        let end_row = self.get_end_row(self.length_codes.len());
        self.pages.push(BytePage { page, end_row, null_count });
        self.length_codes.clear();
        self.values.clear();
        Ok(())
    }

    fn get_end_row(&self, added_row_count: usize) -> u32 {
        self.pages.last().map_or(0, |page| page.end_row) + added_row_count as u32
    }
}

/// Returns the rows of the page at `page_index`.
pub fn get_page_rows(pages: &[BytePage], page_index: usize) -> Range<usize> {
    let start_row = page_index.checked_sub(1).map_or(0, |index| pages[index].end_row);
    start_row as usize..pages[page_index].end_row as usize
}

/// Reads rows from a list of pages, and keeps the last decoded page. Once it has moved backward, as a scan
/// does that filters some rows and then returns them, it keeps the pages since the target of its last such move.
pub struct BytePageReader {
    pub page_reader: PageReader,
    /// The oldest is first.
    decoded_pages: VecDeque<(Range<usize>, BinaryArray)>,
    previous_row: usize,
    max_retained_size: usize,
}

impl BytePageReader {
    pub fn new(page_reader: PageReader) -> Self {
        Self { page_reader, decoded_pages: VecDeque::new(), previous_row: 0, max_retained_size: 0 }
    }

    /// Returns `rows`, which must be rows of `pages`.
    pub fn read_rows(
        &mut self,
        pages: &[BytePage],
        mut rows: Range<usize>,
    ) -> SqlResult<BinaryArray> {
        let mut parts = Vec::new();
        while !rows.is_empty() {
            let (page_rows, values) = self.decode_page_of_row(pages, rows.start)?;
            let length = page_rows.end.min(rows.end) - rows.start;
            parts.push(values.slice(rows.start - page_rows.start, length));
            rows.start += length;
        }
        concatenate_parts(&parts)
    }

    /// Returns the rows at the ascending `row_indices`, which must be rows of `pages`.
    pub fn take_rows(
        &mut self,
        pages: &[BytePage],
        mut row_indices: &[u32],
    ) -> SqlResult<BinaryArray> {
        let mut parts = Vec::new();
        while let Some(&first_row) = row_indices.first() {
            let (page_rows, values) = self.decode_page_of_row(pages, first_row as usize)?;
            let count = row_indices.partition_point(|&row| (row as usize) < page_rows.end);
            let indices =
                Vec::from_iter(row_indices[..count].iter().map(|row| row - page_rows.start as u32));
            let nulls = values.nulls().map(|nulls| {
                BooleanBuffer::collect_bool(count, |at| nulls.is_valid(indices[at] as usize)).into()
            });
            parts.push(gather_bytes(values.values(), values.offsets(), &indices, nulls)?);
            row_indices = &row_indices[count..];
        }
        concatenate_parts(&parts)
    }

    /// Returns the length of the value at `row_index`, which must be a row of `pages`.
    pub fn read_value_length(&mut self, pages: &[BytePage], row_index: usize) -> SqlResult<usize> {
        let (page_rows, values) = self.decode_page_of_row(pages, row_index)?;
        Ok(values.value_length(row_index - page_rows.start) as usize)
    }

    fn decode_page_of_row(
        &mut self,
        pages: &[BytePage],
        row_index: usize,
    ) -> SqlResult<&(Range<usize>, BinaryArray)> {
        let decoded_pages = &mut self.decoded_pages;
        if row_index < std::mem::replace(&mut self.previous_row, row_index) {
            self.max_retained_size = MAX_RETAINED_SIZE;
            decoded_pages.retain(|(rows, _)| row_index < rows.end);
        }
        if let Some(index) = decoded_pages.iter().rposition(|(rows, _)| rows.contains(&row_index)) {
            return Ok(&decoded_pages[index]);
        }
        let mut size = 0;
        let is_retained = |(_, values): &&(_, BinaryArray)| {
            size += values.get_buffer_memory_size();
            size <= self.max_retained_size
        };
        let retained_count = decoded_pages.iter().rev().take_while(is_retained).count();
        decoded_pages.drain(..decoded_pages.len() - retained_count);
        let page_index = pages.partition_point(|page| page.end_row as usize <= row_index);
        let rows = get_page_rows(pages, page_index);
        let values = decode_page(self.page_reader.read_page(pages[page_index].page)?, rows.len())?;
        decoded_pages.push_back((rows, values));
        Ok(&decoded_pages[decoded_pages.len() - 1])
    }
}

/// Returns the total length of the ascending `row_indices` of `pages`. It decompresses no value.
pub fn measure_rows(
    mut reader: PageReader,
    pages: &[BytePage],
    mut row_indices: &[u32],
) -> SqlResult<usize> {
    let mut size = 0;
    while let Some(&first_row) = row_indices.first() {
        let page_index = pages.partition_point(|page| page.end_row <= first_row);
        let rows = get_page_rows(pages, page_index);
        let (length_codes, _) =
            unpack_lengths(&mut reader.read_page(pages[page_index].page)?, rows.len())?;
        let count = row_indices.partition_point(|&row| (row as usize) < rows.end);
        for &row in &row_indices[..count] {
            size += length_codes[row as usize - rows.start].saturating_sub(1) as usize;
        }
        row_indices = &row_indices[count..];
    }
    Ok(size)
}

pub fn concatenate_parts(parts: &[BinaryArray]) -> SqlResult<BinaryArray> {
    if parts.is_empty() {
        return Ok(BinaryArray::new_null(0));
    }
    let parts: Vec<&dyn Array> = parts.iter().map(|part| part as &dyn Array).collect();
    Ok(concat(&parts)?.as_binary().clone())
}

/// Returns true if a merge should keep the page `encoded`. It must be at least half full. If its column
/// `has_excluded_rows`, it must have no symbol table, in which parts of their values could remain on disk.
pub fn is_page_worth_copying(
    mut encoded: &[u8],
    row_count: usize,
    has_excluded_rows: bool,
) -> SqlResult<bool> {
    let (_, total_length) = unpack_lengths(&mut encoded, row_count)?;
    let is_half_full = row_count >= VECTOR_SIZE / 2 || total_length >= TARGET_PAGE_LENGTH / 2;
    Ok(is_half_full && !(has_excluded_rows && has_symbol_table(encoded, total_length)))
}

fn decode_page(mut encoded: &[u8], row_count: usize) -> SqlResult<BinaryArray> {
    let (length_codes, total_length) = unpack_lengths(&mut encoded, row_count)?;
    check_integrity(total_length <= i32::MAX as usize, "the values of a page are too long")?;
    let values = decompress_values(encoded, total_length)?;
    let (mut offsets, mut end) = (vec![0; row_count + 1], 0);
    for (offset, code) in offsets[1..].iter_mut().zip(&length_codes) {
        end += code.saturating_sub(1) as i32;
        *offset = end;
    }
    let nulls = length_codes.contains(&0).then(|| {
        NullBuffer::new(BooleanBuffer::collect_bool(row_count, |index| length_codes[index] > 0))
    });
    // SAFETY: the offsets ascend from 0, because the sum of all lengths fits 31 bits.
    let offsets = unsafe { OffsetBuffer::new_unchecked(offsets.into()) };
    Ok(BinaryArray::try_new(offsets, values.into(), nulls)?)
}

fn unpack_lengths(input: &mut &[u8], row_count: usize) -> SqlResult<(Vec<u32>, usize)> {
    let mut length_codes = vec![0; row_count];
    unpack_frame(input, &mut length_codes)?;
    let total_length = length_codes.iter().map(|code| code.saturating_sub(1) as usize).sum();
    Ok((length_codes, total_length))
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;

    #[test]
    fn reader_keeps_earlier_pages_only_after_it_has_moved_backward() {
        const ROW_COUNT: usize = 80 * VECTOR_SIZE;
        let (mut writer, mut sink) = (BytePageWriter::default(), PageSink::new(None));
        let expected =
            BinaryArray::from_iter_values((0..ROW_COUNT).map(|row| format!("{row:015}")));
        expected.iter().for_each(|value| writer.append_value(value, &mut sink).unwrap());
        let pages = writer.finish_pages(&mut sink).unwrap();
        let source = Arc::new(sink.into_source(None).unwrap());
        let mut reader = BytePageReader::new(PageReader::new(&source));
        let mut count_retained_pages = |page_indices: Range<usize>| {
            let rows = page_indices.start * VECTOR_SIZE..page_indices.end * VECTOR_SIZE;
            let actual = reader.read_rows(&pages, rows.clone()).unwrap();
            assert_eq!(actual, expected.slice(rows.start, rows.len()));
            reader.decoded_pages.len()
        };
        assert_eq!([0..4, 0..4, 4..8, 4..8].map(&mut count_retained_pages), [1, 4, 8, 4]);
        assert!(count_retained_pages(8..80) <= MAX_RETAINED_SIZE / (19 * VECTOR_SIZE) + 1);
    }
}
