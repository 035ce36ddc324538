//! Heavy hitters in a hash shuffle.
//!
//! The rows of a frequent key stay on their nodes, and the other input's rows with that key go to
//! every task. NULL is a key like any other. The set of keys is fixed in the plan, so every attempt
//! of a task routes alike.
//!
//! Replicating the preserved input of an outer join would emit its row once in each task that has
//! no match. So planning first looks for the keys in the skewed input, at the query's cut. A key
//! that exists has a match somewhere, and all its unmatched rows are dropped; any other key is
//! hashed.

use std::collections::HashMap;
use std::sync::Arc;

use arrow::array::AsArray;
use arrow::datatypes::{DataType, Int64Type};
use datafusion::common::Result;
use datafusion::logical_expr::{
    Expr, ExprSchemable, Join, JoinType, LogicalPlanBuilder, cast, col, lit,
};
use datafusion::physical_plan::filter::FilterExec;
use itertools::Itertools;
use rumordb_execution::{HeavyHitterRouting, HeavyHitters};
use rumordb_types::hash::{NULL_HASH, combine_hashes, hash_integer, invert_integer_hash};

use super::fragment::Fragment;
use super::join::{
    LEFT, RIGHT, Sides, get_keys, get_schema, ignores_null_keys, is_preserved, list_key_columns,
};
use super::join_strategy::{JoinInput, Shuffle};
use super::{Distributor, PlanningEnvironment, is_repeatable};
use crate::estimate::{ColumnEstimate, estimate_group_count};
use crate::rewrite::prune_columns;

/// A key is a heavy hitter if its rows exceed this fraction of the mean load of a task.
const MIN_LOAD_FRACTION: f64 = 0.005;
/// Rows are skewed if their most frequent key has this many times the rows of the lightest heavy hitter.
const MIN_SKEW_RATIO: f64 = 20.0;
const MAX_HEAVY_HITTER_COUNT: usize = 320;
/// With fewer keys per task, hashing loads the busiest of 30 tasks 10% above the mean.
const MIN_KEYS_PER_TASK: f64 = 500.0;
/// Keys that are too few to hash evenly count as heavy hitters if each has this many rows.
const MIN_ROWS_PER_HEAVY_KEY: f64 = 200.0;

/// The heavy hitters of one shuffle.
#[derive(Clone, Debug)]
pub(super) struct Skew {
    /// The input in which they are frequent.
    pub side: usize,
    hashes: Vec<u64>,
    routing: HeavyHitterRouting,
}

impl Skew {
    /// Returns the routing of the heavy hitters for the input `side`.
    pub fn get_heavy_hitters(&self, side: usize) -> HeavyHitters {
        let routing = if side == self.side { self.routing } else { HeavyHitterRouting::Replicate };
        HeavyHitters { hashes: self.hashes.clone(), routing }
    }
}

impl PlanningEnvironment<'_> {
    /// Returns whether hashing `row_count` rows by `keys` would load `task_count` tasks unevenly.
    pub fn is_skewed(&self, keys: &[ColumnEstimate], row_count: f64, task_count: usize) -> bool {
        let top_fraction =
            keys.iter().map(ColumnEstimate::get_top_fraction).reduce(f64::min).unwrap_or(0.0);
        self.settings.skew_handling
            && task_count > 1
            && (has_few_keys(keys, row_count, task_count)
                || top_fraction * row_count
                    >= MIN_SKEW_RATIO * self.compute_min_heavy_row_count(row_count, task_count))
    }

    fn compute_min_heavy_row_count(&self, row_count: f64, task_count: usize) -> f64 {
        let task_row_count = row_count / task_count as f64;
        MIN_LOAD_FRACTION * task_row_count.max(self.thresholds.rows_per_thread)
    }
}

impl Distributor<'_> {
    /// Returns the heavy hitters of the input that has the most rows in them.
    pub(super) fn plan_skew_handling(
        &self,
        join: &Join,
        inputs: &Sides<JoinInput>,
        shuffle: &Shuffle,
    ) -> Option<Skew> {
        let task_count = self.count_tasks(&shuffle.location);
        if !self.environment.settings.skew_handling || join.null_aware || task_count == 1 {
            return None;
        }
        let row_count = inputs[LEFT].estimate.row_count + inputs[RIGHT].estimate.row_count;
        let min_row_count = self.environment.compute_min_heavy_row_count(row_count, task_count);
        let key_row_counts = [LEFT, RIGHT].map(|side| {
            let keys = list_frequent_join_keys(join, side, inputs, shuffle).into_iter();
            keys.map(|(hash, fraction)| (hash, fraction * inputs[side].estimate.row_count))
                .collect_vec()
        });
        let has_pairs = matches!(
            join.join_type,
            JoinType::Inner | JoinType::Left | JoinType::Right | JoinType::Full
        );
        let list_heavy_keys = |side: usize| {
            let other_row_counts: HashMap<_, _> =
                key_row_counts[1 - side].iter().copied().collect();
            // A key that is frequent in both inputs loads its task with the product of its rows.
            let compute_load = |&(hash, row_count): &(u64, f64)| {
                let other_row_count =
                    other_row_counts.get(&hash).map_or(1.0, |count| count.max(1.0));
                let load = if has_pairs { row_count * other_row_count } else { row_count };
                (load >= min_row_count && other_row_count <= row_count.max(1.0))
                    .then_some((hash, load))
            };
            (side, key_row_counts[side].iter().filter_map(compute_load).collect_vec())
        };
        let (side, keys) = ([LEFT, RIGHT].into_iter())
            .filter(|&side| shuffle.stationary_side != Some(side))
            .filter(|&side| !is_preserved(join, 1 - side) || can_confirm_keys(join, side))
            .map(list_heavy_keys)
            .max_by_key(|(_, keys)| keys.iter().map(|key| key.1).sum::<f64>() as u64)
            // Heavy hitters leave the output without a split, so a light skew is better ignored.
            .filter(|(_, keys)| keys.iter().any(|key| key.1 >= MIN_SKEW_RATIO * min_row_count))?;
        let is_on_every_node = self.count_tasks(&inputs[side].location) == task_count;
        let key_columns = list_key_columns(join, side);
        let is_concentrated = inputs[side]
            .split
            .as_ref()
            .is_some_and(|split| split.map_columns(&key_columns).is_some());
        let routing = match is_on_every_node && !is_concentrated {
            true => HeavyHitterRouting::KeepLocal,
            false => HeavyHitterRouting::Spread,
        };
        Some(Skew { side, hashes: keys.into_iter().map(|key| key.0).collect(), routing })
    }

    /// Returns the input whose keys are so few that each one is a heavy hitter.
    pub(super) fn find_side_with_only_heavy_hitters(
        &self,
        join: &Join,
        inputs: &Sides<JoinInput>,
        shuffle: &Shuffle,
    ) -> Option<usize> {
        let task_count = self.count_tasks(&shuffle.location);
        [LEFT, RIGHT].into_iter().find(|&side| {
            let (input, other) = (&inputs[side], &inputs[1 - side]);
            self.environment.settings.skew_handling
                && !is_preserved(join, 1 - side)
                && other.get_transfer_cost() * task_count as f64 <= 0.1 * input.get_transfer_cost()
                && has_few_keys(&select_keys(input, shuffle), input.estimate.row_count, task_count)
        })
    }

    /// Keeps those heavy hitters of `skew` that are valid for `join`.
    pub(super) fn confirm_heavy_hitters(
        &self,
        join: &Join,
        mut skew: Skew,
    ) -> Result<Option<Skew>> {
        if is_preserved(join, 1 - skew.side) {
            let keys = get_keys(join, skew.side)
                .map(|key| cast(key.clone(), DataType::Int64).alias("key"));
            let query = LogicalPlanBuilder::from([&join.left, &join.right][skew.side].clone())
                .project(keys)?
                .filter(col("key").in_list(list_integer_keys(&skew), false))?
                .aggregate([col("key")], Vec::<Expr>::new())?;
            let batches = self
                .environment
                .coordinator
                .run_plan(prune_columns(query.build()?, self.environment)?)?;
            let keys = batches.iter().flat_map(|batch| batch.column(0).as_primitive::<Int64Type>());
            skew.hashes =
                keys.flatten().map(hash_integer).filter(|&hash| hash != NULL_HASH).collect();
        }
        Ok(Some(skew).filter(|skew| !skew.hashes.is_empty()))
    }

    /// Drops the replicated rows that `joined` emits in the tasks where they have no match.
    pub(super) fn drop_false_unmatched_rows(
        &self,
        join: &Join,
        skew: &Skew,
        joined: Fragment,
    ) -> Result<Fragment> {
        let Some((left_key, right_key)) =
            join.on.first().filter(|_| is_preserved(join, 1 - skew.side))
        else {
            return Ok(joined);
        };
        let keys = [left_key, right_key];
        let is_heavy = cast(keys[1 - skew.side].clone(), DataType::Int64)
            .in_list(list_integer_keys(skew), false);
        let predicate = keys[skew.side].clone().is_not_null().or(is_heavy.is_not_true());
        let predicate = self.lower_expression(&predicate, &join.schema)?;
        joined.map_plan(|plan| Ok(Arc::new(FilterExec::try_new(predicate, plan)?)))
    }
}

/// Returns whether a row of the preserved input has a match exactly if its key occurs in `side`,
/// and whether the key can be recovered from its hash.
fn can_confirm_keys(join: &Join, side: usize) -> bool {
    let is_integer_column = |side| {
        list_key_columns(join, side).iter().all(Option::is_some)
            && get_keys(join, side).all(|key| {
                key.get_type(get_schema(join, side))
                    .is_ok_and(|data_type| data_type.is_signed_integer())
            })
    };
    matches!(join.join_type, JoinType::Left | JoinType::Right | JoinType::Full)
        && join.on.len() == 1
        && join.filter.is_none()
        && is_integer_column(LEFT)
        && is_integer_column(RIGHT)
        && is_repeatable([&join.left, &join.right][side])
}

fn list_integer_keys(skew: &Skew) -> Vec<Expr> {
    skew.hashes.iter().map(|&hash| lit(invert_integer_hash(hash))).collect()
}

/// Estimates the fraction of the rows of `side` that have its most frequent key in `shuffle`.
pub(super) fn estimate_top_fraction(
    join: &Join,
    side: usize,
    inputs: &Sides<JoinInput>,
    shuffle: &Shuffle,
) -> f64 {
    let key_count =
        estimate_group_count(&select_keys(&inputs[side], shuffle), inputs[side].estimate.row_count);
    let keys = list_frequent_join_keys(join, side, inputs, shuffle);
    keys.first().map_or(0.0, |key| key.1).max(1.0 / key_count)
}

fn list_frequent_join_keys(
    join: &Join,
    side: usize,
    inputs: &Sides<JoinInput>,
    shuffle: &Shuffle,
) -> Vec<(u64, f64)> {
    list_frequent_keys(&select_keys(&inputs[side], shuffle), !ignores_null_keys(join, side))
}

/// Returns the hashes of the combinations of frequent values of `columns`, most probable first,
/// each with an upper bound of its fraction of the rows: the columns may be correlated.
fn list_frequent_keys(columns: &[ColumnEstimate], includes_null: bool) -> Vec<(u64, f64)> {
    let list_values = |column: &ColumnEstimate| {
        let null =
            Some((NULL_HASH, column.null_fraction)).filter(|null| includes_null && null.1 > 0.0);
        let values = column.heavy_hitters.iter().copied().chain(null);
        keep_most_probable(values.map(|(hash, fraction)| FrequentKey {
            hash,
            probability: fraction,
            max_fraction: fraction,
        }))
    };
    let combine = |prefixes: Vec<FrequentKey>, values: Vec<FrequentKey>| {
        // The pair of the i-th prefix and the j-th value is at best in position i * j.
        let pairs = prefixes.iter().zip(1..).flat_map(|(prefix, position)| {
            values.iter().take(MAX_HEAVY_HITTER_COUNT / position).map(move |value| FrequentKey {
                hash: combine_hashes(prefix.hash, value.hash),
                probability: prefix.probability * value.probability,
                max_fraction: prefix.max_fraction.min(value.max_fraction),
            })
        });
        keep_most_probable(pairs)
    };
    let keys = columns.iter().map(list_values).reduce(combine).unwrap_or_default();
    keys.into_iter().map(|key| (key.hash, key.max_fraction)).collect()
}

struct FrequentKey {
    hash: u64,
    /// Its fraction of the rows if its columns are independent.
    probability: f64,
    max_fraction: f64,
}

fn keep_most_probable(keys: impl Iterator<Item = FrequentKey>) -> Vec<FrequentKey> {
    let keys = keys.sorted_by(|left, right| right.probability.total_cmp(&left.probability));
    keys.take(MAX_HEAVY_HITTER_COUNT).collect()
}

fn has_few_keys(keys: &[ColumnEstimate], row_count: f64, task_count: usize) -> bool {
    let key_count = estimate_group_count(keys, row_count);
    key_count < MIN_KEYS_PER_TASK * task_count as f64
        && row_count >= MIN_ROWS_PER_HEAVY_KEY * key_count
}

fn select_keys(input: &JoinInput, shuffle: &Shuffle) -> Vec<ColumnEstimate> {
    shuffle.key_positions.iter().map(|&position| input.keys[position].clone()).collect()
}
