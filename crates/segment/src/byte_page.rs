//! Pages of byte strings.
//!
//! A page holds the packed lengths (zero for NULL, else the length plus one) and the concatenated
//! values, compressed with zstd if that makes them shorter. Pages are small enough for point reads
//! and independent of vector boundaries, so a merge can copy them as stored.

use std::ops::Range;

use arrow::array::{Array, AsArray, BinaryArray};
use arrow::buffer::{BooleanBuffer, NullBuffer, OffsetBuffer};
use arrow::compute::{concat, interleave};
use rumordb_types::SqlResult;
use rumordb_types::compression::{compress_frame, decompress_frame};

use crate::bit_packing::{pack_frame, unpack_frame};
use crate::footer::BytePage;
use crate::page::{PageReader, PageSink};
use crate::{VECTOR_SIZE, build_corruption_error, check_integrity};

/// The total length of values at which a page ends.
const TARGET_PAGE_LENGTH: usize = 64 << 10;
const MIN_COMPRESSIBLE_LENGTH: usize = 128;

/// Splits a stream of byte strings into pages.
#[derive(Default)]
pub struct BytePageWriter {
    pages: Vec<BytePage>,
    length_codes: Vec<u32>,
    values: Vec<u8>,
    compressed_values: Vec<u8>,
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
        let payload = compress_values(&self.values, &mut self.compressed_values);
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

/// Returns the compressed form of `values` if it saves an eighth, and else `values`.
fn compress_values<'a>(values: &'a [u8], buffer: &'a mut Vec<u8>) -> &'a [u8] {
    if values.len() < MIN_COMPRESSIBLE_LENGTH {
        return values;
    }
    match compress_frame(values, &[], buffer) {
        Ok(()) if buffer.len() < values.len() - values.len() / 8 => buffer,
        _ => values,
    }
}

/// Returns the rows of the page at `page_index`.
pub fn get_page_rows(pages: &[BytePage], page_index: usize) -> Range<usize> {
    let start_row = page_index.checked_sub(1).map_or(0, |index| pages[index].end_row);
    start_row as usize..pages[page_index].end_row as usize
}

/// Reads rows from a list of pages, and keeps the last decoded page.
pub struct BytePageReader {
    pub page_reader: PageReader,
    decoded_page: Option<(Range<usize>, BinaryArray)>,
}

impl BytePageReader {
    pub fn new(page_reader: PageReader) -> Self {
        Self { page_reader, decoded_page: None }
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
            let positions: Vec<_> = row_indices[..count]
                .iter()
                .map(|&row| (0, row as usize - page_rows.start))
                .collect();
            parts.push(interleave(&[values], &positions)?.as_binary().clone());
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
        let decoded_page = match self.decoded_page.take() {
            Some(page) if page.0.contains(&row_index) => page,
            _ => {
                let page_index = pages.partition_point(|page| page.end_row as usize <= row_index);
                let rows = get_page_rows(pages, page_index);
                let encoded = self.page_reader.read_page(pages[page_index].page)?;
                (rows.clone(), decode_page(encoded, rows.len())?)
            }
        };
        Ok(self.decoded_page.insert(decoded_page))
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

/// Returns true if the page `encoded` is at least half full, so that a merge should keep it.
pub fn is_page_worth_copying(mut encoded: &[u8], row_count: usize) -> SqlResult<bool> {
    let (_, total_length) = unpack_lengths(&mut encoded, row_count)?;
    Ok(row_count >= VECTOR_SIZE / 2 || total_length >= TARGET_PAGE_LENGTH / 2)
}

fn decode_page(mut encoded: &[u8], row_count: usize) -> SqlResult<BinaryArray> {
    let (length_codes, total_length) = unpack_lengths(&mut encoded, row_count)?;
    check_integrity(total_length <= i32::MAX as usize, "the values of a page are too long")?;
    let values = if encoded.len() == total_length {
        encoded.to_vec()
    } else {
        decompress_frame(encoded, &[], total_length).map_err(build_corruption_error)?
    };
    check_integrity(values.len() == total_length, "the values of a page are too short")?;
    let lengths = length_codes.iter().map(|code| code.saturating_sub(1) as usize);
    let validity = BooleanBuffer::collect_bool(row_count, |index| length_codes[index] > 0);
    let nulls = Some(NullBuffer::new(validity)).filter(|nulls| nulls.null_count() > 0);
    Ok(BinaryArray::try_new(OffsetBuffer::from_lengths(lengths), values.into(), nulls)?)
}

fn unpack_lengths(input: &mut &[u8], row_count: usize) -> SqlResult<(Vec<u32>, usize)> {
    let mut length_codes = vec![0; row_count];
    unpack_frame(input, &mut length_codes)?;
    let total_length = length_codes.iter().map(|code| code.saturating_sub(1) as usize).sum();
    Ok((length_codes, total_length))
}
