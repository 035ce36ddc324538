//! An outbound connection to a gateway.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use rumordb_types::{SqlError, SqlResult, SqlState};
use tokio::net::{TcpSocket, TcpStream, lookup_host};
use tokio::task::JoinSet;
use tokio::time::timeout;
use tokio_postgres::config::{ChannelBinding, SslMode};
use tokio_postgres::tls::MakeTlsConnect;
use tokio_postgres::types::Type;
use tokio_postgres::{Client, Config, Statement};
use tokio_postgres_rustls::MakeRustlsConnect;

use crate::message::{Request, Response};
use crate::run_blocking;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
/// A request gets the time to travel at this rate, besides its own timeout.
const MIN_BYTES_PER_SECOND: usize = 8 << 10;
const KEEPALIVE_TIME: Duration = Duration::from_secs(15);

/// How a store reaches the cluster.
#[derive(Clone)]
pub struct GatewayConfig {
    /// The `host:port` of each gateway, in the order of preference.
    pub addresses: Vec<String>,
    /// The address from which connections start, if the system must not choose it.
    pub source_address: Option<IpAddr>,
    /// The role of the store.
    pub user: String,
    /// The password of that role.
    pub password: String,
    /// It need not verify certificates: a gateway proves through channel binding that it has the role's verifier.
    pub tls_connector: MakeRustlsConnect,
}

/// Dropping it closes the socket.
pub struct GatewayConnection {
    client: Client,
    statement: Statement,
    _socket_task: JoinSet<()>,
}

impl GatewayConnection {
    /// Connects to the gateway at `address` over TLS, and logs in.
    pub async fn open(config: &GatewayConfig, address: &str) -> SqlResult<Self> {
        let connect = async {
            let socket = connect_socket(address, config.source_address).await;
            let socket = socket.map_err(build_connection_error)?;
            let mut connector = config.tls_connector.clone();
            let tls = MakeTlsConnect::<TcpStream>::make_tls_connect(&mut connector, "gateway");
            let (client, connection) = Config::new()
                .user(&config.user)
                .password(&config.password)
                .dbname("rumordb")
                .application_name("rumordb store")
                .ssl_mode(SslMode::Require)
                .channel_binding(ChannelBinding::Require)
                .connect_raw(socket, tls.map_err(build_connection_error)?)
                .await
                .map_err(convert_error)?;
            let mut socket_task = JoinSet::new();
            socket_task.spawn(async { _ = connection.await });
            let statement = client.prepare_typed("CALL rumordb.exchange($1)", &[Type::BYTEA]).await;
            let statement = statement.map_err(convert_error)?;
            Ok(Self { client, statement, _socket_task: socket_task })
        };
        timeout(CONNECT_TIMEOUT, connect).await.map_err(|_| build_timeout_error(CONNECT_TIMEOUT))?
    }

    /// Sends `request`. Fails unless the response arrives within `response_timeout`.
    pub async fn exchange_messages(
        &self,
        request: Request,
        response_timeout: Duration,
    ) -> SqlResult<Response> {
        let message = run_blocking(move || request.encode_message()).await?;
        let transfer_time = Duration::from_secs((message.len() / MIN_BYTES_PER_SECOND) as u64);
        let total_timeout = response_timeout + transfer_time;
        let row = timeout(total_timeout, self.client.query_one(&self.statement, &[&message])).await;
        let row = row.map_err(|_| build_timeout_error(total_timeout))?.map_err(convert_error)?;
        Response::decode_message(row.try_get(0).map_err(convert_error)?)
    }
}

async fn connect_socket(address: &str, source_address: Option<IpAddr>) -> io::Result<TcpStream> {
    let mut last_error = io::Error::other("the host has no address");
    for address in lookup_host(address).await? {
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        source_address.map(|source| socket.bind(SocketAddr::new(source, 0))).transpose()?;
        socket.set_nodelay(true)?;
        let keepalive = socket2::TcpKeepalive::new().with_time(KEEPALIVE_TIME);
        socket2::SockRef::from(&socket).set_tcp_keepalive(&keepalive)?;
        match socket.connect(address).await {
            Ok(stream) => return Ok(stream),
            Err(error) => last_error = error,
        }
    }
    Err(last_error)
}

fn convert_error(error: tokio_postgres::Error) -> SqlError {
    match error.as_db_error() {
        Some(error) => {
            let state = error.code().code().as_bytes().try_into().map(SqlState);
            SqlError::new(state.unwrap_or(SqlState::INTERNAL_ERROR), error.message())
        }
        None => match std::error::Error::source(&error) {
            Some(cause) => build_connection_error(format_args!("{error}: {cause}")),
            None => build_connection_error(error),
        },
    }
}

fn build_timeout_error(timeout: Duration) -> SqlError {
    build_connection_error(format_args!("no response within {timeout:?}"))
}

fn build_connection_error(cause: impl std::fmt::Display) -> SqlError {
    SqlError::new(SqlState::CONNECTION_FAILURE, cause.to_string())
}
