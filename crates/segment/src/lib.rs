//! Immutable compressed column segments.
//!
//! A segment holds rows in arrival order, column by column, in vectors of [`VECTOR_SIZE`] rows.
//! The encoding of each column is chosen from its data:
//!
//! | values | encoding |
//! | --- | --- |
//! | repeated integers, texts, byte strings and UUIDs | bit-packed codes into a [`Dictionary`] sorted by key hash |
//! | other integers, dates, times, floats and NUMERIC up to precision 18 | per vector, bit-packed multiples of a step above a base |
//! | all others | pages that FSST or zstd compresses |
//!
//! The encoded form is a sequence of pages followed by a footer, which holds the location and the
//! checksum of each page. An open [`Segment`] keeps only the footer in memory. Each page is
//! verified when it is read, and damaged bytes are reported as SQLSTATE XX001.

mod ascending_keys;
mod bit_packing;
mod byte_page;
mod cache;
mod chunks;
mod column;
mod column_index;
mod cursor;
mod dictionary;
mod dictionary_builder;
mod dictionary_index;
mod footer;
#[cfg(test)]
mod fuzz_tests;
mod gather;
mod hash_list;
mod hash_sort;
mod integer_vector;
mod key_filter;
mod key_index;
mod key_intervals;
mod key_probe;
mod missing_columns;
mod page;
mod physical;
mod row_search;
mod segment;
mod statistics;
mod text_compression;
mod vector_pages;
mod writer;

pub use bit_packing::{
    PackedValues, compute_bit_width, compute_packed_length, pack_frame, pack_values, unpack_frame,
};
pub use cache::{Cacheable, PageCache};
pub use column::Column;
pub use column_index::IndexFiles;
pub use cursor::ColumnCursor;
pub use dictionary::Dictionary;
pub use dictionary_builder::DictionaryCodes;
pub use dictionary_index::{DictionaryIndex, FingerprintBuilder, Fingerprints};
pub use gather::{gather_bytes, gather_texts};
pub use hash_list::{decode_hashes, encode_hashes};
pub use hash_sort::{KeyEntries, sort_hashes};
pub use integer_vector::{OffsetFrame, OffsetPacker};
pub use key_index::KeyMatch;
pub use key_probe::KeyProbe;
pub use row_search::SearchResult;
pub use segment::{Segment, SegmentSchema};
pub use statistics::{ColumnStatistics, HeavyHitter};
pub use writer::{SegmentWriter, encode_segment};

use rumordb_types::{SqlError, SqlResult};

/// The number of rows of each vector but the last.
pub const VECTOR_SIZE: usize = 4096;
/// The row count that compaction aims for.
pub const TARGET_ROW_COUNT: usize = 2_500_000;
/// The highest row count of a segment.
pub const MAX_ROW_COUNT: usize = 1 << 24;

/// Starts to load the cache line of an address, which need not be valid.
#[inline(always)]
pub fn prefetch_address<T>(_address: *const T) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: a prefetch does not access memory, whatever the address.
    unsafe {
        std::arch::x86_64::_mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T0 }>(_address.cast());
    }
}

fn build_corruption_error(cause: impl std::fmt::Display) -> SqlError {
    rumordb_types::error::build_corruption_error("segment", cause)
}

/// Returns a corruption error that names `cause` unless `is_valid`.
#[inline]
fn check_integrity(is_valid: bool, cause: &str) -> SqlResult<()> {
    if is_valid { Ok(()) } else { Err(build_corruption_error(cause)) }
}
