//! The distributed planner, and the engine that runs a logical plan on the cluster.

mod distribute;
mod engine;
mod estimate;
mod explain;
mod plan_cache;
mod planning;
mod rewrite;
mod settings;
mod shared_plan;
mod stored_table;
#[cfg(test)]
mod tests;
mod usage;
mod work_table;

pub use distribute::{Thresholds, is_repeatable};
pub use engine::{DeferredQuery, QueryEngine, QueryOutput, QueryRequest};
pub use rumordb_fusion::{
    count_dimension_requests, count_discarded_aggregates, count_partial_aggregates,
    count_saved_aggregates, restore_dimension_cache, save_dimension_cache,
};
pub use settings::{JoinStrategy, PartialAggregates, QuerySettings, ShuffleScope};
pub use stored_table::{StoredTable, find_table_schema};
pub use usage::QueryUsage;
