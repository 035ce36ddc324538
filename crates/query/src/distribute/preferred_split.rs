//! The choice of a shuffle key that also serves the operators above an aggregate.
//!
//! `GROUP BY customer_id, month` can be shuffled by any part of its key. If a window, a join or
//! another aggregate above it needs the rows of each customer in one task, a shuffle by `customer_id`
//! alone saves that operator's shuffle. So each operator passes its *preferred columns* to its inputs.

use datafusion::logical_expr::{Aggregate, Expr, LogicalPlan};
use itertools::Itertools;
use rumordb_fusion::FusedScanNode;

use super::Distributor;
use super::fragment::Fragment;
use super::join::list_key_columns;
use super::lowering::find_key_column;
use super::window::list_common_partition_keys;
use crate::estimate::{estimate_group_count, is_evenly_hashed};

/// Returns the columns of the input `input_index` of `plan` by which `plan` prefers it to be split.
/// `preferred_columns` are those of the output of `plan` that its own consumer prefers.
pub(super) fn derive_preferred_columns(
    plan: &LogicalPlan,
    input_index: usize,
    preferred_columns: &[usize],
) -> Vec<usize> {
    let schema = plan.inputs()[input_index].schema();
    let find_columns = |keys: Vec<&Expr>| {
        keys.into_iter().filter_map(|key| find_key_column(key, schema)).unique().collect_vec()
    };
    let find_sources = |outputs: &[Expr]| {
        find_columns(preferred_columns.iter().filter_map(|&index| outputs.get(index)).collect())
    };
    match plan {
        LogicalPlan::Filter(_) | LogicalPlan::SubqueryAlias(_) => preferred_columns.to_vec(),
        LogicalPlan::Projection(projection) => find_sources(&projection.expr),
        LogicalPlan::Aggregate(aggregate) => find_columns(aggregate.group_expr.iter().collect()),
        LogicalPlan::Window(window) => {
            find_columns(list_common_partition_keys(&window.window_expr))
        }
        LogicalPlan::Join(join) => {
            list_key_columns(join, input_index).into_iter().flatten().unique().collect()
        }
        _ => Vec::new(),
    }
}

impl Distributor<'_> {
    /// Returns the index of the one key of `aggregate` among `preferred_columns` that has the most
    /// values, if hashing the rows of `input` by it alone loads all tasks evenly.
    pub(super) fn choose_shuffle_key(
        &self,
        aggregate: &Aggregate,
        input: &Fragment,
        preferred_columns: &[usize],
    ) -> Option<usize> {
        let keys = input.estimate.estimate_group_keys(aggregate);
        let is_in_all_sets = |index: usize| match &aggregate.group_expr[..] {
            [Expr::GroupingSet(_)] => false,
            keys => index < keys.len(),
        };
        let candidates = preferred_columns.iter().copied().filter(|&index| is_in_all_sets(index));
        let index = candidates.max_by_key(|&index| keys[index].distinct_count as u64)?;
        let task_count = self.environment.layout.partitions.len();
        let (mut other_keys, row_count) = (keys, input.estimate.row_count);
        let mut key = other_keys.remove(index);
        // In combined rows, a frequent value occurs once for each task and value of the other keys.
        if let Some(scan) =
            FusedScanNode::from_plan(&aggregate.input).filter(|scan| scan.is_combined())
        {
            let table = self.environment.tables.estimate_table(scan.get_table());
            let stored_count =
                table.row_count * table.columns[scan.find_table_column(index)?].get_top_fraction();
            let combined_count = estimate_group_count(&other_keys, row_count) * task_count as f64;
            key.null_fraction = stored_count.min(combined_count) / row_count;
        }
        is_evenly_hashed(&key, task_count, self.environment.thresholds.rows_per_thread)
            .then_some(index)
    }
}
