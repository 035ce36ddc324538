//! The files of a load, as one ordered stream of pieces that can be converted in parallel.

use std::io::Read;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use rumordb_types::{SqlError, SqlResult};
use tokio::sync::mpsc;

use crate::csv::{BlockReader, CsvFile, TextBlock};
use crate::json_lines::JsonLinesFile;
use crate::location::{FileReader, InputFile, Location};
use crate::parquet_file::{ParquetFile, RowRange};
use crate::partition_columns::{PartitionColumns, list_partition_directories};
use crate::table::Table;
use crate::{FormatOptions, add_location, run_blocking};

const PARQUET_MAGIC_NUMBER: &[u8] = b"PAR1";
const ENCRYPTED_PARQUET_MAGIC_NUMBER: &[u8] = b"PARE";
/// The limit of a chunk that updates rows. A node holds it as operations, not as compressed columns.
const MAX_UPDATE_CHUNK_WEIGHT: u64 = 2 << 20;
/// A chunk holds its CSV text in memory, so it takes less of it than of Parquet.
const CSV_BYTE_WEIGHT: u64 = 2;
/// The number of files whose headers are read at the same time.
const OPEN_CONCURRENCY: usize = 16;

/// A file whose columns have been matched to the table.
#[derive(Debug)]
pub struct Source {
    pub file: InputFile,
    options: FormatOptions,
    max_chunk_weight: u64,
    updates_existing_rows: bool,
    format: Format,
    partition_columns: PartitionColumns,
}

#[derive(Debug)]
enum Format {
    Parquet(Arc<ParquetFile>),
    Csv(Arc<CsvFile>),
    JsonLines(Arc<JsonLinesFile>),
}

/// Consecutive rows of a file.
#[derive(Debug)]
pub struct Piece {
    source: Arc<Source>,
    rows: Rows,
    /// The approximate size of the rows in memory.
    pub weight: u64,
    pub file_byte_count: u64,
}

#[derive(Debug)]
enum Rows {
    Parquet(Arc<ParquetFile>, RowRange),
    Csv(Arc<CsvFile>, TextBlock),
    JsonLines(Arc<JsonLinesFile>, TextBlock),
}

impl Source {
    /// Opens the file `input`. Its contents determine its format, and its name does not.
    pub fn open(
        input: InputFile,
        table: &Table,
        options: &FormatOptions,
        max_chunk_weight: u64,
    ) -> SqlResult<Self> {
        let location = &input.location.clone();
        let open_file = || {
            let (file, mut start) = (input.open_reader()?, Vec::new());
            file.start_at(0).take(PARQUET_MAGIC_NUMBER.len() as u64).read_to_end(&mut start)?;
            let directories =
                if options.is_backup { Vec::new() } else { list_partition_directories(location)? };
            let format = if start == PARQUET_MAGIC_NUMBER {
                Format::Parquet(Arc::new(ParquetFile::open(&file, table, options)?))
            } else if let Some(file) = JsonLinesFile::open(&input, table, options)? {
                Format::JsonLines(Arc::new(file))
            } else {
                // A CSV header can start with the same four letters.
                let file = CsvFile::open(&input, &directories, table, options).map_err(|error| {
                    if start == ENCRYPTED_PARQUET_MAGIC_NUMBER
                        && has_suffix(&file, input.length, &start)
                    {
                        SqlError::unsupported("an encrypted Parquet file")
                    } else {
                        error
                    }
                });
                Format::Csv(Arc::new(file?))
            };
            let mapping = match &format {
                Format::Parquet(file) => &file.mapping,
                Format::Csv(file) => &file.mapping,
                Format::JsonLines(file) => &file.mapping,
            };
            Ok(Self {
                partition_columns: PartitionColumns::from_directories(
                    &directories,
                    mapping,
                    table,
                    options,
                )?,
                file: input,
                options: options.clone(),
                max_chunk_weight,
                updates_existing_rows: false,
                format,
            })
        };
        open_file().map_err(|error| add_location(error, location))
    }

    /// Returns the schema of the converted rows.
    pub fn get_schema(&self) -> &SchemaRef {
        &self.partition_columns.schema
    }

    /// Makes the rows with existing keys set only the columns of the file.
    pub fn enable_updates(&mut self) {
        self.updates_existing_rows = true;
        self.max_chunk_weight = self.max_chunk_weight.min(MAX_UPDATE_CHUNK_WEIGHT);
    }

    /// Checks that the file has the columns that an insert into `table` needs.
    pub fn check_required_columns(&self, table: &Table) -> SqlResult<()> {
        let result = table.check_required_columns(self.get_schema());
        result.map_err(|error| add_location(error, &self.file.location))
    }

    /// Passes the pieces to `consume` in order, until it returns false.
    fn split_into_pieces(
        self: &Arc<Self>,
        mut consume: impl FnMut(Piece) -> bool,
    ) -> SqlResult<()> {
        let mut consume_rows = |weight, file_byte_count, rows| {
            consume(Piece { source: Arc::clone(self), rows, weight, file_byte_count })
        };
        match &self.format {
            Format::Parquet(file) => {
                for range in file.list_row_ranges(self.max_chunk_weight) {
                    if !consume_rows(
                        range.weight,
                        range.file_byte_count,
                        Rows::Parquet(Arc::clone(file), range),
                    ) {
                        break;
                    }
                }
            }
            Format::Csv(file) => {
                let blocks = file.read_blocks(&self.file, &self.options)?;
                self.consume_blocks(
                    blocks,
                    |block| Rows::Csv(Arc::clone(file), block),
                    consume_rows,
                )?
            }
            Format::JsonLines(file) => {
                let mut reader = BlockReader::open(&self.file, &self.options)?;
                let blocks = std::iter::from_fn(|| reader.read_lines().transpose());
                self.consume_blocks(
                    blocks,
                    |block| Rows::JsonLines(Arc::clone(file), block),
                    consume_rows,
                )?
            }
        }
        self.file.check_version()
    }

    /// Passes the weight, the size in the file and the rows of each of `blocks` to `consume`, until it returns false.
    fn consume_blocks(
        &self,
        blocks: impl Iterator<Item = SqlResult<TextBlock>>,
        build_rows: impl Fn(TextBlock) -> Rows,
        mut consume: impl FnMut(u64, u64, Rows) -> bool,
    ) -> SqlResult<()> {
        for block in blocks {
            self.file.check_version()?;
            let block = block?;
            if !consume(
                CSV_BYTE_WEIGHT * block.text.len() as u64,
                block.file_byte_count,
                build_rows(block),
            ) {
                break;
            }
        }
        Ok(())
    }
}

impl Piece {
    /// Returns the schema of the converted rows.
    pub fn get_schema(&self) -> &SchemaRef {
        self.source.get_schema()
    }

    /// Returns whether a row with an existing key sets only the columns of the file.
    pub fn updates_existing_rows(&self) -> bool {
        self.source.updates_existing_rows
    }

    /// Returns the highest total weight of a chunk with this piece.
    pub fn get_max_chunk_weight(&self) -> u64 {
        self.source.max_chunk_weight
    }

    /// Returns the error that [`Self::read_batches`] would return for a bad value.
    pub fn validate_rows(&self) -> SqlResult<()> {
        let Source { file: input, options, .. } = self.source.as_ref();
        match &self.rows {
            Rows::Parquet(file, range) => file.validate_rows(input, range, options),
            Rows::Csv(file, block) => file.parse_block(block, options).map(drop),
            Rows::JsonLines(file, block) => file.parse_block(block, options).map(drop),
        }
        .map_err(|error| add_location(error, &input.location))
    }

    /// Passes the converted rows to `consume`.
    pub fn read_batches(
        &self,
        mut consume: impl FnMut(RecordBatch) -> SqlResult<()>,
    ) -> SqlResult<()> {
        let Source { file: input, options, partition_columns, .. } = self.source.as_ref();
        let mut consume = |batch| consume(partition_columns.extend_batch(batch)?);
        match &self.rows {
            Rows::Parquet(file, range) => file.read_batches(input, range, options, |batch| {
                input.check_version()?;
                consume(batch)
            }),
            Rows::Csv(file, block) => file.parse_block(block, options).and_then(consume),
            Rows::JsonLines(file, block) => file.parse_block(block, options).and_then(consume),
        }
        .map_err(|error| add_location(error, &input.location))
    }
}

fn has_suffix(file: &FileReader, file_length: u64, suffix: &[u8]) -> bool {
    let (mut end, position) = (Vec::new(), file_length.saturating_sub(suffix.len() as u64));
    file.start_at(position).read_to_end(&mut end).is_ok() && end == suffix
}

/// Returns the current version of each of `files`, in their order.
pub fn open_versions(files: Vec<Location>) -> impl Stream<Item = SqlResult<InputFile>> {
    let open_version = |location| {
        run_blocking(move || {
            InputFile::open(&location).map_err(|error| add_location(error, &location))
        })
    };
    stream::iter(files).map(open_version).buffered(OPEN_CONCURRENCY)
}

/// Calls [`Source::open`] for each of `files`, and returns the first error in their order.
pub async fn open_sources(
    files: impl Stream<Item = SqlResult<InputFile>>,
    table: &Table,
    options: &FormatOptions,
    max_chunk_weight: u64,
) -> SqlResult<Vec<Source>> {
    let open_source = |input| {
        let (table, options) = (table.clone(), options.clone());
        run_blocking(move || Source::open(input, &table, &options, max_chunk_weight))
    };
    files.map_ok(open_source).try_buffered(OPEN_CONCURRENCY).try_collect().await
}

/// Returns the pieces of `sources` in order. The stream ends after its first error.
pub fn stream_pieces(sources: &[Arc<Source>]) -> impl Stream<Item = SqlResult<Piece>> + use<> {
    let (sender, mut receiver) = mpsc::channel(4);
    let (sources, piece_sender) = (sources.to_vec(), sender.clone());
    let reader = run_blocking(move || {
        sources.iter().try_for_each(|source| {
            let send_piece = |piece| piece_sender.blocking_send(Ok(piece)).is_ok();
            source
                .split_into_pieces(send_piece)
                .map_err(|error| add_location(error, &source.file.location))
        })
    });
    tokio::spawn(async move {
        if let Err(error) = reader.await {
            // The send fails only if the consumer has stopped for an earlier error.
            let _ = sender.send(Err(error)).await;
        }
    });
    futures::stream::poll_fn(move |context| receiver.poll_recv(context))
}

/// Returns the pieces of the Parquet files of `partitions`, by their relative position in their partition.
///
/// A partition is one hash range, so in file order all connections would write to the same three nodes.
pub fn interleave_pieces(partitions: &[Vec<Arc<Source>>]) -> SqlResult<Vec<Piece>> {
    let mut pieces = Vec::new();
    for sources in partitions {
        let (mut offset, length) = (0, crate::count_bytes(sources));
        for source in sources {
            source.split_into_pieces(|piece| {
                let position = offset as f64 / length as f64;
                offset += piece.file_byte_count;
                pieces.push((position, piece));
                true
            })?;
        }
    }
    pieces.sort_by(|left, right| left.0.total_cmp(&right.0));
    Ok(pieces.into_iter().map(|(_, piece)| piece).collect())
}
