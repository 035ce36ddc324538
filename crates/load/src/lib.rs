//! Parallel loader of Parquet, CSV and JSON Lines files, the backup and restore that build on it, and the export.
//!
//! A load reads its files twice. The first pass checks every value, so that a bad one leaves the
//! table unchanged. The second pass sends consecutive chunks of rows as Arrow streams, each in one
//! `COPY` and one commit, over connections to several nodes.

pub mod backup;
mod cluster;
mod convert;
mod copy_data;
mod csv;
mod duplicate_keys;
pub mod export;
mod json_lines;
mod large_row;
mod location;
mod options;
mod parquet_file;
mod partition_columns;
mod source;
mod table;
pub mod tls;
mod upload;

#[cfg(test)]
mod tests;

use std::fmt;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use itertools::Itertools;
use rumordb_sql::TimeZone;
use rumordb_types::{SqlError, SqlResult};

use crate::cluster::{Cluster, fetch_table, query_value};
pub use crate::cluster::{connect_node, quote_literal};
use crate::duplicate_keys::check_duplicate_keys;
use crate::location::Location;
pub use crate::options::{
    DateOrder, DecimalSeparator, EmptyRows, EmptyValue, Escape, FormatOptions, LoadOptions,
    TextDialect,
};
use crate::source::{Source, open_sources, stream_pieces};
pub use crate::tls::create_tls_connector;

/// The reason why a load failed. It prints with its SQLSTATE and its hint.
#[derive(Debug)]
pub struct LoadError(pub SqlError);

impl fmt::Display for LoadError {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} (SQLSTATE {})", self.0.message, self.0.state)?;
        self.0.hint.iter().try_for_each(|hint| write!(formatter, "\nhint: {hint}"))
    }
}

impl std::error::Error for LoadError {}

/// Loads the files and returns their row count, once the rows are visible at every reachable node.
/// The error is a [`LoadError`].
pub async fn load_files(options: LoadOptions) -> anyhow::Result<u64> {
    Ok(run_load(options).await.map_err(LoadError)?)
}

async fn run_load(mut options: LoadOptions) -> SqlResult<u64> {
    let files = list_files(&options).await?;
    let (cluster, client) = Cluster::connect(&options.dsn).await?;
    let table = fetch_table(&cluster, &client, &options.table).await?;
    options.format.time_zone =
        Some(TimeZone::parse_name(&query_value(&client, "SHOW TimeZone").await?)?);
    let mut sources =
        open_sources(files, &table, &options.format, cluster.compute_max_chunk_weight()).await?;
    for source in &mut sources {
        // A table that looks empty may have rows that this node has not seen.
        if table.is_partial_row(source.get_schema()) {
            source.enable_updates();
        } else {
            source.check_required_columns(&table)?;
        }
    }
    let sources = sources.into_iter().map(Arc::new).collect_vec();
    let total_weight = validate_sources(&sources).await?;
    let is_partial = |source: &&Arc<Source>| table.is_partial_row(source.get_schema());
    check_duplicate_keys(&table, &sources.iter().filter(is_partial).cloned().collect_vec()).await?;
    let connection_count = options.connections.map_or_else(get_core_count, usize::from);
    let (pieces, byte_count) = (stream_pieces(&sources).boxed(), count_bytes(&sources));
    let token = query_value(&client, "SHOW rumordb.session_token").await?;
    drop(client);
    upload::upload_pieces(
        &cluster,
        &token,
        &table,
        pieces,
        byte_count,
        total_weight,
        connection_count,
    )
    .await
    .map(|(row_count, _)| row_count)
}

/// Returns the files that `options` names, and those of its directories.
async fn list_files(options: &LoadOptions) -> SqlResult<Vec<Location>> {
    let list_argument = async |argument: std::path::PathBuf| {
        let location = Location::parse(&argument)?;
        location.list_data_files().await.map_err(|error| add_location(error, &location))
    };
    stream::iter(options.files.clone()).then(list_argument).try_concat().await
}

/// Checks all values, and returns the total weight of the pieces or the first error in file order.
async fn validate_sources(sources: &[Arc<Source>]) -> SqlResult<u64> {
    let progress = create_progress_bar("checking", count_bytes(sources));
    stream_pieces(sources)
        .map(|piece| run_blocking(|| piece.and_then(|piece| piece.validate_rows().map(|()| piece))))
        .buffered(get_core_count())
        .try_fold(0, async |total_weight, piece| {
            progress.inc(piece.file_byte_count);
            Ok(total_weight + piece.weight)
        })
        .await
}

fn count_bytes(sources: &[Arc<Source>]) -> u64 {
    sources.iter().map(|source| source.file.length).sum()
}

/// Returns a bar over the bytes of the files. It is drawn only if standard error is a terminal.
fn create_progress_bar(phase: &'static str, byte_count: u64) -> ProgressBar {
    let style = ProgressStyle::with_template("{msg:8} {wide_bar} {bytes}/{total_bytes} {eta:>4}");
    ProgressBar::new(byte_count)
        .with_style(style.expect("the template is valid"))
        .with_message(phase)
        .with_finish(ProgressFinish::AndClear)
}

/// Starts `operation` on a thread that may block.
fn run_blocking<T: Send + 'static>(
    operation: impl FnOnce() -> SqlResult<T> + Send + 'static,
) -> impl Future<Output = SqlResult<T>> {
    let task = tokio::task::spawn_blocking(operation);
    async { task.await.map_err(|error| SqlError::internal(error.to_string()))? }
}

fn get_core_count() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

/// Returns `error` with `location` before its message.
fn add_location(error: SqlError, location: impl fmt::Display) -> SqlError {
    SqlError { message: format!("{location}: {}", error.message), ..error }
}
