//! The statements that a node has finished, for `system.query_history`.
//!
//! The history is in memory and has a fixed size, so a new record evicts the oldest. Slow statements
//! have a queue of their own: a dashboard that sends thousands of fast queries does not evict them.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rumordb_catalog::RoleId;
use rumordb_execution::NodeMetrics;
use rumordb_types::{SqlState, Value};

use super::RoleFilter;
use crate::values::Row;

const MIN_SLOW_DURATION: Duration = Duration::from_secs(1);
/// A statement can contain personal data, so it is not kept indefinitely.
const MAX_AGE: Duration = Duration::from_hours(24);
const MAX_QUEUE_BYTES: usize = 1 << 20;
/// The size of one queue summed over all nodes, because one query reads the history of all.
const MAX_CLUSTER_QUEUE_BYTES: usize = 32 << 20;

/// One finished statement.
pub struct StatementRecord {
    pub role: Option<RoleId>,
    pub process_id: i32,
    pub user: String,
    pub application_name: String,
    pub text: Arc<str>,
    pub start_timestamp: i64,
    pub duration: Duration,
    /// The number in the command tag.
    pub row_count: Option<i64>,
    pub error: Option<SqlState>,
    /// The sum over all nodes, if the statement ran a query of a stored table.
    pub usage: Option<NodeMetrics>,
}

/// The queue of fast statements and that of slow ones.
#[derive(Default)]
pub struct QueryHistory([Mutex<Queue>; 2]);

#[derive(Default)]
struct Queue {
    /// Each record with the time of its addition, oldest first.
    records: VecDeque<(Instant, StatementRecord)>,
    byte_count: usize,
}

impl QueryHistory {
    /// Adds `record` to the history of a node in a cluster of `node_count` nodes.
    pub fn add_record(&self, record: StatementRecord, node_count: usize) {
        let mut queue = self.0[usize::from(record.duration >= MIN_SLOW_DURATION)].lock();
        queue.byte_count += record.count_bytes();
        queue.records.push_back((Instant::now(), record));
        queue.evict_records(MAX_QUEUE_BYTES.min(MAX_CLUSTER_QUEUE_BYTES / node_count.max(1)));
    }

    /// Returns the rows of `system.query_history` that pass `filter`, without the node.
    pub(super) fn list_rows(&self, filter: RoleFilter) -> Vec<Row> {
        let mut rows = Vec::new();
        for queue in &self.0 {
            let mut queue = queue.lock();
            queue.evict_records(MAX_QUEUE_BYTES);
            let records = queue.records.iter().map(|(_, record)| record);
            rows.extend(
                records
                    .filter(|record| filter.includes_role(record.role))
                    .map(StatementRecord::build_row),
            );
        }
        rows
    }
}

impl Queue {
    /// Removes the records older than [`MAX_AGE`], and the oldest ones beyond `max_byte_count`.
    fn evict_records(&mut self, max_byte_count: usize) {
        while let Some((time, record)) = self.records.front()
            && (self.byte_count > max_byte_count || time.elapsed() > MAX_AGE)
        {
            self.byte_count -= record.count_bytes();
            self.records.pop_front();
        }
    }
}

impl StatementRecord {
    fn count_bytes(&self) -> usize {
        size_of::<Self>() + self.user.len() + self.application_name.len() + self.text.len()
    }

    fn build_row(&self) -> Row {
        let usage = self.usage.as_ref();
        vec![
            Value::Integer(self.process_id.into()),
            Value::Text(self.user.clone()),
            Value::Text(self.application_name.clone()),
            Value::Integer(self.start_timestamp),
            self.duration.as_secs_f64().into(),
            self.row_count.map_or(Value::Null, Value::Integer),
            self.error.map_or(Value::Null, |state| Value::Text(state.to_string())),
            usage.map_or(Value::Null, |usage| usage.cpu_time.as_secs_f64().into()),
            usage.map_or(Value::Null, |usage| Value::Integer(usage.rows_scanned as i64)),
            usage.map_or(Value::Null, |usage| Value::Integer(usage.bytes_sent as i64)),
            Value::Text(self.text.to_string()),
        ]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fast_statements_evict_only_each_other() {
        let history = QueryHistory::default();
        for process_id in 0..10_000 {
            let record = StatementRecord {
                role: None,
                process_id,
                user: String::new(),
                application_name: String::new(),
                text: "x".repeat(1024).into(),
                start_timestamp: 0,
                duration: if process_id == 0 { MIN_SLOW_DURATION } else { Duration::ZERO },
                row_count: None,
                error: None,
                usage: None,
            };
            history.add_record(record, 320);
        }
        let rows = history.list_rows(RoleFilter::All);
        assert!((50..=103).contains(&rows.len()), "{} rows", rows.len());
        for process_id in [0, 9999] {
            assert!(rows.iter().any(|row| row[0] == Value::Integer(process_id)));
        }
    }
}
