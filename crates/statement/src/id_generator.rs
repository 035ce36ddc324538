//! The values of `BIGSERIAL` and identity columns, which are unique without coordination.
//!
//! A value is a microsecond of the cluster clock followed by the id of its node. A node uses each
//! microsecond once, and never one that is still to come. So a value is older than the commit that
//! stores it. After a restart the clock starts at the node's last commit or later, so no state must be stored.

use std::sync::atomic::AtomicI64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};

use rumordb_execution::Executor;
use rumordb_replication::Replication;
use rumordb_types::{SqlError, SqlResult, SqlState};

/// The default of such a column.
pub const NEXT_ID_CALL: &str = "rumordb.next_id()";
const NODE_BIT_COUNT: u32 = 12;
/// 2026-01-01. The 51 bits of the time last for 71 years, and then wrap around.
const EPOCH_MICROSECONDS: i64 = 1_767_225_600_000_000;

/// Generates the values of one node.
pub struct IdGenerator {
    replication: Arc<Replication>,
    /// The cluster time of the last value.
    last_time: AtomicI64,
}

impl IdGenerator {
    /// Returns the only generator of the node of `executor`, which its sessions and its tasks share.
    pub fn get_shared(executor: &Executor) -> Arc<Self> {
        let create_generator = || Arc::new(Self::new(executor.get_replication().clone()));
        executor.get_node_state::<OnceLock<Arc<Self>>>().get_or_init(create_generator).clone()
    }

    fn new(replication: Arc<Replication>) -> Self {
        let last_time = AtomicI64::new(replication.get_cluster_time().0 as i64);
        Self { replication, last_time }
    }

    /// Returns a value that no node has returned. It may wait for the next microsecond.
    pub fn generate_id(&self) -> SqlResult<i64> {
        let node = self.replication.get_network().get_node_id();
        if node.0 >> NODE_BIT_COUNT != 0 {
            let message = format!(
                "only the first {} nodes of a cluster generate identity values",
                1 << NODE_BIT_COUNT
            );
            return Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message));
        }
        loop {
            let time = self.replication.get_cluster_time().0 as i64;
            if self.last_time.fetch_max(time, Relaxed) < time {
                let shifted_time = (time - EPOCH_MICROSECONDS) << NODE_BIT_COUNT;
                return Ok(shifted_time & i64::MAX | i64::from(node.0));
            }
            std::hint::spin_loop();
        }
    }
}
