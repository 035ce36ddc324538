//! The values of `BIGSERIAL` and identity columns, which are unique without coordination.
//!
//! A value is a microsecond of the cluster clock followed by the id of its node. A node uses each
//! microsecond once, and never one that is still to come. The cluster clock does not move back, also
//! across a restart, so no state must be stored.

use std::sync::LazyLock;
use std::sync::atomic::AtomicI64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use rumordb_replication::Replication;
use rumordb_types::{NodeId, SqlError, SqlResult, SqlState};

/// The default of such a column.
pub const NEXT_ID_CALL: &str = "rumordb.next_id()";
const NODE_BIT_COUNT: u32 = 12;
/// 2026-01-01. The 51 bits of the time last for 71 years, and then wrap around.
const EPOCH_MICROSECONDS: i64 = 1_767_225_600_000_000;

static START_TIME: LazyLock<Instant> = LazyLock::new(Instant::now);
/// The highest [`IdGenerator::clock_offset`] in use. The cluster clock can jump forward during a statement.
static CLOCK_OFFSET: AtomicI64 = AtomicI64::new(i64::MIN);
/// The cluster time of the last value of this process.
static LAST_TIME: AtomicI64 = AtomicI64::new(i64::MIN);

/// Generates the values of one statement.
#[derive(Clone, Copy)]
pub struct IdGenerator {
    node: NodeId,
    /// The cluster time at [`START_TIME`], or slightly less.
    clock_offset: i64,
}

impl IdGenerator {
    pub fn new(replication: &Replication) -> Self {
        let cluster_time = replication.get_cluster_time().0 as i64;
        let clock_offset = cluster_time - measure_uptime();
        Self { node: replication.get_network().get_node_id(), clock_offset }
    }

    /// Returns a value that no node has returned. It may wait for the next microsecond.
    pub fn generate_id(self) -> SqlResult<i64> {
        if self.node.0 >> NODE_BIT_COUNT != 0 {
            let message = format!(
                "only the first {} nodes of a cluster generate identity values",
                1 << NODE_BIT_COUNT
            );
            return Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message));
        }
        CLOCK_OFFSET.fetch_max(self.clock_offset, Relaxed);
        loop {
            let time = CLOCK_OFFSET.load(Relaxed) + measure_uptime();
            if LAST_TIME.fetch_max(time, Relaxed) < time {
                let shifted_time = (time - EPOCH_MICROSECONDS) << NODE_BIT_COUNT;
                return Ok(shifted_time & i64::MAX | i64::from(self.node.0));
            }
            std::hint::spin_loop();
        }
    }
}

fn measure_uptime() -> i64 {
    START_TIME.elapsed().as_micros() as i64
}
