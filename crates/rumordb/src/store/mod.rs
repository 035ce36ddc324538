//! The start-up and shutdown of a store node.
//!
//! | path in the data directory | contents |
//! | --- | --- |
//! | `outbox/` | the transactions that the cluster may lack |
//! | `local_copy.state` | the published tables, and the cut of the local copy |
//! | `local_copy.definitions` | a second copy of the published tables |
//! | `local_copy.applied` | the last entry of the outbox in the local copy |
//! | `local_copy/` | a one-node cluster with the rows, which can be loaded again |

pub mod config;

use std::fs::File;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use rumordb_filesystem::DiskFileSystem;
use rumordb_network::{ClusterKeys, Network, NetworkConfig, NetworkSockets};
use rumordb_postgres::{PostgresConfig, PostgresServer, TlsIdentity};
use rumordb_query::QueryEngine;
use rumordb_replication::{LayoutState, Replication};
use rumordb_storage::Storage;
use rumordb_store::{GatewayConfig, Outbox, Store};
use rumordb_types::{Layout, NodeDescriptor, NodeId, SystemClock};
use tokio::signal::unix::{SignalKind, signal};

use self::config::{CERTIFICATE_FILE, PRIVATE_KEY_FILE, StoreConfig, TILL_USER, format_role_name};
use crate::config::read_text;
use crate::node::{DRAIN_TIMEOUT, ResourceBudget, THREAD_STACK_SIZE, start_logging};
use crate::resources;

const COPY_DIRECTORY: &str = "local_copy";
const LOCAL_NODE: NodeId = NodeId(0);
const THREAD_COUNT: usize = 2;
/// How long a store without a local copy waits for one before it serves its tills.
const FIRST_LOAD_TIMEOUT: Duration = Duration::from_secs(10);
const BIND_ATTEMPT_COUNT: usize = 10;

pub fn run_store(config_path: &Path) -> Result<()> {
    start_logging();
    let config = StoreConfig::read_file(config_path)?;
    let copy_directory = config.data_directory.join(COPY_DIRECTORY);
    let budget = ResourceBudget::divide(THREAD_COUNT, config.memory_limit_mib, &copy_directory);
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(THREAD_COUNT)
        .thread_stack_size(THREAD_STACK_SIZE)
        .enable_all()
        .build()?;
    let result = runtime.block_on(serve_until_signal(config_path, config, budget));
    runtime.shutdown_background();
    result
}

async fn serve_until_signal(
    config_path: &Path,
    config: StoreConfig,
    budget: ResourceBudget,
) -> Result<()> {
    let mut terminate = signal(SignalKind::terminate())?;
    let mut interrupt = signal(SignalKind::interrupt())?;
    let _hangup = signal(SignalKind::hangup())?;
    let tls = TlsIdentity {
        certificate_pem: read_text(&config_path.with_file_name(CERTIFICATE_FILE))?,
        private_key_pem: read_text(&config_path.with_file_name(PRIVATE_KEY_FILE))?,
    };
    let directory = &config.data_directory;
    let file_system = Arc::new(DiskFileSystem::open(directory)?);
    // Other threads may still write at the end, so the lock must last until the process ends.
    std::mem::forget(lock_directory(directory)?);
    let open_outbox = || {
        Outbox::open(file_system.clone(), config.store_id)
            .with_context(|| format!("cannot use data_directory {}", directory.display()))
    };
    let copy_directory = directory.join(COPY_DIRECTORY);
    let open_with =
        |outbox| open_store(config.store_id, outbox, file_system.clone(), &copy_directory, &budget);
    let (store, replication) = match open_with(open_outbox()?).await {
        Ok(opened) => opened,
        Err(error) => {
            tracing::warn!("removing the local copy, which cannot be opened: {error:#}");
            std::fs::remove_dir_all(&copy_directory)?;
            let context = || format!("cannot create {}", copy_directory.display());
            open_with(open_outbox()?).await.with_context(context)?
        }
    };
    let uplink = tokio::spawn(store.clone().run_uplink(GatewayConfig {
        addresses: config.gateways,
        source_address: config.source_address,
        user: format_role_name(config.store_id),
        password: config.gateway_password,
        tls_connector: rumordb_load::create_tls_connector(),
    }));
    if tokio::time::timeout(FIRST_LOAD_TIMEOUT, store.wait_for_local_copy()).await.is_err() {
        tracing::warn!("the local copy is not loaded yet; see system.outbox");
    }
    let engine = QueryEngine::start_with_thresholds(
        replication.clone(),
        budget.executor,
        budget.thresholds,
    )?;
    let postgres_config = PostgresConfig {
        listen_address: config.listen_address,
        user: TILL_USER.to_owned(),
        password: config.till_password,
        tls: Some(tls),
        token_key: rand::random(),
        open_file_limit: resources::get_open_file_limit(),
        client_addresses: Default::default(),
        has_joined_new_cluster: true,
        store: Some(store),
        audit_directory: None,
    };
    let server = PostgresServer::start(postgres_config, replication, engine)
        .await
        .context("stop the process that uses the address, or change listen_address")?;
    tracing::info!(store_id = config.store_id, address = %server.get_local_address(), "serving SQL");
    tokio::select! {
        _ = terminate.recv() => {}
        _ = interrupt.recv() => {}
        result = uplink => result.context("the uplink has ended")?,
    }
    tracing::info!("shutting down");
    // All acknowledged data is durable, and the next process recovers as after a crash.
    server.drain_connections(DRAIN_TIMEOUT).await;
    Ok(())
}

/// Opens the store with the local copy in `copy_directory`. After an error, no thread uses that directory.
async fn open_store(
    store_id: i32,
    outbox: Outbox,
    file_system: Arc<DiskFileSystem>,
    copy_directory: &Path,
    budget: &ResourceBudget,
) -> Result<(Arc<Store>, Arc<Replication>)> {
    let replication = start_local_cluster(copy_directory, budget)?;
    let result = Store::open(store_id, outbox, replication.clone(), file_system).await;
    if result.is_err() {
        replication.shutdown().await;
        replication.get_network().shutdown().await;
    }
    Ok((result?, replication))
}

fn lock_directory(directory: &Path) -> Result<File> {
    let lock = File::open(directory)?;
    let context = || format!("another process is using data_directory {}", directory.display());
    lock.try_lock().map(|()| lock).with_context(context)
}

/// Starts the one-node cluster in `directory`. It has no peers, so its keys and its loopback port are random.
fn start_local_cluster(directory: &Path, budget: &ResourceBudget) -> Result<Arc<Replication>> {
    let descriptor =
        NodeDescriptor { id: LOCAL_NODE, name: "store".into(), region: "store".into() };
    let layout = Arc::new(Layout::build_initial(vec![descriptor]));
    let (file_system, clock) = (Arc::new(DiskFileSystem::open(directory)?), Arc::new(SystemClock));
    let storage = Storage::open(
        file_system.clone(),
        clock.clone(),
        &layout.partitions,
        budget.storage.clone(),
    )?;
    // The port that the system chooses for TCP can be in use for UDP.
    let bind_sockets = || NetworkSockets::bind(SocketAddr::new(Ipv4Addr::LOCALHOST.into(), 0));
    let sockets = (1..BIND_ATTEMPT_COUNT)
        .fold(bind_sockets(), |result, _| result.or_else(|_| bind_sockets()))?;
    let network_config = NetworkConfig {
        node: LOCAL_NODE,
        layout: layout.clone(),
        addresses: [(LOCAL_NODE, sockets.get_local_address()?)].into(),
        keys: ClusterKeys::generate()?.issue_node_keys(LOCAL_NODE, "localhost")?,
        protocol_version: rumordb_network::PROTOCOL_VERSION,
    };
    let (network, state) = (Network::start(network_config, sockets)?, LayoutState::new(layout));
    Ok(Replication::start(file_system, clock, storage, network, state, budget.replication.clone())?)
}
