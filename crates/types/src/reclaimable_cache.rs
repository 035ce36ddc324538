//! The interface through which a node takes memory back from its caches.

/// Derived state whose memory counts as free for admission control, because it can be evicted.
///
/// A query thread calls these methods while it reserves memory, so a cache must not reserve query
/// memory while it holds a lock that they take.
pub trait ReclaimableCache: Send + Sync {
    /// Returns the bytes that the entries hold. It is called every few milliseconds.
    fn measure_size(&self) -> usize;

    /// Evicts entries down to `size_limit` bytes, and stays below both that and the cache's own
    /// capacity until the next call. `usize::MAX` removes the limit.
    fn set_size_limit(&self, size_limit: usize);
}
