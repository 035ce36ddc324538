//! The memory of the large protocol messages that a node is receiving or executing.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use rumordb_execution::Executor;
use rumordb_types::SqlResult;

use crate::session::poll_for_memory;

/// A value exists in its message, as an argument, in its row and in its commit.
const COPY_COUNT: usize = 4;

/// Admits a large message only while the process has room for it and for all earlier ones.
pub struct MessageMemory {
    executor: Arc<Executor>,
    admitted_size: AtomicUsize,
}

/// The memory of one message, until this is dropped.
pub struct MessageShare {
    memory: Arc<MessageMemory>,
    size: usize,
}

impl MessageMemory {
    /// The length up to which a message needs no share.
    pub const MAX_EXEMPT_BYTES: usize = 1 << 20;

    pub(crate) fn new(executor: Arc<Executor>) -> Self {
        Self { executor, admitted_size: AtomicUsize::new(0) }
    }

    /// Waits until a message of `length` bytes fits or is the only large one, or fails with SQLSTATE 53200.
    pub async fn wait_for_share(self: &Arc<Self>, length: usize) -> SqlResult<MessageShare> {
        let size = COPY_COUNT * length;
        let add_size = |admitted_size| {
            (admitted_size == 0 || admitted_size + size <= self.executor.measure_free_memory())
                .then_some(admitted_size + size)
        };
        poll_for_memory(size, || {
            self.admitted_size.fetch_update(Relaxed, Relaxed, add_size).is_ok()
        })
        .await?;
        Ok(MessageShare { memory: self.clone(), size })
    }
}

impl MessageShare {
    /// Keeps only the share of the `buffered_length` bytes that a stalled client has sent.
    pub fn shrink_to_buffer(&mut self, buffered_length: usize) {
        let size = buffered_length.saturating_sub(MessageMemory::MAX_EXEMPT_BYTES).min(self.size);
        self.memory.admitted_size.fetch_sub(self.size - size, Relaxed);
        self.size = size;
    }
}

impl Drop for MessageShare {
    fn drop(&mut self) {
        self.memory.admitted_size.fetch_sub(self.size, Relaxed);
    }
}
