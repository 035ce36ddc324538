//! The start of a connection: TLS negotiation, the start-up message and SCRAM authentication.

use std::collections::BTreeMap;
use std::io;
use std::net::IpAddr;
use std::sync::Arc;

use pgwire::api::auth::sasl::scram::ScramServerAuth;
use pgwire::messages::cancel::CancelRequest;
use pgwire::messages::startup::{
    Authentication, NegotiateProtocolVersion, PasswordMessageFamily, Startup,
};
use pgwire::messages::{PgWireFrontendMessage, SslNegotiationMetaMessage};
use rumordb_statement::{DATABASE_NAME, Principal};
use rumordb_types::{BACKUP_APPLICATION_NAME, SqlError, SqlResult, SqlState};
use rustls::crypto::ring::kx_group;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio::net::TcpStream;
use tokio_rustls::TlsAcceptor;

use super::transport::Transport;
use crate::password::RoleDirectory;
use crate::{PostgresConfig, TlsIdentity};

const SCRAM_MECHANISM: &str = "SCRAM-SHA-256";
const CHANNEL_BINDING_MECHANISM: &str = "SCRAM-SHA-256-PLUS";

/// The result of the start-up phase.
pub enum Handshake {
    /// The client is authenticated. The parameters are those of its start-up message.
    Authenticated(Transport, Principal, BTreeMap<String, String>),
    /// The connection only carried a cancel request.
    Cancel(Transport, CancelRequest),
    /// The client that has named this role has received a fatal error.
    Refused(String, SqlState),
}

/// Negotiates TLS with clients and verifies their passwords.
pub struct Authenticator {
    roles: RoleDirectory,
    scram: ScramServerAuth,
    tls_acceptor: Option<TlsAcceptor>,
}

impl Authenticator {
    /// Loads the TLS identity of `config`.
    pub fn new(config: &PostgresConfig, roles: RoleDirectory) -> SqlResult<Self> {
        let mut scram = ScramServerAuth::new();
        if let Some(identity) = &config.tls
            && let Err(error) = scram.configure_certificate(identity.certificate_pem.as_bytes())
        {
            tracing::info!(%error, "the TLS certificate does not support SCRAM channel binding");
        }
        let tls_acceptor = config.tls.as_ref().map(build_tls_acceptor).transpose();
        let tls_acceptor = tls_acceptor.map_err(|error| {
            let message = format!("invalid TLS certificate or private key for clients: {error}");
            SqlError::new(SqlState::INVALID_PARAMETER_VALUE, message)
        })?;
        Ok(Self { roles, scram, tls_acceptor })
    }

    /// Runs the start-up phase with the client at `address`, up to and including `AuthenticationOk`.
    pub async fn run_handshake(&self, socket: TcpStream, address: IpAddr) -> io::Result<Handshake> {
        socket.set_nodelay(true)?;
        let is_loopback = address.to_canonical().is_loopback();
        let (mut transport, is_encrypted) = self.negotiate_tls(socket).await?;
        let startup = match transport.read_startup_message().await? {
            PgWireFrontendMessage::Startup(startup) => startup,
            PgWireFrontendMessage::CancelRequest(request) => {
                return Ok(Handshake::Cancel(transport, request));
            }
            _ => return Err(io::Error::other("expected a start-up message")),
        };
        transport.context.awaiting_frontend_startup = false;
        let parameters = negotiate_version(&mut transport, startup)?;
        let check_serving = |()| match parameters.get("application_name").map(String::as_str) {
            Some(BACKUP_APPLICATION_NAME) => Ok(()),
            _ => self.roles.check_serving(),
        };
        let result = match check_encryption(is_loopback, is_encrypted).and_then(check_serving) {
            Ok(()) => self.authenticate_client(&mut transport, &parameters, is_encrypted).await?,
            Err(error) => Err(error),
        };
        match result.and_then(|principal| check_database(&parameters).map(|()| principal)) {
            Ok(principal) => Ok(Handshake::Authenticated(transport, principal, parameters)),
            Err(error) => {
                let (user, state) =
                    (parameters.get("user").cloned().unwrap_or_default(), error.state);
                transport.write_error("FATAL", error)?;
                // The attempt is audited also if the client has disconnected.
                let _ = transport.flush().await;
                Ok(Handshake::Refused(user, state))
            }
        }
    }

    /// Answers the SSL and GSSAPI requests. Returns the transport, and whether it is encrypted.
    async fn negotiate_tls(&self, socket: TcpStream) -> io::Result<(Transport, bool)> {
        use SslNegotiationMetaMessage::{PostgresGss, PostgresSsl};
        let mut transport = Transport::new(Box::new(socket));
        let mut is_encrypted = false;
        while !is_encrypted {
            match (transport.read_startup_message().await?, &self.tls_acceptor) {
                (PgWireFrontendMessage::SslNegotiation(PostgresSsl(_)), Some(acceptor)) => {
                    transport.write_bytes(b"S");
                    transport.flush().await?;
                    let stream = acceptor.accept(transport.into_stream()?).await?;
                    transport = Transport::new(Box::new(stream));
                    is_encrypted = true;
                }
                (PgWireFrontendMessage::SslNegotiation(PostgresSsl(_) | PostgresGss(_)), _) => {
                    transport.write_bytes(b"N");
                    transport.flush().await?;
                }
                _ => break,
            }
        }
        transport.context.awaiting_frontend_ssl = false;
        Ok((transport, is_encrypted))
    }

    /// Runs SCRAM. An unknown user fails at the same step as a wrong password.
    async fn authenticate_client(
        &self,
        transport: &mut Transport,
        parameters: &BTreeMap<String, String>,
        is_encrypted: bool,
    ) -> io::Result<SqlResult<Principal>> {
        let user = parameters.get("user").map_or("", String::as_str);
        let mut scram = self.scram.clone();
        scram.set_channel_binding_supported(is_encrypted);
        let mut mechanisms = vec![SCRAM_MECHANISM.to_owned()];
        if scram.supports_channel_binding() {
            mechanisms.insert(0, CHANNEL_BINDING_MECHANISM.to_owned());
        }
        transport.context.authentication_in_progress = true;
        let response = send_challenge(transport, Authentication::SASL(mechanisms)).await?;
        let client_first = response.into_sasl_initial_response()?.data.unwrap_or_default();
        let (principal, secret) = self.roles.find_login(user).await;
        let Ok((server_first, scram)) =
            scram.on_client_first_message_with_secret(&client_first, secret)
        else {
            return Ok(Err(self.roles.build_login_error(user)));
        };
        let challenge = Authentication::SASLContinue(server_first.into());
        let client_final = send_challenge(transport, challenge).await?.into_sasl_response()?.data;
        let (Ok(server_final), Some(principal)) =
            (scram.on_client_final_message(&client_final), principal)
        else {
            return Ok(Err(self.roles.build_login_error(user)));
        };
        transport.context.authentication_in_progress = false;
        transport.write_message(Authentication::SASLFinal(server_final.into()))?;
        transport.write_message(Authentication::Ok)?;
        Ok(Ok(principal))
    }
}

async fn send_challenge(
    transport: &mut Transport,
    challenge: Authentication,
) -> io::Result<PasswordMessageFamily> {
    transport.write_message(challenge)?;
    transport.flush().await?;
    match transport.read_startup_message().await? {
        PgWireFrontendMessage::PasswordMessageFamily(response) => Ok(response),
        _ => Err(io::Error::other("expected a SASL response")),
    }
}

/// Tells a client with a newer protocol to use version 3.0. Returns the ordinary parameters.
fn negotiate_version(
    transport: &mut Transport,
    startup: Startup,
) -> io::Result<BTreeMap<String, String>> {
    const VERSION_3_0: i32 = 3 << 16;
    if startup.protocol_number_major != 3 {
        return Err(io::Error::other("the client does not use protocol version 3"));
    }
    let (options, parameters): (BTreeMap<_, _>, _) =
        startup.parameters.into_iter().partition(|(name, _)| name.starts_with("_pq_."));
    if startup.protocol_number_minor > 0 || !options.is_empty() {
        let options = options.into_keys().collect();
        transport.write_message(NegotiateProtocolVersion::new(VERSION_3_0, options))?;
    }
    Ok(parameters)
}

fn check_encryption(is_loopback: bool, is_encrypted: bool) -> SqlResult<()> {
    if is_loopback || is_encrypted {
        return Ok(());
    }
    let message = "TLS is required for connections from addresses other than loopback";
    Err(SqlError::new(SqlState::INVALID_AUTHORIZATION_SPECIFICATION, message)
        .with_hint("Connect with sslmode=require."))
}

fn check_database(parameters: &BTreeMap<String, String>) -> SqlResult<()> {
    match parameters.get("database").filter(|name| !["", DATABASE_NAME].contains(&name.as_str())) {
        None => Ok(()),
        Some(name) => Err(SqlError::new(
            SqlState::INVALID_CATALOG_NAME,
            format!("database \"{name}\" does not exist"),
        )
        .with_hint(format!("The only database is \"{DATABASE_NAME}\"."))),
    }
}

fn build_tls_acceptor(identity: &TlsIdentity) -> Result<TlsAcceptor, Box<dyn std::error::Error>> {
    let chain = CertificateDer::pem_slice_iter(identity.certificate_pem.as_bytes());
    let private_key = PrivateKeyDer::from_pem_slice(identity.private_key_pem.as_bytes())?;
    #[expect(deprecated, reason = "ring has no post-quantum key exchange; pgwire uses it too")]
    let mut provider = rustls::crypto::ring::default_provider();
    // A key exchange over P-384 takes about a millisecond of a network thread.
    provider.kx_groups = vec![kx_group::X25519, kx_group::SECP256R1];
    let mut config = rustls::ServerConfig::builder_with_provider(provider.into())
        .with_safe_default_protocol_versions()?
        .with_no_client_auth()
        .with_single_cert(chain.collect::<Result<_, _>>()?, private_key)?;
    config.alpn_protocols = vec![b"postgresql".to_vec()];
    // PostgreSQL clients do not resume sessions.
    config.send_tls13_tickets = 0;
    Ok(TlsAcceptor::from(Arc::new(config)))
}

#[cfg(test)]
mod tests {
    use rumordb_replication::testing::TestCluster;
    use tokio::net::TcpListener;

    use super::*;

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn plain_connections_are_accepted_only_from_loopback() {
        let cluster = TestCluster::start(1, 1).await;
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let config = PostgresConfig {
            store: None,
            listen_address: listener.local_addr().unwrap(),
            user: "rumordb".into(),
            password: "secret".into(),
            tls: None,
            token_key: [7; 32],
            open_file_limit: usize::MAX,
            audit_directory: None,
            has_joined_new_cluster: false,
            client_addresses: BTreeMap::new(),
        };
        let maintenance = rumordb_maintenance::Maintenance::start(cluster.get_node(0).clone());
        let roles = RoleDirectory::new(&config, cluster.get_node(0).clone(), maintenance).unwrap();
        let authenticator = Authenticator::new(&config, roles).unwrap();
        let dsn = format!("postgresql://rumordb:secret@{}", config.listen_address);
        // Every connection is on loopback. Only the address that the handshake is given varies.
        for (address, expected) in [("::ffff:127.0.0.2", None), ("192.0.2.1", Some("28000"))] {
            let serve_client = async {
                let (socket, _) = listener.accept().await.unwrap();
                let handshake = authenticator.run_handshake(socket, address.parse().unwrap()).await;
                matches!(handshake.unwrap(), Handshake::Authenticated(..))
            };
            let (is_accepted, result) =
                tokio::join!(serve_client, tokio_postgres::connect(&dsn, tokio_postgres::NoTls));
            assert_eq!(is_accepted, expected.is_none());
            assert_eq!(result.err().unwrap().code().map(|state| state.code()), expected);
        }
    }
}
