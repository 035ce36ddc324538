//! Counts the partial aggregates that a node discards, by reason.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// Why a partial aggregate was discarded.
#[derive(Clone, Copy)]
pub(super) enum DiscardReason {
    /// A finished build has one of its segments.
    Replaced,
    /// A correction would cost more than a build, or is impossible.
    Uncorrectable,
    /// One of its segments no longer exists.
    SegmentRemoved,
    /// The node lacks memory or disk space.
    Evicted,
    /// No task has used its view for the retention period.
    Unused,
    /// The builds of its view fail repeatedly.
    Exhausted,
    /// Its view precedes an erasure, or its partition has left the node.
    Erased,
}

/// The metric label of each [`DiscardReason`].
const REASON_LABELS: [&str; 7] =
    ["replaced", "uncorrectable", "segment_removed", "evicted", "unused", "exhausted", "erased"];

/// The number of segments whose partial aggregates were discarded, by [`DiscardReason`].
#[derive(Default)]
pub(super) struct DiscardCounts([AtomicU64; REASON_LABELS.len()]);

impl DiscardCounts {
    pub fn add_discards(&self, reason: DiscardReason, segment_count: usize) {
        self.0[reason as usize].fetch_add(segment_count as u64, Relaxed);
    }

    pub fn list_counts(&self) -> Vec<(&'static str, u64)> {
        REASON_LABELS.into_iter().zip(self.0.iter().map(|count| count.load(Relaxed))).collect()
    }
}
