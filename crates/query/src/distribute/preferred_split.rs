//! The choice of a shuffle key that also serves the operators above an aggregate.
//!
//! `GROUP BY customer_id, month` can be shuffled by any part of its key. If a window, a join or
//! another aggregate above it needs the rows of each customer in one task, a shuffle by `customer_id`
//! alone saves that operator's shuffle. So each operator passes its *preferred columns* to its inputs.
//!
//! If the preferred key has heavy hitters, as `item_id` has in `GROUP BY item_id, customer_id`, their
//! rows are hashed by another key. An aggregate by `item_id` then still merges all other items locally.

use std::sync::Arc;

use arrow::datatypes::{DataType, Schema};
use datafusion::common::Result;
use datafusion::logical_expr::{Aggregate, Expr, LogicalPlan, Operator};
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_expr::expressions::{binary, case, cast, is_null, lit};
use itertools::Itertools;
use rumordb_fusion::FusedScanNode;
use rumordb_types::hash::invert_integer_hash;

use super::Distributor;
use super::fragment::Fragment;
use super::join::list_key_columns;
use super::lowering::find_key_column;
use super::window::list_common_partition_keys;
use crate::estimate::{ColumnEstimate, estimate_fused_input, estimate_group_count};

/// The most rows of one value of a preferred key, as a fraction of the mean load of a task.
const MAX_PREFERRED_LOAD: f64 = 0.3;
/// The same for a key whose only gain is a cheaper hash.
const MAX_OTHER_LOAD: f64 = 0.1;
const MAX_HEAVY_VALUE_COUNT: usize = 8;

/// The one key of an aggregate by which its rows are hashed.
pub(super) struct ShuffleKey {
    pub index: usize,
    /// The index of the key that replaces it where it is NULL or has one of the listed values.
    substitution: Option<(usize, Vec<i64>)>,
}

impl ShuffleKey {
    /// Returns the index of the key, if all rows with one value of it reach one task.
    pub fn get_split_column(&self) -> Option<usize> {
        self.substitution.is_none().then_some(self.index)
    }

    /// Returns the hashed value, given all `keys` of the aggregate over `schema`.
    pub fn build_expression(
        &self,
        keys: &[Arc<dyn PhysicalExpr>],
        schema: &Schema,
    ) -> Result<Arc<dyn PhysicalExpr>> {
        let Some((other_index, values)) = &self.substitution else {
            return Ok(keys[self.index].clone());
        };
        let widen_key = |index: usize| cast(keys[index].clone(), schema, DataType::Int64);
        let key = widen_key(self.index)?;
        let is_heavy = values.iter().try_fold(is_null(key.clone())?, |is_heavy, &value| {
            binary(
                is_heavy,
                Operator::Or,
                binary(key.clone(), Operator::Eq, lit(value), schema)?,
                schema,
            )
        })?;
        case(None, vec![(is_heavy, widen_key(*other_index)?)], Some(key))
    }
}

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
    /// Returns a key of `aggregate` by which alone the rows of `input` load all tasks evenly, if
    /// possible one of `preferred_columns`.
    pub(super) fn choose_shuffle_key(
        &self,
        aggregate: &Aggregate,
        input: &Fragment,
        preferred_columns: &[usize],
    ) -> Option<ShuffleKey> {
        // Grouping sets are one expression too.
        (aggregate.group_expr.len() > 1).then_some(())?;
        let keys = self.estimate_shuffled_keys(aggregate, input);
        let task_count = self.environment.layout.partitions.len() as f64;
        let min_value_count = task_count * self.environment.thresholds.rows_per_thread / 100.0;
        let known_keys =
            keys.iter().enumerate().filter_map(|(index, key)| Some((index, key.as_ref()?)));
        let known_keys =
            known_keys.sorted_by_key(|(_, key)| std::cmp::Reverse(key.distinct_count as u64));
        let candidates =
            known_keys.clone().filter(|(_, key)| key.distinct_count >= min_value_count);
        let has_max_load = |key: &ColumnEstimate, load| key.get_top_fraction() * task_count <= load;
        let is_integer = |index: usize| {
            let data_type = aggregate.schema.field(index).data_type();
            data_type.is_signed_integer()
                || matches!(data_type, DataType::Date32 | DataType::Timestamp(..))
        };
        let find_preferred_key = || {
            let (index, key) = candidates.clone().find(|key| preferred_columns.contains(&key.0))?;
            if has_max_load(key, MAX_PREFERRED_LOAD) {
                return Some(ShuffleKey { index, substitution: None });
            }
            let (other_index, _) = known_keys.clone().find(|&(other_index, other)| {
                other_index != index
                    && is_integer(other_index)
                    && has_max_load(key, MAX_PREFERRED_LOAD * other.distinct_count)
            })?;
            let heavy_hitters =
                key.heavy_hitters.iter().filter(|entry| entry.1 * task_count > MAX_PREFERRED_LOAD);
            let values = heavy_hitters.map(|entry| invert_integer_hash(entry.0)).collect_vec();
            (is_integer(index) && values.len() <= MAX_HEAVY_VALUE_COUNT)
                .then_some(ShuffleKey { index, substitution: Some((other_index, values)) })
        };
        find_preferred_key().or_else(|| {
            let is_even = |key: &ColumnEstimate| {
                key.source_table.is_some() && has_max_load(key, MAX_OTHER_LOAD)
            };
            let (index, _) = candidates.clone().find(|(_, key)| is_even(key))?;
            // A join can make a value of a dimension far more frequent than it is in its table.
            FusedScanNode::from_plan(&aggregate.input)
                .map(|_| ShuffleKey { index, substitution: None })
        })
    }

    /// Estimates each key of `aggregate` in the rows of `input`, if its frequent values are known.
    fn estimate_shuffled_keys(
        &self,
        aggregate: &Aggregate,
        input: &Fragment,
    ) -> Vec<Option<ColumnEstimate>> {
        let keys = input.estimate.estimate_group_keys(aggregate);
        let scan = FusedScanNode::from_plan(&aggregate.input).filter(|scan| scan.is_combined());
        let Some(scan) = scan else { return keys.into_iter().map(Some).collect() };
        let table = estimate_fused_input(scan, self.environment.tables);
        let (row_count, task_count) =
            (input.estimate.row_count, self.environment.layout.partitions.len());
        // In combined rows, a frequent value occurs once for each task and value of the other keys.
        let estimate_key = |index: usize| {
            let stored = &table.columns[scan.find_table_column(index)?];
            let mut other_keys = keys.clone();
            let key = other_keys.remove(index);
            let max_count = estimate_group_count(&other_keys, row_count) * task_count as f64;
            let rescale = |fraction: f64| (table.row_count * fraction).min(max_count) / row_count;
            Some(ColumnEstimate {
                null_fraction: rescale(stored.null_fraction),
                heavy_hitters: stored
                    .heavy_hitters
                    .iter()
                    .map(|&(hash, fraction)| (hash, rescale(fraction)))
                    .collect(),
                ..key
            })
        };
        (0..keys.len()).map(estimate_key).collect()
    }
}
