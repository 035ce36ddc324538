//! The files of a load, as one ordered stream of pieces that can be converted in parallel.

use std::fs::{File, Metadata};
use std::io::{Read, Seek, SeekFrom};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use futures::Stream;
use rumordb_types::{SqlError, SqlResult, SqlState};
use tokio::sync::mpsc;

use crate::csv::{CsvFile, TextBlock};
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

/// A file whose columns have been matched to the table.
#[derive(Debug)]
pub struct Source {
    path: PathBuf,
    pub file_length: u64,
    initial_metadata: Metadata,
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
}

impl Source {
    /// Opens the file at `path`. Its contents determine its format, and its name does not.
    pub fn open(
        path: &Path,
        table: &Table,
        options: &FormatOptions,
        max_chunk_weight: u64,
    ) -> SqlResult<Self> {
        let open_file = || {
            let metadata = std::fs::metadata(path)?;
            if !metadata.is_file() {
                return Err(SqlError::new(SqlState::IO_ERROR, "not a regular file").with_hint(
                    "Name each file. A pipe cannot be loaded, because files are read twice.",
                ));
            }
            let (file, mut start) = (File::open(path)?, Vec::new());
            (&file).take(PARQUET_MAGIC_NUMBER.len() as u64).read_to_end(&mut start)?;
            let directories =
                if options.is_backup { Vec::new() } else { list_partition_directories(path)? };
            let format = if start == PARQUET_MAGIC_NUMBER {
                Format::Parquet(Arc::new(ParquetFile::open(&file, table, options)?))
            } else {
                // A CSV header can start with the same four letters.
                let file = CsvFile::open(path, &directories, table, options).map_err(|error| {
                    if start == ENCRYPTED_PARQUET_MAGIC_NUMBER && has_suffix(&file, &start) {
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
            };
            Ok(Self {
                partition_columns: PartitionColumns::from_directories(
                    &directories,
                    mapping,
                    table,
                    options,
                )?,
                path: path.to_owned(),
                file_length: metadata.len(),
                initial_metadata: metadata,
                options: options.clone(),
                max_chunk_weight,
                updates_existing_rows: false,
                format,
            })
        };
        open_file().map_err(|error| add_location(error, path.display()))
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
        result.map_err(|error| add_location(error, self.path.display()))
    }

    /// Fails if the file has been changed or replaced. Each pass opens its path again.
    fn check_file_is_unchanged(&self) -> SqlResult<()> {
        let get_version = |file: &Metadata| (file.ino(), file.len(), file.modified().ok());
        if get_version(&std::fs::metadata(&self.path)?) == get_version(&self.initial_metadata) {
            return Ok(());
        }
        Err(SqlError::new(SqlState::IO_ERROR, "the file has changed during the load"))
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
                for block in file.read_blocks(&self.path, &self.options)? {
                    self.check_file_is_unchanged()?;
                    let block = block?;
                    let weight = CSV_BYTE_WEIGHT * block.text.len() as u64;
                    if !consume_rows(
                        weight,
                        block.file_byte_count,
                        Rows::Csv(Arc::clone(file), block),
                    ) {
                        break;
                    }
                }
            }
        }
        self.check_file_is_unchanged()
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
        let Source { path, options, .. } = self.source.as_ref();
        match &self.rows {
            Rows::Parquet(file, range) => file.validate_rows(path, range, options),
            Rows::Csv(file, block) => file.parse_block(block, options).map(drop),
        }
        .map_err(|error| add_location(error, path.display()))
    }

    /// Passes the converted rows to `consume`.
    pub fn read_batches(
        &self,
        mut consume: impl FnMut(RecordBatch) -> SqlResult<()>,
    ) -> SqlResult<()> {
        let Source { path, options, partition_columns, .. } = self.source.as_ref();
        let mut consume = |batch| consume(partition_columns.extend_batch(batch)?);
        match &self.rows {
            Rows::Parquet(file, range) => file.read_batches(path, range, options, |batch| {
                self.source.check_file_is_unchanged()?;
                consume(batch)
            }),
            Rows::Csv(file, block) => file.parse_block(block, options).and_then(consume),
        }
        .map_err(|error| add_location(error, path.display()))
    }
}

fn has_suffix(mut file: &File, suffix: &[u8]) -> bool {
    let mut end = Vec::new();
    let position = file.seek(SeekFrom::End(-(suffix.len() as i64)));
    position.and_then(|_| file.read_to_end(&mut end)).is_ok() && end == suffix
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
                .map_err(|error| add_location(error, source.path.display()))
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

/// Returns the pieces of the Parquet files `sources`, by their relative position in their file.
///
/// A file of a backup holds one hash range, so in file order all connections would write to the
/// same three nodes.
pub fn interleave_pieces(sources: &[Arc<Source>]) -> SqlResult<Vec<Piece>> {
    let mut pieces = Vec::new();
    for source in sources {
        let mut offset = 0;
        source.split_into_pieces(|piece| {
            let position = offset as f64 / source.file_length as f64;
            offset += piece.file_byte_count;
            pieces.push((position, piece));
            true
        })?;
    }
    pieces.sort_by(|left, right| left.0.total_cmp(&right.0));
    Ok(pieces.into_iter().map(|(_, piece)| piece).collect())
}
