//! The footer, which describes and locates all pages of a segment.
//!
//! A segment ends with the footer in postcard encoding and a trailer: the footer's length, its
//! CRC-32, the format version and a magic number, four bytes each.

use std::sync::Arc;

use bytes::Bytes;
use rumordb_types::{ColumnType, SqlError, SqlResult, Value};
use serde::{Deserialize, Serialize};

use crate::bit_packing::compute_bit_width;
use crate::hash_list::HASH_BLOCK_SIZE;
use crate::page::{PageLocation, PageReader, PageSink, PageSource};
use crate::physical::is_stored_as_integer;
use crate::{MAX_ROW_COUNT, SegmentSchema, VECTOR_SIZE, build_corruption_error, check_integrity};

const MAGIC_NUMBER: u32 = u32::from_le_bytes(*b"RSEG");
/// Version 1 differs only in that no page has a symbol table.
const FORMAT_VERSION: u32 = 2;
const TRAILER_LENGTH: usize = 16;

#[derive(Debug, Serialize, Deserialize)]
pub struct Footer {
    pub schema: SegmentSchema,
    pub row_count: usize,
    /// In the order of the schema.
    pub columns: Vec<ColumnDescriptor>,
    /// Empty if the schema has no key columns, and if the key is one ascending integer column.
    pub key_index: Vec<HashPage>,
    pub has_repeated_key_hashes: bool,
    pub metadata: Bytes,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct ColumnDescriptor {
    pub null_count: usize,
    /// The size of the values in Arrow arrays.
    pub value_byte_count: u64,
    pub bounds: Option<(Value, Value)>,
    /// Absent in a small segment, whose statistics are computed from its rows on demand.
    pub statistics: Option<PageLocation>,
    pub encoding: Encoding,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Encoding {
    /// Frame of reference.
    Integers { vectors: Vec<VectorDescriptor> },
    /// Each vector's page holds packed codes. The code of NULL is `entry_count`.
    Codes { vectors: Vec<VectorDescriptor>, entry_count: usize, entries: DictionaryPages },
    /// Byte strings.
    Bytes { pages: Vec<BytePage> },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum DictionaryPages {
    /// The hashes of integers, which determine the integers.
    Hashes(Arc<[HashPage]>),
    Bytes(Arc<[BytePage]>),
}

/// One vector of integers or codes.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct VectorDescriptor {
    pub page: PageLocation,
    pub null_count: u16,
    /// The lowest value that is not NULL. Zero if there is none, or the values are not integers.
    pub minimum: i64,
    pub step: u64,
    /// The highest value is `minimum + max_offset * step`.
    pub max_offset: u64,
}

/// A page that starts with one hash block. All but the last of a list have a full block.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct HashPage {
    pub page: PageLocation,
    pub first_hash: u64,
}

/// A page of up to [`VECTOR_SIZE`] byte strings.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct BytePage {
    pub page: PageLocation,
    /// The number of rows in this page and those before it.
    pub end_row: u32,
    pub null_count: u16,
}

impl Footer {
    pub fn write_footer(&self, sink: &mut PageSink) -> SqlResult<()> {
        let location = write_serialized_page(self, sink)?;
        let trailer = [location.length, location.checksum, FORMAT_VERSION, MAGIC_NUMBER];
        sink.write_page(|output| {
            output.extend(trailer.iter().flat_map(|word| word.to_le_bytes()))
        })?;
        Ok(())
    }

    pub fn read_footer(source: &Arc<PageSource>) -> SqlResult<Self> {
        check_integrity(source.length >= TRAILER_LENGTH as u64, "it is shorter than its trailer")?;
        let trailer_offset = source.length - TRAILER_LENGTH as u64;
        let trailer = source.read_bytes(trailer_offset, TRAILER_LENGTH)?;
        let [length, checksum, version, magic_number] =
            std::array::from_fn(|index| u32::from_le_bytes(trailer.as_chunks().0[index]));
        check_integrity(magic_number == MAGIC_NUMBER, "it does not end with the magic number")?;
        if !(1..=FORMAT_VERSION).contains(&version) {
            let cause = format!("its format version is {version}, expected 1 to {FORMAT_VERSION}");
            return Err(build_corruption_error(cause));
        }
        let offset = trailer_offset.wrapping_sub(length.into());
        let footer: Self = read_serialized_page(source, PageLocation { offset, length, checksum })?;
        check_integrity(footer.is_consistent(), "its footer is inconsistent")?;
        Ok(footer)
    }

    /// Checks what the readers rely on when they index the descriptors.
    fn is_consistent(&self) -> bool {
        let SegmentSchema { columns, key_columns } = &self.schema;
        let indexed_row_count = if key_columns.is_empty() { 0 } else { self.row_count };
        self.row_count <= MAX_ROW_COUNT
            && [0, indexed_row_count.div_ceil(HASH_BLOCK_SIZE)].contains(&self.key_index.len())
            && key_columns.iter().all(|&id| self.schema.find_column(id).is_some())
            && self.columns.len() == columns.len()
            && self.columns.iter().zip(columns).all(|(column, &(_, column_type))| {
                column.null_count <= self.row_count
                    && column.encoding.is_consistent(column_type, self.row_count)
            })
    }
}

impl Encoding {
    /// Returns the vectors of integers or codes. Byte strings have none.
    pub fn get_vectors(&self) -> &[VectorDescriptor] {
        match self {
            Self::Integers { vectors } | Self::Codes { vectors, .. } => vectors,
            Self::Bytes { .. } => &[],
        }
    }

    fn is_consistent(&self, column_type: ColumnType, row_count: usize) -> bool {
        let is_integer = is_stored_as_integer(column_type);
        let has_all_vectors = self.get_vectors().len() == row_count.div_ceil(VECTOR_SIZE);
        match self {
            Self::Integers { .. } => is_integer && has_all_vectors,
            Self::Bytes { pages } => !is_integer && are_byte_pages_consistent(pages, row_count),
            Self::Codes { entry_count, entries, .. } => {
                let has_all_entries = match entries {
                    DictionaryPages::Hashes(pages) => {
                        is_integer && pages.len() == entry_count.div_ceil(HASH_BLOCK_SIZE)
                    }
                    DictionaryPages::Bytes(pages) => {
                        !is_integer && are_byte_pages_consistent(pages, *entry_count)
                    }
                };
                has_all_vectors && has_all_entries && *entry_count <= row_count
            }
        }
    }
}

/// Returns the bit width of the codes of a column.
pub fn compute_code_width(entry_count: usize, null_count: usize) -> u32 {
    compute_bit_width((entry_count + usize::from(null_count > 0)).saturating_sub(1) as u64)
}

fn are_byte_pages_consistent(pages: &[BytePage], row_count: usize) -> bool {
    let end_row = pages.iter().try_fold(0, |start_row, page| {
        let end_row = page.end_row as usize;
        (start_row + 1..=start_row + VECTOR_SIZE).contains(&end_row).then_some(end_row)
    });
    end_row == Some(row_count)
}

pub fn write_serialized_page(
    value: &impl Serialize,
    sink: &mut PageSink,
) -> SqlResult<PageLocation> {
    let encoded = postcard::to_vec(value).map_err(|error| SqlError::internal(error.to_string()))?;
    sink.write_page(|output| output.extend_from_slice(&encoded))
}

pub fn read_serialized_page<T: serde::de::DeserializeOwned>(
    source: &Arc<PageSource>,
    location: PageLocation,
) -> SqlResult<T> {
    postcard::from_bytes(PageReader::new(source).read_page(location)?)
        .map_err(build_corruption_error)
}
