//! Partial aggregates: a repeated star query costs its changes, and not its rows (I10).
//!
//! A *view* is the aggregation of a fused scan without the literals that usually vary (`definition`,
//! `linear_sum`, `lookup_order`). For its large segments, a node keeps the view's groups (`aggregation`), with the rows
//! that they exclude and the cut at which the dimensions were read, which is their *label* (`partial`,
//! `view`). The second query of a view computes them, or the first if that adds little, and merges those of similar segments (`build`).
//!
//! A later task brings them to its own cut, whether that is newer, older or concurrent. It finds the
//! rows of the dimensions that differ (`changes`, `dimensions`), and the rows of each segment that they
//! or deletions affect (`affected_rows`). It subtracts those as they were at the label, and adds them as
//! they are at the cut (`correction`). The change of a price needs no rows (`affine_output`,
//! `slopes`). The task then filters and merges the groups, and scans only the segments that have none (`reader`).
//!
//! A background task does the same on all replicas, so that labels stay recent and a replica can take
//! over (`maintenance`, `standby`). It also builds them again with further slopes (`replacement`). Files carry views across a crash (`saved_views`, `saved_partial`).
//! Views can be discarded at any time (`cache`), and after any error here the task scans. So only the scan reports an error.

mod affected_rows;
mod affine_output;
mod aggregation;
mod build;
mod cache;
mod changes;
mod correction;
mod covered_keys;
mod definition;
mod dimensions;
mod discards;
mod known_rows;
mod linear_sum;
mod lookup_order;
mod maintenance;
mod merged_scan;
mod partial;
mod reader;
mod replacement;
mod saved_partial;
mod saved_views;
mod search_cache;
mod slope_cache;
mod slope_collector;
mod slope_coverage;
mod slope_matrix;
mod slope_merge;
mod slope_rows;
mod slope_table;
mod slopes;
mod standby;
mod view;

use std::sync::Arc;

use arrow::array::ArrayRef;
use datafusion::physical_plan::ExecutionPlan;
pub(crate) use merged_scan::MergedScan;
pub(crate) use reader::{maintain_view, read_partial_aggregates};
use rumordb_execution::Executor;
use rumordb_types::{SqlResult, TableId};
use serde::{Deserialize, Serialize};

use crate::physical::FusedScanExec;

/// Whether a scan keeps and uses partial aggregates.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum PartialAggregates {
    /// It scans all rows.
    Off,
    /// It does so where it has run before, and where they are much smaller than their segments.
    On,
    /// It does so wherever that is valid, so that tests of small tables use them.
    Always,
}

/// Makes the node of `executor` keep partial aggregates. It needs [`crate::start_dimension_cache`] on all nodes.
pub fn start_partial_aggregates(executor: &Arc<Executor>) {
    let cache = executor.get_node_state::<cache::ViewCache>();
    cache.enable_cache(executor.get_memory_pool());
    executor.register_cache(Arc::<cache::ViewCache>::downgrade(&cache));
    executor.spawn_background_task(executor.get_runtime(), cache::sweep_periodically);
    executor.spawn_background_task(executor.get_runtime(), maintenance::maintain_periodically);
    executor
        .spawn_background_task(executor.get_short_query_runtime(), slope_cache::read_slopes_ahead);
    executor
        .spawn_background_task(executor.get_background_runtime(), saved_views::save_periodically);
}

/// If `operator` is a scan that qualifies for partial aggregates, returns its table and then its dimensions.
pub fn list_aggregated_tables(operator: &dyn ExecutionPlan) -> Option<Vec<TableId>> {
    let scan = &operator.downcast_ref::<FusedScanExec>()?.specification;
    let dimensions = scan.list_lookups().map(|lookup| lookup.dimension.table.id);
    (scan.partial_aggregates != PartialAggregates::Off && definition::is_supported(scan))
        .then(|| std::iter::once(scan.table.id).chain(dimensions).collect())
}

/// The form of one partial aggregate.
#[derive(Clone, Copy, Debug)]
pub struct PartialSummary {
    /// The number of its segments.
    pub member_count: usize,
    /// Whether some of its slopes are in a file.
    pub uses_file: bool,
}

/// Describes each partial aggregate that this node keeps.
pub fn summarize_partial_aggregates(executor: &Executor) -> Vec<PartialSummary> {
    let views = executor.get_node_state::<cache::ViewCache>().list_views();
    views.iter().flat_map(|view| view.summarize_partials()).collect()
}

/// Returns the number of segments that have a partial aggregate on this node, once for each view.
pub fn count_partial_aggregates(executor: &Executor) -> usize {
    summarize_partial_aggregates(executor).iter().map(|summary| summary.member_count).sum()
}

/// Returns how many of those this process has also written to a file.
pub fn count_saved_aggregates(executor: &Executor) -> usize {
    executor.get_node_state::<saved_views::SavedViews>().count_segments()
}

/// Returns, for each reason, the number of segments whose partial aggregates this node has discarded.
pub fn count_discarded_aggregates(executor: &Executor) -> Vec<(&'static str, u64)> {
    executor.get_node_state::<cache::ViewCache>().discard_counts.list_counts()
}

/// Returns the interned values of each dimension column of each view that this node keeps.
pub fn list_view_values(executor: &Executor) -> SqlResult<Vec<ArrayRef>> {
    let mut values = Vec::new();
    for view in executor.get_node_state::<cache::ViewCache>().list_views() {
        let compiled = view.load_program()?;
        for encoding in compiled.program.lookups.iter().flat_map(|lookup| &lookup.encodings) {
            values.extend(encoding.list_values()?);
        }
    }
    Ok(values)
}
