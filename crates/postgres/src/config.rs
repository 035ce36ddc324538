//! The configuration of a node's SQL endpoint.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use rumordb_types::NodeId;

/// What [`crate::PostgresServer`] needs to accept clients.
#[derive(Clone)]
pub struct PostgresConfig {
    /// The address to listen on. Port 0 selects a free port.
    pub listen_address: SocketAddr,
    /// The name of the superuser that exists without a catalog entry.
    pub user: String,
    /// The password of that role.
    pub password: String,
    /// The server's TLS identity. Without one, only loopback clients are accepted.
    pub tls: Option<TlsIdentity>,
    /// The key that authenticates session tokens. All nodes of a cluster share it.
    pub token_key: [u8; 32],
    /// The file descriptors that the process may open. Clients get only a part of them.
    pub open_file_limit: usize,
    /// The host and port at which clients reach each node, for `system.nodes`.
    pub client_addresses: BTreeMap<NodeId, (String, u16)>,
    /// Whether an earlier process on this data directory has seen the whole cluster without a commit.
    pub has_joined_new_cluster: bool,
    /// The store whose tills this endpoint serves, if it is not a node of the cluster.
    pub store: Option<std::sync::Arc<rumordb_store::Store>>,
    /// The directory of the audit log, if there is one.
    pub audit_directory: Option<std::path::PathBuf>,
}

/// A certificate chain with its private key.
#[derive(Clone)]
pub struct TlsIdentity {
    /// The chain in PEM format, the server's own certificate first.
    pub certificate_pem: String,
    /// The private key in PEM format.
    pub private_key_pem: String,
}
