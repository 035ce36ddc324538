//! Charges the data that a session holds to the memory pool of its node, which queries share.

use std::sync::Arc;
use std::time::Duration;

use datafusion::execution::memory_pool::{self, MemoryConsumer, MemoryReservation};
use rumordb_transaction::{EXEMPT_BYTES, MemoryPool, PoolShare};
use rumordb_types::{SqlError, SqlResult, SqlState};

use crate::node::Node;

/// How long a bulk insert waits for merges, replication and failing queries to free memory.
const FREE_MEMORY_TIMEOUT: Duration = Duration::from_secs(10);
const FREE_MEMORY_POLL_INTERVAL: Duration = Duration::from_millis(20);

/// Waits until the process can grow by `byte_count`, or fails with SQLSTATE 53200. The pool does not
/// tell that, because caches, merges and replication use memory beside it.
pub(super) async fn wait_for_free_memory(node: &Node, byte_count: usize) -> SqlResult<()> {
    let has_room = || {
        byte_count <= EXEMPT_BYTES || node.engine.get_executor().measure_free_memory() >= byte_count
    };
    poll_for_memory(byte_count, has_room).await
}

/// Waits until `has_room` returns true for a statement that needs `byte_count`, or fails with SQLSTATE 53200.
pub async fn poll_for_memory(byte_count: usize, has_room: impl Fn() -> bool) -> SqlResult<()> {
    let wait = async {
        while !has_room() {
            tokio::time::sleep(FREE_MEMORY_POLL_INTERVAL).await;
        }
    };
    tokio::time::timeout(FREE_MEMORY_TIMEOUT, wait).await.map_err(|_| {
        let message = format!(
            "out of memory: the statement needs {} KiB, and this node has reached memory_limit_mib",
            byte_count >> 10
        );
        SqlError::new(SqlState::OUT_OF_MEMORY, message)
    })
}

impl MemoryPool for Node {
    fn create_share(&self) -> Box<dyn PoolShare> {
        let pool = self.engine.get_executor().get_memory_pool().clone();
        Box::new(QueryPoolShare {
            reservation: MemoryConsumer::new("transaction").register(&pool),
            pool,
        })
    }
}

struct QueryPoolShare {
    reservation: MemoryReservation,
    pool: Arc<dyn memory_pool::MemoryPool>,
}

impl PoolShare for QueryPoolShare {
    fn resize_share(&mut self, byte_count: usize) -> SqlResult<()> {
        self.reservation.try_resize(byte_count).map_err(|_| {
            let message = format!(
                "out of memory: the transaction needs a buffer of {} KiB, and this node has already \
                 reserved {} KiB of its memory limit",
                byte_count >> 10,
                self.pool.reserved() >> 10
            );
            SqlError::new(SqlState::OUT_OF_MEMORY, message)
                .with_hint("Use smaller transactions, or raise memory_limit_mib.")
        })
    }

    fn shrink_share(&mut self, byte_count: usize) {
        self.reservation.resize(self.reservation.size().min(byte_count));
    }
}
