//! Semi-join over stored dictionaries, fused with aggregation.
//!
//! [`fuse_plan`] replaces the scan of a fact table, its joins with smaller tables and subqueries and the
//! partial phase of the aggregate above them by one leaf, which runs once per partition. The leaf
//! sends each segment's dictionary of join keys to the nodes that own those keys. They answer with
//! the needed columns by position, so that the join of a row is an array access by its stored code.
//! A frequent key is one dictionary entry like any other, and so causes no skew.

mod delegation;
mod distinct_lists;
mod grouped_rows;
mod inline_rows;
mod lookup;
mod node;
mod partials;
mod physical;
mod resources;
mod rewrite;
mod saved_records;
mod scan;
mod sharing;
mod sink;
mod specification;
mod split_filter;
mod task;
mod wire;

pub use delegation::{DelegatedQuery, delegate_scan, start_delegate_service};
pub use lookup::{
    count_dimension_requests, count_spilled_blocks, count_uncached_segments, limit_dimension_cache,
    list_cached_values, restore_dimension_cache, save_dimension_cache, start_dimension_cache,
    start_lookup_service,
};
pub use node::FusedScanNode;
pub use partials::{
    PartialAggregates, PartialSummary, count_discarded_aggregates, count_partial_aggregates,
    count_saved_aggregates, list_aggregated_tables, list_view_values, start_partial_aggregates,
    summarize_partial_aggregates,
};
pub use physical::FusionCodec;
pub use rewrite::{FusionOptions, PlanningContext, fuse_plan};
pub use sharing::{SharingPolicy, start_scan_sharing};
