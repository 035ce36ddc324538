//! Decides when selective scans join through blocks, instead of reading their few keys from the owners.
//!
//! Reading keys needs calls in each task. Blocks need none while the cut stays the same, but take memory
//! and a refresh, which pays only under many queries.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rumordb_types::{ColumnId, TableId};

/// Blocks serve the columns that this many tasks of a node have read within one period.
const MIN_TASK_COUNT: usize = 32;
const PERIOD: Duration = Duration::from_secs(4);

/// The uses of the columns of dimensions by the selective scans of one node.
#[derive(Default)]
pub(super) struct KeyReads(Mutex<Option<Periods>>);

struct Periods {
    start_time: Instant,
    /// The counts of the current period, and of the one before it.
    counts: [HashMap<(TableId, Vec<ColumnId>), usize>; 2],
}

impl KeyReads {
    /// Records that a task reads `columns` of `table` at `time`, and returns whether that is frequent.
    pub fn record_use(&self, table: TableId, columns: Vec<ColumnId>, time: Instant) -> bool {
        let mut periods = self.0.lock();
        let Periods { start_time, counts: [current, previous] } =
            periods.get_or_insert_with(|| Periods { start_time: time, counts: Default::default() });
        let age = time.saturating_duration_since(*start_time);
        if age >= PERIOD {
            *previous = std::mem::take(current);
            previous.retain(|_, _| age < 2 * PERIOD);
            *start_time = time;
        }
        let key = (table, columns);
        let previous_count = previous.get(&key).copied().unwrap_or(0);
        let count = current.entry(key).or_default();
        *count += 1;
        previous_count.max(*count) >= MIN_TASK_COUNT
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn use_is_frequent_only_while_its_rate_is_high() {
        let (reads, start_time) = (KeyReads::default(), Instant::now());
        let record_use = |milliseconds| {
            reads.record_use(
                TableId(1),
                Vec::new(),
                start_time + Duration::from_millis(milliseconds),
            )
        };
        assert!(!(0..100).any(|index| record_use(index * 500)));
        assert!((0..40).any(|index| record_use(50_000 + index * 20)));
        assert!((0..500).all(|index| record_use(51_000 + index * 20)));
        assert!(!record_use(80_000));
    }
}
