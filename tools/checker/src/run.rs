//! A run on a new local cluster, with the checker's own faults.

use std::path::PathBuf;

use anyhow::Result;
use clap::ValueEnum;
use futures::future::{OptionFuture, join, join_all, try_join};
use rand::SeedableRng;
use rand::rngs::StdRng;
use rustix::process::Signal;
use tokio_util::sync::CancellationToken;

use crate::backup::take_backup;
use crate::client::Recorder;
use crate::cluster::Cluster;
use crate::faults::{FaultInjector, LayoutPlan, sample_replicas};
use crate::history::{ClientKind, FaultKind, History, ReplicaState};
use crate::load::{Load, LoadOptions};
use crate::observer::Digests;
use crate::stores::StoreNodes;
use crate::{Limits, NetworkNamespace};

const CLIENT_KINDS: [ClientKind; 4] = [
    ClientKind::AddressAtOneNode,
    ClientKind::Token,
    ClientKind::Connection,
    ClientKind::AddressAtAnyNode,
];

/// The parameters of a run.
#[derive(clap::Args)]
pub struct RunOptions {
    /// The rumordb binary
    #[arg(long, default_value = "target/release/rumordb")]
    pub binary: PathBuf,
    /// The number of nodes
    #[arg(long = "nodes", default_value_t = 6, value_parser = clap::value_parser!(u16).range(3..))]
    pub node_count: u16,
    /// The number of regions
    #[arg(long = "regions", default_value_t = 3)]
    pub region_count: u16,
    /// The memory limit of each node
    #[arg(long, default_value_t = 2048)]
    pub node_memory_mib: u32,
    /// The longest phase of a fault, and the longest gap between two faults
    #[arg(long, default_value_t = 8)]
    pub phase_seconds: u64,
    /// The kinds of faults
    #[arg(long, value_delimiter = ',', num_args = 0.., value_enum, default_values_t = FaultKind::value_variants().to_vec())]
    pub faults: Vec<FaultKind>,
    /// The numbers of nodes that the cluster has in turn, instead of random layout changes
    #[arg(long, value_delimiter = ',', value_parser = clap::value_parser!(u16).range(3..))]
    pub resize: Vec<u16>,
    /// The number of store nodes, which have their own faults
    #[arg(long = "store-nodes", default_value_t = 4)]
    pub store_node_count: u32,
    /// The clients
    #[command(flatten)]
    pub load: LoadOptions,
}

/// Performs a run, and writes its history to the output directory, also if the run fails.
/// Without a `namespace` there are no one-way partitions.
pub async fn record_history(
    options: &RunOptions,
    limits: Limits,
    namespace: Option<&NetworkNamespace>,
) -> Result<History> {
    std::fs::create_dir_all(&options.load.output_directory)?;
    let mut cluster = Cluster::create(options, "cluster", options.node_count).await?;
    let load = Load::new(cluster.nodes.clone(), &options.load, limits);
    let injector = FaultInjector {
        cluster: &mut cluster,
        recorder: &load.recorder,
        namespace,
        options,
        limits,
        random: StdRng::seed_from_u64(options.load.seed),
        layout_plan: LayoutPlan::new(options),
    };
    let result = run_phases(&load, injector).await;
    result.and(load.save_history())
}

async fn run_phases(load: &Load<'_>, mut injector: FaultInjector<'_>) -> Result<()> {
    injector.start_nodes(&load.nodes.list_members()).await?;
    load.create_tables().await?;
    let (options, mut backup) = (injector.options, None);
    let mut stores = StoreNodes::start(load, options, injector.cluster).await?;
    let (namespace, stop_stores) = (injector.namespace, CancellationToken::new());
    let faults = async {
        let _stop_on_drop = stop_stores.drop_guard_ref();
        ((), backup) = tokio::select! {
            result = try_join(injector.inject_faults(), take_backup(load, options)) => result?,
            never = sample_replicas(&load.nodes, &load.recorder) => never,
        };
        injector.restart_exited_nodes().await
    };
    let clients = load.run_clients(|id| CLIENT_KINDS[id as usize % CLIENT_KINDS.len()], faults);
    try_join(clients, stores.run_workload(namespace, &stop_stores)).await?;
    stores.finish_forwarding().await?;
    let digests = load.wait_for_convergence().await?;
    load.read_final_state().await?;
    stores.read_final_state().await?;
    injector.restart_exited_nodes().await?;
    let all_nodes = load.nodes.list_members();
    injector.cluster.end_nodes(&all_nodes, Signal::TERM).await?;
    let export_node = |&node| export_replicas(injector.cluster, node, &digests, &load.recorder);
    let restore = OptionFuture::from(backup.map(|backup| backup.record_contents(load, options)));
    join(restore, join_all(all_nodes.iter().map(export_node))).await.0.unwrap_or(Ok(()))
}

async fn export_replicas(cluster: &Cluster, node: usize, digests: &Digests, recorder: &Recorder) {
    let partitions = recorder.lock_history().partitions.clone();
    for (partition, _) in partitions.into_iter().filter(|(_, nodes)| nodes.contains(&node)) {
        let export_hash = cluster.hash_export(node, partition).await;
        recorder.lock_history().replicas.push(ReplicaState {
            partition,
            node,
            digest: digests.get(&(partition, node)).cloned(),
            export_hash: Some(export_hash.map_err(|error| format!("{error:#}"))),
        });
    }
}
