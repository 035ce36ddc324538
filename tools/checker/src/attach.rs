//! A run on an existing cluster, whose faults another program injects and reports afterwards.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use serde::Deserialize;

use crate::Limits;
use crate::history::{ClientKind, Fault, FaultKind, History, ReplicaState};
use crate::load::{Load, LoadOptions};

/// The parameters of a run on an existing cluster.
#[derive(clap::Args)]
pub struct AttachOptions {
    /// A cluster.json with the name, region and dsn of every node. The cluster must not have the
    /// tables of an earlier run
    #[arg(long)]
    pub cluster_file: PathBuf,
    /// The clients
    #[command(flatten)]
    pub load: LoadOptions,
}

/// An element of the JSON array in a fault file. The times are Unix times in seconds.
#[derive(Deserialize)]
struct ExternalFault {
    kind: FaultKind,
    /// The names of the affected nodes, or of one side of a network partition.
    nodes: Vec<String>,
    start: f64,
    end: f64,
}

/// Runs the clients on an existing cluster, and writes the history to the output directory. All
/// faults must end before the load does, because the time for convergence starts then.
pub async fn record_attached_history(options: &AttachOptions, limits: Limits) -> Result<History> {
    std::fs::create_dir_all(&options.load.output_directory)?;
    let load = Load::new(Default::default(), &options.load, limits);
    load.nodes.add_nodes(&options.cluster_file)?;
    load.create_tables().await?;
    println!("the load has started");
    // All connections have one source address, so there can be only one client without a token.
    let get_kind = |id| match id {
        0 => ClientKind::AddressAtAnyNode,
        _ if id % 2 == 0 => ClientKind::Connection,
        _ => ClientKind::Token,
    };
    let wait = async {
        tokio::time::sleep(Duration::from_secs(options.load.duration_seconds)).await;
        Ok(())
    };
    load.run_clients(get_kind, wait).await?;
    let digests = load.wait_for_convergence().await?;
    load.read_final_state().await?;
    let replicas = digests.into_iter().map(|((partition, node), digest)| ReplicaState {
        partition,
        node,
        digest: Some(digest),
        export_hash: None,
    });
    load.recorder.lock_history().replicas.extend(replicas);
    load.save_history()
}

/// Adds the faults in the file at `path` to `history`.
pub fn add_external_faults(history: &mut History, path: &Path) -> Result<()> {
    let faults: Vec<ExternalFault> = serde_json::from_slice(&std::fs::read(path)?)?;
    let convert_time =
        |seconds: f64| ((seconds * 1000.0) as u64).saturating_sub(history.start_unix_milliseconds);
    let find_node = |name: &String| {
        let index = history.nodes.iter().position(|node| node.name == *name);
        index.with_context(|| format!("{} names the unknown node {name}", path.display()))
    };
    for ExternalFault { kind, nodes, start, end } in faults {
        let nodes = nodes.iter().map(find_node).collect::<Result<_>>()?;
        let fault = Fault::new(kind, nodes, convert_time(start));
        history.faults.push(Fault { end_time: convert_time(end), ..fault });
    }
    Ok(())
}
