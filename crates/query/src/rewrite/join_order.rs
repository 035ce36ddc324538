//! Cost-based ordering of inner joins.
//!
//! A tree of inner joins is flattened into relations and conditions. Dynamic programming over all
//! subsets of the relations finds the tree with the fewest cross products, and among those the one
//! whose joins read and produce the fewest rows, with a wide row counting as several.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{DFSchema, JoinConstraint, NullEquality, Result};
use datafusion::logical_expr::utils::{conjunction, split_conjunction};
use datafusion::logical_expr::{Expr, Join, JoinType, LogicalPlan, Projection};
use itertools::Itertools;
use rumordb_sql::has_volatile_expression;

use crate::distribute::PlanningEnvironment;
use crate::estimate::{Estimate, estimate_key_selectivity, estimate_plan, estimate_selectivity};
use crate::stored_table::contains_node;

/// The search takes time in 3 to this power. A larger tree is ordered in parts.
const MAX_RELATION_COUNT: usize = 11;
/// The cost of a row of the smaller input, which is hashed and often broadcast, against that of
/// any other row.
const BUILD_COST: f64 = 3.0;
/// The cost of a wider row is mostly that of copying it.
const NARROW_ROW_BYTES: f64 = 64.0;
/// A fused scan looks up a table of which it has this many times the rows, and then moves none of its own.
const MIN_ROWS_PER_LOOKUP_ROW: f64 = 8.0;
/// A split replaces an earlier one only if that costs this many times as much. Each node estimates from its
/// own partitions, and must still choose the same order: partial aggregates and delegates serve only one.
const MIN_COST_RATIO: f64 = 1.02;

/// A set of relations, with one bit for each.
type RelationSet = usize;

/// Reorders each tree of three or more inner joins. The new joins keep all columns of their inputs.
#[recursive::recursive]
pub(super) fn reorder_joins(
    plan: LogicalPlan,
    environment: &PlanningEnvironment,
) -> Result<Transformed<LogicalPlan>> {
    let Some(mut graph) = JoinGraph::flatten(&plan) else {
        return plan.map_children(|child| reorder_joins(child, environment));
    };
    for relation in &mut graph.relations {
        *relation = Arc::new(reorder_joins(LogicalPlan::clone(relation), environment)?.data);
    }
    let splits = graph.search_splits(environment);
    let tree = graph.build_tree(splits.len() - 1, &splits)?;
    let columns = plan.schema().columns().into_iter().map(Expr::Column).collect();
    Ok(Transformed::yes(LogicalPlan::Projection(Projection::try_new(columns, tree)?)))
}

struct JoinGraph {
    relations: Vec<Arc<LogicalPlan>>,
    /// The columns of all relations.
    schema: DFSchema,
    equalities: Vec<[(Expr, RelationSet); 2]>,
    filters: Vec<(Expr, RelationSet)>,
}

impl JoinGraph {
    fn flatten(plan: &LogicalPlan) -> Option<Self> {
        let mut joins = vec![find_inner_join(plan)?];
        let mut pending = VecDeque::from([&joins[0].left, &joins[0].right]);
        let mut relations = Vec::new();
        while let Some(input) = pending.pop_front() {
            match find_inner_join(input).filter(|_| joins.len() + 1 < MAX_RELATION_COUNT) {
                Some(join) => {
                    pending.extend([&join.left, &join.right]);
                    joins.push(join);
                }
                None => relations.push(input.clone()),
            }
        }
        // This fails if a projection between the joins had hidden a column with an ambiguous name.
        let join_schema =
            |schema: DFSchema, relation: &Arc<LogicalPlan>| schema.join(relation.schema());
        let schema = relations.iter().try_fold(DFSchema::empty(), join_schema).ok()?;
        let locate = |expression: &Expr| {
            let columns = expression.column_refs();
            let is_read = |relation: &Arc<LogicalPlan>| {
                columns.iter().any(|column| relation.schema().has_column(column))
            };
            (expression.clone(), relations.iter().positions(is_read).map(|index| 1 << index).sum())
        };
        let pairs = joins.iter().flat_map(|join| &join.on);
        let equalities = pairs.map(|(left, right)| [locate(left), locate(right)]).collect();
        let filters = joins
            .iter()
            .flat_map(|join| &join.filter)
            .flat_map(split_conjunction)
            .map(locate)
            .collect();
        (relations.len() > 2).then_some(Self { relations, schema, equalities, filters })
    }

    /// Returns, for each set of relations, the left input of its best join.
    fn search_splits(&self, environment: &PlanningEnvironment) -> Vec<RelationSet> {
        let estimates = self
            .relations
            .iter()
            .map(|relation| estimate_plan(relation, environment.tables))
            .collect_vec();
        let factors = self.list_cardinality_factors(&estimates);
        let set_count = 1 << self.relations.len();
        let count_rows = |set: RelationSet| {
            let applicable = factors.iter().filter(|factor| factor.0 & !set == 0);
            applicable.map(|factor| factor.1).product::<f64>().max(1.0)
        };
        let row_counts = (0..set_count).map(count_rows).collect_vec();
        let compute_size = |set: RelationSet| {
            let members = estimates.iter().enumerate().filter(|(index, _)| set >> index & 1 == 1);
            let row_bytes: f64 =
                members.map(|(_, member)| member.get_byte_count() / member.row_count).sum();
            row_counts[set] * (row_bytes / NARROW_ROW_BYTES).max(1.0)
        };
        let sizes = (0..set_count).map(compute_size).collect_vec();
        let mut costs = vec![(0, 0.0); set_count];
        let mut splits = vec![0; set_count];
        let task_count = environment.layout.partitions.len() as f64;
        let link_penalty = environment.compute_link_penalty(task_count);
        let is_aggregate = |node: &LogicalPlan| matches!(node, LogicalPlan::Aggregate(_));
        let aggregates =
            self.relations.iter().positions(|relation| contains_node(relation, is_aggregate));
        let aggregates: RelationSet = aggregates.map(|index| 1 << index).sum();
        // Whether the rows of each set have moved, so that their next shuffle crosses the regions.
        let mut is_shuffled = vec![false; set_count];
        for set in (1..set_count).filter(|set| !set.is_power_of_two()) {
            costs[set] = (usize::MAX, 0.0);
            let next_subset =
                |&subset: &RelationSet| Some((subset - 1) & set).filter(|&next| next > 0);
            for left in std::iter::successors(next_subset(&set), next_subset) {
                let right = set ^ left;
                let cross_product_count = costs[left].0 + costs[right].0;
                if row_counts[left] < row_counts[right] || cross_product_count > costs[set].0 {
                    continue;
                }
                let has_key =
                    self.equalities.iter().any(|pair| orient_pair(pair, left, right).is_some());
                let is_lookup = !is_shuffled[left]
                    && right & aggregates == 0
                    && row_counts[right] * MIN_ROWS_PER_LOOKUP_ROW <= row_counts[left];
                let moves_left =
                    !is_lookup && row_counts[right] * task_count * link_penalty > row_counts[left];
                let left_cost = if moves_left && is_shuffled[left] { link_penalty } else { 1.0 };
                let own_cost = sizes[set] + left_cost * sizes[left] + BUILD_COST * sizes[right];
                let cost = (
                    cross_product_count + usize::from(!has_key),
                    costs[left].1 + costs[right].1 + own_cost,
                );
                if (cost.0, cost.1 * MIN_COST_RATIO) < costs[set] {
                    (costs[set], splits[set]) = (cost, left);
                    is_shuffled[set] = is_shuffled[left] || moves_left;
                }
            }
        }
        splits
    }

    /// Returns row counts and selectivities, each with the relations that a join needs to include
    /// it.
    fn list_cardinality_factors(&self, estimates: &[Estimate]) -> Vec<(RelationSet, f64)> {
        let columns = estimates.iter().flat_map(|estimate| estimate.columns.clone()).collect();
        let product = Estimate {
            row_count: estimates.iter().map(|estimate| estimate.row_count).product(),
            columns,
        };
        let mut key_groups = BTreeMap::<_, [Vec<_>; 2]>::new();
        for [first, second] in &self.equalities {
            let pair = if first.1 < second.1 { [first, second] } else { [second, first] };
            let group = key_groups.entry(pair.map(|key| key.1)).or_default();
            for (keys, key) in group.iter_mut().zip(pair) {
                keys.push(product.estimate_expression(&key.0, &self.schema));
            }
        }
        let get_estimate =
            |set: RelationSet| estimates.get(set.trailing_zeros() as usize).unwrap_or(&product);
        let key_factors = key_groups.iter().map(|(&[left, right], keys)| {
            (
                left | right,
                estimate_key_selectivity(
                    &keys[0],
                    get_estimate(left),
                    &keys[1],
                    get_estimate(right),
                ),
            )
        });
        let filter_factors = (self.filters.iter())
            .map(|(filter, set)| (*set, estimate_selectivity(&product, filter, &self.schema)));
        let row_counts =
            estimates.iter().enumerate().map(|(index, estimate)| (1 << index, estimate.row_count));
        row_counts.chain(key_factors).chain(filter_factors).collect()
    }

    /// Builds the joins of `set`, each with the conditions that no join below it can evaluate.
    fn build_tree(&mut self, set: RelationSet, splits: &[RelationSet]) -> Result<Arc<LogicalPlan>> {
        if set.is_power_of_two() {
            return Ok(self.relations[set.trailing_zeros() as usize].clone());
        }
        let (left_set, right_set) = (splits[set], set ^ splits[set]);
        let (left, right) =
            (self.build_tree(left_set, splits)?, self.build_tree(right_set, splits)?);
        let filters = self.filters.extract_if(.., |filter| filter.1 & !set == 0);
        let mut filters = filters.map(|filter| filter.0).collect_vec();
        let mut keys = Vec::new();
        for pair in self.equalities.extract_if(.., |pair| (pair[0].1 | pair[1].1) & !set == 0) {
            match orient_pair(&pair, left_set, right_set) {
                Some((left_key, right_key)) => keys.push((left_key.clone(), right_key.clone())),
                None => filters.push(pair[0].0.clone().eq(pair[1].0.clone())),
            }
        }
        let (constraint, null_equality) = (JoinConstraint::On, NullEquality::NullEqualsNothing);
        let join = Join::try_new(
            left,
            right,
            keys,
            conjunction(filters),
            JoinType::Inner,
            constraint,
            null_equality,
            false,
        )?;
        Ok(Arc::new(LogicalPlan::Join(join)))
    }
}

/// Returns the inner join that `plan` is, or selects columns of.
pub(super) fn find_inner_join(plan: &LogicalPlan) -> Option<&Join> {
    match plan {
        LogicalPlan::Projection(projection)
            if projection.expr.iter().all(|column| matches!(column, Expr::Column(_))) =>
        {
            find_inner_join(&projection.input)
        }
        LogicalPlan::Join(join) => Some(join).filter(|join| {
            join.join_type == JoinType::Inner
                && join.null_equality == NullEquality::NullEqualsNothing
                && !has_volatile_expression(plan)
        }),
        _ => None,
    }
}

/// Returns the operands of an equality in the order of the inputs, if it is a key of their join.
fn orient_pair(
    [first, second]: &[(Expr, RelationSet); 2],
    left: RelationSet,
    right: RelationSet,
) -> Option<(&Expr, &Expr)> {
    let is_within = |key: &(Expr, RelationSet), set: RelationSet| key.1 != 0 && key.1 & !set == 0;
    let orientations = [(first, second), (second, first)].into_iter();
    let mut keys =
        orientations.filter(|(first, second)| is_within(first, left) && is_within(second, right));
    keys.next().map(|(first, second)| (&first.0, &second.0))
}
