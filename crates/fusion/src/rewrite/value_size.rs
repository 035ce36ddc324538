//! The limit on the dimension values that a lookup interns. Unlike a plain join, it cannot spill them.

use datafusion::common::Result;
use datafusion::common::tree_node::TreeNode;
use datafusion::logical_expr::LogicalPlan;
use itertools::Itertools;
use rumordb_kernels::get_type_bounds;

use super::Rewriter;
use super::pipeline::Pipeline;
use crate::FusedScanNode;
use crate::specification::{Dimension, Lookup};

/// The bytes of an interned value beside its own, and the copies of it while its buffers grow.
const INTERNED_OVERHEAD_BYTES: f64 = 32.0;
const INTERNED_COPY_COUNT: f64 = 4.0;

/// Estimates the peak memory of interning `value_count` values of `value_bytes` each.
pub(super) fn estimate_interned_bytes(value_count: f64, value_bytes: f64) -> f64 {
    INTERNED_COPY_COUNT * value_count * (value_bytes + INTERNED_OVERHEAD_BYTES)
}

impl Rewriter<'_> {
    /// Returns the [`Lookup::large_columns`] of `dimension`. Its filters do not count, because their
    /// estimates can be far too low.
    pub(super) fn list_large_columns(&self, fact: &Pipeline, dimension: &Dimension) -> Vec<String> {
        let (table, partition_count) = (&dimension.table, self.options.partition_count as f64);
        let expressions = dimension.filters.iter().chain(&dimension.outputs);
        let columns = expressions.flat_map(|expression| expression.0.column_refs());
        let indices =
            columns.filter_map(|column| table.find_column_by_name(&column.name)).sorted().dedup();
        let is_interned = |&index: &usize| {
            get_type_bounds(&table.columns[index].column_type.to_arrow()).is_none()
        };
        let estimate_size = |index| {
            let (distinct_count, value_bytes) = self.context.estimate_stored_values(table, index);
            // An owner holds the values of its partition, and a task at most one for each row.
            let limit = distinct_count.max(fact.stored_row_count) / partition_count;
            (estimate_interned_bytes(distinct_count.min(limit), value_bytes), index)
        };
        let sizes = indices.filter(is_interned).map(estimate_size);
        let mut free_bytes = self.options.max_task_bytes;
        let large_columns =
            sizes.sorted_by(|one, other| one.0.total_cmp(&other.0)).skip_while(|(size, _)| {
                free_bytes -= size;
                free_bytes >= 0.0
            });
        large_columns.map(|(_, index)| table.columns[index].name.clone()).collect()
    }
}

/// Returns whether a lookup in `plan` returns interned values that derive from a large column.
pub(super) fn interns_large_column(plan: &LogicalPlan) -> Result<bool> {
    let has_large_output = |Lookup { dimension, large_columns, .. }: &Lookup| {
        let outputs = dimension.outputs.iter().zip(dimension.list_output_types()?);
        let interned = outputs.filter(|(_, data_type)| get_type_bounds(data_type).is_none());
        let mut columns = interned.flat_map(|(output, _)| output.0.column_refs());
        Result::<_>::Ok(columns.any(|column| large_columns.contains(&column.name)))
    };
    plan.exists(|node| {
        let lookups = FusedScanNode::from_plan(node)
            .into_iter()
            .flat_map(|leaf| leaf.specification.list_lookups());
        lookups.map(has_large_output).fold_ok(false, std::ops::BitOr::bitor)
    })
}
