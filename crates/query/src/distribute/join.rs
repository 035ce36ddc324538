//! Joins: the movement of rows that brings every matching pair into one task.

use std::sync::Arc;

use datafusion::common::{DFSchema, NullEquality, Result};
use datafusion::logical_expr::utils::conjunction;
use datafusion::logical_expr::{Expr, ExprSchemable, Join, JoinType};
use datafusion::physical_plan::filter::FilterExec;
use itertools::Itertools;
use rumordb_execution::Routing;

use super::Distributor;
use super::fragment::{Fragment, HashSplit};
use super::join_strategy::{Movement, Shuffle};
use super::lowering::find_key_column;
use super::self_join::SharedScan;
use super::semi_join::Reduction;
use crate::estimate::Estimate;

/// One value for each input of a join, at the indices [`LEFT`] and [`RIGHT`].
pub(super) type Sides<T> = [T; 2];
pub(super) const LEFT: usize = 0;
pub(super) const RIGHT: usize = 1;

impl Distributor<'_> {
    pub(super) fn distribute_join(
        &mut self,
        join: &Join,
        mut inputs: Sides<Fragment>,
    ) -> Result<Fragment> {
        let (movement, reduction) = self.choose_reduced_movement(join, &inputs)?;
        let reduction = reduction.as_ref();
        let (strategy, joined) = match movement {
            Movement::Local(location) => (
                "local".to_owned(),
                self.join_within_tasks(join, inputs, location, false, reduction)?,
            ),
            Movement::Broadcast { side, reason } => {
                inputs[1 - side].evaluate_once();
                let location = inputs[1 - side].location.clone();
                let inputs = map_side(inputs, side, |input| self.broadcast_rows(input))?;
                let strategy = format!("broadcast of the {} input{reason}", name_side(side));
                (strategy, self.join_within_tasks(join, inputs, location, false, reduction)?)
            }
            Movement::Gather => {
                let [left, right] = inputs;
                let inputs =
                    [self.gather_on_coordinator(left)?, self.gather_on_coordinator(right)?];
                let location = inputs[LEFT].location.clone();
                (
                    "gather".to_owned(),
                    self.join_within_tasks(join, inputs, location, false, reduction)?,
                )
            }
            Movement::Shuffle(shuffle) => {
                let strategy = match shuffle.stationary_side {
                    Some(side) => format!("hash shuffle of the {} input", name_side(1 - side)),
                    None => "hash shuffle".to_owned(),
                };
                (strategy, self.shuffle_and_join(join, inputs, shuffle, reduction)?)
            }
        };
        Ok(joined.add_note(format!("{}: {strategy}", describe_join(join))))
    }

    fn shuffle_and_join(
        &mut self,
        join: &Join,
        mut inputs: Sides<Fragment>,
        shuffle: Shuffle,
        reduction: Option<&Reduction>,
    ) -> Result<Fragment> {
        let row_count = inputs[LEFT].estimate.row_count + inputs[RIGHT].estimate.row_count;
        let thread_count = self.choose_thread_count(row_count, &shuffle.location);
        if reduction.is_none()
            && let Some(scan) = SharedScan::find_scan(join, &inputs, &shuffle)
        {
            let inputs = self.shuffle_shared_scan(join, inputs, &shuffle, scan, thread_count)?;
            return self.join_within_tasks(join, inputs, shuffle.location, true, None);
        }
        let skew =
            shuffle.skew.map(|skew| self.confirm_heavy_hitters(join, skew)).transpose()?.flatten();
        for side in [LEFT, RIGHT].into_iter().filter(|&side| shuffle.stationary_side != Some(side))
        {
            let (keys, schema) = (get_keys(join, side).collect_vec(), get_schema(join, side));
            let keys = shuffle.key_positions.iter().map(|&position| keys[position]).collect_vec();
            let columns = keys.iter().map(|key| find_key_column(key, schema)).collect_vec();
            let heavy_hitters = skew.as_ref().map(|skew| skew.get_heavy_hitters(side));
            let split = HashSplit::from_columns(&columns, true).filter(|_| skew.is_none());
            let routing =
                Routing::Hash { keys: self.lower_expressions(keys, schema)?, heavy_hitters };
            inputs = map_side(inputs, side, |input| {
                let input = self.drop_null_keys(join, side, input)?;
                let positions =
                    input.split.as_ref().and_then(|split| split.find_positions(&columns));
                let stays_local = input.location == shuffle.location
                    && positions
                        .is_some_and(|positions| positions.into_iter().eq(0..columns.len()));
                let rows =
                    self.exchange_rows(input, routing, shuffle.location.clone(), thread_count)?;
                if stays_local {
                    self.stage_work[self.stages.len() - 1].transfer_cost = 0.0;
                }
                Ok(Fragment { split, ..rows })
            })?;
        }
        let are_threads_aligned = shuffle.stationary_side.is_none();
        let joined =
            self.join_within_tasks(join, inputs, shuffle.location, are_threads_aligned, reduction)?;
        match skew {
            Some(skew) => self.drop_false_unmatched_rows(join, &skew, joined),
            None => Ok(joined),
        }
    }

    /// Drops the rows of `side` that have a NULL key, if they cannot affect the result.
    fn drop_null_keys(&self, join: &Join, side: usize, mut input: Fragment) -> Result<Fragment> {
        let schema = get_schema(join, side);
        let nullable_keys = get_keys(join, side).filter(|key| key.nullable(schema).unwrap_or(true));
        match conjunction(nullable_keys.map(|key| key.clone().is_not_null())) {
            Some(predicate) if ignores_null_keys(join, side) => {
                let predicate = self.lower_expression(&predicate, schema)?;
                input.estimate = estimate_without_null_keys(join, side, &input.estimate);
                input.map_plan(|plan| Ok(Arc::new(FilterExec::try_new(predicate, plan)?)))
            }
            _ => Ok(input),
        }
    }
}

/// Returns the rows of `estimate`, the input `side`, that have no NULL in their key.
pub(super) fn estimate_without_null_keys(
    join: &Join,
    side: usize,
    estimate: &Estimate,
) -> Estimate {
    let keys = estimate.estimate_expressions(get_keys(join, side), get_schema(join, side));
    estimate.sample_rows(keys.iter().map(|key| 1.0 - key.null_fraction).product())
}

/// Returns whether `join` emits a row of `side` at most once or without a match. Such a row must
/// be in exactly one task, together with all rows that it can match.
pub(super) fn is_preserved(join: &Join, side: usize) -> bool {
    use JoinType::*;
    match join.join_type {
        Inner => false,
        Full => true,
        Left | LeftSemi | LeftAnti | LeftMark => side == LEFT,
        Right | RightSemi | RightAnti | RightMark => side == RIGHT,
    }
}

/// Returns whether the result is the same without the rows of `side` that match no key.
pub(crate) fn ignores_unmatched_rows(join: &Join, side: usize) -> bool {
    let is_semi_join = matches!(join.join_type, JoinType::LeftSemi | JoinType::RightSemi);
    !join.null_aware && (is_semi_join || !is_preserved(join, side))
}

/// Returns whether the result is the same without the rows of `side` that have a NULL key.
pub(super) fn ignores_null_keys(join: &Join, side: usize) -> bool {
    join.null_equality == NullEquality::NullEqualsNothing && ignores_unmatched_rows(join, side)
}

pub(super) fn get_schema(join: &Join, side: usize) -> &DFSchema {
    [&join.left, &join.right][side].schema()
}

/// Returns the expressions of `side` in the equality conditions.
pub(super) fn get_keys(join: &Join, side: usize) -> impl Iterator<Item = &Expr> {
    join.on.iter().map(move |(left, right)| [left, right][side])
}

/// Returns, for each equality condition, the column of `side` that it compares.
pub(super) fn list_key_columns(join: &Join, side: usize) -> Vec<Option<usize>> {
    get_keys(join, side).map(|key| find_key_column(key, get_schema(join, side))).collect()
}

fn map_side<T>(
    [left, right]: Sides<T>,
    side: usize,
    map: impl FnOnce(T) -> Result<T>,
) -> Result<Sides<T>> {
    Ok(if side == LEFT { [map(left)?, right] } else { [left, map(right)?] })
}

pub(super) fn name_side(side: usize) -> &'static str {
    ["left", "right"][side]
}

fn describe_join(join: &Join) -> String {
    let keys = join.on.iter().map(|(left, right)| format!("{left} = {right}")).join(" AND ");
    match keys.is_empty() {
        true => format!("{} join without a key", join.join_type),
        false => format!("{} join on {keys}", join.join_type),
    }
}
