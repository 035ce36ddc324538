//! A store node: a client of the cluster that takes writes and answers queries while it is offline.
//!
//! A till's commit is one entry of the `outbox`, and is acknowledged after its fsync. The `uplink`
//! forwards the entries in order to a *gateway*, which is any node of the cluster. It also pulls the
//! changes of the store's publication into the `local_copy`, a one-node cluster in this process.
//!
//! - The outbox is the only data that cannot be recomputed. An entry stays until its commit in the
//!   cluster is replicated and is in the cut of the local copy.
//! - The local copy equals one cut of the cluster, plus the entries that this cut lacks.
//! - An entry is identified by the store, a random boot id and a sequence. So a restored disk, which
//!   reuses sequences, reuses no id.
//!
//! [`message`] and [`transaction`] define what travels. The gateway's side is part of its sessions.

mod connection;
mod local_copy;
pub mod message;
mod outbox;
mod store;
pub mod transaction;
mod uplink;

pub use connection::{GatewayConfig, GatewayConnection};
pub use local_copy::{CopySnapshot, LOCAL_SCHEMA};
pub use outbox::Outbox;
pub use store::{Store, StoreStatus};
pub use uplink::FORWARD_INTERVAL;

use rumordb_types::{SqlError, SqlResult};

/// Runs `task`, which waits for the disk, on a blocking thread.
async fn run_blocking<T: Send + 'static>(
    task: impl FnOnce() -> SqlResult<T> + Send + 'static,
) -> SqlResult<T> {
    tokio::task::spawn_blocking(task)
        .await
        .map_err(|error| SqlError::internal(error.to_string()))?
}
