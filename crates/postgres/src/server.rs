//! Accepts clients and runs one task for each.

use std::io;
use std::net::SocketAddr;
use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::time::Duration;

use prometheus_client::registry::Registry;
use rumordb_maintenance::Maintenance;
use rumordb_query::QueryEngine;
use rumordb_replication::Replication;
use rumordb_statement::{
    AuditLog, Node, NodeConfig, Principal, Session, run_temporary_table_cleanup,
};
use rumordb_types::{SqlError, SqlResult, SqlState};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::Semaphore;
use tokio_util::sync::{CancellationToken, DropGuard};
use tokio_util::task::TaskTracker;

use crate::PostgresConfig;
use crate::metrics::RequestMetrics;
use crate::password::{RoleDirectory, build_verifier};
use crate::pg_catalog::PgCatalog;
use crate::protocol::{Authenticator, Connection, Handshake};

/// All stores of a chain may connect at the same moment.
const LISTEN_BACKLOG: u32 = 4096;
const MAX_CONNECTION_COUNT: usize = 10_000;
/// The query memory of the node for each connection that it accepts. An idle one takes about 75 KiB.
const MEMORY_PER_CONNECTION: usize = 96 << 10;
/// Further connections for the role of the configuration, so that it can end others.
const RESERVED_CONNECTION_COUNT: usize = 3;
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(60);
/// The pause after `accept` fails, which it does while the process has no free descriptor.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
/// The idle time after which TCP probes for a client that has vanished.
const KEEPALIVE_TIME: Duration = Duration::from_secs(60);

/// The SQL endpoint of a node. Dropping it closes all connections.
pub struct PostgresServer {
    local_address: SocketAddr,
    node: Arc<Node>,
    maintenance: Arc<Maintenance>,
    metrics: Arc<RequestMetrics>,
    sessions: TaskTracker,
    tasks: TaskTracker,
    /// Closes the listener.
    drain: CancellationToken,
    shutdown_guard: DropGuard,
}

/// What the tasks of all connections share.
struct Endpoint {
    node: Arc<Node>,
    metrics: Arc<RequestMetrics>,
    authenticator: Authenticator,
    max_connection_count: usize,
    /// The connections that have authenticated.
    sessions: TaskTracker,
    tasks: TaskTracker,
    shutdown: CancellationToken,
}

impl PostgresServer {
    /// Listens on `config.listen_address` and serves clients on the current tokio runtime.
    pub async fn start(
        config: PostgresConfig,
        replication: Arc<Replication>,
        engine: Arc<QueryEngine>,
    ) -> SqlResult<Self> {
        let address = config.listen_address;
        let listener = bind_listener(address).map_err(|error| {
            let message = format!("cannot listen for SQL clients on {address}: {error}");
            SqlError::new(SqlState::IO_ERROR, message)
        })?;
        let local_address = listener.local_addr()?;
        replication.set_transaction_bound(Default::default()).await;
        let (tasks, shutdown) = (TaskTracker::new(), CancellationToken::new());
        let (maintenance, metrics) =
            (Maintenance::start(replication.clone()), Arc::new(RequestMetrics::new()));
        let node_config = NodeConfig {
            administrator: config.user.clone(),
            token_key: config.token_key,
            client_addresses: config.client_addresses.clone(),
            has_joined_new_cluster: config.has_joined_new_cluster,
            store: config.store.clone(),
            builtin_catalog: &PgCatalog,
            build_verifier,
            audit_log: config
                .audit_directory
                .as_deref()
                .map(AuditLog::start)
                .transpose()?
                .map(Arc::new),
        };
        let endpoint = Arc::new(Endpoint {
            authenticator: Authenticator::new(
                &config,
                RoleDirectory::new(&config, replication.clone(), maintenance.clone())?,
            )?,
            max_connection_count: MAX_CONNECTION_COUNT.min(config.open_file_limit / 2).min(
                engine.get_executor().get_resource_usage().memory_limit / MEMORY_PER_CONNECTION,
            ),
            sessions: TaskTracker::new(),
            node: Node::start(node_config, replication, engine, maintenance.clone()),
            metrics: metrics.clone(),
            tasks: tasks.clone(),
            shutdown: shutdown.clone(),
        });
        let (node, sessions) = (endpoint.node.clone(), endpoint.sessions.clone());
        let drain = shutdown.child_token();
        tasks.spawn(drain.clone().run_until_cancelled_owned(endpoint.accept_clients(listener)));
        for task in maintenance.build_tasks() {
            tasks.spawn(shutdown.clone().run_until_cancelled_owned(task));
        }
        tasks.spawn(
            shutdown.clone().run_until_cancelled_owned(run_temporary_table_cleanup(node.clone())),
        );
        Ok(Self {
            local_address,
            node,
            maintenance,
            metrics,
            sessions,
            tasks,
            drain,
            shutdown_guard: shutdown.drop_guard(),
        })
    }

    /// Returns the address that clients connect to.
    pub fn get_local_address(&self) -> SocketAddr {
        self.local_address
    }

    /// Adds the latencies and errors of clients' requests, and the metrics of maintenance, to `registry`.
    pub fn register_metrics(&self, registry: &mut Registry) {
        self.metrics.register_metrics(registry);
        self.maintenance.register_metrics(registry);
    }

    /// Returns a function that tells whether the server still accepts clients, and has the DDL of its peers.
    pub fn build_listening_check(&self) -> impl Fn() -> bool + Clone + use<> {
        let (drain, maintenance) = (self.drain.clone(), self.maintenance.clone());
        move || !drain.is_cancelled() && maintenance.has_initial_ddl()
    }

    /// Closes the listener, and each connection once it is outside a transaction. Returns when no
    /// connection is left, or after `timeout`.
    pub async fn drain_connections(&self, timeout: Duration) {
        self.drain.cancel();
        self.node.connections.drain_connections();
        self.sessions.close();
        if tokio::time::timeout(timeout, self.sessions.wait()).await.is_err() {
            tracing::warn!(
                count = self.sessions.len(),
                "closing connections with open transactions"
            );
        }
    }

    /// Closes the listener and all connections, and waits for their tasks.
    pub async fn shutdown(self) {
        drop(self.shutdown_guard);
        self.tasks.close();
        self.tasks.wait().await;
    }
}

impl Endpoint {
    async fn accept_clients(self: Arc<Self>, listener: TcpListener) {
        // Further clients wait in the listener's backlog, where they take no file descriptor.
        let sockets = Arc::new(Semaphore::new(self.max_connection_count / 4 * 5));
        while let Ok(permit) = sockets.clone().acquire_owned().await {
            match listener.accept().await {
                Ok((socket, address)) => {
                    let endpoint = self.clone();
                    // A child token has a lock of its own, which every poll of the task takes.
                    self.tasks.spawn(self.shutdown.child_token().run_until_cancelled_owned(
                        async move {
                            if let Err(error) = endpoint.serve_client(socket, address).await {
                                tracing::debug!(%address, %error, "client connection ended");
                            }
                            drop(permit);
                        },
                    ));
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a client connection");
                    tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                }
            }
        }
    }

    /// Fails with SQLSTATE 53300 if the node has no room for a connection of `principal`.
    fn check_connection_count(&self, principal: &Principal) -> SqlResult<()> {
        let limit = self.max_connection_count;
        let is_administrator = matches!(principal, Principal::Administrator);
        if self.node.connections.count_connections()
            < limit + if is_administrator { RESERVED_CONNECTION_COUNT } else { 0 }
        {
            return Ok(());
        }
        let message = format!("this node has reached its limit of {limit} clients");
        let error = SqlError::new(SqlState::TOO_MANY_CONNECTIONS, message);
        Err(match limit {
            MAX_CONNECTION_COUNT => error,
            _ => error.with_hint("Raise memory_limit_mib, or the process's limit on open files."),
        })
    }

    async fn serve_client(&self, socket: TcpStream, address: SocketAddr) -> io::Result<()> {
        let keepalive = socket2::TcpKeepalive::new().with_time(KEEPALIVE_TIME);
        socket2::SockRef::from(&socket).set_tcp_keepalive(&keepalive)?;
        let descriptor = socket.as_raw_fd();
        let handshake = Box::pin(self.authenticator.run_handshake(socket, address.ip()));
        let (mut transport, principal, parameters) =
            match tokio::time::timeout(HANDSHAKE_TIMEOUT, handshake).await?? {
                Handshake::Authenticated(transport, principal, parameters) => {
                    (transport, principal, parameters)
                }
                Handshake::Cancel(transport, request) => {
                    if let Some(key) = request.secret_key.as_i32() {
                        self.node.cancel_statement(request.pid, key).await;
                    }
                    return transport.close_stream().await;
                }
                Handshake::Refused(user, state) => {
                    self.node.audit_failed_login(&user, address.ip(), state);
                    return Ok(());
                }
            };
        let user = parameters.get("user").cloned().unwrap_or_default();
        let session = self
            .check_connection_count(&principal)
            .and_then(|()| Session::start(self.node.clone(), principal, address.ip(), parameters));
        match session {
            Ok(session) => {
                session.audit_login();
                self.sessions
                    .track_future(
                        Connection::new(transport, descriptor, session, self.metrics.clone()).run(),
                    )
                    .await
            }
            Err(error) => {
                self.node.audit_failed_login(&user, address.ip(), error.state);
                transport.write_error("FATAL", error)?;
                transport.flush().await
            }
        }
    }
}

fn bind_listener(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(LISTEN_BACKLOG)
}
