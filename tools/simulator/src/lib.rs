//! Runs the production storage, commit log, replication, membership, task scheduler and transactions of a
//! whole cluster in one thread, on virtual time, in-memory disks and a simulated network. A seed
//! determines the run.

#![expect(missing_docs, reason = "only this package's program and tests use the library")]

pub mod cached_rows;
pub mod client_burst;
pub mod cluster;
pub mod history;
pub mod node;
pub mod query;
pub mod random_run;
pub mod region_cut;
pub mod retail;
pub mod scaling;
pub mod slow_link;
pub mod tables;
pub mod transactions;
