//! Builds the indexes that repeated searches would have paid for, in the background.

use std::sync::{Arc, Weak};

use datafusion::execution::memory_pool::MemoryConsumer;
use rumordb_segment::{Column, IndexReason};

use crate::Executor;

/// The memory of a build, with its result.
const BYTES_PER_ROW: usize = 12;

/// Builds the index of `column` if searches have examined its rows often enough.
pub(super) fn index_searched_column(executor: &Arc<Executor>, column: &Column) {
    if column.claim_index_build() {
        let (weak_executor, column) = (Arc::downgrade(executor), column.clone());
        executor.get_background_runtime().spawn(async move {
            build_index(&weak_executor, &column, IndexReason::RepeatedSearches)
        });
    }
}

fn build_index(executor: &Weak<Executor>, column: &Column, reason: IndexReason) {
    let Some(executor) = executor.upgrade().filter(|_| column.needs_index(reason)) else { return };
    let reservation = MemoryConsumer::new("index").register(executor.get_memory_pool());
    let byte_count = BYTES_PER_ROW * column.get_row_count();
    if !executor.is_memory_short(byte_count)
        && reservation.try_grow(byte_count).is_ok()
        && let Err(error) = column.build_index()
    {
        tracing::debug!(%error, "cannot build an index");
    }
}
