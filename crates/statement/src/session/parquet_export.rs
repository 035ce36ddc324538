//! Encodes rows as a Parquet file, with one row group in memory at a time.

use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch, new_null_array};
use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt, TryStreamExt};
use itertools::Itertools;
use parquet::arrow::arrow_writer::ArrowWriterOptions;
use parquet::arrow::{ArrowSchemaConverter, ArrowWriter};
use parquet::basic::{Compression, LogicalType, Type as PhysicalType, ZstdLevel};
use parquet::errors::ParquetError;
use parquet::file::properties::{EnabledStatistics, WriterProperties};
use parquet::schema::types::{SchemaDescriptor, Type, TypePtr};
use rumordb_segment::VECTOR_SIZE;
use rumordb_sql::cast_array;
use rumordb_storage::{SnapshotPart, TableSnapshot};
use rumordb_types::{SqlError, SqlResult, TableSchema};

use super::BatchStream;
use super::bulk::measure_batch;

/// The uncompressed size at which a row group ends.
pub(super) const ROW_GROUP_BYTES: usize = 16 << 20;
const ROW_GROUP_ROW_COUNT: usize = 1 << 18;
/// The limit of the texts and byte strings of a batch with several rows.
const BATCH_BYTES: usize = 4 << 20;
const CHUNK_BYTES: usize = 1 << 20;
/// The dictionary and the Zstandard context of a column take about 150 KiB, so a wider file has neither.
const MAX_NARROW_COLUMN_COUNT: usize = 100;

/// The consecutive parts of a file.
pub type FileChunks = BoxStream<'static, SqlResult<Vec<u8>>>;

/// Iterates over all columns of the rows of `snapshot`.
pub(super) fn read_snapshot_batches(
    schema: Arc<TableSchema>,
    snapshot: TableSnapshot,
) -> impl Iterator<Item = SqlResult<RecordBatch>> {
    snapshot.parts.into_iter().flat_map(move |SnapshotPart { segment, excluded_rows }| {
        let columns = schema.columns.iter().map(|column| segment.get_column(column.id));
        let mut cursors = columns.map(|column| Some(column?.open_cursor())).collect_vec();
        let schema = schema.to_arrow();
        let mut rows = (0..segment.get_row_count() as u32)
            .filter(move |&row| excluded_rows.as_ref().is_none_or(|rows| !rows.contains(row)));
        let mut pending_rows = Vec::new();
        let mut read_batch = move || {
            pending_rows.extend(rows.by_ref().take(VECTOR_SIZE - pending_rows.len()));
            let (mut row_count, max_size) = (pending_rows.len(), BATCH_BYTES / cursors.len());
            if row_count == 0 {
                return Ok(None);
            }
            for cursor in cursors.iter_mut().flatten() {
                row_count =
                    cursor.count_rows_within_size(&pending_rows[..row_count], max_size)?.max(1);
            }
            let rows = pending_rows.drain(..row_count).collect_vec();
            let arrays =
                cursors.iter_mut().zip(schema.fields()).map(|(cursor, field)| match cursor {
                    Some(cursor) => cursor.take_distinct_rows(&rows),
                    None => Ok(new_null_array(field.data_type(), rows.len())),
                });
            Ok(Some(RecordBatch::try_new(schema.clone(), arrays.try_collect()?)?))
        };
        std::iter::from_fn(move || read_batch().transpose())
    })
}

/// Returns the file that holds `batches`. Parquet's intervals have neither signs nor microseconds,
/// so an `INTERVAL` is stored as its text.
pub fn encode_parquet(schema: &Schema, batches: BatchStream) -> SqlResult<FileChunks> {
    let fields = schema.fields().iter().map(|field| match field.data_type() {
        DataType::Interval(_) => Field::new(field.name(), DataType::Utf8, true),
        other => Field::new(field.name(), other.clone(), true),
    });
    let schema = Arc::new(Schema::new(fields.collect_vec()));
    let mut writer = create_writer(schema.clone()).map_err(convert_error)?;
    let mut group_byte_count = 0;
    let outputs = batches.map(Some).chain(stream::iter([None])).map(move |batch| {
        if let Some(batch) = batch.transpose()? {
            let arrays = batch.columns().iter().map(format_intervals).try_collect()?;
            writer.write(&RecordBatch::try_new(schema.clone(), arrays)?).map_err(convert_error)?;
            group_byte_count += measure_batch(&batch);
            if group_byte_count >= ROW_GROUP_BYTES
                || writer.in_progress_rows() >= ROW_GROUP_ROW_COUNT
            {
                writer.flush().map_err(convert_error)?;
                group_byte_count = 0;
            }
        } else {
            writer.finish().map_err(convert_error)?;
        }
        let output = std::mem::take(writer.inner_mut());
        let chunks = output.chunks(CHUNK_BYTES).map(|chunk| Ok(chunk.to_vec()));
        SqlResult::Ok(stream::iter(chunks.collect_vec()))
    });
    // Queries share the thread.
    let yield_thread = |output| tokio::task::yield_now().map(move |()| output);
    Ok(outputs.then(yield_thread).try_flatten().boxed())
}

fn format_intervals(array: &ArrayRef) -> SqlResult<ArrayRef> {
    match array.data_type() {
        DataType::Interval(_) => cast_array(array, &DataType::Utf8),
        _ => Ok(array.clone()),
    }
}

fn create_writer(schema: SchemaRef) -> Result<ArrowWriter<Vec<u8>>, ParquetError> {
    let converted = ArrowSchemaConverter::new().convert(&schema)?;
    let root = annotate_uuids(&converted.root_schema_ptr())?;
    let is_wide = schema.fields().len() > MAX_NARROW_COLUMN_COUNT;
    let properties = WriterProperties::builder()
        .set_compression(if is_wide {
            Compression::LZ4_RAW
        } else {
            Compression::ZSTD(ZstdLevel::default())
        })
        .set_dictionary_enabled(!is_wide)
        .set_statistics_enabled(EnabledStatistics::Chunk);
    let options = ArrowWriterOptions::new()
        .with_properties(properties.build())
        .with_parquet_schema(SchemaDescriptor::new(root));
    ArrowWriter::try_new_with_options(Vec::new(), schema, options)
}

/// Gives the logical type to each UUID in `node`. A NUMERIC has the same physical type, and already has one.
fn annotate_uuids(node: &TypePtr) -> Result<TypePtr, ParquetError> {
    match &**node {
        Type::GroupType { basic_info, fields } => {
            let fields = fields.iter().map(annotate_uuids).try_collect()?;
            Ok(Type::GroupType { basic_info: basic_info.clone(), fields }.into())
        }
        Type::PrimitiveType {
            basic_info,
            physical_type: PhysicalType::FIXED_LEN_BYTE_ARRAY,
            type_length: 16,
            ..
        } if basic_info.logical_type_ref().is_none() => {
            Type::primitive_type_builder(node.name(), PhysicalType::FIXED_LEN_BYTE_ARRAY)
                .with_repetition(basic_info.repetition())
                .with_length(16)
                .with_logical_type(Some(LogicalType::Uuid))
                .build()
                .map(Arc::new)
        }
        _ => Ok(node.clone()),
    }
}

fn convert_error(error: ParquetError) -> SqlError {
    SqlError::internal(format!("cannot encode Parquet: {error}"))
}
