//! The `rumordb` command: a database node, and the tools around it.

mod admin;
mod allocator;
mod allocator_cache;
mod cluster;
mod config;
mod config_directory;
mod data_directory;
mod demo;
mod growth_marker;
mod init;
mod monitoring;
mod new_cluster_marker;
mod node;
mod peer_addresses;
mod removal_marker;
mod resident_memory;
mod resources;
mod saved_cache;
mod sql_client;
mod store;
mod upgrade_marker;

use std::io::{BufWriter, Write};
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Instant;

use anyhow::Result;
use clap::{Parser, Subcommand};
use rumordb_load::LoadOptions;
use rumordb_load::backup::{self, BackupOptions, BackupSummary, RestoreOptions};
use rumordb_load::export::{self, ExportOptions, ExportSummary};
use rumordb_types::PartitionId;

use crate::data_directory::DataDirectory;

/// A shared-nothing SQL database with gossip replication.
#[derive(Parser)]
#[command(name = "rumordb", version)]
enum Command {
    /// Show a temporary cluster under live writes, a network partition and its repair
    Demo(demo::DemoOptions),
    /// Manage a cluster of node processes on this machine
    #[command(subcommand)]
    Cluster(cluster::ClusterCommand),
    /// Write the configuration and keys for a cluster of separate machines
    Init(init::InitOptions),
    /// Add and remove the nodes and stores of a running cluster, and replace their certificates
    #[command(subcommand)]
    Admin(admin::AdminCommand),
    /// Run one node in the foreground
    Node {
        /// The node's configuration file
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
    },
    /// Run the node of a store in the foreground
    Store {
        /// The store's configuration file
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
    },
    /// Load Parquet, CSV or JSON Lines files into a table
    Load(LoadOptions),
    /// Write a table or the result of a query as Parquet files
    Export(ExportOptions),
    /// Write all tables, views and roles at one consistent cut to a directory, as Parquet
    Backup(BackupOptions),
    /// Load a backup, or one of its tables, into a cluster of any size
    Restore(RestoreOptions),
    /// Inspect the replicas of a stopped node
    #[command(subcommand)]
    Replica(ReplicaCommand),
}

#[derive(Subcommand)]
enum ReplicaCommand {
    /// Write the canonical bytes of a replica to standard output
    Export {
        /// The node's data directory
        #[arg(long = "data-dir", value_name = "NODE_DIRECTORY")]
        data_directory: PathBuf,
        /// The partition, as in system.replicas.partition_id
        #[arg(long)]
        partition: u32,
    },
}

fn main() -> ExitCode {
    match run_command(Command::parse()) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}

fn run_command(command: Command) -> Result<()> {
    resources::raise_open_file_limit();
    match command {
        Command::Demo(options) => run_async(demo::run_demo(options)),
        Command::Cluster(command) => run_async(cluster::run_command(command)),
        Command::Init(options) => init::run_init(options),
        Command::Admin(command) => run_async(admin::run_command(command)),
        Command::Node { config } => node::run_node(&config),
        Command::Store { config } => store::run_store(&config),
        Command::Load(options) => run_async(run_load(options)),
        Command::Export(options) => run_async(run_export(options)),
        Command::Backup(options) => {
            run_async(report_transfer("saved", backup::write_backup(options)))
        }
        Command::Restore(options) => {
            run_async(report_transfer("restored", backup::restore_backup(options)))
        }
        Command::Replica(ReplicaCommand::Export { data_directory, partition }) => {
            export_replica(data_directory, PartitionId(partition))
        }
    }
}

fn run_async(future: impl Future<Output = Result<()>>) -> Result<()> {
    let runtime = tokio::runtime::Runtime::new()?;
    let result = runtime.block_on(future);
    // An interrupted command does not wait for its blocking tasks.
    runtime.shutdown_background();
    result
}

async fn run_load(options: LoadOptions) -> Result<()> {
    let start_time = Instant::now();
    let row_count = rumordb_load::load_files(options).await?;
    println!("loaded {row_count} rows in {:.1?}", start_time.elapsed());
    Ok(())
}

async fn run_export(options: ExportOptions) -> Result<()> {
    let start_time = Instant::now();
    let ExportSummary { row_count, file_count } = export::export_rows(options).await?;
    println!("exported {row_count} rows to {file_count} files in {:.1?}", start_time.elapsed());
    Ok(())
}

/// Runs `transfer`, a backup or a restore, and prints its summary after `verb`.
async fn report_transfer(
    verb: &str,
    transfer: impl Future<Output = Result<BackupSummary>>,
) -> Result<()> {
    let start_time = Instant::now();
    let BackupSummary {
        table_count,
        row_count,
        conflict_count,
        own_byte_count,
        reused_byte_count,
        notices,
    } = transfer.await?;
    println!("{verb} {row_count} rows of {table_count} tables in {:.1?}", start_time.elapsed());
    if reused_byte_count > 0 {
        println!(
            "{own_byte_count} bytes are in this backup, and {reused_byte_count} in earlier ones that it needs"
        );
    }
    if conflict_count > 0 {
        println!("{verb} {conflict_count} rows of system.conflicts");
    }
    notices.iter().for_each(|notice| eprintln!("warning: when the backup started, {notice}"));
    Ok(())
}

fn export_replica(path: PathBuf, partition: PartitionId) -> Result<()> {
    let directory = DataDirectory::open_stopped(&path)?;
    directory.check_partition(partition)?;
    let mut output = BufWriter::new(std::io::stdout().lock());
    rumordb_storage::export_stored_replica(directory.get_file_system(), partition, &mut output)?;
    Ok(output.flush()?)
}
