//! Charges the data that a session holds to the memory pool of its node, which queries share.

use std::time::Duration;

use datafusion::execution::memory_pool::{MemoryConsumer, MemoryReservation};
use parking_lot::Mutex;
use rumordb_types::{SqlError, SqlResult, SqlState, Value};

use super::write_buffer::measure_values;
use crate::node::Node;

/// The size up to which a buffer is not charged, so that small writes succeed when the pool is full.
const EXEMPT_BYTES: usize = 128 << 10;

/// How long a bulk insert waits for merges, replication and failing queries to free memory.
const FREE_MEMORY_TIMEOUT: Duration = Duration::from_secs(10);
const FREE_MEMORY_POLL_INTERVAL: Duration = Duration::from_millis(20);

/// Waits until the process can grow by `byte_count`, or fails with SQLSTATE 53200. The pool does not
/// tell that, because caches, merges and replication use memory beside it.
pub(super) async fn wait_for_free_memory(node: &Node, byte_count: usize) -> SqlResult<()> {
    let wait = async {
        while byte_count > EXEMPT_BYTES
            && node.engine.get_executor().measure_free_memory() < byte_count
        {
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

/// The pool's share for the rows of one read by key, which arrive from several partitions at once.
#[derive(Default)]
pub(super) struct RowReservation(Mutex<(Reservation, usize)>);

impl RowReservation {
    /// Adds `row`, or fails with SQLSTATE 53200. The first row is exempt, whatever its size.
    pub fn add_row(&self, node: &Node, row: &[Value]) -> SqlResult<()> {
        /// Most statements copy the rows once.
        const COPY_COUNT: usize = 2;
        let (reservation, byte_count) = &mut *self.0.lock();
        reservation.resize_buffer(node, *byte_count)?;
        *byte_count += COPY_COUNT * measure_values(row);
        Ok(())
    }
}

/// The pool's share for one buffer. Dropping it releases that share.
#[derive(Default)]
pub(super) struct Reservation(Option<MemoryReservation>);

impl Reservation {
    /// Sets the size of the buffer to `byte_count`, or fails with SQLSTATE 53200 and keeps it.
    pub fn resize_buffer(&mut self, node: &Node, byte_count: usize) -> SqlResult<()> {
        if byte_count <= EXEMPT_BYTES {
            self.0 = None;
            return Ok(());
        }
        let pool = node.engine.get_executor().get_memory_pool();
        let reservation =
            self.0.get_or_insert_with(|| MemoryConsumer::new("transaction").register(pool));
        reservation.try_resize(byte_count).map_err(|_| {
            let message = format!(
                "out of memory: the transaction needs a buffer of {} KiB, and this node has already \
                 reserved {} KiB of its memory limit",
                byte_count >> 10,
                pool.reserved() >> 10
            );
            SqlError::new(SqlState::OUT_OF_MEMORY, message)
                .with_hint("Use smaller transactions, or raise memory_limit_mib.")
        })
    }

    /// Reduces the size of the buffer to at most `byte_count`.
    pub fn shrink_buffer(&mut self, byte_count: usize) {
        self.0
            .iter()
            .for_each(|reservation| reservation.resize(reservation.size().min(byte_count)));
    }
}
