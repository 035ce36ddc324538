//! The runtime of distributed queries.
//!
//! A query is a [`StageGraph`] of DataFusion plans. The node that received it coordinates: it runs
//! each stage as tasks on the nodes that the scheduler picks, once the stage's inputs are complete.
//! A task encodes its output and keeps it until the query ends, and its consumers pull their
//! shares, so any task can run again elsewhere. A small output travels with the completion message
//! instead, and a large one that the last stage reads is streamed.

#[macro_use]
mod unary_plan;

mod admission;
mod aggregate;
mod background_tasks;
mod batch;
mod batch_size;
mod codec;
mod coordinator;
mod environment;
mod exchange;
mod executor;
mod forwarding;
#[cfg(test)]
mod fuzz_tests;
mod graph;
mod join;
mod key_filter;
mod lookup;
mod metrics;
mod narrow_expression;
mod nesting;
mod operators;
mod protocol;
mod query_state;
mod rank_filter;
mod relay;
mod runtime;
mod scan;
pub mod scheduler;
mod sink;
mod snapshot_cache;
mod sort;
mod spill_checksums;
mod spill_directory;
mod substring_search;
mod subtask;
mod suspicion;
mod task;
mod window;

pub use admission::{ProcessMemory, ResourceShare};
pub use batch::{build_batch, wrap_stream};
pub use batch_size::{RowSizes, evaluate_expression, has_variable_size, list_byte_offsets};
pub use coordinator::ResultStream;
pub use environment::TaskEnvironment;
pub use exchange::{ExchangeReadExec, SplitFilter, hash_keys};
pub use executor::{Executor, ExecutorOptions, ResourceUsage};
pub use graph::{
    HeavyHitterRouting, HeavyHitters, KeyOutput, KeySource, Placement, Routing, SelfJoinInput,
    Stage, StageGraph, StageIndex,
};
pub use key_filter::{KeyFilterExec, rewrite_key_sources};
pub use metrics::{MetricsHandle, NodeMetrics, QueryMetrics, StageMetrics, TaskCompletion};
pub use nesting::decode_nested;
pub use query_state::QueryId;
pub use rank_filter::RankFilterExec;
pub use rumordb_replication::{CompactCut, ReadDeadline};
pub use runtime::{TimeSlice, yield_periodically};
pub use scan::{
    CutDifference, EncodedWrites, ScanPruner, TableOverlay, TableScanExec, index_searched_column,
};
pub use sink::Sink;
