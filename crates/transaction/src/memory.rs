//! Charges the buffers of a transaction to the memory pool of its node.

use std::sync::Arc;

use parking_lot::Mutex;
use rumordb_types::provenance::measure_values;
use rumordb_types::{SqlResult, Value};

/// The memory that the transactions and queries of a node share.
pub trait MemoryPool {
    /// Returns a new share of zero bytes.
    fn create_share(&self) -> Box<dyn PoolShare>;
}

impl<T: MemoryPool> MemoryPool for Arc<T> {
    fn create_share(&self) -> Box<dyn PoolShare> {
        T::create_share(self)
    }
}

/// A part of a [`MemoryPool`], which is released when it is dropped.
pub trait PoolShare: Send + Sync {
    /// Sets the size to `byte_count`, or fails with SQLSTATE 53200 and keeps it.
    fn resize_share(&mut self, byte_count: usize) -> SqlResult<()>;

    /// Reduces the size to at most `byte_count`.
    fn shrink_share(&mut self, byte_count: usize);
}

/// The size up to which a buffer is not charged, so that small writes succeed when the pool is full.
pub const EXEMPT_BYTES: usize = 128 << 10;

/// The pool's share for the rows of one read by key, which arrive from several partitions at once.
#[derive(Default)]
pub struct RowReservation(Mutex<(Reservation, usize)>);

impl RowReservation {
    /// Adds `row`, or fails with SQLSTATE 53200. The first row is exempt, whatever its size.
    pub fn add_row(&self, pool: &dyn MemoryPool, row: &[Value]) -> SqlResult<()> {
        /// Most statements copy the rows once.
        const COPY_COUNT: usize = 2;
        let (reservation, byte_count) = &mut *self.0.lock();
        reservation.resize_buffer(pool, *byte_count)?;
        *byte_count += COPY_COUNT * measure_values(row);
        Ok(())
    }
}

/// The pool's share for one buffer. Dropping it releases that share.
#[derive(Default)]
pub struct Reservation(Option<Box<dyn PoolShare>>);

impl Reservation {
    /// Sets the size of the buffer to `byte_count`, or fails with SQLSTATE 53200 and keeps it.
    pub fn resize_buffer(&mut self, pool: &dyn MemoryPool, byte_count: usize) -> SqlResult<()> {
        if byte_count <= EXEMPT_BYTES {
            self.0 = None;
            return Ok(());
        }
        self.0.get_or_insert_with(|| pool.create_share()).resize_share(byte_count)
    }

    /// Reduces the size of the buffer to at most `byte_count`.
    pub(crate) fn shrink_buffer(&mut self, byte_count: usize) {
        self.0.iter_mut().for_each(|share| share.shrink_share(byte_count));
    }
}
