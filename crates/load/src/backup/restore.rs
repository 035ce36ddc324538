//! Verifies a backup, creates its tables, loads them and the conflicts, and then creates its views, roles, privileges
//! and retention policies. So only a superuser can read a table that is partly restored, and no row
//! arrives after its expiry.

use std::collections::{HashMap, HashSet};
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result, anyhow, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use rumordb_catalog::{CatalogDump, TableDefinition};
use rumordb_types::{SqlResult, SqlState};
use tokio_postgres::Client;

use super::BackupSummary;
use super::catalog_calls::format_restore_calls;
use super::conflicts::read_conflict_calls;
use super::manifest::{Manifest, read_catalog};
use super::table_selection::select_table;
use crate::cluster::{
    COMMIT_AND_SHOW_TOKEN, Cluster, begin_transaction, convert_error, parse_rows, print_warning,
    query_rows, quote_literal,
};
use crate::location::{InputFile, Location};
use crate::source::{interleave_pieces, open_sources};
use crate::table::{Table, TableColumn};
use crate::upload::upload_pieces;
use crate::{FormatOptions, LoadError, create_progress_bar, get_core_count};

const RECEIPT_TABLE: &str = "rumordb_stores.receipts";
/// A receipt relies on commits of the former cluster, which would count as void. The backup has their rows.
const CONFIRM_RECEIPTS: &str = "UPDATE rumordb_stores.receipts \
    SET replicated_sequence = applied_sequence, unreplicated_commits = '\\x00' \
    WHERE replicated_sequence < applied_sequence";

/// The first peer protocol whose nodes restore conflicts and the former identities of tables.
const FULL_RESTORE_PROTOCOL_VERSION: u8 = 9;

/// By their paths in the manifest.
type VerifiedFiles = HashMap<PathBuf, InputFile>;

/// The command line of `rumordb restore`.
#[derive(clap::Args)]
pub struct RestoreOptions {
    /// Connection string of a superuser at any node
    #[arg(long)]
    dsn: String,
    /// Directory or s3://BUCKET/PATH that `rumordb backup` has written
    directory: PathBuf,
    /// Restore only this table, without its owner and its privileges
    #[arg(long)]
    table: Option<String>,
    /// Give the table of --table another name, as [SCHEMA.]TABLE
    #[arg(long = "as", value_name = "NAME", requires = "table")]
    new_name: Option<String>,
    /// Number of parallel connections [default: one per core]
    #[arg(long, value_name = "COUNT")]
    connections: Option<NonZeroUsize>,
}

/// Loads a backup into a cluster that has none of its tables, views and roles.
pub async fn restore_backup(options: RestoreOptions) -> Result<BackupSummary> {
    let directory = Location::parse(&options.directory).map_err(LoadError)?;
    let mut manifest = Manifest::read_file(&directory).await?;
    let (cluster, client) = Cluster::connect(&options.dsn).await.map_err(LoadError)?;
    let mut catalog = read_catalog(&directory, &manifest.files).await?;
    if let Some(name) = &options.table {
        catalog = select_table(catalog, &mut manifest, name, options.new_name.as_deref())?;
    }
    let inputs = verify_files(&manifest, &directory).await?;
    let summary = manifest.build_summary(&catalog);
    rename_duplicate_indexes(&mut catalog);
    if summary.conflict_count > 0
        || catalog.tables.iter().any(|table| table.former_identity.is_some())
    {
        check_node_versions(&client).await.context("nothing was restored")?;
    }
    check_names(&client, &catalog).await.context("nothing was restored")?;

    let tables = CatalogDump {
        tables: std::mem::take(&mut catalog.tables),
        schemas: catalog.schemas.clone(),
        relation_schemas: catalog.relation_schemas.clone(),
        ..Default::default()
    };
    let mut token = create_objects(&cluster, client, &[], format_restore_calls(&tables)?).await?;
    let definitions =
        tables.tables.iter().map(|table| describe_table(&table.definition, &catalog)).collect_vec();
    let load_tables = async {
        for definition in &definitions {
            let result =
                load_table(&cluster, &token, definition, &manifest, &inputs, &options).await;
            token =
                result.with_context(|| format!("cannot restore table \"{}\"", definition.name))?;
        }
        token = load_conflicts(&cluster, token.clone(), &manifest, &inputs)
            .await
            .context("cannot restore system.conflicts")?;
        // With the token, no cut has the privileges without all rows.
        let client = cluster.connect_client(0).await.map_err(LoadError)?;
        let mut calls = format_restore_calls(&catalog)?;
        if options.table.is_none() && definitions.iter().any(|table| table.name == RECEIPT_TABLE) {
            calls.insert(0, CONFIRM_RECEIPTS.to_owned());
        }
        create_objects(&cluster, client, &[token], calls).await
    };
    load_tables.await.map(|_| summary).map_err(|error| {
        let names = definitions.iter().map(Table::quote_name).join(", ");
        anyhow!("{error:#}\nThe restore is incomplete. To repeat it, first run: DROP TABLE {names}")
    })
}

/// Returns the versions of the files that have the hashes of `manifest`. A restore reads no others.
async fn verify_files(manifest: &Manifest, directory: &Location) -> Result<VerifiedFiles> {
    let progress =
        create_progress_bar("checking", manifest.files.iter().map(|file| file.byte_count).sum());
    let tasks = manifest.files.iter().map(async |file| {
        let input = file.verify_contents(directory).await?;
        progress.inc(file.byte_count);
        Ok((file.path.clone(), input))
    });
    stream::iter(tasks).buffer_unordered(get_core_count()).try_collect().await
}

/// Renames each index that concurrent DDL has left with the name of another object.
fn rename_duplicate_indexes(catalog: &mut CatalogDump) {
    let tables = catalog.tables.iter().map(|table| &table.definition);
    let relations = tables.chain(catalog.views.iter().map(|(definition, _)| definition));
    let mut names: HashSet<_> = relations.map(|relation| relation.name.clone()).collect();
    let indexes = catalog.tables.iter_mut().flat_map(|table| &mut table.indexes);
    for (name, _) in indexes.filter(|(name, _)| !names.insert(name.clone())).collect_vec() {
        let mut candidates = (1..).map(|number| format!("{name}_conflict_{number}"));
        let new_name =
            candidates.find(|name| names.insert(name.clone())).expect("a number is free");
        print_warning(&format!(
            "index \"{name}\" is restored as \"{new_name}\": its name is in use"
        ));
        *name = new_name;
    }
}

/// Fails if a node would silently ignore the parts of a catalog that its release lacks.
async fn check_node_versions(client: &Client) -> Result<()> {
    let query = format!(
        "SELECT node FROM system.nodes WHERE protocol_version < {FULL_RESTORE_PROTOCOL_VERSION} ORDER BY node"
    );
    let nodes = query_rows::<1>(client, &query).await.map_err(LoadError)?.concat();
    ensure!(
        nodes.is_empty(),
        "the backup has conflicts or tables of stores, which an earlier release cannot restore; upgrade the nodes {}",
        nodes.join(", ")
    );
    Ok(())
}

/// Fails unless the role of `client` can create all objects of `catalog`.
async fn check_names(client: &Client, catalog: &CatalogDump) -> Result<()> {
    let result =
        execute_restore_calls(client, &[], format_restore_calls(catalog)?, "ROLLBACK").await;
    Ok(result.map(drop).map_err(|error| match error.state {
        SqlState::DUPLICATE_TABLE | SqlState::DUPLICATE_OBJECT => {
            LoadError(error.with_hint("Restore into a new cluster, or drop that object first. --table with --as restores one table under another name."))
        }
        _ => LoadError(error),
    })?)
}

/// Creates objects with `calls` after the commits of `tokens`, and returns a token for them once they are visible.
async fn create_objects(
    cluster: &Cluster,
    client: Client,
    tokens: &[String],
    calls: Vec<String>,
) -> Result<String> {
    let token = execute_restore_calls(&client, tokens, calls, COMMIT_AND_SHOW_TOKEN).await;
    drop(client);
    let tokens = [token.map_err(LoadError)?];
    Ok(cluster.wait_until_visible(&tokens, "", true).await.map_err(LoadError)?)
}

/// Executes `calls` in one transaction with `tokens`, and returns the value of the statements `end`, which
/// end it. There is no timeout, because their duration grows with the catalog. TCP keepalives detect a dead node.
async fn execute_restore_calls(
    client: &Client,
    tokens: &[String],
    calls: Vec<String>,
    end: &str,
) -> SqlResult<String> {
    begin_transaction(client, tokens).await?;
    for statement in calls {
        client.batch_execute(&statement).await.map_err(convert_error)?;
    }
    let messages = client.simple_query(end).await.map_err(convert_error)?;
    Ok(parse_rows::<1>(&messages).concat().concat())
}

fn describe_table(definition: &TableDefinition, catalog: &CatalogDump) -> Table {
    // A hidden key is loaded too, so that a chunk which is sent twice counts once.
    let columns = definition.columns.iter().enumerate().map(|(index, column)| TableColumn {
        name: column.name.clone(),
        column_type: column.column_type,
        is_nullable: column.is_nullable,
        has_default: column.default.is_some(),
        is_primary_key: definition.primary_key.contains(&index),
    });
    let schema_name = catalog.get_schema_name(&definition.name).to_owned();
    Table {
        name: definition.name.clone(),
        schema_name,
        columns: columns.collect(),
        is_restored: true,
    }
}

/// Loads the rows of `table` after the commits of `token`, and returns a token that covers both.
async fn load_table(
    cluster: &Cluster,
    token: &str,
    table: &Table,
    manifest: &Manifest,
    inputs: &VerifiedFiles,
    options: &RestoreOptions,
) -> Result<String> {
    let upload = async {
        let files = manifest.list_files(Some(&table.name)).collect_vec();
        let inputs = stream::iter(&files).map(|file| Ok(inputs[&file.path].clone()));
        let format = FormatOptions { is_backup: true, ..FormatOptions::default() };
        let sources =
            open_sources(inputs, table, &format, cluster.compute_max_chunk_weight()).await?;
        let partition_names = files.iter().map(|file| file.get_partition_name());
        let partitions = partition_names.zip(sources.into_iter().map(Arc::new)).into_group_map();
        let pieces = interleave_pieces(&partitions.into_values().collect_vec())?;
        let total_weight = pieces.iter().map(|piece| piece.weight).sum();
        let byte_count = pieces.iter().map(|piece| piece.file_byte_count).sum();
        let connection_count = options.connections.map_or_else(get_core_count, usize::from);
        let pieces = stream::iter(pieces).map(Ok).boxed();
        upload_pieces(cluster, token, table, pieces, byte_count, total_weight, connection_count)
            .await
    };
    let ((actual, token), expected) =
        (upload.await.map_err(LoadError)?, manifest.count_rows(Some(&table.name)));
    ensure!(actual == expected, "{actual} rows were loaded, but the manifest lists {expected}");
    check_stored_rows(cluster, &token, table, expected).await.map(|()| token)
}

/// Loads the conflicts of `manifest` after the commits of `token`, and returns a token that covers both.
async fn load_conflicts(
    cluster: &Cluster,
    mut token: String,
    manifest: &Manifest,
    inputs: &VerifiedFiles,
) -> Result<String> {
    let files = manifest.list_files(None).filter(|file| file.row_count > Some(0));
    let files = files.map(|file| inputs[&file.path].clone()).collect_vec();
    let (sender, mut transactions) = tokio::sync::mpsc::channel(1);
    let read_files = move || files.iter().try_for_each(|file| read_conflict_calls(file, &sender));
    let reader = tokio::task::spawn_blocking(read_files);
    let client = cluster.connect_client(0).await.map_err(LoadError)?;
    while let Some(calls) = transactions.recv().await {
        let result = execute_restore_calls(&client, &[token], calls, COMMIT_AND_SHOW_TOKEN).await;
        token = result.map_err(LoadError)?;
    }
    reader.await?.map(|()| token)
}

/// Fails if a query with `token` counts fewer than `expected` rows of `table`.
async fn check_stored_rows(
    cluster: &Cluster,
    token: &str,
    table: &Table,
    expected: u64,
) -> Result<()> {
    let count_rows = async |source: String| {
        let query = format!("SELECT count(*) FROM {source}");
        let count = cluster.query_with_failover(&[token.to_owned()], &query).await;
        anyhow::Ok(count.map_err(LoadError)?.parse::<u64>()?)
    };
    let actual = count_rows(table.quote_name()).await?;
    if actual >= expected {
        return Ok(());
    }
    // The backup of a damaged table can hold a key twice.
    let duplicate_count = count_rows(format!(
        "system.conflicts WHERE kind = 'duplicate_key' AND table_name = {}",
        quote_literal(&table.name)
    ))
    .await?;
    ensure!(
        actual + duplicate_count == expected,
        "{actual} rows are stored, but the manifest lists {expected}"
    );
    print_warning(&format!(
        "{duplicate_count} rows of table \"{}\" repeat a primary key, and are in system.conflicts",
        table.name
    ));
    Ok(())
}
