//! Accepts clients and runs one task for each.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use prometheus_client::registry::Registry;
use rumordb_query::QueryEngine;
use rumordb_replication::Replication;
use rumordb_types::{SqlError, SqlResult, SqlState};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio_util::sync::{CancellationToken, DropGuard};
use tokio_util::task::TaskTracker;

use crate::PostgresConfig;
use crate::access::RoleDirectory;
use crate::expiry::run_expiry_rounds;
use crate::node::Node;
use crate::protocol::{Authenticator, CancelRegistry, Connection, Handshake};
use crate::session::{Session, run_temporary_table_cleanup};

/// All stores of a chain may connect at the same moment.
const LISTEN_BACKLOG: u32 = 4096;
const MAX_CONNECTION_COUNT: usize = 10_000;
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(60);
/// The pause after `accept` fails, which it does while the process has no free descriptor.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
/// The idle time after which TCP probes for a client that has vanished.
const KEEPALIVE_TIME: Duration = Duration::from_secs(60);

/// The SQL endpoint of a node. Dropping it closes all connections.
pub struct PostgresServer {
    local_address: SocketAddr,
    node: Arc<Node>,
    tasks: TaskTracker,
    shutdown_guard: DropGuard,
}

/// What the tasks of all connections share.
struct Endpoint {
    node: Arc<Node>,
    authenticator: Authenticator,
    cancel_registry: Arc<CancelRegistry>,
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
        let (tasks, shutdown) = (TaskTracker::new(), CancellationToken::new());
        let endpoint = Arc::new(Endpoint {
            authenticator: Authenticator::new(
                &config,
                RoleDirectory::new(&config, replication.clone())?,
            )?,
            node: Node::start(config, replication, engine),
            cancel_registry: Arc::default(),
            tasks: tasks.clone(),
            shutdown: shutdown.clone(),
        });
        let node = endpoint.node.clone();
        tasks.spawn(shutdown.clone().run_until_cancelled_owned(endpoint.accept_clients(listener)));
        tasks.spawn(shutdown.clone().run_until_cancelled_owned(run_expiry_rounds(node.clone())));
        tasks.spawn(
            shutdown.clone().run_until_cancelled_owned(run_temporary_table_cleanup(node.clone())),
        );
        Ok(Self { local_address, node, tasks, shutdown_guard: shutdown.drop_guard() })
    }

    /// Returns the address that clients connect to.
    pub fn get_local_address(&self) -> SocketAddr {
        self.local_address
    }

    /// Adds the latencies and errors of clients' requests to `registry`.
    pub fn register_metrics(&self, registry: &mut Registry) {
        self.node.metrics.register_metrics(registry);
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
        loop {
            match listener.accept().await {
                Ok((socket, address)) => {
                    let endpoint = self.clone();
                    // A child token has a lock of its own, which every poll of the task takes.
                    self.tasks.spawn(self.shutdown.child_token().run_until_cancelled_owned(
                        async move {
                            if let Err(error) = endpoint.serve_client(socket, address).await {
                                tracing::debug!(%address, %error, "client connection ended");
                            }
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

    async fn serve_client(&self, socket: TcpStream, address: SocketAddr) -> io::Result<()> {
        let keepalive = socket2::TcpKeepalive::new().with_time(KEEPALIVE_TIME);
        socket2::SockRef::from(&socket).set_tcp_keepalive(&keepalive)?;
        let handshake = Box::pin(self.authenticator.run_handshake(socket, address.ip()));
        let (mut transport, principal, parameters) =
            match tokio::time::timeout(HANDSHAKE_TIMEOUT, handshake).await?? {
                Handshake::Authenticated(transport, principal, parameters) => {
                    (transport, principal, parameters)
                }
                Handshake::Cancel(transport, request) => {
                    self.cancel_registry.cancel_statement(&request);
                    return transport.close_stream().await;
                }
                Handshake::Refused => return Ok(()),
            };
        let session = if self.tasks.len() > MAX_CONNECTION_COUNT {
            let message =
                format!("this node has reached its limit of {MAX_CONNECTION_COUNT} clients");
            Err(SqlError::new(SqlState::TOO_MANY_CONNECTIONS, message))
        } else {
            Session::start(self.node.clone(), principal, address.ip(), parameters)
        };
        match session {
            Ok(session) => {
                let interruptions = self.cancel_registry.register_connection();
                transport.write_message(interruptions.build_key_message())?;
                Connection::new(transport, session, interruptions).run().await
            }
            Err(error) => {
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
