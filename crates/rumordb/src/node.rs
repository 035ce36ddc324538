//! The start-up and shutdown of one node.
//!
//! Replication and client sessions share a small runtime that is built here. A second one serves
//! the peer connections of queries, loads and reconciliation.
//! Query work, disk writes and compaction run on threads that their own crates start.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, IsTerminal};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use rumordb_execution::{Executor, ExecutorOptions};
use rumordb_network::{Network, NetworkConfig, NetworkSockets, NodeKeys};
use rumordb_postgres::{PostgresConfig, PostgresServer, TlsIdentity};
use rumordb_query::{QueryEngine, Thresholds};
use rumordb_replication::{Replication, ReplicationOptions, ThreadPriority};
use rumordb_storage::{Storage, StorageOptions};
use rumordb_types::{NodeId, SystemClock};
use tokio::runtime::Handle;
use tokio::signal::unix::{SignalKind, signal};
use tracing_subscriber::EnvFilter;

use crate::config::{NodeConfig, SQL_USER, describe_bind_failure};
use crate::data_directory::DataDirectory;
use crate::growth_marker::GrowthMarker;
use crate::monitoring::start_monitoring;
use crate::peer_addresses::{
    choose_listen_address, resolve_startup_addresses, update_peer_addresses, wait_for_free_ports,
};
use crate::removal_marker::RemovalMarker;
use crate::resident_memory::ResidentMemory;
use crate::saved_cache::{SavedCache, save_cache};
use crate::{new_cluster_marker, resources, upgrade_marker};

/// The time that running statements and open transactions get to finish at a shutdown.
pub const DRAIN_TIMEOUT: Duration = Duration::from_secs(10);
/// Acknowledged writes are already durable, so a shutdown that takes longer is abandoned.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(10);

/// Client sessions describe direct plans and drop syntax trees, which recurses over the statement.
pub const THREAD_STACK_SIZE: usize = 8 << 20;

/// The memory that a merge needs for each row of its result.
const MERGE_BYTES_PER_ROW: usize = 80;
/// A thread that resolves a large commit takes up to about a tenth of this.
const MEMORY_PER_STORAGE_THREAD: usize = 512 << 20;

/// The allocator keeps several MiB for each thread, so a small memory limit allows few threads.
const MIN_MIB_PER_THREAD: usize = 64;

const SPILL_DIRECTORY: &str = "spill";

pub fn run_node(config_path: &Path) -> Result<()> {
    start_logging();
    let config = NodeConfig::read_file(config_path)?;
    let budget = ResourceBudget::compute(&config);
    let build_runtime = |thread_name: &str, priority: ThreadPriority| {
        tokio::runtime::Builder::new_multi_thread()
            .worker_threads(budget.network_thread_count)
            .thread_name(thread_name)
            .on_thread_start(move || priority.apply_to_current_thread())
            .thread_stack_size(THREAD_STACK_SIZE)
            .enable_all()
            .build()
    };
    let runtime = build_runtime("network", ThreadPriority::Commit)?;
    let transfer_runtime = build_runtime("transfer", ThreadPriority::Normal)?;
    let result = runtime.block_on(serve_until_signal(
        config_path,
        &config,
        budget,
        transfer_runtime.handle(),
    ));
    transfer_runtime.shutdown_background();
    runtime.shutdown_background();
    result
}

/// Sends the log to standard error, as JSON unless that is a terminal.
pub fn start_logging() {
    let filter =
        EnvFilter::try_from_default_env().unwrap_or_else(|_| EnvFilter::new("warn,rumordb=info"));
    let subscriber = tracing_subscriber::fmt().with_env_filter(filter).with_writer(io::stderr);
    let subscriber = subscriber.log_internal_errors(false);
    match io::stderr().is_terminal() {
        true => subscriber.init(),
        false => subscriber.json().flatten_event(true).init(),
    }
}

/// The division of a node's threads and memory among its parts.
pub struct ResourceBudget {
    network_thread_count: usize,
    pub executor: ExecutorOptions,
    pub storage: StorageOptions,
    pub replication: ReplicationOptions,
    pub thresholds: Thresholds,
}

impl ResourceBudget {
    /// Divides `thread_count` and `memory_mib`, with the defaults of all other settings.
    pub fn divide(thread_count: usize, memory_mib: usize, data_directory: &Path) -> Self {
        let thread_count = thread_count.min(memory_mib / MIN_MIB_PER_THREAD);
        let memory_size = memory_mib.saturating_mul(1 << 20);
        let query_memory_size = memory_size / 8 * 5;
        let (storage, replication) = (StorageOptions::default(), ReplicationOptions::default());
        Self {
            thresholds: Thresholds::new(query_memory_size),
            replication: ReplicationOptions { memory_limit: memory_size as u64, ..replication },
            network_thread_count: (thread_count / 2).clamp(2, 8),
            executor: ExecutorOptions {
                query_thread_count: thread_count,
                memory_limit: query_memory_size,
                spill_directory: Some(data_directory.join(SPILL_DIRECTORY)),
                process_memory: Some(ResidentMemory::start_monitor(memory_size)),
            },
            storage: StorageOptions {
                segment_row_count: storage
                    .segment_row_count
                    .min(memory_size / 4 / MERGE_BYTES_PER_ROW),
                cache_byte_count: memory_size / 4,
                thread_count: thread_count.min(memory_size / MEMORY_PER_STORAGE_THREAD).clamp(1, 8),
                checkpoint_byte_count: storage.checkpoint_byte_count.min(memory_size as u64 / 16),
                ..storage
            },
        }
    }

    fn compute(config: &NodeConfig) -> Self {
        let thread_count = config.thread_count.unwrap_or_else(resources::get_core_count).get();
        let memory_mib =
            config.memory_limit_mib.unwrap_or_else(resources::compute_default_memory_mib);
        let mut budget = Self::divide(thread_count, memory_mib, &config.data_directory);
        let Self { storage, replication, thresholds, .. } = &mut budget;
        if let Some(rate) = config.region_link_mbit_per_second {
            thresholds.link_bytes_per_second = rate.get() as f64 * 125_000.0;
            replication.region_link_bytes_per_second = (rate.get() as u64).saturating_mul(125_000);
        }
        if let Some(row_count) = config.task_row_count {
            thresholds.bytes_per_task *= row_count.get() as f64 / thresholds.rows_per_thread;
            thresholds.rows_per_thread = row_count.get() as f64;
            thresholds.merge_fan_in = (row_count.get() / 10).clamp(2, thresholds.merge_fan_in);
        }
        if let Some(row_count) = config.segment_row_count {
            storage.segment_row_count = row_count.get();
        }
        if let Some(minutes) = config.suspend_after_minutes {
            replication.suspension_timeout =
                Duration::try_from_secs_f64(60.0 * minutes).unwrap_or(Duration::MAX);
        }
        replication.mirror_placement = config.mirror.unwrap_or_default();
        budget
    }
}

async fn serve_until_signal(
    config_path: &Path,
    config: &NodeConfig,
    budget: ResourceBudget,
    transfer_runtime: &Handle,
) -> Result<()> {
    // The handlers precede the lock, through which other commands find this process.
    let mut terminate = signal(SignalKind::terminate())?;
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut reload = signal(SignalKind::user_defined1())?;
    // Log rotation and a closing terminal send SIGHUP, which must not end the node.
    let _hangup = signal(SignalKind::hangup())?;
    let keys = config.read_keys()?;
    let removal_marker = RemovalMarker::new(config);
    removal_marker.check_start(config)?;
    let directory = DataDirectory::open_for_node(config, &keys)?;
    let (executor, server) =
        start_services(config, budget, keys, &directory, transfer_runtime).await?;
    let replication = executor.get_replication().clone();
    tokio::spawn(removal_marker.record_removal(replication.subscribe_layout_state()));
    if directory.predates_release_0_2() {
        tokio::spawn(rumordb_maintenance::scrub_legacy_upserts(replication.clone()));
    }
    let member = config.get_own_member();
    tracing::info!(node = member.name, region = member.region, address = %server.get_local_address(), "serving SQL");
    // The file may name nodes that were added to the configuration after this process started.
    let reload_blocked_nodes =
        || apply_blocked_nodes(&NodeConfig::read_file(config_path)?, replication.get_network());
    loop {
        tokio::select! {
            _ = terminate.recv() => break,
            _ = interrupt.recv() => break,
            _ = reload.recv() => if let Err(error) = reload_blocked_nodes() {
                tracing::error!("{error:#}");
            },
        }
    }
    tracing::info!("shutting down");
    server.drain_connections(DRAIN_TIMEOUT).await;
    let shutdown = async {
        server.shutdown().await;
        replication.shutdown().await;
        replication.get_network().shutdown().await;
    };
    let result = tokio::time::timeout(SHUTDOWN_TIMEOUT, shutdown).await;
    if result.is_ok() {
        save_cache(config, &executor);
    }
    // Other threads may still write, so the lock must last until the process ends.
    std::mem::forget(directory);
    result.with_context(|| format!("the shutdown did not finish within {SHUTDOWN_TIMEOUT:?}"))
}

async fn start_services(
    config: &NodeConfig,
    budget: ResourceBudget,
    keys: NodeKeys,
    directory: &DataDirectory,
    transfer_runtime: &Handle,
) -> Result<(Arc<Executor>, PostgresServer)> {
    let member = config.get_own_member();
    let mut addresses = resolve_startup_addresses(config).await;
    let listen_address = choose_listen_address(config, &addresses)?;
    let sql_address = SocketAddr::new(listen_address, member.sql_port);
    let mut postgres_config = build_postgres_config(config, &keys, sql_address)?;

    let ports = [member.peer_port, member.sql_port, member.http_port];
    wait_for_free_ports(listen_address, ports).await;

    let saved_cache = SavedCache::take_file(config)?;
    // Storage opens before the network, so that peers see a recovering log as a node that is down.
    let (file_system, clock) = (directory.get_file_system(), Arc::new(SystemClock));
    let mut layout_state = config.build_layout_state();
    layout_state.merge_stored_state(&*file_system).context("cannot read the layout")?;
    let growth_marker = GrowthMarker::new(config);
    growth_marker.check_layout_state(&layout_state)?;
    growth_marker.add_missing_members(&mut layout_state);
    let partitions = layout_state.list_node_partitions(member.id);
    let storage_options = stagger_merges(budget.storage, member.id);
    let storage = Storage::open(file_system.clone(), clock.clone(), &partitions, storage_options)
        .context("cannot open the stored replicas")?;
    let peer_address = SocketAddr::new(listen_address, member.peer_port);
    addresses.retain(|&node, _| !layout_state.is_removed(node));
    let network = start_network(config, keys, addresses, peer_address)?;
    network.set_transfer_runtime(transfer_runtime.clone());
    let has_upgrade_marker = upgrade_marker::apply_marker(config, &network)?;
    let replication = Replication::start(
        file_system,
        clock,
        storage,
        network.clone(),
        layout_state,
        budget.replication,
    )
    .context("cannot open the commit log")?;
    postgres_config.has_joined_new_cluster =
        new_cluster_marker::open_marker(config, directory, &replication)?;
    if !has_upgrade_marker {
        tokio::spawn(upgrade_marker::record_upgrade(directory.get_file_system(), network.clone()));
    }
    let addresses = config.nodes.iter().map(|member| (member.id, member.build_address())).collect();
    tokio::spawn(update_peer_addresses(network, addresses, replication.subscribe_layout_state()));
    tokio::spawn(growth_marker.record_growth(replication.subscribe_layout_state()));
    let engine = QueryEngine::start_with_thresholds(
        replication.clone(),
        budget.executor,
        budget.thresholds,
    )?;
    let executor = engine.get_executor().clone();
    saved_cache.start_restore(&executor);
    let server = PostgresServer::start(postgres_config, replication.clone(), engine)
        .await
        .with_context(|| describe_bind_failure(sql_address, "sql_port"))?;
    start_monitoring(SocketAddr::new(listen_address, member.http_port), executor.clone(), &server)
        .await?;
    Ok((executor, server))
}

/// All partitions fill at the same rate, so equal segment sizes would make every node write its
/// largest merges at the same time. The size therefore varies by up to a third between nodes.
fn stagger_merges(options: StorageOptions, node: NodeId) -> StorageOptions {
    let increase = options.segment_row_count / 12 * usize::from(node.0 % 5);
    StorageOptions { segment_row_count: options.segment_row_count + increase, ..options }
}

fn start_network(
    config: &NodeConfig,
    keys: NodeKeys,
    addresses: BTreeMap<NodeId, SocketAddr>,
    address: SocketAddr,
) -> Result<Arc<Network>> {
    let network_config = NetworkConfig {
        node: config.get_own_member().id,
        layout: Arc::new(config.build_first_layout()),
        addresses,
        keys,
        protocol_version: rumordb_network::PROTOCOL_VERSION,
    };
    let sockets = NetworkSockets::bind(address)
        .with_context(|| describe_bind_failure(address, "peer_port"))?;
    let network = Network::start(network_config, sockets).with_context(|| {
        format!("cannot start the network with the keys in {}", config.key_directory.display())
    })?;
    apply_blocked_nodes(config, &network)?;
    Ok(network)
}

fn build_postgres_config(
    config: &NodeConfig,
    keys: &NodeKeys,
    listen_address: SocketAddr,
) -> Result<PostgresConfig> {
    let client_addresses =
        config.nodes.iter().map(|member| (member.id, (member.host.clone(), member.sql_port)));
    Ok(PostgresConfig {
        listen_address,
        user: SQL_USER.to_owned(),
        password: config.read_password()?,
        tls: Some(TlsIdentity {
            certificate_pem: keys.certificate.clone(),
            private_key_pem: keys.private_key.clone(),
        }),
        token_key: keys.derive_key("rumordb session tokens"),
        open_file_limit: resources::get_open_file_limit(),
        client_addresses: client_addresses.collect(),
        has_joined_new_cluster: false,
        store: None,
        audit_directory: Some(config.data_directory.join("audit")),
    })
}

fn apply_blocked_nodes(config: &NodeConfig, network: &Network) -> Result<()> {
    let Some(path) = &config.blocked_nodes_file else { return Ok(()) };
    let names = match std::fs::read_to_string(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => String::new(),
        result => result.with_context(|| format!("cannot read {}", path.display()))?,
    };
    let find_node = |name| {
        let member = config.find_member(name);
        member
            .map(|member| member.id)
            .with_context(|| format!("{} names the unknown node {name}", path.display()))
    };
    let nodes: BTreeSet<_> = names.split_whitespace().map(find_node).collect::<Result<_>>()?;
    if !nodes.is_empty() {
        tracing::warn!(
            nodes = names.trim(),
            "dropping all traffic of the nodes in blocked_nodes_file"
        );
    }
    network.set_blocked_nodes(nodes);
    // Only `rumordb cluster` creates the marker.
    let _ = std::fs::remove_file(get_reload_marker_path(path));
    Ok(())
}

/// Returns the file that a node removes once it has applied `blocked_nodes_path`.
pub fn get_reload_marker_path(blocked_nodes_path: &Path) -> PathBuf {
    blocked_nodes_path.with_added_extension("pending")
}
