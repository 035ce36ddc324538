//! Writing a segment, column by column or batch by batch.
//!
//! The writer holds the key hashes and up to 32 bytes per row for each unfinished column. Long values
//! go to the output as they arrive.

mod byte_column;
mod integer_column;

use std::collections::VecDeque;
use std::sync::Arc;

use arrow::array::{ArrayRef, BooleanArray, BooleanBufferBuilder, RecordBatch, new_null_array};
use arrow::compute::filter;
use bytes::Bytes;
use roaring::RoaringBitmap;
use rumordb_filesystem::File;
use rumordb_types::hash::{combine_hashes, hash_array};
use rumordb_types::{ColumnId, ColumnType, SqlError, SqlResult, SqlState};

use self::byte_column::{ByteColumnEncoder, are_values_long};
use self::integer_column::IntegerColumnEncoder;
use crate::bit_packing::pack_values;
use crate::footer::{ColumnDescriptor, Encoding, Footer, VectorDescriptor, write_serialized_page};
use crate::key_index::write_key_index;
use crate::page::PageSink;
use crate::physical::is_stored_as_integer;
use crate::segment::check_data_type;
use crate::{
    Column, ColumnStatistics, MAX_ROW_COUNT, PageCache, Segment, SegmentSchema, VECTOR_SIZE,
};

/// A column of short values with fewer rows and bytes than these stores no statistics: they would be
/// a large part of it, and computing them from its rows is cheap.
const MIN_STATISTICS_ROW_COUNT: usize = 16_384;
const MIN_STATISTICS_BYTE_COUNT: u64 = 2 << 20;

/// Encodes `batches`, whose columns are in the order of `schema`. `metadata` is stored unchanged.
pub fn encode_segment(
    schema: &SegmentSchema,
    batches: &[RecordBatch],
    metadata: &[u8],
) -> SqlResult<Bytes> {
    let mut writer = SegmentWriter::for_memory(schema.clone());
    batches.iter().try_for_each(|batch| writer.append_rows(batch.columns()))?;
    writer.finish_all_columns()?;
    writer.write_footer(metadata, None)?.read_bytes()
}

/// Writes the columns of a segment, each in pieces of any size, and finishes them in schema order.
pub struct SegmentWriter {
    schema: SegmentSchema,
    sink: PageSink,
    finished_columns: Vec<ColumnDescriptor>,
    /// The row count of the finished columns.
    row_count: usize,
    /// The encoder and the row count of each unfinished column. The first is the current column.
    encoders: VecDeque<(ColumnEncoder, usize)>,
    /// The hashes of each key column, in key order.
    key_hashes: Vec<Vec<u64>>,
    is_block: bool,
}

enum ColumnEncoder {
    Integers(IntegerColumnEncoder),
    Bytes(Box<ByteColumnEncoder>),
}

impl SegmentWriter {
    /// Returns a writer that fills the empty `file`.
    pub fn for_file(schema: SegmentSchema, file: Arc<dyn File>) -> Self {
        Self::new(schema, PageSink::new(Some(file)))
    }

    /// Returns a writer of a segment in memory.
    pub fn for_memory(schema: SegmentSchema) -> Self {
        Self::new(schema, PageSink::new(None))
    }

    /// Returns a writer of a segment in memory that will soon be merged. Its integers get no
    /// dictionaries, which for so few rows are larger than the values.
    pub fn for_block(schema: SegmentSchema) -> Self {
        Self { is_block: true, ..Self::for_memory(schema) }
    }

    fn new(schema: SegmentSchema, sink: PageSink) -> Self {
        Self {
            key_hashes: vec![Vec::new(); schema.key_columns.len()],
            encoders: schema
                .columns
                .iter()
                .map(|&column| (create_encoder(&schema, column), 0))
                .collect(),
            schema,
            sink,
            finished_columns: Vec::new(),
            row_count: 0,
            is_block: false,
        }
    }

    /// Appends and finishes all columns of `sources`, each a segment and the rows to leave out.
    /// A column that a source lacks is NULL in its rows.
    pub fn append_segments(
        &mut self,
        sources: &[(&Segment, Option<&RoaringBitmap>)],
    ) -> SqlResult<()> {
        while let Ok((id, column_type)) = self.get_current_column() {
            for &(segment, excluded_rows) in sources {
                if let Some(column) = segment.get_column(id) {
                    self.append_column(column, excluded_rows)?;
                } else {
                    let row_count = count_included_rows(segment.get_row_count(), excluded_rows);
                    self.append_array(&new_null_array(&column_type.to_arrow(), row_count))?;
                }
            }
            self.finish_column()?;
        }
        Ok(())
    }

    /// Returns the bytes of a segment with the selected rows of each of `sources`, which have all
    /// columns of `schema`. Only the pages of those rows are read.
    pub fn encode_selected_rows(
        schema: SegmentSchema,
        sources: &[(&Segment, RoaringBitmap)],
    ) -> SqlResult<Bytes> {
        let describe_selection = |(segment, rows): &(&Segment, RoaringBitmap)| {
            let mut all_rows = RoaringBitmap::new();
            all_rows.insert_range(0..segment.get_row_count() as u32);
            (Vec::from_iter(rows), all_rows - rows)
        };
        let selections: Vec<_> = sources.iter().map(describe_selection).collect();
        let mut writer = Self::for_memory(schema);
        while let Ok((id, _)) = writer.get_current_column() {
            for ((segment, _), (rows, excluded_rows)) in sources.iter().zip(&selections) {
                let column = (segment.get_column(id))
                    .ok_or_else(|| SqlError::internal(format!("a source lacks column {id}")))?;
                if !writer.try_copy_pages(column, Some(excluded_rows))? {
                    column.visit_rows(rows, |array| writer.append_array(&array))?;
                }
            }
            writer.finish_column()?;
        }
        writer.write_footer(&[], None)?.read_bytes()
    }

    /// Appends one of `arrays` to each unfinished column.
    pub fn append_rows(&mut self, arrays: &[ArrayRef]) -> SqlResult<()> {
        let (actual, expected) = (arrays.len(), self.encoders.len());
        if actual != expected {
            let message = format!("a batch has {actual} columns, expected {expected}");
            return Err(SqlError::internal(message));
        }
        arrays
            .iter()
            .enumerate()
            .try_for_each(|(index, array)| self.append_to_encoder(index, array))
    }

    /// Appends values to the current column.
    pub fn append_array(&mut self, array: &ArrayRef) -> SqlResult<()> {
        self.get_current_column()?;
        self.append_to_encoder(0, array)
    }

    fn append_to_encoder(&mut self, encoder_index: usize, array: &ArrayRef) -> SqlResult<()> {
        let (id, column_type) = self.schema.columns[self.finished_columns.len() + encoder_index];
        check_data_type(id, array.data_type(), column_type)?;
        self.add_row_count(encoder_index, array.len())?;
        for (hashes, &key_column) in self.key_hashes.iter_mut().zip(&self.schema.key_columns) {
            if key_column == id {
                hashes.extend(hash_array(array)?);
            }
        }
        match &mut self.encoders[encoder_index].0 {
            ColumnEncoder::Integers(encoder) => encoder.append_array(array),
            ColumnEncoder::Bytes(encoder) => encoder.append_array(array, &mut self.sink),
        }
    }

    /// Appends a stored column, without `excluded_rows`, in bounded memory. Pages of long values
    /// are copied without recompression.
    fn append_column(
        &mut self,
        column: &Column,
        excluded_rows: Option<&RoaringBitmap>,
    ) -> SqlResult<()> {
        if self.try_copy_pages(column, excluded_rows)? {
            return Ok(());
        }
        let mut end = 0;
        column.visit_all_rows(|array| {
            let start = end;
            end += array.len();
            self.append_array(&remove_excluded_rows(array, start, excluded_rows)?)
        })
    }

    /// Appends `column` without `excluded_rows` and returns true, if it has pages of long values.
    fn try_copy_pages(
        &mut self,
        column: &Column,
        excluded_rows: Option<&RoaringBitmap>,
    ) -> SqlResult<bool> {
        let (id, column_type) = self.get_current_column()?;
        check_data_type(id, &column.get_type().to_arrow(), column_type)?;
        if let (ColumnEncoder::Bytes(encoder), _) = &mut self.encoders[0]
            && !self.schema.key_columns.contains(&id)
            && encoder.try_copy_pages(column, excluded_rows, &mut self.sink)?
        {
            self.add_row_count(0, count_included_rows(column.get_row_count(), excluded_rows))?;
            return Ok(true);
        }
        Ok(false)
    }

    /// Ends the current column and starts the next.
    pub fn finish_column(&mut self) -> SqlResult<()> {
        let (id, _) = self.get_current_column()?;
        let (encoder, actual) = self.encoders.pop_front().ok_or_else(build_no_column_error)?;
        let expected = self.row_count;
        if !self.finished_columns.is_empty() && actual != expected {
            return Err(SqlError::internal(format!(
                "column {id} has {actual} rows, expected {expected}"
            )));
        }
        self.row_count = actual;
        let (encoding, statistics) = match encoder {
            ColumnEncoder::Integers(encoder) => {
                if encoder.is_ascending_key() {
                    self.key_hashes.clear();
                }
                encoder.finish_column(&mut self.sink, !self.is_block)?
            }
            ColumnEncoder::Bytes(encoder) => encoder.finish_column(&mut self.sink)?,
        };
        self.finished_columns.push(describe_column(encoding, statistics, &mut self.sink)?);
        Ok(())
    }

    /// Finishes all columns, and returns the bytes of the segment.
    pub fn finish_block(mut self) -> SqlResult<Bytes> {
        self.finish_all_columns()?;
        self.write_footer(&[], None)?.read_bytes()
    }

    fn finish_all_columns(&mut self) -> SqlResult<()> {
        (0..self.encoders.len()).try_for_each(|_| self.finish_column())
    }

    /// Writes the key index and the footer, and opens the segment. The caller synchronizes the file.
    pub fn finish_segment(self, metadata: &[u8], cache: &Arc<PageCache>) -> SqlResult<Segment> {
        self.write_footer(metadata, Some(cache))
    }

    /// Opens a segment that was written to memory, without metadata.
    pub fn finish_in_memory(self) -> SqlResult<Segment> {
        self.write_footer(&[], None)
    }

    pub(crate) fn write_footer(
        self,
        metadata: &[u8],
        cache: Option<&Arc<PageCache>>,
    ) -> SqlResult<Segment> {
        if let Ok((id, _)) = self.get_current_column() {
            return Err(SqlError::internal(format!("column {id} is not finished")));
        }
        let Self { schema, mut sink, finished_columns: columns, row_count, key_hashes, .. } = self;
        if let Some(id) = schema.key_columns.iter().find(|&&id| schema.find_column(id).is_none()) {
            return Err(SqlError::internal(format!("key column {id} is not in the schema")));
        }
        let hashes = key_hashes.into_iter().reduce(|prefix_hashes, column_hashes| {
            let pairs = prefix_hashes.into_iter().zip(column_hashes);
            pairs
                .map(|(prefix_hash, column_hash)| combine_hashes(prefix_hash, column_hash))
                .collect()
        });
        let (key_index, has_repeated_key_hashes) =
            write_key_index(&hashes.unwrap_or_default(), &mut sink)?;
        let metadata = Bytes::copy_from_slice(metadata);
        let footer =
            Footer { schema, row_count, columns, key_index, has_repeated_key_hashes, metadata };
        footer.write_footer(&mut sink)?;
        Ok(Segment::new(Arc::new(sink.into_source(cache)?), footer))
    }

    fn get_current_column(&self) -> SqlResult<(ColumnId, ColumnType)> {
        self.schema
            .columns
            .get(self.finished_columns.len())
            .copied()
            .ok_or_else(build_no_column_error)
    }

    fn add_row_count(&mut self, encoder_index: usize, row_count: usize) -> SqlResult<()> {
        let (_, total_count) = &mut self.encoders[encoder_index];
        *total_count += row_count;
        if *total_count > MAX_ROW_COUNT {
            let message = format!("a segment cannot have more than {MAX_ROW_COUNT} rows");
            return Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message));
        }
        Ok(())
    }
}

fn create_encoder(
    schema: &SegmentSchema,
    (id, column_type): (ColumnId, ColumnType),
) -> ColumnEncoder {
    let is_unique = schema.key_columns == [id];
    if is_stored_as_integer(column_type) {
        ColumnEncoder::Integers(IntegerColumnEncoder::new(column_type, is_unique))
    } else {
        ColumnEncoder::Bytes(Box::new(ByteColumnEncoder::new(column_type, is_unique)))
    }
}

fn describe_column(
    encoding: Encoding,
    statistics: ColumnStatistics,
    sink: &mut PageSink,
) -> SqlResult<ColumnDescriptor> {
    let is_large = are_statistics_stored(statistics.row_count as usize, statistics.byte_count);
    Ok(ColumnDescriptor {
        statistics: is_large.then(|| write_serialized_page(&statistics, sink)).transpose()?,
        null_count: statistics.null_count as usize,
        value_byte_count: statistics.byte_count,
        bounds: statistics.bounds,
        encoding,
    })
}

fn are_statistics_stored(row_count: usize, byte_count: u64) -> bool {
    row_count >= MIN_STATISTICS_ROW_COUNT
        || byte_count >= MIN_STATISTICS_BYTE_COUNT
        || are_values_long(row_count, byte_count as usize)
}

/// Returns true if values repeat: at most 19 of 20 are distinct.
fn is_repetitive(distinct_count: usize, value_count: usize) -> bool {
    20 * distinct_count <= 19 * value_count
}

/// Writes `codes` as the pages of `vectors`.
fn write_codes(
    codes: &[u32],
    width: u32,
    vectors: &mut [VectorDescriptor],
    sink: &mut PageSink,
) -> SqlResult<()> {
    for (vector, vector_codes) in vectors.iter_mut().zip(codes.chunks(VECTOR_SIZE)) {
        vector.page = sink.write_page(|output| pack_values(vector_codes, width, output))?;
    }
    Ok(())
}

fn count_included_rows(row_count: usize, excluded_rows: Option<&RoaringBitmap>) -> usize {
    row_count - excluded_rows.map_or(0, |rows| rows.range_cardinality(0..row_count as u32) as usize)
}

/// Removes `excluded_rows` from `array`, which starts at `first_row`.
fn remove_excluded_rows(
    array: ArrayRef,
    first_row: usize,
    excluded_rows: Option<&RoaringBitmap>,
) -> SqlResult<ArrayRef> {
    let Some(excluded_rows) = excluded_rows else { return Ok(array) };
    let mut is_included = BooleanBufferBuilder::new(array.len());
    is_included.append_n(array.len(), true);
    for row in excluded_rows.range(first_row as u32..(first_row + array.len()) as u32) {
        is_included.set_bit(row as usize - first_row, false);
    }
    Ok(filter(&array, &BooleanArray::new(is_included.finish(), None))?)
}

fn build_no_column_error() -> SqlError {
    SqlError::internal("all columns of the segment are finished")
}
