//! Checks of a Parquet file's structure, which the decoder omits or makes only while it loads.

use std::sync::Arc;

use parquet::basic::Compression;
use parquet::errors::{ParquetError, Result};
use parquet::file::metadata::{ColumnChunkMetaData, ParquetMetaData};
use parquet::file::serialized_reader::SerializedPageReader;

use crate::location::FileReader;

/// Checks that the row count in the footer is the sum of those of the row groups.
pub fn check_row_count(metadata: &ParquetMetaData) -> Result<()> {
    let row_counts = metadata.row_groups().iter().map(|group| i128::from(group.num_rows().max(0)));
    let (actual, expected) = (row_counts.sum::<i128>(), metadata.file_metadata().num_rows());
    if actual == i128::from(expected) {
        return Ok(());
    }
    Err(ParquetError::General(format!(
        "the footer is damaged: its row count is {expected}, but the row groups hold {actual} rows"
    )))
}

/// Checks the page checksums of `chunk`, and that it has `row_count` values, or those of `row_count` lists.
pub fn check_pages(
    file: &Arc<FileReader>,
    chunk: &ColumnChunkMetaData,
    row_count: usize,
) -> Result<()> {
    // A checksum covers the compressed bytes, so the pages need not be decompressed.
    let chunk = chunk.clone().into_builder().set_compression(Compression::UNCOMPRESSED).build()?;
    let mut value_count = 0;
    for page in SerializedPageReader::new(Arc::clone(file), &chunk, row_count, None)? {
        let page = page?;
        value_count += if page.is_data_page() { page.num_values() as usize } else { 0 };
    }
    let has_lists =
        chunk.column_descr().max_rep_level() > 0 && 0 < row_count && row_count < value_count;
    if value_count == row_count || has_lists && value_count as i64 == chunk.num_values() {
        return Ok(());
    }
    Err(ParquetError::General(format!(
        "the footer is damaged: its row count is {row_count}, but the pages hold {value_count} rows"
    )))
}
