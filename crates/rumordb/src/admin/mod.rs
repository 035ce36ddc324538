//! The `admin` commands, which bootstrap a running cluster, add and remove its nodes and stores, and replace their keys.
//!
//! A command first sends its request to any node, and then changes the files. So it can be repeated
//! after a failure.

mod addition;
mod connection;
mod rotation;
mod status;
mod stores;

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use clap::{ArgGroup, Args, Subcommand};
use serde_json::Value;

use self::addition::AdditionOptions;
use self::connection::AdminConnection;
pub use self::stores::{StoreOptions, add_store};
use crate::cluster::LocalCluster;
use crate::config::{MANIFEST_FILE, read_text};
use crate::config_directory::{update_node_lists, write_manifest};

#[derive(Subcommand)]
pub enum AdminCommand {
    /// Add nodes, and write their configuration and keys. Data moves to them once they run
    AddNode {
        #[command(flatten)]
        location: Location,
        #[command(flatten)]
        options: AdditionOptions,
    },
    /// Add a store, and write its configuration. `rumordb store` runs it
    AddStore {
        #[command(flatten)]
        location: Location,
        #[command(flatten)]
        options: StoreOptions,
    },
    /// Let a new cluster take statements before all its nodes have started
    Bootstrap {
        #[command(flatten)]
        location: Location,
    },
    /// Move the data of nodes to the others, and remove them
    RemoveNode {
        #[command(flatten)]
        location: Location,
        #[command(flatten)]
        options: RemovalOptions,
    },
    /// Rebuild the replicas of nodes that are down on the others now. The nodes can still return
    SuspendNode {
        #[command(flatten)]
        location: Location,
        /// The names of the nodes, as in system.nodes
        #[arg(required = true, value_name = "NODE")]
        names: Vec<String>,
    },
    /// Remove a store and its role. Transactions that it has not forwarded stay on its disk
    RemoveStore {
        #[command(flatten)]
        location: Location,
        /// The id of the store
        #[arg(long, value_name = "N")]
        id: i32,
    },
    /// Remove the void commits from the logs of nodes. Those may be their only copies
    DiscardVoidCommits {
        #[command(flatten)]
        location: Location,
        /// The names of the nodes, as in the warning of VACUUM
        #[arg(required = true, value_name = "NODE")]
        names: Vec<String>,
    },
    /// Replace the certificate authority and the nodes' keys, in three steps
    RotateCertificates {
        /// The directory that `rumordb init` wrote, or `config` in that of a local cluster
        #[arg(long = "config-dir", value_name = "DIR")]
        config_directory: PathBuf,
        step: rotation::RotationStep,
    },
    /// Show the nodes, and the progress of their addition or removal
    Status {
        #[command(flatten)]
        location: Location,
        /// Return only when no change is in progress
        #[arg(long = "wait")]
        should_wait: bool,
    },
}

#[derive(Args)]
#[command(group(ArgGroup::new("cluster").required(true).multiple(true)))]
pub struct Location {
    /// The directory of a local cluster
    #[arg(long = "data-dir", value_name = "DIR", group = "cluster")]
    local_directory: Option<PathBuf>,
    /// The directory that `rumordb init` wrote
    #[arg(
        long = "config-dir",
        value_name = "DIR",
        group = "cluster",
        conflicts_with = "local_directory"
    )]
    config_directory: Option<PathBuf>,
    /// The node and the superuser to connect as [default: any node of cluster.json]
    #[arg(long, group = "cluster")]
    dsn: Option<String>,
}

#[derive(Args)]
pub struct RemovalOptions {
    /// The nodes are down for good. Writes that only their disks hold are missing unless those return
    #[arg(long = "dead")]
    is_dead: bool,
    /// Return once the removal has started. Repeat the command without it to update the files
    #[arg(long = "no-wait")]
    is_detached: bool,
    /// The names of the nodes, as in system.nodes
    #[arg(required = true, value_name = "NODE")]
    names: Vec<String>,
}

impl Location {
    /// Returns the location of the local cluster in `directory`.
    pub fn from_local_directory(directory: &Path) -> Self {
        Self { local_directory: Some(directory.into()), config_directory: None, dsn: None }
    }

    /// Returns the entries of `cluster.json`, or none without a directory.
    fn read_manifest(&self) -> Result<Vec<Value>> {
        let Some(directory) = self.local_directory.as_ref().or(self.config_directory.as_ref())
        else {
            return Ok(Vec::new());
        };
        let path = directory.join(MANIFEST_FILE);
        let manifest = serde_json::from_str::<Value>(&read_text(&path)?).unwrap_or_default();
        let nodes = manifest["nodes"].as_array().filter(|nodes| !nodes.is_empty());
        nodes.cloned().with_context(|| format!("{} lists no nodes", path.display()))
    }
}

pub async fn run_command(command: AdminCommand) -> Result<()> {
    match command {
        AdminCommand::AddNode { location, options } => {
            addition::add_nodes(&location, options).await
        }
        AdminCommand::AddStore { location, options } => {
            add_store(&location, &options).await?;
            let (id, directory) = (options.id, options.output_directory.display());
            println!(
                "Copy {directory} to store {id}, and run `rumordb store --config store.toml` there."
            );
            println!("store.json has the connection string of its tills.");
            println!("It can write a table after `GRANT INSERT ON table TO store_{id}`.");
            Ok(())
        }
        AdminCommand::RemoveStore { location, id } => {
            AdminConnection::new(&location)?
                .call_procedure("remove_store", &[id.to_string()])
                .await?;
            println!("removed store {id}");
            Ok(())
        }
        AdminCommand::Bootstrap { location } => {
            AdminConnection::new(&location)?.call_procedure("bootstrap", &[]).await?;
            println!("the cluster takes statements; its other nodes join when they start");
            Ok(())
        }
        AdminCommand::RemoveNode { location, options } => remove_nodes(&location, options).await,
        AdminCommand::SuspendNode { location, names } => {
            AdminConnection::new(&location)?.call_procedure("suspend_node", &names).await?;
            println!("suspended {}; `rumordb admin status` shows the progress", names.join(", "));
            Ok(())
        }
        AdminCommand::DiscardVoidCommits { location, names } => {
            AdminConnection::new(&location)?.call_procedure("discard_void_commits", &names).await?;
            println!("discarded the void commits of {}", names.join(", "));
            Ok(())
        }
        AdminCommand::RotateCertificates { config_directory, step } => {
            rotation::rotate_certificates(&config_directory, step)
        }
        AdminCommand::Status { location, should_wait } => {
            let mut connection = AdminConnection::new(&location)?;
            if should_wait {
                status::wait_until_stable(&mut connection, &[]).await?;
            }
            status::print_status(&mut connection).await
        }
    }
}

async fn remove_nodes(location: &Location, options: RemovalOptions) -> Result<()> {
    let RemovalOptions { is_dead, is_detached, names } = options;
    let mut connection = AdminConnection::new(location)?;
    let procedure = if is_dead { "remove_dead_node" } else { "remove_node" };
    connection.call_procedure(procedure, &names).await?;
    if is_detached {
        println!("removing {}; `rumordb admin status` shows the progress", names.join(", "));
        return Ok(());
    }
    status::wait_until_stable(&mut connection, &names).await?;
    if let Some(directory) = &location.local_directory {
        LocalCluster::open_locked(directory)?.remove_nodes(&names).await?;
        println!("removed and stopped {}", names.join(", "));
        return Ok(());
    }
    if let Some(directory) = &location.config_directory {
        update_node_lists(directory, |config| config.mark_as_removed(&names))?;
        let mut nodes = location.read_manifest()?;
        nodes.retain(|node| !names.iter().any(|name| node["name"] == **name));
        write_manifest(directory, nodes)?;
    }
    println!("removed {}; stop their processes and delete their keys", names.join(", "));
    Ok(())
}
