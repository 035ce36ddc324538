//! Rewrites of logical plans that DataFusion's optimizer does not have.

mod distinct;
mod distinct_branches;
mod distinct_windows;
mod eager_aggregation;
mod fusion;
mod global_window;
mod group_reduction;
mod join_order;
mod nested_aggregates;
mod outer_join_order;
mod period_joins;
mod scans;
mod semi_join_pushdown;
mod shared_groups;
mod subqueries;
mod two_level;
mod union_aggregates;
mod unique_arguments;
mod window_edges;

use std::cell::Cell;

use datafusion::common::Result;
use datafusion::logical_expr::LogicalPlan;
use rumordb_sql::remove_unused_columns;

use self::distinct::{deduplicate_inner_inputs, split_distinct_aggregates};
pub(crate) use self::distinct_branches::separate_distinct_counts;
use self::distinct_windows::group_distinct_windows;
use self::eager_aggregation::{Eagerness, aggregate_eagerly};
use self::fusion::fuse_scans;
use self::global_window::partition_global_windows;
use self::group_reduction::reduce_joined_groups;
use self::join_order::reorder_joins;
use self::nested_aggregates::remove_nested_aggregates;
use self::outer_join_order::postpone_small_joins;
use self::period_joins::aggregate_below_period_joins;
use self::scans::narrow_scans;
use self::semi_join_pushdown::push_down_semi_joins;
pub(crate) use self::shared_groups::materialize_shared_groups;
pub(crate) use self::subqueries::{
    evaluate_scalar_subqueries, materialize_plan, materialize_recursion_inputs,
};
pub(crate) use self::two_level::SimpleCall;
use self::union_aggregates::aggregate_union_inputs;
pub(crate) use self::unique_arguments::remove_needless_distincts;
use crate::distribute::PlanningEnvironment;
use crate::estimate::{ColumnEstimate, estimate_combined_row_count};

/// An additional level of aggregation must leave at most this fraction of the rows.
const MAX_REMAINING_FRACTION: f64 = 0.5;

/// Applies the cost-based rewrites to the optimized `plan`.
pub(crate) fn rewrite_plan(
    plan: LogicalPlan,
    environment: &PlanningEnvironment,
) -> Result<LogicalPlan> {
    let context = RewriteContext { environment, name_count: Cell::new(0) };
    let simplified = remove_nested_aggregates(plan, &context)?
        .transform_data(|plan| group_distinct_windows(plan, &context))?
        .transform_data(|plan| aggregate_union_inputs(plan, &context))?
        .transform_data(|plan| aggregate_below_period_joins(plan, &context))?;
    let plan = match simplified.transformed {
        true => remove_unused_columns(simplified.data, environment.session)?,
        false => simplified.data,
    };
    let reordered = push_down_semi_joins(plan, environment.tables)?
        .transform_data(|plan| reorder_joins(plan, environment.tables))?
        .transform_data(|plan| postpone_small_joins(plan, environment.tables))?
        .transform_data(|plan| reduce_joined_groups(plan, &context))?
        .transform_data(|plan| partition_global_windows(plan, &context))?;
    let plan = match reordered.transformed {
        true => remove_unused_columns(reordered.data, environment.session)?,
        false => reordered.data,
    };
    let plan = split_distinct_aggregates(plan, &context)?;
    let plan = aggregate_eagerly(plan, &context, Eagerness::BeforeFusion)?.data;
    // A fused scan is faster than the general combiners below, so it takes what it can first.
    let plan = fuse_scans(plan, environment)?;
    let plan = deduplicate_inner_inputs(plan, &context)?;
    let combined = aggregate_eagerly(plan, &context, Eagerness::AfterFusion)?;
    let plan = match combined.transformed {
        true => fuse_scans(combined.data, environment)?,
        false => combined.data,
    };
    narrow_scans(plan)
}

/// Makes the scans of `plan` read only the columns that its output depends on.
pub(crate) fn prune_columns(
    plan: LogicalPlan,
    environment: &PlanningEnvironment,
) -> Result<LogicalPlan> {
    narrow_scans(remove_unused_columns(plan, environment.session)?)
}

struct RewriteContext<'a> {
    environment: &'a PlanningEnvironment<'a>,
    name_count: Cell<usize>,
}

impl RewriteContext<'_> {
    /// Returns whether grouping `row_count` rows by `keys` in each partition leaves far fewer rows
    /// than they are, and than the `consumed_row_count` that the operator above them passes on.
    fn is_combiner_useful(
        &self,
        keys: &[ColumnEstimate],
        row_count: f64,
        consumed_row_count: f64,
    ) -> bool {
        let PlanningEnvironment { settings, thresholds, layout, .. } = self.environment;
        let combined_row_count =
            estimate_combined_row_count(keys, row_count, layout.partitions.len());
        settings.combiner
            && row_count >= thresholds.rows_per_thread
            && combined_row_count <= MAX_REMAINING_FRACTION * row_count.min(consumed_row_count)
    }

    /// Returns a column name that the plan does not have.
    fn generate_name(&self, prefix: &str) -> String {
        format!("__{prefix}_{}", self.name_count.replace(self.name_count.get() + 1))
    }
}
