//! Rewrites of logical plans that DataFusion's optimizer does not have.

mod common_aggregates;
mod distinct;
mod distinct_branches;
mod distinct_windows;
mod eager_aggregation;
mod fingerprint;
mod fusion;
mod global_window;
mod group_reduction;
mod grouping_sets;
mod join_order;
mod key_propagation;
mod nested_aggregates;
mod not_in;
mod outer_aggregation;
mod outer_join_order;
mod outer_join_pullup;
mod percentiles;
mod period_joins;
mod scans;
mod semi_join_pushdown;
mod shared_groups;
mod subqueries;
mod top_groups;
mod top_rows;
mod two_level;
mod union_aggregates;
mod unique_arguments;
mod unused_sorts;
mod window_edges;

use std::cell::Cell;

use arrow::array::RecordBatch;
use datafusion::common::Result;
use datafusion::common::tree_node::Transformed;
use datafusion::logical_expr::LogicalPlan;
use rumordb_sql::remove_unused_columns;

use self::common_aggregates::share_common_aggregates;
use self::distinct::{deduplicate_inner_inputs, split_distinct_aggregates};
use self::distinct_branches::separate_distinct_arguments;
pub(crate) use self::distinct_branches::separate_distinct_counts;
use self::distinct_windows::group_distinct_windows;
use self::eager_aggregation::{Eagerness, aggregate_eagerly};
use self::fusion::fuse_scans;
use self::global_window::partition_global_windows;
use self::group_reduction::reduce_joined_groups;
use self::grouping_sets::separate_grouping_sets;
use self::join_order::reorder_joins;
use self::key_propagation::propagate_keys;
use self::nested_aggregates::remove_nested_aggregates;
use self::not_in::remove_null_aware_joins;
use self::outer_aggregation::aggregate_inner_joins;
use self::outer_join_order::postpone_small_joins;
use self::outer_join_pullup::pull_up_outer_joins;
use self::percentiles::count_percentile_values;
use self::period_joins::aggregate_below_period_joins;
use self::scans::narrow_scans;
use self::semi_join_pushdown::push_down_semi_joins;
pub(crate) use self::shared_groups::materialize_shared_groups;
pub(crate) use self::subqueries::{
    evaluate_scalar_subqueries, materialize_plan, materialize_recursion_inputs,
};
use self::top_groups::select_top_groups;
use self::top_rows::select_top_rows;
pub(crate) use self::two_level::SimpleCall;
use self::union_aggregates::aggregate_union_inputs;
pub(crate) use self::unique_arguments::remove_needless_distincts;
use self::unused_sorts::remove_unused_sorts;
use crate::distribute::{PlanningEnvironment, is_repeatable};
use crate::estimate::{ColumnEstimate, estimate_combined_row_count, estimate_plan};
use crate::shared_plan::SharedPlan;
use crate::stored_table::contains_node;

/// An additional level of aggregation must leave at most this fraction of the rows.
const MAX_REMAINING_FRACTION: f64 = 0.5;

/// Applies the cost-based rewrites to the optimized `plan`.
pub(crate) fn rewrite_plan(
    plan: LogicalPlan,
    environment: &PlanningEnvironment,
) -> Result<LogicalPlan> {
    let context = RewriteContext { environment, name_count: Cell::new(0) };
    let simplified = remove_unused_sorts(plan, environment)?
        .transform_data(|plan| remove_nested_aggregates(plan, &context))?
        .transform_data(|plan| remove_null_aware_joins(plan, &context))?
        .transform_data(|plan| group_distinct_windows(plan, &context))?
        .transform_data(|plan| aggregate_union_inputs(plan, &context))?
        .transform_data(|plan| aggregate_below_period_joins(plan, &context))?;
    let plan = select_top_rows(context.remove_unused_columns(simplified)?, &context)?;
    let plan = propagate_keys(plan, environment)?;
    let plan = share_common_aggregates(select_top_groups(plan, &context)?, &context)?;
    context.rewrite_aggregates(context.rewrite_joins(plan)?)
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
    /// The first half of the rewrites, which orders the joins of `plan`.
    fn rewrite_joins(&self, plan: LogicalPlan) -> Result<LogicalPlan> {
        let tables = self.environment.tables;
        let reordered = aggregate_inner_joins(plan, self)?
            .transform_data(|plan| pull_up_outer_joins(plan, tables))?
            .transform_data(|plan| push_down_semi_joins(plan, self.environment))?
            .transform_data(|plan| reorder_joins(plan, self.environment))?
            .transform_data(|plan| postpone_small_joins(plan, tables))?
            .transform_data(|plan| reduce_joined_groups(plan, self))?;
        self.remove_unused_columns(reordered)
    }

    /// The second half, which splits the windows and aggregates of `plan`, and fuses its scans.
    fn rewrite_aggregates(&self, plan: LogicalPlan) -> Result<LogicalPlan> {
        let plan = self.remove_unused_columns(separate_grouping_sets(plan, self)?)?;
        let plan = self.remove_unused_columns(count_percentile_values(plan, self)?)?;
        let plan = self.remove_unused_columns(partition_global_windows(plan, self)?)?;
        let plan = self.remove_unused_columns(separate_distinct_arguments(plan, self)?)?;
        let plan = split_distinct_aggregates(plan, self)?;
        let plan = aggregate_eagerly(plan, self, Eagerness::BeforeFusion)?.data;
        // A fused scan is faster than the general combiners below, so it takes what it can first.
        let plan = fuse_scans(plan, self.environment)?;
        let combined = deduplicate_inner_inputs(plan, self)?
            .transform_data(|plan| aggregate_eagerly(plan, self, Eagerness::AfterFusion))?;
        narrow_scans(match combined.transformed {
            true => fuse_scans(combined.data, self.environment)?,
            false => combined.data,
        })
    }

    /// Returns the rows of the optimized `plan` at the cut of the query.
    fn rewrite_and_run(&self, plan: LogicalPlan) -> Result<Vec<RecordBatch>> {
        self.environment.coordinator.run_plan(self.rewrite_aggregates(self.rewrite_joins(plan)?)?)
    }

    fn remove_unused_columns(&self, plan: Transformed<LogicalPlan>) -> Result<LogicalPlan> {
        match plan.transformed {
            true => remove_unused_columns(plan.data, self.environment.session),
            false => Ok(plan.data),
        }
    }

    /// Returns a leaf whose copies read one evaluation of `plan`, whose joins are already ordered.
    fn share_plan(&self, plan: LogicalPlan) -> Result<LogicalPlan> {
        self.build_shared_plan(plan).map(SharedPlan::into_plan)
    }

    fn build_shared_plan(&self, plan: LogicalPlan) -> Result<SharedPlan> {
        let estimate = estimate_plan(&plan, self.environment.tables);
        let plan =
            self.rewrite_aggregates(remove_unused_columns(plan, self.environment.session)?)?;
        Ok(SharedPlan { name: self.generate_name("shared"), plan: plan.into(), estimate })
    }

    /// Returns a plan whose copies all have the same rows of `plan`. A scan, also with the lookups of
    /// a fused scan, runs again, which costs less than storing its rows. Any other plan is shared.
    fn prepare_for_rereading(&self, plan: LogicalPlan) -> Result<LogicalPlan> {
        let is_costly =
            |node: &LogicalPlan| matches!(node, LogicalPlan::Aggregate(_) | LogicalPlan::Join(_));
        match is_repeatable(&plan)
            && !contains_node(&fuse_scans(plan.clone(), self.environment)?, is_costly)
        {
            true => Ok(plan),
            false => self.share_plan(plan),
        }
    }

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
