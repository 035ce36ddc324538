//! The logical rewrite. It works from the root down, and fuses the largest subtrees that it can.

mod aggregate;
mod aggregate_inputs;
mod dimension;
mod distinct;
mod grouped;
mod join;
mod pipeline;
mod pushdown;
mod value_size;

use std::cell::RefCell;
use std::collections::HashMap;
use std::sync::Arc;

use arrow::array::RecordBatch;
use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::logical_expr::{Aggregate, Expr, Join, JoinType, LogicalPlan, TableScan};
use rumordb_types::{Distribution, TableSchema};

use crate::inline_rows::InlineRows;
use crate::specification::Reduction;
use crate::{FusedScanNode, PartialAggregates};
use pipeline::Pipeline;
use value_size::interns_large_column;

/// The estimated row count below which the plain plan is kept.
const MIN_ROW_COUNT: f64 = 1000.0;
/// In a table of this size, the joins of fewer rows are fused too: a plain join takes more stages.
const MIN_STORED_ROW_COUNT: f64 = 1e6;

/// What the rewrite needs to know of tables and their statistics.
pub trait PlanningContext {
    /// Returns the schema of the stored table that `scan` reads, or `None` if the scan must not be
    /// fused: it reads another kind of table, or must reflect uncommitted writes.
    fn get_table_schema(&self, scan: &TableScan) -> Option<Arc<TableSchema>>;
    /// Estimates the number of rows that `plan` produces.
    fn estimate_row_count(&self, plan: &LogicalPlan) -> f64;
    /// Estimates the number of distinct values of `expression` over the rows of `plan`.
    fn estimate_distinct_count(&self, plan: &LogicalPlan, expression: &Expr) -> f64;
    /// Estimates the mean size of a value of `expression` over the rows of `plan`.
    fn estimate_value_bytes(&self, plan: &LogicalPlan, expression: &Expr) -> f64;
    /// Estimates the difference between the highest and the lowest value of `expression`.
    fn estimate_value_span(&self, plan: &LogicalPlan, expression: &Expr) -> Option<f64>;
    /// Estimates the stored rows of `table` for each value of its column with `column_index`.
    fn estimate_rows_per_value(&self, table: &TableSchema, column_index: usize) -> f64;
    /// Returns whether most stored rows of that column are codes into a dictionary.
    fn has_stored_dictionary(&self, table: &TableSchema, column_index: usize) -> bool;
    /// Estimates the distinct count and the mean size of the values of that column.
    fn estimate_stored_values(&self, table: &TableSchema, column_index: usize) -> (f64, f64);
    /// Estimates the rows of `plan` with the most frequent value of `expression` other than NULL.
    fn estimate_top_row_count(&self, plan: &LogicalPlan, expression: &Expr) -> f64;
    /// Returns whether a combiner would remove many rows of `aggregate`, or those of a heavy hitter.
    fn needs_combiner(&self, aggregate: &Aggregate) -> bool;
    /// Returns the rows of `plan` at the cut of the query.
    fn run_subquery(&self, plan: LogicalPlan) -> Result<Vec<RecordBatch>>;
}

/// The settings of [`fuse_plan`].
#[derive(Clone, Copy, Debug)]
pub struct FusionOptions {
    /// The number of partitions of a hash-split table.
    pub partition_count: usize,
    /// Whether the partial phase of an aggregate may run in the scan.
    pub is_combiner_enabled: bool,
    /// Whether to use the semi-join wherever it is valid, whatever the statistics say.
    pub is_semi_join_forced: bool,
    /// The estimated size up to which a task may hold the rows of keys that have several, or the
    /// distinct values of its grouping keys or of a dimension.
    pub max_task_bytes: f64,
    /// Whether the scans keep and use partial aggregates.
    pub partial_aggregates: PartialAggregates,
}

/// Replaces scans with their lookup joins and partial aggregates by [`FusedScanNode`] leaves.
/// `plan` must be optimized, and the result has the same columns.
pub fn fuse_plan(
    plan: LogicalPlan,
    context: &dyn PlanningContext,
    options: FusionOptions,
) -> Result<LogicalPlan> {
    let rewriter = Rewriter { context, options, subquery_results: RefCell::default() };
    let plan = rewriter.rewrite_plan(plan)?.data;
    rewriter.subquery_results.into_inner().into_values().try_for_each(|result| result.map(drop))?;
    Ok(plan)
}

/// The rows of each subquery with its join keys, or `None` if they were too many.
type SubqueryResults = HashMap<(LogicalPlan, Vec<Expr>), Result<Option<InlineRows>>>;

struct Rewriter<'a> {
    context: &'a dyn PlanningContext,
    options: FusionOptions,
    /// A subtree can be extracted several times, but runs once.
    subquery_results: RefCell<SubqueryResults>,
}

impl Rewriter<'_> {
    fn rewrite_plan(&self, plan: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
        if let LogicalPlan::Aggregate(aggregate) = &plan
            && self.options.is_combiner_enabled
            && let Some(fused) = self
                .fuse_distinct_count(aggregate)?
                .map_or_else(|| self.fuse_aggregate(aggregate), |fused| Ok(Some(fused)))?
                .map_or_else(|| self.fuse_aggregate_inputs(aggregate), |fused| Ok(Some(fused)))?
            && !interns_large_column(&fused)?
        {
            return Ok(Transformed::yes(fused));
        }
        if let Some(pipeline) = self.extract_fact_pipeline(&plan).filter(Pipeline::has_lookup)
            && let leaf = self.build_leaf(&plan, pipeline, false)?
            && !interns_large_column(&leaf)?
        {
            return Ok(Transformed::yes(leaf));
        }
        let plan = match plan {
            LogicalPlan::Join(join) => LogicalPlan::Join(self.remove_duplicates(join)?),
            other => other,
        };
        let rewritten = plan.map_children(|child| self.rewrite_plan(child))?;
        match rewritten.transformed {
            // A merged aggregate can be nullable where the original is not.
            true => rewritten.map_data(LogicalPlan::recompute_schema),
            false => Ok(rewritten),
        }
    }

    /// Returns the pipeline of `plan` if it scans a table that can be, and is worth being, fused.
    fn extract_fact_pipeline(&self, plan: &LogicalPlan) -> Option<Pipeline> {
        self.extract_pipeline(plan).filter(|pipeline| {
            pipeline.scan.table.distribution != Distribution::Replicated
                && (self.options.is_semi_join_forced
                    || pipeline.filtered_row_count >= MIN_ROW_COUNT
                    || pipeline.has_lookup() && pipeline.stored_row_count >= MIN_STORED_ROW_COUNT)
        })
    }

    /// Removes most duplicates from the side of a semi or anti join whose rows only need to exist.
    fn remove_duplicates(&self, mut join: Join) -> Result<Join> {
        let side = match join.join_type {
            JoinType::LeftSemi | JoinType::LeftAnti | JoinType::LeftMark => &mut join.right,
            JoinType::RightSemi | JoinType::RightAnti | JoinType::RightMark => &mut join.left,
            _ => return Ok(join),
        };
        let group_count = self.estimate_partial_groups(side, &self.estimate_columns(side));
        if self.options.is_combiner_enabled
            && group_count * 2.0 < self.context.estimate_row_count(side)
            && let Some(pipeline) = self.extract_fact_pipeline(side)
            && pipeline.can_group_by(&pipeline.columns)
            && let leaf = self.build_leaf(side, pipeline, true)?
            && !interns_large_column(&leaf)?
        {
            *side = Arc::new(leaf);
        }
        Ok(join)
    }

    /// Builds the leaf with the columns of `plan`. If `is_distinct`, it removes most duplicates.
    fn build_leaf(
        &self,
        plan: &LogicalPlan,
        pipeline: Pipeline,
        is_distinct: bool,
    ) -> Result<LogicalPlan> {
        let distinct_counts = self.estimate_columns(plan);
        let row_count = match is_distinct {
            true => self.estimate_partial_groups(plan, &distinct_counts),
            false => self.context.estimate_row_count(plan),
        };
        let outputs = pipeline.columns.clone();
        let reduction =
            if is_distinct { Reduction::Aggregates(Vec::new()) } else { Reduction::None };
        let leaf = FusedScanNode {
            specification: pipeline.finish_scan(outputs, reduction)?,
            schema: Arc::clone(plan.schema()),
            row_estimate: row_count as u64,
            distinct_estimates: distinct_counts.into_iter().map(|count| count as u64).collect(),
        };
        Ok(leaf.into_plan())
    }

    fn estimate_columns(&self, plan: &LogicalPlan) -> Vec<f64> {
        let columns = plan.schema().columns().into_iter();
        columns.map(|column| self.context.estimate_distinct_count(plan, &column.into())).collect()
    }

    /// Estimates the rows that remain of `input` if each partition groups by keys with `distinct_counts`.
    fn estimate_partial_groups(&self, input: &LogicalPlan, distinct_counts: &[f64]) -> f64 {
        let group_count =
            distinct_counts.iter().product::<f64>() * self.options.partition_count as f64;
        group_count.min(self.context.estimate_row_count(input)).max(1.0)
    }
}
