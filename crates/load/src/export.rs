//! `rumordb export`.
//!
//! One query sends its result as an Arrow stream. This process divides it into consecutive files,
//! and encodes and writes several of them at a time.

use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::pin::pin;

use anyhow::{Result, ensure};
use arrow::array::RecordBatch;
use arrow::buffer::Buffer;
use arrow::datatypes::SchemaRef;
use arrow::ipc::reader::StreamDecoder;
use futures::{StreamExt, TryStreamExt, stream};
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use itertools::Itertools;
use rumordb_statement::encode_parquet;
use rumordb_types::SqlState;
use tokio::task::JoinSet;
use tokio_postgres::CopyOutStream;

use crate::cluster::{Cluster, convert_error, fetch_table, parse_name_parts, quote_identifier};
use crate::location::Location;
use crate::{LoadError, get_core_count};

/// The uncompressed size at which a file ends.
const FILE_BYTES: usize = 64 << 20;
const MAX_DEFAULT_WRITER_COUNT: usize = 8;

/// The command line of `rumordb export`.
#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("source").required(true))]
pub struct ExportOptions {
    /// Connection string of any node
    #[arg(long)]
    dsn: String,
    /// Table or view to export
    #[arg(long, group = "source")]
    table: Option<String>,
    /// Query whose result is exported
    #[arg(long, group = "source", value_name = "SQL")]
    query: Option<String>,
    /// New or empty directory or s3://BUCKET/PATH that receives the files
    destination: PathBuf,
    /// Number of files that are written at the same time [default: one per core, at most 8]
    #[arg(long, value_name = "COUNT")]
    writers: Option<NonZeroUsize>,
}

/// What an export has written.
#[derive(Default)]
pub struct ExportSummary {
    /// The number of rows of all files.
    pub row_count: u64,
    /// The number of Parquet files.
    pub file_count: usize,
}

/// Writes the rows of a table or a query to a directory. After an error, it removes its files.
pub async fn export_rows(options: ExportOptions) -> Result<ExportSummary> {
    let directory = Location::parse(&options.destination).map_err(LoadError)?;
    directory.check_is_empty().await?;
    let (_cluster, client) = Cluster::connect(&options.dsn).await.map_err(LoadError)?;
    let source = match (&options.table, &options.query) {
        (Some(name), _) => match fetch_table(&client, name).await {
            // `system.columns` lists only stored tables.
            Err(error) if error.state == SqlState::UNDEFINED_TABLE => {
                let parts = parse_name_parts(name).unwrap_or_else(|| vec![name.clone()]);
                parts.iter().map(|part| quote_identifier(part)).join(".")
            }
            table => table.map_err(LoadError)?.quote_name(),
        },
        // The line break ends a comment at the end of the query.
        (_, query) => format!("({}\n)", remove_terminator(query.as_deref().unwrap_or_default())),
    };
    let messages = client.copy_out(&format!("COPY {source} TO STDOUT (FORMAT arrow)")).await;
    let messages = messages.map_err(convert_error).map_err(LoadError)?;

    directory.reserve_directory().await?;
    let default_count = get_core_count().min(MAX_DEFAULT_WRITER_COUNT);
    let (limit, mut writers) = (options.writers.map_or(default_count, usize::from), JoinSet::new());
    let mut result = write_files(messages, &directory, &mut writers, limit).await;
    while let Some(outcome) = writers.join_next().await {
        result = result.and_then(|summary| outcome?.map(|()| summary));
    }
    let release = async {
        if result.is_err() {
            directory.clear_directory().await?;
        }
        directory.release_directory().await
    };
    let release_result = release.await;
    result.and_then(|summary| release_result.map(|()| summary))
}

fn remove_terminator(query: &str) -> &str {
    query.trim_end().trim_end_matches(';')
}

/// Starts a task in `writers` for each file of `messages`, with at most `writer_limit` running.
async fn write_files(
    messages: CopyOutStream,
    directory: &Location,
    writers: &mut JoinSet<Result<()>>,
    writer_limit: usize,
) -> Result<ExportSummary> {
    let style = ProgressStyle::with_template("{spinner} {human_pos} rows")?;
    let progress = ProgressBar::no_length().with_style(style).with_finish(ProgressFinish::AndClear);
    let (mut messages, mut decoder) = (pin!(messages), StreamDecoder::new());
    let (mut summary, mut is_at_end) = (ExportSummary::default(), false);
    while !is_at_end {
        let (mut batches, mut byte_count) = (Vec::new(), 0);
        while byte_count < FILE_BYTES && !is_at_end {
            let message = messages.try_next().await.map_err(convert_error).map_err(LoadError)?;
            is_at_end = message.is_none();
            let mut buffer = Buffer::from(message.unwrap_or_default());
            byte_count += buffer.len();
            while !buffer.is_empty() {
                batches.extend(decoder.decode(&mut buffer)?);
            }
        }
        // An empty result has one file, with its columns.
        if batches.is_empty() && summary.file_count > 0 {
            break;
        }
        if writers.len() >= writer_limit {
            writers.join_next().await.expect("a writer is running")??;
        }
        let schema = decoder.schema().ok_or_else(|| anyhow::anyhow!("the result has no schema"))?;
        let file = directory.join_path(format!("part-{:06}.parquet", summary.file_count));
        summary.file_count += 1;
        summary.row_count += batches.iter().map(|batch| batch.num_rows() as u64).sum::<u64>();
        progress.set_position(summary.row_count);
        check_column_names(&schema)?;
        writers.spawn(write_file(file, schema, batches));
    }
    decoder.finish()?;
    Ok(summary)
}

fn check_column_names(schema: &SchemaRef) -> Result<()> {
    let names = schema.fields().iter().map(|field| field.name()).duplicates().join("\", \"");
    ensure!(names.is_empty(), "several columns are called \"{names}\"; rename them with AS");
    Ok(())
}

async fn write_file(file: Location, schema: SchemaRef, batches: Vec<RecordBatch>) -> Result<()> {
    let chunks =
        encode_parquet(&schema, stream::iter(batches).map(Ok).boxed()).map_err(LoadError)?;
    file.write_file(chunks.try_concat().await.map_err(LoadError)?).await
}
