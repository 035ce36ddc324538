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

use std::collections::BTreeMap;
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
use crate::source::{Source, open_sources, open_versions, stream_pieces};
use crate::table::Table;
pub use crate::tls::create_tls_connector;
use crate::upload::upload_pieces;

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
    let table = fetch_table(&client, &options.table).await?;
    options.format.time_zone =
        Some(TimeZone::parse_name(&query_value(&client, "SHOW TimeZone").await?)?);
    let mut sources = open_sources(
        open_versions(files),
        &table,
        &options.format,
        cluster.compute_max_chunk_weight(),
    )
    .await?;
    for source in &mut sources {
        // A table that looks empty may have rows that this node has not seen.
        if table.is_partial_row(source.get_schema()) {
            source.enable_updates();
        } else {
            source.check_required_columns(&table)?;
        }
    }
    let sources = sources.into_iter().map(Arc::new).collect_vec();
    let (total_weight, total_byte_count) =
        (validate_sources(&sources).await?, count_bytes(&sources));
    check_duplicate_keys(&table, &sources).await?;
    let connection_count = options.connections.map_or_else(get_core_count, usize::from);
    let mut token = query_value(&client, "SHOW rumordb.session_token").await?;
    drop(client);
    let mut total_row_count = 0;
    for sources in group_sources(&table, sources) {
        let (pieces, byte_count) = (stream_pieces(&sources).boxed(), count_bytes(&sources));
        let weight = (total_weight as f64 * (byte_count as f64 / total_byte_count as f64)) as u64;
        let upload =
            upload_pieces(&cluster, &token, &table, pieces, byte_count, weight, connection_count);
        let row_count;
        (row_count, token) = upload.await.map_err(|error| match total_row_count {
            0 => error,
            count => add_location(
                error,
                format!("after it had committed {count} rows of files with other columns"),
            ),
        })?;
        total_row_count += row_count;
    }
    Ok(total_row_count)
}

/// Divides `sources` into groups that are loaded one after another. Whole rows come first, and
/// otherwise the order of `sources` holds.
///
/// Files with different columns can update one row. Such an update also writes back the columns that
/// share a `CHECK` with its own, so it must have read the other update.
fn group_sources(table: &Table, mut sources: Vec<Arc<Source>>) -> Vec<Vec<Arc<Source>>> {
    let list_omitted_names = |source: &Arc<Source>| {
        let schema = source.get_schema();
        let is_omitted =
            |name: &String| table.is_partial_row(schema) && schema.index_of(name).is_err();
        table.list_column_names().into_iter().filter(is_omitted).collect_vec()
    };
    sources.sort_by_cached_key(|source| !list_omitted_names(source).is_empty());
    let groups = sources.into_iter().chunk_by(list_omitted_names);
    groups.into_iter().map(|(_, group)| group.collect()).collect()
}

/// Returns the files that `options` names, and those of its directories.
async fn list_files(options: &LoadOptions) -> SqlResult<Vec<Location>> {
    let (mut files, mut ancestors) = (Vec::new(), BTreeMap::new());
    for argument in &options.files {
        let location = Location::parse(argument)?;
        let result = location.list_data_files().await;
        files.extend(result.map_err(|error| add_location(error, &location))?);
        ancestors
            .extend(location.list_ancestors().into_iter().map(|path| (path.to_string(), path)));
    }
    let checks = stream::iter(ancestors.values()).map(Location::check_markers);
    checks.buffered(get_core_count()).try_collect::<()>().await.map(|()| files)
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
