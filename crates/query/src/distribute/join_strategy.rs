//! The choice of the rows that move for a join.
//!
//! Every valid movement gets a cost in bytes: what its busiest task receives and processes, plus
//! the mean that each node sends. The cheapest one wins, unless `rumordb.join_strategy` names one.

use datafusion::logical_expr::Join;
use itertools::Itertools;

use super::Distributor;
use super::fragment::{Fragment, HashSplit, Location};
use super::join::{LEFT, RIGHT, Sides, get_keys, get_schema, is_preserved, list_key_columns};
use super::skew::{Skew, estimate_top_fraction};
use crate::JoinStrategy;
use crate::estimate::{ColumnEstimate, Estimate};

/// The cost of handling a row, apart from its bytes.
const ROW_OVERHEAD_BYTES: f64 = 8.0;
/// The cost of joining a byte, as a fraction of the cost of receiving it.
const PROCESSING_COST: f64 = 0.5;
/// The factor on the cost of a broadcast whose hash table may not fit in memory.
const OVERSIZED_BROADCAST_PENALTY: f64 = 100.0;

/// How the inputs of a join meet.
#[derive(Clone, Debug)]
pub(super) enum Movement {
    /// Nothing moves: matching rows are already in the same task at this location.
    Local(Location),
    /// Every task of the other input receives all of `side`. `reason` extends the description.
    Broadcast { side: usize, reason: &'static str },
    /// Rows move by the hash of their key.
    Shuffle(Shuffle),
    /// Both inputs move to the coordinator.
    Gather,
}

#[derive(Clone, Debug)]
pub(super) struct Shuffle {
    pub location: Location,
    /// The indices in [`Join::on`] of the keys that are hashed, in order.
    pub key_positions: Vec<usize>,
    /// The input that is already split by those keys.
    pub stationary_side: Option<usize>,
    pub skew: Option<Skew>,
}

/// What the cost of a movement depends on, of one input.
#[derive(Clone)]
pub(super) struct JoinInput {
    pub location: Location,
    pub split: Option<HashSplit>,
    pub estimate: Estimate,
    /// The estimate of each of its expressions in [`Join::on`].
    pub keys: Vec<ColumnEstimate>,
    /// Whether a shuffle of it would stay within each region.
    is_split_expected: bool,
}

impl Movement {
    /// Returns whether the rows of the input `side` cross the network.
    pub fn is_side_moved(&self, side: usize) -> bool {
        match self {
            Self::Local(_) => false,
            Self::Broadcast { side: broadcast_side, .. } => *broadcast_side == side,
            Self::Shuffle(shuffle) => shuffle.stationary_side != Some(side),
            Self::Gather => true,
        }
    }
}

impl JoinInput {
    pub fn describe_sides(
        join: &Join,
        fragments: &Sides<Fragment>,
        distributor: &Distributor,
    ) -> Sides<Self> {
        [LEFT, RIGHT].map(|side| {
            let Fragment { location, split, estimate, .. } = &fragments[side];
            let keys = estimate.estimate_expressions(get_keys(join, side), get_schema(join, side));
            Self {
                location: location.clone(),
                split: split.clone(),
                estimate: estimate.clone(),
                keys,
                is_split_expected: distributor.is_split_expected(&fragments[side]),
            }
        })
    }

    /// Returns the cost of sending or receiving all rows.
    pub fn get_transfer_cost(&self) -> f64 {
        compute_transfer_cost(&self.estimate)
    }
}

/// Returns the cost of sending or receiving the rows of `estimate`.
pub(super) fn compute_transfer_cost(estimate: &Estimate) -> f64 {
    estimate.get_byte_count() + ROW_OVERHEAD_BYTES * estimate.row_count
}

impl Distributor<'_> {
    /// Returns the best movement of `inputs`, and its cost.
    pub(super) fn choose_movement(
        &self,
        join: &Join,
        inputs: &Sides<JoinInput>,
    ) -> (f64, Movement) {
        let strategy = self.environment.settings.join_strategy;
        let broadcasts = [LEFT, RIGHT].into_iter().filter(|&side| !is_preserved(join, side));
        let broadcasts = broadcasts.map(|side| self.plan_broadcast(inputs, side, "")).collect_vec();
        if let Some(location) = self.find_local_location(join, inputs)
            && (strategy != JoinStrategy::Broadcast || broadcasts.is_empty())
        {
            return (0.0, Movement::Local(location));
        }
        let shuffles = self.list_shuffles(join, inputs);
        let gather = (self.compute_gather_cost(inputs), Movement::Gather);
        let candidates = match strategy {
            JoinStrategy::Broadcast if !broadcasts.is_empty() => broadcasts,
            JoinStrategy::Shuffle | JoinStrategy::SemiJoin if !shuffles.is_empty() => shuffles,
            _ => [broadcasts, shuffles, vec![gather.clone()]].concat(),
        };
        candidates.into_iter().min_by(|left, right| left.0.total_cmp(&right.0)).unwrap_or(gather)
    }

    fn find_local_location(&self, join: &Join, inputs: &Sides<JoinInput>) -> Option<Location> {
        for side in [LEFT, RIGHT] {
            if inputs[side].location == Location::Replicated && !is_preserved(join, side) {
                return Some(inputs[1 - side].location.clone());
            }
        }
        let location = inputs[LEFT].location.merge(&inputs[RIGHT].location)?;
        let are_split_alike = || {
            let [left, right] = [LEFT, RIGHT].map(|side| map_split_to_keys(join, side, inputs));
            let (left, right) = (left?.key_columns, right?.key_columns);
            let share_key =
                |(left, right): (&Vec<_>, &Vec<_>)| left.iter().any(|key| right.contains(key));
            Some(left.len() == right.len() && left.iter().zip(&right).all(share_key))
        };
        (self.is_one_task(&location) || are_split_alike() == Some(true)).then_some(location)
    }

    pub(super) fn plan_broadcast(
        &self,
        inputs: &Sides<JoinInput>,
        side: usize,
        reason: &'static str,
    ) -> (f64, Movement) {
        let task_count = self.count_tasks(&inputs[1 - side].location) as f64;
        let cost = self.compute_broadcast_cost(inputs[side].get_transfer_cost(), task_count)
            + PROCESSING_COST * inputs[1 - side].get_transfer_cost() / task_count;
        (cost, Movement::Broadcast { side, reason })
    }

    /// Returns the cost of sending rows with `transfer_cost` to `task_count` tasks that hash them.
    pub(super) fn compute_broadcast_cost(&self, transfer_cost: f64, task_count: f64) -> f64 {
        let is_oversized = transfer_cost > self.environment.thresholds.max_broadcast_bytes;
        let penalty = if is_oversized { OVERSIZED_BROADCAST_PENALTY } else { 1.0 };
        let link_penalty = self.environment.compute_link_penalty(task_count);
        penalty * transfer_cost * (1.0 + link_penalty + task_count / self.count_nodes())
    }

    fn compute_gather_cost(&self, inputs: &Sides<JoinInput>) -> f64 {
        let compute_cost = |input: &JoinInput| match input.location {
            Location::Coordinator | Location::Replicated => PROCESSING_COST,
            _ => PROCESSING_COST + 1.0 + 1.0 / self.count_nodes(),
        };
        inputs.iter().map(|input| input.get_transfer_cost() * compute_cost(input)).sum()
    }

    fn list_shuffles(&self, join: &Join, inputs: &Sides<JoinInput>) -> Vec<(f64, Movement)> {
        let key_positions = (count_unhashable_keys(join)..join.on.len()).collect_vec();
        if key_positions.is_empty() {
            return Vec::new();
        }
        let location = match self.environment.settings.join_strategy {
            JoinStrategy::Auto => {
                self.choose_location(inputs.iter().map(JoinInput::get_transfer_cost).sum())
            }
            _ => Location::Partitions(None),
        };
        let mut shuffles =
            vec![Shuffle { location, key_positions, stationary_side: None, skew: None }];
        for side in [LEFT, RIGHT] {
            let location = match &inputs[side].location {
                Location::Partitions(_) => Location::Partitions(None),
                Location::Tasks(task_count) => Location::Tasks(*task_count),
                Location::Replicated | Location::Coordinator => continue,
            };
            if let Some(split) = map_split_to_keys(join, side, inputs) {
                let key_positions =
                    split.key_columns.iter().map(|positions| positions[0]).collect();
                shuffles.push(Shuffle {
                    location,
                    key_positions,
                    stationary_side: Some(side),
                    skew: None,
                });
            }
        }
        shuffles.retain(|shuffle| shuffle.location != Location::Coordinator);
        shuffles.into_iter().map(|shuffle| self.plan_shuffle(join, inputs, shuffle)).collect()
    }

    /// Adds the handling of heavy hitters to `shuffle`, and computes its cost.
    fn plan_shuffle(
        &self,
        join: &Join,
        inputs: &Sides<JoinInput>,
        mut shuffle: Shuffle,
    ) -> (f64, Movement) {
        if let Some(side) = self.find_side_with_only_heavy_hitters(join, inputs, &shuffle) {
            return self.plan_broadcast(
                inputs,
                1 - side,
                " (every key of the hash shuffle is a heavy hitter)",
            );
        }
        shuffle.skew = self.plan_skew_handling(join, inputs, &shuffle);
        let task_count = self.count_tasks(&shuffle.location) as f64;
        let compute_side_cost = |side: usize| {
            let top_fraction = match &shuffle.skew {
                _ if shuffle.stationary_side == Some(side) => return PROCESSING_COST / task_count,
                Some(skew) if skew.side == side => 0.0,
                _ => estimate_top_fraction(join, side, inputs, &shuffle),
            };
            let link_penalty = match inputs[side].is_split_expected {
                true => 1.0,
                false => self.environment.compute_link_penalty(self.count_nodes()),
            };
            (1.0 + PROCESSING_COST) * (1.0 / task_count + top_fraction)
                + link_penalty / self.count_nodes()
        };
        let cost =
            [LEFT, RIGHT].map(|side| inputs[side].get_transfer_cost() * compute_side_cost(side));
        if shuffle.skew.is_some() {
            // The matches of heavy hitters must be replicated. The other rows stay on their node.
            shuffle.stationary_side = None;
        }
        (cost[LEFT] + cost[RIGHT], Movement::Shuffle(shuffle))
    }

    pub(super) fn count_nodes(&self) -> f64 {
        self.environment.layout.nodes.len() as f64
    }
}

/// Returns the split of `side` in terms of indices in [`Join::on`], if it is split by join keys.
fn map_split_to_keys(join: &Join, side: usize, inputs: &Sides<JoinInput>) -> Option<HashSplit> {
    let mut key_columns = list_key_columns(join, side);
    key_columns.iter_mut().take(count_unhashable_keys(join)).for_each(|column| *column = None);
    inputs[side].split.as_ref()?.map_columns(&key_columns)
}

/// Returns the number of leading keys of a `NOT IN`, in which a NULL is compared with every value.
fn count_unhashable_keys(join: &Join) -> usize {
    if join.null_aware { join.null_aware_value_keys.max(1) } else { 0 }
}
