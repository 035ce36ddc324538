//! PostgreSQL's wire protocol, value encodings and `pg_catalog`, on top of [`rumordb_statement`].
//!
//! [`PostgresServer`] accepts clients, and starts the sessions and the maintenance of a node.
//! `protocol` reads the messages of a connection, and owns its prepared statements, portals and
//! cancellation. `password` has the SCRAM verifiers. `values` converts between the wire and the
//! columns, `copy` has the data formats of `COPY`, and `pg_catalog` describes the catalog to clients.

mod config;
mod copy;
mod metrics;
mod password;
mod pg_catalog;
mod protocol;
mod server;
mod values;

pub use config::{PostgresConfig, TlsIdentity};
pub use server::PostgresServer;
