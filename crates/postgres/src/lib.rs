//! Everything between a client's socket and the replication and query layers.
//!
//! A statement passes through these modules in order:
//!
//! 1. `protocol` reads it, and owns prepared statements, portals and cancellation.
//! 2. `parser` checks its limits and parses it, unless its text or template has a cached plan.
//! 3. `plan` resolves its names, and recognizes the statements that need no query.
//! 4. `session` runs it: reads at the transaction's cut, buffers writes, and commits them at once.
//!
//! `values` converts between the wire and the columns, `copy` has the formats of `COPY`, `system`
//! has the system tables, `expiry` runs the retention policies, and `purge` destroys hidden data.

mod access;
mod config;
mod conflict_copies;
mod copy;
mod erasure;
mod expiry;
mod full_disk;
mod limits;
mod metrics;
mod node;
mod parser;
mod plan;
mod protocol;
mod purge;
mod recycle_bin;
mod server;
mod session;
mod system;
mod upgrade_scrub;
mod values;

pub use config::{PostgresConfig, TlsIdentity};
pub use server::PostgresServer;
pub use upgrade_scrub::scrub_legacy_upserts;
