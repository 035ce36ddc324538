//! Reading Parquet files, in ranges of rows that can be decoded in parallel.

mod integrity;
mod range_index;
mod raw_types;
mod time_zones;

use std::fmt::Display;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch};
use parquet::arrow::ProjectionMask;
use parquet::arrow::arrow_reader::{
    ArrowReaderMetadata, ArrowReaderOptions, ParquetRecordBatchReaderBuilder,
};
use parquet::file::metadata::{ColumnChunkMetaData, RowGroupMetaData};
use rumordb_types::{ColumnType, SqlError, SqlResult, SqlState};

use self::raw_types::{RawType, build_raw_schema};
use crate::convert::{check_convertible, convert_array, set_time_zone};
use crate::location::{FileReader, InputFile};
use crate::table::{FieldMapping, Table, check_field_names};
use crate::{FormatOptions, add_location};

/// The weight of a row whose encoded size is small. It limits the row count of a chunk.
const MIN_ROW_WEIGHT: u64 = 64;
const MAX_RANGE_WEIGHT: u64 = 24 << 20;
/// The number of batches in a range of the highest weight.
const BATCHES_PER_RANGE: usize = 6;

#[derive(Debug)]
pub struct ParquetFile {
    metadata: ArrowReaderMetadata,
    /// One entry for each field of the file.
    raw_types: Vec<Option<RawType>>,
    time_zones: Vec<Option<Arc<str>>>,
    pub mapping: FieldMapping,
}

/// Consecutive rows of one row group.
#[derive(Debug)]
pub struct RowRange {
    row_group_index: usize,
    /// The number of rows in the earlier row groups.
    preceding_row_count: usize,
    rows: Range<usize>,
    batch_size: usize,
    pub weight: u64,
    pub file_byte_count: u64,
}

impl ParquetFile {
    pub fn open(file: &FileReader, table: &Table, options: &FormatOptions) -> SqlResult<Self> {
        let mut metadata = ArrowReaderMetadata::load(file, ArrowReaderOptions::new())
            .map_err(build_format_error)?;
        integrity::check_row_count(metadata.metadata()).map_err(build_format_error)?;
        let fields = metadata.schema().fields();
        let names: Vec<String> = fields.iter().map(|field| field.name().clone()).collect();
        check_field_names(&names, &options.ignored_columns)?;
        let mapping = table.map_fields(&names, &options.ignored_columns)?;
        let file_metadata = metadata.metadata().file_metadata();
        range_index::refuse_range_index(file_metadata, table, &mapping, &options.ignored_columns)?;
        for (index, column) in &mapping.fields {
            check_convertible(fields[*index].data_type(), column)?;
            raw_types::refuse_int96_elements(&metadata, *index)?;
        }
        let raw_types = RawType::list_types(&metadata);
        if raw_types.iter().any(Option::is_some) {
            metadata = build_raw_schema(metadata.parquet_schema(), &raw_types)
                .map(|schema| ArrowReaderOptions::new().with_parquet_schema(schema))
                .and_then(|options| ArrowReaderMetadata::load(file, options))
                .map_err(build_format_error)?;
        }
        let time_zones = time_zones::list_time_zones(metadata.metadata().file_metadata())
            .map_err(build_format_error)?;
        let parquet_file = Self { metadata, raw_types, time_zones, mapping };
        // No range of rows leads to the check of a row group that is said to be empty.
        for row_group in parquet_file.metadata.metadata().row_groups() {
            if row_group.num_rows() <= 0 {
                parquet_file.check_pages(file.clone(), row_group)?;
            }
        }
        Ok(parquet_file)
    }

    /// Returns the rows of the file in order, with large row groups divided.
    pub fn list_row_ranges(&self, max_chunk_weight: u64) -> Vec<RowRange> {
        let (mut ranges, max_weight) = (Vec::new(), MAX_RANGE_WEIGHT.min(max_chunk_weight));
        let mut preceding_row_count = 0;
        for (row_group_index, row_group) in self.metadata.metadata().row_groups().iter().enumerate()
        {
            let row_count = row_group.num_rows().max(0) as usize;
            let row_weight = compute_row_weight(row_group);
            let range_length = (max_weight / row_weight).max(1) as usize;
            for start in (0..row_count).step_by(range_length) {
                let rows = start..(start + range_length).min(row_count);
                let weight = rows.len() as u64 * row_weight;
                let file_byte_count = (row_group.compressed_size() as f64 * rows.len() as f64
                    / row_count as f64) as u64;
                ranges.push(RowRange {
                    row_group_index,
                    preceding_row_count,
                    rows,
                    batch_size: range_length.div_ceil(BATCHES_PER_RANGE),
                    weight,
                    file_byte_count,
                });
            }
            preceding_row_count += row_count;
        }
        ranges
    }

    /// Checks the pages and decodes all values, because a page without a checksum can be damaged.
    pub fn validate_rows(
        &self,
        input: &InputFile,
        range: &RowRange,
        options: &FormatOptions,
    ) -> SqlResult<()> {
        let row_group = self.metadata.metadata().row_group(range.row_group_index);
        if range.rows.start == 0 {
            self.check_pages(input.open_reader()?, row_group)?;
        }
        self.read_fields(input, range, options, |_| Ok(()))
    }

    /// Passes the converted rows to `consume`.
    pub fn read_batches(
        &self,
        input: &InputFile,
        range: &RowRange,
        options: &FormatOptions,
        mut consume: impl FnMut(RecordBatch) -> SqlResult<()>,
    ) -> SqlResult<()> {
        self.read_fields(input, range, options, |arrays| {
            consume(RecordBatch::try_new(self.mapping.schema.clone(), arrays)?)
        })
    }

    fn check_pages(&self, file: FileReader, row_group: &RowGroupMetaData) -> SqlResult<()> {
        let (file, row_count) = (Arc::new(file), row_group.num_rows().max(0) as usize);
        for (index, column) in &self.mapping.fields {
            let Some(chunk) = self.find_column_chunk(row_group, *index) else { continue };
            integrity::check_pages(&file, chunk, row_count).map_err(|error| {
                add_location(build_format_error(error), format_args!("column \"{}\"", column.name))
            })?;
        }
        Ok(())
    }

    fn find_column_chunk<'a>(
        &self,
        row_group: &'a RowGroupMetaData,
        field_index: usize,
    ) -> Option<&'a ColumnChunkMetaData> {
        let schema = self.metadata.parquet_schema();
        let leaf_index =
            (0..schema.num_columns()).find(|&leaf| schema.get_column_root_idx(leaf) == field_index);
        leaf_index.map(|leaf| row_group.column(leaf))
    }

    fn read_fields(
        &self,
        input: &InputFile,
        range: &RowRange,
        options: &FormatOptions,
        mut consume: impl FnMut(Vec<ArrayRef>) -> SqlResult<()>,
    ) -> SqlResult<()> {
        let row_group = self.metadata.metadata().row_group(range.row_group_index);
        let fields = &self.mapping.fields;
        let projection = ProjectionMask::roots(
            self.metadata.parquet_schema(),
            fields.iter().map(|field| field.0),
        );
        let mut builder = ParquetRecordBatchReaderBuilder::new_with_metadata(
            input.open_reader()?,
            self.metadata.clone(),
        )
        .with_row_groups(vec![range.row_group_index])
        .with_projection(projection)
        .with_batch_size(range.batch_size);
        if range.rows.len() < row_group.num_rows() as usize {
            builder = builder.with_offset(range.rows.start).with_limit(range.rows.len());
        }
        let mut row_number = range.preceding_row_count + range.rows.start + 1;
        for batch in builder.build().map_err(build_format_error)? {
            let batch = batch.map_err(build_format_error)?;
            let arrays = batch.columns().iter().zip(fields).map(|(array, (index, column))| {
                let array = match &self.raw_types[*index] {
                    Some(raw_type) => raw_type.decode_array(array, options),
                    None => Ok(Arc::clone(array)),
                };
                let array = match self.time_zones.get(*index) {
                    Some(zone @ Some(_)) => {
                        array.and_then(|array| set_time_zone(&array, zone.clone()))
                    }
                    // Writers without an Arrow schema, such as Spark, store instants as INT96.
                    None if self.raw_types[*index].is_some()
                        && column.column_type == ColumnType::TimestampTz =>
                    {
                        array.and_then(|array| set_time_zone(&array, Some("UTC".into())))
                    }
                    _ => array,
                };
                array.and_then(|array| convert_array(&array, column, options)).map_err(
                    |(row, error)| {
                        add_location(
                            error,
                            format_args!("row {}, column \"{}\"", row_number + row, column.name),
                        )
                    },
                )
            });
            consume(arrays.collect::<SqlResult<_>>()?)?;
            row_number += batch.num_rows();
        }
        Ok(())
    }
}

fn compute_row_weight(row_group: &RowGroupMetaData) -> u64 {
    // Dictionary-encoded texts are far larger in memory than in their pages.
    let column_sizes = row_group.columns().iter().map(|column| {
        column.uncompressed_size().max(column.unencoded_byte_array_data_bytes().unwrap_or(0))
    });
    let row_size = column_sizes.fold(0, i64::saturating_add) / row_group.num_rows().max(1);
    (row_size.max(0) as u64).max(MIN_ROW_WEIGHT)
}

fn build_format_error(error: impl Display) -> SqlError {
    SqlError::new(SqlState::BAD_COPY_FILE_FORMAT, format!("the file is not valid Parquet: {error}"))
}
