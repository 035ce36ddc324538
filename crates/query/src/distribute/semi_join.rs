//! Semi-join reduction: the distinct keys of one input go to the stages of the other, which drop
//! their rows without a match before these move.
//!
//! The keys are a by-product of the stage that computes their input. If they turn out to be too
//! many, the tasks of that stage send none, so a wrong estimate costs little.

use std::sync::Arc;

use datafusion::common::{NullEquality, Result};
use datafusion::logical_expr::Join;
use datafusion::physical_expr::expressions::Column;
use datafusion::physical_plan::ExecutionPlan;
use itertools::Itertools;
use rumordb_execution::{
    ExchangeReadExec, KeyFilterExec, KeyOutput, KeySource, Routing, StageIndex, rewrite_key_sources,
};

use super::Distributor;
use super::fragment::{Fragment, HashSplit, Location};
use super::join::{
    LEFT, RIGHT, Sides, get_schema, ignores_unmatched_rows, list_key_columns, name_side,
};
use super::join_strategy::{JoinInput, Movement};
use crate::JoinStrategy;
use crate::estimate::{estimate_group_count, estimate_match_fraction};

/// The costs, in bytes, of receiving a key, of a message with keys, and of testing the key of a row.
const KEY_COST: f64 = 3.0;
const MESSAGE_COST: f64 = 20_000.0;
const TEST_COST: f64 = 1.0;
/// The cost of routing, sending, receiving and processing a row, as a multiple of its transfer cost.
const EXCHANGE_COST: f64 = 2.5;
/// Keys that leave more of the rows are not worth the wait for them.
const MAX_REMAINING_FRACTION: f64 = 0.5;
/// Every node fetches all keys. They may occupy the links between regions for this long.
const MAX_LINK_SECONDS: f64 = 0.4;
/// Keys are collected if they would pay at this fraction of their estimated number.
const OPTIMISTIC_FRACTION: f64 = 0.25;

/// The reduction of one input of a join by the keys of the other.
pub(super) struct Reduction {
    side: usize,
    /// For each filter, its columns in each input.
    keys: Vec<Sides<Vec<usize>>>,
    remaining_fraction: f64,
    /// The estimated number of keys, and that above which they do not pay.
    key_count: f64,
    key_limit: f64,
}

impl Distributor<'_> {
    /// Returns the best movement of `fragments`, and the reduction that precedes it.
    pub(super) fn choose_reduced_movement(
        &self,
        join: &Join,
        fragments: &Sides<Fragment>,
    ) -> Result<(Movement, Option<Reduction>)> {
        let inputs = JoinInput::describe_sides(join, fragments, self);
        let link_limit =
            MAX_LINK_SECONDS / self.environment.compute_link_seconds(KEY_COST * self.count_nodes());
        let (plain_cost, plain_movement) = self.choose_movement(join, &inputs);
        let is_forced = self.environment.settings.join_strategy == JoinStrategy::SemiJoin;
        let (mut best, mut best_gain) =
            ((plain_movement.clone(), None), if is_forced { f64::MIN } else { 0.0 });
        for side in
            [LEFT, RIGHT].into_iter().filter(|_| self.environment.settings.allows_semi_join())
        {
            let Some(mut reduction) = Reduction::choose_keys(join, side, &inputs) else {
                continue;
            };
            let mut reduced = inputs.clone();
            reduced[side].estimate =
                inputs[side].estimate.sample_rows(reduction.remaining_fraction);
            let (reduced_cost, movement) = self.choose_movement(join, &reduced);
            let earlier_cost =
                self.sum_exchange_costs(&fragments[side].plan, &reduction.keys[0][side])?;
            let earlier_saving =
                EXCHANGE_COST * earlier_cost * (1.0 - reduction.remaining_fraction)
                    / self.count_nodes();
            let own_saving =
                if movement.is_side_moved(side) { plain_cost - reduced_cost } else { 0.0 };
            let saving = earlier_saving + own_saving - self.compute_fixed_cost(&inputs, side);
            let key_cost = KEY_COST * reduction.key_count;
            let gain = saving - OPTIMISTIC_FRACTION * key_cost;
            let is_useful = reduction.remaining_fraction <= MAX_REMAINING_FRACTION
                && OPTIMISTIC_FRACTION * reduction.key_count <= link_limit;
            if gain > best_gain && (is_forced || is_useful) {
                let memory_limit = self.environment.thresholds.max_broadcast_bytes / 16.0;
                let useful_limit = reduction.key_limit.min(saving / KEY_COST).min(link_limit);
                reduction.key_limit =
                    if is_forced { memory_limit } else { memory_limit.min(useful_limit) };
                let is_expected = is_forced || reduction.key_count <= reduction.key_limit;
                let movement = if is_expected { movement } else { plain_movement.clone() };
                (best, best_gain) = ((movement, Some(reduction)), gain);
            }
        }
        Ok(best)
    }

    /// Makes the stages of one of `inputs`, which have moved, apply the keys of the other.
    pub(super) fn apply_reduction(
        &mut self,
        join: &Join,
        inputs: Sides<Fragment>,
        reduction: &Reduction,
    ) -> Result<Sides<Fragment>> {
        let (side, [left, right]) = (reduction.side, inputs);
        let (mut input, mut other) = if side == LEFT { (left, right) } else { (right, left) };
        let mut keys = reduction.keys.clone();
        keys.retain(|columns| {
            self.list_exchanges(&input.plan, &columns[side]).is_ok_and(|stages| !stages.is_empty())
        });
        let is_reachable = !keys.is_empty();
        let has_fixed_tasks =
            matches!(other.location, Location::Partitions(None) | Location::Tasks(_));
        if is_reachable && has_fixed_tasks && !other.plan.is::<ExchangeReadExec>() {
            // Its rows stay in their tasks, but are computed by a stage of their own.
            let split = other
                .split
                .take()
                .map(|split| HashSplit { is_split_among_threads: false, ..split });
            let location = other.location.clone();
            other = Fragment { split, ..self.exchange_rows(other, Routing::Gather, location, 1)? };
        }
        if let Some(reader) = other.plan.downcast_ref::<ExchangeReadExec>().filter(|_| is_reachable)
        {
            let (stage, schema) = (reader.get_stage(), get_schema(join, 1 - side));
            for columns in &keys {
                let outputs = &mut self.stages[stage].key_outputs;
                let source = KeySource { stage, index: outputs.len() };
                outputs.push(KeyOutput {
                    columns: columns[1 - side].clone(),
                    limit: reduction.key_limit as usize,
                });
                self.filter_stages(
                    &input.plan,
                    &columns[side],
                    source,
                    reduction.remaining_fraction,
                )?;
            }
            let columns = keys.iter().flat_map(|columns| &columns[1 - side]);
            let names = columns.map(|&index| schema.field(index).name()).join(", ");
            input.estimate = input.estimate.sample_rows(reduction.remaining_fraction);
            input = input.add_note(format!(
                "semi-join reduction of the {} input by the distinct values of {names}",
                name_side(side)
            ));
        }
        Ok(if side == LEFT { [input, other] } else { [other, input] })
    }

    /// Applies `source` to `columns` of `plan`, as early as possible in the stages that it reads.
    fn filter_stages(
        &mut self,
        plan: &Arc<dyn ExecutionPlan>,
        columns: &[usize],
        source: KeySource,
        remaining_fraction: f64,
    ) -> Result<()> {
        for (stage, columns) in self.list_exchanges(plan, columns)? {
            let plan = self.stages[stage].plan.clone();
            self.filter_stages(&plan, &columns, source, remaining_fraction)?;
            self.stage_work[stage].transfer_cost *= remaining_fraction;
            self.stages[stage].plan =
                rewrite_key_sources(&plan, &columns, true, &mut |input, columns| {
                    Ok(match self.find_filterable_stage(input, columns).is_some() {
                        true => input.clone(),
                        false => {
                            Arc::new(KeyFilterExec::new(input.clone(), columns.to_vec(), source))
                        }
                    })
                })?;
        }
        Ok(())
    }

    /// Returns the transfer cost of the exchanges that `columns` of `plan` have passed.
    fn sum_exchange_costs(&self, plan: &Arc<dyn ExecutionPlan>, columns: &[usize]) -> Result<f64> {
        let compute_cost = |(stage, columns): (StageIndex, Vec<usize>)| {
            Ok(self.stage_work[stage].transfer_cost
                + self.sum_exchange_costs(&self.stages[stage].plan, &columns)?)
        };
        self.list_exchanges(plan, columns)?.into_iter().map(compute_cost).sum()
    }

    /// Returns the stages from which `plan` directly reads its `columns`, with their indices there.
    fn list_exchanges(
        &self,
        plan: &Arc<dyn ExecutionPlan>,
        columns: &[usize],
    ) -> Result<Vec<(StageIndex, Vec<usize>)>> {
        let mut exchanges = Vec::new();
        rewrite_key_sources(plan, columns, true, &mut |source, columns| {
            exchanges.extend(
                self.find_filterable_stage(source, columns).map(|stage| (stage, columns.to_vec())),
            );
            Ok(source.clone())
        })?;
        Ok(exchanges)
    }

    /// Returns the stage that `plan` reads, if no other reader needs the rows that a filter on `columns`
    /// removes. The other input of a self-join does not need them if `columns` are part of the join key.
    fn find_filterable_stage(
        &self,
        plan: &Arc<dyn ExecutionPlan>,
        columns: &[usize],
    ) -> Option<StageIndex> {
        let reader = plan.downcast_ref::<ExchangeReadExec>()?;
        let is_key = |&column: &usize| match &self.stages[reader.get_stage()].routing {
            Routing::Hash { keys, .. } => keys
                .iter()
                .filter_map(|key| key.downcast_ref::<Column>())
                .any(|key| key.index() == column),
            _ => false,
        };
        let is_filterable = reader.get_self_join_input().is_none() || columns.iter().all(is_key);
        Some(reader.get_stage()).filter(|&stage| is_filterable && !self.is_shared_stage(stage))
    }

    /// Returns what a task pays to reduce `side`, whatever the number of keys.
    fn compute_fixed_cost(&self, inputs: &Sides<JoinInput>, side: usize) -> f64 {
        let message_cost = MESSAGE_COST.min(self.environment.thresholds.bytes_per_task / 50.0);
        message_cost * self.count_tasks(&inputs[1 - side].location) as f64
            + TEST_COST * inputs[side].estimate.row_count / self.count_nodes()
    }
}

impl Reduction {
    /// Returns the reduction of `side` by each selective column of its key, which a scan can test, or
    /// else by the whole key.
    fn choose_keys(join: &Join, side: usize, inputs: &Sides<JoinInput>) -> Option<Self> {
        if join.null_equality == NullEquality::NullEqualsNull || !ignores_unmatched_rows(join, side)
        {
            return None;
        }
        let columns = [LEFT, RIGHT].map(|side| list_key_columns(join, side));
        let is_column =
            |&position: &usize| columns.iter().all(|columns| columns[position].is_some());
        let positions = (0..join.on.len()).filter(is_column).collect_vec();
        let build_reduction = |positions: &[usize]| {
            let (input, other) = (&inputs[side], &inputs[1 - side]);
            let [keys, other_keys] = [input, other].map(|input| {
                positions.iter().map(|&position| input.keys[position].clone()).collect_vec()
            });
            Self {
                side,
                keys: vec![columns.each_ref().map(|columns| {
                    positions.iter().flat_map(|&position| columns[position]).collect()
                })],
                remaining_fraction: estimate_match_fraction(
                    &keys,
                    &input.estimate,
                    &other_keys,
                    &other.estimate,
                ),
                key_count: estimate_group_count(&other_keys, other.estimate.row_count),
                key_limit: input.estimate.row_count.max(other.estimate.row_count),
            }
        };
        let mut parts = positions.chunks(1).map(build_reduction).collect_vec();
        parts.retain(|part| part.remaining_fraction <= MAX_REMAINING_FRACTION);
        parts.sort_by(|left, right| left.remaining_fraction.total_cmp(&right.remaining_fraction));
        let combined = parts.into_iter().reduce(|first, other| Self {
            keys: [first.keys, other.keys].concat(),
            key_count: first.key_count + other.key_count,
            ..first
        });
        combined.or_else(|| (!positions.is_empty()).then(|| build_reduction(&positions)))
    }
}
