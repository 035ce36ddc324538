//! The memory of parsed statements, which is many times that of their text.
//!
//! Large statements take turns to be parsed, and prepared ones share a budget. Neither uses the pool
//! of the queries, so that a query cannot make the statement of a write fail. What sessions remember of their
//! statements' results has a budget here too.

use std::sync::Arc;

use rumordb_types::{SqlError, SqlResult, SqlState};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::PreparedStatement;

/// A token and its part of the syntax tree, while the parser runs.
pub(super) const PARSING_BYTES_PER_TOKEN: usize = 250;
/// The part that a plan keeps.
pub(super) const PLAN_BYTES_PER_TOKEN: usize = 200;
/// The statements up to this size are parsed at once.
pub(super) const MAX_SMALL_TOKEN_COUNT: usize = 8192;

/// A part of one budget of [`StatementMemory`], with a permit for each KiB.
pub type MemoryShare = Option<OwnedSemaphorePermit>;

/// The budgets of a node.
pub struct StatementMemory {
    parsing: Arc<Semaphore>,
    prepared: Arc<Semaphore>,
    unnamed: Arc<Semaphore>,
    /// Has half the size of the others.
    read_sets: Arc<Semaphore>,
    /// The size of each.
    kib_count: usize,
}

impl StatementMemory {
    /// Returns the budgets of a node whose queries share `memory_limit` bytes.
    pub fn new(memory_limit: usize) -> Self {
        let kib_count = (memory_limit / 4 / 1024).min(u32::MAX as usize);
        let [parsing, prepared, unnamed] = [(); 3].map(|()| Arc::new(Semaphore::new(kib_count)));
        let read_sets = Arc::new(Semaphore::new(kib_count / 2));
        Self { parsing, prepared, unnamed, read_sets, kib_count }
    }

    /// Waits until `token_count` tokens may be parsed. A statement above the budget is parsed alone.
    pub(super) async fn wait_for_parsing(&self, token_count: usize) -> MemoryShare {
        let kib_count = (token_count * PARSING_BYTES_PER_TOKEN / 1024).min(self.kib_count);
        self.parsing.clone().acquire_many_owned(kib_count as u32).await.ok()
    }

    /// Reserves `byte_count` bytes for the plan of `statement`, unless another prepared statement of it already has.
    pub fn reserve_plan(
        &self,
        statement: &PreparedStatement,
        byte_count: usize,
    ) -> SqlResult<Arc<MemoryShare>> {
        let plan = statement.get_plan();
        let mut current = plan.memory_share.lock();
        let share = current
            .upgrade()
            .map_or_else(|| self.reserve_prepared(byte_count).map(Arc::new), Ok)?;
        *current = Arc::downgrade(&share);
        Ok(share)
    }

    /// Reserves `byte_count` bytes for the unnamed statement of a connection, if there is room.
    pub fn reserve_unnamed(&self, byte_count: usize) -> Option<MemoryShare> {
        /// The memory of a connection includes a statement of this size.
        const EXEMPT_BYTES: usize = 16 << 10;
        if byte_count <= EXEMPT_BYTES {
            return Some(None);
        }
        self.unnamed.clone().try_acquire_many_owned(byte_count.div_ceil(1024) as u32).ok().map(Some)
    }

    /// Resizes the `share` of a session's read set to `byte_count` bytes, and returns whether there is room.
    pub(super) fn resize_read_set(&self, share: &mut MemoryShare, byte_count: usize) -> bool {
        /// The memory of a connection includes a read set of this size.
        const EXEMPT_BYTES: usize = 32 << 10;
        let kib_count = byte_count.saturating_sub(EXEMPT_BYTES).div_ceil(1024);
        let current_count = share.as_ref().map_or(0, OwnedSemaphorePermit::num_permits);
        if kib_count <= current_count {
            *share = share.as_mut().and_then(|permit| permit.split(kib_count));
            return true;
        }
        let added =
            self.read_sets.clone().try_acquire_many_owned((kib_count - current_count) as u32);
        let Ok(mut added) = added else { return false };
        share.take().into_iter().for_each(|current| added.merge(current));
        *share = Some(added);
        true
    }

    /// Reserves `byte_count` bytes for a prepared statement or a portal, or fails with SQLSTATE 53200.
    pub fn reserve_prepared(&self, byte_count: usize) -> SqlResult<MemoryShare> {
        let kib_count = byte_count.div_ceil(1024) as u32;
        self.prepared.clone().try_acquire_many_owned(kib_count).map(Some).map_err(|_| {
            let message = format!(
                "out of memory: the prepared statements and portals of this node would exceed {} KiB",
                self.kib_count
            );
            SqlError::new(SqlState::OUT_OF_MEMORY, message).with_hint("Close unused prepared statements.")
        })
    }
}
