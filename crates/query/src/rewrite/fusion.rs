//! The call to the fused scan, which joins by looking up stored dictionaries.

use std::sync::Arc;

use arrow::array::RecordBatch;
use datafusion::common::Result;
use datafusion::logical_expr::{Aggregate, Expr, LogicalPlan, TableScan};
use rumordb_fusion::{FusionOptions, PlanningContext, fuse_plan};
use rumordb_types::TableSchema;

use super::scans::narrow_scans;
use crate::JoinStrategy;
use crate::distribute::{PlanningEnvironment, is_reduced_by_combiner};
use crate::estimate::estimate_plan;
use crate::stored_table::find_table_schema;

/// Replaces the scans of `plan` by fused ones, unless another join strategy is forced.
pub(super) fn fuse_scans(
    plan: LogicalPlan,
    environment: &PlanningEnvironment,
) -> Result<LogicalPlan> {
    if !environment.settings.allows_semi_join() {
        return Ok(plan);
    }
    let options = FusionOptions {
        partition_count: environment.layout.partitions.len(),
        is_combiner_enabled: environment.settings.combiner,
        is_semi_join_forced: environment.settings.join_strategy == JoinStrategy::SemiJoin,
        partial_aggregates: environment.settings.partial_aggregates,
        max_task_bytes: 2.0 * environment.thresholds.max_broadcast_bytes,
    };
    fuse_plan(plan, environment, options)
}

impl PlanningContext for PlanningEnvironment<'_> {
    fn get_table_schema(&self, scan: &TableScan) -> Option<Arc<TableSchema>> {
        find_table_schema(scan).filter(|table| !self.uncommitted.contains_key(&table.id))
    }

    fn needs_combiner(&self, aggregate: &Aggregate) -> bool {
        let input = estimate_plan(&aggregate.input, self.tables);
        let (keys, task_count) =
            (input.estimate_group_keys(aggregate), self.layout.partitions.len());
        is_reduced_by_combiner(&keys, input.row_count, task_count)
            || self.is_skewed(&keys, input.row_count, task_count)
    }

    fn run_subquery(&self, plan: LogicalPlan) -> Result<Vec<RecordBatch>> {
        self.coordinator.run_plan(narrow_scans(fuse_scans(plan, self)?)?)
    }

    fn estimate_row_count(&self, plan: &LogicalPlan) -> f64 {
        estimate_plan(plan, self.tables).row_count
    }

    fn estimate_rows_per_value(&self, table: &TableSchema, column_index: usize) -> f64 {
        let estimate = self.tables.estimate_table(table);
        estimate.row_count / estimate.columns[column_index].distinct_count
    }

    fn has_stored_dictionary(&self, table: &TableSchema, column_index: usize) -> bool {
        let (mut encoded_count, mut other_count) = (0, 0);
        for segment in self.tables.sample_segments(table) {
            let column = segment.get_column(table.columns[column_index].id);
            match column.and_then(|column| column.get_dictionary()) {
                Some(_) => encoded_count += segment.get_row_count(),
                None => other_count += segment.get_row_count(),
            }
        }
        encoded_count > other_count
    }

    fn estimate_stored_values(&self, table: &TableSchema, column_index: usize) -> (f64, f64) {
        let column = &self.tables.estimate_table(table).columns[column_index];
        (column.distinct_count, column.value_bytes / (1.0 - column.null_fraction))
    }

    fn estimate_top_row_count(&self, plan: &LogicalPlan, expression: &Expr) -> f64 {
        let estimate = estimate_plan(plan, self.tables);
        // An expression repeats its value at least as often as its columns together do.
        let fractions = expression.column_refs().into_iter().map(|column| {
            let column = estimate.estimate_expression(&column.clone().into(), plan.schema());
            column.heavy_hitters.first().map_or(0.0, |top| top.1)
        });
        estimate.row_count * fractions.product::<f64>()
    }

    fn estimate_value_bytes(&self, plan: &LogicalPlan, expression: &Expr) -> f64 {
        estimate_plan(plan, self.tables).estimate_expression(expression, plan.schema()).value_bytes
    }

    fn estimate_value_span(&self, plan: &LogicalPlan, expression: &Expr) -> Option<f64> {
        let estimate =
            estimate_plan(plan, self.tables).estimate_expression(expression, plan.schema());
        estimate.range.map(|(min, max)| max - min)
    }

    fn estimate_distinct_count(&self, plan: &LogicalPlan, expression: &Expr) -> f64 {
        estimate_plan(plan, self.tables)
            .estimate_expression(expression, plan.schema())
            .distinct_count
    }
}
